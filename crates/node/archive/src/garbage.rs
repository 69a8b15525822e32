//! Deletes the objects that nothing refers to any more.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::{SequenceSet, ShardId, StreamKey};
use futures::StreamExt;

use crate::ArchiveError;
use crate::archive::Context;
use crate::catalog::get_extent_id;
use crate::objects::{OBJECTS_PREFIX, get_parity_path, get_shard_prefix, parse_object_id};

/// What the catalogues say of objects, by id.
pub(crate) struct ObjectUsage {
    /// The objects with an extent that is declared as replaced, or that higher generations cover.
    pub replaced: BTreeSet<u64>,
    /// The objects with an extent that is not.
    pub needed: BTreeSet<u64>,
    /// The other extents of the objects in which higher generations cover an extent. The index lacks
    /// those that duplicate another steward's, so they are identified by their sequences.
    pub remainders: BTreeMap<StreamKey, SequenceSet>,
}

impl Context {
    /// Deletes the object at `path`, after its parity, so that no parity outlives its object.
    pub async fn delete_object(&self, path: &str) -> Result<(), ArchiveError> {
        self.objects.delete(&get_parity_path(path)).await?;
        self.objects.delete(path).await
    }

    /// Deletes the objects below `prefix` whose ids satisfy `is_garbage`, and returns their number.
    async fn delete_objects(&self, prefix: &str, is_garbage: impl Fn(u64) -> bool) -> Result<u64, ArchiveError> {
        let mut paths = self.objects.list(prefix, None).await?;
        paths.retain(|path| parse_object_id(path).is_some_and(&is_garbage));
        for path in &paths {
            self.delete_object(path).await?;
        }
        Ok(paths.len() as u64)
    }

    /// Reads the whole catalogues of `relatives`.
    pub async fn read_object_usage(&self, relatives: &[ShardId]) -> Result<ObjectUsage, ArchiveError> {
        let mut listings = Vec::new();
        for shard in [relatives, &self.list_forgotten_shards().await?].concat() {
            listings.push((shard, self.list_entries(shard, 0).await?));
        }
        // The index must know the branch of every listed extent before it can call one covered.
        self.import_entries(&[]).await?;
        let (mut extents, mut replaced) = (Vec::new(), BTreeSet::new());
        let mut remainders = BTreeMap::<_, SequenceSet>::new();
        for (shard, names) in listings {
            let mut entries = self.read_entries(shard, names);
            while let Some((_, entry)) = entries.next().await {
                let entry = self.skip_damage(entry)?;
                extents.extend(entry.extents.iter().map(get_extent_id));
                let (covered, others): (Vec<_>, Vec<_>) =
                    entry.extents.iter().partition(|extent| self.store.is_extent_superseded(extent));
                let objects: BTreeSet<_> = covered.iter().map(|extent| &extent.object).collect();
                for extent in others.iter().filter(|extent| objects.contains(&extent.object)) {
                    remainders.entry(extent.summary.stream).or_default().insert(extent.summary.range.sequences);
                }
                replaced.extend(covered.into_iter().map(get_extent_id).chain(entry.replaced));
            }
        }
        let select_objects = |is_replaced: bool| {
            extents.iter().filter(|extent| replaced.contains(extent) == is_replaced).map(|extent| extent.0).collect()
        };
        Ok(ObjectUsage { replaced: select_objects(true), needed: select_objects(false), remainders })
    }

    /// Deletes the objects of `relatives` of which every extent is replaced.
    /// An object that no entry names is kept, because its entry may have been lost.
    pub async fn collect_shared_garbage(&self, relatives: &[ShardId]) -> Result<u64, ArchiveError> {
        let ObjectUsage { replaced, needed, .. } = self.read_object_usage(relatives).await?;
        let mut deleted_count = 0;
        for shard in [relatives, &self.list_forgotten_shards().await?].concat() {
            let is_garbage = |id| replaced.contains(&id) && !needed.contains(&id);
            deleted_count += self.delete_objects(&get_shard_prefix(shard), is_garbage).await?;
        }
        Ok(deleted_count)
    }

    /// Deletes the private objects that the store's index does not refer to.
    pub async fn collect_private_garbage(&self) -> Result<u64, ArchiveError> {
        let (checkpoint, mut needed) = (self.store.get_import_checkpoint(), BTreeSet::new());
        for status in self.store.list_changed_streams(0).1 {
            let extents = self.store.list_extents(&status.key).await?;
            needed.extend(extents.iter().map(|(_, extent)| get_extent_id(extent).0));
        }
        // An index that has lost extents is no evidence that their objects are garbage.
        if checkpoint.position.is_none() || self.store.get_import_checkpoint() != checkpoint {
            return Ok(0);
        }
        self.delete_objects(OBJECTS_PREFIX, |id| !needed.contains(&id)).await
    }
}
