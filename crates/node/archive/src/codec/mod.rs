//! The encoding of a cold block: consecutive records of one stream, compressed together.
//!
//! Decoding gives back records with the same entries, boundaries, seals, receipts and summaries, so
//! no answer or proof depends on the tier. What can be recomputed is not stored: hashes, summaries,
//! token digests, and the fields of a seal that repeat its entry.
//!
//! A block is a CRC-32C, a kind byte and a body.

mod columns;
mod compression;
mod fields;
mod payloads;
mod range_coder;
mod text_numbers;
mod word_arrays;

use bytes::{Buf, Bytes};
use cbb_format::codec::{compute_checksum, verify_checksum};
use cbb_format::limits::MAX_SEGMENT_ENTRIES;
use cbb_format::{FormatError, Segment, StoredRecord};
use cbb_storage::cold::ColdBlock;
use columns::{Columns, Input, KIND_COLUMNAR, KIND_UNPACKED, decode_inputs};
use compression::FAST_LEVEL;

const FIELD: &str = "cold block";
/// Concatenated stored records: tombstones, and whatever the columnar kind does not reproduce.
const KIND_VERBATIM: u8 = 0;
/// A smaller block continues across a zone change.
const MIN_ZONE_INTERVAL_BLOCK_BYTES: usize = 16 << 10;
/// The configured level is used if it saves this share of a sample, which is taken only if it is a
/// small part of the records.
const MIN_SAVING_PERCENT: usize = 2;
const LEVEL_SAMPLE_BYTES: u64 = 128 << 10;
const MIN_SAMPLED_BYTES: u64 = 12 * LEVEL_SAMPLE_BYTES;

/// Encodes and decodes cold blocks.
#[derive(Debug, Clone, Copy)]
pub struct BlockCodec {
    /// The key of the token digests.
    pub digest_secret: u64,
    /// The zstd level of records for which it saves clearly more than the fastest one.
    pub level: i32,
    /// Records are merged into a block up to this many uncompressed bytes.
    pub block_bytes: usize,
    /// Whether payloads may be rearranged before their compression. Only a benchmark turns that off.
    pub transforms: bool,
}

fn finish_block(kind: u8, body: &[u8]) -> Vec<u8> {
    let mut block = [&[0, 0, 0, 0, kind], body].concat();
    let checksum = compute_checksum(&block[4..]);
    block[..4].copy_from_slice(&checksum.to_le_bytes());
    block
}

impl BlockCodec {
    /// Returns the default settings.
    pub fn new(digest_secret: u64) -> Self {
        Self { digest_secret, level: 3, block_bytes: 512 << 10, transforms: true }
    }

    /// Encodes `records`, which are of one branch and in ascending order. Each block has been
    /// decoded again, and each of its entries and seals compared with those of its records.
    pub fn encode_records(&self, records: Vec<StoredRecord>) -> Vec<ColdBlock> {
        let mut groups: Vec<Vec<StoredRecord>> = Vec::new();
        let (mut byte_count, mut entry_count) = (0, 0);
        for record in records {
            let summary = record.get_summary();
            let segment = Segment::parse(record.segment.clone());
            let length = segment.map_or(0, |segment| segment.get_uncompressed_length());
            let count = summary.range.sequences.get_count() as usize;
            (byte_count, entry_count) = (byte_count + length, entry_count + count);
            let can_follow = |previous: &StoredRecord| {
                // The index proves that a robot was elsewhere only from blocks of one boot, and it
                // has the seal that ends a zone interval only if a block ends there.
                let is_same_boot = previous.get_summary().first.boot == summary.last.boot;
                let is_same_zone_interval = previous.get_summary().last_zone == summary.last_zone;
                previous.get_summary().range.is_continued_by(&summary.range)
                    && is_same_boot
                    // A block ages from the receipt of its last record.
                    && previous.get_summary().received_at <= summary.received_at
                    && (is_same_zone_interval || byte_count - length < MIN_ZONE_INTERVAL_BLOCK_BYTES)
                    && !(previous.is_tombstone() || record.is_tombstone())
                    && byte_count <= self.block_bytes
                    && entry_count <= MAX_SEGMENT_ENTRIES
            };
            match groups.last_mut().filter(|group| group.last().is_some_and(can_follow)) {
                Some(group) => group.push(record),
                None => {
                    (byte_count, entry_count) = (length, count);
                    groups.push(vec![record]);
                }
            }
        }
        let codec = Self { level: self.choose_level(&groups), ..*self };
        groups.into_iter().map(|group| codec.encode_block(group)).collect()
    }

    fn choose_level(&self, groups: &[Vec<StoredRecord>]) -> i32 {
        let sum_payloads =
            |group: &Vec<StoredRecord>| group.iter().map(|record| record.get_summary().payload_bytes).sum::<u64>();
        let is_large = groups.iter().map(sum_payloads).sum::<u64>() >= MIN_SAMPLED_BYTES;
        let Some(group) = groups.iter().max_by_key(|group| sum_payloads(group)).filter(|_| is_large) else {
            return self.level.min(FAST_LEVEL);
        };
        let record_count = (group.len() as u64 * LEVEL_SAMPLE_BYTES).div_ceil(sum_payloads(group));
        let Ok(sample) = decode_inputs(&group[..group.len().min(record_count as usize)]) else {
            return FAST_LEVEL;
        };
        let measure = |level| Self { level, ..*self }.encode_columns(&sample).map_or(0, |body| body.len());
        let is_smaller = measure(self.level) * 100 < measure(FAST_LEVEL) * (100 - MIN_SAVING_PERCENT);
        if is_smaller { self.level } else { FAST_LEVEL }
    }

    fn encode_block(&self, records: Vec<StoredRecord>) -> ColdBlock {
        let encode = |inputs: Vec<Input<'_>>| {
            let body = self.encode_columns(&inputs)?;
            Columns::read(&body, KIND_COLUMNAR).is_ok_and(|columns| columns.matches_inputs(&inputs)).then_some(body)
        };
        let bytes = match decode_inputs(&records).ok().and_then(encode) {
            Some(body) => finish_block(KIND_COLUMNAR, &body),
            None => {
                let parts: Vec<&[u8]> =
                    records.iter().flat_map(StoredRecord::get_parts).map(|part| &part[..]).collect();
                finish_block(KIND_VERBATIM, &parts.concat())
            }
        };
        ColdBlock::new(records, bytes)
    }

    /// Decodes a block and recomputes its hashes.
    pub fn decode_block(&self, block: &Bytes) -> Result<Vec<StoredRecord>, FormatError> {
        let mut body = block.clone();
        let describe_truncation = |_| FormatError::Truncated { field: FIELD };
        let checksum = body.try_get_u32_le().map_err(describe_truncation)?;
        verify_checksum(FIELD, &body, checksum)?;
        match body.try_get_u8().map_err(describe_truncation)? {
            KIND_VERBATIM => StoredRecord::parse_all(&body),
            kind @ KIND_UNPACKED..=KIND_COLUMNAR => self.rebuild_records(&Columns::read(&body, kind)?),
            actual => {
                Err(FormatError::UnsupportedVersion { field: "cold block kind", actual, supported: KIND_COLUMNAR })
            }
        }
    }
}
