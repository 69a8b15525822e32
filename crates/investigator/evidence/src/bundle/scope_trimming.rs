//! Removes the entries of other sites that were read only because they share a record or a run with needed ones.

use std::cmp::Reverse;
use std::sync::Arc;

use cbb_causality::{EntryKind, EntryTime, Window};
use cbb_format::{FormatError, SequenceRange, StreamClass, system};

use super::rebatch::slice_segment;
use crate::chain::{Branch, find_entry};
use crate::robot::{Stream, UntrimmedRobot};
use crate::segment::LoadedSegment;
use crate::{DecodedRobot, EvidenceError, EvidenceHeader, EvidenceSegment, FindingRecord, SiteScope};

/// Removes the entries outside `scope` at the start of each segment, unless the answer needs them. A bundle has the
/// header of every entry of a segment, and a segment of backlog can reach minutes before a move.
pub fn trim_to_scope(
    decoded: &mut DecodedRobot,
    header: &EvidenceHeader,
    scope: &SiteScope,
) -> Result<(), EvidenceError> {
    if decoded.coverage.is_none() || decoded.presence.is_some() {
        return Ok(());
    }
    let has_later_branch = decoded.branches.iter().any(|branch| is_later_branch(decoded, header, scope, branch));
    let original = has_later_branch.then(|| decoded.clone());
    trim_entries(decoded, header, scope, &[])?;
    if let Some(robot) = original {
        let streams = robot.branches.iter().map(|branch| (branch.chain, branch.class));
        let removed_streams = Vec::from_iter(streams.filter(|stream| !has_stream(decoded, *stream)));
        if !removed_streams.is_empty() {
            decoded.untrimmed = Some(Arc::new(UntrimmedRobot { robot, scope: scope.clone(), removed_streams }));
        }
    }
    Ok(())
}

/// Adds the entries that date a removed stream of which a segment was loaded again, as for a citation, if they
/// change the answer. Without them, the stream starts with a hole that has no lower bound.
pub(crate) fn restore_cited_streams(robot: &mut DecodedRobot, header: &EvidenceHeader) -> Result<(), EvidenceError> {
    let Some(untrimmed) = robot.untrimmed.clone() else { return Ok(()) };
    let cited_streams =
        Vec::from_iter(untrimmed.removed_streams.iter().copied().filter(|stream| has_stream(robot, *stream)));
    if cited_streams.is_empty() || robot.has_excerpts() {
        return Ok(());
    }
    let (mut needed, mut restored) = (untrimmed.robot.clone(), robot.clone());
    trim_entries(&mut needed, header, &untrimmed.scope, &cited_streams)?;
    let has_new_entry = |loaded: &&LoadedSegment| {
        (0..loaded.decoded.get_entry_count()).any(|row| robot.find_target(&loaded.decoded.get_token(row)).is_none())
    };
    restored.segments.extend(needed.segments.iter().filter(has_new_entry).cloned());
    restored.relink(header)?;
    if !has_spans_and_times_of(robot, &restored) {
        *robot = restored;
    }
    Ok(())
}

fn has_stream(robot: &DecodedRobot, stream: Stream) -> bool {
    robot.branches.iter().any(|branch| (branch.chain, branch.class) == stream)
}

/// Removes the later streams except `kept_streams`, and then the unneeded start of each segment.
fn trim_entries(
    robot: &mut DecodedRobot,
    header: &EvidenceHeader,
    scope: &SiteScope,
    kept_streams: &[Stream],
) -> Result<(), EvidenceError> {
    remove_later_streams(robot, header, scope, kept_streams)?;
    if !scope.excludes_any_entry(robot) {
        return Ok(());
    }
    for is_fallback in [false, true] {
        let mark_needed = |branch| mark_needed_entries(robot, header, scope, branch, is_fallback);
        let mut trimmed = trim_segments(robot, header, &Vec::from_iter(robot.branches.iter().map(mark_needed)))?;
        if has_verdicts_of(&trimmed, robot) {
            state_removed_losses(&mut trimmed, robot, header.selection.window());
            *robot = trimmed;
            break;
        }
    }
    Ok(())
}

