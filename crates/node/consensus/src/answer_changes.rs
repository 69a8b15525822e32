//! Confirms a state for answers without the leader, and without the entries that only advance a log's head.
//!
//! Each committed entry is in the log of a majority of the voters. So a state is current for answers if a majority has
//! no later entry on which an answer can depend. No disk and no single node takes part in that check.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{AccessCommand, Command, TransparencyCommand, TriggerCommand};
use cbb_platform::report_stall;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::EntryPayload;

use crate::encoding::decode;
use crate::era_check::EraCheck;
use crate::member::Member;
use crate::messages::{FindAnswerChange, RpcError};
use crate::peer_client::PeerClient;
use crate::raft::{Entry, is_quorum};
use crate::resynchronization::Divergence;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const DISK_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The most entries that a reader's state may lack. This bounds the age of its log heads, and the cost of a search.
const MAX_SKIPPED_ENTRIES: u64 = 256;
/// A larger proposal counts as a change without being decoded.
const MAX_DECODED_BYTES: usize = 256 << 10;

/// Returns whether an answer from a state without `command` is as right as one from a state with it.
///
/// A new command counts as a change until it is listed here. A bundle proves what its own node has seen logged, and an
/// export that needs a later head of the transparency log waits for that head itself.
fn is_head_update(command: &Command) -> bool {
    match command {
        Command::Atomic(commands) => commands.iter().all(is_head_update),
        Command::Transparency(TransparencyCommand::Advance(_) | TransparencyCommand::Attest { .. })
        | Command::Access(AccessCommand::AdvanceAuditHead(_))
        | Command::AttestAudit { .. }
        | Command::Trigger(TriggerCommand::Advance { .. })
        | Command::ReserveArchiveNumber => true,
        Command::Case(command) => command.is_transient(),
        _ => false,
    }
}

/// A new leader's first entry and a change of the voters are changes too.
fn is_answer_change(entry: &Entry) -> bool {
    let EntryPayload::Normal(proposal) = &entry.payload else { return true };
    proposal.get_size() > MAX_DECODED_BYTES
        || !proposal.commands.iter().all(|bytes| decode(bytes).is_ok_and(|command| is_head_update(&command)))
}

/// Asks the voters, and answers as a voter, for the last change on which an answer can depend.
pub(crate) struct AnswerConfirmer {
    member: Arc<Member>,
    client: Arc<PeerClient>,
    divergence: Arc<Divergence>,
    era_check: Arc<EraCheck>,
}

impl AnswerConfirmer {
    pub fn new(
        member: &Arc<Member>,
        client: &Arc<PeerClient>,
        divergence: &Arc<Divergence>,
        era_check: &Arc<EraCheck>,
    ) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            client: client.clone(),
            divergence: divergence.clone(),
            era_check: era_check.clone(),
        })
    }

    /// Returns the index of the last entry in `version + 1..=last_index` on which an answer can depend, or else `version`.
    /// An entry that the log lacks counts as such an entry.
    pub fn find_last_answer_change(&self, version: u64, last_index: u64) -> u64 {
        let is_change = |index: &u64| {
            let entry = self.member.log.lock().get_entry(*index).cloned();
            last_index - index >= MAX_SKIPPED_ENTRIES || entry.is_none_or(|entry| is_answer_change(&entry))
        };
        (version + 1..=last_index).rev().find(is_change).unwrap_or(version)
    }

    /// Answers as a voter. It refuses unless its log certainly continues the sender's history.
    pub fn handle_answer_change_search(&self, request: FindAnswerChange) -> Result<u64, RpcError> {
        let (FindAnswerChange { log_id, era }, last_index) = (request, self.member.gate.get_last_index()?);
        // Log ids repeat after a rollback, and an old disk has an old era. Only a stopped node is rolled back.
        let has_same_history = self.era_check.has_run_since_check()
            && !self.divergence.is_diverged()
            && self.member.get_state().lineage.get_current_era() == Some(era)
            && self.member.log.lock().get_last_id().is_some_and(|last_id| last_id.leader_id == log_id.leader_id);
        match has_same_history {
            true => Ok(self.find_last_answer_change(log_id.index, last_index)),
            false => Err(RpcError::new("the node is not known to be in the sender's era")),
        }
    }

    /// Returns the version that a reader needs according to a majority of the voters, and the version that it has.
    async fn fetch_answer_version(&self) -> Option<(u64, u64)> {
        let (log_id, membership, era) = self.member.store.get_applied_era()?;
        let request = FindAnswerChange { log_id, era };
        let ask_voter = |voter| async move { (voter, self.client.call(voter, request, CALL_TIMEOUT).await) };
        let mut replies: FuturesUnordered<_> = membership.voter_ids().map(ask_voter).collect();
        let (mut answering_voters, mut needed_version) = (BTreeSet::new(), log_id.index);
        while let Some((voter, reply)) = replies.next().await {
            let Ok(version) = reply else { continue };
            answering_voters.insert(voter);
            needed_version = needed_version.max(version);
            if is_quorum(&membership, &answering_voters) {
                return Some((needed_version, log_id.index));
            }
        }
        None
    }

    /// Returns whether the state now has every change for answers that was committed before the call. It can wait without
    /// a limit, for an entry that does not commit or does not reach this node.
    pub async fn confirm_answer_state(&self) -> bool {
        // The log heads of a node that cannot write stay old, so its client should ask another node. A voter's
        // continuity starts only with a confirmation of its whole state.
        while !self.divergence.is_diverged()
            && !self.era_check.lacks_continuity()
            && !self.member.is_unwritable()
            && let Some((needed_version, version)) = self.fetch_answer_version().await
        {
            report_stall(self.member.store.wait_for_version(needed_version)).await;
            // A later entry can have replaced the voters, so they are asked again.
            if needed_version == version {
                return !self.divergence.is_diverged();
            }
        }
        false
    }

    /// Never returns. It reports a stall of the current request whenever committed entries wait for this node's disk.
    pub async fn report_disk_stalls(&self) -> std::convert::Infallible {
        loop {
            let applied_id = self.member.log.lock().applied;
            report_stall(self.member.store.wait_for_version(applied_id.map_or(0, |log_id| log_id.index))).await;
            tokio::time::sleep(DISK_POLL_INTERVAL).await;
        }
    }
}
