use std::time::Duration;

use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::TestChain;
use cbb_storage::{DiskHealth, Priority, StoreConfig, StoreError};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_failed_sync_is_fatal_and_confirms_nothing() {
    let (disk, chain) = (MemoryFileSystem::default(), TestChain::generate(1, 30));
    let (store, records) = (open_store(&disk).await, chain.build_records(10));
    insert_one(&store, records[0].clone(), Priority::Live).await;
    for (record, fail_sync) in records[1..].iter().zip([true, false]) {
        disk.lock_faults().fail_sync = fail_sync;
        let result = store.insert(vec![record.clone()], Priority::Live).await;
        assert!(matches!(result, Err(StoreError::DiskFailed { .. })));
    }
    assert_eq!(store.get_health(), DiskHealth::Failed);
    assert_eq!(store.get_ranges(&chain.stream), [chain.get_range(0, 9)]);
    assert_consistent(&store, &chain).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_refuses_inserts_and_recovers_when_space_returns() {
    let chains = [TestChain::generate(1, 1500)];
    for (index, capacity_bytes) in (20_000..250_000).step_by(7_001).enumerate() {
        let mut disk = MemoryFileSystem::default();
        let mut store = open_store(&disk).await;
        disk.lock_faults().capacity_bytes = Some(capacity_bytes);
        let mut error = None;
        for record in chains[0].build_records(10) {
            error = error.or(store.insert(vec![record], PRIORITIES[index % 2]).await.err());
        }
        assert!(matches!(error, Some(StoreError::DiskFull { .. })), "{error:?}");
        assert_eq!(store.get_health(), DiskHealth::Full);
        if index % 3 == 0 {
            disk = disk.cut_power(1);
            disk.lock_faults().capacity_bytes = Some(0);
            store = open_store(&disk).await;
        }
        assert_consistent(&store, &chains[0]).await;

        disk.lock_faults().capacity_bytes = None;
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(store.get_health(), DiskHealth::Healthy);
        insert_chains(&store, &chains).await;
        assert_complete(&open_store(&disk.cut_power(2)).await, &chains).await;
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_the_reserved_space_free() {
    let disk = MemoryFileSystem::default();
    disk.lock_faults().capacity_bytes = Some(1 << 20);
    let store = open_store_with(&disk, StoreConfig::new("/store")).await;
    let result = store.insert(TestChain::generate(1, 10).build_records(10), Priority::Live).await;
    assert!(matches!(result, Err(StoreError::DiskFull { .. })));
}

#[tokio::test(start_paused = true)]
async fn inserts_resume_after_a_shortage_of_file_descriptors() {
    const EMFILE: i32 = 24;
    let (disk, chains) = (MemoryFileSystem::default(), [TestChain::generate(1, 100)]);
    let store = open_store(&disk).await;
    disk.lock_faults().open_error = Some(EMFILE);
    assert!(store.insert(chains[0].build_records(10), Priority::Live).await.is_err());
    disk.lock_faults().open_error = None;
    tokio::time::sleep(Duration::from_secs(2)).await;
    insert_chains(&store, &chains).await;
    assert_complete(&store, &chains).await;
}

#[tokio::test(start_paused = true)]
async fn flush_needs_no_room_for_a_second_copy_of_the_log() {
    let (disk, chains) = (MemoryFileSystem::default(), [TestChain::generate(1, 5000)]);
    let store = open_store_with(&disk, StoreConfig { memtable_bytes: 64 << 20, ..create_small_config() }).await;
    store.insert(chains[0].build_records(10), Priority::Live).await.unwrap();
    disk.lock_faults().capacity_bytes = Some(list_files(&disk, "log")[0].1 * 3 / 2);
    let _ = store.flush().await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    store.flush().await.unwrap();
    assert_complete(&store, &chains).await;
}
