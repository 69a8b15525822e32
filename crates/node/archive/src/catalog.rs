//! The catalogue: for each shard, numbered immutable entries that name verified extents.
//!
//! Writing an entry commits its objects. Entries commute, because generations decide which extent
//! replaces which, so two primaries need no lock and the store needs no conditional write. An
//! object does not say where its extents are, so each entry is stored twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use cbb_format::{RobotId, ShardId};
pub(crate) use cbb_storage::cold::ExtentId;
use cbb_storage::cold::{Extent, ImportBatch, ObjectName};
use cbb_storage::{DamageKind, DamageReport};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::archive::Context;
use crate::envelope::decode_envelope;
use crate::objects::parse_object_id;
use crate::{ArchiveError, ShardView};

/// A listing starts this many numbers back, to find the entry of a second, slower primary.
const LISTING_OVERLAP: u64 = 16;
/// Many missing objects of one shard share a search for late entries within this time.
const LATE_IMPORT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(60);
/// The prefixes of the two copies, in the order in which they are written.
pub(crate) const COPY_PREFIXES: [&str; 2] = ["catalog", "mirror"];
pub(crate) const MAX_CONCURRENT_READS: usize = 16;
/// Several days of passes.
const MAX_RECENT_ENTRIES: usize = 256;
const MAX_EXTENTS_PER_IMPORT: usize = 50_000;

/// Stored with the position. Releases that stored none could put two branches of a fork on one, so their index is checked.
const IMPORT_VERSION: u32 = 1;

pub(crate) fn get_extent_id(extent: &Extent) -> ExtentId {
    (parse_object_id(&extent.object.path).unwrap_or_default(), extent.get_offset())
}

/// One commit.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CatalogEntry {
    pub extents: Vec<Extent>,
    /// The extents that this and earlier entries cover with a higher generation.
    pub replaced: Vec<ExtentId>,
}

/// An entry's number, which is one above the highest that its writer saw, and a random suffix.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EntryName(u64, u64);

impl EntryName {
    pub fn to_paths(self, shard: ShardId) -> [String; 2] {
        COPY_PREFIXES.map(|prefix| format!("{prefix}/{shard}/{:012}-{:016x}", self.0, self.1))
    }

    /// Whether the ascending `names` skip a number.
    pub fn has_gap(names: &[Self]) -> bool {
        names.iter().try_fold(0, |next, name| (name.0 <= next).then_some(name.0 + 1)).is_none()
    }

    fn parse(path: &str) -> Option<Self> {
        let (number, suffix) = path.rsplit_once('/')?.1.split_once('-')?;
        Some(Self(number.parse().ok()?, u64::from_str_radix(suffix, 16).ok()?))
    }
}

/// The latest entries of one catalogue that have been imported.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor(BTreeSet<EntryName>);

impl Cursor {
    fn get_listing_start(&self) -> u64 {
        self.0.last().map_or(0, |name| name.0.saturating_sub(LISTING_OVERLAP))
    }

    fn select_new_entries(&self, names: Vec<EntryName>) -> Vec<EntryName> {
        names.into_iter().filter(|name| !self.0.contains(name)).collect()
    }

    pub fn advance(&mut self, name: EntryName) {
        self.0.insert(name);
        self.0 = self.0.split_off(&EntryName(self.get_listing_start(), 0));
    }
}

/// What the store's manifest keeps for the archive.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    /// Whether the imported extents are in a shared archive, once there is one.
    pub is_shared: Option<bool>,
    /// The highest generation of an extent that was skipped because its object was missing. New extents
    /// exceed it, so that they also replace that extent on a node that imports it unchecked.
    pub skipped_generation: u32,
    /// Keyed by a shard of this node, and by a catalogue that it reads.
    cursors: BTreeMap<(ShardId, ShardId), Cursor>,
}

impl Context {
    pub fn get_position(&self) -> Position {
        let bytes = self.store.get_import_checkpoint().position;
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default()
    }

