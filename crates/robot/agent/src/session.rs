//! Executes the requests of one input stream.

use std::sync::Arc;
use std::time::Duration;

use cbb_client::{ClientError, Event, Omissions, RecordError, Robot, RobotStatus};
use cbb_format::Citation;

use crate::inputs::{ClosedInputs, OpenInput};
use crate::lines::{Line, LineSplitter};
use crate::messages::{Command, Response, append_line};
use crate::peer::Peer;
use crate::request::ParsedRequest;

/// The size of one read from an input stream.
pub(crate) const READ_BUFFER_BYTES: usize = 32 << 10;
/// How long a burst of input may wait for the spool before its events are refused.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
enum RequestError {
    #[error("invalid request: expected a JSON object with the field type; {0}")]
    NoType(Omissions),
    #[error("invalid command: {0}")]
    Command(#[from] serde_json::Error),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Client(#[from] ClientError),
}

pub(crate) struct Session {
    splitter: LineSplitter,
    executor: RequestExecutor,
}

impl Session {
    pub(crate) fn new(robot: Robot, peer: Option<Arc<Peer>>, closed_inputs: ClosedInputs) -> Self {
        let executor = RequestExecutor { robot, peer, closed_inputs, input: None, is_spool_stalled: false };
        Self { splitter: LineSplitter::default(), executor }
    }

    /// Executes each line that ends in `input`, and appends the responses to `output`.
    pub(crate) async fn handle_input(&mut self, mut input: &[u8], output: &mut Vec<u8>) {
        while let Some(line) = self.splitter.read_line(&mut input) {
            let result = self.executor.execute_line(line).await;
            let response = result.unwrap_or_else(|error| Response::Error {
                overflow: matches!(&error, RequestError::Record(error) if error.is_overflow()),
                error: error.to_string(),
            });
            append_line(output, &response);
        }
    }
}

struct RequestExecutor {
    robot: Robot,
    peer: Option<Arc<Peer>>,
    closed_inputs: ClosedInputs,
    input: Option<OpenInput>,
    is_spool_stalled: bool,
}

impl RequestExecutor {
    async fn execute_line(&mut self, line: Line<'_>) -> Result<Response, RequestError> {
        let mut request = ParsedRequest::parse(line.bytes);
        if let Some(truncation) = line.truncation {
            request.omissions.add("line", truncation);
        }
        if request.has_command && request.event_type.is_none() {
            let command = serde_json::from_slice(line.bytes)?;
            if let Command::OpenInput { .. } | Command::CloseInput {} = command {
                self.input.take().into_iter().for_each(OpenInput::close);
            }
            if let Command::OpenInput { name } = &command {
                self.input = Some(self.closed_inputs.open_input(name.clone(), &self.robot));
            }
            return Ok(Response::Status { status: execute_command(&self.robot, command).await?.into() });
        }
        self.wait_for_spool().await;
        self.record_event(request)
    }

    /// Slows input that arrives faster than the flash writes. A stall is waited for only once.
    async fn wait_for_spool(&mut self) {
        if !self.robot.is_write_buffer_congested() {
            self.is_spool_stalled = false;
        } else if !self.is_spool_stalled {
            let flush = tokio::time::timeout(WRITE_STALL_TIMEOUT, self.robot.flush());
            self.is_spool_stalled = !matches!(flush.await, Ok(Ok(())));
        }
    }

    fn record_event(&self, request: ParsedRequest) -> Result<Response, RequestError> {
        let mut omissions = request.omissions;
        let Some(event_type) = &request.event_type else {
            self.robot.report_dropped_events(1, Duration::ZERO);
            return Err(RequestError::NoType(omissions));
        };
        let peer_source =
            self.peer.as_ref().map(|peer| peer.format_source(request.source.as_deref(), request.retained));
        let event = Event {
            event_type,
            payload: request.payload.as_deref().unwrap_or_default(),
            zone: request.zone.as_deref(),
            citations: &request.citations,
            pose: request.pose,
            subjects: &request.subjects,
            source: peer_source.as_deref().or(request.source.as_deref()),
            urgent: request.urgent,
            retained: request.retained,
            observed: request.observed,
        };
        let receipt = self.robot.record_with_omissions(&event, &mut omissions)?;
        let token = match request.sign_token {
            true => self.robot.sign_token(&receipt.token).to_string(),
            false => Citation::from(receipt.token).to_string(),
        };
        let warning = receipt.is_partial.then(|| format!("recorded without {omissions}"));
        Ok(Response::Receipt { sequence: receipt.sequence, hash: receipt.token.hash.to_string(), token, warning })
    }
}

/// Executes `command` and returns the resulting status.
pub(crate) async fn execute_command(robot: &Robot, command: Command) -> Result<RobotStatus, ClientError> {
    match command {
        // An input belongs to a connection. An embedded recorder ends with its only process.
        Command::GetStatus {} | Command::OpenInput { .. } | Command::CloseInput {} => {}
        Command::Flush {} => robot.flush().await?,
        Command::PauseUpload {} => robot.set_upload_paused(true),
        Command::ResumeUpload {} => robot.set_upload_paused(false),
        Command::SetUploadLimit { bytes_per_second } => robot.set_upload_limit(bytes_per_second),
        Command::RotateKey {} => robot.rotate_key().await?,
        Command::ReportDroppedEvents { event_count, age_ms } => {
            robot.report_dropped_events(event_count, Duration::from_millis(age_ms))
        }
    }
    Ok(robot.get_status())
}
