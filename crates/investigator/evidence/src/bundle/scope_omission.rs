//! Removes what a moved robot's runs would show of its other sites, once the runs end where the log's leaves do.

use std::collections::BTreeSet;

use cbb_format::system::{ANCHOR, CLOCK, is_redactable_type};
use cbb_format::{BoundingBox, ChainId, FindingKind};
use cbb_merkle::RangeLeaf;

use super::omission::{OmissionFlags, flag_omissions, list_omission_defects, omit_entries};
use super::scope_trimming::{has_spans_and_times_of, state_removed_losses};
use crate::chain::Branch;
use crate::{
    DecodedRobot, DefectRecord, EvidenceError, EvidenceHeader, FindingRecord, Incomplete, Interval, Reason, SiteScope,
};

/// The zones and the bounding boxes that a robot's readable entries and their seals have.
#[derive(Default)]
struct DisclosedLocations<'a> {
    zones: BTreeSet<&'a str>,
    bounds: Vec<BoundingBox>,
}

impl SiteScope {
    /// Returns the chain and the sequence of each entry that an entry of `robots` in the scope cites.
    pub fn list_cited_entries(&self, robots: &[DecodedRobot]) -> BTreeSet<(ChainId, u64)> {
        let mut cited = BTreeSet::new();
        for robot in robots {
            for (branch, index) in robot.branches.iter().zip(&robot.indexes) {
                let citations =
                    index.citations.iter().filter(|citation| is_readable(robot, self, branch, citation.index as usize));
                cited.extend(citations.map(|citation| (citation.token.chain, citation.token.sequence)));
            }
        }
        cited
    }
}

/// Removes each entry of another site than those of `scope`, and the entries that no run can then prove. It keeps
/// `cited` entries, and the recorder's own entries that name no other location than the readable entries do.
/// A span that the robot's record then lacks has the reason [`Reason::OtherSite`]. Returns the removed ranges.
pub fn omit_other_sites(
    decoded: &mut DecodedRobot,
    header: &EvidenceHeader,
    scope: &SiteScope,
    leaves: &[RangeLeaf],
    cited: &BTreeSet<(ChainId, u64)>,
) -> Result<Vec<DefectRecord>, EvidenceError> {
    // A robot that gives only context is exported as excerpts.
    if decoded.gives_only_context(header) {
        return Ok(Vec::new());
    }
    omit_earlier_zones(decoded, header, scope, leaves, cited)?;
    if !scope.excludes_any_entry(decoded) {
        return Ok(Vec::new());
    }
    let disclosed = list_disclosed_locations(decoded, scope);
    let is_private = |branch: &Branch, index: usize| {
        !is_readable(decoded, scope, branch, index)
            && !cited.contains(&(branch.chain, branch.entries[index].sequence))
            && !is_neutral(decoded, branch, index, &disclosed)
    };
    let mut flags = flag_omissions(decoded, leaves, is_private);
    if flags.iter().flatten().all(|is_omitted| !is_omitted) {
        return Ok(Vec::new());
    }
    let mut reduced = omit_entries(decoded, header, leaves, &flags, Vec::new())?;
    // A removed entry can have declared a loss in the window, which only a hole can then state.
    if let Some(start) =
        list_missing_spans(decoded).iter().filter(|span| !names_span(&reduced, span)).map(|span| span.from).min()
    {
        let is_later = |branch: &Branch, index: usize| branch.timeline.times[index].interval.latest >= start;
        flags = flag_omissions(decoded, leaves, |branch, index| is_private(branch, index) || is_later(branch, index));
        reduced = omit_entries(decoded, header, leaves, &flags, Vec::new())?;
    }
    let defects = list_omission_defects(decoded, &flags, Reason::OtherSite);
    let describe_spans = |robot: &DecodedRobot| {
        Vec::from_iter(list_missing_spans(robot).iter().map(|span| (span.reason, span.from, span.to)))
    };
    if describe_spans(&reduced) != describe_spans(decoded) {
        reduced = omit_entries(decoded, header, leaves, &flags, defects.clone())?;
    }
    state_removed_losses(&mut reduced, decoded, header.selection.window());
    reduced.findings.extend(describe_omitted_retained(decoded, scope, &flags));
    *decoded = reduced;
    Ok(defects)
}

