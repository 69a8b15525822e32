//! Finds the events of a time range that match a filter.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_causality::{Area, Region, ZoneMap};
use cbb_control_state::{Robot, Shard};
use cbb_evidence::{Answer, Event, EventId, Reason, RobotRecord, Selection, SiteScope, Window};
use cbb_format::{RobotId, SequenceRange, StreamClass, StreamKey};
use futures::future::try_join_all;
use serde::Serialize;
use tokio::time::Instant;

use crate::filter::EventFilter;
use crate::loader::{EntrySet, Loader};
use crate::messages::Scope;
use crate::revocation::Revocations;
use crate::scan::{BestMatches, Scan, ScannedRobot, StreamScan};
use crate::session::Session;
use crate::{EventList, QueryError};

/// The most events that one search returns.
pub const MAX_MATCH_COUNT: usize = 10_000;
/// A search that has not finished by then returns what it has, and says so.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

/// A search for single events.
#[derive(Clone, Debug)]
pub struct Search {
    selection: Selection,
    filter: EventFilter,
    limit: usize,
    is_newest_first: bool,
}

/// A robot whose matches may be missing.
#[derive(Serialize)]
struct UnsearchedRobot {
    robot: String,
    reason: Reason,
}

#[derive(Serialize)]
struct SearchFields<'a> {
    time_zone: &'a str,
    /// Whether there are more matches than the limit.
    truncated: bool,
    /// Whether the search ended before it had read the whole range.
    timed_out: bool,
    unknown_types: Vec<String>,
    possibly_incomplete: Vec<UnsearchedRobot>,
}

/// The outcome of scanning one shard.
struct ShardScan {
    best: BestMatches,
    reasons: BTreeMap<RobotId, Reason>,
    is_timed_out: bool,
}

impl Search {
    /// Creates a search for the first or last `limit` events of `selection` that meet the
    /// conditions. The selection's zones and circle apply to each event.
    pub fn new(
        selection: Selection,
        text: Option<String>,
        fields: &[String],
        is_urgent: bool,
        limit: usize,
        is_newest_first: bool,
    ) -> Result<Self, QueryError> {
        if !(1..=MAX_MATCH_COUNT).contains(&limit) {
            return Err(QueryError::InvalidInput(format!("limit {limit} is outside 1 to {MAX_MATCH_COUNT}")));
        }
        let filter = EventFilter {
            types: selection.types.clone(),
            regions: Vec::new(),
            is_urgent,
            include_system: selection.include_system,
            text,
            fields: fields.iter().map(|text| text.parse()).collect::<Result<_, _>>()?,
        };
        Ok(Self { selection, filter, limit, is_newest_first })
    }

    /// Returns this search with its zones and circle drawn on `maps`.
    fn apply_maps(&self, maps: &[Arc<ZoneMap>]) -> Self {
        let area = Area { zones: &self.selection.zones, circle: self.selection.near, maps };
        let regions = area.list_regions().iter().map(Region::to_event_region).collect();
        Self { filter: EventFilter { regions, ..self.filter.clone() }, ..self.clone() }
    }

    /// Searches the listed events of a bundle's `answer`.
    pub fn answer_from(&self, answer: &Answer) -> Result<EventList, QueryError> {
        // The bundle's area selected its robots; this search's area filters their events.
        let outer = Selection { zones: Vec::new(), near: None, ..answer.get_header().selection.clone() };
        self.selection.check_inside(&outer).map_err(|error| QueryError::InvalidInput(error.to_string()))?;
        let spans = answer.get_summary().incomplete.iter().filter(|span| self.selection.accepts_robot(&span.robot));
        let reasons: BTreeMap<_, _> = spans.map(|span| (span.robot.clone(), span.reason)).collect();
        let ids = self.apply_maps(&answer.get_header().maps).filter_events(answer, answer.events())?;
        Ok(self.create_list(answer, ids, reasons, false, self.selection.list_absent_types(answer.get_robots())))
    }

