//! Lets the leader follow the log's skip lists for another node's proof.
//!
//! The leader saved the recent rounds and cosignatures, so it has them in its cache. Another node needs a round trip
//! for each of about 50 records. A request holds the caller's view of the log, so its result does not depend on
//! the node that computes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{ControlState, Transparency};
use cbb_format::SiteId;
use cbb_merkle::{LogProofs, RosterProof, ShardProof};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use super::{ProofRequest, find_roster};
use crate::LogError;
use crate::log_reader::LogReader;
use crate::log_service::LogService;
use crate::records::HEDGE_DELAY;

const LEADER_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks for the result of [`find_roster`].
#[derive(Serialize, Deserialize)]
struct FindRoster {
    log: Transparency,
    site: SiteId,
    window_end_ns: i64,
}

impl Rpc for FindRoster {
    const METHOD: &'static str = "log.find_roster";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Option<RosterProof>, String>;
}

/// Asks for the result of [`LogService::assemble_proofs`]. The leaves and the roster's bytes stay with the caller.
#[derive(Serialize, Deserialize)]
struct AssembleProofs {
    log: Transparency,
    shards: Vec<ShardProof>,
    roster: Option<RosterProof>,
}

impl Rpc for AssembleProofs {
    const METHOD: &'static str = "log.assemble_proofs";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<LogProofs, String>;
}

pub(super) fn register_handlers(log_service: &Arc<LogService>) {
    log_service.register(|log_service, FindRoster { log, site, window_end_ns }| async move {
        let reader = LogReader::new(&log_service, log_service.create_state_with_log(log));
        find_roster(reader, site, window_end_ns).await.map_err(|error| error.to_string())
    });
    log_service.register(|log_service, AssembleProofs { log, shards, roster }| async move {
        let state = log_service.create_state_with_log(log);
        log_service.assemble_proofs(state, shards, roster).await.map_err(|error| error.to_string())
    });
}

/// Returns the log of `state` without the parts that grow with the cluster, which no request needs.
fn copy_log_head(state: &ControlState) -> Transparency {
    let mut log = state.transparency.clone();
    log.trees.clear();
    log.pending_changes.clear();
    log
}

impl LogService {
    /// Returns the roster of the request's site in the log of `state`, still without its path.
    pub(super) async fn request_roster(
        &self,
        state: &Arc<ControlState>,
        &ProofRequest { site, window_end_ns, .. }: &ProofRequest,
    ) -> Result<Option<RosterProof>, LogError> {
        let Some(site) = site else { return Ok(None) };
        let request = FindRoster { log: copy_log_head(state), site, window_end_ns };
        self.call_leader(&request, || find_roster(LogReader::new(self, state.clone()), site, window_end_ns)).await
    }

    /// Returns `shards` and `roster` with their paths in the log of `state`.
    pub(super) async fn request_paths(
        &self,
        state: &Arc<ControlState>,
        mut shards: Vec<ShardProof>,
        mut roster: Option<RosterProof>,
    ) -> Result<LogProofs, LogError> {
        // Two shards share the trees from before their split, so one log index can have two lists of leaves.
        let mut leaves = BTreeMap::<_, Vec<_>>::new();
        for proof in &mut shards {
            leaves.entry(proof.log_index).or_default().push(std::mem::take(&mut proof.leaves));
        }
        let mut unseen_indexes = leaves.keys().copied().collect::<BTreeSet<_>>();
        shards.retain(|proof| unseen_indexes.remove(&proof.log_index));
        let roster_bytes = roster.as_mut().map(|proof| std::mem::take(&mut proof.roster)).unwrap_or_default();

        let request = AssembleProofs { log: copy_log_head(state), shards, roster };
        let assemble = || self.assemble_proofs(state.clone(), request.shards.clone(), request.roster.clone());
        let mut proofs = self.call_leader(&request, assemble).await?;
        for checkpoint in &mut proofs.checkpoints {
            for proof in std::mem::take(&mut checkpoint.shards) {
                let lists = leaves.get(&proof.log_index).into_iter().flatten();
                checkpoint.shards.extend(lists.map(|leaves| ShardProof { leaves: leaves.clone(), ..proof.clone() }));
            }
            checkpoint.rosters.iter_mut().for_each(|proof| proof.roster.clone_from(&roster_bytes));
        }
        Ok(proofs)
    }

    fn create_state_with_log(&self, log: Transparency) -> Arc<ControlState> {
        let mut state = Arc::unwrap_or_clone(self.control.get_state());
        state.transparency = log;
        Arc::new(state)
    }

    /// Returns the leader's answer to `request`. If the leader fails or is late, `compute_locally` runs too.
    async fn call_leader<R, T, F>(&self, request: &R, compute_locally: impl Fn() -> F) -> Result<T, LogError>
    where
        R: Rpc<Response = Result<T, String>> + Sync,
        F: Future<Output = Result<T, LogError>>,
    {
        let (local_node, late_nodes) = (self.mesh.get_node_id(), self.mesh.get_late_nodes());
        let leader = self.control.get_status().leader.filter(|&node| node != local_node && !late_nodes.contains(node));
        let compute_locally = &compute_locally;
        let call = |node| async move {
            match node == local_node {
                true => Some(compute_locally().await),
                false => self.mesh.call(node, request, LEADER_TIMEOUT).await.ok()?.ok().map(Ok),
            }
        };
        let nodes = Vec::from_iter(leader.into_iter().chain([local_node]));
        let mut replies = late_nodes.collect_replies(&nodes, 1, HEDGE_DELAY, call, |_| true).await;
        replies.pop().expect("the local computation always has a result").1
    }
}
