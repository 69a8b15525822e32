//! Windows that contain a robot's first start, in which a presence record needs a prefix.

use cbb_evidence::{Answer, Selection};
use cbb_format::system::SystemEvent;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::incident::select_dock;
use crate::recorder::{evaluate_all, export, export_witnessed, query, verify};
use crate::robot::{Input, Robot};
use crate::{START, at};

/// Selects the dock from 1 s before the enrolment to second 14.
pub fn select_first_start() -> Selection {
    Selection { from: at(-1000), ..select_dock() }
}

/// Returns a robot that starts at second 1, runs `record_prefix`, and is in the office from `located_ms`.
pub fn record_first_start(name: &str, located_ms: i64, record_prefix: impl FnOnce(&mut Robot)) -> Robot {
    let mut robot = Robot::enroll(name, START);
    robot.boot(at(1000));
    robot.list_sources(1001, &["planner"]);
    record_prefix(&mut robot);
    for time_ms in (located_ms..17_000).step_by(1000) {
        robot.record(at(time_ms), Input { pose: Some((65, 0)), ..Input::in_zone("event", "office") });
        robot.anchor(at(time_ms + 1));
        robot.advance_watermark(time_ms + 2, time_ms - 100);
    }
    robot
}

fn has_prefix(answer: &Answer) -> bool {
    let robot = &answer.get_robots()[0];
    robot.list_standalone_seals().next().is_some_and(|seal| seal.body.zone.is_empty())
}

#[test]
fn robot_with_a_prompt_first_zone_is_elsewhere_without_its_events() {
    let robots = [record_first_start("cart", 2000, |_| {})];
    for (file, witness_threshold) in
        [(export(&robots, select_first_start()), 0), (export_witnessed(&robots, select_first_start()), 2)]
    {
        let answer = verify(&file, witness_threshold).unwrap().answer;
        assert_eq!(answer.get_summary().elsewhere, ["cart"]);
        assert_eq!(answer.get_robots()[0].get_entry_count(), 0);
    }
}

#[test]
fn robot_that_starts_at_its_enrolment_is_elsewhere_without_its_events_in_a_much_earlier_window() {
    let mut robots = [record_first_start("cart", 2000, |_| {})];
    robots[0].record.placements[0].from = at(1000);
    let selection = Selection { from: at(-20_000), ..select_dock() };
    let answer = verify(&export(&robots, selection.clone()), 0).unwrap().answer;
    assert_eq!(answer.get_robots()[0].get_entry_count(), 0);
    assert_eq!(answer.get_summary().elsewhere, ["cart"]);
    assert_eq!(evaluate_all(&robots, selection).get_summary().elsewhere, ["cart"]);
}

#[test]
fn robot_is_unlocated_after_an_event_without_a_location_or_with_a_late_first_zone() {
    let early_event = record_first_start("cart", 2000, |robot| _ = robot.record(at(1500), Input::new("event")));
    for robot in [early_event, record_first_start("cart", 5100, |_| {})] {
        let answer = verify(&export(&[robot], select_first_start()), 0).unwrap().answer;
        assert_eq!(answer.get_summary().unlocated, ["cart"]);
    }
}

#[test]
fn robot_is_unlocated_in_a_part_of_the_window_that_ends_before_its_first_zone() {
    let robots = [record_first_start("cart", 3000, |_| {})];
    for (to_ms, expected) in [(2000, &["cart"][..]), (4000, &[])] {
        let selection = Selection { to: at(to_ms), ..select_first_start() };
        let answer = query(&robots, select_first_start()).reselect(selection.clone()).unwrap();
        assert!(has_prefix(&answer));
        assert_eq!(answer.get_summary().unlocated, expected);
        assert_eq!(evaluate_all(&robots, selection).get_summary().unlocated, expected);
    }
}

