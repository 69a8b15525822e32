//! Which entries have been examined, and which of those still have pending citations.
//!
//! Only *settled* entries, which are examined and have no pending citation, are saved and shared
//! with the other replicas. After a restart or a change of primary, the rest is examined again.
//! *Confirmed* entries are those of this node's own store whose citations it found to match. They are saved and not
//! shared, because another replica can have another branch.

use std::collections::BTreeMap;

use cbb_format::{ChainRange, SequenceRange, SequenceSet, StreamKey};

use serde::{Deserialize, Serialize};

use crate::clock::ClockMonitor;
use crate::digest_cache::DigestCache;

/// Pending citations are counted per this many citing entries, which bounds the table's size.
const BUCKET_ENTRIES: u64 = 1 << 9;

/// The settled entries of some streams.
pub(crate) type Checkpoint = Vec<StreamCheckpoint>;
/// The confirmed entries of some streams.
pub(crate) type Confirmed = Vec<(StreamKey, SequenceSet)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct StreamCheckpoint {
    pub(crate) stream: StreamKey,
    settled: SequenceSet,
    head_boot: u32,
}

/// The progress of one citing stream.
pub(crate) struct Source {
    pub(crate) stream: StreamKey,
    pub(crate) examined: SequenceSet,
    /// The latest boot among the examined entries.
    pub(crate) head_boot: u32,
    pub(crate) digests: DigestCache,
    pub(crate) clock: ClockMonitor,
    pending_counts: BTreeMap<u64, u32>,
    /// The entries that this node has examined itself.
    checked: SequenceSet,
    /// The buckets that have a citation which was not found to match.
    doubtful: SequenceSet,
    /// The hash-linked ranges of a forked stream when it was last looked at.
    branches: Vec<ChainRange>,
    /// Sequences that may be in `examined` for one branch, and that another branch has gained since.
    pub(crate) contested: SequenceSet,
}

impl Source {
    /// Adds to `contested` what the `ranges` of a forked stream have gained where they overlap.
    pub(crate) fn update_branches(&mut self, ranges: &[ChainRange]) {
        for range in ranges.iter().filter(|range| !self.branches.contains(range)) {
            let has_same_start = |other: &&ChainRange| other.previous_hash == range.previous_hash;
            let known_ends = || self.branches.iter().filter(has_same_start).map(|known| known.sequences.last);
            // A branch that has only grown keeps its start, but may share it with a longer one.
            let is_known = known_ends().count() == ranges.iter().filter(has_same_start).count();
            let first = known_ends().min().filter(|_| is_known).map_or(range.sequences.first, |last| last + 1);
            let gain = SequenceRange::new(first.min(range.sequences.last), range.sequences.last);
            let overlaps =
                ranges.iter().filter(|other| *other != range).filter_map(|other| other.sequences.intersect(&gain));
            overlaps.for_each(|overlap| self.contested.insert(overlap));
        }
        self.branches = ranges.to_vec();
    }

    pub(crate) fn add_pending(&mut self, sequence: u64) {
        *self.pending_counts.entry(sequence / BUCKET_ENTRIES).or_default() += 1;
    }

