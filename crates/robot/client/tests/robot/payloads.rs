//! Deferred payloads: the buffer, captures, and what survives a restart.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_client::{DeferralOptions, Event, OfflineRobot, Robot, SalvagedSpool};
use cbb_format::{SequenceRange, SequenceSet, TimeInterval};
use cbb_platform::Clock;
use cbb_protocol::robot::NodeMessage;
use tokio::time::sleep;

use crate::fake_cluster::FakeCluster;
use crate::fake_network::HostState;
use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);
const FRAME_INTERVAL: Duration = Duration::from_millis(100);
const FRAME_BYTES: usize = 20_000;

/// Payloads by sequence.
type Frames = BTreeMap<u64, Vec<u8>>;

fn start_deferring(machine: &TestRobot, options: DeferralOptions) -> Robot {
    let options = DeferralOptions { types: vec!["camera".into()], capture_on: vec!["collision".into()], ..options };
    OfflineRobot::open_with_deferral(machine.platform.clone(), get_robot_directory(), |_, it| *it = options)
        .unwrap()
        .start(Arc::new(()))
}

fn keep_for(duration_s: u64) -> DeferralOptions {
    DeferralOptions { duration_s, ..DeferralOptions::default() }
}

/// Records a frame of `byte_count` bytes and a pose in each [`FRAME_INTERVAL`].
async fn record_sized_frames(robot: &Robot, duration: Duration, byte_count: usize) -> Frames {
    let mut frames = Frames::new();
    for _ in 0..duration.div_duration_f64(FRAME_INTERVAL).round() as u64 {
        let payload = generate_payload(robot.record(&create_event(b"pose")).unwrap().sequence, byte_count);
        frames
            .insert(robot.record(&Event { event_type: "camera", ..create_event(&payload) }).unwrap().sequence, payload);
        sleep(FRAME_INTERVAL).await;
    }
    frames
}

async fn record_frames(robot: &Robot, duration: Duration) -> Frames {
    record_sized_frames(robot, duration, FRAME_BYTES).await
}

fn record_collision(robot: &Robot) {
    robot.record(&Event { event_type: "collision", urgent: true, ..create_event(b"{}") }).unwrap();
}

fn list_payload_files(machine: &TestRobot) -> Vec<(PathBuf, u64)> {
    let directory = get_robot_directory().join("payloads");
    machine.disk.list_files().into_iter().filter(|(path, _)| path.starts_with(&directory)).collect()
}

/// Returns how many of `frames` the cluster has.
fn count_saved(cluster: &FakeCluster, frames: &Frames) -> usize {
    let store = cluster.lock_store();
    assert_eq!(store.errors, [""; 0]);
    frames.iter().filter(|&(sequence, frame)| store.deferred_payloads.get(sequence) == Some(frame)).count()
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            sleep(FRAME_INTERVAL).await;
        }
    };
    tokio::time::timeout(DRAIN_TIMEOUT, poll).await.unwrap();
}

