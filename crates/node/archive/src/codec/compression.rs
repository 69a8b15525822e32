//! The zstd frames of a cold block.

use std::cell::RefCell;
use std::io::Cursor;

use bytes::BufMut;
use cbb_format::FormatError;
use cbb_format::codec::{Reader, WriteExt};
use cbb_format::limits::MAX_SEGMENT_BYTES;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, compress_bound};

use super::FIELD;

/// The level of records for which a higher one gains little. `journal/decisions/codec-and-dictionary.md` has the measurements.
pub(super) const FAST_LEVEL: i32 = 1;
/// The hash table of [`FAST_LEVEL`] then fits the first-level cache.
const FAST_HASH_LOG: u32 = 13;
/// Sensor data repeats 32-bit values, which zstd's default minimum of 5 to 7 bytes does not match.
const MIN_MATCH_BYTES: u32 = 4;

thread_local! {
    static COMPRESSOR: RefCell<(Compressor<'static>, Vec<u8>)> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Appends both lengths and the compressed `raw` to `output`.
pub(super) fn write_compressed(raw: &[u8], level: i32, output: &mut Vec<u8>) {
    COMPRESSOR.with_borrow_mut(|(compressor, compressed)| {
        // 0 selects the level's default.
        let hash_log = if level == FAST_LEVEL { FAST_HASH_LOG } else { 0 };
        for parameter in
            [CParameter::CompressionLevel(level), CParameter::HashLog(hash_log), CParameter::MinMatch(MIN_MATCH_BYTES)]
        {
            compressor.set_parameter(parameter).expect("zstd clamps the level, and the constants are in range");
        }
        compressed.clear();
        compressed.reserve(compress_bound(raw.len()));
        compressor.compress_to_buffer(raw, compressed).expect("the buffer has the worst-case capacity");
        output.put_varint(raw.len() as u64);
        output.put_varint(compressed.len() as u64);
        output.put_slice(compressed);
    });
}

/// Reads the result of [`write_compressed`], and appends its content to `output`.
pub(super) fn append_decompressed(reader: &mut Reader<'_>, output: &mut Vec<u8>) -> Result<(), FormatError> {
    output.reserve_exact(reader.read_count(FIELD, MAX_SEGMENT_BYTES)?);
    let length = reader.read_count(FIELD, usize::MAX)?;
    let (compressed, start) = (reader.read_bytes(length)?, output.len() as u64);
    let mut output = Cursor::new(output);
    output.set_position(start);
    let result =
        DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(compressed, &mut output));
    result.map(drop).map_err(|error| FormatError::malformed(FIELD, error))
}

/// Reads the result of [`write_compressed`].
pub(super) fn read_compressed(reader: &mut Reader<'_>) -> Result<Vec<u8>, FormatError> {
    let mut output = Vec::new();
    append_decompressed(reader, &mut output).map(|()| output)
}
