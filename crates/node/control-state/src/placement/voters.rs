//! The choice of the nodes that vote in Raft.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::NodeId;

use super::ClusterHealth;
use crate::{ControlState, Node, NodeStatus};

/// The numbers of voters that a cluster may have, largest first.
const VOTER_COUNTS: [usize; 3] = [5, 3, 1];

/// Returns the voters that the cluster should have, given its `current` ones: five, three or one,
/// spread over the failure domains, with as few changes as possible. A node that a single site
/// requires is the last choice, because that warehouse's uplink may fail.
pub fn choose_voters(state: &ControlState, health: &ClusterHealth, current: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let is_healthy = |node: &Node| node.status == NodeStatus::Active && !health.dead.contains(&node.id);
    let mut candidates: Vec<&Node> = (state.nodes.iter_members())
        .filter(|node| current.contains(&node.id) || (is_healthy(node) && health.live.contains(&node.id)))
        .map(|node| &**node)
        .collect();
    let healthy_count = candidates.iter().filter(|node| is_healthy(node)).count();
    // One healthy pair keeps a third voter: a single voter would make its disk the only copy.
    let min_count = candidates.len().min(current.len()).min(3);
    let voter_count = VOTER_COUNTS.into_iter().find(|count| *count <= healthy_count).unwrap_or(1).max(min_count);

    let is_dedicated = |node: &&&Node| {
        let sites = state.sites.iter().filter(|site| !site.placement_labels.is_empty() && node.can_store(site));
        sites.take(2).count() == 1
    };
    let dedicated_nodes: BTreeSet<NodeId> = candidates.iter().filter(is_dedicated).map(|node| node.id).collect();
    let mut voters = BTreeSet::new();
    let mut domain_counts: BTreeMap<&str, usize> = BTreeMap::new();
    while voters.len() < voter_count {
        let best = (0..candidates.len()).min_by_key(|index| {
            let node = candidates[*index];
            let domain_count = domain_counts.get(node.failure_domain.as_str()).copied().unwrap_or(0);
            (!is_healthy(node), dedicated_nodes.contains(&node.id), domain_count, !current.contains(&node.id), node.id)
        });
        let Some(index) = best else {
            return current.clone();
        };
        let node = candidates.swap_remove(index);
        *domain_counts.entry(&node.failure_domain).or_default() += 1;
        voters.insert(node.id);
    }
    voters
}
