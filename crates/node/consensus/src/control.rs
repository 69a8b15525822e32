//! The handle through which the rest of a node uses the control plane.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use cbb_control_state::{Command, ControlState, FindingRecord, GapCause, LineageCommand, Outcome, Position};
use cbb_format::{Finding, FindingKind, NodeId, RobotId};
use cbb_platform::{Platform, TaskGroup};
use cbb_protocol::Peer;
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::ControlError;
use crate::contacts::ContactHints;
use crate::eras::EraCheck;
use crate::journal::Journal;
use crate::member::Member;
use crate::outbox::OUTBOX_FILE_NAME;
use crate::raft::log_store::{LOG_FILE_NAME, LogStore};
use crate::raft::network::Network;
use crate::raft::state_machine::{StateMachine, StateStore};
use crate::raft::{Raft, build_config, seed_random};
use crate::recovery::VotingGate;
use crate::transport::Transport;

/// How long a caller waits for a live majority to elect a leader.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a reader waits for the voters before it also asks the leader.
const FALLBACK_DELAY: Duration = Duration::from_millis(50);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// The settings of a node's control plane.
#[derive(Clone, Debug)]
pub struct ControlOptions {
    /// The id of this node.
    pub node_id: NodeId,
    /// The directory of the log, the snapshot and the outbox.
    pub directory: PathBuf,
    /// The nodes to ask for the state when `directory` is empty or very old. It may include this node.
    pub seeds: Vec<Peer>,
    /// Whether the node is configured with a shared archive, against which its caller then checks the eras.
    pub has_archive: bool,
}

impl ControlOptions {
    /// Collects the settings.
    pub fn new(node_id: NodeId, directory: impl Into<PathBuf>, seeds: Vec<Peer>) -> Self {
        Self { node_id, directory: directory.into(), seeds, has_archive: false }
    }
}

/// One node's view of the control plane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlStatus {
    /// The version of the node's state.
    pub version: u64,
    /// The node's Raft term.
    pub term: u64,
    /// The leader, if one is elected and answers. Without one the node serves its cached state.
    pub leader: Option<NodeId>,
    /// The nodes that vote in Raft.
    pub voters: Vec<NodeId>,
    /// Whether every quorum needs one particular node, as in a cluster that has just been created.
    pub has_sole_voter: bool,
    /// Whether the node has recovered after its start and can write its log.
    pub can_vote: bool,
    /// The voters whose answer the node's recovery is waiting for.
    pub awaited_peers: Vec<NodeId>,
    /// The findings in the node's outbox.
    pub pending_finding_count: usize,
    /// Whether the last write to the control directory failed, or the current one hangs.
    pub is_disk_failing: bool,
    /// Whether the node has applied changes that the voters have lost. It then confirms no version, and restarts.
    pub is_diverged: bool,
    /// Why Raft has stopped on the node. Its state then no longer changes.
    pub stop_reason: Option<String>,
}

/// The findings of a cluster.
#[derive(Clone, Debug)]
pub struct FindingList {
    /// The findings in the control state, oldest first.
    pub recorded: Vec<Arc<FindingRecord>>,
    /// The findings that are so far only in the outboxes of nodes.
    pub pending: Vec<Finding>,
    /// The nodes whose outboxes could not be read, or whose control state this node has not reached.
    pub unreachable_nodes: Vec<NodeId>,
}

/// Counters since the node's start.
#[derive(Debug, Default)]
pub struct Stats {
    /// Commands of this node that were committed, whether accepted or refused.
    pub commands_committed: AtomicU64,
    /// Commands of this node for which no majority answered.
    pub commands_timed_out: AtomicU64,
    /// New findings that entered the outbox.
    pub findings_reported: AtomicU64,
    /// Reports that were dropped because their robot and kind were over the quota.
    pub findings_suppressed: AtomicU64,
    /// Snapshots downloaded from other nodes.
    pub snapshots_received: AtomicU64,
}

/// A node's control plane. Clones share it, and its tasks end with the last clone.
#[derive(Clone)]
pub struct Control {
    member: Arc<Member>,
    tasks: Arc<TaskGroup>,
}

