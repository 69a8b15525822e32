//! Size limits. Input past a limit is refused before memory is allocated for it.

/// Bytes in one payload.
pub const MAX_PAYLOAD_BYTES: usize = 8 << 20;
/// Citations in one entry.
pub const MAX_CITATIONS: usize = 1024;
/// Subjects in one entry.
pub const MAX_SUBJECTS: usize = 1024;
/// UTF-8 bytes in a type, zone, source or robot name.
pub const MAX_NAME_BYTES: usize = 255;
/// Entries in one segment.
pub const MAX_SEGMENT_ENTRIES: usize = 65_536;
/// Subjects in one segment. A repeated subject takes one byte, and much more once it is decoded.
pub const MAX_SEGMENT_SUBJECTS: usize = 320 << 10;
/// Seals in one segment.
pub const MAX_SEGMENT_SEALS: usize = 1024;
/// Uncompressed bytes in the header section of one segment.
pub const MAX_HEADER_SECTION_BYTES: usize = 2 << 20;
/// Uncompressed bytes in the payload section of one segment.
pub const MAX_PAYLOAD_SECTION_BYTES: usize = 12 << 20;
/// Encoded bytes in one segment.
pub const MAX_SEGMENT_BYTES: usize = 15 << 20;
/// The highest sequence number, so that arithmetic on sequence numbers cannot overflow.
pub const MAX_SEQUENCE: u64 = (1 << 62) - 1;
/// A robot merges every cited `hlc` below this, the year 2200. The range above it exceeds
/// [`MAX_SEQUENCE`], so no token can make an `hlc` overflow.
pub const HLC_MERGE_LIMIT: u64 = 7_258_118_400_000_000_000;
/// The longest stretch of a chain that several segments merge into one leaf of the log. A bundle extends to
/// the end of a leaf, so this bounds its excess.
pub const MAX_LEAF_SPAN_NS: u64 = 2_500_000_000;
