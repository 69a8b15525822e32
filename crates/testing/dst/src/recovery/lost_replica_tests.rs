//! Loses two replicas of one set, at each phase of the shard's move, and expects a pending import.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use cbb_api::operations::MembershipAction;
use cbb_control_state::{Command, ControlState, ImportCommand, NodeStatus, Robot};
use cbb_format::NodeId;
use cbb_platform::MemoryFileSystem;

use super::driver::{Driver, RetentionRule};
use crate::administration::Disaster;
use crate::fleet::EVENT_TYPES;
use crate::network::Cut;
use crate::question::{Question, Route};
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

/// Cuts off the robots with two replicas of the first robot's shard. Returns the driver, the robot and the indexes of the replicas.
async fn cut_off_two_replicas(simulation: &mut Simulation) -> (Driver<'_>, Arc<Robot>, [usize; 3]) {
    assert_eq!(simulation.world.servers.len(), 6);
    let mut driver = Driver::new(simulation, false);
    (driver.load.fault_probability, driver.load.question_probability) = (0.0, 0.0);
    driver.run_load(Duration::from_secs(3)).await;
    let state = get_member_state(&mut driver, 0);
    let robot = state.robots.get_by_name(&format_robot_name(0)).unwrap().clone();
    let replicas = state.get_robot_shard(robot.id).unwrap().replicas.map(|node| node.0 as usize - 1);
    // The robots are cut off too, because a robot that connects ends its own wait.
    let hosts = driver.simulation.world.robots.iter().map(|robot| robot.machine.host).chain(replicas[..2].to_vec());
    let hosts = hosts.collect();
    driver.simulation.world.fabric.set_cut(Cut { hosts, is_rejecting: true, ..Cut::default() });
    (driver, robot, replicas)
}

/// Like [`cut_off_two_replicas`], and switches those replicas off.
async fn stop_two_replicas(simulation: &mut Simulation) -> (Driver<'_>, Arc<Robot>, [usize; 3]) {
    let (mut driver, robot, replicas) = cut_off_two_replicas(simulation).await;
    replicas[..2].iter().for_each(|index| driver.get_server(*index).switch_off());
    driver.run_load(Duration::from_secs(7)).await;
    (driver, robot, replicas)
}

/// Removes the nodes at `indexes`, and then expects an import of `robot` that awaits the first two of `replicas`.
async fn check_import_after_removal(driver: &mut Driver<'_>, indexes: &[usize], robot: &Robot, replicas: [usize; 3]) {
    for &index in indexes {
        driver.get_server(index).is_removal_requested = true;
        driver.change_membership(index, MembershipAction::Remove).await.unwrap();
    }
    let imports = get_member_state(driver, replicas[2]).imports.clone();
    let expected_nodes = BTreeSet::from_iter(replicas[..2].iter().map(|index| NodeId(*index as u32 + 1)));
    if !imports.iter().any(|(_, import)| import.has_robot(robot) && import.lost_nodes == expected_nodes) {
        driver.simulation.report_violation(format!("no import awaits {expected_nodes:?}: {imports:?}"));
    }
}

async fn remove_two_replicas(simulation: &mut Simulation, second_declaration: SecondDeclaration) {
    let (mut driver, robot, replicas @ [first, second, survivor]) = stop_two_replicas(simulation).await;
    driver.change_membership(first, MembershipAction::DeclareLost).await.unwrap();
    if let SecondDeclaration::AfterMove(delay) = second_declaration {
        let mut states = driver.get_server(survivor).get_node().unwrap().control.subscribe();
        let has_moved = |state: &Arc<ControlState>| !state.get_robot_shard(robot.id).unwrap().previous.is_empty();
        driver.run_load_during(RECOVERY_TIMEOUT, states.wait_for(has_moved)).await.unwrap().unwrap();
        driver.run_load(delay).await;
    }
    driver.change_membership(second, MembershipAction::DeclareLost).await.unwrap();
    check_import_after_removal(&mut driver, &[first, second], &robot, replicas).await;
}

