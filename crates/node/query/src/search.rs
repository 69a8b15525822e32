//! Finds or counts the events of a time range that match a filter, in one site or several.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_causality::{Area, Region, ZoneMap};
use cbb_control_state::Site;
use cbb_evidence::{Answer, Event, Reason, Selection};
use cbb_format::SequenceRange;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::count::{CountField, CountTable, Counter, Counts};
use crate::filter::EventFilter;
use crate::loader::{EntrySet, Loader};
use crate::messages::NameField;
use crate::session::Session;
use crate::site_scan::ScanOutcome;
use crate::{EventList, QueryError};

/// The most events that one search returns.
const MAX_MATCH_COUNT: usize = 10_000;
/// A search that has not finished by its timeout returns what it has, and says so.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);

/// What a search returns.
#[derive(Clone, Debug)]
pub enum SearchOutput {
    /// The first or last matches.
    Events {
        /// The most matches that are returned.
        limit: usize,
        /// Whether those are the last ones.
        is_newest_first: bool,
    },
    /// The number of matches for each combination of values of these fields.
    Counts(Vec<CountField>),
}

/// A search for single events.
#[derive(Clone, Debug)]
pub struct Search {
    /// One element per site. They differ only in their site and their window.
    pub(crate) selections: Vec<Selection>,
    /// The conditions that do not depend on a site's map.
    filter: EventFilter,
    pub(crate) output: SearchOutput,
    pub(crate) timeout: Duration,
    /// The scanned part of the range, in percent.
    pub(crate) progress: watch::Sender<u8>,
}

/// A robot whose matches may be missing.
#[derive(Serialize)]
struct UnsearchedRobot {
    robot: String,
    reason: Reason,
}

#[derive(Default, Serialize)]
struct SearchFields {
    time_zone: String,
    sites: Vec<String>,
    /// Whether there are more matches than the limit.
    truncated: bool,
    /// Whether the search ended before it had read the whole range.
    timed_out: bool,
    /// Whether anything is known that could hide a match.
    incomplete: bool,
    unknown_types: Vec<String>,
    possibly_incomplete: Vec<UnsearchedRobot>,
    #[serde(flatten)]
    counts: Option<Counts>,
    event_sites: Vec<String>,
}

impl SearchFields {
    fn new(time_zone: &str, reasons: BTreeMap<String, Reason>, timed_out: bool, answer: &Answer) -> Self {
        Self {
            time_zone: time_zone.into(),
            timed_out,
            incomplete: timed_out || !reasons.is_empty() || !answer.get_header().is_registry_confirmed,
            possibly_incomplete: reasons.into_iter().map(|(robot, reason)| UnsearchedRobot { robot, reason }).collect(),
            ..Self::default()
        }
    }
}

/// A match, and its site.
type SiteEvent<'a> = (Event<'a>, &'a str);

impl Search {
    /// Creates a search for the events of `selections` that meet the conditions. Their zones and
    /// circle apply to each event.
    pub fn new(
        selections: Vec<Selection>,
        text: Option<String>,
        fields: &[String],
        is_urgent: bool,
        output: SearchOutput,
    ) -> Result<Self, QueryError> {
        if let SearchOutput::Events { limit, .. } = output
            && !(1..=MAX_MATCH_COUNT).contains(&limit)
        {
            return Err(QueryError::InvalidInput(format!("limit {limit} is outside 1 to {MAX_MATCH_COUNT}")));
        }
        let selection = selections.first().ok_or_else(|| QueryError::NotFound("there is no site to search".into()))?;
        selection.validate().map_err(|error| QueryError::InvalidInput(error.to_string()))?;
        if selections.len() > 1 && selection.near.is_some() {
            return Err(QueryError::InvalidInput("near needs a site, because each has its own coordinates".into()));
        }
        let filter = EventFilter {
            types: selection.types.clone(),
            regions: Vec::new(),
            is_urgent,
            include_system: selection.include_system,
            text,
            fields: fields.iter().map(|text| text.parse()).collect::<Result<_, _>>()?,
        };
        Ok(Self { selections, filter, output, timeout: DEFAULT_TIMEOUT, progress: watch::Sender::new(0) })
    }

