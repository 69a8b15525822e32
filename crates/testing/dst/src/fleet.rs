//! The simulated robots, which run the real robot library and cite each other.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use cbb_client::{Enrollment, Event, Lane, Observer, OfflineRobot, Robot, RobotOptions};
use cbb_control_state::{Command, ControlState, DEFAULT_ROBOT_LOAD};
use cbb_format::{ChainId, ChainRange, Citation, Name, Pose, SiteId};
use cbb_platform::{Clock, MemoryFileSystem, TokioClock};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::machine::Machine;
use crate::site::{Location, Reporting, ZONES, draw_point};
use crate::truth::{SharedTruth, TrueEvent};

const DIRECTORY: &str = "/robot";
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
pub const EVENT_TYPES: [&str; 3] = ["scan", "plan", "brake"];

pub fn format_robot_name(index: usize) -> String {
    format!("robot-{index}")
}

struct AcknowledgementObserver {
    truth: SharedTruth,
    true_clock: TokioClock,
}

impl Observer for AcknowledgementObserver {
    fn on_saved(&self, chain: ChainId, range: &ChainRange, _lane: Lane) {
        self.truth.lock().acknowledge(chain, range, self.true_clock.get_wall_time());
    }
}

pub struct SimulatedRobot {
    pub machine: Machine,
    pub running: Option<Robot>,
    /// A process that has begun its shutdown.
    stopping: Option<Robot>,
    index: usize,
    reporting: Reporting,
    zone_index: usize,
    location: Location,
    last_event: Option<usize>,
    observer: Arc<AcknowledgementObserver>,
}

impl SimulatedRobot {
    /// Creates the robot's directory on `machine` and registers it in `state`.
    pub fn enroll(
        (index, reporting): (usize, Reporting),
        mut machine: Machine,
        state: &mut ControlState,
        site: SiteId,
        truth: SharedTruth,
        true_clock: TokioClock,
    ) -> Self {
        let name = format_robot_name(index);
        let enrollment = Enrollment::prepare(&machine.start_process(), Path::new(DIRECTORY), state.fleet.id, &name)
            .expect("the disk is empty");
        let (public_key, chain, time) = (enrollment.public_key, Some(enrollment.chain), true_clock.get_wall_time());
        let command = Command::EnrollRobot(cbb_control_state::Enrollment {
            name,
            site,
            public_key,
            chain,
            time,
            load: DEFAULT_ROBOT_LOAD,
        });
        state.apply(command).expect("the robot is new");
        let nodes = state.nodes.iter().map(|node| cbb_consensus::get_contact(node)).collect();
        let options =
            RobotOptions { spool_limit_bytes: 16 << 20, max_reconnect_delay_ms: 1000, ..RobotOptions::default() };
        enrollment.complete(nodes, options).expect("the disk has no fault");
        Self {
            machine,
            running: None,
            stopping: None,
            index,
            reporting,
            zone_index: index % ZONES.len(),
            location: Location::default(),
            last_event: None,
            observer: Arc::new(AcknowledgementObserver { truth, true_clock }),
        }
    }

    /// Boots the robot unless it is running.
    pub fn boot(&mut self) {
        if self.running.is_some() {
            return;
        }
        if self.stopping.is_some() {
            self.crash();
        }
        match OfflineRobot::open(self.machine.start_process(), Path::new(DIRECTORY)) {
            Ok(offline) => {
                let robot = self.running.insert(offline.start(self.observer.clone()));
                // The last entry is the boot entry, which replaces the first one that was lost.
                self.observer.truth.lock().truncate_chain(
                    self.index,
                    robot.get_chain(),
                    robot.get_status().last_sequence,
                );
            }
            Err(error) => drop(
                self.observer.truth.lock().violations.insert(format!("robot {} did not boot: {error}", self.index)),
            ),
        }
    }

    pub fn crash(&mut self) {
        self.machine.cut_power();
        self.running.take().or(self.stopping.take()).inspect(Robot::abort);
        (self.last_event, self.location) = (None, Location::default());
    }

    /// Begins a clean shutdown, unless the robot is off. The next boot ends it.
    pub fn shut_down(&mut self) -> Option<()> {
        let robot = self.stopping.insert(self.running.take()?).clone();
        tokio::spawn(async move { robot.shutdown(DRAIN_TIMEOUT).await });
        Some(())
    }

    /// Declares a dropped event, unless the robot is off.
    pub fn report_overflow(&self) -> Option<()> {
        self.running.as_ref()?.report_dropped_events(1, Duration::ZERO);
        self.observer.truth.lock().overflowed_robots.insert(self.index);
        Some(())
    }

    /// Cuts the power and replaces the flash with `image`. Returns `None` if that has happened before.
    pub fn restore_image(&mut self, image: MemoryFileSystem) -> Option<()> {
        let is_first = self.observer.truth.lock().restored_robots.insert(self.index);
        is_first.then(|| {
            self.crash();
            self.machine.disk = image;
        })
    }

    /// Records a random event. In a burst, nearly all have the first of [`EVENT_TYPES`].
    pub fn record_event(&mut self, random: &mut StdRng, robot_count: usize, is_burst: bool) {
        let Some(robot) = &self.running else { return };
        let rare_share = if is_burst { 0.01 } else { 1.0 };
        let has_moved = random.random_bool(0.01 * rare_share);
        if has_moved {
            self.zone_index = random.random_range(0..ZONES.len());
        }
        let zone = (self.reporting != Reporting::Pose).then_some(ZONES[self.zone_index]);
        let has_pose = self.reporting != Reporting::Zone && (has_moved || random.random_bool(0.2));
        let point = has_pose.then(|| draw_point(self.zone_index, random));
        let subject = random.random_bool(0.01 * rare_share).then(|| random.random_range(0..robot_count));
        let subjects = subject.map(|robot| Name::new(format_robot_name(robot)));
        let event_type =
            EVENT_TYPES.choose(random).filter(|_| random.random_bool(rare_share)).unwrap_or(&EVENT_TYPES[0]);
        let payload: Vec<u8> = (0..random.random_range(0..200)).map(|_| random.random_range(b'a'..=b'h')).collect();
        let cited = {
            let events = &self.observer.truth.lock().events;
            let index = events.len().checked_sub(random.random_range(1..20));
            index
                .filter(|index| events[*index].robot != self.index && random.random_bool(0.3))
                .map(|index| (index, Citation::from(events[index].token)))
        };
        let citation = cited.map(|(_, citation)| citation);
        let event = Event {
            event_type,
            payload: &payload,
            zone,
            pose: point.map(|[x, y]| Pose::from_metres(x, y, 0.0).expect("the point is in the site")),
            subjects: subjects.as_slice(),
            citations: citation.as_slice(),
            urgent: random.random_bool(0.01 * rare_share),
            ..Event::default()
        };
        let Ok(receipt) = robot.record(&event) else {
            self.observer.truth.lock().overflowed_robots.insert(self.index);
            return;
        };
        self.location = Location {
            zone,
            point: point.or(self.location.point.filter(|_| zone == self.location.zone)),
            pose_event: has_pose.then(|| self.observer.truth.lock().events.len()).or(self.location.pose_event),
        };
        self.last_event = Some(self.observer.truth.lock().add_event(TrueEvent {
            robot: self.index,
            token: receipt.token,
            time: self.observer.true_clock.get_wall_time(),
            location: self.location,
            subject,
            event_type,
            payload,
            predecessors: self.last_event.into_iter().chain(cited.map(|(index, _)| index)).collect(),
            saved_at: None,
        }));
    }
}
