//! The imports that have not ended, and the robots whose acknowledged events they can still bring.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_expiry::ExpiryChange;
use cbb_format::{ChainId, NodeId, ShardId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::*;

/// One or more disks with records that the replicas can lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingImport {
    pub started_at: i64,
    /// The lost nodes of one replica set whose disks have not been imported. It is empty for the import of one disk.
    pub lost_nodes: BTreeSet<NodeId>,
    /// Set if the disks are those that `lost_nodes` had in another history; see [`ControlState::find_fork_era`].
    pub fork_era: Option<u64>,
    /// The names of the robots. A name stands for its namesakes too.
    pub robots: BTreeSet<String>,
}

impl PendingImport {
    /// Whether the import can bring events of `robot`.
    pub fn has_robot(&self, robot: &Robot) -> bool {
        self.robots.contains(&robot.name) || self.robots.contains(robot.get_genesis_name())
    }

    /// Whether the import awaits the disk that `node` had in this history when it was declared lost.
    pub fn awaits_node(&self, node: NodeId) -> bool {
        self.fork_era.is_none() && self.lost_nodes.contains(&node)
    }
}

/// Names the node that has used a data directory since `since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskOwner {
    pub node: NodeId,
    pub since: i64,
}

/// The disk that a node has last reported.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportedDisk {
    pub since: i64,
    /// Whether it has replaced another disk, and has not yet been refilled.
    pub is_recovering: bool,
}

/// A change of the pending imports. Each one is idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ImportCommand {
    /// Starts the import `name`, or adds `robots` to it.
    Begin { name: String, robots: BTreeSet<String>, time: i64 },
    /// Ends the import `name`.
    Finish { name: String },
    /// Starts an import for each replica set of the lost `node` that has lost a write quorum.
    AwaitLostReplicas { node: NodeId, time: i64 },
    /// Records the disk that a node uses. A newer one than the recorded one has replaced that, and lacks its records.
    ReportDisk(DiskOwner),
    /// States that a node has fetched, onto its new disk, what its peers hold.
    FinishDiskRecovery(DiskOwner),
    /// States that the replicas have everything of one disk.
    ResolveDisk(DiskOwner),
    /// States that the replicas have compared the declaration of `robot` with their ranges, and have reported any loss.
    ResolveRobot { robot: String },
    /// Starts an import of the disks on which `replicas` stored `robots` in the history of `fork_era`.
    AwaitHistoryDisks { fork_era: u64, replicas: ReplicaSet, robots: BTreeSet<String>, time: i64 },
    /// States that the replicas have everything of the disk that `node` had in the history of `fork_era`.
    ResolveHistoryDisk { fork_era: u64, node: NodeId },
    /// Registers the transparency log of the history of `fork_era`.
    AddLog { fork_era: u64, log: Box<ImportedLog> },
    /// Registers chains with records of such a log, each with the shard in which it was written.
    AddLogChains(BTreeMap<ChainId, ShardId>),
    /// Keeps `changes` until the holds that are not among `known_holds` have been subtracted.
    DeferExpiries { known_holds: HoldTimes, changes: Vec<ExpiryChange> },
    /// Removes `changes` from those that were deferred with `known_holds`.
    ResolveExpiries { known_holds: HoldTimes, changes: Vec<ExpiryChange> },
}

/// The table of pending imports, by name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Imports {
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    by_name: OrdMap<String, Arc<PendingImport>>,
    /// The fork era and the node of each disk of another history that has been imported completely.
    history_disks: Arc<BTreeSet<(u64, NodeId)>>,
    disks: Arc<BTreeMap<NodeId, ReportedDisk>>,
    /// The last version of the state in which an import was started or extended.
    pub start_version: u64,
    pub deferred_expiries: DeferredExpiries,
    pub logs: ImportedLogs,
}

impl Imports {
    /// Returns the import called `name`.
    pub fn get(&self, name: &str) -> Option<&PendingImport> {
        self.by_name.get(name).map(Arc::as_ref)
    }

    /// Returns the disk that `node` has last reported.
    pub fn get_disk(&self, node: NodeId) -> Option<ReportedDisk> {
        self.disks.get(&node).copied()
    }

