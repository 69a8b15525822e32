//! The payload segments that a robot holds, and what happens to each. No I/O or compression.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::system::is_redactable_type;
use cbb_format::{ChainId, Entry, Hash, SegmentBuilder, SequenceRange, SequenceSet, TimeInterval};
use tokio::time::Instant;

use super::files::{FileName, StoredFile};
use super::open_segment::OpenSegment;
use crate::spool::SegmentDescriptor;
use crate::{DeferralOptions, Event};

/// A further window replaces the oldest.
const MAX_WINDOWS: usize = 64;
/// A window stays in force for this long after its end, for events that reach the chain late.
const WINDOW_GRACE_NS: i64 = 5_000_000_000;
/// The `clock_offset` of a file that was written before any anchor.
const UNKNOWN_OFFSET: i64 = i64::MIN;

/// Identifies a segment within one boot. Keys ascend with the time of recording.
pub(crate) type PayloadKey = u64;

/// Bounds on true time minus monotonic time in the present boot.
type TimeOffset = TimeInterval;

/// Where the bytes of a segment are.
#[derive(Clone)]
pub(crate) enum Contents {
    Memory(Arc<SegmentBuilder>),
    File(FileName),
}

struct HeldSegment {
    descriptor: SegmentDescriptor,
    contents: Contents,
    /// The allocated memory, or the size of the file.
    byte_count: u64,
    /// The monotonic time at which the segment is discarded unless it is pinned.
    expires_at: u64,
    is_of_this_boot: bool,
    /// Whether its monotonic times are of the present clock, as those of an earlier run without a reboot are.
    has_this_clock: bool,
}

impl HeldSegment {
    /// Returns the true times of the segment's payloads. `offset` is that of the present clock.
    fn get_times(&self, offset: TimeOffset) -> TimeInterval {
        let [min_offset, max_offset] = match self.descriptor.clock_offset {
            _ if self.has_this_clock => [offset.earliest, offset.latest],
            UNKNOWN_OFFSET => return TimeInterval { earliest: i64::MIN, latest: i64::MAX },
            stored_offset => [stored_offset; 2],
        };
        TimeInterval {
            earliest: min_offset.saturating_add_unsigned(self.descriptor.first_monotonic_time),
            latest: max_offset.saturating_add_unsigned(self.descriptor.last_monotonic_time),
        }
    }
}

/// One operation on the `payloads` directory.
pub(crate) enum Job {
    /// The other files take `used_bytes`.
    Write {
        key: PayloadKey,
        name: FileName,
        descriptor: SegmentDescriptor,
        builder: Arc<SegmentBuilder>,
        used_bytes: u64,
    },
    Pin {
        key: PayloadKey,
        name: FileName,
    },
    Remove(FileName),
}

#[derive(Default)]
pub(crate) struct PayloadBuffer {
    options: DeferralOptions,
    open_segment: OpenSegment,
    segments: BTreeMap<PayloadKey, HeldSegment>,
    next_key: PayloadKey,
    /// The segments that are not pinned.
    buffered_keys: BTreeSet<PayloadKey>,
    /// The pinned segments that a power cut would lose or unpin.
    unstored_keys: BTreeSet<PayloadKey>,
    /// The pinned segments that are not on a connection, each with the time before which it is not sent again.
    unsent_keys: BTreeMap<PayloadKey, Option<Instant>>,
    obsolete_files: Vec<FileName>,
    /// The windows of true time whose payloads a node has requested.
    windows: Vec<TimeInterval>,
    /// `None` until an anchor dates the present clock.
    time_offset: Option<TimeOffset>,
    memory_bytes: u64,
    file_bytes: u64,
    pinned_bytes: u64,
}

impl PayloadBuffer {
    /// Takes over the `files` of earlier boots at the monotonic time `now`. `has_this_clock` says whether the boot of a
    /// segment has read the present monotonic clock. The wall clock can be wrong by any amount, so it dates nothing.
    pub fn new(
        options: DeferralOptions,
        mut files: Vec<StoredFile>,
        now: u64,
        has_this_clock: impl Fn(&SegmentDescriptor) -> bool,
    ) -> Self {
        let mut buffer = Self { options, ..Self::default() };
        files.sort_by_key(|StoredFile { descriptor, .. }| {
            (has_this_clock(descriptor), descriptor.boot, descriptor.range.sequences.first)
        });
        for StoredFile { name, descriptor, byte_count } in files {
            let has_this_clock = has_this_clock(&descriptor);
            let start = if has_this_clock { descriptor.last_monotonic_time } else { now };
            let key = buffer.add_segment(HeldSegment {
                descriptor,
                contents: Contents::File(name),
                byte_count,
                expires_at: start.saturating_add(buffer.options.get_duration_ns()),
                is_of_this_boot: false,
                has_this_clock,
            });
            if name.is_pinned {
                buffer.pin_segment(key);
            }
        }
        buffer
    }

