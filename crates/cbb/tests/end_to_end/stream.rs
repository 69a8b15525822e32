//! The event stream: `cbb tail` and its Server-Sent Events.

mod limits;
mod omissions;

use cbb_api::Method;
use jiff::Timestamp;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};

use crate::harness::{Output, TestCluster, list_field, wait_until};
use crate::http::{create_http_client, get_loopback_address, read_administrator_token, send_request};
use crate::investigation::{record_event, record_with, start_with_robots};
use crate::robot_session::{RunningAgent, enroll_robot, run_query, select_since};

/// Ends a test in which an event never arrives.
const LINE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(180);

/// A `cbb tail` that is kept running.
pub struct RunningTail {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl RunningTail {
    /// Returns once `cursor_file` exists, after which no saved event can precede the stream.
    pub async fn start(cluster: &TestCluster, cursor_file: &str, options: &str) -> Self {
        let command_line = format!("tail --format jsonl --cursor-file {cursor_file} {options}");
        let mut child = cluster.build_command(command_line.split_whitespace()).spawn().unwrap();
        wait_until("the cursor file exists", async || cluster.get_path(cursor_file).exists().then_some(())).await;
        Self { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    async fn read_line(&mut self) -> Option<String> {
        tokio::time::timeout(LINE_TIMEOUT, self.lines.next_line()).await.expect("timeout of cbb tail").unwrap()
    }

    /// Returns the events up to the one by which every one of `receipts` has arrived.
    pub async fn read_until(&mut self, receipts: &[Value]) -> Value {
        let mut remaining =
            std::collections::BTreeSet::from_iter(receipts.iter().map(|receipt| receipt["hash"].to_string()));
        let mut events = Vec::new();
        while !remaining.is_empty() {
            let Some(line) = self.read_line().await else { panic!("cbb tail ended: {:?}", self.wait_for_exit().await) };
            let event: Value = serde_json::from_str(&line).unwrap();
            remaining.remove(&event["hash"].to_string());
            events.push(event);
        }
        events.into()
    }

    /// Returns the status and the rest of the output.
    async fn wait_for_exit(&mut self) -> Output {
        let (mut stdout, mut stderr) = (String::new(), String::new());
        while let Some(line) = self.read_line().await {
            stdout += &line;
        }
        self.child.stderr.take().unwrap().read_to_string(&mut stderr).await.unwrap();
        Output { status: self.child.wait().await.unwrap().code().unwrap_or(-1), stdout, stderr }
    }

    /// Kills the process, and returns its stderr.
    pub async fn kill(mut self) -> String {
        self.child.kill().await.unwrap();
        self.wait_for_exit().await.stderr
    }
}

/// Runs `cbb tail` until it has caught up.
pub async fn run_tail(cluster: &TestCluster, options: &str) -> Output {
    cluster.run(&format!("tail --format jsonl --exit-when-idle 0 {options}")).await
}

fn create_events(event_type: &str, count: usize) -> Vec<Value> {
    (0..count).map(|index| json!({"type": event_type, "payload": format!("{index:01000}")})).collect()
}

#[tokio::test]
async fn prints_matching_events_with_the_fields_of_a_query() {
    let (cluster, start) = (start_with_robots("", &["cart", "lift"]).await, Timestamp::now());
    let cause =
        record_event(&cluster, "lift", json!({"type": "stop", "urgent": true, "payload": r#"{"speed": 3}"#})).await;
    wait_until("the first event precedes the present", async || {
        let answer = run_query(&cluster, &select_since(start)).await;
        let latest: Timestamp = answer["events"][0]["latest"].as_str()?.parse().ok()?;
        (Timestamp::now() > latest + jiff::SignedDuration::from_secs(2)).then_some(())
    })
    .await;
    let mut tails = Vec::new();
    for (index, options) in
        ["", "--urgent", "--robot cart --type stop", "--site plant --field speed>1"].iter().enumerate()
    {
        tails.push(RunningTail::start(&cluster, &format!("{index}.cursor"), options).await);
    }
    let mut from_tail = RunningTail::start(&cluster, "from.cursor", &format!("--from {start} --type stop")).await;
    let slow_stop = record_with(&cluster, "lift", "", &[json!({"type": "stop", "payload": r#"{"speed": 0}"#})]).await;
    assert_eq!(list_field(&tails[0].read_until(&slow_stop).await, "type"), ["stop"]);
    assert_eq!(list_field(&from_tail.read_until(&slow_stop).await, "robot"), ["lift", "lift"]);
    let events = [
        json!({"type": "drive", "payload": r#"{"speed": 2}"#}),
        json!({"type": "horn", "urgent": true}),
        json!({"type": "stop", "urgent": true, "zone": "dock-7", "payload": r#"{"speed": 5}"#, "citations": [cause["token"]]}),
    ];
    let receipts = record_with(&cluster, "cart", "", &events).await;
    let expected_types: [&[&str]; 4] = [&["drive", "horn", "stop"], &["horn", "stop"], &["stop"], &["drive", "stop"]];
    for (tail, expected) in tails.iter_mut().zip(expected_types) {
        assert_eq!(list_field(&tail.read_until(&receipts[2..]).await, "type"), expected);
    }
    let lines = from_tail.read_until(&receipts[2..]).await;
    assert_eq!(list_field(&lines, "robot"), ["cart"]);

    let answer = run_query(&cluster, &format!("{} --robot cart --type stop", select_since(start))).await;
    let (mut actual, expected) = (lines[0].clone(), crate::robot_session::list_events(&answer)[0].clone());
    assert_eq!(actual.as_object_mut().unwrap().remove("site"), Some(json!("plant")));
    // Later anchors can narrow the interval, and only a query looks up the cited events.
    assert!(actual["earliest"].as_str() <= expected["earliest"].as_str(), "{actual} {expected}");
    assert!(actual["latest"].as_str() >= expected["latest"].as_str(), "{actual} {expected}");
    assert_eq!(actual["citations"][0]["hash"], cause["hash"]);
    for field in ["earliest", "latest", "time_basis", "citations"] {
        actual[field] = expected[field].clone();
    }
    assert_eq!(actual, expected);

    let table = cluster.run(&format!("tail --from {start} --type horn --exit-when-idle 0")).await.assert_success();
    let rows = Vec::from_iter(table.stdout.lines());
    assert!(rows.len() == 2 && rows[0].starts_with("TIME") && rows[1].contains("site plant"), "{rows:?}");
    let audit = cluster.run("audit --action tail --format json").await.parse_json();
    assert!(audit["entries"].as_array().unwrap().iter().any(|entry| entry["details"]["type"] == json!(["horn"])));
}

#[tokio::test]
async fn appended_events_do_not_continue_a_partial_line() {
    let cluster = start_with_robots("", &["cart"]).await;
    let mut tail = RunningTail::start(&cluster, "cursor", "").await;
    let receipt = record_event(&cluster, "cart", json!({"type": "collision"})).await;
    tail.read_until(std::slice::from_ref(&receipt)).await;
    let path = cluster.get_path("events.jsonl");
    for content in ["", "{}\n", "{}\n{\"robot\":\"ca"] {
        std::fs::write(&path, content).unwrap();
        let arguments = "tail --format jsonl --from 2020-01-01T00:00:00Z --exit-when-idle 0".split_whitespace();
        let output = std::fs::File::options().append(true).open(&path).unwrap();
        assert!(cluster.build_command(arguments).stdout(output).status().await.unwrap().success());
        let text = std::fs::read_to_string(&path).unwrap();
        let lines = Vec::from_iter(text.lines());
        let (last_line, earlier_lines) = lines.split_last().unwrap();
        assert_eq!(earlier_lines, Vec::from_iter(content.lines()));
        assert_eq!(serde_json::from_str::<Value>(last_line).unwrap()["hash"], receipt["hash"]);
    }
}

#[tokio::test]
async fn refuses_bad_input() {
    let (cluster, other) = tokio::join!(start_with_robots("", &["cart"]), TestCluster::start());
    cluster.run("site create yard").await.assert_success();
    RunningTail::start(&other, "cursor", "").await;
    std::fs::copy(other.get_path("cursor"), cluster.get_path("other.cursor")).unwrap();
    std::fs::write(cluster.get_path("damaged.cursor"), "c1.AAAA").unwrap();
    for (options, expected_message) in [
        ("--site depot", "unknown site"),
        ("--robot lift", "unknown robot"),
        ("--site yard --robot cart", "has never been in site"),
        ("--field >1", ">1"),
        ("--from yesterday", "yesterday"),
        ("--cursor-file other.cursor", "another cluster"),
        ("--cursor-file damaged.cursor", "damaged"),
        ("--cursor-file missing/cursor", "cannot write --cursor-file"),
    ] {
        run_tail(&cluster, options).await.assert_error(2, expected_message);
    }
    let (address, token) = (get_loopback_address(&cluster, 0), read_administrator_token(&cluster));
    for query in ["typ=stop", "urgent=yes", "site=plant&site=yard"] {
        assert_eq!(send_request(address, Method::GET, &format!("/v1/stream?{query}"), &token, "").await.0, 400);
    }
}

#[tokio::test]
async fn delivers_late_backlog_and_a_salvaged_tail() {
    let cluster = start_with_robots("", &["lift", "cart"]).await;
    let backlog = record_with(&cluster, "lift", "--offline", &create_events("lidar", 5000)).await;
    crate::robot_faults::set_option(&cluster, "seal_interval_ms", 3_600_000);
    crate::robot_faults::set_option(&cluster, "heartbeat_interval_ms", 3_600_000);
    let mut agent = RunningAgent::start(&cluster, "cart", "--offline");
    let brake = agent.send_request(json!({"type": "brake"})).await;
    agent.send_request(json!({"command": "flush"})).await;
    let impact = agent.send_request(json!({"type": "impact"})).await;
    wait_until("the tail is written", async || {
        let spool = cbb_client::SalvagedSpool::open(&cbb_platform::Platform::system(), &cluster.get_path("cart"));
        (spool.ok()?.get_unsealed_tail()?.sequences.last == impact["sequence"]).then_some(())
    })
    .await;
    agent.kill().await;

    let mut tail = RunningTail::start(&cluster, "cursor", "").await;
    cluster.run("robot salvage cart").await.assert_success();
    let events = tail.read_until(&[brake, impact]).await;
    let impact = events.as_array().unwrap().iter().find(|event| event["type"] == "impact").unwrap();
    assert_eq!((&impact["unsealed"], &impact["saved"]), (&json!(true), &json!(true)));
    record_with(&cluster, "lift", "", &[]).await;
    assert_eq!(tail.read_until(&backlog).await.as_array().unwrap().len(), backlog.len());
}

#[tokio::test]
async fn continues_across_the_failure_of_each_node_and_of_all() {
    let cluster = start_with_robots("", &["cart"]).await;
    let mut tail = RunningTail::start(&cluster, "cursor", "").await;
    for index in 0..3 {
        let mut receipts = record_with(&cluster, "cart", "", &create_events("before", 50)).await;
        cluster.nodes.kill_node(index).await.unwrap();
        receipts.extend(record_with(&cluster, "cart", "", &create_events("during", 50)).await);
        tail.read_until(&receipts).await;
        cluster.nodes.start_node(index).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
    }
    cluster.nodes.pause_node(0).unwrap();
    tail.read_until(&record_with(&cluster, "cart", "", &create_events("paused", 50)).await).await;
    cluster.nodes.resume_node(0).unwrap();

    let receipts = record_with(&cluster, "cart", "", &create_events("stopped", 50)).await;
    cluster.nodes.stop().await.unwrap();
    futures::future::try_join_all((0..3).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    tail.read_until(&receipts).await;
    assert!(!tail.kill().await.contains("gap:"));
    assert!(!cluster.nodes.read_node_log_tail(1).unwrap().contains("abandoned the requests"));
}

#[tokio::test]
async fn old_cursor_continues_after_a_split_and_a_move_to_new_nodes() {
    let mut cluster = start_with_robots("", &["cart", "lift"]).await;
    RunningTail::start(&cluster, "old.cursor", "").await.kill().await;
    std::fs::copy(cluster.get_path("old.cursor"), cluster.get_path("lift.cursor")).unwrap();
    let (mut tail, mut receipts) = (RunningTail::start(&cluster, "live.cursor", "").await, Vec::new());
    let mut record_events = async |cluster: &TestCluster| {
        for robot in ["cart", "lift"] {
            receipts.extend(record_with(cluster, robot, "", &create_events(robot, 20)).await);
        }
    };
    record_events(&cluster).await;
    cluster.run("placement --min-shard-load 100 --max-shard-load 100").await.assert_success();
    let is_split = async || cluster.run("placement --format json").await.parse_json()["shards"].get(1).map(drop);
    wait_until("the shard is split", is_split).await;
    record_events(&cluster).await;
    for _ in 0..2 {
        cluster.nodes.add_node().await.unwrap();
    }
    for id in 1..=2 {
        cluster.run(&format!("node drain node-{id} --no-wait")).await.assert_success();
    }
    record_events(&cluster).await;
    for id in 1..=2 {
        cluster.run(&format!("node drain node-{id} --timeout 2m")).await.assert_success();
        cluster.run(&format!("node remove node-{id}")).await.assert_success();
        cluster.nodes.kill_node(id - 1).await.unwrap();
    }
    record_events(&cluster).await;

    tail.read_until(&receipts).await;
    assert!(!tail.kill().await.contains("gap:"));
    assert_eq!(run_tail(&cluster, "--cursor-file old.cursor").await.parse_json_lines().len(), receipts.len());
    for robot in ["cart", "lift"] {
        std::fs::copy(cluster.get_path("lift.cursor"), cluster.get_path("copy.cursor")).unwrap();
        let events = run_tail(&cluster, &format!("--cursor-file copy.cursor --robot {robot}")).await.parse_json_lines();
        assert_eq!(list_field(&events.into(), "type"), [robot; 80]);
    }
}

/// Starts the voters 0 to 2 with the robot `lift` of `yard`, and the nodes 3 to 5 with `cart` of `plant`.
async fn start_two_warehouses() -> TestCluster {
    let cluster = TestCluster::start_with(6, "").await;
    cluster.run("site create yard").await.assert_success();
    for id in 1..=6 {
        let site = if id <= 3 { "yard" } else { "plant" };
        cluster.run(&format!("node update node-{id} --label location={site}")).await.assert_success();
    }
    for (site, robot) in [("plant", "cart"), ("yard", "lift")] {
        cluster.run(&format!("site update {site} --placement-label location={site}")).await.assert_success();
        cluster.run(&format!("robot enroll {robot} --site {site} --robot-dir {robot}")).await.assert_success();
    }
    wait_until("the nodes of the yard have a majority of the votes", async || {
        let nodes = crate::operations::list_nodes(&cluster).await;
        nodes[..3].iter().all(|node| node["role"] != "follower").then_some(())
    })
    .await;
    cluster
}

#[tokio::test]
async fn unreachable_warehouse_delays_only_its_own_events() {
    let cluster = start_two_warehouses().await;
    RunningTail::start(&cluster, "cursor", "").await.kill().await;
    let mut live_tail = RunningTail::start(&cluster, "live.cursor", "").await;
    live_tail.read_until(&[record_event(&cluster, "cart", json!({"type": "in_plant"})).await]).await;

    (3..6).for_each(|index| cluster.nodes.pause_node(index).unwrap());
    live_tail.read_until(&[record_event(&cluster, "lift", json!({"type": "in_yard"})).await]).await;
    let output = run_tail(&cluster, "--cursor-file cursor").await.assert_error(3, "are delayed");
    assert!(output.stdout.contains("in_yard") && !output.stdout.contains("in_plant"), "{output:?}");
    assert!(!output.stderr.contains("gap:"), "{output:?}");

    (3..6).for_each(|index| cluster.nodes.resume_node(index).unwrap());
    let mut tail = RunningTail::start(&cluster, "cursor", "").await;
    assert!(tail.read_line().await.unwrap().contains("in_plant"));
}

#[tokio::test]
async fn killed_reader_resumes_without_a_loss_and_a_blocked_one_delays_nobody() {
    let cluster = start_with_robots("", &["cart"]).await;
    let mut tail = RunningTail::start(&cluster, "cursor", "").await;
    let mut other_tail = RunningTail::start(&cluster, "other.cursor", "").await;
    let receipts = record_with(&cluster, "cart", "", &create_events("lidar", 12_000)).await;
    // The pipe of `tail` is full meanwhile.
    other_tail.read_until(&receipts).await;

    let mut hashes = std::collections::BTreeSet::new();
    let mut add_line = |line: &str| hashes.insert(serde_json::from_str::<Value>(line).unwrap()["hash"].to_string());
    for _ in 0..2 {
        for _ in 0..5000 {
            add_line(&tail.read_line().await.unwrap());
        }
        tail.child.kill().await.unwrap();
        // The lines in the pipe were written too, but the last of them can be truncated.
        while let Some(line) = tail.read_line().await.filter(|line| line.ends_with("\"site\":\"plant\"}")) {
            add_line(&line);
        }
        tail = RunningTail::start(&cluster, "cursor", "").await;
    }
    tail.kill().await;
    let rest = run_tail(&cluster, "--cursor-file cursor").await.assert_success().stdout;
    assert!(rest.lines().count() < receipts.len(), "the cursor has not advanced");
    rest.lines().for_each(|line| _ = add_line(line));
    assert_eq!(hashes, receipts.iter().map(|receipt| receipt["hash"].to_string()).collect());
    assert_eq!(run_tail(&cluster, "--cursor-file cursor").await.assert_success().stdout, "");
}

#[tokio::test]
async fn scope_follows_the_time_of_the_event_and_a_revocation_ends_the_stream() {
    let cluster = TestCluster::start().await;
    cluster.run("site create yard").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    for site in ["plant", "yard"] {
        let command_line = format!("token create {site}-user --role investigator --site {site} --output {site}.toml");
        cluster.run(&command_line).await.assert_success();
    }
    run_tail(&cluster, "--site yard --config plant.toml").await.assert_error(1, "no access to site");
    run_tail(&cluster, "--robot cart --config yard.toml").await.assert_error(2, "unknown robot");
    let mut plant_tail = RunningTail::start(&cluster, "plant.cursor", "--config plant.toml").await;
    let mut yard_tail = RunningTail::start(&cluster, "yard.cursor", "--config yard.toml").await;
    let mut tail = RunningTail::start(&cluster, "cursor", "").await;

    // The event of the plant is saved only after the move.
    record_with(&cluster, "cart", "", &[]).await;
    let mut receipts = record_with(&cluster, "cart", "--offline", &[json!({"type": "in_plant"})]).await;
    crate::investigation::moves::move_cart(&cluster, "yard").await;
    receipts.push(record_event(&cluster, "cart", json!({"type": "in_yard"})).await);
    let mut sites = Vec::from_iter(list_field(&tail.read_until(&receipts).await, "site").into_iter().map(String::from));
    sites.sort();
    assert_eq!(sites, ["plant", "yard"]);
    assert_eq!(list_field(&plant_tail.read_until(&receipts[..1]).await, "type"), ["in_plant"]);
    assert_eq!(list_field(&yard_tail.read_until(&receipts[1..]).await, "type"), ["in_yard"]);

    let tokens = cluster.run("token list --format json").await.parse_json();
    for token in tokens["tokens"].as_array().unwrap().iter().filter(|token| token["grant"] == "investigator") {
        cluster.run(&format!("token revoke {}", token["id"].as_str().unwrap())).await.assert_success();
    }
    record_event(&cluster, "cart", json!({"type": "after_revocation"})).await;
    for tail in [&mut plant_tail, &mut yard_tail] {
        assert_eq!(tail.wait_for_exit().await.assert_error(1, "revoked").stdout, "");
    }
}

/// Returns the text of the stream at `path` on node `index`, up to the cursor that follows `receipt`.
async fn read_messages(
    cluster: &TestCluster,
    index: usize,
    path: &str,
    last_event_id: &str,
    receipt: &Value,
) -> String {
    let request = create_http_client().get(format!("http://{}{path}", get_loopback_address(cluster, index)));
    let request = request.bearer_auth(read_administrator_token(cluster)).header("Last-Event-ID", last_event_id);
    let (mut response, mut text) = (request.timeout(LINE_TIMEOUT).send().await.unwrap(), String::new());
    assert_eq!(response.headers()["content-type"], "text/event-stream");
    let hash = receipt["hash"].as_str().unwrap();
    while !(text.ends_with("\n\n") && text.split_once(hash).is_some_and(|(_, rest)| rest.contains("\nid: "))) {
        text += str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
    }
    text
}

#[tokio::test]
async fn last_event_id_resumes_on_another_node() {
    let cluster = start_with_robots("", &["cart"]).await;
    let path = format!("/v1/stream?type=stop&type=horn&from={}", Timestamp::now());
    let first = record_event(&cluster, "cart", json!({"type": "stop"})).await;
    let text = read_messages(&cluster, 0, &path, "", &first).await;
    let last_event_id = text.lines().rev().find_map(|line| line.strip_prefix("id: ")).unwrap();
    let second = record_event(&cluster, "cart", json!({"type": "horn"})).await;
    let text = read_messages(&cluster, 1, &path, last_event_id, &second).await;
    let events = text.split("\n\n").filter_map(|message| message.strip_prefix("data: "));
    let events = Value::from_iter(events.map(|data| serde_json::from_str::<Value>(data).unwrap()));
    assert_eq!(list_field(&events, "type"), ["horn"]);
}
