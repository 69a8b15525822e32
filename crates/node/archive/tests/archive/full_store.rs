//! Retention on an archive without a free byte.

use std::sync::Arc;
use std::time::Duration;

use cbb_archive::{Archive, ArchiveOptions, Backend, RetentionPlan};
use cbb_format::{DecodedSegment, Segment};
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{DIGEST_SECRET, TestChain, create_memory_platform, read_stream};
use cbb_storage::{Priority, Store, StoreConfig};

use crate::faulty_store::FaultyStore;
use crate::passes::archive_records;
use crate::retention::{DAY_NS, create_plan, list_runs};
use crate::single_node::SingleShard;

const OBJECT_ENTRY_COUNT: u64 = 200;
const ENTRY_COUNT: u64 = 40 * OBJECT_ENTRY_COUNT;

/// Returns a node whose archive has the first `entry_count` entries of the chain, and is full.
async fn open_full_node(cluster: SingleShard, entry_count: u64) -> (Store, Archive, Arc<FaultyStore>, TestChain) {
    let (platform, files) = (create_memory_platform(&MemoryFileSystem::default(), 1), Arc::<FaultyStore>::default());
    let store = Store::open(platform.clone(), StoreConfig::new("/store")).await.unwrap();
    let options = ArchiveOptions { object_bytes: 20_000, hot_period: Some(Duration::ZERO), ..Default::default() };
    let backend = Backend::new_shared(files.clone(), "");
    let archive = Archive::start(platform, store.clone(), Arc::new(cluster), backend, DIGEST_SECRET, options).unwrap();
    let chain = TestChain::generate(0, ENTRY_COUNT);
    for records in chain.build_records(10)[..entry_count as usize / 10].chunks(OBJECT_ENTRY_COUNT as usize / 10) {
        archive_records(&store, &archive, records.into()).await;
    }
    let byte_count = files.count_bytes().await;
    *files.capacity.lock() = Some(byte_count);
    (store, archive, files, chain)
}

async fn count_payloads(store: &Store, chain: &TestChain, event_type: &str) -> usize {
    let (mut decoded, mut count) = (DecodedSegment::default(), 0);
    for record in read_stream(store, &chain.stream).await.unwrap().iter().filter(|record| !record.is_tombstone()) {
        decoded.decode_unverified(&Segment::parse(record.segment.clone()).unwrap()).unwrap();
        let entries = decoded.iter_entries().filter(|entry| entry.event_type == event_type);
        count += entries.filter(|entry| entry.payload.get_bytes().is_some()).count();
    }
    count
}

fn create_scan_plan(cutoff: i64) -> RetentionPlan {
    RetentionPlan { type_cutoffs: [("scan".into(), cutoff)].into(), ..RetentionPlan::default() }
}

#[tokio::test(start_paused = true)]
async fn retention_frees_space_and_keeps_the_other_payloads_with_their_parity() {
    // With one due object, the space comes from the parity of objects that stay.
    for expired_count in [OBJECT_ENTRY_COUNT, ENTRY_COUNT / 2] {
        let (store, archive, files, chain) = open_full_node(SingleShard::default(), ENTRY_COUNT).await;
        let (pose_count, byte_count) = (count_payloads(&store, &chain, "pose").await, files.count_bytes().await);
        let plan = create_scan_plan(chain.get_time(expired_count + 5));
        let report = archive.apply_retention(plan, false, |_| ()).await.unwrap();

        assert_eq!(report.expiry.redacted_events, expired_count / 2);
        assert_eq!(count_payloads(&store, &chain, "scan").await as u64, (ENTRY_COUNT - expired_count) / 2);
        assert_eq!(count_payloads(&store, &chain, "pose").await, pose_count);
        assert!(files.count_bytes().await < byte_count);
        assert_eq!(archive.scrub(|_| ()).await.unwrap().damage.len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn retention_changes_nothing_if_no_replacement_fits() {
    let (store, archive, files, chain) = open_full_node(SingleShard::default(), OBJECT_ENTRY_COUNT).await;
    let (pose_count, byte_count) = (count_payloads(&store, &chain, "pose").await, files.count_bytes().await);
    let error = archive.apply_retention(create_scan_plan(chain.time + DAY_NS), false, |_| ()).await.unwrap_err();

    assert!(error.to_string().contains("No space left"), "{error}");
    assert_eq!((count_payloads(&store, &chain, "pose").await, files.count_bytes().await), (pose_count, byte_count));
    assert_eq!(archive.scrub(|_| ()).await.unwrap().damage.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn scheduled_retention_runs_although_archiving_fails_and_makes_space_for_it() {
    let (cluster, archived_count) = (SingleShard::default(), ENTRY_COUNT - 5 * OBJECT_ENTRY_COUNT);
    let scheduled_plan = cluster.scheduled_plan.clone();
    let (store, archive, _, chain) = open_full_node(cluster, archived_count).await;
    store.insert(chain.build_records(10).split_off(archived_count as usize / 10), Priority::Bulk).await.unwrap();
    scheduled_plan.set(create_plan(chain.get_time(ENTRY_COUNT / 2 + 5))).unwrap();
    tokio::time::sleep(Duration::from_secs(3600)).await;

    let stats = archive.get_stats();
    assert!(stats.failure_count > 0 && stats.last_error.is_none(), "{stats:?}");
    assert_eq!(list_runs(&store, &chain, |record| record.is_tombstone()).await, [(0, ENTRY_COUNT / 2 - 2)]);
    assert_eq!(store.list_hot_ranges(&chain.stream, i64::MAX).await.unwrap(), []);
}
