use cbb_format::{NameHash, SequenceRange, Summary};
use cbb_platform::{MemoryFileSystem, Platform};
use cbb_storage::testing::TestChain;
use cbb_storage::{Priority, Store, StoreConfig};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn returns_what_was_inserted_on_the_real_disk() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let config = StoreConfig { directory: directory.path().join("store"), ..create_small_config() };
    let chains = [1, 2, 3].map(|robot| TestChain::generate(robot, 400));
    // Spawning checks that the futures are `Send`.
    let task = tokio::spawn(async move {
        let store = Store::open(Platform::system(), config.clone()).await.unwrap();
        insert_chains(&store, &chains).await;
        assert_complete(&store, &chains).await;
        store.close().await;
        let store = Store::open(Platform::system(), config).await.unwrap();
        assert_complete(&store, &chains).await;
        let stream = chains[0].stream;
        assert!(!store.locate(vec![stream], 0, i64::MAX).await.unwrap()[0].is_empty());
        assert!(store.read_seals(vec![(stream, 9)]).await.unwrap()[0].is_some());
        assert_eq!(store.scrub(|_| ()).await.unwrap().damage, []);
    });
    task.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn locates_a_window_between_proven_brackets() {
    let chains = [1, 2].map(|robot| TestChain::generate(robot, 3000));
    let store = open_store(&MemoryFileSystem::default()).await;
    insert_chains(&store, &chains).await;
    let streams: Vec<_> = chains.iter().map(|chain| chain.stream).collect();
    // Anchors are at 50, 150 and so on, and a block has at most 80 entries here.
    for (first, last) in [(0, 10), (1000, 1200), (1234, 1234), (2960, 2999)] {
        let (from, to) = (chains[0].get_time(first), chains[0].get_time(last));
        for blocks in store.locate(streams.clone(), from, to).await.unwrap() {
            assert!(blocks.windows(2).all(|pair| pair[0].range.is_continued_by(&pair[1].range)));
            let (start, end) = (&blocks[0], &blocks[blocks.len() - 1]);
            assert!(start.range.sequences.first == 0 || (!start.anchors.is_empty() && start.received_at < from));
            assert!(end.range.sequences.last == 2999 || end.anchors.iter().any(|anchor| anchor.proven_earliest > to));
            assert!(start.range.sequences.first + 260 > first && end.range.sequences.last < last + 260);
        }
    }
}

/// A record that touches no held range joins the first branch, although it continues the second.
#[tokio::test(start_paused = true)]
async fn locates_a_window_when_one_branch_holds_ranges_of_both_clones() {
    let mut slow = TestChain::generate(1, 40);
    let mut fast = slow.fork_at(30);
    fast.extend_to(400);
    slow.interval *= 100;
    slow.extend_to(100);
    let store = open_store(&MemoryFileSystem::default()).await;
    for record in [slow.build_record(0, 99), fast.build_record(300, 399), fast.build_record(30, 299)] {
        insert_one(&store, record, Priority::Live).await;
    }
    let blocks = store.locate(vec![fast.stream], fast.get_time(320), fast.get_time(330)).await.unwrap().remove(0);
    assert!(blocks.iter().any(|block| block.range == fast.get_range(300, 399)));
    let blocks = store.locate(vec![slow.stream], slow.get_time(70), slow.get_time(80)).await.unwrap().remove(0);
    assert!(blocks.iter().any(|block| block.range == slow.get_range(0, 99)));
}

#[tokio::test(start_paused = true)]
async fn finds_a_rare_type_and_starts_without_reading_the_history() {
    let mut chain = TestChain::generate(1, 700);
    let first_fault = chain.append_event("fault", Vec::new());
    chain.extend_to(20_000);
    let last_fault = chain.append_event("fault", Vec::new());
    chain.extend_to(30_000);
    let disk = MemoryFileSystem::default();
    let store = open_store(&disk).await;
    insert_chains(&store, std::slice::from_ref(&chain)).await;
    store.close().await;

    let (store, all) = (open_store(&disk).await, SequenceRange::ALL);
    let has_fault = |summary: &Summary| summary.types.contains(&NameHash::new("fault"));
    let blocks = store.find_blocks(&chain.stream, all, has_fault).await.unwrap();
    let stats = store.get_stats();
    assert!(stats.file_count > 200 && stats.read_bytes < stats.index_bytes / 4, "{stats:?}");
    assert_eq!(blocks.len(), 2);
    assert!(blocks[0].range.sequences.contains(first_fault));
    assert!(blocks[1].range.sequences.contains(last_fault));
    assert_eq!(store.find_first_block(&chain.stream, all, has_fault).await, Ok(Some(blocks[0].clone())));
    assert_eq!(store.find_last_block(&chain.stream, all, has_fault).await, Ok(Some(blocks[1].clone())));
}

