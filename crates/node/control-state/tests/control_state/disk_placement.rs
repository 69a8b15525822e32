//! What the planner does about full and failed disks.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_control_state::placement::{ClusterHealth, DiskUsage, list_oversized_shards, plan_changes};
use cbb_control_state::*;
use cbb_format::NodeId;

use crate::fixtures::*;

const SHARD_BYTES: u64 = 1600;

/// Returns three nodes with four shards of [`SHARD_BYTES`], and an empty node in `domain` with `free_bytes`.
fn create_cluster(domain: u32, free_bytes: u64) -> (ControlState, ClusterHealth, [NodeId; 2]) {
    let mut state = create_state(3, 3);
    (0..4).for_each(|_| _ = populate_site(&mut state, 1));
    let first_node = state.nodes.iter().next().unwrap().id;
    let shard_bytes = state.shards.iter().map(|shard| (shard.id, SHARD_BYTES)).collect();
    let usage = Arc::new(DiskUsage { shard_bytes, ..DiskUsage::default() });
    let mut health = ClusterHealth::default();
    health.disk_usages.extend(state.nodes.iter().map(|node| (node.id, usage.clone())));
    let spare_node = add_node(&mut state, domain, Labels::default());
    health.disk_usages.insert(spare_node, Arc::new(DiskUsage { free_bytes, ..DiskUsage::default() }));
    health.live.extend(state.nodes.iter().map(|node| node.id));
    (state, health, [first_node, spare_node])
}

/// Applies plans and completes their copies until the planner is idle. Returns the number of shards on `target`.
fn count_moved_shards(mut state: ControlState, mut health: ClusterHealth, target: NodeId) -> usize {
    for _ in 0..100 {
        let plan = plan_changes(&state, &health);
        if plan.is_empty() {
            return state.shards.iter_node(target).count();
        }
        plan.into_iter().for_each(|command| _ = state.apply(command).unwrap());
        for shard in state.shards.clone().iter().filter(|shard| !shard.is_fully_copied()) {
            for node in shard.replicas {
                state.apply(Command::ShardCopied { shard: shard.id, epoch: shard.epoch, node }).unwrap();
            }
            let usage = Arc::make_mut(health.disk_usages.get_mut(&target).unwrap());
            usage.free_bytes = usage.free_bytes.checked_sub(SHARD_BYTES).expect("the copy exceeds the free space");
            usage.shard_bytes.insert(shard.id, SHARD_BYTES);
        }
    }
    panic!("the planner does not converge");
}

#[test]
fn failed_disk_gives_its_shards_to_a_node_of_any_failure_domain() {
    for domain in 0..4 {
        let (state, mut health, [full_node, spare_node]) = create_cluster(domain, 10 * SHARD_BYTES);
        health.unwritable = BTreeSet::from([full_node]);
        health.failed_disks = BTreeSet::from([full_node]);
        assert_eq!(count_moved_shards(state, health, spare_node), 4, "domain={domain}");
    }
}

#[test]
fn shards_leave_a_failed_disk_only_while_they_fit() {
    for (free_bytes, expected_count) in [(SHARD_BYTES, 0), (3 * SHARD_BYTES, 2), (4 * SHARD_BYTES, 3)] {
        let (state, mut health, [full_node, spare_node]) = create_cluster(0, free_bytes);
        health.unwritable = BTreeSet::from([full_node]);
        health.failed_disks = BTreeSet::from([full_node]);
        assert_eq!(count_moved_shards(state, health, spare_node), expected_count, "free_bytes={free_bytes}");
    }
}

/// Returns the two ways in which every shard of `source` must move: its death, and its drain.
fn remove_source(state: &ControlState, health: &ClusterHealth, source: NodeId) -> [(ControlState, ClusterHealth); 2] {
    let sources = BTreeSet::from([source]);
    let dead = ClusterHealth { live: &health.live - &sources, dead: sources, ..health.clone() };
    let mut draining = state.clone();
    set_status(&mut draining, source, NodeStatus::Draining).unwrap();
    [(state.clone(), dead), (draining, health.clone())]
}

#[test]
fn shards_of_a_dead_or_drained_node_move_only_while_they_fit() {
    for (free_bytes, expected_count) in [(SHARD_BYTES / 2, 0), (3 * SHARD_BYTES, 2), (5 * SHARD_BYTES, 4)] {
        let (state, health, [source, spare_node]) = create_cluster(0, free_bytes);
        assert_eq!(list_oversized_shards(&state, &health), BTreeSet::new());
        for (state, health) in remove_source(&state, &health, source) {
            assert_eq!(list_oversized_shards(&state, &health).len(), 4 - expected_count, "free_bytes={free_bytes}");
            assert_eq!(count_moved_shards(state, health, spare_node), expected_count, "free_bytes={free_bytes}");
        }
    }
}

#[test]
fn dead_or_drained_node_is_replaced_although_the_estimates_do_not_fit() {
    let (state, mut health, [source, spare_node]) = create_cluster(0, 5 * SHARD_BYTES);
    for usage in health.disk_usages.values_mut().map(Arc::make_mut) {
        usage.shard_bytes.values_mut().for_each(|byte_count| *byte_count *= 10);
    }
    for (state, mut health) in remove_source(&state, &health, source) {
        assert_eq!(list_oversized_shards(&state, &health).len(), 4);
        let replica = state.nodes.iter().nth(1).unwrap().id;
        let measured_bytes = state.shards.iter().map(|shard| (shard.id, SHARD_BYTES)).collect();
        Arc::make_mut(health.disk_usages.get_mut(&replica).unwrap()).measured_bytes = measured_bytes;
        assert_eq!(count_moved_shards(state, health, spare_node), 4);
    }
}

#[test]
fn replacement_prefers_a_node_with_room() {
    let (mut state, mut health, [dead_node, _]) = create_cluster(0, SHARD_BYTES);
    let large_node = add_node(&mut state, 0, Labels::default());
    health.disk_usages.insert(large_node, Arc::new(DiskUsage { free_bytes: 10 * SHARD_BYTES, ..DiskUsage::default() }));
    health.live = &(&health.live | &BTreeSet::from([large_node])) - &BTreeSet::from([dead_node]);
    health.dead.insert(dead_node);
    assert_eq!(count_moved_shards(state, health, large_node), 4);
}

#[test]
fn balance_fills_no_small_disk() {
    for (free_bytes, expected_count) in [(SHARD_BYTES, 0), (10 * SHARD_BYTES, 2)] {
        let (state, health, [_, spare_node]) = create_cluster(0, free_bytes);
        assert_eq!(count_moved_shards(state, health, spare_node), expected_count, "free_bytes={free_bytes}");
    }
}