    fn filter_events<'a>(
        &self,
        answer: &'a Answer,
        events: impl Iterator<Item = Event<'a>>,
    ) -> Result<Vec<EventId>, QueryError> {
        let (mut ids, mut payloads) = (Vec::new(), answer.payload_reader());
        for event in events {
            let is_match = event.interval().overlaps(self.selection.window())
                && event.robot_record().iter_sites(event.interval()).any(|site| site == self.selection.site)
                && self.selection.accepts_robot(event.robot())
                && self.filter.matches_header(
                    event.event_type(),
                    event.zone().unwrap_or_default(),
                    event.pose(),
                    event.is_urgent(),
                )
                && (!self.filter.needs_payload()
                    || payloads.read(&event)?.is_some_and(|payload| self.filter.matches_payload(payload)));
            ids.extend(is_match.then(|| event.id()));
        }
        Ok(ids)
    }

    /// `ids` are in causal order.
    fn create_list(
        &self,
        answer: &Answer,
        mut ids: Vec<EventId>,
        reasons: BTreeMap<String, Reason>,
        timed_out: bool,
        unknown_types: Vec<String>,
    ) -> EventList {
        if self.is_newest_first {
            ids.reverse();
        }
        let fields = SearchFields {
            time_zone: &answer.get_header().site.time_zone,
            truncated: ids.len() > self.limit,
            timed_out,
            unknown_types,
            possibly_incomplete: reasons.into_iter().map(|(robot, reason)| UnsearchedRobot { robot, reason }).collect(),
        };
        ids.truncate(self.limit);
        EventList::new(&fields, "events", ids)
    }
}

impl Session {
    pub(crate) async fn search(&self, search: &Search) -> Result<(Answer, EventList), QueryError> {
        // One match beyond the limit shows that there are more.
        let mut candidate_count = search.limit + 1;
        loop {
            if let Some(result) = self.search_candidates(search, candidate_count).await? {
                return Ok(result);
            }
            candidate_count *= 4;
        }
    }

    /// Searches among the best `candidate_count` entries by the replicas' estimates of their times.
    /// Returns `None` if there can be further candidates, and too many of these lie outside the window.
    async fn search_candidates(
        &self,
        search: &Search,
        candidate_count: usize,
    ) -> Result<Option<(Answer, EventList)>, QueryError> {
        let selection = &search.selection;
        let site = self.resolve_selection(selection).await?;
        let search = &search.apply_maps(&site.list_zone_maps(selection.from, selection.to));
        // No robot is in the site at this time, so the matches are loaded without any coverage.
        let mut loader = Loader::new(self, site, Selection::new(&site.name, i64::MIN, i64::MIN));
        let robots = (self.state.robots.iter_site(site.id)).filter(|robot| {
            robot.can_have_events_in(site.id, selection.from, selection.to) && selection.accepts_robot(&robot.name)
        });
        // A robot that moved is scanned only while it was in the site, so that no other match fills the limit.
        let (site_scope, mut robots_by_window) = (SiteScope::Sites([site.name.clone()].into()), BTreeMap::new());
        for robot in robots {
            let record = RobotRecord::from_placements(&self.state, robot);
            for Window { from, to } in site_scope.list_windows(&record, selection.window()) {
                robots_by_window.entry((from, to)).or_insert_with(Vec::new).push((robot.clone(), ()));
            }
        }
        let groups = robots_by_window.into_iter().flat_map(|((from, to), robots)| {
            let scope = Scope { window: Window { from, to }, ..loader.scope.clone() };
            self.group_by_shard(robots).into_iter().map(move |(shard, robots)| (shard, robots, scope.clone()))
        });
        let mut best =
            BestMatches { matches: Vec::new(), limit: candidate_count, is_newest_first: search.is_newest_first };
        let scans =
            groups.map(|(shard, robots, scope)| self.scan_shard(shard, robots, scope, &search.filter, best.clone()));
        let (mut reasons, mut is_timed_out) = (BTreeMap::new(), false);
        for scan in try_join_all(scans.collect::<Vec<_>>()).await? {
            best.add(scan.best.matches);
            is_timed_out |= scan.is_timed_out;
            reasons.extend(scan.reasons.into_iter().filter_map(|(id, reason)| {
                let robot = self.state.robots.get(id)?;
                // A robot that was not in service need not have recorded anything.
                let is_expected = robot.was_in_site(site.id, selection.from, selection.to);
                (is_expected || reason != Reason::NotSealed).then(|| (robot.name.clone(), reason))
            }));
        }

        let mut entries = EntrySet::default();
        for found in &best.matches {
            entries.insert(found.stream.chain, SequenceRange::new(found.sequence, found.sequence), u32::MAX);
        }
        loader.load_entries(entries).await?;
        loader.load_cited_records().await?;
        self.note_unknown_types(&mut loader, selection.clone()).await?;
        let answer = loader.finish(cbb_evidence::assemble).await?;
        let positions: BTreeSet<_> = best.matches.iter().map(|found| (found.stream.chain, found.sequence)).collect();
        let search = search.clone();
        let list_matches = move || {
            let events = answer.loaded_events().filter(|event| positions.contains(&(event.chain(), event.sequence())));
            let ids = search.filter_events(&answer, events)?;
            if ids.len() <= search.limit && best.matches.len() == candidate_count && !is_timed_out {
                return Ok(None);
            }
            let list =
                search.create_list(&answer, ids, reasons, is_timed_out, answer.get_header().unknown_types.clone());
            Ok(Some((answer, list)))
        };
        self.engine.platform.run_blocking(cbb_platform::WorkClass::Query, list_matches).await
    }

