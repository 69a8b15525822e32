//! Reads a spool after a crash, and removes what a torn write left.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use cbb_format::system::{self, ChainHead, SystemEvent};
use cbb_format::{ChainId, DecodedSegment, Entry, Header, KeyId, SealBody, Segment};
use cbb_platform::OpenMode;

use super::frame::{FrameKind, read_frame, scan_frames};
use super::{
    FileName, Frame, HEAD_MARKER_SUFFIX, SavedRanges, SpoolDirectory, TAIL_FILE_NAMES, UNWRITTEN_MARKER_SUFFIX,
};
use crate::ClientError;

/// How many segments before the last one are searched for a watermark. An active robot has one in every fifth.
const MAX_WATERMARK_DISTANCE: usize = 64;

/// Where the newest chain ends.
pub(crate) struct ChainState {
    pub last_seal: SealBody,
    pub last_header: Header,
    /// The key that signs the next seal.
    pub key_id: KeyId,
    /// The entries after the last seal.
    pub tail: Option<DecodedSegment>,
    /// Whether a later boot ran, of which no entry is in the spool.
    pub has_unwritten_boot: bool,
    /// Whether the zone of the last entry is that of an observed vehicle.
    pub is_zone_observed: bool,
    /// Whether no event has named the zone since an unclean restart.
    pub is_zone_unconfirmed: bool,
    /// Whether the last entry is a `cbb.shutdown`.
    pub is_shut_down: bool,
    /// The monotonic time of the last boot's last sealed watermark.
    pub last_watermark: Option<u64>,
}

pub(crate) struct ScannedFile {
    pub length: u64,
    /// The frames of its segments, without those of a torn write.
    pub frames: Vec<Frame>,
    /// Where the remains of a torn write start.
    torn_offset: Option<u64>,
}

/// What a spool holds.
#[derive(Default)]
pub(crate) struct SpoolContents {
    pub files: BTreeMap<FileName, ScannedFile>,
    pub saved_ranges: SavedRanges,
    /// `None` if the spool is empty, or if the last durable segment is damaged. The chain cannot be
    /// continued then, because a seal that it no longer knows may have left the robot.
    pub chain_state: Option<ChainState>,
    /// The last entry that an intact frame header names, and its file.
    pub head: Option<(FileName, ChainHead)>,
    pub next_file_number: u64,
    /// The intact frames of the last write, whose sync may not have succeeded.
    unconfirmed_frames: Vec<(FileName, Frame)>,
    /// Whether a bad sector follows the last frame. It may hide seals that have left the robot.
    is_end_unreadable: bool,
    /// Whether the newest journal with a durable segment is missing or has no frame.
    is_head_lost: bool,
    /// The numbers of the boots whose successor ran without a durable entry.
    unwritten_markers: Vec<u64>,
    /// The newest chain, and how many of its entries a frame states to have been durable.
    pub durable_count: Option<(ChainId, u64)>,
    /// The remains of an interrupted rebatch, and outdated markers.
    obsolete_files: Vec<String>,
}

fn decode_segment(bytes: Bytes) -> Option<(Segment, DecodedSegment)> {
    let segment = Segment::parse(bytes).ok()?;
    let mut decoded = DecodedSegment::default();
    decoded.decode(&segment).ok()?;
    Some((segment, decoded))
}

impl SpoolContents {
    /// Reads the spool without changing it.
    pub fn read(directory: &SpoolDirectory) -> Result<Self, ClientError> {
        let mut contents = Self::default();
        let Some(last_frame) = contents.scan_files(directory)? else {
            return Ok(contents);
        };
        contents.durable_count = Some((last_frame.descriptor.chain, last_frame.durable_count));
        // Truncating a torn write would also remove the bad sector, and the chain could then be continued.
        if !contents.is_end_unreadable {
            contents.check_last_write(directory, &last_frame)?;
        }
        contents.read_chain_state(directory, &last_frame)?;
        Ok(contents)
    }

