//! Records the archive's id in the control state, once the nodes have shown that they see the same archive.

use std::sync::Arc;
use std::time::Duration;

use cbb_archive::ArchiveError;
use cbb_control_state::Command;
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks for a node's objection to the archive with this id.
#[derive(Serialize, Deserialize)]
struct ConfirmArchive(u64);

impl Rpc for ConfirmArchive {
    const METHOD: &'static str = "history.confirm_archive";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<Option<String>, String>;
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, ConfirmArchive(id)| async move {
        Ok(node.history.archive.confirm_candidate(id).await.err().map(|error| error.to_string()))
    });
}

/// Proposes `id` if a majority of the members confirms it and none objects.
pub(super) async fn adopt_archive(node: &Node, id: u64) -> Result<(), ArchiveError> {
    let (state, request) = (node.control.get_state(), ConfirmArchive(id));
    let calls: Vec<_> =
        state.nodes.iter_members().map(|member| node.mesh.call(member.id, &request, CALL_TIMEOUT)).collect();
    let (member_count, mut confirmation_count) = (calls.len(), 0);
    let replies = join_all(calls).await;
    for (member, reply) in state.nodes.iter_members().zip(replies) {
        match reply {
            Ok(Ok(None)) => confirmation_count += 1,
            Ok(Ok(Some(objection))) => {
                return Err(ArchiveError::Config(format!("{} does not see this archive: {objection}", member.name)));
            }
            _ => {}
        }
    }
    if 2 * confirmation_count <= member_count {
        return Err(ArchiveError::Unconfirmed(format!("{confirmation_count} of {member_count} nodes have answered")));
    }
    let result = node.control.propose(Command::AdoptArchive { id }).await;
    result.map(drop).map_err(|error| ArchiveError::Unconfirmed(error.to_string()))
}
