//! Finds or counts the events of a time range that match a filter, in one site or several.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_causality::{Area, Presence, ZoneMap};
use cbb_convert::PayloadFormat;
use cbb_evidence::{Answer, Event, Reason, RobotRecord, SchemaIndex, Selection, describe_unknown_types};
use cbb_format::{SequenceRange, SequenceSet};
use cbb_warning::{Warning, WarningKind, format_count, format_names, is_complete};
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::sync::watch;

use crate::matching::count::{CountField, CountTable, Counter, Counts, MatchCounts};
use crate::matching::field_statistics::{FieldCounts, FieldStatistics};
use crate::matching::filter::{EventFilter, SiteFilter, collect_poses, locate_in_sites, parse_selected_paths};
use crate::matching::fixed_machines::FixedMachines;
use crate::matching::pose_tracks::BundleEntries;
use crate::{EventList, QueryError};

/// The most events that one search returns.
const MAX_MATCH_COUNT: usize = 10_000;
/// A search that reaches this timeout returns its matches so far, and reports that it has not finished.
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
pub(crate) struct UnsearchedRobot {
    robot: String,
    /// A [`Reason`], `redacted` or `not_in_bundle`.
    reason: &'static str,
}

#[derive(Default, Serialize)]
pub(crate) struct SearchFields {
    pub(crate) time_zone: String,
    pub(crate) sites: Vec<String>,
    /// Whether there are more matches than the limit.
    pub(crate) truncated: bool,
    /// Whether the search ended before it had read the whole range.
    pub(crate) timed_out: bool,
    /// Whether a warning says that a match can be missing.
    incomplete: bool,
    pub(crate) warnings: Vec<Warning>,
    pub(crate) unknown_types: Vec<String>,
    pub(crate) possibly_incomplete: Vec<UnsearchedRobot>,
    /// The robots that were out of service in some part of the range, and lack nothing else.
    pub(crate) suspended: Vec<String>,
    /// The robots with an event that would match if it is in the area, which nothing shows.
    #[serde(skip)]
    pub(crate) unlocated_robots: BTreeSet<String>,
    #[serde(flatten)]
    pub(crate) counts: Option<Counts>,
    #[serde(flatten)]
    field_counts: Option<FieldCounts>,
    event_sites: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    event_fields: Vec<Box<RawValue>>,
}

impl SearchFields {
    pub(crate) fn new(time_zone: &str, reasons: BTreeMap<String, Reason>, timed_out: bool, answer: &Answer) -> Self {
        let warnings = answer.get_header().list_warnings();
        let mut fields = Self { time_zone: time_zone.into(), timed_out, warnings, ..Self::default() };
        reasons.iter().for_each(|(robot, reason)| fields.add_robot(robot, reason.as_str()));
        fields
    }

    /// Names `robot` as possibly incomplete, unless it already has another reason than `not_sealed`, which every
    /// range up to the present has.
    pub(crate) fn add_robot(&mut self, robot: &str, reason: &'static str) {
        let listed = &mut self.possibly_incomplete;
        match listed.binary_search_by_key(&robot, |span| &span.robot) {
            Err(index) => listed.insert(index, UnsearchedRobot { robot: robot.into(), reason }),
            Ok(index) if listed[index].reason == Reason::NotSealed.as_str() => listed[index].reason = reason,
            Ok(_) => {}
        }
    }

    fn lacks_replicas(&self) -> bool {
        self.possibly_incomplete.iter().any(|robot| robot.reason == Reason::ReplicasUnavailable.as_str())
    }

