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

fn build_scan_records() -> Vec<StoredRecord> {
    let mut chain = TestChain::new(0);
    for scan in 0..60_u32 {
        let ranges = (0..500).map(|beam| (1000 + beam * 7 + scan * 3 + beam * scan % 5) as f32 / 1000.0);
        chain.append_event("scan", ranges.flat_map(f32::to_le_bytes).collect());
    }
    chain.build_records(100)
}

fn build_json_records() -> Vec<StoredRecord> {
    let mut chain = TestChain::new(0);
    for index in 0..1000 {
        let [x, y, z] = [377, 1291, 5003].map(|step| f64::from(index * step) / 1000.0);
        chain.append_event("state", format!(r#"{{"x":{x:.3},"y":{y:.3},"z":{z:.3}}}"#).into_bytes());
        chain.append_event("state", vec![0, 1]);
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
fn transforms_shrink_structures_scans_and_json_and_keep_every_hash() {
    for records in [build_records(1000), build_scan_records(), build_json_records()] {
        let [plain_length, transformed_length] = [false, true].map(|transforms| {
            let codec = BlockCodec { transforms, ..BlockCodec::new(DIGEST_SECRET) };
            let block = encode_block(codec, &records);
            let decoded = codec.decode_block(&block).unwrap();
            assert!(decoded.iter().map(StoredRecord::get_summary).eq(records.iter().map(StoredRecord::get_summary)));
            block.len()
        });
        assert!(transformed_length * 2 < plain_length, "{transformed_length} and {plain_length}");
    }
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