#[tokio::test(start_paused = true)]
async fn reads_metadata_and_seals_from_memory_and_from_disk() {
    let chain = TestChain::generate(1, 100);
    let records = chain.build_records(10);
    let store = open_store(&MemoryFileSystem::default()).await;
    store.insert(records.clone(), Priority::Live).await.unwrap();
    for _ in 0..2 {
        let sequences = SequenceRange::new(15, 30);
        let page = store.read_metadata(&chain.stream, sequences, usize::MAX).await.unwrap();
        assert!(page.records.iter().eq(records[1..4].iter().map(|record| &record.metadata)));
        let requests = [99, 49, 50].map(|sequence| (chain.stream, sequence));
        let seals = store.read_seals(requests.to_vec()).await.unwrap();
        let hashes: Vec<_> = seals.iter().map(|seal| Some(seal.as_ref()?.body.hash)).collect();
        assert_eq!(hashes, [Some(chain.entries[99].hash), Some(chain.entries[49].hash), None]);
        store.flush().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn finds_the_seal_of_each_large_bulk_record_without_a_disk_read() {
    let config = StoreConfig { reserved_disk_bytes: 0, ..StoreConfig::new("/store") };
    let store = open_store_with(&MemoryFileSystem::default(), config).await;
    let (mut chain, mut random) = (TestChain::generate(1, 1), StdRng::seed_from_u64(1));
    for _ in 1..30 {
        chain.append_event("scan", (0..4096).map(|_| random.random()).collect());
    }
    store.insert(chain.build_records(10), Priority::Bulk).await.unwrap();
    let read_bytes = store.get_stats().read_bytes;
    let seals = store.read_seals([9, 19, 29].map(|sequence| (chain.stream, sequence)).to_vec()).await.unwrap();
    assert_eq!((seals.iter().flatten().count(), store.get_stats().read_bytes), (3, read_bytes));
}

#[tokio::test(start_paused = true)]
async fn reads_the_same_metadata_and_seal_from_any_sequence_before_and_after_a_flush() {
    let chain = TestChain::generate(1, 40);
    let (store, records) = (open_store(&MemoryFileSystem::default()).await, chain.build_records(5));
    store.insert(records.clone(), Priority::Live).await.unwrap();
    for _ in 0..2 {
        for sequence in 0..40 {
            let summaries = store.read_summaries(&chain.stream, SequenceRange::new(sequence, 39)).await.unwrap();
            assert!(summaries.iter().eq(records[sequence as usize / 5..].iter().map(|record| record.get_summary())));
            let seal = store.read_seals(vec![(chain.stream, sequence)]).await.unwrap().remove(0);
            assert_eq!(seal.map(|seal| seal.body.sequence), (sequence % 5 == 4).then_some(sequence));
        }
        store.flush().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn reads_exactly_the_selected_records_in_pages_before_and_after_a_flush() {
    let chain = TestChain::generate(1, 400);
    let (store, records) = (open_store(&MemoryFileSystem::default()).await, chain.build_records(5));
    store.insert(records.clone(), Priority::Live).await.unwrap();
    for _ in 0..2 {
        for (step, length, max_bytes) in [(37, 1, usize::MAX), (150, 8, 1), (10, 4, 1), (400, 400, 5000)] {
            let ranges = (3..400).step_by(step).map(|first| SequenceRange::new(first, first + length - 1));
            let (selection, mut selected) = (cbb_format::SequenceSet::from_iter(ranges), Vec::new());
            let mut remainder = selection.clone();
            while !remainder.is_empty() {
                let page = store.read_selected_records(&chain.stream, remainder.clone(), max_bytes).await.unwrap();
                remainder.remove(SequenceRange::new(0, page.next_sequence.map_or(u64::MAX, |next| next - 1)));
                selected.extend(page.records);
            }
            let expected = records.iter().filter(|record| selection.overlaps(record.get_summary().range.sequences));
            assert!(selected.iter().eq(expected), "step={step}");
        }
        store.flush().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn estimates_no_less_than_an_incompressible_robot_stores_beside_a_compressible_one() {
    const PAYLOAD_BYTES: usize = 10_000;
    let store = open_store(&MemoryFileSystem::default()).await;
    let mut generator = StdRng::seed_from_u64(1);
    let [mut camera, mut text] = [1, 2].map(TestChain::new);
    for _ in 0..100 {
        camera.append_event("image", (0..PAYLOAD_BYTES).map(|_| generator.random()).collect());
        text.append_event("log", vec![b'a'; 4 * PAYLOAD_BYTES]);
    }
    insert_chains(&store, &[camera, text]).await;
    for _ in 0..2 {
        let byte_counts = Vec::from_iter(store.estimate_robot_bytes().into_values().map(|count| count as usize));
        assert!((100 * PAYLOAD_BYTES..150 * PAYLOAD_BYTES).contains(&byte_counts[0]), "{byte_counts:?}");
        let measured = Vec::from_iter(store.measure_robot_bytes().await.unwrap().into_values());
        let payload_bytes = 100 * PAYLOAD_BYTES as u64;
        assert!((payload_bytes..payload_bytes * 11 / 10).contains(&measured[0]), "{measured:?}");
        assert!((1..payload_bytes / 10).contains(&measured[1]), "{measured:?}");
        store.flush().await.unwrap();
    }
}
