//! Measures the control plane with 1,000 nodes and 1,000,000 robots on one machine.
//!
//! A thousand copies of a million robots do not fit into memory, so there are two parts. The first
//! runs five voters with the full registry. The second runs all nodes with the full shard map, in
//! which one heavy robot stands for the robots of each shard.
//! The log's rounds come from the real sequencer, with generated shard roots; saving them is skipped.
//!
//! Run it with `cargo bench -p cbb-consensus --bench scale`. It needs 30 GB of memory and 15 minutes.

#![allow(clippy::disallowed_methods, reason = "measures a real machine")]

#[allow(dead_code)]
#[path = "../tests/consensus/cluster.rs"]
mod cluster;
#[path = "../tests/consensus/network.rs"]
mod network;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cbb_control_state::placement::{ClusterHealth, PlacementSettings, plan_changes};
use cbb_control_state::{Command, ControlState, DEFAULT_ROBOT_LOAD, Enrollment, NewSite, Outcome, RecordAddress};
use cbb_format::{ChainId, NodeId, SiteId};
use cbb_merkle::ShardRoot;
use cbb_platform::{MemoryFileSystem, Platform};
use cbb_transparency::{Inbox, Round, Sequencer, Submission};
use cluster::*;

const NODE_COUNT: u32 = 1000;
const ROBOT_COUNT: u64 = 1_000_000;
const SITE_SIZES: [u64; 8] = [4000, 1500, 800, 500, 400, 250, 150, 80];
const FAILED_NODE_COUNT: usize = 50;
const STEADY_SECONDS: u64 = 20;

fn measure<T>(label: &str, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    println!("{label}: {:.3?}", start.elapsed());
    result
}

fn read_resident_megabytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1000
}

fn create_site(state: &mut ControlState) -> SiteId {
    let command = Command::CreateSite(NewSite::new(format!("site-{}", state.sites.iter().len())));
    let Ok(Outcome::Site(site)) = state.apply(command) else { panic!("cannot create a site") };
    site
}

fn build_robot(site: SiteId, index: u64) -> Enrollment {
    let Command::EnrollRobot(enrollment) = build_enrollment(site, index) else { unreachable!() };
    Enrollment { chain: Some(ChainId(enrollment.public_key.0)), ..enrollment }
}

fn build_full_registry() -> ControlState {
    let mut state = create_state(NODE_COUNT);
    let mut enrollments = Vec::new();
    for size in SITE_SIZES.iter().cycle() {
        let first = enrollments.len() as u64;
        if first == ROBOT_COUNT {
            break;
        }
        let site = create_site(&mut state);
        enrollments.extend((first..ROBOT_COUNT.min(first + size)).map(|index| build_robot(site, index)));
    }
    let resident_before = read_resident_megabytes();
    measure("apply all enrolments", || {
        for enrollment in &enrollments {
            state.apply(Command::EnrollRobot(enrollment.clone())).unwrap();
        }
    });
    println!("sites: {}, shards: {}", state.sites.iter().len(), state.shards.iter().len());
    println!("memory of the state: {} MB", read_resident_megabytes() - resident_before);
    measure("look up every robot and its shard by key", || {
        for enrollment in &enrollments {
            let robot = state.robots.get_by_public_key(&enrollment.public_key).unwrap();
            assert!(state.shards.get(robot.shard).is_some());
        }
    });
    state
}

/// Reports every running copy as complete, and returns their number.
fn complete_copies(state: &mut ControlState) -> usize {
    let shards: Vec<_> = state.shards.iter().filter(|shard| !shard.is_fully_copied()).cloned().collect();
    for shard in &shards {
        for node in shard.replicas {
            state.apply(Command::ShardCopied { shard: shard.id, epoch: shard.epoch, node }).unwrap();
        }
    }
    shards.len()
}

fn print_balance(state: &ControlState, label: &str) {
    let live_nodes = state.nodes.iter().filter(|node| node.down_since.is_none());
    let loads = live_nodes.map(|node| state.shards.get_node_load(node.id));
    let loads: (Vec<u64>, Vec<u64>) = loads.map(|load| (load.replica_load, load.primary_load)).unzip();
    let [replica, primary] = [loads.0, loads.1]
        .map(|loads| (loads.iter().max().unwrap() * loads.len() as u64) as f64 / loads.iter().sum::<u64>() as f64);
    println!("max/mean load {label}: replica {replica:.2}, primary {primary:.2}");
}

fn measure_placement(state: &mut ControlState) {
    print_balance(state, "after enrolment");
    let mut health = ClusterHealth { live: state.nodes.iter().map(|node| node.id).collect(), ..Default::default() };
    let (mut move_count, mut command_count) = (0, 0);
    while let plan = plan_changes(state, &health)
        && !plan.is_empty()
    {
        command_count += plan.len();
        plan.into_iter().for_each(|command| _ = state.apply(command).unwrap());
        move_count += complete_copies(state);
    }
    println!("commands until placement is idle: {command_count}, of which {move_count} move data");
    print_balance(state, "when idle");
    measure("plan with all nodes live", || plan_changes(state, &health));
    health.live.remove(&NodeId(500));
    health.dead.insert(NodeId(500));
    measure("plan with one node dead", || plan_changes(state, &health));
}

