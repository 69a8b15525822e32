//! Encodes a part of a segment.

use bytes::Bytes;

use super::{Compression, DecodedSegment, Segment, SegmentBuilder};
use crate::{FormatError, Hash, SequenceRange};

/// Returns the entries and seals of `segment` that are among `sequences`, which follow `previous_hash`.
pub fn slice_segment(segment: &Segment, sequences: SequenceRange, previous_hash: Hash) -> Result<Bytes, FormatError> {
    let mut decoded = DecodedSegment::default();
    decoded.decode_unverified(segment)?;
    let mut builder = SegmentBuilder::new(segment.chain, sequences.first, previous_hash);
    decoded
        .iter_entries()
        .filter(|entry| sequences.contains(entry.header.sequence))
        .for_each(|entry| builder.push_entry(&entry));
    segment.seals.iter().filter(|seal| sequences.contains(seal.body.sequence)).for_each(|seal| builder.push_seal(seal));
    Ok(builder.finish(Compression::default()))
}
