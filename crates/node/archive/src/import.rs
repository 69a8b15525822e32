//! Imports the catalogue's extents into the node's store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use cbb_format::{RobotId, ShardId};
use cbb_storage::cold::{Extent, ImportBatch, ObjectName};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use crate::catalog::{Catalog, ExtentId, IMPORT_VERSION, MAX_CONCURRENT_READS, Position};
use crate::catalog_repair::CatalogRepairer;
use crate::local_node::LocalNode;
use crate::loss_detection::{LossDetector, is_damaged};
use crate::objects::get_extent_id;
use crate::{ArchiveError, ShardView};

/// Many missing objects of one shard share a search for late entries within this time.
const LATE_IMPORT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(60);
const MAX_EXTENTS_PER_IMPORT: usize = 50_000;

/// Runs one import at a time.
pub(crate) struct Importer {
    node: Arc<LocalNode>,
    catalog: Arc<Catalog>,
    catalog_repairer: Arc<CatalogRepairer>,
    loss_detector: Arc<LossDetector>,
    import_lock: tokio::sync::Mutex<()>,
    /// When [`Self::import_late_entries`] last read the catalogues of each shard.
    late_import_times: tokio::sync::Mutex<BTreeMap<ShardId, Instant>>,
    /// Set when the index drops a destroyed extent, and cleared by `poll_lost_objects`.
    pub has_dropped_extent: AtomicBool,
}

