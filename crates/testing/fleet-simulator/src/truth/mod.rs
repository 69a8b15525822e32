//! The simulator's own record of what happened. The audit compares the cluster's answers with it.

pub mod event_log;
pub mod track;

use std::ops::RangeInclusive;

use cbb_format::{ChainId, FindingKind, SequenceRange, SequenceSet};
use event_log::{EventId, EventLog};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use track::{Track, find_overlapping};

use crate::plan::RobotPlan;
use crate::plan::profile::Profile;

/// Returns the range of `set` that contains `sequence`.
pub fn find_range(set: &SequenceSet, sequence: u64) -> Option<SequenceRange> {
    let ranges = set.get_ranges();
    ranges.get(ranges.partition_point(|range| range.last < sequence)).filter(|range| range.contains(sequence)).copied()
}

/// One boot of one chain.
#[derive(Clone, Serialize, Deserialize)]
pub struct BootTruth {
    /// The chain's id.
    pub chain: ChainId,
    /// The boot number in the entries.
    pub boot: u32,
    /// Sequence of the boot's first entry.
    pub first_sequence: u64,
    /// The events of this boot.
    pub events: EventLog,
    /// Sequences of this boot that the cluster has acknowledged.
    pub saved: SequenceSet,
}

impl BootTruth {
    /// Counts the events whose sequence is in `sequences`.
    pub fn count_events(&self, sequences: &SequenceSet) -> u64 {
        sequences.get_ranges().iter().map(|range| self.events.count_events(&(range.first..=range.last))).sum()
    }
}

/// A robot's stay in one zone, from the first event that it recorded there.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ZoneInterval {
    /// That event.
    pub first_event: EventId,
    /// Index of that event.
    pub first_event_index: u64,
    /// True time of that event.
    pub time_ns: i64,
    /// Index of the site.
    pub site_index: u32,
    /// Index of the zone in that site.
    pub zone_index: u32,
}

/// A finding that a robot's behaviour calls for.
#[derive(Clone, Serialize, Deserialize)]
pub struct ExpectedFinding {
    /// The finding's kind.
    pub kind: FindingKind,
    /// The finding is required once all these events are saved; it is only permitted if `None`.
    pub evidence: Option<Vec<EventId>>,
}

/// Everything that one robot did.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RobotTruth {
    /// Its boots, in order. Empty for a robot of another partition.
    pub boots: Vec<BootTruth>,
    /// Its zone intervals, in order.
    pub zone_intervals: Vec<ZoneInterval>,
    /// Its true path, and its poses.
    pub track: Track,
    /// From which event index each profile applies. A profile is named by the index of the action
    /// that set it, or `None` for the robot's first profile.
    pub profile_changes: Vec<(u64, Option<u32>)>,
    /// True times in which the robot may rightly be incomplete although its events are saved.
    pub disruptions: Vec<RangeInclusive<i64>>,
    /// The greatest width of its own estimate of the time, which is about the round trip of its slowest anchor.
    pub max_time_uncertainty_ns: i64,
    /// Findings that it deserves.
    pub expected_findings: Vec<ExpectedFinding>,
    /// Whether its clocks exceeded what estimated intervals assume, so that only proven ones hold.
    pub has_unreliable_time: bool,
    /// Whether it booted without a link and with a wall clock outside the site's error bound.
    pub has_wrong_wall_clock: bool,
    /// Total size of its payloads.
    pub payload_bytes: u64,
}

impl RobotTruth {
    /// Returns the profile with which the event `event_index` was generated.
    pub fn get_profile<'a>(&self, plan: &'a RobotPlan, event_index: u64) -> &'a Profile {
        let end = self.profile_changes.partition_point(|(first_index, _)| *first_index <= event_index);
        plan.get_profile(self.profile_changes[..end].last().and_then(|(_, action_index)| *action_index))
    }

    /// Returns the zone interval in which the event `event_index` was recorded.
    pub fn get_zone_interval(&self, event_index: u64) -> Option<&ZoneInterval> {
        self.zone_intervals
            [..self.zone_intervals.partition_point(|zone_interval| zone_interval.first_event_index <= event_index)]
            .last()
    }

    /// Returns the zone intervals that overlap `times_ns`.
    pub fn list_zone_intervals(&self, times_ns: &RangeInclusive<i64>) -> &[ZoneInterval] {
        &self.zone_intervals[find_overlapping(&self.zone_intervals, times_ns, |zone_interval| zone_interval.time_ns)]
    }

    /// Returns what the audit of findings needs, which is small.
    pub fn copy_without_events(&self) -> Self {
        let copy_boot =
            |boot: &BootTruth| BootTruth { events: EventLog::default(), saved: boot.saved.clone(), ..*boot };
        Self {
            boots: self.boots.iter().map(copy_boot).collect(),
            expected_findings: self.expected_findings.clone(),
            has_unreliable_time: self.has_unreliable_time,
            has_wrong_wall_clock: self.has_wrong_wall_clock,
            ..Self::default()
        }
    }

    /// Counts the acknowledged events.
    pub fn count_saved_events(&self) -> u64 {
        self.boots.iter().map(|boot| boot.count_events(&boot.saved)).sum()
    }

    /// Returns the true time up to which the first boot is acknowledged without a hole.
    pub fn get_saved_frontier_ns(&self) -> Option<i64> {
        let boot = self.boots.first()?;
        let first_sequence = boot.events.iter_from_sequence(0).next()?.sequence;
        Some(boot.events.find_last_event_up_to(find_range(&boot.saved, first_sequence)?.last)?.time_ns)
    }

    /// Returns whether a finding of `kind` about this robot is justified.
    pub fn expects_finding(&self, kind: FindingKind) -> bool {
        kind == FindingKind::ClockAnomaly && (self.has_unreliable_time || self.has_wrong_wall_clock)
            || self.expected_findings.iter().any(|expected| expected.kind == kind)
    }

    /// Returns whether the event `id` of this robot is acknowledged.
    pub fn is_saved(&self, id: &EventId) -> bool {
        self.boots.get(id.boot_index as usize).is_some_and(|boot| find_range(&boot.saved, id.sequence).is_some())
    }
}

/// The truth of every robot, indexed like the plan's robots.
pub struct FleetTruth(Vec<Mutex<RobotTruth>>);

impl FleetTruth {
    /// Creates empty records for `robot_count` robots.
    pub fn new(robot_count: usize) -> Self {
        Self((0..robot_count).map(|_| Mutex::default()).collect())
    }

    /// Locks one robot's record. The robot cannot record while the guard lives.
    pub fn lock_robot(&self, robot_index: usize) -> MutexGuard<'_, RobotTruth> {
        self.0[robot_index].lock()
    }

    /// Returns whether every robot has a record here, which is not so in one partition of several.
    pub fn is_complete(&self) -> bool {
        self.0.iter().all(|robot| !robot.lock().boots.is_empty())
    }
}
