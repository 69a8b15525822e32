//! The requests that nodes send each other, and their responses.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::placement::DiskUsage;
use cbb_control_state::{CommandError, ControlState, EraMark, NodeStatus, Precondition};
use cbb_format::{Finding, NodeId, RobotId};
use cbb_protocol::Peer;
use openraft::alias::SnapshotMetaOf;
use openraft::raft::{
    AppendEntriesRequest, StreamAppendError, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::encoding::{decode, encode};
use crate::raft::{CommandResults, LogId, Proposal, StoredMembership, Types, Vote};
use crate::transport::Transport;

/// Why a request got no response. Every request may be retried.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub(crate) struct RpcError(pub String);

impl RpcError {
    pub fn new(reason: impl ToString) -> Self {
        Self(reason.to_string())
    }
}

/// A request with its response type.
pub(crate) trait Message: Into<Request> {
    type Response: Serialize + DeserializeOwned;
}

/// Sends `message` to `node` and decodes the response.
pub(crate) async fn call<M: Message>(
    transport: &dyn Transport,
    node: NodeId,
    message: M,
    timeout: Duration,
) -> Result<M::Response, RpcError> {
    let response = transport.call(node, encode(&message.into()), timeout).await.map_err(RpcError)?;
    decode_response::<M>(&response)
}

pub(crate) fn decode_response<M: Message>(bytes: &[u8]) -> Result<M::Response, RpcError> {
    decode(bytes).map_err(RpcError::new)?
}

macro_rules! define_requests {
    ($($message:ident => $response:ty,)*) => {
        /// Any request. Variants are encoded by position, so add new ones at the end.
        #[derive(Serialize, Deserialize)]
        pub(crate) enum Request {
            $($message($message),)*
        }

        $(
            impl From<$message> for Request {
                fn from(message: $message) -> Self {
                    Self::$message(message)
                }
            }

            impl Message for $message {
                type Response = $response;
            }
        )*
    };
}

define_requests! {
    Append => Result<Option<LogId>, StreamAppendError<Types>>,
    RequestVote => VoteResponse<Types>,
    TransferLeader => TransferLeaderResponse<Types>,
    SnapshotOffer => Vote,
    ReadSnapshot => Bytes,
    FetchDelta => Delta,
    Probe => RaftPosition,
    Propose => ProposeResponse,
    ConfirmVersion => Option<u64>,
    Ping => bool,
    ReadOutbox => (u64, Vec<Finding>),
    LossDeclaration => (),
    ReadLastIndex => u64,
    StoreAnnouncement => Option<bool>,
    StoreFindings => (),
    ReadContinuity => Option<AppliedPosition>,
    FindAnswerChange => u64,
    MeasureShards => (),
    ShareAddresses => (),
}

/// Raft's AppendEntries.
#[derive(Serialize, Deserialize)]
pub(crate) struct Append(pub AppendEntriesRequest<Types>);

/// Raft's RequestVote or PreVote.
#[derive(Serialize, Deserialize)]
pub(crate) struct RequestVote {
    pub request: VoteRequest<Types>,
    pub is_pre_vote: bool,
}

/// Announces the successor of a leader that steps down.
#[derive(Serialize, Deserialize)]
pub(crate) struct TransferLeader(pub TransferLeaderRequest<Types>);

/// Asks the receiver to download and install the sender's snapshot. The response is its vote.
#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotOffer {
    pub vote: Vote,
    pub meta: SnapshotMetaOf<Types>,
    pub size: u64,
}

/// Reads one chunk of the snapshot that ends at `log_id`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadSnapshot {
    pub log_id: Option<LogId>,
    pub offset: u64,
}

/// Waits briefly for committed entries after `applied`.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchDelta {
    pub applied: AppliedPosition,
}

/// The response to [`FetchDelta`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Delta {
    /// The source has nothing newer. Unless the leader replicates to it, another source may have.
    Unchanged {
        is_source_current: bool,
    },
    Entries(AppendEntriesRequest<Types>),
    Snapshot(SnapshotOffer),
    /// The sender has applied an entry that the source's history lacks.
    Diverged,
}

