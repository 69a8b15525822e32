//! Selects and reads what a pass writes: old hot records, and the extents that retention replaces.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_expiry::{ExpirySet, TypeSelection};
use cbb_format::limits::MAX_LEAF_SPAN_NS;
use cbb_format::{
    ChainRange, SequenceRange, SequenceSet, StoredRecord, StreamKey, Summary, SummaryFlags, Timestamp,
    widen_to_salt_runs,
};
use cbb_storage::cold::Extent;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::archive::Context;
use crate::catalog::{ExtentId, get_extent_id};
use crate::garbage::ObjectUsage;
use crate::receipts::get_receipt;
use crate::retention::{StreamPlan, create_tombstone};
use crate::unit_reader::UnitCursor;
use crate::withheld::ProvenCopy;
use crate::{ArchiveError, ExpiryCounts, RetentionPlan, ShardView};

/// A leaf is one segment, or up to 2.5 s of them. This covers 100,000 entries a second.
const MAX_LEAF_ENTRIES: u64 = 1 << 18;
/// The branches of a fork overlap each other without end, but each of their records is a leaf.
const MAX_OVERLAPPING_RECORDS: usize = 8;
/// An extent ages from its latest receipt, so its first records expire up to this much too late.
const MAX_EXTENT_SPAN_NS: i64 = 86_400 * 1_000_000_000;

/// What a pass does.
#[derive(Debug, Clone, Default)]
pub(crate) struct Pass {
    /// Hot records that were received before this time are moved.
    pub received_before: Timestamp,
    pub retention: Option<Arc<RetentionPlan>>,
    /// What retention deletes, once the decision of `retention` has been added for the shard.
    pub expiry: ExpirySet,
    /// The records of each stream that the log proves to be copies of expired entries.
    pub copies: BTreeMap<StreamKey, BTreeMap<ChainRange, ProvenCopy>>,
    /// Only counts what retention would delete.
    pub is_dry_run: bool,
    /// In place of all that, copies these entries of one extent.
    pub copied: Option<(Extent, SequenceSet)>,
}

impl Pass {
    /// Returns the receipt before which the hot records of `stream` are moved.
    fn get_hot_cutoff(&self, stream: &StreamKey) -> Timestamp {
        let cutoffs = self.expiry.get_chain(&stream.chain).get_ranges().iter().map(|it| it.received_before);
        cutoffs.fold(self.received_before, Timestamp::max)
    }
}

/// The extents that a pass copies, because only a whole object can be deleted.
#[derive(Default)]
pub(crate) struct Rewrites {
    /// The objects in which an extent is due, has been replaced or has left this node.
    objects: BTreeSet<u64>,
    /// [`ObjectUsage::remainders`].
    remainders: BTreeMap<StreamKey, SequenceSet>,
    /// The lowest generation that the pass may write.
    min_generation: u32,
}

/// A range of one branch that is written with one generation.
pub(crate) struct Unit {
    pub stream: StreamKey,
    pub branch: u32,
    pub sequences: SequenceRange,
    pub generation: u32,
    pub replaced: Vec<ExtentId>,
    pub plan: Option<Arc<StreamPlan>>,
    /// The latest time from which one of the replaced extents ages, or `Timestamp::MAX` if that is unknown.
    pub receipt: Timestamp,
    /// Entries whose headers the proofs of retained and held entries need.
    pub proof_sequences: SequenceSet,
    /// The summary of the replaced extent, if all of it has expired, so that it need not be read.
    pub deleted: Option<Summary>,
}

impl Unit {
    /// Returns a unit that replaces no extent.
    fn new(stream: StreamKey, branch: u32, sequences: SequenceRange, generation: u32) -> Self {
        let (replaced, proof_sequences) = Default::default();
        Self {
            stream,
            branch,
            sequences,
            generation,
            replaced,
            plan: None,
            receipt: Timestamp::MAX,
            proof_sequences,
            deleted: None,
        }
    }
}

