//! Segments, entries and seals, through everything that ingest and the archive do with them.

#![no_main]

use bytes::Bytes;
use cbb_archive::BlockCodec;
use cbb_format::{DecodedSegment, FormatError, RobotId, Segment, StoredRecord, StreamClass, StreamKey, Summary};
use cbb_fuzz::segment::{list_vector_segments, repair_hashes};
use cbb_storage::testing::START_TIME;

fn list_seeds() -> Vec<Vec<u8>> {
    let segments = list_vector_segments();
    segments.iter().cloned().filter_map(repair_hashes).chain(segments.clone()).map(Vec::from).collect()
}

fn check_input(input: &[u8]) -> Option<()> {
    let (bytes, mut decoded) = (Bytes::copy_from_slice(input), DecodedSegment::default());
    decoded.decode_headers(&Segment::parse_prefix(bytes.clone()).ok()?).ok()?;
    _ = decoded.decode(&Segment::parse(bytes.clone()).ok()?);

    let segment = Segment::parse(repair_hashes(bytes)?).ok()?;
    let result = decoded.decode(&segment);
    // The repair hashes one entry at a time and the decoder hashes in SIMD lanes. Only the hash of
    // a genesis entry has a second claim, the chain's id.
    assert!(!matches!(result, Err(FormatError::BadHash { sequence: 1.., .. })), "{result:?}");
    result.ok()?;

    let stream = StreamKey { robot: RobotId(1), chain: segment.chain, class: StreamClass::Sealed };
    let summary = Summary::extract(stream, &segment, &decoded, START_TIME, |_| true);
    let record = StoredRecord::new(summary, &segment, &decoded, Some(1));
    let encoded = record.get_parts().map(|part| &part[..]).concat();
    assert_eq!(StoredRecord::parse(&encoded.into()).unwrap(), record);
    assert_eq!(BlockCodec::new(1).encode_records(vec![record]).len(), 1);
    Some(())
}

cbb_fuzz::define_target!(list_seeds, check_input);
