//! Reads one block. Every byte is checked before it is returned.

use bytes::{Bytes, BytesMut};
use cbb_format::{FormatError, RecordMetadata, StoredRecord, Summary};

use crate::block::{parse_metadata, parse_records};
use crate::disk::Disk;
use crate::error::ReadError;
use crate::search::Node;

/// The assumed ratio of a cold block's decoded size to its stored size.
const COLD_EXPANSION_FACTOR: usize = 3;

/// What is read of each record: all of it, or its metadata.
pub(crate) trait RecordPart: Sized + Send + 'static {
    const IS_METADATA: bool;

    fn parse_block(bytes: &Bytes, metadata_length: usize) -> Result<Vec<Self>, FormatError>;

    fn from_record(record: &StoredRecord) -> Self;

    fn summary(&self) -> &Summary;
}

impl RecordPart for StoredRecord {
    const IS_METADATA: bool = false;

    fn parse_block(bytes: &Bytes, metadata_length: usize) -> Result<Vec<Self>, FormatError> {
        parse_records(bytes, metadata_length)
    }

    fn from_record(record: &StoredRecord) -> Self {
        record.clone()
    }

    fn summary(&self) -> &Summary {
        self.get_summary()
    }
}

impl RecordPart for RecordMetadata {
    const IS_METADATA: bool = true;

    fn parse_block(bytes: &Bytes, _: usize) -> Result<Vec<Self>, FormatError> {
        parse_metadata(bytes)
    }

    fn from_record(record: &StoredRecord) -> Self {
        record.metadata.clone()
    }

    fn summary(&self) -> &Summary {
        &self.summary
    }
}

fn get_metadata_length(node: &Node) -> usize {
    match node {
        Node::Memory(block) => block.metadata_length,
        Node::Stored(page, index) => page[*index].get_metadata_length().unwrap_or(0) as usize,
    }
}

pub(crate) fn get_read_length<T: RecordPart>(node: &Node) -> usize {
    match node {
        Node::Stored(page, index) if page[*index].object.is_some() => {
            page[*index].location.length as usize * COLD_EXPANSION_FACTOR
        }
        _ if T::IS_METADATA => get_metadata_length(node),
        Node::Memory(block) => block.length,
        Node::Stored(page, index) => page[*index].location.length as usize,
    }
}

/// Parses the bytes of the block `node`, and checks that they are what the index describes.
pub(crate) fn decode_block<T: RecordPart>(node: &Node, bytes: &Bytes) -> Result<Vec<T>, ReadError> {
    let rows = T::parse_block(bytes, get_metadata_length(node)).map_err(ReadError::damaged)?;
    check_block_ends(node.get_summary(), rows)
}

/// Returns `rows` if they start and end as `expected` does.
pub(crate) fn check_block_ends<T: RecordPart>(expected: &Summary, rows: Vec<T>) -> Result<Vec<T>, ReadError> {
    let ends = rows.first().zip(rows.last()).map(|(first, last)| {
        let (first, last) = (first.summary(), last.summary());
        (first.stream, first.range.previous_hash, last.range.last_hash)
    });
    if ends != Some((expected.stream, expected.range.previous_hash, expected.range.last_hash)) {
        return Err(ReadError::damaged("the block holds other records than its index names"));
    }
    Ok(rows)
}

impl Disk {
    /// Returns the bytes of `node` if they are in memory. Those of the memtable are copied, so that
    /// a slow reader does not pin its large buffers.
    pub fn get_cached_bytes<T: RecordPart>(&self, node: &Node) -> Option<Bytes> {
        match node {
            Node::Memory(block) if T::IS_METADATA => Some(block.encode_metadata()),
            Node::Memory(block) => {
                let mut bytes = BytesMut::with_capacity(block.length);
                block.write(&mut bytes);
                Some(bytes.freeze())
            }
            Node::Stored(page, index) if T::IS_METADATA => self.metadata_cache.get(&page[*index].location),
            Node::Stored(..) => None,
        }
    }

    /// Reads and checks one block. It blocks.
    pub fn read_block<T: RecordPart>(&self, node: &Node) -> Result<Vec<T>, ReadError> {
        if let Some(bytes) = self.get_cached_bytes::<T>(node) {
            return decode_block(node, &bytes);
        }
        let entry = node.get_entry().expect("memtable blocks are cached");
        let bytes = self.directory.read_block_range(entry, 0..get_read_length::<T>(node) as u32)?;
        let rows = decode_block(node, &bytes)?;
        if T::IS_METADATA {
            self.cache_metadata(entry.location, Bytes::copy_from_slice(&bytes));
        }
        Ok(rows)
    }
}
