//! What a cluster does about a position of its control state that it has lost.

mod imports;

use super::*;
use crate::history::identity::{wait_for_problem, wait_until_healthy};
use crate::robot_session::select_since;

/// Replaces the old directory of the stopped node `index` with a copy of its data directory.
fn save_data_directory(cluster: &TestCluster, index: usize) {
    let directory = cluster.nodes.get_node_data_directory(index);
    _ = std::fs::remove_dir_all(directory.with_extension("old"));
    copy_files(directory, &directory.with_extension("old"));
}

pub(super) async fn list_gap_states(cluster: &TestCluster) -> Vec<String> {
    let list = cluster.run("gap list --format json").await.parse_json();
    list_field(&list["gaps"], "state").into_iter().map(str::to_owned).collect()
}

async fn wait_for_gap_states(cluster: &TestCluster, expected: &[&str]) {
    let has_states = async || (list_gap_states(cluster).await == expected).then_some(());
    wait_until(&format!("the gaps are {expected:?}"), has_states).await;
}

fn read_position(cluster: &TestCluster) -> Vec<u8> {
    std::fs::read(cluster.get_path("cart/position")).unwrap()
}

/// Runs the agent of `cart` until it has stored another position than `old_position`, and returns the new one.
/// A single run can end before its node has applied a change, or has offered the position.
async fn wait_for_new_position(cluster: &TestCluster, old_position: &[u8]) -> Vec<u8> {
    let refresh_position = async || {
        record_with(cluster, "cart", "", &[]).await;
        Some(read_position(cluster)).filter(|position| position != old_position)
    };
    wait_until("the robot has a new position", refresh_position).await
}

/// Has `cart` record an event, which the nodes must acknowledge. Returns the time before it.
async fn record_brake_event(cluster: &TestCluster) -> Timestamp {
    let start = Timestamp::now();
    let output = run_agent(cluster, "cart", "--drain-timeout 150", &json!({"type": "brake"}).to_string()).await;
    assert_eq!(output.status, 0, "{output:?}");
    start
}

