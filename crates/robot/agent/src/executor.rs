//! Executes the requests of one connection. It reads no stream, and takes its clock and its disk from the robot.

use std::time::Duration;

use cbb_client::{Arrival, ClientError, Event, EventTime, Omissions, RecordError, Robot, RobotStatus, SourceError};
use cbb_format::Citation;
use cbb_format::system::is_system_type;

use crate::connection_sources::{ConnectionSources, DEFAULT_TIMEOUT_MS};
use crate::lines::{Line, LineSplitter};
use crate::messages::{Command, Response, append_line};
use crate::peer::Peer;
use crate::request::ParsedRequest;
use crate::stamps::{StampConverter, StampError};

/// How long a request may wait for the disk.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// This many waiting commands in a row can have filled the client's socket, although no event says `queued`.
const CONGESTED_COMMAND_COUNT: usize = 32;
/// An unregistered client that has read all responses, and then writes nothing for this long, has an empty buffer.
const BACKLOG_TIMEOUT_NS: u64 = 250_000_000;
/// An earlier library that is closed ends its connection within this time after its `flush`.
const EXIT_FLUSH_TIMEOUT_NS: u64 = 1_000_000_000;

#[derive(Debug, thiserror::Error)]
enum RequestError {
    #[error("invalid request: expected a JSON object with the field type; {0}")]
    NoType(Omissions),
    #[error("invalid command: {0}")]
    Command(#[from] serde_json::Error),
    #[error("the connection has no source to advance; send register_source first")]
    NotRegistered,
    #[error(transparent)]
    Stamp(#[from] StampError),
    #[error(transparent)]
    Source(#[from] SourceError),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// Why a connection has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConnectionEnd {
    /// The client has closed it.
    Closed {
        /// Whether the client had not read all responses.
        has_unread_responses: bool,
    },
    /// The agent stops, and the client can continue.
    Interrupted {
        /// The agent has executed all that the client wrote before this monotonic time.
        executed_time: u64,
    },
}

/// The agent's side of one connection. Dropping it without [`RequestExecutor::finish`] is a failure of its sources.
pub struct RequestExecutor {
    robot: Robot,
    peer: Option<Peer>,
    sources: ConnectionSources,
    clock: StampConverter,
    splitter: LineSplitter,
    /// The arrival of the first byte of the splitter's partial line.
    line_arrival: Option<Arrival>,
    is_spool_stalled: bool,
    /// The sync of a retraction has failed or timed out, so that no further response waits for that sync.
    is_sync_stalled: bool,
    /// Since when the stream is empty and its client has read all responses.
    idle_time: Option<u64>,
    /// While the stream is not read, the monotonic time before which all its input is executed.
    unread_time: Option<u64>,
    /// The monotonic time of the last request that states it, if the client can have queued further events.
    backlog_time: Option<i64>,
    /// The number of retained events whose default source is unknown. They replace no earlier value, and no later
    /// one replaces them, so a loss follows the first and the last.
    unattributed_value_count: u64,
    /// The number of last requests that are commands and waited behind another request, and the arrival of the first.
    waiting_commands: Option<(usize, u64)>,
    /// The monotonic time at which the last request had been executed.
    execution_time: u64,
    /// Until this monotonic time, the client has announced the end of the connection.
    exit_deadline: Option<u64>,
}

impl RequestExecutor {
    /// Serves a stream whose process is unknown.
    pub fn new(robot: Robot) -> Self {
        Self::with_peer(robot, None)
    }

    pub(crate) fn with_peer(robot: Robot, peer: Option<Peer>) -> Self {
        let names = peer.as_ref().map(|peer| (peer.process_name.clone(), peer.format_source(None, true)));
        let (stream_name, program) = names.unwrap_or(("stdin".into(), "stdin".into()));
        Self {
            sources: ConnectionSources::new(robot.clone(), stream_name, program),
            robot,
            peer,
            clock: StampConverter::default(),
            splitter: LineSplitter::default(),
            line_arrival: None,
            is_spool_stalled: false,
            is_sync_stalled: false,
            idle_time: None,
            unread_time: None,
            backlog_time: None,
            unattributed_value_count: 0,
            waiting_commands: None,
            execution_time: 0,
            exit_deadline: None,
        }
    }

    /// Executes each line that ends in `input`, and appends the responses to `output`.
    ///
    /// The robot's input queue must not pass `arrival` before this returns.
    pub async fn execute_chunk(&mut self, mut input: &[u8], arrival: Arrival, output: &mut Vec<u8>) {
        let mut splitter = std::mem::take(&mut self.splitter);
        while let Some(line) = splitter.read_line(&mut input) {
            // The line was written with its first byte.
            let arrival = self.line_arrival.take().unwrap_or(arrival);
            let response = self.execute_line(line, arrival).await.unwrap_or_else(|error| Response::Error {
                overflow: matches!(&error, RequestError::Record(error) if error.is_overflow()),
                error: error.to_string(),
            });
            self.execution_time = self.robot.get_monotonic_time();
            append_line(output, &response);
        }
        self.line_arrival = splitter.has_partial_line().then(|| self.line_arrival.unwrap_or(arrival));
        (self.splitter, self.idle_time) = (splitter, None);
        self.update_backlog();
        self.sync_retraction().await;
    }

    pub(crate) fn is_registered(&self) -> bool {
        self.sources.is_registered()
    }

    /// Returns the monotonic time from which the client can have events in its own buffer.
    fn get_buffer_time(&self) -> Option<i64> {
        let commands = self.waiting_commands.filter(|&(count, _)| count >= CONGESTED_COMMAND_COUNT);
        self.backlog_time.or(commands.map(|(_, time)| time.cast_signed()))
    }

    fn update_backlog(&mut self) {
        let buffer_time = self.get_buffer_time().map(|time| time.max(0).cast_unsigned());
        let line_time = self.line_arrival.map(|arrival| arrival.earliest);
        self.sources.set_backlog([buffer_time, line_time, self.unread_time].into_iter().flatten().min());
    }

    /// Whether an unregistered client can have buffered events. The caller must then call
    /// [`RequestExecutor::handle_idle_stream`] periodically, or the stream's timeout declares a loss.
    pub fn has_stream_backlog(&self) -> bool {
        !self.sources.is_registered() && self.get_buffer_time().is_some()
    }

    /// Notes that the stream is empty, and that its client has read all responses.
    pub fn handle_idle_stream(&mut self) {
        let now = self.robot.get_monotonic_time();
        if self.has_stream_backlog() && now - *self.idle_time.get_or_insert(now) >= BACKLOG_TIMEOUT_NS {
            (self.backlog_time, self.waiting_commands) = (None, None);
            self.update_backlog();
        }
    }

    /// Notes that the stream is not read from the monotonic time `unread_time` on, or with `None` that it is read again.
    /// In between, the robot's input queue may pass that time.
    pub fn set_unread_time(&mut self, unread_time: Option<u64>) {
        self.unread_time = unread_time;
        self.update_backlog();
    }

    /// Precedes the responses, so that no crash leaves the span of an answered event or report covered.
    async fn sync_retraction(&mut self) {
        if !self.robot.has_unsynced_retraction() {
            self.is_sync_stalled = false;
        } else if !self.is_sync_stalled {
            self.is_sync_stalled = !self.flush_with_timeout().await;
        }
    }

    async fn flush_with_timeout(&self) -> bool {
        matches!(tokio::time::timeout(WRITE_STALL_TIMEOUT, self.robot.flush()).await, Ok(Ok(())))
    }

    /// Executes the last line of a stream that has ended, if it lacks its line end.
    pub async fn execute_partial_line(&mut self, output: &mut Vec<u8>) {
        if let Some(arrival) = self.line_arrival {
            self.execute_chunk(b"\n", arrival, output).await;
        }
    }

    /// Forgets the partial line of a stream that the agent has ended, if the client sends that line again in its
    /// session. The source's watermark precedes the line, so the next run declares a loss if the client does not.
    pub fn discard_resumable_line(&mut self) {
        if self.sources.has_session() {
            (self.splitter, self.line_arrival) = (LineSplitter::default(), None);
        }
    }

    /// Returns the process whose exit must be reported with [`RequestExecutor::handle_process_exit`], if any.
    pub(crate) fn get_monitored_peer(&self) -> Option<&Peer> {
        self.peer.as_ref().filter(|_| self.sources.has_unmonitored_input())
    }

    /// A child of the process can keep the stream open, so from now on only requests show that the relay runs.
    pub(crate) fn handle_process_exit(&mut self) {
        self.sources.set_input_timeout(DEFAULT_TIMEOUT_MS, self.robot.get_monotonic_time());
    }

    /// Ends the connection's sources. Input from the monotonic time `unexecuted_time` on is lost.
    pub fn finish(&mut self, end: ConnectionEnd, unexecuted_time: Option<u64>) {
        let now = self.robot.get_monotonic_time();
        // The watermark of a registered source already precedes its backlog.
        let is_buffer_lost = self.has_stream_backlog() && end != ConnectionEnd::Closed { has_unread_responses: false };
        let backlog_time = self.get_buffer_time().filter(|_| is_buffer_lost);
        let input_time = self.line_arrival.map(|arrival| arrival.earliest).or(unexecuted_time);
        let value_time = (self.unattributed_value_count > 1).then_some(now);
        if let Some(time) =
            [input_time, value_time].into_iter().flatten().map(u64::cast_signed).chain(backlog_time).min()
        {
            self.sources.get_or_register_stream(None, now).report_loss(0, time);
        }
        match end {
            ConnectionEnd::Closed { .. } => {
                let is_announced = self.exit_deadline.is_some_and(|deadline| now <= deadline);
                self.sources.handle_end_of_stream(self.backlog_time.is_some(), is_announced);
            }
            ConnectionEnd::Interrupted { executed_time } => self.sources.suspend_sources(executed_time),
        }
    }

    async fn execute_line(&mut self, line: Line<'_>, arrival: Arrival) -> Result<Response, RequestError> {
        let mut request = ParsedRequest::parse(line.bytes);
        if let Some(truncation) = line.truncation {
            request.omissions.add("line", truncation);
        }
        if request.has_command && request.event_type.is_none() {
            let (count, time) = self.waiting_commands.unwrap_or((0, arrival.earliest));
            self.waiting_commands = (arrival.latest < self.execution_time).then_some((count + 1, time));
            // Only a command that waited behind other requests can have events behind it in a stream's buffer.
            self.backlog_time.take_if(|_| self.waiting_commands.is_none() && !self.sources.is_registered());
            let result = async { self.execute_command(serde_json::from_slice(line.bytes)?, arrival).await }.await;
            let has_text = |text: &str| memchr::memmem::find(line.bytes, text.as_bytes()).is_some();
            if result.is_err() && ["report_dropped", "event_count"].into_iter().any(has_text) {
                self.declare_refused_report(&request, arrival);
            }
            return result;
        }
        self.sources.add_request(arrival.earliest);
        (self.waiting_commands, self.exit_deadline) = (None, None);
        let stamp = request.earliest_ns.and_then(|earliest_ns| {
            let stamp = self.clock.convert_stamps(&self.robot, earliest_ns, request.latest_ns.unwrap_or(earliest_ns));
            request.omissions.check("earliest_ns", stamp)
        });
        if request.latest_ns.is_some() && request.earliest_ns.is_none() {
            request.omissions.add("latest_ns", "it needs earliest_ns");
        }
        let (time, earliest) = match stamp {
            Some([earliest, latest]) => {
                request.age = Duration::ZERO;
                (EventTime::Stamped { earliest, latest: latest.min(arrival.latest.cast_signed()) }, earliest)
            }
            None => (EventTime::Received(arrival), subtract_age(arrival.earliest, request.age).max(0)),
        };
        self.backlog_time = request.queued.then_some(earliest);
        self.wait_for_spool().await;
        self.record_event(request, time, arrival)
    }

    async fn execute_command(&mut self, command: Command, arrival: Arrival) -> Result<Response, RequestError> {
        let (mut reopened, mut time_ns) = (false, None);
        if !matches!(command, Command::AdvanceWatermark { .. }) {
            self.sources.add_request(arrival.earliest);
        }
        match &command {
            Command::RegisterSource(request) => {
                reopened = self.sources.register_source(request.to_registration(), arrival.earliest)?;
                (self.clock, time_ns) = (StampConverter::new(request.clock), Some(self.robot.get_monotonic_time()));
                self.backlog_time = request.queued.then_some(arrival.earliest.cast_signed());
                self.peer.iter_mut().for_each(|peer| peer.program = Some(request.name.clone()));
                self.store_sources().await;
            }
            Command::AdvanceWatermark { time_ns, age_ms, queued } => {
                if !self.sources.is_registered() {
                    return Err(RequestError::NotRegistered);
                }
                let watermark = self.convert_start_time(*time_ns, age_ms.unwrap_or(0), arrival)?.max(0);
                time_ns.iter().for_each(|stamp| self.clock.record_watermark(*stamp, watermark));
                self.backlog_time = queued.then_some(watermark);
                self.sources.advance_watermark(watermark.cast_unsigned());
                return Ok(Response::Watermark { watermark_ns: watermark.cast_unsigned() });
            }
            Command::CloseSource {} => {
                self.sources.close_source();
                self.backlog_time = None;
                self.store_sources().await;
            }
            Command::WithdrawTransitBound {} => {
                self.sources.get_or_register_stream(None, arrival.earliest).withdraw_transit_bound()
            }
            Command::AnnounceExit {} => self.exit_deadline = Some(u64::MAX),
            Command::Flush {} if self.sources.can_exit_with_flush() => {
                self.robot.flush().await?;
                self.exit_deadline =
                    self.exit_deadline.max(Some(self.robot.get_monotonic_time() + EXIT_FLUSH_TIMEOUT_NS));
            }
            Command::OpenInput { name } => {
                reopened = self.sources.open_input(name, arrival.earliest)?;
                self.store_sources().await;
            }
            Command::SetInputTimeout { timeout_ms } => {
                self.sources.set_input_timeout(timeout_ms.get(), arrival.earliest)
            }
            Command::CloseInput {} => self.sources.close_inputs(),
            Command::ReportDroppedEvents { event_count: 0, age_ms: 0, earliest_ns: None, .. } => {}
            Command::ReportDroppedEvents {
                event_count,
                earliest_ns: Some(earliest_ns),
                latest_ns: Some(latest_ns),
                ..
            } => {
                let [start_time, end_time] = self.clock.convert_stamps(&self.robot, *earliest_ns, *latest_ns)?;
                let source = self.sources.get_or_register_stream(None, arrival.earliest);
                source.report_ended_loss(*event_count, start_time, end_time.max(0).cast_unsigned());
            }
            Command::ReportDroppedEvents { event_count, age_ms, earliest_ns, .. } => {
                let start_time = self.convert_start_time(*earliest_ns, *age_ms, arrival)?;
                let source = self.sources.get_or_register_stream(None, arrival.earliest);
                source.report_loss(*event_count, start_time);
            }
            _ => drop(execute_robot_command(&self.robot, command).await?),
        }
        Ok(Response::Status { status: self.robot.get_status().into(), reopened, time_ns })
    }

    /// Declares the loss of an invalid `report_dropped_events`, as far back as its valid fields reach. Without a valid
    /// start, the loss can be as old as any event of the source.
    fn declare_refused_report(&mut self, request: &ParsedRequest, arrival: Arrival) {
        let stamps = [request.earliest_ns, request.latest_ns].into_iter().flatten();
        let stamp_times = stamps.filter_map(|stamp| self.convert_start_time(Some(stamp), 0, arrival).ok());
        let age_time = subtract_age(arrival.earliest, request.age.max(self.sources.get_max_age()));
        let start_time = stamp_times.fold(age_time, i64::min);
        self.sources.get_or_register_stream(None, arrival.earliest).report_loss(0, start_time);
    }

    /// Returns a lower bound on the monotonic time that a command states as `stamp` or else as `age_ms`.
    fn convert_start_time(&self, stamp: Option<i64>, age_ms: u64, arrival: Arrival) -> Result<i64, StampError> {
        match stamp {
            Some(stamp) => Ok(self.clock.convert_stamps(&self.robot, stamp, stamp)?[0]),
            None => Ok(subtract_age(arrival.earliest, Duration::from_millis(age_ms))),
        }
    }

    /// Precedes the response, which tells the client that the next run knows its sources. After a stall or a failure
    /// of that write, a stop is an unclean restart.
    async fn store_sources(&self) {
        let _ = tokio::time::timeout(WRITE_STALL_TIMEOUT, self.robot.store_sources()).await;
    }

    /// Slows input that arrives faster than the flash writes. A stall is waited for only once.
    async fn wait_for_spool(&mut self) {
        if !self.robot.is_write_buffer_congested() {
            self.is_spool_stalled = false;
        } else if !self.is_spool_stalled {
            self.is_spool_stalled = !self.flush_with_timeout().await;
        }
    }

    /// Lists the source of a retained value as omitted if its default does not tell which value it replaces.
    fn check_default_source(&mut self, request: &mut ParsedRequest) {
        let event_type = request.event_type.as_deref().filter(|name| request.retained && !is_system_type(name));
        let (Some(event_type), None, Some(peer)) = (event_type, &request.source, &mut self.peer) else {
            return;
        };
        if peer.program.is_none() {
            self.unattributed_value_count += 1;
            if self.unattributed_value_count == 1 {
                let cause = "the process that connected has exited, so a retained event must name its source";
                request.omissions.add("source", cause);
            }
        } else if peer.add_retained_event(event_type) {
            let cause = "another connection of this program retains this type, so each must name its source";
            request.omissions.add("source", cause);
        }
    }

    fn record_event(
        &mut self,
        mut request: ParsedRequest,
        time: EventTime,
        arrival: Arrival,
    ) -> Result<Response, RequestError> {
        self.check_default_source(&mut request);
        let mut omissions = request.omissions;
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
            redelivered: request.redelivered,
            age: request.age,
        };
        let source = self.sources.get_or_register_stream(request.source.as_deref(), arrival.earliest);
        let receipt = match source.record(&event, time, &mut omissions) {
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

fn subtract_age(time: u64, age: Duration) -> i64 {
    time.cast_signed() - age.as_nanos().try_into().unwrap_or(i64::MAX)
}

/// Executes `command` unless it concerns a connection, and returns the resulting status.
pub(crate) async fn execute_robot_command(robot: &Robot, command: Command) -> Result<RobotStatus, ClientError> {
    match command {
        // An embedded recorder ends with its only process.
        Command::GetStatus {}
        | Command::RegisterSource(_)
        | Command::AdvanceWatermark { .. }
        | Command::CloseSource {}
        | Command::AnnounceExit {}
        | Command::WithdrawTransitBound {}
        | Command::OpenInput { .. }
        | Command::SetInputTimeout { .. }
        | Command::CloseInput {} => {}
        Command::Flush {} => robot.flush().await?,
        Command::PauseUpload {} => robot.set_upload_paused(true),
        Command::ResumeUpload {} => robot.set_upload_paused(false),
        Command::SetUploadLimit { bytes_per_second } => robot.set_upload_limit(bytes_per_second),
        Command::RotateKey {} => robot.rotate_key().await?,
        Command::RemoveSource { name } => {
            robot.remove_source(&name)?;
            if !robot.store_sources().await {
                return Err(ClientError::SpoolWrite(format!("the removal of source={name:?} is not stored yet")));
            }
        }
        Command::ReportDroppedEvents { event_count, age_ms, .. } => {
            robot.report_dropped_events(event_count, Duration::from_millis(age_ms))
        }
    }
    Ok(robot.get_status())
}
