use cbb_format::{SequenceRange, SummaryFlags};
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{TestChain, read_stream};
use cbb_storage::{InsertOutcome, Priority, StoreConfig, StoreError};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::*;

fn get_fork_sequence(outcome: InsertOutcome) -> Option<u64> {
    match outcome {
        InsertOutcome::Fork(fork) => Some(fork.sequence),
        _ => None,
    }
}

#[tokio::test(start_paused = true)]
async fn repair_joins_no_records_whose_receipts_span_more_than_the_age_of_a_log() {
    let (store, chain) = (open_store(&MemoryFileSystem::default()).await, TestChain::generate(1, 6));
    let records = chain.build_records(1).into_iter().zip([0, 20, 40, 60, 80, 3600]).map(|(record, seconds)| {
        let received_at = chain.time + seconds * cbb_format::NANOSECONDS_PER_SECOND;
        let summary = cbb_format::Summary { received_at, ..record.get_summary().clone() };
        record.replace_summary(summary)
    });
    store.insert(records.collect(), Priority::Bulk).await.unwrap();
    let blocks = store.find_blocks(&chain.stream, SequenceRange::ALL, |_| true).await.unwrap();
    assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.range.sequences.first)), [0, 2, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn block_is_not_received_before_any_of_its_records() {
    for priority in [Priority::Bulk, Priority::Live] {
        let (store, chain) = (open_store(&MemoryFileSystem::default()).await, TestChain::generate(1, 4));
        // The first two records are backlog, which has arrived after its successors.
        let records = chain.build_records(1).into_iter().zip([10, 11, 0, 1]).map(|(record, seconds)| {
            let received_at = chain.time + seconds * cbb_format::NANOSECONDS_PER_SECOND;
            let summary = cbb_format::Summary { received_at, ..record.get_summary().clone() };
            record.replace_summary(summary)
        });
        store.insert(records.collect(), priority).await.unwrap();
        let min_receipt = chain.time + 10 * cbb_format::NANOSECONDS_PER_SECOND;
        let is_recent = move |block: &cbb_format::Summary| block.received_at >= min_receipt;
        let blocks = store.find_blocks(&chain.stream, SequenceRange::ALL, is_recent).await.unwrap();
        assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.range.sequences)), [SequenceRange::new(0, 1)]);
    }
}

#[tokio::test(start_paused = true)]
async fn coalesces_ranges_when_a_hole_is_filled() {
    let (store, chain) = (open_store(&MemoryFileSystem::default()).await, TestChain::generate(1, 30));
    insert_one(&store, chain.build_record(20, 29), Priority::Live).await;
    insert_one(&store, chain.build_record(0, 9), Priority::Bulk).await;
    assert_eq!(store.get_ranges(&chain.stream), [chain.get_range(0, 9), chain.get_range(20, 29)]);
    let version = store.get_robot_version(chain.stream.robot);
    assert_eq!(store.take_changed_streams(), store.list_all_streams());
    assert_eq!(store.take_changed_streams(), []);
    insert_one(&store, chain.build_record(10, 19), Priority::Bulk).await;
    assert_eq!(store.take_changed_streams()[0].ranges, [chain.get_range(0, 29)]);
    assert!(store.get_robot_version(chain.stream.robot) > version);
}

#[tokio::test(start_paused = true)]
async fn recognizes_duplicates_with_any_boundaries() {
    let (store, chain) = (open_store(&MemoryFileSystem::default()).await, TestChain::generate(1, 400));
    insert_chains(&store, std::slice::from_ref(&chain)).await;
    let inserted_bytes = store.get_stats().inserted_bytes;
    for (first, last) in [(0, 9), (390, 399), (3, 3), (15, 234), (0, 399), (200, 209)] {
        let outcome = insert_one(&store, chain.build_record(first, last), Priority::Live).await;
        assert_eq!(outcome, InsertOutcome::Duplicate, "first={first}, last={last}");
    }
    assert_eq!(store.get_stats().inserted_bytes, inserted_bytes);
}

