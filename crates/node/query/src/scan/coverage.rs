//! The coordinator's side of a scan's coverage.
//!
//! A scanned range can be too long to evaluate whole. So the replicas name the times at which a robot's
//! record is not one unbroken run, and the query's evaluation decides those (`journal/decisions/search-coverage.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cbb_control_state::{Robot, Shard};
use cbb_evidence::{Answer, Interval, Reason, Selection, Window};
use cbb_format::{RobotId, SequenceRange, StreamClass, StreamKey, system};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::irregularities::{FindIrregularities, Irregularities};
use super::ranges::ScannedRobot;
use crate::QueryError;
use crate::evaluation::session::QuerySession;
use crate::matching::filter::SiteFilter;

const MAX_CONCURRENT_EVALUATIONS: usize = 8;

/// Why a scan can lack matches.
pub(super) struct ScanCoverage {
    /// By robot name.
    reasons: Mutex<BTreeMap<String, Reason>>,
    /// The robots that are suspended in some part of the range.
    suspended_robots: Mutex<BTreeSet<String>>,
    deadline: Option<Instant>,
    is_timed_out: AtomicBool,
}

impl ScanCoverage {
    pub(super) fn new(deadline: Option<Instant>) -> Self {
        Self { reasons: Mutex::default(), suspended_robots: Mutex::default(), deadline, is_timed_out: false.into() }
    }

    /// Returns whether the deadline has passed, and records that.
    pub(super) fn check_timeout(&self) -> bool {
        let is_timed_out = self.deadline.is_some_and(|deadline| Instant::now() >= deadline);
        self.is_timed_out.fetch_or(is_timed_out, Ordering::Relaxed);
        is_timed_out
    }

    fn get_reason(&self, robot: &Robot) -> Option<Reason> {
        self.reasons.lock().get(&robot.name).copied()
    }

    /// Keeps a robot's first reason, unless that is `not_sealed`, which every range up to the present has.
    /// `replicas_unavailable` replaces any other, because only that one says that saved events can be missing.
    pub(super) fn add_reason(&self, robot: &str, reason: Reason) {
        let mut reasons = self.reasons.lock();
        if reason == Reason::ReplicasUnavailable || reasons.get(robot).is_none_or(|known| *known == Reason::NotSealed) {
            reasons.insert(robot.into(), reason);
        }
    }

    /// Returns the reasons, the suspended robots that have none, and whether the scan has timed out.
    pub(super) fn finish(self) -> (BTreeMap<String, Reason>, Vec<String>, bool) {
        let reasons = self.reasons.into_inner();
        let suspended_robots = self.suspended_robots.into_inner().into_iter();
        let suspended_robots = suspended_robots.filter(|name| !reasons.contains_key(name)).collect();
        (reasons, suspended_robots, self.is_timed_out.into_inner())
    }
}

/// Decides the coverage of robots that were in `site` during `window`.
pub(super) struct CoverageCheck<'a> {
    pub(super) session: &'a QuerySession,
    pub(super) coverage: &'a ScanCoverage,
    pub(super) site: &'a SiteFilter,
    pub(super) window: Window,
    /// Whether an expired payload makes its robot incomplete.
    pub(super) needs_payloads: bool,
}

