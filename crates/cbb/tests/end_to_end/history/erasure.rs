//! `cbb erase`.

use super::tables::{list_values, read_rows, wait_for_rows};
use super::*;
use crate::robot_session::{RunningAgent, decode_payload, list_events};

pub fn create_few_events(event_type: &str) -> Vec<Value> {
    create_events(event_type)[..5].into()
}

/// Returns the files of the workspace that have the payload of one of `events`, other than bundles and the robots' own.
pub fn find_copies(cluster: &TestCluster, events: &[Value]) -> Vec<PathBuf> {
    let markers = Vec::from_iter(events.iter().map(|event| decode_payload(event)[4000..4024].to_vec()));
    let has_marker = |path: &PathBuf| {
        let bytes = std::fs::read(path).unwrap_or_default();
        markers.iter().any(|marker| memchr::memmem::find(&bytes, marker).is_some())
    };
    let paths = find_files(cluster, "").into_iter().map(|(_, path)| path);
    let is_robot_file =
        |path: &PathBuf| ["cart", "door", "spare"].iter().any(|name| path.starts_with(cluster.get_path(name)));
    paths.filter(|path| !is_robot_file(path) && !path.ends_with("incident.cbb") && has_marker(path)).collect()
}

/// Returns the types of the events of `selection` that a query lists with a payload.
pub async fn list_served_types(cluster: &TestCluster, selection: &str) -> Vec<String> {
    let answer = run_query(cluster, selection).await;
    let events = list_events(&answer).into_iter().filter(|event| event["payload_base64"].is_string());
    events.map(|event| event["type"].as_str().unwrap().to_owned()).collect()
}

pub async fn erase(cluster: &TestCluster, options: &str) -> Value {
    cluster.run(&format!("erase {options} --reason DSR-17 --format json")).await.parse_json()
}

async fn check_erasure(node_settings: &str) {
    let cluster = start_with_robots(node_settings, &["cart", "door"]).await;
    let before = Incident::record(&cluster, &create_few_events("camera")).await;
    let (start, [cold, hot, deferred, brakes, other]) =
        (Timestamp::now(), ["camera", "camera", "camera", "brake", "camera"].map(create_few_events));
    record_with(&cluster, "cart", "", &[&cold[..], &brakes].concat()).await;
    archive_everything(&cluster).await;
    record_with(&cluster, "door", "", &other).await;
    let events = [&deferred[..], &[json!({"type": "collision"})]].concat();
    record_with(&cluster, "cart", "--defer-type camera --capture-on collision", &events).await;
    record_with(&cluster, "cart", "", &hot).await;
    let window = close_window(&cluster, start, &["cart", "door"]).await;
    let after = Incident::record(&cluster, &create_few_events("camera")).await;
    let selection = format!("{window} --robot cart --type camera");

    assert_eq!(erase(&cluster, &format!("{selection} --dry-run")).await["robots"], json!({"cart": 15}));
    assert_eq!(list_served_types(&cluster, &selection).await.len(), 15);
    assert!([&cold, &hot, &deferred].iter().all(|events| !find_copies(&cluster, events).is_empty()));

    let report = erase(&cluster, &selection).await;
    assert_eq!(find_copies(&cluster, &[cold, hot, deferred].concat()), [""; 0].map(PathBuf::from));
    assert_eq!(
        [&report["erased_events"], &report["holds"], &report["pending_robots"]],
        [&json!(15), &json!([]), &json!([])]
    );
    let expected = [&["brake"; 5][..], &["collision"]].concat();
    assert_eq!(list_served_types(&cluster, &format!("{window} --robot cart")).await, expected);
    assert_eq!(list_served_types(&cluster, &format!("{window} --robot door")).await, ["camera"; 5]);
    assert_eq!(list_events(&run_query(&cluster, &selection).await).len(), 15, "the headers stay");
    let verdict = export_and_verify(&cluster, &selection).await;
    assert!(is_logged(&verdict) && list_reasons(&verdict) == ["cart expired"], "{verdict}");
    before.assert_unchanged(&cluster).await;
    after.assert_unchanged(&cluster).await;

    let repeated = erase(&cluster, &selection).await;
    assert_eq!([&repeated["erased_events"], &repeated["previously_expired_events"]], [0, 15]);
    assert_eq!(cluster.run("retention list").await.assert_success().stdout.matches("DSR-17").count(), 1);
    assert!(cluster.run("audit").await.assert_success().stdout.contains("DSR-17"));
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
    cluster.run("scrub").await.assert_success();
}

