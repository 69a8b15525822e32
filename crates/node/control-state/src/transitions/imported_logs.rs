//! Records and lists the transparency logs of imported histories.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::{ChainId, RobotId, ShardId};

use crate::command::imported_logs::{ImportedLog, LogChainLocation};
use crate::{Command, ControlState, ImportCommand};

impl ControlState {
    /// Returns the command that registers the log of `imported`, if that log belongs to another history and a witness
    /// has cosigned the log. A disk that takes part in a restoration needs no such command, because the restored log
    /// continues from that disk's records.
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
