//! One robot of a scenario: its state, its schedule and its life cycle.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use cbb_client::{ClientError, Event, OfflineRobot, Receipt, Robot, RobotOptions};
use cbb_format::{SealBody, SequenceRange, SequenceSet};
use cbb_platform::{Platform, TaskGroup};
use parking_lot::Mutex;
use rand::rngs::SmallRng;

use super::acknowledgements::Acknowledgements;
use super::enrollment::{PreparedRobot, ROBOT_DIRECTORY, create_platform};
use super::flash::Flash;
use super::link::Link;
use crate::SimError;
use crate::clock::RobotClock;
use crate::measurements::{Measurements, Progress, SiteTotals};
use crate::plan::profile::Profile;
use crate::plan::{Action, RobotPlan};
use crate::random::{Stream, create_rng, derive_seed};
use crate::robot::movement::Movement;
use crate::scenario::distribution::Distribution;
use crate::scenario::timeline::{CutMode, Defect};
use crate::truth::BootTruth;
use crate::truth::event_log::EventLog;
use crate::truth::track::{Track, Waypoint};
use crate::workload::arrivals::Arrivals;
use crate::world::World;

/// How long a robot waits for its last entries to be saved when it shuts down.
pub(super) const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);
/// The spool limit of a robot whose scenario sets none.
const UNLIMITED_SPOOL_BYTES: u64 = 1 << 40;
/// The robot library deletes acknowledged segments a file of this size at a time.
const LIVE_SPOOL_BYTES: u64 = 1 << 20;
const TYPICAL_SPOOLED_EVENT_BYTES: f64 = 220.0;
/// Shortest time between two random steps of a wall clock.
const MIN_CLOCK_STEP_INTERVAL_NS: i64 = 1_000_000;
/// Events that one robot records in one pass, so that one that is behind does not block the others.
const MAX_EVENTS_PER_PASS: usize = 4_096;
/// Drift beyond which the recorder's estimated intervals do not hold.
const DRIFT_BOUND_PPM: f64 = 200.0;
/// A status of every robot in each round of progress took a quarter of a worker with 2,500 robots.
const BACKLOG_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

/// The robot library, in the state that the robot is in.
pub(super) enum Recorder {
    /// Before the uploader starts.
    Offline(Box<OfflineRobot>),
    Online(Robot),
    PoweredOff,
}

impl Recorder {
    /// Returns `None` if the robot is powered off.
    pub(super) fn record_event(&mut self, event: &Event) -> Option<Result<Receipt, ClientError>> {
        match self {
            Self::Offline(robot) => Some(robot.record(event)),
            Self::Online(robot) => Some(robot.record(event).map_err(ClientError::from)),
            Self::PoweredOff => None,
        }
    }

    pub(super) fn get_online_robot(&self) -> Option<Robot> {
        match self {
            Self::Online(robot) => Some(robot.clone()),
            Self::Offline(_) | Self::PoweredOff => None,
        }
    }
}

/// The settings that are drawn once per robot. Each has its own random stream, so it keeps its
/// value when the timeline changes another.
#[derive(Clone, Copy)]
pub(super) enum Parameter {
    Rate = 1,
    ClockOffset,
    Drift,
    SealInterval,
    SpoolLimit,
    Bandwidth,
    Delay,
}

fn draw_parameter(world: &World, robot_index: usize, parameter: Parameter, distribution: &Distribution) -> f64 {
    distribution.sample(&mut create_rng(
        derive_seed(world.plan.get_seed(), parameter as u64),
        Stream::Robot,
        robot_index,
    ))
}

