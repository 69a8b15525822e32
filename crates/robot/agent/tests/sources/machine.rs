//! A robot with an in-memory disk and socket, whose agent and clients run on the paused clock of the test.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cbb_agent::messages::EventRequest;
use cbb_agent::{AgentError, ClientConnection, ConnectionEnd, RequestExecutor, Transport};
use cbb_client::{
    Arrival, Enrollment, Event, OfflineRobot, Registration, Robot, RobotOptions, SalvagedSpool, SourceRole,
};
use cbb_format::system::SystemEvent;
use cbb_format::{DecodedSegment, FleetId, Header, Segment, SourceDescription, SourceGuarantee};
use cbb_platform::{Clock, InlineExecutor, MemoryFileSystem, Platform, TokioClock};
use parking_lot::Mutex;

pub const SECOND: Duration = Duration::from_secs(1);
pub const DIRECTORY: &str = "/robot";
const STEP: Duration = Duration::from_millis(10);

struct RebootingClock {
    clock: TokioClock,
    boot_count: AtomicU64,
}

impl Clock for RebootingClock {
    fn get_monotonic_time(&self) -> u64 {
        (1 << 40) + self.clock.get_monotonic_time()
    }

    fn get_wall_time(&self) -> i64 {
        self.clock.get_wall_time()
    }

    fn read_monotonic_clock_id(&self) -> Option<String> {
        Some(self.boot_count.load(Ordering::Relaxed).to_string())
    }
}

#[derive(Default)]
pub struct Stream {
    pub requests: Vec<u8>,
    pub responses: Vec<u8>,
    /// The agent stops, and reads only the earlier requests.
    pub is_read_shut_down: bool,
    is_closed_by_client: bool,
    is_closed_by_agent: bool,
}

type SharedStream = Arc<Mutex<Stream>>;
/// The accept queue, or `None` while no agent listens.
type Listener = Arc<Mutex<Option<Vec<SharedStream>>>>;

/// Dropping it is the end of the client's process.
pub struct MemoryTransport {
    listener: Listener,
    stream: SharedStream,
}

impl Transport for MemoryTransport {
    fn connect(&mut self) -> io::Result<()> {
        self.stream = SharedStream::default();
        self.listener.lock().as_mut().ok_or(io::ErrorKind::NotFound)?.push(self.stream.clone());
        Ok(())
    }

