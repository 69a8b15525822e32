//! Coverage by watermarks, the sources that an answer names, and events that were recorded late.

use cbb_evidence::{
    Answer, BundleVersion, DecodeOptions, Evidence, EvidenceHeader, Reason, RelationKind, RobotEvidence,
};
use cbb_evidence::{Selection, Serial, evaluate};
use cbb_format::system::SystemEvent;
use cbb_format::{EntryDelay, FindingKind, LossOrigin, SourceDescription, SourceGuarantee, SourceList, Watermark};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::recorder::{create_header, evaluate_all, export, query, select, verify};
use crate::robot::{Input, Robot};
use crate::{MILLISECOND, at};

impl Robot {
    /// Records a source list with `names`.
    pub fn list_sources(&mut self, time_ms: i64, names: &[&str]) {
        let describe = |name: &&str| SourceDescription { name: (*name).into(), ..SourceDescription::default() };
        self.record_source_list(time_ms, names.iter().map(describe).collect());
    }

    fn record_source_list(&mut self, time_ms: i64, sources: Vec<SourceDescription>) {
        let payload = &SourceList { sources }.encode();
        self.record(at(time_ms), Input { payload, ..Input::new(SourceList::TYPE) });
    }

    /// Records at `time_ms` a watermark at `watermark_ms`, and seals it.
    pub fn advance_watermark(&mut self, time_ms: i64, watermark_ms: i64) {
        let [entry_time, time] =
            [time_ms, watermark_ms].map(|milliseconds| self.get_monotonic_time(at(milliseconds)).max(0) as u64);
        self.record_system(at(time_ms), &SystemEvent::Watermark(Watermark::new(time, entry_time).unwrap()));
        self.seal();
    }

    /// Declares at `time_ms` a loss from `start_ms`.
    pub fn declare_loss(&mut self, time_ms: i64, start_ms: i64, origin: LossOrigin<'_>) {
        let [last_monotonic_time, first_monotonic_time] =
            [time_ms, start_ms].map(|milliseconds| self.get_monotonic_time(at(milliseconds)) as u64);
        let max_age_ns = last_monotonic_time.wrapping_sub(first_monotonic_time);
        for event in [
            SystemEvent::Loss { first_monotonic_time, max_age_ns, boot_count: 0 },
            SystemEvent::Overflow { refused_count: 0, first_monotonic_time, last_monotonic_time },
        ] {
            let (payload, source) = (&event.encode(), &origin.to_string());
            self.record(at(time_ms), Input { payload, source, ..Input::new(event.get_type()) });
        }
    }
}

fn name_source(source: &str) -> LossOrigin<'_> {
    LossOrigin { source, contradicted_watermark: None }
}

/// Returns a robot in the office that records every 500 ms up to `end_ms`, each time with a watermark 700 ms behind.
pub fn record_steady_robot(name: &str, end_ms: i64) -> Robot {
    let mut robot = Robot::start(name);
    robot.list_sources(1, &["planner"]);
    robot.anchor(at(500));
    record_steadily(&mut robot, 1000, end_ms);
    robot
}

/// Returns a steady robot whose input is closed from `start_ms`, and removed at `end_ms`.
pub fn record_closed_input(name: &str, start_ms: i64, end_ms: i64) -> Robot {
    let mut robot = record_steady_robot(name, start_ms);
    let input = SourceDescription { name: "can".into(), guarantee: SourceGuarantee::Closed, ..Default::default() };
    robot.record_source_list(start_ms + 100, vec![input]);
    record_steadily(&mut robot, start_ms + 500, end_ms);
    robot.list_sources(end_ms + 100, &[]);
    record_steadily(&mut robot, end_ms + 500, 20_000);
    robot
}

