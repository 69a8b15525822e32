//! Watermarks and intervals. Times in the tables are in milliseconds.

use super::*;

const MILLISECOND: i64 = SECOND / 1000;
const MAX_CLOCK_ERROR: Duration = Duration::from_secs(2);
const STAMPED_TOPICS: [&str; 6] = ["state", "visualization", "order", "instantActions", "zoneSet", "responses"];

fn create_message(header_id: u32, stamp_ms: i64) -> Value {
    let timestamp = jiff::Timestamp::from_millisecond(CLOCK_OFFSET / MILLISECOND + stamp_ms).unwrap();
    json!({"headerId": header_id, "timestamp": timestamp.to_string()})
}

impl Fixture {
    fn with_clock_error(max_clock_error: Option<Duration>) -> Self {
        Self { mapper: MessageMapper::new(0, max_clock_error), ..Self::new(&[]) }
    }

    /// Returns the start of the message's interval, and whether the message has caused a declaration.
    fn send_at(&mut self, time_ms: i64, topic: &str, message: &Value) -> (i64, bool) {
        let loss_count = self.output.losses.len();
        self.time = time_ms * MILLISECOND;
        self.send_message(&format!("uagv/v2/acme/{topic}"), &message.to_string(), false);
        assert_eq!(self.output.interval.1, time_ms * MILLISECOND);
        (self.output.interval.0 / MILLISECOND, self.output.losses.len() > loss_count)
    }

    /// Sends consecutive messages, each a pair of its receipt and its stamp. Returns the results of `send_at`.
    fn send_series(&mut self, name: &str, messages: &[(i64, i64)]) -> Vec<(i64, bool)> {
        let send_message = |(header_id, &(time_ms, stamp_ms))| {
            self.send_at(time_ms, &format!("7/{name}"), &create_message(header_id, stamp_ms))
        };
        (0..).zip(messages).map(send_message).collect()
    }

    fn poll_at(&mut self, time_ms: i64) -> i64 {
        self.mapper.poll_watermark(time_ms * MILLISECOND, &mut self.output) / MILLISECOND
    }
}

#[test]
fn watermark_waits_for_the_next_state_of_each_vehicle() {
    let mut fixture = Fixture::new(&[]);
    fixture.send_at(1100, "7/state", &create_message(4, 1050));
    fixture.send_at(2100, "8/state", &create_message(0, 2050));
    assert_eq!(fixture.poll_at(9000), 1050);
    fixture.send_at(9100, "7/state", &create_message(5, 9050));
    fixture.send_at(9100, "8/visualization", &create_message(0, 9050));
    assert_eq!(fixture.poll_at(10_000), 2050);
    fixture.send_at(11_100, "8/state", &create_message(1, 11_050));
    assert_eq!((fixture.poll_at(12_000), fixture.output.losses.len()), (9050, 0));
}

#[test]
fn state_without_a_new_header_id_does_not_advance_the_watermark() {
    for state in [create_message(4, 5050), json!({})] {
        let mut fixture = Fixture::new(&[]);
        fixture.send_at(1100, "7/state", &create_message(4, 1050));
        fixture.send_at(5100, "7/state", &state);
        assert_eq!(fixture.poll_at(9000), 1050);
        assert_eq!(fixture.list_lost_names(37), [("acme/7".into(), 1)]);
    }
}

#[test]
fn declares_the_states_that_an_unannounced_restart_or_a_reconnection_can_hide() {
    let [online, offline] = ["ONLINE", "OFFLINE"].map(create_connection);
    for (messages, expected_seconds) in [
        (vec![create_state(7), create_state(0)], Some(0)),
        (vec![create_state(7), offline.clone(), online.clone(), create_state(0)], None),
        (vec![create_state(7), online.clone(), offline.clone()], Some(0)),
        (vec![create_state(7), online.clone(), create_state(8), offline.clone()], None),
        (vec![offline.clone(), online.clone(), create_state(7)], Some(1)),
        (vec![offline, online, create_state(0)], None),
    ] {
        let expected = Vec::from_iter(expected_seconds.map(|seconds| ("acme/7".to_owned(), seconds * SECOND)));
        assert_eq!(Fixture::new(&messages).output.losses, expected, "{messages:?}");
    }
}

