//! What led to one event, and how two events are ordered.

use std::collections::BTreeSet;

use cbb_control_state::Site;
use cbb_evidence::{Answer, EdgeKind, Event, Incomplete, Reason, RelationKind, Selection, TimeBasis, format_time};
use cbb_format::SequenceRange;
use cbb_format::system::is_system_type;
use cbb_warning::{Warning, WarningKind};
use serde::Serialize;

use crate::engine::ScopedEngine;
use crate::evaluation::loader::{EntrySet, Loader};
use crate::evaluation::session::QuerySession;
use crate::explain::ancestor_loader::load_ancestors;
use crate::explain::ancestors::{AncestorOptions, Ancestry, Fold};
use crate::explain::caveats::{describe_later_ancestors, describe_lost_ancestors};
use crate::explain::path_search::{PathSearch, SearchOutcome};
use crate::matching::search::{Search, SearchOutput};
use crate::scan::{BestMatches, ScanTarget};
use crate::{EventList, QueryError, QueryResult};

/// The most ancestors that one explanation lists.
const MAX_ANCESTOR_COUNT: usize = 1000;
/// A path with more entries is shown by its steps alone, without the hash links between them.
const MAX_PATH_ENTRIES: u64 = 500_000;
/// How often the search for a path starts again because a citation on it does not resolve.
const MAX_PATH_ATTEMPTS: usize = 8;
const MIN_HASH_DIGITS: usize = 4;

/// Names an event: `ROBOT:SEQUENCE` or `ROBOT:SEQUENCE@HASH`, where a prefix of the hash suffices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventReference {
    /// The robot's name.
    pub robot: String,
    sequence: u64,
    hash_prefix: String,
}

impl std::str::FromStr for EventReference {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        let parse = || {
            let (robot, position) = text.rsplit_once(':')?;
            let (sequence, hash) =
                position.split_once('@').map_or((position, None), |(sequence, hash)| (sequence, Some(hash)));
            let is_hash = |hash: &str| {
                (MIN_HASH_DIGITS..=64).contains(&hash.len()) && hash.bytes().all(|byte| byte.is_ascii_hexdigit())
            };
            let sequence = sequence.parse().ok().filter(|sequence| SequenceRange::ALL.contains(*sequence))?;
            let hash_prefix = hash.unwrap_or_default().to_ascii_lowercase();
            (!robot.is_empty() && hash.is_none_or(is_hash)).then(|| Self { robot: robot.into(), sequence, hash_prefix })
        };
        parse().ok_or_else(|| {
            QueryError::InvalidInput(format!(
                "event {text:?} is not of the form ROBOT:SEQUENCE or ROBOT:SEQUENCE@HASH, with {MIN_HASH_DIGITS} to 64 hex digits"
            ))
        })
    }
}

impl From<Event<'_>> for EventReference {
    fn from(event: Event<'_>) -> Self {
        Self { robot: event.robot().into(), sequence: event.sequence(), hash_prefix: event.hash().to_string() }
    }
}

impl EventReference {
    /// Whether this names the event of `robot` that has `sequence` and `hash`.
    pub fn matches(&self, robot: &str, sequence: u64, hash: &cbb_format::Hash) -> bool {
        self.robot == robot && self.sequence == sequence && hash.to_string().starts_with(&self.hash_prefix)
    }

    /// Returns the one loaded event that this names.
    pub fn resolve<'a>(&self, answer: &'a Answer) -> Result<Event<'a>, QueryError> {
        let Self { robot, sequence, hash_prefix } = self;
        let mut events = answer.find_events(robot, *sequence);
        let list_events =
            |events: &[Event<'_>]| events.iter().map(|event| format!("\n  {event:?}")).collect::<String>();
        if events.is_empty() {
            let records =
                answer.get_robots().iter().map(|robot| robot.get_record()).filter(|record| record.name == *robot);
            let is_expired = records.flat_map(|record| &record.defects).any(|defect| {
                defect.reason == Reason::Expired && (defect.first_sequence..=defect.last_sequence).contains(sequence)
            });
            return Err(QueryError::NotFound(match is_expired {
                true => format!("event {robot}:{sequence} has expired: retention deleted it"),
                false => format!("there is no event {robot}:{sequence} in the evidence"),
            }));
        }
        events.retain(|event| !event.is_hidden());
        if events.is_empty() {
            return Err(QueryError::OutsideScope);
        }
        let candidates = list_events(&events);
        events.retain(|event| event.hash().to_string().starts_with(hash_prefix));
        match events[..] {
            [event] => Ok(event),
            [] => Err(QueryError::NotFound(format!(
                "no event {robot}:{sequence} has hash {hash_prefix}; there is:{candidates}"
            ))),
            _ => Err(QueryError::InvalidInput(format!(
                "{} events are numbered {robot}:{sequence}; name one of them:{}",
                events.len(),
                list_events(&events)
            ))),
        }
    }
}

