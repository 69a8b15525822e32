//! The store's public handle.

use std::sync::Arc;

use cbb_format::{
    ChainRange, Hash, RecordMetadata, RobotId, SequenceRange, SequenceSet, StoredRecord, StreamKey, Summary,
};
use cbb_platform::Platform;
use tokio::sync::mpsc;

use crate::branching::{find_fork, read_held_hash};
use crate::garbage::{run_garbage_collector, run_monitor};
use crate::index::{Order, Search};
use crate::log_writer::start_log_writers;
use crate::recovery::recover;
use crate::scrub::run_scrubber;
use crate::shared::{Shared, State};
use crate::streams::Stream;
use crate::{
    DamageReport, DiskHealth, Fork, InsertOutcome, Priority, RecordPage, ScrubProgress, StoreConfig, StoreError,
    StoreStats, StreamStatus,
};

/// A node's grow-only set of verified records. Clones share one store, which stops when the last
/// is dropped. Readers see a record only once it is durable.
#[derive(Clone)]
pub struct Store {
    pub(crate) shared: Arc<Shared>,
    _owner: Arc<Owner>,
}

/// Stops the background tasks, which hold their own references to the shared state.
struct Owner(Arc<Shared>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.fail(StoreError::Closed);
        self.0.tasks.stop();
    }
}

impl std::fmt::Debug for Store {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let directory = &self.shared.config.directory;
        formatter.debug_struct("Store").field("directory", directory).finish()
    }
}

impl Store {
    /// Opens or creates the store. Damage does not prevent this; it is reported instead.
    pub async fn open(platform: Platform, config: StoreConfig) -> Result<Self, StoreError> {
        let shared = Arc::new(Shared::new(platform, config));
        let _owner = Arc::new(Owner(shared.clone()));
        recover(&shared).await?;
        start_log_writers(&shared);
        shared.tasks.spawn(run_monitor(shared.clone()));
        shared.tasks.spawn(run_garbage_collector(shared.clone()));
        if shared.config.scrub_bytes_per_second > 0 {
            shared.tasks.spawn(run_scrubber(shared.clone()));
        }
        Ok(Self { shared, _owner })
    }

    /// Flushes, so that the next start replays nothing, and stops all writing.
    pub async fn close(&self) {
        if let Err(error) = self.flush().await {
            tracing::warn!(%error, "cannot flush the store before closing it");
        }
        let _rewrite_lock = self.shared.rewrite_lock.lock().await;
        let _catalog_lock = self.shared.catalog_lock.lock().await;
        self.shared.fail(StoreError::Closed);
        self.shared.tasks.stop();
    }

    /// Submits `records` now, and returns a future of their outcomes, in order, that resolves once
    /// all are durable. Dropping the future does not cancel the insert.
    pub fn insert(
        &self,
        records: Vec<StoredRecord>,
        priority: Priority,
    ) -> impl Future<Output = Result<Vec<InsertOutcome>, StoreError>> + Send + use<> {
        self.shared.insert(records, priority)
    }

    /// Returns a future that resolves once the inserts submitted before this call have ended, and
    /// all that they stored is visible.
    pub fn barrier(&self) -> impl Future<Output = Result<(), StoreError>> + Send + use<> {
        self.shared.barrier()
    }

    /// Moves every record inserted so far into an indexed data file.
    pub async fn flush(&self) -> Result<(), StoreError> {
        self.barrier().await?;
        self.shared.flush().await.map(drop)
    }

    /// Drops the records of `robot` that were inserted before this call.
    pub async fn remove_robot(&self, robot: RobotId) -> Result<(), StoreError> {
        self.shared.run_detached(self.shared.clone().remove_robot(robot)).await
    }

    /// Frees the space of all removed, replaced and damaged blocks now. The background collector
    /// waits until most of a file is garbage.
    pub async fn collect_garbage(&self) -> Result<(), StoreError> {
        self.shared.run_detached(self.shared.clone().collect_garbage()).await
    }

    /// Rereads every file at full speed, recomputes every hash, and handles damage as a read would.
    pub async fn scrub(&self, report_progress: impl FnMut(&ScrubProgress) + Send) -> Result<ScrubProgress, StoreError> {
        self.shared.scrub(report_progress).await
    }

    /// Returns the coalesced ranges of all branches of `stream`, in ascending order.
    pub fn get_ranges(&self, stream: &StreamKey) -> Vec<ChainRange> {
        let state = self.shared.state.lock();
        (state.streams.get(stream)).map_or_else(Vec::new, |stream| stream.durable.list_coalesced())
    }

    /// Returns the streams of `robot` that have a record, in ascending order of key.
    pub fn list_streams(&self, robot: RobotId) -> Vec<StreamStatus> {
        let mut streams: Vec<StreamStatus> = (self.shared.state.lock().streams.iter_robot(robot))
            .filter(|stream| !stream.durable.is_empty())
            .map(Stream::get_status)
            .collect();
        streams.sort_unstable_by_key(|stream| stream.key);
        streams
    }

