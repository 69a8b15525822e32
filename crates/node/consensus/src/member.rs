//! This node as a member of the Raft group: its log, its state, and what Raft knows about the leader and the voters.

use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::placement::DiskUsage;
use cbb_control_state::{Command, ControlState, GapCause, LineageCommand, Position};
use cbb_format::NodeId;
use cbb_platform::Platform;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, ServerState};

use crate::Stats;
use crate::journal::Journal;
use crate::raft::log_store::Log;
use crate::raft::state_machine::StateStore;
use crate::raft::{Raft, StoredMembership};
use crate::voting_gate::VotingGate;

/// A watched node that has been silent for this long is not live.
pub(crate) const LIVENESS_TIMEOUT: Duration = Duration::from_secs(2);

/// What every component of the control plane reads. It refers to none of those components.
pub(crate) struct Member {
    pub id: NodeId,
    /// The nodes to ask while the disk is empty.
    pub seeds: Vec<NodeId>,
    pub platform: Platform,
    pub raft: Raft,
    pub log: Arc<Journal<Log>>,
    pub store: Arc<StateStore>,
    pub gate: Arc<VotingGate>,
    pub serving_check: std::sync::OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    pub store_check: std::sync::OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    pub disk_usage: parking_lot::Mutex<Option<Arc<DiskUsage>>>,
    pub measurement_request: tokio::sync::Notify,
    pub stats: Stats,
}

impl Member {
    pub fn get_state(&self) -> Arc<ControlState> {
        self.store.get_state()
    }

    /// Whether this node would answer for a shard from the moment that it receives it.
    pub fn is_serving(&self) -> bool {
        self.serving_check.get().is_some_and(|check| check())
    }

    /// Whether this node's disk is full, has failed or hangs.
    pub fn is_unwritable(&self) -> bool {
        self.log.is_failing() || self.store_check.get().is_some_and(|check| check())
    }

    /// Returns the last known leader, which may be down.
    pub fn get_leader(&self) -> Option<NodeId> {
        let leader = self.raft.metrics().borrow_watched().current_leader;
        leader.filter(|leader| *leader != crate::bootstrap::NO_LEADER)
    }

    /// Whether this node is the leader and a majority has acknowledged that recently.
    pub fn is_leader(&self) -> bool {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let is_sole_voter = metrics.membership_config.voter_ids().eq([self.id]);
        let is_acknowledged = metrics.last_quorum_acked.is_some_and(|time| time.elapsed() < LIVENESS_TIMEOUT);
        metrics.state == ServerState::Leader && (is_sole_voter || is_acknowledged)
    }

    /// Returns the latest membership in the log, committed or not.
    pub fn get_membership(&self) -> Arc<StoredMembership> {
        self.raft.metrics().borrow_watched().membership_config.clone()
    }

    /// Returns the other voters, or the seeds while the disk is empty.
    pub fn list_other_voters(&self) -> Vec<NodeId> {
        let mut voters: Vec<NodeId> = self.get_membership().voter_ids().collect();
        if voters.is_empty() {
            voters.clone_from(&self.seeds);
        }
        voters.retain(|node| *node != self.id);
        voters
    }

    pub fn create_position_report(&self, position: Position, cause: GapCause) -> Command {
        let (position, time) = (Box::new(position), self.platform.clock.get_wall_time());
        Command::Lineage(LineageCommand::ReportPosition { position, cause, node: self.id, time })
    }

    pub fn is_voter(&self) -> bool {
        self.get_membership().voter_ids().any(|voter| voter == self.id)
    }
}
