//! What passes leave in the archive and on the disk.

use std::sync::Arc;
use std::time::Duration;

use cbb_archive::{Archive, ArchiveOptions, Backend, RetentionPlan};
use cbb_format::codec::compute_checksum;
use cbb_format::{SequenceRange, StoredRecord, Timestamp};
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{TestChain, create_memory_platform, read_stream};
use cbb_storage::{Priority, Store, StoreConfig};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::retention::set_receipt;
use crate::single_node::{ROBOT_COUNT, SingleShard, open_node_in};

const OBJECT_BYTES: usize = 80_000;

pub async fn open_memory_node() -> (Store, Archive, Arc<InMemory>) {
    open_node_with_objects(SingleShard::default()).await
}

pub async fn open_node_with_objects(cluster: SingleShard) -> (Store, Archive, Arc<InMemory>) {
    let (platform, objects) = (create_memory_platform(&MemoryFileSystem::default(), 1), Arc::new(InMemory::new()));
    let options = ArchiveOptions { object_bytes: OBJECT_BYTES, ..ArchiveOptions::default() };
    let backend = Backend::new_shared(objects.clone(), "");
    let (store, archive) = open_node_in(cluster, platform, StoreConfig::new("/store"), backend, options).await;
    (store, archive, objects)
}

pub async fn archive_records(store: &Store, archive: &Archive, records: Vec<StoredRecord>) {
    store.insert(records, Priority::Bulk).await.unwrap();
    archive.archive_records(Timestamp::MAX, |_| ()).await.unwrap();
    archive.release_copies().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn caches_keep_nothing_of_archived_files() {
    let ((store, archive, _), chain) = (open_memory_node().await, TestChain::generate(0, 5000));
    store.insert(chain.build_records(10), Priority::Live).await.unwrap();
    store.flush().await.unwrap();
    read_stream(&store, &chain.stream).await.unwrap();
    // The paused clock skips to the store's next collection of garbage.
    let wait_for_collection = || tokio::time::sleep(Duration::from_secs(10));
    wait_for_collection().await;
    let hot_bytes = store.get_stats().cached_bytes;
    archive_records(&store, &archive, Vec::new()).await;
    wait_for_collection().await;
    let cold_bytes = store.get_stats().cached_bytes;
    assert!(cold_bytes * 20 < hot_bytes, "cold_bytes={cold_bytes}, hot_bytes={hot_bytes}");
}

#[tokio::test(start_paused = true)]
async fn no_object_of_a_large_pass_is_small() {
    let (store, archive, objects) = open_memory_node().await;
    let build_record = |robot| {
        let mut chain = TestChain::new(robot);
        let payload = (0..1000_u32).flat_map(|index| cbb_crypto::sha256(&[&index.to_le_bytes()]).0);
        chain.append_event("lidar", payload.collect());
        chain.build_record(0, 1)
    };
    archive_records(&store, &archive, (0..ROBOT_COUNT).map(build_record).collect()).await;
    let sizes = objects.list(Some(&"objects".into())).map_ok(|object| object.size as usize / OBJECT_BYTES);
    let mut sizes: Vec<usize> = sizes.try_collect().await.unwrap();
    sizes.sort_unstable();
    assert_eq!(sizes, [1, 2], "three records, and then the other five");
}

#[tokio::test(start_paused = true)]
async fn number_of_files_does_not_grow_with_the_passes() {
    let (store, archive, _) = open_memory_node().await;
    let chain = TestChain::generate(0, 1000);
    for record in chain.build_records(10) {
        archive_records(&store, &archive, vec![record]).await;
    }
    let stats = store.get_stats();
    assert_eq!((stats.file_count, stats.archived_bytes), (1, archive.get_stats().totals.written_bytes));
    assert_eq!(store.read_summaries(&chain.stream, SequenceRange::ALL).await.unwrap().len(), 100);
}

#[tokio::test(start_paused = true)]
async fn confirms_only_the_right_digests_without_reading_a_block() {
    let (store, archive, _) = open_memory_node().await;
    let chain = TestChain::generate(0, 1000);
    let record = chain.build_record(0, 999);
    let get_digest = |index: usize| u32::from_le_bytes(record.metadata.get_token_digests()[index]);
    archive_records(&store, &archive, chain.build_records(10)).await;
    let cited = [(0, get_digest(0)), (500, get_digest(501)), (999, get_digest(999)), (1000, get_digest(999))];
    assert_eq!(store.confirm_cold_digests(&chain.stream, &cited).await.unwrap(), [true, false, true, false]);
    let stats = archive.get_stats();
    assert!(stats.read_requests == 2 && stats.read_bytes < 8000, "{stats:?}");
}

#[tokio::test(start_paused = true)]
async fn record_without_a_confirmed_receipt_does_not_expire_with_a_later_one() {
    let (store, archive, _) = open_memory_node().await;
    let chain = TestChain::generate(0, 20);
    archive_records(&store, &archive, vec![set_receipt(chain.build_record(0, 9), Timestamp::MAX)]).await;

    let expire_everything = async || {
        let plan = RetentionPlan { default_cutoff: Some(Timestamp::MAX - 1), ..RetentionPlan::default() };
        archive.apply_retention(plan, false, |_| ()).await.unwrap()
    };
    assert_eq!(expire_everything().await, Default::default());
    archive_records(&store, &archive, vec![chain.build_record(10, 19)]).await;
    let report = expire_everything().await;
    assert_eq!((report.expiry.deleted_entries, report.expiry.redacted_events, report.deleted_objects), (9, 1, 1));
    assert_eq!(expire_everything().await, Default::default());
}

#[tokio::test(start_paused = true)]
async fn refuses_a_catalogue_of_a_later_format_version() {
    let (_, archive, objects) = open_memory_node().await;
    let version = 2_u32.to_le_bytes();
    let entry = [compute_checksum(&version).to_le_bytes(), version].concat();
    objects.put(&"catalog/1/000000000000-0000000000000000".into(), entry.into()).await.unwrap();
    let message = archive.release_copies().await.unwrap_err().to_string();
    assert!(message.contains("format version 2; this release supports only 1"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn pass_that_stalls_fails_and_releases_its_lock() {
    let cluster = SingleShard::default();
    let registry_guard = cluster.registry_lock.clone().lock_owned().await;
    let (store, archive, _) = open_node_with_objects(cluster).await;
    store.insert(TestChain::generate(0, 10).build_records(10), Priority::Bulk).await.unwrap();
    let pass = tokio::time::timeout(Duration::from_secs(3600), archive.archive_records(Timestamp::MAX, |_| ()));
    assert!(pass.await.unwrap().unwrap_err().to_string().contains("without progress"));
    drop(registry_guard);
    assert_eq!(archive.archive_records(Timestamp::MAX, |_| ()).await.unwrap().written_entries, 10);
}

#[tokio::test(start_paused = true)]
async fn replaced_object_of_a_damaged_entry_is_deleted_once_no_other_node_needs_it() {
    let cluster = SingleShard { expects_damage: true, ..SingleShard::default() };
    let peer_objects = cluster.peer_objects.clone();
    let (store, archive, objects) = open_node_with_objects(cluster).await;
    archive_records(&store, &archive, TestChain::generate(0, 100).build_records(10)).await;
    let find_file = async |prefix: &str| objects.list(Some(&prefix.into())).try_next().await.unwrap().unwrap().location;
    for prefix in ["catalog", "mirror"] {
        objects.put(&find_file(prefix).await, "damaged".into()).await.unwrap();
    }
    let object_id = u64::from_str_radix(find_file("objects").await.filename().unwrap(), 16).unwrap();
    peer_objects.lock().insert(object_id);
    for expected_count in [0, 1] {
        let plan = RetentionPlan { default_cutoff: Some(Timestamp::MAX - 1), ..RetentionPlan::default() };
        assert_eq!(archive.apply_retention(plan, false, |_| ()).await.unwrap().deleted_objects, expected_count);
        peer_objects.lock().clear();
    }
}