#[test]
fn coverage_is_not_final_while_an_input_is_closed() {
    let robots = [record_closed_input("cart", 8000, 13_000)];
    for (from_ms, is_final) in [(5000, true), (7500, false), (10_000, false), (12_500, false), (15_000, true)] {
        for selection in [select(from_ms, from_ms + 1000), select_dock(from_ms, from_ms + 1000)] {
            for answer in [query(&robots, selection.clone()), verify(&export(&robots, selection), 0).unwrap().answer] {
                assert_eq!(answer.get_summary().coverage_final["cart"], is_final, "from_ms={from_ms}");
            }
        }
    }
}

pub fn select_near() -> Selection {
    Selection { near: Some(cbb_evidence::Circle { x: 2.0, y: 0.0, radius: 2.0 }), ..select(10_000, 14_000) }
}

/// Returns a steady robot with a relay of `guarantee`.
pub fn record_relay(name: &str, guarantee: SourceGuarantee) -> Robot {
    let mut robot = record_steady_robot(name, 8000);
    robot.record_source_list(
        8100,
        vec![SourceDescription { name: "can".into(), timeout_ms: 2000, guarantee, ..Default::default() }],
    );
    record_steadily(&mut robot, 8500, 20_000);
    robot
}

/// Returns a steady robot outside the dock, with a pose at each of `times_ms`.
pub fn record_poses(name: &str, times_ms: &[i64]) -> Robot {
    let mut robot = record_steady_robot(name, 8000);
    for time_ms in (8500..=20_000).step_by(500) {
        if times_ms.contains(&time_ms) {
            let pose = Some((500_000, 500_000));
            robot.record(at(time_ms - 100), Input { pose, ..Input::in_zone("locate", "office") });
        }
        record_steadily(&mut robot, time_ms, time_ms);
    }
    robot
}

#[test]
fn coverage_is_not_final_while_a_later_message_or_pose_can_change_it() {
    let near = select_near();
    for (robot, is_final) in [
        (record_relay("cart", SourceGuarantee::Complete), true),
        (record_relay("cart", SourceGuarantee::Delivered), false),
        (record_poses("cart", &[9000, 19_000]), true),
        (record_poses("cart", &[9000]), false),
        (record_poses("cart", &[9000, 12_000]), false),
    ] {
        let robots = [robot];
        let bundle_answer = verify(&export(&robots, near.clone()), 0).unwrap().answer;
        for answer in [evaluate_all(&robots, near.clone()), query(&robots, near.clone()), bundle_answer] {
            assert_eq!(answer.get_summary().coverage_final["cart"], is_final);
        }
    }
}

fn record_steadily(robot: &mut Robot, start_ms: i64, end_ms: i64) {
    for time_ms in (start_ms..=end_ms).step_by(500) {
        robot.record(at(time_ms), Input::in_zone("tick", "office"));
        robot.advance_watermark(time_ms, time_ms - 700);
        if time_ms % 4000 == 0 {
            robot.anchor(at(time_ms));
        }
    }
}

pub fn select_dock(from_ms: i64, to_ms: i64) -> Selection {
    Selection { zones: vec!["dock-7".into()], ..select(from_ms, to_ms) }
}

/// Returns the reason of each missing span, and its start to the nearest 10 ms.
fn list_spans(answer: &Answer) -> Vec<(Reason, i64)> {
    let round = |time: i64| ((time - at(0)) / MILLISECOND + 5) / 10 * 10;
    answer.get_summary().incomplete.iter().map(|span| (span.reason, round(span.from))).collect()
}

/// Returns [`list_spans`] of the window, which every route must give.
fn list_spans_on_each_route(robot: &Robot, from_ms: i64, to_ms: i64) -> Vec<(Reason, i64)> {
    let robots = std::slice::from_ref(robot);
    let expected = list_spans(&evaluate_all(robots, select(from_ms, to_ms)));
    for selection in [select(from_ms, to_ms), select_dock(from_ms, to_ms)] {
        assert_eq!(list_spans(&query(robots, selection.clone())), expected);
        assert_eq!(list_spans(&verify(&export(robots, selection), 0).unwrap().answer), expected);
    }
    expected
}