    /// Whether the robot defers no type and holds no segment, so that the buffer will never have work.
    pub fn is_unused(&self) -> bool {
        !self.has_deferred_types() && self.segments.is_empty() && self.obsolete_files.is_empty()
    }

    #[inline]
    pub fn has_deferred_types(&self) -> bool {
        !self.options.types.is_empty()
    }

    /// Whether the payload of `event` is deferred. That of a retained event is not, because it stays in force.
    pub fn is_deferred(&self, event: &Event<'_>) -> bool {
        self.options.types.iter().any(|name| name == event.event_type)
            && is_redactable_type(event.event_type)
            && !event.retained
            && !event.payload.is_empty()
    }

    #[inline]
    pub fn is_capture_type(&self, event_type: &str) -> bool {
        self.options.capture_on.iter().any(|name| name == event_type)
    }

    /// Adds `entry`, as a payload segment has it, after the previous hash and with its own. Returns whether
    /// [`Self::close_segment`] must follow.
    pub fn push_entry(&mut self, chain: ChainId, entry: &Entry<'_>, hashes: [Hash; 2]) -> bool {
        self.open_segment.push_entry(chain, entry, hashes)
    }

    /// Ends the open segment, if it has a deferred payload, and discards the oldest ones beyond the memory limit.
    pub fn close_segment(&mut self, clock_offset: i64) {
        let Some((descriptor, builder)) = self.open_segment.take_segment(clock_offset) else { return };
        self.add_segment(HeldSegment {
            descriptor,
            byte_count: (size_of::<SegmentBuilder>() + builder.get_capacity()) as u64,
            contents: Contents::Memory(builder.into()),
            expires_at: descriptor.last_monotonic_time.saturating_add(self.options.get_duration_ns()),
            is_of_this_boot: true,
            has_this_clock: true,
        });
        while self.memory_bytes > self.options.memory_limit_bytes
            && let Some(&key) = self.buffered_keys.iter().find(|key| self.segments[key].is_of_this_boot)
        {
            self.remove_segment(key);
        }
    }

    fn get_counter(&mut self, contents: &Contents) -> &mut u64 {
        match contents {
            Contents::Memory(_) => &mut self.memory_bytes,
            Contents::File(_) => &mut self.file_bytes,
        }
    }

    fn add_segment(&mut self, segment: HeldSegment) -> PayloadKey {
        let key = self.next_key;
        self.next_key += 1;
        *self.get_counter(&segment.contents) += segment.byte_count;
        self.segments.insert(key, segment);
        self.buffered_keys.insert(key);
        key
    }

    /// Discards a segment, because it is saved, expired or damaged.
    pub fn remove_segment(&mut self, key: PayloadKey) {
        let Some(segment) = self.segments.remove(&key) else { return };
        *self.get_counter(&segment.contents) -= segment.byte_count;
        if !self.buffered_keys.remove(&key) {
            self.pinned_bytes -= u64::from(segment.descriptor.uncompressed_bytes);
        }
        self.unstored_keys.remove(&key);
        self.unsent_keys.remove(&key);
        if let Contents::File(name) = segment.contents {
            self.obsolete_files.push(name);
        }
    }

    fn pin_segment(&mut self, key: PayloadKey) {
        let segment = &self.segments[&key];
        self.buffered_keys.remove(&key);
        self.unsent_keys.insert(key, None);
        self.pinned_bytes += u64::from(segment.descriptor.uncompressed_bytes);
        if !matches!(segment.contents, Contents::File(FileName { is_pinned: true, .. })) {
            self.unstored_keys.insert(key);
        }
    }

    fn pin_segments(&mut self, is_selected: impl Fn(&HeldSegment) -> bool) {
        let keys = Vec::from_iter(self.buffered_keys.iter().copied().filter(|key| is_selected(&self.segments[key])));
        keys.into_iter().for_each(|key| self.pin_segment(key));
    }

