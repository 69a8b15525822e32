//! The cold tier: archiving, retention, holds, scrubbing and restoring.

mod archived_state;
mod bucket;
mod damage;
mod deferred_payloads;
mod delayed_events;
mod diverged_follower;
mod erasure;
mod erasure_selection;
mod faulty_proxy;
mod formats;
mod generations;
mod hidden_forks;
mod hold_waits;
mod holds;
mod identity;
mod import_order;
mod losses;
mod lost_tails;
mod missed_retention;
mod orphans;
mod restore;
mod retention;
mod retention_of_replicas;
mod rollback_before_adoption;
mod salvage;
mod seaweed;
mod site_retention;
mod stream_damage;
mod stream_gaps;
mod tables;
mod tiers;
mod unreadable;
mod unreadable_answers;
mod versions;
mod watermarks;

use std::path::{Path, PathBuf};

use cbb_api::status::{NODE_STATUS_PATH, NodeStatus};
use cbb_fleet_simulator::NodeFaults;
use jiff::Timestamp;
use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until};
use crate::investigation::{close_window, list_reasons, list_types, record_with, start_with_robots};
use crate::robot_session::{list_finding_kinds, run_query};
use crate::transparency::export_until;

/// Nodes whose clocks [`advance_clocks`] can move.
const NO_ARCHIVE: &str = "fault_injection_file = '../faults.json'\n";
/// The same with an archive in the workspace.
const DIRECTORY_ARCHIVE: &str = "fault_injection_file = '../faults.json'\n[archive]\ndirectory = '../..'\n";
const DAY_NS: i64 = 86_400_000_000_000;
const PAYLOAD_BYTES: u64 = 8192;
const EVENT_COUNT: u64 = 100;

/// Returns [`EVENT_COUNT`] events with incompressible payloads.
pub fn create_events(event_type: &str) -> Vec<Value> {
    use base64::prelude::{BASE64_STANDARD, Engine};
    let create_event = |_| {
        let mut payload = [0; PAYLOAD_BYTES as usize];
        aws_lc_rs::rand::fill(&mut payload).unwrap();
        json!({"type": event_type, "zone": "dock-7", "payload_base64": BASE64_STANDARD.encode(payload)})
    };
    (0..EVENT_COUNT).map(create_event).collect()
}

/// A selection that is complete and in the transparency log, with its first answer.
struct Incident {
    selection: String,
    events: Value,
}

impl Incident {
    /// Has the robot `cart` record `events`.
    async fn record(cluster: &TestCluster, events: &[Value]) -> Self {
        let start = Timestamp::now();
        record_with(cluster, "cart", "", events).await;
        let selection = format!("{} --robot cart", close_window(cluster, start, &["cart"]).await);
        wait_until_logged(cluster, &selection).await;
        let answer = run_query(cluster, &format!("{selection} --require-complete")).await;
        assert_eq!(crate::robot_session::list_events(&answer).len(), events.len());
        Self { selection, events: answer["events"].clone() }
    }

    /// Asserts that the answer is complete and unchanged, and that its bundle verifies as logged.
    async fn assert_unchanged(&self, cluster: &TestCluster) {
        let answer = run_query(cluster, &self.selection).await;
        assert_eq!(answer["incomplete"], json!([]));
        assert_eq!(list_types(&answer["events"]), list_types(&self.events));
        assert!(answer["events"] == self.events, "the events differ from the first answer");
        let verdict = export_and_verify(cluster, &self.selection).await;
        assert_eq!(verdict["covered"], json!(["cart"]));
        assert!(is_logged(&verdict), "{}", verdict["ranges"]);
    }
}

fn is_logged(verdict: &Value) -> bool {
    verdict["ranges"].as_array().unwrap().iter().all(|range| range["logged"] == true)
}

pub async fn wait_until_logged(cluster: &TestCluster, selection: &str) {
    let probe = async || is_logged(&export_until(cluster, selection, "incident.cbb", "robot").await).then_some(());
    wait_until("the selection is logged", probe).await;
}

async fn export_and_verify(cluster: &TestCluster, selection: &str) -> Value {
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    std::fs::write(cluster.get_path("root.json"), cluster.run("trust-root").await.assert_success().stdout).unwrap();
    cluster.run("verify incident.cbb --trust-root root.json --format json").await.parse_json()
}

async fn get_node_status(cluster: &TestCluster, index: usize) -> NodeStatus {
    cluster.nodes.client().with_single_endpoint(index).get_json(NODE_STATUS_PATH).await.unwrap()
}

async fn wait_for_all_nodes(cluster: &TestCluster, description: &str, condition: impl Fn(&NodeStatus) -> bool) {
    for index in 0..cluster.nodes.node_count() {
        wait_until(description, async || condition(&get_node_status(cluster, index).await).then_some(())).await;
    }
}

/// Runs a storage job, and returns the sum of `counter` over the nodes.
async fn run_job(cluster: &TestCluster, command_line: &str, counter: &str) -> u64 {
    let status = cluster.run(&format!("{command_line} --format json")).await.parse_json();
    status["nodes"].as_array().unwrap().iter().map(|node| node[counter].as_u64().unwrap()).sum()
}

async fn archive_everything(cluster: &TestCluster) {
    assert!(run_job(cluster, "archive run --all", "written_entries").await > 0);
}

/// Kills all nodes, calls `change` with the data directory of each, and starts them with empty caches.
pub async fn restart_nodes(cluster: &TestCluster, change: impl Fn(&Path)) {
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    (0..3).for_each(|index| change(cluster.nodes.get_node_data_directory(index)));
    futures::future::try_join_all((0..3).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    wait_for_all_nodes(cluster, "the time is confirmed", |status| status.is_time_confirmed).await;
}

/// Restarts all nodes without any recorded data, so that only the archive can answer.
async fn erase_stores(cluster: &TestCluster) {
    restart_nodes(cluster, |directory| std::fs::remove_dir_all(directory.join("store")).unwrap()).await;
}

/// Restarts all nodes with clocks that are `day_count` days ahead of the machine's.
async fn advance_clocks(cluster: &TestCluster, day_count: i64) {
    let faults = NodeFaults { clock_offset_ns: day_count * DAY_NS, ..NodeFaults::default() };
    restart_nodes(cluster, |_| faults.write_file(&cluster.get_path("cluster/faults.json")).unwrap()).await;
}

fn get_shifted_time(day_count: i64) -> Timestamp {
    Timestamp::now() + jiff::SignedDuration::from_nanos(day_count * DAY_NS)
}

/// Returns the files of the workspace whose path contains `pattern`, with their sizes, largest first.
pub fn find_files(cluster: &TestCluster, pattern: &str) -> Vec<(u64, PathBuf)> {
    let entries = walkdir::WalkDir::new(cluster.get_path("")).into_iter().flatten();
    let mut files: Vec<_> = entries
        .filter(|entry| entry.file_type().is_file() && entry.path().to_str().unwrap().contains(pattern))
        .filter_map(|entry| Some((entry.metadata().ok()?.len(), entry.into_path())))
        .collect();
    files.sort_by(|left, right| right.cmp(left));
    files
}

/// Zeroes the second quarter of the largest object, which its parity cannot restore.
fn damage_largest_object(cluster: &TestCluster) {
    let (length, path) = find_files(cluster, "/objects/").remove(0);
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[length as usize / 4..length as usize / 2].fill(0);
    std::fs::write(path, bytes).unwrap();
}

fn sum_file_bytes(cluster: &TestCluster, pattern: &str) -> u64 {
    find_files(cluster, pattern).iter().map(|(length, _)| length).sum()
}
