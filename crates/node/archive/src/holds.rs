//! Finds the records of one stream that holds keep.

use cbb_causality::{
    ClockPolicy, ClosingSearch, MAX_HISTORY_ENTRIES, MAX_LINKING_ENTRIES, Narrowed, Window, narrow_window,
};
use cbb_format::{SequenceRange, SequenceSet, SourceList, StreamClass, StreamKey, Summary, SummaryFlags, Timestamp};
use cbb_storage::{StreamIndex, StreamStatus};

use crate::archive::Context;
use crate::{ArchiveError, RetentionPlan};

/// The `cbb.boot` entry that follows the genesis entry and the shutdown of boot 0.
const FIRST_BOOT_SEQUENCE: u64 = 2;

/// What holds keep of one stream.
#[derive(Debug, Default)]
pub(crate) struct HeldEntries {
    /// The records that have one of these entries stay whole.
    pub payloads: SequenceSet,
    /// The records that date or locate those keep their headers.
    pub headers: SequenceSet,
}

impl Context {
    pub async fn find_held_entries(
        &self,
        plan: &RetentionPlan,
        status: &StreamStatus,
    ) -> Result<HeldEntries, ArchiveError> {
        let (stream, mut held) = (status.key, HeldEntries::default());
        if let Some(sequences) = plan.held_sequences.get(&stream.chain) {
            let find = |index: &StreamIndex<'_>, sequences: &SequenceSet| index.find_anchors(sequences.get_ranges());
            let anchors = self.store.search_streams(vec![(stream, sequences.clone())], find).await?;
            held = HeldEntries { payloads: sequences.clone(), headers: anchors.concat().into() };
        }
        if let Some(time) = plan.held_until {
            let find = move |index: &StreamIndex<'_>| index.find_proven_ranges(Timestamp::MIN, time);
            self.store.search_stream(&stream, find).await?.iter().for_each(|it| held.payloads.insert(it.sequences));
        }
        // If lost entries return, their proofs run through the next record to the end of its leaf.
        let losses = plan.losses.get(&stream.chain).cloned().unwrap_or_default();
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
            let block = self.store.find_first_anchor_block(&stream, later, Timestamp::MIN).await?;
            if let Some(anchor) = block.iter().flat_map(|it| &it.anchors).find(|it| it.sequence >= next) {
                held.headers.insert(SequenceRange::new(anchor.sequence, anchor.sequence));
            }
        }
        for (window, policy) in plan.held_windows.get(&stream.robot).into_iter().flatten() {
            let blocks = self.store.locate(vec![stream], window.from, window.add_max_delay().to).await?.concat();
            self.hold_loss_declarations(&stream, &blocks, *window, &mut held).await?;
            if status.is_forked {
                // The clocks of one branch do not date the entries of another.
                blocks.iter().for_each(|block| held.payloads.insert(block.range.sequences));
                let window = *window;
                let find = move |index: &StreamIndex<'_>| index.find_proven_closing(window);
                self.store.search_stream(&stream, find).await?.into_iter().for_each(|it| held.headers.insert(it));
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
        for sequences in self.store.search_stream(stream, find).await? {
            let summaries = self.store.read_summaries(stream, sequences).await?;
            records
                .extend(summaries.iter().filter(|it| cbb_format::loss::is_declared(it)).map(|it| it.range.sequences));
        }
        let find = move |index: &StreamIndex<'_>| Ok([index.find_anchors(&records)?, records.clone()].concat());
        self.store.search_stream(stream, find).await?.into_iter().for_each(|range| held.headers.insert(range));
        Ok(())
    }

    /// Adds the records of `blocks` that a query of `window` needs. A block can span days.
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
                false => parts.extend(self.store.read_summaries(stream, block.range.sequences).await?),
            }
        }
        let narrowed = narrow_window(&Vec::from_iter(&parts), window.add_max_delay(), policy);
        self.hold_closing(stream, &Vec::from_iter(&parts), &narrowed, window, policy, held).await?;
        narrowed.to_sequence_set().get_ranges().iter().for_each(|range| held.headers.insert(*range));
        let bracketed = &parts[narrowed.bracketed];
        bracketed.iter().for_each(|part| held.payloads.insert(part.range.sequences));

        // A pose stays in force until the next one.
        let Some((first, last)) = bracketed.first().zip(bracketed.last()) else { return Ok(()) };
        let has_pose = |summary: &Summary| summary.bounds.is_some();
        let earlier = SequenceRange::new(0, first.range.sequences.first.saturating_sub(1));
        let has_subject = |summary: &Summary| !summary.subjects.is_empty();
        let previous_pose = self.find_last_record(stream, earlier, has_pose).await?;
        let previous_subject = self.find_last_record(stream, earlier, has_subject).await?;
        // A location counts only across an unbroken chain: from that pose, and for a bridge or a first location from the genesis.
        let can_be_bridge = previous_subject.is_some() || bracketed.iter().any(has_subject);
        let needs_history = can_be_bridge
            || (first.last_zone.is_empty() && bracketed.iter().any(|part| !part.last_zone.is_empty()))
            || (previous_pose.is_none() && bracketed.iter().any(has_pose));
        if needs_history && earlier.last <= MAX_HISTORY_ENTRIES {
            held.headers.insert(earlier);
            // A query searches these for each vehicle's next pose, and reads one more entry.
            if can_be_bridge {
                let end = last.range.sequences.last;
                held.headers.insert(SequenceRange::new(
                    end,
                    end.saturating_add(MAX_HISTORY_ENTRIES + 1).min(SequenceRange::ALL.last),
                ));
            }
        }
        if let Some(pose) = previous_pose.filter(|pose| earlier.last <= pose.last + MAX_LINKING_ENTRIES) {
            held.headers.insert(SequenceRange::new(pose.first, earlier.last));
        }
        previous_pose.into_iter().chain(previous_subject).for_each(|sequences| held.headers.insert(sequences));
        let later = SequenceRange::new(last.range.sequences.last, SequenceRange::ALL.last);
        if let Some(block) = self.store.find_first_block(stream, later, has_pose).await? {
            let records = self.read_overlap(stream, &block, later).await?;
            records.into_iter().find(has_pose).inspect(|record| held.headers.insert(record.range.sequences));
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
            && let Some(block) = self.store.find_first_block(stream, SequenceRange::ALL, is_unexpired).await?
        {
            self.hold_source_list(stream, &block, held).await?;
        }
        Ok(())
    }

    /// Adds the record with the source list that is in force at the start of `summary`, and returns that record.
    async fn hold_source_list(
        &self,
        stream: &StreamKey,
        summary: &Summary,
        held: &mut HeldEntries,
    ) -> Result<Option<Summary>, ArchiveError> {
        let (start, boot, mut end) = (summary.range.sequences.first, summary.first.boot, summary.range.sequences.first);
        // The first block can have its lists only after `start`.
        while let Some(block) =
            self.store.search_stream(stream, move |index| index.find_last_source_list(end, boot)).await?
        {
            let records = self.read_overlap(stream, &block, SequenceRange::new(0, start - 1)).await?;
            let has_list = |record: &Summary| {
                record.has_type(SourceList::TYPE)
                    && record.last.boot == boot
                    && !record.flags.intersects(SummaryFlags::EXPIRED)
            };
            if let Some(record) = records.into_iter().rfind(has_list) {
                held.headers.insert(record.range.sequences);
                return Ok(Some(record));
            }
            end = block.range.sequences.first;
        }
        Ok(None)
    }

    /// Adds the source list of `window`, the records from the bracket of `narrowed` to the watermark that settles
    /// `window`, and the anchors of those records.
    async fn hold_closing(
        &self,
        stream: &StreamKey,
        parts: &[&Summary],
        narrowed: &Narrowed,
        window: Window,
        policy: &ClockPolicy,
        held: &mut HeldEntries,
    ) -> Result<(), ArchiveError> {
        let Some(first) = parts[narrowed.bracketed.clone()].first() else { return Ok(()) };
        let last_source_list = self.hold_source_list(stream, first, held).await?;
        let mut search = ClosingSearch::new(parts, narrowed, last_source_list.as_ref(), window, policy);
        while let Some(later) = search.get_next_sequence().map(|first| SequenceRange::new(first, u64::MAX))
            && let Some(block) = self.store.find_first_block(stream, later, |_| true).await?
        {
            self.read_overlap(stream, &block, later).await?.into_iter().for_each(|record| search.add_summary(record));
            // The block is ignored unless its records were unreadable.
            search.add_summary(block);
        }
        let records = SequenceSet::from_iter(search.finish().summaries.iter().map(|record| record.range.sequences));
        records.get_ranges().iter().for_each(|&range| held.headers.insert(range));
        let find = move |index: &StreamIndex<'_>| index.find_anchors(records.get_ranges());
        self.store.search_stream(stream, find).await?.into_iter().for_each(|range| held.headers.insert(range));
        Ok(())
    }

    /// Returns the sequences of the last record among `sequences` that satisfies `predicate`.
    async fn find_last_record(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        predicate: fn(&Summary) -> bool,
    ) -> Result<Option<SequenceRange>, ArchiveError> {
        let Some(block) = self.store.find_last_block(stream, sequences, predicate).await? else { return Ok(None) };
        let records = self.read_overlap(stream, &block, sequences).await?;
        Ok(records.into_iter().rfind(predicate).map(|record| record.range.sequences))
    }

    /// Returns the summaries of the records of `block` that overlap `sequences`.
    async fn read_overlap(
        &self,
        stream: &StreamKey,
        block: &Summary,
        sequences: SequenceRange,
    ) -> Result<Vec<Summary>, ArchiveError> {
        let overlap = block.range.sequences.intersect(&sequences).unwrap_or(block.range.sequences);
        Ok(self.store.read_summaries(stream, overlap).await?)
    }
}
