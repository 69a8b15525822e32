//! One run: a period of load, faults and queries, then recovery and a final audit.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_api::history::JobKind;
use cbb_format::{Hash, NANOSECONDS_PER_SECOND};
use cbb_platform::Clock;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::task::LocalSet;
use tokio::time::Instant;

use crate::faults::{EXTENDED_FAULTS, FAULTS};
use crate::fleet::EVENT_TYPES;
use crate::follow_ups::Stage;
use crate::health::check_versions;
use crate::investigator::Defect;
use crate::load::{Load, STEP};
use crate::operator::Operator;
use crate::panics::{record_panics, take_panics};
use crate::question::Question;
use crate::recovery::{draw_setup, run_recovery};
use crate::simulation::{RECOVERY_TIMEOUT, Setup, Simulation};
use crate::site::SITE;
use crate::truth::{Expiry, START_TIME, Service, SharedTruth, format_robot_name};

const LOAD_DURATION: Duration = Duration::from_secs(25);
const MAX_REPORTED_VIOLATIONS: usize = 3;

/// The number of questions that go through every route after the recovery.
const COMPARISON_COUNT: usize = 6;

/// An interval is final once the two anchors after its event are saved, which takes at most this long.
const ANCHORING_DURATION: Duration = Duration::from_secs(5);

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
    if is_recovery_seed(seed) && !variant.is_extended {
        return run_schedule(seed, variant, draw_setup(seed), run_recovery);
    }
    let setup = Setup { has_archive: variant.is_extended, has_other_site: variant.is_extended, ..Setup::default() };
    run_schedule(seed, variant, setup, async move |simulation| simulation.run(variant.is_extended).await)
}

/// Returns whether `seed` is a recovery run, unless it is extended. One seed in four is.
pub fn is_recovery_seed(seed: u64) -> bool {
    seed % 4 == 3
}

/// Runs `schedule` on the cluster and the robots of `seed`.
pub fn run_schedule(
    seed: u64,
    variant: Variant,
    setup: Setup,
    schedule: impl AsyncFnOnce(&mut Simulation) + Send + 'static,
) -> Outcome {
    let truth = SharedTruth::default();
    let thread_truth = truth.clone();
    let simulate = move || {
        record_panics();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true);
        // `.cargo/config.toml` sets this. Without it, a seed does not replay exactly.
        #[cfg(tokio_unstable)]
        crate::blocking_pool::run_jobs_when_idle(&mut builder)
            .rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
        let runtime = builder.build().expect("a runtime without I/O needs no resources");
        let fabric = LocalSet::new().block_on(&runtime, async {
            let mut simulation = Simulation::start(seed, thread_truth.clone(), setup, variant.defect).await;
            schedule(&mut simulation).await;
            simulation.shut_down().await
        });
        drop(runtime);
        thread_truth.lock().violations.extend(take_panics());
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
    let violations =
        has_panicked.then(|| "the schedule panicked".to_owned()).into_iter().chain(truth.violations).collect();
    Outcome {
        seed,
        is_extended: variant.is_extended,
        violations,
        counts: truth.counts,
        trace_digest: truth.trace.finish(),
    }
}

impl Simulation {
    async fn run(&mut self, is_extended: bool) {
        let end_time = self.run_until_recovered(is_extended).await;
        self.check_recovered_cluster(is_extended, end_time).await;
    }

    /// Returns the time at which the load and the faults ended.
    async fn run_until_recovered(&mut self, is_extended: bool) -> i64 {
        let faults = FAULTS.into_iter().chain(EXTENDED_FAULTS.into_iter().filter(|_| is_extended));
        let mut load = Load::draw(&self.world, faults, &mut self.random);
        load.is_extended = is_extended;
        let end = Instant::now() + LOAD_DURATION;
        while Instant::now() < end {
            tokio::time::sleep(STEP).await;
            load.run_step(&mut self.world, &self.investigator, &mut self.random);
        }
        load.end_faults(&mut self.world);
        let (end_time, deadline) = (self.investigator.true_clock.get_wall_time(), Instant::now() + RECOVERY_TIMEOUT);
        let check_recovery = async |simulation: &Self| {
            simulation.check_recovery(end_time).await?;
            check_versions(&simulation.world).await?;
            // Reads succeed while these disks still hang, and the next steps need a commit.
            let servers = &simulation.world.servers;
            match servers.iter().filter(|server| server.machine.executor.has_delayed_disk_job()).count() {
                count if 2 * count < servers.len() => Ok(()),
                count => Err(format!("{count} disks still run a job that a fault has delayed")),
            }
        };
        self.wait_until(check_recovery).await;
        self.join_questions(load, deadline).await;
        end_time
    }

    async fn check_recovered_cluster(&mut self, is_extended: bool, end_time: i64) {
        if is_extended
            && !self.has_violation()
            && let Err(cause) = self.compare_routes(end_time).await
        {
            self.report_violation(format!("liveness: after the recovery, {cause}"));
        }
        self.check_records().await;
    }

    /// Asks the same questions about windows up to `end_time` through every route, in every stage.
    async fn compare_routes(&mut self, end_time: i64) -> Result<(), String> {
        tokio::time::sleep(ANCHORING_DURATION).await;
        self.read_services().await?;
        let (operator, random) = (Operator::new(&self.investigator), &mut self.random);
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
                    self.investigator.record_route_dependent_robots(end_time).await?;
                    comparisons.iter_mut().for_each(|(_, expected)| *expected = None);
                }
            }
            for (question, expected) in &mut comparisons {
                self.investigator.check_agreement(question.clone(), stage, expected).await?;
            }
        }
        Ok(())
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
}

#[cfg(test)]
mod admission_tests;
#[cfg(test)]
mod case_tests;
#[cfg(test)]
mod payload_tests;
#[cfg(test)]
mod proof_tests;
#[cfg(test)]
mod registration_tests;
#[cfg(test)]
mod route_tests;
#[cfg(test)]
mod stream_tests;
#[cfg(test)]
mod tests;
