//! The live lane: sends each new segment to one replica, and changes to a standby replica when an
//! answer is late. It also fetches the time anchors and measures the round trip for the pacer.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cbb_format::NodeId;
use cbb_format::system::Anchor;
use cbb_platform::WorkClass;
use cbb_protocol::robot::{Holdings, NodeContact, NodeMessage, RobotMessage};
use tokio::time::{Instant, sleep_until};

use super::connector::{Connector, Demand};
use super::link::{Link, SLOW_HANDSHAKE_DURATION};
use super::link_comparison::LinkComparison;
use super::position::StoredPosition;
use super::probes::Probes;
use crate::pacer::{FAST_PROBE_INTERVAL, Pacer};
use crate::shared::Shared;
use crate::spool::LivePriority;

const ANCHOR_INTERVAL: Duration = Duration::from_secs(2);
/// The delay after a node had no confirmed time.
const ANCHOR_RETRY_DELAY: Duration = Duration::from_millis(200);
const STANDBY_PING_INTERVAL: Duration = Duration::from_secs(20);
const HOLDINGS_INTERVAL: Duration = Duration::from_secs(3);
/// A time request that is due within this time shares the write of a segment.
const COALESCING_TIME: Duration = Duration::from_millis(50);
/// A periodic anchor waits this long for a segment, so that an idle robot's shares the write of a heartbeat.
/// A ping of the standby is sent this much earlier with a segment, when the nodes are awake anyway.
const MAX_ANCHOR_DELAY: Duration = Duration::from_secs(1);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(75);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// The least hedge delay of segments under a limited credit, and the same in intervals of that credit.
const OVERLOADED_HEDGE_DELAY: Duration = Duration::from_secs(30);
const OVERLOADED_HEDGE_INTERVAL_COUNT: u32 = 8;
/// The least hedge delay of time requests under a limited credit, and the same in the link's last round trips.
const MIN_OVERLOADED_HEDGE_DELAY: Duration = Duration::from_secs(2);
const OVERLOADED_HEDGE_ROUND_TRIP_COUNT: u32 = 3;
/// After a hedge, the lane returns to a more preferred replica no sooner than this.
const RETURN_DELAY: Duration = Duration::from_secs(10);
/// While only the primary limits its credit, the lane asks for the standby's credit, and changes to the standby, at most
/// this often. An older answer of the standby does not count.
const CREDIT_COMPARISON_INTERVAL: Duration = Duration::from_secs(2);
/// A node that denies being a replica for this long is believed, also against a later epoch. A rollback can lose epochs.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection is half-open if the node owes an answer and sends nothing for this long, plus
/// four hedge delays and the transfer time.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for an overloaded node, which reads its sockets late. A handshake would only add to its load.
const OVERLOADED_SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// A connection that answers time requests but no segment for this long has lost an answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
/// The rate, in bytes per second, below which a link counts as dead.
const MIN_TRANSFER_RATE: f64 = 32e3;
/// The rate, in bytes per second, below which a large segment counts as late.
const HEDGE_TRANSFER_RATE: f64 = 500e3;
const MAX_UNANSWERED_BYTES: usize = 2 << 20;
/// Urgent segments are merged up to this size.
const MAX_URGENT_BATCH_BYTES: usize = 64 << 10;
/// An urgent segment is sent up to this limit, which is above the largest batch on top of the limit of the others.
const MAX_UNANSWERED_URGENT_BYTES: usize = 3 * MAX_UNANSWERED_BYTES;
/// A link whose oldest unanswered segment has this age gets only urgent segments. All other segments become backlog.
const MAX_UNANSWERED_AGE: Duration = Duration::from_secs(5);
/// A healthy node answers within this time and two round trips, of which the second allows for a growing queue on the link.
const USUAL_ANSWER_DELAY: Duration = Duration::from_millis(100);
/// Without a limited credit, a batch waits at most this long for a late answer. That is below the age at which segments become backlog.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(1500);

/// The smoothed acknowledgement latency and its variation, as in RFC 6298.
struct LatencyEstimate {
    mean: Duration,
    variation: Duration,
}

impl LatencyEstimate {
    fn add_sample(&mut self, latency: Duration) {
        self.variation = (self.variation * 3 + self.mean.abs_diff(latency)) / 4;
        self.mean = (self.mean * 7 + latency) / 8;
    }

