//! `cbb status`, metrics, findings and their webhook, and graceful shutdown.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use aws_lc_rs::hmac;
use axum::body::Bytes;
use axum::http::{HeaderMap, StatusCode};
use cbb_api::Method;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{TestCluster, Workspace, list_field, wait_until};
use crate::http::{get_loopback_address, read_administrator_token, send_request, start_mock_server};

const ALERTS: &str = include_str!("../../../../deploy/prometheus/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana/dashboard.json");

/// Enrolls `name` and causes an `after_revocation` finding about it.
pub async fn cause_finding(cluster: &TestCluster, name: &str) {
    cluster.run(&format!("robot enroll {name} --site plant --robot-dir {name}")).await.assert_success();
    cluster.run(&format!("robot revoke {name}")).await.assert_success();
    let is_reported = async || {
        cluster
            .run_with_input(["agent", "--robot-dir", name, "--stdio"], "{\"type\": \"brake\"}\n")
            .await
            .assert_success();
        let list = cluster.run(&format!("findings --robot {name} --format json")).await.parse_json();
        list_field(&list["findings"], "kind").contains(&"after_revocation").then_some(())
    };
    wait_until("the finding is reported", is_reported).await;
}

pub async fn find_leader_index(cluster: &TestCluster) -> usize {
    let find_index = async || {
        let nodes = cluster.nodes.get_status().await.unwrap().nodes;
        nodes.iter().position(|node| node.details.as_ref().is_some_and(|details| details.is_leader))
    };
    wait_until("a node leads", find_index).await
}

#[tokio::test]
async fn status_names_offline_robots_a_dead_node_and_missing_copies() {
    let cluster = TestCluster::start().await;
    for name in ["cart", "lift"] {
        cluster.run(&format!("robot enroll {name} --site plant --robot-dir {name}")).await.assert_success();
    }
    let mut agent = cluster.build_command(["agent", "--robot-dir", "cart", "--stdio"]).spawn().unwrap();
    let get_status = async || cluster.run("status --format json").await.parse_json();
    wait_until("only lift is offline", async || {
        (get_status().await["sites"][0]["offline_robots"] == serde_json::json!(["lift"])).then_some(())
    })
    .await;

    cluster.nodes.kill_node(0).await.unwrap();
    drop(agent.stdin.take());
    assert!(agent.wait_with_output().await.unwrap().status.success());
    let status = get_status().await;
    assert_eq!(list_field(&status["nodes"], "state")[0], "down");
    assert!(status["missing_copies"]["event_count"].as_u64().unwrap() > 0, "{status}");
    assert!(cluster.nodes.get_status().await.unwrap().under_replicated_segments > 0);
    let output = cluster.run("status --check").await;
    assert!(output.status == 3 && output.stdout.contains("node-1 is down"), "{output:?}");

    cluster.run("cluster start --data-dir cluster").await.assert_success();
    wait_until("the copies are restored", async || {
        (get_status().await["missing_copies"]["event_count"] == 0).then_some(())
    })
    .await;
}

async fn wait_for_problem(cluster: &TestCluster, expected: &str) {
    let has_problem = async || {
        let output = cluster.run("status --check").await;
        (output.status == 3 && output.stdout.contains(expected)).then_some(())
    };
    wait_until(expected, has_problem).await;
}

async fn wait_until_healthy(cluster: &TestCluster) {
    wait_until("the cluster is healthy", async || (cluster.run("status --check").await.status == 0).then_some(()))
        .await;
}

#[tokio::test]
async fn status_check_fails_while_one_of_two_witnesses_is_dead() {
    let cluster = TestCluster::start().await;
    let _insurer = crate::transparency::start_witness(&cluster, "insurer").await;
    let mut regulator = crate::transparency::start_witness(&cluster, "regulator").await;
    crate::transparency::wait_for_attestation(&cluster, "witnessed_size").await;
    wait_until_healthy(&cluster).await;
    regulator.kill().await.unwrap();
    wait_for_problem(&cluster, "witness regulator has attested no checkpoint").await;
    let _regulator = crate::transparency::start_witness(&cluster, "regulator").await;
    wait_until_healthy(&cluster).await;
}