/// An old image does not know what the lost replicas have acknowledged of the other branch.
#[test]
fn declaration_ends_the_wait_of_a_robot_unless_it_has_booted_from_an_old_image() {
    for has_old_image in [false, true] {
        let schedule = async move |simulation: &mut Simulation| {
            let image = simulation.world.robots[0].machine.disk.copy_after_power_loss(0);
            let (mut driver, robot, [first, second, survivor]) = stop_two_replicas(simulation).await;
            for index in [first, second] {
                driver.change_membership(index, MembershipAction::DeclareLost).await.unwrap();
            }
            if has_old_image {
                driver.simulation.world.robots[0].restore_image(image).unwrap();
                driver.simulation.world.robots[0].boot();
            }
            driver.simulation.world.fabric.set_cut(Cut::default());
            driver.run_load(Duration::from_secs(30)).await;
            assert_eq!(get_member_state(&mut driver, survivor).imports.has_robot(&robot), has_old_image);
        };
        let outcome = run_schedule(SEED, Variant::default(), Setup::default(), schedule);
        assert_eq!(outcome.violations, [""; 0], "has_old_image={has_old_image}");
    }
}

/// The lost replicas have the fork and its finding, and the start of the chain that followed it.
#[test]
fn declaration_of_a_chain_that_began_among_lost_replicas_ends_no_wait() {
    let schedule = async |simulation: &mut Simulation| {
        let image = simulation.world.robots[0].machine.disk.copy_after_power_loss(0);
        let (mut driver, robot, [first, second, survivor]) = cut_off_two_replicas(simulation).await;
        driver.run_load(Duration::from_secs(3)).await;
        driver.simulation.world.robots[0].restore_image(image).unwrap();
        for _ in 0..2 {
            driver.simulation.world.robots[0].crash();
            driver.simulation.world.robots[0].boot();
            driver.run_load(Duration::from_secs(8)).await;
        }
        assert_ne!(driver.simulation.world.robots[0].running.as_ref().unwrap().get_chain(), robot.chains[0].id);
        for index in [first, second] {
            driver.get_server(index).switch_off();
            driver.change_membership(index, MembershipAction::DeclareLost).await.unwrap();
        }
        driver.run_load(Duration::from_secs(10)).await;
        driver.simulation.world.fabric.set_cut(Cut::default());
        driver.run_load(Duration::from_secs(30)).await;
        assert!(get_member_state(&mut driver, survivor).imports.has_robot(&robot));
    };
    assert_eq!(run_schedule(SEED, Variant::default(), Setup::default(), schedule).violations, [""; 0]);
}

/// The survivor cannot decide the declaration until the others are lost, and those acknowledge later entries.
#[test]
fn declaration_from_before_the_loss_of_replicas_ends_no_wait() {
    let schedule = async |simulation: &mut Simulation| {
        let (mut driver, robot, [first, second, survivor]) = cut_off_two_replicas(simulation).await;
        let robot_hosts = Vec::from_iter(driver.simulation.world.robots.iter().map(|robot| robot.machine.host));
        for cut_robots in [&robot_hosts[..], &[], &robot_hosts[..]] {
            let hosts = cut_robots.iter().copied().chain([first, second]).collect();
            driver.simulation.world.fabric.set_cut(Cut { hosts, is_rejecting: true, ..Cut::default() });
            driver.run_load(Duration::from_secs(8)).await;
        }
        for index in [first, second] {
            driver.change_membership(index, MembershipAction::DeclareLost).await.unwrap();
        }
        driver.run_load(Duration::from_secs(30)).await;
        assert!(get_member_state(&mut driver, survivor).imports.has_robot(&robot));
    };
    assert_eq!(run_schedule(SEED, Variant::default(), Setup::default(), schedule).violations, [""; 0]);
}

