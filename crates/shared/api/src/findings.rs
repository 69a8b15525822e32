//! Findings and their annotations.

use cbb_format::{ChainId, FindingId, FindingKind};
use cbb_warning::Warning;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// `GET` a [`FindingList`], with a [`FindingFilter`] as query parameters.
pub const FINDINGS_PATH: &str = "/v1/findings";
/// `POST` [`AnnotateFinding`].
pub const ANNOTATE_FINDING_PATH: &str = "/v1/findings/annotate";

/// Selects findings.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FindingFilter {
    /// Only findings that concern this robot.
    pub robot: Option<String>,
    /// Only findings that concern a robot that is or was at this site.
    pub site: Option<String>,
    /// Only findings of this kind.
    #[param(value_type = Option<String>)]
    pub kind: Option<FindingKind>,
    /// Includes the bytes that show each defect. They may hold payloads, so this is audited as a query.
    #[serde(default)]
    pub evidence: bool,
}

/// A person's note on a finding.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AnnotationInfo {
    /// Who wrote it.
    pub author: String,
    /// When.
    pub time: String,
    /// The note.
    pub text: String,
}

/// A reported defect.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FindingInfo {
    /// Equal for all reports of this defect.
    #[schema(value_type = String)]
    pub id: FindingId,
    /// Such as `fork`, `gap` or `invalid_segment`.
    #[schema(value_type = String)]
    pub kind: FindingKind,
    /// The robot that it concerns. That alone is no accusation; see `blames_robot`.
    pub robot: Option<String>,
    /// The chain that it concerns.
    #[schema(value_type = Option<String>)]
    pub chain: Option<ChainId>,
    /// The first sequence number that it concerns.
    pub sequence: Option<u64>,
    /// The last one.
    pub last_sequence: Option<u64>,
    /// The cited robot of a `mismatch` or `lost_tail`.
    pub other_robot: Option<String>,
    /// Whether the robot's own signatures prove the defect.
    pub blames_robot: bool,
    /// The cause.
    pub detail: String,
    /// Who delivered the evidence.
    pub submitted_by: String,
    /// The node that found it.
    pub reported_by: String,
    /// When.
    pub reported_at: String,
    /// The bytes that show the defect, if they were requested.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub evidence_base64: Option<String>,
    /// Notes, oldest first.
    pub annotations: Vec<AnnotationInfo>,
}

/// The findings that match a filter and that the caller can access.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FindingList {
    /// The findings, oldest first.
    pub findings: Vec<FindingInfo>,
    /// The robots and kinds of which further findings are not recorded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limits_reached: Vec<FindingLimit>,
    /// Everything that qualifies the list: each warning's `kind`, `severity` and `message`.
    #[serde(default = "cbb_warning::create_unavailable_list")]
    #[schema(value_type = Vec<Object>)]
    pub warnings: Vec<Warning>,
}

/// A robot that has as many findings of one kind as the recorder keeps.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FindingLimit {
    /// The robot's name; absent for findings about no robot.
    pub robot: Option<String>,
    /// The kind.
    #[schema(value_type = String)]
    pub kind: FindingKind,
    /// The number of recorded findings.
    pub count: u64,
}

/// Attaches a note to a finding. Findings are never removed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AnnotateFinding {
    /// The finding.
    #[schema(value_type = String)]
    pub id: FindingId,
    /// The note.
    pub text: String,
}