    /// Returns the last frame with a valid header.
    fn scan_files(&mut self, directory: &SpoolDirectory) -> Result<Option<Frame>, ClientError> {
        let names = match directory.file_system.list_directory(&directory.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            names => names.map_err(ClientError::from_io(&directory.path))?,
        };
        let list_markers = |suffix| names.iter().filter_map(move |name| name.strip_suffix(suffix)?.parse::<u64>().ok());
        self.unwritten_markers = list_markers(UNWRITTEN_MARKER_SUFFIX).collect();
        let head_number = list_markers(HEAD_MARKER_SUFFIX).max();
        let old_numbers = list_markers(HEAD_MARKER_SUFFIX).filter(|number| Some(*number) < head_number);
        self.obsolete_files.extend(old_numbers.map(|number| format!("{number}{HEAD_MARKER_SUFFIX}")));
        self.next_file_number = head_number.map_or(0, |number| number.saturating_add(1));
        self.is_head_lost = head_number.is_some();
        let mut last_frame = None;
        for text in names {
            let Some(name) = FileName::parse(&text) else {
                if text.strip_suffix(".tmp").and_then(FileName::parse).is_some() {
                    self.obsolete_files.push(text);
                }
                continue;
            };
            // A `.backlog` file sorts before the journal that it replaces.
            if self.files.contains_key(&FileName { is_rebatched: true, ..name }) {
                self.obsolete_files.push(text);
                continue;
            }
            self.next_file_number = self.next_file_number.max(name.number + 1);
            let scanned_file = directory.access_file(name, |file_system, path| {
                let file = file_system.open(path, OpenMode::Read)?;
                let length = file.get_length()?;
                let (mut frames, is_end_unreadable) = scan_frames(&*file, length)?;
                self.is_end_unreadable = is_end_unreadable || self.is_end_unreadable && frames.is_empty();
                self.is_head_lost &= frames.is_empty() || Some(name.number) < head_number;
                last_frame = frames.last().copied().or(last_frame);
                for frame in frames.extract_if(.., |frame| frame.kind == FrameKind::SavedRanges) {
                    if let Some(Ok(ranges)) = frame.read_body(&*file)?.map(|body| postcard::from_bytes(&body)) {
                        self.saved_ranges.merge(ranges);
                    }
                }
                frames.retain(|frame| frame.kind == FrameKind::Segment);
                frames.shrink_to_fit();
                Ok(ScannedFile { length, frames, torn_offset: None })
            })?;
            self.files.insert(name, scanned_file);
        }
        Ok(last_frame)
    }

    /// Keeps the longest intact prefix of the last write. Its sectors may have reached the flash
    /// in any order, and none of its seals has left the robot unless all of them are intact.
    fn check_last_write(&mut self, directory: &SpoolDirectory, last_frame: &Frame) -> Result<(), ClientError> {
        let is_in_last_write = |frame: &Frame| {
            frame.descriptor.chain == last_frame.descriptor.chain
                && frame.descriptor.range.sequences.first >= last_frame.durable_count
        };
        let mut next_sequence = last_frame.durable_count;
        for (name, file) in &mut self.files {
            let Some(start_index) = file.frames.iter().position(is_in_last_write) else {
                continue;
            };
            for index in start_index..file.frames.len() {
                let frame = file.frames[index];
                let sequences = frame.descriptor.range.sequences;
                if sequences.first > next_sequence || directory.read_segment(*name, &frame)?.is_none() {
                    file.torn_offset = Some(frame.offset);
                    file.frames.truncate(index);
                    break;
                }
                next_sequence = next_sequence.max(sequences.last + 1);
                self.unconfirmed_frames.push((*name, frame));
            }
        }
        Ok(())
    }

