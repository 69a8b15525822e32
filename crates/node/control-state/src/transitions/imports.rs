//! Applies the commands that track imports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{FindingKind, NodeId};

use crate::command::imports::{DiskOwner, ImportCommand, PendingImport, ReportedDisk};
use crate::{Command, CommandError, ControlState, QUORUM_SIZE, ReplicaSet, Robot, validate_name};

impl ControlState {
    /// Whether lost replicas can have the only copies of events of `robot`, and its declaration would name all of those.
    ///
    /// A declaration is about one branch of one chain. A robot that has booted from an old image or an empty spool does
    /// not know what the lost replicas have acknowledged.
    pub fn awaits_declaration(&self, robot: &Robot) -> bool {
        let imports = self.imports.by_name.values();
        let imports = imports.filter(|import| !import.lost_nodes.is_empty() && import.robots.contains(&robot.name));
        let Some(started_at) = imports.map(|import| import.started_at).min() else { return false };
        let last_chain = robot.chains.last().map(|chain| chain.id);
        let mut findings = self.findings.iter_robot(robot.id).map(|record| &record.finding);
        robot.chains.iter().skip(1).all(|chain| chain.registered_at < started_at)
            && !findings.any(|finding| {
                finding.kind == FindingKind::Fork && (finding.chain == last_chain || finding.reported_at >= started_at)
            })
    }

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
            // A disk that came into use after the loss started cannot have any of the lost records.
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
            ImportCommand::AddFinding(finding) => self.findings.insert_without_quota(*finding, self.version)?,
            ImportCommand::MergeSetting { setting, stamp, commands } => self.merge_setting(setting, stamp, commands)?,
            ImportCommand::SetNodeLabel { node, key, value } => self.set_node_label(node, key, value)?,
            ImportCommand::ScheduleRemoval(node) => self.schedule_removal(node)?,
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

    /// Starts to wait for the records of lost replicas that no loss declaration covers yet. These are the replicas lost
    /// under an earlier release, and the replicas of the sets and robots that a restoration has recovered after the
    /// declarations.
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

fn format_import_name(prefix: String, replicas: &BTreeSet<NodeId>) -> String {
    replicas.iter().fold(prefix, |name, id| format!("{name}-{id}"))
}
