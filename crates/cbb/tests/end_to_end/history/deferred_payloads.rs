//! Payloads that stay on the robot until a capture.

use super::*;
use crate::robot_session::{RunningAgent, decode_payload, list_events};

const DEFERRAL: &str = "--defer-type camera --capture-on collision";
const FRAME_BYTES: u64 = EVENT_COUNT * PAYLOAD_BYTES;

fn list_payloads(events: &Value) -> Vec<Option<Vec<u8>>> {
    let frames = events.as_array().unwrap().iter().filter(|event| event["type"] == "camera");
    frames.map(|event| event["payload_base64"].is_string().then(|| decode_payload(event))).collect()
}

/// Returns the status and the count of each span of a capture's report.
fn list_spans(report: &str) -> Vec<String> {
    let report: Value = serde_json::from_str(report).unwrap();
    let spans = report["robots"].as_array().unwrap().iter().flat_map(|robot| robot["spans"].as_array().unwrap());
    spans.map(|span| format!("{} {}", span["status"].as_str().unwrap(), span["payload_count"])).collect()
}

/// Frames of `cart` whose window has ended.
struct Recording {
    selection: String,
    payloads: Vec<Option<Vec<u8>>>,
}

impl Recording {
    /// Records frames and a collision, which captures them.
    async fn capture(cluster: &TestCluster) -> Self {
        let (start, frames) = (Timestamp::now(), create_events("camera"));
        record_with(cluster, "cart", DEFERRAL, &[&frames[..], &[json!({"type": "collision"})]].concat()).await;
        Self::close(cluster, start, frames).await
    }

    async fn close(cluster: &TestCluster, start: Timestamp, frames: Vec<Value>) -> Self {
        let selection = format!("{} --robot cart", close_window(cluster, start, &["cart"]).await);
        Self { selection, payloads: list_payloads(&frames.into()) }
    }

    /// Asserts that a query and a verified bundle have every payload.
    async fn assert_saved(&self, cluster: &TestCluster) {
        let answer = run_query(cluster, &self.selection).await;
        assert_eq!(answer["incomplete"], json!([]));
        assert!(list_payloads(&answer["events"]) == self.payloads, "the query has other payloads");
        assert_eq!(export_and_verify(cluster, &self.selection).await["covered"], json!(["cart"]));
        assert!(read_bundle_payloads(cluster).await == self.payloads, "the bundle has other payloads");
    }
}

async fn read_bundle_payloads(cluster: &TestCluster) -> Vec<Option<Vec<u8>>> {
    list_payloads(&run_query(cluster, "--bundle incident.cbb --trust-root root.json").await["events"])
}

#[tokio::test]
async fn capture_adds_the_payloads_to_events_that_keep_their_times() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    let (mut agent, frames) = (RunningAgent::start(&cluster, "cart", DEFERRAL), create_events("camera"));
    for frame in &frames {
        agent.send_request(frame).await;
    }
    agent.save_event(json!({"type": "brake", "payload": "hard"})).await;
    let selection = format!("--site plant --robot cart --from {start} --to {}", Timestamp::now());
    let is_complete = |answer: &Value| answer["incomplete"] == json!([]);
    let before =
        wait_until("the window is sealed", async || Some(run_query(&cluster, &selection).await).filter(is_complete))
            .await;
    let deferred = list_events(&before).into_iter().filter(|event| event["payload_deferred"] == true);
    assert_eq!(Vec::from_iter(deferred.map(|event| &event["type"])), ["camera"; EVENT_COUNT as usize]);
    assert!(sum_file_bytes(&cluster, ".data") < FRAME_BYTES);
    assert_eq!(export_and_verify(&cluster, &selection).await["covered"], json!(["cart"]));
    assert_eq!(read_bundle_payloads(&cluster).await, [const { None }; EVENT_COUNT as usize]);
    std::fs::rename(cluster.get_path("incident.cbb"), cluster.get_path("early.cbb")).unwrap();

    let output = cluster.run(&format!("capture {selection} --format json")).await.assert_success();
    assert_eq!(list_spans(&output.stdout), ["saved 100"]);
    let recording = Recording { selection, payloads: list_payloads(&frames.into()) };
    recording.assert_saved(&cluster).await;
    let output = cluster.run("diff early.cbb incident.cbb --trust-root root.json --format json").await;
    assert_eq!(output.stdout.matches("payload_deferred").count() as u64, EVENT_COUNT);
    let after = run_query(&cluster, &recording.selection).await;
    for (earlier, later) in list_events(&before).into_iter().zip(list_events(&after)) {
        assert_eq!((&earlier["hash"], &later["payload_deferred"]), (&later["hash"], &Value::Null));
        assert!(
            earlier["earliest"].as_str() <= later["earliest"].as_str()
                && later["latest"].as_str() <= earlier["latest"].as_str()
        );
    }
    agent.finish().await;

    export_and_verify(&cluster, &format!("{} --redact-type camera", recording.selection)).await;
    assert!(std::fs::metadata(cluster.get_path("incident.cbb")).unwrap().len() < FRAME_BYTES / 4);
    assert!(cluster.run("audit").await.assert_success().stdout.contains("capture"));
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn capture_names_what_a_crash_has_lost_and_reaches_a_robot_that_connects_later() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    let mut agent = RunningAgent::start(&cluster, "cart", DEFERRAL);
    let lost = agent.save_event(json!({"type": "camera", "payload": "lost"})).await;
    agent.kill().await;
    record_with(&cluster, "cart", "--defer-type camera --defer-for 1h", &create_events("camera")).await;
    let selection = format!("--site plant --robot cart --from {start} --to {}", Timestamp::now());

    let output = cluster.run(&format!("capture {selection} --timeout 0 --format json")).await;
    assert_eq!(list_spans(&output.assert_error(3, "pending, not connected").stdout), ["pending 101"]);
    let agent = RunningAgent::start(&cluster, "cart", "--defer-for 1h");
    let count_payloads =
        async || list_payloads(&run_query(&cluster, &selection).await["events"]).into_iter().flatten().count();
    wait_until("the robot has uploaded", async || (count_payloads().await == EVENT_COUNT as usize).then_some(())).await;

    let output = cluster.run(&format!("capture {selection} --format json")).await;
    let message = format!("gone: 1 payload of cart, at sequences {0} to {0}", lost["sequence"]);
    assert_eq!(list_spans(&output.assert_error(3, &message).stdout), ["gone 1", "saved 100"]);
    agent.finish().await;
}

