//! The blocking interface that the language bindings share.

use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use cbb_client::{
    Arrival, Event, EventTime, OfflineRobot, Omissions, RecordError, Registration, Robot, RobotStatus, Source,
    SourceRole,
};
use cbb_format::{ChannelSchema, Citation, SourceDescription, SourceTimeBasis, Token};
use cbb_platform::{Clock, Platform, SystemClock};
use parking_lot::RwLock;
use tokio::runtime::Runtime;

use crate::AgentError;
use crate::client::AgentClient;
use crate::connection_sources::{ANNOUNCING_SESSION_PREFIX, describe_source};
use crate::executor::execute_robot_command;
use crate::messages::{Command, EventRequest, Response};
use crate::peer::read_own_program;

/// Where the systemd unit binds the agent's socket.
pub const DEFAULT_SOCKET_PATH: &str = "/run/cbb/agent.sock";
/// How long a record call waits for the agent's token by default.
pub const DEFAULT_RESPONSE_TIMEOUT: Duration = Duration::from_millis(10);

enum Backend {
    /// `source` is `None` once the recorder is closed.
    Embedded {
        robot: Robot,
        source: RwLock<Option<Source>>,
        runtime: Runtime,
    },
    Agent(AgentClient),
}

/// Records events from any thread, without an async runtime of the caller's.
pub struct Recorder {
    /// `None` only while it is dropped.
    backend: Option<Backend>,
    process_id: u32,
    source: Option<String>,
}

impl Drop for Recorder {
    fn drop(&mut self) {
        if self.get_backend().is_err() {
            // It would wait for the parent's threads, or declare the parent's buffer as lost.
            std::mem::forget(self.backend.take());
        }
    }
}

impl Recorder {
    fn new(backend: Backend, source: Option<&str>) -> Self {
        Self { backend: Some(backend), process_id: std::process::id(), source: source.map(Into::into) }
    }

    fn get_backend(&self) -> Result<&Backend, AgentError> {
        let backend = self.backend.as_ref().filter(|_| self.process_id == std::process::id());
        backend.ok_or(AgentError::ForkedProcess(self.process_id))
    }

    /// Runs the robot library on a background thread of this process, which locks `robot_directory`.
    pub fn open(robot_directory: &Path, source: Option<&str>, is_offline: bool) -> Result<Self, AgentError> {
        let robot = OfflineRobot::open(Platform::system(), robot_directory)?.with_upload_paused(is_offline);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("cbb-recorder")
            .enable_all()
            .build()?;
        let _guard = runtime.enter();
        let robot = robot.without_socket().with_writer_thread().start(Arc::new(()));
        let description =
            describe_source(&source.map_or_else(read_own_program, String::from), "embedded", SourceTimeBasis::Call);
        let registration = Registration { description, role: SourceRole::Producer, session: None };
        let own_source = robot.register_source(registration, robot.get_monotonic_time())?;
        own_source.follow_input();
        Ok(Self::new(Backend::Embedded { robot, source: Some(own_source).into(), runtime }, source))
    }

    /// Connects to the agent at `socket_path`, and reconnects whenever the agent restarts.
    ///
    /// The recorder registers under `source`, or else under this program's name, and advances its own watermark.
    pub fn connect(socket_path: &Path, source: Option<&str>, response_timeout: Duration) -> Result<Self, AgentError> {
        Self::connect_with_max_age(socket_path, source, cbb_client::MAX_EVENT_DELAY, response_timeout)
    }