    fn get_hedge_delay(&self) -> Duration {
        (self.mean + self.variation * 4).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }
}

struct LiveLane {
    shared: Arc<Shared>,
    /// The primary link, then the standby. There is a standby only while there is a primary.
    links: [Option<Box<Link>>; 2],
    connector: Connector,
    latency: LatencyEstimate,
    placement_epoch: u64,
    position: StoredPosition,
    anchor_at: Instant,
    /// Whether `anchor_at` follows a recorded anchor, and not an outage or a failure.
    is_anchor_periodic: bool,
    /// The first anchor after an outage is sealed at once, since it dates the backlog.
    should_seal_anchor: bool,
    probed_at: Instant,
    probes: Probes,
    link_comparison: LinkComparison,
    /// Whether the anchor that a shutdown waits for has been requested before.
    has_requested_final_anchor: bool,
    holdings_at: Option<Instant>,
    return_at: Instant,
    /// The standby that last announced an unlimited credit, and the time of that.
    unlimited_standby: Option<(NodeId, Instant)>,
    /// The lane leaves a primary for its limited credit no sooner than this.
    leave_limited_primary_at: Instant,
    /// When the last batch without an urgent event was sent.
    batch_sent_at: Instant,
    /// The time at which the latest saved segment was sent. An unanswered segment that was sent before this time is not
    /// merely waiting in a queue.
    saved_segment_sent_at: Instant,
    /// The node of the newest link and the end of its handshake, until that node sends a message.
    unanswered_hello: Option<(NodeId, Instant)>,
}

pub(crate) async fn run_live_lane(shared: Arc<Shared>) {
    let position = StoredPosition::read(&shared).await;
    let now = Instant::now();
    let mut lane = LiveLane {
        links: [None, None],
        connector: Connector::new(&shared),
        latency: LatencyEstimate { mean: Duration::from_millis(50), variation: Duration::from_millis(40) },
        placement_epoch: 0,
        position,
        anchor_at: now,
        is_anchor_periodic: false,
        should_seal_anchor: true,
        probed_at: now,
        probes: Probes::new(now),
        link_comparison: LinkComparison::new(),
        has_requested_final_anchor: false,
        holdings_at: None,
        return_at: now,
        unlimited_standby: None,
        leave_limited_primary_at: now,
        batch_sent_at: now,
        saved_segment_sent_at: now,
        unanswered_hello: None,
        shared: shared.clone(),
    };
    let mut timer = std::pin::pin!(sleep_until(now));
    loop {
        let deadline = lane.drive(Instant::now());
        if let Some(deadline) = deadline.filter(|deadline| *deadline != timer.deadline()) {
            // A timer that `reset` postpones still wakes the thread at its earlier deadline.
            timer.set(sleep_until(deadline));
        }
        let [primary, standby] = &mut lane.links;
        tokio::select! {
            biased;
            result = exchange_frames(primary) => lane.handle_result(0, result),
            result = exchange_frames(standby) => lane.handle_result(1, result),
            link = lane.connector.join_attempt(&shared) => lane.add_link(link),
            () = shared.wake_live_lane.notified() => {}
            () = &mut timer, if deadline.is_some() => {}
        }
    }
}

async fn exchange_frames(link: &mut Option<Box<Link>>) -> io::Result<NodeMessage> {
    let Some(link) = link else {
        return std::future::pending().await;
    };
    loop {
        if let Some(message) = link.exchange_frames().await? {
            return Ok(message);
        }
    }
}

/// Returns the time within which a healthy node answers a segment on `link`.
fn get_usual_answer_delay(pacer: &Pacer, link: &Link) -> Duration {
    // A busy node also delays handshakes and time requests, so the last round trip would hide its lateness.
    pacer.get_min_round_trip().min(link.round_trip) * 2 + USUAL_ANSWER_DELAY
}

/// Returns how long a segment can wait in the queue of `link`'s node, or zero with unlimited credit.
fn get_overloaded_segment_delay(link: &Link) -> Duration {
    let delay = OVERLOADED_HEDGE_DELAY.max(link.get_credit_interval() * OVERLOADED_HEDGE_INTERVAL_COUNT);
    link.credit.map_or(Duration::ZERO, |_| delay)
}

/// Returns how long a time request can wait in the socket of `link`'s node, or zero with unlimited credit.
fn get_overloaded_request_delay(link: &Link) -> Duration {
    let delay = MIN_OVERLOADED_HEDGE_DELAY.max(link.round_trip * OVERLOADED_HEDGE_ROUND_TRIP_COUNT);
    link.credit.map_or(Duration::ZERO, |_| delay)
}