#[tokio::test]
async fn capture_reaches_a_robot_that_has_uploaded_no_entry_of_the_window() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "--offline --defer-type camera --defer-for 1h", &create_events("camera")).await;
    let selection = format!("--site plant --robot cart --from {start} --to {}", Timestamp::now());
    let output = cluster.run(&format!("capture {selection} --timeout 0 --format json")).await;
    assert_eq!(list_spans(&output.stdout), [""; 0]);

    let agent = RunningAgent::start(&cluster, "cart", "--defer-for 1h");
    let count_payloads =
        async || list_payloads(&run_query(&cluster, &selection).await["events"]).into_iter().flatten().count();
    wait_until("the robot has uploaded", async || (count_payloads().await == EVENT_COUNT as usize).then_some(())).await;
    agent.finish().await;
}

#[tokio::test]
async fn salvage_uploads_the_payloads_that_an_offline_robot_has_pinned() {
    use base64::prelude::{BASE64_STANDARD, Engine};
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "", &[]).await;
    let mut payload = vec![0; cbb_format::limits::MAX_PAYLOAD_BYTES];
    let large_frames = (0..12).map(|_| {
        aws_lc_rs::rand::fill(&mut payload).unwrap();
        json!({"type": "camera", "payload_base64": BASE64_STANDARD.encode(&payload)})
    });
    let frames = Vec::from_iter(create_events("camera").into_iter().chain(large_frames));
    let events = [&frames[..], &[json!({"type": "collision"})]].concat();
    record_with(&cluster, "cart", &format!("{DEFERRAL} --offline"), &events).await;

    assert!(cluster.run("robot salvage cart").await.assert_success().stdout.contains("of deferred payloads"));
    let answer = run_query(&cluster, &crate::robot_session::select_since(start)).await;
    assert!(list_payloads(&answer["events"]) == list_payloads(&frames.into()), "the query has other payloads");
}

#[tokio::test]
async fn payloads_survive_a_lost_disk_a_shard_move_and_archiving() {
    let mut cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    cluster.nodes.kill_node(2).await.unwrap();
    let recording = Recording::capture(&cluster).await;
    cluster.nodes.start_node(2).await.unwrap();
    let store = cluster.nodes.get_node_data_directory(2).join("store");
    let is_repaired = async || (sum_file_bytes(&cluster, store.to_str().unwrap()) > FRAME_BYTES).then_some(());
    wait_until("the third replica has the payloads", is_repaired).await;

    for _ in 0..3 {
        cluster.nodes.add_node().await.unwrap();
    }
    for id in 1..=3 {
        cluster.run(&format!("node drain node-{id} --timeout 2m")).await.assert_success();
        cluster.run(&format!("node remove node-{id}")).await.assert_success();
        cluster.nodes.kill_node(id - 1).await.unwrap();
    }
    recording.assert_saved(&cluster).await;

    archive_everything(&cluster).await;
    assert!(sum_file_bytes(&cluster, "/objects/") > FRAME_BYTES);
    for index in 3..6 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    (3..6)
        .for_each(|index| std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(index).join("store")).unwrap());
    futures::future::try_join_all((3..6).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    let is_served = async || {
        let output = cluster.run(&format!("query {} --require-complete", recording.selection)).await;
        (output.status == 0).then_some(())
    };
    wait_until("the nodes have restarted", is_served).await;
    recording.assert_saved(&cluster).await;
    cluster.run("scrub").await.assert_success();
}