    /// Completes `warnings` from the other fields, and sets `incomplete`.
    fn add_warnings(&mut self) {
        // The header of the answer knows only the shards of the loaded matches, and a count loads few or none.
        let fork_warning = Warning::from_unconfirmed_fork_absence();
        if self.lacks_replicas() && !self.warnings.contains(&fork_warning) {
            self.warnings.push(fork_warning);
        }
        if self.timed_out {
            let message = "The search timed out. Narrow the range, name a robot or a type, or raise the timeout.";
            self.warnings.push(Warning::new(WarningKind::TimedOut, message));
        }
        let (unsealed_robots, other_robots): (Vec<_>, Vec<_>) =
            self.possibly_incomplete.iter().partition(|robot| robot.reason == Reason::NotSealed.as_str());
        for (kind, state, robots) in [
            (WarningKind::RobotsIncomplete, "incomplete", other_robots),
            (WarningKind::RobotsNotSealed, "not sealed up to the end of the range", unsealed_robots),
        ] {
            let count = format_count(robots.len() as u64, "robot");
            let label = format!("The record of {count} is {state}, so there may be further matches");
            let names = Vec::from_iter(robots.iter().map(|row| format!("{} ({})", row.robot, row.reason)));
            self.warnings.extend(Warning::from_names(kind, &label, &names));
        }
        let label =
            "These robots have events of an unknown location that can be further matches, and that a query lists";
        let names = Vec::from_iter(&self.unlocated_robots);
        self.warnings.extend(Warning::from_names(WarningKind::UnlocatedRobotsOmitted, label, &names));
        self.warnings.extend(cbb_evidence::describe_suspended_robots(&self.suspended));
        self.warnings.extend(describe_unknown_types(&self.unknown_types));
        if let Some(count @ 1..) = self.counts.as_ref().map(|counts| counts.uncertain_count) {
            let count = format_count(count, "counted event");
            let message = format!("The time bounds of {count} extend past the range, or into another period.");
            self.warnings.push(Warning::new(WarningKind::TimeUncertain, message));
        }
        self.incomplete = !is_complete(&self.warnings);
    }
}

