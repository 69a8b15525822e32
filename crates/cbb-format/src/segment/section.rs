//! The compressed sections of a segment.

use std::cell::RefCell;
use std::ops::Range;

use bytes::BufMut;

use crate::FormatError;
use crate::codec::{Reader, WriteExt};

const CODEC_NONE: u8 = 0;
const CODEC_ZSTD: u8 = 1;

/// How a segment is compressed. A section that would not shrink is stored as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Compression {
    None,
    Zstd { level: i32 },
}

impl Default for Compression {
    fn default() -> Self {
        Self::Zstd { level: 1 }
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
    pub fn write(raw: &[u8], compression: Compression, output: &mut Vec<u8>) {
        let mut write_stored = |codec: u8, stored: &[u8]| {
            output.put_u8(codec);
            output.put_varint(raw.len() as u64);
            output.put_varint(stored.len() as u64);
            output.reserve_exact(stored.len());
            output.put_slice(stored);
        };
        let Compression::Zstd { level } = compression else {
            return write_stored(CODEC_NONE, raw);
        };
        COMPRESSOR.with_borrow_mut(|(compressor, compressed)| {
            compressed.clear();
            compressed.reserve(zstd::zstd_safe::compress_bound(raw.len()));
            compressor
                .set_compression_level(level)
                .expect("zstd clamps the level");
            compressor
                .compress_to_buffer(raw, compressed)
                .expect("the buffer has the worst-case capacity");
            if compressed.len() < raw.len() {
                write_stored(CODEC_ZSTD, compressed);
            } else {
                write_stored(CODEC_NONE, raw);
            }
        });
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
            return Err(FormatError::malformed(
                field,
                format!("codec={codec}, stored_length={stored_length}"),
            ));
        }
        let start = end_offset - reader.get_remaining().len();
        Ok(Self {
            is_compressed: codec == CODEC_ZSTD,
            raw_length,
            stored: start..start + stored_length,
        })
    }

    /// Replaces the contents of `output` with the section's content. The output never exceeds the
    /// greater of `raw_length` and the buffer's existing capacity.
    pub fn decompress(
        &self,
        segment: &[u8],
        field: &'static str,
        output: &mut Vec<u8>,
    ) -> Result<(), FormatError> {
        let stored = segment
            .get(self.stored.clone())
            .ok_or(FormatError::Truncated { field })?;
        output.clear();
        output.reserve(self.raw_length);
        if !self.is_compressed {
            output.extend_from_slice(stored);
            return Ok(());
        }
        let expected = self.raw_length;
        match DECOMPRESSOR
            .with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(stored, output))
        {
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
