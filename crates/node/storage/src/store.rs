//! The store's public handle.

use std::sync::Arc;

use cbb_format::{
    ChainRange, Hash, RecordMetadata, RobotId, SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey,
    Summary,
};
use cbb_platform::Platform;
use tokio::sync::mpsc;

use crate::branch_hashes::{MIN_BATCHED_BRANCHES, read_branch_hashes};
use crate::branching::{find_fork, read_held_hash};
use crate::clock_order::find_reordering;
use crate::disk::Disk;
use crate::extents::read::ColdReader;
use crate::flush::Flusher;
use crate::garbage::{collect_garbage, remove_robot, run_garbage_collector, run_monitor};
use crate::insert::insert_records;
use crate::log_writer::start_log_writers;
use crate::reader::Reader;
use crate::recovery::recover;
use crate::scrub::{run_scrubber, scrub_files};
use crate::search::{Order, Search};
use crate::tables::Tables;
use crate::{
    DamageReport, DiskHealth, Fork, InsertOutcome, Priority, RecordPage, ScrubProgress, StoreConfig, StoreError,
    StoreStats, StreamStatus,
};

/// A node's grow-only set of verified records. Clones share one store, which stops when the last
/// is dropped. Readers see a record only once it is durable.
#[derive(Clone)]
pub struct Store {
    pub(crate) reader: Reader,
    flusher: Arc<Flusher>,
    _owner: Arc<Owner>,
}

/// Stops the background tasks, which hold their own references to the tables.
struct Owner(Arc<Disk>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.fail(StoreError::Closed);
        self.0.tasks.stop();
    }
}

impl std::fmt::Debug for Store {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let directory = &self.reader.disk.config.directory;
        formatter.debug_struct("Store").field("directory", directory).finish()
    }
}

fn omit_payload_streams(mut streams: Vec<StreamStatus>) -> Vec<StreamStatus> {
    streams.retain(|stream| stream.key.class != StreamClass::Payloads);
    streams
}

impl Store {
    /// Opens or creates the store. Damage does not prevent this; it is reported instead.
    pub async fn open(platform: Platform, config: StoreConfig) -> Result<Self, StoreError> {
        let cold = Arc::new(ColdReader::new(platform.clone(), config.cold_cache_bytes));
        let disk = Arc::new(Disk::new(platform, config));
        let (tables, _owner) = (Arc::new(Tables::new(disk.clone())), Arc::new(Owner(disk.clone())));
        let flusher = Flusher::new(tables.clone());
        recover(&tables).await?.into_iter().for_each(|log| flusher.start_flush(log));
        start_log_writers(&flusher);
        disk.tasks.spawn(run_monitor(tables.clone()));
        let reader = Reader { disk: disk.clone(), tables, cold };
        disk.tasks.spawn(run_garbage_collector(reader.clone()));
        if disk.config.scrub_bytes_per_second > 0 {
            disk.tasks.spawn(run_scrubber(reader.clone()));
        }
        Ok(Self { reader, flusher, _owner })
    }

    /// Opens a store that is only read. It changes no file, and keeps its repairs in memory.
    pub async fn open_read_only(platform: &Platform, config: StoreConfig) -> Result<Self, StoreError> {
        let cold = Arc::new(ColdReader::new(platform.clone(), config.cold_cache_bytes));
        let disk = Arc::new(Disk::new(platform.with_overlay(), StoreConfig { use_direct_io: false, ..config }));
        let (tables, _owner) = (Arc::new(Tables::new(disk.clone())), Arc::new(Owner(disk.clone())));
        recover(&tables).await?;
        Ok(Self { flusher: Flusher::new(tables.clone()), reader: Reader { disk, tables, cold }, _owner })
    }

    /// Flushes, so that the next start replays nothing, and stops all writing.
    pub async fn close(&self) {
        if let Err(error) = self.flush().await {
            tracing::warn!(%error, "cannot flush the store before closing it");
        }
        let _rewrite_lock = self.reader.tables.rewrite_lock.lock().await;
        let _catalog_lock = self.reader.tables.catalog_lock.lock().await;
        self.reader.disk.fail(StoreError::Closed);
        self.reader.disk.tasks.stop();
    }

