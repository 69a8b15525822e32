//! Findings about citations, and citations that wait for their target.

use cbb_api::status::{NODE_STATUS_PATH, NodeStatus};
use cbb_client::RobotDirectory;
use cbb_format::Citation;
use cbb_platform::Platform;
use jiff::Timestamp;
use serde_json::{Value, json};

use super::*;
use crate::harness::wait_until;
use crate::ingest::raw_robot::RawRobot;
use crate::robot_session::run_query;

/// Returns the token of `receipt` with another hash.
pub fn change_hash(receipt: &Value) -> Citation {
    let mut citation: Citation = receipt["token"].as_str().unwrap().parse().unwrap();
    citation.token.hash.0[0] ^= 1;
    citation
}

/// Waits until all entries are stitched and the live nodes have `expected_count` pending citations.
pub async fn wait_for_pending(cluster: &TestCluster, expected_count: u64) {
    wait_until(&format!("{expected_count} citations are pending"), async || {
        let (mut pending_count, mut unstitched_count) = (0, 0);
        for index in 0..cluster.nodes.node_count() {
            let client = cluster.nodes.client().with_single_endpoint(index);
            if let Ok(status) = client.get_json::<NodeStatus>(NODE_STATUS_PATH).await {
                pending_count += status.pending_citations;
                unstitched_count += status.unstitched_events;
            }
        }
        (pending_count == expected_count && unstitched_count == 0).then_some(())
    })
    .await;
}

pub async fn wait_for_one_finding(cluster: &TestCluster) -> Value {
    let mut findings = wait_until("there is a finding", async || {
        let findings = cluster.run("findings --format json").await.parse_json()["findings"].take();
        (findings != json!([])).then_some(findings)
    })
    .await;
    assert_eq!(findings.as_array().unwrap().len(), 1, "{findings}");
    findings[0].take()
}

