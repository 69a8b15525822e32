//! Forgeries that keep every witnessed hash, and attack what the log binds only indirectly.

use cbb_evidence::{
    BundleContents, DefectRecord, EntryReference, EvidenceSegment, Reason, Redaction, RobotEvidence, Selection,
};
use cbb_format::{Compression, DecodedSegment, Seal, SegmentBuilder, StreamClass};
use cbb_merkle::RangeLeaf;

use crate::incident::{CART, FORKLIFT, PICKER, record_incident, select_dock};
use crate::recorder::{
    self, EXPORT_TIME, create_proofs, evaluate_all, export_answer, export_witnessed, parse, select, to_strings,
};
use crate::robot::{Input, Robot, derive_key};
use crate::{SECOND, at};

use super::Suite;
use super::all_keys::WITNESSES;
use super::forgery::{forge, forge_consistently, get_window_segment, list_leaves, open};

const NEXT_DAY: i64 = EXPORT_TIME + 86_400 * SECOND;

fn remove_leaves(contents: &mut BundleContents, robot: &Robot) {
    contents.log_proofs.checkpoints[0].shards[0].leaves.retain(|proof| proof.leaf.chain != robot.get_chain().0);
}

/// Adds the true, witnessed proofs of all segments of `robot`.
fn add_leaves(contents: &mut BundleContents, robot: &Robot, time: i64) {
    let mut proofs = create_proofs(&recorder::list_leaves(robot), &[], &WITNESSES, time);
    proofs.checkpoints[0].rosters.clear();
    contents.log_proofs.checkpoints.extend(proofs.checkpoints);
}

fn replace_seal(segment: &mut EvidenceSegment, seal: Option<Seal>) {
    let (parsed, mut decoded) = (parse(segment), DecodedSegment::default());
    decoded.decode(&parsed).unwrap();
    let mut builder = SegmentBuilder::new(parsed.chain, parsed.sequences.first, parsed.previous_hash);
    decoded.iter_entries().for_each(|entry| builder.push_entry(&entry));
    seal.iter().for_each(|seal| builder.push_seal(seal));
    segment.bytes = builder.finish(Compression::None);
}

/// Records a robot of another site, whose chain is in the same log.
fn record_other_site_robot() -> Robot {
    let mut robot = Robot::start("stacker");
    for second in 1..20 {
        robot.record(at(second * 1000), Input::in_zone("odometry", "aisle-1"));
        robot.anchor(at(second * 1000 + 1));
    }
    // The first leaf has the genesis entry, which names the robot.
    robot.segments.drain(..2);
    robot
}

impl Suite {
    pub fn add_leaf_forgeries(&mut self, robots: &[Robot], witnessed: &[u8]) {
        self.add_time_forgeries(robots, witnessed);
        self.add_identity_forgeries(robots, witnessed);
        self.add_labelled_forgeries(robots, witnessed);
        self.add_side_branch_cases();

        let file = forge_consistently(&export_witnessed(&record_incident("accelerate"), select_dock()), |contents| {
            contents.log_proofs = open(witnessed).log_proofs;
            let chain = robots[FORKLIFT].get_chain();
            let fork = DefectRecord { chain, reason: Reason::Fork, first_sequence: 1000, last_sequence: 1000 };
            contents.evidence.robots[FORKLIFT].record.defects.push(fork);
        });
        let description = "A rewritten chain is passed off as the other branch of a fork";
        self.reject("resigned-as-fork", description, 2, "\"forklift\" is not in a checkpoint", file);

        let file = forge_consistently(witnessed, |contents| {
            let mut rewritten = open(&export_witnessed(&record_incident("accelerate"), select_dock()));
            let tail = EvidenceSegment { class: StreamClass::Unsealed, ..get_window_segment(&mut rewritten).clone() };
            contents.evidence.robots[FORKLIFT].segments.push(tail);
        });
        let description = "Invented events are added beside the true ones, as a salvaged tail";
        self.reject("inserted-as-unsealed", description, 2, "\"forklift\" is not in a checkpoint", file);
    }

