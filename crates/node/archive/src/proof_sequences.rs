//! Finds the entries that must outlive their expiry, so that the log's leaves still prove the entries that remain.

use std::sync::Arc;

use cbb_format::limits::MAX_LEAF_SPAN_NS;
use cbb_format::{SequenceRange, SequenceSet, StreamClass, Summary, SummaryFlags};

use crate::ArchiveError;
use crate::local_node::LocalNode;
use crate::pass::Unit;
use crate::retention::StreamPlan;

/// The branches of a fork overlap each other without end, but each of their records is a leaf.
const MAX_OVERLAPPING_RECORDS: usize = 8;
/// A leaf is one segment, or up to 2.5 s of them. This covers 100,000 entries a second.
const MAX_LEAF_ENTRIES: u64 = 1 << 18;

/// Looks up the log's leaves around the entries that remain.
pub(crate) struct ProofFinder {
    node: Arc<LocalNode>,
}

impl ProofFinder {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone() })
    }

    /// Returns the entries of `unit` that share a leaf of the transparency log with an entry that
    /// stays. A proof of that entry runs through their headers to the end of the leaf.
    pub async fn list_proof_sequences(&self, unit: &Unit, plan: &StreamPlan) -> Result<SequenceSet, ArchiveError> {
        let Unit { stream, sequences, .. } = *unit;
        let nearby = widen_by_leaf(sequences);
        let held = [&plan.held.payloads, &plan.held.headers].into_iter().flat_map(SequenceSet::get_ranges);
        let held_ends = held.map(|range| range.last);
        // An entry that arrived after its successors expires after them.
        let held_ends = held_ends.chain(plan.expired.get_ranges().iter().filter_map(|run| run.first.checked_sub(1)));
        let held_ends: Vec<u64> = held_ends.filter(|sequence| nearby.contains(*sequence)).collect();
        let boundaries = plan.boundaries.clone();
        let has_kept_entry = move |summary: &Summary| {
            // A record stays whole if a boundary precedes its last entry, as that of another branch can.
            let SequenceRange { first, last } = summary.range.sequences;
            summary.flags.intersects(SummaryFlags::RETAINED)
                || (first < last && boundaries.overlaps(SequenceRange::new(first, last - 1)))
                || held_ends.iter().any(|end| summary.range.sequences.contains(*end))
        };
        let mut needed = SequenceSet::default();
        for block in self.node.store.find_blocks(&stream, nearby, has_kept_entry.clone()).await? {
            let mut records = self.node.store.read_summaries(&stream, block.range.sequences).await?;
            records.retain(|record| has_kept_entry(record) && !record.flags.intersects(SummaryFlags::EXPIRED));
            for record in records {
                self.add_proof_sequences(record, &mut needed).await?;
            }
        }
        Ok(needed.intersect(&SequenceSet::from_iter([sequences])))
    }

    /// Adds the leaves of the kept `record` to `needed`. A record that was sent again with later entries stays if it
    /// overlaps them, and so needs its own leaves.
    pub async fn add_proof_sequences(&self, mut record: Summary, needed: &mut SequenceSet) -> Result<(), ArchiveError> {
        let stream = record.stream;
        if stream.class == StreamClass::Payloads {
            return Ok(());
        }
        for _ in 0..MAX_OVERLAPPING_RECORDS {
            let leaves = match self.find_needed_leaves(&record).await {
                Ok(leaves) => leaves,
                // The log's trees are in the archive too, and a destroyed one must not stop retention for ever.
                Err(error) => {
                    tracing::warn!(error, "cannot read a leaf, so retention keeps every header that it can have");
                    self.find_possible_leaves(&record).await?
                }
            };
            leaves.get_ranges().iter().for_each(|range| needed.insert(*range));
            let Some(end) = leaves.get_ranges().last().map(|range| range.last) else { break };
            let mut records = self.node.store.read_summaries(&stream, SequenceRange::new(end, end)).await?;
            records
                .retain(|record| record.range.sequences.last > end && !record.flags.intersects(SummaryFlags::EXPIRED));
            let Some(longest) = records.into_iter().max_by_key(|record| record.range.sequences.last) else { break };
            record = longest;
        }
        Ok(())
    }

    /// Returns the entries of the leaves that a proof of `record` needs.
    async fn find_needed_leaves(&self, record: &Summary) -> Result<SequenceSet, String> {
        if let Some(sequences) = self.node.cluster.find_first_leaves(record).await? {
            return Ok(sequences);
        }
        let leaves = self.node.cluster.list_leaves(record.stream, record.range.sequences, record.received_at).await?;
        Ok(leaves.iter().map(|leaf| leaf.sequences).collect())
    }

    /// Returns the blocks that can share a leaf with `record`, by their clocks.
    async fn find_possible_leaves(&self, record: &Summary) -> Result<SequenceSet, ArchiveError> {
        let start = (record.first.boot, record.first.monotonic_time.saturating_sub(MAX_LEAF_SPAN_NS));
        let end = (record.last.boot, record.last.monotonic_time.saturating_add(MAX_LEAF_SPAN_NS));
        let is_near = move |summary: &Summary| {
            (summary.first.boot, summary.first.monotonic_time) <= end
                && start <= (summary.last.boot, summary.last.monotonic_time)
        };
        let blocks =
            self.node.store.find_blocks(&record.stream, widen_by_leaf(record.range.sequences), is_near).await?;
        Ok(blocks.iter().chain([record]).map(|block| block.range.sequences).collect())
    }
}

fn widen_by_leaf(sequences: SequenceRange) -> SequenceRange {
    SequenceRange::new(sequences.first.saturating_sub(MAX_LEAF_ENTRIES), sequences.last + MAX_LEAF_ENTRIES)
}
