//! The sources of one connection: its own, and the inputs that it has opened. All times are monotonic.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_client::{MAX_EVENT_DELAY, Registration, Robot, Source, SourceError, SourceRole};
use cbb_format::{SourceDescription, SourceGuarantee, SourceTimeBasis};

/// The default of a registration's `timeout_ms`.
pub(crate) const DEFAULT_TIMEOUT_MS: u64 = 2000;
/// The default of a registration's `max_age_ms`.
pub(crate) const DEFAULT_MAX_AGE_MS: u64 = MAX_EVENT_DELAY.as_millis() as u64;
const DEFAULT_MAX_AGE_NS: u64 = MAX_EVENT_DELAY.as_nanos() as u64;
/// The shortest interval at which requests advance the inputs that have a timeout.
const INPUT_ADVANCE_INTERVAL_NS: u64 = 20_000_000;

/// Starts the session of a library that sends `announce_exit` when it is closed.
pub(crate) const ANNOUNCING_SESSION_PREFIX: &str = "v2-";

/// Returns the description of a source with the default limits. `name` is cut to its limit.
pub(crate) fn describe_source(name: &str, kind: &str, time_basis: SourceTimeBasis) -> SourceDescription {
    let name = if name.is_empty() { kind } else { name };
    SourceDescription {
        name: name[..name.floor_char_boundary(SourceDescription::MAX_NAME_BYTES)].into(),
        kind: kind.into(),
        max_age_ms: DEFAULT_MAX_AGE_MS,
        timeout_ms: DEFAULT_TIMEOUT_MS,
        time_basis,
        guarantee: if time_basis == SourceTimeBasis::Receipt {
            SourceGuarantee::Delivered
        } else {
            SourceGuarantee::Complete
        },
        ..SourceDescription::default()
    }
}

pub(crate) struct ConnectionSources {
    robot: Robot,
    /// The name of the stream unless its first event has a source, and what identifies its program across runs.
    stream_name: String,
    program: String,
    /// `None` until the connection registers or sends an event.
    own: Option<Source>,
    /// `None` for a stream, whose watermark is the last time at which the agent saw it empty.
    registration: Option<Registration>,
    /// Whether the connection can have events that the agent has not executed.
    has_backlog: bool,
    inputs: BTreeMap<String, Source>,
    /// With a timeout, only requests advance the inputs.
    input_timeout_ms: Option<u64>,
    input_advance_time: u64,
}

impl ConnectionSources {
    pub fn new(robot: Robot, stream_name: String, program: String) -> Self {
        let inputs = BTreeMap::new();
        Self {
            robot,
            stream_name,
            program,
            own: None,
            registration: None,
            has_backlog: false,
            inputs,
            input_timeout_ms: None,
            input_advance_time: 0,
        }
    }

    pub fn is_registered(&self) -> bool {
        self.registration.is_some()
    }

    pub fn has_session(&self) -> bool {
        self.registration.as_ref().is_some_and(|registration| registration.session.is_some())
    }

    /// Returns how old an event of the connection can be.
    pub fn get_max_age(&self) -> Duration {
        let max_age_ms = self.registration.as_ref().map(|registration| registration.description.max_age_ms);
        Duration::from_millis(max_age_ms.unwrap_or(DEFAULT_MAX_AGE_MS))
    }

    /// Whether the client can be an earlier library, whose `close` sends only a `flush`.
    pub fn can_exit_with_flush(&self) -> bool {
        let session = self.registration.as_ref().and_then(|registration| registration.session.as_ref());
        !session.is_some_and(|session| session.starts_with(ANNOUNCING_SESSION_PREFIX))
    }

    /// Whether only the end of the stream would show that the relay of an input has died.
    pub fn has_unmonitored_input(&self) -> bool {
        !self.is_registered() && !self.inputs.is_empty() && self.input_timeout_ms.is_none()
    }

    /// Replaces the connection's own source. Returns whether a source of that name was missing.
    pub fn register_source(&mut self, registration: Registration, time: u64) -> Result<bool, SourceError> {
        let source = self.robot.register_source(registration.clone(), time)?;
        let is_reopened = source.is_reopened();
        self.close_source();
        (self.own, self.registration) = (Some(source), Some(registration));
        Ok(is_reopened)
    }

