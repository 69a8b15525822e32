//! Reads the event stream for one trigger. One command advances the cursor and opens the batch's cases.

use std::collections::BTreeSet;
use std::time::Duration;

use cbb_control_state::{CaseCommand, Command, Trigger, TriggerCommand, TriggerProgress};
use cbb_query::{QueryError, ScopedEngine, StreamBatch, StreamEvent, StreamFilter};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use serde_json::json;
use tokio::time::Instant;

use super::Components;
use super::match_lookup::{convert_stream_event, locate_match};
use crate::describe_selection;
use crate::policy::{BatchPlanner, ReadOutcome, advance_progress};

/// A cursor without a match is committed at this interval, which lets retention follow.
const COMMIT_INTERVAL: Duration = Duration::from_secs(2);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A new leader first logs what the shards have saved since the last one.
const LOG_CATCH_UP_DELAY: Duration = Duration::from_secs(4);
const MAX_CONCURRENT_LOOKUPS: usize = 4;

/// Commits `cases` and `progress` of `trigger`. It fails if another command has advanced `trigger` meanwhile.
pub(super) async fn commit_cases(
    components: &Components,
    trigger: &Trigger,
    cases: Vec<CaseCommand>,
    progress: TriggerProgress,
) -> Result<(), String> {
    let state = components.control.get_state();
    let audit_case = |command: &CaseCommand| {
        let CaseCommand::Open(case) = command else { return None };
        let (site, selection) = (case.site.clone(), describe_selection(&state, &case.selection));
        let details = json!({"name": case.name, "trigger": trigger.name, "selection": selection});
        Some(async move { components.host.record_audit(&trigger.owner, "case.open", &site, details).await })
    };
    try_join_all(Vec::from_iter(cases.iter().filter_map(audit_case))).await?;
    let progress = TriggerProgress { revision: progress.revision + 1, ..progress };
    // The cursor advances last, because a case compares its window with what retention has stayed behind so far.
    let advance = Command::Trigger(TriggerCommand::Advance { id: trigger.id, progress });
    components.propose(Command::Atomic(cases.into_iter().map(Command::Case).chain([advance]).collect())).await
}

struct TriggerReader<'a> {
    components: &'a Components,
    started_at: Instant,
    committed_at: Instant,
    /// Can be ahead of the committed progress, by batches without a new match.
    progress: Option<TriggerProgress>,
}

impl TriggerReader<'_> {
    /// Returns the commands for `events`, and the number of new matches.
    async fn plan_cases(
        &self,
        queries: &ScopedEngine,
        trigger: &Trigger,
        events: Vec<StreamEvent>,
    ) -> Result<(Vec<CaseCommand>, u64), QueryError> {
        if events.is_empty() {
            return Ok((Vec::new(), 0));
        }
        let (state, hashes) =
            (self.components.control.get_state(), BTreeSet::from_iter(events.iter().map(|event| event.hash)));
        let mut planner = BatchPlanner::new(&state, trigger, &hashes, self.components.get_time());
        let lookups = events.into_iter().map(convert_stream_event).map(|event| locate_match(queries, &planner, event));
        let lookups = Vec::from_iter(lookups);
        let matches: Vec<_> = futures::stream::iter(lookups).buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
        matches.into_iter().for_each(|event| planner.add_match(event));
        Ok(planner.finish())
    }

    /// Reads one batch, and then waits for the next. After an error, the next call continues from the committed cursor.
    async fn read_batch(&mut self, trigger: &Trigger) -> Result<(), String> {
        let (components, rule, describe) = (self.components, &trigger.rule, |error: QueryError| error.to_string());
        let progress = self.progress.take().filter(|progress| progress.revision == trigger.progress.revision);
        let progress = progress.unwrap_or_else(|| trigger.progress.clone());
        let queries = components.open_queries(&trigger.scope, &format!("trigger {}", trigger.name));
        let filter = StreamFilter::new(rule.site.clone(), Vec::new(), rule.types.clone(), &rule.fields, false);
        let (filter, cursor) = (filter.map_err(describe)?, progress.cursor.parse().map_err(describe)?);
        let time = components.replica.get_time_interval().filter(|_| self.started_at.elapsed() >= LOG_CATCH_UP_DELAY);
        let StreamBatch { events, gaps, cursor, has_more, .. } =
            queries.read_stream(&components.transparency, &filter, &cursor).await.map_err(describe)?;
        let (cases, match_count) = self.plan_cases(&queries, trigger, events).await.map_err(describe)?;

        let gaps = Vec::from_iter(gaps.into_iter().map(|gap| gap.message));
        gaps.iter().for_each(|gap| tracing::warn!(trigger = trigger.name, gap, "a trigger can have missed events"));
        let is_due = !cases.is_empty() || !gaps.is_empty() || self.committed_at.elapsed() >= COMMIT_INTERVAL;
        let (read_at, unread_shards) = (time.map(|time| time.earliest), cursor.list_unread_shards());
        let outcome = ReadOutcome { cursor: cursor.to_string(), read_at, unread_shards, match_count, gaps };
        let progress = advance_progress(&components.control.get_state(), &progress, outcome);
        match is_due {
            true => {
                commit_cases(components, trigger, cases, progress).await?;
                self.committed_at = Instant::now();
            }
            false => self.progress = Some(progress),
        }
        if !has_more {
            queries.wait_for_stream(&cursor, IDLE_INTERVAL).await;
        }
        Ok(())
    }
}

/// Opens the cases of the trigger `id` until it is deleted.
pub(super) async fn read_stream(components: &Components, id: u64) {
    let (started_at, mut last_error) = (Instant::now(), None);
    let mut reader = TriggerReader { components, started_at, committed_at: started_at, progress: None };
    while let Some(trigger) = components.control.get_state().triggers.find_by_id(id).cloned() {
        let error = reader.read_batch(&trigger).await.err();
        if let Some(error) = &error {
            if last_error.is_none() {
                tracing::warn!(trigger = trigger.name, error, "a trigger waits for the cluster");
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        last_error = error;
    }
}
