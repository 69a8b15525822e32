//! A bundle with parts verifies to the same answer as one from decoded robots.

use std::collections::BTreeSet;

use bytes::Bytes;
use cbb_evidence::{
    BundleContents, BundleWriter, DecodeOptions, EvidenceHeader, EvidenceSegment, ExportInfo, Redaction, RobotEvidence,
    Selection, Serial, StreamCriteria, StreamPlanner, StreamedEntries, StrippedSegment, Stripper, align_with_log,
    assemble_unordered, decode_robot, encode_proofs_section, encode_registry_section, encode_robot_section,
    read_bundle,
};
use cbb_format::{
    Compression, DecodedSegment, Hash, Payload, SALT_RUN_LENGTH, SegmentBuilder, SequenceRange, SequenceSet,
    StoredRecord,
};

use crate::at;
use crate::incident::{record_incident, select_dock};
use crate::recorder::{
    EXPORT_TIME, create_header, create_proofs, create_trust_root, export_witnessed, list_leaves, parse, select,
    summarize, to_json, to_strings, verify,
};
use crate::robot::{Input, Robot, derive_key};

const DIGEST_SECRET: u64 = 7;

fn create_record(segment: &EvidenceSegment) -> StoredRecord {
    let mut decoded = DecodedSegment::default();
    decoded.decode(&parse(segment)).unwrap();
    StoredRecord::new(summarize(segment), &parse(segment), &decoded, Some(DIGEST_SECRET))
}

fn read_contents(file: &[u8]) -> BundleContents {
    read_bundle(&Bytes::copy_from_slice(file), &create_trust_root(2), &Serial).unwrap()
}

/// Returns a robot that recorded an event each 10 ms. The middle one has the type `secret`.
pub fn record_cart(name: &str, event_count: i64) -> Robot {
    let mut robot = Robot::enroll(name, at(0));
    robot.boot(at(1));
    for step in 1..event_count {
        robot.record(at(step * 10), Input::in_zone(if step == event_count / 2 { "secret" } else { "move" }, "dock"));
        if step % 20 == 0 {
            robot.anchor(at(step * 10 + 5));
        }
    }
    robot
}

fn plan_stream(header: &EvidenceHeader, robot: &Robot, segments: &[EvidenceSegment]) -> Option<StreamedEntries> {
    let criteria = StreamCriteria {
        window: header.selection.window(),

        types: header.selection.types.clone(),
        include_system: header.selection.include_system,
        regions: header.get_area().list_regions().iter().map(|region| region.to_event_region()).collect(),
        is_settled: false,
        needs_rare_citations: true,
        digest_secret: DIGEST_SECRET,
    };
    let mut records = Vec::from_iter(segments.iter().map(create_record));
    let metadata = records.iter().map(|record| record.metadata.clone()).collect();
    let saved = SequenceSet::from_iter([SequenceRange::new(0, u32::MAX.into())]);
    let mut planner = StreamPlanner::new(criteria, &robot.record.get_clock_policy(header), metadata, &saved);
    let needed = planner.list_needed_records();
    records.retain(|record| needed.overlaps(record.get_summary().range.sequences));
    planner.add_records(&records).unwrap();
    planner.finish()
}

