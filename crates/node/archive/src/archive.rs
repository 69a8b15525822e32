//! The archive's handle and its schedule.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use cbb_format::{FormatError, RobotId, SequenceRange, ShardId, StoredRecord, StreamKey, Timestamp};
use cbb_platform::{Platform, TaskGroup};
use cbb_storage::cold::{ColdError, ColdTier, Extent, ObjectName};
use cbb_storage::{DamageReport, ScrubProgress, Store, StoreError};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::catalog::{ExtentId, get_extent_id};
use crate::follower::follow_expiry_set;
use crate::garbage::CollectedCatalogs;
use crate::identity::{monitor_identity, update_links_periodically};
use crate::losses::{follow_losses, poll_lost_objects};
use crate::objects::Objects;
use crate::pass::Pass;
use crate::repair::RecentRepairs;
use crate::{ArchiveError, Backend, BlockCodec, Cluster, ExpiryCounts, RetentionPlan, ShardView};

/// One shard encodes while the other uploads.
const MAX_CONCURRENT_SHARDS: usize = 2;
/// The catalogue is read this many times per `interval`, and a failed pass is repeated as often.
const TICKS_PER_INTERVAL: u32 = 6;
/// The time between two searches for deleted files. It is below a day, the shortest delay of a lifecycle rule.
const INVENTORY_INTERVAL: Duration = Duration::from_secs(12 * 3600);

/// When and how records move to the cold tier.
#[derive(Debug, Clone)]
pub struct ArchiveOptions {
    /// How long after its receipt a record stays hot. With `None`, only retention moves records.
    pub hot_period: Option<Duration>,
    /// The time between two passes. Each pass adds one index entry per robot to every replica.
    pub interval: Duration,
    /// The time between two applications of the retention rules.
    pub retention_interval: Duration,
    /// Objects have from one to two times this size, unless a pass finds less in a shard.
    pub object_bytes: usize,
    /// The zstd level; `journal/codec-and-dictionary.md` has what higher ones gain and cost.
    pub compression_level: i32,
    /// Added to every read, so that a benchmark can imitate a distant store.
    pub injected_read_delay: Duration,
    /// Where the node keeps hard links to the objects of a shared directory on its own file system.
    pub link_directory: Option<std::path::PathBuf>,
}

impl Default for ArchiveOptions {
    fn default() -> Self {
        Self {
            hot_period: Some(Duration::from_secs(3600)),
            interval: Duration::from_secs(3600),
            retention_interval: Duration::from_secs(24 * 3600),
            object_bytes: 64 << 20,
            compression_level: BlockCodec::new(0).level,
            injected_read_delay: Duration::ZERO,
            link_directory: None,
        }
    }
}

/// What a pass has committed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassReport {
    pub written_objects: u64,
    pub written_bytes: u64,
    pub written_entries: u64,
    pub deleted_objects: u64,
    pub expiry: ExpiryCounts,
}

impl std::ops::AddAssign for PassReport {
    fn add_assign(&mut self, other: Self) {
        self.written_objects += other.written_objects;
        self.written_bytes += other.written_bytes;
        self.written_entries += other.written_entries;
        self.deleted_objects += other.deleted_objects;
        self.expiry += other.expiry;
    }
}

/// Counters since the node started.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ArchiveStats {
    pub totals: PassReport,
    pub read_requests: u64,
    pub read_bytes: u64,
    /// Scheduled passes and imports that failed.
    pub failure_count: u64,
    /// The error of the latest scheduled work, unless it succeeded.
    pub last_error: Option<String>,
    /// Why the node could not use the cluster's archive at the latest check.
    pub access_error: Option<String>,
}

