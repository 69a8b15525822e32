//! A bundle that is written from outlines verifies to the same answer as one from decoded robots.

use std::collections::BTreeSet;

use bytes::Bytes;
use cbb_evidence::{
    BundleContents, BundleWriter, DecodeOptions, DecodedRobot, EvidenceSegment, ExportInfo, Outline, Redaction,
    RobotEvidence, Serial, assemble_unordered, decode_robot, encode_proofs_section, encode_registry_section,
    encode_robot_section, read_bundle,
};
use cbb_format::{DecodedSegment, Payload, SALT_RUN_LENGTH, SequenceSet, StoredRecord};

use crate::at;
use crate::incident::{record_incident, select_dock};
use crate::recorder::{
    EXPORT_TIME, create_proofs, create_trust_root, export_witnessed, list_leaves, parse, select, summarize, to_json,
    to_strings, verify,
};
use crate::robot::{Input, Robot, derive_key};

fn create_record(segment: &EvidenceSegment) -> StoredRecord {
    StoredRecord::new(summarize(segment), &parse(segment), &DecodedSegment::default(), None)
}

fn read_contents(file: &[u8]) -> BundleContents {
    read_bundle(&Bytes::copy_from_slice(file), &create_trust_root(2), &Serial).unwrap()
}

/// Exports the entries of the witnessed bundle `file` again, with an outline for each robot whose
/// index is not `decoded_index`. Returns the bundle and the number of outlines.
fn export_outlined(robots: &[Robot], file: &[u8], redaction: Redaction, decoded_index: usize) -> (Vec<u8>, usize) {
    let BundleContents { evidence, log_proofs, manifest, .. } = read_contents(file);
    let (header, mut outline_count) = (&evidence.header, 0);
    let list_records = |name: &str| {
        Vec::from_iter(
            robots.iter().find(|robot| robot.record.name == name).unwrap().segments.iter().map(create_record),
        )
    };
    let decode = |(index, robot): (usize, RobotEvidence)| {
        let held = SequenceSet::from_iter(robot.segments.iter().map(|segment| parse(segment).sequences));
        let mut records = list_records(&robot.record.name);
        records.retain(|record| held.overlaps(record.get_summary().range.sequences));
        let leaves = log_proofs.iter_leaves().filter(|leaf| leaf.chain == robot.record.chains[0].id.0);
        let outline =
            Outline::evaluate(header, robot.record.clone(), &records, &Vec::from_iter(leaves.copied()), 7).unwrap();
        match outline.filter(|_| robot.presence_seals.is_empty() && index != decoded_index) {
            Some(outline) => {
                outline_count += 1;
                DecodedRobot::from_outline(header, RobotEvidence::new(robot.record), outline).unwrap()
            }
            None => decode_robot(header, robot, DecodeOptions::default()).unwrap(),
        }
    };
    let answer =
        assemble_unordered(header.clone(), evidence.robots.into_iter().enumerate().map(decode).collect()).unwrap();
    answer.check_log(&log_proofs, &create_trust_root(2).log, manifest.export.exported_at).unwrap();
    let mut sections = Vec::new();
    for (index, robot) in answer.get_robots().iter().enumerate() {
        let records = list_records(&robot.get_record().name);
        sections.extend(encode_robot_section(&answer, index, &redaction).unwrap());
        sections.extend(answer.list_page_sections(index, &redaction).iter().map(|page| page.encode(&records).unwrap()));
    }
    sections.extend([encode_registry_section(&answer), encode_proofs_section(&log_proofs)]);
    let mut writer = BundleWriter::new();
    let mut pieces = vec![writer.start()];
    pieces.extend(sections.into_iter().map(|section| writer.add(section)));
    pieces.push(writer.finish(&answer, ExportInfo { redaction, ..manifest.export }, &derive_key("recorder")));
    (pieces.concat(), outline_count)
}

pub fn check_outlined_export(robots: &[Robot], file: &[u8], seed: u64) {
    let (outlined, _) = export_outlined(robots, file, Redaction::default(), seed as usize % (robots.len() + 1));
    assert_eq!(check_seeds(&outlined), check_seeds(file));
    let [actual, expected] = [&outlined[..], file].map(|file| verify(file, 2).unwrap());
    assert_eq!((actual.answer.get_summary(), &actual.ranges), (expected.answer.get_summary(), &expected.ranges));
    assert_eq!(to_json(&actual.answer), to_json(&expected.answer));
}

