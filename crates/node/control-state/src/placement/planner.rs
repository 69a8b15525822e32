//! Replacement, draining, splitting and rebalancing of shards.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{NodeId, ShardId};

use crate::{Command, ControlState, Node, NodeStatus, QUORUM_SIZE, Shard};

/// The most commands in one plan, which bounds the leader's time per round.
const MAX_PLAN_LENGTH: usize = 256;
/// A shard is split when its load exceeds the enrolment limit by this factor.
const SPLIT_FACTOR: u64 = 2;
/// A replica moves only between nodes whose loads differ by more than this share of the mean.
const IMBALANCE_PERCENT: u64 = 20;

/// What the leader knows about the nodes beyond the control state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterHealth {
    /// The nodes that have reported recently. Only they receive shards.
    pub live: BTreeSet<NodeId>,
    /// The nodes that have been silent for longer than the replacement grace period.
    pub dead: BTreeSet<NodeId>,
    /// The nodes whose disk is full, has failed or hangs. They receive no shards, and complete no copy.
    pub unwritable: BTreeSet<NodeId>,
}

/// Returns the next commands that bring `state` closer to three well placed replicas per shard and
/// an even load. It changes at most one replica per shard, and is empty when nothing can improve.
pub fn plan_changes(state: &ControlState, health: &ClusterHealth) -> Vec<Command> {
    let mut copy_counts = BTreeMap::new();
    for shard in state.shards.iter() {
        for node in shard.replicas.iter().filter(|node| !shard.copied_by.contains(node)) {
            *copy_counts.entry(*node).or_default() += 1;
        }
    }
    let mut planner =
        Planner { state: state.clone(), health, copy_counts, changed: BTreeSet::new(), commands: Vec::new() };
    state.shards.iter().for_each(|shard| planner.replace_failed_replica(shard));
    state.shards.iter().for_each(|shard| planner.restore_write_quorum(shard));
    state.shards.iter().for_each(|shard| planner.move_misplaced_replica(shard));
    state.shards.iter().for_each(|shard| planner.split_overloaded_shard(shard));
    planner.balance_replicas();
    state.shards.iter().for_each(|shard| planner.balance_primary(shard));
    planner.commands
}

struct Planner<'a> {
    /// The state after the planned commands.
    state: ControlState,
    health: &'a ClusterHealth,
    /// For each node, the shards that it has yet to copy.
    copy_counts: BTreeMap<NodeId, u32>,
    changed: BTreeSet<ShardId>,
    commands: Vec<Command>,
}

