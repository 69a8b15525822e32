//! Ranges of a chain, with and without the hashes that identify their branch.

use serde::{Deserialize, Serialize};

use crate::{ChainId, FormatError, Hash, RobotId};

/// How far the entries of a stream are authenticated. Only `Sealed` entries give coverage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamClass {
    Sealed,
    /// Sealed with a key that was revoked when the segment arrived.
    AfterRevocation,
    /// The tail of a salvaged spool.
    Unsealed,
    /// Payload segments: copies of entries with their deferred payloads. They are no evidence of the entries, and a
    /// reader takes from them only the bytes that match a digest in another stream.
    Payloads,
}

/// The unit by which nodes store and replicate segments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamKey {
    pub robot: RobotId,
    pub chain: ChainId,
    pub class: StreamClass,
}

/// The sequence numbers from `first` to `last`, both included.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SequenceRange {
    pub first: u64,
    pub last: u64,
}

impl SequenceRange {
    /// Every sequence number.
    pub const ALL: Self = Self { first: 0, last: crate::limits::MAX_SEQUENCE };

    /// Creates the range from `first` to `last`.
    pub const fn new(first: u64, last: u64) -> Self {
        Self { first, last }
    }

    /// Returns the range, if entries can have it: it is not empty and lies within [`Self::ALL`].
    pub fn validate(self) -> Result<Self, FormatError> {
        match self.first <= self.last && self.last <= Self::ALL.last {
            true => Ok(self),
            false => Err(FormatError::malformed("sequence range", format!("first={}, last={}", self.first, self.last))),
        }
    }

    fn deserialize_valid<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::deserialize(deserializer)?.validate().map_err(serde::de::Error::custom)
    }

    /// Returns the number of sequence numbers in the range.
    pub fn get_count(&self) -> u64 {
        self.last.saturating_add(1).saturating_sub(self.first)
    }

    /// Whether `sequence` is in the range.
    pub fn contains(&self, sequence: u64) -> bool {
        self.first <= sequence && sequence <= self.last
    }

    /// Returns the sequence numbers that are in both ranges, if there are any.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let range = Self::new(self.first.max(other.first), self.last.min(other.last));
        (range.first <= range.last).then_some(range)
    }
}

impl std::fmt::Display for SequenceRange {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}..={}", self.first, self.last)
    }
}

/// Hash-linked consecutive entries. The hashes distinguish the branches of a fork.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChainRange {
    #[serde(deserialize_with = "SequenceRange::deserialize_valid")]
    pub sequences: SequenceRange,
    /// The hash of the entry before the first.
    pub previous_hash: Hash,
    pub last_hash: Hash,
}

impl ChainRange {
    /// Whether `next` starts with the successor of this range's last entry.
    pub fn is_continued_by(&self, next: &Self) -> bool {
        self.sequences.last.checked_add(1) == Some(next.sequences.first) && self.last_hash == next.previous_hash
    }
}

/// A set of sequence numbers, held as sorted, coalesced ranges.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<SequenceRange>")]
pub struct SequenceSet(Vec<SequenceRange>);

impl SequenceSet {
    /// Returns the ranges in ascending order.
    pub fn get_ranges(&self) -> &[SequenceRange] {
        &self.0
    }

    /// Whether the set has no element.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the number of elements.
    pub fn get_count(&self) -> u64 {
        self.0.iter().map(SequenceRange::get_count).sum()
    }

    /// Whether every element of `range` is in the set.
    pub fn covers(&self, range: SequenceRange) -> bool {
        let index = self.0.partition_point(|held| held.last < range.first);
        self.0.get(index).is_some_and(|held| held.first <= range.first && range.last <= held.last)
    }

    /// Whether some element of `range` is in the set.
    #[inline]
    pub fn overlaps(&self, range: SequenceRange) -> bool {
        let index = self.0.partition_point(|held| held.last < range.first);
        self.0.get(index).is_some_and(|held| held.first <= range.last)
    }

    /// Whether `sequence` is in the set.
    #[inline]
    pub fn contains(&self, sequence: u64) -> bool {
        self.overlaps(SequenceRange::new(sequence, sequence))
    }

    /// Adds the elements of `range`.
    pub fn insert(&mut self, mut range: SequenceRange) {
        if range.first > range.last {
            return;
        }
        let start = self.0.partition_point(|held| held.last.saturating_add(1) < range.first);
        let end = self.0.partition_point(|held| held.first <= range.last.saturating_add(1));
        if start < end {
            range = SequenceRange::new(range.first.min(self.0[start].first), range.last.max(self.0[end - 1].last));
        }
        self.0.splice(start..end, [range]);
    }

    /// Removes the elements of `range`.
    pub fn remove(&mut self, range: SequenceRange) {
        let start = self.0.partition_point(|held| held.last < range.first);
        let end = self.0.partition_point(|held| held.first <= range.last);
        if start >= end || range.first > range.last {
            return;
        }
        let (first, last) = (self.0[start].first, self.0[end - 1].last);
        let before = (first < range.first).then(|| SequenceRange::new(first, range.first - 1));
        let after = (last > range.last).then(|| SequenceRange::new(range.last + 1, last));
        self.0.splice(start..end, before.into_iter().chain(after));
    }

    /// Returns the elements that are not in `other`.
    pub fn subtract(&self, other: &Self) -> Self {
        let mut difference = self.clone();
        other.0.iter().for_each(|range| difference.remove(*range));
        difference
    }

    /// Returns the elements that are also in `other`.
    pub fn intersect(&self, other: &Self) -> Self {
        let list_overlaps = |range: SequenceRange| {
            let start = self.0.partition_point(|held| held.last < range.first);
            self.0[start..].iter().map_while(move |held| held.intersect(&range))
        };
        Self(other.0.iter().copied().flat_map(list_overlaps).collect())
    }
}

impl FromIterator<SequenceRange> for SequenceSet {
    fn from_iter<I: IntoIterator<Item = SequenceRange>>(ranges: I) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.insert(range));
        set
    }
}

impl From<Vec<SequenceRange>> for SequenceSet {
    fn from(mut ranges: Vec<SequenceRange>) -> Self {
        ranges.sort_unstable();
        ranges.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_set(bits: u64) -> SequenceSet {
        (0..7).filter(|index| bits >> index & 1 == 1).map(|index| SequenceRange::new(index, index)).collect()
    }

    #[test]
    fn intersects_every_pair_of_small_sets() {
        for (left, right) in (0..128).flat_map(|left| (0..128).map(move |right| (left, right))) {
            assert_eq!(
                create_set(left).intersect(&create_set(right)),
                create_set(left & right),
                "left={left}, right={right}"
            );
        }
    }
}