    /// Submits `records` now, and returns a future of their outcomes, in order, that resolves once
    /// all are durable. Dropping the future does not cancel the insert.
    pub fn insert(
        &self,
        records: Vec<StoredRecord>,
        priority: Priority,
    ) -> impl Future<Output = Result<Vec<InsertOutcome>, StoreError>> + Send + use<> {
        let insertion = self.insert_separately(records, priority);
        async move { insertion.await?.into_iter().collect() }
    }

    /// Like [`Store::insert`], but a record whose comparison needs an unavailable archive fails alone.
    pub fn insert_separately(
        &self,
        records: Vec<StoredRecord>,
        priority: Priority,
    ) -> impl Future<Output = Result<Vec<Result<InsertOutcome, StoreError>>, StoreError>> + Send + use<> {
        insert_records(&self.reader, records, priority)
    }

    /// Returns a future that resolves once the inserts submitted before this call have ended, and
    /// all that they stored is visible.
    pub fn barrier(&self) -> impl Future<Output = Result<(), StoreError>> + Send + use<> {
        self.reader.tables.barrier()
    }

    /// Moves every record inserted so far into an indexed data file.
    pub async fn flush(&self) -> Result<(), StoreError> {
        self.barrier().await?;
        self.reader.tables.flush().await.map(drop)
    }

    /// Like [`Store::flush`], and also removes the write-ahead logs, which are otherwise recycled with their records.
    pub async fn purge_logs(&self) -> Result<(), StoreError> {
        self.barrier().await?;
        self.flusher.purge_logs().await
    }

    /// Drops the records of `robot` that were inserted before this call.
    pub async fn remove_robot(&self, robot: RobotId) -> Result<(), StoreError> {
        self.reader.disk.run_detached(remove_robot(self.reader.clone(), robot)).await
    }

    /// Frees the space of all removed, replaced and damaged blocks now. The background collector
    /// waits until most of a file is garbage.
    pub async fn collect_garbage(&self) -> Result<(), StoreError> {
        self.reader.disk.run_detached(collect_garbage(self.reader.clone())).await
    }

    /// Rereads every file at full speed, recomputes every hash, and handles damage as a read would.
    pub async fn scrub(&self, report_progress: impl FnMut(&ScrubProgress) + Send) -> Result<ScrubProgress, StoreError> {
        scrub_files(&self.reader, report_progress).await
    }

    /// Returns the coalesced ranges of all branches of `stream`, in ascending order.
    pub fn get_ranges(&self, stream: &StreamKey) -> Vec<ChainRange> {
        self.reader.tables.streams.get_durable_ranges(stream).list_coalesced()
    }

    /// Returns the streams of `robot` that have a record of its chains, in ascending order of key.
    pub fn list_streams(&self, robot: RobotId) -> Vec<StreamStatus> {
        omit_payload_streams(self.list_stored_streams(robot))
    }

    /// Like [`Store::list_streams`], with the streams of deferred payloads. For work that copies, moves or deletes records.
    pub fn list_stored_streams(&self, robot: RobotId) -> Vec<StreamStatus> {
        let mut streams = self
            .reader
            .tables
            .streams
            .map_robot(robot, |stream| (!stream.durable.is_empty()).then(|| stream.get_status()));
        streams.sort_unstable_by_key(|stream| stream.key);
        streams
    }

    /// Returns the robots that have a record, in ascending order.
    pub fn list_robots(&self) -> Vec<RobotId> {
        let mut robots =
            self.reader.tables.streams.map_all(|stream| (!stream.durable.is_empty()).then_some(stream.key.robot));
        robots.sort_unstable();
        robots.dedup();
        robots
    }

