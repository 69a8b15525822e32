//! Runs the store's blocking jobs, and tracks whether its disk accepts writes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_platform::{Platform, TaskGroup, WorkClass};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use crate::cache::WeightedCache;
use crate::directory::{Directory, Location};
use crate::index::{Page, PageKey};
use crate::stats::Counters;
use crate::{DamageReport, StoreConfig, StoreError};

const MAX_QUEUED_DAMAGE_REPORTS: usize = 1024;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Health {
    /// Set for good by a failed write or sync, or by closing.
    failure: Option<StoreError>,
    /// The errors of the writes that wait for disk space.
    stalled_writes: Vec<StoreError>,
}

impl Health {
    fn get_error(&self) -> Option<&StoreError> {
        self.failure.as_ref().or(self.stalled_writes.first())
    }
}

/// The store's files and the caches of their contents. It knows no stream and no catalog.
pub(crate) struct Disk {
    pub platform: Platform,
    pub config: StoreConfig,
    pub directory: Directory,
    /// Keyed by the catalog's `rebuild_count` and the page's key.
    pub page_cache: WeightedCache<(u64, PageKey), Page>,
    pub metadata_cache: WeightedCache<Location, Bytes>,
    pub counters: Counters,
    pub tasks: TaskGroup,
    health: watch::Sender<Health>,
    damage_sender: mpsc::Sender<DamageReport>,
    pub damage_receiver: Mutex<Option<mpsc::Receiver<DamageReport>>>,
}

impl Disk {
    pub fn new(platform: Platform, config: StoreConfig) -> Self {
        let (damage_sender, damage_receiver) = mpsc::channel(MAX_QUEUED_DAMAGE_REPORTS);
        Self {
            directory: Directory::new(platform.file_system.clone(), &config),
            page_cache: WeightedCache::new(config.index_cache_bytes),
            metadata_cache: WeightedCache::new(config.metadata_cache_bytes),
            counters: Counters::default(),
            tasks: TaskGroup::default(),
            health: watch::Sender::default(),
            damage_sender,
            damage_receiver: Mutex::new(Some(damage_receiver)),
            platform,
            config,
        }
    }

    pub fn cache_page(&self, key: (u64, PageKey), page: Page) {
        let weight = size_of_val(&*page) + key.1.location.length as usize / 2;
        self.page_cache.insert(key, page, weight);
    }

    pub fn cache_metadata(&self, location: Location, metadata: Bytes) {
        const OVERHEAD_BYTES: usize = 160;
        let weight = metadata.len() + OVERHEAD_BYTES;
        self.metadata_cache.insert(location, metadata, weight);
    }

    /// Logs `report` and queues it, unless the queue is full.
    pub fn publish_damage_report(&self, report: DamageReport) {
        tracing::error!(
            kind = ?report.kind, path = report.path, reason = report.reason,
            range_count = report.ranges.len(), "stored data is damaged"
        );
        self.counters.damage_count.add(1);
        let _ = self.damage_sender.try_send(report);
    }

    /// Refuses all further writes with `error`.
    pub fn fail(&self, error: StoreError) {
        self.health.send_modify(|health| {
            if health.failure.is_none() && error != StoreError::Closed {
                tracing::error!(%error, "the store refuses all further writes");
            }
            health.failure.get_or_insert(error);
        });
    }

    /// Fails if a write or sync has failed, or if the store is closed.
    pub fn check_failure(&self) -> Result<(), StoreError> {
        self.health.borrow().failure.clone().map_or(Ok(()), Err)
    }

    /// Fails if queued records are not being written.
    pub fn check_progress(&self) -> Result<(), StoreError> {
        self.health.borrow().get_error().cloned().map_or(Ok(()), Err)
    }

    /// Fails if the disk cannot take more records.
    pub fn check_writable(&self) -> Result<(), StoreError> {
        self.check_progress()?;
        let (available, reserved) = (self.counters.available_bytes.get(), self.config.reserved_disk_bytes);
        if available < reserved {
            let reason = format!("available_bytes={available}, reserved_disk_bytes={reserved}");
            return Err(StoreError::DiskFull { reason });
        }
        Ok(())
    }

    /// Measures the free space. It blocks.
    pub fn update_available_bytes(&self) -> Result<(), StoreError> {
        let Directory { file_system, path, .. } = &self.directory;
        let byte_count = file_system.get_available_bytes(path).map_err(|error| StoreError::from_io(path, error))?;
        self.counters.available_bytes.set(byte_count);
        Ok(())
    }

    /// Waits until `value` satisfies `condition`, or fails when writes stop making progress.
    pub async fn wait_until<T>(
        &self,
        value: &watch::Sender<T>,
        condition: impl Fn(&T) -> bool,
    ) -> Result<(), StoreError> {
        let (mut value, mut health) = (value.subscribe(), self.health.subscribe());
        while !condition(&value.borrow_and_update()) {
            self.check_progress()?;
            tokio::select! {
                biased;
                _ = value.changed() => {}
                _ = health.changed() => {}
            }
        }
        Ok(())
    }

    /// Like [`Disk::wait_until`], but goes on waiting while the disk is full.
    pub async fn retry_while_stalled<T>(
        &self,
        value: &watch::Sender<T>,
        condition: impl Fn(&T) -> bool,
    ) -> Result<(), StoreError> {
        loop {
            match self.wait_until(value, &condition).await {
                Err(StoreError::DiskFull { .. }) => tokio::time::sleep(FULL_DISK_RETRY_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// Runs a blocking job that reads.
    pub async fn run_read<T: Send + 'static>(self: &Arc<Self>, job: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let disk = self.clone();
        self.platform.run_blocking(WorkClass::Read, move || job(&disk)).await
    }

    /// Runs a blocking job that writes, once. A failure of the disk stops all further writes.
    pub async fn try_write<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.check_failure()?;
        let disk = self.clone();
        let result = (self.platform).run_blocking(WorkClass::Disk, move || job(&disk)).await;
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
                        self.health.send_modify(|health| health.stalled_writes.push(error));
                    }
                    tokio::time::sleep(FULL_DISK_RETRY_INTERVAL).await;
                }
                result => {
                    if is_stalled {
                        self.health.send_modify(|health| drop(health.stalled_writes.pop()));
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
