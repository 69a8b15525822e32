//! Witnesses that read the leaves, beside plain ones, across an upgrade and a restore.

use cbb_witness::{Witness, WitnessDirectory, WitnessKind};

use super::*;
use crate::operations::backup::{destroy_node, restore_cluster};

fn list_codes<'a>(document: &'a Value, heading: &str) -> Vec<&'a str> {
    list_field(&document[heading], "code")
}

#[tokio::test]
async fn plain_witness_keeps_working_and_later_reads_the_leaves_with_the_same_directory() {
    let cluster = TestCluster::start().await;
    save_trust_root(&cluster, "witness-root.json").await;
    let plain_key = cluster.run("witness init insurer --data-dir insurer --plain").await.assert_success().stdout;
    let mut witness = serve_witness(&cluster, "insurer --plain", &plain_key).await;
    enroll_robot(&cluster, "cart").await;
    let earlier_selection = record_event(&cluster, "cart").await;
    let document = export_until(&cluster, &earlier_selection, "plain.cbb", "witnessed_before").await;
    assert_eq!(document["witnesses"], json!([{"name": "insurer", "reads_leaves": false}]));
    assert_eq!(document["first_version"], Value::Null);
    save_trust_root(&cluster, "plain.json").await;

    witness.kill().await.unwrap();
    let _witness = start_witness(&cluster, "insurer").await;
    for selection in [earlier_selection, record_event(&cluster, "cart").await] {
        let document = export_until(&cluster, &selection, "read.cbb", "witnessed_before").await;
        assert_eq!(document["witnesses"], json!([{"name": "insurer", "reads_leaves": true}]));
        assert_eq!(document["first_version"]["first"], json!(["cart"]), "{document}");
        verify_bundle(&cluster, "read.cbb", "plain.json").await.assert_success();
    }
    verify_bundle(&cluster, "plain.cbb", "root.json").await.assert_error(1, "not confirmed as the first version");
    let text = cluster.run("verify read.cbb --trust-root root.json").await.assert_success().stdout;
    assert!(text.contains("insurer, which reads the leaves"), "{text}");
}

#[tokio::test]
async fn export_after_a_restore_names_the_robot_that_only_the_witness_remembers() {
    let cluster = TestCluster::start().await;
    let mut witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "door").await;
    let lost_selection = record_event(&cluster, "door").await;
    export_until(&cluster, &lost_selection, "true.cbb", "witnessed_before").await;
    witness.kill().await.unwrap();
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    let _witness = start_witness(&cluster, "insurer").await;

    cluster.run(&format!("export {lost_selection} --output lost.cbb")).await.assert_success();
    let document = verify_bundle(&cluster, "lost.cbb", "witness-root.json").await.parse_json();
    assert_eq!(document["first_version"]["contradicted"], json!(["door"]), "{document}");
    assert_eq!(document["registry_confirmed"], false);

    let start = Timestamp::now();
    record_event(&cluster, "cart").await;
    let selection = format!("--site plant --from {start} --to {}", Timestamp::now());
    let document = export_until(&cluster, &selection, "new.cbb", "witnessed_before").await;
    assert!(!list_codes(&document, "unwitnessed").contains(&"contradicted_roster"), "{document}");
    assert_eq!(document["event_count"], 1);
}

#[tokio::test]
async fn covered_windows_verify_after_a_restore_that_lost_the_end_of_a_first_leaf() {
    let cluster = TestCluster::start_with(3, "[archive]\ndirectory = '../..'\n").await;
    let mut witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    let earlier_selection = record_event(&cluster, "cart").await;
    record_event(&cluster, "cart").await;
    export_until(&cluster, &earlier_selection, "first.cbb", "witnessed_before").await;
    cluster.run("archive run --all").await.assert_success();
    cluster.run("backup --output backup").await.assert_success();
    // The boot is uploaded as one segment, and so gets one leaf. Only the image keeps the start of that leaf.
    let (start, mut agent) = (Timestamp::now(), RunningAgent::start(&cluster, "cart", "--offline"));
    agent.send_request(json!({"type": "kept"})).await;
    agent.send_request(json!({"command": "flush"})).await;
    crate::robot_faults::copy_directory(&cluster.get_path("cart"), &cluster.get_path("image"));
    agent.send_request(json!({"type": "lost"})).await;
    agent.finish().await;
    record_event(&cluster, "cart").await;
    export_until(&cluster, &select_since(start), "whole.cbb", "witnessed_before").await;
    witness.kill().await.unwrap();
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    let _witness = start_witness(&cluster, "insurer").await;
    cluster.run("robot salvage image").await.assert_success();

    let mut agent = RunningAgent::start(&cluster, "cart", "");
    let later_selection = wait_until("a window after the loss is covered", async || {
        let start = Timestamp::now();
        agent.save_event(json!({"type": "brake"})).await;
        let selection = format!("--site plant --from {start} --to {}", Timestamp::now());
        let answer = wait_until("a watermark has passed the window", async || {
            let answer = run_query(&cluster, &selection).await;
            crate::robot_session::is_sealed(&answer, "cart").then_some(answer)
        });
        let is_covered = answer.await["covered"] == json!(["cart"]);
        (is_covered && list_finding_kinds(&cluster).await.contains(&"recorder_loss".to_owned())).then_some(selection)
    })
    .await;
    for selection in [earlier_selection, later_selection] {
        let answer = run_query(&cluster, &selection).await;
        let document = export_until(&cluster, &selection, "restored.cbb", "witnessed_before").await;
        assert_eq!(document["covered"], json!(["cart"]), "{document}");
        assert_eq!(document["event_count"], answer["event_count"], "{document}");
    }
}

