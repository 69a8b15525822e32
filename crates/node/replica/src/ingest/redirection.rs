//! Lets a removed node tell its robots their present replicas. A robot can know no other node.

use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::NodeStatus;
use cbb_format::{PublicKey, RobotId};
use cbb_protocol::robot::{NodeMessage, Reader, Writer};
use cbb_protocol::{Rpc, TrafficClass, collect_replies};
use serde::{Deserialize, Serialize};

use super::session_table::create_placement;
use crate::local_node::LocalNode;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// How long the robot has to read its placement and to close the connection.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks a member for the [`NodeMessage::Placement`] of the robot with this key.
#[derive(Serialize, Deserialize)]
struct GetPlacement(PublicKey);

impl Rpc for GetPlacement {
    const METHOD: &'static str = "removed.get_placement";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Option<NodeMessage>;
}

pub(super) fn start(local_node: &Arc<LocalNode>) {
    local_node.register(local_node, |local_node, caller, GetPlacement(public_key)| async move {
        let state = local_node.control.get_state();
        // The state of another removed node is as old as the caller's.
        state.nodes.get(caller).filter(|node| node.status == NodeStatus::Removed && !local_node.mesh.is_removed())?;
        create_placement(&state, state.robots.get_by_public_key(&public_key)?.id)
    });
}

/// Whether this node is removed, and its outdated placement would keep `robot` connected to it.
pub(super) fn is_removed_replica(local_node: &LocalNode, robot: RobotId) -> bool {
    local_node.mesh.is_removed()
        && local_node
            .control
            .get_state()
            .get_robot_shard(robot)
            .is_some_and(|shard| shard.replicas.contains(&local_node.id))
}

/// Sends the robot with `public_key` the placement that a member knows, if one answers.
pub(super) async fn redirect_robot(
    local_node: &LocalNode,
    public_key: PublicKey,
    mut reader: Reader,
    mut writer: Writer,
) {
    let mut nodes = Vec::from_iter(local_node.control.get_state().nodes.iter_members().map(|node| node.id));
    nodes.sort_by_key(|node| !local_node.control.is_node_live(*node));
    let call = async |node| local_node.mesh.call(node, &GetPlacement(public_key), CALL_TIMEOUT).await.ok()?;
    let Some((_, placement)) = collect_replies(&nodes, 1, HEDGE_DELAY, call, |_| true).await.pop() else { return };
    writer.queue_frame(&placement, None);
    let send = async {
        writer.flush().await?;
        // Closing with unread segments would reset the connection, which can discard the placement.
        while reader.read_frame().await.is_ok() {}
        std::io::Result::Ok(())
    };
    let _ = tokio::time::timeout(CLOSE_TIMEOUT, send).await;
}
