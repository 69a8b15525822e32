//! Compares what a robot declares with what the replicas hold, and reports entries that nobody has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_consensus::ControlError;
use cbb_control_state::{Command, ControlState, ImportCommand, MAX_FINDINGS_PER_ROBOT_AND_KIND, QUORUM_SIZE};
use cbb_format::{ChainId, Finding, FindingKind, RobotId, SequenceRange, SequenceSet, StreamClass, StreamKey};
use cbb_protocol::robot::Holdings;
use parking_lot::Mutex;

use super::declarations::{Declaration, DeclarationFiles};
use crate::findings::Reporter;
use crate::ingest::substitute_chains::find_substitute_stream;
use crate::local_node::LocalNode;
use crate::repair::Inventories;

/// Lets this node's own copy of a just acknowledged segment land, which spares the peers a request.
const SETTLE_DELAY: Duration = Duration::from_millis(300);
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// A robot can name any number of chains that do not exist.
const MAX_UNREGISTERED_DECLARATIONS: usize = 8;

/// Decides the declarations of robots.
pub(super) struct HoleReporter {
    node: Arc<LocalNode>,
    reporter: Arc<Reporter>,
    inventories: Arc<Inventories>,
    files: Arc<DeclarationFiles>,
    /// The latest undecided declaration of each chain. One task checks each.
    undecided: Mutex<BTreeMap<(RobotId, ChainId), Arc<Declaration>>>,
}

pub(super) fn start(holes: &Arc<HoleReporter>) {
    let task_holes = holes.clone();
    holes.node.tasks.spawn(async move {
        for declaration in task_holes.files.load_declarations().await {
            task_holes.queue_declaration(declaration);
        }
    });
}

/// Iterates over the streams in which an acknowledged segment of `chain` can be saved.
fn iter_acknowledged_streams(state: &ControlState, robot: RobotId, chain: ChainId) -> impl Iterator<Item = StreamKey> {
    let streams = [StreamClass::Sealed, StreamClass::AfterRevocation].map(|class| StreamKey { robot, chain, class });
    streams.into_iter().chain(find_substitute_stream(state, robot, chain))
}

