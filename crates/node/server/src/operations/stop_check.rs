//! Decides whether every quorum survives the stop of one node.

use std::collections::{BTreeMap, BTreeSet};

use cbb_api::operations::NodeHealth;
use cbb_control_state::ControlState;
use cbb_format::NodeId;

use super::health::fetch_health;
use crate::Node;

/// Returns why `target` must keep running; an empty list means that it may stop.
pub async fn list_stop_blockers(node: &Node, state: &ControlState, target: NodeId) -> Vec<String> {
    let voters = node.control.get_status().voters;
    let mut peers: BTreeSet<NodeId> = state.shards.iter_node(target).flat_map(|shard| shard.list_nodes()).collect();
    peers.extend(&voters);
    peers.remove(&target);
    let health = fetch_health(node, peers).await;
    let mut reasons = list_shard_blockers(state, &health, target);
    reasons.extend(describe_voter_blocker(state, &health, &voters, target));
    reasons
}

fn get_name(state: &ControlState, node: NodeId) -> &str {
    state.nodes.get(node).map_or("", |node| &node.name)
}

/// Without `target`, each of its replica sets has a quorum only if both other members are complete.
fn list_shard_blockers(state: &ControlState, health: &BTreeMap<NodeId, NodeHealth>, target: NodeId) -> Vec<String> {
    let mut shard_counts = BTreeMap::<(NodeId, &str), usize>::new();
    for shard in state.shards.iter_node(target) {
        let replica_sets = shard.previous.iter().chain([&shard.replicas]).filter(|replicas| replicas.contains(&target));
        let peers: BTreeSet<NodeId> = replica_sets.flatten().copied().filter(|peer| *peer != target).collect();
        for peer in peers {
            let problem = match health.get(&peer) {
                None => "does not answer",
                Some(health) if !health.is_writable => "cannot write to its disk",
                Some(health) if !health.can_vote || health.incomplete_shards.contains(&shard.id.0) => "is catching up",
                Some(_) => continue,
            };
            *shard_counts.entry((peer, problem)).or_default() += 1;
        }
    }
    let describe = |((peer, problem), shard_count)| {
        format!("{} {problem}, so {shard_count} shard(s) would have no quorum", get_name(state, peer))
    };
    shard_counts.into_iter().map(describe).collect()
}

/// A restarted voter needs answers from a majority of the voters before it votes, so a majority
/// without `target` both keeps the control plane running and lets `target` return.
fn describe_voter_blocker(
    state: &ControlState,
    health: &BTreeMap<NodeId, NodeHealth>,
    voters: &[NodeId],
    target: NodeId,
) -> Option<String> {
    let (able, unable): (Vec<NodeId>, Vec<NodeId>) = (voters.iter().filter(|voter| **voter != target))
        .partition(|voter| health.get(voter).is_some_and(|health| health.can_vote));
    (voters.contains(&target) && able.len() <= voters.len() / 2).then(|| {
        let names: Vec<&str> = unable.iter().map(|voter| get_name(state, *voter)).collect();
        let cause = if names.is_empty() { String::new() } else { format!("{} cannot vote, so ", names.join(" and ")) };
        format!("{cause}the control plane would have {} of {} voters, which is no majority", able.len(), voters.len())
    })
}
