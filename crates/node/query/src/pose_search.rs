//! Finds the entries outside a window's run that decide where a robot was during the window.

use std::ops::Range;

use cbb_causality::{MAX_HISTORY_ENTRIES, MAX_LINKING_ENTRIES, PoseNeighbours, Region, Window};
use cbb_format::{SequenceRange, SequenceSet, Summary, SummaryFlags, system};
use cbb_storage::{BlockSummary, SearchInterrupt, StreamIndex, StreamStatus};

/// The poses around the blocks that span a window.
pub(crate) struct PoseSearch<'a> {
    index: &'a StreamIndex<'a>,
    status: &'a StreamStatus,
    /// Empty for a selection without an area, which needs only the last pose.
    regions: &'a [Region<'a>],
    /// When the robot was in the site. Its other poses have the coordinates of another.
    placement: Window,
    /// Whether an overflow, a recovery or a tombstone lies between `previous_pose` and the blocks.
    has_discontinuity: bool,
    /// The entries of those blocks; `None` if there is nothing to search.
    span: Option<SequenceRange>,
    previous_pose: Option<BlockSummary>,
    next_pose: Option<BlockSummary>,
    /// The last earlier block with a subject, which shows whether the robot is a bridge.
    previous_subject: Option<BlockSummary>,
}