#[test]
fn is_incomplete_while_the_broker_delivers_nothing_about_any_vehicle() {
    let mut fixture = Fixture::new(&[]);
    fixture.send_message("uagv/v2/acme/7/state", &create_state(0).1.to_string(), true);
    assert_eq!(fixture.poll_at(30_000), 0);
    assert_eq!(fixture.list_lost_names(36), [("vda5050".into(), 0)]);
    assert!(fixture.send_at(37_000, "7/connection", &create_connection("OFFLINE").1).1);
    assert_eq!((fixture.list_lost_names(99), fixture.poll_at(100_000)), (vec![], 99_500));
}

#[test]
fn outage_is_declared_from_the_watermark_and_restarts_the_timeouts() {
    let mut fixture = Fixture::new(&[create_order(0), create_state(0)]);
    assert_eq!(fixture.poll_at(20_000), 1000);
    fixture.mapper.declare_outage(50 * SECOND, &mut fixture.output);
    assert_eq!(fixture.output.losses, [("vda5050".into(), SECOND)]);
    assert_eq!((fixture.list_lost_names(80), fixture.poll_at(80_000)), (vec![], 50_000));
    assert_eq!(fixture.list_lost_names(86), [("acme/7".into(), 50)]);
}

#[test]
fn next_run_waits_for_the_same_vehicles_and_retracts_no_signed_watermark() {
    for has_watermarks in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let (start_time, age) = (read_clock(), json!({"secs": 20, "nanos": 0}));
        // This is the form that a release without watermarks writes.
        let vehicle = json!({
            "headers": {"state": {"header_id": 3, "sent_after": age}},
            "state_expected_since": age, "is_offline": false, "is_connection_broken": false,
        });
        let clock_id = cbb_platform::Clock::read_monotonic_clock_id(&cbb_platform::SystemClock);
        let mut checkpoint = json!({"clock_id": clock_id, "monotonic_time": start_time, "wall_time": 0, "vehicles": {"acme/7": vehicle}});
        if has_watermarks {
            checkpoint["has_watermarks"] = true.into();
        }
        std::fs::write(directory.path().join("vda5050.json"), checkpoint.to_string()).unwrap();
        let mut state = checkpoint::PersistentMapper::open(directory.path(), start_time, None);
        let mut fixture = Fixture { time: start_time + 9 * SECOND, ..Fixture::new(&[]) };
        std::mem::swap(&mut fixture.mapper, &mut state.mapper);
        fixture.mapper.declare_outage(start_time + SECOND, &mut fixture.output);
        fixture.send_message("uagv/v2/acme/8/state", &create_state(0).1.to_string(), false);
        assert_eq!(fixture.mapper.poll_watermark(fixture.time, &mut fixture.output), start_time + SECOND);
        fixture.send_message("uagv/v2/acme/7/state", &create_state(9).1.to_string(), false);
        let [(_, outage_start), (_, skip_start)] = fixture.output.losses[..] else { panic!("expected two losses") };
        assert_eq!(skip_start, start_time + SECOND);
        assert!(if has_watermarks { outage_start == start_time } else { outage_start <= start_time - 20 * SECOND });
    }
}

#[test]
fn interval_reaches_back_to_the_timestamp() {
    // A short wait is stated, and a longer one is also declared. A stamp after the receipt cannot be true.
    let messages = [(1100, 1099), (2500, 2100), (9000, 3100), (9100, 9000), (10_000, 11_100), (900_000, 20_100)];
    let expected = [(1099, false), (2100, false), (3100, true), (9000, false), (10_000, false), (20_100, true)];
    for name in STAMPED_TOPICS {
        let mut fixture = Fixture::with_clock_error(Some(MAX_CLOCK_ERROR));
        assert_eq!(fixture.send_series(name, &messages), expected);
        assert!(fixture.output.losses.iter().all(|(name, _)| name == "acme/7"));
        assert!(!fixture.output.has_unbounded_transit);
        assert_eq!(Fixture::new(&[]).send_series(name, &[(9000, 3100)]), [(3100, true)]);
    }
}

