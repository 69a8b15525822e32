//! A fork that is saved while a query runs.

use std::sync::{Arc, Mutex};

use cbb_evidence::{Selection, SiteScope};
use cbb_platform::{Executor, Job, Platform, ThreadPoolExecutor, WorkClass};
use cbb_server::{Node, NodeIdentity};
use serde_json::json;
use tokio::sync::oneshot;

use super::*;
use crate::harness::wait_until;
use crate::robot_session::run_query;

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
