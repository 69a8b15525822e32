//! The audit log under failures and edits.

use std::path::PathBuf;

use serde_json::Value;

use crate::harness::{TestCluster, list_field, wait_until};
use crate::node_faults::{FAULT_SETTING, cut_links, set_faults};

const SELECTION: &str = "--site plant --from 2027-01-01T00:00:00Z --to 2027-01-01T00:00:30Z";
const START: &str = "cluster start --data-dir cluster";

async fn wait_until_committed(cluster: &TestCluster) -> Value {
    let list_committed = async || {
        let entries = cluster.run("audit --format json").await.parse_json()["entries"].take();
        entries.as_array().unwrap().iter().all(|entry| entry["committed"] == true).then_some(entries)
    };
    wait_until("every entry is committed", list_committed).await
}

/// Records three acts in one chain, waits until all nodes have it, and returns its files and their text.
async fn record_chain(cluster: &TestCluster) -> ([PathBuf; 3], String) {
    let client = cluster.nodes.client().with_single_endpoint(1);
    for name in ["depot", "secret", "yard"] {
        client.post_json::<Value>("/v1/sites", &serde_json::json!({ "name": name })).await.unwrap();
    }
    let entries = wait_until_committed(cluster).await;
    let file_name = format!("audit/{}.log", list_field(&entries, "chain").last().unwrap());
    let paths = [0, 1, 2].map(|index| cluster.nodes.get_node_data_directory(index).join(&file_name));
    let text = std::fs::read_to_string(&paths[1]).unwrap();
    wait_until_copies_equal(&paths, &text).await;
    (paths, text)
}

async fn wait_until_copies_equal(paths: &[PathBuf], expected: &str) {
    let are_equal = async || {
        paths.iter().all(|path| std::fs::read_to_string(path).is_ok_and(|text| text == expected)).then_some(())
    };
    wait_until("all copies are equal", are_equal).await;
}

/// Returns the actions of `entries`, which were each requested once, and asserts that no node has recorded one twice.
/// A client also sends its request to another node if the first is slow, and both record it.
fn list_requested_actions(entries: &Value) -> Vec<&str> {
    let (mut actions, mut records) = (Vec::new(), std::collections::BTreeSet::new());
    for (action, node) in list_field(entries, "action").into_iter().zip(list_field(entries, "node")) {
        assert!(records.insert((action, node)), "{node} has recorded {action} twice: {entries}");
        actions.extend((!actions.contains(&action)).then_some(action));
    }
    actions
}

#[tokio::test]
async fn records_who_queried_and_exported_also_without_a_raft_majority() {
    let cluster = TestCluster::start().await;
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    cluster.run("token create alice --role investigator --output alice.toml").await.assert_success();
    cluster.run(&format!("export {SELECTION} --output bundle --config alice.toml")).await.assert_success();
    let report = cluster.run("verify bundle --trust-root cluster/trust-root.json").await.assert_success();
    assert!(report.stdout.contains("alice"), "{report:?}");

    cluster.nodes.kill_node(1).await.unwrap();
    cluster.nodes.kill_node(2).await.unwrap();
    cluster.run(&format!("query {SELECTION} --config alice.toml")).await.assert_success();
    let output = cluster.run("audit --user alice --format json").await.assert_error(3, "node-2, node-3 did not answer");
    let entries = serde_json::from_str::<Value>(&output.stdout).unwrap()["entries"].take();
    assert_eq!(list_requested_actions(&entries), ["export", "query"]);
    assert_eq!(entries.as_array().unwrap().last().unwrap()["committed"], false);

    // The only copy of the last entry must survive its writer's crash, and then its disk.
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.run(START).await.assert_success();
    let entries = wait_until_committed(&cluster).await;
    assert_eq!(list_requested_actions(&entries), ["site.create", "robot.enroll", "token.create", "export", "query"]);
    let last_entries = entries.as_array().unwrap().last_chunk::<2>().unwrap();
    assert_eq!(last_entries[1]["action"], "query");
    let file_name = format!("audit/{}.log", last_entries[1]["chain"].as_str().unwrap());
    let paths = [0, 1, 2].map(|index| cluster.nodes.get_node_data_directory(index).join(&file_name));
    let [original, copies @ ..] = paths.map(|path| std::fs::read(path).ok());
    assert!(copies.contains(&original), "an entry was committed with one copy");
    cluster.nodes.kill_node(0).await.unwrap();
    std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(0)).unwrap();
    let output = cluster.run("audit --format json").await.assert_error(3, "node-1 did not answer");
    assert_eq!(serde_json::from_str::<Value>(&output.stdout).unwrap()["entries"], entries);
    assert_eq!(output.stderr.lines().count(), 1, "{output:?}");
    cluster.run(START).await.assert_success();
    assert_eq!(wait_until_committed(&cluster).await, entries);

    let newest = cluster.run("audit --limit 2 --format json").await.parse_json();
    assert_eq!((&newest["entries"], &newest["truncated"]), (&Value::from(&last_entries[..]), &true.into()));
    cluster.run("audit --from yesterday").await.assert_error(2, "RFC 3339");
}

