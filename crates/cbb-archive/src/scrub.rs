//! Verifies the objects and the catalogue against this node's index.

use std::collections::BTreeSet;

use cbb_storage::cold::Extent;
use cbb_storage::{DamageKind, DamageReport, ScrubProgress};
use futures::StreamExt;

use crate::archive::Context;
use crate::catalog::{CatalogEntry, get_extent_id};
use crate::{ArchiveError, ShardView};

impl Context {
    async fn list_shard_extents(&self, shard: &ShardView) -> Result<Vec<Extent>, ArchiveError> {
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
        self.commit_entry(shard.id, entry.encode()).await?;
        Ok(Some(report))
    }

    /// Verifies the extents that this node is responsible for, continuing `progress`.
    pub async fn scrub_extents(
        &self,
        progress: &mut ScrubProgress,
        mut report_progress: impl FnMut(&ScrubProgress) + Send,
    ) -> Result<(), ArchiveError> {
        let shards = self.list_written_shards();
        for shard in &shards {
            let extents = self.list_shard_extents(shard).await?;
            progress.total_bytes += extents.iter().map(|extent| extent.byte_count).sum::<u64>();
        }
        for shard in &shards {
            let extents = self.list_shard_extents(shard).await?;
            for extent in &extents {
                progress.damage.extend(self.store.scrub_extent(extent).await?);
                progress.checked_bytes += extent.byte_count;
                report_progress(progress);
            }
            if !extents.is_empty() {
                progress.damage.extend(self.repair_catalog(shard, extents).await?);
            }
        }
        Ok(())
    }
}