/// No sequence of a fork names one entry, so the nodes send every record.
#[test]
fn removed_nodes_hand_off_a_fork_with_expired_payloads() {
    let schedule = async |simulation: &mut Simulation| {
        let mut driver = Driver::new(simulation, false);
        (driver.load.fault_probability, driver.load.question_probability) = (0.0, 0.0);
        let image = driver.simulation.world.robots[0].machine.disk.copy_after_power_loss(0);
        driver.run_load(Duration::from_secs(4)).await;
        driver.simulation.world.robots[0].restore_image(image).unwrap();
        driver.simulation.world.robots[0].boot();
        driver.run_load(Duration::from_secs(4)).await;
        driver.retention_rule = Some(RetentionRule { event_type: Some(EVENT_TYPES[0]), max_age_seconds: 1 });
        driver.apply_retention().await.unwrap();
        drop(driver);

        let (mut driver, robot, replicas @ [first, second, survivor]) = cut_off_two_replicas(simulation).await;
        driver.run_load(Duration::from_secs(7)).await;
        for index in [first, second] {
            driver.change_membership(index, MembershipAction::DeclareLost).await.unwrap();
        }
        check_import_after_removal(&mut driver, &[first, second], &robot, replicas).await;
        driver.simulation.world.fabric.set_cut(Cut::default());
        driver.run_load(Duration::from_secs(20)).await;
        assert!(!get_member_state(&mut driver, survivor).imports.has_robot(&robot));
    };
    assert_eq!(run_schedule(SEED, Variant::default(), Setup::default(), schedule).violations, [""; 0]);
}

#[test]
fn returned_node_ends_the_import_that_its_restart_interrupted() {
    let schedule = async |simulation: &mut Simulation| {
        let (mut driver, _, [first, second, survivor]) = stop_two_replicas(simulation).await;
        for index in [first, second] {
            driver.change_membership(index, MembershipAction::DeclareLost).await.unwrap();
        }
        let hosts = driver.simulation.world.robots.iter().map(|robot| robot.machine.host).collect();
        driver.simulation.world.fabric.set_cut(Cut { hosts, is_rejecting: true, ..Cut::default() });
        let (mut states, name) =
            (driver.get_server(survivor).get_node().unwrap().control.subscribe(), format!("returned-{}", first + 1));
        let mut switch_on_until = async |index, condition: &dyn Fn(&ControlState) -> bool, driver: &mut Driver<'_>| {
            driver.get_server(index).switch_on();
            driver.run_load_during(RECOVERY_TIMEOUT, states.wait_for(|state| condition(state))).await.unwrap().unwrap();
        };
        switch_on_until(first, &|state| state.imports.get(&name).is_some(), &mut driver).await;
        driver.get_server(first).switch_off();
        let has_only_own_import = |state: &ControlState| state.imports.iter().map(|(name, _)| name).eq([&*name]);
        switch_on_until(second, &has_only_own_import, &mut driver).await;
        switch_on_until(first, &|state| state.imports.iter().next().is_none(), &mut driver).await;
    };
    assert_eq!(run_schedule(SEED, Variant::default(), Setup::default(), schedule).violations, [""; 0]);
}

/// Loses two replicas with the only copies of some events of robot 0. Returns the driver, the window of those events,
/// and the robot's flash after the first second of that window.
async fn strand_events(simulation: &mut Simulation) -> (Driver<'_>, RangeInclusive<i64>, MemoryFileSystem) {
    let (mut driver, _, [first, second, _]) = cut_off_two_replicas(simulation).await;
    let start = driver.get_time();
    driver.run_load(Duration::from_secs(1)).await;
    let image = driver.simulation.world.robots[0].machine.disk.copy_after_power_loss(0);
    driver.run_load(Duration::from_secs(7)).await;
    let disaster = Disaster { started_at: start, lost_since: i64::MAX, is_declared: true, ..Disaster::default() };
    driver.lock_truth().administration.disasters.push(disaster);
    let window = start..=driver.get_time();
    [first, second].into_iter().for_each(|index| driver.get_server(index).switch_off());
    for index in [first, second] {
        driver.change_membership(index, MembershipAction::DeclareLost).await.unwrap();
    }
    driver.run_load(Duration::from_secs(8)).await;
    (driver, window, image)
}

