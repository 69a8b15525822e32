//! Carries over what only a state of another history has: one that a restore has superseded, or that of an imported disk.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::{Finding, NodeId, RobotId, SiteId};

use crate::names::format_recorder_name;
use crate::{
    Command, ControlState, FindingRecord, Hold, HoldCommand, HoldSelection, ImportCommand, ImportedRobot,
    MAX_ZONES_PER_SITE, NewSite, Node, NodeStatus, REPLICA_COUNT, ReplicaSet, Restoration, RetentionCommand, Robot,
    Shard, ShardRecovery, Site, SiteInterval, SiteUpdate, TableCommand, TransparencyCommand,
};

/// How often [`ControlState::list_recovery_commands`] is applied: robots need their sites, and findings their robots.
pub const RECOVERY_PASS_COUNT: usize = 3;

impl ControlState {
    /// Returns the commands that put the acts of `superseded` in force here. They undo no later change but a shorter
    /// retention rule or clock error bound, so `superseded` may be of any age. One that conflicts with such a change fails.
    pub fn list_recovery_commands(&self, superseded: &Self) -> Vec<Command> {
        self.list_merge_commands(superseded, true)
    }

    /// As [`Self::list_recovery_commands`], for the state of a disk whose records are imported. After the end of a
    /// restoration, the shards of that disk are not recovered.
    pub fn list_import_commands(&self, imported: &Self) -> Vec<Command> {
        if self.contains_history(imported) && !self.is_being_restored() {
            return Vec::new();
        }
        self.list_merge_commands(imported, self.is_being_restored())
    }

    fn list_merge_commands(&self, superseded: &Self, recovers_shards: bool) -> Vec<Command> {
        // The pattern has no `..`, so a new field does not compile until it has a rule.
        let Self {
            // Merged below.
            sites,
            robots,
            nodes,
            shards,
            findings,
            holds,
            retention,
            transparency,
            tables,
            service_changes,
            // Merged by `list_lost_revocations` and `list_access_commands`.
            revocation_heads: _,
            access: _,
            audit_periods: _,
            // Merged by `list_setting_commands`, as are the overwritten parts of the fields above.
            settings: _,
            triggers: _,
            setting_stamps: _,
            merged_removals: _,
            // Merged by the function of the same name, or with its robot.
            fixed_locations: _,
            site_retention: _,
            cases: _,
            erasures: _,
            expiry_set: _,
            // `list_expiry_commands` has the deferred expiries. Any other disk that an import awaited is imported itself.
            imports: _,
            // Merged by `create_merge_history_command`, after the records.
            lineage: _,
            state_archive: _,
            // Without the end of a salvage, holds only keep more.
            salvaged_ends: _,
            // No shorter rule is merged, so none needs a grace period.
            retention_grace: _,
            // These identify one history, or are the progress of its own nodes.
            version: _,
            registry_version: _,
            fleet: _,
            restorations: _,
            archive_id: _,
            announced_moves: _,
            replica_groups: _,
        } = superseded;
        let mut commands = self.list_lost_revocations(superseded);
        let log_changes = self.transparency.settings.list_merge_changes(&transparency.settings).into_iter();
        commands.extend(log_changes.map(|change| Command::Transparency(TransparencyCommand::Configure(change))));
        let nodes = nodes.iter().filter(|node| !self.nodes.list_missing_keys(node).is_empty());
        commands.extend(nodes.map(|node| Command::RecoverNodeKeys(Box::new(Node::clone(node)))));
        commands.extend(sites.iter().flat_map(|site| self.list_site_commands(site)));
        commands.extend(self.list_setting_commands(superseded));
        let shards = shards.iter().filter(|_| recovers_shards);
        commands.extend(shards.filter_map(|old| self.create_robots_command(superseded, old)));
        let superseded_at = self.find_own_restoration(superseded).map(|restoration| restoration.time);
        let superseded_at = superseded_at.filter(|time| *time < i64::MAX).unwrap_or(i64::MIN);
        // Recorder robots and placeholders have no key.
        commands.extend(robots.iter().filter(|old| !old.keys.is_empty()).filter_map(|old| {
            let robot = Robot { site_history: self.convert_site_history(superseded, old)?, ..Robot::clone(old) };
            self.create_robot_command(ImportedRobot { robot, superseded_at }, superseded.get_fixed_locations(old.id))
        }));
        commands.extend(
            service_changes.iter().filter_map(|(&id, changes)| {
                self.create_service_command(self.convert_robot_id(superseded, id)?, changes)
            }),
        );
        let convert_id =
            |id: Option<RobotId>| id.map_or(Some(None), |id| self.convert_robot_id(superseded, id).map(Some));
        for FindingRecord { finding, annotations, .. } in findings.iter().map(Arc::as_ref) {
            if let Some((robot, other_robot)) = convert_id(finding.robot).zip(convert_id(finding.other_robot)) {
                let finding = &Finding { robot, other_robot, ..finding.clone() };
                let id = &finding.get_id();
                let is_known = self.findings.contains(finding);
                commands
                    .extend((!is_known).then(|| Command::Import(ImportCommand::AddFinding(Box::new(finding.clone())))));
                let known_notes = self.findings.get(id).map_or(&[][..], |record| &record.annotations);
                let notes = annotations.iter().filter(|note| !known_notes.contains(note)).cloned();
                commands.extend(notes.map(|annotation| Command::AnnotateFinding { finding: *id, annotation }));
            }
        }
        if self.precedes(superseded) {
            commands.extend(sites.iter().filter_map(|site| self.create_clock_bound_command(site)));
        }
        if self.precedes(superseded) || self.retention.change_count < retention.change_count {
            let changes = self.retention.rules.list_extensions(&retention.rules).into_iter();
            commands.extend(changes.map(|change| Command::Retention(RetentionCommand::ChangeRules(change))));
            commands.extend(self.list_site_rule_extensions(superseded));
        }
        commands.extend(self.list_access_commands(superseded));
        commands.extend(holds.iter().filter_map(|hold| self.create_hold_command(superseded, hold)));
        commands.extend(self.list_case_commands(superseded));
        // The files of a table state the generation that their writer has reached.
        let generations = self.tables.expiry_generation..tables.expiry_generation;
        commands.extend(generations.map(|_| Command::Table(TableCommand::RequestExpiry)));
        commands.extend(self.list_expiry_commands(superseded));
        // The first evaluation of each erasure replaces these, so they precede it.
        commands.extend(crate::create_expiry_commands(None, &self.list_missing_pending_erasures(superseded)));
        commands.extend(self.list_erasure_commands(superseded));
        commands
    }

