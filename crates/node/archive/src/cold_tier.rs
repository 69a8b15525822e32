//! What the store calls to read cold objects, and to report their damage.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cbb_format::{FormatError, RobotId, SequenceRange, StoredRecord, StreamKey};
use cbb_storage::cold::{ColdError, ColdTier, Extent, ObjectName};
use cbb_storage::{DamageReport, StoreError};

use crate::catalog::Catalog;
use crate::identity::IdentityChecker;
use crate::import::Importer;
use crate::local_node::LocalNode;
use crate::loss_detection::LossDetector;
use crate::losses::LossReporter;
use crate::objects::get_extent_id;
use crate::repair::ObjectRepairer;

/// The [`ColdTier`] that the store holds weakly.
pub(crate) struct ArchiveTier {
    node: Arc<LocalNode>,
    object_repairer: Arc<ObjectRepairer>,
    identity_checker: Arc<IdentityChecker>,
    catalog: Arc<Catalog>,
    loss_detector: Arc<LossDetector>,
    importer: Arc<Importer>,
    loss_reporter: Arc<LossReporter>,
}

impl ArchiveTier {
    pub fn new(
        node: &Arc<LocalNode>,
        object_repairer: &Arc<ObjectRepairer>,
        identity_checker: &Arc<IdentityChecker>,
        catalog: &Arc<Catalog>,
        loss_detector: &Arc<LossDetector>,
        importer: &Arc<Importer>,
        loss_reporter: &Arc<LossReporter>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            object_repairer: object_repairer.clone(),
            identity_checker: identity_checker.clone(),
            catalog: catalog.clone(),
            loss_detector: loss_detector.clone(),
            importer: importer.clone(),
            loss_reporter: loss_reporter.clone(),
        })
    }
}

#[async_trait]
impl ColdTier for ArchiveTier {
    fn is_shared(&self) -> bool {
        self.node.is_shared
    }

    async fn read_bytes(&self, object: &ObjectName, range: Range<u64>) -> Result<Bytes, ColdError> {
        let bytes = self.node.objects.read_range(object, range).await?;
        let mut stats = self.node.stats.lock();
        stats.read_requests += 1;
        stats.read_bytes += bytes.len() as u64;
        Ok(bytes)
    }

    async fn has_object(&self, object: &ObjectName) -> Result<bool, StoreError> {
        Ok(self.node.objects.confirm_object(object).await?)
    }

    fn decode_block(&self, bytes: &Bytes) -> Result<Vec<StoredRecord>, FormatError> {
        self.node.codec.decode_block(bytes)
    }

    async fn drop_deleted_extent(&self, extent: &Extent) -> Result<(), StoreError> {
        // It reads the whole catalogue, so it is repeated no more often than a repair.
        if !self.object_repairer.has_recent_failed_repair(&extent.object).await {
            self.importer.import_late_entries(extent).await?;
            self.importer.drop_deleted_fork_extents([extent]).await?;
        }
        Ok(())
    }

    async fn handle_damage(&self, extent: &Extent, reason: String) -> DamageReport {
        self.loss_detector.intact_extents.lock().remove(&get_extent_id(extent));
        let result = self.object_repairer.repair_object(extent, &reason).await;
        self.object_repairer.report_repair(&extent.object, reason, result)
    }

    async fn drop_destroyed_extents(&self, stream: StreamKey, sequences: SequenceRange) -> Result<(), StoreError> {
        Ok(self.loss_reporter.declare_losses(&[(stream, [sequences].into_iter().collect())].into()).await?)
    }

    fn imports_robot(&self, robot: RobotId) -> bool {
        self.node.cluster.list_shards().iter().any(|shard| shard.robots.binary_search(&robot).is_ok())
    }

    fn needs_first_import(&self) -> bool {
        !self.catalog.is_position_current() && !self.identity_checker.has_archive_never_worked()
    }

    async fn import_catalog(&self, restarted_robots: &[RobotId]) -> Result<(), StoreError> {
        Ok(self.importer.import_entries(restarted_robots).await?)
    }
}
