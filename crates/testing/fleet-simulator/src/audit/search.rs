//! Checks that a search returns only matches, and every acknowledged one up to its limit.

use cbb_api::query::SearchResponse;

use super::json::{ParseError, audit_rows, parse_time_ns};
use super::region::{MARGIN_M, list_regions};
use super::selection::get_clock_tolerance_ns;
use super::violation::{AuditResult, Check};
use crate::audit::context::AuditContext;
use crate::truth::RobotTruth;
use crate::truth::event_log::{EventId, EventTruth};

/// A search chooses the first matches by the replicas' estimates of their times, which can be this far off.
const LIMIT_MARGIN_NS: i64 = 1_000_000_000;

/// Compares the response to a search for at most `limit` events with the truth.
pub fn audit_search(context: AuditContext, limit: usize, response: &SearchResponse) -> Result<AuditResult, ParseError> {
    let AuditContext { plan, selection, .. } = context;
    let tolerance_ns = get_clock_tolerance_ns(plan);
    let (mut last_earliest_ns, mut mismatches) = (i64::MIN, Vec::new());
    for row in &response.events {
        let (earliest_ns, latest_ns) = (parse_time_ns(&row.earliest)?, parse_time_ns(&row.latest)?);
        last_earliest_ns = last_earliest_ns.max(earliest_ns);
        let is_match = plan.robot_indexes.get(&row.robot).is_some_and(|&index| selection.accepts_robot(index))
            && selection.accepts_type(&row.event_type)
            && earliest_ns <= selection.window_ns.end() + tolerance_ns
            && selection.window_ns.start() - tolerance_ns <= latest_ns;
        mismatches.extend((!is_match).then_some(row));
    }
    let (listings, mut result) = audit_rows(context, &response.events)?;
    let mut report = |check, message: String| result.add_violation(check, format_args!("{message}; {selection:?}"));
    for row in mismatches {
        report(Check::UnknownEvent, format!("{}:{} does not match the search", row.robot, row.sequence));
    }
    let match_count = response.events.len();
    if match_count > limit || (response.truncated && match_count < limit) || response.timed_out {
        let SearchResponse { truncated, timed_out, .. } = response;
        report(
            Check::FailedQuery,
            format!("{match_count} matches, limit={limit}, truncated={truncated}, timed_out={timed_out}"),
        );
        return Ok(result);
    }
    let end_ns = if response.truncated { last_earliest_ns.saturating_sub(LIMIT_MARGIN_NS) } else { i64::MAX };
    let window_ns = *selection.window_ns.start()..=end_ns.min(*selection.window_ns.end());
    for robot_index in plan.sites[selection.site_index].iter_robot_indexes() {
        let (name, robot) = (&plan.robots[robot_index].name, context.truth.lock_robot(robot_index));
        let is_unavailable = plan.scenario.run.allow_unavailable
            && response
                .possibly_incomplete
                .iter()
                .any(|row| row.robot == *name && row.reason == "replicas_unavailable");
        if !selection.accepts_robot(robot_index) || robot.has_unreliable_time || is_unavailable {
            continue;
        }
        for (boot_index, boot) in robot.boots.iter().enumerate() {
            let (robot_index, boot_index) = (robot_index as u32, boot_index as u32);
            let listed = listings.get(&(robot_index, boot_index)).map_or(&[][..], Vec::as_slice);
            let is_lost = |event: &EventTruth| {
                let id = EventId { robot_index, boot_index, sequence: event.sequence };
                context.saved.find_range(&id).is_some()
                    && listed.binary_search_by_key(&event.sequence, |(sequence, _)| *sequence).is_err()
                    && is_certain_match(context, &robot, id, event.event_index)
            };
            if let Some(event) = boot.events.iter_times(window_ns.clone()).find(is_lost) {
                report(Check::LostEvent, format!("the search lacks {name}:{}", event.sequence));
            }
        }
    }
    Ok(result)
}

/// Returns whether an event has a selected type, and a zone or a stored pose in the selected area.
fn is_certain_match(context: AuditContext, robot: &RobotTruth, id: EventId, event_index: u64) -> bool {
    let AuditContext { plan, selection, .. } = context;
    let robot_plan = &plan.robots[id.robot_index as usize];
    let Some(zone_interval) = robot
        .get_zone_interval(event_index)
        .filter(|zone_interval| zone_interval.site_index as usize == selection.site_index)
    else {
        return false;
    };
    let content_seed = plan.get_content_seed(id.robot_index as usize);
    if !selection
        .accepts_type(&robot.get_profile(robot_plan, event_index).get_event_type(content_seed, event_index).name)
    {
        return false;
    }
    let zone_bounds = plan.sites[selection.site_index].layout.zones[zone_interval.zone_index as usize].bounds;
    let (poses, regions) = (&robot.track.poses, list_regions(plan, selection));
    let pose_index = poses.binary_search_by_key(&(id.boot_index, id.sequence), |(_, id)| (id.boot_index, id.sequence));
    let point = pose_index.ok().map(|index| poses[index].0.point.map(f64::from));
    regions.is_empty()
        || regions.into_iter().any(|region| {
            robot_plan.profile.settings.movement.reports_zone && region.contains_rectangle(zone_bounds)
                || point.is_some_and(|point| region.shrink(MARGIN_M).intersects_line([point; 2]))
        })
}
