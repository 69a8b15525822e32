//! Clocks, seals, keys and limits of the recorded chain.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_client::{Arrival, Event, InputQueue, OfflineRobot, Omissions, RecordError, Robot, RobotOptions};
use cbb_format::limits::{MAX_CITATIONS, MAX_PAYLOAD_BYTES};
use cbb_format::system::SystemEvent;
use cbb_format::{Citation, NANOSECONDS_PER_SECOND, Pose, Token};
use cbb_platform::Clock;
use tokio::time::sleep;

use crate::fake_cluster::FakeCluster;
use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn bounds_true_time_whatever_the_wall_clock_shows() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let (origin_time, origin_monotonic_time) = (cluster.clock.get_wall_time(), machine.clock.get_monotonic_time());
    let robot = machine.start();
    for wall_error_ns in [-origin_time, 200 * 86_400 * NANOSECONDS_PER_SECOND, 0] {
        machine.clock.wall_error_ns.store(wall_error_ns, Ordering::Relaxed);
        record_for(&robot, 3 * SECOND).await;
    }
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());

    let get_true_time = |monotonic_time: u64| origin_time + (monotonic_time - origin_monotonic_time) as i64;
    let store = cluster.lock_store();
    let entries = store.verify_chain(machine.chain);
    for entry in &entries[100..] {
        let lag_ns = get_true_time(entry.header.monotonic_time) - entry.header.hlc as i64;
        assert!((0..20_000_000).contains(&lag_ns), "lag_ns={lag_ns}");
    }
    for seal in store.segments[5..].iter().flat_map(|(_, segment)| &segment.seals) {
        assert!(seal.body.time_estimate.unwrap().contains(get_true_time(seal.body.monotonic_time)));
    }
    let last_types: Vec<_> = entries[entries.len() - 3..].iter().map(|entry| entry.event_type.as_str()).collect();
    assert_eq!(last_types, ["cbb.anchor", "cbb.watermark", "cbb.shutdown"]);
}

#[tokio::test(start_paused = true)]
async fn merges_a_plausible_token_and_only_cites_an_absurd_one() {
    let cluster = FakeCluster::start().await;
    let robot = TestRobot::enroll(&cluster, 1).start();
    let template = robot.record(&create_event(b"")).unwrap().token;
    let cite_hlc = |hlc| {
        robot.record(&Event { citations: &[Token { hlc, ..template }.into()], ..create_event(b"") }).unwrap().token.hlc
    };
    let get_true_time = || cluster.clock.get_wall_time() as u64;
    assert!(cite_hlc(u64::MAX) < get_true_time(), "before the first anchor");
    assert_eq!(cite_hlc(get_true_time() - 2), get_true_time() - 1, "before the first anchor");
    sleep(SECOND).await;
    assert!(cite_hlc(u64::MAX) < get_true_time());
    assert!(cite_hlc(cbb_format::limits::HLC_MERGE_LIMIT) < get_true_time());
    assert_eq!(cite_hlc(get_true_time()), get_true_time() + 1);
    assert_eq!(cite_hlc(2 * get_true_time()), 2 * get_true_time() + 1);
}

#[tokio::test(start_paused = true)]
async fn seals_heartbeats_while_idle() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let _robot = machine.start();
    sleep(60 * SECOND).await;
    let store = cluster.lock_store();
    let entries = store.verify_chain(machine.chain);
    assert!(machine.clock.get_monotonic_time() - entries.last().unwrap().header.monotonic_time <= 1_100_000_000);
    assert!(store.segments.len() < 70, "segment_count={}", store.segments.len());
}

