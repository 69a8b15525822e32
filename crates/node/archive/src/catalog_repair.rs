//! Detects lost catalogue entries, and restores them from their other copy or from the index.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{ShardId, Timestamp};
use cbb_storage::cold::ObjectName;
use cbb_storage::{DamageKind, DamageReport};
use futures::{StreamExt, TryStreamExt, stream};

use crate::catalog::{COPY_PREFIXES, Catalog, CatalogEntry, EntryName, ExtentId, MAX_CONCURRENT_READS};
use crate::envelope::encode_envelope;
use crate::local_node::LocalNode;
use crate::objects::{get_extent_id, get_object_path, get_shard_prefix, parse_object_id};
use crate::orphans::{UploadMarker, UploadMarkers};
use crate::{ArchiveError, ShardView};

/// Compares the catalogue with the objects and with the index.
pub(crate) struct CatalogRepairer {
    node: Arc<LocalNode>,
    catalog: Arc<Catalog>,
    upload_markers: Arc<UploadMarkers>,
}

impl CatalogRepairer {
    pub fn new(node: &Arc<LocalNode>, catalog: &Arc<Catalog>, upload_markers: &Arc<UploadMarkers>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), catalog: catalog.clone(), upload_markers: upload_markers.clone() })
    }

    /// Returns the extents that the intact entries of `sources` name.
    pub async fn list_named_extents(&self, sources: Vec<ShardId>) -> Result<BTreeSet<ExtentId>, ArchiveError> {
        let mut named = BTreeSet::new();
        for source in sources {
            let mut entries = self.catalog.read_entries(source, self.catalog.list_entries(source, 0).await?);
            while let Some((_, entry)) = entries.next().await {
                named.extend(self.catalog.skip_damage(entry)?.extents.iter().map(get_extent_id));
            }
        }
        Ok(named)
    }

    /// Returns the paths, by id, of the objects that can have history of `shards` and have no upload marker.
    /// A later listing of the catalogue has their entries.
    pub async fn list_committed_objects(&self, shards: &[ShardView]) -> Result<BTreeMap<u64, String>, ArchiveError> {
        let mut sources = BTreeSet::from_iter(self.catalog.list_forgotten_shards().await?);
        sources.extend(shards.iter().flat_map(|shard| shard.ancestors.iter().chain([&shard.id])));
        let mut objects = BTreeMap::new();
        for source in sources {
            let paths = self.node.objects.list(&get_shard_prefix(source), None).await?;
            objects.extend(paths.into_iter().filter_map(|path| Some((parse_object_id(&path)?, path))));
            for marker in self.upload_markers.list_markers(source).await? {
                objects.remove(&marker.object_id);
            }
        }
        Ok(objects)
    }

    /// Fails if one of the committed `objects` still exists, and neither a relative of `shards` nor a forgotten shard names it.
    pub async fn check_unnamed_objects(
        &self,
        shards: &[ShardView],
        mut objects: BTreeMap<u64, String>,
    ) -> Result<(), ArchiveError> {
        if objects.is_empty() {
            return Ok(());
        }
        let mut sources = BTreeSet::from_iter(self.catalog.list_forgotten_shards().await?);
        sources.extend(shards.iter().flat_map(|shard| &shard.relatives));
        for (object_id, _) in self.list_named_extents(Vec::from_iter(sources)).await? {
            objects.remove(&object_id);
        }
        for path in objects.into_values() {
            if self.node.objects.has_object(&ObjectName::new_current(&path)).await? {
                let reason = "its catalogue entry is lost; run `cbb scrub`, or restore the entry, or move the \
                              object out of the archive to give up its events";
                let error = ArchiveError::Damaged { path, reason: reason.into() };
                self.catalog.skip_damage(Err(error.clone()))?;
                return Err(error);
            }
        }
        Ok(())
    }

    /// Returns those of the objects `ids` that no replica of `relatives` refers to.
    pub async fn select_unused_objects(
        &self,
        relatives: &[ShardId],
        mut ids: BTreeSet<u64>,
    ) -> Result<BTreeSet<u64>, ArchiveError> {
        for &shard in relatives {
            if !ids.is_empty() {
                let indexed = self.node.cluster.select_indexed_objects(shard, &ids).await.map_err(|reason| {
                    ArchiveError::Request { operation: "list the users of", path: get_shard_prefix(shard), reason }
                })?;
                ids = &ids - &indexed;
            }
        }
        Ok(ids)
    }

    /// Writes a permanent upload marker for each object of `shard` that neither an entry nor an index names, so that it
    /// stops no import. The object stays, because that does not prove that it has no events of its own.
    pub async fn mark_unused_objects(&self, shard: &ShardView) -> Result<Vec<DamageReport>, ArchiveError> {
        let mut objects = self.list_committed_objects(std::slice::from_ref(shard)).await?;
        let sources = [&shard.relatives[..], &self.catalog.list_forgotten_shards().await?].concat();
        let named = BTreeSet::from_iter(self.list_named_extents(sources).await?.into_iter().map(|extent| extent.0));
        let indexed = self.node.list_shard_objects(shard).await?;
        // The objects of a forgotten shard can have any shard's robots.
        objects
            .retain(|id, path| !named.contains(id) && !indexed.contains(id) && *path == get_object_path(shard.id, *id));
        let mut reports = Vec::new();
        for object_id in self.select_unused_objects(&shard.relatives, objects.into_keys().collect()).await? {
            self.upload_markers
                .write_marker(UploadMarker { shard: shard.id, object_id, started_at: Timestamp::MAX })
                .await?;
            let path = get_object_path(shard.id, object_id);
            let reason = "no catalogue entry and no replica refers to it; it is marked as unused".into();
            reports.push(DamageReport { kind: DamageKind::RepairedArchive, path, reason, ranges: Vec::new() });
        }
        Ok(reports)
    }

    /// Restores each copy of an entry from the other, or from a noncurrent version. Only the original's damage is
    /// reported, because an interrupted commit and an archive of version 1 have no mirror.
    async fn repair_entry(&self, source: ShardId, name: EntryName) -> Result<Option<DamageReport>, ArchiveError> {
        let ([original_path, mirror_path], mut report) = (name.to_paths(source), None);
        // In this order, a concurrent commit cannot look like a lost original.
        for path in [mirror_path, original_path.clone()] {
            let reason = match self.catalog.read_entry_copy(&path).await {
                Ok(_) => continue,
                Err(ArchiveError::Damaged { reason, .. }) => reason,
                Err(error) => return Err(error),
            };
            let bytes = match self.catalog.read_entry(source, name).await {
                Err(ArchiveError::Damaged { .. }) => return Ok(None),
                result => result?.1,
            };
            if path == original_path {
                let repair =
                    DamageReport { kind: DamageKind::RepairedArchive, path: path.clone(), reason, ranges: Vec::new() };
                self.node.cluster.record_damage(report.insert(repair).clone()).await;
            }
            self.node.objects.write_verified(path, bytes).await?;
        }
        Ok(report)
    }

    /// Repairs the entries that `shard` reads: all with `reads_all`, or else those that a listing lacks.
    pub async fn repair_entries(&self, shard: &ShardView, reads_all: bool) -> Result<Vec<DamageReport>, ArchiveError> {
        let mut repairs = Vec::new();
        for source in self.catalog.list_sources(shard).await? {
            let mut entries = self.catalog.list_entry_copies(source, 0).await?;
            entries.retain(|_, copy_count| reads_all || *copy_count < COPY_PREFIXES.len());
            repairs.extend(entries.into_keys().map(|name| self.repair_entry(source, name)));
        }
        let reports: Vec<_> = stream::iter(repairs).buffered(MAX_CONCURRENT_READS).try_collect().await?;
        Ok(reports.into_iter().flatten().collect())
    }

    /// Writes a new entry with the indexed extents of `shard` that no intact entry names.
    pub async fn relist_extents(&self, shard: &ShardView) -> Result<Option<DamageReport>, ArchiveError> {
        let mut extents = self.node.list_shard_extents(shard).await?;
        if extents.is_empty() {
            return Ok(None);
        }
        let named = self.list_named_extents(self.catalog.list_sources(shard).await?).await?;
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
        self.catalog.commit_entry(shard.id, encode_envelope(&entry)).await?;
        Ok(Some(report))
    }
}