/// Imports the old directories of the nodes at `indexes`, and asserts that the event since `start` is then served.
async fn assert_import_serves_event(cluster: &TestCluster, indexes: std::ops::Range<usize>, start: Timestamp) {
    for index in indexes {
        import_old_directory(cluster, index).await;
    }
    let selection = format!("{} --robot cart", close_window(cluster, start, &["cart"]).await);
    wait_until("the event is served", async || {
        let answer = run_query(cluster, &selection).await;
        let is_complete = answer["registry_confirmed"] == true && answer["incomplete"] == json!([]);
        (is_complete && list_types(&answer["events"]) == ["brake"]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn robot_reveals_a_rollback_without_an_archive_until_an_administrator_accepts_the_gap() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &[json!({"type": "lidar", "payload": "points"})]).await;
    cluster.run("retention set --type lidar --max-age 1s").await.assert_success();
    cluster.run("token create alice --role investigator --output alice.toml").await.assert_success();
    save_data_directories(&cluster).await;
    record_with(&cluster, "cart", "", &[]).await;
    assert_eq!(list_gap_states(&cluster).await, [""; 0]);
    cluster.run(&format!("hold create claim {}", incident.selection)).await.assert_success();
    // Only the response to its enrolment has told this robot of the later state.
    let lost_period = select_since(Timestamp::now());
    enroll_robot(&cluster, "door").await;
    roll_back_data_directories(&cluster).await;

    let door = RunningAgent::start(&cluster, "door", "--drain-timeout 0");
    wait_for_problem(&cluster, "rolled back").await;
    drop(door);
    record_brake_event(&cluster).await;
    assert_eq!(run_query(&cluster, &incident.selection).await["registry_confirmed"], false);
    assert_eq!(list_finding_kinds(&cluster).await.iter().filter(|kind| *kind == "recorder_loss").count(), 1);
    cluster.run("audit").await.assert_error(3, "gap 1");
    cluster.run("robot enroll lift --site plant --robot-dir lift").await.assert_error(2, "gap 1");
    cluster.run("gap list --config alice.toml").await.assert_error(1, "gap 1");
    let output = cluster.run("retention apply").await;
    assert!(output.status != 0 && format!("{output:?}").contains("gap 1"), "{output:?}");
    assert_eq!(list_reasons(&run_query(&cluster, &incident.selection).await), [""; 0]);

    cluster.run("token create bob --role operator --output bob.toml").await.assert_success();
    cluster.run("gap accept 1 --reason overwritten --config bob.toml").await.assert_error(1, "operator");
    cluster.run("gap accept 2 --reason overwritten").await.assert_error(2, "unknown gap 2");
    cluster.run("gap accept 1 --reason overwritten").await.assert_success();
    let start = Timestamp::now();
    assert_eq!(list_gap_states(&cluster).await, ["accepted"]);
    assert!(list_field(&list_audit_entries(&cluster).await, "action").contains(&"gap.accept"));
    enroll_robot(&cluster, "lift").await;
    let later_period = close_window(&cluster, start, &["cart", "lift"]).await;
    let periods = [
        (&incident.selection, None),
        (&lost_period, Some("registry_gap")),
        (&later_period, Some("earlier_registry_gap")),
    ];
    for (selection, expected_kind) in periods {
        let answer = run_query(&cluster, selection).await;
        assert_eq!(answer["registry_confirmed"], expected_kind != Some("registry_gap"), "{selection}");
        let search = cluster.run(&format!("search {selection} --type lidar --format json")).await.stdout;
        let search: Value = serde_json::from_str(&search).unwrap();
        for document in [answer, search, export_and_verify(&cluster, selection).await] {
            let warnings = document["warnings"].as_array().unwrap().iter();
            let warnings = warnings.filter(|warning| warning.to_string().contains("gap 1"));
            let kinds = Vec::from_iter(warnings.map(|warning| warning["kind"].as_str().unwrap()));
            assert_eq!(kinds, Vec::from_iter(expected_kind), "{selection}");
        }
    }
    cluster.run(&format!("query {later_period} --require-complete")).await.assert_success();
}

#[tokio::test]
async fn scheduled_retention_without_an_archive_waits_for_a_robot_that_saw_a_lost_hold() {
    let settings = format!("{NO_ARCHIVE}[archive]\ninterval_s = 1\nretention_interval_s = 1\n");
    let cluster = start_with_robots(&settings, &["cart"]).await;
    let incident = Incident::record(&cluster, &[json!({"type": "brake", "payload": "hard"})]).await;
    cluster.run("retention set --type brake --max-age 1d").await.assert_success();
    save_data_directories(&cluster).await;
    cluster.run(&format!("hold create claim {}", incident.selection)).await.assert_success();
    let (position, _agent) = (read_position(&cluster), RunningAgent::start(&cluster, "cart", ""));
    wait_until("the robot has a later position", async || (read_position(&cluster) != position).then_some(())).await;
    cluster.nodes.stop().await.unwrap();
    let faults = NodeFaults { clock_offset_ns: 8 * DAY_NS, ..NodeFaults::default() };
    faults.write_file(&cluster.get_path("cluster/faults.json")).unwrap();
    roll_back_data_directories(&cluster).await;

    for index in 0..3 {
        crate::node_faults::wait_for_problem(&cluster, index, "retention fails").await;
    }
    assert_eq!(list_gap_states(&cluster).await, ["open"]);
    assert_eq!(list_reasons(&run_query(&cluster, &incident.selection).await), [""; 0]);
}

#[tokio::test]
async fn rolled_back_cluster_acknowledges_events_that_an_import_serves_after_the_return() {
    for settings in [NO_ARCHIVE, DIRECTORY_ARCHIVE] {
        let cluster = start_with_robots(settings, &["cart"]).await;
        let first_position = read_position(&cluster);
        save_data_directories(&cluster).await;
        enroll_robot(&cluster, "door").await;
        let later_position = wait_for_new_position(&cluster, &first_position).await;
        restart_nodes(&cluster, swap_with_old_directory).await;
        let start = record_brake_event(&cluster).await;
        wait_for_gap_states(&cluster, &["open"]).await;
        wait_for_new_position(&cluster, &later_position).await;

        restart_nodes(&cluster, swap_with_old_directory).await;
        record_with(&cluster, "cart", "", &[]).await;
        wait_for_gap_states(&cluster, &["open"]).await;
        assert_eq!(cluster.run(&format!("query {} --require-complete", select_since(start))).await.status, 3);
        assert_import_serves_event(&cluster, 0..3, start).await;
        assert_eq!(list_gap_states(&cluster).await, ["closed"]);
    }
}

#[tokio::test]
async fn import_of_the_later_disks_closes_the_gap_and_resumes_archiving() {
    let cluster = start_with_old_directories().await;
    let start = record_brake_event(&cluster).await;
    restart_nodes(&cluster, swap_with_old_directory).await;
    wait_for_gap_states(&cluster, &["open"]).await;
    cluster.run("gap accept 1 --reason overwritten").await.assert_error(2, "the archive has the lost control state");

    assert_import_serves_event(&cluster, 0..3, start).await;
    assert_eq!(list_gap_states(&cluster).await, ["closed"]);
    record_with(&cluster, "door", "", &[]).await;
    archive_everything(&cluster).await;
}

/// Returns the types of the events since `start`, each with whether node `index` serves its payload.
async fn list_served_payloads(cluster: &TestCluster, index: usize, start: Timestamp) -> Vec<(String, bool)> {
    let query = json!({"selection": {"site": "plant", "from": start.to_string(), "to": Timestamp::now().to_string()}});
    let client = cluster.nodes.client().with_single_endpoint(index);
    let answer: Value = wait_until("the node answers", async || client.post_json("/v1/query", &query).await.ok()).await;
    let describe = |event: &Value| (event["type"].as_str().unwrap().to_owned(), event["payload_base64"].is_string());
    answer["events"].as_array().unwrap().iter().map(describe).collect()
}

#[tokio::test]
async fn rolled_back_cluster_withholds_the_payloads_that_the_archived_state_has_expired() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await, Timestamp::now());
    let create_event = |name| json!({"type": name, "payload": "secret"});
    record_with(&cluster, "cart", "", &[create_event("stored"), create_event("kept")]).await;
    save_data_directories(&cluster).await;
    record_with(&cluster, "cart", "--offline", &[create_event("resent")]).await;
    copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    record_with(&cluster, "cart", "", &[]).await;
    cluster.run("retention set --type stored --type resent --max-age 1s").await.assert_success();
    let expected = [("stored", false), ("kept", true), ("resent", false)].map(|(name, flag)| (name.to_owned(), flag));
    wait_until("the payloads have expired", async || {
        cluster.run("retention apply").await.assert_success();
        (list_served_payloads(&cluster, 0, start).await == expected).then_some(())
    })
    .await;
    restart_nodes(&cluster, swap_with_old_directory).await;

    let is_withholding = async || cluster.run("status").await.stdout.contains("another history has expired");
    record_with(&cluster, "image", "", &[]).await;
    wait_until("the expiries are deferred", async || is_withholding().await.then_some(())).await;
    for index in 0..3 {
        let is_whole = |payloads: &Vec<_>| payloads.len() == expected.len();
        let list_all = async || Some(list_served_payloads(&cluster, index, start).await).filter(is_whole);
        assert_eq!(wait_until("the resent event is listed", list_all).await, expected);
    }
    assert_eq!(list_gap_states(&cluster).await, ["open"]);
    assert!(is_withholding().await);

    for index in 0..3 {
        import_old_directory(&cluster, index).await;
    }
    wait_until("the expiries are committed", async || (!is_withholding().await).then_some(())).await;
    assert_eq!(list_served_payloads(&cluster, 0, start).await, expected);
}

