//! Commits a change of a node, also if the nodes have no majority because their addresses have changed.

use std::time::Duration;

use cbb_api::ErrorCode;
use cbb_api::operations::NodeChange;
use cbb_control_state::{Command, Node, NodeUpdate, Precondition};
use cbb_format::NodeId;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::{AppState, HttpError, Principal};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long a request waits for the majority that its address can complete.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a node that has moved is called at its new address, to tell it the other addresses.
const SHARING_TIMEOUT: Duration = Duration::from_secs(30);

/// Audits and commits `change` of `node`.
pub(super) async fn commit_update(
    state: &AppState,
    principal: &Principal,
    node: NodeId,
    change: &NodeChange,
) -> Result<(), HttpError> {
    let NodeChange { address, api_address, failure_domain, labels, .. } = change.clone();
    let update = NodeUpdate { node, address, api_address, failure_domain, labels };
    let command = Command::UpdateNode(update.clone()).require([Precondition::KeepsWriteQuorums(update)]);
    state.propose_audited(principal, "node.update", None, change, command).await?;
    if change.address.is_some() {
        // The other nodes can have moved too, and a node without a vote only asks for the state.
        let (control, deadline) = (state.node.control.clone(), Instant::now() + SHARING_TIMEOUT);
        state.node.tasks.spawn(async move {
            while !control.share_addresses([node]).await && Instant::now() < deadline {
                sleep(RETRY_INTERVAL).await;
            }
        });
    }
    Ok(())
}

/// Uses the address of `change` at once, and commits `change` as soon as the nodes have a majority.
///
/// Nodes authenticate each other by their keys, so a wrong address only prevents a connection, until a later request
/// corrects that address. The commit checks again that the credential of `principal` is not revoked, and a refusal
/// restores the registered address.
pub(super) async fn move_without_majority(
    state: AppState,
    principal: Principal,
    node: &Node,
    change: NodeChange,
) -> Result<(), HttpError> {
    state.record_audit(&principal, "node.update", None, &change).await?;
    change.address.iter().for_each(|address| state.node.control.set_pending_address(node, address.clone()));
    let ((sender, receiver), id, server) = (oneshot::channel(), node.id, state.node.clone());
    server.tasks.spawn(async move {
        let control = &state.node.control;
        let share_with_members =
            || control.share_addresses(Vec::from_iter(control.get_state().nodes.iter_members().map(|node| node.id)));
        while control.get_pending_address(id) == change.address {
            share_with_members().await;
            if state.get_confirmed_state().await.is_ok() && control.get_pending_address(id) == change.address {
                match commit_update(&state, &principal, id, &change).await {
                    Err(error) if error.0.code == ErrorCode::Unavailable => {}
                    result => {
                        if let Some(node) = control.get_state().nodes.get(id).filter(|_| result.is_err()) {
                            control.set_pending_address(node, node.address.clone());
                            share_with_members().await;
                        }
                        return drop(sender.send(result));
                    }
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
    });
    timeout(MAJORITY_TIMEOUT, receiver).await.ok().and_then(Result::ok).unwrap_or_else(|| {
        Err(HttpError::unavailable(format!(
            "the nodes have no majority, so the address of {} is not registered yet; it is in use, and is registered \
             once they have one; update the other nodes that have moved",
            node.name
        )))
    })
}
