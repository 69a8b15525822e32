//! Failover, hedging and the two lanes. All times are virtual, so the bounds are exact.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_client::{Event, Lane, RobotOptions};
use cbb_format::{NodeId, TimeInterval};
use cbb_platform::Clock;
use tokio::time::sleep;

use crate::fake_cluster::{Answer, FakeCluster};
use crate::fake_network::HostState;
use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

/// Returns the worst latency of the events recorded after `inject_fault`.
async fn measure_fault(options: RobotOptions, inject_fault: impl FnOnce(&FakeCluster, NodeId)) -> Duration {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll_with(&cluster, 1, options);
    let robot = machine.start();
    record_for(&robot, 15 * SECOND).await;
    inject_fault(&cluster, robot.get_status().node.unwrap());
    let receipts = record_for(&robot, 30 * SECOND).await;
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    cluster.lock_store().verify_chain(machine.chain);
    *list_latencies(&cluster, &receipts).last().unwrap()
}

#[tokio::test(start_paused = true)]
async fn fails_over_within_one_hedge_delay() {
    let options = RobotOptions::default();
    assert!(measure_fault(options, |_, _| {}).await < Duration::from_millis(110));
    assert!(
        measure_fault(options, |cluster, node| cluster.set_node_state(node, HostState::Killed)).await
            < Duration::from_millis(110)
    );
    assert!(
        measure_fault(options, |cluster, node| cluster.set_node_state(node, HostState::Paused)).await
            < Duration::from_millis(200)
    );
}

#[tokio::test(start_paused = true)]
async fn fails_over_without_a_standby_connection() {
    let options = RobotOptions { standby_connection: false, ..RobotOptions::default() };
    assert!(
        measure_fault(options, |cluster, node| cluster.set_node_state(node, HostState::Paused)).await
            < Duration::from_millis(300)
    );
}

#[tokio::test(start_paused = true)]
async fn replaces_half_open_connections() {
    assert!(
        measure_fault(RobotOptions::default(), |cluster, _| cluster.network.cut_connections_silently()).await < SECOND
    );
}

#[tokio::test(start_paused = true)]
async fn survives_a_pause_of_each_replica_in_turn() {
    let cluster = FakeCluster::start().await;
    let robot = TestRobot::enroll(&cluster, 1).start();
    record_for(&robot, 5 * SECOND).await;
    let mut receipts = Vec::new();
    for _ in 0..6 {
        let node = robot.get_status().node.unwrap();
        cluster.set_node_state(node, HostState::Paused);
        receipts.extend(record_for(&robot, 7 * SECOND).await);
        cluster.set_node_state(node, HostState::Up);
        receipts.extend(record_for(&robot, SECOND).await);
    }
    robot.wait_until_saved().await;
    assert!(*list_latencies(&cluster, &receipts).last().unwrap() < Duration::from_millis(300));
}

#[tokio::test(start_paused = true)]
async fn sends_an_urgent_event_at_once_and_each_segment_once() {
    let cluster = FakeCluster::start().await;
    let robot = TestRobot::enroll(&cluster, 1).start();
    record_for(&robot, 30 * SECOND).await;
    let receipt = robot.record(&Event { urgent: true, ..create_event(b"impact") }).unwrap();
    sleep(Duration::from_millis(5)).await;
    let store = cluster.lock_store();
    assert!(store.entries.contains_key(&(receipt.token.chain, receipt.sequence)));
    let sent_entry_count: u64 = store.segments.iter().map(|(_, segment)| segment.sequences.get_count()).sum();
    assert_eq!(sent_entry_count, store.entries.len() as u64);
}

#[tokio::test(start_paused = true)]
async fn discards_only_on_a_matching_acknowledgement() {
    for answer in [Answer::Nothing, Answer::SavedWithWrongHash, Answer::Unavailable] {
        let cluster = FakeCluster::start().await;
        cluster.lock_store().answer = answer;
        let machine = TestRobot::enroll(&cluster, 1);
        let robot = machine.start();
        record_for(&robot, 40 * SECOND).await;
        let status = robot.get_status();
        assert_eq!(status.unsaved_entry_count, status.last_sequence + 1);
        cluster.lock_store().answer = Answer::Saved;
        assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
        cluster.lock_store().verify_chain(machine.chain);
    }
}