    /// Sets the time after which the search returns what it has.
    pub fn set_timeout(&mut self, timeout: Duration) -> Result<(), QueryError> {
        if timeout.is_zero() || timeout > MAX_TIMEOUT {
            return Err(QueryError::InvalidInput(format!("timeout {timeout:?} is outside 1s to {MAX_TIMEOUT:?}")));
        }
        self.timeout = timeout;
        Ok(())
    }

    /// Returns a receiver of the scanned part of the range, in percent. Its first change is the start of the scan.
    pub fn subscribe_to_progress(&self) -> watch::Receiver<u8> {
        self.progress.subscribe()
    }

    /// Returns the conditions, with the zones and the circle of `selection` drawn on `maps`.
    pub(crate) fn create_filter(&self, selection: &Selection, maps: &[Arc<ZoneMap>]) -> EventFilter {
        let area = Area { zones: &selection.zones, circle: selection.near, maps };
        EventFilter {
            regions: area.list_regions().iter().map(Region::to_event_region).collect(),
            ..self.filter.clone()
        }
    }

    /// Searches the listed events of a bundle's `answer`.
    pub fn answer_from(&self, answer: &Answer) -> Result<EventList, QueryError> {
        // The bundle's area selected its robots; this search's area filters their events.
        let outer = Selection { zones: Vec::new(), near: None, ..answer.get_header().selection.clone() };
        self.selections[0].check_inside(&outer).map_err(|error| QueryError::InvalidInput(error.to_string()))?;
        self.search_listed_events(answer)
    }

    /// Like [`Self::answer_from`], also for a selection of which the bundle has only context.
    pub fn search_listed_events(&self, answer: &Answer) -> Result<EventList, QueryError> {
        let (header, selection) = (answer.get_header(), &self.selections[0]);
        let spans = answer.get_summary().incomplete.iter().filter(|span| selection.accepts_robot(&span.robot));
        let reasons = spans.map(|span| (span.robot.clone(), span.reason)).collect();
        let mut fields = SearchFields::new(&header.site.time_zone, reasons, false, answer);
        fields.unknown_types = selection.list_absent_types(answer.get_robots());
        let matches = self.filter_events(answer, &[self.create_filter(selection, &header.maps)], answer.events())?;
        let mut counts = CountTable::default();
        if let SearchOutput::Counts(count_fields) = &self.output {
            let counter = Counter::new(count_fields, &header.site.time_zone, selection.window());
            let mut tallies = BTreeMap::new();
            for (event, _) in &matches {
                let tally = tallies.entry(event.robot()).or_default();
                counter.add_event(tally, event.event_type(), event.zone().unwrap_or_default(), event.interval());
            }
            for (robot, tally) in tallies {
                counts.add_tally(count_fields, &selection.site, robot, tally)?;
            }
        }
        Ok(self.create_list(fields, matches, counts))
    }

    /// Returns those of `events` that match. `filters` has one element per selection.
    fn filter_events<'a>(
        &'a self,
        answer: &'a Answer,
        filters: &[EventFilter],
        events: impl Iterator<Item = Event<'a>>,
    ) -> Result<Vec<SiteEvent<'a>>, QueryError> {
        let (mut matches, mut payloads) = (Vec::new(), answer.payload_reader());
        for event in events {
            let (zone, interval) = (event.zone().unwrap_or_default(), event.interval());
            let site = self.selections.iter().zip(filters).find(|(selection, filter)| {
                interval.overlaps(selection.window())
                    && event.robot_record().iter_sites(interval).any(|site| site == selection.site)
                    && selection.accepts_robot(event.robot())
                    && filter.matches_header(event.event_type(), zone, event.pose(), event.is_urgent())
            });
            if let Some((selection, filter)) = site
                && (!filter.needs_payload() || payloads.read(&event)?.is_some_and(|it| filter.matches_payload(it)))
            {
                matches.push((event, &*selection.site));
            }
        }
        Ok(matches)
    }

    /// `matches` are in causal order.
    fn create_list(&self, mut fields: SearchFields, mut matches: Vec<SiteEvent<'_>>, counts: CountTable) -> EventList {
        match &self.output {
            &SearchOutput::Events { limit, is_newest_first } => {
                if is_newest_first {
                    matches.reverse();
                }
                fields.truncated = matches.len() > limit;
                matches.truncate(limit);
            }
            SearchOutput::Counts(count_fields) => {
                matches.clear();
                fields.counts = Some(counts.into_counts(count_fields));
            }
        }
        fields.sites = self.selections.iter().map(|selection| selection.site.clone()).collect();
        fields.event_sites = matches.iter().map(|(_, site)| (*site).to_owned()).collect();
        EventList::new(&fields, "events", matches.iter().map(|(event, _)| event.id()).collect())
    }
}

