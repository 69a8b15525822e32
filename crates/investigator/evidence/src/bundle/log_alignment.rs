//! Prepares a robot's evidence for export with proofs from the transparency log.
//!
//! A leaf commits to the hash and the seal at its end, so each run must end where a leaf ends.
//! The exporter asks the log for `list_runs`, fetches
//! `list_leaf_remainders`, and then calls `align_with_log`.

use cbb_causality::PresenceRecord;
use cbb_format::{ChainId, FormatError, Seal, SequenceRange, StreamClass};
use cbb_merkle::RangeLeaf;

use super::leaf_checks::{LeafIndex, get_leaf_sequences, is_other_seal_logged, prepare_min_receipt};
use super::rebatch::slice_segment;
use crate::bundle::log_run::{Run, get_class_code};
use crate::coverage::assess_coverage;
use crate::segment::LoadedSegment;
use crate::{DecodedRobot, EvidenceError, EvidenceHeader, EvidenceSegment, Reason};

/// Entries of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogRange {
    /// The stream's chain.
    pub chain: ChainId,
    /// The stream's class.
    pub class: StreamClass,
    /// The entries.
    pub sequences: SequenceRange,
}

/// Returns the runs for which a bundle needs proofs, as it does for each presence seal.
pub fn list_runs(robot: &DecodedRobot, header: &EvidenceHeader) -> Vec<LogRange> {
    let runs = if robot.affects_verdicts(header) { Run::list(robot) } else { Vec::new() };
    runs.iter().map(|run| LogRange { chain: run.chain, class: run.class, sequences: run.sequences }).collect()
}

/// Returns the entry after each run that ends with another seal than its leaf. The leaf of that entry
/// commits to the run too, whichever seal it has.
pub fn list_entries_after_unlogged_seals(
    robot: &DecodedRobot,
    header: &EvidenceHeader,
    leaves: &[RangeLeaf],
) -> Vec<LogRange> {
    let mut runs = if robot.affects_verdicts(header) { Run::list(robot) } else { Vec::new() };
    runs.retain(|run| is_other_seal_logged(leaves, run.class, &run.list_end_seals()));
    let get_next_entry = |Run { chain, class, sequences, .. }| LogRange {
        chain,
        class,
        sequences: SequenceRange::new(sequences.last + 1, sequences.last + 1),
    };
    runs.into_iter().map(get_next_entry).collect()
}

/// Returns the entries between the end of each run and the end of the first leaf that can prove it.
pub fn list_leaf_remainders(robot: &DecodedRobot, header: &EvidenceHeader, leaves: &[RangeLeaf]) -> Vec<LogRange> {
    let (runs, next_entries) = (list_runs(robot, header), list_entries_after_unlogged_seals(robot, header, leaves));
    runs.into_iter()
        .filter_map(|run| {
            let next =
                LogRange { sequences: SequenceRange::new(run.sequences.last + 1, run.sequences.last + 1), ..run };
            let sequence = if next_entries.contains(&next) { next.sequences.last } else { run.sequences.last };
            let leaf_end = find_leaf_end(leaves, run.chain, run.class, sequence)?;
            (leaf_end > run.sequences.last)
                .then(|| LogRange { sequences: SequenceRange::new(run.sequences.last + 1, leaf_end), ..run })
        })
        .collect()
}

/// Returns the last entries of each run whose leaves cannot prove them, because the leaves end in one of the `expired`
/// ranges, or in entries that the recorder has lost. An import brings no tombstone for what another history has deleted.
pub fn list_unprovable_entries(
    robot: &DecodedRobot,
    header: &EvidenceHeader,
    leaves: &[RangeLeaf],
    expired: &[LogRange],
) -> Vec<LogRange> {
    let can_lack_remainder = !expired.is_empty() || !robot.record.defects.is_empty();
    let remainders = if can_lack_remainder { list_leaf_remainders(robot, header, leaves) } else { Vec::new() };
    let find_entries = |LogRange { chain, class, sequences }| {
        let (next, last) = (sequences.first, sequences.first - 1);
        let has_tombstone = expired.iter().any(|tombstone| {
            (tombstone.chain, tombstone.class) == (chain, class) && tombstone.sequences.contains(next)
        });
        let is_hole = [Reason::Expired, Reason::RecorderLoss]
            .iter()
            .any(|&reason| robot.record.has_defect(chain, reason, next..=next));
        (has_tombstone || is_hole).then_some(())?;
        let first = iter_covering_leaves(leaves, chain, class, last).map(|leaf| leaf.first_sequence).min()?;
        Some(LogRange { chain, class, sequences: SequenceRange::new(first, last) })
    };
    remainders.into_iter().filter_map(find_entries).collect()
}

