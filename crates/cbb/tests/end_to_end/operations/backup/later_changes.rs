//! Restores of a cluster whose layout, rules or clocks differ from those of its backup.

use cbb_fleet_simulator::NodeFaults;
use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use super::surviving_disks::assert_only_restore_gaps;
use super::{destroy_node, format_restore, restore_cluster, restore_cluster_on};
use crate::harness::{TestCluster, list_field, wait_until};
use crate::investigation::list_reasons;
use crate::node_faults::{FAULT_SETTING, set_faults};
use crate::operations::{list_nodes, list_shards};
use crate::robot_session::{enroll_robot, list_finding_kinds, run_agent, run_query, select_since};
use crate::transparency::{export_until, start_witness};

/// Records an event whose type is the name of `robot`, and waits until each replica has it and each node the same state.
async fn record_everywhere(cluster: &TestCluster, robot: &str) {
    run_agent(cluster, robot, "", &json!({"type": robot}).to_string()).await.assert_success();
    wait_until("every replica has the event", async || {
        let status = cluster.run("status --format json").await.parse_json();
        let mut versions = status["nodes"].as_array().unwrap().iter().map(|node| &node["details"]["control_version"]);
        let first_version = versions.next();
        let is_replicated = cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0;
        (is_replicated && versions.all(|version| Some(version) == first_version)).then_some(())
    })
    .await;
}

/// Waits for the event of `robot`. Until then, each answer must say that replicas are unavailable.
async fn wait_for_event(cluster: &TestCluster, start: Timestamp, site: &str, robot: &str) {
    wait_until("the event is served", async || {
        let answer = run_query(cluster, &select_since(start).replace("plant", site)).await;
        let is_served = list_field(&answer["events"], "type").contains(&robot);
        assert!(is_served || list_field(&answer["incomplete"], "reason").contains(&"replicas_unavailable"), "{answer}");
        is_served.then_some(())
    })
    .await;
}

async fn label_nodes(cluster: &TestCluster, names: impl IntoIterator<Item = String>) {
    for name in names {
        cluster.run(&format!("node update {name} --label region=north")).await.assert_success();
    }
}

#[tokio::test]
async fn old_voters_follow_a_control_state_that_is_restored_on_another_node() {
    let cluster = TestCluster::start_with(4, "").await;
    cluster.run("backup --output backup").await.assert_success();
    let get_origin = async |index| {
        cluster.nodes.client().with_single_endpoint(index).get_json::<Value>("/v1/log").await.unwrap()["origin"].take()
    };
    let old_origin = get_origin(0).await;
    cluster.nodes.stop().await.unwrap();
    restore_cluster_on(&cluster, 3).await;
    let origin = get_origin(3).await;
    assert_ne!(origin, old_origin);
    for index in 0..3 {
        assert_eq!(get_origin(index).await, origin);
    }
}

#[tokio::test]
async fn surviving_disk_returns_a_labelled_site_and_a_longer_retention_rule() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    cluster.run("retention set --other-types --max-age 5d").await.assert_success();
    cluster.run("backup --output backup").await.assert_success();
    cluster.run("retention set --other-types --max-age 13mo").await.assert_success();
    label_nodes(&cluster, (1..=3).map(|id| format!("node-{id}"))).await;
    cluster.run("site create depot --placement-label region=north").await.assert_success();
    cluster.run("robot enroll cart --site depot --robot-dir cart").await.assert_success();
    record_everywhere(&cluster, "cart").await;
    cluster.nodes.stop_node(2).await.unwrap();
    for index in 0..2 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;

    let policy = cluster.run("retention list --format json").await.parse_json();
    assert_eq!(policy["default_max_age_seconds"], 397 * 86_400);
    wait_for_event(&cluster, start, "depot", "cart").await;
    assert!(list_nodes(&cluster).await.iter().all(|node| node["labels"] == json!({"region": "north"})));
}

