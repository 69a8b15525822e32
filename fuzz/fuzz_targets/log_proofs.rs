//! The transparency log's proofs and the rosters that they commit to.

#![no_main]

use cbb_evidence::{Roster, Serial, read_bundle};
use cbb_fuzz::bundle::{TRUST_ROOT, list_vector_bundles};
use cbb_merkle::LogProofs;

fn list_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for contents in list_vector_bundles().into_iter().flat_map(|file| read_bundle(&file.into(), &TRUST_ROOT, &Serial)) {
        seeds.push(contents.log_proofs.encode());
        let rosters = contents.log_proofs.verify(&TRUST_ROOT.log).into_iter().flat_map(|log| log.rosters);
        seeds.extend(rosters.map(|logged| logged.proof.roster));
    }
    seeds
}

fn check_input(input: &[u8]) -> Option<()> {
    _ = Roster::decode(input);
    LogProofs::decode(input).ok()?.verify(&TRUST_ROOT.log).ok().map(drop)
}

cbb_fuzz::define_target!(list_seeds, check_input);
