//! Batches a node's commands and forwards them to the leader, exactly once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::{Command, CommandError, Outcome};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::ControlError;
use crate::encoding::encode;
use crate::liveness::Liveness;
use crate::member::Member;
use crate::messages::{Propose, RpcError};
use crate::peer_client::PeerClient;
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
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

struct QueuedCommand {
    bytes: Bytes,
    queued_at: Instant,
    reply: oneshot::Sender<Result<Outcome, ControlError>>,
}

/// Commits the commands of this node.
pub(crate) struct Proposer {
    member: Arc<Member>,
    liveness: Arc<Liveness>,
    client: Arc<PeerClient>,
    /// The commands that wait for the batch in flight.
    commands: Mutex<VecDeque<QueuedCommand>>,
    has_commands: Notify,
}

impl Proposer {
    pub fn new(member: &Arc<Member>, liveness: &Arc<Liveness>, client: &Arc<PeerClient>) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            liveness: liveness.clone(),
            client: client.clone(),
            commands: Default::default(),
            has_commands: Notify::new(),
        })
    }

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

    /// Commits the queued commands, one batch at a time and in order.
    pub async fn run_proposer(self: Arc<Self>) {
        let mut last_commit = Instant::now();
        loop {
            let batch = self.take_batch();
            let Some(newest) = batch.last() else {
                self.has_commands.notified().await;
                continue;
            };
            let deadline = newest.queued_at.max(last_commit) + PROPOSAL_TIMEOUT;
            let commands = batch.iter().map(|command| command.bytes.clone()).collect();
            match self
                .commit_proposal(Proposal { id: self.member.platform.generate_random(), commands }, deadline)
                .await
            {
                Ok(results) => {
                    last_commit = Instant::now();
                    self.member.stats.commands_committed.fetch_add(batch.len() as u64, Ordering::Relaxed);
                    for (command, result) in batch.into_iter().zip(results.iter()) {
                        let _ = command.reply.send(result.clone().map_err(Into::into));
                    }
                }
                Err(error) => {
                    self.member.stats.commands_timed_out.fetch_add(batch.len() as u64, Ordering::Relaxed);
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
                match self.client.call_leader(Propose(proposal.clone()), ATTEMPT_TIMEOUT).await {
                    Ok((version, results)) => {
                        last_error = RpcError(format!("version {version} is committed but has not reached this node"));
                        self.member.store.wait_for_version(version).await;
                        return results;
                    }
                    Err(error) => last_error = error,
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout_at(deadline, attempts).await;
        result.map_err(|_| self.liveness.describe_outage(last_error))
    }
}
