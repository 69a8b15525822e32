//! Compares how long the replicas take to answer the backlog connections of one robot. No I/O.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cbb_format::NodeId;
use tokio::time::Instant;

/// When the batches of one connection were completely written. Time before that is the pacer's, and not the node's.
#[derive(Default)]
pub(super) struct WriteTimes {
    /// The time at which each batch was queued, and the time at which it was written.
    written_batches: VecDeque<(Instant, Instant)>,
}

impl WriteTimes {
    /// Sets the state of the latest batch. Batches that were queued at the same time count as one.
    pub fn update_batch(&mut self, queued_at: Instant, written_at: Option<Instant>) {
        self.written_batches.pop_back_if(|(other, _)| *other == queued_at);
        self.written_batches.extend(written_at.map(|written_at| (queued_at, written_at)));
    }

    /// Returns when the batch that was queued at `queued_at` was written, and forgets the earlier batches.
    pub fn find_write_time(&mut self, queued_at: Instant) -> Option<Instant> {
        while self.written_batches.pop_front_if(|(other, _)| *other < queued_at).is_some() {}
        self.written_batches.front().map(|(_, written_at)| *written_at)
    }
}

struct Connection {
    node: NodeId,
    smoothed_delay: Option<Duration>,
    /// Since when the node has owed the answer to the oldest unanswered segment.
    waiting_since: Option<Instant>,
}

/// The open backlog connections, by their slots.
#[derive(Default)]
pub(super) struct AnswerDelays(BTreeMap<usize, Connection>);

impl AnswerDelays {
    pub fn add_connection(&mut self, slot: usize, node: NodeId) {
        self.0.insert(slot, Connection { node, smoothed_delay: None, waiting_since: None });
    }

    pub fn remove_connection(&mut self, slot: usize) {
        self.0.remove(&slot);
    }

    pub fn has_connection(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn has_unanswered_segment(&self) -> bool {
        self.0.values().any(|connection| connection.waiting_since.is_some())
    }

    pub fn set_wait_start(&mut self, slot: usize, waiting_since: Option<Instant>) {
        self.0.entry(slot).and_modify(|connection| connection.waiting_since = waiting_since);
    }

    /// Records that the node of `slot` has saved a segment `delay` after its write.
    pub fn add_sample(&mut self, slot: usize, delay: Duration) {
        self.0.entry(slot).and_modify(|Connection { smoothed_delay, .. }| {
            *smoothed_delay = Some((smoothed_delay.unwrap_or(delay) * 3 + delay) / 4);
        });
    }

    /// Returns the lowest delay of the connections to other nodes than `node` that have saved a segment. A wait in
    /// progress counts, so a stall of all replicas makes none of them look faster.
    pub fn find_lowest_other_delay(&self, node: NodeId, now: Instant) -> Option<Duration> {
        let get_delay = |connection: &Connection| {
            let wait = connection.waiting_since.map_or(Duration::ZERO, |since| now - since);
            Some(connection.smoothed_delay?.max(wait))
        };
        self.0.values().filter(|connection| connection.node != node).filter_map(get_delay).min()
    }
}
