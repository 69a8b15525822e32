//! Measures a witness's CPU time and storage for the log of 6,000 robots, without TLS and HTTP.
//!
//! Usage: `reading_benchmark DIRECTORY MINUTES`. The directory must not exist.

#![allow(clippy::disallowed_methods, reason = "measures a real machine")]

use std::path::Path;
use std::time::Duration;

use cbb_evidence::{ChainRecord, Placement, RobotRecord, Roster, SiteRecord};
use cbb_format::ChainId;
use cbb_merkle::merkle::{compute_root, list_consistency_nodes};
use cbb_merkle::reading::{DatedLeaf, EntryBatch, READ_ENTRIES_PATH, ReadRequest};
use cbb_merkle::witness::AddCheckpoint;
use cbb_merkle::{
    Checkpoint, Extension, Frontier, KeyKind, LogEntry, NoteSigner, RangeLeaf, RosterCommitment, ShardRoot, hash_roster,
};
use cbb_platform::Platform;
use cbb_witness::{Witness, WitnessDirectory, WitnessKind};
use rustix::time::{ClockId, clock_gettime};

const ORIGIN: &str = "cbb/fleet";
const ROBOT_COUNT: u64 = 6000;
const SITE_COUNT: u64 = 15;
const SHARD_COUNT: u64 = 120;
const ROUND_NS: i64 = 250_000_000;
/// Each shard has a tree every 2 s, and each site a roster every 5 s.
const ROUNDS_PER_TREE: u64 = 8;
const ROUNDS_PER_ROSTER: u64 = 20;
const ENTRIES_PER_LEAF: u64 = 300;
const START_NS: i64 = 1_800_000_000_000_000_000;

fn hash_numbers(numbers: [u64; 2]) -> [u8; 32] {
    cbb_crypto::sha256(&[numbers.map(u64::to_le_bytes).as_flattened()]).0
}

fn encode_roster(site: u64) -> Vec<u8> {
    let name = format!("site-{site}");
    let robots = (site..ROBOT_COUNT).step_by(SITE_COUNT as usize).map(|robot| RobotRecord {
        name: format!("robot-{robot}"),
        placements: vec![Placement { site: name.clone(), from: START_NS, to: None }],
        chains: vec![ChainRecord { id: ChainId(hash_numbers([robot, u64::MAX])), registered_at: START_NS }],
        ..RobotRecord::default()
    });
    let site = SiteRecord { name: name.clone(), time_zone: "UTC".to_owned(), clock_error_bound_ns: 0 };
    Roster { site, robots: robots.collect(), maps: Some(Vec::new()) }.encode()
}

