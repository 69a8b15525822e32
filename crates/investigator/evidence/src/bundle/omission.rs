//! Removes entries from a robot's evidence for a bundle, so that each remaining run still ends where the log proves it.

use cbb_format::{FormatError, Header, SequenceRange, SequenceSet, StreamClass, Timestamp};
use cbb_merkle::{FirstLeaf, RangeLeaf};

use super::log_alignment::iter_covering_leaves;
use super::log_junction::{get_class_code, is_other_seal_logged};
use super::rebatch::{collect_sequences, slice_segment};
use crate::chain::Branch;
use crate::segment::LoadedSegment;
use crate::{DecodedRobot, DefectRecord, EvidenceError, EvidenceHeader, EvidenceSegment, LogRange, Reason};

/// For each branch of a robot and each index in that branch, whether the entry is omitted.
pub(super) type OmissionFlags = Vec<Vec<bool>>;

impl DecodedRobot {
    /// Removes the entries of each of `ranges` in which every entry satisfies `has_expired`, and none is retained.
    /// Returns the other ranges. `has_expired` gets an entry's header and receipt, since a fork can have the same sequences.
    pub fn omit_expired_entries(
        &mut self,
        header: &EvidenceHeader,
        leaves: &[RangeLeaf],
        ranges: Vec<LogRange>,
        has_expired: impl Fn(&LogRange, &Header, Timestamp) -> bool,
    ) -> Result<Vec<LogRange>, EvidenceError> {
        let is_expired = |range: &LogRange, branch: &Branch, index: usize| {
            let location = branch.locations[index];
            let (entry, receipts) = (self.get_entry(location), &self.segments[location.segment as usize].receipts);
            let receipt = receipts.iter().find(|receipt| receipt.sequence >= entry.header().sequence);
            !entry.header().flags.retained
                && has_expired(range, entry.header(), receipt.map_or(Timestamp::MAX, |receipt| receipt.received_at))
        };
        let is_range_expired = |range: &LogRange| {
            self.branches.iter().all(|branch| {
                let mut indexes = (0..branch.entries.len()).filter(|&index| contains(range, branch, index));
                indexes.all(|index| is_expired(range, branch, index))
            })
        };
        let (expired, kept): (Vec<_>, Vec<_>) = ranges.into_iter().partition(is_range_expired);
        if !expired.is_empty() {
            let flags =
                self.flag_omissions(leaves, |branch, index| expired.iter().any(|it| contains(it, branch, index)));
            let defects = self.list_omission_defects(&flags, Reason::Expired);
            *self = self.omit_entries(header, leaves, &flags, defects)?;
        }
        Ok(kept)
    }

    /// Returns the entries that keep the bundle of a covered robot from verifying, because their run ends before their
    /// first leaf does. For example, a restore has kept entries 70 and 71 of the leaf over 70 to 72.
    pub fn list_cut_entries(&self, header: &EvidenceHeader, first_leaves: &[&FirstLeaf]) -> Vec<LogRange> {
        let runs = if self.is_incomplete() { Vec::new() } else { self.list_runs(header) };
        let list_in_run = |run: LogRange| {
            let cut_leaves = first_leaves.iter().filter(move |FirstLeaf { leaf, .. }| {
                (leaf.chain, leaf.class) == (run.chain.0, get_class_code(run.class))
                    && leaf.last_sequence > run.sequences.last
            });
            cut_leaves.flat_map(|first| &first.ranges).filter_map(move |range| {
                let sequences = run.sequences.intersect(&SequenceRange::new(range.first, range.last))?;
                Some(LogRange { sequences, ..run })
            })
        };
        runs.into_iter().flat_map(list_in_run).collect()
    }

    /// Removes the entries of `ranges`, which widens the hole after them. Returns the removed ranges.
    pub fn omit_cut_entries(
        &mut self,
        header: &EvidenceHeader,
        leaves: &[RangeLeaf],
        ranges: &[LogRange],
    ) -> Result<Vec<DefectRecord>, EvidenceError> {
        let flags =
            self.flag_omissions(leaves, |branch, index| ranges.iter().any(|range| contains(range, branch, index)));
        let removed = self.list_omission_defects(&flags, Reason::RecorderLoss);
        *self = self.omit_entries(header, leaves, &flags, Vec::new())?;
        Ok(removed)
    }

