//! What the cluster's status says about triggers and cases.

use std::sync::Arc;

use cbb_api::window::format_time;
use cbb_control_state::{Case, ControlState, Trigger};
use cbb_evidence::SiteScope;
use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_warning::format_names;

/// A cursor or a webhook that is this far behind is a problem.
const MAX_DELAY_NS: i64 = 60 * NANOSECONDS_PER_SECOND;

fn describe_stall(state: &ControlState, trigger: &Trigger, scope: &SiteScope, time: i64) -> Option<String> {
    let is_visible = |site: &str| scope.contains(site) && trigger.reads_site(site);
    let delays = trigger.progress.delayed_shards.iter().filter(|(shard, _)| {
        state
            .shards
            .get(**shard)
            .and_then(|shard| state.sites.get(shard.site))
            .is_none_or(|site| is_visible(&site.name))
    });
    let read_until = delays.map(|(_, time)| *time).fold(trigger.progress.read_until, i64::min);
    (read_until < time - MAX_DELAY_NS && state.sites.iter().any(|site| is_visible(&site.name))).then(|| {
        let (name, read_until) = (&trigger.name, format_time(read_until));
        format!("trigger {name} is stalled: it has not read all events since {read_until}, and retention waits for it")
    })
}

/// Returns the problems of the triggers and cases in `scope` at `time`.
pub fn list_problems(state: &ControlState, scope: &SiteScope, time: i64) -> Vec<String> {
    let cases = Vec::from_iter(state.cases.iter().filter(|case| scope.contains(&case.site)));
    let list_names = |cases: &[&Arc<Case>]| format_names(&Vec::from_iter(cases.iter().map(|case| &case.name)));
    let mut problems = Vec::new();
    for trigger in state.triggers.iter() {
        problems.extend(describe_stall(state, trigger, scope, time));
        let is_own = |case: &&Arc<Case>| {
            case.is_open() && case.trigger.as_ref().is_some_and(|case_trigger| case_trigger.id == trigger.id)
        };
        let own_cases = || cases.iter().copied().filter(is_own);
        let overflow =
            Vec::from_iter(own_cases().filter(|case| case.trigger.as_ref().is_some_and(|trigger| trigger.is_overflow)));
        if !overflow.is_empty() {
            let match_count: u64 =
                overflow.iter().map(|case| case.matches.len() as u64 + case.unlisted_match_count).sum();
            problems.push(format!(
                "trigger {} has exceeded its quota of cases: {match_count} matches have joined {}; close cases or narrow the trigger",
                trigger.name,
                list_names(&overflow)
            ));
        }
        let unsent =
            Vec::from_iter(own_cases().filter(|case| case.notified_count == 0 && case.opened_at < time - MAX_DELAY_NS));
        if let Some(webhook) = trigger.rule.webhook.as_ref().filter(|_| !unsent.is_empty()) {
            let cause =
                if state.triggers.allows_webhook(webhook) { "has not accepted" } else { "is not allowed to get" };
            problems.push(format!("the webhook of trigger {} {cause} {}", trigger.name, list_names(&unsent)));
        }
    }
    let failed = Vec::from_iter(cases.iter().copied().filter(|case| case.error.is_some()));
    if let Some(error) = failed.first().and_then(|case| case.error.as_ref()) {
        problems.push(format!("the bundle of {} is not up to date: {error}", list_names(&failed)));
    }
    problems
}
