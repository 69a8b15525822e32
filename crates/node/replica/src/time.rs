//! The node's knowledge of true time, and the beacons that it issues.
//!
//! No single clock is trusted. The node takes the smallest interval that spans the readings of two
//! clocks that agree, so the interval contains true time if either clock is right. It carries that
//! interval along its monotonic clock, so a step of its wall clock has no effect.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::ControlState;
use cbb_format::{Beacon, NodeId, TimeInterval, Timestamp};
use cbb_platform::Clock;
use cbb_protocol::{Rpc, TrafficClass};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::local_node::LocalNode;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const UNCONFIRMED_POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLL_TIMEOUT: Duration = Duration::from_millis(500);
const POLLED_PEER_COUNT: usize = 4;
/// Two clocks agree if one interval of this width spans both readings.
const MAX_AGREEMENT_WIDTH_NS: i64 = 100_000_000;
/// A confirmation older than this is not used.
const MAX_CONFIRMATION_AGE_NS: u64 = 30_000_000_000;
/// The monotonic clock's rate is within 1/5000 (200 ppm) of true time.
const DRIFT_DIVISOR: i64 = 5000;
const BEACON_INTERVAL_NS: i64 = 100_000_000;
const MAX_CACHED_BEACONS: usize = 4096;

#[derive(Serialize, Deserialize)]
struct ReadWallClock;

impl Rpc for ReadWallClock {
    const METHOD: &'static str = "replica.clock";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Timestamp;
}

/// What one or two clocks say about true time at `monotonic_time`.
#[derive(Debug, Clone, Copy)]
struct Reading {
    monotonic_time: u64,
    interval: TimeInterval,
}

impl Reading {
    /// `wall_time` was read between `start` and `end` of the monotonic clock.
    fn new(wall_time: Timestamp, start: u64, end: u64, error_bound: i64) -> Self {
        let latest = wall_time.saturating_add((end - start) as i64).saturating_add(error_bound);
        Self { monotonic_time: end, interval: TimeInterval { earliest: wall_time.saturating_sub(error_bound), latest } }
    }

    fn advance(&self, monotonic_time: u64) -> TimeInterval {
        let elapsed = monotonic_time as i64 - self.monotonic_time as i64;
        let drift = elapsed.abs() / DRIFT_DIVISOR;
        TimeInterval {
            earliest: self.interval.earliest.saturating_add(elapsed - drift),
            latest: self.interval.latest.saturating_add(elapsed + drift),
        }
    }
}

fn get_width(interval: &TimeInterval) -> i64 {
    interval.latest.saturating_sub(interval.earliest)
}

/// Returns the interval that spans both readings at `monotonic_time`, if they agree.
fn combine_readings(left: &Reading, right: &Reading, monotonic_time: u64, error_bound: i64) -> Option<TimeInterval> {
    let (left, right) = (left.advance(monotonic_time), right.advance(monotonic_time));
    let span = TimeInterval { earliest: left.earliest.min(right.earliest), latest: left.latest.max(right.latest) };
    (get_width(&span) <= MAX_AGREEMENT_WIDTH_NS + 2 * error_bound).then_some(span)
}

/// The clock of all components of a node: the machine's, corrected by the last confirmation.
pub struct NodeClock {
    machine: Arc<dyn Clock>,
    confirmation: RwLock<Option<Reading>>,
}

impl NodeClock {
    /// Creates a clock that equals `machine` until a [`crate::Replica`] has confirmed the time.
    pub fn new(machine: Arc<dyn Clock>) -> Self {
        Self { machine, confirmation: RwLock::default() }
    }

    /// Returns a time that has certainly passed, if the time has been confirmed since the start.
    pub fn get_lower_bound(&self) -> Option<Timestamp> {
        self.get_interval().map(|interval| interval.earliest)
    }

    fn get_interval(&self) -> Option<TimeInterval> {
        self.confirmation.read().map(|confirmation| confirmation.advance(self.get_monotonic_time()))
    }
}

impl Clock for NodeClock {
    fn get_monotonic_time(&self) -> u64 {
        self.machine.get_monotonic_time()
    }

    /// Returns the machine's time unless the last confirmation, of any age, contradicts it.
    fn get_wall_time(&self) -> Timestamp {
        let machine_time = self.machine.get_wall_time();
        let interval = self.get_interval();
        interval
            .filter(|interval| !interval.contains(machine_time))
            .map_or(machine_time, |interval| interval.earliest.midpoint(interval.latest))
    }

    fn get_upper_bound(&self) -> Option<Timestamp> {
        self.get_interval().map(|interval| interval.latest)
    }

    fn read_monotonic_clock_id(&self) -> Option<String> {
        self.machine.read_monotonic_clock_id()
    }
}

/// Confirms this node's time against its peers' clocks, and issues and checks beacons.
pub(crate) struct TimeSource {
    node: Arc<LocalNode>,
    clock: Arc<NodeClock>,
    beacon: Mutex<Option<Beacon>>,
    /// Robots share beacons, so each signature is checked once.
    valid_beacons: RwLock<HashSet<Beacon>>,
}

pub(crate) fn start(time_source: &Arc<TimeSource>) {
    time_source
        .node
        .register(time_source, |time_source, _, ReadWallClock| async move { time_source.get_machine_time() });
    let task_time_source = time_source.clone();
    time_source.node.tasks.spawn(async move {
        loop {
            task_time_source.poll_clocks().await;
            let is_confirmed = task_time_source.get_time_interval().is_some();
            tokio::time::sleep(if is_confirmed { POLL_INTERVAL } else { UNCONFIRMED_POLL_INTERVAL }).await;
        }
    });
}

