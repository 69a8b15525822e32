//! Keeps a node out of Raft quorums until it has learned what its disk may have forgotten.
//!
//! A node cannot tell that its disk is old, so after every start it assumes that it has lost votes
//! and entries. It asks enough voters to meet every quorum that it could have been part of, and takes
//! their highest vote and last log id as a floor. From then on it behaves as if it had cast that vote
//! and stored that log: it follows no earlier leader, and supports no candidate with a shorter log,
//! itself included. Until then it neither votes nor acknowledges entries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_format::NodeId;
use futures::future::join_all;
use openraft::raft::{StreamAppendError, VoteRequest, VoteResponse};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::contacts::merge_contacts;
use crate::journal::Journal;
use crate::member::Member;
use crate::messages::{Append, Message, Probe, RaftPosition, RequestVote, RpcError, SnapshotOffer};
use crate::raft::log_store::Log;
use crate::raft::{LogId, StoredMembership, Types, Vote};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The delay between the first candidacies of two voters that recover together.
const ELECTION_STAGGER: Duration = Duration::from_millis(150);

/// The highest vote and log id that a node has acknowledged, or can have before its start.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Floor {
    vote: Option<Vote>,
    last_log_id: Option<LogId>,
}

impl Floor {
    fn merge(self, other: Self) -> Self {
        Self {
            vote: self.vote.into_iter().chain(other.vote).max_by_key(|vote| vote.leader_id),
            last_log_id: self.last_log_id.max(other.last_log_id),
        }
    }
}

/// Decides whether this node may take part in a Raft quorum.
pub(crate) struct VotingGate {
    log: Arc<Journal<Log>>,
    floor: Mutex<Option<Floor>>,
    awaited_peers: Mutex<Vec<NodeId>>,
}

impl VotingGate {
    pub fn new(log: Arc<Journal<Log>>) -> Self {
        Self { log, floor: Mutex::default(), awaited_peers: Mutex::default() }
    }

    /// Returns the voters that have not answered while recovery is waiting.
    pub fn list_awaited_peers(&self) -> Vec<NodeId> {
        match *self.floor.lock() {
            Some(_) => Vec::new(),
            None => self.awaited_peers.lock().clone(),
        }
    }

    pub fn check_open(&self) -> Result<(), RpcError> {
        self.get_floor().map(|_| ())
    }

    /// Returns the highest log index that this node can have acknowledged, also before its start.
    pub fn get_last_index(&self) -> Result<u64, RpcError> {
        let log_ids = [self.get_floor()?.last_log_id, self.log.lock().get_last_id()];
        Ok(log_ids.into_iter().flatten().map(|log_id| log_id.index).max().unwrap_or(0))
    }

    fn get_floor(&self) -> Result<Floor, RpcError> {
        if self.log.is_failing() {
            return Err(RpcError::new("the node cannot write its Raft log"));
        }
        self.floor.lock().ok_or_else(|| RpcError::new("the node is recovering after its start"))
    }

    /// Returns the refusal of `request`, or `None` if Raft may decide it.
    pub fn check_vote(
        &self,
        request: &VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<Option<VoteResponse<Types>>, RpcError> {
        let floor = self.get_floor()?;
        if request.last_log_id < floor.last_log_id {
            return Err(RpcError::new("the candidate's log is behind the log that the node may have lost"));
        }
        // A pre-vote promises nothing, and must pass so that its sender raises its term.
        let higher_vote = floor.vote.filter(|vote| !is_pre_vote && vote.leader_id >= request.vote.leader_id);
        Ok(higher_vote.map(|vote| VoteResponse::new(Vote { committed: false, ..vote }, None, false)))
    }

    /// Returns the vote that supersedes the leader's `vote`, or `None` if Raft may decide.
    fn check_leader(&self, vote: &Vote) -> Result<Option<Vote>, RpcError> {
        let higher_vote = self.get_floor()?.vote.filter(|floor| floor.leader_id > vote.leader_id);
        Ok(higher_vote.map(|vote| Vote { committed: false, ..vote }))
    }
}

/// Whether every quorum of `membership` has a voter that is neither `own_id` nor in `silent_peers`.
fn covers_every_quorum(membership: &StoredMembership, own_id: NodeId, silent_peers: &[NodeId]) -> bool {
    let covers = |voters: &BTreeSet<NodeId>| {
        let unknown_count = voters.iter().filter(|id| **id == own_id || silent_peers.contains(id)).count();
        let is_sole_voter = voters.len() == 1 && voters.contains(&own_id);
        is_sole_voter || unknown_count <= voters.len() / 2
    };
    membership.log_id().is_some() && membership.get_joint_config().iter().all(covers)
}

impl Member {
    /// Answers the probe of a node whose state has `peer_version`.
    pub fn get_position(&self, peer_version: u64) -> RaftPosition {
        let state = self.get_state();
        let (vote, last_log_id) = {
            let log = self.log.lock();
            (log.vote, log.get_last_id())
        };
        RaftPosition {
            stored: Floor { vote, last_log_id },
            floor: self.gate.floor.lock().unwrap_or_default(),
            membership: StoredMembership::clone(&self.get_membership()),
            version: state.version,
            members: if state.version > peer_version { merge_contacts(&state, []) } else { Vec::new() },
            loss_declarations: self.outbox.lock().list_declarations(),
        }
    }

