//! What an audit found.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::plan::RobotPlan;

/// Violations listed per check. Further ones are only counted.
const MAX_LISTED_PER_CHECK: u64 = 20;

/// The rule that a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// An acknowledged event is not in an answer that selects it, although its replicas answered.
    LostEvent,
    /// An answer has an event that no robot recorded, has one twice, or is a search and has one that does not match.
    UnknownEvent,
    /// An event's payload, type, zone or citations differ from what was recorded.
    ChangedEvent,
    /// An event's interval does not contain its true time.
    WrongTime,
    /// An event precedes one that happened before it, or an explanation contradicts the true order.
    WrongOrder,
    /// A citation has a status that contradicts the truth.
    WrongCitationStatus,
    /// A robot is called covered, or is not named, although events are missing.
    FalseCoverage,
    /// A robot is called incomplete although everything around the window was acknowledged.
    FalseIncompleteness,
    /// A robot is called elsewhere although it was in the area, and its record does not show otherwise.
    FalseElsewhere,
    /// A defect has no finding.
    MissedFinding,
    /// A finding has no defect.
    FalseFinding,
    /// A query failed, or its bundle did not verify.
    FailedQuery,
    /// A connected robot's events were never acknowledged, or deferred work never finished.
    Stalled,
    /// A node exited by itself or exceeded a limit of the scenario.
    NodeFailure,
    /// The audit could not read an acknowledged event, and so does not know whether the cluster has it.
    UnreadableEvent,
}

/// One broken rule.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    /// The rule.
    pub check: Check,
    /// The robot, the event, and the expected and actual values.
    pub message: String,
}

/// The outcome of any number of checks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditResult {
    /// The first violations of each check.
    pub violations: Vec<Violation>,
    /// The number of violations of each check.
    pub violation_counts: BTreeMap<Check, u64>,
    /// Acknowledged events that were returned and compared with the truth.
    pub audited_event_count: u64,
    /// Events in the audited answers.
    pub listed_event_count: u64,
    /// The verdicts of area selections, by what the robots report.
    pub area_counts: BTreeMap<LocationKind, AreaCounts>,
}

impl AuditResult {
    /// Counts a violation, and lists it unless `check` has reached its limit.
    pub fn add_violation(&mut self, check: Check, message: impl std::fmt::Display) {
        let count = self.violation_counts.entry(check).or_default();
        *count += 1;
        if *count <= MAX_LISTED_PER_CHECK {
            self.violations.push(Violation { check, message: message.to_string() });
        }
    }

    /// Adds everything in `other`.
    pub fn merge(&mut self, other: Self) {
        let mut unlisted_counts = other.violation_counts;
        for violation in other.violations {
            unlisted_counts.entry(violation.check).and_modify(|count| *count -= 1);
            self.add_violation(violation.check, violation.message);
        }
        for (check, count) in unlisted_counts {
            *self.violation_counts.entry(check).or_default() += count;
        }
        for (kind, counts) in other.area_counts {
            *self.area_counts.entry(kind).or_default() += counts;
        }
        self.listed_event_count += other.listed_event_count;
        self.audited_event_count += other.audited_event_count;
    }
}

/// What a robot's events say about its location.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LocationKind {
    /// Zones, and no poses.
    Zones,
    /// Poses, and no zones.
    Poses,
    /// Zones and poses.
    Both,
    /// Nothing.
    Neither,
}

impl LocationKind {
    /// Returns the kind that `robot` has at the start.
    pub fn new(robot: &RobotPlan) -> Self {
        let movement = &robot.profile.settings.movement;
        match (movement.reports_zone, movement.pose_share > 0.0) {
            (true, false) => Self::Zones,
            (false, true) => Self::Poses,
            (true, true) => Self::Both,
            (false, false) => Self::Neither,
        }
    }
}

/// Counts of the verdicts about robots, over all answers with an area.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AreaCounts {
    /// Robots that were selected or covered.
    pub robots: u64,
    /// Those that were selected.
    pub selected: u64,
    /// Those that were selected, and never in the area during the window.
    pub needless: u64,
    /// Those that were not selected, and in the area only between two reports that do not show it.
    pub unreported: u64,
}

impl std::ops::AddAssign for AreaCounts {
    fn add_assign(&mut self, other: Self) {
        self.robots += other.robots;
        self.selected += other.selected;
        self.needless += other.needless;
        self.unreported += other.unreported;
    }
}
