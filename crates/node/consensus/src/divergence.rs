//! Detects a node that has applied entries which the voters have lost, because they were rolled back without it.
//! Versions and even log ids repeat after a rollback, so the random ids of proposals are compared too.

use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};

use crate::member::Member;
use crate::messages::RpcError;
use crate::raft::LogId;

/// The end of what a node has applied.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct AppliedPosition {
    pub log_id: Option<LogId>,
    /// The index and the id of the last applied proposal, unless the log no longer has one.
    last_proposal: Option<(u64, u128)>,
}

impl Member {
    pub fn get_applied_position(&self) -> AppliedPosition {
        let (log_id, log) = (self.store.get_log_id(), self.log.lock());
        // Just after the installation of a snapshot, the log can still have entries that were never committed.
        let last_proposal =
            log_id.filter(|_| log.continues_from(log_id)).and_then(|id| log.find_last_proposal(id.index));
        AppliedPosition { log_id, last_proposal }
    }

    /// Whether this node's log shows that `position` is not committed. That of a leader has every committed entry,
    /// and any other only proves something up to its applied entry.
    pub fn contradicts_position(&self, position: &AppliedPosition, is_leader: bool) -> bool {
        let (applied, log) = (self.store.get_log_id(), self.log.lock());
        let get_index = |log_id: Option<LogId>| log_id.map(|id| id.index);
        let has_other_entry = position.last_proposal.is_some_and(|(index, id)| {
            (is_leader || get_index(applied) >= Some(index))
                && log.continues_from(applied)
                && log.has_entry(index)
                && log.find_last_proposal(index) != Some((index, id))
        });
        has_other_entry || (is_leader && get_index(log.get_last_id()) < get_index(position.log_id))
    }

    /// Keeps a voter's verdict on this node's position, and fails if `is_diverged`.
    pub fn record_divergence(&self, is_diverged: bool) -> Result<(), RpcError> {
        self.is_diverged.store(is_diverged, Ordering::Relaxed);
        match is_diverged {
            true => Err(RpcError::new("this node has applied changes that the voters lack; they were rolled back")),
            false => Ok(()),
        }
    }
}
