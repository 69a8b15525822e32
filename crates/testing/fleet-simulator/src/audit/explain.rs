//! Checks the ancestors of an event, and the relation of two.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use cbb_api::query::{AncestorsResponse, EventRow, FoldRow, RelationResponse};

use super::json::{ParseError, audit_rows, parse_time_ns};
use super::selection::get_clock_tolerance_ns;
use super::violation::{AuditResult, Check};
use crate::audit::context::AuditContext;
use crate::truth::BootTruth;
use crate::truth::event_log::{CitationTruth, EventId, EventTruth};

/// An explanation examines at least this much time before its event.
const EXAMINED_SPAN_NS: i64 = 10_000_000_000;

fn get_position<'a>(context: AuditContext<'a>, id: EventId) -> (&'a str, u64) {
    (&context.plan.robots[id.robot_index as usize].name, id.sequence)
}

fn get_row_position(row: &EventRow) -> (&str, u64) {
    (&row.robot, row.sequence)
}

/// Returns the last event of the boot of `id` whose sequence is at most that of `id`.
fn find_event(context: AuditContext, id: EventId) -> Option<EventTruth> {
    let robot = context.truth.lock_robot(id.robot_index as usize);
    robot.boots.get(id.boot_index as usize)?.events.find_last_event_up_to(id.sequence)
}

fn iter_genuine_targets(event: EventTruth) -> impl Iterator<Item = EventId> {
    event.citations.into_iter().filter_map(|citation| match citation {
        CitationTruth::Genuine(target) => Some(target),
        CitationTruth::Forged(_) | CitationTruth::Nonexistent => None,
    })
}

/// Returns the index of the last of `rows` from which neither a chain nor a citation leads to a later one.
fn find_unlinked_row(rows: &[EventRow]) -> Option<usize> {
    let mut reached: HashMap<&str, u64> = HashMap::from_iter(rows.last().map(get_row_position));
    rows.iter().rposition(|row| {
        let is_linked = reached.get(row.robot.as_str()).is_some_and(|&sequence| row.sequence <= sequence);
        // A forged citation names a row too, but orders nothing.
        for citation in row.citations.iter().filter(|citation| ["resolved", "unchecked"].contains(&&*citation.status)) {
            let sequence = reached.entry(citation.robot.as_deref().unwrap_or_default()).or_default();
            *sequence = citation.sequence.max(*sequence);
        }
        !is_linked
    })
}

/// Compares the at most `limit` listed ancestors of the acknowledged event `id` with the truth.
pub fn audit_ancestors(
    context: AuditContext,
    id: EventId,
    limit: usize,
    response: &AncestorsResponse,
) -> Result<AuditResult, ParseError> {
    let (rows, position) = (&response.events, get_position(context, id));
    let mut result = audit_rows(context, rows)?.1;
    let mut report = |check, message: String| {
        result.add_violation(check, format_args!("the ancestors of {position:?}: {message}"));
    };
    if rows.last().map(get_row_position) != Some(position) {
        report(Check::LostEvent, "the last row is not that event".into());
    } else if let Some(index) = find_unlinked_row(rows) {
        report(Check::WrongOrder, format!("{:?} leads to no later row", get_row_position(&rows[index])));
    }
    let event_count = rows.len() + response.folded.iter().map(|fold| fold.count as usize).sum::<usize>();
    if response.truncated && event_count <= limit {
        report(Check::LostEvent, format!("{event_count} listed and folded events are truncated, with limit={limit}"));
    }
    let since_ns = find_event(context, id).map_or(i64::MAX, |event| event.time_ns - EXAMINED_SPAN_NS);
    let since_ns = since_ns.saturating_add(get_clock_tolerance_ns(context.plan));
    let is_searched = response.search_complete && !response.folded.is_empty();
    let ancestors = if is_searched { list_saved_ancestors(context, id, since_ns) } else { Vec::new() };
    for fold in &response.folded {
        let expected = bound_fold_count(context, fold, rows, &ancestors)?;
        if !expected.contains(&fold.count) {
            let check = if fold.count < *expected.start() { Check::LostEvent } else { Check::UnknownEvent };
            report(check, format!("{fold:?} has the wrong count, expected={expected:?}"));
        }
    }
    // The limit applies to the previous event, but not to the cited ones.
    let previous = find_event(context, EventId { sequence: id.sequence.saturating_sub(1), ..id })
        .filter(|previous| context.saved.find_range(&id).is_some_and(|range| range.contains(previous.sequence)))
        .filter(|_| response.search_complete && !response.truncated)
        .map(|previous| EventId { sequence: previous.sequence, ..id });
    for cause in find_event(context, id).into_iter().flat_map(iter_genuine_targets).chain(previous) {
        let cause_position = get_position(context, cause);
        if context.saved.find_range(&cause).is_some()
            && (response.search_complete || !context.plan.scenario.run.allow_unavailable)
            && !rows.iter().any(|row| get_row_position(row) == cause_position)
        {
            report(Check::LostEvent, format!("its cause {cause_position:?} is missing"));
        }
    }
    Ok(result)
}

