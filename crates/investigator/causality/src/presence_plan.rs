//! Decides from index summaries which seals can replace a robot's entries in the evidence.

use cbb_format::{SequenceRange, SequenceSet, Summary, SummaryFlags};
use serde::{Deserialize, Serialize};

use crate::geometry::Overlap;
use crate::narrowing::{has_branches, is_unclean_restart};
use crate::{
    ChainStatus, ClockPolicy, IndexedAbsence, Interval, Narrowed, Reason, Region, Window, estimate_summary_times,
    to_signed_time,
};

/// The number of summaries after a window that are tried for a seal which is certainly after it.
const MAX_SEAL_CANDIDATES: usize = 8;

/// The seals that can replace a robot's entries in the evidence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresencePlan {
    /// For an absence: the last seal, to which [`SealClock::get_previous_zone_interval_end`] adds the others.
    /// For a silence: the seals on each side of the window.
    ///
    /// [`SealClock::get_previous_zone_interval_end`]: crate::SealClock::get_previous_zone_interval_end
    pub sequences: Vec<u64>,
    /// The seal that dates them, if they have no time estimate.
    pub reference: Option<u64>,
    /// True if the robot is covered and was elsewhere; false if it is incomplete.
    pub is_continuous: bool,
    /// For an incomplete robot that was elsewhere in the stored part of the window: the other parts.
    /// Empty if nothing is stored in the window.
    pub holes: Vec<Hole>,
    /// The entries whose absence makes the robot incomplete.
    pub missing: SequenceSet,
    /// Whether the plan holds only if the seals place the robot outside.
    pub needs_absence: bool,
    /// What the index adds to the seals.
    pub indexed_absence: Option<IndexedAbsence>,
}

impl PresencePlan {
    /// Returns whether the index alone shows that the robot was outside.
    pub fn is_outside(&self) -> bool {
        self.indexed_absence.is_some_and(|absence| absence.is_conclusive)
    }
}

/// The poses next to the run that spans a window.
#[derive(Clone, Copy, Debug, Default)]
pub struct PoseNeighbours<'a> {
    /// The last summary with a pose before the run.
    pub previous: Option<&'a Summary>,
    /// The first summary with a pose after the run.
    pub next: Option<&'a Summary>,
    /// Whether every entry from `previous` to the run can be read.
    pub is_previous_linked: bool,
    /// Whether an entry before the run has a subject. Summaries mix the locations of a bridge's vehicles.
    pub can_be_bridge: bool,
}

/// Entries that the recorder lacks. A hole without any sequence is an unclean restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hole {
    /// The sequence after that of the entry before the hole.
    pub first_sequence: u64,
    /// The sequence before that of the entry after the hole, or `u64::MAX` after the head of the chain.
    pub last_sequence: u64,
    /// No missing entry is earlier.
    pub from: i64,
    /// No missing entry is later.
    pub to: i64,
    /// The zone of the entry before the hole, or the empty name.
    pub last_zone: String,
}

impl Hole {
    /// Returns why events are missing in this hole of a chain with `status`.
    pub fn get_reason(&self, status: &ChainStatus) -> Reason {
        let default = if self.last_sequence == u64::MAX { Reason::NotSealed } else { Reason::BacklogPending };
        match self.first_sequence <= self.last_sequence {
            true => status.explain_absence(self.first_sequence..=self.last_sequence, default),
            false => Reason::UncleanRestart,
        }
    }
}

/// The summaries of one stream around a window.
#[derive(Clone, Copy, Debug)]
pub struct PresencePlanner<'a> {
    /// In ascending order of first sequence.
    pub summaries: &'a [&'a Summary],
    /// What the window needs of `summaries`.
    pub narrowed: &'a Narrowed,
    /// The selected window.
    pub window: Window,
    /// The robot's clock policy.
    pub policy: &'a ClockPolicy,
    /// The parts of the selected area.
    pub regions: &'a [Region<'a>],
    /// The poses next to `narrowed.bracketed`.
    pub neighbours: PoseNeighbours<'a>,
    /// A run with fewer entries is read, and then proves its own holes.
    pub min_attested_entries: u64,
}

