//! The conditions of a healthy cluster, which must hold soon after the last fault, and the check of its findings.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_control_state::ControlState;
use cbb_format::{FindingKind, RobotId, StreamClass, StreamKey};
use cbb_server::Node;

use crate::checks::check_finding;
use crate::faults::World;
use crate::listing::get_genesis_name;
use crate::truth::{Truth, format_robot_name};

/// Fails with the first condition that does not hold yet.
pub fn check_health(world: &World, truth: &Truth) -> Result<(), String> {
    for (index, robot) in world.robots.iter().enumerate().filter(|(_, robot)| robot.is_in_service) {
        let status = robot.running.as_ref().map(|robot| robot.get_status());
        if status.as_ref().is_none_or(|status| !status.is_connected || status.backlog_bytes > 0) {
            return Err(format!("robot {index} is not drained: {status:?}"));
        }
    }
    let nodes = check_nodes(world)?;
    log_streams(&nodes);
    if nodes.iter().any(|node| node.control.get_state().imports.deferred_expiries.has_pending_changes()) {
        return Err("the expiries of an imported history are still deferred".to_owned());
    }
    check_third_copies(&nodes, truth)?;
    check_fork_findings(&nodes[0], truth)
}

/// Returns the members, if each has recovered and no shard is moving.
pub fn check_nodes(world: &World) -> Result<Vec<Arc<Node>>, String> {
    let mut nodes = Vec::new();
    for server in world.iter_members() {
        let node = server.get_node().ok_or_else(|| format!("node {} has not started", server.machine.host + 1))?;
        let is_moving = node.control.get_state().shards.iter().any(|shard| !shard.is_fully_copied());
        if !server.is_recovered() || is_moving {
            return Err(format!(
                "node {} has not recovered: is_moving={is_moving}, {:?}, {:?}",
                node.id,
                node.control.get_status(),
                node.replica.get_status().recovering_shards
            ));
        }
        nodes.push(node);
    }
    Ok(nodes)
}

/// Fails unless each member confirms its control state. A node that still waits for a hung write does not.
pub async fn check_versions(world: &World) -> Result<(), String> {
    for node in check_nodes(world)? {
        let version = node.control.confirm_version().await;
        version.map_err(|error| format!("node {} does not confirm its version: {error}", node.id))?;
    }
    Ok(())
}

/// Logs what each member holds of each robot, for a replay with `RUST_LOG=cbb_dst=debug`.
fn log_streams(nodes: &[Arc<Node>]) {
    for node in nodes.iter().filter(|_| tracing::enabled!(tracing::Level::DEBUG)) {
        tracing::debug!(%node.id, imports = ?Vec::from_iter(node.control.get_state().imports.iter()));
        for robot in node.control.get_state().robots.iter() {
            for stream in node.store.list_streams(robot.id) {
                let (key, ranges, is_forked) = (stream.key, stream.ranges, stream.is_forked);
                let ranges =
                    ranges.iter().map(|range| format!("{} {:.6}", range.sequences, range.last_hash.to_string()));
                tracing::debug!(%node.id, robot.name, %robot.id, ?key.class, is_forked, ranges = ?Vec::from_iter(ranges), %key.chain);
            }
        }
    }
}

/// Returns the index of the robot that has `id` in `state`.
fn find_robot(state: &ControlState, id: RobotId) -> Option<usize> {
    get_genesis_name(&state.robots.get(id)?.name).strip_prefix("robot-")?.parse().ok()
}

/// Two acknowledged events at one position must have a finding.
fn check_fork_findings(node: &Node, truth: &Truth) -> Result<(), String> {
    let state = node.control.get_state();
    let events = truth.events.iter().filter(|event| truth.can_show_fork(event));
    for robot in Truth::list_forked_robots(events) {
        let mut forks =
            state.findings.iter().map(|record| &record.finding).filter(|finding| finding.kind == FindingKind::Fork);
        if !forks.any(|finding| finding.robot.and_then(|id| find_robot(&state, id)) == Some(robot)) {
            return Err(format!("P2: the fork of {} has no finding", format_robot_name(robot)));
        }
    }
    Ok(())
}

/// Every replica must hold every acknowledged event.
fn check_third_copies(nodes: &[Arc<Node>], truth: &Truth) -> Result<(), String> {
    let state = nodes[0].control.get_state();
    let mut held = BTreeMap::new();
    for event in truth.events.iter().filter(|event| event.saved_at.is_some() && !truth.can_lack_header(event)) {
        let (chain, sequence) = (event.token.chain, event.token.sequence);
        let describe_absence = || format!("P1: a chain of {} is not registered", format_robot_name(event.robot));
        let robot = state.robots.get_by_chain(&chain).ok_or_else(describe_absence)?;
        let replicas = state.get_robot_shard(robot.id).ok_or("a robot has no shard")?.replicas;
        for node in nodes.iter().filter(|node| replicas.contains(&node.id)) {
            let ranges = held.entry((node.id, chain)).or_insert_with(|| {
                let classes = [StreamClass::Sealed, StreamClass::AfterRevocation];
                classes.map(|class| node.store.get_ranges(&StreamKey { robot: robot.id, chain, class })).concat()
            });
            if !ranges.iter().any(|range| range.sequences.contains(sequence)) {
                return Err(format!("P1: node {} lacks the acknowledged {}:{sequence}", node.id, robot.name));
            }
        }
    }
    Ok(())
}

/// Returns a violation for each finding of a member that has no cause in `truth`.
pub fn list_false_findings(world: &World, truth: &Truth) -> Vec<String> {
    let mut violations = Vec::new();
    for node in world.iter_members().filter_map(|server| server.get_node()) {
        let state = node.control.get_state();
        let recorded = state.findings.iter().map(|record| record.finding.clone());
        let findings = recorded.chain(node.control.list_pending_findings(None));
        violations
            .extend(findings.filter_map(|finding| check_finding(&finding, truth, |id| find_robot(&state, id)).err()));
    }
    violations
}
