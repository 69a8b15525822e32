//! The machines of one run, and the checks with which every run ends.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_api::gaps::{GAPS_PATH, GapList};
use cbb_control_state::Command;
use cbb_format::FleetId;
use cbb_platform::{MemoryFileSystem, TokioClock};
use cbb_server::bootstrap::NewCluster;
use cbb_server::build_trust_root;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::audit::{check_audit_log, fetch_audit_log};
use crate::cluster::{Server, Services, generate_cluster, start_servers};
use crate::faults::World;
use crate::fleet::SimulatedRobot;
use crate::health::{check_health, list_false_findings};
use crate::http::create_client;
use crate::investigator::{Defect, Investigator};
use crate::load::Load;
use crate::machine::Machine;
use crate::network::{Cut, Fabric, INVESTIGATOR_HOST, WITNESS_HOST};
use crate::question::{Question, Route};
use crate::site::{OTHER_SITE, Reporting, SITE, ZONES, describe_site};
use crate::truth::{START_TIME, SharedTruth};
use crate::witness::SimulatedWitness;

const SHUTDOWN_DURATION: Duration = Duration::from_secs(10);
/// Once faults have ended, the cluster must save everything and restore all copies within this time.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
pub const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What a run has beside its nodes and robots.
#[derive(Clone, Copy, Debug, Default)]
pub struct Setup {
    pub has_archive: bool,
    pub has_witness: bool,
    pub has_other_site: bool,
    /// The number of robots that are not enrolled at the start.
    pub late_robot_count: usize,
    /// Whether there are two nodes in each of three failure domains. Otherwise each node has a failure domain of its own.
    pub has_shared_domains: bool,
    /// Whether there are 60 robots on three nodes.
    pub is_undersized: bool,
    /// A fixed time that every byte takes from one node to another, beside the random one.
    pub link_delay: Option<Duration>,
}

pub struct Simulation {
    pub world: World,
    pub investigator: Investigator,
    pub fleet: FleetId,
    pub services: Services,
    pub random: StdRng,
}

impl Simulation {
    pub async fn start(seed: u64, truth: SharedTruth, setup: Setup, defect: Option<Defect>) -> Self {
        tracing::info!(seed, ?setup, "the run starts");
        let mut random = StdRng::seed_from_u64(seed);
        let (true_clock, fabric) = (TokioClock::new(START_TIME), Fabric::new(StdRng::from_rng(&mut random)));
        let (node_count, first_robot_count) = (random.random_range(3..=6), random.random_range(3..=5));
        let (node_count, first_robot_count) =
            if setup.is_undersized { (3, 60) } else { (node_count, first_robot_count) };
        let (node_count, domain_count) = if setup.has_shared_domains { (6, 3) } else { (node_count, node_count) };
        setup.link_delay.into_iter().for_each(|delay| fabric.set_fixed_delay(node_count, delay));
        let robot_count = first_robot_count + setup.late_robot_count;
        let mut machines: Vec<_> = (0..node_count + robot_count)
            .map(|host| Machine::new(host, fabric.clone(), true_clock, &mut random))
            .collect();
        let robot_machines = machines.split_off(node_count);
        let NewCluster { mut state, identities, client_config } =
            generate_cluster(&machines[0].start_process(), &machines, domain_count);
        state.apply(Command::CreateSite(describe_site(SITE))).expect("the site is new");
        if setup.has_other_site {
            state.apply(Command::CreateSite(describe_site(OTHER_SITE))).expect("the site is new");
        }
        let site = state.sites.get_by_name(SITE).expect("the site was created").id;
        state
            .apply(Command::ObserveZones { site, zones: ZONES.map(String::from).into() })
            .expect("the zones are valid");
        let create_robot = |(index, machine)| {
            SimulatedRobot::new((index, Reporting::draw(&mut random)), machine, truth.clone(), true_clock)
        };
        let mut robots: Vec<_> = robot_machines.into_iter().enumerate().map(create_robot).collect();
        robots[..first_robot_count].iter_mut().for_each(|robot| robot.enroll_initially(&mut state, site));
        truth.lock().administration.late_robots.extend(first_robot_count..robot_count);
        let start_witness = || {
            let platform = Machine::new(WITNESS_HOST, fabric.clone(), true_clock, &mut random).start_process();
            SimulatedWitness::start(platform, &mut state)
        };
        let (archive, witness) =
            (setup.has_archive.then(MemoryFileSystem::default), setup.has_witness.then(start_witness));
        if matches!(defect, Some(Defect::MissingCosignatures)) {
            fabric.set_cut(Cut { hosts: [WITNESS_HOST].into(), ..Cut::default() });
        }
        let services = Services { archive, witness };
        let servers = start_servers(machines, identities, &state, &services).await;
        robots.iter_mut().for_each(SimulatedRobot::boot);
        let network = fabric.start_process(INVESTIGATOR_HOST);
        let client = create_client(&client_config, network.clone());
        let trust_root = Arc::new(Mutex::new(build_trust_root(&state)));
        let investigator =
            Investigator { client, client_config, network, trust_root, truth, true_clock, robot_count, defect };
        let (world, fleet) = (World { servers, robots, fabric }, state.fleet.id);
        Self { world, investigator, fleet, services, random }
    }