impl PresencePlanner<'_> {
    /// Returns the seals that stand for the entries of `narrowed`, if the answer needs none of those.
    /// The seals themselves may fall short, so confirm the plan with a [`SealClock`](crate::SealClock).
    pub fn plan_presence(&self) -> Option<PresencePlan> {
        if self.narrowed.is_regular {
            self.plan_absence()
        } else if self.narrowed.overlapping.is_empty() {
            self.plan_silence()
        } else {
            // A zone query during a storm, or up to the present, would otherwise read most of the site.
            self.plan_holes()
        }
    }

    fn plan_absence(&self) -> Option<PresencePlan> {
        let run = &self.summaries[self.narrowed.bracketed.clone()];
        let absence = self.find_absence(run).or_else(|| self.find_sealed_absence(run))?;
        Some(PresencePlan { is_continuous: true, ..self.select_seals(absence, [self.find_seal_after()?]) })
    }

    fn plan_silence(&self) -> Option<PresencePlan> {
        let after_index = self.narrowed.overlapping.start;
        let first = after_index.checked_sub(1).map_or(0, |index| self.summaries[index].range.sequences.last + 1);
        let end = self.summaries.get(after_index).map_or(u64::MAX, |after| after.range.sequences.first);
        let indexes = after_index.saturating_sub(1)..self.summaries.len().min(after_index + 1);
        let is_outside_window = |index| self.date_seal(index).is_some_and(|(time, _)| !time.overlaps(self.window));
        let run = &self.summaries[self.narrowed.bracketed.clone()];
        // The answer has the last pose of a selected robot, which only its entries give.
        let has_pose = self.neighbours.previous.is_some() || run.iter().any(|summary| summary.bounds.is_some());
        let plan = if has_pose { self.find_absence(run)? } else { PresencePlan::default() };
        (first < end && !indexes.is_empty() && indexes.clone().all(is_outside_window)).then(|| PresencePlan {
            missing: SequenceSet::from_iter([SequenceRange::new(first, end - 1)]),
            ..self.select_seals(plan, indexes)
        })
    }

    fn plan_holes(&self) -> Option<PresencePlan> {
        let Narrowed { bracketed, overlapping, .. } = self.narrowed;
        let is_before = |&index: &usize| self.date_seal(index).is_some_and(|(time, _)| time.is_before(self.window));
        let before = (bracketed.start.saturating_sub(1)..overlapping.start).rfind(is_before);
        let run = &self.summaries[before.map_or(bracketed.start, |index| index.min(bracketed.start))..bracketed.end];
        let irregular = [SummaryFlags::OVERFLOW, SummaryFlags::REDACTED, SummaryFlags::EXPIRED];
        let is_irregular = |summary: &&Summary| {
            summary.first.boot != summary.last.boot || irregular.iter().any(|&flag| summary.flags.intersects(flag))
        };
        if run.iter().map(|summary| summary.range.sequences.get_count()).sum::<u64>() < self.min_attested_entries
            || run.iter().any(is_irregular)
            || has_branches(self.summaries)
        {
            return None;
        }
        // Of the summary before the bracket only the seal counts. It can start with a boot's entries without a zone.
        let absence = self.find_absence(&self.summaries[bracketed.clone()]).filter(PresencePlan::is_outside)?;
        let after = self.find_seal_after();
        // One reference seal dates only one boot.
        let get_reference = |index: Option<usize>| self.date_seal(index?)?.1;
        let needs_two_references = get_reference(before).zip(get_reference(after)).is_some_and(|(a, b)| a != b);
        let enrolment = (self.summaries[0].last.boot == 0).then_some(0);
        let before = before.filter(|_| !needs_two_references).or(enrolment);
        let holes = self.list_holes();
        let missing = holes.iter().map(|hole| SequenceRange::new(hole.first_sequence, hole.last_sequence)).collect();
        let plan = PresencePlan { holes, missing, ..self.select_seals(absence, before.into_iter().chain(after)) };
        (!plan.holes.is_empty() && !plan.sequences.is_empty()).then_some(plan)
    }

    /// Returns `plan` with the final seals of the summaries at `indexes`.
    fn select_seals(&self, mut plan: PresencePlan, indexes: impl IntoIterator<Item = usize>) -> PresencePlan {
        for index in indexes {
            plan.sequences.push(self.summaries[index].range.sequences.last);
            plan.reference = plan.reference.or_else(|| self.date_seal(index)?.1);
        }
        plan
    }

    /// Returns the time of the final seal of the summary at `index`, and the reference seal that it depends on.
    fn date_seal(&self, index: usize) -> Option<(Interval, Option<u64>)> {
        let Summary { last, time_estimate, .. } = self.summaries[index];
        let mut same_boot = self.summaries[index..].iter().take_while(|summary| summary.last.boot == last.boot);
        let (source, estimate) = same_boot.find_map(|summary| Some((summary, summary.time_estimate?)))?;
        let [from, to] = [source.last.monotonic_time, last.monotonic_time].map(to_signed_time);
        let reference = time_estimate.is_none().then_some(source.range.sequences.last);
        Some((self.policy.carry(estimate.into(), from, to), reference))
    }

    fn find_seal_after(&self) -> Option<usize> {
        let is_after = |&index: &usize| self.date_seal(index).is_some_and(|(time, _)| time.is_after(self.window));
        (self.narrowed.bracketed.end - 1..self.summaries.len()).take(MAX_SEAL_CANDIDATES).find(is_after)
    }

    /// Returns a plan without seals if the index shows that `run` can be outside a region.
    fn find_absence(&self, run: &[&Summary]) -> Option<PresencePlan> {
        let PoseNeighbours { previous, is_previous_linked, .. } = self.neighbours;
        self.iter_missed_regions(run).find_map(|(region_index, region, overlap)| {
            // Only the seals show whether each of several zone intervals has a pose.
            let is_conclusive = overlap == Overlap::Disjoint || {
                let Summary { zones, last_zone, .. } = previous.filter(|_| is_previous_linked)?;
                zones.len() == 1 && run.iter().all(|it| it.zones == *zones) && region.can_poses_exclude(last_zone)
            };
            let indexed_absence = Some(IndexedAbsence { region_index, is_conclusive });
            Some(PresencePlan { needs_absence: true, indexed_absence, ..PresencePlan::default() })
        })
    }

    /// Returns a plan without seals if the zones in the seals alone can place `run` outside a region.
    /// A summary also has zones from before the window, such as the empty one of a boot's first entries.
    fn find_sealed_absence(&self, run: &[&Summary]) -> Option<PresencePlan> {
        let last_zone = &run.last()?.last_zone;
        self.iter_missed_regions(run)
            .any(|(_, region, _)| region.measure_zone(last_zone) == Overlap::Disjoint)
            .then(|| PresencePlan { needs_absence: true, ..PresencePlan::default() })
    }

    /// Returns each region that the poses around the window miss and that encloses no zone of `run`, with its
    /// index and the largest overlap of those zones. There is none if a result can need an entry of `run`.
    fn iter_missed_regions(&self, run: &[&Summary]) -> impl Iterator<Item = (usize, &Region<'_>, Overlap)> {
        let PoseNeighbours { previous, next, can_be_bridge, .. } = self.neighbours;
        let is_needed =
            |summary: &&Summary| !summary.subjects.is_empty() || summary.flags.intersects(SummaryFlags::UNMERGED);
        let regions = if can_be_bridge || run.iter().any(is_needed) { &[] } else { self.regions };
        let bracketed = self.summaries[self.narrowed.bracketed.clone()].iter().copied();
        let path = previous.into_iter().chain(bracketed).chain(next).filter_map(|summary| summary.bounds);
        regions.iter().enumerate().filter_map(move |(region_index, region)| {
            let zone_sets = run.chunk_by(|left, right| left.zones == right.zones);
            let overlap = zone_sets.map(|summaries| region.measure_zones(summaries[0])).max()?;
            (overlap != Overlap::Whole && !region.meets_path(path.clone())).then_some((region_index, region, overlap))
        })
    }

    /// Returns the holes and the unclean restarts that overlap the window.
    fn list_holes(&self) -> Vec<Hole> {
        let open_end =
            Hole { first_sequence: 0, last_sequence: u64::MAX, from: i64::MIN, to: i64::MAX, last_zone: String::new() };
        let (mut holes, mut next) = (Vec::new(), open_end.clone());
        let times = estimate_summary_times(self.summaries.iter().copied(), self.policy);
        for (index, (summary, [start, end])) in self.summaries.iter().zip(times).enumerate() {
            let sequences = summary.range.sequences;
            if sequences.first > next.first_sequence
                || (index > 0 && is_unclean_restart(self.summaries[index - 1], summary))
            {
                holes.push(Hole { last_sequence: sequences.first - 1, to: start.latest, ..next });
            }
            let last_zone = summary.last_zone.to_string();
            next = Hole { first_sequence: sequences.last + 1, from: end.earliest, last_zone, ..open_end };
        }
        holes.push(next);
        holes.retain(|hole| Interval::new(hole.from, hole.to).overlaps(self.window));
        holes
    }
}