async fn request_capture(cluster: &FakeCluster, capture: NodeMessage) {
    cluster.lock_store().capture = Some(capture);
    wait_until(|| cluster.lock_store().capture.is_none()).await;
    sleep(SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn sends_only_digests_until_an_event_captures_the_payloads() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = start_deferring(&machine, keep_for(10));
    let expired = record_frames(&robot, 5 * SECOND).await;
    record_frames(&robot, 3 * SECOND).await;
    let buffered = record_frames(&robot, 9 * SECOND).await;
    robot.wait_until_saved().await;
    assert_eq!(cluster.lock_store().deferred_digests.len(), 170);
    assert!(robot.get_status().sent_bytes < 170 * 1000, "{:?}", robot.get_status());
    assert_eq!(list_payload_files(&machine), []);

    record_collision(&robot);
    let later = record_frames(&robot, 3 * SECOND).await;
    wait_until(|| robot.get_status().pinned_payload_bytes == 0).await;
    assert_eq!([&expired, &buffered, &later].map(|frames| count_saved(&cluster, frames)), [0, 90, 0]);
    wait_until(|| robot.get_status().payload_memory_bytes == 0 && list_payload_files(&machine).is_empty()).await;

    // The segments of a capture form one range of the chain.
    let mut ranges = cluster.lock_store().payload_ranges.clone();
    ranges.sort();
    assert!(ranges.windows(2).all(|pair| pair[0].is_continued_by(&pair[1])), "{ranges:?}");
    cluster.lock_store().verify_chain(machine.chain);
}

#[tokio::test(start_paused = true)]
async fn uploads_a_capture_after_a_power_cut_and_an_hour_offline() {
    let cluster = FakeCluster::start().await;
    cluster.set_all_node_states(HostState::Killed);
    let mut machine = TestRobot::enroll(&cluster, 1);
    let robot = start_deferring(&machine, keep_for(10));
    let frames = record_frames(&robot, 9 * SECOND).await;
    record_collision(&robot);
    sleep(SECOND).await;
    machine.cut_power(1);
    drop(robot);

    // The new configuration defers nothing.
    let robot = machine.start();
    sleep(3600 * SECOND).await;
    cluster.set_all_node_states(HostState::Up);
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    assert_eq!(count_saved(&cluster, &frames), 90);
    assert_eq!(list_payload_files(&machine), []);
}

#[tokio::test(start_paused = true)]
async fn captures_a_requested_window_that_extends_into_the_future() {
    let cluster = FakeCluster::start().await;
    let robot = start_deferring(&TestRobot::enroll(&cluster, 1), keep_for(600));
    let earlier = record_frames(&robot, 3 * SECOND).await;
    record_frames(&robot, SECOND).await;
    let start = cluster.clock.get_wall_time();
    let window = TimeInterval { earliest: start, latest: start + 120_000_000_000 };
    let mut inside = record_frames(&robot, 3 * SECOND).await;
    request_capture(&cluster, NodeMessage::Capture { id: 1, window, ranges: Vec::new() }).await;
    let remaining = Duration::from_nanos((window.latest - cluster.clock.get_wall_time()).try_into().unwrap());
    inside.extend(record_sized_frames(&robot, remaining - FRAME_INTERVAL, 100).await);
    record_frames(&robot, SECOND).await;
    let later = record_frames(&robot, 10 * SECOND).await;
    assert_eq!([&earlier, &inside, &later].map(|frames| count_saved(&cluster, frames)), [0, inside.len(), 0]);
}

#[tokio::test(start_paused = true)]
async fn reports_which_payloads_are_left_at_the_memory_limit() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let memory_limit_bytes = 4 << 20;
    let robot = start_deferring(&machine, DeferralOptions { memory_limit_bytes, ..keep_for(600) });
    let frames = record_frames(&robot, 40 * SECOND).await;
    assert!(robot.get_status().payload_memory_bytes <= memory_limit_bytes);

    let (window, ranges) =
        (TimeInterval { earliest: 0, latest: 0 }, vec![(machine.chain, SequenceRange::new(0, 1 << 40))]);
    request_capture(&cluster, NodeMessage::Capture { id: 1, window, ranges }).await;
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    let held: SequenceSet = cluster.lock_store().held_payloads[0].1.clone();
    let (held_frames, discarded): (Frames, Frames) =
        frames.into_iter().partition(|(sequence, _)| held.contains(*sequence));
    assert!(discarded.keys().last() < held_frames.keys().next() && held_frames.len() > 100, "{held:?}");
    assert_eq!([&held_frames, &discarded].map(|frames| count_saved(&cluster, frames)), [held_frames.len(), 0]);
}

