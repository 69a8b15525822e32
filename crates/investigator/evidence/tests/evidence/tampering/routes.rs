//! Bundles whose answer must not depend on the entries and receipts that a route happens to load.
//! The window is from second 10 to second 14.

use cbb_causality::RECEIPT_DELAY_NS;
use cbb_evidence::{Answer, DefectRecord, Interval, Placement, Reason, Redaction, trim_to_scope};
use cbb_format::system::SystemEvent;
use cbb_merkle::LogProofs;

use super::Suite;
use crate::location::{create_robot, record_reports};
use crate::recorder::{evaluate_all, export_answer, parse, select};
use crate::robot::{Input, Robot, SITE};
use crate::{MILLISECOND, SECOND, START, at};

fn get_brake_interval(robot: Robot) -> Interval {
    let answer = evaluate_all(&[robot], select(10_000, 14_000));
    let interval = answer.events().find(|event| event.event_type() == "brake").unwrap().interval();
    assert!(interval.contains(at(11_500)));
    interval
}

/// Has one anchor with `request_delay`, and an event at 11.5 s that is received 20 ms later.
fn record_delayed_anchor(name: &str, request_delay: i64) -> Robot {
    let mut robot = Robot::start(name);
    robot.anchor_with_delays(at(10_000), request_delay, 0);
    robot.record(at(11_500), Input::new("brake"));
    robot.seal();
    robot
}

#[test]
fn later_receipts_of_a_resend_change_no_interval() {
    let mut robot = record_delayed_anchor("cart", 200 * MILLISECOND);
    let expected = get_brake_interval(robot.clone());
    robot.segments.iter_mut().for_each(|segment| segment.received_at += SECOND);
    assert_eq!(get_brake_interval(robot), expected);
}

#[test]
fn receipt_limits_the_interval_that_a_stalled_anchor_gives() {
    assert_eq!(get_brake_interval(record_delayed_anchor("cart", 9 * SECOND)).latest, at(11_520) + RECEIPT_DELAY_NS);
}

#[test]
#[should_panic(expected = "the receipts decide")]
fn known_issue_later_receipts_change_an_unanchored_interval() {
    let mut robot = Robot::start("cart");
    robot.record(at(11_500), Input::new("brake"));
    robot.seal();
    let expected = get_brake_interval(robot.clone());
    robot.segments.iter_mut().for_each(|segment| segment.received_at += SECOND);
    assert_eq!(get_brake_interval(robot), expected, "the receipts decide");
}

#[test]
#[should_panic(expected = "the loaded anchors decide")]
fn known_issue_distant_anchor_of_a_faulty_monotonic_clock_changes_an_interval() {
    let mut robot = record_delayed_anchor("cart", 0);
    [15_000, 16_000, 17_000].into_iter().for_each(|time| robot.anchor(at(time)));
    let expected = get_brake_interval(robot.clone());
    let mut healthy_robot = robot.clone();
    robot.pause_clock(2 * SECOND);
    [&mut robot, &mut healthy_robot].into_iter().for_each(|robot| robot.anchor(at(30_000)));
    assert_eq!(get_brake_interval(healthy_robot), expected);
    assert_eq!(get_brake_interval(robot), expected, "the loaded anchors decide");
}

#[test]
#[should_panic(expected = "an event of second 40 is listed")]
fn known_issue_boot_whose_anchors_expired_is_listed_in_earlier_windows() {
    let mut robot = create_robot("cart", |_| ());
    robot.segments.clear();
    robot.record(at(40_000), Input::new("brake"));
    robot.boot(at(50_000));
    robot.anchor(at(50_100));
    assert_eq!(evaluate_all(&[robot], select(10_000, 14_000)).len(), 0, "an event of second 40 is listed");
}

/// Has events at 11.5 s and 12 s, and an anchor at 20 s. The entries before and between those are missing.
fn record_missing_anchor(name: &str) -> Robot {
    let mut robot = Robot::start(name);
    robot.anchor(at(11_000));
    for (time, event_type) in [(11_500, "brake"), (12_000, "tick"), (14_000, "tick")] {
        robot.record(at(time), Input::new(event_type));
        robot.seal();
    }
    robot.anchor(at(20_000));
    robot.segments = [2, 3, 5].map(|index| robot.segments[index].clone()).into();
    robot
}

