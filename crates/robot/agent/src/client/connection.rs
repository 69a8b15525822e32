//! The client's side of the line protocol: its buffer, its session, its watermark and its lease.
//!
//! No method blocks. The clock and the stream are injected.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use cbb_client::{RESUME_TIMEOUT_NS, Registration, SourceRole};
use cbb_format::ChannelSchema;
use cbb_platform::Clock;
use serde::Serialize;

use super::request::{Request, RequestKind, TimeFormat};
use crate::AgentError;
use crate::lines::LineSplitter;
use crate::messages::{Command, Response};

/// The limit of requests that wait for a stalled or restarting agent.
const SEND_BUFFER_BYTES: usize = 16 << 20;
/// The interval at which buffered requests are retried and commands are polled.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// The interval at which an idle client tries to reconnect.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(20);
/// The interval at which a producer advances its watermark, and the shortest one for a relay.
const PRODUCER_ADVANCE_INTERVAL_NS: u64 = 250_000_000;
const RELAY_ADVANCE_INTERVAL_NS: u64 = 100_000_000;
/// A producer that has not tried to reach the agent for this long can have been dropped from the agent's sources.
const LEASE_DURATION_NS: u64 = RESUME_TIMEOUT_NS / 2;
/// With this many unanswered requests or bytes, the socket can be full after the next request. That is then
/// marked as `queued`, so that the agent declares a loss if this process ends with further requests in its buffer.
const CONGESTED_REQUEST_COUNT: usize = 32;
const CONGESTED_BYTES: usize = 32 << 10;
/// Dropped events that are further apart get separate reports, because the time between them can be covered.
const MAX_DROP_GAP_NS: i64 = 500_000_000;
/// Further dropped events extend the last report.
const MAX_DROP_REPORT_COUNT: usize = 64;
/// The number of types and sources whose unconfirmed retained events are tracked.
const MAX_RETAINED_KEY_COUNT: usize = 1024;

/// The type of a retained event, and its source unless that is the recorder's.
pub type RetainedKey = (String, Option<String>);

/// A stream to the agent. Each method returns [`io::ErrorKind::WouldBlock`] in place of blocking.
pub trait Transport {
    /// Opens a new stream. [`io::ErrorKind::HostUnreachable`] means that the next run of the agent cannot be reached.
    fn connect(&mut self) -> io::Result<()>;
    /// Writes a prefix of the concatenated `parts`, and returns its length.
    fn write_parts(&mut self, parts: [&[u8]; 2]) -> io::Result<usize>;
    /// Reads responses. Returns 0 at the end of the stream.
    fn read_bytes(&mut self, buffer: &mut [u8]) -> io::Result<usize>;
    /// Ends the stream, also for the processes that have inherited it.
    fn close(&mut self);
}

/// The state of one client, across the agent's restarts. All times are monotonic.
pub struct ClientConnection<T> {
    transport: T,
    clock: Arc<dyn Clock>,
    is_connected: bool,
    /// A stopping agent takes no further request on this stream, and still answers the earlier ones.
    is_draining: bool,
    splitter: LineSplitter,
    unsent: VecDeque<Request>,
    unsent_bytes: usize,
    /// The fields that replace the opening brace of the first unsent request.
    line_start: Vec<u8>,
    /// How much of that request has been written.
    written_bytes: usize,
    unanswered: VecDeque<Request>,
    /// Whether the last event or watermark in the stream says `queued`.
    is_backlog_stated: bool,
    next_request_id: u64,
    /// The requests whose callers are waiting, with their responses.
    awaited: Vec<(u64, Option<Response>)>,
    /// The number of events that were lost and not yet reported, for each span of their times.
    dropped_events: Vec<(u64, [i64; 2])>,
    /// The number of events that were refused or left unanswered after their callers had stopped waiting.
    late_refusal_count: u64,
    /// The request id of each last retained event that the agent has not confirmed, or `None` if it is lost.
    unconfirmed_retained: BTreeMap<RetainedKey, Option<u64>>,

