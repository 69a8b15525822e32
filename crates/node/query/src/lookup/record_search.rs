//! Answers the requests of an evaluation from one stream's index.

use std::cell::RefCell;

use cbb_evidence::{Feature, Request};
use cbb_format::{ChainRange, SequenceRange, SequenceSet, StreamClass, Summary, SummaryFlags};
use cbb_storage::{BlockSummary, SearchInterrupt, StreamIndex, StreamStatus};

use crate::lookup::messages::StreamSearch;

/// If an anchor is at most this many entries from an entry, their time bounds can overlap. The evaluation then also
/// needs the next anchor.
const NEAR_ANCHOR_ENTRIES: u64 = 32;
/// The most entries of a forked or salvaged stream that are read only to link the needed ones.
pub(crate) const MAX_FORK_LINK_ENTRIES: u64 = 32_768;
/// The most entries after a revocation that are linked to the sealed ones.
const MAX_REVOKED_LINK_ENTRIES: u64 = 1024;

pub(crate) fn is_stored(summary: &Summary) -> bool {
    !summary.flags.intersects(SummaryFlags::EXPIRED)
}

/// Returns whether the robot's own estimate dates all of the record or block `summary` after `departure`.
pub(crate) fn has_left(summary: &Summary, departure: i64) -> bool {
    let duration = summary.last.monotonic_time.saturating_sub(summary.first.monotonic_time);
    let start =
        summary.time_estimate.map(|estimate| estimate.earliest.saturating_sub_unsigned(duration.saturating_mul(2)));
    summary.first.boot == summary.last.boot && start.is_some_and(|start| start > departure)
}

/// Returns an upper bound on the time of the last entry of the record or block `summary`, by its receipt and its seal.
pub(crate) fn get_end_time(summary: &Summary) -> i64 {
    summary.time_estimate.map_or(i64::MAX, |estimate| estimate.latest).min(summary.received_at)
}

/// Adds the entries that link the salvaged or revoked ones of `sequences` to their sealed predecessor, whose anchors date
/// them. `statuses` are the streams of their chain.
pub(crate) fn add_links_to_trunk<'a>(sequences: &mut SequenceSet, statuses: impl Iterator<Item = &'a StreamStatus>) {
    let branches = statuses.filter(|status| status.key.class != StreamClass::Sealed);
    for (class, held) in
        branches.flat_map(|status| status.ranges.iter().map(|range| (status.key.class, range.sequences)))
    {
        // A revoked robot goes on recording anchors, which date its later entries.
        let max_length = if class == StreamClass::Unsealed { u64::MAX } else { MAX_REVOKED_LINK_ENTRIES };
        let held = SequenceRange::new(held.first, held.last.min(held.first.saturating_add(max_length)));
        if let Some(needed) = sequences.get_ranges().iter().rev().find_map(|range| range.intersect(&held)) {
            let last = if needed.last - held.first <= MAX_FORK_LINK_ENTRIES { needed.last } else { held.first };
            sequences.insert(SequenceRange::new(held.first.saturating_sub(1), last));
        }
    }
}

/// The searches of one stream in one index lookup.
pub(crate) struct RecordSearch<'a> {
    pub(crate) index: &'a StreamIndex<'a>,
    status: &'a StreamStatus,
    /// The results of [`Self::split_block`].
    split_blocks: RefCell<Vec<(ChainRange, Vec<Summary>)>>,
}

impl<'a> RecordSearch<'a> {
    pub(crate) fn new(index: &'a StreamIndex<'a>, status: &'a StreamStatus) -> Self {
        Self { index, status, split_blocks: RefCell::default() }
    }

    /// Returns the summaries of the records of `block`, or its own if those are not readable.
    pub(crate) fn split_block(&self, block: &BlockSummary) -> Vec<Summary> {
        const MAX_CACHED_BLOCKS: usize = 4;
        let mut cache = self.split_blocks.borrow_mut();
        if let Some((_, records)) = cache.iter().find(|(range, _)| *range == block.range) {
            return records.clone();
        }
        let records = self.index.split_block(block).unwrap_or_else(|| vec![Summary::clone(block)]);
        if cache.len() < MAX_CACHED_BLOCKS {
            cache.push((block.range, records.clone()));
        }
        records
    }