    /// Pins every segment that has not expired at the monotonic time `now`.
    pub fn pin_all_segments(&mut self, now: u64) {
        self.pin_segments(|segment| segment.expires_at > now);
    }

    /// Pins the segments that overlap `ranges`, and returns the sequences of all pinned segments among `ranges`.
    pub fn pin_ranges(&mut self, ranges: &[(ChainId, SequenceRange)]) -> Vec<(ChainId, SequenceSet)> {
        let intersect = |segment: &HeldSegment, (chain, range): &(ChainId, SequenceRange)| {
            segment.descriptor.range.sequences.intersect(range).filter(|_| segment.descriptor.chain == *chain)
        };
        self.pin_segments(|segment| ranges.iter().any(|range| intersect(segment, range).is_some()));
        let list_held = |range| self.segments.values().filter_map(|segment| intersect(segment, range)).collect();
        ranges.iter().map(|range| (range.0, list_held(range))).collect()
    }

    /// Has [`Self::pin_windows`] pin the payloads of `window`, also those that are not recorded yet.
    pub fn add_window(&mut self, window: TimeInterval) {
        if !self.is_unused() && !self.windows.contains(&window) {
            self.windows.push(window);
            self.windows.drain(..self.windows.len().saturating_sub(MAX_WINDOWS));
        }
    }

    /// Takes the `offset` that the latest anchors give. The first one shows the age of the segments of other clocks.
    pub fn set_time_offset(&mut self, offset: TimeOffset) {
        if self.time_offset.replace(offset).is_some() {
            return;
        }
        for segment in self.segments.values_mut().filter(|segment| !segment.has_this_clock) {
            let time = segment.get_times(offset).latest.saturating_sub(offset.earliest);
            let expires_at = time.saturating_add_unsigned(self.options.get_duration_ns());
            segment.expires_at = segment.expires_at.min(expires_at.max(0).unsigned_abs());
        }
    }

    /// Pins the segments that can have a payload of a requested window, and forgets the windows that ended before the
    /// monotonic time `now`.
    pub fn pin_windows(&mut self, now: u64) {
        let Some(offset) = self.time_offset.filter(|_| !self.windows.is_empty()) else { return };
        let mut windows = std::mem::take(&mut self.windows);
        self.pin_segments(|segment| {
            let TimeInterval { earliest, latest } = segment.get_times(offset);
            windows.iter().any(|window| earliest <= window.latest && window.earliest <= latest)
        });
        windows.retain(|window| {
            offset.earliest.saturating_add_unsigned(now) < window.latest.saturating_add(WINDOW_GRACE_NS)
        });
        self.windows = windows;
    }

    /// Discards the segments that are not pinned and have expired at the monotonic time `now`.
    pub fn expire_segments(&mut self, now: u64) {
        while let Some(&key) = self.buffered_keys.first().filter(|key| self.segments[key].expires_at <= now) {
            self.remove_segment(key);
        }
    }

    /// Whether the entries of a segment are in the spool, which has `durable_count` entries of this boot's chain.
    /// Otherwise a power cut would give their sequences to other entries.
    fn is_durable(&self, key: PayloadKey, durable_count: u64) -> bool {
        let segment = &self.segments[&key];
        !segment.is_of_this_boot || segment.descriptor.range.sequences.last < durable_count
    }

    /// Returns up to `max_count` operations on the directory, which can run at once. The newest payloads, which are the
    /// closest to an incident, come first. With `is_stopping`, the segments that are not pinned follow.
    pub(crate) fn take_jobs(&mut self, durable_count: u64, is_stopping: bool, max_count: usize) -> Vec<Job> {
        if !self.obsolete_files.is_empty() {
            let start = self.obsolete_files.len().saturating_sub(max_count);
            return self.obsolete_files.drain(start..).map(Job::Remove).collect();
        }
        let buffered_keys = self.buffered_keys.iter().rev().take_while(|_| is_stopping);
        let clock_offset = self.time_offset.map_or(UNKNOWN_OFFSET, |offset| offset.earliest.midpoint(offset.latest));
        let mut planned_bytes = self.file_bytes;
        let create_job = |&key: &PayloadKey| {
            let (HeldSegment { descriptor, contents, .. }, is_pinned) =
                (&self.segments[&key], !self.buffered_keys.contains(&key));
            let has_space = self.has_flash_space(planned_bytes, descriptor);
            match contents {
                Contents::File(name) => is_pinned.then_some(Job::Pin { key, name: *name }),
                Contents::Memory(builder) => (has_space && self.is_durable(key, durable_count)).then(|| {
                    let (chain, first_sequence) = (descriptor.chain, descriptor.range.sequences.first);
                    let used_bytes = planned_bytes;
                    planned_bytes += u64::from(descriptor.uncompressed_bytes);
                    Job::Write {
                        key,
                        name: FileName { chain, first_sequence, is_pinned },
                        descriptor: SegmentDescriptor { clock_offset, ..*descriptor },
                        builder: builder.clone(),
                        used_bytes,
                    }
                }),
            }
        };
        self.unstored_keys.iter().rev().chain(buffered_keys).filter_map(create_job).take(max_count).collect()
    }

