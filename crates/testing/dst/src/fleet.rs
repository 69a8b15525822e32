//! The simulated robots, which run the real robot library and cite each other.

use std::path::Path;
use std::sync::Arc;

use cbb_client::{Enrollment, Event, Lane, Observer, OfflineRobot, Robot, RobotOptions};
use cbb_control_state::{Command, ControlState, DEFAULT_ROBOT_LOAD};
use cbb_format::{ChainId, ChainRange, Citation, SiteId};
use cbb_platform::{Clock, TokioClock};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::machine::Machine;
use crate::truth::{SharedTruth, TrueEvent};

const DIRECTORY: &str = "/robot";
pub const ZONES: [&str; 3] = ["dock", "aisle", "charger"];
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
    index: usize,
    zone: &'static str,
    last_event: Option<usize>,
    observer: Arc<AcknowledgementObserver>,
}

impl SimulatedRobot {
    /// Creates the robot's directory on `machine` and registers it in `state`.
    pub fn enroll(
        index: usize,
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
            index,
            zone: ZONES[index % ZONES.len()],
            last_event: None,
            observer: Arc::new(AcknowledgementObserver { truth, true_clock }),
        }
    }

    /// Boots the robot unless it is running.
    pub fn boot(&mut self) {
        if self.running.is_some() {
            return;
        }
        match OfflineRobot::open(self.machine.start_process(), Path::new(DIRECTORY)) {
            Ok(offline) => {
                let robot = self.running.insert(offline.start(self.observer.clone()));
                // The last entry is the boot entry, which replaces the first one that was lost.
                self.observer.truth.lock().truncate_chain(robot.get_chain(), robot.get_status().last_sequence);
            }
            Err(error) => drop(
                self.observer.truth.lock().violations.insert(format!("robot {} did not boot: {error}", self.index)),
            ),
        }
    }

    pub fn crash(&mut self) {
        self.machine.cut_power();
        self.running.take().inspect(Robot::abort);
        self.last_event = None;
    }

    pub fn record_event(&mut self, random: &mut StdRng) {
        let Some(robot) = &self.running else { return };
        if random.random_bool(0.01) {
            self.zone = ZONES.choose(random).expect("ZONES is not empty");
        }
        let event_type = *EVENT_TYPES.choose(random).expect("EVENT_TYPES is not empty");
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
            zone: Some(self.zone),
            citations: citation.as_slice(),
            urgent: random.random_bool(0.01),
            ..Event::default()
        };
        let Ok(receipt) = robot.record(&event) else {
            return;
        };
        self.last_event = Some(self.observer.truth.lock().add_event(TrueEvent {
            robot: self.index,
            token: receipt.token,
            time: self.observer.true_clock.get_wall_time(),
            zone: self.zone,
            event_type,
            payload,
            predecessors: self.last_event.into_iter().chain(cited.map(|(index, _)| index)).collect(),
            saved_at: None,
        }));
    }
}
