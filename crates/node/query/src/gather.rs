//! Gathers the evidence of a selection.

use cbb_format::TimeInterval;
use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_control_state::{Robot, Site, SiteInterval};
use cbb_evidence::{Answer, Selection};
use cbb_format::{FindingKind, NameHash};
use futures::future::try_join_all;

use crate::QueryError;
use crate::context::load_context;
use crate::loader::Loader;
use crate::messages::{FindNames, NameField, Need, Scope};
use crate::plan::RobotPlan;
use crate::session::Session;

/// The most entries that are read of all robots whose holes the recorder could attest instead.
const MAX_ENTRIES_READ_ELSEWHERE: u64 = 20_000;
/// A quarter of the query memory is for undated entries, in at most this many shares: few robots have any.
const MAX_UNDATED_SHARES: u64 = 32;

impl Session {
    /// Checks that the cluster knows every name in `selection`, and returns its site.
    pub(crate) async fn resolve_selection(&self, selection: &Selection) -> Result<&Site, QueryError> {
        selection.validate().map_err(|error| QueryError::InvalidInput(error.to_string()))?;
        if !self.sites.contains(&selection.site) {
            return Err(QueryError::OutsideScope);
        }
        let site = self.state.sites.get_by_name(&selection.site);
        let site = site.ok_or_else(|| QueryError::NotFound(format!("unknown site {:?}", selection.site)))?;
        for name in &selection.robots {
            let robot = self.find_robot(name)?;
            if !robot.site_history.iter().any(|site_interval| site_interval.site == site.id) {
                return Err(QueryError::NotFound(format!("robot {name:?} has never been in site {:?}", site.name)));
            }
        }
        let unmapped = selection.zones.iter().filter(|zone| !site.has_zone(zone)).cloned().collect();
        if let Some(zone) = self.list_unknown_names(site, NameField::Zone, unmapped).await?.first() {
            return Err(QueryError::NotFound(format!(
                "unknown zone {zone:?}: neither the map of site {:?} nor any saved event names it",
                site.name
            )));
        }
        Ok(site)
    }

    /// Returns those of `names` for which a quorum of every shard confirms that no entry has them in `field`.
    pub(crate) async fn list_unknown_names(
        &self,
        site: &Site,
        field: NameField,
        names: Vec<String>,
    ) -> Result<Vec<String>, QueryError> {
        if names.is_empty() {
            return Ok(names);
        }
        let robots = self.state.robots.iter_site(site.id).map(|robot| (robot.clone(), ()));
        let reads = self.shards.group_by_shard(robots).into_iter().map(|(shard, robots)| {
            let robots = robots.iter().map(|(robot, ())| robot.id).collect();
            self.shards.read_quorum(
                shard,
                FindNames { robots, field, names: names.iter().map(|it| NameHash::new(it)).collect() },
            )
        });
        let quorums = try_join_all(reads).await?;
        let is_unknown = |index: usize| {
            quorums.iter().all(|quorum| quorum.is_quorum && quorum.replies.iter().all(|(_, is_found)| !is_found[index]))
        };
        Ok(names.into_iter().enumerate().filter(|(index, _)| is_unknown(*index)).map(|(_, name)| name).collect())
    }

    /// Notes in the header of `loader` which types of `selection` no robot of its site has ever recorded.
    pub(crate) async fn note_unknown_types(
        &self,
        loader: &mut Loader<'_>,
        selection: Selection,
    ) -> Result<(), QueryError> {
        if let Some(site) = self.state.sites.get_by_name(&selection.site).filter(|_| !selection.types.is_empty()) {
            let absent_types = loader.inspect_robots(move |_, robots| selection.list_absent_types(robots)).await;
            let unknown_types = self.list_unknown_names(site, NameField::Type, absent_types).await?;
            Arc::make_mut(&mut loader.header).unknown_types = unknown_types;
        }
        Ok(())
    }

    /// Answers `selection`.
    pub(crate) async fn gather_answer(&self, selection: &Selection) -> Result<Answer, QueryError> {
        let (loader, plans) = self.look_up_selection(selection, false).await?;
        let answer = self.load_evidence(loader, plans).await?.finish(cbb_evidence::assemble).await?;
        self.prioritize_backlog(&answer);
        Ok(answer)
    }

    /// Returns an empty loader, and the plans for the window of `selection`.
    /// `needs_proofs` is as [`Scope::needs_proofs`].
    pub(crate) async fn look_up_selection(
        &self,
        selection: &Selection,
        needs_proofs: bool,
    ) -> Result<(Loader<'_>, Vec<RobotPlan>), QueryError> {
        let site = self.resolve_selection(selection).await?;
        let needs = self.list_window_needs(site, selection, self.state.robots.iter_site(site.id));
        self.look_up_needs(site, selection, needs, needs_proofs).await
    }

    /// Returns an unordered answer with the coverage that a query of `selection` has for `robots`.
    pub(crate) async fn evaluate_coverage(
        &self,
        site: &Site,
        selection: Selection,
        robots: &[Arc<Robot>],
    ) -> Result<Answer, QueryError> {
        let needs = self.list_window_needs(site, &selection, robots.iter());
        let (mut loader, plans) = self.look_up_needs(site, &selection, needs, false).await?;
        self.load_coverage(&mut loader, plans).await?;
        loader.finish(cbb_evidence::assemble_unordered).await
    }

