//! The audit log under failures and edits.

use std::path::PathBuf;

use serde_json::Value;

use crate::harness::{TestCluster, list_field, wait_until};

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
    assert_eq!(list_field(&entries, "action"), ["export", "query"]);
    assert_eq!(entries[1]["committed"], false);

    // The only copy of the last entry must survive its writer's crash, and then its disk.
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.run(START).await.assert_success();
    let entries = wait_until_committed(&cluster).await;
    assert_eq!(list_field(&entries, "action"), ["site.create", "robot.enroll", "token.create", "export", "query"]);
    let file_name = format!("audit/{}.log", entries[4]["chain"].as_str().unwrap());
    let paths = [0, 1, 2].map(|index| cluster.nodes.get_node_data_directory(index).join(&file_name));
    let [original, copies @ ..] = paths.map(|path| std::fs::read(path).ok());
    assert!(copies.contains(&original), "an entry was committed with one copy");
    cluster.nodes.kill_node(0).await.unwrap();
    std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(0)).unwrap();
    assert_eq!(wait_until_committed(&cluster).await, entries);

    let newest = cluster.run("audit --limit 2 --format json").await.parse_json();
    assert_eq!(
        (list_field(&newest["entries"], "action"), &newest["truncated"]),
        (vec!["export", "query"], &true.into())
    );
    cluster.run("audit --from yesterday").await.assert_error(2, "RFC 3339");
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
