//! The imports that have not ended, and the robots whose acknowledged events they can still bring.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::NodeId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{CommandError, ControlState, QUORUM_SIZE, Robot, validate_name};

/// One or more disks with records that the replicas can lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingImport {
    pub started_at: i64,
    /// The lost nodes of one replica set whose disks have not been imported. It is empty for the import of one disk.
    pub lost_nodes: BTreeSet<NodeId>,
    /// The names of the robots. A name stands for its namesakes too.
    pub robots: BTreeSet<String>,
}

impl PendingImport {
    /// Whether the import can bring events of `robot`.
    pub fn has_robot(&self, robot: &Robot) -> bool {
        self.robots.contains(&robot.name) || self.robots.contains(robot.get_genesis_name())
    }
}

/// Names the node that has used a data directory since `since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskOwner {
    pub node: NodeId,
    pub since: i64,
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
    /// States that the replicas have everything of one disk.
    ResolveDisk(DiskOwner),
    /// States that the replicas have compared the declaration of `robot` with their ranges, and have reported any loss.
    ResolveRobot { robot: String },
}

/// The table of pending imports, by name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Imports(#[serde(deserialize_with = "crate::index::deserialize_map")] OrdMap<String, Arc<PendingImport>>);

impl Imports {
    /// Returns the import called `name`.
    pub fn get(&self, name: &str) -> Option<&PendingImport> {
        self.0.get(name).map(Arc::as_ref)
    }

    /// Iterates over the imports in the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &PendingImport)> {
        self.0.iter().map(|(name, import)| (name.as_str(), import.as_ref()))
    }

    /// Whether an import can bring events of `robot`.
    pub fn has_robot(&self, robot: &Robot) -> bool {
        self.0.values().any(|import| import.has_robot(robot))
    }

    /// Whether lost replicas can have the only copies of events of `robot`.
    pub fn has_lost_replicas(&self, robot: &Robot) -> bool {
        self.0.values().any(|import| !import.lost_nodes.is_empty() && import.robots.contains(&robot.name))
    }

    /// Calls `update` on each import of lost replicas, and ends those that can no longer bring an acknowledged event.
    fn update_lost_replicas(&mut self, update: impl Fn(&mut PendingImport)) {
        for (name, mut import) in self.0.clone().into_iter().filter(|(_, import)| !import.lost_nodes.is_empty()) {
            update(Arc::make_mut(&mut import));
            match import.lost_nodes.len() >= QUORUM_SIZE && !import.robots.is_empty() {
                true => self.0.insert(name, import),
                false => self.0.remove(&name),
            };
        }
    }
}

impl ControlState {
    pub(crate) fn apply_import_command(&mut self, command: ImportCommand) -> Result<(), CommandError> {
        match command {
            ImportCommand::Begin { name, robots, time } => {
                validate_name("import name", &name)?;
                self.start_import(name, time).robots.extend(robots);
            }
            ImportCommand::Finish { name } => drop(self.imports.0.remove(&name)),
            ImportCommand::AwaitLostReplicas { node, time } => self.await_lost_replicas(node, time),
            // A disk that is newer than the loss has none of the lost records.
            ImportCommand::ResolveDisk(DiskOwner { node, since }) => self.imports.update_lost_replicas(|import| {
                import.lost_nodes.retain(|lost_node| *lost_node != node || since > import.started_at);
            }),
            ImportCommand::ResolveRobot { robot } => {
                self.imports.update_lost_replicas(|import| _ = import.robots.remove(&robot));
            }
        }
        Ok(())
    }

    fn start_import(&mut self, name: String, started_at: i64) -> &mut PendingImport {
        let create_import = || Arc::new(PendingImport { started_at, ..PendingImport::default() });
        Arc::make_mut(self.imports.0.entry(name).or_insert_with(create_import))
    }

    /// Awaits the lost replicas of the sets and robots that a restoration has recovered after the declarations.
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
                let lost_nodes = Vec::from_iter(set.iter().copied().filter(|id| self.nodes.is_gone(*id)));
                if lost_nodes.contains(&node) && lost_nodes.len() >= QUORUM_SIZE && !robots.is_empty() {
                    let name = set.iter().fold("replicas".to_owned(), |name, id| format!("{name}-{id}"));
                    let import = self.start_import(name, time);
                    // A node that has returned with an empty disk is no longer gone, but its old disk is still awaited.
                    import.lost_nodes.extend(lost_nodes);
                    import.robots.extend(robots.iter().cloned());
                }
            }
        }
    }
}
