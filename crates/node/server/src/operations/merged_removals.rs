//! The leader drains and removes each member that an imported history has removed, by the steps that an operator takes.

use std::sync::Weak;
use std::time::Duration;

use cbb_control_state::{Command, ControlState, MERGE_ACTOR, NodeStatus, Precondition, Role};
use serde_json::json;

use super::removal::{check_removable, create_authority_command};
use crate::Node;
use crate::audit::AuditedAction;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn complete_removals(node: Weak<Node>) {
    let Some(mut states) = node.upgrade().map(|node| node.control.subscribe()) else { return };
    while states.wait_for(|state| state.iter_merged_removals().next().is_some()).await.is_ok() {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let Some(node) = node.upgrade() else { return };
        let state = node.control.get_state();
        // Until then the disk of such a member can have the only copy of an event that no shard accounts for.
        let is_recovered = state.check_deletion().is_ok() && state.imports.iter().next().is_none();
        for member in
            state.iter_merged_removals().filter(|_| is_recovered && node.control.get_status().leader == Some(node.id))
        {
            if let Err(error) = advance_removal(&node, member).await {
                tracing::debug!(%error, node = member.name, "cannot remove a node that another history has removed yet");
            }
        }
    }
}

async fn advance_removal(
    node: &Node,
    member: &cbb_control_state::Node,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let create_command = |status| Command::SetNodeStatus {
        node: member.id,
        status,
        time: node.get_wall_time(),
        actor: MERGE_ACTOR.to_owned(),
    };
    // An operator can cancel the removal during any wait.
    let get_pending_state = || {
        let state = node.control.get_state();
        let is_pending = state.iter_merged_removals().any(|other| other.id == member.id);
        is_pending.then(|| ControlState::clone(&state)).ok_or("the removal was cancelled")
    };
    let preconditions = [Precondition::RemovalIsMerged(member.id)];
    let mut state = get_pending_state()?;
    if member.status == NodeStatus::Active {
        // Each refused proposal would be an entry of the Raft log.
        state.apply(create_command(NodeStatus::Draining))?;
        node.control.propose_conditional(create_command(NodeStatus::Draining).require(preconditions)).await?;
        return Ok(());
    }
    if node.control.get_status().voters.contains(&member.id) || check_removable(node, &state, member).await.is_err() {
        return Ok(());
    }
    node.audit.prepare_removal(member.id).await;
    let (user, role) = (MERGE_ACTOR.to_owned(), Role::Administrator.as_str().to_owned());
    let details = json!({"node": member.name, "action": "remove"});
    node.audit
        .record_action(AuditedAction { user, role, action: "node.remove".to_owned(), site: None, details })
        .await?;
    let (mut state, removal) = (get_pending_state()?, create_command(NodeStatus::Removed));
    state.apply(removal.clone())?;
    let command = Command::Atomic(vec![removal, create_authority_command(node, &state)?]);
    node.control.propose_conditional(command.require(preconditions)).await?;
    Ok(())
}