/// Returns the least and the greatest count that `fold` can have beside the listed `rows`. It must
/// count all of `ancestors`, and can count what its robot recorded from its start to its last event.
fn bound_fold_count(
    context: AuditContext,
    fold: &FoldRow,
    rows: &[EventRow],
    ancestors: &[(EventId, EventTruth)],
) -> Result<RangeInclusive<u64>, ParseError> {
    let Some(&robot_index) = context.plan.robot_indexes.get(&fold.robot) else {
        return Ok(0..=0);
    };
    let last_sequence: u64 = fold.last_event.rsplit([':', '@']).nth(1).ok_or("last_event has no sequence")?.parse()?;
    let (robot, content_seed) = (context.truth.lock_robot(robot_index), context.plan.get_content_seed(robot_index));
    let is_foldable = |event: &EventTruth| {
        let profile = robot.get_profile(&context.plan.robots[robot_index], event.event_index);
        profile.get_event_type(content_seed, event.event_index).name == fold.event_type
            && !rows.iter().any(|row| get_row_position(row) == (&fold.robot, event.sequence))
    };
    let required = ancestors.iter().filter(|(id, event)| id.robot_index as usize == robot_index && is_foldable(event));
    let (min_count, earliest_ns) = if robot.has_unreliable_time {
        (0, i64::MIN)
    } else {
        (required.count(), parse_time_ns(&fold.earliest)?.saturating_sub(get_clock_tolerance_ns(context.plan)))
    };
    let count_events = |boot: &BootTruth| {
        let events = boot.events.iter_times(earliest_ns..=i64::MAX);
        events.take_while(|event| event.sequence <= last_sequence).filter(is_foldable).count()
    };
    Ok(min_count as u64..=robot.boots.iter().map(count_events).sum::<usize>() as u64)
}

/// Returns `descendant`, and the events from `from_ns` on from which acknowledged entries of the site's robots lead to it.
fn list_saved_ancestors(context: AuditContext, descendant: EventId, from_ns: i64) -> Vec<(EventId, EventTruth)> {
    let (mut stack, mut visited_ends, mut ancestors) = (vec![descendant], HashMap::new(), Vec::new());
    while let Some(id) = stack.pop() {
        let Some(range) = context.saved.find_range(&id) else {
            continue;
        };
        let robot = context.truth.lock_robot(id.robot_index as usize);
        let events = &robot.boots[id.boot_index as usize].events;
        let visited_end = visited_ends.entry((id.robot_index, id.boot_index, range.first)).or_insert_with(|| {
            events.iter_times(from_ns..=i64::MAX).next().map_or(u64::MAX, |event| event.sequence.max(range.first))
        });
        if *visited_end <= id.sequence {
            for event in events.iter_from_sequence(*visited_end).take_while(|event| event.sequence <= id.sequence) {
                stack.extend(iter_genuine_targets(event.clone()));
                ancestors.push((EventId { sequence: event.sequence, ..id }, event));
            }
            *visited_end = id.sequence + 1;
        }
    }
    ancestors
}

fn has_saved_path(context: AuditContext, ancestor: EventId, from_ns: i64, descendant: EventId) -> bool {
    list_saved_ancestors(context, descendant, from_ns).iter().any(|(id, _)| *id == ancestor)
}

/// Compares the stated relation of two acknowledged events with the truth.
pub fn audit_relation(
    context: AuditContext,
    ids: [EventId; 2],
    response: &RelationResponse,
) -> Result<AuditResult, ParseError> {
    let mut result = audit_rows(context, &response.path)?.1;
    let relation = response.relation.as_str();
    let [earlier, later] = if ["happened_after", "later_by_time"].contains(&relation) { [ids[1], ids[0]] } else { ids };
    let [earlier_ns, later_ns] = [earlier, later].map(|id| find_event(context, id).map_or(0, |event| event.time_ns));
    let is_time_reliable = ids.iter().all(|id| !context.truth.lock_robot(id.robot_index as usize).has_unreliable_time);
    let fault = if relation.starts_with("happened_") {
        let ends = [response.path.first(), response.path.last()].map(|row| row.map(get_row_position));
        let is_path = ends == [earlier, later].map(|id| Some(get_position(context, id)))
            && find_unlinked_row(&response.path).is_none();
        (!is_path).then_some("its path does not lead from one to the other")
    } else if relation != "unknown" && is_time_reliable && earlier_ns > later_ns + get_clock_tolerance_ns(context.plan)
    {
        Some("their true times contradict that")
    } else {
        let has_path =
            || has_saved_path(context, earlier, earlier_ns, later) || has_saved_path(context, later, later_ns, earlier);
        (response.search_complete && has_path()).then_some("acknowledged entries lead from one to the other")
    };
    if let Some(fault) = fault {
        let positions = ids.map(|id| get_position(context, id));
        result
            .add_violation(Check::WrongOrder, format_args!("the relation of {positions:?} is {relation}, but {fault}"));
    }
    Ok(result)
}