#[tokio::test]
async fn restore_reads_new_and_moved_shards_from_the_nodes_that_have_their_data() {
    let (cluster, start) = (TestCluster::start_with(6, "").await, Timestamp::now());
    enroll_robot(&cluster, "cart").await;
    cluster.run("backup --output backup").await.assert_success();
    let old_replicas = list_shards(&cluster).await[0]["replicas"].as_array().unwrap().clone();
    let other_nodes = (1..=6).map(|id| format!("node-{id}")).filter(|name| !old_replicas.contains(&json!(name)));
    label_nodes(&cluster, other_nodes).await;
    cluster.run("site update plant --placement-label region=north").await.assert_success();
    wait_until("the shard has left its nodes", async || {
        let shard = list_shards(&cluster).await.remove(0);
        let has_moved = shard["replicas"].as_array().unwrap().iter().all(|name| !old_replicas.contains(name));
        (has_moved && shard["copying"] == json!([])).then_some(())
    })
    .await;
    cluster.run("site create depot").await.assert_success();
    cluster.run("robot enroll gate --site depot --robot-dir gate").await.assert_success();
    for robot in ["cart", "gate"] {
        record_everywhere(&cluster, robot).await;
    }
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;

    for (site, robot) in [("plant", "cart"), ("depot", "gate")] {
        wait_for_event(&cluster, start, site, robot).await;
        record_everywhere(&cluster, robot).await;
    }
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn restore_is_dated_by_the_nodes_and_not_by_the_machine_that_runs_it() {
    let (cluster, offset) = (TestCluster::start_with(3, FAULT_SETTING).await, SignedDuration::from_hours(30 * 24));
    cluster.run("backup --output backup").await.assert_success();
    cluster.nodes.stop().await.unwrap();
    let faults = NodeFaults { clock_offset_ns: offset.as_nanos() as i64, ..Default::default() };
    (0..3).for_each(|index| set_faults(&cluster, index, faults.clone()));
    let stop_time = Timestamp::now() + offset;
    restore_cluster(&cluster).await;
    cluster.run(&format!("audit --from {stop_time}")).await.assert_error(3, "the cluster was restored");
    cluster.run(&format!("audit --from {}", Timestamp::now() + offset)).await.assert_success();
}

#[tokio::test]
async fn enrolment_after_a_restore_waits_for_the_disk_that_may_know_the_robot() {
    let (cluster, start) = (TestCluster::start_with(5, "").await, Timestamp::now());
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    record_everywhere(&cluster, "cart").await;
    let replicas = list_shards(&cluster).await[0]["replicas"].to_string();
    let survivor = (1..5).find(|index| replicas.contains(&format!("node-{}", index + 1))).unwrap();
    let others = (0..5).filter(|index| *index != survivor);
    cluster.nodes.stop_node(survivor).await.unwrap();
    for index in others.clone() {
        destroy_node(&cluster, index).await;
    }
    for index in 0..5 {
        cluster.run(&format_restore(index, if index == 0 { "--control-state" } else { "" })).await.assert_success();
    }
    for index in others {
        cluster.nodes.start_node(index).await.unwrap();
    }
    let enrolment = "robot enroll cart --site plant --robot-dir cart";
    wait_until("the refusal names the node", async || {
        let output = cluster.run(enrolment).await.assert_error(1, "");
        output.stderr.contains(&format!("awaited_nodes=[node-{}]", survivor + 1)).then_some(())
    })
    .await;
    assert_eq!(run_query(&cluster, &select_since(start)).await["registry_confirmed"], false);
    wait_until("a node refuses the robot's key", async || {
        let output = run_agent(&cluster, "cart", "--drain-timeout 5", "").await;
        output.stderr.contains("is not enrolled").then_some(())
    })
    .await;
    cluster.nodes.start_node(survivor).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    cluster.run(enrolment).await.assert_success();
    // One disk of five cannot show that the period before the restore had no other robot.
    assert_eq!(run_query(&cluster, &select_since(start)).await["registry_confirmed"], false);
    wait_until("a window after the restore has a confirmed registry", async || {
        let now = Timestamp::now();
        (run_query(&cluster, &format!("--site plant --from {now} --to {now}")).await["registry_confirmed"] == true)
            .then_some(())
    })
    .await;
    wait_for_event(&cluster, start, "plant", "cart").await;
    assert_only_restore_gaps(&cluster).await;
}

#[tokio::test]
async fn new_disks_do_not_answer_for_a_robot_that_a_surviving_disk_adds_to_their_shard() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "gate").await;
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    record_everywhere(&cluster, "cart").await;
    cluster.nodes.stop_node(2).await.unwrap();
    for index in 0..2 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    let query = json!({"selection": {"site": "plant", "from": start.to_string(), "to": Timestamp::now().to_string()}});
    for index in 0..3 {
        let answer: Value =
            cluster.nodes.client().with_single_endpoint(index).post_json("/v1/query", &query).await.unwrap();
        assert_eq!(list_field(&answer["events"], "type"), ["cart"], "{answer}");
    }
}

