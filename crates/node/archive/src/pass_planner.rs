//! Selects what a pass writes: old hot records, and the extents that retention replaces.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_expiry::TypeSelection;
use cbb_format::{SequenceRange, SequenceSet, StreamClass, StreamKey, Timestamp, widen_to_salt_runs};
use cbb_storage::cold::Extent;

use crate::catalog::Catalog;
use crate::garbage::{GarbageCollector, ObjectUsage};
use crate::holds::HoldFinder;
use crate::local_node::LocalNode;
use crate::objects::get_extent_id;
use crate::pass::{Pass, Rewrites, Unit};
use crate::proof_sequences::ProofFinder;
use crate::receipts::get_receipt;
use crate::retention::{HeldEntries, StreamPlan};
use crate::{ArchiveError, ShardView};

/// The headers of an extent expire with its latest receipt, so its first ones stay up to this much too long.
const MAX_EXTENT_SPAN_NS: i64 = 86_400 * 1_000_000_000;
const METADATA_PAGE_BYTES: usize = 1 << 20;

/// Divides the streams of a shard into the units that a pass rewrites.
pub(crate) struct PassPlanner {
    node: Arc<LocalNode>,
    catalog: Arc<Catalog>,
    garbage_collector: Arc<GarbageCollector>,
    hold_finder: Arc<HoldFinder>,
    proof_finder: Arc<ProofFinder>,
}

