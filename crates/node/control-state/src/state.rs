//! The replicated state and the dispatch of commands.

use std::fmt;
use std::sync::Arc;

use cbb_format::{FleetId, NodeId, RobotId, SiteId};
use serde::{Deserialize, Serialize};

use crate::placement::ReplicaGroups;
use crate::placement_settings::PlacementSettings;
use crate::shards::DomainRule;
use crate::{
    Access, AccessCommand, AnnouncedMoves, AuditPeriods, Cases, Command, CommandError, Erasures, Findings, Holds,
    Imports, Lineage, Nodes, Outcome, PendingChange, Restoration, Retention, RetentionGrace, RevocationHeads, Robots,
    ServiceChange, Shard, Shards, SiteRetention, Sites, StateArchive, Transparency, Triggers,
};

/// The identity of a fleet. It never changes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fleet {
    /// The name shown to people.
    pub name: String,
    /// The id that every genesis entry names.
    pub id: FleetId,
    /// The secret from which the key of the token digests is derived. Only nodes may see it.
    pub secret_seed: [u8; 32],
}

impl Fleet {
    /// Returns the key of the token digests in stored records.
    pub fn get_digest_secret(&self) -> u64 {
        let digest = cbb_crypto::sha256(&[b"cbb digest key v1\0", &self.secret_seed]);
        u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl fmt::Debug for Fleet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Fleet").field("name", &self.name).field("id", &self.id).finish_non_exhaustive()
    }
}

/// Everything on which the nodes of a cluster agree.
///
/// Fields are encoded by position. Add a new one at the end with `#[serde(default)]`, which gives it its
/// value in a [`crate::TruncatedState`]. The types of the fields up to `lineage`, and those of [`crate::Version3State`], are
/// released and must not change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControlState {
    /// The index of the last applied log entry. The commands of one entry share a version.
    pub version: u64,
    /// The last version that changed a site, a robot or a node.
    pub registry_version: u64,
    /// The identity of the fleet.
    pub fleet: Arc<Fleet>,
    /// The parameters of shard placement.
    pub settings: PlacementSettings,
    /// The registered sites.
    pub sites: Sites,
    /// The enrolled robots, and the recorder robot of each shard.
    pub robots: Robots,
    /// The present and former members of the cluster.
    pub nodes: Nodes,
    /// The shard map.
    pub shards: Shards,
    /// The tokens and the heads of the audit log.
    pub access: Access,
    /// The reported defects.
    pub findings: Findings,
    /// The selections that retention must not expire.
    pub holds: Holds,
    /// The retention policy.
    pub retention: Retention,
    /// The head of the transparency log.
    pub transparency: Transparency,
    /// The restorations from a backup, oldest first.
    pub restorations: imbl::Vector<Restoration>,
    /// The name of the marker by which nodes recognize the shared archive, once there is one.
    #[serde(default)]
    pub archive_id: Option<u64>,
    /// The shards whose replicas may be about to change.
    #[serde(default)]
    pub announced_moves: AnnouncedMoves,
    /// Delays what changed retention rules delete.
    #[serde(default)]
    pub retention_grace: RetentionGrace,
    /// The progress of archiving this state.
    #[serde(default)]
    pub state_archive: StateArchive,
    /// The registered locations of each fixed machine, oldest first.
    #[serde(default, deserialize_with = "crate::index::deserialize_map")]
    pub(crate) fixed_locations: imbl::OrdMap<cbb_format::RobotId, Vec<crate::FixedLocation>>,
    /// The periods in which each node's audit entries are known to be complete.
    #[serde(default)]
    pub audit_periods: AuditPeriods,
    /// The eras and the gaps of this history.
    #[serde(default)]
    pub lineage: Lineage,
    /// What retention has deleted. Every read enforces it.
    #[serde(default)]
    pub expiry_set: cbb_expiry::ExpirySet,
    /// The selections whose payloads are erased.
    #[serde(default)]
    pub erasures: Erasures,
    /// The retention rules of single sites.
    #[serde(default, deserialize_with = "crate::index::deserialize_map")]
    pub site_retention: imbl::OrdMap<SiteId, SiteRetention>,
    /// The imports that have not ended.
    #[serde(default)]
    pub imports: Imports,
    /// The entries that are known to precede the revocation of their keys.
    #[serde(default)]
    pub revocation_heads: RevocationHeads,
    /// The triples of nodes on which placement keeps each shard.
    #[serde(default)]
    pub replica_groups: ReplicaGroups,
    /// The incidents under investigation.
    #[serde(default)]
    pub cases: Cases,
    /// The rules that open cases.
    #[serde(default)]
    pub triggers: Triggers,
    /// The definitions of the tables.
    #[serde(default)]
    pub tables: crate::Tables,
    /// The suspensions and resumptions of each robot, oldest first.
    #[serde(default, deserialize_with = "crate::index::deserialize_map")]
    pub(crate) service_changes: imbl::OrdMap<RobotId, Vec<ServiceChange>>,
    /// The furthest salvage of each chain. A history that lacks one only keeps more for its holds.
    #[serde(default, deserialize_with = "crate::index::deserialize_map")]
    pub salvaged_ends: imbl::OrdMap<cbb_format::ChainId, crate::SalvagedEnd>,
    /// The last change of each setting.
    #[serde(default, deserialize_with = "crate::index::deserialize_map")]
    pub(crate) setting_stamps: crate::command::setting_stamps::SettingStamps,
    /// The members that another history has removed. They are removed here too once their shards have moved.
    #[serde(default)]
    pub(crate) merged_removals: imbl::OrdSet<NodeId>,
}

