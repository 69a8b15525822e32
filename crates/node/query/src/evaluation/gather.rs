//! Gathers the evidence of a selection.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_control_state::{Robot, Site, SiteInterval};
use cbb_evidence::{Answer, DecodedRobot, Interval, RobotRecord, Selection, Window};
use cbb_format::{NameHash, TimeInterval};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::QueryError;
use crate::evaluation::context::load_context;
use crate::evaluation::loader::Loader;
use crate::evaluation::session::QuerySession;
use crate::lookup::messages::{FindNames, NameField, ReadRequest, ScopedStays};
use crate::lookup::scope::LookupScope;
use crate::reading::plan::RobotPlan;

/// The most entries that are read of all robots whose holes the recorder could attest instead.
const MAX_ENTRIES_READ_ELSEWHERE: u64 = 20_000;
/// A quarter of the query memory is for undated entries, in at most this many shares: few robots have any.
const MAX_UNDATED_SHARES: u64 = 32;

impl QuerySession {
    /// Checks that the cluster knows every name in `selection`, and returns its site.
    pub(crate) async fn resolve_selection(&self, selection: &Selection) -> Result<&Site, QueryError> {
        let site = self.check_registered_names(selection)?;
        self.check_zone_names(site, selection).await.map(|()| site)
    }

    /// Checks the site and the robots of `selection`, and returns that site.
    fn check_registered_names(&self, selection: &Selection) -> Result<&Site, QueryError> {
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
        Ok(site)
    }

