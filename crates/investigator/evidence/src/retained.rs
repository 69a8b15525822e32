//! Decides which retained entries are in force during a window, and which of those can have been replaced unseen.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use cbb_causality::{EntryKind, Window};
use cbb_format::system::{CONFIRMATION_PREFIX, is_system_type};
use cbb_format::{ChainId, ChannelSchema, FindingKind, OriginalTimes};

use crate::chain::Position;
use crate::entry_table::LoadedEntry;
use crate::succession::{can_be_current, is_superseded_tail};
use crate::{BundleVersion, DecodedRobot, EvidenceHeader, FindingRecord};

/// The most types that one finding names.
const MAX_NAMED_TYPES: usize = 8;

/// Returns the text before and the text after ` instance=N` in `producer`, if that is an earlier agent's default source.
///
/// Earlier agents numbered the processes of one command, and could give a restarted process another number.
fn split_at_instance(producer: &str) -> Option<(&str, &str)> {
    let (command, rest) = producer.rsplit_once(" instance=")?;
    let user = rest.trim_start_matches(|character: char| character.is_ascii_digit());
    // A producer can put `instance=N` in a source of its own choice, which has no digest of the command.
    let digest = command.rsplit_once(" command=")?.1;
    let has_digest = digest.len() == 8 && digest.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    (has_digest && user.len() < rest.len() && user.starts_with(" uid=")).then_some((command, user))
}

/// Returns the part of `source` that identifies the producer of a retained entry.
fn get_producer(source: &str, version: BundleVersion) -> Cow<'_, str> {
    let producer = OriginalTimes::split_source(source).0;
    let parts = split_at_instance(producer).filter(|_| version >= BundleVersion::V4);
    parts.map_or(producer.into(), |(command, user)| [command, user].concat().into())
}

impl FindingRecord {
    /// Creates the recorder's statement that events of `chain` are missing before `sequence`.
    /// `hole_start` is the first sequence of the last hole, or 0.
    pub fn from_discontinuity(robot: &str, chain: ChainId, hole_start: u64, sequence: u64) -> Self {
        Self {
            id: None,
            kind: FindingKind::RetainedUnconfirmed,
            robot: robot.to_owned(),
            chain: Some(chain),
            sequence: Some(hole_start),
            last_sequence: Some(sequence),
            other_robot: None,
            blames_robot: false,
            detail: format!("retained entries before sequence={sequence} may have been replaced"),
            reported_at: None,
        }
    }

    /// Like [`Self::from_discontinuity`], for an unclean restart. Only this statement has no `sequence` field.
    pub fn from_recovery(robot: &str, chain: ChainId, sequence: u64) -> Self {
        Self { sequence: None, ..Self::from_discontinuity(robot, chain, 0, sequence) }
    }
}

/// Returns the recorder's statements of the losses and holes in `chain` that precede the window's entries.
pub(crate) fn iter_stated_discontinuities(
    robot: &DecodedRobot,
    chain: ChainId,
) -> impl Iterator<Item = &FindingRecord> + Clone {
    robot
        .findings
        .iter()
        .filter(move |finding| (finding.kind, finding.chain) == (FindingKind::RetainedUnconfirmed, Some(chain)))
}

