//! Decides whether this node may vote and acknowledge entries. `recovery` opens the gate.

use std::sync::Arc;

use cbb_format::NodeId;
use openraft::raft::{VoteRequest, VoteResponse};
use parking_lot::Mutex;

use crate::journal::Journal;
use crate::messages::{Floor, RpcError};
use crate::raft::log_store::Log;
use crate::raft::{Types, Vote};

/// Decides whether this node may take part in a Raft quorum.
pub(crate) struct VotingGate {
    log: Arc<Journal<Log>>,
    floor: Mutex<Option<Floor>>,
    awaited_peers: Mutex<Vec<NodeId>>,
}

impl VotingGate {
    pub fn new(log: Arc<Journal<Log>>) -> Self {
        Self { log, floor: Mutex::default(), awaited_peers: Mutex::default() }
    }

    /// Returns the voters that have not answered while recovery is waiting.
    pub fn list_awaited_peers(&self) -> Vec<NodeId> {
        match *self.floor.lock() {
            Some(_) => Vec::new(),
            None => self.awaited_peers.lock().clone(),
        }
    }

    /// Records which voters recovery is waiting for.
    pub fn set_awaited_peers(&self, peers: Vec<NodeId>) {
        *self.awaited_peers.lock() = peers;
    }

    /// Opens the gate. The node then acts as if it had cast the vote and stored the log of `floor`.
    pub fn open(&self, floor: Floor) {
        *self.floor.lock() = Some(floor);
    }

    /// Returns the floor, which is empty while the gate is closed.
    pub fn get_floor_or_default(&self) -> Floor {
        self.floor.lock().unwrap_or_default()
    }

    pub fn check_open(&self) -> Result<(), RpcError> {
        self.get_floor().map(|_| ())
    }

    /// Returns the highest log index that this node can have acknowledged, also before its start.
    pub fn get_last_index(&self) -> Result<u64, RpcError> {
        let log_ids = [self.get_floor()?.last_log_id, self.log.lock().get_last_id()];
        Ok(log_ids.into_iter().flatten().map(|log_id| log_id.index).max().unwrap_or(0))
    }

    fn get_floor(&self) -> Result<Floor, RpcError> {
        if self.log.is_failing() {
            return Err(RpcError::new("the node cannot write its Raft log"));
        }
        self.floor.lock().ok_or_else(|| RpcError::new("the node is recovering after its start"))
    }

    /// Returns the refusal of `request`, or `None` if Raft may decide it.
    pub fn check_vote(
        &self,
        request: &VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<Option<VoteResponse<Types>>, RpcError> {
        let floor = self.get_floor()?;
        if request.last_log_id < floor.last_log_id {
            return Err(RpcError::new("the candidate's log is behind the log that the node may have lost"));
        }
        // A pre-vote promises nothing, and must pass so that its sender raises its term.
        let higher_vote = floor.vote.filter(|vote| !is_pre_vote && vote.leader_id >= request.vote.leader_id);
        Ok(higher_vote.map(|vote| VoteResponse::new(Vote { committed: false, ..vote }, None, false)))
    }

    /// Returns the vote that supersedes the leader's `vote`, or `None` if Raft may decide.
    pub fn check_leader(&self, vote: &Vote) -> Result<Option<Vote>, RpcError> {
        let higher_vote = self.get_floor()?.vote.filter(|floor| floor.leader_id > vote.leader_id);
        Ok(higher_vote.map(|vote| Vote { committed: false, ..vote }))
    }
}
