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

use crate::contacts::{ContactTable, merge_contacts};
use crate::member::Member;
use crate::messages::{Floor, Probe, RaftPosition};
use crate::outbox::OutboxService;
use crate::peer_client::PeerClient;
use crate::raft::StoredMembership;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The delay between the first candidacies of two voters that recover together.
const ELECTION_STAGGER: Duration = Duration::from_millis(150);

/// Whether every quorum of `membership` has a voter that is neither `own_id` nor in `silent_peers`.
fn covers_every_quorum(membership: &StoredMembership, own_id: NodeId, silent_peers: &[NodeId]) -> bool {
    let covers = |voters: &BTreeSet<NodeId>| {
        let unknown_count = voters.iter().filter(|id| **id == own_id || silent_peers.contains(id)).count();
        let is_sole_voter = voters.len() == 1 && voters.contains(&own_id);
        is_sole_voter || unknown_count <= voters.len() / 2
    };
    membership.log_id().is_some() && membership.get_joint_config().iter().all(covers)
}

/// Probes the voters after this node's start, and answers their probes.
pub(crate) struct Recovery {
    member: Arc<Member>,
    contact_table: Arc<ContactTable>,
    client: Arc<PeerClient>,
    outbox: Arc<OutboxService>,
}

impl Recovery {
    pub fn new(
        member: &Arc<Member>,
        contact_table: &Arc<ContactTable>,
        client: &Arc<PeerClient>,
        outbox: &Arc<OutboxService>,
    ) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            contact_table: contact_table.clone(),
            client: client.clone(),
            outbox: outbox.clone(),
        })
    }

    /// Answers the probe of a node whose state has `peer_version`.
    pub fn get_position(&self, peer_version: u64) -> RaftPosition {
        let state = self.member.get_state();
        let (vote, last_log_id) = {
            let log = self.member.log.lock();
            (log.vote, log.get_last_id())
        };
        RaftPosition {
            stored: Floor { vote, last_log_id },
            floor: self.member.gate.get_floor_or_default(),
            membership: StoredMembership::clone(&self.member.get_membership()),
            version: state.version,
            members: if state.version > peer_version { merge_contacts(&state, []) } else { Vec::new() },
            loss_declarations: self.outbox.list_loss_declarations(),
        }
    }

    /// Probes the voters until the gate is open and the log has reached the floor.
    pub async fn recover(self: Arc<Self>) {
        // A sole voter sends no vote request for the gate to refuse, and an old snapshot can name this node as one.
        self.member.raft.runtime_config().elect(false);
        let mut interval = MIN_PROBE_INTERVAL;
        // The seeds know the present voters if all the voters on this node's disk have left.
        let mut peers: BTreeSet<NodeId> =
            self.member.seeds.iter().copied().chain(self.member.list_other_voters()).collect();
        let mut floor = loop {
            if let Some(floor) = self.probe_voters(&mut peers).await {
                break floor;
            }
            tokio::time::sleep(interval).await;
            interval = (interval * 2).min(MAX_PROBE_INTERVAL);
        };
        self.member.gate.open(floor);
        tracing::info!(version = self.member.get_state().version, "the control plane has recovered");

        // Spare a cluster that has just started the election timeout. A pre-vote disturbs no leader.
        let rank = self.member.get_membership().voter_ids().position(|id| id == self.member.id);
        if let Some(rank) = rank {
            tokio::time::sleep(ELECTION_STAGGER * (rank as u32 + 1)).await;
            if self.member.get_leader().is_none() && self.member.log.lock().get_last_id() >= floor.last_log_id {
                let _ = self.member.raft.trigger().elect(true).await;
            }
        }

        // The floor may be an uncommitted entry that its only holder loses later, which no candidate
        // could then reach. Any later probe that covers every quorum is as valid as the first.
        while self.member.log.lock().get_last_id() < floor.last_log_id {
            let next_version = floor.last_log_id.map_or(0, |id| id.index).max(self.member.get_state().version + 1);
            if tokio::time::timeout(PROBE_TIMEOUT, self.member.store.wait_for_version(next_version)).await.is_err()
                && let Some(later) = self.probe_voters(&mut peers).await
            {
                floor.last_log_id = floor.last_log_id.min(later.last_log_id);
                self.member.gate.open(floor);
            }
        }
        self.member.gate.open(Floor { last_log_id: None, ..floor });
        self.member.raft.runtime_config().elect(true);
        self.contact_table.discard_contact_hints().await;
    }

    /// Probes `peers`, adds the voters that they name, and returns the floor if the answers suffice.
    async fn probe_voters(&self, peers: &mut BTreeSet<NodeId>) -> Option<Floor> {
        peers.remove(&self.member.id);
        let version = self.member.get_state().version;
        let answers =
            join_all(peers.iter().map(|peer| self.client.call(*peer, Probe { version }, PROBE_TIMEOUT))).await;
        let answers = peers.iter().zip(answers).filter_map(|(peer, answer)| Some((*peer, answer.ok()?)));
        let positions: BTreeMap<NodeId, RaftPosition> =
            answers.chain([(self.member.id, self.get_position(version))]).collect();
        positions
            .values()
            .for_each(|position| self.contact_table.add_reported_members(position.version, &position.members));
        for declaration in positions.values().flat_map(|position| &position.loss_declarations) {
            self.outbox.save_loss_declaration(declaration.clone()).await;
        }
        // A later log overrides the uncommitted membership entries of an earlier one.
        let newest =
            positions.values().max_by_key(|position| (position.stored.last_log_id, *position.membership.log_id()))?;
        peers.extend(newest.membership.voter_ids());

        // An old state may still list a node as lost that has since returned.
        let version = self.member.get_state().version;
        let is_state_current = positions.values().all(|position| position.version <= version);
        let awaited_peers: Vec<NodeId> = (newest.membership.voter_ids())
            .filter(|node| {
                let is_lost = is_state_current && self.outbox.is_declared_lost(*node);
                !is_lost && !positions.contains_key(node)
            })
            .collect();
        self.member.gate.set_awaited_peers(awaited_peers.clone());
        if !covers_every_quorum(&newest.membership, self.member.id, &awaited_peers) {
            return None;
        }
        // Only voters count: a learner's log may end with an entry that no candidate has.
        let voter_positions = newest.membership.voter_ids().filter_map(|node| Some((node, positions.get(&node)?)));
        let floors = voter_positions.map(|(node, position)| {
            // A peer's floor stands for entries that it may have lost and a silent voter may hold.
            match node == self.member.id || awaited_peers.is_empty() {
                true => position.stored,
                false => position.stored.merge(position.floor),
            }
        });
        Some(floors.fold(Floor::default(), Floor::merge))
    }
}
