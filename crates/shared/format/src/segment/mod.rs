//! Segments: consecutive entries, the hash before them and their seals.

mod builder;
mod concealment;
mod decoder;
mod envelope;
mod hashing;
mod section;
mod slice;
mod verification;

pub use builder::SegmentBuilder;
pub use concealment::widen_to_salt_runs;
pub use decoder::DecodedSegment;
pub use envelope::Segment;
pub use section::Compression;
pub use slice::slice_segment;
pub use verification::{decode_batch, decode_run};

/// The bits of the flags varint that starts each row of the header section. The common ones fit
/// in its first byte.
pub mod row_flags {
    pub const POSE: u64 = 1 << 0;
    pub const CITATIONS: u64 = 1 << 1;
    pub const NEW_ZONE: u64 = 1 << 2;
    pub const NEW_DURABLE_COUNT: u64 = 1 << 3;
    pub const NEW_SEED: u64 = 1 << 4;
    pub const NEW_SOURCE: u64 = 1 << 5;
    pub const SUBJECTS: u64 = 1 << 6;
    pub const NEW_BOOT: u64 = 1 << 7;
    pub const URGENT: u64 = 1 << 8;
    pub const RETAINED: u64 = 1 << 9;
    pub const OBSERVED: u64 = 1 << 10;
    pub const SALTED: u64 = 1 << 11;
    pub const REDACTED: u64 = 1 << 12;
    /// The position of the 8 bits of an [`EntryDelay`](crate::EntryDelay).
    pub const DELAY_SHIFT: u32 = 13;
    pub const DEFERRED: u64 = 1 << (DELAY_SHIFT + u8::BITS);
    pub const ALL: u64 = 2 * DEFERRED - 1;
}
