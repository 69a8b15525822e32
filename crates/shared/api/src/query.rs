//! Queries, exports, explanations and searches.

use cbb_warning::Warning;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::window::{WindowError, format_time, parse_window};
use crate::{ApiError, Response};

/// `POST` a [`QueryRequest`].
pub const QUERY_PATH: &str = "/v1/query";
/// `POST` an [`ExportRequest`].
pub const EXPORT_PATH: &str = "/v1/export";
/// `POST` an [`ExplainRequest`].
pub const EXPLAIN_PATH: &str = "/v1/explain";
/// `POST` a [`SearchRequest`].
pub const SEARCH_PATH: &str = "/v1/search";

/// The default of [`ExplainRequest::limit`].
pub const DEFAULT_ANCESTOR_LIMIT: usize = 50;
/// The default of [`SearchRequest::limit`].
pub const DEFAULT_SEARCH_LIMIT: usize = 100;

const COUNT_HEADERS: [&str; 3] = ["cbb-event-count", "cbb-covered-count", "cbb-incomplete-count"];

/// The size of a result, which the response to a query or an export has in its headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResultCounts {
    /// The number of events, in `cbb-event-count`.
    pub event_count: u64,
    /// The number of covered robots, in `cbb-covered-count`.
    pub covered_count: u64,
    /// The number of incomplete robots, in `cbb-incomplete-count`.
    pub incomplete_count: u64,
}

impl ResultCounts {
    /// Returns the name and value of each header.
    pub fn to_headers(self) -> [(&'static str, String); 3] {
        let counts = [self.event_count, self.covered_count, self.incomplete_count];
        std::array::from_fn(|index| (COUNT_HEADERS[index], counts[index].to_string()))
    }

    /// Reads the headers of `response`.
    pub fn from_response(response: &Response) -> Result<Self, ApiError> {
        let [event_count, covered_count, incomplete_count] = COUNT_HEADERS.map(|name| {
            let text = response.headers().get(name).and_then(|value| value.to_str().ok());
            text.and_then(|text| text.parse().ok()).ok_or_else(|| ApiError::InvalidResponse {
                endpoint: response.endpoint().into(),
                cause: format!("header {name} is missing or is not a number"),
            })
        });
        Ok(Self { event_count: event_count?, covered_count: covered_count?, incomplete_count: incomplete_count? })
    }
}

impl std::fmt::Display for ResultCounts {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { event_count, covered_count, incomplete_count } = self;
        write!(formatter, "{event_count} events, {covered_count} robots covered, {incomplete_count} incomplete")
    }
}

/// Response header of a query or an export: the first requested type that no stored event has, in base64.
pub const UNKNOWN_TYPE_HEADER: &str = "cbb-unknown-type";

/// Response header of a query or an export: a `not_sealed` robot will probably be covered within about a second.
pub const WATERMARK_IMMINENT_HEADER: &str = "cbb-watermark-imminent";

/// Response header of a bundle: the number of resolved citations whose target it leaves out.
pub const ATTESTED_CAUSES_HEADER: &str = "cbb-attested-cause-count";

/// Response header of a bundle: its format version. Nodes before version 3 state none.
pub const BUNDLE_VERSION_HEADER: &str = "cbb-bundle-version";

/// Response header of a bundle that will not verify with the present trust root: the reason.
pub const LOG_WARNING_HEADER: &str = "cbb-log-warning";

/// A circle in the site's map coordinates.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Circle {
    /// The centre's x coordinate.
    pub x: f64,
    /// The centre's y coordinate.
    pub y: f64,
    /// The radius.
    pub radius: f64,
}

/// A site, a time window, and optional filters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SelectionRequest {
    /// The site's name. Only a search may omit it, and then covers every site that the caller may read.
    #[serde(default)]
    pub site: String,
    /// The window's start: RFC 3339, or a time in the site's time zone.
    pub from: String,
    /// The window's end, inclusive.
    pub to: String,
    /// The date (`YYYY-MM-DD`) of `from` and `to` when they are times of day.
    #[serde(default)]
    pub date: Option<String>,
    /// Selects the robots that were in any of these zones during the window.
    #[serde(default)]
    pub zones: Vec<String>,
    /// Selects the robots that were inside this circle during the window.
    #[serde(default)]
    pub near: Option<Circle>,
    /// Restricts the selection to these robots.
    #[serde(default)]
    pub robots: Vec<String>,
    /// Restricts the result to these event types.
    #[serde(default)]
    pub types: Vec<String>,
    /// Also lists the recorder's own `cbb.*` entries.
    #[serde(default)]
    pub include_system: bool,
    /// Lists every cited event as context, also when reading them costs many times the result.
    #[serde(default)]
    pub include_all_context: bool,
}