    /// Probes the voters until the gate is open and the log has reached the floor.
    pub async fn recover(self: Arc<Self>) {
        // A sole voter sends no vote request for the gate to refuse, and an old snapshot can name this node as one.
        self.raft.runtime_config().elect(false);
        let mut interval = MIN_PROBE_INTERVAL;
        // The seeds know the present voters if all the voters on this node's disk have left.
        let mut peers: BTreeSet<NodeId> = self.seeds.iter().copied().chain(self.list_other_voters()).collect();
        let mut floor = loop {
            if let Some(floor) = self.probe_voters(&mut peers).await {
                break floor;
            }
            tokio::time::sleep(interval).await;
            interval = (interval * 2).min(MAX_PROBE_INTERVAL);
        };
        *self.gate.floor.lock() = Some(floor);
        tracing::info!(version = self.get_state().version, "the control plane has recovered");

        // Spare a cluster that has just started the election timeout. A pre-vote disturbs no leader.
        let rank = self.get_membership().voter_ids().position(|id| id == self.id);
        if let Some(rank) = rank {
            tokio::time::sleep(ELECTION_STAGGER * (rank as u32 + 1)).await;
            if self.get_leader().is_none() && self.log.lock().get_last_id() >= floor.last_log_id {
                let _ = self.raft.trigger().elect(true).await;
            }
        }

        // The floor may be an uncommitted entry that its only holder loses later, which no candidate
        // could then reach. Any later probe that covers every quorum is as valid as the first.
        while self.log.lock().get_last_id() < floor.last_log_id {
            let next_version = floor.last_log_id.map_or(0, |id| id.index).max(self.get_state().version + 1);
            if tokio::time::timeout(PROBE_TIMEOUT, self.store.wait_for_version(next_version)).await.is_err()
                && let Some(later) = self.probe_voters(&mut peers).await
            {
                floor.last_log_id = floor.last_log_id.min(later.last_log_id);
                *self.gate.floor.lock() = Some(floor);
            }
        }
        *self.gate.floor.lock() = Some(Floor { last_log_id: None, ..floor });
        self.raft.runtime_config().elect(true);
        self.discard_contact_hints().await;
    }

    /// Probes `peers`, adds the voters that they name, and returns the floor if the answers suffice.
    async fn probe_voters(&self, peers: &mut BTreeSet<NodeId>) -> Option<Floor> {
        peers.remove(&self.id);
        let version = self.get_state().version;
        let answers = join_all(peers.iter().map(|peer| self.call(*peer, Probe { version }, PROBE_TIMEOUT))).await;
        let answers = peers.iter().zip(answers).filter_map(|(peer, answer)| Some((*peer, answer.ok()?)));
        let positions: BTreeMap<NodeId, RaftPosition> =
            answers.chain([(self.id, self.get_position(version))]).collect();
        positions.values().for_each(|position| self.add_reported_members(position.version, &position.members));
        for declaration in positions.values().flat_map(|position| &position.loss_declarations) {
            self.save_loss_declaration(declaration.clone()).await;
        }
        // A later log overrides the uncommitted membership entries of an earlier one.
        let newest =
            positions.values().max_by_key(|position| (position.stored.last_log_id, *position.membership.log_id()))?;
        peers.extend(newest.membership.voter_ids());

        // An old state may still list a node as lost that has since returned.
        let version = self.get_state().version;
        let is_state_current = positions.values().all(|position| position.version <= version);
        let awaited_peers: Vec<NodeId> = (newest.membership.voter_ids())
            .filter(|node| {
                let is_lost = is_state_current && self.is_declared_lost(*node);
                !is_lost && !positions.contains_key(node)
            })
            .collect();
        self.gate.awaited_peers.lock().clone_from(&awaited_peers);
        if !covers_every_quorum(&newest.membership, self.id, &awaited_peers) {
            return None;
        }
        // Only voters count: a learner's log may end with an entry that no candidate has.
        let voter_positions = newest.membership.voter_ids().filter_map(|node| Some((node, positions.get(&node)?)));
        let floors = voter_positions.map(|(node, position)| {
            // A peer's floor stands for entries that it may have lost and a silent voter may hold.
            match node == self.id || awaited_peers.is_empty() {
                true => position.stored,
                false => position.stored.merge(position.floor),
            }
        });
        Some(floors.fold(Floor::default(), Floor::merge))
    }

    pub async fn handle_append(&self, Append(request): Append) -> Result<<Append as Message>::Response, RpcError> {
        if let Some(vote) = self.gate.check_leader(&request.vote)? {
            return Ok(Err(StreamAppendError::HigherVote(vote)));
        }
        self.check_append(&request)?;
        self.liveness.record_append();
        let result = self.raft.append_entries(request).await.map_err(RpcError::new)?;
        Ok(result.map_err(Into::into))
    }

    pub async fn handle_vote(&self, message: RequestVote) -> Result<VoteResponse<Types>, RpcError> {
        if self.is_diverged() {
            return Err(RpcError::new("the node is diverged"));
        }
        match self.gate.check_vote(&message.request, message.is_pre_vote)? {
            Some(refusal) => Ok(refusal),
            None if message.is_pre_vote => self.raft.pre_vote(message.request).await.map_err(RpcError::new),
            None => self.raft.vote(message.request).await.map_err(RpcError::new),
        }
    }

    pub async fn handle_snapshot_offer(&self, sender: NodeId, offer: SnapshotOffer) -> Result<Vote, RpcError> {
        match self.gate.check_leader(&offer.vote)? {
            Some(vote) => Ok(vote),
            None => self.install_snapshot(sender, offer).await,
        }
    }
}
