//! Builds a robot's [`PresenceRecord`] from the summaries and the seals in an index.

use cbb_format::{ClockReading, Seal, SealBody, Summary, SummaryFlags, system};

use crate::geometry::Overlap;
use crate::narrowing::{estimate_inner_time, has_branches};
use crate::presence_holes::StatedChain;
use crate::presence_planner::{PoseNeighbours, PresencePlanner};
use crate::presence_prefix::can_end_prefix;
use crate::{
    Hole, IndexedAbsence, Interval, MAX_LINKING_ENTRIES, Narrowed, Presence, PresenceRecord, Region, Statement,
    StatementKind, to_signed_time,
};

/// The number of summaries after a window that are tried for a seal which is certainly after it.
const MAX_SEAL_CANDIDATES: usize = 8;
/// A robot with more zone intervals in the window is read in full.
const MAX_ZONE_INTERVALS: usize = 1024;

/// A hash-linked run: the sequence before which it needs no seal, and its last summary.
type StoredRun<'a> = (u64, &'a Summary);

impl PresencePlanner<'_> {
    /// Returns the record that stands for the entries of `narrowed`, if the answer needs none of those.
    /// `read_seal` returns the seal at a sequence, and `read_statements` some system entries of a summary.
    /// `read_prefix` returns the result of [`encode_prefix`](crate::encode_prefix) for a last sequence.
    pub fn find_record<E>(
        &self,
        mut read_seal: impl FnMut(u64) -> Result<Seal, E>,
        mut read_statements: impl FnMut(&Summary, StatementKind) -> Result<Vec<Statement>, E>,
        mut read_prefix: impl FnMut(u64) -> Result<Option<Vec<u8>>, E>,
    ) -> Result<Option<PresenceRecord>, E> {
        let run = self.get_run();
        let needed_flags = SummaryFlags(SummaryFlags::UNMERGED.0 | SummaryFlags::EXPIRED.0);
        let is_needed = |summary: &&Summary| {
            !summary.subjects.is_empty()
                || summary.flags.intersects(needed_flags)
                || summary.has_type(system::UNCONFIRMED_ZONE)
        };
        // A bundle reads such a robot and names its expired payloads, so a query must too.
        let needs_proof = self.needs_proof || run.iter().any(|member| member.flags.intersects(SummaryFlags::REDACTED));
        let overlaps = Vec::from_iter(self.regions.iter().map(|region| {
            run.chunk_by(|left, right| left.zones == right.zones).map(|group| region.measure_zones(group[0])).max()
        }));
        let is_candidate = |index: &usize| overlaps[*index].is_some_and(|overlap| overlap != Overlap::Whole);
        let candidates = (0..overlaps.len()).filter(is_candidate);
        // The poses of such a summary can be a vehicle's, and the robot's own next pose then follows later.
        let can_hide_next_pose = self.neighbours.next.is_some_and(|next| !next.subjects.is_empty())
            && self.neighbours.previous.iter().chain(run).any(|summary| summary.bounds.is_some())
            && self.regions.iter().any(Region::has_shape);
        if self.neighbours.can_be_bridge
            || can_hide_next_pose
            || run.iter().any(is_needed)
            || candidates.clone().next().is_none()
        {
            return Ok(None);
        }
        let is_settled = self.narrowed.is_regular && self.closing.is_settled;
        if !is_settled && !self.can_list_holes() {
            return Ok(None);
        }
        let chain = StatedChain::read(self, &mut read_statements)?;
        let holes = if is_settled { Vec::new() } else { chain.list_holes(&mut read_statements)? };
        let Some(runs) = self.list_stored_runs(&holes) else {
            return Ok(None);
        };
        let mut record = PresenceRecord { holes, ..PresenceRecord::default() };
        for region_index in candidates {
            let region = &self.regions[region_index];
            let poses = self.neighbours.previous.into_iter().chain(run.iter().copied()).chain(self.neighbours.next);
            let is_missed = !region.meets_path(poses.filter_map(|summary| summary.bounds));
            record.indexed_absence = overlaps[region_index]
                .filter(|_| is_missed && !needs_proof)
                .and_then(|overlap| self.find_indexed_absence(region_index, overlap))
                .filter(|absence| absence.is_conclusive || record.holes.is_empty());
            let is_apart = |(_, last): &StoredRun<'_>| region.measure_zone(&last.last_zone) == Overlap::Disjoint;
            if record.indexed_absence.is_none() && !runs.iter().all(is_apart) {
                continue;
            }
            if record.seals.is_empty() && !self.add_seals(&mut record, &runs, &mut read_seal, &mut read_prefix)? {
                break;
            }
            let presence = region.locate_zone_intervals(record.get_locating_seals(), record.indexed_absence);
            if matches!(presence, Presence::Outside(_))
                && (is_missed || self.are_outer_lines_outside(region, &record, &mut read_seal)?)
            {
                let first_boot = record.seals[0].body.boot;
                record.is_final = record.holes.is_empty()
                    && chain.is_final(first_boot)
                    && !(region.has_shape() && self.awaits_pose());
                record.sources = chain.list_sources(first_boot);
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// Returns whether the robot has a pose, and the summaries show none after the window. The line to its next pose
    /// can then still meet a region.
    fn awaits_pose(&self) -> bool {
        let has_pose = |summaries: &[&Summary]| summaries.iter().any(|summary| summary.bounds.is_some());
        let later = &self.summaries[self.narrowed.overlapping.end.min(self.summaries.len())..];
        (self.neighbours.previous.is_some() || has_pose(self.get_run()))
            && self.neighbours.next.is_none()
            && !has_pose(later)
    }

    fn get_run(&self) -> &[&Summary] {
        &self.summaries[self.narrowed.bracketed.clone()]
    }

    /// Returns whether the summaries show all that is missing of the window. Otherwise only entries can.
    fn can_list_holes(&self) -> bool {
        let irregular = [SummaryFlags::OVERFLOW, SummaryFlags::REDACTED, SummaryFlags::EXPIRED];
        let has_irregular_flag = |summary: &&Summary| irregular.iter().any(|&flag| summary.flags.intersects(flag));
        let summaries = Vec::from_iter(
            self.summaries[..self.narrowed.bracketed.end].iter().copied().chain(&self.closing.summaries),
        );
        let is_opaque = |summary: &&Summary| {
            summary.first.boot != summary.last.boot || summary.flags.intersects(SummaryFlags::EXPIRED)
        };
        (self.narrowed.is_regular || !self.get_run().iter().any(has_irregular_flag))
            && !summaries[self.narrowed.bracketed.start..].iter().any(is_opaque)
            && !has_branches(self.summaries)
            && !has_branches(&summaries)
    }

    /// Returns the runs that need seals, given the `holes` of the window, unless the robot must be read.
    fn list_stored_runs(&self, holes: &[Hole]) -> Option<Vec<StoredRun<'_>>> {
        let Narrowed { bracketed, overlapping, is_regular, .. } = self.narrowed;
        if holes.is_empty() {
            let mut later = self.summaries[bracketed.end - 1..].iter().take(MAX_SEAL_CANDIDATES);
            return Some(vec![(0, *later.find(|summary| *is_regular && self.is_sealed_after(summary))?)]);
        }
        let entry_count: u64 = self.get_run().iter().map(|summary| summary.range.sequences.get_count()).sum();
        if !overlapping.is_empty() && entry_count < self.min_attested_entries {
            return None;
        }
        let stored = &self.summaries[bracketed.start..overlapping.end.max(bracketed.start)];
        let runs = stored.chunk_by(|left, right| left.range.is_continued_by(&right.range));
        let runs = Vec::from_iter(runs.map(|run| (run[0].range.sequences.first, run[run.len() - 1])));
        Some(runs).filter(|runs| !runs.is_empty())
    }

    /// Adds a seal of each zone interval of `runs`, and returns whether `record` is then complete.
    fn add_seals<E>(
        &self,
        record: &mut PresenceRecord,
        runs: &[StoredRun<'_>],
        read_seal: &mut impl FnMut(u64) -> Result<Seal, E>,
        read_prefix: &mut impl FnMut(u64) -> Result<Option<Vec<u8>>, E>,
    ) -> Result<bool, E> {
        // A conclusive absence in the index needs no zone.
        let needs_zone = record.indexed_absence.is_none_or(|absence| !absence.is_conclusive);
        // Only entries can show that a span before the enrolment is missing.
        let follows_enrolment = |hole: &Hole| hole.from.max(self.window.from) >= self.policy.earliest_plausible_time;
        let accepts_prefix = needs_zone && !self.neighbours.has_moved && record.holes.iter().all(follows_enrolment);
        'runs: for (first_sequence, last) in runs.iter().rev() {
            let mut next_sequence = Some(last.range.sequences.last);
            while let Some(sequence) = next_sequence.filter(|sequence| sequence >= first_sequence) {
                if record.seals.len() == MAX_ZONE_INTERVALS {
                    return Ok(false);
                }
                let seal = read_seal(sequence)?;
                if accepts_prefix && record.seals.last().is_some_and(|next| can_end_prefix(&seal.body, &next.body)) {
                    let Some(prefix) = read_prefix(sequence)? else { return Ok(false) };
                    record.prefix = Some(prefix);
                    record.seals.push(seal);
                    break 'runs;
                }
                let is_dated = record.get_time_at(&seal.body, 0, self.policy) != Interval::UNBOUNDED;
                if !is_dated && let Some(reference) = self.find_dated_summary(seal.body.boot, sequence) {
                    record.references.push(read_seal(reference.range.sequences.last)?);
                }
                next_sequence = record.get_previous_end(&seal.body, self.window, self.policy);
                record.seals.push(seal);
            }
        }
        record.seals.reverse();
        record.references.retain(|_| record.holes.is_empty() || record.prefix.is_some());
        Ok((!record.holes.is_empty() || record.spans_window(self.window.add_max_delay(), self.policy))
            && record.is_first_zone_prompt(self.window, self.policy, |boot_start| {
                self.can_follow_enrolment(&record.seals[0].body, boot_start)
            })
            && record.check_prefix().is_ok())
    }

    /// Returns whether a full read would not date boot 1 before the enrolment. `seal` ends the prefix, and seals
    /// give `boot_start`. If that leaves a doubt, the summaries decide, which have the anchors and receipts of a full read.
    fn can_follow_enrolment(&self, seal: &SealBody, boot_start: Interval) -> bool {
        let enrolled_at = self.policy.earliest_plausible_time;
        let clocks =
            ClockReading { boot: seal.boot, monotonic_time: seal.zone_since_monotonic_time, wall_time: 0, hlc: 0 };
        let estimate_start = || estimate_inner_time(self.summaries, seal.zone_since_sequence, clocks, self.policy);
        boot_start.earliest >= enrolled_at
            || (boot_start.latest >= enrolled_at && estimate_start().interval.latest >= enrolled_at)
    }

    /// Returns whether the lines that lead into and out of the zone intervals of `record` miss `region`. The boxes
    /// of backlog's summaries span several zones, so they meet it more often than those of seals.
    fn are_outer_lines_outside<E>(
        &self,
        region: &Region<'_>,
        PresenceRecord { seals, prefix, .. }: &PresenceRecord,
        read_seal: &mut impl FnMut(u64) -> Result<Seal, E>,
    ) -> Result<bool, E> {
        let (first, last) = (&seals[0].body, &seals[seals.len() - 1].body);
        let later = self.get_run().iter().copied().chain(self.neighbours.next);
        let next = later
            .filter(|candidate| candidate.range.sequences.last > last.sequence)
            .find_map(|candidate| candidate.bounds);
        let mut boxes = seals.iter().filter_map(|seal| seal.body.bounds);
        if region.meets_path(boxes.clone().next_back().into_iter().chain(next)) {
            return Ok(false);
        }
        let Some(previous_end) = first.zone_since_sequence.checked_sub(1).filter(|_| prefix.is_none()) else {
            return Ok(true);
        };
        let previous = read_seal(previous_end)?.body.bounds;
        Ok(previous.is_some() && !region.meets_path(previous.into_iter().chain(boxes.next().or(next))))
    }

    /// Returns the first summary of `boot` from `sequence` on whose final seal has a time estimate.
    fn find_dated_summary(&self, boot: u32, sequence: u64) -> Option<&Summary> {
        let later =
            &self.summaries[self.summaries.partition_point(|summary| summary.range.sequences.last < sequence)..];
        later
            .iter()
            .copied()
            .take_while(|candidate| candidate.last.boot == boot)
            .find(|candidate| candidate.time_estimate.is_some())
    }

    /// Returns whether the final seal of `summary` is certainly after every entry whose event can be in the window.
    fn is_sealed_after(&self, summary: &Summary) -> bool {
        self.find_dated_summary(summary.last.boot, summary.range.sequences.last).is_some_and(|source| {
            let [from, to] = [source, summary].map(|end| to_signed_time(end.last.monotonic_time));
            source.time_estimate.is_some_and(|estimate| {
                self.policy.carry(estimate.into(), from, to).is_after(self.window.add_max_delay())
            })
        })
    }

    /// Returns what the index shows of a region that the poses miss, and that the run's zones have `overlap` with.
    fn find_indexed_absence(&self, region_index: usize, overlap: Overlap) -> Option<IndexedAbsence> {
        let PoseNeighbours { previous, is_previous_linked, .. } = self.neighbours;
        // Only the seals show whether each of several zone intervals has a pose.
        let is_conclusive = overlap == Overlap::Disjoint || {
            // The last entry before the window is at most the end of the first summary that is not before it.
            let last =
                self.summaries[self.narrowed.overlapping.start.min(self.summaries.len() - 1)].range.sequences.last;
            let is_recent =
                |summary: &&Summary| last.saturating_sub(summary.range.sequences.first) <= MAX_LINKING_ENTRIES;
            // A seal's box can have a later pose, which does not stand for the time since a recovery.
            let is_linked =
                is_previous_linked && !self.get_run().iter().any(|member| member.has_type(system::RECOVERY));
            let Summary { zones, last_zone, .. } = previous.filter(|_| is_linked).filter(is_recent)?;
            zones.len() == 1
                && self.get_run().iter().all(|member| member.zones == *zones)
                && self.regions[region_index].can_poses_exclude(last_zone)
        };
        Some(IndexedAbsence { region_index, is_conclusive })
    }
}