/// The earliest time at which the lane has something to do.
struct Deadline {
    now: Instant,
    earliest: Option<Instant>,
}

impl Deadline {
    /// Returns whether `time` has come. If not, the lane wakes then.
    fn is_due(&mut self, time: Instant) -> bool {
        if time > self.now {
            self.earliest = Some(self.earliest.map_or(time, |earliest| earliest.min(time)));
        }
        time <= self.now
    }
}

impl LiveLane {
    /// Does everything that is due, and returns when to call again.
    fn drive(&mut self, now: Instant) -> Option<Instant> {
        let mut uplink = self.shared.uplink.lock();
        let (is_paused, should_reconnect) = (uplink.is_paused, std::mem::take(&mut uplink.should_reconnect));
        drop(uplink);
        if is_paused {
            (self.links, self.connector) = ([None, None], Connector::new(&self.shared));
            self.announce_primary(now);
            return None;
        }
        if should_reconnect {
            self.connector.reset_backoff(now);
        }
        let mut deadline = Deadline { now, earliest: None };
        self.presume_overload(&mut deadline);
        if self.should_change_primary(&mut deadline) {
            self.links.swap(0, 1);
            // What a standby last heard is old. The answer to the time request below corrects this.
            if let [Some(primary), Some(standby)] = &mut self.links {
                if standby.credit.is_some() {
                    self.leave_limited_primary_at = now + CREDIT_COMPARISON_INTERVAL;
                }
                primary.credit = standby.credit;
            }
            self.return_at = now + RETURN_DELAY;
            self.announce_primary(now);
            // A node answers a time request at once, which tells a slow disk from a dead connection.
            for link in self.links.iter_mut().flatten().filter(|link| link.time_request.is_none()) {
                link.request_time(&self.shared, now);
            }
        }
        self.send_holdings(&mut deadline);
        let has_sent = self.send_segments(&mut deadline);
        self.send_time_requests(has_sent, &mut deadline);
        self.check_probe(&mut deadline);
        self.compare_links(&mut deadline);
        // What was just sent has deadlines too.
        if self.close_dead_link(&mut deadline) || self.should_change_primary(&mut deadline) {
            return Some(now);
        }
        let linked_nodes = [0, 1].map(|slot| self.links[slot].as_ref().map(|link| link.node.id));
        let demand = self.get_demand(&mut deadline);
        self.connector
            .drive(&self.shared, demand, linked_nodes, self.position.get_bytes(), now)
            .into_iter()
            .chain(deadline.earliest)
            .min()
    }

    /// Limits the credit of the silent links if a node has accepted a new connection, and delays its handshake or its
    /// answer to `Hello`. The network then works, and the nodes have had no time to announce an overload. Closing the
    /// silent links would add handshakes to that overload.
    fn presume_overload(&mut self, deadline: &mut Deadline) {
        let late_hello = self.unanswered_hello.take_if(|(_, since)| deadline.is_due(*since + SLOW_HANDSHAKE_DURATION));
        if self.connector.take_stalled_handshake() || late_hello.is_some() {
            self.links.iter_mut().flatten().for_each(|link| link.presume_overload_if_silent(deadline.now));
        }
    }

    fn get_demand(&self, deadline: &mut Deadline) -> Demand {
        match &self.links {
            [None, _] => Demand::Primary,
            [Some(primary), None] if self.is_late(primary, deadline) || primary.retry_at > deadline.now => {
                Demand::Primary
            }
            [Some(primary), Some(standby)]
                if self.is_unreachable(primary, deadline) && self.is_unreachable(standby, deadline) =>
            {
                Demand::Primary
            }
            // A handshake costs the cluster as much as hundreds of events.
            [Some(primary), _] if primary.is_severely_overloaded() => Demand::None,
            // Only a second link can show that the delay is this node's, and not that of the robot's link.
            [Some(primary), None]
                if self.shared.config.options.standby_connection
                    && primary.credit.is_none()
                    && self.shared.pacer.lock().is_above_target() =>
            {
                Demand::Primary
            }
            [_, None] if self.shared.config.options.standby_connection => Demand::Standby,
            links if links.iter().flatten().all(|link| self.get_rank(&link.node) != Some(0)) => Demand::Preferred,
            _ => Demand::None,
        }
    }

