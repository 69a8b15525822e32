//! The requests that a coordinating node sends to replicas.

use std::collections::BTreeMap;

use bytes::Bytes;
use cbb_causality::Window;
use cbb_evidence::{Request, Searches, SkippedEntries};
use cbb_format::{ChainId, ChainRange, Hash, NameHash, NodeId, RobotId, SequenceRange, SequenceSet, StreamKey};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::lookup::expiry::WindowExpiry;
use crate::lookup::lost_ranges::LostRange;
use crate::lookup::presence_proof::PresenceProof;
use crate::lookup::revoked_keys::Revocations;
use crate::lookup::scope::LookupScope;
use crate::rpc::shard_request::QuorumRead;

/// What a query needs of one robot.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ReadRequest {
    /// The window lookup, with a prefetch of what an evaluation usually requests. If `accepts_seals`, seals may
    /// replace it when the robot was elsewhere.
    Window { accepts_seals: bool },
    /// The window of a robot that was not in service then, if its entries contradict that.
    OutOfService,
    /// The window, if it has entries that name a selected robot or whose `hlc` hides an edge.
    UnselectedRobot,
    /// What an evaluation has requested of each chain.
    Requests(Vec<(ChainId, Request)>),
    /// Only the ranges.
    Ranges,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RobotReadRequest {
    pub(crate) robot: RobotId,
    pub(crate) enrolled_at: i64,
    /// When it last came from another site before the window, or `i64::MIN`.
    pub(crate) moved_at: i64,
    /// When it first left for another site after the window, or `i64::MAX`.
    pub(crate) left_at: i64,
    /// Whether its chains can have been registered out of order, which their genesis entries show.
    pub(crate) needs_genesis: bool,
    /// The chains that were enrolled after the window, each with the bound that this gives for its start.
    pub(crate) later_chains: Vec<(ChainId, i64)>,
    /// For a robot with several chains: the last one that was registered before the window, or else the first.
    pub(crate) window_chain: Option<ChainId>,
    pub(crate) read_request: ReadRequest,
    pub(crate) revocations: Revocations,
    /// The replica that attaches records. Every other one leaves a window to it, unless it expects to hold more of that.
    pub(crate) lookup_node: Option<NodeId>,
    pub(crate) lost_ranges: Vec<LostRange>,
}

/// Asks what a replica holds of some robots, and which of it a query needs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct IndexLookup {
    pub(crate) scope: LookupScope,
    pub(crate) robots: Vec<RobotReadRequest>,
}

/// One replica's view of one robot.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RobotLookup {
    pub(crate) streams: Vec<StreamLookup>,
    /// For a [`ReadRequest::UnselectedRobot`]: whether the searched index had every event of the window.
    pub(crate) is_window_stored: bool,
}

/// One replica's view of one stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct StreamLookup {
    pub(crate) stream: StreamKey,
    pub(crate) ranges: Vec<ChainRange>,
    /// Entries of `ranges` at which those of a lagging replica can end.
    pub(crate) recent_heads: Vec<(u64, Hash)>,
    /// The receipt of the last entry, if there are `recent_heads`.
    pub(crate) head_received_at: Option<i64>,
    /// `None` if the replica left that to another.
    pub(crate) search: Option<Box<StreamSearch>>,
}

