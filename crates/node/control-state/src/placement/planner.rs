//! Replacement, draining, splitting and rebalancing of shards.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{NodeId, ShardId, SiteId};

use super::DiskUsage;
use super::groups::sort_nodes;
use crate::replica_groups::GroupCommand;
use crate::{Command, ControlState, Node, NodeStatus, QUORUM_SIZE, ReplicaSet, Shard};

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
    /// Those of `unwritable` that have been so for longer than the replacement grace period.
    pub failed_disks: BTreeSet<NodeId>,
    /// The latest report of each node. A node that has not reported yet counts as having room.
    pub disk_usages: BTreeMap<NodeId, Arc<DiskUsage>>,
}

/// Returns the next commands that bring `state` closer to three well placed replicas per shard and
/// an even load. It changes at most one replica per shard, and is empty when nothing can improve.
pub fn plan_changes(state: &ControlState, health: &ClusterHealth) -> Vec<Command> {
    let mut planner = Planner::new(state.clone(), health);
    planner.repair_shards();
    state.shards.iter().for_each(|shard| planner.split_overloaded_shard(shard));
    state.shards.iter().for_each(|shard| planner.advance_to_destination(shard));
    for shard in planner.state.shards.clone().iter() {
        planner.transfer_load(
            shard,
            &[],
            &planner.state.replica_groups.get_destination(shard.id).unwrap_or(shard.replicas),
        );
    }
    state.shards.iter().for_each(|shard| planner.gather_shard(shard));
    planner.balance_replicas();
    state.shards.iter().for_each(|shard| planner.balance_primary(shard));
    planner.commands
}

/// Returns the shards of which a replica must move, and cannot only because no node has room for the shard.
pub fn list_oversized_shards(state: &ControlState, health: &ClusterHealth) -> BTreeSet<ShardId> {
    let list_moved_shards = |health: &ClusterHealth| {
        let mut planner = Planner::new(state.clone(), health);
        // A move that only waits for other copies has room.
        planner.state.settings.max_copies_per_node = u32::MAX;
        planner.repair_shards();
        (planner.changed, planner.commands.len() < MAX_PLAN_LENGTH)
    };
    match list_moved_shards(health) {
        (moved_shards, true) => {
            &list_moved_shards(&ClusterHealth { disk_usages: BTreeMap::new(), ..health.clone() }).0 - &moved_shards
        }
        (_, false) => BTreeSet::new(),
    }
}

struct Planner<'a> {
    /// The state after the planned commands.
    state: ControlState,
    health: &'a ClusterHealth,
    /// For each node, the shards that it has yet to copy.
    copy_counts: BTreeMap<NodeId, u32>,
    /// The load of each node once every shard has reached its destination. Only balancing maintains it.
    loads: BTreeMap<NodeId, u64>,
    /// The same for each site.
    site_loads: BTreeMap<(SiteId, NodeId), u64>,
    changed: BTreeSet<ShardId>,
    commands: Vec<Command>,
}

impl<'a> Planner<'a> {
    fn new(state: ControlState, health: &'a ClusterHealth) -> Self {
        let mut copy_counts = BTreeMap::new();
        for shard in state.shards.iter() {
            for node in shard.replicas.iter().filter(|node| !shard.copied_by.contains(node)) {
                *copy_counts.entry(*node).or_default() += 1;
            }
        }
        let (changed, commands, loads, site_loads) = Default::default();
        Self { state, health, copy_counts, loads, site_loads, changed, commands }
    }

    /// Plans the moves that redundancy or an operator requires, the most urgent first.
    fn repair_shards(&mut self) {
        let shards = self.state.shards.clone();
        shards.iter().for_each(|shard| self.replace_failed_replica(shard));
        shards.iter().for_each(|shard| self.restore_write_quorum(shard));
        shards.iter().for_each(|shard| self.move_misplaced_replica(shard));
    }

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

    /// If two replicas of `shard` share a failure domain and the third replica cannot write, moves one of the two at
    /// once. The shard acknowledges nothing until that move.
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

