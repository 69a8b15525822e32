//! Passes each request of a peer to the component that answers it.

use std::sync::Arc;

use bytes::Bytes;
use cbb_format::NodeId;
use openraft::ReadPolicy;
use openraft::raft::{StreamAppendError, VoteResponse};

use crate::answer_changes::AnswerConfirmer;
use crate::contacts::ContactTable;
use crate::encoding::{decode, encode};
use crate::era_check::EraCheck;
use crate::follower::Follower;
use crate::liveness::Liveness;
use crate::log_appender::{LogAppender, describe_raft_error};
use crate::member::Member;
use crate::messages::*;
use crate::moves::ShardMover;
use crate::outbox::OutboxService;
use crate::peer_client::{LocalHandler, PeerClient};
use crate::raft::{Types, Vote, seed_random};
use crate::recovery::Recovery;
use crate::resynchronization::Divergence;
use crate::transport::Transport;

/// The handler of all requests.
pub(crate) struct Dispatcher {
    member: Arc<Member>,
    liveness: Arc<Liveness>,
    divergence: Arc<Divergence>,
    era_check: Arc<EraCheck>,
    answer_confirmer: Arc<AnswerConfirmer>,
    outbox: Arc<OutboxService>,
    follower: Arc<Follower>,
    recovery: Arc<Recovery>,
    mover: Arc<ShardMover>,
    contact_table: Arc<ContactTable>,
    appender: LogAppender,
}

impl Dispatcher {
    #[expect(clippy::too_many_arguments, reason = "each request has its own component")]
    pub fn new(
        member: &Arc<Member>,
        liveness: &Arc<Liveness>,
        divergence: &Arc<Divergence>,
        era_check: &Arc<EraCheck>,
        answer_confirmer: &Arc<AnswerConfirmer>,
        outbox: &Arc<OutboxService>,
        follower: &Arc<Follower>,
        recovery: &Arc<Recovery>,
        mover: &Arc<ShardMover>,
        contact_table: &Arc<ContactTable>,
    ) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            liveness: liveness.clone(),
            divergence: divergence.clone(),
            era_check: era_check.clone(),
            answer_confirmer: answer_confirmer.clone(),
            outbox: outbox.clone(),
            follower: follower.clone(),
            recovery: recovery.clone(),
            mover: mover.clone(),
            contact_table: contact_table.clone(),
            appender: LogAppender::new(member),
        })
    }

    /// Makes this the handler of the requests from `transport`, and of the calls of `client` to its own node.
    pub fn register(self: &Arc<Self>, client: &PeerClient, transport: &dyn Transport) {
        let weak_dispatcher = Arc::downgrade(self);
        client.set_local_handler(weak_dispatcher.clone());
        transport.set_handler(Arc::new(move |sender, request| {
            let dispatcher = weak_dispatcher.upgrade();
            Box::pin(async move {
                match dispatcher {
                    Some(dispatcher) => dispatcher.handle_encoded_request(sender, request).await,
                    None => Bytes::new(),
                }
            })
        }));
    }

    /// Answers the encoded request of `sender`.
    pub async fn handle_encoded_request(&self, sender: NodeId, request: Bytes) -> Bytes {
        self.liveness.record_contact(sender);
        match decode(&request) {
            Ok(request) => seed_random(&self.member.platform, self.handle_request(sender, request)).await,
            Err(error) => encode(&Err::<(), _>(RpcError::new(error))),
        }
    }

    pub async fn handle_append(&self, Append(request): Append) -> Result<<Append as Message>::Response, RpcError> {
        if let Some(vote) = self.member.gate.check_leader(&request.vote)? {
            return Ok(Err(StreamAppendError::HigherVote(vote)));
        }
        self.divergence.check_append(&request)?;
        self.liveness.record_append();
        let result = self.member.raft.append_entries(request).await.map_err(RpcError::new)?;
        Ok(result.map_err(Into::into))
    }

    pub async fn handle_vote(&self, message: RequestVote) -> Result<VoteResponse<Types>, RpcError> {
        if self.divergence.is_diverged() {
            return Err(RpcError::new("the node is diverged"));
        }
        match self.member.gate.check_vote(&message.request, message.is_pre_vote)? {
            Some(refusal) => Ok(refusal),
            None if message.is_pre_vote => self.member.raft.pre_vote(message.request).await.map_err(RpcError::new),
            None => self.member.raft.vote(message.request).await.map_err(RpcError::new),
        }
    }

    pub async fn handle_snapshot_offer(&self, sender: NodeId, offer: SnapshotOffer) -> Result<Vote, RpcError> {
        match self.member.gate.check_leader(&offer.vote)? {
            Some(vote) => Ok(vote),
            None => self.follower.install_snapshot(sender, offer).await,
        }
    }
}

