//! Finds what the order of recording hides from an explanation: lost ancestors, and ancestors that can be later.

use std::collections::BTreeSet;

use cbb_evidence::{Answer, Event, Incomplete, Reason, Selection};
use cbb_format::{EntryDelay, system};
use cbb_warning::{Warning, WarningKind};
use futures::{StreamExt, TryStreamExt};

use crate::QueryError;
use crate::evaluation::session::QuerySession;
use crate::explain::ancestors::Ancestry;

const MAX_CONCURRENT_EVALUATIONS: usize = 8;

/// Whether `span` is a declared loss that has begun by the time of `entry`.
fn reaches_entry(span: &Incomplete, entry: &Event<'_>) -> bool {
    let time = entry.entry_interval().earliest;
    span.reason == Reason::Overflow && span.robot == entry.robot() && (span.from..=span.to).contains(&time)
}

/// Returns the warning about the robots that have lost events among the ancestors. A later entry can declare such a loss,
/// which only `spans` show.
pub(crate) fn describe_lost_ancestors(ancestry: &Ancestry<'_>, spans: &[Incomplete]) -> Option<Warning> {
    let heads = ancestry.heads.values().filter(|head| spans.iter().any(|span| reaches_entry(span, head)));
    let robots = BTreeSet::from_iter(heads.map(Event::robot).chain(ancestry.lossy_robots.iter().copied()));
    let label = "Causes may be missing, because these robots have lost events in the examined time";
    Warning::from_names(WarningKind::RobotsIncomplete, label, &Vec::from_iter(robots))
}

/// Whether `entry`, which follows `ancestor` in one chain, can have happened before it.
fn is_order_doubtful(entry: &Event<'_>, ancestor: &Event<'_>) -> bool {
    // One source's events are in their own order, unless it has stated another. Each delay is rounded up.
    let rounding_ns = 2 * EntryDelay::from_nanoseconds(1).to_nanoseconds();
    let is_stated_earlier = || entry.interval().earliest.saturating_add(rounding_ns) < ancestor.interval().earliest;
    entry.chain() == ancestor.chain()
        && ancestor.sequence() < entry.sequence()
        && entry.can_predate(ancestor)
        && (entry.source() != ancestor.source() || is_stated_earlier())
}

/// Returns the warning about the listed ancestors that were recorded before `event`, and can have happened after it.
pub(crate) fn describe_later_ancestors(ancestry: &Ancestry<'_>, event: &Event<'_>) -> Option<Warning> {
    let listed = Vec::from_iter(ancestry.listed.iter().map(|id| ancestry.answer.get_event_by_id(*id)));
    let cited = BTreeSet::from_iter(listed.iter().flat_map(Event::citations).filter_map(|citation| citation.target));
    let steps = Vec::from_iter(listed.iter().filter(|entry| entry.id() == event.id() || cited.contains(&entry.id())));
    let can_be_later = |ancestor: &&Event<'_>| {
        ancestor.interval().latest >= event.interval().earliest
            && steps.iter().any(|step| is_order_doubtful(step, ancestor))
    };
    let names = listed.iter().filter(can_be_later).map(|entry| format!("{}:{}", entry.robot(), entry.sequence()));
    let label = "These events were recorded first, but can have happened after the explained event, which was delayed";
    Warning::from_names(WarningKind::RecordingOrderOnly, label, &Vec::from_iter(names))
}

impl QuerySession {
    /// Returns the missing spans that a query has at the latest ancestor of each chain.
    pub(crate) async fn list_spans_at_heads(&self, ancestry: &Ancestry<'_>) -> Result<Vec<Incomplete>, QueryError> {
        let create_lookup = |head: &Event<'_>| {
            // Without a lower bound, no span is known to begin before the entry.
            let time = Some(head.entry_interval().earliest).filter(|time| *time > i64::MIN)?;
            let site = head
                .robot_record()
                .iter_sites(head.entry_interval())
                .filter(|site| self.sites.contains(site))
                .last()?;
            let selection = Selection { types: vec![system::ANCHOR.into()], ..Selection::new(site, time, time) };
            Some((self.state.sites.get_by_name(site)?, selection, self.state.robots.get_by_name(head.robot())?.clone()))
        };
        let lookups = Vec::from_iter(ancestry.heads.values().filter_map(create_lookup));
        let evaluations = Vec::from_iter(lookups.into_iter().map(|(site, selection, robot)| async move {
            match self.evaluate_coverage(site, selection, &[robot]).await {
                Err(QueryError::TooLarge(_)) => Ok(Vec::new()),
                result => result.map(|answer: Answer| answer.get_summary().incomplete.clone()),
            }
        }));
        futures::stream::iter(evaluations).buffered(MAX_CONCURRENT_EVALUATIONS).try_concat().await
    }
}