    /// What each new stream starts with: the registration, the inputs and the last line of each schema.
    registration: Option<Registration>,
    inputs: BTreeSet<String>,
    input_timeout_ms: Option<NonZeroU64>,
    schemas: BTreeMap<String, Vec<u8>>,
    /// The registration and the inputs whose closing request, with this id, is unanswered. A new stream repeats them,
    /// or that request would close nothing.
    closing_registration: Option<(u64, Registration)>,
    closing_inputs: (u64, BTreeSet<String>),

    time_format: TimeFormat,
    is_reopened: bool,
    /// Why an agent that knows sources has refused the registration.
    registration_error: Option<String>,
    /// The watermark that a relay has stated and not sent yet.
    relay_watermark: Option<u64>,
    next_advance_time: u64,
    /// The agent waits for this source after a restart, so events may be buffered while no agent listens.
    has_lease: bool,
    /// The answer to a registration or a watermark with at least this id grants the lease.
    lease_request_id: u64,
    /// When this client last tried to reach the agent.
    contact_time: u64,
    /// Since when the attempts to connect fail with an error that leaves open whether an agent runs.
    connect_error_time: Option<u64>,
}

impl<T: Transport> ClientConnection<T> {
    /// Connects, and sends `registration`. A client without one only controls the agent.
    pub fn connect(mut transport: T, clock: Arc<dyn Clock>, registration: Option<Registration>) -> io::Result<Self> {
        transport.connect()?;
        let mut connection = Self {
            transport,
            is_connected: false,
            is_draining: false,
            splitter: LineSplitter::default(),
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            line_start: Vec::new(),
            written_bytes: 0,
            unanswered: VecDeque::new(),
            is_backlog_stated: false,
            next_request_id: 0,
            awaited: Vec::new(),
            dropped_events: Vec::new(),
            late_refusal_count: 0,
            unconfirmed_retained: BTreeMap::new(),
            registration,
            inputs: BTreeSet::new(),
            input_timeout_ms: None,
            schemas: BTreeMap::new(),
            closing_registration: None,
            closing_inputs: (0, BTreeSet::new()),
            time_format: TimeFormat::Unknown,
            is_reopened: false,
            registration_error: None,
            relay_watermark: None,
            next_advance_time: 0,
            has_lease: false,
            lease_request_id: 0,
            contact_time: clock.get_monotonic_time(),
            connect_error_time: None,
            clock,
        };
        connection.start_stream();
        connection.write_or_disconnect();
        Ok(connection)
    }

    pub(super) fn get_transport(&self) -> Option<&T> {
        self.is_connected.then_some(&self.transport)
    }

    /// Whether the first registration still awaits its answer.
    pub fn is_registering(&self) -> bool {
        self.time_format == TimeFormat::Unknown
    }

    /// Returns why the agent has refused a relay, whose absence it would therefore not notice.
    pub(super) fn get_relay_error(&self) -> Option<&str> {
        self.registration_error.as_deref().filter(|_| self.is_relay())
    }

    /// Whether a registration has ended a span in which a source of this name was missing.
    pub fn is_reopened(&self) -> bool {
        self.is_reopened
    }

    /// Whether the agent has answered everything but the registration and the watermarks.
    pub fn is_idle(&self) -> bool {
        self.dropped_events.is_empty()
            && self.unsent.iter().chain(&self.unanswered).all(|request| request.kind.is_automatic())
    }

    /// Returns how many accepted events the agent has refused, or has left unanswered at its end.
    pub fn get_late_refusal_count(&self) -> u64 {
        self.late_refusal_count
    }