impl Control {
    /// Starts the control plane, and returns once it has a state. With an initialized directory that
    /// needs no other node; with an empty one it waits, without a timeout, for a seed.
    pub async fn start(
        platform: Platform,
        transport: impl Transport,
        options: ControlOptions,
    ) -> Result<Self, ControlError> {
        let transport: Arc<dyn Transport> = Arc::new(transport);
        let tasks = Arc::new(TaskGroup::default());
        let log = Journal::open(&platform, options.directory.join(LOG_FILE_NAME)).await?;
        let outbox = Journal::open(&platform, options.directory.join(OUTBOX_FILE_NAME)).await?;
        let store = StateStore::open(&platform, &options.directory, log.clone()).await?;
        tasks.spawn(log.clone().run_writer());
        tasks.spawn(outbox.clone().run_writer());

        let gate = Arc::new(VotingGate::new(log.clone()));
        let raft = Raft::new(
            options.node_id,
            Arc::new(build_config()),
            Network { transport: transport.clone(), gate: gate.clone() },
            LogStore(log.clone()),
            StateMachine(store.clone()),
        );
        let raft = seed_random(&platform, Box::pin(raft)).await;
        let member = Arc::new(Member {
            id: options.node_id,
            seeds: options.seeds.iter().map(|seed| seed.id).collect(),
            contact_hints: Some(ContactHints::new(options.seeds)).into(),
            raft: raft.map_err(|error| ControlError::storage(&options.directory, error))?,
            platform,
            transport,
            log,
            store,
            gate,
            outbox,
            liveness: Default::default(),
            serving_check: Default::default(),
            store_check: Default::default(),
            era_check: EraCheck::new(options.has_archive),
            queued_positions: Default::default(),
            divergence: Default::default(),
            proposals: Default::default(),
            snapshot_download: Default::default(),
            stats: Default::default(),
        });
        member.update_contacts();
        let control = Self { member, tasks };
        // The damaged files are being rewritten, and the node may wait long for its first state.
        control.report_damage();
        control.start_tasks();
        control.spawn(control.member.clone().handle_divergence(options.directory));
        control.wait_for_version(1).await;
        control.member.update_contacts();
        Ok(control)
    }

    fn start_tasks(&self) {
        let member = &self.member;
        let weak_member = Arc::downgrade(member);
        member.transport.set_handler(Arc::new(move |sender, request| {
            let member = weak_member.upgrade();
            Box::pin(async move {
                match member {
                    Some(member) => member.handle_encoded_request(sender, request).await,
                    None => bytes::Bytes::new(),
                }
            })
        }));
        self.spawn(member.clone().watch_state());
        self.spawn(member.clone().recover());
        self.spawn(member.clone().follow_deltas());
        self.spawn(member.clone().run_proposer());
        self.spawn(member.clone().ping_peers());
        self.spawn(member.clone().drain_outbox());
        self.spawn(member.clone().manage_placement());
        self.spawn(member.clone().manage_voters());
        self.spawn(member.clone().run_eras());
        self.spawn(member.clone().track_continuity());
        self.spawn(member.clone().report_queued_positions());
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(seed_random(&self.member.platform, task));
    }

    fn report_damage(&self) {
        let member = &self.member;
        let files = [
            ("Raft log", member.log.was_damaged),
            ("snapshot", member.store.was_damaged),
            ("findings outbox", member.outbox.was_damaged),
        ];
        for (file, _) in files.into_iter().filter(|(_, was_damaged)| *was_damaged) {
            let detail = format!("node {} found its control plane's {file} damaged at its start", member.id);
            let time = member.platform.clock.get_wall_time();
            let discriminator = member.platform.generate_random();
            member.queue_finding(Finding {
                discriminator,
                ..Finding::new(FindingKind::StorageDamage, member.id, time, detail)
            });
        }
    }

    /// Lets this node receive shards while `is_serving` holds. Only the first call counts.
    pub fn set_serving_check(&self, is_serving: impl Fn() -> bool + Send + Sync + 'static) {
        self.member.serving_check.get_or_init(|| Box::new(is_serving));
    }

    /// Tells the peers that this node cannot store records while `is_unwritable` holds. Only the first call counts.
    pub fn set_store_check(&self, is_unwritable: impl Fn() -> bool + Send + Sync + 'static) {
        self.member.store_check.get_or_init(|| Box::new(is_unwritable));
    }

    /// Whether `node`, which is this node or shares a shard with it, reports a full, failed or hung disk.
    pub fn is_node_unwritable(&self, node: NodeId) -> bool {
        self.member.is_node_unwritable(node)
    }

    /// Returns the id of this node.
    pub fn get_node_id(&self) -> NodeId {
        self.member.id
    }

    /// Returns the node's latest state. It is durable on this node, and may be stale.
    pub fn get_state(&self) -> Arc<ControlState> {
        self.member.get_state()
    }