async fn has_pending_import(cluster: &TestCluster) -> bool {
    let output = cluster.run("status").await;
    assert!(output.stdout.contains("Robots"), "{output:?}");
    output.stdout.contains("abandon-import")
}

pub(super) async fn import_old_directories(cluster: &TestCluster) {
    for index in 0..3 {
        import_old_directory(cluster, index).await;
    }
}

async fn import_old_directory(cluster: &TestCluster, index: usize) {
    let directory = cluster.nodes.get_node_data_directory(index).with_extension("old");
    cluster.run(&format!("node import {}", directory.display())).await.assert_success();
}

#[tokio::test]
async fn one_disk_of_a_lost_history_returns_its_audit_entries_and_leaves_the_events_of_the_others_unavailable() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    save_data_directories(&cluster).await;
    cluster.run("site create yard").await.assert_success();
    let lost_entries = wait_until_audit_committed(&cluster).await;
    let third_node = cluster.nodes.client().with_single_endpoint(2);
    let has_site =
        async || third_node.get_json::<Value>("/v1/sites").await.ok()?.to_string().contains("yard").then_some(());
    wait_until("the third node has the later state", has_site).await;
    cluster.nodes.stop_node(2).await.unwrap();
    let start = record_brake_event(&cluster).await;
    let selection = select_since(start);
    restart_nodes(&cluster, swap_with_old_directory).await;

    import_old_directory(&cluster, 2).await;
    let answer = run_query(&cluster, &selection).await;
    assert_eq!((&answer["events"], list_reasons(&answer)), (&json!([]), vec!["cart replicas_unavailable".to_owned()]));
    assert!(has_pending_import(&cluster).await);

    import_old_directory(&cluster, 0).await;
    assert!(!has_pending_import(&cluster).await);
    assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["brake"]);
    let entries = list_audit_entries(&cluster).await;
    assert!(lost_entries.iter().any(|entry| entry["action"] == "site.create"));
    assert!(lost_entries.iter().all(|entry| entries.as_array().unwrap().contains(entry)), "{entries}");
}

