//! Merges consecutive small segments into a large one, which costs the uplink and the nodes less. No I/O.

use cbb_format::limits::{MAX_SEGMENT_ENTRIES, MAX_SEGMENT_SEALS, MAX_SEGMENT_SUBJECTS};
use cbb_format::{Compression, DecodedSegment, Seal, Segment, SegmentBuilder};

use super::{EncodedSegment, SEGMENT_TARGET_BYTES};

/// The limit on the uncompressed size of a merged segment.
pub(super) const MAX_MERGED_BYTES: usize = SEGMENT_TARGET_BYTES + SEGMENT_TARGET_BYTES / 4;
/// A bundle has every header up to the end of a segment, so this bounds what it discloses after a move to another site.
const MAX_MERGED_SPAN_NS: u64 = 8_000_000_000;
// Each subject takes at least one byte.
const _: () = assert!(MAX_MERGED_BYTES <= MAX_SEGMENT_SUBJECTS);

/// Returns the merged segments in order, each with the number of `segments` that it replaces. A
/// segment that cannot be merged with the next is returned unchanged.
pub(crate) fn merge_segments(
    mut segments: &[EncodedSegment],
    compression: Compression,
) -> impl Iterator<Item = (EncodedSegment, usize)> {
    std::iter::from_fn(move || {
        let first = segments.first()?;
        let (merged, count) = merge_prefix(segments, compression).unwrap_or_else(|| (first.clone(), 1));
        segments = &segments[count..];
        Some((merged, count))
    })
}

/// Parses the longest prefix of `segments` that has no hole, one boot and one key, and fits one segment.
fn parse_mergeable_prefix(segments: &[EncodedSegment]) -> Vec<Segment> {
    let (mut byte_count, mut entry_count, mut seal_count, mut previous) = (0, 0, 0, None);
    let parse_next = |EncodedSegment { descriptor, bytes }: &EncodedSegment| {
        let segment = Segment::parse(bytes.clone()).ok()?;
        let signer = (descriptor.boot, segment.get_final_seal()?.key_id);
        byte_count += segment.get_uncompressed_length();
        entry_count += segment.sequences.get_count() as usize;
        seal_count += segment.seals.len();
        let is_continuation = (previous.replace((descriptor.range, signer))).is_none_or(|(range, previous_signer)| {
            range.is_continued_by(&descriptor.range) && previous_signer == signer
        });
        let fits =
            byte_count <= MAX_MERGED_BYTES && entry_count <= MAX_SEGMENT_ENTRIES && seal_count < MAX_SEGMENT_SEALS;
        let span_ns = descriptor.last_monotonic_time.saturating_sub(segments[0].descriptor.first_monotonic_time);
        (is_continuation && fits && span_ns <= MAX_MERGED_SPAN_NS).then_some(segment)
    };
    segments.iter().map_while(parse_next).collect()
}

/// Returns `None` unless at least two segments can be merged. An inner seal is kept only if it ends
/// a zone interval or covers an urgent event.
fn merge_prefix(segments: &[EncodedSegment], compression: Compression) -> Option<(EncodedSegment, usize)> {
    let [first, _, ..] = segments else { return None };
    let parsed = Some(parse_mergeable_prefix(segments)).filter(|parsed| parsed.len() > 1)?;
    let (first, mut descriptor) = (first.descriptor, segments[parsed.len() - 1].descriptor);
    let mut builder = SegmentBuilder::new(first.chain, first.range.sequences.first, first.range.previous_hash);
    let mut decoded = DecodedSegment::default();
    let (mut last_seal, mut is_last_entry_urgent) = (None::<&Seal>, false);
    for segment in &parsed {
        decoded.decode_unverified(segment).ok()?;
        let mut seals = segment.seals.iter().peekable();
        for entry in decoded.iter_entries() {
            if let Some(seal) = last_seal.filter(|seal| is_last_entry_urgent || seal.body.zone != entry.zone) {
                builder.push_seal(seal);
            }
            builder.push_entry(&entry);
            last_seal = seals.next_if(|seal| seal.body.sequence == entry.header.sequence);
            is_last_entry_urgent = entry.header.flags.urgent;
        }
    }
    builder.push_seal(last_seal?);
    descriptor.range.sequences.first = first.range.sequences.first;
    descriptor.range.previous_hash = first.range.previous_hash;
    descriptor.first_monotonic_time = first.first_monotonic_time;
    descriptor.uncompressed_bytes = builder.get_uncompressed_length() as u32;
    Some((EncodedSegment { descriptor, bytes: builder.finish(compression) }, parsed.len()))
}
