//! The spool's unsaved segments, and which lane sends each. No I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use cbb_format::system::ChainHead;
use cbb_format::{ChainId, NANOSECONDS_PER_SECOND, SequenceRange, SequenceSet, TimeInterval};
use cbb_protocol::robot::Holdings;
use tokio::time::Instant;

use super::live_queue::{LivePriority, LiveQueue};
use super::merge::MAX_MERGED_BYTES;
use super::{BootStarts, EncodedSegment, FileName, Frame, SEGMENT_TARGET_BYTES, SegmentDescriptor, SpoolContents};
use crate::spool::live_queue::SegmentKey;
use crate::spool::saved_ranges::SavedRanges;

/// Widens a prioritized window by the usual error of the clock offset.
const PRIORITIZED_MARGIN_NS: i64 = NANOSECONDS_PER_SECOND * 3 / 4;
/// Reaches the entries that bracket a window also if they are heartbeats, or dated by the wall clock.
/// The segments in this margin are sent next, but do not displace other robots' windows.
const BRACKET_MARGIN_NS: i64 = 4 * NANOSECONDS_PER_SECOND;
const MAX_WINDOW_COUNT: usize = 64;
/// Fewer segments than this are not worth rewriting.
const MIN_REBATCHED_SEGMENT_COUNT: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum UploadState {
    /// In the live queue.
    Live,
    Backlog,
    /// Sent on the backlog lane.
    InFlight,
    /// Backlog that a node refused, and when to send it again.
    Deferred(Instant),
}

struct IndexedSegment {
    /// The frames that were indexed together, and this segment's position among them. Storing the
    /// frame itself would double its memory, because the map's nodes are half empty.
    frames: Arc<Vec<Frame>>,
    frame_index: usize,
    state: UploadState,
}

impl IndexedSegment {
    fn get_frame(&self) -> &Frame {
        &self.frames[self.frame_index]
    }
}

#[derive(Default)]
pub(crate) struct SpoolIndex {
    segments: BTreeMap<SegmentKey, IndexedSegment>,
    file_lengths: BTreeMap<FileName, u64>,
    /// The files without an unsaved segment.
    saved_files: BTreeSet<FileName>,
    head_file: Option<FileName>,
    /// The last durable entry with a seal.
    pub durable_head: Option<ChainHead>,
    boot_starts: BootStarts,
    /// Files below this number have been considered for rebatching.
    next_rebatch_number: u64,
    rebatching_file: Option<FileName>,
    saved_ranges: SavedRanges,
    /// The unsaved entries and the number of sealed entries of each chain.
    chains: BTreeMap<ChainId, (SequenceSet, u64)>,
    pub live_queue: LiveQueue,
    unsaved_bytes: u64,
    file_bytes: u64,
    windows: VecDeque<TimeInterval>,
    /// The oldest segment that the cluster refuses until an earlier segment has introduced the refused segment's
    /// signing key.
    blocked_key: Option<SegmentKey>,
    /// The segment with this boot's source list, until the live lane connects.
    pub source_list_segment: Option<EncodedSegment>,
}

impl SpoolIndex {
    /// Indexes the unsaved segments of `contents` as backlog.
    pub fn new(contents: SpoolContents) -> Self {
        let mut index = Self { saved_ranges: contents.saved_ranges, ..Self::default() };
        for (name, file) in contents.files {
            index.add_frames(name, file.length, file.frames);
        }
        index.head_file = contents.head.map(|(name, _)| name);
        index
    }

    /// Adds the durable `frames` of `file`, whose length is now `file_length`, as backlog.
    pub fn add_frames(&mut self, file: FileName, file_length: u64, frames: Vec<Frame>) {
        let frames = Arc::new(frames);
        self.file_bytes += file_length - self.file_lengths.insert(file, file_length).unwrap_or(0);
        for (frame_index, frame) in frames.iter().enumerate() {
            let sequences = frame.descriptor.range.sequences;
            let (held, sealed_count) = self.chains.entry(frame.descriptor.chain).or_default();
            *sealed_count = (sequences.last + 1).max(*sealed_count);
            if self.head_file <= Some(file) {
                let SegmentDescriptor { chain, range, .. } = frame.descriptor;
                self.head_file = Some(file);
                self.durable_head = Some(ChainHead { chain, sequence: sequences.last, hash: range.last_hash });
                self.boot_starts.add_frame(frame);
            }
            if !self.saved_ranges.covers(&frame.descriptor) {
                held.insert(sequences);
                self.unsaved_bytes += u64::from(frame.body_bytes);
                let segment = IndexedSegment { frames: frames.clone(), frame_index, state: UploadState::Backlog };
                self.segments.insert(SegmentKey { file, offset: frame.offset }, segment);
            }
        }
        self.update_saved_files(file);
    }

