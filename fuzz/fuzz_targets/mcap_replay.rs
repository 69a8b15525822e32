//! MCAP recordings, as `cbb robot replay` and the simulator read them.

#![no_main]

use std::io::Cursor;

use cbb_agent::replay::MessageReader;
use mcap::records::MessageHeader;
use mcap::{Compression, WriteOptions};

fn write_recording(options: WriteOptions) -> Vec<u8> {
    // A checksum of 0 means that readers skip the check.
    let options = options.calculate_chunk_crcs(false).calculate_data_section_crc(false);
    let mut writer = options.calculate_summary_section_crc(false).create(Cursor::new(Vec::new())).unwrap();
    let schema_id = writer.add_schema("std_msgs/msg/String", "ros2msg", b"string data").unwrap();
    let channel_id = writer.add_channel(schema_id, "/topic", "cdr", &[("key".into(), "value".into())].into()).unwrap();
    for sequence in 0..3 {
        let header = MessageHeader { channel_id, sequence, log_time: sequence.into(), publish_time: 0 };
        writer.write_to_known_channel(&header, b"payload").unwrap();
    }
    writer.finish().unwrap();
    writer.into_inner().into_inner()
}

fn list_seeds() -> Vec<Vec<u8>> {
    let codecs = [None, Some(Compression::Lz4), Some(Compression::Zstd)];
    let chunked = codecs.into_iter().map(|codec| WriteOptions::new().compression(codec));
    chunked.chain([WriteOptions::new().use_chunks(false)]).map(write_recording).collect()
}

fn check_input(input: &[u8]) -> Option<()> {
    let (verification, mut reader) = (MessageReader::new(input).verify(), MessageReader::new(input));
    for _ in 0..verification.intact_count {
        assert!(matches!(reader.read_message(), Ok(Some(_))));
    }
    verification.damage.is_none().then_some(())
}

cbb_fuzz::define_target!(list_seeds, check_input);
