//! Streamed entries: the inside of a robot's window, which replicas send to a client as it is stored.
//!
//! The planning node decodes only the entries around them. It knows the streamed ones by the metadata
//! of their records, which has all that can change a verdict. The verifier recomputes everything.

use cbb_format::{ChainId, StreamClass};

use crate::streamed_entries::{Page, StreamedEntries};
use crate::{DecodedRobot, EvidenceError, EvidenceHeader, Request, TimeBasis};

impl DecodedRobot {
    /// Like [`Self::remove_streamed`], unless the decoded entries confirm the streamed ones.
    pub fn remove_invalid_streamed(
        &mut self,
        header: &EvidenceHeader,
    ) -> Result<Option<(ChainId, Request)>, EvidenceError> {
        if self.streamed.as_ref().is_none_or(|streamed| self.confirms_streamed(header, streamed)) {
            return Ok(None);
        }
        self.remove_streamed(header)
    }

    /// Removes any streamed entries, and returns the request that reads them.
    pub fn remove_streamed(&mut self, header: &EvidenceHeader) -> Result<Option<(ChainId, Request)>, EvidenceError> {
        let Some(streamed) = self.streamed.take() else { return Ok(None) };
        self.skipped = Vec::new();
        self.relink(header).map(|()| Some((streamed.stream.chain, Request::Entries(streamed.sequences))))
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
