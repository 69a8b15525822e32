//! The encoding of a cold block: consecutive records of one stream, compressed together.
//!
//! Decoding gives back records with the same entries, boundaries, seals, receipts and summaries, so
//! no answer or proof depends on the tier. What can be recomputed is not stored: hashes, summaries,
//! token digests, and the fields of a seal that repeat its entry.
//!
//! A block is a CRC-32C, a kind byte and a body. The body of a columnar block is the compressed
//! [`Layout`], the compressed headers, the signatures and the payloads.

mod compression;
mod payloads;

use bytes::{Buf, Bytes};
use cbb_format::codec::{Reader, compute_checksum, verify_checksum};
use cbb_format::limits::MAX_SEGMENT_ENTRIES;
use cbb_format::{
    BoundingBox, Compression, DecodedSegment, Entry, FormatError, KeyId, Payload, Seal, SealBody, Segment,
    SegmentBuilder, Signature, StoredRecord, StreamKey, Summary, SummaryFlags, TimeInterval, decode_run,
};
use cbb_storage::cold::ColdBlock;
use compression::{FAST_LEVEL, read_compressed, write_compressed};
use serde::{Deserialize, Serialize};

const FIELD: &str = "cold block";
/// Concatenated stored records: tombstones, and whatever the columnar kind does not reproduce.
const KIND_VERBATIM: u8 = 0;
const KIND_COLUMNAR: u8 = 1;
/// A smaller block continues across a zone change.
const MIN_STAY_BLOCK_BYTES: usize = 16 << 10;
/// The configured level is used if it saves this share of a sample, which is taken only if it is a
/// small part of the records.
const MIN_SAVING_PERCENT: usize = 2;
const LEVEL_SAMPLE_BYTES: u64 = 128 << 10;
const MIN_SAMPLED_BYTES: u64 = 12 * LEVEL_SAMPLE_BYTES;
/// This many records are hashed together, which fills the SIMD lanes.
const HASH_BATCH_RECORDS: usize = 16;

