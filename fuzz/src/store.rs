//! An in-memory store, and every way to read it.

use cbb_format::SequenceRange;
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{START_TIME, create_memory_platform};
use cbb_storage::{Store, StoreConfig};

/// Opens the store on `disk`.
pub async fn open_store(disk: &MemoryFileSystem) -> Option<Store> {
    let config = StoreConfig {
        memtable_bytes: 16 << 10,
        bulk_file_bytes: 16 << 10,
        reserved_disk_bytes: 0,
        metadata_cache_bytes: 0,
        index_cache_bytes: 0,
        ..StoreConfig::new("/store")
    };
    Store::open(create_memory_platform(disk, 1), config).await.ok()
}

/// Reads every stream through each read method. Returns `None` if no record is readable.
pub async fn read_all_streams(store: &Store) -> Option<()> {
    let mut record_count = 0;
    for status in store.list_robots().into_iter().flat_map(|robot| store.list_streams(robot)) {
        let stream = status.key;
        let page = store.read_records(&stream, SequenceRange::ALL, 1 << 20).await;
        record_count += page.map_or(0, |page| page.records.len());
        _ = store.read_metadata(&stream, SequenceRange::ALL, 1 << 20).await;
        _ = store.locate(vec![stream], START_TIME, START_TIME + 100_000_000).await;
        _ = store.read_seals(vec![(stream, 3)]).await;
        _ = store.find_fork(&stream).await;
    }
    (record_count > 0).then_some(())
}
