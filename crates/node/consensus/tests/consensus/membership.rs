//! Nodes that join, drain and die.

use std::collections::BTreeSet;

use cbb_control_state::placement::PlacementSettings;
use cbb_control_state::{Command, NodeStatus};
use cbb_format::NodeId;

use crate::cluster::*;

async fn start_with_robots(node_count: u32, seed: u64) -> Cluster {
    let cluster = Cluster::start(node_count, seed).await;
    let site = cluster.create_site(1, "dock").await.unwrap();
    let mut commands: Vec<_> = (0..600).map(|index| build_enrollment(site, index)).collect();
    commands
        .push(Command::SetPlacementSettings(PlacementSettings { replacement_grace_seconds: 20, ..Default::default() }));
    assert!(cluster.get_control(1).propose_all(commands).await.iter().all(Result::is_ok));
    cluster
}

fn count_shards(cluster: &Cluster, observer: u32, node: u32) -> usize {
    cluster.get_control(observer).get_state().shards.iter_node(NodeId(node)).count()
}

fn build_status_change(node: u32, status: NodeStatus) -> Command {
    Command::SetNodeStatus { node: NodeId(node), status, time: 0, actor: "alice".into() }
}

#[tokio::test(start_paused = true)]
async fn single_founder_grows_to_five_voters() {
    let mut cluster = Cluster::start(1, 1).await;
    for (id, voter_count) in [(2, 1), (3, 3), (4, 3), (5, 5), (6, 5)] {
        cluster.get_control(1).propose(build_add_node(id)).await.unwrap();
        cluster.start_node(id);
        sleep_seconds(5).await;
        cluster.assert_convergence().await;
        assert_eq!(cluster.get_voters(id).len(), voter_count, "with {id} nodes");
    }
    cluster.crash_node(1);
    cluster.create_site(6, "dock").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn joining_nodes_receive_shards() {
    let mut cluster = start_with_robots(3, 2).await;
    for id in 4..=6 {
        cluster.get_control(1).propose(build_add_node(id)).await.unwrap();
        cluster.start_node(id);
    }
    sleep_seconds(60).await;
    let state = cluster.assert_convergence().await;
    let mean_load = state.shards.get_total_load() * 3 / 6;
    for id in 1..=6 {
        let load = state.shards.get_node_load(NodeId(id)).replica_load;
        assert!(load.abs_diff(mean_load) < mean_load / 4, "node {id} has load {load}, the mean is {mean_load}");
    }
}

/// Such a node would be a second faulty replica beside any that fails.
#[tokio::test(start_paused = true)]
async fn joining_node_receives_no_shard_until_it_serves() {
    let mut cluster = start_with_robots(3, 2).await;
    let (control, Command::AddNode(node)) = (cluster.get_control(1).clone(), build_add_node(4)) else { panic!() };
    control.propose(Command::JoinNode(node)).await.unwrap();
    let site = cluster.create_site(1, "yard").await.unwrap();
    control.propose(build_enrollment(site, 1000)).await.unwrap();
    cluster.starting_nodes.lock().insert(4);
    cluster.start_node(4);
    sleep_seconds(30).await;
    control.propose(build_enrollment(cluster.create_site(1, "depot").await.unwrap(), 1001)).await.unwrap();
    let shard = control.get_state().shards.iter().next().unwrap().clone();
    let replicas = [2, 3, 4].map(NodeId);
    let forced_move = Command::SetShardReplicas { shard: shard.id, expected_epoch: shard.epoch, replicas };
    assert!(control.change_layout(forced_move).await.is_err());
    assert_eq!(count_shards(&cluster, 1, 4), 0);

    cluster.starting_nodes.lock().clear();
    wait_until("the node has shards", || count_shards(&cluster, 1, 4) > 0).await;
    assert_eq!(control.get_state().nodes.get(NodeId(4)).unwrap().down_since, None);
}

#[tokio::test(start_paused = true)]
async fn drained_leader_gives_up_its_shards_and_its_vote() {
    let mut cluster = start_with_robots(6, 3).await;
    let leader = cluster.get_leader();
    let other = leader % 6 + 1;
    let control = cluster.get_control(other).clone();
    assert!(control.propose(build_status_change(leader, NodeStatus::Removed)).await.is_err());
    control.propose(build_status_change(leader, NodeStatus::Draining)).await.unwrap();
    wait_until("the node is empty", || count_shards(&cluster, other, leader) == 0).await;
    control.propose(build_status_change(leader, NodeStatus::Removed)).await.unwrap();
    cluster.crash_node(leader);
    cluster.assert_convergence().await;
    assert_eq!(cluster.get_voters(other), (1..=6).filter(|id| *id != leader).collect::<BTreeSet<_>>());
}

#[tokio::test(start_paused = true)]
async fn dead_node_is_replaced_after_the_grace_period_and_refilled_on_return() {
    let mut cluster = start_with_robots(6, 4).await;
    sleep_seconds(10).await;
    let shard_count = count_shards(&cluster, 2, 1);
    cluster.crash_node(1);
    sleep_seconds(18).await;
    assert_eq!((count_shards(&cluster, 2, 1), cluster.get_voters(2).contains(&1)), (shard_count, true));
    wait_until("the node is replaced", || count_shards(&cluster, 2, 1) == 0 && !cluster.get_voters(2).contains(&1))
        .await;

    cluster.start_node(1);
    wait_until("the node has shards again", || count_shards(&cluster, 2, 1) > 0).await;
    cluster.assert_convergence().await;
}

#[tokio::test(start_paused = true)]
async fn node_declared_lost_just_after_its_crash_stays_lost() {
    let mut cluster = start_with_robots(4, 6).await;
    sleep_seconds(10).await;
    let leader = cluster.get_leader();
    let node = leader % 4 + 1;
    cluster.crash_node(node);
    cluster.get_control(leader).propose(build_status_change(node, NodeStatus::Lost)).await.unwrap();
    sleep_seconds(10).await;
    assert_eq!(cluster.get_control(leader).get_state().nodes.get(NodeId(node)).unwrap().status, NodeStatus::Lost);
}

/// Node 3's disk lists only a removed node and a retired key, and no leader can be elected without it.
#[tokio::test(start_paused = true)]
async fn voter_whose_disk_knows_no_present_member_recovers_through_a_seed() {
    let mut cluster = Cluster::start(3, 5).await;
    let old_disk = cluster.copy_disk(3);
    let control = cluster.get_control(2).clone();
    control.propose(build_add_node(4)).await.unwrap();
    cluster.start_node(4);
    control.propose(build_status_change(1, NodeStatus::Draining)).await.unwrap();
    wait_until("node 4 replaces node 1", || cluster.get_voters(2) == [2, 3, 4].into()).await;
    let (node, public_key) = (NodeId(2), derive_key(2));
    let commands = vec![
        build_status_change(1, NodeStatus::Removed),
        Command::AnnounceNodeKey { node, public_key, time: 0 },
        Command::RotateNodeKey { node, public_key },
    ];
    control.propose(Command::Atomic(commands)).await.unwrap();
    drop(control);
    cluster.crash_node(1);
    let state = cluster.assert_convergence().await;
    cluster.network.links.lock().rotated_keys.insert(node, public_key);
    cluster.seeds = vec![cbb_consensus::get_contact(state.nodes.get(NodeId(4)).unwrap())];

    cluster.restart_node(2);
    cluster.restart_with_disk(3, old_disk);
    cluster.assert_convergence().await;
    cluster.create_site(3, "dock").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn follower_reports_no_leader_once_its_leader_has_lost_the_majority() {
    let mut cluster = Cluster::start(5, 6).await;
    let leader = cluster.get_leader();
    (1..=5).filter(|id| *id != leader).take(3).for_each(|id| cluster.crash_node(id));
    sleep_seconds(5).await;
    assert_eq!(Vec::from_iter(cluster.iter_controls().map(|control| control.get_status().leader)), [None, None]);
}
