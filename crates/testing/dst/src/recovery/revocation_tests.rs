//! Checks the mark `after_revocation` on fixed schedules.

use std::time::Duration;

use cbb_format::NANOSECONDS_PER_SECOND;

use super::driver::{Driver, RetentionRule};
use crate::network::Cut;
use crate::question::{Question, Route};
use crate::run::{Variant, run_schedule};
use crate::simulation::{Setup, Simulation};
use crate::truth::{START_TIME, format_robot_name};

/// Revokes robot 0 while it is cut off with two replicas, and exports open windows while those replicas return.
async fn export_while_stale_replicas_return(simulation: &mut Simulation) {
    let mut driver = Driver::new(simulation, false);
    (driver.load.fault_probability, driver.load.question_probability) = (0.0, 0.0);
    driver.run_load(Duration::from_secs(3)).await;
    let state = driver.get_server(0).get_node().unwrap().control.get_state();
    let shard = state.get_robot_shard(state.robots.get_by_name(&format_robot_name(0)).unwrap().id).unwrap();
    let [first, second, current] = shard.replicas.map(|node| node.0 as usize - 1);
    let hosts = [first, second, driver.simulation.world.robots[0].machine.host].into();
    driver.simulation.world.fabric.set_cut(Cut { hosts, is_rejecting: true, ..Cut::default() });
    driver.run_load(Duration::from_secs(6)).await;
    driver.client = driver.client.with_single_endpoint(current);
    driver.run_load_until(async |driver| driver.revoke_robot(0).await.ok_or("no revocation".to_owned())).await;
    driver.load.event_probability = 0.5;
    driver.run_load(Duration::from_secs(1)).await;
    driver.simulation.world.fabric.set_cut(Cut::default());
    for _ in 0..30 {
        let now = driver.get_time();
        let window = now - NANOSECONDS_PER_SECOND..=now + NANOSECONDS_PER_SECOND / 2;
        let question = Question { nonce: current, ..Question::new(Route::ExportFromNode, window) };
        driver.load.questions.spawn_local(driver.simulation.investigator.clone().check_answer(question));
        driver.run_load(Duration::from_millis(40)).await;
    }
    driver.run_load(Duration::from_secs(8)).await;
}

#[test]
fn export_marks_the_events_that_it_reads_to_complete_a_leaf() {
    let setup = Setup { has_witness: true, has_shared_domains: true, ..Setup::default() };
    let outcomes = crate::map_in_parallel(0..3, |seed| {
        run_schedule(seed, Variant::default(), setup, export_while_stale_replicas_return)
    });
    assert_eq!(Vec::from_iter(outcomes.into_iter().flat_map(|outcome| outcome.violations)), [""; 0]);
}

/// A revoked robot sends deleted entries again, and queries run while that copy expires too.
#[test]
fn expired_copy_of_a_deleted_event_is_not_marked() {
    let schedule = async |simulation: &mut Simulation| {
        let mut driver = Driver::new(simulation, false);
        (driver.load.fault_probability, driver.load.question_probability) = (0.0, 0.0);
        driver.retention_rule = Some(RetentionRule { event_type: None, max_age_seconds: 2 });
        driver.run_load(Duration::from_secs(3)).await;
        let host = driver.simulation.world.robots[0].machine.host;
        driver.simulation.world.fabric.set_silent(host, true);
        driver.run_load(Duration::from_secs(2)).await;
        let image = driver.simulation.world.robots[0].machine.disk.copy_after_power_loss(0);
        let question = Question::new(Route::QueryFromNode, START_TIME..=driver.get_time());
        driver.simulation.world.fabric.set_silent(host, false);
        driver.run_load(Duration::from_secs(4)).await;
        driver.revoke_robot(0).await.unwrap();
        driver.run_load(Duration::from_secs(5)).await;
        driver.apply_retention().await.unwrap();
        driver.simulation.world.robots[0].restore_image(image).unwrap();
        driver.simulation.world.robots[0].boot();
        driver.run_load(Duration::from_secs(6)).await;
        for index in 0..100 {
            let (investigator, question) = (driver.simulation.investigator.clone(), question.clone());
            driver.load.questions.spawn_local(async move {
                tokio::time::sleep(Duration::from_millis(5 * index)).await;
                investigator.check_answer(question).await
            });
        }
        driver.apply_retention().await.unwrap();
        driver.run_load(Duration::from_secs(1)).await;
    };
    let outcomes = crate::map_in_parallel(0..3, |seed| {
        run_schedule(seed, Variant::default(), Setup { has_archive: true, ..Setup::default() }, schedule)
    });
    assert_eq!(Vec::from_iter(outcomes.into_iter().flat_map(|outcome| outcome.violations)), [""; 0]);
}