#[tokio::test]
async fn removes_the_selected_payloads_from_the_disks_and_the_archive_and_proofs_still_verify() {
    check_erasure(DIRECTORY_ARCHIVE).await;
}

#[tokio::test]
async fn removes_the_selected_payloads_from_a_cluster_without_an_archive() {
    check_erasure(NO_ARCHIVE).await;
}

#[tokio::test]
async fn applies_to_later_uploads_and_to_tables() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await, Timestamp::now());
    cluster.run("table create stops --type camera --type brake").await.assert_success();
    record_with(&cluster, "door", "", &[json!({"type": "camera"}), json!({"type": "brake"})]).await;
    let [backlog, later] = ["camera", "camera"].map(create_few_events);
    record_with(&cluster, "cart", "", &[]).await;
    record_with(&cluster, "cart", "--offline", &[&backlog[..], &[json!({"type": "brake"})]].concat()).await;
    let selection = close_window(&cluster, start, &["door"]).await;
    wait_for_rows(&cluster, "/type", json!(["camera", "brake"])).await;

    let report = erase(&cluster, &format!("{selection} --type camera")).await;
    assert_eq!([&report["robots"], &report["pending_robots"]], [&json!({"door": 1}), &json!(["cart"])]);
    assert_eq!(list_values(&read_rows(&cluster), "/type"), json!(["brake"]));

    let later_start = Timestamp::now();
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    for event in &later {
        agent.save_event(event.clone()).await;
    }
    agent.finish().await;
    assert_eq!(list_served_types(&cluster, &format!("{selection} --robot cart")).await, ["brake"]);
    let tail = format!("tail --from {start} --robot cart --type camera --exit-when-idle 1 --format jsonl");
    let lines = cluster.run(&tail).await.stdout;
    assert!(backlog.iter().all(|event| !lines.contains(event["payload_base64"].as_str().unwrap())));
    wait_until("the backlog is purged", async || find_copies(&cluster, &backlog).is_empty().then_some(())).await;
    let later_window = format!("{} --robot cart", close_window(&cluster, later_start, &["cart"]).await);
    assert_eq!(list_served_types(&cluster, &later_window).await, ["camera"; 5]);
    wait_for_rows(&cluster, "/type", json!([&["brake"][..], &["camera"; 5], &["brake"]].concat())).await;
}

#[tokio::test]
async fn applies_to_the_later_upload_of_a_retired_robot() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    cluster.run("robot retire cart").await.assert_success();
    let (start, backlog) = (Timestamp::now() + jiff::SignedDuration::from_secs(1), create_few_events("camera"));
    wait_until("the window has started", async || (Timestamp::now() > start).then_some(())).await;
    record_with(&cluster, "cart", "--offline", &backlog).await;
    let selection = format!("--site plant --from {start} --to {} --robot cart", Timestamp::now());

    assert_eq!(erase(&cluster, &selection).await["pending_robots"], json!(["cart"]));
    record_with(&cluster, "cart", "", &[]).await;
    assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["camera"; 5]);
    assert_eq!(list_served_types(&cluster, &selection).await, [""; 0]);
    wait_until("the backlog is purged", async || find_copies(&cluster, &backlog).is_empty().then_some(())).await;
}

#[tokio::test]
async fn applies_to_the_later_upload_of_a_replaced_directory() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    cluster.run("robot enroll cart --site plant --replace --robot-dir spare").await.assert_success();
    let mut successor = RunningAgent::start(&cluster, "spare", "");
    successor.save_event(json!({"type": "brake"})).await;
    let (start, backlog) = (Timestamp::now() + jiff::SignedDuration::from_secs(1), create_few_events("camera"));
    wait_until("the window has started", async || (Timestamp::now() > start).then_some(())).await;
    record_with(&cluster, "cart", "--offline", &backlog).await;
    let selection = format!("--site plant --from {start} --to {} --type camera", Timestamp::now());
    let is_covered = async || (run_query(&cluster, &selection).await["covered"] == json!(["cart"])).then_some(());
    wait_until("the successor covers the window", is_covered).await;
    successor.finish().await;

    erase(&cluster, &selection).await;
    crate::robot_session::run_agent(&cluster, "cart", "", "").await;
    assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["camera"; 5]);
    assert_eq!(list_served_types(&cluster, &selection).await, [""; 0]);
    wait_until("the backlog is purged", async || find_copies(&cluster, &backlog).is_empty().then_some(())).await;
}