impl SelectionRequest {
    /// Selects all of `site` between two times in nanoseconds since the Unix epoch.
    pub fn new(site: impl Into<String>, from_ns: i64, to_ns: i64) -> Self {
        Self { site: site.into(), from: format_time(from_ns), to: format_time(to_ns), ..Self::default() }
    }

    /// Returns the window in nanoseconds, reading local times in `time_zone`.
    pub fn resolve_window(&self, time_zone: &str) -> Result<(i64, i64), WindowError> {
        parse_window(&self.from, &self.to, self.date.as_deref(), time_zone)
    }
}

/// The encoding of a query's response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum QueryFormat {
    /// One document: the fields of the summary, and `events`.
    #[default]
    Json,
    /// A line `{"summary": ...}`, then one line per event.
    Jsonl,
    /// One row per event. The coverage needs `summary_line`.
    Csv,
    /// Apache Parquet, with the coverage in its metadata.
    Parquet,
    /// MCAP with the `ros2` profile, and the coverage in a metadata record.
    Mcap,
    /// MCAP with every payload and schema as recorded.
    #[serde(rename = "mcap-raw")]
    McapRaw,
    /// A JSON trace for Perfetto, with citations as flows, and the coverage.
    Perfetto,
}

/// Asks for the causally ordered events of a selection.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryRequest {
    /// What to return.
    pub selection: SelectionRequest,
    /// The encoding of the response.
    #[serde(default)]
    pub format: QueryFormat,
    /// Starts a `csv`, `parquet`, `mcap` or `perfetto` response with the first line of `jsonl`.
    #[serde(default)]
    pub summary_line: bool,
}

impl QueryRequest {
    /// Asks for `selection` in `format`, without a summary line.
    pub fn new(selection: SelectionRequest, format: QueryFormat) -> Self {
        Self { selection, format, summary_line: false }
    }
}

/// Asks for the evidence bundle of a selection.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportRequest {
    /// What to export.
    pub selection: SelectionRequest,
    /// Withholds the payloads of these event types; their salted digests stay in the proof.
    #[serde(default)]
    pub redacted_types: Vec<String>,
    /// Withholds the payloads of these robots.
    #[serde(default)]
    pub redacted_robots: Vec<String>,
}

impl ExportRequest {
    /// Exports `selection` with every payload.
    pub fn new(selection: SelectionRequest) -> Self {
        Self { selection, redacted_types: Vec::new(), redacted_robots: Vec::new() }
    }
}

/// Asks what led to one event, or how two events are ordered.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExplainRequest {
    /// The event, as `ROBOT:SEQUENCE` or `ROBOT:SEQUENCE@HASH`. With `at`, a robot's name.
    pub event: String,
    /// The event to compare it with.
    #[serde(default)]
    pub other_event: Option<String>,
    /// For one event: the largest number of ancestors to list.
    #[serde(default)]
    pub limit: Option<usize>,
    /// Explains the robot's last event that can be at or before this time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at: Option<String>,
    /// For one event: goes back to this time, or by a duration such as `30s`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since: Option<String>,
    /// The date (`YYYY-MM-DD`) of `at` and `since` when they are times of day.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub date: Option<String>,
    /// For one event: lists only ancestors of these types.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub types: Vec<String>,
    /// For one event: lists the latest ancestors, however routine they are.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_fold: bool,
    /// For two events: returns their hash path as a bundle, in place of JSON.
    #[serde(default)]
    pub proof: bool,
}

/// Asks for the events of a time range that match every given condition.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    /// The range. Here `zones` and `near` apply to each event, not to its robot.
    pub selection: SelectionRequest,
    /// Text that the payload must contain.
    #[serde(default)]
    pub text: Option<String>,
    /// Conditions on a JSON or ROS payload, such as `motor.current>12` or `state=fault`.
    #[serde(default)]
    pub fields: Vec<String>,
    /// Paths in a JSON or ROS payload, whose values the response has in `event_fields`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub select: Vec<String>,
    /// Matches only events that are flagged as urgent.
    #[serde(default)]
    pub urgent: bool,
    /// Returns the latest matches in place of the earliest.
    #[serde(default)]
    pub newest_first: bool,
    /// The largest number of events to return.
    #[serde(default)]
    pub limit: Option<usize>,
    /// Returns counts in place of events, grouped by any of `site`, `robot`, `zone`, `type`, `hour`, `day` and `week`.
    /// An empty list gives the total alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub count_by: Option<Vec<String>>,
    /// The time after which the search returns what it has: 60 by default, and at most 3,600.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_seconds: Option<u64>,
    /// Starts the response with lines `{"progress": PERCENT}`. After those, a failure is a line `{"error": ...}`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub progress: bool,
}

