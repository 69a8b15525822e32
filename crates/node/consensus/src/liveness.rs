//! Which nodes are alive. A node pings only the leader and the nodes with which it shares a shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::Shards;
use cbb_format::NodeId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior};

use crate::member::Member;
use crate::messages::Ping;
use crate::raft::Vote;

const PING_INTERVAL: Duration = Duration::from_millis(400);
/// A watched node that has been silent for this long is not live.
pub(crate) const LIVENESS_TIMEOUT: Duration = Duration::from_secs(2);
/// A voter that has had no append from the leader for this long fetches deltas instead.
const APPEND_TIMEOUT: Duration = Duration::from_millis(600);

#[derive(Default)]
struct Contacts {
    last_heard: BTreeMap<NodeId, Instant>,
    /// The nodes that this node pings, and since when.
    watched: BTreeMap<NodeId, Instant>,
    last_pings: BTreeMap<NodeId, Ping>,
    /// The highest vote that a ping has carried.
    highest_vote: Option<Vote>,
    last_append: Option<Instant>,
    /// The last known leader, if it answered its latest ping that it leads no majority.
    deposed_leader: Option<NodeId>,
}

/// The times of the last contacts with other nodes.
#[derive(Default)]
pub(crate) struct Liveness(Mutex<Contacts>);

impl Liveness {
    pub fn record_contact(&self, node: NodeId) {
        self.0.lock().last_heard.insert(node, Instant::now());
    }

    pub fn record_ping(&self, node: NodeId, ping: Ping) {
        let Contacts { last_pings, highest_vote, .. } = &mut *self.0.lock();
        *highest_vote = highest_vote.iter().copied().chain(ping.vote).max_by_key(|vote| vote.leader_id);
        last_pings.insert(node, ping);
    }

    pub fn record_append(&self) {
        self.0.lock().last_append = Some(Instant::now());
    }

    pub fn get_last_contact(&self, node: NodeId) -> Option<Instant> {
        self.0.lock().last_heard.get(&node).copied()
    }

    pub fn has_heard_recently(&self, node: NodeId) -> bool {
        self.get_last_contact(node).is_some_and(|time| time.elapsed() < LIVENESS_TIMEOUT)
    }

    pub fn has_recent_append(&self) -> bool {
        self.0.lock().last_append.is_some_and(|time| time.elapsed() < APPEND_TIMEOUT)
    }

    pub fn is_deposed(&self, leader: NodeId) -> bool {
        self.0.lock().deposed_leader == Some(leader)
    }

    pub fn get_highest_vote(&self) -> Option<Vote> {
        self.0.lock().highest_vote
    }

    pub fn can_vote(&self, node: NodeId) -> bool {
        self.0.lock().last_pings.get(&node).is_some_and(|ping| ping.can_vote)
    }

    fn watch_nodes(&self, nodes: &BTreeSet<NodeId>) {
        let watched = &mut self.0.lock().watched;
        watched.retain(|node, _| nodes.contains(node));
        for node in nodes {
            watched.entry(*node).or_insert_with(Instant::now);
        }
    }
}

impl Member {
    /// Whether `node` is alive, by this node's own pings or else by the leader's verdict.
    pub fn is_node_live(&self, node: NodeId) -> bool {
        if node == self.id || self.liveness.has_heard_recently(node) {
            return true;
        }
        let watched_since = self.liveness.0.lock().watched.get(&node).copied();
        watched_since.is_none_or(|since| since.elapsed() < LIVENESS_TIMEOUT)
            && self.get_state().nodes.get(node).is_some_and(|node| node.down_since.is_none() && !node.status.is_gone())
    }

    /// Whether `node` was serving at its last ping.
    pub fn is_node_serving(&self, node: NodeId) -> bool {
        match node == self.id {
            true => self.is_serving(),
            false => self.liveness.0.lock().last_pings.get(&node).is_some_and(|ping| ping.is_serving),
        }
    }

    /// Whether `node` could not write at its last ping.
    pub fn is_node_unwritable(&self, node: NodeId) -> bool {
        match node == self.id {
            true => self.is_unwritable(),
            false => self.liveness.0.lock().last_pings.get(&node).is_some_and(|ping| ping.is_unwritable),
        }
    }

    /// Pings the leader and the shard peers, with at most one ping in flight to each.
    pub async fn ping_peers(self: Arc<Self>) {
        let mut ticks = tokio::time::interval(PING_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut leader_changes = self.raft.server_metrics();
        let mut pings = FuturesUnordered::new();
        let mut awaited = BTreeSet::new();
        let (mut shards, mut shard_peers) = (Shards::default(), BTreeSet::new());
        loop {
            tokio::select! {
                biased;
                Some((node, response)) = pings.next() => {
                    if self.get_leader() == Some(node) {
                        self.liveness.0.lock().deposed_leader = matches!(response, Ok(false)).then_some(node);
                    }
                    awaited.remove(&node);
                    continue;
                }
                _ = ticks.tick() => {}
                // A new leader needs to know at once who is there.
                Ok(()) = leader_changes.changed() => {}
            }
            let state = self.get_state();
            if !state.shards.ptr_eq(&shards) {
                shards = state.shards.clone();
                shard_peers = shards.iter_node(self.id).flat_map(|shard| shard.list_nodes()).collect();
            }
            let mut peers = shard_peers.clone();
            peers.extend(self.get_leader());
            if !self.has_leader() {
                // One of them may be a leader that this node does not know or does not follow.
                peers.extend(self.list_other_voters());
            }
            peers.remove(&self.id);
            self.liveness.watch_nodes(&peers);
            for node in peers.into_iter().filter(|node| awaited.insert(*node)) {
                // The leader must not hand a vote to a node that has yet to fetch the log, or has another one.
                let can_vote = self.gate.check_open().is_ok() && self.has_caught_up() && !self.is_diverged();
                let (is_serving, is_unwritable) = (self.is_serving(), self.is_unwritable());
                let ping = Ping { can_vote, is_serving, is_unwritable, vote: self.log.lock().vote };
                let ping = self.call(node, ping, LIVENESS_TIMEOUT);
                // `call` records the contact if the ping succeeds.
                pings.push(async move { (node, ping.await) });
            }
        }
    }
}
