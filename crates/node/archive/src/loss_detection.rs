//! Finds the extents that are destroyed, and those that a reported loss covers. `losses` gives them up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{ChainRange, SequenceSet};
use cbb_storage::cold::{ColdError, Extent};
use cbb_storage::{DamageKind, DamageReport};
use futures::StreamExt;
use parking_lot::Mutex;

use crate::catalog::{Catalog, ExtentId};
use crate::cluster::StreamSequences;
use crate::local_node::LocalNode;
use crate::objects::get_extent_id;
use crate::repair::ObjectRepairer;
use crate::{ArchiveError, ShardView};

/// Reads extents to decide whether they are lost.
pub(crate) struct LossDetector {
    node: Arc<LocalNode>,
    object_repairer: Arc<ObjectRepairer>,
    catalog: Arc<Catalog>,
    /// The extents that a reported loss overlaps, and whose root has been read since their last damage.
    pub intact_extents: Mutex<BTreeSet<ExtentId>>,
}

impl LossDetector {
    pub fn new(node: &Arc<LocalNode>, object_repairer: &Arc<ObjectRepairer>, catalog: &Arc<Catalog>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            object_repairer: object_repairer.clone(),
            catalog: catalog.clone(),
            intact_extents: Default::default(),
        })
    }

    pub async fn list_overlapping_extents(&self, sequences: &StreamSequences) -> Result<Vec<Extent>, ArchiveError> {
        let mut extents = Vec::new();
        for stream in sequences.keys() {
            let all = self.node.store.list_extents(stream).await?.into_iter().map(|(_, extent)| extent);
            extents.extend(all.filter(|extent| overlaps_any(sequences, extent)));
        }
        Ok(extents)
    }

    pub async fn has_damaged_root(&self, extent: &Extent) -> Result<bool, ArchiveError> {
        self.node.record_progress();
        is_damaged(self.node.store.verify_extent_root(extent).await)
    }

    /// Whether the root of `extent` is damaged, or with `is_candidate`, any block that would replace a stored copy.
    async fn has_damage(&self, extent: &Extent, is_candidate: bool) -> Result<bool, ArchiveError> {
        let replaces_copy = is_candidate && self.node.store.has_lower_generation(extent);
        Ok(self.has_damaged_root(extent).await?
            || (replaces_copy && is_damaged(self.node.store.verify_stored_extent(extent).await)?))
    }

    /// Whether [`Self::has_damage`] holds after a repair. `extent` must not be replaced, because that would undo its deletion.
    pub async fn is_destroyed(&self, extent: &Extent, is_candidate: bool) -> Result<bool, ArchiveError> {
        if !self.has_damage(extent, is_candidate).await? {
            return Ok(false);
        }
        match self.object_repairer.repair_object(extent, "an extent fails verification").await {
            Err(ArchiveError::Damaged { .. }) => Ok(true),
            Err(error) => Err(error),
            // A recent repair may have verified only another extent of the object.
            Ok(()) => Ok(is_candidate && self.has_damage(extent, is_candidate).await?),
        }
    }

    /// Returns the ids of those of `extents` that are destroyed, and that a reported loss overlaps. With
    /// `are_candidates`, they are about to be imported.
    pub async fn select_lost_extents(
        &self,
        extents: Vec<&Extent>,
        are_candidates: bool,
    ) -> Result<BTreeSet<ExtentId>, ArchiveError> {
        let (losses, mut ids) = (self.list_losses(), BTreeSet::new());
        for &extent in extents.iter().filter(|extent| overlaps_any(&losses, extent)) {
            let id = get_extent_id(extent);
            if self.intact_extents.lock().contains(&id) {
                continue;
            }
            let is_reported = losses[&extent.summary.stream].covers(extent.summary.range.sequences);
            match self.is_destroyed(extent, are_candidates).await {
                // The loss can be of another branch. The extent is only unreadable until its own loss is reported.
                Ok(true) if !is_reported && !are_candidates => {}
                Ok(true) => drop(ids.insert(id)),
                Ok(false) => match self.has_only_lost_blocks(extent, &losses[&extent.summary.stream], &extents).await {
                    Ok(None) => drop(self.intact_extents.lock().insert(id)),
                    Ok(Some(true)) => drop(ids.insert(id)),
                    Ok(Some(false)) | Err(_) => {}
                },
                // It would replace a surviving copy.
                Err(error) if self.node.store.has_lower_generation(extent) => return Err(error),
                Err(_) => {}
            }
        }
        Ok(ids)
    }

    pub fn list_losses(&self) -> StreamSequences {
        if self.node.is_shared { self.node.cluster.list_losses() } else { StreamSequences::new() }
    }

    /// Returns the indexed extents that are destroyed, and that a reported loss overlaps.
    pub async fn list_lost_extents(&self) -> Result<Vec<Extent>, ArchiveError> {
        let mut extents = self.list_overlapping_extents(&self.list_losses()).await?;
        let ids = self.select_lost_extents(extents.iter().collect(), false).await?;
        extents.retain(|extent| ids.contains(&get_extent_id(extent)));
        Ok(extents)
    }

    /// Whether higher generations have all entries of `extent`, which no entry needs to declare as replaced. The index
    /// does not know the branch of an extent that it has dropped, so one that `losses` overlap is compared by hash.
    pub async fn is_extent_covered(&self, extent: &Extent, losses: &StreamSequences) -> bool {
        self.node.store.is_extent_superseded(extent)
            && (!overlaps_any(losses, extent) || self.find_copy(extent).await == Some(CopyMatch::ByHash))
    }

    /// Returns how the store is known to have all entries of `extent`, if it is.
    async fn find_copy(&self, extent: &Extent) -> Option<CopyMatch> {
        let (stream, ChainRange { sequences, last_hash, .. }) = (extent.summary.stream, extent.summary.range);
        let (held, is_expired) = self.node.store.find_entry(&stream, sequences.last, &last_hash).await.ok()??;
        (held.sequences.first <= sequences.first).then_some(if is_expired {
            CopyMatch::Expired
        } else {
            CopyMatch::ByHash
        })
    }

    /// Returns the extents of `shards` that the index has dropped, and that no copy has replaced.
    pub async fn list_dropped_extents(&self, shards: &[ShardView]) -> Result<Vec<Extent>, ArchiveError> {
        let (mut extents, mut replaced, mut dropped) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
        let all_losses = self.list_losses();
        for shard in shards {
            let mut losses = all_losses.clone();
            losses.retain(|stream, _| shard.robots.binary_search(&stream.robot).is_ok());
            if losses.is_empty() {
                continue;
            }
            for source in self.catalog.list_sources(shard).await? {
                let mut entries = self.catalog.read_entries(source, self.catalog.list_entries(source, 0).await?);
                while let Some((_, entry)) = entries.next().await {
                    let entry = self.catalog.skip_damage(entry)?;
                    let overlapping = entry.extents.into_iter().filter(|extent| overlaps_any(&losses, extent));
                    extents.extend(overlapping.map(|extent| (get_extent_id(&extent), extent)));
                    replaced.extend(entry.replaced);
                }
            }
            for indexed in self.list_overlapping_extents(&losses).await? {
                extents.remove(&get_extent_id(&indexed));
            }
        }
        for (id, extent) in extents {
            if !replaced.contains(&id) && self.find_copy(&extent).await.is_none() {
                dropped.push(extent);
            }
        }
        Ok(dropped)
    }

    /// Returns a report for each extent of [`Self::list_dropped_extents`].
    pub async fn describe_dropped_extents(&self, shards: &[ShardView]) -> Result<Vec<DamageReport>, ArchiveError> {
        let describe = |Extent { object, summary, .. }: Extent| {
            let (sequences, chain) = (summary.range.sequences, summary.stream.chain);
            let reason = format!("it is still missing or damaged, with sequences {sequences} of chain {chain}");
            DamageReport { kind: DamageKind::Archive, path: object.path.clone(), reason, ranges: Vec::new() }
        };
        Ok(self.list_dropped_extents(shards).await?.into_iter().map(describe).collect())
    }

    /// Returns the entries of `extent` that are not `damaged`, and that no higher generation of the index or of `others` has.
    /// With `needs_proof`, one that cannot be compared by hash does not count.
    pub async fn list_uncopied_sequences(
        &self,
        extent: &Extent,
        damaged: &SequenceSet,
        others: &[&Extent],
        needs_proof: bool,
    ) -> Result<SequenceSet, ArchiveError> {
        let indexed = self.node.store.list_extents(&extent.summary.stream).await?;
        let mut sequences = SequenceSet::from_iter([extent.summary.range.sequences]).subtract(damaged);
        for other in indexed.iter().map(|(_, other)| other).chain(others.iter().copied()) {
            if other.summary.stream != extent.summary.stream || other.generation <= extent.generation {
                continue;
            }
            for &part in sequences.intersect(&SequenceSet::from_iter([other.summary.range.sequences])).get_ranges() {
                if self.node.store.compare_extents([extent, other], part.last).await?.unwrap_or(!needs_proof) {
                    sequences.remove(part);
                }
            }
        }
        Ok(sequences)
    }

    /// Returns whether the damaged blocks of `extent` are among the reported `losses`, and the index or `others` have the
    /// rest. It is `None` if no block among `losses` is damaged.
    async fn has_only_lost_blocks(
        &self,
        extent: &Extent,
        losses: &SequenceSet,
        others: &[&Extent],
    ) -> Result<Option<bool>, ArchiveError> {
        let damaged = self.node.store.find_extent_damage(extent, losses).await?;
        if damaged.is_empty() {
            return Ok(None);
        }
        // A copy that has expired since has no hashes, and its original must not return.
        let is_copied =
            self.list_uncopied_sequences(extent, &damaged.intersect(losses), others, false).await?.is_empty();
        Ok(Some(is_copied && self.is_beyond_repair(extent).await))
    }

    pub async fn is_beyond_repair(&self, extent: &Extent) -> bool {
        matches!(
            self.object_repairer.repair_object(extent, "a block is damaged").await,
            Err(ArchiveError::Damaged { .. })
        )
    }
}

/// The evidence that the store has the entries of an extent.
#[derive(PartialEq)]
enum CopyMatch {
    ByHash,
    /// A tombstone has their sequences, and may be of another branch.
    Expired,
}

fn overlaps_any(sequences: &StreamSequences, extent: &Extent) -> bool {
    sequences.get(&extent.summary.stream).is_some_and(|set| set.overlaps(extent.summary.range.sequences))
}

/// Returns whether the `result` of a verification shows damage, and fails if it shows nothing.
pub(crate) fn is_damaged(result: Result<(), ColdError>) -> Result<bool, ArchiveError> {
    match result {
        Ok(()) => Ok(false),
        Err(ColdError::Damaged(_)) => Ok(true),
        Err(error) => Err(ArchiveError::Store(error.into())),
    }
}
