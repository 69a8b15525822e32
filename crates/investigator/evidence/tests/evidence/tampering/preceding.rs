//! Bundles in which a `not_sealed` defect has the sequences of both branches of a fork, and `preceding_ranges` exempts one.

use cbb_evidence::{BundleVersion, DefectRecord, PrecedingRange, Reason, Redaction};
use cbb_format::Hash;

use super::Suite;
use super::forgery::forge;
use crate::at;
use crate::recorder::{evaluate_all, export_answer, select, verify};
use crate::robot::{Input, Robot};

/// Returns a robot with 1 `common` event, and then 3 `early` events on one branch and 5 `late` events on the other.
/// Each `early` event has a segment of its own. The defect names all events. The range has those that are not `late`,
/// until `change` edits the robot or the range.
fn record_revoked_fork(name: &str, change: impl FnOnce(&mut Robot, &mut PrecedingRange)) -> Robot {
    let mut robot = Robot::start(name);
    robot.anchor(at(9000));
    let first_sequence = robot.record(at(10_000), Input::new("common")).sequence;
    robot.seal();
    let mut image = robot.clone();
    image.segments.clear();
    let late_tokens = [10_500, 10_501, 10_502, 10_503, 10_504].map(|time| image.record(at(time), Input::new("late")));
    image.anchor(at(12_000));
    let [.., head] = [10_100, 10_101, 10_102].map(|time| {
        let token = robot.record(at(time), Input::new("early"));
        robot.seal();
        token
    });
    let (chain, last_sequence) = (robot.get_chain(), late_tokens[4].sequence);
    let mut range = (chain, first_sequence, head.sequence, head.hash);
    change(&mut robot, &mut range);
    robot.segments.extend(image.segments);
    robot.record.defects.push(DefectRecord { chain, reason: Reason::NotSealed, first_sequence, last_sequence });
    robot.record.preceding_ranges.push(range);
    robot
}

fn export_revoked_forks() -> Vec<u8> {
    let robots = [
        record_revoked_fork("hole", |robot, _| _ = robot.segments.remove(robot.segments.len() - 2)),
        record_revoked_fork("later-start", |_, range| range.1 += 2),
        record_revoked_fork("linked", |_, _| ()),
        record_revoked_fork("longer-early-branch", |robot, _| (12..20).for_each(|time| robot.anchor(at(time * 1000)))),
        record_revoked_fork("unknown-hash", |_, range| range.3 = Hash([7; 32])),
    ];
    export_answer(&evaluate_all(&robots, select(9500, 11_000)), Redaction::default(), &Default::default())
}

#[test]
fn preceding_range_exempts_only_the_entries_that_lead_to_its_hash() {
    let answer = verify(&export_revoked_forks(), 0).unwrap().answer;
    for (robot, event_count, expected_types) in [
        ("hole", 8, &["early"][..]),
        ("later-start", 9, &["early", "early"]),
        ("linked", 9, &["common", "early", "early", "early"]),
        ("longer-early-branch", 9, &["common", "early", "early", "early"]),
        ("unknown-hash", 9, &[]),
    ] {
        let events = Vec::from_iter(answer.events().filter(|event| event.robot() == robot));
        let unmarked = events.iter().filter(|event| !event.is_after_revocation());
        assert_eq!(Vec::from_iter(unmarked.map(|event| event.event_type())), expected_types, "robot={robot}");
        assert_eq!(events.len(), event_count, "robot={robot}");
    }
}

impl Suite {
    pub(super) fn add_preceding_range_cases(&mut self) {
        let file = export_revoked_forks();
        let forged = forge(&file, |contents| contents.evidence.header.version = BundleVersion::V3);
        self.accept("preceding-ranges", "Forks of which one branch precedes the revocation of the key", 0, file);
        let description = "The same, with the preceding ranges in version 3";
        self.reject("preceding-ranges-version-3", description, 0, "the fields of another version", forged);
    }
}