/// Restores all nodes, and starts those whose disks are lost.
async fn restore_without_last_node(cluster: &TestCluster) {
    cluster.nodes.stop_node(2).await.unwrap();
    for index in 0..2 {
        destroy_node(cluster, index).await;
    }
    for index in 0..3 {
        cluster.run(&format_restore(index, if index == 0 { "--control-state" } else { "" })).await.assert_success();
    }
    for index in 0..2 {
        cluster.nodes.start_node(index).await.unwrap();
    }
}

/// Enrols a robot again in `site`, without its `removed_directory`, while the only node that knew it is declared lost.
/// Returns the selection of its earlier events too.
async fn enroll_again_without_node(
    node_settings: &str,
    site: &str,
    removed_directory: Option<&str>,
) -> (TestCluster, String) {
    let (cluster, start) = (TestCluster::start_with(3, node_settings).await, Timestamp::now());
    enroll_robot(&cluster, "gate").await;
    cluster.run("site create yard").await.assert_success();
    cluster.run("robot enroll crane --site yard --robot-dir crane").await.assert_success();
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    run_agent(&cluster, "cart", "", &json!({"type": "old_key"}).to_string()).await.assert_success();
    run_agent(&cluster, "cart", "", &json!({"command": "rotate_key"}).to_string()).await.assert_success();
    record_everywhere(&cluster, "cart").await;
    let earlier_selection = select_since(start);
    restore_without_last_node(&cluster).await;
    if let Some(directory) = removed_directory {
        std::fs::remove_dir_all(cluster.get_path(directory)).unwrap();
    }
    for command in ["node declare-lost node-3", &format!("robot enroll cart --site {site} --robot-dir cart")] {
        wait_until(command, async || (cluster.run(command).await.status == 0).then_some(())).await;
    }
    (cluster, earlier_selection)
}

async fn start_lost_node(cluster: &TestCluster) {
    cluster.nodes.start_node(2).await.unwrap();
    let directory = cluster.nodes.get_node_data_directory(2).join("superseded");
    wait_until("the records have moved", async || directory.read_dir().unwrap().next().is_none().then_some(())).await;
}

async fn assert_lost_node_returns_events(site: &str, removed_directory: Option<&str>) {
    let (cluster, earlier_selection) = enroll_again_without_node("", site, removed_directory).await;
    let _witness = start_witness(&cluster, "insurer").await;
    run_agent(&cluster, "cart", "", "").await.assert_success();
    let later_start = Timestamp::now();
    run_agent(&cluster, "cart", "", &json!({"type": "new_id"}).to_string()).await.assert_success();
    let later_selection = format!("--site {site} --from {later_start} --to {}", Timestamp::now());
    export_until(&cluster, &later_selection, "events.cbb", "witnessed_before").await;

    start_lost_node(&cluster).await;
    assert_eq!(run_query(&cluster, &earlier_selection.replace("plant", "yard")).await["events"], json!([]));
    let (site_and_start, _) = earlier_selection.split_once(" --to ").unwrap();
    let whole_selection = format!("{site_and_start} --to {}", later_selection.split_once(" --to ").unwrap().1);
    let whole_types = &["old_key", "cart", "new_id"][..if site == "plant" { 3 } else { 2 }];
    for (selection, expected_types) in
        [(earlier_selection, &["old_key", "cart"][..]), (later_selection, &["new_id"]), (whole_selection, whole_types)]
    {
        assert_eq!(list_field(&run_query(&cluster, &selection).await["events"], "type"), expected_types);
        export_until(&cluster, &selection, "events.cbb", "witnessed_before").await;
    }
    let findings = cluster.run("findings --format json").await.stdout;
    assert!(!findings.contains("cannot be recovered"), "{findings}");
}

#[tokio::test]
async fn node_that_was_declared_lost_returns_the_events_of_a_robot_that_was_enrolled_again() {
    assert_lost_node_returns_events("plant", None).await;
}

#[tokio::test]
async fn node_that_was_declared_lost_returns_the_events_of_a_wiped_spool() {
    assert_lost_node_returns_events("plant", Some("cart/spool")).await;
}

#[tokio::test]
async fn node_that_was_declared_lost_returns_the_events_of_a_replaced_robot() {
    assert_lost_node_returns_events("plant", Some("cart")).await;
}

