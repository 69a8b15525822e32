//! Compares the events of one answer with the truth.

use std::collections::{HashMap, VecDeque};
use std::ops::RangeInclusive;

use cbb_format::{ChainId, FindingKind};
use smallvec::SmallVec;

use super::coverage::{self, Coverage};
use super::order;
use super::selection::get_clock_tolerance_ns;
use super::violation::{AuditResult, Check};
use crate::audit::context::{AuditContext, Listings};
use crate::truth::RobotTruth;
use crate::truth::event_log::{CitationTruth, EventId, EventTruth};

/// Events decoded ahead when a robot's next listed event is not cached.
const CACHED_EVENT_COUNT: usize = 256;

/// An event as an answer shows it.
#[derive(Clone, Debug)]
pub struct ListedEvent<'a> {
    /// The robot's name.
    pub robot: &'a str,
    /// The chain.
    pub chain: ChainId,
    /// The boot number.
    pub boot: u32,
    /// The sequence number.
    pub sequence: u64,
    /// The type.
    pub event_type: &'a str,
    /// The zone.
    pub zone: &'a str,
    /// The payload, unless it is redacted.
    pub payload: Option<&'a [u8]>,
    /// The stated bounds on its true time.
    pub interval_ns: RangeInclusive<i64>,
    /// The bounds that depend on no robot clock.
    pub proven_interval_ns: RangeInclusive<i64>,
    /// Whether it is listed only as context.
    pub is_context: bool,
    /// Its citations.
    pub citations: SmallVec<[ListedCitation<'a>; 2]>,
}

/// A citation as an answer shows it.
#[derive(Clone, Debug)]
pub struct ListedCitation<'a> {
    /// The cited robot, if its chain is registered.
    pub robot: Option<&'a str>,
    /// The cited sequence number.
    pub sequence: u64,
    /// `resolved`, `pending`, `lost_tail`, `mismatch` or `unchecked`.
    pub status: &'a str,
}

#[derive(Default)]
struct BootCursor {
    cached_events: VecDeque<EventTruth>,
    listed: Vec<(u64, usize)>,
}

/// The audit of one answer. Pass it every event in order, then finish it.
pub struct AnswerAudit<'a> {
    context: AuditContext<'a>,
    cursors: HashMap<usize, Vec<BootCursor>>,
    position: usize,
    expected_payload: Vec<u8>,
    /// The genuine targets of the `unchecked` citations.
    unchecked_targets: Vec<EventId>,
    /// Whether an event that is not context has an `unchecked` citation.
    has_unchecked_result: bool,
    result: AuditResult,
}

impl<'a> AnswerAudit<'a> {
    /// Starts the audit.
    pub fn new(context: AuditContext<'a>) -> Self {
        Self {
            context,
            cursors: HashMap::new(),
            position: 0,
            expected_payload: Vec::new(),
            unchecked_targets: Vec::new(),
            has_unchecked_result: false,
            result: AuditResult::default(),
        }
    }

    /// Checks the next event of the answer. Events of robots whose truth is elsewhere are skipped.
    pub fn check_event(&mut self, listed: &ListedEvent) {
        self.position += 1;
        let Some(&robot_index) = self.context.plan.robot_indexes.get(listed.robot) else {
            return;
        };
        let robot = self.context.truth.lock_robot(robot_index);
        if robot.boots.is_empty() {
            return;
        }
        let outcome = self.find_event(robot_index, &robot, listed).and_then(|event| {
            self.check_contents(robot_index, &robot, &event, listed)?;
            self.check_time(&robot, &event, listed)?;
            drop(robot);
            self.check_citations(&event, listed)
        });
        if let Err((check, message)) = outcome {
            self.result.add_violation(check, format_args!("{}:{}: {message}", listed.robot, listed.sequence));
        }
    }

    /// Checks order and coverage, and returns everything found.
    pub fn finish(self, coverage: &Coverage) -> AuditResult {
        let (context, has_unchecked_result) = (self.context, self.has_unchecked_result);
        let (listings, mut result) = self.check_order();
        if has_unchecked_result && !coverage.lacks_quorum {
            result.add_violation(Check::WrongCitationStatus, "a citation is unchecked although a quorum answered");
        }
        coverage::check_coverage(context, &listings, coverage, &mut result);
        result
    }

    /// Checks order. Returns the listed events in sequence order, and everything found.
    pub fn check_order(mut self) -> (Listings, AuditResult) {
        self.result.listed_event_count = self.position as u64;
        let mut listings = Listings::new();
        for (robot_index, cursors) in self.cursors {
            for (boot_index, cursor) in cursors.into_iter().enumerate() {
                listings.insert((robot_index as u32, boot_index as u32), cursor.listed);
            }
        }
        order::check_chain_order(self.context, &listings, &mut self.result);
        listings.values_mut().for_each(|listed| listed.sort_unstable());
        for target in self.unchecked_targets {
            let listed = listings.get(&(target.robot_index, target.boot_index)).map_or(&[][..], Vec::as_slice);
            if listed.binary_search_by_key(&target.sequence, |(sequence, _)| *sequence).is_ok() {
                self.result
                    .add_violation(Check::WrongCitationStatus, format_args!("{target:?} is listed and unchecked"));
            }
        }
        order::check_causal_order(self.context, &listings, &mut self.result);
        (listings, self.result)
    }