/// A robot that follows its part of the plan.
pub struct SimulatedRobot {
    pub(super) world: Arc<World>,
    pub(super) index: usize,
    pub(super) site_index: usize,
    pub(super) rng: SmallRng,
    pub(super) content_seed: u64,
    pub(super) profile: Arc<Profile>,
    /// The action that set `profile`, if any did.
    pub(super) profile_action_index: Option<u32>,
    pub(super) rate_hz: f64,
    pub(super) arrivals: Arrivals,
    pub(super) movement: Movement,
    pub(super) next_action_index: usize,
    pub(super) next_clock_step_ns: i64,
    /// In true time.
    pub(super) next_broadcast_ns: i64,
    /// A defect for the next citation.
    pub(super) citation_defect: Option<Defect>,
    pub(super) is_enrolled: bool,
    pub(super) is_link_up: bool,
    /// Whether it has a backlog that the run releases and that is not drained yet.
    is_in_storm: bool,

    pub(super) clock: Arc<RobotClock>,
    pub(super) link: Link,
    pub(super) flash: Arc<Flash>,
    pub(super) recorder: Recorder,
    pub(super) acknowledgements: Arc<Acknowledgements>,
    /// Tasks that stall the link and send duplicates.
    pub(super) tasks: TaskGroup,

    pub(super) payload: Vec<u8>,
    pub(super) event_count: u64,
    pub(super) refused_event_count: u64,
    pub(super) citation_count: u64,
    pub(super) cross_partition_citation_count: u64,
    history_event_count: u64,
    backlog_bytes: u64,
    /// The latest reading of the robot's backlog bytes for the progress line, and its time.
    backlog_sample: Option<(tokio::time::Instant, u64)>,
    /// Bytes sent before run time 0, once that has come.
    history_sent_bytes: Option<u64>,
}

impl SimulatedRobot {
    /// Creates the robot `index` of the plan, powered off and not enrolled.
    pub fn new(world: Arc<World>, index: usize, measurements: Arc<Mutex<Measurements>>) -> Self {
        let plan = &world.plan.robots[index];
        let (settings, start_time_ns) = (&plan.profile.settings, plan.start_time_ns);
        let mut rng = create_rng(world.plan.get_seed(), Stream::Behaviour, index);
        let draw = |parameter, distribution| draw_parameter(&world, index, parameter, distribution);
        let (rate_hz, drift_ppm) =
            (draw(Parameter::Rate, &settings.emission.rate_hz), draw(Parameter::Drift, &settings.clock.drift_ppm));
        let offset_ns = crate::scenario::seconds_to_ns(draw(Parameter::ClockOffset, &settings.clock.offset_ms) / 1e3);
        world.truth.lock_robot(index).has_unreliable_time = drift_ppm.abs() > DRIFT_BOUND_PPM;
        let mut robot = Self {
            index,
            site_index: plan.site_index,
            content_seed: world.plan.get_content_seed(index),
            profile: plan.profile.clone(),
            profile_action_index: None,
            rate_hz,
            arrivals: Arrivals::new(&settings.emission, rate_hz, start_time_ns, &mut rng),
            movement: Movement::new(
                &world.plan.sites[plan.site_index].layout,
                &settings.movement,
                start_time_ns,
                &mut rng,
            ),
            rng,
            next_action_index: 0,
            next_clock_step_ns: i64::MAX,
            next_broadcast_ns: i64::MIN,
            citation_defect: None,
            is_enrolled: false,
            is_link_up: !plan.has_backlog,
            is_in_storm: plan.get_release_time_ns().is_some(),
            clock: Arc::new(RobotClock::new(
                world.clock,
                world.get_true_time_ns(start_time_ns.min(0)),
                offset_ns,
                drift_ppm,
            )),
            link: Link::default(),
            flash: Arc::default(),
            recorder: Recorder::PoweredOff,
            acknowledgements: Arc::new(Acknowledgements::new(world.clone(), index, measurements)),
            tasks: TaskGroup::default(),
            payload: Vec::new(),
            event_count: 0,
            refused_event_count: 0,
            citation_count: 0,
            cross_partition_citation_count: 0,
            history_event_count: 0,
            backlog_bytes: 0,
            backlog_sample: None,
            history_sent_bytes: None,
            world: world.clone(),
        };
        write_corners(&world, plan.site_index, &mut robot.movement, &mut world.truth.lock_robot(index).track);
        world.board.set_offline(index, plan.has_backlog);
        robot.link.set_cut(plan.has_backlog.then_some(CutMode::Clean));
        robot.schedule_clock_step(start_time_ns);
        robot
    }

