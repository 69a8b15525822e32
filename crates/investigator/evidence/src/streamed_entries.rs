//! What a replica states about the entries that it streams to a client.

use std::collections::BTreeSet;

use cbb_format::{ChainId, ChainRange, CitationDigest, NameHash, SequenceRange, SequenceSet, StreamKey, Token};
use serde::{Deserialize, Serialize};

use crate::SkippedEntries;
use crate::chain::Branch;

/// Saved entries of one sealed stream, all in the window, that a [`StreamPlanner`](crate::StreamPlanner) chose.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamedEntries {
    pub(crate) stream: StreamKey,
    /// In ascending order.
    pub(crate) pages: Vec<Page>,
    pub(crate) sequences: SequenceSet,
    /// Their time bounds, until a robot takes those.
    pub(crate) bounds: SkippedEntries,
    /// Those that are neither listed nor system entries.
    pub(crate) unlisted: SequenceSet,
    pub(crate) event_count: usize,
    pub(crate) context_count: usize,
    /// The citations of the result in ascending order, and whether an urgent entry holds each.
    pub(crate) citations: Vec<(CitedEntry, bool)>,
    /// The types that are rare in the robot's records, and what the streamed events of those types cite.
    pub(crate) rare_types: BTreeSet<NameHash>,
    pub(crate) rare_citations: Vec<CitedEntry>,
    pub(crate) digest_secret: u64,
    pub(crate) event_types: BTreeSet<NameHash>,
    /// Whether an entry shows the robot inside the selected area. Otherwise none of them reports a new location.
    pub(crate) is_inside: bool,
    /// Whether the selection has a type filter.
    pub(crate) is_filtered: bool,
}

/// Consecutive records that form one section of a bundle.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub range: ChainRange,
    /// A lower bound on the time of its entries.
    pub earliest: i64,
    /// The size of its stored segments.
    pub byte_count: usize,
}

impl StreamedEntries {
    /// Returns their stream.
    pub fn get_stream(&self) -> StreamKey {
        self.stream
    }

    /// Returns their sequences.
    pub fn get_sequences(&self) -> &SequenceSet {
        &self.sequences
    }

    /// Returns whether the result has all of them, other than system entries, whatever else the evidence holds.
    pub fn is_certainly_listed(&self) -> bool {
        self.is_inside && !self.is_filtered
    }

    /// Discloses the entry at `sequence`, and returns whether it was unlisted.
    pub(crate) fn disclose_entry(&mut self, sequence: u64) -> bool {
        let is_unlisted = self.unlisted.contains(sequence);
        self.unlisted.remove(SequenceRange::new(sequence, sequence));
        is_unlisted
    }

    /// Returns the indexes of the entries of `trunk` that are streamed too. Replicas can have different record boundaries.
    pub(crate) fn iter_duplicates(&self, trunk: &Branch) -> impl Iterator<Item = usize> {
        let count_before = |sequence| trunk.entries.partition_point(|entry| entry.sequence < sequence);
        self.sequences
            .get_ranges()
            .iter()
            .flat_map(move |range| count_before(range.first)..count_before(range.last + 1))
    }
}

/// A token in the short form that nodes compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CitedEntry {
    /// [`CitedEntry::get_chain_prefix`] of the cited chain.
    pub chain_prefix: u64,
    /// The cited sequence.
    pub sequence: u64,
    /// The cited boot.
    pub boot: u32,
    /// [`Token::compute_digest`] of the token.
    pub digest: u32,
}

impl CitedEntry {
    /// Shortens `token`.
    pub fn new(token: &Token, digest_secret: u64) -> Self {
        let Token { sequence, boot, .. } = *token;
        Self {
            chain_prefix: Self::get_chain_prefix(&token.chain),
            sequence,
            boot,
            digest: token.compute_digest(digest_secret),
        }
    }

    /// Returns the first 8 bytes of `chain`, big-endian.
    pub fn get_chain_prefix(chain: &ChainId) -> u64 {
        u64::from_be_bytes(*chain.0.first_chunk().expect("a chain id has 32 bytes"))
    }
}

impl From<CitationDigest> for CitedEntry {
    fn from(citation: CitationDigest) -> Self {
        let CitationDigest { chain_prefix, target_sequence: sequence, target_boot: boot, token_digest: digest, .. } =
            citation;
        Self { chain_prefix: u64::from_be_bytes(chain_prefix), sequence, boot, digest }
    }
}
