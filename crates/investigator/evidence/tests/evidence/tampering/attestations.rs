//! Bundles in which the recorder attests holes or a revocation, and forgeries of both.

use cbb_causality::Hole;
use cbb_evidence::{BundleContents, DefectRecord, Reason};

use crate::at;
use crate::incident::{FORKLIFT, PICKER, SWEEPER, select_dock};
use crate::recorder::{export, parse, verify};
use crate::robot::Robot;

use super::forgery::{forge, get_presence};
use super::{Suite, list_cases};

/// Replaces the attested holes of a robot by `spans`, which are in milliseconds.
fn attest_holes(contents: &mut BundleContents, robot_index: usize, spans: &[(i64, i64)]) {
    let create_hole = |&(from, to): &(i64, i64)| Hole {
        first_sequence: 20,
        last_sequence: 21,
        from: at(from),
        to: at(to),
        last_zone: "aisle-3".into(),
    };
    get_presence(contents, robot_index).holes = spans.iter().map(create_hole).collect();
}

fn claim_covered(contents: &mut BundleContents, robot: &str) {
    let claims = &mut contents.manifest.claims;
    claims.incomplete.retain(|(name, _)| name != robot);
    claims.covered.push(robot.to_owned());
    claims.covered.sort();
}

impl Suite {
    pub fn add_hole_cases(&mut self, robots: &[Robot]) {
        let mut robots = robots.to_vec();
        robots[PICKER].segments.retain(|segment| !(at(9500)..at(14_500)).contains(&segment.received_at));
        let silent = export(&robots, select_dock());
        let file = forge(&silent, |contents| attest_holes(contents, PICKER, &[(9000, 11_000), (12_000, 13_000)]));
        self.accept("attested-holes", "Two holes narrow the missing span of a robot that was elsewhere", 0, file);

        let ineffective =
            forge(&silent, |contents| attest_holes(contents, PICKER, &[(15_000, 16_000), (13_000, 12_000)]));
        let file = forge(&ineffective, |contents| claim_covered(contents, "picker"));
        let description = "A robot whose holes are outside the window is claimed as covered";
        self.reject("outside-hole-as-covered", description, 0, "covered robots", file);
        let file = forge(&ineffective, |contents| {
            attest_holes(contents, SWEEPER, &[]);
            claim_covered(contents, "sweeper");
        });
        let description = "A silent robot with an empty list of holes is claimed as covered";
        self.reject("no-hole-as-covered", description, 0, "do not place the robot outside", file);
        self.accept(
            "ineffective-holes",
            "Holes that are inverted or outside the window narrow nothing",
            0,
            ineffective,
        );
    }

    pub fn add_revocation_cases(&mut self, robots: &[Robot]) {
        let mut robots = robots.to_vec();
        let forklift = &mut robots[FORKLIFT];
        let sequences =
            parse(forklift.segments.iter().find(|segment| segment.received_at > at(12_000)).unwrap()).sequences;
        forklift.record.defects.push(DefectRecord {
            chain: forklift.get_chain(),
            reason: Reason::NotSealed,
            first_sequence: sequences.first,
            last_sequence: sequences.last,
        });
        let revoked = export(&robots, select_dock());
        let file = forge(&revoked, |contents| claim_covered(contents, "forklift"));
        let description = "A robot is claimed as covered by entries that arrived after its key's revocation";
        self.reject("revoked-as-covered", description, 0, "covered robots", file);
        let file = forge(&revoked, |contents| contents.manifest.claims.incomplete[0].1 = Reason::BacklogPending);
        let description = "Entries that arrived after a revocation are claimed to be a pending backlog";
        self.reject("revoked-as-pending", description, 0, "incomplete robots", file);
        self.accept("revoked", "A not_sealed defect names entries that arrived after a revocation", 0, revoked);
    }
}

#[test]
fn attestations_change_the_missing_spans_and_are_labelled() {
    let cases = list_cases();
    let verify_case = |name| verify(&cases.iter().find(|case| case.name == name).unwrap().file, 0).unwrap();
    let list_spans = |name, robot: &str| -> Vec<_> {
        let spans = verify_case(name).answer.get_summary().incomplete.clone().into_iter();
        spans.filter(|span| span.robot == robot).map(|span| (span.reason, span.from, span.to)).collect()
    };
    let create_span = |from, to| (Reason::BacklogPending, at(from), at(to));
    assert_eq!(list_spans("attested-holes", "picker"), [create_span(10_000, 11_000), create_span(12_000, 13_000)]);
    assert_eq!(list_spans("ineffective-holes", "picker"), [create_span(10_000, 14_000)]);
    for robot in ["sweeper", "tug"] {
        assert_eq!(list_spans("ineffective-holes", robot), list_spans("zone", robot));
    }
    let [(reason, from, to)] = list_spans("revoked", "forklift")[..] else { panic!("expected one span") };
    assert!(
        reason == Reason::NotSealed && at(10_000) < from && from < at(11_400) && at(11_600) < to && to < at(14_000)
    );
    for (name, code) in [("attested-holes", "holes"), ("revoked", "after_revocation")] {
        assert!(verify_case(name).create_report().attested.iter().any(|statement| statement.code == code), "{name}");
    }
}
