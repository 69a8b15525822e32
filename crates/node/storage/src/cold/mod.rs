//! The store's side of the cold tier.
//!
//! An *object* holds *extents*: for one branch of one stream, consecutive cold blocks and a search
//! tree over them. The store indexes only each extent's root, and reads the rest through a
//! [`ColdTier`]. An imported extent has a generation above 0, so the blocks that it covers become
//! garbage. The `cbb-archive` crate encodes the blocks, and decides what is written and when.

mod assignment;
mod digests;
mod import;
mod import_batch;

use std::sync::Weak;

use cbb_format::{RobotId, SequenceRange, SequenceSet, StoredRecord, StreamKey, Summary, Timestamp};

use crate::ranges::Layer;
use crate::reader::Reader;
use crate::search::{Node, Order, Search};
use crate::{DamageReport, RecordPage, Store, StoreError};

pub use crate::extents::chunks::Chunks;
pub use crate::extents::object::{ColdBlock, Extent, ExtentId, ObjectBuilder};
pub use crate::extents::tier::{ColdError, ColdTier};
pub use crate::object_name::ObjectName;
pub use import_batch::{ImportBatch, ImportCheckpoint};

const FIRST_IMPORT_CHECK_INTERVAL: std::time::Duration = std::time::Duration::from_millis(500);

impl Reader {
    /// As [`Store::get_archived_sequences`].
    pub fn get_archived_sequences(&self, stream: &StreamKey) -> SequenceSet {
        if !self.cold.has_shared_tier() {
            return SequenceSet::default();
        }
        let catalog = self.tables.streams.get_catalog();
        catalog
            .manifest
            .streams
            .get(stream)
            .map(|stream| stream.list_sequences(|layer| layer.generation > 0))
            .unwrap_or_default()
    }

    /// As [`ColdTier::drop_destroyed_extents`].
    pub async fn drop_destroyed_extents(&self, stream: StreamKey, sequences: SequenceRange) -> Result<(), StoreError> {
        let tier = self.cold.get_tier()?;
        self.disk.run_detached(async move { tier.drop_destroyed_extents(stream, sequences).await }).await
    }
}

impl Store {
    /// Imports the new entries of a shared archive's catalogue. If every disk is old, no peer knows of them.
    pub async fn import_shared_catalog(&self) -> Result<(), StoreError> {
        match self.reader.cold.get_tier() {
            Ok(tier) if tier.is_shared() => tier.import_catalog(&[]).await,
            _ => Ok(()),
        }
    }

    /// Connects the cold tier. Only the first call has an effect.
    pub fn attach_cold_tier(&self, tier: Weak<dyn ColdTier>) {
        let _ = self.reader.cold.tier.set(tier);
    }

    /// Returns the sequences of `stream` that other replicas can import from the archive.
    pub fn get_archived_sequences(&self, stream: &StreamKey) -> SequenceSet {
        self.reader.get_archived_sequences(stream)
    }

    /// Whether `error`, of a read of `sequences`, is damage of a shared archive, which no other replica can read either.
    pub fn is_archive_damage(
        &self,
        error: &StoreError,
        stream: &StreamKey,
        sequences: cbb_format::SequenceRange,
    ) -> bool {
        matches!(error, StoreError::Corrupt { .. }) && self.get_archived_sequences(stream).overlaps(sequences)
    }

    /// Whether this store needs data of a lower generation within the range of `extent`, on any branch.
    pub fn has_lower_generation(&self, extent: &Extent) -> bool {
        let catalog = self.reader.tables.streams.get_catalog();
        let indexed = catalog.manifest.streams.get(&extent.summary.stream);
        let sequences = extent.summary.range.sequences;
        // Ranges that are not indexed yet have generation 0.
        let mut held = self.get_ranges(&extent.summary.stream).into_iter();
        held.any(|range| {
            (range.sequences.intersect(&sequences))
                .is_some_and(|part| !indexed.is_some_and(|ranges| ranges.covers_all_branches(extent.generation, part)))
        })
    }

    /// Whether higher generations cover the range of the imported `extent` on every branch.
    pub fn is_extent_superseded(&self, extent: &Extent) -> bool {
        let catalog = self.reader.tables.streams.get_catalog();
        (catalog.manifest.streams.get(&extent.summary.stream))
            .is_some_and(|ranges| ranges.covers_all_branches(extent.generation + 1, extent.summary.range.sequences))
    }