#[tokio::test]
async fn node_that_was_declared_lost_returns_the_events_of_another_site() {
    assert_lost_node_returns_events("yard", None).await;
}

#[tokio::test]
async fn awaited_node_reports_no_loss_for_the_robots_of_its_superseded_state() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "gate").await;
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    record_everywhere(&cluster, "cart").await;
    restore_without_last_node(&cluster).await;
    for command in ["node declare-lost node-3", "site create yard"] {
        wait_until(command, async || (cluster.run(command).await.status == 0).then_some(())).await;
    }
    // An empty disk beside the lost node starts an import that awaits both.
    cluster.nodes.stop_node(1).await.unwrap();
    std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(1)).unwrap();
    cluster.nodes.start_node(1).await.unwrap();
    let is_awaited = async || cluster.run("status").await.stdout.contains("node-3; start these nodes");
    wait_until("an import awaits the node", async || is_awaited().await.then_some(())).await;

    start_lost_node(&cluster).await;
    wait_until("the disk is imported", async || (!is_awaited().await).then_some(())).await;
    wait_for_event(&cluster, start, "plant", "cart").await;
    let findings = cluster.run("findings --format json").await.assert_success().stdout;
    assert!(!findings.contains("omitted"), "{findings}");
}

#[tokio::test]
async fn robot_whose_name_another_site_has_taken_is_served_as_a_namesake() {
    let (cluster, selection) = enroll_again_without_node("", "yard", Some("cart")).await;
    let _witness = start_witness(&cluster, "insurer").await;
    run_agent(&cluster, "gate", "", "").await.assert_success();
    start_lost_node(&cluster).await;

    for selection in [selection.clone(), format!("{selection} --robot cart")] {
        let answer = run_query(&cluster, &selection).await;
        assert_eq!(list_field(&answer["events"], "type"), ["old_key", "cart"]);
        let name = list_field(&answer["events"], "robot")[0];
        assert_eq!(name, format!("cart~{}", &list_field(&answer["events"], "chain")[0][..12]));
        let search = cluster.run(&format!("search {selection} --type cart --format json")).await.parse_json();
        assert_eq!(list_field(&search["events"], "robot"), [name]);
        export_until(&cluster, &selection, "events.cbb", "witnessed_before").await;
        let offline_answer = run_query(&cluster, "--bundle events.cbb --trust-root root.json").await;
        assert_eq!(list_field(&offline_answer["events"], "robot"), [name; 2]);
    }
    assert_eq!(run_query(&cluster, &selection.replace("plant", "yard")).await["events"], json!([]));
    record_everywhere(&cluster, "cart").await;
    assert_eq!(list_finding_kinds(&cluster).await.iter().filter(|kind| *kind != "recorder_loss").count(), 0);
    cluster.run("robot enroll gate~0123456789ab --site yard --robot-dir other").await.assert_error(2, "namesake");
    let answer = run_query(&cluster, &selection).await;
    cluster.run(&format!("robot retire {}", list_field(&answer["events"], "robot")[0])).await.assert_success();
}

#[tokio::test]
async fn robot_that_was_enrolled_again_is_unavailable_until_its_records_have_moved() {
    let (cluster, selection) = enroll_again_without_node(FAULT_SETTING, "plant", Some("cart")).await;
    for index in 0..2 {
        cluster.nodes.wait_until_node_ready(index).await.unwrap();
    }
    run_agent(&cluster, "gate", "", "").await.assert_success();
    // Full disks accept the merge of the two robots, and delay the move of the records.
    (0..3).for_each(|index| {
        set_faults(&cluster, index, NodeFaults { available_bytes: Some(100 << 20), ..NodeFaults::default() })
    });
    for index in 0..2 {
        crate::node_faults::wait_for_problem(&cluster, index, "disk is full").await;
    }
    cluster.nodes.start_node(2).await.unwrap();
    let answer = wait_until("an answer has the merged robot", async || {
        let answer = run_query(&cluster, &selection).await;
        answer["selected"].as_array().unwrap().contains(&json!("cart")).then_some(answer)
    })
    .await;
    assert_eq!(answer["events"], json!([]));
    assert!(list_reasons(&answer).contains(&"cart replicas_unavailable".to_owned()), "{answer}");
    assert!(cluster.run("status").await.stdout.contains("has not ended"));
    (0..3).for_each(|index| set_faults(&cluster, index, NodeFaults::default()));
    wait_for_event(&cluster, Timestamp::UNIX_EPOCH + SignedDuration::from_hours(1), "plant", "cart").await;
}

