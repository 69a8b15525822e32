//! Batches a node's commands and forwards them to the leader, exactly once.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::{Command, CommandError, Outcome};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::ControlError;
use crate::encoding::encode;
use crate::member::Member;
use crate::messages::{ConfirmVersion, Propose, ReadLastIndex, RpcError};
use crate::raft::{CommandResults, Proposal};

/// The largest encoded command.
pub const MAX_COMMAND_BYTES: usize = 6 << 20;
/// The most commands that may wait on one node.
const MAX_QUEUED_COMMANDS: usize = 65_536;
/// A batch stops taking commands once it has this size.
const TARGET_BATCH_BYTES: usize = 128 << 10;
/// How long a command is retried while no batch commits. It covers an election.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(10);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

struct QueuedCommand {
    bytes: Bytes,
    queued_at: Instant,
    reply: oneshot::Sender<Result<Outcome, ControlError>>,
}

/// The commands that wait for the batch in flight.
#[derive(Default)]
pub(crate) struct ProposalQueue {
    commands: Mutex<VecDeque<QueuedCommand>>,
    has_commands: Notify,
}

impl ProposalQueue {
    /// Queues `command` at once, and returns a future of its result.
    pub fn submit(&self, command: &Command) -> impl Future<Output = Result<Outcome, ControlError>> + use<> {
        let (reply, receiver) = oneshot::channel();
        let queued = self.push(QueuedCommand { bytes: encode(command), queued_at: Instant::now(), reply });
        async move {
            queued?;
            receiver.await.unwrap_or_else(|_| Err(ControlError::Stopped("the node is shutting down".to_owned())))
        }
    }

    /// Fails all queued commands.
    pub fn clear(&self) {
        self.commands.lock().clear();
    }

    fn push(&self, command: QueuedCommand) -> Result<(), ControlError> {
        if command.bytes.len() > MAX_COMMAND_BYTES {
            let reason = format!("{} bytes exceed the limit of {MAX_COMMAND_BYTES}", command.bytes.len());
            return Err(CommandError::invalid("command size", reason).into());
        }
        let mut commands = self.commands.lock();
        if commands.len() >= MAX_QUEUED_COMMANDS {
            return Err(ControlError::Overloaded { limit: MAX_QUEUED_COMMANDS });
        }
        commands.push_back(command);
        self.has_commands.notify_one();
        Ok(())
    }

    fn take_batch(&self) -> Vec<QueuedCommand> {
        let mut commands = self.commands.lock();
        let (mut batch, mut size) = (Vec::new(), 0);
        while size < TARGET_BATCH_BYTES
            && let Some(command) = commands.pop_front()
        {
            if !command.reply.is_closed() {
                size += command.bytes.len();
                batch.push(command);
            }
        }
        batch
    }
}

impl Member {
    /// Commits the queued commands, one batch at a time and in order.
    pub async fn run_proposer(self: Arc<Self>) {
        let mut last_commit = Instant::now();
        loop {
            let batch = self.proposals.take_batch();
            let Some(newest) = batch.last() else {
                self.proposals.has_commands.notified().await;
                continue;
            };
            let deadline = newest.queued_at.max(last_commit) + PROPOSAL_TIMEOUT;
            let commands = batch.iter().map(|command| command.bytes.clone()).collect();
            match self.commit_proposal(Proposal { id: self.platform.generate_random(), commands }, deadline).await {
                Ok(results) => {
                    last_commit = Instant::now();
                    self.stats.commands_committed.fetch_add(batch.len() as u64, Ordering::Relaxed);
                    for (command, result) in batch.into_iter().zip(results.iter()) {
                        let _ = command.reply.send(result.clone().map_err(Into::into));
                    }
                }
                Err(error) => {
                    self.stats.commands_timed_out.fetch_add(batch.len() as u64, Ordering::Relaxed);
                    for command in batch {
                        let _ = command.reply.send(Err(error.clone()));
                    }
                }
            }
        }
    }

    /// Retries `proposal` until this node's state shows it, or until `deadline`.
    async fn commit_proposal(&self, proposal: Proposal, deadline: Instant) -> Result<CommandResults, ControlError> {
        let mut last_error = RpcError::new("the leader did not commit the command in time");
        let attempts = async {
            loop {
                match self.call_leader(Propose(proposal.clone()), ATTEMPT_TIMEOUT).await {
                    Ok((version, results)) => {
                        last_error = RpcError(format!("version {version} is committed but has not reached this node"));
                        self.store.wait_for_version(version).await;
                        return results;
                    }
                    Err(error) => last_error = error,
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout_at(deadline, attempts).await;
        result.map_err(|_| self.describe_outage(last_error))
    }

    /// Returns a version that includes everything committed before the call, once this node has it.
    pub async fn confirm_version(&self) -> Result<u64, ControlError> {
        let confirmation = async {
            // Fail at once during an outage, so that queries do not wait.
            if self.get_leader().is_some_and(|leader| !self.is_node_live(leader)) {
                return Err(RpcError::new("the leader does not answer"));
            }
            let (leader, request) = (self.get_leader().unwrap_or(self.id), ConfirmVersion(self.get_applied_position()));
            let version = self.call_leader(request, CONFIRMATION_TIMEOUT).await?;
            let version = version.filter(|_| !self.is_diverged()).ok_or_else(|| self.note_divergence(leader))?;
            self.store.wait_for_version(version).await;
            Ok(version)
        };
        let result = tokio::time::timeout(CONFIRMATION_TIMEOUT, confirmation).await;
        result.unwrap_or_else(|error| Err(RpcError::new(error))).map_err(|error| self.describe_outage(error))
    }

    /// Returns whether a majority of the voters has no log entry beyond this node's state. Every
    /// committed entry is in the log of one of them, so the state is then the latest. If all of them end before
    /// the state, they were rolled back.
    pub async fn confirm_version_without_leader(&self) -> bool {
        let (membership, version) = (self.get_membership(), self.get_state().version);
        // An unapplied membership may never commit.
        if membership.log_id().is_none_or(|log_id| log_id.index > version) || self.is_diverged() {
            return false;
        }
        // Until a leader ends it, the era of an old disk still counts as checked.
        let needs_continuity = self.era_check.needs_archive(&self.get_state());
        let read_index = |voter| async move {
            (voter, self.call(voter, ReadLastIndex { needs_continuity }, CONFIRMATION_TIMEOUT).await)
        };
        let mut replies: FuturesUnordered<_> = membership.voter_ids().map(read_index).collect();
        let (mut confirming_voters, mut is_version_stored) = (BTreeSet::new(), false);
        while let Some((voter, last_index)) = replies.next().await {
            is_version_stored |= last_index.as_ref().is_ok_and(|index| *index == version);
            confirming_voters.extend(last_index.is_ok_and(|index| index <= version).then_some(voter));
            let has_majority =
                |voters: &BTreeSet<_>| voters.intersection(&confirming_voters).count() > voters.len() / 2;
            if is_version_stored && membership.get_joint_config().iter().all(has_majority) {
                return true;
            }
        }
        false
    }

    fn describe_outage(&self, error: RpcError) -> ControlError {
        let state = self.get_state();
        let awaited: Vec<&str> = (self.gate.list_awaited_peers().into_iter())
            .filter_map(|id| Some(state.nodes.get(id)?.name.as_str()))
            .collect();
        ControlError::Unavailable(match awaited.is_empty() {
            true => error.0,
            false => format!(
                "{error}; this node restarted and does not vote until it has heard from {}. If a node is gone \
                 for good, run `cbb node declare-lost NAME`",
                awaited.join(", ")
            ),
        })
    }
}
