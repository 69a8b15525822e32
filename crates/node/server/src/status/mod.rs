//! The status of this node and of the cluster.

mod cluster;
mod disk_usage;
mod node;
mod robots;
mod samples;

use std::sync::Arc;

pub use cluster::collect_cluster_status;
pub use node::{collect_node_status, count_missing_copies};
pub use robots::collect_robot_statuses;

use crate::Node;

/// Starts sampling rates, and answering peers' requests for status.
pub(crate) fn start_reporting(node: &Arc<Node>) {
    node.tasks.spawn(samples::record_samples(Arc::downgrade(node)));
    node.tasks.spawn(disk_usage::report_measurements(node.control.clone(), node.store.clone(), node.replica.clone()));
    cluster::register_handler(node);
    robots::register_handler(node);
}