    /// Whether the state lacks the report of the disk that `owner` uses, and that has replaced an earlier one.
    pub fn is_disk_unreported(&self, owner: DiskOwner) -> bool {
        self.get_disk(owner.node).is_some_and(|disk| disk.since < owner.since)
    }

    /// Iterates over the imports in the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &PendingImport)> {
        self.by_name.iter().map(|(name, import)| (name.as_str(), import.as_ref()))
    }

    /// Whether an import can bring events of `robot`.
    pub fn has_robot(&self, robot: &Robot) -> bool {
        self.by_name.values().any(|import| import.has_robot(robot))
    }

    /// Whether lost replicas can have the only copies of events of `robot`.
    pub fn has_lost_replicas(&self, robot: &Robot) -> bool {
        self.by_name.values().any(|import| !import.lost_nodes.is_empty() && import.robots.contains(&robot.name))
    }

    /// Calls `update` on each import of lost replicas, and ends those that can no longer bring an acknowledged event.
    fn update_lost_replicas(&mut self, update: impl Fn(&mut PendingImport)) {
        for (name, mut import) in self.by_name.clone().into_iter().filter(|(_, import)| !import.lost_nodes.is_empty()) {
            update(Arc::make_mut(&mut import));
            match import.lost_nodes.len() >= QUORUM_SIZE && !import.robots.is_empty() {
                true => self.by_name.insert(name, import),
                false => self.by_name.remove(&name),
            };
        }
    }
}

fn format_import_name(prefix: String, replicas: &BTreeSet<NodeId>) -> String {
    replicas.iter().fold(prefix, |name, id| format!("{name}-{id}"))
}

impl ControlState {
    /// Returns the commands that await the other disks of the history of `imported`, once its robots are registered.
    ///
    /// One disk has the whole registry, and so closes a gap. But an event that two other replicas acknowledged is not on
    /// that disk. A restore has a gap of its own for the disks that did not take part.
    pub fn list_history_imports(&self, imported: &Self, time: i64) -> Vec<Command> {
        let is_new = !self.contains_mark(&imported.get_head()) && self.find_own_restoration(imported).is_none();
        let Some(fork_era) = self.find_fork_era(imported).filter(|_| is_new) else { return Vec::new() };
        let mut sets = BTreeMap::<ReplicaSet, BTreeSet<String>>::new();
        for shard in imported.shards.iter() {
            let robots = imported.robots.iter_shard(shard.id).filter(|robot| !robot.keys.is_empty());
            let names = Vec::from_iter(robots.filter_map(|robot| Some(&self.find_imported_robot(robot)?.name)));
            for mut replicas in shard.previous.iter().copied().chain([shard.replicas]).filter(|_| !names.is_empty()) {
                replicas.sort_unstable();
                sets.entry(replicas).or_default().extend(names.iter().map(|name| name.to_string()));
            }
        }
        let create_command =
            |(replicas, robots)| Command::Import(ImportCommand::AwaitHistoryDisks { fork_era, replicas, robots, time });
        sets.into_iter().map(create_command).collect()
    }