impl CoverageCheck<'_> {
    /// Adds a reason for each of `robots` that has a missing span.
    pub(super) async fn assess_robots(&self, robots: &[Arc<Robot>]) -> Result<(), QueryError> {
        for (shard, robots) in self.session.shards.group_by_shard(robots.iter().map(|robot| (robot.clone(), ()))) {
            self.assess_shard(shard, robots.into_iter().map(|(robot, ())| robot).collect()).await?;
        }
        Ok(())
    }

    async fn assess_shard(&self, shard: &Shard, mut unfinished: Vec<Arc<Robot>>) -> Result<(), QueryError> {
        let mut remainders = BTreeMap::<StreamKey, Option<SequenceRange>>::new();
        while !unfinished.is_empty() && !self.coverage.check_timeout() {
            let request = FindIrregularities {
                window: self.window,
                clock_error_bound_ns: self.site.clock_error_bound_ns,
                payload_filter: self.needs_payloads.then(|| Arc::new(self.site.filter.clone())),
                robots: unfinished.iter().map(|robot| ScannedRobot::new(robot)).collect(),
                remainders: std::mem::take(&mut remainders),
            };
            let quorum = self.session.shards.read_quorum(shard, request).await?;
            let mut views = BTreeMap::<RobotId, Vec<Irregularities>>::new();
            for view in quorum.replies.into_iter().flat_map(|(_, views)| views) {
                let enclose = |left: SequenceRange, right: SequenceRange| {
                    SequenceRange::new(left.first.min(right.first), left.last.max(right.last))
                };
                let remainder = remainders.entry(view.stream).or_default();
                *remainder = remainder.iter().copied().chain(view.remainder).reduce(enclose);
                views.entry(view.stream.robot).or_default().push(view);
            }
            let mut irregular_robots = Vec::new();
            for robot in &unfinished {
                let views = views.get(&robot.id).map_or(&[][..], Vec::as_slice);
                match self.list_irregular_times(robot, views).filter(|_| quorum.is_quorum) {
                    None => self.coverage.add_reason(&robot.name, Reason::ReplicasUnavailable),
                    Some(times) if times.is_empty() => {}
                    Some(times) => irregular_robots.push((robot.clone(), times)),
                }
            }
            self.evaluate_end(&Vec::from_iter(irregular_robots.iter().map(|(robot, _)| robot.clone()))).await?;
            // Spares that are silent throughout the window share one evaluation.
            let spares = irregular_robots.extract_if(.., |(robot, times)| {
                self.coverage.suspended_robots.lock().contains(&robot.name)
                    && times.iter().any(|time| time.earliest <= self.window.from && time.latest == i64::MAX)
            });
            let spares = Vec::from_iter(spares.map(|(robot, _)| robot));
            self.evaluate_window(&spares, self.window).await?;
            let evaluations = irregular_robots.into_iter().map(|(robot, times)| self.evaluate_times(robot, times));
            let evaluations = futures::stream::iter(Vec::from_iter(evaluations));
            evaluations.buffer_unordered(MAX_CONCURRENT_EVALUATIONS).try_collect::<()>().await?;
            unfinished.retain(|robot| {
                views.get(&robot.id).is_some_and(|views| views.iter().any(|view| view.remainder.is_some()))
                    && self.coverage.get_reason(robot).is_none_or(|reason| reason == Reason::NotSealed)
            });
        }
        Ok(())
    }

    /// Returns the times of `views` and those at which the registry changes what `robot` must have
    /// recorded, or `None` if no replica could read one of its streams.
    fn list_irregular_times(&self, robot: &Robot, views: &[Irregularities]) -> Option<Vec<Interval>> {
        let is_read = |view: &Irregularities| {
            views.iter().any(|other_view| other_view.stream == view.stream && other_view.times.is_some())
        };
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

    /// Evaluates the end of the window, which is all that a later entry or a finding can affect.
    pub(super) async fn evaluate_end(&self, robots: &[Arc<Robot>]) -> Result<(), QueryError> {
        let end = Window { from: self.window.to, ..self.window };
        let Some(answer) = self.evaluate_window(robots, end).await? else { return Ok(()) };
        if self.site.area == Default::default() {
            return Ok(());
        }
        // A robot without watermarks needs a later entry if it would be elsewhere, which depends on the whole window.
        let summary = answer.get_summary();
        let lacks_watermarks = |robot: &&Arc<Robot>| {
            summary.coverage_final.get(&robot.name) == Some(&false) && !summary.sources.contains_key(&robot.name)
        };
        let mut robots = Vec::from_iter(robots.iter().filter(lacks_watermarks).cloned());
        for window in [end, self.window] {
            let (zones, near) = self.site.area.clone();
            let selection = Selection { zones, near, ..self.create_selection(window) };
            if let Some(answer) = self.evaluate_selection(&robots, selection).await? {
                robots.retain(|robot| answer.get_summary().incomplete.iter().any(|span| span.robot == robot.name));
            }
        }
        robots.iter().for_each(|robot| self.coverage.add_reason(&robot.name, Reason::NotSealed));
        Ok(())
    }

    /// Evaluates `times` of `robot` until one of them has a missing span.
    async fn evaluate_times(&self, robot: Arc<Robot>, mut times: Vec<Interval>) -> Result<(), QueryError> {
        let (window, is_named) = (self.window, self.coverage.get_reason(&robot).is_some());
        times.retain(|time| {
            time.overlaps(window) && time.earliest < window.to && !(is_named && time.latest == i64::MAX)
        });
        times.sort_unstable();
        times.dedup_by(|next, time| {
            let is_overlapping = next.earliest <= time.latest;
            if is_overlapping {
                time.latest = time.latest.max(next.latest);
            }
            is_overlapping
        });
        for time in times {
            if self.coverage.get_reason(&robot).is_some_and(|reason| reason != Reason::NotSealed)
                || self.coverage.check_timeout()
            {
                break;
            }
            let part = Window { from: time.earliest.max(window.from), to: time.latest.min(window.to) };
            self.evaluate_window(std::slice::from_ref(&robot), part).await?;
        }
        Ok(())
    }

    fn create_selection(&self, window: Window) -> Selection {
        // An expired payload hides no match of a condition on headers, and those of anchors never expire alone.
        let types = if self.needs_payloads { self.site.filter.types.clone() } else { vec![system::ANCHOR.into()] };
        Selection { types, ..Selection::new(&self.site.name, window.from, window.to) }
    }

    /// Returns the coverage of `robots`, unless there are none or their entries are too many.
    async fn evaluate_selection(
        &self,
        robots: &[Arc<Robot>],
        selection: Selection,
    ) -> Result<Option<Answer>, QueryError> {
        if robots.is_empty() {
            return Ok(None);
        }
        let site = self.session.find_permitted_site(&self.site.name)?;
        match self.session.evaluate_coverage(site, selection, robots).await {
            Err(QueryError::TooLarge(_)) => Ok(None),
            answer => answer.map(Some),
        }
    }

    /// Adds the reasons of `robots` in `window`, and returns the answer that has them.
    async fn evaluate_window(&self, robots: &[Arc<Robot>], window: Window) -> Result<Option<Answer>, QueryError> {
        let answer = self.evaluate_selection(robots, self.create_selection(window)).await?;
        match &answer {
            Some(answer) => self.add_evaluated_reasons(answer, robots),
            None => robots.iter().for_each(|robot| self.coverage.add_reason(&robot.name, Reason::TimeUnknown)),
        }
        Ok(answer)
    }

    fn add_evaluated_reasons(&self, answer: &Answer, robots: &[Arc<Robot>]) {
        answer.get_summary().incomplete.iter().for_each(|span| self.coverage.add_reason(&span.robot, span.reason));
        let suspensions = &answer.get_summary().suspensions;
        self.coverage.suspended_robots.lock().extend(suspensions.iter().map(|span| span.robot.clone()));
        // Entries that could not be saved give coverage, but the quorum that is scanned can lack them.
        let unsaved_robots =
            BTreeSet::from_iter(answer.loaded_events().filter(|event| !event.is_saved()).map(|event| event.robot()));
        for robot in robots
            .iter()
            .filter(|robot| unsaved_robots.contains(&*robot.name) && self.coverage.get_reason(robot).is_none())
        {
            self.coverage.add_reason(&robot.name, Reason::ReplicasUnavailable);
        }
    }
}

/// What the rows of one robot lack.
#[derive(Default)]
pub struct RobotScan {
    /// Why rows can be missing.
    pub reason: Option<Reason>,
    /// Whether the fields of a row are null because its payload cannot be read.
    pub has_unread_payloads: bool,
    /// Whether an upload can still change a row.
    pub is_provisional: bool,
    /// Whether the robot has no reason, and was suspended for some of the time.
    pub is_suspended: bool,
}