    /// Returns the position of `node` in the order of preference.
    fn get_rank(&self, node: &NodeContact) -> Option<usize> {
        self.shared.uplink.lock().replicas.iter().position(|replica| replica.id == node.id)
    }

    fn is_late(&self, link: &Link, deadline: &mut Deadline) -> bool {
        let segment_time = (link.unanswered.front())
            .map(|segment| segment.sent_at + Duration::from_secs_f64(segment.byte_count as f64 / HEDGE_TRANSFER_RATE));
        let (request_time, delay) = (link.time_request.map(|(_, sent_at)| sent_at), self.latency.get_hedge_delay());
        let mut is_overdue = |time: Option<Instant>, delay| time.is_some_and(|time| deadline.is_due(time + delay));
        match link.credit {
            None => is_overdue(segment_time.or(request_time), delay),
            // Segments wait in the node's queue, and a hedge would add to the cluster's load. Time requests do not wait.
            Some(_) => {
                is_overdue(segment_time, get_overloaded_segment_delay(link))
                    || is_overdue(request_time, delay.max(get_overloaded_request_delay(link)))
            }
        }
    }

    fn is_unreachable(&self, link: &Link, deadline: &mut Deadline) -> bool {
        let silent_since = link.time_request.map(|(_, sent_at)| sent_at).max(link.silent_since);
        let delay = (self.latency.get_hedge_delay() * 4).max(get_overloaded_request_delay(link));
        link.time_request.and(silent_since).is_some_and(|since| deadline.is_due(since + delay))
    }

    /// A hedge is a change of primary: the old link stays open, and its answers still count. The
    /// standby must owe nothing, so a cluster that is slow everywhere gets no more than two copies.
    fn should_change_primary(&self, deadline: &mut Deadline) -> bool {
        let [Some(primary), Some(standby)] = &self.links else {
            return false;
        };
        if standby.silent_since.is_some() || !deadline.is_due(standby.retry_at) {
            return false;
        }
        if self.is_late(primary, deadline)
            || primary.retry_at > deadline.now
            || self.link_comparison.get_primary_deadline(primary, standby).is_some_and(|time| deadline.is_due(time))
        {
            return true;
        }
        // A limited credit disables hedges, so it must not keep the lane on one slow node beside an idle one.
        let is_standby_unlimited = standby.credit.is_none()
            && (self.unlimited_standby).is_some_and(|(node, time)| {
                node == standby.node.id && deadline.now < time + CREDIT_COMPARISON_INTERVAL
            });
        if primary.credit.is_some() && is_standby_unlimited && deadline.is_due(self.leave_limited_primary_at) {
            return true;
        }
        primary.silent_since.is_none()
            && (standby.credit.is_none() || primary.credit.is_some())
            && deadline.now >= self.return_at
            && self.get_rank(&standby.node) < self.get_rank(&primary.node)
    }

    /// Publishes a change of the primary link, and sends it everything that is not yet saved.
    fn announce_primary(&mut self, now: Instant) {
        let primary = self.links[0].as_deref();
        let mut uplink = self.shared.uplink.lock();
        let is_hedge =
            self.links[1].as_ref().is_some_and(|standby| standby.silent_since.is_some() || standby.retry_at > now);
        uplink.index.live_queue.credit_interval =
            primary.and_then(|link| link.credit.map(|_| link.get_credit_interval()));
        uplink.hedge_count += u64::from(is_hedge);
        uplink.index.live_queue.requeue_segments(|key| !primary.is_some_and(|link| link.has_sent(key)));
        if std::mem::replace(&mut uplink.live_node, primary.map(|link| link.node.clone())).is_none() {
            (self.anchor_at, self.is_anchor_periodic, self.should_seal_anchor) = (now, false, true);
        }
        uplink.should_send_holdings = true;
        drop(uplink);
        self.shared.wake_backlog_lane.notify_one();
    }