pub(crate) struct Context {
    pub platform: Platform,
    pub store: Store,
    pub cluster: Arc<dyn Cluster>,
    pub objects: Objects,
    pub is_shared: bool,
    pub options: ArchiveOptions,
    pub codec: BlockCodec,
    pub import_lock: tokio::sync::Mutex<()>,
    pub recent_repairs: tokio::sync::Mutex<RecentRepairs>,
    /// When [`Context::import_late_entries`] last read the catalogues of each shard.
    pub late_import_times: tokio::sync::Mutex<std::collections::BTreeMap<cbb_format::ShardId, tokio::time::Instant>>,
    /// The extents that a reported loss overlaps, and whose root has been read since their last damage.
    pub intact_extents: Mutex<BTreeSet<ExtentId>>,
    /// Set when the index drops a destroyed extent, and cleared by [`poll_lost_objects`].
    pub has_dropped_extent: AtomicBool,
    /// Held while the intact blocks of a damaged extent are copied.
    pub loss_lock: tokio::sync::Mutex<()>,
    pub adoption_lock: tokio::sync::Mutex<()>,
    pub collected_catalogs: CollectedCatalogs,
    /// Shared from logging an expiry until its catalogue entry is written.
    pub expiry_lock: tokio::sync::RwLock<()>,
    /// The digest of the last expiry of each shard that this process has committed.
    pub committed_expiries: Mutex<std::collections::BTreeMap<ShardId, cbb_format::Hash>>,
    /// For each shard, the robots with a withheld payload that the log could not decide in the latest retention pass.
    pub withheld_robots: Mutex<std::collections::BTreeMap<ShardId, BTreeSet<RobotId>>>,
    pass_lock: tokio::sync::Mutex<()>,
    pub stats: Mutex<ArchiveStats>,
}

#[async_trait]
impl ColdTier for Context {
    fn is_shared(&self) -> bool {
        self.is_shared
    }

    async fn read_bytes(&self, object: &ObjectName, range: Range<u64>) -> Result<Bytes, ColdError> {
        let bytes = self.objects.read_range(object, range).await?;
        let mut stats = self.stats.lock();
        stats.read_requests += 1;
        stats.read_bytes += bytes.len() as u64;
        Ok(bytes)
    }

    async fn has_object(&self, object: &ObjectName) -> Result<bool, StoreError> {
        Ok(self.objects.confirm_object(object).await?)
    }

    fn decode_block(&self, bytes: &Bytes) -> Result<Vec<StoredRecord>, FormatError> {
        self.codec.decode_block(bytes)
    }

    async fn drop_deleted_extent(&self, extent: &Extent) -> Result<(), StoreError> {
        // It reads the whole catalogue, so it is repeated no more often than a repair.
        if !self.has_recent_failed_repair(&extent.object).await {
            self.import_late_entries(extent).await?;
            self.drop_deleted_fork_extents([extent]).await?;
        }
        Ok(())
    }

    async fn handle_damage(&self, extent: &Extent, reason: String) -> DamageReport {
        self.intact_extents.lock().remove(&get_extent_id(extent));
        let result = self.repair_object(extent, &reason).await;
        self.report_repair(&extent.object, reason, result)
    }

    async fn drop_destroyed_extents(&self, stream: StreamKey, sequences: SequenceRange) -> Result<(), StoreError> {
        Ok(self.declare_losses(&[(stream, [sequences].into_iter().collect())].into()).await?)
    }

    fn imports_robot(&self, robot: RobotId) -> bool {
        self.cluster.list_shards().iter().any(|shard| shard.robots.binary_search(&robot).is_ok())
    }

    fn needs_first_import(&self) -> bool {
        !self.is_position_current() && !self.has_archive_never_worked()
    }

    async fn import_catalog(&self, restarted_robots: &[RobotId]) -> Result<(), StoreError> {
        Ok(self.import_entries(restarted_robots).await?)
    }
}

impl Context {
    pub fn writes_shard(&self, shard: &ShardView) -> bool {
        shard.is_primary || !self.is_shared
    }

    /// Returns the shards whose objects this node writes.
    pub fn list_written_shards(&self) -> Vec<ShardView> {
        let mut shards = self.cluster.list_shards();
        shards.retain(|shard| self.writes_shard(shard));
        shards
    }

