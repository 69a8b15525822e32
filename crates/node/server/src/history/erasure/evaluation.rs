//! Decides what an erasure selects now, and commits that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_archive::RetentionPlan;
use cbb_cases::convert_hold;
use cbb_control_state::{
    CaseCommand, Command, ControlState, Erasure, ErasureEvaluation, RetentionCommand, Robot, create_expiry_commands,
};
use cbb_evidence::{AnswerSummary, Reason, Selection, SiteScope};
use cbb_expiry::{ExpiryChange, PendingErasure, TypeSelection};
use cbb_format::{EntryDelay, NameHash, RobotId, SequenceRange, SequenceSet, TimeInterval};
use cbb_platform::WorkClass;

use super::certainty::Certainty;
use super::excluded_robots::{create_selection_change, list_excluded_robots};
use super::hold_releases::run_until_release;
use super::saved_ranges::{SavedRanges, list_saved_ranges};
use super::selected_events::{EvaluatedHold, SelectedEvents};
use crate::Node;
use crate::history::holds::protect_hold;
use crate::history::losses::list_chain_losses;
use crate::history::pause::may_delete_unattended;
use crate::history::sliced_query::{SlicedQuery, UNUSED_TYPE};
use crate::node_state::history::WaitCause;
use crate::operations::lineage::check_deletion;

/// A new hold or case fails a commit. This many evaluations are tried.
const MAX_ATTEMPTS: usize = 5;

/// The result of one evaluation.
pub(super) struct Decision {
    /// The confirmed state whose holds were subtracted.
    pub state: Arc<ControlState>,
    pub events: SelectedEvents,
    pub evaluation: ErasureEvaluation,
    pub unrecorded_types: Vec<String>,
    /// What the expiry set of `state` lacks.
    changes: Vec<ExpiryChange>,
}

impl Decision {
    /// Whether the evaluation has erased further payloads.
    pub fn has_new_payloads(&self) -> bool {
        self.changes
            .iter()
            .any(|change| matches!(change, ExpiryChange::Erase { ranges, .. } if !ranges.is_selection_marker()))
    }

    /// Iterates over the holds that keep selected events, and that can keep fewer once their wait has ended.
    pub fn iter_waits(&self) -> impl Iterator<Item = (&String, &WaitCause)> {
        let holds = self.events.holds.iter().filter(|hold| hold.event_count > 0);
        holds.filter_map(|hold| Some((&hold.name, hold.wait_cause.as_ref()?)))
    }
}

/// Returns the time in which the events of `erasure` were recorded.
pub(super) fn get_recording_window(erasure: &Erasure) -> TimeInterval {
    let latest = erasure.selection.to.saturating_add(EntryDelay::MAX.to_nanoseconds());
    TimeInterval { earliest: erasure.selection.from, latest }
}

async fn evaluate_holds(node: &Node, state: &Arc<ControlState>) -> Vec<EvaluatedHold> {
    let (mut holds, states) = (Vec::new(), node.control.subscribe());
    for hold in Vec::from_iter(state.iter_holds().filter(|hold| hold.released_at.is_none())) {
        let mut plan = RetentionPlan { losses: list_chain_losses(state), ..RetentionPlan::default() };
        let evaluation = protect_hold(node, state, &hold.name, &hold.selection, &mut plan);
        let Some(wait_cause) = run_until_release(&states, &hold.name, evaluation).await else { continue };
        let (name, site) = (hold.name.clone(), hold.selection.site);
        holds.push(EvaluatedHold { name, site, plan, wait_cause, event_count: 0, is_near: false });
    }
    holds
}

/// Returns the robots of `summary` that can have further events in its window.
fn list_incomplete_robots(summary: &AnswerSummary) -> Result<impl Iterator<Item = String>, String> {
    if let Some(span) = summary.incomplete.iter().find(|span| span.reason == Reason::ReplicasUnavailable) {
        return Err(format!("the events of robot {:?} cannot be read now", span.robot));
    }
    let spans = summary.incomplete.iter().filter(|span| span.reason != Reason::Expired);
    // A suspended robot can have recorded offline, and it can be resumed before the window ends.
    Ok(spans.map(|span| span.robot.clone()).chain(summary.suspensions.iter().map(|span| span.robot.clone())))
}