    /// Returns a receiver of the states that [`Control::get_state`] returns.
    pub fn subscribe(&self) -> watch::Receiver<Arc<ControlState>> {
        self.member.store.published.subscribe()
    }

    /// Waits, without a timeout, until the node's state has at least `version`.
    pub async fn wait_for_version(&self, version: u64) {
        self.member.store.wait_for_version(version).await;
    }

    /// Brings the node's state up to everything that was committed before the call, and returns that
    /// version. Without a majority it fails within 2 s, and usually at once.
    pub async fn confirm_version(&self) -> Result<u64, ControlError> {
        self.member.confirm_version().await
    }

    /// Returns whether the state has everything that was committed before the call, except for later heads of the
    /// transparency log and the audit log. That waits for no slow node, unless this one has a change to apply.
    ///
    /// `fallback` confirms the whole state. It decides if the voters are late or cannot tell, as during an election.
    pub async fn confirm_for_answers(&self, fallback: impl Future<Output = bool>) -> bool {
        let mut confirmation = std::pin::pin!(self.member.confirm_answer_state());
        match tokio::time::timeout(FALLBACK_DELAY, &mut confirmation).await {
            Ok(is_confirmed) => is_confirmed || fallback.await,
            Err(_) => tokio::select! {
                biased;
                true = confirmation => true,
                is_confirmed = fallback => is_confirmed,
            },
        }
    }

    /// Returns whether `state`, which this node had earlier, gives the same answers as its present state.
    pub fn is_current_for_answers(&self, state: &ControlState) -> bool {
        self.member.find_last_answer_change(state.version, self.get_state().version) == state.version
    }

    /// Runs `future`, which waits for later states. Its request stalls while this node's disk delays those.
    pub async fn watch_disk_stalls<F: Future>(&self, future: F) -> F::Output {
        tokio::select! {
            biased;
            output = future => output,
            never = self.member.report_disk_stalls() => match never {},
        }
    }

    /// Like [`Control::confirm_version`], but it waits for an election if a majority of the voters is live.
    pub async fn confirm_version_across_election(&self) -> Result<u64, ControlError> {
        let start = tokio::time::Instant::now();
        loop {
            let result = self.confirm_version().await;
            if result.is_ok() || !self.can_expect_leader(start) {
                return result;
            }
            tokio::time::sleep(ELECTION_POLL_INTERVAL).await;
        }
    }

    /// Returns whether a live majority can still be electing a leader, for a caller that has waited since `start`.
    pub fn can_expect_leader(&self, start: tokio::time::Instant) -> bool {
        let status = self.get_status();
        let live_count = status.voters.iter().filter(|&&node| self.is_node_live(node)).count();
        status.can_vote && live_count > status.voters.len() / 2 && start.elapsed() < ELECTION_TIMEOUT
    }

    /// Returns whether the voters' logs show that this node has everything committed before the call.
    /// It works during an election, unless the last leader left an entry undecided.
    pub async fn confirm_version_without_leader(&self) -> bool {
        self.member.confirm_version_without_leader().await
    }

    /// Commits `command` at most once, and returns when the node's state shows it. Concurrent calls
    /// share a log entry. Without a majority it fails after 10 s.
    pub async fn propose(&self, command: Command) -> Result<Outcome, ControlError> {
        self.member.proposals.submit(&command).await
    }

    /// Like [`Control::propose`], and the only safe way to commit a change of a shard's replicas.
    pub async fn change_layout(&self, command: Command) -> Result<Outcome, ControlError> {
        self.member.change_layout(command).await
    }

    /// Commits `commands` in order. Each succeeds or fails by itself.
    pub async fn propose_all(&self, commands: Vec<Command>) -> Vec<Result<Outcome, ControlError>> {
        let results: Vec<_> = commands.iter().map(|command| self.member.proposals.submit(command)).collect();
        join_all(results).await
    }

    /// Records `finding` unless it is known or over the quota. Succeeds when it is durable on this node and on a
    /// peer. Only then may the caller do anything after which the defect cannot be detected again.
    pub async fn report_finding(&self, finding: Finding) -> Result<(), ControlError> {
        let report_id = finding.get_report_id();
        self.member.queue_finding(finding);
        let (local_result, peer_result) =
            join(self.member.sync_outbox(), self.member.replicate_finding(report_id)).await;
        local_result.and(peer_result)
    }

    /// Returns the findings in this node's outbox, or those that concern `robot`.
    pub fn list_pending_findings(&self, robot: Option<RobotId>) -> Vec<Finding> {
        self.member.outbox.lock().list_findings(robot)
    }