/// The event whose ancestors are asked for.
#[derive(Clone, Debug)]
pub enum Subject {
    /// A named event.
    Event(EventReference),
    /// The last event of the named robot that can be at or before the time.
    LastEvent(String, i64),
}

/// What to explain.
#[derive(Clone, Debug)]
pub enum Question {
    /// What led to the event.
    Ancestors(Subject, AncestorOptions),
    /// How the first event relates to the second.
    Relation(EventReference, EventReference),
}

#[derive(Serialize)]
struct AncestorFields {
    robot: String,
    sequence: u64,
    time_zone: String,
    /// Whether there can be ancestors that are neither listed nor folded.
    truncated: bool,
    search_complete: bool,
    /// Whether the event can be later than the time that chose it.
    possibly_later: bool,
    folded: Vec<Fold>,
    warnings: Vec<Warning>,
}

#[derive(Serialize)]
struct RelationFields {
    relation: RelationKind,
    /// What a relation by time depends on.
    time_basis: Option<TimeBasis>,
    time_zone: String,
    /// False if a path may exist that was not found.
    search_complete: bool,
    /// Whether an unbroken path of hashes proves the relation.
    proven_by_hashes: bool,
    /// Whether the last event of the path can have happened before the step that precedes it.
    possibly_delayed: bool,
    /// How each step of the path follows from the one before.
    edges: Vec<EdgeKind>,
    warnings: Vec<Warning>,
}

/// Returns the warnings of the evidence in `answer`, and each of `candidates` whose condition holds.
fn list_warnings(answer: &Answer, candidates: &[(bool, WarningKind, &str)]) -> Vec<Warning> {
    let candidates = candidates.iter().filter(|(applies, ..)| *applies);
    let mut warnings = answer.get_header().list_warnings();
    warnings.extend(candidates.map(|&(_, kind, message)| Warning::new(kind, message)));
    warnings
}

impl RelationFields {
    /// `is_observed` says whether a step of the path is an observed event.
    fn list_warnings(&self, answer: &Answer, is_observed: bool) -> Vec<Warning> {
        let candidates = [
            (
                !self.search_complete,
                WarningKind::AncestryIncomplete,
                "A path may exist through entries that were not searched.",
            ),
            (
                self.edges.contains(&EdgeKind::ChainWithOmissions),
                WarningKind::PathHasOmissions,
                "Some entries between two steps of one chain are missing or were not read, and could hide a fork.",
            ),
            (
                is_observed,
                WarningKind::RecordingOrderOnly,
                "The path has observed events, which can have happened in another order than they were recorded in.",
            ),
            (
                self.possibly_delayed,
                WarningKind::RecordingOrderOnly,
                "The last event can have been recorded late, so it can have happened before the others.",
            ),
            (
                self.time_basis.is_some() && answer.get_header().version < cbb_evidence::BundleVersion::V4,
                WarningKind::TimeUncertain,
                "Inside an overflow span, an event that waited can precede its bounds.",
            ),
        ];
        list_warnings(answer, &candidates)
    }
}

impl Question {
    /// Asks what led to `subject`.
    pub fn from_subject(subject: Subject, options: AncestorOptions) -> Result<Self, QueryError> {
        if options.limit > MAX_ANCESTOR_COUNT {
            let message = format!("limit {} is above the maximum of {MAX_ANCESTOR_COUNT}", options.limit);
            return Err(QueryError::InvalidInput(message));
        }
        let selection = Selection { types: options.types.clone(), ..Selection::default() };
        selection.validate().map_err(|error| QueryError::InvalidInput(error.to_string()))?;
        Ok(Self::Ancestors(subject, options))
    }