#[tokio::test]
async fn node_with_a_full_disk_continues_one_chain_and_stores_it_afterwards() {
    let cluster = TestCluster::start_with(3, FAULT_SETTING).await;
    let client = cluster.nodes.client().with_single_endpoint(0);
    let selection = serde_json::json!({"site": "plant", "from": "2027-01-01T00:00:00Z", "to": "2027-01-01T00:00:30Z"});
    let request = cbb_api::Request::post("/v1/query", &serde_json::json!({"selection": selection}));
    let run_query = async || wait_until("a query succeeds", async || client.fetch_bytes(&request).await.ok()).await;
    run_query().await;
    set_faults(&cluster, 0, cbb_fleet_simulator::NodeFaults { available_bytes: Some(0), ..Default::default() });
    for _ in 0..5 {
        run_query().await;
    }
    set_faults(&cluster, 0, Default::default());
    run_query().await;
    let entries = wait_until("every query is committed", async || {
        let output = cluster.run("audit --action query --format json").await;
        let entries = serde_json::from_str::<Value>(&output.stdout).ok()?["entries"].take();
        (output.status == 0 && entries.as_array()?.iter().all(|entry| entry["committed"] == true)).then_some(entries)
    })
    .await;
    let chains = list_field(&entries, "chain");
    assert!(chains.len() >= 7 && chains.iter().all(|chain| *chain == chains[0]), "{chains:?}");
    let paths =
        [0, 1, 2].map(|index| cluster.nodes.get_node_data_directory(index).join(format!("audit/{}.log", chains[0])));
    let text = std::fs::read_to_string(&paths[0]).unwrap();
    assert!(text.lines().count() >= chains.len(), "{text}");
    wait_until_copies_equal(&paths, &text).await;
}

#[tokio::test]
async fn edit_of_one_copy_is_reported_and_repaired() {
    let cluster = TestCluster::start().await;
    let (paths, text) = record_chain(&cluster).await;
    cluster.nodes.stop_node(1).await.unwrap();
    std::fs::write(&paths[1], text.replace("secret", "public")).unwrap();
    cluster.run(START).await.assert_success();
    assert!(list_field(&wait_until_committed(&cluster).await, "site").contains(&"secret"));
    wait_until_copies_equal(&paths, &text).await;
    let findings = cluster.run("findings --kind storage_damage --format json").await.parse_json();
    assert!(findings["findings"][0]["detail"].as_str().unwrap().contains("audit chain"), "{findings}");
}

#[tokio::test]
async fn unreadable_copy_is_reported_and_replaced() {
    use std::os::unix::fs::MetadataExt;
    let cluster = TestCluster::start_with(3, "fault_injection_file = '../faults.json'").await;
    let (paths, text) = record_chain(&cluster).await;
    cluster.nodes.stop_node(1).await.unwrap();
    // The link keeps the file system from reusing the inode.
    std::fs::hard_link(&paths[1], cluster.get_path("unreadable")).unwrap();
    let get_inode = || std::fs::metadata(&paths[1]).unwrap().ino();
    let faults = cbb_fleet_simulator::NodeFaults { unreadable_inodes: vec![get_inode()], ..Default::default() };
    faults.write_file(&cluster.get_path("cluster/faults.json")).unwrap();
    cluster.run(START).await.assert_success();
    wait_until("the copy is replaced", async || (faults.unreadable_inodes != [get_inode()]).then_some(())).await;
    wait_until_copies_equal(&paths, &text).await;
    let findings = cluster.run("findings --kind storage_damage --format json").await.parse_json();
    assert!(findings["findings"][0]["detail"].as_str().unwrap().contains("audit chain"), "{findings}");
}