impl<'a> PoseSearch<'a> {
    /// Finds the blocks with a pose that are nearest to `run`.
    pub(crate) fn new(
        index: &'a StreamIndex<'a>,
        status: &'a StreamStatus,
        regions: &'a [Region<'a>],
        placement: Window,
        run: &[&Summary],
    ) -> Result<Self, SearchInterrupt> {
        let ranges = run.iter().map(|summary| summary.range.sequences);
        let span = ranges.reduce(|left, right| SequenceRange::new(left.first, left.last.max(right.last)));
        let mut search = Self {
            index,
            status,
            regions,
            placement,
            has_discontinuity: false,
            span,
            previous_pose: None,
            next_pose: None,
            previous_subject: None,
        };
        if let Some(last) = span.and_then(|span| span.first.checked_sub(1)) {
            let earlier = SequenceRange::new(0, last);
            search.previous_pose = index.find_last_block(earlier, |it| search.has_pose(it))?.filter(is_stored);
            if !regions.is_empty() {
                search.previous_subject =
                    index.find_last_block(earlier, |it| search.has_subject(it))?.filter(is_stored);
                let first = search.previous_pose.as_ref().map(|block| block.range.sequences.first);
                if let Some(first) = first.filter(|first| last - first <= MAX_LINKING_ENTRIES) {
                    let flags = SummaryFlags(SummaryFlags::OVERFLOW.0 | SummaryFlags::EXPIRED.0);
                    let block = index.find_last_block(SequenceRange::new(first, last), |it| {
                        it.flags.intersects(flags) || it.has_type(system::RECOVERY)
                    })?;
                    search.has_discontinuity = block.is_some();
                }
            }
        }
        if let Some(span) = span.filter(|_| !regions.is_empty()) {
            let later = SequenceRange::new(span.last + 1, SequenceRange::ALL.last);
            search.next_pose = index
                .find_first_block(later, |it| search.has_pose(it))?
                .filter(|it| is_stored(it) && !search.has_left(it));
        }
        Ok(search)
    }

    pub(crate) fn describe_neighbours(&self) -> PoseNeighbours<'_> {
        let previous = self.previous_pose.as_deref();
        let is_linked = |(it, span): (&Summary, SequenceRange)| {
            !self.has_discontinuity && self.can_link(it.range.sequences, span.first, MAX_LINKING_ENTRIES)
        };
        PoseNeighbours {
            previous,
            next: self.next_pose.as_deref(),
            is_previous_linked: previous.zip(self.span).is_some_and(is_linked),
            can_be_bridge: self.previous_subject.is_some(),
            has_moved: self.placement.from > i64::MIN,
        }
    }

    /// Returns what to read beside the `bracketed` ones of `parts`, which are the blocks or their records,
    /// and those of the ranges that are of another boot and need its anchors.
    ///
    /// With `splits_blocks`, those are single records.
    pub(crate) fn list_ranges(
        &self,
        parts: &[&Summary],
        bracketed: Range<usize>,
        splits_blocks: bool,
    ) -> Result<(Vec<SequenceRange>, SequenceSet), SearchInterrupt> {
        let run = &parts[bracketed.clone()];
        let (Some(span), Some(first), Some(last)) = (self.span, run.first(), run.last()) else {
            return Ok(Default::default());
        };
        let split = |block: &BlockSummary| {
            let records = splits_blocks.then(|| self.index.split_block(block)).flatten();
            records.unwrap_or_else(|| vec![Summary::clone(block)])
        };
        let is_in_span = |part: &&&Summary| span.contains(part.range.sequences.first);
        let find_previous = |block: &Option<BlockSummary>, predicate: &dyn Fn(&Summary) -> bool| {
            let earlier = parts[..bracketed.start].iter().rev().take_while(is_in_span).map(|&it| it.clone());
            earlier.chain(block.iter().flat_map(|block| split(block).into_iter().rev())).find(predicate)
        };
        let previous = find_previous(&self.previous_pose, &|it| self.has_pose(it));
        let (mut subject, mut next) = (None, None);
        if !self.regions.is_empty() {
            subject = find_previous(&self.previous_subject, &|it| self.has_subject(it));
            let later = parts[bracketed.end..].iter().take_while(is_in_span).map(|&it| it.clone());
            next = later.chain(self.next_pose.iter().flat_map(split)).find(|it| it.bounds.is_some());
        }
        let next = next.filter(|next| !self.has_left(next));

        let records = [(&previous, first.first.boot), (&subject, first.first.boot), (&next, last.last.boot)];
        let records = records.into_iter().filter_map(|(record, boot)| Some((record.as_ref()?, boot)));
        let undated = records.clone().filter(|(it, boot)| [it.first.boot, it.last.boot] != [*boot; 2]);
        let can_be_bridge = subject.is_some() || run.iter().any(|it| !it.subjects.is_empty());
        let zone_sets = || run.chunk_by(|left, right| left.zones == right.zones);
        // After a move, the zone can be that of the old site, and then decides nothing.
        let has_moved = self.placement.from > i64::MIN;
        let can_be_outdated = has_moved || run.iter().any(|it| it.has_type(system::UNCONFIRMED_ZONE));
        let needs_poses =
            self.regions.iter().any(|region| can_be_outdated || zone_sets().any(|it| region.needs_poses(it[0])));
        let needs_history =
            !self.regions.is_empty() && !has_moved && (can_be_bridge || (needs_poses && previous.is_none()));
        let starts = [
            needs_history.then_some((SequenceRange::new(0, 0), MAX_HISTORY_ENTRIES)),
            previous.as_ref().filter(|_| needs_poses).map(|it| (it.range.sequences, MAX_LINKING_ENTRIES)),
        ];
        let end = first.range.sequences.first;
        let links = starts.into_iter().flatten().filter(|&(start, limit)| self.can_link(start, end, limit));
        let links = links.map(|(start, _)| SequenceRange::new(start.first, end));
        // Each vehicle has its own next pose. With a longer history, a bridge is selected whatever those are.
        let needs_next_poses = needs_history && can_be_bridge && end <= MAX_HISTORY_ENTRIES;
        let lookahead = if needs_next_poses { self.list_lookahead(last.range.sequences.last)? } else { Vec::new() };
        // Without its anchors, a boot at the next site can be taken for one at this site.
        let undated_end = lookahead.last().copied().filter(|_| self.placement.to < i64::MAX);
        Ok((
            records.map(|(it, _)| it.range.sequences).chain(links).chain(lookahead).collect(),
            undated.map(|(it, _)| it.range.sequences).chain(undated_end).collect(),
        ))
    }

    /// Returns the entries after `sequence` in which an evaluation looks for each vehicle's next pose, and the
    /// next held one, which shows that the chain goes on. They end at a departure.
    fn list_lookahead(&self, sequence: u64) -> Result<Vec<SequenceRange>, SearchInterrupt> {
        let held = self.status.ranges.iter().map(|range| range.sequences);
        let mut lookahead = SequenceRange::new(sequence, sequence.saturating_add(MAX_HISTORY_ENTRIES));
        let mut next = held.clone().find(|it| it.last > lookahead.last).map(|it| it.first.max(lookahead.last + 1));
        if self.placement.to < i64::MAX {
            (lookahead.last, next) = (self.find_last_before_departure(lookahead)?, None);
        }
        Ok(held.filter_map(|it| it.intersect(&lookahead)).chain(next.map(|it| SequenceRange::new(it, it))).collect())
    }

    /// Returns the last of `sequences` that precedes every record from after the departure, or else the first.
    fn find_last_before_departure(&self, sequences: SequenceRange) -> Result<u64, SearchInterrupt> {
        let mut unsearched = sequences;
        while unsearched.first <= unsearched.last
            && let Some(block) = self.index.find_first_block(unsearched, |it| it.received_at > self.placement.to)?
        {
            let records = self.index.split_block(&block).unwrap_or_else(|| vec![Summary::clone(&block)]);
            if let Some(record) = records.iter().find(|record| self.has_left(record)) {
                return Ok(record.range.sequences.first.saturating_sub(1).max(sequences.first));
            }
            unsearched.first = block.range.sequences.last + 1;
        }
        Ok(sequences.last)
    }

    /// Returns whether the robot's own estimate dates all of the record or block `summary` after its departure.
    fn has_left(&self, summary: &Summary) -> bool {
        let duration = summary.last.monotonic_time.saturating_sub(summary.first.monotonic_time);
        let start = summary.time_estimate.map(|it| it.earliest.saturating_sub_unsigned(duration.saturating_mul(2)));
        summary.first.boot == summary.last.boot && start.is_some_and(|start| start > self.placement.to)
    }

    fn has_pose(&self, summary: &Summary) -> bool {
        summary.bounds.is_some() && summary.received_at >= self.placement.from
    }

    fn has_subject(&self, summary: &Summary) -> bool {
        !summary.subjects.is_empty() && summary.received_at >= self.placement.from
    }

    /// Returns whether the replica holds every entry from `start` to `last`, which is within `limit` of some entry of `start`.
    fn can_link(&self, start: SequenceRange, last: u64, limit: u64) -> bool {
        let is_enclosing = |held: SequenceRange| held.contains(start.first) && held.contains(last);
        start.first < last
            && last.saturating_sub(start.last) <= limit
            && self.status.ranges.iter().any(|range| is_enclosing(range.sequences))
    }
}

fn is_stored(block: &BlockSummary) -> bool {
    !block.flags.intersects(SummaryFlags::EXPIRED)
}