async fn check_expiry(node_settings: &str, copy_count: u64) {
    let cluster = start_with_robots(node_settings, &["cart"]).await;
    let count_recordings = || (sum_file_bytes(&cluster, "/objects/") + sum_file_bytes(&cluster, ".data")) / FRAME_BYTES;
    let expiring = Recording::capture(&cluster).await;
    archive_everything(&cluster).await;
    record_with(&cluster, "cart", "", &[]).await;
    archive_everything(&cluster).await;
    // A hold keeps 5 s on each side of its window.
    crate::investigation::wait_for_event_age(&cluster, "--robot cart --include-system", 6).await;
    let held = Recording::capture(&cluster).await;
    cluster.run(&format!("hold create claim {}", held.selection)).await.assert_success();
    archive_everything(&cluster).await;
    assert_eq!(count_recordings(), 2 * copy_count);

    advance_clocks(&cluster, 40).await;
    cluster.run("retention set --type camera --max-age 30d").await.assert_success();
    assert_eq!(run_job(&cluster, "retention apply", "redacted_events").await, EVENT_COUNT);
    assert_eq!(count_recordings(), copy_count);
    // A release concerns only late copies.
    cluster.run("retention release --robot cart").await.assert_success();
    held.assert_saved(&cluster).await;
    let answer = run_query(&cluster, &expiring.selection).await;
    assert_eq!(list_reasons(&answer), ["cart expired"]);
    let expired = list_events(&answer)
        .into_iter()
        .filter(|event| event["redacted"] == true && event["payload_deferred"].is_null());
    assert_eq!(expired.count(), EVENT_COUNT as usize);
    assert_eq!(list_reasons(&export_and_verify(&cluster, &expiring.selection).await), ["cart expired"]);
    let output = cluster.run(&format!("capture {} --format json", expiring.selection)).await;
    assert_eq!(list_spans(&output.assert_error(3, "expired").stdout), ["expired 100"]);

    cluster.run("hold release claim").await.assert_success();
    cluster.run("retention set --other-types --max-age 30d").await.assert_success();
    cluster.run("retention apply").await.assert_success();
    assert_eq!(count_recordings(), 0);
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn archived_payloads_expire_with_their_entries_unless_they_are_held() {
    check_expiry(DIRECTORY_ARCHIVE, 1).await;
}

#[tokio::test]
async fn payloads_on_disk_expire_with_their_entries_unless_they_are_held() {
    check_expiry(NO_ARCHIVE, 3).await;
}

#[tokio::test]
async fn user_of_another_site_cannot_read_or_capture_the_payloads() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "door"]).await;
    let start = Timestamp::now();
    let events = [json!({"type": "camera", "payload": "secret"}), json!({"type": "collision"})];
    let frame = record_with(&cluster, "cart", DEFERRAL, &events).await.remove(0);
    cluster.run("site create depot").await.assert_success();
    cluster.run("robot enroll lift --site depot --robot-dir lift").await.assert_success();
    record_with(&cluster, "lift", "", &[json!({"type": "stop", "citations": [frame["token"]]})]).await;
    cluster.run("token create local --role investigator --site depot --output local.toml").await.assert_success();

    let window = format!("--from {start} --to {}", Timestamp::now());
    let read_frame = async |options: &str| {
        let answer = run_query(&cluster, &format!("--site depot {window} {options}")).await;
        list_payloads(&answer["events"])
    };
    assert_eq!(read_frame("").await, [Some(b"secret".to_vec())]);
    assert_eq!(read_frame("--config local.toml").await, [None]);
    cluster.run(&format!("capture --site plant {window} --config local.toml")).await.assert_error(1, "plant");
}

#[tokio::test]
async fn search_and_explain_read_captured_payloads_and_name_the_others() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    let create_frame = |exposure: u32| json!({"type": "camera", "payload": {"exposure": exposure}});
    let events = [create_frame(1), create_frame(2), json!({"type": "collision"}), create_frame(3)];
    let receipts = record_with(&cluster, "cart", DEFERRAL, &events).await;
    let selection = close_window(&cluster, start, &["cart"]).await;

    let search = format!("search {selection} --type camera --field exposure>1 --format json");
    let answer = cluster.run(&search).await.parse_json();
    assert_eq!(list_payloads(&answer["events"]), [Some(br#"{"exposure":2}"#.to_vec())]);
    assert!(answer["warnings"].to_string().contains("did not read 1 deferred payload"), "{answer}");
    let rows = cluster.run(&format!("scan {selection} --type camera --select exposure --format jsonl")).await;
    let exposures =
        Vec::from_iter(rows.parse_json_lines().iter().map(|row| row["exposure"].to_string().replace('"', "")));
    assert_eq!(exposures, ["1", "2", "null"]);
    // A condition on a deferred payload is no gap of the stream.
    let tail = format!("tail --from {start} --field exposure>1 --exit-when-idle 0 --format jsonl");
    assert_eq!(cluster.run(&tail).await.assert_success().stdout, "");
    let explanation =
        cluster.run(&format!("explain cart:{} --format json", receipts[0]["sequence"])).await.parse_json();
    assert_eq!(list_payloads(&explanation["events"]), [Some(br#"{"exposure":1}"#.to_vec())]);
}