impl Planner<'_> {
    /// Restores the third copy without waiting for running copies, because redundancy comes first.
    /// If no third failure domain has a node for the copy, the copy goes to one of the other two.
    fn replace_failed_replica(&mut self, shard: &Shard) {
        let live_count = shard.replicas.iter().filter(|id| self.health.live.contains(id)).count();
        // Without a live quorum the old set cannot be fenced, so only an operator may decide.
        let is_failed =
            |id: &NodeId| self.state.nodes.is_gone(*id) || (live_count >= QUORUM_SIZE && self.health.dead.contains(id));
        let replacement = shard.replicas.into_iter().filter(is_failed).find_map(|failed| {
            let target = self.choose_target(shard, failed, |_| true);
            Some((failed, target.or_else(|| self.choose_target_in_used_domain(shard, failed))?))
        });
        if let Some((failed, target)) = replacement {
            self.replace_replica(shard, failed, target);
        }
    }

    /// Moves one of two replicas in one failure domain at once if the third replica cannot write, because the
    /// shard acknowledges nothing until then.
    fn restore_write_quorum(&mut self, shard: &Shard) {
        let live_replicas = || shard.replicas.into_iter().filter(|id| self.health.live.contains(id));
        if live_replicas().count() >= QUORUM_SIZE
            && !self.state.nodes.is_write_quorum(live_replicas().filter(|id| !self.health.unwritable.contains(id)))
            && !self.changed.contains(&shard.id)
            && let Some(source) = self.find_replica_in_shared_domain(shard)
            && let Some(target) = self.choose_target(shard, source, |_| true)
        {
            self.replace_replica(shard, source, target);
        }
    }

    /// Moves a replica off a node that is draining, lacks a label or shares a failure domain.
    fn move_misplaced_replica(&mut self, shard: &Shard) {
        let Some(site) = self.state.sites.get(shard.site) else {
            return;
        };
        let shared_replica = self.find_replica_in_shared_domain(shard);
        let is_unfit = |id: &NodeId| self.state.nodes.get(*id).is_some_and(|node| !node.can_store(site));
        let sources = shard.replicas.into_iter().filter(is_unfit).chain(shared_replica);
        let replacement = sources.filter(|source| self.can_move_replica(shard, *source)).find_map(|source| {
            // A shard that is in two failure domains already loses nothing by staying in two.
            let can_share_domain = shared_replica.is_some() && is_unfit(&source);
            let choose_fallback = || self.choose_target_in_used_domain(shard, source).filter(|_| can_share_domain);
            Some((source, self.choose_target(shard, source, |_| true).or_else(choose_fallback)?))
        });
        // Waiting for the best target moves each replica once.
        if let Some((source, target)) = replacement.filter(|(_, target)| self.can_copy(*target)) {
            self.replace_replica(shard, source, target);
        }
    }

    /// Returns a replica that has the failure domain of an earlier replica.
    fn find_replica_in_shared_domain(&self, shard: &Shard) -> Option<NodeId> {
        let [first, second, third] = shard.replicas;
        let mut pairs = [[first, second], [first, third], [second, third]].into_iter();
        pairs.find(|pair| !self.state.nodes.is_write_quorum(*pair)).map(|[_, later]| later)
    }

    fn split_overloaded_shard(&mut self, shard: &Shard) {
        if shard.load > self.state.get_shard_load_limit().saturating_mul(SPLIT_FACTOR) && self.is_settled(shard) {
            self.push(shard.id, Command::SplitShard { shard: shard.id });
        }
    }

    /// Moves one replica off each node above the mean, if that narrows the gap to its target.
    fn balance_replicas(&mut self) {
        let mut nodes: Vec<NodeId> = (self.state.nodes.iter())
            .filter(|node| node.status == NodeStatus::Active && self.health.live.contains(&node.id))
            .map(|node| node.id)
            .collect();
        nodes.sort_by_key(|node| Reverse(self.get_load(*node)));
        let Some(min_load) = nodes.last().map(|node| self.get_load(*node)) else {
            return;
        };
        let mean_load = nodes.iter().map(|node| self.get_load(*node)).sum::<u64>() / nodes.len() as u64;
        let threshold = mean_load * IMBALANCE_PERCENT / 100;
        for &source in &nodes {
            let source_load = self.get_load(source);
            if source_load <= min_load + threshold || self.commands.len() >= MAX_PLAN_LENGTH {
                continue;
            }
            let mut shards: Vec<Arc<Shard>> = (self.state.shards.iter_node(source))
                .filter(|shard| shard.load > 0 && self.is_settled(shard))
                .cloned()
                .collect();
            shards.sort_by_key(|shard| Reverse(shard.load));
            let found = shards.iter().find_map(|shard| {
                // A gap above the shard's load means that the move strictly lowers the sum of the
                // squared node loads, so rebalancing terminates.
                let min_gap = threshold.max(shard.load + shard.load / 4);
                if source_load <= min_load + min_gap {
                    return None;
                }
                let is_light = |node: &Node| self.get_load(node.id) + min_gap < source_load && self.can_copy(node.id);
                Some((shard, self.choose_target(shard, source, is_light)?))
            });
            if let Some((shard, target)) = found {
                self.replace_replica(shard, source, target);
            }
        }
    }

    /// Hands the deferred work of a shard to a replica that has clearly less of it. No data moves.
    fn balance_primary(&mut self, shard: &Shard) {
        let get_primary_load = |index: &usize| self.state.shards.get_node_load(shard.replicas[*index]).primary_load;
        let lightest = (0..shard.replicas.len()).min_by_key(get_primary_load).unwrap_or(0);
        if shard.load > 0
            && get_primary_load(&0) > get_primary_load(&lightest) + shard.load + shard.load / 2
            && self.is_settled(shard)
        {
            let mut replicas = shard.replicas;
            replicas.swap(0, lightest);
            self.push(shard.id, Command::SetShardReplicas { shard: shard.id, expected_epoch: shard.epoch, replicas });
        }
    }

    fn get_load(&self, node: NodeId) -> u64 {
        self.state.shards.get_node_load(node).replica_load
    }

    fn can_copy(&self, node: NodeId) -> bool {
        self.copy_counts.get(&node).is_none_or(|count| *count < self.state.settings.max_copies_per_node)
    }

    /// Whether `shard` has three complete, live copies and is not yet part of the plan.
    fn is_settled(&self, shard: &Shard) -> bool {
        shard.is_fully_copied()
            && !self.changed.contains(&shard.id)
            && shard.replicas.iter().all(|node| self.health.live.contains(node))
    }

    /// Whether the replica on `source` may move. An unwritable one need not wait for copies that cannot complete.
    fn can_move_replica(&self, shard: &Shard, source: NodeId) -> bool {
        let ClusterHealth { live, unwritable, .. } = self.health;
        let is_idle = |node| live.contains(node) && (shard.copied_by.contains(node) || unwritable.contains(node));
        self.is_settled(shard)
            || unwritable.contains(&source) && !self.changed.contains(&shard.id) && shard.replicas.iter().all(is_idle)
    }

    fn can_receive(&self, node: NodeId) -> bool {
        self.health.live.contains(&node) && !self.health.unwritable.contains(&node)
    }

    /// Returns a node to replace `source` in a failure domain that the other two replicas lack.
    fn choose_target(&self, shard: &Shard, source: NodeId, accept: impl Fn(&Node) -> bool) -> Option<NodeId> {
        let others: Vec<NodeId> = shard.replicas.into_iter().filter(|node| *node != source).collect();
        let is_candidate = |node: &Node| node.id != source && self.can_receive(node.id) && accept(node);
        self.state.choose_node(self.state.sites.get(shard.site)?, &others, is_candidate)
    }

    /// Returns a node to replace `source` in any failure domain, if the other two replicas are a write quorum.
    fn choose_target_in_used_domain(&self, shard: &Shard, source: NodeId) -> Option<NodeId> {
        let others = shard.replicas.into_iter().filter(|node| *node != source);
        let site = self.state.sites.get(shard.site).filter(|_| self.state.nodes.is_write_quorum(others))?;
        self.state.choose_node(site, &[], |node| !shard.replicas.contains(&node.id) && self.can_receive(node.id))
    }

    fn replace_replica(&mut self, shard: &Shard, source: NodeId, target: NodeId) {
        // The new replica goes last, so that the primary is a node that already has the data.
        let mut replicas = shard.replicas;
        replicas.sort_by_key(|node| *node == source);
        let replicas = replicas.map(|node| if node == source { target } else { node });
        let command = match self.state.nodes.has_shared_failure_domain(replicas) {
            true => Command::SetShardReplicasInTwoDomains { shard: shard.id, expected_epoch: shard.epoch, replicas },
            false => Command::SetShardReplicas { shard: shard.id, expected_epoch: shard.epoch, replicas },
        };
        if self.push(shard.id, command) {
            *self.copy_counts.entry(target).or_default() += 1;
        }
    }

    /// Adds `command` to the plan if there is room and the state accepts it.
    fn push(&mut self, shard: ShardId, command: Command) -> bool {
        let is_accepted = self.commands.len() < MAX_PLAN_LENGTH && self.state.apply(command.clone()).is_ok();
        if is_accepted {
            self.changed.insert(shard);
            self.commands.push(command);
        }
        is_accepted
    }
}
