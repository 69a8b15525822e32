//! One connection to a node, and the segments on it that are not yet answered.

use std::collections::VecDeque;
use std::io;
use std::num::NonZeroU32;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_format::{ChainId, ChainRange, Compression, KeyId};
use cbb_platform::Platform;
use cbb_protocol::robot::{
    self, Lane, LiveCredit, NodeContact, NodeMessage, Reader, Refusal, RobotMessage, UploadReport, Writer,
};
use tokio::time::{Instant, timeout};

use super::unknown_keys::{replace_lost_key_entry, reseal_segment};
use crate::payloads::PayloadKey;
use crate::shared::Shared;
use crate::spool::{EncodedSegment, LivePriority, SegmentBatch, SegmentKey, merge_segments};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// A node whose handshake takes this long is presumed to be overloaded, until it answers a time request.
pub(super) const SLOW_HANDSHAKE_DURATION: Duration = Duration::from_secs(1);
/// A credit with a longer interval shows a long queue.
const LONG_CREDIT_INTERVAL: Duration = Duration::from_secs(3);
const PRESUMED_BATCH_BYTES: NonZeroU32 = NonZeroU32::new(16 << 10).unwrap();
const MAX_MESSAGE_DELAY: Duration = Duration::from_secs(8);
/// An invalid segment is never discarded: the fault may have been in transit or in the node.
const INVALID_RETRY_DELAY: Duration = Duration::from_secs(60);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// The same after a report without a latency, such as a robot's first.
const EMPTY_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

/// Returns the credit to presume for a node that has needed `delay` for an answer or a handshake.
fn presume_credit(delay: Duration) -> Option<LiveCredit> {
    let interval_ms = delay.min(CONNECT_TIMEOUT).as_millis() as u16;
    (delay >= SLOW_HANDSHAKE_DURATION).then_some(LiveCredit { interval_ms, batch_bytes: PRESUMED_BATCH_BYTES })
}

pub(super) struct SentSegment {
    /// The spool's segments that were merged into it.
    pub keys: Vec<SegmentKey>,
    /// Set in place of `keys` for a payload segment.
    pub payload_key: Option<PayloadKey>,
    chain: ChainId,
    range: ChainRange,
    /// The node's indexes of its copies.
    indexes: std::ops::Range<u64>,
    is_expedited: bool,
    key_id: Option<KeyId>,
    /// Whether the spool had an earlier unsaved entry of the chain when this was sent.
    has_unsaved_predecessor: bool,
    pub byte_count: usize,
    pub sent_at: Instant,
}

impl SentSegment {
    fn has_range(&self, chain: &ChainId, range: &ChainRange) -> bool {
        (&self.chain, &self.range) == (chain, range)
    }
}

pub(super) struct Link {
    pub node: NodeContact,
    lane: Lane,
    reader: Reader,
    writer: Writer,
    is_flushed: bool,
    /// When the last segment was completely written, or `None` while one is being written.
    pub segments_written_at: Option<Instant>,
    sent_count: u64,
    /// The bytes of queued segments that the status does not count as sent yet.
    uncounted_bytes: usize,
    pub unanswered: VecDeque<SentSegment>,
    /// Since when the node has been silent although it owes an answer.
    pub silent_since: Option<Instant>,
    /// When the node last answered a segment, or the connection was opened.
    pub answered_at: Instant,
    /// The node is unavailable for segments before this time.
    pub retry_at: Instant,
    /// The same for urgent segments, which do not wait after the refusal of other segments.
    pub expedited_retry_at: Instant,
    /// The node's present limit on live segments, if the node is overloaded.
    pub credit: Option<LiveCredit>,
    /// The monotonic time and the instant of the unanswered time request.
    pub time_request: Option<(u64, Instant)>,
    pub time_requested_at: Instant,
    report_at: Instant,
    /// Whether the last holdings on this connection had backlog.
    pub has_declared_backlog: bool,
    /// The duration of the last time request, or of the handshake.
    pub round_trip: Duration,
    /// The last position sent on this connection, if the node takes positions.
    pub presented_position: Option<Vec<u8>>,
    /// The node's last placement and its arrival, if that does not name the node.
    pub exclusion: Option<(u64, Vec<NodeContact>, Instant)>,
}