    /// Returns the robots that have a record, in ascending order.
    pub fn list_robots(&self) -> Vec<RobotId> {
        self.shared.state.lock().streams.list_robots()
    }

    /// Returns a number that increases whenever any range changes. It restarts at 1 on opening.
    pub fn get_version(&self) -> u64 {
        self.shared.state.lock().version
    }

    /// Returns the store's version when a range of `robot` last changed, or 0.
    pub fn get_robot_version(&self, robot: RobotId) -> u64 {
        let state = self.shared.state.lock();
        (state.streams.iter_robot(robot).map(Stream::get_version).max()).unwrap_or(0)
    }

    /// Returns the current version, and the streams that changed after `since_version`. A stream
    /// that has lost all its records has no ranges.
    pub fn list_changed_streams(&self, since_version: u64) -> (u64, Vec<StreamStatus>) {
        let state = self.shared.state.lock();
        let changed = (state.streams.slots.iter()).filter(|stream| stream.get_version() > since_version);
        (state.version, changed.map(Stream::get_status).collect())
    }

    /// Whether the entry of `stream` at `sequence` has `hash` on some branch. An expired entry
    /// has every hash.
    pub async fn contains(&self, stream: &StreamKey, sequence: u64, hash: &Hash) -> Result<bool, StoreError> {
        let ranges: Vec<(u32, ChainRange)> = (self.shared.state.lock().streams.get(stream).iter())
            .flat_map(|stream| stream.durable.iter())
            .filter(|(_, range)| range.sequences.contains(sequence))
            .map(|(layer, range)| (layer.branch, *range))
            .collect();
        for (branch, range) in ranges {
            let held_hash = match sequence == range.sequences.last {
                true => Some(Some(range.last_hash)),
                false => read_held_hash(&self.shared, stream, branch, sequence).await?,
            };
            if held_hash.is_some_and(|held| held.is_none_or(|held| held == *hash)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the records of all branches that overlap `sequences`. The page ends with the block
    /// that reaches `max_bytes`.
    pub async fn read_records(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        max_bytes: usize,
    ) -> Result<RecordPage, StoreError> {
        self.shared.read_records(stream, None, sequences, max_bytes).await
    }

    /// Like [`Store::read_records`], for the records that overlap `selection`. It skips the blocks between them.
    pub async fn read_selected_records(
        &self,
        stream: &StreamKey,
        selection: SequenceSet,
        max_bytes: usize,
    ) -> Result<RecordPage, StoreError> {
        let (Some(first), Some(last)) = (selection.get_ranges().first(), selection.get_ranges().last()) else {
            return Ok(RecordPage { records: Vec::new(), next_sequence: None });
        };
        let sequences = SequenceRange::new(first.first, last.last);
        self.shared.read_page(stream, None, sequences, Some(Arc::new(selection)), max_bytes).await
    }

    /// Like [`Store::read_records`], without reading the segments. Recent metadata is in memory.
    pub async fn read_metadata(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        max_bytes: usize,
    ) -> Result<RecordPage<RecordMetadata>, StoreError> {
        self.shared.read_metadata(stream, None, sequences, max_bytes).await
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
        self.shared.search(stream, collect).await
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
        self.shared.search(stream, find).await
    }

    /// Returns two records of `stream` that contradict each other, if there are any.
    pub async fn find_fork(&self, stream: &StreamKey) -> Result<Option<Fork>, StoreError> {
        find_fork(&self.shared, stream).await
    }

    /// Returns the queue of damage reports, including those from opening. Only the first call
    /// receives any.
    pub fn take_damage_reports(&self) -> mpsc::Receiver<DamageReport> {
        (self.shared.damage_receiver.lock().take()).unwrap_or_else(|| mpsc::channel(1).1)
    }

    /// Returns whether the disk accepts inserts.
    pub fn get_health(&self) -> DiskHealth {
        self.classify_health(&self.shared.state.lock())
    }

    fn classify_health(&self, state: &State) -> DiskHealth {
        match self.shared.check_writable(state) {
            Ok(()) => DiskHealth::Healthy,
            Err(StoreError::DiskFull { .. }) => DiskHealth::Full,
            Err(_) => DiskHealth::Failed,
        }
    }

    /// Returns the current counters and gauges.
    pub fn get_stats(&self) -> StoreStats {
        let state = self.shared.state.lock();
        let catalog = state.catalog.clone();
        let mut stats = StoreStats {
            health: self.classify_health(&state),
            stored_bytes: state.open_logs.values().map(|log| log.length).sum(),
            file_count: (catalog.manifest.files.len() + state.open_logs.len()) as u64,
            stream_count: state.streams.slots.len() as u64,
            pending_bytes: state.pending_bytes.iter().sum(),
            written_bytes: self.shared.directory.written_bytes.get(),
            read_bytes: self.shared.directory.read_bytes.get(),
            damage_count: self.shared.damage_count.get(),
            ..state.stats.clone()
        };
        drop(state);
        let is_shared = self.shared.get_shared_tier().is_some();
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
}
