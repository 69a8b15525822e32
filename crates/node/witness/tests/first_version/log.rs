//! An operator's log with one real witness, on a simulated disk and clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_merkle::merkle::MerkleTree;
use cbb_merkle::reading::{DatedLeaf, EntryBatch, ReadRequest, ReadResponse};
use cbb_merkle::witness::AddCheckpoint;
use cbb_merkle::{
    Checkpoint, CheckpointProofs, Extension, Frontier, Hash, KeyKind, LeafProof, LogEntry, LogPolicy, LogProofs, Note,
    NoteSigner, RangeLeaf, RosterCommitment, RosterProof, ShardProof, ShardRoot, SignedStatement, hash_roster,
};
use cbb_platform::{Clock, MemoryFileSystem, Platform};
use cbb_witness::{ReadEntriesError, Witness, WitnessDirectory, WitnessKind};

/// The origins of the fleet of the published vectors, before and after a restore.
const ORIGINS: [&str; 2] = ["cbb/07070707070707070707070707070707", "cbb/07070707070707070707070707070707/1"];

struct ManualClock(AtomicI64);

impl Clock for ManualClock {
    fn get_monotonic_time(&self) -> u64 {
        0
    }

    fn get_wall_time(&self) -> i64 {
        self.0.load(Ordering::Relaxed)
    }
}

fn create_log_signer(origin: &str) -> NoteSigner {
    NoteSigner::new(origin, KeyKind::Log, &cbb_crypto::sha256(&[origin.as_bytes()]).0).unwrap()
}

pub struct TestLog {
    platform: Platform,
    clock: Arc<ManualClock>,
    pub signer: NoteSigner,
    /// Each entry, with its leaves or its roster.
    entries: Vec<(LogEntry, Vec<DatedLeaf>, Vec<u8>)>,
    /// The cosigned checkpoints, with their sizes.
    checkpoints: Vec<(usize, Note)>,
    cosigned_size: u64,
    /// The next call of [`Self::give_entries`] starts here.
    pub read_size: usize,
    statements: Vec<(u64, SignedStatement)>,
    baseline: Option<SignedStatement>,
    pub kind: WitnessKind,
}

impl TestLog {
    pub fn new(time_ns: i64) -> Self {
        let (mut platform, clock) = (Platform::system().with_seed(1), Arc::new(ManualClock(time_ns.into())));
        (platform.file_system, platform.clock) = (Arc::new(MemoryFileSystem::default()), clock.clone());
        Self {
            platform,
            clock,
            signer: create_log_signer(ORIGINS[0]),
            entries: Vec::new(),
            checkpoints: Vec::new(),
            cosigned_size: 0,
            read_size: 0,
            statements: Vec::new(),
            baseline: None,
            kind: WitnessKind::ReadsLeaves,
        }
    }

    fn open_directory(&self) -> WitnessDirectory {
        WitnessDirectory::create(&self.platform, "/witness".as_ref(), "insurer").unwrap()
    }

    pub fn build_policy(&self) -> LogPolicy {
        LogPolicy {
            log_keys: ORIGINS.map(|origin| create_log_signer(origin).verifier_key().clone()).into(),
            witnesses: vec![self.open_directory().get_signer().verifier_key().clone().with_leaf_reading(true)],
            witness_threshold: 1,
            ..LogPolicy::default()
        }
    }

    /// Every request goes to a restarted witness, so nothing depends on its memory.
    pub fn start_witness(&self) -> Witness {
        Witness::new(self.open_directory(), self.build_policy().log_keys, self.kind).unwrap()
    }

    pub fn advance_clock(&self, seconds: i64) {
        self.clock.0.fetch_add(seconds * NANOSECONDS_PER_SECOND, Ordering::Relaxed);
    }

    fn list_hashes(&self, size: usize) -> Vec<Hash> {
        self.entries[..size].iter().map(|(entry, ..)| entry.compute_leaf_hash()).collect()
    }

    /// Appends a tree of `leaves`, and returns the entry's index. A leaf has a beacon from 2 s before its receipt,
    /// unless it is received just now, as a late upload.
    pub fn append_tree(&mut self, leaves: &[RangeLeaf]) -> usize {
        let tree = MerkleTree::new(leaves.iter().map(RangeLeaf::compute_leaf_hash).collect());
        let (time_ns, leaf_count) = (self.clock.get_wall_time(), tree.get_size());
        let root = LogEntry::ShardRoot(ShardRoot { shard: 0, time_ns, leaf_count, root: tree.get_root() });
        let has_beacon = |leaf: &RangeLeaf| time_ns.saturating_sub(leaf.first_received_ns) > NANOSECONDS_PER_SECOND;
        let date_leaf = |&leaf: &RangeLeaf| {
            let beacon_time_s = if has_beacon(&leaf) { leaf.first_received_ns / NANOSECONDS_PER_SECOND - 2 } else { 0 };
            DatedLeaf { leaf, beacon_time_s: beacon_time_s as u32 }
        };
        self.entries.push((root, leaves.iter().map(date_leaf).collect(), Vec::new()));
        self.entries.len() - 1
    }

