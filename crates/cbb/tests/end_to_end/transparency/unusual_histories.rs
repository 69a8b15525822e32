//! Exports of unusual histories, which must verify.

use cbb_api::robots::{EnrollRobots, NewRobot, RobotKeys};
use cbb_format::{ChainId, Compression, SealBody, SegmentBuilder, SigningKey, TimeInterval};
use jiff::SignedDuration;

use super::*;
use crate::ingest::raw_robot::RawRobot;
use crate::investigation::{close_window, list_reasons};

const OPEN_SELECTION: &str = "--site plant --from 2020-01-01T00:00:00Z --to 2200-01-01T00:00:00Z";

/// Exports `selection` once, and returns the verifier's output.
async fn export_once(cluster: &TestCluster, selection: &str) -> Value {
    save_trust_root(cluster, "root.json").await;
    cluster.run(&format!("export {selection} --output once.cbb")).await.assert_success();
    verify_bundle(cluster, "once.cbb", "root.json").await.parse_json()
}

async fn wait_for_leaves(cluster: &TestCluster, min_count: u64) {
    wait_until("the log has the leaves", async || {
        let entries = cluster.run("log entries").await.parse_json_lines();
        let leaf_count: u64 = entries.iter().filter_map(|entry| entry["content"]["leaf_count"].as_u64()).sum();
        (leaf_count >= min_count).then_some(())
    })
    .await;
}

#[tokio::test]
async fn log_continues_after_a_tree_that_exceeds_one_payload() {
    const BURST_COUNT: usize = 1300;
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    tokio::join!(enroll_robot(&cluster, "cart"), enroll_robot(&cluster, "door"));
    // A restarted node does not vote while another is down, so the log pauses and recording continues.
    cluster.nodes.kill_node(1).await.unwrap();
    cluster.nodes.kill_node(2).await.unwrap();
    cluster.nodes.start_node(1).await.unwrap();
    let events = ["a", "b"].map(|letter| json!({"type": "tick", "zone": letter.repeat(255)}).to_string() + "\n");
    let burst = events.concat().repeat(8) + "{\"command\": \"flush\"}\n";
    run_agent(&cluster, "cart", "--drain-timeout 150", &burst.repeat(BURST_COUNT)).await.assert_success();
    // A builder that waits with an earlier tree would split the leaves.
    for index in 0..3 {
        _ = cluster.nodes.kill_node(index).await;
        cluster.nodes.start_node(index).await.unwrap();
    }
    cluster.nodes.wait_until_ready().await.unwrap();

    let selection = record_event(&cluster, "door").await;
    export_until(&cluster, &format!("{selection} --robot door"), "door.cbb", "witnessed_before").await;
    let document = export_until(&cluster, &selection, "all.cbb", "witnessed_before").await;
    assert_eq!(document["event_count"], 16 * BURST_COUNT + 1);
}

/// Returns `bytes` with another seal of its last entry.
fn seal_again(bytes: Bytes, key: &SigningKey) -> Bytes {
    let (segment, mut decoded) = (Segment::parse(bytes).unwrap(), DecodedSegment::default());
    decoded.decode(&segment).unwrap();
    let mut builder = SegmentBuilder::new(segment.chain, segment.sequences.first, segment.previous_hash);
    decoded.iter_entries().for_each(|entry| builder.push_entry(&entry));
    builder.push_seal(
        &SealBody {
            time_estimate: Some(TimeInterval { earliest: 0, latest: i64::MAX }),
            ..segment.seals[0].body.clone()
        }
        .sign(key),
    );
    builder.finish(Compression::default())
}

#[tokio::test]
async fn export_that_ends_at_an_entry_with_two_seals_verifies() {
    let cluster = TestCluster::start().await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    robot.record_events(3, "");
    let mut connection = robot.connect(0).await;
    connection.upload_all(&[robot.genesis_segment.clone(), robot.build_segment(5, 5)]).await;
    wait_for_leaves(&cluster, 2).await;
    connection.upload(seal_again(robot.build_segment(2, 5), &robot.key)).await.unwrap();
    // The first export can precede the leaf of the second segment.
    assert_eq!(export_once(&cluster, OPEN_SELECTION).await["authentic"], true);
    wait_for_leaves(&cluster, 3).await;
    assert_eq!(export_once(&cluster, OPEN_SELECTION).await["ranges"][0]["last_sequence"], 5);
}

