//! Operations on the contents of a bundle.

use cbb_causality::PresenceRecord;
use cbb_evidence::{
    BundleContents, Claims, DecodeOptions, EvidenceSegment, Serial, evaluate, read_bundle, write_unchecked_bundle,
};
use cbb_format::{Compression, DecodedSegment, Entry, Payload, Salt, Seal, SegmentBuilder};
use cbb_merkle::RangeLeaf;

use crate::at;
use crate::incident::FORKLIFT;
use crate::recorder::{create_trust_root, parse};
use crate::robot::{Robot, derive_key};

pub fn open(file: &[u8]) -> BundleContents {
    read_bundle(&file.to_vec().into(), &create_trust_root(0), &Serial).unwrap()
}

/// Applies `change` to the contents of `file`, and signs the result with the recorder's key.
pub fn forge(file: &[u8], change: impl FnOnce(&mut BundleContents)) -> Vec<u8> {
    let mut contents = open(file);
    change(&mut contents);
    write_unchecked_bundle(&contents, &derive_key("recorder"))
}

/// Like [`forge`], and also replaces the claims with those that the forged evidence gives.
pub fn forge_consistently(file: &[u8], change: impl FnOnce(&mut BundleContents)) -> Vec<u8> {
    forge(file, |contents| {
        change(contents);
        let options = DecodeOptions { verify_seals: false, ..DecodeOptions::default() };
        contents.manifest.claims =
            Claims::new(evaluate(contents.evidence.clone(), options, &Serial).unwrap().get_summary());
    })
}

/// Encodes the forklift's segment again, after `change` has seen its entries, the index of its
/// reaction and its seals.
pub fn rewrite_forklift(
    contents: &mut BundleContents,
    change: impl FnOnce(&mut Vec<Entry<'_>>, usize, &mut Vec<Seal>),
) {
    let segment = get_window_segment(contents);
    let (parsed, mut decoded) = (parse(segment), DecodedSegment::default());
    decoded.decode(&parsed).unwrap();
    let (mut entries, mut seals): (Vec<_>, _) = (decoded.iter_entries().collect(), parsed.seals.to_vec());
    let reaction = entries.iter().position(|entry| entry.event_type == "reaction").unwrap();
    change(&mut entries, reaction, &mut seals);
    let (mut builder, mut hash) =
        (SegmentBuilder::new(parsed.chain, parsed.sequences.first, parsed.previous_hash), parsed.previous_hash);
    for (sequence, entry) in (parsed.sequences.first..).zip(&mut entries) {
        entry.header.sequence = sequence;
        hash = entry.compute_hash(&hash);
        builder.push_entry(entry);
    }
    // The forger makes the last seal name the new head, but cannot sign it.
    let last_sequence = entries[entries.len() - 1].header.sequence;
    if let Some(seal) = seals.last_mut() {
        (seal.body.sequence, seal.body.hash) = (last_sequence, hash);
        builder.push_seal(seal);
    }
    segment.bytes = builder.finish(Compression::None);
    segment.earlier_receipts.retain(|receipt| receipt.sequence < last_sequence);
}

/// Returns the forklift's segment that spans the window. Its others hold only time anchors.
pub fn get_window_segment(contents: &mut BundleContents) -> &mut EvidenceSegment {
    contents.evidence.robots[FORKLIFT].segments.iter_mut().find(|segment| segment.received_at > at(14_000)).unwrap()
}

/// Replaces the forklift's segments with one `seal`, as if it were elsewhere.
pub fn replace_forklift_by_seal(contents: &mut BundleContents, seal: Seal) {
    let forklift = &mut contents.evidence.robots[FORKLIFT];
    (forklift.segments, forklift.presence) =
        (Vec::new(), Some(PresenceRecord { seals: vec![seal], ..Default::default() }));
}

pub fn get_presence(contents: &mut BundleContents, robot_index: usize) -> &mut PresenceRecord {
    contents.evidence.robots[robot_index].presence.as_mut().unwrap()
}

pub fn replace_payload(entry: &mut Entry<'_>) {
    entry.payload = Payload::Salted { salt: Salt([0; 16]), bytes: b"accelerate" };
}

pub fn list_leaves(contents: &BundleContents) -> Vec<RangeLeaf> {
    contents.log_proofs.iter_leaves().copied().collect()
}

/// Replaces the forklift's segments with its original ones that were received before `time`.
pub fn truncate_forklift(contents: &mut BundleContents, robots: &[Robot], time: i64) {
    let segments = robots[FORKLIFT].segments.iter().filter(|segment| segment.received_at < time);
    contents.evidence.robots[FORKLIFT].segments = segments.cloned().collect();
}
