//! The comparison of two bundles.

use jiff::Timestamp;
use serde_json::{Value, json};

use super::*;
use crate::harness::{Output, list_field};

async fn run_diff(cluster: &TestCluster, arguments: &str) -> Output {
    cluster.run(&format!("diff {arguments} --trust-root cluster/trust-root.json")).await
}

/// Returns `CHANGE TYPE REASON` for each event that only one bundle lists.
fn list_absences(difference: &Value) -> Vec<String> {
    let events = difference["events"].as_array().unwrap().iter().filter(|event| event["change"] != "changed");
    events.map(|event| format!("{} {} {}", event["change"], event["type"], event["reason"]).replace('"', "")).collect()
}

#[tokio::test]
async fn lists_late_events_coverage_findings_and_disclosed_payloads() {
    let cluster = start_with_robots("", &["cart", "door"]).await;
    let start = Timestamp::now();
    let open = record_with(&cluster, "door", "--offline", &[json!({"type": "open"})]).await.remove(0);
    let citations = [open["token"].as_str().unwrap().to_owned(), stitching::change_hash(&open).to_string()];
    let events = [json!({"type": "brake", "citations": citations}), json!({"type": "scan", "payload": "private"})];
    record_with(&cluster, "cart", "", &events).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    cluster.run(&format!("export {selection} --redact-type scan --output early.cbb")).await.assert_success();
    close_window(&cluster, start, &["door"]).await;
    stitching::wait_for_one_finding(&cluster).await;
    cluster.run(&format!("export {selection} --output late.cbb")).await.assert_success();
    cluster.run(&format!("export {selection} --type scan --output scans.cbb")).await.assert_success();

    let difference = run_diff(&cluster, "early.cbb late.cbb --format json").await.parse_json();
    assert_eq!(list_absences(&difference), ["added open incomplete"]);
    let find_field = |event_type: &str, name: &str| {
        let event = difference["events"].as_array().unwrap().iter().find(|event| event["type"] == event_type).unwrap();
        let field = event["fields"].as_array().unwrap().iter().find(|field| field["name"] == name).unwrap();
        json!([field["before"], field["after"]])
    };
    assert_eq!(find_field("scan", "redacted"), json!([true, false]));
    assert_eq!(find_field("brake", "citations"), json!([["pending", "pending"], ["resolved", "mismatch"]]));
    assert_eq!(list_field(&difference["coverage"], "name"), ["door"]);
    let statuses = ["before", "after"].map(|side| &difference["coverage"][0][side]["status"]);
    assert_eq!(statuses, ["incomplete", "covered"]);
    let finding = &difference["findings"][0];
    assert_eq!((&finding["change"], &finding["after"]["kind"]), (&json!("added"), &json!("mismatch")));
    assert_eq!((&difference["identical"], &difference["selection"]), (&json!(false), &json!([])));

    let difference = run_diff(&cluster, "late.cbb scans.cbb --format json").await.parse_json();
    assert_eq!(list_absences(&difference), ["removed open outside_selection", "removed brake outside_selection"]);
    assert_eq!(list_field(&difference["selection"], "name"), ["types"]);
    assert_eq!(run_diff(&cluster, "late.cbb late.cbb --format json").await.parse_json()["identical"], true);
    let table = run_diff(&cluster, "late.cbb early.cbb").await.assert_success().stdout;
    assert!(table.contains("events removed (incomplete): 1") && table.contains("redacted false -> true"), "{table}");

    let mut bytes = std::fs::read(cluster.get_path("late.cbb")).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(cluster.get_path("forged.cbb"), bytes).unwrap();
    for pair in ["forged.cbb late.cbb", "late.cbb forged.cbb"] {
        run_diff(&cluster, pair).await.assert_error(1, "forged.cbb is NOT authentic");
    }
}

#[tokio::test]
async fn fails_if_the_history_was_rewritten_between_the_exports() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "shared"})).await;
    let restart_after = async |script: &str| {
        cluster.nodes.stop().await.unwrap();
        let mut shell = tokio::process::Command::new("sh");
        assert!(shell.args(["-ec", script]).current_dir(cluster.get_path("")).status().await.unwrap().success());
        futures::future::try_join_all((0..3).map(|index| cluster.nodes.start_node(index))).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
    };
    for (script, event_type) in
        [("mkdir copy; cp -a cluster cart copy", "accelerate"), ("rm -r cluster cart; mv copy/* .", "brake")]
    {
        restart_after(script).await;
        if event_type == "accelerate" {
            enroll_robot(&cluster, "bystander").await;
            // The enrolment must be certainly earlier than the event.
            close_window(&cluster, start, &["bystander"]).await;
            record_event(&cluster, "bystander", json!({"type": "sighting"})).await;
        }
        record_event(&cluster, "cart", json!({"type": event_type})).await;
        let selection = close_window(&cluster, start, &["cart"]).await;
        cluster.run(&format!("export {selection} --output {event_type}.cbb")).await.assert_success();
    }
    let output = run_diff(&cluster, "accelerate.cbb brake.cbb --format json").await.assert_error(1, "contradict");
    let events = serde_json::from_str::<Value>(&output.stdout).unwrap()["events"].take();
    let contradictions = events.as_array().unwrap().iter().filter(|event| event["contradiction"] == true);
    let types = Vec::from_iter(contradictions.map(|event| event["type"].as_str().unwrap()));
    assert!(types.contains(&"accelerate") && !types.contains(&"shared"), "{events}");
    assert!(list_absences(&json!({"events": events})).contains(&"removed sighting unexplained".into()), "{events}");
}

#[tokio::test]
async fn explains_events_of_a_later_enrolment_and_after_a_retirement() {
    let cluster = start_with_robots("", &["retired"]).await;
    let start = Timestamp::now();
    let window = format!("--site plant --from {start} --to {}", start + jiff::SignedDuration::from_hours(1));
    record_event(&cluster, "retired", json!({"type": "park"})).await;
    cluster.run("robot retire retired").await.assert_success();
    cluster.run(&format!("export {window} --output early.cbb")).await.assert_success();
    enroll_robot(&cluster, "new").await;
    // The events are certainly after the retirement and the enrolment.
    close_window(&cluster, start, &["new"]).await;
    record_event(&cluster, "retired", json!({"type": "tow"})).await;
    record_event(&cluster, "new", json!({"type": "arrive"})).await;
    cluster.run(&format!("export {window} --output late.cbb")).await.assert_success();
    let difference = run_diff(&cluster, "early.cbb late.cbb --format json").await.parse_json();
    let mut absences = list_absences(&difference);
    absences.sort();
    assert_eq!(absences, ["added arrive after_export", "added tow out_of_service"]);
}
