//! A client of the agent's socket that a stalled or absent agent never blocks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Read};
use std::num::NonZeroU64;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use cbb_client::Event;
use cbb_format::ChannelSchema;
use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::{self, AddressFamily, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use serde::Serialize;

use crate::AgentError;
use crate::lines::LineSplitter;
use crate::messages::{Command, EventRequest, Response, append_line};
use crate::socket::BURST_INTERVAL;
use crate::stream::poll_readable;

/// The limit of requests that wait for a stalled or restarting agent.
const SEND_BUFFER_BYTES: usize = 16 << 20;
/// The interval at which buffered requests are retried and commands are polled.
const RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// The interval at which an idle input checks whether the agent has restarted.
const INPUT_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// An event's age is not sent below this.
const MIN_STATED_AGE: Duration = Duration::from_millis(10);
/// With this many unanswered requests or bytes, the socket can be full after the next request. That is then
/// marked as `queued`, so that the agent declares a loss if this process ends with further requests in its buffer.
const CONGESTED_REQUEST_COUNT: usize = 32;
const CONGESTED_BYTES: usize = 32 << 10;
/// The number of types and sources whose unconfirmed retained events are tracked, and that of dropped schemas.
const MAX_RETAINED_KEY_COUNT: usize = 1024;
/// The blank bytes after a request's opening brace, which `"age_ms":N,"queued":true,` replaces when it is sent.
const AGE_FIELD_BYTES: usize = 48;
/// How long a call in a burst polls for its response before it sleeps.
const RESPONSE_POLL_DURATION: Duration = Duration::from_micros(50);

/// The type of a retained event, and its source unless that is the recorder's.
pub(crate) type RetainedKey = (String, Option<String>);

struct Request {
    id: u64,
    line: Vec<u8>,
    /// The length of `line`, which is freed once it is written, unless it is a schema.
    length: usize,
    /// The events that are lost if the agent never executes this request.
    event_count: u64,
    /// When the first of them happened, or `None` for a command that reports no event.
    event_time: Option<Instant>,
    is_drop_report: bool,
    /// The entry type, if it is a schema.
    schema_type: Option<String>,
}

impl Request {
    /// Makes the line state how long ago `event_time` is now, and whether later requests can stay in the buffer.
    fn update_age(&mut self, is_congested: bool, has_successor: bool) {
        let Some(age) = self.event_time.map(|time| time.elapsed()) else {
            return;
        };
        let mut fields = String::new();
        let is_age_stated = self.is_drop_report || age >= MIN_STATED_AGE;
        if is_age_stated {
            fields = format!(r#""age_ms":{},"#, age.as_millis().clamp(1, u64::MAX.into()));
        }
        if !self.is_drop_report && (is_congested || (is_age_stated && has_successor)) {
            fields += r#""queued":true,"#;
        }
        self.line[1..AGE_FIELD_BYTES].fill(b' ');
        self.line[1..][..fields.len()].copy_from_slice(fields.as_bytes());
    }
}

struct Connection {
    path: PathBuf,
    stream: Option<UnixStream>,
    splitter: LineSplitter,
    unsent: VecDeque<Request>,
    unsent_bytes: usize,
    /// How much of the first unsent request has been written.
    written_bytes: usize,
    unanswered: VecDeque<Request>,
    next_request_id: u64,
    /// The requests whose callers are waiting, with their responses.
    awaited: Vec<(u64, Option<Response>)>,
    /// The events that were lost and not yet reported, and when the first of them happened.
    dropped_events: Option<(u64, Instant)>,
    /// The entry types of the schemas among them.
    dropped_schema_types: BTreeSet<String>,
    /// The inputs that each new stream opens.
    inputs: BTreeSet<String>,
    /// The timeout that each new stream with inputs sets.
    input_timeout_ms: Option<NonZeroU64>,
    /// The request id of each last retained event that the agent has not confirmed, or `None` if it is lost.
    unconfirmed_retained: BTreeMap<RetainedKey, Option<u64>>,
    has_retry_thread: bool,
    last_call_end: Instant,
}

pub(crate) struct AgentClient {
    connection: Arc<Mutex<Connection>>,
    response_timeout: Duration,
}

impl AgentClient {
    pub(crate) fn connect(path: &Path, response_timeout: Duration) -> Result<Self, AgentError> {
        let stream = connect_stream(path).map_err(|cause| AgentError::Socket { path: path.into(), cause })?;
        let connection = Connection {
            path: path.into(),
            stream: Some(stream),
            splitter: LineSplitter::default(),
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            written_bytes: 0,
            unanswered: VecDeque::new(),
            next_request_id: 0,
            awaited: Vec::new(),
            dropped_events: None,
            dropped_schema_types: BTreeSet::new(),
            inputs: BTreeSet::new(),
            input_timeout_ms: None,
            unconfirmed_retained: BTreeMap::new(),
            has_retry_thread: false,
            last_call_end: Instant::now(),
        };
        Ok(Self { connection: Arc::new(Mutex::new(connection)), response_timeout })
    }

    /// Sends one event, which happened `age` ago. Returns `None` if it is queued but not
    /// answered within the response timeout. While earlier requests are unanswered, it does not wait at all.
    pub(crate) fn send_event(
        &self,
        request: &impl Serialize,
        age: Duration,
        retained_key: Option<RetainedKey>,
    ) -> Result<Option<Response>, AgentError> {
        let event_time = subtract_age(age);
        let mut connection = self.connection.lock();
        connection.exchange_messages();
        let can_wait = connection.is_idle();
        let id = connection.enqueue_request(request, Some(event_time));
        if let Some(key) = retained_key {
            if key.0.starts_with(ChannelSchema::TYPE_PREFIX) {
                match id {
                    Ok(_) => connection.mark_last_request_as_schema(key.0.clone()),
                    Err(_) => connection.add_dropped_schema(key.0.clone()),
                }
            }
            connection.track_retained_event(key, id.as_ref().ok().copied());
        }
        let id = id?;
        connection.awaited.push((id, None));
        let start = Instant::now();
        let deadline = start + if can_wait { self.response_timeout } else { Duration::ZERO };
        let is_in_burst = start < connection.last_call_end + BURST_INTERVAL;
        let poll_deadline = if is_in_burst { deadline.min(start + RESPONSE_POLL_DURATION) } else { start };
        connection.write_or_disconnect();
        while !connection.is_idle() && (Instant::now() < poll_deadline || connection.wait_for_socket(deadline)) {
            connection.exchange_messages();
        }
        connection.last_call_end = Instant::now();
        let response = connection.take_response(id);
        self.start_retry_thread(&mut connection)?;
        Ok(response)
    }

    /// Sends `command` and waits for its response, without holding up other threads' events.
    pub(crate) fn send_command(&self, command: &Command, timeout: Duration) -> Result<Response, AgentError> {
        let start = Instant::now();
        let mut connection = self.connection.lock();
        let id = connection.enqueue_request(command, None)?;
        match command {
            Command::OpenInput { name } => drop(connection.inputs.insert(name.clone())),
            Command::SetInputTimeout { timeout_ms } => connection.input_timeout_ms = Some(*timeout_ms),
            Command::CloseInput {} => (connection.inputs, connection.input_timeout_ms) = (BTreeSet::new(), None),
            _ => {}
        }
        connection.awaited.push((id, None));
        loop {
            connection.exchange_messages();
            let is_answered = connection.awaited.iter().any(|(key, response)| *key == id && response.is_some());
            if is_answered || start.elapsed() >= timeout {
                self.start_retry_thread(&mut connection)?;
                return connection.take_response(id).ok_or(AgentError::Timeout(timeout));
            }
            MutexGuard::unlocked(&mut connection, || std::thread::sleep(RETRY_INTERVAL));
        }
    }

    pub(crate) fn is_retained_event_lost(&self, key: &RetainedKey) -> bool {
        self.connection.lock().unconfirmed_retained.get(key) == Some(&None)
    }

    pub(crate) fn report_dropped_events(&self, event_count: u64, age: Duration) -> Result<(), AgentError> {
        let mut connection = self.connection.lock();
        let event_time = (event_count > 0 || !age.is_zero()).then(|| subtract_age(age));
        count_dropped_events(&mut connection.dropped_events, event_count, event_time);
        self.start_retry_thread(&mut connection)
    }

    /// Delivers what is buffered, and reopens the input at a restarted agent, even if the caller records nothing more.
    fn start_retry_thread(&self, connection: &mut Connection) -> Result<(), AgentError> {
        if connection.needs_retry_thread() && !connection.has_retry_thread {
            let weak_connection = Arc::downgrade(&self.connection);
            let builder = std::thread::Builder::new().name("cbb-agent-retry".into());
            builder.spawn(move || retry_until_idle(&weak_connection))?;
            connection.has_retry_thread = true;
        }
        Ok(())
    }
}

impl Drop for AgentClient {
    fn drop(&mut self) {
        self.connection.lock().report_unsent_events();
    }
}

fn retry_until_idle(connection: &Weak<Mutex<Connection>>) {
    let mut interval = RETRY_INTERVAL;
    loop {
        std::thread::sleep(interval);
        let Some(connection) = connection.upgrade() else {
            return;
        };
        let mut connection = connection.lock();
        // Without an unanswered request, only its end makes the stream readable.
        let has_ended = |stream: &UnixStream| matches!(poll_readable(stream, Some(Duration::ZERO)), Ok(true));
        if connection.is_idle() && connection.stream.as_ref().is_some_and(has_ended) {
            connection.disconnect();
        }
        connection.exchange_messages();
        if !connection.needs_retry_thread() {
            connection.has_retry_thread = false;
            return;
        }
        interval = if connection.is_idle() { INPUT_CHECK_INTERVAL } else { RETRY_INTERVAL };
    }
}

/// Returns the time `age` ago.
fn subtract_age(age: Duration) -> Instant {
    let now = Instant::now();
    now.checked_sub(age.min(Duration::from_secs(u32::MAX.into()))).unwrap_or(now)
}

fn count_dropped_events(dropped_events: &mut Option<(u64, Instant)>, event_count: u64, event_time: Option<Instant>) {
    if let Some(event_time) = event_time {
        let (count, first_time) = dropped_events.unwrap_or((0, event_time));
        *dropped_events = Some((count.saturating_add(event_count), first_time.min(event_time)));
    }
}

/// Forgets the retained event of `request_id`, if it is one, or marks it as lost.
fn resolve_retained_event(unconfirmed: &mut BTreeMap<RetainedKey, Option<u64>>, request_id: u64, is_lost: bool) {
    unconfirmed.retain(|_, id| id.take_if(|id| *id == request_id).is_none() || is_lost);
}

/// Connects without blocking, also when the agent's accept queue is full.
fn connect_stream(path: &Path) -> io::Result<UnixStream> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
    net::connect(&socket, &SocketAddrUnix::new(path)?)?;
    Ok(socket.into())
}

impl Connection {
    fn is_idle(&self) -> bool {
        self.unsent.is_empty() && self.unanswered.is_empty() && self.dropped_events.is_none()
    }

    fn needs_retry_thread(&self) -> bool {
        !self.is_idle() || !self.inputs.is_empty()
    }

    fn enqueue_request(&mut self, request: &impl Serialize, event_time: Option<Instant>) -> Result<u64, AgentError> {
        let event_count = event_time.is_some().into();
        // A full buffer must not refuse the command that waits until it is delivered.
        if self.unsent_bytes >= if event_time.is_some() { SEND_BUFFER_BYTES } else { 2 * SEND_BUFFER_BYTES } {
            count_dropped_events(&mut self.dropped_events, event_count, event_time);
            return Err(AgentError::SendBufferFull { limit_bytes: SEND_BUFFER_BYTES });
        }
        self.enqueue_drop_report();
        Ok(self.push_request(request, event_count, event_time, false))
    }

    fn track_retained_event(&mut self, key: RetainedKey, request_id: Option<u64>) {
        if self.unconfirmed_retained.len() < MAX_RETAINED_KEY_COUNT || self.unconfirmed_retained.contains_key(&key) {
            self.unconfirmed_retained.insert(key, request_id);
        }
    }

    fn mark_last_request_as_schema(&mut self, schema_type: String) {
        self.unsent.back_mut().expect("a request was just queued").schema_type = Some(schema_type);
    }

    fn add_dropped_schema(&mut self, schema_type: String) {
        if self.dropped_schema_types.len() < MAX_RETAINED_KEY_COUNT {
            self.dropped_schema_types.insert(schema_type);
        }
    }

    fn enqueue_drop_report(&mut self) {
        if let Some((event_count, event_time)) = self.dropped_events.take() {
            let command = Command::ReportDroppedEvents { event_count, age_ms: 0 };
            self.push_request(&command, event_count, Some(event_time), true);
            // An empty schema entry keeps exports from using the definition that a dropped one replaced.
            for schema_type in std::mem::take(&mut self.dropped_schema_types) {
                let event = Event { event_type: &schema_type, retained: true, ..Event::default() };
                self.push_request(&EventRequest::from(&event), 0, Some(Instant::now()), false);
                self.mark_last_request_as_schema(schema_type);
            }
        }
    }

    fn push_request(
        &mut self,
        request: &impl Serialize,
        event_count: u64,
        event_time: Option<Instant>,
        is_drop_report: bool,
    ) -> u64 {
        let mut line = Vec::with_capacity(1024);
        line.resize(AGE_FIELD_BYTES, b' ');
        append_line(&mut line, request);
        line.swap(0, AGE_FIELD_BYTES);
        self.unsent_bytes += line.len();
        self.next_request_id += 1;
        let (id, length) = (self.next_request_id, line.len());
        self.unsent.push_back(Request { id, line, length, event_count, event_time, is_drop_report, schema_type: None });
        self.next_request_id
    }

    fn take_response(&mut self, id: u64) -> Option<Response> {
        let index = self.awaited.iter().position(|(key, _)| *key == id)?;
        self.awaited.swap_remove(index).1
    }

    /// Reads and writes as much as the socket allows without blocking.
    fn exchange_messages(&mut self) {
        if !self.unanswered.is_empty() && self.read_responses().is_err() {
            self.disconnect();
        }
        if self.unsent.is_empty() {
            self.enqueue_drop_report();
        }
        self.write_or_disconnect();
    }

    fn write_or_disconnect(&mut self) {
        if self.stream.is_none() {
            self.stream = connect_stream(&self.path).ok();
            let inputs = self.stream.as_ref().map(|_| self.inputs.clone()).unwrap_or_default();
            let timeout_ms = self.input_timeout_ms.filter(|_| !inputs.is_empty());
            let set_timeout = timeout_ms.map(|timeout_ms| Command::SetInputTimeout { timeout_ms });
            for command in set_timeout.into_iter().chain(inputs.into_iter().map(|name| Command::OpenInput { name })) {
                self.push_request(&command, 0, None, false);
                // It goes first, so that the agent knows the input if this process ends before its buffer is sent.
                self.unsent.rotate_right(1);
            }
        }
        if self.write_requests().is_err() {
            // The responses that precede the end of the stream are valid.
            let _ = self.read_responses();
            self.disconnect();
        }
    }

    /// The agent may or may not have recorded the unanswered events. Sending them again could
    /// record them twice, so they are reported as dropped. Only a schema is harmless to repeat.
    fn disconnect(&mut self) {
        self.stream = None;
        self.splitter = LineSplitter::default();
        self.written_bytes = 0;
        for request in self.unanswered.drain(..).rev() {
            if request.schema_type.is_some() {
                self.unsent_bytes += request.length;
                self.unsent.push_front(request);
                continue;
            }
            resolve_retained_event(&mut self.unconfirmed_retained, request.id, true);
            count_dropped_events(&mut self.dropped_events, request.event_count, request.event_time);
        }
    }

    fn write_requests(&mut self) -> io::Result<()> {
        let Some(stream) = &self.stream else {
            return Ok(());
        };
        while let (unsent_count, Some(request)) = (self.unsent.len(), self.unsent.front_mut()) {
            if self.written_bytes == 0 {
                let is_congested = self.unanswered.len() >= CONGESTED_REQUEST_COUNT
                    || self.unanswered.iter().map(|it| it.length).sum::<usize>() + request.length >= CONGESTED_BYTES;
                request.update_age(is_congested, unsent_count > 1);
            }
            // A C host process may not ignore SIGPIPE.
            match net::send(stream, &request.line[self.written_bytes..], SendFlags::NOSIGNAL) {
                Ok(length) => self.written_bytes += length,
                Err(rustix::io::Errno::AGAIN) => break,
                Err(error) => return Err(error.into()),
            }
            if self.written_bytes == request.line.len() {
                self.written_bytes = 0;
                self.unsent_bytes -= request.length;
                if request.schema_type.is_none() {
                    request.line = Vec::new();
                }
                self.unanswered.extend(self.unsent.pop_front());
            }
        }
        Ok(())
    }

    fn read_responses(&mut self) -> io::Result<()> {
        let Some(stream) = &mut self.stream else {
            return Ok(());
        };
        let mut buffer = [0; 4096];
        while !self.unanswered.is_empty() {
            let mut input = match stream.read(&mut buffer) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(length) => &buffer[..length],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            };
            while let Some(line) = self.splitter.read_line(&mut input) {
                let response = serde_json::from_slice(line.bytes)?;
                let request = self.unanswered.pop_front().ok_or(io::ErrorKind::InvalidData)?;
                let is_refused = matches!(response, Response::Error { .. });
                resolve_retained_event(&mut self.unconfirmed_retained, request.id, is_refused);
                match self.awaited.iter_mut().find(|(id, _)| *id == request.id) {
                    Some((_, slot)) => *slot = Some(response),
                    // The caller was told that the event is queued, so its refusal is a loss.
                    None if matches!(response, Response::Error { overflow: false, .. }) => {
                        count_dropped_events(&mut self.dropped_events, request.event_count, request.event_time);
                    }
                    None => {}
                }
            }
        }
        Ok(())
    }

    /// Waits until the socket is ready. Returns `false` at `deadline` or without a socket.
    fn wait_for_socket(&self, deadline: Instant) -> bool {
        let remaining = deadline.saturating_duration_since(Instant::now());
        let (Some(stream), Ok(timeout)) = (&self.stream, Timespec::try_from(remaining)) else {
            return false;
        };
        let events = if self.unsent.is_empty() { PollFlags::IN } else { PollFlags::OUT };
        !remaining.is_zero() && rustix::event::poll(&mut [PollFd::new(stream, events)], Some(&timeout)) != Ok(0)
    }

    /// Reports the buffered events as dropped. It uses a new stream, which even a stalled agent's kernel accepts.
    fn report_unsent_events(&mut self) {
        for request in std::mem::take(&mut self.unsent) {
            count_dropped_events(&mut self.dropped_events, request.event_count, request.event_time);
            if let Some(schema_type) = request.schema_type {
                self.add_dropped_schema(schema_type);
            }
        }
        if self.dropped_events.is_some() {
            (self.stream, self.inputs, self.written_bytes) = (None, BTreeSet::new(), 0);
            self.enqueue_drop_report();
            self.write_or_disconnect();
        }
    }
}
