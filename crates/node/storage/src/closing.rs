//! Finds the entries after a window up to the watermark that settles it.

use cbb_causality::{ClockPolicy, Closing, ClosingSearch, Narrowed, Window, has_watermark_promise};
use cbb_format::{SequenceRange, SourceList, Summary, SummaryFlags, watermark};

use crate::{BlockSummary, SearchInterrupt, StreamIndex};

/// Returns whether `summary` can have a source list of `boot` or of a later boot. A list ends with its boot.
fn has_source_list(summary: &Summary, boot: u32) -> bool {
    summary.last.boot >= boot && summary.has_type(SourceList::TYPE)
}

impl StreamIndex<'_> {
    /// Returns the last stored block that starts before `sequence` and can have a source list of `boot`.
    pub fn find_last_source_list(&self, sequence: u64, boot: u32) -> Result<Option<BlockSummary>, SearchInterrupt> {
        let Some(last) = sequence.checked_sub(1) else { return Ok(None) };
        let block = self.find_last_block(SequenceRange::new(0, last), |summary| has_source_list(summary, boot))?;
        Ok(block.filter(|block| !block.flags.intersects(SummaryFlags::EXPIRED)))
    }

    /// Runs a [`ClosingSearch`] from the bracket of `narrowed`, which is for `summaries` of an unforked stream.
    /// With `splits_blocks`, the result has single records where those are readable.
    pub fn find_closing(
        &self,
        summaries: &[&Summary],
        narrowed: &Narrowed,
        window: Window,
        policy: &ClockPolicy,
        splits_blocks: bool,
    ) -> Result<Closing, SearchInterrupt> {
        let run = &summaries[narrowed.bracketed.clone()];
        // The archive can have the source list, and is not needed if the run shows the promise itself.
        let last_source_list = match run.first().filter(|_| !run.iter().copied().any(has_watermark_promise)) {
            Some(first) => self.find_last_source_list(first.range.sequences.first, first.first.boot)?,
            None => None,
        };
        let mut search = ClosingSearch::new(summaries, narrowed, last_source_list.as_deref(), window, policy);
        while let Some(sequence) = search.get_next_sequence()
            && let Some(block) = self.find_first_block(SequenceRange::new(sequence, u64::MAX), |_| true)?
        {
            let records = splits_blocks.then(|| self.split_block(&block)).flatten();
            // The block is ignored if its records have reached its end.
            records
                .into_iter()
                .flatten()
                .chain([Summary::clone(&block)])
                .for_each(|summary| search.add_summary(summary));
        }
        Ok(search.finish())
    }

    /// Returns entries that include, on each branch, those from the end of `window` to a watermark after it, by proven
    /// bounds alone. This serves a forked stream and a faulty clock, which summaries do not date.
    pub fn find_proven_closing(&self, window: Window) -> Result<Vec<SequenceRange>, SearchInterrupt> {
        let has_watermark = |summary: &Summary| watermark::find_min_lag_bound_ns(summary).is_some();
        if self.find_last_block(SequenceRange::ALL, has_watermark)?.is_none() {
            return Ok(Vec::new());
        }
        // One part in a thousand exceeds the drift bound.
        let end = window.to.saturating_add_unsigned(watermark::MAX_LAG_NS + watermark::MAX_LAG_NS / 1000);
        let mut ranges = Vec::new();
        for SequenceRange { first, last } in
            self.find_proven_ranges(window.to, end)?.iter().map(|range| range.sequences)
        {
            let next = self.find_first_block(SequenceRange::new(last + 1, u64::MAX), has_watermark)?;
            let held = self.find_last_block(SequenceRange::new(first, last), |_| true)?;
            ranges.extend(next.or(held).map(|block| SequenceRange::new(first, block.range.sequences.last)));
        }
        Ok(ranges)
    }
}