#[tokio::test(start_paused = true)]
async fn keeps_the_buffer_across_a_restart_until_it_expires() {
    for (downtime, expected_count) in [(5 * SECOND, 30), (60 * SECOND, 0)] {
        let cluster = FakeCluster::start().await;
        let machine = TestRobot::enroll(&cluster, 1);
        machine.clock.clock_id.set("boot".into()).unwrap();
        let robot = start_deferring(&machine, keep_for(30));
        let frames = record_frames(&robot, 3 * SECOND).await;
        assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
        drop(robot);
        sleep(downtime).await;
        let robot = start_deferring(&machine, keep_for(30));
        record_collision(&robot);
        assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
        assert_eq!(count_saved(&cluster, &frames), expected_count);
        assert_eq!(list_payload_files(&machine), []);
    }
}

#[tokio::test(start_paused = true)]
async fn anchors_and_not_the_wall_clock_expire_the_buffer_after_a_reboot() {
    for (downtime, wall_error_s, expected_count) in [(5 * SECOND, 300, 30), (60 * SECOND, -300, 0)] {
        let cluster = FakeCluster::start().await;
        let machine = TestRobot::enroll(&cluster, 1);
        machine.clock.wall_error_ns.store(wall_error_s * 1_000_000_000, Ordering::Relaxed);
        let robot = start_deferring(&machine, keep_for(30));
        let frames = record_frames(&robot, 3 * SECOND).await;
        assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
        drop(robot);
        sleep(downtime).await;
        let robot = start_deferring(&machine, keep_for(30));
        sleep(5 * SECOND).await;
        record_collision(&robot);
        assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
        assert_eq!(count_saved(&cluster, &frames), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn captures_a_window_of_an_offline_run_whose_wall_clock_was_wrong() {
    for has_clock_id in [true, false] {
        let cluster = FakeCluster::start().await;
        cluster.set_all_node_states(HostState::Killed);
        let (machine, start) = (TestRobot::enroll(&cluster, 1), cluster.clock.get_wall_time());
        has_clock_id.then(|| machine.clock.clock_id.set("boot".into()));
        machine.clock.wall_error_ns.store(-start, Ordering::Relaxed);
        let robot = start_deferring(&machine, keep_for(60));
        let frames = record_frames(&robot, 3 * SECOND).await;
        let window = TimeInterval { earliest: start, latest: cluster.clock.get_wall_time() };
        robot.shutdown(Duration::ZERO).await.unwrap();
        drop(robot);

        machine.clock.wall_error_ns.store(0, Ordering::Relaxed);
        cluster.set_all_node_states(HostState::Up);
        let robot = start_deferring(&machine, keep_for(60));
        request_capture(&cluster, NodeMessage::Capture { id: 1, window, ranges: Vec::new() }).await;
        assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
        assert_eq!(count_saved(&cluster, &frames), 30, "has_clock_id={has_clock_id}");
    }
}

#[tokio::test(start_paused = true)]
async fn shutdown_repeats_a_failed_write_of_the_buffer_and_reports_a_lasting_failure() {
    for is_lasting in [false, true] {
        let cluster = FakeCluster::start().await;
        let machine = TestRobot::enroll(&cluster, 1);
        let robot = start_deferring(&machine, keep_for(600));
        let frames = record_frames(&robot, 3 * SECOND).await;
        let deadline = robot.prepare_shutdown(DRAIN_TIMEOUT).await;
        // That is enough for the spool, and not for a payload.
        let used_bytes: u64 = machine.disk.list_files().iter().map(|(_, length)| length).sum();
        machine.disk.lock_faults().capacity_bytes = Some(used_bytes + FRAME_BYTES as u64);
        let repair = async {
            sleep(3 * SECOND / 2).await;
            machine.disk.lock_faults().capacity_bytes.take_if(|_| !is_lasting);
        };
        let (result, ()) = tokio::join!(robot.finish_shutdown(deadline), repair);
        drop(robot);
        if is_lasting {
            assert!(result.unwrap_err().to_string().contains("deferred payloads"));
            continue;
        }
        assert!(result.unwrap());
        let robot = start_deferring(&machine, keep_for(600));
        record_collision(&robot);
        assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
        assert_eq!(count_saved(&cluster, &frames), 30);
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_from_memory_what_exceeds_the_flash_limit() {
    let cluster = FakeCluster::start().await;
    cluster.set_all_node_states(HostState::Killed);
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = start_deferring(&machine, DeferralOptions { flash_limit_bytes: 500_000, ..keep_for(10) });
    let frames = record_frames(&robot, 9 * SECOND).await;
    record_collision(&robot);
    sleep(600 * SECOND).await;
    let file_bytes: u64 = list_payload_files(&machine).iter().map(|(_, length)| length).sum();
    assert!((400_000..=500_000).contains(&file_bytes), "file_bytes={file_bytes}");
    cluster.set_all_node_states(HostState::Up);
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    assert_eq!(count_saved(&cluster, &frames), 90);
}

#[tokio::test(start_paused = true)]
async fn loses_only_the_payloads_of_a_damaged_file() {
    let cluster = FakeCluster::start().await;
    cluster.set_all_node_states(HostState::Killed);
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = start_deferring(&machine, keep_for(10));
    let frames = record_frames(&robot, 3 * SECOND).await;
    record_collision(&robot);
    assert!(!robot.shutdown(SECOND).await.unwrap());
    drop(robot);
    let files = list_payload_files(&machine);
    machine.disk.flip_bit(&files[3].0, files[3].1 / 2);

    let spool = SalvagedSpool::open(&machine.platform, get_robot_directory()).unwrap();
    let is_intact = Vec::from_iter(spool.iter_payloads().unwrap().map(|file| file.unwrap().bytes.is_some()));
    assert_eq!(is_intact, Vec::from_iter((0..files.len()).map(|index| index != 3)));
    drop(spool);

    cluster.set_all_node_states(HostState::Up);
    machine.drain().await;
    assert_eq!(count_saved(&cluster, &frames), 30 - files[3].1 as usize / FRAME_BYTES);
    assert_eq!(list_payload_files(&machine), []);
}

#[tokio::test(start_paused = true)]
async fn resends_the_payloads_that_a_failed_node_did_not_answer() {
    let cluster = FakeCluster::start().await;
    cluster.network.0.lock().uplink_bytes_per_second = Some(200e3);
    let robot = start_deferring(&TestRobot::enroll(&cluster, 1), keep_for(20));
    let frames = record_frames(&robot, 15 * SECOND).await;
    record_collision(&robot);
    wait_until(|| count_saved(&cluster, &frames) > 10).await;
    cluster.set_node_state(robot.get_status().node.unwrap(), HostState::Paused);
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    assert_eq!(count_saved(&cluster, &frames), 150);
}

#[tokio::test(start_paused = true)]
async fn keeps_live_events_fast_while_a_capture_fills_the_uplink() {
    let cluster = FakeCluster::start().await;
    cluster.network.0.lock().uplink_bytes_per_second = Some(1.25e6);
    let robot = start_deferring(&TestRobot::enroll(&cluster, 1), keep_for(30));
    let (frames, mut receipts) =
        tokio::join!(record_sized_frames(&robot, 3 * SECOND, 1_000_000), record_for(&robot, 3 * SECOND));
    record_collision(&robot);
    while robot.get_status().pinned_payload_bytes > 0 {
        receipts.extend(record_for(&robot, SECOND).await);
    }
    robot.wait_until_saved().await;
    assert_eq!(count_saved(&cluster, &frames), 30);
    let latencies = list_latencies(&cluster, &receipts);
    let p99 = latencies[latencies.len() * 99 / 100];
    assert!(p99 < Duration::from_millis(250), "p99={p99:?}");
    // The link needs 24 s for the frames.
    assert!(receipts.len() as u32 * EVENT_INTERVAL < 40 * SECOND, "event_count={}", receipts.len());
}
