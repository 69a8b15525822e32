//! Decodes the rows of a segment into reusable buffers.

use std::ops::Range;

use super::{Segment, row_flags};
use crate::codec::Reader;
use crate::limits::{MAX_CITATIONS, MAX_PAYLOAD_BYTES, MAX_SEGMENT_SUBJECTS, MAX_SUBJECTS};
use crate::system::{SystemEvent, is_redactable_type};
use crate::{
    ChainId, ChainRange, Citation, Entry, EntryDelay, EntryFlags, FormatError, Hash, Header, Name, Payload, Pose, Salt,
    SaltSeed, SequenceRange, Token, TokenSignature,
};

const FIELD: &str = "header section";
const MIN_ROW_BYTES: usize = 6;

#[derive(Debug, Clone, Copy)]
pub(super) enum Disclosure {
    Seeded(SaltSeed),
    Salted(Salt),
    /// An index into `DecodedSegment::redacted_digests`.
    Redacted(u32),
}

/// One entry. Names are indexes into `DecodedSegment::names`, and ranges into its other vectors.
#[derive(Debug, Clone)]
pub(super) struct Row {
    pub header: Header,
    pub event_type: u32,
    pub zone: u32,
    source: u32,
    subjects: Range<u32>,
    citations: Range<u32>,
    payload: Range<u32>,
    pub disclosure: Disclosure,
}

/// The entries of one segment. Reuse a value across segments to avoid allocation.
#[derive(Debug, Clone, Default)]
pub struct DecodedSegment {
    pub(super) chain: ChainId,
    pub(super) previous_hash: Hash,
    pub(super) rows: Vec<Row>,
    /// Index 0 is the empty name; the segment's dictionary follows.
    pub(super) names: Vec<Name>,
    pub(super) hashes: Vec<Hash>,
    pub(super) system_events: Vec<(usize, SystemEvent)>,
    chains: Vec<ChainId>,
    subjects: Vec<Name>,
    citations: Vec<Citation>,
    pub(super) redacted_digests: Vec<Hash>,
    header_bytes: Vec<u8>,
    pub(super) payload_bytes: Vec<u8>,
}

fn widen(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}

/// Reads a dictionary index and, if it is new, its literal. Returns the index into `values`, whose
/// first `offset` elements are not part of the dictionary.
#[inline(always)]
fn read_reference<'a, T>(
    reader: &mut Reader<'a>,
    values: &mut Vec<T>,
    offset: usize,
    read_literal: impl FnOnce(&mut Reader<'a>) -> Result<T, FormatError>,
) -> Result<usize, FormatError> {
    let index = offset + reader.read_count("dictionary index", values.len() - offset)?;
    if index == values.len() {
        values.push(read_literal(reader)?);
    }
    Ok(index)
}

impl DecodedSegment {
    /// Decodes the headers and payloads, without hashing or checking anything.
    pub fn decode_unverified(&mut self, segment: &Segment) -> Result<(), FormatError> {
        self.decode_headers(segment)?;
        segment.decompress_payloads(&mut self.payload_bytes)
    }

    /// Decodes only the headers. Entries then have empty payloads and no hashes.
    pub fn decode_headers(&mut self, segment: &Segment) -> Result<(), FormatError> {
        (self.chain, self.previous_hash) = (segment.chain, segment.previous_hash);
        self.rows.clear();
        self.names.clear();
        self.names.push(Name::default());
        self.hashes.clear();
        self.system_events.clear();
        self.chains.clear();
        self.subjects.clear();
        self.citations.clear();
        self.redacted_digests.clear();
        self.payload_bytes.clear();
        let mut header_bytes = std::mem::take(&mut self.header_bytes);
        let result = segment
            .header_section
            .decompress(segment.get_bytes(), FIELD, &mut header_bytes)
            .and_then(|()| self.read_rows(segment, Reader::new(FIELD, &header_bytes)));
        self.header_bytes = header_bytes;
        result
    }

    #[inline(always)]
    fn read_name(&mut self, reader: &mut Reader<'_>) -> Result<u32, FormatError> {
        Ok(read_reference(reader, &mut self.names, 1, |reader| reader.read_name().map(Name::from))? as u32)
    }

