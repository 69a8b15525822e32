//! Gaps: the periods of which the cluster has lost control state, after a rollback or a restore.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `GET` a [`GapList`].
pub const GAPS_PATH: &str = "/v1/gaps";
/// `POST` [`AcceptGap`].
pub const ACCEPT_GAP_PATH: &str = "/v1/gaps/accept";
/// Marks the response to a change that is in force, but whose rollback the archive would not show yet.
pub const UNARCHIVED_HEADER: &str = "cbb-unarchived";

/// The value of [`UNARCHIVED_HEADER`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UnarchivedChange {
    /// An enrolment, or another change of a site, a robot or a node.
    Registry,
    /// A revocation, a hold or a retention rule, on which its author relies.
    Protection,
}

impl UnarchivedChange {
    /// Returns the header's value.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Registry => "registry",
            Self::Protection => "protection",
        }
    }

    /// Returns `None` for a response without the header.
    pub fn from_headers(headers: &reqwest::header::HeaderMap) -> Option<Self> {
        Some(if headers.get(UNARCHIVED_HEADER)? == Self::Registry.as_str() { Self::Registry } else { Self::Protection })
    }
}

/// Whether a gap still matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GapState {
    /// The cluster confirms no registry, enrols nobody, and archives and deletes nothing.
    Open,
    /// An administrator or a restore has ended the gap. It concerns only the answers for its period.
    Accepted,
    /// The missing control state has been recovered.
    Closed,
}

/// One gap.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GapInfo {
    /// Its number.
    pub id: u32,
    /// Whether it still matters.
    pub state: GapState,
    /// The start of its period in RFC 3339, if that is known.
    pub from: Option<String>,
    /// The end of its period, once it has one.
    pub to: Option<String>,
    /// Whether robots, holds or revocations can be missing. Otherwise only events and audit entries can be.
    pub affects_registry: bool,
    /// What has revealed it.
    pub cause: String,
    /// When it was recorded.
    pub detected_at: String,
    /// The administrator who accepted it.
    pub accepted_by: Option<String>,
    /// That administrator's reason.
    pub reason: Option<String>,
}

/// The gaps of a cluster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GapList {
    /// Oldest first.
    pub gaps: Vec<GapInfo>,
}

/// Continues without the changes of an open gap. The response is its [`GapInfo`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptGap {
    /// The gap's number.
    pub id: u32,
    /// Why the lost state cannot be recovered.
    pub reason: String,
}
