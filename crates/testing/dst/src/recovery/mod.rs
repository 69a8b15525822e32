//! A recovery run: an administrator acts while robots record, a disaster strikes, and the operator repairs the cluster.
//!
//! The schedule is sequential. Whenever it waits, the load continues with its events, faults and questions.

mod admin_requests;
mod disasters;
mod driver;
mod gaps;
mod lost_requests;
mod repair;

use cbb_platform::Clock;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use self::disasters::Scenario;
use self::driver::Driver;
use crate::simulation::{RECOVERY_TIMEOUT, Setup, Simulation};

const LATE_ROBOT_COUNT: usize = 3;

/// Returns the setup of the recovery run of `seed`.
pub fn draw_setup(seed: u64) -> Setup {
    let mut random = StdRng::seed_from_u64(!seed);
    Setup {
        has_archive: random.random(),
        has_witness: random.random_bool(0.4),
        has_other_site: true,
        late_robot_count: LATE_ROBOT_COUNT,
        ..Setup::default()
    }
}

pub async fn run_recovery(simulation: &mut Simulation) {
    let scenario = Scenario::draw(&mut simulation.random);
    tracing::info!(?scenario, node_count = simulation.world.servers.len());
    let mut driver = Driver::new(simulation, scenario == Scenario::NoDisaster);
    driver.count(if driver.simulation.services.archive.is_some() {
        "runs with an archive"
    } else {
        "runs without an archive"
    });
    driver.prepare_admin_requests().await;
    driver.run_scenario(scenario).await;
    finish_run(driver).await;
}

/// Repairs the cluster, and checks what it then serves and says.
async fn finish_run(mut driver: Driver<'_>) {
    driver.repair_cluster().await;
    let Driver { simulation, load, client, .. } = driver;
    let end_time = simulation.investigator.true_clock.get_wall_time();
    simulation.join_questions(load, Instant::now() + RECOVERY_TIMEOUT).await;
    if !simulation.has_violation() {
        repair::check_repaired_cluster(simulation, &client, end_time).await;
    }
    simulation.check_records().await;
}

#[cfg(test)]
mod lost_replica_tests;
#[cfg(test)]
mod revocation_tests;
#[cfg(test)]
mod tests;
