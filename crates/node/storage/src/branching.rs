//! Decides whether a record is new, a duplicate or a fork, and to which branch it belongs.
//!
//! Each entry's hash covers all earlier entries. So a record agrees with a held range exactly if
//! their hashes are equal at the highest sequence number for which both imply a hash. A tombstone
//! implies hashes only at its ends, so [`compare_with_tombstone`] decides about its interior.

use std::collections::BTreeMap;

use cbb_format::{ChainRange, Hash, SequenceRange, StoredRecord, StreamKey, Summary, Timestamp};
use cbb_platform::WorkClass;

use crate::StoreError;
use crate::branch_hashes::{MIN_BATCHED_BRANCHES, decode_hashes, get_end_hash, read_branch_hashes};
use crate::clock_order::find_disjoint_fork;
use crate::fork::Fork;
use crate::index::Entry;
use crate::ranges::{Branch, StreamRanges};
use crate::reader::Reader;
use crate::search::Search;
use crate::streams::{Stream, StreamSlot};
use crate::write_queue::{Priority, QueuedRecord, Tickets};

/// How a record relates to a held range that it touches. Over several ranges, the greatest holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Agreement {
    /// Their hashes are equal.
    Equal,
    /// A hash has expired, and so has what it would be compared with.
    Expired,
    /// A hash is unreadable, or it has expired and the other entries arrived later. They are kept on another branch.
    Unknown,
    Different,
}

impl Agreement {
    pub fn from_hashes(left: Hash, right: Hash) -> Self {
        if left == right { Self::Equal } else { Self::Different }
    }
}

/// The comparisons at those entries of a branch whose hashes the ranges' ends do not reveal.
pub(crate) type InteriorComparisons = BTreeMap<(Branch, u64), Agreement>;

/// Compares `other`, which ends inside the range of `tombstone`, with the deleted entries.
fn compare_with_tombstone(tombstone: &Summary, other: &StoredRecord) -> Agreement {
    let summary = other.get_summary();
    // Along one chain these values never decrease, and no entry has a beacon from after its receipt.
    if summary.last.hlc > tombstone.last.hlc
        || summary.last.boot > tombstone.last.boot
        || summary.anchors.iter().any(|anchor| anchor.proven_earliest > tombstone.received_at)
    {
        return Agreement::Different;
    }
    let is_as_old = summary.received_at <= tombstone.received_at && tombstone.received_at != Timestamp::MAX;
    if is_as_old || other.is_tombstone() { Agreement::Expired } else { Agreement::Unknown }
}

/// Compares two records by their summaries, if the one that ends later is a tombstone that overlaps the other.
pub(crate) fn compare_expired(left: &StoredRecord, right: &StoredRecord) -> Option<Agreement> {
    [(left, right), (right, left)].into_iter().find_map(|(outer, inner)| {
        let (sequences, last) = (outer.get_summary().range.sequences, inner.get_summary().range.sequences.last);
        (outer.is_tombstone() && sequences.contains(last)).then(|| compare_with_tombstone(outer.get_summary(), inner))
    })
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

impl<'a> Candidate<'a> {
    fn get_summary(self) -> &'a Summary {
        match self {
            Self::Record(record) => record.get_summary(),
            Self::Extent { entry, .. } => &entry.summary,
        }
    }
}

/// The comparison without which no decision is possible.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct MissingComparison {
    pub branch: Branch,
    pub sequence: u64,
    /// The hash at `sequence`, if the held range ends there.
    held_hash: Option<Hash>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Decision {
    pub branch: Branch,
    /// Whether `branch` already has every entry of the record.
    pub is_duplicate: bool,
    /// A branch that the record contradicts, if the record starts a range of its own branch.
    pub conflict: Option<Branch>,
}

