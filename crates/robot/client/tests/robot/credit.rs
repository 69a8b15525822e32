//! The live lane under an overloaded node's limited credit. All times are virtual, so the bounds are exact.

use std::time::Duration;

use cbb_client::{Event, Lane, Robot};
use cbb_protocol::robot::LiveCredit;
use tokio::time::sleep;

use crate::fake_cluster::{Answer, FakeCluster};
use crate::fake_network::HostState;
use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

async fn start_limited_robot(batch_bytes: u32) -> (FakeCluster, TestRobot, Robot) {
    let cluster = FakeCluster::start().await;
    cluster.lock_store().credit = Some(LiveCredit { interval_ms: 2000, batch_bytes: batch_bytes.try_into().unwrap() });
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start();
    sleep(SECOND).await;
    (cluster, machine, robot)
}

fn list_segment_lengths(cluster: &FakeCluster, lane: Lane) -> Vec<usize> {
    let store = cluster.lock_store();
    store.segments.iter().filter(|(other, _)| *other == lane).map(|(_, segment)| segment.get_bytes().len()).collect()
}

#[tokio::test(start_paused = true)]
async fn merges_segments_while_answers_are_late_and_no_credit_is_known() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start();
    record_for(&robot, 5 * SECOND).await;
    let initial_count = list_segment_lengths(&cluster, Lane::Live).len();
    cluster.lock_store().answer = Answer::Nothing;
    let receipts = record_for(&robot, 4 * SECOND).await;
    let segment_count = list_segment_lengths(&cluster, Lane::Live).len() - initial_count;
    // The robot has sealed 40 segments, and hedges some of them.
    assert!(segment_count <= 16, "segment_count={segment_count}");
    let middle_sequence = receipts[receipts.len() / 2].0.sequence;
    assert!(cluster.lock_store().entries[&(machine.chain, middle_sequence)].lane == Lane::Live);
}

#[tokio::test(start_paused = true)]
async fn merges_live_segments_but_sends_an_urgent_event_at_once() {
    let (cluster, machine, robot) = start_limited_robot(1 << 20).await;
    record_for(&robot, 60 * SECOND).await;
    let segment_count = list_segment_lengths(&cluster, Lane::Live).len();
    assert!((25..45).contains(&segment_count), "segment_count={segment_count}");
    let urgent = robot.record(&Event { urgent: true, ..create_event(b"impact") }).unwrap();
    sleep(Duration::from_millis(5)).await;
    assert!(cluster.lock_store().entries.contains_key(&(machine.chain, urgent.sequence)));

    cluster.lock_store().credit = None;
    record_for(&robot, 3 * SECOND).await;
    let receipts = record_for(&robot, 3 * SECOND).await;
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    assert!(*list_latencies(&cluster, &receipts).last().unwrap() < Duration::from_millis(110));
    let entries = cluster.lock_store().verify_chain(machine.chain);
    assert!(entries.iter().all(|entry| entry.lane == Lane::Live || entry.event_type.starts_with("cbb.")));
}

#[tokio::test(start_paused = true)]
async fn buffers_what_exceeds_the_credit_and_then_sends_it_as_large_backlog_segments() {
    let (cluster, machine, robot) = start_limited_robot(10_000).await;
    record_for(&robot, 60 * SECOND).await;
    let live_bytes: usize = list_segment_lengths(&cluster, Lane::Live).iter().sum();
    assert!((150_000..350_000).contains(&live_bytes), "live_bytes={live_bytes}");
    assert!(list_segment_lengths(&cluster, Lane::Backlog).iter().sum::<usize>() < 2000);

    record_for(&robot, 300 * SECOND).await;
    let lengths = list_segment_lengths(&cluster, Lane::Backlog);
    assert!(lengths.len() < 40 && lengths.iter().sum::<usize>() > 3_000_000, "lengths={lengths:?}");
    cluster.lock_store().credit = None;
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    cluster.lock_store().verify_chain(machine.chain);
}

#[tokio::test(start_paused = true)]
async fn sends_only_urgent_events_before_the_answer_to_a_batch() {
    let (cluster, machine, robot) = start_limited_robot(1 << 20).await;
    cluster.lock_store().answer = crate::fake_cluster::Answer::Nothing;
    let earlier_count = list_segment_lengths(&cluster, Lane::Live).len();
    record_for(&robot, 7 * SECOND).await;
    assert_eq!(list_segment_lengths(&cluster, Lane::Live).len(), earlier_count + 1);
    let urgent = robot.record(&Event { urgent: true, ..create_event(b"impact") }).unwrap();
    sleep(Duration::from_millis(5)).await;
    assert!(cluster.lock_store().entries.contains_key(&(machine.chain, urgent.sequence)));
}