    /// Flags each entry that satisfies `must_omit`, and its predecessors back to one with which a run can end.
    pub(super) fn flag_omissions(
        &self,
        leaves: &[RangeLeaf],
        must_omit: impl Fn(&Branch, usize) -> bool,
    ) -> OmissionFlags {
        let flag_branch = |branch: &Branch| {
            let mut flags = vec![false; branch.entries.len()];
            for index in (0..flags.len()).rev() {
                let is_cut = branch.entries.get(index + 1).is_some_and(|next| next.is_linked && flags[index + 1]);
                flags[index] = must_omit(branch, index) || (is_cut && !self.can_end_run(branch, index, leaves));
            }
            flags
        };
        self.branches.iter().map(flag_branch).collect()
    }

    /// Whether the entry at `index` has a seal, and ends one of `leaves` unless it is in none of them.
    fn can_end_run(&self, branch: &Branch, index: usize, leaves: &[RangeLeaf]) -> bool {
        let (sequence, loaded) =
            (branch.entries[index].sequence, &self.segments[branch.locations[index].segment as usize]);
        let seal = loaded.segment.seals.iter().find(|seal| seal.body.sequence == sequence);
        let mut covering = iter_covering_leaves(leaves, branch.chain, branch.class, sequence).peekable();
        (branch.class == StreamClass::Unsealed
            || seal.is_some_and(|it| !is_other_seal_logged(leaves, branch.class, &[it])))
            && (covering.peek().is_none() || covering.any(|leaf| leaf.last_sequence == sequence))
    }

    /// Returns a defect with `reason` for each range of flagged entries.
    pub(super) fn list_omission_defects(&self, flags: &OmissionFlags, reason: Reason) -> Vec<DefectRecord> {
        let mut defects = Vec::new();
        for (branch, flags) in self.branches.iter().zip(flags) {
            let omitted = branch.entries.iter().zip(flags).filter(|(_, is_omitted)| **is_omitted);
            let omitted = SequenceSet::from_iter(omitted.map(|(it, _)| SequenceRange::new(it.sequence, it.sequence)));
            defects.extend(omitted.get_ranges().iter().map(|range| DefectRecord {
                chain: branch.chain,
                reason,
                first_sequence: range.first,
                last_sequence: range.last,
            }));
        }
        defects
    }

    /// Returns a copy without the flagged entries, and with `defects`.
    pub(super) fn omit_entries(
        &self,
        header: &EvidenceHeader,
        leaves: &[RangeLeaf],
        flags: &OmissionFlags,
        defects: Vec<DefectRecord>,
    ) -> Result<Self, EvidenceError> {
        let mut segments = Vec::new();
        for loaded in self.segments.iter() {
            let is_kept =
                |row| self.find_target(&loaded.decoded.get_token(row)).is_none_or(|it| !flags[it.branch][it.index]);
            let kept =
                collect_sequences(loaded.segment.sequences.first, (0..loaded.decoded.get_entry_count()).map(is_kept));
            segments.extend(kept.get_ranges().iter().filter_map(|&range| extract_part(loaded, range).transpose()));
        }
        let segments = segments.into_iter().collect::<Result<_, _>>();
        let segments =
            segments.map_err(|cause| EvidenceError::InvalidSegment { robot: self.record.name.clone(), cause })?;
        let mut reduced = self.clone();
        (reduced.segments, reduced.untrimmed) = Default::default();
        reduced.add_defects(defects);
        reduced.add_segments(header, segments)?;
        reduced.align_receipts(header, leaves)?;
        Ok(reduced)
    }
}

fn contains(range: &LogRange, branch: &Branch, index: usize) -> bool {
    (range.chain, range.class) == (branch.chain, branch.class)
        && range.sequences.contains(branch.entries[index].sequence)
}

/// Returns the entries of `loaded` among `sequences`, up to their last seal. An overlapping segment has any later ones.
fn extract_part(loaded: &LoadedSegment, sequences: SequenceRange) -> Result<Option<EvidenceSegment>, FormatError> {
    let mut part = loaded.to_evidence();
    if sequences == loaded.segment.sequences {
        return Ok(Some(part));
    }
    let sealed = loaded.segment.seals.iter().map(|seal| seal.body.sequence).rfind(|it| sequences.contains(*it));
    let Some(last) = sealed.or((loaded.get_sealed_count() == 0).then_some(sequences.last)) else { return Ok(None) };
    let (sequences, row) = (SequenceRange { last, ..sequences }, sequences.first - loaded.segment.sequences.first);
    part.bytes = slice_segment(&loaded.segment, sequences, loaded.get_previous_hash(row as usize))?;
    part.earlier_receipts.retain(|receipt| (sequences.first..last).contains(&receipt.sequence));
    Ok(Some(part))
}
