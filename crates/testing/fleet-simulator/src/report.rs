//! The report of a run. `docs/scenarios.md` defines each field.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use cbb_format::FindingKind;
use serde::{Deserialize, Serialize};

use crate::audit::violation::{AreaCounts, Check, LocationKind, Violation};
use crate::latency::LatencySummary;
use crate::load_result::LoadResult;
use crate::measurements::{BacklogUpload, Goodput, Measurements, QueryRecord, SLICE_NS, SiteTotals};
use crate::plan::{Plan, SitePlan};
use crate::resources::NodeUsage;
use crate::world::SiteLinks;

/// Replicas of each shard.
const COPY_COUNT: u64 = 3;
/// A run in which the simulator lags more than this at the 99th percentile is void.
const MAX_SIMULATOR_LAG_MS: f64 = 25.0;
/// Limits within which `events_per_core_second` counts.
const MAX_LIVE_ACK_MS: f64 = 250.0;
const MAX_QUERY_MS: f64 = 1_000.0;

/// The figures of one site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteReport {
    name: String,
    robots: usize,
    live_ack: LatencySummary,
    events_per_second_by_slice: Vec<f64>,
    sent_bytes: u64,
    backlog_bytes: u64,
    link_mbit_s: Option<f64>,
    link_floor_seconds: Option<f64>,
}

/// The goodput of one slice of the run, and the acknowledgement latency of the events emitted in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SliceReport {
    start_seconds: f64,
    events_per_second: f64,
    backlog_events_per_second: f64,
    acknowledged_robots: u64,
    live_ack: LatencySummary,
}

/// What one node used.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    cpu_seconds: f64,
    peak_rss_bytes: u64,
}

/// The time to a complete answer about one incident.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IncidentReport {
    name: String,
    saved_seconds: Option<f64>,
    complete_seconds: Option<f64>,
    events: Option<u64>,
    link_floor_seconds: Option<f64>,
    reconnect_floor_seconds: Option<f64>,
}

/// Everything that a run measured and found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    scenario: String,
    seed: u64,
    scale: f64,
    robots: usize,
    partitions: usize,
    passed: bool,
    disqualifications: Vec<String>,

    events_per_core_second: Option<f64>,
    server_cpu_seconds: f64,
    server_cores: Option<f64>,
    interval_seconds: f64,
    interval_events: u64,
    events_per_second: Option<f64>,
    total_server_cpu_seconds: f64,
    storm_drain_seconds: Option<f64>,
    storm_acknowledged_seconds: Option<f64>,
    storm_events: u64,

    live_ack_p50_ms: f64,
    live_ack_p99_ms: f64,
    live_ack_max_ms: f64,
    worst_site_live_ack_p99_ms: f64,
    urgent_ack: LatencySummary,
    recovering_ack: LatencySummary,
    query_count: u64,
    query_p50_ms: Option<f64>,
    query_p99_ms: Option<f64>,
    events_per_query: Option<f64>,
    bytes_per_query: Option<f64>,
    cancelled_queries: u64,
    needlessly_selected_robots: u64,
    area_selection: BTreeMap<LocationKind, AreaCounts>,
    refused_queries: u64,

    events_recorded: u64,
    events_saved: u64,
    events_audited: u64,
    events_refused: u64,
    citations: u64,
    cross_partition_citations: u64,
    findings: BTreeMap<FindingKind, usize>,
    payload_bytes: u64,
    robot_sent_bytes: u64,
    stored_bytes_per_copy: u64,
    stored_bytes_per_event: Option<f64>,
    node_peak_rss_bytes: u64,
    simulator_lag_p99_ms: f64,
    simulator_cores: Option<f64>,

    violations: Vec<Violation>,
    violation_counts: BTreeMap<Check, u64>,
    query_classes: BTreeMap<String, LatencySummary>,
    query_class_means: BTreeMap<String, BTreeMap<String, f64>>,
    incidents: Vec<IncidentReport>,
    nodes: Vec<NodeReport>,
    sites: Vec<SiteReport>,
    slices: Vec<SliceReport>,
    start_unix_seconds: f64,
    interval_start_seconds: f64,
    queries: Vec<QueryRecord>,
    backlog_uploads: BTreeMap<String, BacklogUpload>,
}

/// What the leader knows about the cluster after the load.
pub struct ClusterTotals {
    /// What each node had used when the warm-up started.
    pub initial_usage: Vec<NodeUsage>,
    /// What each had used after all deferred work and compaction, before the final audit.
    pub final_usage: Vec<NodeUsage>,
    /// Bytes on all nodes' disks.
    pub stored_bytes: u64,
    /// Findings that the cluster lists, by kind.
    pub finding_counts: BTreeMap<FindingKind, usize>,
}

