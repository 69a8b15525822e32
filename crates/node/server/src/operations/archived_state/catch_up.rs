//! What a starting node takes over from before a restore or a rollback.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_control_state::Command;
use cbb_protocol::{Rpc, TrafficClass};
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Node;
use crate::import::{import_superseded_states, report_own_disk, watch_lost_replicas};
use crate::operations::lineage::check_lineage;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an enrolment waits for the import of this node's disk, and for the other nodes to start after a restore.
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks whether a node has committed what only its disk had at a restore.
#[derive(Serialize, Deserialize)]
struct HasRecoveredSupersededStates;

impl Rpc for HasRecoveredSupersededStates {
    const METHOD: &'static str = "operations.has_recovered_superseded_states";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Result<bool, String>;
}

/// Returns the names of the members that may yet add to the restored state.
async fn list_awaited_nodes(node: &Node) -> Vec<String> {
    let state = node.control.get_state();
    let members = state.nodes.iter_members().filter(|member| !node.control.is_declared_lost(member.id));
    let calls = members.map(async |member| {
        let response = node.mesh.call(member.id, &HasRecoveredSupersededStates, CALL_TIMEOUT).await;
        (response != Ok(Ok(true))).then(|| member.name.clone())
    });
    join_all(Vec::from_iter(calls)).await.into_iter().flatten().collect()
}

/// Ends a restoration once every member has taken part, and dates it by the confirmed time of this node's start.
async fn complete_restoration(node: Weak<Node>) {
    let Some(mut states) = node.upgrade().map(|node| node.control.subscribe()) else { return };
    while states.wait_for(|state| state.is_being_restored()).await.is_ok() {
        let Some(node) = node.upgrade() else { return };
        if list_awaited_nodes(&node).await.is_empty()
            && let Some(now) = node.get_confirmed_time()
        {
            let time = now - node.started_at.elapsed().as_nanos() as i64;
            if let Err(error) = node.control.propose(Command::CompleteRestoration { time }).await {
                tracing::info!(%error, "cannot complete the restoration yet");
            }
        }
        drop(node);
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

fn start_completion(node: &Arc<Node>) {
    crate::operations::register(node, |node, HasRecoveredSupersededStates| async move {
        Ok(node.history.state_archiver.has_recovered_superseded_states.load(Ordering::Relaxed))
    });
    node.tasks.spawn(complete_restoration(Arc::downgrade(node)));
}

/// Commits the changes that only this disk had at a restore, and imports what was archived since the disk was current.
pub(super) async fn catch_up(node: Weak<Node>) {
    let Some(current) = node.upgrade() else { return };
    start_completion(&current);
    current.tasks.spawn(report_own_disk(node.clone()).map(drop));
    let (archive, (merged_sender, mut is_merged)) = (current.history.archive.clone(), watch::channel(false));
    let import = import_superseded_states(node.clone(), move |node| {
        node.history.state_archiver.has_recovered_superseded_states.store(true, Ordering::Relaxed);
        merged_sender.send_replace(true);
    });
    // An earlier import would report the records of the robots that only a superseded state has as lost.
    current.tasks.spawn(import.then(|_| watch_lost_replicas(node)).map(drop));
    drop(current);
    drop(is_merged.wait_for(|is_merged| *is_merged).await);
    if archive.is_shared()
        && let Err(error) = archive.release_copies().await
    {
        tracing::info!(%error, "cannot import the catalogue at the start");
    }
}

impl Node {
    /// Fails if `command` assigns an id while a disk or the archive may still show a later control state.
    pub async fn check_id_assignment(&self, command: &Command) -> Result<(), String> {
        if !command.assigns_id() {
            return Ok(());
        }
        // A repeated enrolment must find the robot that any node's disk had.
        let deadline = tokio::time::Instant::now() + RESTORATION_TIMEOUT;
        while !self.history.state_archiver.has_recovered_superseded_states.load(Ordering::Relaxed) {
            self.control.confirm_version_across_election().await.map_err(|error| error.to_string())?;
            if tokio::time::Instant::now() >= deadline {
                return Err(format!("node {} is still importing the earlier control state of its own disk", self.id));
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        let mut states = self.control.subscribe();
        let completion = async { drop(states.wait_for(|state| !state.is_being_restored()).await) };
        if !command.adds_node() && tokio::time::timeout(RESTORATION_TIMEOUT, completion).await.is_err() {
            let names = list_awaited_nodes(self).await.join(", ");
            return Err(format!(
                "the restore is not complete, and a disk may still return this site or robot; \
                 start each node, or run `cbb node declare-lost` for it; awaited_nodes=[{names}]"
            ));
        }
        check_lineage(self).await
    }
}
