//! Executes the requests of one input stream.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cbb_client::{Arrival, ClientError, Event, Omissions, RecordError, Robot, RobotStatus};
use cbb_format::Citation;
use cbb_format::system::is_system_type;

use crate::inputs::{InputTable, InputWatchdog, MAX_INPUT_COUNT, OpenInput};
use crate::lines::{Line, LineSplitter};
use crate::messages::{Command, Response, append_line};
use crate::peer::Peer;
use crate::request::ParsedRequest;
use crate::stream::InputStream;

/// The size of one read from an input stream.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// How long a stopping agent executes the requests that it has received, before it declares them lost.
pub(crate) const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a burst of input may wait for the spool before its events are refused.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long further input is executed before the sync of a loss, so that a lagging producer shares that sync.
const MAX_LOSS_FLUSH_DELAY: Duration = Duration::from_millis(100);
/// The interval at which the stream is checked for input during that sync.
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// With this many bytes of responses, further input waits for that sync too.
const MAX_DEFERRED_RESPONSE_BYTES: usize = 4 << 20;
/// This many waiting commands in a row can have filled the client's socket, although no event says `queued`.
const CONGESTED_COMMAND_COUNT: usize = 32;

#[derive(Debug, thiserror::Error)]
enum RequestError {
    #[error("invalid request: expected a JSON object with the field type; {0}")]
    NoType(Omissions),
    #[error("the connection has too many inputs: limit={MAX_INPUT_COUNT}")]
    TooManyInputs,
    #[error("invalid command: {0}")]
    Command(#[from] serde_json::Error),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// Dropping a session declares the input that it has not executed as lost.
pub(crate) struct Session {
    stream: Arc<InputStream>,
    buffer: Vec<u8>,
    splitter: LineSplitter,
    /// The arrival of the first byte of the splitter's partial line.
    line_arrival: Option<Arrival>,
    executor: RequestExecutor,
    /// The responses of executed requests that the caller has not received.
    deferred_responses: Vec<u8>,
    /// Whether one of those requests has declared a loss.
    has_unsynced_loss: bool,
    /// The last result of [`flush_losses`].
    stalled_entry_count: Option<u64>,
}

impl Session {
    pub(crate) fn new(robot: Robot, stream: Arc<InputStream>, peer: Option<Arc<Peer>>, inputs: InputTable) -> Self {
        let executor = RequestExecutor {
            robot,
            peer,
            inputs,
            open_inputs: HashMap::new(),
            stream: stream.clone(),
            watchdog: None,
            is_spool_stalled: false,
            is_loss_file_stalled: false,
            backlog_time: None,
            unattributed_value_count: 0,
            waiting_commands: None,
            execution_time: 0,
        };
        let buffer = vec![0; READ_BUFFER_BYTES];
        Self {
            stream,
            buffer,
            splitter: LineSplitter::default(),
            line_arrival: None,
            executor,
            deferred_responses: Vec::new(),
            has_unsynced_loss: false,
            stalled_entry_count: None,
        }
    }

    /// Whether [`Session::handle_input`] has work although the stream is not readable.
    pub(crate) fn has_deferred_responses(&self) -> bool {
        !self.deferred_responses.is_empty()
    }

    /// Reads from the readable stream, executes each line that ends, and appends the responses to `output`,
    /// after the sync of any loss that they declare. Returns whether the stream continues.
    pub(crate) async fn handle_input(&mut self, output: &mut Vec<u8>) -> io::Result<bool> {
        let mut is_open = if self.has_deferred_responses() { Ok(true) } else { self.execute_chunk().await };
        let start = Instant::now();
        while self.has_unsynced_loss && start.elapsed() < MAX_LOSS_FLUSH_DELAY && self.can_execute_chunk(&is_open) {
            is_open = self.execute_chunk().await;
        }
        output.append(&mut self.deferred_responses);
        if std::mem::take(&mut self.has_unsynced_loss) {
            self.executor.store_pending_state().await;
            let mut flush = pin!(flush_losses(self.executor.robot.clone(), self.stalled_entry_count));
            // Input that waited for a slow sync would be late, and need the next sync.
            self.stalled_entry_count = loop {
                if let Ok(stalled_entry_count) = tokio::time::timeout(SYNC_POLL_INTERVAL, &mut flush).await {
                    break stalled_entry_count;
                }
                let start = Instant::now();
                while start.elapsed() < MAX_LOSS_FLUSH_DELAY && self.can_execute_chunk(&is_open) {
                    is_open = self.execute_chunk().await;
                }
            };
        }
        if !self.has_unsynced_loss || !matches!(is_open, Ok(true)) {
            self.release_responses(output).await;
        }
        is_open
    }

    /// Appends all deferred responses to `output`, without executing further input.
    pub(crate) async fn release_responses(&mut self, output: &mut Vec<u8>) {
        self.executor.store_pending_state().await;
        if std::mem::take(&mut self.has_unsynced_loss) {
            self.stalled_entry_count = flush_losses(self.executor.robot.clone(), self.stalled_entry_count).await;
        }
        output.append(&mut self.deferred_responses);
    }

    fn can_execute_chunk(&self, is_open: &io::Result<bool>) -> bool {
        matches!(is_open, Ok(true))
            && self.deferred_responses.len() < MAX_DEFERRED_RESPONSE_BYTES
            && matches!(self.stream.wait_until_readable(Some(Duration::ZERO)), Ok(true))
    }

    async fn execute_chunk(&mut self) -> io::Result<bool> {
        let loss_count = self.executor.robot.get_backdated_loss_count();
        let chunk = self.stream.read_chunk(&mut self.buffer);
        // The last line may lack its line end, also if the stream ends with an error.
        let line_end = self.line_arrival.map(|arrival| (&b"\n"[..], arrival));
        if let Some((mut input, arrival)) = chunk.as_ref().ok().copied().flatten().or(line_end) {
            while let Some(line) = self.splitter.read_line(&mut input) {
                let result = self.executor.execute_line(line, self.line_arrival.take().unwrap_or(arrival)).await;
                self.executor.execution_time = self.executor.robot.get_monotonic_time();
                let response = result.unwrap_or_else(|error| Response::Error {
                    overflow: matches!(&error, RequestError::Record(error) if error.is_overflow()),
                    error: error.to_string(),
                });
                append_line(&mut self.deferred_responses, &response);
            }
            self.line_arrival = self.splitter.has_partial_line().then(|| self.line_arrival.unwrap_or(arrival));
        }
        self.stream.mark_executed();
        self.has_unsynced_loss |= self.executor.robot.get_backdated_loss_count() != loss_count;
        Ok(chunk?.is_some())
    }

    /// Declares what a client that ended without reading its responses may have had in its own queue.
    pub(crate) fn report_client_backlog(&self) {
        let commands = self.executor.waiting_commands.filter(|&(count, _)| count >= CONGESTED_COMMAND_COUNT);
        if let Some(time) = self.executor.backlog_time.or(commands.map(|(_, time)| time)) {
            self.executor.robot.report_loss_since(time);
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if let Some(time) = self.line_arrival.map(|arrival| arrival.earliest).or(self.stream.find_loss_start()) {
            self.executor.robot.report_loss_since(time);
        }
        if self.executor.unattributed_value_count > 1 {
            self.executor.robot.report_loss_since(self.executor.robot.get_monotonic_time());
        }
    }
}

/// Makes the declared losses durable, because only a sealed entry outlasts a reboot or reaches a salvage.
/// After a timeout it returns the number of durable entries. As `stalled_entry_count`, that has a stall waited for once.
async fn flush_losses(robot: Robot, stalled_entry_count: Option<u64>) -> Option<u64> {
    let count_durable_entries = || robot.get_status().durable_entry_count;
    if stalled_entry_count.is_some_and(|count| count == count_durable_entries()) {
        return stalled_entry_count;
    }
    tokio::time::timeout(WRITE_STALL_TIMEOUT, robot.flush()).await.is_err().then(count_durable_entries)
}

struct RequestExecutor {
    robot: Robot,
    peer: Option<Arc<Peer>>,
    inputs: InputTable,
    open_inputs: HashMap<String, OpenInput>,
    stream: Arc<InputStream>,
    watchdog: Option<InputWatchdog>,
    is_spool_stalled: bool,
    is_loss_file_stalled: bool,
    /// The monotonic time of the last event, if the client can have queued further ones.
    backlog_time: Option<u64>,
    /// The number of retained events whose default source is unknown. They replace no earlier value, and no later
    /// one replaces them, so a loss follows the first and the last.
    unattributed_value_count: u64,
    /// The number of last requests that are commands and waited behind another request, and the arrival of the first.
    waiting_commands: Option<(usize, u64)>,
    /// The monotonic time at which the last request had been executed.
    execution_time: u64,
}

impl RequestExecutor {
    async fn execute_line(&mut self, line: Line<'_>, arrival: Arrival) -> Result<Response, RequestError> {
        let mut request = ParsedRequest::parse(line.bytes);
        if let Some(truncation) = line.truncation {
            request.omissions.add("line", truncation);
        }
        for input in self.open_inputs.values_mut() {
            input.request_time = arrival.earliest;
        }
        if let Some(watchdog) = &self.watchdog {
            watchdog.add_request(arrival.earliest);
        }
        if request.has_command && request.event_type.is_none() {
            let (count, time) = self.waiting_commands.unwrap_or((0, arrival.earliest));
            self.waiting_commands = (arrival.latest < self.execution_time).then_some((count + 1, time));
            // Only a command that waited behind other requests can have events behind it in the client's buffer.
            self.backlog_time = self.backlog_time.filter(|_| self.waiting_commands.is_some());
            let mut command = serde_json::from_slice(line.bytes)?;
            let mut reopened = false;
            match &mut command {
                Command::OpenInput { name } if !self.open_inputs.contains_key(name) => {
                    if self.open_inputs.len() >= MAX_INPUT_COUNT {
                        return Err(RequestError::TooManyInputs);
                    }
                    let relay = self.open_inputs.values().next().map_or(&*name, |input| &input.relay).clone();
                    let input = self.inputs.open_input(name.clone(), relay, &self.robot, arrival.earliest);
                    reopened = input.is_reopened;
                    self.open_inputs.insert(name.clone(), input);
                }
                Command::SetInputTimeout { timeout_ms } => {
                    let (robot, timeout) = (self.robot.clone(), Duration::from_millis(timeout_ms.get()));
                    self.watchdog = Some(InputWatchdog::start(robot, self.stream.clone(), timeout, arrival.earliest));
                }
                Command::CloseInput {} => {
                    self.open_inputs.drain().for_each(|(_, input)| input.close());
                    self.watchdog = None;
                }
                Command::ReportDroppedEvents { event_count, age_ms } if (*event_count, *age_ms) != (0, 0) => {
                    let delay_ns = self.robot.get_monotonic_time().saturating_sub(arrival.earliest);
                    *age_ms = age_ms.saturating_add(delay_ns.div_ceil(1_000_000));
                }
                _ => {}
            }
            return Ok(Response::Status { status: execute_command(&self.robot, command).await?.into(), reopened });
        }
        let event_time = Duration::from_nanos(arrival.earliest).saturating_sub(request.age);
        self.waiting_commands = None;
        self.backlog_time = request.queued.then_some(event_time.as_nanos() as u64);
        self.wait_for_spool().await;
        self.record_event(request, arrival)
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

    /// Precedes the responses, because a client reports only unanswered requests as lost in a crash of the agent.
    /// A stall is waited for only once.
    async fn store_pending_state(&mut self) {
        let timeout = if self.is_loss_file_stalled { Duration::ZERO } else { WRITE_STALL_TIMEOUT };
        self.is_loss_file_stalled = tokio::time::timeout(timeout, self.robot.store_pending_state()).await.is_err();
    }

    fn record_event(&mut self, request: ParsedRequest, arrival: Arrival) -> Result<Response, RequestError> {
        let mut omissions = request.omissions;
        let is_value = request.retained && request.event_type.as_deref().is_some_and(|name| !is_system_type(name));
        if is_value && request.source.is_none() && self.peer.as_ref().is_some_and(|peer| peer.is_program_unknown) {
            self.unattributed_value_count += 1;
            if self.unattributed_value_count == 1 {
                omissions
                    .add("source", "the process that connected has exited, so a retained event must name its source");
            }
        }
        let peer_source =
            self.peer.as_ref().map(|peer| peer.format_source(request.source.as_deref(), request.retained));
        let event = Event {
            event_type: request.event_type.as_deref().unwrap_or_default(),
            payload: request.payload.as_deref().unwrap_or_default(),
            zone: request.zone.as_deref(),
            citations: &request.citations,
            pose: request.pose,
            subjects: &request.subjects,
            source: peer_source.as_deref().or(request.source.as_deref()),
            urgent: request.urgent,
            retained: request.retained,
            observed: request.observed,
            age: request.age,
        };
        let receipt = match self.robot.record_received(&event, arrival, &mut omissions) {
            // The library refuses and counts an event with an empty type.
            Err(_) if request.event_type.is_none() => return Err(RequestError::NoType(omissions)),
            result => result?,
        };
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
        Command::GetStatus {}
        | Command::OpenInput { .. }
        | Command::SetInputTimeout { .. }
        | Command::CloseInput {} => {}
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

#[cfg(test)]
mod tests;
