//! What an investigator reads in an answer, whichever route it came by.

use std::collections::BTreeSet;
use std::error::Error;

use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_api::query::EventRow;
use cbb_evidence::{Answer, Reason};
use cbb_format::Hash;
use serde::{Deserialize, Deserializer};

pub type ReadError = Box<dyn Error>;

#[derive(Clone)]
pub struct ListedEvent {
    pub robot: String,
    pub sequence: u64,
    pub hash: Hash,
    pub is_context: bool,
    pub is_after_revocation: bool,
    pub earliest: i64,
    pub latest: i64,
    pub time_basis: String,
    pub payload: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct MissingSpan {
    pub robot: String,
    pub reason: Reason,
    #[serde(deserialize_with = "deserialize_time")]
    pub from: i64,
    #[serde(deserialize_with = "deserialize_time")]
    pub to: i64,
}

/// The fields of the JSON summary that the checks use.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Summary {
    #[serde(deserialize_with = "deserialize_time")]
    pub from: i64,
    #[serde(deserialize_with = "deserialize_time")]
    pub to: i64,
    pub covered: Vec<String>,
    pub selected: Vec<String>,
    pub elsewhere: Vec<String>,
    pub unlocated: Vec<String>,
    pub incomplete: Vec<MissingSpan>,
    pub fork_absence_confirmed: bool,
    pub registry_confirmed: bool,
    #[serde(rename = "warnings", deserialize_with = "has_payload_warning")]
    pub has_unreadable_payloads: bool,
}

fn has_payload_warning<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<bool, D::Error> {
    let warnings = Vec::<serde_json::Value>::deserialize(deserializer)?;
    Ok(warnings.iter().any(|warning| warning["kind"] == "payloads_unavailable"))
}

/// Returns `NAME` for the namesake `NAME~CHAINPREFIX` that an import has registered, and any other name unchanged.
pub fn get_genesis_name(name: &str) -> &str {
    name.split_once('~').map_or(name, |(name, _)| name)
}

impl Summary {
    /// Lists each namesake under its genesis name, which is covered or elsewhere only if all of its robots are.
    pub fn merge_namesakes(&mut self) {
        let Self { covered, selected, elsewhere, unlocated, incomplete, .. } = self;
        let names = covered.iter().chain(incomplete.iter().map(|span| &span.robot));
        let merged = Vec::from_iter(names.filter_map(|name| Some(name.split_once('~')?.0.to_owned())));
        let lists = [&mut *covered, selected, elsewhere, unlocated].into_iter().flatten();
        for name in lists.chain(incomplete.iter_mut().map(|span| &mut span.robot)) {
            name.truncate(get_genesis_name(name).len());
        }
        for name in merged {
            let is_incomplete = incomplete.iter().any(|span| span.robot == name);
            covered.retain(|robot| *robot != name || !is_incomplete);
            elsewhere.retain(|robot| *robot != name || !(is_incomplete || selected.contains(robot)));
        }
    }
}

#[derive(Clone)]
pub struct Listing {
    pub summary: Summary,
    /// In the listed order, without the `cbb.*` entries.
    pub events: Vec<ListedEvent>,
    /// Why a bundle verifies only without the trust root's witness.
    pub witness_error: Option<String>,
}

pub fn parse_time(text: &str) -> Result<i64, ReadError> {
    Ok(text.parse::<jiff::Timestamp>()?.as_nanosecond().try_into()?)
}

