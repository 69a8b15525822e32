//! Support for this crate's unit tests.

use cbb_format::{SequenceRange, SequenceSet, StoredRecord};
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::create_memory_platform;
use cbb_storage::{Priority, Store, StoreConfig};

/// Returns a store in memory into which `records` were inserted one at a time.
pub(crate) async fn open_store_with(records: Vec<StoredRecord>) -> Store {
    let platform = create_memory_platform(&MemoryFileSystem::default(), 0);
    let store =
        Store::open(platform, StoreConfig { reserved_disk_bytes: 0, ..StoreConfig::new("/store") }).await.unwrap();
    for record in records {
        store.insert(vec![record], Priority::Live).await.unwrap();
    }
    store
}

/// Returns the set of the inclusive `ranges`.
pub(crate) fn collect_sequences(ranges: &[(u64, u64)]) -> SequenceSet {
    ranges.iter().map(|&(first, last)| SequenceRange::new(first, last)).collect()
}
