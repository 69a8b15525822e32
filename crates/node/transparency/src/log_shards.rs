//! Chooses the shards for the rounds and attestations, which every site needs.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cbb_control_state::{ControlState, Site};
use cbb_format::{NodeId, ShardId};

/// Returns the best shards, those of `own_node` first. A shard with a write quorum of nodes that `can_write` is better
/// than one without. Next, a shard is better if more `voters` may store its site: it then stays with the Raft majority
/// when a warehouse is cut off.
pub(crate) fn list_log_shards(
    state: &ControlState,
    own_node: NodeId,
    voters: &[NodeId],
    can_write: impl Fn(NodeId) -> bool,
) -> Vec<ShardId> {
    let count_voters =
        |site: &Site| voters.iter().filter_map(|id| state.nodes.get(*id)).filter(|node| node.can_store(site)).count();
    let voter_counts = BTreeMap::from_iter(state.sites.iter().map(|site| (site.id, count_voters(site))));
    let mut shards = Vec::from_iter(state.shards.iter().map(|shard| {
        let has_quorum = state.nodes.is_write_quorum(shard.replicas.into_iter().filter(|node| can_write(*node)));
        (Reverse((has_quorum, voter_counts.get(&shard.site))), !shard.replicas.contains(&own_node), shard.id)
    }));
    shards.sort_unstable();
    shards.iter().take_while(|(rank, ..)| *rank == shards[0].0).map(|(.., id)| *id).collect()
}

#[cfg(test)]
mod tests {
    use cbb_control_state::{Command, DEFAULT_ROBOT_LOAD, Enrollment, Fleet, Labels, NewNode, NewSite, Outcome};
    use cbb_format::{FleetId, SigningKey};

    use super::*;

    #[test]
    fn prefers_a_writable_shard_beside_most_voters_to_the_own_one() {
        let mut state = ControlState::new(Fleet { name: "fleet".into(), id: FleetId([0; _]), secret_seed: [0; 32] });
        let derive_key = |index| SigningKey::from_seed([index; 32]).get_public_key();
        for (location, indexes) in [("central", 1..=3), ("warehouse", 4..=6)] {
            let labels = Labels::from([("location".to_owned(), location.to_owned())]);
            for index in indexes.clone() {
                let (name, public_key, labels) = (format!("node-{index}"), derive_key(index), labels.clone());
                let (address, api_address, failure_domain) = (name.clone(), name.clone(), name.clone());
                let node = NewNode { name, address, api_address, public_key, failure_domain, labels, time: 0 };
                state.apply(Command::AddNode(node)).unwrap();
            }
            let site = NewSite { placement_labels: labels, ..NewSite::new(location) };
            let Ok(Outcome::Site(site)) = state.apply(Command::CreateSite(site)) else { panic!() };
            let (name, public_key, load) = (location.to_owned(), derive_key(indexes.end() + 10), DEFAULT_ROBOT_LOAD);
            state
                .apply(Command::EnrollRobot(Enrollment { name, site, public_key, chain: None, time: 0, load }))
                .unwrap();
        }
        let [central, warehouse] = ["central", "warehouse"].map(|name| state.robots.get_by_name(name).unwrap().shard);
        let voters = [1, 2, 3, 4, 5].map(NodeId);
        assert_eq!(list_log_shards(&state, NodeId(4), &voters, |_| true), [central]);
        assert_eq!(list_log_shards(&state, NodeId(3), &voters, |node| node.0 >= 3), [warehouse]);
    }
}
