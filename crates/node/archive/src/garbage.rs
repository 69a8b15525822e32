//! Deletes the objects that nothing refers to any more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{SequenceSet, ShardId, StreamKey, Timestamp};
use cbb_storage::cold::Extent;
use futures::StreamExt;
use parking_lot::Mutex;

use crate::catalog::{Catalog, CatalogEntry, Cursor, EntryName, ExtentId};
use crate::catalog_repair::CatalogRepairer;
use crate::envelope::encode_envelope;
use crate::import::Importer;
use crate::local_node::LocalNode;
use crate::loss_detection::LossDetector;
use crate::objects::{OBJECTS_PREFIX, get_extent_id, get_shard_prefix, parse_object_id};
use crate::orphans::{COMMIT_TIMEOUT_NS, UploadMarkers};
use crate::{ArchiveError, ShardView};

const MIN_ORPHAN_AGE_NS: i64 = 2 * COMMIT_TIMEOUT_NS;

/// For each catalogue, the entries up to which no remaining object has a replaced extent.
pub(crate) type CollectedCatalogs = Mutex<BTreeMap<ShardId, Cursor>>;

/// The paths of objects, by id.
type Garbage = BTreeMap<u64, String>;

/// What the catalogues say of objects, by id.
#[derive(Default)]
pub(crate) struct ObjectUsage {
    /// The objects with an extent that is declared as replaced, or that higher generations cover.
    pub replaced: BTreeSet<u64>,
    /// The objects with an extent that is neither declared as replaced nor covered by higher generations.
    pub needed: BTreeSet<u64>,
    /// The private objects with an extent of a robot that a split has taken to other nodes.
    pub departed: BTreeSet<u64>,
    /// For each object in which higher generations cover some extent: the object's other extents. They are identified
    /// by their sequences, because the index lacks an extent that duplicates an extent of another primary.
    pub remainders: BTreeMap<StreamKey, SequenceSet>,
    /// The extents that higher generations cover and that no entry declares as replaced, each with its catalogue.
    undeclared: BTreeMap<ExtentId, ShardId>,
    /// Whether an entry is damaged or missing, so that an object can have extents that no entry names.
    has_lost_entry: bool,
    /// The ends of the catalogues that were read.
    cursors: BTreeMap<ShardId, Cursor>,
}

/// Finds and deletes unused objects.
pub(crate) struct GarbageCollector {
    node: Arc<LocalNode>,
    catalog: Arc<Catalog>,
    upload_markers: Arc<UploadMarkers>,
    catalog_repairer: Arc<CatalogRepairer>,
    loss_detector: Arc<LossDetector>,
    importer: Arc<Importer>,
    collected_catalogs: CollectedCatalogs,
}

