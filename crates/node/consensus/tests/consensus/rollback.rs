//! What the nodes do between their start and the check for a rollback.

use cbb_control_state::Command;
use cbb_control_state::placement::PlacementSettings;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn leader_splits_no_shard_until_it_has_excluded_a_rollback() {
    let cluster = Cluster::start(3, 1).await;
    let (site, control) = (cluster.create_site(1, "plant").await.unwrap(), cluster.get_control(1));
    let settings = PlacementSettings { min_shard_load: 100, max_shard_load: 100, ..Default::default() };
    let [first, second] = [100, 101].map(|index| build_enrollment(site, index));
    for command in [Command::AdoptArchive { id: 1 }, first, second, Command::SetPlacementSettings(settings)] {
        control.propose(command).await.unwrap();
    }
    sleep_seconds(10).await;
    assert_eq!(control.get_state().shards.iter().count(), 1);
    cluster.iter_controls().for_each(|control| control.exclude_rollback());
    wait_until("the shard is split", || control.get_state().shards.iter().count() == 2).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_majority_whose_logs_lack_the_archived_state_is_rolled_back() {
    for (live_count, is_in_logs, expected) in [(3, false, true), (3, true, false), (2, false, false)] {
        let mut cluster = Cluster::start(5, 1).await;
        let version = cluster.assert_convergence().await.version;
        (1..=5).for_each(|id| cluster.crash_node(id));
        (1..=live_count).for_each(|id| cluster.start_node(id));
        sleep_seconds(5).await;
        let control = cluster.get_control(1);
        control.note_later_archived_state(1, if is_in_logs { version } else { version + 10 });
        sleep_seconds(5).await;
        assert_eq!(
            control.is_rolled_back(&control.get_state()),
            expected,
            "live_count={live_count} is_in_logs={is_in_logs}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn follower_confirms_no_version_after_the_voters_were_rolled_back_without_it() {
    for (seed, is_rolled_back) in (1..=4).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut cluster = Cluster::start(4, seed).await;
        cluster.assert_convergence().await;
        let voters = cluster.get_voters(1);
        let follower = (1..=4).find(|id| !voters.contains(id)).unwrap();
        let disks = Vec::from_iter(voters.iter().map(|id| (*id, cluster.copy_disk(*id))));
        for index in 0..10 {
            cluster.create_site(follower, &format!("lost-{index}")).await.unwrap();
        }
        cluster.isolate_node(follower);
        voters.iter().for_each(|id| cluster.crash_node(*id));
        for (id, disk) in disks {
            match is_rolled_back {
                true => cluster.restart_with_disk(id, disk),
                false => cluster.start_node(id),
            }
        }
        sleep_seconds(10).await;
        cluster.heal_network();
        // The voters' logs first end before the follower's, and then after it.
        for site_count in [1, 20] {
            sleep_seconds(10).await;
            for index in 0..site_count {
                cluster.create_site(*voters.first().unwrap(), &format!("new-{site_count}-{index}")).await.unwrap();
            }
            sleep_seconds(10).await;
            let control = cluster.get_control(follower);
            let verdicts = [
                control.get_status().is_diverged,
                control.confirm_version().await.is_err(),
                !control.confirm_version_without_leader().await,
            ];
            assert_eq!(verdicts, [is_rolled_back; 3], "seed={seed} site_count={site_count}");
        }
    }
}
