//! The backlog lane: rebatches closed journals, and uploads them under the node's credit and the pacer.
//!
//! Its main connection has slot 0. A long backlog on a fast link also uses the further slots, which go to all replicas.
//! So does a backlog whose main node answers late. Each connection takes only the segments that its node has time for.
//! journal/decisions/parallel-backlog.md has the reasons.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cbb_format::NodeId;
use cbb_platform::WorkClass;
use cbb_protocol::robot::{Lane, NodeContact, NodeMessage};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::answer_delays::{AnswerDelays, WriteTimes};
use super::link::{Link, report_failure};
use super::paced_stream::{MAX_SLEEP, PacedNetwork};
use crate::pacer::RECENT_BACKLOG_AGE;
use crate::payload_task::{get_next_upload_time, read_next_upload};
use crate::shared::Shared;
use crate::spool::{
    EncodedSegment, Frame, SegmentBatch, SegmentDescriptor, SegmentKey, SpoolDirectory, SpoolIndex, rebatch_file,
};

/// A node that owes an answer and sends nothing for this long is asked for the time.
const PING_DELAY: Duration = Duration::from_secs(2);
/// The connection is half-open if that request is not answered within this time.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// The same, if the live lane has already left this node.
const SUSPECTED_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that answers no segment for this long has lost an answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(120);
/// Keeps a connection that waits for a retry time below the node's idle timeout.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// After refusing everything for this long, a node is replaced by the next replica.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// The robots of an overloaded node spread their backlog connections over this many of its intervals, up to a limit.
const OVERLOADED_CONNECT_INTERVAL_COUNT: u32 = 30;
const MAX_OVERLOADED_CONNECT_DELAY: Duration = Duration::from_secs(180);
const READ_RETRY_DELAY: Duration = Duration::from_secs(5);
/// An answer takes a round trip and up to 100 ms in the nodes, so this allows about a gigabit per second.
const MAX_UNANSWERED_BYTES: usize = 16 << 20;
/// Segments are read together up to about this size.
const MAX_BATCH_BYTES: usize = 2 << 20;
/// Small segments are limited by their number, since each costs a node a signature check.
const MAX_UNANSWERED_SEGMENTS: usize = 256;
const MAIN_SLOT: usize = 0;
/// Three connections to each replica. A node allows a robot eight.
const SLOT_COUNT: usize = 9;
/// Each further slot opens at this much more backlog. Nodes serve connections equally, so long backlogs get larger shares.
const BACKLOG_BYTES_PER_SLOT: u64 = 16 << 20;
/// Each further slot needs this much more of the pacer's window, which is about 1 MB/s.
const WINDOW_BYTES_PER_SLOT: usize = 64 << 10;
const SLOT_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A further connection gives its segments back if its node answers none for this long, and reconnects after the delay.
const FURTHER_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const FURTHER_RECONNECT_DELAY: Duration = Duration::from_secs(10);
/// A node is late if it answers a written segment later than this time and two round trips.
const USUAL_ANSWER_DELAY: Duration = Duration::from_millis(150);
/// A node is also late if it gives no credit, or does not complete the handshake, within this multiple of that delay.
const LONG_DELAY_FACTOR: u32 = 2;
/// A node is outpaced if an answer takes that long, and also this multiple of another replica's time.
const OUTPACED_DELAY_FACTOR: u32 = 4;
const MIN_LATE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A smaller backlog is not worth the handshakes with the other replicas.
const MIN_DIVIDED_BACKLOG_BYTES: u64 = 1 << 20;

struct BacklogLane {
    shared: Arc<Shared>,
    spool: Arc<SpoolDirectory>,
    /// Held while a connection reads the spool. No segment may be taken while a journal is rebatched.
    spool_reader: tokio::sync::Mutex<()>,
    is_main_slot_open: watch::Sender<bool>,
    /// Whether the main connection's node has been late during this upload.
    is_main_node_late: AtomicBool,
    wake_further_slots: Notify,
    /// Its receivers are notified when a connection closes.
    answer_delays: watch::Sender<AnswerDelays>,
}

