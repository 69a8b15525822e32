//! Injects faults into the nodes of a test cluster.

use cbb_fleet_simulator::NodeFaults;

use crate::harness::TestCluster;

/// The node setting that the functions of this module need.
pub const FAULT_SETTING: &str = "fault_injection_file = 'faults.json'\n";

/// Replaces the faults of node `index`.
pub fn set_faults(cluster: &TestCluster, index: usize, faults: NodeFaults) {
    faults.write_file(&cluster.nodes.get_node_config_path(index).with_file_name("faults.json")).unwrap();
}

/// Cuts the links between node `index` and each of `peer_indexes`, in place of their other faults.
pub fn cut_links(cluster: &TestCluster, index: usize, peer_indexes: &[usize]) {
    let cut_connections = |index, peer_indexes: &[usize]| {
        let addresses = peer_indexes.iter().map(|peer| cluster.nodes.get_node_config(*peer).listen_address);
        let cuts = addresses.map(|address| (address.to_string(), Default::default())).collect();
        set_faults(cluster, index, NodeFaults { cuts, ..NodeFaults::default() });
    };
    cut_connections(index, peer_indexes);
    peer_indexes.iter().for_each(|peer| cut_connections(*peer, &[index]));
}

/// Waits until node `index` reports a problem that contains `expected_text`.
pub async fn wait_for_problem(cluster: &TestCluster, index: usize, expected_text: &str) {
    crate::harness::wait_until(expected_text, async || {
        let problems = cluster.nodes.get_node_status(index).await.ok()?.details?.problems;
        problems.iter().any(|problem| problem.contains(expected_text)).then_some(())
    })
    .await;
}