    fn send_holdings(&mut self, deadline: &mut Deadline) {
        let [Some(primary), standby] = &mut self.links else {
            return;
        };
        let mut uplink = self.shared.uplink.lock();
        uplink.index.live_queue.credit_interval = primary.credit.map(|_| primary.get_credit_interval());
        uplink.index.expire_live_segments(deadline.now);
        let has_backlog = uplink.index.get_backlog_bytes() > 0;
        let is_due = self.holdings_at.map_or(has_backlog, |holdings_at| deadline.is_due(holdings_at));
        if std::mem::take(&mut uplink.should_send_holdings) || is_due {
            // A former primary hears nothing of the upload's progress, so it must stop counting the backlog.
            let mut former_primary =
                standby.as_mut().filter(|link| link.has_declared_backlog && (is_due || !has_backlog));
            primary.has_declared_backlog = has_backlog;
            for holdings in uplink.index.list_holdings(self.shared.chain) {
                if let Some(link) = &mut former_primary {
                    link.send_message(&RobotMessage::Holdings(Holdings { backlog_bytes: 0, ..holdings.clone() }));
                    link.has_declared_backlog = false;
                }
                primary.send_message(&RobotMessage::Holdings(holdings));
            }
            let interval = primary.get_message_delay().max(HOLDINGS_INTERVAL);
            self.holdings_at = has_backlog.then_some(deadline.now + interval);
            if has_backlog {
                self.shared.wake_backlog_lane.notify_one();
            }
        }
    }

    fn send_segments(&mut self, deadline: &mut Deadline) -> bool {
        let (Some(primary), now) = (&mut self.links[0], deadline.now) else {
            return false;
        };
        self.shared.uplink.lock().index.queue_source_list(now);
        // A node can need seconds to announce an overload, and the small segments of that time would occupy it for longer.
        // Beside this robot's backlog, the link's queue is the likely cause of a late answer, and waiting would add to it.
        let oldest = primary.unanswered.iter().find(|segment| segment.sent_at > self.saved_segment_sent_at);
        let is_answer_late = oldest.is_some_and(|segment| {
            let pacer = self.shared.pacer.lock();
            now > segment.sent_at + get_usual_answer_delay(&pacer, primary) && pacer.sum_windows() == 0
        });
        // A batch waits for the answer to the last, so it grows with the node's queue. A robot that the node serves at
        // once may send a second, so that an event does not wait for the write of a heartbeat.
        let credit_bytes = match primary.credit {
            None if is_answer_late && !deadline.is_due(self.batch_sent_at + MAX_BATCH_INTERVAL) => 0,
            None => MAX_UNANSWERED_BYTES,
            Some(credit)
                if primary.count_unanswered_segments(LivePriority::Normal) > usize::from(credit.interval_ms == 0) =>
            {
                0
            }
            Some(credit) => credit.batch_bytes.get() as usize,
        };
        let mut sent_bytes = 0;
        let max_lengths = [false, true].map(|is_urgent| self.shared.pacer.lock().get_max_live_bytes(is_urgent));
        let get_max_length = |priority| max_lengths[usize::from(priority == LivePriority::Urgent)];
        if self.shared.uplink.lock().index.expire_large_segments(get_max_length) {
            self.shared.wake_backlog_lane.notify_one();
        }
        while deadline.is_due(self.shared.pacer.lock().get_live_send_time(true))
            && let unanswered_bytes = primary.get_unanswered_bytes()
            && unanswered_bytes < MAX_UNANSWERED_URGENT_BYTES
        {
            let has_capacity = unanswered_bytes < MAX_UNANSWERED_BYTES
                && deadline.is_due(self.shared.pacer.lock().get_live_send_time(false))
                && (primary.credit.is_some()
                    || primary.unanswered.front().is_none_or(|oldest| now < oldest.sent_at + MAX_UNANSWERED_AGE));
            let max_bytes = match has_capacity && deadline.is_due(primary.retry_at) {
                true => credit_bytes.saturating_sub(sent_bytes),
                false => 0,
            };
            let can_expedite = deadline.is_due(primary.expedited_retry_at)
                && (primary.credit.is_none() || primary.count_unanswered_segments(LivePriority::Urgent) == 0);
            // A node reads a connection in order, and a large frame may wait for its memory.
            let batch = [
                (LivePriority::Urgent, MAX_URGENT_BATCH_BYTES, can_expedite),
                (LivePriority::Normal, max_bytes, max_bytes > 0),
            ]
            .into_iter()
            .filter(|(_, _, is_allowed)| *is_allowed)
            .find_map(|(priority, max_bytes, _)| {
                Some((
                    priority,
                    self.shared
                        .uplink
                        .lock()
                        .index
                        .live_queue
                        .take_batch(priority, max_bytes.min(get_max_length(priority)))?,
                ))
            });
            let Some((priority, batch)) = batch else { break };
            sent_bytes += batch.get_byte_count();
            if priority == LivePriority::Normal {
                self.batch_sent_at = now;
            }
            self.shared.pacer.lock().consume_live_bytes(batch.get_byte_count(), priority == LivePriority::Urgent, now);
            primary.send_batch(&self.shared, batch, now);
        }
        sent_bytes > 0
    }

