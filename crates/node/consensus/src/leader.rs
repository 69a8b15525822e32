//! The leader's periodic work: marking nodes down, placing shards and choosing the voters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::placement::{
    ClusterHealth, choose_voters, list_oversized_shards, plan_changes, plan_replica_groups,
};
use cbb_control_state::{Command, ControlState, NodeStatus};
use cbb_format::{NodeId, ShardId};
use cbb_platform::{JobHandle, WorkClass};
use futures::future::join_all;
use openraft::{ChangeMembers, EmptyNode};
use tokio::time::Instant;

use crate::liveness::Liveness;
use crate::member::Member;
use crate::messages::{MeasureShards, RpcError};
use crate::moves::ShardMover;
use crate::peer_client::PeerClient;

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// A node that has been silent for this long is marked down in the control state.
const DOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// Disk usages change all the time, so they alone start a new plan only this often.
const REPLANNING_INTERVAL: Duration = Duration::from_secs(10);
const MEASUREMENT_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(30);
/// The actor recorded when a node that was declared lost returns.
const LEADER_ACTOR: &str = "cbb.leader";

/// The start of the period in which this node has been the leader without a pause. Silence before
/// that says nothing about another node.
struct LeadershipPeriod {
    since: Instant,
    /// The time in this period from which each unwritable node has been so.
    unwritable_since: BTreeMap<NodeId, Instant>,
    /// Reports the shards that fit on no node. It ends with the period, because a later leader decides anew.
    capacity_job: Option<JobHandle>,
}

impl LeadershipPeriod {
    fn new() -> Self {
        Self { since: Instant::now(), unwritable_since: BTreeMap::new(), capacity_job: None }
    }

    /// Waits for the next round in which `member` is the leader.
    async fn wait_for_round(&mut self, member: &Member) {
        loop {
            let start = Instant::now();
            tokio::time::sleep(ROUND_INTERVAL).await;
            let was_paused = start.elapsed() > DOWN_TIMEOUT / 2;
            if member.is_leader() && !was_paused {
                return;
            }
            *self = Self::new();
        }
    }

    fn get_silence(&self, tasks: &LeaderTasks, node: NodeId) -> Duration {
        match node == tasks.member.id {
            true => Duration::ZERO,
            false => tasks.liveness.get_last_contact(node).map_or(self.since, |time| time.max(self.since)).elapsed(),
        }
    }

    fn assess_health(&mut self, tasks: &LeaderTasks, state: &ControlState) -> ClusterHealth {
        let grace = Duration::from_secs(state.settings.replacement_grace_seconds).max(DOWN_TIMEOUT);
        let nodes = || state.nodes.iter_members().map(|node| node.id);
        let unwritable = BTreeSet::from_iter(nodes().filter(|node| tasks.liveness.is_node_unwritable(*node)));
        let get_start = |node: &NodeId| self.unwritable_since.get(node).copied().unwrap_or_else(Instant::now);
        self.unwritable_since = unwritable.iter().map(|node| (*node, get_start(node))).collect();
        ClusterHealth {
            live: nodes().filter(|node| *node == tasks.member.id || tasks.liveness.has_heard_recently(*node)).collect(),
            dead: nodes().filter(|node| self.get_silence(tasks, *node) > grace).collect(),
            failed_disks: unwritable
                .iter()
                .copied()
                .filter(|node| self.unwritable_since[node].elapsed() > grace)
                .collect(),
            unwritable,
            disk_usages: BTreeMap::new(),
        }
    }
}

/// The tasks that act only while this node is the leader.
pub(crate) struct LeaderTasks {
    member: Arc<Member>,
    liveness: Arc<Liveness>,
    client: Arc<PeerClient>,
    mover: Arc<ShardMover>,
}

