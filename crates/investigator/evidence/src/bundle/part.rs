//! Part sections: pages of streamed entries, which any replica encodes from its stored records and signs.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::{BufMut, Bytes};
use cbb_crypto::sha256;
use cbb_format::codec::{Reader, WriteExt};
use cbb_format::limits::MAX_SEGMENT_BYTES;
use cbb_format::{
    ChainId, ChainRange, DecodedSegment, FormatError, Hash, PublicKey, Segment, SequenceRange, SequenceSet, Signature,
    SigningKey, StoredRecord, StreamClass, StreamKey, Summary, SummaryFlags, widen_to_salt_runs,
};
use serde::{Deserialize, Serialize};

use super::container::{SECTION_PREFIX_BYTES, SectionKind, get_body};
use super::rebatch::{
    SourceSegment, collect_sequences, list_boot_starts, list_undisclosed, slice_segment, write_segments,
};
use crate::segment::LoadedSegment;
use crate::streamed_entries::Page;
use crate::{DecodedRobot, EvidenceSegment, Receipt, Redaction, RobotEvidence, StreamedEntries};

const FIELD: &str = "a part section";
const SIGNATURE_DOMAIN: &[u8] = b"cbb part v2\0";
/// About the size of a segment's envelope with one seal.
const ENVELOPE_BYTES: usize = 270;
/// About the compressed size of a payload. It only balances the parts.
const TYPICAL_PAYLOAD_BYTES: usize = 160;
/// The robot's own segments are sent unless their envelopes exceed one part in this many of their size.
/// Merging them costs several times as much CPU as the rest of an export (`journal/decisions/streaming-exports.md`).
const MAX_ENVELOPE_SHARE: usize = 6;

/// What a replica needs to encode one part section.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartSection {
    /// The stream that holds the entries.
    pub stream: StreamKey,
    page: Page,
    robot: String,
    /// The unlisted entries of the page.
    unlisted: SequenceSet,
    /// The result of [`list_undisclosed`] within the page's salt runs.
    undisclosed: SequenceSet,
    /// Empty unless it can apply to the robot.
    redaction: Redaction,
}

impl StreamedEntries {
    /// Returns the sections of these entries of `robot`.
    pub fn list_sections(&self, robot: &str, redaction: &Redaction) -> Vec<PartSection> {
        let robots = redaction.robots.iter().filter(|name| *name == robot).cloned().collect();
        let redaction = Redaction { types: redaction.types.clone(), robots };
        let undisclosed = list_undisclosed(&self.sequences, &self.unlisted, &SequenceSet::default());
        let describe_page = |&page: &Page| {
            let SequenceRange { first, last } = widen_to_salt_runs([&page.range.sequences]).get_ranges()[0];
            let select_nearby = |set: &SequenceSet| {
                let later = &set.get_ranges()[set.get_ranges().partition_point(|range| range.last < first)..];
                later.iter().take_while(|range| range.first <= last).copied().collect()
            };
            PartSection {
                stream: self.stream,
                page,
                robot: robot.to_owned(),
                unlisted: select_nearby(&self.unlisted),
                undisclosed: select_nearby(&undisclosed),
                redaction: redaction.clone(),
            }
        };
        self.pages.iter().map(describe_page).collect()
    }
}

impl PartSection {
    /// Describes the section with the entries of the stripped segment `loaded`, of which `withheld` have no payload.
    pub(super) fn from_segment(
        stream: StreamKey,
        robot: &DecodedRobot,
        loaded: &LoadedSegment,
        withheld: SequenceSet,
    ) -> Self {
        let (range, boot_starts) = (loaded.decoded.get_range(), list_boot_starts(robot));
        let byte_count =
            range.sequences.get_count().saturating_sub(withheld.get_count()) as usize * TYPICAL_PAYLOAD_BYTES;
        Self {
            stream,
            page: Page { range, earliest: 0, byte_count: byte_count + loaded.segment.get_bytes().len() },
            robot: robot.record.name.clone(),
            undisclosed: list_undisclosed(&[range.sequences].into_iter().collect(), &withheld, &boot_starts),
            unlisted: withheld,
            redaction: Redaction::default(),
        }
    }

