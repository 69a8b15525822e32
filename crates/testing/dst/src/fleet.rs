//! The simulated robots, which run the real robot library and cite each other.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_api::nodes::NodeContact;
use cbb_client::{Enrollment, Event, Lane, Observer, OfflineRobot, Robot, RobotDirectory, RobotOptions};
use cbb_control_state::{Command, ControlState, DEFAULT_ROBOT_LOAD};
use cbb_format::{ChainId, ChainRange, Citation, FleetId, KeyId, Name, Pose, SiteId};
use cbb_platform::{Clock, FileSystem, MemoryFileSystem, TokioClock};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::machine::Machine;
use crate::site::{Location, Reporting, ZONES, draw_point};
use crate::truth::{SharedTruth, TrueEvent, format_robot_name};

const DIRECTORY: &str = "/robot";
const KEY_PATH: &str = "/robot/identity.key";
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
pub const EVENT_TYPES: [&str; 3] = ["scan", "plan", "brake"];

struct AcknowledgementObserver {
    truth: SharedTruth,
    true_clock: TokioClock,
    should_drop_segments: AtomicBool,
}

impl Observer for AcknowledgementObserver {
    fn intercept_segment(&self, segment: Bytes, _lane: Lane, send: &mut dyn FnMut(Bytes)) {
        if !self.should_drop_segments.load(Ordering::Relaxed) {
            send(segment);
        }
    }

    fn on_saved(&self, chain: ChainId, range: &ChainRange, _lane: Lane) {
        self.truth.lock().acknowledge(chain, range, self.true_clock.get_wall_time());
    }
}

pub struct SimulatedRobot {
    pub machine: Machine,
    pub running: Option<Robot>,
    /// Whether the robot has an enrolled directory, and is meant to run.
    pub is_in_service: bool,
    /// The key of the robot's directory.
    pub key: Option<KeyId>,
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
    /// Returns a robot without a directory.
    pub fn new(
        (index, reporting): (usize, Reporting),
        machine: Machine,
        truth: SharedTruth,
        true_clock: TokioClock,
    ) -> Self {
        Self {
            machine,
            running: None,
            is_in_service: false,
            key: None,
            stopping: None,
            index,
            reporting,
            zone_index: index % ZONES.len(),
            location: Location::default(),
            last_event: None,
            observer: Arc::new(AcknowledgementObserver { truth, true_clock, should_drop_segments: false.into() }),
        }
    }

    /// Creates the robot's directory and registers it in `state`.
    pub fn enroll_initially(&mut self, state: &mut ControlState, site: SiteId) {
        let enrollment = self.prepare_enrollment(state.fleet.id);
        let command = Command::EnrollRobot(cbb_control_state::Enrollment {
            name: format_robot_name(self.index),
            site,
            public_key: enrollment.public_key,
            chain: Some(enrollment.chain),
            time: self.observer.true_clock.get_wall_time(),
            load: DEFAULT_ROBOT_LOAD,
        });
        state.apply(command).expect("the robot is new");
        self.complete_enrollment(
            state.fleet.id,
            state.nodes.iter().map(|node| cbb_consensus::get_contact(node)).collect(),
            &[],
        );
    }

    /// Stops the robot, and returns the key and the chain of its directory, which it creates if it is missing.
    pub fn prepare_enrollment(&mut self, fleet: FleetId) -> Enrollment {
        self.take_out_of_service();
        Enrollment::prepare(&self.machine.start_process(), Path::new(DIRECTORY), fleet, &format_robot_name(self.index))
            .expect("the disk has no fault")
    }

    /// Gives the robot the `nodes` and the `position` of the cluster's reply, so that it can boot.
    pub fn complete_enrollment(&mut self, fleet: FleetId, nodes: Vec<NodeContact>, position: &[u8]) {
        let options =
            RobotOptions { spool_limit_bytes: 16 << 20, max_reconnect_delay_ms: 1000, ..RobotOptions::default() };
        let enrollment = self.prepare_enrollment(fleet);
        let directory = RobotDirectory::new(&self.machine.start_process(), Path::new(DIRECTORY));
        directory.initialize_position(position).expect("the disk has no fault");
        enrollment.complete(nodes, options).expect("the disk has no fault");
        (self.is_in_service, self.key) = (true, Some(enrollment.public_key.get_id()));
    }

    pub fn take_out_of_service(&mut self) {
        if std::mem::take(&mut self.is_in_service) {
            self.crash();
        }
    }

    /// Makes the robot's segments vanish while its other messages arrive, as on a path that drops large packets.
    #[cfg(test)]
    pub fn set_segment_loss(&self, should_drop: bool) {
        self.observer.should_drop_segments.store(should_drop, Ordering::Relaxed);
    }

    pub fn read_key(&self) -> Vec<u8> {
        self.machine.disk.read_file(Path::new(KEY_PATH)).expect("the robot has a directory")
    }

    /// Replaces the robot's flash with one that is empty, or has only `key`.
    pub fn erase_flash(&mut self, key: Option<&[u8]>) {
        self.take_out_of_service();
        self.machine.disk = MemoryFileSystem::default();
        if let Some(key) = key {
            let disk = &self.machine.disk;
            let result = disk.create_directories(Path::new(DIRECTORY));
            result.and_then(|()| disk.replace_file(Path::new(KEY_PATH), key)).expect("the disk has no fault");
        }
    }

    /// Boots the robot unless it is running or out of service.
    pub fn boot(&mut self) {
        if self.running.is_some() || !self.is_in_service {
            return;
        }
        if self.stopping.is_some() {
            self.crash();
        }
        let deferral = self.observer.truth.lock().deferral.options.clone();
        match OfflineRobot::open_with_deferral(self.machine.start_process(), Path::new(DIRECTORY), |_, it| {
            *it = deferral
        }) {
            Ok(offline) => {
                let robot = self.running.insert(offline.start(self.observer.clone()));
                // The boot entry replaces the first entry that was lost. Only the list of sources follows it.
                let boot_sequence = robot.get_status().last_sequence - 1;
                self.observer.truth.lock().truncate_chain(self.index, robot.get_chain(), boot_sequence);
            }
            Err(error) => drop(
                self.observer.truth.lock().violations.insert(format!("robot {} did not boot: {error}", self.index)),
            ),
        }
    }

    pub fn crash(&mut self) {
        self.machine.cut_power();
        self.observer.truth.lock().deferral.crash_times.insert(self.index, self.observer.true_clock.get_wall_time());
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

    /// Cuts the power and replaces the flash with `image`. Returns `None` if that has happened before,
    /// or the robot is out of service.
    pub fn restore_image(&mut self, image: MemoryFileSystem) -> Option<()> {
        let is_first = self.is_in_service && self.observer.truth.lock().restored_robots.insert(self.index);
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
