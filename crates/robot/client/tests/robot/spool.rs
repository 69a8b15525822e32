//! A full, stalled, damaged, wiped, cloned or salvaged spool.

use std::sync::Arc;
use std::time::Duration;

use cbb_client::{ClientError, Enrollment, Event, OfflineRobot, RecordError, Robot, RobotOptions, SalvagedSpool};
use cbb_format::system::SystemEvent;
use cbb_format::{FleetId, Segment};
use cbb_platform::{FileSystem, Platform};
use tokio::time::sleep;

use crate::fake_cluster::FakeCluster;
use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

/// Records until an event is refused. Returns the last sequence number and the refusal.
async fn record_until_refused(robot: &Robot, event: &Event<'_>) -> (u64, RecordError) {
    loop {
        if let Err(error) = robot.record(event) {
            return (robot.get_status().last_sequence, error);
        }
        sleep(Duration::from_millis(110)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_events_when_full_and_declares_them_in_the_next_entry() {
    let cluster = FakeCluster::start().await;
    let spool_limit_bytes = 256 << 10;
    let machine = TestRobot::enroll_with(&cluster, 1, RobotOptions { spool_limit_bytes, ..RobotOptions::default() });
    let (robot, payload) = (machine.start_paused(), generate_payload(1, 2000));
    let (last_sequence, error) = record_until_refused(&robot, &create_event(&payload)).await;
    assert!(matches!(error, RecordError::SpoolFull { .. }));
    assert!(robot.record(&create_event(&payload)).is_err());
    let urgent_event = Event { urgent: true, ..create_event(&payload) };
    assert_eq!(robot.record(&urgent_event).unwrap().sequence, last_sequence + 2);
    record_until_refused(&robot, &urgent_event).await;
    sleep(3600 * SECOND).await;
    assert!(!robot.shutdown(SECOND).await.unwrap());
    assert!(machine.list_spool_files().iter().map(|(_, length)| length).sum::<u64>() <= spool_limit_bytes);

    let robot = machine.start();
    sleep(10 * SECOND).await;
    robot.record(&create_event(&payload)).unwrap();
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    let entries = cluster.lock_store().verify_chain(machine.chain);
    assert!(matches!(
        entries[last_sequence as usize + 1].system_event,
        Some(SystemEvent::Overflow { refused_count: 2, .. })
    ));
    assert_eq!(entries.iter().filter(|entry| entry.event_type == "cbb.overflow").count(), 2);
}

/// Returns a robot in the zone `aisle` whose spool refuses `event`.
async fn start_with_full_spool(cluster: &FakeCluster, event: &Event<'_>) -> (TestRobot, Robot) {
    let options = RobotOptions { spool_limit_bytes: 256 << 10, ..RobotOptions::default() };
    let machine = TestRobot::enroll_with(cluster, 1, options);
    let robot = machine.start_paused();
    // Writing and rebatching free the difference between the estimated and the stored size.
    let event = Event { zone: Some("aisle"), ..*event };
    while robot.record(&event).is_ok() {
        record_until_refused(&robot, &event).await;
        sleep(SECOND).await;
    }
    (machine, robot)
}

#[tokio::test(start_paused = true)]
async fn refused_events_leave_the_reserve_to_urgent_ones() {
    let (cluster, payload) = (FakeCluster::start().await, generate_payload(1, 2000));
    let event = create_event(&payload);
    let (_machine, robot) = start_with_full_spool(&cluster, &event).await;
    robot.record(&Event { urgent: true, ..event }).unwrap();
    for index in 0..3000 {
        let zone = Some(["dock", "gate"][index % 2]);
        let _ = robot.record(&Event { age: Duration::from_millis(30), zone, ..event });
        sleep(EVENT_INTERVAL).await;
    }
    assert!(robot.get_status().refused_event_count > 2900);
    robot.record(&Event { urgent: true, ..event }).unwrap();
}

#[tokio::test(start_paused = true)]
async fn keeps_no_zone_that_a_refused_event_replaced_through_a_power_cut() {
    let (cluster, payload) = (FakeCluster::start().await, generate_payload(1, 2000));
    let event = create_event(&payload);
    let (mut machine, robot) = start_with_full_spool(&cluster, &event).await;
    robot.record(&Event { zone: Some("dock"), ..event }).unwrap_err();
    sleep(SECOND).await;
    machine.cut_power(1);
    drop(robot);
    machine.drain().await;
    let entries = cluster.lock_store().verify_chain(machine.chain);
    let overflow_index = entries.iter().rposition(|entry| entry.event_type == "cbb.overflow").unwrap();
    let mut zones = Vec::from_iter(entries[overflow_index - 1..].iter().map(|entry| &*entry.zone));
    zones.dedup();
    // The declaration ends the old zone at once, and the next watermark states the zone of the refused event.
    assert_eq!(zones, ["aisle", "", "dock"]);
}

#[tokio::test(start_paused = true)]
async fn releases_no_seal_and_bounds_its_memory_while_the_flash_fails() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start();
    sleep(SECOND).await;
    robot.wait_until_saved().await;
    machine.disk.lock_faults().fail_sync = true;
    let saved_count = cluster.lock_store().entries.len();
    let (_, error) = record_until_refused(&robot, &create_event(&vec![0; 1 << 20])).await;
    assert!(matches!(error, RecordError::SpoolStalled { .. }));
    assert!(matches!(robot.flush().await, Err(ClientError::SpoolWrite(_))));
    assert_eq!(cluster.lock_store().entries.len(), saved_count);

    machine.disk.lock_faults().fail_sync = false;
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    assert!(cluster.lock_store().verify_chain(machine.chain).iter().any(|entry| entry.event_type == "cbb.overflow"));
}

/// Runs no disk job while its flag is set, like flash whose sync does not return.
struct StallingExecutor(tokio::sync::watch::Receiver<bool>);

impl cbb_platform::Executor for StallingExecutor {
    fn submit(&self, _class: cbb_platform::WorkClass, job: cbb_platform::Job) {
        let mut is_stalled = self.0.clone();
        tokio::spawn(async move {
            let _ = is_stalled.wait_for(|is_stalled| !is_stalled).await.map(drop);
            job();
        });
    }

    fn get_parallelism(&self) -> usize {
        1
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_recording_through_a_stalled_flash_until_its_buffer_is_full() {
    let cluster = FakeCluster::start().await;
    let (mut machine, (stall, is_stalled)) = (TestRobot::enroll(&cluster, 1), tokio::sync::watch::channel(false));
    machine.platform.executor = std::sync::Arc::new(StallingExecutor(is_stalled));
    let robot = machine.start();
    sleep(SECOND).await;
    stall.send_replace(true);
    let receipts = record_for(&robot, 30 * SECOND).await;
    let (_, error) = record_until_refused(&robot, &create_event(&vec![0; 1 << 20])).await;
    assert!(matches!(error, RecordError::SpoolStalled { .. }));
    assert!(!cluster.lock_store().entries.contains_key(&(machine.chain, receipts[0].0.sequence)));

    stall.send_replace(false);
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    let entries = cluster.lock_store().verify_chain(machine.chain);
    assert!(receipts.iter().all(|(receipt, _)| entries[receipt.sequence as usize].hash == receipt.token.hash));
    assert!(entries.iter().any(|entry| entry.event_type == "cbb.overflow"));
}

#[tokio::test(start_paused = true)]
async fn loses_at_most_one_sync_interval_of_events_in_a_power_cut() {
    for (sync_tail, max_lost_count) in [(false, 15), (true, 4)] {
        let mut lost_counts = Vec::new();
        for seed in 0..50 {
            let cluster = FakeCluster::start().await;
            let mut machine =
                TestRobot::enroll_with(&cluster, seed, RobotOptions { sync_tail, ..RobotOptions::default() });
            let robot = machine.start();
            let recorded_count = record_for(&robot, SECOND + EVENT_INTERVAL * seed as u32).await.len();
            machine.cut_power(seed);
            drop(robot);
            machine.drain().await;
            let entries = cluster.lock_store().verify_chain(machine.chain);
            lost_counts.push(recorded_count - entries.iter().filter(|entry| entry.event_type == "pose").count());
        }
        lost_counts.sort_unstable();
        println!("sync_tail={sync_tail} median_lost_count={} max_lost_count={}", lost_counts[25], lost_counts[49]);
        assert!((1..=max_lost_count).contains(&lost_counts[49]));
    }
}

#[tokio::test(start_paused = true)]
async fn boots_on_a_full_disk_and_frees_it_by_uploading() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.open_with_backlog(120 * SECOND).shutdown().unwrap();
    machine.disk.lock_faults().capacity_bytes = Some(machine.disk.list_files().iter().map(|(_, length)| length).sum());
    let robot = machine.start();
    assert!(robot.record(&create_event(b"")).unwrap_err().is_overflow());
    sleep(30 * SECOND).await;
    robot.record(&create_event(b"")).unwrap();
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    cluster.lock_store().verify_chain(machine.chain);
}

#[tokio::test(start_paused = true)]
async fn loses_only_the_damaged_segment_and_declares_it_missing() {
    // The first offset is in a frame's header, and the second in its body.
    for offset in [20, 5000] {
        let cluster = FakeCluster::start().await;
        let machine = TestRobot::enroll(&cluster, 1);
        machine.open_with_backlog(150 * SECOND).shutdown().unwrap();
        machine.disk.flip_bit(&machine.list_spool_files()[2].0, offset);
        assert_eq!(machine.drain().await, machine.chain);
        let store = cluster.lock_store();
        let entries = store.list_chain(machine.chain);
        let lost_count = entries.last().unwrap().header.sequence + 1 - entries.len() as u64;
        assert!((1..2500).contains(&lost_count) && store.errors.is_empty());
        let holdings = store.holdings.last().unwrap();
        assert_eq!(holdings.sealed_count - holdings.held.get_count() - holdings.acknowledged.get_count(), lost_count);
    }
}

#[tokio::test(start_paused = true)]
async fn starts_a_new_chain_instead_of_forking_when_the_head_is_damaged() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.drain().await;
    let (path, length) = machine.list_spool_files().pop().unwrap();
    machine.disk.flip_bit(&path, length - 300);
    let new_chain = machine.drain().await;
    let store = cluster.lock_store();
    let old_head = store.verify_chain(machine.chain).pop().unwrap();
    let Some(SystemEvent::Genesis(genesis)) = &store.verify_chain(new_chain)[0].system_event else { panic!() };
    assert_eq!(genesis.predecessor.unwrap().hash, old_head.hash);
}

#[tokio::test(start_paused = true)]
async fn starts_a_new_chain_instead_of_forking_when_the_last_write_before_a_crash_is_damaged() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start();
    sleep(SECOND).await;
    robot.record(&Event { urgent: true, ..create_event(&generate_payload(1, 2000)) }).unwrap();
    robot.wait_until_saved().await;
    drop(robot);
    sleep(SECOND).await;
    let (path, length) = machine.list_spool_files().pop().unwrap();
    machine.disk.flip_bit(&path, length - 1000);
    assert_ne!(machine.drain().await, machine.chain);
    assert!(!cluster.lock_store().is_forked);
}

const ENODATA: i32 = 61;

#[tokio::test(start_paused = true)]
async fn uploads_the_backlog_around_a_bad_sector() {
    for offset in [20, 5000] {
        let cluster = FakeCluster::start().await;
        let machine = TestRobot::enroll(&cluster, 1);
        machine.open_with_backlog(150 * SECOND).shutdown().unwrap();
        machine.disk.damage_sector(&machine.list_spool_files()[2].0, offset, ENODATA);
        assert_eq!(machine.drain().await, machine.chain);
        let store = cluster.lock_store();
        let entries = store.list_chain(machine.chain);
        let lost_count = entries.last().unwrap().header.sequence + 1 - entries.len() as u64;
        assert!((1..2500).contains(&lost_count) && store.errors.is_empty(), "{lost_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn starts_a_new_chain_instead_of_forking_when_bad_sectors_hide_the_last_frames() {
    for lost_bytes in [1, 1000, 3000] {
        let cluster = FakeCluster::start().await;
        let machine = TestRobot::enroll(&cluster, 1);
        let robot = machine.start();
        for seed in 0..3 {
            robot.record(&Event { urgent: true, ..create_event(&generate_payload(seed, 2000)) }).unwrap();
            robot.wait_until_saved().await;
        }
        drop(robot);
        sleep(SECOND).await;
        let (path, length) = machine.list_spool_files().pop().unwrap();
        (length - lost_bytes..length).for_each(|offset| machine.disk.damage_sector(&path, offset, ENODATA));
        let new_chain = machine.drain().await;
        assert_ne!(new_chain, machine.chain, "{lost_bytes}");
        assert_eq!(machine.drain().await, new_chain);
        assert!(!cluster.lock_store().is_forked);
    }
}

#[tokio::test(start_paused = true)]
async fn starts_a_new_chain_on_a_wiped_spool() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.drain().await;
    machine.list_spool_files().iter().for_each(|(path, _)| machine.disk.remove_file(path).unwrap());
    let new_chain = machine.drain().await;
    assert_ne!(new_chain, machine.chain);
    assert_eq!(machine.drain().await, new_chain);
    cluster.lock_store().verify_chain(new_chain);
}

#[tokio::test(start_paused = true)]
async fn uploads_the_branch_of_a_restored_image_and_then_starts_a_new_chain() {
    let cluster = FakeCluster::start().await;
    let mut machine = TestRobot::enroll(&cluster, 1);
    let image = machine.disk.copy_after_power_loss(0);
    machine.drain().await;
    machine.replace_disk(image);
    assert_eq!(machine.drain().await, machine.chain);
    assert!(cluster.lock_store().is_forked);
    assert_ne!(machine.drain().await, machine.chain);
}

#[tokio::test(start_paused = true)]
async fn salvages_the_unsealed_tail_after_a_damaged_segment() {
    let cluster = FakeCluster::start().await;
    let options = RobotOptions { seal_interval_ms: 60_000, sync_tail: true, ..RobotOptions::default() };
    let mut machine = TestRobot::enroll_with(&cluster, 1, RobotOptions { heartbeat_interval_ms: 60_000, ..options });
    let robot = machine.start_paused();
    sleep(SECOND).await;
    robot.record(&Event { urgent: true, ..create_event(b"the last sealed payload") }).unwrap();
    sleep(SECOND).await;
    // A watermark has joined the event's seal.
    let sealed_sequence = robot.get_status().last_sequence;
    let last_sequence = record_for(&robot, SECOND).await.pop().unwrap().0.sequence;
    sleep(SECOND).await;
    machine.cut_power(1);
    drop(robot);
    let open_spool = || SalvagedSpool::open(&machine.platform, get_robot_directory()).unwrap();
    let segment = open_spool().iter_sealed_segments().last().unwrap().unwrap().bytes.unwrap();
    for (path, _) in machine.disk.list_files() {
        let bytes = machine.disk.read_file(&path).unwrap();
        if let Some(offset) = bytes.windows(segment.len()).position(|window| window == segment) {
            machine.disk.flip_bit(&path, (offset + segment.len() / 2) as u64);
        }
    }
    let spool = open_spool();
    let damaged = spool.iter_sealed_segments().last().unwrap().unwrap();
    assert_eq!((damaged.sequences.last, damaged.bytes), (sealed_sequence, None));
    assert_eq!(spool.get_unsealed_tail().map(|tail| tail.sequences.last), Some(last_sequence));
}

#[tokio::test(start_paused = true)]
async fn salvages_the_unsealed_tail_without_keys_or_writes() {
    let cluster = FakeCluster::start().await;
    let options = RobotOptions {
        seal_interval_ms: 60_000,
        heartbeat_interval_ms: 60_000,
        sync_tail: true,
        ..RobotOptions::default()
    };
    let mut machine = TestRobot::enroll_with(&cluster, 1, options);
    let robot = machine.start_paused();
    sleep(SECOND).await;
    // No watermark is due for the second seal.
    robot.record(&Event { urgent: true, ..create_event(b"") }).unwrap();
    sleep(EVENT_INTERVAL).await;
    let sealed = robot.record(&Event { urgent: true, ..create_event(b"") }).unwrap();
    sleep(SECOND).await;
    let last_sequence = record_for(&robot, SECOND).await.pop().unwrap().0.sequence;
    sleep(SECOND).await;
    machine.cut_power(1);
    drop(robot);

    let mut destroyed_robot = machine.clone();
    destroyed_robot.replace_disk(machine.disk.copy_after_power_loss(1));
    destroyed_robot.disk.remove_file(&get_robot_directory().join("identity.key")).unwrap();
    destroyed_robot.disk.lock_faults().operations_until_power_loss = Some(1);
    let spool = SalvagedSpool::open(&destroyed_robot.platform, get_robot_directory()).unwrap();
    assert_eq!(spool.iter_sealed_segments().last().unwrap().unwrap().sequences.last, sealed.sequence);
    let tail = Segment::parse(spool.get_unsealed_tail().unwrap().bytes.unwrap()).unwrap();
    assert_eq!((tail.previous_hash, tail.sequences.last, tail.seals.len()), (sealed.token.hash, last_sequence, 0));
    assert_eq!(destroyed_robot.disk.lock_faults().operations_until_power_loss, Some(1));

    // A robot that does boot again seals the same tail.
    machine.drain().await;
    let boot_entry = &cluster.lock_store().verify_chain(machine.chain)[last_sequence as usize + 1];
    assert_eq!(boot_entry.system_event, Some(SystemEvent::Boot { last_sealed_sequence: sealed.sequence }));
}

#[tokio::test]
async fn locks_the_directory_until_shutdown() {
    let (directory, platform) = (tempfile::tempdir().unwrap(), Platform::system());
    let open = || OfflineRobot::open(platform.clone(), directory.path());
    assert!(matches!(open(), Err(ClientError::NotEnrolled(_))));
    let prepare = |name| Enrollment::prepare(&platform, directory.path(), FleetId::ZERO, name);
    let enrollment = prepare("cart").unwrap();
    enrollment.complete(Vec::new(), RobotOptions::default()).unwrap();
    assert_eq!(prepare("cart").unwrap().chain, enrollment.chain);
    assert!(prepare("forklift").is_err());

    let robot = open().unwrap().with_upload_paused(true).start(Arc::new(()));
    assert!(matches!(open(), Err(ClientError::Locked(_))));
    robot.shutdown(SECOND).await.unwrap();
    assert_eq!(robot.record(&create_event(b"")), Err(RecordError::Closed));
    assert_eq!(open().unwrap().get_chain(), enrollment.chain);
}

#[tokio::test(start_paused = true)]
async fn leaves_free_space_on_a_small_file_system_and_continues_after_uploading() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let capacity_bytes = 4 << 20;
    machine.disk.lock_faults().capacity_bytes = Some(capacity_bytes);
    let (robot, payloads) =
        (machine.start_paused(), Vec::from_iter((0..4000).map(|seed| generate_payload(seed, 2000))));
    let mut refused_count = 0;
    for payload in &payloads {
        refused_count += usize::from(robot.record(&Event { urgent: true, ..create_event(payload) }).is_err());
        sleep(SECOND / 100).await;
    }
    let used_bytes: u64 = machine.disk.list_files().iter().map(|(_, length)| length).sum();
    assert!(refused_count > 0 && (capacity_bytes / 2..=capacity_bytes * 3 / 4).contains(&used_bytes), "{used_bytes}");
    robot.set_upload_paused(false);
    sleep(60 * SECOND).await;
    robot.record(&create_event(&payloads[0])).unwrap();
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn skips_the_number_of_a_boot_that_a_full_disk_never_stored() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.open().shutdown().unwrap();
    machine.disk.lock_faults().capacity_bytes = Some(machine.disk.list_files().iter().map(|(_, length)| length).sum());
    for _ in 0..2 {
        assert!(machine.open().record(&create_event(b"")).is_err());
    }
    machine.disk.lock_faults().capacity_bytes = None;
    machine.drain().await;
    machine.drain().await;
    let mut boots =
        Vec::from_iter(cluster.lock_store().list_chain(machine.chain).iter().map(|entry| entry.header.boot));
    boots.dedup();
    assert_eq!(boots, [0, 1, 3, 4]);
}

#[tokio::test(start_paused = true)]
async fn starts_a_new_chain_when_the_newest_journal_is_lost() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    for _ in 0..2 {
        machine.open().shutdown().unwrap();
    }
    machine.disk.remove_file(&machine.list_spool_files().pop().unwrap().0).unwrap();
    let new_chain = machine.drain().await;
    assert_ne!(new_chain, machine.chain);
    assert_eq!(machine.drain().await, new_chain);
}

