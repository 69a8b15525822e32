//! Compares what a robot declares with what the replicas hold, and reports entries that nobody has.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_control_state::QUORUM_SIZE;
use cbb_format::{ChainId, Finding, FindingKind, RobotId, SequenceRange, SequenceSet, StreamClass, StreamKey};
use cbb_protocol::robot::Holdings;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::declarations::Declaration;
use super::session_table::Session;
use crate::context::Context;

/// Lets this node's own copy of a just acknowledged segment land, which spares the peers a request.
const SETTLE_DELAY: Duration = Duration::from_millis(300);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_ATTEMPTS: usize = 30;
const MAX_FINDINGS_PER_CHECK: usize = 64;
const MAX_QUEUED_DECLARATIONS: usize = 8;

/// Checks one connection's declarations, one at a time and only the latest for each chain.
#[derive(Default)]
pub(super) struct HoleChecker {
    /// `None` while no task is checking.
    queue: Arc<Mutex<Option<Vec<Holdings>>>>,
    stall: Option<Stall>,
}

/// Declared backlog of which nothing has arrived for some time.
struct Stall {
    holes: SequenceSet,
    /// The robot's `sealed_count` when the stall began.
    sealed_count: u64,
    since: Instant,
}

impl HoleChecker {
    /// Stops believing that the robot holds backlog which it makes no attempt to send, although the
    /// node has room for it and saves the robot's later entries. A slow upload is no evidence of a gap.
    fn discount_unserved_backlog(&mut self, context: &Context, robot: RobotId, holdings: &mut Holdings) {
        let stored =
            context.list_held_sequences(&StreamKey { robot, chain: holdings.chain, class: StreamClass::Sealed });
        let Some(head) = stored.get_ranges().last().copied() else {
            return;
        };
        let mut holes = holdings.held.subtract(&stored);
        holes.remove(SequenceRange::new(head.first, u64::MAX));
        if context.ingest.sessions.has_backlog_session(robot) || context.is_backlog_busy(robot) {
            return self.stall = None;
        }
        self.stall.take_if(|stall| stall.holes != holes);
        let stall = self.stall.get_or_insert_with(|| Stall {
            holes,
            sealed_count: holdings.sealed_count,
            since: Instant::now(),
        });
        if stall.since.elapsed() >= context.options.unserved_backlog_timeout && head.last >= stall.sealed_count {
            holdings.held = holdings.held.subtract(&stall.holes);
        }
    }

    pub fn check_holdings(&mut self, context: &Arc<Context>, session: &Arc<Session>, mut holdings: Holdings) {
        let backlog_entries = if holdings.backlog_bytes == 0 { 0 } else { holdings.held.get_count() };
        session.backlog_entries.store(backlog_entries, Ordering::Relaxed);
        session.backlog_bytes.store(holdings.backlog_bytes, Ordering::Relaxed);
        self.discount_unserved_backlog(context, session.robot, &mut holdings);
        if context.find_unexplained_sequences(session.robot, &holdings).is_empty() {
            return;
        }
        let mut queue = self.queue.lock();
        if let Some(queue) = &mut *queue {
            queue.retain(|queued| queued.chain != holdings.chain);
            queue.truncate(MAX_QUEUED_DECLARATIONS - 1);
            return queue.push(holdings);
        }
        *queue = Some(vec![holdings]);
        let (task_context, session, queue) = (context.clone(), session.clone(), self.queue.clone());
        let take_next = move || {
            let mut queue = queue.lock();
            queue.take_if(|queue| queue.is_empty());
            queue.as_mut().and_then(Vec::pop)
        };
        context.tasks.spawn(async move {
            while let Some(holdings) = take_next() {
                let declaration =
                    Declaration { robot: session.robot, submitted_by: session.description.clone(), holdings };
                task_context.clone().check_declaration(declaration).await;
            }
        });
    }
}

pub(super) fn start(context: &Arc<Context>) {
    let task_context = context.clone();
    context.tasks.spawn(async move {
        for declaration in task_context.load_declarations().await {
            task_context.tasks.spawn(task_context.clone().check_declaration(declaration));
        }
    });
}