#[tokio::test]
#[should_panic(expected = "an erased frame is served")]
async fn known_issue_erasure_applies_to_a_salvage_of_entries_that_retention_had_deleted() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    let frames = create_few_events("camera");
    record_with(&cluster, "cart", "--offline", &[&frames[..], &[json!({"type": "brake", "payload": 1})]].concat())
        .await;
    crate::robot_faults::copy_directory(&cluster.get_path("cart"), &cluster.get_path("spare"));
    let selection = close_window(&cluster, start, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    wait_until("the entries are deleted", async || {
        cluster.run("retention apply").await.assert_success();
        list_events(&run_query(&cluster, &selection).await).is_empty().then_some(())
    })
    .await;
    cluster.run("retention set --other-types --max-age 1y").await.assert_success();

    assert_eq!(erase(&cluster, &format!("{selection} --type camera")).await["pending_robots"], json!([]));
    cluster.run("robot salvage spare --include-expired").await.assert_success();
    assert_eq!(list_served_types(&cluster, &selection).await, ["brake"], "an erased frame is served");
    wait_until("the frames are purged", async || find_copies(&cluster, &frames).is_empty().then_some(())).await;
}

/// The primary has archived the frames alone, and each other replica has them in one block with a later record.
#[tokio::test]
async fn removes_the_payloads_from_a_hot_block_that_the_archive_covers_in_part() {
    let settings = format!("{DIRECTORY_ARCHIVE}[storage]\nmax_log_age_ms = 3600000\n");
    let (cluster, start) = (start_with_robots(&settings, &["cart"]).await, Timestamp::now());
    let (frames, mut agent) = (create_few_events("camera"), RunningAgent::start(&cluster, "cart", ""));
    for frame in &frames {
        agent.save_event(frame.clone()).await;
    }
    let selection = format!("--site plant --from {start} --to {} --type camera", Timestamp::now());
    // A restart ends the blocks of that node alone.
    let placement = cluster.run("placement --format json").await.parse_json();
    let primary = placement["shards"][0]["replicas"][0].as_str().unwrap();
    let index = primary.strip_prefix("node-").unwrap().parse::<usize>().unwrap() - 1;
    cluster.nodes.stop_node(index).await.unwrap();
    cluster.nodes.start_node(index).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    crate::investigation::wait_for_event_age(&cluster, "--type camera", 20).await;
    agent.save_event(json!({"type": "brake"})).await;
    agent.finish().await;
    cluster.run("archive run --older-than 10s").await.assert_success();

    erase(&cluster, &selection).await;
    assert_eq!(find_copies(&cluster, &frames), Vec::<PathBuf>::new());
}

#[tokio::test]
async fn removes_the_payloads_from_an_object_that_the_halves_of_a_split_shard_share() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await, Timestamp::now());
    let frames = create_few_events("camera");
    record_with(&cluster, "cart", "", &frames).await;
    record_with(&cluster, "door", "", &create_few_events("camera")).await;
    let selection = close_window(&cluster, start, &["cart", "door"]).await;
    archive_everything(&cluster).await;
    cluster.run("placement --min-shard-load 100 --max-shard-load 100").await.assert_success();
    wait_until("the shard has split", async || {
        let placement = cluster.run("placement --format json").await.parse_json();
        (placement["shards"].as_array().unwrap().len() == 2).then_some(())
    })
    .await;
    cluster.nodes.wait_until_ready().await.unwrap();
    super::identity::wait_until_healthy(&cluster).await;
    assert!(!find_copies(&cluster, &frames).is_empty());
    erase(&cluster, &format!("{selection} --robot cart --type camera")).await;
    assert_eq!(find_copies(&cluster, &frames), Vec::<PathBuf>::new());
}

#[tokio::test]
async fn applies_to_the_later_upload_of_a_suspended_robot() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "door"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    cluster.run("robot suspend cart").await.assert_success();
    let (start, backlog) = (Timestamp::now() + jiff::SignedDuration::from_secs(1), create_few_events("camera"));
    wait_until("the window has started", async || (Timestamp::now() > start).then_some(())).await;
    record_with(&cluster, "cart", "--offline", &backlog).await;
    let selection = format!("--site plant --from {start} --to {} --robot cart", Timestamp::now());
    assert_eq!(run_query(&cluster, &selection).await["suspended"], json!(["cart"]));

    assert_eq!(erase(&cluster, &selection).await["pending_robots"], json!(["cart", "door"]));
    record_with(&cluster, "cart", "", &[]).await;
    assert_eq!(list_served_types(&cluster, &selection).await, [""; 0]);
    wait_until("the backlog is purged", async || find_copies(&cluster, &backlog).is_empty().then_some(())).await;
}