    fn read_chain_state(&mut self, directory: &SpoolDirectory, last_frame: &Frame) -> Result<(), ClientError> {
        let last_chain = last_frame.descriptor.chain;
        let frames =
            || (self.files.iter()).flat_map(|(name, file)| file.frames.iter().map(move |frame| (*name, frame)));
        // A chain whose genesis entry was torn never existed, so its predecessor is the newest.
        let Some((_, newest_frame)) = frames().next_back() else {
            return Ok(());
        };
        let chain = newest_frame.descriptor.chain;
        let (name, frame) = (frames().filter(|(_, frame)| frame.descriptor.chain == chain))
            .max_by_key(|(_, frame)| frame.descriptor.range.sequences.last)
            .expect("the newest frame matches");
        let range = frame.descriptor.range;
        self.head = Some((name, ChainHead { chain, sequence: range.sequences.last, hash: range.last_hash }));
        let durable_count = if chain == last_chain { range.sequences.last + 1 } else { 0 };
        if durable_count < last_frame.durable_count {
            return Ok(());
        }
        let Some((segment, decoded)) = directory.read_segment(name, frame)?.and_then(decode_segment) else {
            return Ok(());
        };
        let Some(seal) = segment.get_final_seal() else {
            return Ok(());
        };
        let key_id = match decoded.get_system_events().last() {
            Some((_, SystemEvent::Key { public_key })) => public_key.get_id(),
            _ => seal.key_id,
        };
        let tail = read_tail(directory, |segment, _| segment.previous_hash == seal.body.hash)?;
        let newest_segment = tail.as_ref().map_or(&decoded, |(_, tail)| tail);
        let last_entry = newest_segment.iter_entries().last().expect("a segment has an entry");
        let last_boot = u64::from(last_entry.header.boot);
        let earlier_frames = frames().rev().filter(|(_, earlier)| {
            let descriptor = &earlier.descriptor;
            (descriptor.chain, descriptor.boot) == (chain, last_entry.header.boot)
                && descriptor.range.sequences.last < range.sequences.first
        });
        let last_watermark = find_last_watermark(&decoded, last_entry.header.boot).or_else(|| {
            earlier_frames.take(MAX_WATERMARK_DISTANCE).find_map(|(name, frame)| {
                let (_, decoded) = decode_segment(directory.read_segment(name, frame).ok()??)?;
                find_last_watermark(&decoded, last_entry.header.boot)
            })
        });
        let old_boots = self.unwritten_markers.iter().filter(|boot| **boot != last_boot);
        self.obsolete_files.extend(old_boots.map(|boot| format!("{boot}{UNWRITTEN_MARKER_SUFFIX}")));
        let last_sealed = decoded.iter_entries().rfind(|entry| entry.event_type != system::SHUTDOWN);
        // A marker that ends no segment precedes the event that names the zone.
        let is_marker = |entry: Entry<'_>| entry.event_type == system::UNCONFIRMED_ZONE;
        let is_zone_unconfirmed =
            last_sealed.is_some_and(is_marker) && !tail.iter().any(|(_, tail)| tail.iter_entries().any(is_marker));
        self.chain_state = Some(ChainState {
            is_zone_unconfirmed,
            has_unwritten_boot: self.unwritten_markers.contains(&last_boot),
            is_zone_observed: last_entry.header.flags.observed && !last_entry.subjects.is_empty(),
            is_shut_down: last_entry.event_type == SystemEvent::Shutdown.get_type(),
            last_watermark,
            last_seal: seal.body.clone(),
            last_header: *decoded.get_header(decoded.get_entry_count() - 1),
            key_id,
            tail: tail.map(|(_, decoded)| decoded),
        });
        Ok(())
    }

