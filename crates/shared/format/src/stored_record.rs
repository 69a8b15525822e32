//! A verified segment with its index data, as nodes replicate and store it.
//!
//! The encoding is the metadata followed by the robot's unchanged segment. The metadata is eight
//! little-endian `u32` values (its own checksum, its length, the length and checksum of the segment's
//! prefix, the length and checksum of the stored payloads, the digest count, the citation count), the token digests,
//! the citation digests and the summary. So a reader can check the metadata, or the metadata and headers, by themselves.

use bytes::{Buf, BufMut, Bytes};

use crate::codec::{Reader, compute_checksum, verify_checksum};
use crate::{DecodedSegment, FormatError, Segment, Summary, SummaryFlags};

const FIXED_LENGTH: usize = 32;
const DIGEST_LENGTH: usize = 4;
const CITATION_DIGEST_LENGTH: usize = 26;

/// What the stitcher needs of one citation, available without decompression.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CitationDigest {
    /// The position of the citing entry in its segment.
    pub entry_index: u16,
    /// The first 8 bytes of the cited chain's id.
    pub chain_prefix: [u8; 8],
    pub target_sequence: u64,
    /// Shows that a target beyond the head of its chain was lost in a restart.
    pub target_boot: u32,
    /// [`Token::compute_digest`](crate::Token::compute_digest) of the cited token.
    pub token_digest: u32,
}

/// The metadata of a record, which can be damaged.
#[derive(Debug, Clone, Copy)]
pub struct UncheckedMetadata<'a> {
    pub bytes: &'a [u8],
    /// As [`RecordMetadata::get_token_digests`].
    pub token_digests: &'a [[u8; DIGEST_LENGTH]],
    pub segment_length: usize,
}

/// The checked metadata at the start of a record.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RecordMetadata {
    pub summary: Summary,
    bytes: Bytes,
    prefix_length: u32,
    prefix_checksum: u32,
    payloads_length: u32,
    payloads_checksum: u32,
    digest_count: u32,
    citation_count: u32,
}

impl RecordMetadata {
    /// Parses and checks the metadata at the start of `bytes`. It shares their allocation.
    pub fn parse(bytes: &Bytes) -> Result<Self, FormatError> {
        const FIELD: &str = "record metadata";
        let mut reader = Reader::new(FIELD, bytes);
        let (checksum, length) = (reader.read_u32()?, reader.read_u32()? as usize);
        let covered = bytes.get(4..length.max(FIXED_LENGTH)).ok_or(FormatError::Truncated { field: FIELD })?;
        verify_checksum(FIELD, covered, checksum)?;
        let mut reader = Reader::new(FIELD, &covered[4..]);
        let (prefix_length, prefix_checksum) = (reader.read_u32()?, reader.read_u32()?);
        let (payloads_length, payloads_checksum) = (reader.read_u32()?, reader.read_u32()?);
        let (digest_count, citation_count) = (reader.read_u32()?, reader.read_u32()?);
        reader.read_bytes(digest_count as usize * DIGEST_LENGTH + citation_count as usize * CITATION_DIGEST_LENGTH)?;
        let summary =
            postcard::from_bytes(reader.get_remaining()).map_err(|error| FormatError::malformed(FIELD, error))?;
        let bytes = bytes.slice(..length);
        Ok(Self {
            summary,
            bytes,
            prefix_length,
            prefix_checksum,
            payloads_length,
            payloads_checksum,
            digest_count,
            citation_count,
        })
    }

    /// Returns the encoded metadata.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the length of the whole record.
    pub fn get_record_length(&self) -> usize {
        self.get_length_without_payloads() + self.payloads_length as usize
    }

    /// Returns the length of the metadata and the segment's prefix.
    pub fn get_length_without_payloads(&self) -> usize {
        self.bytes.len() + self.prefix_length as usize
    }

    /// Returns the little-endian [`Token::compute_digest`](crate::Token::compute_digest) of each
    /// entry, or nothing if the record was written without digests.
    pub fn get_token_digests(&self) -> &[[u8; DIGEST_LENGTH]] {
        self.bytes[FIXED_LENGTH..][..self.digest_count as usize * DIGEST_LENGTH].as_chunks().0
    }

