//! An event's interval does not depend on which distant entries are loaded with it.

use cbb_evidence::Interval;

use crate::recorder::{evaluate_all, select};
use crate::robot::{Input, Robot};
use crate::{MILLISECOND, at};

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