    pub(super) fn has_unsent_request(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub(super) fn is_retained_event_lost(&self, key: &RetainedKey) -> bool {
        self.unconfirmed_retained.get(key) == Some(&None)
    }

    fn is_relay(&self) -> bool {
        self.registration.as_ref().is_some_and(|registration| registration.role != SourceRole::Producer)
    }

    /// Returns a time at which the agent still counts this client as a source, or will again before it reads more.
    fn renew_lease(&mut self) -> u64 {
        loop {
            let now = self.clock.get_monotonic_time();
            let has_expired = now.saturating_sub(self.contact_time) >= LEASE_DURATION_NS;
            self.contact_time = now;
            // An agent keeps a relay for ever, and an agent of an earlier release has no sources.
            if !has_expired || self.is_relay() || self.time_format == TimeFormat::Unregistered {
                return now;
            }
            (self.has_lease, self.lease_request_id) = (false, self.next_request_id + 1);
            self.enqueue_advance(now);
            self.write_or_disconnect();
        }
    }

    /// Queues and writes the event `request`, and returns the id of its response.
    ///
    /// The event happened `age` before `times`, or else before this call.
    pub fn send_event(
        &mut self,
        request: &impl Serialize,
        times: Option<[u64; 2]>,
        age: Duration,
        retained_key: Option<RetainedKey>,
    ) -> Result<u64, AgentError> {
        let now = self.renew_lease();
        let times = times.unwrap_or([now; 2]).map(|time| subtract_age(time.min(now), age));
        let schema_type = retained_key
            .as_ref()
            .map(|key| &key.0)
            .filter(|event_type| event_type.starts_with(ChannelSchema::TYPE_PREFIX));
        let result = match schema_type {
            Some(schema_type) => Ok(self.enqueue_schema(request, schema_type.clone(), times)),
            None => self.enqueue_request(request, RequestKind::Event, Some(times)),
        };
        self.write_or_disconnect();
        let result = result.and_then(|id| self.check_lease(id));
        if let Some(key) = retained_key
            && (self.unconfirmed_retained.len() < MAX_RETAINED_KEY_COUNT
                || self.unconfirmed_retained.contains_key(&key))
        {
            let is_queued =
                |id: &u64| self.unsent.iter().chain(&self.unanswered).rev().any(|request| request.id == *id);
            let id = result.as_ref().ok().copied().filter(is_queued);
            self.unconfirmed_retained.insert(key, id);
        }
        result.inspect(|&id| self.awaited.push((id, None)))
    }

    /// Refuses the request `id` if its loss could go unnoticed.
    fn check_lease(&mut self, id: u64) -> Result<u64, AgentError> {
        if (self.is_connected && !self.is_draining) || self.has_lease || self.time_format == TimeFormat::Unregistered {
            return Ok(id);
        }
        if let Some(request) = self.unsent.pop_back_if(|request| request.id == id && request.kind == RequestKind::Event)
        {
            self.unsent_bytes -= request.length;
            self.count_lost_request(&request);
        }
        Err(AgentError::NotRegistered)
    }

    /// A schema is never refused, because the events after it would be decoded with its predecessor.
    fn enqueue_schema(&mut self, request: &impl Serialize, schema_type: String, times: [i64; 2]) -> u64 {
        let kind = RequestKind::Schema(schema_type);
        if self.unsent_bytes >= SEND_BUFFER_BYTES {
            // No event has followed these schemas. The first request can be partly written.
            let last_schemas =
                self.unsent.iter().skip(1).rev().take_while(|request| request.kind != RequestKind::Event);
            let distance = last_schemas.into_iter().position(|request| request.kind == kind);
            if let Some(request) = distance.and_then(|distance| self.unsent.remove(self.unsent.len() - 1 - distance)) {
                self.unsent_bytes -= request.length;
            }
        }
        self.push_request(request, kind, Some(times))
    }

    /// Queues `command`, and returns the id of its response.
    pub fn send_command(&mut self, command: &Command) -> Result<u64, AgentError> {
        let is_old_agent = self.time_format == TimeFormat::Unregistered && self.is_relay();
        let command =
            if is_old_agent && matches!(command, Command::CloseSource {}) { &Command::CloseInput {} } else { command };
        let id = self.enqueue_request(command, RequestKind::Command, None)?;
        match command {
            Command::OpenInput { name } => drop(self.inputs.insert(name.clone())),
            Command::SetInputTimeout { timeout_ms } => self.input_timeout_ms = Some(*timeout_ms),
            Command::WithdrawTransitBound {} => {
                self.registration.iter_mut().for_each(|registration| registration.description.max_transit_ms = None);
            }
            Command::CloseInput {} if !is_old_agent => {
                (self.closing_inputs.0, self.input_timeout_ms) = (id, None);
                self.closing_inputs.1.append(&mut self.inputs);
            }
            Command::CloseInput {} | Command::CloseSource {} => {
                let earlier_registration = self.closing_registration.take().map(|(_, registration)| registration);
                self.closing_registration = self.registration.take().or(earlier_registration).map(|it| (id, it));
            }
            _ => {}
        }
        self.awaited.push((id, None));
        Ok(id)
    }

    /// Reports `event_count` events as lost since `age` before `start_time`, or else before this call.
    pub fn report_loss(&mut self, event_count: u64, start_time: Option<u64>, age: Duration) {
        let now = self.renew_lease();
        self.count_dropped_events(
            event_count,
            [subtract_age(start_time.unwrap_or(now).min(now), age), now.cast_signed()],
        );
        self.exchange_messages();
    }

    /// Notes that this relay has sent or reported each of its events before `time`.
    pub fn advance_watermark(&mut self, time: u64) {
        self.relay_watermark = self.relay_watermark.max(Some(time.min(self.clock.get_monotonic_time())));
        self.poll();
    }

    /// Reconnects, advances the watermark and delivers the buffer. Returns the longest delay until the next call.
    pub fn poll(&mut self) -> Duration {
        let now = self.renew_lease();
        self.read_or_disconnect();
        // A stalled agent needs no more than one watermark after the last event.
        let last_request = self.unsent.back().or(self.unanswered.back());
        if now >= self.next_advance_time
            && !last_request.is_some_and(|last_request| matches!(last_request.kind, RequestKind::Advance(_)))
        {
            self.enqueue_advance(now);
        }
        // Only a read notices the end of an idle stream.
        if self.is_connected && self.unanswered.is_empty() && self.read_responses().is_err() {
            self.disconnect();
        }
        self.exchange_messages();
        match self.is_connected {
            _ if !self.is_idle() || self.is_backlog_stated => RETRY_INTERVAL,
            false => RECONNECT_INTERVAL,
            true => Duration::from_nanos(match self.next_advance_time.checked_sub(now) {
                Some(delay_ns) if delay_ns > 0 => delay_ns,
                _ => PRODUCER_ADVANCE_INTERVAL_NS,
            }),
        }
    }

    /// Queues a watermark behind all events and drop reports.
    fn enqueue_advance(&mut self, now: u64) {
        let Some(registration) = self.registration.as_ref().filter(|_| self.is_connected && !self.is_registering())
        else {
            return;
        };
        let (watermark, interval_ns) = match registration.role {
            SourceRole::Producer if self.time_format == TimeFormat::Unregistered => return,
            SourceRole::Producer => (
                Some(now.saturating_sub(registration.description.max_age_ms * 1_000_000)),
                PRODUCER_ADVANCE_INTERVAL_NS,
            ),
            SourceRole::Relay | SourceRole::Input => (self.relay_watermark.take(), RELAY_ADVANCE_INTERVAL_NS),
        };
        let Some(watermark) = watermark else {
            return;
        };
        self.next_advance_time = now + interval_ns;
        self.enqueue_drop_report();
        // An agent of an earlier release takes any request as the relay's sign of life.
        let command = match self.time_format {
            TimeFormat::Unregistered => Command::GetStatus {},
            _ => Command::AdvanceWatermark { time_ns: None, age_ms: None, queued: false },
        };
        self.push_request(&command, RequestKind::Advance(watermark), None);
    }

    fn enqueue_request(
        &mut self,
        request: &impl Serialize,
        kind: RequestKind,
        times: Option<[i64; 2]>,
    ) -> Result<u64, AgentError> {
        // A full buffer must not refuse the command that waits until it is delivered.
        if self.unsent_bytes >= if times.is_some() { SEND_BUFFER_BYTES } else { 2 * SEND_BUFFER_BYTES } {
            times.inspect(|times| self.count_dropped_events(1, *times));
            return Err(AgentError::SendBufferFull { limit_bytes: SEND_BUFFER_BYTES });
        }
        self.enqueue_drop_report();
        Ok(self.push_request(request, kind, times))
    }

    fn count_dropped_events(&mut self, event_count: u64, [earliest, latest]: [i64; 2]) {
        let is_full = self.dropped_events.len() >= MAX_DROP_REPORT_COUNT;
        match self.dropped_events.last_mut() {
            Some((count, [start, end])) if is_full || earliest.max(*start) - latest.min(*end) <= MAX_DROP_GAP_NS => {
                (*count, *start, *end) = (count.saturating_add(event_count), earliest.min(*start), latest.max(*end));
            }
            _ => self.dropped_events.push((event_count, [earliest, latest])),
        }
    }

    /// Counts the events that are lost because the agent never executes `request`.
    fn count_lost_request(&mut self, request: &Request) {
        match (&request.kind, request.times) {
            (RequestKind::Event, Some(times)) => self.count_dropped_events(1, times),
            (RequestKind::DropReport(event_count), Some(times)) => self.count_dropped_events(*event_count, times),
            _ => {}
        }
    }

    fn enqueue_drop_report(&mut self) {
        for (event_count, times) in std::mem::take(&mut self.dropped_events) {
            let command = Command::ReportDroppedEvents { event_count, age_ms: 0, earliest_ns: None, latest_ns: None };
            self.push_request(&command, RequestKind::DropReport(event_count), Some(times));
        }
    }

    fn push_request(&mut self, request: &impl Serialize, kind: RequestKind, times: Option<[i64; 2]>) -> u64 {
        let mut line = Vec::with_capacity(if kind == RequestKind::Event { 1024 } else { 0 });
        crate::messages::append_line(&mut line, request);
        self.push_line(line, kind, times)
    }

    fn push_line(&mut self, line: Vec<u8>, kind: RequestKind, times: Option<[i64; 2]>) -> u64 {
        self.unsent_bytes += line.len();
        self.next_request_id += 1;
        self.unsent.push_back(Request { id: self.next_request_id, length: line.len(), line, kind, times });
        self.next_request_id
    }

    /// Whether the request `id` has been answered.
    pub fn has_response(&self, id: u64) -> bool {
        self.awaited.iter().any(|(key, response)| *key == id && response.is_some())
    }

    /// Returns the response to the request `id`, if it has arrived, and stops waiting for it.
    pub fn take_response(&mut self, id: u64) -> Option<Response> {
        let index = self.awaited.iter().position(|(key, _)| *key == id)?;
        self.awaited.swap_remove(index).1
    }

    /// Reads and writes as much as the stream allows.
    pub fn exchange_messages(&mut self) {
        self.read_or_disconnect();
        if self.unsent.is_empty() {
            self.enqueue_drop_report();
        }
        if self.is_backlog_stated && self.unsent.is_empty() && self.unanswered.is_empty() {
            // The next line tells the agent that an end of this process would lose nothing.
            self.is_backlog_stated = false;
            self.enqueue_advance(self.clock.get_monotonic_time());
        }
        self.write_or_disconnect();
    }

    fn read_or_disconnect(&mut self) {
        if !self.unanswered.is_empty() && self.read_responses().is_err() {
            self.disconnect();
        }
    }

    /// Puts the session's state before the buffer, so that the agent knows the source even if this process ends.
    fn start_stream(&mut self) {
        let buffered_count = self.unsent.len();
        (self.is_connected, self.is_draining) = (true, false);
        match self.registration.as_ref().or(self.closing_registration.as_ref().map(|(_, it)| it)).cloned() {
            Some(registration) => {
                let kind = RequestKind::Registration { send_time: self.clock.get_monotonic_time() };
                self.push_request(&Command::RegisterSource(Box::new(registration.into())), kind, None);
            }
            None => self.time_format = TimeFormat::Unregistered,
        }
        self.enqueue_inputs(&self.inputs | &self.closing_inputs.1, self.input_timeout_ms);
        let now = self.clock.get_monotonic_time().cast_signed();
        for line in Vec::from_iter(self.schemas.values().cloned()) {
            self.push_line(line, RequestKind::Setup, Some([now; 2]));
        }
        self.unsent.rotate_left(buffered_count);
    }

    fn enqueue_inputs(&mut self, names: BTreeSet<String>, timeout_ms: Option<NonZeroU64>) {
        let set_timeout =
            timeout_ms.filter(|_| !names.is_empty()).map(|timeout_ms| Command::SetInputTimeout { timeout_ms });
        for command in set_timeout.into_iter().chain(names.into_iter().map(|name| Command::OpenInput { name })) {
            self.push_request(&command, RequestKind::Setup, None);
        }
    }

    fn write_or_disconnect(&mut self) {
        // An agent can have replaced the one whose stream has just ended.
        for _ in 0..2 {
            if !self.is_connected {
                use io::ErrorKind::{ConnectionRefused, HostUnreachable, NotFound};
                let (now, result) = (self.clock.get_monotonic_time(), self.transport.connect());
                let can_agent_run =
                    result.as_ref().is_err_and(|error| !matches!(error.kind(), NotFound | ConnectionRefused));
                self.connect_error_time = can_agent_run.then(|| self.connect_error_time.unwrap_or(now));
                // An agent that this client cannot reach gives up waiting for it.
                self.has_lease &=
                    self.is_relay() || self.connect_error_time.is_none_or(|time| now < time + LEASE_DURATION_NS);
                if let Err(error) = result {
                    self.has_lease &= error.kind() != HostUnreachable;
                    return;
                }
                self.start_stream();
            }
            if self.write_requests().is_ok() {
                return;
            }
            // A report of events that the agent still records would withdraw the coverage of their span.
            self.is_draining = self.read_responses().is_ok() && !self.unanswered.is_empty();
            if self.is_draining {
                return;
            }
            self.disconnect();
        }
    }

    /// The agent may or may not have recorded the unanswered events. Sending them again could
    /// record them twice, so they are reported as dropped. The next stream repeats the schemas.
    fn disconnect(&mut self) {
        self.transport.close();
        (self.is_connected, self.is_backlog_stated, self.written_bytes) = (false, false, 0);
        self.splitter = LineSplitter::default();
        for request in std::mem::take(&mut self.unanswered) {
            self.resolve_retained_event(request.id, !matches!(request.kind, RequestKind::Schema(_)));
            self.late_refusal_count += u64::from(request.kind == RequestKind::Event);
            self.count_lost_request(&request);
        }
        // A buffered watermark must not precede that report.
        self.unsent.retain(|request| !request.kind.is_automatic() && request.kind != RequestKind::Setup);
        self.unsent_bytes = self.unsent.iter().map(|request| request.length).sum();
        self.next_advance_time = 0;
    }

    /// Forgets the retained event of `request_id`, if it is one, or marks it as lost.
    fn resolve_retained_event(&mut self, request_id: u64, is_lost: bool) {
        self.unconfirmed_retained.retain(|_, id| id.take_if(|id| *id == request_id).is_none() || is_lost);
    }

    fn write_requests(&mut self) -> io::Result<()> {
        while let (unsent_count, Some(request)) = (self.unsent.len(), self.unsent.front_mut()) {
            if self.written_bytes == 0 {
                let is_queued = unsent_count > 1
                    || !self.dropped_events.is_empty()
                    || self.unanswered.len() >= CONGESTED_REQUEST_COUNT
                    || self.unanswered.iter().map(|request| request.length).sum::<usize>() + request.length
                        >= CONGESTED_BYTES;
                let stated = request.write_line_start(&mut self.line_start, self.time_format, is_queued, &*self.clock);
                self.is_backlog_stated = stated.unwrap_or(self.is_backlog_stated);
            }
            let start = self.line_start.get(self.written_bytes..).unwrap_or_default();
            let rest = &request.line[1 + self.written_bytes.saturating_sub(self.line_start.len())..];
            let remaining_bytes = start.len() + rest.len();
            match self.transport.write_parts([start, rest]) {
                Ok(length) if length < remaining_bytes => self.written_bytes += length,
                Ok(_) => {
                    (self.written_bytes, self.unsent_bytes) = (0, self.unsent_bytes - request.length);
                    let line = std::mem::take(&mut request.line);
                    if let RequestKind::Schema(schema_type) = &request.kind {
                        self.schemas.insert(schema_type.clone(), line);
                    }
                    self.unanswered.extend(self.unsent.pop_front());
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn read_responses(&mut self) -> io::Result<()> {
        let mut buffer = [0; 4096];
        loop {
            let mut input = match self.transport.read_bytes(&mut buffer) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(length) => &buffer[..length],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            while let Some(line) = self.splitter.read_line(&mut input) {
                let response = serde_json::from_slice(line.bytes)?;
                let request = self.unanswered.pop_front().ok_or(io::ErrorKind::InvalidData)?;
                self.handle_response(&request, response);
            }
            if self.unanswered.is_empty() {
                return Ok(());
            }
        }
    }

    fn handle_response(&mut self, request: &Request, response: Response) {
        let is_refused = matches!(response, Response::Error { .. });
        self.resolve_retained_event(request.id, is_refused);
        self.closing_registration.take_if(|(id, _)| *id == request.id);
        if self.closing_inputs.0 == request.id {
            self.closing_inputs.1.clear();
        }
        self.has_lease |= request.kind.is_automatic() && !is_refused && request.id >= self.lease_request_id;
        if let RequestKind::Registration { send_time } = request.kind {
            return self.handle_registration(send_time, &response);
        }
        match self.awaited.iter_mut().find(|(id, _)| *id == request.id) {
            Some((_, slot)) => *slot = Some(response),
            None => {
                self.late_refusal_count += u64::from(is_refused && request.kind == RequestKind::Event);
                // The caller was told that the event is queued, so its refusal is a loss. The agent declares an overflow.
                if matches!(response, Response::Error { overflow: false, .. }) {
                    self.count_lost_request(request);
                }
            }
        }
    }

    fn handle_registration(&mut self, send_time: u64, response: &Response) {
        if let Response::Status { reopened, time_ns: Some(agent_time), .. } = response {
            // A time namespace gives the two processes different clocks.
            let has_same_clock = (send_time..=self.clock.get_monotonic_time()).contains(agent_time);
            self.time_format = if has_same_clock { TimeFormat::Stamp } else { TimeFormat::Age };
            self.is_reopened |= reopened;
            return;
        }
        if let Response::Error { error, .. } = response
            && !error.contains("unknown variant `register_source`")
        {
            self.registration_error = Some(error.clone());
        }
        // An agent of an earlier release knows a relay only as an input.
        self.time_format = TimeFormat::Unregistered;
        if let Some(Registration { description, .. }) = self.registration.clone().filter(|_| self.is_relay()) {
            self.enqueue_inputs([description.name].into(), NonZeroU64::new(description.timeout_ms));
        }
    }

    /// Ends the stream, and reports the buffered events as dropped. That takes a new stream, which even a stalled
    /// agent's kernel accepts.
    pub fn close(&mut self) {
        self.transport.close();
        let mut buffered = std::mem::take(&mut self.unsent);
        buffered.iter().for_each(|request| self.count_lost_request(request));
        buffered.retain(|request| matches!(request.kind, RequestKind::Schema(_)));
        (self.registration, self.inputs, self.schemas) = (None, BTreeSet::new(), BTreeMap::new());
        (self.closing_registration, self.closing_inputs) = (None, (0, BTreeSet::new()));
        (self.is_connected, self.written_bytes, self.unanswered) = (false, 0, VecDeque::new());
        self.unsent_bytes = buffered.iter().map(|request| request.length).sum();
        self.enqueue_drop_report();
        self.unsent.extend(buffered);
        if !self.unsent.is_empty() {
            self.write_or_disconnect();
            self.transport.close();
        }
    }
}

fn subtract_age(time: u64, age: Duration) -> i64 {
    time.cast_signed() - age.min(Duration::from_secs(u32::MAX.into())).as_nanos() as i64
}
