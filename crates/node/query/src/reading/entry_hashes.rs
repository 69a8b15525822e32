//! The hashes with which a replica compares a record that the coordinator has read.

use cbb_format::{DecodedSegment, FormatError, Hash, Segment, StoredRecord};

/// The first sequence of a record, and the hash of each of its entries.
pub(crate) type EntryHashes = (u64, Vec<Hash>);

/// It blocks.
pub(crate) fn compute_entry_hashes(record: &StoredRecord) -> Result<EntryHashes, FormatError> {
    let (segment, mut decoded) = (Segment::parse(record.segment.clone())?, DecodedSegment::default());
    decoded.decode(&segment)?;
    Ok((segment.sequences.first, decoded.get_hashes().to_vec()))
}
