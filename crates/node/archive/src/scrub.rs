//! Verifies the objects, their parity and the catalogue against this node's index.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_storage::cold::{Extent, ObjectName};
use cbb_storage::{DamageKind, DamageReport, ScrubProgress};

use crate::ArchiveError;
use crate::catalog::Catalog;
use crate::catalog_repair::CatalogRepairer;
use crate::identity::IdentityChecker;
use crate::import::Importer;
use crate::local_node::LocalNode;
use crate::loss_detection::LossDetector;
use crate::losses::{LossReporter, collect_sequences};
use crate::objects::{get_parity_path, get_shard_prefix};
use crate::repair::ObjectRepairer;

/// Verifies the archive, and restores deleted files.
pub(crate) struct Scrubber {
    node: Arc<LocalNode>,
    object_repairer: Arc<ObjectRepairer>,
    identity_checker: Arc<IdentityChecker>,
    catalog: Arc<Catalog>,
    catalog_repairer: Arc<CatalogRepairer>,
    loss_detector: Arc<LossDetector>,
    importer: Arc<Importer>,
    loss_reporter: Arc<LossReporter>,
}

impl Scrubber {
    #[expect(clippy::too_many_arguments, reason = "each argument is a component that it calls")]
    pub fn new(
        node: &Arc<LocalNode>,
        object_repairer: &Arc<ObjectRepairer>,
        identity_checker: &Arc<IdentityChecker>,
        catalog: &Arc<Catalog>,
        catalog_repairer: &Arc<CatalogRepairer>,
        loss_detector: &Arc<LossDetector>,
        importer: &Arc<Importer>,
        loss_reporter: &Arc<LossReporter>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            object_repairer: object_repairer.clone(),
            identity_checker: identity_checker.clone(),
            catalog: catalog.clone(),
            catalog_repairer: catalog_repairer.clone(),
            loss_detector: loss_detector.clone(),
            importer: importer.clone(),
            loss_reporter: loss_reporter.clone(),
        })
    }

    /// Verifies `extent`, and again after a repair. It reads the object's current version, because a lifecycle rule
    /// may remove every other.
    async fn scrub_extent(&self, extent: &Extent) -> Result<Option<DamageReport>, ArchiveError> {
        let mut extent = extent.clone();
        extent.object = ObjectName::new_current(&extent.object.path).into();
        let extent = &extent;
        let mut report = self.node.store.scrub_extent(extent).await?;
        if let Some(report) = report.as_mut().filter(|report| report.kind == DamageKind::RepairedArchive)
            && self.node.store.scrub_extent(extent).await?.is_some()
        {
            report.kind = DamageKind::Archive;
            report.reason.push_str(", but they still fail verification");
            self.node.cluster.report_damage(report.clone());
        }
        Ok(report)
    }

    /// Computes the parity of the object at `path` again if it is missing or damaged, from bytes with intact `extents`.
    async fn repair_parity(&self, path: &str, extents: &[&Extent]) -> Result<Option<DamageReport>, ArchiveError> {
        let result = self.object_repairer.read_parity(path).await;
        let Err(ArchiveError::Damaged { path: parity_path, reason }) = result else {
            return result.map(|_| None);
        };
        let bytes = match self.node.objects.read(path).await {
            // Retention on another node has replaced it.
            Err(ArchiveError::Damaged { .. })
                if extents.iter().all(|extent| self.node.store.is_extent_superseded(extent)) =>
            {
                return Ok(None);
            }
            result => result?,
        };
        for extent in extents {
            let result = self.node.store.verify_extent(extent, bytes.clone()).await;
            result.map_err(|error| ArchiveError::Damaged { path: path.to_owned(), reason: error.to_string() })?;
        }
        self.object_repairer.write_parity(path, bytes.into()).await?;
        Ok(Some(DamageReport { kind: DamageKind::RepairedArchive, path: parity_path, reason, ranges: Vec::new() }))
    }

    /// Verifies `extents`, and the parity of their objects.
    async fn scrub_objects(
        &self,
        extents: &[Extent],
        progress: &mut ScrubProgress,
        report_progress: &mut (impl FnMut(&ScrubProgress) + Send),
    ) -> Result<(), ArchiveError> {
        for extent in extents {
            progress.damage.extend(self.scrub_extent(extent).await?);
            progress.checked_bytes += extent.byte_count;
            report_progress(progress);
        }
        let mut objects = BTreeMap::<&str, Vec<_>>::new();
        for extent in extents.iter().filter(|_| self.node.is_shared) {
            objects.entry(&extent.object.path).or_default().push(extent);
        }
        for report in progress.damage.iter().filter(|report| report.kind == DamageKind::Archive) {
            objects.remove(report.path.as_str());
        }
        for (path, extents) in objects {
            progress.damage.extend(self.repair_parity(path, &extents).await?);
        }
        Ok(())
    }

    /// Restores the catalogue entries, objects and parity that listings lack. It reads nothing else.
    pub async fn restore_deleted_files(&self) -> Result<(), ArchiveError> {
        self.identity_checker.check_identity().await?;
        for shard in &self.node.list_written_shards() {
            self.catalog_repairer.repair_entries(shard, false).await?;
            let mut listed = BTreeSet::new();
            for prefix in self.catalog.list_sources(shard).await?.into_iter().map(get_shard_prefix) {
                listed.extend(self.node.objects.list(&get_parity_path(&prefix), None).await?);
                listed.extend(self.node.objects.list(&prefix, None).await?);
            }
            // Retention commits an entry before it deletes an object.
            self.importer.import_entries(&[]).await?;
            let mut extents = self.node.list_shard_extents(shard).await?;
            let is_listed = |path: &String| listed.contains(path) && listed.contains(&get_parity_path(path));
            extents.retain(|extent| !is_listed(&extent.object.path));
            self.scrub_objects(&extents, &mut ScrubProgress::default(), &mut |_| ()).await?;
        }
        Ok(())
    }

    /// Compares the catalogue and the index in both directions, and verifies the extents that this node is
    /// responsible for, continuing `progress`.
    pub async fn scrub_archive(
        &self,
        progress: &mut ScrubProgress,
        mut report_progress: impl FnMut(&ScrubProgress) + Send,
    ) -> Result<(), ArchiveError> {
        self.object_repairer.recent_repairs.lock().await.clear();
        progress.damage.extend(self.identity_checker.repair_identity().await?);
        let (shards, written_shards) = (self.node.cluster.list_shards(), self.node.list_written_shards());
        for shard in written_shards.iter().filter(|_| !self.node.objects.is_unused()) {
            progress.damage.extend(self.catalog_repairer.repair_entries(shard, true).await?);
        }
        // The primary may be the replica that has lost its index.
        for shard in &shards {
            progress.damage.extend(self.catalog_repairer.relist_extents(shard).await?);
        }
        if self.node.is_shared {
            self.importer.import_entries(&Vec::from_iter(shards.iter().flat_map(|shard| shard.robots.clone()))).await?;
            for shard in &written_shards {
                progress.damage.extend(self.catalog_repairer.mark_unused_objects(shard).await?);
            }
            progress.damage.extend(self.loss_detector.describe_dropped_extents(&written_shards).await?);
        }
        for shard in &written_shards {
            let extents = self.node.list_shard_extents(shard).await?;
            progress.total_bytes += extents.iter().map(|extent| extent.byte_count).sum::<u64>();
        }
        for shard in &written_shards {
            let mut extents = self.node.list_shard_extents(shard).await?;
            self.scrub_objects(&extents, progress, &mut report_progress).await?;
            let damaged = progress.damage.iter().filter(|report| report.kind == DamageKind::Archive);
            let damaged = BTreeSet::from_iter(damaged.map(|report| &report.path));
            extents.retain(|extent| damaged.contains(&extent.object.path));
            // Destroyed blocks are given up only for a resent copy, because an operator can still restore the file.
            let mut unreachable = Vec::new();
            for extent in &extents {
                unreachable.extend(self.loss_detector.has_damaged_root(extent).await?.then_some(extent));
            }
            self.loss_reporter.declare_losses(&collect_sequences(unreachable)).await?;
        }
        Ok(())
    }
}
