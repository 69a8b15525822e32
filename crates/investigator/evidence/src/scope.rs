//! Reduces an answer to the sites that a caller may read.
//!
//! An entry belongs to each site in which its robot was at some time of the entry's interval.

use std::collections::BTreeSet;

use cbb_format::FindingKind;
use cbb_format::system::is_redactable_type;

use crate::citation::TrackTable;
use crate::listing::{Listing, Listings};
use crate::site_scope::SiteScope;
use crate::{Answer, DecodedRobot, Event, EventId, EvidenceError, EvidenceHeader, FindingRecord, Interval, Reason};

/// [`assemble`](crate::assemble) or [`assemble_unordered`](crate::assemble_unordered).
pub type Assembler = fn(EvidenceHeader, Vec<DecodedRobot>) -> Result<Answer, EvidenceError>;

impl SiteScope {
    /// Returns whether a decoded entry of `robot` is outside the scope.
    pub fn excludes_any_entry(&self, robot: &DecodedRobot) -> bool {
        let mut times = robot.branches.iter().flat_map(|branch| &branch.timeline.times);
        !self.covers(&robot.record, Interval::UNBOUNDED)
            && times.any(|time| !self.overlaps(&robot.record, time.interval))
    }

    /// Returns whether an entry that an answer of `robots` lists is outside the scope.
    pub fn excludes_any_listed_entry(
        &self,
        header: &EvidenceHeader,
        robots: &[DecodedRobot],
    ) -> Result<bool, EvidenceError> {
        if !robots.iter().any(|robot| self.excludes_any_entry(robot)) {
            return Ok(false);
        }
        let table = TrackTable::new(robots)?;
        let listings = Listings::new(header, robots, &table);
        Ok((0..table.get_track_count()).any(|track| {
            let (robot, branch) = table.get_branch(robots, track);
            (0..branch.entries.len() as u32).any(|index| {
                listings.get(EventId { track, index }) != Listing::Omitted
                    && !self.overlaps(&robot.record, branch.get_event_time(index as usize).interval)
            })
        }))
    }

    /// Assembles the answer that a caller with this scope may see, in any encoding.
    ///
    /// Entries of other sites still take part in the order. One that an entry in the scope cites
    /// keeps its header, and the others are hidden.
    pub fn assemble(
        &self,
        assemble: Assembler,
        header: EvidenceHeader,
        mut robots: Vec<DecodedRobot>,
    ) -> Result<Answer, EvidenceError> {
        if robots.iter().all(|robot| self.covers(&robot.record, Interval::UNBOUNDED)) {
            return assemble(header, robots);
        }
        robots.iter_mut().for_each(|robot| self.restrict_record(robot));
        let mut answer = assemble(header, robots)?;
        self.restrict_entries(&mut answer);
        self.restrict_last_zones(&mut answer);
        Ok(answer)
    }

    fn restrict_record(&self, robot: &mut DecodedRobot) {
        if self.covers(&robot.record, Interval::UNBOUNDED) {
            return;
        }
        let mut findings = std::mem::take(&mut robot.findings);
        findings.retain(|finding| self.contains_finding(robot, finding));
        robot.findings = findings;
        if !self.overlaps(&robot.record, Interval::UNBOUNDED) {
            robot.record.placements.clear();
            robot.record.fixed_locations.clear();
            robot.record.service_changes.clear();
            robot.record.defects.retain(|defect| defect.reason == Reason::Expired);
        }
    }

