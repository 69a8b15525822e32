//! One run: a period of load, faults and queries, then recovery and a final audit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{Command, NewSite};
use cbb_evidence::Selection;
use cbb_format::{Hash, NANOSECONDS_PER_SECOND};
use cbb_platform::{Clock, TokioClock};
use cbb_server::Node;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::checks::{AnswerCheck, check_finding};
use crate::cluster::{Server, generate_cluster, start_servers};
use crate::faults::{FaultInjector, World};
use crate::fleet::{EVENT_TYPES, SimulatedRobot, ZONES, format_robot_name};
use crate::machine::Machine;
use crate::network::Fabric;
use crate::truth::SharedTruth;

/// The true time at which each run starts.
pub(crate) const START_TIME: i64 = 1_800_000_000 * NANOSECONDS_PER_SECOND;
const SITE: &str = "warehouse";
const LOAD_DURATION: Duration = Duration::from_secs(25);
const STEP: Duration = Duration::from_millis(10);
/// Once faults have ended, the cluster must save everything and restore all copies within this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_REPORTED_VIOLATIONS: usize = 3;

/// The result of one seed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    pub seed: u64,
    pub violations: Vec<String>,
    /// How many events, answers and faults of each kind the run had.
    pub counts: BTreeMap<&'static str, u64>,
    /// A digest of every event and of the time of every acknowledgement.
    pub trace_digest: Hash,
}

impl Outcome {
    /// Returns the violations and the command that replays them, if there are any.
    pub fn describe_failure(&self) -> Option<String> {
        let (seed, violations) = (self.seed, &self.violations[..self.violations.len().min(MAX_REPORTED_VIOLATIONS)]);
        let command = format!("RUST_LOG=info cargo run --profile fast -p cbb-dst -- --seed {seed}");
        (!violations.is_empty())
            .then(|| format!("seed {seed} failed: {}\n  replay: {command}", violations.join("\n  and: ")))
    }
}

/// Runs the simulation of `seed`. It has its own thread, so no thread-local state carries over.
pub fn run_seed(seed: u64) -> Outcome {
    let truth = SharedTruth::default();
    let thread_truth = truth.clone();
    let simulate = move || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true);
        // `.cargo/config.toml` sets this. Without it, a seed does not replay exactly.
        #[cfg(tokio_unstable)]
        builder
            .rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()))
            .unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
        let runtime = builder.build().expect("a runtime without I/O needs no resources");
        runtime.block_on(async { Simulation::start(seed, thread_truth).await.run().await });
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
    Outcome { seed, violations, counts: truth.counts, trace_digest: truth.trace.finish() }
}

/// Asks queries and checks their answers.
#[derive(Clone)]
struct Investigator {
    truth: SharedTruth,
    true_clock: TokioClock,
    robot_count: usize,
}

impl Investigator {
    /// Returns whether every replica set could be read, or the error that prevented an answer.
    async fn check_query(self, node: Arc<Node>, selection: Selection) -> Result<bool, String> {
        let asked_at = self.true_clock.get_wall_time();
        let result = node.queries.with_scope(cbb_evidence::SiteScope::All).run_query(selection.clone()).await;
        let mut truth = self.truth.lock();
        truth.count(if result.is_ok() { "answers" } else { "refused queries" }, 1);
        let result = result.map_err(|error| error.to_string())?;
        let answer = result.get_answer();
        truth.count("events checked", answer.len());
        let check =
            AnswerCheck { truth: &truth, selection: &selection, answer, asked_at, robot_count: self.robot_count };
        if let Err(violation) = check.find_violation() {
            let violation = format!("{violation}; node {} was asked at {asked_at}: {selection:?}", node.id);
            tracing::error!(violation);
            truth.violations.insert(violation);
        }
        Ok(answer.get_summary().incomplete.iter().all(|span| span.reason == cbb_causality::Reason::UncleanRestart))
    }
}

struct Simulation {
    world: World,
    investigator: Investigator,
    random: StdRng,
}

