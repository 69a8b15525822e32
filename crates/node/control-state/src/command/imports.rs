//! The imports that have not ended, and the robots whose acknowledged events they can still bring.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_expiry::ExpiryChange;
use cbb_format::{ChainId, Finding, NodeId, ShardId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub use super::setting_stamps::{Setting, SettingStamp};
use crate::{DeferredExpiries, HoldTimes, ImportedLog, ImportedLogs, QUORUM_SIZE, ReplicaSet, Robot};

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
    /// Records the disk that a node uses. If that disk is newer than the recorded disk, the node has replaced the
    /// recorded disk, and lacks the records of the recorded disk.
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
    /// Records a finding of another history. The quota of that history has admitted it, so no quota applies here.
    AddFinding(Box<Finding>),
    /// Applies `commands`, which give `setting` its value in another history, and takes over that history's `stamp`.
    MergeSetting { setting: Setting, stamp: Option<SettingStamp>, commands: Vec<super::Command> },
    /// Sets or removes one label of `node`.
    SetNodeLabel { node: NodeId, key: String, value: Option<String> },
    /// Notes that another history has removed the member. Its key no longer authenticates a user.
    ScheduleRemoval(NodeId),
}

/// The table of pending imports, by name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Imports {
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub(crate) by_name: OrdMap<String, Arc<PendingImport>>,
    /// The fork era and the node of each disk of another history that has been imported completely.
    pub(crate) history_disks: Arc<BTreeSet<(u64, NodeId)>>,
    pub(crate) disks: Arc<BTreeMap<NodeId, ReportedDisk>>,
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

    /// Calls `update` on each import of lost replicas, and ends those that can no longer bring an acknowledged event.
    pub(crate) fn update_lost_replicas(&mut self, update: impl Fn(&mut PendingImport)) {
        for (name, mut import) in self.by_name.clone().into_iter().filter(|(_, import)| !import.lost_nodes.is_empty()) {
            update(Arc::make_mut(&mut import));
            match import.lost_nodes.len() >= QUORUM_SIZE && !import.robots.is_empty() {
                true => self.by_name.insert(name, import),
                false => self.by_name.remove(&name),
            };
        }
    }
}