/// If the robot is selected, returns its retained entries that overlap `window`, and for each type and source the last
/// retained entry before `window`. Each current branch contributes its own last entry. An entry of another branch
/// counts only if no entry of a current branch replaces it.
pub(crate) fn list_retained_context(robot: &DecodedRobot, header: &EvidenceHeader, window: Window) -> Vec<Position> {
    let (mut positions, mut current_keys, mut earlier) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
    for (branch_index, branch) in robot.branches.iter().enumerate().filter(|_| robot.is_selected()) {
        let is_current = header.version < BundleVersion::V3 || can_be_current(robot, branch, window);
        let is_tail = header.version >= BundleVersion::V3 && is_superseded_tail(robot, branch, window);
        let chain_index = robot.ordered_chains.iter().position(|chain| chain.id == branch.chain);
        let mut keys = BTreeSet::new();
        for &index in robot.indexes[branch_index].retained.iter().rev() {
            let position = Position { branch: branch_index, index: index as usize };
            let entry = robot.get_entry(branch.locations[position.index]);
            let key = (entry.event_type(), get_producer(entry.source(), header.version));
            let rank = (
                chain_index,
                entry.header().boot,
                entry.header().sequence,
                branch.get_hash(position.index, &robot.segments),
            );
            if !branch.timeline.times[position.index].interval.is_before(window) {
                positions.push(position);
            } else if keys.insert(key.clone()) {
                if is_current && !is_tail {
                    positions.push(position);
                    current_keys.insert((key.clone(), rank));
                }
                let latest = earlier.entry(key).or_insert((rank, position));
                *latest = if latest.0 < rank { (rank, position) } else { *latest };
            }
        }
    }
    earlier.retain(|key, (rank, _)| !current_keys.contains(&(key.clone(), *rank)));
    positions.extend(earlier.into_values().map(|(_, position)| position));
    positions
}

/// Returns a finding for each chain with retained context that lost events, a hole or a new chain separates from a part
/// of the window that the robot spent in the site. No missing span names what a robot lost at another site.
pub(crate) fn list_unconfirmed_retained(robot: &DecodedRobot, header: &EvidenceHeader) -> Vec<FindingRecord> {
    let mut unconfirmed = BTreeMap::new();
    for window in robot.list_event_windows(header, header.selection.window()) {
        let mut positions = list_retained_context(robot, header, window);
        positions.sort_by_key(|position| (position.branch, position.index));
        for positions in positions.chunk_by(|left, right| left.branch == right.branch) {
            let lost = find_unconfirmed_entries(robot, positions, window, header.selection.window());
            let shared = find_shared_entries(robot, positions, header.version);
            for (cause, entries) in lost.into_iter().chain(shared) {
                let (_, types) = unconfirmed.entry(positions[0].branch).or_insert((cause, BTreeMap::new()));
                types.extend(entries.iter().map(|entry| (entry.header().sequence, entry.event_type())));
            }
        }
    }
    let describe_branch = |(branch, (cause, entries)): (usize, (&str, BTreeMap<u64, &str>))| {
        let types = BTreeSet::from_iter(entries.values().copied());
        let names = Vec::from_iter(types.iter().copied().take(MAX_NAMED_TYPES)).join(", ");
        let suffix = if types.len() > MAX_NAMED_TYPES { " and further types" } else { "" };
        FindingRecord {
            id: None,
            kind: FindingKind::RetainedUnconfirmed,
            robot: robot.record.name.clone(),
            chain: Some(robot.branches[branch].chain),
            sequence: entries.keys().next().copied(),
            last_sequence: entries.keys().next_back().copied(),
            other_robot: None,
            blames_robot: false,
            detail: format!("the value in force is unknown for {names}{suffix}: {cause}"),
            reported_at: None,
        }
    };
    unconfirmed.into_iter().map(describe_branch).collect()
}

/// Returns those of `positions`, which are of one branch, whose type another numbered process of the same command
/// has written too. The earlier process can still be running.
fn find_shared_entries<'a>(
    robot: &'a DecodedRobot,
    positions: &[Position],
    version: BundleVersion,
) -> Option<(&'static str, Vec<LoadedEntry<'a>>)> {
    let branch = &robot.branches[positions[0].branch];
    let mut sources = BTreeMap::<_, BTreeSet<_>>::new();
    for &index in &robot.indexes[positions[0].branch].retained {
        let entry = robot.get_entry(branch.locations[index as usize]);
        let key = (entry.event_type(), get_producer(entry.source(), version));
        sources.entry(key).or_default().insert(OriginalTimes::split_source(entry.source()).0);
    }
    let is_shared = |entry: &LoadedEntry<'_>| {
        let key = (entry.event_type(), get_producer(entry.source(), version));
        split_at_instance(entry.source()).is_some()
            && !is_system_type(entry.event_type())
            && sources.get(&key).is_some_and(|sources| sources.len() > 1)
    };
    let entries = Vec::from_iter(
        positions.iter().map(|position| robot.get_entry(branch.locations[position.index])).filter(is_shared),
    );
    (!entries.is_empty()).then_some(("several processes of one command have written it", entries))
}

