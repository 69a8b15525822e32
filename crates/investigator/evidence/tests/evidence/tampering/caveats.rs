//! Authentic bundles whose reports have the statements that the other bundles lack.

use cbb_evidence::{EvidenceSegment, Redaction};
use cbb_format::{Hash, Token};
use cbb_merkle::{LogProofs, RangeLeaf};

use crate::recorder::{EXPORT_TIME, create_proofs, evaluate_all, export_answer, list_leaves, parse, select, verify};
use crate::robot::{Input, Robot};
use crate::{SECOND, at};

use super::forgery::forge;
use super::{Suite, list_cases};

const WITNESSES: [&str; 2] = ["insurer", "regulator"];

impl Suite {
    pub fn add_caveat_cases(&mut self) {
        let [mut reader, mut sender] = ["reader", "sender"].map(Robot::start);
        reader.anchor(at(1000));
        sender.anchor(at(1000));
        let sent = sender.record(at(2000), Input::new("sent"));
        sender.seal();
        let lost = sender.clone().record(at(2100), Input::new("lost"));
        sender.boot(at(3000));
        sender.anchor(at(9000));
        let [omitted, pending] = [100, 101].map(|sequence| Token { sequence, boot: 2, ..sent });
        let mismatched = Token { hash: Hash::ZERO, boot: 2, ..sent };
        reader.record(at(4000), Input::citing("reaction", &[sent, lost, omitted, pending, mismatched]));
        reader.record(at(4100), Input { is_observed: true, subjects: &["acme/1"], ..Input::citing("state", &[sent]) });
        reader.record(at(4200), Input { is_observed: true, ..Input::citing("/odom", &[sent]) });
        reader.anchor(at(9000));
        reader.segments.last_mut().unwrap().is_saved = false;
        let robots = [reader, sender];
        let leaves = Vec::from_iter(robots.iter().flat_map(list_leaves));
        let proofs = create_proofs(&leaves, &robots, &[], EXPORT_TIME);
        let file = export_answer(&evaluate_all(&robots, select(1500, 8000)), Redaction::default(), &proofs);
        let file = forge(&file, |contents| contents.evidence.header.omitted_targets.extend(sent.chain, [100]));
        let unconfirmed = forge(&file, |contents| {
            let header = &mut contents.evidence.header;
            (header.is_registry_confirmed, header.is_fork_absence_confirmed) = (false, false);
        });
        self.accept("caveats", "Citations of each status, and observed, unsaved and unwitnessed events", 0, file);
        self.accept("unconfirmed", "The same, exported without a majority and without a quorum", 0, unconfirmed);
    }

    /// An export from the archive holds whole blocks, which end long after the window.
    pub fn add_long_run_cases(&mut self) {
        let export_run = |offline_until, is_kept: fn(&RangeLeaf) -> bool| {
            let mut robot = Robot::start("cart");
            robot.offline_until = offline_until;
            for time in (1000..200_000).step_by(5000) {
                robot.record(at(time - 1), Input::new("pose"));
                robot.anchor(at(time));
            }
            let (robots, mut proofs) = ([robot], LogProofs::default());
            proofs.merge(create_proofs(&[], &robots, &WITNESSES, at(10_000)));
            let leaves = Vec::from_iter(list_leaves(&robots[0]).into_iter().filter(is_kept));
            for leaf in &leaves {
                proofs.merge(create_proofs(&[*leaf], &robots, &WITNESSES, leaf.last_received_ns + 3 * SECOND));
            }
            let file = export_answer(&evaluate_all(&robots, select(5000, 8000)), Redaction::default(), &proofs);
            let drop_receipts = |segment: &mut EvidenceSegment| {
                segment.earlier_receipts.retain(|receipt| receipt.sequence >= leaves[0].first_sequence);
            };
            forge(&file, |contents| {
                let segments = &mut contents.evidence.robots[0].segments;
                segments.retain(|segment| !segment.earlier_receipts.is_empty());
                segments.iter_mut().for_each(drop_receipts);
            })
        };
        let description = "A promptly witnessed run that ends minutes after the window";
        self.accept("long-run", description, 2, export_run(0, |leaf| leaf.first_sequence > 0));
        let description = "The same run, received and witnessed over a minute after the window";
        self.accept("long-run-logged-late", description, 2, export_run(at(100_000), |leaf| leaf.first_sequence > 0));
        let file = export_run(at(100_000), |leaf| leaf.first_received_ns > at(150_000));
        self.accept("long-run-without-early-leaves", "The late run with only its last leaves and receipts", 2, file);
    }

