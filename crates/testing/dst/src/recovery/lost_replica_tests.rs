//! Declares two replicas of one set lost, at each phase of the shard's move, and expects a pending import.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_api::operations::MembershipAction;
use cbb_control_state::ControlState;
use cbb_format::NodeId;

use super::driver::Driver;
use crate::network::Cut;
use crate::run::{Variant, run_schedule};
use crate::simulation::{RECOVERY_TIMEOUT, Setup, Simulation};
use crate::truth::format_robot_name;

/// The cluster of this seed has six nodes, so that two can be removed.
const SEED: u64 = 1;

/// When the operator declares the second replica lost.
#[derive(Clone, Copy, Debug)]
enum SecondDeclaration {
    /// At once, so that both declarations are in the outboxes together.
    BeforeMove,
    /// This long after the first replica has been replaced. The new replicas then retry their copy every 50 to 400 ms,
    /// and an outbox is drained every 100 ms. So after a short delay a copy ends while the declaration is not committed.
    AfterMove(Duration),
}

fn get_member_state(driver: &mut Driver<'_>, index: usize) -> Arc<ControlState> {
    driver.get_server(index).get_node().expect("the node runs").control.get_state()
}

async fn remove_two_replicas(simulation: &mut Simulation, second_declaration: SecondDeclaration) {
    assert_eq!(simulation.world.servers.len(), 6);
    let mut driver = Driver::new(simulation, false);
    (driver.load.fault_probability, driver.load.question_probability) = (0.0, 0.0);
    driver.run_load(Duration::from_secs(3)).await;
    let state = get_member_state(&mut driver, 0);
    let robot = state.robots.get_by_name(&format_robot_name(0)).unwrap();
    let replicas = state.get_robot_shard(robot.id).unwrap().replicas;
    let [first, second, survivor] = replicas.map(|node| node.0 as usize - 1);
    // The robots are cut off too, because a robot that connects ends its own wait.
    let hosts = driver.simulation.world.robots.iter().map(|robot| robot.machine.host).chain([first, second]).collect();
    driver.simulation.world.fabric.set_cut(Cut { hosts, is_rejecting: true, ..Cut::default() });
    for index in [first, second] {
        driver.get_server(index).switch_off();
        driver.get_server(index).is_removal_requested = true;
    }
    driver.run_load(Duration::from_secs(7)).await;

    driver.change_membership(first, MembershipAction::DeclareLost).await.unwrap();
    if let SecondDeclaration::AfterMove(delay) = second_declaration {
        let mut states = driver.get_server(survivor).get_node().unwrap().control.subscribe();
        let has_moved = |state: &Arc<ControlState>| !state.get_robot_shard(robot.id).unwrap().previous.is_empty();
        driver.run_load_during(RECOVERY_TIMEOUT, states.wait_for(has_moved)).await.unwrap().unwrap();
        driver.run_load(delay).await;
    }
    driver.change_membership(second, MembershipAction::DeclareLost).await.unwrap();
    let imports = driver.run_load_until(async |driver| {
        let state = get_member_state(driver, survivor);
        state.nodes.is_gone(replicas[1]).then(|| state.imports.clone()).ok_or("the loss is not committed".into())
    });
    let imports = imports.await.unwrap();
    let expected_nodes = BTreeSet::<NodeId>::from([replicas[0], replicas[1]]);
    if !imports.iter().any(|(_, import)| import.has_robot(robot) && import.lost_nodes == expected_nodes) {
        driver.simulation.report_violation(format!("{second_declaration:?} leaves {imports:?}"));
    }
    for index in [first, second] {
        driver.change_membership(index, MembershipAction::Remove).await.unwrap();
    }
}

#[test]
fn second_lost_replica_starts_an_import_in_every_phase_of_the_move() {
    let delays =
        [0, 50, 100, 150, 300, 3000].map(|delay_ms| SecondDeclaration::AfterMove(Duration::from_millis(delay_ms)));
    let threads = [SecondDeclaration::BeforeMove].into_iter().chain(delays).map(|second_declaration| {
        let schedule =
            async move |simulation: &mut Simulation| remove_two_replicas(simulation, second_declaration).await;
        std::thread::spawn(move || run_schedule(SEED, Variant::default(), Setup::default(), schedule))
    });
    let violations = Vec::from_iter(threads).into_iter().flat_map(|thread| thread.join().unwrap().violations);
    assert_eq!(Vec::from_iter(violations), [""; 0]);
}