impl TimeSource {
    pub fn new(node: &Arc<LocalNode>, clock: &Arc<NodeClock>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            clock: clock.clone(),
            beacon: Default::default(),
            valid_beacons: Default::default(),
        })
    }

    /// Returns the uncorrected wall time. Only such readings are independent of each other.
    pub fn get_machine_time(&self) -> Timestamp {
        self.clock.machine.get_wall_time()
    }

    /// Returns an interval that contains the present time, unless no two clocks agree.
    pub fn get_time_interval(&self) -> Option<TimeInterval> {
        let confirmation = (*self.clock.confirmation.read())?;
        let now = self.node.platform.clock.get_monotonic_time();
        (now.saturating_sub(confirmation.monotonic_time) < MAX_CONFIRMATION_AGE_NS).then(|| confirmation.advance(now))
    }

    /// Returns the proven upper bound on the time of anything that has already arrived.
    pub fn get_receipt_time(&self) -> Timestamp {
        self.get_time_interval().map_or(Timestamp::MAX, |interval| interval.latest)
    }

    /// Returns a time for the registry and for findings. It is not evidence.
    pub fn get_approximate_time(&self) -> Timestamp {
        self.get_time_interval().map_or_else(|| self.node.platform.clock.get_wall_time(), |interval| interval.earliest)
    }

    /// Returns a recent beacon and the present time.
    pub fn issue_time(&self) -> Option<(Beacon, TimeInterval)> {
        let mut latest_beacon = self.beacon.lock();
        let now = self.get_time_interval()?;
        latest_beacon.take_if(|beacon| now.earliest.abs_diff(beacon.issued.earliest) >= BEACON_INTERVAL_NS as u64);
        Some((*latest_beacon.get_or_insert_with(|| Beacon::new(self.node.id, now, &self.node.mesh.get_key())), now))
    }

    /// Whether a node of the cluster signed `beacon`.
    pub fn is_beacon_valid(&self, state: &ControlState, beacon: &Beacon) -> bool {
        if self.valid_beacons.read().contains(beacon) {
            return true;
        }
        let mut keys = state.nodes.get(beacon.issuer).into_iter().flat_map(|node| node.iter_keys());
        let key = keys.find(|key| key.public_key.get_id() == beacon.key_id);
        let is_valid = key.is_some_and(|key| key.public_key.verify(&beacon.get_signed_message(), &beacon.signature));
        if is_valid {
            let mut valid_beacons = self.valid_beacons.write();
            if valid_beacons.len() >= MAX_CACHED_BEACONS {
                valid_beacons.clear();
            }
            valid_beacons.insert(*beacon);
        }
        is_valid
    }

    /// Returns the nodes that follow this one in id order, wrapping around, with live ones first. Nodes with
    /// the same labels are preferred, because a warehouse's own nodes may be cut off from all others.
    fn select_time_peers(&self) -> Vec<NodeId> {
        let state = self.node.control.get_state();
        let mut peers: Vec<_> = state.nodes.iter_members().filter(|node| node.id != self.node.id).collect();
        let own_labels = state.nodes.get(self.node.id).map(|node| &node.labels);
        peers.sort_by_cached_key(|node| {
            (
                !self.node.control.is_node_live(node.id),
                Some(&node.labels) != own_labels,
                node.id < self.node.id,
                node.id,
            )
        });
        peers.iter().take(POLLED_PEER_COUNT).map(|node| node.id).collect()
    }

    async fn poll_clocks(&self) {
        let clock = &self.node.platform.clock;
        let error_bound = self.node.options.clock_error_bound.as_nanos() as i64;
        let start = clock.get_monotonic_time();
        let mut readings = vec![Reading::new(self.get_machine_time(), start, clock.get_monotonic_time(), error_bound)];
        let call_peer = |peer| self.node.mesh.call(peer, &ReadWallClock, POLL_TIMEOUT);
        let mut replies: FuturesUnordered<_> = self.select_time_peers().into_iter().map(call_peer).collect();
        while let Some(reply) = replies.next().await {
            let Ok(wall_time) = reply else { continue };
            let now = clock.get_monotonic_time();
            let reading = Reading::new(wall_time, start, now, error_bound);
            let spans = readings.iter().filter_map(|other| combine_readings(other, &reading, now, error_bound));
            if let Some(interval) = spans.min_by_key(get_width) {
                self.update_confirmation(Reading { monotonic_time: now, interval });
            }
            readings.push(reading);
        }
    }

    /// Keeps the current confirmation only if it is recent, consistent with `new` and narrower.
    fn update_confirmation(&self, new: Reading) {
        let mut confirmation = self.clock.confirmation.write();
        let is_current_better = confirmation.is_some_and(|current| {
            let interval = current.advance(new.monotonic_time);
            new.monotonic_time - current.monotonic_time < MAX_CONFIRMATION_AGE_NS / 3
                && interval.overlaps(&new.interval)
                && get_width(&interval) < get_width(&new.interval)
        });
        if !is_current_better {
            *confirmation = Some(new);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn combined_interval_contains_true_time_if_either_clock_is_right() {
        let (origin, error_bound) = (1_800_000_000_000_000_000_i64, 1_000_000);
        let right = Reading::new(origin + 500, 0, 2000, error_bound);
        for offset in [-90_000_000, -3, 0, 90_000_000] {
            let wrong = Reading::new(origin + offset, 0, 0, error_bound);
            let interval = combine_readings(&right, &wrong, 7_000_000, error_bound).unwrap();
            assert!(interval.contains(origin + 7_000_000), "offset={offset}");
        }
        for wall_time in [0, origin - 2_000_000_000, i64::MAX] {
            assert_eq!(combine_readings(&right, &Reading::new(wall_time, 0, 0, error_bound), 0, error_bound), None);
        }
    }
}
