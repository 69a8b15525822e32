//! Decides whether every quorum survives the stop of one node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_api::operations::NodeHealth;
use cbb_control_state::{ControlState, ReplicaSet};
use cbb_format::NodeId;
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::health::fetch_health;
use crate::Node;
use crate::audit::count_sole_copies;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks a node how many audit chains it has yet to fetch. It also serves as the probe of a link.
#[derive(Serialize, Deserialize)]
struct CountMissingAuditChains;

impl Rpc for CountMissingAuditChains {
    const METHOD: &'static str = "operations.count_missing_audit_chains";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Result<Option<usize>, String>;
}

/// Asks a node whether the given node answers it.
#[derive(Serialize, Deserialize)]
struct ProbeLink(NodeId);

impl Rpc for ProbeLink {
    const METHOD: &'static str = "operations.probe_link";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Result<bool, String>;
}

pub(super) fn register_handlers(node: &Arc<Node>) {
    super::register(node, |node, CountMissingAuditChains| async move { Ok(node.audit.count_missing_chains()) });
    super::register(node, |node, ProbeLink(peer)| async move {
        Ok(node.mesh.call(peer, &CountMissingAuditChains, PROBE_TIMEOUT).await.is_ok())
    });
}

/// Returns why `target` must keep running; an empty list means that it may stop.
pub async fn list_stop_blockers(node: &Node, state: &ControlState, target: NodeId) -> Vec<String> {
    let voters = node.control.get_status().voters;
    let mut peers: BTreeSet<NodeId> = state.shards.iter_node(target).flat_map(|shard| shard.list_nodes()).collect();
    peers.extend(&voters);
    peers.remove(&target);
    let (health, audit_blockers) = tokio::join!(fetch_health(node, peers), list_audit_blockers(node, state, target));
    let mut reasons = list_shard_blockers(state, &health, target);
    reasons.extend(describe_domain_blocker(state, target));
    reasons.extend(describe_voter_blocker(state, &health, &voters, target));
    let replica_sets = state.shards.iter_node(target).flat_map(|shard| shard.previous.iter().chain([&shard.replicas]));
    let mut links = BTreeSet::new();
    for group in replica_sets.map(|replicas| &replicas[..]).chain([&voters[..]]).filter(|nodes| nodes.contains(&target))
    {
        let remaining = || group.iter().copied().filter(|member| health.contains_key(member));
        links
            .extend(remaining().flat_map(|from| remaining().map(move |to| (from, to))).filter(|(from, to)| from != to));
    }
    let probes = links.into_iter().map(|link| describe_cut_link(node, state, link));
    reasons.extend(join_all(probes).await.into_iter().flatten().chain(audit_blockers));
    reasons
}

/// The nodes that remain form a quorum only if they reach each other.
async fn describe_cut_link(node: &Node, state: &ControlState, (from, to): (NodeId, NodeId)) -> Option<String> {
    let is_connected = matches!(node.mesh.call(from, &ProbeLink(to), 2 * PROBE_TIMEOUT).await, Ok(Ok(true)));
    (!is_connected).then(|| format!("{} does not reach {}", get_name(state, from), get_name(state, to)))
}

/// `target` can have the last copy of a chain that another node has yet to fetch, or whose other holders are down.
async fn list_audit_blockers(node: &Node, state: &ControlState, target: NodeId) -> Vec<String> {
    let peers = state.nodes.iter_members().map(|member| member.id).filter(|peer| *peer != target);
    let check_peer = |peer| async move {
        Some((peer, node.mesh.call(peer, &CountMissingAuditChains, PROBE_TIMEOUT).await.ok()?.ok()?))
    };
    let (replies, health) = tokio::join!(join_all(Vec::from_iter(peers.map(check_peer))), fetch_health(node, [target]));
    let missing_counts = BTreeMap::from_iter(replies.into_iter().flatten());
    let describe_peer = |(peer, _)| format!("{} has not restored its copies of the audit log", get_name(state, peer));
    let incomplete_peers = missing_counts.clone().into_iter().filter(|(_, count)| *count != Some(0));
    let mut reasons = Vec::from_iter(incomplete_peers.map(describe_peer));
    if let Some(health) = health.get(&target) {
        let count =
            health.foreign_audit_chain_count + count_sole_copies(state, target, &missing_counts.into_keys().collect());
        let name = get_name(state, target);
        reasons.extend((count > 0).then(|| format!("{count} chain(s) of the audit log need the copy on {name}")));
    }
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

/// Without `target`, a shard acknowledges nothing if its other two replicas are in one failure domain.
fn describe_domain_blocker(state: &ControlState, target: NodeId) -> Option<String> {
    let replica_sets = state.shards.iter_node(target).map(|shard| shard.replicas);
    let needs_target = |replicas: &ReplicaSet| {
        replicas.contains(&target) && !state.nodes.is_write_quorum(replicas.iter().copied().filter(|id| *id != target))
    };
    let shard_count = replica_sets.filter(needs_target).count();
    (shard_count > 0).then(|| {
        format!("{shard_count} shard(s) would have replicas in only one failure domain, and so no write quorum")
    })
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