    fn read_rows(&mut self, segment: &Segment, mut reader: Reader<'_>) -> Result<(), FormatError> {
        let payload_length = segment.payload_section.raw_length;
        let mut header = Header::default();
        let mut pose = Pose::default();
        let (mut zone, mut source, mut seed, mut payload_end) = (0, 0, None, 0);
        self.rows.reserve((segment.sequences.get_count() as usize).min(reader.get_remaining().len() / MIN_ROW_BYTES));
        for sequence in segment.sequences.first..=segment.sequences.last {
            let flags = reader.read_count("row flags", row_flags::ALL as usize)? as u64;
            let is_set = |bit: u64| flags & bit != 0;
            let event_type = self.read_name(&mut reader)?;
            let elapsed = reader.read_zigzag()?;
            header.sequence = sequence;
            header.monotonic_time = header.monotonic_time.wrapping_add_signed(elapsed);
            header.wall_time = header.wall_time.wrapping_add(elapsed).wrapping_add(reader.read_zigzag()?);
            header.hlc = header.hlc.wrapping_add_signed(elapsed).wrapping_add_signed(reader.read_zigzag()?);
            header.flags = EntryFlags {
                urgent: is_set(row_flags::URGENT),
                retained: is_set(row_flags::RETAINED),
                observed: is_set(row_flags::OBSERVED),
                deferred: is_set(row_flags::DEFERRED),
                delay: EntryDelay((flags >> row_flags::DELAY_SHIFT) as u8),
            };
            if is_set(row_flags::NEW_BOOT) {
                header.boot = reader.read_count("boot", u32::MAX as usize)? as u32;
            }
            if is_set(row_flags::NEW_DURABLE_COUNT) {
                header.durable_count = sequence.wrapping_sub(reader.read_zigzag()? as u64);
            }
            if is_set(row_flags::NEW_ZONE) {
                zone = self.read_name(&mut reader)?;
            }
            if is_set(row_flags::NEW_SOURCE) {
                source = self.read_name(&mut reader)?;
            }
            if is_set(row_flags::POSE) {
                for value in [&mut pose.x_mm, &mut pose.y_mm, &mut pose.heading] {
                    *value = value.wrapping_add(reader.read_zigzag()? as i32);
                }
            }
            header.pose = is_set(row_flags::POSE).then_some(pose);
            let (subjects_start, citations_start) = (self.subjects.len() as u32, self.citations.len() as u32);
            if is_set(row_flags::SUBJECTS) {
                self.read_subjects(&mut reader)?;
            }
            if is_set(row_flags::CITATIONS) {
                self.read_citations(&mut reader, header.hlc)?;
            }
            let disclosure = match flags & (row_flags::NEW_SEED | row_flags::SALTED | row_flags::REDACTED) {
                0 => Disclosure::Seeded(seed.ok_or_else(|| FormatError::malformed(FIELD, "a row has no salt seed"))?),
                row_flags::NEW_SEED => Disclosure::Seeded(*seed.insert(SaltSeed(reader.read_array()?))),
                row_flags::SALTED => Disclosure::Salted(Salt(reader.read_array()?)),
                row_flags::REDACTED => {
                    self.redacted_digests.push(Hash(reader.read_array()?));
                    Disclosure::Redacted(self.redacted_digests.len() as u32 - 1)
                }
                _ => {
                    return Err(FormatError::malformed(FIELD, format!("row flags {flags:#x} contradict each other")));
                }
            };
            let payload_start = payload_end;
            if !is_set(row_flags::REDACTED) {
                payload_end += reader.read_count("payload length in bytes", MAX_PAYLOAD_BYTES)?;
                FormatError::check_limit("sum of payload lengths", payload_end, payload_length)?;
            }
            self.rows.push(Row {
                header,
                event_type,
                zone,
                source,
                subjects: subjects_start..self.subjects.len() as u32,
                citations: citations_start..self.citations.len() as u32,
                payload: payload_start as u32..payload_end as u32,
                disclosure,
            });
        }
        if payload_end != payload_length {
            return Err(FormatError::malformed(
                "payload section",
                format!("rows use {payload_end} of {payload_length} bytes"),
            ));
        }
        reader.finish()
    }

    fn read_subjects(&mut self, reader: &mut Reader<'_>) -> Result<(), FormatError> {
        for _ in 0..reader.read_count("subject count", MAX_SUBJECTS)? {
            let index = self.read_name(reader)?;
            self.subjects.push(self.names[index as usize].clone());
        }
        FormatError::check_limit("subject count of the segment", self.subjects.len(), MAX_SEGMENT_SUBJECTS)
    }

    fn read_citations(&mut self, reader: &mut Reader<'_>, hlc: u64) -> Result<(), FormatError> {
        for _ in 0..reader.read_count("citation count", MAX_CITATIONS)? {
            let chain_index = read_reference(reader, &mut self.chains, 0, |reader| reader.read_array().map(ChainId))?;
            let sequence = reader.read_varint()?;
            let token = Token {
                chain: self.chains[chain_index],
                sequence,
                boot: reader.read_count("cited boot", u32::MAX as usize)? as u32,
                hlc: hlc.wrapping_sub(reader.read_zigzag()? as u64),
                durable_count: sequence.wrapping_sub(reader.read_zigzag()? as u64),
                hash: Hash(reader.read_array()?),
            };
            self.citations.push(Citation { token, signature: reader.read_option(TokenSignature::read)? });
        }
        Ok(())
    }

    /// Returns the chain of the entries.
    pub fn get_chain(&self) -> ChainId {
        self.chain
    }

