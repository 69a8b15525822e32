//! Rewrites a journal of small segments as a file of large ones, which needs less flash and memory.

use cbb_format::Compression;

use super::frame::{FrameBuffer, FrameKind};
use super::{BootStarts, EncodedSegment, FileName, Frame, SavedRanges, SpoolDirectory, merge_segments};
use crate::ClientError;

/// Durably writes the segments of `frames` to the `.backlog` file that replaces `journal`, and
/// removes the journal. Damaged segments are left out, and `boot_starts` are not merged.
/// Returns the new file's length and frames.
pub(crate) fn rebatch_file(
    directory: &SpoolDirectory,
    journal: FileName,
    frames: &[Frame],
    saved_ranges: &SavedRanges,
    boot_starts: &BootStarts,
) -> Result<(u64, Vec<Frame>), ClientError> {
    let durable_count = frames.last().map_or(0, |frame| frame.descriptor.range.sequences.last + 1);
    let mut buffer = FrameBuffer::new(0, durable_count);
    let mut segments = Vec::new();
    for frame in frames {
        let bytes = directory.read_segment(journal, frame)?;
        segments.extend(bytes.map(|bytes| EncodedSegment { descriptor: frame.descriptor, bytes }));
    }
    let merged_frames = (segments.split_inclusive(|segment| boot_starts.contains(&segment.descriptor)))
        .flat_map(|segments| merge_segments(segments, Compression::Thorough))
        .map(|(merged, _)| buffer.push_frame(FrameKind::Segment, &merged.descriptor, &merged.bytes))
        .collect();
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
