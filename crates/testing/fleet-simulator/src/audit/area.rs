//! Decides from a robot's true path whether an area selection has to select it.

use std::ops::RangeInclusive;

use super::region::{MARGIN_M, Region, list_regions};
use crate::audit::context::AuditContext;
use crate::truth::track::find_overlapping;
use crate::truth::{RobotTruth, ZoneInterval};

/// A robot's true relation to the selected area during the window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Visit {
    /// It was never in the area.
    Outside,
    /// It was, but its reports from before and after show it outside.
    Unreported,
    /// It was, and its acknowledged reports do not show it outside at that moment.
    Reported,
}

/// Returns the relation of a robot to the selection's area, or `None` if the selection has no area.
pub fn find_visit(context: AuditContext, robot_index: usize, robot: &RobotTruth) -> Option<Visit> {
    let AuditContext { plan, selection, .. } = context;
    let classify = |region: Region| {
        let mut lines = robot.track.iter_lines(selection.site_index, selection.window_ns.clone());
        if !lines.any(|line| region.intersects_line(line)) {
            Visit::Outside
        } else if is_visit_reported(context, robot_index, robot, region) {
            Visit::Reported
        } else {
            Visit::Unreported
        }
    };
    list_regions(plan, selection).into_iter().map(classify).max()
}

fn is_visit_reported(context: AuditContext, robot_index: usize, robot: &RobotTruth, region: Region) -> bool {
    let AuditContext { plan, selection, saved, .. } = context;
    let (track, site_index, interior) = (&robot.track, selection.site_index, region.shrink(MARGIN_M));
    // An event that is scheduled in this range is recorded in the window.
    let window_ns: RangeInclusive<i64> = *selection.window_ns.start()..=selection.window_ns.end() - track.max_lag_ns;
    let was_inside = |from_ns: i64, to_ns: Option<i64>| {
        let times_ns = from_ns.max(*window_ns.start())..=to_ns.unwrap_or(i64::MAX).min(*window_ns.end());
        track.iter_lines(site_index, times_ns).any(|line| interior.intersects_line(line))
    };
    let zone_intervals =
        if plan.robots[robot_index].profile.settings.movement.reports_zone { &robot.zone_intervals[..] } else { &[] };

    // A location in a robot's first event also stands for its start.
    let is_inside_unlocated = zone_intervals.is_empty()
        && track.first_pose.is_none_or(|(_, event_index)| event_index > 0)
        && was_inside(i64::MIN, track.first_pose.map(|(time_ns, _)| time_ns - 1));
    let is_shown_by_zone = |index: usize| {
        let zone_interval = &zone_intervals[index];
        zone_interval.site_index as usize == site_index && saved.find_range(&zone_interval.first_event).is_some() && {
            let bounds = plan.sites[site_index].layout.zones[zone_interval.zone_index as usize].bounds;
            (region.contains_rectangle(bounds) || track.poses.is_empty() && interior.intersects_rectangle(bounds))
                && was_inside(zone_interval.time_ns, zone_intervals.get(index + 1).map(|next| next.time_ns - 1))
        }
    };
    let is_shown_by_poses = |index: usize| {
        let get_point = |index: usize| {
            let (waypoint, id) = track.poses.get(index)?;
            saved.find_range(id).filter(|_| waypoint.site_index as usize == site_index)?;
            Some(waypoint.point.map(f64::from))
        };
        let ((waypoint, id), next_point) = (&track.poses[index], get_point(index + 1));
        let next_pose_ns = track.poses.get(index + 1).map(|(next, _)| next.time_ns);
        // Until the next pose is known, a later zone replaces this one.
        let is_earlier = |zone_interval: &ZoneInterval| {
            (zone_interval.first_event.boot_index, zone_interval.first_event.sequence) <= (id.boot_index, id.sequence)
        };
        let next_zone_interval =
            zone_intervals.get(zone_intervals.partition_point(is_earlier)).filter(|_| next_point.is_none());
        let end_ns =
            next_pose_ns.into_iter().chain(next_zone_interval.map(|zone_interval| zone_interval.time_ns - 1)).min();
        get_point(index).is_some_and(|start| interior.intersects_line([start, next_point.unwrap_or(start)]))
            && was_inside(waypoint.time_ns, end_ns)
    };
    is_inside_unlocated
        || find_overlapping(zone_intervals, &window_ns, |zone_interval| zone_interval.time_ns).any(is_shown_by_zone)
        || find_overlapping(&track.poses, &window_ns, |(waypoint, _)| waypoint.time_ns).any(is_shown_by_poses)
}