    fn send_time_requests(&mut self, has_sent_segment: bool, deadline: &mut Deadline) {
        let mut probe_at = self.shared.pacer.lock().get_probe_interval().map(|interval| self.probed_at + interval);
        let standby_probe_at = probe_at.take_if(|_| self.get_probe_slot() == 1);
        let ([primary, standby], now) = (&mut self.links, deadline.now);
        if let Some(standby) = standby.as_mut().filter(|standby| standby.time_request.is_none()) {
            let is_primary_limited = primary.as_ref().is_some_and(|primary| primary.credit.is_some());
            let ping_at = standby.time_requested_at
                + match is_primary_limited && standby.credit.is_none() {
                    true => CREDIT_COMPARISON_INTERVAL,
                    false => STANDBY_PING_INTERVAL,
                };
            if standby_probe_at.is_some_and(|probe_at| deadline.is_due(probe_at)) {
                standby.request_time(&self.shared, now);
                self.probed_at = now;
            } else if (has_sent_segment && ping_at <= now + MAX_ANCHOR_DELAY) || deadline.is_due(ping_at) {
                standby.request_time(&self.shared, now);
            }
        }
        let Some(primary) = primary.as_mut().filter(|primary| primary.time_request.is_none()) else { return };
        let mut request_at = probe_at.map_or(self.anchor_at, |probe_at| probe_at.min(self.anchor_at));
        let is_anchor_needed = self.shared.uplink.lock().anchor_needed_after.is_some();
        if is_anchor_needed {
            let is_retry = self.has_requested_final_anchor;
            request_at = request_at.min(if is_retry { self.probed_at + ANCHOR_RETRY_DELAY } else { now });
        }
        let max_delay = match request_at == self.anchor_at && self.is_anchor_periodic {
            false => Duration::ZERO,
            // Only a late time request makes a link with limited credit fail over.
            true if primary.count_unanswered_segments(LivePriority::Urgent) > 0 => MAX_ANCHOR_DELAY,
            true => primary.get_message_delay().max(MAX_ANCHOR_DELAY),
        };
        let can_coalesce = has_sent_segment && now >= self.probed_at + FAST_PROBE_INTERVAL;
        if (can_coalesce && request_at <= now + COALESCING_TIME) || deadline.is_due(request_at + max_delay) {
            primary.request_time(&self.shared, now);
            self.probed_at = now;
            self.has_requested_final_anchor = is_anchor_needed;
        }
    }

    /// Returns the slot of the link whose round trips the pacer gets.
    fn get_probe_slot(&self) -> usize {
        usize::from(self.links[1].as_ref().is_some_and(|standby| Some(standby.node.id) == self.probes.node))
    }

    /// Notices when the pacer's probe is late, and repeats it on the other link.
    fn check_probe(&mut self, deadline: &mut Deadline) {
        let Some(short_round_trip) = self.shared.pacer.lock().get_short_round_trip() else {
            self.probes.node = None;
            return;
        };
        let (slot, now) = (self.get_probe_slot(), deadline.now);
        let Some((_, sent_at)) = self.links[slot].as_ref().and_then(|link| link.time_request) else { return };
        if deadline.is_due(self.probes.watch_probe(sent_at, short_round_trip, now))
            && let Some(other_link) = &mut self.links[1 - slot]
            && other_link.time_request.is_none()
            && other_link.credit.is_none()
            && deadline.is_due(self.probes.get_comparison_time())
        {
            other_link.request_time(&self.shared, now);
            self.probes.start_comparison(now);
        }
    }

    fn compare_links(&mut self, deadline: &mut Deadline) {
        let [Some(primary), Some(standby)] = &mut self.links else { return };
        let usual_delay = get_usual_answer_delay(&self.shared.pacer.lock(), primary);
        if self.link_comparison.get_start_time(primary, standby, usual_delay).is_some_and(|time| deadline.is_due(time))
        {
            self.link_comparison.start(&self.shared, primary, standby, deadline.now);
        }
    }

