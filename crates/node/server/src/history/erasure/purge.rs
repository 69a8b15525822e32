//! Removes the erased payloads from the files of all nodes, the archive and the tables.

use std::time::Duration;

use tokio::time::Instant;

use crate::Node;
use crate::history::erasure_step::ErasureStep;
use crate::history::jobs::{Task, poll_task};
use crate::operations::archived_state::archive_state;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node that has not answered for this long fails a step.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A change of a primary or of a hold can leave a payload behind. This many rounds are tried.
const MAX_ROUNDS: usize = 3;

/// Runs `step` on all nodes. Returns the errors of the nodes that have answered, and those of the others.
async fn run_on_all_nodes(node: &Node, step: ErasureStep) -> [Vec<String>; 2] {
    let (id, mut answered_at) = (u64::from_le_bytes(node.platform.generate_random()), Instant::now());
    loop {
        let nodes = poll_task(node, id, Some(Task::Erasure(step.clone()))).await.nodes;
        if nodes.iter().all(|status| status.finished || status.error.is_none()) {
            answered_at = Instant::now();
        }
        if nodes.iter().all(|node| node.finished || (node.error.is_some() && answered_at.elapsed() > SILENCE_TIMEOUT)) {
            return [true, false].map(|is_finished| {
                let nodes = nodes.iter().filter(|status| status.finished == is_finished);
                nodes.filter_map(|status| Some(format!("node {}: {}", status.node, status.error.as_ref()?))).collect()
            });
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns why [`purge_payloads`] would fail at once.
pub(super) async fn check_nodes(node: &Node) -> Vec<String> {
    run_on_all_nodes(node, ErasureStep::Check).await.concat()
}

/// Removes the committed payloads of the erasures `ids` from all files. Returns why a copy can remain.
pub(super) async fn purge_payloads(node: &Node, ids: Vec<u64>) -> Vec<String> {
    // After a rollback, only the archive's copy of the state says which payloads are erased.
    let archiving = archive_state(node, node.control.get_state().state_archive.changed_version).await;
    let purge_records = async {
        let mut errors = Vec::new();
        for _ in 0..MAX_ROUNDS {
            let [mut rewrite_errors, _] = run_on_all_nodes(node, ErasureStep::Flush).await;
            // The halves of a split shard share objects. One half copies its extents only once the other has replaced some.
            let state = node.control.get_state();
            let has_split = state.shards.iter().any(|shard| !state.list_shard_ancestors(shard.id).is_empty());
            for _ in 0..1 + usize::from(has_split) {
                let [errors, _] = run_on_all_nodes(node, ErasureStep::Rewrite(ids.clone())).await;
                rewrite_errors.extend(errors);
            }
            let [release_errors, silent_nodes] = run_on_all_nodes(node, ErasureStep::Release(ids.clone())).await;
            let has_failed = !rewrite_errors.is_empty() || !release_errors.is_empty();
            errors = [rewrite_errors, release_errors, silent_nodes].concat();
            if !has_failed {
                break;
            }
        }
        errors
    };
    let (mut errors, table_result) = futures::join!(purge_records, node.tables.enforce_expiry());
    errors.extend(archiving.err().map(|error| error.to_string()));
    errors.extend(table_result.err().map(|error| error.to_string()));
    errors
}