    /// Returns the unsealed entries after the head, also if the segments that lead to them are damaged.
    pub fn read_last_tail(&self, directory: &SpoolDirectory) -> Result<Option<Segment>, ClientError> {
        let Some((name, head)) = self.head else {
            return Ok(None);
        };
        let frames = self.files[&name].frames.iter().filter(|frame| frame.descriptor.chain == head.chain);
        let head_boot = frames.map(|frame| frame.descriptor.boot).max();
        // The tail of an earlier boot is of entries that a later boot did not continue.
        let follows_hole = |segment: &Segment, decoded: &DecodedSegment| {
            segment.chain == head.chain
                && segment.sequences.first > head.sequence + 1
                && Some(decoded.get_header(0).boot) >= head_boot
        };
        let tail = read_tail(directory, |it, decoded| it.previous_hash == head.hash || follows_hole(it, decoded))?;
        Ok(tail.map(|(segment, _)| segment))
    }

    /// Whether segments that followed the last readable one can be lost.
    pub fn is_end_lost(&self) -> bool {
        self.is_end_unreadable || self.is_head_lost
    }

    /// Makes the files durably equal to what [`SpoolContents::read`] returned. The previous process
    /// may have died before a sync, or seen one fail, and its writes may exist only in the page cache.
    pub fn repair(&mut self, directory: &SpoolDirectory) -> Result<(), ClientError> {
        directory.file_system.create_directories(&directory.path).map_err(ClientError::from_io(&directory.path))?;
        if self.is_end_lost() {
            self.chain_state = None;
        }
        for (name, frame) in &self.unconfirmed_frames {
            directory.access_file(name, |file_system, path| {
                let file = file_system.open(path, OpenMode::Write)?;
                let mut bytes = vec![0; (frame.get_end_offset() - frame.offset) as usize];
                file.read_exact_at(&mut bytes, frame.offset)?;
                file.write_all_at(&bytes, frame.offset)
            })?;
        }
        // Only the newest journals, from the head's file on, can have unsynced changes.
        let first_unsynced = (self.files.iter().filter(|(_, file)| file.torn_offset.is_some()).map(|(name, _)| *name))
            .chain(self.unconfirmed_frames.iter().map(|(name, _)| *name))
            .chain(self.head.map(|(name, _)| name))
            .min();
        for (name, scanned_file) in self.files.iter_mut().filter(|(name, _)| Some(**name) >= first_unsynced) {
            directory.access_file(name, |file_system, path| {
                let file = file_system.open(path, OpenMode::Write)?;
                if let Some(offset) = scanned_file.torn_offset {
                    file.set_length(offset)?;
                    scanned_file.length = offset;
                }
                file.sync()
            })?;
        }
        // A `.backlog` file must be durable before its journal is removed.
        directory.sync()?;
        self.obsolete_files.iter().try_for_each(|name| directory.remove_file(name))
    }
}

/// Returns the monotonic time that the last watermark of `boot` in `segment` states.
fn find_last_watermark(segment: &DecodedSegment, boot: u32) -> Option<u64> {
    segment.get_system_events().iter().rev().find_map(|(index, event)| {
        let (SystemEvent::Watermark(watermark), header) = (event, segment.get_header(*index)) else {
            return None;
        };
        (header.boot == boot).then(|| header.monotonic_time - watermark.get_lag_ns(header.monotonic_time))
    })
}

/// Returns the longer of the tail's copies that `is_current` accepts.
fn read_tail(
    directory: &SpoolDirectory,
    is_current: impl Fn(&Segment, &DecodedSegment) -> bool,
) -> Result<Option<(Segment, DecodedSegment)>, ClientError> {
    let mut tails = Vec::new();
    for name in TAIL_FILE_NAMES {
        let body = directory.access_file(name, |file_system, path| {
            let file = match file_system.open(path, OpenMode::Read) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                file => file?,
            };
            read_frame(&*file, 0)?.map_or(Ok(None), |frame| frame.read_body(&*file))
        })?;
        tails.extend(body.and_then(decode_segment).filter(|(segment, decoded)| is_current(segment, decoded)));
    }
    Ok(tails.into_iter().max_by_key(|(segment, _)| segment.sequences.last))
}
