//! A node whose index names an object that retention on another node has replaced and deleted.

use std::sync::Arc;
use std::time::Duration;

use cbb_archive::{Archive, ArchiveOptions, Backend, RetentionPlan};
use cbb_format::{RobotId, StoredRecord};
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{TestChain, create_memory_platform, read_stream};
use cbb_storage::{InsertOutcome, Priority, Store, StoreConfig, StoreError};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::time::timeout;

use crate::passes::archive_records;
use crate::retention::set_receipt;
use crate::single_node::{SingleShard, open_node_in};

/// The clock is paused, so this elapses only if every task is blocked.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the lagging node, and the records that another node has kept in objects of `object_bytes`.
async fn open_lagging_node(object_bytes: usize) -> (Store, Archive, Vec<StoredRecord>, TestChain) {
    open_lagging_node_in(SingleShard::default(), Arc::default(), object_bytes).await
}

async fn open_lagging_node_in(
    cluster: SingleShard,
    objects: Arc<InMemory>,
    object_bytes: usize,
) -> (Store, Archive, Vec<StoredRecord>, TestChain) {
    let open = |cluster, seed, options| {
        let platform = create_memory_platform(&MemoryFileSystem::default(), seed);
        open_node_in(cluster, platform, StoreConfig::new("/store"), Backend::new_shared(objects.clone(), ""), options)
    };
    let (store, archive) = open(cluster, 1, ArchiveOptions::default()).await;
    let (primary_store, primary) =
        open(SingleShard::default(), 2, ArchiveOptions { object_bytes, ..ArchiveOptions::default() }).await;
    // The records exceed one page of a pass, so that small objects split their extent.
    let mut chain = TestChain::new(0);
    chain.append_event("note", b"expires".to_vec());
    for event in 0..24_u8 {
        let payload = (0..8192_u32).flat_map(|index| cbb_crypto::sha256(&[&[event], &index.to_le_bytes()]).0);
        chain.append_event("lidar", payload.collect());
    }
    let records = chain.build_records(1).into_iter().map(|record| set_receipt(record, 1));
    archive_records(&store, &archive, records.collect()).await;
    let plan = RetentionPlan { type_cutoffs: [("note".into(), 2)].into(), ..RetentionPlan::default() };
    assert_eq!(primary.apply_retention(plan, false, |_| ()).await.unwrap().deleted_objects, 1);
    (store, archive, read_stream(&primary_store, &chain.stream).await.unwrap(), chain)
}

#[tokio::test(start_paused = true)]
async fn imports_extents_that_end_inside_a_deleted_one() {
    let (store, archive, expected, chain) = open_lagging_node(80_000).await;
    timeout(DEADLOCK_TIMEOUT, archive.release_copies()).await.unwrap().unwrap();
    let extents = store.list_extents(&chain.stream).await.unwrap();
    assert!(extents.len() > 1 && extents.iter().all(|(branch, extent)| (*branch, extent.generation) == (0, 2)));
    assert!(read_stream(&store, &chain.stream).await.unwrap() == expected);
}

#[tokio::test(start_paused = true)]
async fn insert_that_is_compared_with_a_deleted_object_imports_its_replacement() {
    for removes_robot in [false, true] {
        let (store, _archive, _, chain) = open_lagging_node(ArchiveOptions::default().object_bytes).await;
        let insert = store.insert(vec![chain.build_record(10, 10)], Priority::Live);
        if removes_robot {
            timeout(DEADLOCK_TIMEOUT, store.remove_robot(RobotId(1))).await.unwrap().unwrap();
        }
        assert_eq!(timeout(DEADLOCK_TIMEOUT, insert).await.unwrap().unwrap(), [InsertOutcome::Duplicate]);
    }
}

#[tokio::test(start_paused = true)]
async fn read_of_a_deleted_object_imports_an_entry_that_a_paused_primary_wrote_late() {
    let objects = Arc::new(InMemory::new());
    let (store, archive, expected, chain) = open_lagging_node_in(SingleShard::default(), objects.clone(), 80_000).await;
    let mut late_files = Vec::new();
    for prefix in ["catalog", "mirror"] {
        let files: Vec<_> =
            objects.list(Some(&prefix.into())).map_ok(|metadata| metadata.location).try_collect().await.unwrap();
        for path in &files[1..] {
            late_files.push((path.clone(), objects.get(path).await.unwrap().bytes().await.unwrap()));
            objects.delete(path).await.unwrap();
        }
        for number in 1..40 {
            let path = files[0].as_ref().replace("000000000000-", &format!("{number:012}-"));
            objects.copy(&files[0], &path.into()).await.unwrap();
        }
    }
    archive.import_entries().await.unwrap();
    for (path, bytes) in late_files {
        objects.put(&path, bytes.into()).await.unwrap();
    }
    // The cluster panics if damage is reported.
    assert!(read_stream(&store, &chain.stream).await.unwrap() == expected);
}

#[tokio::test(start_paused = true)]
async fn former_replica_reports_no_damage_for_an_object_that_retention_has_replaced() {
    let cluster = SingleShard::default();
    let has_moved = cluster.has_moved.clone();
    // The cluster panics if damage is reported.
    let (store, _archive, _, chain) =
        open_lagging_node_in(cluster, Arc::default(), ArchiveOptions::default().object_bytes).await;
    has_moved.set(()).unwrap();
    assert!(matches!(read_stream(&store, &chain.stream).await, Err(StoreError::Archive { .. })));
}

#[tokio::test(start_paused = true)]
async fn node_without_shards_reports_no_damage_for_the_objects_of_a_forgotten_shard() {
    let objects = Arc::new(InMemory::new());
    let open = |cluster, seed| {
        let platform = create_memory_platform(&MemoryFileSystem::default(), seed);
        let backend = Backend::new_shared(objects.clone(), "");
        open_node_in(cluster, platform, StoreConfig::new("/store"), backend, ArchiveOptions::default())
    };
    let (store, archive) = open(SingleShard::default(), 1).await;
    archive_records(&store, &archive, TestChain::generate(1, 10).build_records(10)).await;
    // The cluster panics if damage is reported.
    let cluster = SingleShard { restored_shards: Some(Vec::new()), ..SingleShard::default() };
    cluster.has_moved.set(()).unwrap();
    let (_spare_store, spare) = open(cluster, 2).await;
    spare.check_identity().await.unwrap();
    spare.import_entries().await.unwrap();
}
