//! Checks the junction of the chains and the transparency log: that the leaves which the proofs
//! authenticate commit to the very entries, seals and receipts that the answer depends on.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use cbb_format::{ChainId, Seal, SequenceRange, StreamClass};
use cbb_merkle::{LogProofs, LoggedRange, RangeLeaf};
use serde::Serialize;

use super::deadline::{is_run_late, is_witnessed_by};
use crate::bundle::log_run::{Run, get_class_code};
use crate::chain::{Branch, Position, find_entry};
use crate::segment::LoadedSegment;
use crate::time_format::serialize_optional_time;
use crate::{Answer, DecodedRobot, EvidenceHeader, Reason, TimeBasis, VerifyError};

/// When a run of hash-linked entries, or one presence seal, entered the transparency log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RangeStatus {
    /// The robot's name.
    pub robot: String,
    /// The chain.
    pub chain: ChainId,
    /// The first entry.
    pub first_sequence: u64,
    /// The last entry.
    pub last_sequence: u64,
    /// Whether a signed checkpoint commits to the entries, their last seal and their receipts.
    #[serde(rename = "logged")]
    pub is_logged: bool,
    /// When the recorder began to receive the last leaf's entries, according to the log.
    #[serde(serialize_with = "serialize_optional_time")]
    pub received_at: Option<i64>,
    /// The time by which enough trusted witnesses had cosigned all of it.
    #[serde(serialize_with = "serialize_optional_time")]
    pub witnessed_before: Option<i64>,
    /// The time by which a trusted RFC 3161 authority had timestamped all of it.
    #[serde(serialize_with = "serialize_optional_time")]
    pub timestamped_before: Option<i64>,
    /// Whether witnesses had not seen it a minute after the window, or a part a minute after its receipt.
    #[serde(rename = "late")]
    pub is_late: bool,
}

impl RangeStatus {
    /// Returns the status of this range if it also depends on `part`.
    fn require(self, part: Self) -> Self {
        let get_later = |left: Option<i64>, right: Option<i64>| Some(left?.max(right?));
        Self {
            is_logged: self.is_logged && part.is_logged,
            is_late: self.is_late || part.is_late,
            witnessed_before: get_later(self.witnessed_before, part.witnessed_before),
            timestamped_before: get_later(self.timestamped_before, part.timestamped_before),
            ..self
        }
    }
}

/// Returns whether `leaf` ends with `seal`.
pub(super) fn is_seal_logged(leaf: &RangeLeaf, seal: &Seal) -> bool {
    (leaf.last_sequence, leaf.last_hash) == (seal.body.sequence, seal.body.hash.0)
        && leaf.seal_digest == cbb_crypto::sha256(&[&seal.get_signed_message()]).0
}

/// Returns whether `leaves` of `class` end at the entry of `seals`, and none binds all of those. A robot that boots
/// from an image seals the image's last entry, which it may have sealed before.
pub(super) fn is_other_seal_logged(leaves: &[RangeLeaf], class: StreamClass, seals: &[&Seal]) -> bool {
    let is_at_entry = |leaf: &&RangeLeaf| seals.iter().any(|seal| ends_at_seal(leaf, class, seal));
    let mut at_entry = leaves.iter().filter(is_at_entry).peekable();
    at_entry.peek().is_some() && !at_entry.any(|leaf| seals.iter().all(|seal| is_seal_logged(leaf, seal)))
}

fn ends_at_seal(leaf: &RangeLeaf, class: StreamClass, Seal { body, .. }: &Seal) -> bool {
    (leaf.last_sequence, leaf.last_hash, leaf.chain, leaf.class)
        == (body.sequence, body.hash.0, body.chain.0, get_class_code(class))
}

pub(super) fn get_leaf_sequences(leaf: &RangeLeaf) -> SequenceRange {
    SequenceRange::new(leaf.first_sequence, leaf.last_sequence)
}

