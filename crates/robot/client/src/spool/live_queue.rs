//! The recent segments, which are kept in memory for the live lane. No I/O.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::EncodedSegment;
use crate::spool::FileName;

/// A segment that has waited this long for the live lane becomes backlog.
const MAX_LIVE_AGE: Duration = Duration::from_secs(2);
const MAX_LIVE_BYTES: usize = 4 << 20;
/// The same limits for urgent segments. They outlast a reconnect, since backlog waits for credit and is sent oldest first.
const MAX_URGENT_AGE: Duration = Duration::from_secs(60);
const MAX_URGENT_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LivePriority {
    Normal,
    /// Passes the robot's other segments, here and in a node's queue, and stays live when those become backlog.
    Urgent,
}

/// Segments that a lane sends together, in the order of recording.
#[derive(Default)]
pub(crate) struct SegmentBatch {
    pub keys: Vec<SegmentKey>,
    pub segments: Vec<EncodedSegment>,
    pub is_expedited: bool,
}

impl SegmentBatch {
    pub fn get_byte_count(&self) -> usize {
        self.segments.iter().map(|segment| segment.bytes.len()).sum()
    }
}

struct LiveSegment {
    key: SegmentKey,
    encoded: EncodedSegment,
    priority: LivePriority,
    sealed_at: Instant,
    is_in_flight: bool,
    /// The first key of the batch in which a node may have received it. A node recognizes a
    /// duplicate cheaply only if it has the same boundaries.
    batch_key: Option<SegmentKey>,
}

#[derive(Default)]
pub(crate) struct LiveQueue {
    segments: VecDeque<LiveSegment>,
    byte_count: usize,
    /// The interval of a limited credit. Segments do not expire by age while there is one. As backlog they would cost it a
    /// connection, probes and a hole to track, when it has the least CPU to spare.
    pub credit_interval: Option<Duration>,
    /// The sum and the number of the samples of [`Self::record_acknowledgement`].
    latency_total: (Duration, u32),
}

impl LiveQueue {
    pub(super) fn push_segment(
        &mut self,
        key: SegmentKey,
        encoded: EncodedSegment,
        priority: LivePriority,
        now: Instant,
    ) {
        self.byte_count += encoded.bytes.len();
        let segment = LiveSegment { key, encoded, priority, sealed_at: now, is_in_flight: false, batch_key: None };
        self.segments.push_back(segment);
    }

    /// Adds an urgent segment that is sent before all others.
    pub(super) fn push_first_segment(&mut self, key: SegmentKey, encoded: EncodedSegment, now: Instant) {
        let sealed_at = self.segments.front().map_or(now, |segment| segment.sealed_at);
        self.push_segment(key, encoded, LivePriority::Urgent, sealed_at);
        self.segments.rotate_right(1);
    }

    /// Takes the time since the seal of the segment `key` as a sample of the latency, unless the segment has become backlog.
    pub fn record_acknowledgement(&mut self, key: SegmentKey, now: Instant) {
        if let Some(segment) = self.segments.iter().find(|segment| segment.key == key) {
            let (sum, count) = self.latency_total;
            self.latency_total = (sum + (now - segment.sealed_at), count.saturating_add(1));
        }
    }

    /// Returns the mean of the samples since the last call.
    pub fn take_mean_latency(&mut self) -> Option<Duration> {
        let (sum, count) = std::mem::take(&mut self.latency_total);
        sum.checked_div(count)
    }