    pub(super) fn get_plan(&self) -> &RobotPlan {
        &self.world.plan.robots[self.index]
    }

    pub(super) fn draw_parameter(&self, parameter: Parameter, distribution: &Distribution) -> f64 {
        draw_parameter(&self.world, self.index, parameter, distribution)
    }

    pub(super) fn create_platform(&self) -> Platform {
        create_platform(self.clock.clone(), self.link.clone(), self.flash.clone())
    }

    /// Returns whether the robot is enrolled before the run rather than by a timeline entry.
    pub fn exists_at_start(&self) -> bool {
        self.get_plan().start_time_ns <= 0
    }

    /// Estimates how large its spool grows during the load while it is connected.
    pub fn estimate_live_spool_bytes(&self) -> u64 {
        let event_count = self.rate_hz * self.world.plan.load_end_ns as f64 / 1e9;
        ((event_count * TYPICAL_SPOOLED_EVENT_BYTES) as u64).min(LIVE_SPOOL_BYTES)
    }

    /// Creates its key and genesis entry, for `enroll_robots`.
    pub fn prepare_enrollment(&self) -> Result<PreparedRobot, SimError> {
        let (plan, site) = (self.get_plan(), &self.world.plan.sites[self.site_index]);
        let start_time_ns = self.world.get_true_time_ns(plan.start_time_ns);
        PreparedRobot::new(
            &self.create_platform(),
            self.world.trust_root.fleet,
            &plan.name,
            &site.name,
            start_time_ns,
            self.rate_hz,
        )
    }

    /// Starts the first boot of the enrolled robot.
    pub fn start_first_boot(&mut self) -> Result<(), SimError> {
        self.is_enrolled = true;
        self.start_boot()
    }

    /// Opens the robot's directory, which starts a boot.
    pub(super) fn start_boot(&mut self) -> Result<(), SimError> {
        let settings = &self.profile.settings;
        let override_options = |options: &mut RobotOptions| {
            let spool_limit = settings.backlog.spool_limit_bytes.as_ref();
            options.spool_limit_bytes = spool_limit
                .map_or(UNLIMITED_SPOOL_BYTES, |bytes| self.draw_parameter(Parameter::SpoolLimit, bytes) as u64);
            if let Some(interval_ms) = &settings.sender.seal_interval_ms {
                options.seal_interval_ms = self.draw_parameter(Parameter::SealInterval, interval_ms).round() as u64;
            }
        };
        let robot = OfflineRobot::open_with(self.create_platform(), Path::new(ROBOT_DIRECTORY), override_options)?;
        let SealBody { chain, boot, sequence, .. } = *robot.get_head();
        let mut truth = self.world.truth.lock_robot(self.index);
        let previous_boot = truth.boots.last().filter(|previous| previous.chain == chain);
        // The head is the source list, which follows the boot entry.
        let first_sequence = previous_boot.map_or(0, |_| sequence - 1);
        if let Some(previous) = previous_boot {
            let lost_ranges = SequenceSet::from(vec![SequenceRange::new(first_sequence, SequenceRange::ALL.last)])
                .subtract(&previous.saved);
            self.acknowledgements.lock_state().lost_count += previous.count_events(&lost_ranges);
        }
        truth.boots.push(BootTruth {
            chain,
            boot,
            first_sequence,
            events: EventLog::default(),
            saved: SequenceSet::default(),
        });
        self.recorder = Recorder::Offline(Box::new(robot));
        Ok(())
    }