/// Records of one unit.
pub(crate) struct Page {
    pub unit: Arc<Unit>,
    pub records: Vec<StoredRecord>,
    /// [`Unit::proof_sequences`], and the entries that the proofs of its unexpired records need.
    pub proof_sequences: SequenceSet,
    pub counts: ExpiryCounts,
    pub is_last: bool,
}

fn widen_by_leaf(sequences: SequenceRange) -> SequenceRange {
    SequenceRange::new(sequences.first.saturating_sub(MAX_LEAF_ENTRIES), sequences.last + MAX_LEAF_ENTRIES)
}

impl Context {
    pub fn list_shard_streams(&self, shard: &ShardView) -> Vec<StreamKey> {
        shard.robots.iter().flat_map(|robot| self.store.list_streams(*robot)).map(|status| status.key).collect()
    }

    pub fn is_forked(&self, stream: StreamKey) -> bool {
        self.store.list_streams(stream.robot).iter().any(|status| status.key == stream && status.is_forked)
    }

    /// Returns the retention of `pass` for `stream`, unless nothing of it can expire.
    async fn create_stream_plan(
        &self,
        pass: &Pass,
        stream: StreamKey,
    ) -> Result<Option<Arc<StreamPlan>>, ArchiveError> {
        self.record_progress();
        let Some(plan) = pass.retention.as_ref().filter(|plan| !plan.exempt_robots.contains(&stream.robot)) else {
            return Ok(None);
        };
        let Some(status) = self.store.list_streams(stream.robot).into_iter().find(|it| it.key == stream) else {
            return Ok(None);
        };
        let (extents, expiry) = (self.store.list_extents(&stream).await?, pass.expiry.get_chain(&stream.chain));
        let cutoffs = expiry.get_ranges().iter().filter(|it| it.types.is_all()).map(|it| it.received_before);
        let (cutoff, mut held) =
            (cutoffs.max().unwrap_or(Timestamp::MIN), self.find_held_entries(plan, &status).await?);
        self.hold_unexpired_source_list(&stream, cutoff, &mut held).await?;
        if let Some(sequences) = plan.kept_headers.get(&stream.chain) {
            sequences.get_ranges().iter().for_each(|range| held.headers.insert(*range));
        }
        let mut copies = pass.copies.get(&stream).cloned().unwrap_or_default();
        copies.retain(|range, _| !held.payloads.overlaps(range.sequences) && !held.headers.overlaps(range.sequences));
        let mut stream_plan = StreamPlan {
            expiry: expiry.clone(),
            deletion_cutoff: cutoff,
            held,
            expired: SequenceSet::default(),
            boundaries: SequenceSet::default(),
            expiring_runs: SequenceSet::default(),
            copies,
            can_date: self.cluster.get_confirmed_time().is_some(),
        };
        let expiring = extents.iter().map(|(_, it)| &it.summary).filter(|summary| stream_plan.is_expiring(summary));
        let expiring = expiring.map(|summary| &summary.range.sequences);
        let hot_ranges = self.store.list_hot_ranges(&stream, pass.get_hot_cutoff(&stream)).await?;
        stream_plan.expiring_runs = widen_to_salt_runs(expiring.chain(hot_ranges.iter().map(|(_, range)| range)));
        let mut branches = BTreeMap::<u32, SequenceSet>::new();
        let cold = extents.iter().filter(|(_, it)| get_receipt(&it.summary, it.policy_tag) < cutoff);
        let cold = Vec::from_iter(cold.map(|(branch, extent)| (*branch, extent.summary.range.sequences)));
        for (branch, sequences) in cold.into_iter().chain(self.store.list_hot_ranges(&stream, cutoff).await?) {
            branches.entry(branch).or_default().insert(sequences);
        }
        let deleted = expiry.list_expired_sequences(&TypeSelection::all(), Timestamp::MIN);
        for mut sequences in branches.into_values() {
            // A hold keeps its own brackets. Any other range that the set lacks ends a run.
            let unexpired = sequences.subtract(&deleted);
            let unheld = unexpired.get_ranges().iter().filter(|range| !stream_plan.held.payloads.overlaps(**range));
            unheld.for_each(|range| sequences.remove(*range));
            for &range in sequences.get_ranges() {
                stream_plan.expired.insert(range);
                stream_plan.boundaries.insert(SequenceRange::new(range.last, range.last));
            }
        }
        Ok(Some(Arc::new(stream_plan)))
    }