/// Returns a function that gives the earliest receipt that a leaf allows for the entry at `sequence` of `loaded`. Each
/// branch of a fork has leaves over that sequence, and the function finds the entry only once.
///
/// The true receipt lies between the leaf's first and last. An estimated entry has a lower bound
/// that a receipt before its true time would contradict. Nothing refutes that for any other entry.
pub(super) fn prepare_min_receipt(
    robot: &DecodedRobot,
    loaded: &LoadedSegment,
    sequence: u64,
) -> impl Fn(&RangeLeaf) -> i64 {
    let is_estimated = LazyCell::new(move || has_estimated_time(robot, loaded, sequence));
    move |leaf| if *is_estimated { leaf.first_received_ns } else { leaf.last_received_ns }
}

fn has_estimated_time(robot: &DecodedRobot, loaded: &LoadedSegment, sequence: u64) -> bool {
    let hash = loaded.decoded.get_hashes()[(sequence - loaded.segment.sequences.first) as usize];
    let position = find_entry(&robot.branches, &robot.segments, loaded.segment.chain, sequence, hash);
    let Position { branch, index } = position.expect("every entry is in a branch");
    let timeline = &robot.branches[branch].timeline;
    timeline.times[index].basis == TimeBasis::Estimated
        && !timeline.anomalies.iter().any(|anomaly| anomaly.indexes.contains(&index))
}

/// Finds the leaves that contain a sequence, in logarithmic time.
pub(super) struct LeafIndex {
    /// The sequences and the index of each leaf by last sequence, and the lowest first sequence from it on.
    rows: Vec<(SequenceRange, usize, u64)>,
}

impl LeafIndex {
    pub fn new<'a>(leaves: impl Iterator<Item = &'a RangeLeaf>) -> Self {
        let mut rows = Vec::from_iter(leaves.enumerate().map(|(index, leaf)| (get_leaf_sequences(leaf), index, 0)));
        rows.sort_by_key(|(sequences, ..)| sequences.last);
        let mut lowest_first = u64::MAX;
        for row in rows.iter_mut().rev() {
            lowest_first = lowest_first.min(row.0.first);
            row.2 = lowest_first;
        }
        Self { rows }
    }

    /// Returns the indexes of the leaves that contain `sequence`.
    pub fn find_leaves(&self, sequence: u64) -> impl Iterator<Item = usize> {
        let later = self.rows[self.rows.partition_point(|row| row.0.last < sequence)..].iter();
        later.take_while(move |row| row.2 <= sequence).filter(move |row| row.0.first <= sequence).map(|row| row.1)
    }
}

/// Returns the status of every range that the answer depends on.
pub(super) fn check_ranges(answer: &Answer, logged: &[LoggedRange]) -> Result<Vec<RangeStatus>, VerifyError> {
    let mut by_robot: BTreeMap<usize, Vec<&LoggedRange>> = BTreeMap::new();
    for range in logged {
        let chain = ChainId(range.leaf.chain);
        let robot_index = answer.table.find_robot(&chain);
        let robot_index = robot_index
            .ok_or_else(|| VerifyError::LogMismatch(format!("a proof is for chain {chain}, which the bundle lacks")))?;
        by_robot.entry(robot_index).or_default().push(range);
    }
    let mut statuses = Vec::new();
    for (robot_index, robot) in answer.robots.iter().enumerate() {
        let logged = by_robot.remove(&robot_index).unwrap_or_default();
        logged.iter().try_for_each(|range| check_leaf(robot, &range.leaf))?;
        for seal in robot.list_standalone_seals() {
            let sequences = SequenceRange::new(seal.body.sequence, seal.body.sequence);
            let at_seal = logged.iter().filter(|range| (range.leaf.chain, range.leaf.class) == (seal.body.chain.0, 0));
            let head = (seal.body.sequence, seal.body.hash.0);
            let at_seal: Vec<_> =
                at_seal.filter(|range| (range.leaf.last_sequence, range.leaf.last_hash) == head).copied().collect();
            let at_seal = select_by_seal(robot, at_seal, seal)?;
            let mut status = create_status(robot, seal.body.chain, sequences, &at_seal);
            status.is_late |= !at_seal.iter().any(|range| is_witnessed_by(range, answer.header.selection.to));
            statuses.push(status);
        }
        if robot.affects_verdicts(&answer.header) {
            let runs = Vec::from_iter(Run::list(robot).into_iter().map(|run| LoggedRun::new(run, &logged)));
            for run in &runs {
                statuses.push(check_run(&answer.header, robot, run, &runs)?);
            }
        }
    }
    Ok(statuses)
}