/// Returns the sequences of the seals that should replace presence seals which do not end their leaf.
pub fn list_leaf_end_seals(robot: &DecodedRobot, leaves: &[RangeLeaf]) -> Vec<u64> {
    robot.list_standalone_seals().filter_map(|seal| find_later_leaf_end(leaves, seal)).collect()
}

/// Replaces presence seals with the `seals` at `list_leaf_end_seals`, if that gives the
/// same coverage. Returns whether every presence seal that is in a leaf now ends one.
pub fn replace_presence_seals(
    robot: &mut DecodedRobot,
    header: &EvidenceHeader,
    leaves: &[RangeLeaf],
    seals: &[Seal],
) -> bool {
    change_presence(robot, header, |presence| {
        for seal in presence.seals.iter_mut().chain(&mut presence.references) {
            let leaf_end = find_later_leaf_end(leaves, seal);
            let at_leaf_end = seals.iter().filter(|seal| Some(seal.body.sequence) == leaf_end);
            at_leaf_end
                .filter(|candidate| !is_other_seal_logged(leaves, StreamClass::Sealed, &[candidate]))
                .for_each(|candidate| seal.clone_from(candidate));
        }
    });
    list_leaf_end_seals(robot, leaves).is_empty()
}

/// Makes the earlier `seal` the last presence seal, if that gives the same coverage.
pub fn shorten_presence_seals(robot: &mut DecodedRobot, header: &EvidenceHeader, seal: Seal) {
    change_presence(robot, header, |PresenceRecord { seals, holes, .. }| {
        if holes.is_empty() && seals.last().is_some_and(|last| last.body.sequence > seal.body.sequence) {
            seals.retain(|earlier| earlier.body.sequence < seal.body.sequence);
            seals.push(seal);
        }
    });
}

/// Applies `change` to the presence record, unless that changes the coverage.
fn change_presence(robot: &mut DecodedRobot, header: &EvidenceHeader, change: impl FnOnce(&mut PresenceRecord)) {
    let original = robot.presence.clone();
    robot.presence.as_mut().map(change);
    if robot.create_decoder(header).verify_seals(robot.list_standalone_seals()).is_err()
        || !assess_coverage(robot, header).is_ok_and(|coverage| coverage == robot.coverage)
    {
        robot.presence = original;
    }
}

/// Makes the robot's coverage depend on its segments, which the caller then adds.
pub fn discard_presence_seals(robot: &mut DecodedRobot, header: &EvidenceHeader) -> Result<(), EvidenceError> {
    robot.presence = None;
    robot.apply_selection(header)
}

/// Adds the `remainders`, cut at the end of their leaves, and raises each receipt that is
/// earlier than the log allows. Replicas can hold different receipts of a resent segment.
pub fn align_with_log(
    robot: &mut DecodedRobot,
    header: &EvidenceHeader,
    leaves: &[RangeLeaf],
    remainders: Vec<EvidenceSegment>,
) -> Result<(), EvidenceError> {
    let is_changed = !remainders.is_empty() || robot.get_clock_error_bound() != header.site.clock_error_bound_ns;
    let missing = list_leaf_remainders(robot, header, leaves);
    let decoded = robot.create_decoder(header).decode_all(remainders, &crate::Serial)?;
    let mut cut = Vec::new();
    for loaded in decoded {
        let (chain, sequences) = (loaded.segment.chain, loaded.segment.sequences);
        let is_needed = |range: &&LogRange| {
            (range.chain, range.class) == (chain, loaded.class) && range.sequences.intersect(&sequences).is_some()
        };
        match missing.iter().filter(is_needed).map(|range| range.sequences.last).max() {
            // The cut entries of another branch would lack their seal.
            Some(leaf_end) if leaf_end < sequences.last && !ends_leaf(&loaded, leaves, leaf_end) => {}
            Some(leaf_end) if leaf_end < sequences.last => {
                let result = truncate_segment(&loaded, leaf_end);
                cut.push(
                    result
                        .map_err(|cause| EvidenceError::InvalidSegment { robot: robot.record.name.clone(), cause })?,
                );
            }
            Some(_) => robot.segments.push(loaded),
            None => {}
        }
    }
    let cut = robot.create_decoder(header).decode_all(cut, &crate::Serial)?;
    robot.segments.extend(cut);
    if is_changed {
        robot.relink(header)?;
    }
    align_receipts(robot, header, leaves)
}

/// Raises each receipt that is earlier than `leaves` allow. That depends on the time basis of the receipt's entry,
/// so this must follow each change of the loaded entries.
pub(super) fn align_receipts(
    robot: &mut DecodedRobot,
    header: &EvidenceHeader,
    leaves: &[RangeLeaf],
) -> Result<(), EvidenceError> {
    // A raised receipt can change the time basis of an entry, and with it the earliest allowed receipt.
    while raise_receipts(robot, leaves) {
        robot.relink(header)?;
    }
    Ok(())
}