    /// Makes sure that a store that is new or has lost extents has read the whole catalogue, and imports
    /// what it lacks of `archived`, so that history is not copied back from peers.
    pub async fn catch_up_with_archive(&self, archived: &[(StreamKey, SequenceSet)]) -> Result<(), StoreError> {
        let Ok(tier) = self.reader.cold.get_tier() else {
            return Ok(());
        };
        let list_lacking_robots = || -> Vec<RobotId> {
            let is_lacking = |(stream, sequences): &&(StreamKey, SequenceSet)| {
                let held = self.get_ranges(stream).into_iter().map(|range| range.sequences);
                !sequences.subtract(&held.collect()).is_empty()
            };
            archived.iter().filter(is_lacking).map(|(stream, _)| stream.robot).collect()
        };
        if !list_lacking_robots().is_empty() {
            tier.import_catalog(&[]).await?;
        } else if tier.needs_first_import() {
            // The import can start before the adoption of a hung store has failed, which makes it needless.
            let wait_until_needless = async {
                while tier.needs_first_import() {
                    tokio::time::sleep(FIRST_IMPORT_CHECK_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                result = tier.import_catalog(&[]) => result?,
                () = wait_until_needless => {}
            }
        }
        match list_lacking_robots() {
            robots if robots.is_empty() => Ok(()),
            robots if tier.is_shared() => tier.import_catalog(&robots).await,
            _ => Err(StoreError::Archive { reason: "a peer has history in an archive, and this node has none".into() }),
        }
    }

    /// Returns ids that include that of each private object whose unreadable records no peer has supplied yet.
    pub fn list_unrestored_objects(&self) -> Vec<u64> {
        self.reader.tables.streams.get_catalog().list_unrestored_files().into_iter().map(|id| id.0).collect()
    }

    /// Returns what the last [`Store::import_extents`] stored, without a position if extents were lost since.
    pub fn get_import_checkpoint(&self) -> ImportCheckpoint {
        let catalog = self.reader.tables.streams.get_catalog();
        let position = catalog.manifest.import_position.clone().filter(|position| !position.is_empty());
        ImportCheckpoint { position, extent_loss_count: catalog.extent_loss_count }
    }

    /// Applies `batch`, and durably stores the position of `checkpoint` in the same step. It fails if
    /// extents have been lost since the import started.
    pub async fn import_extents(&self, batch: ImportBatch, checkpoint: ImportCheckpoint) -> Result<(), StoreError> {
        let import = import::import_extents(self.reader.clone(), batch, checkpoint);
        self.reader.disk.run_detached(import).await
    }

    /// Returns the extents of `stream` that no higher generation covers, each with its branch, in
    /// ascending order.
    pub async fn list_extents(&self, stream: &StreamKey) -> Result<Vec<(u32, Extent)>, StoreError> {
        let collect = |search: &mut Search<'_>| {
            search.reads_extents = false;
            let layers = (search.snapshot.catalog.manifest.streams.get(&search.snapshot.stream))
                .into_iter()
                .flat_map(|ranges| ranges.iter());
            let cold = layers.filter(|(layer, _)| layer.generation > 0);
            let Some(last) = cold.map(|(_, range)| range.sequences.last).max() else {
                return Ok(Vec::new());
            };
            let is_cold = |node: &Node| node.get_layer().is_none_or(|layer| layer.generation > 0);
            let nodes = search.collect(SequenceRange::new(0, last), is_cold)?;
            Ok(nodes.iter().filter_map(|node| Extent::from_entry(node.get_entry()?)).collect())
        };
        self.reader.search(stream, collect).await
    }

    /// Returns the ranges of `stream` that are in no extent, each with its branch, and each cut
    /// before its first block that was received at `received_before` or later.
    pub async fn list_hot_ranges(
        &self,
        stream: &StreamKey,
        received_before: Timestamp,
    ) -> Result<Vec<(u32, SequenceRange)>, StoreError> {
        let list = move |search: &mut Search<'_>| {
            search.reads_extents = false;
            let manifest = &search.snapshot.catalog.manifest;
            let indexed = manifest.streams.get(&search.snapshot.stream).cloned().unwrap_or_default();
            let mut ranges = Vec::new();
            for &branch in &search.snapshot.branches {
                let select = |is_cold: bool| -> SequenceSet {
                    (indexed.iter())
                        .filter(|(layer, _)| layer.branch == branch && (layer.generation > 0) == is_cold)
                        .map(|(_, range)| range.sequences)
                        .collect()
                };
                // A block without a confirmed receipt must not hold back the older ones behind it.
                let is_recent = |node: &Node| {
                    let received_at = node.get_summary().received_at;
                    received_at >= received_before
                        && node
                            .get_layer()
                            .is_none_or(|layer| layer == Layer::original(branch) && received_at != Timestamp::MAX)
                };
                for &range in select(false).subtract(&select(true)).get_ranges() {
                    let recent = search.find(range, Order::Ascending, is_recent)?;
                    let end = recent.map_or(range.last + 1, |node| node.get_sequences().first);
                    if end > range.first {
                        ranges.push((branch, SequenceRange::new(range.first, end - 1)));
                    }
                }
            }
            Ok(ranges)
        };
        self.reader.search(stream, list).await
    }

