//! Robots that record before their enrolment or after their retirement.

use cbb_evidence::Reason;

use crate::at;
use crate::evaluation::{list_reasons, list_types};
use crate::recorder::{query, select};
use crate::robot::{Input, Robot};

/// Records a collision at 10 s and restarts at 15 s, and is in service only from `from` to `to`.
pub fn record_out_of_service(name: &str, from: i64, to: Option<i64>) -> Robot {
    let mut robot = Robot::start(name);
    (robot.record.placements[0].from, robot.record.placements[0].to) = (at(from), to.map(at));
    robot.anchor(at(1000));
    robot.record(at(10_000), Input::new("collision"));
    robot.anchor(at(14_000));
    robot.boot(at(15_000));
    robot.anchor(at(20_000));
    robot
}

#[test]
fn accounts_for_a_robot_that_recorded_outside_its_service() {
    for (from, to) in [(0, Some(5000)), (0, Some(9500)), (30_000, None)] {
        let robots = [record_out_of_service("cart", from, to)];
        let answer = query(&robots, select(9000, 11_000));
        assert_eq!((list_types(&answer), &answer.get_summary().covered), (vec!["collision"], &vec!["cart".to_owned()]));
        assert_eq!(list_reasons(&query(&robots, select(9000, 16_000))), [("cart", Reason::UncleanRestart)]);
    }
}

#[test]
fn expects_nothing_of_a_robot_whose_entries_agree_with_its_service() {
    for (robot, from) in
        [(record_out_of_service("cart", 0, Some(5000)), 21_000), (record_out_of_service("cart", 0, None), -9000)]
    {
        let answer = query(&[robot], select(from, from + 1000));
        assert_eq!((answer.get_summary().covered.len(), list_reasons(&answer)), (0, vec![]));
    }
}

#[test]
fn expects_a_retired_robot_until_it_shuts_down() {
    let mut robot = record_out_of_service("cart", 0, Some(5000));
    let selection = select(16_000, 30_000);
    assert_eq!(list_reasons(&query(&[robot.clone()], selection.clone())), [("cart", Reason::NotSealed)]);
    robot.shut_down(at(21_000));
    assert_eq!(query(&[robot], selection).get_summary().covered, ["cart"]);
}