#[tokio::test(start_paused = true)]
async fn starts_a_new_chain_when_the_signing_key_is_damaged() {
    for is_unreadable in [false, true] {
        let cluster = FakeCluster::start().await;
        let machine = TestRobot::enroll(&cluster, 1);
        let robot = machine.start();
        robot.rotate_key().await.unwrap();
        assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
        let mut files = machine.disk.list_files().into_iter();
        let (path, _) = files.find(|(path, _)| path.to_string_lossy().contains("signing-")).unwrap();
        match is_unreadable {
            true => machine.disk.damage_sector(&path, 0, ENODATA),
            false => machine.disk.replace_file(&path, &[0; 65]).unwrap(),
        }
        assert_ne!(machine.drain().await, machine.chain);
    }
}

#[tokio::test(start_paused = true)]
async fn salvage_names_an_unsaved_segment_with_a_damaged_frame_header() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    // The files of these boots are saved and removed, which is no damage.
    machine.drain().await;
    machine.drain().await;
    let mut robot = machine.open();
    let list_sequence = robot.get_head().sequence;
    robot.record(&create_event(b"")).unwrap();
    robot.shutdown().unwrap();
    let list_damaged_ranges = || {
        let spool = SalvagedSpool::open(&machine.platform, get_robot_directory()).unwrap();
        let damaged = spool.iter_sealed_segments().map(Result::unwrap).filter(|segment| segment.bytes.is_none());
        Vec::from_iter(damaged.map(|segment| (segment.sequences.first, segment.sequences.last)))
    };
    assert_eq!(list_damaged_ranges(), []);
    machine.disk.flip_bit(&machine.list_spool_files().pop().unwrap().0, 100);
    assert_eq!(list_damaged_ranges(), [(list_sequence - 1, list_sequence)]);
}

