//! The transparency logs of other histories. An export takes from them when a witness first saw an entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{ChainId, RobotId, ShardId};
use serde::{Deserialize, Serialize};

use crate::*;

/// The head of the log of another history. That log never grows here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportedLog {
    /// It has no settings and no pending changes.
    head: Transparency,
    /// For each robot: its id in this history, and its id and shard in the log's trees.
    robots: BTreeSet<(RobotId, RobotId, ShardId)>,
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
    by_fork_era: Arc<BTreeMap<u64, Arc<ImportedLog>>>,
    chains: Arc<BTreeMap<ChainId, LogChainLocation>>,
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

impl ControlState {
    /// Returns the command that registers the log of `imported`, if that is of another history and a witness has cosigned it.
    /// The disks that take part in a restoration need none, because the restored log continues from their records.
    pub fn create_log_command(&self, imported: &Self) -> Option<Command> {
        let fork_era = self.find_fork_era(imported).filter(|_| !self.is_being_restored())?;
        let mut head = imported.transparency.clone();
        (head.settings, head.pending_changes) = Default::default();
        let robots = imported.robots.iter().filter(|robot| !robot.keys.is_empty());
        let robots = robots.filter_map(|robot| Some((self.find_imported_robot(robot)?.id, robot.id, robot.shard)));
        let log = Box::new(ImportedLog { head, robots: robots.collect() });
        (log.get_cosigned_size() > 0).then_some(Command::Import(ImportCommand::AddLog { fork_era, log }))
    }

    /// Returns this state with `log` in place of its own log. It is only for reading, and nothing may sign its head.
    pub fn with_imported_log(&self, log: &ImportedLog) -> Self {
        let mut state = self.clone();
        state.transparency = log.head.clone();
        state.transparency.settings = self.transparency.settings.clone();
        state
    }

    /// Returns the recorder robot that stores `chain`, if that holds records of an imported log.
    pub fn find_log_chain_robot(&self, chain: &ChainId) -> Option<RobotId> {
        Some(self.shards.get(self.imports.logs.get_location(chain)?.shard)?.recorder_robot)
    }

    /// Gives a location to each of `chains`, which have the shards in which they were written.
    pub(crate) fn add_log_chains(&mut self, chains: BTreeMap<ChainId, ShardId>) {
        let shards = Vec::from_iter(self.shards.iter().map(|shard| shard.id));
        for (chain, original_shard) in chains.into_iter().filter(|_| !shards.is_empty()) {
            let is_relocated = self.shards.get(original_shard).is_none();
            let shard = if is_relocated { shards[original_shard.0 as usize % shards.len()] } else { original_shard };
            Arc::make_mut(&mut self.imports.logs.chains)
                .entry(chain)
                .or_insert(LogChainLocation { shard, is_relocated });
        }
    }
}