impl Session {
    pub(crate) async fn search(&self, search: &Search) -> Result<(Answer, EventList), QueryError> {
        let sites = self.resolve_sites(&search.selections).await?;
        let deadline = Instant::now() + search.timeout;
        let mut candidate_count = match search.output {
            // One match beyond the limit shows that there are more.
            SearchOutput::Events { limit, .. } => limit + 1,
            SearchOutput::Counts(_) => 0,
        };
        loop {
            let outcome = self.scan_sites(search, candidate_count, deadline).await?;
            if let Some(result) = self.load_matches(search, &sites, outcome).await? {
                return Ok(result);
            }
            candidate_count *= 4;
        }
    }

    /// Lists the matches among the candidates of `outcome`, which replicas chose by their estimates of times.
    /// Returns `None` if there can be further candidates, and too many of these lie outside the window.
    async fn load_matches(
        &self,
        search: &Search,
        sites: &[&Site],
        outcome: ScanOutcome,
    ) -> Result<Option<(Answer, EventList)>, QueryError> {
        let has_more_candidates = outcome.best.matches.len() == outcome.best.limit && !outcome.is_timed_out;
        // No robot is in the site at this time, so the matches are loaded without any coverage.
        let mut loader = Loader::new(self, sites[0], Selection::new(&sites[0].name, i64::MIN, i64::MIN));
        let (mut entries, mut positions) = (EntrySet::default(), BTreeSet::new());
        for found in &outcome.best.matches {
            entries.insert(found.stream.chain, SequenceRange::new(found.sequence, found.sequence), u32::MAX);
            positions.insert((found.stream.chain, found.sequence));
        }
        loader.load_entries(entries).await?;
        loader.load_cited_records().await?;
        let selection = search.selections[0].clone();
        let absent_types = loader.inspect_robots(move |_, robots| selection.list_absent_types(robots)).await;
        let unknown_types = self.list_names_unknown_everywhere(sites, NameField::Type, absent_types).await?;
        Arc::make_mut(&mut loader.header).unknown_types.clone_from(&unknown_types);
        let answer = loader.finish(cbb_evidence::assemble).await?;

        let is_shared = sites.iter().all(|site| site.time_zone == sites[0].time_zone);
        let time_zone = if is_shared { &sites[0].time_zone } else { "UTC" };
        let fields = SearchFields::new(time_zone, outcome.reasons, outcome.is_timed_out, &answer);
        let filters = Vec::from_iter(search.selections.iter().zip(sites).map(|(selection, site)| {
            search.create_filter(selection, &site.list_zone_maps(selection.from, selection.to))
        }));
        let (search, counts) = (search.clone(), outcome.counts);
        let list_matches = move || {
            let events = answer.loaded_events().filter(|event| positions.contains(&(event.chain(), event.sequence())));
            let matches = search.filter_events(&answer, &filters, events)?;
            if has_more_candidates
                && matches!(search.output, SearchOutput::Events { limit, .. } if matches.len() <= limit)
            {
                return Ok(None);
            }
            let list = search.create_list(SearchFields { unknown_types, ..fields }, matches, counts);
            Ok(Some((answer, list)))
        };
        self.engine.platform.run_blocking(cbb_platform::WorkClass::Query, list_matches).await
    }

    pub(crate) fn find_permitted_site(&self, name: &str) -> Result<&Site, QueryError> {
        if !self.sites.contains(name) {
            return Err(QueryError::OutsideScope);
        }
        let site = self.state.sites.get_by_name(name).map(|site| &**site);
        site.ok_or_else(|| QueryError::NotFound(format!("unknown site {name:?}")))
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
        let unmapped = zones.iter().filter(|zone| !sites.iter().any(|site| site.zones.contains(*zone)));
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