/// A loaded match.
pub(crate) struct FoundEvent<'a> {
    pub(crate) event: Event<'a>,
    /// An index of the search's selections.
    pub(crate) site_index: usize,
    /// The result of [`EventFilter::encode_fields`].
    pub(crate) fields: Option<String>,
}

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
            fixed_machines: FixedMachines::default(),
            is_urgent,
            include_system: selection.include_system,
            text,
            fields: fields.iter().map(|text| text.parse()).collect::<Result<_, _>>()?,
            selected_paths: Vec::new(),
        };
        Ok(Self { selections, filter, output, timeout: DEFAULT_TIMEOUT, progress: watch::Sender::new(0) })
    }

    /// Returns the fields at `paths` with each match.
    pub fn select_fields(&mut self, paths: &[String]) -> Result<(), QueryError> {
        self.filter.selected_paths = parse_selected_paths(paths)?;
        Ok(())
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

    /// Returns the conditions of the selection at `index`, with its zones and its circle drawn on `maps`.
    /// `known_zones` are names that the site's events have. `records` include the site's fixed machines.
    pub(crate) fn create_site_filter(
        &self,
        index: usize,
        (time_zone, clock_error_bound_ns): (&str, i64),
        maps: &[Arc<ZoneMap>],
        known_zones: &BTreeSet<String>,
        records: impl Iterator<Item = impl Borrow<RobotRecord>>,
    ) -> SiteFilter {
        let selection = &self.selections[index];
        let area = Area { zones: &selection.zones, circle: selection.near, maps, is_normalized: true };
        let regions = area.list_regions();
        let fixed_machines = FixedMachines::new(&selection.site, &regions, records);
        let regions = regions.iter().map(|region| region.to_search_region(known_zones)).collect();
        SiteFilter {
            index,
            name: selection.site.clone(),
            time_zone: time_zone.to_owned(),
            clock_error_bound_ns,
            window: selection.window(),
            robots: selection.robots.clone(),
            area: (selection.zones.clone(), selection.near),
            filter: EventFilter { regions, fixed_machines, ..self.filter.clone() },
        }
    }

    /// Searches the listed events of a bundle's `answer`.
    pub fn answer_from(&self, answer: &Answer) -> Result<EventList, QueryError> {
        if !answer.get_header().path.is_empty() {
            return Err(QueryError::InvalidInput(
                "a path proof has no window to search; `cbb query` lists its steps".into(),
            ));
        }
        // The bundle's area selected its robots; this search's area filters their events.
        let outer = Selection { zones: Vec::new(), near: None, ..answer.get_header().selection.clone() };
        self.selections[0].check_inside(&outer).map_err(|error| QueryError::InvalidInput(error.to_string()))?;
        let Selection { zones, near, .. } = self.selections[0].clone();
        answer.check_zone_names(&zones).map_err(|error| QueryError::InvalidInput(error.to_string()))?;
        let is_in_area = Selection { zones, near, ..outer }.check_inside(&answer.get_header().selection).is_ok();
        self.search_bundle(answer, is_in_area, None)
    }

    /// Like [`Self::answer_from`] without an area, also for a selection of which the bundle has only context.
    pub fn search_listed_events(&self, answer: &Answer) -> Result<EventList, QueryError> {
        let (selection, own_selection) = (&self.selections[0], &answer.get_header().selection);
        let robots =
            selection.robots.iter().filter(|robot| answer.get_summary().selected.binary_search(robot).is_err());
        let types = selection.types.iter().filter(|event_type| !own_selection.accepts_type(event_type));
        let names = Vec::from_iter(robots.chain(types));
        let message =
            format!("This bundle does not select {}, so only its context was searched.", format_names(&names));
        let warning = (!names.is_empty()).then(|| Warning::new(WarningKind::OutsideBundle, message));
        self.search_bundle(answer, false, warning)
    }

    /// `is_in_area` says that no robot outside the bundle's area can have a match.
    fn search_bundle(
        &self,
        answer: &Answer,
        is_in_area: bool,
        warning: Option<Warning>,
    ) -> Result<EventList, QueryError> {
        let (header, selection) = (answer.get_header(), &self.selections[0]);
        let spans = (answer.get_summary().incomplete.iter()).filter(|span| {
            selection.accepts_robot(&span.robot) && span.from <= selection.to && selection.from <= span.to
        });
        let reasons = spans.map(|span| (span.robot.clone(), span.reason)).collect();
        let mut fields = SearchFields::new(&header.site.time_zone, reasons, false, answer);
        fields.warnings.extend(warning);
        let summary = answer.get_summary();
        fields.warnings.extend(summary.warnings.iter().find(|warning| warning.kind == WarningKind::NoRobots).cloned());
        for robot in
            summary.covered.iter().chain(&summary.suspended).chain(summary.incomplete.iter().map(|span| &span.robot))
        {
            if !is_in_area && selection.accepts_robot(robot) && summary.selected.binary_search(robot).is_err() {
                fields.add_robot(robot, "not_in_bundle");
            }
        }
        let suspensions = (summary.suspensions.iter())
            .filter(|suspension| {
                selection.accepts_robot(&suspension.robot)
                    && suspension.from <= selection.to
                    && selection.from <= suspension.to
            })
            .filter(|span| fields.possibly_incomplete.iter().all(|row| row.robot != span.robot));
        fields.suspended = Vec::from_iter(BTreeSet::from_iter(suspensions.map(|span| span.robot.clone())));
        fields.unknown_types = selection.list_absent_types(answer.get_robots());
        let clocks = (&*header.site.time_zone, header.site.clock_error_bound_ns);
        let records = answer.get_robots().iter().map(|robot| robot.get_record());
        let sites = [self.create_site_filter(0, clocks, &header.maps, &BTreeSet::new(), records)];
        let mut statistics = FieldStatistics::default();
        let events = answer.events().filter(|event| selection.accepts_robot(event.robot()));
        let (matches, mut counts) =
            (filter_events(answer, &sites, events, &mut fields, &mut statistics)?, CountTable::default());
        if let SearchOutput::Counts(count_fields) = &self.output {
            let (counter, mut partial_counts) =
                (Counter::new(count_fields, &sites[0]), BTreeMap::<_, MatchCounts>::new());
            for FoundEvent { event, .. } in &matches {
                let zone = event.zone().unwrap_or_default();
                counter.add_event(
                    partial_counts.entry(event.robot()).or_default(),
                    event.event_type(),
                    zone,
                    event.interval(),
                );
            }
            partial_counts.into_iter().try_for_each(|(robot, statistics)| {
                counts.add_counts(count_fields, &selection.site, robot, statistics)
            })?;
        }
        Ok(self.create_list(fields, matches, counts, &statistics))
    }

    /// `matches` are in causal order.
    pub(crate) fn create_list(
        &self,
        mut fields: SearchFields,
        mut matches: Vec<FoundEvent<'_>>,
        counts: CountTable,
        statistics: &FieldStatistics,
    ) -> EventList {
        match &self.output {
            &SearchOutput::Events { limit, is_newest_first } => {
                if is_newest_first {
                    matches.reverse();
                }
                fields.truncated |= matches.len() > limit;
                matches.truncate(limit);
            }
            SearchOutput::Counts(count_fields) => {
                matches.clear();
                fields.counts = Some(counts.into_counts(count_fields));
            }
        }
        if self.filter.reads_fields() {
            let (field_counts, warnings) = statistics.describe_fields(&self.filter.list_paths());
            fields.field_counts = Some(field_counts);
            fields.warnings.extend(warnings);
        }
        fields.warnings.extend(statistics.describe_deferred_payloads());
        fields.add_warnings();
        fields.sites = self.selections.iter().map(|selection| selection.site.clone()).collect();
        fields.event_sites = matches.iter().map(|found| fields.sites[found.site_index].clone()).collect();
        let objects = matches.iter_mut().filter_map(|found| found.fields.take());
        fields.event_fields = objects.map(|object| RawValue::from_string(object).unwrap_or_default()).collect();
        EventList {
            lacks_replicas: fields.lacks_replicas(),
            ..EventList::new(&fields, "events", matches.iter().map(|found| found.event.id()).collect())
        }
    }
}