/// What the headers do not tell. Times are relative to the `hlc` of the entry that they concern.
#[derive(Serialize, Deserialize)]
struct Layout {
    stream: StreamKey,
    records: Vec<RecordRow>,
    payload_lengths: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
struct RecordRow {
    entry_count: u32,
    receipt_delay: i64,
    flags: SummaryFlags,
    has_digests: bool,
    /// For each anchor entry, whether its beacon was valid.
    valid_anchors: Vec<bool>,
    seals: Vec<SealRow>,
}

#[derive(Serialize, Deserialize)]
struct SealRow {
    /// The number of the record's entries after the sealed one.
    later_count: u32,
    key_id: KeyId,
    zone_since_sequence: u64,
    zone_since_monotonic_time: u64,
    bounds: Option<BoundingBox>,
    /// The start and the width of the estimate.
    time_estimate: Option<(i64, i64)>,
}

/// Encodes and decodes cold blocks.
#[derive(Debug, Clone, Copy)]
pub struct BlockCodec {
    /// The key of the token digests.
    pub digest_secret: u64,
    /// The zstd level of records for which it saves clearly more than the fastest one.
    pub level: i32,
    /// Records are merged into a block up to this many uncompressed bytes.
    pub block_bytes: usize,
    /// Whether payloads of one type and length may be stored column by column.
    pub transposes: bool,
}

fn replace_payload_bytes<'a>(mut entry: Entry<'a>, new_bytes: &'a [u8]) -> Entry<'a> {
    if let Payload::Seeded { bytes, .. } | Payload::Salted { bytes, .. } = &mut entry.payload {
        *bytes = new_bytes;
    }
    entry
}

fn finish_block(kind: u8, body: &[u8]) -> Vec<u8> {
    let mut block = [&[0, 0, 0, 0, kind], body].concat();
    let checksum = compute_checksum(&block[4..]);
    block[..4].copy_from_slice(&checksum.to_le_bytes());
    block
}

impl RecordRow {
    fn new(record: &StoredRecord, segment: &Segment, decoded: &DecodedSegment) -> Self {
        let (summary, sequences) = (record.get_summary(), segment.sequences);
        let entries = decoded.iter_entries();
        let anchors = entries.filter(|entry| entry.event_type == cbb_format::system::ANCHOR);
        let is_valid = |entry: Entry<'_>| summary.anchors.iter().any(|anchor| anchor.sequence == entry.header.sequence);
        let create_row = |Seal { body, key_id, .. }: &Seal| {
            let hlc = decoded.get_header((body.sequence - sequences.first) as usize).hlc;
            SealRow {
                later_count: (sequences.last - body.sequence) as u32,
                key_id: *key_id,
                zone_since_sequence: body.zone_since_sequence,
                zone_since_monotonic_time: body.zone_since_monotonic_time,
                bounds: body.bounds,
                time_estimate: body.time_estimate.map(|TimeInterval { earliest, latest }| {
                    (earliest.wrapping_sub_unsigned(hlc), latest.wrapping_sub(earliest))
                }),
            }
        };
        Self {
            entry_count: decoded.get_entry_count() as u32,
            receipt_delay: summary.received_at.wrapping_sub_unsigned(summary.last.hlc),
            flags: summary.flags,
            has_digests: !record.metadata.get_token_digests().is_empty(),
            valid_anchors: anchors.map(is_valid).collect(),
            seals: segment.seals.iter().map(create_row).collect(),
        }
    }
}

impl SealRow {
    fn restore(&self, decoded: &DecodedSegment, signature: Signature) -> Result<Seal, FormatError> {
        let index = (decoded.get_entry_count().checked_sub(self.later_count as usize + 1))
            .ok_or_else(|| FormatError::malformed(FIELD, "a seal is outside its record"))?;
        let Entry { header, zone, .. } = decoded.get_entry(index);
        let body = SealBody {
            chain: decoded.get_chain(),
            sequence: header.sequence,
            hash: decoded.get_hashes()[index],
            boot: header.boot,
            monotonic_time: header.monotonic_time,
            time_estimate: self.time_estimate.map(|(start, width)| {
                let earliest = start.wrapping_add_unsigned(header.hlc);
                TimeInterval { earliest, latest: earliest.wrapping_add(width) }
            }),
            zone: zone.into(),
            zone_since_sequence: self.zone_since_sequence,
            zone_since_monotonic_time: self.zone_since_monotonic_time,
            bounds: self.bounds,
        };
        Ok(Seal { body, key_id: self.key_id, signature })
    }
}

impl BlockCodec {
    /// Returns the default settings.
    pub fn new(digest_secret: u64) -> Self {
        Self { digest_secret, level: 3, block_bytes: 512 << 10, transposes: true }
    }

    /// Encodes `records`, which are of one branch and in ascending order. Each block has been
    /// decoded again, with every hash recomputed, and compared with its records.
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
                // has the seal that ends a stay only if a block ends there.
                let is_same_boot = previous.get_summary().first.boot == summary.last.boot;
                let is_same_stay = previous.get_summary().last_zone == summary.last_zone;
                previous.get_summary().range.is_continued_by(&summary.range)
                    && is_same_boot
                    && (is_same_stay || byte_count - length < MIN_STAY_BLOCK_BYTES)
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
            |group: &Vec<StoredRecord>| group.iter().map(|it| it.get_summary().payload_bytes).sum::<u64>();
        let is_large = groups.iter().map(sum_payloads).sum::<u64>() >= MIN_SAMPLED_BYTES;
        let Some(group) = groups.iter().max_by_key(|group| sum_payloads(group)).filter(|_| is_large) else {
            return self.level.min(FAST_LEVEL);
        };
        let record_count = (group.len() as u64 * LEVEL_SAMPLE_BYTES).div_ceil(sum_payloads(group));
        let sample = &group[..group.len().min(record_count as usize)];
        let measure = |level| Self { level, ..*self }.encode_columns(sample).map_or(0, |(body, _)| body.len());
        let is_smaller = measure(self.level) * 100 < measure(FAST_LEVEL) * (100 - MIN_SAVING_PERCENT);
        if is_smaller { self.level } else { FAST_LEVEL }
    }

