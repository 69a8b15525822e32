//! Backlog behind a slow shared uplink. All times are virtual, so the bounds are exact.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use cbb_client::{Robot, RobotOptions};
use cbb_format::{SequenceRange, TimeInterval};
use cbb_platform::Clock;
use cbb_protocol::robot::Lane;
use rand::SeedableRng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::fake_cluster::FakeCluster;
use crate::fake_network::HostState;
use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);
const UPLINK_BYTES_PER_SECOND: f64 = 1e6;
const ROBOT_COUNT: u64 = 12;
const LONG_BACKLOG_EVENT_COUNT: u64 = 1000;
/// What one robot's live lane sends, with seals and TLS.
const LIVE_BYTES_PER_SECOND: f64 = 23e3;

async fn start_slow_cluster() -> (FakeCluster, Vec<TestRobot>) {
    let cluster = FakeCluster::start().await;
    cluster.network.0.lock().uplink_bytes_per_second = Some(UPLINK_BYTES_PER_SECOND);
    let options = RobotOptions { tail_interval_ms: 0, ..RobotOptions::default() };
    let machines = (0..ROBOT_COUNT).map(|seed| TestRobot::enroll_with(&cluster, seed, options)).collect();
    (cluster, machines)
}

fn start_with_backlog(machines: &[TestRobot], duration: Duration) -> Vec<Robot> {
    machines.iter().map(|machine| machine.open_with_backlog(duration).start(Arc::new(()))).collect()
}

#[tokio::test(start_paused = true)]
async fn fills_the_uplink_and_keeps_its_queue_short() {
    let (cluster, machines) = start_slow_cluster().await;
    let (robots, start) = (start_with_backlog(&machines, 120 * SECOND), Instant::now());
    let mut tasks = JoinSet::new();
    for robot in robots.clone() {
        tasks.spawn(async move {
            let mut receipts = Vec::new();
            while robot.get_status().backlog_bytes > 0 {
                receipts.extend(record_for(&robot, SECOND / 4).await);
            }
            robot.wait_until_saved().await;
            receipts
        });
    }
    let latencies = list_latencies(&cluster, &tasks.join_all().await.concat());
    let sent_bytes: u64 = robots.iter().map(|robot| robot.get_status().sent_bytes).sum();
    let saved_bytes: usize = cluster.lock_store().segments.iter().map(|(_, segment)| segment.get_bytes().len()).sum();
    let drain_ratio = start.elapsed().as_secs_f64() / (sent_bytes as f64 / UPLINK_BYTES_PER_SECOND);
    let p99 = latencies[latencies.len() * 99 / 100];
    let hedge_count: u64 = robots.iter().map(|robot| robot.get_status().hedge_count).sum();
    println!(
        "drain_ratio={drain_ratio:.3} p99={p99:?} worst={:?} saved_bytes={saved_bytes} hedge_count={hedge_count}",
        latencies.last()
    );
    assert!(drain_ratio < 1.15 && p99 < Duration::from_millis(500));
}

#[tokio::test(start_paused = true)]
async fn yields_the_uplink_to_a_robot_under_investigation() {
    let (cluster, machines) = start_slow_cluster().await;
    let now = cluster.clock.get_wall_time();
    cluster.lock_store().windows.insert(machines[0].public_key, TimeInterval { earliest: 0, latest: now });
    let _others = start_with_backlog(&machines[1..], 200 * SECOND);
    sleep(5 * SECOND).await;
    let robot = start_with_backlog(&machines[..1], 500 * SECOND).remove(0);
    let (start, window_bytes) = (Instant::now(), robot.get_status().backlog_bytes);
    robot.wait_until_saved().await;
    let window_ratio = start.elapsed().as_secs_f64() / (window_bytes as f64 / UPLINK_BYTES_PER_SECOND);
    println!("window_ratio={window_ratio:.3}");
    assert!(window_ratio < 1.5);
}