#[tokio::test(start_paused = true)]
async fn declares_a_segment_that_is_lost_just_before_the_end_of_a_shutdown() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    machine.drain().await;
    let mut robot = machine.open();
    robot.record(&create_event(&generate_payload(1, 2000))).unwrap();
    robot.flush().unwrap();
    robot.shutdown().unwrap();
    machine.disk.flip_bit(&machine.list_spool_files().pop().unwrap().0, 1500);
    machine.drain().await;
    let store = cluster.lock_store();
    let holdings = store.holdings.last().unwrap();
    assert_eq!(holdings.sealed_count - holdings.held.get_count() - holdings.acknowledged.get_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn records_again_after_one_write_has_filled_the_spool() {
    let cluster = FakeCluster::start().await;
    let options = RobotOptions { spool_limit_bytes: 64 << 10, ..RobotOptions::default() };
    let robot = TestRobot::enroll_with(&cluster, 1, options).start();
    sleep(SECOND).await;
    // The writer does not run in between, so one journal gets every event. Urgent ones also use the reserve.
    for seed in 0.. {
        if robot.record(&Event { urgent: true, ..create_event(&generate_payload(seed, 4000)) }).is_err() {
            break;
        }
    }
    sleep(5 * SECOND).await;
    robot.record(&create_event(&generate_payload(0, 4000))).unwrap();
}