    /// Returns the section's entries.
    pub fn get_sequences(&self) -> SequenceRange {
        self.page.range.sequences
    }

    /// Returns a lower bound on the time of those.
    pub fn get_earliest_time(&self) -> i64 {
        self.page.earliest
    }

    /// Returns about how large the section is.
    pub fn estimate_length(&self) -> usize {
        self.page.byte_count
    }

    /// Encodes the section that a manifest lists as `id`, from the ascending `records` that overlap its entries.
    pub fn encode(&self, id: Hash, records: &[StoredRecord], key: &SigningKey) -> Result<Bytes, FormatError> {
        let segments = self.extract_segments(records)?;
        let mut bytes = Vec::with_capacity(segments.iter().map(|segment| segment.len() + 4).sum::<usize>() + 128);
        bytes.put_u8(SectionKind::Part as u8);
        bytes.put_u64_le(0);
        bytes.put_slice(&id.0);
        for segment in &segments {
            bytes.put_varint(segment.len() as u64);
            bytes.put_slice(segment);
        }
        let body_length = (bytes.len() - SECTION_PREFIX_BYTES + size_of::<Signature>()) as u64;
        bytes[1..SECTION_PREFIX_BYTES].copy_from_slice(&body_length.to_le_bytes());
        let signature = key.sign(&get_signed_message(&bytes));
        bytes.put_slice(&signature.0);
        Ok(bytes.into())
    }

    fn extract_segments(&self, records: &[StoredRecord]) -> Result<Vec<Bytes>, FormatError> {
        let pieces = follow_links(self.page.range, records)?;
        let (mut withheld, mut undisclosed) = (self.unlisted.clone(), self.undisclosed.clone());
        if self.redaction != Redaction::default() {
            let (mut ranges, mut decoded) = (withheld.get_ranges().to_vec(), DecodedSegment::default());
            for piece in &pieces {
                decoded.decode_headers(&Segment::parse(piece.bytes.clone())?)?;
                let flags =
                    decoded.iter_entries().map(|entry| self.redaction.applies_to(&self.robot, entry.event_type));
                ranges.extend(collect_sequences(piece.sequences.first, flags).get_ranges());
            }
            // A salt run can have its redacted entry in another page.
            (withheld, undisclosed) = (ranges.into(), SequenceSet::from_iter([SequenceRange::ALL]));
        }
        let byte_count: usize = pieces.iter().map(|piece| piece.bytes.len()).sum();
        let has_small_segments = pieces.len() * ENVELOPE_BYTES * MAX_ENVELOPE_SHARE > byte_count;
        let concealed = widen_to_salt_runs(undisclosed.get_ranges());
        let is_unchanged = |piece: &Piece<'_>| !has_small_segments && !concealed.overlaps(piece.sequences);
        let mut output = Vec::with_capacity(pieces.len());
        for run in pieces.chunk_by(|left, right| is_unchanged(left) == is_unchanged(right)) {
            let stored = run.iter().map(|piece| piece.bytes.clone());
            if is_unchanged(&run[0]) {
                output.extend(stored);
                continue;
            }
            let segments = stored.map(Segment::parse).collect::<Result<Vec<_>, _>>()?;
            let sources = segments.iter().zip(run).map(|(segment, Piece { summary, .. })| SourceSegment {
                segment,
                clocks: [summary.first, summary.last],
                starts_boot: false,
                is_mergeable: has_small_segments || withheld.overlaps(segment.sequences),
                class: StreamClass::Sealed,
                is_saved: true,
                receipts: &[],
                withheld: &withheld,
            });
            output.extend(
                write_segments(&Vec::from_iter(sources), &undisclosed)?.into_iter().map(|segment| segment.bytes),
            );
        }
        Ok(output)
    }
}

