//! Determines what a hold keeps. It is evaluated anew for each pass, so it covers late uploads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_archive::{PlannedHold, RetentionPlan};
use cbb_cases::convert_hold;
use cbb_causality::{ClockPolicy, Window};
use cbb_control_state::{ControlState, HOLD_MARGIN_NS, HoldSelection, Robot, SalvagedEnd};
use cbb_evidence::{Answer, CitationStatus, DecodedRobot, EventCitation, Incomplete, Reason, Selection};
use cbb_format::{ChainId, FindingKind, SequenceRange, SequenceSet};
use cbb_platform::WorkClass;

use super::losses::{iter_robot_losses, list_chain_losses};
use super::sliced_query::SlicedQuery;
use crate::Node;
use crate::node_state::history::{HoldWait, WaitCause};

/// Returns the entries that `answer` lists or has in its window, and all that those cite, loaded or not.
fn list_held_entries(answer: &Answer) -> BTreeMap<ChainId, SequenceSet> {
    let header = answer.get_header();
    let mut entries = BTreeMap::<ChainId, Vec<SequenceRange>>::new();
    let mut add_entries = |chain, first, last| entries.entry(chain).or_default().push(SequenceRange::new(first, last));
    for event in answer.loaded_events() {
        let (chain, sequence) = (event.chain(), event.sequence());
        if event.interval().overlaps(header.selection.window()) {
            // Its neighbours prove coverage.
            add_entries(chain, sequence.saturating_sub(1), sequence + 1);
            // An unchecked target can exist, and the entry at the sequence of a lost or contradicted one proves that status.
            let tokens = event.citations().map(|citation| citation.token);
            for token in tokens.filter(|token| SequenceRange::ALL.contains(token.sequence)) {
                add_entries(token.chain, token.sequence, token.sequence);
            }
        } else if event.is_listed() {
            add_entries(chain, sequence, sequence);
        }
    }
    for (chain, sequences) in header.omitted_targets.iter() {
        sequences.iter().for_each(|&sequence| add_entries(*chain, sequence, sequence));
    }
    entries.into_iter().map(|(chain, ranges)| (chain, ranges.into())).collect()
}

/// Whether the window of `answer` lacks entries that the recorder has lost, or cites such an entry.
fn has_lost_entries(answer: &Answer, state: &ControlState) -> bool {
    let losses = list_chain_losses(state);
    let has_loss =
        |name| state.robots.get_by_name(name).is_some_and(|robot| iter_robot_losses(state, robot.id).next().is_some());
    // The span of a lost branch has the reason `fork`.
    let mut spans = answer.get_summary().incomplete.iter();
    let is_lost = |citation: EventCitation<'_>| {
        !matches!(citation.status, CitationStatus::Resolved | CitationStatus::Expired)
            && losses.get(&citation.token.chain).is_some_and(|set| set.contains(citation.token.sequence))
    };
    let window = answer.get_header().selection.window();
    let events = answer.loaded_events().filter(|event| event.is_listed() && event.interval().overlaps(window));
    !losses.is_empty()
        && (spans.any(|span| matches!(span.reason, Reason::RecorderLoss | Reason::Fork) && has_loss(&span.robot))
            || events.flat_map(|event| event.citations()).any(is_lost))
}

/// Whether the window of `answer` can lack entries that another history has deleted. An older disk can still have them.
fn has_foreign_deletion(answer: &Answer, state: &ControlState) -> bool {
    let mut spans = answer.get_summary().incomplete.iter();
    spans.any(|span| {
        let mut chains = state.robots.get_by_name(&span.robot).into_iter().flat_map(|robot| &robot.chains);
        matches!(span.reason, Reason::Expired | Reason::NotSealed | Reason::BacklogPending | Reason::RecorderLoss)
            && chains.any(|chain| {
                let set = state.select_read_expiries(chain.id);
                let deletions = set.get_chain(&chain.id).get_foreign_deletions();
                !deletions.sequences.is_empty() && span.from < deletions.received_before
            })
    })
}

/// Whether a salvage after the unsealed `span` has shown that `robot` recorded nothing more in it.
fn is_salvaged(answer: &Answer, state: &ControlState, robot: &Robot, span: &Incomplete) -> bool {
    let is_forked = |chain| {
        let mut findings = state.findings.iter_robot(robot.id).map(|record| &record.finding);
        findings.any(|finding| finding.kind == FindingKind::Fork && finding.chain == Some(chain))
    };
    // Only the spool that was in use when the span began counts. After a fork, that spool continues with a new chain.
    let index = robot.chains.iter().rposition(|chain| chain.registered_at <= span.from).unwrap_or(0);
    let has_successor = robot.chains.get(index).is_some_and(|chain| is_forked(chain.id));
    robot.chains.iter().skip(index).take(1 + usize::from(has_successor)).any(|chain| {
        // A spool that ends before a saved entry is an old copy.
        let is_outdated = |end: &SalvagedEnd| {
            answer.loaded_events().any(|event| event.chain() == chain.id && event.sequence() > end.last_sequence)
        };
        state.salvaged_ends.get(&chain.id).is_some_and(|end| end.time >= span.to && !is_outdated(end))
    })
}

