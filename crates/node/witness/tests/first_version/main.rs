//! A real witness that reads the leaves, against the verifier. `CBB_UPDATE_VECTORS=1` rewrites the published vectors.

mod cases;
mod log;

use std::fs;
use std::path::Path;

use cbb_evidence::{DecodeOptions, Serial, TrustRoot, verify_bundle};
use cbb_merkle::reading::ReadRequestError;
use cbb_merkle::{KeyKind, NoteSigner, RangeLeaf};
use cbb_witness::{ReadEntriesError, WitnessKind};
use serde_json::{Value, json};

use cases::{Case, VECTOR_DIRECTORY, create_trust_root, list_cases};
use log::TestLog;

const CODES: [&str; 5] =
    ["first_version", "unchecked_roster", "unchecked_history", "overlapping", "contradicted_roster"];

const EXAMPLE_LEAF: RangeLeaf = RangeLeaf {
    chain: [1; 32],
    first_sequence: 0,
    last_sequence: 9,
    last_hash: [2; 32],
    seal_digest: [3; 32],
    class: 0,
    first_received_ns: 0,
    last_received_ns: 0,
};

/// Returns the statements about the first version, as codes and texts, or the error.
fn verify_file(file: &[u8], trust_root: &TrustRoot) -> Result<Vec<(&'static str, String)>, String> {
    let bundle = verify_bundle(file.to_vec().into(), trust_root, DecodeOptions::default(), &Serial);
    let report = bundle.map_err(|error| error.to_string())?.create_report();
    let statements =
        report.proven.into_iter().chain(report.unwitnessed).filter(|warning| CODES.contains(&warning.code));
    Ok(statements.map(|statement| (statement.code, statement.text)).collect())
}

fn assert_expected_results(cases: impl Iterator<Item = Case>) {
    let (trust_root, mut failures) = (create_trust_root(), Vec::new());
    for Case { name, file, expected, .. } in cases {
        let actual = verify_file(&file, &trust_root);
        let is_expected = match (&actual, expected) {
            (Ok(statements), Ok(codes)) => statements.iter().map(|(code, _)| code).eq(codes),
            (Err(error), Err(part)) => error.contains(part),
            _ => false,
        };
        failures.extend((!is_expected).then(|| format!("{name}: expected {expected:?}, found {actual:?}")));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn rewritten_history_that_is_logged_again_is_rejected() {
    assert_expected_results(list_cases("bundles").into_iter().filter(|case| case.expected.is_err()));
}

#[test]
fn honest_history_is_accepted_however_late_or_often_it_is_logged() {
    assert_expected_results(list_cases("bundles").into_iter().filter(|case| case.expected.is_ok()));
}

/// The cosignatures alone accept each forgery, so only the statements reject it.
#[test]
fn plain_key_of_the_same_witness_accepts_the_forgeries() {
    let mut trust_root = create_trust_root();
    trust_root.log.witnesses[0] = trust_root.log.witnesses[0].clone().with_leaf_reading(false);
    for case in list_cases("bundles").iter().filter(|case| case.expected.is_err()) {
        assert_eq!(verify_file(&case.file, &trust_root), Ok(Vec::new()), "{}", case.name);
    }
}

#[test]
fn published_vectors_give_their_stated_results() {
    let (directory, cases) =
        (Path::new(VECTOR_DIRECTORY).join("bundles-reading-witness"), list_cases("bundles-version-3"));
    let describe_case = |case: &Case, file: &[u8]| {
        let result = verify_file(file, &create_trust_root());
        json!({"name": case.name, "description": case.description, "authentic": case.expected.is_ok(), "statements": result.as_ref().ok(), "error": result.as_ref().err()})
    };
    if std::env::var_os("CBB_UPDATE_VECTORS").is_some() {
        fs::create_dir_all(&directory).unwrap();
        fs::write(directory.join("trust-root.json"), create_trust_root().to_json()).unwrap();
        cases.iter().for_each(|case| fs::write(directory.join(format!("{}.cbb", case.name)), &case.file).unwrap());
        let lines = Vec::from_iter(cases.iter().map(|case| format!("  {}", describe_case(case, &case.file))));
        fs::write(directory.join("index.json"), format!("[\n{}\n]\n", lines.join(",\n"))).unwrap();
    }
    let read_file = |name: &str| fs::read(directory.join(name)).unwrap();
    assert_eq!(TrustRoot::from_json(&read_file("trust-root.json")).unwrap(), create_trust_root());
    let published = cases.into_iter().map(|case| Case { file: read_file(&format!("{}.cbb", case.name)), ..case });
    let published = Vec::from_iter(published);
    let index: Vec<Value> = serde_json::from_slice(&read_file("index.json")).unwrap();
    assert_eq!(index, Vec::from_iter(published.iter().map(|case| describe_case(case, &case.file))));
    assert_expected_results(published.into_iter());
}

#[test]
fn witness_reads_only_the_true_content_of_what_it_has_cosigned() {
    let (mut log, leaf) = (TestLog::new(0), EXAMPLE_LEAF);
    log.append_tree(&[leaf]);
    log.append_tree(&[leaf]);
    log.cosign_head();
    let send_changed = |change: &dyn Fn(&mut cbb_merkle::reading::EntryBatch)| {
        let mut request = log.build_request();
        change(request.batch.as_mut().unwrap());
        log.send_request(&request).map(drop).map_err(|error| error.to_string())
    };
    assert!(send_changed(&|batch| batch.entries[0].1[0].leaf.last_sequence = 5).unwrap_err().contains("its root"));
    assert!(send_changed(&|batch| drop(batch.entries.remove(0))).unwrap_err().contains("in the checkpoint"));

    let other_signer = NoteSigner::new(log.signer.verifier_key().name(), KeyKind::Log, &[9; 32]).unwrap();
    let result = log.start_witness().read_entries(&log.build_request().encode([&other_signer]));
    assert!(matches!(result, Err(ReadEntriesError::Request(ReadRequestError::Untrusted))));
    let mut request = log.build_request();
    request.note.truncate(request.note.rfind("— insurer").unwrap());
    assert!(matches!(log.send_request(&request), Err(ReadEntriesError::NotCosigned)));
    assert_eq!(send_changed(&|_| ()), Ok(()));
    log.kind = WitnessKind::CheckpointsOnly;
    assert!(matches!(log.send_request(&log.build_request()), Err(ReadEntriesError::Disabled)));
}

#[test]
fn exporter_extends_a_leaf_to_the_end_of_the_earlier_leaves_that_it_overlaps() {
    let (mut log, leaf) = (TestLog::new(0), EXAMPLE_LEAF);
    let build_leaf = |first_sequence, last_sequence| RangeLeaf { first_sequence, last_sequence, ..leaf };
    log.append_tree(&[build_leaf(38, 50), build_leaf(25, 40), build_leaf(51, 60)]);
    let leaves = [build_leaf(0, 9), build_leaf(5, 30)];
    let index = log.append_tree(&leaves);
    log.give_entries();
    let extended = cbb_evidence::FirstLeafEnds::new(&log.prove_entries(&[index])).extend_leaves(&leaves);
    assert_eq!(extended, [build_leaf(0, 9), build_leaf(5, 50)]);
}
