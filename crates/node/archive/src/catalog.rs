//! The catalogue: for each shard, numbered immutable entries that name verified extents.
//!
//! Writing an entry commits its objects. Entries commute, because generations decide which extent
//! replaces which, so two primaries need no lock and the store needs no conditional write. An
//! object does not say where its extents are, so each entry is stored twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cbb_format::ShardId;
use cbb_storage::cold::Extent;
use cbb_storage::{DamageKind, DamageReport};
use futures::{Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::envelope::decode_envelope;
use crate::local_node::LocalNode;
use crate::{ArchiveError, ShardView};

pub(crate) use cbb_storage::cold::ExtentId;

/// A listing starts this many numbers back, to find the entry of a second, slower primary.
const LISTING_OVERLAP: u64 = 16;
/// The prefixes of the two copies, in the order in which they are written.
pub(crate) const COPY_PREFIXES: [&str; 2] = ["catalog", "mirror"];
pub(crate) const MAX_CONCURRENT_READS: usize = 16;
/// Several days of passes.
const MAX_RECENT_ENTRIES: usize = 256;

/// Stored with the position. Releases that stored none could put two branches of a fork on one, so their index is checked.
pub(crate) const IMPORT_VERSION: u32 = 1;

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
pub(crate) struct Cursor(pub(crate) BTreeSet<EntryName>);

impl Cursor {
    pub(crate) fn get_listing_start(&self) -> u64 {
        self.0.last().map_or(0, |name| name.0.saturating_sub(LISTING_OVERLAP))
    }

    pub(crate) fn select_new_entries(&self, names: Vec<EntryName>) -> Vec<EntryName> {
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
    pub(crate) cursors: BTreeMap<(ShardId, ShardId), Cursor>,
}

/// Lists, reads and writes catalogue entries.
pub(crate) struct Catalog {
    node: Arc<LocalNode>,
}

impl Catalog {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone() })
    }

    pub fn get_position(&self) -> Position {
        let bytes = self.node.store.get_import_checkpoint().position;
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default()
    }

    /// Whether the stored position was reached since the latest restore. An earlier one has passed the
    /// extents of robots that the cluster did not know then. The restoration's id and [`IMPORT_VERSION`] follow the position.
    pub fn is_position_current(&self) -> bool {
        self.node.store.get_import_checkpoint().position.is_some_and(|bytes| {
            postcard::from_bytes::<(Position, Option<u64>, u32)>(&bytes)
                .is_ok_and(|(_, id, version)| (id, version) == (self.node.cluster.get_restoration_id(), IMPORT_VERSION))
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
            let current = self.node.objects.list(prefix, Some(start)).await?;
            let noncurrent = self.node.objects.list_noncurrent_paths(prefix, Some(start)).await?;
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
        let Some(known) = self.node.cluster.list_restored_shards() else {
            return Ok(Vec::new());
        };
        let mut names = BTreeSet::new();
        for prefix in COPY_PREFIXES {
            names.extend(self.node.objects.list_directories(prefix).await?);
        }
        Ok(names.iter().filter_map(|name| name.parse().ok().map(ShardId)).filter(|id| !known.contains(id)).collect())
    }

    /// Returns the shards whose catalogues can have history of the robots of `shard`.
    pub async fn list_sources(&self, shard: &ShardView) -> Result<Vec<ShardId>, ArchiveError> {
        Ok([&shard.ancestors[..], &[shard.id], &self.list_forgotten_shards().await?].concat())
    }

    /// Returns the copy of an entry at `path`, with its encoding.
    pub async fn read_entry_copy(&self, path: &str) -> Result<(CatalogEntry, Bytes), ArchiveError> {
        let bytes = self.node.objects.read(path).await?;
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
                if let Some(version) = self.node.objects.read_noncurrent(path, decode).await? {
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
        self.node.cluster.report_damage(DamageReport { kind: DamageKind::Archive, path, reason, ranges: Vec::new() });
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
        for path in EntryName(number, self.node.platform.generate_random()).to_paths(shard) {
            self.node.objects.write_verified(path, bytes.clone()).await?;
        }
        Ok(())
    }
}
