//! Proposals, followers and the loss of the leader or the majority.

use cbb_consensus::ControlError;
use cbb_control_state::{Command, CommandError, NewSite, Outcome, SiteUpdate};
use cbb_format::NodeId;
use tokio::time::Instant;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn every_node_proposes_and_reads_its_own_write() {
    let cluster = Cluster::start(8, 1).await;
    assert_eq!(cluster.get_voters(8).len(), 5);
    for id in 1..=8 {
        let name = format!("site-{id}");
        cluster.create_site(id, &name).await.unwrap();
        assert!(cluster.has_site(id, &name));
        let reader = id % 8 + 1;
        cluster.get_control(reader).confirm_version().await.unwrap();
        assert!(cluster.has_site(reader, &name));
    }
    assert_eq!(cluster.assert_convergence().await.sites.iter().len(), 8);
}

#[tokio::test(start_paused = true)]
async fn bulk_enrolment_shares_few_entries_and_reports_each_refusal() {
    let cluster = Cluster::start(3, 2).await;
    let site = cluster.create_site(1, "dock").await.unwrap();
    let control = cluster.get_control(cluster.get_roles()[1]);
    let version = control.get_state().version;
    let mut commands: Vec<_> = (0..6000).map(|index| build_enrollment(site, index)).collect();
    commands[17] = build_enrollment(cbb_format::SiteId(99), 17);
    let results = control.propose_all(commands).await;
    assert!(matches!(results[17], Err(ControlError::Refused(CommandError::NotFound { .. }))));
    assert_eq!(results.iter().filter(|result| matches!(result, Ok(Outcome::Robot(_)))).count(), 5999);
    assert!(control.get_state().version < version + 10);
    assert_eq!(cluster.assert_convergence().await.robots.count_enrolled(), 5999);
}

#[tokio::test(start_paused = true)]
async fn applies_a_retried_proposal_once() {
    let cluster = Cluster::start(3, 3).await;
    let [leader, follower, _] = cluster.get_roles();
    let site = cluster.create_site(leader, "dock").await.unwrap();
    // Creating the site fails the second time, because the update has changed it by then.
    let update =
        SiteUpdate { site: cbb_format::SiteId(site.0 + 1), clock_error_bound_ns: Some(1), ..SiteUpdate::new(site) };
    let command = Command::Atomic(vec![Command::CreateSite(NewSite::new("yard")), Command::UpdateSite(update)]);
    cluster.network.links.lock().cuts.insert((NodeId(leader), NodeId(follower)));
    let heal = async {
        sleep_seconds(2).await;
        assert!(cluster.has_site(leader, "yard"));
        cluster.heal_network();
    };
    let (result, ()) = tokio::join!(cluster.get_control(follower).propose(command.clone()), heal);
    result.unwrap();
    assert!(matches!(cluster.get_control(follower).propose(command).await, Err(ControlError::Refused(_))));
}

#[tokio::test(start_paused = true)]
async fn proposal_survives_the_loss_of_the_leader() {
    let mut cluster = Cluster::start(3, 4).await;
    let [leader, follower, _] = cluster.get_roles();
    cluster.crash_node(leader);
    cluster.create_site(follower, "dock").await.unwrap();
    wait_until("the node is marked down", || {
        cluster.get_control(follower).get_state().nodes.get(NodeId(leader)).unwrap().down_since.is_some()
    })
    .await;
    assert!(!cluster.get_control(follower).is_node_live(NodeId(leader)));
    cluster.start_node(leader);
    cluster.assert_convergence().await;
    assert!(cluster.has_site(leader, "dock"));
}

#[tokio::test(start_paused = true)]
async fn shutdown_hands_over_the_leadership() {
    let cluster = Cluster::start(3, 5).await;
    let [leader, follower, _] = cluster.get_roles();
    let start = Instant::now();
    cluster.get_control(leader).shutdown().await;
    cluster.create_site(follower, "dock").await.unwrap();
    assert!(start.elapsed().as_millis() < 750, "the handover waited for an election timeout");
}

#[tokio::test(start_paused = true)]
async fn serves_the_cached_state_without_a_majority() {
    let mut cluster = Cluster::start(3, 6).await;
    cluster.create_site(1, "dock").await.unwrap();
    cluster.crash_node(2);
    cluster.crash_node(3);
    cluster.restart_node(1);
    sleep_seconds(5).await;
    let control = cluster.get_control(1);
    assert!(cluster.has_site(1, "dock"));
    assert_eq!(control.get_status().leader, None);
    assert!(matches!(control.confirm_version().await, Err(ControlError::Unavailable(_))));
    let message = cluster.create_site(1, "yard").await.unwrap_err().to_string();
    assert!(message.contains("node-2, node-3") && message.contains("declare-lost"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn isolated_leader_confirms_no_stale_version() {
    let cluster = Cluster::start(3, 7).await;
    let [leader, follower, _] = cluster.get_roles();
    cluster.isolate_node(leader);
    cluster.create_site(follower, "dock").await.unwrap();
    assert!(cluster.get_control(leader).confirm_version().await.is_err());
    assert!(!cluster.get_control(leader).confirm_version_without_leader().await);
    assert!(!cluster.get_control(leader).confirm_for_answers(async { false }).await);
    assert!(!cluster.get_control(leader).is_leader());
}

#[tokio::test(start_paused = true)]
async fn only_a_head_update_leaves_a_state_current_for_answers() {
    let cluster = Cluster::start(3, 7).await;
    let [leader, follower, _] = cluster.get_roles();
    let control = cluster.get_control(follower);
    cluster.create_site(follower, "dock").await.unwrap();
    sleep_seconds(1).await;
    let state = control.get_state();
    control.propose(Command::ReserveArchiveNumber).await.unwrap();
    assert!(control.get_state().version > state.version && control.is_current_for_answers(&state));
    let change = Command::AdoptArchive { id: 1 };
    control.propose(Command::Atomic(vec![Command::ReserveArchiveNumber, change])).await.unwrap();
    control.propose(Command::ReserveArchiveNumber).await.unwrap();
    assert!(!control.is_current_for_answers(&state));

    sleep_seconds(1).await;
    cluster.isolate_node(leader);
    assert!(control.confirm_for_answers(async { false }).await, "the confirmation needs no leader");
}

#[tokio::test(start_paused = true)]
async fn follower_confirms_its_version_before_an_election() {
    let cluster = Cluster::start(3, 8).await;
    let [leader, follower, _] = cluster.get_roles();
    cluster.create_site(leader, "dock").await.unwrap();
    sleep_seconds(1).await;
    cluster.isolate_node(leader);
    let start = tokio::time::Instant::now();
    assert!(cluster.get_control(follower).confirm_version_without_leader().await);
    assert!(cluster.has_site(follower, "dock") && start.elapsed().as_millis() < 100);
}

#[tokio::test(start_paused = true)]
async fn followers_contact_only_voters_and_shard_peers() {
    let cluster = Cluster::start(30, 8).await;
    cluster.network.links.lock().traffic.clear();
    cluster.create_site(30, "dock").await.unwrap();
    sleep_seconds(10).await;
    let voters = cluster.get_voters(1);
    for (sender, receiver) in cluster.network.links.lock().traffic.keys() {
        assert!(voters.contains(&sender.0) || voters.contains(&receiver.0), "{sender} contacted {receiver}");
    }
}
