//! What the indexes know of a segment, or of a block of consecutive segments.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{BoundingBox, ChainRange, Header, Name, StreamKey, TimeInterval, Timestamp};

/// A 32-bit digest of a name. Equal digests only make a block a candidate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameHash(pub [u8; 4]);

impl NameHash {
    /// Hashes `name`.
    pub fn new(name: &str) -> Self {
        Self((xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32).to_le_bytes())
    }

    /// Returns [`Self::new`] of `name` and a second, independent digest. For a search that skips the blocks whose digests
    /// it has all seen: it then misses a name only if both of its digests collide.
    pub(crate) fn create_pair(name: &str) -> [Self; 2] {
        let digest = xxhash_rust::xxh3::xxh3_64(name.as_bytes());
        [digest as u32, (digest >> 32) as u32].map(|half| Self(half.to_le_bytes()))
    }
}

/// Sorted and without duplicates.
type NameHashSet = SmallVec<[NameHash; 8]>;

pub(crate) fn insert_names(set: &mut NameHashSet, hashes: impl Iterator<Item = NameHash>) {
    set.extend(hashes);
    set.sort_unstable();
    set.dedup();
}

/// The clocks of one entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub boot: u32,
    pub monotonic_time: u64,
    pub wall_time: Timestamp,
    pub hlc: u64,
}

impl From<&Header> for ClockReading {
    fn from(&Header { boot, monotonic_time, wall_time, hlc, .. }: &Header) -> Self {
        Self { boot, monotonic_time, wall_time, hlc }
    }
}

/// An anchor entry whose beacon the coordinator has verified, without the signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnchorSummary {
    pub sequence: u64,
    /// The entry's boot, or an earlier one that read the same monotonic clock.
    pub boot: u32,
    /// The beacon's lower bound on this entry and all later ones.
    pub proven_earliest: Timestamp,
    pub request_monotonic_time: u64,
    pub reply_monotonic_time: u64,
    pub node_time: TimeInterval,
}

/// Which rare kinds of entry a range contains.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryFlags(pub u16);

impl SummaryFlags {
    pub const URGENT: Self = Self(1 << 0);
    pub const RETAINED: Self = Self(1 << 1);
    /// `hlc` does not increase along a citation, or from one merged summary to the next.
    pub const UNMERGED: Self = Self(1 << 2);
    pub const OVERFLOW: Self = Self(1 << 3);
    pub const BOOT: Self = Self(1 << 4);
    pub const SHUTDOWN: Self = Self(1 << 5);
    pub const KEY: Self = Self(1 << 6);
    /// An entry has an [`EntryDelay`].
    pub const DELAYED: Self = Self(1 << 7);
    /// An entry has a deferred payload.
    pub const DEFERRED: Self = Self(1 << 8);
    /// Retention has replaced some payloads by their digests.
    pub const REDACTED: Self = Self(1 << 14);
    /// Retention has deleted the entries; only a tombstone with their summary is left.
    pub const EXPIRED: Self = Self(1 << 15);

    /// Whether any flag of `other` is set.
    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// Sets the flags of `other` if `condition` holds.
    #[inline]
    pub fn insert_if(&mut self, condition: bool, other: Self) {
        self.0 |= other.0 * u16::from(condition);
    }
}

/// Index data for hash-linked consecutive entries of one stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub stream: StreamKey,
    pub range: ChainRange,
    pub first: ClockReading,
    pub last: ClockReading,
    /// A proven upper bound on the time of every entry, or `i64::MAX` if the coordinator's clock
    /// was unconfirmed.
    pub received_at: Timestamp,
    /// The final seal's estimate of the time of the last entry.
    pub time_estimate: Option<TimeInterval>,
    /// Every anchor with a valid beacon, in order.
    pub anchors: Vec<AnchorSummary>,
    pub flags: SummaryFlags,
    pub citation_count: u64,
    /// The highest `hlc` among unmerged citations, or 0.
    pub max_unmerged_hlc: u64,
    pub payload_bytes: u64,
    pub types: NameHashSet,
    /// The type and source of each `retained` entry, hashed together.
    pub retained_types: NameHashSet,
    pub zones: NameHashSet,
    pub subjects: NameHashSet,
    pub last_zone: Name,
    /// Contains every pose of the entries.
    pub bounds: Option<BoundingBox>,
}

impl Summary {
    /// Returns whether an entry can have `event_type`.
    pub fn has_type(&self, event_type: &str) -> bool {
        self.types.contains(&NameHash::new(event_type))
    }

    /// Records an edge into this range from an entry whose `source_hlc` is not below its successor's.
    pub fn record_unmerged_edge(&mut self, source_hlc: u64) {
        self.flags.insert_if(true, SummaryFlags::UNMERGED);
        self.max_unmerged_hlc = self.max_unmerged_hlc.max(source_hlc);
    }

    /// Extends this summary over `next`, which must continue its range.
    pub fn merge(&mut self, next: &Self) {
        assert!(self.stream == next.stream && self.range.is_continued_by(&next.range), "summaries must be consecutive");
        if next.first.hlc <= self.last.hlc {
            self.record_unmerged_edge(self.last.hlc);
        }
        self.range.sequences.last = next.range.sequences.last;
        self.range.last_hash = next.range.last_hash;
        self.last = next.last;
        self.received_at = next.received_at;
        self.time_estimate = next.time_estimate;
        self.anchors.extend_from_slice(&next.anchors);
        self.last_zone.clone_from(&next.last_zone);
        self.add_contents(next);
    }

    /// Widens this summary to a bound on itself and `other`, which may be anywhere in the stream.
    /// The sequence numbers, `hlc` values, `received_at`, flags, name sets and `bounds` then enclose
    /// both. The result has no anchors, and its hashes do not imply a link.
    pub fn enclose(&mut self, other: &Self) {
        let (first_hlc, last_hlc) = (self.first.hlc.min(other.first.hlc), self.last.hlc.max(other.last.hlc));
        if other.range.sequences.first < self.range.sequences.first {
            self.range.sequences.first = other.range.sequences.first;
            (self.range.previous_hash, self.first) = (other.range.previous_hash, other.first);
        }
        if other.range.sequences.last > self.range.sequences.last {
            self.range.sequences.last = other.range.sequences.last;
            (self.range.last_hash, self.last) = (other.range.last_hash, other.last);
            self.time_estimate = other.time_estimate;
            self.last_zone.clone_from(&other.last_zone);
        }
        (self.first.hlc, self.last.hlc) = (first_hlc, last_hlc);
        self.received_at = self.received_at.max(other.received_at);
        self.anchors.clear();
        self.add_contents(other);
    }

    fn add_contents(&mut self, next: &Self) {
        self.flags.insert_if(true, next.flags);
        self.citation_count += next.citation_count;
        self.max_unmerged_hlc = self.max_unmerged_hlc.max(next.max_unmerged_hlc);
        self.payload_bytes += next.payload_bytes;
        for (set, other) in [
            (&mut self.types, &next.types),
            (&mut self.retained_types, &next.retained_types),
            (&mut self.zones, &next.zones),
            (&mut self.subjects, &next.subjects),
        ] {
            if !other.iter().all(|hash| set.binary_search(hash).is_ok()) {
                insert_names(set, other.iter().copied());
            }
        }
        self.bounds = BoundingBox::union(self.bounds, next.bounds);
    }
}