#[tokio::test(start_paused = true)]
async fn idle_robots_share_heartbeat_phases_and_keep_the_interval() {
    let (cluster, mut robots) = (FakeCluster::start().await, Vec::new());
    for seed in 1..=6 {
        let machine = TestRobot::enroll(&cluster, seed);
        robots.push((machine.chain, machine.start()));
        sleep(Duration::from_millis(37)).await;
    }
    sleep(60 * SECOND).await;
    let (store, mut phases_ms) = (cluster.lock_store(), Vec::new());
    for (chain, _) in &robots {
        let heartbeats =
            store.verify_chain(*chain).into_iter().filter(|entry| entry.event_type.starts_with("cbb.watermark"));
        let times_ms: Vec<_> = heartbeats.map(|entry| entry.header.monotonic_time / 1_000_000).collect();
        assert!(times_ms.len() <= 61 && times_ms.windows(2).all(|pair| pair[1] - pair[0] <= 1000), "{times_ms:?}");
        phases_ms.extend(times_ms[5..].iter().map(|time_ms| time_ms % 200));
    }
    let is_near_first = |phase_ms: &u64| (phase_ms + 210 - phases_ms[0]) % 200 <= 20;
    assert!(phases_ms.iter().all(is_near_first), "{phases_ms:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_robot_seals_its_anchors_with_its_events() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start();
    sleep(5 * SECOND).await;
    let (initial_count, mut receipts) = (cluster.lock_store().segments.len(), Vec::new());
    for _ in 0..60 {
        receipts.push((robot.record(&create_event(b"")).unwrap(), tokio::time::Instant::now()));
        sleep(SECOND).await;
    }
    assert!(*list_latencies(&cluster, &receipts).last().unwrap() < Duration::from_millis(110));
    let store = cluster.lock_store();
    assert!(store.segments.len() - initial_count <= 61, "segment_count={}", store.segments.len());
    assert!(store.verify_chain(machine.chain).iter().filter(|entry| entry.event_type == "cbb.anchor").count() >= 30);
}

#[tokio::test(start_paused = true)]
async fn boot_of_a_remote_source_has_watermarks_and_no_shutdown_entry() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = OfflineRobot::open_for_remote_source(machine.platform.clone(), get_robot_directory()).unwrap();
    let robot = robot.start(Arc::new(()));
    sleep(3 * SECOND).await;
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    let entries = cluster.lock_store().list_chain(machine.chain);
    let boot = entries.last().unwrap().header.boot;
    let events =
        Vec::from_iter(entries.iter().filter(|entry| entry.header.boot == boot).map(|entry| &entry.system_event));
    assert!(events.iter().any(|event| matches!(event, Some(SystemEvent::Watermark(_)))));
    assert!(!events.iter().any(|event| matches!(event, Some(SystemEvent::Shutdown))));
}

#[tokio::test(start_paused = true)]
async fn dates_an_event_back_or_declares_its_span() {
    let cluster = FakeCluster::start().await;
    let options = RobotOptions { heartbeat_interval_ms: 60_000, ..RobotOptions::default() };
    let machine = TestRobot::enroll_with(&cluster, 1, options);
    let robot = machine.start_paused();
    sleep(20 * SECOND).await;
    let get_time = |age: u32| robot.get_monotonic_time() - (age * SECOND).as_nanos() as u64;
    let record = |age: u32, [earliest, latest]: [u32; 2]| {
        let arrival = Arrival { earliest: get_time(earliest), latest: get_time(latest) };
        let event = Event { age: age * SECOND, ..create_event(b"") };
        robot.record_received(&event, arrival, &mut Omissions::default()).unwrap().sequence as usize
    };
    let first_sequence = record(5, [10, 10]);
    // The arrival is uncertain, as after a stall. The second event of that stall needs no further entry.
    record(0, [10, 0]);
    record(0, [10, 0]);
    // The chain has passed the time of this event.
    record(18, [0, 0]);
    let expected = [
        ("pose", 15),
        ("cbb.loss:16", 0),
        ("cbb.overflow", 0),
        ("pose", 0),
        ("pose", 0),
        ("cbb.loss:64", 0),
        ("cbb.overflow", 0),
        ("pose", 0),
        ("cbb.watermark", 0),
    ];
    let (expected, loss_start) = (expected.map(|(name, age)| (name, get_time(age))), get_time(18));
    robot.shutdown(SECOND).await.unwrap();
    machine.drain().await;
    let entries = &cluster.lock_store().verify_chain(machine.chain)[first_sequence..][..expected.len()];
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| (entry.event_type.as_str(), entry.header.monotonic_time))),
        expected
    );
    assert!(
        matches!(entries[5].system_event, Some(SystemEvent::Loss { first_monotonic_time, .. }) if first_monotonic_time == loss_start)
    );
}