    fn encode_block(&self, records: Vec<StoredRecord>) -> ColdBlock {
        let is_equivalent = |(original, copy): (&StoredRecord, &StoredRecord)| {
            original.get_summary() == copy.get_summary()
                && original.metadata.get_token_digests() == copy.metadata.get_token_digests()
        };
        let is_reproduced = |(body, seals): &(Vec<u8>, Vec<Seal>)| {
            self.decode_columns(body, Compression::None).is_ok_and(|(copies, copied_seals)| {
                *seals == copied_seals
                    && copies.len() == records.len()
                    && records.iter().zip(&copies).all(is_equivalent)
            })
        };
        let bytes = match self.encode_columns(&records).ok().filter(is_reproduced) {
            Some((body, _)) => finish_block(KIND_COLUMNAR, &body),
            None => {
                let parts: Vec<&[u8]> =
                    records.iter().flat_map(StoredRecord::get_parts).map(|part| &part[..]).collect();
                finish_block(KIND_VERBATIM, &parts.concat())
            }
        };
        ColdBlock::new(records, bytes)
    }

    /// Returns the body of a columnar block, and the seals of `records`.
    fn encode_columns(&self, records: &[StoredRecord]) -> Result<(Vec<u8>, Vec<Seal>), FormatError> {
        let Summary { stream, range, .. } = *records[0].get_summary();
        let mut headers = SegmentBuilder::new(stream.chain, range.sequences.first, range.previous_hash);
        let mut layout = Layout { stream, records: Vec::new(), payload_lengths: Vec::new() };
        let (mut seals, mut payloads) = (Vec::<Seal>::new(), Vec::with_capacity(self.block_bytes));
        let (mut decoded, mut types) = (DecodedSegment::default(), payloads::TypeColumn::default());
        for record in records {
            let segment = Segment::parse(record.segment.clone())?;
            decoded.decode_unverified(&segment)?;
            for entry in decoded.iter_entries() {
                let bytes = entry.payload.get_bytes().unwrap_or_default();
                payloads.extend_from_slice(bytes);
                layout.payload_lengths.push(bytes.len() as u32);
                types.push(entry.event_type);
                headers.push_entry(&replace_payload_bytes(entry, &[]));
            }
            layout.records.push(RecordRow::new(record, &segment, &decoded));
            seals.extend(segment.seals);
        }
        let mut body = Vec::new();
        let layout_bytes = postcard::to_stdvec(&layout).expect("serialization to a Vec cannot fail");
        write_compressed(&layout_bytes, self.level, &mut body);
        write_compressed(&headers.finish(Compression::None), self.level, &mut body);
        seals.iter().for_each(|seal| body.extend_from_slice(&seal.signature.0));
        payloads::write_payloads(self, &types, &layout.payload_lengths, &payloads, &mut body);
        Ok((body, seals))
    }

    /// Decodes a block and recomputes its hashes.
    pub fn decode_block(&self, block: &Bytes) -> Result<Vec<StoredRecord>, FormatError> {
        let mut body = block.clone();
        let describe_truncation = |_| FormatError::Truncated { field: FIELD };
        let checksum = body.try_get_u32_le().map_err(describe_truncation)?;
        verify_checksum(FIELD, &body, checksum)?;
        match body.try_get_u8().map_err(describe_truncation)? {
            KIND_VERBATIM => StoredRecord::parse_all(&body),
            // Uncompressed segments would make the same answer exceed the memory limit only when cold.
            KIND_COLUMNAR => Ok(self.decode_columns(&body, Compression::default())?.0),
            actual => {
                Err(FormatError::UnsupportedVersion { field: "cold block kind", actual, supported: KIND_COLUMNAR })
            }
        }
    }

