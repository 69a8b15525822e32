//! Decides whether a record is new, a duplicate or a fork, and to which branch it belongs.
//!
//! Each entry's hash covers all earlier entries. So a record agrees with a held range exactly if
//! their hashes are equal at the highest sequence number for which both imply a hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::{ChainRange, DecodedSegment, Hash, Segment, SequenceRange, StoredRecord, StreamKey};
use cbb_platform::WorkClass;

use crate::StoreError;
use crate::cold::ColdError;
use crate::index::{Entry, Search};
use crate::ranges::{Branch, StreamRanges};
use crate::shared::{Shared, State};

/// Two records of one stream that imply different hashes for one entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Fork {
    /// The lowest sequence number at which the two records differ. Each contains that entry, or
    /// names it as the predecessor of its first.
    pub sequence: u64,
    pub held: StoredRecord,
    pub inserted: StoredRecord,
}

/// Hashes inside the record and inside held ranges, which the ranges' ends do not reveal. `None`
/// is the hash of an expired entry, which contradicts nothing.
#[derive(Debug, Default)]
pub(crate) struct InteriorHashes {
    record: BTreeMap<u64, Option<Hash>>,
    held: BTreeMap<(Branch, u64), Option<Hash>>,
}

/// What is being added to a stream.
#[derive(Clone, Copy)]
pub(crate) enum Candidate<'a> {
    Record(&'a StoredRecord),
    /// `earlier` are the stream's extents that are accepted and not yet readable.
    Extent {
        entry: &'a Entry,
        earlier: &'a [Entry],
    },
}

/// The interior hash without which no decision is possible.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum MissingHash {
    Record(u64),
    Held(Branch, u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Decision {
    pub branch: Branch,
    /// Whether `branch` already has every entry of the record.
    pub is_duplicate: bool,
    /// A branch that the record contradicts, if the record starts a range of its own branch.
    pub conflict: Option<Branch>,
}

/// Returns the hash of `sequence` if it is at either end of `range`.
pub(crate) fn get_end_hash(range: &ChainRange, sequence: u64) -> Option<Hash> {
    if sequence == range.sequences.last {
        Some(range.last_hash)
    } else {
        (sequence + 1 == range.sequences.first).then_some(range.previous_hash)
    }
}

/// Assigns the record with `range` to a branch of `held`, whose layers are all original.
pub(crate) fn choose_branch(
    held: &StreamRanges,
    range: &ChainRange,
    hashes: &InteriorHashes,
) -> Result<Decision, MissingHash> {
    let (mut covering, mut linked, mut unrelated, mut conflict) = (None, None, None, None);
    for (layer, list) in held.get_layers() {
        let (branch, touching) = (layer.branch, list.get_touching(range.sequences));
        let mut agrees = true;
        for other in touching {
            let sequence = other.sequences.last.min(range.sequences.last);
            let record_hash = get_end_hash(range, sequence)
                .map(Some)
                .or_else(|| hashes.record.get(&sequence).copied())
                .ok_or(MissingHash::Record(sequence))?;
            let held_hash = get_end_hash(other, sequence)
                .map(Some)
                .or_else(|| hashes.held.get(&(branch, sequence)).copied())
                .ok_or(MissingHash::Held(branch, sequence))?;
            agrees &= record_hash.zip(held_hash).is_none_or(|(left, right)| left == right);
        }
        match touching {
            _ if !agrees => conflict = conflict.or(Some(branch)),
            [] => unrelated = unrelated.or(Some(branch)),
            [other] if other.sequences.intersect(&range.sequences) == Some(range.sequences) => {
                covering = covering.or(Some((branch, other.sequences.first)));
            }
            _ => linked = linked.or(Some(branch)),
        }
    }
    let next_branch = (held.get_layers().last()).map_or(0, |(layer, _)| layer.branch + 1);
    let (branch, starts_range) = match (covering, linked) {
        (Some((branch, first)), _) => (branch, first == range.sequences.first),
        (None, Some(branch)) => (branch, false),
        (None, None) => (unrelated.unwrap_or(next_branch), true),
    };
    Ok(Decision { branch, is_duplicate: covering.is_some(), conflict: conflict.filter(|_| starts_range) })
}

/// Returns the hashes that `record` implies: its predecessor's and those of its entries. A
/// tombstone has no signature, so it implies none.
pub(crate) async fn compute_hashes(shared: &Shared, record: &StoredRecord) -> Result<BTreeMap<u64, Hash>, StoreError> {
    if record.is_tombstone() {
        return Ok(BTreeMap::new());
    }
    let (bytes, range) = (record.segment.clone(), record.get_summary().range);
    let compute = move || {
        let mut decoded = DecodedSegment::default();
        Segment::parse(bytes).and_then(|segment| decoded.decode(&segment)).map_err(|error| StoreError::Corrupt {
            reason: format!("the segment with sequences {}: {error}", range.sequences),
        })?;
        let first = range.sequences.first;
        let previous = first.checked_sub(1).map(|sequence| (sequence, range.previous_hash));
        let entries = (first..).zip(decoded.get_hashes().iter().copied());
        Ok(previous.into_iter().chain(entries).collect())
    };
    shared.platform.run_blocking(WorkClass::Repair, compute).await
}

/// Returns the hash of the entry at `sequence` on `branch` if it is durable. The inner value is
/// `None` if the entry has expired.
pub(crate) async fn read_held_hash(
    shared: &Arc<Shared>,
    stream: &StreamKey,
    branch: Branch,
    sequence: u64,
) -> Result<Option<Option<Hash>>, StoreError> {
    let sequences = SequenceRange::new(sequence, sequence);
    let find_end_hash = move |search: &mut Search<'_>| {
        search.reads_extents = false;
        let nodes = search.collect(sequences, |node| node.matches_branch(Some(branch)))?;
        Ok(nodes.iter().find_map(|node| get_end_hash(&node.get_summary().range, sequence)))
    };
    if let Some(hash) = shared.search(stream, find_end_hash).await? {
        return Ok(Some(Some(hash)));
    }
    let rows = shared.read_metadata(stream, Some(branch), sequences, usize::MAX).await?;
    if let Some(hash) = rows.records.iter().find_map(|row| get_end_hash(&row.summary.range, sequence)) {
        return Ok(Some(Some(hash)));
    }
    let page = shared.read_records(stream, Some(branch), sequences, usize::MAX).await?;
    match page.records.iter().min_by_key(|record| record.is_tombstone()) {
        Some(record) => Ok(Some(compute_hashes(shared, record).await?.remove(&sequence))),
        None => Ok(None),
    }
}