/// From the third state on, each one seems 0.8 s late. A step of the vehicle's clock and a lasting delay both give
/// these messages, so only the operator's bound on the clock can tell them apart.
#[test]
fn lasting_delay_is_declared_unless_the_clock_may_lag_by_as_much() {
    let messages =
        Vec::from_iter((0..100).map(|index| (index * 1000 + 900, index * 1000 + if index < 2 { 900 } else { 100 })));
    for (max_clock_error, is_declared) in [(Some(0), true), (Some(299), true), (Some(300), false), (None, false)] {
        let results =
            Fixture::with_clock_error(max_clock_error.map(Duration::from_millis)).send_series("state", &messages);
        for (&(time_ms, stamp_ms), result) in messages.iter().zip(results).skip(2) {
            assert_eq!(
                result,
                (if is_declared { stamp_ms } else { time_ms - 400 }, is_declared),
                "{max_clock_error:?}"
            );
        }
    }
}

#[test]
fn clock_within_the_bound_is_covered_and_one_beyond_it_is_named() {
    // Each row has the lag of the clock, the length of the interval, and whether the interval is declared.
    for (lag_ms, length_ms, is_declared) in
        [(-2000, 0, false), (450, 450, false), (501, 400, false), (2500, 400, false), (2501, 2501, true)]
    {
        let times_ms = (10..100).map(|index| index * 1000 + 7);
        let messages = Vec::from_iter(times_ms.clone().map(|time_ms| (time_ms, time_ms - lag_ms)));
        let mut fixture = Fixture::with_clock_error(Some(MAX_CLOCK_ERROR));
        let expected = Vec::from_iter(times_ms.map(|time_ms| (time_ms - length_ms, is_declared)));
        assert_eq!(fixture.send_series("state", &messages), expected, "lag_ms={lag_ms}");
        assert!(fixture.output.losses.iter().all(|(name, _)| name == "acme/7"));
        assert!(!fixture.output.has_unbounded_transit);
        assert!(fixture.poll_at(100_000) > 96_000, "lag_ms={lag_ms}");
    }
}

/// The first state has waited for 2 s, so its successor can be older than the first state's interval.
#[test]
fn successor_of_a_tolerated_state_is_declared_from_the_timestamp() {
    for (header_id, stamp_ms, expected_start_ms) in [(1, 1200, 1200), (2, 9050, 1100)] {
        let mut fixture = Fixture::with_clock_error(Some(MAX_CLOCK_ERROR));
        assert_eq!(fixture.send_at(3100, "7/state", &create_message(0, 1100)), (2700, false));
        assert_eq!(fixture.poll_at(9000), 1100);
        assert_eq!(fixture.send_at(9100, "7/state", &create_message(header_id, stamp_ms)), (stamp_ms, true));
        assert_eq!(fixture.output.losses, [("acme/7".into(), expected_start_ms * MILLISECOND)]);
    }
}

#[test]
fn timestamp_of_whole_seconds_names_its_second() {
    let results = Fixture::new(&[]).send_series("state", &[(1100, 1000), (1950, 1000), (3300, 2000), (9000, 3000)]);
    assert_eq!(results, [(1000, false), (1550, false), (2900, false), (3000, true)]);
    assert_eq!(Fixture::new(&[]).send_series("state", &[(1100, 1050), (2950, 2000)])[1], (2000, true));
}

#[test]
fn clock_that_restarts_in_1970_retracts_no_earlier_state() {
    let epoch_ms = -CLOCK_OFFSET / MILLISECOND + 1;
    let messages = [(100_100, 100_050), (110_000, epoch_ms), (200_000, epoch_ms + 90_000), (201_000, 200_950)];
    let results = Fixture::new(&[]).send_series("state", &messages);
    assert_eq!(results, [(100_050, false), (100_050, true), (140_000, true), (200_950, false)]);
    assert_eq!(Fixture::new(&[]).send_series("state", &[(100_000, epoch_ms)]), [(40_000, true)]);
}

