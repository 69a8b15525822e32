//! Injects faults into the nodes of a test cluster.

use std::time::{Duration, Instant};

use cbb_fleet_simulator::NodeFaults;

use crate::harness::{TEST_TIMEOUT, TestCluster};

/// The node setting that the functions of this module need.
pub const FAULT_SETTING: &str = "fault_injection_file = 'faults.json'\n";

/// Replaces the faults of node `index`, and blocks until it has applied them, unless it is stopped or paused.
pub fn set_faults(cluster: &TestCluster, index: usize, faults: NodeFaults) {
    let Some(path) = &cluster.nodes.get_node_config(index).fault_injection_file else {
        return assert_eq!(faults, NodeFaults::default(), "node {index} was started without FAULT_SETTING");
    };
    faults.write_file(path).unwrap();
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !faults.is_applied(path) && cluster.nodes.is_node_running(index).unwrap() {
        assert!(Instant::now() < deadline, "timeout while waiting until node {index} has applied {faults:?}");
        std::thread::sleep(Duration::from_millis(5));
    }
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