impl ControlState {
    /// Creates the state of a cluster without nodes or sites.
    pub fn new(fleet: Fleet) -> Self {
        let mut state = Self {
            version: 0,
            registry_version: 0,
            fleet: Arc::new(fleet),
            settings: Default::default(),
            sites: Default::default(),
            robots: Default::default(),
            nodes: Default::default(),
            shards: Default::default(),
            access: Default::default(),
            findings: Default::default(),
            holds: Default::default(),
            cases: Default::default(),
            triggers: Default::default(),
            retention: Default::default(),
            transparency: Default::default(),
            restorations: Default::default(),
            archive_id: None,
            announced_moves: Default::default(),
            retention_grace: Default::default(),
            state_archive: Default::default(),
            fixed_locations: Default::default(),
            service_changes: Default::default(),
            salvaged_ends: Default::default(),
            audit_periods: Default::default(),
            lineage: Default::default(),
            expiry_set: Default::default(),
            erasures: Default::default(),
            site_retention: Default::default(),
            imports: Default::default(),
            tables: Default::default(),
            revocation_heads: Default::default(),
            replica_groups: Default::default(),
            setting_stamps: Default::default(),
            merged_removals: Default::default(),
        };
        state.start_log_origin();
        state
    }

    /// Applies `command` as the next version.
    pub fn apply(&mut self, command: Command) -> Result<Outcome, CommandError> {
        self.apply_at(self.version + 1, command)
    }

    /// Applies `command` as part of `version`. On an error the state is unchanged.
    pub fn apply_at(&mut self, version: u64, command: Command) -> Result<Outcome, CommandError> {
        let mut next = self.clone();
        next.version = version;
        let outcome = next.dispatch(command)?;
        *self = next;
        Ok(outcome)
    }

    /// Returns the shard that stores the data of `robot`.
    pub fn get_robot_shard(&self, robot: RobotId) -> Option<&Arc<Shard>> {
        self.shards.get(self.robots.get_shard_id(robot)?)
    }