/// Asks for the receiver's [`RaftPosition`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Probe {
    /// The version of the sender's state.
    pub version: u64,
}

/// What a node has promised and stored in Raft.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RaftPosition {
    pub stored: Floor,
    pub floor: Floor,
    pub membership: StoredMembership,
    pub version: u64,
    /// Empty unless `version` is above the probe's.
    pub members: Vec<Peer>,
    pub loss_declarations: Vec<LossDeclaration>,
}

/// Asks the leader to commit a proposal, if `preconditions` hold directly before it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Propose {
    pub proposal: Proposal,
    pub preconditions: Vec<Precondition>,
}

/// The response to [`Propose`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ProposeResponse {
    /// The version that shows the effects of the proposal.
    pub version: u64,
    /// The results of the first attempt that was committed. There are none if its preconditions did not hold.
    pub results: CommandResults,
    /// Why the preconditions did not hold in this attempt.
    pub refusal: Option<CommandError>,
}

/// Asks the leader for a version that includes everything committed so far. There is none for a diverged sender.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmVersion(pub AppliedPosition);

/// Asks a voter for the highest log index that it can have acknowledged.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadLastIndex {
    /// Whether the voter must have run since a checked era.
    pub needs_continuity: bool,
}

/// Asks a voter for the index of its last entry after `log_id` on which an answer can depend, or else that of `log_id`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FindAnswerChange {
    pub log_id: LogId,
    /// The era of the state at `log_id`.
    pub era: u64,
}

/// Asks a voter for its position, if it has run since a checked era.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadContinuity;

/// Tells the receiver that the sender is alive. The response is whether the receiver leads a majority.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping {
    pub can_vote: bool,
    pub is_serving: bool,
    pub is_unwritable: bool,
    pub vote: Option<Vote>,
    /// Only pings to the leader have it.
    pub disk_usage: Option<Arc<DiskUsage>>,
}

/// Reads the receiver's version and its uncommitted findings. With `robot`, reads only the findings about that robot.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadOutbox {
    pub robot: Option<RobotId>,
}

/// Waits briefly for the receiver's durable state to reach `version`. If it does, the response is whether it serves.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoreAnnouncement {
    pub version: u64,
}

/// Asks the receiver to add the measured sizes of its shards to its later pings.
#[derive(Serialize, Deserialize)]
pub(crate) struct MeasureShards;

/// Tells a node that may know no peer's address where the peers are.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ShareAddresses {
    pub version: u64,
    /// The members at `version`.
    pub members: Vec<Peer>,
    pub pending_addresses: Vec<PendingAddress>,
}

/// An operator's change of a node's address that no majority has committed yet.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PendingAddress {
    pub node: NodeId,
    /// The change ends when the state has another address than this one.
    pub registered_address: String,
    pub address: String,
    /// Orders two changes of one node.
    pub time: i64,
}

/// Asks the receiver to keep these findings durably until the control state has them.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoreFindings(pub Vec<Finding>);

/// An operator's statement that a node's data is gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LossDeclaration {
    pub node: NodeId,
    pub time: i64,
    pub actor: String,
}

impl LossDeclaration {
    pub fn is_recorded(&self, state: &ControlState) -> bool {
        state.nodes.get(self.node).is_some_and(|node| {
            node.status.is_gone()
                || node
                    .status_history
                    .iter()
                    .any(|change| change.status == NodeStatus::Lost && change.time == self.time)
        })
    }
}

/// The highest vote and log id that a node has acknowledged, or can have before its start.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Floor {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

impl Floor {
    pub fn merge(self, other: Self) -> Self {
        Self {
            vote: self.vote.into_iter().chain(other.vote).max_by_key(|vote| vote.leader_id),
            last_log_id: self.last_log_id.max(other.last_log_id),
        }
    }
}

/// The end of what a node has applied.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct AppliedPosition {
    pub log_id: Option<LogId>,
    /// `None` before the first era. Log ids alone repeat after a rollback.
    pub head: Option<EraMark>,
}