/// A sealed segment with some or all entries of one stored record.
struct Piece<'a> {
    bytes: Bytes,
    sequences: SequenceRange,
    previous_hash: Hash,
    /// That of the whole record.
    summary: &'a Summary,
}

/// Returns pieces with exactly the entries of `range`, found by following its hashes back from the last one.
/// A replica can have other record boundaries than the plan saw, and another branch of a fork beside this one.
fn follow_links(range: ChainRange, mut records: &[StoredRecord]) -> Result<Vec<Piece<'_>>, FormatError> {
    let ChainRange { sequences, previous_hash, last_hash } = range;
    let create_error = || FormatError::malformed("the stored records", format!("they lack entries among {sequences}"));
    let (mut pieces, mut link) = (Vec::with_capacity(records.len()), (sequences.last, last_hash));
    while link.0 >= sequences.first {
        records = &records[..records
            .iter()
            .rposition(|record| record.get_summary().range.sequences.first <= link.0)
            .map_or(0, |index| index + 1)];
        let piece = records.iter().rev().find_map(|record| cut_at_link(record, range, link, pieces.last()));
        let piece = piece.ok_or_else(create_error)?;
        link = (piece.sequences.first - 1, piece.previous_hash);
        pieces.push(piece);
    }
    pieces.reverse();
    (link.1 == previous_hash).then_some(pieces).ok_or_else(create_error)
}

/// Returns a piece of `record` within `range`, if it has the entry whose sequence and hash are `link`.
/// The piece ends with that entry, or inside the `later` one.
fn cut_at_link<'a>(
    record: &'a StoredRecord,
    range: ChainRange,
    link: (u64, Hash),
    later: Option<&Piece<'_>>,
) -> Option<Piece<'a>> {
    let (summary, removed) = (record.get_summary(), SummaryFlags(SummaryFlags::EXPIRED.0 | SummaryFlags::REDACTED.0));
    let (held, end) = (summary.range, (summary.range.sequences.last, summary.range.last_hash));
    if end.0 < link.0 || summary.flags.intersects(removed) {
        return None;
    }
    let parse = |bytes: &Bytes| Segment::parse(bytes.clone()).ok();
    let ends_inside = |later: &Piece<'_>| {
        let (mut decoded, row) = (DecodedSegment::default(), end.0.checked_sub(later.sequences.first)?);
        decoded.decode(&parse(&later.bytes)?).ok()?;
        (decoded.get_hashes().get(row as usize) == Some(&end.1)).then_some(end.0)
    };
    let is_sealed_at_link =
        end == link || parse(&record.segment)?.seals.iter().any(|seal| (seal.body.sequence, seal.body.hash) == link);
    let last = if is_sealed_at_link { link.0 } else { ends_inside(later?)? };
    let sequences = SequenceRange::new(held.sequences.first.max(range.sequences.first), last);
    let previous_hash = if sequences.first == held.sequences.first { held.previous_hash } else { range.previous_hash };
    let bytes = match sequences == held.sequences {
        true => record.segment.clone(),
        false => slice_segment(&parse(&record.segment)?, sequences, previous_hash).ok()?,
    };
    Some(Piece { bytes, sequences, previous_hash, summary })
}

fn get_signed_message(unsigned_section: &[u8]) -> Vec<u8> {
    [SIGNATURE_DOMAIN, &sha256(&[unsigned_section]).0].concat()
}

/// Returns whether `signer` made `section` as the part section `id`.
pub(super) fn verify_part(section: &Bytes, id: &Hash, signer: &PublicKey) -> bool {
    get_body(section, SectionKind::Part).is_ok_and(|body| body.starts_with(&id.0))
        && section
            .split_last_chunk()
            .is_some_and(|(rest, signature)| signer.verify(&get_signed_message(rest), &Signature(*signature)))
}

