//! One run of a scenario against a cluster, from enrolment to the report.

mod final_audit;
mod history;
mod incident;
mod investigations;
pub mod load;
mod query_generator;
mod replies;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cbb_api::findings::{FINDINGS_PATH, FindingList};
use cbb_api::sites::{SITES_PATH, SiteSettings};
use cbb_api::{Client, ErrorCode, Request};
use cbb_evidence::TrustRoot;
use cbb_format::FindingKind;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio_util::sync::CancellationToken;

use self::load::{LoadMonitor, Stage};
use self::worker::{WorkerRobots, Workers};
use crate::SimError;
use crate::audit::findings::check_findings;
use crate::audit::violation::{AuditResult, Check};
use crate::clock::TrueClock;
use crate::load_result::LoadResult;
use crate::measurements::Measurements;
use crate::options::SimOptions;
use crate::partition::{Partition, PartitionGroup};
use crate::plan::Plan;
use crate::report::{ClusterTotals, Report};
use crate::resources::{ResourceMeter, check_memory, read_process_usage};
use crate::robot::SimulatedRobot;
use crate::robot::enrollment::enroll_robots;
use crate::robot::flash::{release_flash_memory, reserve_flash_memory};
use crate::scenario::require;
use crate::truth::RobotTruth;
use crate::world::World;

/// Time between the agreement on the start of the load and that start.
const START_DELAY_NS: i64 = 200_000_000;
/// A defect must be reported within this time of its evidence arriving.
const FINDING_TIMEOUT: Duration = Duration::from_secs(5);
/// Robots below which a further worker thread does not pay.
const MIN_ROBOTS_PER_THREAD: usize = 25;
/// Robots per thread that generates history. With fewer, threads mostly wait for each slice to end.
const MIN_ROBOTS_PER_GENERATOR: usize = 3;
const CONCURRENT_SITE_REQUESTS: usize = 16;

/// Where and how a run executes.
pub struct RunOptions {
    /// The cluster and this process's share of the robots.
    pub sim: SimOptions,
    /// Measures the nodes.
    pub meter: ResourceMeter,
    /// How far the cluster's clocks run ahead of this machine's.
    pub clock_offset_ns: i64,
}

/// Runs `plan` against an existing cluster and audits it. Server faults are left to the operator.
pub async fn run_sim(plan: Plan, mut options: SimOptions) -> Result<Report, SimError> {
    options.client = options.client.with_preferred_endpoint(options.partition.index);
    require!(
        plan.scenario.run.start_date.is_none(),
        "run.start_date needs `cbb bench`, which sets the servers' clocks"
    );
    let meter = ResourceMeter::new(options.client.clone(), false);
    run_scenario(plan, RunOptions { sim: options, meter, clock_offset_ns: 0 }, async |_, _| Ok(AuditResult::default()))
        .await
}

