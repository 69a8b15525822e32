//! The agent's JSON Lines protocol: one response per request, in order.

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_client::{Event, RobotStatus};
use cbb_format::{Name, Pose};
use serde::{Deserialize, Deserializer, Serialize};

/// A request to record one event.
#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EventRequest<'a> {
    #[serde(rename = "type", borrow)]
    pub event_type: Cow<'a, str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payload: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payload_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<Cow<'a, str>>,
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "Vec::is_empty")]
    pub citations: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pose: Option<PoseRequest>,
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "Vec::is_empty")]
    pub subjects: Vec<Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<Cow<'a, str>>,
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "std::ops::Not::not")]
    pub urgent: bool,
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "std::ops::Not::not")]
    pub retained: bool,
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "std::ops::Not::not")]
    pub observed: bool,
    /// Answer with a signed token.
    #[serde(default, deserialize_with = "deserialize_or_default", skip_serializing_if = "std::ops::Not::not")]
    pub sign_token: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PoseRequest {
    pub x: f64,
    pub y: f64,
    #[serde(default)]
    pub heading: f64,
}

/// Reads `null` like an absent field. Go, for one, writes an empty list that way.
fn deserialize_or_default<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
    Option::deserialize(input).map(Option::unwrap_or_default)
}

impl<'a> From<&Event<'a>> for EventRequest<'a> {
    fn from(event: &Event<'a>) -> Self {
        Self {
            event_type: event.event_type.into(),
            payload: None,
            payload_base64: Some(BASE64_STANDARD.encode(event.payload)),
            zone: event.zone.map(Cow::from),
            citations: event.citations.iter().map(ToString::to_string).collect(),
            pose: event.pose.map(Pose::to_metres).map(|(x, y, heading)| PoseRequest { x, y, heading }),
            subjects: event.subjects.to_vec(),
            source: event.source.map(Cow::from),
            urgent: event.urgent,
            retained: event.retained,
            observed: event.observed,
            sign_token: false,
        }
    }
}

/// A request that controls the agent, such as `{"command": "get_status"}`.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
pub enum Command {
    /// Changes nothing. Like every command, it is answered with the status.
    GetStatus {},
    /// Seals the chain, and answers once the seal is durable in the spool.
    Flush {},
    /// Closes the connections to the cluster. Recording continues.
    PauseUpload {},
    /// Ends a pause.
    ResumeUpload {},
    /// Caps the upload rate.
    SetUploadLimit {
        /// The cap; `null` removes it.
        bytes_per_second: Option<std::num::NonZeroU64>,
    },
    /// Replaces the chain's signing key.
    RotateKey {},
    /// Declares events that the caller could not deliver, which makes that span incomplete.
    ReportDroppedEvents {
        /// The number of events.
        event_count: u64,
        /// How long ago the first of them happened.
        #[serde(default)]
        age_ms: u64,
    },
}

/// One line of the agent's output.
#[derive(Debug, Deserialize, Serialize)]
#[serde(untagged)]
pub(crate) enum Response {
    Receipt {
        sequence: u64,
        hash: String,
        token: String,
    },
    Error {
        error: String,
        /// The event was valid, and is counted in a `cbb.overflow` entry.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        overflow: bool,
    },
    Status {
        status: Box<RobotStatus>,
    },
    Saved {
        saved: [u64; 2],
    },
}

/// Appends `message` and a line end to `output`.
pub(crate) fn append_line(output: &mut Vec<u8>, message: &impl Serialize) {
    serde_json::to_writer(&mut *output, message).expect("protocol messages have string keys");
    output.push(b'\n');
}