/// Exports the entries of the witnessed bundle `file` again, as a node does. Returns the preamble and the sections,
/// and the number of streamed entries. With an odd `plan_id`, the node also decodes some of those.
/// If `plan_id` leaves 2 when divided by 4, the node gets no payload of the other entries either.
pub fn export_streamed(robots: &[Robot], file: &[u8], redaction: Redaction, plan_id: u8) -> (Vec<Bytes>, u64) {
    let BundleContents { evidence, log_proofs, manifest, .. } = read_contents(file);
    let (header, key) = (&evidence.header, derive_key("recorder"));
    let find_robot = |name: &str| robots.iter().find(|robot| robot.record.name == name).unwrap();
    let decode = |evidence: RobotEvidence| {
        let (robot, options) = (find_robot(&evidence.record.name), DecodeOptions::default());
        let held = SequenceSet::from_iter(evidence.segments.iter().map(|segment| parse(segment).sequences));
        let stored =
            Vec::from_iter(robot.segments.iter().filter(|segment| held.overlaps(parse(segment).sequences)).cloned());
        if let Some(entries) = plan_stream(header, robot, &stored).filter(|_| evidence.presence.is_none()) {
            let is_decoded = |(index, segment): &(usize, EvidenceSegment)| {
                !entries.get_sequences().overlaps(parse(segment).sequences) || (plan_id % 2 == 1 && index % 3 == 0)
            };
            let segments = stored.into_iter().enumerate().filter(is_decoded);
            let mut records = Vec::from_iter(segments.map(|(_, segment)| create_record(&segment)));
            let stripper =
                Stripper::new(&[], header.selection.window(), &robot.record.get_clock_policy(header), Some(Vec::new()));
            let saved = SequenceSet::from_iter((plan_id % 4 == 2).then_some(SequenceRange::ALL));
            let stripped = stripper.strip_records(&mut records, &saved).unwrap();
            let sequences = SequenceSet::from_iter(stripped.iter().map(|segment| segment.sequences));
            let whole = records.iter().map(|record| EvidenceSegment::from_record(record, true));
            let segments = whole.chain(stripped.into_iter().map(StrippedSegment::into_evidence)).collect();
            let mut decoded = decode_robot(header, RobotEvidence { segments, ..evidence.clone() }, options).unwrap();
            decoded.add_stripped(entries.get_stream(), sequences);
            decoded.add_streamed(entries);
            decoded.add_batches(header, Vec::new()).unwrap();
            let leaves = log_proofs.iter_leaves().filter(|leaf| leaf.chain == robot.get_chain().0);
            align_with_log(&mut decoded, header, &Vec::from_iter(leaves.copied()), Vec::new()).unwrap();
            if decoded.remove_invalid_streamed(header).unwrap().is_none() {
                return decoded;
            }
        }
        decode_robot(header, evidence, options).unwrap()
    };
    let answer = assemble_unordered(header.clone(), evidence.robots.iter().cloned().map(decode).collect()).unwrap();
    answer.check_log(&log_proofs, &create_trust_root(2).log, manifest.export.exported_at).unwrap();
    assert_eq!(Some(answer.get_summary().event_count), manifest.claims.event_count);
    // Otherwise an entry at an end of the window could be listed by the verifier, and withheld by the node.
    let expected = verify(file, 2).unwrap().answer;
    for event in answer.loaded_events() {
        let mut others = expected.find_events(event.robot(), event.sequence()).into_iter();
        assert!(others.any(|other| other.interval() == event.interval()), "{event:?}");
    }

    let (mut ids, mut pieces, mut streamed_count) = (Vec::new(), vec![BundleWriter::new().start()], 0);
    let mut sections = answer.list_stripped_sections(&redaction);
    for (robot, entries) in
        answer.get_robots().iter().filter_map(|robot| Some((robot.get_record(), robot.get_streamed()?)))
    {
        sections.extend(entries.list_sections(&robot.name, &redaction));
        streamed_count += entries.get_sequences().get_count();
    }
    for section in sections {
        let robot = robots.iter().find(|robot| robot.get_chain() == section.stream.chain).unwrap();
        ids.push(cbb_crypto::sha256(&[&[plan_id], &ids.len().to_le_bytes()]));
        pieces.push(
            section
                .encode(ids[ids.len() - 1], &Vec::from_iter(robot.segments.iter().map(create_record)), &key)
                .unwrap(),
        );
    }
    let mut writer = BundleWriter::with_parts(ids);
    let sections =
        (0..answer.get_robots().len()).filter_map(|index| encode_robot_section(&answer, index, &redaction).unwrap());
    let sections = sections.chain([encode_registry_section(&answer), encode_proofs_section(&log_proofs)]);
    pieces.extend(sections.map(|section| writer.add(section)));
    pieces.push(writer.finish(&answer, ExportInfo { redaction, ..manifest.export }, &key));
    (pieces, streamed_count)
}

