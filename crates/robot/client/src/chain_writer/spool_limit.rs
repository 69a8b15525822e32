//! Decides whether the spool and the write buffer have space for an entry.

use crate::RecordError;

/// Entries that wait for the disk. A stall that outlasts this buffer is an overflow.
const WRITE_BUFFER_BYTES: u64 = 16 << 20;
/// The part of the write buffer that only urgent events may use.
const WRITE_BUFFER_RESERVE_BYTES: u64 = 2 << 20;
const MAX_SPOOL_RESERVE_BYTES: u64 = 64 << 20;
/// The size limit of the spool. A part of it is a reserve that ordinary events cannot use.
#[derive(Clone, Copy)]
pub(crate) struct SpoolLimit {
    pub bytes: u64,
}

impl SpoolLimit {
    /// Returns the size of the spool without its reserve.
    pub fn get_event_limit_bytes(self) -> u64 {
        self.bytes - self.get_reserve_bytes()
    }

    /// Half of the reserve is for urgent events. The rest is for boot, overflow and shutdown
    /// entries, and for the copy of one file that rebatching makes.
    pub fn get_reserve_bytes(self) -> u64 {
        (self.bytes / 8).min(MAX_SPOOL_RESERVE_BYTES)
    }

    /// Checks that `byte_count` more bytes fit beside `spool_bytes` on disk and `unwritten_bytes` in the write buffer.
    pub fn check_space(
        self,
        byte_count: u64,
        is_urgent: bool,
        spool_bytes: u64,
        unwritten_bytes: u64,
    ) -> Result<(), RecordError> {
        let (spool_reserve, buffer_reserve) = match is_urgent {
            true => (self.get_reserve_bytes() / 2, 0),
            false => (self.get_reserve_bytes(), WRITE_BUFFER_RESERVE_BYTES),
        };
        let used_bytes = spool_bytes + unwritten_bytes;
        if used_bytes + byte_count + spool_reserve > self.bytes {
            return Err(RecordError::SpoolFull { used_bytes, limit_bytes: self.bytes });
        }
        if unwritten_bytes + byte_count + buffer_reserve > WRITE_BUFFER_BYTES {
            return Err(RecordError::SpoolStalled { unwritten_bytes });
        }
        Ok(())
    }
}