#[tokio::test]
async fn robot_that_is_already_connected_ends_its_wait_for_the_disks_of_a_lost_history() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    save_data_directories(&cluster).await;
    cluster.run("site create yard").await.assert_success();
    record_brake_event(&cluster).await;
    restart_nodes(&cluster, swap_with_old_directory).await;
    let _agent = RunningAgent::start(&cluster, "cart", "");
    wait_until("the robot has declared the lost entries", async || {
        cluster.run("findings").await.stdout.contains("no replica holds them").then_some(())
    })
    .await;
    import_old_directory(&cluster, 0).await;
    wait_until("the import has ended", async || (!has_pending_import(&cluster).await).then_some(())).await;
}

/// The three nodes see the same as a warehouse that is cut off.
#[tokio::test]
async fn rolled_back_minority_acknowledges_events_that_are_served_once_it_reaches_the_others() {
    let (cluster, indexes) = (TestCluster::start_with(6, DIRECTORY_ARCHIVE).await, 3..6);
    for index in indexes.clone() {
        cluster.run(&format!("node update node-{} --label location=plant", index + 1)).await.assert_success();
    }
    cluster.run("site update plant --placement-label location=plant").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    record_with(&cluster, "cart", "", &[]).await;
    wait_until("the other nodes have a majority of the votes", async || {
        let list = cluster.run("node list --format json").await.parse_json();
        list_field(&list["nodes"], "role")[3..].contains(&"follower").then_some(())
    })
    .await;
    wait_until_healthy(&cluster).await;
    archive_everything(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    indexes.clone().for_each(|index| save_data_directory(&cluster, index));
    cluster.run("cluster start --data-dir cluster").await.assert_success();
    enroll_robot(&cluster, "door").await;
    record_with(&cluster, "door", "", &[]).await;
    archive_everything(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    for index in indexes {
        swap_with_old_directory(cluster.nodes.get_node_data_directory(index));
        cluster.nodes.start_node(index).await.unwrap();
    }
    let start = record_brake_event(&cluster).await;
    cluster.run("cluster start --data-dir cluster").await.assert_success();
    assert_import_serves_event(&cluster, 0..0, start).await;
    assert_eq!(list_gap_states(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn hold_without_its_marker_is_in_force_and_exits_3() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let hold = format!("hold create {} claim", select_since(Timestamp::now()));
    cluster.run(&format!("{hold}-1")).await.assert_success();
    find_files(&cluster, "/identity/").iter().for_each(|(_, path)| std::fs::remove_file(path).unwrap());
    cluster.run(&format!("{hold}-2")).await.assert_error(3, "the archive has no marker");
    assert!(cluster.run("hold list").await.assert_success().stdout.contains("claim-2"));
    cluster.run("robot enroll door --site plant --robot-dir door").await.assert_error(0, "the archive has no marker");
}

#[tokio::test]
async fn restore_names_the_period_of_a_node_that_was_declared_lost() {
    let cluster = start_with_robots(NO_ARCHIVE, &["door"]).await;
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    let start = record_brake_event(&cluster).await;
    let selection = close_window(&cluster, start, &["cart", "door"]).await;
    cluster.nodes.stop_node(2).await.unwrap();
    for index in 0..2 {
        destroy_node(&cluster, index).await;
    }
    crate::operations::backup::restore_directories(&cluster, 0).await;
    futures::future::try_join_all((0..2).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    let declare_lost = async || (cluster.run("node declare-lost node-3").await.status == 0).then_some(());
    wait_until("the node is declared lost", declare_lost).await;
    let create_site = async || (cluster.run("site create yard").await.status == 0).then_some(());
    wait_until("the restore is complete", create_site).await;

    assert_eq!(list_gap_states(&cluster).await, ["accepted"]);
    cluster.run(&format!("query {selection} --require-complete")).await.assert_error(3, "gap 1");
    assert!(list_finding_kinds(&cluster).await.contains(&"recorder_loss".to_owned()));
}

#[tokio::test]
async fn restore_reports_logged_events_that_were_not_archived() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    Incident::record(&cluster, &[json!({"type": "brake"})]).await;
    cluster.run("backup --output backup").await.assert_success();
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    let is_reported = async || cluster.run("findings").await.stdout.contains("may be lost").then_some(());
    wait_until("the loss has a finding", is_reported).await;
}
