//! One run: a period of load, faults and queries, then recovery and a final audit.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_api::history::JobKind;
use cbb_archive::Backend;
use cbb_control_state::Command;
use cbb_format::{FindingKind, Hash, NANOSECONDS_PER_SECOND};
use cbb_platform::{Clock, TokioClock};
use cbb_server::bootstrap::NewCluster;
use cbb_server::{Node, build_trust_root};
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::{JoinSet, LocalSet};
use tokio::time::Instant;

use crate::checks::check_finding;
use crate::cluster::{Server, generate_cluster, start_servers};
use crate::faults::{FaultInjector, World};
use crate::fleet::{EVENT_TYPES, SimulatedRobot, format_robot_name};
use crate::follow_ups::Stage;
use crate::http::create_client;
use crate::investigator::{Defect, Investigator, Question, Route};
use crate::machine::Machine;
use crate::network::Fabric;
use crate::operator::Operator;
use crate::site::{OTHER_SITE, Reporting, SITE, ZONES, describe_site};
use crate::truth::{Expiry, Service, SharedTruth, Truth};

/// The true time at which each run starts.
pub(crate) const START_TIME: i64 = 1_800_000_000 * NANOSECONDS_PER_SECOND;
const LOAD_DURATION: Duration = Duration::from_secs(25);
const SHUTDOWN_DURATION: Duration = Duration::from_secs(10);
const STEP: Duration = Duration::from_millis(10);
/// Once faults have ended, the cluster must save everything and restore all copies within this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// This share of the runs has a burst, whose answers are large enough to be read from all replicas at once.
const BURST_PROBABILITY: f64 = 0.2;
const BURST_NS: i64 = 2 * NANOSECONDS_PER_SECOND;
const BURST_EVENTS_PER_STEP: usize = 180;
const MAX_REPORTED_VIOLATIONS: usize = 3;

/// The number of questions that go through every route after the recovery.
const COMPARISON_COUNT: usize = 6;

/// An interval is final once the two anchors after its event are saved, which takes at most this long.
const ANCHORING_DURATION: Duration = Duration::from_secs(5);
/// The probability that the operator of an extended run starts an operation in a step.
const OPERATION_PROBABILITY: f64 = 0.003;

/// What a run does beyond its seed's plain schedule.
#[derive(Debug, Clone, Copy, Default)]
pub struct Variant {
    /// Adds searches, counts and explanations during the faults, further faults, an operator, an archive, and a final comparison of all routes.
    pub is_extended: bool,
    /// Is in every answer, to show that the checks find it.
    pub defect: Option<Defect>,
}

/// The result of one seed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    pub seed: u64,
    pub is_extended: bool,
    pub violations: Vec<String>,
    /// How many events, answers and faults of each kind the run had.
    pub counts: BTreeMap<&'static str, u64>,
    /// A digest of every event and answer, and of the time of every acknowledgement and answer.
    pub trace_digest: Hash,
}

impl Outcome {
    /// Returns the violations and the command that replays them, if there are any.
    pub fn describe_failure(&self) -> Option<String> {
        let (seed, violations) = (self.seed, &self.violations[..self.violations.len().min(MAX_REPORTED_VIOLATIONS)]);
        let option = if self.is_extended { " --extended" } else { "" };
        let command = format!("RUST_LOG=info cargo run --profile fast -p cbb-dst -- --seed {seed}{option}");
        (!violations.is_empty())
            .then(|| format!("seed {seed} failed: {}\n  replay: {command}", violations.join("\n  and: ")))
    }
}

/// Runs the simulation of `seed`. It has its own thread, so no thread-local state carries over.
pub fn run_seed(seed: u64) -> Outcome {
    run_variant(seed, Variant::default())
}

/// Like [`run_seed`], with `variant`.
pub fn run_variant(seed: u64, variant: Variant) -> Outcome {
    run_schedule(seed, variant, Simulation::run)
}

