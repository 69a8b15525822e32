//! Decides whether a result of an erasure's query is still one after its robot has uploaded its backlog.
//!
//! A query lists what can be selected. Across a hole, it has wider time bounds and an outdated location, so it lists more.

use std::collections::{BTreeMap, BTreeSet};

use cbb_evidence::{Answer, Event, TimeBasis, Window};

/// The evidence of one evaluation.
#[derive(Default)]
pub(super) struct Certainty {
    /// The window of the whole erasure.
    window: Option<Window>,
    /// The number of the parts of its area.
    region_count: usize,
    /// The robots that can still fill a hole in a chain.
    backlog_robots: BTreeSet<String>,
    /// The result of [`super::excluded_robots::list_excluded_robots`]. Only an entry in the area selects those.
    excluded_robots: BTreeSet<String>,
    /// The robots that the queries of the area over the whole window have selected.
    area_robots: BTreeSet<String>,
    /// For each backlog robot and excluded robot: the indexes of the regions in which an entry of the window places it.
    proven_regions: BTreeMap<String, BTreeSet<usize>>,
}

impl Certainty {
    pub fn new(window: Window, backlog_robots: BTreeSet<String>, excluded_robots: BTreeSet<String>) -> Self {
        Self { window: Some(window), backlog_robots, excluded_robots, ..Self::default() }
    }

    /// Whether no further anchor can move `event` out of the window, apart from the error of an estimate.
    fn is_time_certain(&self, event: &Event<'_>) -> bool {
        let interval = event.stated_interval();
        self.window.is_some_and(|window| match event.time_basis() {
            TimeBasis::Estimated => interval.overlaps(window),
            _ => window.from <= interval.earliest && interval.latest <= window.to,
        })
    }

    /// Records which entries of `answer` are in its area by their own zone or pose. It blocks.
    pub fn add_locations(&mut self, answer: &Answer) {
        let selection = &answer.get_header().selection;
        if selection.has_area() && Some(selection.window()) == self.window {
            self.area_robots.extend(answer.get_summary().selected.iter().cloned());
        }
        for (index, region) in answer.get_header().get_area().list_regions().iter().enumerate() {
            self.region_count = self.region_count.max(index + 1);
            let region = region.to_event_region();
            for event in answer.loaded_events() {
                if self.needs_proof(event.robot())
                    && self.is_time_certain(&event)
                    && region.proves_presence(event.zone().unwrap_or_default(), event.pose())
                {
                    self.proven_regions.entry(event.robot().to_owned()).or_default().insert(index);
                }
            }
        }
    }

    fn needs_proof(&self, robot: &str) -> bool {
        self.backlog_robots.contains(robot) || self.excluded_robots.contains(robot)
    }

    fn is_location_certain(&self, robot: &str) -> bool {
        !self.needs_proof(robot) || self.proven_regions.get(robot).map_or(0, BTreeSet::len) == self.region_count
    }

    /// Iterates over the robots that the area selects. Their backlog can change that only if `includes_undecided`.
    pub fn iter_area_robots(&self, includes_undecided: bool) -> impl Iterator<Item = &String> {
        self.area_robots.iter().filter(move |robot| {
            self.is_location_certain(robot) || (includes_undecided && !self.excluded_robots.contains(*robot))
        })
    }

    /// Whether the erasure selects `event` of an answer whose selected robots are the sorted `selected`.
    pub fn is_result(&self, event: &Event<'_>, selected: &[String]) -> bool {
        let is_excluded = |name| self.excluded_robots.contains(name) && !self.is_location_certain(name);
        !event.is_context()
            && (!iter_selected_names(event, selected).any(is_excluded)
                || !iter_selected_names(event, selected).all(is_excluded))
    }

    /// Whether the result `event` of an answer whose selected robots are the sorted `selected` stays a result.
    pub fn is_certain(&self, event: &Event<'_>, selected: &[String]) -> bool {
        (!self.backlog_robots.contains(event.robot()) || self.is_time_certain(event))
            && iter_selected_names(event, selected).any(|name| self.is_location_certain(name))
    }
}

/// Iterates over the robot and the subjects of `event` that are among the sorted `selected`.
fn iter_selected_names<'a>(event: &Event<'_>, selected: &'a [String]) -> impl Iterator<Item = &'a str> {
    let names = std::iter::once(event.robot()).chain(event.subjects());
    names.filter_map(|name| Some(selected[selected.binary_search_by(|other| other.as_str().cmp(name)).ok()?].as_str()))
}