    /// Returns the command that adds `old`, under a derived name if another hold has taken its own.
    fn create_hold_command(&self, superseded: &Self, old: &Hold) -> Option<Command> {
        let site = self.find_same_site(superseded, old.selection.site)?;
        let mut hold = Hold { selection: HoldSelection { site, ..old.selection.clone() }, ..old.clone() };
        if let Some(known) = self.holds.get(&old.name) {
            let is_released_earlier = known.released_at.is_some_and(|time| time < old.created_at);
            let is_same =
                known.selection == hold.selection && (known.created_at == old.created_at || !is_released_earlier);
            hold.name = format_recorder_name(&format!("restore-{}.{}", old.created_at, old.name));
            if is_same || self.holds.get(&hold.name).is_some() {
                return None;
            }
        }
        Some(Command::Hold(HoldCommand::Create(Box::new(hold))))
    }

    /// Returns the commands that make shards read from the replica sets in which `node` stored their robots in
    /// `superseded`. A shard may have moved or split since the backup.
    pub fn list_replica_commands(&self, superseded: &Self, node: NodeId) -> Vec<Command> {
        let mut missing_sets = BTreeSet::new();
        for old in superseded.shards.iter_node(node).filter(|_| self.precedes(superseded)) {
            let sets = self.convert_replica_sets(old).unwrap_or_default();
            let robots =
                superseded.robots.iter_shard(old.id).filter(|shard| self.get_robot_name(shard.id) == Some(&shard.name));
            for shard in robots.filter_map(|robot| self.get_robot_shard(robot.id)) {
                missing_sets.extend(sets.iter().filter(|set| !shard.has_replica_set(set)).map(|set| (shard.id, *set)));
            }
        }
        missing_sets.into_iter().map(|(shard, replicas)| Command::RecoverReplicas { shard, replicas }).collect()
    }

    /// Returns the id that robot `id` of `superseded` has in this state.
    fn convert_robot_id(&self, superseded: &Self, id: RobotId) -> Option<RobotId> {
        match superseded.robots.get(id)? {
            old if old.keys.is_empty() => (self.get_robot_name(id) == Some(&old.name)).then_some(id),
            old => Some(self.find_imported_robot(old)?.id),
        }
    }

    /// Returns the first restoration that `superseded` lacks.
    pub fn find_own_restoration(&self, superseded: &Self) -> Option<&Restoration> {
        self.restorations.iter().find(|own| superseded.restorations.iter().all(|other| other.id != own.id))
    }

    /// Whether `superseded` has changes from after the version at which this state's history left its own.
    pub(crate) fn precedes(&self, superseded: &Self) -> bool {
        match superseded.lineage.has_eras() {
            true => !self.descends_from(&superseded.get_head()),
            false => {
                self.find_own_restoration(superseded).map_or(self.version, |restoration| restoration.backup_version)
                    < superseded.version
            }
        }
    }

