//! The handle through which the rest of a node uses the control plane.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::placement::DiskUsage;
use cbb_control_state::{Command, ConditionalCommand, ControlState, GapCause, Outcome, Position};
use cbb_format::{Finding, FindingKind, NodeId, RobotId};
use cbb_platform::{Platform, TaskGroup};
use cbb_protocol::Peer;
use futures::FutureExt;
use futures::future::{BoxFuture, join, join_all};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::ControlError;
use crate::answer_changes::AnswerConfirmer;
use crate::confirmation::VersionConfirmer;
use crate::contacts::ContactTable;
use crate::dispatcher::Dispatcher;
use crate::era_check::EraCheck;
use crate::eras::EraTasks;
use crate::follower::Follower;
use crate::journal::Journal;
use crate::leader::LeaderTasks;
use crate::liveness::Liveness;
use crate::member::Member;
use crate::messages::PendingAddress;
use crate::moves::ShardMover;
use crate::outbox::{FindingList, OUTBOX_FILE_NAME, OutboxService};
use crate::peer_client::PeerClient;
use crate::pinger::Pinger;
use crate::positions::PositionReporter;
use crate::proposer::Proposer;
use crate::raft::log_store::{LOG_FILE_NAME, LogStore};
use crate::raft::state_machine::{StateMachine, StateStore};
use crate::raft::{Raft, build_config, seed_random};
use crate::raft_network::Network;
use crate::recovery::Recovery;
use crate::resynchronization::Divergence;
use crate::stats::Stats;
use crate::transport::Transport;
use crate::voting_gate::VotingGate;

/// How long a caller waits for a live majority to elect a leader.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a reader waits for the voters before it also asks the leader.
const FALLBACK_DELAY: Duration = Duration::from_millis(50);
const ADDRESS_SHARING_TIMEOUT: Duration = Duration::from_secs(1);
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

/// A node's control plane. Clones share it, and its tasks end with the last clone.
#[derive(Clone)]
pub struct Control {
    components: Arc<Components>,
    tasks: Arc<TaskGroup>,
}

