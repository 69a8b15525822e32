//! Reusable buffers that are aligned for direct I/O.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, BytesMut};
use cbb_platform::DIRECT_IO_ALIGNMENT;
use rustix::mm::{Advice, madvise};

const CHUNK_BYTES: usize = 16 << 20;

/// Returns an empty, aligned buffer with a capacity of at least `length`.
pub(crate) fn allocate_aligned(length: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(length + DIRECT_IO_ALIGNMENT);
    align_start(&mut buffer);
    buffer
}

fn align_start(buffer: &mut BytesMut) {
    let padding = buffer.as_ptr().align_offset(DIRECT_IO_ALIGNMENT);
    buffer.put_bytes(0, padding);
    buffer.advance(padding);
}

/// Huge pages make a direct write pin and map 2 pages per frame instead of 1,024.
fn allocate_chunk(capacity: usize) -> BytesMut {
    let mut chunk = BytesMut::with_capacity(capacity);
    align_start(&mut chunk);
    // SAFETY: `chunk` owns these bytes, and this advice changes neither their contents nor their
    // validity. A kernel that refuses it keeps small pages.
    let _ = unsafe { madvise(chunk.as_mut_ptr().cast(), CHUNK_BYTES, Advice::LinuxHugepage) };
    chunk
}

/// Carves buffers out of large chunks, and reuses a chunk once all its buffers have been dropped.
/// Fresh memory would cost a page fault per 4 KiB, which is more than the write itself.
#[derive(Debug, Default)]
pub(crate) struct BufferPool {
    current: BytesMut,
    retired: VecDeque<BytesMut>,
}

impl BufferPool {
    /// Returns an empty, aligned buffer for `length` bytes, a multiple of the alignment.
    pub fn allocate(&mut self, length: usize) -> BytesMut {
        if length > CHUNK_BYTES {
            return allocate_aligned(length);
        }
        // The start of a chunk that is free again is still in the cache.
        if self.current.try_reclaim(CHUNK_BYTES + DIRECT_IO_ALIGNMENT) {
            align_start(&mut self.current);
        } else if self.current.capacity() < length {
            let chunk = self.take_free_chunk();
            self.retired.push_back(std::mem::replace(&mut self.current, chunk));
        }
        let remainder = self.current.split_off(length);
        std::mem::replace(&mut self.current, remainder)
    }

    fn take_free_chunk(&mut self) -> BytesMut {
        let capacity = CHUNK_BYTES + DIRECT_IO_ALIGNMENT;
        let index = (self.retired.iter_mut()).position(|chunk| chunk.try_reclaim(capacity));
        let mut chunk = index.and_then(|index| self.retired.remove(index)).unwrap_or_else(|| allocate_chunk(capacity));
        align_start(&mut chunk);
        chunk
    }
}