/// What the delay of a node's answers means for its connection.
#[derive(PartialEq)]
enum NodeState {
    Available,
    /// It gets no further segment until it has caught up, so that the segments stay free for the other replicas.
    Late,
    /// When no segment is left to send, the other replicas also get its unanswered ones.
    Outpaced,
}

/// Why a connection has ended without an error.
#[derive(PartialEq)]
enum SessionEnd {
    Finished,
    /// The connections to faster replicas send its unanswered segments again.
    Outpaced,
}

pub(crate) async fn run_backlog_lane(shared: Arc<Shared>, spool: Arc<SpoolDirectory>) {
    let lane = Arc::new(BacklogLane {
        shared: shared.clone(),
        spool,
        spool_reader: Default::default(),
        is_main_slot_open: Default::default(),
        is_main_node_late: Default::default(),
        wake_further_slots: Default::default(),
        answer_delays: Default::default(),
    });
    let mut failed_node = None;
    // Since when backlog has waited for a connection, and this robot's share of the delay under a limited credit.
    let mut wait = None;
    loop {
        let payload_time = get_next_upload_time(&shared);
        let (live_node, next_time) = {
            let uplink = shared.uplink.lock();
            let (index, now) = (&uplink.index, Instant::now());
            let credit_interval = index.live_queue.credit_interval.filter(|_| !index.is_backlog_awaited());
            let delay_time = |time: Instant| {
                let Some(interval) = credit_interval else { return time };
                let (start, share) = *wait.get_or_insert_with(|| (now, shared.platform.generate_random::<f64>()));
                let delay = (interval * OVERLOADED_CONNECT_INTERVAL_COUNT).min(MAX_OVERLOADED_CONNECT_DELAY);
                time.max(start + delay.mul_f64(share))
            };
            let next_time = index.get_next_backlog_time(now).into_iter().chain(payload_time).min();
            (uplink.live_node.clone(), next_time.map(delay_time))
        };
        // A long queue of journals, as after a restart, must not delay the connection.
        match live_node.zip(next_time) {
            Some((live_node, next_time)) if next_time <= Instant::now() => {
                wait = None;
                let node = lane.choose_node(live_node, failed_node.take());
                if let Err(error) = Box::pin(lane.upload_backlog(&node)).await {
                    report_failure(&shared, &node, &error);
                    failed_node = Some(node);
                    sleep(RECONNECT_DELAY.mul_f64(shared.platform.generate_random())).await;
                }
            }
            _ if lane.rebatch_next_journal().await => {}
            Some((_, next_time)) => drop(tokio::time::timeout_at(next_time, shared.wake_backlog_lane.notified()).await),
            None => shared.wake_backlog_lane.notified().await,
        }
    }
}

/// The state of one backlog connection.
struct BacklogSession {
    slot: usize,
    link: Box<Link>,
    credit_bytes: usize,
    last_progress: Arc<Mutex<Instant>>,
    saved_at: Instant,
    write_times: WriteTimes,
}

impl BacklogSession {
    /// Returns since when the node has owed the answer to the oldest unanswered segment. While that segment is being
    /// written, the wait starts when the node's socket accepts no more of it.
    fn find_wait_start(&mut self) -> Option<Instant> {
        let (oldest, newest) = self.link.unanswered.front().zip(self.link.unanswered.back())?;
        self.write_times.update_batch(newest.sent_at, self.link.segments_written_at);
        let written_at = self.write_times.find_write_time(oldest.sent_at);
        Some(written_at.unwrap_or_else(|| oldest.sent_at.max(*self.last_progress.lock()) + MAX_SLEEP))
    }
}

impl BacklogLane {
    /// Returns the live lane's node, which is known to answer, or the replica after `failed_node`.
    fn choose_node(&self, live_node: NodeContact, failed_node: Option<NodeContact>) -> NodeContact {
        let replicas = &self.shared.uplink.lock().replicas;
        match replicas.iter().position(|replica| replica.id == live_node.id) {
            Some(index) if failed_node.is_some_and(|failed| failed.id == live_node.id) => {
                let distance = 1 + usize::from(self.shared.platform.generate_random::<bool>());
                replicas[(index + distance) % replicas.len()].clone()
            }
            _ => live_node,
        }
    }