/// Returns the robots of the whole site of `selection` that can have further events in its window.
async fn query_site_coverage(node: &Node, selection: &Selection) -> Result<BTreeSet<String>, String> {
    let site = Selection::new(&selection.site, selection.from, selection.to);
    let mut slices = SlicedQuery::new(node, Selection { types: vec![UNUSED_TYPE.to_owned()], ..site });
    let mut incomplete_robots = BTreeSet::new();
    while let Some(result) = slices.run_next_confirmed().await? {
        incomplete_robots.extend(list_incomplete_robots(result.get_answer().get_summary())?);
    }
    Ok(incomplete_robots)
}

/// Adds the results of `selection` to `events`. Returns those of its robots that can have further ones.
async fn select_events(
    node: &Node,
    state: &Arc<ControlState>,
    selection: &Selection,
    events: &mut SelectedEvents,
) -> Result<BTreeSet<String>, String> {
    let (mut slices, mut incomplete_robots) = (SlicedQuery::new(node, selection.clone()), BTreeSet::new());
    while let Some(result) = slices.run_next_confirmed().await? {
        let (summary, slice) = (result.get_answer().get_summary(), &result.get_answer().get_header().selection);
        incomplete_robots.extend(list_incomplete_robots(summary)?);
        // If an area is divided by time, its robots are queried again by name.
        let has_results = summary.event_count > 0 && (!slice.has_area() || slice.window() == selection.window());
        if has_results && events.holds.is_empty() {
            events.holds = evaluate_holds(node, state).await;
        }
        let (mut moved_events, state) = (std::mem::take(events), state.clone());
        let add_answer = move || {
            moved_events.certainty.add_locations(result.get_answer());
            if has_results {
                moved_events.add_answer(result.get_answer(), &state);
            }
            moved_events
        };
        *events = node.platform.run_blocking(WorkClass::Background, add_answer).await;
    }
    Ok(incomplete_robots)
}

/// What the queries of one evaluation have found.
struct QueryResults {
    events: SelectedEvents,
    /// The robots that can have further events in the window.
    incomplete_robots: BTreeSet<String>,
    backlog_robots: BTreeSet<String>,
}

/// Queries `selection`, whose events are among those of `robots`.
async fn query_erasure(
    node: &Node,
    state: &Arc<ControlState>,
    erasure: &Erasure,
    selection: &Selection,
    robots: &[&Arc<Robot>],
    is_unattended: bool,
) -> Result<QueryResults, String> {
    let windows = Vec::from_iter(robots.iter().map(|robot| (robot.id, get_recording_window(erasure))));
    let list_backlog_robots = |saved: &[SavedRanges]| {
        let robots = robots.iter().zip(saved).filter(|(_, saved)| saved.has_backlog);
        BTreeSet::from_iter(robots.map(|(robot, _)| robot.name.clone()))
    };
    let saved = list_saved_ranges(node, state, windows.clone()).await?;
    // The coverage is read first, so that the later query has all events of a robot that it calls complete.
    let mut incomplete_robots = match erasure.selection.robots.is_empty() {
        true => BTreeSet::new(),
        false => query_site_coverage(node, selection).await?,
    };
    let mut backlog_robots = list_backlog_robots(&saved);
    // An operator's command erases what its dry run and its query list.
    let list_excluded = || match is_unattended {
        true => list_excluded_robots(&node.control.get_state(), erasure, robots, &saved),
        false => BTreeSet::new(),
    };
    loop {
        let excluded_robots = list_excluded();
        let mut events = SelectedEvents {
            erasure_id: erasure.id,
            types: Arc::new(TypeSelection::from_names(&selection.types)),
            saved: BTreeMap::from_iter(saved.iter().flat_map(|ranges| ranges.chains.clone())),
            certainty: Certainty::new(selection.window(), backlog_robots.clone(), excluded_robots.clone()),
            ..SelectedEvents::default()
        };
        incomplete_robots.extend(select_events(node, state, selection, &mut events).await?);
        // A robot that has reconnected meanwhile can have shown the query a hole.
        let known_count = backlog_robots.len();
        if !events.changes.is_empty() {
            backlog_robots.extend(list_backlog_robots(&list_saved_ranges(node, state, windows.clone()).await?));
        }
        // A replica can destroy a location before this node knows the expiry or the loss.
        if is_unattended && selection.has_area() {
            node.control.confirm_version_across_election().await.map_err(|error| error.to_string())?;
        }
        if backlog_robots.len() == known_count && list_excluded().is_subset(&excluded_robots) {
            return Ok(QueryResults { events, incomplete_robots, backlog_robots });
        }
    }
}