/// Returns the command of a round in which half of the shards submit a tree, and the round's size.
async fn prepare_round(platform: &Platform, sequencer: &mut Sequencer, state: Arc<ControlState>) -> (Command, usize) {
    let round_count = state.transparency.rounds.get_latest().map_or(0, |round| round.number);
    let mut inbox = Inbox::default();
    for shard in state.shards.iter().skip(round_count as usize % 2).step_by(2).map(|shard| shard.id) {
        let root = ShardRoot { shard: shard.0, time_ns: 0, leaf_count: 256, root: platform.generate_random() };
        // The sequence number is that of a primary that has run for a day.
        let address = RecordAddress { shard, chain: ChainId([1; 32]), sequence: 43_200 + round_count / 2 };
        let previous = state.transparency.get_trees(shard).get_latest();
        inbox.submissions.insert(shard, Submission { previous, address, root });
    }
    let (address, mut round_bytes) = (inbox.submissions.values().next().unwrap().address, 0);
    let save_round = |round: Round| {
        round_bytes = postcard::to_stdvec(&round).unwrap().len();
        std::future::ready(Ok(address))
    };
    let command = sequencer.prepare_round(platform, &state, platform.clock.get_wall_time(), inbox, save_round).await;
    (command.unwrap().unwrap(), round_bytes)
}

/// Logs the enrolments, and then runs rounds with one new robot each.
async fn measure_sequencer(state: &mut ControlState) {
    let (platform, mut sequencer) = (create_platform(1), Sequencer::default());
    let mut run_round = async |state: &mut ControlState| {
        sleep_seconds(1).await;
        let start = Instant::now();
        let (command, round_bytes) = prepare_round(&platform, &mut sequencer, Arc::new(state.clone())).await;
        let command_bytes = postcard::to_stdvec(&command).unwrap().len();
        state.apply(command).unwrap();
        (start.elapsed(), round_bytes, command_bytes)
    };
    let print_round = |label: &str, (duration, round_bytes, command_bytes): (Duration, usize, usize)| {
        println!("{label}: {duration:.1?}, round {round_bytes} B, Raft command {command_bytes} B");
    };
    print_round("first round of a leader", run_round(state).await);
    let mut rounds = Vec::new();
    while !state.transparency.pending_changes.is_empty() {
        rounds.push(run_round(state).await);
    }
    print_round(
        &format!("slowest of {} rounds that log the enrolments", rounds.len()),
        rounds.drain(..).max().unwrap(),
    );
    for index in ROBOT_COUNT..ROBOT_COUNT + STEADY_SECONDS {
        state.apply(Command::EnrollRobot(build_robot(SiteId(1), index))).unwrap();
        rounds.push(run_round(state).await);
    }
    print_round("slowest steady round", rounds.into_iter().max().unwrap());
}

async fn measure_voters(state: &ControlState) {
    let snapshot = measure("encode a snapshot", || postcard::to_stdvec(state).unwrap());
    println!("snapshot size: {} MB", snapshot.len() / 1_000_000);
    let mut cluster = Cluster::start_from_state(state, 5, 1).await;
    for (label, disk) in [("its disk", cluster.copy_disk(2)), ("an empty disk", MemoryFileSystem::default())] {
        cluster.crash_node(2);
        sleep_seconds(1).await;
        cluster.disks.insert(2, disk);
        let start = Instant::now();
        cluster.start_node(2);
        wait_until("the node has a state", || cluster.find_control(2).is_some()).await;
        println!("start of a node with {label}: {:.3?} of processing", start.elapsed());
        cluster.wait_until_healthy().await;
    }
    let site = cluster.create_site(1, "new").await.unwrap();
    let commands = (0..10_000).map(|index| Command::EnrollRobot(build_robot(site, 2 * ROBOT_COUNT + index))).collect();
    let start = Instant::now();
    let results = cluster.get_control(1).propose_all(commands).await;
    assert!(results.iter().all(Result::is_ok));
    println!("enrolments/s with 5 voters on one core: {:.0}", results.len() as f64 / start.elapsed().as_secs_f64());
}