impl LeaderTasks {
    pub fn new(
        member: &Arc<Member>,
        liveness: &Arc<Liveness>,
        client: &Arc<PeerClient>,
        mover: &Arc<ShardMover>,
    ) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            liveness: liveness.clone(),
            client: client.clone(),
            mover: mover.clone(),
        })
    }

    /// Proposes node state and placement changes while this node is the leader.
    pub async fn manage_placement(self: Arc<Self>) {
        let mut period = LeadershipPeriod::new();
        // The inputs for which the planner last found nothing to do, and when it did.
        let mut settled: Option<(Arc<ControlState>, ClusterHealth, Instant)> = None;
        let mut lost_since = BTreeMap::new();
        let job = self.member.platform.jobs.register("placement", "a change of the cluster's layout has failed");
        loop {
            period.wait_for_round(&self.member).await;
            let state = self.member.get_state();
            let mut health = period.assess_health(&self, &state);
            health.live.retain(|node| self.liveness.is_node_serving(*node));
            let mut commands = self.list_node_changes(&period, &state, &health);
            commands.extend(self.list_reactivations(&period, &state, &mut lost_since));
            // An earlier leader has left these.
            commands.extend(state.announced_moves.list_withdrawals().map(Command::Move));
            let is_settled = settled.as_ref().is_some_and(|(old_state, old_health, time)| {
                time.elapsed() < REPLANNING_INTERVAL
                    && old_state.shards.ptr_eq(&state.shards)
                    && old_state.registry_version == state.registry_version
                    && old_state.settings == state.settings
                    && *old_health == health
            });
            // Enrolment uses the groups, so they do not wait for a round without other changes.
            if !is_settled {
                commands.extend(plan_replica_groups(&state));
            }
            if commands.is_empty() && !is_settled {
                let inputs = (state.clone(), health.clone(), Instant::now());
                let get_usage = |node: NodeId| Some((node, self.liveness.get_disk_usage(node)?));
                health.disk_usages = state.nodes.iter_members().filter_map(|node| get_usage(node.id)).collect();
                let plan = move || (plan_changes(&state, &health), list_oversized_shards(&state, &health));
                let oversized_shards;
                (commands, oversized_shards) = self.member.platform.run_blocking(WorkClass::Reserved, plan).await;
                self.handle_oversized_shards(&mut period, &oversized_shards).await;
                settled = commands.is_empty().then_some(inputs);
                let state = self.member.get_state();
                let can_assign_ids = state.lineage.is_checked() && state.find_open_gap().is_none();
                commands.retain(|command| !command.assigns_id() || can_assign_ids);
            }
            let results = join_all(commands.iter().map(|command| self.mover.change_layout(command.clone()))).await;
            job.record_result(&results.iter().try_for_each(|result| result.as_ref().map(drop)));
            for (command, result) in commands.iter().zip(results) {
                match result {
                    Ok(_) => tracing::info!(?command, "changed the cluster layout"),
                    Err(error) => {
                        tracing::warn!(?command, %error, "cannot change the cluster layout")
                    }
                }
            }
        }
    }

    /// Reports `shards`, and asks their replicas for their measured sizes, which can be far below the estimates.
    async fn handle_oversized_shards(&self, period: &mut LeadershipPeriod, shards: &BTreeSet<ShardId>) {
        let Some(first_shard) = shards.first() else {
            period.capacity_job = None;
            return;
        };
        let register_job = || self.member.platform.jobs.register("capacity", "a replica has had no node to move to");
        period.capacity_job.get_or_insert_with(register_job).record_result(&Err::<(), _>(format!(
            "no eligible node has the free space for shard {first_shard} (shard_count={}); add a node or enlarge a disk",
            shards.len()
        )));
        let state = self.member.get_state();
        let replicas = shards.iter().filter_map(|id| state.shards.get(*id)).flat_map(|shard| shard.replicas);
        let nodes = BTreeSet::from_iter(replicas.filter(|node| self.liveness.is_node_live(*node)));
        join_all(nodes.into_iter().map(|node| self.client.call(node, MeasureShards, MEASUREMENT_REQUEST_TIMEOUT)))
            .await;
    }

    fn list_node_changes(
        &self,
        period: &LeadershipPeriod,
        state: &ControlState,
        health: &ClusterHealth,
    ) -> Vec<Command> {
        let time = self.member.platform.clock.get_wall_time();
        let mut commands = Vec::new();
        for node in state.nodes.iter_members() {
            let is_live = health.live.contains(&node.id);
            // Enrolment places new shards on a node that is marked down only if no other node is available.
            let is_unwritable = health.unwritable.contains(&node.id);
            if is_live && !is_unwritable && node.down_since.is_some() {
                commands.push(Command::SetNodeDown { node: node.id, down_since: None });
            } else if node.down_since.is_none() && (is_unwritable || period.get_silence(self, node.id) > DOWN_TIMEOUT) {
                let down_since = Some(time.saturating_sub(DOWN_TIMEOUT.as_nanos() as i64));
                commands.push(Command::SetNodeDown { node: node.id, down_since });
            }
        }
        commands
    }

    /// Reactivates each lost node that has made contact since `lost_since`, the time at which this
    /// leader first saw its status. Earlier contact can precede the declaration.
    fn list_reactivations(
        &self,
        period: &LeadershipPeriod,
        state: &ControlState,
        lost_since: &mut BTreeMap<NodeId, Instant>,
    ) -> Vec<Command> {
        let mut commands = Vec::new();
        let previous = std::mem::take(lost_since);
        for node in state.nodes.iter_members().filter(|node| node.status == NodeStatus::Lost) {
            let since =
                previous.get(&node.id).copied().filter(|&since| since > period.since).unwrap_or_else(Instant::now);
            lost_since.insert(node.id, since);
            if node.id == self.member.id || self.liveness.get_last_contact(node.id) > Some(since) {
                let (time, actor) = (self.member.platform.clock.get_wall_time(), LEADER_ACTOR.to_owned());
                commands.push(Command::SetNodeStatus { node: node.id, status: NodeStatus::Active, time, actor });
            }
        }
        commands
    }

    /// Moves the votes to healthy nodes while this node is the leader.
    pub async fn manage_voters(self: Arc<Self>) {
        let mut period = LeadershipPeriod::new();
        loop {
            period.wait_for_round(&self.member).await;
            let state = self.member.get_state();
            // A former voter whose vote is higher than the leader's refuses deltas. An election overtakes it.
            let own_vote = self.member.log.lock().vote;
            if self
                .liveness
                .get_highest_vote()
                .zip(own_vote)
                .is_some_and(|(other, own)| other.leader_id > own.leader_id)
            {
                self.transfer_leadership(|_| true).await;
                continue;
            }
            let mut health = period.assess_health(&self, &state);
            health.live.retain(|node| *node == self.member.id || self.liveness.can_vote(*node));
            let membership = self.member.get_membership();
            let configs = membership.get_joint_config();
            let voters = choose_voters(&state, &health, &configs.last().cloned().unwrap_or_default());
            let is_unchanged = configs[..] == [voters.clone()] && membership.nodes().count() == voters.len();
            if is_unchanged || voters.intersection(&health.live).count() <= voters.len() / 2 {
                continue;
            }
            let result = tokio::time::timeout(MEMBERSHIP_TIMEOUT, self.change_voters(&voters)).await;
            match result.unwrap_or_else(|error| Err(RpcError::new(error))) {
                Ok(()) => tracing::info!(?voters, "changed the voters"),
                Err(error) => tracing::warn!(?voters, %error, "cannot change the voters"),
            }
        }
    }

    async fn change_voters(&self, voters: &BTreeSet<NodeId>) -> Result<(), RpcError> {
        if !voters.contains(&self.member.id) && self.transfer_leadership(|node| voters.contains(&node)).await {
            return Ok(());
        }
        let membership = self.member.get_membership();
        for node in voters.iter().filter(|node| membership.get_node(node).is_none()) {
            // The node follows by deltas already, so it need not catch up first.
            self.member.raft.add_learner(*node, EmptyNode {}, false).await.map_err(RpcError::new)?;
        }
        self.member.raft.change_membership(voters.clone(), false).await.map_err(RpcError::new)?;
        let learners: BTreeSet<NodeId> = self.member.get_membership().membership().non_write_voter_ids().collect();
        if !learners.is_empty() {
            self.member
                .raft
                .change_membership(ChangeMembers::RemoveNodes(learners), false)
                .await
                .map_err(RpcError::new)?;
        }
        Ok(())
    }

    /// Asks a live voter that `is_eligible` accepts to take over, and returns whether one did.
    pub async fn transfer_leadership(&self, is_eligible: impl Fn(NodeId) -> bool) -> bool {
        let successor = self.member.list_other_voters().into_iter().find(|node| {
            is_eligible(*node) && self.liveness.has_heard_recently(*node) && self.liveness.can_vote(*node)
        });
        let Some(successor) = successor.filter(|_| self.member.is_leader()) else {
            return false;
        };
        let wait = self.member.raft.wait(Some(Duration::from_secs(1)));
        self.member.raft.trigger().transfer_leader(successor).await.is_ok()
            && wait.current_leader(successor, "leadership transfer").await.is_ok()
    }
}