    /// Returns a number that increases whenever a range of `robot` changes. It restarts on opening.
    pub fn get_robot_version(&self, robot: RobotId) -> u64 {
        self.reader.tables.streams.map_robot(robot, |stream| Some(stream.version)).into_iter().sum()
    }

    /// Returns the bytes of the live records of `robot` that were stored since opening.
    pub fn count_live_bytes(&self, robot: RobotId) -> u64 {
        self.reader.tables.streams.map_robot(robot, |stream| Some(stream.live_bytes)).into_iter().sum()
    }

    /// Returns the streams of all chains. A stream that has lost all its records has no ranges.
    pub fn list_all_streams(&self) -> Vec<StreamStatus> {
        omit_payload_streams(self.list_all_stored_streams())
    }

    /// Like [`Store::list_all_streams`], with the streams of deferred payloads.
    pub fn list_all_stored_streams(&self) -> Vec<StreamStatus> {
        self.reader.tables.streams.map_all(|stream| Some(stream.get_status()))
    }

    /// Returns the streams of chains that changed since the last call, or since opening. It visits no other stream.
    pub fn take_changed_streams(&self) -> Vec<StreamStatus> {
        omit_payload_streams(self.reader.tables.streams.take_changed_streams())
    }

    /// Whether the entry of `stream` at `sequence` has `hash` on some branch. An expired entry
    /// has every hash.
    pub async fn contains(&self, stream: &StreamKey, sequence: u64, hash: &Hash) -> Result<bool, StoreError> {
        Ok(self.find_entry(stream, sequence, hash).await?.is_some())
    }

    /// Applies `update` to the summaries of the extents that the index has dropped because their objects are destroyed.
    /// The summaries are not durable. `None` means that they are unknown.
    pub fn update_destroyed_extents(&self, update: impl FnOnce(&mut Option<Vec<Summary>>)) {
        self.reader.tables.destroyed_extents.send_modify(update);
    }

    /// Returns the destroyed extents of `stream` that no copy has replaced since, or `None` if the destroyed extents
    /// are unknown. A copy must have the extent's last hash, because another branch of a fork can have the same
    /// sequences.
    pub async fn list_destroyed_extents(&self, stream: &StreamKey) -> Result<Option<Vec<Summary>>, StoreError> {
        let select =
            |all: &Vec<Summary>| Vec::from_iter(all.iter().filter(|summary| summary.stream == *stream).cloned());
        let Some(summaries) = self.reader.tables.destroyed_extents.borrow().as_ref().map(select) else {
            return Ok(None);
        };
        let mut destroyed = Vec::new();
        for summary in summaries {
            let ChainRange { sequences, last_hash, .. } = summary.range;
            let copy = self.find_entry(stream, sequences.last, &last_hash).await?;
            destroyed.extend(copy.is_none_or(|(held, _)| held.sequences.first > sequences.first).then_some(summary));
        }
        Ok(Some(destroyed))
    }

    /// Returns the hash-linked range in which [`Store::contains`] finds the entry, and whether the entry has
    /// expired. A match by hash is preferred to an expired entry.
    pub async fn find_entry(
        &self,
        stream: &StreamKey,
        sequence: u64,
        hash: &Hash,
    ) -> Result<Option<(ChainRange, bool)>, StoreError> {
        let ranges = self.reader.tables.streams.get_durable_ranges(stream);
        let ranges = ranges.iter().filter(|(_, range)| range.sequences.contains(sequence));
        let (mut expired_entry, mut known_hashes) = (None, std::collections::BTreeMap::new());
        for (index, (layer, &range)) in Vec::from_iter(ranges).into_iter().enumerate() {
            if index + 1 == MIN_BATCHED_BRANCHES {
                known_hashes = read_branch_hashes(&self.reader, stream, sequence).await;
            }
            let end_hash = (sequence == range.sequences.last).then_some(range.last_hash);
            let held_hash = match end_hash.or_else(|| known_hashes.get(&layer.branch).copied()) {
                Some(hash) => Some(Some(hash)),
                None => read_held_hash(&self.reader, stream, layer.branch, sequence).await?,
            };
            match held_hash {
                Some(Some(held_hash)) if held_hash == *hash => return Ok(Some((range, false))),
                Some(None) => expired_entry = Some((range, true)),
                _ => {}
            }
        }
        Ok(expired_entry)
    }

