//! The nodes of the search trees.

use std::sync::Arc;

use bytes::Bytes;
use cbb_format::{SequenceRange, Summary, Timestamp};
use serde::{Deserialize, Serialize};

use crate::block::Block;
use crate::directory::{FileId, Location};
use crate::object_name::ObjectName;
use crate::ranges::Layer;

/// The children of one entry, or the roots of one index file.
pub(crate) type Page = Arc<[Entry]>;

/// What an entry points to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Target {
    /// A block in a data file.
    Block { layer: Layer, metadata_length: u32 },
    /// A page in an index file.
    Page,
    /// The root page of an extent in an object. `owner` is the level 0 index that imported it.
    Extent { layer: Layer, owner: FileId, policy_tag: u64, byte_count: u64 },
    /// A lower page of an extent.
    ColdPage { layer: Layer },
    /// A block of an extent, and where its token digests are in the object.
    ColdBlock { layer: Layer, digest_offset: Option<u64> },
    /// A block in a data file that was a write-ahead log. Its location has the offset of its first record.
    ScatteredBlock { layer: Layer, metadata_length: u32, records: Arc<[RecordLocation]> },
}

/// Where one record is: its metadata, followed by its segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordLocation {
    pub offset: u64,
    pub metadata_length: u32,
    pub segment_length: u32,
}

/// The summary and location of a block, or of everything below a page.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub summary: Summary,
    pub times: TimeBounds,
    /// The encoded seals that end a block or a zone interval in it. They prove where a robot was, so a
    /// query reads no block of the robots that were elsewhere.
    pub seals: Bytes,
    pub target: Target,
    pub location: Location,
    /// The object that `location` is in, if it is not in a file.
    pub object: Option<Arc<ObjectName>>,
}

/// The proven times by which a window is located.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TimeBounds {
    /// The earliest receipt of a block that has an anchor.
    pub earliest_anchor_receipt: Timestamp,
    /// The highest lower bound that a beacon proves.
    pub latest_beacon: Timestamp,
}

impl TimeBounds {
    pub fn new(block: &Summary) -> Self {
        let beacons = block.anchors.iter().map(|anchor| anchor.proven_earliest);
        Self {
            earliest_anchor_receipt: match block.anchors.is_empty() {
                true => Timestamp::MAX,
                false => block.received_at,
            },
            latest_beacon: beacons.max().unwrap_or(Timestamp::MIN),
        }
    }
}

impl Entry {
    /// Creates the entry of `block`, which is stored at `location`.
    pub fn for_block(block: &Block, location: Location) -> Self {
        Self {
            summary: block.summary.clone(),
            times: TimeBounds::new(&block.summary),
            seals: block.encode_indexed_seals(),
            target: Target::Block { layer: block.layer, metadata_length: block.metadata_length as u32 },
            location,
            object: None,
        }
    }

    /// Creates the entry of a memtable's `block`, whose records stay in `log`.
    pub fn for_scattered_block(block: &Block, log: FileId) -> Self {
        let records = block.records.iter().map(|record| RecordLocation {
            offset: record.log_offset,
            metadata_length: record.metadata.len() as u32,
            segment_length: record.segment.len() as u32,
        });
        let (layer, metadata_length) = (block.layer, block.metadata_length as u32);
        let location = Location { file: log, offset: block.records[0].log_offset, length: block.length as u32 };
        let target = Target::ScatteredBlock { layer, metadata_length, records: records.collect() };
        Self { target, ..Self::for_block(block, location) }
    }

    /// Creates the parent of `children`, which are stored at `location` and are not empty.
    pub fn for_page(children: &[Entry], target: Target, location: Location) -> Self {
        let (mut summary, mut times) = (children[0].summary.clone(), children[0].times);
        summary.anchors = Vec::new();
        for child in &children[1..] {
            summary.enclose(&child.summary);
            times = TimeBounds {
                earliest_anchor_receipt: (times.earliest_anchor_receipt).min(child.times.earliest_anchor_receipt),
                latest_beacon: times.latest_beacon.max(child.times.latest_beacon),
            };
        }
        Self { summary, times, seals: Bytes::new(), target, location, object: None }
    }

    /// Returns this extent on `branch`.
    pub fn with_branch(mut self, branch: u32) -> Self {
        if let Target::Extent { layer, .. } = &mut self.target {
            layer.branch = branch;
        }
        self
    }

    pub fn get_sequences(&self) -> SequenceRange {
        self.summary.range.sequences
    }

    /// Returns the size of the block, or of all blocks and pages of the extent.
    pub fn get_stored_bytes(&self) -> u64 {
        match self.target {
            Target::Extent { byte_count, .. } => byte_count,
            _ => self.location.length.into(),
        }
    }

    /// Returns the size of the metadata, if this is a block in a data file.
    pub fn get_metadata_length(&self) -> Option<u32> {
        match self.target {
            Target::Block { metadata_length, .. } | Target::ScatteredBlock { metadata_length, .. } => {
                Some(metadata_length)
            }
            _ => None,
        }
    }

    /// Returns the layer, unless the entry may span several.
    pub fn get_layer(&self) -> Option<Layer> {
        match self.target {
            Target::Block { layer, .. }
            | Target::ScatteredBlock { layer, .. }
            | Target::Extent { layer, .. }
            | Target::ColdPage { layer }
            | Target::ColdBlock { layer, .. } => Some(layer),
            Target::Page => None,
        }
    }

    /// Returns the file of the manifest on which the entry depends, unless it is inside an extent.
    pub fn get_owner(&self) -> Option<FileId> {
        match self.target {
            Target::Block { .. } | Target::ScatteredBlock { .. } | Target::Page => Some(self.location.file),
            Target::Extent { owner, .. } => Some(owner),
            Target::ColdPage { .. } | Target::ColdBlock { .. } => None,
        }
    }
}

/// Identifies the children of an entry. Cold children inherit its layer, which an import can change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct PageKey {
    pub location: Location,
    layer: Option<Layer>,
}

impl PageKey {
    pub fn new(parent: &Entry) -> Self {
        Self { location: parent.location, layer: parent.get_layer() }
    }
}
