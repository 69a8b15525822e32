//! Checks that an answer has every selected event, or names the robot and span that are missing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use cbb_format::SequenceSet;

use super::area::{Visit, find_visit};
use super::selection::get_clock_tolerance_ns;
use super::violation::{AuditResult, Check};
use crate::audit::context::{AuditContext, Listings};
use crate::audit::violation::{AreaCounts, LocationKind};
use crate::truth::{RobotTruth, find_range};

/// A robot must be covered once it is acknowledged this far beyond both ends of the window, plus
/// the drift that has accumulated since, and the uncertainty of its anchors.
const COVERAGE_MARGIN_NS: i64 = 2_000_000_000;
/// The reciprocal of that drift: twice the recorder's bound of 200 ppm, with slack.
const DRIFT_DIVISOR: i64 = 2_000;

/// A robot whose time is unreliable is exported whole, with this margin around its lifetime.
pub const LIFETIME_MARGIN_NS: i64 = 86_400_000_000_000;

/// One row of an answer's `incomplete` list.
#[derive(Clone, Debug)]
pub struct MissingSpan {
    /// The stated reason.
    pub reason: String,
    /// The span.
    pub times_ns: RangeInclusive<i64>,
}

/// What an answer says about each robot.
#[derive(Clone, Debug, Default)]
pub struct Coverage {
    /// Names of the covered robots.
    pub covered: BTreeSet<String>,
    /// Names of the robots whose events are listed.
    pub selected: BTreeSet<String>,
    /// Names of the robots that are said to have been outside the area.
    pub elsewhere: BTreeSet<String>,
    /// Missing spans by robot name.
    pub incomplete: BTreeMap<String, Vec<MissingSpan>>,
    /// Whether the answer says that too few replicas answered.
    pub lacks_quorum: bool,
}

/// Checks every robot of the site that the selection can name. `listings` is in sequence order.
pub fn check_coverage(context: AuditContext, listings: &Listings, coverage: &Coverage, result: &mut AuditResult) {
    let AuditContext { plan, selection, .. } = context;
    for robot_index in plan.sites[selection.site_index].iter_robot_indexes() {
        if !selection.accepts_robot(robot_index) {
            continue;
        }
        let name = &plan.robots[robot_index].name;
        let robot = context.truth.lock_robot(robot_index);
        let spans = coverage.incomplete.get(name).map_or(&[][..], Vec::as_slice);
        let (is_covered, is_selected) = (coverage.covered.contains(name), coverage.selected.contains(name));
        let visit = find_visit(context, robot_index, &robot);
        let is_required = is_selected || visit.is_none_or(|visit| visit == Visit::Reported);
        let events = compare_events(context, robot_index, &robot, listings, spans, is_required);
        // A robot with unreliable time is counted, and checked for missing events, in its own export.
        let is_window_reliable = !robot.has_unreliable_time || covers_lifetime(&robot, &selection.window_ns);
        result.audited_event_count += if is_window_reliable { events.audited_count } else { 0 };
        if let Some(visit) = visit.filter(|_| (is_covered || is_selected) && !robot.boots.is_empty()) {
            *result.area_counts.entry(LocationKind::new(&plan.robots[robot_index])).or_default() += AreaCounts {
                robots: 1,
                selected: is_selected.into(),
                needless: (is_selected && visit == Visit::Outside).into(),
                unreported: (!is_selected && visit == Visit::Unreported).into(),
            };
        }
        let mut report = |check, message: String| {
            result.add_violation(check, format_args!("{name}: {message}; incomplete={spans:?}, {selection:?}"));
        };
        if is_covered && !spans.is_empty() {
            report(Check::FalseCoverage, "it is both covered and incomplete".into());
        }
        if events.is_in_site && !is_covered && spans.is_empty() {
            report(Check::FalseCoverage, "it is neither covered nor incomplete".into());
        }
        let is_elsewhere = coverage.elsewhere.contains(name);
        if is_elsewhere && (is_selected || !is_covered) {
            report(Check::FalseElsewhere, "it is elsewhere, and also selected or not covered".into());
        }
        let is_unavailable = spans.iter().any(|span| span.reason == "replicas_unavailable");
        if !is_window_reliable || (is_unavailable && plan.scenario.run.allow_unavailable) {
            continue;
        }
        if is_elsewhere && visit.is_none_or(|visit| visit == Visit::Reported) {
            let lines = Vec::from_iter(robot.track.iter_lines(selection.site_index, selection.window_ns.clone()));
            report(Check::FalseElsewhere, format!("it is elsewhere, but its true path is {lines:.2?}"));
        } else if let Some((sequence, count)) = events.lost.filter(|_| events.is_provably_selected) {
            let check = if is_unavailable { Check::UnreadableEvent } else { Check::LostEvent };
            report(check, format!("{count} acknowledged events are missing, from sequence {sequence}"));
        } else if let Some(sequence) =
            events.first_unnamed.filter(|_| events.is_provably_selected || events.is_selected && is_covered)
        {
            report(Check::FalseCoverage, format!("sequence {sequence} is missing and lies in no missing span"));
        }
        if !spans.is_empty() && is_complete(&robot, context.saved.get_boots(robot_index), &selection.window_ns) {
            report(Check::FalseIncompleteness, "everything around the window was acknowledged".into());
        }
    }
}