fn divide(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| numerator / denominator)
}

fn to_seconds(duration_ns: i64) -> f64 {
    duration_ns as f64 / 1e9
}

/// Returns each node's CPU seconds between two samples.
fn subtract_usage(end: &[NodeUsage], start: &[NodeUsage]) -> Vec<f64> {
    let get_start_seconds = |index: usize| start.get(index).map_or(0.0, |usage| usage.cpu_seconds);
    end.iter().enumerate().map(|(index, usage)| usage.cpu_seconds - get_start_seconds(index)).collect()
}

/// Returns the bytes per second that a capped site has left for backlog beside its live traffic.
fn compute_spare_capacity(plan: &Plan, site: &SitePlan, totals: &SiteTotals, load_seconds: f64) -> Option<f64> {
    let live_bytes_per_event = divide(totals.live_sent_bytes as f64, totals.live_event_count as f64).unwrap_or(0.0);
    let live_bytes_per_second = divide(live_bytes_per_event * totals.load_event_count as f64, load_seconds)?;
    Some(SiteLinks::new(site, plan.scenario.run.scale).get_bytes_per_second()? - live_bytes_per_second)
}

impl Report {
    /// Computes the report from the merged measurements of `partitions` partitions.
    pub fn new(
        plan: &Plan,
        partitions: usize,
        measured: Measurements,
        load: &LoadResult,
        cluster: &ClusterTotals,
    ) -> Self {
        let (start, end) = (load.start.clone().unwrap_or_default(), load.end.clone().unwrap_or_default());
        let node_cpu_seconds = subtract_usage(&end.usage, &start.usage);
        let server_cpu_seconds = node_cpu_seconds.iter().sum();
        let interval_seconds = to_seconds(end.run_time_ns - start.run_time_ns);
        let interval_events = end.saved_event_count.saturating_sub(start.saved_event_count);
        let get_storm_seconds = |end_ns: Option<i64>| Some(to_seconds(end_ns? - load.storm_start_ns?));
        let (live_ack, queries) = (measured.live_ack_by_site.summarize_all(), measured.query_by_class.summarize_all());
        let sites = create_site_reports(plan, &measured, load);
        let classes = plan.scenario.queries.iter().flat_map(|queries| queries.classes.as_slice());
        let create_node = |(index, usage): (usize, &NodeUsage)| NodeReport {
            cpu_seconds: node_cpu_seconds.get(index).copied().unwrap_or(0.0),
            peak_rss_bytes: usage.peak_rss_bytes,
        };
        let mut report = Self {
            scenario: plan.scenario.path.file_stem().unwrap_or_default().to_string_lossy().into_owned(),
            seed: plan.get_seed(),
            scale: plan.scenario.run.scale,
            robots: plan.robots.len(),
            partitions,
            passed: measured.audit.violation_counts.is_empty(),
            disqualifications: Vec::new(),
            events_per_core_second: divide(interval_events as f64, server_cpu_seconds),
            server_cpu_seconds,
            server_cores: divide(server_cpu_seconds, interval_seconds),
            interval_seconds,
            interval_events,
            events_per_second: divide(interval_events as f64, interval_seconds),
            total_server_cpu_seconds: subtract_usage(&cluster.final_usage, &cluster.initial_usage).iter().sum(),
            storm_drain_seconds: get_storm_seconds(Some(end.run_time_ns)),
            storm_acknowledged_seconds: get_storm_seconds(load.storm_acknowledged_ns),
            storm_events: measured.sites.values().map(|site| site.backlog_event_count).sum(),
            live_ack_p50_ms: live_ack.p50_ms,
            live_ack_p99_ms: live_ack.p99_ms,
            live_ack_max_ms: live_ack.max_ms,
            worst_site_live_ack_p99_ms: sites.iter().map(|site| site.live_ack.p99_ms).fold(0.0, f64::max),
            urgent_ack: measured.urgent_ack.summarize(),
            recovering_ack: measured.recovering_ack.summarize(),
            query_count: queries.count,
            query_p50_ms: (queries.count > 0).then_some(queries.p50_ms),
            query_p99_ms: (queries.count > 0).then_some(queries.p99_ms),
            events_per_query: divide(measured.query_event_count as f64, queries.count as f64),
            bytes_per_query: divide(measured.query_bytes as f64, queries.count as f64),
            cancelled_queries: measured.cancelled_query_count,
            needlessly_selected_robots: measured.audit.area_counts.values().map(|counts| counts.needless).sum(),
            area_selection: measured.audit.area_counts.clone(),
            refused_queries: measured.refused_query_count,
            events_recorded: measured.recorded_event_count,
            events_saved: measured.saved_event_count,
            events_audited: measured.audit.audited_event_count,
            events_refused: measured.refused_event_count,
            citations: measured.citation_count,
            cross_partition_citations: measured.cross_partition_citation_count,
            findings: cluster.finding_counts.clone(),
            payload_bytes: measured.payload_bytes,
            robot_sent_bytes: measured.sites.values().map(|site| site.sent_bytes).sum(),
            stored_bytes_per_copy: cluster.stored_bytes / COPY_COUNT,
            stored_bytes_per_event: divide(
                (cluster.stored_bytes / COPY_COUNT) as f64,
                measured.saved_event_count as f64,
            ),
            node_peak_rss_bytes: cluster.final_usage.iter().map(|usage| usage.peak_rss_bytes).max().unwrap_or(0),
            simulator_lag_p99_ms: measured.simulator_lag.summarize().p99_ms,
            simulator_cores: divide(measured.simulator_cpu_seconds, to_seconds(load.load_end_ns)),
            query_class_means: classes
                .clone()
                .map(|class| (class.name.clone(), measured.compute_query_means(&class.name)))
                .collect(),
            query_classes: classes
                .enumerate()
                .map(|(index, class)| (class.name.clone(), measured.query_by_class.summarize_one(index)))
                .collect(),
            incidents: create_incident_reports(plan, &measured, load),
            nodes: cluster.final_usage.iter().enumerate().map(create_node).collect(),
            sites,
            slices: create_slice_reports(&measured),
            start_unix_seconds: to_seconds(load.start_true_time_ns),
            interval_start_seconds: to_seconds(start.run_time_ns),
            backlog_uploads: (measured.backlog_uploads.iter())
                .map(|(index, upload)| (plan.robots[*index].name.clone(), *upload))
                .collect(),
            queries: measured.queries,
            violations: measured.audit.violations,
            violation_counts: measured.audit.violation_counts,
        };
        report.queries.sort_by(|left, right| left.start_seconds.total_cmp(&right.start_seconds));
        report.disqualifications = report.list_disqualifications();
        report
    }