    /// Returns whether there was a journal to rebatch.
    async fn rebatch_next_journal(&self) -> bool {
        let (journal, frames, saved_ranges, boot_starts) = {
            let index = &mut self.shared.uplink.lock().index;
            let Some((journal, frames)) = index.start_rebatch() else {
                return false;
            };
            (journal, frames, index.get_saved_ranges().clone(), index.get_boot_starts().clone())
        };
        let spool = self.spool.clone();
        let job = move || rebatch_file(&spool, journal, &frames, &saved_ranges, &boot_starts);
        let result = self.shared.platform.run_blocking(WorkClass::Background, job).await;
        let replacement =
            result.inspect_err(|error| tracing::warn!(%error, "cannot rebatch a journal; it is sent as it is"));
        self.shared.uplink.lock().index.finish_rebatch(replacement.ok());
        self.shared.progress.notify_waiters();
        true
    }

    /// Uploads until nothing is left to send, or the main connection to `node` fails.
    async fn upload_backlog(self: &Arc<Self>, node: &NodeContact) -> io::Result<()> {
        self.is_main_slot_open.send_replace(true);
        self.is_main_node_late.store(false, Ordering::Relaxed);
        let further_slots =
            JoinSet::from_iter((1..SLOT_COUNT).map(|slot| self.clone().run_further_slot(slot, node.id)));
        let result = self.run_connection(MAIN_SLOT, node).await;
        if matches!(result, Ok(SessionEnd::Outpaced)) {
            let _ = self.answer_delays.subscribe().wait_for(|delays| !delays.has_connection()).await;
        }
        self.is_main_slot_open.send_replace(false);
        further_slots.join_all().await;
        result.map(drop)
    }

    /// Opens a connection in `slot` once the backlog and the link justify it. It stays to the end, so that a slow
    /// replica gets only the segments that it has time for. Returns after the main connection.
    async fn run_further_slot(self: Arc<Self>, slot: usize, main_node: NodeId) {
        let mut has_failed = false;
        loop {
            tokio::select! {
                biased;
                () = self.wait_until_main_slot_closes() => return,
                () = self.wake_further_slots.notified(), if !has_failed => {}
                () = sleep(if has_failed { FURTHER_RECONNECT_DELAY } else { SLOT_CHECK_INTERVAL }) => {}
            }
            has_failed = false;
            if let Some(node) = self.choose_further_node(slot, main_node) {
                let result = Box::pin(self.run_connection(slot, &node)).await;
                let end = result.inspect_err(|error| report_failure(&self.shared, &node, error));
                has_failed = end.ok() != Some(SessionEnd::Finished);
            }
        }
    }

    /// Returns the time within which a healthy node answers a written segment.
    fn get_usual_answer_delay(&self) -> Duration {
        self.shared.pacer.lock().get_round_trip() * 2 + USUAL_ANSWER_DELAY
    }

    /// Opens a connection to each other replica, if `slot` is the main one, and a probe of `since` or later shows that
    /// the delay is not that of the robot's link.
    fn record_late_node(&self, slot: usize, since: Instant) {
        if slot != MAIN_SLOT
            || self.is_main_node_late.load(Ordering::Relaxed)
            || !self.is_slot_needed(MAIN_SLOT + 1)
            || self.shared.uplink.lock().index.get_backlog_bytes() <= MIN_DIVIDED_BACKLOG_BYTES
        {
            return;
        }
        if self.shared.pacer.lock().confirm_spare_capacity(since) {
            self.is_main_node_late.store(true, Ordering::Relaxed);
            self.wake_further_slots.notify_waiters();
        } else {
            self.shared.wake_live_lane.notify_one();
        }
    }

