//! Removes robots, and frees the space of blocks that are no longer needed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_format::{RobotId, SequenceRange, StoredRecord, StreamKey};
use tokio::time::Instant;

use crate::StoreError;
use crate::block::Block;
use crate::catalog::Manifest;
use crate::directory::{FileId, FileKind};
use crate::disk::Disk;
use crate::hot_copies::{HotCopy, list_hot_copies};
use crate::index::{Entry, Page};
use crate::reader::Reader;
use crate::reread::{reread_damage, run_rereader};
use crate::search::{Node, Search};
use crate::table::TableWriter;
use crate::tables::{CatalogUpdate, Tables};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// A file is rewritten in the background once this share of its blocks is garbage.
const BACKGROUND_GARBAGE_PERCENT: u64 = 60;
/// The rewrite waits this long, because the next archiving passes usually release the rest of the file.
const REWRITE_DELAY: Duration = Duration::from_secs(2 * 3600);
/// It does not wait if less than this multiple of `reserved_disk_bytes` is free.
const LOW_SPACE_FACTOR: u64 = 8;

pub(crate) async fn remove_robot(reader: Reader, robot: RobotId) -> Result<(), StoreError> {
    // A deferred insert can await an import, which takes `rewrite_lock`.
    reader.tables.barrier().await?;
    let _rewrite_lock = reader.tables.rewrite_lock.lock().await;
    let last_id = reader.tables.flush().await?;
    let keys: Vec<StreamKey> = reader.tables.streams.map_robot(robot, |stream| Some(stream.key));
    loop {
        let searched_catalog = reader.tables.streams.get_catalog();
        let mut nodes = Vec::new();
        for key in &keys {
            let collect = |search: &mut Search<'_>| {
                search.reads_extents = false;
                search.collect(SequenceRange::ALL, |_| true)
            };
            nodes.extend(reader.search(key, collect).await?);
        }
        let mut update = CatalogUpdate::begin(&reader.tables).await;
        let manifest = &mut update.catalog.manifest;
        let get_ranges =
            |streams: &BTreeMap<_, _>| keys.iter().map(|key| streams.get(key).cloned()).collect::<Vec<_>>();
        if get_ranges(&manifest.streams) != get_ranges(&searched_catalog.manifest.streams) {
            continue;
        }
        manifest.removed_robots.insert(robot, last_id);
        keys.iter().for_each(|key| drop(manifest.streams.remove(key)));
        for entry in nodes.iter().filter_map(Node::get_entry) {
            match entry.get_layer() {
                // It was inserted during this call.
                Some(layer) if manifest.is_present(entry) => {
                    let ranges = manifest.streams.entry(entry.summary.stream).or_default();
                    ranges.insert(layer, entry.summary.range);
                }
                _ => manifest.count_garbage(entry),
            }
        }
        update.changed_streams = keys;
        return update.commit().await;
    }
}

/// Returns each data file in which at least `min_percent` of the blocks' bytes, and at least one
/// byte, are garbage, with its needed bytes. The emptiest files come first, because a full disk
/// has no room to rewrite the others.
fn list_garbage_files(reader: &Reader, min_percent: u64) -> Vec<(u64, FileId)> {
    let catalog = reader.tables.streams.get_catalog();
    let unrestored = catalog.list_unrestored_files();
    let mut files: Vec<_> = (catalog.manifest.files.iter())
        .filter(|(id, file)| {
            file.level == 0
                && !unrestored.contains(id)
                && (file.garbage_bytes > 0 || file.block_bytes == 0)
                && file.garbage_bytes * 100 >= file.block_bytes * min_percent
        })
        .map(|(id, file)| (file.block_bytes.saturating_sub(file.garbage_bytes), *id))
        .collect();
    files.sort_unstable();
    files
}

/// Rewrites or removes each data file that has any garbage.
pub(crate) async fn collect_garbage(reader: Reader) -> Result<(), StoreError> {
    reread_damage(&reader).await;
    for (_, id) in list_garbage_files(&reader, 0) {
        rewrite_file(&reader, id, &[]).await?;
    }
    release_hot_copies(&reader).await;
    Ok(())
}

