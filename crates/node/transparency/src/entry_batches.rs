//! Reads the log's entries with their leaves and rosters, for a witness.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::ControlState;
use cbb_format::{ShardId, SiteId};
use cbb_merkle::reading::{DatedLeaf, EntryBatch};
use cbb_merkle::{Extension, Hash, LogEntry, ShardRoot};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::LogError;
use crate::batch_sizing::BatchSizing;
use crate::log_reader::LogReader;
use crate::log_service::LogService;
use crate::prover::open_roster;
use crate::shard_tree::{ShardTree, StreamLeaves};

const LEAF_BYTES: u64 = 110;
/// Also bounds the rounds that one batch reads.
const MAX_BATCH_ENTRIES: usize = 2048;
const MAX_CONCURRENT_READS: usize = 16;
/// A shard whose records are unavailable, as in a cut-off warehouse, delays the other shards for at most this long.
/// Its entries then remain unread, and an export that needs them has their ranges logged again.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(8);

/// Builds consecutive batches.
#[derive(Default)]
pub(crate) struct BatchBuilder {
    pub sizing: BatchSizing,
    /// Since when each shard's records have been unavailable, and the time of its last failure.
    failures: BTreeMap<Option<ShardId>, (Instant, Instant)>,
    /// The digest and the bytes of each site's last roster.
    rosters: BTreeMap<u32, (Hash, Vec<u8>)>,
}

impl BatchBuilder {
    /// Returns `None` for a record that is lost or has been unavailable for too long, and an error if a retry may succeed.
    fn skip_unreadable<T>(&mut self, result: Result<T, LogError>) -> Result<Option<T>, LogError> {
        let error = match result {
            Ok(value) => return Ok(Some(value)),
            Err(error) => error,
        };
        if !matches!(error, LogError::Lost { .. } | LogError::Corrupt(_)) {
            let shard = if let LogError::Unavailable { address, .. } = error { Some(address.shard) } else { None };
            let now = Instant::now();
            let (since, latest) = self.failures.entry(shard).or_insert((now, now));
            *latest = now;
            if now < *since + UNAVAILABLE_TIMEOUT {
                return Err(error);
            }
        }
        tracing::warn!(%error, "a part of the transparency log remains unread by a witness");
        Ok(None)
    }

    /// Forgets the shards that have not failed lately. Only the time between attempts counts, since one can take any time.
    fn start_attempt(&mut self) {
        let now = Instant::now();
        self.failures.retain(|_, (_, latest)| now < *latest + UNAVAILABLE_TIMEOUT);
    }

    /// Returns entries from `first_index` on, or from a later round if that one is unreadable. The batch is empty
    /// if no round of `state` is readable from there on.
    pub async fn build_batch(
        &mut self,
        log_service: &LogService,
        state: &Arc<ControlState>,
        first_index: u64,
    ) -> Result<EntryBatch, LogError> {
        self.start_attempt();
        self.read_batch(log_service, state, first_index).await
    }

    async fn read_batch(
        &mut self,
        log_service: &LogService,
        state: &Arc<ControlState>,
        first_index: u64,
    ) -> Result<EntryBatch, LogError> {
        let (size, mut reader) = (state.transparency.frontier.get_size(), LogReader::new(log_service, state.clone()));
        let (mut batch, mut index, mut byte_count, mut skip_count) = (EntryBatch::default(), first_index, 0, 1);
        let mut rosters = BTreeMap::new();
        while index < size && byte_count < self.sizing.max_bytes && batch.entries.len() < MAX_BATCH_ENTRIES {
            let round = match reader.read_round(index).await {
                Err(_) if !batch.entries.is_empty() => break,
                result => self.skip_unreadable(result)?,
            };
            let Some(round) = round else {
                (index, skip_count) = ((index + skip_count).min(size - 1).max(index + 1), skip_count * 2);
                continue;
            };
            if batch.entries.is_empty() {
                index = first_index.max(round.start.get_size());
                let earlier = round.entries[..(index - round.start.get_size()) as usize].iter();
                let hashes = earlier.map(LogEntry::compute_leaf_hash).collect();
                batch.start = Extension::new(round.start.clone(), hashes).compute_frontier();
            }
            let entry = &round.entries[(index - round.start.get_size()) as usize];
            byte_count += match entry {
                LogEntry::ShardRoot(root) => root.leaf_count * LEAF_BYTES,
                LogEntry::Finding { description } | LogEntry::RegistryChange { description } => {
                    description.len() as u64
                }
                LogEntry::Roster(roster) if rosters.contains_key(&roster.digest) => 0,
                LogEntry::Roster(roster) => {
                    if self.rosters.get(&roster.site).is_none_or(|(digest, _)| *digest != roster.digest) {
                        let proof =
                            self.skip_unreadable(open_roster(log_service, &round, SiteId(roster.site)).await)?;
                        self.rosters.extend(proof.flatten().map(|proof| (roster.site, (roster.digest, proof.roster))));
                    }
                    let known = self.rosters.get(&roster.site).filter(|(digest, _)| *digest == roster.digest);
                    rosters.extend(known.cloned());
                    known.map_or(0, |(_, bytes)| bytes.len() as u64)
                }
            };
            batch.entries.push((entry.clone(), Vec::new()));
            index += 1;
        }
        if batch.entries.is_empty() {
            return Ok(batch);
        }
        batch.rosters = rosters.into_values().collect();
        let mut proof = reader.prove_consistency(index, size).await;
        // A proof from the end of a round needs the next round, which may be the unreadable one.
        if proof.is_err() && batch.entries.len() > 1 {
            batch.entries.pop();
            proof = reader.prove_consistency(index - 1, size).await;
        }
        let Some(proof) = self.skip_unreadable(proof)? else {
            return Box::pin(self.read_batch(log_service, state, index)).await;
        };
        batch.proof = proof;
        self.add_leaves(log_service, state, &mut batch).await?;
        Ok(batch)
    }

