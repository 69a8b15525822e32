//! Draws the selections and questions of the investigations that run during the load.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use cbb_api::query::{Circle, DEFAULT_ANCESTOR_LIMIT, DEFAULT_SEARCH_LIMIT};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, rngs::SmallRng};

use crate::audit::question::Question;
use crate::audit::selection::{SavedSnapshot, Selection};
use crate::plan::{ALL_GROUP, Action};
use crate::scenario::distribution::Distribution;
use crate::scenario::queries::{QueryClass, QueryCommand, SelectionKind};
use crate::scenario::seconds_to_ns;
use crate::truth::event_log::EventId;
use crate::world::World;

const DEFAULT_ROBOT_COUNT: f64 = 40.0;
const DEFAULT_WINDOW_S: f64 = 30.0;
const DEFAULT_RADIUS_M: f64 = 10.0;
/// An `ingesting` window ends up to this long before the acknowledged part of the backlog does.
const INGESTING_LAG_NS: RangeInclusive<i64> = 5_000_000_000..=65_000_000_000;

/// Draws of a robot and a time, after which a selection is taken to have no event to explain.
const EVENT_DRAW_COUNT: usize = 100;

/// Draws what a query of `class` asks about `selection`, unless there is no event to explain.
pub fn choose_question(
    world: &World,
    class: &QueryClass,
    selection: &Selection,
    saved: &SavedSnapshot,
    rng: &mut SmallRng,
) -> Option<Question> {
    let mut events = (0..EVENT_DRAW_COUNT).filter_map(|_| draw_saved_event(world, selection, saved, rng));
    Some(match class.command {
        QueryCommand::Export => Question::Export,
        QueryCommand::Query => Question::Query,
        QueryCommand::Search => Question::Search(class.limit.unwrap_or(DEFAULT_SEARCH_LIMIT)),
        QueryCommand::Explain => Question::Ancestors(events.next()?, class.limit.unwrap_or(DEFAULT_ANCESTOR_LIMIT)),
        QueryCommand::ExplainPair => {
            let first = events.next()?;
            Question::Relation([first, events.find(|&second| second != first)?])
        }
    })
}

/// Returns a random robot's first event after a random time of the window, if it is acknowledged.
fn draw_saved_event(
    world: &World,
    selection: &Selection,
    saved: &SavedSnapshot,
    rng: &mut SmallRng,
) -> Option<EventId> {
    let site_robots = world.plan.sites[selection.site_index].robot_indexes.clone();
    let robot_index = selection.robot_indexes.choose(rng).copied().unwrap_or_else(|| rng.random_range(site_robots));
    // A new chain or a fork gives one sequence number to several events.
    let actions = &world.plan.robots[robot_index].actions;
    if actions.iter().any(|planned| matches!(planned.action, Action::NewChain | Action::Defect(_))) {
        return None;
    }
    let times_ns = rng.random_range(selection.window_ns.clone())..=*selection.window_ns.end();
    let robot = world.truth.lock_robot(robot_index);
    robot.boots.iter().enumerate().find_map(|(boot_index, boot)| {
        let sequence = boot.events.iter_times(times_ns.clone()).next()?.sequence;
        let id = EventId { robot_index: robot_index as u32, boot_index: boot_index as u32, sequence };
        saved.find_range(&id).map(|_| id)
    })
}

