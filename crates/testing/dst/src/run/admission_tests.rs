//! The admission of queries in a cluster whose slots or reads are all taken.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cbb_api::Request;
use cbb_api::parts::{EXPORT_PLAN_PATH, QUERY_PLAN_PATH};
use cbb_api::query::{EXPORT_PATH, QUERY_PATH, SelectionRequest};
use cbb_evidence::{BundleVersion, SiteScope};
use cbb_platform::{Permit, WorkClass};
use cbb_server::Node;
use futures::future::join_all;
use serde_json::json;

use super::*;
use crate::audit::fetch_audit_log;
use crate::cluster::Server;
use crate::network::PacketDelay;
use crate::site::{OTHER_SITE, SITE};

/// The default of `query.max_running_queries`.
const SLOT_COUNT: usize = 8;
/// The slots of a site whose replicas stay saturated.
const MIN_SLOT_COUNT: usize = 3;
/// The user of the investigator's client.
const USER: &str = "administrator";

fn set_packet_delays(Simulation { world, .. }: &Simulation, delay: PacketDelay) {
    world.servers.iter().for_each(|server| world.fabric.set_packet_delay(server.machine.host, Some(delay)));
}

/// Runs `schedule` on a cluster of at least five nodes and two sites.
fn run_on_cluster(schedule: impl AsyncFnOnce(&mut Simulation, Vec<Arc<Node>>) + Send + 'static) {
    let setup = Setup { has_other_site: true, ..Setup::default() };
    let outcome = run_schedule(0, Variant::default(), setup, async |simulation| {
        // After a retransmission, the second arbiter can grant further slots to the first burst.
        set_packet_delays(simulation, PacketDelay { probability: 0.0, max_ms: 0 });
        tokio::time::sleep(ANCHORING_DURATION).await;
        let nodes = Vec::from_iter(simulation.world.servers.iter().filter_map(Server::get_node));
        assert!(nodes.len() >= 5, "the seed has too few nodes");
        schedule(simulation, nodes).await;
    });
    assert_eq!(outcome.describe_failure(), None);
}

/// Starts twice [`SLOT_COUNT`] queries at once, spread over `nodes`, and returns the slots of the admitted ones.
async fn admit_queries(nodes: &[Arc<Node>], user: &str, site: &str) -> Vec<impl Sized + use<>> {
    let admit =
        async |node: &Arc<Node>| node.queries.with_scope(SiteScope::All).with_user(user).admit_query(site).await;
    join_all(nodes.iter().cycle().take(2 * SLOT_COUNT).map(admit)).await.into_iter().flatten().collect()
}

/// Takes all reads of `nodes`, so that they are saturated until the permits are dropped.
async fn saturate_replicas(nodes: &[Arc<Node>]) -> Vec<Permit> {
    join_all(nodes.iter().map(|node| node.platform.scheduler.transfers.acquire((WorkClass::Query, 0), 1 << 30))).await
}

