//! Keeps a node out of Raft quorums until it has learned what its disk may have forgotten.
//!
//! A node cannot tell that its disk is old, so after every start it assumes that it has lost votes
//! and entries. It asks enough voters to meet every quorum that it could have been part of, and takes
//! their highest vote and last log id as a floor. From then on it behaves as if it had cast that vote
//! and stored that log: it follows no earlier leader, and supports no candidate with a shorter log,
//! itself included. Until then it neither votes nor acknowledges entries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cbb_format::NodeId;
use futures::future::join_all;
use openraft::raft::{StreamAppendError, VoteRequest, VoteResponse};
use parking_lot::Mutex;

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

/// The highest vote and log id that this node can have acknowledged before its start.
#[derive(Clone, Copy)]
struct Floor {
    vote: Option<Vote>,
    last_log_id: Option<LogId>,
}

/// Decides whether this node may take part in a Raft quorum.
pub(crate) struct VotingGate {
    log: Arc<Journal<Log>>,
    floor: OnceLock<Floor>,
    awaited_peers: Mutex<Vec<NodeId>>,
}

impl VotingGate {
    pub fn new(log: Arc<Journal<Log>>) -> Self {
        Self {
            log,
            floor: OnceLock::new(),
            awaited_peers: Mutex::default(),
        }
    }

    /// Returns the voters that have not answered while recovery is waiting.
    pub fn list_awaited_peers(&self) -> Vec<NodeId> {
        self.awaited_peers.lock().clone()
    }

    pub fn check_open(&self) -> Result<(), RpcError> {
        self.get_floor().map(|_| ())
    }

    fn get_floor(&self) -> Result<Floor, RpcError> {
        if self.log.is_failing() {
            return Err(RpcError::new("the node cannot write its Raft log"));
        }
        self.floor
            .get()
            .copied()
            .ok_or_else(|| RpcError::new("the node is recovering after its start"))
    }

    /// Returns the refusal of `request`, or `None` if Raft may decide it.
    pub fn check_vote(
        &self,
        request: &VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<Option<VoteResponse<Types>>, RpcError> {
        let floor = self.get_floor()?;
        if request.last_log_id < floor.last_log_id {
            return Err(RpcError::new(
                "the candidate's log is behind the log that the node may have lost",
            ));
        }
        // A pre-vote promises nothing, and must pass so that its sender raises its term.
        let higher_vote = floor
            .vote
            .filter(|vote| !is_pre_vote && vote.leader_id >= request.vote.leader_id);
        Ok(higher_vote.map(|vote| {
            VoteResponse::new(
                Vote {
                    committed: false,
                    ..vote
                },
                None,
                false,
            )
        }))
    }

    /// Returns the vote that supersedes the leader's `vote`, or `None` if Raft may decide.
    fn check_leader(&self, vote: &Vote) -> Result<Option<Vote>, RpcError> {
        let higher_vote = self
            .get_floor()?
            .vote
            .filter(|floor| floor.leader_id > vote.leader_id);
        Ok(higher_vote.map(|vote| Vote {
            committed: false,
            ..vote
        }))
    }
}

/// Whether the voters in `answered` meet every quorum of `membership` in a node other than `own_id`,
/// if the voters for which `is_lost` holds are counted as having answered.
fn covers_every_quorum(
    membership: &StoredMembership,
    own_id: NodeId,
    answered: impl Fn(NodeId) -> bool,
    is_lost: impl Fn(NodeId) -> bool,
) -> bool {
    let covers = |voters: &BTreeSet<NodeId>| {
        let unknown_count = voters
            .iter()
            .filter(|id| **id == own_id || !(answered(**id) || is_lost(**id)))
            .count();
        let is_sole_voter = voters.len() == 1 && voters.contains(&own_id);
        is_sole_voter || unknown_count <= voters.len() / 2
    };
    membership.log_id().is_some() && membership.get_joint_config().iter().all(covers)
}

impl Member {
    pub fn get_position(&self) -> RaftPosition {
        let floor = self.gate.floor.get();
        let (vote, last_log_id) = {
            let log = self.log.lock();
            (log.vote, log.get_last_id())
        };
        RaftPosition {
            // What this node may have forgotten counts too, or two restarts in a row could lose it.
            vote: vote
                .into_iter()
                .chain(floor.and_then(|floor| floor.vote))
                .max_by_key(|vote| vote.leader_id),
            last_log_id: last_log_id.max(floor.and_then(|floor| floor.last_log_id)),
            membership: StoredMembership::clone(&self.get_membership()),
            version: self.get_state().version,
            loss_declarations: self.outbox.lock().list_declarations(),
        }
    }