impl Answer {
    /// Drops the proofs that no range of this answer's bundle needs, which a verifier would reject.
    ///
    /// A robot that is read again after its proofs were requested can have fewer entries than before:
    /// reads return whole records, and replicas have different records of a range that was sent twice.
    pub fn retain_needed_proofs(&self, proofs: &mut LogProofs) {
        let affects_verdicts = Vec::from_iter(self.robots.iter().map(|robot| robot.affects_verdicts(&self.header)));
        proofs.retain_leaves(|leaf| {
            self.table.find_robot(&ChainId(leaf.chain)).is_some_and(|index| {
                let robot = &self.robots[index];
                has_seal_in(robot, leaf) || (affects_verdicts[index] && has_entry_of(robot, leaf))
            })
        });
        self.discard_proofs_of_other_seals(proofs);
    }

    /// Drops the proofs that bind another seal of an entry than the one that ends a range of this answer's
    /// bundle. They prove nothing of that range, which a verifier then reports as not logged.
    fn discard_proofs_of_other_seals(&self, proofs: &mut LogProofs) {
        let mut by_robot = BTreeMap::<_, Vec<RangeLeaf>>::new();
        for leaf in proofs.iter_leaves() {
            by_robot.entry(self.table.find_robot(&ChainId(leaf.chain))).or_default().push(*leaf);
        }
        for (index, leaves) in by_robot {
            let Some(robot) = index.map(|index| &self.robots[index]) else { continue };
            let runs = if robot.affects_verdicts(&self.header) { Run::list(robot) } else { Vec::new() };
            let standalone = robot.list_standalone_seals().map(|seal| (StreamClass::Sealed, vec![seal]));
            for (class, seals) in runs.iter().map(|run| (run.class, run.list_end_seals())).chain(standalone) {
                if is_other_seal_logged(&leaves, class, &seals) {
                    proofs.retain_leaves(|leaf| !ends_at_seal(leaf, class, seals[0]));
                }
            }
        }
    }

    /// Iterates over the leaves of `proofs` that end in another branch than the evidence has.
    pub fn iter_contradicted_leaves<'a>(&'a self, proofs: &'a LogProofs) -> impl Iterator<Item = &'a RangeLeaf> {
        proofs.iter_leaves().filter(|leaf| {
            self.table.find_robot(&ChainId(leaf.chain)).is_some_and(|index| is_contradicted(&self.robots[index], leaf))
        })
    }

    /// Fails if a leaf of `proofs` contradicts the evidence. It checks no inclusion and no signature.
    pub fn check_leaves(&self, proofs: &LogProofs) -> Result<(), VerifyError> {
        proofs.iter_leaves().try_for_each(|leaf| {
            self.table.find_robot(&ChainId(leaf.chain)).map_or(Ok(()), |index| check_leaf(&self.robots[index], leaf))
        })
    }
}

fn has_entry_of(robot: &DecodedRobot, leaf: &RangeLeaf) -> bool {
    let count_before = |branch: &Branch, end: u64| branch.entries.partition_point(|entry| entry.sequence < end);
    let mut branches = robot.branches.iter().filter(|branch| branch.chain.0 == leaf.chain);
    branches.any(|branch| {
        count_before(branch, leaf.first_sequence) < count_before(branch, leaf.last_sequence.saturating_add(1))
    }) || (robot.get_streamed()).is_some_and(|streamed| {
        streamed.stream.chain.0 == leaf.chain && streamed.sequences.overlaps(get_leaf_sequences(leaf))
    })
}

