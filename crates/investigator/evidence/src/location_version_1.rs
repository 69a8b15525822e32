//! The rule by which a version 1 bundle selected its robots, which its signed claims follow.
//!
//! It leaves out robots whose location is unknown, so it shows no absence.

use cbb_causality::{ClockPolicy, Hole, PresenceRecord, Window, find_presence_range};
use cbb_format::{BoundingBox, Seal};

use crate::chain::Branch;
use crate::succession::can_be_current;
use crate::{DecodedRobot, Selection};

/// Returns whether the zone intervals of `seals` select their robot.
pub(crate) fn is_selected_by_seals(seals: &[Seal], selection: &Selection) -> bool {
    let is_in_zone = selection.zones.is_empty() || seals.iter().any(|seal| lists_zone(selection, &seal.body.zone));
    let mut boxes = seals.iter().filter_map(|seal| seal.body.bounds);
    is_in_zone && selection.near.is_none_or(|circle| boxes.any(|bounds| circle.intersects(bounds)))
}

/// Reads the seals of an incomplete robot: one before `window`, one after it, or both. Returns the first of
/// those, and the hole between them. A seal of boot 0, which only creates the chain, is before any window.
pub(crate) fn read_silence<'a>(
    record: &'a PresenceRecord,
    window: Window,
    policy: &ClockPolicy,
) -> Result<(&'a [Seal], Hole), &'static str> {
    let get_time = |Seal { body, .. }: &Seal| record.get_time_at(body, body.monotonic_time, policy);
    let before = record.seals.first().filter(|seal| seal.body.boot == 0 || get_time(seal).is_before(window));
    let after = record.seals.last().filter(|seal| get_time(seal).is_after(window));
    let is_ascending = before.zip(after).is_none_or(|(before, after)| before.body.sequence < after.body.sequence);
    if !is_ascending || before.iter().chain(&after).count() != record.seals.len() {
        return Err("they are not on each side of the window");
    }
    let first_sequence = before.map_or(0, |seal| seal.body.sequence.saturating_add(1));
    let hole = Hole {
        first_sequence,
        last_sequence: after.map_or(u64::MAX, |seal| seal.body.sequence.saturating_sub(1)).max(first_sequence),
        last_zone: before.map_or("", |seal| &seal.body.zone).to_owned(),
        ..Hole::ALL
    };
    Ok((before.map_or(&[], std::slice::from_ref), hole))
}

/// Returns whether the entries of `robot` select it.
pub(crate) fn is_selected_by_entries(robot: &DecodedRobot, selection: &Selection) -> bool {
    let branches = || robot.branches.iter().filter(|branch| can_be_current(robot, branch, selection.window()));
    let was_in_zone = |branch: &Branch| {
        let locations = &branch.locations[find_presence_range(&branch.timeline.times, selection.window())];
        locations.iter().any(|&location| lists_zone(selection, robot.get_entry(location).zone()))
    };
    (selection.zones.is_empty() || branches().any(was_in_zone))
        && (selection.near.is_none() || branches().any(|branch| was_in_circle(robot, branch, selection)))
}

fn lists_zone(selection: &Selection, zone: &str) -> bool {
    selection.zones.iter().any(|listed| listed == zone)
}

/// A pose stays in force until the next pose or the end of its zone interval. If the pose that is in
/// force at the start of the window is not loaded, a seal's bounding box stands for it.
fn was_in_circle(robot: &DecodedRobot, branch: &Branch, selection: &Selection) -> bool {
    let range = find_presence_range(&branch.timeline.times, selection.window());
    let get_entry = |index: usize| robot.get_entry(branch.locations[index]);
    let is_inside = |bounds: BoundingBox| selection.near.is_some_and(|circle| circle.intersects(bounds));
    let list_poses = || range.clone().filter_map(|index| get_entry(index).header().pose);
    if range.is_empty() || list_poses().any(|pose| is_inside(pose.into())) {
        return !range.is_empty();
    }
    let first = get_entry(range.start);
    for index in (0..=range.start).rev() {
        let entry = get_entry(index);
        if (entry.zone(), entry.header().boot) != (first.zone(), first.header().boot) {
            return false;
        }
        if let Some(pose) = entry.header().pose {
            return is_inside(pose.into());
        }
        if !branch.entries[index].is_linked {
            break;
        }
    }
    let seals = robot.segments.iter().flat_map(|loaded| &loaded.segment.seals).map(|seal| &seal.body);
    let sequence = first.header().sequence;
    let zone_interval_seals = seals
        .filter(|seal| seal.chain == branch.chain && (seal.zone_since_sequence..=seal.sequence).contains(&sequence));
    list_poses().next().is_none()
        && zone_interval_seals.max_by_key(|seal| seal.sequence).and_then(|seal| seal.bounds).is_some_and(is_inside)
}