/// Removes each chain, salvaged tail and revoked stream that began after the window and can be of another site, unless
/// the answer depends on it. An index cannot date such a stream, so its start is read for every earlier window.
fn remove_later_streams(
    robot: &mut DecodedRobot,
    header: &EvidenceHeader,
    scope: &SiteScope,
    kept_streams: &[Stream],
) -> Result<(), EvidenceError> {
    // A chain is dated by its predecessor, so it is removed before that.
    let mut chains = Vec::from_iter(robot.record.chains.iter().map(|chain| chain.id));
    chains
        .sort_by_key(|chain| Reverse(robot.ordered_chains.iter().position(|ordered_chain| ordered_chain.id == *chain)));
    for chain in chains {
        for class in [None, Some(StreamClass::Unsealed), Some(StreamClass::AfterRevocation)] {
            let is_removed = |stream: Stream| stream == (chain, class.unwrap_or(stream.1));
            let mut branches =
                robot.branches.iter().filter(|branch| is_removed((branch.chain, branch.class))).peekable();
            if kept_streams.iter().copied().any(is_removed)
                || branches.peek().is_none()
                || !branches.all(|branch| is_later_branch(robot, header, scope, branch))
            {
                continue;
            }
            let is_kept = |loaded: &&LoadedSegment| {
                let class = if loaded.get_sealed_count() == 0 { StreamClass::Unsealed } else { loaded.class };
                !is_removed((loaded.segment.chain, class))
            };
            let mut trimmed = robot.clone();
            trimmed.segments = robot.segments.iter().filter(is_kept).cloned().collect();
            trimmed.relink(header)?;
            if has_spans_and_times_of(&trimmed, robot) {
                *robot = trimmed;
            }
        }
    }
    Ok(())
}

/// Returns whether all events of `branch` are after the window, and the first can be outside `scope`.
/// A narrower selection of the bundle can need the line to any pose in the scope.
fn is_later_branch(robot: &DecodedRobot, header: &EvidenceHeader, scope: &SiteScope, branch: &Branch) -> bool {
    let window = get_scoped_window(robot, header, scope);
    // Boot 0 only creates the chain, and can lack a lower bound.
    let is_run = |index: &usize| {
        branch.entries[*index].boot > 0
            || !system::is_system_type(robot.get_entry(branch.locations[*index]).event_type())
    };
    let Some(first) = (0..branch.entries.len()).find(is_run) else { return false };
    (first..branch.entries.len()).all(|index| {
        let time = branch.get_event_time(index).interval;
        let is_needed_pose = header.selection.has_area()
            && robot.get_entry(branch.locations[index]).header().pose.is_some()
            && scope.overlaps(&robot.record, time);
        time.is_after(window) && !is_needed_pose && (index > first || !scope.covers(&robot.record, time))
    })
}

/// Returns the window, up to the robot's last departure from `scope` in it.
fn get_scoped_window(robot: &DecodedRobot, header: &EvidenceHeader, scope: &SiteScope) -> Window {
    let parts = scope.list_windows(&robot.record, header.selection.window()).into_iter();
    parts.reduce(|first, last| Window { to: last.to, ..first }).unwrap_or(header.selection.window())
}

/// Returns a copy whose segments start at their first entry that `is_needed`, by branch and index.
fn trim_segments(
    robot: &DecodedRobot,
    header: &EvidenceHeader,
    is_needed: &[Vec<bool>],
) -> Result<DecodedRobot, EvidenceError> {
    let trim = |loaded: &LoadedSegment| {
        let row = (0..loaded.decoded.get_entry_count()).find(|&row| {
            robot
                .find_target(&loaded.decoded.get_token(row))
                .is_none_or(|target| is_needed[target.branch][target.index])
        })?;
        Some(remove_rows_before(loaded, row))
    };
    let segments = robot.segments.iter().filter_map(trim).collect::<Result<_, _>>();
    let segments =
        segments.map_err(|cause| EvidenceError::InvalidSegment { robot: robot.record.name.clone(), cause })?;
    let mut trimmed = robot.clone();
    trimmed.segments = Default::default();
    trimmed.add_segments(header, segments)?;
    Ok(trimmed)
}

