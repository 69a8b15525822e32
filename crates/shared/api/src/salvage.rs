//! Segments taken from the spool of a wrecked robot.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `POST` [`SalvageRequest`], for a [`SalvageResponse`].
pub const SALVAGE_PATH: &str = "/v1/robots/salvage";
/// The limit of segments in one request.
pub const MAX_SALVAGED_SEGMENTS: usize = 1024;

/// Segments of one robot. The first is saved before the others, so it may introduce their chain or key.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SalvageRequest {
    /// The robot's name.
    pub robot: String,
    /// Encoded segments. One without a seal is saved as an unsealed tail.
    pub segments_base64: Vec<String>,
}

/// Every segment that is not listed as refused is saved.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SalvageResponse {
    /// The segments that failed verification.
    pub refused: Vec<RefusedSegment>,
}

/// A segment that failed verification.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RefusedSegment {
    /// Its index in the request.
    pub index: usize,
    /// What is wrong with it.
    pub cause: String,
}