    pub(crate) fn remove_pending(&mut self, sequence: u64) {
        if let std::collections::btree_map::Entry::Occupied(mut entry) =
            self.pending_counts.entry(sequence / BUCKET_ENTRIES)
        {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    /// Notes that each citation of `sequences` has been added as pending.
    pub(crate) fn add_examined(&mut self, sequences: SequenceRange) {
        self.examined.insert(sequences);
        self.checked.insert(sequences);
    }

    /// Like [`Self::remove_pending`], for a citation that was not found to match.
    pub(crate) fn remove_exception(&mut self, sequence: u64) {
        self.doubtful.insert(get_bucket_range(sequence / BUCKET_ENTRIES));
        self.remove_pending(sequence);
    }

    pub(crate) fn count_pending(&self) -> u64 {
        self.pending_counts.values().map(|count| u64::from(*count)).sum()
    }

    pub(crate) fn has_pending(&self) -> bool {
        !self.pending_counts.is_empty()
    }

    fn list_pending_buckets(&self) -> SequenceSet {
        self.pending_counts.keys().copied().map(get_bucket_range).collect()
    }

    fn get_settled(&self) -> SequenceSet {
        self.examined.subtract(&self.list_pending_buckets())
    }

    pub(crate) fn get_confirmed(&self) -> SequenceSet {
        self.checked.subtract(&self.doubtful).subtract(&self.list_pending_buckets())
    }
}

fn get_bucket_range(bucket: u64) -> SequenceRange {
    SequenceRange::new(bucket * BUCKET_ENTRIES, bucket * BUCKET_ENTRIES + (BUCKET_ENTRIES - 1))
}

/// The progress of all streams.
#[derive(Default)]
pub(crate) struct Progress {
    pub(crate) sources: Vec<Source>,
    /// Increases whenever this node's own work changes what is settled.
    pub(crate) revision: u64,
    indexes: BTreeMap<StreamKey, u32>,
}

impl Progress {
    /// Returns the index of `stream` in `sources`, adding it if it is new.
    pub(crate) fn get_index(&mut self, stream: StreamKey) -> u32 {
        *self.indexes.entry(stream).or_insert_with(|| {
            self.sources.push(Source {
                stream,
                examined: SequenceSet::default(),
                head_boot: 0,
                digests: DigestCache::default(),
                clock: ClockMonitor::default(),
                pending_counts: BTreeMap::new(),
                checked: SequenceSet::default(),
                doubtful: SequenceSet::default(),
                branches: Vec::new(),
                contested: SequenceSet::default(),
            });
            self.sources.len() as u32 - 1
        })
    }

    pub(crate) fn get(&self, stream: &StreamKey) -> Option<&Source> {
        self.indexes.get(stream).map(|index| &self.sources[*index as usize])
    }

    pub(crate) fn create_checkpoint(&self) -> Checkpoint {
        let create = |source: &Source| StreamCheckpoint {
            stream: source.stream,
            settled: source.get_settled(),
            head_boot: source.head_boot,
        };
        self.sources.iter().map(create).collect()
    }

    pub(crate) fn merge_checkpoint(&mut self, checkpoint: Checkpoint) {
        for StreamCheckpoint { stream, settled, head_boot } in checkpoint {
            let index = self.get_index(stream) as usize;
            let source = &mut self.sources[index];
            settled.get_ranges().iter().for_each(|range| source.examined.insert(*range));
            source.head_boot = source.head_boot.max(head_boot);
        }
    }

    pub(crate) fn list_confirmed(&self) -> Confirmed {
        self.sources.iter().map(|source| (source.stream, source.get_confirmed())).collect()
    }

    pub(crate) fn restore_confirmed(&mut self, confirmed: Confirmed) {
        for (stream, sequences) in confirmed {
            let index = self.get_index(stream) as usize;
            self.sources[index].checked = sequences;
        }
    }

    /// Marks the entries that have pending citations as not examined.
    pub(crate) fn forget_unsettled(&mut self) {
        for source in &mut self.sources {
            (source.examined, source.checked) = (source.get_settled(), source.get_confirmed());
            source.pending_counts.clear();
            source.branches.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use cbb_format::{ChainId, RobotId, StreamClass};

    use super::*;

    #[test]
    fn confirms_only_entries_that_this_node_examined_and_whose_citations_matched() {
        let stream = StreamKey { robot: RobotId(1), chain: ChainId([1; 32]), class: StreamClass::Sealed };
        let (mut progress, mut peer, mut restarted) = <(Progress, Progress, Progress)>::default();
        let index = progress.get_index(stream) as usize;
        let source = &mut progress.sources[index];
        [1000, 2000, 3000].into_iter().for_each(|sequence| source.add_pending(sequence));
        source.add_examined(SequenceRange::new(0, 4999));
        source.remove_pending(1000);
        source.remove_exception(2000);
        let list_flags = |progress: &Progress| {
            [0, 1000, 2000, 3000, 4999, 5000]
                .map(|sequence| progress.get(&stream).unwrap().get_confirmed().contains(sequence))
        };
        let expected = [true, true, false, false, true, false];
        assert_eq!(list_flags(&progress), expected);
        peer.merge_checkpoint(progress.create_checkpoint());
        assert_eq!(list_flags(&peer), [false; 6]);
        restarted.restore_confirmed(progress.list_confirmed());
        progress.forget_unsettled();
        assert_eq!([&restarted, &progress].map(list_flags), [expected; 2]);
    }

    #[test]
    fn omits_entries_with_pending_citations_from_checkpoint() {
        let stream = StreamKey { robot: RobotId(1), chain: ChainId([1; 32]), class: StreamClass::Sealed };
        let mut progress = Progress::default();
        let index = progress.get_index(stream) as usize;
        progress.sources[index].examined.insert(SequenceRange::new(0, 99_999));
        [20_000, 20_001].into_iter().for_each(|sequence| progress.sources[index].add_pending(sequence));
        progress.sources[index].remove_pending(20_000);
        let settled = &progress.create_checkpoint()[0].settled;
        assert!(!settled.covers(SequenceRange::new(20_001, 20_001)));
        assert_eq!(settled.get_count(), 100_000 - BUCKET_ENTRIES);
        progress.sources[index].remove_pending(20_001);
        assert_eq!(progress.create_checkpoint()[0].settled.get_count(), 100_000);
    }
}
