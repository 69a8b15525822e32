//! What really happened in a run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{ChainId, ChainRange, Hash, Token};
use parking_lot::Mutex;

use crate::site::Location;

/// An event that a robot recorded.
pub struct TrueEvent {
    pub robot: usize,
    pub token: Token,
    pub time: i64,
    /// What the robot's reports since its boot say of its location.
    pub location: Location,
    /// The robot that the event is about.
    pub subject: Option<usize>,
    pub event_type: &'static str,
    pub payload: Vec<u8>,
    /// The index of the robot's previous event in the same boot, and of the event that it cites.
    pub predecessors: Vec<usize>,
    /// When the robot received the acknowledgement.
    pub saved_at: Option<i64>,
}

#[derive(Default)]
pub struct Truth {
    /// In the order of recording, which is a causal order.
    pub events: Vec<TrueEvent>,
    pub indexes: BTreeMap<Hash, usize>,
    /// For each position, the last event recorded there. Earlier ones were lost in a power cut.
    positions: BTreeMap<(ChainId, u64), usize>,
    /// The robots that were restored from an old image, and so can sign two histories.
    pub restored_robots: BTreeSet<usize>,
    /// The robots that refused an event.
    pub overflowed_robots: BTreeSet<usize>,
    pub violations: BTreeSet<String>,
    pub counts: BTreeMap<&'static str, u64>,
    /// Covers everything observed, so that two runs of one seed can be compared.
    pub trace: cbb_crypto::Hasher,
}

pub type SharedTruth = Arc<Mutex<Truth>>;

impl Truth {
    pub fn count(&mut self, name: &'static str, amount: usize) {
        *self.counts.entry(name).or_default() += amount as u64;
    }

    pub fn add_event(&mut self, event: TrueEvent) -> usize {
        let index = self.events.len();
        let overwritten = self.positions.insert((event.token.chain, event.token.sequence), index);
        if overwritten.is_some_and(|index| self.events[index].saved_at.is_some()) {
            self.violations.insert(format!("robot {} reused an acknowledged sequence number", event.robot));
        }
        self.trace.update(&event.token.hash.0);
        self.indexes.insert(event.token.hash, index);
        self.events.push(event);
        self.count("events", 1);
        index
    }

    /// Forgets the positions that a reboot of `robot` has dropped, from `sequence` on.
    pub fn truncate_chain(&mut self, robot: usize, chain: ChainId, sequence: u64) {
        let dropped: Vec<_> = self.positions.extract_if((chain, sequence)..=(chain, u64::MAX), |_, _| true).collect();
        if !self.restored_robots.contains(&robot)
            && dropped.iter().any(|(_, index)| self.events[*index].saved_at.is_some())
        {
            self.violations.insert(format!("a reboot dropped acknowledged entries from sequence {sequence}"));
        }
    }

    /// Returns the robots that have two of `events` at one position.
    pub fn list_forked_robots<'a>(events: impl Iterator<Item = &'a TrueEvent>) -> BTreeSet<usize> {
        let mut positions = BTreeSet::new();
        events.filter(|event| !positions.insert((event.token.chain, event.token.sequence))).map(|it| it.robot).collect()
    }

    pub fn acknowledge(&mut self, chain: ChainId, range: &ChainRange, time: i64) {
        self.trace.update(&time.to_le_bytes());
        for (_, index) in self.positions.range((chain, range.sequences.first)..=(chain, range.sequences.last)) {
            self.events[*index].saved_at.get_or_insert(time);
        }
    }
}
