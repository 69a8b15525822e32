//! Removes robots, and frees the space of blocks that are no longer needed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_format::{RobotId, SequenceRange, StoredRecord, StreamKey};
use tokio::time::Instant;

use crate::StoreError;
use crate::block::Block;
use crate::directory::{FileId, FileKind};
use crate::flush::{CatalogUpdate, TableWriter};
use crate::index::{Node, Page, Search, read_all_entries};
use crate::shared::Shared;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// A file is rewritten in the background once this share of its blocks is garbage.
const BACKGROUND_GARBAGE_PERCENT: u64 = 60;
/// The rewrite waits this long, because the next archiving passes usually release the rest of the file.
const REWRITE_DELAY: Duration = Duration::from_secs(2 * 3600);
/// It does not wait if less than this multiple of `reserved_disk_bytes` is free.
const LOW_SPACE_FACTOR: u64 = 8;

impl Shared {
    pub async fn remove_robot(self: Arc<Self>, robot: RobotId) -> Result<(), StoreError> {
        // A deferred insert can await an import, which takes `rewrite_lock`.
        self.barrier().await?;
        let _rewrite_lock = self.rewrite_lock.lock().await;
        let last_id = self.flush().await?;
        let keys: Vec<StreamKey> = (self.state.lock().streams.iter_robot(robot).map(|stream| stream.key)).collect();
        loop {
            let searched_catalog = self.get_catalog();
            let mut nodes = Vec::new();
            for key in &keys {
                let collect = |search: &mut Search<'_>| {
                    search.reads_extents = false;
                    search.collect(SequenceRange::ALL, |_| true)
                };
                nodes.extend(self.search(key, collect).await?);
            }
            let mut update = CatalogUpdate::begin(&self).await;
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
    fn list_garbage_files(&self, min_percent: u64) -> Vec<(u64, FileId)> {
        let catalog = self.get_catalog();
        let mut files: Vec<_> = (catalog.manifest.files.iter())
            .filter(|(_, file)| {
                file.level == 0
                    && (file.garbage_bytes > 0 || file.block_bytes == 0)
                    && file.garbage_bytes * 100 >= file.block_bytes * min_percent
            })
            .map(|(id, file)| (file.block_bytes.saturating_sub(file.garbage_bytes), *id))
            .collect();
        files.sort_unstable();
        files
    }

    /// Rewrites or removes each data file that has any garbage.
    pub async fn collect_garbage(self: Arc<Self>) -> Result<(), StoreError> {
        for (_, id) in self.list_garbage_files(0) {
            self.rewrite_file(id).await?;
        }
        Ok(())
    }

    /// Copies the blocks of `id` that are still needed to a new file, and removes `id`.
    async fn rewrite_file(self: &Arc<Self>, id: FileId) -> Result<(), StoreError> {
        let _rewrite_lock = self.rewrite_lock.lock().await;
        let catalog = self.get_catalog();
        if !catalog.manifest.files.contains_key(&id) {
            return Ok(());
        }
        let entries = match self.run_read(move |shared| read_all_entries(&shared.directory, id)).await {
            Ok(entries) => entries,
            Err(error) => {
                let reason = error.into_reason()?;
                return self.repair_index(id, catalog.rebuild_count, reason).await.map(drop);
            }
        };
        let (needed, garbage): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| catalog.manifest.is_needed(entry));
        let (needed, new_id) = (Page::from(needed), self.allocate_file_id(&mut self.state.lock()));
        let copy_blocks = move |shared: &Self| {
            if needed.is_empty() {
                return Ok(Ok(None));
            }
            let mut writer = TableWriter::create(shared, new_id)?;
            for (index, entry) in needed.iter().enumerate() {
                if entry.object.is_some() {
                    writer.push_extent(entry.clone());
                    continue;
                }
                let node = Node::Stored(needed.clone(), index);
                let records = match shared.read_block::<StoredRecord>(&node) {
                    Ok(records) => records,
                    Err(error) => return Ok(Err((entry.clone(), error))),
                };
                let layer = entry.get_layer().expect("a block has a layer");
                let mut block = Block::from_records(layer, records);
                block.summary = entry.summary.clone();
                writer.push(Arc::new(block))?;
            }
            Ok(Ok(Some(writer.finish()?)))
        };
        let result = match self.try_write(copy_blocks).await {
            Ok(Ok(table)) => {
                let mut update = CatalogUpdate::begin(self).await;
                // Damage to a higher generation may have made a block needed again.
                if !garbage.iter().any(|entry| update.catalog.manifest.is_needed(entry)) {
                    update.catalog.remove_table(id);
                    if let Some(table) = table {
                        update.catalog.add_table(table.index, table.data_bytes, &table.entries);
                        update.changed_streams = table.entries.iter().map(|entry| entry.summary.stream).collect();
                    }
                    update.merge_indexes().await?;
                    return update.commit().await;
                }
                Ok(())
            }
            Ok(Err(failure)) => self.discard_blocks(vec![failure]).await.map(drop),
            Err(error) => Err(error),
        };
        self.run_read(move |shared| {
            (FileKind::ALL.into_iter()).for_each(|kind| shared.directory.remove_file(new_id, kind));
        })
        .await;
        result
    }
}

/// Tracks the free space, and records new logs in the manifest so that their loss is noticed.
pub(crate) async fn run_monitor(shared: Arc<Shared>) {
    loop {
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        let job = {
            let shared = shared.clone();
            move || shared.read_available_bytes()
        };
        if let Ok(bytes) = shared.platform.run_blocking(cbb_platform::WorkClass::Disk, job).await {
            shared.state.lock().stats.available_bytes = bytes;
        }
        let has_unlisted_log = {
            let state = shared.state.lock();
            let listed = &state.catalog.manifest.open_logs;
            (state.open_logs.iter()).any(|(id, log)| log.is_created && listed.get(id) != Some(&true))
        };
        if has_unlisted_log {
            // A full disk is retried in the next round, and a failed disk has been reported.
            let _ = CatalogUpdate::begin(&shared).await.commit().await;
        }
    }
}

/// Collects garbage until the store fails or closes.
pub(crate) async fn run_garbage_collector(shared: Arc<Shared>) {
    let mut deadlines = BTreeMap::<FileId, Instant>::new();
    while shared.state.lock().failure.is_none() {
        tokio::time::sleep(MAINTENANCE_INTERVAL * 5).await;
        let is_space_low =
            shared.state.lock().stats.available_bytes / LOW_SPACE_FACTOR < shared.config.reserved_disk_bytes;
        let previous_deadlines = std::mem::take(&mut deadlines);
        for (needed_bytes, id) in shared.list_garbage_files(BACKGROUND_GARBAGE_PERCENT) {
            let deadline = previous_deadlines.get(&id).copied().unwrap_or_else(|| Instant::now() + REWRITE_DELAY);
            deadlines.insert(id, deadline);
            if (needed_bytes == 0 || is_space_low || Instant::now() >= deadline)
                && let Err(error) = shared.rewrite_file(id).await
            {
                tracing::warn!(%error, "cannot collect garbage");
                break;
            }
        }
    }
}