    /// Answers from the loaded entries of `answer`. `is_exhaustive` says that they include every
    /// entry through which a path could lead.
    pub fn answer_from(&self, answer: &Answer, is_exhaustive: bool) -> Result<EventList, QueryError> {
        let time_zone = answer.get_header().site.time_zone.clone();
        match self {
            Self::Ancestors(subject, options) => {
                let event = match subject {
                    Subject::Event(reference) => reference.resolve(answer)?,
                    Subject::LastEvent(robot, time) => find_last_listed_event(answer, robot, *time)?,
                };
                let ancestry = Ancestry::new(answer, event.id(), options);
                Ok(list_ancestors(&ancestry, event, subject, &answer.get_summary().incomplete, is_exhaustive))
            }
            Self::Relation(first, second) => {
                let mut relation = answer.relate(first.resolve(answer)?.id(), second.resolve(answer)?.id());
                if relation.path.iter().any(|step| answer.get_event_by_id(step.node).is_hidden()) {
                    return Err(QueryError::OutsideScope);
                }
                let is_doubtful = relation.path.iter().any(|step| {
                    step.edge == EdgeKind::ChainWithOmissions && answer.get_event_by_id(step.node).is_forked()
                });
                if is_doubtful {
                    (relation.kind, relation.path) = (RelationKind::Unknown, Vec::new());
                }
                let last_steps =
                    relation.path.last_chunk().map(|steps| steps.map(|step| answer.get_event_by_id(step.node)));
                let mut fields = RelationFields {
                    relation: relation.kind,
                    time_basis: relation.time_basis,
                    time_zone,
                    proven_by_hashes: !relation.path.is_empty()
                        && relation.path.iter().all(|step| step.edge != EdgeKind::ChainWithOmissions),
                    possibly_delayed: last_steps.is_some_and(|[previous, last]| last.can_predate(&previous)),
                    search_complete: !relation.path.is_empty() || (is_exhaustive && !is_doubtful),
                    edges: relation.path.iter().map(|step| step.edge).collect(),
                    warnings: Vec::new(),
                };
                let mut steps = relation.path.iter().map(|step| answer.get_event_by_id(step.node));
                fields.warnings = fields.list_warnings(answer, steps.any(|event| event.header().flags.observed));
                Ok(EventList::new(&fields, "path", relation.path.iter().map(|step| step.node).collect()))
            }
        }
    }
}

/// `spans` are the known missing spans of the ancestors' robots.
fn list_ancestors(
    ancestry: &Ancestry<'_>,
    event: Event<'_>,
    subject: &Subject,
    spans: &[Incomplete],
    is_exhaustive: bool,
) -> EventList {
    let answer = ancestry.answer;
    let possibly_later = matches!(subject, Subject::LastEvent(_, time) if event.interval().latest > *time);
    let candidates = [
        (
            !is_exhaustive,
            WarningKind::AncestryIncomplete,
            "Causes may be missing: not every earlier or cited event could be read.",
        ),
        (
            possibly_later,
            WarningKind::TimeUncertain,
            "The event's time bounds extend past the requested time, so it may have come after that time.",
        ),
    ];
    let mut warnings = list_warnings(answer, &candidates);
    warnings.extend(describe_lost_ancestors(ancestry, spans));
    warnings.extend(describe_later_ancestors(ancestry, &event));
    let fields = AncestorFields {
        robot: event.robot().into(),
        sequence: event.sequence(),
        time_zone: answer.get_header().site.time_zone.clone(),
        truncated: ancestry.is_truncated,
        search_complete: is_exhaustive,
        possibly_later,
        warnings,
        folded: ancestry.list_folds(),
    };
    EventList::new(&fields, "events", answer.sort_events(ancestry.listed.iter().copied()))
}

/// Returns the last event of `robot` that a bundle's `answer` lists and that can be at or before `time`.
fn find_last_listed_event<'a>(answer: &'a Answer, robot: &str, time: i64) -> Result<Event<'a>, QueryError> {
    let selection = &answer.get_header().selection;
    if !(selection.from..=selection.to).contains(&time) {
        let [time, from, to] = [time, selection.from, selection.to].map(format_time);
        return Err(QueryError::InvalidInput(format!("at {time} is outside the bundle's window, {from} to {to}")));
    }
    let mut events = answer.events().filter(|event| event.robot() == robot && !event.is_context());
    let event = events.rfind(|event| event.interval().earliest <= time && !is_system_type(event.event_type()));
    event.ok_or_else(|| describe_absent_event(robot, time))
}

