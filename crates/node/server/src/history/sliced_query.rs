//! Answers a selection of any size in slices that fit in memory.

use std::collections::BTreeSet;

use cbb_evidence::Selection;
use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_query::{QueryError, QueryResult};

use crate::Node;

/// A window whose query is too large is halved, down to this length.
const MIN_SLICE_NS: u64 = 100_000_000;
/// Up to this length, the robots are halved before the window. A query reads whole segments of each robot, so a shorter
/// window saves little.
const SHORT_SLICE_NS: u64 = 10 * NANOSECONDS_PER_SECOND as u64;

/// No entry has this type, so a query of it reads only the coverage and the locations.
pub(super) const UNUSED_TYPE: &str = "cbb.none";

/// Whether `slice` only finds the robots of its area.
fn is_locating(slice: &Selection) -> bool {
    slice.has_area() && slice.types == [UNUSED_TYPE]
}

/// Divides a selection by time and by robots.
///
/// An area selects a robot for the whole window, and a part of that can select others, whose last pose is far back. So a
/// query of the whole window without events finds the robots, which are then queried by name.
pub(super) struct SlicedQuery<'a> {
    node: &'a Node,
    selection: Selection,
    slices: Vec<Selection>,
    /// The robots that remain to be queried by name, without the area.
    pub selected_robots: BTreeSet<String>,
}

impl<'a> SlicedQuery<'a> {
    pub fn new(node: &'a Node, selection: Selection) -> Self {
        Self { node, slices: vec![selection.clone()], selection, selected_robots: BTreeSet::new() }
    }

    /// Adds a query of the whole window that names only `robot`.
    pub fn add_robot_slice(&mut self, robot: String) {
        self.slices.push(self.select_robots(vec![robot]));
    }

    fn select_robots(&self, robots: Vec<String>) -> Selection {
        Selection { robots, zones: Vec::new(), near: None, ..self.selection.clone() }
    }

    fn pop_slice(&mut self) -> Option<Selection> {
        self.slices.pop().or_else(|| {
            let robots = std::iter::from_fn(|| self.selected_robots.pop_first()).take(Selection::MAX_NAMES);
            let robots = Vec::from_iter(robots);
            (!robots.is_empty()).then(|| self.select_robots(robots))
        })
    }

    /// Returns the names of the robots that `slice` can select.
    fn list_robots(&self, slice: &Selection) -> Vec<String> {
        let state = self.node.control.get_state();
        let Some(site) = state.sites.get_by_name(&slice.site).filter(|_| slice.robots.is_empty()) else {
            return slice.robots.clone();
        };
        let robots = state.robots.iter_site(site.id);
        let robots = robots.filter(|robot| robot.can_have_events_in(site.id, slice.from, slice.to));
        robots.map(|robot| robot.name.clone()).collect()
    }

    /// Returns smaller selections that together equal `slice`, or none if it cannot be divided.
    fn split_slice(&self, slice: &Selection) -> Vec<Selection> {
        let (robots, length_ns) = (self.list_robots(slice), slice.from.abs_diff(slice.to));
        if robots.len() > 1 && (length_ns <= SHORT_SLICE_NS || is_locating(slice)) {
            let chunks = robots.chunks(robots.len().div_ceil(2).min(Selection::MAX_NAMES));
            chunks.map(|robots| Selection { robots: robots.to_vec(), ..slice.clone() }).collect()
        } else if length_ns > MIN_SLICE_NS && !is_locating(slice) {
            let middle = slice.from.midpoint(slice.to);
            let mut parts =
                vec![Selection { to: middle, ..slice.clone() }, Selection { from: middle, ..slice.clone() }];
            if slice.has_area() && slice.window() == self.selection.window() {
                parts.push(Selection { types: vec![UNUSED_TYPE.to_owned()], ..slice.clone() });
            }
            parts
        } else {
            Vec::new()
        }
    }

    pub async fn run_next(&mut self) -> Result<Option<QueryResult>, String> {
        let queries = self.node.queries.with_scope(cbb_evidence::SiteScope::All).with_deferred_expiries();
        while let Some(slice) = self.pop_slice() {
            let mut result = queries.run_query_in_memory(slice.clone()).await;
            if let Err(QueryError::TooLarge { .. }) = result {
                let parts = self.split_slice(&slice);
                // Each part of a short slice of one robot reads the same blocks and context again, so it spills instead.
                let is_short = slice.from.abs_diff(slice.to) <= SHORT_SLICE_NS && self.list_robots(&slice).len() <= 1;
                if parts.is_empty() || is_short {
                    result = queries.run_query(slice.clone()).await;
                }
                if !parts.is_empty() && matches!(result, Err(QueryError::TooLarge { .. })) {
                    self.slices.extend(parts);
                    continue;
                }
            }
            let result = result.map_err(|error| error.to_string())?;
            if is_locating(&slice) {
                self.selected_robots.extend(result.get_answer().get_summary().selected.iter().cloned());
            }
            return Ok(Some(result));
        }
        Ok(None)
    }

    /// Like [`Self::run_next`], but fails unless a quorum has served all that it holds.
    pub async fn run_next_confirmed(&mut self) -> Result<Option<QueryResult>, String> {
        match self.run_next().await? {
            Some(result) if !result.get_answer().get_header().is_fork_absence_confirmed => {
                Err("too few replicas answered".into())
            }
            result => Ok(result),
        }
    }
}