    pub async fn plan_rewrites(&self, shard: &ShardView, pass: &Pass) -> Result<Rewrites, ArchiveError> {
        let min_generation = self.get_position().skipped_generation + 1;
        if pass.retention.is_none() || !self.writes_shard(shard) {
            return Ok(Rewrites { min_generation, ..Rewrites::default() });
        }
        let ObjectUsage { replaced: mut objects, departed, remainders, .. } =
            self.read_object_usage(&shard.relatives).await?;
        // No other node can expire this node's copy of those robots.
        objects.extend(departed);
        for stream in self.list_shard_streams(shard) {
            let Some(plan) = self.create_stream_plan(pass, stream).await? else { continue };
            let extents = self.store.list_extents(&stream).await?;
            let due = extents.iter().filter(|(branch, it)| {
                plan.is_due(&it.summary, it.policy_tag) || plan.has_copy(*branch, it.summary.range.sequences)
            });
            objects.extend(due.map(|(_, extent)| get_extent_id(extent).0));
        }
        Ok(Rewrites { objects, remainders, min_generation })
    }

    /// Returns a unit for each group of overlapping extents of which one is in `rewrites`.
    async fn list_cold_units(
        &self,
        stream: StreamKey,
        plan: Option<&Arc<StreamPlan>>,
        rewrites: &Rewrites,
    ) -> Result<Vec<Unit>, ArchiveError> {
        let mut extents = self.store.list_extents(&stream).await?;
        extents.sort_by_key(|(branch, extent)| (*branch, extent.summary.range.sequences));
        let mut units: Vec<(Unit, bool)> = Vec::new();
        for (branch, extent) in extents {
            let (id, Extent { summary, generation, policy_tag, .. }) = (get_extent_id(&extent), extent);
            let sequences = summary.range.sequences;
            let overlaps = |set: &SequenceSet| !SequenceSet::from_iter([sequences]).intersect(set).is_empty();
            let is_due = rewrites.objects.contains(&id.0) || rewrites.remainders.get(&stream).is_some_and(overlaps);
            let receipt = plan.map_or(Timestamp::MAX, |_| get_receipt(&summary, policy_tag));
            match units.last_mut() {
                Some((unit, is_any_due)) if unit.branch == branch && sequences.first <= unit.sequences.last => {
                    unit.sequences.last = unit.sequences.last.max(sequences.last);
                    unit.generation = unit.generation.max(generation + 1);
                    unit.receipt = unit.receipt.max(receipt);
                    unit.replaced.push(id);
                    unit.deleted = None;
                    *is_any_due |= is_due;
                }
                _ => {
                    let unit = Unit {
                        stream,
                        branch,
                        sequences,
                        generation: rewrites.min_generation.max(generation + 1),
                        replaced: vec![id],
                        plan: plan.cloned(),
                        receipt,
                        proof_sequences: SequenceSet::default(),
                        deleted: plan
                            .is_some_and(|plan| plan.can_delete(&summary, summary.received_at))
                            .then_some(summary),
                    };
                    units.push((unit, is_due));
                }
            }
        }
        Ok(units.into_iter().filter_map(|(unit, is_due)| is_due.then_some(unit)).collect())
    }

