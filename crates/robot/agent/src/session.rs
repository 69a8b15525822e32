//! Executes the requests of one input stream.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_client::{ClientError, Event, RecordError, Robot, RobotStatus};
use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::{Citation, Pose};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::lines::{LineSplitter, LineTooLong};
use crate::messages::{Command, EventRequest, Response, append_line};

/// The size of one read from an input stream.
pub(crate) const READ_BUFFER_BYTES: usize = 32 << 10;
/// How long a burst of input may wait for the spool before its events are refused.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
enum RequestError {
    #[error(transparent)]
    LineTooLong(#[from] LineTooLong),
    #[error("the line is not UTF-8; UTF-16 and legacy encodings are not supported")]
    Encoding,
    #[error("invalid request: the line is not a JSON object")]
    NotObject,
    #[error("invalid request: {0}")]
    Json(#[from] serde_json::Error),
    #[error("invalid request: {0}")]
    Field(#[from] serde_path_to_error::Error<serde_json::Error>),
    #[error("payload and payload_base64 are mutually exclusive")]
    TwoPayloads,
    #[error("invalid payload_base64: {0}")]
    Base64(#[from] base64::DecodeError),
    #[error("invalid token in citations[{index}]: {cause}")]
    Citation { index: usize, cause: String },
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// The process at the other end of a socket, as the kernel reports it.
pub(crate) struct Peer {
    pub process_name: String,
    pub process_id: i32,
    pub user_id: u32,
}

pub(crate) struct Session {
    splitter: LineSplitter,
    executor: RequestExecutor,
}

impl Session {
    pub(crate) fn new(robot: Robot, peer: Option<Peer>) -> Self {
        let executor = RequestExecutor { robot, peer, is_spool_stalled: false };
        Self { splitter: LineSplitter::default(), executor }
    }

    /// Executes each line that ends in `input`, and appends the responses to `output`.
    pub(crate) async fn handle_input(&mut self, mut input: &[u8], output: &mut Vec<u8>) {
        while let Some(line) = self.splitter.read_line(&mut input) {
            let result = match line {
                Ok(line) => self.executor.execute_line(line).await,
                Err(error) => Err(error.into()),
            };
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
    peer: Option<Peer>,
    is_spool_stalled: bool,
}

impl RequestExecutor {
    async fn execute_line(&mut self, line: &[u8]) -> Result<Response, RequestError> {
        #[derive(Deserialize)]
        struct CommandProbe {
            command: Option<IgnoredAny>,
        }
        let text = str::from_utf8(line).ok().filter(|text| !text.contains('\0'));
        let text = text.ok_or(RequestError::Encoding)?;
        if !text.starts_with('{') {
            return Err(RequestError::NotObject);
        }
        match serde_json::from_str(text) {
            Ok(request) => {
                self.wait_for_spool().await;
                self.record_event(request)
            }
            Err(_) if serde_json::from_str::<CommandProbe>(text).is_ok_and(|probe| probe.command.is_some()) => {
                let status = execute_command(&self.robot, serde_json::from_str(text)?).await?;
                Ok(Response::Status { status: status.into() })
            }
            // Only a rejected line is parsed again, with the slower parser that names the field.
            Err(error) => {
                match serde_path_to_error::deserialize::<_, EventRequest>(&mut serde_json::Deserializer::from_str(text))
                {
                    Err(error) => Err(error.into()),
                    Ok(_) => Err(error.into()),
                }
            }
        }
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

    fn record_event(&self, request: EventRequest<'_>) -> Result<Response, RequestError> {
        let payload = match (request.payload, request.payload_base64) {
            (Some(_), Some(_)) => return Err(RequestError::TwoPayloads),
            (None, Some(encoded)) => BASE64_STANDARD.decode(encoded)?,
            (text, None) => text.unwrap_or_default().into_bytes(),
        };
        let citations = (request.citations.iter().enumerate())
            .map(|(index, text)| {
                text.parse::<Citation>().map_err(|error| RequestError::Citation { index, cause: error.to_string() })
            })
            .collect::<Result<Vec<_>, _>>()?;
        let peer_source = self.peer.as_ref().map(|peer| {
            let name = request.source.as_deref().unwrap_or(&peer.process_name);
            // A retained event replaces the one with the same type and source, also after its process restarts.
            let credentials = match request.retained {
                true => format!(" uid={}", peer.user_id),
                false => format!(" pid={} uid={}", peer.process_id, peer.user_id),
            };
            format!("{}{credentials}", &name[..name.floor_char_boundary(MAX_NAME_BYTES - credentials.len())])
        });
        let pose = request.pose.map(|pose| Pose::from_metres(pose.x, pose.y, pose.heading));
        let receipt = self.robot.record(&Event {
            event_type: &request.event_type,
            payload: &payload,
            zone: request.zone.as_deref(),
            citations: &citations,
            pose: pose.transpose().map_err(RecordError::from)?,
            subjects: &request.subjects,
            source: peer_source.as_deref().or(request.source.as_deref()),
            urgent: request.urgent,
            retained: request.retained,
            observed: request.observed,
        })?;
        let token = match request.sign_token {
            true => self.robot.sign_token(&receipt.token).to_string(),
            false => Citation::from(receipt.token).to_string(),
        };
        Ok(Response::Receipt { sequence: receipt.sequence, hash: receipt.token.hash.to_string(), token })
    }
}

/// Executes `command` and returns the resulting status.
pub(crate) async fn execute_command(robot: &Robot, command: Command) -> Result<RobotStatus, ClientError> {
    match command {
        Command::GetStatus {} => {}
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