#[tokio::test(start_paused = true)]
async fn states_the_delay_of_an_event_that_cannot_be_dated_back() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let (robot, mut expected_delays) = (machine.start(), Vec::new());
    // Each case has bounds on the event's age, and the expected delay, in milliseconds.
    for (ages_ms, delay_ms) in [([0, 0], 0), ([100, 5], 100), ([41, 41], 42), ([140, 40], 140), ([300, 0], 300)] {
        sleep(SECOND).await;
        robot.record(&create_event(b"")).unwrap();
        let [earliest, latest] = ages_ms.map(|age_ms| robot.get_monotonic_time() - age_ms * 1_000_000);
        let receipt =
            robot.record_received(&create_event(b""), Arrival { earliest, latest }, &mut Omissions::default());
        expected_delays.extend((delay_ms > 0).then_some((receipt.unwrap().sequence, delay_ms * 1_000_000)));
    }
    assert_eq!(robot.get_status().overflow_entry_count, 0);
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    let entries = cluster.lock_store().verify_chain(machine.chain);
    let delays = entries.iter().map(|entry| (entry.header.sequence, entry.header.flags.delay.to_nanoseconds()));
    assert_eq!(Vec::from_iter(delays.filter(|&(_, delay_ns)| delay_ns > 0)), expected_delays);
}

#[tokio::test(start_paused = true)]
async fn states_a_wait_within_one_sample_interval() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start();
    sleep(SECOND).await;
    let arrival = Arrival { earliest: robot.get_monotonic_time() - 100_000_000, latest: robot.get_monotonic_time() };
    let receipt = robot.record_received(&create_event(b""), arrival, &mut Omissions::default()).unwrap();
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    let header = cluster.lock_store().verify_chain(machine.chain)[receipt.sequence as usize].header;
    assert!(header.flags.delay.to_nanoseconds() > 0, "the wait is not stated");
}

/// Returns the type and the zone of each entry that `record` adds to a robot that has run for 20 s.
async fn list_recorded_entries(record: impl AsyncFnOnce(&Robot)) -> Vec<String> {
    let cluster = FakeCluster::start().await;
    let options = RobotOptions { heartbeat_interval_ms: 60_000, ..RobotOptions::default() };
    let machine = TestRobot::enroll_with(&cluster, 1, options);
    let robot = machine.start_paused();
    sleep(20 * SECOND).await;
    let start = robot.get_status().last_sequence as usize + 1;
    record(&robot).await;
    let end = robot.get_status().last_sequence as usize + 1;
    robot.shutdown(SECOND).await.unwrap();
    machine.drain().await;
    let entries = cluster.lock_store().verify_chain(machine.chain);
    let entries = entries[start..end]
        .iter()
        .filter(|entry| !["cbb.loss:", "cbb.watermark"].iter().any(|prefix| entry.event_type.starts_with(prefix)));
    entries.map(|entry| format!("{} {}", entry.event_type, entry.zone).trim_end().into()).collect()
}

#[tokio::test(start_paused = true)]
async fn declares_the_span_up_to_each_late_entry() {
    let entries = list_recorded_entries(async |robot| {
        for age in [2 * SECOND, 5 * SECOND] {
            robot.record(&create_event(b"")).unwrap();
            robot.record(&Event { event_type: "late", age, ..Event::default() }).unwrap();
            sleep(4 * SECOND).await;
        }
    });
    assert_eq!(entries.await, ["pose", "cbb.overflow", "late"].repeat(2));
}