#[test]
fn window_is_covered_only_once_a_watermark_has_passed_it() {
    assert_eq!(
        list_spans_on_each_route(&record_steady_robot("cart", 14_500), 10_000, 14_000),
        [(Reason::NotSealed, 13_800)]
    );
    let robots = [record_steady_robot("cart", 15_000)];
    assert_eq!(list_spans_on_each_route(&robots[0], 10_000, 14_000), []);
    for selection in [select(10_000, 14_000), select_dock(10_000, 14_000)] {
        let answer = query(&robots, selection);
        let summary = answer.get_summary();
        assert_eq!((summary.coverage_final["cart"], &*summary.sources["cart"][0].name), (true, "planner"));
    }
}

/// Returns a robot whose last watermark is at 11.3 s, and which shuts down at 12.1 s. Its next run starts at 50 s, on a
/// clock that started at `clock_start_ms`.
fn record_downtime(name: &str, clock_start_ms: i64) -> Robot {
    let mut robot = record_steady_robot(name, 12_000);
    robot.shut_down(at(12_100));
    robot.pause_clock(clock_start_ms * MILLISECOND);
    robot.restart_agent(at(50_000));
    robot.list_sources(50_000, &["planner"]);
    robot
}

/// Returns robots that declare a loss in a run without an anchor, each with the expected start of its span.
/// That run can have started at 12.1 s, so the age alone carries each loss back into covered time.
pub fn record_unanchored_losses() -> [(Robot, i64); 4] {
    [
        ("after-last-watermark", 0, 12_050, 11_300),
        ("before-last-watermark", 0, 9000, 8800),
        // The loss begins at the monotonic time 15 s, which is above every watermark of the earlier clock.
        ("long-uptime", 30_000, 45_000, 11_300),
        // The loss begins at 5 s, so its floor is the watermark at 4.8 s, and its age carries it only to 7.1 s.
        ("short-uptime", 40_000, 45_000, 7100),
    ]
    .map(|(name, clock_start_ms, loss_start_ms, expected_start_ms)| {
        let mut robot = record_downtime(name, clock_start_ms);
        // This watermark is after the start of the loss, and so is no floor.
        robot.advance_watermark(50_500, 50_000);
        robot.declare_loss(51_000, loss_start_ms, name_source("planner"));
        robot.advance_watermark(52_000, 51_500);
        (robot, expected_start_ms)
    })
}

#[test]
fn loss_in_an_unanchored_run_starts_no_earlier_than_its_floor() {
    for (robot, expected_start_ms) in record_unanchored_losses() {
        let spans = list_spans_on_each_route(&robot, 6000, 12_000);
        assert_eq!(spans[0], (Reason::Overflow, expected_start_ms), "{}: {spans:?}", robot.record.name);
    }
}

/// Returns a robot whose relay is lost at the shutdown, and is declared from the time 0 of the next clock.
pub fn record_relay_lost_across_reboot() -> Robot {
    let mut robot = record_downtime("lost-relay", 40_000);
    let last_monotonic_time = robot.get_monotonic_time(at(50_100)) as u64;
    for event in [
        SystemEvent::Loss { first_monotonic_time: 0, max_age_ns: last_monotonic_time, boot_count: 1 },
        SystemEvent::Overflow { refused_count: 0, first_monotonic_time: 0, last_monotonic_time },
    ] {
        robot.record(at(50_100), Input { payload: &event.encode(), source: "can", ..Input::new(event.get_type()) });
    }
    robot.anchor(at(50_200));
    record_steadily(&mut robot, 51_000, 53_000);
    robot
}

#[test]
fn relay_that_is_lost_across_a_reboot_is_named_from_the_shutdown_on() {
    let robot = record_relay_lost_across_reboot();
    assert_eq!(list_spans_on_each_route(&robot, 6000, 14_000), [(Reason::Overflow, 12_100)]);
    assert_eq!(list_spans_on_each_route(&robot, 20_000, 21_000), [(Reason::Overflow, 20_000)]);
    assert!(query(&[robot], select(20_000, 21_000)).get_summary().incomplete[0].sources.contains("can"));
}

