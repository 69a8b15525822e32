//! Prometheus metrics, read from the components' counters at each scrape.
//!
//! Labels are bounded by the code or by the number of sites; none names a robot or a user.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cbb_api::status::{ClusterStatus, NodeState, SiteStatus};
use cbb_replica::{ACKNOWLEDGEMENT_LATENCY_BOUNDS_MS, LaneStats};
use cbb_storage::DiskHealth;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use crate::status::{collect_cluster_status, collect_node_status};
use crate::{Node, process};

#[derive(Debug)]
enum Value {
    Counter(f64),
    Gauge(f64),
    Histogram { sum: f64, buckets: Vec<(f64, u64)> },
}

fn read_counter(counter: &AtomicU64) -> Value {
    Value::Counter(counter.load(Relaxed) as f64)
}

#[derive(Debug)]
struct Family {
    name: &'static str,
    help: &'static str,
    label: Option<&'static str>,
    samples: Vec<(String, Value)>,
}

/// The values of one scrape.
#[derive(Debug, Default)]
pub struct Snapshot(Vec<Family>);

impl Snapshot {
    fn add_value(&mut self, name: &'static str, help: &'static str, value: Value) {
        self.0.push(Family { name, help, label: None, samples: vec![(String::new(), value)] });
    }

    fn add_gauge(&mut self, name: &'static str, help: &'static str, value: f64) {
        self.add_value(name, help, Value::Gauge(value));
    }

    fn add_counter(&mut self, name: &'static str, help: &'static str, value: u64) {
        self.add_value(name, help, Value::Counter(value as f64));
    }

    fn add_family<'a>(
        &mut self,
        name: &'static str,
        help: &'static str,
        label: &'static str,
        samples: impl IntoIterator<Item = (&'a str, Value)>,
    ) {
        // The encoder writes label values as they are.
        let escape = |text: &str| text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        let samples = samples.into_iter().map(|(text, value)| (escape(text), value)).collect();
        self.0.push(Family { name, help, label: Some(label), samples });
    }
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        for family in &self.0 {
            let metric_type = match family.samples.first() {
                None => continue,
                Some((_, Value::Counter(_))) => MetricType::Counter,
                Some((_, Value::Gauge(_))) => MetricType::Gauge,
                Some((_, Value::Histogram { .. })) => MetricType::Histogram,
            };
            let mut encoder = encoder.encode_descriptor(family.name, family.help, None, metric_type)?;
            for (label_value, value) in &family.samples {
                let labels = family.label.map(|label| [(label, label_value.as_str())]);
                let encode_value = |encoder: &mut prometheus_client::encoding::MetricEncoder| match value {
                    Value::Counter(value) => encoder.encode_counter::<NoLabelSet, _, f64>(value, None),
                    Value::Gauge(value) => encoder.encode_gauge(value),
                    Value::Histogram { sum, buckets } => encoder.encode_histogram::<NoLabelSet>(
                        *sum,
                        buckets.iter().map(|bucket| bucket.1).sum(),
                        buckets,
                        None,
                    ),
                };
                match &labels {
                    Some(labels) => encode_value(&mut encoder.encode_family(labels)?)?,
                    None => encode_value(&mut encoder)?,
                }
            }
        }
        Ok(())
    }
}

fn read_latency_histogram(lane: &LaneStats) -> Value {
    let bounds = ACKNOWLEDGEMENT_LATENCY_BOUNDS_MS.iter().map(|bound_ms| *bound_ms as f64 / 1e3).chain([f64::MAX]);
    Value::Histogram {
        sum: lane.latency_sum_us.load(Relaxed) as f64 / 1e6,
        buckets: bounds.zip(lane.latency_buckets.iter().map(|count| count.load(Relaxed))).collect(),
    }
}