#[tokio::test]
async fn export_that_cites_a_located_machine_of_another_site_verifies() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    for command_line in
        ["site create yard", "robot enroll gate --site yard --robot-dir gate", "robot locate gate --zone entrance"]
    {
        cluster.run(command_line).await.assert_success();
    }
    let start = Timestamp::now();
    let [mut gate, mut cart] = ["gate", "cart"].map(|robot| RunningAgent::start(&cluster, robot, ""));
    let receipt = gate.save_event(json!({"type": "open"})).await;
    cart.save_event(json!({"type": "drive", "citations": [receipt["token"]]})).await;
    export_until(&cluster, &select_since(start), "cited.cbb", "witnessed_before").await;
    let answer = run_query(&cluster, "--bundle cited.cbb --trust-root root.json").await;
    assert_eq!(list_field(&answer["events"], "type"), ["open", "drive"]);
}

#[tokio::test]
async fn export_of_an_open_window_without_entries_verifies() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    wait_for_attestation(&cluster, "witnessed_size").await;
    assert_eq!(list_field(&export_once(&cluster, OPEN_SELECTION).await["incomplete"], "robot"), ["cart"]);
}

/// Enrols the robot `late`, in service from `start`.
async fn enroll_backdated_robot(cluster: &TestCluster, start: Timestamp) {
    let robot = NewRobot {
        name: "late".into(),
        site: "plant".into(),
        keys: RobotKeys { public_key: SigningKey::from_seed([1; 32]).get_public_key(), chain: ChainId([1; 32]) },
        in_service_from_ns: Some(start.as_nanosecond() as i64),
        events_per_second: None,
    };
    let request = cbb_api::Request::post("/v1/robots", &EnrollRobots { robots: vec![robot], replace: false });
    cluster.nodes.client().fetch_bytes(&request).await.unwrap();
}

#[tokio::test]
async fn window_before_a_backdated_enrolment_is_exported_during_a_witness_outage() {
    let cluster = TestCluster::start().await;
    let mut witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    let (start, selection) = (Timestamp::now(), select_since(Timestamp::now()));
    export_once(&cluster, &selection).await;
    enroll_backdated_robot(&cluster, start).await;
    export_once(&cluster, &selection).await;

    witness.kill().await.unwrap();
    assert_eq!(list_field(&export_once(&cluster, &selection).await["incomplete"], "robot"), ["cart", "late"]);
}

