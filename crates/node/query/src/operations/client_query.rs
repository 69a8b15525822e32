//! Gathers the evidence of a query for a client that evaluates it. That needs no proofs from the log.

use cbb_evidence::{Answer, DecodedRobot, Interval, RobotRecord, Selection};

use crate::evaluation::session::QuerySession;
use crate::evaluation::streaming::has_parts;
use crate::{QueryError, QueryResult, ScopedEngine};

/// The compressed text of fewer events is no larger than their evidence.
const MIN_CLIENT_EVENTS: u64 = 1000;

/// Who evaluates and renders an answer.
enum Evaluator {
    Client,
    Node,
    /// The node, which must gather again, because streamed entries cannot be rendered.
    NodeAfterDecoding,
}

impl ScopedEngine {
    /// Answers `selection` for [`QueryResult::into_query_plan`], and returns whether the client is to evaluate it.
    ///
    /// With `can_render`, returns false and the result of [`Self::list_events`] if the events are a small
    /// share of the evidence, or if the caller's sites do not permit all of the evidence.
    pub async fn run_client_query(
        &self,
        selection: Selection,
        can_render: bool,
    ) -> Result<(QueryResult, bool), QueryError> {
        if !can_render || selection.types.is_empty() {
            let selection = &selection;
            let gather = |session: QuerySession| async move {
                let gather =
                    |session: QuerySession| async move { session.gather_for_client(selection, can_render).await };
                (session.run_with_deferred_checks(gather).await, session)
            };
            match self.run_attempts(gather).await? {
                (result, Evaluator::Client) => return Ok((result, true)),
                (result, Evaluator::Node) => return Ok((result, false)),
                (_, Evaluator::NodeAfterDecoding) => {}
            }
        }
        Ok((self.list_events(selection).await?, false))
    }
}

impl QuerySession {
    async fn gather_for_client(
        &self,
        selection: &Selection,
        can_render: bool,
    ) -> Result<(Answer, Evaluator), QueryError> {
        let (mut loader, plans) = self.look_up_selection(selection, false).await?;
        let is_permitted = |record: &RobotRecord| self.sites.covers(record, Interval::UNBOUNDED);
        let suits_client = || {
            let mut robots = plans.iter().filter(|plan| !plan.replica_ranges.is_empty()).map(|plan| &plan.robot);
            robots.all(|robot| is_permitted(&RobotRecord::from_placements(&self.state, robot)))
        };
        if !selection.include_all_context && (!can_render || suits_client()) && has_parts(&plans) {
            loader.load_with_streams(plans, |_| {}).await?;
        } else {
            loader.load_plans(plans).await?;
        }
        let loader = self.complete_evidence(loader).await?;
        let event_count = loader.robots.values().map(DecodedRobot::count_selected_entries).sum::<usize>() as u64;
        let is_permitted = loader.robots.values().all(|robot| is_permitted(robot.get_record()));
        let is_dense = event_count >= MIN_CLIENT_EVENTS.max(loader.count_entries() / 2);
        let evaluator = match (!can_render || is_permitted, !loader.robots.values().any(DecodedRobot::needs_parts)) {
            (false, false) => Evaluator::NodeAfterDecoding,
            (false, true) => Evaluator::Node,
            (true, true) if can_render && !is_dense => Evaluator::Node,
            (true, _) => Evaluator::Client,
        };
        let is_rendered = matches!(evaluator, Evaluator::Node);
        let answer =
            loader.finish(if is_rendered { cbb_evidence::assemble } else { cbb_evidence::assemble_unordered }).await?;
        self.prioritize_backlog(&answer);
        Ok((answer, evaluator))
    }
}