    /// Moves a segment that was just added to the live lane.
    pub fn queue_live(&mut self, file: FileName, frame: &Frame, bytes: Bytes, priority: LivePriority, now: Instant) {
        let key = SegmentKey { file, offset: frame.offset };
        self.set_state(key, UploadState::Live);
        self.live_queue.push_segment(key, EncodedSegment { descriptor: frame.descriptor, bytes }, priority, now);
    }

    /// Puts the boot's source list ahead of all live segments, unless it is sent already. Without that list, a reader
    /// takes the boot for one without watermarks, and calls each of its sealed entries covered.
    pub fn queue_source_list(&mut self, now: Instant) {
        let Some(encoded) = self.source_list_segment.take() else { return };
        let is_unsent = |(key, segment): &(&SegmentKey, &IndexedSegment)| {
            segment.get_frame().descriptor.range == encoded.descriptor.range
                && segment.state == UploadState::Backlog
                && Some(key.file) != self.rebatching_file
        };
        if let Some((&key, _)) = self.segments.iter().rfind(is_unsent) {
            self.set_state(key, UploadState::Live);
            self.live_queue.push_first_segment(key, encoded, now);
        }
    }

    /// Makes backlog of unsent live segments that are too old or too many.
    pub fn expire_live_segments(&mut self, now: Instant) {
        for key in self.live_queue.list_expired_keys(now) {
            self.set_state(key, UploadState::Backlog);
        }
    }

    /// Makes backlog of unsent live segments above the length for their priority, and returns whether there was one.
    pub fn expire_large_segments(&mut self, get_max_length: impl Fn(LivePriority) -> usize) -> bool {
        let keys = self.live_queue.list_large_keys(get_max_length);
        keys.iter().for_each(|key| self.set_state(*key, UploadState::Backlog));
        !keys.is_empty()
    }

    fn set_state(&mut self, key: SegmentKey, state: UploadState) {
        let Some(segment) = self.segments.get_mut(&key) else {
            return;
        };
        if std::mem::replace(&mut segment.state, state) == UploadState::Live {
            self.live_queue.remove_segment(key);
        }
    }

    /// Makes a segment backlog that is not sent before `retry_at`.
    pub fn defer_segment(&mut self, key: SegmentKey, retry_at: Instant) {
        self.set_state(key, UploadState::Deferred(retry_at));
    }

    /// Sends the segments before `key` first, since one of them can have the key entry that it needs.
    pub fn mark_blocked(&mut self, key: SegmentKey) {
        self.blocked_key = Some(self.blocked_key.map_or(key, |blocked_key| blocked_key.min(key)));
    }

    pub fn has_unsaved_predecessor(&self, descriptor: &SegmentDescriptor) -> bool {
        let oldest = self.chains.get(&descriptor.chain).and_then(|(held, _)| held.get_ranges().first());
        oldest.is_some_and(|oldest| oldest.first < descriptor.range.sequences.first)
    }

    /// Forgets a segment. Unless it is saved, the robot's holdings then declare it missing.
    pub fn remove_segment(&mut self, key: SegmentKey) -> Option<SegmentDescriptor> {
        self.set_state(key, UploadState::Backlog);
        let frame = *self.segments.remove(&key)?.get_frame();
        self.update_saved_files(key.file);
        self.unsaved_bytes -= u64::from(frame.body_bytes);
        let (held, _) = self.chains.get_mut(&frame.descriptor.chain)?;
        held.remove(frame.descriptor.range.sequences);
        Some(frame.descriptor)
    }

    /// Discards a segment that the cluster has acknowledged. Returns false if it was already gone.
    pub fn mark_saved(&mut self, key: SegmentKey) -> bool {
        self.blocked_key.take_if(|blocked_key| *blocked_key <= key);
        let descriptor = self.remove_segment(key);
        descriptor.inspect(|saved| self.saved_ranges.insert(saved.chain, saved.range.sequences)).is_some()
    }

    /// Forgets the segments of `chain` that overlap `range`, and returns their sequence numbers.
    pub fn remove_range(&mut self, chain: ChainId, range: SequenceRange) -> SequenceSet {
        let overlaps = |descriptor: &SegmentDescriptor| {
            descriptor.chain == chain && descriptor.range.sequences.intersect(&range).is_some()
        };
        let keys: Vec<_> = (self.segments.iter())
            .filter(|(_, segment)| overlaps(&segment.get_frame().descriptor))
            .map(|(key, _)| *key)
            .collect();
        keys.into_iter().filter_map(|key| self.remove_segment(key)).map(|removed| removed.range.sequences).collect()
    }