/// Returns those of the ascending `positions` of one branch that can have been replaced before `window`, with the cause.
///
/// Loaded entries do not show a hole before `selected_window`, so the recorder states the last one as a finding.
fn find_unconfirmed_entries<'a>(
    robot: &'a DecodedRobot,
    positions: &[Position],
    window: Window,
    selected_window: Window,
) -> Option<(&'static str, Vec<LoadedEntry<'a>>)> {
    let branch = &robot.branches[positions[0].branch];
    let entries = &branch.entries[..branch.count_entries_before(window)];
    let loss = entries.iter().rfind(|entry| entry.kind.follows_lost_events());
    let holes = iter_stated_discontinuities(robot, branch.chain);
    // A hole that ends between the start of the selected window and an arrival has no missing span.
    let mut later_indexes = branch.count_entries_before(selected_window).max(1)..entries.len();
    let loaded_hole_start =
        later_indexes.rfind(|&index| !entries[index].is_linked).map(|index| entries[index - 1].sequence + 1);
    let (end, cause) = [
        loss.map(|entry| match entry.kind {
            EntryKind::Recovery => (entry.sequence, "the robot restarted without a shutdown after the listed entry"),
            _ => (entry.sequence, "the robot declared lost or late events after the listed entry"),
        }),
        holes
            .clone()
            .filter_map(|hole| hole.last_sequence)
            .chain(loaded_hole_start)
            .max()
            .map(|sequence| (sequence, "entries are missing after the listed entry")),
        (!can_be_current(robot, branch, window))
            .then_some((u64::MAX, "the robot started another chain after the listed entry")),
    ]
    .into_iter()
    .max()??;
    let get_entry = |position: &Position| robot.get_entry(branch.locations[position.index]);
    let confirmations: BTreeMap<_, _> = (positions.iter().filter(|position| position.index < entries.len()))
        .map(get_entry)
        .filter_map(|entry| {
            Some(((entry.event_type().strip_prefix(CONFIRMATION_PREFIX)?, entry.source()), entry.header().sequence))
        })
        .collect();
    let recovery = entries.iter().rfind(|entry| entry.kind == EntryKind::Recovery).map(|entry| entry.sequence);
    let stated_recoveries =
        holes.clone().filter(|finding| finding.sequence.is_none()).filter_map(|hole| hole.last_sequence);
    let recovery_sequence = stated_recoveries.chain(recovery).max().unwrap_or(0);
    // After a hole, a confirmation can refer to a missing entry.
    let hole_start = holes.filter_map(|hole| hole.sequence).chain(loaded_hole_start).max().unwrap_or(0);
    let entries = Vec::from_iter(positions.iter().map(get_entry).filter(|entry| {
        let (sequence, event_type) = (entry.header().sequence, entry.event_type());
        // A robot replaces a refused schema with an empty one, so an overflow leaves none unconfirmed.
        let is_schema = event_type.starts_with(ChannelSchema::TYPE_PREFIX);
        let end = if is_schema { recovery_sequence } else { end };
        let is_confirmed = sequence > hole_start && confirmations.get(&(event_type, entry.source())) > Some(&end);
        sequence < end && (is_schema || !is_system_type(event_type)) && !is_confirmed
    }));
    (!entries.is_empty()).then_some((cause, entries))
}
