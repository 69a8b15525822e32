//! Finds the records of one stream that holds keep.
//!
//! The evaluation of a hold has named the entries on which its answer depends, in [`RetentionPlan::kept_headers`].
//! This module adds the window's own records, whether or not the evaluation has seen them.

use std::sync::Arc;

use cbb_causality::{ClockPolicy, Window, narrow_window};
use cbb_format::{SequenceRange, SequenceSet, SourceList, StreamClass, StreamKey, Summary, SummaryFlags, Timestamp};
use cbb_storage::{StoreError, StreamIndex, StreamStatus};

use crate::local_node::LocalNode;
use crate::retention::HeldEntries;
use crate::{ArchiveError, RetentionPlan};

/// The `cbb.boot` entry that follows the genesis entry and the shutdown of boot 0.
const FIRST_BOOT_SEQUENCE: u64 = 2;

/// Searches the store for held records.
pub(crate) struct HoldFinder {
    node: Arc<LocalNode>,
}

impl HoldFinder {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone() })
    }

    pub async fn find_held_entries(
        &self,
        plan: &RetentionPlan,
        status: &StreamStatus,
    ) -> Result<HeldEntries, ArchiveError> {
        let (stream, mut held) = (status.key, HeldEntries::default());
        if let Some(sequences) = plan.held_sequences.get(&stream.chain) {
            let find = |index: &StreamIndex<'_>, sequences: &SequenceSet| index.find_anchors(sequences.get_ranges());
            let anchors = self.node.store.search_streams(vec![(stream, sequences.clone())], find).await?;
            held = HeldEntries { payloads: sequences.clone(), headers: anchors.concat().into() };
        }
        if let Some(time) = plan.held_until {
            let find = move |index: &StreamIndex<'_>| index.find_proven_ranges(Timestamp::MIN, time);
            for range in self.node.store.search_stream(&stream, find).await? {
                // The last block can be an extent with a day of later entries.
                let mut anchors = range.anchor_block.iter().flat_map(|block| &block.anchors);
                let anchor =
                    anchors.find(|anchor| anchor.proven_earliest > time && range.sequences.contains(anchor.sequence));
                let last = anchor.map_or(range.sequences.last, |anchor| anchor.sequence);
                held.payloads.insert(SequenceRange { last, ..range.sequences });
            }
        }
        let losses = plan.losses.get(&stream.chain).cloned().unwrap_or_default();
        // The expiry set names sequences, so the expiry of another branch would cover the lost entries when they return.
        if plan.held_until.is_some() && (status.is_forked || stream.class == StreamClass::AfterRevocation) {
            losses.get_ranges().iter().for_each(|range| held.payloads.insert(*range));
        }
        // If lost entries return, their proofs run through the next record to the end of its leaf.
        let holes = losses.subtract(&status.ranges.iter().map(|range| range.sequences).collect());
        let mut starts = Vec::from_iter(holes.get_ranges().iter().map(|hole| hole.last.saturating_add(1)));
        // The events of a wiped spool are lost before the start of the next chain.
        if plan.restarted_chains.contains(&stream.chain) && stream.class == StreamClass::Sealed {
            held.headers.insert(SequenceRange::new(0, FIRST_BOOT_SEQUENCE));
            starts.push(FIRST_BOOT_SEQUENCE);
        }
        for next in starts.into_iter().map(|start| start.min(SequenceRange::ALL.last)) {
            held.headers.insert(SequenceRange::new(next, next));
            // Without an anchor, the expired span after that record would reach back into the lost one.
            let later = SequenceRange::new(next, SequenceRange::ALL.last);
            let block = self.node.store.find_first_anchor_block(&stream, later, Timestamp::MIN).await?;
            if let Some(anchor) =
                block.iter().flat_map(|summary| &summary.anchors).find(|anchor| anchor.sequence >= next)
            {
                held.headers.insert(SequenceRange::new(anchor.sequence, anchor.sequence));
            }
        }
        for (window, policy) in plan.held_windows.get(&stream.robot).into_iter().flatten() {
            let blocks = self.node.store.locate(vec![stream], window.from, window.add_max_delay().to).await?.concat();
            self.hold_loss_declarations(&stream, &blocks, *window, &mut held).await?;
            if status.is_forked {
                // The clocks of one branch do not date the entries of another.
                blocks.iter().for_each(|block| held.payloads.insert(block.range.sequences));
                let window = *window;
                let find = move |index: &StreamIndex<'_>| index.find_proven_closing(window);
                self.node
                    .store
                    .search_stream(&stream, find)
                    .await?
                    .into_iter()
                    .for_each(|range| held.headers.insert(range));
            } else {
                self.hold_window(&stream, &blocks, *window, policy, &mut held).await?;
            }
        }
        Ok(held)
    }

    /// Adds the records that can declare a loss in `blocks`. Without them, their window would become covered.
    async fn hold_loss_declarations(
        &self,
        stream: &StreamKey,
        blocks: &[Summary],
        window: Window,
        held: &mut HeldEntries,
    ) -> Result<(), ArchiveError> {
        let end = blocks.iter().map(|block| block.last).max_by_key(|clocks| (clocks.boot, clocks.monotonic_time));
        let Some((first, end)) = blocks.first().map(|block| block.range.sequences.first).zip(end) else {
            return Ok(());
        };
        let find = move |index: &StreamIndex<'_>| index.find_losses(first, end, window.to);
        let mut records = Vec::new();
        for sequences in self.node.store.search_stream(stream, find).await? {
            let summaries = self.node.store.read_summaries(stream, sequences).await?;
            records.extend(
                summaries
                    .iter()
                    .filter(|summary| cbb_format::loss::is_declared(summary))
                    .map(|summary| summary.range.sequences),
            );
        }
        let find = move |index: &StreamIndex<'_>| Ok([index.find_anchors(&records)?, records.clone()].concat());
        self.node.store.search_stream(stream, find).await?.into_iter().for_each(|range| held.headers.insert(range));
        Ok(())
    }

    /// Adds the records of `blocks` that can be in `window`, and those that show this. A block can span days.
    async fn hold_window(
        &self,
        stream: &StreamKey,
        blocks: &[Summary],
        window: Window,
        policy: &ClockPolicy,
        held: &mut HeldEntries,
    ) -> Result<(), ArchiveError> {
        let narrowed = narrow_window(&Vec::from_iter(blocks), window.add_max_delay(), policy);
        let (needed, inner_blocks) =
            (narrowed.to_sequence_set(), narrowed.overlapping.start + 1..narrowed.overlapping.end.saturating_sub(1));
        let mut parts = Vec::new();
        for (index, block) in blocks.iter().enumerate().filter(|(_, block)| needed.overlaps(block.range.sequences)) {
            match inner_blocks.contains(&index) {
                true => parts.push(block.clone()),
                false => parts.extend(self.node.store.read_summaries(stream, block.range.sequences).await?),
            }
        }
        let narrowed = narrow_window(&Vec::from_iter(&parts), window.add_max_delay(), policy);

        narrowed.to_sequence_set().get_ranges().iter().for_each(|range| held.headers.insert(*range));
        parts[narrowed.bracketed].iter().for_each(|part| held.payloads.insert(part.range.sequences));
        Ok(())
    }

    /// Adds the record that starts the last boot of `stream`, and the entries that date it.
    pub async fn hold_last_boot_start(&self, stream: &StreamKey, held: &mut HeldEntries) -> Result<(), ArchiveError> {
        let has_boot = |summary: &Summary| summary.flags.intersects(SummaryFlags::BOOT);
        let list_headers = async {
            let Some(block) = self.node.store.find_last_block(stream, SequenceRange::ALL, has_boot).await? else {
                return Ok(Vec::new());
            };
            let record =
                self.node.store.read_summaries(stream, block.range.sequences).await?.into_iter().rfind(has_boot);
            let record = record.filter(|record| !record.flags.intersects(SummaryFlags::EXPIRED));
            let records = Vec::from_iter(record.map(|record| record.range.sequences));
            let find = move |index: &StreamIndex<'_>| Ok([index.find_anchors(&records)?, records.clone()].concat());
            self.node.store.search_stream(stream, find).await
        };
        match list_headers.await {
            // A damaged extent must not stop the pass.
            Err(StoreError::Corrupt { .. }) => {}
            ranges => ranges?.into_iter().for_each(|range| held.headers.insert(range)),
        }
        Ok(())
    }

    /// Adds the source list of the first entries that were received from `cutoff` on. Their boot can outlast the retention period.
    pub async fn hold_unexpired_source_list(
        &self,
        stream: &StreamKey,
        cutoff: Timestamp,
        held: &mut HeldEntries,
    ) -> Result<(), ArchiveError> {
        let is_unexpired = move |summary: &Summary| summary.received_at >= cutoff;
        if cutoff > Timestamp::MIN
            && let Some(block) = self.node.store.find_first_block(stream, SequenceRange::ALL, is_unexpired).await?
        {
            self.hold_source_list(stream, &block, held).await?;
        }
        Ok(())
    }

    /// Adds the source list of the entries that follow each range of `deleted`. For example, those of a robot that has
    /// moved to a site with a longer rule can be older than the cutoff.
    pub async fn hold_following_source_lists(
        &self,
        stream: &StreamKey,
        deleted: &SequenceSet,
        held: &mut HeldEntries,
    ) -> Result<(), ArchiveError> {
        for start in deleted.get_ranges().iter().map(|range| range.last + 1) {
            let hold_list = async {
                for record in self.node.store.read_summaries(stream, SequenceRange::new(start, start)).await? {
                    if record.range.sequences.first > 0 && !record.flags.intersects(SummaryFlags::EXPIRED) {
                        self.hold_source_list(stream, &record, held).await?;
                    }
                }
                Ok(())
            };
            match hold_list.await {
                // A damaged extent must not stop the pass.
                Err(ArchiveError::Store(StoreError::Corrupt { .. })) => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Adds the record with the source list that is in force at the start of `summary`.
    async fn hold_source_list(
        &self,
        stream: &StreamKey,
        summary: &Summary,
        held: &mut HeldEntries,
    ) -> Result<(), ArchiveError> {
        let (start, boot, mut end) = (summary.range.sequences.first, summary.first.boot, summary.range.sequences.first);
        // The first block can have its lists only after `start`.
        while let Some(block) =
            self.node.store.search_stream(stream, move |index| index.find_last_source_list(end, boot)).await?
        {
            let records = self.read_overlap(stream, &block, SequenceRange::new(0, start - 1)).await?;
            let has_list = |record: &Summary| {
                record.has_type(SourceList::TYPE)
                    && record.last.boot == boot
                    && !record.flags.intersects(SummaryFlags::EXPIRED)
            };
            if let Some(record) = records.into_iter().rfind(has_list) {
                held.headers.insert(record.range.sequences);
                break;
            }
            end = block.range.sequences.first;
        }
        Ok(())
    }

    /// Returns the summaries of the records of `block` that overlap `sequences`.
    async fn read_overlap(
        &self,
        stream: &StreamKey,
        block: &Summary,
        sequences: SequenceRange,
    ) -> Result<Vec<Summary>, ArchiveError> {
        let overlap = block.range.sequences.intersect(&sequences).unwrap_or(block.range.sequences);
        Ok(self.node.store.read_summaries(stream, overlap).await?)
    }
}
