//! Checks, with the statements of the witnesses that read the leaves, that a bundle has the first version of its
//! history that was logged.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::{ChainId, FleetId, Hash, NANOSECONDS_PER_SECOND, Seal, SequenceRange, SequenceSet, StreamKey};
use cbb_merkle::{
    ConfirmedLeaf, LogPolicy, LogProofs, LoggedRoster, RangeLeaf, RosterConflict, Statement, WitnessView,
    format_log_scope,
};
use serde::Serialize;

use super::deadline::LATE_WITNESS_NS;
use super::leaf_checks::{LeafIndex, is_seal_logged, prepare_min_receipt};
use crate::bundle::log_run::{Run, get_class_code};
use crate::chain::{Position, find_entry};
use crate::{Answer, DecodedRobot, EvidenceHeader, Reason, Selection, VerifyError};

/// What the witnesses that read the leaves confirm about a bundle.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FirstVersionStatus {
    /// The robots whose entries and seals are the first that were logged.
    pub first: Vec<String>,
    /// The robots for which another version can be in a part of the log that the witnesses have not read.
    pub unchecked: Vec<String>,
    /// The incomplete robots with entries that are not shown to equal those of an earlier leaf.
    pub overlapping: Vec<String>,
    /// Whether an earlier roster can be in a part of the log that the witnesses have not read.
    #[serde(rename = "roster_unchecked")]
    pub is_roster_unchecked: bool,
    /// The robots whose records in the window differ from an earlier roster. The empty name stands for the site.
    pub contradicted: Vec<String>,
}

/// What one witness shows about one robot, from the strongest to the weakest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    First,
    Unchecked,
    Overlapping,
    Unconfirmed,
}

/// Returns the `required_count`th strongest of `verdicts`.
fn select_verdict<T: Ord>(verdicts: impl Iterator<Item = T>, required_count: usize) -> Option<T> {
    let mut verdicts = Vec::from_iter(verdicts);
    verdicts.sort();
    verdicts.into_iter().nth(required_count - 1)
}

fn is_relevant(conflict: &RosterConflict, selection: &Selection) -> bool {
    (conflict.from_ns <= selection.to && selection.from <= conflict.to_ns)
        && (conflict.robot.is_empty() || selection.accepts_robot(&conflict.robot))
}

/// Returns whether a witness states in `proofs` that a roster contradicts an earlier one for `selection`.
/// Such a bundle verifies only if it does not claim a confirmed registry.
pub fn is_roster_contradicted(proofs: &LogProofs, selection: &Selection) -> bool {
    proofs.statements.iter().any(|signed| {
        matches!(&signed.statement, Statement::Roster { conflicts, .. }
            if conflicts.iter().any(|conflict| is_relevant(conflict, selection)))
    })
}

/// Returns the entries of each leaf in `proofs` that a bundle with `sequences` of `stream` can need, including the first
/// leaves that a witness supplies. Returns `None` unless each witness that reads the leaves has stated one for each entry.
pub fn find_first_leaf_sequences(
    proofs: &LogProofs,
    policy: &LogPolicy,
    fleet: FleetId,
    stream: StreamKey,
    sequences: SequenceRange,
) -> Option<SequenceSet> {
    let is_of_stream = |leaf: &RangeLeaf| (leaf.chain, leaf.class) == (stream.chain.0, get_class_code(stream.class));
    let has_stated_all = |view: &WitnessView| {
        let leaves = view.leaves.values().flatten().filter(|first| is_of_stream(&first.leaf));
        SequenceSet::from_iter(leaves.flat_map(iter_ranges)).covers(sequences)
    };
    let leaves = proofs.iter_leaves().filter(|leaf| is_of_stream(leaf));
    let views = proofs.verify_statements(policy, &format_log_scope(fleet)).ok()?;
    (views.iter().all(has_stated_all))
        .then(|| leaves.map(|leaf| SequenceRange::new(leaf.first_sequence, leaf.last_sequence)).collect())
}