#[tokio::test]
async fn status_check_fails_while_most_robots_are_offline_and_robot_list_names_them() {
    let cluster = TestCluster::start().await;
    for name in ["cart", "door", "lift", "tug"] {
        crate::robot_session::enroll_robot(&cluster, name).await;
    }
    let _agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    wait_for_problem(&cluster, "3 of 4 robots of site plant are offline").await;
    cluster.run("robot retire tug").await.assert_success();
    wait_until_healthy(&cluster).await;

    let has_expected_columns = async || {
        let robots = cluster.run("robot list --format json").await.parse_json()["robots"].take();
        let rows = robots
            .as_array()
            .unwrap()
            .iter()
            .map(|robot| format!("{} {}", robot["connection"], robot["backlog_events"]));
        rows.eq(["\"online\" 0", "\"offline\" null", "\"offline\" null", "null null"]).then_some(())
    };
    wait_until("the list has each connection and backlog", has_expected_columns).await;
    let table = cluster.run("robot list").await.assert_success().stdout;
    assert!(["CONNECTION", "BACKLOG", "online", "offline"].iter().all(|text| table.contains(text)), "{table}");
}

#[tokio::test]
async fn status_and_metrics_have_the_latency_of_a_site_as_its_robot_measures_it() {
    let cluster = TestCluster::start().await;
    crate::robot_session::enroll_robot(&cluster, "cart").await;
    let _agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    let has_latency = async || {
        let address = get_loopback_address(&cluster, find_leader_index(&cluster).await);
        let (_, text) = send_request(address, Method::GET, "/metrics", &read_administrator_token(&cluster), "").await;
        let has_metric = |kind| text.contains(&format!("cbb_cluster_{kind}_acknowledgement_seconds{{site=\"plant\"}}"));
        let table = cluster.run("status").await.stdout;
        let has_row = table.lines().any(|line| line.starts_with("plant") && line.matches(" ms").count() == 2);
        (has_row && has_metric("median") && has_metric("max")).then_some(())
    };
    wait_until("the table and the metrics have the site's latency", has_latency).await;
}

