//! Searches, counts, scans and explanations, checked against the truth of the run and against the query's answer.

use std::collections::BTreeSet;

use cbb_api::query::{
    AncestorsResponse, EXPLAIN_PATH, ExplainRequest, RelationResponse, SEARCH_PATH, SearchRequest, SearchResponse,
    SelectionRequest,
};
use cbb_api::scan::{SCAN_PATH, ScanRequest};
use cbb_api::{ApiError, ErrorCode, Request};
use cbb_convert::{ScanEncoder, ScanFormat, ScanReader};
use cbb_evidence::Reason;
use cbb_format::Hash;
use cbb_platform::Clock;
use rand::Rng;
use rand::rngs::StdRng;

use crate::checks::{AnswerCheck, accepts_name, describe_event};
use crate::investigator::{Defect, Investigator, Reply, is_caused_by_faults};
use crate::listing::{Listing, list_unanchored_robots};
use crate::question::{Question, Route};
use crate::site::{OTHER_SITE, SITE};
use crate::truth::{START_TIME, TrueEvent, Truth, format_robot_name};

const SEARCH_LIMIT: usize = 10_000;
const SHORT_LIMITS: [usize; 2] = [2, 25];
/// The most events between the two of a comparison.
const MAX_EVENT_DISTANCE: usize = 300;

/// The state of the stored records in which the routes are compared.
#[derive(Clone, Copy, Debug)]
pub enum Stage {
    /// As the faults and the operator left them.
    Recovered,
    /// All are in the archive.
    Archived,
    /// Retention has deleted some.
    Expired,
}

enum Failure {
    NoAnswer(ApiError),
    Violation(String),
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        match is_caused_by_faults(&error) {
            true => Self::NoAnswer(error),
            false => Self::Violation(format!("unexpected error: {error}")),
        }
    }
}

fn require(condition: bool, describe_violation: impl FnOnce() -> String) -> Result<(), Failure> {
    condition.then_some(()).ok_or_else(|| Failure::Violation(describe_violation()))
}

fn format_reference(event: &TrueEvent) -> String {
    format!("{}:{}@{}", format_robot_name(event.robot), event.token.sequence, event.token.hash)
}

fn is_saved_before(event: &TrueEvent, time: i64) -> bool {
    event.saved_at.is_some_and(|saved_at| saved_at < time)
}

fn parse_hashes(response: &SearchResponse) -> BTreeSet<Hash> {
    response.events.iter().map(|row| row.hash.parse().expect("a hash is hex")).collect()
}

/// Returns whether a path of events that were saved before `time` leads from `first` to `last`.
fn has_saved_path(truth: &Truth, first: usize, last: usize, time: i64) -> bool {
    let mut ancestors = BTreeSet::from([last]);
    for index in (first + 1..=last).rev() {
        if ancestors.contains(&index) && is_saved_before(&truth.events[index], time) {
            ancestors.extend(&truth.events[index].predecessors);
        }
    }
    ancestors.contains(&first)
}

impl Investigator {
    /// Records any violation in a search, a count or an explanation about the window of `question`.
    pub async fn check_follow_up(self, question: Question, mut random: StdRng) -> Result<(), String> {
        let asked_at = self.true_clock.get_wall_time();
        let result = match random.random_range(0..4) {
            0 => self.check_search(&question, false).await.map(drop),
            1 => self.check_search(&question, true).await.map(drop),
            kind => self.check_explanation(&question, kind == 2, &mut random).await,
        };
        self.record_result(result, &question, asked_at)
    }

    /// Records a violation unless every route gives the same answer to `question`, whose record no longer changes.
    /// That must be `expected`, which the first answer sets if it is `None`.
    pub async fn check_agreement(
        &self,
        mut question: Question,
        stage: Stage,
        expected: &mut Option<(String, Listing)>,
    ) -> Result<(), String> {
        let asked_at = self.true_clock.get_wall_time();
        let result = self.compare_routes(&mut question, stage, expected).await.map_err(|failure| match failure {
            Failure::Violation(violation) => Failure::Violation(format!("{violation}; stage={stage:?}")),
            failure => failure,
        });
        self.record_result(result, &question, asked_at)
    }