#[tokio::test]
async fn edit_removal_or_truncation_of_every_copy_is_evident() {
    let cluster = TestCluster::start().await;
    let (paths, text) = record_chain(&cluster).await;
    let remove_line = |word: &str| text.split_inclusive('\n').filter(|line| !line.contains(word)).collect::<String>();
    for changed_text in [text.replace("secret", "public"), remove_line("secret"), remove_line("yard"), String::new()] {
        cluster.nodes.stop().await.unwrap();
        paths.iter().for_each(|path| std::fs::write(path, &changed_text).unwrap());
        cluster.run(START).await.assert_success();
        let output = cluster.run("audit").await.assert_error(3, "no reachable node has an intact copy");
        assert!(!output.stdout.contains("public"));
    }
}

#[tokio::test]
async fn scrub_repairs_each_copy_before_the_next_is_damaged() {
    let cluster = TestCluster::start().await;
    let (paths, text) = record_chain(&cluster).await;
    for (index, path) in paths.iter().enumerate() {
        // A listing brings the node's committed heads up to date.
        cluster.nodes.client().with_single_endpoint(index).get_json::<Value>("/v1/audit").await.unwrap();
        std::fs::write(path, text.replace("secret", "public")).unwrap();
        cluster.run("scrub").await.assert_success();
        assert!(std::fs::read_to_string(path).unwrap().starts_with(&text));
    }
    assert!(wait_until_committed(&cluster).await.to_string().contains("secret"));
}

async fn replace_disk(cluster: &TestCluster, index: usize) {
    cluster.nodes.kill_node(index).await.unwrap();
    std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(index)).unwrap();
    (0..3).for_each(|index| set_faults(cluster, index, Default::default()));
    cluster.nodes.start_node(index).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
}

#[tokio::test]
async fn node_with_a_new_disk_is_up_only_when_it_has_every_chain() {
    let cluster = TestCluster::start().await;
    // A denial records its route, so long ones fill many chains.
    let token = cluster.run("token create-join").await.assert_success().stdout;
    let token = cbb_api::ClientConfig::from_invitation(&token).unwrap().token.unwrap();
    let (address, path) = (crate::http::get_loopback_address(&cluster, 0), format!("/v1/{}", "x".repeat(60_000)));
    for _ in 0..180 {
        assert_eq!(
            crate::http::send_request(address, cbb_api::Method::GET, &path, token.expose_text(), "").await.0,
            401
        );
    }
    let entries = wait_until_committed(&cluster).await;
    for index in 0..3 {
        replace_disk(&cluster, index).await;
        let directory = cluster.nodes.get_node_data_directory(index);
        assert!(
            list_field(&entries, "chain").iter().all(|chain| directory.join(format!("audit/{chain}.log")).exists())
        );
    }
    assert_eq!(list_field(&wait_until_committed(&cluster).await, "hash"), list_field(&entries, "hash"));
}

/// Returns a cluster whose first node is cut off from its peers, and has the only entry of a query.
async fn query_isolated_node() -> TestCluster {
    isolate_and_query(TestCluster::start_with(3, FAULT_SETTING).await).await.0
}

/// Also returns the time of the query's entry.
async fn isolate_and_query(cluster: TestCluster) -> (TestCluster, jiff::Timestamp) {
    let client = cluster.nodes.client().with_single_endpoint(0);
    // This brings the node's registry up to date.
    client.get_json::<Value>("/v1/audit").await.unwrap();
    cut_links(&cluster, 0, &[1, 2]);
    wait_until("the node reaches no peer", async || {
        client.get_json::<Value>("/v1/audit").await.ok()?["problems"]
            .to_string()
            .contains("node-2, node-3")
            .then_some(())
    })
    .await;
    let selection = serde_json::json!({"site": "plant", "from": "2027-01-01T00:00:00Z", "to": "2027-01-01T00:00:30Z"});
    client
        .fetch_bytes(&cbb_api::Request::post("/v1/query", &serde_json::json!({"selection": selection})))
        .await
        .unwrap();
    let request = cbb_api::Request::get("/v1/audit").with_parameter("local", Some(true));
    let list: Value = client.fetch_json(&request.with_parameter("action", Some("query"))).await.unwrap();
    (cluster, list_field(&list["entries"], "time")[0].parse().unwrap())
}

