//! A client of the agent's socket that a stalled or absent agent never blocks.

mod connection;
mod request;

use std::io::{self, IoSlice};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread::Thread;
use std::time::{Duration, Instant};

use cbb_client::Registration;
use cbb_platform::SystemClock;
use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::{self, AddressFamily, SendAncillaryBuffer, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use serde::Serialize;

use crate::AgentError;
use crate::messages::{Command, Response};
use crate::run_marker::RunMarker;
use crate::socket::BURST_INTERVAL;
use connection::RETRY_INTERVAL;
pub use connection::{ClientConnection, RetainedKey, Transport};

/// How long `connect` waits until its registration is durable. Events then wait in the socket of the stalled agent.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a call in a burst polls for its response before it sleeps.
const RESPONSE_POLL_DURATION: Duration = Duration::from_micros(50);

struct SocketTransport {
    path: PathBuf,
    stream: Option<UnixStream>,
    /// The marker of the run that accepted the last stream. Agents before 0.4.0 send none.
    run_marker: Option<RunMarker>,
}

impl SocketTransport {
    fn get_stream(&self) -> io::Result<&UnixStream> {
        self.stream.as_ref().ok_or(io::ErrorKind::NotConnected.into())
    }

    /// Whether `path` leads into a removed file or directory, as a bind mount does once its source is created again.
    fn is_path_stale(&self) -> bool {
        let has_no_link =
            || self.path.ancestors().find_map(|path| path.metadata().ok()).is_some_and(|file| file.nlink() == 0);
        // One lookup can also find an ordinary file during its removal.
        has_no_link() && has_no_link()
    }
}

impl Transport for SocketTransport {
    /// Connects without blocking, also when the agent's accept queue is full.
    fn connect(&mut self) -> io::Result<()> {
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        // An agent listens before it removes the marker, so the marker is checked first.
        let has_later_run = self.run_marker.as_ref().is_some_and(RunMarker::is_removed);
        match net::connect(&socket, &SocketAddrUnix::new(&self.path)?) {
            Err(_) if has_later_run || self.is_path_stale() => return Err(io::ErrorKind::HostUnreachable.into()),
            result => result?,
        }
        (self.stream, self.run_marker) = (Some(socket.into()), None);
        Ok(())
    }

    fn write_parts(&mut self, parts: [&[u8]; 2]) -> io::Result<usize> {
        // A C host process may not ignore SIGPIPE.
        let (parts, control) = (&parts.map(IoSlice::new), &mut SendAncillaryBuffer::default());
        Ok(net::sendmsg(self.get_stream()?, parts, control, SendFlags::NOSIGNAL)?)
    }

    fn read_bytes(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (length, run_marker) = RunMarker::read_bytes(self.get_stream()?, buffer)?;
        self.run_marker = run_marker.or(self.run_marker.take());
        Ok(length)
    }

    fn close(&mut self) {
        // An error means that the stream has already ended.
        let _ = self.stream.take().map(|stream| stream.shutdown(std::net::Shutdown::Both));
    }
}

struct State {
    connection: ClientConnection<SocketTransport>,
    is_closed: bool,
    /// Whether the thread sleeps for longer than [`RETRY_INTERVAL`].
    is_thread_idle: bool,
    last_call_end: Instant,
}

pub(crate) struct AgentClient {
    state: Arc<Mutex<State>>,
    /// Advances the watermark, delivers the buffer and reconnects, even if the caller records nothing more.
    /// The child of a `fork` lacks this thread, so its parent's end is noticed although the socket stays open.
    thread: Thread,
    response_timeout: Duration,
}

impl AgentClient {
    pub(crate) fn connect(
        path: &Path,
        registration: Option<Registration>,
        response_timeout: Duration,
    ) -> Result<Self, AgentError> {
        let transport = SocketTransport { path: path.into(), stream: None, run_marker: None };
        let mut connection = ClientConnection::connect(transport, Arc::new(SystemClock), registration)
            .map_err(|cause| AgentError::Socket { path: path.into(), cause })?;
        let deadline = Instant::now() + REGISTRATION_TIMEOUT;
        while connection.is_registering() && wait_for_socket(&connection, deadline) {
            connection.exchange_messages();
        }
        if let Some(error) = connection.get_relay_error() {
            return Err(AgentError::Refused(error.into()));
        }
        let state = State { connection, is_closed: false, is_thread_idle: false, last_call_end: Instant::now() };
        let state = Arc::new(Mutex::new(state));
        let weak_state = Arc::downgrade(&state);
        let thread =
            std::thread::Builder::new().name("cbb-client".into()).spawn(move || poll_until_closed(&weak_state))?;
        Ok(Self { state, thread: thread.thread().clone(), response_timeout })
    }

    /// Sends one event, which happened `age` before `times` or this call. Returns `None` if it is queued but not
    /// answered within the response timeout. While earlier requests are unanswered, it does not wait at all.
    pub(crate) fn send_event(
        &self,
        request: &impl Serialize,
        times: Option<[u64; 2]>,
        age: Duration,
        retained_key: Option<RetainedKey>,
    ) -> Result<Option<Response>, AgentError> {
        let state = &mut *self.state.lock();
        let connection = &mut state.connection;
        connection.exchange_messages();
        let can_wait = connection.is_idle();
        let response = connection.send_event(request, times, age, retained_key).map(|id| {
            let start = Instant::now();
            let deadline = start + if can_wait { self.response_timeout } else { Duration::ZERO };
            let is_in_burst = start < state.last_call_end + BURST_INTERVAL;
            let poll_deadline = if is_in_burst { deadline.min(start + RESPONSE_POLL_DURATION) } else { start };
            while !connection.is_idle() && (Instant::now() < poll_deadline || wait_for_socket(connection, deadline)) {
                connection.exchange_messages();
            }
            connection.take_response(id)
        });
        state.last_call_end = Instant::now();
        self.wake_thread(state);
        response
    }

    /// Sends `command` and waits for its response, without holding up other threads' events.
    pub(crate) fn send_command(&self, command: &Command, timeout: Duration) -> Result<Response, AgentError> {
        let start = Instant::now();
        let mut state = self.state.lock();
        let id = state.connection.send_command(command)?;
        loop {
            state.connection.exchange_messages();
            if state.connection.has_response(id) || start.elapsed() >= timeout {
                self.wake_thread(&mut state);
                return state.connection.take_response(id).ok_or(AgentError::Timeout(timeout));
            }
            MutexGuard::unlocked(&mut state, || std::thread::sleep(RETRY_INTERVAL));
        }
    }

    pub(crate) fn is_retained_event_lost(&self, key: &RetainedKey) -> bool {
        self.state.lock().connection.is_retained_event_lost(key)
    }

    #[cfg(feature = "mcap")]
    pub(crate) fn is_idle(&self) -> bool {
        self.state.lock().connection.is_idle()
    }

    pub(crate) fn get_late_refusal_count(&self) -> u64 {
        self.state.lock().connection.get_late_refusal_count()
    }

    pub(crate) fn is_reopened(&self) -> bool {
        self.state.lock().connection.is_reopened()
    }

    pub(crate) fn report_loss(&self, event_count: u64, start_time: Option<u64>, age: Duration) {
        let state = &mut *self.state.lock();
        state.connection.report_loss(event_count, start_time, age);
        self.wake_thread(state);
    }

    pub(crate) fn advance_watermark(&self, time: u64) {
        self.state.lock().connection.advance_watermark(time);
    }

    fn wake_thread(&self, state: &mut State) {
        if !state.connection.is_idle() && std::mem::take(&mut state.is_thread_idle) {
            self.thread.unpark();
        }
    }
}

impl Drop for AgentClient {
    fn drop(&mut self) {
        let state = &mut *self.state.lock();
        state.connection.close();
        state.is_closed = true;
        self.thread.unpark();
    }
}

fn poll_until_closed(state: &Weak<Mutex<State>>) {
    let poll_connection = |state: &mut State| {
        let delay = (!state.is_closed).then(|| state.connection.poll())?;
        state.is_thread_idle = delay > RETRY_INTERVAL;
        Some(delay)
    };
    while let Some(delay) = state.upgrade().and_then(|state| poll_connection(&mut state.lock())) {
        std::thread::park_timeout(delay);
    }
}

/// Waits until the socket is ready. Returns `false` at `deadline` or without a socket.
fn wait_for_socket(connection: &ClientConnection<SocketTransport>, deadline: Instant) -> bool {
    let remaining = deadline.saturating_duration_since(Instant::now());
    let stream = connection.get_transport().and_then(|transport| transport.stream.as_ref());
    let (Some(stream), Ok(timeout)) = (stream, Timespec::try_from(remaining)) else {
        return false;
    };
    let events = if connection.has_unsent_request() { PollFlags::OUT } else { PollFlags::IN };
    !remaining.is_zero() && rustix::event::poll(&mut [PollFd::new(stream, events)], Some(&timeout)) != Ok(0)
}
