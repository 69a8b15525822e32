//! Appends to the spool. Every method blocks on the disk.

use std::sync::Arc;

use cbb_platform::{File, OpenMode};

use super::frame::{FrameBuffer, FrameKind};
use super::head_copy::extract_head_copy;
use super::{
    EncodedSegment, FileName, Frame, HEAD_MARKER_SUFFIX, SavedRanges, SegmentDescriptor, SpoolDirectory,
    TAIL_FILE_NAMES,
};
use crate::ClientError;

/// The size at which a journal is closed, in all but small spools.
const JOURNAL_TARGET_BYTES: u64 = 1 << 20;
/// Limits the memory that rebatching a journal of highly compressible data takes.
const JOURNAL_UNCOMPRESSED_BYTES: u64 = 16 << 20;
/// A journal whose first segment is acknowledged is closed once it spans this long, so that it can be removed.
const SAVED_JOURNAL_SPAN_NS: u64 = 60 * cbb_format::NANOSECONDS_PER_SECOND as u64;

struct Journal {
    name: FileName,
    file: Arc<dyn File>,
    length: u64,
    uncompressed_bytes: u64,
    first_segment: Option<SegmentDescriptor>,
}

impl Journal {
    /// Tells the next boot that the seal of `head` may have left the robot, so that damage to it is
    /// not taken for a torn write, which would fork the chain. The next append overwrites the frame.
    fn write_commit_frame(&self, head: &SegmentDescriptor) {
        let mut buffer = FrameBuffer::new(self.length, head.range.sequences.last + 1);
        buffer.push_frame(FrameKind::Commit, head, &[]);
        // The segments are durable without it, and the next append reports a failing disk.
        let _ = self.file.write_all_at(&buffer.bytes, self.length);
    }
}

pub(crate) struct SpoolWriter {
    directory: Arc<SpoolDirectory>,
    journal: Option<Journal>,
    next_file_number: u64,
    journal_limit_bytes: u64,
    /// The last durable segment of the current chain.
    head: Option<SegmentDescriptor>,
    /// Where this writer has put `head`.
    head_frame: Option<(FileName, Frame)>,
    /// The number in the name of the head marker that this writer has created.
    marked_number: Option<u64>,
    tail_files: [Option<Arc<dyn File>>; 2],
    /// The last sequence and the length of the latest copy in each of `tail_files`.
    tail_ends: [Option<(u64, u64)>; 2],
    next_tail_index: usize,
}

impl SpoolWriter {
    pub fn new(directory: Arc<SpoolDirectory>, next_file_number: u64) -> Self {
        Self {
            directory,
            journal: None,
            next_file_number,
            journal_limit_bytes: JOURNAL_TARGET_BYTES,
            head: None,
            head_frame: None,
            marked_number: None,
            tail_files: [None, None],
            tail_ends: [None, None],
            next_tail_index: 0,
        }
    }

    /// Keeps each file small enough that saved ones free most of a spool of `spool_limit_bytes`.
    pub fn set_spool_limit(&mut self, spool_limit_bytes: u64) {
        self.journal_limit_bytes = JOURNAL_TARGET_BYTES.min(spool_limit_bytes / 32);
    }

    /// Durably appends consecutive `segments`, after `saved_ranges` if given. Returns the file,
    /// its new length and each segment's frame. After an error, call it again with the same segments.
    pub fn append_segments(
        &mut self,
        segments: &[EncodedSegment],
        saved_ranges: Option<&SavedRanges>,
    ) -> Result<(FileName, u64, Vec<Frame>), ClientError> {
        let mut journal = match self.journal.take() {
            Some(journal) => journal,
            None => self.create_journal()?,
        };
        let durable_count = match (segments.first(), &self.head) {
            (Some(segment), _) => segment.descriptor.range.sequences.first,
            (None, head) => head.map_or(0, |head| head.range.sequences.last + 1),
        };
        let mut buffer = FrameBuffer::new(journal.length, durable_count);
        let head = segments.last().map(|segment| segment.descriptor).or(self.head);
        if let (Some(saved_ranges), Some(head)) = (saved_ranges, &head) {
            buffer.push_frame(FrameKind::SavedRanges, head, &saved_ranges.encode());
        }
        let frames: Vec<Frame> = (segments.iter())
            .map(|segment| buffer.push_frame(FrameKind::Segment, &segment.descriptor, &segment.bytes))
            .collect();
        if let Err(error) = self.write_durably(&journal, &buffer.bytes) {
            // After a failed sync the file's pages cannot be trusted, so the retry uses a new file.
            // If this clean-up fails too, the frames that remain are duplicates of the retry's.
            match journal.length {
                0 => drop(self.directory.remove_file(journal.name)),
                length => drop(journal.file.set_length(length)),
            }
            return Err(error);
        }
        self.head = head;
        self.head_frame = frames.last().map(|frame| (journal.name, *frame)).or(self.head_frame);
        journal.first_segment = journal.first_segment.or(segments.first().map(|segment| segment.descriptor));
        journal.length += buffer.bytes.len() as u64;
        if let Some(segment) = segments.last() {
            journal.write_commit_frame(&segment.descriptor);
            self.mark_head(journal.name.number);
        }
        journal.uncompressed_bytes +=
            segments.iter().map(|segment| u64::from(segment.descriptor.uncompressed_bytes)).sum::<u64>();
        let result = (journal.name, journal.length, frames);
        if journal.length < self.journal_limit_bytes && journal.uncompressed_bytes < JOURNAL_UNCOMPRESSED_BYTES {
            self.journal = Some(journal);
        }
        Ok(result)
    }

