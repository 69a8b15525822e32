//! What an evaluation asks of the replicas, and what they state in reply.

use cbb_causality::Window;
use cbb_format::{ChainId, SequenceRange, SequenceSet, SourceList, StreamClass, Summary, SummaryFlags, system};
use serde::{Deserialize, Serialize};

/// A kind of entry that an index can find without decoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Feature {
    /// A time anchor, or the first entry of a boot.
    Anchor,
    /// A pose from the robot's stay in one site. Other poses have the coordinates of another site.
    Pose(Window),
    /// An entry with a subject from the robot's stay in one site. It shows that the robot can be a bridge.
    Subject(Window),
    /// A source list of this boot or of a later one.
    SourceList(u32),
    /// The first entry of a boot.
    Boot,
}

impl Feature {
    /// Returns whether the record or block of `summary` can have such an entry.
    pub fn is_in(self, summary: &Summary) -> bool {
        match self {
            Self::Anchor => summary.has_type(system::ANCHOR) || summary.flags.intersects(SummaryFlags::BOOT),
            Self::Pose(stay) => summary.bounds.is_some() && summary.received_at >= stay.from,
            Self::Subject(stay) => !summary.subjects.is_empty() && summary.received_at >= stay.from,
            Self::SourceList(boot) => summary.last.boot >= boot && summary.has_type(SourceList::TYPE),
            Self::Boot => summary.flags.intersects(SummaryFlags::BOOT),
        }
    }
}

/// A read of one chain. A replica answers it for each stream of the chain, with whole records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// These entries.
    Entries(SequenceSet),
    /// These entries, with what shows their absence: if the chain ends before them in a boot after `min_boot`, its
    /// last entry. A salvaged or revoked entry comes with the entries that link it to the sealed ones.
    Targets {
        /// The entries.
        sequences: SequenceSet,
        /// The earliest boot in which they are expected.
        min_boot: u32,
    },
    /// These entries up to the robot's departure at the given time, with their time anchors.
    EntriesUntil(SequenceRange, i64),
    /// Every anchor and every end of a boot on which the time bounds of these entries can depend.
    Clocks(SequenceSet),
    /// The last record before this sequence that has the feature.
    Previous(Feature, u64),
    /// The first record from this sequence on that has the feature.
    Next(Feature, u64),
}

/// What a quorum states about one stream, beside the records that it returns.
#[derive(Clone, Debug)]
pub struct Inventory {
    /// The stream's chain.
    pub chain: ChainId,
    /// The stream's class.
    pub class: StreamClass,
    /// The stored entries. Only this statement makes another entry absent.
    pub held: SequenceSet,
    /// Whether the stream has several branches.
    pub is_forked: bool,
    /// What the replicas have searched. It can exceed what was requested.
    pub searches: Searches,
}

/// The searches of one stream whose results are among the returned records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Searches {
    /// The entries for which [`Request::Clocks`] has been answered.
    pub dated: SequenceSet,
    /// Each feature, with the sequences in which no further record with that feature is to be read.
    pub features: Vec<(Feature, SequenceSet)>,
}

impl Searches {
    /// States that the records of `sequences` which have `feature` are returned.
    pub fn insert(&mut self, feature: Feature, sequences: SequenceRange) {
        match self.features.iter_mut().find(|(other, _)| *other == feature) {
            Some((_, searched)) => searched.insert(sequences),
            None => self.features.push((feature, [sequences].into_iter().collect())),
        }
    }

    /// Adds the searches of `other`, except in `unseen_sequences`, which its replica does not hold.
    pub fn merge(&mut self, other: &Self, unseen_sequences: &SequenceSet) {
        other.dated.get_ranges().iter().for_each(|&range| self.dated.insert(range));
        for (feature, sequences) in &other.features {
            sequences.subtract(unseen_sequences).get_ranges().iter().for_each(|&range| self.insert(*feature, range));
        }
    }

    pub(super) fn get_searched(&self, feature: Feature) -> Option<&SequenceSet> {
        self.features.iter().find(|(other, _)| *other == feature).map(|(_, sequences)| sequences)
    }
}
