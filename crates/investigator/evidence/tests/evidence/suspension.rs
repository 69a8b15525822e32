//! Robots that an operator has taken out of service.

use cbb_control_state::ServiceChange;
use cbb_evidence::{AnswerSummary, DefectRecord, Reason};

use crate::at;
use crate::evaluation::{list_reasons, list_types};
use crate::recorder::{evaluate_all, query, select};
use crate::robot::{Input, Robot};

pub fn change_service(robot: &mut Robot, time_ms: i64, is_suspended: bool) {
    robot.record.service_changes.push(ServiceChange { since: at(time_ms), is_suspended, changed_by: "alice".into() });
}

/// Returns a robot that has uploaded nothing, and is suspended at 5 s.
pub fn create_spare(name: &str) -> Robot {
    let mut robot = Robot::enroll(name, at(0));
    robot.segments.clear();
    change_service(&mut robot, 5000, true);
    robot
}

/// Returns a robot that records a `brake` at 2 s and shuts down at `shutdown_ms`, and is suspended at 5 s.
pub fn record_stopped_robot(name: &str, shutdown_ms: i64) -> Robot {
    let mut robot = Robot::start(name);
    robot.anchor(at(1000));
    robot.record(at(2000), Input::new("brake"));
    robot.anchor(at(shutdown_ms - 100));
    robot.shut_down(at(shutdown_ms));
    change_service(&mut robot, 5000, true);
    robot
}

/// Continues [`record_stopped_robot`] with a run from 10 s to 12 s, although the robot is suspended.
pub fn record_restarted_robot(name: &str) -> Robot {
    let mut robot = record_stopped_robot(name, 3000);
    robot.boot(at(10_000));
    robot.anchor(at(10_100));
    robot.record(at(11_000), Input::new("impact"));
    robot.shut_down(at(12_000));
    robot
}

fn summarize(robot: &Robot, from_ms: i64, to_ms: i64) -> AnswerSummary {
    evaluate_all(std::slice::from_ref(robot), select(from_ms, to_ms)).get_summary().clone()
}

fn get_status(robot: &Robot, from_ms: i64, to_ms: i64) -> &'static str {
    let summary = summarize(robot, from_ms, to_ms);
    match (summary.covered.len(), summary.incomplete.len(), summary.suspended.len()) {
        (1, 0, 0) => "covered",
        (0, 1.., 0) => "incomplete",
        (0, 0, 1) => "suspended",
        _ => panic!("the robot has no single status: {summary:?}"),
    }
}

#[test]
fn robot_that_never_ran_or_has_shut_down_is_neither_covered_nor_incomplete() {
    let mut enrolled = Robot::enroll("cart", at(0));
    change_service(&mut enrolled, 5000, true);
    for robot in
        [create_spare("cart"), enrolled, record_stopped_robot("cart", 3000), record_stopped_robot("cart", 6000)]
    {
        assert_eq!(get_status(&robot, 8000, 9000), "suspended");
        let summary = summarize(&robot, 8000, 9000);
        let span = &summary.suspensions[0];
        assert_eq!((span.from, span.to, span.suspended_at), (at(8000), at(9000), at(5000)));
        assert_eq!(span.suspended_by, "alice");
        assert!(cbb_warning::is_complete(&summary.warnings));
        assert_eq!(
            Vec::from_iter(summary.warnings.iter().map(|warning| warning.kind)),
            [cbb_warning::WarningKind::RobotsSuspended]
        );
    }
}

#[test]
fn robot_is_incomplete_before_its_suspension_and_after_its_resumption() {
    let mut robot = create_spare("cart");
    change_service(&mut robot, 8000, false);
    let summary = summarize(&robot, 4000, 9000);
    let spans = Vec::from_iter(summary.incomplete.iter().map(|span| (span.from, span.to)));
    assert_eq!(spans, [(at(4000), at(5000) - 1), (at(8000), at(9000))]);
    assert_eq!((summary.suspensions[0].from, summary.suspensions[0].to), (at(5000), at(8000) - 1));
    assert_eq!([get_status(&robot, 4000, 9000), get_status(&robot, 6000, 7000)], ["incomplete", "suspended"]);
}

#[test]
fn suspension_hides_no_event() {
    let mut robot = record_stopped_robot("cart", 6000);
    robot.record.service_changes[0].since = at(1500);
    assert_eq!(list_types(&evaluate_all(&[robot.clone()], select(1600, 9000))), ["brake"]);
    assert_eq!([get_status(&robot, 1600, 9000), get_status(&robot, 1600, 3000)], ["suspended", "covered"]);
}

#[test]
fn later_start_restores_the_ordinary_rules_until_the_next_suspension() {
    let mut robot = record_restarted_robot("cart");
    assert_eq!([get_status(&robot, 8000, 9000), get_status(&robot, 20_000, 21_000)], ["covered", "incomplete"]);
    change_service(&mut robot, 15_000, true);
    assert_eq!([get_status(&robot, 13_000, 14_000), get_status(&robot, 20_000, 21_000)], ["incomplete", "suspended"]);
}

#[test]
fn robot_without_a_clean_end_stays_incomplete() {
    let mut crashed = Robot::start("cart");
    crashed.anchor(at(1000));
    change_service(&mut crashed, 5000, true);

    let mut salvaged = record_stopped_robot("cart", 3000);
    salvaged.boot(at(4000));
    salvaged.record(at(4100), Input::new("impact"));
    salvaged.salvage();

    let mut wiped = record_stopped_robot("cart", 3000);
    wiped.add_chain(Robot::enroll("cart", at(6000)), at(6000));

    let add_defect = |mut robot: Robot, reason| {
        robot.record.defects.push(DefectRecord {
            chain: robot.get_chain(),
            reason,
            first_sequence: 1,
            last_sequence: 1,
        });
        robot
    };
    let forked = add_defect(record_stopped_robot("cart", 3000), Reason::Fork);
    let lost = add_defect(create_spare("cart"), Reason::RecorderLoss);
    for (index, robot) in [crashed, salvaged, wiped, forked, lost].iter().enumerate() {
        assert_eq!(get_status(robot, 8000, 9000), "incomplete", "robot {index}");
        assert_eq!(summarize(robot, 8000, 9000).suspensions, [], "robot {index}");
    }
}

#[test]
fn suspension_excuses_no_hole() {
    let mut robot = record_stopped_robot("cart", 6000);
    robot.record.service_changes[0].since = at(1500);
    robot.segments.remove(robot.segments.len() - 2);
    assert_eq!(list_reasons(&query(&[robot], select(1600, 9000)))[0], ("cart", Reason::BacklogPending));
}