    fn write_parts(&mut self, parts: [&[u8]; 2]) -> io::Result<usize> {
        let mut stream = self.stream.lock();
        if stream.is_closed_by_agent || stream.is_read_shut_down {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        stream.requests.extend(parts.concat());
        Ok(parts[0].len() + parts[1].len())
    }

    fn read_bytes(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut stream = self.stream.lock();
        let length = stream.responses.len().min(buffer.len());
        if length == 0 && !stream.is_closed_by_agent {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        buffer[..length].copy_from_slice(stream.responses.drain(..length).as_slice());
        Ok(length)
    }

    fn close(&mut self) {
        self.stream.lock().is_closed_by_client = true;
    }
}

impl Drop for MemoryTransport {
    fn drop(&mut self) {
        self.close();
    }
}

pub type Client = ClientConnection<MemoryTransport>;

pub fn send_event(client: &mut Client, event: &Event<'_>) -> Result<u64, AgentError> {
    let retained_key = event.retained.then(|| (event.event_type.into(), None));
    client.send_event(&EventRequest::from(event), None, event.age, retained_key)
}

pub struct SealedEntry {
    pub segment_index: usize,
    pub header: Header,
    pub event_type: String,
    pub source: String,
    pub zone: String,
    pub payload: Vec<u8>,
    pub system_event: Option<SystemEvent>,
}

/// What the sealed chain states about one instant.
#[derive(Debug, PartialEq)]
pub enum Coverage {
    Covered,
    /// With the `source` of the first declaration.
    Lost(String),
    UncleanRestart,
    NotSealed,
}

pub struct Machine {
    pub platform: Platform,
    pub disk: MemoryFileSystem,
    pub robot: Option<Robot>,
    clock: Arc<RebootingClock>,
    listener: Listener,
    connections: Vec<(SharedStream, RequestExecutor)>,
    /// When the agent last read its streams.
    read_time: u64,
}

impl Machine {
    /// Enrols a robot, whose agent does not run yet.
    pub fn enroll(options: RobotOptions) -> Self {
        let (disk, mut platform) = (MemoryFileSystem::default(), Platform::system().with_seed(1));
        let clock = Arc::new(RebootingClock { clock: TokioClock::new(0), boot_count: 0.into() });
        (platform.file_system, platform.clock, platform.executor) =
            (Arc::new(disk.clone()), clock.clone(), Arc::new(InlineExecutor));
        let enrollment = Enrollment::prepare(&platform, Path::new(DIRECTORY), FleetId::ZERO, "cart").unwrap();
        enrollment.complete(Vec::new(), options).unwrap();
        Self {
            platform,
            disk,
            robot: None,
            clock,
            listener: Listener::default(),
            connections: Vec::new(),
            read_time: 0,
        }
    }

    pub fn start() -> Self {
        let mut machine = Self::enroll(RobotOptions::default());
        machine.start_agent();
        machine
    }

    pub fn get_time(&self) -> u64 {
        self.clock.get_monotonic_time()
    }

    pub fn get_robot(&self) -> &Robot {
        self.robot.as_ref().expect("the agent runs")
    }

    pub fn start_agent(&mut self) {
        (*self.listener.lock(), self.read_time) = (Some(Vec::new()), self.get_time());
        let robot = OfflineRobot::open(self.platform.clone(), Path::new(DIRECTORY)).unwrap();
        self.robot = Some(robot.with_upload_paused(true).start(Arc::new(())));
    }

    pub async fn stop_agent(&mut self) {
        self.execute_requests().await;
        *self.listener.lock() = None;
        for (stream, mut executor) in std::mem::take(&mut self.connections) {
            stream.lock().is_closed_by_agent = true;
            executor.finish(ConnectionEnd::Interrupted { executed_time: self.get_time() }, None);
        }
        self.robot.take().unwrap().shutdown(Duration::ZERO).await.unwrap();
    }

    /// Ends the agent, and loses what the disk has not synced.
    pub fn cut_power(&mut self) {
        self.disk = self.disk.cut_power(0);
        self.platform.file_system = Arc::new(self.disk.clone());
        self.robot.take().unwrap().abort();
        *self.listener.lock() = None;
        self.connections.drain(..).for_each(|(stream, _)| stream.lock().is_closed_by_agent = true);
    }

    /// Gives the monotonic clock another id.
    pub fn reboot(&self) {
        self.clock.boot_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn connect_client(&self, name: &str, role: SourceRole) -> Client {
        let description = SourceDescription {
            name: name.into(),
            max_age_ms: 500,
            timeout_ms: 2000,
            guarantee: SourceGuarantee::Complete,
            ..SourceDescription::default()
        };
        let registration = Registration {
            description,
            role,
            session: Some(format!("{:?}", self.platform.generate_random::<[u8; 8]>())),
        };
        let transport = MemoryTransport { listener: self.listener.clone(), stream: SharedStream::default() };
        ClientConnection::connect(transport, self.clock.clone(), Some(registration)).unwrap()
    }

    /// Connects a client that registers no source.
    pub fn connect_stream(&self) -> Client {
        let transport = MemoryTransport { listener: self.listener.clone(), stream: SharedStream::default() };
        ClientConnection::connect(transport, self.clock.clone(), None).unwrap()
    }

    /// Returns the oldest stream that the agent has not accepted, for a test that plays the agent.
    pub fn take_stream(&self) -> SharedStream {
        self.listener.lock().as_mut().unwrap().remove(0)
    }

    async fn execute_requests(&mut self) {
        let Some(robot) = self.robot.clone() else {
            return;
        };
        let streams = std::mem::take(self.listener.lock().as_mut().unwrap());
        self.connections.extend(streams.into_iter().map(|stream| (stream, RequestExecutor::new(robot.clone()))));
        let arrival = Arrival { earliest: self.read_time, latest: self.get_time() };
        self.read_time = arrival.latest;
        for (stream, mut executor) in std::mem::take(&mut self.connections) {
            let (requests, mut responses) = (std::mem::take(&mut stream.lock().requests), Vec::new());
            executor.execute_chunk(&requests, arrival, &mut responses).await;
            stream.lock().responses.extend(responses);
            if stream.lock().is_closed_by_client {
                executor.finish(ConnectionEnd::Closed { has_unread_responses: false }, None);
            } else {
                self.connections.push((stream, executor));
            }
        }
    }

    /// Runs the agent and `clients` for `duration`. Any other client is frozen.
    pub async fn run_for(&mut self, duration: Duration, clients: &mut [&mut Client]) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            clients.iter_mut().for_each(|client| _ = client.poll());
            self.execute_requests().await;
            tokio::time::sleep(STEP).await;
        }
    }

    pub fn list_sealed_entries(&self) -> Vec<SealedEntry> {
        let (spool, mut entries) = (SalvagedSpool::open(&self.platform, Path::new(DIRECTORY)).unwrap(), Vec::new());
        for (segment_index, segment) in spool.iter_sealed_segments().enumerate() {
            let mut decoded = DecodedSegment::default();
            decoded.decode(&Segment::parse(segment.unwrap().bytes.unwrap()).unwrap()).unwrap();
            entries.extend(decoded.iter_entries().map(|entry| {
                let (event_type, payload) = (entry.event_type.to_owned(), entry.payload.get_bytes().unwrap().to_vec());
                let system_event = SystemEvent::decode(&event_type, &payload).unwrap();
                SealedEntry {
                    segment_index,
                    header: entry.header,
                    event_type,
                    source: entry.source.into(),
                    zone: entry.zone.into(),
                    payload,
                    system_event,
                }
            }));
        }
        entries
    }

    /// Reads the chain up to the first watermark after `time`, so that a later declaration changes no result.
    pub fn get_coverage(&self, time: u64) -> Coverage {
        let mut previous_entry: Option<SealedEntry> = None;
        for entry in self.list_sealed_entries() {
            let Header { monotonic_time, boot, .. } = entry.header;
            let follows_shutdown = previous_entry.as_ref().is_none_or(|previous_entry| {
                previous_entry.event_type == "cbb.shutdown" && previous_entry.header.boot + 1 == boot
            });
            match entry.system_event {
                _ if monotonic_time < time => {}
                Some(SystemEvent::Boot { .. }) if !follows_shutdown => return Coverage::UncleanRestart,
                Some(SystemEvent::Overflow { first_monotonic_time, .. }) if first_monotonic_time <= time => {
                    return Coverage::Lost(entry.source);
                }
                Some(SystemEvent::Watermark(it)) if monotonic_time - it.get_lag_ns(monotonic_time) > time => {
                    return Coverage::Covered;
                }
                _ => {}
            }
            previous_entry = Some(entry);
        }
        Coverage::NotSealed
    }

    /// Runs until the coverage of the present instant is due for a healthy robot, and returns it.
    pub async fn measure_coverage(&mut self, clients: &mut [&mut Client]) -> Coverage {
        let time = self.get_time();
        self.run_for(2 * SECOND, clients).await;
        self.get_coverage(time)
    }
}
