//! Streamed entries: the inside of a robot's window, which replicas send to a client as it is stored.
//!
//! The planning node decodes only the entries around them. It knows the streamed ones by the metadata
//! of their records, which has all that can change a verdict. The verifier recomputes everything.

use std::collections::BTreeSet;

use cbb_format::{ChainRange, NameHash, SequenceRange, SequenceSet, StreamClass, StreamKey};
use serde::{Deserialize, Serialize};

use crate::chain::Branch;
use crate::{CitedEntry, DecodedRobot, EvidenceError, EvidenceHeader, Receipt, SkippedEntries, TimeBasis};

/// Saved entries of one sealed stream, all in the window, that a [`StreamPlanner`](crate::StreamPlanner) chose.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamedEntries {
    pub(crate) stream: StreamKey,
    /// In ascending order.
    pub(crate) pages: Vec<Page>,
    pub(crate) sequences: SequenceSet,
    /// Their time bounds, until a robot takes those.
    pub(crate) bounds: SkippedEntries,
    /// Those that are neither listed nor system entries.
    pub(crate) unlisted: SequenceSet,
    pub(crate) event_count: usize,
    pub(crate) context_count: usize,
    /// The citations of the result in ascending order, and whether an urgent entry holds each.
    pub(crate) citations: Vec<(CitedEntry, bool)>,
    /// The types that are rare in the robot's records, and what the streamed events of those types cite.
    pub(crate) rare_types: BTreeSet<NameHash>,
    pub(crate) rare_citations: Vec<CitedEntry>,
    pub(crate) digest_secret: u64,
    pub(crate) event_types: BTreeSet<NameHash>,
    /// Whether an entry shows the robot inside the selected area. Otherwise none of them reports a new location.
    pub(crate) is_inside: bool,
    /// Entries outside the window that an evaluation can do without.
    pub unneeded: SequenceSet,
    /// Whether the selection has a type filter.
    pub(crate) is_filtered: bool,
}

/// Consecutive records that form one section of a bundle.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub range: ChainRange,
    /// A lower bound on the time of its entries.
    pub earliest: i64,
    /// The size of its stored segments.
    pub byte_count: usize,
}

impl StreamedEntries {
    /// Returns their stream.
    pub fn get_stream(&self) -> StreamKey {
        self.stream
    }

    /// Returns their sequences.
    pub fn get_sequences(&self) -> &SequenceSet {
        &self.sequences
    }

    /// Returns whether the result has all of them, other than system entries, whatever else the evidence holds.
    pub fn is_certainly_listed(&self) -> bool {
        self.is_inside && !self.is_filtered
    }

    /// Discloses the entry at `sequence`, and returns whether it was unlisted.
    pub(crate) fn disclose_entry(&mut self, sequence: u64) -> bool {
        let is_unlisted = self.unlisted.contains(sequence);
        self.unlisted.remove(SequenceRange::new(sequence, sequence));
        is_unlisted
    }

    /// Returns the indexes of the entries of `trunk` that are streamed too. Replicas can have different record boundaries.
    pub(crate) fn iter_duplicates(&self, trunk: &Branch) -> impl Iterator<Item = usize> {
        let count_before = |sequence| trunk.entries.partition_point(|entry| entry.sequence < sequence);
        self.sequences.get_ranges().iter().flat_map(move |it| count_before(it.first)..count_before(it.last + 1))
    }
}

impl DecodedRobot {
    /// Adds `entries`, whose neighbours are loaded. [`Self::remove_invalid_streamed`] must follow each later change.
    pub fn add_streamed(&mut self, header: &EvidenceHeader, mut entries: StreamedEntries) -> Result<(), EvidenceError> {
        self.skipped = vec![(entries.stream.chain, std::mem::take(&mut entries.bounds))];
        self.streamed = Some(Box::new(entries));
        self.relink(header)
    }

    /// Returns the entries that a bundle holds in parts.
    pub fn get_streamed(&self) -> Option<&StreamedEntries> {
        self.streamed.as_deref()
    }

    /// Returns the receipt of each streamed record, in ascending order.
    pub(crate) fn iter_streamed_receipts(&self) -> impl Iterator<Item = Receipt> {
        let skipped = self.skipped.iter().filter(|_| self.streamed.is_some());
        skipped.flat_map(|(_, skipped)| &skipped.receipts).map(|(receipt, _)| *receipt)
    }

    /// Removes the streamed entries if the loaded ones do not confirm them, and returns whether it did.
    /// The caller must then load them.
    pub fn remove_invalid_streamed(&mut self, header: &EvidenceHeader) -> Result<bool, EvidenceError> {
        if self.streamed.as_ref().is_none_or(|streamed| self.confirms_streamed(header, streamed)) {
            return Ok(false);
        }
        self.remove_streamed(header)
    }

    /// Removes the streamed entries, and returns whether there were any. The caller must then load them.
    pub fn remove_streamed(&mut self, header: &EvidenceHeader) -> Result<bool, EvidenceError> {
        if self.streamed.take().is_none() {
            return Ok(false);
        }
        self.skipped = Vec::new();
        self.relink(header).map(|()| true)
    }

    /// Returns whether each run of `streamed` is hash-linked to two loaded entries that are in the window.
    fn confirms_streamed(&self, header: &EvidenceHeader, streamed: &StreamedEntries) -> bool {
        let mut branches = self.branches.iter().filter(|branch| branch.chain == streamed.stream.chain);
        let (Some(trunk), None) = (branches.next(), branches.next()) else {
            return false;
        };
        let windows = self.list_event_windows(header, header.selection.window());
        let confirms_run = |pages: &[Page]| {
            let (first, last) = (pages[0].range, pages[pages.len() - 1].range);
            let (before, after) = (trunk.search(first.sequences.first - 1)?, trunk.search(last.sequences.last + 1)?);
            let (location, times) = (trunk.locations[after], [before, after].map(|index| trunk.timeline.times[index]));
            let is_confirmed = trunk.get_hash(before, &self.segments) == first.previous_hash
                && self.segments[location.segment as usize].get_previous_hash(location.row as usize) == last.last_hash
                && times.iter().all(|time| time.basis == TimeBasis::Estimated)
                && trunk.timeline.anomalies.iter().all(|anomaly| !anomaly.indexes.contains(&before))
                && windows.iter().any(|&window| times.iter().all(|time| time.interval.overlaps(window)));
            is_confirmed.then_some(())
        };
        let mut runs = streamed.pages.chunk_by(|left, right| left.range.is_continued_by(&right.range));
        trunk.class == StreamClass::Sealed && self.is_selected() && runs.all(|pages| confirms_run(pages).is_some())
    }
}
