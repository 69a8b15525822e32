use bytes::Bytes;
use cbb_evidence::{
    Answer, DecodeOptions, Redaction, Selection, Serial, Threads, TimeBasis, TrustRoot, evaluate, read_bundle,
    shorten_presence_seals, verify_bundle, write_unchecked_bundle,
};
use cbb_format::{DecodedSegment, Payload};
use cbb_merkle::LogProofs;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::at;
use crate::incident::{FORKLIFT, PICKER, record_incident, select_dock};
use crate::recorder::{
    create_trust_root, evaluate_all, export, export_answer, export_witnessed, parse, query, select, to_json,
    to_strings, verify,
};
use crate::robot::{Input, Robot, derive_key};

/// Returns the type of each entry of a robot whose payload `file` discloses, and whether it has its seed.
fn list_disclosed(file: &[u8], robot_index: usize) -> Vec<(String, bool)> {
    let contents = read_bundle(&Bytes::copy_from_slice(file), &create_trust_root(0), &Serial).unwrap();
    let (mut decoded, mut disclosed) = (DecodedSegment::default(), Vec::new());
    for segment in &contents.evidence.robots[robot_index].segments {
        decoded.decode(&parse(segment)).unwrap();
        let entries = decoded.iter_entries().filter(|entry| entry.payload.get_bytes().is_some());
        disclosed.extend(
            entries.map(|entry| (entry.event_type.to_owned(), matches!(entry.payload, Payload::Seeded { .. }))),
        );
    }
    disclosed
}

#[test]
fn reports_what_is_proven_attested_unwitnessed_and_missing() {
    let robots = record_incident("brake");
    let list_codes = |file: &[u8], threshold| {
        let report = verify(file, threshold).unwrap().create_report();
        [report.proven, report.unwitnessed, report.missing]
            .map(|statements| statements.iter().map(|statement| statement.code).collect::<Vec<_>>())
    };
    let [proven, unwitnessed, missing] = list_codes(&export_witnessed(&robots, select_dock()), 2);
    assert_eq!(
        proven,
        ["unaltered", "signed_events", "resolved_citations", "covered", "elsewhere", "roster", "witnessed"]
    );
    assert_eq!((unwitnessed, missing), (vec![], vec!["not_final", "incomplete", "incomplete"]));
    assert_eq!(list_codes(&export(&robots, select_dock()), 0)[1], ["map", "roster", "unlogged"]);
}

#[test]
fn rejects_every_changed_byte_and_every_truncation() {
    let file =
        export(&record_incident("brake"), Selection { robots: to_strings(&["forklift"]), ..select(11_000, 12_000) });
    for index in 0..file.len() {
        let mut changed = file.clone();
        changed[index] ^= 1 << (index % 8);
        assert!(verify(&changed, 0).is_err(), "a change of byte {index} was accepted");
        assert!(verify(&file[..index], 0).is_err(), "the first {index} bytes were accepted");
    }
    assert!(verify(&[&file[..], &[0]].concat(), 0).is_err());
}

