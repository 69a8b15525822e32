//! The layout of an object: for each extent, its blocks, their token digests, and the pages of its tree.

use std::sync::Arc;

use bytes::Bytes;
use cbb_format::codec::compute_checksum;
use cbb_format::{StoredRecord, Summary};
use serde::{Deserialize, Serialize};

use crate::block::Block;
use crate::directory::{FileId, Location};
use crate::extents::chunks::Chunks;
use crate::index::{Entry, Target, TimeBounds, append_tree};
use crate::object_name::ObjectName;
use crate::ranges::Layer;

/// An object's id, and the offset of an extent in it.
pub type ExtentId = (u64, u64);

/// Consecutive records, encoded by the cold tier.
#[derive(Debug, Clone)]
pub struct ColdBlock {
    entry: Entry,
    bytes: Vec<u8>,
    digests: Option<Vec<u8>>,
}

/// Returns the encoded token digests of a block, or `None` if any of `records` has no digests.
fn encode_digests(records: &[StoredRecord]) -> Option<Vec<u8>> {
    let parts: Vec<&[u8]> = records.iter().map(|record| record.metadata.get_token_digests().as_flattened()).collect();
    let digests = parts.iter().all(|part| !part.is_empty()).then(|| parts.concat())?;
    Some([&compute_checksum(&digests).to_le_bytes(), &digests[..]].concat())
}

impl ColdBlock {
    /// Creates the block whose `bytes` decode to `records`, of which each continues the one before.
    pub fn new(records: Vec<StoredRecord>, bytes: Vec<u8>) -> Self {
        let (layer, digests) = (Layer::default(), encode_digests(&records));
        let entry = Entry::for_block(&Block::from_records(layer, records), Location::default());
        Self { entry, bytes, digests }
    }

    /// Returns the encoded size.
    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the merged summary of the records.
    pub fn get_summary(&self) -> &Summary {
        &self.entry.summary
    }
}

/// The root of the blocks that one object has of one branch. They leave no hole.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Encloses the blocks.
    pub summary: Summary,
    /// At least 1, and higher than the generation of every extent that this extent replaces.
    pub generation: u32,
    /// Identifies the retention rules and holds that were applied to the records, and dates unconfirmed ones.
    pub policy_tag: u64,
    pub object: Arc<ObjectName>,
    /// The size of the blocks and pages, and of their share of the object's parity.
    pub byte_count: u64,
    times: TimeBounds,
    root: Location,
}

impl Extent {
    /// Returns what distinguishes this extent from the others of its object.
    pub fn get_offset(&self) -> u64 {
        self.root.offset
    }

    pub(crate) fn to_entry(&self, branch: u32, owner: FileId) -> Entry {
        Entry {
            summary: self.summary.clone(),
            times: self.times,
            seals: Bytes::new(),
            target: Target::Extent {
                layer: Layer { branch, generation: self.generation },
                owner,
                policy_tag: self.policy_tag,
                byte_count: self.byte_count,
            },
            location: self.root,
            object: Some(self.object.clone()),
        }
    }

    pub(crate) fn from_entry(entry: &Entry) -> Option<(u32, Self)> {
        let Target::Extent { layer, policy_tag, byte_count, .. } = entry.target else {
            return None;
        };
        let extent = Self {
            summary: entry.summary.clone(),
            generation: layer.generation,
            policy_tag,
            object: entry.object.clone()?,
            byte_count,
            times: entry.times,
            root: entry.location,
        };
        Some((layer.branch, extent))
    }
}

/// Lays out one object in memory.
#[derive(Debug)]
pub struct ObjectBuilder {
    id: FileId,
    bytes: Chunks,
    /// The blocks of the open extent, and their encoded digests.
    blocks: Vec<(Entry, Option<Vec<u8>>)>,
    extents: Vec<Extent>,
}

impl ObjectBuilder {
    /// Starts an object. `id` must be random, because it keys the caches.
    pub fn new(id: u64) -> Self {
        Self { id: FileId(id), bytes: Chunks::default(), blocks: Vec::new(), extents: Vec::new() }
    }

    /// Returns the id given to [`ObjectBuilder::new`].
    pub fn get_id(&self) -> u64 {
        self.id.0
    }

    /// Returns the size so far.
    pub fn get_length(&self) -> usize {
        self.bytes.get_length()
    }

    /// Adds `block` to the open extent, which it must continue or overlap.
    pub fn push_block(&mut self, ColdBlock { mut entry, bytes, digests }: ColdBlock) {
        entry.location = Location { file: self.id, offset: self.get_length() as u64, length: bytes.len() as u32 };
        self.bytes.push(bytes.into());
        self.blocks.push((entry, digests));
    }

    /// Ends the open extent, if it has a block. `compute_tag` gets the extent's summary.
    pub fn finish_extent(&mut self, generation: u32, compute_tag: impl FnOnce(&Summary) -> u64) {
        let Some(start) = self.blocks.first().map(|(block, _)| block.location.offset) else {
            return;
        };
        let (index_offset, mut index) = (self.get_length(), Vec::new());
        let append_digests = |(entry, digests): (Entry, Option<Vec<u8>>)| {
            let digest_offset = digests.is_some().then_some((index_offset + index.len()) as u64);
            index.extend(digests.unwrap_or_default());
            Entry { target: Target::ColdBlock { layer: Layer::default(), digest_offset }, ..entry }
        };
        let blocks = self.blocks.drain(..).map(append_digests).collect();
        let target = Target::ColdPage { layer: Layer::default() };
        let root = append_tree(self.id, blocks, target, index_offset, &mut index);
        self.bytes.push(index.into());
        self.extents.push(Extent {
            policy_tag: compute_tag(&root.summary),
            summary: root.summary,
            generation,
            object: Arc::default(),
            byte_count: self.bytes.get_length() as u64 - start,
            times: root.times,
            root: root.location,
        });
    }

    /// Returns the object and its finished extents, whose `object` the caller sets after the upload.
    pub fn finish(self) -> (Chunks, Vec<Extent>) {
        (self.bytes, self.extents)
    }
}
