//! The recent segments, which are kept in memory for the live lane. No I/O.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::{EncodedSegment, SegmentKey};

/// A segment that has waited this long for the live lane becomes backlog.
const MAX_LIVE_AGE: Duration = Duration::from_secs(2);
const MAX_LIVE_BYTES: usize = 4 << 20;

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
    is_expedited: bool,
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
    /// Segments do not expire by age while a node throttles them. As backlog they would cost it a
    /// connection, probes and a hole to track, when it has the least CPU to spare.
    pub is_throttled: bool,
}

impl LiveQueue {
    pub(super) fn push_segment(&mut self, key: SegmentKey, encoded: EncodedSegment, is_expedited: bool, now: Instant) {
        self.byte_count += encoded.bytes.len();
        let segment = LiveSegment { key, encoded, is_expedited, sealed_at: now, is_in_flight: false, batch_key: None };
        self.segments.push_back(segment);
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
        match (self.byte_count > MAX_LIVE_BYTES, self.is_throttled) {
            (true, _) => self.iter_unsent().map(|segment| segment.key).collect(),
            (false, true) => Vec::new(),
            (false, false) => self.list_old_keys(now),
        }
    }

    pub(super) fn list_old_keys(&self, now: Instant) -> Vec<SegmentKey> {
        self.iter_unsent()
            .take_while(|segment| now > segment.sealed_at + MAX_LIVE_AGE)
            .map(|segment| segment.key)
            .collect()
    }

    fn iter_unsent(&self) -> impl Iterator<Item = &LiveSegment> {
        self.segments.iter().filter(|segment| !segment.is_in_flight)
    }

    /// Returns the oldest unsent segments, until they reach `byte_limit`, and marks them as in flight.
    pub fn take_batch(&mut self, byte_limit: usize) -> Option<SegmentBatch> {
        let start = self.segments.iter().position(|segment| !segment.is_in_flight)?;
        Some(self.take_batch_at(start, byte_limit))
    }

    /// Returns the oldest unsent segment that is expedited, and marks it as in flight.
    pub fn take_expedited_segment(&mut self) -> Option<SegmentBatch> {
        let index = self.segments.iter().position(|segment| !segment.is_in_flight && segment.is_expedited)?;
        Some(self.take_batch_at(index, 1))
    }

    fn take_batch_at(&mut self, start: usize, byte_limit: usize) -> SegmentBatch {
        let LiveSegment { key: first_key, batch_key, .. } = self.segments[start];
        let (mut batch, mut byte_count) = (SegmentBatch::default(), 0);
        for segment in self.segments.range_mut(start..) {
            if segment.is_in_flight || segment.batch_key != batch_key || byte_count >= byte_limit {
                break;
            }
            (segment.is_in_flight, segment.batch_key) = (true, Some(first_key));
            byte_count += segment.encoded.bytes.len();
            batch.keys.push(segment.key);
            batch.segments.push(segment.encoded.clone());
            batch.is_expedited |= segment.is_expedited;
        }
        batch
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
