//! A store and its archive without a cluster.

use std::sync::Arc;

use cbb_archive::{Archive, ArchiveOptions, Backend, Cluster, ExpiryBatch, RetentionPlan, ShardView};
use cbb_format::{RobotId, SequenceRange, SequenceSet, ShardId, StreamKey, Timestamp};
use cbb_platform::Platform;
use cbb_storage::testing::DIGEST_SECRET;
use cbb_storage::{DamageReport, Store, StoreConfig};

/// The robots from 0 up to this number form the only shard.
pub const ROBOT_COUNT: u32 = 8;

struct SingleShard;

#[async_trait::async_trait]
impl Cluster for SingleShard {
    fn list_shards(&self) -> Vec<ShardView> {
        let (id, robots) = (ShardId(1), (0..ROBOT_COUNT).map(RobotId).collect());
        vec![ShardView { id, robots, ancestors: Vec::new(), relatives: vec![id], is_steward: true }]
    }

    fn get_confirmed_time(&self) -> Option<Timestamp> {
        None
    }

    async fn plan_retention(&self) -> Result<Option<RetentionPlan>, String> {
        Ok(None)
    }

    async fn list_leaf_sequences(
        &self,
        _: StreamKey,
        sequences: SequenceRange,
        _: Timestamp,
    ) -> Result<SequenceSet, String> {
        Ok(SequenceSet::from_iter([sequences]))
    }

    async fn record_expiry(&self, _: ExpiryBatch) -> Result<(), String> {
        Ok(())
    }

    fn report_damage(&self, report: DamageReport) {
        panic!("{report:?}");
    }
}

/// Opens a store whose records move only when the caller asks.
pub async fn open_node(
    platform: Platform,
    config: StoreConfig,
    backend: Backend,
    options: ArchiveOptions,
) -> (Store, Archive) {
    let store = Store::open(platform.clone(), config).await.unwrap();
    let options = ArchiveOptions { hot_period: None, ..options };
    let archive = Archive::start(platform, store.clone(), Arc::new(SingleShard), backend, DIGEST_SECRET, options);
    (store, archive.unwrap())
}