#[rustfmt::skip]
fn add_node_metrics(metrics: &mut Snapshot, node: &Node) {
    let (status, control, replica) = (collect_node_status(node), node.control.get_status(), node.replica.get_status());
    metrics.add_family("cbb_build_info", "The version of the binary.", "version", [(&*status.version, Value::Gauge(1.0))]);
    metrics.add_gauge("cbb_ready", "Whether the node has caught up with its peers.", (status.state == NodeState::Up).into());
    metrics.add_gauge("cbb_recovering_shards", "Shards for which it has not.", status.recovering_shard_count as f64);
    metrics.add_gauge("cbb_time_confirmed", "Whether the node issues time.", status.is_time_confirmed.into());
    metrics.add_gauge("cbb_clock_wrong", "Whether its clock contradicts the others.", replica.is_clock_wrong.into());
    metrics.add_gauge("cbb_connected_robots", "Robots connected to the node.", replica.connected_robots.len() as f64);
    metrics.add_gauge("cbb_control_is_leader", "Whether the node leads the control plane.", status.is_leader.into());
    metrics.add_gauge("cbb_control_has_leader", "Whether the node knows a leader.", control.leader.is_some().into());
    metrics.add_gauge("cbb_control_version", "The version of its control state.", control.version as f64);
    metrics.add_gauge("cbb_pending_citations", "Citations whose target has not arrived.", status.pending_citations as f64);
    metrics.add_counter("cbb_resolved_citations", "Citations that matched their target.", status.resolved_citations);
    metrics.add_gauge("cbb_unstitched_events", "Saved events with unchecked citations.", status.unstitched_events as f64);
    metrics.add_gauge("cbb_unlogged_events", "Saved events not in the transparency log.", status.unlogged_events as f64);
    let log = node.transparency.get_stats();
    metrics.add_gauge("cbb_log_max_delay_seconds", "Longest time from a receipt to its checkpoint.", log.max_delay_ms.load(Relaxed) as f64 / 1e3);
    metrics.add_counter("cbb_log_leaves", "Ranges that the node has logged.", log.leaf_count.load(Relaxed));
    metrics.add_counter("cbb_log_record_bytes", "Bytes of its log records, before compression.", log.record_bytes.load(Relaxed));
    metrics.add_counter("cbb_log_attestation_failures", "Failed requests to witnesses and timestamp authorities.", log.attestation_failure_count.load(Relaxed));
    metrics.add_gauge("cbb_log_failing_attesters", "Witnesses and timestamp authorities that attest nothing; only the leader counts them.", node.transparency.list_attestation_failures().len() as f64);
    metrics.add_gauge("cbb_control_rolled_back", "Whether the history of the control state has an open gap.", node.control.get_state().find_open_gap().is_some().into());
    let mut failing_jobs = std::collections::BTreeMap::from([("any", 0.0)]);
    node.platform.jobs.list_problems().iter().flat_map(|problem| [problem.name, "any"]).for_each(|name| *failing_jobs.entry(name).or_default() += 1.0);
    metrics.add_family("cbb_failing_jobs", "Background jobs that keep failing or do not end.", "kind", failing_jobs.into_iter().map(|(name, count)| (name, Value::Gauge(count))));
    metrics.add_counter("cbb_panics", "Tasks that panicked.", process::get_panic_count());
    metrics.add_value("process_cpu_seconds", "User and kernel CPU time.", Value::Counter(status.cpu_seconds));
    metrics.add_gauge("process_resident_memory_bytes", "Resident memory.", process::read_memory_bytes("VmRSS") as f64);
}

#[rustfmt::skip]
fn add_ingest_metrics(metrics: &mut Snapshot, node: &Node) {
    let stats = node.replica.get_stats();
    let read_lanes = |read: fn(&LaneStats) -> Value| [("live", read(&stats.live)), ("backlog", read(&stats.backlog))];
    metrics.add_family("cbb_saved_events", "Events acknowledged.", "lane", read_lanes(|lane| read_counter(&lane.entries)));
    metrics.add_family("cbb_saved_bytes", "Segment bytes acknowledged.", "lane", read_lanes(|lane| read_counter(&lane.bytes)));
    metrics.add_family("cbb_acknowledgement_seconds", "From a segment's arrival to its acknowledgement.", "lane", read_lanes(read_latency_histogram));
    metrics.add_family("cbb_refused_segments", "Segments not acknowledged.", "cause", [
        ("invalid", read_counter(&stats.invalid_segments)),
        ("unavailable", read_counter(&stats.unavailable_segments)),
        ("deferred", read_counter(&stats.deferred_segments)),
    ]);
    metrics.add_value("cbb_unknown_key_connections", "Connections with an unknown key.", read_counter(&stats.unknown_key_connections));
    metrics.add_value("cbb_repaired_bytes", "Bytes fetched from peers to restore copies.", read_counter(&stats.repaired_bytes));
}