impl Answer {
    /// Fails unless enough of `views` confirm every range, and one of the recent, witnessed `rosters`.
    /// Returns `None` if `policy` requires no witness that reads the leaves.
    pub(super) fn check_first_version<'a>(
        &self,
        views: &[WitnessView],
        rosters: impl Iterator<Item = &'a LoggedRoster> + Clone,
        policy: &LogPolicy,
    ) -> Result<Option<FirstVersionStatus>, VerifyError> {
        let (required_count, header) = (policy.count_required_readers(), &self.header);
        if required_count == 0 {
            return Ok(None);
        }
        let mut status = FirstVersionStatus::default();
        for robot in &self.robots {
            let runs = if robot.affects_verdicts(header) { Run::list(robot) } else { Vec::new() };
            if runs.is_empty() && robot.list_standalone_seals().next().is_none() {
                continue;
            }
            let name = robot.record.name.clone();
            match select_verdict(views.iter().map(|view| judge_robot(header, robot, &runs, view)), required_count) {
                Some(Verdict::First) => status.first.push(name),
                Some(Verdict::Unchecked) => status.unchecked.push(name),
                Some(Verdict::Overlapping) => status.overlapping.push(name),
                Some(Verdict::Unconfirmed) | None => {
                    let subject = format!("the history of robot {name:?}");
                    return Err(VerifyError::NotFirst { subject, is_roster: false, required_count });
                }
            }
        }
        if header.path.is_empty() {
            let judge_roster = |view: &WitnessView, roster: &LoggedRoster| {
                let confirmed = view.rosters.get(&roster.proof.compute_leaf_hash())?;
                let conflicts = confirmed.conflicts.iter().filter(|conflict| is_relevant(conflict, &header.selection));
                let names = Vec::from_iter(BTreeSet::from_iter(conflicts.map(|conflict| conflict.robot.clone())));
                let is_unchecked = header.selection.from < confirmed.unchecked_before_ns;
                (names.is_empty() || !header.is_registry_confirmed).then_some((names, is_unchecked))
            };
            let verdicts =
                views.iter().filter_map(|view| rosters.clone().filter_map(|roster| judge_roster(view, roster)).min());
            let subject = "the list of the site's robots".to_owned();
            let error = VerifyError::NotFirst { subject, is_roster: true, required_count };
            (status.contradicted, status.is_roster_unchecked) =
                select_verdict(verdicts, required_count).ok_or(error)?;
        }
        Ok(Some(status))
    }
}

