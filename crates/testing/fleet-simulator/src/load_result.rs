//! What one phase of load has measured.

use crate::audit::violation::AuditResult;
use crate::resources::NodeUsage;

/// What the leader measured.
#[derive(Debug, Default)]
pub struct LoadResult {
    /// The start of the storm, or else the end of the warm-up.
    pub start: Option<Sample>,
    /// The storm's drain, or else the end of the load.
    pub end: Option<Sample>,
    /// Run time at which the first backlog is released, if any is.
    pub storm_start_ns: Option<i64>,
    /// Run time at which the storm's last event was acknowledged.
    pub storm_acknowledged_ns: Option<i64>,
    /// The true time at run time 0.
    pub start_true_time_ns: i64,
    /// Run time at which the load ended.
    pub load_end_ns: i64,
    /// Stalls.
    pub audit: AuditResult,
}

/// The totals at one end of the measured interval.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    /// Run time of the sample.
    pub run_time_ns: i64,
    /// Events acknowledged so far.
    pub saved_event_count: u64,
    /// What each node has used so far.
    pub usage: Vec<NodeUsage>,
}