/// The components that [`Control`] calls. Their tasks own the others.
struct Components {
    member: Arc<Member>,
    liveness: Arc<Liveness>,
    contact_table: Arc<ContactTable>,
    client: Arc<PeerClient>,
    divergence: Arc<Divergence>,
    era_check: Arc<EraCheck>,
    proposer: Arc<Proposer>,
    confirmer: Arc<VersionConfirmer>,
    answer_confirmer: Arc<AnswerConfirmer>,
    outbox: Arc<OutboxService>,
    position_reporter: Arc<PositionReporter>,
    mover: Arc<ShardMover>,
    leader_tasks: Arc<LeaderTasks>,
    /// The transport and the client hold it only weakly.
    _dispatcher: Arc<Dispatcher>,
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
        let outbox_journal = Journal::open(&platform, options.directory.join(OUTBOX_FILE_NAME)).await?;
        let store = StateStore::open(&platform, &options.directory, log.clone()).await?;
        tasks.spawn(log.clone().run_writer());
        tasks.spawn(outbox_journal.clone().run_writer());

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
            raft: raft.map_err(|error| ControlError::storage(&options.directory, error))?,
            platform,
            log,
            store,
            gate,
            serving_check: Default::default(),
            store_check: Default::default(),
            disk_usage: Default::default(),
            measurement_request: Default::default(),
            stats: Default::default(),
        });
        let liveness = Liveness::new(&member);
        let contact_table = ContactTable::new(&member, &transport, options.seeds);
        let client = PeerClient::new(&member, &liveness, &transport);
        let divergence = Divergence::new(&member, &client);
        let era_check = EraCheck::new(&member, options.has_archive);
        let proposer = Proposer::new(&member, &liveness, &client);
        let confirmer = VersionConfirmer::new(&member, &liveness, &client, &divergence, &era_check);
        let answer_confirmer = AnswerConfirmer::new(&member, &client, &divergence, &era_check);
        let outbox = OutboxService::new(&member, &liveness, &client, &proposer, &outbox_journal);
        let position_reporter = PositionReporter::new(&member, &proposer, &confirmer);
        let follower = Follower::new(&member, &liveness, &contact_table, &client, &divergence);
        let recovery = Recovery::new(&member, &contact_table, &client, &outbox);
        let mover = ShardMover::new(&member, &client, &proposer, &outbox);
        let leader_tasks = LeaderTasks::new(&member, &liveness, &client, &mover);
        let era_tasks = EraTasks::new(&member, &client, &divergence, &era_check, &proposer, &confirmer);
        let pinger = Pinger::new(&member, &liveness, &contact_table, &client, &divergence);
        let dispatcher = Dispatcher::new(
            &member,
            &liveness,
            &divergence,
            &era_check,
            &answer_confirmer,
            &outbox,
            &follower,
            &recovery,
            &mover,
            &contact_table,
        );
        contact_table.update_contacts();
        // The damaged files are being rewritten, and the node may wait long for its first state.
        report_damage(&member, &outbox);

        dispatcher.register(&client, &*transport);
        let spawn = |task: BoxFuture<'static, ()>| tasks.spawn(seed_random(&member.platform, task));
        spawn(follower.clone().watch_state().boxed());
        spawn(recovery.clone().recover().boxed());
        spawn(follower.clone().follow_deltas().boxed());
        spawn(proposer.clone().run_proposer().boxed());
        spawn(pinger.clone().ping_peers().boxed());
        spawn(outbox.clone().drain_outbox().boxed());
        spawn(leader_tasks.clone().manage_placement().boxed());
        spawn(leader_tasks.clone().manage_voters().boxed());
        spawn(era_tasks.clone().run_eras().boxed());
        spawn(era_tasks.clone().track_continuity().boxed());
        spawn(position_reporter.clone().report_queued_positions().boxed());
        spawn(divergence.clone().handle_divergence(options.directory).boxed());

        member.store.wait_for_version(1).await;
        contact_table.update_contacts();
        let components = Components {
            member,
            liveness,
            contact_table,
            client,
            divergence,
            era_check,
            proposer,
            confirmer,
            answer_confirmer,
            outbox,
            position_reporter,
            mover,
            leader_tasks,
            _dispatcher: dispatcher,
        };
        Ok(Self { components: Arc::new(components), tasks })
    }

    /// Lets this node receive shards while `is_serving` holds. Only the first call counts.
    pub fn set_serving_check(&self, is_serving: impl Fn() -> bool + Send + Sync + 'static) {
        self.components.member.serving_check.get_or_init(|| Box::new(is_serving));
    }

    /// Tells the peers that this node cannot store records while `is_unwritable` holds. Only the first call counts.
    pub fn set_store_check(&self, is_unwritable: impl Fn() -> bool + Send + Sync + 'static) {
        self.components.member.store_check.get_or_init(|| Box::new(is_unwritable));
    }

    /// Changes what this node reports to the leader about its disk.
    pub fn update_disk_usage(&self, update: impl FnOnce(&mut DiskUsage)) {
        update(Arc::make_mut(self.components.member.disk_usage.lock().get_or_insert_default()));
    }

    /// Waits until the leader needs [`DiskUsage::measured_bytes`].
    pub async fn wait_for_measurement_request(&self) {
        self.components.member.measurement_request.notified().await;
    }

    /// Whether `node`, which is this node or shares a shard with it, reports a full, failed or hung disk.
    pub fn is_node_unwritable(&self, node: NodeId) -> bool {
        self.components.liveness.is_node_unwritable(node)
    }

    /// Returns the id of this node.
    pub fn get_node_id(&self) -> NodeId {
        self.components.member.id
    }

    /// Returns the node's latest state. It is durable on this node, and may be stale.
    pub fn get_state(&self) -> Arc<ControlState> {
        self.components.member.get_state()
    }

    /// Returns a receiver of the states that [`Control::get_state`] returns.
    pub fn subscribe(&self) -> watch::Receiver<Arc<ControlState>> {
        self.components.member.store.published.subscribe()
    }

    /// Waits, without a timeout, until the node's state has at least `version`.
    pub async fn wait_for_version(&self, version: u64) {
        self.components.member.store.wait_for_version(version).await;
    }

    /// Brings the node's state up to everything that was committed before the call, and returns that
    /// version. Without a majority it fails within 2 s, and usually at once.
    pub async fn confirm_version(&self) -> Result<u64, ControlError> {
        self.components.confirmer.confirm_version().await
    }

    /// Returns whether the state has everything that was committed before the call, except for later heads of the
    /// transparency log and the audit log. That waits for no slow node, unless this one has a change to apply.
    ///
    /// `fallback` confirms the whole state. It decides if the voters are late or cannot tell, as during an election.
    pub async fn confirm_for_answers(&self, fallback: impl Future<Output = bool>) -> bool {
        let mut confirmation = std::pin::pin!(self.components.answer_confirmer.confirm_answer_state());
        match tokio::time::timeout(FALLBACK_DELAY, &mut confirmation).await {
            Ok(is_confirmed) => is_confirmed || fallback.await,
            Err(_) => tokio::select! {
                biased;
                true = confirmation => true,
                is_confirmed = fallback => is_confirmed,
            },
        }
    }

    /// Returns a version up to that of `state` that gives the same answers, and that other nodes probably have already.
    pub fn find_answer_version(&self, state: &ControlState) -> u64 {
        self.components.answer_confirmer.find_last_answer_change(0, state.version)
    }

    /// Returns whether `state`, which this node had earlier, gives the same answers as its present state.
    pub fn is_current_for_answers(&self, state: &ControlState) -> bool {
        self.components.answer_confirmer.find_last_answer_change(state.version, self.get_state().version)
            == state.version
    }

    /// Runs `future`, which waits for later states. Its request stalls while this node's disk delays those.
    pub async fn watch_disk_stalls<F: Future>(&self, future: F) -> F::Output {
        tokio::select! {
            biased;
            output = future => output,
            never = self.components.answer_confirmer.report_disk_stalls() => match never {},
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
        self.components.confirmer.confirm_version_without_leader().await
    }

    /// Commits `command` at most once, and returns when the node's state shows it. Concurrent calls
    /// share a log entry. Without a majority it fails after 10 s.
    pub async fn propose(&self, command: Command) -> Result<Outcome, ControlError> {
        self.components.proposer.submit(&command).await
    }

    /// Like [`Control::propose`], but the command is refused unless its preconditions hold directly before it.
    pub async fn propose_conditional(&self, command: ConditionalCommand) -> Result<Outcome, ControlError> {
        self.components.proposer.submit_conditional(command).await
    }

    /// Like [`Control::propose`], and the only safe way to commit a change of a shard's replicas.
    pub async fn change_layout(&self, command: Command) -> Result<Outcome, ControlError> {
        self.components.mover.change_layout(command).await
    }

    /// Commits `commands` in order. Each succeeds or fails by itself.
    pub async fn propose_all(&self, commands: Vec<Command>) -> Vec<Result<Outcome, ControlError>> {
        let results: Vec<_> = commands.iter().map(|command| self.components.proposer.submit(command)).collect();
        join_all(results).await
    }

    /// Records `finding` unless it is known or over the quota. Succeeds when it is durable on this node and on a
    /// peer. Only then may the caller do anything after which the defect cannot be detected again.
    pub async fn report_finding(&self, finding: Finding) -> Result<(), ControlError> {
        let report_id = finding.get_report_id();
        self.components.outbox.queue_finding(finding);
        let (local_result, peer_result) =
            join(self.components.outbox.sync_outbox(), self.components.outbox.replicate_finding(report_id)).await;
        local_result.and(peer_result)
    }

    /// Returns the findings in this node's outbox, or those that concern `robot`.
    pub fn list_pending_findings(&self, robot: Option<RobotId>) -> Vec<Finding> {
        self.components.outbox.list_pending_findings(robot)
    }

    /// Returns the recorded findings and those in the outboxes of all reachable nodes, or those that
    /// concern `robot`.
    pub async fn list_findings(&self, robot: Option<RobotId>) -> FindingList {
        self.components.outbox.list_findings(robot).await
    }

    /// Whether this node has, since its start, reached the state that its peers had.
    pub fn has_caught_up(&self) -> bool {
        self.components.contact_table.has_caught_up()
    }

    /// Returns whether the state has been compared with the archive since a majority of the voters last started, or
    /// there is no archive. The version must be confirmed first. It waits briefly after a start or an election.
    pub async fn confirm_lineage(&self) -> bool {
        !self.components.era_check.needs_archive(&self.get_state())
            || self.components.era_check.wait_for_checked_era().await
    }

    /// Decides for every reader whether the state is confirmed: it is the latest, which `is_latest` states, and no later one
    /// is known or possible outside the cluster.
    pub async fn confirm_history(&self, is_latest: bool) -> bool {
        // The check of the era also commits the lost history's expiries, which even an unconfirmed answer enforces.
        let needs_check = is_latest || self.get_state().find_open_gap().is_some();
        needs_check && self.confirm_lineage().await && is_latest && !self.get_state().is_history_incomplete()
    }

    /// As [`Self::confirm_lineage`], but also without an archive. A checked era has its own range of ids.
    pub async fn wait_for_checked_era(&self) -> bool {
        self.components.era_check.wait_for_checked_era().await
    }

    /// Returns for how long this node has known the present era as checked, if it is.
    pub fn get_checked_duration(&self) -> Duration {
        self.components.era_check.get_duration()
    }

    /// Returns once the state has `position`, which `cause` has seen, or a gap for it.
    pub async fn report_position(&self, position: Position, cause: GapCause) -> Result<(), ControlError> {
        self.components.position_reporter.report_position(position, cause).await
    }

    /// As [`Self::report_position`], in the background and until a leader has answered.
    pub fn queue_position(&self, position: Position, cause: GapCause) {
        self.components.position_reporter.queue_position(position, cause);
    }

    /// Records that `witness`, which has cosigned a checkpoint of `size`, refuses the log. That opens a gap if the voters can
    /// have been rolled back.
    pub async fn report_witness_refusal(
        &self,
        discriminator: u64,
        witness: String,
        size: u64,
    ) -> Result<(), ControlError> {
        // The archive's positions come first, because they date the gap.
        self.confirm_lineage().await;
        let (node, time) = (self.components.member.id, self.components.member.platform.clock.get_wall_time());
        match self.get_state().create_refusal_command(discriminator, witness, size, node, time) {
            Some(command) => self.propose(command).await.map(drop),
            None => Ok(()),
        }
    }

    /// Returns once the node must restart, because it has applied changes that the voters have lost. The next start
    /// must call [`crate::supersede_diverged_state`] first.
    pub async fn wait_for_divergence(&self) {
        self.components.divergence.wait_for_restart_request().await;
    }

    /// Makes this node reach `node` at `address` until the registered address changes. It needs no majority.
    pub fn set_pending_address(&self, node: &cbb_control_state::Node, address: String) {
        let (registered_address, time) = (node.address.clone(), self.components.member.platform.clock.get_wall_time());
        let pending_address = PendingAddress { node: node.id, registered_address, address, time };
        self.components.contact_table.add_pending_addresses([pending_address]);
    }

    /// Returns the address of `node` that is in use without being registered.
    pub fn get_pending_address(&self, node: NodeId) -> Option<String> {
        self.components.contact_table.get_pending_address(node)
    }

    /// Sends the registered and the pending addresses to `nodes`. Returns whether all of them have answered.
    pub async fn share_addresses(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        let Components { contact_table, client, .. } = &*self.components;
        let message = contact_table.create_address_message();
        let calls = nodes.into_iter().map(|node| client.call(node, message.clone(), ADDRESS_SHARING_TIMEOUT));
        join_all(calls).await.iter().all(Result::is_ok)
    }

    /// Whether `state` knows each seed. The seeds are kept apart from the data, so otherwise `state` is outdated.
    pub fn knows_every_seed(&self, state: &ControlState) -> bool {
        self.components.member.seeds.iter().all(|seed| state.nodes.get(*seed).is_some())
    }

    /// Whether this node is the leader. Two nodes may briefly both believe so.
    pub fn is_leader(&self) -> bool {
        self.components.member.is_leader()
    }

    /// Whether `node` is believed to be running. For a node that shares a shard with this one, the
    /// answer is at most 2 s old and needs no majority.
    pub fn is_node_live(&self, node: NodeId) -> bool {
        self.components.liveness.is_node_live(node)
    }

    /// Whether an operator has declared `node` lost or has removed it, so that recovery need not
    /// wait for it. Unlike the state, this includes declarations that no majority has recorded yet.
    pub fn is_declared_lost(&self, node: NodeId) -> bool {
        self.components.outbox.is_declared_lost(node)
    }

    /// Fails as [`Control::declare_lost`] does if `node` is unknown or is running.
    pub async fn check_stopped(&self, node: NodeId) -> Result<(), ControlError> {
        self.components.outbox.check_stopped(node).await
    }

    /// Declares in the name of `actor` that the data of the stopped `node` is gone. Needs no
    /// majority, and returns the nodes that have stored the declaration.
    pub async fn declare_lost(&self, node: NodeId, actor: String) -> Result<Vec<NodeId>, ControlError> {
        self.components.outbox.declare_lost(node, actor).await
    }

    /// Returns this node's view of the control plane.
    pub fn get_status(&self) -> ControlStatus {
        let Components { member, liveness, divergence, outbox, .. } = &*self.components;
        let (term, stop_reason) = {
            let metrics = member.raft.metrics();
            let metrics = metrics.borrow_watched();
            (metrics.current_term, metrics.running_state.as_ref().err().map(ToString::to_string))
        };
        ControlStatus {
            version: member.get_state().version,
            term,
            leader: member.get_leader().filter(|_| liveness.has_leader()),
            voters: member.get_membership().voter_ids().collect(),
            has_sole_voter: member.get_membership().get_joint_config().iter().any(|voters| voters.len() == 1),
            can_vote: member.gate.check_open().is_ok(),
            awaited_peers: member.gate.list_awaited_peers(),
            pending_finding_count: outbox.journal.lock().count_findings(),
            is_disk_failing: member.log.is_failing() || outbox.journal.is_failing(),
            is_diverged: divergence.is_diverged(),
            stop_reason,
        }
    }

    /// Returns the counters.
    pub fn get_stats(&self) -> &Stats {
        &self.components.member.stats
    }

    /// Hands over the leadership if this node has it, and stops the control plane.
    pub async fn shutdown(&self) {
        let Components { member, leader_tasks, outbox, proposer, .. } = &*self.components;
        let shutdown = async {
            leader_tasks.transfer_leadership(|_| true).await;
            outbox.journal.sync().await;
            let _ = member.raft.shutdown().await;
        };
        let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, seed_random(&member.platform, shutdown)).await;
        self.tasks.stop();
        proposer.clear();
    }
}

/// Reports each file of the control directory that was damaged at the start.
fn report_damage(member: &Member, outbox: &OutboxService) {
    let files = [
        ("Raft log", member.log.was_damaged),
        ("snapshot", member.store.was_damaged),
        ("findings outbox", outbox.journal.was_damaged),
    ];
    for (file, _) in files.into_iter().filter(|(_, was_damaged)| *was_damaged) {
        let detail = format!("node {} found its control plane's {file} damaged at its start", member.id);
        let time = member.platform.clock.get_wall_time();
        let discriminator = member.platform.generate_random();
        outbox.queue_finding(Finding {
            discriminator,
            ..Finding::new(FindingKind::StorageDamage, member.id, time, detail)
        });
    }
}