/// One event of a result. Times are RFC 3339 and hashes are hex.
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct EventRow {
    /// The robot's name.
    pub robot: String,
    /// The chain's id.
    pub chain: String,
    /// The boot counter.
    pub boot: u64,
    /// The position in the chain.
    pub sequence: u64,
    /// The entry's hash.
    pub hash: String,
    /// The event type.
    #[serde(rename = "type")]
    pub event_type: String,
    /// The zone that the robot was in.
    pub zone: Option<String>,
    /// Whether two replicas hold the entry.
    pub saved: bool,
    /// Whether the entry is outside the selection, and listed because the result depends on it.
    pub context: bool,
    /// Whether the entry was salvaged without a seal.
    #[serde(default)]
    pub unsealed: bool,
    /// Whether the entry was sealed with a revoked key.
    #[serde(default)]
    pub after_revocation: bool,
    /// Whether its chain has forked at or before it.
    #[serde(default)]
    pub forked: bool,
    /// Whether a bridge observed the event and matched its citations. Its subject signed neither.
    #[serde(default)]
    pub observed: bool,
    /// Whom or what the event is about.
    #[serde(default)]
    pub subjects: Vec<String>,
    /// The lower bound of the true time.
    pub earliest: String,
    /// The upper bound of the true time.
    pub latest: String,
    /// The robot's own clock, which proves nothing.
    pub wall_time: String,
    /// Whether the robot has signed only the payload's digest, and the cluster has not saved the payload.
    #[serde(default)]
    pub payload_deferred: bool,
    /// The payload; absent when it is redacted or deferred.
    #[serde(default)]
    pub payload_base64: Option<String>,
    /// The entries that this one cites.
    #[serde(default)]
    pub citations: Vec<CitationRow>,
}

/// A citation in an [`EventRow`].
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct CitationRow {
    /// The cited robot; absent when the chain is not registered.
    pub robot: Option<String>,
    /// The cited position.
    pub sequence: u64,
    /// The cited hash.
    pub hash: String,
    /// `resolved`, `pending`, `expired`, `lost_tail` or `mismatch`.
    pub status: String,
    /// In an explanation: the least time from the cited event to this one, if the cited event was read.
    #[serde(default)]
    pub delay_min_ns: Option<i64>,
    /// The most such time; null if it is unbounded.
    #[serde(default)]
    pub delay_max_ns: Option<i64>,
}

/// One span that is missing from a robot's record.
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct IncompleteRow {
    /// The robot's name.
    pub robot: String,
    /// Why the span is missing.
    pub reason: String,
    /// The span's start.
    pub from: String,
    /// The span's end.
    pub to: String,
    /// The last zone that the robot is known to have been in.
    pub last_zone: Option<String>,
}

/// The coverage of a result.
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct ResultSummary {
    /// The site's IANA time zone.
    pub time_zone: String,
    /// Whether the registry, and so the list of the site's robots, was confirmed to be current.
    pub registry_confirmed: bool,
    /// Whether enough replicas answered to rule out a saved fork.
    pub fork_absence_confirmed: bool,
    /// The number of resolved citations whose target is not listed, because the context was too large.
    pub omitted_context_count: u64,
    /// The requested types that no stored event has.
    #[serde(default)]
    pub unknown_types: Vec<String>,
    /// The robots whose record is unbroken across the window.
    pub covered: Vec<String>,
    /// The robots that were out of service, and are neither covered nor incomplete.
    #[serde(default)]
    pub suspended: Vec<String>,
    /// The robots whose records do not show whether they were in the selected area.
    pub unlocated: Vec<String>,
    /// The missing spans of all other robots.
    pub incomplete: Vec<IncompleteRow>,
    /// The findings that concern the result.
    #[schema(value_type = Vec<Object>)]
    pub findings: Vec<serde_json::Value>,
    /// Everything that qualifies the result: each warning's `kind`, `severity` and `message`.
    #[serde(default = "cbb_warning::create_unavailable_list")]
    #[schema(value_type = Vec<Object>)]
    pub warnings: Vec<Warning>,
}

/// The response to a [`QueryRequest`] in the `json` format.
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct QueryResponse {
    /// The coverage.
    #[serde(flatten)]
    pub summary: ResultSummary,
    /// The events in causal order.
    pub events: Vec<EventRow>,
}