    /// Returns the connection's own source. Without one, it registers the stream from `time` on.
    pub fn get_or_register_stream(&mut self, name: Option<&str>, time: u64) -> &Source {
        self.own.get_or_insert_with(|| {
            // A relay cannot guarantee that no later message reveals a loss.
            let time_basis = if self.inputs.is_empty() { SourceTimeBasis::Write } else { SourceTimeBasis::Receipt };
            let description = describe_source(name.unwrap_or(&self.stream_name), "stream", time_basis);
            let registration = Registration { description, role: SourceRole::Producer, session: None };
            let source = self.robot.register_source(registration, time).expect("the description is valid");
            source.follow_input();
            source.inherit_schemas(&self.program);
            source
        })
    }

    /// Notes that the connection can have unexecuted events from `backlog_time` on, or has none. That holds the
    /// watermark of a stream, whose timeout then applies.
    pub fn set_backlog(&mut self, backlog_time: Option<u64>) {
        let had_backlog = std::mem::replace(&mut self.has_backlog, backlog_time.is_some());
        match (backlog_time, &self.own) {
            (_, Some(source)) if self.is_registered() => {
                if self.has_backlog != had_backlog {
                    source.set_backlog(self.has_backlog);
                }
            }
            (Some(time), _) => {
                self.get_or_register_stream(None, time).advance_watermark(time.saturating_sub(DEFAULT_MAX_AGE_NS))
            }
            (None, Some(source)) if had_backlog => source.follow_input(),
            (None, _) => {}
        }
    }

    /// Applies the watermark that a registered connection has stated.
    pub fn advance_watermark(&self, time: u64) {
        let inputs = self.inputs.values().filter(|_| self.input_timeout_ms.is_none());
        self.own.iter().chain(inputs).for_each(|source| source.advance_watermark(time));
    }

    /// Notes a request of the relay itself, which its library does not send while the relay hangs.
    pub fn add_request(&mut self, time: u64) {
        if self.input_timeout_ms.is_some() && time >= self.input_advance_time + INPUT_ADVANCE_INTERVAL_NS {
            self.input_advance_time = time;
            self.inputs.values().for_each(|input| input.advance_watermark(time.saturating_sub(DEFAULT_MAX_AGE_NS)));
        }
    }

    /// Returns whether the input `name` had ended before.
    pub fn open_input(&mut self, name: &str, time: u64) -> Result<bool, SourceError> {
        let description = describe_source(name, "input", SourceTimeBasis::Receipt);
        if self.inputs.contains_key(&description.name) {
            return Ok(false);
        }
        let (name, session) = (
            description.name.clone(),
            self.registration.as_ref().and_then(|registration| registration.session.clone()),
        );
        let input = self.robot.register_source(Registration { description, role: SourceRole::Input, session }, time)?;
        match self.input_timeout_ms {
            Some(timeout_ms) => input.set_timeout(timeout_ms),
            None if !self.is_registered() => input.follow_input(),
            None => {}
        }
        Ok(self.inputs.entry(name).or_insert(input).is_reopened())
    }

    pub fn set_input_timeout(&mut self, timeout_ms: u64, time: u64) {
        (self.input_timeout_ms, self.input_advance_time) = (Some(timeout_ms), 0);
        self.inputs.values().for_each(|input| input.set_timeout(timeout_ms));
        self.add_request(time);
    }

    pub fn close_inputs(&mut self) {
        std::mem::take(&mut self.inputs).into_values().for_each(Source::close);
        self.input_timeout_ms = None;
    }

    pub fn close_source(&mut self) {
        (self.registration, self.has_backlog) = (None, false);
        self.own.take().into_iter().for_each(Source::close);
    }

    /// Ends the sources of a connection that its client has closed. A registered source that `has_backlog` has failed,
    /// and so has a relay unless the end `is_announced`.
    pub fn handle_end_of_stream(&mut self, has_backlog: bool, is_announced: bool) {
        let role = self.registration.take().map(|registration| registration.role);
        let end_source: fn(Source) = match (role, is_announced) {
            (Some(_), _) if has_backlog => drop,
            (None | Some(SourceRole::Producer), true) => Source::close,
            (None | Some(SourceRole::Producer), false) => Source::disconnect,
            (Some(_), true) => Source::exit,
            (Some(_), false) => drop,
        };
        self.own.take().into_iter().for_each(end_source);
        self.inputs.clear();
    }

    /// Leaves the sources to the next run. The agent has executed all that the client wrote before `executed_time`.
    pub fn suspend_sources(&mut self, executed_time: u64) {
        // A client that has sent no event yet can also buffer one from now on.
        self.get_or_register_stream(None, executed_time);
        if !self.is_registered() {
            self.advance_watermark(executed_time);
        }
        self.own.take().into_iter().chain(std::mem::take(&mut self.inputs).into_values()).for_each(Source::suspend);
    }
}
