//! Bundles of robots that boot from an old image.

use cbb_evidence::{
    DefectRecord, LogRange, Reason, Redaction, TimeBasis, list_cut_entries, list_unprovable_entries,
    omit_expired_entries,
};
use cbb_format::{SequenceRange, StreamClass};
use cbb_merkle::{FirstLeaf, FirstRange};

use super::Suite;
use super::forgery::forge;
use crate::at;
use crate::recorder::{EXPORT_TIME, create_proofs, evaluate_all, export_answer, list_leaves, parse, select, verify};
use crate::robot::{Input, Robot};

/// The true times of the events `old` and `new` of [`record_hidden_fork`].
const OLD_TIME: i64 = at(12_000);
const NEW_TIME: i64 = at(13_000);

/// Returns a robot whose first entries are lost, and whose old image, which boots at `boot_time`, has recorded at their sequences.
/// The boots and the HLCs ascend across the remaining hole. `change` continues the new branch.
fn record_hidden_fork(name: &str, boot_time: i64, change: impl FnOnce(&mut Robot)) -> Robot {
    let mut original = Robot::enroll(name, at(0));
    let mut restored = original.clone();
    original.boot(at(1));
    original.anchor(at(100));
    (200..220).for_each(|time| _ = original.record(at(time), Input::new("lost")));
    original.seal();
    original.segments.clear();
    original.record(OLD_TIME, Input::new("old"));
    original.seal();
    restored.boot(boot_time);
    restored.record(NEW_TIME, Input::new("new"));
    restored.seal();
    change(&mut restored);
    let first = parse(restored.segments.last().unwrap()).sequences.last + 1;
    let last = parse(&original.segments[0]).sequences.first - 1;
    restored.record.unlinked_sequences.push((restored.get_chain(), first, last));
    restored.segments.extend(original.segments);
    restored
}

fn export_hidden_forks() -> Vec<u8> {
    let robots = [
        record_hidden_fork("anchored", at(12_500), |robot| robot.anchor_with_delays(at(13_100), 0, at(2000) - at(0))),
        record_hidden_fork("higher-uptime", at(2), |_| ()),
        record_hidden_fork("lower-uptime", at(12_500), |_| ()),
    ];
    export_answer(&evaluate_all(&robots, select(0, 20_000)), Redaction::default(), &Default::default())
}

/// Returns a robot that forks inside a segment, and has resent the common part of that segment with a seal of its own.
/// Also returns its leaves, none of which ends at the fork.
fn record_fork_inside_segment(name: &str, new_event_count: i64) -> (Robot, Vec<cbb_merkle::RangeLeaf>) {
    let mut original = Robot::start(name);
    original.anchor(at(9000));
    let first_sequence = original.record(at(10_000), Input::new("common")).sequence + 1;
    let mut restored = original.clone();
    (10_100..10_105).for_each(|time| _ = original.record(at(time), Input::new("old")));
    original.anchor(at(12_000));
    restored.segments.clear();
    restored.seal();
    let resent_segments = std::mem::take(&mut restored.segments);
    (0..new_event_count).for_each(|index| _ = restored.record(at(10_500 + index), Input::new("new")));
    restored.anchor(at(12_000));
    let leaves = [list_leaves(&original), list_leaves(&restored)].concat();
    original.segments.extend(resent_segments.into_iter().chain(restored.segments));
    let (chain, reason) = (original.get_chain(), Reason::Fork);
    original.record.defects.push(DefectRecord { chain, reason, first_sequence, last_sequence: first_sequence });
    (original, leaves)
}

