//! The body of a columnar block: the packed headers and [`Layout`], the signatures and the payloads.

use cbb_format::codec::Reader;
use cbb_format::limits::MAX_HEADER_SECTION_BYTES;
use cbb_format::system::ANCHOR;
use cbb_format::{
    BoundingBox, Compression, DecodedSegment, Entry, FormatError, Hash, KeyId, Payload, Seal, SealBody, Segment,
    SegmentBuilder, Signature, StoredRecord, StreamKey, Summary, SummaryFlags, TimeInterval, decode_run,
};
use serde::{Deserialize, Serialize};

use super::compression::read_compressed;
use super::fields::{read_fields, write_fields};
use super::payloads::{self, Payloads, TypeColumn};
use super::{BlockCodec, FIELD};

/// As [`KIND_WITHOUT_TEXT`], with zstd in place of packed fields. Only release 0.1.0 wrote it.
pub(super) const KIND_UNPACKED: u8 = 1;
/// As [`KIND_COLUMNAR`], without a text section. Only earlier releases wrote it.
const KIND_WITHOUT_TEXT: u8 = 2;
pub(super) const KIND_COLUMNAR: u8 = 3;
/// This many records are hashed together, which fills the SIMD lanes.
const HASH_BATCH_RECORDS: usize = 16;
/// A row of a rebuilt segment states its payload's length, which takes at most this many more bytes than a zero.
const MAX_EXTRA_ROW_BYTES: usize = 3;