/// Removes each [`HotCopy`]. Returns false if that must be repeated.
async fn release_hot_copies(reader: &Reader) -> bool {
    let (catalog, mut is_complete) = (reader.tables.streams.get_catalog(), true);
    for (&stream, ranges) in &catalog.manifest.streams {
        if ranges.get_layers().iter().all(|(layer, _)| layer.branch == 0) {
            continue;
        }
        let release = async {
            let copies = list_hot_copies(reader, stream, ranges).await?;
            for id in BTreeSet::from_iter(copies.iter().filter_map(|copy| copy.block.get_owner())) {
                rewrite_file(reader, id, &copies).await?;
            }
            // A concurrent rewrite can have moved a block.
            Ok::<_, StoreError>(copies.is_empty())
        };
        let result =
            release.await.inspect_err(|error| tracing::warn!(%error, "cannot release the hot blocks of a fork"));
        is_complete &= result.unwrap_or(false);
    }
    is_complete
}

/// Releases the hot copies of forks after each import. It reads the archive, so it must not delay the collection of garbage.
async fn follow_imports(reader: Reader) {
    let (mut released_position, mut delay) = (None, MAINTENANCE_INTERVAL);
    while reader.disk.check_failure().is_ok() {
        tokio::time::sleep(delay).await;
        let position = reader.tables.streams.get_catalog().manifest.import_position.clone();
        match position == released_position || release_hot_copies(&reader).await {
            true => (released_position, delay) = (position, MAINTENANCE_INTERVAL),
            false => delay = (2 * delay).min(MAX_RETRY_DELAY),
        }
    }
}

/// Copies the blocks of `id` that are still needed to a new file, and removes `id`. It omits `copies`, which are of one stream.
async fn rewrite_file(reader: &Reader, id: FileId, copies: &[HotCopy]) -> Result<(), StoreError> {
    let copies = Vec::from_iter(copies.iter().filter(|copy| copy.block.get_owner() == Some(id)));
    let is_needed = |manifest: &Manifest, entry: &Entry| {
        let is_same_block =
            |block: &Entry| (block.summary.stream, block.location) == (entry.summary.stream, entry.location);
        manifest.is_needed(entry) && !copies.iter().any(|copy| is_same_block(&copy.block) && copy.is_archived(manifest))
    };
    let _rewrite_lock = reader.tables.rewrite_lock.lock().await;
    let catalog = reader.tables.streams.get_catalog();
    if !catalog.manifest.files.contains_key(&id) {
        return Ok(());
    }
    let entries = match reader.disk.read_entries(&catalog, id).await {
        Ok(entries) => entries,
        Err(error) => {
            let reason = error.into_reason()?;
            return reader.tables.repair_index(id, catalog.rebuild_count, reason).await.map(drop);
        }
    };
    let unrestored = catalog.list_unrestored_files();
    let is_kept = |entry: &Entry| {
        is_needed(&catalog.manifest, entry)
            || (entry.object.is_some()
                && !catalog.manifest.is_removed(entry)
                && unrestored.contains(&entry.location.file))
    };
    let (needed, garbage): (Vec<_>, Vec<_>) = entries.into_iter().partition(is_kept);
    if garbage.is_empty() && needed.iter().any(|entry| catalog.manifest.is_damaged(entry)) {
        return Ok(());
    }
    let (needed, new_id) = (Page::from(needed), reader.tables.allocate_file_id(None));
    let copy_blocks = move |disk: &Disk| {
        if needed.is_empty() {
            return Ok(Ok(None));
        }
        let mut writer = TableWriter::create(disk, new_id)?;
        for (index, entry) in needed.iter().enumerate() {
            if entry.object.is_some() {
                writer.push_extent(entry.clone());
                continue;
            }
            let node = Node::Stored(needed.clone(), index);
            let records = match disk.read_block::<StoredRecord>(&node) {
                Ok(records) => records,
                Err(error) => return Ok(Err((entry.clone(), error))),
            };
            let layer = entry.get_layer().expect("a block has a layer");
            let mut block = Block::from_records(layer, records);
            block.summary = entry.summary.clone();
            writer.push(Arc::new(block))?;
        }
        Ok(Ok(Some(writer.finish(disk)?)))
    };
    let result = match reader.disk.try_write(copy_blocks).await {
        Ok(Ok(table)) => {
            let mut update = CatalogUpdate::begin(&reader.tables).await;
            // Damage to a higher generation may have made a block needed again.
            if !garbage.iter().any(|entry| is_needed(&update.catalog.manifest, entry))
                && !update.catalog.list_unrestored_files().contains(&id)
            {
                update.catalog.remove_table(id);
                for entry in &garbage {
                    update.catalog.manifest.damaged_blocks.remove(&(entry.location.file, entry.location.offset));
                }
                if let Some(table) = table {
                    update.catalog.add_table(table.index, table.data_bytes, &table.entries);
                    update.changed_streams = table.entries.iter().map(|entry| entry.summary.stream).collect();
                }
                if let Some(copy) = copies.first() {
                    update.recompute_streams([copy.block.summary.stream].into(), Vec::new()).await?;
                }
                update.merge_indexes().await?;
                return update.commit().await;
            }
            Ok(())
        }
        Ok(Err(failure)) => reader.tables.discard_blocks(vec![failure]).await.map(drop),
        Err(error) => Err(error),
    };
    reader
        .disk
        .run_read(move |disk| {
            (FileKind::ALL.into_iter()).for_each(|kind| disk.directory.remove_file(new_id, kind));
        })
        .await;
    result
}