    async fn add_leaves(
        &mut self,
        log_service: &LogService,
        state: &ControlState,
        batch: &mut EntryBatch,
    ) -> Result<(), LogError> {
        // Each read of an unavailable shard would wait for its own timeouts. The first failure stands for the others.
        let failed_shards = &Mutex::new(BTreeSet::new());
        let read_unless_failed = move |index, root: ShardRoot| async move {
            if failed_shards.lock().contains(&root.shard) {
                return Ok(Vec::new());
            }
            let result = read_leaves(log_service, state, index, root).await;
            if matches!(result, Err(LogError::Unavailable { .. })) {
                failed_shards.lock().insert(root.shard);
            }
            result
        };
        let (mut reads, mut outputs) = (Vec::new(), Vec::new());
        for (index, (entry, leaves)) in (batch.start.get_size()..).zip(&mut batch.entries) {
            if let LogEntry::ShardRoot(root) = entry {
                reads.push(read_unless_failed(index, *root));
                outputs.push(leaves);
            }
        }
        let results: Vec<_> = stream::iter(reads).buffered(MAX_CONCURRENT_READS).collect().await;
        // Every failure is recorded, so the timeouts of several shards run at the same time.
        let results = Vec::from_iter(results.into_iter().map(|result| self.skip_unreadable(result)));
        for (leaves, result) in outputs.into_iter().zip(results) {
            *leaves = result?.unwrap_or_default();
        }
        Ok(())
    }
}

/// Returns the leaves of the tree whose `root` is entry `index`.
async fn read_leaves(
    log_service: &LogService,
    state: &ControlState,
    index: u64,
    root: ShardRoot,
) -> Result<Vec<DatedLeaf>, LogError> {
    let history = state.transparency.get_trees(ShardId(root.shard));
    let found = log_service.find_first_record::<ShardTree>(&history, |link| link.log_position >= index).await?;
    let (_, tree) = found
        .filter(|(link, _)| link.log_position == index)
        .ok_or_else(|| LogError::Corrupt(format!("shard {} has no tree for entry {index}", root.shard)))?;
    // A tree of an earlier release has no times.
    let beacon_times_s = tree.beacon_times_s.iter().copied().chain(std::iter::repeat(0));
    let leaves = tree.streams.iter().flat_map(StreamLeaves::iter_leaves).zip(beacon_times_s);
    Ok(leaves.map(|(leaf, beacon_time_s)| DatedLeaf { leaf, beacon_time_s }).collect())
}

#[cfg(test)]
mod tests {
    use cbb_control_state::RecordAddress;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn skips_a_shard_whose_failing_attempts_outlast_the_timeout() {
        let mut builder = BatchBuilder::default();
        let mut is_skipped_after = async |pause: Duration| {
            tokio::time::sleep(pause).await;
            builder.start_attempt();
            tokio::time::sleep(2 * UNAVAILABLE_TIMEOUT).await;
            let address = RecordAddress { shard: ShardId(1), chain: Default::default(), sequence: 0 };
            builder
                .skip_unreadable::<()>(Err(LogError::Unavailable { address, cause: String::new(), is_damaged: false }))
                .is_ok()
        };
        assert!(!is_skipped_after(Duration::ZERO).await);
        assert!(is_skipped_after(Duration::from_secs(1)).await);
        assert!(!is_skipped_after(UNAVAILABLE_TIMEOUT).await);
    }
}