/// Runs `plan` and audits it. `disturb_servers` runs during the load, until its token is cancelled.
pub async fn run_scenario(
    plan: Plan,
    options: RunOptions,
    disturb_servers: impl AsyncFnOnce(&World, CancellationToken) -> Result<AuditResult, SimError>,
) -> Result<Report, SimError> {
    let RunOptions { sim: SimOptions { client, partition, coordinator, thread_count }, meter, .. } = &options;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })
        .map_err(|error| SimError::from_io("raise the open-file limit")(error.into()))?;
    let mut group = match coordinator {
        Some(address) => PartitionGroup::join(*partition, address, plan.scenario.compute_fingerprint()).await?,
        None => PartitionGroup::alone(),
    };
    let audited_partition = if group.is_alone() { *partition } else { Partition::WHOLE };
    let clock = if group.is_alone() {
        TrueClock::new(options.clock_offset_ns)
    } else {
        TrueClock::from_remote(group.measure_clock_offset().await?)
    };
    let history_end_ns = group.agree(async || create_sites(&plan, client).await.map(|()| clock.get_time_ns())).await?;
    let world = Arc::new(World::new(plan, &options.sim, clock, fetch_trust_root(client).await?, history_end_ns));

    let mut workers = Workers::start(&world, create_robots(&world, *thread_count).await?)?;
    let mut monitor = LoadMonitor::new(&world, audited_partition, meter.clone());
    monitor.run_stage(Stage::Connect, &mut group, &mut workers).await?;
    let initial_usage = if group.is_leader() { meter.measure_usage().await } else { Vec::new() };
    let live_start_ns = group.agree(async || Ok(clock.get_time_ns() + START_DELAY_NS)).await?;
    world.live_start_ns.get_or_init(|| live_start_ns);

    let read_own_cpu_seconds = || read_process_usage(std::process::id()).map_or(0.0, |(cpu_seconds, _)| cpu_seconds);
    let (load_end, initial_cpu_seconds) = (CancellationToken::new(), read_own_cpu_seconds());
    let investigations = tokio::spawn(investigations::run_investigations(world.clone(), load_end.clone()));
    let run_load = async {
        monitor.run_stage(Stage::Load, &mut group, &mut workers).await?;
        let simulator_cpu_seconds = read_own_cpu_seconds() - initial_cpu_seconds;
        load_end.cancel();
        workers.end_load().await;
        Ok(simulator_cpu_seconds)
    };
    let (simulator_cpu_seconds, mut audit) = tokio::try_join!(run_load, disturb_servers(&world, load_end.clone()))?;
    monitor.run_stage(Stage::Drain, &mut group, &mut workers).await?;
    let mut measurements =
        Measurements { simulator_cpu_seconds, ..investigations.await.expect("the investigations panicked") };
    measurements.merge(workers.finish().await?);
    release_flash_memory();

    // The leader's servers are measured before any partition's audit adds to their load.
    let mut totals =
        ClusterTotals { initial_usage, final_usage: Vec::new(), stored_bytes: 0, finding_counts: BTreeMap::new() };
    let mut load = LoadResult::default();
    let measure_servers = async || {
        load = monitor.finish().await;
        totals.stored_bytes = meter.measure_compacted_bytes().await;
        totals.final_usage = meter.measure_usage().await;
        Ok(())
    };
    group.agree(measure_servers).await?;
    if let Some(limit_bytes) = world.plan.scenario.servers.memory_limit_bytes.filter(|_| meter.is_local()) {
        audit.merge(check_memory(&totals.final_usage, limit_bytes));
    }
    let audit_start = Instant::now();
    measurements
        .audit
        .merge(final_audit::audit_all_events(&world, Some(&mut group).filter(|group| !group.is_alone())).await?);
    eprintln!("Audit: {} events in {:.1?}", measurements.audit.audited_event_count, audit_start.elapsed());

    let partition_count = if group.is_alone() { 1 } else { partition.count };
    let own_indexes = (partition.index..world.plan.robots.len()).step_by(partition.count);
    let outcomes: Vec<(usize, RobotTruth)> =
        own_indexes.map(|index| (index, world.truth.lock_robot(index).copy_without_events())).collect();
    let create_reports = async |partitions: Vec<(Measurements, Vec<(usize, RobotTruth)>)>| {
        let mut measurements = Measurements::default();
        for (partition_measurements, outcomes) in partitions {
            measurements.merge(partition_measurements);
            outcomes.into_iter().for_each(|(index, truth)| *world.truth.lock_robot(index) = truth);
        }
        audit.merge(std::mem::take(&mut load.audit));
        audit.merge(audit_findings(&world, &mut totals.finding_counts).await?);
        let (saved_count, audited_count) = (measurements.saved_event_count, measurements.audit.audited_event_count);
        if audited_count < saved_count {
            let has_unread_events = [Check::FailedQuery, Check::UnreadableEvent]
                .iter()
                .any(|check| measurements.audit.violation_counts.contains_key(check));
            audit.add_violation(
                if has_unread_events { Check::UnreadableEvent } else { Check::LostEvent },
                format_args!("the audit found {audited_count} of {saved_count} acknowledged events"),
            );
        }
        measurements.audit.merge(audit);
        Ok(vec![Report::new(&world.plan, partition_count, measurements, &load, &totals); partition_count])
    };
    group.exchange((measurements, outcomes), create_reports).await
}