    /// Records the robots that have a boot without an anchor up to `end_time`, after retention has deleted anchors.
    /// Receipts date those, and a bundle states later ones than a replica (`journal/bugs/time-and-order/receipts-differed-by-route.md`).
    pub async fn record_route_dependent_robots(&self, end_time: i64) -> Result<(), String> {
        let robots = self.fetch_unanchored_robots(end_time).await?;
        let mut truth = self.truth.lock();
        truth.count("route-dependent robots", robots.len());
        truth.route_dependent_robots = robots;
        Ok(())
    }

    async fn fetch_unanchored_robots(&self, end_time: i64) -> Result<BTreeSet<String>, String> {
        let mut question = Question::new(Route::QueryFromNode, START_TIME..=end_time);
        question.request.selection.include_system = true;
        let mut robots = BTreeSet::new();
        for site in [SITE, OTHER_SITE] {
            question.request.selection.site = site.to_owned();
            if let Reply::JsonLines(body) = self.fetch_reply(&question).await.map_err(|error| error.to_string())? {
                robots.extend(list_unanchored_robots(&body).map_err(|error| error.to_string())?);
            }
        }
        Ok(robots)
    }

    fn record_result(&self, result: Result<(), Failure>, question: &Question, asked_at: i64) -> Result<(), String> {
        match result {
            Ok(()) => Ok(()),
            Err(Failure::NoAnswer(error)) => Err(error.to_string()),
            Err(Failure::Violation(violation)) => {
                let violation = format!("{violation}; asked at {asked_at}: {question:?}");
                tracing::error!(violation);
                self.truth.lock().violations.insert(violation);
                Ok(())
            }
        }
    }

    async fn compare_routes(
        &self,
        question: &mut Question,
        stage: Stage,
        expected: &mut Option<(String, Listing)>,
    ) -> Result<(), Failure> {
        question.request.redacted_robots.clear();
        let (asked_at, robot_count) = (self.true_clock.get_wall_time(), self.robot_count);
        let exempt_robots = self.truth.lock().route_dependent_robots.clone();
        for route in Route::ALL {
            (question.route, question.nonce) = (route, question.nonce + 1);
            let listing = self.fetch_listing(question).await?;
            AnswerCheck { truth: &self.truth.lock(), question, listing: &listing, asked_at, robot_count }
                .find_violation()
                .map_err(Failure::Violation)?;
            if let Some((source, first)) = expected
                && first.find_unexplained_difference(&listing, &exempt_robots).is_some()
            {
                // The known issue K25: a receipt ends the `unclean_restart` span before a boot without an anchor.
                let robots = self.fetch_unanchored_robots(asked_at).await.map_err(Failure::Violation)?;
                let [first, listing] = [&*first, &listing].map(|listing| listing.mask_restart_ends(&robots));
                if let Some(difference) = first.find_unexplained_difference(&listing, &exempt_robots) {
                    return Err(Failure::Violation(format!("routes: {source} and {route:?} {difference}")));
                }
                self.truth.lock().count("restart spans that end by route", 1);
            }
            expected.get_or_insert((format!("{stage:?} {route:?}"), listing));
        }
        let (_, listing) = expected.as_ref().expect("a route has answered");
        self.compare_searches(question.clone(), listing, &exempt_robots).await
    }