    pub fn add_later_run_cases(&mut self) {
        // `add_run` also gets a copy of the robot from before the window.
        let export_runs = |last_anchor_ms, add_run: fn(&mut Robot, Robot)| {
            let mut robot = Robot::start("cart");
            robot.anchor(at(1000));
            let mut copy = robot.clone();
            robot.record(at(6000), Input::new("brake"));
            robot.anchor(at(last_anchor_ms));
            add_run(&mut robot, copy.clone());
            let (robots, mut proofs) = ([robot], LogProofs::default());
            for segment in &robots[0].segments {
                copy.segments = vec![segment.clone()];
                let leaf = RangeLeaf { chain: parse(segment).chain.0, ..list_leaves(&copy)[0] };
                proofs.merge(create_proofs(&[leaf], &robots, &WITNESSES, segment.received_at + 10 * SECOND));
            }
            export_answer(&evaluate_all(&robots, select(5000, 8000)), Redaction::default(), &proofs)
        };
        fn add_run_after_hole(robot: &mut Robot, _: Robot) {
            robot.anchor(at(100_000));
            robot.segments.pop();
            robot.anchor(at(200_000));
        }
        let description = "A second run from minutes after the window, which follows an anchor from after the window";
        self.accept("later-run", description, 2, export_runs(9000, add_run_after_hole));
        let description = "The same second run without that anchor, so that it can date the window";
        self.accept("later-run-without-anchor", description, 2, export_runs(7000, add_run_after_hole));
        let file = export_runs(9000, |robot, mut fork| {
            fork.anchor(at(200_000));
            robot.segments.extend(fork.segments.pop());
        });
        self.accept("later-run-of-fork", "A second run on another branch than that anchor", 2, file);
        let add_chain = |robot: &mut Robot, _| {
            let mut replacement = Robot::enroll("cart", at(200_000));
            replacement.boot(at(200_050));
            replacement.anchor(at(200_100));
            robot.add_chain(replacement, at(200_000));
        };
        self.accept(
            "later-run-of-new-chain",
            "A chain from minutes after that anchor",
            2,
            export_runs(9000, add_chain),
        );
        let file = export_runs(7000, add_chain);
        self.accept("later-run-of-new-chain-without-anchor", "The same chain without that anchor", 2, file);
        let file = export_runs(9000, |robot, _| {
            let mut replacement = Robot::enroll("cart", at(2000));
            replacement.offline_until = at(200_000);
            replacement.record(at(6000), Input::new("accelerate"));
            replacement.anchor(at(200_100));
            robot.add_chain(replacement, at(200_000));
        });
        self.accept("later-run-of-new-chain-with-event", "A later chain with an event in the window", 2, file);
    }
}

#[test]
fn some_bundle_of_the_suite_has_each_caveat() {
    let bundles = list_cases().into_iter().filter_map(|case| verify(&case.file, case.witness_threshold).ok());
    let reports = bundles.map(|bundle| bundle.create_report());
    let statements =
        Vec::from_iter(reports.flat_map(|report| [report.attested, report.unwitnessed, report.missing].concat()));
    let codes = "time wall_clock excerpts omitted_targets holes unsealed after_revocation unsaved observed \
        matched_citations elsewhere_stored absence outside_order reasons names roster early_roster late_roster unlogged \
        no_witness late_witness redacted pending_citations lost_citations mismatched_citations registry_unconfirmed \
        forks_unconfirmed incomplete";
    for code in codes.split_whitespace() {
        assert!(statements.iter().any(|statement| statement.code == code), "{code}");
    }
}

#[test]
fn report_attributes_to_a_bridge_only_the_events_of_its_vehicles() {
    let case = list_cases().into_iter().find(|case| case.name == "caveats").unwrap();
    let bundle = verify(&case.file, 0).unwrap();
    assert_eq!(bundle.answer.events().filter(|event| event.header().flags.observed).count(), 2);
    let attested = bundle.create_report().attested;
    let about_bridges = attested.iter().filter(|statement| statement.text.contains("bridge"));
    assert_eq!(Vec::from_iter(about_bridges.map(|statement| statement.text.ends_with(": 1."))), [true; 2]);
}
