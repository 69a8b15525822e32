//! Sends openraft's messages to other voters.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::NodeId;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};

use crate::messages::{self, Message, RpcError};
use crate::raft::state_machine::Snapshot;
use crate::raft::{Types, Vote};
use crate::transport::Transport;
use crate::voting_gate::VotingGate;

/// The timeout of every message. A download outlasts its snapshot offer, which the leader repeats.
const RAFT_TIMEOUT: Duration = Duration::from_secs(3);

/// Creates the connections of this node's Raft instance.
#[derive(Clone)]
pub(crate) struct Network {
    pub transport: Arc<dyn Transport>,
    pub gate: Arc<VotingGate>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Connection;

    async fn new_client(&mut self, target: NodeId, _node: &EmptyNode) -> Connection {
        Connection { network: self.clone(), target }
    }
}

/// The connection to one voter.
pub(crate) struct Connection {
    network: Network,
    target: NodeId,
}

fn convert_error(error: RpcError) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl Connection {
    async fn call<M: Message>(&self, message: M, timeout: Duration) -> Result<M::Response, Unreachable<Types>> {
        // A leader whose disk fails falls silent, so that another voter takes over.
        self.network.gate.check_open().map_err(convert_error)?;
        messages::call(&*self.network.transport, self.target, message, timeout).await.map_err(convert_error)
    }

    /// A candidacy includes a vote for this node itself, so the gate applies to it as well.
    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.network.gate.check_vote(&request, is_pre_vote).map_err(convert_error)? {
            Some(refusal) => Ok(refusal),
            None => Ok(self.call(messages::RequestVote { request, is_pre_vote }, RAFT_TIMEOUT).await?),
        }
    }
}

impl RaftNetworkV2<Types> for Connection {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        Ok(self.call(messages::Append(request), RAFT_TIMEOUT).await?.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let offer = messages::SnapshotOffer { vote, meta: snapshot.meta, size: snapshot.snapshot.len() as u64 };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            response = self.call(offer, RAFT_TIMEOUT) => Ok(SnapshotResponse::new(response?)),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(messages::TransferLeader(request), RAFT_TIMEOUT).await?)
    }
}
