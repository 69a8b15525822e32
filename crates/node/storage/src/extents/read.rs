//! Reads the pages and blocks of extents.

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use bytes::{Buf, Bytes};
use cbb_format::codec::verify_checksum;
use cbb_format::{SequenceRange, SequenceSet, StoredRecord};
use cbb_platform::{Platform, WorkClass};
use futures::{StreamExt, TryStreamExt, stream};

use crate::block_read::check_block_ends;
use crate::cache::WeightedCache;
use crate::directory::{FileId, Location};
use crate::error::ReadError;
use crate::extents::object::Extent;
use crate::extents::tier::{ColdError, ColdTier};
use crate::index::{Entry, Page, Target, decode_page};

/// Digests that are closer than this are read with one request.
const MAX_SKIPPED_BYTES: u64 = 64 << 10;
const MAX_CONCURRENT_SCRUB_READS: usize = 8;

/// Returns the start and the end of the encoded digests of `block` in its object.
fn locate_digests(block: &Entry) -> Option<(&Entry, u64, u64)> {
    let Target::ColdBlock { digest_offset: Some(offset), .. } = block.target else {
        return None;
    };
    Some((block, offset, offset + (1 + block.get_sequences().get_count()) * size_of::<u32>() as u64))
}

fn describe_hole(sequence: u64) -> ColdError {
    ColdError::Damaged(format!("the extent lacks sequence={sequence}"))
}

fn describe_damage(entry: &Entry, error: ReadError) -> ColdError {
    let reason = error.into_reason().unwrap_or_else(|error| error.to_string());
    ColdError::Damaged(format!("bytes at offset={}: {reason}", entry.location.offset))
}

pub(crate) struct ColdReader {
    platform: Platform,
    pub tier: OnceLock<Weak<dyn ColdTier>>,
    block_cache: WeightedCache<Location, Arc<[StoredRecord]>>,
    /// If present, every read is of these bytes.
    object: Option<Bytes>,
}

impl ColdReader {
    pub fn new(platform: Platform, cache_bytes: usize) -> Self {
        Self { platform, tier: OnceLock::new(), block_cache: WeightedCache::new(cache_bytes), object: None }
    }

    /// Returns a reader of `object`, which is in memory.
    pub fn with_object(&self, object: Bytes) -> Self {
        Self { tier: self.tier.clone(), object: Some(object), ..Self::new(self.platform.clone(), 0) }
    }

    pub fn get_tier(&self) -> Result<Arc<dyn ColdTier>, ColdError> {
        self.tier.get().and_then(Weak::upgrade).ok_or_else(|| ColdError::Unavailable("this node has no archive".into()))
    }

    pub fn has_shared_tier(&self) -> bool {
        self.get_tier().is_ok_and(|tier| tier.is_shared())
    }

    async fn fetch_range(&self, entry: &Entry, range: Range<u64>) -> Result<Bytes, ColdError> {
        match &self.object {
            None => {
                self.get_tier()?.read_bytes(entry.object.as_ref().expect("a cold entry has an object"), range).await
            }
            Some(object) if range.end <= object.len() as u64 => {
                Ok(object.slice(range.start as usize..range.end as usize))
            }
            Some(object) => Err(ColdError::Damaged(format!("the object is truncated to {} bytes", object.len()))),
        }
    }

    async fn fetch_bytes(&self, entry: &Entry) -> Result<Bytes, ColdError> {
        let start = entry.location.offset;
        self.fetch_range(entry, start..start.saturating_add(entry.location.length.into())).await
    }

    /// Reads every page, digest and block of `extent`, and returns the first that fails.
    pub async fn verify_extent(&self, extent: &Extent) -> Result<(), Box<(Entry, ColdError)>> {
        let mut level = vec![extent.to_entry(0, FileId::default())];
        while !level.is_empty() {
            self.fetch_digests(&level).await.map_err(|error| Box::new((level[0].clone(), error)))?;
            let check = |entry: Entry| async move {
                let children = match entry.target {
                    Target::ColdBlock { .. } => {
                        self.fetch_block(&entry, WorkClass::Background).await.map(|_| Vec::new())
                    }
                    _ => self.fetch_page(&entry).await.map(|page| page.to_vec()),
                };
                children.map_err(|error| Box::new((entry, error)))
            };
            level = stream::iter(level).map(check).buffered(MAX_CONCURRENT_SCRUB_READS).try_concat().await?;
        }
        Ok(())
    }