#[tokio::test]
async fn exports_every_metric_that_the_alerts_and_the_dashboard_use() {
    let url = start_mock_server(|_| axum::Router::new()).await;
    let cluster = TestCluster::start_with(3, &format!("webhook.url = '{url}'")).await;
    cluster.run_with_input(["site", "create", "a\"b\\"], "").await.assert_success();
    cause_finding(&cluster, "cart").await;
    let words = [ALERTS, DASHBOARD]
        .into_iter()
        .flat_map(|text| text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_'));
    let expected_names: BTreeSet<_> =
        words.filter(|word| word.starts_with("cbb_") || word.starts_with("process_")).collect();
    assert!(expected_names.len() > 20);
    let scrape_leader = async || {
        let address = get_loopback_address(&cluster, find_leader_index(&cluster).await);
        let (_, text) = send_request(address, Method::GET, "/metrics", &read_administrator_token(&cluster), "").await;
        let names: BTreeSet<_> = text.lines().filter_map(|line| line.split(['{', ' ']).next()).collect();
        let missing_names: Vec<_> = expected_names.difference(&names).collect();
        eprintln!("missing metrics: {missing_names:?}");
        missing_names.is_empty().then(|| text.clone())
    };
    let text = wait_until("the leader exports every metric", scrape_leader).await;
    assert!(text.contains(r#"cbb_cluster_robots{site="a\"b\\"} 0"#), "{text}");
    assert!(text.contains(r#"cbb_cluster_robots{site="plant"} 1"#) && !text.contains("cart"), "{text}");
}

#[tokio::test]
async fn webhook_receives_every_finding_despite_errors_and_a_new_leader() {
    let secrets = Workspace::new();
    cbb_api::write_secret_file(&secrets.get_path("secret"), b"shared\n").unwrap();
    let (sender, mut deliveries) = tokio::sync::mpsc::unbounded_channel();
    let request_count = Arc::new(AtomicUsize::new(0));
    let receive = async move |headers: HeaderMap, body: Bytes| {
        if request_count.fetch_add(1, Ordering::Relaxed) == 0 {
            return StatusCode::INTERNAL_SERVER_ERROR;
        }
        sender.send((headers["x-cbb-signature"].clone(), body)).unwrap();
        StatusCode::NO_CONTENT
    };
    let url = start_mock_server(|_| axum::Router::new().route("/hook/hidden", axum::routing::post(receive))).await;
    let settings = format!("webhook = {{ url = '{url}/hook/hidden', secret_file = {:?} }}", secrets.get_path("secret"));
    let cluster = TestCluster::start_with(3, &settings).await;
    for name in ["cart", "lift"] {
        cause_finding(&cluster, name).await;
        let is_delivered = async || {
            let (signature, body) = deliveries.try_recv().ok()?;
            let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, b"shared"), &body);
            assert_eq!(signature, format!("sha256={}", cbb_crypto::support::encode(tag)));
            list_field(&serde_json::from_slice::<Value>(&body).unwrap()["findings"], "robot")
                .contains(&name)
                .then_some(())
        };
        wait_until("the finding is delivered", is_delivered).await;
        let leader_index = find_leader_index(&cluster).await;
        cluster.nodes.kill_node(leader_index).await.unwrap();
        assert!(!std::fs::read_to_string(cluster.nodes.get_node_log_path(leader_index)).unwrap().contains("hidden"));
        // Only of its own child does the harness know when the killed process has closed its ports.
        cluster.nodes.start_node(leader_index).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
    }
}

#[tokio::test]
async fn webhook_that_refuses_large_requests_receives_every_finding() {
    let (max_count, robots) = (Arc::new(AtomicUsize::new(0)), Arc::new(std::sync::Mutex::new(BTreeSet::new())));
    let (receiver_count, received_robots) = (max_count.clone(), robots.clone());
    let receive = async move |body: Bytes| {
        let list: Value = serde_json::from_slice(&body).unwrap();
        let names = list_field(&list["findings"], "robot");
        if names.len() > receiver_count.load(Ordering::Relaxed) {
            return StatusCode::PAYLOAD_TOO_LARGE;
        }
        received_robots.lock().unwrap().extend(names.into_iter().map(str::to_owned));
        StatusCode::NO_CONTENT
    };
    let url = start_mock_server(|_| axum::Router::new().fallback(receive)).await;
    let cluster = TestCluster::start_with(3, &format!("webhook.url = '{url}'")).await;
    tokio::join!(cause_finding(&cluster, "cart"), cause_finding(&cluster, "lift"));
    max_count.store(1, Ordering::Relaxed);
    wait_until("both findings are delivered", async || (robots.lock().unwrap().len() == 2).then_some(())).await;
}

#[tokio::test]
async fn finding_can_be_annotated_and_is_hidden_from_other_sites() {
    let cluster = TestCluster::start().await;
    cause_finding(&cluster, "cart").await;
    let list_findings = async |options: &str| {
        cluster.run(&format!("findings --format json {options}")).await.parse_json()["findings"].take()
    };
    let id = list_findings("").await[0]["id"].as_str().unwrap().to_owned();
    let annotate = async || {
        (cluster.run_with_input(["findings", "annotate", &id, "known\x1b[2J"], "").await.status == 0).then_some(())
    };
    wait_until("the finding is recorded and annotated", annotate).await;
    let annotation = &list_findings("--site plant").await[0]["annotations"][0];
    assert_eq!((&annotation["author"], &annotation["text"]), (&"administrator".into(), &"known\x1b[2J".into()));
    assert!(cluster.run("findings").await.assert_success().stdout.contains(r"known\u{1b}[2J"));
    assert!(list_findings("--evidence").await[0]["evidence_base64"].is_string());

    cluster.run("site create depot").await.assert_success();
    cluster.run("token create bob --role operator --site depot --output bob.toml").await.assert_success();
    assert_eq!(list_findings("--config bob.toml").await, serde_json::json!([]));
    cluster.run(&format!("findings annotate {id} note --config bob.toml")).await.assert_error(2, "unknown finding");
    cluster.run("findings --evidence --config bob.toml").await.assert_error(1, "lacks permission");
    cluster.run("findings --robot nobody").await.assert_error(2, "unknown robot");
    cluster.run("findings --kind frok").await.assert_error(2, "`fork`");
}

#[tokio::test]
async fn graceful_shutdown_finishes_the_request_in_progress() {
    let cluster = TestCluster::start().await;
    let (address, token, body) =
        (get_loopback_address(&cluster, 0), read_administrator_token(&cluster), "{\"name\": \"depot\"}");
    let mut connection = TcpStream::connect(address).await.unwrap();
    let headers = format!(
        "authorization: Bearer {token}\r\ncontent-type: application/json\r\ncontent-length: {}\r\nexpect: 100-continue",
        body.len()
    );
    connection
        .write_all(format!("POST /v1/sites HTTP/1.1\r\nhost: localhost\r\n{headers}\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut interim_response = [0; 25];
    connection.read_exact(&mut interim_response).await.unwrap();
    assert!(interim_response.starts_with(b"HTTP/1.1 100"));

    let finish_request = async {
        wait_until("the listener is closed", async || TcpStream::connect(address).await.err()).await;
        connection.write_all(body.as_bytes()).await.unwrap();
        let mut response = String::new();
        connection.read_to_string(&mut response).await.unwrap();
        response
    };
    let (stopped, response) = tokio::join!(cluster.nodes.stop_node(0), finish_request);
    stopped.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    let log = std::fs::read_to_string(cluster.nodes.get_node_log_path(0)).unwrap();
    let records: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(records.iter().any(|record| record["message"] == "stopped"), "{log}");
}
