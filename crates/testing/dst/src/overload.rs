//! Overloads three nodes that have slow disks and a small window, and checks what each kind of robot gets.

use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_client::Event;
use cbb_platform::Clock;
use rand::Rng;

use crate::machine::NORMAL_DISK_DELAY_MS;
use crate::run::{Variant, run_schedule};
use crate::simulation::{Setup, Simulation};
use crate::site::{Location, ZONES};
use crate::truth::TrueEvent;

const STEP: Duration = Duration::from_millis(100);
const STEP_COUNT: usize = 150;
const SLOW_DISK_DELAY_MS: u64 = 400;
/// The first robots record one small event in 2 s, which is below their share. Robot 1's events are urgent.
const QUIET_ROBOT_COUNT: usize = 2;
const QUIET_STEP_COUNT: usize = 20;
/// The other robots record this much in each step, and change their zone each time.
const BUSY_PAYLOAD_BYTES: usize = 4000;
const FLOOD_SEED_COUNT: u64 = 8;

fn record_event(simulation: &mut Simulation, robot: usize, step: usize, urgent: bool) {
    let mut payload = vec![0; if robot < QUIET_ROBOT_COUNT { 100 } else { BUSY_PAYLOAD_BYTES }];
    simulation.random.fill(&mut payload[..]);
    let zone = Some(ZONES[step % ZONES.len()]);
    let event = Event { event_type: "scan", payload: &payload, zone, urgent, ..Event::default() };
    let receipt = simulation.world.robots[robot].running.as_ref().unwrap().record(&event).unwrap();
    simulation.investigator.truth.lock().add_event(TrueEvent {
        robot,
        token: receipt.token,
        time: simulation.investigator.true_clock.get_wall_time(),
        location: Location { zone, ..Location::default() },
        subject: None,
        event_type: "scan",
        payload,
        predecessors: Vec::new(),
        saved_at: None,
    });
}

fn set_disk_delay(simulation: &Simulation, delay_ms: u64) {
    for server in &simulation.world.servers {
        server.machine.executor.max_disk_delay_ms.store(delay_ms, Ordering::Relaxed);
    }
}

async fn run_overload(simulation: &mut Simulation, has_urgent_flood: bool) {
    for server in &mut simulation.world.servers {
        server.extra_settings = "ingest.live_budget_mib = 1";
        server.crash();
        server.start();
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    let count_refusals = |simulation: &Simulation| -> u64 {
        let nodes = simulation.world.servers.iter().map(|server| server.get_node().unwrap());
        nodes.map(|node| node.replica.get_stats().unavailable_segments.load(Ordering::Relaxed)).sum()
    };
    let (initial_refusal_count, robot_count) = (count_refusals(simulation), simulation.world.robots.len());
    set_disk_delay(simulation, SLOW_DISK_DELAY_MS);
    for step in 0..STEP_COUNT {
        (QUIET_ROBOT_COUNT..robot_count).for_each(|robot| record_event(simulation, robot, step, has_urgent_flood));
        if step % QUIET_STEP_COUNT == QUIET_STEP_COUNT - 1 {
            (0..QUIET_ROBOT_COUNT).for_each(|robot| record_event(simulation, robot, step, robot == 1));
        }
        tokio::time::sleep(STEP).await;
    }
    set_disk_delay(simulation, NORMAL_DISK_DELAY_MS);
    let check_saved = async |simulation: &Simulation| {
        let is_saved = simulation.investigator.truth.lock().events.iter().all(|event| event.saved_at.is_some());
        is_saved.then_some(()).ok_or("an event is not saved".to_owned())
    };
    let Some(()) = simulation.wait_until(check_saved).await else { return };
    assert_eq!(count_refusals(simulation), initial_refusal_count);
    let mut max_latencies_ms = vec![0; robot_count];
    for event in &simulation.investigator.truth.lock().events {
        let latency_ms = (event.saved_at.unwrap() - event.time) / 1_000_000;
        max_latencies_ms[event.robot] = latency_ms.max(max_latencies_ms[event.robot]);
    }
    let (quiet_latencies_ms, busy_latencies_ms) = max_latencies_ms.split_at(QUIET_ROBOT_COUNT);
    // A batch of a quiet robot waits only for a write to free the window, and then for its own write.
    assert!(quiet_latencies_ms.iter().all(|latency_ms| *latency_ms < 2000), "{max_latencies_ms:?}");
    assert!(busy_latencies_ms.iter().any(|latency_ms| *latency_ms > 5000), "no overload: {max_latencies_ms:?}");
}

fn check_overload(seed: u64, has_urgent_flood: bool) {
    let schedule = async move |simulation: &mut Simulation| run_overload(simulation, has_urgent_flood).await;
    let outcome = run_schedule(seed, Variant::default(), Setup { is_undersized: true, ..Setup::default() }, schedule);
    assert_eq!(outcome.violations, [""; 0], "seed={seed}");
}

#[test]
fn quiet_robots_do_not_wait_behind_zone_changes() {
    check_overload(0, false);
}

#[test]
fn quiet_robots_do_not_wait_behind_a_flood_of_urgent_events() {
    (0..FLOOD_SEED_COUNT).for_each(|seed| check_overload(seed, true));
}