/// Returns whether a receipt was earlier than `leaves` allow.
fn raise_receipts(robot: &mut DecodedRobot, leaves: &[RangeLeaf]) -> bool {
    let (mut changes, runs) = (Vec::new(), Run::list(robot));
    // A leaf of any branch can prove a receipt of the segments before a fork.
    for stream_runs in runs.chunk_by(|left, right| (left.chain, left.class) == (right.chain, right.class)) {
        let is_matched = |leaf: &&RangeLeaf| {
            stream_runs.iter().any(|run| run.sequences.contains(leaf.last_sequence) && run.is_matched_by(leaf))
        };
        let matched = Vec::from_iter(leaves.iter().filter(is_matched));
        let leaf_index = LeafIndex::new(matched.iter().copied());
        // A segment before a fork is in the run of each branch.
        for segment_index in
            std::collections::BTreeSet::from_iter(stream_runs.iter().flat_map(|run| run.indexes.iter().copied()))
        {
            let loaded = &robot.segments[segment_index];
            for (receipt_index, receipt) in loaded.receipts.iter().enumerate() {
                let covering = leaf_index.find_leaves(receipt.sequence).map(|index| matched[index]);
                let time = covering.map(prepare_min_receipt(robot, loaded, receipt.sequence)).max();
                if let Some(time) = time.filter(|&time| time > receipt.received_at) {
                    changes.push((segment_index, receipt_index, time));
                }
            }
        }
    }
    for &(segment_index, receipt_index, time) in &changes {
        robot.segments[segment_index].receipts[receipt_index].received_at = time;
    }
    raise_streamed_receipts(robot, leaves) || !changes.is_empty()
}

/// Streamed entries have estimated times, so each may have its leaf's first receipt.
fn raise_streamed_receipts(robot: &mut DecodedRobot, leaves: &[RangeLeaf]) -> bool {
    let mut is_changed = false;
    for (chain, skipped) in robot.skipped.iter_mut().filter(|_| robot.streamed.is_some()) {
        let leaves = Vec::from_iter(leaves.iter().filter(|leaf| (leaf.chain, leaf.class) == (chain.0, 0)));
        let leaf_index = LeafIndex::new(leaves.iter().copied());
        for (receipt, _) in &mut skipped.receipts {
            let time = leaf_index.find_leaves(receipt.sequence).map(|index| leaves[index].first_received_ns).max();
            if let Some(time) = time.filter(|&time| time > receipt.received_at) {
                (receipt.received_at, is_changed) = (time, true);
            }
        }
    }
    is_changed
}

/// Returns whether one of `leaves` ends with the entry of `loaded` at `sequence`.
fn ends_leaf(loaded: &LoadedSegment, leaves: &[RangeLeaf], sequence: u64) -> bool {
    iter_covering_leaves(leaves, loaded.segment.chain, loaded.class, sequence)
        .any(|leaf| leaf.last_sequence == sequence && loaded.commits_to(sequence, cbb_format::Hash(leaf.last_hash)))
}

fn find_later_leaf_end(leaves: &[RangeLeaf], seal: &Seal) -> Option<u64> {
    find_leaf_end(leaves, seal.body.chain, StreamClass::Sealed, seal.body.sequence)
        .filter(|&end| end > seal.body.sequence || is_other_seal_logged(leaves, StreamClass::Sealed, &[seal]))
}

/// Returns the nearest end of a leaf that contains `sequence`.
fn find_leaf_end(leaves: &[RangeLeaf], chain: ChainId, class: StreamClass, sequence: u64) -> Option<u64> {
    iter_covering_leaves(leaves, chain, class, sequence).map(|leaf| leaf.last_sequence).min()
}

pub(super) fn iter_covering_leaves(
    leaves: &[RangeLeaf],
    chain: ChainId,
    class: StreamClass,
    sequence: u64,
) -> impl Iterator<Item = &RangeLeaf> {
    let stream = (chain.0, get_class_code(class));
    leaves.iter().filter(move |leaf| get_leaf_sequences(leaf).contains(sequence) && (leaf.chain, leaf.class) == stream)
}

/// Returns the entries of `loaded` up to `last_sequence`. Archived segments span several leaves.
fn truncate_segment(loaded: &LoadedSegment, last_sequence: u64) -> Result<EvidenceSegment, FormatError> {
    let segment = &loaded.segment;
    let bytes =
        slice_segment(segment, SequenceRange::new(segment.sequences.first, last_sequence), segment.previous_hash)?;
    let mut truncated = EvidenceSegment { bytes, ..loaded.to_evidence() };
    truncated.earlier_receipts.retain(|receipt| receipt.sequence < last_sequence);
    Ok(truncated)
}