    /// Returns the hot ranges of a fork for which every rule has expired, and whose sequences the archive has on other branches.
    /// The primary's extents do not replace them, and its tombstones have no hashes that could show them to be copies.
    async fn list_leftover_units(
        &self,
        stream: StreamKey,
        pass: &Pass,
        rewrites: &Rewrites,
    ) -> Result<Vec<Unit>, ArchiveError> {
        let plan = if self.is_forked(stream) { self.create_stream_plan(pass, stream).await? } else { None };
        let Some(cutoff) = plan.map(|plan| plan.deletion_cutoff) else { return Ok(Vec::new()) };
        let mut ranges = self.store.list_hot_ranges(&stream, cutoff).await?;
        ranges.retain(|(_, sequences)| self.store.get_archived_sequences(&stream).covers(*sequences));
        let mut units =
            if ranges.is_empty() { Vec::new() } else { self.list_due_units(stream, pass, cutoff, rewrites).await? };
        units.retain(|unit| ranges.contains(&(unit.branch, unit.sequences)));
        Ok(units)
    }

    async fn list_units(
        &self,
        shard: &ShardView,
        stream: StreamKey,
        pass: &Pass,
        rewrites: &Rewrites,
    ) -> Result<Vec<Unit>, ArchiveError> {
        match &pass.copied {
            Some((extent, _)) if extent.summary.stream != stream => Ok(Vec::new()),
            Some((extent, sequences)) => {
                let extents = self.store.list_extents(&stream).await?;
                let indexed = extents.iter().find(|(_, it)| get_extent_id(it) == get_extent_id(extent));
                let create_unit =
                    |range: &SequenceRange| Some(Unit::new(stream, indexed?.0, *range, extent.generation + 1));
                Ok(sequences.get_ranges().iter().filter_map(create_unit).collect())
            }
            None if self.writes_shard(shard) => {
                self.list_due_units(stream, pass, pass.get_hot_cutoff(&stream), rewrites).await
            }
            None => self.list_leftover_units(stream, pass, rewrites).await,
        }
    }

    async fn list_due_units(
        &self,
        stream: StreamKey,
        pass: &Pass,
        hot_cutoff: Timestamp,
        rewrites: &Rewrites,
    ) -> Result<Vec<Unit>, ArchiveError> {
        let (mut units, plan) = (Vec::new(), self.create_stream_plan(pass, stream).await?);
        if !rewrites.objects.is_empty() {
            units = self.list_cold_units(stream, plan.as_ref(), rewrites).await?;
        }
        let mut hot_ranges = self.store.list_hot_ranges(&stream, hot_cutoff).await?;
        if let Some(plan) = plan.as_ref().filter(|plan| !plan.copies.is_empty()) {
            for (branch, sequences) in self.store.list_hot_ranges(&stream, Timestamp::MAX).await? {
                if plan.has_copy(branch, sequences) {
                    hot_ranges.retain(|(other, older)| *other != branch || older.intersect(&sequences).is_none());
                    hot_ranges.push((branch, sequences));
                }
            }
        }
        for (branch, sequences) in hot_ranges {
            for part in self.split_hot_range(stream, sequences).await? {
                units.push(Unit { plan: plan.clone(), ..Unit::new(stream, branch, part, rewrites.min_generation) });
            }
        }
        if let Some(plan) = plan.filter(|plan| !plan.expired.is_empty()) {
            for unit in &mut units {
                unit.proof_sequences = self.list_proof_sequences(unit, &plan).await?;
                unit.deleted.take_if(|_| !unit.proof_sequences.is_empty());
            }
        }
        Ok(units)
    }

    /// Splits the hot `sequences` of `stream` before each block that arrived over [`MAX_EXTENT_SPAN_NS`] after the first dated
    /// block of its part. The branches of a fork have different block boundaries, so a forked stream is not split.
    async fn split_hot_range(
        &self,
        stream: StreamKey,
        sequences: SequenceRange,
    ) -> Result<Vec<SequenceRange>, ArchiveError> {
        if self.is_forked(stream) {
            return Ok(vec![sequences]);
        }
        let (mut parts, mut part, mut rest, mut deadline) = (Vec::new(), sequences, sequences, Timestamp::MIN);
        while let Some(block) =
            self.store.find_first_block(&stream, rest, move |block| block.received_at > deadline).await?
        {
            let SequenceRange { first, last } = block.range.sequences;
            if block.received_at != Timestamp::MAX {
                if deadline != Timestamp::MIN && first > part.first {
                    parts.push(SequenceRange::new(part.first, first - 1));
                    part.first = first;
                }
                deadline = block.received_at.saturating_add(MAX_EXTENT_SPAN_NS);
            }
            if last >= rest.last {
                break;
            }
            rest.first = last + 1;
        }
        parts.push(part);
        Ok(parts)
    }