    async fn look_up_needs(
        &self,
        site: &Site,
        selection: &Selection,
        needs: Vec<(Arc<Robot>, Need)>,
        needs_proofs: bool,
    ) -> Result<(Loader<'_>, Vec<RobotPlan>), QueryError> {
        let mut loader = Loader::new(self, site, selection.clone());
        loader.scope.needs_proofs = needs_proofs;
        let entries_per_robot = MAX_ENTRIES_READ_ELSEWHERE / needs.len().max(1) as u64;
        let robot_count = needs.iter().filter(|(_, need)| matches!(need, Need::Window { .. })).count() as u64;
        let scope = Scope {
            max_undated_entries: self.options.count_memory_entries() / 4 / robot_count.clamp(1, MAX_UNDATED_SHARES),
            min_attested_entries: loader.scope.min_attested_entries.min(entries_per_robot),
            ..loader.scope.clone()
        };
        let mut plans = self.planner.plan_reads(&scope, needs).await?;
        self.timer.end_phase("survey");
        let entry_count = plans.iter().map(RobotPlan::count_entries).sum();
        if entry_count > scope.max_entry_count {
            return Err(QueryError::from_entry_count(entry_count));
        }
        // An unavailable shard can hide entries whose subjects name a selected robot.
        Arc::make_mut(&mut loader.header).is_fork_absence_confirmed =
            plans.iter().all(|plan| plan.is_available && !plan.omissions.has_unreadable());
        let named_robots: BTreeSet<&String> = selection.robots.iter().collect();
        plans.retain(|plan| {
            let is_requested = named_robots.is_empty() || named_robots.contains(&plan.robot.name);
            !plan.portions.is_empty() || (is_requested && plan.robot.was_in_site(site.id, selection.from, selection.to))
        });
        let limited_plans = plans.iter().filter(|plan| !plan.omissions.is_empty());
        loader.omissions = limited_plans.map(|plan| (plan.robot.id, plan.omissions.clone())).collect();
        Ok((loader, plans))
    }

    /// Loads `plans`, and everything else that the answer then turns out to need.
    pub(crate) async fn load_evidence<'a>(
        &self,
        mut loader: Loader<'a>,
        plans: Vec<RobotPlan>,
    ) -> Result<Loader<'a>, QueryError> {
        self.load_coverage(&mut loader, plans).await?;
        loader.trim_to_scope().await?;
        self.timer.end_phase("decode");

        let selection = loader.header.selection.clone();
        self.note_unknown_types(&mut loader, selection).await?;
        load_context(&mut loader).await?;
        self.timer.end_phase("context");
        Ok(loader)
    }

    /// Loads `plans`, and whatever else decides the coverage of their robots.
    async fn load_coverage(&self, loader: &mut Loader<'_>, plans: Vec<RobotPlan>) -> Result<(), QueryError> {
        let spanning_robots: BTreeSet<_> =
            plans.iter().filter(|plan| plan.spans_window).map(|plan| plan.robot.id).collect();
        loader.load_window(plans).await?;

        // Summaries show only some clock readings, and the replica that was read can have later receipts
        // than the one that was looked up. So decoding can widen the intervals past the chosen brackets.
        let widened = loader.robots.iter().filter(|(id, robot)| {
            (robot.has_clock_anomaly() && !(robot.is_covered() && robot.get_skipped_entries().is_empty()))
                || (robot.is_incomplete() && spanning_robots.contains(id))
        });
        let widened = widened.filter_map(|(id, _)| Some((self.state.robots.get(*id)?.clone(), Need::ProvenWindow)));
        let plans = self.planner.plan_reads(&loader.scope, widened.collect()).await?;
        loader.load_plans(plans).await?;
        Ok(())
    }

    fn list_window_needs<'a>(
        &self,
        site: &Site,
        selection: &Selection,
        robots: impl Iterator<Item = &'a Arc<Robot>>,
    ) -> Vec<(Arc<Robot>, Need)> {
        let named_robots: BTreeSet<&String> = selection.robots.iter().collect();
        let get_need = |robot: &Robot| {
            if !named_robots.is_empty() && !named_robots.contains(&robot.name) {
                return Need::Bystander;
            }
            if !robot.was_in_site(site.id, selection.from, selection.to) {
                return Need::OutOfService;
            }
            let is_retired = robot.retired_at.is_some_and(|time| time <= selection.to);
            let is_forked =
                self.state.findings.iter_robot(robot.id).any(|record| record.finding.kind == FindingKind::Fork);
            let is_fixed = !self.state.get_fixed_locations(robot.id).is_empty();
            let has_moved =
                robot.site_history.iter().skip(1).any(|it| (selection.from..=selection.to).contains(&it.since));
            // A seal around the window can have the zone and the bounding box of another site.
            let is_in_scope = |interval: &SiteInterval| {
                self.state.sites.get(interval.site).is_some_and(|site| self.sites.contains(&site.name))
            };
            let is_readable = robot.site_history.len() == 1 || robot.site_history.iter().all(is_in_scope);
            Need::Window {
                accepts_seals: robot.chains.len() == 1
                    && is_readable
                    && !has_moved
                    && !is_forked
                    && !is_fixed
                    && !is_retired,
            }
        };
        let robots = robots.filter(|robot| robot.can_have_events_in(site.id, selection.from, selection.to));
        robots.map(|robot| (robot.clone(), get_need(robot))).collect()
    }

    /// Asks the robots that still hold a part of the window to upload it first.
    pub(crate) fn prioritize_backlog(&self, answer: &Answer) {
        use cbb_evidence::Reason::{BacklogPending, NotSealed};
        let summary = answer.get_summary();
        let spans = summary.incomplete.iter().filter(|span| matches!(span.reason, BacklogPending | NotSealed));
        let robots: BTreeSet<_> =
            spans.filter_map(|span| Some(self.state.robots.get_by_name(&span.robot)?.id)).collect();
        if !robots.is_empty() {
            let window = TimeInterval { earliest: summary.from, latest: summary.to };
            self.fetcher.replica.prioritize(&Vec::from_iter(robots), window);
        }
    }
}