impl LocalHandler for Dispatcher {
    fn handle_request(&self, sender: NodeId, request: Request) -> futures::future::BoxFuture<'_, Bytes> {
        fn respond<M: Message>(response: Result<M::Response, RpcError>) -> Bytes {
            encode(&response)
        }
        Box::pin(async move {
            match request {
                Request::Append(message) => respond::<Append>(self.handle_append(message).await),
                Request::RequestVote(message) => respond::<RequestVote>(self.handle_vote(message).await),
                Request::TransferLeader(TransferLeader(request)) => respond::<TransferLeader>(
                    self.member.raft.handle_transfer_leader(request).await.map_err(RpcError::new),
                ),
                Request::SnapshotOffer(offer) => {
                    respond::<SnapshotOffer>(self.handle_snapshot_offer(sender, offer).await)
                }
                Request::ReadSnapshot(message) => respond::<ReadSnapshot>(self.follower.read_snapshot_chunk(message)),
                Request::FetchDelta(message) => {
                    respond::<FetchDelta>(Ok(self.follower.wait_for_delta(message.applied).await))
                }
                Request::Probe(Probe { version }) => respond::<Probe>(Ok(self.recovery.get_position(version))),
                Request::Propose(message) => respond::<Propose>(self.appender.append(message).await),
                Request::ConfirmVersion(ConfirmVersion(position)) => {
                    let read_id =
                        self.member.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(describe_raft_error);
                    let is_diverged = self.divergence.contradicts_position(&position, true);
                    respond::<ConfirmVersion>(read_id.map(|read_id| (!is_diverged).then_some(read_id.index())))
                }
                Request::ReadLastIndex(ReadLastIndex { needs_continuity }) => {
                    respond::<ReadLastIndex>(match needs_continuity && !self.era_check.has_run_since_check() {
                        true => Err(RpcError::new("the node has not confirmed a checked era since its start")),
                        false => self.member.gate.get_last_index(),
                    })
                }
                Request::FindAnswerChange(request) => {
                    respond::<FindAnswerChange>(self.answer_confirmer.handle_answer_change_search(request))
                }
                Request::ReadContinuity(ReadContinuity) => {
                    let position = self.era_check.has_run_since_check().then(|| self.divergence.get_applied_position());
                    respond::<ReadContinuity>(Ok(position))
                }
                Request::StoreAnnouncement(StoreAnnouncement { version }) => {
                    respond::<StoreAnnouncement>(Ok(self.mover.store_announcement(version).await))
                }
                Request::MeasureShards(MeasureShards) => {
                    self.member.measurement_request.notify_one();
                    respond::<MeasureShards>(Ok(()))
                }
                Request::ShareAddresses(ShareAddresses { version, members, pending_addresses }) => {
                    self.contact_table.add_reported_members(version, &members);
                    self.contact_table.add_pending_addresses(pending_addresses);
                    respond::<ShareAddresses>(Ok(()))
                }
                Request::Ping(ping) => {
                    self.liveness.record_ping(sender, ping);
                    respond::<Ping>(Ok(self.member.is_leader()))
                }
                Request::ReadOutbox(ReadOutbox { robot }) => {
                    // A finding leaves the outbox only after the state has it, so read in this order.
                    let findings = self.outbox.list_pending_findings(robot);
                    respond::<ReadOutbox>(Ok((self.member.get_state().version, findings)))
                }
                Request::StoreFindings(StoreFindings(findings)) => {
                    respond::<StoreFindings>(self.outbox.store_findings(findings).await.map_err(RpcError::new))
                }
                Request::LossDeclaration(declaration) => {
                    self.outbox.save_loss_declaration(declaration).await;
                    respond::<LossDeclaration>(Ok(()))
                }
            }
        })
    }
}