#[tokio::test(start_paused = true)]
async fn confirms_a_duplicate_only_when_the_first_copy_is_durable() {
    for (first, last) in [(0, 19), (5, 12)] {
        let disk = MemoryFileSystem::default();
        let (store, chain) = (open_store(&disk).await, TestChain::generate(1, 20));
        disk.lock_faults().fail_sync = true;
        drop(store.insert(vec![chain.build_record(0, 19)], Priority::Bulk));
        let result = store.insert(vec![chain.build_record(first, last)], Priority::Live).await;
        assert!(matches!(result, Err(StoreError::DiskFailed { .. })), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn random_overlaps_of_one_chain_are_never_forks() {
    let chain = TestChain::generate(1, 300);
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let store = open_store(&MemoryFileSystem::default()).await;
        let mut expected = cbb_format::SequenceSet::default();
        let inserts: Vec<_> = (0..40)
            .map(|_| {
                let first = random.random_range(0..300);
                let last = (first + random.random_range(0..25)).min(299);
                expected.insert(SequenceRange::new(first, last));
                let priority = PRIORITIES[random.random_range(0..2)];
                store.insert(vec![chain.build_record(first, last)], priority)
            })
            .collect();
        store.barrier().await.unwrap();
        let held: Vec<_> = store.get_ranges(&chain.stream).iter().map(|range| range.sequences).collect();
        assert_eq!(held, expected.get_ranges(), "seed={seed}");
        for insert in inserts {
            assert_eq!(get_fork_sequence(insert.await.unwrap().remove(0)), None, "seed={seed}");
        }
        assert_consistent(&store, &chain).await;
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_fork_for_every_kind_of_contact() {
    let chain = TestChain::generate(1, 100);
    let branch = chain.fork_at(25);
    // The held entries, the inserted entries of the other branch, and the first provable difference.
    let cases = [
        ((20, 39), (20, 39), 25),
        ((20, 39), (22, 30), 25),
        ((20, 39), (0, 99), 25),
        ((20, 39), (30, 60), 29),
        ((20, 39), (40, 49), 39),
        ((40, 49), (20, 39), 39),
    ];
    for (held, inserted, expected) in cases {
        let store = open_store(&MemoryFileSystem::default()).await;
        let records = [chain.build_record(held.0, held.1), branch.build_record(inserted.0, inserted.1)];
        let outcomes = store.insert(records.to_vec(), Priority::Live).await.unwrap();
        let InsertOutcome::Fork(fork) = &outcomes[1] else {
            panic!("held={held:?}, inserted={inserted:?}, outcomes={outcomes:?}");
        };
        assert_eq!((fork.sequence, &fork.held, &fork.inserted), (expected, &records[0], &records[1]));
        assert!(store.find_fork(&chain.stream).await.unwrap().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_both_branches_across_a_restart() {
    let (disk, chain) = (MemoryFileSystem::default(), TestChain::generate(1, 100));
    let (store, branch) = (open_store(&disk).await, chain.fork_at(45));
    insert_chains(&store, std::slice::from_ref(&chain)).await;
    assert_eq!(store.find_fork(&chain.stream).await, Ok(None));
    let outcome = insert_one(&store, branch.build_record(40, 59), Priority::Live).await;
    assert_eq!(get_fork_sequence(outcome), Some(45));
    let outcome = insert_one(&store, branch.build_record(60, 99), Priority::Bulk).await;
    assert_eq!(outcome, InsertOutcome::Stored);

    let store = open_store(&disk.cut_power(1)).await;
    let status = store.list_streams(chain.stream.robot).remove(0);
    assert!(status.is_forked);
    assert_eq!(status.ranges, [chain.get_range(0, 99), branch.get_range(40, 99)]);
    assert_eq!(read_stream(&store, &chain.stream).await.unwrap().len(), 12);
    for (source, sequence) in [(&chain, 47), (&branch, 47), (&branch, 99), (&chain, 9)] {
        let hash = source.entries[sequence].hash;
        assert_eq!(store.contains(&chain.stream, sequence as u64, &hash).await, Ok(true));
        assert_eq!(store.contains(&chain.stream, sequence as u64 + 1, &hash).await, Ok(false));
    }
    let resent = insert_one(&store, branch.build_record(40, 59), Priority::Live).await;
    assert_eq!(get_fork_sequence(resent), Some(45));
    assert_eq!(store.find_fork(&chain.stream).await.unwrap().unwrap().sequence, 45);
}

#[tokio::test(start_paused = true)]
async fn flags_an_hlc_that_decreases_between_records() {
    let (store, mut chain) = (open_store(&MemoryFileSystem::default()).await, TestChain::generate(1, 10));
    chain.time = chain.get_time(5);
    chain.extend_to(20);
    for record in chain.build_records(10) {
        insert_one(&store, record, Priority::Bulk).await;
    }
    let is_unmerged = |summary: &cbb_format::Summary| summary.flags.intersects(SummaryFlags::UNMERGED);
    let blocks = store.find_blocks(&chain.stream, SequenceRange::ALL, is_unmerged).await.unwrap();
    assert_eq!(blocks.iter().map(|block| block.range).collect::<Vec<_>>(), [chain.get_range(10, 19)]);
}

#[tokio::test(start_paused = true)]
async fn refuses_bulk_overload_without_refusing_live_records() {
    let config = StoreConfig { max_pending_bulk_bytes: 1, ..create_small_config() };
    let store = open_store_with(&MemoryFileSystem::default(), config).await;
    let records = TestChain::generate(1, 30).build_records(10);
    let first = store.insert(vec![records[0].clone()], Priority::Bulk);
    let refused = store.insert(vec![records[1].clone()], Priority::Bulk);
    let live = store.insert(vec![records[2].clone()], Priority::Live);
    assert!(matches!(refused.await, Err(StoreError::Overloaded { limit: 1, .. })));
    assert!(first.await.is_ok() && live.await.is_ok());
    assert_eq!(insert_one(&store, records[1].clone(), Priority::Bulk).await, InsertOutcome::Stored);
}

#[tokio::test(start_paused = true)]
async fn removes_a_robot_and_frees_its_space() {
    let disk = MemoryFileSystem::default();
    let chains = [1, 2, 3].map(|robot| TestChain::generate(robot, 1000));
    let store = open_store(&disk).await;
    insert_chains(&store, &chains).await;
    store.flush().await.unwrap();
    let stored_bytes = store.get_stats().stored_bytes;
    for chain in &chains[1..] {
        store.remove_robot(chain.stream.robot).await.unwrap();
    }
    let store = open_store(&disk.cut_power(1)).await;
    assert_eq!(store.list_robots(), [chains[0].stream.robot]);
    assert_eq!(read_stream(&store, &chains[1].stream).await, Ok(Vec::new()));
    store.collect_garbage().await.unwrap();
    assert!(store.get_stats().stored_bytes < stored_bytes / 2);
    assert_complete(&store, &chains[..1]).await;
    insert_chains(&store, &chains[1..]).await;
    store.flush().await.unwrap();
    assert_complete(&store, &chains).await;
}

#[test]
fn evidence_of_a_segment_ends_with_its_seals() {
    use cbb_format::{Finding, FindingKind, NodeId, Segment};
    let bytes = TestChain::generate(1, 100).build_record(10, 99).segment;
    let mut seal = Vec::new();
    Segment::parse(bytes.clone()).unwrap().seals[0].write(&mut seal);
    // Release 0.1.0 stored the first 4,096 bytes.
    let evidence = bytes.slice(..Finding::MAX_EVIDENCE_BYTES);
    let finding = Finding { evidence, ..Finding::new(FindingKind::AfterRevocation, NodeId(1), 0, String::new()) };
    assert!(finding.get_disclosable_evidence().ends_with(&seal));
    assert_eq!(Segment::get_envelope_bytes(&bytes[1..]).len(), 34, "malformed bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn records_that_threads_insert_at_once_are_stored_once_and_readable_during_flushes() {
    let store = open_store(&MemoryFileSystem::default()).await;
    // Robots 1 and 65 share a partition.
    let chains = [1, 2, 3, 65].map(|robot| TestChain::generate(robot, 2000));
    let records = chains.each_ref().map(|chain| chain.build_records(10));
    let insert_all = |_| {
        let (store, records) = (store.clone(), records.clone());
        tokio::spawn(async move {
            for index in 0..records[0].len() {
                let batch = Vec::from_iter(records.iter().map(|records| records[index].clone()));
                store.insert(batch.clone(), Priority::Live).await.unwrap();
                for record in batch {
                    let (stream, last) = (record.get_summary().stream, record.get_summary().range.sequences.last);
                    let page = store.read_metadata(&stream, SequenceRange::new(0, last), usize::MAX).await.unwrap();
                    assert_eq!((page.records.len(), page.records.last()), (index + 1, Some(&record.metadata)));
                }
            }
        })
    };
    futures::future::try_join_all((0..4).map(insert_all)).await.unwrap();
    let stats = store.get_stats();
    assert_eq!((stats.inserted_records, stats.duplicate_records, stats.pending_bytes), (800, 2400, 0));
    assert_complete(&store, &chains).await;
}

#[tokio::test(start_paused = true)]
async fn fork_whose_branches_share_no_sequence_is_found_also_after_a_restart() {
    let mut slow = TestChain::generate(1, 40);
    let mut fast = slow.fork_at(30);
    fast.extend_to(400);
    slow.time = fast.time;
    slow.extend_to(100);
    for (lower, expected) in [(&slow, Some(40)), (&fast, None)] {
        for restart_index in 0..=11 {
            let disk = MemoryFileSystem::default();
            let mut store = open_store(&disk).await;
            let mut records = Vec::from_iter((0..10).map(|index| lower.build_record(index * 10, index * 10 + 9)));
            records.insert(restart_index % 2 * 10, fast.build_record(300, 399));
            for (index, record) in records.into_iter().enumerate() {
                insert_one(&store, record, PRIORITIES[index % 2]).await;
                if index == restart_index {
                    store.close().await;
                    store = open_store(&disk).await;
                }
            }
            assert_eq!(store.list_streams(fast.stream.robot)[0].is_forked, expected.is_some());
            assert_eq!(store.find_fork(&fast.stream).await.unwrap().map(|fork| fork.sequence), expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reordering_between_two_records_is_found_in_either_order_of_arrival() {
    for (is_reordered, priority) in
        [false, true].into_iter().flat_map(|flag| PRIORITIES.map(|priority| (flag, priority)))
    {
        let mut chain = TestChain::generate(1, 10);
        chain.time = if is_reordered { chain.get_time(2) } else { chain.time };
        chain.extend_to(20);
        let records = chain.build_records(10);
        for batch in [records.clone(), records.iter().rev().cloned().collect()] {
            let store = open_store(&MemoryFileSystem::default()).await;
            store.insert(batch, priority).await.unwrap();
            let actual = store.find_reordering(&chain.stream).await.unwrap().map(Vec::from);
            assert!(actual == is_reordered.then(|| records.clone()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_record_finds_its_own_branch_among_many() {
    let (store, trunk) = (open_store(&MemoryFileSystem::default()).await, TestChain::generate(1, 30));
    store.insert(vec![trunk.build_record(0, 9)], Priority::Bulk).await.unwrap();
    let forks = Vec::from_iter((0..12).map(|variant| {
        let mut chain = trunk.clone();
        chain.variant = variant;
        chain.fork_at(10)
    }));
    // The records of each branch end inside those of others, of which some are in memory and some in files.
    for (index, fork) in (0..).zip(&forks) {
        let ranges = [(10, 11 + index), (12 + index, 25 + index % 3)];
        for (first, last) in ranges {
            store.insert(vec![fork.build_record(first, last)], Priority::Live).await.unwrap();
        }
        if index == 6 {
            store.flush().await.unwrap();
        }
    }
    assert_eq!(store.get_ranges(&trunk.stream).len(), forks.len());
    for fork in &forks {
        for sequence in [10, 15, 24] {
            assert!(store.contains(&trunk.stream, sequence, &fork.entries[sequence as usize].hash).await.unwrap());
        }
        assert!(!store.contains(&trunk.stream, 15, &fork.entries[16].hash).await.unwrap());
        let outcomes = store.insert(vec![fork.build_record(13, 17)], Priority::Live).await.unwrap();
        assert_eq!(outcomes, [InsertOutcome::Duplicate]);
        store.insert(vec![fork.build_record(20, 29)], Priority::Live).await.unwrap();
    }
    let ranges = store.get_ranges(&trunk.stream);
    assert!(ranges.len() == forks.len() && ranges.iter().all(|range| range.sequences.last == 29), "{ranges:?}");
}
