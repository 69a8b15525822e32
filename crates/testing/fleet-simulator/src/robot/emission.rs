//! How a simulated robot produces one event: contents, position, citations and the truth about them.

use cbb_client::{Event, Receipt};
use cbb_format::{ChainId, Citation, FindingKind, Hash, Name, Pose, Token};
use cbb_platform::Clock;
use rand::Rng;
use smallvec::SmallVec;

use super::SimulatedRobot;
use super::acknowledgements::PendingEvent;
use super::simulated::Recorder;
use crate::robot::simulated::{create_waypoint, write_corners};
use crate::scenario::settings::TargetKind;
use crate::scenario::timeline::Defect;
use crate::token_board::{BROADCAST_INTERVAL_NS, Broadcast, Location};
use crate::truth::event_log::{CitationTruth, EventId};
use crate::truth::{ExpectedFinding, ZoneInterval};

const YEAR_NS: u64 = 365 * 86_400 * 1_000_000_000;
/// An overflow entry can make its robot incomplete for this long around the refusal.
const OVERFLOW_MARGIN_NS: i64 = 5_000_000_000;

#[derive(Default)]
struct Citations {
    tokens: SmallVec<[Citation; 1]>,
    truths: SmallVec<[CitationTruth; 1]>,
}

/// Where an event was recorded.
struct Placement {
    location: Location,
    run_time_ns: i64,
    point: [f64; 2],
    has_pose: bool,
}

impl SimulatedRobot {
    /// Records one event that is scheduled for `run_time_ns` at the true time `time_ns`, with the
    /// profile of the action `action_index` or else the current one.
    pub(super) fn emit_event(&mut self, action_index: Option<u32>, run_time_ns: i64, time_ns: i64) -> Option<EventId> {
        let action_index = action_index.or(self.profile_action_index);
        let layout = &self.world.plan.sites[self.site_index].layout;
        let position = self.movement.advance(layout, &self.profile.settings.movement, run_time_ns, &mut self.rng);
        let location = Location { site_index: self.site_index, zone_index: position.zone_index };
        let citations = self.choose_citations(action_index, location, time_ns);
        let world = &*self.world;
        let (site, profile) =
            (&world.plan.sites[self.site_index], world.plan.robots[self.index].get_profile(action_index));
        let subject_count =
            profile.settings.emission.subject_count.sample_count(&mut self.rng).min(site.robot_indexes.len());
        let subjects: Vec<Name> = (0..subject_count.min(cbb_format::limits::MAX_SUBJECTS))
            .map(|_| world.plan.robots[self.rng.random_range(site.robot_indexes.clone())].name.as_str().into())
            .collect();
        let has_pose = self.rng.random_bool(profile.settings.movement.pose_share);
        let reports_zone = self.get_plan().profile.settings.movement.reports_zone;
        let event_type = profile.generate_event(self.content_seed, self.event_count, &mut self.payload);
        let event = Event {
            event_type: &event_type.name,
            payload: &self.payload,
            zone: reports_zone.then_some(&site.layout.zones[position.zone_index].name),
            citations: &citations.tokens,
            pose: has_pose
                .then(|| Pose::from_metres(position.point[0], position.point[1], position.heading).ok())
                .flatten(),
            subjects: &subjects,
            urgent: event_type.urgent,
            retained: event_type.retained,
            ..Event::default()
        };
        let (is_urgent, has_pose) = (event.urgent, event.pose.is_some());
        self.clock.pin_time(Some(time_ns));
        let outcome = self.recorder.record_event(&event);
        if run_time_ns >= 0 {
            self.clock.pin_time(None);
        }
        let Some(Ok(receipt)) = outcome else {
            self.count_refusal(outcome.is_some(), time_ns);
            return None;
        };
        let placement = Placement { location, run_time_ns, point: position.point, has_pose };
        let id = self.write_truth(&receipt, action_index, placement, time_ns, &citations.truths);
        let mut state = self.acknowledgements.lock_state();
        if self.is_link_up && run_time_ns >= 0 {
            let is_live = state.count_backlog_events() == 0;
            state.pending.push_back(PendingEvent {
                sequence: receipt.sequence,
                scheduled_ns: run_time_ns,
                is_live,
                is_urgent,
            });
        }
        state.recorded_count += 1;
        drop(state);
        if time_ns >= self.next_broadcast_ns {
            self.next_broadcast_ns = time_ns + BROADCAST_INTERVAL_NS;
            self.world.board.add_broadcast(Broadcast { id, time_ns, location, token: receipt.token });
            self.sample_time_uncertainty();
        }
        Some(id)
    }