impl HoleReporter {
    pub fn new(node: &Arc<LocalNode>, reporter: &Arc<Reporter>, inventories: &Arc<Inventories>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            reporter: reporter.clone(),
            inventories: inventories.clone(),
            files: DeclarationFiles::new(node),
            undecided: Default::default(),
        })
    }

    /// Reports the entries that neither the robot nor any replica holds, once enough replicas have answered.
    pub(super) fn check_declaration(self: &Arc<Self>, mut declaration: Declaration) {
        // A declaration can stay undecided until a wait starts, and the lost replicas can acknowledge entries meanwhile.
        declaration.is_current = declaration.is_current && self.create_resolution(declaration.robot).is_some();
        if declaration.is_current
            || !self.find_unexplained_sequences(declaration.robot, &declaration.holdings).is_empty()
        {
            self.queue_declaration(declaration);
        }
    }

    /// Whether only a new declaration can end the wait of `robot` for lost replicas on this node.
    pub(super) fn needs_declaration(&self, robot: RobotId) -> bool {
        let is_deciding = || {
            let undecided = self.undecided.lock();
            undecided.range((robot, ChainId::ZERO)..).next().is_some_and(|((owner, _), _)| *owner == robot)
        };
        !is_deciding() && self.create_resolution(robot).is_some()
    }

    /// Returns the command after which `robot` awaits no lost replica, if its declaration suffices for that.
    fn create_resolution(&self, robot: RobotId) -> Option<Command> {
        let state = self.node.control.get_state();
        let robot = state.robots.get(robot).filter(|robot| state.awaits_declaration(robot))?;
        Some(Command::Import(ImportCommand::ResolveRobot { robot: robot.name.clone() }))
    }

    fn queue_declaration(self: &Arc<Self>, declaration: Declaration) {
        let key @ (robot, chain) = (declaration.robot, declaration.holdings.chain);
        let mut undecided = self.undecided.lock();
        let count = undecided.range((robot, ChainId::ZERO)..).take_while(|((owner, _), _)| *owner == robot).count();
        let is_admitted = count < MAX_UNREGISTERED_DECLARATIONS
            || self.node.control.get_state().robots.get_by_chain(&chain).is_some_and(|owner| owner.id == robot);
        if is_admitted && undecided.insert(key, declaration.into()).is_none() {
            self.node.tasks.spawn(self.clone().decide_declarations(key));
        }
    }

    async fn decide_declarations(self: Arc<Self>, key: (RobotId, ChainId)) {
        let (undecided, mut retry_interval) = (&self.undecided, MIN_RETRY_INTERVAL);
        let (mut saved_sequences, mut has_failed) = (SequenceSet::default(), false);
        loop {
            let declaration = undecided.lock()[&key].clone();
            let missing = self.find_unexplained_sequences(declaration.robot, &declaration.holdings);
            // An acknowledged entry that this node lacks is usually on its peers, and is not worth a sync.
            let admits_gap = !missing.subtract(&declaration.holdings.acknowledged).is_empty();
            if (admits_gap || has_failed) && !missing.subtract(&saved_sequences).is_empty() {
                self.files.save_declaration(&declaration).await;
                saved_sequences = missing;
            }
            tokio::time::sleep(SETTLE_DELAY).await;
            has_failed = !self.report_holes(&declaration).await;
            if let Some(command) =
                self.create_resolution(declaration.robot).filter(|_| declaration.is_current && !has_failed)
            {
                has_failed =
                    !self.commit_findings(declaration.robot).await || self.node.control.propose(command).await.is_err();
            }
            if has_failed {
                tokio::time::sleep(retry_interval).await;
                retry_interval = retry_interval.mul_f64(1.1).min(MAX_RETRY_INTERVAL);
                continue;
            }
            self.files.remove_declaration(&declaration).await;
            saved_sequences = SequenceSet::default();
            let mut undecided = undecided.lock();
            if Arc::ptr_eq(&undecided[&key], &declaration) {
                undecided.remove(&key);
                return;
            }
        }
    }

    /// Commits the findings of `robot` that are only in outboxes, and returns whether that succeeded. A node without such
    /// an outbox would otherwise see neither the wait nor the loss, and call the lost entries `backlog_pending`.
    async fn commit_findings(&self, robot: RobotId) -> bool {
        let findings = self.node.control.list_pending_findings(Some(robot)).into_iter();
        let commands = findings.map(|finding| Command::ReportFinding(Box::new(finding))).collect();
        let results = self.node.control.propose_all(commands).await;
        results.iter().all(|result| matches!(result, Ok(_) | Err(ControlError::Refused(_))))
    }

    /// Returns the sealed entries that neither the robot nor this node holds, and that no finding names.
    fn find_unexplained_sequences(&self, robot: RobotId, holdings: &Holdings) -> SequenceSet {
        self.find_missing_sequences(robot, holdings.chain, holdings.sealed_count).subtract(&holdings.held)
    }

    /// Returns those of the first `entry_count` entries of `chain` that this node lacks and no finding names.
    pub(super) fn find_missing_sequences(&self, robot: RobotId, chain: ChainId, entry_count: u64) -> SequenceSet {
        let mut missing: SequenceSet =
            entry_count.checked_sub(1).map(|last| SequenceRange::new(0, last)).into_iter().collect();
        let state = self.node.control.get_state();
        for stream in iter_acknowledged_streams(&state, robot, chain) {
            missing = missing.subtract(&self.node.list_held_sequences(&stream));
        }
        missing.subtract(&state.findings.list_lost_sequences(robot, chain))
    }

    /// Returns false if too few replicas answered to decide.
    async fn report_holes(&self, declaration: &Declaration) -> bool {
        let (robot, holdings) = (declaration.robot, &declaration.holdings);
        let mut missing = self.find_unexplained_sequences(robot, holdings);
        let state = self.node.control.get_state();
        let Some(shard) = state.get_robot_shard(robot).filter(|_| !missing.is_empty()) else {
            return true;
        };
        let nodes: Vec<_> = shard.list_nodes().into_iter().collect();
        let inventories = self.inventories.fetch_inventories(&nodes, &state, &[robot]).await;
        let streams = inventories.values().flat_map(|inventory| &inventory.streams);
        let acknowledged_streams = Vec::from_iter(iter_acknowledged_streams(&state, robot, holdings.chain));
        for stream in streams.filter(|stream| acknowledged_streams.contains(&stream.key)) {
            stream.ranges.iter().for_each(|range| missing.remove(range.sequences));
        }
        if !missing.is_empty() {
            if self.node.store.import_shared_catalog().await.is_ok() {
                missing = missing.intersect(&self.find_unexplained_sequences(robot, holdings));
            } else if !missing.intersect(&holdings.acknowledged).is_empty() {
                // Acknowledged entries can be in the archive.
                return false;
            }
        }
        let is_up_to_date = |node: &&_| inventories.get(*node).is_some_and(|inventory| inventory.is_up_to_date);
        let has_quorums = shard
            .previous
            .iter()
            .chain([&shard.replicas])
            .all(|replicas| replicas.iter().filter(is_up_to_date).count() >= QUORUM_SIZE);
        // A node that is still recovering can lack what the archive has.
        let have_all_answered =
            nodes.iter().all(|node| is_up_to_date(&node) || self.node.control.is_declared_lost(*node));
        // During a restoration, the shard map can still lack the nodes that hold the entries.
        if state.is_being_restored() && !missing.is_empty() {
            return false;
        }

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
            let max_count = if is_confirmed { MAX_FINDINGS_PER_ROBOT_AND_KIND as usize } else { 0 };
            for range in sequences.get_ranges().iter().take(max_count) {
                let finding = self.reporter.create_chain_finding(kind, stream, Some(*range), detail.to_owned());
                is_decided &= self
                    .reporter
                    .report_finding(Finding { submitted_by: declaration.submitted_by.clone(), ..finding })
                    .await;
            }
        }
        is_decided
    }
}
