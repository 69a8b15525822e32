use std::path::{Path, PathBuf};
use std::time::Duration;

use cbb_format::codec::compute_checksum;
use cbb_platform::{FileSystem, MemoryFileSystem, OpenMode};
use cbb_storage::testing::{TestChain, create_memory_platform, read_stream};
use cbb_storage::{DamageKind, Priority, Store, StoreConfig, StoreError};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

async fn create_filled_disk() -> (MemoryFileSystem, [TestChain; 3]) {
    let disk = MemoryFileSystem::default();
    let chains = [1, 2, 3].map(|robot| TestChain::generate(robot, 600));
    let store = open_store(&disk).await;
    insert_chains(&store, &chains).await;
    store.close().await;
    (disk, chains)
}

#[tokio::test(start_paused = true)]
async fn a_damaged_block_is_not_served_and_can_be_refilled() {
    let (disk, chains) = create_filled_disk().await;
    let store = open_store(&disk).await;
    disk.flip_bit(&list_files(&disk, "data")[3].0, 1000);
    let result = read_stream(&store, &chains[0].stream).await;
    assert!(matches!(result, Err(StoreError::Corrupt { .. })));
    let report = store.take_damage_reports().try_recv().unwrap();
    let (stream, lost) = report.ranges[0];
    assert_eq!((report.kind, stream), (DamageKind::Block, chains[0].stream));
    let expected = [chains[0].get_range(0, lost.first - 1), chains[0].get_range(lost.last + 1, 599)];
    assert_eq!(store.get_ranges(&stream), expected);

    let store = open_store(&disk.cut_power(1)).await;
    assert_eq!(store.get_ranges(&stream), expected);
    insert_chains(&store, &chains).await;
    assert_complete(&store, &chains).await;
}

#[tokio::test(start_paused = true)]
async fn damage_in_an_unindexed_bulk_file_is_handled_too() {
    let (disk, chain) = (MemoryFileSystem::default(), TestChain::generate(1, 10));
    let store = open_store(&disk).await;
    insert_one(&store, chain.build_record(0, 9), Priority::Bulk).await;
    disk.flip_bit(&list_files(&disk, "data")[0].0, 500);
    assert!(matches!(read_stream(&store, &chain.stream).await, Err(StoreError::Corrupt { .. })));
    assert_eq!(store.get_ranges(&chain.stream), []);
}

#[tokio::test(start_paused = true)]
async fn insert_that_finds_damage_in_an_unindexed_file_completes() {
    let (disk, chain) = (MemoryFileSystem::default(), TestChain::generate(1, 10));
    let store = open_store(&disk).await;
    insert_one(&store, chain.build_record(0, 9), Priority::Bulk).await;
    disk.flip_bit(&list_files(&disk, "data")[0].0, 500);
    let insert = insert_one(&store, chain.build_record(0, 4), Priority::Live);
    tokio::time::timeout(Duration::from_secs(60), insert).await.unwrap();
    assert_eq!(store.get_ranges(&chain.stream), [chain.get_range(0, 4)]);
}