    /// Returns the records of all branches that overlap `sequences`. The page ends with the block
    /// that reaches `max_bytes`.
    pub async fn read_records(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        max_bytes: usize,
    ) -> Result<RecordPage, StoreError> {
        self.reader.read_records(stream, None, sequences, max_bytes).await
    }

    /// Like [`Store::read_records`], for the records that overlap `selection`. It skips the blocks between them.
    pub async fn read_selected_records(
        &self,
        stream: &StreamKey,
        selection: SequenceSet,
        max_bytes: usize,
    ) -> Result<RecordPage, StoreError> {
        self.read_selected_page(stream, selection, max_bytes).await
    }

    /// Like [`Store::read_selected_records`], without reading the segments.
    pub async fn read_selected_metadata_page(
        &self,
        stream: &StreamKey,
        selection: SequenceSet,
        max_bytes: usize,
    ) -> Result<RecordPage<RecordMetadata>, StoreError> {
        self.read_selected_page(stream, selection, max_bytes).await
    }

    async fn read_selected_page<T: crate::block_read::RecordPart>(
        &self,
        stream: &StreamKey,
        selection: SequenceSet,
        max_bytes: usize,
    ) -> Result<RecordPage<T>, StoreError> {
        let (Some(first), Some(last)) = (selection.get_ranges().first(), selection.get_ranges().last()) else {
            return Ok(RecordPage { records: Vec::new(), next_sequence: None });
        };
        let sequences = SequenceRange::new(first.first, last.last);
        self.reader.read_page(stream, None, sequences, Some(Arc::new(selection)), max_bytes).await
    }

    /// Like [`Store::read_records`], without reading the segments. Recent metadata is in memory.
    pub async fn read_metadata(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        max_bytes: usize,
    ) -> Result<RecordPage<RecordMetadata>, StoreError> {
        self.reader.read_metadata(stream, None, sequences, max_bytes).await
    }

    /// Like [`Store::read_metadata`], for all records that overlap `selection`.
    pub async fn read_selected_metadata(
        &self,
        stream: &StreamKey,
        selection: SequenceSet,
    ) -> Result<Vec<RecordMetadata>, StoreError> {
        Ok(self.read_selected_page(stream, selection, usize::MAX).await?.records)
    }

    /// Returns the summary of each record that overlaps `sequences`.
    pub async fn read_summaries(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
    ) -> Result<Vec<Summary>, StoreError> {
        let page = self.read_metadata(stream, sequences, usize::MAX).await?;
        Ok(page.records.into_iter().map(|row| row.summary).collect())
    }