/// Whether the `fork` `span` of `robot` stands in for `not_sealed`, because nothing of that robot follows it.
fn is_open_fork(answer: &Answer, robot: &Robot, span: &Incomplete) -> bool {
    span.to >= answer.get_header().selection.to
        && robot.chains.iter().all(|chain| chain.registered_at <= span.to)
        && !answer.loaded_events().any(|event| event.robot() == robot.name && event.interval().earliest > span.to)
}

/// Returns the robots that can still upload entries of the window of `answer`, or fails if it lacks saved entries.
fn list_pending_robots(answer: &Answer, state: &ControlState) -> Result<BTreeSet<String>, String> {
    let mut robots = BTreeSet::new();
    for span in &answer.get_summary().incomplete {
        let is_pending = |robot: &Robot| match span.reason {
            Reason::BacklogPending => true,
            Reason::NotSealed => !is_salvaged(answer, state, robot, span),
            Reason::Fork => is_open_fork(answer, robot, span) && !is_salvaged(answer, state, robot, span),
            _ => false,
        };
        if span.reason == Reason::ReplicasUnavailable {
            return Err(format!("the events of robot {:?} cannot be read", span.robot));
        }
        let robot = state.robots.get_by_name(&span.robot).filter(|robot| robot.retired_at.is_none());
        robots.extend(robot.filter(|robot| is_pending(robot)).map(|robot| robot.name.clone()));
    }
    Ok(robots)
}

/// Returns the robots whose events the selection of `hold` can include.
pub(super) fn list_held_robots<'a>(state: &'a ControlState, hold: &HoldSelection) -> Vec<&'a Robot> {
    let (selection, robots) = (convert_hold(state, hold), state.robots.iter_site(hold.site).map(|robot| &**robot));
    let is_held = |robot: &&Robot| {
        robot.can_have_events_in(hold.site, hold.from, hold.to) && selection.accepts_robot(&robot.name)
    };
    robots.filter(is_held).collect()
}

/// Adds what the hold `name` of `hold` needs to `plan`. If that is not certain, it adds every entry that can precede the
/// window's end, and returns the cause, unless that is only a loss.
pub(super) async fn protect_hold(
    node: &Node,
    state: &Arc<ControlState>,
    name: &str,
    hold: &HoldSelection,
    plan: &mut RetentionPlan,
) -> Option<WaitCause> {
    let window = add_margins(hold);
    let (earliest, has_loss, cause) = match evaluate_hold(node, state, hold, window, plan).await {
        Ok(Evaluation { earliest, has_loss, pending_robots, .. }) => {
            (earliest, has_loss, (!pending_robots.is_empty()).then_some(WaitCause::PendingRobots(pending_robots)))
        }
        Err(error) => {
            // The answer also depends on later entries, such as the next pose.
            for chain in state.robots.iter_site(hold.site).flat_map(|robot| &robot.chains) {
                plan.kept_headers.entry(chain.id).or_default().insert(SequenceRange::ALL);
            }
            (window.from, false, Some(WaitCause::FailedEvaluation(error)))
        }
    };
    let loss = has_loss.then(|| "entries of its window are lost and can cite any of them".to_owned());
    let unknown_cause = cause.as_ref().map(WaitCause::to_string).or(loss);
    if unknown_cause.is_some() {
        plan.held_until = plan.held_until.max(Some(window.to));
    }
    plan.holds.push(PlannedHold { name: name.to_owned(), earliest, unknown_cause });
    node.history.hold_waits.set_wait(name, cause.clone().map(|cause| HoldWait { selection: hold.clone(), cause }));
    cause
}

/// Like [`protect_hold`], but adds only what `hold` is known to need, and fails with the evaluation. If the window
/// lacks entries, it sets [`RetentionPlan::held_until`] of `waiting_plan`. Returns whether a robot can still upload some.
pub(super) async fn protect_known_entries(
    node: &Node,
    state: &Arc<ControlState>,
    hold: &HoldSelection,
    plan: &mut RetentionPlan,
    waiting_plan: &mut RetentionPlan,
) -> Result<bool, String> {
    let window = add_margins(hold);
    let evaluation = evaluate_hold(node, state, hold, window, plan).await?;
    let has_pending_robot = !evaluation.pending_robots.is_empty();
    if has_pending_robot || evaluation.has_loss || evaluation.has_foreign_deletion {
        waiting_plan.held_until = waiting_plan.held_until.max(Some(window.to));
    }
    Ok(has_pending_robot)
}

fn add_margins(hold: &HoldSelection) -> Window {
    Window { from: hold.from.saturating_sub(HOLD_MARGIN_NS), to: hold.to.saturating_add(HOLD_MARGIN_NS) }
}

