//! The forms in which the API and a webhook present cases and triggers.

use std::sync::Arc;

use cbb_api::cases::{CaseCoverageInfo, CaseEventInfo, CaseInfo, MatchInfo, NoteInfo, SavedBundleInfo, TriggerInfo};
use cbb_api::query::SelectionRequest;
use cbb_api::window::format_time;
use cbb_control_state::{BundleStore, Case, CaseEvent, ControlState, HoldSelection, Trigger};
use cbb_evidence::{Circle, Selection, SiteScope};
use cbb_format::NANOSECONDS_PER_SECOND;

use crate::policy::is_bundle_saved;

/// Returns the query of `hold`.
pub fn convert_hold(state: &ControlState, hold: &HoldSelection) -> Selection {
    let site = state.sites.get(hold.site).map(|site| site.name.clone());
    Selection {
        zones: hold.zones.clone(),
        near: hold.near.map(|[x, y, radius]| Circle { x, y, radius }),
        robots: state.robots.expand_names(&hold.robots, &[hold.site]),
        types: hold.types.clone(),
        ..Selection::new(site.unwrap_or_default(), hold.from, hold.to)
    }
}

/// Returns the request that asks for the query of `hold`.
pub fn describe_selection(state: &ControlState, hold: &HoldSelection) -> SelectionRequest {
    let selection = convert_hold(state, hold);
    SelectionRequest {
        zones: selection.zones,
        near: hold.near.map(|[x, y, radius]| cbb_api::query::Circle { x, y, radius }),
        robots: selection.robots,
        types: selection.types,
        ..SelectionRequest::new(selection.site, selection.from, selection.to)
    }
}

fn describe_event(event: &CaseEvent) -> CaseEventInfo {
    CaseEventInfo { robot: event.robot.clone(), sequence: event.sequence, hash: event.hash.to_string() }
}

/// Describes `case` on a node that has `stores`. A brief description has one match, and neither notes nor pins.
pub fn describe_case(state: &ControlState, case: &Case, stores: &[BundleStore], is_brief: bool) -> CaseInfo {
    let selection = SelectionRequest { site: case.site.clone(), ..describe_selection(state, &case.selection) };
    let (match_limit, limit) = if is_brief { (1, 0) } else { (usize::MAX, usize::MAX) };
    let events = case.matches.iter().take(match_limit).map(|case_match| MatchInfo {
        event: describe_event(&case_match.event),
        time: format_time(case_match.time),
        time_uncertain: case_match.is_time_uncertain,
        held: (case.selection.from..=case.selection.to).contains(&case_match.time),
    });
    let notes = case.notes.iter().take(limit).map(|note| NoteInfo {
        author: note.author.clone(),
        time: format_time(note.time),
        text: note.text.clone(),
        event: note.event.as_ref().map(describe_event),
    });
    let trigger = case.trigger.as_ref().and_then(|trigger| state.triggers.find_by_id(trigger.id));
    let coverage = case.coverage.as_ref().filter(|coverage| coverage.selection_revision == case.selection_revision);
    CaseInfo {
        name: case.name.clone(),
        site: case.site.clone(),
        from: selection.from.clone(),
        to: selection.to.clone(),
        selection,
        trigger: case.trigger.as_ref().map(|trigger| trigger.name.clone()),
        overflow: case.trigger.as_ref().is_some_and(|trigger| trigger.is_overflow),
        events: events.collect(),
        match_count: case.matches.len() as u64 + case.unlisted_match_count,
        complete: coverage.is_some_and(|coverage| coverage.is_complete),
        bundle_saved: is_bundle_saved(case, stores),
        coverage: coverage.map(|coverage| CaseCoverageInfo {
            event_count: coverage.event_count,
            captured_payload_count: coverage.captured_payload_count,
            absent_payload_count: coverage.absent_payload_count,
            covered_count: coverage.covered_count,
            incomplete_count: coverage.incomplete_count,
            incomplete_robots: coverage.incomplete_robots.clone(),
            verifiable: coverage.is_verifiable,
        }),
        bundle: case.bundle.as_ref().map(|bundle| SavedBundleInfo {
            saved_at: format_time(bundle.saved_at),
            sha256: bundle.digest.to_string(),
            byte_count: bundle.byte_count,
            stores: bundle
                .copies
                .keys()
                .filter(|store| stores.contains(store))
                .map(|store| store.as_str().to_owned())
                .collect(),
        }),
        webhook_pending: case.is_open()
            && trigger.is_some_and(|trigger| trigger.rule.webhook.is_some())
            && case.notified_count < case.count_matches(),
        error: case.error.clone(),
        notes: notes.collect(),
        pins: case.pins.iter().take(limit).map(describe_event).collect(),
        owner: case.owner.clone(),
        opened_at: format_time(case.opened_at),
        closed_at: case.closed_at.map(format_time),
    }
}

/// Describes `trigger` to a caller who may read `scope`.
pub fn describe_trigger(state: &ControlState, trigger: &Trigger, scope: &SiteScope) -> TriggerInfo {
    let (rule, progress) = (&trigger.rule, &trigger.progress);
    let is_counted = |case: &&Arc<Case>| {
        case.is_open()
            && scope.contains(&case.site)
            && case.trigger.as_ref().is_some_and(|case_trigger| case_trigger.id == trigger.id)
    };
    let cases = || state.cases.iter().filter(is_counted);
    let overflow_cases = cases().filter(|case| case.trigger.as_ref().is_some_and(|trigger| trigger.is_overflow));
    let reads_all = state.sites.iter().all(|site| scope.contains(&site.name) || !trigger.reads_site(&site.name));
    TriggerInfo {
        name: trigger.name.clone(),
        types: rule.types.clone(),
        site: rule.site.clone(),
        fields: rule.fields.clone(),
        before_seconds: rule.before_ns as f64 / NANOSECONDS_PER_SECOND as f64,
        after_seconds: rule.after_ns as f64 / NANOSECONDS_PER_SECOND as f64,
        radius: rule.radius,
        webhook: rule.webhook.as_ref().map(|webhook| webhook.origin.clone()),
        owner: trigger.owner.clone(),
        created_at: format_time(trigger.created_at),
        read_until: format_time(progress.get_min_read_time()),
        open_case_count: cases().count() as u64,
        overflow_match_count: overflow_cases.map(|case| case.matches.len() as u64 + case.unlisted_match_count).sum(),
        match_count: reads_all.then_some(progress.match_count),
        gap_count: progress.gap_count,
        last_gap: progress.last_gap.clone().filter(|_| reads_all),
    }
}
