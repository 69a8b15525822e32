//! The agent's JSON Lines protocol: one response per request, in order.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_client::{Event, Registration, RobotStatus, SourceRole};
use cbb_format::{Name, Pose, SourceDescription, SourceGuarantee, SourceTimeBasis};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::connection_sources::{DEFAULT_MAX_AGE_MS, DEFAULT_TIMEOUT_MS};
pub use crate::stamps::StampClock;

/// A request to record one event, as a client writes it.
#[derive(Serialize)]
pub struct EventRequest<'a> {
    #[serde(rename = "type")]
    event_type: &'a str,
    /// `observed` and `subjects` precede the location, so a truncated line never has a location without those two
    /// fields.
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
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    redelivered: bool,
    /// The invalid fields that the client left out. Every release of the agent counts this as an omission.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub(crate) omitted: String,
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
            redelivered: event.redelivered,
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
        #[serde(default, skip_serializing_if = "is_zero", deserialize_with = "read_age_ms")]
        age_ms: u64,
        /// When the first of them happened, in place of `age_ms`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        earliest_ns: Option<i64>,
        /// When the last of them happened, if `earliest_ns` is given. The default is the present.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        latest_ns: Option<i64>,
    },
    /// Makes this connection a source that states its own watermark. The agent answers once the registration is
    /// durable.
    RegisterSource(Box<RegistrationRequest>),
    /// States that this connection has sent or reported each of its events before a time.
    AdvanceWatermark {
        /// That time, on the registration's clock.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        time_ns: Option<i64>,
        /// How long before the write of this line that time is, in place of `time_ns`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        age_ms: Option<u64>,
        /// The client can have further events in its buffer.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        queued: bool,
    },
    /// Ends this connection's source on purpose, so that it is no longer expected.
    CloseSource {},
    /// Removes the `max_transit_ms` of this connection's source, before an event for which that bound does not hold.
    WithdrawTransitBound {},
    /// States that this connection is about to end on purpose. Unlike [`Command::CloseSource`], it leaves a relay expected.
    AnnounceExit {},
    /// Stops expecting a source that is missing.
    RemoveSource {
        /// The name of the source or input.
        name: String,
    },
    /// Declares that this connection relays events which also happen while it is closed. If it
    /// ends without [`Command::CloseInput`], the robot is incomplete until `name` is open again
    /// or removed.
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

/// The fields of [`Command::RegisterSource`]. [`SourceDescription`] explains most of them. Only `name` is required.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct RegistrationRequest {
    pub(crate) name: String,
    kind: String,
    /// Lets a client that buffers its events resume after a restart of the agent.
    session: Option<String>,
    /// The events also happen without the source, which is therefore expected until it closes.
    relay: bool,
    max_age_ms: u64,
    timeout_ms: u64,
    time_basis: SourceTimeBasis,
    max_transit_ms: Option<u64>,
    guarantee: SourceGuarantee,
    sporadic_topics: Vec<String>,
    pub(crate) clock: StampClock,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) queued: bool,
}

impl Default for RegistrationRequest {
    fn default() -> Self {
        let description = SourceDescription {
            kind: "client".into(),
            max_age_ms: DEFAULT_MAX_AGE_MS,
            timeout_ms: DEFAULT_TIMEOUT_MS,
            time_basis: SourceTimeBasis::Call,
            guarantee: SourceGuarantee::Complete,
            ..SourceDescription::default()
        };
        Self {
            clock: StampClock::Boottime,
            ..Registration { description, role: SourceRole::Producer, session: None }.into()
        }
    }
}

impl From<Registration> for RegistrationRequest {
    fn from(Registration { description, role, session }: Registration) -> Self {
        let SourceDescription {
            name,
            kind,
            max_age_ms,
            timeout_ms,
            time_basis,
            max_transit_ms,
            guarantee,
            sporadic_topics,
        } = description;
        let (relay, clock) = (role != SourceRole::Producer, StampClock::Chain);
        Self {
            name,
            kind,
            session,
            relay,
            max_age_ms,
            timeout_ms,
            time_basis,
            max_transit_ms,
            guarantee,
            sporadic_topics,
            clock,
            queued: false,
        }
    }
}

impl RegistrationRequest {
    pub(crate) fn to_registration(&self) -> Registration {
        let Self {
            name,
            kind,
            session,
            relay,
            max_age_ms,
            timeout_ms,
            time_basis,
            max_transit_ms,
            guarantee,
            sporadic_topics,
            ..
        } = self.clone();
        Registration {
            description: SourceDescription {
                name,
                kind,
                max_age_ms,
                timeout_ms,
                time_basis,
                max_transit_ms,
                guarantee,
                sporadic_topics,
            },
            role: if relay { SourceRole::Relay } else { SourceRole::Producer },
            session,
        }
    }
}

/// Rounds up, because the age of an event can have a fraction too.
fn read_age_ms<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    match Option::<f64>::deserialize(deserializer)?.unwrap_or(0.0) {
        age_ms if age_ms >= 0.0 => Ok(age_ms.ceil() as u64),
        age_ms => Err(serde::de::Error::custom(format_args!("age_ms={age_ms} is negative"))),
    }
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

/// One line of the agent's output.
#[derive(Debug, Deserialize, Serialize)]
#[serde(untagged)]
pub enum Response {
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
        /// The input or the source had ended, so the span since then is incomplete.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        reopened: bool,
        /// The answer to a registration has a reading of [`StampClock::Chain`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        time_ns: Option<u64>,
    },
    Watermark {
        watermark_ns: u64,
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
