//! Runs a search on the replicas, and loads its matches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_causality::Window;
use cbb_control_state::Site;
use cbb_evidence::{Answer, Event, Reason, Selection};
use cbb_format::SequenceRange;
use cbb_platform::WorkClass;
use cbb_warning::Warning;
use tokio::time::Instant;

use crate::context_budget::BLOCK_ENTRIES;
use crate::field_tally::FieldTally;
use crate::loader::{EntrySet, Loader};
use crate::messages::NameField;
use crate::scan::Match;
use crate::search::SearchFields;
use crate::search_prefix::find_exact_prefix;
use crate::session::Session;
use crate::site_scan::{ScanOutcome, StreamSequences};
use crate::{EventList, QueryError, Search, SearchOutput};

/// A count evaluates its deferred matches in batches of one part in this many of the query memory.
const MEMORY_SHARE: u64 = 8;
/// A search that has enough matches is not repeated for their order once it has this many candidates, has loaded
/// [`MAX_ORDERED_ENTRIES`], or has used one part in [`ORDERING_TIMEOUT_SHARE`] of its timeout. It names the robot whose match it cannot order.
const MAX_ORDERED_CANDIDATES: usize = 1 << 15;
const MAX_ORDERED_ENTRIES: u64 = 1 << 19;
const ORDERING_TIMEOUT_SHARE: u32 = 8;

/// The result of evaluating the candidates of one scan.
enum Round {
    /// Too many candidates lie outside the window or past the scanned time.
    TooFewMatches,
    /// Further candidates can change the order of the list, which names that robot. It stands if their scan times out.
    Provisional((Answer, EventList)),
    Final((Answer, EventList)),
}

/// Returns the events of `answer` at `positions`. An entry that is saved in several classes has only the strongest.
fn iter_events<'a>(answer: &'a Answer, positions: &StreamSequences) -> impl Iterator<Item = Event<'a>> {
    let positions = BTreeMap::from_iter(positions.iter().map(|(stream, set)| ((stream.chain, stream.class), set)));
    answer.loaded_events().filter(move |event| {
        positions.get(&(event.chain(), event.get_class())).is_some_and(|set| set.contains(event.sequence()))
    })
}

fn collect_positions(matches: &[Match]) -> StreamSequences {
    let mut positions = StreamSequences::new();
    for found in matches {
        positions.entry(found.stream).or_default().insert(SequenceRange::new(found.sequence, found.sequence));
    }
    positions
}

/// Adds the entry before the first of each stream. If that one matches too, the next does not wait for omitted ancestors.
fn add_predecessors(positions: &mut StreamSequences) {
    for sequences in positions.values_mut() {
        if let Some(previous) = sequences.get_ranges().first().and_then(|range| range.first.checked_sub(1)) {
            sequences.insert(SequenceRange::new(previous, previous));
        }
    }
}

/// Removes and returns those of `positions` that can be read within about `budget` entries, and at least one.
fn take_batch(positions: &mut StreamSequences, budget: u64) -> StreamSequences {
    let (mut batch, mut budget) = (StreamSequences::new(), budget.max(1));
    while let Some(mut stream) = positions.first_entry().filter(|_| budget > 0) {
        let Some(&SequenceRange { first, last }) = stream.get().get_ranges().first() else {
            stream.remove();
            continue;
        };
        let range = SequenceRange::new(first, last.min(first.saturating_add(budget - 1)));
        stream.get_mut().remove(range);
        batch.entry(*stream.key()).or_default().insert(range);
        budget = budget.saturating_sub(range.get_count() + BLOCK_ENTRIES);
    }
    batch
}