#[test]
fn version_3_ignores_watermarks() {
    let robot = record_steady_robot("cart", 14_500);
    let header = EvidenceHeader { version: BundleVersion::V3, ..create_header(select(10_000, 14_000)) };
    let robots = vec![RobotEvidence { segments: robot.segments, ..RobotEvidence::new(robot.record) }];
    let answer = evaluate(Evidence { header, robots }, DecodeOptions::default(), &Serial).unwrap();
    assert_eq!(answer.get_summary().coverage_final, [("cart".to_owned(), false)].into());
}

#[test]
fn boot_without_watermarks_is_covered_by_any_later_entry_and_is_not_final() {
    let mut robot = Robot::start("cart");
    [9000, 14_100].into_iter().for_each(|time_ms| robot.anchor(at(time_ms)));
    let answer = query(&[robot], select(10_000, 14_000));
    assert_eq!(answer.get_summary().coverage_final, [("cart".to_owned(), false)].into());
}

#[test]
fn source_list_alone_promises_watermarks() {
    let mut robot = Robot::start("cart");
    robot.list_sources(1, &[]);
    for time_ms in (1000..=20_000).step_by(1000) {
        robot.record(at(time_ms), Input::in_zone("tick", "office"));
        robot.anchor(at(time_ms));
    }
    assert_eq!(list_spans_on_each_route(&robot, 10_000, 14_000), [(Reason::NotSealed, 10_000)]);
}

#[test]
fn unclean_restart_starts_at_the_last_watermark() {
    let mut robot = record_steady_robot("cart", 12_000);
    robot.restart_agent(at(13_000));
    robot.list_sources(13_000, &["planner"]);
    robot.anchor(at(13_000));
    record_steadily(&mut robot, 13_500, 20_000);
    assert_eq!(list_spans_on_each_route(&robot, 10_000, 11_500), [(Reason::UncleanRestart, 11_300)]);
    assert_eq!(list_spans_on_each_route(&robot, 10_000, 11_200), []);
}

/// Returns a robot whose agent stops at second 12, and starts again at second 16.
pub fn record_agent_restart(name: &str) -> Robot {
    let mut robot = record_steady_robot(name, 12_000);
    robot.shut_down(at(12_000));
    robot.restart_agent(at(16_000));
    robot.list_sources(16_000, &["planner"]);
    robot.anchor(at(16_000));
    robot.anchor(at(18_000));
    robot
}

#[test]
fn stop_of_an_agent_covers_nothing_until_the_next_run_has_a_watermark() {
    let mut robot = record_agent_restart("cart");
    assert_eq!(list_spans_on_each_route(&robot, 13_000, 15_000), [(Reason::NotSealed, 13_000)]);
    let mut crashed = robot.clone();
    record_steadily(&mut robot, 18_500, 24_000);
    assert_eq!(list_spans_on_each_route(&robot, 13_000, 15_000), []);

    crashed.restart_agent(at(18_200));
    crashed.list_sources(18_200, &["planner"]);
    record_steadily(&mut crashed, 18_500, 24_000);
    assert_eq!(list_spans_on_each_route(&crashed, 10_000, 15_000), [(Reason::UncleanRestart, 11_300)]);
}

#[test]
fn loss_from_a_watermark_names_its_source_and_withdraws_nothing_earlier() {
    let mut robot = record_agent_restart("cart");
    robot.declare_loss(21_000, 11_300, name_source("planner"));
    robot.advance_watermark(21_000, 21_000);
    assert_eq!(evaluate_all(std::slice::from_ref(&robot), select(10_000, 11_290)).get_summary().covered, ["cart"]);
    let answer = query(&[robot], select(10_000, 15_000));
    assert_eq!(list_spans(&answer), [(Reason::Overflow, 11_300)]);
    assert_eq!(answer.get_summary().incomplete[0].sources, ["planner".to_owned()].into());
    assert_eq!(answer.get_summary().findings, []);
}

