//! One replica is slow, and the other two are idle. All times are virtual, so the bounds are exact.

use std::sync::Arc;
use std::time::Duration;

use cbb_client::Robot;
use cbb_format::NodeId;
use cbb_protocol::robot::{Lane, LiveCredit};
use tokio::time::Instant;

use crate::fake_cluster::{FakeCluster, Slowness};
use crate::fake_network::HostState;
use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const PREFERRED_NODE: NodeId = NodeId(0);

/// Returns the time in which a connected robot uploads 15 MB, over a link of 5 MB/s, after `inject_fault`.
async fn measure_drain(inject_fault: impl FnOnce(&FakeCluster)) -> Duration {
    let cluster = FakeCluster::start().await;
    cluster.network.0.lock().uplink_bytes_per_second = Some(5e6);
    let machine = TestRobot::enroll(&cluster, 1);
    machine.drain().await;
    let mut robot = machine.open();
    for index in 0..150 {
        robot.record(&create_event(&generate_payload(index, 100_000))).unwrap();
    }
    robot.flush().unwrap();
    let robot = robot.start(Arc::new(()));
    // The limit keeps the backlog until the standby is connected.
    robot.set_upload_limit(30_000.try_into().ok());
    record_for(&robot, 6 * SECOND).await;
    assert_eq!(robot.get_status().node, Some(PREFERRED_NODE));
    inject_fault(&cluster);
    robot.set_upload_limit(None);
    let start = Instant::now();
    robot.wait_until_saved().await;
    cluster.lock_store().verify_chain(machine.chain);
    start.elapsed()
}

async fn assert_drain_is_as_fast_as_beside_a_dead_node(slowness: Slowness) {
    let dead_duration = measure_drain(|cluster| cluster.set_node_state(PREFERRED_NODE, HostState::Killed)).await;
    let slow_duration = measure_drain(|cluster| cluster.set_slowness(PREFERRED_NODE, slowness)).await;
    println!("dead_duration={dead_duration:?} slow_duration={slow_duration:?}");
    assert!(slow_duration < dead_duration.mul_f64(1.25));
}

#[tokio::test(start_paused = true)]
async fn late_time_answers_of_one_node_do_not_pace_backlog() {
    // Under a limited credit, a late time answer causes no hedge.
    let limited_credit = Some(LiveCredit { interval_ms: 0, batch_bytes: 100_000.try_into().unwrap() });
    for (time_delay, credit) in
        [(100 * MILLISECOND, None), (900 * MILLISECOND, None), (900 * MILLISECOND, limited_credit)]
    {
        assert_drain_is_as_fast_as_beside_a_dead_node(Slowness { time_delay, credit, ..Slowness::default() }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn other_replicas_take_the_backlog_of_a_node_that_saves_it_slowly() {
    for backlog_delay in [200 * MILLISECOND, 10 * SECOND] {
        assert_drain_is_as_fast_as_beside_a_dead_node(Slowness { backlog_delay, ..Slowness::default() }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn sends_backlog_once_if_all_replicas_are_slow() {
    let cluster = FakeCluster::start().await;
    for node in &cluster.nodes {
        cluster.set_slowness(node.id, Slowness { backlog_delay: 300 * MILLISECOND, ..Slowness::default() });
    }
    let robot = TestRobot::enroll(&cluster, 1).open_with_backlog(300 * SECOND).start(Arc::new(()));
    robot.wait_until_saved().await;
    let store = cluster.lock_store();
    let sent_entry_count: u64 = store.segments.iter().map(|(_, segment)| segment.sequences.get_count()).sum();
    assert_eq!(sent_entry_count, store.entries.len() as u64);
    assert_eq!(store.lanes.iter().filter(|lane| **lane == Lane::Backlog).count(), 3);
}

#[tokio::test(start_paused = true)]
async fn robot_does_not_take_its_own_scheduling_delay_for_a_queue() {
    let duration = measure_drain(|cluster| {
        for node in &cluster.nodes {
            cluster.set_slowness(node.id, Slowness { process_stall: 150 * MILLISECOND, ..Slowness::default() });
        }
    });
    let duration = duration.await;
    assert!(duration < 20 * SECOND, "duration={duration:?}");
}

async fn start_robot_on_preferred_node() -> (FakeCluster, Robot) {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.drain().await;
    let robot = machine.start();
    record_for(&robot, 5 * SECOND).await;
    assert_eq!(robot.get_status().node, Some(PREFERRED_NODE));
    (cluster, robot)
}

#[tokio::test(start_paused = true)]
async fn leaves_the_only_node_that_limits_its_credit_until_that_ends() {
    let (cluster, robot) = start_robot_on_preferred_node().await;
    let credit = Some(LiveCredit { interval_ms: 4000, batch_bytes: 10_000.try_into().unwrap() });
    cluster.set_slowness(PREFERRED_NODE, Slowness { credit, ..Slowness::default() });
    record_for(&robot, 3 * SECOND).await;
    for _ in 0..60 {
        record_for(&robot, SECOND).await;
        let status = robot.get_status();
        assert!(status.node != Some(PREFERRED_NODE) && status.unsaved_entry_count < 30, "{status:?}");
    }
    cluster.set_slowness(PREFERRED_NODE, Slowness::default());
    record_for(&robot, 25 * SECOND).await;
    assert_eq!(robot.get_status().node, Some(PREFERRED_NODE));
}

#[tokio::test(start_paused = true)]
async fn stays_with_its_node_when_all_replicas_limit_their_credit() {
    let (cluster, robot) = start_robot_on_preferred_node().await;
    cluster.lock_store().credit = Some(LiveCredit { interval_ms: 0, batch_bytes: 100_000.try_into().unwrap() });
    for _ in 0..300 {
        record_for(&robot, SECOND / 10).await;
        assert_eq!(robot.get_status().node, Some(PREFERRED_NODE));
    }
}

/// Lets the queue of each of `nodes` grow to 800 ms in 8 s. Returns the highest number of unsaved entries.
async fn record_beside_growing_queues(cluster: &FakeCluster, robot: &Robot, nodes: &[NodeId]) -> u64 {
    let mut max_unsaved_entry_count = 0;
    for step in 1..=400 {
        for node in nodes {
            cluster.set_slowness(*node, Slowness { queue_delay: 2 * step * MILLISECOND, ..Slowness::default() });
        }
        record_for(robot, 20 * MILLISECOND).await;
        max_unsaved_entry_count = max_unsaved_entry_count.max(robot.get_status().unsaved_entry_count);
    }
    max_unsaved_entry_count
}

#[tokio::test(start_paused = true)]
async fn leaves_a_node_behind_a_slowly_growing_queue() {
    let (cluster, robot) = start_robot_on_preferred_node().await;
    let max_unsaved_entry_count = record_beside_growing_queues(&cluster, &robot, &[PREFERRED_NODE]).await;
    assert_ne!(robot.get_status().node, Some(PREFERRED_NODE));
    let max_latency = EVENT_INTERVAL * max_unsaved_entry_count as u32;
    assert!(max_latency < 400 * MILLISECOND, "max_latency={max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn stays_with_its_node_when_all_replicas_are_behind_growing_queues() {
    let (cluster, robot) = start_robot_on_preferred_node().await;
    let nodes: Vec<_> = cluster.nodes.iter().map(|node| node.id).collect();
    record_beside_growing_queues(&cluster, &robot, &nodes).await;
    assert_eq!(robot.get_status().hedge_count, 0);
}