    /// Adds the answer to `request` to `search`.
    pub(crate) fn answer_request(&self, request: &Request, search: &mut StreamSearch) -> Result<(), SearchInterrupt> {
        match request {
            Request::Entries(sequences) => self.add_held_entries(sequences, search),
            Request::Targets { sequences, min_boot } => self.add_targets(sequences, *min_boot, search)?,
            &Request::EntriesUntil(sequences, departure) => {
                let sequences = SequenceRange::new(sequences.first, self.find_last_before(sequences, departure)?);
                let sequences = SequenceSet::from_iter([sequences]).intersect(&self.list_held());
                self.add_held_entries(&sequences, search);
                self.add_clocks(&sequences, search)?;
            }
            Request::Clocks(sequences) => self.add_clocks(&sequences.intersect(&self.list_held()), search)?,
            &Request::Previous(feature, end) => self.add_previous(feature, end, search)?,
            &Request::Next(feature, first) => self.add_next(feature, first, search)?,
        }
        Ok(())
    }

    /// Answers [`Request::Clocks`].
    pub(crate) fn add_clocks(&self, sequences: &SequenceSet, search: &mut StreamSearch) -> Result<(), SearchInterrupt> {
        self.index.find_anchors(sequences.get_ranges())?.into_iter().for_each(|range| search.needed.insert(range));
        sequences.get_ranges().iter().for_each(|&range| search.searches.dated.insert(range));
        Ok(())
    }

    /// Adds the anchors that an evaluation needs for `sequences`. That is usually the nearest one on each side.
    pub(crate) fn prefetch_anchors(
        &self,
        sequences: SequenceRange,
        search: &mut StreamSearch,
    ) -> Result<(), SearchInterrupt> {
        let is_linear = !self.status.is_forked && self.status.key.class == StreamClass::Sealed;
        let before = if is_linear { self.find_enclosing_anchors(sequences.first, false)? } else { None };
        let after = if before.is_some() { self.find_enclosing_anchors(sequences.last, true)? } else { None };
        let Some((before, after)) = before.zip(after) else {
            return self.add_clocks(&SequenceSet::from_iter([sequences]), search);
        };
        for (anchors, searched) in [before, after] {
            anchors.into_iter().for_each(|sequence| search.needed.insert(SequenceRange::new(sequence, sequence)));
            search.searches.insert(Feature::Anchor, searched);
        }
        Ok(())
    }

    /// Returns the sequences of the anchors on one side of `origin`, and the range that was searched for them.
    /// Returns `None` if a boot starts in that range, or a block there lacks its anchors.
    fn find_enclosing_anchors(
        &self,
        origin: u64,
        is_ascending: bool,
    ) -> Result<Option<(Vec<u64>, SequenceRange)>, SearchInterrupt> {
        let side = if is_ascending { SequenceRange::new(origin, u64::MAX) } else { SequenceRange::new(0, origin) };
        let (mut anchors, mut unsearched) = (Vec::new(), side);
        let has_anchor = |summary: &Summary| Feature::Anchor.is_in(summary);
        while let Some(block) = match is_ascending {
            true => self.index.find_first_block(unsearched, has_anchor)?,
            false => self.index.find_last_block(unsearched, has_anchor)?,
        } {
            if block.flags.intersects(SummaryFlags::BOOT) || block.anchors.is_empty() || !is_stored(&block) {
                return Ok(None);
            }
            let mut sequences = Vec::from_iter(
                block.anchors.iter().map(|anchor| anchor.sequence).filter(|&sequence| unsearched.contains(sequence)),
            );
            sequences.sort_unstable_by_key(|sequence| sequence.abs_diff(origin));
            for sequence in sequences {
                anchors.push(sequence);
                if anchors.len() == 2 || sequence.abs_diff(origin) > NEAR_ANCHOR_ENTRIES {
                    return Ok(Some((anchors, SequenceRange::new(sequence.min(origin), sequence.max(origin)))));
                }
            }
            match block.range.sequences {
                SequenceRange { last, .. } if is_ascending => unsearched.first = last + 1,
                SequenceRange { first: 0, .. } => break,
                SequenceRange { first, .. } => unsearched.last = first - 1,
            }
        }
        Ok(is_ascending.then_some((anchors, side)))
    }