#[test]
fn loss_in_a_run_without_an_anchor_starts_no_earlier_than_the_watermark_before_it() {
    let mut robot = record_steady_robot("cart", 12_000);
    robot.restart_agent(at(18_000));
    robot.list_sources(18_000, &["planner"]);
    // The run can have started at second 12, so the loss alone could be from second 5.
    robot.declare_loss(18_000, 11_000, name_source("planner"));
    robot.seal();
    assert_eq!(evaluate_all(&[robot], select(6000, 10_790)).get_summary().covered, ["cart"]);
}

/// Returns a robot whose camera records at second 16 a frame from second 11, which is behind a watermark.
pub fn record_late_frame(name: &str, source: &str) -> Robot {
    let mut robot = record_steady_robot(name, 15_500);
    let contradicted_watermark = Some(robot.get_monotonic_time(at(14_800)) as u64).filter(|_| !source.is_empty());
    robot.declare_loss(16_000, 11_000, LossOrigin { source, contradicted_watermark });
    robot.record(at(16_000), Input { delay: EntryDelay::MAX, ..Input::in_zone("frame", "dock-7") });
    record_steadily(&mut robot, 16_500, 20_000);
    robot
}

#[test]
fn late_event_reaches_back_through_its_declared_span_and_contradicts_the_watermark() {
    let answer = evaluate_all(&[record_late_frame("cart", "camera")], select_dock(10_000, 12_000));
    let frame = answer.events().find(|event| event.event_type() == "frame").unwrap();
    assert!((at(10_990)..=at(11_000)).contains(&frame.interval().earliest), "{:?}", frame.interval());
    let summary = answer.get_summary();
    assert_eq!(
        (list_spans(&answer), &summary.selected[..]),
        (vec![(Reason::Overflow, 11_000)], &["cart".to_owned()][..])
    );
    assert_eq!(Vec::from_iter(summary.findings.iter().map(|finding| finding.kind)), [FindingKind::WatermarkViolation]);
    assert!(summary.findings[0].detail.contains("\"camera\""), "{}", summary.findings[0].detail);
}

/// Returns robots with an event from 2 s, 0.3 s and 0.05 s before their enrolment, and one that never has an anchor.
pub fn record_events_before_enrolment() -> Vec<Robot> {
    let record_frame = |name, time_ms, delay, is_anchored: bool| {
        let mut robot = Robot::start(name);
        if is_anchored {
            robot.anchor(at(50));
        }
        if delay == EntryDelay::MAX {
            robot.declare_loss(time_ms, -2000, LossOrigin { source: "camera", contradicted_watermark: None });
        }
        robot.record(at(time_ms), Input { delay, ..Input::in_zone("frame", "dock-7") });
        robot.seal();
        robot
    };
    let create_delay = |delay_ms: u64| EntryDelay::from_nanoseconds(delay_ms * 1_000_000);
    vec![
        record_frame("declared", 5000, EntryDelay::MAX, true),
        record_frame("delayed", 100, create_delay(400), true),
        record_frame("later", 100, create_delay(150), true),
        record_frame("undated", 5000, create_delay(400), false),
    ]
}

#[test]
fn late_event_from_before_the_enrolment_is_listed() {
    let answer = evaluate_all(&record_events_before_enrolment(), select(-3000, -100));
    assert_eq!(Vec::from_iter(answer.events().map(|event| event.robot())), ["delayed", "declared"]);
    assert_eq!(answer.get_summary().selected, ["declared", "delayed"]);
    let spans = answer.get_summary().incomplete.iter().filter(|span| span.reason == Reason::Overflow);
    assert_eq!(Vec::from_iter(spans.map(|span| &span.robot)), ["declared"]);
}

