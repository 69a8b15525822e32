//! Decides from the local index whether a robot that a selection does not name can lack events of its window.
//!
//! Such events can name a selected robot as a subject. Every query by robot runs this for each other robot of the site,
//! so it reads no record and no archived page (`journal/decisions/observer-coverage.md`).

use cbb_causality::{ClockPolicy, Interval, Window};
use cbb_format::{SequenceRange, Summary, SummaryFlags, loss, system, watermark};
use cbb_storage::{BlockSummary, SearchInterrupt, StreamIndex, StreamStatus};

use crate::lookup::record_search::{get_end_time, has_left};
use crate::lookup::window_search::estimate_part_times;

/// Returns whether the index shows that the sealed stream of `status` has every event of `window`.
pub(crate) fn is_window_stored(
    index: &StreamIndex<'_>,
    status: &StreamStatus,
    window: Window,
    policy: &ClockPolicy,
) -> Result<bool, SearchInterrupt> {
    index.search_without_archive(|index| {
        let check = WindowCheck { index, window, policy };
        Ok(!status.is_forked && check.is_settled_before(u64::MAX)? && !check.has_hole(status)? && !check.has_loss()?)
    })
}

struct WindowCheck<'a> {
    index: &'a StreamIndex<'a>,
    window: Window,
    policy: &'a ClockPolicy,
}

impl WindowCheck<'_> {
    /// Returns the records of `block`, or itself if those are not local, each with the bounds of its two ends.
    fn list_parts(&self, block: &BlockSummary) -> Result<Vec<(Summary, [Interval; 2])>, SearchInterrupt> {
        let parts = self.index.split_block(block).unwrap_or_else(|| vec![Summary::clone(block)]);
        let times = estimate_part_times(self.index, block, &parts, self.policy)?;
        Ok(parts.into_iter().zip(times).collect())
    }

    /// Returns whether a watermark before sequence `end` is after the window. In a boot without any, an entry suffices.
    fn is_settled_before(&self, end: u64) -> Result<bool, SearchInterrupt> {
        let Some(earlier) = end.checked_sub(1).map(|last| SequenceRange::new(0, last)) else { return Ok(false) };
        let has_watermark = |summary: &Summary| watermark::find_min_lag_bound_ns(summary).is_some();
        // For a robot that is offline, this ends each search at the index's root.
        let ends_later = |summary: &Summary| get_end_time(summary) > self.window.to;
        let Some(block) =
            self.index.find_last_block(earlier, |summary| ends_later(summary) && has_watermark(summary))?
        else {
            let Some(block) = self.index.find_last_block(earlier, ends_later)? else { return Ok(false) };
            let is_later = |(part, [_, last]): &(Summary, [Interval; 2])| {
                part.range.sequences.last < end && last.is_after(self.window)
            };
            return Ok(self.index.find_last_block(earlier, has_watermark)?.is_none()
                && self.list_parts(&block)?.iter().any(is_later));
        };
        // A watermark is after the window if its entry is after this time.
        let get_deadline = |summary: &Summary| {
            self.window.to.saturating_add_unsigned(watermark::find_min_lag_bound_ns(summary).unwrap_or(u64::MAX))
        };
        if block.range.sequences.last < end && has_left(&block, get_deadline(&block)) {
            return Ok(true);
        }
        let parts = self.list_parts(&block)?;
        let is_settling = |(part, [first, last]): &(Summary, [Interval; 2])| {
            // An archived extent can be hours long, and a source that lags by more is declared lost.
            let earliest = first.earliest.max(last.earliest.saturating_sub_unsigned(watermark::MAX_LAG_NS));
            part.range.sequences.last < end && earliest > get_deadline(part)
        };
        let first = block.range.sequences.first;
        Ok(parts.iter().any(is_settling) || (block.range.sequences.last >= end && self.is_settled_before(first)?))
    }

    /// Returns whether entries that the stream lacks before its last one can have events of the window.
    fn has_hole(&self, status: &StreamStatus) -> Result<bool, SearchInterrupt> {
        let mut hole_start = 0;
        for SequenceRange { first, last } in status.ranges.iter().map(|range| range.sequences) {
            if first > hole_start {
                let next = self.index.find_first_block(SequenceRange::new(first, first), |_| true)?;
                if !next.map_or(Ok(false), |next| self.starts_before_window(&next))? {
                    return Ok(!self.is_settled_before(hole_start)?);
                }
            }
            hole_start = last + 1;
        }
        Ok(false)
    }

    fn starts_before_window(&self, block: &BlockSummary) -> Result<bool, SearchInterrupt> {
        Ok(get_end_time(block) < self.window.from
            || (!has_left(block, self.window.from) && self.list_parts(block)?[0].1[0].is_before(self.window)))
    }

    /// Returns whether an overflow, an unclean restart, a declared loss or retention can have cost events of the window.
    fn has_loss(&self) -> Result<bool, SearchInterrupt> {
        // Such a loss starts at the last watermark before its entry, or later.
        let follows_loss = |summary: &Summary| {
            summary.flags.intersects(SummaryFlags(SummaryFlags::OVERFLOW.0 | SummaryFlags::EXPIRED.0))
                || summary.has_type(system::RECOVERY)
        };
        let get_deadline =
            |summary: &Summary| self.window.to.saturating_add_unsigned(loss::get_max_declared_age_ns(summary));
        let (mut unsearched, mut is_settled) = (SequenceRange::ALL, false);
        while let Some(block) = self.index.find_first_block(unsearched, |summary| {
            summary.received_at >= self.window.get_min_receipt()
                && ((!is_settled && follows_loss(summary))
                    || (loss::is_declared(summary) && !has_left(summary, get_deadline(summary))))
        })? {
            unsearched.first = block.range.sequences.last + 1;
            if get_end_time(&block) < self.window.from {
                continue;
            }
            for (part, [first, _]) in
                self.list_parts(&block)?.iter().filter(|(_, [_, last])| !last.is_before(self.window))
            {
                if loss::is_declared(part) && first.earliest <= get_deadline(part) {
                    return Ok(true);
                } else if !is_settled && follows_loss(part) {
                    is_settled = self.is_settled_before(part.range.sequences.first)?;
                    if !is_settled {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }
}