    /// The bundle has a branch of another class at the end of a sealed leaf, and not the sealed entry there.
    fn add_side_branch_cases(&mut self) {
        let export_cart = |class, class_code, logged_type| {
            let mut cart = Robot::start("cart");
            cart.anchor(at(1000));
            let (mut copy, mut logged) = (cart.clone(), cart.clone());
            for (robot, event_type) in [(&mut cart, "brake"), (&mut logged, logged_type)] {
                robot.record(at(2000), Input::new(event_type));
                robot.anchor(at(9000));
            }
            let last_sequence = logged.record(at(20_000), Input::new("later")).sequence;
            logged.anchor(at(21_000));
            for index in 0..5 {
                copy.record(at(3000 + index), Input::new("copied"));
            }
            if class == StreamClass::Unsealed {
                copy.salvage()
            } else {
                copy.seal()
            }
            copy.segments.drain(..copy.segments.len() - 1);
            copy.segments[0].class = class;
            cart.segments.extend(copy.segments.clone());
            let mut leaves = vec![RangeLeaf { class: class_code, ..recorder::list_leaves(&copy)[0] }];
            for segment in logged.segments.clone() {
                logged.segments = vec![segment];
                leaves.extend(recorder::list_leaves(&logged));
            }
            assert!(leaves.iter().any(|leaf| leaf.first_sequence == last_sequence));
            let robots = [cart];
            let proofs = create_proofs(&leaves, &robots, &WITNESSES, EXPORT_TIME);
            export_answer(&evaluate_all(&robots, select(1500, 8000)), Redaction::default(), &proofs)
        };
        let description = "A copy of a robot uploaded other entries under a revoked key";
        self.accept("revoked-copy", description, 2, export_cart(StreamClass::AfterRevocation, 1, "brake"));
        let description = "A robot lost its salvaged tail, and sealed other entries at those sequences";
        self.accept("lost-salvaged-tail", description, 2, export_cart(StreamClass::Unsealed, 2, "brake"));
        let description = "The sealed branch beside a salvaged tail is not the one that was logged";
        let file = export_cart(StreamClass::Unsealed, 2, "accelerate");
        self.reject("resigned-beside-salvaged-tail", description, 0, "history was rewritten", file);
    }

    fn add_time_forgeries(&mut self, robots: &[Robot], witnessed: &[u8]) {
        let file = forge(witnessed, |contents| {
            let mut forklift = robots[FORKLIFT].clone();
            forklift.segments.truncate(11);
            remove_leaves(contents, &forklift);
            add_leaves(contents, &forklift, EXPORT_TIME);
            forklift.segments.iter_mut().for_each(|segment| segment.received_at = i64::MAX);
            let [.., inner, last] = &mut forklift.segments[..] else { unreachable!() };
            let mut body = parse(inner).seals.pop().unwrap().body;
            let estimate = body.time_estimate.as_mut().unwrap();
            (estimate.earliest, estimate.latest) = (estimate.earliest + 8 * SECOND, estimate.latest + 8 * SECOND);
            replace_seal(inner, Some(body.sign(&derive_key("forklift"))));
            replace_seal(last, None);
            contents.evidence.robots[FORKLIFT].segments = forklift.segments;
            contents.evidence.header.node_keys.clear();
            contents
                .manifest
                .claims
                .event_count
                .iter_mut()
                .for_each(|count| *count -= ["reaction", "camera", "impact"].len());
        });
        let description =
            "A chain is cut before the window, its logged seal is dropped, and the seal before is dated 8 s later";
        self.reject("redated-inner-seal", description, 2, "covered robots", file);

        let original = export_witnessed(robots, Selection { from: at(12_500), ..select_dock() });
        let file = forge_consistently(&original, |contents| {
            let mut forklift = robots[FORKLIFT].clone();
            remove_leaves(contents, &forklift);
            add_leaves(contents, &forklift, EXPORT_TIME);
            // The segments of seconds 12 and 13 are in one leaf.
            let index = forklift.segments.partition_point(|segment| segment.received_at < at(13_000));
            forklift.segments[index].received_at = forklift.segments[index - 1].received_at;
            contents.evidence.robots[FORKLIFT].segments = forklift.segments;
        });
        let description = "A receipt is moved to the first of its leaf, to pull an event out of the window";
        self.reject("shifted-receipts-within-leaf", description, 2, "received later", file);
    }

