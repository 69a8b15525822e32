//! Runs a search on the replicas, and loads its matches.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_control_state::Site;
use cbb_evidence::{Answer, Event, Reason, RobotRecord, Selection};
use cbb_format::SequenceRange;
use cbb_platform::WorkClass;
use cbb_warning::Warning;
use tokio::time::Instant;

use crate::engine::ScopedEngine;
use crate::evaluation::session::QuerySession;
use crate::lookup::messages::NameField;
use crate::matching::field_statistics::FieldStatistics;
use crate::matching::filter::SiteFilter;
use crate::matching::search::{FoundEvent, SearchFields, filter_events};
use crate::scan::{BestMatches, Match, ScanOutcome, ScanTarget, StreamSequences, list_unloaded_streams};
use crate::{EventList, QueryError, QueryResult, Search, SearchOutput};

/// A search that has enough matches is not repeated for their order once it keeps this many matches, has loaded
/// [`MAX_ORDERED_ENTRIES`], or has used one part in [`ORDERING_TIMEOUT_SHARE`] of its timeout. It names the robot whose match it cannot order.
const MAX_ORDERED_MATCHES: usize = 1 << 15;
const MAX_ORDERED_ENTRIES: u64 = 1 << 19;
const ORDERING_TIMEOUT_SHARE: u32 = 8;

/// The list that one scan gives.
pub(crate) struct MatchList {
    answer: Answer,
    pub(crate) list: EventList,
    /// Whether a scan that keeps more matches can change the order of the list, which then names that robot.
    is_provisional: bool,
}

fn collect_positions(matches: &[Match]) -> StreamSequences {
    let mut positions = BTreeMap::<_, Vec<_>>::new();
    matches.iter().for_each(|found| {
        positions.entry(found.stream).or_default().push(SequenceRange::new(found.sequence, found.sequence))
    });
    positions.into_iter().map(|(stream, ranges)| (stream, ranges.into())).collect()
}

/// Adds the entry before the first of each stream. If that one matches too, the next does not wait for omitted ancestors.
fn add_predecessors(positions: &mut StreamSequences) {
    for sequences in positions.values_mut() {
        if let Some(previous) = sequences.get_ranges().first().and_then(|range| range.first.checked_sub(1)) {
            sequences.insert(SequenceRange::new(previous, previous));
        }
    }
}

impl QuerySession {
    pub(crate) async fn search(&self, search: &Search) -> Result<(Answer, EventList), QueryError> {
        let (sites, start) = (self.create_site_filters(search).await?, Instant::now());
        let (mut provisional_result, mut growth_factor) = (None, 1);
        loop {
            let target = match search.output {
                // One match beyond the limit shows that there are more. The others settle the order of the last ones.
                SearchOutput::Events { limit, is_newest_first } => {
                    ScanTarget::Matches(BestMatches::new(growth_factor * (limit + 1 + limit / 8), is_newest_first))
                }
                SearchOutput::Counts(ref fields) => ScanTarget::Counts(fields),
            };
            let outcome = self.scan_sites(&sites, target, Some(start + search.timeout), &search.progress).await?;
            if let Some(result) = provisional_result.take_if(|_| outcome.is_timed_out) {
                return Ok(result);
            }
            let MatchList { answer, list, is_provisional } = self.list_matches(search, &sites, outcome).await?;
            if !is_provisional || start.elapsed() >= search.timeout / ORDERING_TIMEOUT_SHARE {
                return Ok((answer, list));
            }
            (provisional_result, growth_factor) = (Some((answer, list)), growth_factor * 4);
        }
    }

