//! Two conflicting records of one stream.

use cbb_format::StoredRecord;

/// Two records of one stream that imply different hashes for one entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Fork {
    /// The lowest sequence number at which the two records differ. Each contains that entry, or
    /// names it as the predecessor of its first. If one is a tombstone, it is their first common entry.
    /// If a hole separates them, it is the first entry of the lower record, whose clocks are later than the other's.
    pub sequence: u64,
    pub held: StoredRecord,
    pub inserted: StoredRecord,
}

impl Fork {
    /// Whether both records have their seals. A tombstone is only the recorder's statement.
    pub fn is_signed(&self) -> bool {
        !self.held.is_tombstone() && !self.inserted.is_tombstone()
    }
}