impl Session {
    pub(crate) async fn search(&self, search: &Search) -> Result<(Answer, EventList), QueryError> {
        let sites = self.resolve_sites(&search.selections).await?;
        let deadline = Instant::now() + search.timeout;
        let mut candidate_count = match search.output {
            // One match beyond the limit shows that there are more. The others replace those that are ranked too high.
            SearchOutput::Events { limit, .. } => limit + 1 + limit / 8,
            SearchOutput::Counts(_) => 0,
        };
        let mut provisional_result = None;
        loop {
            let outcome = self.scan_sites(search, candidate_count, deadline).await?;
            if let Some(result) = provisional_result.take_if(|_| outcome.is_timed_out) {
                return Ok(result);
            }
            match self.load_matches(search, &sites, outcome, deadline).await? {
                Round::Final(result) => return Ok(result),
                Round::Provisional(result) => provisional_result = Some(result),
                Round::TooFewMatches => {}
            }
            candidate_count *= 4;
        }
    }

    /// Lists the matches among the candidates of `outcome`, which replicas chose by their estimates of times.
    async fn load_matches(
        &self,
        search: &Search,
        sites: &[&Site],
        mut outcome: ScanOutcome,
        deadline: Instant,
    ) -> Result<Round, QueryError> {
        let (best, found_positions) = (&outcome.best, collect_positions(&outcome.best.matches));
        let truncated_groups = if outcome.is_timed_out { Vec::new() } else { best.list_truncated_groups() };
        let mut positions = found_positions.clone();
        if best.is_newest_first && !truncated_groups.is_empty() {
            add_predecessors(&mut positions);
        }
        let mut loader = self.load_positions(sites[0], &positions).await?;
        let can_refine_order = best.limit < MAX_ORDERED_CANDIDATES
            && loader.count_entries() < MAX_ORDERED_ENTRIES
            && Instant::now() + search.timeout - search.timeout / ORDERING_TIMEOUT_SHARE < deadline;
        let selection = search.selections[0].clone();
        let absent_types = loader.inspect_robots(move |_, robots| selection.list_absent_types(robots)).await;
        let unknown_types = self.list_names_unknown_everywhere(sites, NameField::Type, absent_types).await?;
        let header = Arc::make_mut(&mut loader.header);
        header.unknown_types.clone_from(&unknown_types);
        let (from, to) =
            search.selections.iter().fold((i64::MAX, i64::MIN), |(from, to), it| (from.min(it.from), to.max(it.to)));
        header.confirm_registry(&self.state, self.is_state_confirmed, from, to);
        let mut answer = loader.finish(cbb_evidence::assemble_unordered).await?;

        let is_shared = sites.iter().all(|site| site.time_zone == sites[0].time_zone);
        let time_zone = if is_shared { &sites[0].time_zone } else { "UTC" };
        let mut fields = SearchFields::new(time_zone, outcome.reasons, outcome.is_timed_out, &answer);
        fields.warnings.extend((!outcome.has_robots).then(Warning::from_empty_selection));
        let filters = Vec::from_iter(search.selections.iter().zip(sites).map(|(selection, site)| {
            search.create_filter(selection, &site.list_zone_maps(selection.from, selection.to), &site.zones)
        }));
        self.name_unloaded_robots(&answer, &found_positions, &mut fields);
        // The replicas have tallied every payload, so what the evaluation of their matches tallies is discarded.
        let (mut counts, mut field_tally) = (outcome.counts, outcome.counted_fields);
        field_tally.add_tally(&outcome.scanned_fields.compute_total());
        while !outcome.deferred.is_empty() && !fields.timed_out {
            let batch = take_batch(&mut outcome.deferred, self.options.count_memory_entries() / MEMORY_SHARE);
            let answer = self.load_positions(sites[0], &batch).await?.finish(cbb_evidence::assemble_unordered).await?;
            self.name_unloaded_robots(&answer, &batch, &mut fields);
            let time_zones = Vec::from_iter(sites.iter().map(|site| site.time_zone.clone()));
            let (search, filters) = (search.clone(), filters.clone());
            let count_batch = move || {
                let matches = search.filter_events(
                    &answer,
                    &filters,
                    iter_events(&answer, &batch),
                    &mut fields,
                    &mut FieldTally::default(),
                )?;
                search.count_events(&matches, &time_zones, &mut counts).map(|()| (fields, counts))
            };
            (fields, counts) = self.platform.run_blocking(WorkClass::Query, count_batch).await?;
            fields.timed_out = !outcome.deferred.is_empty() && Instant::now() >= deadline;
        }
        let search = search.clone();
        let list_matches = move || {
            let mut matches = search.filter_events(
                &answer,
                &filters,
                iter_events(&answer, &positions),
                &mut fields,
                &mut FieldTally::default(),
            )?;
            let order = answer.sort_events(matches.iter().map(|(event, _)| event.id()));
            let ranks = BTreeMap::from_iter(order.into_iter().zip(0..));
            matches.sort_by_key(|(event, _)| ranks[&event.id()]);
            let count_found = |(group, window): &(Vec<Match>, Window)| {
                let members = BTreeSet::from_iter(iter_events(&answer, &collect_positions(group)).map(|it| it.id()));
                let found = matches.iter().filter(|(event, _)| members.contains(&event.id()));
                let scanned_count = found.clone().filter(|(event, _)| event.entry_interval().overlaps(*window)).count();
                found.count().min(scanned_count + 1)
            };
            let mut is_provisional = false;
            if let SearchOutput::Events { limit, is_newest_first } = search.output
                && !truncated_groups.is_empty()
            {
                if truncated_groups.iter().any(|group| count_found(group) <= limit) {
                    return Ok(Round::TooFewMatches);
                }
                let mut events = Vec::from_iter(matches.iter().map(|(event, _)| *event));
                if is_newest_first {
                    events.reverse();
                }
                let prefix = find_exact_prefix(&events, &outcome.best, outcome.min_omitted_hlc);
                if let Some(index) = prefix.uncertain_index.filter(|_| prefix.length < limit) {
                    fields.add_robot(events[index].robot(), Reason::TimeUnknown.as_str());
                    is_provisional = can_refine_order;
                }
            }
            fields.unknown_types = unknown_types;
            let list = search.create_list(fields, matches, counts, &field_tally);
            answer.mark_as_outer_context(list.get_ids());
            Ok(if is_provisional { Round::Provisional((answer, list)) } else { Round::Final((answer, list)) })
        };
        self.platform.run_blocking(WorkClass::Query, list_matches).await
    }

