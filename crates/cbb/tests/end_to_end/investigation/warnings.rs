//! The warnings of answers, and the exit status that follows from them.

use serde_json::json;

use super::*;
use crate::harness::{list_field, wait_until};

/// Returns the kind of each warning of `document`.
fn list_kinds(document: &Value) -> Vec<&str> {
    list_field(&document["warnings"], "kind")
}

#[tokio::test]
async fn unconfirmed_registry_is_incomplete_although_no_known_robot_is() {
    let cluster = start_with_robots("", &[]).await;
    let selection = "--site plant --from 2020-01-01T00:00:00Z --to 2020-01-01T00:00:30Z";
    let commands = ["query", "query --format csv", "export --output incident.cbb", "search", "search --count"];
    let run_strictly = async |command: &str| cluster.run(&format!("{command} {selection} --require-complete")).await;
    for command in commands {
        run_strictly(command).await.assert_success();
    }

    let has_site = async || {
        let request = cbb_api::Request::get("/v1/sites/map").with_parameter("site", Some("plant"));
        cluster.nodes.client().with_single_endpoint(2).send_request(&request).await.ok()
    };
    wait_until("node-3 knows the site", has_site).await;
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.nodes.kill_node(1).await.unwrap();
    let run_query = async || crate::robot_session::run_query(&cluster, selection).await;
    let probe = async || Some(run_query().await).filter(|answer| answer["registry_confirmed"] == false);
    let answer = wait_until("the registry is unconfirmed", probe).await;
    assert_eq!((list_kinds(&answer)[0], &answer["incomplete"]), ("registry_unconfirmed", &json!([])));
    let message = answer["warnings"][0]["message"].as_str().unwrap();
    for output in futures::future::join_all(commands.map(run_strictly)).await {
        output.assert_error(3, message);
    }
    for command in ["query", "search"] {
        cluster.run(&format!("{command} {OFFLINE} --require-complete")).await.assert_error(3, message);
    }
    let (findings, robots) = tokio::join!(cluster.run("findings --format json"), cluster.run("robot list"));
    assert_eq!(findings.stderr.matches(message).count(), 1, "{findings:?}");
    assert_eq!(list_kinds(&findings.parse_json()), ["registry_unconfirmed", "nodes_unavailable"]);
    robots.assert_error(0, message);
}

#[tokio::test]
async fn search_and_count_warn_of_no_robots_and_of_a_missing_quorum_as_a_query_does() {
    let cluster = start_with_robots("", &[]).await;
    let assert_warning_count = async |selection: &str, kind: &str, expected_count: usize| {
        for command in ["query", "search", "search --count", "search --type absent"] {
            let document = cluster.run(&format!("{command} {selection} --format json")).await.parse_json();
            let count = list_kinds(&document).into_iter().filter(|listed_kind| *listed_kind == kind).count();
            assert_eq!(count, expected_count, "{kind} in {command} {selection}: {document}");
        }
    };
    let selection = "--site plant --from 2020-01-01T00:00:00Z --to 2020-01-01T00:00:30Z";
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    assert_warning_count(selection, "no_robots", 1).await;
    assert_warning_count(OFFLINE, "no_robots", 1).await;

    let cluster_start = Timestamp::now();
    enroll_robot(&cluster, "cart").await;
    record_event(&cluster, "cart", json!({"type": "brake"})).await;
    let selection = close_window(&cluster, cluster_start, &["cart"]).await;
    assert_warning_count(&selection, "no_robots", 0).await;
    assert_warning_count(&selection, "fork_absence_unconfirmed", 0).await;

    let request = cbb_api::Request::get("/v1/robots/status").with_parameter("site", Some("plant"));
    let client = cluster.nodes.client().with_single_endpoint(2);
    let has_robot =
        async || client.fetch_json::<Value>(&request).await.ok().filter(|list| list["robots"][0].is_object());
    wait_until("node-3 knows the robot", has_robot).await;
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.nodes.kill_node(1).await.unwrap();
    assert_warning_count(&selection, "fork_absence_unconfirmed", 1).await;
}

#[tokio::test]
async fn findings_name_a_failed_follower_and_do_not_doubt_the_registry() {
    let cluster = start_with_robots("", &[]).await;
    let follower_index = (crate::monitoring::find_leader_index(&cluster).await + 1) % 3;
    cluster.nodes.kill_node(follower_index).await.unwrap();
    let output = cluster.run("findings --format json").await;
    assert!(output.stderr.contains(&format!("node-{}", follower_index + 1)), "{output:?}");
    assert!(!output.stderr.contains("registry"), "{output:?}");
    assert_eq!(list_kinds(&output.parse_json()), ["nodes_unavailable"]);
}