    /// Like [`Recorder::connect`], for a producer whose events are up to `max_age` old when it records them.
    pub fn connect_with_max_age(
        socket_path: &Path,
        source: Option<&str>,
        max_age: Duration,
        response_timeout: Duration,
    ) -> Result<Self, AgentError> {
        let description = SourceDescription {
            max_age_ms: max_age.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX),
            ..describe_source(&source.map_or_else(read_own_program, String::from), "library", SourceTimeBasis::Call)
        };
        Self::connect_source(socket_path, description, SourceRole::Producer, source, response_timeout)
    }

    /// Connects a source whose events also happen without it. It calls [`Recorder::advance_watermark`] from its own
    /// loop, and is expected until [`Recorder::close_source`].
    pub fn connect_relay(
        socket_path: &Path,
        description: SourceDescription,
        response_timeout: Duration,
    ) -> Result<Self, AgentError> {
        let name = description.name.clone();
        Self::connect_source(socket_path, description, SourceRole::Relay, Some(&name), response_timeout)
    }

    fn connect_source(
        socket_path: &Path,
        description: SourceDescription,
        role: SourceRole,
        source: Option<&str>,
        response_timeout: Duration,
    ) -> Result<Self, AgentError> {
        // Each `RandomState` has random keys.
        let session = RandomState::new().hash_one((std::process::id(), Self::read_clock()));
        let registration =
            Registration { description, role, session: Some(format!("{ANNOUNCING_SESSION_PREFIX}{session:016x}")) };
        registration.validate()?;
        Ok(Self::new(Backend::Agent(AgentClient::connect(socket_path, Some(registration), response_timeout)?), source))
    }

    /// Connects only to execute commands, and so registers no source.
    pub fn connect_for_commands(socket_path: &Path) -> Result<Self, AgentError> {
        Ok(Self::new(Backend::Agent(AgentClient::connect(socket_path, None, DEFAULT_RESPONSE_TIMEOUT)?), None))
    }

    /// Returns the present reading of the clock that dates entries, in nanoseconds.
    pub fn read_clock() -> u64 {
        SystemClock.get_monotonic_time()
    }

    /// Records `event` and returns its token.
    ///
    /// Returns `None` if the agent has not answered within the response timeout. The event then
    /// stays queued, and is recorded when the agent continues.
    pub fn record(&self, event: &Event<'_>) -> Result<Option<Token>, AgentError> {
        self.record_with_omissions(event, &mut Omissions::default())
    }

    /// Like [`Recorder::record`], for an event that already lacks `omissions`. Adds to them.
    pub fn record_with_omissions(
        &self,
        event: &Event<'_>,
        omissions: &mut Omissions,
    ) -> Result<Option<Token>, AgentError> {
        self.record_event(event, None, omissions)
    }

    /// Like [`Recorder::record_with_omissions`], for an event between two readings of [`Recorder::read_clock`].
    pub fn record_stamped(
        &self,
        event: &Event<'_>,
        times: Arrival,
        omissions: &mut Omissions,
    ) -> Result<Option<Token>, AgentError> {
        let (Arrival { earliest, latest }, now) = (times, Self::read_clock());
        if earliest > latest || latest > now {
            omissions.add(
                "earliest_ns",
                format_args!("earliest_ns={earliest}, latest_ns={latest} and the present time={now} must ascend"),
            );
            return self.record_event(event, None, omissions);
        }
        self.record_event(event, Some([earliest, latest]), omissions)
    }

    fn record_event(
        &self,
        event: &Event<'_>,
        times: Option<[u64; 2]>,
        omissions: &mut Omissions,
    ) -> Result<Option<Token>, AgentError> {
        let retained_key = event.retained.then(|| (event.event_type.into(), event.source.map(Into::into)));
        let event = Event { source: event.source.or(self.source.as_deref()), ..*event };
        let client = match self.get_backend()? {
            Backend::Embedded { source, .. } => {
                let times = times.map(|times| times.map(u64::cast_signed));
                let time = times.map_or(EventTime::Now, |[earliest, latest]| EventTime::Stamped { earliest, latest });
                return Ok(Some(
                    source.read().as_ref().ok_or(RecordError::Closed)?.record(&event, time, omissions)?.token,
                ));
            }
            Backend::Agent(client) => client,
        };
        let report_loss = |_: &_| client.report_loss(1, times.map(|[earliest, _]| earliest), event.age);
        let event = event.omit_invalid_fields(omissions).inspect_err(report_loss)?;
        let mut request = EventRequest::from(&event);
        request.omitted = omissions.to_string();
        match client.send_event(&request, times, event.age, retained_key)? {
            None => Ok(None),
            Some(Response::Receipt { token, .. }) => match token.parse::<Citation>() {
                Ok(citation) => Ok(Some(citation.token)),
                Err(error) => Err(AgentError::Refused(format!("the agent sent an invalid token: {error}"))),
            },
            Some(response) => Err(convert_to_error(response)),
        }
    }

    /// Records `schema` as the retained description of the payloads of `event_type`.
    pub fn record_schema(&self, event_type: &str, schema: &ChannelSchema) -> Result<(), AgentError> {
        let (event_type, payload) = (&ChannelSchema::get_entry_type(event_type), &schema.encode());
        let event = Event { event_type, payload, retained: true, ..Event::default() };
        self.record(&event)?;
        Ok(event.validate()?)
    }

    /// Whether the last retained event of `event_type` and `source` was sent to an agent, and then refused or
    /// lost with the connection. That can happen after its call has returned without a token.
    pub fn is_retained_event_lost(&self, event_type: &str, source: Option<&str>) -> bool {
        let key = (event_type.into(), source.map(Into::into));
        matches!(self.get_backend(), Ok(Backend::Agent(client)) if client.is_retained_event_lost(&key))
    }

    /// Declares `event_count` events, the first of them `age` ago, as lost before they reached the
    /// recorder. An `event_count` of 0 with an age is an unknown number.
    pub fn report_dropped_events(&self, event_count: u64, age: Duration) -> Result<(), AgentError> {
        match (event_count, age) {
            (0, Duration::ZERO) => self.get_backend().map(drop),
            _ => self.report_loss_before(event_count, None, age),
        }
    }

    /// Like [`Recorder::report_dropped_events`], for events since `start_time`, a reading of [`Recorder::read_clock`].
    pub fn report_loss(&self, event_count: u64, start_time: u64) -> Result<(), AgentError> {
        self.report_loss_before(event_count, Some(start_time), Duration::ZERO)
    }

    fn report_loss_before(&self, event_count: u64, time: Option<u64>, age: Duration) -> Result<(), AgentError> {
        match self.get_backend()? {
            Backend::Embedded { source, .. } => {
                let time = time.unwrap_or(u64::MAX).min(Self::read_clock()).cast_signed();
                let start_time = time - age.as_nanos().try_into().unwrap_or(i64::MAX);
                source.read().iter().for_each(|source| source.report_loss(event_count, start_time));
            }
            Backend::Agent(client) => client.report_loss(event_count, time, age),
        }
        Ok(())
    }

    /// States that this relay has recorded or reported each of its events before `time`, a reading of
    /// [`Recorder::read_clock`]. It never blocks. Any other recorder advances its watermark by itself.
    pub fn advance_watermark(&self, time: u64) -> Result<(), AgentError> {
        if let Backend::Agent(client) = self.get_backend()? {
            client.advance_watermark(time);
        }
        Ok(())
    }

    /// Removes this relay's `max_transit_ms`, before an event for which that bound does not hold. It never blocks.
    pub fn withdraw_transit_bound(&self) -> Result<(), AgentError> {
        match self.execute_command(Command::WithdrawTransitBound {}, Duration::ZERO) {
            Err(AgentError::Timeout(_)) => Ok(()),
            result => result.map(drop),
        }
    }

    /// Whether a registration of this recorder has ended a span in which a source of its name was missing.
    pub fn is_reopened(&self) -> bool {
        matches!(self.get_backend(), Ok(Backend::Agent(client)) if client.is_reopened())
    }

    /// Ends a relay on purpose, so that the agent no longer expects it.
    pub fn close_source(&self, timeout: Duration) -> Result<(), AgentError> {
        self.execute_command(Command::CloseSource {}, timeout).map(drop)
    }

    /// Whether no event waits for an agent.
    #[cfg(feature = "mcap")]
    pub(crate) fn is_idle(&self) -> bool {
        !matches!(self.get_backend(), Ok(Backend::Agent(client)) if !client.is_idle())
    }

    /// Returns how many events were refused after their calls had returned without a token.
    pub(crate) fn get_late_refusal_count(&self) -> u64 {
        if let Ok(Backend::Agent(client)) = self.get_backend() { client.get_late_refusal_count() } else { 0 }
    }

    /// Executes `command`, waiting at most `timeout`, and returns the resulting status.
    pub fn execute_command(&self, command: Command, timeout: Duration) -> Result<RobotStatus, AgentError> {
        match self.get_backend()? {
            Backend::Embedded { robot, runtime, .. } => runtime.block_on(async {
                let result = tokio::time::timeout(timeout, execute_robot_command(robot, command)).await;
                Ok(result.map_err(|_| AgentError::Timeout(timeout))??)
            }),
            Backend::Agent(client) => match client.send_command(&command, timeout)? {
                Response::Status { status, .. } => Ok(*status),
                response => Err(convert_to_error(response)),
            },
        }
    }

    /// Executes [`Command::OpenInput`], and returns whether an earlier connection had ended the input `name`.
    pub fn open_input(&self, name: String, timeout: Duration) -> Result<bool, AgentError> {
        let Backend::Agent(client) = self.get_backend()? else {
            return Ok(false);
        };
        match client.send_command(&Command::OpenInput { name }, timeout)? {
            Response::Status { reopened, .. } => Ok(reopened),
            response => Err(convert_to_error(response)),
        }
    }

    /// Ends recording, and returns whether every event was handed on within `drain_timeout`:
    /// saved by the cluster, or durable in the agent's spool. A queued event that the agent has refused, or left
    /// unanswered at its end, was not.
    pub fn close(&self, drain_timeout: Duration) -> Result<bool, AgentError> {
        Ok(self.drain_and_close(drain_timeout)? && self.get_late_refusal_count() == 0)
    }

    /// Like [`Recorder::close`], for the events that are still pending.
    pub(crate) fn drain_and_close(&self, drain_timeout: Duration) -> Result<bool, AgentError> {
        match self.get_backend()? {
            Backend::Embedded { robot, source, runtime } => runtime.block_on(async {
                let deadline = robot.prepare_shutdown(drain_timeout).await;
                source.write().take().into_iter().for_each(Source::close);
                Ok(robot.finish_shutdown(deadline).await?)
            }),
            Backend::Agent(client) => {
                // The flush waits for this response too. An earlier agent answers with an error.
                let _ = client.send_command(&Command::AnnounceExit {}, Duration::ZERO);
                match self.execute_command(Command::Flush {}, drain_timeout) {
                    Err(AgentError::Timeout(_)) => Ok(false),
                    result => result.map(|_| true),
                }
            }
        }
    }
}

fn convert_to_error(response: Response) -> AgentError {
    match response {
        Response::Error { error, overflow: true } => AgentError::AgentOverflow(error),
        Response::Error { error, .. } => AgentError::Refused(error),
        response => AgentError::Refused(format!("unexpected response from the agent: {response:?}")),
    }
}