fn deserialize_time<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    parse_time(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

#[derive(Deserialize)]
struct EventLine {
    #[serde(flatten)]
    row: EventRow,
    time_basis: String,
}

fn parse_json_lines(body: &[u8]) -> Result<(Summary, Vec<EventLine>), ReadError> {
    #[derive(Deserialize)]
    struct FirstLine {
        summary: Summary,
    }
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let summary = FirstLine::deserialize(&mut deserializer)?.summary;
    Ok((summary, deserializer.into_iter().collect::<Result<_, _>>()?))
}

/// Returns the robots that have an `unanchored` entry in a `jsonl` response. Boot 0 only creates a chain, and does not count.
pub fn list_unanchored_robots(body: &[u8]) -> Result<BTreeSet<String>, ReadError> {
    let lines = parse_json_lines(body)?.1.into_iter();
    Ok(lines.filter(|line| line.time_basis == "unanchored" && line.row.boot > 0).map(|line| line.row.robot).collect())
}

impl Listing {
    /// Describes the first difference that the receipts of `exempt_robots` do not explain. Those decide `latest` in a boot
    /// without an anchor, and so the ends of that robot's spans, and whether such an event is in the window.
    pub fn find_unexplained_difference(&self, other: &Self, exempt_robots: &BTreeSet<String>) -> Option<String> {
        let is_exempt = |event: &ListedEvent| exempt_robots.contains(&event.robot);
        let [own_events, other_events] = [self, other].map(|listing| {
            BTreeSet::from_iter(
                listing.events.iter().filter(|event| is_exempt(event)).map(|event| (event.hash, event.is_context)),
            )
        });
        let mut listings = [self.clone(), other.clone()];
        for (listing, opposite) in listings.iter_mut().zip([other, self]) {
            let Summary { covered, selected, elsewhere, unlocated, incomplete, .. } = &mut listing.summary;
            for names in [covered, selected, elsewhere, unlocated] {
                names.retain(|name| !exempt_robots.contains(name));
            }
            incomplete.retain(|span| !exempt_robots.contains(&span.robot));
            listing.events.iter_mut().filter(|event| is_exempt(event)).for_each(|event| event.latest = i64::MAX);
            if own_events != other_events {
                // An event that only one answer lists brings its causes with it, and they delay their effects in the order.
                let hashes = BTreeSet::from_iter(opposite.events.iter().map(|event| event.hash));
                listing.events.retain(|event| !is_exempt(event) && (!event.is_context || hashes.contains(&event.hash)));
                listing.events.sort_by_key(|event| event.hash);
            }
        }
        listings[0].find_difference(&listings[1])
    }

    /// Returns this listing without the ends of the `unclean_restart` spans of `robots`.
    pub fn mask_restart_ends(&self, robots: &BTreeSet<String>) -> Self {
        let mut listing = self.clone();
        let spans = listing.summary.incomplete.iter_mut().filter(|span| span.reason == Reason::UncleanRestart);
        spans.filter(|span| robots.contains(&span.robot)).for_each(|span| span.to = i64::MAX);
        listing
    }

    /// Describes the first difference in the coverage, or in the events, their order and their intervals.
    pub fn find_difference(&self, other: &Self) -> Option<String> {
        if self.summary.incomplete != other.summary.incomplete {
            let spans = [[self, other], [other, self]].map(|[own, other]| {
                Vec::from_iter(own.summary.incomplete.iter().filter(|span| !other.summary.incomplete.contains(span)))
            });
            return Some(format!("differ in the spans {spans:?}"));
        }
        if self.summary != other.summary {
            return Some(format!("have {:?} and {:?}", self.summary, other.summary));
        }
        let counts = [self, other].map(|listing| listing.events.len());
        let index = (0..counts[0].max(counts[1])).find(|index| {
            // Only a bundle has the `time_basis` of an excerpt.
            let [own, other] = [self, other].map(|listing| {
                listing
                    .events
                    .get(*index)
                    .map(|event| (event.hash, event.is_context, event.earliest, event.latest, &event.payload))
            });
            own != other
        })?;
        let events = [self, other].map(|listing| {
            listing.events.get(index).map(|event| {
                (&event.robot, event.sequence, event.is_context, event.earliest, event.latest, &event.time_basis)
            })
        });
        Some(format!("have {counts:?} events, and {events:?} at index={index}"))
    }

    pub fn from_answer(answer: &Answer) -> Result<Self, ReadError> {
        for record in answer.get_robots().iter().filter(|robot| robot.is_incomplete()).map(|robot| robot.get_record()) {
            let spans = answer.get_summary().incomplete.iter().filter(|span| span.robot == record.name);
            tracing::debug!(record.name, ?record.defects, ?record.returned_ranges, ?record.chains, spans = ?Vec::from_iter(spans));
        }
        let (mut events, mut payloads) = (Vec::new(), answer.payload_reader());
        for event in answer.events().filter(|event| !cbb_format::system::is_system_type(event.event_type())) {
            let (interval, payload) = (event.interval(), payloads.read(&event)?.map(<[u8]>::to_vec));
            events.push(ListedEvent {
                robot: event.robot().to_owned(),
                sequence: event.sequence(),
                time_basis: event.time_basis().as_str().to_owned(),
                hash: event.hash(),
                is_context: event.is_context(),
                is_after_revocation: event.is_after_revocation(),
                earliest: interval.earliest,
                latest: interval.latest,
                payload,
            });
        }
        Ok(Self {
            summary: serde_json::from_value(serde_json::to_value(answer.get_summary())?)?,
            events,
            witness_error: None,
        })
    }

    /// Parses a response in the `jsonl` format.
    pub fn from_json_lines(body: &[u8]) -> Result<Self, ReadError> {
        let ((summary, lines), mut events) = (parse_json_lines(body)?, Vec::new());
        for EventLine { row, time_basis } in lines {
            if !cbb_format::system::is_system_type(&row.event_type) {
                events.push(ListedEvent {
                    robot: row.robot,
                    sequence: row.sequence,
                    time_basis,
                    hash: row.hash.parse()?,
                    is_context: row.context,
                    is_after_revocation: row.after_revocation,
                    earliest: parse_time(&row.earliest)?,
                    latest: parse_time(&row.latest)?,
                    payload: row.payload_base64.map(|text| BASE64_STANDARD.decode(text)).transpose()?,
                });
            }
        }
        Ok(Self { summary, events, witness_error: None })
    }
}