    /// Returns the summaries of the blocks that overlap `sequences` and satisfy `predicate`, in
    /// ascending order, from the indexes alone. A block is a few seconds of live records, or a
    /// backlog record. `predicate` also sees the results of [`Summary::enclose`], and must hold for
    /// such a summary if it holds for any of its parts.
    pub async fn find_blocks(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        predicate: impl Fn(&Summary) -> bool + Send + Sync + 'static,
    ) -> Result<Vec<Summary>, StoreError> {
        let collect = move |search: &mut Search<'_>| {
            let nodes = search.collect(sequences, |node| predicate(node.get_summary()))?;
            Ok(nodes.iter().map(|node| node.get_summary().clone()).collect())
        };
        self.reader.search(stream, collect).await
    }

    /// Returns the block of [`Store::find_blocks`] that starts first.
    pub async fn find_first_block(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        predicate: impl Fn(&Summary) -> bool + Send + Sync + 'static,
    ) -> Result<Option<Summary>, StoreError> {
        self.find_block(stream, sequences, Order::Ascending, predicate).await
    }

    /// Returns the block of [`Store::find_blocks`] that ends last.
    pub async fn find_last_block(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        predicate: impl Fn(&Summary) -> bool + Send + Sync + 'static,
    ) -> Result<Option<Summary>, StoreError> {
        self.find_block(stream, sequences, Order::Descending, predicate).await
    }

    async fn find_block(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        order: Order,
        predicate: impl Fn(&Summary) -> bool + Send + Sync + 'static,
    ) -> Result<Option<Summary>, StoreError> {
        let find = move |search: &mut Search<'_>| {
            let node = search.find(sequences, order, |node| predicate(node.get_summary()))?;
            Ok(node.map(|node| node.get_summary().clone()))
        };
        self.reader.search(stream, find).await
    }

    /// Returns the queue of damage reports, including those from opening. Only the first call
    /// receives any.
    pub fn take_damage_reports(&self) -> mpsc::Receiver<DamageReport> {
        (self.reader.disk.damage_receiver.lock().take()).unwrap_or_else(|| mpsc::channel(1).1)
    }

    /// Returns whether the disk accepts inserts.
    pub fn get_health(&self) -> DiskHealth {
        match self.reader.disk.check_writable() {
            Ok(()) => DiskHealth::Healthy,
            Err(StoreError::DiskFull { .. }) => DiskHealth::Full,
            Err(_) => DiskHealth::Failed,
        }
    }

    /// Returns the free space above the reserve, which is what inserts can still use.
    pub fn get_free_bytes(&self) -> u64 {
        let disk = &self.reader.disk;
        disk.counters.available_bytes.get().saturating_sub(disk.config.reserved_disk_bytes)
    }

    /// Returns the current counters and gauges.
    pub fn get_stats(&self) -> StoreStats {
        let Tables { disk, streams, queues, files, .. } = &*self.reader.tables;
        let (catalog, counters) = (streams.get_catalog(), &disk.counters);
        let log_lengths = Vec::from_iter(files.borrow().open_logs.values().map(|log| log.length));
        let mut stats = StoreStats {
            health: self.get_health(),
            stored_bytes: log_lengths.iter().sum(),
            archived_bytes: 0,
            index_bytes: 0,
            cached_bytes: disk.metadata_cache.get_weight() + disk.page_cache.get_weight(),
            available_bytes: counters.available_bytes.get(),
            file_count: (catalog.manifest.files.len() + log_lengths.len()) as u64,
            pending_bytes: queues.pending_bytes.iter().map(|counter| counter.get()).sum(),
            inserted_records: counters.inserted_records.get(),
            inserted_bytes: counters.inserted_bytes.get(),
            duplicate_records: counters.duplicate_records.get(),
            commit_count: counters.commit_count.get(),
            kept_log_count: counters.kept_log_count.get(),
            written_bytes: disk.directory.written_bytes.get(),
            read_bytes: disk.directory.read_bytes.get(),
            scrubbed_bytes: counters.scrubbed_bytes.get(),
            damage_count: counters.damage_count.get(),
        };
        let is_shared = self.reader.cold.has_shared_tier();
        for file in catalog.manifest.files.values() {
            if file.has_extents {
                let total = if is_shared { &mut stats.archived_bytes } else { &mut stats.stored_bytes };
                *total += file.block_bytes.saturating_sub(file.garbage_bytes);
            }
            stats.stored_bytes += file.data_bytes + file.index_bytes;
            stats.index_bytes += file.index_bytes;
        }
        stats
    }

    /// Returns two records of `stream` that contradict each other, if there are any.
    pub async fn find_fork(&self, stream: &StreamKey) -> Result<Option<Fork>, StoreError> {
        find_fork(&self.reader, stream).await
    }

    /// Returns two linked records of `stream` whose clocks are out of order, if one was stored since opening.
    pub async fn find_reordering(&self, stream: &StreamKey) -> Result<Option<[StoredRecord; 2]>, StoreError> {
        find_reordering(&self.reader, stream).await
    }
}
