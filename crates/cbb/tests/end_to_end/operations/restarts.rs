//! Planned and unplanned restarts, new disks and new keys.

use cbb_fleet_simulator::NodeFaults;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use super::list_nodes;
use super::workload::{Workload, query_site};
use crate::harness::{TestCluster, list_field, wait_until};
use crate::investigation::start_with_robots;
use crate::node_faults::{FAULT_SETTING, set_faults};
use crate::robot_session::{RunningAgent, run_query};

#[tokio::test]
async fn rolling_restart_under_load_fails_no_query() {
    let cluster = TestCluster::start().await;
    let workload = Workload::start(&cluster, 3).await;
    let restart_all = async {
        for index in 0..3 {
            cluster.run(&format!("node safe-to-stop node-{} --wait 2m", index + 1)).await.assert_success();
            cluster.nodes.stop_node(index).await.unwrap();
            let other = (index + 1) % 3 + 1;
            let expected_reason = format!("node-{} does not answer", index + 1);
            cluster.run(&format!("node safe-to-stop node-{other}")).await.assert_error(3, &expected_reason);
            workload.wait_for_progress().await;
            cluster.nodes.start_node(index).await.unwrap();
        }
    };
    workload.run_with_queries(&cluster, restart_all).await;
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn every_disk_is_replaced_in_turn_under_load() {
    let cluster = TestCluster::start().await;
    let workload = Workload::start(&cluster, 2).await;
    let replace_all = async {
        for index in 0..3 {
            let name = format!("node-{}", index + 1);
            let mut command =
                cluster.build_command(["node", "replace-disk", &name, "--timeout", "2m"]).spawn().unwrap();
            let mut lines = BufReader::new(command.stdout.take().unwrap()).lines();
            assert!(lines.next_line().await.unwrap().unwrap().starts_with(&format!("Stop {name}")));
            cluster.nodes.stop_node(index).await.unwrap();
            std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(index)).unwrap();
            cluster.nodes.start_node(index).await.unwrap();
            assert!(command.wait().await.unwrap().success());
        }
    };
    workload.run_with_queries(&cluster, replace_all).await;
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn cluster_restarts_with_one_node_gone_for_good() {
    let mut cluster = TestCluster::start().await;
    let workload = Workload::start(&cluster, 2).await;
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    for index in 0..2 {
        cluster.nodes.start_node(index).await.unwrap();
    }
    // The two nodes store new events, but cannot tell that nothing is missing from their disks.
    workload.wait_for_progress().await;
    assert!(list_field(&query_site(&cluster).await["incomplete"], "reason").contains(&"replicas_unavailable"));

    cluster.run("node declare-lost node-3").await.assert_success();
    for index in 0..2 {
        cluster.nodes.wait_until_node_ready(index).await.unwrap();
    }
    workload.check_query(&cluster).await;
    // The third node has not attested its end.
    let audit = cluster.run("audit").await.assert_error(3, "node-3 was unreachable and then left the cluster");
    assert!(
        audit.stdout.contains("node.declare_lost") && audit.stderr.matches("incomplete:").count() == 1,
        "{audit:?}"
    );

    cluster.run("node remove node-3").await.assert_error(2, "join a new node first");
    cluster.nodes.add_node().await.unwrap();
    let remove = async { drop(cluster.run("node remove node-3").await.assert_success()) };
    workload.run_with_queries(&cluster, remove).await;
    cluster.run("node safe-to-stop node-1 --wait 2m").await.assert_success();
    cluster.nodes.kill_node(0).await.unwrap();
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn four_nodes_keep_recording_when_a_voter_restarts_beside_a_dead_one() {
    let cluster = TestCluster::start_with(4, "").await;
    let workload = Workload::start(&cluster, 1).await;
    let replicas = cluster.run("placement --format json").await.parse_json()["shards"][0]["replicas"].take();
    let nodes = list_nodes(&cluster).await;
    let is_voting_replica = |index: &usize| {
        let node = &nodes[*index];
        ["voter", "leader"].iter().any(|role| node["role"] == *role)
            && replicas.as_array().unwrap().contains(&node["name"])
    };
    let [dead, restarted, ..] = (0..4).filter(is_voting_replica).collect::<Vec<_>>()[..] else { panic!("{nodes:?}") };
    cluster.nodes.kill_node(dead).await.unwrap();
    let restart_time = jiff::Timestamp::now();
    cluster.nodes.kill_node(restarted).await.unwrap();
    cluster.nodes.start_node(restarted).await.unwrap();
    workload.wait_for_progress().await;
    // The restarted node vouches for what it has confirmed since its start, and for nothing earlier.
    let answer = wait_until("a window after the restart is covered", async || {
        let from = jiff::Timestamp::now() - jiff::SignedDuration::from_secs(3);
        let answer = run_query(&cluster, &format!("--site plant --from {from} --to {from}")).await;
        (answer["covered"] == json!(["cart-0"]) && from > restart_time).then_some(answer)
    })
    .await;
    assert_eq!(answer["fork_absence_confirmed"], false);
    let answer = run_query(&cluster, &format!("--site plant --from {restart_time} --to {restart_time}")).await;
    assert!(list_field(&answer["incomplete"], "reason").contains(&"replicas_unavailable"), "{answer}");

    cluster.nodes.start_node(dead).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn node_with_an_unconfirmed_clock_vouches_for_no_window_before_its_start() {
    let cluster = start_with_robots(FAULT_SETTING, &["cart"]).await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "drive"})).await;
    let (client, time) = (cluster.nodes.client().with_single_endpoint(0), jiff::Timestamp::now());
    let request = json!({"selection": {"site": "plant", "from": time, "to": time}, "format": "json"});
    let fetch_answer = async || {
        wait_until("the node answers", async || client.post_json::<Value>("/v1/query", &request).await.ok()).await
    };
    wait_until("the window is covered", async || (fetch_answer().await["covered"][0] == "cart").then_some(())).await;
    agent.finish().await;
    cluster.nodes.kill_node(2).await.unwrap();
    cluster.nodes.kill_node(0).await.unwrap();
    set_faults(&cluster, 0, NodeFaults { clock_offset_ns: -3_600_000_000_000, ..NodeFaults::default() });
    cluster.nodes.start_node(0).await.unwrap();
    let answer = fetch_answer().await;
    assert!(list_field(&answer["incomplete"], "reason").contains(&"replicas_unavailable"), "{answer}");
}