/// Robots with uneven backlogs return within a second, and an investigation waits for every fourth.
#[tokio::test(start_paused = true)]
async fn uploads_an_incident_ahead_of_a_staggered_storm() {
    let (cluster, machines) = start_slow_cluster().await;
    let (start, now) = (Instant::now(), cluster.clock.get_wall_time());
    let mut tasks = JoinSet::new();
    for (index, machine) in (0u32..).zip(machines) {
        let backlog_seconds = 120 + 40 * (index % 5);
        let get_sequence =
            |age_seconds: u32| u64::from((backlog_seconds - age_seconds) * 1000 / EVENT_INTERVAL.subsec_millis());
        let incident_sequences = (index % 4 == 3).then(|| SequenceRange::new(get_sequence(90), get_sequence(30)));
        if incident_sequences.is_some() {
            let window = TimeInterval { earliest: now - 90_000_000_000, latest: now - 30_000_000_000 };
            cluster.lock_store().windows.insert(machine.public_key, window);
        }
        let robot = machine.open_with_backlog(backlog_seconds * SECOND);
        tasks.spawn(async move {
            sleep(SECOND * index / ROBOT_COUNT as u32).await;
            let (robot, mut receipts) = (robot.start(Arc::new(())), Vec::new());
            while robot.get_status().backlog_bytes > 0 {
                receipts.extend(record_for(&robot, SECOND / 4).await);
            }
            robot.wait_until_saved().await;
            (receipts, incident_sequences.map(|sequences| (machine.chain, sequences)))
        });
    }
    let (receipts, incident): (Vec<_>, Vec<_>) = tasks.join_all().await.into_iter().unzip();
    let utilization =
        cluster.network.0.lock().uplink_byte_count as f64 / UPLINK_BYTES_PER_SECOND / start.elapsed().as_secs_f64();
    let latencies = list_latencies(&cluster, &receipts.concat());
    let p99 = latencies[latencies.len() * 99 / 100];
    // A segment verifies only as a whole, so the incident needs each one that overlaps its window.
    let (store, mut incident_bytes, mut incident_end) = (cluster.lock_store(), 0, start);
    for (chain, sequences) in incident.into_iter().flatten() {
        for (_, segment) in &store.segments {
            if segment.chain == chain && segment.sequences.intersect(&sequences).is_some() {
                incident_bytes += segment.get_bytes().len();
                incident_end = incident_end.max(store.entries[&(chain, segment.sequences.last)].saved_at);
            }
        }
    }
    let floor_seconds = incident_bytes as f64 / (UPLINK_BYTES_PER_SECOND - ROBOT_COUNT as f64 * LIVE_BYTES_PER_SECOND);
    let incident_ratio = (incident_end - start).as_secs_f64() / floor_seconds;
    println!(
        "utilization={utilization:.3} p99={p99:?} incident_ratio={incident_ratio:.3} floor_seconds={floor_seconds:.2}"
    );
    assert!(utilization > 0.95 && p99 < Duration::from_millis(500) && incident_ratio < 1.35);
}

#[tokio::test(start_paused = true)]
async fn fills_a_link_with_a_long_round_trip() {
    let (cluster, machines) = start_slow_cluster().await;
    cluster.network.0.lock().extra_one_way_delay = Duration::from_millis(150);
    let robot = start_with_backlog(&machines[..1], 1500 * SECOND).remove(0);
    sleep(25 * SECOND).await;
    let start_bytes = robot.get_status().sent_bytes;
    sleep(4 * SECOND).await;
    let utilization = (robot.get_status().sent_bytes - start_bytes) as f64 / (4.0 * UPLINK_BYTES_PER_SECOND);
    println!("utilization={utilization:.3}");
    assert!(utilization > 0.9);
}

#[tokio::test(start_paused = true)]
async fn keeps_both_lanes_under_the_upload_limit() {
    let cluster = FakeCluster::start().await;
    let robot = TestRobot::enroll(&cluster, 1).open_with_backlog(300 * SECOND).start(Arc::new(()));
    robot.set_upload_limit(NonZeroU64::new(100_000));
    let receipts = record_for(&robot, 30 * SECOND).await;
    let saved_bytes: usize = cluster.lock_store().segments.iter().map(|(_, segment)| segment.get_bytes().len()).sum();
    assert!((2_500_000..=3_000_000).contains(&saved_bytes), "saved_bytes={saved_bytes}");
    robot.set_upload_limit(None);
    robot.wait_until_saved().await;
    assert!(*list_latencies(&cluster, &receipts).last().unwrap() < Duration::from_millis(150));
}

