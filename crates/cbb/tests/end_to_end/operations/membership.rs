//! Shards that split and move, and nodes that join, drain and die.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use cbb_fleet_simulator::NodeFaults;
use futures::future::join_all;
use serde_json::{Value, json};

use super::workload::{Workload, query_site};
use super::{list_nodes, list_shards};
use crate::harness::{TestCluster, list_field, wait_until};
use crate::robot_session::{enroll_robot, run_agent};

/// Waits until no shard is being copied and `condition` holds for the shards.
async fn wait_for_shards(cluster: &TestCluster, description: &str, condition: impl Fn(&[Value]) -> bool) {
    wait_until(description, async || {
        let shards = list_shards(cluster).await;
        (shards.iter().all(|shard| shard["copying"] == json!([])) && condition(&shards)).then_some(())
    })
    .await;
}

fn count_shards(shards: &[Value], node: &str) -> usize {
    shards.iter().filter(|shard| shard["replicas"].as_array().unwrap().contains(&json!(node))).count()
}

#[tokio::test]
async fn shards_split_and_follow_joining_and_draining_nodes_under_load() {
    let mut cluster = TestCluster::start().await;
    let workload = Workload::start(&cluster, 4).await;
    cluster.run("node drain node-1").await.assert_error(2, "3 failure domains");

    let split = async {
        cluster.run("placement --min-shard-load 100 --max-shard-load 100").await.assert_success();
        wait_for_shards(&cluster, "each robot has its own shard", |shards| shards.len() == 4).await;
    };
    workload.run_with_queries(&cluster, split).await;

    for _ in 0..3 {
        cluster.nodes.add_node().await.unwrap();
    }
    let is_spread = |shards: &[Value]| (4..=6).all(|id| count_shards(shards, &format!("node-{id}")) > 0);
    workload.run_with_queries(&cluster, wait_for_shards(&cluster, "the new nodes have shards", is_spread)).await;

    // No node that the robots were enrolled with remains.
    let replace_founders = async {
        cluster.run("node remove node-1").await.assert_error(2, "still holds");
        for id in 1..=3 {
            cluster.run(&format!("node drain node-{id} --no-wait")).await.assert_success();
        }
        for id in 1..=3 {
            cluster.run(&format!("node drain node-{id} --timeout 2m")).await.assert_success();
            cluster.run(&format!("node remove node-{id}")).await.assert_success();
            cluster.nodes.kill_node(id - 1).await.unwrap();
        }
    };
    workload.run_with_queries(&cluster, replace_founders).await;
    let nodes = list_nodes(&cluster).await;
    assert_eq!(
        nodes.iter().map(|node| (node["id"].as_u64().unwrap(), node["role"] != "follower")).collect::<Vec<_>>(),
        [(4, true), (5, true), (6, true)]
    );
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn drain_moves_the_audit_log_to_the_remaining_nodes() {
    let cluster = TestCluster::start_with(6, "").await;
    for index in 0..3 {
        let selection = json!({"site": "plant", "from": "2027-01-01T00:00:00Z", "to": "2027-01-01T00:00:30Z"});
        let client = cluster.nodes.client().with_single_endpoint(index);
        client.post_json::<Value>("/v1/query", &json!({"selection": selection})).await.unwrap();
    }
    let list_entries = async || cluster.run("audit --format json").await.parse_json()["entries"].take();
    let entries = wait_until("every audit entry is committed", async || {
        Some(list_entries().await)
            .filter(|entries| entries.as_array().unwrap().iter().all(|entry| entry["committed"] == true))
    })
    .await;
    for option in ["--no-wait", "--timeout 2m"] {
        for id in 1..=3 {
            cluster.run(&format!("node drain node-{id} {option}")).await.assert_success();
        }
    }
    for chain in list_field(&entries, "chain") {
        let get_path = |index| cluster.nodes.get_node_data_directory(index).join(format!("audit/{chain}.log"));
        let copy_count =
            (3..6).filter(|index| get_path(*index).metadata().is_ok_and(|metadata| metadata.len() > 0)).count();
        assert!(copy_count >= 2, "chain={chain} copy_count={copy_count}");
    }
    for id in 1..=3 {
        cluster.run(&format!("node safe-to-stop node-{id} --wait 2m")).await.assert_success();
        cluster.nodes.kill_node(id - 1).await.unwrap();
    }
    for id in 1..=3 {
        cluster.run(&format!("node remove node-{id}")).await.assert_success();
    }
    let later_entries = list_entries().await;
    assert!(list_field(&entries, "hash").iter().all(|hash| list_field(&later_entries, "hash").contains(hash)));
}

#[tokio::test]
async fn drain_does_not_end_while_its_node_does_not_answer() {
    let cluster = TestCluster::start_with(4, "").await;
    cluster.run("node drain node-4").await.assert_success();
    cluster.nodes.kill_node(3).await.unwrap();
    assert_eq!(cluster.run("node drain node-4 --timeout 1s").await.status, 3);
    cluster.run("node remove node-4").await.assert_success();
}

#[tokio::test]
async fn dead_leader_gets_its_third_copies_replaced_under_load() {
    let cluster = TestCluster::start_with(4, "").await;
    cluster.run("placement --replacement-grace 5s --min-shard-load 150 --max-shard-load 150").await.assert_success();
    let workload = Workload::start(&cluster, 4).await;
    let leader = list_nodes(&cluster).await.iter().position(|node| node["role"] == "leader").unwrap();
    let name = format!("node-{}", leader + 1);
    assert!(count_shards(&list_shards(&cluster).await, &name) > 0);

    let lose_two_nodes = async {
        cluster.nodes.kill_node(leader).await.unwrap();
        wait_for_shards(&cluster, "the dead node has no shards", |shards| count_shards(shards, &name) == 0).await;
        // Only the new copies and the new voter make a second loss survivable.
        let second = (leader + 1) % 4;
        cluster.run(&format!("node safe-to-stop node-{} --wait 2m", second + 1)).await.assert_success();
        cluster.nodes.kill_node(second).await.unwrap();
        cluster.run("site create yard").await.assert_success();
    };
    workload.run_with_queries(&cluster, lose_two_nodes).await;
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn third_copies_leave_a_dead_failure_domain_and_return_to_it() {
    let cluster = TestCluster::start_with(4, "").await;
    cluster.run("node update node-4 --failure-domain node-1").await.assert_success();
    cluster.run("placement --replacement-grace 5s --min-shard-load 150 --max-shard-load 150").await.assert_success();
    let workload = Workload::start(&cluster, 2).await;
    let list_problems = async || cluster.run("status --format json").await.parse_json()["problems"].to_string();

    let lose_domain = async {
        cluster.nodes.kill_node(2).await.unwrap();
        wait_for_shards(&cluster, "node-3 has no shards", |shards| count_shards(shards, "node-3") == 0).await;
    };
    workload.run_with_queries(&cluster, lose_domain).await;
    assert!(list_problems().await.contains("two replicas in one failure domain"));
    cluster.run("node safe-to-stop node-2").await.assert_error(3, "only one failure domain");
    cluster.run("node update node-2 --failure-domain node-1").await.assert_error(2, "would be in one failure domain");

    let restore_domain = async {
        cluster.nodes.start_node(2).await.unwrap();
        let is_restored = |shards: &[Value]| count_shards(shards, "node-3") == shards.len();
        wait_for_shards(&cluster, "node-3 has every shard", is_restored).await;
        cluster.run("node safe-to-stop node-2 --wait 2m").await.assert_success();
    };
    workload.run_with_queries(&cluster, restore_domain).await;
    assert!(!list_problems().await.contains("one failure domain"));
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn recording_and_queries_continue_without_a_raft_majority() {
    let cluster = TestCluster::start_with(6, "").await;
    for id in 4..=6 {
        cluster.run(&format!("node update node-{id} --label location=plant")).await.assert_success();
    }
    cluster.run("site update plant --placement-label location=plant").await.assert_success();
    let workload = Workload::start(&cluster, 2).await;

    let lose_majority = async {
        for index in 0..3 {
            cluster.nodes.kill_node(index).await.unwrap();
        }
        let has_no_leader =
            async || list_nodes(&cluster).await.iter().all(|node| node["role"] != "leader").then_some(());
        wait_until("there is no leader", has_no_leader).await;
        workload.wait_for_progress().await;
        cluster.run("node safe-to-stop node-6").await.assert_error(3, "no majority");
        for index in 0..3 {
            cluster.nodes.start_node(index).await.unwrap();
        }
        cluster.nodes.wait_until_ready().await.unwrap();
    };
    workload.run_with_queries(&cluster, lose_majority).await;
    cluster.run("site create yard").await.assert_success();
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn refuses_operations_on_unknown_or_running_nodes() {
    let cluster = TestCluster::start().await;
    for operation in
        ["drain", "activate", "remove", "declare-lost", "safe-to-stop", "rotate-key", "replace-disk", "update"]
    {
        cluster.run(&format!("node {operation} node-9")).await.assert_error(2, "unknown node \"node-9\"");
    }
    cluster.run("node declare-lost node-2").await.assert_error(2, "node-2 is running");
    cluster.run("node remove node-2").await.assert_error(2, "still votes");
    cluster.run("node update node-2 --address nowhere").await.assert_error(2, "is not HOST:PORT");
    cluster.run("placement --min-shard-load 0").await.assert_error(2, "min_shard_load");
    assert!(list_nodes(&cluster).await.iter().all(|node| node["membership"] == "active"));
}

#[tokio::test]
async fn removes_a_node_straight_after_it_is_declared_lost() {
    let cluster = TestCluster::start_with(4, "").await;
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    let index = list_nodes(&cluster).await.iter().position(|node| node["shard_count"] == 1).unwrap();
    cluster.nodes.kill_node(index).await.unwrap();
    for operation in ["declare-lost", "remove"] {
        cluster.run(&format!("node {operation} node-{}", index + 1)).await.assert_success();
    }
    let shard_counts: Vec<_> = list_nodes(&cluster).await.iter().map(|node| node["shard_count"].clone()).collect();
    assert_eq!(shard_counts, [1, 1, 1]);
}

/// Moves the shard to the three nodes from `node-{first_id}` on.
async fn move_shard(cluster: &TestCluster, first_id: usize) {
    cluster.run(&format!("site update plant --placement-label room={first_id}")).await.assert_success();
    let is_moved =
        |shards: &[Value]| (first_id..first_id + 3).all(|id| count_shards(shards, &format!("node-{id}")) == 1);
    wait_for_shards(cluster, "the shard has moved", is_moved).await;
}

/// Delays the sync of the second manifest that node `index` writes from now on, and no later sync. The first
/// manifest of a hand-off removes the shard's log records, and the second its robot.
async fn stall_removal(cluster: &TestCluster, index: usize) {
    /// The write of a manifest reaches its sync within this period.
    const SYNC_START_TIME: Duration = Duration::from_millis(150);
    let manifest_path = cluster.nodes.get_node_data_directory(index).join("store/MANIFEST.tmp");
    let set_sync_delay = |sync_delay_ms: u64| {
        crate::node_faults::set_faults(cluster, index, NodeFaults { sync_delay_ms, ..NodeFaults::default() });
    };
    let mut previous_inode = None;
    for (sync_delay_ms, timeout_seconds) in [(400, 8), (8000, 2)] {
        set_sync_delay(sync_delay_ms);
        let get_inode = || std::fs::metadata(&manifest_path).ok().map(|metadata| metadata.ino());
        let write =
            wait_until("a manifest is written", async || get_inode().filter(|inode| Some(*inode) != previous_inode));
        previous_inode = tokio::time::timeout(Duration::from_secs(timeout_seconds), write).await.ok();
        tokio::time::sleep(SYNC_START_TIME).await;
    }
    set_sync_delay(0);
}

#[tokio::test]
async fn shard_that_moves_back_during_its_removal_keeps_its_events() {
    let settings = "fault_injection_file = 'faults.json'\nstorage.max_log_age_ms = 100";
    let cluster = TestCluster::start_with(9, settings).await;
    for (id, room) in (4..=9).zip([4, 4, 4, 7, 7, 7]) {
        cluster.run(&format!("node update node-{id} --label room={room}")).await.assert_success();
    }
    cluster.run("site update plant --placement-label room=7").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    run_agent(&cluster, "cart", "", r#"{"type": "collision"}"#).await.assert_success();
    // The restart aligns the timers of the hand-off, so that the move ends before their first tick.
    let restart_node = async |index| {
        cluster.nodes.stop_node(index).await.unwrap();
        cluster.nodes.start_node(index).await.unwrap();
    };
    join_all((6..9).map(restart_node)).await;
    move_shard(&cluster, 4).await;
    join_all((6..9).map(|index| stall_removal(&cluster, index))).await;
    move_shard(&cluster, 7).await;

    let list_files = |index| std::fs::read_dir(cluster.nodes.get_node_data_directory(index).join("store")).unwrap();
    let has_file =
        |index, suffix| list_files(index).any(|file| file.unwrap().file_name().to_str().unwrap().ends_with(suffix));
    wait_until("both removals have ended", async || {
        (!(3..6).any(|index| has_file(index, ".data") || has_file(index + 3, "MANIFEST.tmp"))).then_some(())
    })
    .await;
    assert_eq!(list_field(&query_site(&cluster).await["events"], "type"), ["collision"]);
}