#[tokio::test]
async fn names_what_it_keeps_and_erases_held_payloads_when_their_holds_end() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await, Timestamp::now());
    let [held, unheld] = ["camera", "camera"].map(create_few_events);
    record_with(&cluster, "cart", "", &held).await;
    record_with(&cluster, "door", "", &[&unheld[..], &[json!({"type": "map", "retained": true})]].concat()).await;
    let selection = close_window(&cluster, start, &["cart", "door"]).await;
    cluster.run(&format!("hold create claim {selection} --robot cart")).await.assert_success();
    cluster.run(&format!("case create crash {selection} --robot cart")).await.assert_success();
    let is_saved =
        async || cluster.run("case list --format json").await.parse_json()["cases"][0]["bundle_saved"] == true;
    wait_until("the bundle is saved", async || is_saved().await.then_some(())).await;

    let output = cluster.run(&format!("erase {selection} --reason DSR-17")).await.assert_success().stdout;
    for expected in [
        "Erased 5 payloads.",
        "Kept 5 held events, until hold \"claim\" ends",
        "Kept 5 held events, until hold \"cbb.case.crash\" ends",
        "Kept 1 retained event of type \"map\"",
        "Kept the bundle of case \"crash\"",
    ] {
        assert!(output.contains(expected), "{output}");
    }
    assert!(find_copies(&cluster, &unheld).is_empty());
    cluster.run("hold release claim").await.assert_success();
    assert_eq!(list_served_types(&cluster, &format!("{selection} --robot cart")).await, ["camera"; 5]);
    cluster.run("case close crash").await.assert_success();
    wait_until("the held payloads are purged", async || find_copies(&cluster, &held).is_empty().then_some(())).await;
}

#[tokio::test]
async fn dry_run_refuses_what_the_real_run_refuses() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    let events = create_few_events("camera");
    record_with(&cluster, "cart", "", &events).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    cluster.run("site create depot").await.assert_success();
    for (name, role, site) in
        [("alice", "investigator", "plant"), ("bob", "administrator", "depot"), ("carol", "administrator", "plant")]
    {
        cluster
            .run(&format!("token create {name} --role {role} --site {site} --output {name}.toml"))
            .await
            .assert_success();
    }
    let far_future = format!("--site plant --from {start} --to {}", get_shifted_time(2));
    for (options, status, expected) in [
        (format!("{selection} --reason x --config alice.toml"), 1, "investigator"),
        (format!("{selection} --reason x --config bob.toml"), 1, "plant"),
        (format!("{selection} --reason x --robot carte"), 2, "carte"),
        (format!("{selection} --reason x --type cbb.anchor"), 2, "proofs need it"),
        (format!("{selection} --reason="), 2, "reason"),
        (format!("{far_future} --reason x"), 2, "at most a day"),
    ] {
        for dry_run in ["--dry-run", ""] {
            cluster.run(&format!("erase {options} {dry_run}")).await.assert_error(status, expected);
        }
    }
    assert_eq!(list_served_types(&cluster, &selection).await, ["camera"; 5]);

    // A node that is down keeps its copy, and serves none when it returns.
    cluster.nodes.kill_node(2).await.unwrap();
    for dry_run in ["--dry-run", ""] {
        cluster
            .run(&format!("erase {selection} --reason x --config carol.toml {dry_run}"))
            .await
            .assert_error(1, "node-3");
    }
    cluster.nodes.start_node(2).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    assert_eq!(list_served_types(&cluster, &selection).await, [""; 0]);
    erase(&cluster, &format!("{selection} --config carol.toml")).await;
    assert!(find_copies(&cluster, &events).is_empty());
}

#[tokio::test]
#[should_panic(expected = "the deferred payload is labelled as redacted")]
async fn known_issue_deferred_payload_between_erased_ones_stays_deferred() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    let events = ["camera", "lidar", "camera"].map(|event_type| json!({"type": event_type, "payload": "frame"}));
    record_with(&cluster, "cart", "--defer-type lidar", &events).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    erase(&cluster, &format!("{selection} --type camera")).await;
    let answer = run_query(&cluster, &selection).await;
    assert_eq!(list_types(&answer["events"]), ["camera", "lidar", "camera"]);
    assert_eq!(answer["events"][1]["payload_deferred"], true, "the deferred payload is labelled as redacted");
}