/// Returns the number of streamed entries.
pub fn check_streamed_export(robots: &[Robot], file: &[u8], seed: u64) -> u64 {
    let (pieces, streamed_count) = export_streamed(robots, file, Redaction::default(), seed as u8);
    assert!(check_seeds(&pieces.concat()) <= check_seeds(file));
    let [actual, expected] = [&pieces.concat()[..], file].map(|file| verify(file, 2).unwrap());
    assert_eq!((actual.answer.get_summary(), &actual.ranges), (expected.answer.get_summary(), &expected.ranges));
    assert_eq!(to_json(&actual.answer), to_json(&expected.answer));
    streamed_count
}

#[test]
fn inside_of_the_window_is_streamed_if_the_robot_is_selected() {
    let (robots, all) = ([record_cart("cart", 1000)], select(1000, 9000));
    for (selection, is_streamed) in [
        (all.clone(), true),
        (Selection { include_system: true, ..all.clone() }, true),
        (Selection { types: to_strings(&["secret"]), ..all.clone() }, true),
        (Selection { zones: to_strings(&["dock"]), ..all.clone() }, true),
        (Selection { zones: to_strings(&["yard"]), ..all.clone() }, false),
    ] {
        for seed in [0, 1] {
            let streamed_count = check_streamed_export(&robots, &export_witnessed(&robots, selection.clone()), seed);
            assert!(
                if is_streamed { streamed_count > 750 } else { streamed_count == 0 },
                "{selection:?}: {streamed_count}"
            );
        }
    }
}

#[test]
fn resent_record_leaves_the_other_records_of_its_boot_streamed() {
    let selection = select(1000, 9000);
    let file = export_witnessed(&[record_cart("cart", 1000)], selection);
    // At the start of the window, in its middle, and near its end.
    for index in [6, 25, 40] {
        let mut robot = record_cart("cart", 1000);
        let resent = merge_segments(&robot.segments[index..index + 3], true);
        robot.segments.insert(index + 1, resent);
        let robots = [robot];
        for seed in [0, 1, 2] {
            let streamed_count = check_streamed_export(&robots, &file, seed);
            assert!(streamed_count > 600, "index={index} seed={seed} streamed_count={streamed_count}");
        }
    }
}

#[test]
fn node_computes_the_verifiers_bounds_from_anchors_with_slow_replies() {
    let mut robot = Robot::enroll("cart", at(0));
    robot.boot(at(1));
    for step in 1..2000 {
        robot.record(at(step * 10), Input::new("move"));
        match step % 100 {
            // At its own entry each anchor loses to a later one, although it is the tightest for an earlier entry.
            0 if step >= 200 => robot.anchor_with_delays(at(step * 10 + 5), 0, 1_500_000_000),
            other if other % 10 == 0 => robot.seal(),
            _ => {}
        }
    }
    let robots = [robot];
    for from in [4500, 6200, 9900] {
        assert!(check_streamed_export(&robots, &export_witnessed(&robots, select(from, 17_000)), 0) > 400);
    }
}

#[test]
fn streamed_export_discloses_no_withheld_payload_or_its_salt_seed() {
    let robots = [record_cart("cart", 3000)];
    let file = export_witnessed(&robots, select(5000, 25_000));
    for types in [&[][..], &["secret"]] {
        let redaction = Redaction { types: to_strings(types), robots: Vec::new() };
        let (pieces, streamed_count) = export_streamed(&robots, &file, redaction, 0);
        assert!(streamed_count > 1900);
        let answer = verify(&pieces.concat(), 2).unwrap().answer;
        for event in answer.loaded_events().filter(|event| !event.event_type().starts_with("cbb.")) {
            assert_eq!(event.is_redacted(), !event.is_listed() || types.contains(&event.event_type()), "{event:?}");
        }
        assert_eq!(check_seeds(&pieces.concat()) > 0, types.is_empty());
    }
    assert!(check_seeds(&file) > 0);
}

