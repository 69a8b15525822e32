//! Commits changes of the cluster's layout, and announces those that start an epoch first.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{Command, MoveCommand, Outcome, ReplicaSet, Shard};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::ControlError;
use crate::member::Member;
use crate::messages::StoreAnnouncement;
use crate::outbox::OutboxService;
use crate::peer_client::PeerClient;
use crate::proposer::Proposer;

const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// Commits changes of the layout.
pub(crate) struct ShardMover {
    member: Arc<Member>,
    client: Arc<PeerClient>,
    proposer: Arc<Proposer>,
    outbox: Arc<OutboxService>,
}

impl ShardMover {
    pub fn new(
        member: &Arc<Member>,
        client: &Arc<PeerClient>,
        proposer: &Arc<Proposer>,
        outbox: &Arc<OutboxService>,
    ) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            client: client.clone(),
            proposer: proposer.clone(),
            outbox: outbox.clone(),
        })
    }

    /// Commits `command`. If it gives a shard other replicas, enough nodes must store its announcement first,
    /// and each new replica must be serving. One that is still starting would be a second fault of the shard.
    pub async fn change_layout(&self, command: Command) -> Result<Outcome, ControlError> {
        let state = self.member.get_state();
        let (Command::SetShardReplicas { shard, replicas, .. }
        | Command::SetShardReplicasInTwoDomains { shard, replicas, .. }) = command
        else {
            return self.proposer.submit(&command).await;
        };
        let is_moved = |old: &&std::sync::Arc<Shard>| replicas.iter().any(|node| !old.replicas.contains(node));
        if state.shards.get(shard).filter(is_moved).is_none() {
            return self.proposer.submit(&command).await;
        }
        self.proposer.submit(&Command::Move(MoveCommand::Announce { shard })).await?;
        let state = self.member.get_state();
        let create_error =
            || ControlError::Unavailable(format!("too few nodes are ready for the move of shard {shard}"));
        let announcement = state.announced_moves.get_version(shard).zip(state.shards.get(shard));
        let (version, old) = announcement.ok_or_else(create_error)?;
        let withdrawal = Command::Move(MoveCommand::Withdraw { shard, version });
        if self.spread_announcement(old, &replicas, version).await {
            return self.proposer.submit(&Command::Atomic(vec![withdrawal, command])).await;
        }
        self.proposer.submit(&withdrawal).await.and(Err(create_error()))
    }

    /// Returns whether enough nodes have reached `version` for `shard` to move to `replicas`, and all new ones serve.
    async fn spread_announcement(&self, shard: &Shard, replicas: &ReplicaSet, version: u64) -> bool {
        let nodes: BTreeSet<_> = shard.replicas.iter().chain(replicas).copied().collect();
        let mut informed_nodes: BTreeSet<_> =
            nodes.iter().copied().filter(|node| self.outbox.is_declared_lost(*node)).collect();
        let mut awaited_nodes = Vec::from_iter(replicas.iter().filter(|node| !shard.replicas.contains(node)));
        let inform =
            async |node| (node, self.client.call(node, StoreAnnouncement { version }, ANNOUNCEMENT_TIMEOUT).await);
        let mut calls: FuturesUnordered<_> = nodes.into_iter().map(inform).collect();
        while !awaited_nodes.is_empty() || !shard.is_move_announced(replicas, |node| informed_nodes.contains(&node)) {
            match calls.next().await {
                Some((node, Ok(Some(is_serving)))) => {
                    informed_nodes.insert(node);
                    awaited_nodes.retain(|awaited| **awaited != node || !is_serving);
                }
                Some(_) => {}
                None => return false,
            }
        }
        true
    }

    /// Returns whether this node is serving and can write, if its durable state reaches `version` in time.
    pub async fn store_announcement(&self, version: u64) -> Option<bool> {
        tokio::time::timeout(ANNOUNCEMENT_TIMEOUT, self.member.store.wait_for_version(version)).await.ok()?;
        Some(self.member.is_serving() && !self.member.is_unwritable())
    }
}
