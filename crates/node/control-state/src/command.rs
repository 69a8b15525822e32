//! The transitions of the control state.
//!
//! The submodules have the types that contain a [`Command`], or that one contains together with such a type. For example,
//! an import carries the head of a log, and that head has the commands that wait to enter the log.

pub(crate) mod imported_logs;
pub(crate) mod imports;
pub(crate) mod setting_stamps;
pub(crate) mod transparency;
use cbb_format::{ChainId, Finding, FindingId, KeyId, NodeId, PublicKey, RobotId, ShardId, SiteId};
use serde::{Deserialize, Serialize};

use crate::placement::GroupCommand;
use crate::placement_settings::PlacementSettings;
use crate::revocation_heads::RevocationHeads;
use crate::{
    AccessCommand, Annotation, AttestedPeriod, CaseCommand, Enrollment, FixedLocation, HoldCommand, ImportCommand,
    ImportedRobot, LineageCommand, MoveCommand, NewNode, NewSite, Node, NodeStatus, NodeUpdate, ReplicaSet,
    RetentionCommand, RevocationHead, Robot, RobotChain, ShardRecovery, SiteInterval, SiteUpdate, TransparencyCommand,
    TriggerCommand,
};

pub(crate) const MAX_HEADS_PER_COMMAND: usize = 4096;

