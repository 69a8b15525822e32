//! Lets the transparency log decide about withheld records, which arrived after their sequences had expired.
//!
//! A tombstone has no interior hashes, so the store keeps such a record as another branch, or in the stream of a revoked
//! key. The log still has the last hash of each leaf. An equal hash proves that a record and its ancestors are copies. A
//! different hash proves that a record and its descendants are a fork.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_expiry::{ChainExpiry, Release, Verdict};
use cbb_format::{
    ChainRange, DecodedSegment, Hash, Segment, SequenceRange, SequenceSet, StoredRecord, StreamKey, Summary,
    SummaryFlags, Timestamp,
};
use cbb_platform::WorkClass;

use crate::local_node::LocalNode;
use crate::retention::ProvenCopy;
use crate::{ArchiveError, LogLeaf};

const PAGE_BYTES: usize = 4 << 20;

/// What the log shows of the withheld records of one stream.
#[derive(Debug, Default)]
pub(crate) struct LogDecision {
    pub copies: BTreeMap<ChainRange, ProvenCopy>,
    pub forks: Vec<Release>,
    /// Whether a withheld payload is in neither of those.
    pub has_undecided_payload: bool,
}

/// A record with the hash of each entry, and the sequences of its withheld payloads.
struct InspectedRecord {
    record: StoredRecord,
    hashes: Vec<Hash>,
    withheld: SequenceSet,
}

impl InspectedRecord {
    /// It blocks. A record that cannot be decoded has no hashes.
    fn new(record: StoredRecord, expiry: &ChainExpiry) -> Self {
        let (&Summary { stream, received_at, .. }, mut decoded) = (record.get_summary(), DecodedSegment::default());
        if Segment::parse(record.segment.clone()).and_then(|segment| decoded.decode(&segment)).is_err() {
            return Self { record, hashes: Vec::new(), withheld: SequenceSet::default() };
        }
        let entries = decoded.iter_entries().filter(|entry| entry.payload.get_bytes().is_some());
        let withheld =
            entries.filter(|entry| expiry.judge_entry(entry, stream.class, received_at) == Verdict::Withheld);
        let withheld = withheld.map(|entry| SequenceRange::new(entry.header.sequence, entry.header.sequence)).collect();
        Self { hashes: decoded.get_hashes().to_vec(), withheld, record }
    }

    /// Whether `leaf` ends with an entry of the record, or `None` if the record lacks the last sequence of `leaf`.
    fn compare_leaf(&self, leaf: &LogLeaf) -> Option<bool> {
        let index = leaf.sequences.last.checked_sub(self.record.get_summary().range.sequences.first)?;
        Some(*self.hashes.get(usize::try_from(index).ok()?)? == leaf.last_hash)
    }

    /// Returns the first entry of the record that differs from every branch in `leaves`.
    fn find_fork(&self, leaves: &[LogLeaf]) -> Option<u64> {
        let differs_from_all = |sequence: &u64| {
            let mut covering = leaves.iter().filter(|leaf| leaf.sequences.contains(*sequence));
            covering.all(|leaf| leaf.sequences.last == *sequence && self.compare_leaf(leaf) == Some(false))
        };
        leaves.iter().map(|leaf| leaf.sequences.last).filter(differs_from_all).min()
    }
}

/// Compares withheld records with the log's leaves.
pub(crate) struct WithheldChecker {
    node: Arc<LocalNode>,
}

