//! The robot's programs, which keep the contract of `docs/integration.md` and log each of their events.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cbb_agent::messages::EventRequest;
use cbb_agent::{AgentError, ClientConnection, Transport};
use cbb_client::{Event, Registration, SourceRole};
use cbb_format::{SourceDescription, SourceGuarantee};
use cbb_platform::Clock;
use rand::rngs::StdRng;
use rand::{Rng, RngCore};

use crate::clock::{BootClock, MILLISECOND};
use crate::socket::{Listener, Socket};

pub const EVENT_TYPE: &str = "event";
const HEALTHY_MAX_AGE_MS: i64 = 400;

/// One event of a producer's own log. Its index is the start of its payload.
#[derive(Debug, Clone)]
pub struct LoggedEvent {
    pub source: &'static str,
    /// The true time of the instant that the source's `time_basis` names.
    pub time: i64,
    /// That instant on the robot's clock, once the event is sent.
    pub monotonic_time: u64,
    /// False if the recorder cannot know of the event: its call has failed or never returned, or its relay is unknown.
    pub is_promised: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Kind {
    /// Uses the library, and records events of up to this age.
    Library { max_age_ms: i64 },
    /// Uses the library, and passes on events that also happen while the relay does not run.
    Relay,
    /// Writes lines without stamps, never registers, and ends with its connection.
    Stream,
}

/// How a process ends.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Exit {
    Close,
    Kill,
    /// A child of the process keeps the socket open.
    KillWithChild,
}

struct Process {
    socket: Socket,
    /// `None` for [`Kind::Stream`].
    connection: Option<ClientConnection<Socket>>,
    clock: Arc<BootClock>,
    poll_time: i64,
    /// The end of a stream's line whose start is written.
    unwritten_bytes: Vec<u8>,
    /// The event whose call returns once the process continues.
    interrupted_index: Option<usize>,
}

pub struct Producer {
    pub name: &'static str,
    pub kind: Kind,
    /// The probability of an event in one step.
    pub event_probability: f64,
    pub max_payload_bytes: usize,
    /// The number of further events in the next step.
    pub burst_count: usize,
    /// The true time until which the process is frozen.
    pub resume_time: i64,
    /// Freezes the process inside its next call, between the stamp and the write, for this long.
    pub call_freeze_ns: Option<i64>,
    /// Whether the robot expects this relay also while it has no process.
    pub is_expected: bool,
    process: Option<Process>,
    child_sockets: Vec<Socket>,
    /// The true time at which the process started.
    start_time: i64,
    /// The indexes of the events that wait for the relay's process.
    upstream: VecDeque<usize>,
    random: StdRng,
}