#[tokio::test]
async fn rotated_keys_serve_running_robots_offline_robots_and_stopped_peers() {
    let cluster = TestCluster::start().await;
    cluster.run("robot enroll offline --site plant --robot-dir offline").await.assert_success();
    let workload = Workload::start(&cluster, 2).await;
    let old_nodes = list_nodes(&cluster).await;
    let rotate_all = async {
        cluster.run("node rotate-key node-3").await.assert_success();
        cluster.nodes.stop_node(2).await.unwrap();
        cluster.run("node rotate-key node-3").await.assert_error(2, "cannot rotate its key");
        for id in 1..=2 {
            cluster.run(&format!("node rotate-key node-{id}")).await.assert_success();
        }
        cluster.nodes.start_node(2).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
    };
    workload.run_with_queries(&cluster, rotate_all).await;
    for (old, new) in old_nodes.iter().zip(list_nodes(&cluster).await) {
        assert_ne!(old["public_key"], new["public_key"]);
    }

    cluster.nodes.stop().await.unwrap();
    for index in 0..3 {
        cluster.nodes.start_node(index).await.unwrap();
    }
    cluster.nodes.wait_until_ready().await.unwrap();
    let agent = ["agent", "--stdio", "--robot-dir", "offline"];
    cluster.run_with_input(agent, "{\"type\": \"wake\"}\n").await.assert_success();
    workload.finish(&cluster).await;

    let [from, to] = [-3600, 0].map(|seconds| jiff::Timestamp::now() + jiff::SignedDuration::from_secs(seconds));
    cluster.run(&format!("export --site plant --from {from} --to {to} --output all.cbb")).await.assert_success();
    cluster.run("verify all.cbb --trust-root cluster/trust-root.json").await.assert_success();
}

