//! Removes entries from a robot's evidence for a bundle, so that each remaining run still ends where the log proves it.

use std::collections::BTreeMap;

use cbb_format::{FormatError, Header, SequenceRange, SequenceSet, StreamClass, Timestamp};
use cbb_merkle::{FirstLeaf, RangeLeaf};

use super::leaf_checks::is_other_seal_logged;
use super::log_alignment::{align_receipts, iter_covering_leaves, list_runs};
use super::rebatch::{collect_sequences, slice_segment};
use crate::bundle::log_run::get_class_code;
use crate::chain::Branch;
use crate::segment::LoadedSegment;
use crate::{DecodedRobot, DefectRecord, EvidenceError, EvidenceHeader, EvidenceSegment, LogRange, Reason};

/// For each branch of a robot and each index in that branch, whether the entry is omitted.
pub(super) type OmissionFlags = Vec<Vec<bool>>;

/// Removes a branch's entries in each of `ranges` if all of them satisfy `has_expired`, and none is retained.
/// `has_expired` gets an entry's header and receipt, since a fork can have the same sequences.
pub fn omit_expired_entries(
    robot: &mut DecodedRobot,
    header: &EvidenceHeader,
    leaves: &[RangeLeaf],
    ranges: &[LogRange],
    has_expired: impl Fn(&LogRange, &Header, Timestamp) -> bool,
) -> Result<(), EvidenceError> {
    let is_expired = |range: &LogRange, branch: &Branch, index: usize| {
        let location = branch.locations[index];
        let (entry, receipts) = (robot.get_entry(location), &robot.segments[location.segment as usize].receipts);
        let receipt = receipts.iter().find(|receipt| receipt.sequence >= entry.header().sequence);
        !entry.header().flags.retained
            && has_expired(range, entry.header(), receipt.map_or(Timestamp::MAX, |receipt| receipt.received_at))
    };
    let mut expired = Vec::new();
    for (range, branch) in ranges.iter().flat_map(|range| robot.branches.iter().map(move |branch| (range, branch))) {
        let mut indexes = (0..branch.entries.len()).filter(|&index| contains(range, branch, index)).peekable();
        if indexes.peek().is_some() && indexes.all(|index| is_expired(range, branch, index)) {
            expired.push((range, branch));
        }
    }
    if !expired.is_empty() {
        let flags = flag_omissions(robot, leaves, |branch, index| {
            expired.iter().any(|&(range, owner)| std::ptr::eq(owner, branch) && contains(range, branch, index))
        });
        let defects = list_omission_defects(robot, &flags, Reason::Expired);
        *robot = omit_entries(robot, header, leaves, &flags, defects)?;
    }
    Ok(())
}

/// Returns the entries that keep the bundle of a covered robot from verifying, because their run ends before their
/// first leaf does. For example, a restore has kept entries 70 and 71 of the leaf over 70 to 72.
/// As for the verifier, the branches of a fork count together: a short branch cuts no leaf of a longer one.
pub fn list_cut_entries(robot: &DecodedRobot, header: &EvidenceHeader, first_leaves: &[&FirstLeaf]) -> Vec<LogRange> {
    let mut streams = BTreeMap::<_, SequenceSet>::new();
    for run in if robot.is_incomplete() { Vec::new() } else { list_runs(robot, header) } {
        streams.entry((run.chain, run.class)).or_default().insert(run.sequences);
    }
    let runs = streams.iter().flat_map(|(&(chain, class), held)| {
        held.get_ranges().iter().map(move |&sequences| LogRange { chain, class, sequences })
    });
    let list_in_run = |run: LogRange| {
        let cut_leaves = first_leaves.iter().filter(move |FirstLeaf { leaf, .. }| {
            (leaf.chain, leaf.class) == (run.chain.0, get_class_code(run.class))
                && leaf.last_sequence > run.sequences.last
        });
        cut_leaves.flat_map(|first| &first.ranges).filter_map(move |range| {
            let sequences = run.sequences.intersect(&SequenceRange::new(range.first, range.last))?;
            Some(LogRange { sequences, ..run })
        })
    };
    runs.flat_map(list_in_run).collect()
}

/// Removes the entries of `ranges`, which widens the hole after them. Returns the removed ranges.
pub fn omit_cut_entries(
    robot: &mut DecodedRobot,
    header: &EvidenceHeader,
    leaves: &[RangeLeaf],
    ranges: &[LogRange],
) -> Result<Vec<DefectRecord>, EvidenceError> {
    let flags =
        flag_omissions(robot, leaves, |branch, index| ranges.iter().any(|range| contains(range, branch, index)));
    let removed = list_omission_defects(robot, &flags, Reason::RecorderLoss);
    *robot = omit_entries(robot, header, leaves, &flags, Vec::new())?;
    Ok(removed)
}