/// Exports forks inside a segment, without the leaf of each robot at `skipped_leaf_index`.
fn export_forks_inside_segments(skipped_leaf_index: Option<usize>) -> Vec<u8> {
    let (mut robots, mut all_leaves) = (Vec::new(), Vec::new());
    for (name, new_event_count) in [("equal", 5), ("longer", 9), ("shorter", 2)] {
        let (mut robot, mut leaves) = record_fork_inside_segment(name, new_event_count);
        // The log bounds the receipt of the resent segment from below.
        robot.segments.iter_mut().for_each(|segment| segment.received_at = at(12_020));
        skipped_leaf_index.map(|index| leaves.remove(index));
        robots.push(robot);
        all_leaves.extend(leaves);
    }
    let proofs = create_proofs(&all_leaves, &robots, &["insurer", "regulator"], EXPORT_TIME);
    export_answer(&evaluate_all(&robots, select(9500, 11_000)), Redaction::default(), &proofs)
}

#[test]
fn short_branch_after_the_window_cuts_no_first_leaf_of_the_other_branch() {
    let (robot, leaves) = record_fork_inside_segment("cart", 2);
    let first_leaves = Vec::from_iter(leaves.into_iter().map(|leaf| {
        let ranges = vec![FirstRange { first: leaf.first_sequence, last: leaf.last_sequence, min_time_s: 0 }];
        FirstLeaf { leaf, ranges, time_s: 0, unchecked_before_ns: i64::MIN }
    }));
    let answer = evaluate_all(&[robot], select(8000, 8500));
    assert_eq!(answer.get_summary().covered, ["cart"]);
    assert_eq!(list_cut_entries(&answer.get_robots()[0], answer.get_header(), &Vec::from_iter(&first_leaves)), []);
}

/// Returns a robot with one segment of events, and its leaves, of which the last ends 5 entries after that segment.
fn record_cut_leaf() -> (Robot, Vec<cbb_merkle::RangeLeaf>) {
    let mut robot = Robot::start("cart");
    robot.anchor(at(9000));
    robot.record(at(10_000), Input::new("old"));
    robot.seal();
    let mut leaves = list_leaves(&robot);
    leaves.last_mut().unwrap().last_sequence += 5;
    (robot, leaves)
}

#[test]
fn leaf_that_ends_in_a_hole_without_a_tombstone_needs_a_new_leaf() {
    let (mut robot, leaves) = record_cut_leaf();
    let (chain, leaf) = (robot.get_chain(), leaves[leaves.len() - 1]);
    let list_unprovable = |robot: &Robot| {
        let answer = evaluate_all(std::slice::from_ref(robot), select(9500, 11_000));
        let ranges = list_unprovable_entries(&answer.get_robots()[0], answer.get_header(), &leaves, &[]);
        Vec::from_iter(ranges.iter().map(|range| (range.sequences.first, range.sequences.last)))
    };
    assert_eq!(list_unprovable(&robot), []);
    let (first_sequence, last_sequence) = (leaf.last_sequence - 4, leaf.last_sequence);
    robot.record.defects.push(DefectRecord { chain, reason: Reason::Expired, first_sequence, last_sequence });
    assert_eq!(list_unprovable(&robot), [(leaf.first_sequence, first_sequence - 1)]);
}

#[test]
fn expired_branch_is_omitted_although_an_unexpired_one_has_its_sequences() {
    let (robot, leaves) = record_fork_inside_segment("cart", 9);
    let (chain, first) = (robot.get_chain(), robot.record.defects[0].first_sequence);
    let range = LogRange { chain, class: StreamClass::Sealed, sequences: SequenceRange::new(first, first + 4) };
    let answer = evaluate_all(&[robot], select(9500, 11_000));
    let (header, mut decoded) = (answer.get_header(), answer.get_robots()[0].clone());
    let old_hlcs = answer.events().filter(|event| event.event_type() == "old").map(|event| event.hlc());
    let old_hlcs = Vec::from_iter(old_hlcs);
    assert_eq!((old_hlcs.len(), decoded.count_selected_entries()), (5, 15));
    omit_expired_entries(&mut decoded, header, &leaves, &[range], |_, entry, _| old_hlcs.contains(&entry.hlc)).unwrap();
    // The common event has no seal in its segment, so it is omitted with the old ones.
    assert_eq!(decoded.count_selected_entries(), 9);
}

