//! The zone and losses across a restart of the process within one boot of the operating system.

use std::time::Duration;

use cbb_client::{CLOCK_START_TIME, Event, Robot};
use cbb_format::system::SystemEvent;
use cbb_platform::Clock;
use tokio::time::sleep;

use crate::fake_cluster::FakeCluster;
use crate::fixture::*;

const INTERVAL: Duration = Duration::from_millis(100);

fn record_zone(robot: &Robot, zone: &str, age: Duration) {
    robot.record(&Event { zone: Some(zone), age, ..create_event(b"") }).unwrap();
}

async fn start_in_aisle() -> (TestRobot, Robot) {
    let machine = TestRobot::enroll(&FakeCluster::start().await, 1);
    machine.clock.clock_id.set("first".into()).unwrap();
    let robot = machine.start_paused();
    sleep(3 * INTERVAL).await;
    record_zone(&robot, "aisle", Duration::ZERO);
    robot.flush().await.unwrap();
    (machine, robot)
}

#[tokio::test(start_paused = true)]
async fn keeps_no_zone_of_an_event_from_before_a_fast_restart() {
    for (age, expected_zone) in [(2 * INTERVAL, ""), (INTERVAL / 2, "dock")] {
        let (machine, robot) = start_in_aisle().await;
        robot.shutdown(Duration::ZERO).await.unwrap();
        sleep(INTERVAL).await;
        let robot = machine.start_paused();
        record_zone(&robot, "dock", age);
        assert_eq!(robot.get_status().zone, expected_zone);
    }
}

#[tokio::test(start_paused = true)]
async fn marks_each_segment_from_a_power_cut_until_an_event_names_the_zone() {
    let cluster = FakeCluster::start().await;
    let mut machine = TestRobot::enroll(&cluster, 1);
    let large_payload = vec![0; 1 << 20];
    let [plain, large] = [&[][..], &large_payload].map(create_event);
    let zoned = Event { event_type: "enter", zone: Some("aisle"), ..plain };
    let runs = [
        (&[zoned][..], false, "enter"),
        (&[zoned, plain], false, "recovery enter pose"),
        (&[plain, large, plain], true, "recovery marker pose pose marker pose marker marker shutdown"),
        (&[Event { urgent: true, ..plain }, plain], false, "marker pose marker pose marker"),
        (&[plain, zoned, plain], true, "marker recovery marker pose marker enter pose shutdown"),
        (&[plain], true, "pose shutdown"),
    ];
    for (events, is_shut_down, _) in runs {
        let mut robot = machine.open();
        events.iter().for_each(|event| _ = robot.record(event).unwrap());
        robot.flush().unwrap();
        if is_shut_down {
            robot.shutdown().unwrap()
        } else {
            drop(robot)
        }
        machine.cut_power(0);
    }
    machine.drain().await;
    let entries = cluster.lock_store().verify_chain(machine.chain);
    let types = Vec::from_iter(entries.iter().map(|entry| entry.event_type.trim_start_matches("cbb."))).join(" ");
    let types = types.replace("unconfirmed_zone", "marker").replace(" sources", "").replace(" watermark", "");
    assert_eq!(Vec::from_iter(types.split(" boot ").skip(1).take(runs.len())), runs.map(|(.., expected)| expected));
}

#[tokio::test(start_paused = true)]
async fn event_from_before_a_restart_confirms_no_zone() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.clock.clock_id.set("first".into()).unwrap();
    let zoned = Event { zone: Some("aisle"), ..create_event(&[]) };
    let mut robot = machine.open();
    robot.record(&zoned).unwrap();
    robot.flush().unwrap();
    drop(robot);
    sleep(10 * INTERVAL).await;

    let mut robot = machine.open();
    robot.record(&Event { age: 5 * INTERVAL, ..zoned }).unwrap();
    (0..20).for_each(|_| _ = robot.record(&Event { urgent: true, ..create_event(&[]) }).unwrap());
    robot.shutdown().unwrap();
    machine.drain().await;

    let entries = cluster.lock_store().verify_chain(machine.chain);
    let last_index = entries.iter().rposition(|entry| entry.event_type == "pose").unwrap();
    assert_eq!(entries[last_index + 1].event_type, "cbb.unconfirmed_zone");
}

#[tokio::test(start_paused = true)]
async fn urgent_events_share_a_segment_while_the_zone_is_unconfirmed() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let mut robot = machine.open();
    robot.record(&Event { zone: Some("aisle"), ..create_event(&[]) }).unwrap();
    robot.flush().unwrap();
    drop(robot);
    let mut robot = machine.open();
    (0..20).for_each(|_| _ = robot.record(&Event { urgent: true, ..create_event(&[]) }).unwrap());
    robot.shutdown().unwrap();
    let spool_bytes: u64 = machine.list_spool_files().iter().map(|(_, length)| length).sum();
    // With a segment for each event, the spool has about 13,000 bytes.
    assert!(spool_bytes < 9000, "spool_bytes={spool_bytes}");
    machine.drain().await;
    let entries = cluster.lock_store().verify_chain(machine.chain);
    assert!(entries.iter().filter(|entry| entry.event_type == "cbb.unconfirmed_zone").count() >= 20);
}

#[tokio::test(start_paused = true)]
async fn loss_since_the_start_of_the_clock_states_the_boots_of_that_clock() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.clock.clock_id.set("first".into()).unwrap();
    for start_time in [CLOCK_START_TIME, CLOCK_START_TIME, machine.clock.get_monotonic_time() / 2] {
        let robot = machine.start();
        robot.report_loss_since(start_time);
        assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    }
    let entries = cluster.lock_store().verify_chain(machine.chain);
    let boot_counts = entries.iter().filter_map(|entry| match entry.system_event {
        Some(SystemEvent::Loss { boot_count, .. }) => Some(boot_count),
        _ => None,
    });
    assert_eq!(Vec::from_iter(boot_counts), [1, 2, 0]);
}