    /// Sends the segments that overlap `window` before other backlog.
    pub fn prioritize_window(&mut self, window: TimeInterval, now: Instant) {
        // A lack of credit may be holding them in the live queue.
        for key in self.live_queue.list_old_keys(now) {
            self.set_state(key, UploadState::Backlog);
        }
        if !self.windows.contains(&window) {
            self.windows.truncate(MAX_WINDOW_COUNT - 1);
            self.windows.push_back(window);
        }
    }

    /// Returns whether an investigation or a refused segment waits for backlog.
    pub fn is_backlog_awaited(&self) -> bool {
        !self.windows.is_empty() || self.blocked_key.is_some()
    }

    /// Returns the next backlog segments and whether they are prioritized, and marks them as in flight.
    /// Unless `has_credit`, only prioritized windows, genesis entries and [`BootStarts`] are taken.
    /// `get_clock_offset` converts a segment's monotonic times to true time.
    pub fn take_backlog_segments(
        &mut self,
        now: Instant,
        has_credit: bool,
        get_clock_offset: impl Fn(&SegmentDescriptor) -> i64,
    ) -> Option<(Vec<(SegmentKey, Frame)>, bool)> {
        let (first_key, is_prioritized) = loop {
            let mut candidates = self.segments.iter().filter(|(_, segment)| match segment.state {
                UploadState::Backlog => true,
                UploadState::Deferred(retry_at) => retry_at <= now,
                UploadState::Live | UploadState::InFlight => false,
            });
            // The cluster returns no entry of a new chain until its genesis entry has registered it.
            let has_genesis = |sequences: &SequenceRange| sequences.first == 0;
            if self.chains.values().any(|(held, _)| held.get_ranges().first().is_some_and(has_genesis))
                && let Some((key, _)) =
                    candidates.clone().find(|(_, segment)| has_genesis(&segment.get_frame().descriptor.range.sequences))
            {
                return Some((self.take_mergeable_segments(*key, 0), !self.windows.is_empty()));
            }
            let is_unsaved =
                |(chain, sequence)| self.chains.get(&chain).is_some_and(|(held, _)| held.contains(sequence));
            if self.boot_starts.iter_starts().any(is_unsaved)
                && let Some((key, _)) = (candidates.clone())
                    .take_while(|(key, _)| self.blocked_key.is_none_or(|blocked_key| **key < blocked_key))
                    .find(|(_, segment)| self.boot_starts.contains(&segment.get_frame().descriptor))
            {
                return Some((self.take_mergeable_segments(*key, 0), !self.windows.is_empty()));
            }
            let Some(window) = self.windows.front() else {
                break (*candidates.next().filter(|_| has_credit)?.0, false);
            };
            let find_within = |margin_ns: i64| {
                let (key, _) = candidates.clone().find(|(_, segment)| {
                    let descriptor = &segment.get_frame().descriptor;
                    let convert_time = |time| get_clock_offset(descriptor).wrapping_add_unsigned(time);
                    window.overlaps(&TimeInterval {
                        earliest: convert_time(descriptor.first_monotonic_time).saturating_sub(margin_ns),
                        latest: convert_time(descriptor.last_monotonic_time).saturating_add(margin_ns),
                    })
                })?;
                Some((*key, margin_ns == PRIORITIZED_MARGIN_NS))
            };
            match find_within(PRIORITIZED_MARGIN_NS).or_else(|| find_within(BRACKET_MARGIN_NS)) {
                Some((key, is_prioritized)) if self.blocked_key.is_some_and(|blocked_key| blocked_key <= key) => {
                    break (*candidates.next()?.0, is_prioritized);
                }
                Some(found) => break found,
                None => self.windows.pop_front(),
            };
        };
        Some((self.take_mergeable_segments(first_key, MAX_MERGED_BYTES), is_prioritized))
    }

    /// Marks the segment at `first_key` as in flight, and those after it that continue it within `byte_limit`.
    fn take_mergeable_segments(&mut self, first_key: SegmentKey, byte_limit: usize) -> Vec<(SegmentKey, Frame)> {
        let (state, mut byte_count) = (self.segments[&first_key].state, 0);
        let mut frames: Vec<(SegmentKey, Frame)> = Vec::new();
        for (key, segment) in self.segments.range_mut(first_key..) {
            let frame = *segment.get_frame();
            byte_count += frame.descriptor.uncompressed_bytes as usize;
            let can_merge = |(_, last): &(SegmentKey, Frame)| {
                let is_continuation = last.descriptor.range.is_continued_by(&frame.descriptor.range);
                is_continuation && segment.state == state && byte_count <= byte_limit
            };
            if !frames.last().is_none_or(can_merge) {
                break;
            }
            segment.state = UploadState::InFlight;
            frames.push((*key, frame));
        }
        frames
    }