    pub(crate) fn apply_import_command(&mut self, command: ImportCommand) -> Result<(), CommandError> {
        match command {
            ImportCommand::Begin { name, robots, time } => {
                validate_name("import name", &name)?;
                self.start_import(name, time).robots.extend(robots);
            }
            ImportCommand::Finish { name } => drop(self.imports.by_name.remove(&name)),
            ImportCommand::AwaitLostReplicas { node, time } => self.await_lost_replicas(node, time),
            ImportCommand::ReportDisk(owner) => self.report_disk(owner),
            ImportCommand::FinishDiskRecovery(DiskOwner { node, since }) => {
                let disk = Arc::make_mut(&mut self.imports.disks).get_mut(&node);
                disk.into_iter().for_each(|disk| disk.is_recovering &= disk.since != since);
            }
            // A disk that is newer than the loss has none of the lost records.
            ImportCommand::ResolveDisk(DiskOwner { node, since }) => self.imports.update_lost_replicas(|import| {
                if import.awaits_node(node) && since <= import.started_at {
                    import.lost_nodes.remove(&node);
                }
            }),
            ImportCommand::ResolveRobot { robot } => {
                self.imports.update_lost_replicas(|import| _ = import.robots.remove(&robot));
            }
            ImportCommand::AwaitHistoryDisks { fork_era, replicas, robots, time } => {
                let replicas = BTreeSet::from(replicas);
                let is_awaited = |node: &NodeId| !self.imports.history_disks.contains(&(fork_era, *node));
                let lost_nodes = BTreeSet::from_iter(replicas.iter().copied().filter(is_awaited));
                if lost_nodes.len() >= QUORUM_SIZE {
                    let prefix = format!("history-{:08x}", fork_era >> 32);
                    let import = self.start_import(format_import_name(prefix, &replicas), time);
                    (import.lost_nodes, import.fork_era) = (lost_nodes, Some(fork_era));
                    import.robots.extend(robots);
                }
            }
            ImportCommand::ResolveHistoryDisk { fork_era, node } => {
                Arc::make_mut(&mut self.imports.history_disks).insert((fork_era, node));
                self.imports.update_lost_replicas(|import| {
                    import.lost_nodes.retain(|other| *other != node || import.fork_era != Some(fork_era));
                });
            }
            ImportCommand::AddLog { fork_era, log } => self.imports.logs.insert(fork_era, *log),
            ImportCommand::AddLogChains(chains) => self.add_log_chains(chains),
            ImportCommand::DeferExpiries { known_holds, changes } => {
                self.imports.deferred_expiries.insert(known_holds, changes);
            }
            ImportCommand::ResolveExpiries { known_holds, changes } => {
                self.imports.deferred_expiries.remove(&known_holds, &changes);
            }
        }
        Ok(())
    }

    fn report_disk(&mut self, owner @ DiskOwner { node, since }: DiskOwner) {
        if self.imports.get_disk(node).is_none_or(|known| known.since != since) {
            // A restore has a gap of its own for the disks that it has replaced.
            let is_recovering = self.imports.is_disk_unreported(owner) && !self.is_being_restored();
            Arc::make_mut(&mut self.imports.disks).insert(node, ReportedDisk { since, is_recovering });
            if is_recovering {
                self.await_lost_replicas(node, since);
            }
        }
    }

    fn start_import(&mut self, name: String, started_at: i64) -> &mut PendingImport {
        self.imports.start_version = self.version;
        let create_import = || Arc::new(PendingImport { started_at, ..PendingImport::default() });
        Arc::make_mut(self.imports.by_name.entry(name).or_insert_with(create_import))
    }

    /// Awaits the lost replicas that no declaration has awaited: those of an earlier release, and those of the sets and
    /// robots that a restoration has recovered after the declarations.
    pub(crate) fn await_all_lost_replicas(&mut self, time: i64) {
        for node in self.nodes.clone().iter().filter(|node| node.status.is_gone()) {
            self.await_lost_replicas(node.id, time);
        }
    }

    fn await_lost_replicas(&mut self, node: NodeId, time: i64) {
        for shard in self.shards.clone().iter_node(node) {
            let robots = self.robots.iter_shard(shard.id).filter(|robot| !robot.is_recorder);
            let robots = Vec::from_iter(robots.map(|robot| robot.name.clone()));
            for set in shard.previous.iter().chain([&shard.replicas]).map(|set| BTreeSet::from(*set)) {
                // A node that is still refilling a new disk has lost its copies too.
                let get_new_disk = |id: &NodeId| self.imports.get_disk(*id).filter(|disk| disk.is_recovering);
                let is_lost = |id: &NodeId| self.nodes.is_gone(*id) || get_new_disk(id).is_some();
                let lost_nodes = Vec::from_iter(set.iter().copied().filter(is_lost));
                let has_gone_node = set.iter().any(|id| self.nodes.is_gone(*id));
                if has_gone_node && lost_nodes.contains(&node) && lost_nodes.len() >= QUORUM_SIZE && !robots.is_empty()
                {
                    // Only a disk from before `started_at` ends the wait, and a new disk must not.
                    let started_at =
                        set.iter().filter_map(get_new_disk).map(|disk| disk.since - 1).fold(time, i64::min);
                    let import = self.start_import(format_import_name("replicas".to_owned(), &set), started_at);
                    import.started_at = import.started_at.min(started_at);
                    // A node that has returned with an empty disk is no longer gone, but its old disk is still awaited.
                    import.lost_nodes.extend(lost_nodes);
                    import.robots.extend(robots.iter().cloned());
                }
            }
        }
    }
}
