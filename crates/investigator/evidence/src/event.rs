//! A borrowed view of one loaded entry.

use cbb_format::{ChainId, Hash, Header, Pose, StreamClass, Token};

use crate::chain::Branch;
use crate::entry_table::LoadedEntry;
use crate::listing::Listing;
use crate::location::get_vehicle;
use crate::segment::LoadedSegment;
use crate::{Answer, CitationStatus, DecodedRobot, Delay, EventCitation, EventId, Interval, TimeBasis};

/// One entry of an [`Answer`]. Read its payload with a [`PayloadReader`](crate::PayloadReader).
#[derive(Clone, Copy)]
pub struct Event<'a> {
    answer: &'a Answer,
    id: EventId,
    pub(crate) robot: &'a DecodedRobot,
    branch: &'a Branch,
    pub(crate) segment: &'a LoadedSegment,
    pub(crate) row: usize,
}

impl std::fmt::Debug for Event<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}@{}", self.robot(), self.sequence(), self.hash())
    }
}

impl<'a> Event<'a> {
    #[inline]
    pub(crate) fn new(answer: &'a Answer, id: EventId) -> Self {
        let (robot, branch) = answer.table.get_branch(&answer.robots, id.track);
        let location = branch.locations[id.index as usize];
        Self {
            answer,
            id,
            robot,
            branch,
            segment: &robot.segments[location.segment as usize],
            row: location.row as usize,
        }
    }

