//! Records when each setting was last changed, so that a merge can tell which of two histories has changed it.

use cbb_format::NodeId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::positions::EraMark;

/// A part of the state that a command overwrites or removes. A merge follows the order of the variants: a site's
/// placement needs the nodes' labels, for example. Variants are encoded by position, so add new ones at the end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Setting {
    Placement,
    NodeFailureDomain(NodeId),
    /// The label with this key.
    NodeLabel(NodeId, String),
    /// Whether an operator has activated, drained or removed the node.
    NodeMembership(NodeId),
    SiteTimeZone(String),
    SiteBacklogBudget(String),
    SitePlacementLabels(String),
    Witness(String),
    WitnessThreshold,
    TimestampService,
    WebhookOrigin(String),
    Trigger(String),
    Table(String),
}

/// The last change of a [`Setting`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingStamp {
    /// The state that the change has produced. Its `time` exceeds that of the setting's previous stamp.
    pub(crate) mark: EraMark,
    /// The id with which the trigger or table that was created or deleted had been created. It is 0 for other settings.
    pub(crate) subject_id: u64,
    /// Identifies the history from which a merge has taken the change. It orders the disks of that history while an
    /// interrupted import has not recorded its eras.
    pub(crate) fork_era: Option<u64>,
}

/// A setting has no stamp if no command has changed it since the upgrade to format version 4.
pub(crate) type SettingStamps = OrdMap<Setting, SettingStamp>;