    /// Returns the number of entries.
    pub fn get_entry_count(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub(super) fn get_payload_bytes(&self, row: &Row) -> &[u8] {
        self.payload_bytes.get(widen(&row.payload)).unwrap_or_default()
    }

    /// Returns the entry at `index`, counted from the start of the segment.
    #[inline(always)]
    pub fn get_entry(&self, index: usize) -> Entry<'_> {
        let row = &self.rows[index];
        let bytes = self.get_payload_bytes(row);
        Entry {
            header: row.header,
            event_type: &self.names[row.event_type as usize],
            zone: &self.names[row.zone as usize],
            source: &self.names[row.source as usize],
            subjects: &self.subjects[widen(&row.subjects)],
            citations: &self.citations[widen(&row.citations)],
            payload: match row.disclosure {
                Disclosure::Seeded(seed) => Payload::Seeded { seed, bytes },
                Disclosure::Salted(salt) => Payload::Salted { salt, bytes },
                Disclosure::Redacted(index) => Payload::Redacted { digest: self.redacted_digests[index as usize] },
            },
        }
    }

    /// Returns the header of the entry at `index`.
    #[inline]
    pub fn get_header(&self, index: usize) -> &Header {
        &self.rows[index].header
    }

    /// Returns the entries in order.
    pub fn iter_entries(&self) -> impl DoubleEndedIterator<Item = Entry<'_>> + ExactSizeIterator {
        (0..self.rows.len()).map(|index| self.get_entry(index))
    }

    /// Returns the citations of all entries, in order.
    pub fn get_citations(&self) -> &[Citation] {
        &self.citations
    }

    /// Returns the citations of all entries, in order, each with the index of its entry.
    pub fn iter_indexed_citations(&self) -> impl Iterator<Item = (usize, &Citation)> {
        self.rows.iter().enumerate().flat_map(|(index, row)| {
            self.citations[widen(&row.citations)].iter().map(move |citation| (index, citation))
        })
    }

    /// Returns the subjects of all entries, in order.
    pub fn get_subjects(&self) -> &[Name] {
        &self.subjects
    }

    /// Returns the concatenation of the decoded payloads.
    pub fn get_payloads(&self) -> &[u8] {
        &self.payload_bytes
    }

    /// Whether any payload is redacted that is not deferred.
    pub fn has_redaction(&self) -> bool {
        !self.redacted_digests.is_empty()
            && self
                .rows
                .iter()
                .any(|row| matches!(row.disclosure, Disclosure::Redacted(_)) && !row.header.flags.deferred)
    }

    /// Whether the segment has the bytes of a deferred payload, which only a payload segment may have.
    pub fn has_deferred_payload(&self) -> bool {
        self.rows.iter().any(|row| row.header.flags.deferred && !matches!(row.disclosure, Disclosure::Redacted(_)))
    }

    /// Whether the segment has every deferred payload of its entries, and no other payload that can be redacted.
    pub fn has_only_deferred_payloads(&self) -> bool {
        self.iter_entries().filter(|entry| is_redactable_type(entry.event_type)).all(|entry| match entry.payload {
            Payload::Seeded { .. } => false,
            Payload::Salted { .. } => entry.header.flags.deferred,
            Payload::Redacted { .. } => !entry.header.flags.deferred,
        })
    }

    /// Returns the distinct event types.
    pub fn list_types(&self) -> impl Iterator<Item = &str> {
        self.list_names(|row| row.event_type)
    }

    /// Returns the distinct zones, including the empty name if an entry has no zone.
    pub fn list_zones(&self) -> impl Iterator<Item = &str> {
        self.list_names(|row| row.zone)
    }

    fn list_names(&self, get_index: impl Fn(&Row) -> u32) -> impl Iterator<Item = &str> {
        let mut is_used: smallvec::SmallVec<[bool; 64]> = smallvec::smallvec![false; self.names.len()];
        self.rows.iter().for_each(|row| is_used[get_index(row) as usize] = true);
        self.names.iter().zip(is_used).filter_map(|(name, is_used)| is_used.then_some(name.as_str()))
    }

    /// Returns the hash of each entry. Requires [`DecodedSegment::decode`], as do the methods below.
    pub fn get_hashes(&self) -> &[Hash] {
        &self.hashes
    }

    /// Returns the token of the entry at `index`.
    #[inline]
    pub fn get_token(&self, index: usize) -> Token {
        Token::new(self.chain, &self.rows[index].header, self.hashes[index])
    }

    /// Returns the range of the entries, with the recomputed last hash.
    pub fn get_range(&self) -> ChainRange {
        let last_index = self.rows.len() - 1;
        let sequences = SequenceRange::new(self.rows[0].header.sequence, self.rows[last_index].header.sequence);
        ChainRange { sequences, previous_hash: self.previous_hash, last_hash: self.hashes[last_index] }
    }

    /// Returns the index and decoded payload of each system entry.
    pub fn get_system_events(&self) -> &[(usize, SystemEvent)] {
        &self.system_events
    }
}
