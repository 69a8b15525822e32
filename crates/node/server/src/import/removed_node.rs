//! A removed node hands off its records. It can have acknowledged events while it was cut off.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_control_state::{DiskOwner, NodeStatus, Role};
use cbb_format::NodeId;
use cbb_protocol::{Mesh, Rpc, TrafficClass};
use cbb_replica::Trust;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::Mutex;

use super::disk_owner::read_disk_owner;
use super::protocol::{ImportChannel, ImportError, ImportRequest, ImportResponse};
use super::receiver::handle_transfer;
use super::sender::{ImportReport, Sender, list_robot_streams};
use crate::Node;
use crate::audit::AuditedAction;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct HandOff(ImportRequest);

impl Rpc for HandOff {
    const METHOD: &'static str = "removed.hand_off";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Repair;
    type Response = Result<ImportResponse, String>;
}

/// The callers and actions that this process has written to the audit log. A caller is not trusted, so it cannot repeat one.
#[derive(Default)]
struct AuditedSteps(Mutex<BTreeSet<(NodeId, &'static str)>>);

impl AuditedSteps {
    async fn record_step(&self, node: &Node, caller: NodeId, action: &'static str) -> Result<(), String> {
        let mut steps = self.0.lock().await;
        if !steps.contains(&(caller, action)) {
            let name = node.control.get_state().nodes.get(caller).map(|caller| caller.name.clone());
            let (user, role) = ("cbb.recorder".to_owned(), Role::Administrator.as_str().to_owned());
            let act =
                AuditedAction { user, role, action: action.to_owned(), site: None, details: json!({"node": name}) };
            node.audit.record_action(act).await.map_err(|error| error.to_string())?;
            steps.insert((caller, action));
        }
        Ok(())
    }
}

struct MeshChannel<'a> {
    mesh: &'a Mesh,
    member: NodeId,
}

impl ImportChannel for MeshChannel<'_> {
    async fn send_request(&self, request: ImportRequest) -> Result<ImportResponse, ImportError> {
        let reply = self.mesh.call(self.member, &HandOff(request), CALL_TIMEOUT).await;
        reply.map_err(|error| error.to_string()).flatten().map_err(ImportError::Unavailable)
    }
}

/// Serves the hand-offs of removed nodes, and starts that of `node` once it learns of its removal.
pub(crate) fn start_hand_off(node: &Arc<Node>) {
    let (weak_node, audited_steps) = (Arc::downgrade(node), Arc::<AuditedSteps>::default());
    node.mesh.register(move |caller, HandOff(request)| {
        let (node, audited_steps) = (weak_node.upgrade(), audited_steps.clone());
        async move { receive_hand_off(&*node.ok_or("the node is stopping")?, &audited_steps, caller, request).await }
    });
    node.tasks.spawn(hand_off_after_removal(Arc::downgrade(node)));
}

async fn receive_hand_off(
    node: &Node,
    audited_steps: &AuditedSteps,
    caller: NodeId,
    mut request: ImportRequest,
) -> Result<ImportResponse, String> {
    if node.control.get_state().nodes.get(caller).is_none_or(|caller| caller.status != NodeStatus::Removed) {
        return Err(format!("node {} does not know of the removal of node {caller}", node.id));
    }
    node.control.confirm_version().await.map_err(|error| error.to_string())?;
    audited_steps.record_step(node, caller, "node.hand_off").await?;
    if let ImportRequest::Finish { complete_disk, .. } = &mut request {
        *complete_disk = complete_disk.map(|disk| DiskOwner { node: caller, ..disk });
        audited_steps.record_step(node, caller, "node.finish_hand_off").await?;
    }
    let result = handle_transfer(node, &format!("removed-{caller}"), request, Trust::RemovedNode).await;
    result.map_err(|error| error.to_string())
}

async fn hand_off_after_removal(node: Weak<Node>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(node) = node.upgrade() else { return };
        if !node.mesh.is_removed() {
            continue;
        }
        let state = node.control.get_state();
        for member in Vec::from_iter(state.nodes.iter_members().map(|member| member.id).filter(|id| *id != node.id)) {
            match hand_off_records(&node, member).await {
                Ok(ImportReport { saved_entries, omissions, .. }) if omissions.is_empty() => {
                    return tracing::warn!(
                        saved_entries,
                        "this removed node has handed off its records; stop it once its robots have left"
                    );
                }
                Ok(ImportReport { omissions, .. }) => {
                    return tracing::error!(
                        ?omissions,
                        "this removed node has records that the members lack; stop it, and run `cbb node import` on its data_directory"
                    );
                }
                Err(error) => tracing::debug!(%error, %member, "cannot hand off the records to a member"),
            }
        }
    }
}

async fn hand_off_records(node: &Node, member: NodeId) -> Result<ImportReport, ImportError> {
    // The node accepts no write since it has learned of its removal.
    node.store.barrier().await.map_err(|error| ImportError::Disk(error.to_string()))?;
    let (channel, state) = (MeshChannel { mesh: &node.mesh, member }, node.control.get_state());
    let mut sender = Sender::new(&channel, &node.store);
    sender.send_streams(&list_robot_streams(&node.store, &[&state]), |_| ()).await?;
    sender.finish(read_disk_owner(&node.platform, &node.config.data_directory).await).await
}
