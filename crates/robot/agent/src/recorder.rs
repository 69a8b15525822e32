//! The blocking interface that the language bindings and bridges share.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use cbb_client::{Event, OfflineRobot, Omissions, Robot, RobotStatus};
use cbb_format::{ChannelSchema, Citation, Token};
use cbb_platform::Platform;
use tokio::runtime::Runtime;

use crate::AgentError;
use crate::client::AgentClient;
use crate::messages::{Command, EventRequest, Response};
use crate::session::execute_command;

/// Where the systemd unit binds the agent's socket.
pub const DEFAULT_SOCKET_PATH: &str = "/run/cbb/agent.sock";
/// How long a record call waits for the agent's token by default.
pub const DEFAULT_RESPONSE_TIMEOUT: Duration = Duration::from_millis(10);

enum Backend {
    Embedded { robot: Robot, runtime: Runtime },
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
        Self::embed_robot(
            OfflineRobot::open(Platform::system(), robot_directory)?.with_upload_paused(is_offline),
            source,
        )
    }

    /// Like [`Recorder::open`], for a bridge. It covers no time before this call.
    pub fn open_for_bridge(robot_directory: &Path) -> Result<Self, AgentError> {
        Self::embed_robot(OfflineRobot::open_for_remote_source(Platform::system(), robot_directory)?, None)
    }

    fn embed_robot(robot: OfflineRobot, source: Option<&str>) -> Result<Self, AgentError> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("cbb-recorder")
            .enable_all()
            .build()?;
        let _guard = runtime.enter();
        let robot = robot.with_writer_thread().start(Arc::new(()));
        Ok(Self::new(Backend::Embedded { robot, runtime }, source))
    }

    /// Connects to the agent at `socket_path`, and reconnects whenever the agent restarts.
    pub fn connect(socket_path: &Path, source: Option<&str>, response_timeout: Duration) -> Result<Self, AgentError> {
        let backend = Backend::Agent(AgentClient::connect(socket_path, response_timeout)?);
        Ok(Self::new(backend, source))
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
        let retained_key = event.retained.then(|| (event.event_type.into(), event.source.map(Into::into)));
        let event = Event { source: event.source.or(self.source.as_deref()), ..*event };
        let client = match self.get_backend()? {
            Backend::Embedded { robot, .. } => return Ok(Some(robot.record_with_omissions(&event, omissions)?.token)),
            Backend::Agent(client) => client,
        };
        let report_loss = || client.report_dropped_events(1, event.age);
        let event = event.omit_invalid_fields(omissions).or_else(|error| report_loss().and(Err(error.into())))?;
        let mut request = EventRequest::from(&event);
        request.omitted = omissions.to_string();
        match client.send_event(&request, event.age, retained_key)? {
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
        match self.get_backend()? {
            Backend::Embedded { robot, .. } => robot.report_dropped_events(event_count, age),
            Backend::Agent(client) => client.report_dropped_events(event_count, age)?,
        }
        Ok(())
    }

    /// Returns the robot library, unless it runs in an agent.
    #[cfg(feature = "vda5050")]
    pub(crate) fn get_embedded_robot(&self) -> Option<&Robot> {
        match self.get_backend().ok()? {
            Backend::Embedded { robot, .. } => Some(robot),
            Backend::Agent(_) => None,
        }
    }

    /// Executes `command`, waiting at most `timeout`, and returns the resulting status.
    pub fn execute_command(&self, command: Command, timeout: Duration) -> Result<RobotStatus, AgentError> {
        match self.get_backend()? {
            Backend::Embedded { robot, runtime } => runtime.block_on(async {
                let result = tokio::time::timeout(timeout, execute_command(robot, command)).await;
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
    /// saved by the cluster, or durable in the agent's spool.
    pub fn close(&self, drain_timeout: Duration) -> Result<bool, AgentError> {
        match self.get_backend()? {
            Backend::Embedded { robot, runtime } => Ok(runtime.block_on(robot.shutdown(drain_timeout))?),
            Backend::Agent(_) => match self.execute_command(Command::Flush {}, drain_timeout) {
                Err(AgentError::Timeout(_)) => Ok(false),
                result => result.map(|_| true),
            },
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
