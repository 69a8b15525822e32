//! What has expired of one chain, and the verdict on each of its entries.

use cbb_format::system::ChainHead;
use cbb_format::{
    ChainId, ChainRange, ClockReading, Entry, Header, SequenceRange, SequenceSet, StreamClass, Summary, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::{ErasedRanges, ExpiredRanges, ForeignDeletions, PendingErasure, Release, TypeSelection};

/// What the expiry set says of one payload. Over several ranges, the greatest holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// The payload is served.
    Unexpired,
    /// The payload arrived after its sequence had expired, and its clocks are those of a copy. The payload is not served.
    /// It stays stored, because it can be the only copy of a fork whose clocks were reset.
    /// Or an erasure can select the payload, and has not been evaluated since its arrival.
    Withheld,
    /// The payload is not served, and a rewrite deletes it.
    Expired,
}

/// The part of the expiry set that concerns one chain, in all of its streams.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChainExpiry {
    pub(crate) ranges: Vec<ExpiredRanges>,
    pub(crate) releases: Vec<Release>,
    /// In ascending order. Only a chain with branches has any.
    pub(crate) runs: Vec<DueRun>,
    pub(crate) foreign_deletions: ForeignDeletions,
    pub(crate) erased_ranges: Vec<ErasedRanges>,
    pub(crate) pending_erasures: Vec<PendingErasure>,
}

impl ChainExpiry {
    /// Returns the expired ranges, which can overlap each other.
    pub fn get_ranges(&self) -> &[ExpiredRanges] {
        &self.ranges
    }

    /// Returns the sequences at which a payload of some type has expired.
    pub fn list_sequences(&self) -> SequenceSet {
        self.ranges.iter().flat_map(|ranges| ranges.sequences.get_ranges()).copied().collect()
    }

    /// Returns the sequences at which all of `types` have expired in a record that was received at `received_at`.
    pub fn list_expired_sequences(&self, types: &TypeSelection, received_at: Timestamp) -> SequenceSet {
        let ranges =
            self.ranges.iter().filter(|range| received_at < range.received_before && range.types.includes(types));
        ranges.flat_map(|ranges| ranges.sequences.get_ranges()).copied().collect()
    }

    /// Returns what another history of the cluster has deleted before this one had expired it.
    pub fn get_foreign_deletions(&self) -> &ForeignDeletions {
        &self.foreign_deletions
    }

    /// Returns the sequences whose entries retention can have deleted, in this history of the cluster or in another.
    pub fn list_deleted_sequences(&self) -> SequenceSet {
        let mut sequences = self.list_expired_sequences(&TypeSelection::all(), Timestamp::MIN);
        self.foreign_deletions.sequences.get_ranges().iter().for_each(|range| sequences.insert(*range));
        sequences
    }

    /// Whether all of `types` have expired at all of `sequences`, in a record that was received at `received_at`.
    pub fn has_expired(&self, types: &TypeSelection, sequences: SequenceRange, received_at: Timestamp) -> bool {
        let ranges = self
            .ranges
            .iter()
            .filter(|range| received_at < range.received_before && range.sequences.overlaps(sequences));
        let mut remainder = SequenceSet::from_iter([sequences]);
        for ranges in ranges.filter(|ranges| ranges.types.includes(types)) {
            let later = ranges.sequences.get_ranges();
            let later = &later[later.partition_point(|range| range.last < sequences.first)..];
            later.iter().take_while(|range| range.first <= sequences.last).for_each(|range| remainder.remove(*range));
        }
        remainder.is_empty()
    }

    /// Returns the verdict on the payload of `entry`, whose record is of `class` and ages from `received_at`.
    pub fn judge_entry(&self, entry: &Entry<'_>, class: StreamClass, received_at: Timestamp) -> Verdict {
        if entry.header.flags.retained {
            return Verdict::Unexpired;
        }
        let sequences = SequenceRange::new(entry.header.sequence, entry.header.sequence);
        self.judge(sequences, &(&entry.header).into(), class, received_at, |types| types.contains(entry.event_type))
            .max(self.judge_entry_by_erasures(entry, received_at))
    }

    /// Returns the verdict on the entry with `header` by the ranges in which every type has expired.
    pub fn judge_header(&self, header: &Header, class: StreamClass, received_at: Timestamp) -> Verdict {
        let sequences = SequenceRange::new(header.sequence, header.sequence);
        self.judge(sequences, &header.into(), class, received_at, TypeSelection::is_all)
    }

    /// Returns the greatest verdict that an entry of `summary` can have.
    pub fn judge_summary(&self, summary: &Summary) -> Verdict {
        self.judge_start(summary, |types| types.may_match(summary)).max(self.judge_summary_by_erasures(summary))
    }

    /// Whether an entry of `summary` can have the verdict [`Verdict::Withheld`] for some type.
    pub fn may_withhold(&self, summary: &Summary) -> bool {
        self.ranges.iter().any(|ranges| {
            ranges.sequences.overlaps(summary.range.sequences)
                && summary.received_at >= ranges.received_before
                && ranges.clocks.contains(&summary.first)
        }) && !self.is_released(summary.range.sequences, summary.stream.class, summary.received_at)
    }