/// Draws one selection of `class` at the true time `now_ns`, unless its group is empty.
pub fn choose_selection(world: &World, class: &QueryClass, now_ns: i64, rng: &mut SmallRng) -> Option<Selection> {
    let plan = &world.plan;
    let group = &plan.groups[class.group.as_deref().unwrap_or(ALL_GROUP)];
    let site_index = plan.robots[*group.choose(rng)?].site_index;
    let mut candidates: Vec<usize> =
        group.iter().copied().filter(|&index| plan.robots[index].site_index == site_index).collect();
    candidates.retain(|&index| world.is_enrolled(index));
    if candidates.is_empty() {
        return None;
    }
    let mut sample = |value: &Option<Distribution>, default| value.as_ref().map_or(default, |value| value.sample(rng));
    let robot_count = (sample(&class.robot_count, DEFAULT_ROBOT_COUNT).round() as usize).max(1);
    let window_ns = seconds_to_ns(sample(&class.window_s, DEFAULT_WINDOW_S)).max(1);
    let offset_ns = seconds_to_ns(sample(&class.offset_s, 0.0));
    let radius = sample(&class.radius_m, DEFAULT_RADIUS_M);
    let end_ns = match class.window_end.as_deref() {
        None | Some("now") => now_ns + offset_ns,
        Some("ingesting") => choose_ingesting_end(world, &mut candidates, window_ns, rng).unwrap_or(now_ns) + offset_ns,
        Some(mark) => world.get_true_time_ns(plan.marks[mark] + offset_ns),
    };
    let mut selection =
        Selection { types: class.types.clone(), ..Selection::new(site_index, end_ns - window_ns..=end_ns) };
    let layout = &plan.sites[site_index].layout;
    match class.selection {
        SelectionKind::Site => {}
        SelectionKind::Robots => {
            selection.robot_indexes = candidates.choose_multiple(rng, robot_count).copied().collect()
        }
        SelectionKind::Zones => selection.zone_indexes = choose_zones(world, &selection, robot_count, rng),
        SelectionKind::Near => {
            let [x, y] = layout.zones[layout.choose_zone(rng)].get_centre();
            selection.near = Some(Circle { x, y, radius });
        }
    }
    Some(selection)
}

/// Returns the end of a window in the minutes of history that three quarters of `candidates` have
/// just uploaded, and keeps only those candidates. Returns `None` if they have no history.
fn choose_ingesting_end(world: &World, candidates: &mut Vec<usize>, window_ns: i64, rng: &mut SmallRng) -> Option<i64> {
    let start_time_ns =
        candidates.iter().map(|&index| world.plan.robots[index].start_time_ns).max().filter(|&time| time < 0)?;
    let history_end_ns = world.get_true_time_ns(-1);
    let earliest_end_ns = (world.get_true_time_ns(start_time_ns) + window_ns).min(history_end_ns);
    let get_frontier_ns = |index: usize| world.truth.lock_robot(index).get_saved_frontier_ns();
    let mut frontiers_ns: Vec<i64> = candidates.iter().filter_map(|&index| get_frontier_ns(index)).collect();
    frontiers_ns.sort_unstable();
    let end_ns = match frontiers_ns.get(frontiers_ns.len() / 4) {
        Some(&frontier_ns) if frontier_ns < history_end_ns => {
            (frontier_ns - rng.random_range(INGESTING_LAG_NS)).max(earliest_end_ns)
        }
        _ => rng.random_range(earliest_end_ns..=history_end_ns),
    };
    let is_uploaded = |&index: &usize| {
        !world.partition.owns(index) || get_frontier_ns(index).is_some_and(|frontier_ns| frontier_ns >= end_ns)
    };
    if candidates.iter().any(is_uploaded) {
        candidates.retain(is_uploaded);
    }
    Some(end_ns)
}

/// Returns random zones that together were visited by about `robot_count` robots with acknowledged
/// events in the window. A partition extrapolates from its own robots.
fn choose_zones(world: &World, selection: &Selection, robot_count: usize, rng: &mut SmallRng) -> Vec<usize> {
    let site = &world.plan.sites[selection.site_index];
    let mut visitors: Vec<(usize, BTreeSet<usize>)> =
        (0..site.layout.zones.len()).map(|index| (index, BTreeSet::new())).collect();
    for robot_index in site.iter_robot_indexes() {
        let robot = world.truth.lock_robot(robot_index);
        if robot.get_saved_frontier_ns().is_some_and(|frontier_ns| frontier_ns >= *selection.window_ns.start()) {
            for zone_interval in robot
                .list_zone_intervals(&selection.window_ns)
                .iter()
                .filter(|zone_interval| zone_interval.site_index as usize == selection.site_index)
            {
                visitors[zone_interval.zone_index as usize].1.insert(robot_index);
            }
        }
    }
    visitors.shuffle(rng);
    let compute_error = |robots: &BTreeSet<usize>| (robots.len() * world.partition.count).abs_diff(robot_count);
    let (mut zone_indexes, mut selected_robots) = (Vec::new(), BTreeSet::new());
    for (zone_index, robots) in &visitors {
        let extended_robots = &selected_robots | robots;
        if compute_error(&extended_robots) < compute_error(&selected_robots) {
            zone_indexes.push(*zone_index);
            selected_robots = extended_robots;
        }
    }
    if zone_indexes.is_empty() {
        zone_indexes.push(site.layout.choose_zone(rng));
    }
    zone_indexes
}
