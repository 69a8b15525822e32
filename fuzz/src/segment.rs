//! Seeds and hash repair for the targets that decode segments.

use bytes::Bytes;
use cbb_format::{Compression, DecodedSegment, Segment, SegmentBuilder};
use serde_json::Value;

use crate::read_repository_files;

/// Returns the valid and invalid segments of the published test vectors.
pub fn list_vector_segments() -> Vec<Bytes> {
    let vectors: Value = serde_json::from_slice(&read_repository_files("test-vectors", "record.json")[0]).unwrap();
    let cases = ["valid_segments", "invalid_segments"].into_iter().flat_map(|key| vectors[key].as_array().unwrap());
    cases.map(|case| hex::decode(case["segment"].as_str().unwrap()).unwrap().into()).collect()
}

/// Decodes `bytes` without checking hashes.
pub fn decode_unverified(bytes: Bytes) -> Option<(Segment, DecodedSegment)> {
    let (segment, mut decoded) = (Segment::parse(bytes).ok()?, DecodedSegment::default());
    decoded.decode_unverified(&segment).ok()?;
    Some((segment, decoded))
}

/// Encodes the segment again, uncompressed, with seals that state the true hashes of its entries.
/// A robot can do the same, so the checks behind the hash comparison must hold for any entries.
pub fn repair_hashes(bytes: Bytes) -> Option<Bytes> {
    let (segment, decoded) = decode_unverified(bytes)?;
    let mut builder = SegmentBuilder::new(segment.chain, segment.sequences.first, segment.previous_hash);
    let (mut seals, mut hash) = (segment.seals.iter().cloned().peekable(), segment.previous_hash);
    for entry in decoded.iter_entries() {
        hash = entry.compute_hash(&hash);
        builder.push_entry(&entry);
        if let Some(mut seal) = seals.next_if(|seal| seal.body.sequence == entry.header.sequence) {
            seal.body.hash = hash;
            builder.push_seal(&seal);
        }
    }
    Some(builder.finish(Compression::None))
}