#[test]
fn late_event_of_an_earlier_agent_has_no_lower_bound() {
    let answer = evaluate_all(&[record_late_frame("cart", "")], select(15_000, 17_000));
    let frame = answer.events().find(|event| event.event_type() == "frame").unwrap();
    assert_eq!(frame.interval().earliest, i64::MIN);
}

#[test]
fn robot_without_watermarks_is_not_elsewhere_while_a_delayed_location_can_follow() {
    let mut robot = Robot::start("cart");
    robot.record(at(8000), Input::in_zone("drive", "office"));
    [9000, 14_100].into_iter().for_each(|time_ms| robot.anchor(at(time_ms)));
    let list_elsewhere = |robot: &Robot| {
        let robots = std::slice::from_ref(robot);
        [evaluate_all, query].map(|answer| answer(robots, select_dock(10_000, 14_000)).get_summary().elsewhere.len())
    };
    assert_eq!(list_elsewhere(&robot), [0, 0]);
    let mut entered = robot.clone();
    robot.anchor(at(14_600));
    assert_eq!(list_elsewhere(&robot), [1, 1]);
    let delay = EntryDelay::from_nanoseconds(400_000_000);
    entered.record(at(14_300), Input { delay, ..Input::in_zone("enter", "dock-7") });
    entered.anchor(at(14_600));
    assert_eq!(query(&[entered], select_dock(10_000, 14_000)).get_summary().selected, ["cart"]);
}

#[test]
fn delayed_retained_value_is_context_of_the_window_of_its_event() {
    let mut robot = record_steady_robot("cart", 14_000);
    let delay = EntryDelay::from_nanoseconds(400_000_000);
    robot.record(at(14_300), Input { delay, is_retained: true, ..Input::new("limit") });
    record_steadily(&mut robot, 14_500, 16_000);
    let answer = query(&[robot], Selection { types: vec!["tick".into()], ..select(10_000, 14_000) });
    assert!(answer.events().any(|event| event.event_type() == "limit"));
}

/// Returns a robot with a retained `limit` from each of `sources`, before second 10.
pub fn record_limits(name: &str, sources: &[&str]) -> Robot {
    let mut robot = record_steady_robot(name, 5000);
    for source in sources {
        robot.record(at(5000), Input { source, is_retained: true, ..Input::new("limit") });
    }
    record_steadily(&mut robot, 5500, 16_000);
    robot
}

#[test]
fn instance_number_does_not_keep_a_replaced_value_in_force() {
    for (sources, listed_count, finding_count) in [
        (["app command=0123abcd instance=1 uid=0", "app command=0123abcd instance=2 uid=0"], 1, 1),
        (["app command=0123abcd instance=1 uid=0", "app command=0123abcd uid=0"], 1, 0),
        (["app command=0123abcd instance=1 uid=0", "app command=0123abcd instance=1 uid=1"], 2, 0),
        (["node=/map uid=0", "node=/map instance=2 uid=0"], 2, 0),
    ] {
        let answer = query(&[record_limits("cart", &sources)], select(10_000, 14_000));
        let counts = (answer.get_summary().context_count, answer.get_summary().findings.len());
        assert_eq!(counts, (listed_count, finding_count), "{sources:?}");
    }
}

#[test]
fn event_is_earlier_by_time_only_beyond_the_stated_transit() {
    for (max_transit_ms, expected) in
        [(Some(500), RelationKind::EarlierByTime), (Some(4500), RelationKind::Unknown), (None, RelationKind::Unknown)]
    {
        let mut robots = ["bridge", "cart"].map(Robot::start);
        robots[0].record_source_list(
            1,
            vec![SourceDescription { max_transit_ms, timeout_ms: 2000, ..SourceDescription::default() }],
        );
        for (robot, time_ms) in robots.iter_mut().zip([13_000, 11_000]) {
            robot.anchor(at(9000));
            robot.record(at(time_ms), Input::new("stop"));
            robot.anchor(at(15_000));
        }
        let answer = query(&robots, select(10_000, 14_000));
        assert_eq!(answer.relate(answer.get_event(0).id(), answer.get_event(1).id()).kind, expected);
    }
}

