//! Decides when a node can be removed, and lets it learn of its removal. It receives no control state any more, so two
//! such nodes would otherwise remain a write quorum of their former shards.

use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_api::operations::NodeHealth;
use cbb_archive::ArchiveError;
use cbb_consensus::Control;
use cbb_control_state::{AccessCommand, Command, CommandError, ControlState, NodeStatus, Nodes};
use cbb_protocol::Mesh;

use super::archived_state::{list_copies, read_latest_copy};
use super::health::fetch_health;
use crate::Node;
use crate::certificates::{CertificateError, generate_later_authority};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const ARCHIVE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Why a member cannot be removed now.
pub enum RemovalBlocker {
    /// An operator has to act first.
    Refused(CommandError),
    /// It ends by itself.
    Pending(String),
}

/// Checks that `member` has no shard in `registry`, and has handed over what only it knows of.
pub async fn check_removable(
    node: &Node,
    registry: &ControlState,
    member: &cbb_control_state::Node,
) -> Result<(), RemovalBlocker> {
    let (name, shard_count) = (&member.name, registry.shards.iter_node(member.id).count());
    let refuse = |message| RemovalBlocker::Refused(CommandError::Conflict(message));
    if shard_count > 0 && node.control.is_declared_lost(member.id) {
        for site in registry.shards.iter_node(member.id).filter_map(|shard| registry.sites.get(shard.site)) {
            registry.check_replacement_nodes(site).map_err(|cause| {
                refuse(format!("the shards of node {name} cannot move; join a new node first: {cause}"))
            })?;
        }
        return Err(RemovalBlocker::Pending(format!("{shard_count} shard(s) of node {name} are still moving")));
    }
    // The command would succeed if the last shard moved meanwhile, whose data the member has yet to hand over.
    if shard_count > 0 {
        return Err(refuse(format!(
            "node {name} still holds {shard_count} shard(s); drain it, or declare it lost, and wait until they have moved"
        )));
    }
    let is_voter = node.control.get_status().voters.contains(&member.id);
    let message = match fetch_health(node, [member.id]).await.remove(&member.id) {
        None if node.control.is_node_live(member.id) && !node.control.is_declared_lost(member.id) => {
            return Err(RemovalBlocker::Pending(format!(
                "node {name} runs, and has not reported what it still stores"
            )));
        }
        Some(health) if health.foreign_robot_count > 0 => {
            format!("node {name} has not yet handed over the data of {} robot(s)", health.foreign_robot_count)
        }
        Some(_) if is_voter => format!("node {name} still votes in the control plane"),
        // The holders need only seconds, and `cbb node remove` waits after this status.
        Some(NodeHealth { foreign_audit_chain_count: count @ 1.., .. }) => {
            return Err(RemovalBlocker::Pending(format!(
                "node {name} is handing over {count} chain(s) of the audit log"
            )));
        }
        _ => return Ok(()),
    };
    Err(refuse(format!("{message}; `cbb node drain` waits for that")))
}

/// Returns the command that replaces the API's certificate authority by one whose key no removed node of `registry` has.
pub fn create_authority_command(node: &Node, registry: &ControlState) -> Result<Command, CertificateError> {
    let authority = generate_later_authority(&node.identity.get().membership.authority.name, registry)?;
    Ok(Command::Access(AccessCommand::ReplaceAuthority(authority)))
}

pub(super) fn start(node: &Arc<Node>) {
    crate::import::start_hand_off(node);
    crate::import::register_handlers(node);
    node.tasks.spawn(update_removed_keys(node.control.clone(), node.mesh.clone()));
    node.tasks.spawn(watch_archive(Arc::downgrade(node)));
}

async fn update_removed_keys(control: Control, mesh: Mesh) {
    let (mut states, mut nodes) = (control.subscribe(), Nodes::default());
    while states.wait_for(|state| !state.nodes.ptr_eq(&nodes)).await.is_ok() {
        nodes = control.get_state().nodes.clone();
        let removed_nodes = nodes.iter().filter(|node| node.status == NodeStatus::Removed);
        mesh.set_removed_keys(removed_nodes.flat_map(|node| node.iter_keys().map(|key| (key.public_key, node.id))));
    }
}

/// Reads the archived state while this node has no leader, since it may then reach no member either.
async fn watch_archive(node: Weak<Node>) {
    let (mut delay, mut checked_number) = (POLL_INTERVAL, 0);
    loop {
        tokio::time::sleep(std::mem::replace(&mut delay, POLL_INTERVAL)).await;
        let Some(node) = node.upgrade().filter(|node| !node.mesh.is_removed()) else { return };
        if node.control.get_status().leader.is_none() {
            delay = ARCHIVE_CHECK_INTERVAL;
            match check_latest_copy(&node, checked_number).await {
                Ok(number) => checked_number = number,
                Err(error) => tracing::debug!(%error, "cannot check the archive for the removal of this node"),
            }
        }
    }
}

/// Notes a removal that a copy after `checked_number` shows. Returns the number up to which the copies are checked.
async fn check_latest_copy(node: &Node, checked_number: u64) -> Result<u64, ArchiveError> {
    let Some(objects) = &node.history.state_archiver.objects else { return Ok(0) };
    let checked_number = checked_number.max(node.control.get_state().state_archive.reserved_number);
    let mut copies = list_copies(objects).await?;
    copies.retain(|(number, _)| *number > checked_number);
    if let (Some(copy), _) = read_latest_copy(objects, &copies).await?
        && copy.state.nodes.get(node.id).is_some_and(|node| node.status == NodeStatus::Removed)
    {
        node.mesh.record_removal();
    }
    Ok(copies.last().map_or(checked_number, |(number, _)| *number))
}