    /// Returns the first hot block of `branch` among `sequences` that was received after `time`.
    pub async fn find_hot_block_after(
        &self,
        stream: &StreamKey,
        branch: u32,
        sequences: SequenceRange,
        time: Timestamp,
    ) -> Result<Option<Summary>, StoreError> {
        let find = move |search: &mut Search<'_>| {
            search.reads_extents = false;
            let is_later = |node: &Node| {
                node.get_summary().received_at > time
                    && node.get_layer().is_none_or(|layer| layer == Layer::original(branch))
            };
            Ok(search.find(sequences, Order::Ascending, is_later)?.map(|node| node.get_summary().clone()))
        };
        self.reader.search(stream, find).await
    }

    /// Like [`Store::read_records`], for one branch of [`Store::list_extents`] or [`Store::list_hot_ranges`].
    pub async fn read_branch(
        &self,
        stream: &StreamKey,
        branch: u32,
        sequences: SequenceRange,
        max_bytes: usize,
    ) -> Result<RecordPage, StoreError> {
        self.reader.read_records(stream, Some(branch), sequences, max_bytes).await
    }

    /// Like [`Store::read_records`], without the records of extents. It reads no object.
    pub async fn read_hot_records(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        max_bytes: usize,
    ) -> Result<RecordPage, StoreError> {
        let is_hot = |node: &Node| node.get_layer().is_none_or(|layer| layer.generation == 0);
        self.reader.read_matching_page(stream, is_hot, sequences, None, max_bytes).await
    }

    /// Whether `inner` ends with an entry of `outer` or with its predecessor, or has expired with it.
    pub async fn is_ancestor(&self, inner: &StoredRecord, outer: &StoredRecord) -> Result<bool, StoreError> {
        crate::branching::is_ancestor(&self.reader, inner, outer).await
    }

    /// Rereads and verifies every page and block of `extent`, and handles damage as a read would.
    pub async fn scrub_extent(&self, extent: &Extent) -> Result<Option<DamageReport>, StoreError> {
        self.reader.scrub_extent(extent).await
    }

    /// Reads the root of `extent`, without which none of its records can be found. It handles no damage.
    pub async fn verify_extent_root(&self, extent: &Extent) -> Result<(), ColdError> {
        self.reader.cold.fetch_page(&extent.to_entry(0, Default::default())).await.map(drop)
    }

    /// Returns the entries of the damaged pages and blocks of `extent` that overlap `sequences`. It handles no damage.
    pub async fn find_extent_damage(
        &self,
        extent: &Extent,
        sequences: &SequenceSet,
    ) -> Result<SequenceSet, StoreError> {
        Ok(self.reader.cold.find_damage(extent, sequences).await?)
    }

    /// Like [`Store::verify_extent_root`], for every page and block.
    pub async fn verify_stored_extent(&self, extent: &Extent) -> Result<(), ColdError> {
        self.reader.cold.verify_extent(extent).await.map_err(|failure| failure.1)
    }

    /// Verifies every page and block of `extent` in `object`, which is a candidate for its object's bytes.
    pub async fn verify_extent(&self, extent: &Extent, object: bytes::Bytes) -> Result<(), ColdError> {
        self.reader.cold.with_object(object).verify_extent(extent).await.map_err(|failure| failure.1)
    }
}