#[test]
fn clock_that_stood_still_while_offline_does_not_reach_back_to_the_shutdown() {
    let mut fixture = Fixture::new(&[]);
    fixture.send_at(1100, "7/state", &create_message(0, 1050));
    fixture.send_at(2000, "7/connection", &create_connection("OFFLINE").1);
    assert_eq!(fixture.send_at(900_000, "7/state", &create_message(1, 3050)), (840_000, true));
}

#[test]
fn repeated_order_is_no_delay_and_hides_none() {
    let mut fixture = Fixture::new(&[]);
    assert_eq!(fixture.send_at(1100, "7/order", &create_message(0, 1050)), (1050, false));
    assert_eq!(fixture.send_at(8000, "7/order", &create_message(0, 1050)), (8000, false));
    assert_eq!(fixture.send_at(8100, "7/order", &create_message(1, 2050)), (2050, true));
}

#[test]
fn states_no_transit_bound_once_a_timestamp_is_absent_or_far_ahead() {
    for (message, is_unbounded) in
        [(json!({}), true), (create_message(0, 3100), true), (create_message(0, 2900), false)]
    {
        let mut fixture = Fixture::with_clock_error(Some(MAX_CLOCK_ERROR));
        assert_eq!(fixture.send_at(1000, "7/state", &message), (1000, false));
        assert_eq!(fixture.output.has_unbounded_transit, is_unbounded);
    }
}

/// Vehicles with true clocks create states, of which their links drop and delay some. The oracle is their own log.
#[test]
fn covered_instant_lacks_no_state_and_stays_covered() {
    const STEP_MS: i64 = 100;
    let (mut covered_count, mut incomplete_count) = (0, 0);
    for seed in 0..100 {
        let platform = cbb_platform::Platform::system().with_seed(seed);
        let is_drawn = |one_in: u32| platform.generate_random::<u32>().is_multiple_of(one_in);
        let max_clock_error_ms = if seed % 2 == 0 { 0 } else { MAX_CLOCK_ERROR.as_millis() as i64 };
        let mut fixture = Fixture::with_clock_error(Some(Duration::from_millis(max_clock_error_ms as u64)));
        // For each vehicle: its next `headerId`, whether its link drops states, its delay, and its states in transit.
        let mut vehicles = [(); 3].map(|()| (0, false, 0, std::collections::VecDeque::new()));
        let (mut unrecorded_times, mut spans, mut watermark) = (Vec::new(), Vec::<(i64, i64)>::new(), 0);
        let mut outage_end_ms = 0;
        let is_declared = |spans: &[(i64, i64)], time| spans.iter().any(|&(start, end)| start <= time && time <= end);
        for time_ms in (1..3000).map(|step| step * STEP_MS + 1) {
            let is_first_step = time_ms < 2 * STEP_MS;
            if !is_first_step && is_drawn(2000) {
                outage_end_ms = time_ms + 8000;
            }
            for (index, (header_id, is_dropping, delay_ms, queue)) in vehicles.iter_mut().enumerate() {
                if is_first_step || is_drawn(20) {
                    unrecorded_times.push(time_ms);
                    if !*is_dropping {
                        queue.push_back((*header_id, time_ms));
                    }
                    *header_id += 1;
                }
                while let Some((header_id, stamp_ms)) = queue.pop_front_if(|state| state.1 + *delay_ms <= time_ms) {
                    if time_ms >= outage_end_ms {
                        let (earliest_ms, _) =
                            fixture.send_at(time_ms, &format!("{index}/state"), &create_message(header_id, stamp_ms));
                        let is_tolerated = (501..=500 + max_clock_error_ms).contains(&(time_ms - stamp_ms));
                        assert_eq!(earliest_ms, if is_tolerated { time_ms - 400 } else { stamp_ms }, "seed={seed}");
                        unrecorded_times.remove(unrecorded_times.iter().position(|&time| time == stamp_ms).unwrap());
                    }
                }
                *is_dropping ^= is_drawn(if *is_dropping { 200 } else { 3000 });
                if is_drawn(if *delay_ms > 0 { 200 } else { 2000 }) {
                    *delay_ms = [0, 0, 300, 2000, 6000, 70_000][platform.generate_random::<u32>() as usize % 6];
                }
            }
            if time_ms <= outage_end_ms {
                fixture.mapper.declare_outage(time_ms * MILLISECOND, &mut fixture.output);
            }
            // The chain signs no watermark that is younger than the longest undeclared delay.
            let next_watermark = fixture.poll_at(time_ms).min(time_ms - 500);
            for (name, start_time) in fixture.output.losses.drain(..) {
                let start_ms = start_time / MILLISECOND;
                let is_final = (start_ms..watermark).step_by(STEP_MS as usize).all(|time| is_declared(&spans, time));
                assert!(is_final, "seed={seed}: name={name} retracts start_ms={start_ms} to watermark={watermark}");
                let first_index = spans.partition_point(|span| span.1 < start_ms);
                let first_start_ms = spans.drain(first_index..).fold(start_ms, |start, span| start.min(span.0));
                spans.push((first_start_ms, time_ms));
            }
            watermark = next_watermark;
            assert!(time_ms - watermark <= 35_000, "seed={seed}");
            let missing_time = unrecorded_times.iter().find(|&&time| time < watermark && !is_declared(&spans, time));
            assert_eq!(missing_time, None, "seed={seed}, watermark={watermark}");
        }
        let declared_count = (0..watermark).step_by(1000).filter(|&time| is_declared(&spans, time)).count();
        incomplete_count += declared_count;
        covered_count += watermark as usize / 1000 - declared_count;
    }
    assert!(
        covered_count.min(incomplete_count) > 5000,
        "covered_count={covered_count}, incomplete_count={incomplete_count}"
    );
}

