//! The graph of loaded entries, on which order and relations are computed.

use crate::{ChainEntry, EntryTime};

/// Identifies an entry in a list of tracks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    /// Index of the track.
    pub track: u32,
    /// Index of the entry in its track.
    pub index: u32,
}

/// What an entry comes after, besides the preceding entry of its track.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DependencySource {
    /// A loaded entry that the entry cites.
    Citation(NodeId),
    /// The entry's predecessor in its chain, which is in another track because the chain forks.
    Predecessor(NodeId),
    /// An entry that is not loaded. Any loaded entry can be among its ancestors, unless that
    /// entry's `hlc` is larger or its time bounds are later.
    Omitted {
        /// Upper bound on the omitted entry's `hlc`.
        hlc: u64,
        /// Whether time bounds that depend on a wall clock can exclude an ancestor.
        trusts_wall_clock: bool,
    },
}

/// An incoming edge of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dependency {
    /// Index of the dependent entry in its track.
    pub index: u32,
    /// What the entry comes after.
    pub source: DependencySource,
}

/// The loaded entries of one branch of one chain, in ascending sequence.
#[derive(Clone, Copy, Debug)]
pub struct Track<'a> {
    /// The entries.
    pub entries: &'a [ChainEntry],
    /// The time bounds of each entry.
    pub times: &'a [EntryTime],
    /// Incoming edges, sorted by `index`.
    pub dependencies: &'a [Dependency],
}