#[tokio::test(start_paused = true)]
async fn finds_its_replicas_through_any_node_that_answers() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.drain().await;
    cluster.set_all_node_states(HostState::Killed);
    cluster.set_node_state(NodeId(0), HostState::Paused);
    cluster.set_node_state(NodeId(3), HostState::Up);
    cluster.set_node_state(NodeId(4), HostState::Up);
    let directory = cbb_client::RobotDirectory::new(&machine.platform, get_robot_directory());
    let mut config = directory.read_config().unwrap();
    config.nodes.truncate(4);
    directory.write_config(&config).unwrap();
    cluster.lock_store().replicas = vec![cluster.nodes[4].clone()];
    machine.drain().await;
    // The learned placement is durable, so the robot no longer needs any configured node.
    cluster.set_node_state(NodeId(3), HostState::Killed);
    machine.drain().await;
    cluster.lock_store().verify_chain(machine.chain);
}

#[tokio::test(start_paused = true)]
async fn returns_to_its_replicas_after_a_node_named_only_removed_ones() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let set_placement = |epoch, index: usize| {
        let mut store = cluster.lock_store();
        (store.epoch, store.replicas) = (epoch, vec![cluster.nodes[index].clone()]);
    };
    set_placement(9, 4);
    machine.drain().await;
    let directory = cbb_client::RobotDirectory::new(&machine.platform, get_robot_directory());
    let mut config = directory.read_config().unwrap();
    config.nodes = vec![cluster.nodes[0].clone()];
    directory.write_config(&config).unwrap();
    cluster.set_node_state(NodeId(0), HostState::Killed);
    set_placement(1, 0);
    let robot = machine.start();
    sleep(SECOND).await;
    set_placement(9, 4);
    robot.record(&create_event(b"brake")).unwrap();
    tokio::time::timeout(60 * SECOND, robot.wait_until_saved()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn follows_a_placement_with_an_earlier_epoch_after_a_rollback() {
    let cluster = FakeCluster::start().await;
    let robot = TestRobot::enroll(&cluster, 1).start();
    for (epoch, index) in [(9, 4), (1, 0)] {
        cluster.set_all_node_states(HostState::Killed);
        {
            let mut store = cluster.lock_store();
            (store.epoch, store.replicas) = (epoch, vec![cluster.nodes[index].clone()]);
        }
        sleep(SECOND).await;
        cluster.set_all_node_states(HostState::Up);
        robot.record(&create_event(b"brake")).unwrap();
        tokio::time::timeout(60 * SECOND, robot.wait_until_saved()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn backs_off_while_no_node_answers() {
    let cluster = FakeCluster::start().await;
    cluster.set_all_node_states(HostState::Killed);
    let robot = TestRobot::enroll(&cluster, 1).start();
    sleep(600 * SECOND).await;
    assert!(cluster.network.0.lock().attempt_count < 400);
    cluster.set_all_node_states(HostState::Up);
    sleep(5 * SECOND).await;
    assert!(robot.get_status().is_connected);
}

#[tokio::test(start_paused = true)]
async fn resumes_at_the_present_and_uploads_the_outage_in_large_segments() {
    let cluster = FakeCluster::start().await;
    cluster.network.0.lock().uplink_bytes_per_second = Some(200e3);
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start_paused();
    record_for(&robot, 60 * SECOND).await;
    robot.record(&Event { zone: Some("dock-7"), ..create_event(b"") }).unwrap();
    let urgent = robot.record(&Event { urgent: true, ..create_event(b"") }).unwrap();
    record_for(&robot, 60 * SECOND).await;
    robot.set_upload_paused(false);
    let live_receipts = record_for(&robot, 5 * SECOND).await;
    assert!(robot.get_status().backlog_bytes > 0);
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());

    assert!(*list_latencies(&cluster, &live_receipts).last().unwrap() < Duration::from_millis(500));
    assert_eq!(machine.list_spool_files().len(), 1);
    let store = cluster.lock_store();
    store.verify_chain(machine.chain);
    let backlog: Vec<_> =
        store.segments.iter().filter(|(lane, _)| *lane == Lane::Backlog).map(|(_, segment)| segment).collect();
    assert!(backlog.len() < 20, "segment_count={}", backlog.len());
    let inner_seals = backlog.iter().flat_map(|segment| &segment.seals[..segment.seals.len() - 1]);
    assert_eq!(inner_seals.map(|seal| seal.body.sequence).collect::<Vec<_>>(), [urgent.sequence - 2, urgent.sequence]);
    for holdings in &store.holdings {
        assert_eq!(holdings.held.get_count() + holdings.acknowledged.get_count(), holdings.sealed_count);
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_a_prioritized_window_first_whatever_the_wall_clock() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.clock.wall_error_ns.store(-cluster.clock.get_wall_time(), Ordering::Relaxed);
    let earliest = cluster.clock.get_wall_time() - 100_000_000_000;
    cluster
        .lock_store()
        .windows
        .insert(machine.public_key, TimeInterval { earliest, latest: earliest + 10_000_000_000 });
    let robot = machine.open_with_backlog(300 * SECOND).start(Arc::new(()));
    robot.wait_until_saved().await;

    let store = cluster.lock_store();
    let entries = store.verify_chain(machine.chain);
    let get_saved_time = |second: usize| entries[second * 1000 / 7].saved_at;
    assert!(get_saved_time(200).max(get_saved_time(210)) < get_saved_time(30));
    assert_eq!(entries[1000].lane, Lane::Backlog);
    assert!(entries[0].saved_at <= get_saved_time(200), "the genesis entry registers the chain, so it comes first");
}

#[tokio::test(start_paused = true)]
async fn uploads_the_start_of_each_boot_ahead_of_a_slow_backlog() {
    let cluster = FakeCluster::start().await;
    let options = RobotOptions { upload_limit_bytes_per_second: NonZeroU64::new(8000), ..RobotOptions::default() };
    let (machine, mut boot_starts) = (TestRobot::enroll_with(&cluster, 1, options), Vec::new());
    machine.drain().await;
    // Each boot rebatches the journal of the one before it.
    for _ in 0..3 {
        let robot = machine.start_paused();
        boot_starts.push(robot.get_status().last_sequence);
        record_for(&robot, 10 * SECOND).await;
        assert!(!robot.shutdown(Duration::ZERO).await.unwrap());
    }
    let robot = machine.start();
    boot_starts.push(robot.get_status().last_sequence);
    sleep(2 * SECOND).await;
    let is_saved = |sequence: u64| cluster.lock_store().entries.contains_key(&(machine.chain, sequence));
    assert_eq!(Vec::from_iter(boot_starts.iter().copied().filter(|sequence| is_saved(*sequence))), boot_starts);
    assert!(!is_saved(boot_starts[0] + 1));
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    let store = cluster.lock_store();
    store.verify_chain(machine.chain);
    let sent_entry_count: u64 = store.segments.iter().map(|(_, segment)| segment.sequences.get_count()).sum();
    assert_eq!(sent_entry_count, store.entries.len() as u64);
}

#[tokio::test(start_paused = true)]
async fn moves_the_backlog_away_from_a_paused_node() {
    let cluster = FakeCluster::start().await;
    cluster.network.0.lock().uplink_bytes_per_second = Some(1e6);
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.open_with_backlog(300 * SECOND).start(Arc::new(()));
    record_for(&robot, 3 * SECOND).await;
    cluster.set_node_state(robot.get_status().node.unwrap(), HostState::Paused);
    record_for(&robot, 15 * SECOND).await;
    assert_eq!(robot.get_status().backlog_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn leaves_no_drained_backlog_declared_at_a_former_primary() {
    let cluster = FakeCluster::start().await;
    cluster.network.0.lock().uplink_bytes_per_second = Some(2e5);
    let robot = TestRobot::enroll(&cluster, 1).open_with_backlog(300 * SECOND).start(Arc::new(()));
    record_for(&robot, 4 * SECOND).await;
    let node = robot.get_status().node.unwrap();
    cluster.set_node_state(node, HostState::Paused);
    record_for(&robot, 2 * SECOND).await;
    cluster.set_node_state(node, HostState::Up);
    assert!(cluster.lock_store().declared_backlog_bytes.values().filter(|bytes| **bytes > 0).count() > 1);
    record_for(&robot, 120 * SECOND).await;
    assert_eq!(robot.get_status().backlog_bytes, 0);
    let declared_bytes = cluster.lock_store().declared_backlog_bytes.clone();
    assert!(declared_bytes.values().all(|bytes| *bytes == 0), "{declared_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn sends_the_source_list_of_its_boot_before_any_live_segment() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.drain().await;
    let (robot, segment_count) = (machine.start_paused(), cluster.lock_store().segments.len());
    record_for(&robot, 70 * SECOND).await;
    robot.record(&Event { urgent: true, ..create_event(b"") }).unwrap();
    robot.set_upload_paused(false);
    robot.wait_until_saved().await;
    let store = cluster.lock_store();
    let first_sequences = store.segments[segment_count..][0].1.sequences;
    let source_list = store.list_chain(machine.chain).into_iter().rfind(|entry| entry.event_type == "cbb.sources");
    assert!(first_sequences.contains(source_list.unwrap().header.sequence), "first_sequences={first_sequences:?}");
}
