//! What operators do to nodes: health checks, key rotation, backup and restore.

mod archived_revocations;
pub(crate) mod archived_state;
pub mod backup;
pub mod health;
pub mod key_rotation;
pub mod lineage;
mod load_measurement;
mod merged_removals;
pub mod removal;
mod state_copies;
pub mod stop_check;

use std::sync::Arc;

use cbb_protocol::Rpc;

use crate::Node;

/// Answers the peers' requests, and starts the background work.
pub(crate) fn start(node: &Arc<Node>) {
    health::register_handler(node);
    stop_check::register_handlers(node);
    backup::register_handler(node);
    key_rotation::start(node);
    removal::start(node);
    node.tasks.spawn(merged_removals::complete_removals(Arc::downgrade(node)));
    archived_state::start(node);
    lineage::start(node);
    node.tasks.spawn(archived_revocations::load_revocations(Arc::downgrade(node)));
    if node.history.archive.is_shared() {
        node.tasks.spawn(archived_state::archive_changes(Arc::downgrade(node)));
    }
    let (clock, control, store) = (node.platform.clock.clone(), node.control.clone(), node.store.clone());
    node.tasks.spawn(load_measurement::report_loads(clock, control, store, node.replica.clone()));
}

/// Serves `R` for as long as `node` exists. The mesh must not keep the node alive.
pub(crate) fn register<R, T, F>(node: &Arc<Node>, handler: impl Fn(Arc<Node>, R) -> F + Send + Sync + 'static)
where
    R: Rpc<Response = Result<T, String>>,
    F: Future<Output = R::Response> + Send + 'static,
{
    let weak_node = Arc::downgrade(node);
    node.mesh.register(move |_, request: R| {
        let response = weak_node.upgrade().map(|node| handler(node, request));
        async move { response.ok_or("the node is stopping")?.await }
    });
}
