//! Moves the records of a robot that was enrolled again after a restore from its old id to its new one.

use std::error::Error;
use std::sync::Weak;
use std::time::Duration;

use cbb_consensus::PendingRecovery;
use cbb_format::{RobotId, SequenceRange};

use crate::Node;

const PAGE_BYTES: usize = 1 << 20;
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn finish_recoveries(node: Weak<Node>, recoveries: Vec<PendingRecovery>) {
    for mut recovery in recoveries {
        loop {
            let Some(node) = node.upgrade() else { return };
            for (old_id, new_id) in std::mem::take(&mut recovery.successors) {
                if let Err(error) = move_records(&node, old_id, new_id).await {
                    tracing::warn!(%error, %old_id, %new_id, "cannot move a robot's records to its new id yet");
                    recovery.successors.push((old_id, new_id));
                }
            }
            if recovery.successors.is_empty() {
                if let Err(error) = recovery.delete_file(&node.platform).await {
                    tracing::warn!(%error, "cannot delete a superseded control state");
                }
                break;
            }
            drop(node);
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Saves the records of `old_id` whose chains belong to `new_id`. Retention would never reach the originals, so they are
/// removed unless `old_id` has other records.
async fn move_records(node: &Node, old_id: RobotId, new_id: RobotId) -> Result<(), Box<dyn Error + Send + Sync>> {
    let (state, mut has_other_chain) = (node.control.get_state(), false);
    for stream in node.store.list_streams(old_id) {
        if !state.robots.get(new_id).is_some_and(|robot| robot.has_chain(stream.key.chain)) {
            has_other_chain = true;
            continue;
        }
        let mut next_sequence = Some(0);
        while let Some(first) = next_sequence {
            let page = node.store.read_records(&stream.key, SequenceRange::new(first, u64::MAX), PAGE_BYTES).await?;
            next_sequence = page.next_sequence;
            let records = page.records.into_iter().map(|record| record.replace_robot(new_id));
            node.replica.save_records(records.collect()).await?;
            node.replica.yield_to_live_segments().await;
        }
    }
    if !has_other_chain && node.control.get_state().robots.get(old_id).is_none() {
        node.store.remove_robot(old_id).await?;
    }
    Ok(())
}
