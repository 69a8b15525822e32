//! A store and its archive without a cluster.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use cbb_archive::{
    Archive, ArchiveError, ArchiveOptions, Backend, Cluster, ExpiryBatch, LogLeaf, RetentionPlan, ShardView,
    StreamSequences,
};
use cbb_expiry::{ExpiryChange, ExpirySet};
use cbb_format::{Hash, RobotId, SequenceRange, ShardId, StreamKey, TimeInterval, Timestamp};
use cbb_platform::Platform;
use cbb_storage::testing::DIGEST_SECRET;
use cbb_storage::{DamageKind, DamageReport, Store, StoreConfig};

/// The robots from 0 up to this number form the only shard.
pub const ROBOT_COUNT: u32 = 8;

#[derive(Default)]
pub struct SingleShard {
    pub archive_id: OnceLock<u64>,
    /// Whether another node is the primary.
    pub is_secondary: bool,
    /// Whether repaired damage is no failure.
    pub expects_repairs: bool,
    /// Whether any damage is no failure.
    pub expects_damage: bool,
    /// How many entries a leaf of the log has after the requested ones.
    pub leaf_tail_length: u64,
    /// The leaves of the log, in place of those.
    pub leaves: Vec<LogLeaf>,
    /// Whether the log's trees are unreadable.
    pub is_log_unreadable: bool,
    /// No two clocks agree until this is set.
    pub confirmed_time: Arc<OnceLock<Timestamp>>,
    /// The objects that the indexes of other nodes refer to.
    pub peer_objects: Arc<parking_lot::Mutex<BTreeSet<u64>>>,
    pub losses: Arc<parking_lot::Mutex<StreamSequences>>,
    /// Planning a pass never ends while this is locked.
    pub registry_lock: Arc<tokio::sync::Mutex<()>>,
    /// Set once the shard has moved to other nodes.
    pub has_moved: Arc<OnceLock<()>>,
    /// Set once a split has given robot 0 to a shard of other nodes.
    pub has_split: Arc<OnceLock<()>>,
    /// The result of [`Cluster::list_restored_shards`].
    pub restored_shards: Option<Vec<ShardId>>,
    pub expiry_set: Arc<parking_lot::Mutex<ExpirySet>>,
    /// No finding of damage becomes durable while this is locked.
    pub finding_lock: Arc<tokio::sync::Mutex<()>>,
    /// The plan with a case that opens just before the first commit of an expiry.
    pub plan_with_case: Option<Arc<RetentionPlan>>,
    pub has_case: OnceLock<()>,
    /// The plan of scheduled retention.
    pub scheduled_plan: Arc<OnceLock<RetentionPlan>>,
}

#[async_trait::async_trait]
impl Cluster for SingleShard {
    fn list_shards(&self) -> Vec<ShardView> {
        if self.has_moved.get().is_some() {
            return Vec::new();
        }
        let split_count = u32::from(self.has_split.get().is_some());
        let (id, robots) = (ShardId(1), (split_count..ROBOT_COUNT).map(RobotId).collect());
        let relatives = (1..=1 + split_count).map(ShardId).collect();
        vec![ShardView { id, robots, ancestors: Vec::new(), relatives, is_primary: !self.is_secondary }]
    }

    fn get_archive_id(&self) -> Option<u64> {
        self.archive_id.get().copied()
    }

    async fn adopt_archive(&self, id: u64) -> Result<(), ArchiveError> {
        self.archive_id.get_or_init(|| id);
        Ok(())
    }

    fn list_restored_shards(&self) -> Option<Vec<ShardId>> {
        self.restored_shards.clone()
    }

    async fn archive_registry(&self) -> Result<(), ArchiveError> {
        drop(self.registry_lock.lock().await);
        Ok(())
    }

    async fn select_indexed_objects(&self, _: ShardId, ids: &BTreeSet<u64>) -> Result<BTreeSet<u64>, String> {
        Ok(&*self.peer_objects.lock() & ids)
    }

    fn get_confirmed_time(&self) -> Option<TimeInterval> {
        self.confirmed_time.get().map(|&time| TimeInterval { earliest: time, latest: time })
    }

    async fn plan_retention(&self) -> Result<Option<RetentionPlan>, String> {
        Ok(self.scheduled_plan.get().cloned())
    }

    async fn plan_rewrite(&self) -> Result<Option<RetentionPlan>, String> {
        Ok(None)
    }

    fn get_expiry_set(&self) -> ExpirySet {
        self.expiry_set.lock().clone()
    }

    async fn update_plan(&self, _: &Arc<RetentionPlan>) -> Result<Option<Arc<RetentionPlan>>, String> {
        Ok(self.has_case.get().and(self.plan_with_case.clone()))
    }

    async fn extend_expiry_set(&self, plan: &RetentionPlan, changes: Vec<ExpiryChange>) -> Result<(), String> {
        self.has_case.get_or_init(|| ());
        if self.plan_with_case.as_ref().is_some_and(|latest| latest.case_version != plan.case_version) {
            return Err("a case has changed since the expiry was planned".into());
        }
        changes.into_iter().for_each(|change| _ = self.expiry_set.lock().apply_change(change));
        Ok(())
    }

    async fn list_leaves(&self, _: StreamKey, sequences: SequenceRange, _: Timestamp) -> Result<Vec<LogLeaf>, String> {
        if self.is_log_unreadable {
            return Err("the log's object is missing".into());
        }
        if !self.leaves.is_empty() {
            return Ok(self
                .leaves
                .iter()
                .filter(|leaf| leaf.sequences.intersect(&sequences).is_some())
                .copied()
                .collect());
        }
        let sequences = SequenceRange::new(sequences.first, sequences.last + self.leaf_tail_length);
        Ok(vec![LogLeaf { sequences, last_hash: Hash([0; 32]), received_at: Timestamp::MAX }])
    }

    async fn record_expiry(&self, _: ExpiryBatch) -> Result<(), String> {
        Ok(())
    }

    fn list_losses(&self) -> StreamSequences {
        self.losses.lock().clone()
    }

    async fn report_losses(&self, sequences: StreamSequences) -> Result<(), ArchiveError> {
        self.losses.lock().extend(sequences);
        Ok(())
    }

    async fn record_damage(&self, report: DamageReport) {
        let _finding_lock = self.finding_lock.lock().await;
        self.report_damage(report);
    }

    fn report_damage(&self, report: DamageReport) {
        let is_repair = self.expects_repairs && report.kind == DamageKind::RepairedArchive;
        assert!(is_repair || self.expects_damage, "{report:?}");
    }
}

/// Opens a store whose records move only when the caller asks.
pub async fn open_node(
    platform: Platform,
    config: StoreConfig,
    backend: Backend,
    options: ArchiveOptions,
) -> (Store, Archive) {
    open_node_in(SingleShard::default(), platform, config, backend, options).await
}

/// Like [`open_node`], in `cluster`.
pub async fn open_node_in(
    cluster: SingleShard,
    platform: Platform,
    config: StoreConfig,
    backend: Backend,
    options: ArchiveOptions,
) -> (Store, Archive) {
    let store = Store::open(platform.clone(), config).await.unwrap();
    let options = ArchiveOptions { hot_period: None, ..options };
    let archive = Archive::start(platform, store.clone(), Arc::new(cluster), backend, DIGEST_SECRET, options);
    (store, archive.unwrap())
}