    fn add_identity_forgeries(&mut self, robots: &[Robot], witnessed: &[u8]) {
        let other = record_other_site_robot();
        let file = forge_consistently(witnessed, |contents| {
            remove_leaves(contents, &robots[FORKLIFT]);
            add_leaves(contents, &other, EXPORT_TIME);
            let forklift = &mut contents.evidence.robots[FORKLIFT];
            forklift.record.chains.extend(&other.record.chains);
            forklift.record.keys.extend(&other.record.keys);
            forklift.segments.clone_from(&other.segments);
        });
        let description = "A witnessed chain from another site is passed off as the robot's new chain";
        self.reject("substituted-chain", description, 2, "backdated chain", file);

        let file = forge_consistently(witnessed, |contents| {
            add_leaves(contents, &other, EXPORT_TIME);
            let segments = other.segments.clone();
            contents.evidence.robots.push(RobotEvidence { segments, ..RobotEvidence::new(other.record.clone()) });
        });
        self.reject("inserted-robot", "A robot of another site is placed in this one", 2, "was not in the site", file);

        let selection = Selection { robots: to_strings(&["forklift"]), ..select_dock() };
        let file = forge_consistently(&export_witnessed(robots, selection), |contents| {
            contents.evidence.robots[PICKER].record.name = "visitor".to_owned();
            contents.evidence.robots[PICKER].record.placements.clear();
        });
        self.reject("renamed-cited-robot", "A cited robot gets another name", 2, "logged for another robot", file);

        let file = forge_consistently(witnessed, |contents| {
            contents.evidence.robots.remove(CART);
            remove_leaves(contents, &robots[CART]);
            contents.log_proofs.checkpoints[0].rosters.clear();
        });
        let answer = recorder::verify(&file, 0).unwrap().answer;
        let step = EntryReference::from(answer.events().find(|event| event.event_type() == "impact").unwrap());
        let file = forge(&file, |contents| {
            contents.evidence.header.path.push(step);
            // Every robot of a path proof needs proofs for its segments.
            contents.evidence.robots[PICKER - 1].segments.clear();
        });
        let description =
            "A robot and the roster are left out, and a path is added because a path proof needs no roster";
        self.reject("omitted-robot-as-path", description, 2, "cannot also select a site", file);
    }

    fn add_labelled_forgeries(&mut self, robots: &[Robot], witnessed: &[u8]) {
        let file = forge_consistently(witnessed, |contents| {
            let mut forklift = record_incident("accelerate").swap_remove(FORKLIFT);
            forklift.segments.iter_mut().for_each(|segment| segment.received_at = NEXT_DAY);
            remove_leaves(contents, &forklift);
            add_leaves(contents, &forklift, NEXT_DAY);
            contents.evidence.robots[FORKLIFT].segments = forklift.segments;
        });
        let description = "A rewritten chain is logged as if uploaded a day later; it can only be labelled as late";
        self.accept("resigned-as-late-upload", description, 2, file);

        let replace_roster = |contents: &mut BundleContents, robots: &[Robot], time| {
            let mut proofs = create_proofs(&list_leaves(&open(witnessed))[..1], robots, &WITNESSES, time);
            proofs.checkpoints[0].shards.clear();
            contents.log_proofs.checkpoints[0].rosters.clear();
            contents.log_proofs.checkpoints.extend(proofs.checkpoints);
        };
        let file = forge_consistently(witnessed, |contents| {
            contents.evidence.robots.remove(CART);
            remove_leaves(contents, &robots[CART]);
            replace_roster(contents, &robots[CART + 1..], NEXT_DAY);
        });
        let description = "A roster without a robot is logged a day later; it can only be labelled as late";
        self.accept("omitted-robot-logged-late", description, 2, file);

        let file = forge_consistently(witnessed, |contents| {
            contents.evidence.robots.clear();
            contents.log_proofs.checkpoints[0].shards.clear();
            contents.manifest.export.exported_at = at(-5000);
            replace_roster(contents, &[], at(-5000));
        });
        let description = "The export is dated before any enrolment; its roster can only be labelled as early";
        self.accept("omitted-all-robots", description, 2, file);
    }
}