    /// Compares the search and the count of `question` with each other and with `listing`, for all but `exempt_robots`.
    async fn compare_searches(
        &self,
        mut question: Question,
        listing: &Listing,
        exempt_robots: &BTreeSet<String>,
    ) -> Result<(), Failure> {
        let SelectionRequest { zones, near, robots, .. } = question.request.selection.clone();
        let is_compared = |robot: &String| !exempt_robots.contains(robot);
        if !exempt_robots.is_empty() {
            for is_count in [false, true] {
                self.check_search(&question, is_count).await?;
            }
            let names = (0..self.robot_count).map(format_robot_name).filter(is_compared);
            question.request.selection.robots = names.filter(|name| accepts_name(&robots, name)).collect();
            if question.request.selection.robots.is_empty() {
                return Ok(());
            }
        }
        let question = &question;
        let (search, count) = (self.check_search(question, false).await?, self.check_search(question, true).await?);
        let counts = (count.total_count, search.events.len() as u64);
        require(search.truncated || counts.0 == Some(counts.1), || {
            format!("routes: the count and the search have {counts:?} events")
        })?;
        self.truth.lock().count("comparisons of routes", 1);
        if !search.truncated {
            self.check_scan(question, &search).await?;
            self.check_limited_searches(question, &search).await?;
        }
        // A query selects by robot where a search selects by event, and also lists events about its robots.
        if zones.is_empty() && near.is_none() && robots.is_empty() {
            let results = BTreeSet::from_iter(
                listing
                    .events
                    .iter()
                    .filter(|event| !event.is_context && is_compared(&event.robot))
                    .map(|event| event.hash),
            );
            let counts = (count.total_count, results.len() as u64);
            require(counts.0 == Some(counts.1), || format!("routes: the count and the query have {counts:?} events"))?;
            require(search.truncated || parse_hashes(&search) == results, || {
                format!("routes: the search lists {} events, and the query {}", search.events.len(), results.len())
            })?;
            let spans = listing.summary.incomplete.iter().filter(|span| is_compared(&span.robot));
            let named = BTreeSet::from_iter(spans.clone().map(|span| &span.robot));
            // An expired payload hides no match of a search by headers. `check_search` finds an unnamed expired header.
            let required =
                BTreeSet::from_iter(spans.filter(|span| span.reason != Reason::Expired).map(|span| &span.robot));
            for response in [&search, &count] {
                let unsearched = BTreeSet::from_iter(response.possibly_incomplete.iter().map(|span| &span.robot));
                require(unsearched.is_subset(&named) && unsearched.is_superset(&required), || {
                    format!("routes: a search names {unsearched:?}, the query {named:?}")
                })?;
            }
        }
        Ok(())
    }

    /// A scan has each event of `search` once, and names the same robots.
    async fn check_scan(&self, question: &Question, search: &SearchResponse) -> Result<(), Failure> {
        let request =
            ScanRequest { selection: question.request.selection.clone(), payload: Some(false), ..Default::default() };
        let client = self.client.with_single_endpoint(question.nonce);
        let mut body = Some(client.fetch_bytes(&Request::post(SCAN_PATH, &request)).await?);
        let read_rows = move || -> Result<_, Box<dyn std::error::Error>> {
            let mut reader = ScanReader::new(Box::new(move || Ok(body.take())), &[])?;
            let batches = std::iter::from_fn(|| reader.read_batch().transpose()).collect::<Result<Vec<_>, _>>()?;
            let (encoder, mut writer) = ScanEncoder::start_file(ScanFormat::Jsonl, reader.get_schema())?;
            let lines = writer.append_part(encoder.encode_part(&batches)?)?;
            let rows = serde_json::Deserializer::from_slice(&lines)
                .into_iter()
                .collect::<Result<Vec<serde_json::Value>, _>>()?;
            Ok((rows, serde_json::from_str::<serde_json::Value>(reader.get_coverage().unwrap_or_default())?))
        };
        let (rows, coverage) = read_rows().map_err(|error| Failure::Violation(format!("scan: {error}")))?;
        let mut hashes = Vec::from_iter(rows.iter().filter_map(|row| row["hash"].as_str()?.parse::<Hash>().ok()));
        hashes.sort_unstable();
        require(hashes.iter().eq(&parse_hashes(search)), || {
            format!("routes: the scan has {} events, and the search {}", rows.len(), search.events.len())
        })?;
        let named_robots =
            coverage["possibly_incomplete"].as_array().into_iter().flatten().map(|row| row["robot"].as_str());
        require(named_robots.eq(search.possibly_incomplete.iter().map(|row| Some(&*row.robot))), || {
            format!("routes: the scan has the coverage {coverage}, and the search {:?}", search.possibly_incomplete)
        })?;
        self.truth.lock().count("scans", 1);
        Ok(())
    }