#[test]
fn outlined_export_discloses_no_withheld_payload_or_its_salt_seed() {
    let mut robot = Robot::enroll("cart", at(0));
    robot.boot(at(1));
    for step in 1..3000 {
        robot.record(at(step * 10), Input::in_zone(if step == 1500 { "secret" } else { "move" }, "dock"));
        if step % 20 == 0 {
            robot.anchor(at(step * 10 + 5));
        }
    }
    let robots = [robot];
    let file = export_witnessed(&robots, select(5000, 25_000));
    for types in [&[][..], &["secret"]] {
        let redaction = Redaction { types: to_strings(types), robots: Vec::new() };
        let (outlined, outline_count) = export_outlined(&robots, &file, redaction, usize::MAX);
        assert_eq!(outline_count, 1);
        let answer = verify(&outlined, 2).unwrap().answer;
        for event in answer.loaded_events().filter(|event| !event.event_type().starts_with("cbb.")) {
            assert_eq!(event.is_redacted(), !event.is_listed() || types.contains(&event.event_type()), "{event:?}");
        }
        assert_eq!(check_seeds(&outlined) > 0, types.is_empty());
    }
    assert!(check_seeds(&file) > 0);
}

/// Checks that `file` has every payload that one of its seeds salts, and returns the number of seeds.
pub fn check_seeds(file: &[u8]) -> usize {
    let (mut decoded, mut payloads, mut seeded_runs) = (DecodedSegment::default(), BTreeSet::new(), BTreeSet::new());
    for segment in read_contents(file).evidence.robots.iter().flat_map(|robot| &robot.segments).map(parse) {
        decoded.decode(&segment).unwrap();
        for entry in decoded.iter_entries().filter(|entry| entry.payload.get_bytes().is_some()) {
            payloads.insert((segment.chain, entry.header.boot, entry.header.sequence));
            let run = (segment.chain, entry.header.boot, entry.header.sequence / SALT_RUN_LENGTH * SALT_RUN_LENGTH);
            seeded_runs.extend(matches!(entry.payload, Payload::Seeded { .. }).then_some(run));
        }
    }
    for &(chain, boot, first) in &seeded_runs {
        assert!((first..first + SALT_RUN_LENGTH).all(|it| payloads.contains(&(chain, boot, it))), "first={first}");
    }
    seeded_runs.len()
}

#[test]
fn no_seed_leaves_with_only_a_part_of_its_run() {
    let mut robot = Robot::start("cart");
    for step in 1..1000 {
        robot.record(at(step * 10), Input::new("move"));
        match step {
            400 => robot.boot(at(step * 10 + 5)),
            _ if step % 20 == 19 => robot.anchor(at(step * 10 + 5)),
            _ => {}
        }
    }
    let robots = [robot];
    let file = export_witnessed(&robots, select(0, 20_000));
    let (outlined, outline_count) = export_outlined(&robots, &file, Redaction::default(), usize::MAX);
    // Of five runs, two have the start of a boot and the last is unfinished.
    assert_eq!((outline_count, check_seeds(&file), check_seeds(&outlined)), (1, 2, 2));
}

#[test]
fn export_drops_the_proofs_of_entries_that_it_no_longer_holds() {
    let robots = record_incident("brake");
    let file = export_witnessed(&robots, select_dock());
    let BundleContents { log_proofs: expected, .. } = read_contents(&file);
    let all_leaves = Vec::from_iter(robots.iter().flat_map(list_leaves));
    let mut proofs = create_proofs(&all_leaves, &robots, &["insurer", "regulator"], EXPORT_TIME);
    let (answer, policy) = (verify(&file, 2).unwrap().answer, create_trust_root(2).log);
    let error = answer.check_log(&proofs, &policy, EXPORT_TIME).unwrap_err();
    assert!(error.to_string().contains("which the bundle lacks"), "{error}");
    answer.retain_needed_proofs(&mut proofs);
    assert!(proofs.iter_leaves().eq(expected.iter_leaves()));
    answer.check_log(&proofs, &policy, EXPORT_TIME).unwrap();
}
