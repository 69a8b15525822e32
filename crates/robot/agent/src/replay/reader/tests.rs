use std::io::Cursor;

use mcap::records::MessageHeader;
use mcap::{Compression, WriteOptions};

use super::*;

const MESSAGE_COUNT: u64 = 12;

fn create_payload(index: u64) -> Vec<u8> {
    format!("speed={index:0>17}").into()
}

fn encode_recording(options: WriteOptions) -> Vec<u8> {
    let mut writer = options.chunk_size(Some(150)).create(Cursor::new(Vec::new())).unwrap();
    let schema_id = writer.add_schema("Speed", "text", b"definition").unwrap();
    let channel_id = writer.add_channel(schema_id, "/speed", "text", &[("key".into(), "value".into())].into()).unwrap();
    for index in 0..MESSAGE_COUNT {
        let header = MessageHeader { channel_id, sequence: 0, log_time: index, publish_time: index };
        writer.write_to_known_channel(&header, &create_payload(index)).unwrap();
    }
    writer.finish().unwrap();
    writer.into_inner().into_inner()
}

/// Checks that the messages which `verify` accepts are original, in order, and all unless it reports damage.
fn verify_and_compare<R: Read>(open: impl Fn() -> R, description: &str) -> Verification {
    let (verification, mut reader) = (MessageReader::new(open()).verify(), MessageReader::new(open()));
    let mut previous_index = None;
    for _ in 0..verification.intact_count {
        let Message { channel, times, payload } = reader.read_message().unwrap().unwrap();
        assert_eq!((&*channel.topic, payload), ("/speed", create_payload(times.log_time)), "{description}");
        assert!(previous_index.replace(times.log_time) < Some(times.log_time), "{description}");
    }
    assert!(verification.damage.is_some() || verification.intact_count == MESSAGE_COUNT, "{description}");
    verification
}

fn flip_each_bit(file: &[u8]) -> impl Iterator<Item = (Vec<u8>, String)> {
    (0..file.len() * 8).map(|bit| {
        let mut file = file.to_vec();
        file[bit / 8] ^= 1 << (bit % 8);
        (file, format!("offset={} bit={}", bit / 8, bit % 8))
    })
}

#[test]
fn accepts_no_altered_message_and_misses_no_lost_one_after_a_flipped_bit() {
    let chunked = [None, Some(Compression::Lz4), Some(Compression::Zstd)]
        .map(|compression| WriteOptions::new().compression(compression).calculate_data_section_crc(false));
    for options in chunked.into_iter().chain([WriteOptions::new().use_chunks(false)]) {
        let file = encode_recording(options);
        assert!(verify_and_compare(|| &file[..], "intact").damage.is_none());
        flip_each_bit(&file).for_each(|(file, description)| _ = verify_and_compare(|| &file[..], &description));
    }
}

#[test]
fn reads_the_checksum_of_a_compressed_file() {
    let file = encode_recording(WriteOptions::new().use_chunks(false).calculate_data_section_crc(false));
    let mut compressor = zstd::bulk::Compressor::new(1).unwrap();
    compressor.include_checksum(true).unwrap();
    let file = compressor.compress(&file).unwrap();
    assert!(verify_and_compare(|| zstd::Decoder::new(&file[..]).unwrap(), "intact").damage.is_none());
    for (file, description) in flip_each_bit(&file) {
        verify_and_compare(|| zstd::Decoder::new(&file[..]).unwrap(), &description);
    }
}

#[test]
fn reads_the_checksum_of_a_compressed_chunk() {
    let options = WriteOptions::new().compression(Some(Compression::Lz4));
    let file = encode_recording(options.calculate_chunk_crcs(false).calculate_data_section_crc(false));
    flip_each_bit(&file).for_each(|(file, description)| _ = verify_and_compare(|| &file[..], &description));
}

#[test]
fn keeps_the_whole_messages_of_a_file_that_is_truncated_or_ends_in_zeros() {
    for has_chunks in [true, false] {
        let options = WriteOptions::new().compression(None).use_chunks(has_chunks);
        let file = encode_recording(options.calculate_chunk_crcs(false).calculate_data_section_crc(false));
        for length in 0..file.len() {
            let expected_count = (0..MESSAGE_COUNT).map(create_payload);
            let expected_count = expected_count
                .filter(|expected_count| memchr::memmem::find(&file[..length], expected_count).is_some())
                .count();
            let verification = verify_and_compare(|| &file[..length], &format!("length={length}"));
            assert!(matches!(verification.damage, Some(McapDamage::Truncated)), "length={length}");
            assert_eq!(verification.intact_count, expected_count as u64, "length={length}");
            let padded_file = [&file[..length], &[0; 4096]].concat();
            let verification = verify_and_compare(|| &padded_file[..], &format!("length={length} and zeros"));
            assert!(verification.damage.is_some() && verification.intact_count + 4 >= expected_count as u64);
        }
    }
}

#[test]
fn reports_a_second_file_after_the_footer() {
    let file = encode_recording(WriteOptions::new()).repeat(2);
    let verification = verify_and_compare(|| &file[..], "concatenated");
    assert!(verification.damage.is_some() && verification.intact_count == MESSAGE_COUNT);
}

#[test]
fn skips_an_attachment_of_any_size_and_private_records() {
    let file = encode_recording(WriteOptions::new().calculate_data_section_crc(false));
    let (header, rest) = file.split_at(17 + usize::from(file[9]));
    for opcode in [op::ATTACHMENT, 0x80] {
        let length = 257_u64 << 20;
        let start = [header, &[opcode], &length.to_le_bytes()].concat();
        let open = || start.chain(std::io::repeat(0).take(length)).chain(rest);
        assert!(verify_and_compare(open, "large record").damage.is_none());
    }
}

#[test]
fn reports_a_file_that_ends_in_an_attachment_without_a_checksum() {
    let file = encode_recording(WriteOptions::new());
    let header = &file[..17 + usize::from(file[9])];
    for (start, length) in [(mcap::MAGIC, 32), (header, 32), (header, 10)] {
        let file = [start, &[op::ATTACHMENT], &32_u64.to_le_bytes(), &[0; 32][..length]].concat();
        assert!(MessageReader::new(&file[..]).read_message().is_err());
    }
}

#[test]
fn refuses_a_string_that_exceeds_its_record_before_reserving_it() {
    let file = encode_recording(WriteOptions::new().use_chunks(false).calculate_data_section_crc(false));
    for (text, expected) in [("Speed", "schema"), ("/speed", "channel"), ("value", "channel metadata")] {
        let (mut file, offset) = (file.clone(), memchr::memmem::find(&file, text.as_bytes()).unwrap());
        file[offset - 4..offset].fill(0xff);
        let error = MessageReader::new(&file[..]).verify().damage.unwrap().to_string();
        assert!(error.starts_with(&FormatError::Truncated { field: expected }.to_string()), "{error}");
    }
}
