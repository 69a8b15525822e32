//! Eras, their checks, and nodes that were not rolled back with the voters.

use std::time::Duration;

use cbb_control_state::placement::PlacementSettings;
use cbb_control_state::{Command, GapCause, LineageCommand};

use crate::cluster::*;

/// Does what a node does once it has read the archive.
async fn check_era(cluster: &Cluster) {
    let control = cluster.get_control(1);
    let era = control.get_state().lineage.get_current_era().unwrap();
    control.propose(Command::Lineage(LineageCommand::CheckEra { era, is_inherited: false })).await.unwrap();
}

async fn start_with_archive(node_count: u32, seed: u64) -> Cluster {
    let cluster = Cluster::start(node_count, seed).await;
    cluster.get_control(1).propose(Command::AdoptArchive { id: 1 }).await.unwrap();
    sleep_seconds(2).await;
    cluster
}

async fn restart_nodes(cluster: &mut Cluster, ids: &[u32]) {
    ids.iter().for_each(|id| cluster.crash_node(*id));
    ids.iter().for_each(|id| cluster.start_node(*id));
    sleep_seconds(10).await;
}

#[tokio::test(start_paused = true)]
async fn era_inherits_the_check_only_from_a_majority_that_kept_running() {
    for seed in 1..=4 {
        let mut cluster = start_with_archive(3, seed).await;
        let first_era = cluster.get_control(1).get_state().lineage.get_current_era();
        for id in 1..=3 {
            cluster.crash_node(id);
            sleep_seconds(5).await;
            cluster.start_node(id);
            sleep_seconds(5).await;
            assert!(cluster.get_control(id).confirm_lineage().await, "seed={seed} id={id}");
        }
        assert_ne!(cluster.get_control(1).get_state().lineage.get_current_era(), first_era);

        restart_nodes(&mut cluster, &[1, 2, 3]).await;
        let control = cluster.get_control(1);
        assert!(control.confirm_version().await.is_ok() && !control.confirm_lineage().await, "seed={seed}");
        assert!(!control.confirm_version_without_leader().await, "seed={seed}");
        check_era(&cluster).await;
        assert!(control.confirm_lineage().await, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn era_inherits_the_check_if_the_leader_restarts_right_after_a_restarted_voter_has_confirmed() {
    for seed in 1..=12 {
        let mut cluster = start_with_archive(3, seed).await;
        let [leader, follower, _] = cluster.get_roles();
        cluster.restart_node(follower);
        while cluster.find_control(follower).is_none() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let control = cluster.get_control(follower);
        let confirm_version = async || match seed % 2 {
            0 => control.confirm_version().await.is_ok(),
            _ => control.confirm_version_without_leader().await,
        };
        while !(control.confirm_for_answers(confirm_version()).await && control.confirm_lineage().await) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        restart_nodes(&mut cluster, &[leader]).await;
        let control = cluster.get_control(follower);
        assert!(control.confirm_version().await.is_ok() && control.confirm_lineage().await, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn leader_splits_no_shard_in_an_unchecked_era() {
    let mut cluster = start_with_archive(3, 1).await;
    let site = cluster.create_site(1, "plant").await.unwrap();
    restart_nodes(&mut cluster, &[1, 2, 3]).await;
    let settings = PlacementSettings { min_shard_load: 100, max_shard_load: 100, ..Default::default() };
    let ([first, second], control) = ([100, 101].map(|index| build_enrollment(site, index)), cluster.get_control(1));
    for command in [first, second, Command::SetPlacementSettings(settings)] {
        control.propose(command).await.unwrap();
    }
    sleep_seconds(10).await;
    assert_eq!(control.get_state().shards.iter().count(), 1);
    check_era(&cluster).await;
    wait_until("the shard is split", || control.get_state().shards.iter().count() == 2).await;
}

#[tokio::test(start_paused = true)]
async fn cut_off_node_reports_a_position_only_if_the_leader_lacks_it() {
    for is_rolled_back in [false, true] {
        let mut cluster = Cluster::start(3, 1).await;
        cluster.assert_convergence().await;
        let disks = [1, 2, 3].map(|id| (id, cluster.copy_disk(id)));
        cluster.isolate_node(3);
        sleep_seconds(5).await;
        cluster.create_site(1, "plant").await.unwrap();
        let position = cluster.get_control(1).get_state().get_position();
        for (id, disk) in disks.into_iter().filter(|_| is_rolled_back) {
            cluster.crash_node(id);
            cluster.restart_with_disk(id, disk);
        }
        sleep_seconds(1).await;
        cluster.get_control(3).queue_position(position, GapCause::Archive);
        sleep_seconds(10).await;
        cluster.heal_network();
        sleep_seconds(10).await;
        assert_eq!(cluster.assert_convergence().await.find_open_gap().is_some(), is_rolled_back);
    }
}

/// With five nodes the isolated one is a voter, to which the leader sends conflicting entries.
#[tokio::test(start_paused = true)]
async fn node_that_was_not_rolled_back_with_the_voters_reports_a_gap_and_asks_for_a_restart() {
    let variants = (1..=4).flat_map(|seed| [4, 5].map(|node_count| [true, false].map(|flag| (seed, node_count, flag))));
    for (seed, node_count, is_rolled_back) in variants.flatten() {
        let mut cluster = Cluster::start(node_count, seed).await;
        cluster.assert_convergence().await;
        let (voters, leader) = (cluster.get_voters(1), cluster.get_control(1).get_status().leader.unwrap().0);
        let follower = (1..=node_count).filter(|id| *id != leader).min_by_key(|id| voters.contains(id)).unwrap();
        let others = Vec::from_iter((1..=node_count).filter(|id| *id != follower));
        let disks = Vec::from_iter(others.iter().map(|id| (*id, cluster.copy_disk(*id))));
        for index in 0..10 {
            cluster.create_site(follower, &format!("lost-{index}")).await.unwrap();
        }
        cluster.isolate_node(follower);
        others.iter().for_each(|id| cluster.crash_node(*id));
        for (id, disk) in disks {
            match is_rolled_back {
                true => cluster.restart_with_disk(id, disk),
                false => cluster.start_node(id),
            }
        }
        sleep_seconds(10).await;
        // The voters' logs end before the follower's, or after it.
        for index in 0..seed % 2 * 20 {
            cluster.create_site(others[0], &format!("new-{index}")).await.unwrap();
        }
        cluster.heal_network();
        sleep_seconds(20).await;
        let control = cluster.get_control(follower);
        let verdicts = [
            control.get_status().is_diverged,
            futures::FutureExt::now_or_never(control.wait_for_divergence()).is_some(),
            control.confirm_version().await.is_err(),
            !control.confirm_version_without_leader().await,
            !control.confirm_for_answers(async { control.confirm_version().await.is_ok() }).await,
            cluster.get_control(others[0]).get_state().find_open_gap().is_some(),
        ];
        assert_eq!(verdicts, [is_rolled_back; 6], "seed={seed} node_count={node_count}");
        assert_eq!(control.get_status().stop_reason, None);
    }
}
