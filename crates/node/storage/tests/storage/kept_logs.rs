//! Write-ahead logs that become data files, because they fill faster than they can be rewritten.

use std::time::Duration;

use cbb_format::{Segment, SequenceRange};
use cbb_platform::{FileSystem, MemoryFileSystem};
use cbb_storage::testing::TestChain;
use cbb_storage::{DamageKind, Priority, Store, StoreConfig};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tokio::time::Instant;

use crate::support::*;

async fn create_disk_with_kept_logs() -> (MemoryFileSystem, [TestChain; 3]) {
    let disk = MemoryFileSystem::default();
    let chains = [1, 2, 3].map(|robot| TestChain::generate(robot, 2000));
    let store = Store::open(create_slow_platform(&disk, 1), create_small_config()).await.unwrap();
    for first in (0..2000).step_by(10) {
        let records = chains.iter().map(|chain| chain.build_record(first, first + 9));
        store.insert(records.collect(), Priority::Live).await.unwrap();
    }
    store.close().await;
    let (kept_count, table_count) = (store.get_stats().kept_log_count as usize, list_files(&disk, "data").len());
    assert!(kept_count > table_count / 3 && kept_count < table_count, "{kept_count} of {table_count}");
    (disk, chains)
}

#[tokio::test(start_paused = true)]
async fn kept_logs_serve_every_record_its_metadata_and_its_seal() {
    let (disk, chains) = create_disk_with_kept_logs().await;
    let store = open_store(&disk.cut_power(1)).await;
    assert_complete(&store, &chains).await;
    let stream = chains[1].stream;
    for record in chains[1].build_records(10) {
        let last = record.get_summary().range.sequences.last;
        let page = store.read_metadata(&stream, SequenceRange::new(last, last), usize::MAX).await.unwrap();
        assert_eq!(page.records, [record.metadata]);
        let expected = Segment::parse(record.segment).unwrap().seals.pop();
        assert_eq!(store.read_seals(vec![(stream, last)]).await.unwrap(), [expected]);
    }
    assert_eq!(store.scrub(|_| ()).await.unwrap().damage, []);
}

#[tokio::test(start_paused = true)]
async fn indexes_of_kept_logs_are_rebuilt_without_loss() {
    let (disk, chains) = create_disk_with_kept_logs().await;
    list_files(&disk, "index").iter().for_each(|(path, _)| disk.remove_file(path).unwrap());
    let store = open_store(&disk).await;
    assert_complete(&store, &chains).await;
    assert!(take_damage_kinds(&store).iter().all(|kind| *kind == DamageKind::Index));
}

#[tokio::test(start_paused = true)]
async fn damage_in_each_table_is_found_and_can_be_refilled() {
    let (disk, chains) = create_disk_with_kept_logs().await;
    let files = list_files(&disk, "data");
    files.iter().for_each(|(path, _)| disk.flip_bit(path, 1000));
    let store = open_store(&disk).await;
    assert_eq!(store.scrub(|_| ()).await.unwrap().damage.len(), files.len());
    for chain in &chains {
        assert_consistent(&store, chain).await;
    }
    insert_chains(&store, &chains).await;
    assert_complete(&store, &chains).await;
}

#[tokio::test(start_paused = true)]
async fn a_rewrite_follows_the_rate_of_live_records_and_survives_a_power_loss() {
    let (disk, mut chain, mut random) = (MemoryFileSystem::default(), TestChain::new(1), StdRng::seed_from_u64(1));
    let config = StoreConfig { memtable_bytes: 12 << 20, ..create_small_config() };
    let (store, mut payload) = (open_store_with(&disk, config).await, vec![0; 200 << 10]);
    let mut data_lengths = Vec::new();
    while !list_files(&disk, "index").iter().any(|(_, length)| *length > 0) {
        random.fill_bytes(&mut payload);
        let sequence = chain.append_event("camera", payload.clone());
        insert_one(&store, chain.build_record(sequence, sequence), Priority::Live).await;
        let data_length = list_files(&disk, "data").iter().map(|(_, length)| length).sum::<u64>();
        if data_length > 0 && data_lengths.last() != Some(&data_length) {
            let reopened = open_store(&disk.copy_after_power_loss(1)).await;
            assert_eq!(reopened.get_ranges(&chain.stream), [chain.get_range(1, sequence)]);
            assert_consistent(&reopened, &chain).await;
        }
        data_lengths.extend((data_length > 0).then_some(data_length));
    }
    // The log has about 60 records, and its rewrite ends when about half as many new ones have arrived.
    assert!((20..30).contains(&data_lengths.len()), "{data_lengths:?}");
    assert_eq!(store.get_stats().kept_log_count, 0);
}

#[tokio::test(start_paused = true)]
async fn commits_do_not_wait_for_a_flush_that_outlasts_the_age_of_a_log() {
    let (disk, mut chain, mut random) = (MemoryFileSystem::default(), TestChain::new(1), StdRng::seed_from_u64(1));
    let max_log_age = Duration::from_millis(20);
    let config = StoreConfig { memtable_bytes: 64 << 20, max_log_age, ..create_small_config() };
    let store = open_store_with(&disk, config).await;
    let mut insert_event = async |payload_bytes| {
        let mut payload = vec![0; payload_bytes];
        random.fill_bytes(&mut payload);
        let (sequence, start) = (chain.append_event("camera", payload), Instant::now());
        insert_one(&store, chain.build_record(sequence, sequence), Priority::Live).await;
        assert_eq!(start.elapsed(), Duration::ZERO, "sequence={sequence}");
    };
    for _ in 0..60 {
        insert_event(200 << 10).await;
    }
    let start = Instant::now();
    while list_files(&disk, "index").iter().all(|(_, length)| *length == 0) {
        tokio::time::sleep(max_log_age / 2).await;
        insert_event(10).await;
    }
    assert!(start.elapsed() > 4 * max_log_age);
}

#[tokio::test(start_paused = true)]
async fn recycled_logs_keep_no_record_of_a_removed_robot() {
    let (disk, config) =
        (MemoryFileSystem::default(), StoreConfig { memtable_bytes: 1 << 20, ..create_small_config() });
    let (max_log_age, store) = (config.max_log_age, open_store_with(&disk, config).await);
    let [removed, remaining] = [1, 2].map(|robot| TestChain::generate(robot, 1000));
    let records = removed.build_records(10);
    store.insert(records.clone(), Priority::Live).await.unwrap();
    store.remove_robot(removed.stream.robot).await.unwrap();
    store.collect_garbage().await.unwrap();
    let count_stored_records = || {
        let paths = ["log", "data"].into_iter().flat_map(|extension| list_files(&disk, extension));
        let bytes = Vec::from_iter(paths.flat_map(|(path, _)| disk.read_file(&path).unwrap()));
        records
            .iter()
            .filter(|record| bytes.windows(record.segment.len()).any(|window| window == record.segment))
            .count()
    };
    assert!(count_stored_records() > 0);
    // Each of these short logs overwrites only the start of the long one.
    for record in &remaining.build_records(10)[..2] {
        insert_one(&store, record.clone(), Priority::Live).await;
        store.flush().await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(count_stored_records(), 0);
    tokio::time::sleep(max_log_age).await;
    assert!(list_files(&disk, "log").is_empty(), "an idle store keeps a spare log");
}