    /// Whether the stored position was reached since the latest restore. An earlier one has passed the
    /// extents of robots that the cluster did not know then. The restoration's id and [`IMPORT_VERSION`] follow the position.
    pub fn is_position_current(&self) -> bool {
        self.store.get_import_checkpoint().position.is_some_and(|bytes| {
            postcard::from_bytes::<(Position, Option<u64>, u32)>(&bytes)
                .is_ok_and(|(_, id, version)| (id, version) == (self.cluster.get_restoration_id(), IMPORT_VERSION))
        })
    }

    /// Returns the entries of `shard` from `first_number` on, in order.
    pub async fn list_entries(&self, shard: ShardId, first_number: u64) -> Result<Vec<EntryName>, ArchiveError> {
        Ok(self.list_entry_copies(shard, first_number).await?.into_keys().collect())
    }

    /// Returns the entries from `first_number` on, each with its number of current copies. No pass deletes an entry,
    /// so one that has only noncurrent versions counts too.
    pub async fn list_entry_copies(
        &self,
        shard: ShardId,
        first_number: u64,
    ) -> Result<BTreeMap<EntryName, usize>, ArchiveError> {
        let list = |prefix: &'static str| async move {
            let (prefix, start) = (&format!("{prefix}/{shard}"), &format!("{first_number:012}"));
            // In this order, a file that is deleted in between is in both listings.
            let current = self.objects.list(prefix, Some(start)).await?;
            let noncurrent = self.objects.list_noncurrent_paths(prefix, Some(start)).await?;
            Ok::<_, ArchiveError>([(current, 1), (noncurrent, 0)])
        };
        let (originals, mirrors) = futures::try_join!(list(COPY_PREFIXES[0]), list(COPY_PREFIXES[1]))?;
        let mut entries = BTreeMap::new();
        for (paths, copy_count) in originals.into_iter().chain(mirrors) {
            for name in paths.iter().filter_map(|path| EntryName::parse(path)) {
                *entries.entry(name).or_default() += copy_count;
            }
        }
        Ok(entries)
    }

    /// Returns the entries of `shard` that `cursor` has not passed, in order.
    pub async fn list_new_entries(&self, shard: ShardId, cursor: &Cursor) -> Result<Vec<EntryName>, ArchiveError> {
        Ok(cursor.select_new_entries(self.list_entries(shard, cursor.get_listing_start()).await?))
    }

    /// Returns the shards that were created after the backup from which the cluster was restored, or after the state
    /// to which it was rolled back. Their catalogues can have the history of any robot.
    pub async fn list_forgotten_shards(&self) -> Result<Vec<ShardId>, ArchiveError> {
        let Some(known) = self.cluster.list_restored_shards() else {
            return Ok(Vec::new());
        };
        let mut names = BTreeSet::new();
        for prefix in COPY_PREFIXES {
            names.extend(self.objects.list_directories(prefix).await?);
        }
        Ok(names.iter().filter_map(|name| name.parse().ok().map(ShardId)).filter(|id| !known.contains(id)).collect())
    }

    /// Returns the shards whose catalogues can have history of the robots of `shard`.
    pub async fn list_sources(&self, shard: &ShardView) -> Result<Vec<ShardId>, ArchiveError> {
        Ok([&shard.ancestors[..], &[shard.id], &self.list_forgotten_shards().await?].concat())
    }

    /// Returns the copy of an entry at `path`, with its encoding.
    pub async fn read_entry_copy(&self, path: &str) -> Result<(CatalogEntry, Bytes), ArchiveError> {
        let bytes = self.objects.read(path).await?;
        Ok((decode_envelope(path, &bytes)?, bytes))
    }

    /// Returns any intact copy or version of an entry, with its encoding.
    pub async fn read_entry(&self, shard: ShardId, name: EntryName) -> Result<(CatalogEntry, Bytes), ArchiveError> {
        let [path, mirror_path] = name.to_paths(shard);
        let copy = match self.read_entry_copy(&path).await {
            Err(ArchiveError::Damaged { .. }) => self.read_entry_copy(&mirror_path).await,
            result => result,
        };
        if let Err(ArchiveError::Damaged { .. }) = copy {
            for path in [&path, &mirror_path] {
                let decode = |bytes: Bytes| std::future::ready(decode_envelope(path, &bytes));
                if let Some(version) = self.objects.read_noncurrent(path, decode).await? {
                    return Ok(version);
                }
            }
        }
        copy
    }

    pub fn read_entries(
        &self,
        shard: ShardId,
        names: Vec<EntryName>,
    ) -> impl Stream<Item = (EntryName, Result<CatalogEntry, ArchiveError>)> + Send + Unpin {
        let read = move |name| async move { (name, self.read_entry(shard, name).await.map(|(entry, _)| entry)) };
        stream::iter(names).map(read).buffered(MAX_CONCURRENT_READS).boxed()
    }

    /// Reports an entry without an intact copy, and returns an empty one. `cbb scrub` lists its extents again.
    pub fn skip_damage(&self, entry: Result<CatalogEntry, ArchiveError>) -> Result<CatalogEntry, ArchiveError> {
        let Err(ArchiveError::Damaged { path, reason }) = entry else {
            return entry;
        };
        self.cluster.report_damage(DamageReport { kind: DamageKind::Archive, path, reason, ranges: Vec::new() });
        Ok(CatalogEntry::default())
    }

    /// Whether one of the latest entries of `shard` has the SHA-256 `digest`.
    pub async fn has_recent_entry(&self, shard: ShardId, digest: cbb_format::Hash) -> Result<bool, ArchiveError> {
        for name in self.list_entries(shard, 0).await?.into_iter().rev().take(MAX_RECENT_ENTRIES) {
            if cbb_crypto::sha256(&[&self.read_entry(shard, name).await?.1]) == digest {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Adds an encoded entry to the catalogue of `shard`.
    pub async fn commit_entry(&self, shard: ShardId, bytes: Bytes) -> Result<(), ArchiveError> {
        let cursor = self.get_position().cursors.remove(&(shard, shard)).unwrap_or_default();
        let mut names = self.list_entries(shard, cursor.get_listing_start()).await?;
        names.extend(cursor.0);
        let number = names.iter().map(|name| name.0 + 1).max().unwrap_or(0);
        for path in EntryName(number, self.platform.generate_random()).to_paths(shard) {
            self.objects.write_verified(path, bytes.clone()).await?;
        }
        Ok(())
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
            self.objects.update_links().await;
        }
        // A private object is deleted as soon as this node's index no longer refers to it.
        let get_required_object = |extent: &Extent| match !self.is_shared || self.store.has_lower_generation(extent) {
            // A lifecycle rule may remove any version but the current one.
            true => Some(Arc::new(ObjectName::new_current(&extent.object.path))),
            false => replaced.contains(&get_extent_id(extent)).then(|| extent.object.clone()),
        };
        let find_missing = |object: Arc<ObjectName>| async move {
            self.record_progress();
            Ok::<_, ArchiveError>((!self.objects.confirm_object(&object).await?).then(|| object.path.clone()))
        };
        let objects: BTreeSet<_> = extents.iter().filter_map(get_required_object).collect();
        let checks: Vec<_> = objects.into_iter().map(find_missing).collect();
        let missing: Vec<_> = stream::iter(checks).buffered(MAX_CONCURRENT_READS).try_collect().await?;
        let missing: BTreeSet<_> = missing.into_iter().flatten().collect();
        let needed = extents
            .iter()
            .filter(|extent| !replaced.contains(&get_extent_id(extent)) && !self.store.is_extent_superseded(extent));
        let lost = self.select_lost_extents(needed.collect(), true).await?;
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
        let (robot, shards) = (extent.summary.stream.robot, self.cluster.list_shards());
        let mut import_times = self.late_import_times.lock().await;
        if let Some(shard) = shards.iter().find(|shard| shard.robots.binary_search(&robot).is_ok())
            && import_times.get(&shard.id).is_none_or(|time| time.elapsed() >= LATE_IMPORT_INTERVAL)
            && !self.objects.confirm_object(&extent.object).await?
        {
            self.import_entries(&[robot]).await?;
            import_times.insert(shard.id, tokio::time::Instant::now());
        }
        Ok(())
    }

    /// Imports the new entries of this node's shards, and all entries of those with `restarted_robots`.
    pub async fn import_entries(&self, restarted_robots: &[RobotId]) -> Result<(), ArchiveError> {
        let _import_lock = self.import_lock.lock().await;
        self.objects.check_location().await?;
        if self.objects.is_unused() {
            return Ok(());
        }
        let checkpoint = self.store.get_import_checkpoint();
        let (restoration_id, is_current) = (self.cluster.get_restoration_id(), self.is_position_current());
        let encode = |position: &Position| -> Bytes {
            postcard::to_stdvec(&(position, restoration_id, IMPORT_VERSION))
                .expect("serialization to a Vec cannot fail")
                .into()
        };
        let (shards, mut position) = (self.cluster.list_shards(), self.get_position());
        let is_restarted = |shard: &ShardView| {
            !is_current || restarted_robots.iter().any(|robot| shard.robots.binary_search(robot).is_ok())
        };
        position.cursors.retain(|(id, _), _| shards.iter().any(|shard| shard.id == *id && !is_restarted(shard)));
        let (mut listings, forgotten) = (Vec::new(), self.list_forgotten_shards().await?);
        // A store that starts from nothing has only the objects to tell that the catalogue is incomplete.
        let mut unnamed_objects = match self.is_shared && checkpoint.position.is_none() {
            true => self.list_committed_objects(&shards).await?,
            false => BTreeMap::new(),
        };
        for shard in &shards {
            for &source in shard.ancestors.iter().chain([&shard.id]).chain(&forgotten) {
                let cursor = position.cursors.get(&(shard.id, source)).cloned().unwrap_or_default();
                listings.push(async move {
                    let names = self.list_entries(source, cursor.get_listing_start()).await?;
                    if let Some(lost) = cursor.0.iter().find(|name| self.is_shared && !names.contains(name)) {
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
            let mut entries = self.read_entries(source, names);
            while let Some((name, entry)) = entries.next().await {
                let entry = self.skip_damage(entry)?;
                entry.extents.iter().for_each(|extent| drop(unnamed_objects.remove(&get_extent_id(extent).0)));
                let is_needed = |extent: &Extent| shard.robots.binary_search(&extent.summary.stream.robot).is_ok();
                extents.extend(entry.extents.into_iter().filter(is_needed));
                replaced.extend(entry.replaced);
                position.cursors.entry((shard.id, source)).or_default().advance(name);
                position.is_shared = Some(self.is_shared);
                if extents.len() >= MAX_EXTENTS_PER_IMPORT {
                    if !std::mem::replace(&mut has_all_replaced, true) {
                        for (_, source, names) in &listings {
                            let mut entries = self.read_entries(*source, names.clone());
                            while let Some((_, entry)) = entries.next().await {
                                replaced.extend(self.skip_damage(entry)?.replaced);
                            }
                        }
                    }
                    let batch = self.create_batch(std::mem::take(&mut extents), &replaced, &mut position).await?;
                    // A store without a position has not caught up, so the first is stored only at the end.
                    let bytes = is_current.then(|| encode(&position));
                    self.store.import_extents(batch, checkpoint.advance(bytes)).await?;
                }
            }
        }
        let mut batch = self.create_batch(extents, &replaced, &mut position).await?;
        batch.checked_robots = shards.iter().filter(|it| is_restarted(it)).flat_map(|it| it.robots.clone()).collect();
        let completeness = self.check_unnamed_objects(&shards, unnamed_objects).await;
        let bytes = completeness.is_ok().then(|| encode(&position));
        if !batch.extents.is_empty() || !batch.checked_robots.is_empty() || bytes != checkpoint.position {
            self.store.import_extents(batch, checkpoint.advance(bytes)).await?;
        }
        completeness?;
        let lost = self.list_lost_extents().await?;
        if !lost.is_empty() {
            position.skipped_generation =
                lost.iter().map(|it| it.generation).fold(position.skipped_generation, u32::max);
            let batch = ImportBatch {
                lost: lost.iter().map(get_extent_id).collect(),
                checked_robots: lost.iter().map(|extent| extent.summary.stream.robot).collect(),
                ..ImportBatch::default()
            };
            self.store.import_extents(batch, checkpoint.advance(Some(encode(&position)))).await?;
            self.store.update_destroyed_extents(|summaries| {
                self.has_dropped_extent.store(true, Ordering::Relaxed);
                summaries.iter_mut().for_each(|known| known.extend(lost.iter().map(|extent| extent.summary.clone())));
            });
        }
        Ok(())
    }
}
