//! Which entries date an event or a declared loss.

use cbb_causality::RelationKind;
use cbb_evidence::{DecodeOptions, Interval, Placement, Reason, RobotEvidence, align_with_log, assemble, decode_robot};
use cbb_format::system::SystemEvent;
use cbb_format::{EntryDelay, FindingKind};

use crate::evaluation::list_types;
use crate::recorder::{create_header, evaluate_all, list_leaves, parse, query, select};
use crate::robot::{Input, Robot};
use crate::{MILLISECOND, SECOND, at};

/// Returns a robot with an anchor every second. Those from second 9 to second 14 are slow, and an event lies between two.
pub fn record_slow_anchors() -> Robot {
    let mut robot = Robot::start("cart");
    for second in 1..30 {
        let delay = if (9..=14).contains(&second) { 200 * MILLISECOND } else { 0 };
        robot.anchor_with_delays(at(second * 1000), delay, delay);
        if second == 11 {
            robot.record(at(11_500), Input::new("brake"));
        }
    }
    robot
}

fn get_interval(robot: Robot) -> Interval {
    let answer = evaluate_all(&[robot], select(10_000, 14_000));
    answer.events().find(|event| event.event_type() == "brake").unwrap().interval()
}

#[test]
fn distant_anchors_change_no_interval() {
    let mut robot = record_slow_anchors();
    let expected = get_interval(robot.clone());
    assert!(expected.contains(at(11_500)));
    robot.segments = robot.segments[10..=13].to_vec();
    assert_eq!(get_interval(robot), expected);
}

/// Connects until 5 s, has two offline runs with an event at 11 s and 13 s, and connects again at 20 s.
pub fn record_paused_clock(name: &str, pause: i64) -> Robot {
    let mut robot = Robot::start(name);
    robot.anchor(at(4000));
    robot.shut_down(at(5000));
    robot.pause_clock(pause);
    robot.offline_until = at(20_000);
    for time in [10_500, 12_500] {
        robot.restart_agent(at(time));
        robot.record(at(time + 500), Input::new("brake"));
        robot.repeat_anchor(at(time + 600));
        robot.shut_down(at(time + 700));
    }
    robot.restart_agent(at(20_000));
    robot.anchor(at(20_010));
    robot
}

#[test]
fn later_anchor_refutes_one_that_offline_runs_repeat() {
    for (pause, findings) in [(0, 0), (2 * SECOND, 2)] {
        let answer = query(&[record_paused_clock("cart", pause)], select(10_900, 13_100));
        assert_eq!(list_types(&answer), ["brake"; 2], "pause={pause}");
        for (event, time) in answer.events().zip([11_000, 13_000]) {
            let interval @ Interval { earliest, latest } = event.interval();
            assert!(
                interval.contains(at(time)) && (pause > 0 || latest - earliest < 10 * MILLISECOND),
                "pause={pause}"
            );
        }
        let kinds = Vec::from_iter(answer.get_summary().findings.iter().map(|finding| finding.kind));
        assert_eq!(kinds, vec![FindingKind::ClockAnomaly; findings]);
    }
}

/// Is covered until 20 s. Its next chain starts at 30 s without a connection, and ends by a power cut.
pub fn record_offline_successor(name: &str, is_enrolled: bool) -> Robot {
    let mut robot = Robot::start(name);
    robot.anchor(at(1000));
    robot.anchor(at(20_000));
    let mut successor = if is_enrolled { Robot::enroll(name, at(28_000)) } else { robot.restart_chain(at(29_000)) };
    successor.offline_until = at(40_000);
    successor.boot(at(30_000));
    successor.record(at(31_000), Input::new("collision"));
    successor.boot(at(40_000));
    successor.anchor(at(40_010));
    robot.record.enrolled_chains.extend(is_enrolled.then(|| successor.get_chain()));
    robot.add_chain(successor, at(if is_enrolled { 29_000 } else { 40_000 }));
    robot
}

#[test]
fn new_chain_does_not_start_before_its_enrolment_or_its_predecessor() {
    for is_enrolled in [false, true] {
        let robots = [record_offline_successor("cart", is_enrolled)];
        let answer = evaluate_all(&robots, select(10_000, 14_000));
        assert_eq!((answer.len(), &answer.get_summary().incomplete[..]), (0, &[][..]), "is_enrolled={is_enrolled}");
        assert_eq!(list_types(&evaluate_all(&robots, select(31_000, 31_000))), ["collision"]);
    }
}