#[tokio::test(start_paused = true)]
async fn sends_an_urgent_event_first_after_a_reconnect() {
    let (cluster, machine, robot) = start_limited_robot(10_000).await;
    record_for(&robot, 5 * SECOND).await;
    cluster.set_all_node_states(HostState::Killed);
    record_for(&robot, 3 * SECOND).await;
    let urgent = robot.record(&Event { urgent: true, ..create_event(b"impact") }).unwrap();
    robot.flush().await.unwrap();
    record_for(&robot, 5 * SECOND).await;
    let earlier_count = cluster.lock_store().segments.len();
    cluster.set_all_node_states(HostState::Up);
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    let store = cluster.lock_store();
    let (lane, first_segment) = &store.segments[earlier_count];
    assert_eq!((*lane, first_segment.sequences.last), (Lane::Live, urgent.sequence));
    store.verify_chain(machine.chain);
}

#[tokio::test(start_paused = true)]
async fn sends_an_urgent_event_as_backlog_after_a_long_outage() {
    let (cluster, machine, robot) = start_limited_robot(10_000).await;
    cluster.set_all_node_states(HostState::Killed);
    let urgent = robot.record(&Event { urgent: true, ..create_event(b"impact") }).unwrap();
    record_for(&robot, 70 * SECOND).await;
    cluster.set_all_node_states(HostState::Up);
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    assert_eq!(cluster.lock_store().entries[&(machine.chain, urgent.sequence)].lane, Lane::Backlog);
}

#[tokio::test(start_paused = true)]
async fn sends_an_urgent_event_at_once_after_a_burst() {
    let (cluster, machine, robot) = start_limited_robot(10_000).await;
    cluster.lock_store().answer = crate::fake_cluster::Answer::Nothing;
    record_for(&robot, 5 * SECOND).await;
    robot.record(&create_event(&[7; 100_000])).unwrap();
    let urgent = robot.record(&Event { urgent: true, ..create_event(b"impact") }).unwrap();
    sleep(Duration::from_millis(5)).await;
    assert!(cluster.lock_store().entries.contains_key(&(machine.chain, urgent.sequence)));
}