/// Evaluates `erasure` for `robots`, or for all of its robots. It changes nothing.
pub(super) async fn decide_erasure(
    node: &Node,
    erasure: &Erasure,
    robots: Option<&BTreeSet<RobotId>>,
    is_unattended: bool,
) -> Result<Decision, String> {
    let started_at = node.replica.get_time_interval().ok_or("no two nodes agree on the time")?.earliest;
    node.control.confirm_version_across_election().await.map_err(|error| error.to_string())?;
    check_deletion(node, false).await?;
    let (state, window) = (node.control.get_state(), get_recording_window(erasure));
    let mut selection = convert_hold(&state, &erasure.selection);
    let named_robots = selection.robots.clone();
    let mut evaluated_robots = state.list_erasure_robots(&erasure.selection);
    let robots_checksum = state.compute_erasure_checksum(&erasure.selection);
    // With names or an area, one robot's selection decides on the events of others that name it as a subject.
    let robots =
        robots.filter(|ids| named_robots.is_empty() && !selection.has_area() && ids.len() <= Selection::MAX_NAMES);
    let previous =
        state.erasures.get_evaluation(erasure.id).filter(|previous| previous.robots_checksum == robots_checksum);
    let mut evaluation = ErasureEvaluation { started_at, robots_checksum, ..ErasureEvaluation::default() };
    let mut updated_robots = Vec::from_iter(state.robots.iter_site(erasure.selection.site));
    if let Some((ids, previous)) = robots.zip(previous) {
        evaluation = ErasureEvaluation { started_at, ..ErasureEvaluation::clone(previous) };
        evaluated_robots.retain(|robot| ids.contains(&robot.id));
        updated_robots.retain(|robot| ids.contains(&robot.id));
        selection.robots = ids.iter().filter_map(|id| Some(state.robots.get(*id)?.name.clone())).collect();
    }
    let queries = node.queries.with_scope(SiteScope::Sites([selection.site.clone()].into()));
    let unrecorded_types =
        queries.list_unrecorded_types(selection.types.clone()).await.map_err(|error| error.to_string())?;
    let QueryResults { mut events, incomplete_robots, backlog_robots } =
        query_erasure(node, &state, erasure, &selection, &evaluated_robots, is_unattended).await?;
    evaluation.holds.extend(events.holds.iter().filter(|hold| hold.event_count > 0).map(|hold| hold.name.clone()));

    // A held result is not pending, so only the marker of its robot lets a later evaluation select it.
    let selected_robots = events.certainty.iter_area_robots(events.held_count > 0);
    let mut changes =
        Vec::from_iter(selected_robots.filter_map(|name| create_selection_change(&state, erasure.id, name)));
    changes.append(&mut events.changes);
    let clock_error_bound_ns = state.sites.get(erasure.selection.site).map_or(0, |site| site.clock_error_bound_ns);
    let evaluated_ids = BTreeSet::from_iter(evaluated_robots.iter().map(|robot| robot.id));
    // A robot that has left the site before the window is updated too, which removes what was pending.
    for robot in updated_robots {
        // A query does not expect a retired robot, but its uploads are still accepted.
        let is_retired = robot.retired_at.is_some_and(|time| time <= window.latest);
        let is_incomplete =
            evaluated_ids.contains(&robot.id) && (is_retired || incomplete_robots.contains(&robot.name));
        let subjects = named_robots.iter().filter(|_| !named_robots.contains(&robot.name));
        let subjects = Vec::from_iter(subjects.map(|name| NameHash::new(name)));
        // Its backlog can decide on the events of others.
        let mut is_pending = !events.undecided.is_empty() && backlog_robots.contains(&robot.name);
        for chain in robot.chains.iter().map(|chain| chain.id) {
            let all = SequenceSet::from_iter(is_incomplete.then_some(SequenceRange::ALL));
            let mut sequences = all.subtract(events.saved.get(&chain).unwrap_or(&SequenceSet::default()));
            events
                .undecided
                .get(&chain)
                .iter()
                .flat_map(|set| set.get_ranges())
                .for_each(|range| sequences.insert(*range));
            is_pending |= !sequences.is_empty();
            // Nor does a query expect the old directory of a robot that has a later chain.
            if evaluated_ids.contains(&robot.id) && robot.chains.last().is_some_and(|last| last.id != chain) {
                let saved = events.saved.get(&chain).cloned().unwrap_or_default();
                let unsaved = SequenceSet::from_iter([SequenceRange::ALL]).subtract(&saved);
                unsaved.get_ranges().iter().for_each(|range| sequences.insert(*range));
            }
            let (erasure_id, types, subjects, enrolled_at) =
                (erasure.id, events.types.clone(), subjects.clone(), robot.enrolled_at);
            let pending =
                PendingErasure { erasure_id, types, subjects, sequences, window, enrolled_at, clock_error_bound_ns };
            changes.push(ExpiryChange::SetPendingErasure { chain, pending });
        }
        evaluation.pending_robots.remove(&robot.id);
        evaluation.pending_robots.extend(is_pending.then_some(robot.id));
    }
    let mut set = state.expiry_set.clone();
    changes.retain(|change| set.apply_change(change.clone()));
    Ok(Decision { state, events, evaluation, unrecorded_types, changes })
}

