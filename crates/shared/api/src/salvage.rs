//! Segments taken from the spool of a wrecked robot.

use cbb_format::{ChainId, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `POST` [`SalvageRequest`], for a [`SalvageResponse`].
pub const SALVAGE_PATH: &str = "/v1/robots/salvage";
/// The limit of segments in one request, and of its unanchored ends.
pub const MAX_SALVAGED_SEGMENTS: usize = 1024;

/// Segments of one robot. The first is saved before the others, so it may introduce their chain or key.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SalvageRequest {
    /// The robot's name.
    pub robot: String,
    /// Encoded segments. One without a seal is saved as an unsealed tail.
    pub segments_base64: Vec<String>,
    /// Also saves and serves segments that appear to be copies of entries that retention has deleted. By default they are refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub include_expired: bool,
    /// How the chains of these segments end in the whole spool. Every request for one spool must state the same.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unanchored_ends: Vec<UnanchoredEnd>,
    /// Only in a last request without segments, once the whole spool is saved: where its chains end. Holds then stop
    /// waiting for this robot.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spool_ends: Vec<SpoolEnd>,
}

/// The last entry of a chain in a spool.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SpoolEnd {
    /// The chain's id.
    #[schema(value_type = String)]
    pub chain: ChainId,
    /// The entry's sequence.
    pub last_sequence: u64,
}

/// The last boots of a chain in a spool, if none of them has received the time from a node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UnanchoredEnd {
    /// The chain's id.
    #[schema(value_type = String)]
    pub chain: ChainId,
    /// For each boot, the first sequence after the segment that only starts it.
    pub first_sequences: Vec<u64>,
    /// The sequence of the last sealed entry.
    pub last_sequence: u64,
    /// The hash of that entry.
    #[schema(value_type = String)]
    pub last_hash: Hash,
}

/// Every segment that is not listed as refused is saved.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SalvageResponse {
    /// The segments that failed verification, or that have expired.
    pub refused: Vec<RefusedSegment>,
    /// The indexes of the segments that are saved without their seals, because they may not precede later saved entries.
    #[serde(default)]
    pub unlinked: Vec<usize>,
}

/// A segment that is not saved.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RefusedSegment {
    /// Its index in the request.
    pub index: usize,
    /// What is wrong with it.
    pub cause: String,
}
