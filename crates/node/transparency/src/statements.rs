//! Adds to a bundle's proofs what the witnesses that read the leaves have stated about its entries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_control_state::{AttestationKind, ControlState};
use cbb_merkle::{FirstLeaf, Hash, LogProofs, RangeLeaf, SignedStatement, Statement};

use crate::LogError;
use crate::cosignatures::AttestedCheckpoint;
use crate::error::skip_lost;
use crate::log_service::LogService;
use crate::record_format::Record;

/// A witness that keeps up states an entry in the first record that it cosigns after the entry, or in the next ones.
const MAX_SEARCHED_RECORDS: usize = 4;

/// Returns the statements of `signer` about entry `index` that `record` has.
fn list_statements<'a>(record: &'a AttestedCheckpoint, signer: &str, index: u64) -> &'a [(u64, SignedStatement)] {
    let all = record.readings.get(signer).map_or(&[][..], |reading| &reading.statements);
    &all[all.partition_point(|statement| statement.0 < index)..all.partition_point(|statement| statement.0 <= index)]
}

fn is_entry_read(statements: &[(u64, SignedStatement)]) -> bool {
    statements.iter().any(|(_, signed)| !matches!(signed.statement, Statement::Unread { .. }))
}

/// Returns those of an entry's `statements` that `leaves` need. The others are about other robots.
fn select_statements<'a>(
    statements: &'a [(u64, SignedStatement)],
    leaves: &BTreeSet<RangeLeaf>,
) -> Vec<&'a SignedStatement> {
    let (mut selected, mut streams) = (Vec::new(), BTreeMap::<_, Vec<(&FirstLeaf, _)>>::new());
    for (_, signed) in statements {
        match &signed.statement {
            Statement::Leaf(first) => {
                streams.entry((first.leaf.chain, first.leaf.class)).or_default().push((first, signed));
            }
            _ => selected.push(signed),
        }
    }
    for leaf in leaves {
        let (Some(candidates), mut end) = (streams.get(&(leaf.chain, leaf.class)), leaf.last_sequence) else {
            continue;
        };
        let list_needed = |end| candidates.iter().filter(move |(first, _)| first.overlaps(leaf.first_sequence, end));
        while let Some(later) = list_needed(end).map(|(first, _)| first.leaf.last_sequence).find(|&last| last > end) {
            end = later;
        }
        selected.extend(list_needed(end).map(|(_, signed)| *signed));
    }
    selected
}