#[tokio::test(start_paused = true)]
async fn any_damaged_or_missing_index_or_manifest_is_rebuilt_without_loss() {
    let (original, chains) = create_filled_disk().await;
    let mut files = list_files(&original, "index");
    files.push(("/store/MANIFEST".into(), 100));
    for (path, length) in files {
        for offset in [Some(10), Some(length - 30), Some(length - 1), None] {
            let disk = original.copy_after_power_loss(0);
            match offset {
                Some(offset) => disk.flip_bit(&path, offset),
                None => disk.remove_file(&path).unwrap(),
            }
            let store = open_store(&disk).await;
            assert_complete(&store, &chains).await;
            store.scrub(|_| ()).await.unwrap();
            let kinds = take_damage_kinds(&store);
            assert!(matches!(kinds[..], [DamageKind::Index | DamageKind::Manifest]), "{path:?}: {kinds:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn corruption_in_the_middle_of_a_log_is_reported_and_later_records_survive() {
    for (priority, extension) in [(Priority::Live, "log"), (Priority::Bulk, "data")] {
        // Each record is one frame of 4,096 bytes. The offsets hit a header and a record.
        for offset in [4096 + 5, 4096 + 500] {
            let (disk, chain) = (MemoryFileSystem::default(), TestChain::generate(1, 40));
            let store = open_store(&disk).await;
            for record in chain.build_records(10) {
                insert_one(&store, record, priority).await;
            }
            let disk = disk.cut_power(1);
            disk.flip_bit(&list_files(&disk, extension)[0].0, offset);
            let store = open_store(&disk).await;
            assert_eq!(take_damage_kinds(&store), [DamageKind::Log]);
            assert_eq!(store.get_ranges(&chain.stream), [chain.get_range(0, 9), chain.get_range(20, 39)]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_log_is_reported() {
    let (disk, chain) = (MemoryFileSystem::default(), TestChain::generate(1, 10));
    let store = open_store(&disk).await;
    insert_one(&store, chain.build_record(0, 9), Priority::Live).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let disk = disk.cut_power(1);
    disk.remove_file(&list_files(&disk, "log")[0].0).unwrap();
    assert_eq!(take_damage_kinds(&open_store(&disk).await), [DamageKind::MissingFile]);
}

#[tokio::test(start_paused = true)]
async fn the_background_scrubber_finds_damage_that_nobody_reads() {
    let (disk, _) = create_filled_disk().await;
    let store = open_store(&disk).await;
    let files = list_files(&disk, "data");
    disk.flip_bit(&files[1].0, 1000);
    disk.remove_file(&files[4].0).unwrap();
    tokio::time::sleep(Duration::from_secs(700)).await;
    assert_eq!(take_damage_kinds(&store), [DamageKind::Block, DamageKind::MissingFile]);
}

#[tokio::test(start_paused = true)]
async fn after_random_damage_the_ranges_match_the_readable_records() {
    let (original, chains) = create_filled_disk().await;
    for seed in 0..60 {
        println!("seed={seed}");
        let (mut random, disk) = (StdRng::seed_from_u64(seed), original.copy_after_power_loss(0));
        let running_store = match seed % 2 {
            0 => Some(open_store(&disk).await),
            _ => None,
        };
        for _ in 0..random.random_range(1..20) {
            let (path, length) = disk.list_files().choose(&mut random).unwrap().clone();
            match random.random_ratio(1, 3) {
                true => disk.remove_file(&path).unwrap(),
                false => disk.flip_bit(&path, random.random_range(0..length)),
            }
        }
        let store = match running_store {
            Some(store) => store,
            None => open_store(&disk).await,
        };
        store.scrub(|_| ()).await.unwrap();
        for chain in &chains {
            assert_consistent(&store, chain).await;
        }
        insert_chains(&store, &chains).await;
        assert_complete(&store, &chains).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_a_newer_format_version_without_changing_anything() {
    let (disk, _) = create_filled_disk().await;
    let version = 99_u32.to_le_bytes();
    let manifest = [compute_checksum(&version).to_le_bytes(), version].concat();
    disk.replace_file(Path::new("/store/MANIFEST"), &manifest).unwrap();
    let files = disk.list_files();
    let result = Store::open(create_memory_platform(&disk, 1), StoreConfig::new("/store")).await;
    assert!(matches!(result, Err(StoreError::UnsupportedVersion { actual: 99, .. })));
    assert_eq!(disk.list_files(), files);
}

/// `EIO`, `ENODATA`, `EILSEQ`, `EBADMSG` and `EUCLEAN` on Linux.
const MEDIA_ERRORS: [i32; 5] = [5, 61, 84, 74, 117];

#[tokio::test(start_paused = true)]
async fn a_bad_sector_in_any_file_is_damage_that_stops_neither_a_start_nor_a_scrub() {
    let (original, chains) = create_filled_disk().await;
    for error_number in MEDIA_ERRORS {
        for (path, kind) in [
            (list_files(&original, "data")[3].0.clone(), DamageKind::Block),
            (list_files(&original, "index")[3].0.clone(), DamageKind::Index),
            ("/store/MANIFEST".into(), DamageKind::Manifest),
        ] {
            let disk = original.copy_after_power_loss(0);
            disk.damage_sector(&path, 0, error_number);
            let store = open_store(&disk).await;
            store.scrub(|_| ()).await.unwrap();
            assert_eq!(take_damage_kinds(&store).first(), Some(&kind), "{path:?}, {error_number}");
            insert_chains(&store, &chains).await;
            assert_complete(&store, &chains).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_sector_in_the_last_frame_of_a_log_is_no_torn_write() {
    for error_number in MEDIA_ERRORS {
        let (disk, chain) = (MemoryFileSystem::default(), TestChain::generate(1, 20));
        let store = open_store(&disk).await;
        for record in chain.build_records(10) {
            insert_one(&store, record, Priority::Live).await;
        }
        let disk = disk.cut_power(1);
        disk.damage_sector(&list_files(&disk, "log")[0].0, 4096, error_number);
        let store = open_store(&disk).await;
        assert_eq!(take_damage_kinds(&store), [DamageKind::Log]);
        assert_eq!(store.get_ranges(&chain.stream), [chain.get_range(0, 9)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lack_of_memory_during_a_read_discards_nothing() {
    const ENOMEM: i32 = 12;
    let (disk, chains) = create_filled_disk().await;
    disk.damage_sector(&list_files(&disk, "data")[3].0, 0, ENOMEM);
    let store = open_store(&disk).await;
    assert!(matches!(store.scrub(|_| ()).await, Err(StoreError::Io { .. })));
    assert!(chains.iter().all(|chain| store.get_ranges(&chain.stream) == [chain.get_range(0, 599)]));
}

#[tokio::test(start_paused = true)]
async fn records_are_served_again_after_transient_read_errors() {
    let chains = [1, 2].map(|robot| TestChain::generate(robot, 600));
    for extensions in [&["data"][..], &["data", "index"], &["data", "index", "log"]] {
        let disk = MemoryFileSystem::default();
        let store = open_store(&disk).await;
        insert_chains(&store, &chains).await;
        let disk = disk.cut_power(1);
        for (path, length) in extensions.iter().flat_map(|extension| list_files(&disk, extension)) {
            (0..length).step_by(512).for_each(|offset| disk.damage_sector(&path, offset, MEDIA_ERRORS[0]));
        }
        let store = open_store(&disk).await;
        store.scrub(|_| ()).await.unwrap();
        assert_ne!(store.get_ranges(&chains[0].stream), [chains[0].get_range(0, 599)]);
        store.collect_garbage().await.unwrap();
        store.close().await;

        let store = open_store(&disk).await;
        tokio::time::sleep(Duration::from_secs(20)).await;
        disk.restore_sectors();
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert_complete(&store, &chains).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_is_removed_only_after_it_is_refilled() {
    let (disk, chains) = create_filled_disk().await;
    let (store, file) = (open_store(&disk).await, list_files(&disk, "data").remove(3));
    disk.flip_bit(&file.0, 1000);
    store.scrub(|_| ()).await.unwrap();
    for is_expected in [true, false] {
        store.collect_garbage().await.unwrap();
        assert_eq!(list_files(&disk, "data").contains(&file), is_expected);
        insert_chains(&store, &chains).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_while_an_index_is_rebuilt_during_read_errors_loses_nothing() {
    let (original, chains) = create_filled_disk().await;
    for (data_path, operation_count) in
        list_files(&original, "data").iter().flat_map(|(path, _)| (0..12).map(move |count| (path, count)))
    {
        println!("data_path={data_path:?}, operation_count={operation_count}");
        let disk = original.copy_after_power_loss(0);
        let store = open_store(&disk).await;
        disk.damage_sector(data_path, 1000, MEDIA_ERRORS[0]);
        disk.damage_sector(&data_path.with_extension("index"), 0, MEDIA_ERRORS[0]);
        disk.lock_faults().operations_until_power_loss = Some(operation_count);
        let _ = store.scrub(|_| ()).await;
        for seed in 0..2 {
            let disk = disk.cut_power(seed);
            disk.restore_sectors();
            let store = open_store(&disk).await;
            for chain in &chains {
                assert_consistent(&store, chain).await;
            }
            store.scrub(|_| ()).await.unwrap();
            assert_complete(&store, &chains).await;
        }
    }
}

/// Returns the path of an index of `disk`, and the result of rebuilding it while a block is unreadable.
async fn create_incomplete_index(disk: &MemoryFileSystem) -> (PathBuf, Vec<u8>) {
    let disk = disk.copy_after_power_loss(0);
    let data_path = list_files(&disk, "data").remove(3).0;
    let index_path = data_path.with_extension("index");
    disk.damage_sector(&data_path, 1000, MEDIA_ERRORS[0]);
    disk.remove_file(&index_path).unwrap();
    open_store(&disk).await;
    let contents = disk.read_file(&index_path).unwrap();
    (index_path, contents)
}

#[tokio::test(start_paused = true)]
async fn neither_a_scrub_nor_the_garbage_collector_trusts_an_index_that_the_manifest_does_not_describe() {
    let (original, chains) = create_filled_disk().await;
    let (path, contents) = create_incomplete_index(&original).await;
    for is_scrubbed in [true, false] {
        let disk = original.copy_after_power_loss(0);
        let store = open_store(&disk).await;
        store.remove_robot(chains[2].stream.robot).await.unwrap();
        let file = disk.open(&path, OpenMode::Write).unwrap();
        file.set_length(0).and_then(|()| file.write_all_at(&contents, 0)).unwrap();
        match is_scrubbed {
            true => drop(store.scrub(|_| ()).await.unwrap()),
            false => store.collect_garbage().await.unwrap(),
        }
        assert_eq!(take_damage_kinds(&store), [DamageKind::Index]);
        assert_complete(&store, &chains[..2]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn ranges_that_no_index_has_are_dropped_after_a_start_and_by_a_scrub() {
    let (original, chains) = create_filled_disk().await;
    // The length of the incomplete index is that in the manifest, so only its entries reveal the loss.
    let (path, contents) = create_incomplete_index(&original).await;
    let mut padded = contents.clone();
    let roots_length = u32::from_le_bytes(*contents.last_chunk().unwrap()) as usize;
    let (roots_offset, length) = (contents.len() - 12 - roots_length, original.read_file(&path).unwrap().len());
    padded.splice(roots_offset..roots_offset, vec![0; length - contents.len()]);
    original.replace_file(&path, &padded).unwrap();
    // The pages of merged indexes would point into the previous contents.
    for (index_path, _) in list_files(&original, "index") {
        if original.read_file(&index_path.with_extension("data")).is_err() {
            original.remove_file(&index_path).unwrap();
        }
    }
    original.sync_directory(Path::new("/store")).unwrap();
    for is_scrubbed in [true, false] {
        let mut config = create_small_config();
        config.scrub_bytes_per_second *= u64::from(!is_scrubbed);
        let store = open_store_with(&original.copy_after_power_loss(0), config).await;
        match is_scrubbed {
            true => assert_eq!(store.scrub(|_| ()).await.unwrap().damage.len(), 1),
            false => tokio::time::sleep(Duration::from_secs(10)).await,
        }
        assert_eq!(take_damage_kinds(&store).last(), Some(&DamageKind::Block));
        for chain in &chains {
            assert_consistent(&store, chain).await;
        }
        insert_chains(&store, &chains).await;
        assert_complete(&store, &chains).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damage_report_survives_a_power_cut_until_it_is_acknowledged() {
    let (disk, chains) = create_filled_disk().await;
    let store = open_store(&disk).await;
    assert_eq!(store.list_unacknowledged_damage().await, []);
    disk.flip_bit(&list_files(&disk, "data")[3].0, 1000);
    read_stream(&store, &chains[0].stream).await.unwrap_err();
    let report = store.take_damage_reports().try_recv().unwrap();

    let store = open_store(&disk.cut_power(1)).await;
    let expected = cbb_storage::DamageReport { ranges: Vec::new(), ..report.clone() };
    assert_eq!(store.list_unacknowledged_damage().await, [expected]);
    store.acknowledge_damage(&report).await;
    assert_eq!(store.list_unacknowledged_damage().await, []);
}
