//! The tokens that robots have broadcast, from which other robots draw their citations.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};

use cbb_format::Token;
use parking_lot::{Mutex, RwLock};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::plan::Plan;
use crate::scenario::settings::{CitationTarget, TargetKind};
use crate::truth::event_log::EventId;

/// Shortest time between two broadcasts of a robot.
pub const BROADCAST_INTERVAL_NS: i64 = 50_000_000;
/// Latest broadcasts kept per robot. They must span one slice of history generation.
pub const RECENT_BROADCAST_COUNT: usize = 44;
/// Older broadcasts kept per robot, spread evenly over its lifetime.
const OLD_BROADCAST_COUNT: usize = 256;
/// Time that a message needs from one robot to another.
const MESSAGE_DELAY_NS: i64 = 1_000_000;
/// Random robots tried before a kind of target counts as unavailable.
const TARGET_ATTEMPT_COUNT: usize = 6;

/// A zone of a site, by indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// Index of the site in the plan.
    pub site_index: usize,
    /// Index of the zone in that site.
    pub zone_index: usize,
}

/// A token that a robot has sent to others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Broadcast {
    /// The event that the token names.
    pub id: EventId,
    /// True time of that event.
    pub time_ns: i64,
    /// Where it was recorded.
    pub location: Location,
    /// The token.
    pub token: Token,
}

#[derive(Default)]
struct Broadcasts {
    recent: VecDeque<Broadcast>,
    old: Vec<Broadcast>,
    old_interval_ns: i64,
}

#[derive(Default)]
struct Sender {
    broadcasts: Mutex<Broadcasts>,
    is_offline: AtomicBool,
}

/// Every robot's broadcasts, and which robots are in each zone.
pub struct TokenBoard {
    senders: Vec<Sender>,
    /// Robot indexes by site and zone.
    occupants: Vec<Vec<RwLock<Vec<usize>>>>,
}

impl TokenBoard {
    /// Creates an empty board for the robots and zones of `plan`.
    pub fn new(plan: &Plan) -> Self {
        Self {
            senders: plan.robots.iter().map(|_| Sender::default()).collect(),
            occupants: plan
                .sites
                .iter()
                .map(|site| site.layout.zones.iter().map(|_| RwLock::default()).collect())
                .collect(),
        }
    }

    fn get_occupants(&self, location: Location) -> &RwLock<Vec<usize>> {
        &self.occupants[location.site_index][location.zone_index]
    }

    /// Adds a robot's newest broadcast, and moves the robot to its location.
    pub fn add_broadcast(&self, broadcast: Broadcast) {
        let robot_index = broadcast.id.robot_index as usize;
        let mut broadcasts = self.senders[robot_index].broadcasts.lock();
        if broadcasts.recent.back().is_some_and(|previous| previous.id == broadcast.id) {
            return;
        }
        let previous_location = broadcasts.recent.back().map(|previous| previous.location);
        if broadcasts.recent.len() == RECENT_BROADCAST_COUNT {
            broadcasts.recent.pop_front();
        }
        broadcasts.recent.push_back(broadcast);
        if broadcasts
            .old
            .last()
            .is_none_or(|last| broadcast.time_ns - last.time_ns > broadcasts.old_interval_ns.max(1_000_000_000))
        {
            broadcasts.old.push(broadcast);
            if broadcasts.old.len() == OLD_BROADCAST_COUNT {
                broadcasts.old = broadcasts.old.iter().copied().step_by(2).collect();
                broadcasts.old_interval_ns =
                    (broadcast.time_ns - broadcasts.old[0].time_ns) / broadcasts.old.len() as i64;
            }
        }
        drop(broadcasts);
        if previous_location != Some(broadcast.location) {
            if let Some(location) = previous_location {
                self.get_occupants(location).write().retain(|&index| index != robot_index);
            }
            self.get_occupants(broadcast.location).write().push(robot_index);
        }
    }

    /// Records whether a robot's link is down.
    pub fn set_offline(&self, robot_index: usize, is_offline: bool) {
        self.senders[robot_index].is_offline.store(is_offline, Ordering::Relaxed);
    }

    /// Returns whether a robot's link is down.
    pub fn is_offline(&self, robot_index: usize) -> bool {
        self.senders[robot_index].is_offline.load(Ordering::Relaxed)
    }

    /// Returns a robot's latest broadcast that can have arrived by the true time `time_ns`.
    pub fn find_broadcast(&self, robot_index: usize, time_ns: i64) -> Option<Broadcast> {
        let sent_by_ns = time_ns - MESSAGE_DELAY_NS;
        let broadcasts = self.senders[robot_index].broadcasts.lock();
        let find_old = || broadcasts.old[..broadcasts.old.partition_point(|old| old.time_ns <= sent_by_ns)].last();
        broadcasts.recent.iter().rev().find(|recent| recent.time_ns <= sent_by_ns).or_else(find_old).copied()
    }

    /// Draws the broadcast that the robot `citing_index` at `location` cites at `time_ns`. If no
    /// robot of the requested kind has one, a nearby robot and then any robot of the site is cited,
    /// so that the share of citing events holds.
    pub fn choose_broadcast(
        &self,
        plan: &Plan,
        target: &CitationTarget,
        (citing_index, location): (usize, Location),
        time_ns: i64,
        rng: &mut SmallRng,
    ) -> Option<Broadcast> {
        let site = &plan.sites[location.site_index];
        let choose_in_site =
            |rng: &mut SmallRng| (!site.robot_indexes.is_empty()).then(|| rng.random_range(site.robot_indexes.clone()));
        for kind in [Some(target.kind), Some(TargetKind::Nearby), None] {
            for _ in 0..TARGET_ATTEMPT_COUNT {
                let robot_index = match kind {
                    Some(TargetKind::Nearby) => self.get_occupants(location).read().choose(rng).copied(),
                    Some(TargetKind::Controller) => site.controller_indexes.choose(rng).copied(),
                    Some(TargetKind::Group) => {
                        let members = &plan.groups[target.group.as_deref()?];
                        let [start, end] = [site.robot_indexes.start, site.robot_indexes.end]
                            .map(|bound| members.partition_point(|&index| index < bound));
                        members[start..end].choose(rng).or_else(|| members.choose(rng)).copied()
                    }
                    Some(TargetKind::OtherSite) => {
                        Some(rng.random_range(0..plan.robots.len())).filter(|index| !site.robot_indexes.contains(index))
                    }
                    Some(TargetKind::Offline) => choose_in_site(rng).filter(|&index| self.is_offline(index)),
                    Some(TargetKind::Nonexistent) | None => choose_in_site(rng),
                };
                let age_s = target.age_s.as_ref().filter(|_| kind == Some(target.kind));
                let age_ns = age_s.map_or(0, |age_s| age_s.sample_seconds_as_ns(rng).max(0));
                let other_index = robot_index.filter(|&index| index != citing_index);
                if let Some(broadcast) = other_index.and_then(|index| self.find_broadcast(index, time_ns - age_ns)) {
                    return Some(broadcast);
                }
            }
        }
        None
    }
}