    /// Starts the background tasks of an opened robot on the current runtime.
    pub fn start_uploader(&mut self) {
        self.clock.pin_time(None);
        if let Recorder::Offline(robot) = std::mem::replace(&mut self.recorder, Recorder::PoweredOff) {
            self.configure_link();
            let is_paused = !self.is_link_up && self.profile.settings.link.notify_on_reconnect != Some(false);
            let robot = robot.with_upload_paused(is_paused).start(self.acknowledgements.clone());
            if self.is_in_storm && self.backlog_bytes == 0 {
                self.backlog_bytes = robot.get_status().backlog_bytes;
            }
            self.recorder = Recorder::Online(robot);
        }
    }

    pub(super) fn schedule_clock_step(&mut self, run_time_ns: i64) {
        let interval_s = self.profile.settings.clock.step_interval_s.as_ref();
        let interval_ns =
            interval_s.map(|interval_s| interval_s.sample_seconds_as_ns(&mut self.rng).max(MIN_CLOCK_STEP_INTERVAL_NS));
        self.next_clock_step_ns = interval_ns.map_or(i64::MAX, |interval_ns| run_time_ns + interval_ns);
    }

    fn get_next_action_time_ns(&self) -> i64 {
        self.get_plan().actions.get(self.next_action_index).map_or(i64::MAX, |planned| planned.time_ns)
    }

    /// Returns the run time of the robot's next step.
    pub fn get_due_time_ns(&self) -> i64 {
        match self.is_enrolled {
            true => self.arrivals.get_next_time_ns().min(self.next_clock_step_ns).min(self.get_next_action_time_ns()),
            false => self.get_plan().start_time_ns,
        }
    }

    /// Performs the next step, which is due at `run_time_ns`, at the true time `time_ns`. Returns an
    /// action that has to wait for something.
    fn perform_step(&mut self, run_time_ns: i64, time_ns: i64) -> Option<Action> {
        if run_time_ns == self.get_next_action_time_ns() {
            self.next_action_index += 1;
            return self.perform_action(self.next_action_index - 1, run_time_ns, time_ns);
        }
        if run_time_ns == self.next_clock_step_ns {
            self.clock
                .set_wall_error(time_ns, self.profile.settings.clock.step_offset_ms.sample_ms_as_ns(&mut self.rng));
            self.schedule_clock_step(run_time_ns);
        } else {
            self.emit_event(None, run_time_ns, time_ns);
            self.arrivals.advance(&self.profile.settings.emission, &mut self.rng);
        }
        None
    }

    /// Does everything that is due up to the negative `run_time_ns`, at its scheduled time.
    pub fn record_history(&mut self, run_time_ns: i64) {
        while let Some(due_time_ns) = Some(self.get_due_time_ns()).filter(|&due_time_ns| due_time_ns <= run_time_ns) {
            self.perform_step(due_time_ns, self.world.get_true_time_ns(due_time_ns));
        }
    }

    /// Seals the generated history.
    pub fn finish_history(&mut self) {
        self.history_event_count = self.event_count;
        if let Recorder::Offline(robot) = &mut self.recorder {
            robot.flush().expect("the simulated flash cannot fail");
        }
    }

    /// Does everything that is due up to the present run time `now_ns`. Returns an action that the
    /// caller must pass to [`Self::perform_waiting_action`].
    pub fn advance(&mut self, now_ns: i64) -> Option<Action> {
        self.history_sent_bytes.get_or_insert_with(|| self.link.get_sent_bytes());
        for _ in 0..MAX_EVENTS_PER_PASS {
            let due_time_ns = Some(self.get_due_time_ns()).filter(|&due_time_ns| due_time_ns <= now_ns)?;
            if !self.is_enrolled {
                return Some(Action::PowerOn);
            }
            let time_ns = self.world.clock.get_time_ns();
            if due_time_ns >= self.world.plan.warm_up_end_ns {
                let lag_ns = time_ns - self.world.get_true_time_ns(due_time_ns);
                self.acknowledgements.measurements.lock().simulator_lag.record_latency(lag_ns);
            }
            if let Some(action) = self.perform_step(due_time_ns, time_ns) {
                return Some(action);
            }
        }
        None
    }