async fn record_scan(cluster: &TestCluster, options: &str) -> crate::harness::Output {
    crate::robot_session::run_agent(cluster, "cart", options, r#"{"type": "scan"}"#).await
}

/// Returns a cluster of four in which only two nodes run, and neither's disk knows of the fourth node or of the move to it.
async fn start_outdated_nodes(has_old_identity: bool, has_archive: bool) -> TestCluster {
    let mut cluster =
        TestCluster::start_with(3, if has_archive { "[archive]\ndirectory = '../..'\n" } else { "" }).await;
    let archive_state = async |cluster: &TestCluster| {
        if has_archive {
            cluster.run("archive run --all").await.assert_success();
        }
    };
    crate::robot_session::enroll_robot(&cluster, "cart").await;
    record_scan(&cluster, "").await.assert_success();
    archive_state(&cluster).await;
    let identity_path = cluster.nodes.get_node_config(0).identity_file.clone();
    let identity = std::fs::read(&identity_path).unwrap();
    let (directory, copy) = (cluster.nodes.get_node_data_directory(0).to_owned(), cluster.get_path("old-disk"));
    cluster.nodes.stop_node(0).await.unwrap();
    assert!(tokio::process::Command::new("cp").arg("-a").args([&directory, &copy]).status().await.unwrap().success());
    cluster.nodes.start_node(0).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    cluster.run("placement --replacement-grace 5s").await.assert_success();
    archive_state(&cluster).await;

    // The third node learns neither of the fourth nor of the move to it.
    cluster.nodes.kill_node(2).await.unwrap();
    cluster.nodes.add_node().await.unwrap();
    wait_until("the shard has moved", async || {
        let shard = super::list_shards(&cluster).await.remove(0);
        (shard["replicas"].to_string().contains("node-4") && shard["copying"] == json!([])).then_some(())
    })
    .await;
    cluster.nodes.stop().await.unwrap();
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(copy, directory).unwrap();
    if has_old_identity {
        std::fs::write(identity_path, identity).unwrap();
    }
    for index in [0, 2] {
        cluster.nodes.start_node(index).await.unwrap();
    }
    cluster
}

#[tokio::test]
async fn node_whose_old_disk_lacks_a_later_member_saves_nothing_in_the_old_epoch() {
    let cluster = start_outdated_nodes(false, false).await;
    assert_eq!(record_scan(&cluster, "--drain-timeout 10").await.status, 3);
    for index in [1, 3] {
        cluster.nodes.start_node(index).await.unwrap();
    }
    record_scan(&cluster, "").await.assert_success();
}

/// The two nodes cannot tell that their epoch is superseded, so they record. No acknowledgement waits for the archive.
async fn assert_event_of_superseded_epoch_is_served(has_archive: bool) {
    let cluster = start_outdated_nodes(true, has_archive).await;
    record_scan(&cluster, "--drain-timeout 150").await.assert_success();
    for index in [1, 3] {
        cluster.nodes.start_node(index).await.unwrap();
    }
    cluster.nodes.wait_until_ready().await.unwrap();
    wait_until("both events are served", async || {
        let answer = super::workload::query_site(&cluster).await;
        let is_served = crate::harness::list_field(&answer["events"], "type") == ["scan", "scan"];
        assert!(is_served || answer["incomplete"] != json!([]), "{answer}");
        is_served.then_some(())
    })
    .await;
}

#[tokio::test]
async fn event_that_a_superseded_epoch_acknowledged_is_served_by_the_current_replicas() {
    assert_event_of_superseded_epoch_is_served(false).await;
}

#[tokio::test]
async fn event_that_a_superseded_epoch_acknowledged_behind_the_archive_is_served() {
    assert_event_of_superseded_epoch_is_served(true).await;
}