/// Returns those of `events` that match in one of `sites`, by the schemas that `answer` has.
/// It names in `fields` each robot of which a payload that it needs is withheld, and counts the others in `statistics`.
pub(crate) fn filter_events<'a>(
    answer: &'a Answer,
    sites: &[SiteFilter],
    events: impl Iterator<Item = Event<'a>>,
    fields: &mut SearchFields,
    statistics: &mut FieldStatistics,
) -> Result<Vec<FoundEvent<'a>>, QueryError> {
    let (mut matches, mut payloads, mut formats) = (Vec::new(), answer.payload_reader(), BTreeMap::new());
    let schemas = if sites[0].filter.reads_fields() { SchemaIndex::new(answer) } else { SchemaIndex::default() };
    let mut poses = collect_poses(answer, sites);
    if sites.iter().any(|site| site.filter.has_shape()) {
        let mut sequences = BTreeMap::<_, SequenceSet>::new();
        for event in answer.loaded_events() {
            sequences.entry(event.chain()).or_default().insert(SequenceRange::new(event.sequence(), event.sequence()));
        }
        let header = answer.get_header();
        let has_next_poses = header.gathered_selection.as_ref().unwrap_or(&header.selection).has_area();
        poses.bundle = Some(BundleEntries { sequences, has_next_poses });
    }
    for event in events {
        let Some((site_index, presence)) = locate_in_sites(sites, &event, &poses) else { continue };
        let (filter, schema_id) = (&sites[site_index].filter, schemas.find_entry(answer, &event));
        if let Some(id) = schema_id.filter(|id| !formats.contains_key(id)) {
            let schema = payloads.read(&answer.get_event_by_id(id))?;
            formats.insert(id, schema.map_or(PayloadFormat::Unknown, PayloadFormat::from_schema_entry));
        }
        let format = schema_id.map_or(&PayloadFormat::Json, |id| &formats[&id]);
        let payload = if filter.needs_payload() { payloads.read(&event)? } else { Some(&[][..]) };
        if presence == Presence::Unknown {
            let can_match = filter.can_match_payload(event.event_type(), payload, format);
            fields.unlocated_robots.extend(can_match.then(|| event.robot().to_owned()));
            continue;
        }
        let values = match payload {
            Some(payload) => filter.match_payload(event.event_type(), payload, format, statistics),
            None => {
                fields.add_robot(event.robot(), "redacted");
                filter.match_absent_payload()
            }
        };
        matches.extend(values.map(|values| FoundEvent { event, site_index, fields: filter.encode_fields(&values) }));
    }
    Ok(matches)
}