    async fn check_zone_names(&self, site: &Site, selection: &Selection) -> Result<(), QueryError> {
        let unmapped = selection.zones.iter().filter(|zone| !site.has_zone(zone)).cloned().collect();
        if let Some(zone) = self.list_unknown_names(site, NameField::Zone, unmapped).await?.first() {
            return Err(QueryError::NotFound(format!(
                "unknown zone {zone:?}: neither the map of site {:?} nor any saved event names it",
                site.name
            )));
        }
        Ok(())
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
            let moved_robots = robots.iter().filter(|(robot, ())| robot.site_history.len() > 1);
            let stays = moved_robots.filter_map(|(robot, ())| {
                let record = RobotRecord::from_placements(&self.state, robot);
                let stays = ScopedStays {
                    windows: self.sites.list_windows(&record, Window { from: i64::MIN, to: i64::MAX }),
                    enrolled_at: robot.enrolled_at,
                    clock_error_bound_ns: site.clock_error_bound_ns,
                };
                (!self.sites.covers(&record, Interval::UNBOUNDED)).then_some((robot.id, stays))
            });
            let (stays, robots) = (stays.collect(), robots.iter().map(|(robot, ())| robot.id).collect());
            let names = names.iter().map(|name| NameHash::new(name)).collect();
            self.shards.read_quorum(shard, FindNames { robots, stays, field, names })
        });
        let (mut reads, mut is_unknown) = (FuturesUnordered::from_iter(reads), vec![true; names.len()]);
        while is_unknown.contains(&true)
            && let Some(quorum) = reads.next().await.transpose()?
        {
            for (index, is_unknown) in is_unknown.iter_mut().enumerate() {
                *is_unknown &= quorum.is_quorum && quorum.replies.iter().all(|(_, is_found)| !is_found[index]);
            }
        }
        Ok(names.iter().zip(is_unknown).filter(|(_, is_unknown)| *is_unknown).map(|(name, _)| name.clone()).collect())
    }

    /// Returns the types of `selection` that no loaded robot has. A robot that has been outside the caller's sites does
    /// not count, because the records that date its entries can be from there.
    pub(crate) async fn list_absent_types(&self, loader: &mut Loader<'_>, selection: Selection) -> Vec<String> {
        let sites = self.sites.clone();
        let list_types = move |_: &_, robots: &[DecodedRobot]| {
            let has_type = |robot: &DecodedRobot, name: &str| {
                robot.has_event_type(name) && sites.covers(robot.get_record(), Interval::UNBOUNDED)
            };
            selection.types.into_iter().filter(|name| !robots.iter().any(|robot| has_type(robot, name))).collect()
        };
        loader.inspect_robots(list_types).await
    }

    /// Notes in the header of `loader` which types of `selection` no robot of its site has ever recorded.
    pub(crate) async fn record_unknown_types(
        &self,
        loader: &mut Loader<'_>,
        selection: Selection,
    ) -> Result<(), QueryError> {
        if let Some(site) = self.state.sites.get_by_name(&selection.site).filter(|_| !selection.types.is_empty()) {
            let absent_types = self.list_absent_types(loader, selection).await;
            let unknown_types = self.list_unknown_names(site, NameField::Type, absent_types).await?;
            Arc::make_mut(&mut loader.header).unknown_types = unknown_types;
        }
        Ok(())
    }

    /// Answers `selection`.
    pub(crate) async fn gather_answer(&self, selection: &Selection) -> Result<Answer, QueryError> {
        let gather = |session: Self| async move {
            let (mut loader, plans) = session.look_up_selection(selection, false).await?;
            loader.load_plans(plans).await?;
            session.complete_evidence(loader).await?.finish(cbb_evidence::assemble).await
        };
        let answer = self.run_with_deferred_checks(gather).await?;
        self.prioritize_backlog(&answer);
        Ok(answer)
    }

    /// Returns an empty loader, and the plans for the window of `selection`.
    /// `needs_proofs` is as [`LookupScope::needs_proofs`].
    pub(crate) async fn look_up_selection(
        &self,
        selection: &Selection,
        needs_proofs: bool,
    ) -> Result<(Loader<'_>, Vec<RobotPlan>), QueryError> {
        let site = self.check_registered_names(selection)?;
        let read_requests = self.list_window_requests(site, selection, self.state.robots.iter_site(site.id));
        // An unknown zone is the better explanation of a lookup that fails.
        let lookup = async { Ok(self.look_up_read_requests(site, selection, read_requests, needs_proofs).await) };
        tokio::try_join!(biased; self.check_zone_names(site, selection), lookup)?.1
    }

    /// Returns an unordered answer with the coverage that a query of `selection` has for `robots`.
    pub(crate) async fn evaluate_coverage(
        &self,
        site: &Site,
        selection: Selection,
        robots: &[Arc<Robot>],
    ) -> Result<Answer, QueryError> {
        let read_requests = self.list_window_requests(site, &selection, robots.iter());
        let (mut loader, plans) = self.look_up_read_requests(site, &selection, read_requests, false).await?;
        loader.load_plans(plans).await?;
        loader.finish(cbb_evidence::assemble_unordered).await
    }

    async fn look_up_read_requests(
        &self,
        site: &Site,
        selection: &Selection,
        read_requests: Vec<(Arc<Robot>, ReadRequest)>,
        needs_proofs: bool,
    ) -> Result<(Loader<'_>, Vec<RobotPlan>), QueryError> {
        let mut loader = Loader::new(self, site, selection.clone());
        loader.scope.needs_proofs = needs_proofs;
        let entries_per_robot = MAX_ENTRIES_READ_ELSEWHERE / read_requests.len().max(1) as u64;
        let robot_count =
            read_requests.iter().filter(|(_, read_request)| matches!(read_request, ReadRequest::Window { .. })).count()
                as u64;
        let scope = LookupScope {
            max_undated_entries: self.options.count_memory_entries() / 4 / robot_count.clamp(1, MAX_UNDATED_SHARES),
            min_attested_entries: loader.scope.min_attested_entries.min(entries_per_robot),
            ..loader.scope.clone()
        };
        let mut plans = self.planner.plan_reads(&scope, read_requests).await?;
        self.timer.end_phase("survey");
        let entry_count = plans.iter().map(RobotPlan::count_entries).sum();
        if entry_count > scope.max_entry_count {
            return Err(QueryError::from_entry_count(entry_count));
        }
        // An unavailable shard can hide entries whose subjects name a selected robot.
        Arc::make_mut(&mut loader.header).is_fork_absence_confirmed =
            plans.iter().all(|plan| plan.is_available && !plan.omissions.has_unreadable());
        let named_robots: BTreeSet<&String> = selection.robots.iter().collect();
        let observers = plans.iter().filter(|plan| {
            !named_robots.is_empty()
                && !named_robots.contains(&plan.robot.name)
                && self.can_lack_events(plan, site, selection)
        });
        loader.incomplete_observers = observers.map(|plan| plan.robot.name.clone()).collect();
        plans.retain(|plan| {
            let is_requested = named_robots.is_empty() || named_robots.contains(&plan.robot.name);
            !plan.replica_ranges.is_empty()
                || (is_requested && plan.robot.was_in_site(site.id, selection.from, selection.to))
        });
        loader.holes = plans.iter_mut().filter_map(|plan| plan.holes.take()).collect();
        let limited_plans = plans.iter().filter(|plan| !plan.omissions.is_empty());
        loader.omissions = limited_plans.map(|plan| (plan.robot.id, plan.omissions.clone())).collect();
        Ok((loader, plans))
    }

    /// Returns whether the unselected robot of `plan` can have events in the window that its lookup did not see.
    fn can_lack_events(&self, plan: &RobotPlan, site: &Site, &Selection { from, to, .. }: &Selection) -> bool {
        let robot = &plan.robot;
        let is_suspended = || {
            let changes = self.state.get_service_changes(robot.id);
            changes
                .iter()
                .rfind(|change| change.since <= to)
                .is_some_and(|change| change.is_suspended && change.since <= from)
        };
        let has_new_chain = robot.chains.iter().skip(1).any(|chain| (from..=to).contains(&chain.registered_at));
        (!plan.is_window_stored || has_new_chain) && robot.was_in_site(site.id, from, to) && !is_suspended()
    }

    /// Loads everything else that the answer needs, once `loader` has the window.
    pub(crate) async fn complete_evidence<'a>(&self, mut loader: Loader<'a>) -> Result<Loader<'a>, QueryError> {
        loader.trim_to_scope().await?;
        self.timer.end_phase("decode");

        let selection = loader.header.selection.clone();
        self.record_unknown_types(&mut loader, selection).await?;
        load_context(&mut loader).await?;
        self.timer.end_phase("context");
        Ok(loader)
    }

    fn list_window_requests<'a>(
        &self,
        site: &Site,
        selection: &Selection,
        robots: impl Iterator<Item = &'a Arc<Robot>>,
    ) -> Vec<(Arc<Robot>, ReadRequest)> {
        let named_robots: BTreeSet<&String> = selection.robots.iter().collect();
        let get_read_request = |robot: &Robot| {
            if !named_robots.is_empty() && !named_robots.contains(&robot.name) {
                return ReadRequest::UnselectedRobot;
            }
            if !robot.was_in_site(site.id, selection.from, selection.to) {
                return ReadRequest::OutOfService;
            }
            let is_retired = robot.retired_at.is_some_and(|time| time <= selection.to);
            let is_forked = self.state.findings.is_robot_forked(robot.id);
            let is_fixed = !self.state.get_fixed_locations(robot.id).is_empty();
            let has_moved = robot
                .site_history
                .iter()
                .skip(1)
                .any(|interval| (selection.from..=selection.to).contains(&interval.since));
            // A seal around the window can have the zone and the bounding box of another site.
            let is_in_scope = |interval: &SiteInterval| {
                self.state.sites.get(interval.site).is_some_and(|site| self.sites.contains(&site.name))
            };
            let is_readable = robot.site_history.len() == 1 || robot.site_history.iter().all(is_in_scope);
            ReadRequest::Window {
                accepts_seals: robot.chains.len() == 1
                    && is_readable
                    && !has_moved
                    && !is_forked
                    && !is_fixed
                    && !is_retired
                    && !self.state.was_suspended(robot.id, selection.from, selection.to),
            }
        };
        let robots = robots.filter(|robot| robot.can_have_events_in(site.id, selection.from, selection.to));
        robots.map(|robot| (robot.clone(), get_read_request(robot))).collect()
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
