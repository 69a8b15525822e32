//! The whole offline verifier, on any sections that the recorder's key has signed.

#![no_main]

use cbb_evidence::{DecodeOptions, Serial, verify_bundle};
use cbb_fuzz::bundle::{TRUST_ROOT, list_section_seeds as list_seeds, sign_sections};

fn check_input(input: &[u8]) -> Option<()> {
    verify_bundle(sign_sections(input)?, &TRUST_ROOT, DecodeOptions::default(), &Serial).ok().map(drop)
}

cbb_fuzz::define_target!(list_seeds, check_input);
