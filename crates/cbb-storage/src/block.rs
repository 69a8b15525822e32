//! Blocks: hash-linked consecutive records of one stream, stored as the metadata of all records
//! followed by all their segments. So summaries and digests can be read without the segments.

use bytes::{Bytes, BytesMut};
use cbb_format::{FormatError, RecordMetadata, Segment, StoredRecord, Summary};
use smallvec::{SmallVec, smallvec};

use crate::ranges::Layer;

/// With a seal every 100 ms, a block spans at most about three seconds.
const MAX_BLOCK_RECORDS: usize = 32;
const MAX_BLOCK_BYTES: usize = 256 << 10;

/// An encoded record: its metadata and its segment.
#[derive(Debug, Clone)]
pub(crate) struct RecordBytes {
    pub metadata: Bytes,
    pub segment: Bytes,
}

/// A block in memory.
#[derive(Debug, Clone)]
pub(crate) struct Block {
    pub summary: Summary,
    pub layer: Layer,
    pub records: SmallVec<[RecordBytes; 1]>,
    pub metadata_length: usize,
    pub length: usize,
}

impl Block {
    pub fn new(summary: Summary, layer: Layer, record: RecordBytes) -> Self {
        Self {
            summary,
            layer,
            metadata_length: record.metadata.len(),
            length: record.metadata.len() + record.segment.len(),
            records: smallvec![record],
        }
    }

    /// Whether a record of `length` bytes continues this block and fits in it.
    pub fn can_append(&self, summary: &Summary, layer: Layer, length: usize) -> bool {
        self.summary.range.is_continued_by(&summary.range)
            && (self.summary.stream, self.layer) == (summary.stream, layer)
            && self.records.len() < MAX_BLOCK_RECORDS
            && self.length + length <= MAX_BLOCK_BYTES
    }

    pub fn append(&mut self, summary: &Summary, record: RecordBytes) {
        self.summary.merge(summary);
        self.metadata_length += record.metadata.len();
        self.length += record.metadata.len() + record.segment.len();
        self.records.push(record);
    }

    pub fn write_metadata(&self, output: &mut BytesMut) {
        (self.records.iter()).for_each(|record| output.extend_from_slice(&record.metadata));
    }

    pub fn write(&self, output: &mut BytesMut) {
        self.write_metadata(output);
        (self.records.iter()).for_each(|record| output.extend_from_slice(&record.segment));
    }

    /// Returns the encoded seal of the last entry, or nothing.
    pub fn encode_final_seal(&self) -> Bytes {
        let last_record = &self.records[self.records.len() - 1];
        let segment = Segment::parse_prefix(last_record.segment.clone()).ok();
        let mut output = Vec::new();
        if let Some(seal) = segment.as_ref().and_then(Segment::get_final_seal) {
            output.reserve(256);
            seal.write(&mut output);
        }
        output.into_boxed_slice().into()
    }

    /// Returns a copy of the encoded metadata.
    pub fn encode_metadata(&self) -> Bytes {
        let mut output = BytesMut::with_capacity(self.metadata_length);
        self.write_metadata(&mut output);
        output.freeze()
    }
}

/// Splits `record` into its summary and its encoding.
pub(crate) fn split_record(record: StoredRecord) -> (Summary, RecordBytes) {
    let bytes = RecordBytes {
        metadata: record.metadata.get_bytes().clone(),
        segment: record.segment,
    };
    (record.metadata.summary, bytes)
}

/// Groups consecutive records into blocks, in the order given.
pub(crate) fn group_records(
    records: impl IntoIterator<Item = (Layer, StoredRecord)>,
) -> Vec<Block> {
    let mut blocks: Vec<Block> = Vec::new();
    for (layer, record) in records {
        let length = record.get_length();
        let (summary, bytes) = split_record(record);
        match blocks.last_mut() {
            Some(block) if block.can_append(&summary, layer, length) => {
                block.append(&summary, bytes);
            }
            _ => blocks.push(Block::new(summary, layer, bytes)),
        }
    }
    blocks
}

/// Parses and checks the metadata part of a block.
pub(crate) fn parse_metadata(bytes: &Bytes) -> Result<Vec<RecordMetadata>, FormatError> {
    let (mut rows, mut offset) = (Vec::<RecordMetadata>::new(), 0);
    while offset < bytes.len() || rows.is_empty() {
        let row = RecordMetadata::parse(&bytes.slice(offset..))?;
        let is_linked = rows.last().is_none_or(|previous| {
            previous.summary.stream == row.summary.stream
                && previous.summary.range.is_continued_by(&row.summary.range)
        });
        if !is_linked {
            return Err(FormatError::malformed(
                "block",
                "its records are not consecutive",
            ));
        }
        offset += row.get_bytes().len();
        rows.push(row);
    }
    Ok(rows)
}

/// Parses and checks a whole block.
pub(crate) fn parse_records(
    bytes: &Bytes,
    metadata_length: usize,
) -> Result<Vec<StoredRecord>, FormatError> {
    let mut segments = bytes.clone();
    let rows = parse_metadata(&segments.split_to(metadata_length.min(bytes.len())))?;
    rows.into_iter()
        .map(|metadata| {
            let length = metadata.get_record_length() - metadata.get_bytes().len();
            StoredRecord::from_parts(metadata, segments.split_to(length.min(segments.len())))
        })
        .collect()
}
