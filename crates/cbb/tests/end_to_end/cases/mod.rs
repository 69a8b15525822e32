//! Triggers and cases.

mod access;
mod bundles;
mod captures;
mod triggers;

use jiff::Timestamp;
use serde_json::{Value, json};

use crate::harness::{TestCluster, Workspace, list_field, wait_until};
use crate::investigation::{close_window, list_reasons, list_types, record_event, record_with, start_with_robots};
use crate::robot_session::{RunningAgent, decode_payload, list_events, run_query};

async fn list_cases(workspace: &Workspace, options: &str) -> Vec<Value> {
    let mut list = workspace.run(&format!("case list --format json {options}")).await.parse_json();
    std::mem::take(list["cases"].as_array_mut().unwrap())
}

/// Returns the first open case that meets `condition`, once there is one.
async fn wait_for_case(workspace: &Workspace, description: &str, condition: impl Fn(&Value) -> bool) -> Value {
    let mut previous_cases = Vec::new();
    let find_case = async || {
        let cases = list_cases(workspace, "").await;
        // The output of a test that times out then has the last state.
        if std::mem::replace(&mut previous_cases, cases.clone()) != cases {
            eprintln!("waiting until {description}: {:.2000}", json!(cases).to_string());
        }
        cases.into_iter().find(&condition)
    };
    wait_until(description, find_case).await
}

/// Returns the case that has the event of `receipt`, once there is one.
async fn wait_for_match(workspace: &Workspace, receipt: &Value) -> Value {
    let has_event = |case: &Value| list_field(&case["events"], "hash").contains(&receipt["hash"].as_str().unwrap());
    wait_for_case(workspace, "the event has a case", has_event).await
}

/// Runs `cbb case export` with `arguments`, and returns the offline answer of the verified bundle.
async fn export_case(workspace: &Workspace, arguments: &str) -> Value {
    workspace.run(&format!("case export {arguments} --output case.cbb")).await.assert_success();
    workspace.run("verify case.cbb --trust-root cluster/trust-root.json").await.assert_success();
    run_query(workspace, "--bundle case.cbb --trust-root cluster/trust-root.json").await
}

fn get_name(case: &Value) -> &str {
    case["name"].as_str().unwrap()
}

#[tokio::test]
async fn case_holds_its_window_until_it_is_closed_and_shares_its_notes() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, Timestamp::now());
    let frame = record_event(&cluster, "cart", json!({"type": "camera", "zone": "dock-7", "payload": "frame"})).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    cluster.run(&format!("case create claim {selection} --zone dokc-7")).await.assert_error(2, "dokc-7");
    for _ in 0..2 {
        cluster.run(&format!("case create claim {selection} --zone dock-7")).await.assert_success();
    }
    cluster.run(&format!("case create claim {selection}")).await.assert_error(2, "already exists");

    let (event, text) = (format!("cart:{}", frame["sequence"]), "-braked \u{1b}[2J late\nsecond line");
    for _ in 0..2 {
        cluster.run_with_input(["case", "note", "claim", text, "--event", &event], "").await.assert_success();
    }
    cluster.run("case note claim text --event cart:999999").await.assert_error(2, "cart:999999");
    cluster.run_with_input(["case", "note", "claim", " "], "").await.assert_error(2, "empty");
    cluster.run_with_input(["case", "note", "claim", &"x".repeat(10_001)], "").await.assert_error(2, "limit");
    cluster.run(&format!("case pin claim {event}")).await.assert_success();
    let case = wait_for_case(&cluster, "the case is evaluated", |case| case["complete"] == true).await;
    assert_eq!(list_field(&case["notes"], "text"), [text]);
    assert_eq!([&case["notes"][0]["event"]["hash"], &case["pins"][0]["hash"]], [&frame["hash"]; 2]);
    assert_eq!((&case["trigger"], &case["bundle_saved"]), (&Value::Null, &json!(false)));
    let table = cluster.run("case show claim").await.assert_success().stdout;
    assert!(table.contains("second line") && table.contains(&event) && !table.contains('\u{1b}'), "{table}");
    let case = cluster.run(&format!("case pin claim {event} --remove --format json")).await.parse_json();
    assert_eq!(case["pins"], json!([]));

    cluster.run("retention set --type camera --max-age 1s").await.assert_success();
    let is_held = async || {
        let status = cluster.run("retention apply --format json").await.parse_json();
        status["nodes"].as_array().unwrap().iter().any(|node| node["held_entries"] != 0).then_some(())
    };
    wait_until("retention finds the held event", is_held).await;
    assert_eq!(decode_payload(list_events(&export_case(&cluster, "claim").await)[0]), b"frame");
    cluster.run("case export claim --saved --output case.cbb").await.assert_error(2, "no saved bundle");
    cluster.run("hold release cbb.case.claim").await.assert_error(2, "cbb case close");

    cluster.run("case close claim").await.assert_success();
    cluster.run("case note claim late").await.assert_error(2, "is closed");
    assert_eq!((list_cases(&cluster, "").await.len(), list_cases(&cluster, "--all").await.len()), (0, 1));
    cluster.run("retention apply").await.assert_success();
    assert_eq!(list_reasons(&run_query(&cluster, &selection).await), ["cart expired"]);
}