    /// Returns the records in concatenated `metadata`, without verifying a checksum or decoding a
    /// summary. It stops at the first malformed record.
    pub fn iter_unchecked(mut metadata: &[u8]) -> impl Iterator<Item = UncheckedMetadata<'_>> {
        std::iter::from_fn(move || {
            let fields = metadata.get(..FIXED_LENGTH)?.as_chunks::<4>().0;
            let [length, prefix_length, payloads_length, digest_count] =
                [1, 2, 4, 6].map(|index| u32::from_le_bytes(fields[index]) as usize);
            let bytes = metadata.split_off(..length)?;
            let token_digests = bytes.get(FIXED_LENGTH..)?.as_chunks().0.get(..digest_count)?;
            Some(UncheckedMetadata { bytes, token_digests, segment_length: prefix_length + payloads_length })
        })
    }

    /// Returns the segment's citations in order, or nothing if the record was written without digests.
    pub fn iter_citation_digests(&self) -> impl ExactSizeIterator<Item = CitationDigest> {
        let start = FIXED_LENGTH + self.digest_count as usize * DIGEST_LENGTH;
        let rows = self.bytes[start..].as_chunks::<CITATION_DIGEST_LENGTH>().0;
        rows[..self.citation_count as usize].iter().map(|row| {
            let mut row = row.as_slice();
            CitationDigest {
                entry_index: row.get_u16_le(),
                chain_prefix: row.get_u64_le().to_le_bytes(),
                target_sequence: row.get_u64_le(),
                target_boot: row.get_u32_le(),
                token_digest: row.get_u32_le(),
            }
        })
    }

    /// Checks and parses the segment's prefix. `record` starts with this metadata.
    pub fn parse_segment_prefix(&self, record: &Bytes) -> Result<Segment, FormatError> {
        let segment = record.get(self.bytes.len()..).unwrap_or_default();
        Segment::parse_prefix(record.slice_ref(self.verify_prefix(segment)?))
    }

    fn verify_prefix<'a>(&self, segment: &'a [u8]) -> Result<&'a [u8], FormatError> {
        const FIELD: &str = "record headers";
        let prefix = segment.get(..self.prefix_length as usize).ok_or(FormatError::Truncated { field: FIELD })?;
        verify_checksum(FIELD, prefix, self.prefix_checksum)?;
        Ok(prefix)
    }
}

/// Appends `summary` to `bytes`, and fills in their length and checksum.
fn finish_metadata(summary: &Summary, bytes: Vec<u8>) -> Bytes {
    let mut bytes = postcard::to_extend(summary, bytes).expect("serialization to a Vec cannot fail");
    let length = bytes.len() as u32;
    bytes[4..8].copy_from_slice(&length.to_le_bytes());
    let checksum = compute_checksum(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    bytes.into()
}

/// A verified segment and its metadata.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredRecord {
    pub metadata: RecordMetadata,
    /// The robot's bytes.
    pub segment: Bytes,
}

impl StoredRecord {
    /// Creates the record of a segment that `decoded` has verified. Token digests are included
    /// if `digest_secret` is given.
    pub fn new(summary: Summary, segment: &Segment, decoded: &DecodedSegment, digest_secret: Option<u64>) -> Self {
        let (prefix, payloads) = segment.get_bytes().split_at(segment.get_prefix_length());
        let (prefix_length, prefix_checksum) = (prefix.len() as u32, compute_checksum(prefix));
        let (payloads_length, payloads_checksum) = (payloads.len() as u32, compute_checksum(payloads));
        let digest_count = digest_secret.map_or(0, |_| decoded.get_entry_count());
        let citation_count = digest_secret.map_or(0, |_| decoded.get_citations().len());
        let mut bytes = Vec::with_capacity(
            FIXED_LENGTH + digest_count * DIGEST_LENGTH + citation_count * CITATION_DIGEST_LENGTH + 320,
        );
        for value in [
            0,
            0,
            prefix_length,
            prefix_checksum,
            payloads_length,
            payloads_checksum,
            digest_count as u32,
            citation_count as u32,
        ] {
            bytes.put_u32_le(value);
        }
        if let Some(secret) = digest_secret {
            (0..digest_count).for_each(|index| bytes.put_u32_le(decoded.get_token(index).compute_digest(secret)));
            for (entry_index, citation) in decoded.iter_indexed_citations() {
                let token = &citation.token;
                bytes.put_u16_le(entry_index as u16);
                bytes.put_slice(&token.chain.0[..8]);
                bytes.put_u64_le(token.sequence);
                bytes.put_u32_le(token.boot);
                bytes.put_u32_le(token.compute_digest(secret));
            }
        }
        let bytes = finish_metadata(&summary, bytes);
        let metadata = RecordMetadata {
            summary,
            bytes,
            prefix_length,
            prefix_checksum,
            payloads_length,
            payloads_checksum,
            digest_count: digest_count as u32,
            citation_count: citation_count as u32,
        };
        Self { metadata, segment: segment.get_bytes().clone() }
    }

