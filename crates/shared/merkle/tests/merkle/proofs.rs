use cbb_merkle::{KeyKind, LogPolicy, LogProofs, NoteSigner, RangeLeaf};

fn build_signer(name: &str, kind: KeyKind, seed: u8) -> NoteSigner {
    NoteSigner::new(name, kind, &[seed; 32]).unwrap()
}

fn build_proofs(witness_seeds: &[u8]) -> (LogProofs, LogPolicy) {
    let log = build_signer("log", KeyKind::Log, 1);
    let build_witness = |seed: &u8| build_signer(&format!("witness-{seed}"), KeyKind::Witness, *seed);
    let witnesses: Vec<_> = witness_seeds.iter().map(build_witness).collect();
    let leaves: Vec<_> = (0..3)
        .map(|index| RangeLeaf {
            chain: [index; 32],
            first_sequence: 1,
            last_sequence: 9,
            last_hash: [index + 5; 32],
            seal_digest: [3; 32],
            class: 0,
            first_received_ns: 98,
            last_received_ns: 99,
        })
        .collect();
    let policy = LogPolicy {
        log_keys: vec![log.verifier_key().clone()],
        witnesses: [2, 3, 4].iter().map(|seed| build_witness(seed).verifier_key().clone()).collect(),
        witness_threshold: 2,
        timestamp_authorities: Vec::new(),
    };
    (
        LogProofs::build_example(
            &leaves,
            Some((4, b"roster".to_vec())),
            &log,
            &witnesses.iter().collect::<Vec<_>>(),
            100,
        ),
        policy,
    )
}

#[test]
fn counts_distinct_trusted_witnesses_towards_the_threshold() {
    for (witness_seeds, expected) in
        [(&[2, 4][..], Some(101_000_000_000)), (&[2], None), (&[2, 2], None), (&[2, 9], None)]
    {
        let (proofs, policy) = build_proofs(witness_seeds);
        let ranges = proofs.verify(&policy).unwrap().ranges;
        assert_eq!(ranges.len(), 3);
        assert_eq!(ranges[0].attestation.witnessed_before_ns, expected, "{witness_seeds:?}");
    }
}

#[test]
fn no_changed_byte_leaves_the_ranges_witnessed() {
    let (proofs, policy) = build_proofs(&[2, 3]);
    let bytes = proofs.encode();
    assert_eq!(LogProofs::decode(&bytes).unwrap(), proofs);
    for offset in 0..bytes.len() {
        let mut edited = bytes.clone();
        edited[offset] ^= 1;
        let ranges = LogProofs::decode(&edited).and_then(|proofs| proofs.verify(&policy)).unwrap_or_default().ranges;
        assert!(ranges.iter().all(|range| range.attestation.witnessed_before_ns.is_none()), "offset {offset}");
    }
}

#[test]
fn rejects_one_witness_key_under_two_names() {
    let (_, mut policy) = build_proofs(&[]);
    policy.witnesses.push(build_signer("alias", KeyKind::Witness, 2).verifier_key().clone());
    assert!(policy.validate().is_err());
}
