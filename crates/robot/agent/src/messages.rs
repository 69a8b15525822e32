//! The agent's JSON Lines protocol: one response per request, in order.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_client::{Event, RobotStatus};
use cbb_format::{Name, Pose};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

/// A request to record one event, as a client writes it.
#[derive(Serialize)]
pub(crate) struct EventRequest<'a> {
    #[serde(rename = "type")]
    event_type: &'a str,
    /// These two precede the location, so that a line that is cut off never has it without them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    observed: bool,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    subjects: &'a [Name],
    payload_base64: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    zone: Option<&'a str>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    citations: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pose: Option<PoseRequest>,
    #[serde(skip_serializing_if = "Option::is_none")]
    source: Option<&'a str>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    urgent: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    retained: bool,
    /// The invalid fields that the client left out. Every release of the agent counts this as an omission.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub omitted: String,
}

#[derive(Deserialize, Serialize)]
pub(crate) struct PoseRequest {
    pub x: f64,
    pub y: f64,
    #[serde(default)]
    pub heading: f64,
    #[serde(flatten, skip_serializing)]
    pub other_fields: BTreeMap<String, IgnoredAny>,
}

impl<'a> From<&Event<'a>> for EventRequest<'a> {
    fn from(event: &Event<'a>) -> Self {
        let pose = event.pose.map(Pose::to_metres);
        Self {
            event_type: event.event_type,
            payload_base64: BASE64_STANDARD.encode(event.payload),
            zone: event.zone,
            citations: event.citations.iter().map(ToString::to_string).collect(),
            pose: pose.map(|(x, y, heading)| PoseRequest { x, y, heading, other_fields: BTreeMap::new() }),
            subjects: event.subjects,
            source: event.source,
            urgent: event.urgent,
            retained: event.retained,
            observed: event.observed,
            omitted: String::new(),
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
        /// The number of events. 0 with an age is an unknown number.
        event_count: u64,
        /// How long ago the first of them happened.
        #[serde(default, skip_serializing_if = "is_zero")]
        age_ms: u64,
    },
    /// Declares that this connection relays events which also happen while it is closed. If it
    /// ends without [`Command::CloseInput`], the robot is incomplete from its last request until
    /// `name` is open again.
    OpenInput {
        /// Identifies the input across restarts of its process.
        name: String,
    },
    /// Promises a request within each timeout, until [`Command::CloseInput`]. Without one, the robot is
    /// incomplete from the last request to the next, also if the connection stays open.
    SetInputTimeout {
        /// The longest interval between two requests.
        timeout_ms: std::num::NonZeroU64,
    },
    /// Ends this connection's inputs. If one is opened again, the span in between is incomplete.
    CloseInput {},
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

/// One line of the agent's output.
#[derive(Debug, Deserialize, Serialize)]
#[serde(untagged)]
pub(crate) enum Response {
    Receipt {
        sequence: u64,
        hash: String,
        token: String,
        /// Names the invalid fields that the entry lacks.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        warning: Option<String>,
    },
    Error {
        error: String,
        /// The event was valid, but found no space.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        overflow: bool,
    },
    Status {
        status: Box<RobotStatus>,
        /// The input of [`Command::OpenInput`] had ended, so the span since then is incomplete.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        reopened: bool,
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
