//! The request of a scan, and the coverage that ends its response.

use cbb_warning::Warning;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::query::SelectionRequest;

/// `POST` a [`ScanRequest`]. The response is an Arrow IPC stream, followed by a [`ScanCoverage`] as one line of JSON.
pub const SCAN_PATH: &str = "/v1/scan";

/// Asks for every event that meets the conditions, in no order.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScanRequest {
    /// The range. Without a site, each site that the caller may read. `zones` and `near` apply to each event.
    pub selection: SelectionRequest,
    /// Text that the payload must contain.
    #[serde(default)]
    pub text: Option<String>,
    /// Conditions on a JSON or ROS payload, as in a search.
    #[serde(default)]
    pub fields: Vec<String>,
    /// Matches only events that are flagged as urgent.
    #[serde(default)]
    pub urgent: bool,
    /// Paths in a JSON or ROS payload. Each adds a column of that name, with the field as JSON text.
    #[serde(default)]
    pub select: Vec<String>,
    /// Whether there is a column `payload`. By default there is one unless a field is selected.
    #[serde(default)]
    pub payload: Option<bool>,
}

/// The part of a scan's coverage that clients act on. It has the other fields of a count too.
#[derive(Clone, Debug, Deserialize)]
pub struct ScanCoverage {
    /// The number of rows.
    pub total_count: u64,
    /// Everything that qualifies the result.
    pub warnings: Vec<Warning>,
}
