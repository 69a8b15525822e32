//! Assigns a match again once anchors date it.
//!
//! A robot that has started offline uploads its oldest backlog first, and its first anchor is at the other end of that
//! backlog. So the stream delivers such a match with only the robot's clock, which can be wrong by any amount.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cbb_control_state::{Case, CaseEvent};
use cbb_format::Hash;
use tokio::time::Instant;

use super::Components;
use super::match_lookup::{locate_match, read_match};
use super::trigger_reader::commit_cases;
use crate::policy::BatchPlanner;

/// The pause between two lookups of one trigger.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(500);
/// The interval between the lookups of one match doubles up to this. Some boots never get an anchor.
const MAX_MATCH_INTERVAL: Duration = Duration::from_secs(60);

/// Returns whether `event` of `case` needs no further lookup.
async fn redate_match(components: &Components, id: u64, case: &Case, event: &CaseEvent) -> Result<bool, String> {
    let Some(trigger) = components.control.get_state().triggers.find_by_id(id).cloned() else { return Ok(true) };
    let queries = components.open_queries(&trigger.scope, &format!("trigger {}", trigger.name));
    let event = read_match(&queries, &case.site, event).await.map_err(|error| error.to_string())?;
    let estimate = event.estimate_time();
    if !event.is_anchored() {
        return Ok(false);
    }
    // A very late event stays uncertain.
    if estimate.is_uncertain && (case.selection.from..=case.selection.to).contains(&estimate.time) {
        return Ok(true);
    }
    let state = components.control.get_state();
    let planner = BatchPlanner::new(&state, &trigger, &BTreeSet::new(), components.get_time());
    let event = locate_match(&queries, &planner, event).await.map_err(|error| error.to_string())?;

    // The lookups can have taken longer than the interval at which the trigger's reader commits.
    let state = components.control.get_state();
    let has_match = |case: &&std::sync::Arc<Case>| {
        case.is_open() && case.matches.iter().any(|other_match| other_match.event == event.event)
    };
    let Some((trigger, case)) = state.triggers.find_by_id(id).zip(state.cases.get(&case.name).filter(has_match)) else {
        return Ok(true);
    };
    let commands =
        BatchPlanner::new(&state, trigger, &BTreeSet::new(), components.get_time()).redate_match(case, event);
    commit_cases(components, trigger, commands, trigger.progress.clone()).await.map(|()| true)
}

/// Looks up the uncertain matches of the open cases of the trigger `id`, until that is deleted.
pub(super) async fn redate_matches(components: &Components, id: u64) {
    // The time of each match's next lookup with the interval before it, or `None` after the last lookup.
    let mut schedule = BTreeMap::<Hash, Option<(Instant, Duration)>>::new();
    loop {
        tokio::time::sleep(LOOKUP_INTERVAL).await;
        let (state, now) = (components.control.get_state(), Instant::now());
        if state.triggers.find_by_id(id).is_none() {
            return;
        }
        let cases = state.cases.iter().filter(|case| {
            case.is_open() && case.trigger.as_ref().is_some_and(|trigger| trigger.id == id && !trigger.is_overflow)
        });
        let (previous_schedule, mut due_matches) = (std::mem::take(&mut schedule), Vec::new());
        for case in cases {
            for event in case
                .matches
                .iter()
                .filter(|other_match| other_match.is_time_uncertain)
                .map(|other_match| &other_match.event)
            {
                let lookup = previous_schedule.get(&event.hash).copied().unwrap_or(Some((now, LOOKUP_INTERVAL)));
                schedule.insert(event.hash, lookup);
                due_matches.extend(lookup.filter(|(time, _)| *time <= now).map(|lookup| (lookup, case, event)));
            }
        }
        let Some(((_, interval), case, event)) = due_matches.into_iter().min_by_key(|(lookup, ..)| *lookup) else {
            continue;
        };
        let result = redate_match(components, id, case, event).await;
        if let Err(error) = &result {
            tracing::debug!(case = case.name, error, "cannot date a match");
        }
        let interval = (2 * interval).min(MAX_MATCH_INTERVAL);
        schedule.insert(event.hash, (result != Ok(true)).then(|| (Instant::now() + interval, interval)));
    }
}