/// The erasure is in the first command and its evaluation in the last, so the leader continues an interrupted commit.
async fn commit_decision(
    node: &Node,
    erasure: &Erasure,
    decision: &Decision,
    is_unattended: bool,
) -> Result<(), cbb_consensus::ControlError> {
    let Decision { state, evaluation, changes, .. } = decision;
    let commands = create_expiry_commands(Some(state.retention.get_policy_version(&state.holds)), changes);
    let case_check = Command::Case(CaseCommand::CheckHoldVersion(state.cases.get_hold_version()));
    let mut batches = Vec::from_iter(commands.into_iter().map(|command| vec![case_check.clone(), command]));
    batches.resize(batches.len().max(1), Vec::new());
    if state.erasures.get_evaluation(erasure.id).is_none() {
        batches[0].push(Command::Retention(RetentionCommand::CreateErasure(Box::new(erasure.clone()))));
    }
    // An operator's command purges by itself, and reports a failure.
    for batch in batches.iter_mut().filter(|_| is_unattended && decision.has_new_payloads()) {
        batch.push(Command::Retention(RetentionCommand::RequestPurge(erasure.id)));
    }
    let command = RetentionCommand::SetErasureEvaluation { id: erasure.id, evaluation: evaluation.clone() };
    batches.last_mut().expect("there is a batch").push(Command::Retention(command));
    for batch in batches {
        node.control.propose(Command::Atomic(batch)).await?;
    }
    Ok(())
}

/// Fails unless the cluster may delete without an operator's command, as for scheduled retention.
async fn check_unattended_erasure(node: &Node) -> Result<(), String> {
    check_deletion(node, true).await?;
    let cause = "deletions are paused after a restore or a rollback; check the holds, and repeat `cbb erase`";
    may_delete_unattended(node).await?.then_some(()).ok_or_else(|| cause.to_owned())
}

/// As [`decide_erasure`], and commits the result. `is_unattended` means that no operator has asked for this evaluation.
pub(super) async fn decide_and_commit(
    node: &Node,
    erasure: &Erasure,
    robots: Option<&BTreeSet<RobotId>>,
    is_unattended: bool,
) -> Result<Decision, String> {
    let mut attempt_count = 1;
    loop {
        let decision = decide_erasure(node, erasure, robots, is_unattended).await?;
        if is_unattended && decision.has_new_payloads() {
            check_unattended_erasure(node).await?;
        }
        match commit_decision(node, erasure, &decision, is_unattended).await {
            Err(cbb_consensus::ControlError::Refused(_)) if attempt_count < MAX_ATTEMPTS => attempt_count += 1,
            result => return result.map(|()| decision).map_err(|error| error.to_string()),
        }
    }
}
