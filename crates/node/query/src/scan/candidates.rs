//! Chooses by a replica's index the next records of a task that can have a match.

use cbb_causality::{ClockPolicy, Interval, Presence, RECEIPT_DELAY_NS, Window};
use cbb_format::{BoundingBox, EntryDelay, NameHash, SequenceRange, StreamClass, Summary, SummaryFlags};
use cbb_storage::{BlockSummary, SearchInterrupt, StreamIndex};

use super::messages::{Reduction, ScanStep, ScanTask, compute_rank};
use crate::lookup::window_search::estimate_part_times;
use crate::matching::filter::EventFilter;

/// About the memory of one evaluated entry without its payload.
pub(super) const ENTRY_BYTES: u64 = 250;
/// The most blocks of one task that a step visits. The search starts again after each read from the archive.
const MAX_VISITED_BLOCKS: usize = 64;
/// A box outside the area is expanded in steps of these powers of two, in millimetres: from 131 km down to 6 cm.
const EXPANSION_EXPONENTS: std::ops::Range<u32> = 6..28;

/// A record, or a whole block.
pub(super) struct Candidate {
    pub(super) sequences: SequenceRange,
    /// Contains the interval of each event that is not late.
    pub(super) bounds: Interval,
    /// The index in [`ScanStep::sites`] of the one site that all of those events belong to, if the bounds show it.
    pub(super) site_index: Option<usize>,
}

/// The result of [`CandidateSearch::find_candidates`]. The last three fields are those of a [`super::messages::TaskResult`].
#[derive(Default)]
pub(super) struct Candidates {
    pub(super) candidates: Vec<Candidate>,
    pub(super) remainder: Option<SequenceRange>,
    pub(super) has_tombstones: bool,
    pub(super) min_skipped_hlc: Option<u64>,
}

/// The search of one task's index.
pub(super) struct CandidateSearch<'a> {
    pub(super) step: &'a ScanStep,
    pub(super) task: &'a ScanTask,
    pub(super) policy: ClockPolicy,
    /// Whether the stream's sequences are out of the order of time, so that no bound excludes a block.
    pub(super) is_forked: bool,
}

/// Returns what is left of `remainder` after `scanned`, in the direction of a scan.
pub(super) fn advance_past(
    remainder: SequenceRange,
    scanned: SequenceRange,
    is_descending: bool,
) -> Option<SequenceRange> {
    match is_descending {
        true => SequenceRange::new(0, scanned.first.checked_sub(1)?).intersect(&remainder),
        false => SequenceRange::new(scanned.last + 1, u64::MAX).intersect(&remainder),
    }
}

/// Returns the nearest block that follows `sequences`, or precedes them if `is_descending`, and meets `predicate`.
pub(super) fn find_neighbour(
    index: &StreamIndex<'_>,
    sequences: SequenceRange,
    is_descending: bool,
    predicate: impl Fn(&Summary) -> bool,
) -> Result<Option<BlockSummary>, SearchInterrupt> {
    match advance_past(SequenceRange::ALL, sequences, is_descending) {
        Some(rest) if is_descending => index.find_last_block(rest, predicate),
        Some(rest) => index.find_first_block(rest, predicate),
        None => Ok(None),
    }
}

fn has_pose(summary: &Summary) -> bool {
    summary.bounds.is_some()
}

fn estimate_bytes(summary: &Summary) -> u64 {
    let is_tombstone = summary.flags.intersects(SummaryFlags::EXPIRED);
    if is_tombstone { ENTRY_BYTES } else { summary.payload_bytes + ENTRY_BYTES * summary.range.sequences.get_count() }
}

