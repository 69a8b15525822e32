//! The commands that advance, attest and configure the transparency log.

use std::collections::BTreeMap;

use cbb_format::ShardId;
use cbb_merkle::Frontier;
use serde::{Deserialize, Serialize};

use crate::log_records::{History, RecordAddress, TreeAddress};
use crate::log_settings::LogSettingsChange;

/// The latest head of the log whose records have survived a restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SurvivingHead {
    pub frontier: Frontier,
    pub rounds: History,
    pub trees: Vec<(ShardId, History)>,
    pub cosignatures: History,
    pub timestamps: History,
    pub logged_finding_count: usize,
}

/// One step of the log. Its record is saved before it is proposed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogAdvance {
    /// The size that the round extends.
    pub expected_size: u64,
    pub frontier: Frontier,
    pub address: RecordAddress,
    pub time_ns: i64,
    /// The shard trees whose roots are the round's first entries, in order.
    pub trees: Vec<TreeAddress>,
    pub finding_count: usize,
    pub change_count: usize,
    pub has_rosters: bool,
}

/// Who vouches for a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttestationKind {
    Cosignatures,
    Timestamp,
}

/// A change of the transparency log's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransparencyCommand {
    /// Appends a round, if the log still has the expected size. Only its result is ever signed.
    Advance(LogAdvance),
    /// Records an attested checkpoint of `size`, if the latest of its kind has `expected_size`.
    Attest {
        kind: AttestationKind,
        expected_size: u64,
        size: u64,
        address: RecordAddress,
        time_ns: i64,
    },
    Configure(LogSettingsChange),
    /// Continues a log that a restore has suspended.
    Resume(Box<SurvivingHead>),
    /// As `Resume`, if a later branch of the log has survived too, which the witnesses have not cosigned. `tree_times` has
    /// the time of each shard's latest surviving tree in any branch.
    ResumeEarlierBranch {
        head: Box<SurvivingHead>,
        tree_times: BTreeMap<ShardId, i64>,
    },
}
