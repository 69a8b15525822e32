//! Retention rules and holds.

use super::*;

const TYPE_BYTES: u64 = EVENT_COUNT * PAYLOAD_BYTES;

/// Returns how many times [`TYPE_BYTES`] are on all disks and in the archive.
fn count_stored_types(cluster: &TestCluster) -> u64 {
    (sum_file_bytes(cluster, "/objects/") + sum_file_bytes(cluster, ".data")) / TYPE_BYTES
}

/// A record with no expired event, such as a lone time anchor, divides a span in two.
fn list_distinct_reasons(answer: &Value) -> Vec<String> {
    let mut reasons = list_reasons(answer);
    reasons.dedup();
    reasons
}

async fn check_expiry(node_settings: &str, copy_count: u64) {
    let cluster = start_with_robots(node_settings, &["cart", "door"]).await;
    // Its extent shares an object with those that expire.
    record_with(&cluster, "door", "", &[json!({"type": "open"})]).await;
    let old = Incident::record(&cluster, &[create_events("lidar"), create_events("brake")].concat()).await;
    archive_everything(&cluster).await;
    advance_clocks(&cluster, 40).await;
    assert_eq!(run_job(&cluster, "retention apply", "expired_payload_bytes").await, 0, "there is no rule");

    let rule = "retention set --type lidar --max-age 30d";
    assert_eq!(run_job(&cluster, &format!("{rule} --dry-run"), "redacted_events").await, EVENT_COUNT);
    old.assert_unchanged(&cluster).await;
    assert_eq!(count_stored_types(&cluster), 2 * copy_count);
    cluster.run(rule).await.assert_success();
    cluster.run("retention set --other-types --max-age 300d").await.assert_success();
    assert_eq!(run_job(&cluster, "retention apply", "redacted_events").await, EVENT_COUNT);
    assert_eq!(count_stored_types(&cluster), copy_count);
    assert_eq!(run_job(&cluster, "retention apply", "deleted_objects").await, 0, "a second pass rewrites nothing");

    let lidar = format!("{} --type lidar", old.selection);
    let answer = run_query(&cluster, &lidar).await;
    assert_eq!(list_distinct_reasons(&answer), ["cart expired"]);
    for event in &old.events.as_array().unwrap()[..EVENT_COUNT as usize] {
        let overlaps = |span: &Value| {
            span["from"].as_str() <= event["latest"].as_str() && event["earliest"].as_str() <= span["to"].as_str()
        };
        assert!(answer["incomplete"].as_array().unwrap().iter().any(overlaps), "{}", answer["incomplete"]);
    }
    assert_eq!(list_distinct_reasons(&export_and_verify(&cluster, &lidar).await), ["cart expired"]);
    let events = old.events.as_array().unwrap()[EVENT_COUNT as usize..].into();
    Incident { selection: format!("{} --type brake", old.selection), events }.assert_unchanged(&cluster).await;

    advance_clocks(&cluster, 301).await;
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 2 * EVENT_COUNT);
    assert_eq!(count_stored_types(&cluster), 0);
    // An emptied replica neither brings the events back nor misses them.
    cluster.nodes.kill_node(0).await.unwrap();
    std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(0)).unwrap();
    cluster.nodes.start_node(0).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    let answer = run_query(&cluster, &old.selection).await;
    assert_eq!((&answer["events"], list_distinct_reasons(&answer)), (&json!([]), vec!["cart expired".to_owned()]));
    assert_eq!(list_distinct_reasons(&export_and_verify(&cluster, &old.selection).await), ["cart expired"]);
    let is_logged = async || cluster.run("log entries").await.stdout.contains("RecordExpiry").then_some(());
    wait_until("the expiry is in the transparency log", is_logged).await;
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
    cluster.run("scrub").await.assert_success();
}

#[tokio::test]
async fn expiry_frees_the_archive_and_is_named_in_answers() {
    check_expiry(DIRECTORY_ARCHIVE, 1).await;
}

#[tokio::test]
async fn expiry_frees_the_disks_of_a_cluster_without_an_archive() {
    check_expiry(NO_ARCHIVE, 3).await;
}

#[tokio::test]
async fn hold_keeps_its_bundle_and_later_proofs_survive_the_expiry_around_it() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await;
    // A hold keeps 5 s on each side of its window, and the next whole block with an anchor.
    let leave_margin = async || {
        archive_everything(&cluster).await;
        record_with(&cluster, "cart", "", &[]).await;
        archive_everything(&cluster).await;
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    };
    // The map's leaf of the transparency log goes on into later segments, which expire.
    let mut agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "map", "retained": true, "payload": "v1"})).await;
    for _ in 0..5 {
        agent.save_event(json!({"type": "step"})).await;
    }
    agent.finish().await;
    let open = record_with(&cluster, "door", "", &[json!({"type": "open", "payload": "wide"})]).await.remove(0);
    let before = Incident::record(&cluster, &create_events("before")).await;
    leave_margin().await;
    let held = Incident::record(&cluster, &[json!({"type": "crash", "citations": [open["token"]]})]).await;
    assert_eq!(list_types(&held.events), ["map*", "open*", "crash"]);
    cluster.run(&format!("hold create claim {}", held.selection)).await.assert_success();
    cluster.run(&format!("hold create claim {}", before.selection)).await.assert_error(2, "claim");
    leave_margin().await;

    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await >= EVENT_COUNT);
    held.assert_unchanged(&cluster).await;
    assert_eq!(list_distinct_reasons(&run_query(&cluster, &before.selection).await), ["cart expired"]);
    let late_hold = cluster.run(&format!("hold create late {}", before.selection)).await;
    late_hold.assert_error(0, "has already expired");

    for name in ["claim", "late"] {
        cluster.run(&format!("hold release {name}")).await.assert_success();
    }
    assert_eq!(cluster.run("hold list").await.assert_success().stdout.matches("released").count(), 2);
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    assert_eq!(list_distinct_reasons(&run_query(&cluster, &held.selection).await), ["cart expired"]);

    // Coverage needs an entry before the window that has not expired.
    record_with(&cluster, "cart", "", &[]).await;
    let later = Incident::record(&cluster, &[json!({"type": "later", "citations": [open["token"]]})]).await;
    assert_eq!(list_types(&later.events), ["map*", "later"]);
    later.assert_unchanged(&cluster).await;
    wait_for_all_nodes(&cluster, "everything is stitched", |status| status.unstitched_events == 0).await;
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}
