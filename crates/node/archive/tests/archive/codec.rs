//! Cold blocks give back their records, and refuse damage.

use bytes::Bytes;
use cbb_archive::BlockCodec;
use cbb_format::StoredRecord;
use cbb_storage::cold::ObjectBuilder;
use cbb_storage::testing::{DIGEST_SECRET, TestChain};

/// Returns records with fixed-width counters of two lengths, text, and empty payloads.
fn build_records(round_count: u64) -> Vec<StoredRecord> {
    let mut chain = TestChain::new(0);
    for round in 0..round_count {
        let fields = (1..=20 + round % 2).flat_map(|field| (round * 0x0101_0101 * field).to_le_bytes());
        chain.append_event("odometry", fields.collect());
        chain.append_event("log", "x".repeat(round as usize % 7).into_bytes());
    }
    chain.build_records(100)
}

fn encode_block(codec: BlockCodec, records: &[StoredRecord]) -> Bytes {
    let [block] = codec.encode_records(records.to_vec()).try_into().unwrap();
    let mut object = ObjectBuilder::new(1);
    object.push_block(block);
    object.finish().0.read_range(0..usize::MAX).into_owned().into()
}

#[test]
fn transposition_shrinks_structures_and_keeps_every_hash() {
    let records = build_records(1000);
    let [plain_length, transposed_length] = [false, true].map(|transposes| {
        let codec = BlockCodec { transposes, ..BlockCodec::new(DIGEST_SECRET) };
        let block = encode_block(codec, &records);
        let decoded = codec.decode_block(&block).unwrap();
        assert!(decoded.iter().map(StoredRecord::get_summary).eq(records.iter().map(StoredRecord::get_summary)));
        block.len()
    });
    assert!(transposed_length * 2 < plain_length, "{transposed_length} and {plain_length}");
}

#[test]
fn refuses_every_truncation_and_every_changed_byte() {
    let codec = BlockCodec::new(DIGEST_SECRET);
    let block = encode_block(codec, &build_records(40));
    for offset in 0..block.len() {
        let mut changed = block.to_vec();
        changed[offset] ^= 1;
        assert!(codec.decode_block(&changed.into()).is_err(), "offset={offset}");
        assert!(codec.decode_block(&block.slice(..offset)).is_err(), "length={offset}");
    }
}
