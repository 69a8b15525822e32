//! Delivers committed entries to the nodes that the leader does not replicate to.
//!
//! A node that is not a voter, is still recovering or is cut off from the leader long-polls a voter.
//! The voter answers with committed entries only, under the vote of the last leader that it followed,
//! whose log holds them. The node passes them to its Raft instance as if that leader had sent them,
//! and acknowledges nothing, so this path never contributes to a quorum.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::NodeId;
use cbb_platform::WorkClass;
use openraft::LogIdOptionExt;
use openraft::raft::AppendEntriesRequest;

use crate::bootstrap::NO_LEADER;
use crate::contacts::ContactTable;
use crate::encoding::Frame;
use crate::liveness::Liveness;
use crate::member::Member;
use crate::messages::{AppliedPosition, ConfirmVersion, Delta, FetchDelta, ReadSnapshot, RpcError, SnapshotOffer};
use crate::peer_client::PeerClient;
use crate::raft::state_machine::{AppliedState, SNAPSHOT_FILE_NAME, Snapshot};
use crate::raft::{LogId, Vote};
use crate::resynchronization::Divergence;

/// How long a source holds a request when it has nothing new.
const LONG_POLL_DURATION: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_millis(2500);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;
const SNAPSHOT_CHUNK_TIMEOUT: Duration = Duration::from_secs(10);

/// Fetches and serves deltas and snapshots.
pub(crate) struct Follower {
    member: Arc<Member>,
    liveness: Arc<Liveness>,
    contact_table: Arc<ContactTable>,
    client: Arc<PeerClient>,
    divergence: Arc<Divergence>,
    /// Held while a peer's snapshot is downloaded and installed.
    snapshot_download: tokio::sync::Mutex<()>,
}

