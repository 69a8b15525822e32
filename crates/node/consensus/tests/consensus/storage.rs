//! Snapshots, failing disks, damaged files and restores.

use std::path::Path;
use std::sync::atomic::Ordering;

use cbb_consensus::{ControlError, initialize_directory, restore_directory};
use cbb_control_state::{Command, NewSite, SiteMap};
use cbb_format::FindingKind;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn lagging_voter_and_follower_catch_up_from_a_snapshot() {
    let mut cluster = Cluster::start(4, 1).await;
    let leader = cluster.get_leader();
    let lagging = [leader % 3 + 1, 4];
    lagging.iter().for_each(|id| cluster.isolate_node(*id));
    for index in 0..600 {
        cluster.create_site(leader, &format!("site-{index}")).await.unwrap();
    }
    let map = SiteMap { since: 0, geojson: " ".repeat(3 << 20).into(), ..SiteMap::default() };
    let command = Command::CreateSite(NewSite { map: Some(map), ..NewSite::new("mapped") });
    cluster.get_control(leader).propose(command).await.unwrap();
    // The leader purges its log once its last append to the isolated voter has timed out.
    sleep_seconds(5).await;
    cluster.heal_network();
    cluster.assert_convergence().await;
    for id in lagging {
        assert!(cluster.get_control(id).get_stats().snapshots_received.load(Ordering::Relaxed) > 0);
    }
    (1..=4).for_each(|id| cluster.restart_node(id));
    assert_eq!(cluster.assert_convergence().await.sites.iter().len(), 601);
}

#[tokio::test(start_paused = true)]
async fn leader_whose_disk_fails_publishes_nothing_and_is_replaced() {
    let cluster = Cluster::start(3, 2).await;
    let [leader, follower, _] = cluster.get_roles();
    cluster.disks[&leader].lock_faults().fail_sync = true;
    cluster.create_site(follower, "dock").await.unwrap();
    let status = cluster.get_control(leader).get_status();
    assert!(status.is_disk_failing && !status.can_vote);
    assert!(!cluster.has_site(leader, "dock"));

    cluster.disks[&leader].lock_faults().fail_sync = false;
    cluster.assert_convergence().await;
    assert!(cluster.has_site(leader, "dock"));
}

#[tokio::test(start_paused = true)]
async fn node_with_a_full_disk_starts_with_its_state() {
    let mut cluster = Cluster::start(3, 3).await;
    cluster.create_site(1, "dock").await.unwrap();
    cluster.crash_node(1);
    cluster.disks[&1].lock_faults().capacity_bytes = Some(0);
    cluster.start_node(1);
    sleep_seconds(5).await;
    assert!(cluster.has_site(1, "dock"));
}

#[tokio::test(start_paused = true)]
async fn damaged_file_is_reported_and_repaired_from_peers() {
    const ENODATA: i32 = 61;
    // `u64::MAX` is the file's last byte, where only a bad sector differs from a torn write.
    let flipped_bits =
        [("raft.log", 3), ("raft.log", 100), ("snapshot", 200)].map(|(name, offset)| (name, offset, false));
    let bad_sectors =
        [("raft.log", 3), ("raft.log", u64::MAX), ("snapshot", 200)].map(|(name, offset)| (name, offset, true));
    for (file_name, offset, is_bad_sector) in [flipped_bits, bad_sectors].concat() {
        let mut cluster = Cluster::start(3, offset % 1000).await;
        for index in 0..5 {
            cluster.create_site(1, &format!("site-{index}")).await.unwrap();
        }
        let leader = cluster.get_leader();
        cluster.crash_node(leader);
        let (disk, path) = (&cluster.disks[&leader], Path::new(DIRECTORY).join(file_name));
        let (_, length) = disk.list_files().into_iter().find(|(other, _)| *other == path).unwrap();
        match is_bad_sector {
            true => disk.damage_sector(&path, offset.min(length - 1), ENODATA),
            false => disk.flip_bit(&path, offset),
        }
        cluster.start_node(leader);
        sleep_seconds(10).await;
        let state = cluster.assert_convergence().await;
        assert_eq!(state.sites.iter().len(), 5);
        let kinds: Vec<_> = state.findings.iter().map(|record| record.finding.kind).collect();
        assert_eq!(kinds, [FindingKind::StorageDamage], "{file_name} at {offset}");
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_to_initialize_a_directory_twice() {
    let mut cluster = Cluster::start(1, 4).await;
    let state = cluster.get_control(1).get_state();
    let result = initialize_directory(&cluster.get_platform(1), Path::new(DIRECTORY), &state).await;
    assert!(matches!(result, Err(ControlError::AlreadyInitialized(_))));
}

#[tokio::test(start_paused = true)]
async fn restored_cluster_reuses_no_version() {
    let mut cluster = Cluster::start(3, 5).await;
    cluster.create_site(1, "before").await.unwrap();
    let backup = cluster.get_control(1).get_state();
    cluster.create_site(1, "after").await.unwrap();
    let lost_version = cluster.get_control(1).get_state().version;
    (1..=3).for_each(|id| cluster.crash_node(id));
    cluster.disks.retain(|id, _| *id == 3);
    restore_directory(&cluster.get_platform(1), Path::new(DIRECTORY), &backup).await.unwrap();
    (1..=3).for_each(|id| cluster.start_node(id));
    assert!(cluster.assert_convergence().await.version > lost_version);
    assert!(cluster.has_site(3, "before") && !cluster.has_site(3, "after"));
}