    fn sample_time_uncertainty(&self) {
        if let Recorder::Online(robot) = &self.recorder
            && let Some(time) = robot.estimate_time(self.clock.get_monotonic_time())
        {
            let max_uncertainty_ns = &mut self.world.truth.lock_robot(self.index).max_time_uncertainty_ns;
            *max_uncertainty_ns = time.latest.saturating_sub(time.earliest).max(*max_uncertainty_ns);
        }
    }

    fn count_refusal(&mut self, is_powered: bool, time_ns: i64) {
        if is_powered {
            self.refused_event_count += 1;
            let mut robot = self.world.truth.lock_robot(self.index);
            let previous =
                robot.disruptions.pop_if(|times_ns| times_ns.contains(&time_ns) && *times_ns.end() < i64::MAX);
            let from_ns = previous.map_or(time_ns - OVERFLOW_MARGIN_NS, |times_ns| *times_ns.start());
            robot.disruptions.push(from_ns..=time_ns + OVERFLOW_MARGIN_NS);
        }
    }

    fn choose_citations(&mut self, action_index: Option<u32>, location: Location, time_ns: i64) -> Citations {
        let settings = &self.world.plan.robots[self.index].get_profile(action_index).settings.citations;
        let mut citations = Citations::default();
        let count = match self.rng.random_bool(settings.share) {
            true => settings.count.sample_count(&mut self.rng).min(cbb_format::limits::MAX_CITATIONS),
            false => usize::from(self.citation_defect.is_some()),
        };
        for _ in 0..count {
            let target = settings.targets.choose(&mut self.rng);
            if target.kind == TargetKind::Nonexistent {
                let (chain, hash) = (ChainId(self.rng.random()), Hash(self.rng.random()));
                let token = Token {
                    chain,
                    sequence: self.rng.random_range(1..1_000_000),
                    boot: 0,
                    hlc: 0,
                    durable_count: 0,
                    hash,
                };
                citations.tokens.push(token.into());
                citations.truths.push(CitationTruth::Nonexistent);
                continue;
            }
            let world = &*self.world;
            let Some(Broadcast { id, mut token, .. }) =
                world.board.choose_broadcast(&world.plan, target, (self.index, location), time_ns, &mut self.rng)
            else {
                continue;
            };
            self.cross_partition_citation_count += u64::from(!world.partition.owns(id.robot_index as usize));
            let defect = self.citation_defect.take();
            match defect {
                Some(Defect::FutureCitation) => token.hlc += YEAR_NS,
                Some(_) => token.hash.0[0] ^= 1,
                None => {}
            }
            citations.tokens.push(token.into());
            citations.truths.push(if defect.is_some() {
                CitationTruth::Forged(id)
            } else {
                CitationTruth::Genuine(id)
            });
        }
        citations
    }

    fn write_truth(
        &mut self,
        receipt: &Receipt,
        action_index: Option<u32>,
        Placement { location, run_time_ns, point, has_pose }: Placement,
        time_ns: i64,
        citations: &[CitationTruth],
    ) -> EventId {
        let mut robot = self.world.truth.lock_robot(self.index);
        let event_index = self.event_count;
        self.event_count += 1;
        self.citation_count += citations.len() as u64;
        robot.payload_bytes += self.payload.len() as u64;
        if robot.profile_changes.last().and_then(|(_, index)| *index) != action_index {
            robot.profile_changes.push((event_index, action_index));
        }
        let boot_index = robot.boots.len() - 1;
        robot.boots[boot_index].events.append_event(receipt.sequence, event_index, time_ns, citations);
        let id = EventId { robot_index: self.index as u32, boot_index: boot_index as u32, sequence: receipt.sequence };
        let (site_index, zone_index) = (location.site_index as u32, location.zone_index as u32);
        if robot.zone_intervals.last().is_none_or(|zone_interval| {
            (zone_interval.site_index, zone_interval.zone_index) != (site_index, zone_index)
        }) {
            robot.zone_intervals.push(ZoneInterval {
                first_event: id,
                first_event_index: event_index,
                time_ns,
                site_index,
                zone_index,
            });
        }
        write_corners(&self.world, self.site_index, &mut self.movement, &mut robot.track);
        let waypoint = create_waypoint(&self.world, self.site_index, run_time_ns, point);
        // True time passes between the history and the load, so no leg can span both.
        if run_time_ns >= 0 && robot.track.path.last().is_some_and(|last| last.time_ns < self.world.get_true_time_ns(0))
        {
            robot.track.start_leg(waypoint);
        }
        robot.track.extend_leg(waypoint, time_ns);
        if has_pose {
            robot.track.add_pose(waypoint, id, event_index);
        }
        for citation in citations {
            if let CitationTruth::Forged(target) = citation {
                robot
                    .expected_findings
                    .push(ExpectedFinding { kind: FindingKind::Mismatch, evidence: Some(vec![id, *target]) });
            }
        }
        id
    }
}
