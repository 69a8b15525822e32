//! Gathers the evidence of a query for a client that evaluates it. That needs no proofs from the log.

use cbb_evidence::{Answer, DecodedRobot, Interval, RobotRecord, Selection};

use crate::context::MAX_ENTRIES_FOR_DEEPER_CONTEXT;
use crate::outlines::Outlining;
use crate::plan::RobotPlan;
use crate::session::Session;
use crate::{BundleSources, QueryError, QueryResult, ScopedEngine};

/// The compressed text of fewer events is no larger than their evidence.
const MIN_CLIENT_EVENTS: u64 = 1000;

/// Who evaluates and renders an answer.
enum Evaluator {
    Client(BundleSources),
    Node,
    /// The node, which must gather again, because outlines cannot be rendered.
    NodeAfterDecoding,
}

impl ScopedEngine {
    /// Answers `selection` for [`Self::start_query_plan`].
    ///
    /// With `can_render`, returns no sources and the result of [`Self::list_events`] if the events are a small
    /// share of the evidence, or if the caller's sites do not permit all of the evidence.
    pub async fn run_client_query(
        &self,
        selection: Selection,
        can_render: bool,
    ) -> Result<(QueryResult, Option<BundleSources>), QueryError> {
        if !can_render || selection.types.is_empty() {
            let selection = &selection;
            let gather =
                |session: Session| async move { (session.gather_for_client(selection, can_render).await, session) };
            match self.run_attempts(gather).await? {
                (result, Evaluator::Client(sources)) => return Ok((result, Some(sources))),
                (result, Evaluator::Node) => return Ok((result, None)),
                (_, Evaluator::NodeAfterDecoding) => {}
            }
        }
        Ok((self.list_events(selection).await?, None))
    }
}

impl Session {
    async fn gather_for_client(
        &self,
        selection: &Selection,
        can_render: bool,
    ) -> Result<(Answer, Evaluator), QueryError> {
        let (mut loader, plans) = self.look_up_selection(selection, false).await?;
        let is_permitted = |record: &RobotRecord| self.sites.covers(record, Interval::UNBOUNDED);
        let suits_client = || {
            let mut robots = plans.iter().filter(|plan| !plan.portions.is_empty()).map(|plan| &plan.robot);
            robots.all(|robot| is_permitted(&RobotRecord::from_placements(&self.state, robot)))
        };
        if plans.iter().map(RobotPlan::count_entries).sum::<u64>() > MAX_ENTRIES_FOR_DEEPER_CONTEXT
            && !selection.include_all_context
            && (!can_render || suits_client())
        {
            loader.outlining = Some(Outlining { is_spread: true, ..Outlining::default() });
        }
        let mut loader = self.load_evidence(loader, plans).await?;
        let sources = loader.outlining.take().unwrap_or_default().sources;
        let event_count = loader.robots.values().map(DecodedRobot::count_selected_entries).sum::<usize>() as u64;
        let is_permitted = loader.robots.values().all(|robot| is_permitted(robot.get_record()));
        let is_dense = event_count >= MIN_CLIENT_EVENTS.max(loader.count_entries() / 2);
        let evaluator = match (!can_render || is_permitted, sources.is_empty()) {
            (false, false) => Evaluator::NodeAfterDecoding,
            (false, true) => Evaluator::Node,
            (true, true) if can_render && !is_dense => Evaluator::Node,
            (true, _) => {
                let section_nodes = sources.into_iter().map(|(id, source)| (id, source.nodes)).collect();
                Evaluator::Client(BundleSources { section_nodes, ..BundleSources::default() })
            }
        };
        let is_rendered = matches!(evaluator, Evaluator::Node);
        let answer =
            loader.finish(if is_rendered { cbb_evidence::assemble } else { cbb_evidence::assemble_unordered }).await?;
        self.prioritize_backlog(&answer);
        Ok((answer, evaluator))
    }
}