/// What the queries of a hold have shown, beside the entries that it needs.
struct Evaluation {
    /// As [`PlannedHold::earliest`].
    earliest: i64,
    /// Whether the window lacks or cites entries that the recorder has lost.
    has_loss: bool,
    /// As [`has_foreign_deletion`].
    has_foreign_deletion: bool,
    /// As [`list_pending_robots`].
    pending_robots: BTreeSet<String>,
}

/// Adds `window`, which is that of `hold` with its margins, and the entries of the present answer of `hold` to `plan`.
async fn evaluate_hold(
    node: &Node,
    state: &Arc<ControlState>,
    hold: &HoldSelection,
    window: Window,
    plan: &mut RetentionPlan,
) -> Result<Evaluation, String> {
    // A bundle also has the seals of the robots that were elsewhere.
    let robots = list_held_robots(state, hold);
    let site = state.sites.get(hold.site).ok_or("its site is unknown")?;
    for robot in &robots {
        let policy = ClockPolicy::new(site.clock_error_bound_ns, robot.enrolled_at);
        plan.held_windows.entry(robot.id).or_default().push((window, policy));
    }
    let (mut has_loss, mut has_deletion, mut pending_robots) = evaluate_unselected_robots(node, state, hold).await?;
    let (mut slices, mut earliest) = (SlicedQuery::new(node, convert_hold(state, hold)), window.from);
    if !hold.zones.is_empty() || hold.near.is_some() {
        // A later fork or upload can select any of these robots, when it is too late to keep what they cite.
        slices.selected_robots.extend(robots.iter().map(|robot| robot.name.clone()));
    }
    let mut undated_robots = BTreeSet::new();
    while let Some(result) = slices.run_next_confirmed().await? {
        // Only a query that names one robot loads all entries of its boots without an anchor.
        for span in &result.get_answer().get_summary().incomplete {
            if span.reason == Reason::TimeUnknown && undated_robots.insert(span.robot.clone()) {
                slices.add_robot_slice(span.robot.clone());
            }
        }
        has_deletion |= has_foreign_deletion(result.get_answer(), state);
        let state = state.clone();
        let inspect = move || {
            let answer = result.get_answer();
            let required =
                Vec::from_iter(answer.get_robots().iter().flat_map(DecodedRobot::get_required_entries).copied());
            let start = answer
                .iter_by_chain()
                .filter(|event| !event.is_retained())
                .map(|event| event.interval().earliest)
                .min();
            let pending_robots = list_pending_robots(answer, &state);
            (list_held_entries(answer), required, start, has_lost_entries(answer, &state), pending_robots)
        };
        let (entries, required, start, is_incomplete, slice_robots) =
            node.platform.run_blocking(WorkClass::Background, inspect).await;
        pending_robots.extend(slice_robots?);
        has_loss |= is_incomplete;
        earliest = start.map_or(earliest, |start| start.min(earliest));
        for (chain, sequences) in entries {
            let held = plan.held_sequences.entry(chain).or_default();
            sequences.get_ranges().iter().for_each(|range| held.insert(*range));
        }
        // A later query requests the same entries, to date, locate and cover the window.
        required
            .into_iter()
            .for_each(|(chain, sequences)| plan.kept_headers.entry(chain).or_default().insert(sequences));
    }
    // A replica can drop an extent before this node knows the finding.
    node.control.confirm_version_across_election().await.map_err(|error| error.to_string())?;
    has_loss |= list_chain_losses(&node.control.get_state()) != plan.losses;
    Ok(Evaluation { earliest, has_loss, has_foreign_deletion: has_deletion, pending_robots })
}

/// Returns whether the robots that `hold` does not name have lost entries in its window, whether another history has
/// deleted some, and those of them that can still upload some. The subjects of such entries can name a held robot.
async fn evaluate_unselected_robots(
    node: &Node,
    state: &ControlState,
    hold: &HoldSelection,
) -> Result<(bool, bool, BTreeSet<String>), String> {
    let selection = convert_hold(state, hold);
    let is_unselected =
        |robot: &&Arc<Robot>| !selection.accepts_robot(&robot.name) && robot.was_in_site(hold.site, hold.from, hold.to);
    let names = Vec::from_iter(state.robots.iter_site(hold.site).filter(is_unselected).map(|robot| robot.name.clone()));
    let (mut has_loss, mut has_deletion, mut pending_robots) = (false, false, BTreeSet::new());
    for robots in names.chunks(Selection::MAX_NAMES) {
        let (robots, types) = (robots.to_vec(), vec![cbb_format::system::ANCHOR.into()]);
        let selection = Selection { robots, types, ..Selection::new(&selection.site, hold.from, hold.to) };
        let mut slices = SlicedQuery::new(node, selection);
        while let Some(result) = slices.run_next_confirmed().await? {
            has_loss |= has_lost_entries(result.get_answer(), state);
            has_deletion |= has_foreign_deletion(result.get_answer(), state);
            pending_robots.extend(list_pending_robots(result.get_answer(), state)?);
        }
    }
    Ok((has_loss, has_deletion, pending_robots))
}