impl LogService {
    /// Adds the statements about the entries of `proofs`. Returns the leaf hashes of the shard trees that have too
    /// few statements which a bundle can use, and that a witness has passed without one. Their ranges must be logged
    /// again, because the other witnesses can be down.
    pub async fn add_statements(
        &self,
        state: &ControlState,
        proofs: &mut LogProofs,
    ) -> Result<BTreeSet<Hash>, LogError> {
        let Some((_, latest)) = self.read_latest_cosigned(state).await? else { return Ok(BTreeSet::new()) };
        // For each log index: the entry's leaf hash, its leaves, and the origins of its checkpoints.
        let mut entries = BTreeMap::<u64, (Hash, BTreeSet<RangeLeaf>, BTreeSet<&str>)>::new();
        for checkpoint in proofs.checkpoints.iter().filter(|_| !latest.readings.is_empty()) {
            let shards =
                checkpoint.shards.iter().map(|shard| (shard.log_index, shard.compute_leaf_hash(), &shard.leaves[..]));
            let rosters =
                checkpoint.rosters.iter().map(|roster| (roster.log_index, roster.compute_leaf_hash(), &[][..]));
            for (index, hash, leaves) in shards.chain(rosters) {
                let entry = entries.entry(index).or_insert((hash, BTreeSet::new(), BTreeSet::new()));
                entry.1.extend(leaves.iter().map(|proof| proof.leaf));
                entry.2.extend(checkpoint.note.lines().next());
            }
        }
        let policy = state.transparency.settings.build_policy();
        let readers = Vec::from_iter(policy.witnesses.iter().filter(|key| key.reads_leaves()));
        let (mut statements, mut usable_counts) = (BTreeSet::new(), BTreeMap::<Hash, usize>::new());
        let mut unread_trees = BTreeSet::new();
        for (signer, reading) in &latest.readings {
            let mut record: Option<Arc<Record<AttestedCheckpoint>>> = None;
            for (&index, (hash, leaves, origins)) in entries.range(..reading.size) {
                if record.as_ref().is_none_or(|record| get_read_size(record, signer) <= index) {
                    record = skip_lost(self.find_reading(state, signer, index).await)?.flatten();
                }
                let mut own = record.as_ref().map_or(&[][..], |record| list_statements(record, signer, index));
                let earlier_record = match is_entry_read(own) {
                    true => None,
                    false => self.find_first_reading(state, signer, index).await,
                };
                own = earlier_record.as_ref().map_or(own, |record| list_statements(record, signer, index));
                let is_unchecked = matches!(&reading.baseline.statement, Statement::Baseline { sizes }
                    if sizes.iter().any(|(origin, size)| index < *size && origins.contains(origin.as_str())));
                statements.extend(select_statements(own, leaves).into_iter().cloned());
                let is_read = is_entry_read(own);
                statements.extend((!is_read && is_unchecked).then(|| reading.baseline.clone()));
                match readers.iter().any(|key| key.format_signer() == *signer) {
                    true if is_read || is_unchecked => *usable_counts.entry(*hash).or_default() += 1,
                    true => drop(unread_trees.insert(*hash)),
                    false => {}
                }
            }
        }
        // After an unreadable record, the readings lack each witness that has been absent since.
        for signer in
            readers.iter().map(|key| key.format_signer()).filter(|signer| !latest.readings.contains_key(signer))
        {
            for (&index, (hash, leaves, _)) in &entries {
                let Some(record) = self.find_first_reading(state, &signer, index).await else { continue };
                statements
                    .extend(select_statements(list_statements(&record, &signer, index), leaves).into_iter().cloned());
                *usable_counts.entry(*hash).or_default() += 1;
            }
        }
        proofs.statements = statements;
        unread_trees.retain(|hash| usable_counts.get(hash).copied().unwrap_or(0) < policy.count_required_readers());
        Ok(unread_trees)
    }

    /// Searches the first records that `signer` cosigned after entry `index` for a statement that it has read the entry.
    /// The readings start again after an unreadable record, so [`Self::find_reading`] can miss those from before.
    async fn find_first_reading(
        &self,
        state: &ControlState,
        signer: &str,
        index: u64,
    ) -> Option<Arc<Record<AttestedCheckpoint>>> {
        let (history, mut size) = (state.transparency.get_attestations(AttestationKind::Cosignatures), index);
        for _ in 0..MAX_SEARCHED_RECORDS {
            let record;
            (size, record) = self.find_next_cosigned(history, signer, size).await.ok()??;
            if is_entry_read(list_statements(&record, signer, index)) {
                return Some(record);
            }
        }
        None
    }

    /// Returns the first record of cosignatures by which `signer` had read entry `index`.
    async fn find_reading(
        &self,
        state: &ControlState,
        signer: &str,
        index: u64,
    ) -> Result<Option<Arc<Record<AttestedCheckpoint>>>, LogError> {
        let history = state.transparency.get_attestations(AttestationKind::Cosignatures);
        let has_read = |_, record: &AttestedCheckpoint| get_read_size(record, signer) > index;
        Ok(self.find_next_record(history, index, has_read).await?.map(|(_, record)| record))
    }
}

fn get_read_size(record: &AttestedCheckpoint, signer: &str) -> u64 {
    record.readings.get(signer).map_or(0, |reading| reading.size)
}