    /// Moves a replica off a node that is draining, lacks a label, has a failed disk or shares a failure domain.
    fn move_misplaced_replica(&mut self, shard: &Shard) {
        let Some(site) = self.state.sites.get(shard.site) else {
            return;
        };
        let shared_replica = self.find_replica_in_shared_domain(shard);
        let has_failed_disk = |id: &NodeId| self.health.failed_disks.contains(id);
        let is_unfit = |id: &NodeId| self.state.nodes.get(*id).is_some_and(|node| !node.can_store(site));
        let sources = shard.replicas.into_iter().filter(|id| is_unfit(id) || has_failed_disk(id)).chain(shared_replica);
        let replacement = sources.filter(|source| self.can_move_replica(shard, *source)).find_map(|source| {
            // A shard that is written in two failure domains already loses nothing by staying in two.
            let can_share_domain = has_failed_disk(&source) || shared_replica.is_some() && is_unfit(&source);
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

    /// Moves the next replica of a shard that has a destination. Ends a move that is complete or cannot complete.
    fn advance_to_destination(&mut self, shard: &Shard) {
        let Some(destination) = self.state.replica_groups.get_destination(shard.id) else {
            return;
        };
        if sort_nodes(shard.replicas) == destination || !self.can_receive_shard(destination, shard) {
            self.push(shard.id, Command::Group(GroupCommand::SetDestination { shard: shard.id, destination: None }));
        } else if self.is_settled(shard) {
            let targets = destination.into_iter().filter(|node| !shard.replicas.contains(node) && self.can_copy(*node));
            let sources = shard.replicas.into_iter().rev().filter(|node| !destination.contains(node));
            let keeps_domains = |&(source, target): &(NodeId, NodeId)| {
                let replicas = shard.replicas.map(|node| if node == source { target } else { node });
                !self.state.nodes.has_shared_failure_domain(replicas)
            };
            let step =
                targets.flat_map(|target| sources.clone().map(move |source| (source, target))).find(keeps_domains);
            if let Some((source, target)) = step {
                self.replace_replica(shard, source, target);
            }
        }
    }

    /// Updates the loads for a move of `shard` from `sources` to `targets`.
    fn transfer_load(&mut self, shard: &Shard, sources: &[NodeId], targets: &[NodeId]) {
        for node in sources {
            *self.loads.entry(*node).or_default() -= shard.load;
            *self.site_loads.entry((shard.site, *node)).or_default() -= shard.load;
        }
        for node in targets {
            *self.loads.entry(*node).or_default() += shard.load;
            *self.site_loads.entry((shard.site, *node)).or_default() += shard.load;
        }
    }

    /// Gives a destination to a shard that spans replica groups, as after a replacement or an upgrade.
    fn gather_shard(&mut self, shard: &Shard) {
        let spans_groups = |site: &Arc<_>| self.state.spans_groups(shard.replicas, site);
        if self.can_rebalance(shard)
            && self.state.sites.get(shard.site).is_some_and(spans_groups)
            // A lighter group seldom justifies a further copy, because the other shards still move too.
            && let Some(destination) = self.choose_destination(shard, 2 * shard.load + 1)
        {
            self.set_destination(shard, destination);
        }
    }

    /// Returns the group with the lowest cost for `shard`. The load of the shard's site counts twice in that cost, which
    /// keeps a storm on many nodes, and each node that must copy the shard adds `copy_cost`.
    fn choose_destination(&self, shard: &Shard, copy_cost: u64) -> Option<ReplicaSet> {
        let compute_cost = |node: &NodeId| {
            let load = self.get_load(*node) + self.site_loads.get(&(shard.site, *node)).unwrap_or(&0);
            if shard.replicas.contains(node) { load - 2 * shard.load } else { load + copy_cost }
        };
        let groups = self.state.replica_groups.iter().filter(|group| self.can_receive_shard(*group, shard));
        groups.min_by_key(|group| group.iter().map(compute_cost).sum::<u64>())
    }

    /// Whether the nodes of `shard` that `group` lacks are, on average, over `min_gap` busier than their replacements.
    fn has_load_gap(&self, shard: &Shard, group: ReplicaSet, min_gap: u64) -> bool {
        let sources = shard.replicas.into_iter().filter(|node| !group.contains(node));
        let targets = group.into_iter().filter(|node| !shard.replicas.contains(node));
        sources.map(|node| self.get_load(node)).sum::<u64>() > targets.map(|node| self.get_load(node) + min_gap).sum()
    }

    fn set_destination(&mut self, shard: &Shard, destination: ReplicaSet) {
        let command = GroupCommand::SetDestination { shard: shard.id, destination: Some(destination) };
        if self.push(shard.id, Command::Group(command)) {
            self.transfer_load(shard, &shard.replicas, &destination);
        }
    }

    /// Moves one shard off each node above the mean, if that narrows the gap to its target. The whole shard moves to
    /// another replica group, or else one replica moves to a node that leaves the shard in at most one group.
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
                .filter(|shard| shard.load > 0 && self.can_rebalance(shard))
                .cloned()
                .collect();
            shards.sort_by_key(|shard| Reverse(shard.load));
            // A gap above the shard's load means that a move strictly lowers the sum of the
            // squared node loads, so rebalancing terminates.
            let get_min_gap = |shard: &Shard| threshold.max(shard.load + shard.load / 4);
            shards.retain(|shard| source_load > min_load + get_min_gap(shard));
            let group_move = shards.iter().find_map(|shard| {
                let destination = self.choose_destination(shard, get_min_gap(shard) - shard.load)?;
                self.has_load_gap(shard, destination, get_min_gap(shard)).then_some((shard, destination))
            });
            if let Some((shard, destination)) = group_move {
                self.set_destination(shard, destination);
                continue;
            }
            let replica_move = shards.iter().find_map(|shard| {
                let (site, others) =
                    (self.state.sites.get(shard.site)?, shard.replicas.iter().filter(|id| **id != source));
                let is_candidate = |node: &Node| {
                    self.get_load(node.id) + get_min_gap(shard) < source_load
                        && self.can_copy(node.id)
                        && !self.state.spans_groups(others.clone().copied().chain([node.id]), site)
                };
                Some((shard, self.choose_target(shard, source, is_candidate)?))
            });
            if let Some((shard, target)) = replica_move {
                self.replace_replica(shard, source, target);
                self.transfer_load(shard, &[source], &[target]);
            }
        }
    }

    /// Hands the deferred work of a shard to a replica that has clearly less of it. No data moves.
    fn balance_primary(&mut self, shard: &Shard) {
        let get_primary_load = |index: &usize| self.state.shards.get_node_load(shard.replicas[*index]).primary_load;
        let lightest = (0..shard.replicas.len()).min_by_key(get_primary_load).unwrap_or(0);
        if shard.load > 0
            && get_primary_load(&0) > get_primary_load(&lightest) + shard.load + shard.load / 2
            && self.can_rebalance(shard)
        {
            let mut replicas = shard.replicas;
            replicas.swap(0, lightest);
            self.push(shard.id, Command::SetShardReplicas { shard: shard.id, expected_epoch: shard.epoch, replicas });
        }
    }

    fn get_load(&self, node: NodeId) -> u64 {
        self.loads.get(&node).copied().unwrap_or(0)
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

    fn can_rebalance(&self, shard: &Shard) -> bool {
        self.is_settled(shard) && self.state.replica_groups.get_destination(shard.id).is_none()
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

    /// Whether `node` is a replica of `shard`, or has room for it beside the shards that it has yet to copy.
    fn has_room(&self, node: NodeId, shard: &Shard) -> bool {
        let usages = &self.health.disk_usages;
        let Some(usage) = usages.get(&node).filter(|_| !shard.replicas.contains(&node)) else {
            return true;
        };
        let compute_required_bytes = |shard: &Shard| {
            let sources = Vec::from_iter(shard.replicas.iter().filter_map(|id| usages.get(id).map(Arc::as_ref)));
            usage.compute_required_bytes(shard.id, &sources)
        };
        let copies = self.state.shards.iter_node(node).filter(|copy| copy.replicas.contains(&node));
        let incomplete_copies = copies.filter(|copy| !copy.copied_by.contains(&node)).map(|copy| &**copy);
        incomplete_copies.chain([shard]).map(compute_required_bytes).sum::<u64>() <= usage.free_bytes
    }

    fn can_receive_shard(&self, group: ReplicaSet, shard: &Shard) -> bool {
        let site = self.state.sites.get(shard.site);
        site.is_some_and(|site| self.state.find_available_group(group[0], site) == Some(group))
            && group.into_iter().all(|node| self.can_receive(node) && self.has_room(node, shard))
    }

    /// Returns a node to replace `source` in a failure domain that the other two replicas lack.
    fn choose_target(&self, shard: &Shard, source: NodeId, accept: impl Fn(&Node) -> bool) -> Option<NodeId> {
        let others: Vec<NodeId> = shard.replicas.into_iter().filter(|node| *node != source).collect();
        self.choose_node_by_room(shard, &others, |node| node.id != source && accept(node))
    }

    /// Returns a node to replace `source` in any failure domain, if the other two replicas are a write quorum.
    fn choose_target_in_used_domain(&self, shard: &Shard, source: NodeId) -> Option<NodeId> {
        let others = shard.replicas.into_iter().filter(|node| *node != source);
        let choose_node = || self.choose_node_by_room(shard, &[], |node| !shard.replicas.contains(&node.id));
        self.state.nodes.is_write_quorum(others).then(choose_node)?
    }

    /// Returns the best node for a copy of `shard` beside `others`, among those that have room and that `accept` accepts.
    /// A copy that does not fit would never complete, and would take a writable replica from each other shard of its target.
    fn choose_node_by_room(&self, shard: &Shard, others: &[NodeId], accept: impl Fn(&Node) -> bool) -> Option<NodeId> {
        let site = self.state.sites.get(shard.site)?;
        let is_candidate = |node: &Node| self.can_receive(node.id) && accept(node) && self.has_room(node.id, shard);
        self.state.choose_node(site, others, is_candidate)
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