/// Checks a query of `window` at each running node, `count` times at intervals of 25 ms.
async fn repeat_queries(driver: &mut Driver<'_>, window: &RangeInclusive<i64>, count: usize) {
    for _ in 0..count {
        for server in driver.simulation.world.servers.iter().filter(|server| server.get_node().is_some()) {
            let mut question = Question::new(Route::QueryFromNode, window.clone());
            (question.nonce, question.request.selection.robots) = (server.machine.host, vec![format_robot_name(0)]);
            driver.load.questions.spawn_local(driver.simulation.investigator.clone().check_answer(question));
        }
        driver.run_load(Duration::from_millis(25)).await;
    }
    driver.run_load(Duration::from_secs(3)).await;
}

/// Runs `schedule` on eight clusters of six nodes, and returns their violations.
fn list_violations(schedule: impl AsyncFnOnce(&mut Simulation) + Copy + Send + Sync + 'static) -> Vec<String> {
    let setup = Setup { has_shared_domains: true, ..Setup::default() };
    let outcomes = crate::map_in_parallel(0..8, |seed| run_schedule(seed, Variant::default(), setup, schedule));
    outcomes.into_iter().flat_map(|outcome| outcome.violations).collect()
}

#[test]
fn wait_of_a_returned_robot_ends_only_after_its_loss_is_committed() {
    let schedule = async |simulation: &mut Simulation| {
        let (mut driver, window, _) = strand_events(simulation).await;
        driver.simulation.world.fabric.set_cut(Cut::default());
        repeat_queries(&mut driver, &window, 120).await;
    };
    assert_eq!(list_violations(schedule), [""; 0]);
}

#[test]
fn loss_stays_named_after_its_robot_forks_from_an_earlier_image() {
    let schedule = async |simulation: &mut Simulation| {
        let image = simulation.world.robots[0].machine.disk.copy_after_power_loss(0);
        let (mut driver, window, _) = strand_events(simulation).await;
        driver.simulation.world.fabric.set_cut(Cut::default());
        driver.run_load(Duration::from_secs(4)).await;
        driver.simulation.world.robots[0].restore_image(image).unwrap();
        driver.simulation.world.robots[0].boot();
        for _ in 0..10 {
            repeat_queries(&mut driver, &window, 1).await;
        }
    };
    assert_eq!(list_violations(schedule), [""; 0]);
}

/// The image has every entry of the survivor, so the survivor sees an unclean restart and no fork.
#[test]
#[should_panic(expected = "P1: the stranded robot-0")]
fn known_issue_loss_is_named_after_its_robot_returns_with_an_image_from_the_partition() {
    let schedule = async |simulation: &mut Simulation| {
        let (mut driver, window, image) = strand_events(simulation).await;
        driver.simulation.world.robots[0].restore_image(image).unwrap();
        driver.simulation.world.robots[0].boot();
        driver.simulation.world.fabric.set_cut(Cut::default());
        driver.run_load(Duration::from_secs(8)).await;
        repeat_queries(&mut driver, &window, 1).await;
    };
    assert_eq!(list_violations(schedule), [""; 0]);
}

