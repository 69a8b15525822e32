//! A bundle with entries that retention has deleted.

use cbb_evidence::{CitationStatus, DefectRecord, Reason};

use super::Suite;
use crate::at;
use crate::recorder::{export, parse, select, verify};
use crate::robot::{Input, Robot};

/// Replaces all segments of `robot` but the last by a defect.
fn expire_history(robot: &mut Robot) {
    robot.segments.drain(..robot.segments.len() - 1);
    let last_sequence = parse(&robot.segments[0]).sequences.first - 1;
    let defect = DefectRecord { chain: robot.get_chain(), reason: Reason::Expired, first_sequence: 0, last_sequence };
    robot.record.defects.push(defect);
}

/// The cart cites an expired entry of the gate. The door is restored from an image whose successors have expired.
fn export_expired_history() -> Vec<u8> {
    let [mut gate, mut door, mut cart] = ["gate", "door", "cart"].map(Robot::start);
    door.seal();
    let (mut restored, cause) = (door.clone(), gate.record(at(100), Input::new("open")));
    for robot in [&mut gate, &mut door] {
        for time in 200..220 {
            robot.record(at(time), Input::new("tick"));
        }
        robot.seal();
        robot.shut_down(at(300));
        expire_history(robot);
    }
    // Citing the last entry of the original branch brings it into the bundle.
    let head = door.record(at(400), Input::new("head"));
    door.seal();
    restored.segments.clear();
    restored.anchor(at(9000));
    restored.record(at(10_000), Input::new("collision"));
    restored.anchor(at(12_000));
    door.segments.splice(..0, restored.segments);
    cart.anchor(at(9000));
    cart.record(at(10_100), Input::citing("follow", &[cause, head]));
    cart.anchor(at(12_000));
    export(&[cart, door, gate], select(9500, 11_000))
}

/// Returns a robot that is sealed before and after the window from 9500 to 11,000, and a copy of it from 9000.
fn start_covered_robot(name: &str) -> [Robot; 2] {
    let mut robot = Robot::start(name);
    robot.anchor(at(9000));
    robot.seal();
    let mut copy = robot.clone();
    copy.segments.clear();
    robot.anchor(at(12_000));
    robot.seal();
    [robot, copy]
}

/// Each robot's name says what the recorder attests of its expired entries.
fn export_attested_expiries() -> Vec<u8> {
    let mut robots = Vec::new();
    for (name, sequence) in [("dated-span", 0), ("later-span", 1000)] {
        let [mut robot, _] = start_covered_robot(name);
        robot.record.expired_spans.push((robot.get_chain(), sequence, at(9500), at(10_000)));
        robots.push(robot);
    }
    let [mut robot, mut tail] = start_covered_robot("salvaged-payload");
    let sequence = tail.record(at(10_000), Input::new("lidar")).sequence + 100;
    for time in 10_001..=10_100 {
        tail.record(at(time), Input::new("lidar"));
    }
    tail.salvage();
    robot.segments.extend(tail.segments);
    robot.record.expired_payloads.push((robot.get_chain(), sequence, sequence));
    robots.push(robot);
    for (name, reason, first_sequence) in
        [("returned", Reason::Expired, 0), ("partly-returned", Reason::Expired, 1), ("earlier", Reason::NotSealed, 0)]
    {
        let [mut robot, _] = start_covered_robot(name);
        expire_history(&mut robot);
        let expired = robot.record.defects[0];
        robot.record.defects.push(DefectRecord { reason: Reason::RecorderLoss, ..expired });
        robot.record.hole_causes.push(DefectRecord { reason, first_sequence, ..expired });
        robots.push(robot);
    }
    robots.sort_by(|left, right| left.record.name.cmp(&right.record.name));
    export(&robots, select(9500, 11_000))
}

#[test]
fn attested_expiries_add_spans_and_explain_holes() {
    let answer = verify(&export_attested_expiries(), 0).unwrap().answer;
    let spans = answer.get_summary().incomplete.iter().map(|span| format!("{} {}", span.robot, span.reason.as_str()));
    let expected = [
        "dated-span expired",
        "earlier not_sealed",
        "partly-returned recorder_loss",
        "returned expired",
        "salvaged-payload expired",
    ];
    assert_eq!(Vec::from_iter(spans), expected);
}

/// Each robot has a `recorder_loss` defect over its expired entries, and its name says how much of that has returned.
fn export_returned_ranges() -> Vec<u8> {
    let robots = [("all", [0, 1]), ("ends", [0, 2]), ("rest", [1, 1])].map(|(name, [first, second])| {
        let [mut robot, _] = start_covered_robot(name);
        expire_history(&mut robot);
        let expired @ DefectRecord { chain, last_sequence, .. } = robot.record.defects[0];
        robot.record.defects.push(DefectRecord { reason: Reason::RecorderLoss, ..expired });
        robot.record.returned_ranges = vec![(chain, second, last_sequence), (chain, first, first)];
        robot
    });
    export(&robots, select(9500, 11_000))
}

#[test]
fn returned_entries_are_no_recorder_loss() {
    let answer = verify(&export_returned_ranges(), 0).unwrap().answer;
    let reasons = Vec::from_iter(answer.get_summary().incomplete.iter().map(|span| span.reason));
    assert_eq!(reasons, [Reason::Expired, Reason::RecorderLoss, Reason::RecorderLoss]);
}

impl Suite {
    pub(super) fn add_expiry_cases(&mut self) {
        self.accept("returned-ranges", "Lost entries, of which all or some have returned", 0, export_returned_ranges());
        let description = "A citation of an expired entry, and a branch at expired sequences.";
        self.accept("expired-history", description, 0, export_expired_history());
        let description = "Expired entries outside the trunks, and holes whose causes the recorder attests.";
        self.accept("attested-expiries", description, 0, export_attested_expiries());
    }
}

#[test]
fn expired_hole_hides_neither_a_branch_nor_the_cause_of_a_missing_target() {
    let answer = verify(&export_expired_history(), 0).unwrap().answer;
    assert_eq!(Vec::from_iter(answer.events().map(|event| event.event_type())), ["head", "collision", "follow"]);
    let statuses = answer.events().flat_map(|event| event.citations()).map(|citation| citation.status);
    assert_eq!(Vec::from_iter(statuses), [CitationStatus::Expired, CitationStatus::Resolved]);
    assert!(!answer.get_robots().iter().any(|robot| robot.has_clock_anomaly()), "the branches were joined");
    let forks = answer.get_summary().incomplete.iter().filter(|span| span.reason == Reason::Fork);
    let forked_robots = Vec::from_iter(forks.map(|span| &*span.robot));
    assert_eq!(forked_robots, ["door"], "the restored entries count as ancestors of the old branch");
}

#[test]
fn hole_does_not_join_a_restored_robot_to_the_rest_of_its_old_branch() {
    let mut door = Robot::start("door");
    door.seal();
    let mut restored = door.clone();
    for time in 200..220 {
        door.record(at(time), Input::new("tick"));
    }
    door.seal();
    door.segments.clear();
    door.anchor(at(300));
    door.record(at(400), Input::new("head"));
    door.seal();
    restored.boot(at(9900));
    restored.record(at(10_000), Input::new("collision"));
    restored.seal();
    door.segments.splice(..0, restored.segments);
    let answer = verify(&export(&[door], select(0, 11_000)), 0).unwrap().answer;
    let collision = answer.events().find(|event| event.event_type() == "collision").unwrap();
    assert!(collision.interval().latest >= at(10_000), "the old branch dated the new one");
}
