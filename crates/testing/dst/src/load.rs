//! The steps of a run: robots record, faults start and end, and the investigator asks questions.

use std::ops::RangeInclusive;
use std::time::Duration;

use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_platform::Clock;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::cluster::Server;
use crate::faults::{Fault, FaultInjector, World};
use crate::investigator::Investigator;
use crate::operator::Operator;
use crate::question::Question;
use crate::truth::START_TIME;

pub const STEP: Duration = Duration::from_millis(10);
/// This share of the runs has a burst, whose answers are large enough to be read from all replicas at once.
const BURST_PROBABILITY: f64 = 0.2;
const BURST_NS: i64 = 2 * NANOSECONDS_PER_SECOND;
const BURST_EVENTS_PER_STEP: usize = 180;
/// The probability that the operator of an extended run starts an operation in a step.
const OPERATION_PROBABILITY: f64 = 0.003;

pub struct Load {
    pub injector: FaultInjector,
    /// The probability of a fault in a step, before the factor for a pending answer.
    pub fault_probability: f64,
    /// The probability of an event of each robot in a step.
    pub event_probability: f64,
    /// The probability of a question in a step.
    pub question_probability: f64,
    pub burst: Option<RangeInclusive<i64>>,
    /// Whether an operator acts, and most questions are searches, counts and explanations.
    pub is_extended: bool,
    /// The questions and the operations that are still open.
    pub questions: JoinSet<Result<(), String>>,
    /// `i64::MAX` until a fault starts.
    pub first_fault_at: i64,
    last_asked_at: Instant,
}

impl Load {
    pub fn draw(world: &World, faults: impl Iterator<Item = (Fault, &'static str)>, random: &mut StdRng) -> Self {
        let injector = FaultInjector::new(world, faults, StdRng::from_rng(random));
        let fault_probability = *[0.004, 0.01, 0.02].choose(random).expect("the list is not empty");
        let burst_start = START_TIME + random.random_range(2..12) * NANOSECONDS_PER_SECOND;
        Self {
            injector,
            fault_probability,
            event_probability: 0.15,
            question_probability: 0.03,
            burst: random.random_bool(BURST_PROBABILITY).then_some(burst_start..=burst_start + BURST_NS),
            is_extended: false,
            questions: JoinSet::new(),
            first_fault_at: i64::MAX,
            last_asked_at: Instant::now(),
        }
    }

    /// Does the work of one [`STEP`].
    pub fn run_step(&mut self, world: &mut World, investigator: &Investigator, random: &mut StdRng) {
        let (questions, robot_count) = (&mut self.questions, world.robots.len());
        let now = investigator.true_clock.get_wall_time();
        self.injector.end_faults(world, false);
        let restart_count =
            world.servers.iter_mut().map(Server::restart_if_diverged).filter(|has_restarted| *has_restarted).count();
        investigator.truth.lock().count("restarts of diverged nodes", restart_count);
        std::iter::from_fn(|| questions.try_join_next()).for_each(|result| drop(result.expect("no check panics")));
        // Few faults would otherwise start within the tens of milliseconds that most answers take.
        let is_answer_pending = !questions.is_empty() && self.last_asked_at.elapsed() <= 5 * STEP;
        if random.random_bool(self.fault_probability * if is_answer_pending { 4.0 } else { 0.5 })
            && let Some(name) = self.injector.inject_fault(world)
        {
            self.first_fault_at = self.first_fault_at.min(now);
            let mut truth = investigator.truth.lock();
            truth.count(name, 1);
            truth.count("faults during a question", questions.len().min(1));
        }
        let is_burst = self.burst.as_ref().is_some_and(|burst| burst.contains(&now));
        for index in (0..robot_count).cycle().take(if is_burst { BURST_EVENTS_PER_STEP } else { robot_count }) {
            if is_burst || random.random_bool(self.event_probability) {
                world.robots[index].record_event(random, robot_count, is_burst);
            }
        }
        if self.is_extended && random.random_bool(OPERATION_PROBABILITY) {
            questions.spawn_local(Operator::new(investigator).run_random_operation(StdRng::from_rng(random)));
        }
        if random.random_bool(self.question_probability) {
            let window = match &self.burst {
                Some(burst) if *burst.end() < now && random.random_bool(0.3) => burst.clone(),
                _ => {
                    let to = if random.random_bool(0.6) { now } else { random.random_range(START_TIME..=now) };
                    to - random.random_range(1..3 * NANOSECONDS_PER_SECOND)..=to
                }
            };
            let question = Question::draw(window, random);
            if self.is_extended && random.random_bool(0.7) {
                questions.spawn_local(investigator.clone().check_follow_up(question, StdRng::from_rng(random)));
            } else {
                questions.spawn_local(investigator.clone().check_answer(question));
            }
            self.last_asked_at = Instant::now();
        }
    }

    /// Ends every fault, and starts no further one.
    pub fn end_faults(&mut self, world: &mut World) {
        self.fault_probability = 0.0;
        self.injector.end_faults(world, true);
        world.fabric.heal();
    }
}

#[cfg(test)]
mod round_trip_tests;
#[cfg(test)]
mod slow_node_tests;
#[cfg(test)]
mod status_tests;
