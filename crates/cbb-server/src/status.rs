//! What a node reports about itself.

use cbb_api::status::{NodeState, NodeStatus};

use crate::{Node, process};

pub(crate) fn collect_node_status(node: &Node) -> NodeStatus {
    NodeStatus {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        state: if node.is_ready() {
            NodeState::Up
        } else {
            NodeState::Recovering
        },
        is_leader: node.control.is_leader(),
        control_version: node.control.get_state().version,
        cpu_seconds: process::read_cpu_seconds(),
        peak_rss_bytes: process::read_memory_bytes("VmHWM"),
        stored_bytes: node.store.get_stats().stored_bytes,
        under_replicated_segments: 0,
    }
}