/// Lets each node connect to the arbiters. A new connection can outlast the hedge delay, so two arbiters then grant slots.
async fn connect_to_arbiters(nodes: &[Arc<Node>]) {
    for site in [SITE, OTHER_SITE] {
        assert!(admit_queries(nodes, USER, site).await.len() >= SLOT_COUNT);
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
}

fn count_refusals(nodes: &[Arc<Node>]) -> u64 {
    nodes.iter().map(|node| node.queries.get_stats().refused_count.load(Ordering::Relaxed)).sum()
}

fn build_request(path: &str) -> Request {
    let selection = SelectionRequest::new(SITE, START_TIME, START_TIME + NANOSECONDS_PER_SECOND);
    Request::post(path, &json!({ "selection": selection }))
}

#[test]
fn limits_the_queries_of_a_site_across_nodes_and_keeps_a_share_for_other_users_and_sites() {
    run_on_cluster(async |_, nodes| {
        let _permits = saturate_replicas(&nodes).await;
        connect_to_arbiters(&nodes).await;
        let mut slots = admit_queries(&nodes, USER, SITE).await;
        assert_eq!(slots.len(), SLOT_COUNT);
        // A query keeps its slot for longer than one lease.
        tokio::time::sleep(Duration::from_secs(20)).await;
        assert_eq!(admit_queries(&nodes, USER, SITE).await.len(), 0);
        assert_eq!(admit_queries(&nodes, "bob", SITE).await.len(), 1);
        assert!(nodes[0].queries.with_scope(SiteScope::All).with_user(USER).admit_search(SITE).await.is_ok());
        assert_eq!(admit_queries(&nodes, USER, OTHER_SITE).await.len(), SLOT_COUNT);
        slots.truncate(1);
        assert_eq!(admit_queries(&nodes, USER, SITE).await.len(), MIN_SLOT_COUNT - 1);
    });
}

#[test]
fn raises_the_limit_while_at_most_one_replica_is_saturated() {
    run_on_cluster(async |_, nodes| {
        for index in 0..nodes.len() {
            let _permits = saturate_replicas(&nodes[index..=index]).await;
            assert_eq!(admit_queries(&nodes, USER, SITE).await.len(), 2 * SLOT_COUNT, "node {index}");
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn slow_arbiter_of_an_overloaded_site_leaks_no_slot() {
    run_on_cluster(async |simulation, nodes| {
        let _permits = saturate_replicas(&nodes).await;
        connect_to_arbiters(&nodes).await;
        let _slots = admit_queries(&nodes, USER, SITE).await;
        set_packet_delays(simulation, PacketDelay { probability: 1.0, max_ms: 200 });
        for _ in 0..5 {
            assert_eq!(admit_queries(&nodes, USER, SITE).await.len(), 0);
        }
    });
}

#[test]
fn refuses_every_route_before_its_audit_entry_and_the_client_asks_one_node_at_a_time() {
    run_on_cluster(async |simulation, nodes| {
        let permits = saturate_replicas(&nodes).await;
        let (client, slots) = (&simulation.investigator.client, admit_queries(&nodes, USER, SITE).await);
        let search_slot = nodes[0].queries.with_scope(SiteScope::All).with_user(USER).admit_search(SITE).await.unwrap();
        let count_audit_entries = async || {
            let entries = fetch_audit_log(client).await.unwrap().entries;
            entries.iter().filter(|entry| entry.user == USER && !entry.action.starts_with("audit")).count()
        };
        let paths = ["query", "export", "search", "timeline", "coverage", "verify"];
        let mut requests = Vec::from(paths.map(|path| build_request(&format!("/v1/{path}"))));
        requests.push(Request::post("/v1/explain", &json!({"event": "robot-0:1"})));
        requests.extend([QUERY_PLAN_PATH, EXPORT_PLAN_PATH].map(|path| {
            build_request(path).with_parameter("bundle_version", Some(u8::from(BundleVersion::default())))
        }));
        for (index, request) in requests.iter().enumerate() {
            let error = client.with_single_endpoint(index).fetch_bytes(request).await.unwrap_err();
            assert!(error.get_retry_delay().is_some(), "{request:?}: {error}");
        }

        // Each attempt waits 2 s for a slot, and the client then waits 2 to 3 s, for 30 s in all.
        let initial_count = count_refusals(&nodes);
        client.fetch_bytes(&build_request(EXPORT_PATH)).await.unwrap_err();
        let attempt_count = count_refusals(&nodes) - initial_count;
        assert!((6..=8).contains(&attempt_count), "attempt_count={attempt_count}");
        assert_eq!(count_audit_entries().await, 0);

        drop((slots, search_slot, permits));
        let initial_count = count_refusals(&nodes);
        for request in &requests {
            client.fetch_bytes(request).await.unwrap();
        }
        assert_eq!((count_audit_entries().await, count_refusals(&nodes)), (requests.len(), initial_count));
    });
}

#[test]
fn replicas_delay_an_admitted_query_and_do_not_refuse_it() {
    run_on_cluster(async |simulation, nodes| {
        let permits = saturate_replicas(&nodes).await;
        let (client, request) = (simulation.investigator.client.with_single_endpoint(0), build_request(QUERY_PATH));
        let release_reads = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            drop(permits);
        };
        let (answer, ()) = tokio::join!(biased; client.fetch_json::<serde_json::Value>(&request), release_reads);
        assert_eq!(answer.unwrap()["fork_absence_confirmed"], true);
    });
}

#[test]
fn answer_waits_for_busy_replicas_and_names_only_stuck_ones_as_unavailable() {
    run_on_cluster(async |simulation, nodes| {
        let (client, request) = (simulation.investigator.client.with_single_endpoint(0), build_request(QUERY_PATH));
        let fetch_answer = async || client.fetch_json::<serde_json::Value>(&request).await.unwrap();
        // Forty earlier reads of the same user take a second each.
        let flow = (WorkClass::Query, cbb_format::codec::compute_checksum(USER.as_bytes()).into());
        let run_read = async |node: &Arc<Node>| {
            let _permit = node.platform.scheduler.transfers.acquire(flow, 1 << 30).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        let reads = join_all(nodes.iter().cycle().take(40 * nodes.len()).map(run_read));
        let (_, answer) = tokio::join!(biased; reads, fetch_answer());
        assert_eq!(answer["fork_absence_confirmed"], true);

        let _permits = saturate_replicas(&nodes).await;
        assert_eq!(fetch_answer().await["fork_absence_confirmed"], false);
    });
}

#[test]
fn silent_node_loses_its_slots_and_blocks_no_query_even_as_the_arbiter() {
    run_on_cluster(async |simulation, nodes| {
        let _permits = saturate_replicas(&nodes).await;
        for index in 0..nodes.len() {
            let (host, mut other_nodes) = (simulation.world.servers[index].machine.host, nodes.clone());
            let slots = admit_queries(&[other_nodes.remove(index)], USER, SITE).await;
            assert_eq!(slots.len(), SLOT_COUNT);
            simulation.world.fabric.set_silent(host, true);
            let start = Instant::now();
            assert!(!admit_queries(&other_nodes, "bob", SITE).await.is_empty(), "node {index}");
            assert!(start.elapsed() < Duration::from_secs(3), "node {index}");
            tokio::time::sleep(Duration::from_secs(3)).await;
            assert!(admit_queries(&other_nodes, USER, SITE).await.len() >= MIN_SLOT_COUNT, "node {index}");
            drop(slots);
            simulation.world.fabric.heal();
            simulation.world.fabric.set_silent(host, false);
            tokio::time::sleep(Duration::from_secs(20)).await;
        }
    });
}