    /// Returns the replica sets of `old`, oldest first. Other nodes stand in for those that are no members here.
    fn convert_replica_sets(&self, old: &Shard) -> Option<Vec<ReplicaSet>> {
        let is_member = |id: &NodeId| self.nodes.get(*id).is_some_and(|node| node.status != NodeStatus::Removed);
        let convert = |set: &ReplicaSet| {
            let others = self.nodes.iter_members().map(|node| node.id).filter(|id| !set.contains(id));
            Vec::from_iter(set.iter().copied().filter(is_member).chain(others).take(REPLICA_COUNT)).try_into().ok()
        };
        old.previous.iter().chain([&old.replicas]).map(convert).collect()
    }

    /// Returns the command that registers the shard `old`, with each of its robots that this state lacks. Returns
    /// `None` until this state has the sites of those robots.
    fn create_robots_command(&self, superseded: &Self, old: &Shard) -> Option<Command> {
        let robots = superseded
            .robots
            .iter_shard(old.id)
            .filter(|shard| !shard.keys.is_empty() && !self.has_conflicting_robot(shard));
        let robots = Vec::from_iter(robots.filter_map(|robot| {
            Some(Robot { site_history: self.convert_site_history(superseded, robot)?, ..Robot::clone(robot) })
        }));
        let mut commands = Vec::from_iter(self.create_shard_command(superseded, old));
        if !robots.is_empty() {
            commands.push(Command::RecoverRobots { robots, replica_sets: self.convert_replica_sets(old)? });
        }
        (!commands.is_empty()).then_some(Command::Atomic(commands))
    }

    fn create_shard_command(&self, superseded: &Self, old: &Shard) -> Option<Command> {
        let is_same_robot = |robot: &&Arc<Robot>| self.get_robot_name(robot.id).is_none_or(|name| name == robot.name);
        let recovery = ShardRecovery {
            id: old.id,
            site: self.find_same_site(superseded, old.site)?,
            ancestors: superseded.list_shard_ancestors(old.id),
            recorder_robot: old.recorder_robot,
            robots: superseded.robots.iter_shard(old.id).filter(is_same_robot).map(|robot| robot.id).collect(),
            replica_sets: self.convert_replica_sets(old)?,
            trees: superseded.transparency.get_trees(old.id),
        };
        self.can_recover_shard(&recovery).then(|| Command::RecoverShard(Box::new(recovery)))
    }

    /// Returns the command that raises the clock error bound to that of `old`. Verifiers reject a bundle whose bound is
    /// below that of its logged roster.
    fn create_clock_bound_command(&self, old: &Site) -> Option<Command> {
        let site = self.sites.get_by_name(&old.name)?;
        let update = SiteUpdate { clock_error_bound_ns: Some(old.clock_error_bound_ns), ..SiteUpdate::new(site.id) };
        (site.clock_error_bound_ns < old.clock_error_bound_ns).then_some(Command::UpdateSite(update))
    }

    fn convert_site_history(&self, superseded: &Self, old: &Robot) -> Option<Vec<SiteInterval>> {
        let convert = |interval: &SiteInterval| {
            Some(SiteInterval { site: self.find_same_site(superseded, interval.site)?, ..*interval })
        };
        old.site_history.iter().map(convert).collect()
    }

    fn find_same_site(&self, superseded: &Self, id: SiteId) -> Option<SiteId> {
        Some(self.sites.get_by_name(&superseded.sites.get(id)?.name)?.id)
    }

    fn get_robot_name(&self, id: RobotId) -> Option<&str> {
        Some(&self.robots.get(id)?.name)
    }

    fn list_site_commands(&self, old: &Site) -> Vec<Command> {
        // The pattern has no `..`, so a new field does not compile until it has a rule.
        let Site { id, name, zones, maps, clock_error_bound_ns, time_zone, backlog_bytes_per_second, placement_labels } =
            old;
        let Some(site) = self.sites.get_by_name(name) else {
            let site = NewSite {
                name: name.clone(),
                time_zone: time_zone.clone(),
                map: None,
                clock_error_bound_ns: *clock_error_bound_ns,
                backlog_bytes_per_second: *backlog_bytes_per_second,
                placement_labels: placement_labels.clone(),
            };
            return vec![match self.sites.get(*id) {
                Some(_) => Command::CreateSite(site),
                None => Command::RecoverSite { id: *id, site },
            }];
        };
        let maps = maps.iter().filter(|map| !site.maps.contains(map)).cloned();
        let updates = maps.map(|map| Command::UpdateSite(SiteUpdate { map: Some(map), ..SiteUpdate::new(site.id) }));
        let free_count = MAX_ZONES_PER_SITE.saturating_sub(site.zones.len());
        let zones = Vec::from_iter(zones.difference(&site.zones).take(free_count).cloned());
        updates.chain((!zones.is_empty()).then_some(Command::ObserveZones { site: site.id, zones })).collect()
    }
}