/// Fetches the keys against which bundles are verified.
pub async fn fetch_trust_root(client: &Client) -> Result<TrustRoot, SimError> {
    let json = client.fetch_bytes(&Request::get(cbb_api::robots::TRUST_ROOT_PATH)).await?;
    TrustRoot::from_json(&json)
        .map_err(|error| SimError::from_io("read the cluster's trust root")(std::io::Error::other(error)))
}

async fn create_sites(plan: &Plan, client: &Client) -> Result<(), SimError> {
    let create_site = async |site: &crate::plan::SitePlan| {
        let settings = SiteSettings {
            name: site.name.clone(),
            time_zone: site.spec.time_zone.clone(),
            map: Some(site.layout.to_geojson().to_string()),
            clock_error_bound_ms: Some(site.spec.clock_error_bound_ms),
            backlog_bytes_per_second: site
                .spec
                .backlog_budget_mbit_s
                .map(|mbit_s| (mbit_s * plan.scenario.run.scale * 1e6 / 8.0) as u64),
            ..SiteSettings::default()
        };
        match client.fetch_bytes(&Request::post(SITES_PATH, &settings)).await {
            Err(error) if error.get_code() != Some(ErrorCode::Conflict) => Err(error.into()),
            _ => Ok(()),
        }
    };
    stream::iter(&plan.sites).map(create_site).buffer_unordered(CONCURRENT_SITE_REQUESTS).try_collect().await
}

/// Enrols this partition's robots, generates their history, and deals them out to worker threads.
async fn create_robots(world: &Arc<World>, max_thread_count: usize) -> Result<Vec<WorkerRobots>, SimError> {
    let indexes: Vec<usize> = (world.partition.index..world.plan.robots.len()).step_by(world.partition.count).collect();
    let thread_count = indexes.len().div_ceil(MIN_ROBOTS_PER_THREAD).min(max_thread_count).max(1);
    let mut groups: Vec<WorkerRobots> =
        (0..thread_count).map(|_| WorkerRobots { robots: Vec::new(), measurements: Arc::default() }).collect();
    let create_robot = |(position, &index): (usize, &usize)| {
        SimulatedRobot::new(world.clone(), index, groups[position % thread_count].measurements.clone())
    };
    let mut robots: Vec<SimulatedRobot> = indexes.iter().enumerate().map(create_robot).collect();
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(robots.len().div_ceil(MIN_ROBOTS_PER_GENERATOR).clamp(1, core_count))
        .build();
    let pool = pool
        .map_err(|error| SimError::from_io("start the threads that generate history")(std::io::Error::other(error)))?;
    let prepared = robots.par_iter().filter(|robot| robot.exists_at_start()).map(SimulatedRobot::prepare_enrollment);
    enroll_robots(&world.client, &pool.install(|| prepared.collect::<Result<Vec<_>, _>>())?).await?;
    let generate = move || {
        robots.par_iter_mut().filter(|robot| robot.exists_at_start()).try_for_each(SimulatedRobot::start_first_boot)?;
        history::generate_history(&mut robots);
        reserve_flash_memory(robots.iter().map(SimulatedRobot::estimate_live_spool_bytes).sum());
        Ok::<_, SimError>(robots)
    };
    let robots =
        tokio::task::spawn_blocking(move || pool.install(generate)).await.expect("history generation panicked")?;
    robots.into_iter().enumerate().for_each(|(position, robot)| groups[position % thread_count].robots.push(robot));
    Ok(groups)
}

/// Compares the cluster's findings with the truth, waiting a little for any that is missing.
async fn audit_findings(
    world: &World,
    finding_counts: &mut BTreeMap<FindingKind, usize>,
) -> Result<AuditResult, SimError> {
    let deadline = Instant::now() + FINDING_TIMEOUT;
    loop {
        let FindingList { findings, .. } = world.client.get_json(FINDINGS_PATH).await?;

        let result = check_findings(&world.plan, &world.truth, &findings);
        if !result.violation_counts.contains_key(&Check::MissedFinding) || Instant::now() >= deadline {
            findings.iter().for_each(|finding| *finding_counts.entry(finding.kind).or_default() += 1);
            return Ok(result);
        }
        tokio::time::sleep(FINDING_TIMEOUT / 10).await;
    }
}
