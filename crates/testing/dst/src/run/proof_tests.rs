//! The log proofs of exports from a cluster without witnesses.

use cbb_api::query::{ExportRequest, SelectionRequest};
use cbb_api::warnings::read_warnings;
use cbb_evidence::{DecodeOptions, Serial, verify_bundle};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use super::*;
use crate::cluster::Server;
use crate::investigator::{Investigator, Reply};
use crate::question::Route;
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

/// Records a violation if the bundle of `question` has a range that is not in the log.
async fn check_logged_ranges(investigator: Investigator, question: Question) -> Result<(), String> {
    let Ok(Reply::Bundle(bundle)) = investigator.fetch_reply(&question).await else { return Ok(()) };
    let verified = verify_bundle(bundle, &investigator.trust_root.lock(), DecodeOptions::default(), &Serial).unwrap();
    let mut truth = investigator.truth.lock();
    truth.count("bundles", 1);
    let unlogged_ranges = verified.ranges.iter().filter(|range| !range.is_logged);
    truth.violations.extend(unlogged_ranges.map(|range| format!("a range is not in the log: {range:?}")));
    Ok(())
}

/// The new replica has live entries before it has copied the window.
#[test]
fn old_window_is_logged_while_a_paused_replica_is_replaced() {
    let schedule = async |simulation: &mut Simulation| {
        let Simulation { world, investigator, random, .. } = simulation;
        tokio::time::sleep(ANCHORING_DURATION).await;
        let mut load = Load::draw(world, std::iter::empty(), random);
        (load.question_probability, load.burst) = (0.0, None);
        let state = world.servers[0].get_node().unwrap().control.get_state();
        let shard = state.shards.get(state.robots.get_by_name("robot-0").unwrap().shard).unwrap();
        let paused_index = shard.replicas[0].0 as usize - 1;
        let window = START_TIME + 6 * NANOSECONDS_PER_SECOND..=START_TIME + 7 * NANOSECONDS_PER_SECOND;
        for step in 0..2400 {
            tokio::time::sleep(STEP).await;
            load.run_step(world, investigator, random);
            if step == 1000 {
                let machine = &world.servers[paused_index].machine;
                machine.fabric.set_silent(machine.host, true);
                machine.executor.is_paused.send_replace(true);
            }
            let node_index = step / 4 % world.servers.len();
            if step > 1500 && step % 4 == 0 && node_index != paused_index {
                let question = Question { nonce: node_index, ..Question::new(Route::ExportFromNode, window.clone()) };
                load.questions.spawn_local(check_logged_ranges(investigator.clone(), question));
            }
        }
        let state = world.servers[(paused_index + 1) % 6].get_node().unwrap().control.get_state();
        assert!(!state.shards.get(shard.id).unwrap().replicas.contains(&shard.replicas[0]));
    };
    let setup = Setup { has_shared_domains: true, ..Setup::default() };
    for outcome in crate::map_in_parallel(0..4, |seed| run_schedule(seed, Variant::default(), setup, schedule)) {
        assert_eq!(outcome.describe_failure(), None);
        assert!(outcome.counts["bundles"] > 100, "{:?}", outcome.counts);
    }
}