#[tokio::test]
async fn export_is_unwitnessed_and_contradicts_no_roster_if_the_registry_changed_during_a_witness_outage() {
    let cluster = TestCluster::start().await;
    let mut witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    let (start, selection) = (Timestamp::now(), select_since(Timestamp::now()));
    export_once(&cluster, &selection).await;
    witness.kill().await.unwrap();
    enroll_backdated_robot(&cluster, start).await;
    // Without a majority, no later roster can be logged.
    for index in [1, 2] {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    cluster.run(&format!("export {selection} --output once.cbb")).await;
    verify_bundle(&cluster, "once.cbb", "root.json").await.assert_error(1, "the list of the site's robots");
}

/// Runs the agent of `cart` with a relay's input.
async fn run_relay(cluster: &TestCluster) {
    let mut agent = RunningAgent::start(cluster, "cart", "");
    agent.send_request(json!({"command": "open_input", "name": "/odom"})).await;
    agent.save_event(json!({"type": "odometry", "zone": "dock"})).await;
    agent.send_request(json!({"command": "close_input"})).await;
    agent.finish().await;
}

/// Makes the next run of `cart` take this machine for another one, whose uptime includes the whole test.
fn replace_stored_clock_id(cluster: &TestCluster) {
    let clock_id = cbb_platform::Clock::read_monotonic_clock_id(&cbb_platform::SystemClock).unwrap();
    for path in ["cart/sources.json", "cart/clock.toml"].map(|name| cluster.get_path(name)) {
        let text = std::fs::read_to_string(&path).unwrap();
        assert!(text.contains(&clock_id), "{text}");
        std::fs::write(path, text.replace(&clock_id, "another machine")).unwrap();
    }
}

#[tokio::test]
async fn earlier_window_is_exported_in_a_witness_outage_after_a_relay_starts_on_a_long_uptime() {
    for is_enrolled_again in [false, true] {
        let cluster = TestCluster::start().await;
        let mut witness = start_witness(&cluster, "insurer").await;
        enroll_robot(&cluster, "cart").await;
        run_relay(&cluster).await;
        let selection = close_window(&cluster, Timestamp::now(), &["cart"]).await;
        let selections = ["", "--zone dock"].map(|area| format!("{selection} {area}"));
        let end = Timestamp::now() + SignedDuration::from_secs(2);
        wait_until("an enrolment is certainly later", async || (Timestamp::now() > end).then_some(())).await;
        // A bundle reaches the run that passes the window by the greatest delay, and the anchor after it.
        for _ in 0..2 {
            close_window(&cluster, end, &["cart"]).await;
        }
        let whole_chain = select_since(Timestamp::now());
        export_until(&cluster, &whole_chain, "before.cbb", "witnessed_before").await;
        witness.kill().await.unwrap();

        if is_enrolled_again {
            std::fs::remove_dir_all(cluster.get_path("cart")).unwrap();
            cluster.run("robot enroll cart --site plant --robot-dir cart --replace").await.assert_success();
            run_relay(&cluster).await;
        }
        let downtime = Timestamp::now();
        replace_stored_clock_id(&cluster);
        run_relay(&cluster).await;
        for selection in &selections {
            assert_eq!(export_once(&cluster, selection).await["covered"], json!(["cart"]), "{selection}");
        }
        close_window(&cluster, downtime, &["cart"]).await;
        let answer = run_query(&cluster, &format!("--site plant --from {downtime} --to {downtime}")).await;
        assert_eq!(list_reasons(&answer), ["cart overflow"], "is_enrolled_again={is_enrolled_again}");
    }
}

#[tokio::test]
#[should_panic(expected = "the export needs the archived loss")]
async fn known_issue_earlier_export_has_an_archived_loss_since_a_reboot() {
    let cluster = TestCluster::start_with(3, "[archive]\ndirectory = '../..'\n").await;
    enroll_robot(&cluster, "cart").await;
    run_relay(&cluster).await;
    let selection = close_window(&cluster, Timestamp::now(), &["cart"]).await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    // The window's block and the next anchor are archived apart from the loss.
    for _ in 0..2 {
        save_events_for(&mut agent, "tick", SignedDuration::from_secs(3)).await;
        cluster.run("archive run --all").await.assert_success();
    }
    agent.finish().await;
    replace_stored_clock_id(&cluster);
    run_relay(&cluster).await;
    let answer = run_query(&cluster, &format!("{} --include-system", select_since(Timestamp::now()))).await;
    let overflow = list_events(&answer).into_iter().rfind(|event| event["type"] == "cbb.overflow").unwrap();
    // A replica can keep its local copy for a while. Once the issue is fixed, this times out.
    wait_until("an export has the loss", async || {
        let ranges = export_once(&cluster, &selection).await["ranges"].take();
        cluster.run("archive run --all").await.assert_success();
        ranges
            .as_array()
            .unwrap()
            .iter()
            .any(|range| range["last_sequence"].as_u64() >= overflow["sequence"].as_u64())
            .then_some(())
    })
    .await;
    panic!("the export needs the archived loss");
}

#[tokio::test]
async fn earlier_window_verifies_after_a_witness_gets_a_new_key_under_its_name() {
    let cluster = TestCluster::start().await;
    let mut witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    let selection = record_event(&cluster, "cart").await;
    export_until(&cluster, &selection, "old-key.cbb", "witnessed_before").await;
    witness.kill().await.unwrap();
    std::fs::remove_dir_all(cluster.get_path("insurer")).unwrap();
    cluster.run("log remove-witness insurer").await.assert_success();
    let _witness = start_witness(&cluster, "insurer").await;
    export_until(&cluster, &selection, "new-key.cbb", "witnessed_before").await;
    verify_bundle(&cluster, "old-key.cbb", "root.json").await.assert_error(1, "witness");
}

#[tokio::test]
async fn export_verifies_after_a_copy_of_the_robot_uploads_under_its_revoked_key() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    let start = Timestamp::now();
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    save_events_for(&mut agent, "early", SignedDuration::from_secs(1)).await;
    let selection = select_since(start);
    agent.finish().await;
    let copy =
        std::process::Command::new("cp").arg("-a").args(["cart", "copy"].map(|name| cluster.get_path(name))).status();
    assert!(copy.unwrap().success());
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    // The export does not need the end of this boot.
    save_events_for(&mut agent, "original", SignedDuration::from_secs(12)).await;
    agent.finish().await;
    cluster.run("robot enroll cart --site plant --robot-dir new --replace").await.assert_success();
    run_agent(&cluster, "copy", "", &"{\"type\": \"copied\"}\n".repeat(300)).await;
    export_until(&cluster, &selection, "early.cbb", "witnessed_before").await;
}