/// What led to one event.
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct AncestorsResponse {
    /// The event's robot.
    pub robot: String,
    /// The event's position.
    pub sequence: u64,
    /// The IANA time zone of the robot's site.
    pub time_zone: String,
    /// Whether there can be ancestors that are neither listed nor folded.
    pub truncated: bool,
    /// False if ancestors can be missing, because the search reached a limit, too few replicas
    /// answered, or it ran on a bundle.
    #[serde(default)]
    pub search_complete: bool,
    /// With `at`: whether the event's bounds extend past that time.
    #[serde(default)]
    pub possibly_later: bool,
    /// The routine ancestors that are not listed, the latest first.
    #[serde(default)]
    pub folded: Vec<FoldRow>,
    /// Everything that qualifies the explanation: each warning's `kind`, `severity` and `message`.
    #[serde(default = "cbb_warning::create_unavailable_list")]
    #[schema(value_type = Vec<Object>)]
    pub warnings: Vec<Warning>,
    /// The listed ancestors and the entries that the event cites, in causal order, then the event.
    pub events: Vec<EventRow>,
}

/// The ancestors of one robot and type that an explanation counts and does not list.
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct FoldRow {
    /// The robot's name.
    pub robot: String,
    /// The event type.
    #[serde(rename = "type")]
    pub event_type: String,
    /// The number of events.
    pub count: u64,
    /// The lower bound of their times.
    pub earliest: String,
    /// The upper bound of their times.
    pub latest: String,
    /// The latest of them, as `ROBOT:SEQUENCE@HASH`.
    pub last_event: String,
}

/// How a first event relates to a second.
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct RelationResponse {
    /// `happened_before`, `happened_after`, `earlier_by_time`, `later_by_time` or `unknown`.
    pub relation: String,
    /// For a relation by time: `proven`, `estimated` or `unanchored`.
    pub time_basis: Option<String>,
    /// The IANA time zone of the first robot's site.
    pub time_zone: String,
    /// False if a path may exist that was not found.
    pub search_complete: bool,
    /// Whether an unbroken path of hashes proves the relation. Across a `chain_with_omissions` edge, only
    /// the sequence numbers that the robot signed order the two steps.
    pub proven_by_hashes: bool,
    /// Whether the last event of `path` can have waited while earlier steps were recorded. The relation is
    /// then only the order of recording.
    #[serde(default)]
    pub possibly_delayed: bool,
    /// For each step of `path`: `start`, `citation`, `chain` or `chain_with_omissions`.
    pub edges: Vec<String>,
    /// Everything that qualifies the relation: each warning's `kind`, `severity` and `message`.
    #[serde(default = "cbb_warning::create_unavailable_list")]
    #[schema(value_type = Vec<Object>)]
    pub warnings: Vec<Warning>,
    /// From the earlier event to the later; empty if no hash path connects them.
    pub path: Vec<EventRow>,
}

/// A robot whose record in the searched range may have a missing span.
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct UnsearchedRobot {
    /// The robot's name.
    pub robot: String,
    /// Why entries may be missing.
    pub reason: String,
}

/// The response to a [`SearchRequest`].
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct SearchResponse {
    /// The IANA time zone of the sites, or UTC if they have several.
    pub time_zone: String,
    /// The sites that were searched.
    #[serde(default)]
    pub sites: Vec<String>,
    /// Whether a warning has the severity `incomplete`.
    #[serde(default)]
    pub incomplete: bool,
    /// With `count_by`: the number of matches.
    pub total_count: Option<u64>,
    /// With `count_by`: the counted events whose bounds extend past the range or past their hour, day or week.
    pub uncertain_count: Option<u64>,
    /// With `count_by`: a row for each combination that has matches, with those fields and `count`.
    #[serde(default)]
    #[schema(value_type = Vec<Object>)]
    pub counts: Vec<serde_json::Value>,
    /// With `fields`: the payloads that met every other condition.
    pub searched_payload_count: Option<u64>,
    /// With `fields`: those of them that cannot be decoded, and so can hide a match.
    pub undecodable_payload_count: Option<u64>,
    /// With `fields`: the paths that none of them has.
    #[serde(default)]
    pub unknown_fields: Vec<String>,
    /// The site of each element of `events`.
    #[serde(default)]
    pub event_sites: Vec<String>,
    /// With `select`: for each element of `events`, an object with the selected fields by their paths.
    #[serde(default)]
    #[schema(value_type = Vec<Object>)]
    pub event_fields: Vec<Box<serde_json::value::RawValue>>,
    /// Whether there are more matches than the limit.
    pub truncated: bool,
    /// Whether the search ended before it had read the whole range.
    pub timed_out: bool,
    /// The requested types that no stored event has.
    #[serde(default)]
    pub unknown_types: Vec<String>,
    /// The robots that may have further matches. A query gives their missing spans.
    pub possibly_incomplete: Vec<UnsearchedRobot>,
    /// Everything that qualifies the result: each warning's `kind`, `severity` and `message`.
    #[serde(default = "cbb_warning::create_unavailable_list")]
    #[schema(value_type = Vec<Object>)]
    pub warnings: Vec<Warning>,
    /// The matches in causal order, or in its reverse with `newest_first`.
    pub events: Vec<EventRow>,
}