impl PassPlanner {
    pub fn new(
        node: &Arc<LocalNode>,
        catalog: &Arc<Catalog>,
        garbage_collector: &Arc<GarbageCollector>,
        hold_finder: &Arc<HoldFinder>,
        proof_finder: &Arc<ProofFinder>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            catalog: catalog.clone(),
            garbage_collector: garbage_collector.clone(),
            hold_finder: hold_finder.clone(),
            proof_finder: proof_finder.clone(),
        })
    }

    /// Returns the receipt before which `pass` moves the hot records of `stream`.
    async fn find_hot_cutoff(&self, pass: &Pass, stream: &StreamKey) -> Result<Timestamp, ArchiveError> {
        let expiry = pass.expiry.get_chain(&stream.chain);
        let is_purged = |id| pass.retention.as_ref().is_some_and(|plan| plan.purged_erasures.contains(&id));
        if expiry.get_erased_ranges().iter().any(|ranges| is_purged(ranges.erasure_id)) {
            return Ok(Timestamp::MAX);
        }
        if !expiry.get_erased_ranges().is_empty() {
            let is_erased =
                |sequences| expiry.get_erased_ranges().iter().any(|range| range.sequences.overlaps(sequences));
            if self
                .node
                .store
                .list_hot_ranges(stream, Timestamp::MAX)
                .await?
                .into_iter()
                .any(|(_, range)| is_erased(range))
            {
                return Ok(Timestamp::MAX);
            }
        }
        Ok(expiry.get_ranges().iter().map(|range| range.received_before).fold(pass.received_before, Timestamp::max))
    }

    /// Returns the retention of `pass` for `stream`, unless nothing of it can expire.
    async fn create_stream_plan(
        &self,
        pass: &Pass,
        stream: StreamKey,
    ) -> Result<Option<Arc<StreamPlan>>, ArchiveError> {
        self.node.record_progress();
        let Some(plan) = pass.retention.as_ref().filter(|plan| !plan.exempt_robots.contains(&stream.robot)) else {
            return Ok(None);
        };
        let Some(status) = self
            .node
            .store
            .list_stored_streams(stream.robot)
            .into_iter()
            .find(|stored_stream| stored_stream.key == stream)
        else {
            return Ok(None);
        };
        let (extents, expiry) = (self.node.store.list_extents(&stream).await?, pass.expiry.get_chain(&stream.chain));
        let cutoffs =
            expiry.get_ranges().iter().filter(|range| range.types.is_all()).map(|range| range.received_before);
        let (cutoff, mut held) = (cutoffs.max().unwrap_or(Timestamp::MIN), HeldEntries::default());
        let deleted = expiry.list_expired_sequences(&TypeSelection::all(), Timestamp::MIN);
        // The expiry set lacks the held entries, and no proof reads the headers of a payload segment.
        if stream.class != StreamClass::Payloads {
            held = self.hold_finder.find_held_entries(plan, &status).await?;
            self.hold_finder.hold_unexpired_source_list(&stream, cutoff, &mut held).await?;
            self.hold_finder.hold_following_source_lists(&stream, &deleted, &mut held).await?;
            if plan.suspended_robots.contains(&stream.robot)
                && stream.class == StreamClass::Sealed
                && !deleted.is_empty()
            {
                self.hold_finder.hold_last_boot_start(&stream, &mut held).await?;
            }
            if let Some(sequences) = plan.kept_headers.get(&stream.chain) {
                sequences.get_ranges().iter().for_each(|range| held.headers.insert(*range));
            }
        }
        let mut copies = pass.copies.get(&stream).cloned().unwrap_or_default();
        copies.retain(|range, _| !held.payloads.overlaps(range.sequences) && !held.headers.overlaps(range.sequences));
        // Without an archive, each replica has blocks and extents of its own, and all must keep the same headers.
        let deletes_by_record =
            !self.node.is_shared && stream.class == StreamClass::Sealed && !self.node.is_forked(stream);
        let mut stream_plan = StreamPlan {
            expiry: expiry.clone(),
            deletion_cutoff: cutoff,
            held,
            deletes_by_record,
            expired: SequenceSet::default(),
            boundaries: SequenceSet::default(),
            expiring_runs: SequenceSet::default(),
            copies,
            can_date: self.node.cluster.get_confirmed_time().is_some(),
        };
        let expiring =
            extents.iter().map(|(_, extent)| &extent.summary).filter(|summary| stream_plan.is_expiring(summary));
        let expiring = expiring.map(|summary| &summary.range.sequences);
        let hot_ranges = self.node.store.list_hot_ranges(&stream, self.find_hot_cutoff(pass, &stream).await?).await?;
        stream_plan.expiring_runs = widen_to_salt_runs(expiring.chain(hot_ranges.iter().map(|(_, range)| range)));
        let mut branches = BTreeMap::<u32, SequenceSet>::new();
        let cold = extents
            .iter()
            .filter(|(_, extent)| deletes_by_record || get_receipt(&extent.summary, extent.policy_tag) < cutoff);
        let cold = Vec::from_iter(cold.map(|(branch, extent)| (*branch, extent.summary.range.sequences)));
        let hot_cutoff = if deletes_by_record { Timestamp::MAX } else { cutoff };
        for (branch, sequences) in cold.into_iter().chain(self.node.store.list_hot_ranges(&stream, hot_cutoff).await?) {
            branches.entry(branch).or_default().insert(sequences);
        }
        for mut sequences in branches.into_values() {
            // A hold keeps its own brackets. Any other range that the set lacks ends a run.
            let unexpired = sequences.subtract(&deleted);
            let is_held = |range: SequenceRange| !deletes_by_record && stream_plan.held.payloads.overlaps(range);
            let unheld = unexpired.get_ranges().iter().filter(|range| !is_held(**range));
            unheld.for_each(|range| sequences.remove(*range));
            for &range in sequences.get_ranges() {
                stream_plan.expired.insert(range);
                if stream.class != StreamClass::Payloads {
                    stream_plan.boundaries.insert(SequenceRange::new(range.last, range.last));
                }
            }
        }
        Ok(Some(Arc::new(stream_plan)))
    }

    pub async fn plan_rewrites(&self, shard: &ShardView, pass: &Pass) -> Result<Rewrites, ArchiveError> {
        let min_generation = self.catalog.get_position().skipped_generation + 1;
        if pass.retention.is_none() || !self.node.writes_shard(shard) {
            return Ok(Rewrites { min_generation, ..Rewrites::default() });
        }
        let ObjectUsage { replaced: mut objects, departed, remainders, .. } =
            self.garbage_collector.read_object_usage(&shard.relatives).await?;
        // No other node can expire this node's copy of those robots.
        objects.extend(departed);
        for stream in self.node.list_shard_streams(shard) {
            let Some(plan) = self.create_stream_plan(pass, stream).await? else { continue };
            let extents = self.node.store.list_extents(&stream).await?;
            let due = extents.iter().filter(|(branch, extent)| {
                plan.is_due(&extent.summary, extent.policy_tag)
                    || plan.has_copy(*branch, extent.summary.range.sequences)
            });
            objects.extend(due.map(|(_, extent)| get_extent_id(extent).0));
        }
        objects.retain(|id| pass.selected_objects.as_ref().is_none_or(|selected| selected.contains(id)));
        Ok(Rewrites { objects, remainders, min_generation })
    }

    /// Returns a unit for each group of overlapping extents of which one is in `rewrites`.
    async fn list_cold_units(
        &self,
        stream: StreamKey,
        plan: Option<&Arc<StreamPlan>>,
        rewrites: &Rewrites,
    ) -> Result<Vec<Unit>, ArchiveError> {
        let mut extents = self.node.store.list_extents(&stream).await?;
        extents.sort_by_key(|(branch, extent)| (*branch, extent.summary.range.sequences));
        let (mut units, mut long_extents) = (Vec::<(Unit, bool)>::new(), BTreeSet::new());
        for (branch, extent) in extents {
            let (id, Extent { summary, generation, policy_tag, .. }) = (get_extent_id(&extent), extent);
            let sequences = summary.range.sequences;
            let overlaps = |set: &SequenceSet| !SequenceSet::from_iter([sequences]).intersect(set).is_empty();
            let is_due = rewrites.objects.contains(&id.0) || rewrites.remainders.get(&stream).is_some_and(overlaps);
            let receipt = plan.map_or(Timestamp::MAX, |_| get_receipt(&summary, policy_tag));
            // No record was received before its `hlc`.
            let span_ns = summary.received_at.saturating_sub_unsigned(summary.first.hlc);
            if receipt == summary.received_at && receipt != Timestamp::MAX && span_ns > 2 * MAX_EXTENT_SPAN_NS {
                long_extents.extend((!self.node.is_forked(stream)).then(|| vec![id]));
            }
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
        let mut parts = Vec::new();
        for unit in units.into_iter().filter_map(|(unit, is_due)| is_due.then_some(unit)) {
            match long_extents.contains(&unit.replaced) && unit.deleted.is_none() {
                true => parts.extend(self.split_cold_unit(unit).await?),
                false => parts.push(unit),
            }
        }
        Ok(parts)
    }

    /// Splits `unit` before each record that arrived over [`MAX_EXTENT_SPAN_NS`] after the first record of its part.
    /// Release 0.1.0 wrote a stream's whole hot history as one extent.
    async fn split_cold_unit(&self, mut unit: Unit) -> Result<Vec<Unit>, ArchiveError> {
        let (mut parts, mut deadline, mut next_sequence) = (Vec::new(), None, Some(unit.sequences.first));
        let mut end = unit.sequences.first;
        while let Some(first) = next_sequence {
            self.node.record_progress();
            let sequences = SequenceRange { first, ..unit.sequences };
            let page = self.node.store.read_metadata(&unit.stream, sequences, METADATA_PAGE_BYTES).await?;
            next_sequence = page.next_sequence;
            for summary in page.records.iter().map(|record| &record.summary) {
                let SequenceRange { first, last } = summary.range.sequences;
                // No record may lie in two parts.
                if first == end
                    && deadline.is_none_or(|deadline| summary.received_at > deadline)
                    && deadline.replace(summary.received_at.saturating_add(MAX_EXTENT_SPAN_NS)).is_some()
                {
                    let sequences = SequenceRange::new(unit.sequences.first, first - 1);
                    let part = Unit::new(unit.stream, unit.branch, sequences, unit.generation);
                    parts.push(Unit { plan: unit.plan.clone(), receipt: unit.receipt, ..part });
                    unit.sequences.first = first;
                }
                end = end.max(last + 1);
            }
        }
        // The extent is declared as replaced with its last part.
        parts.push(unit);
        Ok(parts)
    }

    /// Returns the hot ranges of a fork for which every rule has expired, and whose sequences the archive has on other branches.
    /// The primary's extents do not replace them, and its tombstones have no hashes that could show them to be copies.
    async fn list_leftover_units(
        &self,
        stream: StreamKey,
        pass: &Pass,
        rewrites: &Rewrites,
    ) -> Result<Vec<Unit>, ArchiveError> {
        let plan = if self.node.is_forked(stream) { self.create_stream_plan(pass, stream).await? } else { None };
        let Some(cutoff) = plan.map(|plan| plan.deletion_cutoff) else { return Ok(Vec::new()) };
        let mut ranges = self.node.store.list_hot_ranges(&stream, cutoff).await?;
        ranges.retain(|(_, sequences)| self.node.store.get_archived_sequences(&stream).covers(*sequences));
        let mut units =
            if ranges.is_empty() { Vec::new() } else { self.list_due_units(stream, pass, cutoff, rewrites).await? };
        units.retain(|unit| {
            let contains = |range: &SequenceRange| range.intersect(&unit.sequences) == Some(unit.sequences);
            unit.replaced.is_empty() && ranges.iter().any(|(branch, range)| *branch == unit.branch && contains(range))
        });
        Ok(units)
    }

    pub async fn list_units(
        &self,
        shard: &ShardView,
        stream: StreamKey,
        pass: &Pass,
        rewrites: &Rewrites,
    ) -> Result<Vec<Unit>, ArchiveError> {
        if let Some(copies) = &pass.payload_copies {
            return match copies.stream == stream && self.node.writes_shard(shard) {
                true => self.list_overlapping_units(stream, copies.list_sequences(), rewrites.min_generation).await,
                false => Ok(Vec::new()),
            };
        }
        match &pass.copied {
            Some((extent, _)) if extent.summary.stream != stream => Ok(Vec::new()),
            Some((extent, sequences)) => {
                let extents = self.node.store.list_extents(&stream).await?;
                let indexed = extents.iter().find(|(_, other)| get_extent_id(other) == get_extent_id(extent));
                let create_unit =
                    |range: &SequenceRange| Some(Unit::new(stream, indexed?.0, *range, extent.generation + 1));
                Ok(sequences.get_ranges().iter().filter_map(create_unit).collect())
            }
            None if self.node.writes_shard(shard) => {
                self.list_due_units(stream, pass, self.find_hot_cutoff(pass, &stream).await?, rewrites).await
            }
            None => self.list_leftover_units(stream, pass, rewrites).await,
        }
    }

    /// Returns the units of the extents and hot ranges that overlap `sequences`.
    async fn list_overlapping_units(
        &self,
        stream: StreamKey,
        sequences: SequenceSet,
        min_generation: u32,
    ) -> Result<Vec<Unit>, ArchiveError> {
        let rewrites =
            Rewrites { remainders: [(stream, sequences.clone())].into(), min_generation, ..Default::default() };
        let mut units = self.list_cold_units(stream, None, &rewrites).await?;
        for (branch, range) in self.node.store.list_hot_ranges(&stream, Timestamp::MAX).await? {
            let parts = self.split_hot_range(stream, branch, range).await?.into_iter();
            let parts = parts.filter(|part| sequences.overlaps(*part));
            units.extend(parts.map(|part| Unit::new(stream, branch, part, min_generation)));
        }
        Ok(units)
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
        let mut hot_ranges = self.node.store.list_hot_ranges(&stream, hot_cutoff).await?;
        if let Some(plan) = plan.as_ref().filter(|plan| !plan.copies.is_empty()) {
            for (branch, sequences) in self.node.store.list_hot_ranges(&stream, Timestamp::MAX).await? {
                if plan.has_copy(branch, sequences) {
                    hot_ranges.retain(|(other, older)| *other != branch || older.intersect(&sequences).is_none());
                    hot_ranges.push((branch, sequences));
                }
            }
        }
        if let Some(plan) = &plan {
            hot_ranges.extend(self.list_overtaking_ranges(stream, plan, &hot_ranges).await?);
        }
        if let Some(plan) = plan.as_ref().filter(|plan| !plan.expired.is_empty() && plan.deletes_by_record) {
            self.add_partly_expired_blocks(stream, plan, &mut hot_ranges).await?;
        }
        if plan.as_ref().is_some_and(|plan| plan.can_date) {
            hot_ranges.extend(self.list_undated_ranges(stream, &hot_ranges).await?);
        }
        hot_ranges.retain(|_| pass.selected_objects.is_none());
        for (branch, sequences) in hot_ranges {
            for part in self.split_hot_range(stream, branch, sequences).await? {
                units.push(Unit { plan: plan.clone(), ..Unit::new(stream, branch, part, rewrites.min_generation) });
            }
        }
        if let Some(plan) = plan.filter(|plan| !plan.expired.is_empty()) {
            for unit in &mut units {
                unit.proof_sequences = self.proof_finder.list_proof_sequences(unit, &plan).await?;
                unit.deleted.take_if(|_| !unit.proof_sequences.is_empty());
            }
        }
        Ok(units)
    }

    /// Returns the hot blocks of `stream` outside `moved_ranges` that `plan` has expired, although a later block precedes them.
    async fn list_overtaking_ranges(
        &self,
        stream: StreamKey,
        plan: &StreamPlan,
        moved_ranges: &[(u32, SequenceRange)],
    ) -> Result<Vec<(u32, SequenceRange)>, ArchiveError> {
        let cutoff = plan.expiry.get_ranges().iter().map(|ranges| ranges.received_before).max();
        let (Some(cutoff), mut ranges) = (cutoff, Vec::new()) else { return Ok(Vec::new()) };
        let mut due = None;
        for (branch, sequences) in self.node.store.list_hot_ranges(&stream, Timestamp::MAX).await? {
            let mut expired = plan.expiry.list_sequences().intersect(&SequenceSet::from_iter([sequences]));
            moved_ranges.iter().filter(|moved| moved.0 == branch).for_each(|moved| expired.remove(moved.1));
            if !expired.is_empty() && due.is_none() {
                due = Some(SequenceSet::from_iter(self.node.list_due_hot_ranges(&stream, cutoff).await?));
            }
            // A unit has whole blocks, also where a hold keeps a part of one.
            let blocks = due.iter().flat_map(SequenceSet::get_ranges).filter(|range| expired.overlaps(**range));
            let mut blocks = SequenceSet::from_iter(blocks.filter_map(|range| range.intersect(&sequences)));
            moved_ranges.iter().filter(|moved| moved.0 == branch).for_each(|moved| blocks.remove(moved.1));
            ranges.extend(blocks.get_ranges().iter().map(|&range| (branch, range)));
        }
        Ok(ranges)
    }

    /// Adds to `moved_ranges` the hot blocks of `stream` of which another replica has expired the first records.
    async fn add_partly_expired_blocks(
        &self,
        stream: StreamKey,
        plan: &StreamPlan,
        moved_ranges: &mut Vec<(u32, SequenceRange)>,
    ) -> Result<(), ArchiveError> {
        let mut branches = BTreeMap::<u32, SequenceSet>::new();
        moved_ranges.drain(..).for_each(|(branch, range)| branches.entry(branch).or_default().insert(range));
        for (branch, sequences) in self.node.store.list_hot_ranges(&stream, Timestamp::MAX).await? {
            let moved = branches.entry(branch).or_default();
            for &range in plan.expired.intersect(&SequenceSet::from_iter([sequences])).subtract(moved).get_ranges() {
                let blocks = self.node.store.find_blocks(&stream, range, |_| true).await?;
                let blocks = blocks.iter().filter_map(|block| block.range.sequences.intersect(&sequences));
                blocks.for_each(|block| moved.insert(block));
            }
        }
        for (branch, sequences) in branches {
            moved_ranges.extend(sequences.get_ranges().iter().map(|&range| (branch, range)));
        }
        Ok(())
    }

    /// Returns the hot blocks of `stream` outside `moved_ranges` that have no receipt. Only an extent has a date, so they
    /// would otherwise start to age when their predecessor expires.
    async fn list_undated_ranges(
        &self,
        stream: StreamKey,
        moved_ranges: &[(u32, SequenceRange)],
    ) -> Result<Vec<(u32, SequenceRange)>, ArchiveError> {
        let (store, mut ranges) = (&self.node.store, Vec::new());
        for (branch, sequences) in store.list_hot_ranges(&stream, Timestamp::MAX).await? {
            let (mut undated, mut rest) = (SequenceSet::default(), Some(sequences));
            while let Some(searched) = rest
                && let Some(block) = store.find_hot_block_after(&stream, branch, searched, Timestamp::MAX - 1).await?
            {
                block.range.sequences.intersect(&sequences).into_iter().for_each(|range| undated.insert(range));
                rest = SequenceRange::new(block.range.sequences.last + 1, u64::MAX).intersect(&sequences);
            }
            moved_ranges.iter().filter(|moved| moved.0 == branch).for_each(|moved| undated.remove(moved.1));
            ranges.extend(undated.get_ranges().iter().map(|&range| (branch, range)));
        }
        Ok(ranges)
    }

    /// Splits the hot `sequences` of `branch` before each block that arrived over [`MAX_EXTENT_SPAN_NS`] after the first dated
    /// block of its part.
    async fn split_hot_range(
        &self,
        stream: StreamKey,
        branch: u32,
        sequences: SequenceRange,
    ) -> Result<Vec<SequenceRange>, ArchiveError> {
        let (mut parts, mut part, mut rest, mut deadline) = (Vec::new(), sequences, sequences, Timestamp::MIN);
        while let Some(block) = self.node.store.find_hot_block_after(&stream, branch, rest, deadline).await? {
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
}