fn has_seal_in(robot: &DecodedRobot, leaf: &RangeLeaf) -> bool {
    let mut seals = robot.list_standalone_seals().map(|seal| &seal.body);
    seals.any(|seal| seal.chain.0 == leaf.chain && get_leaf_sequences(leaf).contains(seal.sequence))
}

/// Rejects `leaf` if it covers other entries than the bundle has of `robot`, or if it contradicts the bundle's entries.
fn check_leaf(robot: &DecodedRobot, leaf: &RangeLeaf) -> Result<(), VerifyError> {
    let (chain, name) = (ChainId(leaf.chain), &robot.record.name);
    let (first, last) = (leaf.first_sequence, leaf.last_sequence);
    if !has_entry_of(robot, leaf) && !has_seal_in(robot, leaf) {
        return Err(VerifyError::LogMismatch(format!(
            "a proof is for entries {first} to {last} of robot {name:?}, which the bundle lacks"
        )));
    }
    let is_forked = robot.record.defects.iter().any(|defect| (defect.chain, defect.reason) == (chain, Reason::Fork));
    if !is_forked && is_contradicted(robot, leaf) {
        return Err(VerifyError::LogMismatch(format!(
            "entry {last} of robot {name:?} was logged with another hash, so its history was rewritten"
        )));
    }
    Ok(())
}

/// Returns whether `robot` has a sealed entry at the end of `leaf`, and none with the leaf's hash.
fn is_contradicted(robot: &DecodedRobot, leaf: &RangeLeaf) -> bool {
    let (chain, last) = (ChainId(leaf.chain), leaf.last_sequence);
    let branches = || robot.branches.iter().filter(|branch| branch.chain == chain);
    let seals = || robot.list_standalone_seals().map(|seal| &seal.body).filter(|seal| seal.chain == chain);
    let at_end = || branches().filter_map(|branch| Some(branch.get_hash(branch.search(last)?, &robot.segments)));
    // A salvaged tail or a revoked copy can have other entries at sealed sequences, without a fork.
    let has_entry = branches().any(|branch| branch.class == StreamClass::Sealed && branch.search(last).is_some())
        || seals().any(|seal| seal.sequence == last);
    let is_equal = at_end().any(|hash| hash.0 == leaf.last_hash)
        || seals().any(|seal| (seal.sequence, seal.hash.0) == (last, leaf.last_hash));
    has_entry && !is_equal && leaf.class == 0
}

/// A run with the leaves that match it.
struct LoggedRun<'a> {
    run: Run<'a>,
    matched: Vec<&'a LoggedRange>,
    leaf_index: LeafIndex,
}

impl<'a> LoggedRun<'a> {
    fn new(run: Run<'a>, logged: &[&'a LoggedRange]) -> Self {
        let matched = Vec::from_iter(logged.iter().copied().filter(|range| run.is_matched_by(&range.leaf)));
        let leaf_index = LeafIndex::new(matched.iter().map(|range| &range.leaf));
        Self { run, matched, leaf_index }
    }

    fn find_leaves(&self, sequence: u64) -> impl Iterator<Item = &'a LoggedRange> {
        self.leaf_index.find_leaves(sequence).map(|index| self.matched[index])
    }
}