#[tokio::test(start_paused = true)]
async fn zone_changes_and_flushes_wait_for_credit() {
    let (cluster, _machine, robot) = start_limited_robot(1 << 20).await;
    cluster.lock_store().expedited_bytes = 0;
    let earlier_count = list_segment_lengths(&cluster, Lane::Live).len();
    for zone in ["dock", "aisle"].repeat(20) {
        robot.record(&Event { zone: Some(zone), ..create_event(b"moved") }).unwrap();
        robot.flush().await.unwrap();
        sleep(SECOND / 4).await;
    }
    let segment_count = list_segment_lengths(&cluster, Lane::Live).len() - earlier_count;
    assert!((4..=7).contains(&segment_count), "segment_count={segment_count}");
    assert_eq!(cluster.lock_store().expedited_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn merges_the_urgent_events_that_follow_an_unanswered_one() {
    let (cluster, machine, robot) = start_limited_robot(1 << 20).await;
    record_for(&robot, SECOND).await;
    cluster.network.0.lock().extra_one_way_delay = SECOND / 2;
    let (earlier_count, mut urgent_receipts) = (list_segment_lengths(&cluster, Lane::Live).len(), Vec::new());
    for _ in 0..50 {
        urgent_receipts.push(robot.record(&Event { urgent: true, ..create_event(b"impact") }).unwrap());
        sleep(SECOND / 20).await;
        robot.record(&create_event(b"scan")).unwrap();
        robot.flush().await.unwrap();
        sleep(SECOND / 20).await;
    }
    sleep(2 * SECOND).await;
    let segment_count = list_segment_lengths(&cluster, Lane::Live).len() - earlier_count;
    assert!(segment_count < 20, "segment_count={segment_count}");
    let store = cluster.lock_store();
    assert!(urgent_receipts.iter().all(|receipt| store.entries.contains_key(&(machine.chain, receipt.sequence))));
}

#[tokio::test(start_paused = true)]
async fn keeps_waiting_segments_live_when_the_primary_connection_closes() {
    let (cluster, _machine, robot) = start_limited_robot(10_000).await;
    record_for(&robot, 10 * SECOND).await;
    let earlier_lengths = list_segment_lengths(&cluster, Lane::Backlog);
    cluster.set_node_state(robot.get_status().node.unwrap(), HostState::Killed);
    record_for(&robot, 10 * SECOND).await;
    assert_eq!(list_segment_lengths(&cluster, Lane::Backlog), earlier_lengths);
}

#[tokio::test(start_paused = true)]
async fn keeps_its_connection_to_an_overloaded_node_that_answers_late() {
    let (cluster, _machine, robot) = start_limited_robot(10_000).await;
    record_for(&robot, 5 * SECOND).await;
    cluster.set_all_node_states(HostState::Paused);
    record_for(&robot, 12 * SECOND).await;
    assert!(robot.get_status().is_connected);
    record_for(&robot, 30 * SECOND).await;
    assert!(!robot.get_status().is_connected);
}

#[tokio::test(start_paused = true)]
async fn keeps_its_connections_to_nodes_that_stall_before_they_announce_a_credit() {
    for can_complete_handshakes in [false, true] {
        let cluster = FakeCluster::start().await;
        let machine = TestRobot::enroll(&cluster, 1);
        let robot = machine.start();
        record_for(&robot, 5 * SECOND).await;
        cluster.network.0.lock().extra_one_way_delay = Duration::from_millis(10);
        cluster.set_all_node_states(HostState::Paused);
        if can_complete_handshakes {
            // The third replica pauses when it has received `Hello`, before its answer arrives.
            let (third_replica, connection_count) = (cluster.nodes[2].id, cluster.lock_store().lanes.len());
            cluster.set_node_state(third_replica, HostState::Up);
            robot.record(&create_event(b"scan")).unwrap();
            while cluster.lock_store().lanes.len() == connection_count {
                sleep(Duration::from_millis(1)).await;
            }
            cluster.set_node_state(third_replica, HostState::Paused);
        }
        for _ in 0..24 {
            record_for(&robot, SECOND / 2).await;
            assert!(robot.get_status().is_connected, "can_complete_handshakes={can_complete_handshakes}");
        }
    }
}

fn set_long_queue(cluster: &FakeCluster) {
    cluster.lock_store().credit = Some(LiveCredit { interval_ms: 20_000, batch_bytes: 20_000.try_into().unwrap() });
}

#[tokio::test(start_paused = true)]
async fn waits_for_its_turn_in_a_long_queue_with_few_messages() {
    let (cluster, _machine, robot) = start_limited_robot(20_000).await;
    record_for(&robot, 5 * SECOND).await;
    set_long_queue(&cluster);
    record_for(&robot, 5 * SECOND).await;
    cluster.lock_store().answer = crate::fake_cluster::Answer::Nothing;
    let count_work = || {
        let attempt_count = cluster.network.0.lock().attempt_count;
        [robot.get_status().hedge_count as usize, attempt_count, cluster.lock_store().time_request_count]
    };
    let before = count_work();
    record_for(&robot, 70 * SECOND).await;
    let [hedge_count, attempt_count, time_request_count] =
        std::array::from_fn(|index| count_work()[index] - before[index]);
    assert_eq!((hedge_count, attempt_count), (0, 0));
    assert!((5..15).contains(&time_request_count), "time_request_count={time_request_count}");
}

#[tokio::test(start_paused = true)]
async fn completes_one_handshake_with_a_slow_cluster_and_defers_its_backlog() {
    let cluster = FakeCluster::start().await;
    set_long_queue(&cluster);
    cluster.network.0.lock().extra_one_way_delay = SECOND;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.open_with_backlog(10 * SECOND).start(std::sync::Arc::new(()));
    record_for(&robot, 20 * SECOND).await;
    assert_eq!(cluster.lock_store().lanes, [Lane::Live]);
    assert!(!list_segment_lengths(&cluster, Lane::Live).is_empty());
    record_for(&robot, 180 * SECOND).await;
    assert!(!list_segment_lengths(&cluster, Lane::Backlog).is_empty());
}

#[tokio::test(start_paused = true)]
async fn sends_an_urgent_event_to_another_node_when_the_overloaded_one_pauses() {
    let cluster = FakeCluster::start().await;
    set_long_queue(&cluster);
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start();
    record_for(&robot, 11 * SECOND).await;
    cluster.set_node_state(robot.get_status().node.unwrap(), HostState::Paused);
    let urgent = robot.record(&Event { urgent: true, ..create_event(b"impact") }).unwrap();
    record_for(&robot, 6 * SECOND).await;
    assert!(cluster.lock_store().entries.contains_key(&(machine.chain, urgent.sequence)));
}
