//! The compressed sections of a segment.

use std::cell::RefCell;
use std::ops::Range;

use bytes::BufMut;
use zstd::zstd_safe::{self, CParameter, ParamSwitch, ResetDirective, Strategy};

use crate::FormatError;
use crate::codec::{Reader, WriteExt};

const CODEC_NONE: u8 = 0;
const CODEC_ZSTD: u8 = 1;
/// Header sections shorter than this are mostly hashes and are not worth a decompression call.
const MIN_COMPRESSED_HEADER_BYTES: usize = 2048;
/// zstd takes its fast copy paths only while this much space remains after the output.
const OUTPUT_SLACK_BYTES: usize = 64;
/// A reused buffer keeps this capacity or [`MAX_CAPACITY_FACTOR`] times its content. Otherwise each would
/// grow to the largest section that it ever held (`journal/decisions/archive.md`).
const RETAINED_BUFFER_BYTES: usize = 32 << 10;
const MAX_CAPACITY_FACTOR: usize = 4;

/// How a segment is compressed. A section that would not shrink is stored as it is.
///
/// Literals of payloads are never Huffman-coded: that would save 1% to 6% of the bytes, and add a
/// quarter to two thirds to the time of every decompression (`journal/decisions/codec-and-dictionary.md`).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Compression {
    None,
    /// For segments that someone waits for.
    #[default]
    Fast,
    /// For a robot's backlog. It takes eight times as long to find fewer and longer matches, which
    /// are 3% to 11% smaller and decompress 15% faster.
    Thorough,
}

/// The settings of the zstd encoder, or `None` to store a section as it is.
type ZstdParameters = Option<&'static [CParameter]>;

impl Compression {
    pub(super) fn get_header_parameters(self, header_length: usize) -> ZstdParameters {
        let is_compressed = self != Self::None && header_length >= MIN_COMPRESSED_HEADER_BYTES;
        is_compressed.then_some(&[CParameter::CompressionLevel(1)])
    }

    pub(super) fn get_payload_parameters(self) -> ZstdParameters {
        match self {
            Self::None => None,
            // A negative level implies raw literals.
            Self::Fast => Some(&[CParameter::CompressionLevel(-1)]),
            Self::Thorough => Some(&[
                CParameter::Strategy(Strategy::ZSTD_lazy2),
                CParameter::HashLog(17),
                CParameter::SearchLog(3),
                CParameter::MinMatch(6),
                CParameter::LiteralCompressionMode(ParamSwitch::Disable),
            ]),
        }
    }
}

thread_local! {
    static COMPRESSOR: RefCell<(zstd::bulk::Compressor<'static>, Vec<u8>)> = RefCell::default();
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// The location and encoding of one section within a segment's bytes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Section {
    is_compressed: bool,
    pub raw_length: usize,
    pub stored: Range<usize>,
}

impl Section {
    /// Appends the descriptor and the stored bytes of a section whose content is `raw`.
    pub fn write(raw: &[u8], parameters: ZstdParameters, output: &mut Vec<u8>) {
        let mut write_stored = |codec: u8, stored: &[u8]| Self::write_stored(codec, raw.len(), stored, output);
        let Some(parameters) = parameters else {
            return write_stored(CODEC_NONE, raw);
        };
        COMPRESSOR.with_borrow_mut(|(compressor, compressed)| {
            compressed.clear();
            compressed.reserve(zstd_safe::compress_bound(raw.len()));
            compressor.context_mut().reset(ResetDirective::SessionAndParameters).expect("a full reset cannot fail");
            for parameter in parameters {
                compressor.set_parameter(*parameter).expect("the parameters are within zstd's bounds");
            }
            compressor.compress_to_buffer(raw, compressed).expect("the buffer has the worst-case capacity");
            if compressed.len() < raw.len() {
                write_stored(CODEC_ZSTD, compressed);
            } else {
                write_stored(CODEC_NONE, raw);
            }
        });
    }

    /// Appends the descriptor and the stored bytes of this section of `segment`.
    pub fn copy_to(&self, segment: &[u8], output: &mut Vec<u8>) {
        let codec = if self.is_compressed { CODEC_ZSTD } else { CODEC_NONE };
        Self::write_stored(codec, self.raw_length, &segment[self.stored.clone()], output);
    }

    fn write_stored(codec: u8, raw_length: usize, stored: &[u8], output: &mut Vec<u8>) {
        output.put_u8(codec);
        output.put_varint(raw_length as u64);
        output.put_varint(stored.len() as u64);
        output.reserve_exact(stored.len());
        output.put_slice(stored);
    }

    /// Reads a descriptor. `reader` ends at offset `end_offset` of the segment.
    pub fn read_descriptor(
        reader: &mut Reader<'_>,
        end_offset: usize,
        field: &'static str,
        limit: usize,
    ) -> Result<Self, FormatError> {
        let codec = reader.read_u8()?;
        let raw_length = reader.read_count(field, limit)?;
        let stored_length = reader.read_count(field, raw_length)?;
        if codec > CODEC_ZSTD || (codec == CODEC_NONE && stored_length != raw_length) {
            return Err(FormatError::malformed(field, format!("codec={codec}, stored_length={stored_length}")));
        }
        let start = end_offset - reader.get_remaining().len();
        Ok(Self { is_compressed: codec == CODEC_ZSTD, raw_length, stored: start..start + stored_length })
    }

    /// Replaces the contents of `output` with the section's content. The output never exceeds the
    /// buffer's capacity, which grows only as `raw_length` requires.
    pub fn decompress(&self, segment: &[u8], field: &'static str, output: &mut Vec<u8>) -> Result<(), FormatError> {
        let stored = segment.get(self.stored.clone()).ok_or(FormatError::Truncated { field })?;
        if output.capacity() > RETAINED_BUFFER_BYTES.max(self.raw_length * MAX_CAPACITY_FACTOR) {
            *output = Vec::new();
        } else if output.capacity() < self.raw_length + OUTPUT_SLACK_BYTES {
            // Growing the buffer would copy its old contents.
            *output = Vec::with_capacity((self.raw_length + OUTPUT_SLACK_BYTES).max(2 * output.capacity()));
        }
        output.clear();
        output.reserve(self.raw_length + OUTPUT_SLACK_BYTES);
        if !self.is_compressed {
            output.extend_from_slice(stored);
            return Ok(());
        }
        // libzstd also accepts several frames, skippable frames and obsolete formats, which other
        // verifiers would read differently.
        let is_one_frame = stored.starts_with(&zstd_safe::MAGICNUMBER.to_le_bytes())
            && zstd_safe::find_frame_compressed_size(stored) == Ok(stored.len());
        if !is_one_frame {
            return Err(FormatError::malformed(field, "it is not exactly one zstd frame"));
        }
        let expected = self.raw_length;
        match DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(stored, output)) {
            Ok(actual) if actual == expected => Ok(()),
            Ok(actual) => Err(FormatError::malformed(
                field,
                format!("it decompresses to {actual} bytes, not the declared {expected}"),
            )),
            Err(error) => Err(FormatError::malformed(
                field,
                format!("it does not decompress to the declared {expected} bytes: {error}"),
            )),
        }
    }
}