    /// Returns the state of the node of `session`, and the next time at which that can change without an answer.
    fn compare_answer_delays(&self, session: &mut BacklogSession, now: Instant) -> (NodeState, Option<Instant>) {
        let (wait_start, usual_delay) = (session.find_wait_start(), self.get_usual_answer_delay());
        self.update_answer_delays(|delays| delays.set_wait_start(session.slot, wait_start));
        let credit_deadline = (session.credit_bytes == 0).then(|| session.saved_at + usual_delay * LONG_DELAY_FACTOR);
        let late_at = wait_start.map(|start| start + usual_delay).or(credit_deadline);
        if late_at.is_none_or(|late_at| late_at > now) {
            return (NodeState::Available, late_at);
        }
        self.record_late_node(session.slot, wait_start.unwrap_or(session.saved_at + USUAL_ANSWER_DELAY));
        let other_delay = self.answer_delays.borrow().find_lowest_other_delay(session.link.node.id, now);
        let outpaced_delay =
            other_delay.map(|delay| (delay * OUTPACED_DELAY_FACTOR).max(usual_delay * LONG_DELAY_FACTOR));
        let has_alternative = session.slot != MAIN_SLOT || self.is_main_node_late.load(Ordering::Relaxed);
        let state = match wait_start {
            Some(start) if outpaced_delay.is_some_and(|delay| now >= start + delay) => NodeState::Outpaced,
            Some(_) if has_alternative => NodeState::Late,
            _ => NodeState::Available,
        };
        // A node that stays late, as under an overload or a site's budget, is checked less and less often.
        (state, late_at.map(|late_at| now + MIN_LATE_CHECK_INTERVAL.max((now - late_at) / 2)))
    }

    /// Applies `update` without waking the other connections.
    fn update_answer_delays(&self, update: impl FnOnce(&mut AnswerDelays)) {
        self.answer_delays.send_if_modified(|delays| {
            update(delays);
            false
        });
    }

    async fn wait_until_main_slot_closes(&self) {
        let _ = self.is_main_slot_open.subscribe().wait_for(|is_open| !is_open).await;
    }

    /// Returns the replica for `slot`, if that slot should be opened now.
    fn choose_further_node(&self, slot: usize, main_node: NodeId) -> Option<NodeContact> {
        let is_link_fast = self.shared.pacer.lock().sum_windows() >= slot * WINDOW_BYTES_PER_SLOT;
        let is_main_node_late = self.is_main_node_late.load(Ordering::Relaxed) && self.has_due_backlog();
        let uplink =
            ((is_link_fast || is_main_node_late) && self.is_slot_needed(slot)).then(|| self.shared.uplink.lock())?;
        let main_index = uplink.replicas.iter().position(|replica| replica.id == main_node)?;
        let min_backlog_bytes = match is_main_node_late && slot < uplink.replicas.len() {
            true => MIN_DIVIDED_BACKLOG_BYTES,
            false => is_link_fast.then_some(slot as u64 * BACKLOG_BYTES_PER_SLOT)?,
        };
        let is_long = uplink.index.get_backlog_bytes() > min_backlog_bytes;
        is_long.then(|| uplink.replicas[(main_index + slot) % uplink.replicas.len()].clone())
    }

    /// Whether `slot` may take segments. Connections would compete for an upload limit, and add to an overload.
    fn is_slot_needed(&self, slot: usize) -> bool {
        let is_overloaded = || self.shared.uplink.lock().index.live_queue.credit_interval.is_some();
        let has_limit = || self.shared.pacer.lock().get_limit().is_some();
        slot == MAIN_SLOT || (!is_overloaded() && !has_limit() && *self.is_main_slot_open.borrow())
    }