    /// Runs `pass` over every shard, also if one fails, and imports the result.
    async fn run_pass(
        &self,
        pass: Pass,
        report_progress: impl Fn(&PassReport) + Sync,
    ) -> Result<PassReport, ArchiveError> {
        let _pass_lock = self.pass_lock.lock().await;
        self.store.flush().await?;
        self.check_identity().await?;
        self.import_entries(&[]).await?;
        let (all_shards, total) = (self.cluster.list_shards(), Mutex::new(PassReport::default()));
        let shards = Vec::from_iter(all_shards.iter().filter(|shard| self.writes_shard(shard)).cloned());
        if !pass.is_dry_run && !shards.is_empty() {
            self.cluster.archive_registry().await?;
        }
        let add_progress = |report: PassReport| {
            if !pass.is_dry_run {
                self.stats.lock().totals += report;
            }
            let mut total = total.lock();
            *total += report;
            report_progress(&total);
        };
        let writes: Vec<_> =
            all_shards.iter().map(|shard| self.write_shard_with_retry(shard, &pass, &add_progress)).collect();
        let results: Vec<_> = stream::iter(writes).buffer_unordered(MAX_CONCURRENT_SHARDS).collect().await;
        self.import_entries(&[]).await?;
        results.into_iter().collect::<Result<(), _>>()?;
        if !pass.is_dry_run {
            let mut deleted_objects = if pass.retention.is_some() { self.collect_garbage(&shards).await? } else { 0 };
            for shard in &shards {
                deleted_objects += self.delete_orphans(shard).await?;
            }
            add_progress(PassReport { deleted_objects, ..PassReport::default() });
        }
        Ok(*total.lock())
    }

    async fn collect_garbage(&self, shards: &[ShardView]) -> Result<u64, ArchiveError> {
        if !self.is_shared {
            return self.collect_private_garbage().await;
        }
        let mut deleted_count = 0;
        for relatives in shards.iter().map(|shard| &shard.relatives).collect::<BTreeSet<_>>() {
            deleted_count += self.collect_shared_garbage(relatives).await?;
        }
        Ok(deleted_count)
    }

    pub async fn apply_retention(
        &self,
        plan: RetentionPlan,
        is_dry_run: bool,
        report_progress: impl Fn(&PassReport) + Sync,
    ) -> Result<PassReport, ArchiveError> {
        let (received_before, retention) = (plan.get_latest_cutoff(), Some(Arc::new(plan)));
        self.run_pass(Pass { received_before, retention, is_dry_run, ..Pass::default() }, report_progress).await
    }

    /// Does the scheduled work that is due, and moves the deadline of each part that succeeds.
    async fn run_due_work(&self, deadlines: &mut [Instant; 3]) -> Result<(), ArchiveError> {
        let (now, [inventory, archiving, retention]) = (Instant::now(), deadlines);
        if self.is_shared && now >= *inventory {
            let _pass_lock = self.pass_lock.lock().await;
            self.restore_deleted_files().await?;
            *inventory = now + INVENTORY_INTERVAL;
        }
        if let Some(hot_period) = self.options.hot_period.filter(|_| now >= *archiving) {
            let hot_period = Timestamp::try_from(hot_period.as_nanos()).unwrap_or(Timestamp::MAX);
            let pass = Pass {
                received_before: self.platform.clock.get_wall_time().saturating_sub(hot_period),
                ..Pass::default()
            };
            self.run_pass(pass, |_| ()).await?;
            *archiving = now + self.options.interval;
        } else if self.is_shared {
            self.import_entries(&[]).await?;
        }
        if now >= *retention {
            let plan = match self.cluster.plan_retention().await {
                // A pass can have failed after its commit, and its rule can have been removed since.
                Ok(None) => self.cluster.plan_rewrite().await,
                result => result,
            };
            if let Some(plan) = plan.map_err(ArchiveError::Retention)? {
                self.apply_retention(plan, false, |_| ()).await?;
                self.store.collect_garbage().await?;
            }
            // A hand-off or a damaged extent leaves private objects without a reference.
            if self.get_position().is_shared == Some(false) {
                let _pass_lock = self.pass_lock.lock().await;
                self.import_entries(&[]).await?;
                self.collect_private_garbage().await?;
            }
            *retention = now + self.options.retention_interval;
        }
        Ok(())
    }
}

