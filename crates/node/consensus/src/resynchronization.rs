//! Takes a node out of a history that the voters have lost, because they were rolled back without it.
//!
//! Raft cannot undo an applied entry. The node therefore marks its directory and restarts. It then keeps its state as a
//! superseded one, whose changes the cluster takes over, and fetches the voters' state.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{EraMark, GapCause};
use cbb_format::NodeId;
use cbb_platform::{Platform, WorkClass};
use openraft::LogIdOptionExt;
use openraft::raft::AppendEntriesRequest;
use tokio::sync::SetOnce;

use crate::encoding::{encode, read_optional_file, replace_file};
use crate::journal::WRITE_RETRY_INTERVAL;
use crate::member::Member;
use crate::messages::{AppliedPosition, Propose, RpcError};
use crate::peer_client::PeerClient;
use crate::raft::{LogId, Proposal, Types, Vote};
use crate::{ControlError, save_superseded_state};

const MARKER_FILE_NAME: &str = "diverged";
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Compares this node's history with the histories of its peers.
pub(crate) struct Divergence {
    member: Arc<Member>,
    client: Arc<PeerClient>,
    /// The leader whose history lacks what this node has applied.
    leader: SetOnce<NodeId>,
    /// Set once the directory is marked.
    needs_restart: SetOnce<()>,
}

impl Divergence {
    pub fn new(member: &Arc<Member>, client: &Arc<PeerClient>) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            client: client.clone(),
            leader: SetOnce::new(),
            needs_restart: SetOnce::new(),
        })
    }

    /// Returns once the directory is marked, so that the node must restart.
    pub async fn wait_for_restart_request(&self) {
        self.needs_restart.wait().await;
    }

    pub fn get_applied_position(&self) -> AppliedPosition {
        let (log_id, state) = (self.member.store.get_log_id(), self.member.get_state());
        AppliedPosition { log_id, head: state.lineage.has_eras().then(|| state.get_head()) }
    }

    /// Whether this node has applied another entry at the index of `log_id`.
    fn contradicts_log_id(&self, log_id: LogId) -> bool {
        let (applied, log) = (self.member.store.get_log_id(), self.member.log.lock());
        // Just after the installation of a snapshot, the log can still have entries that were never committed.
        let own_id = log.get_entry_id(log_id.index).filter(|_| log.continues_from(applied));
        let own_id = applied.filter(|applied| applied.index == log_id.index).or(own_id);
        log_id.index < applied.next_index() && own_id.is_some_and(|own_id| own_id != log_id)
    }

    /// Whether `position` is not in this node's history. A leader that has confirmed its version has every committed
    /// entry, and any other node proves something only up to its own version.
    pub fn contradicts_position(&self, position: &AppliedPosition, is_leader: bool) -> bool {
        let (state, last_id) = (self.member.get_state(), self.member.log.lock().get_last_id());
        let is_foreign = |head: EraMark| head.version <= state.version && !state.descends_from(&head);
        position.head.is_some_and(is_foreign)
            || position.log_id.is_some_and(|log_id| self.contradicts_log_id(log_id))
            || (is_leader && last_id.next_index() < position.log_id.next_index())
    }

    /// Whether `vote` is at least this node's, so that its leader must have every entry that this node has applied.
    pub fn is_current_vote(&self, vote: &Vote) -> bool {
        self.member.log.lock().vote.is_none_or(|own_vote| own_vote.leader_id <= vote.leader_id)
    }

    /// Fails if `request` would replace an applied entry, or this node is diverged already.
    pub fn check_append(&self, request: &AppendEntriesRequest<Types>) -> Result<(), RpcError> {
        let mut log_ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
        let has_conflict = self.is_current_vote(&request.vote) && log_ids.any(|log_id| self.contradicts_log_id(log_id));
        match has_conflict || self.is_diverged() {
            true => Err(self.record_divergence(request.vote.leader_id.node_id)),
            false => Ok(()),
        }
    }

    pub fn is_diverged(&self) -> bool {
        self.leader.initialized()
    }

    /// Notes that the history of `leader` lacks this node's position, and returns the error that says so.
    pub fn record_divergence(&self, leader: NodeId) -> RpcError {
        // A leader with the old history may still run. The higher vote of a restored state supersedes that leader's
        // state.
        if !self.member.get_state().is_being_restored() {
            let _ = self.leader.set(leader);
        }
        RpcError::new("this node has applied changes that the voters lack; they were rolled back")
    }

    /// Once this node is diverged, reports its position to the leader, marks `directory`, and asks for a restart.
    pub async fn handle_divergence(self: Arc<Self>, directory: PathBuf) {
        let leader = *self.leader.wait().await;
        tracing::error!(%leader, "the leader lacks changes that this node has applied; resynchronizing");
        let state = self.member.get_state();
        // The gap lasts until the restarted node has handed over its changes. A restore has a gap of its own.
        let name = state.nodes.get(self.member.id).map_or_else(|| self.member.id.to_string(), |node| node.name.clone());
        let commands = vec![encode(&self.member.create_position_report(state.get_position(), GapCause::Node(name)))];
        let proposal = Propose {
            proposal: Proposal { id: self.member.platform.generate_random(), commands },
            preconditions: Vec::new(),
        };
        if let Err(error) = self.client.call(leader, proposal, REPORT_TIMEOUT).await {
            tracing::warn!(%error, "cannot report this node's position");
        }
        while let Err(error) =
            replace_file(&self.member.platform, &directory.join(MARKER_FILE_NAME), Default::default()).await
        {
            tracing::error!(%error, "cannot mark the control directory as diverged; retrying");
            tokio::time::sleep(10 * WRITE_RETRY_INTERVAL).await;
        }
        let _ = self.needs_restart.set(());
    }
}

/// If the node diverged before its stop, moves the state in `control_directory` to `superseded_directory`.
pub async fn supersede_diverged_state(
    platform: &Platform,
    control_directory: &Path,
    superseded_directory: &Path,
) -> Result<(), ControlError> {
    let path = control_directory.join(MARKER_FILE_NAME);
    if read_optional_file(platform, &path).await?.is_none() {
        return Ok(());
    }
    if let Some(error) = save_superseded_state(platform, control_directory, superseded_directory).await? {
        tracing::error!(%error, "cannot keep the diverged control state");
    }
    let (file_system, directory, owned_path) =
        (platform.file_system.clone(), control_directory.to_owned(), path.clone());
    let remove = move || file_system.remove_file(&owned_path).and_then(|()| file_system.sync_directory(&directory));
    platform.run_blocking(WorkClass::Disk, remove).await.map_err(|error| ControlError::storage(path, error))
}