/// Records each second until 20 s. Its next run declares at 31 s a loss of `age_s`.
pub fn record_late_loss(name: &str, start_boot: fn(&mut Robot, i64), age_s: u64) -> Robot {
    let mut robot = Robot::start(name);
    (1..=20).for_each(|second| robot.anchor(at(second * 1000)));
    robot.shut_down(at(20_500));
    start_boot(&mut robot, at(30_000));
    robot.anchor(at(31_000));
    let (now, max_age_ns) = (parse(robot.segments.last().unwrap()).seals[0].body.monotonic_time, age_s * SECOND as u64);
    robot.record_system(
        at(31_000),
        &SystemEvent::Loss { first_monotonic_time: now.wrapping_sub(max_age_ns), max_age_ns, boot_count: 0 },
    );
    robot.seal();
    robot
}

#[test]
fn declared_loss_reaches_into_an_earlier_boot() {
    let list_spans = |start_boot, age_s| {
        let answer = evaluate_all(&[record_late_loss("cart", start_boot, age_s)], select(10_000, 14_000));
        let spans = answer.get_summary().incomplete.iter();
        Vec::from_iter(spans.map(|span| (span.reason, (span.from - at(0) + SECOND / 2) / SECOND)))
    };
    assert_eq!(list_spans(Robot::restart_agent, 18), [(Reason::Overflow, 12)]);
    assert_eq!(list_spans(Robot::restart_agent, 15), []);
    // These ages exceed the new clock's reading.
    assert_eq!(list_spans(Robot::boot, 18), [(Reason::Overflow, 12)]);
    assert_eq!(list_spans(Robot::boot, 15), []);
    assert_eq!(list_spans(Robot::boot, 3), []);
}

/// Returns a robot that brakes at 13.9 s, and one that records an obstacle with `delay_ms` at 14.2 s.
pub fn record_delayed_obstacle(delay_ms: u64) -> [Robot; 2] {
    let obstacle = Input { delay: EntryDelay::from_nanoseconds(delay_ms * 1_000_000), ..Input::new("obstacle") };
    [("cart", 13_900, Input::new("brake")), ("tug", 14_200, obstacle)].map(|(name, time, input)| {
        let mut robot = Robot::start(name);
        robot.anchor(at(9000));
        robot.record(at(time), input);
        robot.anchor(at(15_000));
        robot
    })
}

#[test]
fn delayed_event_is_not_later_than_one_within_its_delay() {
    for (delay_ms, expected_kind) in [(100, RelationKind::EarlierByTime), (400, RelationKind::Unknown)] {
        let answer = evaluate_all(&record_delayed_obstacle(delay_ms), select(10_000, 14_500));
        assert_eq!(answer.relate(answer.get_event(0).id(), answer.get_event(1).id()).kind, expected_kind);
    }
}

#[test]
fn delayed_event_in_a_zone_selects_its_robot() {
    let mut robot = Robot::start("tug");
    robot.anchor(at(8000));
    robot.record(at(9000), Input::in_zone("drive", "aisle"));
    let delay = EntryDelay::from_nanoseconds(400_000_000);
    robot.record(at(14_200), Input { delay, ..Input::in_zone("enter", "dock") });
    robot.anchor(at(15_000));
    let robots = [robot];
    assert_eq!(evaluate_all(&robots, select(10_000, 14_000)).get_event(0).zone(), Some("dock"));
    let select_dock = |to| cbb_evidence::Selection { zones: vec!["dock".into()], ..select(10_000, to) };
    assert_eq!(evaluate_all(&robots, select_dock(14_500)).get_summary().selected, ["tug"]);
    assert_eq!(evaluate_all(&robots, select_dock(13_500)).get_summary().elsewhere, ["tug"]);
    assert!(evaluate_all(&robots, select_dock(14_000)).get_summary().elsewhere.is_empty(), "the robot is elsewhere");
}

/// Returns a robot that shuts down at second 13, and declares 20 s as lost in a boot without an anchor.
pub fn record_unanchored_loss(boot_count: u16) -> Robot {
    let mut robot = Robot::start(&format!("limit-{boot_count}"));
    (1..=12).for_each(|second| robot.anchor(at(second * 1000)));
    robot.shut_down(at(13_000));
    robot.boot(at(50_000));
    robot.seal();
    let (now, max_age_ns) = (parse(robot.segments.last().unwrap()).seals[0].body.monotonic_time, 20 * SECOND as u64);
    let first_monotonic_time = now.wrapping_sub(max_age_ns);
    robot.record_system(at(50_000), &SystemEvent::Loss { first_monotonic_time, max_age_ns, boot_count });
    robot.seal();
    robot
}