    /// A search with a limit lists the first or last events of `unlimited`, and names the same robots.
    async fn check_limited_searches(&self, question: &Question, unlimited: &SearchResponse) -> Result<(), Failure> {
        let client = self.client.with_single_endpoint(question.nonce);
        for (limit, newest_first) in SHORT_LIMITS.into_iter().flat_map(|limit| [(limit, false), (limit, true)]) {
            let selection = question.request.selection.clone();
            let request = SearchRequest { selection, limit: Some(limit), newest_first, ..SearchRequest::default() };
            let limited: SearchResponse = client.post_json(SEARCH_PATH, &request).await?;
            let describe_events = |response: &SearchResponse| {
                Vec::from_iter(response.events.iter().map(|row| (row.robot.clone(), row.sequence, row.hash.clone())))
            };
            let (actual, mut expected) = (describe_events(&limited), describe_events(unlimited));
            if newest_first {
                expected.reverse();
            }
            let is_truncated = expected.len() > limit;
            expected.truncate(limit);
            require(actual == expected && limited.truncated == is_truncated, || {
                let difference = actual.iter().zip(&expected).enumerate().find(|(_, (left, right))| left != right);
                format!("search: limit={limit} newest_first={newest_first} lists no prefix: {difference:?}")
            })?;
            let list_robots = |response: &SearchResponse| {
                Vec::from_iter(response.possibly_incomplete.iter().map(|span| span.robot.clone()))
            };
            require(list_robots(&limited) == list_robots(unlimited), || {
                let names = [&limited, unlimited].map(|response| &response.possibly_incomplete);
                format!("search: limit={limit} newest_first={newest_first} and the unlimited search name {names:?}")
            })?;
            self.truth.lock().count("limited searches", 1);
        }
        Ok(())
    }

    async fn fetch_listing(&self, question: &Question) -> Result<Listing, Failure> {
        let reply = self.fetch_reply(question).await?;
        self.read_reply(reply, question.nonce).map_err(|error| Failure::Violation(error.to_string()))
    }

    /// A search has only events that happened, and lacks none of a robot that it does not name. A count is within those bounds.
    async fn check_search(&self, question: &Question, is_count: bool) -> Result<SearchResponse, Failure> {
        let (selection, asked_at) = (&question.request.selection, self.true_clock.get_wall_time());
        let request = SearchRequest {
            selection: selection.clone(),
            limit: (!is_count).then_some(SEARCH_LIMIT),
            count_by: is_count.then(Vec::new),
            ..SearchRequest::default()
        };
        let client = self.client.with_single_endpoint(question.nonce);
        let mut response: SearchResponse = client.post_json(SEARCH_PATH, &request).await?;
        match self.defect {
            Some(Defect::ShortSearch) => response.events.truncate(response.events.len() / 2),
            Some(Defect::ZeroCount) => response.total_count = response.total_count.map(|_| 0),
            _ => {}
        }
        let mut truth = self.truth.lock();
        truth.count(if is_count { "counts" } else { "searches" }, 1);
        let has_area = !selection.zones.is_empty() || selection.near.is_some();
        let can_match = |event: &&TrueEvent| {
            accepts_name(&selection.types, event.event_type)
                && accepts_name(&selection.robots, &format_robot_name(event.robot))
        };
        let candidates = truth.events.iter().filter(|event| question.window.contains(&event.time)).filter(can_match);
        // An answer without a confirmed registry is incomplete, and can name no robot.
        let is_unqualified = !response.incomplete || !response.possibly_incomplete.is_empty();
        let owed_events = Vec::from_iter(candidates.clone().filter(|event| {
            let name = format_robot_name(event.robot);
            is_unqualified
                && !response.timed_out
                && truth.is_site_event(event)
                && response.possibly_incomplete.iter().all(|span| span.robot != name)
                && (is_saved_before(event, asked_at) || !truth.restored_robots.contains(&event.robot))
                && (!has_area
                    || event
                        .location
                        .zone
                        .is_some_and(|zone| selection.zones.iter().any(|other_zone| other_zone == zone)))
        }));
        if let Some((count, uncertain_count)) = response.total_count.zip(response.uncertain_count) {
            let (minimum, maximum) = (owed_events.len() as u64, candidates.count() as u64 + uncertain_count);
            require((minimum..=maximum).contains(&count), || {
                format!("search: count={count} is outside {minimum} to {maximum}")
            })?;
            return Ok(response);
        }
        let hashes = parse_hashes(&response);
        require(hashes.len() == response.events.len(), || "search: an event is listed twice".into())?;
        for hash in &hashes {
            let event = truth.indexes.get(hash).map(|index| &truth.events[*index]);
            require(event.filter(can_match).is_some(), || format!("search: {hash} does not match"))?;
        }
        match owed_events.iter().find(|event| !response.truncated && !hashes.contains(&event.token.hash)) {
            Some(event) => Err(Failure::Violation(format!("search: {} is missing", describe_event(event)))),
            None => Ok(response),
        }
    }