fn check_run(
    header: &EvidenceHeader,
    robot: &DecodedRobot,
    logged_run: &LoggedRun<'_>,
    all_runs: &[LoggedRun<'_>],
) -> Result<RangeStatus, VerifyError> {
    let LoggedRun { run, matched, .. } = logged_run;
    let mut at_end: Vec<_> =
        matched.iter().filter(|range| range.leaf.last_sequence == run.sequences.last).copied().collect();
    for seal in run.list_end_seals() {
        at_end = select_by_seal(robot, at_end, seal)?;
    }
    let overlaps_run = |other: &&LoggedRun<'_>| {
        other.run.chain == run.chain && other.run.sequences.intersect(&run.sequences).is_some()
    };
    let (mut groups, overlapping_runs) = (Vec::new(), Vec::from_iter(all_runs.iter().filter(overlaps_run)));
    for (&segment_index, loaded) in run.indexes.iter().zip(run.iter()) {
        for receipt in &loaded.receipts {
            // A leaf that crosses a fork ends in one branch, and also proves the common entries for the others.
            let owners = || overlapping_runs.iter().filter(|other| other.run.has_segment(segment_index));
            let covering = || owners().flat_map(|owner| owner.find_leaves(receipt.sequence));
            let get_min_receipt = prepare_min_receipt(robot, loaded, receipt.sequence);
            let is_allowed = |leaf| get_min_receipt(leaf) <= receipt.received_at;
            let agreeing: Vec<_> = covering().filter(|range| is_allowed(&range.leaf)).collect();
            if agreeing.is_empty() && covering().next().is_some() {
                let (sequence, name) = (receipt.sequence, &robot.record.name);
                return Err(VerifyError::LogMismatch(format!(
                    "entry {sequence} of robot {name:?} was received later than the bundle states"
                )));
            }
            if groups.last() != Some(&agreeing) {
                groups.push(agreeing);
            }
        }
    }
    for receipt in robot
        .iter_streamed_receipts()
        .filter(|receipt| run.streamed.is_some() && run.sequences.contains(receipt.sequence))
    {
        groups.push(logged_run.find_leaves(receipt.sequence).collect());
    }
    groups.dedup();
    let parts = groups.iter().map(|group| create_status(robot, run.chain, run.sequences, group));
    let status = parts.fold(create_status(robot, run.chain, run.sequences, &at_end), RangeStatus::require);
    Ok(RangeStatus { is_late: status.is_late || is_run_late(header, robot, run, matched, &at_end), ..status })
}

/// Keeps the `ranges`, which all end at the entry of `seal`, that were logged with that very seal.
fn select_by_seal<'a>(
    robot: &DecodedRobot,
    mut ranges: Vec<&'a LoggedRange>,
    seal: &Seal,
) -> Result<Vec<&'a LoggedRange>, VerifyError> {
    let was_logged = !ranges.is_empty();
    ranges.retain(|range| is_seal_logged(&range.leaf, seal));
    if was_logged && ranges.is_empty() {
        let (sequence, name) = (seal.body.sequence, &robot.record.name);
        return Err(VerifyError::LogMismatch(format!(
            "the seal at entry {sequence} of robot {name:?} is not the one that was logged"
        )));
    }
    Ok(ranges)
}

/// Describes something that any one of `alternatives` proves.
fn create_status(
    robot: &DecodedRobot,
    chain: ChainId,
    sequences: SequenceRange,
    alternatives: &[&LoggedRange],
) -> RangeStatus {
    let get_earliest =
        |get_time: fn(&LoggedRange) -> Option<i64>| alternatives.iter().filter_map(|range| get_time(range)).min();
    RangeStatus {
        robot: robot.record.name.clone(),
        chain,
        first_sequence: sequences.first,
        last_sequence: sequences.last,
        is_logged: !alternatives.is_empty(),
        received_at: get_earliest(|range| Some(range.leaf.first_received_ns).filter(|&time| time != i64::MAX)),
        witnessed_before: get_earliest(|range| range.attestation.witnessed_before_ns),
        timestamped_before: get_earliest(|range| range.attestation.timestamped_before_ns),
        is_late: !alternatives.iter().any(|range| is_witnessed_by(range, range.leaf.first_received_ns)),
    }
}
