//! Gives up the extents of destroyed objects.
//!
//! An extent is destroyed if no version of its object has its root, so that none of its records can be reached. A scrub,
//! or a record that must be compared with it, reports that as a loss. Every replica then drops the extent from its
//! index, so its range is a hole with a known cause, which any surviving copy can fill. The catalogue keeps the extent,
//! and each replica imports it again when its object has returned.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_format::{ChainRange, SequenceSet, StreamKey};
use cbb_storage::cold::{ColdError, Extent};
use cbb_storage::{DamageKind, DamageReport};
use futures::StreamExt;
use tokio::time::Instant;

use crate::archive::Context;
use crate::catalog::{ExtentId, get_extent_id};
use crate::{ArchiveError, ShardView};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The delay after a poll for returned objects is at least this multiple of that poll's duration.
const POLL_DELAY_FACTOR: u32 = 20;

/// Sequences by stream.
pub type StreamSequences = BTreeMap<StreamKey, SequenceSet>;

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

pub(crate) fn collect_sequences<'a>(extents: impl IntoIterator<Item = &'a Extent>) -> StreamSequences {
    let mut sequences = StreamSequences::new();
    for Extent { summary, .. } in extents {
        sequences.entry(summary.stream).or_default().insert(summary.range.sequences);
    }
    sequences
}

/// Returns whether the `result` of a verification shows damage, and fails if it shows nothing.
fn is_damaged(result: Result<(), ColdError>) -> Result<bool, ArchiveError> {
    match result {
        Ok(()) => Ok(false),
        Err(ColdError::Damaged(_)) => Ok(true),
        Err(error) => Err(ArchiveError::Store(error.into())),
    }
}

impl Context {
    async fn list_overlapping_extents(&self, sequences: &StreamSequences) -> Result<Vec<Extent>, ArchiveError> {
        let mut extents = Vec::new();
        for stream in sequences.keys() {
            let all = self.store.list_extents(stream).await?.into_iter().map(|(_, extent)| extent);
            extents.extend(all.filter(|extent| overlaps_any(sequences, extent)));
        }
        Ok(extents)
    }

    pub async fn has_damaged_root(&self, extent: &Extent) -> Result<bool, ArchiveError> {
        self.record_progress();
        is_damaged(self.store.verify_extent_root(extent).await)
    }

    /// Whether the root of `extent` is damaged, or with `is_candidate`, any block that would replace a stored copy.
    async fn has_damage(&self, extent: &Extent, is_candidate: bool) -> Result<bool, ArchiveError> {
        let replaces_copy = is_candidate && self.store.has_lower_generation(extent);
        Ok(self.has_damaged_root(extent).await?
            || (replaces_copy && is_damaged(self.store.verify_stored_extent(extent).await)?))
    }

