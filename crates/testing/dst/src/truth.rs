//! What really happened in a run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cbb_client::DeferralOptions;
use cbb_format::{ChainId, ChainRange, Hash, NANOSECONDS_PER_SECOND, Token};
use parking_lot::Mutex;

use crate::administration::Administration;
use crate::site::Location;

/// The true time at which each run starts.
pub const START_TIME: i64 = 1_800_000_000 * NANOSECONDS_PER_SECOND;

pub fn format_robot_name(index: usize) -> String {
    format!("robot-{index}")
}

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

/// A bound on the error of the time that the cluster gives a move or a retirement.
pub const CLUSTER_TIME_ERROR_NS: i64 = 200_000_000;

/// What retention may delete.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    /// `None` is every type, and deletes the headers too.
    pub event_type: Option<&'static str>,
    /// No later event expires.
    pub cutoff: i64,
}

/// What the registry says of a robot once it no longer changes.
pub struct Service {
    /// When the robot's events belong to the investigated site.
    pub site_windows: Vec<RangeInclusive<i64>>,
    pub retired_at: Option<i64>,
}

/// The payloads that the robots defer.
#[derive(Default)]
pub struct Deferral {
    pub options: DeferralOptions,
    /// For each event whose payload a capture has reported as saved, the time of the first such report.
    pub saved_times: BTreeMap<usize, i64>,
    /// When each robot last lost its memory.
    pub crash_times: BTreeMap<usize, i64>,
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
    /// For each robot, when its first move or retirement was requested.
    pub first_change_times: BTreeMap<usize, i64>,
    /// One element per robot after the recovery, and none before.
    pub services: Vec<Service>,
    pub expiry: Option<Expiry>,
    pub deferral: Deferral,
    pub administration: Administration,
    /// The robots whose answers a known issue makes depend on the route. They are still checked against the truth.
    pub route_dependent_robots: BTreeSet<String>,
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

    /// Returns whether `robot` certainly belonged to the investigated site at some time of `window`.
    /// That ends at its retirement, unless `includes_retired`.
    pub fn was_in_site(&self, robot: usize, window: &RangeInclusive<i64>, includes_retired: bool) -> bool {
        let Some(Service { site_windows, retired_at }) = self.services.get(robot) else {
            return self
                .first_change_times
                .get(&robot)
                .is_none_or(|time| *window.start() < time - CLUSTER_TIME_ERROR_NS);
        };
        let end = retired_at.filter(|_| !includes_retired).map_or(i64::MAX, |time| time - 1).min(*window.end());
        site_windows.iter().any(|site_window| *site_window.start().max(window.start()) <= end.min(*site_window.end()))
    }

    /// Returns whether an answer about the investigated site must account for `event`.
    pub fn is_site_event(&self, event: &TrueEvent) -> bool {
        self.was_in_site(event.robot, &(event.time..=event.time), event.saved_at.is_some())
    }

    /// Returns whether retention may have deleted the payload of `event`.
    pub fn can_lack_payload(&self, event: &TrueEvent) -> bool {
        self.expiry.is_some_and(|expiry| {
            event.time < expiry.cutoff && expiry.event_type.is_none_or(|event_type| event_type == event.event_type)
        }) && !self.is_held(event)
    }

    pub fn is_deferred(&self, event: &TrueEvent) -> bool {
        !event.payload.is_empty() && self.deferral.options.types.iter().any(|name| name == event.event_type)
    }

    /// Returns whether the event `index` has a deferred payload that need not be saved at `time`.
    pub fn can_lack_deferred_payload(&self, index: usize, time: i64) -> bool {
        let is_saved = self.deferral.saved_times.get(&index).is_some_and(|saved_at| *saved_at < time);
        self.is_deferred(&self.events[index]) && !(is_saved && self.administration.disasters.is_empty())
    }

    pub fn is_held(&self, event: &TrueEvent) -> bool {
        self.is_site_event(event) && self.administration.is_held(&format_robot_name(event.robot), event.time)
    }

    /// Returns whether every copy of the acknowledged `event` can be on disks that a request at `asked_at` does not read.
    /// That holds for events of any age, since a shard can have moved to those disks.
    pub fn is_stranded(&self, event: &TrueEvent, asked_at: i64) -> bool {
        event.saved_at.is_some() && self.administration.iter_open_disasters(asked_at).next().is_some()
    }

    /// Returns whether the cluster can compare `event` with another at its position. A deleted event has no hash (the limit
    /// "resent copy"). By rule, a revoked key forks nothing, since a thief could otherwise discredit the robot's history.
    pub fn can_show_fork(&self, event: &TrueEvent) -> bool {
        let is_revoked = self.administration.admin_requests.iter().any(|admin_request| {
            self.administration.revokes_robot(admin_request, event.robot)
                && event.saved_at > Some(admin_request.requested_at - CLUSTER_TIME_ERROR_NS)
        });
        event.saved_at.is_some() && !self.can_lack_header(event) && !is_revoked
    }

    /// Returns whether the cluster can have received `event` after the revocation of its key. After a disaster, the
    /// only copy of an earlier event can be one that its robot has sent again.
    pub fn can_follow_revocation(&self, event: &TrueEvent) -> bool {
        self.administration.admin_requests.iter().any(|admin_request| {
            self.administration.revokes_robot(admin_request, event.robot)
                && (event.saved_at > Some(admin_request.requested_at - CLUSTER_TIME_ERROR_NS)
                    || !self.administration.disasters.is_empty())
        })
    }

    /// Returns whether `robot` has left a history behind, whose end it never uploaded.
    pub fn has_abandoned_history(&self, robot: usize) -> bool {
        self.restored_robots.contains(&robot) || self.administration.replaced_robots.contains(&robot)
    }

    /// Returns whether retention may have deleted all of `event`.
    pub fn can_lack_header(&self, event: &TrueEvent) -> bool {
        self.can_lack_payload(event) && self.expiry.is_some_and(|expiry| expiry.event_type.is_none())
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
        events
            .filter(|event| !positions.insert((event.token.chain, event.token.sequence)))
            .map(|event| event.robot)
            .collect()
    }

    pub fn acknowledge(&mut self, chain: ChainId, range: &ChainRange, time: i64) {
        self.trace.update(&time.to_le_bytes());
        for (_, index) in self.positions.range((chain, range.sequences.first)..=(chain, range.sequences.last)) {
            self.events[*index].saved_at.get_or_insert(time);
        }
    }
}