#[tokio::test]
async fn field_search_counts_what_it_cannot_evaluate_online_and_offline() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    let pair = [
        json!({"type": "sonar", "payload": r#"{"range": 30}"#}),
        json!({"type": "lidar", "payload_base64": "AAEAAAAA8EE="}),
    ];
    record_with(&cluster, "cart", "", &Vec::from_iter(pair.iter().cycle().take(3000).cloned())).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();

    for source in [&selection, OFFLINE].map(|source| [source.to_owned(), format!("{source} --count")]).as_flattened() {
        for (conditions, expected_status, expected_counts, expected_kinds) in [
            ("--field range>99", 3, json!([3000, 1500, []]), &["payloads_undecodable"][..]),
            ("--field range>99 --type sonar", 0, json!([1500, 0, []]), &[]),
            ("--field rnage>1 --type sonar", 0, json!([1500, 0, ["rnage"]]), &["unknown_field"]),
            ("--field range=30m --type sonar", 0, json!([1500, 0, []]), &["incomparable_field"]),
        ] {
            let command = format!("search {source} {conditions} --format json --require-complete");
            let output = cluster.run(&command).await;
            let found: Value = serde_json::from_str(&output.stdout).unwrap();
            let counts =
                ["searched_payload_count", "undecodable_payload_count", "unknown_fields"].map(|key| &found[key]);
            assert_eq!((output.status, json!(counts)), (expected_status, expected_counts), "{command}");
            assert_eq!(list_kinds(&found), expected_kinds, "{command}");
            assert_eq!(output.stderr.lines().count(), expected_kinds.len(), "{command}");
        }
        cluster.run(&format!("search {source} --field range>1,5")).await.assert_error(2, "not a number");
    }
}

/// Returns the names in the `observers_incomplete` warning of the query of `selection`.
async fn list_incomplete_observers(cluster: &TestCluster, selection: &str) -> String {
    let answer = crate::robot_session::run_query(cluster, selection).await;
    let mut warnings = answer["warnings"].as_array().unwrap().iter();
    let message = warnings.find(|warning| warning["kind"] == "observers_incomplete").map(|warning| &warning["message"]);
    message.map_or("", |message| message.as_str().unwrap().split_once(": ").unwrap().1.trim_end_matches('.')).into()
}

#[tokio::test]
async fn query_of_a_robot_names_an_observer_that_has_not_uploaded() {
    let cluster = start_with_robots("", &["cart", "controller", "healthy", "spare"]).await;
    cluster.run("robot suspend spare").await.assert_success();
    let start = Timestamp::now();
    record_with(&cluster, "controller", "--offline", &[json!({"type": "order", "subjects": ["cart"]})]).await;
    let selection = format!("{} --robot cart", close_window(&cluster, start, &["cart", "healthy"]).await);
    assert_eq!(list_incomplete_observers(&cluster, &format!("{selection} --require-complete")).await, "controller");
    let export = cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    assert!(export.stderr.contains("a selected robot: controller"), "{export:?}");
    let answer = crate::robot_session::run_query(&cluster, &selection).await;
    let request = json!({"site": "plant", "from": answer["from"], "to": answer["to"], "robots": ["cart"]});
    let evaluated = cbb_retrieval::fetch_answer(cluster.nodes.client(), serde_json::from_value(request).unwrap()).await;
    assert_eq!(json!(evaluated.unwrap().get_summary().warnings), answer["warnings"]);

    close_window(&cluster, start, &["controller"]).await;
    assert_eq!(list_types(&crate::robot_session::run_query(&cluster, &selection).await["events"]), ["order"]);
    assert_eq!(list_incomplete_observers(&cluster, &selection).await, "");
}

#[tokio::test]
async fn query_of_a_robot_names_an_observer_only_in_the_window_of_its_loss() {
    let robots = ["cart", "crashed", "dropping"];
    let cluster = start_with_robots("", &robots).await;
    let earlier = close_window(&cluster, Timestamp::now(), &robots).await;
    let start = Timestamp::now();
    let mut agent = crate::robot_session::RunningAgent::start(&cluster, "crashed", "");
    agent.save_event(json!({"type": "tick"})).await;
    agent.kill().await;
    let oversized = json!({"type": "x".repeat(1000)});
    crate::robot_session::run_agent(&cluster, "dropping", "", &format!("{oversized}\n")).await;
    let during = close_window(&cluster, start, &robots).await;
    close_window(&cluster, start, &robots).await;
    let later = close_window(&cluster, Timestamp::now(), &robots).await;
    for (window, expected) in [(earlier, ""), (during, "crashed, dropping"), (later, "")] {
        let answer = crate::robot_session::run_query(&cluster, &window).await;
        let incomplete = Vec::from_iter(BTreeSet::from_iter(list_field(&answer["incomplete"], "robot"))).join(", ");
        let observers = list_incomplete_observers(&cluster, &format!("{window} --robot cart")).await;
        assert_eq!([incomplete, observers], [expected; 2], "{window}");
    }
}