    /// Gives the pacer the round trip of the request of `sent_at` that `node` in `slot` has answered, if that counts.
    fn handle_round_trip(&mut self, slot: usize, node: NodeId, sent_at: Instant, now: Instant) {
        let (probe_slot, mut pacer) = (self.get_probe_slot(), self.shared.pacer.lock());
        let probe = self.links[probe_slot].as_ref().and_then(|link| link.time_request);
        if slot == probe_slot {
            pacer.add_round_trip(now - sent_at, self.probes.get_local_delay(sent_at, now), now);
        } else if pacer.sum_windows() > 0 && probe.is_some_and(|(_, probe_sent_at)| probe_sent_at < sent_at) {
            self.probes.change_node(node, now);
            pacer.add_round_trip(now - sent_at, Duration::ZERO, now);
        }
    }

    fn close_dead_link(&mut self, deadline: &mut Deadline) -> bool {
        let hedge_delay = self.latency.get_hedge_delay();
        let get_timeout_end = |link: &Link| {
            let oldest = link.unanswered.front();
            let transfer_seconds = oldest.map_or(0.0, |segment| segment.byte_count as f64 / MIN_TRANSFER_RATE);
            let allowance = hedge_delay * 4 + Duration::from_secs_f64(transfer_seconds);
            let silence_timeout = link.credit.map_or(SILENCE_TIMEOUT, |_| OVERLOADED_SILENCE_TIMEOUT);
            let silence_end = link.silent_since.map(|since| since + silence_timeout);
            let timeout = ANSWER_TIMEOUT + get_overloaded_segment_delay(link);
            let answer_end = oldest.map(|segment| segment.sent_at.max(link.answered_at) + timeout);
            silence_end.into_iter().chain(answer_end).min().map(|end| end + allowance)
        };
        let slot = (0..2).find(|&slot| {
            self.links[slot].as_deref().and_then(get_timeout_end).is_some_and(|end| deadline.is_due(end))
        });
        // No standby could take over, so all replicas may be overloaded. The next timeouts are longer, as in RFC 6298.
        if slot == Some(0) {
            self.latency.add_sample(SILENCE_TIMEOUT);
        }
        slot.inspect(|&slot| self.close_link(slot, &io::ErrorKind::TimedOut.into(), deadline.now)).is_some()
    }

    fn close_link(&mut self, slot: usize, error: &io::Error, now: Instant) {
        let Some(link) = self.links[slot].take() else {
            return;
        };
        self.connector.report_failure(&self.shared, link.node, error, now);
        if slot == 0 {
            self.links.swap(0, 1);
            // With unlimited credit, all waiting segments would become backlog. The next time answer corrects this.
            if let Some(primary) = &mut self.links[0] {
                primary.credit = link.credit.or(primary.credit);
            }
            self.announce_primary(now);
        }
    }

    fn add_link(&mut self, link: Option<Box<Link>>) {
        let Some(link) = link else { return };
        if link.credit.is_some() {
            self.connector.cancel_attempts();
        }
        let (node, rank) = (link.node.id, self.get_rank(&link.node));
        match &self.links {
            [None, _] => {
                self.links[0] = Some(link);
                self.announce_primary(Instant::now());
            }
            [_, Some(standby)]
                if standby.time_request.is_none() && (rank.is_none() || rank > self.get_rank(&standby.node)) =>
            {
                return;
            }
            _ => self.links[1] = Some(link),
        }
        self.unanswered_hello = Some((node, Instant::now()));
    }