    /// Whether [`Context::has_damage`] holds after a repair. `extent` must not be replaced, because that would undo its deletion.
    async fn is_destroyed(&self, extent: &Extent, is_candidate: bool) -> Result<bool, ArchiveError> {
        if !self.has_damage(extent, is_candidate).await? {
            return Ok(false);
        }
        match self.repair_object(extent, "an extent fails verification").await {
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
                Err(error) if self.store.has_lower_generation(extent) => return Err(error),
                Err(_) => {}
            }
        }
        Ok(ids)
    }

    pub fn list_losses(&self) -> StreamSequences {
        if self.is_shared { self.cluster.list_losses() } else { StreamSequences::new() }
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
        self.store.is_extent_superseded(extent)
            && (!overlaps_any(losses, extent) || self.find_copy(extent).await == Some(CopyMatch::ByHash))
    }

    /// Returns how the store is known to have all entries of `extent`, if it is.
    async fn find_copy(&self, extent: &Extent) -> Option<CopyMatch> {
        let (stream, ChainRange { sequences, last_hash, .. }) = (extent.summary.stream, extent.summary.range);
        let (held, is_expired) = self.store.find_entry(&stream, sequences.last, &last_hash).await.ok()??;
        (held.sequences.first <= sequences.first).then_some(if is_expired {
            CopyMatch::Expired
        } else {
            CopyMatch::ByHash
        })
    }

    /// Returns the extents of `shards` that the index has dropped, and that no copy has replaced.
    async fn list_dropped_extents(&self, shards: &[ShardView]) -> Result<Vec<Extent>, ArchiveError> {
        let (mut extents, mut replaced, mut dropped) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
        let all_losses = self.list_losses();
        for shard in shards {
            let mut losses = all_losses.clone();
            losses.retain(|stream, _| shard.robots.binary_search(&stream.robot).is_ok());
            if losses.is_empty() {
                continue;
            }
            for source in self.list_sources(shard).await? {
                let mut entries = self.read_entries(source, self.list_entries(source, 0).await?);
                while let Some((_, entry)) = entries.next().await {
                    let entry = self.skip_damage(entry)?;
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

    /// Returns a report for each extent of [`Context::list_dropped_extents`].
    pub async fn describe_dropped_extents(&self, shards: &[ShardView]) -> Result<Vec<DamageReport>, ArchiveError> {
        let describe = |Extent { object, summary, .. }: Extent| {
            let (sequences, chain) = (summary.range.sequences, summary.stream.chain);
            let reason = format!("it is still missing or damaged, with sequences {sequences} of chain {chain}");
            DamageReport { kind: DamageKind::Archive, path: object.path.clone(), reason, ranges: Vec::new() }
        };
        Ok(self.list_dropped_extents(shards).await?.into_iter().map(describe).collect())
    }

    /// Imports the catalogue again if the object of one of the `dropped` extents has returned, and returns whether it did.
    async fn import_returned_objects(&self, dropped: &[Extent]) -> Result<bool, ArchiveError> {
        let (samples, mut robots) = (BTreeMap::from_iter(dropped.iter().map(|it| (&it.object.path, it))), Vec::new());
        for extent in samples.into_values() {
            if !is_damaged(self.store.verify_stored_extent(extent).await)? {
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
            robots.extend(self.store.list_streams(robot).iter().any(|status| status.is_forked).then_some(robot));
        }
        if robots.is_empty() { Ok(()) } else { self.import_entries(&robots).await }
    }

    /// Reports the destroyed extents that overlap `sequences`, and drops them from the index.
    pub async fn declare_losses(&self, sequences: &StreamSequences) -> Result<(), ArchiveError> {
        let (mut damaged, mut destroyed) = (BTreeMap::new(), StreamSequences::new());
        for extent in self.list_overlapping_extents(sequences).await? {
            if !self.store.find_extent_damage(&extent, &sequences[&extent.summary.stream]).await?.is_empty() {
                damaged.insert(get_extent_id(&extent), extent);
            }
        }
        if damaged.is_empty() {
            return Ok(());
        }
        let _loss_lock = self.loss_lock.lock().await;
        // Retention on another node may have replaced them.
        self.import_entries(&[]).await?;
        for extent in damaged.values() {
            self.import_late_entries(extent).await?;
        }
        self.drop_deleted_fork_extents(damaged.values()).await?;
        for extent in self.list_overlapping_extents(sequences).await? {
            if !damaged.contains_key(&get_extent_id(&extent)) {
                continue;
            }
            let mut lost = SequenceSet::from_iter([extent.summary.range.sequences]);
            if self.is_destroyed(&extent, false).await != Ok(true) {
                lost = self.store.find_extent_damage(&extent, &lost).await?;
                if !self.copy_intact_blocks(&extent, &lost).await? {
                    continue;
                }
            }
            self.intact_extents.lock().remove(&get_extent_id(&extent));
            lost.get_ranges()
                .iter()
                .for_each(|range| destroyed.entry(extent.summary.stream).or_default().insert(*range));
        }
        if destroyed.is_empty() {
            return Ok(());
        }
        self.cluster.report_losses(destroyed).await?;
        self.import_entries(&[]).await
    }
}

/// Applies the losses that other nodes report.
pub(crate) async fn follow_losses(context: Arc<Context>) {
    let mut applied = StreamSequences::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let losses = context.list_losses();
        if losses != applied && context.import_entries(&[]).await.is_ok() {
            applied = losses;
        }
    }
}

/// Imports dropped extents again once their objects have returned. It reads the catalogue only after a change.
pub(crate) async fn poll_lost_objects(context: Arc<Context>) {
    let (mut known_losses, mut dropped) = (StreamSequences::new(), None);
    loop {
        let (losses, start) = (context.list_losses(), Instant::now());
        if context.has_dropped_extent.swap(false, Ordering::Relaxed) || losses != known_losses || dropped.is_none() {
            dropped = context.list_dropped_extents(&context.cluster.list_shards()).await.ok();
            known_losses = losses;
            if let Some(extents) = &dropped {
                context.store.update_destroyed_extents(|summaries| {
                    // The listing can lack an extent that was dropped meanwhile.
                    let is_outdated = context.has_dropped_extent.load(Ordering::Relaxed);
                    let earlier = summaries.take().filter(|_| is_outdated).into_iter().flatten();
                    *summaries = Some(earlier.chain(extents.iter().map(|extent| extent.summary.clone())).collect());
                });
            }
        }
        if context.import_returned_objects(dropped.as_deref().unwrap_or_default()).await == Ok(true) {
            dropped = None;
        }
        tokio::time::sleep(POLL_INTERVAL.max(start.elapsed() * POLL_DELAY_FACTOR)).await;
    }
}
