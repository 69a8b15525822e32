//! Acknowledged payloads leave the spool, which retention cannot reach.

use std::time::Duration;

use cbb_platform::FileSystem;
use tokio::time::sleep;

use crate::fake_cluster::FakeCluster;
use crate::fixture::*;

fn has_payload(machine: &TestRobot, payload: &[u8]) -> bool {
    let directory = get_robot_directory().join("spool");
    let names = machine.disk.list_directory(&directory).unwrap();
    let mut files = names.iter().map(|name| machine.disk.read_file(&directory.join(name)).unwrap());
    files.any(|bytes| bytes.windows(32).any(|window| window == &payload[1000..1032]))
}

#[tokio::test(start_paused = true)]
async fn acknowledged_payload_leaves_the_spool_of_a_running_and_of_a_stopped_robot() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let (robot, payloads) = (machine.start(), [1, 2].map(|seed| generate_payload(seed, 2000)));
    sleep(Duration::from_secs(1)).await;
    robot.record(&create_event(&payloads[0])).unwrap();
    sleep(Duration::from_secs(1)).await;
    assert!(has_payload(&machine, &payloads[0]));
    sleep(Duration::from_secs(70)).await;
    assert!(!has_payload(&machine, &payloads[0]));

    // This event shares its segment with the shutdown entry.
    robot.record(&create_event(&payloads[1])).unwrap();
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    assert!(!has_payload(&machine, &payloads[1]));
    assert_eq!(machine.drain().await, machine.chain);
    let entries = cluster.lock_store().verify_chain(machine.chain);
    assert!(entries.iter().all(|entry| entry.event_type != "cbb.recovery"));
}

#[tokio::test(start_paused = true)]
async fn unacknowledged_payload_stays_in_the_spool() {
    let cluster = FakeCluster::start().await;
    let (machine, payload) = (TestRobot::enroll(&cluster, 1), generate_payload(1, 2000));
    let robot = machine.start_paused();
    robot.record(&create_event(&payload)).unwrap();
    sleep(Duration::from_secs(300)).await;
    assert!(!robot.shutdown(Duration::from_secs(1)).await.unwrap());
    assert!(has_payload(&machine, &payload));
}
