//! The investigations that run during the load.

use std::num::NonZeroUsize;

use serde::Deserialize;

use super::distribution::{Distribution, Weighted};

/// `[queries]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuerySettings {
    /// Queries started per second, open loop.
    pub rate_hz: f64,
    /// Time of the first query; the end of the warm-up if absent.
    pub start_s: Option<f64>,
    /// The queries start at this many of the first configured endpoints in turn; at all of them if absent.
    pub endpoint_count: Option<NonZeroUsize>,
    /// The mix of queries.
    pub classes: Weighted<QueryClass>,
}

impl QuerySettings {
    /// Returns the index of the endpoint at which query number `query_index` starts, before the client's modulo.
    pub fn select_endpoint(&self, query_index: usize) -> usize {
        self.endpoint_count.map_or(query_index, |endpoint_count| query_index % endpoint_count)
    }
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

pub(super) fn get_unit_weight() -> f64 {
    1.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_queries_only_at_the_first_endpoint_count_endpoints() {
        let select_endpoints = |line: &str| {
            let text = format!("rate_hz = 1\n{line}\nclasses = [{{ name = 'all', selection = 'site' }}]");
            toml::from_str::<QuerySettings>(&text)
                .map(|text| [0, 1, 2, 3].map(|index| text.select_endpoint(index)))
                .ok()
        };
        assert_eq!(select_endpoints(""), Some([0, 1, 2, 3]));
        assert_eq!(select_endpoints("endpoint_count = 3"), Some([0, 1, 2, 0]));
        assert_eq!(select_endpoints("endpoint_count = 0"), None);
    }
}