    /// Uploads over one connection until nothing is left to send in `slot`.
    async fn run_connection(&self, slot: usize, node: &NodeContact) -> io::Result<SessionEnd> {
        let shared = &*self.shared;
        let last_progress = Arc::new(Mutex::new(Instant::now()));
        let mut platform = shared.platform.clone();
        platform.network =
            Arc::new(PacedNetwork { shared: self.shared.clone(), slot, last_progress: last_progress.clone() });
        let record_late_handshake = async {
            let start = Instant::now();
            loop {
                sleep(USUAL_ANSWER_DELAY).await;
                if start.elapsed() > self.get_usual_answer_delay() * LONG_DELAY_FACTOR {
                    self.record_late_node(slot, start + USUAL_ANSWER_DELAY);
                }
            }
        };
        let link = tokio::select! {
            biased;
            link = Link::connect(shared, &platform, node.clone(), Lane::Backlog, None) => link?,
            () = self.wait_until_suspected(node) => return Err(io::ErrorKind::TimedOut.into()),
            () = self.wait_until_main_slot_closes() => return Ok(SessionEnd::Finished),
            link = record_late_handshake => link,
        };
        let (saved_at, write_times) = (Instant::now(), WriteTimes::default());
        let mut session = BacklogSession { slot, link, credit_bytes: 0, last_progress, saved_at, write_times };
        self.update_answer_delays(|delays| delays.add_connection(slot, node.id));
        shared.pacer.lock().open_window(slot, Instant::now());
        shared.wake_live_lane.notify_one();
        let result = self.run_session(&mut session).await;
        shared.pacer.lock().close_window(slot);
        for key in session.link.unanswered.iter().filter_map(|segment| segment.payload_key) {
            shared.recording.lock().chain.payloads.defer_upload(key, Instant::now());
        }
        let (mut uplink, now) = (shared.uplink.lock(), Instant::now());
        for key in session.link.unanswered.iter().flat_map(|segment| &segment.keys) {
            uplink.index.defer_segment(*key, now);
        }
        uplink.should_send_holdings = true;
        drop(uplink);
        self.answer_delays.send_modify(|delays| delays.remove_connection(slot));
        result
    }

    /// Completes when the live lane, which was on `node`, has left it for some time.
    async fn wait_until_suspected(&self, node: &NodeContact) {
        if self.is_suspected(node) {
            return std::future::pending().await;
        }
        while !self.is_suspected(node) {
            sleep(SUSPECTED_SILENCE_TIMEOUT).await;
        }
        sleep(SUSPECTED_SILENCE_TIMEOUT).await;
    }

    fn is_suspected(&self, node: &NodeContact) -> bool {
        self.shared.uplink.lock().live_node.as_ref().is_none_or(|live_node| live_node.id != node.id)
    }

    fn has_due_backlog(&self) -> bool {
        let now = Instant::now();
        self.shared.uplink.lock().index.get_next_backlog_time(now).is_some_and(|time| time <= now)
    }

    async fn run_session(&self, session: &mut BacklogSession) -> io::Result<SessionEnd> {
        let (shared, slot, mut closed_connections) = (&*self.shared, session.slot, self.answer_delays.subscribe());
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        loop {
            let now = Instant::now();
            session.link.count_sent_bytes(shared);
            let (node_state, _) = self.compare_answer_delays(session, now);
            let link = &session.link;
            let credit_bytes = session.credit_bytes.saturating_sub(link.get_unanswered_bytes());
            let can_send =
                link.get_unanswered_bytes() < MAX_UNANSWERED_BYTES && link.unanswered.len() < MAX_UNANSWERED_SEGMENTS;
            if shared.uplink.lock().is_paused {
                return Ok(SessionEnd::Finished);
            }
            // The next segment is chosen as late as possible, so that a prioritized window is next.
            if !self.is_slot_needed(slot) {
                if link.unanswered.is_empty() {
                    return Ok(SessionEnd::Finished);
                }
            } else if node_state != NodeState::Available {
                let has_payloads = link.unanswered.iter().any(|segment| segment.payload_key.is_some());
                if node_state == NodeState::Outpaced && !has_payloads && !self.has_due_backlog() {
                    return Ok(SessionEnd::Outpaced);
                }
            } else if can_send && link.is_flushed() && now >= link.retry_at {
                if let Some(batch) = self.read_next_batch(slot, credit_bytes).await {
                    let recent_span = self.get_recent_span(&batch);
                    shared.pacer.lock().start_segment(slot, batch.get_byte_count(), recent_span, batch.is_expedited);
                    session.link.send_batch(shared, batch, Instant::now());
                } else if !self.has_due_backlog() {
                    let needs_connection = slot == MAIN_SLOT && self.send_payloads(session, credit_bytes).await;
                    // An idle connection stays, because a slower one may give its segments back.
                    if session.link.unanswered.is_empty()
                        && !needs_connection
                        && !self.answer_delays.borrow().has_unanswered_segment()
                    {
                        return Ok(SessionEnd::Finished);
                    }
                }
            }
            let (_, compare_at) = self.compare_answer_delays(session, Instant::now());
            let deadline = self.check_liveness(session, Instant::now())?;
            let deadline = compare_at.map_or(deadline, |compare_at| compare_at.min(deadline));
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            let message = tokio::select! {
                biased;
                message = session.link.exchange_frames() => message?,
                () = shared.wake_backlog_lane.notified(), if slot == MAIN_SLOT => None,
                _ = closed_connections.changed() => None,
                () = &mut timer => None,
            };
            if let Some(message) = message {
                self.handle_message(session, &message)?;
            }
        }
    }

