//! The coordinator's side of a search's coverage.
//!
//! A searched range can be too long to evaluate whole. So the replicas name the times at which a robot's
//! record is not one unbroken run, and the query's evaluation decides those (`journal/search-coverage.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_control_state::Robot;
use cbb_evidence::{Answer, Interval, Reason, Selection, Window};
use cbb_format::{RobotId, StreamClass, system};
use futures::{StreamExt, TryStreamExt};

use crate::QueryError;
use crate::irregularities::{FindIrregularities, Irregularities};
use crate::scan::ScannedRobot;
use crate::site_scan::{Group, SiteScan, merge_remainders};

const MAX_CONCURRENT_EVALUATIONS: usize = 8;

impl SiteScan<'_> {
    /// Adds a reason for each robot of `group` that has a missing span.
    pub(crate) async fn assess_coverage(&self, group: &Group<'_>) -> Result<(), QueryError> {
        let mut unfinished = Vec::from_iter(group.robots.values().map(|robot| ScannedRobot::new(robot)));
        while !unfinished.is_empty() && !self.check_timeout() {
            let request = FindIrregularities {
                window: group.window,
                clock_error_bound_ns: group.site.clock_error_bound_ns,
                filter: Arc::new(group.filter.clone()),
                robots: unfinished.clone(),
            };
            let quorum = self.session.shards.read_quorum(group.shard, request).await?;
            let mut views = BTreeMap::<RobotId, Vec<Irregularities>>::new();
            for view in quorum.replies.into_iter().flat_map(|(_, views)| views) {
                views.entry(view.stream.robot).or_default().push(view);
            }
            let mut irregular_robots = Vec::new();
            for scanned in &mut unfinished {
                let (robot, views) = (&group.robots[&scanned.robot], views.remove(&scanned.robot).unwrap_or_default());
                scanned.remainders = merge_remainders(views.iter().map(|view| (view.stream, view.remainder)));
                match self.list_irregular_times(robot, &views).filter(|_| quorum.is_quorum) {
                    None => self.add_reason(&robot.name, Reason::ReplicasUnavailable),
                    Some(times) if times.is_empty() => {}
                    Some(times) => irregular_robots.push((robot, times)),
                }
            }
            // What lies after the window can only affect its end.
            let robots = irregular_robots.iter().map(|(robot, _)| Arc::clone(robot)).collect();
            self.evaluate_window(group, robots, Window { from: group.window.to, ..group.window }).await?;
            let evaluations =
                irregular_robots.into_iter().map(|(robot, times)| self.evaluate_times(group, robot, times));
            let evaluations = futures::stream::iter(Vec::from_iter(evaluations));
            evaluations.buffer_unordered(MAX_CONCURRENT_EVALUATIONS).try_collect::<()>().await?;
            unfinished.retain(|it| it.has_remainder() && self.get_reason(&group.robots[&it.robot]).is_none());
        }
        Ok(())
    }

    /// Returns the times of `views` and those at which the registry changes what `robot` must have
    /// recorded, or `None` if no replica could read one of its streams.
    fn list_irregular_times(&self, robot: &Robot, views: &[Irregularities]) -> Option<Vec<Interval>> {
        let is_read = |view: &Irregularities| views.iter().any(|it| it.stream == view.stream && it.times.is_some());
        let mut times = Vec::from_iter(views.iter().flat_map(|view| view.times.iter().flatten()).copied());
        for (index, chain) in robot.chains.iter().enumerate() {
            let superseded_at = robot.chains.get(index + 1).map(|next| next.registered_at);
            if !views.iter().any(|view| (view.stream.chain, view.stream.class) == (chain.id, StreamClass::Sealed)) {
                let started_at = if index == 0 { i64::MIN } else { chain.registered_at };
                times.push(Interval::new(started_at, superseded_at.unwrap_or(i64::MAX)));
            }
            times.extend(superseded_at.map(|time| Interval::new(time, time)));
        }
        times.extend(robot.retired_at.map(|time| Interval::new(time.saturating_sub(1), time)));
        if robot.chains.is_empty() || self.session.state.findings.iter_robot(robot.id).next().is_some() {
            times.push(Interval::new(i64::MAX, i64::MAX));
        }
        views.iter().all(is_read).then_some(times)
    }

    /// Evaluates `times` of `robot` until one of them has a missing span.
    async fn evaluate_times(
        &self,
        group: &Group<'_>,
        robot: &Arc<Robot>,
        mut times: Vec<Interval>,
    ) -> Result<(), QueryError> {
        let (window, is_named) = (group.window, self.get_reason(robot).is_some());
        times.retain(|it| it.overlaps(window) && it.earliest < window.to && !(is_named && it.latest == i64::MAX));
        times.sort_unstable();
        times.dedup_by(|next, time| {
            let is_overlapping = next.earliest <= time.latest;
            if is_overlapping {
                time.latest = time.latest.max(next.latest);
            }
            is_overlapping
        });
        for time in times {
            if self.get_reason(robot).is_some_and(|reason| reason != Reason::NotSealed) || self.check_timeout() {
                break;
            }
            let part = Window { from: time.earliest.max(window.from), to: time.latest.min(window.to) };
            self.evaluate_window(group, vec![robot.clone()], part).await?;
        }
        Ok(())
    }

    async fn evaluate_window(
        &self,
        group: &Group<'_>,
        robots: Vec<Arc<Robot>>,
        window: Window,
    ) -> Result<(), QueryError> {
        if robots.is_empty() {
            return Ok(());
        }
        // An expired payload hides no match of a condition on headers, and those of anchors never expire alone.
        let types = if group.filter.needs_payload() { group.filter.types.clone() } else { vec![system::ANCHOR.into()] };
        let selection = Selection { types, ..Selection::new(&group.site.name, window.from, window.to) };
        match self.session.evaluate_coverage(group.site, selection, &robots).await {
            Err(QueryError::TooLarge(_)) => robots.iter().for_each(|it| self.add_reason(&it.name, Reason::TimeUnknown)),
            answer => self.add_evaluated_reasons(&answer?, &robots),
        }
        Ok(())
    }

    fn add_evaluated_reasons(&self, answer: &Answer, robots: &[Arc<Robot>]) {
        answer.get_summary().incomplete.iter().for_each(|span| self.add_reason(&span.robot, span.reason));
        // Entries that could not be saved give coverage, but the quorum that is scanned can lack them.
        let unsaved_robots =
            BTreeSet::from_iter(answer.loaded_events().filter(|it| !it.is_saved()).map(|it| it.robot()));
        for robot in robots.iter().filter(|it| unsaved_robots.contains(&*it.name) && self.get_reason(it).is_none()) {
            self.add_reason(&robot.name, Reason::ReplicasUnavailable);
        }
    }
}
