//! Blocks: hash-linked consecutive records of one stream, stored as the metadata of all records
//! followed by all their segments. So summaries and digests can be read without the segments.

use bytes::{Bytes, BytesMut};
use cbb_format::{ClockReading, FormatError, RecordMetadata, Segment, StoredRecord, Summary, SummaryFlags};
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
    /// Where the write-ahead log has the record, if it is in a memtable.
    pub log_offset: u64,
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
    /// Creates a block of one record.
    #[inline]
    pub fn new(layer: Layer, record: StoredRecord) -> Self {
        let metadata = record.metadata.get_bytes().clone();
        Self {
            layer,
            metadata_length: metadata.len(),
            length: record.get_length(),
            records: smallvec![RecordBytes { metadata, segment: record.segment, log_offset: 0 }],
            summary: record.metadata.summary,
        }
    }

    /// Creates the block of `records`, which were parsed from one.
    pub fn from_records(layer: Layer, records: Vec<StoredRecord>) -> Self {
        let blocks = records.into_iter().map(|record| Self::new(layer, record));
        let append = |mut block: Self, mut next| {
            block.append(&mut next);
            block
        };
        blocks.reduce(append).expect("a block has a record")
    }

    /// Whether `next` continues this block and fits in it.
    pub fn can_append(&self, next: &Self) -> bool {
        self.summary.range.is_continued_by(&next.summary.range)
            && (self.summary.stream, self.layer) == (next.summary.stream, next.layer)
            // A query tells a clean restart from an unclean one by the summaries on its two sides.
            && self.summary.last.boot == next.summary.first.boot
            // A reordering is detected between blocks.
            && can_precede(&self.summary.last, &next.summary.first)
            // A block has the receipt of its last record, by which streams skip it and retention ages it.
            && self.summary.received_at <= next.summary.received_at
            && ![self, next].iter().any(|block| block.summary.flags.intersects(SummaryFlags::EXPIRED))
            && self.records.len() + next.records.len() <= MAX_BLOCK_RECORDS
            && self.length + next.length <= MAX_BLOCK_BYTES
    }

    /// Moves the records of `next`, which continues this block, to its end.
    pub fn append(&mut self, next: &mut Self) {
        self.summary.merge(&next.summary);
        self.metadata_length += next.metadata_length;
        self.length += next.length;
        self.records.reserve_exact(MAX_BLOCK_RECORDS.saturating_sub(self.records.len()));
        self.records.append(&mut next.records);
    }

    /// Appends `next` if that is possible.
    pub fn try_append(&mut self, next: &mut Self) -> bool {
        self.can_append(next).then(|| self.append(next)).is_some()
    }

    pub fn write_metadata(&self, output: &mut BytesMut) {
        (self.records.iter()).for_each(|record| output.extend_from_slice(&record.metadata));
    }

    pub fn write(&self, output: &mut BytesMut) {
        self.write_metadata(output);
        (self.records.iter()).for_each(|record| output.extend_from_slice(&record.segment));
    }

    /// Returns the encoded seals of the last entry and of each entry that ends a zone interval, the latest first.
    pub fn encode_indexed_seals(&self) -> Bytes {
        let has_one_zone_interval = self.summary.zones.len() == 1 && self.summary.first.boot == self.summary.last.boot;
        let records = self.records.iter().rev().take(if has_one_zone_interval { 1 } else { usize::MAX });
        let segments = records.filter_map(|record| Segment::parse_prefix(record.segment.clone()).ok());
        let (mut output, mut zone_interval_start) = (Vec::with_capacity(256), u64::MAX);
        for seal in segments.flat_map(|segment| segment.seals.into_iter().rev()) {
            if seal.body.sequence < zone_interval_start {
                zone_interval_start = seal.body.zone_since_sequence;
                seal.write(&mut output);
            }
        }
        output.into_boxed_slice().into()
    }

    /// Returns the envelope of the segment that holds `sequence`.
    pub fn parse_segment_at(&self, sequence: u64) -> Option<Segment> {
        let parse = |record: &RecordBytes| Segment::parse_prefix(record.segment.clone()).ok();
        self.get_records_from(sequence).iter().filter_map(parse).find(|segment| segment.sequences.last >= sequence)
    }

    /// Returns the records from the one that holds `sequence`, or from an earlier one if some have no digests to count.
    fn get_records_from(&self, sequence: u64) -> &[RecordBytes] {
        let mut first = self.summary.range.sequences.last + 1;
        let start = self.records.iter().rposition(|record| {
            let row = RecordMetadata::iter_unchecked(&record.metadata).next();
            first = first.saturating_sub(row.map_or(0, |row| row.token_digests.len() as u64));
            first <= sequence
        });
        &self.records[start.unwrap_or(0)..]
    }

    /// Returns a copy of the encoded metadata, without most records before `sequence`.
    pub fn encode_metadata_from(&self, sequence: u64) -> Bytes {
        let parts: SmallVec<[&[u8]; MAX_BLOCK_RECORDS]> =
            self.get_records_from(sequence).iter().map(|record| &*record.metadata).collect();
        parts.concat().into()
    }

    /// Returns a copy of the encoded metadata.
    pub fn encode_metadata(&self) -> Bytes {
        let mut output = BytesMut::with_capacity(self.metadata_length);
        self.write_metadata(&mut output);
        output.freeze()
    }
}

/// Parses and checks the metadata part of a block.
pub(crate) fn parse_metadata(bytes: &Bytes) -> Result<Vec<RecordMetadata>, FormatError> {
    let (mut rows, mut offset) = (Vec::<RecordMetadata>::new(), 0);
    while offset < bytes.len() || rows.is_empty() {
        let row = RecordMetadata::parse(&bytes.slice(offset..))?;
        let is_linked = rows.last().is_none_or(|previous| {
            previous.summary.stream == row.summary.stream && previous.summary.range.is_continued_by(&row.summary.range)
        });
        if !is_linked {
            return Err(FormatError::malformed("block", "its records are not consecutive"));
        }
        offset += row.get_bytes().len();
        rows.push(row);
    }
    Ok(rows)
}

/// Parses and checks a whole block.
pub(crate) fn parse_records(bytes: &Bytes, metadata_length: usize) -> Result<Vec<StoredRecord>, FormatError> {
    let mut segments = bytes.clone();
    let rows = parse_metadata(&segments.split_to(metadata_length.min(bytes.len())))?;
    rows.into_iter()
        .map(|metadata| {
            let length = metadata.get_record_length() - metadata.get_bytes().len();
            StoredRecord::from_parts(metadata, segments.split_to(length.min(segments.len())))
        })
        .collect()
}

/// Whether one chain can have an entry with the clocks `earlier` before one with `later`.
pub(crate) fn can_precede(earlier: &ClockReading, later: &ClockReading) -> bool {
    earlier.hlc < later.hlc && (earlier.boot, earlier.monotonic_time) <= (later.boot, later.monotonic_time)
}
