//! What an audit found.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::area::{AreaCounts, LocationKind};

/// Violations listed per check. Further ones are only counted.
const MAX_LISTED_PER_CHECK: u64 = 20;

/// The rule that a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// An acknowledged event is not in an answer that selects it.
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