async fn run_schedule(context: Arc<Context>) {
    let mut deadlines = [Instant::now(); 3];
    loop {
        tokio::time::sleep(context.options.interval / TICKS_PER_INTERVAL).await;
        let error = context.cancel_if_stalled(context.run_due_work(&mut deadlines)).await.err();
        let mut stats = context.stats.lock();
        if let Some(error) = &error {
            tracing::warn!(%error, "archiving failed; the records stay on the replicas");
            stats.failure_count += 1;
        }
        stats.last_error = error.map(|error| error.to_string());
    }
}

/// A node's cold tier. Clones share it.
#[derive(Clone)]
pub struct Archive {
    context: Arc<Context>,
    tasks: Arc<TaskGroup>,
}

impl Archive {
    /// Attaches the cold tier to `store` and starts its schedule. `digest_secret` keys the token digests.
    pub fn start(
        platform: Platform,
        store: Store,
        cluster: Arc<dyn Cluster>,
        backend: Backend,
        digest_secret: u64,
        options: ArchiveOptions,
    ) -> Result<Self, ArchiveError> {
        let id_source = cluster.clone();
        let context = Arc::new(Context {
            platform,
            store,
            is_shared: backend.is_shared(),
            objects: Objects::new(backend, move || id_source.get_archive_id(), options.injected_read_delay)
                .with_links(options.link_directory.clone()),
            cluster,
            codec: BlockCodec { level: options.compression_level, ..BlockCodec::new(digest_secret) },
            options,
            import_lock: Default::default(),
            recent_repairs: Default::default(),
            late_import_times: Default::default(),
            intact_extents: Mutex::default(),
            has_dropped_extent: AtomicBool::new(false),
            loss_lock: Default::default(),
            adoption_lock: Default::default(),
            collected_catalogs: Default::default(),
            expiry_lock: Default::default(),
            committed_expiries: Default::default(),
            withheld_robots: Default::default(),
            pass_lock: Default::default(),
            stats: Mutex::default(),
        });
        if let Some(was_shared) = context.get_position().is_shared.filter(|it| *it != context.is_shared) {
            return Err(ArchiveError::Config(match was_shared {
                true => "this node's history is in an archive, and none is configured; restore `archive.directory` or `[archive.s3]`".into(),
                false => "this node has compacted its history on its own disk; to use an archive, empty the \
                          data directory of one node at a time and let its peers refill it"
                    .into(),
            }));
        }
        let tier: Weak<Context> = Arc::downgrade(&context);
        context.store.attach_cold_tier(tier);
        let tasks = Arc::new(TaskGroup::default());
        tasks.spawn(run_schedule(context.clone()));
        tasks.spawn(monitor_identity(context.clone()));
        if context.is_shared {
            tasks.spawn(update_links_periodically(context.clone()));
            tasks.spawn(follow_losses(context.clone()));
            context.store.update_destroyed_extents(|summaries| *summaries = None);
            tasks.spawn(poll_lost_objects(context.clone()));
        } else {
            tasks.spawn(follow_expiry_set(context.clone()));
        }
        Ok(Self { context, tasks })
    }

    /// Stops the schedule. An interrupted pass loses nothing.
    pub fn shutdown(&self) {
        self.tasks.stop();
    }

    /// Whether all nodes use the same objects.
    pub fn is_shared(&self) -> bool {
        self.context.is_shared
    }

    /// Fails unless this node may write to its backend: the cluster's archive, or its own disk if there is none.
    pub async fn check_identity(&self) -> Result<(), ArchiveError> {
        self.context.check_identity().await
    }

    /// Fails unless this node agrees to adopt the archive with the marker `id`.
    pub async fn confirm_candidate(&self, id: u64) -> Result<(), ArchiveError> {
        self.context.confirm_candidate(id).await
    }

    /// Whether old records are moved on a schedule.
    pub fn is_scheduled(&self) -> bool {
        self.context.options.hot_period.is_some()
    }

    /// Moves the records that were received before `received_before` to the cold tier now.
    pub async fn archive_records(
        &self,
        received_before: Timestamp,
        report_progress: impl Fn(&PassReport) + Sync,
    ) -> Result<PassReport, ArchiveError> {
        let pass = Pass { received_before, ..Pass::default() };
        self.context.cancel_if_stalled(self.context.run_pass(pass, report_progress)).await
    }