/// The witness's clock is ten minutes ahead, so it sees every seal as late as after an outage.
#[tokio::test]
async fn robot_that_was_elsewhere_has_its_entries_exported_if_its_seals_are_late() {
    let (cluster, mut platform) = (TestCluster::start().await, Platform::system());
    let late_time = Timestamp::now() + jiff::SignedDuration::from_mins(10);
    platform.clock = Arc::new(cbb_platform::TokioClock::new(late_time.as_nanosecond() as i64));
    let directory = WitnessDirectory::create(&platform, &cluster.get_path("insurer"), "insurer").unwrap();
    let key = directory.get_signer().verifier_key().clone().with_leaf_reading(true);
    let trust_root = cbb_evidence::TrustRoot::from_json(cluster.run("trust-root").await.stdout.as_bytes()).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let witness = Witness::new(directory, trust_root.log.log_keys, WitnessKind::ReadsLeaves).unwrap();
    tokio::spawn(cbb_witness::serve_witness(listener, witness));

    tokio::join!(enroll_robot(&cluster, "door"), enroll_robot(&cluster, "cart"));
    run_agent(&cluster, "door", "", r#"{"type": "open", "zone": "dock"}"#).await.assert_success();
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "move", "zone": "aisle"})).await;
    // The window starts after the time bounds of that event.
    let start = Timestamp::now() + jiff::SignedDuration::from_secs(2);
    let selection = format!("--site plant --zone dock --from {start} --to {start}");
    wait_until("the robot is elsewhere, and has a seal from after the greatest delay", async || {
        agent.save_event(json!({"type": "move", "zone": "aisle"})).await;
        // A watermark can cover the window before a seal is late enough to stand for the entries.
        let delay_end = start + jiff::SignedDuration::from_nanos(cbb_format::EntryDelay::MAX.to_nanoseconds());
        let later = format!("--site plant --robot cart --from {delay_end} --to {}", delay_end.max(Timestamp::now()));
        let has_later_seal = list_field(&run_query(&cluster, &later).await["events"], "earliest")
            .iter()
            .any(|earliest| earliest.parse::<Timestamp>().unwrap() > delay_end);
        let answer = run_query(&cluster, &selection).await;
        let is_covered = !list_field(&answer["incomplete"], "robot").contains(&"cart");
        (has_later_seal && is_covered && answer["elsewhere"] == json!(["cart"])).then_some(())
    })
    .await;
    for (key, has_only_seals) in [(key.clone().with_leaf_reading(false), true), (key, false)] {
        cluster.run(&format!("log add-witness {key} --url {url}")).await.assert_success();
        cluster.run(&format!("export {selection} --output dock.cbb")).await.assert_success();
        save_trust_root(&cluster, "root.json").await;
        let document = verify_bundle(&cluster, "dock.cbb", "root.json").await.parse_json();
        assert_eq!(document["elsewhere"], json!(["cart"]));
        assert_eq!(list_codes(&document, "attested").contains(&"elsewhere_stored"), has_only_seals, "{document}");
    }
}

#[tokio::test]
async fn retention_keeps_the_headers_of_a_first_leaf_that_only_the_witness_has() {
    let cluster = TestCluster::start().await;
    let _witness = start_witness(&cluster, "insurer").await;
    enroll_robot(&cluster, "cart").await;
    export_until(&cluster, &record_event(&cluster, "cart").await, "first.cbb", "witnessed_before").await;
    // The backlog has several segments, which arrive together and share a leaf.
    let (start, mut events) = (Timestamp::now(), vec![json!({"type": "speed_limit", "retained": true})]);
    events.extend((0..4).flat_map(|_| crate::history::create_events("lidar")));
    crate::investigation::record_with(&cluster, "cart", "--offline", &events).await;
    let upload_time = Timestamp::now().as_nanosecond() as i64;
    for _ in 0..2 {
        record_event(&cluster, "cart").await;
        export_until(&cluster, &select_since(start), "before.cbb", "witnessed_before").await;
    }
    remove_first_tree(&cluster, upload_time).await;
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    wait_until("the backlog has expired", async || {
        cluster.run("retention apply").await;
        let answer = run_query(&cluster, &format!("{} --type lidar", select_since(start))).await;
        list_field(&answer["incomplete"], "reason").contains(&"expired").then_some(())
    })
    .await;
    cluster.run("retention set --other-types --max-age 1d").await.assert_success();

    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "drive"})).await;
    crate::investigation::wait_for_event_age(&cluster, "--type drive", 2).await;
    let start = Timestamp::now();
    agent.save_event(json!({"type": "brake"})).await;
    agent.finish().await;
    let selection = crate::investigation::close_window(&cluster, start, &["cart"]).await;
    assert!(list_field(&run_query(&cluster, &selection).await["events"], "type").contains(&"speed_limit"));
    let document = export_until(&cluster, &selection, "after.cbb", "witnessed_before").await;
    assert_eq!((&document["covered"], &document["first_version"]["first"]), (&json!(["cart"]), &json!(["cart"])));
}
