//! What an investigator reads in an answer, whichever route it came by.

use std::error::Error;

use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_api::query::EventRow;
use cbb_evidence::{Answer, Reason};
use cbb_format::Hash;
use serde::{Deserialize, Deserializer};

pub type ReadError = Box<dyn Error>;

#[derive(Debug, PartialEq)]
pub struct ListedEvent {
    pub hash: Hash,
    pub is_context: bool,
    pub earliest: i64,
    pub latest: i64,
    pub payload: Option<Vec<u8>>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct MissingSpan {
    pub robot: String,
    pub reason: Reason,
    #[serde(deserialize_with = "deserialize_time")]
    pub from: i64,
    #[serde(deserialize_with = "deserialize_time")]
    pub to: i64,
}

/// The fields of the JSON summary that the checks use.
#[derive(Debug, PartialEq, Deserialize)]
pub struct Summary {
    #[serde(deserialize_with = "deserialize_time")]
    pub from: i64,
    #[serde(deserialize_with = "deserialize_time")]
    pub to: i64,
    pub covered: Vec<String>,
    pub selected: Vec<String>,
    pub elsewhere: Vec<String>,
    pub incomplete: Vec<MissingSpan>,
    pub fork_absence_confirmed: bool,
}

pub struct Listing {
    pub summary: Summary,
    /// In the listed order, without the `cbb.*` entries.
    pub events: Vec<ListedEvent>,
}

fn parse_time(text: &str) -> Result<i64, ReadError> {
    Ok(text.parse::<jiff::Timestamp>()?.as_nanosecond().try_into()?)
}

fn deserialize_time<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    parse_time(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

impl Listing {
    /// Describes the first difference in the coverage, or in the events, their order and their intervals.
    pub fn find_difference(&self, other: &Self) -> Option<String> {
        if self.summary != other.summary {
            return Some(format!("have {:?} and {:?}", self.summary, other.summary));
        }
        let counts = [self, other].map(|listing| listing.events.len());
        let index = (0..counts[0].max(counts[1])).find(|index| self.events.get(*index) != other.events.get(*index))?;
        let events =
            [self, other].map(|it| it.events.get(index).map(|it| (it.hash, it.is_context, it.earliest, it.latest)));
        Some(format!("have {counts:?} events, and {events:?} at index={index}"))
    }

    pub fn from_answer(answer: &Answer) -> Result<Self, ReadError> {
        let (mut events, mut payloads) = (Vec::new(), answer.payload_reader());
        for event in answer.events().filter(|event| !cbb_format::system::is_system_type(event.event_type())) {
            let (interval, payload) = (event.interval(), payloads.read(&event)?.map(<[u8]>::to_vec));
            events.push(ListedEvent {
                hash: event.hash(),
                is_context: event.is_context(),
                earliest: interval.earliest,
                latest: interval.latest,
                payload,
            });
        }
        Ok(Self { summary: serde_json::from_value(serde_json::to_value(answer.get_summary())?)?, events })
    }

    /// Parses a response in the `jsonl` format.
    pub fn from_json_lines(body: &[u8]) -> Result<Self, ReadError> {
        #[derive(Deserialize)]
        struct FirstLine {
            summary: Summary,
        }
        let mut deserializer = serde_json::Deserializer::from_slice(body);
        let (summary, mut events) = (FirstLine::deserialize(&mut deserializer)?.summary, Vec::new());
        for row in deserializer.into_iter::<EventRow>() {
            let row = row?;
            if !cbb_format::system::is_system_type(&row.event_type) {
                events.push(ListedEvent {
                    hash: row.hash.parse()?,
                    is_context: row.context,
                    earliest: parse_time(&row.earliest)?,
                    latest: parse_time(&row.latest)?,
                    payload: row.payload_base64.map(|text| BASE64_STANDARD.decode(text)).transpose()?,
                });
            }
        }
        Ok(Self { summary, events })
    }
}