#[tokio::test]
async fn entries_of_an_isolated_node_are_listed_or_the_node_is_named() {
    let cluster = query_isolated_node().await;
    wait_until("the majority takes a change", async || {
        (cluster.run("site create depot").await.status == 0).then_some(())
    })
    .await;
    let audit = cluster.run("audit --format json").await.parse_json();
    let mut actions = list_field(&audit["entries"], "action");
    actions.dedup();
    assert_eq!(actions, ["site.create", "query", "site.create"]);
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.run("audit").await.assert_error(3, "node-1 did not answer");
}

#[tokio::test]
async fn names_the_period_of_an_isolated_node_that_lost_its_disk() {
    let start = jiff::Timestamp::now();
    let (cluster, query_time) = isolate_and_query(TestCluster::start_with(3, FAULT_SETTING).await).await;
    replace_disk(&cluster, 0).await;
    let expected = "node-1 was unreachable and then lost its disk";
    cluster.run("audit --action query").await.assert_error(3, expected);
    let output = cluster.run(&format!("audit --from {query_time} --to {query_time}")).await.assert_error(3, expected);
    assert_eq!(
        (output.stderr.matches("incomplete:").count(), output.stdout.contains("audit.gap")),
        (1, false),
        "{output:?}"
    );
    cluster.run(&format!("audit --to {start}")).await.assert_success();
    cluster.run(&format!("audit --from {}", jiff::Timestamp::now())).await.assert_success();
}

#[tokio::test]
async fn reports_no_loss_for_a_node_that_was_killed_and_got_a_new_disk() {
    let cluster = TestCluster::start().await;
    record_chain(&cluster).await;
    cluster.nodes.kill_node(1).await.unwrap();
    replace_disk(&cluster, 1).await;
    cluster.run("audit").await.assert_success();
}

#[tokio::test]
async fn names_the_period_of_a_lost_disk_that_no_peer_has_observed() {
    let cluster = TestCluster::start().await;
    let client = cluster.nodes.client().with_single_endpoint(2);
    // This brings the node's registry up to date, and writes no entry.
    client.get_json::<Value>("/v1/audit").await.unwrap();
    for index in 0..2 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    cluster.run(&format!("query {SELECTION}")).await.assert_success();
    cluster.nodes.kill_node(2).await.unwrap();
    std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(2)).unwrap();
    cluster.run(START).await.assert_success();
    cluster.run("audit --action query").await.assert_error(3, "node-3 was unreachable and then lost its disk");
}

/// Stops the first node, copies its data directory, and returns the copy's path.
async fn copy_first_disk(cluster: &TestCluster) -> PathBuf {
    cluster.nodes.stop_node(0).await.unwrap();
    let (directory, copy) = (cluster.nodes.get_node_data_directory(0), cluster.get_path("old-disk"));
    assert!(tokio::process::Command::new("cp").arg("-a").args([directory, &copy]).status().await.unwrap().success());
    cluster.run(START).await.assert_success();
    record_chain(cluster).await;
    copy
}

/// Lets the first node serve a query in isolation, kills all nodes, and rolls back that node's whole machine.
async fn roll_back_isolated_machine() -> (TestCluster, jiff::Timestamp) {
    let cluster = TestCluster::start_with(3, FAULT_SETTING).await;
    let copy = copy_first_disk(&cluster).await;
    let (cluster, query_time) = isolate_and_query(cluster).await;
    roll_back_first_machine(&cluster, copy).await;
    (cluster, query_time)
}

/// Kills all nodes, and gives the first one the data directory `copy` and no note of its single copies.
async fn roll_back_first_machine(cluster: &TestCluster, copy: PathBuf) {
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(0)).unwrap();
    std::fs::rename(copy, cluster.nodes.get_node_data_directory(0)).unwrap();
    _ = std::fs::remove_file(cluster.nodes.get_node_config(0).identity_file.with_added_extension("audit"));
    (0..3).for_each(|index| set_faults(cluster, index, Default::default()));
}

async fn start_nodes_in_turn(cluster: &TestCluster, indexes: [usize; 3]) {
    for index in indexes {
        cluster.nodes.start_node(index).await.unwrap();
        wait_until("the node answers", async || cluster.nodes.get_node_status(index).await.ok()).await;
    }
    cluster.run(START).await.assert_success();
}