fn describe_absent_event(robot: &str, time: i64) -> QueryError {
    QueryError::NotFound(format!("the evidence has no event of robot {robot:?} at or before {}", format_time(time)))
}

impl QuerySession {
    pub(crate) async fn explain(&self, question: &Question) -> Result<(Answer, EventList), QueryError> {
        match question {
            Question::Ancestors(subject, options) => {
                let (reference, is_certain) = match subject {
                    Subject::Event(reference) => (reference.clone(), true),
                    Subject::LastEvent(robot, time) => self.find_last_event(robot, *time).await?,
                };
                let (mut loader, answer) = self.load_events(&[&reference]).await?;
                let token = reference.resolve(&answer)?.token();
                let find_event = |answer: &Answer| Ok(reference.resolve(answer)?.id());
                let (answer, is_exhaustive) = load_ancestors(&mut loader, find_event, token, options).await?;
                let is_exhaustive = is_exhaustive && is_certain && loader.header.is_fork_absence_confirmed;
                let event = reference.resolve(&answer)?;
                let ancestry = Ancestry::new(&answer, event.id(), options);
                let spans = self.list_spans_at_heads(&ancestry).await?;
                let list = list_ancestors(&ancestry, event, subject, &spans, is_exhaustive);
                Ok((answer, list))
            }
            Question::Relation(first, second) => {
                let (mut loader, answer) = self.load_events(&[first, second]).await?;
                let searches = [
                    PathSearch::new(first.resolve(&answer)?, second.resolve(&answer)?),
                    PathSearch::new(second.resolve(&answer)?, first.resolve(&answer)?),
                ];
                let (answer, is_exhaustive) = load_path(&mut loader, [first, second], searches).await?;
                let list = question.answer_from(&answer, is_exhaustive && loader.header.is_fork_absence_confirmed)?;
                Ok((answer, list))
            }
        }
    }

    /// Returns the sites of `robot` that the caller may read, the latest first.
    fn list_permitted_sites(&self, robot: &str) -> Result<Vec<&Site>, QueryError> {
        let sites = self
            .find_robot(robot)?
            .site_history
            .iter()
            .rev()
            .filter_map(|interval| self.state.sites.get(interval.site));
        let sites = Vec::from_iter(sites.filter(|site| self.sites.contains(&site.name)).map(|site| &**site));
        if sites.is_empty() { Err(QueryError::OutsideScope) } else { Ok(sites) }
    }

    /// Returns the last event of `robot` that can be at or before `time`, and whether no later one can be missing.
    async fn find_last_event(&self, robot: &str, time: i64) -> Result<(EventReference, bool), QueryError> {
        let sites = BTreeSet::from_iter(self.list_permitted_sites(robot)?.into_iter().map(|site| &site.name));
        let create_search = |from: i64| {
            let select = |site: &&String| Selection { robots: vec![robot.into()], ..Selection::new(*site, from, time) };
            let output = SearchOutput::Events { limit: 1, is_newest_first: true };
            Search::new(sites.iter().map(select).collect(), None, &[], false, output)
        };
        let (answer, list) = self.search(&create_search(time.min(0))?).await?;
        let id = list.get_ids().first().ok_or_else(|| describe_absent_event(robot, time))?;
        let event = answer.get_event_by_id(*id);
        let rest = create_search(event.interval().earliest.max(0).min(time))?;
        let (sites, deadline) = (self.create_site_filters(&rest).await?, tokio::time::Instant::now() + rest.timeout);
        let target = ScanTarget::Matches(BestMatches::new(1, true));
        let scan = self.scan_sites(&sites, target, Some(deadline), &rest.progress).await?;
        Ok((event.into(), scan.reasons.is_empty() && !scan.is_timed_out))
    }