/// Returns one segment with the entries of the consecutive `segments`, and all their seals or only the last.
fn merge_segments(segments: &[EvidenceSegment], has_all_seals: bool) -> EvidenceSegment {
    let (first, mut decoded) = (parse(&segments[0]), DecodedSegment::default());
    let mut builder = SegmentBuilder::new(first.chain, first.sequences.first, first.previous_hash);
    for segment in segments.iter().map(parse) {
        decoded.decode(&segment).unwrap();
        decoded.iter_entries().for_each(|entry| builder.push_entry(&entry));
    }
    let sealed = &segments[if has_all_seals { 0 } else { segments.len() - 1 }..];
    sealed.iter().flat_map(|segment| parse(segment).seals).for_each(|seal| builder.push_seal(&seal));
    EvidenceSegment { bytes: builder.finish(Compression::None), ..segments[segments.len() - 1].clone() }
}

#[test]
fn replica_serves_the_planned_branch_from_any_records_or_nothing() {
    let (robot, other_branch) = (record_cart("cart", 400), record_cart("cart", 402));
    let entries = plan_stream(&create_header(select(500, 3500)), &robot, &robot.segments).unwrap();
    let [section] = &entries.list_sections("cart", &Redaction::default())[..] else { panic!("{entries:?}") };
    let encode = |segments: &[EvidenceSegment]| {
        let mut records = Vec::from_iter(segments.iter().map(create_record));
        records.sort_by_key(|record| record.get_summary().range);
        section.encode(Hash::ZERO, &records, &derive_key("recorder")).ok()
    };
    let (segments, middle) = (&robot.segments[..], robot.segments.len() / 2);
    let expected = encode(segments).unwrap();
    assert_eq!(encode(&[segments, &other_branch.segments].concat()), Some(expected));
    assert!(encode(&[merge_segments(&segments[2..], true)]).is_some());
    let resent =
        [merge_segments(&segments[middle - 2..=middle], false), merge_segments(&segments[middle..middle + 2], false)];
    assert!(encode(&[&segments[..middle - 2], &resent, &segments[middle + 2..]].concat()).is_some());
    assert_eq!(encode(&other_branch.segments), None);
    assert_eq!(encode(&[&segments[..middle], &segments[middle + 1..]].concat()), None);
}

#[test]
fn streamed_entries_of_another_branch_are_not_confirmed() {
    let (robot, other_branch, header) =
        (record_cart("cart", 400), record_cart("cart", 402), create_header(select(500, 3500)));
    for (source, is_invalid) in [(&robot, false), (&other_branch, true)] {
        let entries = plan_stream(&header, source, &source.segments).unwrap();
        let segments =
            robot.segments.iter().filter(|segment| !entries.get_sequences().overlaps(parse(segment).sequences));
        let evidence =
            RobotEvidence { segments: segments.cloned().collect(), ..RobotEvidence::new(robot.record.clone()) };
        let mut decoded = decode_robot(&header, evidence, DecodeOptions::default()).unwrap();
        decoded.add_streamed(entries);
        decoded.add_batches(&header, Vec::new()).unwrap();
        assert_eq!(decoded.remove_invalid_streamed(&header).unwrap().is_some(), is_invalid);
        assert_eq!(decoded.is_incomplete(), is_invalid);
    }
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
        assert!(
            (first..first + SALT_RUN_LENGTH).all(|sequence| payloads.contains(&(chain, boot, sequence))),
            "first={first}"
        );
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
    let (pieces, streamed_count) = export_streamed(&robots, &file, Redaction::default(), 0);
    // Of five runs, two have the start of a boot and the last is unfinished.
    assert_eq!((streamed_count > 800, check_seeds(&file), check_seeds(&pieces.concat())), (true, 2, 2));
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