    /// Returns whether `finding` was reported while `robot` was in the scope, or names a loaded entry of the scope.
    fn contains_finding(&self, robot: &DecodedRobot, finding: &FindingRecord) -> bool {
        let reported_at = finding.reported_at.as_ref().and_then(|text| text.parse::<jiff::Timestamp>().ok());
        let reported_at = reported_at.and_then(|time| i64::try_from(time.as_nanosecond()).ok());
        let sequences = finding.sequence.zip(finding.last_sequence).map(|(first, last)| first..=last);
        let branches = robot.branches.iter().filter(|branch| Some(branch.chain) == finding.chain);
        let mut entries = branches.flat_map(|branch| branch.entries.iter().zip(&branch.timeline.times));
        // A retained entry belongs to its robot's later sites too.
        matches!(finding.kind, FindingKind::RetainedLimit | FindingKind::RetainedUnconfirmed)
            || reported_at.is_some_and(|time| self.overlaps(&robot.record, Interval::new(time, time)))
            || sequences.is_some_and(|sequences| {
                entries.any(|(entry, time)| {
                    sequences.contains(&entry.sequence) && self.overlaps(&robot.record, time.interval)
                })
            })
    }

    /// Removes the last zone of a robot that has recorded nothing since it moved into the scope.
    pub fn restrict_last_zones(&self, answer: &mut Answer) {
        for span in &mut answer.summary.incomplete {
            let Ok(index) = answer.robots.binary_search_by(|robot| robot.record.name.cmp(&span.robot)) else {
                continue;
            };
            let DecodedRobot { record, branches, .. } = &answer.robots[index];
            let intervals = branches.iter().flat_map(|branch| &branch.timeline.times).map(|time| time.interval);
            let last = intervals.filter(|interval| interval.earliest <= span.from).max();
            if !self.covers(record, Interval::new(i64::MIN, span.from))
                && !last.is_some_and(|interval| self.overlaps(record, interval))
            {
                span.last_zone = None;
            }
        }
    }

    fn restrict_entries(&self, answer: &mut Answer) {
        let is_outside = Vec::from_iter(answer.robots.iter().map(|robot| self.excludes_any_entry(robot)));
        let list_events = |index| answer.list_entry_ids(index).map(|id| answer.get_event_by_id(id));
        // A retained entry stays in force after a move, so it belongs to its robot's later sites too.
        let is_readable = |event: &Event<'_>| {
            let latest = if event.is_retained() { i64::MAX } else { event.interval().latest };
            self.overlaps(event.robot_record(), Interval { latest, ..event.interval() })
        };
        let outside = (0..is_outside.len()).filter(|&index| is_outside[index]).flat_map(list_events);
        let outside = Vec::from_iter(outside.filter(|event| !is_readable(event)));
        if outside.is_empty() {
            return;
        }
        let citing = (0..is_outside.len()).flat_map(list_events).filter(is_readable);
        let (mut cited_robots, citations) = (BTreeSet::new(), citing.flat_map(|event| event.citations()));
        let cited = citations.filter_map(|citation| {
            cited_robots.extend(citation.robot);
            citation.target
        });
        let cited: BTreeSet<EventId> = cited.chain(answer.listings.streamed.loaded.iter().map(|(id, _)| *id)).collect();
        let withheld = outside.iter().filter(|event| is_redactable_type(event.event_type())).map(Event::id).collect();
        let hidden = Vec::from_iter(outside.iter().map(Event::id).filter(|id| !cited.contains(id)));
        let records = answer.robots.iter().map(|robot| &robot.record);
        let foreign_names =
            records.filter(|record| !self.overlaps(record, Interval::UNBOUNDED)).map(|record| &record.name);
        let hidden_robots = foreign_names.filter(|name| !cited_robots.contains(name.as_str())).cloned().collect();

        for &id in &hidden {
            answer.listings.set(id, Listing::Omitted);
        }
        answer.remove_omitted_events();
        (answer.withheld, answer.hidden, answer.hidden_robots) = (withheld, hidden, hidden_robots);
        // A segment would disclose the headers of its other entries.
        let mut is_excerpted = answer.choose_excerpted_robots();
        for (index, robot) in answer.robots.iter().enumerate() {
            is_excerpted[index] |= is_outside[index] && robot.gives_only_context(&answer.header);
        }
        answer.excerpted_robots = is_excerpted.into();
    }
}