/// What the headers do not tell. Times are relative to the `hlc` of the entry that they concern.
/// [`super::fields`] follows the postcard encoding of this and its rows.
#[derive(Serialize, Deserialize)]
struct Layout {
    stream: StreamKey,
    records: Vec<RecordRow>,
    payload_lengths: Vec<u32>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct RecordRow {
    entry_count: u32,
    receipt_delay: i64,
    flags: SummaryFlags,
    has_digests: bool,
    /// For each anchor entry, whether its beacon was valid.
    valid_anchors: Vec<bool>,
    seals: Vec<SealRow>,
}

#[derive(PartialEq, Serialize, Deserialize)]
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

fn replace_payload_bytes<'a>(mut entry: Entry<'a>, new_bytes: &'a [u8]) -> Entry<'a> {
    if let Payload::Seeded { bytes, .. } | Payload::Salted { bytes, .. } = &mut entry.payload {
        *bytes = new_bytes;
    }
    entry
}

impl RecordRow {
    fn new(record: &StoredRecord, segment: &Segment, decoded: &DecodedSegment) -> Self {
        let (summary, sequences) = (record.get_summary(), segment.sequences);
        let has_anchor = decoded.list_types().any(|event_type| event_type == ANCHOR);
        let entries = has_anchor.then(|| decoded.iter_entries()).into_iter().flatten();
        let anchors = entries.filter(|entry| entry.event_type == ANCHOR);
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
    /// Returns the index of the sealed entry among those of its record, which are `decoded`.
    fn get_entry_index(&self, decoded: &DecodedSegment) -> Result<usize, FormatError> {
        (decoded.get_entry_count().checked_sub(self.later_count as usize + 1))
            .ok_or_else(|| FormatError::malformed(FIELD, "a seal is outside its record"))
    }

    fn restore(&self, decoded: &DecodedSegment, hash: Hash, signature: Signature) -> Result<Seal, FormatError> {
        let index = self.get_entry_index(decoded)?;
        let Entry { header, zone, .. } = decoded.get_entry(index);
        let body = SealBody {
            chain: decoded.get_chain(),
            sequence: header.sequence,
            hash,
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

/// A record that ingest has verified, decompressed.
pub(super) struct Input<'a> {
    record: &'a StoredRecord,
    segment: Segment,
    decoded: DecodedSegment,
}

pub(super) fn decode_inputs(records: &[StoredRecord]) -> Result<Vec<Input<'_>>, FormatError> {
    let mut inputs = Vec::with_capacity(records.len());
    for record in records {
        let (segment, mut decoded) = (Segment::parse(record.segment.clone())?, DecodedSegment::default());
        decoded.decode_unverified(&segment)?;
        inputs.push(Input { record, segment, decoded });
    }
    Ok(inputs)
}

/// The decompressed body of a columnar block.
pub(super) struct Columns {
    layout: Layout,
    header_segment: Segment,
    headers: DecodedSegment,
    /// One for each seal of `layout`.
    signatures: Vec<Signature>,
    payloads: Payloads,
}

impl Columns {
    pub(super) fn read(body: &[u8], kind: u8) -> Result<Self, FormatError> {
        let mut reader = Reader::new(FIELD, body);
        let (layout, header_segment) = match kind {
            KIND_UNPACKED => (read_compressed(&mut reader)?, read_compressed(&mut reader)?),
            _ => read_fields(&mut reader)?,
        };
        let layout: Layout = postcard::from_bytes(&layout).map_err(|error| FormatError::malformed(FIELD, error))?;
        let header_segment = Segment::parse(header_segment.into())?;
        let (mut headers, mut types) = (DecodedSegment::default(), TypeColumn::default());
        headers.decode_headers(&header_segment)?;
        if headers.get_entry_count() != layout.payload_lengths.len() {
            return Err(FormatError::malformed(FIELD, "it has another number of payloads than headers"));
        }
        headers.iter_entries().for_each(|entry| types.push(entry.event_type));
        let seals = layout.records.iter().flat_map(|row| &row.seals);
        let signatures = seals.map(|_| reader.read_array().map(Signature)).collect::<Result<_, _>>()?;
        let payloads = Payloads::read(&mut reader, &types, &layout.payload_lengths, kind > KIND_WITHOUT_TEXT)?;
        reader.finish().map(|()| Self { layout, header_segment, headers, signatures, payloads })
    }

    fn iter_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.headers.iter_entries().zip(self.payloads.iter()).map(|(entry, bytes)| replace_payload_bytes(entry, bytes))
    }

    /// Whether the block has every entry and seal of `inputs`, after the same hash. The hashes, summaries
    /// and digests that a reader computes from them are then those that ingest has verified.
    pub(super) fn matches_inputs(&self, inputs: &[Input<'_>]) -> bool {
        let Summary { stream, range, .. } = *inputs[0].record.get_summary();
        let (mut entries, mut signatures) = (self.iter_entries(), self.signatures.iter());
        let matches_record = |(row, Input { record, segment, decoded }): (&RecordRow, &Input<'_>)| {
            let matches_seal = |((row, seal), signature): ((&SealRow, &Seal), &Signature)| {
                row.restore(decoded, seal.body.hash, *signature).is_ok_and(|restored| restored == *seal)
            };
            *row == RecordRow::new(record, segment, decoded)
                && decoded.iter_entries().all(|entry| entries.next() == Some(entry))
                && row.seals.iter().zip(&segment.seals).zip(&mut signatures).all(matches_seal)
        };
        let header_bytes = self.header_segment.get_uncompressed_length();
        (self.layout.stream, self.header_segment.previous_hash) == (stream, range.previous_hash)
            && header_bytes + MAX_EXTRA_ROW_BYTES * self.headers.get_entry_count() <= MAX_HEADER_SECTION_BYTES
            && self.layout.records.len() == inputs.len()
            && self.layout.records.iter().zip(inputs).all(matches_record)
            && entries.next().is_none()
    }
}

impl BlockCodec {
    /// Returns the body of a columnar block.
    pub(super) fn encode_columns(&self, inputs: &[Input<'_>]) -> Option<Vec<u8>> {
        let Summary { stream, range, .. } = *inputs[0].record.get_summary();
        let mut headers = SegmentBuilder::new(stream.chain, range.sequences.first, range.previous_hash);
        let (mut payloads, mut types) = (Vec::new(), TypeColumn::default());
        for entry in inputs.iter().flat_map(|input| input.decoded.iter_entries()) {
            payloads.push(entry.payload.get_bytes().unwrap_or_default());
            types.push(entry.event_type);
            headers.push_entry(&replace_payload_bytes(entry, &[]));
        }
        let layout = Layout {
            stream,
            records: inputs.iter().map(|input| RecordRow::new(input.record, &input.segment, &input.decoded)).collect(),
            payload_lengths: payloads.iter().map(|payload| payload.len() as u32).collect(),
        };
        let mut body = Vec::with_capacity(inputs.iter().map(|input| input.record.segment.len()).sum());
        let layout_bytes = postcard::to_stdvec(&layout).expect("serialization to a Vec cannot fail");
        write_fields(&headers.finish(Compression::None), &layout_bytes, &mut body)?;
        let seals = inputs.iter().flat_map(|input| &input.segment.seals);
        seals.for_each(|seal| body.extend_from_slice(&seal.signature.0));
        payloads::write_payloads(self, &types, &payloads, &mut body);
        Some(body)
    }

    pub(super) fn rebuild_records(&self, columns: &Columns) -> Result<Vec<StoredRecord>, FormatError> {
        let Columns { layout, header_segment, .. } = columns;
        let (mut entries, mut signatures) = (columns.iter_entries(), columns.signatures.iter());
        let mut builders: [SegmentBuilder; HASH_BATCH_RECORDS] = Default::default();
        let mut decoded: [DecodedSegment; HASH_BATCH_RECORDS] = Default::default();
        let (mut first, mut previous_hash) = (header_segment.sequences.first, header_segment.previous_hash);
        let mut records = Vec::with_capacity(layout.records.len());
        for rows in layout.records.chunks(HASH_BATCH_RECORDS) {
            // A seal contains the hash of its entry, so the entries are hashed without the seals.
            let mut unsealed = Vec::with_capacity(rows.len());
            for (row, builder) in rows.iter().zip(&mut builders) {
                builder.reset(layout.stream.chain, first, previous_hash);
                entries.by_ref().take(row.entry_count as usize).for_each(|entry| builder.push_entry(&entry));
                let segment = Segment::parse(builder.finish(Compression::None))?;
                first = segment.sequences.last + 1;
                unsealed.push(segment);
            }
            decode_run(&unsealed, &mut decoded)?;
            for ((row, builder), decoded) in rows.iter().zip(&mut builders).zip(&decoded) {
                builder.set_previous_hash(previous_hash);
                for (seal, signature) in row.seals.iter().zip(&mut signatures) {
                    let hash = decoded.get_hashes()[seal.get_entry_index(decoded)?];
                    builder.push_seal(&seal.restore(decoded, hash, *signature)?);
                }
                // Uncompressed segments would make the same answer exceed the memory limit only when cold.
                let segment = Segment::parse(builder.finish(Compression::Fast))?;
                let last_hlc = decoded.get_header(decoded.get_entry_count() - 1).hlc;
                let received_at = row.receipt_delay.wrapping_add_unsigned(last_hlc);
                let mut valid_anchors = row.valid_anchors.iter();
                let is_valid = |_: &_| valid_anchors.next() == Some(&true);
                let mut summary = Summary::extract(layout.stream, &segment, decoded, received_at, is_valid);
                summary.flags = row.flags;
                previous_hash = summary.range.last_hash;
                let digest_secret = row.has_digests.then_some(self.digest_secret);
                records.push(StoredRecord::new(summary, &segment, decoded, digest_secret));
            }
        }
        Ok(records)
    }
}

#[cfg(test)]
mod tests {
    use cbb_storage::testing::{DIGEST_SECRET, TestChain};

    use super::*;

    #[test]
    fn no_changed_bit_that_alters_a_record_matches_the_inputs() {
        let (records, codec) = (TestChain::generate(1, 12).build_records(4), BlockCodec::new(DIGEST_SECRET));
        let inputs = decode_inputs(&records).unwrap();
        let mut body = codec.encode_columns(&inputs).unwrap();
        let columns = Columns::read(&body, KIND_COLUMNAR).unwrap();
        assert!(columns.matches_inputs(&inputs));
        let (expected, mut mismatch_count) = (codec.rebuild_records(&columns).unwrap(), 0);
        assert!(expected.iter().map(StoredRecord::get_summary).eq(records.iter().map(StoredRecord::get_summary)));
        for bit in 0..body.len() * 8 {
            body[bit / 8] ^= 1 << (bit % 8);
            match Columns::read(&body, KIND_COLUMNAR) {
                Ok(columns) if columns.matches_inputs(&inputs) => {
                    assert!(codec.rebuild_records(&columns).unwrap() == expected, "bit={bit}");
                }
                result => mismatch_count += usize::from(result.is_ok()),
            }
            body[bit / 8] ^= 1 << (bit % 8);
        }
        assert!(mismatch_count > body.len());
    }
}
