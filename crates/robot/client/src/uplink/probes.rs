//! Chooses the live link whose time requests measure the queue for the pacer. No I/O.
//!
//! A queue on the robot's link delays the answers of all nodes. A delay that only one node shows, or that the robot's
//! own timers show too, is no reason to send less backlog. journal/decisions/slow-nodes.md has the measurements.

use std::time::Duration;

use cbb_format::NodeId;
use tokio::time::Instant;

/// On a full link all probes are late, and one is repeated on the other link at this interval.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);

struct WatchedProbe {
    sent_at: Instant,
    deadline: Instant,
    /// When the lane first ran after `deadline`.
    noticed_at: Option<Instant>,
}

pub(super) struct Probes {
    /// The node that gets the probes, or `None` for the primary.
    pub node: Option<NodeId>,
    watched_probe: Option<WatchedProbe>,
    compare_at: Instant,
}

impl Probes {
    pub fn new(now: Instant) -> Self {
        Self { node: None, watched_probe: None, compare_at: now }
    }

    /// Returns when the unanswered probe of `sent_at` counts as late, which is no sooner than after `short_round_trip`.
    /// Call it each time that the lane runs.
    pub fn watch_probe(&mut self, sent_at: Instant, short_round_trip: Duration, now: Instant) -> Instant {
        self.watched_probe.take_if(|probe| probe.sent_at != sent_at);
        let deadline = now.max(sent_at + short_round_trip);
        let probe = self.watched_probe.get_or_insert(WatchedProbe { sent_at, deadline, noticed_at: None });
        if now >= probe.deadline {
            probe.noticed_at.get_or_insert(now);
        }
        // The answer may be waiting behind the same local delay.
        probe.noticed_at.map_or(probe.deadline, |noticed_at| noticed_at + (noticed_at - probe.deadline))
    }

    /// Returns how long the lane was kept from running at the deadline of the probe of `sent_at`, which is answered `now`.
    pub fn get_local_delay(&self, sent_at: Instant, now: Instant) -> Duration {
        let probe = self.watched_probe.as_ref().filter(|probe| probe.sent_at == sent_at);
        probe.map_or(Duration::ZERO, |probe| probe.noticed_at.unwrap_or(now) - probe.deadline)
    }

    /// Returns the earliest time at which a late probe may be repeated on the other link.
    pub fn get_comparison_time(&self) -> Instant {
        self.compare_at
    }

    pub fn start_comparison(&mut self, now: Instant) {
        self.compare_at = now + COMPARISON_INTERVAL;
    }

    /// Moves the probes to `node`, whose answer has overtaken a probe. A queue on the robot's link keeps their order.
    pub fn change_node(&mut self, node: NodeId, now: Instant) {
        (self.node, self.compare_at) = (Some(node), now);
    }
}