    async fn scan_shard(
        &self,
        shard: &Shard,
        robots: Vec<(Arc<Robot>, ())>,
        scope: Scope,
        filter: &EventFilter,
        best: BestMatches,
    ) -> Result<ShardScan, QueryError> {
        let deadline = Instant::now() + SEARCH_TIMEOUT;
        let mut scan = ShardScan { best, reasons: BTreeMap::new(), is_timed_out: false };
        let create = |(robot, ()): &(Arc<Robot>, ())| ScannedRobot {
            robot: robot.id,
            enrolled_at: robot.enrolled_at,
            revocations: Revocations::new(robot),
            remainders: Vec::new(),
        };
        let mut unfinished: Vec<ScannedRobot> = robots.iter().map(create).collect();
        while !unfinished.is_empty() && Instant::now() < deadline {
            let request = Scan {
                scope: scope.clone(),
                filter: filter.clone(),
                best: scan.best.clone(),
                robots: unfinished.clone(),
            };
            let quorum = self.read_quorum(shard, request).await?;
            let mut views: BTreeMap<RobotId, Vec<StreamScan>> = BTreeMap::new();
            for (_, (matches, streams)) in quorum.replies {
                scan.best.add(matches);
                streams.into_iter().for_each(|stream| views.entry(stream.stream.robot).or_default().push(stream));
            }
            unfinished.retain_mut(|robot| {
                let views = views.remove(&robot.robot).unwrap_or_default();
                if let Some(reason) =
                    if quorum.is_quorum { find_reason(&views) } else { Some(Reason::ReplicasUnavailable) }
                {
                    scan.reasons.insert(robot.robot, reason);
                }
                robot.remainders = merge_remainders(&views);
                robot.remainders.iter().any(|(_, remainder)| remainder.is_some())
            });
        }
        scan.is_timed_out = !unfinished.is_empty();
        Ok(scan)
    }
}

/// Returns why some of a robot's entries in the window may not have been searched.
fn find_reason(views: &[StreamScan]) -> Option<Reason> {
    let sealed = || views.iter().filter(|view| view.stream.class == StreamClass::Sealed);
    if sealed().any(|view| view.is_forked) {
        return Some(Reason::Fork);
    }
    if views.iter().any(|view| view.has_expiry) {
        return Some(Reason::Expired);
    }
    if sealed().any(|view| !sealed().any(|other| other.stream == view.stream && other.is_unbroken)) {
        return Some(Reason::BacklogPending);
    }
    (!sealed().any(|view| view.is_sealed_past)).then_some(Reason::NotSealed)
}

/// Returns, for each stream, a range that contains what any replica has left to scan.
fn merge_remainders(views: &[StreamScan]) -> Vec<(StreamKey, Option<SequenceRange>)> {
    let mut remainders: BTreeMap<StreamKey, Option<SequenceRange>> = BTreeMap::new();
    for view in views {
        let merged = remainders.entry(view.stream).or_default();
        let enclose = |left: SequenceRange, right: SequenceRange| {
            SequenceRange::new(left.first.min(right.first), left.last.max(right.last))
        };
        *merged = merged.iter().copied().chain(view.remainder).reduce(enclose);
    }
    remainders.into_iter().collect()
}