/// Returns the nodes whose entries at `time` are unverified.
async fn list_unverified_nodes(cluster: &TestCluster, time: jiff::Timestamp) -> Vec<String> {
    let list = cluster.run(&format!("audit --from {time} --to {time} --format json")).await.parse_json();
    list_field(&list["unverified"], "node").into_iter().map(str::to_owned).collect()
}

#[tokio::test]
async fn names_the_period_of_a_rolled_back_machine_whichever_node_starts_first() {
    for start_order in [[1, 2, 0], [0, 1, 2]] {
        let (cluster, query_time) = roll_back_isolated_machine().await;
        start_nodes_in_turn(&cluster, start_order).await;
        assert!(list_unverified_nodes(&cluster, query_time).await.contains(&"node-1".to_owned()));
        let command = format!("audit --strict --from {query_time} --to {query_time}");
        cluster.run(&command).await.assert_error(3, "no process of node-1 has attested its entries");
        cluster.run(&format!("audit --strict --from {}", jiff::Timestamp::now())).await.assert_success();
    }
}

#[tokio::test]
async fn reports_a_machine_that_starts_from_before_its_last_attestation() {
    let cluster = TestCluster::start_with(3, FAULT_SETTING).await;
    let mark_path = cluster.nodes.get_node_config(0).identity_file.with_added_extension("attested");
    let old_mark = wait_until("the node has attested", async || std::fs::read(&mark_path).ok()).await;
    let stop_time = jiff::Timestamp::now();
    let copy = copy_first_disk(&cluster).await;
    // A listing takes the open period from the process itself, so only a backup shows what is committed.
    wait_until("the second process has attested", async || {
        let bytes = cluster.nodes.client().fetch_bytes(&cbb_api::Request::get("/v1/backup")).await.ok()?;
        let state = cbb_server::operations::backup::Backup::decode(&bytes).unwrap().state;
        let last_period = *state.audit_periods.get(cbb_format::NodeId(1)).last()?;
        (last_period.from > stop_time.as_nanosecond() as i64).then_some(())
    })
    .await;
    cluster.run("audit").await.assert_success();
    let (cluster, query_time) = isolate_and_query(cluster).await;
    roll_back_first_machine(&cluster, copy).await;
    std::fs::write(&mark_path, old_mark).unwrap();
    start_nodes_in_turn(&cluster, [0, 1, 2]).await;

    let command = format!("audit --from {query_time} --to {query_time}");
    let is_reported =
        async || Some(cluster.run(&command).await).filter(|output| output.stderr.contains("earlier state"));
    wait_until("the rollback is reported", is_reported)
        .await
        .assert_error(3, "node-1 has started from an earlier state");
    cluster.run(&format!("audit --from {}", jiff::Timestamp::now())).await.assert_success();
}

#[tokio::test]
async fn process_attests_its_isolation_and_its_shutdown_but_not_its_downtime() {
    let (cluster, query_time) = isolate_and_query(TestCluster::start_with(3, FAULT_SETTING).await).await;
    (0..3).for_each(|index| set_faults(&cluster, index, Default::default()));
    let is_healed = async || (cluster.run("audit").await.status == 0).then_some(());
    wait_until("the partition has ended", is_healed).await;
    wait_until_committed(&cluster).await;
    cluster.nodes.stop_node(0).await.unwrap();
    let downtime = jiff::Timestamp::now();
    cluster.run(START).await.assert_success();
    assert_eq!(list_unverified_nodes(&cluster, query_time).await, [""; 0]);
    assert_eq!(list_unverified_nodes(&cluster, downtime).await, ["node-1"]);
}

