//! The part of a [`PresenceRecord`](crate::PresenceRecord) that depends on source lists and watermarks.

use cbb_format::system::SystemEvent;
use cbb_format::{ClockReading, EntryDelay, SourceDescription, SourceList, Summary, SummaryFlags, watermark};

use crate::closing::bound_watermark;
use crate::narrowing::{estimate_inner_time, is_unclean_restart};
use crate::watermark::subtract_lag;
use crate::{EntryKind, Hole, Interval, PresencePlanner, estimate_end_times, list_window_sources};

/// Which system entries of a summary a [`PresencePlanner`] needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatementKind {
    /// Every source list.
    SourceLists,
    /// The last watermark. Earlier ones may precede it.
    LastWatermark,
}

impl StatementKind {
    /// Returns whether `summary` can have such an entry.
    pub fn is_in(self, summary: &Summary) -> bool {
        match self {
            Self::SourceLists => summary.has_type(SourceList::TYPE),
            Self::LastWatermark => watermark::find_min_lag_bound_ns(summary).is_some(),
        }
    }
}

/// A system entry that was read from its record.
#[derive(Clone, Debug)]
pub struct Statement {
    /// The entry's sequence.
    pub sequence: u64,
    /// The entry's clocks.
    pub clocks: ClockReading,
    /// The entry's payload.
    pub event: SystemEvent,
}

/// The summaries around a window, with the source lists in them.
pub(crate) struct StatedChain<'a> {
    planner: &'a PresencePlanner<'a>,
    /// The planner's summaries and its closing ones, in ascending order.
    summaries: Vec<&'a Summary>,
    /// The index after that of the last closing summary.
    end: usize,
    /// The last lists before the run, and every later one up to `end`.
    lists: Vec<Statement>,
}

impl<'a> StatedChain<'a> {
    pub fn read<E>(
        planner: &'a PresencePlanner<'a>,
        read_statements: &mut impl FnMut(&Summary, StatementKind) -> Result<Vec<Statement>, E>,
    ) -> Result<Self, E> {
        let (earlier, later) = planner.summaries.split_at(planner.narrowed.bracketed.end);
        let mut summaries = Vec::from_iter(earlier.iter().copied().chain(&planner.closing.summaries));
        let (end, last_sequence) = (summaries.len(), summaries.last().map(|summary| summary.range.sequences.last));
        summaries.extend(later.iter().filter(|candidate| Some(candidate.range.sequences.first) > last_sequence));
        let mut lists = Vec::new();
        for summary in planner.last_source_list.iter().chain(&summaries[planner.narrowed.bracketed.start..end]) {
            if StatementKind::SourceLists.is_in(summary) {
                lists.extend(read_statements(summary, StatementKind::SourceLists)?);
            }
        }
        Ok(Self { planner, summaries, end, lists })
    }

    fn promises_watermarks(&self, boot: u32) -> bool {
        let has_watermark = |summary: &&Summary| {
            [summary.first.boot, summary.last.boot] == [boot; 2] && StatementKind::LastWatermark.is_in(summary)
        };
        self.lists.iter().any(|list| list.clocks.boot == boot) || self.summaries.iter().any(has_watermark)
    }

    /// Returns whether every boot from `first_boot` to the end of the closing promises watermarks.
    pub fn is_final(&self, first_boot: u32) -> bool {
        let last_boot = self.summaries[self.end - 1].last.boot;
        let mut boots = first_boot.max(last_boot.min(1))..=last_boot;
        !boots.is_empty() && boots.all(|boot| self.promises_watermarks(boot))
    }

    /// Returns the sources of the window, which starts in `first_boot`.
    pub fn list_sources(&self, first_boot: u32) -> Vec<SourceDescription> {
        let PresencePlanner { window, policy, narrowed, .. } = self.planner;
        let start = self.summaries[narrowed.bracketed.start].range.sequences.first;
        let lists = self.lists.iter().filter_map(|Statement { sequence, clocks, event }| {
            let SystemEvent::Sources(list) = event else { return None };
            let time = match *sequence < start {
                true => Interval::new(i64::MIN, i64::MIN),
                false => estimate_inner_time(&self.summaries, *sequence, *clocks, policy).interval,
            };
            Some((clocks.boot, time, list))
        });
        list_window_sources(lists, first_boot, *window)
    }

    /// Returns the holes and the unclean restarts that overlap the window. Each starts at the settled time of the
    /// entry before it. Every summary of the run and of the closing must be of one boot.
    pub fn list_holes<E>(
        &self,
        read_statements: &mut impl FnMut(&Summary, StatementKind) -> Result<Vec<Statement>, E>,
    ) -> Result<Vec<Hole>, E> {
        let PresencePlanner { window, policy, narrowed, .. } = *self.planner;
        let times = estimate_end_times(self.summaries.iter().copied(), policy);
        let (mut holes, mut next) = (Vec::new(), Hole::ALL);
        // A lower bound on the settled time, and the last summary with a watermark that can raise that bound.
        let (mut settled_time, mut last_watermark) = (i64::MIN, None::<&Summary>);
        let mut settle = |time: i64, last_watermark: Option<&Summary>| {
            let Some(summary) = last_watermark else { return Ok(time) };
            let get_time = |Statement { sequence, clocks, event }: &Statement| {
                let SystemEvent::Watermark(watermark) = event else { return None };
                let lag_ms = EntryKind::round_lag(watermark.get_lag_ns(clocks.monotonic_time));
                Some(subtract_lag(estimate_inner_time(&self.summaries, *sequence, *clocks, policy), lag_ms))
            };
            let statements = read_statements(summary, StatementKind::LastWatermark)?;
            Ok(statements.iter().rev().find_map(get_time).map_or(time, |watermark_time| watermark_time.max(time)))
        };
        for (index, (&summary, [start, end])) in self.summaries[..self.end].iter().zip(times).enumerate() {
            let sequences = summary.range.sequences;
            if sequences.first > next.first_sequence
                || (index > 0 && is_unclean_restart(self.summaries[index - 1], summary))
            {
                let from = settle(settled_time, last_watermark.take())?;
                holes.push(Hole { last_sequence: sequences.first - 1, from, to: start.interval.latest, ..next });
                settled_time = from.max(start.interval.earliest);
            }
            if index < narrowed.bracketed.start || end.interval.is_before(window) {
                // Any time before the window gives the same spans.
                settled_time = settled_time.max(end.interval.earliest);
            } else if !self.promises_watermarks(summary.last.boot) {
                let has_ended = summary.flags.intersects(SummaryFlags::SHUTDOWN) || sequences.last == 0;
                let delay = if has_ended { EntryDelay::ZERO } else { EntryDelay::MAX };
                settled_time = settled_time.max(end.interval.add_delay(delay).earliest);
            } else if let Some(time) = bound_watermark(summary, start) {
                settled_time = settled_time.max(time);
                last_watermark = Some(summary).filter(|_| settled_time <= window.to);
            }
            next = Hole { first_sequence: sequences.last + 1, last_zone: summary.last_zone.to_string(), ..Hole::ALL };
        }
        holes.push(Hole { from: settle(settled_time, last_watermark)?, ..next });
        holes.retain(|hole| Interval::new(hole.from, hole.to).overlaps(window));
        Ok(holes)
    }
}