/// The robot cannot tell a node that answers late from a full link.
#[tokio::test(start_paused = true)]
async fn uploads_a_short_outage_although_the_round_trip_stays_long() {
    let (cluster, machines) = start_slow_cluster().await;
    let robot = machines[0].start();
    record_for(&robot, 3 * SECOND).await;
    cluster.set_all_node_states(HostState::Killed);
    record_for(&robot, 5 * SECOND).await;
    cluster.network.0.lock().extra_one_way_delay = Duration::from_millis(150);
    cluster.set_all_node_states(HostState::Up);
    record_for(&robot, 4 * SECOND).await;
    assert!(robot.get_status().backlog_bytes > 0);
    record_for(&robot, 16 * SECOND).await;
    assert_eq!(robot.get_status().backlog_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn sends_the_key_entry_that_a_prioritized_window_needs() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start_paused();
    robot.set_upload_limit(NonZeroU64::new(300_000));
    record_for(&robot, 60 * SECOND).await;
    robot.rotate_key().await.unwrap();
    sleep(20 * SECOND).await;
    let earliest = cluster.clock.get_wall_time();
    record_for(&robot, 60 * SECOND).await;
    let window = TimeInterval { earliest, latest: cluster.clock.get_wall_time() };
    cluster.lock_store().windows.insert(machine.public_key, window);
    robot.set_upload_paused(false);
    assert!(robot.shutdown(60 * SECOND).await.unwrap(), "{:?}", robot.get_status());
    let entries = cluster.lock_store().verify_chain(machine.chain);
    assert_eq!(entries.iter().filter(|entry| entry.event_type == "cbb.key").count(), 1);
}

#[tokio::test(start_paused = true)]
async fn sends_a_large_event_once_within_the_limit_and_lets_urgent_ones_pass() {
    for is_backlog in [false, true] {
        let cluster = FakeCluster::start().await;
        let robot = TestRobot::enroll(&cluster, 1).start();
        robot.set_upload_limit(NonZeroU64::new(20_000));
        sleep(5 * SECOND).await;
        robot.set_upload_paused(is_backlog);
        let large = (robot.record(&create_event(&generate_payload(1, 3_000_000))).unwrap(), Instant::now());
        sleep(5 * SECOND).await;
        assert!(robot.get_status().sent_bytes < 500_000);
        robot.set_upload_paused(false);
        let urgent = (robot.record(&cbb_client::Event { urgent: true, ..create_event(b"") }).unwrap(), Instant::now());
        assert!(robot.shutdown(200 * SECOND).await.unwrap(), "{:?}", robot.get_status());
        let latencies = list_latencies(&cluster, &[urgent, large]);
        assert!(list_latencies(&cluster, &[urgent])[0] < SECOND && latencies[1] > 140 * SECOND, "{latencies:?}");
        assert!(robot.get_status().sent_bytes < 4_000_000);
    }
}

/// Starts a robot with 100 MB of backlog. A round trip of 44 ms and a credit of 1 MiB limit each connection to 24 MB/s.
async fn start_with_long_backlog() -> (FakeCluster, Robot) {
    let cluster = FakeCluster::start().await;
    cluster.network.0.lock().extra_one_way_delay = Duration::from_millis(20);
    let mut robot = TestRobot::enroll(&cluster, 1).open();
    for index in 0..LONG_BACKLOG_EVENT_COUNT {
        robot.record(&create_event(&generate_payload(index, 100_000))).unwrap();
    }
    robot.flush().unwrap();
    (cluster, robot.start(Arc::new(())))
}

async fn wait_for_backlog_below(robot: &Robot, byte_count: u64) {
    while robot.get_status().backlog_bytes >= byte_count {
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_a_long_backlog_faster_than_one_connection_can() {
    let (cluster, robot) = start_with_long_backlog().await;
    wait_for_backlog_below(&robot, 70_000_000).await;
    let start = Instant::now();
    wait_for_backlog_below(&robot, 40_000_000).await;
    let bytes_per_second = 30e6 / start.elapsed().as_secs_f64();
    robot.wait_until_saved().await;
    let store = cluster.lock_store();
    let received_bytes: usize = store.segments.iter().map(|(_, segment)| segment.get_bytes().len()).sum();
    println!("bytes_per_second={bytes_per_second:.0} received_bytes={received_bytes}");
    assert!(bytes_per_second > 36e6 && received_bytes < 101_000_000);
    assert!(store.verify_chain(robot.get_chain()).len() as u64 > LONG_BACKLOG_EVENT_COUNT);
}

#[tokio::test(start_paused = true)]
async fn uploads_fast_from_a_machine_whose_network_stops_half_of_the_time() {
    for (seed, mean_ms) in [(1, 20), (3, 40), (5, 80)] {
        let (cluster, robot) = start_with_long_backlog().await;
        let mean = Duration::from_millis(mean_ms);
        cluster.network.0.lock().mean_stop_duration = Some((mean, SeedableRng::seed_from_u64(seed)));
        let start = Instant::now();
        robot.wait_until_saved().await;
        println!("mean={mean:?} elapsed={:?}", start.elapsed());
        assert!(start.elapsed() < Duration::from_millis(6500));
    }
}

#[tokio::test(start_paused = true)]
async fn paused_replica_holds_no_part_of_a_long_backlog() {
    let (cluster, robot) = start_with_long_backlog().await;
    wait_for_backlog_below(&robot, 80_000_000).await;
    let backlog_lane_count = cluster.lock_store().lanes.iter().filter(|lane| **lane == Lane::Backlog).count();
    assert!(backlog_lane_count >= 3, "backlog_lane_count={backlog_lane_count}");
    cluster.set_node_state(cluster.nodes[2].id, HostState::Paused);
    let start = Instant::now();
    robot.wait_until_saved().await;
    assert!(start.elapsed() < 5 * SECOND, "elapsed={:?}", start.elapsed());
    assert!(cluster.lock_store().verify_chain(robot.get_chain()).len() as u64 > LONG_BACKLOG_EVENT_COUNT);
}
