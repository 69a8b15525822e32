//! Nodes that return with an empty or old disk.

use cbb_consensus::ControlError;
use cbb_control_state::NodeStatus;
use cbb_format::NodeId;
use cbb_platform::MemoryFileSystem;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn each_node_in_turn_returns_with_an_empty_disk() {
    let mut cluster = Cluster::start(3, 1).await;
    for round in 0..6 {
        cluster.create_site(1, &format!("site-{round}")).await.unwrap();
        let id = cluster.get_roles()[round % 2];
        cluster.restart_with_disk(id, MemoryFileSystem::default());
        assert_eq!(cluster.assert_convergence().await.sites.iter().len(), round + 1);
    }
}

/// Without recovery, the rolled-back node and the lagging one would elect a leader that lacks the site.
#[tokio::test(start_paused = true)]
async fn old_disk_and_lagging_peer_form_no_majority() {
    let mut cluster = Cluster::start(3, 2).await;
    let [leader, rolled_back, lagging] = cluster.get_roles();
    let old_disk = cluster.copy_disk(rolled_back);
    cluster.isolate_node(lagging);
    cluster.create_site(leader, "committed").await.unwrap();
    cluster.crash_node(leader);
    cluster.restart_with_disk(rolled_back, old_disk);
    cluster.heal_network();
    sleep_seconds(30).await;
    assert!(cluster.iter_controls().all(|control| !control.is_leader()));
    assert_eq!(cluster.get_control(rolled_back).get_status().awaited_peers, [NodeId(leader)]);

    cluster.start_node(leader);
    cluster.assert_convergence().await;
    assert!(cluster.has_site(lagging, "committed"));
}

/// The node has heard from both peers, but the only holder of the entry fails before it is copied.
#[tokio::test(start_paused = true)]
async fn recovered_node_supports_no_candidate_that_lacks_its_lost_entries() {
    let mut cluster = Cluster::start(3, 3).await;
    let [leader, holder, lagging] = cluster.get_roles();
    let old_disk = cluster.copy_disk(leader);
    cluster.isolate_node(lagging);
    cluster.create_site(leader, "committed").await.unwrap();
    cluster.restart_with_disk(leader, old_disk);
    cluster.heal_network();
    cluster.network.links.lock().cuts.insert((NodeId(holder), NodeId(lagging)));
    wait_until("the node has recovered", || {
        cluster.find_control(leader).is_some_and(|control| control.get_status().can_vote)
    })
    .await;
    cluster.isolate_node(holder);
    assert!(!cluster.has_site(leader, "committed"));
    sleep_seconds(30).await;
    assert!(cluster.iter_controls().all(|control| !control.is_leader()));

    cluster.heal_network();
    cluster.assert_convergence().await;
    assert!(cluster.has_site(lagging, "committed"));
}

#[tokio::test(start_paused = true)]
async fn node_with_an_empty_disk_acknowledges_no_deposed_leader() {
    let mut cluster = Cluster::start(3, 4).await;
    let [deposed, wiped, other] = cluster.get_roles();
    cluster.isolate_node(deposed);
    cluster.create_site(other, "committed").await.unwrap();
    cluster.heal_network();
    cluster.isolate_node(other);
    cluster.restart_with_disk(wiped, MemoryFileSystem::default());
    assert!(matches!(cluster.create_site(deposed, "conflicting").await, Err(ControlError::Unavailable(_))));

    cluster.heal_network();
    cluster.assert_convergence().await;
    assert!(cluster.has_site(deposed, "committed"));
}

#[tokio::test(start_paused = true)]
async fn whole_cluster_restarts_with_one_empty_disk() {
    for (node_count, seed) in [(3, 5), (3, 6), (7, 7)] {
        let mut cluster = Cluster::start(node_count, seed).await;
        cluster.create_site(2, "dock").await.unwrap();
        let leader = cluster.get_leader();
        (1..=node_count).for_each(|id| cluster.crash_node(id));
        cluster.disks.remove(&leader);
        (1..=node_count).for_each(|id| cluster.start_node(id));
        cluster.assert_convergence().await;
        assert!(cluster.has_site(leader, "dock"));
    }
}

#[tokio::test(start_paused = true)]
async fn five_voters_restart_with_one_gone_for_good() {
    let mut cluster = Cluster::start(5, 8).await;
    let leader = cluster.get_leader();
    cluster.create_site(leader, "dock").await.unwrap();
    (1..=5).for_each(|id| cluster.crash_node(id));
    (1..=5).filter(|id| *id != leader).for_each(|id| cluster.start_node(id));
    assert!(cluster.assert_convergence().await.sites.get_by_name("dock").is_some());
}

#[tokio::test(start_paused = true)]
async fn three_voters_restart_with_one_declared_lost() {
    let mut cluster = Cluster::start(3, 9).await;
    cluster.create_site(1, "dock").await.unwrap();
    (1..=3).for_each(|id| cluster.crash_node(id));
    (1..=2).for_each(|id| cluster.start_node(id));
    sleep_seconds(20).await;
    assert!(cluster.iter_controls().all(|control| !control.get_status().can_vote));
    let refusal = cluster.get_control(1).declare_lost(NodeId(2), "alice".into()).await.unwrap_err();
    assert!(refusal.to_string().contains("node-2 is running"), "{refusal}");

    let informed = cluster.get_control(1).declare_lost(NodeId(3), "alice".into()).await.unwrap();
    assert_eq!(informed, [NodeId(1), NodeId(2)]);
    cluster.restart_node(2);
    cluster.create_site(1, "yard").await.unwrap();
    sleep_seconds(2).await;
    let node = cluster.assert_convergence().await.nodes.get(NodeId(3)).unwrap().clone();
    assert_eq!((node.status, node.status_history[0].actor.as_str()), (NodeStatus::Lost, "alice"));

    // The recorded status covers later restarts, until the node returns.
    cluster.restart_node(1);
    cluster.restart_node(2);
    cluster.assert_convergence().await;
    cluster.start_node(3);
    wait_until("the node is active", || !cluster.get_control(1).is_declared_lost(NodeId(3))).await;
    assert_eq!(cluster.assert_convergence().await.sites.iter().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn emptied_leader_fetches_the_state_from_the_only_running_peer() {
    let mut cluster = Cluster::start(3, 11).await;
    let [leader, survivor, down] = cluster.get_roles();
    cluster.crash_node(down);
    cluster.create_site(leader, "committed").await.unwrap();
    wait_until("the survivor has the site", || cluster.has_site(survivor, "committed")).await;
    cluster.restart_with_disk(leader, MemoryFileSystem::default());
    wait_until("the emptied node has started", || cluster.find_control(leader).is_some()).await;
    wait_until("the emptied node has the site", || cluster.has_site(leader, "committed")).await;
    sleep_seconds(30).await;
    assert!(cluster.iter_controls().all(|control| !control.is_leader()));

    cluster.start_node(down);
    cluster.assert_convergence().await;
    assert!(cluster.has_site(down, "committed"));
}