/// Returns a robot from a node that was declared lost, and that reaches its peers while they cannot reach it.
async fn assert_returned_node_sends_its_records(is_shard_in_backup: bool) {
    let (cluster, start) = (TestCluster::start_with(3, FAULT_SETTING).await, Timestamp::now());
    if is_shard_in_backup {
        enroll_robot(&cluster, "gate").await;
    }
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    record_everywhere(&cluster, "cart").await;
    restore_without_last_node(&cluster).await;
    for command in ["node declare-lost node-3", "site create yard"] {
        wait_until(command, async || (cluster.run(command).await.status == 0).then_some(())).await;
    }
    let cuts = [(cluster.nodes.get_node_config(2).listen_address.to_string(), Default::default())].into();
    let faults = NodeFaults { cuts, ..NodeFaults::default() };
    for index in 0..2 {
        // A start reads the faults before it opens a connection.
        cluster.nodes.stop_node(index).await.unwrap();
        set_faults(&cluster, index, faults.clone());
        cluster.nodes.start_node(index).await.unwrap();
        cluster.nodes.wait_until_node_ready(index).await.unwrap();
    }
    start_lost_node(&cluster).await;

    // The replicas cannot copy from the node. The node has sent its records, and new events are saved.
    let other_types = Vec::from_iter(is_shard_in_backup.then_some("gate"));
    for robot in &other_types {
        run_agent(&cluster, robot, "", &json!({"type": robot}).to_string()).await.assert_success();
    }
    let selection = json!({"site": "plant", "from": start.to_string(), "to": Timestamp::now().to_string()});
    let query = json!({"selection": selection});
    let answer: Value = cluster.nodes.client().with_single_endpoint(0).post_json("/v1/query", &query).await.unwrap();
    assert_eq!(list_field(&answer["events"], "type"), [&["cart"][..], &other_types].concat());

    (0..2).for_each(|index| set_faults(&cluster, index, NodeFaults::default()));
    wait_for_event(&cluster, start, "plant", "cart").await;
    record_everywhere(&cluster, "cart").await;
    wait_until("the replicas have copied from the node", async || {
        list_shards(&cluster).await.iter().all(|shard| shard["copying"] == json!([])).then_some(())
    })
    .await;
    cluster.nodes.kill_node(2).await.unwrap();
    let answer = run_query(&cluster, &select_since(start)).await;
    assert_eq!(list_field(&answer["events"], "type"), [&["cart"][..], &other_types, &["cart"]].concat());
    assert!(!list_field(&answer["incomplete"], "reason").contains(&"replicas_unavailable"), "{answer}");
    assert_only_restore_gaps(&cluster).await;
}

#[tokio::test]
async fn robot_that_returns_to_a_shard_of_the_backup_is_served_although_its_node_is_unreachable() {
    assert_returned_node_sends_its_records(true).await;
}

#[tokio::test]
async fn robot_that_returns_to_a_new_shard_is_served_although_its_node_is_unreachable() {
    assert_returned_node_sends_its_records(false).await;
}

#[tokio::test]
async fn node_that_was_declared_lost_returns_its_witness_times() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    let _witness = start_witness(&cluster, "insurer").await;
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    record_everywhere(&cluster, "cart").await;
    let selection = select_since(start);
    let get_witness_time = async || -> Timestamp {
        let report = export_until(&cluster, &selection, "events.cbb", "witnessed_before").await;
        report["ranges"][0]["witnessed_before"].as_str().unwrap().parse().unwrap()
    };
    let expected_time = get_witness_time().await;
    restore_without_last_node(&cluster).await;
    for command in ["node declare-lost node-3", "site create yard"] {
        wait_until(command, async || (cluster.run(command).await.status == 0).then_some(())).await;
    }
    wait_until("a new cosignature has a later time", async || {
        (Timestamp::now() > expected_time + SignedDuration::from_secs(2)).then_some(())
    })
    .await;
    start_lost_node(&cluster).await;
    let _later_witness = start_witness(&cluster, "notary").await;
    wait_for_event(&cluster, start, "plant", "cart").await;
    assert_eq!(get_witness_time().await, expected_time, "the events lost their witness time");
}