    /// Returns the recorded findings and those in the outboxes of all reachable nodes, or those that
    /// concern `robot`.
    pub async fn list_findings(&self, robot: Option<RobotId>) -> FindingList {
        self.member.list_findings(robot).await
    }

    /// Whether this node has, since its start, reached the state that its peers had.
    pub fn has_caught_up(&self) -> bool {
        self.member.has_caught_up()
    }

    /// Returns whether the state has been compared with the archive since a majority of the voters last started, or
    /// there is no archive. The version must be confirmed first. It waits briefly after a start or an election.
    pub async fn confirm_lineage(&self) -> bool {
        !self.member.era_check.needs_archive(&self.get_state()) || self.member.wait_for_checked_era().await
    }

    /// As [`Self::confirm_lineage`], but also without an archive. A checked era has its own range of ids.
    pub async fn wait_for_checked_era(&self) -> bool {
        self.member.wait_for_checked_era().await
    }

    /// Returns for how long this node has known the present era as checked, if it is.
    pub fn get_checked_duration(&self) -> Duration {
        self.member.era_check.get_duration()
    }

    /// Returns once the state has `position`, which `cause` has seen, or a gap for it.
    pub async fn report_position(&self, position: Position, cause: GapCause) -> Result<(), ControlError> {
        self.member.report_position(position, cause).await
    }

    /// As [`Self::report_position`], in the background and until a leader has answered.
    pub fn queue_position(&self, position: Position, cause: GapCause) {
        self.member.queued_positions.push(position, cause);
    }

    /// Records that `witness` refuses the log, which opens a gap if the voters can have been rolled back.
    pub async fn report_witness_refusal(&self, discriminator: u64, witness: String) -> Result<(), ControlError> {
        if !self.get_state().has_judged_refusal(discriminator) {
            let (node, time) = (self.member.id, self.member.platform.clock.get_wall_time());
            self.propose(Command::Lineage(LineageCommand::ReportRefusal { discriminator, witness, node, time }))
                .await?;
        }
        Ok(())
    }

    /// Returns once the node must restart, because it has applied changes that the voters have lost. The next start
    /// must call [`crate::supersede_diverged_state`] first.
    pub async fn wait_for_divergence(&self) {
        self.member.divergence.needs_restart.wait().await;
    }

    /// Whether `state` knows each seed. The seeds are kept apart from the data, so otherwise `state` is outdated.
    pub fn knows_every_seed(&self, state: &ControlState) -> bool {
        self.member.seeds.iter().all(|seed| state.nodes.get(*seed).is_some())
    }

    /// Whether this node is the leader. Two nodes may briefly both believe so.
    pub fn is_leader(&self) -> bool {
        self.member.is_leader()
    }

    /// Whether `node` is believed to be running. For a node that shares a shard with this one, the
    /// answer is at most 2 s old and needs no majority.
    pub fn is_node_live(&self, node: NodeId) -> bool {
        self.member.is_node_live(node)
    }

    /// Whether an operator has declared `node` lost or has removed it, so that recovery need not
    /// wait for it. Unlike the state, this includes declarations that no majority has recorded yet.
    pub fn is_declared_lost(&self, node: NodeId) -> bool {
        self.member.is_declared_lost(node)
    }

    /// Fails as [`Control::declare_lost`] does if `node` is unknown or is running.
    pub async fn check_stopped(&self, node: NodeId) -> Result<(), ControlError> {
        self.member.check_stopped(node).await
    }

    /// Declares in the name of `actor` that the data of the stopped `node` is gone. Needs no
    /// majority, and returns the nodes that have stored the declaration.
    pub async fn declare_lost(&self, node: NodeId, actor: String) -> Result<Vec<NodeId>, ControlError> {
        self.member.declare_lost(node, actor).await
    }

    /// Returns this node's view of the control plane.
    pub fn get_status(&self) -> ControlStatus {
        self.member.get_status()
    }

    /// Returns the counters.
    pub fn get_stats(&self) -> &Stats {
        &self.member.stats
    }

    /// Hands over the leadership if this node has it, and stops the control plane.
    pub async fn shutdown(&self) {
        let member = &self.member;
        let shutdown = async {
            member.transfer_leadership(|_| true).await;
            member.outbox.sync().await;
            let _ = member.raft.shutdown().await;
        };
        let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, seed_random(&member.platform, shutdown)).await;
        self.tasks.stop();
        member.proposals.clear();
    }
}
