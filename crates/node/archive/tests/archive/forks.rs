//! Every branch of a fork survives rewrites, new disks and scrubs.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_archive::{Archive, ArchiveOptions, Backend, RetentionPlan};
use cbb_format::{ChainRange, SequenceRange, SequenceSet, Timestamp};
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{TestChain, create_memory_platform, read_stream};
use cbb_storage::{Priority, Store, StoreConfig};
use object_store::memory::InMemory;

use crate::passes::archive_records;
use crate::single_node::{SingleShard, open_node_in};

async fn open_empty_node(objects: &Arc<InMemory>, seed: u64) -> (Store, Archive) {
    open_empty_node_in(SingleShard::default(), objects, seed).await
}

pub async fn open_empty_node_in(cluster: SingleShard, objects: &Arc<InMemory>, seed: u64) -> (Store, Archive) {
    let platform = create_memory_platform(&MemoryFileSystem::default(), seed);
    let config = StoreConfig { cold_cache_bytes: 0, ..StoreConfig::new("/store") };
    open_node_in(cluster, platform, config, Backend::new_shared(objects.clone(), ""), ArchiveOptions::default()).await
}

#[tokio::test(start_paused = true)]
async fn every_branch_survives_retention_on_a_node_with_a_new_disk() {
    // Each pass archives a branch's entries from one multiple of 10 up to another.
    let layouts: [&[(usize, u64, u64)]; 5] = [
        &[(0, 0, 50), (0, 50, 100)],
        &[(0, 0, 100), (1, 20, 60)],
        &[(0, 0, 60), (1, 20, 40), (1, 40, 100)],
        &[(1, 70, 100), (0, 0, 50), (1, 20, 70), (0, 50, 80)],
        &[(0, 0, 90), (1, 20, 50), (2, 30, 100), (1, 50, 80)],
    ];
    let chain = TestChain::generate(0, 100);
    let branches = [chain.clone(), chain.fork_at(20), chain.fork_at(30)];
    for layout in layouts {
        let (objects, mut expected) = (Arc::new(InMemory::new()), BTreeSet::<ChainRange>::new());
        let mut nodes = vec![open_empty_node(&objects, 0).await];
        for &(branch, start, end) in layout {
            let records = (start..end).step_by(10).map(|first| branches[branch].build_record(first, first + 9));
            expected.extend(records.clone().map(|record| record.get_summary().range));
            archive_records(&nodes[0].0, &nodes[0].1, records.collect()).await;
        }
        for (seed, event_type) in [(1, "forked"), (2, "pose"), (3, "scan")] {
            let type_cutoffs = [(event_type.into(), Timestamp::MAX - 1)].into();
            let plan = RetentionPlan { type_cutoffs, ..RetentionPlan::default() };
            nodes.last().unwrap().1.apply_retention(plan, false, |_| ()).await.unwrap();
            nodes.push(open_empty_node(&objects, seed).await);
            for ((store, archive), is_scrubbed) in nodes.iter().flat_map(|node| [(node, false), (node, true)]) {
                match is_scrubbed {
                    true => assert_eq!(archive.scrub(|_| ()).await.unwrap().damage, []),
                    false => archive.release_copies().await.unwrap(),
                }
                let records = read_stream(store, &chain.stream).await.unwrap();
                let actual = BTreeSet::from_iter(records.iter().map(|record| record.get_summary().range));
                assert!(actual == expected, "{layout:?}, {event_type}: {} of {} records", actual.len(), expected.len());
                assert_eq!(store.list_streams(chain.stream.robot)[0].is_forked, layout != layouts[0]);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cached_pages_do_not_hide_extents_whose_branches_are_renumbered() {
    let (store, archive) = open_empty_node(&Arc::new(InMemory::new()), 0).await;
    let chain = TestChain::generate(0, 100);
    let mut records = chain.build_records(10)[..4].to_vec();
    records.extend_from_slice(&chain.fork_at(20).build_records(10)[2..]);
    archive_records(&store, &archive, records.clone()).await;
    let expected = read_stream(&store, &chain.stream).await.unwrap();
    assert_eq!(expected.len(), records.len());

    store.remove_robot(chain.stream.robot).await.unwrap();
    let archived = SequenceSet::from_iter([SequenceRange::new(0, 99)]);
    store.catch_up_with_archive(&[(chain.stream, archived)]).await.unwrap();
    assert!(read_stream(&store, &chain.stream).await.unwrap() == expected);
    for (branch, extent) in store.list_extents(&chain.stream).await.unwrap() {
        let page = store.read_branch(&chain.stream, branch, extent.summary.range.sequences, usize::MAX).await.unwrap();
        let last_hash = page.records.last().map(|record| record.get_summary().range.last_hash);
        assert_eq!(last_hash, Some(extent.summary.range.last_hash), "branch={branch}");
    }
    store.insert(records, Priority::Bulk).await.unwrap();
    assert!(read_stream(&store, &chain.stream).await.unwrap() == expected);
}

#[tokio::test(start_paused = true)]
async fn replica_that_received_the_other_branch_first_releases_the_common_prefix() {
    let (chain, plan) = (TestChain::generate(0, 100), crate::retention::create_plan(Timestamp::MAX - 1));
    let (records, branch_records) = (chain.build_records(10), chain.fork_at(20).build_records(10));
    // The primary lacks this branch, so it must stay.
    let own_record = crate::retention::set_receipt(chain.fork_at(10).build_record(10, 19), chain.time);
    for is_archived_first in [false, true] {
        let objects = Arc::new(InMemory::new());
        let [(primary_store, primary), (store, archive)] =
            [open_empty_node(&objects, 0).await, open_empty_node(&objects, 1).await];
        for record in records[..6].iter().chain(&branch_records[2..]) {
            primary_store.insert(vec![record.clone()], Priority::Live).await.unwrap();
        }
        for record in branch_records.iter().chain(&records[2..6]).chain([&own_record]) {
            store.insert(vec![record.clone()], Priority::Live).await.unwrap();
        }
        if is_archived_first {
            let list_ranges = async || {
                let records = read_stream(&store, &chain.stream).await.unwrap();
                Vec::from_iter(records.iter().map(|record| record.get_summary().range))
            };
            let expected = list_ranges().await;
            archive_records(&primary_store, &primary, Vec::new()).await;
            archive.import_entries().await.unwrap();
            // The paused clock skips to the store's next collection of garbage.
            tokio::time::sleep(std::time::Duration::from_secs(10)).await;
            assert_eq!(list_ranges().await, expected);
            let hot_ranges = store.list_hot_ranges(&chain.stream, Timestamp::MAX).await.unwrap();
            assert_eq!(hot_ranges, [(2, SequenceRange::new(10, 19))]);
        }
        primary.apply_retention(plan.clone(), false, |_| ()).await.unwrap();
        archive.release_copies().await.unwrap();
        assert_eq!(archive.scrub(|_| ()).await.unwrap().damage, []);
        let mut kept_records = read_stream(&store, &chain.stream).await.unwrap();
        kept_records.retain(|record| record.get_summary().payload_bytes > 0);
        assert!(kept_records == [own_record.clone()], "{} records have payloads", kept_records.len());
    }
}

#[tokio::test(start_paused = true)]
async fn replica_that_received_a_fork_in_any_order_keeps_no_hot_block() {
    let chain = TestChain::generate(0, 100);
    let mut records = [&chain.build_records(10)[..9], &chain.fork_at(20).build_records(10)[2..]].concat();
    records.sort_by_key(|record| record.get_summary().range);
    // The record count is prime, so each step gives a permutation.
    for step in 1..records.len() {
        let objects = Arc::new(InMemory::new());
        let [(primary_store, primary), (store, archive)] =
            [open_empty_node(&objects, 0).await, open_empty_node(&objects, 1).await];
        for index in 0..records.len() {
            store.insert(vec![records[index * step % records.len()].clone()], Priority::Live).await.unwrap();
        }
        archive_records(&primary_store, &primary, records.clone()).await;
        archive.release_copies().await.unwrap();
        assert_eq!(store.list_hot_ranges(&chain.stream, Timestamp::MAX).await.unwrap(), [], "step={step}");
        assert_eq!(read_stream(&store, &chain.stream).await.unwrap().len(), records.len(), "step={step}");
        assert_eq!(archive.scrub(|_| ()).await.unwrap().damage, [], "step={step}");
    }
}

#[tokio::test(start_paused = true)]
async fn replica_deletes_the_blocks_of_a_fork_that_expired_before_it_compared_them() {
    let (chain, plan) = (TestChain::generate(0, 100), crate::retention::create_plan(Timestamp::MAX - 1));
    let mut records = [&chain.build_records(10)[..9], &chain.fork_at(20).build_records(10)[2..]].concat();
    records.sort_by_key(|record| record.get_summary().range);
    for step in 1..records.len() {
        let objects = Arc::new(InMemory::new());
        let secondary = SingleShard { is_secondary: true, ..SingleShard::default() };
        let nodes = [open_empty_node(&objects, 0).await, open_empty_node_in(secondary, &objects, 1).await];
        nodes[0].0.insert(records.clone(), Priority::Bulk).await.unwrap();
        for index in 0..records.len() {
            nodes[1].0.insert(vec![records[index * step % records.len()].clone()], Priority::Live).await.unwrap();
        }
        for (store, archive) in nodes.iter().chain(&nodes) {
            archive.apply_retention(plan.clone(), false, |_| ()).await.unwrap();
            archive.release_copies().await.unwrap();
            let kept_records = read_stream(store, &chain.stream).await.unwrap();
            assert!(kept_records.iter().all(|record| record.get_summary().payload_bytes == 0), "step={step}");
            assert_eq!(archive.scrub(|_| ()).await.unwrap().damage, [], "step={step}");
        }
    }
}

/// Runs passes on changing primaries, each of which has missed some records of two branches.
async fn run_random_passes(seed: u64, step_count: i64, entry_count: u64) {
    let mut counter = seed << 32;
    let mut choose_index = |count: usize| {
        counter += 1;
        usize::from(cbb_crypto::sha256(&[&counter.to_le_bytes()]).0[0]) % count
    };
    let (objects, chain, mut nodes) = (Arc::new(InMemory::new()), TestChain::generate(0, entry_count), Vec::new());
    for index in 0..3 {
        nodes.push(open_empty_node(&objects, index).await);
    }
    let (mut branches, mut saved, mut cutoff) = ([(chain.clone(), 0), (chain.fork_at(20), 20)], Vec::new(), 0);
    for time in (0..step_count).map(|step| chain.time + step * 1_000_000_000) {
        let node_index = choose_index(3);
        let archive = &nodes[node_index].1;
        match choose_index(8) {
            0 => drop(archive.archive_records(time, |_| ()).await.unwrap()),
            1 | 2 => {
                cutoff = time - 8_000_000_000;
                archive.apply_retention(crate::retention::create_plan(cutoff), false, |_| ()).await.unwrap();
            }
            _ => {
                let branch_index = if branches[0].1 < 20 { 0 } else { choose_index(2) };
                let (branch, first) = &mut branches[branch_index];
                let end = (*first + 1 + choose_index(8) as u64).min(entry_count);
                let record =
                    crate::retention::set_receipt(branch.build_record((*first).min(entry_count - 1), end - 1), time);
                let absent_index = choose_index(6);
                for (_, (store, _)) in nodes.iter().enumerate().filter(|(index, _)| *index != absent_index) {
                    store.insert(vec![record.clone()], Priority::Live).await.unwrap();
                }
                *first = end;
                saved.push(record);
            }
        }
    }
    for (_, archive) in nodes.iter().chain(&nodes) {
        archive.archive_records(Timestamp::MAX, |_| ()).await.unwrap();
    }
    saved.retain(|record| record.get_summary().received_at >= cutoff);
    for (store, archive) in &nodes {
        let records = read_stream(store, &chain.stream).await.unwrap();
        let ranges = BTreeSet::from_iter(records.iter().map(|record| record.get_summary().range));
        assert!(saved.iter().all(|record| ranges.contains(&record.get_summary().range)), "an unexpired record is lost");
        archive.shutdown();
        store.close().await;
    }
}

#[tokio::test(start_paused = true)]
async fn retention_of_a_fork_on_changing_primaries_leaves_no_damage() {
    // With the last two, a primary deletes an extent that another replica has on a branch of its own.
    for seed in (0..20).chain([240, 262]) {
        run_random_passes(seed, 60, 200).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pass_succeeds_although_another_primary_has_deleted_an_extent_of_a_fork() {
    run_random_passes(316, 130, 600).await;
}