    pub(super) fn remove_segment(&mut self, key: SegmentKey) {
        let index = self.segments.iter().position(|segment| segment.key == key);
        if let Some(segment) = index.and_then(|index| self.segments.remove(index)) {
            self.byte_count -= segment.encoded.bytes.len();
        }
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the unsent segments that are too old, or all of them if there are too many.
    pub(super) fn list_expired_keys(&self, now: Instant) -> Vec<SegmentKey> {
        match (self.byte_count > MAX_LIVE_BYTES, self.credit_interval.is_some()) {
            (true, _) => Self::list_expirable_keys(self.iter_unsent(), now),
            (false, true) => Vec::new(),
            (false, false) => self.list_old_keys(now),
        }
    }

    pub(super) fn list_old_keys(&self, now: Instant) -> Vec<SegmentKey> {
        Self::list_expirable_keys(self.iter_unsent().take_while(|segment| now > segment.sealed_at + MAX_LIVE_AGE), now)
    }

    pub(super) fn list_large_keys(&self, get_max_length: impl Fn(LivePriority) -> usize) -> Vec<SegmentKey> {
        let is_large = |segment: &&LiveSegment| segment.encoded.bytes.len() > get_max_length(segment.priority);
        self.iter_unsent().filter(is_large).map(|segment| segment.key).collect()
    }

    /// Returns the keys of `segments`, except the keys of urgent segments that are within the limits for urgent
    /// segments.
    fn list_expirable_keys<'a>(segments: impl Iterator<Item = &'a LiveSegment>, now: Instant) -> Vec<SegmentKey> {
        let mut urgent_bytes = 0;
        let should_expire = |segment: &&LiveSegment| {
            if segment.priority != LivePriority::Urgent || now > segment.sealed_at + MAX_URGENT_AGE {
                return true;
            }
            urgent_bytes += segment.encoded.bytes.len();
            urgent_bytes > MAX_URGENT_BYTES
        };
        segments.filter(should_expire).map(|segment| segment.key).collect()
    }

    fn iter_unsent(&self) -> impl Iterator<Item = &LiveSegment> {
        self.segments.iter().filter(|segment| !segment.is_in_flight)
    }

    /// Returns the oldest consecutive unsent segments of `priority`, until they reach `byte_limit`, and marks them as
    /// in flight. Under a limited credit, an urgent batch includes the normal segments between its urgent ones,
    /// because only consecutive segments can be merged.
    pub fn take_batch(&mut self, priority: LivePriority, byte_limit: usize) -> Option<SegmentBatch> {
        let find_unsent =
            |priority| self.segments.iter().position(|segment| !segment.is_in_flight && segment.priority == priority);
        let start = find_unsent(priority)?;
        // A normal batch must not split the urgent batch that waits for credit.
        if self.credit_interval.is_some() && find_unsent(LivePriority::Urgent).is_some_and(|index| index < start) {
            return None;
        }
        let LiveSegment { key: first_key, batch_key, .. } = self.segments[start];
        let is_expedited = priority == LivePriority::Urgent;
        let can_mix_priorities = is_expedited && self.credit_interval.is_some();
        let (mut end, mut byte_count) = (start, 0);
        for (index, segment) in self.segments.iter().enumerate().skip(start) {
            let is_candidate = !segment.is_in_flight && (segment.priority == priority || can_mix_priorities);
            if !is_candidate || segment.batch_key != batch_key || byte_count >= byte_limit {
                break;
            }
            byte_count += segment.encoded.bytes.len();
            end = if segment.priority == priority { index + 1 } else { end };
        }
        let mut batch = SegmentBatch { is_expedited, ..Default::default() };
        for segment in self.segments.range_mut(start..end) {
            (segment.is_in_flight, segment.batch_key) = (true, Some(first_key));
            batch.keys.push(segment.key);
            batch.segments.push(segment.encoded.clone());
        }
        Some(batch)
    }

    /// Makes each segment for which `should_resend` is true available for sending again.
    pub fn requeue_segments(&mut self, should_resend: impl Fn(SegmentKey) -> bool) {
        self.segments.iter_mut().for_each(|segment| segment.is_in_flight &= !should_resend(segment.key));
    }

    /// Makes refused segments available for sending again, in any batch.
    pub fn requeue_refused_segments(&mut self, keys: &[SegmentKey]) {
        for segment in self.segments.iter_mut().filter(|segment| keys.contains(&segment.key)) {
            (segment.is_in_flight, segment.batch_key) = (false, None);
        }
    }
}

/// The position of a segment in the spool. Keys are in the order of recording.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentKey {
    pub file: FileName,
    pub(crate) offset: u64,
}
