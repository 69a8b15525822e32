//! Tells, without a leader, whether the voters have lost a state that the archive shows to have been committed.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cbb_control_state::ControlState;
use futures::future::join_all;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::member::Member;
use crate::messages::Probe;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// What this process has learned from the archive.
#[derive(Default)]
pub(crate) struct RollbackEvidence {
    /// Whether the archive has no later state, or this node has no archive to ask.
    pub is_excluded: AtomicBool,
    /// The version of an archived state whose number this node had not reserved.
    pub archived_version: OnceLock<u64>,
    /// The number of that state.
    pub archived_number: AtomicU64,
    /// Set once the archive has answered this node, or a peer has excluded a rollback.
    pub has_evidence: SetOnce<()>,
    /// The time until which a query waits for `has_evidence`. Unset if the node started without an archive.
    pub evidence_deadline: OnceLock<Instant>,
    /// Whether a voter's log reaches that version, so that it may lack only the commit.
    is_in_a_log: AtomicBool,
}

impl Member {
    /// Whether no lost state can have assigned the next id of `state`, as far as an archive can show.
    pub fn can_assign_ids(&self, state: &ControlState) -> bool {
        let RollbackEvidence { is_excluded, archived_version, has_evidence, evidence_deadline, .. } = &self.rollback;
        let awaits_evidence = evidence_deadline.get().is_some() && !has_evidence.initialized();
        is_excluded.load(Ordering::Relaxed)
            || (state.archive_id.is_none() && !awaits_evidence && archived_version.get().is_none())
    }

    /// As [`crate::Control::is_rolled_back`].
    pub fn is_rolled_back(&self, state: &ControlState) -> bool {
        let RollbackEvidence { is_excluded, archived_version, is_in_a_log, .. } = &self.rollback;
        // Every majority has each committed entry in some log. A minority may only be cut off.
        let has_live_majority = || {
            let voters = Vec::from_iter(self.get_membership().voter_ids());
            voters.iter().filter(|voter| self.is_node_live(**voter)).count() > voters.len() / 2
        };
        state.state_archive.is_rolled_back
            || (archived_version.get().is_some()
                && !is_excluded.load(Ordering::Relaxed)
                && !is_in_a_log.load(Ordering::Relaxed)
                && has_live_majority())
    }

    /// As [`crate::Control::confirm_no_rollback`].
    pub async fn confirm_no_rollback(&self) -> bool {
        let RollbackEvidence { is_excluded, archived_number, has_evidence, evidence_deadline, .. } = &self.rollback;
        if let Some(deadline) = evidence_deadline.get()
            && tokio::time::timeout_at(*deadline, has_evidence.wait()).await.is_err()
        {
            return false;
        }
        let progress = self.get_state().state_archive;
        !progress.is_rolled_back
            && (is_excluded.load(Ordering::Relaxed)
                || progress.reserved_number >= archived_number.load(Ordering::Relaxed))
    }

    /// Seeks `version` in the voters' logs, until a leader has decided.
    pub async fn seek_archived_version(self: Arc<Self>, version: u64) {
        while !self.rollback.is_excluded.load(Ordering::Relaxed) && !self.get_state().state_archive.is_rolled_back {
            let probe = |voter| self.call(voter, Probe { version: self.get_state().version }, PROBE_TIMEOUT);
            let probes = Vec::from_iter(self.get_membership().voter_ids().map(probe));
            if join_all(probes).await.iter().flatten().any(|position| position.stored.reaches_index(version)) {
                return self.rollback.is_in_a_log.store(true, Ordering::Relaxed);
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }
}