impl Follower {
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
            snapshot_download: Default::default(),
        })
    }

    /// Fetches deltas whenever the leader does not send entries to this node.
    pub async fn follow_deltas(self: Arc<Self>) {
        // Starting at the node's id spreads the followers over the voters.
        let mut source_index = self.member.id.0 as usize;
        let mut failure_count = 0;
        loop {
            let mut sources = self.member.list_other_voters();
            if failure_count >= sources.len() {
                // All voters that this node knows may have left the cluster.
                sources.extend(self.member.seeds.iter().filter(|seed| **seed != self.member.id));
                sources.extend(
                    self.member.get_state().nodes.iter_members().map(|node| node.id).filter(|id| *id != self.member.id),
                );
            }
            if sources.is_empty() || self.member.is_leader() || self.liveness.has_recent_append() {
                tokio::time::sleep(2 * RETRY_INTERVAL).await;
                continue;
            }
            let source = sources[source_index % sources.len()];
            if let Err(error) = self.fetch_delta(source).await {
                tracing::debug!(%source, %error, "cannot fetch a control state delta");
                source_index += 1;
                failure_count += 1;
                tokio::time::sleep(RETRY_INTERVAL).await;
            } else {
                failure_count = 0;
            }
        }
    }

    /// Returns the vote under which this node may store entries that were committed under `vote`.
    ///
    /// Raft would take a vote for this node as a won election, whatever the disk has lost since the election. A node
    /// that is still recovering is not the leader, so it stores the entries under a later term that has no leader.
    fn convert_vote(&self, vote: Vote) -> Result<Vote, RpcError> {
        match vote.leader_id.node_id == self.member.id {
            false => Ok(vote),
            true if self.member.gate.check_open().is_err() => {
                Ok(Vote::new_committed(vote.leader_id.term + 1, NO_LEADER))
            }
            true => Err(RpcError::new("the source still follows this node's former leadership")),
        }
    }

    async fn fetch_delta(&self, source: NodeId) -> Result<(), RpcError> {
        let applied = self.divergence.get_applied_position();
        let delta = self.client.call(source, FetchDelta { applied }, FETCH_TIMEOUT).await?;
        // A leader has sent entries meanwhile. The source has not compared those, and may have a history that was lost.
        if self.member.store.get_log_id() != applied.log_id {
            return Ok(());
        }
        match delta {
            // The source can be the diverged one, so only a leader decides.
            Delta::Diverged => Err(match self.client.call(source, ConfirmVersion(applied), FETCH_TIMEOUT).await? {
                None => self.divergence.record_divergence(source),
                Some(_) => RpcError::new("the source has changed its verdict"),
            }),
            Delta::Unchanged { is_source_current: true } => Ok(()),
            Delta::Unchanged { is_source_current: false } => {
                Err(RpcError::new("the leader does not replicate to the source"))
            }
            Delta::Entries(mut request) => {
                request.vote = self.convert_vote(request.vote)?;
                let version = request.leader_commit.index().unwrap_or(0);
                let append = async {
                    self.member.raft.append_entries(request).await.map_err(RpcError::new)?.map_err(RpcError::new)?;
                    self.member.store.wait_for_version(version).await;
                    Ok(())
                };
                tokio::time::timeout(SNAPSHOT_CHUNK_TIMEOUT, append).await.map_err(RpcError::new)?
            }
            Delta::Snapshot(mut offer) => {
                offer.vote = self.convert_vote(offer.vote)?;
                let offered_vote = offer.vote;
                match self.install_snapshot(source, offer).await? == offered_vote {
                    true => Ok(()),
                    false => Err(RpcError::new("the source follows a superseded leader")),
                }
            }
        }
    }

    /// Returns what a node that has applied the log up to `position` lacks.
    pub async fn wait_for_delta(&self, position: AppliedPosition) -> Delta {
        let (applied, next_index) = (position.log_id, position.log_id.next_index());
        let _ = tokio::time::timeout(LONG_POLL_DURATION, self.member.store.wait_for_version(next_index.max(1))).await;
        let (end_index, is_leader) = (self.member.store.get_log_id().next_index(), self.member.is_leader());
        if self.divergence.contradicts_position(&position, is_leader) {
            // A source that has already applied more answers without the long poll.
            tokio::time::sleep(LONG_POLL_DURATION / 2).await;
            return Delta::Diverged;
        }
        // If the requester is ahead of this node, the requester asks further sources. Only the leader can tell whether
        // the requester has diverged.
        let is_source_current = next_index <= end_index && (is_leader || self.liveness.has_recent_append());
        let unchanged = Delta::Unchanged { is_source_current };
        let snapshot = self.member.store.get_snapshot();
        let log = self.member.log.lock();
        let Some(vote) = log.leader_vote.filter(|_| next_index < end_index) else {
            return unchanged;
        };
        // A log that was lost and a snapshot that was not leave a vote that is too old for the data.
        let is_covered = |log_id: Option<LogId>| log_id.is_some_and(|log_id| log_id.leader_id <= vote.leader_id);
        if log.continues_from(applied) {
            let entries = log.read_message(next_index, end_index);
            let leader_commit = entries.last().map(|entry| entry.log_id);
            if is_covered(leader_commit) {
                return Delta::Entries(AppendEntriesRequest { vote, prev_log_id: applied, entries, leader_commit });
            }
        }
        match snapshot {
            Some(Snapshot { meta, snapshot }) if meta.last_log_id > applied && is_covered(meta.last_log_id) => {
                Delta::Snapshot(SnapshotOffer { vote, meta, size: snapshot.len() as u64 })
            }
            _ => unchanged,
        }
    }

    pub fn read_snapshot_chunk(&self, request: ReadSnapshot) -> Result<Bytes, RpcError> {
        let snapshot = self.member.store.get_snapshot().filter(|snapshot| snapshot.meta.last_log_id == request.log_id);
        let bytes = snapshot.ok_or_else(|| RpcError::new("the snapshot has been replaced"))?.snapshot;
        let start = bytes.len().min(request.offset as usize);
        Ok(bytes.slice(start..bytes.len().min(start + SNAPSHOT_CHUNK_BYTES)))
    }

    /// Downloads the snapshot that `source` offers and installs it. Returns this node's vote.
    pub async fn install_snapshot(&self, source: NodeId, offer: SnapshotOffer) -> Result<Vote, RpcError> {
        let Ok(_download) = self.snapshot_download.try_lock() else {
            return Err(RpcError::new("a snapshot is being installed"));
        };
        // Raft does not read a snapshot that is not ahead of the applied state.
        let bytes = match offer.meta.last_log_id > self.member.store.get_log_id() {
            true => self.download_snapshot(source, &offer).await?,
            false => Bytes::new(),
        };
        if self.divergence.is_current_vote(&offer.vote) && self.is_foreign_snapshot(bytes.clone()).await {
            return Err(self.divergence.record_divergence(source));
        }
        let snapshot = Snapshot { meta: offer.meta, snapshot: bytes };
        let response = self.member.raft.install_full_snapshot(offer.vote, snapshot).await;
        Ok(response.map_err(RpcError::new)?.vote)
    }

    /// Whether the installation of the snapshot in `bytes` would discard changes that only this node has.
    async fn is_foreign_snapshot(&self, bytes: Bytes) -> bool {
        let state = self.member.get_state();
        let compare = move || {
            let snapshot = AppliedState::decode_snapshot(&bytes, SNAPSHOT_FILE_NAME.as_ref()).ok().flatten();
            let head = state.get_head();
            // An unfinished restore has no change of its own.
            snapshot
                .is_some_and(|snapshot| head.version <= snapshot.state.version && !snapshot.state.descends_from(&head))
                && !state.is_being_restored()
        };
        self.member.get_state().lineage.has_eras()
            && self.member.platform.run_blocking(WorkClass::Reserved, compare).await
    }

    async fn download_snapshot(&self, source: NodeId, offer: &SnapshotOffer) -> Result<Bytes, RpcError> {
        let mut bytes = Vec::new();
        while (bytes.len() as u64) < offer.size {
            let request = ReadSnapshot { log_id: offer.meta.last_log_id, offset: bytes.len() as u64 };
            let chunk = self.client.call(source, request, SNAPSHOT_CHUNK_TIMEOUT).await?;
            if chunk.is_empty() {
                break;
            }
            bytes.extend_from_slice(&chunk);
        }
        if Frame::parse(&bytes).is_none() {
            return Err(RpcError(format!("checksum mismatch in the snapshot from node {source}")));
        }
        self.member.stats.snapshots_received.fetch_add(1, Ordering::Relaxed);
        Ok(bytes.into())
    }

    /// Keeps the transport's node table current, and the log short.
    pub async fn watch_state(self: Arc<Self>) {
        let mut receiver = self.member.store.published.subscribe();
        let mut nodes = cbb_control_state::Nodes::default();
        loop {
            let state = receiver.borrow_and_update().clone();
            if state.version > 0 && !state.nodes.ptr_eq(&nodes) {
                nodes = state.nodes.clone();
                self.contact_table.update_contacts();
            }
            if self.member.store.is_snapshot_due() {
                let _ = self.member.raft.trigger().snapshot().await;
            }
            if receiver.changed().await.is_err() {
                return;
            }
        }
    }
}