fn judge_robot(header: &EvidenceHeader, robot: &DecodedRobot, runs: &[Run<'_>], view: &WitnessView) -> Verdict {
    let list_leaves = |chain: ChainId, class: u8| {
        view.leaves.get(&chain.0).into_iter().flatten().filter(move |first| first.leaf.class == class)
    };
    let judge_leaf = |first: &ConfirmedLeaf| match header.selection.from >= first.unchecked_before_ns {
        true => Verdict::First,
        false => Verdict::Unchecked,
    };
    let judge_fork = |chain| if has_fork_in_window(robot, chain) { Verdict::Overlapping } else { Verdict::Unconfirmed };
    let seal_verdicts = robot.list_standalone_seals().map(|seal| {
        let binding = iter_binding_leaves(view, seal).filter(|first| is_seal_timely(header, robot, view, first));
        binding.map(judge_leaf).min().unwrap_or_else(|| judge_fork(seal.body.chain))
    });
    let stream_verdicts =
        runs.chunk_by(|left, right| (left.chain, left.class) == (right.chain, right.class)).map(|runs| {
            let leaves = Vec::from_iter(list_leaves(runs[0].chain, get_class_code(runs[0].class)));
            let (matched, unmatched): (Vec<_>, Vec<_>) =
                leaves.into_iter().partition(|first| runs.iter().any(|run| run.is_matched_by(&first.leaf)));
            if !runs
                .iter()
                .all(|run| agrees_with_first_leaves(robot, run, &matched) && !is_backdated(robot, run, &matched))
            {
                return judge_fork(runs[0].chain);
            }
            let held = SequenceSet::from_iter(runs.iter().map(|run| run.sequences));
            let mut unproven = held.clone();
            for first in &matched {
                // A leaf proves entries only as far back as the bundle has no hole.
                let linked = held.get_ranges().iter().find(|range| range.contains(first.leaf.last_sequence));
                iter_ranges(first)
                    .filter_map(|range| range.intersect(linked?))
                    .for_each(|range| unproven.remove(range));
            }
            if unproven.is_empty() {
                return matched.iter().copied().map(judge_leaf).max().unwrap_or(Verdict::Unconfirmed);
            }
            // Retention or a restore can take the end of a leaf, or entries inside it. The leaf then proves nothing about
            // the entries before that hole. A forger gains nothing by an inner hole, since omitting the end has the same verdict.
            let cut_leaves = unmatched.into_iter().filter(|first| !held.contains(first.leaf.last_sequence));
            cut_leaves.chain(matched).flat_map(iter_ranges).for_each(|range| unproven.remove(range));
            match unproven.is_empty() && robot.is_incomplete() {
                true => Verdict::Overlapping,
                false => judge_fork(runs[0].chain),
            }
        });
    // The first leaves prove one branch, whichever others the bundle has at the same sequences.
    let fork_verdict = is_incomplete_by_fork(robot).then_some(Verdict::Overlapping);
    seal_verdicts.chain(stream_verdicts).chain(fork_verdict).max().unwrap_or(Verdict::Unconfirmed)
}

/// Returns the leaves that end with `seal` and were the first for its entry.
fn iter_binding_leaves<'a>(view: &'a WitnessView, seal: &'a Seal) -> impl Iterator<Item = &'a ConfirmedLeaf> {
    let leaves = view.leaves.get(&seal.body.chain.0).into_iter().flatten().filter(|first| first.leaf.class == 0);
    leaves.filter(|first| is_seal_logged(&first.leaf, seal) && is_first_for(first, seal.body.sequence))
}

/// Returns whether the seal that ends `first` may stand for the robot's entries.
///
/// A seal states where the robot has been, and the witness cannot compare that with earlier leaves. A forger could
/// append a seal with another zone at any time, so a late seal covers no robot. The exporter then adds the entries.
fn is_seal_timely(header: &EvidenceHeader, robot: &DecodedRobot, view: &WitnessView, first: &ConfirmedLeaf) -> bool {
    let deadline_ns = header.selection.to.saturating_add(LATE_WITNESS_NS);
    let is_in_time = |time_s: &i64| time_s.saturating_add(1).saturating_mul(NANOSECONDS_PER_SECOND) <= deadline_ns;
    view.seal_times_s.get(&first.leaf.seal_digest).is_some_and(is_in_time)
        || first.unchecked_before_ns == i64::MAX
        || robot.is_incomplete()
}

fn iter_ranges(first: &ConfirmedLeaf) -> impl Iterator<Item = SequenceRange> {
    first.ranges.iter().map(|range| SequenceRange::new(range.first, range.last))
}

fn is_first_for(first: &ConfirmedLeaf, sequence: u64) -> bool {
    iter_ranges(first).any(|range| range.contains(sequence))
}

/// Returns whether the first entry of `run` is older than a beacon that the witness knew at a lower sequence.
fn is_backdated(robot: &DecodedRobot, run: &Run<'_>, matched: &[&ConfirmedLeaf]) -> bool {
    let sequence = run.sequences.first;
    let ranges =
        matched.iter().flat_map(|first| &first.ranges).filter(|range| (range.first..=range.last).contains(&sequence));
    let Some(min_time_s) = ranges.map(|range| range.min_time_s).min().filter(|&time_s| time_s > 0) else {
        return false;
    };
    run.iter().filter(|loaded| loaded.segment.sequences.first == sequence).any(|loaded| {
        let position =
            find_entry(&robot.branches, &robot.segments, run.chain, sequence, loaded.decoded.get_hashes()[0]);
        let Position { branch, index } = position.expect("every entry is in a branch");
        robot.branches[branch].timeline.times[index].interval.latest < i64::from(min_time_s) * NANOSECONDS_PER_SECOND
    })
}

/// Returns whether the last seal and the receipts of `run` are those of the first leaves, `matched`.
/// A later leaf over the same entries could otherwise give them another zone or time.
fn agrees_with_first_leaves(robot: &DecodedRobot, run: &Run<'_>, matched: &[&ConfirmedLeaf]) -> bool {
    let leaf_index = LeafIndex::new(matched.iter().map(|first| &first.leaf));
    let is_allowed = |sequence, is_allowed_by: &dyn Fn(&RangeLeaf) -> bool| {
        let leaves = leaf_index.find_leaves(sequence).map(|index| matched[index]);
        let mut leaves = leaves.filter(|first| is_first_for(first, sequence)).peekable();
        leaves.peek().is_none() || leaves.any(|first| is_allowed_by(&first.leaf))
    };
    let seals = run.list_end_seals();
    let binds_end = |leaf: &RangeLeaf| {
        // A leaf that another run of the stream matches is of another branch.
        !run.is_matched_by(leaf) || seals.iter().all(|seal| is_seal_logged(leaf, seal))
    };
    is_allowed(run.sequences.last, &binds_end)
        && run.iter().all(|loaded| {
            loaded.receipts.iter().all(|receipt| {
                let get_min_receipt = prepare_min_receipt(robot, loaded, receipt.sequence);
                is_allowed(receipt.sequence, &|leaf| get_min_receipt(leaf) <= receipt.received_at)
            })
        })
}

/// Returns whether one of `views` has seen a standalone seal too late to accept it in place of the entries.
pub fn has_late_seal(robot: &DecodedRobot, header: &EvidenceHeader, views: &[WitnessView]) -> bool {
    let is_late = |view, seal| {
        let mut leaves = iter_binding_leaves(view, seal).peekable();
        leaves.peek().is_some() && !leaves.any(|first| is_seal_timely(header, robot, view, first))
    };
    robot.list_standalone_seals().any(|seal| views.iter().any(|view| is_late(view, seal)))
}

/// Returns whether `chain` has a reported fork, and a fork leaves the robot incomplete.
fn has_fork_in_window(robot: &DecodedRobot, chain: ChainId) -> bool {
    robot.record.has_defect(chain, Reason::Fork, 0..=u64::MAX) && is_incomplete_by_fork(robot)
}

/// Returns whether a fork leaves the robot incomplete. Its entries then need no first leaves.
pub fn is_incomplete_by_fork(robot: &DecodedRobot) -> bool {
    robot.coverage.iter().flat_map(|coverage| &coverage.missing).any(|span| span.reason == Reason::Fork)
}

/// The ends to which an exporter extends runs and seals, so that the first leaves prove them.
#[derive(Clone, Default)]
pub struct FirstLeafEnds(BTreeMap<(Hash, u8), Vec<(u64, RangeLeaf)>>);

impl FirstLeafEnds {
    /// Indexes the leaves that witnesses supply in `proofs`, with the lowest sequence for which each was the first.
    pub fn new(proofs: &LogProofs) -> Self {
        let mut streams = BTreeMap::<_, Vec<_>>::new();
        for first in proofs.iter_first_leaves() {
            let row = first.ranges.first().map(|range| (range.first, first.leaf));
            streams.entry((Hash(first.leaf.chain), first.leaf.class)).or_default().extend(row);
        }
        streams.values_mut().for_each(|rows| rows.sort());
        Self(streams)
    }

    /// Returns `leaves`, where each that ends inside an earlier leaf has that leaf's end in place of its own.
    pub fn extend_leaves(&self, leaves: &[RangeLeaf]) -> Vec<RangeLeaf> {
        let extend_leaf = |mut leaf: RangeLeaf| {
            for (lowest_sequence, first) in self.0.get(&(Hash(leaf.chain), leaf.class)).into_iter().flatten() {
                if *lowest_sequence <= leaf.last_sequence && leaf.last_sequence < first.last_sequence {
                    let RangeLeaf { last_sequence, last_hash, seal_digest, .. } = *first;
                    leaf = RangeLeaf { last_sequence, last_hash, seal_digest, ..leaf };
                }
            }
            leaf
        };
        leaves.iter().copied().map(extend_leaf).collect()
    }
}