#[test]
fn end_of_the_loaded_run_changes_no_interval_while_an_anchor_is_missing() {
    let mut robot = record_missing_anchor("cart");
    let expected = get_brake_interval(robot.clone());
    robot.segments.remove(1);
    assert_eq!(get_brake_interval(robot), expected);
}

/// Forks at sequence 3. Entry `n` of the new branch is from second `n`, and the old branch ends at 0.5 s with entry 6.
/// Retention has kept entry 6 of both branches, and the new one from `first_sequence` on.
fn record_expired_fork(name: &str, first_sequence: u64) -> Robot {
    let mut robot = Robot::start(name);
    robot.anchor(at(100));
    let mut old = robot.clone();
    (2..=5).for_each(|index| old.anchor(at(index * 100)));
    robot.boot(at(3000));
    (4..20).for_each(|second| robot.anchor(at(second * 1000)));
    robot.segments.extend(old.segments);
    robot.segments.retain(|segment| {
        let sequence = parse(segment).sequences.first;
        sequence == 6 || sequence >= first_sequence
    });
    let chain = robot.get_chain();
    let defects = [(Reason::Fork, 3, 3), (Reason::Expired, 0, 5), (Reason::Expired, 7, first_sequence - 1)];
    robot.record.defects = defects
        .map(|(reason, first_sequence, last_sequence)| DefectRecord { chain, reason, first_sequence, last_sequence })
        .into();
    robot
}

fn evaluate_expired_forks() -> Answer {
    evaluate_all(&[record_expired_fork("expired", 12), record_expired_fork("stored", 8)], select(10_000, 14_000))
}

#[test]
fn forked_robot_is_expired_only_where_a_branch_is() {
    let answer = evaluate_expired_forks();
    let spans = answer.get_summary().incomplete.iter().filter(|span| span.reason == Reason::Expired);
    let ends = Vec::from_iter(spans.map(|span| (&*span.robot, (span.to - at(0)) / SECOND)));
    assert_eq!(ends, [("expired", 12)]);
}

/// Each robot stays in the office, and observes a door once: in the window, or two entries after it.
fn evaluate_late_vehicles() -> Answer {
    let create = |(name, time)| {
        create_robot(name, |robot| {
            record_reports(robot, &[(1000, Some("office"), None), (time - 500, None, None)], &[]);
            record_reports(robot, &[(time, None, None)], &["door"]);
        })
    };
    let mut robots = [("after", 16_000), ("during", 12_000)].map(create);
    // A history with a hole can lack a vehicle.
    robots.iter_mut().for_each(|robot| drop(robot.segments.remove(0)));
    evaluate_all(&robots, crate::incident::select_dock())
}

#[test]
fn vehicle_that_is_first_observed_after_the_window_selects_no_robot() {
    let answer = evaluate_late_vehicles();
    assert_eq!(answer.get_summary().elsewhere, ["after"]);
    assert_eq!(answer.get_summary().unlocated, ["during"]);
}

/// A vehicle of each bridge has a pose at x = -30 m before the window, and its next at 20 s, after other entries.
fn evaluate_next_vehicle_poses() -> Answer {
    let create = |(name, entry_count, next_x)| {
        create_robot(name, |robot| {
            let poses = [(9000, None, Some(-30)), (9500, None, Some(100)), (15_000, None, Some(100))];
            record_reports(robot, &poses, &["first", "second", "second"]);
            robot.seal();
            let segment_count = robot.segments.len();
            record_reports(robot, &Vec::from_iter((0..entry_count).map(|index| (16_000 + index, None, None))), &[]);
            record_reports(robot, &[(20_000, None, Some(next_x))], &["first"]);
            robot.seal();
            if name == "omitted" {
                robot.segments.truncate(segment_count);
            }
        })
    };
    let cases = [("crossing", 1023, 50), ("late", 1024, -40), ("leaving", 1023, -40), ("omitted", 1, 50)];
    evaluate_all(&cases.map(create), crate::location::select_disc())
}

#[test]
fn bridge_is_elsewhere_only_if_the_next_pose_of_each_vehicle_is_known() {
    let answer = evaluate_next_vehicle_poses();
    assert_eq!(answer.get_summary().elsewhere, ["leaving"]);
    assert_eq!(answer.get_summary().unlocated, ["late", "omitted"]);
}

