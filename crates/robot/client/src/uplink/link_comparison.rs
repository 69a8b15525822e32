//! Finds a queue in front of the primary, by sending a time request on both live links at once.
//!
//! The hedge delay follows the primary's latency, so a queue that grows slowly causes no hedge. A node answers a time
//! request without waiting for its disk or its peers, and a queue on the robot's own link delays both answers.

use std::time::Duration;

use cbb_format::NodeId;
use tokio::time::Instant;

use super::link::Link;
use crate::shared::Shared;

const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// A request behind more bytes can wait in the robot's socket, where the standby's request overtakes it.
const MAX_UNANSWERED_BYTES: usize = 16 << 10;
/// The primary is slower if its answer needs this time and two of the standby's round trips.
const MIN_EXTRA_DELAY: Duration = Duration::from_millis(75);

pub(super) struct LinkComparison {
    /// The primary of the last comparison, and the start of that comparison.
    last_comparison: Option<(NodeId, Instant)>,
}

impl LinkComparison {
    pub fn new() -> Self {
        Self { last_comparison: None }
    }

    /// Returns when to compare the links, if the primary's oldest segment is then unanswered after `usual_delay`.
    pub fn get_start_time(&self, primary: &Link, standby: &Link, usual_delay: Duration) -> Option<Instant> {
        let late_at = primary.unanswered.front()?.sent_at + usual_delay;
        let is_comparable = primary.credit.is_none()
            && standby.credit.is_none()
            && standby.silent_since.is_none()
            && primary.get_unanswered_bytes() <= MAX_UNANSWERED_BYTES;
        let next_start = self.last_comparison.map_or(late_at, |(_, started_at)| started_at + COMPARISON_INTERVAL);
        is_comparable.then(|| late_at.max(next_start))
    }

    pub fn start(&mut self, shared: &Shared, primary: &mut Link, standby: &mut Link, now: Instant) {
        if primary.time_request.is_none() {
            primary.request_time(shared, now);
        }
        standby.request_time(shared, now);
        self.last_comparison = Some((primary.node.id, now));
    }

    /// Returns when the primary counts as slower, if only the standby has answered in the last comparison.
    pub fn get_primary_deadline(&self, primary: &Link, standby: &Link) -> Option<Instant> {
        let ((node, started_at), (_, sent_at)) = (self.last_comparison?, primary.time_request?);
        let is_overtaken = node == primary.node.id && sent_at <= started_at && standby.time_request.is_none();
        (is_overtaken && primary.credit.is_none() && standby.credit.is_none())
            .then(|| started_at + standby.round_trip * 2 + MIN_EXTRA_DELAY)
    }
}