    /// Appends `roster` with the present time. Returns the entry's index.
    pub fn append_roster(&mut self, roster: &[u8]) -> usize {
        let (time_ns, digest) = (self.clock.get_wall_time(), hash_roster(roster));
        let entry = LogEntry::Roster(RosterCommitment { site: 1, registry_version: 1, time_ns, digest });
        self.entries.push((entry, Vec::new(), roster.to_vec()));
        self.entries.len() - 1
    }

    /// Returns the indexes of the trees before `end`, without the lost ones.
    pub fn list_trees(&self, end: usize) -> Vec<usize> {
        (0..end).filter(|&index| !self.entries[index].1.is_empty()).collect()
    }

    /// Drops the leaves of the tree at `index`, as when every replica has lost it.
    pub fn lose_tree(&mut self, index: usize) {
        self.entries[index].1.clear();
    }

    /// Continues under the second origin with the first `size` entries.
    pub fn restore(&mut self, size: usize) {
        self.entries.truncate(size);
        self.checkpoints.retain(|(own_size, _)| *own_size <= size);
        self.statements.retain(|(index, _)| *index < size as u64);
        (self.signer, self.cosigned_size, self.read_size) =
            (create_log_signer(ORIGINS[1]), 0, self.read_size.min(size));
    }

    pub fn cosign_head(&mut self) {
        let tree = MerkleTree::new(self.list_hashes(self.entries.len()));
        let origin = self.signer.verifier_key().name().to_owned();
        let note = Checkpoint { origin, size: tree.get_size(), root: tree.get_root() }.sign_note([&self.signer]);
        let (old_size, proof) = (self.cosigned_size, tree.prove_consistency(self.cosigned_size).unwrap_or_default());
        let mut request = AddCheckpoint { old_size, proof, note };
        request.note.signatures.push(self.start_witness().add_checkpoint(&request.to_string()).unwrap());
        self.cosigned_size = tree.get_size();
        self.checkpoints.push((self.entries.len(), request.note));
    }

    /// Returns the request for the entries from `read_size` to the cosigned head.
    pub fn build_request(&self) -> ReadRequest {
        let entries = &self.entries[self.read_size..];
        let batch = EntryBatch {
            start: Extension::new(Frontier::default(), self.list_hashes(self.read_size)).compute_frontier(),
            entries: entries.iter().map(|(entry, leaves, _)| (entry.clone(), leaves.clone())).collect(),
            rosters: entries.iter().map(|(.., roster)| roster.clone()).collect(),
            proof: Vec::new(),
        };
        ReadRequest { note: self.checkpoints.last().unwrap().1.to_string(), batch: Some(batch) }
    }

    pub fn send_request(&self, request: &ReadRequest) -> Result<ReadResponse, ReadEntriesError> {
        self.start_witness().read_entries(&request.encode([&self.signer]))
    }

    /// Has the head cosigned, and its new entries read.
    pub fn give_entries(&mut self) {
        self.cosign_head();
        let response = self.send_request(&self.build_request()).unwrap();
        self.statements.extend(response.statements);
        (self.baseline, self.read_size) = (Some(response.baseline), self.entries.len());
    }

    /// Returns the proofs of the entries at `indexes`, each in its first checkpoint, and all statements about them.
    pub fn prove_entries(&self, indexes: &[usize]) -> LogProofs {
        let mut proofs = LogProofs::default();
        for &index in indexes {
            let (size, note) = self.checkpoints.iter().find(|(size, _)| *size > index).unwrap();
            let (log_index, note) = (index as u64, note.to_string());
            let path = MerkleTree::new(self.list_hashes(*size)).prove_inclusion(log_index).unwrap();
            let mut checkpoint = CheckpointProofs { note, timestamp: None, shards: Vec::new(), rosters: Vec::new() };
            match self.entries[index].clone() {
                (LogEntry::ShardRoot(shard_root), leaves, _) => {
                    let tree = MerkleTree::new(leaves.iter().map(|dated| dated.leaf.compute_leaf_hash()).collect());
                    let prove_leaf = |(leaf_index, DatedLeaf { leaf, .. })| LeafProof {
                        leaf,
                        leaf_index,
                        path: tree.prove_inclusion(leaf_index).unwrap(),
                    };
                    let leaves = (0..).zip(leaves).map(prove_leaf).collect();
                    checkpoint.shards.push(ShardProof { shard_root, log_index, path, leaves });
                }
                (LogEntry::Roster(RosterCommitment { site, registry_version, time_ns, .. }), _, roster) => {
                    checkpoint.rosters.push(RosterProof { site, registry_version, time_ns, roster, log_index, path });
                }
                _ => unreachable!("the log has only trees and rosters"),
            }
            proofs.checkpoints.push(checkpoint);
            proofs.statements.extend(
                self.statements
                    .iter()
                    .filter(|statement| statement.0 == log_index)
                    .map(|statement| statement.1.clone()),
            );
        }
        proofs.statements.extend(self.baseline.clone());
        proofs
    }
}