    /// Runs `command`. Handlers may fail halfway, because `apply_at` then discards the state.
    fn dispatch(&mut self, command: Command) -> Result<Outcome, CommandError> {
        self.state_archive.admit_command(&command, self.version)?;
        self.record_command(&command);
        self.stamp_settings(&command);
        if command.changes_registry() {
            self.registry_version = self.version;
        }
        if command.changes_registry()
            || matches!(
                command,
                Command::Hold(_) | Command::Retention(_) | Command::Access(AccessCommand::AdvanceAuditHead(_))
            )
        {
            self.transparency.queue_change(self.version, PendingChange::Command(command.clone()));
        }
        match command {
            Command::Atomic(commands) => {
                let outcomes = commands.into_iter().map(|command| self.dispatch(command));
                return outcomes.collect::<Result<_, _>>().map(Outcome::Atomic);
            }
            Command::CreateSite(site) => {
                let id = self.find_unused_id(self.sites.iter().len(), |id| self.sites.get(SiteId(id)).is_some());
                return self.sites.create(SiteId(id), site).map(Outcome::Site);
            }
            Command::RecoverSite { id, site } => match self.sites.get(id) {
                Some(other) if other.name != site.name => Err(CommandError::already_exists("site", id)),
                _ => self.sites.create(id, site).map(drop),
            },
            Command::EnrollRobot(enrollment) => {
                return self.enroll_robot(enrollment).map(Outcome::Robot);
            }
            Command::AddNode(node) => {
                let id = NodeId(self.get_next_id(self.nodes.iter().len()));
                return self.nodes.add(id, node).map(Outcome::Node);
            }
            Command::JoinNode(node) => {
                let (id, down_since) = (NodeId(self.get_next_id(self.nodes.iter().len())), Some(node.time));
                let node = self.nodes.add(id, node)?;
                return self.nodes.set_down(node, down_since).map(|()| Outcome::Node(node));
            }
            Command::SplitShard { shard } => return self.split_shard(shard).map(Outcome::Shard),
            Command::ObserveZones { site, zones } => self.sites.observe_zones(site, zones),
            Command::MergeRobotHistory { robot, enrolled_at, chains } => {
                self.robots.merge_history(robot, enrolled_at, &chains)
            }
            Command::PrependRobotSites { robot, sites } => self.robots.prepend_sites(robot, sites),
            Command::MergeFixedLocations { robot, locations } => self.merge_fixed_locations(robot, &locations),
            Command::AddPlaceholderRobot { name, site_history, retired_at } => {
                self.add_placeholder_robot(name, site_history, retired_at)
            }
            Command::RecoverRobots { robots, replica_sets } => self.recover_robots(robots, replica_sets),
            Command::Table(command) => self.tables.apply(command),
            Command::Import(command) => self.apply_import_command(command),
            Command::ImportRobot(imported) => self.import_robot(*imported),
            Command::RecoverShard(recovery) => self.recover_shard(*recovery),
            Command::RecoverReplicas { shard, replicas } => self.recover_replicas(shard, replicas),
            Command::CompleteRestoration { time } => self.complete_restoration(time),
            Command::UpdateSite(update) => self.update_site(update),
            Command::RegisterChain { robot, chain, time } => {
                self.robots.register_chain(robot, chain, time).map(|()| self.inherit_pending_erasures(robot, chain))
            }
            Command::AddRobotKey { robot, public_key, time } => self.robots.add_key(robot, public_key, time),
            Command::TransferRobotKey { robot, key } => self.robots.transfer_key(robot, key),
            Command::RegisterProvenChain { robot, chain, time } => self
                .robots
                .register_proven_chain(robot, chain, time)
                .map(|()| self.inherit_pending_erasures(robot, chain)),
            Command::IntroduceRobotKey { robot, public_key, introduced_by, time } => {
                self.robots.introduce_key(robot, public_key, introduced_by, time)
            }
            Command::RevokeRobotKey { robot, key, time, reason } => self.robots.revoke_key(robot, key, time, reason),
            Command::ReplaceRobotKeys { robot, public_key, time } => self.robots.replace_keys(robot, public_key, time),
            Command::MoveRobot { robot, site, time } => self.move_robot(robot, site, time),
            Command::RetireRobot { robot, time } => self.retire_robot(robot, time),
            Command::SetFixedLocation { robot, location } => self.set_fixed_location(robot, location),
            Command::ChangeService { robot, change } => self.change_service(robot, change),
            Command::MergeServiceChanges { robot, changes } => self.merge_service_changes(robot, changes),
            Command::SetRobotLoad { robot, load } => self.set_robot_load(robot, load),
            Command::UpdateNode(update) => self.nodes.update(update),
            Command::AnnounceNodeKey { node, public_key, time } => self.nodes.announce_key(node, public_key, time),
            Command::RotateNodeKey { node, public_key } => self.nodes.rotate_key(node, public_key),
            Command::RecoverNodeKeys(node) => self.nodes.recover_keys(*node),
            Command::SetNodeStatus { node, status, time, actor } => self.set_node_status(node, status, time, actor),
            Command::SetNodeDown { node, down_since } => self.nodes.set_down(node, down_since),
            Command::SetPlacementSettings(settings) => settings.validate().map(|()| self.settings = settings),
            Command::SetShardReplicas { shard, expected_epoch, replicas } => {
                self.set_shard_replicas(shard, expected_epoch, replicas, DomainRule::Distinct)
            }
            Command::SetShardReplicasInTwoDomains { shard, expected_epoch, replicas } => {
                self.set_shard_replicas(shard, expected_epoch, replicas, DomainRule::WriteQuorum)
            }
            Command::ShardCopied { shard, epoch, node } => self.shards.record_copy(shard, epoch, node),
            Command::ReportFinding(finding) => self.findings.insert(*finding, self.version),
            Command::AnnotateFinding { finding, annotation } => self.findings.annotate(finding, annotation),
            Command::Access(command) => self.access.apply(command),
            Command::Move(command) => self.announced_moves.apply(command, self.version),
            Command::Group(command) => self.replica_groups.apply(command),
            Command::Hold(command) => self.holds.apply(command),
            Command::Case(command) => self.apply_case_command(command),
            Command::Trigger(command) => self.apply_trigger_command(command),
            Command::Transparency(command) => self.apply_transparency_command(command),
            Command::Lineage(command) => self.apply_lineage_command(command),
            Command::Retention(command) => self.apply_retention_command(command),
            Command::AddRevocationHeads(heads) => {
                heads.into_iter().for_each(|head| _ = self.revocation_heads.insert(head));
                Ok(())
            }
            Command::AttestAudit { node, period } => {
                self.audit_periods.insert(node, period);
                Ok(())
            }
            Command::AdoptArchive { id } => {
                self.archive_id.get_or_insert(id);
                Ok(())
            }
            Command::ReserveArchiveNumber => {
                self.state_archive.reserved_number += 1;
                Ok(())
            }
            Command::RecordRollback => {
                match self.lineage.has_eras() {
                    true => self.open_recorded_rollback(),
                    false => self.state_archive.is_rolled_back = true,
                }
                Ok(())
            }
        }
        .map(|()| Outcome::Done)
    }
}