#[test]
#[should_panic(expected = "the loaded entries decide")]
fn known_issue_selected_bridge_is_unlocated_unless_a_later_pose_is_loaded() {
    let mut robot = create_robot("bridge", |robot| {
        record_reports(robot, &[(9000, None, Some(-30)), (15_000, None, Some(100))], &["first", "second"]);
        robot.seal();
        record_reports(robot, &[(20_000, None, Some(50))], &["first"]);
    });
    // The recorder reads no lookahead for a bridge without its history.
    robot.segments.remove(0);
    let list_unlocated = |robot| evaluate_all(&[robot], crate::location::select_disc()).get_summary().unlocated.clone();
    let expected = list_unlocated(robot.clone());
    robot.segments.pop();
    assert_eq!(list_unlocated(robot), expected, "the loaded entries decide");
}

#[test]
#[should_panic(expected = "the scope decides")]
fn known_issue_trimming_to_a_scope_widens_an_interval() {
    let robot = create_robot("cart", |robot| {
        record_reports(robot, &[(20_000, None, None), (22_000, None, None)], &[]);
        robot.seal();
        add_departure(robot, at(25_000));
    });
    let [actual, expected] =
        evaluate_with_and_without_scope(robot).map(|answer| answer.events().next().unwrap().interval());
    assert_eq!(actual, expected, "the scope decides");
}

#[test]
#[should_panic(expected = "the scope decides")]
fn known_issue_trimming_to_a_scope_starts_a_span_earlier() {
    let robot = create_robot("cart", |robot| {
        record_reports(robot, &[(20_000, None, None)], &[]);
        let overflow = SystemEvent::Overflow { refused_count: 1, first_monotonic_time: 0, last_monotonic_time: 0 };
        robot.record_system(at(20_500), &overflow);
        record_reports(robot, &[(22_000, None, None)], &[]);
        robot.seal();
        add_departure(robot, at(25_000));
    });
    let [actual, expected] = evaluate_with_and_without_scope(robot).map(|answer| {
        answer.get_summary().incomplete.iter().find(|span| span.reason == Reason::Overflow).unwrap().from
    });
    assert!(actual >= expected, "the scope decides: actual={actual} expected={expected}");
}

/// Returns the answers of a user of [`SITE`] and of an administrator, from second 19 to second 21.
fn evaluate_with_and_without_scope(robot: Robot) -> [Answer; 2] {
    let answer = evaluate_all(&[robot], select(19_000, 21_000));
    let (header, mut trimmed) = (answer.get_header(), answer.get_robots()[0].clone());
    trim_to_scope(&mut trimmed, header, &cbb_evidence::SiteScope::Sites([SITE.into()].into())).unwrap();
    let scoped = cbb_evidence::assemble(header.clone(), vec![trimmed]).unwrap();
    [scoped, answer]
}

fn add_departure(robot: &mut Robot, time: i64) {
    let stays = [(SITE, START, Some(time)), ("south", time, None)];
    robot.record.placements = stays.map(|(site, from, to)| Placement { site: site.into(), from, to }).into();
}

/// A vehicle of each bridge has a pose before the window. The bridge moves to another site at 18 s.
fn evaluate_departed_bridges() -> Answer {
    let create = |(name, next_time): (_, Option<i64>)| {
        create_robot(name, |robot| {
            record_reports(robot, &[(9000, None, Some(-30)), (15_000, None, None)], &["vehicle"]);
            record_reports(robot, next_time.map(|time| (time, None, Some(-40))).as_slice(), &["vehicle"]);
            add_departure(robot, at(18_000));
        })
    };
    let cases = [("after-move", Some(20_000)), ("before-move", Some(16_000)), ("omitted", None)];
    evaluate_all(&cases.map(create), crate::location::select_disc())
}

#[test]
fn location_of_a_bridge_depends_on_no_entry_after_its_departure() {
    let answer = evaluate_departed_bridges();
    assert_eq!(answer.get_summary().elsewhere, ["before-move"]);
    assert_eq!(answer.get_summary().unlocated, ["after-move", "omitted"]);
}

/// The robot has retained entries at 9 s and 13 s, and moves to another site at 12 s.
fn evaluate_departure_in_window() -> Answer {
    let robot = create_robot("cart", |robot| {
        for (time, event_type) in [(9000, "north-limit"), (13_000, "south-limit")] {
            robot.record(at(time), Input { is_retained: true, ..Input::new(event_type) });
        }
        add_departure(robot, at(12_000));
    });
    evaluate_all(&[robot], select(10_000, 14_000))
}