    /// Returns the entries of those pages and blocks of `extent` that overlap `sequences` and are damaged.
    pub async fn find_damage(&self, extent: &Extent, sequences: &SequenceSet) -> Result<SequenceSet, ColdError> {
        let (mut entries, mut damaged) = (vec![extent.to_entry(0, FileId::default())], SequenceSet::default());
        while let Some(entry) = entries.pop() {
            let children = match entry.target {
                Target::ColdBlock { .. } => self.fetch_block(&entry, WorkClass::Repair).await.map(|_| Page::default()),
                _ => self.fetch_page(&entry).await,
            };
            match children {
                Ok(page) => {
                    entries.extend(page.iter().filter(|child| sequences.overlaps(child.get_sequences())).cloned())
                }
                Err(ColdError::Damaged(_)) => damaged.insert(entry.get_sequences()),
                Err(error) => return Err(error),
            }
        }
        Ok(damaged)
    }

    /// Fetches the children of `parent`, which inherit its object and its layer on this node.
    pub async fn fetch_page(&self, parent: &Entry) -> Result<Page, ColdError> {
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

    pub async fn fetch_block(&self, entry: &Entry, class: WorkClass) -> Result<Vec<StoredRecord>, ColdError> {
        let (bytes, tier) = (self.fetch_bytes(entry).await?, self.get_tier()?);
        let result = self.platform.run_blocking(class, move || tier.decode_block(&bytes)).await;
        (result.map_err(ReadError::damaged))
            .and_then(|records| check_block_ends(&entry.summary, records))
            .map_err(|error| describe_damage(entry, error))
    }

    /// Returns the records of a cold block, from the cache if possible.
    pub async fn read_block(&self, entry: &Entry) -> Result<Arc<[StoredRecord]>, ColdError> {
        if let Some(records) = self.block_cache.get(&entry.location) {
            return Ok(records);
        }
        let records: Arc<[_]> = self.fetch_block(entry, WorkClass::Query).await?.into();
        let weight = records.iter().map(StoredRecord::get_length).sum::<usize>();
        (self.block_cache).insert(entry.location, records.clone(), weight + size_of_val(&*records));
        Ok(records)
    }

    /// Returns the block of `extent` that has `sequence`, without using the store's indexes.
    pub async fn read_extent_block(&self, extent: &Entry, sequence: u64) -> Result<Arc<[StoredRecord]>, ColdError> {
        let mut entry = extent.clone();
        while !matches!(entry.target, Target::ColdBlock { .. }) {
            let page = self.fetch_page(&entry).await?;
            let child = page.iter().find(|child| child.get_sequences().contains(sequence));
            entry = child.ok_or_else(|| describe_hole(sequence))?.clone();
        }
        self.read_block(&entry).await
    }

    /// Returns the record of [`ColdReader::read_extent_block`] that has `sequence`.
    pub async fn read_extent_record(&self, extent: &Entry, sequence: u64) -> Result<StoredRecord, ColdError> {
        let records = self.read_extent_block(extent, sequence).await?;
        let is_match = |record: &&StoredRecord| record.get_summary().range.sequences.contains(sequence);
        records.iter().find(is_match).cloned().ok_or_else(|| describe_hole(sequence))
    }

    /// Returns the sequences and the checked digests of those of `blocks` that have any.
    pub async fn fetch_digests(&self, blocks: &[Entry]) -> Result<Vec<(SequenceRange, Bytes)>, ColdError> {
        let (spans, mut results) = (Vec::from_iter(blocks.iter().filter_map(locate_digests)), Vec::new());
        let groups = Vec::from_iter(spans.chunk_by(|(left, _, end), (right, start, _)| {
            left.location.file == right.location.file && (*end..end + MAX_SKIPPED_BYTES).contains(start)
        }));
        for group in groups {
            let ((first, offset, _), (_, _, group_end)) = (group[0], group[group.len() - 1]);
            let bytes = self.fetch_range(first, offset..group_end).await?;
            for (block, start, end) in group {
                let mut digests = bytes.slice((start - offset) as usize..(end - offset) as usize);
                let checksum = digests.get_u32_le();
                verify_checksum("token digests", &digests, checksum)
                    .map_err(|error| ColdError::Damaged(format!("bytes at offset={start}: {error}")))?;
                results.push((block.get_sequences(), digests));
            }
        }
        Ok(results)
    }
}
