//! The uncompressed outer structure of a segment.

use bytes::{BufMut, Bytes};
use smallvec::SmallVec;

use super::section::Section;
use crate::codec::{Reader, WriteExt};
use crate::limits::{
    MAX_HEADER_SECTION_BYTES, MAX_PAYLOAD_SECTION_BYTES, MAX_SEGMENT_BYTES, MAX_SEGMENT_ENTRIES, MAX_SEGMENT_SEALS,
    MAX_SEQUENCE,
};
use crate::{ChainId, ChainRange, FormatError, Hash, Seal, SequenceRange};

pub(super) const SEGMENT_VERSION: u8 = 1;
/// SHA-256 and Ed25519.
pub(super) const ALGORITHM_SUITE: u8 = 1;

/// An encoded segment whose envelope has been parsed. Nothing in it has been verified.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Segment {
    bytes: Bytes,
    pub chain: ChainId,
    pub sequences: SequenceRange,
    /// The hash of the entry before the first, or [`Hash::ZERO`] before a genesis entry.
    pub previous_hash: Hash,
    /// In ascending order of sequence number.
    pub seals: SmallVec<[Seal; 1]>,
    pub(super) header_section: Section,
    pub(super) payload_section: Section,
}

/// The fields before the two sections.
struct Envelope {
    chain: ChainId,
    sequences: SequenceRange,
    previous_hash: Hash,
    seals: SmallVec<[Seal; 1]>,
}

impl Envelope {
    #[inline]
    fn read(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        reader.read_version("segment version", SEGMENT_VERSION)?;
        reader.read_version("algorithm suite", ALGORITHM_SUITE)?;
        let chain = ChainId(reader.read_array()?);
        let first = reader.read_varint()?;
        let entry_count = reader.read_count("entry count", MAX_SEGMENT_ENTRIES)? as u64;
        if entry_count == 0 || first > MAX_SEQUENCE - (entry_count - 1) {
            return Err(FormatError::malformed(
                "segment",
                format!("first_sequence={first}, entry_count={entry_count}"),
            ));
        }
        let sequences = SequenceRange::new(first, first + entry_count - 1);
        let previous_hash = Hash(reader.read_array()?);
        let mut seals = SmallVec::new();
        let mut unsealed = sequences;
        for _ in 0..reader.read_count("seal count", MAX_SEGMENT_SEALS)? {
            let seal = Seal::read(chain, reader)?;
            let sequence = seal.body.sequence;
            if !unsealed.contains(sequence) {
                return Err(FormatError::BadSeal { sequence, reason: "it is outside the segment or out of order" });
            }
            unsealed.first = sequence + 1;
            seals.push(seal);
        }
        Ok(Self { chain, sequences, previous_hash, seals })
    }
}

/// Writes what [`Envelope::read`] reads.
pub(super) fn write_envelope(
    (chain, first_sequence, previous_hash): (ChainId, u64, Hash),
    entry_count: u64,
    (seal_count, encoded_seals): (usize, &[u8]),
    output: &mut Vec<u8>,
) {
    output.put_u8(SEGMENT_VERSION);
    output.put_u8(ALGORITHM_SUITE);
    output.put_slice(&chain.0);
    output.put_varint(first_sequence);
    output.put_varint(entry_count);
    output.put_slice(&previous_hash.0);
    output.put_varint(seal_count as u64);
    output.put_slice(encoded_seals);
}

impl Segment {
    /// Returns the start of `bytes` up to the end of the seals, which has no header, salt or payload.
    /// `bytes` can be truncated or malformed.
    pub fn get_envelope_bytes(bytes: &[u8]) -> &[u8] {
        /// The version, the suite and the chain id.
        const FIXED_LENGTH: usize = 34;
        let mut reader = Reader::new("segment", bytes);
        let length = Envelope::read(&mut reader).map_or(FIXED_LENGTH, |_| bytes.len() - reader.get_remaining().len());
        &bytes[..length.min(bytes.len())]
    }

    /// Parses the envelope of a whole segment, without decompressing anything.
    pub fn parse(bytes: Bytes) -> Result<Self, FormatError> {
        let segment = Self::parse_prefix(bytes)?;
        let (expected, actual) = (segment.payload_section.stored.end, segment.bytes.len());
        if expected != actual {
            return Err(FormatError::malformed(
                "segment",
                format!("it has {actual} bytes, not the declared {expected}"),
            ));
        }
        Ok(segment)
    }

    /// Parses at least the first [`Segment::get_prefix_length`] bytes of a segment, which are
    /// enough for [`DecodedSegment::decode_headers`](crate::DecodedSegment::decode_headers).
    pub fn parse_prefix(bytes: Bytes) -> Result<Self, FormatError> {
        FormatError::check_limit("segment length in bytes", bytes.len(), MAX_SEGMENT_BYTES)?;
        let mut reader = Reader::new("segment", &bytes);
        let Envelope { chain, sequences, previous_hash, seals } = Envelope::read(&mut reader)?;
        let header_section =
            Section::read_descriptor(&mut reader, bytes.len(), "header section length", MAX_HEADER_SECTION_BYTES)?;
        reader.read_bytes(header_section.stored.len())?;
        let payload_section =
            Section::read_descriptor(&mut reader, bytes.len(), "payload section length", MAX_PAYLOAD_SECTION_BYTES)?;
        Ok(Self { bytes, chain, sequences, previous_hash, seals, header_section, payload_section })
    }

    /// Returns the encoding of the same entries with `seals`, which must be in ascending order.
    pub fn replace_seals(&self, seals: &[Seal]) -> Bytes {
        self.replace_envelope(self.chain, seals)
    }

    /// Returns the same entries as a segment of `chain`. It has no seals, because a seal signs its chain id.
    pub fn replace_chain(&self, chain: ChainId) -> Bytes {
        self.replace_envelope(chain, &[])
    }

    fn replace_envelope(&self, chain: ChainId, seals: &[Seal]) -> Bytes {
        let (mut output, mut encoded_seals) = (Vec::with_capacity(self.bytes.len()), Vec::new());
        seals.iter().for_each(|seal| seal.write(&mut encoded_seals));
        let start = (chain, self.sequences.first, self.previous_hash);
        write_envelope(start, self.sequences.get_count(), (seals.len(), &encoded_seals), &mut output);
        output.put_slice(&self.bytes[Self::get_envelope_bytes(&self.bytes).len()..]);
        output.into()
    }

    /// Returns the encoded segment.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the number of bytes before the stored payloads.
    pub fn get_prefix_length(&self) -> usize {
        self.payload_section.stored.start
    }

    /// Returns the size of both sections after decompression.
    pub fn get_uncompressed_length(&self) -> usize {
        self.header_section.raw_length + self.payload_section.raw_length
    }

    /// Replaces the contents of `output` with the concatenation of the payloads.
    pub fn decompress_payloads(&self, output: &mut Vec<u8>) -> Result<(), FormatError> {
        self.payload_section.decompress(&self.bytes, "payload section", output)
    }

    /// Returns the seal of the last entry, if it has one.
    pub fn get_final_seal(&self) -> Option<&Seal> {
        self.seals.last().filter(|seal| seal.body.sequence == self.sequences.last)
    }

    /// Returns the range that the final seal claims.
    pub fn get_sealed_range(&self) -> Option<ChainRange> {
        let last_hash = self.get_final_seal()?.body.hash;
        Some(ChainRange { sequences: self.sequences, previous_hash: self.previous_hash, last_hash })
    }
}
