//! The state that the store's handle and its background tasks share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use cbb_format::{StoredRecord, StreamKey};
use cbb_platform::{Platform, TaskGroup, WorkClass};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot, watch};

use crate::bulk_throttle::BulkThrottle;
use crate::cache::WeightedCache;
use crate::catalog::Catalog;
use crate::cold::ColdTier;
use crate::directory::{Directory, FileId, FileKind, Location};
use crate::index::{Page, Snapshot};
use crate::log_writer::{WRITER_COUNT, WriterQueue};
use crate::memtable::RewriteBackoff;
use crate::stats::Counter;
use crate::streams::Streams;
use crate::{DamageReport, StoreConfig, StoreError, StoreStats};

/// Leaves threads of the disk pool free for commits, however many readers there are.
const MAX_CONCURRENT_READS: usize = 40;
const MAX_QUEUED_DAMAGE_REPORTS: usize = 1024;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// A write-ahead log or bulk file that has no index yet.
#[derive(Debug, Clone, Copy)]
pub(crate) struct OpenLog {
    pub kind: FileKind,
    pub is_created: bool,
    /// Whether a write-ahead log has become the data file of its table.
    pub is_renamed: bool,
    pub length: u64,
}

/// Everything that changes on an insert, under one lock that is never held during I/O.
#[derive(Default)]
pub(crate) struct State {
    pub catalog: Arc<Catalog>,
    pub streams: Streams,
    /// Increases whenever a stream's durable ranges change.
    pub version: u64,
    pub writer_queues: [WriterQueue; WRITER_COUNT],
    pub bulk_throttle: BulkThrottle,
    pub rewrite_backoff: RewriteBackoff,
    /// The bytes that are accepted and not yet durable, by priority.
    pub pending_bytes: [u64; 2],
    /// The numbers of the inserts that must read stored records before they are queued.
    pub deferred_inserts: BTreeSet<u64>,
    pub last_deferred_insert: u64,
    pub open_logs: BTreeMap<FileId, OpenLog>,
    pub last_file_id: FileId,
    /// Logs up to this id are closed without waiting for their size or age.
    pub flush_through: FileId,
    /// A flushed log. Overwriting it needs no block allocation, so its syncs are cheaper.
    pub spare_log: Option<FileId>,
    pub scrub_position: FileId,
    /// Set for good by a failed write or sync, or by closing.
    pub failure: Option<StoreError>,
    /// The errors of the writes that wait for disk space.
    pub stalled_writes: Vec<StoreError>,
    pub stats: StoreStats,
}

impl State {
    /// Fails if queued records are not being written.
    pub fn check_progress(&self) -> Result<(), StoreError> {
        match self.failure.as_ref().or(self.stalled_writes.first()) {
            Some(error) => Err(error.clone()),
            None => Ok(()),
        }
    }

    pub fn take_snapshot(&self, key: &StreamKey) -> Snapshot {
        let stream = self.streams.get(key);
        let recent = stream.iter().flat_map(|stream| &stream.recent);
        let layers = stream.iter().flat_map(|stream| stream.durable.get_layers());
        let forked = stream.iter().map(|stream| &stream.durable).filter(|ranges| ranges.get_layers().len() > 1);
        Snapshot {
            stream: *key,
            catalog: self.catalog.clone(),
            recent: recent.map(|(_, node)| node.clone()).collect(),
            branches: layers.map(|(layer, _)| layer.branch).collect(),
            forked_ranges: forked
                .flat_map(|ranges| ranges.iter())
                .map(|(layer, range)| (layer.branch, range.sequences))
                .collect(),
        }
    }
}

pub(crate) struct Shared {
    pub platform: Platform,
    pub config: StoreConfig,
    pub directory: Directory,
    pub state: Mutex<State>,
    /// Wakes each writer.
    pub writer_wakeups: [Notify; WRITER_COUNT],
    /// The number of each writer's records that are durable. It is also signalled on a failure.
    pub writer_progress: [watch::Sender<u64>; WRITER_COUNT],
    /// Signalled when a log is indexed or a deferred insert ends, and on a failure.
    pub changes: watch::Sender<()>,
    /// Held from reading the catalog until its successor is published.
    pub catalog_lock: tokio::sync::Mutex<()>,
    /// Held while blocks are copied or removed, so that a copy cannot undo a removal.
    pub rewrite_lock: tokio::sync::Mutex<()>,
    /// Keyed by the catalog's `rebuild_count` and the page's location.
    pub page_cache: WeightedCache<(u64, Location), Page>,
    pub metadata_cache: WeightedCache<Location, Bytes>,
    pub cold_block_cache: WeightedCache<Location, Arc<[StoredRecord]>>,
    pub cold_tier: OnceLock<Weak<dyn ColdTier>>,
    read_permits: Arc<Semaphore>,
    damage_sender: mpsc::Sender<DamageReport>,
    pub damage_receiver: Mutex<Option<mpsc::Receiver<DamageReport>>>,
    pub damage_count: Counter,
    pub tasks: TaskGroup,
}

