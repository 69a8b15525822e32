//! Removes the entries of other sites that were read only because they share a record or a run with needed ones.

use cbb_format::{FormatError, SequenceRange};

use super::rebatch::slice_segment;
use crate::chain::{Branch, find_entry};
use crate::segment::LoadedSegment;
use crate::{DecodedRobot, EvidenceError, EvidenceHeader, EvidenceSegment, SiteScope};

impl DecodedRobot {
    /// Removes the entries outside `scope` at the start of each segment, unless the answer needs them. A bundle has the
    /// header of every entry of a segment, and a segment of backlog can reach minutes before a move.
    pub fn trim_to_scope(&mut self, header: &EvidenceHeader, scope: &SiteScope) -> Result<(), EvidenceError> {
        if self.coverage.is_none() || self.presence.is_some() || !scope.excludes_any_entry(self) {
            return Ok(());
        }
        let trim = |loaded: &LoadedSegment| {
            let row = (0..loaded.decoded.get_entry_count()).find(|&row| self.is_needed(header, scope, loaded, row))?;
            Some(remove_rows_before(loaded, row))
        };
        let segments = self.segments.iter().filter_map(trim).collect::<Result<_, _>>();
        let segments =
            segments.map_err(|cause| EvidenceError::InvalidSegment { robot: self.record.name.clone(), cause })?;
        let mut trimmed = self.clone();
        trimmed.segments = Default::default();
        trimmed.add_segments(header, segments)?;
        if trimmed.has_verdicts_of(self) {
            *self = trimmed;
        }
        Ok(())
    }

    fn is_needed(&self, header: &EvidenceHeader, scope: &SiteScope, loaded: &LoadedSegment, row: usize) -> bool {
        let (token, window) = (loaded.decoded.get_token(row), header.selection.window());
        find_entry(&self.branches, &self.segments, token.chain, token.sequence, token.hash).is_none_or(|position| {
            let (times, index) = (&self.branches[position.branch].timeline.times, position.index);
            let is_beyond_brackets = times.get(index + 1).is_some_and(|next| next.interval.is_before(window))
                || times[..index].last().is_some_and(|previous| previous.interval.is_after(window));
            !is_beyond_brackets
                || token.sequence == 0
                || (loaded.decoded.get_header(row).flags.retained && !times[index].interval.is_after(window))
                || scope.overlaps(&self.record, self.branches[position.branch].get_event_time(index).interval)
        })
    }

    /// Returns whether the coverage, the location and the basis of each entry's time are those of `original`.
    fn has_verdicts_of(&self, original: &Self) -> bool {
        let get_verdicts = |robot: &Self| {
            let coverage = robot.coverage.as_ref()?;
            Some((Vec::from_iter(coverage.missing.iter().map(|span| span.reason)), coverage.location.presence))
        };
        let has_same_bases = |branch: &Branch| {
            branch.entries.iter().zip(&branch.timeline.times).enumerate().all(|(index, (entry, time))| {
                let hash = branch.get_hash(index, &self.segments);
                find_entry(&original.branches, &original.segments, branch.chain, entry.sequence, hash)
                    .is_some_and(|it| original.branches[it.branch].timeline.times[it.index].basis == time.basis)
            })
        };
        get_verdicts(self) == get_verdicts(original) && self.branches.iter().all(has_same_bases)
    }
}

fn remove_rows_before(loaded: &LoadedSegment, row: usize) -> Result<EvidenceSegment, FormatError> {
    let (mut segment, SequenceRange { first, last }) = (loaded.to_evidence(), loaded.segment.sequences);
    if row > 0 {
        let sequences = SequenceRange::new(first + row as u64, last);
        segment.bytes = slice_segment(&loaded.segment, sequences, loaded.get_previous_hash(row))?;
        segment.earlier_receipts.retain(|receipt| sequences.contains(receipt.sequence));
    }
    Ok(segment)
}
