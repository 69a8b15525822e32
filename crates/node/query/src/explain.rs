//! What led to one event, and how two events are ordered.

use std::collections::BTreeSet;

use cbb_evidence::{Answer, EdgeKind, Event, EventId, Reason, RelationKind, Selection, TimeBasis};
use cbb_format::system::is_system_type;
use cbb_format::{SequenceRange, Token};
use serde::Serialize;

use crate::loader::{EntrySet, Loader};
use crate::path_search::{PathSearch, SearchOutcome};
use crate::session::Session;
use crate::{EventList, QueryError};

/// The most ancestors that one explanation lists.
pub const MAX_ANCESTOR_COUNT: usize = 1000;
/// The most rounds of reading the entries that ancestors cite.
const MAX_ANCESTOR_ROUNDS: usize = 24;
/// The most entries of one chain that are read to find ancestors among its system entries.
const MAX_LOOKBACK_ENTRIES: u64 = 1 << 15;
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

impl EventReference {
    /// Returns the one loaded event that this names.
    pub fn resolve<'a>(&self, answer: &'a Answer) -> Result<Event<'a>, QueryError> {
        let Self { robot, sequence, hash_prefix } = self;
        let mut events = answer.find_events(robot, *sequence);
        let list_events =
            |events: &[Event<'_>]| events.iter().map(|event| format!("\n  {event:?}")).collect::<String>();
        if events.is_empty() {
            let records = answer.get_robots().iter().map(|it| it.get_record()).filter(|record| record.name == *robot);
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

/// What to explain.
#[derive(Clone, Debug)]
pub enum Question {
    /// What led to the event; at most this many of its latest ancestors are listed.
    Ancestors(EventReference, usize),
    /// How the first event relates to the second.
    Relation(EventReference, EventReference),
}

#[derive(Serialize)]
struct AncestorFields {
    robot: String,
    sequence: u64,
    time_zone: String,
    /// Whether there are earlier ancestors.
    truncated: bool,
    search_complete: bool,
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
    /// How each step of the path follows from the one before.
    edges: Vec<EdgeKind>,
}

impl Question {
    /// Parses the events of a request.
    pub fn new(event: &str, other_event: Option<&str>, limit: usize) -> Result<Self, QueryError> {
        if limit > MAX_ANCESTOR_COUNT {
            return Err(QueryError::InvalidInput(format!(
                "limit {limit} is above the maximum of {MAX_ANCESTOR_COUNT}"
            )));
        }
        Ok(match other_event {
            None => Self::Ancestors(event.parse()?, limit),
            Some(other_event) => Self::Relation(event.parse()?, other_event.parse()?),
        })
    }

    /// Returns the events that the question names.
    pub fn list_references(&self) -> Vec<&EventReference> {
        match self {
            Self::Ancestors(event, _) => vec![event],
            Self::Relation(first, second) => vec![first, second],
        }
    }

    /// Answers from the loaded entries of `answer`. `is_exhaustive` says that they include every
    /// entry through which a path could lead.
    pub fn answer_from(&self, answer: &Answer, is_exhaustive: bool) -> Result<EventList, QueryError> {
        let time_zone = answer.get_header().site.time_zone.clone();
        match self {
            Self::Ancestors(reference, limit) => {
                let event = reference.resolve(answer)?;
                let (ancestors, truncated) = list_ancestors(answer, event, *limit);
                let chosen: BTreeSet<EventId> = ancestors.iter().map(Event::id).collect();
                let ids = answer.loaded_events().map(|event| event.id()).filter(|id| chosen.contains(id));
                let fields = AncestorFields {
                    robot: event.robot().into(),
                    sequence: event.sequence(),
                    time_zone,
                    truncated,
                    search_complete: is_exhaustive,
                };
                Ok(EventList::new(&fields, "events", ids.collect()))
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
                let fields = RelationFields {
                    relation: relation.kind,
                    time_basis: relation.time_basis,
                    time_zone,
                    proven_by_hashes: !relation.path.is_empty()
                        && relation.path.iter().all(|step| step.edge != EdgeKind::ChainWithOmissions),
                    search_complete: !relation.path.is_empty() || (is_exhaustive && !is_doubtful),
                    edges: relation.path.iter().map(|step| step.edge).collect(),
                };
                Ok(EventList::new(&fields, "path", relation.path.iter().map(|step| step.node).collect()))
            }
        }
    }
}

/// Returns `event`, the entries that it cites and its latest `limit` ancestors, and whether it has more.
fn list_ancestors<'a>(answer: &'a Answer, event: Event<'a>, limit: usize) -> (Vec<Event<'a>>, bool) {
    let mut events =
        answer.list_ancestors(event.id(), limit + 1, |it| !is_system_type(it.event_type()) && !it.is_hidden());
    let is_truncated = events.len() > limit;
    events.truncate(limit);
    events.extend(event.citations().filter_map(|citation| citation.target).map(|id| answer.get_event_by_id(id)));
    events.push(event);
    (events, is_truncated)
}

impl Session {
    pub(crate) async fn explain(&self, question: &Question) -> Result<(Answer, EventList), QueryError> {
        let references = question.list_references();
        let find_last_site = |reference: &&EventReference| {
            let stays = self.find_robot(&reference.robot)?.site_history.iter();
            let mut sites = stays.filter_map(|stay| self.state.sites.get(stay.site));
            sites.rfind(|site| self.sites.contains(&site.name)).ok_or(QueryError::OutsideScope)
        };
        let site = references.iter().map(find_last_site).collect::<Result<Vec<_>, _>>()?[0];
        // No robot is in the site at this time, so every entry is loaded as context only.
        let mut loader = Loader::new(self, site, Selection::new(&site.name, i64::MIN, i64::MIN));
        let mut entries = EntrySet::default();
        for reference in &references {
            for chain in &self.find_robot(&reference.robot)?.chains {
                entries.insert(chain.id, SequenceRange::new(reference.sequence, reference.sequence), u32::MAX);
            }
        }
        loader.load_entries(entries).await?;
        let answer = loader.take_snapshot().await?;
        let resolve = |reference: &EventReference| match reference.resolve(&answer) {
            Err(QueryError::NotFound(cause)) if !loader.header.is_fork_absence_confirmed => {
                Err(QueryError::Unavailable(format!("too few replicas answered, and {cause}")))
            }
            Ok(event) if !self.sites.overlaps(event.robot_record(), event.interval()) => Err(QueryError::OutsideScope),
            result => result,
        };
        let (answer, is_exhaustive) = match question {
            Question::Ancestors(reference, limit) => {
                let token = resolve(reference)?.token();
                load_ancestors(&mut loader, reference, token, *limit).await?
            }
            Question::Relation(first, second) => {
                let searches = [
                    PathSearch::new(resolve(first)?, resolve(second)?),
                    PathSearch::new(resolve(second)?, resolve(first)?),
                ];
                load_path(&mut loader, [first, second], searches).await?
            }
        };
        let list = question.answer_from(&answer, is_exhaustive && loader.header.is_fork_absence_confirmed)?;
        Ok((answer, list))
    }
}

/// Reads back from `token` and from what its ancestors cite, until the latest `limit` are known.
/// Returns false with the answer if it stopped at a limit of its own before that.
async fn load_ancestors(
    loader: &mut Loader<'_>,
    reference: &EventReference,
    token: Token,
    limit: usize,
) -> Result<(Answer, bool), QueryError> {
    let mut lookback = limit as u64 + 16;
    let (mut reached, mut new_tokens) = (BTreeSet::from([token]), vec![token]);
    let mut round = 0;
    loop {
        round += 1;
        let mut entries = EntrySet::default();
        for token in new_tokens.drain(..) {
            entries.insert(
                token.chain,
                SequenceRange::new(token.sequence.saturating_sub(lookback), token.sequence),
                token.boot,
            );
        }
        loader.load_entries(entries).await?;
        let mut answer = loader.take_snapshot().await?;
        let (events, is_truncated) = list_ancestors(&answer, reference.resolve(&answer)?, limit);
        // What led to an event of another site is not the caller's to know.
        let own_events = events.iter().filter(|it| loader.session.sites.overlaps(it.robot_record(), it.interval()));
        let cited = own_events.clone().flat_map(|event| event.citations()).map(|citation| *citation.token);
        new_tokens.extend(cited.filter(|token| reached.insert(*token)));
        // An idle robot records only heartbeats, so its previous event can be far back.
        let has_earlier_entries = reached.iter().any(|token| token.sequence > lookback);
        if new_tokens.is_empty() && !is_truncated && has_earlier_entries && lookback < MAX_LOOKBACK_ENTRIES {
            lookback *= 8;
            new_tokens.extend(&reached);
        }
        if new_tokens.is_empty() {
            let ids: Vec<EventId> = own_events.map(Event::id).collect();
            answer.mark_targets_as_looked_up(&ids);
        }
        if new_tokens.is_empty() || round == MAX_ANCESTOR_ROUNDS {
            return Ok((answer, new_tokens.is_empty() && (is_truncated || !has_earlier_entries)));
        }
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
            let spans = match search.run(loader.session).await? {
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
            if !answer.relate(first?, second?).path.is_empty() {
                return Ok((answer, true));
            }
            // The index holds claims. Some citation on this path is pending or does not match.
            let is_excluded = search.exclude_unresolved(&answer, &spans);
            is_exhaustive &= is_excluded && attempt < MAX_PATH_ATTEMPTS;
            if !is_excluded {
                break;
            }
        }
    }
    Ok((loader.take_snapshot().await?, is_exhaustive))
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
