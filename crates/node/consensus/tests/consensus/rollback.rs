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