#[test]
fn retained_context_ends_at_a_departure() {
    assert_eq!(
        Vec::from_iter(evaluate_departure_in_window().events().map(|event| event.event_type())),
        ["north-limit"]
    );
}

/// Each robot is enrolled again at 29 s, on a monotonic clock that started at 0 s, and declares a loss at 31 s.
fn evaluate_losses_of_new_chains() -> Answer {
    let create = |(name, start): (&str, i64)| {
        let (mut robot, mut successor) = (create_robot(name, |_| ()), Robot::enroll(name, at(29_000)));
        successor.pause_clock(-29 * SECOND);
        successor.restart_agent(at(30_500));
        successor.anchor(at(31_000));
        let loss = SystemEvent::Loss {
            first_monotonic_time: (start * SECOND) as u64,
            max_age_ns: 64 * SECOND as u64,
            boot_count: 0,
        };
        successor.record_system(at(31_000), &loss);
        successor.seal();
        robot.record.enrolled_chains.push(successor.get_chain());
        robot.add_chain(successor, at(29_000));
        robot
    };
    evaluate_all(&[("long-loss", 12), ("short-loss", 16)].map(create), select(10_000, 14_000))
}

#[test]
fn loss_reaches_before_its_chain_as_far_as_its_age() {
    let answer = evaluate_losses_of_new_chains();
    let spans = answer.get_summary().incomplete.iter();
    let starts = Vec::from_iter(spans.map(|span| (&*span.robot, span.reason, (span.from - at(-500)) / SECOND)));
    assert_eq!(starts, [("long-loss", Reason::Overflow, 12)]);
}

/// Forks after 1 s. One branch shuts down at 2 s, and the other loses its events until 20 s.
/// The segment of the branch at `crossing_index` also has the last common entry.
fn evaluate_crossed_fork(crossing_index: usize) -> Answer {
    let mut robot = Robot::start("cart");
    robot.anchor(at(100));
    robot.record(at(1000), Input::new("tick"));
    let overflow = SystemEvent::Overflow { refused_count: 1, first_monotonic_time: 0, last_monotonic_time: 0 };
    let mut segments = Vec::new();
    for (index, (time, event)) in [(2000, SystemEvent::Shutdown), (20_000, overflow)].into_iter().enumerate() {
        let mut branch = robot.clone();
        if index != crossing_index {
            branch.seal();
        }
        branch.record_system(at(time), &event);
        branch.seal();
        segments.extend(branch.segments.split_off(robot.segments.len()));
    }
    robot.segments.extend(segments);
    evaluate_all(&[robot], select(10_000, 14_000))
}

#[test]
fn segment_boundaries_change_no_span_of_a_fork() {
    let [first, second] = [0, 1].map(evaluate_crossed_fork);
    assert!(first.get_summary().incomplete.iter().any(|span| span.reason == Reason::Fork));
    assert_eq!(first.get_summary().incomplete, second.get_summary().incomplete);
}

impl Suite {
    pub(super) fn add_route_cases(&mut self) {
        let robots = [
            record_missing_anchor("missing-anchor"),
            record_delayed_anchor("slow-anchor", 200 * MILLISECOND),
            record_delayed_anchor("stalled-anchor", 9 * SECOND),
        ];
        let anchor_sources = evaluate_all(&robots, select(10_000, 14_000));
        for (name, description, answer) in [
            ("anchor-sources", "Receipts and seals that are tighter than the anchors", anchor_sources),
            ("expired-forks", "Forked chains whose beginning has expired", evaluate_expired_forks()),
            ("new-chain-losses", "Losses that began before their chain", evaluate_losses_of_new_chains()),
            ("crossed-fork-0", "A fork that a segment of one branch crosses", evaluate_crossed_fork(0)),
            ("crossed-fork-1", "The same fork, crossed by the other branch", evaluate_crossed_fork(1)),
            ("next-vehicle-poses", "Vehicles whose next pose is late or omitted", evaluate_next_vehicle_poses()),
            ("departed-bridges", "Bridges that move to another site after the window", evaluate_departed_bridges()),
            ("departure-in-window", "A retained entry from after a move", evaluate_departure_in_window()),
            ("late-vehicles", "Vehicles in and after the window", evaluate_late_vehicles()),
        ] {
            self.accept(name, description, 0, export_answer(&answer, Redaction::default(), &LogProofs::default()));
        }
    }
}
