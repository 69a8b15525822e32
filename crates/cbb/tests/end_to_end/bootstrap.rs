//! `cbb init` and `cbb join`, as the runbook uses them.

use cbb_cluster::reserve_addresses;
use tokio::process::Child;

use crate::harness::{Workspace, list_field, wait_until};

pub fn format_node_options(workspace: &Workspace, name: &str) -> String {
    let [address, api_address, _] = reserve_addresses(&workspace.get_path("")).unwrap();
    let ports = format!("--port {} --api-port {}", address.port(), api_address.port());
    format!(
        "--config-dir {name} --data-dir {name}-data --host 127.0.0.1 --name {name} --failure-domain rack-{name} {ports}"
    )
}

pub fn start_node(workspace: &Workspace, name: &str) -> Child {
    let mut command = workspace.build_command(["node", "--exit-with-parent", "--config", &format!("{name}/node.toml")]);
    command.stderr(std::fs::File::create(workspace.get_path(format!("{name}.log"))).unwrap()).spawn().unwrap()
}

pub async fn wait_until_up(workspace: &Workspace, node_count: usize) {
    let are_nodes_up = async || {
        let output = workspace.run("status --format json").await;
        (output.status == 0 && list_field(&output.parse_json()["nodes"], "state") == vec!["up"; node_count])
            .then_some(())
    };
    wait_until("all nodes are up", are_nodes_up).await;
}

#[tokio::test]
async fn builds_a_cluster_from_init_and_one_use_join_tokens() {
    let workspace = Workspace::new();
    let init = format!("init {}", format_node_options(&workspace, "cluster"));
    workspace.run(&init).await.assert_success();
    workspace.run(&init).await.assert_error(2, "already belongs to a cluster");
    let mut first_node = start_node(&workspace, "cluster");
    wait_until_up(&workspace, 1).await;
    assert!(workspace.run("status").await.stdout.contains("1 of the 3 failure domains"));
    workspace.run("site create plant").await.assert_success();
    let enroll = "robot enroll cart --site plant --robot-dir cart";
    workspace.run(enroll).await.assert_error(2, "3 failure domains");

    let mut other_nodes = Vec::new();
    for name in ["b", "c"] {
        let token = workspace.run("token create-join").await.assert_success().stdout;
        std::fs::write(workspace.get_path("join.token"), &token).unwrap();
        let join = async |options: String| workspace.run(&format!("join --config absent.toml {options}")).await;
        let options = format_node_options(&workspace, name);
        join(format!("--token {} {options}", &token[..200])).await.assert_error(2, "truncated");
        join(format!("--token-file join.token {options}")).await.assert_success();
        join(format!("--token-file join.token {}", format_node_options(&workspace, "late")))
            .await
            .assert_error(2, "already used");
        other_nodes.push(start_node(&workspace, name));
    }
    wait_until_up(&workspace, 3).await;
    workspace.run(enroll).await.assert_success();
    workspace
        .run_with_input(["agent", "--robot-dir", "cart", "--stdio"], "{\"type\": \"brake\"}\n")
        .await
        .assert_success();
    assert_eq!(workspace.run("discover").await.assert_success().stdout.lines().count(), 3);

    // The first node knew no peer when it was created, and must still find them without its disk.
    let count_seeds =
        || cbb_server::NodeIdentity::load(&workspace.get_path("cluster/identity.json")).unwrap().membership.seeds.len();
    wait_until("the first node has saved its seeds", async || (count_seeds() == 3).then_some(())).await;
    // Until the others vote, the first node's disk is the only copy of the Raft log.
    let do_all_nodes_vote = async || {
        let list = workspace.run("node list --format json").await.parse_json();
        list_field(&list["nodes"], "role").iter().all(|role| ["leader", "voter"].contains(role)).then_some(())
    };
    wait_until("all nodes vote", do_all_nodes_vote).await;
    first_node.kill().await.unwrap();
    std::fs::remove_dir_all(workspace.get_path("cluster-data")).unwrap();
    let _first_node = start_node(&workspace, "cluster");
    wait_until_up(&workspace, 3).await;
    let audit = workspace.run("audit --action node.join --format json").await.parse_json();
    assert_eq!(audit["entries"].as_array().unwrap().len(), 2);
}