#[tokio::test]
async fn node_that_requires_two_copies_refuses_in_isolation_and_still_lists_its_downtime() {
    let cluster = TestCluster::start_with(3, &format!("{FAULT_SETTING}\nhttp.min_audit_copies = 2")).await;
    cluster.nodes.stop_node(0).await.unwrap();
    let downtime = jiff::Timestamp::now();
    cluster.run(START).await.assert_success();
    // A process with another setting, or two nodes that were rolled back, can have served requests meanwhile.
    assert_eq!(list_unverified_nodes(&cluster, downtime).await, ["node-1"]);

    for index in [1, 2] {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    cluster.run(&format!("query {SELECTION}")).await.assert_error(1, "min_audit_copies is 2");
}

/// Lets the first node serve a query while it reaches no peer and its address refuses theirs, and then kills it.
/// Returns a time between the query and the kill.
async fn query_behind_rejecting_firewall(cluster: &TestCluster) -> jiff::Timestamp {
    cluster.nodes.stop_node(0).await.unwrap();
    let (path, address) = (cluster.nodes.get_node_config_path(0), cluster.nodes.get_node_config(0).listen_address);
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, config.replace(&address.to_string(), &format!("127.0.0.2:{}", address.port()))).unwrap();
    let cut_link = |index| (cluster.nodes.get_node_config(index).listen_address.to_string(), Default::default());
    set_faults(cluster, 0, cbb_fleet_simulator::NodeFaults { cuts: [1, 2].map(cut_link).into(), ..Default::default() });
    cluster.nodes.start_node(0).await.unwrap();
    let selection = serde_json::json!({"site": "plant", "from": "2027-01-01T00:00:00Z", "to": "2027-01-01T00:00:30Z"});
    let (client, request) =
        (cluster.nodes.client().with_single_endpoint(0), serde_json::json!({"selection": selection}));
    wait_until("the node answers", async || client.post_json::<Value>("/v1/query", &request).await.ok()).await;
    let query_time = jiff::Timestamp::now();
    cluster.nodes.kill_node(0).await.unwrap();
    std::fs::write(&path, config).unwrap();
    set_faults(cluster, 0, Default::default());
    query_time
}

#[tokio::test]
async fn names_the_entries_that_a_node_behind_a_rejecting_firewall_lost_with_its_disk() {
    for disk in ["current", "old", "empty"] {
        let cluster = TestCluster::start_with(3, FAULT_SETTING).await;
        let copy = copy_first_disk(&cluster).await;
        let start = jiff::Timestamp::now();
        query_behind_rejecting_firewall(&cluster).await;
        let directory = cluster.nodes.get_node_data_directory(0);
        if disk != "current" {
            std::fs::remove_dir_all(directory).unwrap();
        }
        if disk == "old" {
            std::fs::rename(copy, directory).unwrap();
        }
        cluster.run(START).await.assert_success();
        let output = cluster.run(&format!("audit --action query --from {start}")).await;
        match disk {
            "current" => assert!(output.assert_success().stdout.contains("query")),
            _ => drop(output.assert_error(3, "node-1 was unreachable and then lost its disk")),
        }
        cluster.run(&format!("audit --from {}", jiff::Timestamp::now())).await.assert_success();
    }
}

#[tokio::test]
async fn names_the_period_of_an_isolated_node_that_is_declared_lost_until_it_returns() {
    let cluster = query_isolated_node().await;
    let query_time = jiff::Timestamp::now();
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.run("node declare-lost node-1").await.assert_success();
    let expected = "node-1 was unreachable and then left the cluster";
    cluster.run(&format!("audit --from {query_time} --to {query_time}")).await.assert_error(3, expected);
    // The peers cannot tell that the node has stopped, and it could serve for a day.
    let select_after = |hours| format!("audit --from {}", query_time + jiff::SignedDuration::from_hours(hours));
    cluster.run(&select_after(23)).await.assert_error(3, expected);
    cluster.run(&select_after(25)).await.assert_success();

    (0..3).for_each(|index| set_faults(&cluster, index, Default::default()));
    cluster.run(START).await.assert_success();
    let list_queries = async || Some(cluster.run("audit --action query").await).filter(|output| output.status == 0);
    assert!(wait_until("the log is complete", list_queries).await.stdout.contains("query"));
}

#[tokio::test]
async fn reports_no_loss_for_a_node_that_shut_down_and_was_declared_lost() {
    let cluster = TestCluster::start().await;
    record_chain(&cluster).await;
    cluster.nodes.stop_node(0).await.unwrap();
    cluster.run("node declare-lost node-1").await.assert_success();
    cluster.run("audit").await.assert_success();
}

/// The peers observe exactly what they would after a crash.
#[tokio::test]
async fn names_the_period_of_a_node_behind_a_rejecting_firewall_that_is_declared_lost() {
    let cluster = TestCluster::start_with(3, FAULT_SETTING).await;
    record_chain(&cluster).await;
    let query_time = query_behind_rejecting_firewall(&cluster).await;
    cluster.run("node declare-lost node-1").await.assert_success();
    assert_eq!(list_unverified_nodes(&cluster, query_time).await, ["node-1"]);
    cluster.run(&format!("audit --strict --from {query_time}")).await.assert_error(3, "no process of node-1");
}
