//! Resolves citations against the loaded entries of all robots.

use std::collections::BTreeMap;

use cbb_format::{ChainId, Token};
use serde::{Deserialize, Serialize};

use crate::chain::Branch;
use crate::{DecodedRobot, EventId, EvidenceError, Interval, Reason};

/// What is known of a citation's target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CitationStatus {
    /// Every field of the token matches an entry.
    Resolved,
    /// The target has not arrived.
    Pending,
    /// Retention has deleted the entry at that position.
    Expired,
    /// The cited robot lost the entry in a power cut, before it was durable.
    LostTail,
    /// The cited robot has another entry at that position.
    Mismatch,
    /// The target was not looked up, because the citing entry is not in the result or no quorum answered.
    Unchecked,
}

impl CitationStatus {
    /// Whether no loaded entry matches or contradicts the token.
    pub(crate) fn is_target_absent(self) -> bool {
        matches!(self, Self::Pending | Self::Expired)
    }

    /// Returns the name used in JSON output.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Resolved => "resolved",
            Self::Pending => "pending",
            Self::Expired => "expired",
            Self::LostTail => "lost_tail",
            Self::Mismatch => "mismatch",
            Self::Unchecked => "unchecked",
        }
    }
}

/// One citation of an event.
#[derive(Clone, Copy, Debug)]
pub struct EventCitation<'a> {
    /// The cited robot, if the evidence has a record of the cited chain.
    pub robot: Option<&'a str>,
    /// The token that the citing entry holds.
    pub token: &'a Token,
    /// What is known of the target.
    pub status: CitationStatus,
    /// The entry that matches the token, if it is loaded.
    pub target: Option<EventId>,
}

/// Bounds on the time from a cited entry to the entry that cites it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delay {
    /// The lower bound, which the citation itself keeps from being negative.
    pub min_ns: i64,
    /// The upper bound, if the two intervals give one.
    pub max_ns: Option<i64>,
}

impl Delay {
    /// Returns the delay between entries with these intervals, or `None` if they contradict the citation.
    pub fn new(cited: Interval, citing: Interval) -> Option<Self> {
        let subtract = |later: i64, earlier: i64| {
            let is_bounded = [later, earlier].iter().all(|time| ![i64::MIN, i64::MAX].contains(time));
            later.checked_sub(earlier).filter(|_| is_bounded)
        };
        let min_ns = subtract(citing.earliest, cited.latest).unwrap_or(0).max(0);
        let max_ns = subtract(citing.latest, cited.earliest);
        max_ns.is_none_or(|max_ns| max_ns >= min_ns).then_some(Self { min_ns, max_ns })
    }
}

/// Numbers the branches of all robots as tracks, and finds the robot of a chain.
#[derive(Clone, Debug, Default)]
pub(crate) struct TrackTable {
    /// For each track: the index of its robot, and of its branch in that robot.
    tracks: Vec<(u32, u32)>,
    /// For each robot: its first track.
    first_tracks: Vec<u32>,
    robots_by_chain: BTreeMap<ChainKey, u32>,
}

/// A chain id in a form that has the same order and compares without a call to `memcmp`.
type ChainKey = (u128, u128);

#[inline]
fn get_chain_key(chain: &ChainId) -> ChainKey {
    let halves = chain.0.as_chunks().0;
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

impl TrackTable {
    pub fn new(robots: &[DecodedRobot]) -> Result<Self, EvidenceError> {
        let mut table = Self::default();
        for (robot_index, robot) in (0..).zip(robots) {
            table.first_tracks.push(table.tracks.len() as u32);
            table.tracks.extend((0..robot.branches.len() as u32).map(|branch_index| (robot_index, branch_index)));
            for chain in &robot.record.chains {
                if table.robots_by_chain.insert(get_chain_key(&chain.id), robot_index).is_some() {
                    return Err(EvidenceError::Duplicate(format!("chain {}", chain.id)));
                }
            }
        }
        Ok(table)
    }

    pub fn get_track_count(&self) -> u32 {
        self.tracks.len() as u32
    }

    /// Returns the indexes of the robot and the branch of `track`.
    #[inline]
    pub fn get_indexes(&self, track: u32) -> (usize, usize) {
        let (robot_index, branch_index) = self.tracks[track as usize];
        (robot_index as usize, branch_index as usize)
    }

    #[inline]
    pub fn get_branch<'a>(&self, robots: &'a [DecodedRobot], track: u32) -> (&'a DecodedRobot, &'a Branch) {
        let (robot_index, branch_index) = self.get_indexes(track);
        (&robots[robot_index], &robots[robot_index].branches[branch_index])
    }

    pub fn get_track(&self, robot_index: usize, branch_index: usize) -> u32 {
        self.first_tracks[robot_index] + branch_index as u32
    }

    /// Returns the index of the robot that has `chain`.
    pub fn find_robot(&self, chain: &ChainId) -> Option<usize> {
        self.robots_by_chain.get(&get_chain_key(chain)).map(|&index| index as usize)
    }

    /// Looks up the target of `token`. A target that is not loaded is `Pending` or `Expired`.
    pub fn resolve<'a>(&self, robots: &'a [DecodedRobot], token: &'a Token) -> EventCitation<'a> {
        let Some(&robot_index) = self.robots_by_chain.get(&get_chain_key(&token.chain)) else {
            return EventCitation { robot: None, token, status: CitationStatus::Pending, target: None };
        };
        let robot = &robots[robot_index as usize];
        let target = robot.find_target(token).map(|position| EventId {
            track: self.get_track(robot_index as usize, position.branch),
            index: position.index as u32,
        });
        let status = if target.is_some() { CitationStatus::Resolved } else { classify_unresolved(robot, token) };
        EventCitation { robot: Some(&robot.record.name), token, status, target }
    }
}

/// Compares a token that matches no entry with the sealed entries of its chain.
fn classify_unresolved(robot: &DecodedRobot, token: &Token) -> CitationStatus {
    let mut status = CitationStatus::Pending;
    for branch in robot.list_sealed_branches(token.chain) {
        let next_boot = branch.entries.get(branch.entries.partition_point(|entry| entry.boot <= token.boot));
        match next_boot {
            // A later boot reused the sequence number. That is legitimate only for entries that
            // the token's own robot had not declared durable.
            Some(entry) if (token.durable_count..=token.sequence).contains(&entry.sequence) => {
                status = CitationStatus::LostTail;
                break;
            }
            _ if branch.search(token.sequence).is_some() => status = CitationStatus::Mismatch,
            _ => {}
        }
    }
    let has_defect = |reason, first| robot.record.has_defect(token.chain, reason, first..=token.sequence);
    // In a forked chain, the target can have been on a branch that has expired.
    let can_have_expired = status == CitationStatus::Pending || has_defect(Reason::Fork, 0);
    if can_have_expired && has_defect(Reason::Expired, token.sequence) { CitationStatus::Expired } else { status }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_contains_every_difference_that_the_intervals_allow() {
        for (citing, expected) in [
            (Interval::new(150, 170), Some((40, Some(70)))),
            (Interval::new(90, 120), Some((0, Some(20)))),
            (Interval::new(150, i64::MAX), Some((40, None))),
            (Interval::UNBOUNDED, Some((0, None))),
            (Interval::new(10, 20), None),
        ] {
            let delay = Delay::new(Interval::new(100, 110), citing);
            assert_eq!(delay.map(|delay| (delay.min_ns, delay.max_ns)), expected, "{citing:?}");
        }
    }
}