    fn handle_result(&mut self, slot: usize, result: io::Result<NodeMessage>) {
        let now = Instant::now();
        let Some(link) = &mut self.links[slot] else {
            return;
        };
        self.unanswered_hello.take_if(|(node, _)| *node == link.node.id);
        let message = match result {
            Ok(message) => message,
            Err(error) => return self.close_link(slot, &error, now),
        };
        if let NodeMessage::Placement { epoch, replicas } = &message {
            let is_excluded = replicas.iter().all(|replica| replica.id != link.node.id);
            link.exclusion = is_excluded.then(|| (*epoch, replicas.clone(), now));
        }
        let lasting_exclusion = link.exclusion.take_if(|(.., since)| now >= *since + EXCLUSION_TIMEOUT);
        let (node, time_request) = (link.node.id, link.time_request);
        if let Some(segment) = link.handle_answer(&self.shared, &message, now) {
            // The answer of a node that was paused says nothing about the current primary.
            let latency = now - segment.sent_at;
            self.saved_segment_sent_at = self.saved_segment_sent_at.max(segment.sent_at);
            self.latency.add_sample(if slot == 0 { latency } else { latency.min(self.latency.get_hedge_delay() * 2) });
            self.connector.report_success(&link.node);
            if let Some(other_link) = &mut self.links[1 - slot] {
                other_link.unanswered.retain(|sent| sent.keys != segment.keys);
            }
        }
        match (message, time_request) {
            (NodeMessage::Placement { epoch, replicas }, _) => self.handle_placement(epoch, replicas, now),
            (NodeMessage::LiveCredit(None), _) if slot == 1 => self.unlimited_standby = Some((node, now)),
            (NodeMessage::Position { replaced, position, is_other_history }, _) => {
                if self.position.replace(&self.shared, &replaced, position) && is_other_history {
                    self.placement_epoch = 0;
                }
                // A link that was connecting during the last change has presented the position before it.
                self.links.iter_mut().flatten().for_each(|link| self.position.present(link));
            }
            (NodeMessage::Time { request_monotonic_time, time }, Some((expected, sent_at)))
                if request_monotonic_time == expected =>
            {
                self.handle_round_trip(slot, node, sent_at, now);
                let reply_monotonic_time = self.shared.platform.clock.get_monotonic_time();
                let anchor = time.map(|(beacon, node_time)| Anchor {
                    beacon,
                    request_monotonic_time,
                    reply_monotonic_time,
                    node_time,
                });
                self.handle_anchor(anchor, now);
            }
            _ => {}
        }
        if let Some((epoch, replicas, _)) = lasting_exclusion {
            self.placement_epoch = 0;
            self.handle_placement(epoch, replicas, now);
        }
    }

    fn handle_anchor(&mut self, anchor: Option<Anchor>, now: Instant) {
        let needed_after = self.shared.uplink.lock().anchor_needed_after;
        let is_needed = needed_after.zip(anchor).is_some_and(|(time, anchor)| anchor.request_monotonic_time >= time);
        if !is_needed && now + COALESCING_TIME < self.anchor_at {
            return;
        }
        let result = anchor.map(|anchor| {
            let recording = &mut *self.shared.recording.lock();
            recording.chain.record_anchor(anchor, recording.spool_bytes)
        });
        let is_recorded = result == Some(Ok(()));
        let refresh_file = |anchor| {
            let uplink = &mut *self.shared.uplink.lock();
            uplink.clock_file.as_mut()?.refresh_anchor(anchor, uplink.index.durable_head)
        };
        if let Some(file) = anchor.and_then(refresh_file) {
            let directory = self.shared.directory.clone();
            drop(self.shared.platform.run_blocking(WorkClass::Disk, move || file.write(&directory)));
        }
        let message_delay = self.links[0].as_ref().map_or(Duration::ZERO, |link| link.get_message_delay());
        self.anchor_at = now + if is_recorded { ANCHOR_INTERVAL } else { ANCHOR_RETRY_DELAY.max(message_delay) };
        self.is_anchor_periodic = is_recorded;
        if is_needed && (is_recorded || result == Some(Err(crate::RecordError::Closed))) {
            self.shared.uplink.lock().anchor_needed_after = None;
            self.shared.progress.notify_waiters();
        } else if is_recorded && std::mem::take(&mut self.should_seal_anchor) {
            self.shared.request_seal();
        }
    }

    fn handle_placement(&mut self, epoch: u64, replicas: Vec<NodeContact>, now: Instant) {
        if epoch >= self.placement_epoch && !replicas.is_empty() {
            self.placement_epoch = epoch;
            if std::mem::replace(&mut self.shared.uplink.lock().replicas, replicas.clone()) != replicas {
                let directory = self.shared.directory.clone();
                // The file is a cache, and `robot.toml` names nodes that know the placement.
                drop(
                    self.shared
                        .platform
                        .run_blocking(WorkClass::Disk, move || directory.write_replicas(epoch, replicas)),
                );
                self.connector.reset_backoff(now);
            }
        }
        for slot in [1, 0] {
            if self.links[slot].as_ref().is_some_and(|link| self.get_rank(&link.node).is_none()) {
                self.close_link(slot, &io::Error::other("it is not a replica of the robot's shard"), now);
            }
        }
    }
}