/// Runs `schedule` on the cluster and the robots of `seed`.
fn run_schedule(seed: u64, variant: Variant, schedule: impl AsyncFnOnce(&mut Simulation) + Send + 'static) -> Outcome {
    let truth = SharedTruth::default();
    let thread_truth = truth.clone();
    let simulate = move || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true);
        // `.cargo/config.toml` sets this. Without it, a seed does not replay exactly.
        #[cfg(tokio_unstable)]
        crate::blocking_pool::run_jobs_when_idle(&mut builder)
            .rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()))
            .unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
        let runtime = builder.build().expect("a runtime without I/O needs no resources");
        let fabric = LocalSet::new().block_on(&runtime, async {
            let mut simulation = Simulation::start(seed, thread_truth.clone(), variant).await;
            schedule(&mut simulation).await;
            simulation.shut_down().await
        });
        drop(runtime);
        if fabric.strong_count() > 0 {
            thread_truth.lock().counts.insert("leaked runs", 1);
        }
    };
    let has_panicked = std::thread::Builder::new()
        .name(format!("seed {seed}"))
        .stack_size(16 << 20)
        .spawn(simulate)
        .expect("a thread can be started")
        .join()
        .is_err();
    let truth = std::mem::take(&mut *truth.lock());
    let violations = has_panicked.then(|| "a task panicked".to_owned()).into_iter().chain(truth.violations).collect();
    Outcome {
        seed,
        is_extended: variant.is_extended,
        violations,
        counts: truth.counts,
        trace_digest: truth.trace.finish(),
    }
}

struct Simulation {
    world: World,
    investigator: Investigator,
    is_extended: bool,
    random: StdRng,
}

