//! Frames: the unit of writing in logs and data files.
//!
//! A frame starts at an aligned offset with a checksum of its header, the block count, the file id
//! and its own offset, then one descriptor per block (branch, generation, metadata length, length).
//! The blocks and zero padding follow. Records carry their own checksums. Integers are little-endian.

use bytes::{Buf, BufMut, Bytes};
use cbb_format::StoredRecord;
use cbb_format::codec::compute_checksum;
use cbb_platform::DIRECT_IO_ALIGNMENT;

use crate::block::{Block, parse_records};
use crate::buffer_pool::BufferPool;
use crate::directory::{Directory, FileId, FileKind, Location};
use crate::error::ReadError;
use crate::ranges::Layer;

const HEADER_LENGTH: usize = 24;
const DESCRIPTOR_LENGTH: usize = 16;
const SCAN_READ_BYTES: u64 = 8 << 20;

/// A frame ends with the block that reaches this size.
pub(crate) const TARGET_FRAME_BYTES: usize = 4 << 20;

/// An encoded frame.
pub(crate) struct Frame {
    pub bytes: Bytes,
    /// Where each block is in the file.
    pub locations: Vec<Location>,
}

/// Encodes `blocks` as the frame at `offset` of `file`.
pub(crate) fn encode_frame<'a>(
    file: FileId,
    offset: u64,
    blocks: impl ExactSizeIterator<Item = &'a Block> + Clone,
    pool: &mut BufferPool,
) -> Frame {
    let header_length = HEADER_LENGTH + blocks.len() * DESCRIPTOR_LENGTH;
    let length = header_length + blocks.clone().map(|block| block.length).sum::<usize>();
    let length = length.next_multiple_of(DIRECT_IO_ALIGNMENT);
    let mut output = pool.allocate(length);
    output.put_u32_le(0);
    output.put_u32_le(blocks.len() as u32);
    output.put_u64_le(file.0);
    output.put_u64_le(offset);
    for block in blocks.clone() {
        output.put_u32_le(block.layer.branch);
        output.put_u32_le(block.layer.generation);
        output.put_u32_le(block.metadata_length as u32);
        output.put_u32_le(block.length as u32);
    }
    let checksum = compute_checksum(&output[4..]);
    output[..4].copy_from_slice(&checksum.to_le_bytes());
    let locations = blocks
        .map(|block| {
            let offset = offset + output.len() as u64;
            block.write(&mut output);
            Location { file, offset, length: block.length as u32 }
        })
        .collect();
    output.resize(length, 0);
    Frame { bytes: output.freeze(), locations }
}

/// An intact block that a scan found.
pub(crate) struct ScannedBlock {
    pub layer: Layer,
    pub location: Location,
    pub records: Vec<StoredRecord>,
}

/// What a scan found besides the blocks.
#[derive(Debug, Default)]
pub(crate) struct ScanResult {
    /// The end of the last frame, or of the file if it has unread bytes.
    pub length: u64,
    /// The first defect that a later frame follows. A frame is written only after its predecessor
    /// is synced, so such a defect is corruption. One in the last frame may be a torn write,
    /// unless it is a bad sector.
    pub corruption: Option<String>,
    /// Whether a read failed, so that a later scan may find more.
    pub has_unread_bytes: bool,
}

/// Reads a file sequentially in large pieces.
struct Scanner<'a> {
    directory: &'a Directory,
    id: FileId,
    kind: FileKind,
    file_length: u64,
    buffer: Bytes,
    buffer_offset: u64,
    /// The first failed read.
    read_failure: Option<String>,
}

impl Scanner<'_> {
    /// Returns `None` if the bytes are past the end of the file or unreadable.
    fn read(&mut self, offset: u64, length: u64) -> Result<Option<Bytes>, ReadError> {
        if offset + length > self.file_length {
            return Ok(None);
        }
        let is_buffered =
            offset >= self.buffer_offset && offset + length <= self.buffer_offset + self.buffer.len() as u64;
        if !is_buffered {
            let read = |length: u64| {
                let (file, length) = (self.id, length as u32);
                let location = Location { file, offset, length };
                self.directory.read(self.kind, location)
            };
            let large_length = length.max(SCAN_READ_BYTES).min(self.file_length - offset);
            // An unreadable sector must cost only the blocks that are in it.
            self.buffer = match read(large_length).or_else(|_| read(length)) {
                Err(ReadError::Damaged(reason)) => {
                    self.read_failure.get_or_insert_with(|| format!("bytes at offset={offset}: {reason}"));
                    return Ok(None);
                }
                other => other?,
            };
            self.buffer_offset = offset;
        }
        let start = (offset - self.buffer_offset) as usize;
        Ok(Some(self.buffer.slice(start..start + length as usize)))
    }

    /// Returns the descriptors of the frame at `offset`, if its header is intact.
    fn read_descriptors(&mut self, offset: u64) -> Result<Option<Bytes>, ReadError> {
        let Some(mut header) = self.read(offset, HEADER_LENGTH as u64)? else {
            return Ok(None);
        };
        let (checksum, block_count) = (header.get_u32_le(), header.get_u32_le() as usize);
        if (header.get_u64_le(), header.get_u64_le()) != (self.id.0, offset) {
            return Ok(None);
        }
        let length = HEADER_LENGTH + block_count * DESCRIPTOR_LENGTH;
        Ok(self
            .read(offset, length as u64)?
            .filter(|header| compute_checksum(&header[4..]) == checksum)
            .map(|header| header.slice(HEADER_LENGTH..)))
    }
}

/// Passes every intact block of a file to `visit_block`, also those after a defect.
pub(crate) fn scan_file(
    directory: &Directory,
    id: FileId,
    kind: FileKind,
    mut visit_block: impl FnMut(ScannedBlock),
) -> Result<ScanResult, ReadError> {
    const ALIGNMENT: u64 = DIRECT_IO_ALIGNMENT as u64;
    let mut scanner = Scanner {
        directory,
        id,
        kind,
        file_length: directory.get_length(id, kind)? / ALIGNMENT * ALIGNMENT,
        buffer: Bytes::new(),
        buffer_offset: 0,
        read_failure: None,
    };
    let (mut result, mut offset, mut defect) = (ScanResult::default(), 0, None);
    while offset < scanner.file_length {
        let Some(mut descriptors) = scanner.read_descriptors(offset)? else {
            defect.get_or_insert_with(|| format!("bad frame header at offset={offset}"));
            offset += ALIGNMENT;
            continue;
        };
        result.corruption = result.corruption.or(defect.take());
        offset += (HEADER_LENGTH + descriptors.len()) as u64;
        while descriptors.has_remaining() {
            let layer = Layer { branch: descriptors.get_u32_le(), generation: descriptors.get_u32_le() };
            let (metadata_length, length) = (descriptors.get_u32_le(), descriptors.get_u32_le());
            let bytes = scanner.read(offset, length.into())?.unwrap_or_default();
            match parse_records(&bytes, metadata_length as usize) {
                Ok(records) => {
                    visit_block(ScannedBlock { layer, location: Location { file: id, offset, length }, records })
                }
                Err(error) => {
                    defect.get_or_insert_with(|| format!("block at offset={offset}: {error}"));
                }
            }
            offset += u64::from(length);
        }
        offset = offset.next_multiple_of(ALIGNMENT);
        result.length = offset;
    }
    result.has_unread_bytes = scanner.read_failure.is_some();
    if result.has_unread_bytes {
        result.length = scanner.file_length;
    }
    result.corruption = scanner.read_failure.or(result.corruption);
    Ok(result)
}
