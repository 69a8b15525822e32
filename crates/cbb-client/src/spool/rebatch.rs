//! Merges a journal's small segments into large ones, which cost the uplink and the nodes less.

use cbb_format::limits::MAX_SEGMENT_SEALS;
use cbb_format::{Compression, DecodedSegment, KeyId, Seal, Segment, SegmentBuilder};

use super::frame::{FrameBuffer, FrameKind};
use super::{FileName, Frame, SEGMENT_TARGET_BYTES, SavedRanges, SegmentDescriptor, SpoolDirectory};
use crate::ClientError;

/// A large segment under construction.
struct MergedSegment {
    builder: SegmentBuilder,
    descriptor: SegmentDescriptor,
    key_id: KeyId,
    seal_count: usize,
    /// The seal of the last entry so far. It is kept only if it ends a stay, an urgent event or
    /// the merged segment.
    last_seal: Option<Seal>,
    is_last_entry_urgent: bool,
}

impl MergedSegment {
    fn new(descriptor: &SegmentDescriptor, key_id: KeyId) -> Self {
        let range = &descriptor.range;
        Self {
            builder: SegmentBuilder::new(descriptor.chain, range.sequences.first, range.previous_hash),
            descriptor: *descriptor,
            key_id,
            seal_count: 0,
            last_seal: None,
            is_last_entry_urgent: false,
        }
    }

    fn can_append(&self, descriptor: &SegmentDescriptor, segment: &Segment, key_id: KeyId) -> bool {
        let merged_bytes = self.builder.get_uncompressed_length() + segment.get_uncompressed_length();
        self.descriptor.range.is_continued_by(&descriptor.range)
            && (self.descriptor.boot, self.key_id) == (descriptor.boot, key_id)
            && merged_bytes <= SEGMENT_TARGET_BYTES + SEGMENT_TARGET_BYTES / 4
            && self.seal_count + segment.seals.len() < MAX_SEGMENT_SEALS
    }

    fn append_segment(&mut self, descriptor: &SegmentDescriptor, segment: &Segment, decoded: &DecodedSegment) {
        let mut seals = segment.seals.iter().peekable();
        for entry in decoded.iter_entries() {
            if let Some(seal) = self.last_seal.take()
                && (self.is_last_entry_urgent || seal.body.zone != entry.zone)
            {
                self.builder.push_seal(&seal);
                self.seal_count += 1;
            }
            self.builder.push_entry(&entry);
            self.last_seal = seals.next_if(|seal| seal.body.sequence == entry.header.sequence).cloned();
            self.is_last_entry_urgent = entry.header.flags.urgent;
        }
        self.descriptor.range.sequences.last = descriptor.range.sequences.last;
        self.descriptor.range.last_hash = descriptor.range.last_hash;
        self.descriptor.last_monotonic_time = descriptor.last_monotonic_time;
        self.descriptor.clock_offset = descriptor.clock_offset;
    }

    fn finish(mut self, buffer: &mut FrameBuffer) -> Frame {
        self.builder.push_seal(&self.last_seal.expect("every appended segment ends with a seal"));
        self.descriptor.uncompressed_bytes = self.builder.get_uncompressed_length() as u32;
        buffer.push_frame(FrameKind::Segment, &self.descriptor, &self.builder.finish(Compression::Thorough))
    }
}

/// Durably writes the segments of `frames` to the `.backlog` file that replaces `journal`, and
/// removes the journal. Damaged segments are left out. Returns the new file's length and frames.
pub(crate) fn rebatch_file(
    directory: &SpoolDirectory,
    journal: FileName,
    frames: &[Frame],
    saved_ranges: &SavedRanges,
) -> Result<(u64, Vec<Frame>), ClientError> {
    let durable_count = frames.last().map_or(0, |frame| frame.descriptor.range.sequences.last + 1);
    let mut buffer = FrameBuffer::new(0, durable_count);
    let mut merged_frames = Vec::new();
    let mut merged: Option<MergedSegment> = None;
    let mut decoded = DecodedSegment::default();
    for frame in frames {
        let descriptor = &frame.descriptor;
        let segment = directory.read_segment(journal, frame)?.and_then(|bytes| Segment::parse(bytes).ok());
        let Some(segment) = segment.filter(|segment| decoded.decode_unverified(segment).is_ok()) else {
            continue;
        };
        let Some(key_id) = segment.get_final_seal().map(|seal| seal.key_id) else {
            continue;
        };
        if let Some(full) = merged.take_if(|merged| !merged.can_append(descriptor, &segment, key_id)) {
            merged_frames.push(full.finish(&mut buffer));
        }
        merged
            .get_or_insert_with(|| MergedSegment::new(descriptor, key_id))
            .append_segment(descriptor, &segment, &decoded);
    }
    merged_frames.extend(merged.map(|merged| merged.finish(&mut buffer)));
    // The journal's acknowledged segments are not copied, so their acknowledgements must be durable.
    if let Some(frame) = frames.last() {
        buffer.push_frame(FrameKind::SavedRanges, &frame.descriptor, &saved_ranges.encode());
    }

    let name = FileName { is_rebatched: true, ..journal };
    if let Err(error) = directory.access_file(name, |file_system, path| file_system.replace_file(path, &buffer.bytes)) {
        // The journal stays in use. What cannot be removed here is reconciled by the next boot.
        let _ = directory.remove_file(format!("{name}.tmp"));
        let _ = directory.remove_file(name);
        return Err(error);
    }
    // The next boot removes a journal that has a `.backlog` file.
    let _ = directory.remove_file(journal);
    Ok((buffer.bytes.len() as u64, merged_frames))
}