#[rustfmt::skip]
fn add_storage_and_query_metrics(metrics: &mut Snapshot, node: &Node) {
    let (store, queries) = (node.store.get_stats(), node.queries.get_stats());
    metrics.add_gauge("cbb_disk_writable", "Whether the disk is neither full nor failed.", (store.health == DiskHealth::Healthy).into());
    metrics.add_gauge("cbb_disk_available_bytes", "Free space on the data disk.", store.available_bytes as f64);
    metrics.add_gauge("cbb_stored_bytes", "Recorded data and indexes on the disk.", store.stored_bytes as f64);
    metrics.add_counter("cbb_disk_written_bytes", "Bytes written by the store.", store.written_bytes);
    metrics.add_counter("cbb_kept_logs", "Logs that the disk was too slow to rewrite by robot.", store.kept_log_count);
    metrics.add_counter("cbb_disk_read_bytes", "Bytes read by the store.", store.read_bytes);
    let archive = node.history.archive.get_stats();
    metrics.add_counter("cbb_archive_written_bytes", "Bytes committed to the cold tier.", archive.totals.written_bytes);
    metrics.add_counter("cbb_archive_read_bytes", "Bytes read from the cold tier.", archive.read_bytes);
    metrics.add_counter("cbb_archive_failures", "Scheduled archiving and retention passes that failed.", archive.failure_count);
    metrics.add_gauge("cbb_archive_healthy", "Whether the node can use the archive, and its latest scheduled work succeeded.", archive.last_error.or(archive.access_error).or(node.history.state_archiver.get_last_error()).is_none().into());
    metrics.add_counter("cbb_scrubbed_bytes", "Bytes reread by the scrubber.", store.scrubbed_bytes);
    metrics.add_counter("cbb_damaged_blocks", "Reads that failed their checksum.", store.damage_count);
    metrics.add_gauge("cbb_query_memory_bytes", "Memory that queries hold.", cbb_spill::get_heap_bytes() as f64);
    metrics.add_gauge("cbb_query_spill_bytes", "Temporary files that queries hold.", cbb_spill::get_file_bytes() as f64);
    metrics.add_counter("cbb_query_read_bytes", "Bytes that queries read from replicas.", queries.read_bytes.load(Relaxed));
    metrics.add_counter("cbb_query_repaired_records", "Records that queries wrote to a quorum.", queries.repaired_record_count.load(Relaxed));
    metrics.add_family("cbb_queries", "Queries, exports, explanations and searches.", "outcome", [
        ("answered", read_counter(&queries.answered_count)),
        ("refused", read_counter(&queries.refused_count)),
    ]);
}

#[rustfmt::skip]
fn add_cluster_metrics(metrics: &mut Snapshot, status: &ClusterStatus) {
    let count_nodes = |state: NodeState| Value::Gauge(status.nodes.iter().filter(|node| node.state == state).count() as f64);
    let states = [NodeState::Up, NodeState::Recovering, NodeState::Down];
    metrics.add_family("cbb_cluster_nodes", "Members by state.", "state", states.map(|state| (state.as_str(), count_nodes(state))));
    metrics.add_gauge("cbb_cluster_under_replicated_events", "Events with fewer than three copies.", status.missing_copies.event_count as f64);
    let read_sites = |read: fn(&SiteStatus) -> f64| status.sites.iter().map(move |site| (&*site.name, Value::Gauge(read(site))));
    metrics.add_family("cbb_cluster_robots", "Robots in service.", "site", read_sites(|site| site.robot_count as f64));
    metrics.add_family("cbb_cluster_offline_robots", "Robots without a connection.", "site", read_sites(|site| site.offline_robot_count as f64));
    metrics.add_family("cbb_cluster_stalled_robots", "Connected robots of which nothing is saved.", "site", read_sites(|site| site.stalled_robot_count as f64));
    let read_latencies = |read: fn(&SiteStatus) -> Option<f64>| status.sites.iter().filter_map(move |site| Some((&*site.name, Value::Gauge(read(site)?))));
    metrics.add_family("cbb_cluster_median_acknowledgement_seconds", "From a seal to its acknowledgement, as the median robot measures it.", "site", read_latencies(|site| site.median_acknowledgement_seconds));
    metrics.add_family("cbb_cluster_max_acknowledgement_seconds", "From a seal to its acknowledgement, as the slowest robot measures it.", "site", read_latencies(|site| site.max_acknowledgement_seconds));
    metrics.add_family("cbb_cluster_backlog_bytes", "What connected robots have yet to upload.", "site", read_sites(|site| site.backlog_bytes as f64));
    metrics.add_family("cbb_cluster_findings", "Recorded findings.", "kind", status.findings.iter().map(|(kind, count)| (&**kind, Value::Gauge(*count as f64))));
    let checkpoint_age = status.checkpoint_age_seconds.unwrap_or(f64::INFINITY);
    metrics.add_gauge("cbb_cluster_checkpoint_age_seconds", "The age of the latest checkpoint; infinite before the first.", checkpoint_age);
}

/// Reads every metric. Only the leader reports those of the whole cluster.
pub async fn collect_metrics(node: &Node) -> Snapshot {
    let mut metrics = Snapshot::default();
    add_node_metrics(&mut metrics, node);
    add_ingest_metrics(&mut metrics, node);
    add_storage_and_query_metrics(&mut metrics, node);
    if node.control.is_leader() {
        add_cluster_metrics(&mut metrics, &collect_cluster_status(node, &cbb_evidence::SiteScope::All).await);
        if node.config.webhook.is_some() {
            let state = node.control.get_state();
            let count = (state.findings.len() as u64).saturating_sub(state.access.webhook_cursor);
            metrics.add_gauge(
                "cbb_cluster_undelivered_findings",
                "Findings that the webhook has not accepted.",
                count as f64,
            );
        }
    }
    metrics
}