    fn has_flash_space(&self, used_bytes: u64, descriptor: &SegmentDescriptor) -> bool {
        used_bytes + u64::from(descriptor.uncompressed_bytes) <= self.options.flash_limit_bytes
    }

    /// Returns how many segments a shutdown still has to store: the pinned ones, and the others within the flash limit.
    pub(crate) fn count_unstored_segments(&self) -> usize {
        let buffered_segments = self.buffered_keys.iter().map(|key| &self.segments[key]);
        let is_due = |segment: &&HeldSegment| {
            matches!(segment.contents, Contents::Memory(_))
                && self.has_flash_space(self.file_bytes, &segment.descriptor)
        };
        self.unstored_keys.len() + buffered_segments.filter(is_due).count()
    }

    /// Notes that the segment `key` is now in the file `name`, which has `byte_count` bytes if it is new.
    pub(crate) fn mark_stored(&mut self, key: PayloadKey, name: FileName, byte_count: Option<u64>) {
        let Some(mut segment) = self.segments.remove(&key) else { return self.obsolete_files.push(name) };
        *self.get_counter(&segment.contents) -= segment.byte_count;
        (segment.contents, segment.byte_count) = (Contents::File(name), byte_count.unwrap_or(segment.byte_count));
        self.file_bytes += segment.byte_count;
        self.segments.insert(key, segment);
        if name.is_pinned {
            self.unstored_keys.remove(&key);
        }
    }

    /// Iterates over the pinned segments that wait for a connection, the newest first, each with the time from which it
    /// can be sent. A file is not read before it has its final name.
    fn iter_unsent(&self, durable_count: u64, now: Instant) -> impl Iterator<Item = (PayloadKey, Instant)> {
        let is_renamed =
            |key| !matches!(self.segments[&key].contents, Contents::File(FileName { is_pinned: false, .. }));
        let unsent = self
            .unsent_keys
            .iter()
            .rev()
            .map(move |(&key, retry_at)| (key, retry_at.map_or(now, |retry_at| retry_at.max(now))));
        unsent.filter(move |&(key, _)| self.is_durable(key, durable_count) && is_renamed(key))
    }

    /// Returns when a segment can be sent, which is not before `now`.
    pub(crate) fn get_next_upload_time(&self, durable_count: u64, now: Instant) -> Option<Instant> {
        let iter_times = || self.iter_unsent(durable_count, now).map(|(_, time)| time);
        iter_times().find(|&time| time == now).or_else(|| iter_times().min())
    }

    /// Returns a segment to send. [`Self::remove_segment`] or [`Self::defer_upload`] must follow.
    pub(crate) fn take_upload(
        &mut self,
        durable_count: u64,
        now: Instant,
    ) -> Option<(PayloadKey, SegmentDescriptor, Contents)> {
        let (key, _) = self.iter_unsent(durable_count, now).find(|&(_, time)| time == now)?;
        self.unsent_keys.remove(&key);
        Some((key, self.segments[&key].descriptor, self.segments[&key].contents.clone()))
    }

    /// Sends the segment `key` again, not before `retry_at`.
    pub fn defer_upload(&mut self, key: PayloadKey, retry_at: Instant) {
        if self.segments.contains_key(&key) {
            self.unsent_keys.insert(key, Some(retry_at));
        }
    }

    /// Whether a requested window can still pin a segment.
    pub fn has_window(&self) -> bool {
        !self.windows.is_empty()
    }

    /// Returns the memory of all segments.
    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// Returns the uncompressed size of the pinned segments, which the cluster has not saved yet.
    pub fn get_pinned_bytes(&self) -> u64 {
        self.pinned_bytes
    }
}
