//! Excerpts: single context entries without their segment.
//!
//! The hash in the citing entry authenticates an excerpt, so it needs no seal and no neighbours.
//! Its time bounds cannot be recomputed without them, so the recorder attests those.

use cbb_causality::{EntryTime, TimeBasis, Timeline};
use cbb_format::{Compression, DecodedSegment, FormatError, Payload, SegmentBuilder, StreamClass};

use crate::listing::Listing;
use crate::segment::LoadedSegment;
use crate::{
    Answer, CitationStatus, DecodedRobot, EventId, EvidenceError, EvidenceHeader, EvidenceSegment, Interval, Redaction,
};

/// Whole segments are kept while excerpts would remove fewer entries than this from a bundle.
const MIN_REMOVED_ENTRIES: usize = 1024;

/// Encodes excerpts, decompressing each segment once for consecutive ones.
#[derive(Default)]
struct ExcerptWriter<'a> {
    builder: SegmentBuilder,
    scratch: DecodedSegment,
    scratch_source: Option<&'a LoadedSegment>,
}

impl<'a> ExcerptWriter<'a> {
    fn write(
        &mut self,
        loaded: &'a LoadedSegment,
        row: usize,
        time: Interval,
        is_withheld: bool,
    ) -> Result<EvidenceSegment, FormatError> {
        if !self.scratch_source.replace(loaded).is_some_and(|previous| std::ptr::eq(previous, loaded)) {
            self.scratch.decode_unverified(&loaded.segment)?;
        }
        let mut entry = self.scratch.get_entry(row);
        let sequence = entry.header.sequence;
        entry.payload = match is_withheld {
            true => Payload::Redacted { digest: entry.payload.compute_digest(sequence) },
            false => entry.payload.conceal_seed(sequence),
        };
        self.builder.reset(loaded.segment.chain, sequence, loaded.get_previous_hash(row));
        self.builder.push_entry(&entry);
        Ok(EvidenceSegment::new_excerpt(self.builder.finish(Compression::None), time, loaded.is_saved))
    }
}

/// Replaces the segments of a robot that gives only context with excerpts of the entries at
/// `sequences`. Any other robot stays as it is.
pub fn reduce_to_excerpts(
    robot: &mut DecodedRobot,
    header: &EvidenceHeader,
    sequences: &[u64],
) -> Result<(), EvidenceError> {
    if !can_be_excerpted(robot, header) {
        return Ok(());
    }
    let (trunk, mut writer) = (&robot.branches[0], ExcerptWriter::default());
    let excerpts = sequences.iter().filter_map(|&sequence| trunk.search(sequence)).map(|index| {
        let (location, time) = (trunk.locations[index], trunk.timeline.times[index].interval);
        writer.write(&robot.segments[location.segment as usize], location.row as usize, time, false)
    });
    let excerpts: Vec<_> = (excerpts.collect::<Result<_, _>>())
        .map_err(|cause| EvidenceError::InvalidSegment { robot: robot.record.name.clone(), cause })?;
    robot.segments = Default::default();
    robot.add_segments(header, excerpts)
}

fn can_be_excerpted(robot: &DecodedRobot, header: &EvidenceHeader) -> bool {
    // An excerpt has one interval, and an entry beside a break has two.
    robot.gives_only_context(header)
        && robot.stripped.is_none()
        && matches!(&robot.branches[..], [trunk] if trunk.class == StreamClass::Sealed && trunk.independent_times.is_empty())
}

/// Sets the timelines of a robot that has only excerpts.
pub(crate) fn apply_attested_times(robot: &mut DecodedRobot) -> Result<(), EvidenceError> {
    let is_excerpt = |loaded: &LoadedSegment| {
        loaded.attested_time.is_some_and(|time| !time.is_empty()) && loaded.decoded.get_entry_count() == 1
    };
    if !robot.segments.iter().all(is_excerpt) {
        return Err(reject_excerpt(
            robot,
            "each needs one entry and a time interval, and no segment may accompany them",
        ));
    }
    for branch in &mut robot.branches {
        let intervals =
            branch.locations.iter().filter_map(|location| robot.segments[location.segment as usize].attested_time);
        let times =
            intervals.map(|interval| EntryTime { interval, proven: Interval::UNBOUNDED, basis: TimeBasis::Attested });
        branch.timeline = Timeline { times: times.collect(), anomalies: Vec::new() };
    }
    Ok(())
}