/// The disks of the two replicas have no state of the lost history, and so look like earlier images of those nodes.
#[test]
#[should_panic(expected = "an import is pending")]
fn known_issue_import_of_a_history_ends_although_two_replicas_missed_that_history() {
    let schedule = async |simulation: &mut Simulation| {
        let (mut driver, _, [first, second, survivor]) = stop_two_replicas(simulation).await;
        let (lost_since, nodes) = (driver.get_time(), (0..6).filter(|index| ![first, second].contains(index)));
        let images = nodes.map(|index| (index, driver.get_server(index).take_image(0))).collect();
        driver.run_load_until(async |driver| driver.revoke_robot(1).await.ok_or("no revocation".to_owned())).await;
        driver.run_load(Duration::from_secs(1)).await;
        driver.install_images(images, lost_since);
        for index in [first, second] {
            let disk = driver.get_server(index).machine.disk.copy_after_power_loss(0);
            driver.abandoned_disks.push(disk);
        }
        (0..6).for_each(|index| driver.get_server(index).switch_on());
        let hosts = driver.simulation.world.robots.iter().map(|robot| robot.machine.host).collect();
        driver.simulation.world.fabric.set_cut(Cut { hosts, is_rejecting: true, ..Cut::default() });
        driver.run_load(Duration::from_secs(10)).await;
        driver.repair_cluster().await;
        driver.run_load(Duration::from_secs(10)).await;
        if let Some(import) = get_member_state(&mut driver, survivor).imports.iter().next() {
            driver.simulation.report_violation(format!("an import is pending: {import:?}"));
        }
    };
    assert_eq!(run_schedule(SEED, Variant::default(), Setup::default(), schedule).violations, [""; 0]);
}

/// Each node that was told of a loss proposes the declaration, and a proposal from a partition can commit after the return.
async fn repeat_declarations_after_return(simulation: &mut Simulation) {
    let (mut driver, robot, [first, second, survivor]) = stop_two_replicas(simulation).await;
    let (control, time) = (driver.get_server(survivor).get_node().unwrap().control.clone(), driver.get_time());
    let create_declaration = |index: usize| {
        let node = NodeId(index as u32 + 1);
        let change = Command::SetNodeStatus { node, status: NodeStatus::Lost, time, actor: "administrator".into() };
        [change, Command::Import(ImportCommand::AwaitLostReplicas { node, time })]
    };
    let hosts = driver.simulation.world.robots.iter().map(|robot| robot.machine.host).collect();
    driver.simulation.world.fabric.set_cut(Cut { hosts, is_rejecting: true, ..Cut::default() });
    [first, second].into_iter().for_each(|index| driver.get_server(index).switch_on());
    driver.run_load(Duration::from_secs(5)).await;
    let (shard, mut states) = (control.get_state().get_robot_shard(robot.id).unwrap().clone(), control.subscribe());
    for _ in 0..2 {
        // The planner moves the shard away from the lost nodes, which the second declaration must find as its replicas.
        let expected_epoch = control.get_state().shards.get(shard.id).unwrap().epoch;
        let replicas = Command::SetShardReplicas { shard: shard.id, expected_epoch, replicas: shard.replicas };
        driver.run_load_during(RECOVERY_TIMEOUT, control.propose(replicas)).await;
        let declarations = control.propose(Command::Atomic([first, second].map(create_declaration).concat()));
        driver.run_load_during(RECOVERY_TIMEOUT, declarations).await.unwrap().unwrap();
        assert!(control.get_state().imports.has_robot(&robot));
        let end = states.wait_for(|state| state.imports.iter().next().is_none());
        if driver.run_load_during(Duration::from_secs(30), end).await.is_none() {
            driver.simulation.report_violation(format!("an import is pending: {:?}", control.get_state().imports));
        }
    }
}

#[test]
fn returned_node_imports_its_disk_again_after_a_repeated_declaration() {
    let outcome = run_schedule(SEED, Variant::default(), Setup::default(), repeat_declarations_after_return);
    assert_eq!(outcome.violations, [""; 0]);
}