#[test]
fn declared_loss_reaches_no_further_than_its_boot_count() {
    for (boot_count, is_covered) in [(0, false), (1, true), (2, false)] {
        let answer = evaluate_all(&[record_unanchored_loss(boot_count)], select(10_000, 12_500));
        assert_eq!(answer.get_summary().incomplete.is_empty(), is_covered, "boot_count={boot_count}");
    }
}

#[test]
fn declared_loss_leaves_the_earlier_downtime_covered() {
    let robots = [record_late_loss("cart", Robot::restart_agent, 3)];
    assert_eq!(evaluate_all(&robots, select(20_000, 27_000)).get_summary().incomplete, []);
    let start_time = evaluate_all(&robots, select(20_000, 29_000)).get_summary().incomplete[0].from;
    assert!((at(27_000)..=at(27_500)).contains(&start_time));
}

#[test]
fn alignment_cuts_no_record_of_another_branch() {
    let mut robot = Robot::start("cart");
    robot.anchor(at(1000));
    let mut other = robot.clone();
    for time in [2000, 3000, 4000, 5000] {
        robot.record(at(time), Input::new("tick"));
        robot.seal();
        other.record(at(time + 20_000), Input::new("other"));
    }
    other.seal();
    let (header, leaves) = (create_header(select(0, 2000)), list_leaves(&robot));
    let evidence = RobotEvidence { segments: robot.segments[..3].to_vec(), ..RobotEvidence::new(robot.record) };
    let mut decoded = decode_robot(&header, evidence, DecodeOptions::default()).unwrap();
    align_with_log(&mut decoded, &header, &leaves, vec![robot.segments[3].clone(), other.segments[2].clone()]).unwrap();
    let answer = assemble(header, vec![decoded]).unwrap();
    assert!(answer.loaded_events().all(|event| !event.is_unsealed()));
    assert_eq!(answer.loaded_events().filter(|event| event.event_type() == "tick").count(), 2);
}

#[test]
fn alignment_raises_the_receipts_of_a_trunk_that_joins_the_run_of_an_unlogged_branch() {
    let mut robot = Robot::start("cart");
    robot.record(at(1000), Input::new("trunk"));
    robot.seal();
    let mut unlogged = robot.clone();
    for time in [2000, 2001] {
        robot.record(at(time), Input::new("logged"));
    }
    robot.seal();
    unlogged.record(at(40_000), Input::new("unlogged"));
    unlogged.seal();
    unlogged.segments[2].received_at = at(100_000);
    let (header, mut leaves) = (create_header(select(0, 60_000)), list_leaves(&robot));
    // The replica that logged the leaf received all of it in a later retry.
    (leaves[1].first_received_ns, leaves[1].last_received_ns) = (at(30_000), at(30_000));
    let segments = [robot.segments, unlogged.segments[2..].to_vec()].concat();
    let evidence = RobotEvidence { segments, ..RobotEvidence::new(robot.record) };
    let mut decoded = decode_robot(&header, evidence, DecodeOptions::default()).unwrap();

    align_with_log(&mut decoded, &header, &leaves, Vec::new()).unwrap();

    let answer = assemble(header, vec![decoded]).unwrap();
    let get_latest = |name| answer.events().find(|event| event.event_type() == name).unwrap().interval().latest;
    assert!(get_latest("logged") >= at(29_000));
    assert!(get_latest("trunk") >= at(29_000));
}

#[test]
fn retained_value_is_unconfirmed_after_a_hole_before_an_arrival() {
    let mut robot = Robot::start("cart");
    for time in [9000, 11_000] {
        robot.record(at(time), Input { is_retained: true, ..Input::new("limit") });
        robot.anchor(at(time + 100));
    }
    robot.segments.pop();
    [11_500, 15_000].into_iter().for_each(|time| robot.anchor(at(time)));
    let placement = robot.record.placements[0].clone();
    robot.record.placements = vec![
        Placement { site: "south".into(), to: Some(at(12_000)), ..placement },
        Placement { from: at(12_000), ..placement },
    ];
    let answer = evaluate_all(&[robot], select(10_000, 14_000));
    assert_eq!(answer.get_summary().covered, ["cart"]);
    assert!(!answer.get_summary().findings.is_empty(), "the retained value has no finding");
}