impl Producer {
    pub fn new(name: &'static str, kind: Kind, mut random: StdRng) -> Self {
        Self {
            name,
            kind,
            event_probability: [0.005, 0.03, 0.2][random.random_range(0..3)],
            max_payload_bytes: [16, 1000, 6000][random.random_range(0..3)],
            burst_count: 0,
            resume_time: 0,
            call_freeze_ns: None,
            is_expected: false,
            process: None,
            child_sockets: Vec::new(),
            start_time: 0,
            upstream: VecDeque::new(),
            random,
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Whether the process runs, and an agent has answered its registration.
    pub fn is_registered(&self) -> bool {
        self.process
            .as_ref()
            .and_then(|process| process.connection.as_ref())
            .is_some_and(|connection| !connection.is_registering())
    }

    /// Starts the process, which fails if no agent listens.
    pub fn start(&mut self, clock: Arc<BootClock>, listener: Listener) {
        let mut socket = Socket::new(listener);
        // A stream is a source from its first line.
        (self.start_time, self.burst_count) = (clock.true_clock.get_time(), usize::from(self.kind == Kind::Stream));
        let (role, max_age_ms) = match self.kind {
            Kind::Library { max_age_ms } => (SourceRole::Producer, max_age_ms as u64),
            Kind::Relay | Kind::Stream => (SourceRole::Relay, 500),
        };
        let (name, guarantee) = (self.name.into(), SourceGuarantee::Complete);
        let description = SourceDescription { name, max_age_ms, timeout_ms: 2000, guarantee, ..Default::default() };
        let registration = Registration { description, role, session: Some(self.random.next_u64().to_string()) };
        let connection = match self.kind {
            Kind::Stream => socket.connect().map(|()| None),
            _ => ClientConnection::connect(socket.clone(), clock.clone(), Some(registration)).map(Some),
        };
        self.process = connection.ok().map(|connection| Process {
            socket,
            connection,
            clock,
            poll_time: 0,
            unwritten_bytes: Vec::new(),
            interrupted_index: None,
        });
    }

    pub fn exit(&mut self, exit: Exit) {
        let Some(mut process) = self.process.take() else { return };
        let is_frozen = self.resume_time > process.clock.true_clock.get_time() || process.interrupted_index.is_some();
        (self.resume_time, self.call_freeze_ns, self.upstream) = (0, None, VecDeque::new());
        process.socket.get_stream().lock().discard_delayed_writes();
        match (exit, &mut process.connection) {
            (Exit::KillWithChild, _) => self.child_sockets.push(process.socket),
            (Exit::Close, Some(connection)) if !is_frozen => connection.close(),
            _ => process.socket.close(),
        }
    }

    pub fn kill_children(&mut self) {
        self.child_sockets.drain(..).for_each(|mut socket| socket.close());
    }

    /// Runs the producer at the true time `now`. An event that reaches the agent over 0.5 s late makes its span
    /// incomplete, so a producer that `is_healthy` has none.
    pub fn run_step(&mut self, now: i64, is_healthy: bool, log: &mut Vec<LoggedEvent>) {
        let event_count =
            usize::from(self.random.random_bool(self.event_probability)) + std::mem::take(&mut self.burst_count);
        let mut add_event = |time, is_promised| {
            log.push(LoggedEvent { source: self.name, time, monotonic_time: 0, is_promised });
            log.len() - 1
        };
        let is_frozen = now < self.resume_time;
        let indexes = Vec::from_iter((0..event_count).filter_map(|_| match self.kind {
            Kind::Relay => Some(add_event(now, self.is_expected)),
            _ if is_frozen || self.process.is_none() => None,
            Kind::Library { max_age_ms } if self.random.random_bool(0.3) => {
                // The 1 ms are for the drift of the robot's clock.
                let max_age_ns = (if is_healthy { HEALTHY_MAX_AGE_MS } else { max_age_ms - 1 }) * MILLISECOND;
                // The robot cannot wait for a source before it knows the source, beyond the default age.
                let max_age_ns = max_age_ns.min(now - self.start_time + 499 * MILLISECOND);
                Some(add_event(now - self.random.random_range(0..max_age_ns), false))
            }
            Kind::Library { .. } | Kind::Stream => Some(add_event(now, false)),
        }));
        let Some(process) = &mut self.process else { return };
        if self.kind == Kind::Relay {
            self.upstream.extend(&indexes);
        }
        if is_frozen {
            return;
        }
        process.socket.get_stream().lock().delayed_write_count = None;
        process.interrupted_index.take().inspect(|&index| log[index].is_promised = true);
        match self.kind {
            Kind::Stream => self.write_lines(&indexes, log),
            Kind::Library { .. } => self.call_library(now, &mut indexes.into(), log),
            Kind::Relay => {
                let mut upstream = std::mem::take(&mut self.upstream);
                self.call_library(now, &mut upstream, log);
                self.upstream = upstream;
            }
        }
    }

    fn generate_payload(&mut self, index: usize) -> Vec<u8> {
        let is_large = self.random.random_bool(0.3);
        let mut payload = vec![0; if is_large { self.random.random_range(8..=self.max_payload_bytes) } else { 8 }];
        self.random.fill_bytes(&mut payload);
        payload[..8].copy_from_slice(&(index as u64).to_le_bytes());
        payload
    }

    fn create_event<'a>(&mut self, payload: &'a [u8]) -> Event<'a> {
        let (source, urgent) = (Some(self.name), self.random.random_ratio(1, 50));
        Event { event_type: EVENT_TYPE, payload, source, urgent, ..Event::default() }
    }