/// Returns tree `number` of `shard`. With `is_repeated`, its leaves have other receipts, as when they are logged again.
fn build_tree(shard: u64, number: u64, is_repeated: bool) -> (LogEntry, Vec<DatedLeaf>) {
    let time_ns = START_NS + (number * ROUNDS_PER_TREE) as i64 * ROUND_NS + i64::from(is_repeated);
    let build_leaf = |robot| RangeLeaf {
        chain: hash_numbers([robot, u64::MAX]),
        first_sequence: number * ENTRIES_PER_LEAF,
        last_sequence: (number + 1) * ENTRIES_PER_LEAF - 1,
        last_hash: hash_numbers([robot, number]),
        seal_digest: hash_numbers([robot + ROBOT_COUNT, number]),
        class: 0,
        first_received_ns: time_ns - 2_000_000_000,
        last_received_ns: time_ns,
    };
    let leaves = Vec::from_iter((shard..ROBOT_COUNT).step_by(SHARD_COUNT as usize).map(build_leaf));
    let root = compute_root(&Vec::from_iter(leaves.iter().map(RangeLeaf::compute_leaf_hash)));
    let entry = LogEntry::ShardRoot(ShardRoot { shard: shard as u32, time_ns, leaf_count: leaves.len() as u64, root });
    let beacon_time_s = (time_ns / 1_000_000_000 - 5) as u32;
    (entry, leaves.into_iter().map(|leaf| DatedLeaf { leaf, beacon_time_s }).collect())
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn measure_directory(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).unwrap().map(Result::unwrap);
    entries
        .map(
            |entry| {
                if entry.path().is_dir() { measure_directory(&entry.path()) } else { entry.metadata().unwrap().len() }
            },
        )
        .sum()
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let (path, round_count) = (Path::new(&arguments[1]), arguments[2].parse::<u64>().unwrap() * 240);
    let signer = NoteSigner::new(ORIGIN, KeyKind::Log, &[1; 32]).unwrap();
    let directory = WitnessDirectory::create(&Platform::system(), path, "witness").unwrap();
    let witness = Witness::new(directory, vec![signer.verifier_key().clone()], WitnessKind::ReadsLeaves).unwrap();
    let (rosters, mut frontier) = (Vec::from_iter((0..SITE_COUNT).map(encode_roster)), Frontier::default());
    let tree_count = round_count / ROUNDS_PER_TREE;
    for (phase, round_count, is_repeated) in [("new", round_count, false), ("logged again", 80, true)] {
        let (mut cpu_time, mut leaf_count, mut request_bytes, mut response_bytes) = (Duration::ZERO, 0, 0, 0);
        for round in 0..round_count {
            let number = if is_repeated { round * 7919 % tree_count } else { round / ROUNDS_PER_TREE };
            let shards = (round % ROUNDS_PER_TREE..SHARD_COUNT).step_by(ROUNDS_PER_TREE as usize);
            let entries = shards.map(|shard| build_tree(shard, number, is_repeated)).collect();
            let mut batch = EntryBatch { start: frontier.clone(), entries, ..EntryBatch::default() };
            for (site, roster) in (0..).zip(&rosters).filter(|_| round % ROUNDS_PER_ROSTER == 0) {
                let (time_ns, digest) = (START_NS + round as i64 * ROUND_NS, hash_roster(roster));
                batch
                    .entries
                    .push((LogEntry::Roster(RosterCommitment { site, registry_version: 1, time_ns, digest }), vec![]));
                batch.rosters.push(roster.clone());
            }
            leaf_count += batch.entries.iter().map(|(_, leaves)| leaves.len()).sum::<usize>();
            let old_size = frontier.get_size();
            let extension =
                Extension::new(frontier, batch.entries.iter().map(|entry| entry.0.compute_leaf_hash()).collect());
            frontier = extension.compute_frontier();
            let (size, root) = (frontier.get_size(), frontier.compute_root());
            let nodes = list_consistency_nodes(old_size, size).unwrap().into_iter();
            let proof = nodes.map(|node| extension.hash_node(node).unwrap()).collect();
            let note = Checkpoint { origin: ORIGIN.to_owned(), size, root }.sign_note([&signer]);
            let mut request = AddCheckpoint { old_size, proof, note };

            let start = get_cpu_time();
            request.note.signatures.push(witness.add_checkpoint(&request.to_string()).unwrap());
            cpu_time += get_cpu_time() - start;
            let body = ReadRequest { note: request.note.to_string(), batch: Some(batch) }.encode([&signer]);
            let start = get_cpu_time();
            let reply = witness.handle_post(READ_ENTRIES_PATH, &body);
            cpu_time += get_cpu_time() - start;
            assert_eq!(reply.status, 200);
            (request_bytes, response_bytes) = (request_bytes + body.len(), response_bytes + reply.body.len());
        }
        let divide = |total: f64| total / leaf_count as f64;
        println!(
            "{phase}: {leaf_count} leaves, {:.1}% of a core; per leaf {:.2} us of CPU, {:.0} B received, {:.1} B sent",
            cpu_time.as_secs_f64() / (round_count as f64 / 4.0) * 100.0,
            divide(cpu_time.as_secs_f64() * 1e6),
            divide(request_bytes as f64),
            divide(response_bytes as f64),
        );
        if !is_repeated {
            println!("stored: {:.0} B per leaf", divide(measure_directory(path) as f64));
        }
    }
}
