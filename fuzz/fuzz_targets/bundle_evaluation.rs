//! Intervals, order, coverage and rendering, on any entries and seals that robots could sign.

#![no_main]

use cbb_evidence::{DecodeOptions, Serial, evaluate, read_bundle};
use cbb_fuzz::bundle::{TRUST_ROOT, list_section_seeds as list_seeds, sign_sections};
use cbb_fuzz::segment::repair_hashes;
use serde::de::IgnoredAny;

fn check_input(input: &[u8]) -> Option<()> {
    let mut contents = read_bundle(&sign_sections(input)?, &TRUST_ROOT, &Serial).ok()?;
    for segment in contents.evidence.robots.iter_mut().flat_map(|robot| &mut robot.segments) {
        segment.bytes = repair_hashes(segment.bytes.clone())?;
    }
    let options = DecodeOptions { verify_seals: false, ..DecodeOptions::default() };
    let answer = evaluate(contents.evidence, options, &Serial).ok()?;
    _ = answer.check_log(&contents.log_proofs, &TRUST_ROOT.log, contents.manifest.export.exported_at);
    let mut lines = Vec::new();
    answer.write_json(0..answer.len(), b"\n", &mut lines).ok()?;
    let events: Result<Vec<IgnoredAny>, _> = serde_json::Deserializer::from_slice(&lines).into_iter().collect();
    assert_eq!(events.unwrap().len(), answer.len());
    Some(())
}

cbb_fuzz::define_target!(list_seeds, check_input);