impl Context {
    async fn check_declaration(self: Arc<Self>, declaration: Declaration) {
        let missing = self.find_unexplained_sequences(declaration.robot, &declaration.holdings);
        let admits_gap = !missing.subtract(&declaration.holdings.acknowledged).is_empty();
        if admits_gap {
            self.save_declaration(&declaration).await;
        }
        tokio::time::sleep(SETTLE_DELAY).await;
        for _ in 0..if admits_gap { usize::MAX } else { MAX_ATTEMPTS } {
            if self.report_holes(&declaration).await {
                return self.remove_declaration(&declaration).await;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns the sealed entries that neither the robot nor this node holds, and that no finding names.
    fn find_unexplained_sequences(&self, robot: RobotId, holdings: &Holdings) -> SequenceSet {
        self.find_missing_sequences(robot, holdings.chain, holdings.sealed_count).subtract(&holdings.held)
    }

    /// Returns those of the first `entry_count` entries of `chain` that this node lacks and no finding names.
    pub(super) fn find_missing_sequences(&self, robot: RobotId, chain: ChainId, entry_count: u64) -> SequenceSet {
        let mut missing: SequenceSet =
            entry_count.checked_sub(1).map(|last| SequenceRange::new(0, last)).into_iter().collect();
        for class in [StreamClass::Sealed, StreamClass::AfterRevocation] {
            missing = missing.subtract(&self.list_held_sequences(&StreamKey { robot, chain, class }));
        }
        let state = self.control.get_state();
        let findings = state.findings.iter_robot(robot).map(|record| &record.finding);
        findings
            .filter(|finding| {
                matches!(finding.kind, FindingKind::Gap | FindingKind::RecorderLoss) && finding.chain == Some(chain)
            })
            .filter_map(|finding| finding.sequences)
            .for_each(|range| missing.remove(range));
        missing
    }

    /// Returns false if too few replicas answered to decide.
    async fn report_holes(&self, declaration: &Declaration) -> bool {
        let (robot, holdings) = (declaration.robot, &declaration.holdings);
        let mut missing = self.find_unexplained_sequences(robot, holdings);
        let state = self.control.get_state();
        let Some(shard) = state.get_robot_shard(robot).filter(|_| !missing.is_empty()) else {
            return true;
        };
        let nodes: Vec<_> = shard.list_nodes().into_iter().collect();
        let inventories = self.fetch_inventories(&nodes, &state, &[robot]).await;
        let streams = inventories.values().flat_map(|inventory| &inventory.streams);
        for stream in
            streams.filter(|stream| stream.key.chain == holdings.chain && stream.key.class != StreamClass::Unsealed)
        {
            stream.ranges.iter().for_each(|range| missing.remove(range.sequences));
        }
        let is_up_to_date = |node: &&_| inventories.get(*node).is_some_and(|inventory| inventory.is_up_to_date);
        let has_quorums = shard
            .previous
            .iter()
            .chain([&shard.replicas])
            .all(|replicas| replicas.iter().filter(is_up_to_date).count() >= QUORUM_SIZE);
        let have_all_answered =
            nodes.iter().all(|node| inventories.contains_key(node) || self.control.is_declared_lost(*node));

        let stream = StreamKey { robot, chain: holdings.chain, class: StreamClass::Sealed };
        let never_acknowledged = missing.subtract(&holdings.acknowledged);
        let acknowledged = missing.subtract(&never_acknowledged);
        let cases = [
            (
                FindingKind::Gap,
                never_acknowledged,
                has_quorums || have_all_answered,
                "these entries were never acknowledged, and the robot does not hold them or does not send them",
            ),
            (
                FindingKind::RecorderLoss,
                acknowledged,
                have_all_answered,
                "the robot states that these entries were acknowledged, and no replica holds them",
            ),
        ];
        let mut is_decided = true;
        for (kind, sequences, is_confirmed, detail) in cases {
            is_decided &= is_confirmed || sequences.is_empty();
            for range in sequences.get_ranges().iter().take(if is_confirmed { MAX_FINDINGS_PER_CHECK } else { 0 }) {
                let finding = self.create_chain_finding(kind, stream, Some(*range), detail.to_owned());
                is_decided &=
                    self.report_finding(Finding { submitted_by: declaration.submitted_by.clone(), ..finding }).await;
            }
        }
        is_decided
    }
}
