//! A fork that is saved while a query runs.

use std::sync::{Arc, Mutex};

use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_evidence::{Selection, SiteScope};
use cbb_platform::{Executor, Job, Platform, ThreadPoolExecutor, WorkClass};
use cbb_server::{Node, NodeIdentity};
use serde_json::json;
use tokio::sync::oneshot;

use super::*;
use crate::harness::wait_until;
use crate::robot_session::{list_finding_kinds, run_query};

tokio::task_local! {
    /// Receives the first job that the coordinator of a query submits, which follows the index lookup.
    static FIRST_JOB: Mutex<Option<oneshot::Sender<Job>>>;
}

struct InterceptingExecutor;

impl Executor for InterceptingExecutor {
    fn submit(&self, class: WorkClass, job: Job) {
        let take_sender = || FIRST_JOB.try_with(|sender| sender.lock().unwrap().take()).ok().flatten();
        match (class == WorkClass::Query).then(take_sender).flatten() {
            Some(sender) => drop(sender.send(job)),
            None => ThreadPoolExecutor.submit(class, job),
        }
    }

    fn get_parallelism(&self) -> usize {
        ThreadPoolExecutor.get_parallelism()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_the_window_of_a_robot_whose_fork_appears_after_the_index_lookup() {
    let cluster = start_with_robots("", &["cart", "forklift"]).await;
    record_event(&cluster, "cart", json!({"type": "enter", "zone": "aisle"})).await;
    record_event(&cluster, "forklift", json!({"type": "enter", "zone": "dock"})).await;
    close_window(&cluster, Timestamp::now(), &["cart", "forklift"]).await;
    let start = Timestamp::now();
    crate::robot_faults::copy_directory(&cluster.get_path("cart"), &cluster.get_path("restored"));
    let restored =
        record_with(&cluster, "restored", "--offline", &[json!({"type": "restored", "zone": "dock"})]).await.remove(0);
    let cited = record_event(&cluster, "cart", json!({"type": "cited"})).await;
    for _ in 0..3 {
        record_event(&cluster, "cart", json!({"type": "uncited"})).await;
    }
    let citations = [&cited["token"], &restored["token"]];
    record_event(&cluster, "forklift", json!({"type": "react", "citations": citations})).await;
    let end = Timestamp::now();
    let window = close_window(&cluster, start, &["cart", "forklift"]).await;
    assert_eq!(run_query(&cluster, &format!("{window} --zone dock")).await["elsewhere"], json!(["cart"]));

    cluster.nodes.stop_node(0).await.unwrap();
    let (config, mut platform) = (cluster.nodes.get_node_config(0).clone(), Platform::system());
    platform.executor = Arc::new(InterceptingExecutor);
    let identity = NodeIdentity::load(&config.identity_file).unwrap();
    let node = Node::start(platform, config, identity).await.unwrap();
    let engine = node.queries.with_scope(SiteScope::All);
    let [from, to] = [start, end].map(|time| time.as_nanosecond() as i64);
    let selection = Selection { zones: vec!["dock".into()], ..Selection::new("plant", from, to) };
    wait_until("the node places the cart elsewhere", async || {
        let result = engine.run_query(selection.clone()).await.ok()?;
        let summary = serde_json::to_value(result.get_answer().get_summary()).unwrap();
        (summary["elsewhere"] == json!(["cart"]) && summary["registry_confirmed"] == true).then_some(())
    })
    .await;

    let (sender, first_job) = oneshot::channel();
    let query = FIRST_JOB.scope(Mutex::new(Some(sender)), engine.run_query(selection));
    let save_fork = async {
        let job = first_job.await.unwrap();
        record_with(&cluster, "restored", "", &[]).await;
        ThreadPoolExecutor.submit(WorkClass::Query, job);
    };
    let result = tokio::join!(query, save_fork).0.unwrap();
    let events = result.get_answer().events().filter(|event| event.robot() == "cart" && !event.is_context());
    let mut types = Vec::from_iter(events.map(|event| event.event_type()).filter(|name| !name.starts_with("cbb.")));
    types.sort_unstable();
    assert_eq!(types, ["cited", "restored", "uncited", "uncited", "uncited"]);
    node.shut_down().await;
}

/// Records `event_type` in a boot of the operating system that never connects, and returns the selection of its true time.
async fn record_unanchored_event(cluster: &TestCluster, directory: &str, event_type: &str) -> String {
    std::fs::remove_file(cluster.get_path(directory).join("clock.toml")).unwrap();
    let start = Timestamp::now();
    record_with(cluster, directory, "--offline", &[json!({"type": event_type})]).await;
    format!("--site plant --from {start} --to {} --type {event_type}", Timestamp::now())
}

#[tokio::test]
async fn salvaged_unanchored_fork_in_a_hole_is_listed_at_its_true_time() {
    check_salvage_into_hole(false).await;
}

#[tokio::test]
async fn salvaged_unanchored_fork_is_reported_once_its_hole_is_filled() {
    check_salvage_into_hole(true).await;
}

async fn check_salvage_into_hole(fills_hole: bool) {
    let cluster = start_with_robots("", &["cart"]).await;
    let copy_cart = |name| crate::robot_faults::copy_directory(&cluster.get_path("cart"), &cluster.get_path(name));
    record_with(&cluster, "cart", "", &[]).await;
    copy_cart("conflicting-image");
    let backlog = record_unanchored_event(&cluster, "cart", "backlog").await;
    copy_cart("image");
    record_with(&cluster, "cart", "--offline", &vec![json!({"type": "tick"}); 5000]).await;
    record_unanchored_event(&cluster, "cart", "live").await;
    let spool = cbb_client::SalvagedSpool::open(&cbb_platform::Platform::system(), &cluster.get_path("cart")).unwrap();
    let live_segment = spool.iter_sealed_segments().last().unwrap().unwrap().bytes.unwrap();
    let request = json!({"robot": "cart", "segments_base64": [BASE64_STANDARD.encode(live_segment)]});
    let response: Value = cluster.nodes.client().post_json(cbb_api::salvage::SALVAGE_PATH, &request).await.unwrap();
    assert_eq!(response["refused"], json!([]));
    let later = Timestamp::now() + jiff::SignedDuration::from_secs(1);
    let is_salvaged_as_unsealed = async |directory: &str, selection: &str| {
        cluster.run(&format!("robot salvage {directory}")).await.assert_success();
        let answer = run_query(&cluster, selection).await;
        assert_eq!(answer["event_count"], 1, "{selection}");
        let search = cluster.run(&format!("search {selection} --format json")).await.parse_json();
        assert_eq!(list_types(&search["events"]), list_types(&answer["events"]));
        answer["events"][0]["unsealed"] == true
    };
    assert!(!is_salvaged_as_unsealed("image", &backlog).await, "an old copy is part of the backlog");

    wait_until("the receipt of the live segment has passed", async || (Timestamp::now() > later).then_some(())).await;
    let brake = record_unanchored_event(&cluster, "image", "brake").await;
    for _ in 0..2 {
        assert!(is_salvaged_as_unsealed("image", &brake).await);
    }
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
    if fills_hole {
        assert!(is_salvaged_as_unsealed("cart", &brake).await);
        let probe = async || (list_finding_kinds(&cluster).await == ["fork"]).then_some(());
        wait_until("the fork is reported", probe).await;
        return;
    }

    record_with(&cluster, "conflicting-image", "--offline", &vec![json!({"type": "tick"}); 1000]).await;
    let impact = record_unanchored_event(&cluster, "conflicting-image", "impact").await;
    assert!(!is_salvaged_as_unsealed("conflicting-image", &impact).await, "a proven fork keeps its seals");
}
