//! Batches a node's commands and forwards them to the leader, exactly once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::{Command, CommandError, ConditionalCommand, Outcome};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::ControlError;
use crate::encoding::encode;
use crate::liveness::Liveness;
use crate::member::Member;
use crate::messages::{Propose, ProposeResponse, RpcError};
use crate::peer_client::PeerClient;
use crate::raft::Proposal;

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

fn check_size(command: &Bytes) -> Result<(), CommandError> {
    if command.len() > MAX_COMMAND_BYTES {
        let reason = format!("{} bytes exceed the limit of {MAX_COMMAND_BYTES}", command.len());
        return Err(CommandError::invalid("command size", reason));
    }
    Ok(())
}

/// Commits the commands of this node.
pub(crate) struct Proposer {
    member: Arc<Member>,
    liveness: Arc<Liveness>,
    client: Arc<PeerClient>,
    /// The commands that wait for the batch in flight.
    commands: Mutex<VecDeque<QueuedCommand>>,
    has_commands: Notify,
    /// Each conditional command delays the other proposals of the cluster, so a node sends one at a time.
    conditional_lock: tokio::sync::Mutex<()>,
}

impl Proposer {
    pub fn new(member: &Arc<Member>, liveness: &Arc<Liveness>, client: &Arc<PeerClient>) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            liveness: liveness.clone(),
            client: client.clone(),
            commands: Default::default(),
            has_commands: Notify::new(),
            conditional_lock: Default::default(),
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

    /// Commits a command in a proposal of its own, if it has preconditions and they hold.
    pub async fn submit_conditional(&self, conditional: ConditionalCommand) -> Result<Outcome, ControlError> {
        let ConditionalCommand { command, preconditions } = conditional;
        if preconditions.is_empty() {
            return self.submit(&command).await;
        }
        let (bytes, deadline) = (encode(&command), Instant::now() + PROPOSAL_TIMEOUT);
        check_size(&bytes)?;
        let guard = tokio::time::timeout_at(deadline, self.conditional_lock.lock()).await;
        let _guard = guard.map_err(|_| self.liveness.describe_outage(RpcError::new("earlier commands still wait")))?;
        let proposal = Proposal { id: self.member.platform.generate_random(), commands: vec![bytes] };
        let response = self.commit_proposal(Propose { proposal, preconditions }, deadline).await?;
        let create_conflict = || CommandError::Conflict("a concurrent request has invalidated this one".to_owned());
        let result = response.results.first().cloned();
        Ok(result.unwrap_or_else(|| Err(response.refusal.unwrap_or_else(create_conflict)))?)
    }

    /// Fails all queued commands.
    pub fn clear(&self) {
        self.commands.lock().clear();
    }

    fn push(&self, command: QueuedCommand) -> Result<(), ControlError> {
        check_size(&command.bytes)?;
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
            let proposal = Proposal { id: self.member.platform.generate_random(), commands };
            match self.commit_proposal(Propose { proposal, preconditions: Vec::new() }, deadline).await {
                Ok(ProposeResponse { results, .. }) => {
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

    /// Retries `request` until this node's state shows it, or until `deadline`.
    async fn commit_proposal(&self, request: Propose, deadline: Instant) -> Result<ProposeResponse, ControlError> {
        let mut last_error = RpcError::new("the leader did not commit the command in time");
        let attempts = async {
            loop {
                match self.client.call_leader(request.clone(), ATTEMPT_TIMEOUT).await {
                    Ok(response @ ProposeResponse { version, .. }) => {
                        last_error = RpcError(format!("version {version} is committed but has not reached this node"));
                        self.member.store.wait_for_version(version).await;
                        return response;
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