impl Link {
    /// Connects to `node` through the network of `platform`. The live lane presents its `position`.
    pub async fn connect(
        shared: &Shared,
        platform: &Platform,
        node: NodeContact,
        lane: Lane,
        position: Option<Vec<u8>>,
    ) -> io::Result<Box<Self>> {
        // Boxed, so that the lanes' tasks do not keep space for a handshake.
        let (identity, fleet, name) = (&shared.identity, shared.config.fleet, &shared.config.name);
        let connection =
            Box::pin(robot::connect_with_name(platform, identity, &node, fleet, lane, name, position.clone()));
        let start = Instant::now();
        let ((reader, writer), takes_positions) = timeout(CONNECT_TIMEOUT, connection).await??;
        let now = Instant::now();
        Ok(Box::new(Self {
            node,
            lane,
            reader,
            writer,
            is_flushed: true,
            segments_written_at: Some(now),
            sent_count: 0,
            uncounted_bytes: 0,
            unanswered: VecDeque::new(),
            // A node answers `Hello`.
            silent_since: Some(now),
            answered_at: now,
            retry_at: now,
            expedited_retry_at: now,
            credit: presume_credit(now - start),
            time_request: None,
            time_requested_at: now,
            report_at: now,
            has_declared_backlog: false,
            round_trip: now - start,
            presented_position: position.filter(|_| takes_positions),
            exclusion: None,
        }))
    }

    pub fn send_message(&mut self, message: &RobotMessage) {
        self.writer.queue_frame(message, None);
        self.is_flushed = false;
    }

    pub fn request_time(&mut self, shared: &Shared, now: Instant) {
        let monotonic_time = shared.platform.clock.get_monotonic_time();
        self.send_message(&RobotMessage::TimeRequest { monotonic_time });
        (self.time_request, self.time_requested_at) = (Some((monotonic_time, now)), now);
        self.send_report(shared, now);
        self.silent_since.get_or_insert(now);
    }

    /// Queues an [`UploadReport`] if one is due and the node's protocol has that message.
    fn send_report(&mut self, shared: &Shared, now: Instant) {
        if self.presented_position.is_none() || now < self.report_at {
            return;
        }
        let latency = shared.uplink.lock().index.live_queue.take_mean_latency();
        self.report_at = now + latency.map_or(EMPTY_REPORT_INTERVAL, |_| REPORT_INTERVAL);
        self.send_message(&RobotMessage::Report(UploadReport {
            latency_us: latency.map(|latency| latency.as_micros().try_into().unwrap_or(u32::MAX)),
            heartbeat_interval_ms: shared.config.options.heartbeat_interval_ms.try_into().unwrap_or(u32::MAX),
        }));
    }

    /// Merges the segments of `batch` as far as possible, and queues the results.
    pub fn send_batch(&mut self, shared: &Shared, batch: SegmentBatch, now: Instant) {
        let SegmentBatch { mut keys, segments, is_expedited } = batch;
        for (EncodedSegment { descriptor, bytes }, count) in merge_segments(&segments, Compression::Fast) {
            let has_unsaved_predecessor = shared.uplink.lock().index.has_unsaved_predecessor(&descriptor);
            let (bytes, key_id) = reseal_segment(shared, bytes);
            let (first_index, byte_count) = (self.sent_count, bytes.len());
            shared.observer.intercept_segment(bytes, self.lane, &mut |bytes| {
                self.uncounted_bytes += bytes.len();
                self.writer.queue_frame(&RobotMessage::Segment { is_expedited }, Some(bytes));
                self.sent_count += 1;
            });
            self.unanswered.push_back(SentSegment {
                keys: keys.drain(..count).collect(),
                payload_key: None,
                chain: descriptor.chain,
                range: descriptor.range,
                indexes: first_index..self.sent_count,
                is_expedited,
                key_id,
                has_unsaved_predecessor,
                byte_count,
                sent_at: now,
            });
        }
        self.start_writing(shared, now);
    }

    /// Queues the payload segment `key`.
    pub fn send_payloads(&mut self, shared: &Shared, key: PayloadKey, segment: EncodedSegment, now: Instant) {
        let EncodedSegment { descriptor, bytes } = segment;
        self.unanswered.push_back(SentSegment {
            keys: Vec::new(),
            payload_key: Some(key),
            chain: descriptor.chain,
            range: descriptor.range,
            indexes: self.sent_count..self.sent_count + 1,
            is_expedited: false,
            key_id: None,
            has_unsaved_predecessor: false,
            byte_count: bytes.len(),
            sent_at: now,
        });
        self.uncounted_bytes += bytes.len();
        self.sent_count += 1;
        self.writer.queue_frame(&RobotMessage::Segment { is_expedited: false }, Some(bytes));
        self.start_writing(shared, now);
    }

