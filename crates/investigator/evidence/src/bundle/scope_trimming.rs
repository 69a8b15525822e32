//! Removes the entries of other sites that were read only because they share a record or a run with needed ones.

use cbb_causality::{EntryKind, Window};
use cbb_format::{FormatError, SequenceRange, system};

use super::rebatch::slice_segment;
use crate::chain::{Branch, find_entry};
use crate::segment::LoadedSegment;
use crate::{DecodedRobot, EvidenceError, EvidenceHeader, EvidenceSegment, FindingRecord, SiteScope};

impl DecodedRobot {
    /// Removes the entries outside `scope` at the start of each segment, unless the answer needs them. A bundle has the
    /// header of every entry of a segment, and a segment of backlog can reach minutes before a move.
    pub fn trim_to_scope(&mut self, header: &EvidenceHeader, scope: &SiteScope) -> Result<(), EvidenceError> {
        if self.coverage.is_none() || self.presence.is_some() || !scope.excludes_any_entry(self) {
            return Ok(());
        }
        for is_fallback in [false, true] {
            let mark_needed = |branch| self.mark_needed_entries(header, scope, branch, is_fallback);
            let mut trimmed = self.trim_segments(header, &Vec::from_iter(self.branches.iter().map(mark_needed)))?;
            if trimmed.has_verdicts_of(self) {
                trimmed.state_removed_losses(self, header.selection.window());
                *self = trimmed;
                break;
            }
        }
        Ok(())
    }

    /// Returns a copy whose segments start at their first entry that `is_needed`, by branch and index.
    fn trim_segments(&self, header: &EvidenceHeader, is_needed: &[Vec<bool>]) -> Result<Self, EvidenceError> {
        let trim = |loaded: &LoadedSegment| {
            let row = (0..loaded.decoded.get_entry_count()).find(|&row| {
                self.find_target(&loaded.decoded.get_token(row)).is_none_or(|it| is_needed[it.branch][it.index])
            })?;
            Some(remove_rows_before(loaded, row))
        };
        let segments = self.segments.iter().filter_map(trim).collect::<Result<_, _>>();
        let segments =
            segments.map_err(|cause| EvidenceError::InvalidSegment { robot: self.record.name.clone(), cause })?;
        let mut trimmed = self.clone();
        trimmed.segments = Default::default();
        trimmed.add_segments(header, segments)?;
        Ok(trimmed)
    }

    /// Returns whether the answer needs each entry of `branch`. The next anchor after a needed entry is needed
    /// inside the window, and with `is_fallback` also outside it, as is each declaration of a loss.
    fn mark_needed_entries(
        &self,
        header: &EvidenceHeader,
        scope: &SiteScope,
        branch: &Branch,
        is_fallback: bool,
    ) -> Vec<bool> {
        let (window, times) = (header.selection.window(), &branch.timeline.times);
        let parts = scope.list_windows(&self.record, window).into_iter();
        let scoped_window = parts.reduce(|first, last| Window { to: last.to, ..first }).unwrap_or(window);
        let mut awaits_anchor = false;
        let mark_entry = |index: usize| {
            let (entry, time) = (self.get_entry(branch.locations[index]), times[index].interval);
            let is_beyond_brackets = times.get(index + 1).is_some_and(|next| next.interval.is_before(window))
                || times[..index].last().is_some_and(|previous| previous.interval.is_after(scoped_window));
            let can_reach =
                |age_ms: u32| time.earliest.saturating_sub(i64::from(age_ms) * 1_000_000) <= scoped_window.to;
            let is_needed = !is_beyond_brackets
                || entry.header().sequence == 0
                || (entry.header().flags.retained && !time.is_after(scoped_window))
                || matches!(branch.entries[index].kind, EntryKind::Loss { age_ms, .. } if is_fallback || can_reach(age_ms))
                || scope.overlaps(&self.record, branch.get_event_time(index).interval);
            let is_dating = awaits_anchor
                && [system::CLOCK, system::ANCHOR].contains(&entry.event_type())
                && (is_fallback || time.overlaps(window));
            awaits_anchor = (awaits_anchor || is_needed) && entry.event_type() != system::ANCHOR;
            is_needed || is_dating
        };
        (0..branch.entries.len()).map(mark_entry).collect()
    }

    /// States each last overflow or recovery before `window` that only `original` has. Earlier retained entries stay unconfirmed.
    fn state_removed_losses(&mut self, original: &Self, window: Window) {
        for branch in &original.branches {
            let entries = &branch.entries[..branch.count_entries_before(window)];
            let find_removed = |predicate: fn(EntryKind) -> bool| {
                let index = entries.iter().rposition(|entry| predicate(entry.kind))?;
                let token = original.get_token(branch.locations[index]);
                self.find_target(&token).is_none().then_some(token.sequence)
            };
            let (name, chain) = (&original.record.name, branch.chain);
            let loss = find_removed(EntryKind::follows_lost_events);
            let recovery = find_removed(|kind| kind == EntryKind::Recovery);
            self.findings.extend(loss.map(|sequence| FindingRecord::from_discontinuity(name, chain, 0, sequence)));
            self.findings.extend(recovery.map(|sequence| FindingRecord::from_recovery(name, chain, sequence)));
        }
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