impl WithheldChecker {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone() })
    }

    /// Returns the blocks of `stream` in which `expiry` can withhold an entry.
    pub async fn list_withheld_blocks(
        &self,
        stream: &StreamKey,
        expiry: Arc<ChainExpiry>,
    ) -> Result<Vec<Summary>, ArchiveError> {
        let ranges = expiry.get_ranges().to_vec();
        // The predicate must also hold for the summary that encloses such a block.
        let may_have_block = move |summary: &Summary| {
            ranges.iter().any(|ranges| {
                ranges.sequences.overlaps(summary.range.sequences)
                    && summary.received_at >= ranges.received_before
                    && summary.first.hlc <= ranges.clocks.hlc
            })
        };
        let mut blocks = self.node.store.find_blocks(stream, SequenceRange::ALL, may_have_block).await?;
        blocks.retain(|block| !block.flags.intersects(SummaryFlags::EXPIRED) && expiry.may_withhold(block));
        Ok(blocks)
    }

    /// Compares the records of `stream` that `expiry` withholds with the log.
    pub async fn decide_withheld_records(
        &self,
        stream: StreamKey,
        expiry: &Arc<ChainExpiry>,
    ) -> Result<LogDecision, ArchiveError> {
        let (mut decision, blocks) =
            (LogDecision::default(), self.list_withheld_blocks(&stream, expiry.clone()).await?);
        let withheld = SequenceSet::from_iter(blocks.iter().map(|block| block.range.sequences));
        if withheld.is_empty() {
            return Ok(decision);
        }
        let mut branches = BTreeMap::<u32, SequenceSet>::new();
        let extents = self.node.store.list_extents(&stream).await?.into_iter();
        let extents = extents.filter(|(_, extent)| expiry.may_withhold(&extent.summary));
        let cold_ranges = Vec::from_iter(extents.map(|(branch, extent)| (branch, extent.summary.range.sequences)));
        for (branch, sequences) in
            self.node.store.list_hot_ranges(&stream, Timestamp::MAX).await?.into_iter().chain(cold_ranges)
        {
            branches.entry(branch).or_default().insert(sequences);
        }
        for (branch, sequences) in branches {
            for &run in sequences.intersect(&withheld).get_ranges() {
                let Some(first) = self.compare_run(stream, branch, run, expiry, &mut decision).await? else { continue };
                let sequences = SequenceRange { first, ..run };
                let released = blocks.iter().filter(|block| block.range.sequences.intersect(&sequences).is_some());
                let receipts = released.map(|block| block.received_at).filter(|time| *time != Timestamp::MAX);
                let received_until = receipts.max().unwrap_or(Timestamp::MIN);
                let sequences = SequenceSet::from_iter([sequences]);
                decision.forks.push(Release { class: stream.class, sequences, received_until });
            }
        }
        Ok(decision)
    }

    /// Adds the copies among `sequences` of `branch` to `decision`. Returns the entry from which the branch is a fork, if
    /// a payload from there on is withheld. It stops at the first page without a copy, because a fork can go on for months.
    async fn compare_run(
        &self,
        stream: StreamKey,
        branch: u32,
        sequences: SequenceRange,
        expiry: &Arc<ChainExpiry>,
        decision: &mut LogDecision,
    ) -> Result<Option<u64>, ArchiveError> {
        // The withheld payloads of the hash-linked records that no leaf has decided yet.
        let (mut ancestors, mut previous_record) = (Vec::<(ChainRange, SequenceSet)>::new(), None);
        let (mut next_sequence, mut fork_start) = (Some(sequences.first), None);
        while let Some(first) = next_sequence {
            self.node.record_progress();
            let mut page =
                self.node.store.read_branch(&stream, branch, SequenceRange { first, ..sequences }, PAGE_BYTES).await?;
            next_sequence = page.next_sequence;
            page.records.retain(|record| !record.is_tombstone() && expiry.may_withhold(record.get_summary()));
            let (leaves, expiry) = (self.list_earlier_leaves(&page.records, expiry).await, expiry.clone());
            let inspect =
                move || Vec::from_iter(page.records.into_iter().map(|record| InspectedRecord::new(record, &expiry)));
            let records = self.node.platform.run_blocking(WorkClass::Background, inspect).await;
            let mut has_match = records.is_empty();
            for inspected in records {
                if let Some(previous) = previous_record.replace(inspected.record.clone())
                    && !self.node.store.is_ancestor(&previous, &inspected.record).await?
                {
                    decision.has_undecided_payload |= ancestors.drain(..).any(|(_, withheld)| !withheld.is_empty());
                    fork_start = None;
                }
                ancestors.push((inspected.record.get_summary().range, inspected.withheld.clone()));
                let matching = leaves.iter().filter(|leaf| inspected.compare_leaf(leaf) == Some(true));
                if let Some(leaf) = matching.max_by_key(|leaf| leaf.sequences.last) {
                    let copy = ProvenCopy { branch, last_sequence: leaf.sequences.last, received_at: leaf.received_at };
                    let proven = SequenceRange::new(0, copy.last_sequence);
                    for (range, withheld) in ancestors.iter_mut().filter(|(_, withheld)| withheld.overlaps(proven)) {
                        decision.copies.insert(*range, copy);
                        withheld.remove(proven);
                    }
                    ancestors.retain(|(_, withheld)| !withheld.is_empty());
                    has_match = true;
                }
                fork_start = fork_start.or(inspected.find_fork(&leaves));
            }
            if fork_start.is_some() || !has_match {
                break;
            }
        }
        let forked = SequenceRange::new(fork_start.unwrap_or(u64::MAX), u64::MAX);
        let withheld =
            SequenceSet::from_iter(ancestors.iter().flat_map(|(_, sequences)| sequences.get_ranges()).copied());
        decision.has_undecided_payload |= withheld.get_ranges().first().is_some_and(|range| range.first < forked.first);
        Ok(fork_start.filter(|_| withheld.overlaps(forked) || next_sequence.is_some()))
    }

    /// Returns the leaves at the sequences of `records` that had expired when the first of `records` arrived.
    async fn list_earlier_leaves(&self, records: &[StoredRecord], expiry: &ChainExpiry) -> Vec<LogLeaf> {
        let Some(first) = records.first().map(StoredRecord::get_summary) else { return Vec::new() };
        let last = records.iter().map(|record| record.get_summary().range.sequences.last).max().unwrap_or(0);
        let range = SequenceRange::new(first.range.sequences.first, last);
        let cutoffs = expiry
            .get_ranges()
            .iter()
            .filter(|other_range| other_range.sequences.overlaps(range))
            .map(|range| range.received_before);
        let cutoff = cutoffs.filter(|cutoff| *cutoff <= first.received_at).max().unwrap_or(Timestamp::MIN);
        let mut leaves = self.node.cluster.list_leaves(first.stream, range, cutoff).await.unwrap_or_else(|error| {
            tracing::warn!(error, %range, "cannot read a leaf, so a possible copy of expired entries stays withheld");
            Vec::new()
        });
        leaves.retain(|leaf| leaf.received_at < cutoff);
        leaves
    }
}