impl Importer {
    pub fn new(
        node: &Arc<LocalNode>,
        catalog: &Arc<Catalog>,
        catalog_repairer: &Arc<CatalogRepairer>,
        loss_detector: &Arc<LossDetector>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            catalog: catalog.clone(),
            catalog_repairer: catalog_repairer.clone(),
            loss_detector: loss_detector.clone(),
            import_lock: Default::default(),
            late_import_times: Default::default(),
            has_dropped_extent: Default::default(),
        })
    }

    /// Returns the batch of `extents`, without those that are `replaced` and deleted. It also skips those that
    /// would replace this node's copy by a missing object, or are lost, and notes them in `position`.
    async fn create_batch(
        &self,
        mut extents: Vec<Extent>,
        replaced: &BTreeSet<ExtentId>,
        position: &mut Position,
    ) -> Result<ImportBatch, ArchiveError> {
        // The import lets the store drop its own copies.
        if !extents.is_empty() {
            self.node.objects.update_links().await;
        }
        // A private object is deleted as soon as this node's index no longer refers to it.
        let get_required_object =
            |extent: &Extent| match !self.node.is_shared || self.node.store.has_lower_generation(extent) {
                // A lifecycle rule may remove any version but the current one.
                true => Some(Arc::new(ObjectName::new_current(&extent.object.path))),
                false => replaced.contains(&get_extent_id(extent)).then(|| extent.object.clone()),
            };
        let find_missing = |object: Arc<ObjectName>| async move {
            self.node.record_progress();
            Ok::<_, ArchiveError>((!self.node.objects.confirm_object(&object).await?).then(|| object.path.clone()))
        };
        let objects: BTreeSet<_> = extents.iter().filter_map(get_required_object).collect();
        let checks: Vec<_> = objects.into_iter().map(find_missing).collect();
        let missing: Vec<_> = stream::iter(checks).buffered(MAX_CONCURRENT_READS).try_collect().await?;
        let missing: BTreeSet<_> = missing.into_iter().flatten().collect();
        let needed = extents.iter().filter(|extent| {
            !replaced.contains(&get_extent_id(extent)) && !self.node.store.is_extent_superseded(extent)
        });
        let lost = self.loss_detector.select_lost_extents(needed.collect(), true).await?;
        let is_skipped =
            |extent: &mut Extent| missing.contains(&extent.object.path) || lost.contains(&get_extent_id(extent));
        for extent in extents.extract_if(.., is_skipped) {
            if !replaced.contains(&get_extent_id(&extent)) {
                position.skipped_generation = position.skipped_generation.max(extent.generation);
            }
        }
        Ok(ImportBatch { extents, replaced: replaced.clone(), ..ImportBatch::default() })
    }

    /// Reads the whole catalogue if the object of `extent` is missing. A paused primary can have replaced it in an entry
    /// that is more than [`LISTING_OVERLAP`] numbers back.
    pub async fn import_late_entries(&self, extent: &Extent) -> Result<(), ArchiveError> {
        let (robot, shards) = (extent.summary.stream.robot, self.node.cluster.list_shards());
        let mut import_times = self.late_import_times.lock().await;
        if let Some(shard) = shards.iter().find(|shard| shard.robots.binary_search(&robot).is_ok())
            && import_times.get(&shard.id).is_none_or(|time| time.elapsed() >= LATE_IMPORT_INTERVAL)
            && !self.node.objects.confirm_object(&extent.object).await?
        {
            self.import_entries(&[robot]).await?;
            import_times.insert(shard.id, tokio::time::Instant::now());
        }
        Ok(())
    }

    /// Imports the new entries of this node's shards, and all entries of those with `restarted_robots`.
    pub async fn import_entries(&self, restarted_robots: &[RobotId]) -> Result<(), ArchiveError> {
        let _import_lock = self.import_lock.lock().await;
        self.node.objects.check_location().await?;
        if self.node.objects.is_unused() {
            return Ok(());
        }
        let checkpoint = self.node.store.get_import_checkpoint();
        let (restoration_id, is_current) = (self.node.cluster.get_restoration_id(), self.catalog.is_position_current());
        let encode = |position: &Position| -> Bytes {
            postcard::to_stdvec(&(position, restoration_id, IMPORT_VERSION))
                .expect("serialization to a Vec cannot fail")
                .into()
        };
        let (shards, mut position) = (self.node.cluster.list_shards(), self.catalog.get_position());
        let is_restarted = |shard: &ShardView| {
            !is_current || restarted_robots.iter().any(|robot| shard.robots.binary_search(robot).is_ok())
        };
        position.cursors.retain(|(id, _), _| shards.iter().any(|shard| shard.id == *id && !is_restarted(shard)));
        let (mut listings, forgotten) = (Vec::new(), self.catalog.list_forgotten_shards().await?);
        // A store that starts from nothing has only the objects to tell that the catalogue is incomplete.
        let mut unnamed_objects = match self.node.is_shared && checkpoint.position.is_none() {
            true => self.catalog_repairer.list_committed_objects(&shards).await?,
            false => BTreeMap::new(),
        };
        for shard in &shards {
            for &source in shard.ancestors.iter().chain([&shard.id]).chain(&forgotten) {
                let cursor = position.cursors.get(&(shard.id, source)).cloned().unwrap_or_default();
                listings.push(async move {
                    let names = self.catalog.list_entries(source, cursor.get_listing_start()).await?;
                    if let Some(lost) = cursor.0.iter().find(|name| self.node.is_shared && !names.contains(name)) {
                        let [path, _] = lost.to_paths(source);
                        let reason = "this node has imported it, and it is missing; if the archive was copied, \
                                      complete the copy, and otherwise run `cbb scrub`";
                        return Err(ArchiveError::Damaged { path, reason: reason.into() });
                    }
                    Ok((shard, source, cursor.select_new_entries(names)))
                });
            }
        }
        let listings: Vec<_> = stream::iter(listings).buffered(MAX_CONCURRENT_READS).try_collect().await?;
        let (mut extents, mut replaced, mut has_all_replaced) = (Vec::new(), BTreeSet::new(), false);
        for (shard, source, names) in listings.clone() {
            let mut entries = self.catalog.read_entries(source, names);
            while let Some((name, entry)) = entries.next().await {
                let entry = self.catalog.skip_damage(entry)?;
                entry.extents.iter().for_each(|extent| drop(unnamed_objects.remove(&get_extent_id(extent).0)));
                let is_needed = |extent: &Extent| shard.robots.binary_search(&extent.summary.stream.robot).is_ok();
                extents.extend(entry.extents.into_iter().filter(is_needed));
                replaced.extend(entry.replaced);
                position.cursors.entry((shard.id, source)).or_default().advance(name);
                position.is_shared = Some(self.node.is_shared);
                if extents.len() >= MAX_EXTENTS_PER_IMPORT {
                    if !std::mem::replace(&mut has_all_replaced, true) {
                        for (_, source, names) in &listings {
                            let mut entries = self.catalog.read_entries(*source, names.clone());
                            while let Some((_, entry)) = entries.next().await {
                                replaced.extend(self.catalog.skip_damage(entry)?.replaced);
                            }
                        }
                    }
                    let batch = self.create_batch(std::mem::take(&mut extents), &replaced, &mut position).await?;
                    // A store without a position has not caught up, so the first is stored only at the end.
                    let bytes = is_current.then(|| encode(&position));
                    self.node.store.import_extents(batch, checkpoint.advance(bytes)).await?;
                }
            }
        }
        let mut batch = self.create_batch(extents, &replaced, &mut position).await?;
        batch.checked_robots =
            shards.iter().filter(|shard| is_restarted(shard)).flat_map(|shard| shard.robots.clone()).collect();
        let completeness = self.catalog_repairer.check_unnamed_objects(&shards, unnamed_objects).await;
        let bytes = completeness.is_ok().then(|| encode(&position));
        if !batch.extents.is_empty() || !batch.checked_robots.is_empty() || bytes != checkpoint.position {
            self.node.store.import_extents(batch, checkpoint.advance(bytes)).await?;
        }
        completeness?;
        let lost = self.loss_detector.list_lost_extents().await?;
        if !lost.is_empty() {
            position.skipped_generation =
                lost.iter().map(|extent| extent.generation).fold(position.skipped_generation, u32::max);
            let batch = ImportBatch {
                lost: lost.iter().map(get_extent_id).collect(),
                checked_robots: lost.iter().map(|extent| extent.summary.stream.robot).collect(),
                ..ImportBatch::default()
            };
            self.node.store.import_extents(batch, checkpoint.advance(Some(encode(&position)))).await?;
            self.node.store.update_destroyed_extents(|summaries| {
                self.has_dropped_extent.store(true, Ordering::Relaxed);
                summaries.iter_mut().for_each(|known| known.extend(lost.iter().map(|extent| extent.summary.clone())));
            });
        }
        Ok(())
    }

    /// Imports the catalogue again if the object of one of the `dropped` extents has returned, and returns whether it did.
    pub async fn import_returned_objects(&self, dropped: &[Extent]) -> Result<bool, ArchiveError> {
        let (samples, mut robots) =
            (BTreeMap::from_iter(dropped.iter().map(|extent| (&extent.object.path, extent))), Vec::new());
        for extent in samples.into_values() {
            if !is_damaged(self.node.store.verify_stored_extent(extent).await)? {
                robots.push(extent.summary.stream.robot);
            }
        }
        if !robots.is_empty() {
            self.import_entries(&robots).await?;
        }
        Ok(!robots.is_empty())
    }

    /// Compares the forked streams of `extents` with the whole catalogue, which drops their replaced extents whose objects
    /// are deleted. Replicas assign expired entries to different branches, so a replacement need not hide its original.
    pub async fn drop_deleted_fork_extents<'a>(
        &self,
        extents: impl IntoIterator<Item = &'a Extent>,
    ) -> Result<(), ArchiveError> {
        let mut robots = Vec::new();
        for robot in extents.into_iter().map(|extent| extent.summary.stream.robot) {
            robots.extend(self.node.store.list_streams(robot).iter().any(|status| status.is_forked).then_some(robot));
        }
        if robots.is_empty() { Ok(()) } else { self.import_entries(&robots).await }
    }
}
