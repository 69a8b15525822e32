//! Events that repeat a message of unknown age.

use std::time::Duration;

use cbb_client::Event;
use cbb_format::EntryDelay;
use cbb_format::system::SystemEvent;
use tokio::time::sleep;

use crate::fake_cluster::FakeCluster;
use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn redelivered_event_declares_only_the_instant_that_ends_an_earlier_bound() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start();
    let record_map = async || {
        sleep(Duration::from_secs(10)).await;
        let event = Event { event_type: "map", retained: true, redelivered: true, ..Event::default() };
        let overflow_count = robot.get_status().overflow_entry_count;
        (robot.record(&event).unwrap().sequence as usize, robot.get_status().overflow_entry_count - overflow_count)
    };
    let first = record_map().await;
    robot.record(&create_event(b"")).unwrap();
    robot.record(&Event { event_type: "late", age: Duration::from_secs(2), ..Event::default() }).unwrap();
    let (second, third) = (record_map().await, record_map().await);
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());

    let entries = cluster.lock_store().verify_chain(machine.chain);
    assert_eq!([first.1, second.1, third.1], [0, 1, 0]);
    assert!([first.0, second.0, third.0].iter().all(|&index| entries[index].header.flags.delay == EntryDelay::MAX));
    let Some(SystemEvent::Loss { first_monotonic_time, .. }) = entries[second.0 - 2].system_event else {
        panic!("no loss precedes the overflow before sequence={}", second.0);
    };
    assert_eq!(first_monotonic_time, entries[second.0].header.monotonic_time);
}