impl CandidateSearch<'_> {
    /// Returns the smallest window that contains every period.
    fn get_window(&self) -> Window {
        let enclose = |all: Window, (_, period): &(_, Window)| Window {
            from: all.from.min(period.from),
            to: all.to.max(period.to),
        };
        self.step.periods.iter().fold(self.step.periods[0].1, enclose)
    }

    /// With `is_near`, the registry or poses outside `summary` can put its entries in the area.
    fn can_match(&self, summary: &Summary, is_near: bool) -> bool {
        let can_match =
            |filter: &EventFilter| filter.can_match_kind(summary) && (is_near || filter.can_match_area(summary));
        summary.received_at >= self.get_window().get_min_receipt()
            && self.step.sites.iter().any(|site| can_match(&site.filter))
    }

    fn meets_area(&self, bounds: BoundingBox) -> bool {
        self.step.sites.iter().flat_map(|site| &site.filter.regions).any(|region| region.meets_box(bounds))
    }

    /// Returns whether the task's robot is registered in the area at some time.
    fn is_fixed_machine(&self) -> bool {
        self.step.sites.iter().any(|site| site.filter.fixed_machines.can_be_inside(self.task.stream.chain))
    }

    /// Returns whether `summary` can have the task's first event whose presence in the area is unknown.
    /// `pose_zone` is the zone of a pose before `summary`.
    fn can_be_unlocated(&self, summary: &Summary, pose_zone: Option<NameHash>) -> bool {
        let can_lack_location = |(site_index, period): &(usize, Window)| {
            let (filter, time) = (&self.step.sites[*site_index].filter, Interval::new(period.from, period.to));
            filter.regions.iter().enumerate().any(|(index, region)| {
                let registered = filter.fixed_machines.get_presence(self.task.stream.chain, index, time);
                (!summary.subjects.is_empty() || !matches!(registered, Presence::Outside(_)))
                    && region.can_lack_location(summary, pose_zone.filter(|_| summary.subjects.is_empty()))
            })
        };
        !self.task.has_unlocated_event && self.step.periods.iter().any(can_lack_location)
    }

    /// Returns the zone of the last pose before `block`, if the summaries show it.
    fn find_pose_zone(&self, index: &StreamIndex<'_>, block: &Summary) -> Result<Option<NameHash>, SearchInterrupt> {
        if !self.step.has_shape() {
            return Ok(None);
        }
        let previous = find_neighbour(index, block.range.sequences, true, has_pose)?;
        Ok(previous.filter(|previous| previous.zones.len() == 1).map(|previous| previous.zones[0]))
    }

    /// Returns whether the registry, or the line between the poses around an entry of `block`, can put it in the area.
    fn is_near_area(&self, index: &StreamIndex<'_>, block: &Summary) -> Result<bool, SearchInterrupt> {
        if self.is_fixed_machine()
            || (self.can_be_unlocated(block, None) && self.can_be_unlocated(block, self.find_pose_zone(index, block)?))
        {
            return Ok(true);
        } else if !self.step.has_shape() {
            return Ok(false);
        }
        // The neighbours of such a block can be on another branch, in the sealed stream, or behind other vehicles' poses.
        if self.is_forked || self.task.stream.class != StreamClass::Sealed || !block.subjects.is_empty() {
            return Ok(true);
        }
        let find_bounds = |is_descending| {
            let neighbour = find_neighbour(index, block.range.sequences, is_descending, has_pose)?;
            Ok::<_, SearchInterrupt>(neighbour.map(|neighbour| (neighbour.bounds, !neighbour.subjects.is_empty())))
        };
        let (previous, is_previous_shared) = find_bounds(true)?.unwrap_or_default();
        let (next, is_next_shared) = find_bounds(false)?.unwrap_or_default();
        let lines = [(previous, block.bounds.or(next)), (block.bounds.or(previous), next)];
        let mut boxes = lines.into_iter().filter_map(|(start, end)| BoundingBox::union(start, end));
        Ok(is_previous_shared || is_next_shared || boxes.any(|bounds| self.meets_area(bounds)))
    }

    /// Returns a large box that has `bounds`, which miss the area, and misses the area too. So does any line within it.
    fn expand_outside_area(&self, mut bounds: BoundingBox) -> BoundingBox {
        for distance_mm in EXPANSION_EXPONENTS.rev().map(|exponent| 1 << exponent) {
            for side_index in 0..4 {
                let mut expanded = bounds;
                match side_index {
                    0 => expanded.min_x_mm = bounds.min_x_mm.saturating_sub(distance_mm),
                    1 => expanded.min_y_mm = bounds.min_y_mm.saturating_sub(distance_mm),
                    2 => expanded.max_x_mm = bounds.max_x_mm.saturating_add(distance_mm),
                    _ => expanded.max_y_mm = bounds.max_y_mm.saturating_add(distance_mm),
                }
                if !self.meets_area(expanded) {
                    bounds = expanded;
                }
            }
        }
        bounds
    }

    /// Returns the part of `remainder` that can be in the area, after a `block` that is neither in it nor near it.
    fn skip_distant_blocks(
        &self,
        index: &StreamIndex<'_>,
        block: &Summary,
        remainder: SequenceRange,
    ) -> Result<Option<SequenceRange>, SearchInterrupt> {
        let is_descending = self.step.is_descending();
        let Some(rest) = advance_past(remainder, block.range.sequences, is_descending) else { return Ok(None) };
        let has_shape = self.step.has_shape();
        let following =
            if has_shape { find_neighbour(index, block.range.sequences, is_descending, has_pose)? } else { None };
        let outside = following.and_then(|following| following.bounds).map(|bounds| self.expand_outside_area(bounds));
        // A descending scan passes that pose, and no pose locates the entries before the first one.
        let pose_zone = if self.can_be_unlocated(block, None) { self.find_pose_zone(index, block)? } else { None };
        let first_pose = match is_descending && pose_zone.is_some() {
            true => index.find_first_block(SequenceRange::ALL, has_pose)?.map(|block| block.range.sequences.first),
            false => None,
        };
        let can_be_inside = |summary: &Summary| {
            let pose_zone = pose_zone.filter(|_| first_pose.is_none_or(|first| first < summary.range.sequences.first));
            (has_shape && (BoundingBox::union(outside, summary.bounds) != outside || !summary.subjects.is_empty()))
                || pose_zone.is_some_and(|zone| summary.zones[..] != [zone])
                || self.can_be_unlocated(summary, pose_zone)
                || self.step.sites.iter().any(|site| site.filter.can_match_area(summary))
        };
        let Some(inside) = find_neighbour(index, block.range.sequences, is_descending, can_be_inside)? else {
            return Ok(None);
        };
        // The entries since the last pose before that block have its first pose as a neighbour.
        let approach =
            if has_shape { find_neighbour(index, inside.range.sequences, !is_descending, has_pose)? } else { None };
        // Without a pose in between, they have the same neighbours as the end of `block`, which is not near.
        let after_block = advance_past(SequenceRange::ALL, block.range.sequences, is_descending).unwrap_or(rest);
        let approach = approach.filter(|approach| after_block.intersect(&approach.range.sequences).is_some());
        let SequenceRange { first, last } = approach.unwrap_or(inside).range.sequences;
        Ok(rest.intersect(&if is_descending {
            SequenceRange::new(0, last)
        } else {
            SequenceRange::new(first, u64::MAX)
        }))
    }

    pub(super) fn find_candidates(&self, index: &StreamIndex<'_>) -> Result<Candidates, SearchInterrupt> {
        let (mut found, mut byte_count) =
            (Candidates { remainder: Some(self.task.sequences), ..Candidates::default() }, 0);
        for _ in 0..MAX_VISITED_BLOCKS {
            let Some(remainder) = found.remainder.filter(|_| byte_count < self.step.max_task_bytes) else { break };
            let can_match = |summary: &Summary| {
                self.can_match(
                    summary,
                    self.step.has_shape() || self.is_fixed_machine() || self.can_be_unlocated(summary, None),
                )
            };
            let block = match self.step.is_descending() {
                true => index.find_last_block(remainder, can_match)?,
                false => index.find_first_block(remainder, can_match)?,
            };
            let Some(block) = block else {
                found.remainder = None;
                break;
            };
            let is_near = self.is_near_area(index, &block)?;
            if !self.can_match(&block, is_near) {
                found.remainder = self.skip_distant_blocks(index, &block, remainder)?;
                continue;
            }
            let mut parts = vec![Summary::clone(&block)];
            let mut times = self.estimate_times(index, &block, &parts)?;
            // Another branch of a fork can have a match at the sequences of a record that has none.
            let is_divided = !self.is_forked
                && self.can_contain_match(&block, times[0])
                && (self.step.sites.iter().any(|site| site.filter.has_header_conditions())
                    || self.find_site(&block, times[0]).is_none()
                    || estimate_bytes(&block) > self.step.max_task_bytes);
            if let Some(records) = is_divided.then(|| index.split_block(&block)).flatten() {
                (times, parts) = (self.estimate_times(index, &block, &records)?, records);
            }
            let mut parts = Vec::from_iter(parts.iter().zip(times));
            if self.step.is_descending() {
                parts.reverse();
            }
            for (part, times) in parts {
                if byte_count < self.step.max_task_bytes && self.visit_part(part, times, is_near, &mut found) {
                    byte_count += estimate_bytes(part);
                }
            }
        }
        let scanned = found.remainder.map_or(Some(self.task.sequences), |remainder| {
            advance_past(self.task.sequences, remainder, !self.step.is_descending())
        });
        let from = self.get_window().from;
        let is_tombstone =
            |summary: &Summary| summary.flags.intersects(SummaryFlags::EXPIRED) && summary.received_at >= from;
        found.has_tombstones =
            scanned.map(|range| index.find_first_block(range, is_tombstone)).transpose()?.flatten().is_some();
        Ok(found)
    }

    fn estimate_times(
        &self,
        index: &StreamIndex<'_>,
        block: &Summary,
        parts: &[Summary],
    ) -> Result<Vec<[Interval; 2]>, SearchInterrupt> {
        if self.is_forked {
            return Ok(vec![[Interval::UNBOUNDED; 2]]);
        }
        let mut times = estimate_part_times(index, block, parts, &self.policy)?;
        // A salvaged or revoked block can have its anchors in the sealed stream, and its receipts then count later.
        for time in times.iter_mut().flatten().filter(|_| self.task.stream.class != StreamClass::Sealed) {
            time.latest = time.latest.saturating_add(RECEIPT_DELAY_NS);
        }
        Ok(times)
    }

    /// Adds `part` to `found` and returns true if it can have a match. Advances the remainder in either case.
    fn visit_part(
        &self,
        part: &Summary,
        times @ [first, last]: [Interval; 2],
        is_near: bool,
        found: &mut Candidates,
    ) -> bool {
        let Some(remainder) = found.remainder else { return false };
        let Some(sequences) = part.range.sequences.intersect(&remainder) else { return false };
        let (is_descending, window) = (self.step.is_descending(), self.get_window().add_max_delay());
        if let Reduction::Rank { max_rank: Some(max_rank), .. } = self.step.reduction
            && compute_rank(Interval::new(first.earliest, last.latest), is_descending) > max_rank
        {
            let can_be_in_window = !first.is_after(window) || self.task.late_records.overlaps(remainder);
            (found.remainder, found.min_skipped_hlc) = (None, can_be_in_window.then_some(part.first.hlc));
            return false;
        }
        found.remainder = advance_past(remainder, sequences, is_descending);
        if self.can_match(part, is_near) && self.can_contain_match(part, times) {
            let (bounds, site_index) = (bound_events(part, times), self.find_site(part, times));
            found.candidates.push(Candidate { sequences, bounds, site_index });
            return true;
        }
        if is_descending && last.is_before(window) {
            found.remainder = None;
        } else if !is_descending && first.is_after(window) {
            let find_late_part = |rest: SequenceRange| {
                let late_records =
                    self.task.late_records.get_ranges().iter().find_map(|range| range.intersect(&rest))?;
                Some(SequenceRange::new(late_records.first, rest.last))
            };
            found.remainder = found.remainder.and_then(find_late_part);
        }
        false
    }

    /// Returns whether an event of `summary`, whose ends have `times`, can be in one of the periods.
    fn can_contain_match(&self, summary: &Summary, times: [Interval; 2]) -> bool {
        self.task.late_records.overlaps(summary.range.sequences)
            || self.step.periods.iter().any(|(_, period)| bound_events(summary, times).overlaps(*period))
    }

    /// Returns [`Candidate::site_index`].
    fn find_site(&self, summary: &Summary, times: [Interval; 2]) -> Option<usize> {
        let bounds = bound_events(summary, times);
        let mut periods = self.step.periods.iter().filter(|(_, period)| bounds.overlaps(*period));
        let (site_index, period) = periods.next().filter(|_| periods.next().is_none())?;
        (period.from <= bounds.earliest && bounds.latest <= period.to).then_some(*site_index)
    }
}

/// Returns [`Candidate::bounds`].
fn bound_events(summary: &Summary, [first, last]: [Interval; 2]) -> Interval {
    let bounds = Interval::new(first.earliest, last.latest);
    if summary.flags.intersects(SummaryFlags::DELAYED) { bounds.add_delay(EntryDelay::MAX) } else { bounds }
}