impl Shared {
    /// Returns `None` if the entry has expired, or if retention has deleted the extent's object.
    async fn read_extent_hash(&self, extent: &Entry, sequence: u64) -> Result<Option<Hash>, StoreError> {
        if let Some(hash) = get_end_hash(&extent.summary.range, sequence) {
            return Ok(Some(hash));
        }
        match self.read_extent_record(extent, sequence).await {
            Ok(record) => Ok(compute_hashes(self, &record).await?.remove(&sequence)),
            Err(ColdError::Damaged(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns what [`read_held_hash`] would once everything accepted is durable. It is `None` also
    /// if the held range turns out to be damaged.
    async fn read_accepted_hash(
        self: &Arc<Self>,
        stream: &StreamKey,
        branch: Branch,
        sequence: u64,
    ) -> Result<Option<Option<Hash>>, StoreError> {
        let mut hash = read_held_hash(self, stream, branch, sequence).await;
        if hash == Ok(None) {
            self.wait_for_queued_records().await?;
            hash = read_held_hash(self, stream, branch, sequence).await;
        }
        match hash {
            Err(StoreError::Corrupt { .. }) => Ok(None),
            other => other,
        }
    }

    /// Adds `missing` to `hashes`, unless the held range has been lost meanwhile.
    async fn resolve_hash(
        self: &Arc<Self>,
        candidate: Candidate<'_>,
        missing: MissingHash,
        hashes: &mut InteriorHashes,
    ) -> Result<(), StoreError> {
        match (missing, candidate) {
            (MissingHash::Record(sequence), Candidate::Record(record)) => {
                let computed = compute_hashes(self, record).await?;
                hashes.record.insert(sequence, None);
                (hashes.record).extend(computed.into_iter().map(|(sequence, hash)| (sequence, Some(hash))));
            }
            (MissingHash::Record(sequence), Candidate::Extent { entry, .. }) => {
                hashes.record.insert(sequence, self.read_extent_hash(entry, sequence).await?);
            }
            (MissingHash::Held(branch, sequence), Candidate::Record(record)) => {
                let hash = self.read_accepted_hash(&record.get_summary().stream, branch, sequence).await?;
                hashes.held.extend(hash.map(|hash| ((branch, sequence), hash)));
            }
            (MissingHash::Held(branch, sequence), Candidate::Extent { entry, earlier }) => {
                let pending = earlier.iter().rfind(|other| {
                    other.get_layer().is_some_and(|layer| layer.branch == branch)
                        && other.get_sequences().contains(sequence)
                });
                let hash = match pending {
                    Some(other) => self.read_extent_hash(other, sequence).await?,
                    None => self.read_accepted_hash(&entry.summary.stream, branch, sequence).await?.flatten(),
                };
                hashes.held.insert((branch, sequence), hash);
            }
        }
        Ok(())
    }

    /// Reads the hashes that [`choose_branch`] needs, and passes its decision and the stream's slot
    /// to `apply` without releasing the lock in between.
    pub async fn decide_branch<T>(
        self: &Arc<Self>,
        candidate: Candidate<'_>,
        apply: impl FnOnce(&mut State, usize, Decision) -> T,
    ) -> Result<T, StoreError> {
        let summary = match candidate {
            Candidate::Record(record) => record.get_summary(),
            Candidate::Extent { entry, .. } => &entry.summary,
        };
        let (mut hashes, mut last_missing) = (InteriorHashes::default(), None);
        loop {
            let missing = {
                let mut state = self.state.lock();
                let slot = state.streams.get_or_create_slot(&summary.stream);
                match choose_branch(&state.streams.slots[slot].accepted, &summary.range, &hashes) {
                    Ok(decision) => return Ok(apply(&mut state, slot, decision)),
                    Err(missing) => missing,
                }
            };
            if last_missing.replace(missing) == Some(missing) {
                let reason = format!("no readable record of {:?} has {missing:?}", summary.stream);
                return Err(StoreError::Corrupt { reason });
            }
            self.resolve_hash(candidate, missing, &mut hashes).await?;
        }
    }
}

/// Finds the first durable record of `branch` that contradicts `inserted`.
pub(crate) async fn find_conflict(
    shared: &Arc<Shared>,
    branch: Branch,
    inserted: &StoredRecord,
) -> Result<Option<Fork>, StoreError> {
    const PAGE_BYTES: usize = 4 << 20;
    let summary = inserted.get_summary();
    let SequenceRange { first, last } = summary.range.sequences;
    let inserted_hashes = compute_hashes(shared, inserted).await?;
    let mut next_sequence = Some(first.saturating_sub(1));
    while let Some(first) = next_sequence {
        let sequences = SequenceRange::new(first, last + 1);
        let page = (shared.read_records(&summary.stream, Some(branch), sequences, PAGE_BYTES)).await?;
        for held in page.records {
            let differs =
                |(sequence, hash): &(u64, Hash)| (inserted_hashes.get(sequence)).is_some_and(|other| other != hash);
            let held_hashes = compute_hashes(shared, &held).await?;
            if let Some((sequence, _)) = held_hashes.into_iter().find(differs) {
                let inserted = inserted.clone();
                return Ok(Some(Fork { sequence, held, inserted }));
            }
        }
        next_sequence = page.next_sequence;
    }
    Ok(None)
}

/// Finds two durable records of `stream` that contradict each other.
pub(crate) async fn find_fork(shared: &Arc<Shared>, stream: &StreamKey) -> Result<Option<Fork>, StoreError> {
    let ranges = (shared.state.lock().streams.get(stream)).map(|stream| stream.durable.clone());
    let ranges = ranges.unwrap_or_default();
    for (layer, range) in ranges.iter() {
        let earlier_layers = ranges.get_layers().iter().filter(|(other, _)| *other < layer);
        for (other_layer, list) in earlier_layers {
            for other in list.get_touching(range.sequences) {
                // The first common entry names the divergence best; the last always shows one.
                let SequenceRange { first, last } = range.sequences;
                for sequence in [other.sequences.first, other.sequences.last] {
                    let sequence = sequence.clamp(first, last);
                    let sequences = SequenceRange::new(sequence, sequence);
                    let page = shared.read_records(stream, Some(layer.branch), sequences, 1).await?;
                    if let Some(record) = page.records.first()
                        && let Some(fork) = find_conflict(shared, other_layer.branch, record).await?
                    {
                        return Ok(Some(fork));
                    }
                }
            }
        }
    }
    Ok(None)
}
