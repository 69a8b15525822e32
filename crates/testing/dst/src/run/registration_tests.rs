//! Answers about events that were acknowledged before the registry had their key.

use super::*;
use crate::cluster::Server;
use crate::question::Route;

/// Counts the runs in which the election has outlasted the acknowledgement.
const UNREGISTERED_COUNT: &str = "events acknowledged before their key was registered";

async fn rotate_key_during_election(simulation: &mut Simulation, route: Route) {
    tokio::time::sleep(ANCHORING_DURATION).await;
    let Simulation { world, investigator, random, .. } = simulation;
    let leader = world.servers[0].get_node().unwrap().control.get_status().leader.unwrap();
    world.servers[leader.0 as usize - 1].switch_off();
    world.robots[0].running.as_ref().unwrap().rotate_key().await.unwrap();
    world.robots[0].record_event(random, investigator.robot_count, false);
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while investigator.truth.lock().events[0].saved_at.is_none() {
        assert!(Instant::now() < deadline, "the event is not acknowledged");
        tokio::time::sleep(STEP).await;
    }

    let (nonce, node) =
        world.servers.iter().map(Server::get_node).enumerate().find(|(_, node)| node.is_some()).unwrap();
    let key_count = node.unwrap().control.get_state().robots.get_by_name(&format_robot_name(0)).unwrap().keys.len();
    investigator.truth.lock().count(UNREGISTERED_COUNT, usize::from(key_count == 1));
    let question = Question { nonce, ..Question::new(route, START_TIME + 1..=investigator.true_clock.get_wall_time()) };
    let reply = investigator.fetch_reply(&question).await.unwrap();
    let listing = investigator.read_reply(reply, nonce).unwrap();
    let is_listed = listing.events.iter().any(|event| investigator.truth.lock().indexes.contains_key(&event.hash));
    if !is_listed {
        simulation.report_violation(format!("the answer of {route:?} lacks the acknowledged event"));
    }
}

#[test]
fn lists_an_event_whose_key_was_rotated_during_an_election() {
    let mut unregistered_count = 0;
    for (seed, route) in (0..).zip(Route::ALL) {
        let schedule = async move |simulation: &mut Simulation| rotate_key_during_election(simulation, route).await;
        let outcome = run_schedule(seed, Variant::default(), Setup::default(), schedule);
        assert_eq!(outcome.describe_failure(), None);
        unregistered_count += outcome.counts[UNREGISTERED_COUNT];
    }
    assert!(unregistered_count > 0, "in each seed, the election ended before the acknowledgement");
}