    /// Returns the verdict on the sequences of `summary` with its first clocks, by the ranges that satisfy `is_selected`.
    pub(crate) fn judge_start(&self, summary: &Summary, is_selected: impl Fn(&TypeSelection) -> bool) -> Verdict {
        self.judge(summary.range.sequences, &summary.first, summary.stream.class, summary.received_at, is_selected)
    }

    fn judge(
        &self,
        sequences: SequenceRange,
        clocks: &ClockReading,
        class: StreamClass,
        received_at: Timestamp,
        is_selected: impl Fn(&TypeSelection) -> bool,
    ) -> Verdict {
        let judge_by = |ranges: &ExpiredRanges| {
            if received_at < ranges.received_before {
                Verdict::Expired
            } else if ranges.clocks.contains(clocks) && !self.is_released(sequences, class, received_at) {
                // A deferred payload arrives after its entry, and expires with that entry.
                if class == StreamClass::Payloads { Verdict::Expired } else { Verdict::Withheld }
            } else {
                Verdict::Unexpired
            }
        };
        let overlapping =
            self.ranges.iter().filter(|range| range.sequences.overlaps(sequences) && is_selected(&range.types));
        overlapping.map(judge_by).max().unwrap_or(Verdict::Unexpired)
    }

    /// A release of any class keeps the deferred payloads at its sequences, because they can be those of a released fork.
    /// Such a payload is served only with an unexpired entry; see [`crate::ExpirySet::list_expired_deferred_digests`].
    pub fn is_released(&self, sequences: SequenceRange, class: StreamClass, received_at: Timestamp) -> bool {
        self.releases.iter().any(|release| {
            let has_receipt = received_at <= release.received_until || received_at == Timestamp::MAX;
            release.sequences.covers(sequences)
                && (class == StreamClass::Payloads || (release.class == class && has_receipt))
        })
    }

    /// Adds `added`, and removes what `added` makes redundant.
    ///
    /// Without `has_branches`, a sequence names one entry. Ranges of equal types then share their bounds, and a sequence
    /// is listed only with its widest types. With `has_branches`, a shared bound could expire another branch early.
    pub(crate) fn add_ranges(&mut self, mut added: ExpiredRanges, has_branches: bool) {
        for known in self.ranges.iter().filter(|known| known.types.includes(&added.types)) {
            let is_redundant = match has_branches {
                true => known.received_before >= added.received_before,
                false => !added.types.includes(&known.types),
            };
            if is_redundant {
                added.sequences = added.sequences.subtract(&known.sequences);
            }
        }
        if added.sequences.is_empty() {
            return;
        }
        for known in self.ranges.iter_mut().filter(|known| added.types.includes(&known.types)) {
            let mut remainder = known.sequences.subtract(&added.sequences);
            if !has_branches && known.types == added.types {
                added.received_before = added.received_before.max(known.received_before);
                std::mem::take(&mut remainder).get_ranges().iter().for_each(|range| added.sequences.insert(*range));
            } else if has_branches && added.received_before < known.received_before {
                continue;
            } else if !has_branches && known.types.includes(&added.types) {
                // The two selections differ only in their spelling.
                added.received_before = added.received_before.max(known.received_before);
            }
            if remainder != known.sequences && (has_branches || known.types.includes(&added.types)) {
                added.clocks = added.clocks.merge(known.clocks);
            }
            known.sequences = remainder;
        }
        for release in &mut self.releases {
            if added.types.is_all() && release.received_until < added.received_before {
                release.sequences = release.sequences.subtract(&added.sequences);
            }
        }
        self.ranges.push(added);
        self.ranges.retain(|ranges| !ranges.sequences.is_empty());
        self.ranges
            .sort_by(|left, right| (&left.types, left.received_before).cmp(&(&right.types, right.received_before)));
        self.releases.retain(|release| !release.sequences.is_empty());
    }

    pub(crate) fn add_release(&mut self, added: Release) {
        let includes = |outer: &Release, inner: &Release| {
            outer.class == inner.class
                && outer.received_until >= inner.received_until
                && inner.sequences.subtract(&outer.sequences).is_empty()
        };
        if !added.sequences.is_empty() && !self.releases.iter().any(|known| includes(known, &added)) {
            self.releases.retain(|known| !includes(&added, known));
            self.releases.push(added);
        }
    }
}

/// Hash-linked entries, each of which one replica had received by `received_by`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DueRun {
    pub received_by: Timestamp,
    pub range: ChainRange,
}

impl DueRun {
    /// Returns the last entry of the run, which is in `chain`.
    pub fn get_head(&self, chain: ChainId) -> ChainHead {
        ChainHead { chain, sequence: self.range.sequences.last, hash: self.range.last_hash }
    }
}