fn reject_excerpt(robot: &DecodedRobot, reason: &'static str) -> EvidenceError {
    EvidenceError::InvalidExcerpt { robot: robot.record.name.clone(), reason }
}

impl Answer {
    /// Checks that a listed entry cites each excerpt, and that nothing else depends on one.
    pub(crate) fn check_excerpts(&self) -> Result<(), EvidenceError> {
        for (robot_index, robot) in self.robots.iter().enumerate().filter(|(_, robot)| robot.has_excerpts()) {
            if robot.affects_verdicts(&self.header) {
                return Err(reject_excerpt(robot, "the robot's coverage or results need sealed segments"));
            }
            if self.list_entry_ids(robot_index).any(|id| self.listings.get(id) == Listing::Omitted) {
                return Err(reject_excerpt(robot, "no listed entry cites one of them"));
            }
        }
        Ok(())
    }

    /// Makes the sections hold whole segments, from which a client computes the same times as this
    /// answer has. It does not apply to what a [`SiteScope`](crate::SiteScope) has reduced.
    pub fn keep_whole_segments(&self) {
        self.excerpted_robots.get_or_init(|| self.robots.iter().map(DecodedRobot::has_excerpts).collect());
    }

    /// Returns, for each robot, whether a bundle holds its context entries as excerpts.
    pub(crate) fn choose_excerpted_robots(&self) -> Vec<bool> {
        let is_eligible = |robot: &DecodedRobot| can_be_excerpted(robot, &self.header);
        let mut is_excerpted: Vec<bool> = self.robots.iter().map(is_eligible).collect();
        let has_candidates = is_excerpted.contains(&true);
        for (robot_index, robot) in self.robots.iter().enumerate().filter(|_| has_candidates) {
            for citation in robot.indexes.iter().flat_map(|index| &index.citations) {
                // The order along an unmerged citation needs the real edge, and an unresolved
                // citation's status needs the entry that contradicts it.
                is_excerpted[robot_index] &= !citation.is_unmerged;
                let status = self.table.resolve(&self.robots, &citation.token).status;
                if (citation.is_unmerged || matches!(status, CitationStatus::LostTail | CitationStatus::Mismatch))
                    && let Some(cited_index) = self.table.find_robot(&citation.token.chain)
                {
                    is_excerpted[cited_index] = false;
                }
            }
        }
        self.listings.streamed.contradicted.iter().for_each(|&(robot_index, _)| is_excerpted[robot_index] = false);
        let entry_count: usize = self
            .robots
            .iter()
            .zip(&is_excerpted)
            .filter(|(_, is_set)| **is_set)
            .map(|(robot, _)| robot.get_entry_count())
            .sum();
        if entry_count < self.len() - self.listings.count(Listing::Result) + MIN_REMOVED_ENTRIES {
            is_excerpted.fill(false);
        }
        is_excerpted.iter().zip(&self.robots).map(|(&is_set, robot)| is_set || robot.has_excerpts()).collect()
    }

    /// Returns the listed entries of the robot at `robot_index` as excerpts.
    pub(crate) fn extract_excerpts(
        &self,
        robot_index: usize,
        redaction: &Redaction,
    ) -> Result<Vec<EvidenceSegment>, FormatError> {
        let mut writer = ExcerptWriter::default();
        let events =
            self.list_entry_ids(robot_index).map(|id| self.get_event_by_id(id)).filter(|event| event.is_listed());
        let excerpts = events.map(|event| {
            let is_withheld = event.is_withheld() || redaction.applies_to(event.robot(), event.event_type());
            writer.write(event.segment, event.row, event.entry_interval(), is_withheld)
        });
        excerpts.collect()
    }

    pub(crate) fn list_entry_ids(&self, robot_index: usize) -> impl Iterator<Item = EventId> {
        self.robots[robot_index].branches.iter().enumerate().flat_map(move |(branch_index, branch)| {
            let track = self.table.get_track(robot_index, branch_index);
            (0..branch.entries.len() as u32).map(move |index| EventId { track, index })
        })
    }
}
