//! Replaces an acknowledged head segment by its last system entries, which are enough to continue the chain.

use cbb_format::system::is_redactable_type;
use cbb_format::{DecodedSegment, Segment, SequenceRange, slice_segment};

use super::{EncodedSegment, SegmentDescriptor};

/// Returns the entries of `head` after its last event, with its seal. Returns `None` if `head` ends with an event.
pub(super) fn extract_head_copy(head: EncodedSegment) -> Option<EncodedSegment> {
    let (segment, mut decoded) = (Segment::parse(head.bytes.clone()).ok()?, DecodedSegment::default());
    decoded.decode(&segment).ok()?;
    let is_event = |index: &usize| is_redactable_type(decoded.get_entry(*index).event_type);
    let Some(event_index) = (0..decoded.get_entry_count()).rfind(is_event) else { return Some(head) };
    let first = (event_index + 1 < decoded.get_entry_count()).then(|| decoded.get_header(event_index + 1))?;
    let mut descriptor = SegmentDescriptor { first_monotonic_time: first.monotonic_time, ..head.descriptor };
    descriptor.range.sequences = SequenceRange::new(first.sequence, segment.sequences.last);
    descriptor.range.previous_hash = decoded.get_hashes()[event_index];
    let bytes = slice_segment(&segment, descriptor.range.sequences, descriptor.range.previous_hash).ok()?;
    Some(EncodedSegment { descriptor, bytes })
}