    fn start_writing(&mut self, shared: &Shared, now: Instant) {
        (self.is_flushed, self.segments_written_at) = (false, None);
        self.count_sent_bytes(shared);
        self.silent_since.get_or_insert(now);
    }

    /// Adds the queued segments to the status, except the part that still waits for the pacer.
    pub fn count_sent_bytes(&mut self, shared: &Shared) {
        let paced_bytes = if self.lane == Lane::Backlog { self.writer.get_queued_length() } else { 0 };
        let byte_count = self.uncounted_bytes.saturating_sub(paced_bytes);
        self.uncounted_bytes -= byte_count;
        shared.sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    /// Limits the credit if the node has been silent for as long as a slow handshake takes.
    pub fn presume_overload_if_silent(&mut self, now: Instant) {
        self.credit = self.credit.or_else(|| presume_credit(now - self.silent_since?));
    }

    pub fn get_credit_interval(&self) -> Duration {
        self.credit.map_or(Duration::ZERO, |credit| Duration::from_millis(credit.interval_ms.into()))
    }

    /// Whether the node limits the credit, and also answers late or has a long queue.
    pub fn is_severely_overloaded(&self) -> bool {
        self.credit.is_some()
            && (self.round_trip >= SLOW_HANDSHAKE_DURATION || self.get_credit_interval() > LONG_CREDIT_INTERVAL)
    }

    /// Returns the least time between two periodic messages. They would take all of a slow node's CPU.
    pub fn get_message_delay(&self) -> Duration {
        (self.get_credit_interval() / 2).min(MAX_MESSAGE_DELAY)
    }

    pub fn count_unanswered_segments(&self, priority: LivePriority) -> usize {
        self.unanswered.iter().filter(|segment| segment.is_expedited == (priority == LivePriority::Urgent)).count()
    }

    pub fn is_flushed(&self) -> bool {
        self.is_flushed
    }

    pub fn get_unanswered_bytes(&self) -> usize {
        self.unanswered.iter().map(|segment| segment.byte_count).sum()
    }

    pub fn has_sent(&self, key: SegmentKey) -> bool {
        self.unanswered.iter().any(|segment| segment.keys.contains(&key))
    }

    /// Returns the node's next message, or `None` once all queued frames are written. Cancel safe.
    pub async fn exchange_frames(&mut self) -> io::Result<Option<NodeMessage>> {
        let frame = tokio::select! {
            biased;
            // Reading comes first, so that a node's reason for closing is not lost to a write error.
            frame = self.reader.read_frame() => frame?,
            result = self.writer.flush(), if !self.is_flushed => {
                self.is_flushed = true;
                self.segments_written_at.get_or_insert_with(Instant::now);
                return result.map(|()| None);
            }
        };
        match frame.decode()? {
            NodeMessage::Rejected { cause } => Err(io::Error::other(format!("the node rejected the robot: {cause}"))),
            message => Ok(Some(message)),
        }
    }

    /// Applies the answer to a segment, if `message` is one, and returns that segment if it is saved.
    ///
    /// Only an acknowledgement of exactly the chain, sequence numbers and hashes that were sent
    /// discards a segment.
    pub fn handle_answer(&mut self, shared: &Shared, message: &NodeMessage, now: Instant) -> Option<SentSegment> {
        let mut saved_segment = None;
        match message {
            NodeMessage::Saved { chain, range, is_forked } => {
                saved_segment =
                    self.take_unanswered(now, |sent| sent.has_range(chain, range) && sent.payload_key.is_none());
                if let Some(segment) = &saved_segment {
                    self.discard_segment(shared, segment, *is_forked);
                }
            }
            NodeMessage::PayloadsSaved { chain, range } => {
                saved_segment =
                    self.take_unanswered(now, |sent| sent.has_range(chain, range) && sent.payload_key.is_some());
                if let Some(key) = saved_segment.as_ref().and_then(|segment| segment.payload_key) {
                    shared.recording.lock().chain.payloads.remove_segment(key);
                    shared.progress.notify_waiters();
                }
            }
            NodeMessage::Capture { id, window, ranges } => {
                let held = shared.recording.lock().chain.capture_payloads(*window, ranges);
                self.send_message(&RobotMessage::HeldPayloads { id: *id, held });
                shared.progress.notify_waiters();
            }
            NodeMessage::Refused { index, refusal, .. } => {
                if let Some(segment) = self.take_unanswered(now, |sent| sent.indexes.contains(index)) {
                    self.handle_refusal(shared, &segment, refusal, now);
                }
            }
            NodeMessage::Time { .. } => {
                self.round_trip = self.time_request.take().map_or(self.round_trip, |(_, sent_at)| now - sent_at);
            }
            NodeMessage::LiveCredit(credit) => self.credit = *credit,
            NodeMessage::Prioritize { window } => {
                shared.uplink.lock().index.prioritize_window(*window, now);
                shared.pacer.lock().prioritize_windows();
                shared.wake_backlog_lane.notify_one();
            }
            _ => {}
        }
        self.silent_since = (!self.unanswered.is_empty() || self.time_request.is_some()).then_some(now);
        saved_segment
    }

    fn take_unanswered(&mut self, now: Instant, is_match: impl Fn(&SentSegment) -> bool) -> Option<SentSegment> {
        let index = self.unanswered.iter().position(is_match)?;
        self.answered_at = now;
        self.unanswered.remove(index)
    }

    fn discard_segment(&self, shared: &Shared, segment: &SentSegment, is_forked: bool) {
        let mut uplink = shared.uplink.lock();
        if let Some(oldest_key) = segment.keys.first() {
            uplink.index.live_queue.record_acknowledgement(*oldest_key, self.answered_at);
        }
        let is_new = segment.keys.iter().filter(|key| uplink.index.mark_saved(**key)).count() > 0;
        uplink.upload_error = None;
        let is_new_fork = is_forked && segment.chain == shared.chain && !std::mem::replace(&mut uplink.is_forked, true);
        drop(uplink);
        if is_new_fork {
            tracing::error!(chain = %shared.chain, "the cluster holds conflicting entries of this chain; the next boot starts a new one");
        }
        if is_new {
            shared.observer.on_saved(segment.chain, &segment.range, self.lane);
            shared.progress.notify_waiters();
        }
    }

    fn handle_refusal(&mut self, shared: &Shared, segment: &SentSegment, refusal: &Refusal, now: Instant) {
        let add_jitter = |retry_after_ms: u32| {
            let delay = Duration::from_millis(retry_after_ms.into()).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            now + delay.mul_f64(1.0 + shared.platform.generate_random::<f64>() / 2.0)
        };
        let (cause, retry_at) = match refusal {
            Refusal::Unavailable { cause, retry_after_ms } => {
                self.retry_at = add_jitter(*retry_after_ms);
                if segment.is_expedited {
                    self.expedited_retry_at = self.retry_at;
                }
                (cause, now)
            }
            Refusal::Deferred { cause, retry_after_ms } => (cause, add_jitter(*retry_after_ms)),
            Refusal::Invalid { cause } => {
                tracing::error!(node = %self.node.id, sequences = %segment.range.sequences, cause, "a node refused a segment as invalid");
                (cause, now + INVALID_RETRY_DELAY)
            }
        };
        if let Some(key_id) = segment.key_id.filter(|key_id| *cause == robot::describe_unknown_key(*key_id)) {
            match segment.has_unsaved_predecessor {
                true => shared.uplink.lock().index.mark_blocked(segment.keys[0]),
                false => replace_lost_key_entry(shared, key_id),
            }
        }
        if let Some(key) = segment.payload_key {
            shared.recording.lock().chain.payloads.defer_upload(key, retry_at);
        }
        let mut uplink = shared.uplink.lock();
        uplink.upload_error =
            Some(format!("node={} refused sequences={}: {cause}", self.node.id, segment.range.sequences));
        if self.lane == Lane::Live && retry_at == now {
            uplink.index.live_queue.requeue_refused_segments(&segment.keys);
        } else {
            segment.keys.iter().for_each(|key| uplink.index.defer_segment(*key, retry_at));
            shared.wake_backlog_lane.notify_one();
        }
    }
}

/// Notes that the connection to `node` failed, for the status.
pub(super) fn report_failure(shared: &Shared, node: &NodeContact, error: &io::Error) {
    tracing::debug!(node = %node.id, address = node.address, %error, "a connection failed");
    shared.uplink.lock().upload_error = Some(format!("node={} at {}: {error}", node.id, node.address));
}