/// What one replica's index says that a query needs of one stream.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StreamSearch {
    /// Whether the replica holds one unbroken run from before the window to after it.
    pub(crate) spans_window: bool,
    /// Whether the few entries that another replica holds past this one's head can be read without a search.
    pub(crate) accepts_tail: bool,
    /// Records of `needed`, if they are few and the replica is the robot's `lookup_node`.
    pub(crate) records: Bytes,
    pub(crate) needed: SequenceSet,
    /// The searches whose results are in `needed`.
    pub(crate) searches: Searches,
    /// The entries that can be in the window, and that exceed [`LookupScope::max_undated_entries`].
    pub(crate) undated: SequenceSet,
    /// The last entry of the records that were left out of `needed` for the limit on retained entries.
    pub(crate) last_omitted_retained: Option<u64>,
    /// The sequences from the oldest retained entry, or from an earlier last pose, to the window.
    pub(crate) retained_span: Option<SequenceRange>,
    /// The start of the last record in that span that has an overflow.
    pub(crate) last_overflow: Option<u64>,
    /// The start of the last record in that span that has a recovery.
    pub(crate) last_recovery: Option<u64>,
    /// The archived ranges that the search needed and could not read, and whether each has retained entries.
    pub(crate) unreadable: Vec<(SequenceRange, bool)>,
    /// Whether entries that can declare a loss in the window are unreadable or lost.
    pub(crate) lacks_loss_declaration: bool,
    /// The result of [`crate::lookup::lost_ranges::find_missing_predecessors`].
    pub(crate) missing_predecessors: SequenceSet,
    /// The first sequence of each destroyed extent that can be in the window, and the part of the window that it can be in.
    pub(crate) destroyed_extents: Vec<(u64, Window)>,
    /// Whether the stream has a fork whose records could not be read.
    pub(crate) is_fork_unreadable: bool,
    /// The entries of `needed` that each stand for a tombstone, which another replica need not have yet.
    pub(crate) tombstones: SequenceSet,
    pub(crate) expiry: Option<WindowExpiry>,
    /// The part of `needed` that an answer can do without, because of [`LookupScope::types`].
    pub(crate) skippable: SkippedEntries,
    /// The uncompressed size of the payloads of `needed`, as far as the index tells.
    pub(crate) payload_bytes: u64,
    /// Whether an entry declares a loss that can be in the window.
    pub(crate) has_loss: bool,
    /// Whether the search found `presence`. `needed` then has only the entries that this stands for.
    pub(crate) is_absence: bool,
    /// Shows that the robot was elsewhere.
    pub(crate) presence: Option<Box<PresenceProof>>,
}

impl QuorumRead for IndexLookup {
    const METHOD: &'static str = "query.index_lookup";
    /// In the order of the request.
    type Reply = Vec<RobotLookup>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.robots.iter().map(|read_request| read_request.robot).collect()
    }
}

/// The field of an entry that has a name.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum NameField {
    Zone,
    Type,
}

/// The periods that a robot spent in the caller's sites, and what dates its records.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ScopedStays {
    pub(crate) windows: Vec<Window>,
    pub(crate) enrolled_at: i64,
    pub(crate) clock_error_bound_ns: i64,
}

/// Asks which of `names` any of `robots` has recorded in `field`.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindNames {
    pub(crate) robots: Vec<RobotId>,
    /// For each robot that has been outside the caller's sites. Only its stays inside count.
    pub(crate) stays: BTreeMap<RobotId, ScopedStays>,
    pub(crate) field: NameField,
    pub(crate) names: Vec<NameHash>,
}

impl QuorumRead for FindNames {
    const METHOD: &'static str = "query.find_names";
    type Reply = Vec<bool>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.robots.clone()
    }
}

/// Asks whether a replica holds each of these entries.
#[derive(Serialize, Deserialize)]
pub(crate) struct ContainsEntries(pub(crate) Vec<(StreamKey, u64, Hash)>);

impl Rpc for ContainsEntries {
    const METHOD: &'static str = "query.contains_entries";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Vec<bool>, String>;
}

/// Asks for one page of the records that overlap `sequences`. They come as the attachment.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadRecords {
    pub(crate) stream: StreamKey,
    pub(crate) sequences: SequenceSet,
    /// The id of the user under which the replica schedules this read.
    pub(crate) user: u64,
}

impl Rpc for ReadRecords {
    const METHOD: &'static str = "query.read_records";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::QueryData;
    /// The sequence at which the next page starts.
    type Response = Result<Option<u64>, String>;
}

/// Asks for the sequences of each archived extent that a [`ReadRecords`] would access.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListExtents(pub(crate) ReadRecords);

impl Rpc for ListExtents {
    const METHOD: &'static str = "query.list_extents";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Vec<SequenceRange>, String>;
}
