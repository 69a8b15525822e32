//! The transparency logs of other histories. An export takes from them when a witness first saw an entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{ChainId, RobotId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{AttestationKind, Transparency};

/// The head of the log of another history. That log never grows here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportedLog {
    /// It has no settings and no pending changes.
    pub(crate) head: Transparency,
    /// For each robot: its id in this history, and its id and shard in the log's trees.
    pub(crate) robots: BTreeSet<(RobotId, RobotId, ShardId)>,
}

impl ImportedLog {
    /// Returns the size of the last cosigned checkpoint.
    pub fn get_cosigned_size(&self) -> u64 {
        self.head.get_attestations(AttestationKind::Cosignatures).get_log_position()
    }

    /// Iterates over the ids and shards that `robot` has in the log's trees.
    pub fn iter_logged_ids(&self, robot: RobotId) -> impl Iterator<Item = (RobotId, ShardId)> {
        let later_rows = self.robots.range((robot, RobotId(0), ShardId(0))..);
        later_rows.take_while(move |(id, ..)| *id == robot).map(|(_, id, shard)| (*id, *shard))
    }
}

/// Where one chain of the records of an imported log is stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogChainLocation {
    pub shard: ShardId,
    /// Whether the chain was written in another shard, which this history lacks.
    pub is_relocated: bool,
}

/// The imported logs, and the chains that hold their records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ImportedLogs {
    pub(crate) by_fork_era: Arc<BTreeMap<u64, Arc<ImportedLog>>>,
    pub(crate) chains: Arc<BTreeMap<ChainId, LogChainLocation>>,
}

impl ImportedLogs {
    /// Iterates over the logs.
    pub fn iter(&self) -> impl Iterator<Item = &ImportedLog> {
        self.by_fork_era.values().map(Arc::as_ref)
    }

    /// Returns where `chain` is stored, if it holds records of an imported log.
    pub fn get_location(&self, chain: &ChainId) -> Option<LogChainLocation> {
        self.chains.get(chain).copied()
    }

    /// Keeps the longest head of each history.
    pub(crate) fn insert(&mut self, fork_era: u64, log: ImportedLog) {
        if self.by_fork_era.get(&fork_era).is_none_or(|known| known.get_cosigned_size() < log.get_cosigned_size()) {
            Arc::make_mut(&mut self.by_fork_era).insert(fork_era, Arc::new(log));
        }
    }
}