/// Saves events of `event_type` until `duration` has passed, and returns their number.
async fn save_events_for(agent: &mut RunningAgent, event_type: &str, duration: SignedDuration) -> usize {
    let (end, mut count) = (Timestamp::now() + duration, 0);
    while Timestamp::now() < end {
        agent.save_event(json!({"type": event_type})).await;
        count += 1;
    }
    count
}

#[tokio::test]
async fn large_export_has_both_stays_of_a_robot_that_returned() {
    let cluster = TestCluster::start().await;
    cluster.run("site create depot").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    let start = Timestamp::now();
    let mut cart = RunningAgent::start(&cluster, "cart", "");
    let first_count = save_events_for(&mut cart, "first", SignedDuration::from_secs(6)).await;
    cluster.run("robot move cart --site depot").await.assert_success();
    let first_duration = Timestamp::now().duration_since(start);
    save_events_for(&mut cart, "away", SignedDuration::from_secs(2)).await;
    cluster.run("robot move cart --site plant").await.assert_success();
    save_events_for(&mut cart, "second", first_duration).await;
    for _ in 0..25_000 {
        cart.send_request(json!({"type": "scan"})).await;
    }
    save_events_for(&mut cart, "second", SignedDuration::from_secs(2)).await;
    cart.finish().await;

    export_once(&cluster, &format!("--site plant --from {start} --to {}", Timestamp::now())).await;
    let answer = run_query(&cluster, "--bundle once.cbb --trust-root root.json").await;
    let types = list_field(&answer["events"], "type");
    assert_eq!(types.iter().filter(|event_type| **event_type == "first").count(), first_count);
    assert!(!list_field(&answer["incomplete"], "reason").contains(&"backlog_pending"), "{}", answer["incomplete"]);
}

#[tokio::test]
async fn run_is_logged_again_if_the_end_of_its_leaf_has_expired() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    robot.record_events(6, "");
    let segments = [robot.genesis_segment.clone(), robot.build_segment(2, 5), robot.build_segment(6, 8)];
    robot.connect(0).await.upload_all(&segments).await;
    export_until(&cluster, OPEN_SELECTION, "before.cbb", "witnessed_before").await;

    // A retention pass of b6ae856 could leave this, if records overlapped.
    let chain = Segment::parse(robot.genesis_segment.clone()).unwrap().chain;
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    for index in 0..3 {
        let config = StoreConfig::new(cluster.nodes.get_node_data_directory(index).join("store"));
        let store = Store::open(Platform::system(), config).await.unwrap();
        for stream in store.list_all_streams().into_iter().filter(|stream| stream.key.chain == chain) {
            let page = store.read_records(&stream.key, SequenceRange::new(0, u64::MAX), usize::MAX).await.unwrap();
            let expire = |record: StoredRecord| match record.get_summary().range.sequences.first {
                6 => StoredRecord::new_tombstone(record.get_summary().clone()),
                _ => record,
            };
            store.remove_robot(stream.key.robot).await.unwrap();
            store.insert(page.records.into_iter().map(expire).collect(), Priority::Bulk).await.unwrap();
        }
        store.close().await;
    }
    for index in 0..3 {
        cluster.nodes.start_node(index).await.unwrap();
    }
    cluster.nodes.wait_until_ready().await.unwrap();
    let document = export_until(&cluster, OPEN_SELECTION, "after.cbb", "witnessed_before").await;
    assert_eq!(document["ranges"][0]["last_sequence"], 5);
}
