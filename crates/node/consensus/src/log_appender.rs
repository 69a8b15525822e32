//! Appends the proposals of all nodes to the leader's log, and checks their preconditions.

use std::sync::Arc;

use futures::StreamExt;
use openraft::raft::WriteOption;

use crate::member::Member;
use crate::messages::{Propose, ProposeResponse, RpcError};
use crate::raft::Proposal;

/// Returns what a user is told of a request that Raft has refused. Raft's own text lists its internal state.
pub(crate) fn describe_raft_error(error: impl std::fmt::Display) -> RpcError {
    tracing::debug!(%error, "Raft has refused a request");
    RpcError::new("no majority of the voters follows it")
}

/// The leader's handler of [`Propose`].
pub(crate) struct LogAppender {
    member: Arc<Member>,
    /// Delays other proposals between the check of preconditions and their append, which would otherwise keep failing.
    check_lock: tokio::sync::Mutex<()>,
}

impl LogAppender {
    pub fn new(member: &Arc<Member>) -> Self {
        Self { member: member.clone(), check_lock: Default::default() }
    }

    /// Commits the proposal if its preconditions hold after all earlier entries.
    ///
    /// A refused proposal is committed without its commands. The state machine applies each id once, so a retry gets the
    /// results of the first attempt, and a delayed attempt cannot follow a refusal.
    pub async fn append(&self, Propose { mut proposal, preconditions }: Propose) -> Result<ProposeResponse, RpcError> {
        let (Member { raft, store, platform, .. }, check_guard) = (&*self.member, self.check_lock.lock().await);
        if preconditions.is_empty() {
            drop(check_guard);
            let response = raft.client_write(proposal).await.map_err(describe_raft_error)?;
            return Ok(ProposeResponse { version: response.log_id.index, results: response.data, refusal: None });
        }
        let barrier = Proposal { id: platform.generate_random(), commands: Vec::new() };
        let checked_id = raft.client_write(barrier).await.map_err(describe_raft_error)?.log_id;
        store.wait_for_version(checked_id.index).await;
        let refusal = self.member.get_state().check_preconditions(&preconditions).err();
        if refusal.is_some() {
            proposal.commands.clear();
        }
        let responses = raft.client_write_many([proposal], WriteOption::expect_last_log_id(checked_id)).await;
        drop(check_guard);
        let response = responses.map_err(describe_raft_error)?.next().await;
        let response = response.ok_or_else(|| RpcError::new("Raft has stopped"))?.map_err(describe_raft_error)?;
        let response = response.map_err(describe_raft_error)?;
        Ok(ProposeResponse { version: response.log_id.index, results: response.response, refusal })
    }
}
