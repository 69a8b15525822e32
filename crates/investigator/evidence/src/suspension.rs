//! Decides in which periods a robot is out of service, and so is neither covered nor incomplete.
//!
//! A suspension changes only how the open end of a chain is reported. It selects no event away, and every other rule
//! still takes that end for a missing span.

use cbb_causality::{EntryKind, Reason, Window};
use cbb_control_state::ServiceChange;
use cbb_format::StreamClass;
use serde::Serialize;

use crate::chain::Branch;
use crate::time_format::serialize_time;
use crate::{DecodedRobot, Incomplete, RobotRecord};

/// One span of the window in which the registry has a robot out of service, and no entry contradicts that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Suspension {
    /// The robot's name.
    pub robot: String,
    /// The start of the span.
    #[serde(serialize_with = "serialize_time")]
    pub from: i64,
    /// The end of the span.
    #[serde(serialize_with = "serialize_time")]
    pub to: i64,
    /// The user who suspended the robot.
    pub suspended_by: String,
    /// When that user did so.
    #[serde(serialize_with = "serialize_time")]
    pub suspended_at: i64,
}

impl RobotRecord {
    /// Iterates over the suspensions that are in force during `window`, each with its part of `window`.
    pub(crate) fn iter_suspensions(&self, window: Window) -> impl Iterator<Item = (&ServiceChange, Window)> {
        let ends = self.service_changes.iter().skip(1).map(|next| next.since.saturating_sub(1)).chain([i64::MAX]);
        let periods =
            self.service_changes.iter().zip(ends).map(move |(change, end)| {
                (change, Window { from: change.since.max(window.from), to: end.min(window.to) })
            });
        periods.filter(|(change, period)| change.is_suspended && period.from <= period.to)
    }
}

/// Returns the spans in which the robot is incomplete, and the other parts of its missing spans, in which it is suspended.
pub(crate) fn split_missing_spans(decoded: &DecodedRobot) -> (Vec<Incomplete>, Vec<Suspension>) {
    let missing = decoded.coverage.as_ref().map_or(&[][..], |coverage| &coverage.missing);
    let last_start = (!decoded.record.service_changes.is_empty()).then(|| bound_last_start(decoded)).flatten();
    let Some(last_start) = last_start else { return (missing.to_vec(), Vec::new()) };
    let (mut incomplete, mut suspensions) = (Vec::new(), Vec::new());
    for span in missing {
        let mut remainder_start = Some(span.from);
        let periods = decoded.record.iter_suspensions(Window { from: span.from, to: span.to });
        for (change, Window { from, to }) in
            periods.filter(|(change, _)| span.reason == Reason::NotSealed && last_start <= change.since)
        {
            let start = remainder_start.filter(|&start| start < from);
            incomplete.extend(start.map(|start| Incomplete { from: start, to: from - 1, ..span.clone() }));
            let (robot, suspended_by) = (span.robot.clone(), change.changed_by.clone());
            suspensions.push(Suspension { robot, from, to, suspended_by, suspended_at: change.since });
            remainder_start = (to < span.to).then(|| to + 1);
        }
        incomplete.extend(remainder_start.map(|from| Incomplete { from, ..span.clone() }));
    }
    incomplete.sort_by_key(|span| (span.from, span.reason));
    (incomplete, suspensions)
}

/// Returns a time after which the robot has started no boot and no chain, or `None` unless its record shows that it is
/// switched off. For example, a robot that has started again after its suspension is expected like any other.
fn bound_last_start(robot: &DecodedRobot) -> Option<i64> {
    if !robot.is_available || robot.presence.is_some() {
        return None;
    }
    let Some(chain) = robot.ordered_chains.last() else { return Some(i64::MIN) };
    let trunk = robot.list_sealed_branches(chain.id).next();
    let last_entry = trunk.and_then(|trunk| trunk.entries.last());
    // An empty trunk with any defect has had entries.
    let has_defect = robot.record.defects.iter().any(|defect| {
        defect.chain == chain.id && (trunk.is_none() || matches!(defect.reason, Reason::Fork | Reason::NotSealed))
    });
    let is_superseded = |branch: &Branch| match branch.chain == chain.id {
        true => {
            let ends = branch.entries.last().zip(last_entry);
            branch.class == StreamClass::Unsealed && ends.is_some_and(|(own, last)| own.sequence <= last.sequence)
        }
        false => branch.timeline.times.last().is_some_and(|time| time.interval.earliest <= chain.registered_at),
    };
    let mut other_branches =
        robot.branches.iter().filter(|branch| trunk.is_none_or(|trunk| !std::ptr::eq(*branch, trunk)));
    if has_defect || !other_branches.all(is_superseded) {
        return None;
    }
    // Boot 0 only creates the chain.
    let Some((trunk, last_entry)) = trunk.zip(last_entry.filter(|entry| entry.boot > 0)) else {
        return Some(chain.registered_at);
    };
    let boot_start_index = trunk.entries.iter().position(|entry| entry.boot == last_entry.boot)?;
    let boot_start = trunk.timeline.times[boot_start_index].interval.latest;
    (last_entry.kind == EntryKind::Shutdown).then_some(boot_start.max(chain.registered_at))
}