#[tokio::test]
async fn keeps_citations_pending_across_a_restart_and_reports_only_the_mismatch() {
    let cluster = start_with_robots("", &["door", "cart"]).await;
    let start = Timestamp::now();
    let targets = record_with(&cluster, "door", "--offline", &vec![json!({"type": "open"}); 50]).await;
    let mut events: Vec<_> =
        targets.iter().map(|receipt| json!({"type": "react", "citations": [receipt["token"]]})).collect();
    events.push(json!({"type": "forged", "citations": [change_hash(&targets[7]).to_string()]}));
    let mut unregistered = change_hash(&targets[0]);
    unregistered.token.chain.0[0] ^= 1;
    events.push(json!({"type": "dangling", "citations": [unregistered.to_string()]}));
    let receipts = record_with(&cluster, "cart", "", &events).await;
    wait_for_pending(&cluster, 52).await;

    for index in 0..3 {
        cluster.nodes.stop_node(index).await.unwrap();
    }
    futures::future::try_join_all((0..3).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    wait_for_pending(&cluster, 52).await;

    let selection = close_window(&cluster, start, &["door", "cart"]).await;
    wait_for_pending(&cluster, 1).await;
    let finding = wait_for_one_finding(&cluster).await;
    assert_eq!(
        (&finding["kind"], &finding["robot"], &finding["other_robot"]),
        (&json!("mismatch"), &json!("cart"), &json!("door"))
    );
    assert_eq!((&finding["sequence"], &finding["blames_robot"]), (&receipts[50]["sequence"], &json!(false)));
    let answer = run_query(&cluster, &format!("{selection} --type forged --require-complete")).await;
    assert_eq!(answer["events"][0]["citations"][0]["status"], "mismatch");
}

#[tokio::test]
async fn large_bundle_has_each_citations_status_and_the_causes_of_urgent_and_rare_events() {
    let cluster = start_with_robots("[query]\nmemory_mib = 16", &["door", "lift", "cart"]).await;
    let start = Timestamp::now();
    let targets =
        record_with(&cluster, "door", "", &vec![json!({"type": "open", "payload": "x".repeat(1000)}); 12_000]).await;
    let pending = record_with(&cluster, "lift", "--offline", &[json!({"type": "rise"})]).await;
    let mut events = vec![json!({"type": "move", "payload": "x".repeat(400)}); 24_000];
    (0..events.len()).step_by(20).for_each(|index| events[index]["citations"] = json!([targets[index / 2]["token"]]));
    events[8000]["citations"] = json!([change_hash(&targets[4001]).to_string()]);
    events[11_000]["citations"] = json!([pending[0]["token"]]);
    (events[14_000]["type"], events[17_000]["urgent"]) = (json!("brake"), json!(true));
    record_with(&cluster, "cart", "", &events).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    wait_for_pending(&cluster, 1).await;

    let export = cluster.run(&format!("export {selection} --robot cart --output cart.cbb")).await.assert_success();
    assert!(export.stderr.contains("which only the recorder attests"), "{export:?}");
    assert_eq!(std::fs::read(cluster.get_path("cart.cbb")).unwrap()[b"cbb bundle\n".len() + 1], 6, "it has no parts");
    let answer = run_query(&cluster, "--bundle cart.cbb --trust-root cluster/trust-root.json").await;
    let events = || answer["events"].as_array().unwrap().iter();
    let mut statuses = Vec::from_iter(events().filter_map(|event| event["citations"][0]["status"].as_str()));
    assert_eq!(statuses.len(), 1200);
    statuses.retain(|status| *status != "resolved");
    assert_eq!(statuses, ["mismatch", "pending"]);
    let causes = Vec::from_iter(events().filter(|event| event["robot"] == "door").map(|event| &event["sequence"]));
    // A cause comes with the others in its segment.
    let is_listed = |index: usize| causes.contains(&&targets[index]["sequence"]);
    assert_eq!([2000, 7000, 8500, 10_500].map(is_listed), [false, true, true, false]);
}

#[tokio::test]
async fn reports_fork_when_a_signed_token_contradicts_the_chain() {
    let cluster = start_with_robots("", &["door", "cart"]).await;
    let start = Timestamp::now();
    let open = record_event(&cluster, "door", json!({"type": "open"})).await;
    let key = RobotDirectory::new(&Platform::system(), &cluster.get_path("door")).read_identity_key().unwrap();
    let signed = Citation::sign(change_hash(&open).token, &key);
    record_event(&cluster, "cart", json!({"type": "react", "citations": [signed.to_string()]})).await;

    let finding = wait_for_one_finding(&cluster).await;
    assert_eq!(
        (&finding["kind"], &finding["robot"], &finding["blames_robot"]),
        (&json!("fork"), &json!("door"), &json!(true))
    );
    let selection = close_window(&cluster, start, &["cart"]).await;
    let is_named = async || (list_reasons(&run_query(&cluster, &selection).await) == ["door fork"]).then_some(());
    wait_until("the query names the fork", is_named).await;
}

#[tokio::test]
async fn checks_the_citations_of_a_branch_that_arrives_after_its_sequences_were_stitched() {
    let cluster = start_with_robots("", &["door"]).await;
    let open = record_event(&cluster, "door", json!({"type": "open"})).await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    let mut connection = robot.connect(0).await;
    connection.upload(robot.genesis_segment.clone()).await.unwrap();
    let mut clone = robot.clone();
    robot.record_events(5, "first branch");
    connection.upload(robot.build_segment(2, 7)).await.unwrap();
    wait_for_pending(&cluster, 0).await;

    clone.record_citation(change_hash(&open));
    connection.upload(clone.build_segment(2, 3)).await.unwrap();
    wait_until("the second branch's citation is a finding", async || {
        let findings = cluster.run("findings --kind mismatch --format json").await.parse_json()["findings"].take();
        findings
            .get(0)
            .map(|finding| assert_eq!((&finding["robot"], &finding["sequence"]), (&json!("cart"), &json!(3))))
    })
    .await;
}

#[tokio::test]
async fn counts_a_pending_citation_once_after_its_shard_has_moved() {
    let cluster = TestCluster::start_with(4, "").await;
    for robot in ["door", "cart"] {
        crate::robot_session::enroll_robot(&cluster, robot).await;
    }
    let targets = record_with(&cluster, "door", "--offline", &[json!({"type": "open"})]).await;
    record_with(&cluster, "cart", "", &[json!({"type": "react", "citations": [targets[0]["token"]]})]).await;
    wait_for_pending(&cluster, 1).await;
    let status = cluster.run("status --format json").await.parse_json();
    let primary = status["nodes"].as_array().unwrap().iter().find(|node| node["details"]["pending_citations"] == 1);
    cluster
        .run(&format!("node drain {} --timeout 2m", primary.unwrap()["name"].as_str().unwrap()))
        .await
        .assert_success();
    record_with(&cluster, "cart", "", &[json!({"type": "react", "citations": [targets[0]["token"]]})]).await;
    wait_for_pending(&cluster, 2).await;
    record_with(&cluster, "door", "", &[]).await;
    wait_for_pending(&cluster, 0).await;
}

#[tokio::test]
async fn checks_the_citations_of_a_robot_whose_key_is_revoked() {
    let cluster = start_with_robots("", &["door", "cart"]).await;
    cluster.run("robot revoke door --reason replaced").await.assert_success();
    let open = record_event(&cluster, "door", json!({"type": "open"})).await;
    let citations = [open["token"].clone(), change_hash(&open).to_string().into()];
    let events = citations.map(|citation| json!({"type": "react", "citations": [citation]}));
    let receipts = record_with(&cluster, "cart", "", &events).await;

    let list_mismatches = async || {
        let findings = cluster.run("findings --format json").await.parse_json()["findings"].take();
        let mismatches = findings.as_array().unwrap().iter().filter(|finding| finding["kind"] == "mismatch");
        Vec::from_iter(mismatches.map(|finding| finding["sequence"].clone()))
    };
    wait_until("the wrong token is reported", async || list_mismatches().await.pop()).await;
    wait_for_pending(&cluster, 0).await;
    assert_eq!(list_mismatches().await, [receipts[1]["sequence"].clone()]);
}

#[tokio::test]
async fn status_counts_a_pending_citation_once_while_its_shard_has_two_primaries() {
    let cluster = start_with_robots(crate::node_faults::FAULT_SETTING, &["cart", "door"]).await;
    let targets = record_with(&cluster, "door", "--offline", &[json!({"type": "open"})]).await;
    record_event(&cluster, "cart", json!({"type": "react", "citations": [targets[0]["token"]]})).await;
    wait_for_pending(&cluster, 1).await;
    let names = cluster.run("placement --format json").await.parse_json()["shards"][0]["replicas"].take();
    let indexes =
        [0, 1, 2].map(|rank| (0..3).find(|index| names[rank] == cbb_cluster::format_node_name(*index)).unwrap());
    crate::node_faults::cut_links(&cluster, indexes[0], &indexes[1..2]);
    let client = cluster.nodes.client().with_single_endpoint(indexes[2]);
    let find_status = async || {
        let status: Value = client.get_json(cbb_api::status::CLUSTER_STATUS_PATH).await.ok()?;
        let primaries = status["nodes"].as_array()?.iter().filter(|node| node["details"]["pending_citations"] == 1);
        (primaries.count() == 2).then_some(status)
    };
    assert_eq!(wait_until("two nodes have the citation", find_status).await["pending_citations"], 1);
}
