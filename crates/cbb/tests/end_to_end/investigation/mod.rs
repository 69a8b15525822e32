//! Queries, exports, explanations, searches and stitching.

mod allocator;
mod coverage;
mod diff;
mod discontinuities;
mod explain;
mod explain_gaps;
mod failover;
mod late_fork;
mod limits;
mod location;
pub mod moves;
mod parts;
mod query;
mod replicas;
pub mod scan;
mod search;
mod search_agreement;
mod search_prefix;
mod starvation;
pub mod stitching;
mod unsaved;
mod warnings;

use std::collections::BTreeSet;

use cbb_evidence::{DecodeOptions, Event, Serial, TrustRoot, verify_bundle};
use jiff::Timestamp;
use serde_json::Value;

use crate::harness::TestCluster;
use crate::robot_session::{enroll_robot, run_agent};

const OFFLINE: &str = "--bundle incident.cbb --trust-root cluster/trust-root.json";

pub async fn start_with_robots(node_settings: &str, robots: &[&str]) -> TestCluster {
    let cluster = TestCluster::start_with(3, node_settings).await;
    futures::future::join_all(robots.iter().map(|robot| enroll_robot(&cluster, robot))).await;
    cluster
}

/// Records `events` in one run of the agent with `options`, and returns their receipts.
pub async fn record_with(cluster: &TestCluster, robot: &str, options: &str, events: &[Value]) -> Vec<Value> {
    let input: String = events.iter().map(|event| format!("{event}\n")).collect();
    let mut lines = run_agent(cluster, robot, options, &input).await.parse_json_lines();
    lines.retain(|line| line["saved"].is_null());
    assert!(lines.iter().all(|line| line["token"].is_string()), "{lines:?}");
    lines
}

/// Records and saves one event, and returns its receipt.
pub async fn record_event(cluster: &TestCluster, robot: &str, event: Value) -> Value {
    record_with(cluster, robot, "", &[event]).await.remove(0)
}

/// Returns the selection from `start` until now, once `robots` are sealed past it.
pub async fn close_window(cluster: &TestCluster, start: Timestamp, robots: &[&str]) -> String {
    let selection = format!("--site plant --from {start} --to {}", Timestamp::now());
    let seal_past_window = async |robot: &&str| {
        let probe = async || {
            record_with(cluster, robot, "", &[]).await;
            let answer =
                crate::robot_session::run_query(cluster, &format!("{selection} --robot {robot} --type none")).await;
            crate::robot_session::is_sealed(&answer, robot).then_some(())
        };
        crate::harness::wait_until("the robot is sealed past the window", probe).await;
    };
    futures::future::join_all(robots.iter().map(seal_past_window)).await;
    selection
}

/// Waits until the time interval of every event that `filter` selects ended more than `age_s` ago.
pub async fn wait_for_event_age(cluster: &TestCluster, filter: &str, age_s: i64) {
    let probe = async || {
        let now = Timestamp::now();
        let selection =
            format!("--site plant --from {} --to {now} {filter}", now - jiff::SignedDuration::from_secs(age_s));
        let answer = crate::robot_session::run_query(cluster, &selection).await;
        crate::robot_session::list_events(&answer).is_empty().then_some(())
    };
    crate::harness::wait_until("the events are old enough", probe).await;
}

/// Returns the type of each event, with a `*` after those that are context.
pub fn list_types(events: &Value) -> Vec<String> {
    let describe = |event: &Value| {
        format!("{}{}", event["type"].as_str().unwrap(), if event["context"] == true { "*" } else { "" })
    };
    events.as_array().unwrap().iter().map(describe).collect()
}

/// Returns `ROBOT REASON` for each missing span.
pub fn list_reasons(answer: &Value) -> Vec<String> {
    let describe = |row: &Value| format!("{} {}", row["robot"].as_str().unwrap(), row["reason"].as_str().unwrap());
    answer["incomplete"].as_array().unwrap().iter().map(describe).collect()
}

/// Returns `get_field` of every entry in `incident.cbb`, also of those that its answer does not list.
fn list_bundle_entries(cluster: &TestCluster, get_field: impl Fn(Event<'_>) -> String) -> BTreeSet<String> {
    let read_file = |name| std::fs::read(cluster.get_path(name)).unwrap();
    let trust_root = TrustRoot::from_json(&read_file("cluster/trust-root.json")).unwrap();
    let bundle = verify_bundle(read_file("incident.cbb").into(), &trust_root, DecodeOptions::default(), &Serial);
    bundle.unwrap().answer.loaded_events().map(get_field).collect()
}
