//! Draws the selections of the investigations that run during the load.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use cbb_api::query::Circle;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, rngs::SmallRng};

use crate::audit::selection::Selection;
use crate::plan::ALL_GROUP;
use crate::scenario::distribution::Distribution;
use crate::scenario::queries::{QueryClass, SelectionKind};
use crate::scenario::seconds_to_ns;
use crate::world::World;

const DEFAULT_ROBOT_COUNT: f64 = 40.0;
const DEFAULT_WINDOW_S: f64 = 30.0;
const DEFAULT_RADIUS_M: f64 = 10.0;
/// An `ingesting` window ends up to this long before the acknowledged part of the backlog does.
const INGESTING_LAG_NS: RangeInclusive<i64> = 5_000_000_000..=65_000_000_000;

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
            for stay in robot
                .list_stays(&selection.window_ns)
                .iter()
                .filter(|stay| stay.site_index as usize == selection.site_index)
            {
                visitors[stay.zone_index as usize].1.insert(robot_index);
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
        // A draw by popularity would mostly select several hundred robots.
        zone_indexes.extend(visitors.first().map(|(zone_index, _)| *zone_index));
    }
    zone_indexes
}
