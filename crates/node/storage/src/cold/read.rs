//! Reads the pages and blocks of extents.

use std::sync::Arc;

use bytes::Bytes;
use cbb_format::{SequenceRange, StoredRecord};
use cbb_platform::WorkClass;
use futures::{StreamExt, TryStreamExt, stream};

use super::import::IMPORT_SCOPE;
use super::{ColdError, Extent};
use crate::directory::FileId;
use crate::error::ReadError;
use crate::index::{Entry, Page, Search, Target, decode_page};
use crate::read::check_block_ends;
use crate::shared::Shared;
use crate::{DamageKind, DamageReport, StoreError};

const MAX_CONCURRENT_SCRUB_READS: usize = 8;

fn describe_damage(entry: &Entry, error: ReadError) -> ColdError {
    let reason = error.into_reason().unwrap_or_else(|error| error.to_string());
    ColdError::Damaged(format!("bytes at offset={}: {reason}", entry.location.offset))
}

impl Shared {
    async fn fetch_bytes(&self, entry: &Entry) -> Result<Bytes, ColdError> {
        let object = entry.object.as_ref().expect("a cold entry has an object");
        let start = entry.location.offset;
        let range = start..start.saturating_add(entry.location.length.into());
        self.get_cold_tier()?.read_bytes(object, range).await
    }

    /// Fetches the children of `parent`, which inherit its object and its layer on this node.
    pub async fn fetch_cold_page(&self, parent: &Entry) -> Result<Page, ColdError> {
        let bytes = self.fetch_bytes(parent).await?;
        let layer = parent.get_layer().expect("a cold entry has a layer");
        let adopt = |mut child: Entry| {
            child.target = match child.target {
                _ if child.summary.stream != parent.summary.stream => None,
                Target::ColdPage { .. } => Some(Target::ColdPage { layer }),
                Target::ColdBlock { digest_offset, .. } => Some(Target::ColdBlock { layer, digest_offset }),
                _ => None,
            }
            .ok_or_else(|| ReadError::damaged("the page belongs to another extent"))?;
            child.object.clone_from(&parent.object);
            Ok(child)
        };
        decode_page(&bytes)
            .and_then(|children| children.into_iter().map(adopt).collect())
            .map_err(|error| describe_damage(parent, error))
    }

    async fn fetch_cold_block(&self, entry: &Entry, class: WorkClass) -> Result<Vec<StoredRecord>, ColdError> {
        let (bytes, tier) = (self.fetch_bytes(entry).await?, self.get_cold_tier()?);
        let result = self.platform.run_blocking(class, move || tier.decode_block(&bytes)).await;
        (result.map_err(ReadError::damaged))
            .and_then(|records| check_block_ends(&entry.summary, records))
            .map_err(|error| describe_damage(entry, error))
    }

    /// Returns the records of a cold block, from the cache if possible.
    pub async fn read_cold_block(&self, entry: &Entry) -> Result<Arc<[StoredRecord]>, ColdError> {
        if let Some(records) = self.cold_block_cache.get(&entry.location) {
            return Ok(records);
        }
        let records: Arc<[_]> = self.fetch_cold_block(entry, WorkClass::Query).await?.into();
        let weight = records.iter().map(StoredRecord::get_length).sum::<usize>();
        (self.cold_block_cache).insert(entry.location, records.clone(), weight + size_of_val(&*records));
        Ok(records)
    }

    /// Returns the record of `extent` that has `sequence`, without using the store's indexes.
    pub async fn read_extent_record(&self, extent: &Entry, sequence: u64) -> Result<StoredRecord, ColdError> {
        let describe_hole = || ColdError::Damaged(format!("the extent lacks sequence={sequence}"));
        let mut entry = extent.clone();
        while !matches!(entry.target, Target::ColdBlock { .. }) {
            let page = self.fetch_cold_page(&entry).await?;
            let child = page.iter().find(|child| child.get_sequences().contains(sequence));
            entry = child.ok_or_else(describe_hole)?.clone();
        }
        let records = self.read_cold_block(&entry).await?;
        let is_match = |record: &&StoredRecord| record.get_summary().range.sequences.contains(sequence);
        records.iter().find(is_match).cloned().ok_or_else(describe_hole)
    }

    /// Handles a failed read of `entry`. Returns nothing if its extent has been replaced or repaired,
    /// so that the read should start again.
    pub async fn handle_cold_failure(
        self: &Arc<Self>,
        entry: &Entry,
        error: ColdError,
    ) -> Result<Option<DamageReport>, StoreError> {
        Ok(self.repair_extent(entry, error).await?.filter(|report| report.kind != DamageKind::RepairedArchive))
    }

    /// Repairs or discards the extent of `entry`. Returns nothing if it has been replaced.
    async fn repair_extent(
        self: &Arc<Self>,
        entry: &Entry,
        error: ColdError,
    ) -> Result<Option<DamageReport>, StoreError> {
        let ColdError::Damaged(reason) = error else {
            return Err(error.into());
        };
        let tier = self.get_cold_tier()?;
        if tier.is_shared() {
            // Retention on another node may have replaced the extent and deleted its object.
            if IMPORT_SCOPE.try_with(|()| ()).is_ok() {
                // The running import may replace the extent. If not, the next read handles the damage.
                return Err(StoreError::Corrupt { reason });
            }
            // A buffered read that is not being polled must not hold the import's lock.
            let tier = tier.clone();
            self.run_detached(async move { tier.import_catalog(&[]).await }).await?;
        }
        let (stream, sequences, file) = (entry.summary.stream, entry.get_sequences(), entry.location.file);
        let find_extent = move |search: &mut Search<'_>| {
            search.reads_extents = false;
            let nodes = search.collect(SequenceRange::new(sequences.first, sequences.first), |_| true)?;
            let mut entries = nodes.iter().filter_map(|node| node.get_entry());
            Ok(entries.find(|entry| entry.location.file == file).cloned())
        };
        let Some(extent) = self.search_boxed(stream, find_extent).await? else {
            return Ok(None);
        };
        if !tier.is_shared() {
            return Ok(self.discard_blocks(vec![(extent, ReadError::Damaged(reason))]).await?.pop());
        }
        // A repair can outlast the query that found the damage.
        let object = extent.object.unwrap_or_default();
        self.run_detached(async move { Ok(Some(tier.handle_damage(&object, reason).await)) }).await
    }

    pub async fn scrub_extent(self: &Arc<Self>, extent: &Extent) -> Result<Option<DamageReport>, StoreError> {
        let mut level = vec![extent.to_entry(0, FileId::default())];
        while !level.is_empty() {
            if let Err(error) = self.fetch_digests(&level).await {
                return self.repair_extent(&level[0], error).await;
            }
            let check = |entry: Entry| async move {
                let children = match entry.target {
                    Target::ColdBlock { .. } => {
                        (self.fetch_cold_block(&entry, WorkClass::Background).await).map(|_| Vec::new())
                    }
                    _ => self.fetch_cold_page(&entry).await.map(|page| page.to_vec()),
                };
                children.map_err(|error| Box::new((entry, error)))
            };
            let checks = stream::iter(level).map(check).buffered(MAX_CONCURRENT_SCRUB_READS);
            level = match checks.try_concat().await {
                Ok(children) => children,
                Err(failure) => return self.repair_extent(&failure.0, failure.1).await,
            };
        }
        Ok(None)
    }
}