/// Returns whether the answer needs each entry of `branch`. The next anchor after a needed entry is needed
/// inside the window, and with `is_fallback` also outside it, as is each declaration of a loss.
fn mark_needed_entries(
    robot: &DecodedRobot,
    header: &EvidenceHeader,
    scope: &SiteScope,
    branch: &Branch,
    is_fallback: bool,
) -> Vec<bool> {
    let (window, times) = (header.selection.window(), &branch.timeline.times);
    let scoped_window = get_scoped_window(robot, header, scope);
    let margin_ns = robot.coverage.as_ref().map_or(0, |coverage| coverage.get_delay_margin_ns(header.version));
    let closing_index = branch.get_settled_times(margin_ns).find_closing_index(scoped_window);
    let mut awaits_anchor = false;
    let mark_entry = |index: usize| {
        let (entry, time) = (robot.get_entry(branch.locations[index]), times[index].interval);
        let is_beyond_brackets = times.get(index + 1).is_some_and(|next| next.interval.is_before(window))
            || closing_index.is_some_and(|closing_index| closing_index < index);
        let can_reach = |age_ms: u32| time.earliest.saturating_sub(i64::from(age_ms) * 1_000_000) <= scoped_window.to;
        let is_needed = !is_beyond_brackets
            || entry.header().sequence == 0
            || ((entry.header().flags.retained || branch.entries[index].kind == EntryKind::Sources)
                && !branch.get_event_time(index).interval.is_after(scoped_window))
            || matches!(branch.entries[index].kind, EntryKind::Loss { age_ms, .. } if is_fallback || can_reach(age_ms))
            || scope.overlaps(&robot.record, branch.get_event_time(index).interval);
        let is_dating = awaits_anchor
            && [system::CLOCK, system::ANCHOR].contains(&entry.event_type())
            && (is_fallback || time.overlaps(window));
        awaits_anchor = (awaits_anchor || is_needed) && entry.event_type() != system::ANCHOR;
        is_needed || is_dating
    };
    (0..branch.entries.len()).map(mark_entry).collect()
}

/// States each last overflow or recovery before `window` that only `original` has. Earlier retained entries stay unconfirmed.
pub(super) fn state_removed_losses(robot: &mut DecodedRobot, original: &DecodedRobot, window: Window) {
    for branch in &original.branches {
        let entries = &branch.entries[..branch.count_entries_before(window)];
        let find_removed = |predicate: fn(EntryKind) -> bool| {
            let index = entries.iter().rposition(|entry| predicate(entry.kind))?;
            let token = original.get_token(branch.locations[index]);
            robot.find_target(&token).is_none().then_some(token.sequence)
        };
        let (name, chain) = (&original.record.name, branch.chain);
        let loss = find_removed(EntryKind::follows_lost_events);
        let recovery = find_removed(|kind| kind == EntryKind::Recovery);
        robot.findings.extend(loss.map(|sequence| FindingRecord::from_discontinuity(name, chain, 0, sequence)));
        robot.findings.extend(recovery.map(|sequence| FindingRecord::from_recovery(name, chain, sequence)));
    }
}

/// Returns whether the coverage, the location and the basis of each entry's time are those of `original`.
fn has_verdicts_of(decoded: &DecodedRobot, original: &DecodedRobot) -> bool {
    let get_verdicts = |robot: &DecodedRobot| {
        let coverage = robot.coverage.as_ref()?;
        let reasons = Vec::from_iter(coverage.missing.iter().map(|span| span.reason));
        Some((reasons, coverage.location.presence, coverage.is_final))
    };
    get_verdicts(decoded) == get_verdicts(original)
        && has_times_of(decoded, original, |left, right| left.basis == right.basis)
}

/// Returns whether the missing spans, the location and the interval of each entry are those of `original`.
pub(super) fn has_spans_and_times_of(decoded: &DecodedRobot, original: &DecodedRobot) -> bool {
    let [verdicts, original_verdicts] = [decoded, original]
        .map(|robot| robot.coverage.as_ref().map(|coverage| (&coverage.missing, &coverage.location)));
    verdicts == original_verdicts && has_times_of(decoded, original, |left, right| left.interval == right.interval)
}

/// Returns whether `original` has each entry, with a time that `is_equal` to its time here.
fn has_times_of(robot: &DecodedRobot, original: &DecodedRobot, is_equal: fn(&EntryTime, &EntryTime) -> bool) -> bool {
    robot.branches.iter().all(|branch| {
        branch.entries.iter().zip(&branch.timeline.times).enumerate().all(|(index, (entry, time))| {
            let hash = branch.get_hash(index, &robot.segments);
            find_entry(&original.branches, &original.segments, branch.chain, entry.sequence, hash)
                .is_some_and(|entry| is_equal(&original.branches[entry.branch].timeline.times[entry.index], time))
        })
    })
}

fn remove_rows_before(loaded: &LoadedSegment, row: usize) -> Result<EvidenceSegment, FormatError> {
    let (mut segment, SequenceRange { first, last }) = (loaded.to_evidence(), loaded.segment.sequences);
    if row > 0 {
        let sequences = SequenceRange::new(first + row as u64, last);
        segment.bytes = slice_segment(&loaded.segment, sequences, loaded.get_previous_hash(row))?;
        segment.earlier_receipts.retain(|receipt| sequences.contains(receipt.sequence));
    }
    Ok(segment)
}
