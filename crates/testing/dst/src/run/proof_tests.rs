//! Exports of a cluster without witnesses whose transparency log does not answer.

use cbb_api::query::{ExportRequest, SelectionRequest};
use cbb_api::warnings::read_warnings;
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use super::*;
use crate::cluster::Server;
use crate::site::SITE;

/// Stands for a request for a shard's proofs, or else for one of the log's records. Its fields are ignored.
#[derive(Serialize, Deserialize)]
struct LogRead<const IS_PROOF: bool>;

impl<const IS_PROOF: bool> Rpc for LogRead<IS_PROOF> {
    const METHOD: &'static str = if IS_PROOF { "log.prove_shard" } else { "log.read_segment" };
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = ();
}

#[test]
fn export_warns_if_the_log_does_not_supply_its_proofs() {
    // The log stays silent, so only the schedule's own assertions count.
    let (sender, warning_lists) = std::sync::mpsc::channel();
    run_schedule(0, Variant::default(), Setup::default(), async move |simulation| {
        tokio::time::sleep(3 * ANCHORING_DURATION).await;
        let nodes = Vec::from_iter(simulation.world.servers.iter().filter_map(Server::get_node));
        let state = nodes[0].control.get_state();
        let shard = state.shards.get(state.robots.get_by_name("robot-0").unwrap().shard).unwrap();
        let outsider_indexes =
            Vec::from_iter((0..nodes.len()).filter(|&index| !shard.replicas.contains(&nodes[index].id)));
        let request = ExportRequest::new(SelectionRequest::new(SITE, START_TIME, START_TIME + NANOSECONDS_PER_SECOND));
        let send_warnings = async |index: usize| {
            let client = simulation.investigator.client.with_single_endpoint(outsider_indexes[index]);
            let warnings = read_warnings(&cbb_retrieval::start_export(&client, &request).await.unwrap());
            sender.send(serde_json::to_string(&warnings).unwrap()).unwrap();
        };
        send_warnings(0).await;
        for node in &nodes {
            node.mesh.register(|_, _: LogRead<true>| std::future::pending());
            node.mesh.register(|_, _: LogRead<false>| std::future::pending());
        }
        send_warnings(1).await;
    });
    let warning_lists = Vec::from_iter(warning_lists.try_iter());
    let has_warnings = Vec::from_iter(warning_lists.iter().map(|list| list.contains("log_proofs_unavailable")));
    assert_eq!(has_warnings, [false, true], "{warning_lists:?}");
}