    /// Returns the robot's part of the fleet's progress.
    pub fn get_progress(&mut self) -> Progress {
        let is_reachable = self.is_link_up && !matches!(self.recorder, Recorder::PoweredOff);
        self.backlog_sample.take_if(|(time, _)| time.elapsed() >= BACKLOG_SAMPLE_INTERVAL);
        let backlog_bytes = match &self.recorder {
            Recorder::Online(robot) if is_reachable => {
                self.backlog_sample
                    .get_or_insert_with(|| (tokio::time::Instant::now(), robot.get_status().backlog_bytes))
                    .1
            }
            _ => 0,
        };
        let state = self.acknowledgements.lock_state();
        let backlog_event_count = state.count_backlog_events();
        if self.is_in_storm {
            let remaining_actions = &self.get_plan().actions[self.next_action_index..];
            let will_return =
                remaining_actions.iter().any(|planned| matches!(planned.action, Action::Reconnect | Action::PowerOn));
            self.is_in_storm = if is_reachable { backlog_event_count > 0 } else { will_return };
        }
        Progress {
            saved_event_count: state.saved_count,
            unsaved_event_count: if is_reachable { state.count_unsaved_events() } else { 0 },
            storm_event_count: if self.is_in_storm { backlog_event_count.max(1) } else { 0 },
            backlog_bytes,
            connecting_robot_count: u64::from(is_reachable && !state.has_connected),
            events_per_second: if is_reachable { self.rate_hz.ceil() as u64 } else { 0 },
        }
    }

    /// Shuts a connected robot down in order, stops any other, and adds up its counters.
    pub async fn finish(self) {
        self.acknowledgements.record_outstanding_latencies();
        if let Some(robot) = self.recorder.get_online_robot() {
            if self.is_link_up {
                // An event that stays unsaved has already been reported as a stall.
                let _ = robot.shutdown(SHUTDOWN_TIMEOUT).await;
            }
            robot.abort();
        }
        let (sent_bytes, load_event_count) = (self.link.get_sent_bytes(), self.event_count - self.history_event_count);
        let mut totals = SiteTotals { sent_bytes, load_event_count, ..SiteTotals::default() };
        if self.get_plan().get_release_time_ns().is_some() {
            (totals.backlog_bytes, totals.backlog_event_count) = (self.backlog_bytes, self.history_event_count);
        } else if !self.get_plan().has_backlog {
            (totals.live_sent_bytes, totals.live_event_count) =
                (sent_bytes - self.history_sent_bytes.unwrap_or(sent_bytes), load_event_count);
        }
        let payload_bytes = self.world.truth.lock_robot(self.index).payload_bytes;
        let counters = Measurements {
            recorded_event_count: self.event_count,
            saved_event_count: self.world.truth.lock_robot(self.index).count_saved_events(),
            refused_event_count: self.refused_event_count,
            citation_count: self.citation_count,
            cross_partition_citation_count: self.cross_partition_citation_count,
            payload_bytes,
            sites: [(self.get_plan().site_index, totals)].into(),
            ..Measurements::default()
        };
        self.acknowledgements.measurements.lock().merge(counters);
    }
}

/// Adds the legs that `movement` has started to `track`.
pub(super) fn write_corners(world: &World, site_index: usize, movement: &mut Movement, track: &mut Track) {
    for (run_time_ns, point) in movement.drain_corners() {
        track.start_leg(create_waypoint(world, site_index, run_time_ns, point));
    }
}

pub(crate) fn create_waypoint(world: &World, site_index: usize, run_time_ns: i64, point: [f64; 2]) -> Waypoint {
    let point = point.map(|coordinate| coordinate as f32);
    Waypoint { time_ns: world.get_true_time_ns(run_time_ns), site_index: site_index as u32, point }
}