    /// Returns the listed violations. The audit passed if there are none.
    pub fn get_violations(&self) -> &[Violation] {
        &self.violations
    }

    /// Returns the reasons for which `events_per_core_second` does not count.
    fn list_disqualifications(&self) -> Vec<String> {
        let limits = [
            ("violations", self.violation_counts.values().sum::<u64>() as f64, 0.0),
            ("simulator_lag_p99_ms", self.simulator_lag_p99_ms, MAX_SIMULATOR_LAG_MS),
            ("live_ack_p99_ms", self.live_ack_p99_ms, MAX_LIVE_ACK_MS),
            ("query_p99_ms", self.query_p99_ms.unwrap_or(0.0), MAX_QUERY_MS),
            ("refused_queries", self.refused_queries as f64, 0.0),
        ];
        limits
            .iter()
            .filter(|(_, value, limit)| value > limit)
            .map(|(name, _, limit)| format!("{name}>{limit}"))
            .collect()
    }

    /// Returns the main figures on one line, as `name=value` pairs with the report's field names.
    pub fn format_summary(&self) -> String {
        let figures = [
            ("events_per_core_second", self.events_per_core_second, 0),
            ("events_per_second", self.events_per_second, 0),
            ("server_cores", self.server_cores, 2),
            ("live_ack_p99_ms", Some(self.live_ack_p99_ms), 0),
            ("live_ack_max_ms", Some(self.live_ack_max_ms), 0),
            ("query_p50_ms", self.query_p50_ms, 0),
            ("query_p99_ms", self.query_p99_ms, 0),
            ("storm_drain_seconds", self.storm_drain_seconds, 1),
            ("stored_bytes_per_event", self.stored_bytes_per_event, 1),
            ("node_peak_rss_bytes", Some(self.node_peak_rss_bytes as f64), 0),
            ("simulator_lag_p99_ms", Some(self.simulator_lag_p99_ms), 1),
            ("simulator_cores", self.simulator_cores, 1),
            ("events_saved", Some(self.events_saved as f64), 0),
            ("violations", Some(self.violation_counts.values().sum::<u64>() as f64), 0),
        ];
        let mut words = vec![format!("{}: audit {}", self.scenario, if self.passed { "passed" } else { "FAILED" })];
        words.extend(
            figures.iter().filter_map(|(name, value, precision)| Some(format!("{name}={:.precision$}", (*value)?))),
        );
        if !self.disqualifications.is_empty() {
            words.push(format!("disqualified_by={}", self.disqualifications.join(",")));
        }
        words.join(" ")
    }
}

