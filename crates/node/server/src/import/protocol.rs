//! The messages of an import.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use cbb_api::ApiError;
use cbb_control_state::{ControlState, DiskOwner, EraMark, MergedHistory, RevocationHead};
use cbb_format::{ChainId, FleetId, Hash, NodeId, SequenceRange, SequenceSet, ShardId, StreamClass};
use cbb_replica::{ForeignStream, ReplicaRanges};
use cbb_storage::cold::ObjectName;
use serde::{Deserialize, Serialize};

/// Why an import has stopped. It can be repeated.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("{0} has no control state and no records; name a node's data_directory")]
    NoNodeDirectory(std::path::PathBuf),
    #[error("cannot read the data directory: {0}")]
    Disk(String),
    /// Repeating the request cannot succeed.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Api(#[from] ApiError),
}

impl From<cbb_consensus::ControlError> for ImportError {
    fn from(error: cbb_consensus::ControlError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// One step of an import.
#[derive(Serialize, Deserialize)]
pub enum ImportRequest {
    /// Marks `robots` and the owners of `chains` as pending.
    Begin { fleet: Option<FleetId>, robots: BTreeSet<String>, chains: BTreeSet<ChainId> },
    /// Commits what only `state` has. It is from the disk of `owner`.
    Merge { state: Box<ControlState>, owner: Option<NodeId> },
    /// Asks which entries of a stream the replicas hold.
    Compare(ForeignStream),
    /// Reads a part of an object of the shared archive. The replicas lack its records if their robot has another id here.
    ReadObject { object: ObjectName, range: Range<u64> },
    /// Verifies and saves the concatenated records of one stream.
    Save(Bytes),
    /// Records entries whose receipts on the disk precede a revocation. The replicas can have them with later receipts.
    AddRevocationHeads(Vec<RevocationHead>),
    /// Registers the chains of the disk's transparency log, each with its shard. `Compare` and `Save` then accept them.
    AddLogChains(BTreeMap<ChainId, ShardId>),
    /// Verifies and saves one chain of the audit log.
    SaveAuditChain { chain: Hash, bytes: Bytes },
    /// Closes the gaps that `history` explains, unless the cluster has lost the state `merged_at`, which has its changes.
    CloseGaps { history: Box<MergedHistory>, merged_at: EraMark },
    /// Ends the import. It names `complete_disk` if the replicas now have everything of that disk. The disk has states of
    /// the other histories with `fork_eras`.
    Finish { complete_disk: Option<DiskOwner>, fork_eras: BTreeSet<u64> },
    /// Asks which entries of one page of `sequences` the replicas hold without an unexpired payload.
    FindMissingPayloads { stream: (ChainId, StreamClass), sequences: SequenceRange },
    /// Puts back the missing payloads that the concatenated `records` have.
    RestorePayloads { stream: (ChainId, StreamClass), records: Bytes },
}

/// The entries of one page that lack an unexpired payload, and the first sequence of the next page.
pub(super) type MissingPayloads = (SequenceSet, Option<u64>);

/// The result of an [`ImportRequest`]. The fields that do not apply are empty.
#[derive(Default, Serialize, Deserialize)]
pub struct ImportResponse {
    pub(super) replicas: Vec<ReplicaRanges>,
    /// When keys of the compared stream's robot were revoked. It is empty for a removed node, whose receipts prove nothing.
    pub(super) revocation_times: BTreeSet<i64>,
    pub(super) refused_ranges: Vec<(SequenceRange, String)>,
    pub(super) refused_changes: Vec<String>,
    /// Identifies the history of a merged state, unless that is the cluster's own.
    pub(super) fork_era: Option<u64>,
    /// Whether the cluster needs the records of the merged state's transparency log.
    pub(super) needs_log: bool,
    /// The bytes of an object, or why they cannot be read.
    pub(super) object_bytes: Option<Result<Bytes, String>>,
    pub(super) pending_closure: Option<PendingClosure>,
    /// Whether the replicas can hold entries of the compared stream without their unexpired payloads.
    pub(super) can_lack_payloads: bool,
    pub(super) missing_payloads: MissingPayloads,
}

/// The arguments of the [`ImportRequest::CloseGaps`] that follows the records of a merged state.
#[derive(Serialize, Deserialize)]
pub(super) struct PendingClosure {
    pub history: Box<MergedHistory>,
    pub merged_at: EraMark,
    /// Whether a pending import awaits other disks for the records that this disk omits.
    pub tolerates_omissions: bool,
}

/// The way from the reader of a disk to a member.
pub(super) trait ImportChannel: Sync {
    /// How many robots a sender transfers at a time. Each has one request in flight.
    const MAX_CONCURRENT_ROBOTS: usize = 8;

    fn send_request(&self, request: ImportRequest) -> impl Future<Output = Result<ImportResponse, ImportError>> + Send;
}
