//! Reads the records that a pass rewrites. It omits one only if hashes show that the others have all of its entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::{ChainRange, Hash, SequenceRange, SequenceSet, StoredRecord, Summary, Timestamp};
use cbb_platform::WorkClass;
use cbb_storage::StoreError;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::local_node::LocalNode;
use crate::pass::{Page, Pass, Rewrites, Unit};
use crate::pass_planner::PassPlanner;
use crate::proof_sequences::ProofFinder;
use crate::retention::create_tombstone;
use crate::{ArchiveError, ExpiryCounts, ShardView};

/// The stored bytes that one job encodes.
const PAGE_BYTES: usize = 4 << 20;

/// How far a unit has been read.
pub(crate) struct UnitCursor {
    /// The records that start before this sequence have been read.
    next_sequence: u64,
    /// The record that ends last among them.
    last_record: Option<StoredRecord>,
    /// As [`Page::proof_sequences`].
    proof_sequences: SequenceSet,
}

impl UnitCursor {
    pub fn new(unit: &Unit) -> Self {
        Self { next_sequence: unit.sequences.first, last_record: None, proof_sequences: unit.proof_sequences.clone() }
    }

    /// Fails unless the records so far have every entry of `unit` before `end`.
    fn check_coverage(&self, unit: &Unit, end: u64) -> Result<(), StoreError> {
        let next = self.last_record.as_ref().map_or(unit.sequences.first, |record| get_sequences(record).last + 1);
        if next < end {
            return Err(StoreError::Corrupt {
                reason: format!("sequence={next} of {:?} was lost during the pass", unit.stream),
            });
        }
        Ok(())
    }
}

fn get_sequences(record: &StoredRecord) -> SequenceRange {
    record.get_summary().range.sequences
}

/// Returns, for each hash, how many more of `ranges` end with it than continue it. Splitting or joining linked ranges
/// does not change that, and omitting one does.
pub(crate) fn count_run_ends(ranges: impl Iterator<Item = ChainRange>) -> BTreeMap<Hash, i64> {
    let mut counts = BTreeMap::new();
    for range in ranges {
        *counts.entry(range.last_hash).or_default() += 1;
        *counts.entry(range.previous_hash).or_default() -= 1;
    }
    counts.retain(|_, count| *count != 0);
    counts
}

/// Reads the units of a pass in pages.
pub(crate) struct UnitReader {
    node: Arc<LocalNode>,
    proof_finder: Arc<ProofFinder>,
    planner: Arc<PassPlanner>,
}

impl UnitReader {
    pub fn new(node: &Arc<LocalNode>, proof_finder: &Arc<ProofFinder>, planner: &Arc<PassPlanner>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), proof_finder: proof_finder.clone(), planner: planner.clone() })
    }

    /// Reads the page of `unit` at `cursor`, and returns the cursor of the next one.
    async fn read_page(
        &self,
        unit: Arc<Unit>,
        mut cursor: UnitCursor,
    ) -> Result<(Page, Option<UnitCursor>), ArchiveError> {
        self.node.record_progress();
        if let Some(summary) = unit.deleted.clone() {
            return Ok((self.delete_extent(unit, summary).await?, None));
        }
        let sequences = SequenceRange { first: cursor.next_sequence, ..unit.sequences };
        let permit = self.node.platform.scheduler.transfers.acquire((WorkClass::Background, 0), PAGE_BYTES).await;
        let page = self.node.store.read_branch(&unit.stream, unit.branch, sequences, PAGE_BYTES).await?;
        drop(permit);
        let (previous_record, mut records) = (cursor.last_record.clone(), Vec::new());
        for record in page.records {
            let SequenceRange { first, last } = get_sequences(&record);
            if first < sequences.first && previous_record.is_some() {
                continue;
            }
            cursor.check_coverage(&unit, first)?;
            if cursor.last_record.as_ref().is_none_or(|other| get_sequences(other).last < last) {
                if let Some(predecessor) = cursor.last_record.replace(record.clone()) {
                    self.protect_late_record(&unit, [&predecessor, &record], &mut cursor.proof_sequences).await?;
                }
            } else if let Some(holder) =
                previous_record.iter().chain(&records).rfind(|other| get_sequences(other).contains(last))
                && self.node.store.is_ancestor(&record, holder).await?
            {
                continue;
            }
            records.push(record);
        }
        cursor.next_sequence = page.next_sequence.unwrap_or(sequences.last + 1);
        cursor.check_coverage(&unit, cursor.next_sequence)?;
        let (proof_sequences, is_last) = (cursor.proof_sequences.clone(), page.next_sequence.is_none());
        let page = Page { unit, records, proof_sequences, counts: ExpiryCounts::default(), is_last };
        Ok((page, (!is_last).then_some(cursor)))
    }

    /// Adds the leaves of `record` to `proof_sequences`, if its `successor` has expired before it.
    async fn protect_late_record(
        &self,
        unit: &Unit,
        [record, successor]: [&StoredRecord; 2],
        proof_sequences: &mut SequenceSet,
    ) -> Result<(), ArchiveError> {
        let cutoff = unit.plan.as_ref().map_or(Timestamp::MIN, |plan| plan.deletion_cutoff);
        let received_at = record.get_summary().received_at;
        if (cutoff..Timestamp::MAX).contains(&received_at) && successor.get_summary().received_at < cutoff {
            self.proof_finder.add_proof_sequences(record.get_summary().clone(), proof_sequences).await?;
        }
        Ok(())
    }

    /// Returns the tombstone of a whole extent, with the first and the last anchor from its index.
    async fn delete_extent(&self, unit: Arc<Unit>, mut summary: Summary) -> Result<Page, ArchiveError> {
        summary.anchors =
            self.node.store.list_outer_anchors(&unit.stream, unit.branch, unit.sequences).await?.into_iter().collect();
        summary.anchors.sort_by_key(|anchor| anchor.sequence);
        summary.anchors.retain(|anchor| unit.sequences.contains(anchor.sequence));
        summary.anchors.dedup();
        let counts = ExpiryCounts {
            deleted_entries: unit.sequences.get_count(),
            payload_bytes: summary.payload_bytes,
            ..ExpiryCounts::default()
        };
        Ok(Page {
            unit,
            records: vec![create_tombstone(summary)],
            proof_sequences: SequenceSet::default(),
            counts,
            is_last: true,
        })
    }

    pub fn read_pages<'a>(
        &'a self,
        shard: &'a ShardView,
        pass: &'a Pass,
        rewrites: &'a Rewrites,
    ) -> impl Stream<Item = Result<Page, ArchiveError>> + Send + 'a {
        let read_unit = move |unit: Unit| {
            let unit = Arc::new(unit);
            stream::try_unfold(Some(UnitCursor::new(&unit)), move |cursor| {
                let unit = unit.clone();
                async move {
                    match cursor {
                        Some(cursor) => self.read_page(unit, cursor).await.map(Some),
                        None => Ok(None),
                    }
                }
            })
        };
        stream::iter(self.node.list_shard_streams(shard))
            .then(move |stream| self.planner.list_units(shard, stream, pass, rewrites))
            .map_ok(move |units| stream::iter(units).flat_map(read_unit))
            .try_flatten()
    }
}