    /// Sends the next pinned payload segment if there is credit. Returns whether a capture can still need the connection.
    async fn send_payloads(&self, session: &mut BacklogSession, credit_bytes: usize) -> bool {
        let shared = &self.shared;
        if credit_bytes > 0
            && let Some((key, segment)) = read_next_upload(shared).await
        {
            shared.pacer.lock().start_segment(session.slot, segment.bytes.len(), None, false);
            session.link.send_payloads(shared, key, segment, Instant::now());
        }
        let is_due = get_next_upload_time(shared).is_some_and(|time| time <= Instant::now());
        is_due || shared.recording.lock().chain.payloads.has_window()
    }

    fn handle_message(&self, session: &mut BacklogSession, message: &NodeMessage) -> io::Result<()> {
        let (now, wait_start) = (Instant::now(), session.find_wait_start());
        if session.link.handle_answer(&self.shared, message, now).is_some() {
            session.saved_at = now;
            self.update_answer_delays(|delays| delays.add_sample(session.slot, now - wait_start.unwrap_or(now)));
        }
        match message {
            NodeMessage::Credit { window_bytes } => session.credit_bytes = *window_bytes as usize,
            NodeMessage::Placement { replicas, .. }
                if replicas.iter().all(|replica| replica.id != session.link.node.id) =>
            {
                return Err(io::Error::other("it is not a replica of the robot's shard"));
            }
            NodeMessage::Refused { .. }
                if session.link.retry_at > now
                    && now > session.saved_at + REFUSAL_TIMEOUT
                    && self.is_suspected(&session.link.node) =>
            {
                return Err(io::Error::other("it refuses the segments of both lanes"));
            }
            _ => {}
        }
        Ok(())
    }

