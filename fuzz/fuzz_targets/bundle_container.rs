//! Unauthenticated files: the container and the manifest of a bundle, and trust roots.

#![no_main]

use bytes::Bytes;
use cbb_evidence::{Serial, TrustRoot, read_bundle};
use cbb_fuzz::bundle::{TRUST_ROOT, list_vector_bundles};

fn list_seeds() -> Vec<Vec<u8>> {
    list_vector_bundles().into_iter().chain([TRUST_ROOT.to_json().into()]).collect()
}

fn check_input(input: &[u8]) -> Option<()> {
    if let Ok(trust_root) = TrustRoot::from_json(input) {
        let json = trust_root.to_json();
        assert_eq!(TrustRoot::from_json(json.as_bytes()).unwrap().to_json(), json);
    }
    read_bundle(&Bytes::copy_from_slice(input), &TRUST_ROOT, &Serial).ok().map(drop)
}

cbb_fuzz::define_target!(list_seeds, check_input);