/// Tracks the free space, and records new logs in the manifest so that their loss is noticed.
pub(crate) async fn run_monitor(tables: Arc<Tables>) {
    loop {
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        let disk = tables.disk.clone();
        let _ = tables
            .disk
            .platform
            .run_blocking(cbb_platform::WorkClass::Disk, move || disk.update_available_bytes())
            .await;
        tables.load_range_clocks().await;
        let has_unlisted_log = {
            let catalog = tables.streams.get_catalog();
            let is_listed = |id: &FileId| catalog.manifest.open_logs.get(id) == Some(&true);
            tables.files.borrow().open_logs.iter().any(|(id, log)| log.is_created && !is_listed(id))
        };
        if has_unlisted_log {
            // A full disk is retried in the next round, and a failed disk has been reported.
            let _ = CatalogUpdate::begin(&tables).await.commit().await;
        }
    }
}

/// Evicts the metadata and index pages of removed files. They would fill the caches of a node with little hot data.
async fn evict_removed_files(reader: &Reader) {
    let catalog = reader.tables.streams.get_catalog();
    let evict = move |disk: &Disk| {
        let manifest = &catalog.manifest;
        // The random id of an object is almost surely higher.
        let is_present = |id: FileId| {
            id > manifest.last_file_id || manifest.files.contains_key(&id) || manifest.open_logs.contains_key(&id)
        };
        disk.metadata_cache.retain(|location| is_present(location.file));
        disk.page_cache.retain(|(_, key)| is_present(key.location.file));
    };
    reader.disk.run_read(evict).await;
}

/// Collects garbage until the store fails or closes.
pub(crate) async fn run_garbage_collector(reader: Reader) {
    // It decides when damaged blocks become garbage.
    reader.disk.tasks.spawn(run_rereader(reader.clone()));
    reader.disk.tasks.spawn(follow_imports(reader.clone()));
    let (mut deadlines, mut file_ids) = (BTreeMap::<FileId, Instant>::new(), Vec::<FileId>::new());
    let job = reader.disk.platform.jobs.register("garbage_collection", "garbage collection has failed");
    while reader.disk.check_failure().is_ok() {
        tokio::time::sleep(MAINTENANCE_INTERVAL * 5).await;
        let is_space_low =
            reader.disk.counters.available_bytes.get() / LOW_SPACE_FACTOR < reader.disk.config.reserved_disk_bytes;
        let previous_deadlines = std::mem::take(&mut deadlines);
        for (needed_bytes, id) in list_garbage_files(&reader, BACKGROUND_GARBAGE_PERCENT) {
            let deadline = previous_deadlines.get(&id).copied().unwrap_or_else(|| Instant::now() + REWRITE_DELAY);
            deadlines.insert(id, deadline);
            if (needed_bytes == 0 || is_space_low || Instant::now() >= deadline)
                && let Err(error) = job.run(rewrite_file(&reader, id, &[])).await
            {
                tracing::warn!(%error, "cannot collect garbage");
                break;
            }
        }
        if deadlines.is_empty() {
            job.clear_failure();
        }
        let catalog = reader.tables.streams.get_catalog();
        let previous_ids = std::mem::replace(&mut file_ids, catalog.manifest.files.keys().copied().collect());
        if previous_ids.iter().any(|id| !catalog.manifest.files.contains_key(id)) {
            evict_removed_files(&reader).await;
        }
    }
}