    /// Probes the voters until the gate can open.
    pub async fn recover(self: Arc<Self>) {
        let mut interval = MIN_PROBE_INTERVAL;
        let mut positions = BTreeMap::new();
        let floor = loop {
            if let Some(floor) = self.probe_voters(&mut positions).await {
                break floor;
            }
            tokio::time::sleep(interval).await;
            interval = (interval * 2).min(MAX_PROBE_INTERVAL);
        };
        self.gate.floor.get_or_init(|| floor);
        self.gate.awaited_peers.lock().clear();
        tracing::info!(
            version = self.get_state().version,
            "the control plane has recovered"
        );

        // Spare a cluster that has just started the election timeout. A pre-vote disturbs no leader.
        let rank = self
            .get_membership()
            .voter_ids()
            .position(|id| id == self.id);
        if let Some(rank) = rank {
            tokio::time::sleep(ELECTION_STAGGER * (rank as u32 + 1)).await;
            if self.get_leader().is_none() {
                let _ = self.raft.trigger().elect(true).await;
            }
        }
    }

    /// Adds the answers of the newest known voters to `positions`, and returns the floor if they suffice.
    async fn probe_voters(&self, positions: &mut BTreeMap<NodeId, RaftPosition>) -> Option<Floor> {
        let get_newest_membership = |positions: &BTreeMap<NodeId, RaftPosition>| {
            // A longer log overrides the uncommitted membership entries of a shorter one.
            let newest = positions
                .values()
                .max_by_key(|position| (position.last_log_id, *position.membership.log_id()));
            newest
                .map(|position| position.membership.clone())
                .unwrap_or_default()
        };
        positions.insert(self.id, self.get_position());
        let mut peers: BTreeSet<NodeId> = get_newest_membership(positions).voter_ids().collect();
        // The seeds know the present voters if all the voters on this node's disk have left.
        peers.extend(
            self.list_other_voters()
                .into_iter()
                .chain(self.seeds.iter().copied()),
        );
        peers.remove(&self.id);
        let answers = join_all(
            peers
                .iter()
                .map(|peer| self.call(*peer, Probe, PROBE_TIMEOUT)),
        )
        .await;
        for (peer, position) in peers.into_iter().zip(answers) {
            let Ok(position) = position else { continue };
            for declaration in &position.loss_declarations {
                self.save_loss_declaration(declaration.clone()).await;
            }
            positions.insert(peer, position);
        }

        let membership = get_newest_membership(positions);
        // An old state may still list a node as lost that has since returned.
        let version = self.get_state().version;
        let is_state_current = positions
            .values()
            .all(|position| position.version <= version);
        let is_lost = |node| is_state_current && self.is_declared_lost(node);
        if !covers_every_quorum(
            &membership,
            self.id,
            |node| positions.contains_key(&node),
            is_lost,
        ) {
            *self.gate.awaited_peers.lock() = membership
                .voter_ids()
                .filter(|node| !positions.contains_key(node) && !is_lost(*node))
                .collect();
            return None;
        }
        Some(Floor {
            vote: positions
                .values()
                .filter_map(|position| position.vote)
                .max_by_key(|vote| vote.leader_id),
            last_log_id: positions
                .values()
                .filter_map(|position| position.last_log_id)
                .max(),
        })
    }

    pub async fn handle_append(
        &self,
        Append(request): Append,
    ) -> Result<<Append as Message>::Response, RpcError> {
        if let Some(vote) = self.gate.check_leader(&request.vote)? {
            return Ok(Err(StreamAppendError::HigherVote(vote)));
        }
        self.liveness.record_append();
        let result = self
            .raft
            .append_entries(request)
            .await
            .map_err(RpcError::new)?;
        Ok(result.map_err(Into::into))
    }

    pub async fn handle_vote(&self, message: RequestVote) -> Result<VoteResponse<Types>, RpcError> {
        match self
            .gate
            .check_vote(&message.request, message.is_pre_vote)?
        {
            Some(refusal) => Ok(refusal),
            None if message.is_pre_vote => self
                .raft
                .pre_vote(message.request)
                .await
                .map_err(RpcError::new),
            None => self.raft.vote(message.request).await.map_err(RpcError::new),
        }
    }

    pub async fn handle_snapshot_offer(
        &self,
        sender: NodeId,
        offer: SnapshotOffer,
    ) -> Result<Vote, RpcError> {
        match self.gate.check_leader(&offer.vote)? {
            Some(vote) => Ok(vote),
            None => self.install_snapshot(sender, offer).await,
        }
    }
}
