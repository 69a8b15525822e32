//! A site whose own three nodes are cut off from the control plane.

use jiff::Timestamp;
use serde_json::json;

use super::list_nodes;
use super::workload::Workload;
use crate::harness::{TestCluster, wait_until};
use crate::transparency::{export_until, start_witness};

#[tokio::test]
async fn warehouse_records_and_exports_after_a_restart_while_it_is_cut_off() {
    let (central_indexes, warehouse_indexes) = (0..3, 3..6);
    let cluster = TestCluster::start_with(6, "").await;
    for index in warehouse_indexes.clone() {
        cluster.run(&format!("node update node-{} --label location=plant", index + 1)).await.assert_success();
    }
    cluster.run("site update plant --placement-label location=plant").await.assert_success();
    let _witness = start_witness(&cluster, "insurer").await;
    let workload = Workload::start(&cluster, 2).await;
    wait_until("the central nodes have a majority of the votes", async || {
        let nodes = list_nodes(&cluster).await;
        nodes[central_indexes.clone()]
            .iter()
            .all(|node| node["role"] == "voter" || node["role"] == "leader")
            .then_some(())
    })
    .await;

    central_indexes.clone().for_each(|index| cluster.nodes.pause_node(index).unwrap());
    for index in warehouse_indexes.clone() {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    futures::future::try_join_all(warehouse_indexes.map(|index| cluster.nodes.start_node(index))).await.unwrap();
    let from = Timestamp::now();
    workload.wait_for_progress().await;
    let selection = format!("--site plant --from {from} --to {}", Timestamp::now());
    let answer = wait_until("the robots are covered", async || {
        let answer = cluster.run(&format!("query {selection} --format json")).await.parse_json();
        (answer["covered"] == json!(["cart-0", "cart-1"])).then_some(answer)
    })
    .await;
    assert_eq!(answer["registry_confirmed"], false);
    workload.check_query(&cluster).await;
    cluster.run(&format!("export {selection} --output outage.cbb")).await.assert_error(3, "witness");
    cluster.run("verify outage.cbb --trust-root witness-root.json").await.assert_success();

    central_indexes.for_each(|index| cluster.nodes.resume_node(index).unwrap());
    export_until(&cluster, &selection, "witnessed.cbb", "witnessed_before").await;
    workload.finish(&cluster).await;
}
