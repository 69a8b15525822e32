//! The investigations that run during the load.

use serde::Deserialize;

use super::distribution::{Distribution, Weighted};
use super::settings::get_unit_weight;

/// `[queries]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuerySettings {
    /// Queries started per second, open loop.
    pub rate_hz: f64,
    /// Time of the first query; the end of the warm-up if absent.
    pub start_s: Option<f64>,
    /// The mix of queries.
    pub classes: Weighted<QueryClass>,
}

/// How a query selects robots.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum SelectionKind {
    /// `robot_count` robots by name.
    Robots,
    /// Zones that about `robot_count` robots visited in the window.
    Zones,
    /// A circle of `radius_m` around the centre of a zone.
    Near,
    /// A whole site.
    Site,
}

/// The command that a query runs.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum QueryCommand {
    /// `cbb export`.
    #[default]
    Export,
    /// `cbb query`.
    Query,
    /// `cbb search`.
    Search,
    /// `cbb explain` of one acknowledged event.
    Explain,
    /// `cbb explain` of two acknowledged events.
    ExplainPair,
}

/// One item of `queries.classes`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QueryClass {
    /// The name under which the report lists this class.
    pub name: String,
    /// Relative frequency.
    #[serde(default = "get_unit_weight")]
    pub weight: f64,
    /// What is asked about the selection.
    #[serde(default)]
    pub command: QueryCommand,
    /// The most matches of a search, or ancestors of an explanation; the command's default if absent.
    pub limit: Option<usize>,
    /// How robots are selected.
    pub selection: SelectionKind,
    /// The group or class from which the site and the robots are drawn; all robots if absent.
    pub group: Option<String>,
    /// Robots to select; 40 if absent.
    pub robot_count: Option<Distribution>,
    /// Radius of a `near` selection; 10 m if absent.
    pub radius_m: Option<Distribution>,
    /// Event types to keep; all if empty.
    #[serde(default)]
    pub types: Vec<String>,
    /// Length of the window; 30 s if absent.
    pub window_s: Option<Distribution>,
    /// Where the window ends: `now`, `ingesting`, or the name of a phase or timeline entry.
    pub window_end: Option<String>,
    /// Shift of the window's end.
    pub offset_s: Option<Distribution>,
    /// Rate at which a slow reader consumes the answer.
    pub read_mbit_s: Option<f64>,
    /// Time after which the reader abandons the query.
    pub cancel_after_ms: Option<Distribution>,
}

/// `[[incidents]]`: an investigation that is repeated until its answer is complete.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IncidentSpec {
    /// The name under which the report lists the incident.
    pub name: String,
    /// The robots under investigation, which must share a site.
    pub group: String,
    /// The phase or timeline entry at the centre of the window.
    pub around: String,
    /// Length of the window.
    pub window_s: f64,
    /// The phase or timeline entry at which the investigation starts.
    pub start: String,
}