impl Simulation {
    async fn start(seed: u64, truth: SharedTruth) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let (true_clock, fabric) = (TokioClock::new(START_TIME), Fabric::new(StdRng::from_rng(&mut random)));
        let (node_count, robot_count) = (random.random_range(3..=6), random.random_range(3..=5));
        let mut machines: Vec<_> = (0..node_count + robot_count)
            .map(|host| Machine::new(host, fabric.clone(), true_clock, &mut random))
            .collect();
        let robot_machines = machines.split_off(node_count);
        let (mut state, identities) = generate_cluster(&machines[0].start_process(), &machines);
        state.apply(Command::CreateSite(NewSite::new(SITE))).expect("the site is new");
        let site = state.sites.get_by_name(SITE).expect("the site was created").id;
        state
            .apply(Command::ObserveZones { site, zones: ZONES.map(String::from).into() })
            .expect("the zones are valid");
        let enroll_robot =
            |(index, machine)| SimulatedRobot::enroll(index, machine, &mut state, site, truth.clone(), true_clock);
        let mut robots: Vec<_> = robot_machines.into_iter().enumerate().map(enroll_robot).collect();
        let servers = start_servers(machines, identities, &state).await;
        robots.iter_mut().for_each(SimulatedRobot::boot);
        Self { world: World { servers, robots }, investigator: Investigator { truth, true_clock, robot_count }, random }
    }

    async fn run(mut self) {
        self.apply_load().await;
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
        for node in self.world.servers.iter().filter_map(Server::get_node) {
            let recorded =
                node.control.get_state().findings.iter().map(|record| record.finding.clone()).collect::<Vec<_>>();
            let findings = recorded.into_iter().chain(node.control.list_pending_findings(None));
            self.investigator
                .truth
                .lock()
                .violations
                .extend(findings.filter_map(|finding| check_finding(&finding).err()));
        }
    }

    async fn apply_load(&mut self) {
        let mut injector = FaultInjector::new(&self.world, StdRng::from_rng(&mut self.random));
        let fault_probability = *[0.004, 0.01, 0.02].choose(&mut self.random).expect("the list is not empty");
        let end = Instant::now() + LOAD_DURATION;
        while Instant::now() < end {
            tokio::time::sleep(STEP).await;
            injector.end_faults(&mut self.world, false);
            if self.random.random_bool(fault_probability)
                && let Some(name) = injector.inject_fault(&mut self.world)
            {
                tracing::info!(time = self.investigator.true_clock.get_wall_time());
                self.investigator.truth.lock().count(name, 1);
            }
            for robot in &mut self.world.robots {
                if self.random.random_bool(0.15) {
                    robot.record_event(&mut self.random);
                }
            }
            if self.random.random_bool(0.03)
                && let Some(node) = self.world.servers.choose(&mut self.random).and_then(Server::get_node)
            {
                tokio::spawn(self.investigator.clone().check_query(node, self.draw_selection()));
            }
        }
        injector.end_faults(&mut self.world, true);
        self.world.servers[0].machine.fabric.heal();
    }

    fn draw_selection(&mut self) -> Selection {
        let (random, now) = (&mut self.random, self.investigator.true_clock.get_wall_time());
        let to = if random.random_bool(0.6) { now } else { random.random_range(START_TIME..=now) };
        let mut selection = Selection::new(SITE, to - random.random_range(1..3 * NANOSECONDS_PER_SECOND), to);
        match random.random_range(0..5) {
            0 => selection.zones = ZONES.choose(random).into_iter().map(|zone| zone.to_string()).collect(),
            1 => selection.types = EVENT_TYPES.choose(random).into_iter().map(|name| name.to_string()).collect(),
            2 => selection.robots = [0, 2].map(format_robot_name).into(),
            _ => {}
        }
        selection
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
        let node = nodes[self.investigator.robot_count % nodes.len()].clone();
        let is_complete =
            self.investigator.clone().check_query(node, Selection::new(SITE, START_TIME + 1, end_time)).await?;
        is_complete.then_some(()).ok_or_else(|| "a robot is still incomplete".to_owned())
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