    /// Whether the journal has kept a segment of `saved_ranges` for [`SAVED_JOURNAL_SPAN_NS`]. It does not block.
    pub fn has_old_saved_segment(&self, saved_ranges: &SavedRanges) -> bool {
        let first = self.journal.as_ref().and_then(|journal| journal.first_segment);
        first.zip(self.head).is_some_and(|(first, head)| {
            head.last_monotonic_time.saturating_sub(first.last_monotonic_time) >= SAVED_JOURNAL_SPAN_NS
                && saved_ranges.covers(&first)
        })
    }

    /// Makes the next append start a journal.
    pub fn close_journal(&mut self) {
        self.journal = None;
    }

    /// Starts a journal that has no event, and only the end of the acknowledged head segment. Returns the result of
    /// [`Self::append_segments`], unless the head is unreadable or ends with an event.
    pub fn copy_head(
        &mut self,
        saved_ranges: &SavedRanges,
    ) -> Result<Option<(FileName, u64, Vec<Frame>)>, ClientError> {
        let Some((name, frame)) = self.head_frame else { return Ok(None) };
        let head = self
            .directory
            .read_segment(name, &frame)?
            .map(|bytes| EncodedSegment { descriptor: frame.descriptor, bytes });
        let Some(copy) = head.and_then(extract_head_copy) else { return Ok(None) };
        self.close_journal();
        self.append_segments(&[copy], Some(saved_ranges)).map(Some)
    }

    /// Removes what the tail files have of entries that are sealed and durable.
    pub fn truncate_tails(&self) -> Result<(), ClientError> {
        let Some(head) = self.head else { return Ok(()) };
        for (name, end) in TAIL_FILE_NAMES.into_iter().zip(self.tail_ends) {
            let length = end.filter(|(last, _)| *last > head.range.sequences.last).map_or(0, |(_, length)| length);
            self.directory.access_file(name, |file_system, path| match file_system.open(path, OpenMode::Read) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
                Ok(file) if file.get_length()? <= length => Ok(()),
                _ => file_system.open(path, OpenMode::Write)?.set_length(length),
            })?;
        }
        Ok(())
    }

    /// Lets the next boot notice the loss of the journal `number`, instead of continuing from an older one.
    fn mark_head(&mut self, number: u64) {
        // The segments are durable without the marker, and the next append tries again.
        if self.marked_number != Some(number)
            && self.directory.create_marker(number, HEAD_MARKER_SUFFIX).is_ok()
            && let Some(old_number) = self.marked_number.replace(number)
        {
            let _ = self.directory.remove_file(format!("{old_number}{HEAD_MARKER_SUFFIX}"));
        }
    }

    fn create_journal(&mut self) -> Result<Journal, ClientError> {
        let name = FileName { number: self.next_file_number, is_rebatched: false };
        self.next_file_number += 1;
        let file = self.directory.access_file(name, |file_system, path| file_system.open(path, OpenMode::Write))?;
        Ok(Journal { name, file, length: 0, uncompressed_bytes: 0, first_segment: None })
    }

    fn write_durably(&self, journal: &Journal, bytes: &[u8]) -> Result<(), ClientError> {
        if let Err(error) = journal.file.write_all_at(bytes, journal.length).and_then(|()| journal.file.sync()) {
            return self.directory.access_file(journal.name, |_, _| Err(error));
        }
        // Power loss can remove a new file until its directory is synced.
        if journal.length == 0 {
            self.directory.sync()?;
        }
        Ok(())
    }

    /// Overwrites the older copy of the unsealed tail. Without `should_sync` it stays in the page
    /// cache, where it survives a crash of the process at almost no wear of the flash.
    pub fn write_tail(&mut self, tail: &EncodedSegment, should_sync: bool) -> Result<(), ClientError> {
        let mut buffer = FrameBuffer::new(0, tail.descriptor.range.sequences.first);
        buffer.push_frame(FrameKind::Segment, &tail.descriptor, &tail.bytes);
        let index = self.next_tail_index;
        self.next_tail_index ^= 1;
        self.tail_ends[index] = Some((tail.descriptor.range.sequences.last, buffer.bytes.len() as u64));
        let directory = &self.directory;
        directory.access_file(TAIL_FILE_NAMES[index], |file_system, path| {
            let file = match &self.tail_files[index] {
                Some(file) => file,
                None => {
                    let file = file_system.open(path, OpenMode::Write)?;
                    file_system.sync_directory(&directory.path)?;
                    self.tail_files[index].insert(file)
                }
            };
            file.write_all_at(&buffer.bytes, 0)?;
            if should_sync { file.sync() } else { Ok(()) }
        })
    }
}