    /// Returns when a backlog segment can next be taken, if there is any that is not in flight.
    pub fn get_next_backlog_time(&self, now: Instant) -> Option<Instant> {
        let mut earliest = None;
        for segment in self.segments.values() {
            match segment.state {
                UploadState::Backlog => return Some(now),
                UploadState::Deferred(retry_at) => earliest = Some(retry_at.min(earliest.unwrap_or(retry_at))),
                UploadState::Live | UploadState::InFlight => {}
            }
        }
        earliest
    }

    fn iter_file(&self, file: FileName) -> impl Iterator<Item = (&SegmentKey, &IndexedSegment)> {
        self.segments.range(SegmentKey { file, offset: 0 }..=SegmentKey { file, offset: u64::MAX })
    }

    fn is_worth_rebatching(&self, file: FileName) -> bool {
        let is_small = |segment: &IndexedSegment| {
            (segment.get_frame().descriptor.uncompressed_bytes as usize) < SEGMENT_TARGET_BYTES / 4
        };
        let mut small_segments =
            self.iter_file(file).filter(|(_, segment)| segment.state != UploadState::Live && is_small(segment));
        !file.is_rebatched && small_segments.nth(MIN_REBATCHED_SEGMENT_COUNT - 1).is_some()
    }

    /// Returns a closed journal of small backlog segments. The caller reports the result with
    /// [`SpoolIndex::finish_rebatch`], and takes no backlog segment until then.
    pub fn start_rebatch(&mut self) -> Option<(FileName, Vec<Frame>)> {
        loop {
            let start = FileName { number: self.next_rebatch_number, is_rebatched: false };
            let file = *self.file_lengths.range(start..).next()?.0;
            let is_being_sent =
                |segment: &IndexedSegment| matches!(segment.state, UploadState::Live | UploadState::InFlight);
            if Some(file) >= self.head_file || self.iter_file(file).any(|(_, segment)| is_being_sent(segment)) {
                return None;
            }
            self.next_rebatch_number = file.number + 1;
            if self.is_worth_rebatching(file) {
                self.rebatching_file = Some(file);
                return Some((file, self.iter_file(file).map(|(_, segment)| *segment.get_frame()).collect()));
            }
        }
    }

    /// Replaces the journal by the length and frames of its `.backlog` file, if that was written.
    pub fn finish_rebatch(&mut self, replacement: Option<(u64, Vec<Frame>)>) {
        let (Some(journal), Some((length, frames))) = (self.rebatching_file.take(), replacement) else {
            return;
        };
        for key in self.iter_file(journal).map(|(key, _)| *key).collect::<Vec<_>>() {
            self.remove_segment(key);
        }
        self.remove_file(journal);
        self.add_frames(FileName { is_rebatched: true, ..journal }, length, frames);
    }

    /// Returns the files before the head's that hold no unsaved segment.
    pub fn list_removable_files(&self) -> Vec<FileName> {
        let is_removable = |file: &FileName| Some(*file) < self.head_file && Some(*file) != self.rebatching_file;
        self.saved_files.iter().copied().filter(is_removable).collect()
    }

    /// Whether every segment in the file of the chain's head is acknowledged.
    pub fn is_head_file_saved(&self) -> bool {
        self.head_file.is_some_and(|file| self.saved_files.contains(&file))
    }

    fn update_saved_files(&mut self, file: FileName) {
        if self.iter_file(file).next().is_none() {
            self.saved_files.insert(file);
        } else {
            self.saved_files.remove(&file);
        }
    }

    pub fn remove_file(&mut self, file: FileName) {
        self.saved_files.remove(&file);
        self.file_bytes -= self.file_lengths.remove(&file).unwrap_or(0);
    }

    /// Returns the declarations for `current_chain` and for earlier chains with unsaved entries.
    pub fn list_holdings(&self, current_chain: ChainId) -> Vec<Holdings> {
        (self.chains.iter())
            .filter(|(chain, (held, _))| **chain == current_chain || !held.is_empty())
            .map(|(chain, (held, sealed_count))| Holdings {
                chain: *chain,
                sealed_count: *sealed_count,
                held: held.clone(),
                acknowledged: self.saved_ranges.get_sequences(*chain),
                backlog_bytes: self.get_backlog_bytes(),
            })
            .collect()
    }

    pub fn get_boot_starts(&self) -> &BootStarts {
        &self.boot_starts
    }

    pub fn get_saved_ranges(&self) -> &SavedRanges {
        &self.saved_ranges
    }

    pub fn get_file_bytes(&self) -> u64 {
        self.file_bytes
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        self.unsaved_bytes - self.live_queue.get_byte_count() as u64
    }

    pub fn get_unsaved_entry_count(&self) -> u64 {
        self.chains.values().map(|(held, _)| held.get_count()).sum()
    }
}
