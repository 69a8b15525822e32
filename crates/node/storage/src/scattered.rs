//! Blocks whose records are still where the write-ahead log has them.

use std::ops::Range;

use bytes::{Bytes, BytesMut};

use crate::directory::{Directory, FileKind, Location};
use crate::error::ReadError;
use crate::index::{Entry, Target};

impl Directory {
    /// Reads `range` of the block of `entry`, in the layout of a contiguous block.
    pub fn read_block_range(&self, entry: &Entry, range: Range<u32>) -> Result<Bytes, ReadError> {
        let read = |offset, length| self.read(FileKind::Data, Location { offset, length, ..entry.location });
        let Target::ScatteredBlock { metadata_length, records, .. } = &entry.target else {
            return read(entry.location.offset + u64::from(range.start), range.end - range.start);
        };
        let mut block = BytesMut::zeroed(entry.location.length as usize);
        let (mut metadata, mut segment) = (0..0, 0..*metadata_length as usize);
        let is_requested = |part: &Range<usize>| part.start < range.end as usize && part.end > range.start as usize;
        for record in records.iter() {
            metadata = metadata.end..metadata.end + record.metadata_length as usize;
            segment = segment.end..segment.end + record.segment_length as usize;
            if is_requested(&metadata) || is_requested(&segment) {
                let segment_length = if is_requested(&segment) { record.segment_length } else { 0 };
                let mut bytes = read(record.offset, record.metadata_length + segment_length)?;
                block[metadata.clone()].copy_from_slice(&bytes.split_to(metadata.len()));
                block[segment.start..][..bytes.len()].copy_from_slice(&bytes);
            }
        }
        let bytes = block.get(range.start as usize..range.end as usize).map(Bytes::copy_from_slice);
        bytes.ok_or_else(|| ReadError::damaged(format!("range={range:?} is outside the block")))
    }
}
