//! Carries over what only a state of another history has: one that a restore has superseded, or that of an imported disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{Finding, NodeId, RobotId, SiteId};

use crate::names::format_recorder_name;
use crate::{
    AccessCommand, AccessToken, Command, ControlState, FindingRecord, Hold, HoldCommand, HoldSelection, ImportCommand,
    ImportedRobot, LogKey, LogSettingsChange, NewSite, Node, NodeStatus, NodeUpdate, REPLICA_COUNT, ReplicaSet,
    Restoration, RetentionCommand, Robot, Shard, ShardRecovery, Site, SiteInterval, SiteUpdate, TransparencyCommand,
};

/// How often [`ControlState::list_recovery_commands`] is applied: robots need their sites, and findings their robots.
pub const RECOVERY_PASS_COUNT: usize = 3;

impl ControlState {
    /// Returns the commands that add the sites, shards, robots, findings, holds, cases, expiries, node labels, keys, revocations and
    /// authorities which only `superseded` has, and that extend the retention rules and clock error bounds to its own. They
    /// undo no later change but a shorter rule or bound, so `superseded` may be of any age. One that conflicts with such a change fails.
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
        let mut commands = self.list_lost_revocations(superseded);
        for LogKey { verifier_key, recorder_key, .. } in superseded.transparency.settings.keys.iter().cloned() {
            if self.transparency.settings.keys.iter().all(|key| key.verifier_key != verifier_key) {
                let change = LogSettingsChange::AddRetiredKey { verifier_key, recorder_key };
                commands.push(Command::Transparency(TransparencyCommand::Configure(change)));
            }
        }
        let nodes = superseded.nodes.iter().filter(|node| !self.nodes.list_missing_keys(node).is_empty());
        commands.extend(nodes.map(|node| Command::RecoverNodeKeys(Box::new(Node::clone(node)))));
        commands.extend(superseded.sites.iter().flat_map(|site| self.list_site_commands(site)));
        let shards = superseded.shards.iter().filter(|_| recovers_shards);
        commands.extend(shards.filter_map(|old| self.create_robots_command(superseded, old)));
        let superseded_at = self.find_own_restoration(superseded).map(|restoration| restoration.time);
        let superseded_at = superseded_at.filter(|time| *time < i64::MAX).unwrap_or(i64::MIN);
        // Recorder robots and placeholders have no key.
        commands.extend(superseded.robots.iter().filter(|old| !old.keys.is_empty()).filter_map(|old| {
            let robot = Robot { site_history: self.convert_site_history(superseded, old)?, ..Robot::clone(old) };
            self.create_robot_command(ImportedRobot { robot, superseded_at }, superseded.get_fixed_locations(old.id))
        }));
        commands.extend(
            superseded.service_changes.iter().filter_map(|(&id, changes)| {
                self.create_service_command(self.convert_robot_id(superseded, id)?, changes)
            }),
        );
        let convert_id =
            |id: Option<RobotId>| id.map_or(Some(None), |id| self.convert_robot_id(superseded, id).map(Some));
        for FindingRecord { finding, annotations, .. } in superseded.findings.iter().map(Arc::as_ref) {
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
            commands.extend(superseded.sites.iter().filter_map(|site| self.create_clock_bound_command(site)));
            commands.extend(superseded.nodes.iter_members().filter_map(|node| self.create_label_command(node)));
            commands.extend(self.access.list_authority_commands(&superseded.access).into_iter().map(Command::Access));
        }
        if self.precedes(superseded) || self.retention.change_count < superseded.retention.change_count {
            let changes = self.retention.rules.list_extensions(&superseded.retention.rules).into_iter();
            commands.extend(changes.map(|change| Command::Retention(RetentionCommand::ChangeRules(change))));
            commands.extend(self.list_site_rule_extensions(superseded));
        }
        commands.extend(superseded.access.tokens.values().filter_map(|token| self.create_token_command(token)));
        commands.extend(superseded.holds.iter().filter_map(|hold| self.create_hold_command(superseded, hold)));
        commands.extend(self.list_case_commands(superseded, self.precedes(superseded)));
        commands.extend(self.list_expiry_commands(superseded));
        commands.extend(self.list_erasure_commands(superseded));
        commands
    }

    /// Returns the command that spends the token `old`, if this state still accepts it.
    fn create_token_command(&self, old: &AccessToken) -> Option<Command> {
        let (digest, public_key) = (old.digest, old.used_by.filter(|_| old.revoked_at.is_none())?);
        self.access.tokens.get(&digest).filter(|known| known.revoked_at.is_none() && known.used_by.is_none())?;
        Some(Command::Access(AccessCommand::UseToken { digest, public_key }))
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
    fn precedes(&self, superseded: &Self) -> bool {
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

    /// Returns the command that adds the labels which only `old` has. The placement of a recovered site needs them.
    fn create_label_command(&self, old: &Node) -> Option<Command> {
        let node = self.nodes.get(old.id).filter(|node| node.name == old.name)?;
        let labels = BTreeMap::from_iter(old.labels.clone().into_iter().chain(node.labels.clone()));
        let update = NodeUpdate { node: node.id, address: None, api_address: None, failure_domain: None, labels: None };
        (labels != node.labels).then_some(Command::UpdateNode(NodeUpdate { labels: Some(labels), ..update }))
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
        let Some(site) = self.sites.get_by_name(&old.name) else {
            let site = NewSite {
                name: old.name.clone(),
                time_zone: old.time_zone.clone(),
                map: None,
                clock_error_bound_ns: old.clock_error_bound_ns,
                backlog_bytes_per_second: old.backlog_bytes_per_second,
                placement_labels: old.placement_labels.clone(),
            };
            return vec![match self.sites.get(old.id) {
                Some(_) => Command::CreateSite(site),
                None => Command::RecoverSite { id: old.id, site },
            }];
        };
        let maps = old.maps.iter().filter(|map| !site.maps.contains(map)).cloned();
        maps.map(|map| Command::UpdateSite(SiteUpdate { map: Some(map), ..SiteUpdate::new(site.id) })).collect()
    }
}
