//! Replica groups: disjoint triples of nodes that store whole shards, so that a node replicates to two peers.
//!
//! A shard has nodes of at most one available group, and any nodes outside those groups. The groups only steer
//! placement. No promise depends on them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cbb_format::{NodeId, SiteId};

use crate::replica_groups::GroupCommand;
use crate::{Command, ControlState, Node, NodeStatus, ReplicaSet, Site};

impl ControlState {
    /// Returns the group of `node` if it is available: its nodes are up and can store `site`.
    /// Replaying the Raft log runs this function: see [`crate::Command`].
    pub(super) fn find_available_group(&self, node: NodeId, site: &Site) -> Option<ReplicaSet> {
        let is_available = |id: &NodeId| self.nodes.get(*id).is_some_and(|node| node.is_available_for(site));
        self.replica_groups.by_node.get(&node).copied().filter(|group| group.iter().all(is_available))
    }

    /// Whether `nodes` belong to more than one available group.
    pub(super) fn spans_groups(&self, nodes: impl IntoIterator<Item = NodeId>, site: &Site) -> bool {
        let mut groups = nodes.into_iter().filter_map(|node| self.find_available_group(node, site));
        groups.next().is_some_and(|first_group| groups.any(|group| group != first_group))
    }
}

impl Node {
    pub(super) fn is_available_for(&self, site: &Site) -> bool {
        self.down_since.is_none() && self.can_store(site)
    }
}

/// Returns the command that updates the groups after a change of the nodes or of the sites' labels.
///
/// The nodes of a group are active, are in three failure domains and can store the same sites. A group that still
/// meets these conditions stays. Fewer than six nodes get no group, because a single one would exclude no placement.
pub fn plan_replica_groups(state: &ControlState) -> Option<Command> {
    let restricted_sites = Vec::from_iter(state.sites.iter().filter(|site| !site.placement_labels.is_empty()));
    let list_sites =
        |node: &Node| restricted_sites.iter().filter(|site| node.can_store(site)).map(|site| site.id).collect();
    let mut free_nodes: BTreeMap<NodeId, (Vec<SiteId>, &str)> = (state.nodes.iter())
        .filter(|node| node.status == NodeStatus::Active)
        .map(|node| (node.id, (list_sites(node), node.failure_domain.as_str())))
        .collect();

    // A replica set in use makes a group to which its shards need not move.
    let mut set_loads = BTreeMap::<ReplicaSet, u64>::new();
    for shard in state.shards.iter() {
        *set_loads.entry(sort_nodes(shard.replicas)).or_default() += shard.load;
    }
    let mut used_sets = Vec::from_iter(set_loads.keys().copied());
    used_sets.sort_by_key(|set| Reverse(set_loads[set]));
    let mut groups = BTreeSet::new();
    for group in state.replica_groups.iter().chain(used_sets) {
        let get_sites = |node: &NodeId| free_nodes.get(node).map(|(sites, _)| sites);
        if group.iter().all(|node| get_sites(node).is_some() && get_sites(node) == get_sites(&group[0]))
            && !state.nodes.has_shared_failure_domain(group)
        {
            group.iter().for_each(|node| drop(free_nodes.remove(node)));
            groups.insert(group);
        }
    }

    let mut classes = BTreeMap::<Vec<SiteId>, BTreeMap<&str, Vec<NodeId>>>::new();
    for (node, (sites, domain)) in free_nodes.into_iter().rev() {
        classes.entry(sites).or_default().entry(domain).or_default().push(node);
    }
    groups.extend(classes.into_values().flat_map(|domains| form_groups(domains.into_values().collect())));
    if groups.len() < 2 {
        groups.clear();
    }
    let is_changed = !state.replica_groups.iter().eq(groups.iter().copied());
    is_changed.then(|| Command::Group(GroupCommand::SetGroups(groups.into_iter().collect())))
}

/// Returns as many groups as `domains` allow. Each takes the last node of the three largest domains.
fn form_groups(mut domains: Vec<Vec<NodeId>>) -> impl Iterator<Item = ReplicaSet> {
    std::iter::from_fn(move || {
        domains.sort_by_key(|nodes| (Reverse(nodes.len()), nodes.last().copied()));
        let [first, second, third] = domains.first_chunk_mut()?;
        Some(sort_nodes([third.pop()?, second.pop()?, first.pop()?]))
    })
}

pub(super) fn sort_nodes(mut nodes: ReplicaSet) -> ReplicaSet {
    nodes.sort_unstable();
    nodes
}
