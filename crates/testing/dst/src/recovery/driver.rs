//! Keeps the load running while the schedule of a recovery run waits.

use std::ops::Range;
use std::time::Duration;

use cbb_api::Client;
use cbb_platform::{Clock, MemoryFileSystem};
use parking_lot::MutexGuard;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::Instant;

use crate::cluster::Server;
use crate::faults::{FAULTS, RECOVERY_FAULTS};
use crate::http::create_client;
use crate::load::{Load, STEP};
use crate::network::ADMINISTRATOR_HOST;
use crate::simulation::{POLL_INTERVAL, RECOVERY_TIMEOUT, Simulation};
use crate::truth::Truth;

/// The only retention rule of a run.
#[derive(Clone, Copy, Debug)]
pub struct RetentionRule {
    /// `None` is every type, and deletes the headers too.
    pub event_type: Option<&'static str>,
    pub max_age_seconds: u64,
}

pub struct Driver<'a> {
    pub simulation: &'a mut Simulation,
    pub load: Load,
    /// The administrator's, which is outside every cut.
    pub client: Client,
    pub retention_rule: Option<RetentionRule>,
    /// The tokens that are not revoked yet.
    pub tokens: Vec<cbb_api::access::CreatedToken>,
    /// A robot, and a copy of its flash with a backlog. It is restored after a retention pass.
    pub old_spool: Option<(usize, MemoryFileSystem)>,
    /// Every disk that a node has stopped using.
    pub abandoned_disks: Vec<MemoryFileSystem>,
    /// Whether a robot can be left with no address or key of a running node.
    pub has_lost_contacts: bool,
    /// The index of the node whose removal was requested without success.
    pub unconfirmed_removal: Option<usize>,
    /// The time of the last restore, or `i64::MIN`.
    pub restored_at: i64,
    next_step_at: Instant,
}

impl<'a> Driver<'a> {
    /// Ordinary faults destroy data only if `can_destroy_data`. Beside a disaster they could destroy the last copy.
    pub fn new(simulation: &'a mut Simulation, can_destroy_data: bool) -> Self {
        let Simulation { world, random, investigator, .. } = simulation;
        let faults = FAULTS.into_iter().filter(|(fault, _)| can_destroy_data || !fault.destroys_node_data());
        let mut load = Load::draw(world, faults.chain(RECOVERY_FAULTS), random);
        // Acts need a leader, and a run is longer than an ordinary one.
        load.fault_probability *= *[0.0, 0.3, 0.3, 0.6].choose(random).expect("the list is not empty");
        (load.event_probability, load.question_probability, load.burst) = (0.06, 0.02, None);
        Self {
            client: create_client(&investigator.client_config, world.fabric.start_process(ADMINISTRATOR_HOST)),
            simulation,
            load,
            retention_rule: None,
            tokens: Vec::new(),
            old_spool: None,
            abandoned_disks: Vec::new(),
            has_lost_contacts: false,
            unconfirmed_removal: None,
            restored_at: i64::MIN,
            next_step_at: Instant::now(),
        }
    }

    pub fn get_time(&self) -> i64 {
        self.simulation.investigator.true_clock.get_wall_time()
    }

    pub fn lock_truth(&self) -> MutexGuard<'_, Truth> {
        self.simulation.investigator.truth.lock()
    }

    pub fn count(&self, name: &'static str) {
        tracing::info!(time = self.get_time(), "counted {name}");
        self.lock_truth().count(name, 1);
    }

    pub fn draw_chance(&mut self, probability: f64) -> bool {
        self.simulation.random.random_bool(probability)
    }

    pub fn draw_duration(&mut self, range_ms: Range<u64>) -> Duration {
        Duration::from_millis(self.simulation.random.random_range(range_ms))
    }

    pub fn get_server(&mut self, index: usize) -> &mut Server {
        &mut self.simulation.world.servers[index]
    }

    /// Returns the administrator's client, which starts at a random member.
    pub fn choose_client(&mut self) -> Client {
        let Simulation { world, random, .. } = self.simulation;
        let member = world.iter_members().choose(random).expect("three nodes remain");
        self.client.with_preferred_endpoint(member.machine.host)
    }

    /// Runs the load until `future` has a result, or for `timeout`.
    pub async fn run_load_during<T>(&mut self, timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
        let mut future = Box::pin(tokio::time::timeout(timeout, future));
        loop {
            tokio::select! {
                biased;
                result = &mut future => return result.ok(),
                () = tokio::time::sleep_until(self.next_step_at) => {}
            }
            let Simulation { world, investigator, random, .. } = self.simulation;
            self.load.run_step(world, investigator, random);
            self.next_step_at = Instant::now() + STEP;
        }
    }

    pub async fn run_load(&mut self, duration: Duration) {
        self.run_load_during(duration, std::future::pending::<()>()).await;
    }

    /// Like [`Simulation::wait_until`], with the load running between the attempts.
    pub async fn run_load_until<T>(&mut self, mut check: impl AsyncFnMut(&mut Self) -> Result<T, String>) -> Option<T> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while !self.simulation.has_violation() {
            match check(self).await {
                Ok(value) => return Some(value),
                Err(cause) if Instant::now() > deadline => {
                    self.simulation.report_violation(format!("liveness: after {RECOVERY_TIMEOUT:?}, {cause}"));
                }
                Err(cause) => tracing::info!(cause, "the operator waits"),
            }
            self.run_load(POLL_INTERVAL).await;
            self.simulation.world.servers.iter_mut().for_each(Server::restart_if_failed);
        }
        None
    }

    /// Ends the ordinary faults. Returns the probability with which they resume.
    pub fn suspend_faults(&mut self) -> f64 {
        let fault_probability = self.load.fault_probability;
        self.load.end_faults(&mut self.simulation.world);
        fault_probability
    }
}
