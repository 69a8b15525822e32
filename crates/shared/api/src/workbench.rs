//! The routes that the web page adds to those of the command line.

use cbb_warning::Warning;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::query::SelectionRequest;

/// `POST` a [`SelectionBody`] for the columnar timeline.
pub const TIMELINE_PATH: &str = "/v1/timeline";
/// `POST` a [`SelectionBody`] for its coverage alone.
pub const COVERAGE_PATH: &str = "/v1/coverage";
/// `POST` a [`SelectionBody`] for a [`Verification`].
pub const VERIFY_PATH: &str = "/v1/verify";
/// `POST` a [`ReportRequest`].
pub const REPORT_PATH: &str = "/v1/report";
/// `POST` a [`SelectionBody`] that names robots.
pub const PRIORITIZE_PATH: &str = "/v1/backlog/prioritize";
/// `GET` a site's GeoJSON, with a [`MapFilter`].
pub const SITE_MAP_PATH: &str = "/v1/sites/map";
/// `GET` a [`RobotStatusList`], with a [`SiteFilter`].
pub const ROBOT_STATUS_PATH: &str = "/v1/robots/status";

/// A request that has only a selection.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SelectionBody {
    /// The site, the window and the filters.
    pub selection: SelectionRequest,
}

/// The outcome of verifying a selection's bundle, in plain words.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    /// Why the bundle does not verify; `null` if it does.
    pub error: Option<String>,
    /// What follows from hashes and signatures.
    pub proven: Vec<String>,
    /// What only the recorder's signature supports.
    pub attested: Vec<String>,
    /// What the operator could have rewritten, given the robots' keys.
    pub unwitnessed: Vec<String>,
    /// What the bundle does not hold.
    pub missing: Vec<String>,
}

/// What the author adds to a report.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReportContents {
    /// The heading.
    pub title: String,
    /// The author's own account.
    pub note: String,
    /// The event whose story opens the report; if absent, the most significant urgent one.
    pub focus: Option<String>,
    /// The key events, as `ROBOT:SEQUENCE[@HASH]`; if absent, urgent and rare ones.
    pub events: Option<Vec<String>>,
}

/// Asks for a printable report together with the bundle that it describes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReportRequest {
    /// What to export.
    pub selection: SelectionRequest,
    /// What the author adds.
    #[serde(default)]
    pub contents: ReportContents,
}

/// Names a version of a site's map.
#[derive(Clone, Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct MapFilter {
    /// The site's name.
    pub site: String,
    /// The time at which the map was in force; by default now.
    pub time: Option<String>,
}

/// How a timeline is encoded.
#[derive(Clone, Debug, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TimelineOptions {
    /// Filters the columns so that they compress better.
    #[serde(default)]
    pub byte_delta: bool,
}

/// Names a site.
#[derive(Clone, Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SiteFilter {
    /// The site's name.
    pub site: String,
}

/// What a robot's replicas know of it now.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RobotStatus {
    /// Its name.
    pub name: String,
    /// `online`, `offline`, or `unknown` if it is not connected and a replica did not answer.
    pub connection: String,
    /// The names of its replicas that did not answer.
    #[serde(default)]
    pub unavailable_replicas: Vec<String>,
    /// Whether all its keys are revoked. It can still connect, and what it sends is marked.
    #[serde(default)]
    pub revoked: bool,
    /// When its latest stored seal was made or, if the robot did not know the time, received.
    pub last_seal: Option<String>,
    /// The backlog that it declares; `null` unless it is online.
    pub backlog_events: Option<u64>,
    /// The size of that backlog.
    pub backlog_bytes: Option<u64>,
    /// The error that its wall clock certainly had at that seal: the value in `clock_error_bounds_ms` nearest to 0.
    pub clock_error_ms: Option<f64>,
    /// The bounds of its wall clock minus the true time at that seal; `null` if that boot had no time anchor.
    pub clock_error_bounds_ms: Option<[f64; 2]>,
    /// The number of findings that concern it.
    pub finding_count: usize,
}

/// The robots in service at one site.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RobotStatusList {
    /// The answering node's time.
    pub time: String,
    /// The robots, in the order of enrolment.
    pub robots: Vec<RobotStatus>,
    /// Everything that qualifies the list: each warning's `kind`, `severity` and `message`.
    #[serde(default = "cbb_warning::create_unavailable_list")]
    #[schema(value_type = Vec<Object>)]
    pub warnings: Vec<Warning>,
}
