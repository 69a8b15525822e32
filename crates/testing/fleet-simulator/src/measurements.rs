//! What robots and investigators measure. Each thread and partition keeps its own, and they are merged.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::audit::violation::AuditResult;
use crate::latency::{LatencyHistogram, LatencySeries};

/// Length of the slices in which acknowledgement latency and goodput are reported.
pub const SLICE_NS: i64 = 5_000_000_000;

/// Counters of one site.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SiteTotals {
    /// Bytes that its robots wrote to their connections.
    pub sent_bytes: u64,
    /// Spool bytes of the backlogs that the run releases.
    pub backlog_bytes: u64,
    /// Events in those backlogs.
    pub backlog_event_count: u64,
    /// Bytes written by robots without such a backlog during the load.
    pub live_sent_bytes: u64,
    /// Events that those robots recorded during the load.
    pub live_event_count: u64,
    /// Events that all its robots recorded during the load.
    pub load_event_count: u64,
}

/// What the robots of one site had acknowledged during one slice.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Goodput {
    /// Events that were acknowledged for the first time.
    pub event_count: u64,
    /// Those of them that the backlog lane carried.
    pub backlog_event_count: u64,
    /// Robots that had any acknowledgement.
    pub robot_count: u64,
}

impl std::ops::AddAssign for Goodput {
    fn add_assign(&mut self, other: Self) {
        self.event_count += other.event_count;
        self.backlog_event_count += other.backlog_event_count;
        self.robot_count += other.robot_count;
    }
}

/// An incident that got a complete answer. Times are in seconds from the incident's start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IncidentResult {
    /// When the last event of its window was acknowledged.
    pub saved_seconds: Option<f64>,
    /// When the last byte of the first complete answer arrived.
    pub complete_seconds: f64,
    /// Events in that answer.
    pub event_count: u64,
    /// When each robot reconnects, and its events in the window.
    pub reconnects: Vec<(f64, u64)>,
}

/// One answered query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueryRecord {
    /// The name of its class.
    pub class: String,
    /// The run time for which it was scheduled.
    pub start_seconds: f64,
    /// The time from then to its last byte.
    pub latency_ms: f64,
    /// Its size and the duration of each phase, by name.
    pub details: BTreeMap<String, f64>,
}

/// What the backlog lane of one robot carried during the load. Times are run times.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BacklogUpload {
    /// Events that were acknowledged for the first time.
    pub events: u64,
    /// The time of the first acknowledgement.
    pub first_ack_seconds: f64,
    /// The time of the last acknowledgement.
    pub last_ack_seconds: f64,
}

/// Everything that is measured during a run, except the servers' resources.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    /// Acknowledgement latency of live robots after the warm-up, by site.
    pub live_ack_by_site: LatencySeries,
    /// The same by slice of emission time, with the warm-up.
    pub live_ack_by_slice: LatencySeries,
    /// The same for urgent events only.
    pub urgent_ack: LatencyHistogram,
    /// Acknowledgement latency of new events of robots that are uploading a backlog.
    pub recovering_ack: LatencyHistogram,
    /// Delay from an event's scheduled time to its recording, after the warm-up.
    pub simulator_lag: LatencyHistogram,
    /// Time to the last byte, by query class.
    pub query_by_class: LatencySeries,
    /// Events in the answers that were read to the end.
    pub query_event_count: u64,
    /// Bytes of those answers.
    pub query_bytes: u64,
    /// Each of those answers.
    pub queries: Vec<QueryRecord>,
    /// By robot index.
    pub backlog_uploads: BTreeMap<usize, BacklogUpload>,
    /// Queries that their reader abandoned.
    pub cancelled_query_count: u64,
    /// Queries that every node refused for overload until the client's retry timeout.
    pub refused_query_count: u64,
    /// By incident name.
    pub incidents: BTreeMap<String, IncidentResult>,
    /// By slice of acknowledgement time and by site index.
    pub goodput: BTreeMap<(usize, usize), Goodput>,
    /// Events recorded, history included.
    pub recorded_event_count: u64,
    /// Events acknowledged.
    pub saved_event_count: u64,
    /// Events that a full spool refused.
    pub refused_event_count: u64,
    /// Citations recorded.
    pub citation_count: u64,
    /// Citations of robots of other partitions.
    pub cross_partition_citation_count: u64,
    /// Payload bytes recorded.
    pub payload_bytes: u64,
    /// Counters by site index.
    pub sites: BTreeMap<usize, SiteTotals>,
    /// CPU time of the simulator during the load.
    pub simulator_cpu_seconds: f64,
    /// What the audits found.
    pub audit: AuditResult,
}