impl Simulation {
    async fn start(seed: u64, truth: SharedTruth, Variant { is_extended, defect }: Variant) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let (true_clock, fabric) = (TokioClock::new(START_TIME), Fabric::new(StdRng::from_rng(&mut random)));
        let (node_count, robot_count) = (random.random_range(3..=6), random.random_range(3..=5));
        let mut machines: Vec<_> = (0..node_count + robot_count)
            .map(|host| Machine::new(host, fabric.clone(), true_clock, &mut random))
            .collect();
        let robot_machines = machines.split_off(node_count);
        let NewCluster { mut state, identities, client_config } =
            generate_cluster(&machines[0].start_process(), &machines);
        state.apply(Command::CreateSite(describe_site(SITE))).expect("the site is new");
        if is_extended {
            state.apply(Command::CreateSite(describe_site(OTHER_SITE))).expect("the site is new");
        }
        let site = state.sites.get_by_name(SITE).expect("the site was created").id;
        state
            .apply(Command::ObserveZones { site, zones: ZONES.map(String::from).into() })
            .expect("the zones are valid");
        let enroll_robot = |(index, machine)| {
            let robot = (index, Reporting::draw(&mut random));
            SimulatedRobot::enroll(robot, machine, &mut state, site, truth.clone(), true_clock)
        };
        let mut robots: Vec<_> = robot_machines.into_iter().enumerate().map(enroll_robot).collect();
        let archive = is_extended.then(|| Backend::new_shared(Arc::new(InMemory::new()), "fleet"));
        let servers = start_servers(machines, identities, &state, archive).await;
        robots.iter_mut().for_each(SimulatedRobot::boot);
        let investigator_host = node_count + robot_count;
        let client = create_client(&client_config, fabric.start_process(investigator_host));
        let trust_root = Arc::new(build_trust_root(&state));
        let investigator = Investigator { client, trust_root, truth, true_clock, robot_count, defect };
        Self { world: World { servers, robots, investigator_host }, investigator, is_extended, random }
    }

    /// Stops every node, which breaks the reference cycles of its handlers. Returns the fabric, which every process refers to.
    async fn shut_down(mut self) -> Weak<Fabric> {
        self.world.servers.iter_mut().for_each(Server::crash);
        tokio::time::sleep(SHUTDOWN_DURATION).await;
        Arc::downgrade(&self.world.servers[0].machine.fabric)
    }

    async fn run(&mut self) {
        let questions = self.apply_load().await;
        let end_time = self.investigator.true_clock.get_wall_time();
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while let Err(cause) = self.check_recovery(end_time).await {
            if Instant::now() > deadline {
                self.investigator
                    .truth
                    .lock()
                    .violations
                    .insert(format!("liveness: {RECOVERY_TIMEOUT:?} after the last fault, {cause}"));
                break;
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            self.world.servers.iter_mut().for_each(Server::restart_if_failed);
        }
        let has_hung = tokio::time::timeout_at(deadline, questions.join_all()).await.is_err();
        if self.is_extended
            && self.investigator.truth.lock().violations.is_empty()
            && let Err(cause) = self.compare_routes(end_time).await
        {
            self.investigator.truth.lock().violations.insert(format!("liveness: after the recovery, {cause}"));
        }
        let mut truth = self.investigator.truth.lock();
        truth.violations.extend(has_hung.then(|| "liveness: a question has neither an answer nor an error".to_owned()));
        for node in self.world.servers.iter().filter_map(Server::get_node) {
            let state = node.control.get_state();
            let restored_names: Vec<_> = truth.restored_robots.iter().copied().map(format_robot_name).collect();
            let is_restored = |id| state.robots.get(id).is_some_and(|robot| restored_names.contains(&robot.name));
            let recorded = state.findings.iter().map(|record| record.finding.clone());
            let findings = recorded.chain(node.control.list_pending_findings(None));
            truth.violations.extend(findings.filter_map(|finding| check_finding(&finding, is_restored).err()));
        }
    }

    /// Asks the same questions about windows up to `end_time` through every route, in every stage.
    async fn compare_routes(&mut self, end_time: i64) -> Result<(), String> {
        tokio::time::sleep(ANCHORING_DURATION).await;
        self.read_services().await?;
        let (operator, random) = (self.create_operator(), &mut self.random);
        let mut comparisons = Vec::from_iter((0..COMPARISON_COUNT).map(|_| {
            let to = random.random_range(START_TIME..=end_time);
            (Question::draw(to - random.random_range(1..3 * NANOSECONDS_PER_SECOND)..=to, random), None)
        }));
        for stage in [Stage::Recovered, Stage::Archived, Stage::Expired] {
            match stage {
                Stage::Recovered => {}
                Stage::Archived => operator.rewrite_records(JobKind::Archive { min_age_seconds: 0 }, random).await?,
                Stage::Expired => {
                    let event_type = EVENT_TYPES.choose(random).copied().filter(|_| random.random_bool(0.3));
                    let cutoff = random.random_range(START_TIME..end_time);
                    operator.expire_events(Expiry { event_type, cutoff }, random).await?;
                    self.investigator.note_route_dependent_robots(end_time).await?;
                    comparisons.iter_mut().for_each(|(_, expected)| *expected = None);
                }
            }
            for (question, expected) in &mut comparisons {
                self.investigator.check_agreement(question.clone(), stage, expected).await?;
            }
        }
        Ok(())
    }

    fn create_operator(&self) -> Operator {
        let Investigator { client, truth, true_clock, .. } = self.investigator.clone();
        Operator { client, truth, true_clock }
    }

    /// Copies the times of the moves and the retirements from the registry to the truth.
    async fn read_services(&self) -> Result<(), String> {
        let node = self.world.servers[0].get_node().ok_or("node 1 has stopped")?;
        node.control.confirm_version_across_election().await.map_err(|error| error.to_string())?;
        let state = node.control.get_state();
        let site = state.sites.get_by_name(SITE).ok_or("the site is not registered")?.id;
        for index in 0..self.world.robots.len() {
            let robot = state.robots.get_by_name(&format_robot_name(index)).ok_or("a robot is not registered")?;
            let ends = robot.site_history.iter().skip(1).map(|next| next.since - 1).chain([i64::MAX]);
            let placements = robot.site_history.iter().zip(ends).filter(|(placement, _)| placement.site == site);
            let site_windows = placements.map(|(placement, end)| placement.since..=end).collect();
            tracing::info!(robot = index, ?site_windows, robot.retired_at);
            self.investigator.truth.lock().services.push(Service { site_windows, retired_at: robot.retired_at });
        }
        Ok(())
    }

    /// Returns the questions and the operations that are still open.
    async fn apply_load(&mut self) -> JoinSet<Result<(), String>> {
        let mut injector = FaultInjector::new(&self.world, self.is_extended, StdRng::from_rng(&mut self.random));
        let fault_probability = *[0.004, 0.01, 0.02].choose(&mut self.random).expect("the list is not empty");
        let burst_start = START_TIME + self.random.random_range(2..12) * NANOSECONDS_PER_SECOND;
        let burst = self.random.random_bool(BURST_PROBABILITY).then_some(burst_start..=burst_start + BURST_NS);
        let (end, robot_count) = (Instant::now() + LOAD_DURATION, self.world.robots.len());
        let (mut questions, mut last_asked_at) = (JoinSet::new(), Instant::now());
        while Instant::now() < end {
            tokio::time::sleep(STEP).await;
            let now = self.investigator.true_clock.get_wall_time();
            injector.end_faults(&mut self.world, false);
            std::iter::from_fn(|| questions.try_join_next()).for_each(|result| drop(result.expect("no check panics")));
            // Few faults would otherwise start within the tens of milliseconds that most answers take.
            let is_answer_pending = !questions.is_empty() && last_asked_at.elapsed() <= 5 * STEP;
            if self.random.random_bool(fault_probability * if is_answer_pending { 4.0 } else { 0.5 })
                && let Some(name) = injector.inject_fault(&mut self.world)
            {
                tracing::info!(time = now);
                let mut truth = self.investigator.truth.lock();
                truth.count(name, 1);
                truth.count("faults during a question", questions.len().min(1));
            }
            let is_burst = burst.as_ref().is_some_and(|burst| burst.contains(&now));
            for index in (0..robot_count).cycle().take(if is_burst { BURST_EVENTS_PER_STEP } else { robot_count }) {
                if is_burst || self.random.random_bool(0.15) {
                    self.world.robots[index].record_event(&mut self.random, robot_count, is_burst);
                }
            }
            if self.is_extended && self.random.random_bool(OPERATION_PROBABILITY) {
                questions.spawn_local(self.create_operator().run_random_operation(StdRng::from_rng(&mut self.random)));
            }
            if self.random.random_bool(0.03) {
                let window = match &burst {
                    Some(burst) if *burst.end() < now && self.random.random_bool(0.3) => burst.clone(),
                    _ => {
                        let to =
                            if self.random.random_bool(0.6) { now } else { self.random.random_range(START_TIME..=now) };
                        to - self.random.random_range(1..3 * NANOSECONDS_PER_SECOND)..=to
                    }
                };
                let question = Question::draw(window, &mut self.random);
                if self.is_extended && self.random.random_bool(0.7) {
                    let random = StdRng::from_rng(&mut self.random);
                    questions.spawn_local(self.investigator.clone().check_follow_up(question, random));
                } else {
                    questions.spawn_local(self.investigator.clone().check_answer(question));
                }
                last_asked_at = Instant::now();
            }
        }
        injector.end_faults(&mut self.world, true);
        self.world.servers[0].machine.fabric.heal();
        questions
    }

    /// Fails with the first condition of a healthy cluster that does not hold yet.
    async fn check_recovery(&self, end_time: i64) -> Result<(), String> {
        for (index, robot) in self.world.robots.iter().enumerate() {
            let status = robot.running.as_ref().map(|robot| robot.get_status());
            if status.as_ref().is_none_or(|status| !status.is_connected || status.backlog_bytes > 0) {
                return Err(format!("robot {index} is not drained: {status:?}"));
            }
        }
        let mut nodes = Vec::new();
        for (index, server) in self.world.servers.iter().enumerate() {
            let node = server.get_node().ok_or_else(|| format!("node {} has not started", index + 1))?;
            let is_moving = node.control.get_state().shards.iter().any(|shard| !shard.is_fully_copied());
            if !server.is_recovered() || is_moving {
                return Err(format!(
                    "node {} has not recovered: is_moving={is_moving}, {:?}, {:?}",
                    node.id,
                    node.control.get_status(),
                    node.replica.get_status().recovering_shards
                ));
            }
            nodes.push(node);
        }
        self.check_third_copies(&nodes)?;
        self.check_fork_findings(&nodes[0])?;
        let question = Question::new(Route::ExportInParts, START_TIME + 1..=end_time);
        self.investigator.clone().check_answer(question).await
    }

    /// Two acknowledged events at one position must have a finding.
    fn check_fork_findings(&self, node: &Node) -> Result<(), String> {
        let (state, truth) = (node.control.get_state(), self.investigator.truth.lock());
        for robot in Truth::list_forked_robots(truth.events.iter().filter(|event| event.saved_at.is_some())) {
            let robot = state.robots.get_by_name(&format_robot_name(robot)).ok_or("a robot is not registered")?;
            if !state.findings.iter_robot(robot.id).any(|record| record.finding.kind == FindingKind::Fork) {
                return Err(format!("P2: the fork of {} has no finding", robot.name));
            }
        }
        Ok(())
    }

    /// Every replica must hold every acknowledged event.
    fn check_third_copies(&self, nodes: &[Arc<Node>]) -> Result<(), String> {
        let state = nodes[0].control.get_state();
        let mut held = BTreeMap::new();
        for event in self.investigator.truth.lock().events.iter().filter(|event| event.saved_at.is_some()) {
            let robot = state.robots.get_by_chain(&event.token.chain).ok_or("a chain is not registered")?;
            let stream = cbb_format::StreamKey {
                robot: robot.id,
                chain: event.token.chain,
                class: cbb_format::StreamClass::Sealed,
            };
            let replicas = state.get_robot_shard(robot.id).ok_or("a robot has no shard")?.replicas;
            for node in nodes.iter().filter(|node| replicas.contains(&node.id)) {
                let ranges = held.entry((node.id, stream)).or_insert_with(|| node.store.get_ranges(&stream));
                if !ranges.iter().any(|range| range.sequences.contains(event.token.sequence)) {
                    return Err(format!(
                        "P1: node {} lacks the acknowledged {}:{}",
                        node.id, robot.name, event.token.sequence
                    ));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