/// Flags each entry that satisfies `must_omit`, and its predecessors back to one with which a run can end.
pub(super) fn flag_omissions(
    robot: &DecodedRobot,
    leaves: &[RangeLeaf],
    must_omit: impl Fn(&Branch, usize) -> bool,
) -> OmissionFlags {
    let flag_branch = |branch: &Branch| {
        let mut flags = vec![false; branch.entries.len()];
        for index in (0..flags.len()).rev() {
            let is_cut = branch.entries.get(index + 1).is_some_and(|next| next.is_linked && flags[index + 1]);
            flags[index] = must_omit(branch, index) || (is_cut && !can_end_run(robot, branch, index, leaves));
        }
        flags
    };
    robot.branches.iter().map(flag_branch).collect()
}

/// Whether the entry at `index` has a seal, and ends one of `leaves` unless it is in none of them.
fn can_end_run(robot: &DecodedRobot, branch: &Branch, index: usize, leaves: &[RangeLeaf]) -> bool {
    let (sequence, loaded) =
        (branch.entries[index].sequence, &robot.segments[branch.locations[index].segment as usize]);
    let seal = loaded.segment.seals.iter().find(|seal| seal.body.sequence == sequence);
    let mut covering = iter_covering_leaves(leaves, branch.chain, branch.class, sequence).peekable();
    (branch.class == StreamClass::Unsealed
        || seal.is_some_and(|seal| !is_other_seal_logged(leaves, branch.class, &[seal])))
        && (covering.peek().is_none() || covering.any(|leaf| leaf.last_sequence == sequence))
}

/// Returns a defect with `reason` for each range of flagged entries.
pub(super) fn list_omission_defects(robot: &DecodedRobot, flags: &OmissionFlags, reason: Reason) -> Vec<DefectRecord> {
    let mut defects = Vec::new();
    for (branch, flags) in robot.branches.iter().zip(flags) {
        let omitted = branch.entries.iter().zip(flags).filter(|(_, is_omitted)| **is_omitted);
        let omitted =
            SequenceSet::from_iter(omitted.map(|(entry, _)| SequenceRange::new(entry.sequence, entry.sequence)));
        defects.extend(omitted.get_ranges().iter().map(|range| DefectRecord {
            chain: branch.chain,
            reason,
            first_sequence: range.first,
            last_sequence: range.last,
        }));
    }
    defects
}

/// Returns a copy without the flagged entries, and with `defects`.
pub(super) fn omit_entries(
    robot: &DecodedRobot,
    header: &EvidenceHeader,
    leaves: &[RangeLeaf],
    flags: &OmissionFlags,
    defects: Vec<DefectRecord>,
) -> Result<DecodedRobot, EvidenceError> {
    let mut segments = Vec::new();
    for loaded in robot.segments.iter() {
        let is_kept = |row| {
            robot.find_target(&loaded.decoded.get_token(row)).is_none_or(|target| !flags[target.branch][target.index])
        };
        let kept =
            collect_sequences(loaded.segment.sequences.first, (0..loaded.decoded.get_entry_count()).map(is_kept));
        segments.extend(kept.get_ranges().iter().filter_map(|&range| extract_part(loaded, range).transpose()));
    }
    let segments = segments.into_iter().collect::<Result<_, _>>();
    let segments =
        segments.map_err(|cause| EvidenceError::InvalidSegment { robot: robot.record.name.clone(), cause })?;
    let mut reduced = robot.clone();
    (reduced.segments, reduced.untrimmed) = Default::default();
    reduced.add_defects(defects);
    reduced.add_segments(header, segments)?;
    align_receipts(&mut reduced, header, leaves)?;
    Ok(reduced)
}

fn contains(range: &LogRange, branch: &Branch, index: usize) -> bool {
    (range.chain, range.class) == (branch.chain, branch.class)
        && range.sequences.contains(branch.entries[index].sequence)
}

/// Returns the entries of `loaded` among `sequences`, up to their last seal. An overlapping segment has any later ones.
fn extract_part(loaded: &LoadedSegment, sequences: SequenceRange) -> Result<Option<EvidenceSegment>, FormatError> {
    let mut part = loaded.to_evidence();
    if sequences == loaded.segment.sequences {
        return Ok(Some(part));
    }
    let sealed =
        loaded.segment.seals.iter().map(|seal| seal.body.sequence).rfind(|sequence| sequences.contains(*sequence));
    let Some(last) = sealed.or((loaded.get_sealed_count() == 0).then_some(sequences.last)) else { return Ok(None) };
    let (sequences, row) = (SequenceRange { last, ..sequences }, sequences.first - loaded.segment.sequences.first);
    part.bytes = slice_segment(&loaded.segment, sequences, loaded.get_previous_hash(row as usize))?;
    part.earlier_receipts.retain(|receipt| (sequences.first..last).contains(&receipt.sequence));
    Ok(Some(part))
}