#[test]
fn rejects_a_file_of_empty_or_tiny_sections_before_it_lists_them_all() {
    let preamble = &export(&[], select(0, 1))[..12];
    for (section, expected) in [(&[0; 9][..], "is empty"), (&[1, 1, 0, 0, 0, 0, 0, 0, 0, 0], "number of sections")] {
        let error = verify(&[preamble, &section.repeat(5_000_000)].concat(), 0).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn presence_seals_end_with_an_earlier_seal_only_if_that_is_after_the_window() {
    let mut robot = Robot::start("cart");
    for second in 1..100 {
        robot.record(at(second * 1000), Input::in_zone("move", "aisle-9"));
        robot.anchor(at(second * 1000 + 1));
    }
    let find_seal = |second: i64| {
        parse(robot.segments.iter().find(|segment| segment.received_at > at(second * 1000)).unwrap()).seals[0].clone()
    };
    let mut evidence =
        read_bundle(&export(&[robot.clone()], select_dock()).into(), &create_trust_root(0), &Serial).unwrap().evidence;
    *evidence.robots[0].presence.as_mut().unwrap().seals.last_mut().unwrap() = find_seal(99);
    let mut decoded =
        cbb_evidence::decode_robot(&evidence.header, evidence.robots.remove(0), DecodeOptions::default()).unwrap();
    for (second, expected_second) in [(12, 99), (20, 20), (30, 20)] {
        shorten_presence_seals(&mut decoded, &evidence.header, find_seal(second));
        assert_eq!(decoded.list_standalone_seals().last(), Some(&find_seal(expected_second)));
    }
}

#[test]
fn exporter_notices_leaves_of_another_branch() {
    let read_proofs = |reaction| {
        let file = export_witnessed(&record_incident(reaction), select_dock());
        read_bundle(&file.into(), &create_trust_root(2), &Serial).unwrap().log_proofs
    };
    let answer = verify(&export_witnessed(&record_incident("brake"), select_dock()), 2).unwrap().answer;
    answer.check_leaves(&read_proofs("brake")).unwrap();
    let error = answer.check_leaves(&read_proofs("accelerate")).unwrap_err();
    assert!(error.to_string().contains("logged with another hash"), "{error}");
}

#[test]
fn survives_random_damage_that_the_recorder_signs() {
    let file = export_witnessed(&record_incident("brake"), select_dock());
    let original = read_bundle(&file.clone().into(), &create_trust_root(2), &Serial).unwrap();
    let expected = to_json(&verify(&file, 2).unwrap().answer);
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..1500 {
        let mut contents = original.clone();
        let segments = &mut contents.evidence.robots[random.random_range(0..4)].segments;
        let index = random.random_range(0..segments.len());
        let mut bytes = segments[index].bytes.to_vec();
        let offset = random.random_range(0..bytes.len());
        bytes[offset] = random.random();
        segments[index].bytes = bytes.into();
        if let Ok(bundle) = verify(&write_unchecked_bundle(&contents, &derive_key("recorder")), 2) {
            assert_eq!(to_json(&bundle.answer), expected);
        }
    }
}

#[test]
fn withholds_redacted_and_unlisted_payloads_and_their_seeds() {
    let answer = query(&record_incident("brake"), select_dock());
    let redaction = Redaction { types: to_strings(&["camera"]), robots: to_strings(&["cart"]) };
    let file = export_answer(&answer, redaction, &LogProofs::default());
    let bundle = verify(&file, 0).unwrap();
    assert!(bundle.answer.events().map(|event| event.hash()).eq(answer.events().map(|event| event.hash())));
    assert!(
        bundle
            .answer
            .events()
            .all(|event| event.is_redacted() == (event.robot() == "cart" || event.event_type() == "camera"))
    );
    let disclosed = list_disclosed(&file, FORKLIFT);
    assert!(disclosed.iter().all(|(event_type, has_seed)| event_type != "camera" && !has_seed));
    assert_eq!(disclosed.iter().filter(|(event_type, _)| event_type == "odometry").count(), 4);
    let picker_types = list_disclosed(&file, PICKER).into_iter().map(|(event_type, _)| event_type);
    assert_eq!(picker_types.filter(|event_type| !event_type.starts_with("cbb.")).collect::<Vec<_>>(), ["pallet_ready"]);
}

/// Records `seconds` of a reader that cites every 20th event of a writer, both at 100 events a second.
pub fn record_busy_pair(seconds: i64) -> [Robot; 2] {
    let random = &mut StdRng::seed_from_u64(2);
    let [mut reader, mut writer] = ["reader", "writer"].map(Robot::start);
    for step in 1..=seconds * 100 {
        let payload = [random.random::<[u8; 32]>(), [0; 32]].concat();
        let token = [writer.record(at(step * 10), Input { payload: &payload, ..Input::new("offer") })];
        reader.record(at(step * 10 + 1), Input::citing("scan", if step % 20 == 0 { &token } else { &[] }));
        for robot in [&mut reader, &mut writer] {
            match step % 200 {
                0 => robot.anchor(at(step * 10 + 2)),
                _ if step % 20 == 0 => robot.seal(),
                _ => {}
            }
        }
    }
    [reader, writer]
}

pub fn select_reader() -> Selection {
    Selection { robots: to_strings(&["reader"]), ..select(3000, 16_000) }
}

#[test]
fn size_follows_the_window_and_not_the_chain() {
    let [short, long] = [20, 100].map(|seconds| export(&record_busy_pair(seconds), select_reader()));
    assert_eq!(short, long);
}

#[test]
fn holds_scattered_context_as_excerpts_with_the_same_events() {
    let answer = query(&record_busy_pair(20), select_reader());
    let file = export_answer(&answer, Redaction::default(), &LogProofs::default());
    let options = DecodeOptions { keep_payloads: true, ..DecodeOptions::default() };
    let bundle = verify_bundle(file.into(), &create_trust_root(0), options, &Threads).unwrap();
    assert_eq!(bundle.answer.get_robots()[1].get_entry_count(), answer.get_summary().context_count);
    assert!(bundle.answer.events().all(|event| event.is_context() == (event.time_basis() == TimeBasis::Attested)));
    let list_rows = |answer: &Answer| {
        let mut rows = to_json(answer);
        rows.iter_mut().for_each(|row| row["time_basis"] = serde_json::Value::Null);
        rows
    };
    assert_eq!(list_rows(&bundle.answer), list_rows(&answer));
}

/// Returns the proof that the controller's order happened before the forklift's impact.
pub fn export_path(robots: &[Robot]) -> Vec<u8> {
    let answer = evaluate_all(robots, select(10_000, 14_000));
    let [order, impact] =
        ["dispatch", "impact"].map(|name| answer.events().find(|event| event.event_type() == name).unwrap().id());
    let path = evaluate(answer.extract_path(impact, order).unwrap(), DecodeOptions::default(), &Serial).unwrap();
    export_answer(&path, Redaction::default(), &LogProofs::default())
}

#[test]
fn proves_one_path_with_only_its_own_segments() {
    let robots = record_incident("brake");
    let bundle = verify(&export_path(&robots), 0).unwrap();
    assert_eq!(
        bundle.answer.events().map(|event| event.event_type()).collect::<Vec<_>>(),
        ["dispatch", "horn", "reaction", "impact"]
    );
    assert!(bundle.answer.loaded_events().len() < 15);
    assert!(bundle.create_report().proven.iter().any(|statement| statement.code == "path"));
    let answer = evaluate_all(&robots, select(10_000, 10_100));
    let [first, second] = ["cart", "tug"].map(|robot| answer.find_events(robot, 3)[0].id());
    assert!(answer.extract_path(first, second).is_err());
}

#[test]
fn reads_a_trust_root_as_editors_save_it() {
    let trust_root = create_trust_root(1);
    let saved = format!("\u{feff}{}\r\n", trust_root.to_json().replace('\n', "\r\n"));
    assert_eq!(TrustRoot::from_json(saved.as_bytes()).unwrap(), trust_root);
    let misspelled = trust_root.to_json().replace("witness_threshold", "witness_treshold");
    assert!(TrustRoot::from_json(misspelled.as_bytes()).unwrap_err().to_string().contains("witness_treshold"));
}