/// Assigns the record with `range` to a branch of `held`, whose layers are all original.
pub(crate) fn choose_branch(
    held: &StreamRanges,
    range: &ChainRange,
    comparisons: &InteriorComparisons,
) -> Result<Decision, MissingComparison> {
    // The best branch has the closest agreement, and then covers the record.
    let (mut best, mut unrelated, mut conflict) = (None::<((Agreement, bool), Branch, bool)>, None, None);
    for (layer, list) in held.get_layers() {
        let (branch, touching) = (layer.branch, list.get_touching(range.sequences));
        let mut agreement = Agreement::Equal;
        for other in touching {
            let sequence = other.sequences.last.min(range.sequences.last);
            let held_hash = get_end_hash(other, sequence);
            let compared = (get_end_hash(range, sequence).zip(held_hash))
                .map(|(left, right)| Agreement::from_hashes(left, right))
                .or_else(|| comparisons.get(&(branch, sequence)).copied());
            agreement = agreement.max(compared.ok_or(MissingComparison { branch, sequence, held_hash })?);
        }
        match (agreement, touching) {
            (Agreement::Different, _) => conflict = conflict.or(Some(branch)),
            (Agreement::Unknown, _) => {}
            (_, []) => unrelated = unrelated.or(Some(branch)),
            (_, [other, ..]) => {
                let is_covered = other.sequences.intersect(&range.sequences) == Some(range.sequences);
                let starts_range = range.sequences.first <= other.sequences.first;
                let choice = ((agreement, !is_covered), branch, starts_range);
                best = Some(best.map_or(choice, |best| best.min(choice)));
            }
        }
    }
    let next_branch = (held.get_layers().last()).map_or(0, |(layer, _)| layer.branch + 1);
    let (branch, is_duplicate, starts_range) = match best {
        Some(((_, has_new_entries), branch, starts_range)) => (branch, !has_new_entries, starts_range),
        None => (unrelated.unwrap_or(next_branch), false, true),
    };
    Ok(Decision { branch, is_duplicate, conflict: conflict.filter(|_| starts_range) })
}

/// Returns the hashes that `record` implies, by sequence: the hash of its predecessor and the hash of each entry. A
/// tombstone implies only the hashes at its two ends.
pub(crate) async fn compute_hashes(reader: &Reader, record: &StoredRecord) -> Result<BTreeMap<u64, Hash>, StoreError> {
    if record.is_tombstone() {
        return decode_hashes(record);
    }
    let record = record.clone();
    reader.disk.platform.run_blocking(WorkClass::Repair, move || decode_hashes(&record)).await
}

/// Returns the record of `branch` that has `sequence`, and a tombstone only if there is no other.
pub(crate) async fn read_held_record(
    reader: &Reader,
    stream: &StreamKey,
    branch: Branch,
    sequence: u64,
) -> Result<Option<StoredRecord>, StoreError> {
    let page = reader.read_records(stream, Some(branch), SequenceRange::new(sequence, sequence), usize::MAX).await?;
    Ok(page.records.into_iter().min_by_key(StoredRecord::is_tombstone))
}

/// Returns the hash of the entry at `sequence` on `branch` if it is durable. The inner value is
/// `None` if the entry has expired.
pub(crate) async fn read_held_hash(
    reader: &Reader,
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
    if let Some(hash) = reader.search(stream, find_end_hash).await? {
        return Ok(Some(Some(hash)));
    }
    let rows = reader.read_metadata(stream, Some(branch), sequences, usize::MAX).await?;
    if let Some(hash) = rows.records.iter().find_map(|row| get_end_hash(&row.summary.range, sequence)) {
        return Ok(Some(Some(hash)));
    }
    match read_held_record(reader, stream, branch, sequence).await? {
        Some(record) => Ok(Some(compute_hashes(reader, &record).await?.remove(&sequence))),
        None => Ok(None),
    }
}

/// Turns damage into a missing value.
fn ignore_damage<T>(result: Result<Option<T>, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(StoreError::Corrupt { .. }) => Ok(None),
        other => other,
    }
}

/// Returns the record of `candidate` that has `sequence`, unless retention has deleted its object.
async fn read_candidate(
    reader: &Reader,
    candidate: Candidate<'_>,
    sequence: u64,
) -> Result<Option<StoredRecord>, StoreError> {
    match candidate {
        Candidate::Record(record) => Ok(Some(record.clone())),
        Candidate::Extent { entry, .. } => {
            ignore_damage(reader.cold.read_extent_record(entry, sequence).await.map(Some).map_err(StoreError::from))
        }
    }
}

/// Returns `None` if the entry has expired, or if retention has deleted its object.
async fn read_candidate_hash(
    reader: &Reader,
    candidate: Candidate<'_>,
    sequence: u64,
) -> Result<Option<Hash>, StoreError> {
    if let Some(hash) = get_end_hash(&candidate.get_summary().range, sequence) {
        return Ok(Some(hash));
    }
    match read_candidate(reader, candidate, sequence).await? {
        Some(record) => Ok(compute_hashes(reader, &record).await?.remove(&sequence)),
        None => Ok(None),
    }
}