/// Returns a robot with a random first start, which can lack a segment or its last ones, and the time of that start.
fn record_random_start(random: &mut StdRng) -> (Robot, i64) {
    let mut robot = Robot::enroll("cart", START);
    if random.random_bool(0.5) {
        robot.shut_down(at(1));
    }
    let mut time_ms = random.random_range(2..4000);
    let boot_time = at(time_ms);
    robot.boot(boot_time);
    let has_watermarks = random.random_bool(0.7);
    if has_watermarks {
        robot.list_sources(time_ms, &["planner"]);
    }
    for _ in 0..random.random_range(0..4) {
        time_ms += random.random_range(1..1500);
        match random.random_range(0..12) {
            0 => _ = robot.record(at(time_ms), Input::new("event")),
            1 => _ = robot.record(at(time_ms), Input { pose: Some((2, 0)), ..Input::new("event") }),
            2 => robot.restart_agent(at(time_ms)),
            3 => {
                let [first_monotonic_time, last_monotonic_time] = [robot.get_monotonic_time(at(time_ms)) as u64; 2];
                let event = SystemEvent::Overflow { refused_count: 1, first_monotonic_time, last_monotonic_time };
                robot.record_system(at(time_ms), &event);
            }
            4..8 => robot.anchor(at(time_ms)),
            _ => robot.seal(),
        }
    }
    let locations = [("office", Some((65, 0))), ("office", None), ("aisle-9", Some((40, 0))), ("dock-7", Some((2, 0)))];
    let mut location = locations[0];
    while time_ms < 17_000 {
        time_ms += random.random_range(3..1500);
        if random.random_bool(0.05) {
            location = *locations.choose(random).unwrap();
        }
        robot.record(at(time_ms - 2), Input { pose: location.1, ..Input::in_zone("event", location.0) });
        robot.anchor(at(time_ms - 1));
        if has_watermarks {
            robot.advance_watermark(time_ms, time_ms - 100);
        }
    }
    match random.random_range(0..6) {
        0 => _ = robot.segments.remove(random.random_range(4..robot.segments.len())),
        1 => robot.segments.truncate(random.random_range(1..robot.segments.len())),
        _ => {}
    }
    if random.random_bool(0.2) {
        robot.record.placements[0].from = at(random.random_range(0..6000));
    }
    (robot, boot_time)
}

#[test]
fn record_with_a_prefix_gives_the_summary_of_a_full_read() {
    let (mut covered_count, mut incomplete_count) = (0, 0);
    for seed in 0..2000 {
        let mut random = StdRng::seed_from_u64(seed);
        let robots = [record_random_start(&mut random).0];
        let from = at(random.random_range(-6000..6000));
        let selection = Selection { from, to: from + at(random.random_range(0..12_000)) - START, ..select_dock() };
        let answer = query(&robots, selection.clone());
        // A node reads the entries of a robot that is enrolled after the window.
        if robots[0].record.placements[0].from > selection.to || !has_prefix(&answer) {
            continue;
        }
        assert_eq!(answer.get_summary(), evaluate_all(&robots, selection).get_summary(), "seed={seed}");
        *(if answer.get_robots()[0].is_covered() { &mut covered_count } else { &mut incomplete_count }) += 1;
    }
    assert!(covered_count > 100 && incomplete_count > 10, "covered={covered_count} incomplete={incomplete_count}");
}

#[test]
fn record_of_a_start_close_to_the_enrolment_gives_the_location_of_a_full_read() {
    let (mut prefix_count, mut early_count) = (0, 0);
    for seed in 0..3000 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut robot, boot_time) = record_random_start(&mut random);
        // The anchors' uncertainty is 1 ms, and grows by 0.2 ms a second.
        let offset_ns = random.random_range(-2_000_000..5_000_000);
        robot.record.placements[0].from = boot_time + offset_ns;
        let (robots, selection) = ([robot], Selection { from: at(-20_000), ..select_dock() });
        let answer = query(&robots, selection.clone());
        if has_prefix(&answer) {
            let [actual, expected] = [answer, evaluate_all(&robots, selection)].map(|answer| {
                let summary = answer.get_summary().clone();
                (summary.covered, summary.incomplete, summary.selected, summary.elsewhere, summary.unlocated)
            });
            assert_eq!(actual, expected, "seed={seed}");
            prefix_count += 1;
            early_count += usize::from(offset_ns > 0);
        }
    }
    assert!(prefix_count > 100 && early_count > 20, "prefix_count={prefix_count} early_count={early_count}");
}