    fn call_library(&mut self, now: i64, indexes: &mut VecDeque<usize>, log: &mut [LoggedEvent]) {
        while let Some(index) = indexes.pop_front() {
            let payload = self.generate_payload(index);
            let event = self.create_event(&payload);
            let process = self.process.as_mut().expect("the caller has found the process");
            let connection = process.connection.as_mut().expect("the producer uses the library");
            let stamp = process.clock.convert_to_monotonic(log[index].time);
            let (times, age_ns) = match self.random.random() {
                true => (Some([stamp; 2]), 0),
                false => (None, process.clock.get_monotonic_time() - stamp),
            };
            connection.exchange_messages();
            let freeze_ns = self.call_freeze_ns.take();
            process.socket.get_stream().lock().delayed_write_count = freeze_ns.map(|_| 0);
            let result = connection.send_event(&EventRequest::from(&event), times, Duration::from_nanos(age_ns), None);
            let is_accepted = match result {
                Ok(id) => connection.take_response(id).is_none(),
                Err(AgentError::NotRegistered) => false,
                Err(error) => panic!("unexpected error: {error}"),
            };
            log[index].monotonic_time = stamp;
            process.poll_time = process.poll_time.min(now + 1);
            if let Some(freeze_ns) = freeze_ns {
                (self.resume_time, process.interrupted_index) = (now + freeze_ns, is_accepted.then_some(index));
                return;
            }
            log[index].is_promised |= is_accepted;
        }
        let process = self.process.as_mut().expect("the caller has found the process");
        let connection = process.connection.as_mut().expect("the producer uses the library");
        if self.kind == Kind::Relay {
            connection.advance_watermark(process.clock.get_monotonic_time());
        } else if now >= process.poll_time {
            process.poll_time = now + connection.poll().as_nanos() as i64;
        }
    }

    /// The instant of an event of a stream is the first write of its line.
    fn write_lines(&mut self, indexes: &[usize], log: &mut [LoggedEvent]) {
        let mut indexes = indexes.iter();
        loop {
            let next_line = indexes.next().map(|&index| {
                let payload = self.generate_payload(index);
                let line = serde_json::to_string(&EventRequest::from(&self.create_event(&payload))).unwrap() + "\n";
                (index, line.into_bytes())
            });
            let process = self.process.as_mut().expect("the caller has found the process");
            process.socket.get_stream().lock().responses.clear();
            let is_new_line = process.unwritten_bytes.is_empty();
            let (index, line) = match next_line {
                _ if !is_new_line => (None, std::mem::take(&mut process.unwritten_bytes)),
                Some((index, line)) => (Some(index), line),
                None => return,
            };
            let freeze_ns = self.call_freeze_ns.take();
            let length = match process.socket.write_parts([&line[..line.len() / freeze_ns.map_or(1, |_| 2)], &[]]) {
                Ok(length) => length,
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock && is_new_line => return,
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => 0,
                Err(_) => return self.exit(Exit::Kill),
            };
            process.unwritten_bytes = line[length..].to_vec();
            if let Some(index) = index {
                (log[index].monotonic_time, log[index].is_promised) = (process.clock.get_monotonic_time(), true);
            }
            if let Some(freeze_ns) = freeze_ns {
                self.resume_time = process.clock.true_clock.get_time() + freeze_ns;
            }
            if freeze_ns.is_some() || length == 0 {
                return;
            }
        }
    }
}
