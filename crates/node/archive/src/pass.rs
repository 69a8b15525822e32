//! The parameters of a pass, and the units and pages into which it divides a stream.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_expiry::ExpirySet;
use cbb_format::{ChainRange, SequenceRange, SequenceSet, StoredRecord, StreamKey, Summary, Timestamp};
use cbb_storage::cold::Extent;

use crate::catalog::ExtentId;
use crate::missing_payloads::PayloadCopies;
use crate::retention::{ProvenCopy, StreamPlan};
use crate::{ExpiryCounts, RetentionPlan};

/// What a pass does.
#[derive(Debug, Clone, Default)]
pub(crate) struct Pass {
    /// Hot records that were received before this time are moved.
    pub received_before: Timestamp,
    pub retention: Option<Arc<RetentionPlan>>,
    /// What retention deletes, once the decision of `retention` has been added for the shard.
    pub expiry: ExpirySet,
    /// The records of each stream that the log proves to be copies of expired entries.
    pub copies: BTreeMap<StreamKey, BTreeMap<ChainRange, ProvenCopy>>,
    /// Only counts what retention would delete.
    pub is_dry_run: bool,
    /// Rewrites only these of the due objects, and moves no hot record.
    pub selected_objects: Option<BTreeSet<u64>>,
    /// In place of all that, copies these entries of one extent.
    pub copied: Option<(Extent, SequenceSet)>,
    /// In place of all that, rewrites the records that lack these payloads.
    pub payload_copies: Option<Arc<PayloadCopies>>,
}

/// The extents that a pass copies, because only a whole object can be deleted.
#[derive(Default)]
pub(crate) struct Rewrites {
    /// The objects in which an extent is due, has been replaced or has left this node.
    pub objects: BTreeSet<u64>,
    /// [`ObjectUsage::remainders`].
    pub(crate) remainders: BTreeMap<StreamKey, SequenceSet>,
    /// The lowest generation that the pass may write.
    pub(crate) min_generation: u32,
}

/// A range of one branch that is written with one generation.
pub(crate) struct Unit {
    pub stream: StreamKey,
    pub branch: u32,
    pub sequences: SequenceRange,
    pub generation: u32,
    pub replaced: Vec<ExtentId>,
    pub plan: Option<Arc<StreamPlan>>,
    /// The latest time from which the age of any replaced extent is counted, or `Timestamp::MAX` if that time is
    /// unknown.
    pub receipt: Timestamp,
    /// Entries whose headers the proofs of retained and held entries need.
    pub proof_sequences: SequenceSet,
    /// The summary of the replaced extent, if all of it has expired, so that it need not be read.
    pub deleted: Option<Summary>,
}

impl Unit {
    /// Returns a unit that replaces no extent.
    pub(crate) fn new(stream: StreamKey, branch: u32, sequences: SequenceRange, generation: u32) -> Self {
        let (replaced, proof_sequences) = Default::default();
        Self {
            stream,
            branch,
            sequences,
            generation,
            replaced,
            plan: None,
            receipt: Timestamp::MAX,
            proof_sequences,
            deleted: None,
        }
    }
}

/// Records of one unit.
pub(crate) struct Page {
    pub unit: Arc<Unit>,
    pub records: Vec<StoredRecord>,
    /// [`Unit::proof_sequences`], and the entries that the proofs of its unexpired records need.
    pub proof_sequences: SequenceSet,
    pub counts: ExpiryCounts,
    pub is_last: bool,
}
