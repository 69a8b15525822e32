//! The compact form of the expiry set: each type selection once, and sequences as differences.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::{ChainId, SequenceRange, SequenceSet, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{
    ChainExpiry, ClockBound, DueRun, ErasedRanges, ExpiredRanges, ExpirySet, ForeignDeletions, PendingErasure, Release,
    TypeSelection,
};

#[derive(Serialize, Deserialize)]
pub struct EncodedRanges {
    selection_index: usize,
    /// For each range: its distance from the end of the preceding range, and from its own start to its end.
    distances: Vec<(u64, u64)>,
    received_before: Timestamp,
    clocks: ClockBound,
}

type EncodedChain = (ChainId, Vec<EncodedRanges>, Vec<Release>, Vec<DueRun>, ForeignDeletions);

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedSet {
    selections: Vec<Arc<TypeSelection>>,
    chains: Vec<EncodedChain>,
    /// Only the chains that an erasure concerns.
    erasures: BTreeMap<ChainId, (Vec<ErasedRanges>, Vec<PendingErasure>)>,
}

/// An [`ExpirySet`] of version 3 of the control state, which has no foreign deletions and no erasures.
#[derive(Deserialize)]
#[serde(try_from = "Version3Fields")]
pub struct Version3ExpirySet(pub ExpirySet);

type Version3Fields = (Vec<Arc<TypeSelection>>, Vec<(ChainId, Vec<EncodedRanges>, Vec<Release>, Vec<DueRun>)>);

impl TryFrom<Version3Fields> for Version3ExpirySet {
    type Error = &'static str;

    fn try_from((selections, chains): Version3Fields) -> Result<Self, Self::Error> {
        let convert_chain = |(chain, ranges, releases, runs)| (chain, ranges, releases, runs, Default::default());
        let chains = chains.into_iter().map(convert_chain).collect();
        EncodedSet { selections, chains, erasures: BTreeMap::new() }.try_into().map(Self)
    }
}

fn encode_sequences(sequences: &SequenceSet) -> Vec<(u64, u64)> {
    let mut end = 0;
    let encode =
        |range: &SequenceRange| (range.first - std::mem::replace(&mut end, range.last), range.last - range.first);
    sequences.get_ranges().iter().map(encode).collect()
}

fn decode_sequences(distances: &[(u64, u64)]) -> Option<SequenceSet> {
    let mut end = 0u64;
    let decode = |&(gap, length): &(u64, u64)| {
        let first = end.checked_add(gap)?;
        end = first.checked_add(length)?;
        Some(SequenceRange::new(first, end))
    };
    distances.iter().map(decode).collect()
}

impl From<ExpirySet> for EncodedSet {
    fn from(set: ExpirySet) -> Self {
        let (mut indexes, mut selections) = (BTreeMap::new(), Vec::new());
        let mut encode_ranges = |ranges: &ExpiredRanges| EncodedRanges {
            selection_index: *indexes.entry(ranges.types.clone()).or_insert_with(|| {
                selections.push(ranges.types.clone());
                selections.len() - 1
            }),
            distances: encode_sequences(&ranges.sequences),
            received_before: ranges.received_before,
            clocks: ranges.clocks,
        };
        let encode_chain = |(chain, expiry): (&ChainId, &Arc<ChainExpiry>)| {
            (
                *chain,
                expiry.ranges.iter().map(&mut encode_ranges).collect(),
                expiry.releases.clone(),
                expiry.runs.clone(),
                expiry.foreign_deletions.clone(),
            )
        };
        let chains = set.chains.iter().map(encode_chain).collect();
        let erasures = set
            .chains
            .iter()
            .map(|(chain, expiry)| (*chain, (expiry.erased_ranges.clone(), expiry.pending_erasures.clone())));
        let erasures = erasures.filter(|(_, (erased, pending))| !erased.is_empty() || !pending.is_empty()).collect();
        Self { selections, chains, erasures }
    }
}

impl TryFrom<EncodedSet> for ExpirySet {
    type Error = &'static str;

    fn try_from(EncodedSet { selections, chains, mut erasures }: EncodedSet) -> Result<Self, Self::Error> {
        let decode_ranges = |EncodedRanges { selection_index, distances, received_before, clocks }| {
            let types = Arc::clone(selections.get(selection_index)?);
            Some(ExpiredRanges { types, sequences: decode_sequences(&distances)?, received_before, clocks })
        };
        let decode_chain = |(chain, ranges, releases, runs, foreign_deletions): EncodedChain| {
            let ranges = ranges.into_iter().map(decode_ranges).collect::<Option<_>>()?;
            let (erased_ranges, pending_erasures) = erasures.remove(&chain).unwrap_or_default();
            let expiry = ChainExpiry { ranges, releases, runs, foreign_deletions, erased_ranges, pending_erasures };
            Some((chain, Arc::new(expiry)))
        };
        let chains = chains.into_iter().map(decode_chain).collect::<Option<_>>();
        let chains = chains.ok_or("the expiry set has a selection_index or a sequence that is out of range")?;
        Ok(Self { chains, selections: selections.into_iter().collect() })
    }
}