    /// Fails if the connection is dead, and returns when to check again. Time spent waiting for
    /// the pacer does not count against the node.
    fn check_liveness(&self, session: &mut BacklogSession, now: Instant) -> io::Result<Instant> {
        let (link, last_progress) = (&mut session.link, *session.last_progress.lock());
        let silence = link.silent_since.map_or(Duration::ZERO, |since| now - since.max(last_progress));
        let is_suspected = link.time_request.is_some() && self.is_suspected(&link.node);
        let silence_timeout = if is_suspected {
            SUSPECTED_SILENCE_TIMEOUT + self.shared.pacer.lock().get_queueing_delay() * 4
        } else {
            SILENCE_TIMEOUT
        };
        let answer_timeout = if session.slot == MAIN_SLOT { ANSWER_TIMEOUT } else { FURTHER_ANSWER_TIMEOUT };
        let is_answer_lost = !link.unanswered.is_empty()
            && link
                .segments_written_at
                .is_some_and(|written_at| now > written_at.max(link.answered_at) + answer_timeout);
        if silence > silence_timeout || is_answer_lost {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let is_idle = now > link.time_requested_at.max(last_progress) + KEEP_ALIVE_INTERVAL;
        if link.time_request.is_none() && (silence > PING_DELAY || is_idle) {
            link.request_time(&self.shared, now);
        }
        let check_at = now + SUSPECTED_SILENCE_TIMEOUT / 2;
        Ok(if link.retry_at > now { link.retry_at.min(check_at) } else { check_at })
    }

    /// Returns the time in which `batch` was recorded, if that was in this boot and ended recently.
    fn get_recent_span(&self, batch: &SegmentBatch) -> Option<Duration> {
        let (first, last) = (batch.segments.first()?.descriptor, batch.segments.last()?.descriptor);
        let is_current =
            (first.chain, first.boot) == (self.shared.chain, self.shared.recording.lock().chain.get_head().boot);
        let get_age =
            |time: u64| Duration::from_nanos(self.shared.platform.clock.get_monotonic_time().saturating_sub(time));
        let span = Duration::from_nanos(last.last_monotonic_time.saturating_sub(first.first_monotonic_time));
        (is_current && get_age(last.last_monotonic_time) < RECENT_BACKLOG_AGE).then_some(span)
    }

    /// Reads the next segment, and on a fast link those that the pacer lets follow it at once. Each read
    /// costs two thread switches, which would otherwise limit a robot to about 20 MB/s.
    async fn read_next_batch(&self, slot: usize, credit_bytes: usize) -> Option<SegmentBatch> {
        let (shared, _spool_reader) = (&*self.shared, self.spool_reader.lock().await);
        let byte_limit = credit_bytes.min(shared.pacer.lock().get_burst_bytes(slot)).min(MAX_BATCH_BYTES);
        loop {
            self.rebatch_next_journal().await;
            // This boot's anchor also dates the segments that were sealed before it arrived.
            let (boot, clock_offset) = {
                let chain = &shared.recording.lock().chain;
                (chain.get_head().boot, chain.get_clock_offset())
            };
            let get_clock_offset =
                |segment: &SegmentDescriptor| match (segment.chain, segment.boot) == (shared.chain, boot) {
                    true => clock_offset,
                    false => segment.clock_offset,
                };
            let (frames, is_expedited) = {
                let index = &mut shared.uplink.lock().index;
                let take = |index: &mut SpoolIndex| {
                    index.take_backlog_segments(Instant::now(), credit_bytes > 0, get_clock_offset)
                };
                let (mut frames, is_expedited) = take(index)?;
                // The start of a boot would be merged with the segments after it, and wait for their transfer.
                while !is_expedited
                    && !index.get_boot_starts().contains(&frames[0].1.descriptor)
                    && frames.iter().map(|(_, frame)| frame.body_bytes as usize).sum::<usize>() * 2 < byte_limit
                    && let Some((more_frames, _)) = take(index)
                {
                    frames.extend(more_frames);
                }
                (frames, is_expedited)
            };
            let spool = self.spool.clone();
            let read_frame =
                move |(key, frame): (SegmentKey, Frame)| (key, frame.descriptor, spool.read_segment(key.file, &frame));
            let job = move || frames.into_iter().map(read_frame).collect::<Vec<_>>();
            let results = shared.platform.run_blocking(WorkClass::Disk, job).await;
            let mut batch = SegmentBatch { is_expedited, ..SegmentBatch::default() };
            let mut uplink = shared.uplink.lock();
            for (key, descriptor, result) in results {
                match result {
                    Ok(Some(bytes)) => {
                        batch.keys.push(key);
                        batch.segments.push(EncodedSegment { descriptor, bytes });
                    }
                    Ok(None) => {
                        tracing::error!(file = %key.file, sequences = %descriptor.range.sequences, "a segment in the spool is damaged; its entries are lost");
                        uplink.index.remove_segment(key);
                        uplink.should_send_holdings = true;
                        shared.wake_live_lane.notify_one();
                        shared.progress.notify_waiters();
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot read a segment from the spool");
                        uplink.index.defer_segment(key, Instant::now() + READ_RETRY_DELAY);
                    }
                }
            }
            if !batch.keys.is_empty() {
                return Some(batch);
            }
        }
    }
}