    /// Answers [`Request::Previous`]. A tombstone ends the search, because its entries have replaced all earlier ones.
    pub(crate) fn add_previous(
        &self,
        feature: Feature,
        end: u64,
        search: &mut StreamSearch,
    ) -> Result<(), SearchInterrupt> {
        let (mut found, mut unsearched_end) = (None, end);
        while found.is_none()
            && let Some(last) = unsearched_end.checked_sub(1)
            && let Some(block) =
                self.index.find_last_block(SequenceRange::new(0, last), |index| feature.is_in(index))?
        {
            found = self
                .split_block(&block)
                .into_iter()
                .rfind(|summary| summary.range.sequences.first < end && feature.is_in(summary));
            unsearched_end = block.range.sequences.first;
        }
        let found = found.filter(is_stored).map(|record| record.range.sequences);
        found.into_iter().for_each(|sequences| search.needed.insert(sequences));
        if let Some(last) = end.checked_sub(1) {
            search.searches.insert(feature, SequenceRange::new(found.map_or(0, |range| range.first), last));
        }
        Ok(())
    }

    /// Answers [`Request::Next`]. A tombstone ends the search, and so does the robot's departure.
    pub(crate) fn add_next(
        &self,
        feature: Feature,
        first: u64,
        search: &mut StreamSearch,
    ) -> Result<(), SearchInterrupt> {
        let (mut found, mut unsearched) = (None, SequenceRange::new(first, u64::MAX));
        while found.is_none()
            && let Some(block) = self.index.find_first_block(unsearched, |index| feature.is_in(index))?
        {
            found = self
                .split_block(&block)
                .into_iter()
                .find(|summary| summary.range.sequences.last >= first && feature.is_in(summary));
            unsearched.first = block.range.sequences.last + 1;
        }
        let departure = if let Feature::Pose(stay) | Feature::Subject(stay) = feature { stay.to } else { i64::MAX };
        let found = found
            .filter(|summary| is_stored(summary) && !has_left(summary, departure))
            .map(|record| record.range.sequences);
        found.into_iter().for_each(|sequences| search.needed.insert(sequences));
        search.searches.insert(feature, SequenceRange::new(first, found.map_or(u64::MAX, |range| range.last)));
        Ok(())
    }

    pub(crate) fn list_held(&self) -> SequenceSet {
        self.status.ranges.iter().map(|range| range.sequences).collect()
    }

    fn add_held_entries(&self, sequences: &SequenceSet, search: &mut StreamSearch) {
        sequences.intersect(&self.list_held()).get_ranges().iter().for_each(|&range| search.needed.insert(range));
    }

    fn add_targets(
        &self,
        sequences: &SequenceSet,
        min_boot: u32,
        search: &mut StreamSearch,
    ) -> Result<(), SearchInterrupt> {
        let held = self.list_held();
        for &range in sequences.intersect(&held).get_ranges() {
            search.needed.insert(range);
            if !search.searches.dated.covers(range) {
                self.prefetch_anchors(range, search)?;
            }
        }
        let get_last = |set: &SequenceSet| set.get_ranges().last().map(|range| range.last);
        if get_last(sequences) > get_last(&held)
            && let Some(head) = self.index.find_last_block(SequenceRange::ALL, |index| index.last.boot > min_boot)?
        {
            search.needed.insert(SequenceRange::new(head.range.sequences.last, head.range.sequences.last));
        }
        Ok(())
    }

    /// Returns the last of `sequences` that precedes every record from after `departure`, or else the first.
    fn find_last_before(&self, sequences: SequenceRange, departure: i64) -> Result<u64, SearchInterrupt> {
        let mut unsearched = sequences;
        while unsearched.first <= unsearched.last
            && let Some(block) = self.index.find_first_block(unsearched, |index| index.received_at > departure)?
        {
            if let Some(record) = self.split_block(&block).iter().find(|record| has_left(record, departure)) {
                return Ok(record.range.sequences.first.saturating_sub(1).max(sequences.first));
            }
            unsearched.first = block.range.sequences.last + 1;
        }
        Ok(sequences.last)
    }
}
