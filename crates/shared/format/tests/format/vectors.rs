//! Keeps `test-vectors/record.json` equal to what the code produces.
//! Run with `CBB_UPDATE_VECTORS=1` to rewrite the file after a deliberate change of format.

use cbb_format::{Compression, SaltSeed, SigningKey};
use serde_json::{Value, json};

use crate::fixture::{
    BOOT_SECRET, Chain, Disclosure, NODE_SEED, ROBOT_SEED, build_anchor, build_example_chain, verify_segment,
};
use crate::invalid_segments::list_invalid_segments;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../test-vectors/record.json");

fn describe_key(seed: [u8; 32]) -> Value {
    let key = SigningKey::from_seed(seed);
    json!({"seed": hex::encode(seed), "public_key": key.get_public_key(), "key_id": key.get_key_id()})
}

fn describe_entries(chain: &Chain) -> Vec<Value> {
    let describe = |(entry, hash): (&crate::fixture::OwnedEntry, _)| {
        let seed = SaltSeed::derive(&BOOT_SECRET, entry.header.sequence);
        json!({
            "header": entry.header,
            "type": entry.event_type,
            "zone": entry.zone,
            "source": entry.source,
            "subjects": entry.subjects,
            "citations": Vec::from_iter(entry.citations.iter().map(ToString::to_string)),
            "payload": hex::encode(&entry.payload),
            "salt_seed": hex::encode(seed.0),
            "salt": hex::encode(seed.derive_salt(entry.header.sequence).0),
            "payload_digest": entry.as_entry().payload.compute_digest(entry.header.sequence),
            "hash": hash,
        })
    };
    chain.0.iter().zip(chain.compute_hashes()).map(describe).collect()
}

fn build_vectors() -> Value {
    let chain = build_example_chain();
    let mut redacted = chain.clone();
    redacted.0[1..=5].iter_mut().for_each(|entry| entry.disclosure = Disclosure::Salted);
    redacted.0[4].disclosure = Disclosure::Redacted;
    let describe_segment = |name: &str, chain: &Chain, first, last, sealed: &[usize], compression| {
        let seals: Vec<_> = sealed.iter().map(|&index| chain.seal_head(index)).collect();
        json!({
            "name": name,
            "first_sequence": first,
            "last_sequence": last,
            "seal_messages": Vec::from_iter(seals.iter().map(|seal| hex::encode(seal.get_signed_message()))),
            "segment": hex::encode(chain.encode(first, last, &seals, compression)),
        })
    };
    let invalid_segments = list_invalid_segments()
        .into_iter()
        .map(|(name, bytes, _)| json!({"name": name, "segment": hex::encode(bytes)}));
    json!({
        "robot_key": describe_key(ROBOT_SEED),
        "node_key": describe_key(NODE_SEED),
        "boot_secret": hex::encode(BOOT_SECRET),
        "beacon_message": hex::encode(build_anchor().beacon.get_signed_message()),
        "chain": chain.get_token(0).chain,
        "entries": describe_entries(&chain),
        "valid_segments": [
            describe_segment("genesis", &chain, 0, 0, &[0], Compression::None),
            describe_segment("whole chain with several seals", &chain, 0, 10, &[1, 3, 7, 10], Compression::None),
            describe_segment("starts inside a stay", &chain, 5, 7, &[7], Compression::None),
            describe_segment("redacted", &redacted, 1, 5, &[5], Compression::None),
            describe_segment("unsealed", &chain, 8, 9, &[], Compression::None),
            describe_segment("zstd", &chain, 1, 5, &[5], Compression::Fast),
        ],
        "invalid_segments": Vec::from_iter(invalid_segments),
    })
}

#[test]
fn published_vectors_match_the_code() {
    let mut expected = build_vectors();
    if std::env::var_os("CBB_UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{expected:#}\n")).unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    // Another release of zstd may compress differently, so that segment is only verified.
    expected["valid_segments"][5]["segment"] = published["valid_segments"][5]["segment"].clone();
    assert!(published == expected, "{PATH} differs from the code's output");

    let hashes = build_example_chain().compute_hashes();
    for vector in published["valid_segments"].as_array().unwrap() {
        let decoded = verify_segment(&hex::decode(vector["segment"].as_str().unwrap()).unwrap()).unwrap();
        let [first, last] = ["first_sequence", "last_sequence"].map(|key| vector[key].as_u64().unwrap() as usize);
        assert_eq!(decoded.get_hashes(), &hashes[first..=last], "{}", vector["name"]);
    }
}