#[test]
fn lost_replica_starts_an_import_if_another_has_a_new_disk() {
    for is_declared_first in [false, true] {
        let schedule = async move |simulation: &mut Simulation| {
            let (mut driver, robot, replicas @ [first, second, _]) = stop_two_replicas(simulation).await;
            for is_declaration in [is_declared_first, !is_declared_first] {
                if is_declaration {
                    driver.change_membership(first, MembershipAction::DeclareLost).await.unwrap();
                } else {
                    driver.get_server(second).machine.disk = MemoryFileSystem::default();
                    driver.get_server(second).switch_on();
                    let robots = driver.simulation.world.robots.iter();
                    let hosts = robots.map(|robot| robot.machine.host).chain([first]).collect();
                    driver.simulation.world.fabric.set_cut(Cut { hosts, is_rejecting: true, ..Cut::default() });
                }
                driver.run_load(Duration::from_secs(3)).await;
            }
            check_import_after_removal(&mut driver, &[first], &robot, replicas).await;
        };
        let outcome = run_schedule(SEED, Variant::default(), Setup::default(), schedule);
        assert_eq!(outcome.violations, [""; 0], "is_declared_first={is_declared_first}");
    }
}

/// Starts the second replica on an empty disk, and declares the first one lost `delay` later, or else before that start.
async fn check_import_precedes_recovery(simulation: &mut Simulation, delay: Option<Duration>) {
    let (mut driver, robot, replicas @ [first, second, _]) = stop_two_replicas(simulation).await;
    if delay.is_none() {
        driver.change_membership(first, MembershipAction::DeclareLost).await.unwrap();
    }
    driver.get_server(second).machine.disk = MemoryFileSystem::default();
    driver.get_server(second).switch_on();
    let hosts = driver.simulation.world.robots.iter().map(|robot| robot.machine.host).chain([first]).collect();
    driver.simulation.world.fabric.set_cut(Cut { hosts, is_rejecting: true, ..Cut::default() });
    let node = loop {
        match driver.get_server(second).get_node() {
            Some(node) => break node,
            None => driver.run_load(Duration::from_millis(1)).await,
        }
    };
    let has_import_at_recovery = tokio::spawn(async move {
        while !node.replica.is_up_to_date(robot.shard) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        (node.control.get_state().imports.has_robot(&robot), robot)
    });
    if let Some(delay) = delay {
        driver.run_load(delay).await;
        driver.change_membership(first, MembershipAction::DeclareLost).await.unwrap();
    }
    let (has_import, robot) = driver.run_load_during(RECOVERY_TIMEOUT, has_import_at_recovery).await.unwrap().unwrap();
    if !has_import {
        driver.simulation.report_violation(format!("a new disk answers before its import starts: delay={delay:?}"));
    }
    check_import_after_removal(&mut driver, &[first], &robot, replicas).await;
}

#[test]
fn new_disk_beside_a_lost_replica_answers_only_once_the_import_is_pending() {
    let delays = [0, 50, 100, 150, 200, 300, 350, 750].map(|delay_ms| Some(Duration::from_millis(delay_ms)));
    let outcomes = crate::map_in_parallel([None].into_iter().chain(delays), |delay| {
        let schedule = async move |simulation: &mut Simulation| check_import_precedes_recovery(simulation, delay).await;
        run_schedule(SEED, Variant::default(), Setup::default(), schedule)
    });
    let violations = outcomes.into_iter().flat_map(|outcome| outcome.violations);
    assert_eq!(Vec::from_iter(violations), [""; 0]);
}

#[test]
fn second_lost_replica_starts_an_import_in_every_phase_of_the_move() {
    let delays =
        [0, 50, 100, 150, 300, 3000].map(|delay_ms| SecondDeclaration::AfterMove(Duration::from_millis(delay_ms)));
    let outcomes =
        crate::map_in_parallel([SecondDeclaration::BeforeMove].into_iter().chain(delays), |second_declaration| {
            let schedule =
                async move |simulation: &mut Simulation| remove_two_replicas(simulation, second_declaration).await;
            run_schedule(SEED, Variant::default(), Setup::default(), schedule)
        });
    let violations = outcomes.into_iter().flat_map(|outcome| outcome.violations);
    assert_eq!(Vec::from_iter(violations), [""; 0]);
}