    /// An explanation claims no false order, and misses no saved cause or path unless it says that it can.
    async fn check_explanation(&self, question: &Question, is_pair: bool, random: &mut StdRng) -> Result<(), Failure> {
        let asked_at = self.true_clock.get_wall_time();
        let (first, last, request) = {
            let events = &self.truth.lock().events;
            let end = events.partition_point(|event| event.time <= *question.window.end());
            let mut saved = (0..end).rev().filter(|index| is_saved_before(&events[*index], asked_at));
            let Some((last, first)) = saved.next().zip(saved.nth(random.random_range(0..MAX_EVENT_DISTANCE))) else {
                return Ok(());
            };
            let (event, other_event) = (format_reference(&events[last]), format_reference(&events[first]));
            (first, last, ExplainRequest { event, other_event: is_pair.then_some(other_event), ..Default::default() })
        };
        let client = self.client.with_single_endpoint(question.nonce);
        let describe_refusal = |error: ApiError| match error.get_code() {
            Some(ErrorCode::NotFound) => Failure::Violation(format!("explain: a saved event is not found: {error}")),
            _ => error.into(),
        };
        if is_pair {
            let response: RelationResponse =
                client.post_json(EXPLAIN_PATH, &request).await.map_err(describe_refusal)?;
            let mut truth = self.truth.lock();
            truth.count("comparisons of events", 1);
            let (relation, is_later) = (&*response.relation, truth.events[first].time < truth.events[last].time);
            let is_false = relation == "happened_before" || (relation == "earlier_by_time" && is_later);
            require(!is_false, || format!("explain: {request:?} is not {relation}"))?;
            let has_path = response.search_complete && has_saved_path(&truth, first, last, asked_at);
            return require(!has_path || relation == "happened_after", || {
                format!("explain: {request:?} has a saved path, and is called {relation}")
            });
        }
        let response: AncestorsResponse = client.post_json(EXPLAIN_PATH, &request).await.map_err(describe_refusal)?;
        let mut truth = self.truth.lock();
        truth.count("explanations", 1);
        let listed =
            BTreeSet::from_iter(response.events.iter().filter_map(|row| truth.indexes.get(&row.hash.parse().ok()?)));
        require(listed.last() == Some(&&last), || format!("explain: {request:?} lists a later event, or not its own"))?;
        let causes = truth.events[last].predecessors.iter().map(|index| (index, &truth.events[*index]));
        let mut cited = causes.filter(|(_, cause)| cause.robot != truth.events[last].robot && response.search_complete);
        match cited.find(|(index, _)| !listed.contains(index)).filter(|(_, cause)| is_saved_before(cause, asked_at)) {
            Some((_, cause)) => {
                Err(Failure::Violation(format!("explain: {request:?} lacks {}", describe_event(cause))))
            }
            None => Ok(()),
        }
    }
}
