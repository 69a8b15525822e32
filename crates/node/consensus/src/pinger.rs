//! Pings the leader and the nodes with which this node shares a shard.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::Shards;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use tokio::time::MissedTickBehavior;

use crate::contacts::ContactTable;
use crate::liveness::Liveness;
use crate::member::{LIVENESS_TIMEOUT, Member};
use crate::messages::Ping;
use crate::peer_client::PeerClient;
use crate::resynchronization::Divergence;

const PING_INTERVAL: Duration = Duration::from_millis(400);

/// The task that sends pings.
pub(crate) struct Pinger {
    member: Arc<Member>,
    liveness: Arc<Liveness>,
    contact_table: Arc<ContactTable>,
    client: Arc<PeerClient>,
    divergence: Arc<Divergence>,
}

impl Pinger {
    pub fn new(
        member: &Arc<Member>,
        liveness: &Arc<Liveness>,
        contact_table: &Arc<ContactTable>,
        client: &Arc<PeerClient>,
        divergence: &Arc<Divergence>,
    ) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            liveness: liveness.clone(),
            contact_table: contact_table.clone(),
            client: client.clone(),
            divergence: divergence.clone(),
        })
    }

    /// Pings the leader and the shard peers, with at most one ping in flight to each.
    pub async fn ping_peers(self: Arc<Self>) {
        let mut ticks = tokio::time::interval(PING_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut leader_changes = self.member.raft.server_metrics();
        let mut pings = FuturesUnordered::new();
        let mut awaited = BTreeSet::new();
        let (mut shards, mut shard_peers) = (Shards::default(), BTreeSet::new());
        loop {
            tokio::select! {
                biased;
                Some((node, response)) = pings.next() => {
                    if self.member.get_leader() == Some(node) {
                        self.liveness.record_leader_reply(node, matches!(response, Ok(false)));
                    }
                    awaited.remove(&node);
                    continue;
                }
                _ = ticks.tick() => {}
                // A new leader needs to know at once who is there.
                Ok(()) = leader_changes.changed() => {}
            }
            let state = self.member.get_state();
            if !state.shards.ptr_eq(&shards) {
                shards = state.shards.clone();
                shard_peers = shards.iter_node(self.member.id).flat_map(|shard| shard.list_nodes()).collect();
            }
            let mut peers = shard_peers.clone();
            peers.extend(self.member.get_leader());
            if !self.liveness.has_leader() {
                // One of them may be a leader that this node does not know or does not follow.
                peers.extend(self.member.list_other_voters());
            }
            peers.remove(&self.member.id);
            self.liveness.watch_nodes(&peers);
            for node in peers.into_iter().filter(|node| awaited.insert(*node)) {
                // The leader must not hand a vote to a node that has yet to fetch the log, or has another one.
                let can_vote = self.member.gate.check_open().is_ok()
                    && self.contact_table.has_caught_up()
                    && !self.divergence.is_diverged();
                let (is_serving, is_unwritable) = (self.member.is_serving(), self.member.is_unwritable());
                let disk_usage =
                    self.member.disk_usage.lock().clone().filter(|_| self.member.get_leader() == Some(node));
                let ping = Ping { can_vote, is_serving, is_unwritable, vote: self.member.log.lock().vote, disk_usage };
                let ping = self.client.call(node, ping, LIVENESS_TIMEOUT);
                // `call` records the contact if the ping succeeds.
                pings.push(async move { (node, ping.await) });
            }
        }
    }
}