    /// Applies `plan` now, or with `is_dry_run` only counts what it would delete.
    pub async fn apply_retention(
        &self,
        plan: RetentionPlan,
        is_dry_run: bool,
        report_progress: impl Fn(&PassReport) + Sync,
    ) -> Result<PassReport, ArchiveError> {
        self.context.cancel_if_stalled(self.context.apply_retention(plan, is_dry_run, report_progress)).await
    }

    /// Returns the sequences of `chain` whose payloads the holds of `plan` keep, by the records that this node has of `robot`.
    pub async fn find_held_sequences(
        &self,
        plan: &RetentionPlan,
        robot: RobotId,
        chain: cbb_format::ChainId,
    ) -> Result<cbb_format::SequenceSet, ArchiveError> {
        let mut streams = self.context.store.list_streams(robot);
        streams.retain(|status| status.key.chain == chain);
        self.context.find_held_records(plan, &streams, &[SequenceRange::ALL].into_iter().collect()).await
    }

    /// Returns the robots with a withheld payload that the log could not decide in the latest retention pass.
    pub fn list_withheld_robots(&self) -> Vec<RobotId> {
        let (shards, robots) = (self.context.list_written_shards(), self.context.withheld_robots.lock());
        shards.iter().filter_map(|shard| robots.get(&shard.id)).flatten().copied().collect()
    }

    /// Returns once each expiry that this node has logged is in the catalogue, or has failed.
    pub async fn wait_for_expiries(&self) {
        drop(self.context.expiry_lock.write().await);
    }

    /// Returns the catalogue digest of the last expiry of each shard that this process has committed.
    pub fn list_committed_expiries(&self) -> Vec<cbb_format::Hash> {
        self.context.committed_expiries.lock().values().copied().collect()
    }

    /// Whether the catalogue of `shard` has the entry of a recent expiry with `catalog_digest`.
    pub async fn is_expiry_committed(
        &self,
        shard: ShardId,
        catalog_digest: cbb_format::Hash,
    ) -> Result<bool, ArchiveError> {
        self.context.has_recent_entry(shard, catalog_digest).await
    }

    /// Imports the new catalogue entries.
    pub async fn import_entries(&self) -> Result<(), ArchiveError> {
        self.context.import_entries(&[]).await
    }

    /// Imports what other nodes have committed, and frees the local copies at once.
    pub async fn release_copies(&self) -> Result<(), ArchiveError> {
        let release = async {
            self.context.import_entries(&[]).await?;
            Ok(self.context.store.collect_garbage().await?)
        };
        self.context.cancel_if_stalled(release).await
    }

    /// Returns those of the objects `ids` that this node's complete index of `shard` refers to.
    pub async fn select_indexed_objects(
        &self,
        shard: ShardId,
        ids: &BTreeSet<u64>,
    ) -> Result<BTreeSet<u64>, ArchiveError> {
        self.context.import_entries(&[]).await?;
        let view = self.context.cluster.list_shards().into_iter().find(|view| view.id == shard);
        let view = view.ok_or_else(|| ArchiveError::Config(format!("this node is no replica of shard {shard}")))?;
        Ok(&self.context.list_shard_objects(&view).await? & ids)
    }

    /// Verifies this node's files, and the extents and catalogues of the shards that it writes.
    pub async fn scrub(
        &self,
        mut report_progress: impl FnMut(&ScrubProgress) + Send,
    ) -> Result<ScrubProgress, ArchiveError> {
        let context = &self.context;
        let mut report_progress = |progress: &ScrubProgress| {
            context.record_progress();
            report_progress(progress);
        };
        let scrub = async {
            let mut progress = context.store.scrub(&mut report_progress).await?;
            let _pass_lock = context.pass_lock.lock().await;
            context.scrub_archive(&mut progress, report_progress).await?;
            context.objects.check_version_listing().await?;
            Ok(progress)
        };
        context.cancel_if_stalled(scrub).await
    }

    /// Returns the counters.
    pub fn get_stats(&self) -> ArchiveStats {
        self.context.stats.lock().clone()
    }
}