    #[inline]
    pub(crate) fn get_entry(&self) -> LoadedEntry<'a> {
        self.segment.decoded.get_entry(self.row)
    }

    #[inline]
    pub(crate) fn get_answer(&self) -> &'a Answer {
        self.answer
    }

    pub(crate) fn get_segment_index(&self) -> u32 {
        self.branch.locations[self.id.index as usize].segment
    }

    /// The entry's id within its answer.
    pub fn id(&self) -> EventId {
        self.id
    }

    /// About how many bytes the entry has uncompressed, for sizing buffers and dividing files.
    #[inline]
    pub fn estimate_length(&self) -> usize {
        self.get_entry().estimate_length() + self.find_deferred_payload().map_or(0, |payload| payload.get_bytes().len())
    }

    /// The length of the payload that a [`crate::PayloadReader`] returns, or 0 if it returns none.
    pub fn payload_length(&self) -> usize {
        let length = self.get_entry().get_payload_range().map(|range| range.len());
        let length = length.or_else(|| Some(self.find_deferred_payload()?.get_bytes().len()));
        length.filter(|_| !self.is_withheld()).unwrap_or(0)
    }

    /// The robot's name.
    pub fn robot(&self) -> &'a str {
        &self.robot.record.name
    }

    /// The registry's state for the robot.
    pub fn robot_record(&self) -> &'a crate::RobotRecord {
        &self.robot.record
    }

    /// The chain's id.
    pub fn chain(&self) -> ChainId {
        self.branch.chain
    }

    /// The fixed-size fields: clocks, flags and pose.
    #[inline]
    pub fn header(&self) -> &'a Header {
        self.segment.decoded.get_header(self.row)
    }

    /// The boot counter.
    pub fn boot(&self) -> u32 {
        self.header().boot
    }

    /// The position in the chain.
    pub fn sequence(&self) -> u64 {
        self.branch.entries[self.id.index as usize].sequence
    }

    /// The recomputed hash.
    pub fn hash(&self) -> Hash {
        self.segment.decoded.get_hashes()[self.row]
    }

    /// The token that cites this entry.
    pub fn token(&self) -> Token {
        self.segment.decoded.get_token(self.row)
    }

    /// The event type.
    pub fn event_type(&self) -> &'a str {
        self.get_entry().event_type()
    }

    /// The zone, if the robot has named one.
    pub fn zone(&self) -> Option<&'a str> {
        Some(self.get_entry().zone()).filter(|zone| !zone.is_empty())
    }

    /// The process that recorded the event, if it has a name.
    pub fn source(&self) -> Option<&'a str> {
        Some(self.get_entry().source()).filter(|source| !source.is_empty())
    }

    /// The pose, if the entry has one.
    pub fn pose(&self) -> Option<Pose> {
        self.header().pose
    }

    /// The robots that the entry concerns.
    pub fn subjects(&self) -> impl ExactSizeIterator<Item = &'a str> + Clone + use<'a> {
        self.get_entry().subjects()
    }

    /// The hybrid logical clock.
    pub fn hlc(&self) -> u64 {
        self.header().hlc
    }

    /// The robot's own wall clock, which proves nothing.
    pub fn wall_time(&self) -> i64 {
        self.header().wall_time
    }

    /// The tightest bounds on the true time.
    pub fn interval(&self) -> Interval {
        self.branch.get_bounded_event_time(self.id.index as usize).interval
    }

    /// The bounds that decide the event's windows and sites. They are [`Event::interval`], unless the event was late
    /// and no loaded entry states by how much, or these bounds rest on an entry across a break in the stored chain.
    pub fn stated_interval(&self) -> Interval {
        self.branch.get_event_time(self.id.index as usize).interval
    }

    /// The bounds on the time of the entry, without the event's delay. They ascend along a chain.
    pub fn entry_interval(&self) -> Interval {
        self.branch.timeline.times[self.id.index as usize].interval
    }

    /// The bounds on the true time that depend on no robot clock.
    pub fn proven_interval(&self) -> Interval {
        self.branch.get_bounded_event_time(self.id.index as usize).proven
    }

    /// What [`Event::interval`] depends on.
    pub fn time_basis(&self) -> TimeBasis {
        self.branch.get_bounded_event_time(self.id.index as usize).basis
    }

    /// Whether the answer lists the entry, as a result or as context.
    pub fn is_listed(&self) -> bool {
        self.answer.listings.get(self.id) != Listing::Omitted
    }

    /// Whether the entry is outside the selection.
    pub fn is_context(&self) -> bool {
        self.answer.listings.get(self.id) != Listing::Result
    }

    /// Whether a quorum of replicas holds the entry.
    pub fn is_saved(&self) -> bool {
        self.segment.is_saved
    }

    /// Whether no seal covers the entry. An unsealed entry is authentic only if a sealed entry cites the entry or one
    /// of its successors.
    pub fn is_unsealed(&self) -> bool {
        self.branch.class == StreamClass::Unsealed
    }

    /// Whether the recorder states that entries are missing between this retained entry and the window.
    pub fn is_before_hole(&self) -> bool {
        let key = (cbb_format::FindingKind::RetainedUnconfirmed, Some(self.chain()));
        self.robot
            .findings
            .iter()
            .any(|finding| (finding.kind, finding.chain) == key && finding.sequence > Some(self.sequence()))
    }

    /// Whether the entry's chain has forked at or before it, so that another history conflicts with it.
    pub fn is_forked(&self) -> bool {
        let DecodedRobot { record, branches, .. } = self.robot;
        let known =
            record.defects.iter().filter(|defect| defect.reason == crate::Reason::Fork && defect.chain == self.chain());
        let loaded = (branches.len() > 1).then(|| self.robot.find_fork(self.chain())).flatten();
        known.map(|defect| defect.first_sequence).chain(loaded).any(|sequence| sequence <= self.sequence())
    }

    /// For a sealed entry of a chain with several loaded branches: the index of its branch, and their number.
    pub fn fork_branch(&self) -> Option<[usize; 2]> {
        let branches = Vec::from_iter(self.robot.list_sealed_branches(self.chain()));
        let index = branches.iter().position(|&branch| std::ptr::eq(branch, self.branch))?;
        (branches.len() > 1).then_some([index, branches.len()])
    }

    /// Whether the entry was sealed with a revoked key, and is not shown to precede the revocation.
    pub fn is_after_revocation(&self) -> bool {
        let is_affected = |defect: &crate::DefectRecord| {
            (defect.reason, defect.chain) == (crate::Reason::NotSealed, self.branch.chain)
                && (defect.first_sequence..=defect.last_sequence).contains(&self.sequence())
        };
        match self.branch.class {
            StreamClass::Sealed => {
                self.robot.record.defects.iter().any(is_affected)
                    && !self.robot.precedes_revocation(self.branch, self.sequence())
            }
            class => class == StreamClass::AfterRevocation,
        }
    }

    /// Whether retention or an exporter has replaced the payload by its digest, or the answer withholds the payload.
    pub fn is_redacted(&self) -> bool {
        self.is_withheld()
            || (self.get_entry().get_payload_range().is_none()
                && (!self.header().flags.deferred || self.is_deferred_payload_removed()))
    }

    /// How the entry was saved.
    pub fn get_class(&self) -> StreamClass {
        self.branch.class
    }

    /// Whether the payload is of another site than the caller's.
    #[inline]
    pub fn is_withheld(&self) -> bool {
        self.answer.withheld.binary_search(&self.id).is_ok()
    }

    /// Whether the entry is of another site than the caller's, and is loaded only to order other entries.
    pub fn is_hidden(&self) -> bool {
        self.answer.hidden.binary_search(&self.id).is_ok()
    }

    /// Whether the entry is flagged as urgent.
    pub fn is_urgent(&self) -> bool {
        self.header().flags.urgent
    }

    /// Whether the entry is flagged as retained.
    pub fn is_retained(&self) -> bool {
        self.header().flags.retained
    }

    /// The preceding entry of the chain, if it is loaded.
    pub fn predecessor(&self) -> Option<Self> {
        if !self.branch.follows_predecessor(self.id.index as usize) {
            return None;
        }
        let id = match self.id.index.checked_sub(1) {
            Some(index) => EventId { index, ..self.id },
            None => {
                let (parent, (robot_index, _)) = (self.branch.parent?, self.answer.table.get_indexes(self.id.track));
                EventId { track: self.answer.table.get_track(robot_index, parent.branch), index: parent.index as u32 }
            }
        };
        Some(Self::new(self.answer, id))
    }

    /// Returns whether this event can have happened before `previous_step`, which precedes it on a hash path.
    pub fn can_predate(&self, previous_step: &Self) -> bool {
        let (header, previous) = (self.header(), previous_step.header());
        // The greatest delay also stands for every longer one.
        let is_comparable = header.boot == previous.boot && header.flags.delay != cbb_format::EntryDelay::MAX;
        let elapsed_ns = if is_comparable { header.monotonic_time.saturating_sub(previous.monotonic_time) } else { 0 };
        header.flags.delay.to_nanoseconds().unsigned_abs() > elapsed_ns
            && self.citations().all(|citation| citation.target != Some(previous_step.id))
    }

    /// Returns the time from the target of `citation` to this entry, if that target was read for it and is not hidden.
    pub fn compute_delay(&self, citation: &EventCitation<'_>) -> Option<Delay> {
        let target = Some(Self::new(self.answer, citation.target?)).filter(|target| !target.is_hidden())?;
        let is_omitted = !target.is_listed() && self.answer.header.omitted_targets.contains(citation.token);
        Delay::new(target.interval(), self.interval())
            .filter(|_| citation.status == CitationStatus::Resolved && !is_omitted)
    }

    /// The citations, each with the status of its target.
    pub fn citations(&self) -> impl ExactSizeIterator<Item = EventCitation<'a>> + use<'a> {
        let answer = self.answer;
        let is_outermost = answer.listings.get(self.id) == Listing::OuterContext;
        let were_targets_looked_up = match answer.listings.get(self.id) {
            Listing::Result => answer.header.context_depth > 0,
            listing => listing == Listing::Context,
        };
        self.get_entry().citations().iter().map(move |token| {
            let mut resolved = answer.table.resolve(&answer.robots, token);
            // A token that loaded entries contradict can still match an entry of another branch.
            if resolved.target.is_none() && !were_targets_looked_up {
                resolved.status = CitationStatus::Unchecked;
            }
            // Whether an unlisted target is loaded depends on the tier.
            if is_outermost && resolved.target.is_some_and(|id| answer.listings.get(id) == Listing::Omitted) {
                resolved.status = CitationStatus::Unchecked;
            }
            if resolved.status.is_target_absent() && answer.header.omitted_targets.contains(token) {
                resolved.status = CitationStatus::Resolved;
            }
            // Without a quorum, a replica that did not answer can hold the target, on any branch.
            let is_absence_known = answer.header.is_fork_absence_confirmed
                && (resolved.robot.is_some() || answer.header.is_registry_confirmed);
            if !is_absence_known && !matches!(resolved.status, CitationStatus::Resolved | CitationStatus::Expired) {
                resolved.status = CitationStatus::Unchecked;
            }
            // A header of another site must not name its own causes.
            let is_hidden =
                |name: &&str| answer.hidden_robots.binary_search_by(|other| other.as_str().cmp(name)).is_ok();
            resolved.robot = resolved.robot.filter(|name| !is_hidden(name));
            resolved
        })
    }
}

impl<'a> Event<'a> {
    /// Returns the vehicle of which a bridge observed the event. Without a subject, a robot observed its own software.
    pub fn get_vehicle(&self) -> Option<&'a str> {
        get_vehicle(self.get_entry())
    }
}