    async fn load_positions(&self, site: &Site, positions: &StreamSequences) -> Result<Loader<'_>, QueryError> {
        // No robot is in the site at this time, so the entries are loaded without any coverage.
        let mut loader = Loader::new(self, site, Selection::new(&site.name, i64::MIN, i64::MIN));
        let mut entries = EntrySet::default();
        for (stream, sequences) in positions {
            sequences.get_ranges().iter().for_each(|range| entries.insert(stream.chain, *range, u32::MAX));
        }
        loader.load_entries(entries).await?;
        loader.load_cited_records().await?;
        Ok(loader)
    }

    /// Names in `fields` each robot of which `answer` lacks one of `positions`, although a replica found it.
    fn name_unloaded_robots(&self, answer: &Answer, positions: &StreamSequences, fields: &mut SearchFields) {
        for (stream, sequences) in positions {
            let Some(robot) = self.state.robots.get(stream.robot) else { continue };
            let is_loaded =
                |sequence| answer.find_events(&robot.name, sequence).iter().any(|it| it.chain() == stream.chain);
            if !answer.get_header().is_fork_absence_confirmed
                || !sequences.get_ranges().iter().all(|range| (range.first..=range.last).all(is_loaded))
            {
                fields.add_robot(&robot.name, Reason::ReplicasUnavailable.as_str());
            }
        }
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
            if !sites.iter().any(|site| history.iter().any(|it| it.site == site.id)) {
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
