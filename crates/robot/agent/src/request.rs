//! Parses an event request field by field, so that an invalid field does not lose the others.

use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_client::Omissions;
use cbb_format::json::quote_non_finite_numbers;
use cbb_format::{Citation, Name, Pose};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::messages::PoseRequest;

/// The valid fields of one line.
#[derive(Default)]
pub(crate) struct ParsedRequest {
    pub event_type: Option<Name>,
    pub payload: Option<Vec<u8>>,
    pub zone: Option<Name>,
    pub citations: Vec<Citation>,
    pub pose: Option<Pose>,
    pub subjects: Vec<Name>,
    pub source: Option<Name>,
    pub urgent: bool,
    pub retained: bool,
    pub observed: bool,
    pub redelivered: bool,
    pub sign_token: bool,
    pub age: Duration,
    pub earliest_ns: Option<i64>,
    pub latest_ns: Option<i64>,
    /// The client can have further events in its buffer.
    pub queued: bool,
    pub has_command: bool,
    pub omissions: Omissions,
    /// The line is not UTF-8, so a replacement character stands for lost bytes.
    has_invalid_bytes: bool,
}

impl ParsedRequest {
    /// Reads the fields of `line` up to its first syntax error.
    pub(crate) fn parse(line: &[u8]) -> Self {
        let text = str::from_utf8(line).map_or_else(|_| String::from_utf8_lossy(line), Cow::from);
        let parse_text = |line: &str| {
            let mut request = Self { has_invalid_bytes: matches!(text, Cow::Owned(_)), ..Self::default() };
            let mut input = serde_json::Deserializer::from_str(line);
            let result = input.deserialize_map(&mut request).and_then(|()| input.end());
            (request, result)
        };
        let (mut request, result) = match parse_text(&text) {
            (_, Err(_)) => parse_text(&quote_non_finite_numbers(&text)),
            parsed => parsed,
        };
        if result.is_err() && request.observed == request.subjects.is_empty() {
            // Only the two fields together assign a location to another machine.
            let field = if request.observed { "subjects" } else { "observed" };
            request.omissions.add(field, "it may be in the unreadable part of the line");
        }
        if result.as_ref().is_err_and(|error| error.is_eof() || text.contains("zone")) {
            // The unreadable part can name another zone.
            request.zone.get_or_insert_default();
        }
        match result {
            Err(_) if line.contains(&0) => request.omissions.add("line", "UTF-16 is not supported; use UTF-8"),
            result => drop(request.omissions.check("line", result)),
        }
        request
    }

    fn read_field(&mut self, name: &str, json: &str) -> Result<(), Box<dyn std::error::Error>> {
        if name == "zone" {
            // After an invalid zone, the robot is no longer known to be in its previous one.
            self.zone = Some(Name::default());
        }
        if self.has_invalid_bytes && json.contains(char::REPLACEMENT_CHARACTER) {
            return Err("it is not UTF-8".into());
        }
        match name {
            "type" => self.event_type = Some(serde_json::from_str(json)?),
            "payload" | "payload_base64" if self.payload.is_some() => Err("the event already has a payload")?,
            "payload" if json.starts_with('"') => self.payload = Some(serde_json::from_str::<String>(json)?.into()),
            "payload" => self.payload = Some(json.into()),
            "payload_base64" => self.payload = Some(BASE64_STANDARD.decode(&*serde_json::from_str::<Text>(json)?.0)?),
            "zone" => self.zone = Some(serde_json::from_str(json)?),
            "citations" => self.citations = self.read_list(name, json, |text| text.parse::<Citation>())?,
            "pose" => {
                let pose: PoseRequest = serde_json::from_str(json)?;
                self.pose = Some(Pose::from_metres(pose.x, pose.y, pose.heading)?);
                pose.other_fields
                    .keys()
                    .for_each(|key| self.omissions.add(format_args!("pose.{key}"), "unknown field"));
            }
            "subjects" => self.subjects = self.read_list(name, json, |text| text.parse::<Name>())?,
            "source" => self.source = Some(serde_json::from_str(json)?),
            "urgent" => self.urgent = serde_json::from_str(json)?,
            "retained" => self.retained = serde_json::from_str(json)?,
            "observed" => self.observed = serde_json::from_str(json)?,
            "redelivered" => self.redelivered = serde_json::from_str(json)?,
            "age_ms" => self.age = Duration::try_from_secs_f64(serde_json::from_str::<f64>(json)? / 1000.0)?,
            "earliest_ns" => self.earliest_ns = Some(serde_json::from_str(json)?),
            "latest_ns" => self.latest_ns = Some(serde_json::from_str(json)?),
            "omitted" => Err(serde_json::from_str::<String>(json)?)?,
            "queued" => self.queued = serde_json::from_str(json)?,
            "sign_token" => self.sign_token = serde_json::from_str(json)?,
            _ => {
                self.has_command |= name == "command";
                Err("unknown field")?
            }
        }
        Ok(())
    }

    /// Returns the valid elements of a list of strings.
    fn read_list<T, E: fmt::Display>(
        &mut self,
        name: &str,
        json: &str,
        parse: impl Fn(&str) -> Result<T, E>,
    ) -> serde_json::Result<Vec<T>> {
        let elements = serde_json::from_str::<Vec<&RawValue>>(json)?.into_iter().enumerate();
        let read_element = |(index, element): (usize, &RawValue)| {
            let text = self.omissions.check(format_args!("{name}[{index}]"), Text::deserialize(element))?;
            self.omissions.check(format_args!("{name}[{index}]"), parse(&text.0))
        };
        Ok(elements.filter_map(read_element).collect())
    }
}

/// A string that is copied only if it has an escape.
#[derive(Deserialize)]
#[serde(transparent)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'de> Visitor<'de> for &mut ParsedRequest {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        while let Some((Text(name), value)) = fields.next_entry::<Text, Option<&RawValue>>()? {
            // `null` is like an absent field. Go, for one, writes an empty list that way.
            let result = value.map_or(Ok(()), |value| self.read_field(&name, value.get()));
            self.omissions.check(name, result);
        }
        Ok(())
    }
}