/// Returns a state with the sites and shard loads of `full`, and one robot per shard.
fn build_shard_map(full: &ControlState) -> ControlState {
    let mut state = create_state(NODE_COUNT);
    let settings = PlacementSettings { replacement_grace_seconds: 10, ..full.settings };
    // The smallest limit gives each robot its own shard.
    state
        .apply(Command::SetPlacementSettings(PlacementSettings { min_shard_load: 1, max_shard_load: 1, ..settings }))
        .unwrap();
    full.sites.iter().for_each(|_| _ = create_site(&mut state));
    for shard in full.shards.iter() {
        let enrollment = Enrollment {
            load: 2 * shard.load as u32 - DEFAULT_ROBOT_LOAD,
            ..build_robot(shard.site, shard.id.0.into())
        };
        state.apply(Command::EnrollRobot(enrollment)).unwrap();
        let copy = state.shards.get(shard.id).unwrap().clone();
        state
            .apply(Command::SetShardReplicas { shard: copy.id, expected_epoch: copy.epoch, replicas: shard.replicas })
            .unwrap();
    }
    complete_copies(&mut state);
    state.apply(Command::SetPlacementSettings(settings)).unwrap();
    assert_eq!(state.shards.get_total_load(), full.shards.get_total_load());
    state.transparency = full.transparency.clone();
    state
}

fn print_traffic(cluster: &Cluster, seconds: f64) {
    let mut totals = BTreeMap::<NodeId, [u64; 3]>::new();
    for ((sender, _), (message_count, byte_count)) in &cluster.network.links.lock().traffic {
        let [messages, bytes, peers] = totals.entry(*sender).or_default();
        (*messages, *bytes, *peers) = (*messages + message_count, *bytes + byte_count, *peers + 1);
    }
    let mut totals: Vec<_> = totals.into_values().collect();
    totals.sort_unstable();
    for (label, [messages, bytes, peers]) in
        [("median", totals[totals.len() / 2]), ("busiest", totals[totals.len() - 1])]
    {
        let rates = [messages, bytes].map(|count| count as f64 / seconds);
        println!("{label} node sends {:.0} messages/s and {:.0} B/s to {peers} peers", rates[0], rates[1]);
    }
}

async fn measure_all_nodes(state: &ControlState) {
    let mut cluster = Cluster::start_from_state(state, NODE_COUNT, 2).await;
    cluster.network.links.lock().traffic.clear();
    let (start, simulated_start) = (Instant::now(), tokio::time::Instant::now());
    let (leader, mut sequencer, mut max_delay) = (cluster.get_leader(), Sequencer::default(), Duration::ZERO);
    for _ in 0..STEADY_SECONDS {
        let proposed_at = tokio::time::Instant::now();
        let (command, _) =
            prepare_round(&cluster.platform, &mut sequencer, cluster.get_control(leader).get_state()).await;
        cluster.get_control(leader).propose(command).await.unwrap();
        let version = cluster.get_control(leader).get_state().version;
        for control in cluster.iter_controls() {
            control.wait_for_version(version).await;
        }
        max_delay = proposed_at.elapsed().max(max_delay);
        tokio::time::sleep_until(proposed_at + Duration::from_secs(1)).await;
    }
    let seconds = simulated_start.elapsed().as_secs_f64();
    println!("longest time of a log head to all {NODE_COUNT} nodes: {max_delay:?} simulated");
    println!("processing per node and second: {:.3?}", start.elapsed().div_f64(seconds) / NODE_COUNT);
    print_traffic(&cluster, seconds);

    let shard_count = cluster.get_control(leader).get_state().shards.iter_node(NodeId(leader)).count();
    cluster.crash_node(leader);
    let crashed_at = tokio::time::Instant::now();
    cluster.create_site(NODE_COUNT, "after the crash").await.unwrap();
    println!("first commit after the leader's crash: {:?} simulated", crashed_at.elapsed());
    wait_until("the node is replaced", || {
        cluster.get_control(NODE_COUNT).get_state().shards.iter_node(NodeId(leader)).next().is_none()
    })
    .await;
    println!("its {shard_count} shards reassigned, with a grace period of 10 s: {:?} simulated", crashed_at.elapsed());

    // Every third node is in the same failure domain.
    let failed_ids: Vec<u32> = (100..).step_by(3).take(FAILED_NODE_COUNT).collect();
    failed_ids.iter().for_each(|id| cluster.crash_node(*id));
    let count_shards = || {
        let state = cluster.get_control(NODE_COUNT).get_state();
        failed_ids.iter().map(|id| state.shards.iter_node(NodeId(*id)).count()).sum::<usize>()
    };
    let (shard_count, crashed_at) = (count_shards(), tokio::time::Instant::now());
    wait_until("the nodes are replaced", || count_shards() == 0).await;
    println!("{shard_count} shards of {FAILED_NODE_COUNT} nodes reassigned: {:?} simulated", crashed_at.elapsed());
    print_balance(&*cluster.assert_convergence().await, "after the failures");
}

fn main() {
    // `cargo test --all-targets` runs benchmarks without this argument.
    if !std::env::args().any(|argument| argument == "--bench") {
        return;
    }
    let create_runtime =
        || tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let mut full = build_full_registry();
    measure_placement(&mut full);
    create_runtime().block_on(measure_sequencer(&mut full));
    create_runtime().block_on(measure_voters(&full));
    let shard_map = build_shard_map(&full);
    drop(full);
    create_runtime().block_on(measure_all_nodes(&shard_map));
}
