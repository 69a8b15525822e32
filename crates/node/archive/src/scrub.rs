//! Verifies the objects, their parity and the catalogue against this node's index.

use std::collections::BTreeSet;

use cbb_storage::cold::{Extent, ObjectName};
use cbb_storage::{DamageKind, DamageReport, ScrubProgress};
use futures::StreamExt;

use crate::archive::Context;
use crate::catalog::{CatalogEntry, get_extent_id};
use crate::envelope::encode_envelope;
use crate::{ArchiveError, ShardView};

impl Context {
    pub async fn list_shard_extents(&self, shard: &ShardView) -> Result<Vec<Extent>, ArchiveError> {
        let mut extents = Vec::new();
        for stream in self.list_shard_streams(shard) {
            extents.extend(self.store.list_extents(&stream).await?.into_iter().map(|(_, extent)| extent));
        }
        Ok(extents)
    }

    /// Writes a new entry with those of `extents` that no intact entry names.
    async fn repair_catalog(
        &self,
        shard: &ShardView,
        mut extents: Vec<Extent>,
    ) -> Result<Option<DamageReport>, ArchiveError> {
        let (mut named, forgotten) = (BTreeSet::new(), self.list_forgotten_shards().await?);
        for &source in shard.ancestors.iter().chain([&shard.id]).chain(&forgotten) {
            let mut entries = self.read_entries(source, self.list_entries(source, 0).await?);
            while let Some((_, entry)) = entries.next().await {
                named.extend(self.skip_damage(entry)?.extents.iter().map(get_extent_id));
            }
        }
        extents.retain(|extent| !named.contains(&get_extent_id(extent)));
        if extents.is_empty() {
            return Ok(None);
        }
        let report = DamageReport {
            kind: DamageKind::Index,
            path: format!("catalog/{}", shard.id),
            reason: format!("no intact entry named {} extents; they are listed again", extents.len()),
            ranges: Vec::new(),
        };
        let entry = CatalogEntry { extents, replaced: Vec::new() };
        self.commit_entry(shard.id, encode_envelope(&entry)).await?;
        Ok(Some(report))
    }

    /// Verifies `extent`, and again after a repair.
    async fn scrub_extent(&self, extent: &Extent) -> Result<Option<DamageReport>, ArchiveError> {
        let mut report = self.store.scrub_extent(extent).await?;
        if let Some(report) = report.as_mut().filter(|report| report.kind == DamageKind::RepairedArchive)
            && self.store.scrub_extent(extent).await?.is_some()
        {
            report.kind = DamageKind::Archive;
            report.reason.push_str(", but they still fail verification");
            self.cluster.report_damage(report.clone());
        }
        Ok(report)
    }

    /// Computes the parity of the verified `object` again if it is missing or damaged.
    async fn repair_parity(&self, object: &ObjectName) -> Result<Option<DamageReport>, ArchiveError> {
        let result = self.read_parity(&object.path).await;
        let Err(ArchiveError::Damaged { path, reason }) = result else {
            return result.map(|_| None);
        };
        let bytes = self.objects.read(&self.objects.resolve_version(object)).await?;
        self.write_parity(&object.path, bytes).await?;
        Ok(Some(DamageReport { kind: DamageKind::RepairedArchive, path, reason, ranges: Vec::new() }))
    }

    /// Verifies the extents that this node is responsible for, continuing `progress`.
    pub async fn scrub_extents(
        &self,
        progress: &mut ScrubProgress,
        mut report_progress: impl FnMut(&ScrubProgress) + Send,
    ) -> Result<(), ArchiveError> {
        self.recent_repairs.lock().await.clear();
        let shards = self.list_written_shards();
        for shard in &shards {
            let extents = self.list_shard_extents(shard).await?;
            progress.total_bytes += extents.iter().map(|extent| extent.byte_count).sum::<u64>();
        }
        for shard in &shards {
            let extents = self.list_shard_extents(shard).await?;
            for extent in &extents {
                progress.damage.extend(self.scrub_extent(extent).await?);
                progress.checked_bytes += extent.byte_count;
                report_progress(progress);
            }
            for object in BTreeSet::from_iter(extents.iter().map(|extent| extent.object.clone())) {
                if self.is_shared && progress.damage.iter().all(|report| report.path != object.path) {
                    progress.damage.extend(self.repair_parity(&object).await?);
                }
            }
            if !extents.is_empty() {
                progress.damage.extend(self.repair_catalog(shard, extents).await?);
            }
        }
        Ok(())
    }
}