#[derive(Default)]
struct EventComparison {
    /// The robot recorded an event in the site during the window.
    is_in_site: bool,
    /// Its events are required, or one of them names a selected zone.
    is_selected: bool,
    /// The recorder must know that: the robot's events are required, or such an event was acknowledged.
    is_provably_selected: bool,
    audited_count: u64,
    /// The first sequence and the number of acknowledged events that are not listed.
    lost: Option<(u64, u64)>,
    /// The first event that is neither listed nor inside a missing span.
    first_unnamed: Option<u64>,
}

/// Compares a robot's events in the window with the answer, which must list them if `is_required`.
fn compare_events(
    context: AuditContext,
    robot_index: usize,
    robot: &RobotTruth,
    listings: &Listings,
    spans: &[MissingSpan],
    is_required: bool,
) -> EventComparison {
    let AuditContext { plan, selection, .. } = context;
    let tolerance_ns = get_clock_tolerance_ns(plan);
    let reports_zone = plan.robots[robot_index].profile.settings.movement.reports_zone;
    let mut comparison = EventComparison::default();
    for (boot_index, boot) in robot.boots.iter().enumerate() {
        let saved = context.saved.get_boots(robot_index).get(boot_index);
        let listed = listings.get(&(robot_index as u32, boot_index as u32));
        let mut listed_sequences = listed.into_iter().flatten().map(|(sequence, _)| *sequence).peekable();
        for event in boot.events.iter_times(selection.window_ns.clone()) {
            let Some(zone_interval) = robot
                .get_zone_interval(event.event_index)
                .filter(|zone_interval| zone_interval.site_index as usize == selection.site_index)
            else {
                continue;
            };
            let is_saved = saved.is_some_and(|saved| find_range(saved, event.sequence).is_some());
            let is_in_area =
                is_required || reports_zone && selection.zone_indexes.contains(&(zone_interval.zone_index as usize));
            while listed_sequences.next_if(|&sequence| sequence < event.sequence).is_some() {}
            comparison.is_in_site = true;
            comparison.is_selected |= is_in_area;
            comparison.is_provably_selected |= is_required || is_in_area && is_saved;
            if listed_sequences.peek() == Some(&event.sequence) {
                comparison.audited_count += u64::from(is_saved);
                continue;
            }
            let profile = robot.get_profile(&plan.robots[robot_index], event.event_index);
            if !selection
                .accepts_type(&profile.get_event_type(plan.get_content_seed(robot_index), event.event_index).name)
            {
                continue;
            }
            let is_in_span = |span: &MissingSpan| {
                *span.times_ns.start() <= event.time_ns + tolerance_ns
                    && event.time_ns - tolerance_ns <= *span.times_ns.end()
            };
            if is_saved {
                comparison.lost.get_or_insert((event.sequence, 0)).1 += 1;
            } else if !spans.iter().any(is_in_span) {
                comparison.first_unnamed.get_or_insert(event.sequence);
            }
        }
    }
    comparison
}

fn covers_lifetime(robot: &RobotTruth, window_ns: &RangeInclusive<i64>) -> bool {
    let mut spans = robot.boots.iter().filter_map(|boot| boot.events.get_time_span());
    spans.all(|span| {
        window_ns.contains(&(span.start() - LIFETIME_MARGIN_NS))
            && window_ns.contains(&(span.end() + LIFETIME_MARGIN_NS))
    })
}

/// Returns whether one acknowledged range of one boot reaches well past both ends of the window.
fn is_complete(robot: &RobotTruth, saved_boots: &[SequenceSet], window_ns: &RangeInclusive<i64>) -> bool {
    robot.boots.iter().zip(saved_boots).any(|(boot, saved)| {
        let Some(boot_span) = boot.events.get_time_span() else {
            return false;
        };
        // A stall of 3 s before the robot reads a time reply dates its next watermarks up to 3 s earlier.
        let drift_ns = (boot_span.end() - window_ns.start()).max(0) / DRIFT_DIVISOR;
        let margin_ns = COVERAGE_MARGIN_NS + drift_ns + robot.max_time_uncertainty_ns;
        let (from_ns, to_ns) = (window_ns.start() - margin_ns, window_ns.end() + margin_ns);
        let [before, after] = [from_ns, to_ns].map(|time_ns| boot.events.iter_times(time_ns..=i64::MAX).next());
        let is_disrupted =
            robot.disruptions.iter().any(|times_ns| *times_ns.start() <= to_ns && from_ns <= *times_ns.end());
        let starts_before = boot.first_sequence == 0 && robot.boots.len() == 1 || *boot_span.start() <= from_ns;
        let is_saved = before.zip(after).is_some_and(|(before, after)| {
            let first_sequence = if *boot_span.start() < from_ns { before.sequence - 1 } else { boot.first_sequence };
            find_range(saved, first_sequence).is_some_and(|range| range.contains(after.sequence))
        });
        starts_before && is_saved && !is_disrupted && !robot.has_unreliable_time
    })
}
