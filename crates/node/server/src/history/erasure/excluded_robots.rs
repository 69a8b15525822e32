//! Keeps an earlier evaluation's result for a robot whose locations can have been destroyed since.
//!
//! A query selects each robot that its record does not show outside the area, so a deletion or a loss can add one.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_control_state::{ControlState, Erasure, Robot};
use cbb_expiry::{ErasedRanges, ExpiryChange};
use cbb_format::FindingKind;

use super::saved_ranges::SavedRanges;
use crate::history::losses::iter_robot_losses;

fn iter_erased_ranges<'a>(
    state: &'a ControlState,
    id: u64,
    robot: &'a Robot,
) -> impl Iterator<Item = &'a ErasedRanges> {
    let ranges = robot.chains.iter().flat_map(|chain| state.expiry_set.get_chain(&chain.id).get_erased_ranges());
    ranges.filter(move |ranges| ranges.erasure_id == id)
}

fn has_selection_marker(state: &ControlState, id: u64, robot: &Robot) -> bool {
    iter_erased_ranges(state, id, robot).any(ErasedRanges::is_selection_marker)
}

fn has_destroyed_entries(state: &ControlState, robot: &Robot) -> bool {
    iter_robot_losses(state, robot.id).next().is_some()
        || robot.chains.iter().any(|chain| !state.expiry_set.get_chain(&chain.id).list_deleted_sequences().is_empty())
}

/// Returns those of `robots` that the area of `erasure` has not selected so far, that have uploaded nothing undecided
/// since, and whose records have destroyed entries. `saved` has an element for each robot.
pub(super) fn list_excluded_robots(
    state: &ControlState,
    erasure: &Erasure,
    robots: &[&Arc<Robot>],
    saved: &[SavedRanges],
) -> BTreeSet<String> {
    let (id, selection) = (erasure.id, &erasure.selection);
    let has_markers = robots.iter().any(|robot| has_selection_marker(state, id, robot));
    // An import brings the markers of the other history, and not its evaluation.
    let evaluated_at = state.erasures.get_evaluation(id).map(|evaluation| evaluation.started_at);
    let evaluated_at = evaluated_at.or(has_markers.then_some(erasure.created_at));
    let has_area = !selection.zones.is_empty() || selection.near.is_some();
    let Some(evaluated_at) = evaluated_at.filter(|_| has_area) else { return BTreeSet::new() };
    let was_selected = |robot: &Robot| match has_markers {
        true => has_selection_marker(state, id, robot),
        // Release 0.4.1 wrote no markers.
        false => iter_erased_ranges(state, id, robot).next().is_some(),
    };
    let has_changed = |robot: &Robot, saved: &SavedRanges| {
        let mut findings = state.findings.iter_robot(robot.id).map(|record| &record.finding);
        saved.has_pending_entry(state, id)
            || robot.site_history.iter().any(|stay| (evaluated_at..=selection.to).contains(&stay.since))
            || findings.any(|finding| finding.kind == FindingKind::Fork && finding.reported_at >= evaluated_at)
    };
    let is_excluded = |(robot, saved): &(&&Arc<Robot>, &SavedRanges)| {
        has_destroyed_entries(state, robot) && !was_selected(robot) && !has_changed(robot, saved)
    };
    robots.iter().zip(saved).filter(is_excluded).map(|(robot, _)| robot.name.clone()).collect()
}

/// Returns the change which records that the area of the erasure `id` selects the robot `name`, unless `state` has it.
pub(super) fn create_selection_change(state: &ControlState, id: u64, name: &str) -> Option<ExpiryChange> {
    let robot = state.robots.get_by_name(name).filter(|robot| !has_selection_marker(state, id, robot))?;
    Some(ExpiryChange::Erase { chain: robot.chains.last()?.id, ranges: ErasedRanges::create_selection_marker(id) })
}