    /// Returns the records of a columnar block, and their seals.
    fn decode_columns(
        &self,
        body: &[u8],
        compression: Compression,
    ) -> Result<(Vec<StoredRecord>, Vec<Seal>), FormatError> {
        let mut reader = Reader::new(FIELD, body);
        let layout: Layout = postcard::from_bytes(&read_compressed(&mut reader)?)
            .map_err(|error| FormatError::malformed(FIELD, error))?;
        let header_segment = Segment::parse(read_compressed(&mut reader)?.into())?;
        let (mut headers, mut types) = (DecodedSegment::default(), payloads::TypeColumn::default());
        headers.decode_headers(&header_segment)?;
        if headers.get_entry_count() != layout.payload_lengths.len() {
            return Err(FormatError::malformed(FIELD, "it has another number of payloads than headers"));
        }
        headers.iter_entries().for_each(|entry| types.push(entry.event_type));
        let seal_count: usize = layout.records.iter().map(|row| row.seals.len()).sum();
        let mut signatures = Reader::new(FIELD, reader.read_bytes(seal_count * size_of::<Signature>())?);
        let payloads = payloads::read_payloads(&mut reader, &types, &layout.payload_lengths)?;
        reader.finish()?;

        let mut payloads = Reader::new(FIELD, &payloads);
        let mut entries = headers.iter_entries().zip(&layout.payload_lengths);
        let mut builders: [SegmentBuilder; HASH_BATCH_RECORDS] = Default::default();
        let mut decoded: [DecodedSegment; HASH_BATCH_RECORDS] = Default::default();
        let (mut first, mut previous_hash) = (header_segment.sequences.first, header_segment.previous_hash);
        let (mut records, mut seals) = (Vec::with_capacity(layout.records.len()), Vec::with_capacity(seal_count));
        for rows in layout.records.chunks(HASH_BATCH_RECORDS) {
            // A seal contains the hash of its entry, so the entries are hashed without the seals.
            let mut unsealed = Vec::with_capacity(rows.len());
            for (row, builder) in rows.iter().zip(&mut builders) {
                builder.reset(layout.stream.chain, first, previous_hash);
                for (entry, length) in entries.by_ref().take(row.entry_count as usize) {
                    builder.push_entry(&replace_payload_bytes(entry, payloads.read_bytes(*length as usize)?));
                }
                let segment = Segment::parse(builder.finish(Compression::None))?;
                first = segment.sequences.last + 1;
                unsealed.push(segment);
            }
            decode_run(&unsealed, &mut decoded)?;
            for ((row, builder), decoded) in rows.iter().zip(&mut builders).zip(&decoded) {
                builder.set_previous_hash(previous_hash);
                for seal in &row.seals {
                    builder.push_seal(&seal.restore(decoded, Signature(signatures.read_array()?))?);
                }
                let segment = Segment::parse(builder.finish(compression))?;
                let last_hlc = decoded.get_header(decoded.get_entry_count() - 1).hlc;
                let received_at = row.receipt_delay.wrapping_add_unsigned(last_hlc);
                let mut valid_anchors = row.valid_anchors.iter();
                let is_valid = |_: &_| valid_anchors.next() == Some(&true);
                let mut summary = Summary::extract(layout.stream, &segment, decoded, received_at, is_valid);
                summary.flags = row.flags;
                previous_hash = summary.range.last_hash;
                let digest_secret = row.has_digests.then_some(self.digest_secret);
                records.push(StoredRecord::new(summary, &segment, decoded, digest_secret));
                seals.extend(segment.seals);
            }
        }
        Ok((records, seals))
    }
}