/// A robot that records at random, and the times of the events that it has lost or not recorded yet.
struct RandomRobot {
    robot: Robot,
    time_ms: i64,
    watermark_ms: i64,
    /// Each with the number of segments from which it is in the chain, or `usize::MAX`.
    events: Vec<(i64, usize)>,
}

impl RandomRobot {
    fn generate(random: &mut StdRng) -> Self {
        let mut state =
            Self { robot: record_steady_robot("cart", 2000), time_ms: 2000, watermark_ms: 1300, events: Vec::new() };
        while state.time_ms < 14_000 {
            state.take_step(random);
        }
        state
    }

    fn take_step(&mut self, random: &mut StdRng) {
        self.time_ms += random.random_range(20..400);
        let (robot, time_ms) = (&mut self.robot, self.time_ms);
        match random.random_range(0..20) {
            0 => robot.anchor(at(time_ms)),
            // The source buffers an event, and the agent crashes or stops.
            action @ (1 | 2) => {
                self.events.push((random.random_range(self.watermark_ms..time_ms), usize::MAX));
                if action == 1 {
                    robot.shut_down(at(time_ms));
                }
                self.time_ms += random.random_range(10..2000);
                robot.restart_agent(at(self.time_ms));
                robot.list_sources(self.time_ms, &["planner"]);
                robot.anchor(at(self.time_ms));
                if action == 1 {
                    self.time_ms += random.random_range(10..1500);
                    robot.declare_loss(self.time_ms, self.watermark_ms, name_source("planner"));
                }
            }
            3..10 => {
                self.watermark_ms = self.watermark_ms.max(time_ms - random.random_range(0..3) * 600);
                robot.advance_watermark(time_ms, self.watermark_ms);
            }
            _ => {
                let event_ms = (time_ms - random.random_range(0..500)).max(self.watermark_ms);
                let delay = EntryDelay::from_nanoseconds(((time_ms - event_ms) * MILLISECOND) as u64);
                robot.record(at(time_ms), Input { delay, ..Input::new("tick") });
                self.events.push((event_ms, robot.segments.len() + 1));
            }
        }
        self.robot.seal();
    }
}

#[test]
fn on_each_prefix_a_covered_window_lacks_no_event_and_stays_covered_on_each_route() {
    let mut covered_count = 0;
    for seed in 0..24 {
        let random = &mut StdRng::seed_from_u64(seed);
        let RandomRobot { robot, events, .. } = RandomRobot::generate(random);
        // The bounds are about 2 ms wide, and a new anchor can move them.
        let from_ms = random.random_range(2000..10_000);
        let (to_ms, mut was_covered) = (from_ms + random.random_range(0..1500), false);
        for count in 4..=robot.segments.len() {
            let mut prefix = robot.clone();
            prefix.segments.truncate(count);
            let robots = [prefix];
            let whole = evaluate_all(&robots, select(from_ms, to_ms));
            for answer in [query(&robots, select(from_ms, to_ms)), query(&robots, select_dock(from_ms, to_ms))] {
                let [actual, expected] =
                    [&answer, &whole].map(|answer| (list_spans(answer), &answer.get_summary().coverage_final));
                assert_eq!(actual, expected, "seed={seed} count={count}");
            }
            let is_covered = whole.get_summary().coverage_final.get("cart") == Some(&true);
            let is_absent =
                |&(time_ms, first_count): &(i64, usize)| (from_ms..=to_ms).contains(&time_ms) && first_count > count;
            assert!(!(is_covered && events.iter().any(is_absent)), "seed={seed} count={count}: an event is absent");
            assert!(is_covered || !was_covered, "seed={seed} count={count}: {:?}", list_spans(&whole));
            was_covered = is_covered;
        }
        covered_count += usize::from(was_covered);
    }
    assert!(covered_count >= 6, "covered_count={covered_count}");
}
