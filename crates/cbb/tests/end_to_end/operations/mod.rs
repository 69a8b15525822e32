//! Changes of membership, restarts, key rotation and restores, while robots record and users query.

pub mod backup;
mod deployment;
mod faulty_nodes;
mod membership;
mod removal;
mod restarts;
mod warehouse;
pub mod workload;

use serde_json::Value;

use crate::harness::Workspace;

/// Returns the rows of `cbb node list`.
pub async fn list_nodes(workspace: &Workspace) -> Vec<Value> {
    let mut list = workspace.run("node list --format json").await.parse_json();
    serde_json::from_value(list["nodes"].take()).unwrap()
}

/// Returns the rows of `cbb placement`.
async fn list_shards(workspace: &Workspace) -> Vec<Value> {
    let mut placement = workspace.run("placement --format json").await.parse_json();
    serde_json::from_value(placement["shards"].take()).unwrap()
}