/// Removes the recorder's entries from before the window whose zone no event and no later entry has, unless that changes
/// the answer. After an arrival, such as in the first boot, that zone can still be the one of the other site.
fn omit_earlier_zones(
    robot: &mut DecodedRobot,
    header: &EvidenceHeader,
    scope: &SiteScope,
    leaves: &[RangeLeaf],
    cited: &BTreeSet<(ChainId, u64)>,
) -> Result<(), EvidenceError> {
    let window = header.selection.window();
    if scope.covers(&robot.record, Interval::new(i64::MIN, window.from)) {
        return Ok(());
    }
    let is_optional = |branch: &Branch, index: usize| {
        let entry = robot.get_entry(branch.locations[index]);
        let is_event = is_redactable_type(entry.event_type()) || entry.header().flags.retained;
        !(is_event && is_readable(robot, scope, branch, index))
            && branch.get_event_time(index).interval.is_before(window)
            && !cited.contains(&(branch.chain, entry.header().sequence))
    };
    let mut zones = BTreeSet::from([""]);
    for branch in &robot.branches {
        let indexes = (0..branch.entries.len())
            .filter(|&index| !is_optional(branch, index) && is_readable(robot, scope, branch, index));
        zones.extend(indexes.map(|index| robot.get_entry(branch.locations[index]).zone()));
    }
    // Earlier entries are removed too, since their times depend on the removed anchors.
    let find_end = |branch: &Branch| {
        let has_other_zone = |index: usize| !zones.contains(robot.get_entry(branch.locations[index]).zone());
        let last = (0..branch.entries.len()).rfind(|&index| is_optional(branch, index) && has_other_zone(index))?;
        Some((branch.chain, branch.entries[last].sequence))
    };
    let ends = Vec::from_iter(robot.branches.iter().filter_map(find_end));
    // An anchor usually changes a time, and the start of its boot does not.
    for keeps_anchors in [false, true] {
        let must_omit = |branch: &Branch, index: usize| {
            let entry = robot.get_entry(branch.locations[index]);
            is_optional(branch, index)
                && ends.iter().any(|(chain, last)| *chain == branch.chain && entry.header().sequence <= *last)
                && !(keeps_anchors && [ANCHOR, CLOCK].contains(&entry.event_type()))
        };
        let flags = flag_omissions(robot, leaves, must_omit);
        let is_allowed = |(branch, flags): (&Branch, &Vec<bool>)| {
            flags.iter().enumerate().all(|(index, is_omitted)| !is_omitted || is_optional(branch, index))
        };
        if flags.iter().flatten().any(|is_omitted| *is_omitted) && robot.branches.iter().zip(&flags).all(is_allowed) {
            let mut reduced = omit_entries(robot, header, leaves, &flags, Vec::new())?;
            if has_spans_and_times_of(&reduced, robot) {
                state_removed_losses(&mut reduced, robot, window);
                *robot = reduced;
                break;
            }
        }
    }
    Ok(())
}

fn list_missing_spans(robot: &DecodedRobot) -> &[Incomplete] {
    robot.coverage.as_ref().map_or(&[], |coverage| &coverage.missing)
}

/// Whether the robot is incomplete during all of `span`.
fn names_span(robot: &DecodedRobot, span: &Incomplete) -> bool {
    let mut spans = Vec::from_iter(list_missing_spans(robot));
    spans.sort_by_key(|span| span.from);
    let extend = |end: Option<i64>, it: &&Incomplete| match it.from <= end.unwrap_or(span.from) && it.to >= span.from {
        true => end.max(Some(it.to)),
        false => end,
    };
    spans.iter().fold(None, extend) >= Some(span.to)
}

/// Whether the entry belongs to a site of `scope`. A retained entry also belongs to the robot's later sites.
fn is_readable(robot: &DecodedRobot, scope: &SiteScope, branch: &Branch, index: usize) -> bool {
    let interval = branch.get_event_time(index).interval;
    let is_retained = robot.get_entry(branch.locations[index]).header().flags.retained;
    scope.overlaps(&robot.record, Interval { latest: if is_retained { i64::MAX } else { interval.latest }, ..interval })
}

/// Returns the bounding box of the seal at the entry.
fn find_seal_bounds(robot: &DecodedRobot, branch: &Branch, index: usize) -> Option<BoundingBox> {
    let mut seals = robot.segments[branch.locations[index].segment as usize].segment.seals.iter();
    seals.find(|seal| seal.body.sequence == branch.entries[index].sequence)?.body.bounds
}

fn list_disclosed_locations<'a>(robot: &'a DecodedRobot, scope: &SiteScope) -> DisclosedLocations<'a> {
    let mut disclosed = DisclosedLocations { zones: [""].into(), ..DisclosedLocations::default() };
    for branch in &robot.branches {
        for index in (0..branch.entries.len()).filter(|&index| is_readable(robot, scope, branch, index)) {
            disclosed.zones.insert(robot.get_entry(branch.locations[index]).zone());
            disclosed.bounds.extend(find_seal_bounds(robot, branch, index));
        }
    }
    disclosed.bounds.dedup();
    disclosed
}

/// Whether the entry is the recorder's own, such as a boot or an anchor, and adds no location to `disclosed`.
fn is_neutral(robot: &DecodedRobot, branch: &Branch, index: usize, disclosed: &DisclosedLocations<'_>) -> bool {
    let entry = robot.get_entry(branch.locations[index]);
    !is_redactable_type(entry.event_type())
        && entry.header().pose.is_none()
        && disclosed.zones.contains(entry.zone())
        && find_seal_bounds(robot, branch, index).is_none_or(|bounds| disclosed.bounds.contains(&bounds))
}

/// Returns a statement for each branch of which `flags` omit a retained entry that the scope may read.
fn describe_omitted_retained(robot: &DecodedRobot, scope: &SiteScope, flags: &OmissionFlags) -> Vec<FindingRecord> {
    let describe = |((branch, index), flags): ((&Branch, &crate::robot::BranchIndex), &Vec<bool>)| {
        let retained = index.retained.iter().map(|&index| index as usize);
        let last = retained.filter(|&index| flags[index] && is_readable(robot, scope, branch, index)).max()?;
        let sequence = branch.entries[last].sequence;
        let detail = format!(
            "up to sequence={sequence}, retained entries are omitted, because their proof needs headers of another \
             site, and an earlier listed one may have been replaced"
        );
        let statement = FindingRecord::from_discontinuity(&robot.record.name, branch.chain, 0, sequence);
        Some(FindingRecord { kind: FindingKind::RetainedLimit, detail, ..statement })
    };
    robot.branches.iter().zip(&robot.indexes).zip(flags).filter_map(describe).collect()
}
