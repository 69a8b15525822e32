//! Requests and readers that must not block the other queries of a node.

use cbb_api::query::{QUERY_PATH, QueryFormat, QueryRequest, QueryResponse, SelectionRequest};
use cbb_api::{Client, ClientConfig, ErrorCode, Request};
use serde_json::json;

use super::*;
use crate::harness::wait_until;
use crate::ingest::raw_robot::{FIRST_EVENT, RawRobot};
use crate::robot_session::{list_events, run_query};

/// Records `event_count` events of `payload_bytes` that do not compress, and returns their query.
pub(super) async fn record_scans(cluster: &TestCluster, event_count: usize, payload_bytes: usize) -> QueryRequest {
    let create_event = |index: usize| {
        let hashes = (0..payload_bytes / 64).map(|part| cbb_crypto::sha256(&[format!("{index} {part}").as_bytes()]));
        json!({"type": "scan", "payload": String::from_iter(hashes.map(|hash| hash.to_string()))})
    };
    let start = Timestamp::now().as_nanosecond() as i64;
    record_with(cluster, "cart", "", &Vec::from_iter((0..event_count).map(create_event))).await;
    QueryRequest::new(SelectionRequest::new("plant", start, Timestamp::now().as_nanosecond() as i64), QueryFormat::Json)
}

#[tokio::test]
async fn answers_a_user_while_another_holds_all_open_queries() {
    let cluster = start_with_robots("[query]\nmax_open_queries = 4", &["cart"]).await;
    let request = Request::post(QUERY_PATH, &record_scans(&cluster, 400, 64 << 10).await);
    cluster.run("token create bob --role investigator --output bob.toml").await.assert_success();
    let (client, mut stalled) = (cluster.nodes.client().with_single_endpoint(0), Vec::new());
    for _ in 0..4 {
        stalled.push(wait_until("a query is admitted", async || client.send_request(&request).await.ok()).await);
    }
    let error = client.send_request(&request).await.err().unwrap();
    assert!(error.to_string().contains("4 open queries"), "{error}");

    let other_client = Client::new(&ClientConfig::load(&cluster.get_path("bob.toml")).unwrap()).unwrap();
    let answer: QueryResponse = other_client.with_single_endpoint(0).fetch_json(&request).await.unwrap();
    assert_eq!(answer.events.len(), 400);
}

#[tokio::test]
async fn retries_a_query_for_which_stalled_readers_leave_no_memory() {
    let cluster = start_with_robots("[query]\nmemory_mib = 64\nspill_mib = 1", &["cart"]).await;
    let request = Request::post(QUERY_PATH, &record_scans(&cluster, 400, 64 << 10).await);
    let (client, mut stalled) = (cluster.nodes.client().with_single_endpoint(0), Vec::new());
    loop {
        match client.send_request(&request).await {
            Ok(response) => stalled.push(response),
            Err(error) if error.to_string().contains("of memory are in use") => {
                assert!(error.get_code() == Some(ErrorCode::Unavailable) && !stalled.is_empty(), "{error}");
                break;
            }
            Err(error) => assert!(error.get_retry_delay().is_some(), "{error}"),
        }
    }
    let fetch_answer = async || client.fetch_json::<QueryResponse>(&request).await.ok();
    assert_eq!(wait_until("the stalled readers have lost their memory", fetch_answer).await.events.len(), 400);
}

#[tokio::test]
async fn answers_a_zone_query_and_a_search_on_a_map_of_concentric_lanes() {
    let create_ring = |radius: f64| {
        let angles = (0..500).map(|index| std::f64::consts::TAU * f64::from(index) / 500.0);
        Vec::from_iter(
            angles.map(|angle| [angle.cos(), angle.sin()].map(|factor| (radius * factor * 1e3).round() / 1e3)),
        )
    };
    let features = Vec::from_iter((0..200).map(|index| {
        let geometry =
            json!({"type": "Polygon", "coordinates": ([11.0, 10.1].map(|size| create_ring(size + f64::from(index))))});
        json!({"type": "Feature", "properties": {"zone": format!("lane-{index}")}, "geometry": geometry})
    }));
    let cluster = start_with_robots("", &["cart", "tug"]).await;
    let map = json!({"type": "FeatureCollection", "features": features});
    std::fs::write(cluster.get_path("map.json"), map.to_string()).unwrap();
    cluster.run("site update plant --map map.json").await.assert_success();
    record_event(&cluster, "tug", json!({"type": "start", "zone": "lane-150"})).await;
    close_window(&cluster, Timestamp::now(), &["tug"]).await;
    wait_for_event_age(&cluster, "", 1).await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "inside", "zone": "lane-0"})).await;
    record_event(&cluster, "tug", json!({"type": "outside", "zone": "lane-150"})).await;

    let zones = String::from_iter((0..40).map(|index| format!(" --zone lane-{index}")));
    let selection = close_window(&cluster, start, &["cart", "tug"]).await + &zones;
    let answer = run_query(&cluster, &selection).await;
    assert_eq!((list_types(&answer["events"]), &answer["elsewhere"]), (vec!["inside".into()], &json!(["tug"])));
    let found = cluster.run(&format!("search {selection} --format json")).await.parse_json();
    assert_eq!(list_types(&found["events"]), ["inside"]);
}

#[tokio::test]
async fn exports_a_chain_with_thousands_of_holes() {
    const RUN_COUNT: usize = 6000;
    let cluster = TestCluster::start().await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    robot.record_events(2 * RUN_COUNT, "");
    let mut connection = robot.connect(0).await;
    connection.upload(robot.genesis_segment.clone()).await.unwrap();
    connection.upload(robot.build_segment(FIRST_EVENT - 1, FIRST_EVENT - 1)).await.unwrap();
    let segments = Vec::from_iter(
        (FIRST_EVENT..).step_by(2).take(RUN_COUNT).map(|sequence| robot.build_segment(sequence, sequence)),
    );
    for batch in segments.chunks(128) {
        connection.upload_all(batch).await;
    }
    wait_until("the log has a leaf for each run", async || {
        let entries = cluster.run("log entries").await.parse_json_lines();
        let leaf_count: u64 = entries.iter().filter_map(|entry| entry["content"]["leaf_count"].as_u64()).sum();
        (leaf_count >= RUN_COUNT as u64).then_some(())
    })
    .await;
    let selection = "--site plant --from 2020-01-01T00:00:00Z --to 2120-01-01T00:00:00Z";
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    assert_eq!(list_events(&run_query(&cluster, OFFLINE).await).len(), RUN_COUNT);
}
