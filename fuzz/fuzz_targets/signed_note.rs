//! Checkpoints, signed notes, verifier keys, cosignatures and witness requests.

#![no_main]

use cbb_fuzz::check_text_round_trip;
use cbb_merkle::merkle::{MerkleTree, hash_leaf};
use cbb_merkle::witness::AddCheckpoint;
use cbb_merkle::{Checkpoint, KeyKind, Note, NoteSignature, NoteSigner, VerifierKey};
use std::sync::LazyLock;

const ORIGIN: &str = "example.com/log";
const COSIGNED_SIZE: u8 = 3;

static SIGNERS: LazyLock<[NoteSigner; 2]> =
    LazyLock::new(|| [KeyKind::Log, KeyKind::Witness].map(|kind| NoteSigner::new(ORIGIN, kind, &[1; 32]).unwrap()));

fn build_log(leaf_count: u8) -> (MerkleTree, Checkpoint) {
    let tree = MerkleTree::new((0..leaf_count).map(|leaf| hash_leaf(&[leaf])).collect());
    let checkpoint = Checkpoint { origin: ORIGIN.into(), size: tree.get_size(), root: tree.get_root() };
    (tree, checkpoint)
}

fn list_seeds() -> Vec<Vec<u8>> {
    let ((tree, checkpoint), old_size) = (build_log(11), COSIGNED_SIZE.into());
    let mut note = checkpoint.sign_note([&SIGNERS[0]]);
    let cosignature = SIGNERS[1].sign_text(&note.text, 1_800_000_000);
    note.signatures.push(cosignature.clone());
    let request = AddCheckpoint { old_size, proof: tree.prove_consistency(old_size).unwrap(), note: note.clone() };
    let values: [&dyn ToString; 5] = [&checkpoint, &note, &cosignature, &request, SIGNERS[1].verifier_key()];
    values.map(|value| value.to_string().into()).into()
}

fn check_input(input: &[u8]) -> Option<()> {
    let text = str::from_utf8(input).ok()?;
    check_text_round_trip::<VerifierKey>(text);
    check_text_round_trip::<Checkpoint>(text);
    _ = NoteSignature::parse_lines(text);
    if let Some(note) = check_text_round_trip::<Note>(text) {
        SIGNERS.iter().for_each(|signer| _ = note.verify_key(signer.verifier_key()));
    }
    let request = check_text_round_trip::<AddCheckpoint>(text)?;
    let checkpoint = request.note.text.parse().ok()?;
    _ = request.check_extension(&checkpoint, None);
    request.check_extension(&checkpoint, Some(&build_log(COSIGNED_SIZE).1)).ok()
}

cbb_fuzz::define_target!(list_seeds, check_input);