    /// Creates a record without a segment, which stands for the deleted entries of `summary`.
    pub fn new_tombstone(mut summary: Summary) -> Self {
        summary.flags = SummaryFlags::EXPIRED;
        let empty_checksum = compute_checksum(&[]);
        let mut bytes = Vec::new();
        for value in [0, 0, 0, empty_checksum, 0, empty_checksum, 0, 0] {
            bytes.put_u32_le(value);
        }
        Self::parse(&finish_metadata(&summary, bytes)).expect("the metadata was just encoded")
    }

    /// Returns the same segment and digests with `summary`.
    pub fn replace_summary(mut self, summary: Summary) -> Self {
        let metadata = &mut self.metadata;
        metadata.summary = summary;
        let summary_offset = FIXED_LENGTH
            + metadata.digest_count as usize * DIGEST_LENGTH
            + metadata.citation_count as usize * CITATION_DIGEST_LENGTH;
        metadata.bytes = finish_metadata(&metadata.summary, metadata.bytes[..summary_offset].to_vec());
        self
    }

    /// Whether the record stands for entries that retention has deleted.
    pub fn is_tombstone(&self) -> bool {
        self.get_summary().flags.intersects(SummaryFlags::EXPIRED)
    }

    /// Parses the record at the start of `bytes` and verifies all its checksums. It shares their allocation.
    pub fn parse(bytes: &Bytes) -> Result<Self, FormatError> {
        let metadata = RecordMetadata::parse(bytes)?;
        let end = metadata.get_record_length().min(bytes.len());
        let segment = bytes.slice(metadata.bytes.len()..end);
        Self::from_parts(metadata, segment)
    }

    /// Joins `metadata` and the `segment` that it describes, after verifying the segment's checksums.
    pub fn from_parts(metadata: RecordMetadata, segment: Bytes) -> Result<Self, FormatError> {
        const FIELD: &str = "record payloads";
        let payloads = &segment[metadata.verify_prefix(&segment)?.len()..];
        if payloads.len() != metadata.payloads_length as usize {
            return Err(FormatError::Truncated { field: FIELD });
        }
        verify_checksum(FIELD, payloads, metadata.payloads_checksum)?;
        Ok(Self { metadata, segment })
    }

    /// Parses concatenated records.
    pub fn parse_all(bytes: &Bytes) -> Result<Vec<Self>, FormatError> {
        const TYPICAL_LIVE_RECORD_BYTES: usize = 2 << 10;
        let (mut records, mut offset) = (Vec::with_capacity((bytes.len() / TYPICAL_LIVE_RECORD_BYTES).min(256)), 0);
        while offset < bytes.len() {
            let record = Self::parse(&bytes.slice(offset..))?;
            offset += record.get_length();
            records.push(record);
        }
        Ok(records)
    }

    /// Returns the index data.
    pub fn get_summary(&self) -> &Summary {
        &self.metadata.summary
    }

    /// Returns the length of the encoding.
    pub fn get_length(&self) -> usize {
        self.metadata.get_record_length()
    }

    /// Returns the two parts whose concatenation is the encoding.
    pub fn get_parts(&self) -> [&Bytes; 2] {
        [&self.metadata.bytes, &self.segment]
    }
}
