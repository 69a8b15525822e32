//! Which robots an area selects, by every kind of location that they report.

use cbb_causality::{ClockPolicy, Closing, PoseNeighbours, PresencePlanner, PresenceRecord, narrow_window};
use cbb_control_state::FixedLocation;
use cbb_evidence::{Circle, Selection};

use crate::incident::select_dock;
use crate::recorder::{evaluate_all, read_seal, select, summarize, to_strings, verify};
use crate::robot::{Input, Robot};
use crate::{START, at};

/// A time in milliseconds, a zone, and an `x` in metres.
type Report = (i64, Option<&'static str>, Option<i32>);

pub fn select_disc() -> Selection {
    Selection { near: Some(Circle { x: 2.0, y: 0.0, radius: 2.0 }), ..select(10_000, 14_000) }
}

pub fn record_reports(robot: &mut Robot, reports: &[Report], vehicles: &[&str]) {
    for (index, &(time, zone, x)) in reports.iter().enumerate() {
        let subjects = vehicles.get(index..=index).unwrap_or_default();
        let is_observed = !subjects.is_empty();
        robot.record(at(time), Input { zone, pose: x.map(|x| (x, 0)), subjects, is_observed, ..Input::new("event") });
    }
}

pub fn create_robot(name: &str, record: impl FnOnce(&mut Robot)) -> Robot {
    let mut robot = Robot::start(name);
    robot.anchor(at(100));
    record(&mut robot);
    robot.anchor(at(30_000));
    robot
}

/// The window is from second 10 to second 14, and `dock-7` is from x = -5 m to 25 m.
pub fn record_locations() -> Vec<Robot> {
    let cases: &[(&str, &[Report])] = &[
        ("adjacent-zone", &[(1000, Some("aisle-3"), None)]),
        ("crossing", &[(9000, None, Some(-30)), (15_000, None, Some(50))]),
        ("departing", &[(1000, None, Some(2)), (12_000, None, Some(50))]),
        ("event-before-location", &[(11_000, None, None), (12_000, Some("office"), Some(65))]),
        ("left-earlier", &[(1000, None, Some(2)), (2000, None, Some(50))]),
        ("nested-zone", &[(1000, Some("bay"), None)]),
        ("overlapping-zone", &[(1000, Some("ramp"), None)]),
        ("overlapping-zone-with-pose", &[(1000, Some("ramp"), Some(27))]),
        ("pose-inside", &[(11_000, None, Some(15))]),
        ("prompt-location", &[(11_000, Some("office"), Some(65))]),
        ("replaced-pose", &[(1000, Some("dock-7"), Some(2)), (2000, Some("office"), None)]),
        ("silent", &[(11_000, None, None)]),
        ("stale-pose", &[(1000, Some("office"), Some(65)), (2000, Some("undrawn"), None)]),
        ("undrawn-zone", &[(1000, Some("undrawn"), None)]),
        ("undrawn-zone-with-pose", &[(1000, Some("undrawn"), Some(50))]),
    ];
    let mut robots = Vec::from_iter(
        cases.iter().map(|(name, reports)| create_robot(name, |robot| record_reports(robot, reports, &[]))),
    );
    for (name, x) in [("bridge", 2), ("bridge-outside", 40)] {
        let reports = [(1000, None, Some(x)), (2000, None, Some(50)), (11_000, None, Some(50))];
        robots.push(create_robot(name, |robot| record_reports(robot, &reports, &["acme/1", "acme/2", "acme/2"])));
    }
    for (name, x) in [("restarted", 2), ("restarted-outside", 50)] {
        robots.push(create_robot(name, |robot| {
            record_reports(robot, &[(1000, None, Some(x))], &[]);
            robot.shut_down(at(2000));
            robot.boot(at(3000));
        }));
    }
    for (name, since, x_mm) in
        [("fixed", START, 2000), ("fixed-late", at(12_000), 50_000), ("fixed-outside", START, 50_000)]
    {
        let location = FixedLocation { since, zone: String::new(), point: Some([x_mm, 0]) };
        robots.push(create_robot(name, |robot| robot.record.fixed_locations.push(location)));
    }
    let mut replaced = Robot::start("new-chain");
    record_reports(&mut replaced, &[(1000, None, Some(2))], &[]);
    replaced.shut_down(at(2000));
    let mut successor = Robot::enroll("new-chain", at(3000));
    successor.boot(at(3001));
    successor.anchor(at(30_000));
    replaced.record.chains.extend(successor.record.chains);
    replaced.segments.extend(successor.segments);
    robots.push(replaced);
    robots.sort_by(|left, right| left.record.name.cmp(&right.record.name));
    robots
}

#[test]
fn robot_is_elsewhere_only_if_its_record_shows_it_outside() {
    let robots = record_locations();
    let outside = "adjacent-zone bridge-outside fixed-outside left-earlier overlapping-zone-with-pose prompt-location \
                   replaced-pose restarted-outside undrawn-zone-with-pose";
    for (selection, also_outside) in [(select_dock(), ""), (select_disc(), "overlapping-zone pose-inside")] {
        let summary = evaluate_all(&robots, selection).get_summary().clone();
        let mut expected = Vec::from_iter(outside.split_whitespace().chain(also_outside.split_whitespace()));
        expected.sort_unstable();
        assert_eq!(summary.elsewhere, expected);
        assert_eq!(summary.unlocated, ["event-before-location", "fixed-late", "silent", "stale-pose", "undrawn-zone"]);
        assert_eq!(summary.selected.len() + summary.elsewhere.len(), robots.len());
    }
}

#[test]
fn area_added_to_an_answer_selects_a_robot_whose_next_pose_is_not_loaded() {
    let create_robots = || {
        let cases: [(&str, &[Report]); 3] = [
            ("next-pose-loaded", &[(9000, None, Some(-30)), (15_000, None, Some(-40))]),
            ("next-pose-unloaded", &[(9000, None, Some(-30))]),
            ("zone-only", &[(9000, Some("office"), None)]),
        ];
        let robots = cases.map(|(name, reports)| create_robot(name, |robot| record_reports(robot, reports, &[])));
        // The loaded pose after the window follows a hole, which has a pose on the other side of the area.
        let mut cited = create_robot("pose-after-hole", |robot| record_reports(robot, &[(9000, None, Some(-30))], &[]));
        for (time, x) in [(31_000, 50), (32_000, -30)] {
            cited.seal();
            record_reports(&mut cited, &[(time, None, Some(x))], &[]);
        }
        cited.seal();
        cited.segments.remove(cited.segments.len() - 2);
        Vec::from_iter(robots.into_iter().chain([cited]))
    };
    for selection in [select_dock(), select_disc()] {
        let site = Selection { zones: Vec::new(), near: None, ..selection.clone() };
        let answer = evaluate_all(&create_robots(), site).reselect(selection).unwrap();
        assert_eq!(answer.get_summary().elsewhere, ["next-pose-loaded", "zone-only"]);
        assert_eq!(answer.get_summary().selected, ["next-pose-unloaded", "pose-after-hole"]);
    }
}

#[test]
fn only_another_name_excludes_a_zone_that_the_map_lacks() {
    let robots = to_strings(&["adjacent-zone", "left-earlier", "undrawn-zone"]);
    let selection = Selection { zones: to_strings(&["undrawn"]), robots, ..select_dock() };
    let summary = evaluate_all(&record_locations(), selection).get_summary().clone();
    assert_eq!([summary.elsewhere, summary.unlocated], [["adjacent-zone"], ["left-earlier"]]);
}

#[test]
fn first_location_stands_for_at_most_five_seconds_before_it() {
    let selection = Selection { from: at(5000), ..select_dock() };
    assert!(evaluate_all(&record_locations(), selection).get_summary().unlocated.contains(&"prompt-location".into()));
}

#[test]
fn answer_has_the_last_pose_of_each_selected_robot_and_vehicle() {
    let robots = to_strings(&["bridge", "left-earlier", "new-chain", "restarted"]);
    let answer = evaluate_all(&record_locations(), Selection { robots, ..select_dock() });
    assert_eq!(answer.get_summary().selected, ["bridge", "new-chain", "restarted"]);
    let poses =
        answer.get_summary().last_poses.iter().map(|pose| (&*pose.robot, pose.vehicle.as_deref(), pose.pose.x_mm));
    let expected = [("bridge", Some("acme/1"), 2000), ("bridge", Some("acme/2"), 50_000), ("restarted", None, 2000)];
    assert_eq!(Vec::from_iter(poses), expected);
}

#[test]
fn last_pose_of_an_earlier_chain_does_not_replace_a_lost_one() {
    for (has_crashed, expected) in [(false, &[50_000][..]), (true, &[])] {
        let mut robot = Robot::start("cart");
        robot.anchor(at(100));
        record_reports(&mut robot, &[(1000, None, Some(1))], &[]);
        robot.shut_down(at(1500));
        let mut successor = robot.restart_chain(at(2000));
        successor.anchor(at(2100));
        record_reports(&mut successor, &[(3000, None, Some(50))], &[]);
        if has_crashed {
            successor.restart_agent(at(4000));
            successor.record(at(4001), Input::new("cbb.recovery"));
            successor.anchor(at(4100));
        }
        successor.anchor(at(30_000));
        robot.add_chain(successor, at(2100));
        let answer = evaluate_all(&[robot], select(10_000, 14_000));
        assert_eq!(Vec::from_iter(answer.get_summary().last_poses.iter().map(|pose| pose.pose.x_mm)), expected);
    }
}

#[test]
fn new_chain_before_the_window_ends_the_last_pose() {
    for (start, registered_at, expected) in [(2000, 2100, &[][..]), (2000, 25_000, &[]), (20_000, 20_100, &[1000])] {
        let mut robot = Robot::start("cart");
        robot.anchor(at(100));
        record_reports(&mut robot, &[(1000, None, Some(1))], &[]);
        robot.shut_down(at(1500));
        let mut successor = robot.restart_chain(at(start));
        successor.anchor(at(30_000));
        robot.add_chain(successor, at(registered_at));
        let answer = evaluate_all(&[robot], select(10_000, 14_000));
        let actual = Vec::from_iter(answer.get_summary().last_poses.iter().map(|pose| pose.pose.x_mm));
        assert_eq!(actual, expected, "start={start} registered_at={registered_at}");
    }
}

#[test]
fn last_pose_of_an_unanchored_chain_replaces_that_of_an_earlier_chain() {
    let mut robot = Robot::start("cart");
    robot.anchor(at(100));
    let mut successor = robot.restart_chain(at(2000));
    record_reports(&mut robot, &[(1000, None, Some(1))], &[]);
    robot.shut_down(at(1500));
    record_reports(&mut successor, &[(2100, None, Some(50))], &[]);
    successor.shut_down(at(3500));
    successor.boot(at(5000));
    successor.anchor(at(5100));
    successor.anchor(at(30_000));
    robot.add_chain(successor, at(5100));
    let answer = evaluate_all(&[robot], select(10_000, 14_000));
    assert_eq!(Vec::from_iter(answer.get_summary().last_poses.iter().map(|pose| pose.pose.x_mm)), [50_000]);
}

#[test]
fn answer_has_no_last_pose_that_an_unloaded_entry_can_have_replaced() {
    for (is_loaded, expected) in [(true, &[("acme/1", 3000), ("acme/2", 50_000)][..]), (false, &[("acme/2", 50_000)])] {
        let bridge = create_robot("bridge", |robot| {
            for (time, x, vehicle) in [(1000, 2, "acme/1"), (2000, 3, "acme/1"), (3000, 50, "acme/2")] {
                record_reports(robot, &[(time, None, Some(x))], &[vehicle]);
                robot.seal();
            }
            if !is_loaded {
                robot.segments.remove(robot.segments.len() - 2);
            }
        });
        let answer = evaluate_all(&[bridge], select(10_000, 14_000));
        let poses =
            answer.get_summary().last_poses.iter().map(|pose| (pose.vehicle.as_deref().unwrap(), pose.pose.x_mm));
        assert_eq!(Vec::from_iter(poses), expected);
    }
}

/// Returns the record that the summaries of the segments of `robot` give in place of its entries.
fn find_presence_record(robot: &Robot, selection: Selection, needs_proof: bool) -> Option<PresenceRecord> {
    let header = evaluate_all(&[], selection).get_header().clone();
    let (window, policy, regions) =
        (header.selection.window(), ClockPolicy::new(0, START), header.get_area().list_regions());
    let summaries = Vec::from_iter(robot.segments.iter().map(summarize));
    let summaries = Vec::from_iter(&summaries);
    let narrowed = narrow_window(&summaries, window.add_max_delay(), &policy);
    let previous = Some(summaries[narrowed.bracketed.start - 1]);
    let planner = PresencePlanner {
        summaries: &summaries,
        narrowed: &narrowed,
        closing: &Closing { is_settled: true, ..Closing::default() },
        last_source_list: None,
        window,
        policy: &policy,
        regions: &regions,
        neighbours: PoseNeighbours { previous, is_previous_linked: true, ..PoseNeighbours::default() },
        min_attested_entries: 0,
        needs_proof,
    };
    planner.find_record(|sequence| read_seal(robot, sequence).ok_or(()), |_, _| Err(()), |_| Err(())).unwrap()
}

#[test]
fn index_excludes_a_robot_with_only_poses_unless_its_path_meets_the_area() {
    for (second_inside, is_outside) in [(3, true), (12, false)] {
        let robot = create_robot("cart", |robot| {
            for second in 1..20 {
                record_reports(
                    robot,
                    &[(second * 1000, None, Some(if second == second_inside { 0 } else { 50 }))],
                    &[],
                );
                robot.seal();
            }
        });
        let find_record = |needs_proof| find_presence_record(&robot, select_dock(), needs_proof);
        assert_eq!(find_record(false).is_some_and(|record| record.indexed_absence.unwrap().is_conclusive), is_outside);
        assert_eq!(find_record(true), None);
    }
}

#[test]
fn seals_alone_decide_for_a_block_with_the_first_entries_of_a_boot() {
    let header = evaluate_all(&[], select_dock()).get_header().clone();
    let (window, policy, regions) =
        (header.selection.window(), ClockPolicy::new(0, START), header.get_area().list_regions());
    for (zone, first_x, has_plan) in [("office", 65, true), ("office", -30, false), ("undrawn", 65, false)] {
        let reports = [(1000, Some(zone), Some(first_x)), (12_000, None, Some(66))];
        let robot = create_robot("cart", |robot| record_reports(robot, &reports, &[]));
        let mut block = summarize(&robot.segments[1]);
        robot.segments[2..].iter().for_each(|segment| block.merge(&summarize(segment)));
        assert!(regions[0].needs_poses("") && block.zones.contains(&cbb_format::NameHash::new("")));
        let planner = PresencePlanner {
            summaries: &[&block],
            narrowed: &narrow_window(&[&block], window, &policy),
            closing: &Closing { is_settled: true, ..Closing::default() },
            last_source_list: None,
            window,
            policy: &policy,
            regions: &regions,
            neighbours: PoseNeighbours::default(),
            min_attested_entries: 0,
            needs_proof: false,
        };
        let record =
            planner.find_record(|sequence| read_seal(&robot, sequence).ok_or(()), |_, _| Err(()), |_| Err(())).unwrap();
        assert_eq!(
            record.map(|record| (record.holes, record.indexed_absence)),
            has_plan.then_some((vec![], None)),
            "zone={zone} first_x={first_x}"
        );
    }
}

#[test]
fn index_excludes_a_restarted_robot_only_if_its_entries_do() {
    for has_crashed in [false, true] {
        let robot = create_robot("cart", |robot| {
            record_reports(robot, &[(1000, None, Some(50))], &[]);
            if !has_crashed {
                robot.shut_down(at(2000));
            }
            robot.boot(at(9000));
            if has_crashed {
                robot.record(at(9000), Input::new(cbb_format::system::RECOVERY));
            }
            robot.anchor(at(9100));
            record_reports(robot, &[(15_000, None, Some(50))], &[]);
        });
        let record = find_presence_record(&robot, select_disc(), false);
        let is_elsewhere = !evaluate_all(&[robot], select_disc()).get_summary().elsewhere.is_empty();
        assert_eq!([record.is_some(), is_elsewhere], [!has_crashed; 2]);
    }
}

#[test]
fn version_1_bundle_proves_no_absence() {
    let bundle = verify(include_bytes!("../../../../../test-vectors/bundles-version-1/zone.cbb"), 0).unwrap();
    let (summary, report) = (bundle.answer.get_summary(), bundle.create_report());
    assert!(summary.elsewhere.is_empty() && report.proven.iter().all(|statement| statement.code != "elsewhere"));
    assert_eq!(summary.unlocated, ["controller", "picker", "sweeper"]);
}