impl Measurements {
    /// Returns the mean size and phase durations of the answers to one class of queries.
    pub fn compute_query_means(&self, class_name: &str) -> BTreeMap<String, f64> {
        let queries: Vec<_> = self.queries.iter().filter(|query| query.class == class_name).collect();
        let mut means = BTreeMap::new();
        for (name, value) in queries.iter().flat_map(|query| &query.details) {
            *means.entry(name.clone()).or_default() += value / queries.len() as f64;
        }
        means
    }

    /// Adds everything in `other`.
    pub fn merge(&mut self, other: Self) {
        self.live_ack_by_site.merge(&other.live_ack_by_site);
        self.live_ack_by_slice.merge(&other.live_ack_by_slice);
        self.urgent_ack.merge(&other.urgent_ack);
        self.recovering_ack.merge(&other.recovering_ack);
        self.simulator_lag.merge(&other.simulator_lag);
        self.query_by_class.merge(&other.query_by_class);
        self.query_event_count += other.query_event_count;
        self.query_bytes += other.query_bytes;
        self.queries.extend(other.queries);
        self.backlog_uploads.extend(other.backlog_uploads);
        self.cancelled_query_count += other.cancelled_query_count;
        self.refused_query_count += other.refused_query_count;
        self.incidents.extend(other.incidents);
        for (key, goodput) in other.goodput {
            *self.goodput.entry(key).or_default() += goodput;
        }
        self.recorded_event_count += other.recorded_event_count;
        self.saved_event_count += other.saved_event_count;
        self.refused_event_count += other.refused_event_count;
        self.citation_count += other.citation_count;
        self.cross_partition_citation_count += other.cross_partition_citation_count;
        self.payload_bytes += other.payload_bytes;
        for (site_index, other_totals) in other.sites {
            let totals = self.sites.entry(site_index).or_default();
            totals.sent_bytes += other_totals.sent_bytes;
            totals.backlog_bytes += other_totals.backlog_bytes;
            totals.backlog_event_count += other_totals.backlog_event_count;
            totals.live_sent_bytes += other_totals.live_sent_bytes;
            totals.live_event_count += other_totals.live_event_count;
            totals.load_event_count += other_totals.load_event_count;
        }
        self.simulator_cpu_seconds += other.simulator_cpu_seconds;
        self.audit.merge(other.audit);
    }
}

/// The state of some robots at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Events acknowledged so far.
    pub saved_event_count: u64,
    /// Events that robots with a working link still hold.
    pub unsaved_event_count: u64,
    /// Events of backlogs that the run releases and that are not acknowledged yet.
    pub storm_event_count: u64,
    /// The backlog of the robots with a working link, also that of late live segments.
    pub backlog_bytes: u64,
    /// Robots with a working link that have never had an acknowledgement.
    pub connecting_robot_count: u64,
    /// The sum of the robots' mean rates.
    pub events_per_second: u64,
}

impl std::iter::Sum for Progress {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |total, item| Self {
            saved_event_count: total.saved_event_count + item.saved_event_count,
            unsaved_event_count: total.unsaved_event_count + item.unsaved_event_count,
            storm_event_count: total.storm_event_count + item.storm_event_count,
            backlog_bytes: total.backlog_bytes + item.backlog_bytes,
            connecting_robot_count: total.connecting_robot_count + item.connecting_robot_count,
            events_per_second: total.events_per_second + item.events_per_second,
        })
    }
}