/// Each robot has lost one branch of a fork. One forks after the window.
fn export_lost_branches() -> Vec<u8> {
    let robots = [("earlier-fork", 9000), ("later-fork", 11_500)].map(|(name, time)| {
        let mut robot = Robot::start(name);
        robot.anchor(at(time));
        let first_sequence = robot.record(at(11_600), Input::new("old")).sequence;
        robot.anchor(at(12_000));
        let (chain, last_sequence) = (robot.get_chain(), first_sequence);
        let defects = [Reason::Fork, Reason::RecorderLoss].map(|reason| DefectRecord {
            chain,
            reason,
            first_sequence,
            last_sequence,
        });
        robot.record.defects.extend(defects);
        robot.record.lost_spans.push((chain, first_sequence, at(9500), at(10_500)));
        robot
    });
    export_answer(&evaluate_all(&robots, select(9500, 11_000)), Redaction::default(), &Default::default())
}

#[test]
fn lost_branch_is_recorder_loss_from_its_fork() {
    let answer = verify(&export_lost_branches(), 0).unwrap().answer;
    let spans = answer.get_summary().incomplete.iter().map(|span| (&*span.robot, span.reason, span.to));
    let expected = [("earlier-fork", Reason::Fork, at(11_000)), ("earlier-fork", Reason::RecorderLoss, at(10_500))];
    assert_eq!(Vec::from_iter(spans), expected);
}

impl Suite {
    pub(super) fn add_fork_cases(&mut self) {
        self.accept(
            "lost-branches",
            "Destroyed branches whose sequences another branch has",
            0,
            export_lost_branches(),
        );
        let file = export_hidden_forks();
        let forged = forge(&file, |contents| contents.evidence.header.version = cbb_evidence::BundleVersion::V3);
        self.accept("hidden-forks", "Branches on both sides of a hole, whose boots and HLCs ascend", 0, file);
        let description = "The same, with the unlinked sequences in version 3";
        self.reject("hidden-forks-version-3", description, 0, "the fields of another version", forged);
        let description = "Forks inside a segment, at which no leaf ends";
        self.accept("forks-inside-segments", description, 2, export_forks_inside_segments(None));
        let description = "The same, without the leaf of the first common entries";
        self.reject("forks-without-common-leaf", description, 2, "witness", export_forks_inside_segments(Some(0)));
    }
}

#[test]
fn no_bound_of_an_event_crosses_a_hole_that_can_hide_a_fork() {
    let answer = verify(&export_hidden_forks(), 0).unwrap().answer;
    assert!(answer.get_summary().incomplete.iter().all(|span| span.reason != Reason::Fork), "a fork is not hidden");
    assert_eq!(answer.len(), 6);
    for event in answer.events() {
        let (true_time, interval) = (if event.event_type() == "old" { OLD_TIME } else { NEW_TIME }, event.interval());
        assert!(interval.contains(true_time), "{} of {}: {interval:?}", event.event_type(), event.robot());
    }
}

#[test]
fn bounds_cross_entries_that_the_recorder_holds_and_leaves_out() {
    let mut robot = Robot::start("cart");
    robot.offline_until = at(20_000);
    for (time, event_type) in [(10_000, "collision"), (15_000, "omitted")] {
        robot.record(at(time), Input::new(event_type));
        robot.seal();
    }
    let omitted = parse(&robot.segments.pop().unwrap()).sequences;
    robot.anchor(at(20_000));
    let get_time = |robot: &Robot| {
        let answer = evaluate_all(std::slice::from_ref(robot), select(9000, 11_000));
        answer.events().next().map(|event| (event.time_basis(), event.interval().latest < at(10_010)))
    };
    assert_eq!(get_time(&robot), Some((TimeBasis::Estimated, true)));
    robot.record.unlinked_sequences.push((robot.get_chain(), omitted.first, omitted.last));
    assert_eq!(get_time(&robot), Some((TimeBasis::Unanchored, false)));
}
