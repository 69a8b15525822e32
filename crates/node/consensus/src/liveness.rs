//! Which nodes are alive. `pinger` and every other request supply the evidence.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::placement::DiskUsage;
use cbb_format::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::ControlError;
use crate::member::{LIVENESS_TIMEOUT, Member};
use crate::messages::{Ping, RpcError};
use crate::raft::Vote;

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

/// The times of the last contacts with other nodes, and what their last pings stated.
pub(crate) struct Liveness {
    member: Arc<Member>,
    contacts: Mutex<Contacts>,
}

impl Liveness {
    pub fn new(member: &Arc<Member>) -> Arc<Self> {
        Arc::new(Self { member: member.clone(), contacts: Default::default() })
    }

    pub fn record_contact(&self, node: NodeId) {
        self.contacts.lock().last_heard.insert(node, Instant::now());
    }

    pub fn record_ping(&self, node: NodeId, ping: Ping) {
        let Contacts { last_pings, highest_vote, .. } = &mut *self.contacts.lock();
        *highest_vote = highest_vote.iter().copied().chain(ping.vote).max_by_key(|vote| vote.leader_id);
        last_pings.insert(node, ping);
    }

    pub fn record_append(&self) {
        self.contacts.lock().last_append = Some(Instant::now());
    }

    pub fn get_last_contact(&self, node: NodeId) -> Option<Instant> {
        self.contacts.lock().last_heard.get(&node).copied()
    }

    pub fn has_heard_recently(&self, node: NodeId) -> bool {
        self.get_last_contact(node).is_some_and(|time| time.elapsed() < LIVENESS_TIMEOUT)
    }

    pub fn has_recent_append(&self) -> bool {
        self.contacts.lock().last_append.is_some_and(|time| time.elapsed() < APPEND_TIMEOUT)
    }

    pub fn is_deposed(&self, leader: NodeId) -> bool {
        self.contacts.lock().deposed_leader == Some(leader)
    }

    pub fn get_highest_vote(&self) -> Option<Vote> {
        self.contacts.lock().highest_vote
    }

    pub fn can_vote(&self, node: NodeId) -> bool {
        self.contacts.lock().last_pings.get(&node).is_some_and(|ping| ping.can_vote)
    }

    /// Records whether `leader` answered its latest ping that it leads no majority.
    pub fn record_leader_reply(&self, leader: NodeId, is_deposed: bool) {
        self.contacts.lock().deposed_leader = is_deposed.then_some(leader);
    }

    pub fn watch_nodes(&self, nodes: &BTreeSet<NodeId>) {
        let watched = &mut self.contacts.lock().watched;
        watched.retain(|node, _| nodes.contains(node));
        for node in nodes {
            watched.entry(*node).or_insert_with(Instant::now);
        }
    }

    /// Whether `node` is alive, by this node's own pings or else by the leader's verdict.
    pub fn is_node_live(&self, node: NodeId) -> bool {
        if node == self.member.id || self.has_heard_recently(node) {
            return true;
        }
        let watched_since = self.contacts.lock().watched.get(&node).copied();
        watched_since.is_none_or(|since| since.elapsed() < LIVENESS_TIMEOUT)
            && self
                .member
                .get_state()
                .nodes
                .get(node)
                .is_some_and(|node| node.down_since.is_none() && !node.status.is_gone())
    }

    /// Whether `node` was serving at its last ping.
    pub fn is_node_serving(&self, node: NodeId) -> bool {
        match node == self.member.id {
            true => self.member.is_serving(),
            false => self.contacts.lock().last_pings.get(&node).is_some_and(|ping| ping.is_serving),
        }
    }

    /// Whether `node` could not write at its last ping.
    pub fn is_node_unwritable(&self, node: NodeId) -> bool {
        match node == self.member.id {
            true => self.member.is_unwritable(),
            false => self.contacts.lock().last_pings.get(&node).is_some_and(|ping| ping.is_unwritable),
        }
    }

    /// Returns the disk usage that `node` reported in its last ping.
    pub fn get_disk_usage(&self, node: NodeId) -> Option<Arc<DiskUsage>> {
        match node == self.member.id {
            true => self.member.disk_usage.lock().clone(),
            false => self.contacts.lock().last_pings.get(&node)?.disk_usage.clone(),
        }
    }

    /// Whether a leader is known, answers, and has not reported the loss of its majority.
    pub fn has_leader(&self) -> bool {
        match self.member.get_leader() {
            Some(leader) if leader == self.member.id => self.member.is_leader(),
            Some(leader) => self.has_heard_recently(leader) && !self.is_deposed(leader),
            None => false,
        }
    }

    /// Returns `error` with what this node knows about the cause of the outage.
    pub fn describe_outage(&self, error: RpcError) -> ControlError {
        let state = self.member.get_state();
        let awaited: Vec<&str> = (self.member.gate.list_awaited_peers().into_iter())
            .filter_map(|id| Some(state.nodes.get(id)?.name.as_str()))
            .collect();
        let silent_voters =
            Vec::from_iter(self.member.get_membership().voter_ids().filter(|id| !self.is_node_live(*id)));
        let silent = Vec::from_iter(silent_voters.iter().filter_map(|id| Some(state.nodes.get(*id)?.name.as_str())));
        ControlError::Unavailable(match awaited.is_empty() {
            true if silent.is_empty() => error.0,
            true => format!("{error}; no answer from {}", silent.join(", ")),
            false => format!(
                "{error}; this node restarted and does not vote until it has heard from {}. If a node is gone \
                 for good, run `cbb node declare-lost NAME`",
                awaited.join(", ")
            ),
        })
    }
}
