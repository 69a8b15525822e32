//! Gaps: periods in which another history of this cluster ran, whose changes this state lacks.
//!
//! A gap is open from its detection. It closes once every position that shows it has been merged. An operator's
//! acceptance or a restore gives it an end, after which it concerns only the answers for its period.

use std::collections::BTreeSet;

use cbb_format::{FindingId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{EraMark, Position, REPLICA_COUNT};

pub(crate) fn format_time(time_ns: i64) -> String {
    jiff::Timestamp::from_nanosecond(time_ns.into()).expect("jiff covers every i64 of nanoseconds").to_string()
}

/// What has revealed a gap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GapCause {
    Archive,
    /// The robot's name, or its public key if this state lacks the robot.
    Robot(String),
    /// The name of a node that was not rolled back with the voters.
    Node(String),
    Witness(String),
    /// A merged history that knew of a further one.
    MergedHistory,
    Restore,
}

/// An operator's decision to continue without the lost changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GapAcceptance {
    pub actor: String,
    pub reason: String,
    pub time: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Gap {
    pub(crate) cause: GapCause,
    pub(crate) detected_at: i64,
    pub(crate) to: Option<i64>,
    pub(crate) acceptance: Option<GapAcceptance>,
    /// The latest reported position of each era that this state lacked.
    pub(crate) positions: Vec<Position>,
    /// The start of a loss that no position shows.
    pub(crate) presumed_from: Option<i64>,
    /// After a restore without an archive: the members, and those whose disks have been merged.
    pub(crate) members: BTreeSet<NodeId>,
    pub(crate) merged_members: BTreeSet<NodeId>,
    pub(crate) finding: Option<FindingId>,
    pub(crate) is_closure_annotated: bool,
}

/// Whether a gap still matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GapState {
    Open,
    /// An operator or a restore has ended it.
    Accepted,
    /// Everything that it lacked has been merged.
    Closed,
}

/// A gap, as far as merges have left it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GapSummary {
    /// Counts from 1.
    pub id: u32,
    pub state: GapState,
    pub cause: GapCause,
    pub detected_at: i64,
    /// `i64::MIN` if the start is unknown.
    pub from: i64,
    /// `None` while the gap is open or its restoration is incomplete.
    pub to: Option<i64>,
    /// Whether the registry can lack changes. Otherwise only events and audit entries can be lost.
    pub affects_registry: bool,
    pub acceptance: Option<GapAcceptance>,
}

impl GapSummary {
    /// Whether the gap is not closed, and its period overlaps `from..=to`.
    pub fn overlaps(&self, from: i64, to: i64) -> bool {
        self.state != GapState::Closed && self.from <= to && self.to.is_none_or(|end| from <= end)
    }

    /// Says what has revealed the gap. A robot's name is only for users of all sites.
    pub fn describe_cause(&self, names_robot: bool) -> String {
        let witness = match &self.cause {
            GapCause::Restore => return "the cluster was restored without its latest control state".to_owned(),
            GapCause::Archive => "the archive".to_owned(),
            GapCause::Robot(name) if names_robot => format!("robot {name}"),
            GapCause::Robot(_) => "a robot".to_owned(),
            GapCause::Node(name) => format!("node {name}"),
            GapCause::Witness(name) => format!("witness {name}"),
            GapCause::MergedHistory => "an imported disk".to_owned(),
        };
        format!("the nodes' data directories were rolled back: {witness} has seen a control state that they lack")
    }

    /// Says what the gap means to an operator.
    pub fn describe(&self) -> String {
        let from = if self.from == i64::MIN { "an unknown time".to_owned() } else { format_time(self.from) };
        let to = self.to.map(|time| format!(" to {}", format_time(time))).unwrap_or_default();
        let losses = match self.affects_registry {
            true => "Robots, holds, revocations, events and audit entries",
            false => "Events and audit entries",
        };
        let advice = match self.state {
            GapState::Open => "; import the later disks, restore, or run `cbb gap accept`",
            GapState::Accepted | GapState::Closed => "",
        };
        format!("gap {}: {}. {losses} from {from}{to} may be missing{advice}", self.id, self.describe_cause(false))
    }
}

/// The eras of a state whose changes have been carried over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergedHistory {
    /// The node whose disk had the state.
    pub(crate) node: Option<NodeId>,
    pub(crate) head: EraMark,
    pub(crate) marks: Vec<EraMark>,
    pub(crate) members: BTreeSet<NodeId>,
    /// The positions that the state lacked itself.
    pub(crate) missing_positions: Vec<Position>,
    /// The end of the last period for which the state presumed a loss.
    pub(crate) presumed_to: Option<i64>,
    pub(crate) archive_number: u64,
}

/// A change of the [`Lineage`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LineageCommand {
    /// Starts an era for the leader, unless the leader already has an era.
    StartEra { nonce: u64 },
    /// States that the archive's markers have been reported since `era` started or, if `is_inherited`, that a majority
    /// of the voters has run since an era was checked.
    CheckEra { era: u64, is_inherited: bool },
    /// Records a gap unless the state accounts for `position`. The position was committed before this command, so a
    /// history that lacks it has lost it.
    ReportPosition { position: Box<Position>, cause: GapCause, node: NodeId, time: i64 },
    /// Records a gap if a majority has started since the last one. `discriminator` is that of the refusal's finding.
    ReportRefusal { discriminator: u64, witness: String, node: NodeId, time: i64 },
    /// Ends an open gap. The first acceptance stands.
    AcceptGap { id: u32, acceptance: GapAcceptance },
    /// Closes the gaps whose positions the merged history has. Idempotent.
    MergeHistory(Box<MergedHistory>),
    /// Records that a known gap explains the refusal with `discriminator`, which then opens no other. `merged_witness` is
    /// its witness if an imported history has that witness's checkpoint, which ends the loss that an open gap presumes for it.
    DismissRefusal { discriminator: u64, merged_witness: Option<String> },
}

impl Gap {
    pub(crate) fn new(cause: GapCause, detected_at: i64) -> Self {
        Self {
            cause,
            detected_at,
            to: None,
            acceptance: None,
            positions: Vec::new(),
            presumed_from: None,
            members: BTreeSet::new(),
            merged_members: BTreeSet::new(),
            finding: None,
            is_closure_annotated: false,
        }
    }

    pub(crate) fn has_position(&self, head: &EraMark) -> bool {
        self.positions.iter().any(|known| known.head.era == head.era && known.head.version >= head.version)
    }

    /// Narrows the presumed loss of a restore without an archive by the disk that had `history`.
    pub(crate) fn add_disk(&mut self, history: &MergedHistory, backup_version: u64) {
        let is_continuation = |from: &i64| history.head.version >= backup_version && history.presumed_to < Some(*from);
        let Some(from) = self.presumed_from.filter(is_continuation) else { return };
        self.members.extend(&history.members);
        self.merged_members.extend(history.node);
        // With three voters or more, each committed entry is on two disks.
        let max_missing_count = usize::from(self.members.len() >= REPLICA_COUNT);
        let is_complete = self.members.difference(&self.merged_members).count() <= max_missing_count;
        self.presumed_from = (!is_complete).then_some(from.max(history.head.time));
    }
}