/// A change of the control state. Variants are encoded by position, so add new ones at the end.
///
/// A variant is also the version of its rule. Nodes replay stored commands, so the effect of a released
/// variant must never change; a new rule needs a new variant. `tests/control_state/replay.rs` pins placement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Applies all commands in order, or none of them.
    Atomic(Vec<Command>),
    /// Registers a site. Repeating it with equal values returns the same id.
    CreateSite(NewSite),
    /// Changes the settings or the map of a site.
    UpdateSite(SiteUpdate),
    /// Adds the zones that events of `site` have named, up to [`MAX_ZONES_PER_SITE`]. Idempotent.
    ObserveZones { site: SiteId, zones: Vec<String> },
    /// Registers a robot and assigns it to a shard. Repeating it with the same name, site and key
    /// returns the same id.
    EnrollRobot(Enrollment),
    /// Records that `chain` belongs to `robot`. Idempotent.
    RegisterChain { robot: RobotId, chain: ChainId, time: i64 },
    /// Adds a key to a robot; its other keys stay valid until they are revoked. Idempotent.
    AddRobotKey { robot: RobotId, public_key: PublicKey, time: i64 },
    /// Revokes one key of a robot, or all of them if `key` is `None`. The first revocation stands.
    RevokeRobotKey { robot: RobotId, key: Option<KeyId>, time: i64, reason: String },
    /// Places a robot in `site` from `time` on. The robot keeps its shard.
    MoveRobot { robot: RobotId, site: SiteId, time: i64 },
    /// Ends the service of a robot at `time`. Its data stays, and its backlog is still accepted.
    RetireRobot { robot: RobotId, time: i64 },
    /// Sets the expected load of a robot in events per second.
    SetRobotLoad { robot: RobotId, load: u32 },
    /// Adds a member to the cluster. Repeating it with the same name and key returns the same id.
    AddNode(NewNode),
    /// Changes the addresses, the failure domain or the labels of a node.
    UpdateNode(NodeUpdate),
    /// Lets a node authenticate with `public_key` besides its current key. Idempotent.
    AnnounceNodeKey { node: NodeId, public_key: PublicKey, time: i64 },
    /// Makes the announced `public_key` the current key of a node, and retires the old one. Idempotent.
    RotateNodeKey { node: NodeId, public_key: PublicKey },
    /// Changes the status of a node, and records who changed it.
    SetNodeStatus { node: NodeId, status: NodeStatus, time: i64, actor: String },
    /// Records that a node stopped reporting to the leader or, with `None`, that it reports again.
    SetNodeDown { node: NodeId, down_since: Option<i64> },
    /// Replaces the parameters of shard placement.
    SetPlacementSettings(PlacementSettings),
    /// Sets the replicas of a shard whose epoch is `expected_epoch`. A different set starts a new
    /// epoch; the same set in another order only changes the primary.
    SetShardReplicas { shard: ShardId, expected_epoch: u64, replicas: ReplicaSet },
    /// Reports that `node` holds everything that was saved before `epoch`. A stale report is ignored.
    ShardCopied { shard: ShardId, epoch: u64, node: NodeId },
    /// Moves half of the load of `shard` to a new shard with the same replicas.
    SplitShard { shard: ShardId },
    /// Records a finding. Idempotent.
    ReportFinding(Box<Finding>),
    /// Attaches a note to a finding.
    AnnotateFinding { finding: FindingId, annotation: Annotation },
    /// Changes the holds.
    Hold(HoldCommand),
    /// Changes the retention policy.
    Retention(RetentionCommand),
    /// Changes the transparency log's state.
    Transparency(TransparencyCommand),
    /// Changes the tokens or the heads of the audit log.
    Access(AccessCommand),
    /// Sets the id of the shared archive. The first one stands.
    AdoptArchive { id: u64 },
    /// Announces a change of replicas, or withdraws the announcement.
    Move(MoveCommand),
    /// Increments [`StateArchive::reserved_number`].
    ReserveArchiveNumber,
    /// Opens a gap whose start is unknown. Before the first era it sets [`StateArchive::is_rolled_back`].
    RecordRollback,
    /// Registers where a machine is from `location.since` on.
    SetFixedLocation { robot: RobotId, location: FixedLocation },
    /// As `AddNode`, but the node is down until it serves, so that new shards prefer the others.
    JoinNode(NewNode),
    /// As `RegisterChain`, on the proof of the genesis entry, which names `robot`. Another robot that
    /// has registered `chain` without that proof loses it.
    RegisterProvenChain { robot: RobotId, chain: ChainId, time: i64 },
    /// As `AddRobotKey`, for a key entry that the robot's key `introduced_by` has sealed. The new key
    /// inherits any revocation of that key.
    IntroduceRobotKey { robot: RobotId, public_key: PublicKey, introduced_by: KeyId, time: i64 },
    /// Registers robots of one shard under the ids that they had before a restore, by which the disks know their data.
    /// If that shard is unknown, they get a new one on `replica_sets`, of which the last is the current one.
    /// A robot whose id, name, key or chain is in use is left out.
    RecoverRobots { robots: Vec<Robot>, replica_sets: Vec<ReplicaSet> },
    /// Starts an epoch in which `shard` is also read and copied from `replicas`, which stored it before a restore.
    RecoverReplicas { shard: ShardId, replicas: ReplicaSet },
    /// Ends a restoration, which began no later than `time`. Idempotent.
    CompleteRestoration { time: i64 },
    /// Revokes every key of `robot` and adds `public_key`, unless the robot has that key already.
    ReplaceRobotKeys { robot: RobotId, public_key: PublicKey, time: i64 },
    /// As `CreateSite`, under the unused `id` that the site had before a restore, by which the log knows its rosters.
    RecoverSite { id: SiteId, site: NewSite },
    /// Registers a shard as it was before a restore. It has no effect once the restoration is complete, or if the
    /// shard conflicts with this state.
    RecoverShard(Box<ShardRecovery>),
    /// Adds the keys that a node had before a restore to its former ones, so that what they signed verifies. An unknown
    /// node is registered as removed. Idempotent.
    RecoverNodeKeys(Box<Node>),
    /// Adds the earlier service and chains of a robot that was enrolled again. Only earlier releases propose it.
    MergeRobotHistory { robot: RobotId, enrolled_at: i64, chains: Vec<RobotChain> },
    /// Puts `sites` before those of a robot that was enrolled again after a restore, which makes that enrolment a move.
    /// Only earlier releases propose it.
    PrependRobotSites { robot: RobotId, sites: Vec<SiteInterval> },
    /// Inserts `locations` into those of `robot`, in the order of their `since`. Idempotent.
    MergeFixedLocations { robot: RobotId, locations: Vec<FixedLocation> },
    /// Registers a robot without keys or chains, which answers name in place of one that a restore could not recover.
    /// It has no effect if a robot is called `name`. Only earlier releases propose it.
    AddPlaceholderRobot { name: String, site_history: Vec<SiteInterval>, retired_at: Option<i64> },
    /// Records that committed heads cover each audit entry that `node` wrote in `period`. Idempotent.
    AttestAudit { node: NodeId, period: AttestedPeriod },
    /// Changes the eras or the gaps.
    Lineage(LineageCommand),
    /// Changes the pending imports.
    Import(ImportCommand),
    /// Merges a robot of another history into the registered robot that has the same name and a common chain or key, or
    /// into the robot that has replaced the imported robot. Without such a robot, registers the imported robot, as a
    /// namesake if its name is taken. Idempotent.
    ImportRobot(Box<ImportedRobot>),
    /// Records entries that precede a revocation. Idempotent.
    AddRevocationHeads(Vec<RevocationHead>),
    /// As `SetShardReplicas`, but a new replica may share its failure domain with one other replica.
    SetShardReplicasInTwoDomains { shard: ShardId, expected_epoch: u64, replicas: ReplicaSet },
    /// Changes the replica groups, or the group to which a shard is moving.
    Group(GroupCommand),
    /// Changes the cases.
    Case(CaseCommand),
    /// Changes the triggers.
    Trigger(TriggerCommand),
    /// Makes `key`, which two histories have enrolled for different robots, open the connections of `robot`. Idempotent.
    TransferRobotKey { robot: RobotId, key: KeyId },
    /// Changes the definitions of the tables.
    Table(crate::TableCommand),
    /// Suspends or resumes `robot`. The resumption of a robot that is in service has no effect.
    ChangeService { robot: RobotId, change: crate::ServiceChange },
    /// Inserts `changes` into those of `robot`, in the order of their `since`. Idempotent.
    MergeServiceChanges { robot: RobotId, changes: Vec<crate::ServiceChange> },
}