    /// Checks the names of `search`, and returns its conditions for each of its selections.
    pub(crate) async fn create_site_filters(&self, search: &Search) -> Result<Vec<SiteFilter>, QueryError> {
        let sites = self.resolve_sites(&search.selections).await?;
        let create_filter = |(index, (site, selection)): (usize, (&Site, &Selection))| {
            let maps = site.list_zone_maps(selection.from, selection.to);
            let robots = self.state.robots.iter_site(site.id);
            let machines = robots.filter(|robot| !self.state.get_fixed_locations(robot.id).is_empty());
            let records = machines.map(|robot| RobotRecord::from_registry(&self.state, robot));
            search.create_site_filter(index, (&site.time_zone, site.clock_error_bound_ns), &maps, &site.zones, records)
        };
        Ok(sites.into_iter().zip(&search.selections).enumerate().map(create_filter).collect())
    }

    /// Loads and orders the matches that `outcome` has kept, and adds the other fields of the response.
    pub(crate) async fn list_matches(
        &self,
        search: &Search,
        filters: &[SiteFilter],
        outcome: ScanOutcome,
    ) -> Result<MatchList, QueryError> {
        let ScanOutcome { best, counts, field_statistics, reasons, suspended_robots, is_timed_out, has_robots, .. } =
            outcome;
        let sites = filters.iter().map(|site| self.find_permitted_site(&site.name)).collect::<Result<Vec<_>, _>>()?;
        let (found_positions, is_truncated) = (collect_positions(&best.matches), best.is_truncated());
        let mut positions = found_positions.clone();
        if best.is_newest_first && is_truncated {
            add_predecessors(&mut positions);
        }
        let mut loader = self.load_positions(sites[0], &positions).await?;
        loader.load_cited_records().await?;
        let can_refine_order = best.limit < MAX_ORDERED_MATCHES && loader.count_entries() < MAX_ORDERED_ENTRIES;
        let selection = search.selections[0].clone();
        let absent_types = self.list_absent_types(&mut loader, selection).await;
        let unknown_types = self.list_names_unknown_everywhere(&sites, NameField::Type, absent_types).await?;
        let header = Arc::make_mut(&mut loader.header);
        header.unknown_types.clone_from(&unknown_types);
        let (from, to) = filters
            .iter()
            .fold((i64::MAX, i64::MIN), |(from, to), site| (from.min(site.window.from), to.max(site.window.to)));
        header.confirm_registry(&self.state, self.is_state_confirmed, from, to);
        let mut answer = loader.finish(cbb_evidence::assemble_unordered).await?;

        let is_shared = sites.iter().all(|site| site.time_zone == sites[0].time_zone);
        let mut fields =
            SearchFields::new(if is_shared { &sites[0].time_zone } else { "UTC" }, reasons, is_timed_out, &answer);
        fields.unlocated_robots = outcome.unlocated_robots;
        fields.warnings.extend((!has_robots).then(Warning::from_empty_selection));
        (fields.unknown_types, fields.suspended, fields.truncated) = (unknown_types, suspended_robots, is_truncated);
        let (search, filters, state) = (search.clone(), filters.to_vec(), self.state.clone());
        let create_list = move || {
            let unloaded_streams = match answer.get_header().is_fork_absence_confirmed {
                true => list_unloaded_streams(&answer, &found_positions),
                false => found_positions.keys().copied().collect(),
            };
            for robot in unloaded_streams.iter().filter_map(|stream| state.robots.get(stream.robot)) {
                fields.add_robot(&robot.name, Reason::ReplicasUnavailable.as_str());
            }
            let (mut matches, mut unloaded_matches) =
                (Vec::new(), BTreeMap::from_iter(best.matches.iter().map(|found| (found.hash, found))));
            for event in answer.loaded_events() {
                let found = unloaded_matches.remove(&event.hash());
                matches.extend(found.map(|found| FoundEvent {
                    event,
                    site_index: found.site_index,
                    fields: found.fields.clone(),
                }));
            }
            // Retention has deleted these since their scan, unless their robot is already named.
            for robot in unloaded_matches.values().filter_map(|found| state.robots.get(found.stream.robot)) {
                fields.add_robot(&robot.name, Reason::Expired.as_str());
            }
            let predecessors = BTreeMap::from_iter(positions.iter().filter_map(|(stream, sequences)| {
                Some((
                    (stream.chain, stream.class),
                    sequences.subtract(&found_positions[stream]).get_ranges().first()?.first,
                ))
            }));
            // The answer can lack the neighbouring poses of a predecessor, so only its own zone and pose count.
            let is_located = |event: &Event<'_>| {
                let (zone, pose) = (event.zone().unwrap_or_default(), event.pose());
                let mut filters = filters.iter().map(|site| &site.filter);
                filters.any(|filter| {
                    !filter.has_shape() || filter.matches_header(event.event_type(), zone, pose, event.is_urgent())
                })
            };
            let is_predecessor = |event: &Event<'_>| {
                predecessors.get(&(event.chain(), event.get_class())) == Some(&event.sequence()) && is_located(event)
            };
            let (events, mut ignored) =
                (answer.loaded_events().filter(is_predecessor), (SearchFields::default(), FieldStatistics::default()));
            matches.extend(filter_events(&answer, &filters, events, &mut ignored.0, &mut ignored.1)?);
            let order = answer.sort_events(matches.iter().map(|found| found.event.id()));
            let ranks = BTreeMap::from_iter(order.into_iter().zip(0..));
            matches.sort_by_key(|found| ranks[&found.event.id()]);
            let mut is_provisional = false;
            if let SearchOutput::Events { limit, is_newest_first } = search.output
                && is_truncated
                && !is_timed_out
            {
                let mut events = Vec::from_iter(matches.iter().map(|found| found.event));
                if is_newest_first {
                    events.reverse();
                }
                let prefix = best.find_exact_prefix(&events);
                if let Some(event) =
                    prefix.uncertain_index.filter(|_| prefix.length < limit).and_then(|index| events.get(index))
                {
                    fields.add_robot(event.robot(), Reason::TimeUnknown.as_str());
                    is_provisional = can_refine_order;
                }
            }
            let list = search.create_list(fields, matches, counts, &field_statistics);
            answer.mark_as_outer_context(list.get_ids());
            Ok(MatchList { answer, list, is_provisional })
        };
        self.platform.run_blocking(WorkClass::Query, create_list).await
    }

    /// Returns the site of each selection. Each named robot and zone must be known in one of them.
    async fn resolve_sites(&self, selections: &[Selection]) -> Result<Vec<&Site>, QueryError> {
        if let [selection] = selections {
            return Ok(vec![self.resolve_selection(selection).await?]);
        }
        let sites = selections.iter().map(|selection| self.find_permitted_site(&selection.site));
        let (sites, Selection { robots, zones, .. }) = (sites.collect::<Result<Vec<_>, _>>()?, &selections[0]);
        for name in robots {
            let history = &self.find_robot(name)?.site_history;
            if !sites.iter().any(|site| history.iter().any(|interval| interval.site == site.id)) {
                return Err(QueryError::NotFound(format!("robot {name:?} has never been in a searched site")));
            }
        }
        let unmapped = zones.iter().filter(|zone| !sites.iter().any(|site| site.has_zone(zone)));
        let unmapped = unmapped.cloned().collect();
        match self.list_names_unknown_everywhere(&sites, NameField::Zone, unmapped).await?.first() {
            Some(zone) => Err(QueryError::NotFound(format!(
                "unknown zone {zone:?}: neither a map nor a saved event of a searched site names it"
            ))),
            None => Ok(sites),
        }
    }

    async fn list_names_unknown_everywhere(
        &self,
        sites: &[&Site],
        field: NameField,
        mut names: Vec<String>,
    ) -> Result<Vec<String>, QueryError> {
        for site in sites {
            names = self.list_unknown_names(site, field, names).await?;
        }
        Ok(names)
    }
}

impl ScopedEngine {
    /// Runs `search`. The list refers to the events of the result.
    pub async fn search(&self, search: Search) -> Result<(QueryResult, EventList), QueryError> {
        let search = &search;
        let search = |session: QuerySession| async move {
            (session.attach_listed_payloads(session.search(search).await).await, session)
        };
        self.clone().without_deferred_payloads().run_attempts(search).await
    }
}
