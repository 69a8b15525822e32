//! The published bundle vectors. Run with `CBB_UPDATE_VECTORS=1` to rewrite them after a
//! deliberate change of format, and with `CBB_UPDATE_REPORTS=1` after a change of the statements.

use std::fs;
use std::path::Path;

use cbb_evidence::{DecodeOptions, Serial, TrustRoot, VerifiedBundle, verify_bundle};
use serde_json::{Value, json};

use crate::recorder::{create_trust_root, verify};
use crate::tampering::list_cases;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../test-vectors/bundles");
/// What release 0.1.0 wrote. These bundles are never regenerated.
const VERSION_1_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../test-vectors/bundles-version-1");

/// What the release with version 2 wrote. These bundles are never regenerated either.
const VERSION_2_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../test-vectors/bundles-version-2");
/// What the release with version 3 wrote.
const VERSION_3_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../test-vectors/bundles-version-3");
/// What the release with version 4 wrote.
const VERSION_4_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../test-vectors/bundles-version-4");
/// What release 0.4.0 wrote.
const VERSION_5_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../test-vectors/bundles-version-5");

/// Returns what any verifier must compute. An event is `[robot, sequence, context, earliest, latest]`.
fn describe_answer(bundle: &VerifiedBundle) -> Value {
    let summary = bundle.answer.get_summary();
    let incomplete = summary.incomplete.iter().map(|span| json!([span.robot, span.reason, span.from, span.to]));
    let events = bundle.answer.events().map(|event| {
        json!([event.robot(), event.sequence(), event.is_context(), event.interval().earliest, event.interval().latest])
    });
    let mut answer = json!({
        "covered": summary.covered,
        "selected": summary.selected,
        "incomplete": incomplete.collect::<Value>(),
        "events": events.collect::<Value>(),
    });
    if !summary.suspended.is_empty() {
        answer["suspended"] = json!(summary.suspended);
    }
    answer
}

/// Compares every statement about `bundle` with those at `path`, which the other verifier must make too.
fn check_report(path: &Path, bundle: &VerifiedBundle) {
    let report = serde_json::to_string_pretty(&bundle.create_report()).unwrap() + "\n";
    if std::env::var_os("CBB_UPDATE_REPORTS").is_some() {
        fs::write(path, &report).unwrap();
    }
    assert_eq!(report, fs::read_to_string(path).unwrap(), "{path:?}");
}

fn write_vectors(directory: &Path) {
    fs::create_dir_all(directory).unwrap();
    let mut lines = Vec::new();
    for case in list_cases() {
        let (file, trust_root) =
            (format!("{}.cbb", case.name), format!("trust-root-{}-witnesses.json", case.witness_threshold));
        fs::write(directory.join(&file), &case.file).unwrap();
        fs::write(directory.join(&trust_root), create_trust_root(case.witness_threshold).to_json()).unwrap();
        let result = verify(&case.file, case.witness_threshold);
        if let Ok(bundle) = &result {
            fs::write(directory.join(format!("{}.answer.json", case.name)), format!("{}\n", describe_answer(bundle)))
                .unwrap();
        }
        let error = result.err().map(|error| error.to_string());
        let vector = json!({"name": case.name, "description": case.description, "trust_root": trust_root, "authentic": case.expected_error.is_none(), "error": error});
        lines.push(format!("  {vector}"));
    }
    fs::write(directory.join("index.json"), format!("[\n{}\n]\n", lines.join(",\n"))).unwrap();
}

#[test]
fn published_vectors_give_their_stated_results() {
    let directory = Path::new(DIRECTORY);
    if std::env::var_os("CBB_UPDATE_VECTORS").is_some() {
        write_vectors(directory);
    }
    assert_eq!(check_vectors(directory), list_cases().iter().map(|case| case.name).collect::<Vec<_>>());
}

#[test]
fn version_1_vectors_give_their_stated_results() {
    assert!(!check_vectors(Path::new(VERSION_1_DIRECTORY)).is_empty());
}

#[test]
fn version_2_vectors_give_their_stated_results() {
    assert!(!check_vectors(Path::new(VERSION_2_DIRECTORY)).is_empty());
}

#[test]
fn version_3_vectors_give_their_stated_results() {
    assert!(!check_vectors(Path::new(VERSION_3_DIRECTORY)).is_empty());
}

#[test]
fn version_4_vectors_give_their_stated_results() {
    assert!(!check_vectors(Path::new(VERSION_4_DIRECTORY)).is_empty());
}

#[test]
fn version_5_vectors_give_their_stated_results() {
    assert!(!check_vectors(Path::new(VERSION_5_DIRECTORY)).is_empty());
}

#[test]
fn version_byte_must_equal_the_signed_version() {
    for (directory, version) in [
        (DIRECTORY, 1),
        (DIRECTORY, 4),
        (VERSION_1_DIRECTORY, 2),
        (VERSION_2_DIRECTORY, 3),
        (VERSION_3_DIRECTORY, 4),
        (VERSION_4_DIRECTORY, 5),
        (VERSION_5_DIRECTORY, 6),
    ] {
        let mut file = fs::read(Path::new(directory).join("zone.cbb")).unwrap();
        file[b"cbb bundle\n".len()] = version;
        assert!(verify(&file, 0).unwrap_err().to_string().contains("differs from the signed version"));
    }
}

/// Returns the names of the vectors in `directory`.
fn check_vectors(directory: &Path) -> Vec<String> {
    let read = |name: &str| fs::read(directory.join(name)).unwrap();
    let vectors: Vec<Value> = serde_json::from_slice(&read("index.json")).unwrap();
    let names: Vec<String> = vectors.iter().map(|vector| vector["name"].as_str().unwrap().to_owned()).collect();
    for (name, vector) in names.iter().zip(&vectors) {
        let trust_root = TrustRoot::from_json(&read(vector["trust_root"].as_str().unwrap())).unwrap();
        let result = verify_bundle(read(&format!("{name}.cbb")).into(), &trust_root, DecodeOptions::default(), &Serial);
        assert_eq!(vector["authentic"], result.is_ok(), "{name}");
        if let Ok(bundle) = &result {
            check_report(&directory.join(format!("{name}.report.json")), bundle);
        }
        match result {
            Ok(bundle) => assert_eq!(
                describe_answer(&bundle),
                serde_json::from_slice::<Value>(&read(&format!("{name}.answer.json"))).unwrap(),
                "{name}"
            ),
            Err(error) => assert_eq!(vector["error"], error.to_string(), "{name}"),
        }
    }
    names
}