/// By chain, the receipts of the entries in part sections, in base64. Replicas can have different receipts.
pub(super) type PartReceipts = BTreeMap<ChainId, String>;

pub(super) fn encode_part_receipts(robots: &[DecodedRobot]) -> PartReceipts {
    let encode_robot = |robot: &DecodedRobot| {
        let stream = robot
            .get_streamed()
            .map(StreamedEntries::get_stream)
            .or(robot.stripped.as_ref().map(|stripped| stripped.0));
        let (chain, mut bytes) = (stream?.chain, Vec::new());
        // The receipts of a segment that does not become a part are ignored.
        let stripped =
            robot.segments.iter().filter(|segment| robot.is_stripped(segment.segment.chain, segment.segment.sequences));
        let receipts =
            robot.iter_streamed_receipts().chain(stripped.flat_map(|loaded| loaded.receipts.iter().copied()));
        let mut previous = Receipt { sequence: 0, received_at: 0 };
        receipts.for_each(|receipt| previous = receipt.write_after(previous, &mut bytes));
        Some((chain, STANDARD.encode(bytes)))
    };
    robots.iter().filter_map(encode_robot).collect()
}

/// Reads the part sections of one bundle or query.
#[derive(Debug)]
pub(super) struct PartReader(BTreeMap<ChainId, (usize, Vec<Receipt>)>);

impl PartReader {
    pub fn new(receipts: &PartReceipts, robots: &[RobotEvidence]) -> Result<Self, FormatError> {
        const FIELD: &str = "the receipts of parts";
        let mut chains = BTreeMap::new();
        for (robot_index, robot) in robots.iter().enumerate() {
            for (&chain, text) in robot.record.chains.iter().filter_map(|chain| receipts.get_key_value(&chain.id)) {
                let bytes = STANDARD.decode(text).map_err(|error| FormatError::malformed(FIELD, error))?;
                let (mut reader, mut list) = (Reader::new(FIELD, &bytes), Vec::new());
                while !reader.get_remaining().is_empty() {
                    let previous = list.last().copied().unwrap_or(Receipt { sequence: 0, received_at: 0 });
                    list.push(Receipt::read_after(previous, &mut reader)?);
                }
                list.sort_unstable();
                chains.insert(chain, (robot_index, list));
            }
        }
        Ok(Self(chains))
    }

    /// Returns the index of the robot of the part section that has `body`, and its segments.
    pub fn decode_section(&self, body: &Bytes) -> Result<(usize, Vec<EvidenceSegment>), FormatError> {
        let items = body.get(size_of::<Hash>()..body.len().saturating_sub(size_of::<Signature>()));
        let (mut reader, mut segments) = (Reader::new(FIELD, items.unwrap_or_default()), Vec::new());
        while segments.is_empty() || !reader.get_remaining().is_empty() {
            let length = reader.read_count("segment length in bytes", MAX_SEGMENT_BYTES)?;
            segments.push(Segment::parse(body.slice_ref(reader.read_bytes(length)?))?);
        }
        let chain = self
            .0
            .get(&segments[0].chain)
            .filter(|_| segments.iter().all(|segment| segment.chain == segments[0].chain));
        let (robot_index, receipts) = chain
            .ok_or_else(|| FormatError::malformed(FIELD, "its segments are not of one chain in `part_receipts`"))?;
        let add_receipts = |segment: &Segment| {
            let later = &receipts[receipts.partition_point(|receipt| receipt.sequence < segment.sequences.first)..];
            let own = later[..later.partition_point(|candidate| candidate.sequence <= segment.sequences.last)].to_vec();
            EvidenceSegment::with_receipts(segment.get_bytes().clone(), segment.sequences.last, own)
        };
        Ok((*robot_index, segments.iter().map(add_receipts).collect()))
    }
}
