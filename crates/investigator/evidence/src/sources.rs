//! Reads what a robot has signed about its sources: their list, and their losses behind a watermark.

use cbb_causality::{EntryKind, EntryTime, EventDelay, SettledTimes, Window, list_window_sources};
use cbb_format::system::SystemEvent;
use cbb_format::{FindingKind, LossOrigin, NANOSECONDS_PER_SECOND, SourceDescription, SourceList, SourceTimeBasis};

use crate::chain::{Branch, Position};
use crate::{DecodedRobot, FindingRecord, format_time};

impl Branch {
    /// Returns the settled times of a sealed branch.
    pub fn get_settled_times(&self, delay_margin_ns: i64) -> SettledTimes<'_> {
        SettledTimes::new(&self.entries, &self.timeline.times, delay_margin_ns)
    }
}

fn get_system_event<'a>(robot: &'a DecodedRobot, branch: &Branch, index: usize) -> Option<&'a SystemEvent> {
    let location = branch.locations[index];
    let events = robot.segments[location.segment as usize].decoded.get_system_events();
    events.binary_search_by_key(&(location.row as usize), |(row, _)| *row).ok().map(|index| &events[index].1)
}

/// Returns the source lists of `branch` with their indexes, in ascending order.
fn iter_source_lists<'a>(
    robot: &'a DecodedRobot,
    branch: &'a Branch,
) -> impl DoubleEndedIterator<Item = (usize, &'a SourceList)> {
    let indexes = (0..branch.entries.len()).filter(|&index| branch.entries[index].kind == EntryKind::Sources);
    indexes.filter_map(|index| match get_system_event(robot, branch, index)? {
        SystemEvent::Sources(list) => Some((index, list)),
        _ => None,
    })
}

/// Returns the sources that `trunk` lists for `window`.
pub(crate) fn list_trunk_sources(robot: &DecodedRobot, trunk: &Branch, window: Window) -> Vec<SourceDescription> {
    let first_boot = trunk.entries[..trunk.count_entries_before(window)].last().map_or(0, |entry| entry.boot);
    let lists = iter_source_lists(robot, trunk);
    let lists = lists.map(|(index, list)| (trunk.entries[index].boot, trunk.timeline.times[index].interval, list));
    list_window_sources(lists, first_boot, window)
}

/// Returns the name of the source whose loss the entry at `index` of `branch` declares, or the empty name.
pub(crate) fn get_lost_source<'a>(robot: &'a DecodedRobot, branch: &Branch, index: usize) -> &'a str {
    LossOrigin::parse(robot.get_entry(branch.locations[index]).source()).source
}

/// Returns the bounds on the time at which the event at `index` of `branch` happened, before any undeclared
/// transit to its source. An event need not name its listed source, so it has the longest transit of all of them.
/// If a relay states no bound, only the events that name a producer have one.
pub(crate) fn get_origin_time(robot: &DecodedRobot, branch: &Branch, index: usize) -> EntryTime {
    let is_in_force =
        |list: &(usize, &SourceList)| list.0 < index && branch.entries[list.0].boot == branch.entries[index].boot;
    let own_list = iter_source_lists(robot, branch).rfind(is_in_force).map(|(_, list)| list);
    let inherited_list = || {
        let Position { branch: parent, index: last_index } = branch.parent?;
        let mut lists = iter_source_lists(robot, &robot.branches[parent]);
        lists.rfind(|(index, _)| *index <= last_index).map(|(_, list)| list)
    };
    let sources = own_list.or_else(inherited_list).map_or(&[][..], |list| &list.sources);
    let transit_ms = sources.iter().filter_map(|source| source.max_transit_ms).max();
    let stated_ns = i64::try_from(transit_ms.unwrap_or(0)).unwrap_or(i64::MAX).saturating_mul(1_000_000);
    let entry = robot.get_entry(branch.locations[index]);
    let is_producer_of_entry = |source: &SourceDescription| {
        let suffix = entry.source().strip_prefix(&source.name);
        source.time_basis != SourceTimeBasis::Receipt && suffix.is_some_and(|it| it.is_empty() || it.starts_with(' '))
    };
    // A description without a timeout stands for a source that is not connected.
    let has_unbounded_transit = |source: &SourceDescription| {
        source.time_basis == SourceTimeBasis::Receipt && source.max_transit_ms.is_none() && source.timeout_ms > 0
    };
    let is_bounded = !sources.iter().any(has_unbounded_transit)
        || (!entry.header().flags.observed && sources.iter().any(is_producer_of_entry));
    branch.get_bounded_event_time(index).add_delay(EventDelay { stated_ns, is_bounded })
}

/// Returns a finding for each source whose loss, as the entries at `indexes` of `trunk` declare it, contradicts a
/// watermark. The finding shows both signed statements of the first such loss.
pub(crate) fn list_watermark_violations(robot: &DecodedRobot, trunk: &Branch, indexes: &[usize]) -> Vec<FindingRecord> {
    let mut findings = std::collections::BTreeMap::<&str, FindingRecord>::new();
    for &index in indexes {
        let entry = robot.get_entry(trunk.locations[index]);
        let LossOrigin { source, contradicted_watermark } = LossOrigin::parse(entry.source());
        let (Some(watermark), Some(&SystemEvent::Loss { first_monotonic_time, .. })) =
            (contradicted_watermark, get_system_event(robot, trunk, index))
        else {
            continue;
        };
        let (header, time) = (entry.header(), trunk.timeline.times[index].interval.earliest);
        let to_seconds = |duration_ns: u64| duration_ns as f64 / NANOSECONDS_PER_SECOND as f64;
        let create_finding = || FindingRecord {
            id: None,
            kind: FindingKind::WatermarkViolation,
            robot: robot.record.name.clone(),
            chain: Some(trunk.chain),
            sequence: Some(header.sequence),
            last_sequence: None,
            other_robot: None,
            blames_robot: false,
            detail: format!(
                "source {source:?} had stated that it was complete up to {}, and then declared a loss or a late \
                 event from {:.3} s before that; an earlier answer can have called this span covered",
                format_time(time.saturating_sub_unsigned(header.monotonic_time.saturating_sub(watermark))),
                to_seconds(watermark.saturating_sub_signed(first_monotonic_time.cast_signed())),
            ),
            reported_at: None,
        };
        findings.entry(source).or_insert_with(create_finding).last_sequence = Some(header.sequence);
    }
    findings.into_values().collect()
}
