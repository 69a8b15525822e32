//! The tamper suite: authentic bundles, and forgeries with ever more keys.

mod all_keys;
mod attestations;
mod authentic;
mod caveats;
mod deferred;
mod discontinuities;
mod expiry;
mod first_start;
mod forgery;
mod forks;
mod junction;
mod location;
mod namesakes;
mod parts;
mod preceding;
mod recorder_key;
mod routes;
mod suspensions;
mod watermarks;

use crate::at;
use crate::incident::{record_incident, select_dock};
use crate::recorder::{export, export_witnessed, verify};

use forgery::{forge_consistently, truncate_forklift};

/// One bundle, and what a verifier must conclude.
pub struct Case {
    pub name: &'static str,
    pub description: &'static str,
    pub file: Vec<u8>,
    pub witness_threshold: usize,
    /// A part of this implementation's error message, or `None` if the bundle is authentic.
    pub expected_error: Option<&'static str>,
}

#[derive(Default)]
struct Suite(Vec<Case>);

impl Suite {
    fn accept(&mut self, name: &'static str, description: &'static str, witness_threshold: usize, file: Vec<u8>) {
        self.0.push(Case { name, description, file, witness_threshold, expected_error: None });
    }

    fn reject(
        &mut self,
        name: &'static str,
        description: &'static str,
        witness_threshold: usize,
        error: &'static str,
        file: Vec<u8>,
    ) {
        self.0.push(Case { name, description, file, witness_threshold, expected_error: Some(error) });
    }
}

/// Returns every authentic and forged bundle of the suite.
pub fn list_cases() -> Vec<Case> {
    let robots = record_incident("brake");
    let (plain, witnessed) = (export(&robots, select_dock()), export_witnessed(&robots, select_dock()));
    let mut suite = Suite::default();
    suite.add_authentic_bundles(&robots, &plain, &witnessed);
    suite.add_outsider_forgeries(&plain);
    suite.add_recorder_forgeries(&robots, &plain);
    suite.add_operator_forgeries(&robots, &witnessed);
    suite.add_leaf_forgeries(&robots, &witnessed);
    suite.add_hole_cases(&robots);
    suite.add_revocation_cases(&robots);
    suite.add_caveat_cases();
    suite.add_long_run_cases();
    suite.add_later_run_cases();
    suite.add_location_cases(&witnessed);
    suite.add_expiry_cases();
    suite.add_discontinuity_cases();
    suite.add_route_cases();
    suite.add_part_cases();
    suite.add_watermark_cases();
    suite.add_fork_cases();
    suite.add_namesake_cases();
    suite.add_preceding_range_cases();
    suite.add_first_start_cases();
    suite.add_deferred_payload_cases();
    suite.add_suspension_cases();
    suite.0
}

#[test]
fn rejects_each_forgery_for_its_own_reason() {
    let mut failures = Vec::new();
    for case in list_cases() {
        let error = verify(&case.file, case.witness_threshold).err().map(|error| error.to_string());
        let is_expected = match (&error, case.expected_error) {
            (Some(error), Some(expected)) => error.contains(expected),
            (error, expected) => error.is_none() && expected.is_none(),
        };
        failures.extend(
            (!is_expected).then(|| format!("{}: expected {:?}, found {error:?}", case.name, case.expected_error)),
        );
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// These trust roots have plain witnesses. The tests of `cbb-witness` have the same forgeries rejected.
#[test]
fn labels_the_forgeries_that_cannot_be_rejected() {
    let list_codes = |file: &[u8], threshold| {
        let report = verify(file, threshold).unwrap().create_report();
        report.unwitnessed.iter().chain(&report.missing).map(|statement| statement.code).collect::<Vec<_>>()
    };
    let cases = list_cases();
    for (name, expected_codes) in [
        ("witnessed", &[][..]),
        ("resigned-and-logged-late", &["late_roster", "late_witness"]),
        ("resigned-as-late-upload", &["late_witness"]),
        ("omitted-robot-logged-late", &["late_roster", "pending_citations"]),
        ("omitted-all-robots", &["early_roster"]),
        ("long-run", &[]),
        ("long-run-logged-late", &["late_witness"]),
        ("long-run-without-early-leaves", &["late_witness"]),
        ("later-run", &[]),
        ("later-run-without-anchor", &["late_witness"]),
        ("later-run-of-fork", &["late_witness"]),
        ("later-run-of-new-chain", &[]),
        ("later-run-of-new-chain-with-event", &["late_witness"]),
        ("later-run-of-new-chain-without-anchor", &["late_witness"]),
    ] {
        let mut codes = list_codes(&cases.iter().find(|case| case.name == name).unwrap().file, 2);
        codes.retain(|&code| code != "incomplete" && code != "not_final");
        assert_eq!(codes, expected_codes, "{name}");
    }
    assert!(list_codes(&export(&record_incident("accelerate"), select_dock()), 0).contains(&"unlogged"));

    let robots = record_incident("brake");
    let truncated = forge_consistently(&export(&robots, select_dock()), |contents| {
        truncate_forklift(contents, &robots, at(11_200))
    });
    assert!(verify(&truncated, 0).unwrap().answer.get_summary().incomplete.iter().any(|span| span.robot == "forklift"));
}
