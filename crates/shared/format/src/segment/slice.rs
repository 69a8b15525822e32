//! Encodes a part of a segment.

use bytes::Bytes;

use super::{Compression, DecodedSegment, Segment, SegmentBuilder};
use crate::{FormatError, Hash, SequenceRange};

/// Returns the entries and seals of `segment` that are among `sequences`, which follow `previous_hash`.
pub fn slice_segment(segment: &Segment, sequences: SequenceRange, previous_hash: Hash) -> Result<Bytes, FormatError> {
    let mut decoded = DecodedSegment::default();
    decoded.decode_unverified(segment)?;
    let mut builder = SegmentBuilder::new(segment.chain, sequences.first, previous_hash);
    decoded.iter_entries().filter(|it| sequences.contains(it.header.sequence)).for_each(|it| builder.push_entry(&it));
    segment.seals.iter().filter(|it| sequences.contains(it.body.sequence)).for_each(|it| builder.push_seal(it));
    Ok(builder.finish(Compression::default()))
}