#[tokio::test(start_paused = true)]
async fn keeps_the_newest_zone_whichever_event_arrives_last() {
    // Each case has the second event's source, and bounds on its age in milliseconds. The first is 1 s old.
    for (source, ages_ms, expected_zone) in [
        ("navigation", [2000, 2000], "dock"),
        ("docking", [1200, 1200], "dock"),
        ("navigation", [1500, 0], ""),
        ("docking", [1500, 0], "aisle"),
        ("navigation", [900, 900], "aisle"),
    ] {
        let entries = list_recorded_entries(async |robot| {
            let event = Event { zone: Some("dock"), source: Some("docking"), age: SECOND, ..create_event(b"") };
            robot.record(&event).unwrap();
            let [earliest, latest] = ages_ms.map(|age_ms| robot.get_monotonic_time() - age_ms * 1_000_000);
            let event = Event { event_type: "second", zone: Some("aisle"), source: Some(source), ..Event::default() };
            robot.record_received(&event, Arrival { earliest, latest }, &mut Omissions::default()).unwrap();
            assert_eq!(robot.get_status().zone, expected_zone, "source={source} ages_ms={ages_ms:?}");
        });
        assert!(entries.await.contains(&"second aisle".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn records_the_outdated_zone_of_a_vehicle_for_its_own_entry_only() {
    for (age, expected) in [
        (SECOND / 4, &["seen aisle", "seen dock", "cbb.heartbeat aisle", "seen aisle"][..]),
        (Duration::ZERO, &["seen aisle", "seen dock", "seen dock"]),
    ] {
        let entries = list_recorded_entries(async |robot| {
            let seen = Event { event_type: "seen", observed: true, subjects: &["forklift".into()], ..Event::default() };
            robot.record(&Event { zone: Some("aisle"), ..seen }).unwrap();
            robot.record(&Event { zone: Some("dock"), age, ..seen }).unwrap();
            robot.record(&seen).unwrap();
        });
        assert_eq!(entries.await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn trusts_no_zone_pose_or_retained_value_that_is_older_than_the_previous_boot() {
    let pose = Some(Pose::from_metres(1.0, 2.0, 0.0).unwrap());
    let zoned_event = Event { zone: Some("aisle"), ..create_event(b"") };
    for (event, expected) in [
        (zoned_event, ["cbb.heartbeat", "pose aisle"]),
        (Event { observed: true, subjects: &["forklift".into()], ..zoned_event }, ["cbb.heartbeat", "pose aisle"]),
        (Event { pose, ..create_event(b"") }, ["cbb.overflow", "pose"]),
        (Event { retained: true, ..create_event(b"") }, ["cbb.overflow", "pose"]),
    ] {
        for (age, expected) in [30 * SECOND, 10 * SECOND].into_iter().zip(expected) {
            let entries = list_recorded_entries(async |robot| _ = robot.record(&Event { age, ..event }).unwrap());
            assert_eq!(entries.await.last().unwrap(), expected, "age={age:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_no_zone_that_a_dropped_event_can_have_replaced() {
    let entries = list_recorded_entries(async |robot| {
        let seen = Event { event_type: "seen", observed: true, subjects: &["forklift".into()], ..Event::default() };
        robot.record(&Event { zone: Some("yard"), ..seen }).unwrap();
        robot.report_dropped_events(1, SECOND);
        robot.record(&Event { zone: Some("aisle"), age: 2 * SECOND, ..create_event(b"") }).unwrap();
        robot.record(&seen).unwrap();
        robot.record(&Event { zone: Some("dock"), ..create_event(b"") }).unwrap();
    });
    assert_eq!(
        entries.await,
        ["seen yard", "cbb.overflow", "cbb.overflow", "pose aisle", "cbb.heartbeat", "seen", "pose dock"]
    );
}

#[tokio::test(start_paused = true)]
async fn ends_the_validity_of_a_pose_or_a_retained_value_that_arrives_after_a_newer_one() {
    let pose = Event { pose: Some(Pose::from_metres(1.0, 2.0, 0.0).unwrap()), ..create_event(b"") };
    for event in [pose, Event { retained: true, ..create_event(b"") }] {
        for (first_age, has_overflow) in [(SECOND, true), (3 * SECOND, false)] {
            let entries = list_recorded_entries(async |robot| {
                robot.record(&Event { age: first_age, ..event }).unwrap();
                robot.record(&Event { event_type: "tick", ..Event::default() }).unwrap();
                robot.record(&Event { age: 2 * SECOND, ..event }).unwrap();
            });
            assert_eq!(entries.await.last().unwrap(), if has_overflow { "cbb.overflow" } else { "pose" });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn ends_the_validity_of_a_retained_value_that_is_slightly_older_than_its_predecessor() {
    let event = Event { retained: true, source: Some("safety"), ..create_event(b"") };
    for delay_ms in (0..1000).step_by(100) {
        for (first_event, has_overflow) in [
            (event, true),
            (Event { age: SECOND * 2 / 5, ..event }, false),
            (Event { source: Some("planner"), ..event }, false),
            (Event { event_type: "mode", ..event }, false),
        ] {
            let entries = list_recorded_entries(async |robot| {
                robot.record(&Event { event_type: "earlier", ..event }).unwrap();
                sleep(Duration::from_millis(delay_ms)).await;
                robot.record(&first_event).unwrap();
                sleep(SECOND / 10).await;
                robot.record(&Event { age: SECOND * 3 / 10, ..event }).unwrap();
            });
            assert_eq!(entries.await.last().unwrap(), if has_overflow { "cbb.overflow" } else { "pose" });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn redelivered_location_does_not_replace_that_of_another_source() {
    let pose = Some(Pose::from_metres(1.0, 2.0, 0.0).unwrap());
    let event = Event { source: Some("relay"), redelivered: true, ..create_event(b"") };
    for (first_source, expected_zone, expected_entry) in
        [(None, "aisle", "pose"), (Some("relay"), "aisle", "pose"), (Some("locator"), "", "cbb.overflow")]
    {
        list_recorded_entries(async |robot| {
            if first_source.is_some() {
                robot.record(&Event { zone: Some("dock"), source: first_source, ..create_event(b"") }).unwrap();
            }
            robot.record(&Event { zone: Some("aisle"), ..event }).unwrap();
            assert_eq!(robot.get_status().zone, expected_zone, "first_source={first_source:?}");
        })
        .await;
        let entries = list_recorded_entries(async |robot| {
            if first_source.is_some() {
                robot.record(&Event { pose, source: first_source, ..create_event(b"") }).unwrap();
            }
            robot.record(&Event { pose, ..event }).unwrap();
        });
        assert_eq!(entries.await.last().unwrap(), expected_entry, "first_source={first_source:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn states_the_age_of_a_loss_that_began_before_the_monotonic_clock() {
    check_age_before_the_monotonic_clock(|robot, age| robot.report_dropped_events(0, age)).await;
    check_age_before_the_monotonic_clock(|robot, age| _ = robot.record(&Event { age, ..create_event(b"") })).await;
}

async fn check_age_before_the_monotonic_clock(declare_loss: fn(&Robot, Duration)) {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start_paused();
    sleep(SECOND).await;
    let age = Duration::from_secs(4_u64.pow(14) + 1);
    assert!(age.as_nanos() > 4 * u128::from(robot.get_monotonic_time()));
    let start_time = robot.get_monotonic_time().cast_signed() - age.as_nanos() as i64;
    declare_loss(&robot, age);
    robot.shutdown(SECOND).await.unwrap();
    machine.drain().await;
    let entries = cluster.lock_store().verify_chain(machine.chain);
    assert!(entries.iter().any(|entry| entry.event_type == format!("cbb.loss:{}", 4_u64.pow(15))));
    let start_times = entries.iter().filter_map(|entry| match entry.system_event {
        Some(SystemEvent::Loss { first_monotonic_time, .. }) => Some(first_monotonic_time.cast_signed()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(start_times), [0, start_time]);
}

/// Input that stays unread from a monotonic time on.
struct UnreadInput(u64);

impl InputQueue for UnreadInput {
    fn is_empty(&self) -> bool {
        false
    }

    fn get_executed_time(&self) -> u64 {
        self.0
    }
}

#[tokio::test(start_paused = true)]
async fn covers_no_span_whose_input_is_unread() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let input_queue = Arc::new(UnreadInput(machine.clock.get_monotonic_time()));
    let robot = machine.open().with_input_queue(input_queue).start(Arc::new(()));
    let boot_sequence = robot.get_status().last_sequence as usize;
    sleep(10 * SECOND).await;
    robot.record(&create_event(b"of another input")).unwrap();
    sleep(10 * SECOND).await;
    let entries = cluster.lock_store().verify_chain(machine.chain);
    let types: Vec<_> = entries[boot_sequence..].iter().map(|entry| entry.event_type.as_str()).collect();
    assert_eq!(types, ["cbb.sources", "cbb.anchor", "pose"]);
}

#[tokio::test(start_paused = true)]
async fn keeps_a_reported_loss_through_a_power_cut() {
    for should_flush in [true, false] {
        let cluster = FakeCluster::start().await;
        let options = RobotOptions { heartbeat_interval_ms: 60_000, ..RobotOptions::default() };
        let mut machine = TestRobot::enroll_with(&cluster, 1, options);
        let robot = machine.start_paused();
        record_for(&robot, 5 * SECOND).await;
        sleep(SECOND).await;
        robot.report_dropped_events(50, 3 * SECOND);
        match should_flush {
            true => robot.flush().await.unwrap(),
            false => sleep(SECOND / 5).await,
        }
        machine.cut_power(1);
        drop(robot);
        machine.drain().await;
        let entries = cluster.lock_store().verify_chain(machine.chain);
        assert!(entries.iter().any(|entry| entry.event_type == "cbb.loss:4"), "should_flush={should_flush}");
    }
}

#[tokio::test(start_paused = true)]
async fn ends_each_zone_interval_with_a_seal_and_keeps_the_zone_across_boots() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let mut robot = machine.open();
    for index in 0..3000 {
        robot.record(&Event { zone: Some(["dock", "aisle"][index % 2]), ..create_event(b"") }).unwrap();
    }
    robot.shutdown().unwrap();
    machine.drain().await;
    let store = cluster.lock_store();
    assert_eq!(store.verify_chain(machine.chain).last().unwrap().zone, "aisle");
    assert!(store.segments.iter().map(|(_, segment)| segment.seals.len()).sum::<usize>() > 3000);
}

#[tokio::test(start_paused = true)]
async fn rotates_its_key_while_offline_and_keeps_it_across_boots() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start_paused();
    for _ in 0..2 {
        record_for(&robot, 3 * SECOND).await;
        robot.rotate_key().await.unwrap();
    }
    let token = robot.record(&create_event(b"")).unwrap().token;
    let key_id = robot.sign_token(&token).signature.unwrap().key_id;
    robot.shutdown(SECOND).await.unwrap();
    let (key_path, _) = machine
        .disk
        .list_files()
        .into_iter()
        .find(|(path, _)| path.extension().is_some_and(|name| name == "key"))
        .unwrap();
    cbb_platform::FileSystem::replace_file(&machine.disk, &key_path.with_file_name("signing-interrupted.key"), b"")
        .unwrap();
    assert_eq!(machine.drain().await, machine.chain);

    let store = cluster.lock_store();
    store.verify_chain(machine.chain);
    assert_ne!(key_id, machine.public_key.get_id());
    assert_eq!(store.segments.last().unwrap().1.seals[0].key_id, key_id);
    assert_eq!(
        machine.disk.list_files().iter().filter(|(path, _)| path.extension().is_some_and(|name| name == "key")).count(),
        2
    );
}

#[tokio::test(start_paused = true)]
async fn accepts_events_at_the_limits_and_declares_what_is_beyond() {
    let cluster = FakeCluster::start().await;
    let machine = TestRobot::enroll(&cluster, 1);
    let robot = machine.start();
    let payload = generate_payload(1, MAX_PAYLOAD_BYTES + 1);
    let citations =
        vec![Citation::from(robot.record(&create_event(&payload[..200_000])).unwrap().token); MAX_CITATIONS + 1];
    robot.record(&Event { citations: &citations[1..], ..create_event(&payload[1..]) }).unwrap();
    for (event, cause) in [
        (create_event(&payload), "payload"),
        (Event { citations: &citations, ..create_event(b"") }, "citation"),
        (Event { zone: Some(&"z".repeat(256)), ..create_event(b"") }, "zone"),
    ] {
        let mut omissions = Omissions::default();
        assert!(robot.record_with_omissions(&event, &mut omissions).unwrap().is_partial);
        assert!(omissions.to_string().contains(cause), "{omissions}");
    }
    for (event, cause) in
        [(Event::default(), "empty"), (Event { event_type: "cbb.shutdown", ..Event::default() }, "reserved")]
    {
        let error: RecordError = robot.record(&event).unwrap_err();
        assert!(error.to_string().contains(cause) && !error.is_overflow(), "{error}");
    }
    assert!(robot.shutdown(DRAIN_TIMEOUT).await.unwrap());
    let entries = cluster.lock_store().verify_chain(machine.chain);
    let refused_counts = entries.iter().filter_map(|entry| match entry.system_event {
        Some(SystemEvent::Overflow { refused_count, .. }) => Some(refused_count),
        _ => None,
    });
    assert_eq!(Vec::from_iter(refused_counts), [1, 1, 3]);
    assert_eq!(entries.iter().filter(|entry| entry.event_type == "pose").count(), 5);
}
