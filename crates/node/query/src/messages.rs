//! The requests that a coordinating node sends to replicas.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_causality::{Area, Circle, ClockPolicy, Window, ZoneMap};
use cbb_evidence::SkippedEntries;
use cbb_format::{
    ChainId, ChainRange, Hash, NameHash, NodeId, RobotId, SequenceRange, SequenceSet, ShardId, StreamKey,
};
use cbb_protocol::{Rpc, TrafficClass};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::expiry::WindowExpiry;
use crate::lost_ranges::LostRange;
use crate::presence_proof::PresenceProof;
use crate::revocation::Revocations;

/// A read whose answer says what is absent, so that it needs a quorum of each replica set.
pub(crate) trait QuorumRead: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: &'static str;
    type Reply: Serialize + DeserializeOwned + Send + Sync + 'static;

    /// Returns the robots that the read concerns.
    fn list_robots(&self) -> Vec<RobotId>;
}

/// A [`QuorumRead`] with the shard map that the coordinator used.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShardRequest<R> {
    pub(crate) shard: ShardId,
    pub(crate) epoch: u64,
    pub(crate) state_version: u64,
    /// The flow in whose turn the replica reads.
    pub(crate) user: u64,
    pub(crate) read: R,
}

/// A replica's answer to a [`ShardRequest`].
#[derive(Serialize, Deserialize)]
pub(crate) enum ShardResponse<T> {
    /// Unless `is_up_to_date`, what `reply` omits is unknown, not absent, if it was saved over `intact_duration` ago.
    Answered { is_up_to_date: bool, intact_duration: Duration, reply: T },
    /// The shard map changed in `state_version` or earlier.
    NewerEpoch { state_version: u64 },
    /// The read needs more entries than [`Scope::max_entry_count`].
    TooLarge { entry_count: u64 },
    /// The replica cannot answer, for the given cause.
    Failed(String),
}

impl<R: QuorumRead> Rpc for ShardRequest<R> {
    const METHOD: &'static str = R::METHOD;
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = ShardResponse<R::Reply>;
}

/// The parts of a selection that replicas need.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Scope {
    pub(crate) window: Window,
    pub(crate) zones: Vec<String>,
    pub(crate) circle: Option<Circle>,
    /// The maps of the window; empty without zones or a circle.
    pub(crate) maps: Vec<Arc<ZoneMap>>,
    /// Whether an absence must follow from seals or entries, because a bundle will hold it.
    pub(crate) needs_proofs: bool,
    /// Whether single entries come with the source list that was in force for each.
    pub(crate) needs_source_lists: bool,
    /// The robots that the selection names; empty if it names none.
    pub(crate) subjects: Vec<NameHash>,
    /// The selected types, if records without them may be skipped; otherwise empty.
    pub(crate) types: Vec<NameHash>,
    pub(crate) clock_error_bound_ns: i64,
    /// The number of entries that fill the coordinator's query memory.
    pub(crate) max_entry_count: u64,
    /// As [`cbb_causality::PresencePlanner::min_attested_entries`].
    pub(crate) min_attested_entries: u64,
    /// The most entries of one stream that are read although its wall clock places them outside the window.
    pub(crate) max_undated_entries: u64,
    /// The present retention rules delete no entry that was received from this time on.
    pub(crate) retention_cutoff: i64,
}

impl Scope {
    pub(crate) fn get_area(&self) -> Area<'_> {
        Area { zones: &self.zones, circle: self.circle, maps: &self.maps, is_normalized: true }
    }

    pub(crate) fn get_clock_policy(&self, enrolled_at: i64) -> ClockPolicy {
        ClockPolicy::new(self.clock_error_bound_ns, enrolled_at)
    }
}

/// What a query needs of one robot.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Need {
    /// The window with its brackets, anchors and retained entries. If `accepts_seals`, seals may
    /// replace it when the robot was elsewhere.
    Window { accepts_seals: bool },
    /// The window of a robot that was not in service then, if its entries contradict that.
    OutOfService,
    /// Everything between the window's proven bounds.
    ProvenWindow,
    /// The window, if it has entries that name a selected robot or whose `hlc` hides an edge.
    Bystander,
    /// These entries, with the time anchors around them.
    Entries(Vec<ChainNeed>),
    /// Only the ranges.
    Ranges,
}

/// Some entries of one chain.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ChainNeed {
    pub(crate) chain: ChainId,
    pub(crate) sequences: SequenceSet,
    /// The earliest boot that the entries are expected in. If the chain ends before them in a
    /// later boot, its last entry is needed to show that they were lost.
    pub(crate) min_boot: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RobotNeed {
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
    pub(crate) need: Need,
    pub(crate) revocations: Revocations,
    /// The replica that attaches records. Every other one leaves a window to it, unless it expects to hold more of that.
    pub(crate) lookup_node: Option<NodeId>,
    pub(crate) lost_ranges: Vec<LostRange>,
}

/// Asks what a replica holds of some robots, and which of it a query needs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct IndexLookup {
    pub(crate) scope: Scope,
    pub(crate) robots: Vec<RobotNeed>,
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
    /// The entries that can be in the window, and that exceed [`Scope::max_undated_entries`].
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
    /// The result of [`crate::lost_ranges::find_missing_predecessors`].
    pub(crate) missing_predecessors: SequenceSet,
    /// The first sequence of each destroyed extent that can be in the window, and the part of the window that it can be in.
    pub(crate) destroyed_extents: Vec<(u64, Window)>,
    /// Whether the stream has a fork whose records could not be read.
    pub(crate) is_fork_unreadable: bool,
    /// The entries of `needed` that each stand for a tombstone, which another replica need not have yet.
    pub(crate) tombstones: SequenceSet,
    pub(crate) expiry: Option<WindowExpiry>,
    /// The part of `needed` that an answer can do without, because of [`Scope::types`].
    pub(crate) skippable: SkippedEntries,
    /// The uncompressed size of the payloads of `needed`, as far as the index tells.
    pub(crate) payload_bytes: u64,
    /// Whether an entry declares a loss that can be in the window.
    pub(crate) has_loss: bool,
    /// Whether an entry of the window has subjects.
    pub(crate) has_subjects: bool,
    /// Whether the search found `presence`. `needed` then has only the entries that this stands for.
    pub(crate) is_absence: bool,
    /// Shows that the robot was elsewhere.
    pub(crate) presence: Option<Box<PresenceProof>>,
}

impl QuorumRead for IndexLookup {
    const METHOD: &'static str = "query.index_lookup";
    /// The streams of each robot, in the order of the request.
    type Reply = Vec<Vec<StreamLookup>>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.robots.iter().map(|need| need.robot).collect()
    }
}

/// The field of an entry that has a name.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum NameField {
    Zone,
    Type,
}

/// Asks which of `names` any of `robots` has ever recorded in `field`.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindNames {
    pub(crate) robots: Vec<RobotId>,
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