impl GarbageCollector {
    pub fn new(
        node: &Arc<LocalNode>,
        catalog: &Arc<Catalog>,
        upload_markers: &Arc<UploadMarkers>,
        catalog_repairer: &Arc<CatalogRepairer>,
        loss_detector: &Arc<LossDetector>,
        importer: &Arc<Importer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            catalog: catalog.clone(),
            upload_markers: upload_markers.clone(),
            catalog_repairer: catalog_repairer.clone(),
            loss_detector: loss_detector.clone(),
            importer: importer.clone(),
            collected_catalogs: Default::default(),
        })
    }

    /// Returns the paths, by id, of the objects below `prefix` whose ids satisfy `is_garbage`.
    async fn list_garbage(&self, prefix: &str, is_garbage: impl Fn(u64) -> bool) -> Result<Garbage, ArchiveError> {
        let paths = self.node.objects.list(prefix, None).await?.into_iter();
        Ok(paths.filter_map(|path| Some((parse_object_id(&path).filter(|id| is_garbage(*id))?, path))).collect())
    }

    async fn delete_objects(&self, garbage: Garbage) -> Result<u64, ArchiveError> {
        for path in garbage.values() {
            self.node.delete_object(path).await?;
        }
        Ok(garbage.len() as u64)
    }

    /// Returns whether the entries since the last complete collection only add new ranges.
    async fn is_collected(&self, shard: ShardId) -> Result<bool, ArchiveError> {
        let Some(mut cursor) = self.collected_catalogs.lock().get(&shard).cloned() else {
            return Ok(false);
        };
        let is_first_copy = |extent: &Extent| extent.generation == 1 && !self.node.store.is_extent_superseded(extent);
        let mut entries = self.catalog.read_entries(shard, self.catalog.list_new_entries(shard, &cursor).await?);
        while let Some((name, entry)) = entries.next().await {
            let entry = self.catalog.skip_damage(entry)?;
            if !entry.replaced.is_empty() || !entry.extents.iter().all(is_first_copy) {
                return Ok(false);
            }
            cursor.advance(name);
        }
        self.collected_catalogs.lock().insert(shard, cursor);
        Ok(true)
    }

    /// Reads the whole catalogues of `relatives`, unless nothing has been replaced since the last collection.
    pub async fn read_object_usage(&self, relatives: &[ShardId]) -> Result<ObjectUsage, ArchiveError> {
        let (shards, mut is_collected) = ([relatives, &self.catalog.list_forgotten_shards().await?].concat(), true);
        for &shard in &shards {
            is_collected = is_collected && self.is_collected(shard).await?;
        }
        if is_collected {
            return Ok(ObjectUsage::default());
        }
        let (mut listings, mut cursors) = (Vec::new(), BTreeMap::<_, Cursor>::new());
        for shard in shards {
            let (names, cursor) = (self.catalog.list_entries(shard, 0).await?, cursors.entry(shard).or_default());
            names.iter().for_each(|name| cursor.advance(*name));
            listings.push((shard, names));
        }
        // The index must know the branch of every listed extent before it can call one covered.
        self.importer.import_entries(&[]).await?;
        let (mut extents, mut replaced, losses) = (Vec::new(), BTreeSet::new(), self.loss_detector.list_losses());
        let (mut remainders, mut undeclared) = (BTreeMap::<_, SequenceSet>::new(), BTreeMap::new());
        let mut has_lost_entry = listings.iter().any(|(_, names)| EntryName::has_gap(names));
        let robots = BTreeSet::from_iter(self.node.cluster.list_shards().into_iter().flat_map(|shard| shard.robots));
        let is_departed = |extent: &&Extent| {
            !self.node.is_shared && relatives.len() > 1 && !robots.contains(&extent.summary.stream.robot)
        };
        let mut departed = BTreeSet::new();
        for (shard, names) in listings {
            let mut entries = self.catalog.read_entries(shard, names);
            while let Some((_, entry)) = entries.next().await {
                has_lost_entry |= entry.is_err();
                let entry = self.catalog.skip_damage(entry)?;
                extents.extend(entry.extents.iter().map(get_extent_id));
                departed.extend(entry.extents.iter().filter(is_departed).map(|extent| get_extent_id(extent).0));
                let (mut covered, mut others) = (Vec::new(), Vec::new());
                for extent in &entry.extents {
                    if self.loss_detector.is_extent_covered(extent, &losses).await {
                        &mut covered
                    } else {
                        &mut others
                    }
                    .push(extent);
                }
                let objects: BTreeSet<_> = covered.iter().map(|extent| &extent.object).collect();
                for extent in others.iter().filter(|extent| objects.contains(&extent.object)) {
                    remainders.entry(extent.summary.stream).or_default().insert(extent.summary.range.sequences);
                }
                undeclared.extend(covered.into_iter().map(|extent| (get_extent_id(extent), shard)));
                replaced.extend(entry.replaced);
            }
        }
        undeclared.retain(|id, _| replaced.insert(*id));
        let needed = extents.iter().filter(|extent| !replaced.contains(extent)).map(|extent| extent.0).collect();
        let replaced = BTreeSet::from_iter(replaced.into_iter().map(|extent| extent.0));
        has_lost_entry |= !replaced.is_subset(&extents.into_iter().map(|extent| extent.0).collect());
        Ok(ObjectUsage { replaced, needed, departed, remainders, undeclared, has_lost_entry, cursors })
    }

    /// Deletes the objects of `relatives` of which every extent is replaced.
    /// An object that no entry mentions is kept, because its entry may have been lost.
    pub async fn collect_shared_garbage(&self, relatives: &[ShardId]) -> Result<u64, ArchiveError> {
        let ObjectUsage { replaced, mut needed, undeclared, has_lost_entry, cursors, .. } =
            self.read_object_usage(relatives).await?;
        // The index has compared the hashes and found the replacement's object, which a declaration does not show.
        for shard in
            self.node.cluster.list_shards().iter().filter(|shard| !replaced.is_empty() && relatives.contains(&shard.id))
        {
            needed.extend(self.node.list_shard_objects(shard).await?);
        }
        let mut garbage = Garbage::new();
        for &shard in cursors.keys() {
            let is_garbage = |id| replaced.contains(&id) && !needed.contains(&id);
            garbage.extend(self.list_garbage(&get_shard_prefix(shard), is_garbage).await?);
        }
        if has_lost_entry {
            let unused =
                self.catalog_repairer.select_unused_objects(relatives, garbage.keys().copied().collect()).await?;
            needed.extend(garbage.extract_if(.., |id, _| !unused.contains(id)).map(|(id, _)| id));
        }
        // Another replica can have such an extent on a branch of its own, and would take its deletion for damage.
        let mut entries = BTreeMap::<ShardId, CatalogEntry>::new();
        for (id, shard) in undeclared.into_iter().filter(|(id, _)| !needed.contains(&id.0)) {
            entries.entry(shard).or_default().replaced.push(id);
        }
        for (shard, entry) in entries {
            self.catalog.commit_entry(shard, encode_envelope(&entry)).await?;
        }
        let deleted_count = self.delete_objects(garbage).await?;
        if replaced.is_disjoint(&needed) {
            self.collected_catalogs.lock().extend(cursors);
        }
        Ok(deleted_count)
    }

    /// Deletes the private objects that the store's index does not refer to.
    pub async fn collect_private_garbage(&self) -> Result<u64, ArchiveError> {
        let (checkpoint, mut needed) = (self.node.store.get_import_checkpoint(), BTreeSet::new());
        for status in self.node.store.list_all_stored_streams() {
            let extents = self.node.store.list_extents(&status.key).await?;
            needed.extend(extents.iter().map(|(_, extent)| get_extent_id(extent).0));
        }
        needed.extend(self.node.store.list_unrestored_objects());
        // An index that has lost extents is no evidence that their objects are garbage.
        if checkpoint.position.is_none() || self.node.store.get_import_checkpoint() != checkpoint {
            return Ok(0);
        }
        self.delete_objects(self.list_garbage(OBJECTS_PREFIX, |id| !needed.contains(&id)).await?).await
    }

    /// Deletes the orphans of `shard` and of the forgotten shards, and returns their number.
    pub async fn delete_orphans(&self, shard: &ShardView) -> Result<u64, ArchiveError> {
        let Some(now) = self.node.cluster.get_confirmed_time() else {
            return Ok(0);
        };
        let cutoff = now.earliest.saturating_sub(MIN_ORPHAN_AGE_NS);
        let deleted_count = self.delete_orphans_before(shard, cutoff).await?;
        // A full archive must not fail a pass that has freed some of it.
        if let Err(error) = self.upload_markers.rotate_markers(shard.id, cutoff).await {
            tracing::warn!(%error, shard = %shard.id, "cannot start a new generation of upload markers");
        }
        Ok(deleted_count)
    }

    async fn delete_orphans_before(&self, shard: &ShardView, cutoff: Timestamp) -> Result<u64, ArchiveError> {
        let mut markers = Vec::new();
        for source in [vec![shard.id], self.catalog.list_forgotten_shards().await?].concat() {
            markers.extend(self.upload_markers.list_old_markers(source, cutoff).await?);
        }
        if markers.is_empty() {
            return Ok(0);
        }
        let named = self
            .catalog_repairer
            .list_named_extents([&shard.relatives[..], &self.catalog.list_forgotten_shards().await?].concat())
            .await?;
        let mut committed = self.node.list_shard_objects(shard).await?;
        committed.extend(named.into_iter().map(|extent| extent.0));
        let mut deleted_count = 0;
        for marker in markers {
            if committed.contains(&marker.object_id) {
                self.upload_markers.delete_marker(marker).await?;
            } else {
                self.upload_markers.delete_upload(marker).await?;
                deleted_count += 1;
            }
        }
        Ok(deleted_count)
    }
}