/// Returns the goodput of the sites in `site_indexes`, for each slice up to the last event or acknowledgement.
fn sum_goodput(measured: &Measurements, site_indexes: impl RangeBounds<usize>) -> Vec<Goodput> {
    let slice_count = measured.goodput.last_key_value().map_or(0, |((slice, _), _)| slice + 1);
    let mut slices = vec![Goodput::default(); slice_count.max(measured.live_ack_by_slice.0.len())];
    for ((slice, _), goodput) in measured.goodput.iter().filter(|((_, site), _)| site_indexes.contains(site)) {
        slices[*slice] += *goodput;
    }
    slices
}

fn compute_slice_rate(event_count: u64) -> f64 {
    event_count as f64 / to_seconds(SLICE_NS)
}

fn create_slice_reports(measured: &Measurements) -> Vec<SliceReport> {
    let create_report = |(index, goodput): (usize, Goodput)| SliceReport {
        start_seconds: to_seconds(index as i64 * SLICE_NS),
        events_per_second: compute_slice_rate(goodput.event_count),
        backlog_events_per_second: compute_slice_rate(goodput.backlog_event_count),
        acknowledged_robots: goodput.robot_count,
        live_ack: measured.live_ack_by_slice.summarize_one(index),
    };
    sum_goodput(measured, ..).into_iter().enumerate().map(create_report).collect()
}

fn create_site_reports(plan: &Plan, measured: &Measurements, load: &LoadResult) -> Vec<SiteReport> {
    let create_report = |(index, site): (usize, &SitePlan)| {
        let totals = measured.sites.get(&index).copied().unwrap_or_default();
        let spare_capacity = compute_spare_capacity(plan, site, &totals, to_seconds(load.load_end_ns));
        SiteReport {
            name: site.name.clone(),
            robots: site.robot_indexes.len(),
            live_ack: measured.live_ack_by_site.summarize_one(index),
            events_per_second_by_slice: (sum_goodput(measured, index..=index).iter())
                .map(|goodput| compute_slice_rate(goodput.event_count))
                .collect(),
            sent_bytes: totals.sent_bytes,
            backlog_bytes: totals.backlog_bytes,
            link_mbit_s: SiteLinks::new(site, plan.scenario.run.scale)
                .get_bytes_per_second()
                .map(|bytes| bytes * 8.0 / 1e6),
            link_floor_seconds: spare_capacity.and_then(|capacity| divide(totals.backlog_bytes as f64, capacity)),
        }
    };
    plan.sites.iter().enumerate().map(create_report).collect()
}

fn create_incident_reports(plan: &Plan, measured: &Measurements, load: &LoadResult) -> Vec<IncidentReport> {
    let mut reports = Vec::new();
    for incident in &plan.scenario.incidents {
        let site_index = plan.robots[plan.groups[&incident.group][0]].site_index;
        let totals = measured.sites.get(&site_index).copied().unwrap_or_default();
        let result = measured.incidents.get(&incident.name);
        let bytes_per_event = divide(totals.backlog_bytes as f64, totals.backlog_event_count as f64);
        let capacity = compute_spare_capacity(plan, &plan.sites[site_index], &totals, to_seconds(load.load_end_ns));
        let seconds_per_event = bytes_per_event.zip(capacity).and_then(|(bytes, capacity)| divide(bytes, capacity));
        let capped_result = result.zip(seconds_per_event);
        reports.push(IncidentReport {
            name: incident.name.clone(),
            saved_seconds: result.and_then(|result| result.saved_seconds),
            complete_seconds: result.map(|result| result.complete_seconds),
            events: result.map(|result| result.event_count),
            link_floor_seconds: capped_result.map(|(result, seconds)| result.event_count as f64 * seconds),
            reconnect_floor_seconds: capped_result
                .map(|(result, seconds)| compute_upload_end(result.reconnects.clone(), seconds)),
        });
    }
    reports
}

/// Returns when a link that is never idle has carried the events of `reconnects`, none before its robot's time.
fn compute_upload_end(mut reconnects: Vec<(f64, u64)>, seconds_per_event: f64) -> f64 {
    reconnects.sort_by(|left, right| left.0.total_cmp(&right.0));
    reconnects
        .into_iter()
        .fold(0.0, |end, (start, event_count)| start.max(end) + event_count as f64 * seconds_per_event)
}

#[cfg(test)]
mod tests {
    #[test]
    fn upload_ends_after_the_last_busy_period_of_the_link() {
        assert_eq!(super::compute_upload_end(vec![(5.25, 2), (0.0, 4), (5.0, 2)], 0.5), 7.0);
    }
}