    fn find_event(
        &mut self,
        robot_index: usize,
        robot: &RobotTruth,
        listed: &ListedEvent,
    ) -> Result<EventTruth, (Check, String)> {
        let create_error =
            || (Check::UnknownEvent, format!("boot {} of chain {} recorded no such event", listed.boot, listed.chain));
        let boot_index = (robot.boots.iter())
            .rposition(|boot| boot.boot == listed.boot && boot.chain == listed.chain)
            .ok_or_else(create_error)?;
        let cursors = self.cursors.entry(robot_index).or_default();
        cursors.resize_with(robot.boots.len(), BootCursor::default);
        let BootCursor { cached_events, listed: positions } = &mut cursors[boot_index];
        while cached_events.pop_front_if(|event| event.sequence < listed.sequence).is_some() {}
        if cached_events.front().is_none_or(|event| event.sequence != listed.sequence) {
            cached_events.clear();
            cached_events
                .extend(robot.boots[boot_index].events.iter_from_sequence(listed.sequence).take(CACHED_EVENT_COUNT));
        }
        let event = cached_events.pop_front_if(|event| event.sequence == listed.sequence).ok_or_else(create_error)?;
        positions.push((listed.sequence, self.position));
        Ok(event)
    }

    fn check_contents(
        &mut self,
        robot_index: usize,
        robot: &RobotTruth,
        event: &EventTruth,
        listed: &ListedEvent,
    ) -> Result<(), (Check, String)> {
        let plan = self.context.plan;
        let profile = robot.get_profile(&plan.robots[robot_index], event.event_index);
        let expected_type = &profile
            .generate_event(plan.get_content_seed(robot_index), event.event_index, &mut self.expected_payload)
            .name;
        let expected_zone = (robot.get_zone_interval(event.event_index))
            .filter(|_| plan.robots[robot_index].profile.settings.movement.reports_zone)
            .map_or("", |zone_interval| {
                &plan.sites[zone_interval.site_index as usize].layout.zones[zone_interval.zone_index as usize].name
            });
        let message = if listed.event_type != expected_type {
            format!("type={:?}, expected={expected_type:?}", listed.event_type)
        } else if listed.zone != expected_zone {
            format!("zone={:?}, expected={expected_zone:?}", listed.zone)
        } else if listed.payload != Some(&self.expected_payload) && !(listed.is_context && listed.payload.is_none()) {
            let length = listed.payload.map(<[u8]>::len);
            format!("payload differs: length={length:?}, expected_length={}", self.expected_payload.len())
        } else {
            return Ok(());
        };
        Err((Check::ChangedEvent, message))
    }

    fn check_time(&self, robot: &RobotTruth, event: &EventTruth, listed: &ListedEvent) -> Result<(), (Check, String)> {
        let tolerance_ns = get_clock_tolerance_ns(self.context.plan);
        let estimated_interval = Some(&listed.interval_ns).filter(|_| !robot.has_unreliable_time);
        for interval in estimated_interval.into_iter().chain([&listed.proven_interval_ns]) {
            if event.time_ns + tolerance_ns < *interval.start() || event.time_ns - tolerance_ns > *interval.end() {
                let [earliest, latest] =
                    [interval.start(), interval.end()].map(|bound| bound.saturating_sub(event.time_ns));
                let message =
                    format!("the interval is {earliest}..={latest} ns relative to the true time {}", event.time_ns);
                return Err((Check::WrongTime, message));
            }
        }
        Ok(())
    }

    fn check_citations(&mut self, event: &EventTruth, listed: &ListedEvent) -> Result<(), (Check, String)> {
        if listed.citations.len() != event.citations.len() {
            let message = format!("citation_count={}, expected={}", listed.citations.len(), event.citations.len());
            return Err((Check::ChangedEvent, message));
        }
        for (citation, expected) in listed.citations.iter().zip(&event.citations) {
            if citation.status == "unchecked" {
                self.has_unchecked_result |= !listed.is_context;
                if let CitationTruth::Genuine(target) = expected {
                    self.unchecked_targets.push(*target);
                }
            }
            let is_status_right = match expected {
                CitationTruth::Nonexistent => {
                    citation.status == "pending" || listed.is_context && citation.status == "unchecked"
                }
                CitationTruth::Genuine(target) | CitationTruth::Forged(target) => {
                    let name = &self.context.plan.robots[target.robot_index as usize].name;
                    if citation.sequence != target.sequence || citation.robot.is_some_and(|robot| robot != name) {
                        return Err((
                            Check::ChangedEvent,
                            format!("it cites {citation:?}, expected={name}:{}", target.sequence),
                        ));
                    }
                    match (expected, self.context.saved.find_range(target)) {
                        // An answer does not follow the citations of its context.
                        _ if listed.is_context && citation.status == "unchecked" => true,
                        _ if self.context.plan.scenario.run.allow_unavailable && citation.status == "unchecked" => true,
                        (CitationTruth::Forged(_), Some(_)) => citation.status == "mismatch",
                        (CitationTruth::Forged(_), None) => citation.status != "resolved",
                        (_, Some(_)) => citation.status == "resolved",
                        (_, None) => citation.status != "mismatch" || self.is_forked(target),
                    }
                }
            };
            if !is_status_right {
                return Err((Check::WrongCitationStatus, format!("{citation:?} is in truth {expected:?}")));
            }
        }
        Ok(())
    }

    fn is_forked(&self, target: &EventId) -> bool {
        self.context.truth.lock_robot(target.robot_index as usize).expects_finding(FindingKind::Fork)
    }
}