impl Shared {
    pub fn new(platform: Platform, config: StoreConfig) -> Self {
        let (damage_sender, damage_receiver) = mpsc::channel(MAX_QUEUED_DAMAGE_REPORTS);
        Self {
            directory: Directory::new(platform.file_system.clone(), &config),
            state: Mutex::default(),
            writer_wakeups: Default::default(),
            writer_progress: Default::default(),
            changes: watch::Sender::default(),
            catalog_lock: tokio::sync::Mutex::default(),
            rewrite_lock: tokio::sync::Mutex::default(),
            page_cache: WeightedCache::new(config.index_cache_bytes),
            metadata_cache: WeightedCache::new(config.metadata_cache_bytes),
            cold_block_cache: WeightedCache::new(config.cold_cache_bytes),
            cold_tier: OnceLock::new(),
            read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
            damage_sender,
            damage_receiver: Mutex::new(Some(damage_receiver)),
            damage_count: Counter::default(),
            tasks: TaskGroup::default(),
            platform,
            config,
        }
    }

    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.state.lock().catalog.clone()
    }

    pub fn allocate_file_id(&self, state: &mut State) -> FileId {
        state.last_file_id = (state.last_file_id).get_successor(self.platform.generate_random());
        state.last_file_id
    }

    pub fn cache_page(&self, key: (u64, Location), page: Page) {
        let weight = size_of_val(&*page) + key.1.length as usize / 2;
        self.page_cache.insert(key, page, weight);
    }

    pub fn cache_metadata(&self, location: Location, metadata: Bytes) {
        const OVERHEAD_BYTES: usize = 160;
        let weight = metadata.len() + OVERHEAD_BYTES;
        self.metadata_cache.insert(location, metadata, weight);
    }

    /// Logs `report` and queues it. If nobody drains the queue, only the log and the counter have it.
    pub fn report_damage(&self, report: DamageReport) {
        tracing::error!(
            kind = ?report.kind, path = report.path, reason = report.reason,
            range_count = report.ranges.len(), "stored data is damaged"
        );
        self.damage_count.add(1);
        let _ = self.damage_sender.try_send(report);
    }

    fn wake_waiters(&self) {
        (self.writer_progress.iter()).for_each(|progress| progress.send_modify(|_| ()));
        self.changes.send_replace(());
    }

    /// Refuses all further writes with `error`.
    pub fn fail(&self, error: StoreError) {
        let mut state = self.state.lock();
        if state.failure.is_none() && error != StoreError::Closed {
            tracing::error!(%error, "the store refuses all further writes");
        }
        state.failure.get_or_insert(error);
        drop(state);
        self.wake_waiters();
    }

    /// Waits until `condition` holds, or fails when writes stop making progress.
    pub async fn wait_until(&self, condition: impl Fn(&State) -> bool) -> Result<(), StoreError> {
        let mut changes = self.changes.subscribe();
        loop {
            {
                let state = self.state.lock();
                if condition(&state) {
                    return Ok(());
                }
                state.check_progress()?;
            }
            changes.changed().await.expect("self owns the sender");
        }
    }

    /// Waits until `condition` holds, also while the disk is full.
    pub async fn retry_while_stalled(&self, condition: impl Fn(&State) -> bool) -> Result<(), StoreError> {
        loop {
            match self.wait_until(&condition).await {
                Err(StoreError::DiskFull { .. }) => {
                    tokio::time::sleep(FULL_DISK_RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    /// Runs a blocking job that reads.
    pub async fn run_read<T: Send + 'static>(self: &Arc<Self>, job: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let permit = self.read_permits.clone().acquire_owned().await;
        let shared = self.clone();
        let job = move || (job(&shared), drop(permit)).0;
        self.platform.run_blocking(WorkClass::Read, job).await
    }

    /// Runs a blocking job that writes, once. A failure of the disk stops all further writes.
    pub async fn try_write<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        if let Some(failure) = &self.state.lock().failure {
            return Err(failure.clone());
        }
        let shared = self.clone();
        let result = (self.platform).run_blocking(WorkClass::Disk, move || job(&shared)).await;
        if let Err(error @ StoreError::DiskFailed { .. }) = &result {
            self.fail(error.clone());
        }
        result
    }

    /// Repeats `attempt` for as long as the disk is full. Meanwhile inserts and their waiters fail.
    pub async fn retry_while_full<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T, StoreError> {
        let mut is_stalled = false;
        loop {
            match attempt().await {
                Err(error @ StoreError::DiskFull { .. }) => {
                    if !std::mem::replace(&mut is_stalled, true) {
                        tracing::warn!(%error, "the store refuses inserts until space is free");
                        self.state.lock().stalled_writes.push(error);
                        self.wake_waiters();
                    }
                    tokio::time::sleep(FULL_DISK_RETRY_INTERVAL).await;
                }
                result => {
                    if is_stalled {
                        self.state.lock().stalled_writes.pop();
                    }
                    return result;
                }
            }
        }
    }

    /// Starts `operation` as a task, so that it completes even if the returned future is dropped.
    pub fn run_detached<T, F>(&self, operation: F) -> impl Future<Output = Result<T, StoreError>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        (self.tasks).spawn(async move { drop(sender.send(operation.await)) });
        async move { receiver.await.unwrap_or(Err(StoreError::Closed)) }
    }
}