    /// Returns the entries of `unit` that share a leaf of the transparency log with an entry that
    /// stays. A proof of that entry runs through their headers to the end of the leaf.
    async fn list_proof_sequences(&self, unit: &Unit, plan: &StreamPlan) -> Result<SequenceSet, ArchiveError> {
        let Unit { stream, sequences, .. } = *unit;
        let nearby = widen_by_leaf(sequences);
        let held = [&plan.held.payloads, &plan.held.headers].into_iter().flat_map(SequenceSet::get_ranges);
        let held_ends = held.map(|range| range.last);
        // An entry that arrived after its successors expires after them.
        let held_ends = held_ends.chain(plan.expired.get_ranges().iter().filter_map(|run| run.first.checked_sub(1)));
        let held_ends: Vec<u64> = held_ends.filter(|sequence| nearby.contains(*sequence)).collect();
        let has_kept_entry = move |summary: &Summary| {
            summary.flags.intersects(SummaryFlags::RETAINED)
                || held_ends.iter().any(|end| summary.range.sequences.contains(*end))
        };
        let mut needed = SequenceSet::default();
        for block in self.store.find_blocks(&stream, nearby, has_kept_entry.clone()).await? {
            let mut records = self.store.read_summaries(&stream, block.range.sequences).await?;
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
            let mut records = self.store.read_summaries(&stream, SequenceRange::new(end, end)).await?;
            records.retain(|it| it.range.sequences.last > end && !it.flags.intersects(SummaryFlags::EXPIRED));
            let Some(longest) = records.into_iter().max_by_key(|it| it.range.sequences.last) else { break };
            record = longest;
        }
        Ok(())
    }

    /// Returns the entries of the leaves that a proof of `record` needs.
    async fn find_needed_leaves(&self, record: &Summary) -> Result<SequenceSet, String> {
        if let Some(sequences) = self.cluster.find_first_leaves(record).await? {
            return Ok(sequences);
        }
        let leaves = self.cluster.list_leaves(record.stream, record.range.sequences, record.received_at).await?;
        Ok(leaves.iter().map(|leaf| leaf.sequences).collect())
    }

    /// Returns the blocks that can share a leaf with `record`, by their clocks.
    async fn find_possible_leaves(&self, record: &Summary) -> Result<SequenceSet, ArchiveError> {
        let start = (record.first.boot, record.first.monotonic_time.saturating_sub(MAX_LEAF_SPAN_NS));
        let end = (record.last.boot, record.last.monotonic_time.saturating_add(MAX_LEAF_SPAN_NS));
        let is_near = move |it: &Summary| {
            (it.first.boot, it.first.monotonic_time) <= end && start <= (it.last.boot, it.last.monotonic_time)
        };
        let blocks = self.store.find_blocks(&record.stream, widen_by_leaf(record.range.sequences), is_near).await?;
        Ok(blocks.iter().chain([record]).map(|block| block.range.sequences).collect())
    }

    /// Returns the tombstone of a whole extent, with the first and the last anchor from its index.
    pub async fn delete_extent(&self, unit: Arc<Unit>, mut summary: Summary) -> Result<Page, ArchiveError> {
        let first = self.store.find_first_anchor_block(&unit.stream, unit.sequences, Timestamp::MIN).await?;
        let last = self.store.find_last_anchor_block(&unit.stream, unit.sequences).await?;
        summary.anchors = first.into_iter().chain(last).flat_map(|block| block.anchors).collect();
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
        stream::iter(self.list_shard_streams(shard))
            .then(move |stream| self.list_units(shard, stream, pass, rewrites))
            .map_ok(move |units| stream::iter(units).flat_map(read_unit))
            .try_flatten()
    }
}