/// Returns what [`read_held_hash`] would once everything accepted is durable. It is `None` also
/// if the held range turns out to be damaged.
async fn read_accepted_hash(
    reader: &Reader,
    stream: &StreamKey,
    branch: Branch,
    sequence: u64,
) -> Result<Option<Option<Hash>>, StoreError> {
    let mut hash = read_held_hash(reader, stream, branch, sequence).await;
    if hash == Ok(None) {
        reader.tables.wait_for_live_records().await?;
        hash = read_held_hash(reader, stream, branch, sequence).await;
    }
    if hash == Ok(None) {
        reader.tables.wait_for_queued_records().await?;
        hash = read_held_hash(reader, stream, branch, sequence).await;
    }
    ignore_damage(hash)
}

/// Makes the `missing` comparison. Returns nothing if the held range has been lost meanwhile, or if
/// an extent cannot be compared by hash.
async fn compare_interior(
    reader: &Reader,
    candidate: Candidate<'_>,
    MissingComparison { branch, sequence, held_hash }: MissingComparison,
) -> Result<Option<Agreement>, StoreError> {
    let stream = &candidate.get_summary().stream;
    let is_holder = |other: &&Entry| {
        other.get_layer().is_some_and(|layer| layer.branch == branch) && other.get_sequences().contains(sequence)
    };
    let pending = match candidate {
        Candidate::Record(_) => None,
        Candidate::Extent { earlier, .. } => earlier.iter().rfind(is_holder),
    };
    let pending = pending.map(|entry| Candidate::Extent { entry, earlier: &[] });
    let held_hash = match (held_hash, pending) {
        (Some(hash), _) => Some(hash),
        (None, Some(pending)) => read_candidate_hash(reader, pending, sequence).await?,
        (None, None) => match read_accepted_hash(reader, stream, branch, sequence).await? {
            Some(hash) => hash,
            None => return Ok(None),
        },
    };
    if let Some((left, right)) = read_candidate_hash(reader, candidate, sequence).await?.zip(held_hash) {
        return Ok(Some(Agreement::from_hashes(left, right)));
    }
    let Candidate::Record(record) = candidate else { return Ok(None) };
    reader.tables.wait_for_queued_records().await?;
    let held = ignore_damage(read_held_record(reader, stream, branch, sequence).await)?;
    Ok(held.and_then(|held| compare_expired(&held, record)))
}

/// Returns those comparisons of `record` with the branches of its stream that [`read_branch_hashes`] decides.
async fn compare_with_branches(reader: &Reader, record: &StoredRecord) -> InteriorComparisons {
    let (stream, sequences) = (record.get_summary().stream, record.get_summary().range.sequences);
    let has_many_branches = |held: &StreamRanges| held.get_layers().len() >= MIN_BATCHED_BRANCHES;
    let copy_ranges = |_, held: &mut Stream| has_many_branches(&held.accepted).then(|| held.accepted.clone());
    let Some(held) = reader.tables.streams.update_stream(&stream, copy_ranges) else {
        return InteriorComparisons::default();
    };
    let own_hashes = compute_hashes(reader, record).await.unwrap_or_default();
    let last_hashes = read_branch_hashes(reader, &stream, sequences.last).await;
    let mut comparisons = InteriorComparisons::default();
    for (layer, list) in held.get_layers() {
        for other in list.get_touching(sequences) {
            // An entry that does not end `other` is the last one of `record`.
            let sequence = other.sequences.last.min(sequences.last);
            let held_hash = get_end_hash(other, sequence).or_else(|| last_hashes.get(&layer.branch).copied());
            if let Some((own_hash, held_hash)) = own_hashes.get(&sequence).zip(held_hash) {
                comparisons.insert((layer.branch, sequence), Agreement::from_hashes(*own_hash, held_hash));
            }
        }
    }
    comparisons
}

/// Whether `inner` ends with an entry of `outer` or with its predecessor, or has expired with it.
pub(crate) async fn is_ancestor(
    reader: &Reader,
    inner: &StoredRecord,
    outer: &StoredRecord,
) -> Result<bool, StoreError> {
    let range = inner.get_summary().range;
    Ok(match compute_hashes(reader, outer).await?.get(&range.sequences.last) {
        Some(hash) => *hash == range.last_hash,
        None => compare_expired(outer, inner) == Some(Agreement::Expired),
    })
}

