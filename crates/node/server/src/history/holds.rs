//! Determines what a hold keeps. It is evaluated anew for each pass, so it covers late uploads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_archive::{PlannedHold, RetentionPlan};
use cbb_cases::convert_hold;
use cbb_causality::{ClockPolicy, Window};
use cbb_control_state::{ControlState, HOLD_MARGIN_NS, HoldSelection, Robot};
use cbb_evidence::{Answer, CitationStatus, DecodedRobot, EventCitation, Reason, Selection};
use cbb_format::{ChainId, SequenceRange, SequenceSet};
use cbb_platform::WorkClass;
use cbb_query::{QueryError, QueryResult};

use super::losses::{iter_robot_losses, list_chain_losses};
use crate::Node;

/// A window whose query is too large is halved, down to this length.
const MIN_SLICE_NS: u64 = 100_000_000;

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
            // The entry at the sequence of a lost or contradicted target proves that status.
            let is_contradicted = |status| matches!(status, CitationStatus::LostTail | CitationStatus::Mismatch);
            for citation in
                event.citations().filter(|citation| citation.target.is_some() || is_contradicted(citation.status))
            {
                add_entries(citation.token.chain, citation.token.sequence, citation.token.sequence);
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

/// Answers a selection in slices of its window that fit in memory.
///
/// An area selects a robot for the whole window, so the robots that it selects in any slice are queried again by name.
pub(super) struct SlicedQuery<'a> {
    node: &'a Node,
    selection: Selection,
    slices: Vec<Selection>,
    /// The robots that the area has selected in a part of the window.
    selected_robots: BTreeSet<String>,
}

impl<'a> SlicedQuery<'a> {
    pub fn new(node: &'a Node, selection: Selection) -> Self {
        Self { node, slices: vec![selection.clone()], selection, selected_robots: BTreeSet::new() }
    }

    fn pop_slice(&mut self) -> Option<Selection> {
        self.slices.pop().or_else(|| {
            let robots = std::iter::from_fn(|| self.selected_robots.pop_first()).take(Selection::MAX_NAMES);
            let robots = Vec::from_iter(robots);
            (!robots.is_empty()).then(|| Selection { robots, zones: Vec::new(), near: None, ..self.selection.clone() })
        })
    }

    pub async fn run_next(&mut self) -> Result<Option<QueryResult>, String> {
        let queries = self.node.queries.with_scope(cbb_evidence::SiteScope::All).with_deferred_expiries();
        while let Some(slice) = self.pop_slice() {
            let Selection { from, to, .. } = slice;
            match queries.run_query_in_memory(slice.clone()).await {
                Err(QueryError::TooLarge { .. }) if from.abs_diff(to) > MIN_SLICE_NS => {
                    let middle = from.midpoint(to);
                    self.slices
                        .extend([Selection { to: middle, ..slice.clone() }, Selection { from: middle, ..slice }]);
                }
                result => {
                    let result = result.map_err(|error| error.to_string())?;
                    if slice != self.selection && (!slice.zones.is_empty() || slice.near.is_some()) {
                        self.selected_robots.extend(result.get_answer().get_summary().selected.iter().cloned());
                    }
                    return Ok(Some(result));
                }
            }
        }
        Ok(None)
    }

    /// Like [`Self::run_next`], but fails unless a quorum has served all that it holds.
    pub async fn run_next_confirmed(&mut self) -> Result<Option<QueryResult>, String> {
        match self.run_next().await? {
            Some(result) if !result.get_answer().get_header().is_fork_absence_confirmed => {
                Err("too few replicas answered".into())
            }
            result => Ok(result),
        }
    }
}

/// Returns the robots whose events the selection of `hold` can include.
pub(super) fn list_held_robots<'a>(state: &'a ControlState, hold: &HoldSelection) -> Vec<&'a Robot> {
    let (selection, robots) = (convert_hold(state, hold), state.robots.iter_site(hold.site).map(|robot| &**robot));
    let is_held = |robot: &&Robot| {
        robot.can_have_events_in(hold.site, hold.from, hold.to) && selection.accepts_robot(&robot.name)
    };
    robots.filter(is_held).collect()
}

/// Adds what the hold `name` of `hold` needs to `plan`, or fails if that is not certain.
pub(super) async fn protect_hold(
    node: &Node,
    state: &Arc<ControlState>,
    name: &str,
    hold: &HoldSelection,
    plan: &mut RetentionPlan,
) -> Result<(), String> {
    let selection = convert_hold(state, hold);
    // A bundle also has the seals of the robots that were elsewhere.
    let robots = list_held_robots(state, hold);
    let window = Window { from: hold.from.saturating_sub(HOLD_MARGIN_NS), to: hold.to.saturating_add(HOLD_MARGIN_NS) };
    let site = state.sites.get(hold.site).ok_or("its site is unknown")?;
    for robot in &robots {
        let policy = ClockPolicy::new(site.clock_error_bound_ns, robot.enrolled_at);
        plan.held_windows.entry(robot.id).or_default().push((window, policy));
    }
    let mut has_loss = has_bystander_loss(node, state, hold).await?;
    let (mut slices, mut earliest) = (SlicedQuery::new(node, selection), window.from);
    if !hold.zones.is_empty() || hold.near.is_some() {
        // A later fork or upload can select any of these robots, when it is too late to keep what they cite.
        slices.selected_robots.extend(robots.iter().map(|robot| robot.name.clone()));
    }
    while let Some(result) = slices.run_next_confirmed().await? {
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
            (list_held_entries(answer), required, start, has_lost_entries(answer, &state))
        };
        let (entries, required, start, is_incomplete) =
            node.platform.run_blocking(WorkClass::Background, inspect).await;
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
    let has_lost_entries = has_loss || list_chain_losses(&node.control.get_state()) != plan.losses;
    plan.holds.push(PlannedHold { name: name.to_owned(), earliest, has_lost_entries });
    if has_lost_entries {
        tracing::warn!(
            site = site.name,
            hold.to,
            "a hold has lost entries, so retention keeps all that precede its end"
        );
        plan.held_until = plan.held_until.max(Some(window.to));
    }
    Ok(())
}

/// Whether a robot that `hold` does not name has lost entries in its window. Their subjects can name a held robot.
async fn has_bystander_loss(node: &Node, state: &ControlState, hold: &HoldSelection) -> Result<bool, String> {
    let selection = convert_hold(state, hold);
    let is_bystander = |robot: &&Arc<Robot>| {
        !selection.accepts_robot(&robot.name)
            && robot.was_in_site(hold.site, hold.from, hold.to)
            && iter_robot_losses(state, robot.id).next().is_some()
    };
    let names = Vec::from_iter(state.robots.iter_site(hold.site).filter(is_bystander).map(|robot| robot.name.clone()));
    for robots in names.chunks(Selection::MAX_NAMES) {
        let (robots, types) = (robots.to_vec(), vec![cbb_format::system::ANCHOR.into()]);
        let selection = Selection { robots, types, ..Selection::new(&selection.site, hold.from, hold.to) };
        let mut slices = SlicedQuery::new(node, selection);
        while let Some(result) = slices.run_next_confirmed().await? {
            if has_lost_entries(result.get_answer(), state) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