    /// Loads the events of `references`, and checks that the caller may read them.
    async fn load_events(&self, references: &[&EventReference]) -> Result<(Loader<'_>, Answer), QueryError> {
        let sites = references.iter().map(|reference| self.list_permitted_sites(&reference.robot));
        let site = sites.collect::<Result<Vec<_>, _>>()?[0][0];
        // No robot is in the site at this time, so every entry is loaded as context only.
        let mut loader = Loader::new(self, site, Selection::new(&site.name, i64::MIN, i64::MIN));
        let mut entries = EntrySet::default();
        for reference in references {
            for chain in &self.find_robot(&reference.robot)?.chains {
                entries.insert(chain.id, SequenceRange::new(reference.sequence, reference.sequence), u32::MAX);
            }
        }
        // Only a relation by time depends on the transit that a source states.
        loader.scope.needs_source_lists = references.len() > 1;
        loader.load_entries(entries).await?;
        loader.scope.needs_source_lists = false;
        let answer = loader.take_snapshot().await?;
        for reference in references {
            match reference.resolve(&answer) {
                Err(QueryError::NotFound(cause)) if !loader.header.is_fork_absence_confirmed => {
                    Err(QueryError::Unavailable(format!("too few replicas answered, and {cause}")))
                }
                Ok(it) if !self.sites.overlaps(it.robot_record(), it.stated_interval()) => {
                    Err(QueryError::OutsideScope)
                }
                result => result,
            }?;
        }
        Ok((loader, answer))
    }
}

/// Loads a hash path between two events if there is one, and returns whether the search was exhaustive.
async fn load_path(
    loader: &mut Loader<'_>,
    references: [&EventReference; 2],
    searches: [PathSearch; 2],
) -> Result<(Answer, bool), QueryError> {
    let mut is_exhaustive = true;
    for mut search in searches {
        for attempt in 1..=MAX_PATH_ATTEMPTS {
            let spans = match search.run(&loader.session.shards).await? {
                SearchOutcome::Found(spans) => spans,
                SearchOutcome::NotFound { is_exhaustive: is_search_exhaustive } => {
                    is_exhaustive &= is_search_exhaustive;
                    break;
                }
            };
            let is_short = spans.iter().map(|(_, sequences)| sequences.get_count()).sum::<u64>() <= MAX_PATH_ENTRIES;
            let mut entries = EntrySet::default();
            for &(chain, sequences @ SequenceRange { first, last }) in &spans {
                let ranges =
                    if is_short { [sequences; 2] } else { [first, last].map(|end| SequenceRange::new(end, end)) };
                ranges.into_iter().for_each(|range| entries.insert(chain, range, u32::MAX));
            }
            loader.load_entries(entries).await?;
            let answer = loader.take_snapshot().await?;
            let [first, second] = references.map(|reference| reference.resolve(&answer).map(|event| event.id()));
            let path = answer.relate(first?, second?).path;
            if !path.is_empty() && path.iter().all(|step| step.edge != EdgeKind::ChainWithOmissions) {
                return Ok((answer, true));
            }
            // The index holds claims. A citation on this path can be pending or not match.
            let is_excluded = search.exclude_unresolved(&loader.session.shards, &answer, &spans).await?;
            if !is_excluded && !path.is_empty() {
                return Ok((answer, true));
            }
            is_exhaustive &= is_excluded && attempt < MAX_PATH_ATTEMPTS;
            if !is_excluded {
                break;
            }
        }
    }
    Ok((loader.take_snapshot().await?, is_exhaustive))
}

impl ScopedEngine {
    /// Answers `question`. The list refers to the events of the result.
    pub async fn explain(&self, question: Question) -> Result<(QueryResult, EventList), QueryError> {
        let question = &question;
        let explain = |session: QuerySession| async move {
            (session.attach_listed_payloads(session.explain(question).await).await, session)
        };
        self.clone().without_deferred_payloads().run_attempts(explain).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_robot_names_that_contain_separators() {
        let reference: EventReference = "line:3@a:17@00FF".parse().unwrap();
        assert_eq!((&*reference.robot, reference.sequence, &*reference.hash_prefix), ("line:3@a", 17, "00ff"));
        for text in ["cart", "cart:", ":1", "cart:-1", "cart:1@", "cart:1@xyzw", "cart:18446744073709551615"] {
            assert!(text.parse::<EventReference>().is_err(), "{text}");
        }
    }
}