/// Reads the hashes that [`choose_branch`] needs, and passes its decision to `apply` without releasing the
/// stream in between. The records that `apply` adds to its last argument are queued with `priority`.
pub(crate) async fn decide_branch<T>(
    reader: &Reader,
    candidate: Candidate<'_>,
    priority: Priority,
    mut apply: impl FnMut(StreamSlot, &mut Stream, Decision, &mut Vec<QueuedRecord>) -> T,
) -> Result<(T, Tickets), StoreError> {
    let (summary, tables) = (candidate.get_summary(), &reader.tables);
    let (mut comparisons, mut last_missing, mut is_first_attempt) = (InteriorComparisons::default(), None, true);
    loop {
        let (result, tickets) = tables.queues.submit(priority, |queued| {
            tables.streams.update_stream(&summary.stream, |slot, stream| {
                let decision = choose_branch(&stream.accepted, &summary.range, &comparisons)?;
                Ok(apply(slot, stream, decision, queued))
            })
        });
        let missing: MissingComparison = match result {
            Ok(output) => return Ok((output, tickets)),
            Err(missing) => missing,
        };
        if let (Candidate::Record(record), true) = (candidate, std::mem::take(&mut is_first_attempt)) {
            comparisons = compare_with_branches(reader, record).await;
            if comparisons.contains_key(&(missing.branch, missing.sequence)) {
                continue;
            }
        }
        if last_missing.replace(missing) == Some(missing) {
            // The record may be the last copy of what a damaged object had.
            let is_archived = || reader.get_archived_sequences(&summary.stream).contains(missing.sequence);
            if matches!(candidate, Candidate::Record(_)) && is_archived() {
                reader.drop_destroyed_extents(summary.stream, summary.range.sequences).await?;
                comparisons.extend(is_archived().then_some(((missing.branch, missing.sequence), Agreement::Unknown)));
                continue;
            }
            let reason = format!("no readable record of {:?} has {missing:?}", summary.stream);
            return Err(StoreError::Corrupt { reason });
        }
        let agreement = compare_interior(reader, candidate, missing).await?;
        comparisons.extend(agreement.map(|agreement| ((missing.branch, missing.sequence), agreement)));
    }
}

/// Finds the first durable record of `branch` that contradicts `inserted`.
pub(crate) async fn find_conflict(
    reader: &Reader,
    branch: Branch,
    inserted: &StoredRecord,
) -> Result<Option<Fork>, StoreError> {
    const PAGE_BYTES: usize = 4 << 20;
    let summary = inserted.get_summary();
    let SequenceRange { first, last } = summary.range.sequences;
    let inserted_hashes = compute_hashes(reader, inserted).await?;
    let mut next_sequence = Some(first.saturating_sub(1));
    while let Some(first) = next_sequence {
        let sequences = SequenceRange::new(first, last + 1);
        let page = (reader.read_records(&summary.stream, Some(branch), sequences, PAGE_BYTES)).await?;
        for held in page.records {
            let differs =
                |(sequence, hash): &(u64, Hash)| (inserted_hashes.get(sequence)).is_some_and(|other| other != hash);
            let held_hashes = compute_hashes(reader, &held).await?;
            let common = summary.range.sequences.first.max(held.get_summary().range.sequences.first);
            let sequence = match held_hashes.into_iter().find(differs) {
                // The entries before it may differ too, if they have expired.
                Some((sequence, _)) if held.is_tombstone() || inserted.is_tombstone() => sequence.min(common),
                Some((sequence, _)) => sequence,
                None if compare_expired(&held, inserted) == Some(Agreement::Different) => common,
                None => continue,
            };
            return Ok(Some(Fork { sequence, held, inserted: inserted.clone() }));
        }
        next_sequence = page.next_sequence;
    }
    Ok(None)
}

/// Finds two durable records of `stream` that contradict each other.
pub(crate) async fn find_fork(reader: &Reader, stream: &StreamKey) -> Result<Option<Fork>, StoreError> {
    let ranges = reader.tables.streams.get_durable_ranges(stream);
    for (layer, range) in ranges.iter() {
        let earlier_layers = ranges.get_layers().iter().filter(|(other, _)| *other < layer);
        for (other_layer, list) in earlier_layers {
            for other in list.get_touching(range.sequences) {
                // The first common entry names the divergence best; the last always shows one.
                let SequenceRange { first, last } = range.sequences;
                for sequence in [other.sequences.first, other.sequences.last] {
                    let sequence = sequence.clamp(first, last);
                    let sequences = SequenceRange::new(sequence, sequence);
                    let page = reader.read_records(stream, Some(layer.branch), sequences, 1).await?;
                    if let Some(record) = page.records.first()
                        && let Some(fork) = find_conflict(reader, other_layer.branch, record).await?
                    {
                        return Ok(Some(fork));
                    }
                }
            }
        }
    }
    find_disjoint_fork(reader, stream).await
}