    /// Stops every node, which breaks the reference cycles of its handlers. Returns the fabric, which every process refers to.
    pub async fn shut_down(mut self) -> Weak<Fabric> {
        self.world.servers.iter_mut().for_each(Server::crash);
        tokio::time::sleep(SHUTDOWN_DURATION).await;
        let rejection_count = self.world.fabric.rejection_count.load(Ordering::Relaxed);
        self.investigator.truth.lock().count("rejected connections", rejection_count);
        Arc::downgrade(&self.world.fabric)
    }

    pub fn report_violation(&self, violation: String) {
        tracing::error!(violation);
        self.investigator.truth.lock().violations.insert(violation);
    }

    pub fn has_violation(&self) -> bool {
        !self.investigator.truth.lock().violations.is_empty()
    }

    /// Repeats `check` until it passes. Reports its last failure after [`RECOVERY_TIMEOUT`], and returns `None` then.
    pub async fn wait_until<T>(&mut self, check: impl AsyncFn(&Self) -> Result<T, String>) -> Option<T> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            match check(self).await {
                Ok(value) => return Some(value),
                Err(cause) if Instant::now() > deadline => {
                    self.report_violation(format!("liveness: {RECOVERY_TIMEOUT:?} after the last fault, {cause}"));
                    return None;
                }
                Err(cause) => tracing::info!(cause, "waiting for the recovery"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            self.world.servers.iter_mut().for_each(Server::restart_if_failed);
        }
    }

    /// Returns the index of a node that is not removed.
    pub fn get_first_member(&self) -> usize {
        self.world.iter_members().next().expect("three nodes remain").machine.host
    }

    /// Fails with the first condition of a healthy cluster that does not hold yet.
    pub async fn check_recovery(&self, end_time: i64) -> Result<(), String> {
        check_health(&self.world, &self.investigator.truth.lock())?;
        let question = Question::new(Route::ExportInParts, START_TIME + 1..=end_time);
        self.investigator.clone().check_answer(Question { nonce: self.get_first_member(), ..question }).await
    }

    /// Waits for the open questions of `load` until `deadline`.
    pub async fn join_questions(&self, load: Load, deadline: Instant) {
        if tokio::time::timeout_at(deadline, load.questions.join_all()).await.is_err() {
            self.report_violation("liveness: a question has neither an answer nor an error".to_owned());
        }
    }

    /// Checks what the healthy cluster says of the run: its findings, its gaps and its audit log.
    pub async fn check_records(&mut self) {
        let false_findings = list_false_findings(&self.world, &self.investigator.truth.lock());
        false_findings.into_iter().for_each(|violation| self.report_violation(violation));
        if self.has_violation() {
            return;
        }
        let client = self.investigator.client.with_single_endpoint(self.get_first_member());
        let fetch_gaps =
            async |_: &Self| client.get_json::<GapList>(GAPS_PATH).await.map_err(|error| error.to_string());
        let Some(GapList { gaps }) = self.wait_until(fetch_gaps).await else { return };
        let has_gap = !gaps.is_empty() || matches!(self.investigator.defect, Some(Defect::FalseGap));
        if has_gap
            && self.investigator.truth.lock().administration.disasters.iter().all(|disaster| disaster.is_declared)
        {
            self.report_violation(format!("gap: no control state was lost, and the cluster reports {gaps:?}"));
        }
        let Some(mut list) = self.wait_until(async |_| fetch_audit_log(&client).await).await else { return };
        if matches!(self.investigator.defect, Some(Defect::MissingAuditEntries)) {
            list.entries.retain(|entry| entry.action != "export");
        }
        let result = check_audit_log(&list, &mut self.investigator.truth.lock());
        result.unwrap_or_else(|violation| self.report_violation(violation));
    }
}