impl Command {
    /// Whether the command changes a site, a robot or a node. `Atomic` itself does not.
    pub fn changes_registry(&self) -> bool {
        matches!(
            self,
            Self::CreateSite(_)
                | Self::RecoverSite { .. }
                | Self::UpdateSite(_)
                | Self::EnrollRobot(_)
                | Self::RecoverRobots { .. }
                | Self::ImportRobot(_)
                | Self::MergeRobotHistory { .. }
                | Self::PrependRobotSites { .. }
                | Self::MergeFixedLocations { .. }
                | Self::AddPlaceholderRobot { .. }
                | Self::RegisterChain { .. }
                | Self::RegisterProvenChain { .. }
                | Self::AddRobotKey { .. }
                | Self::IntroduceRobotKey { .. }
                | Self::TransferRobotKey { .. }
                | Self::RevokeRobotKey { .. }
                | Self::ReplaceRobotKeys { .. }
                | Self::MoveRobot { .. }
                | Self::RetireRobot { .. }
                | Self::SetFixedLocation { .. }
                | Self::ChangeService { .. }
                | Self::MergeServiceChanges { .. }
                | Self::AddNode(_)
                | Self::JoinNode(_)
                | Self::UpdateNode(_)
                | Self::AnnounceNodeKey { .. }
                | Self::RotateNodeKey { .. }
                | Self::RecoverNodeKeys(_)
                | Self::SetNodeStatus { .. }
        )
    }

    /// Whether the command, or a part of it, adds a node.
    pub fn adds_node(&self) -> bool {
        match self {
            Self::Atomic(commands) => commands.iter().any(Self::adds_node),
            _ => matches!(self, Self::AddNode(_) | Self::JoinNode(_)),
        }
    }

    /// Returns each robot of which the command, or a part of it, revokes a key, with the time of that revocation.
    pub fn list_revocations(&self) -> Vec<(RobotId, i64)> {
        match self {
            Self::RevokeRobotKey { robot, time, .. } | Self::ReplaceRobotKeys { robot, time, .. } => {
                vec![(*robot, *time)]
            }
            Self::Atomic(commands) => commands.iter().flat_map(Self::list_revocations).collect(),
            _ => Vec::new(),
        }
    }
}

/// The result of an accepted command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The command has no result value.
    Done,
    /// The site that `CreateSite` registered.
    Site(SiteId),
    /// The robot that `EnrollRobot` registered.
    Robot(RobotId),
    /// The node that `AddNode` added.
    Node(NodeId),
    /// The shard that `SplitShard` created.
    Shard(ShardId),
    /// The outcomes of the parts of `Atomic`, in order.
    Atomic(Vec<Outcome>),
}

impl Command {
    /// Whether the loss of the command, or of a part of it, can hide a robot, revive a credential or release data.
    pub fn is_witnessed(&self) -> bool {
        match self {
            Self::Atomic(commands) => commands.iter().any(Self::is_witnessed),
            Self::Transparency(TransparencyCommand::Configure(_)) => true,
            Self::Hold(_) | Self::Trigger(crate::TriggerCommand::Create(_)) => true,
            Self::Case(command) => command.changes_hold(),
            Self::Retention(command) => !matches!(command, RetentionCommand::RecordExpiry(_)),
            Self::Access(command) => matches!(
                command,
                AccessCommand::RevokeToken { .. }
                    | AccessCommand::UseToken { .. }
                    | AccessCommand::RecoverRevocation { .. }
                    | AccessCommand::RevokeIssuedTokens { .. }
            ),
            Self::Lineage(command) => matches!(command, crate::LineageCommand::AcceptGap { .. }),
            _ => self.changes_registry(),
        }
    }
}

impl RevocationHeads {
    /// Returns the commands that add those of `heads` that this table lacks.
    pub fn list_add_commands(&self, heads: impl IntoIterator<Item = RevocationHead>) -> Vec<Command> {
        let mut merged = self.clone();
        let missing = Vec::from_iter(heads.into_iter().filter(|head| merged.insert(*head)));
        missing.chunks(MAX_HEADS_PER_COMMAND).map(|heads| Command::AddRevocationHeads(heads.to_vec())).collect()
    }
}