#[test]
fn retained_offline_ends_a_vehicle_only_if_it_follows_the_last_state() {
    let create_offline = |stamp_ms: Option<i64>| {
        let mut message = stamp_ms.map_or(json!({}), |stamp_ms| create_message(0, stamp_ms));
        message["connectionState"] = "OFFLINE".into();
        message.to_string()
    };
    // The vehicle's clock has stepped back since the `OFFLINE` of 900 s.
    for (stamp_ms, is_lost) in [(Some(1000), true), (None, true), (Some(900_000), true), (Some(6000), false)] {
        for is_restarted in [false, true] {
            let mut fixture = Fixture::new(&[]);
            fixture.send_message("uagv/v2/acme/7/connection", &create_offline(Some(900_000)), true);
            fixture.send_at(5100, "7/state", &create_message(0, 5050));
            fixture.mapper.end_subscription();
            if is_restarted {
                let (_, continuity, _) = fixture.mapper.list_continuities().next().unwrap();
                let continuity = serde_json::from_value(serde_json::to_value(continuity).unwrap()).unwrap();
                let continuity = continuity::Continuity::<i64>::convert_times(&continuity, |time| time);
                fixture.mapper.restore_continuity("acme/7", continuity, Default::default());
            }
            fixture.send_message("uagv/v2/acme/7/connection", &create_offline(stamp_ms), true);
            assert_eq!(fixture.list_lost_names(99).len(), usize::from(is_lost), "stamp_ms={stamp_ms:?}");
        }
    }
}

#[test]
fn tolerated_clock_error_does_not_shorten_the_state_timeout() {
    let mut fixture = Fixture::with_clock_error(Some(Duration::from_secs(15)));
    fixture.send_at(20_100, "7/state", &create_message(0, 8100));
    assert_eq!((fixture.list_lost_names(51), fixture.list_lost_names(53)), (vec![], vec![("acme/7".into(), 8)]));
}
