use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cbb_format::StoredRecord;
use cbb_platform::{Executor, Job, MemoryFileSystem, Platform, WorkClass};
use cbb_storage::testing::{TestChain, create_memory_platform, read_stream};
use cbb_storage::{DamageKind, InsertOutcome, Priority, Store, StoreConfig};

pub const PRIORITIES: [Priority; 2] = [Priority::Live, Priority::Bulk];

/// Returns settings under which a few records fill a log, and nothing is served from a cache.
pub fn create_small_config() -> StoreConfig {
    StoreConfig {
        memtable_bytes: 32 << 10,
        bulk_file_bytes: 32 << 10,
        metadata_cache_bytes: 0,
        index_cache_bytes: 0,
        reserved_disk_bytes: 0,
        ..StoreConfig::new("/store")
    }
}

/// Delays one job in three, so that others overtake it.
struct SlowExecutor(Platform);

impl Executor for SlowExecutor {
    fn submit(&self, _class: WorkClass, job: Job) {
        let delay_ms = if self.0.generate_random::<u32>().is_multiple_of(3) { 200 } else { 0 };
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            job();
        });
    }

    fn get_parallelism(&self) -> usize {
        2
    }
}

/// Returns a platform on which logs often fill faster than they are rewritten.
pub fn create_slow_platform(disk: &MemoryFileSystem, seed: u64) -> Platform {
    let mut platform = create_memory_platform(disk, seed);
    platform.executor = Arc::new(SlowExecutor(platform.clone()));
    platform
}

pub async fn open_store_with(disk: &MemoryFileSystem, config: StoreConfig) -> Store {
    Store::open(create_memory_platform(disk, 1), config).await.unwrap()
}

pub async fn open_store(disk: &MemoryFileSystem) -> Store {
    open_store_with(disk, create_small_config()).await
}

pub async fn insert_one(store: &Store, record: StoredRecord, priority: Priority) -> InsertOutcome {
    store.insert(vec![record], priority).await.unwrap().remove(0)
}

/// Inserts the chains in records of 10 entries, interleaved, alternating between the priorities.
pub async fn insert_chains(store: &Store, chains: &[TestChain]) {
    let records: Vec<_> = chains.iter().map(|chain| chain.build_records(10)).collect();
    for index in 0..records[0].len() {
        let batch = records.iter().map(|records| records[index].clone()).collect();
        store.insert(batch, PRIORITIES[index / 4 % 2]).await.unwrap();
    }
}

/// Asserts that the store holds exactly the records that [`insert_chains`] inserts.
pub async fn assert_complete(store: &Store, chains: &[TestChain]) {
    for chain in chains {
        let expected_range = chain.get_range(0, chain.entries.len() as u64 - 1);
        assert_eq!(store.get_ranges(&chain.stream), [expected_range]);
        assert!(read_stream(store, &chain.stream).await.unwrap() == chain.build_records(10));
    }
}

/// Asserts that the held ranges are true ranges of `chain`, and exactly those of its readable records.
pub async fn assert_consistent(store: &Store, chain: &TestChain) {
    let records = read_stream(store, &chain.stream).await.unwrap();
    let sequences = records.iter().map(|record| record.get_summary().range.sequences);
    let expected: Vec<_> = (sequences.collect::<cbb_format::SequenceSet>().get_ranges().iter())
        .map(|range| chain.get_range(range.first, range.last))
        .collect();
    assert_eq!(store.get_ranges(&chain.stream), expected);
    for record in records {
        let sequences = record.get_summary().range.sequences;
        assert!(record == chain.build_record(sequences.first, sequences.last));
    }
}

pub fn list_files(disk: &MemoryFileSystem, extension: &str) -> Vec<(PathBuf, u64)> {
    let mut files = disk.list_files();
    files.retain(|(path, _)| path.extension().is_some_and(|actual| actual == extension));
    files
}

pub fn take_damage_kinds(store: &Store) -> Vec<DamageKind> {
    let mut reports = store.take_damage_reports();
    std::iter::from_fn(|| Some(reports.try_recv().ok()?.kind)).collect()
}
