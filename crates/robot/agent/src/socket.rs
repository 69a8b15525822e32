//! The agent as a service on a Unix socket.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cbb_client::Robot;
use cbb_platform::{Clock, SystemClock};
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::AgentError;
use crate::executor::RequestExecutor;
use crate::messages::{Response, append_line};
use crate::peer::{Peer, RetainedWriters};
use crate::run_marker::RunMarker;
use crate::session::{InputSession, POLL_INTERVAL, STOP_TIMEOUT};
use crate::stream::{InputStream, StreamMonitor, poll_readable};

const MAX_CONNECTION_COUNT: usize = 256;
/// The agent's user and group may record.
const SOCKET_MODE: u32 = 0o660;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A request that follows a response within this time is part of a burst. Both ends then poll
/// instead of sleeping, because a wake-up takes several times as long as the request.
pub(crate) const BURST_INTERVAL: Duration = Duration::from_micros(250);

/// A bound agent socket. Dropping it removes the socket file.
pub struct SocketServer {
    listener: AsyncFd<UnixListener>,
    path: PathBuf,
    monitor: Arc<StreamMonitor>,
}

impl SocketServer {
    /// Binds `path`, replacing a socket that no process listens on. `monitor` is the robot's input queue.
    pub fn bind(path: &Path, monitor: Arc<StreamMonitor>) -> Result<Self, AgentError> {
        let empty_time = SystemClock.get_monotonic_time();
        let listener = bind_listener(path).map_err(|cause| AgentError::Socket { path: path.into(), cause })?;
        monitor.set_listener(Some((listener.get_ref().try_clone()?.into(), empty_time)));
        Ok(Self { listener, path: path.into(), monitor })
    }

    /// Serves connections until `stop` completes, then records what they have sent and closes them.
    /// Returns the output of `stop`.
    pub async fn serve<T>(mut self, robot: &Robot, stop: impl Future<Output = T>) -> T {
        let (mut connections, writers, monitor) = (JoinSet::new(), RetainedWriters::default(), self.monitor.clone());
        let (stop_connections, is_stopped) = watch::channel(());
        let run_marker = RunMarker::replace(&robot.get_run_marker_path())
            .inspect_err(|error| tracing::warn!(%error, "cannot create the run marker"))
            .ok()
            .map(Arc::new);
        let add_connection = |stream: UnixStream, empty_time, connections: &mut JoinSet<_>| -> io::Result<()> {
            if connections.len() >= MAX_CONNECTION_COUNT {
                return Err(refuse_connection(stream));
            }
            let input = monitor.add_stream(stream.try_clone()?.into(), empty_time)?;
            stream.set_nonblocking(true)?;
            let stream = tokio::net::UnixStream::from_std(stream)?;
            let peer = stream
                .peer_cred()
                .ok()
                .map(|credentials| Peer::new(credentials.pid().unwrap_or(0), credentials.uid(), writers.clone()));
            let session = InputSession::new(input.clone(), RequestExecutor::with_peer(robot.clone(), peer));
            connections.spawn(serve_connection(
                stream.into_std()?,
                input,
                session,
                run_marker.clone(),
                is_stopped.clone(),
            ));
            Ok(())
        };
        let (mut stop, mut stop_output) = (std::pin::pin!(stop), None);
        let output = loop {
            while connections.try_join_next().is_some() {}
            let result = monitor.accept_connection(|empty_time| {
                let (stream, _) = self.listener.get_ref().accept().map_err(|error| (error, empty_time))?;
                if let Err(error) = add_connection(stream, empty_time, &mut connections) {
                    tracing::warn!(%error, "cannot serve a connection");
                    robot.report_loss_since(empty_time);
                }
                Ok::<_, (io::Error, u64)>(())
            });
            if let Err((error, empty_time)) = result
                && error.kind() != io::ErrorKind::WouldBlock
            {
                tracing::warn!(%error, "cannot accept a connection");
                if let Some(output) = stop_output {
                    robot.report_loss_since(empty_time);
                    break output;
                }
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
            let is_empty = matches!(poll_readable(self.listener.get_ref(), Some(Duration::ZERO)), Ok(false));
            match stop_output {
                Some(output) if is_empty => break output,
                Some(_) => continue,
                None => {}
            }
            tokio::select! {
                biased;
                output = &mut stop => {
                    // No client can connect from now on, and those in the accept queue are still served.
                    let _ = fs::remove_file(std::mem::take(&mut self.path));
                    stop_output = Some(output);
                }
                () = std::future::ready(()), if !is_empty => {}
                Ok(mut readiness) = self.listener.readable() => readiness.clear_ready(),
            }
        };
        drop(stop_connections);
        while connections.join_next().await.is_some() {}
        output
    }
}

impl Drop for SocketServer {
    fn drop(&mut self) {
        // A file that remains is replaced by the next `bind`.
        let _ = fs::remove_file(&self.path);
        self.monitor.set_listener(None);
    }
}

fn bind_listener(path: &Path) -> io::Result<AsyncFd<UnixListener>> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    if is_socket
        && let Err(error) = UnixStream::connect(path)
        && error.kind() == io::ErrorKind::ConnectionRefused
    {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, Permissions::from_mode(SOCKET_MODE))?;
    listener.set_nonblocking(true)?;
    // SAFETY: the listener owns its descriptor, and is neither replaced nor closed while it is registered.
    Ok(unsafe { AsyncFd::register(listener) }?)
}

/// Sends the client the error that it returns.
fn refuse_connection(mut stream: UnixStream) -> io::Error {
    let error = format!("the agent has too many connections: limit={MAX_CONNECTION_COUNT}");
    let mut line = Vec::new();
    append_line(&mut line, &Response::Error { error: error.clone(), overflow: false });
    // The line fits the empty socket buffer, and a client that is gone needs no answer.
    let _ = stream.write_all(&line);
    io::Error::other(error)
}

/// Serves `stream` on a thread of its own, so that a request never waits for the upload's work.
async fn serve_connection(
    stream: UnixStream,
    input: Arc<InputStream>,
    session: InputSession,
    run_marker: Option<Arc<RunMarker>>,
    mut is_stopped: watch::Receiver<()>,
) -> io::Result<()> {
    stream.set_nonblocking(false)?;
    stream.set_write_timeout(Some(POLL_INTERVAL))?;
    let stream = Arc::new(stream);
    let thread_input = input.clone();
    let (thread_stream, (abort, aborted)) = (stream.clone(), tokio::sync::oneshot::channel::<()>());
    let mut thread = tokio::task::spawn_blocking(move || {
        Handle::current().block_on(async {
            // An abort interrupts only a request that waits for the disk.
            tokio::select! {
                biased;
                result = serve_requests(&thread_stream, &thread_input, session, run_marker) => result,
                _ = aborted => Ok(()),
            }
        })
    });
    tokio::select! {
        result = &mut thread => return result?,
        _ = is_stopped.changed() => {
            input.interrupt();
            stream.shutdown(Shutdown::Read)?;
        }
    }
    if let Ok(result) = tokio::time::timeout(STOP_TIMEOUT, &mut thread).await {
        return result?;
    }
    drop(abort);
    stream.shutdown(Shutdown::Both)?;
    thread.await?
}

/// Returns how long it waited. A thread that waits in `read` instead would also wake whenever the
/// client reads a response.
fn wait_for_request(
    stream: &UnixStream,
    input: &InputStream,
    session: &mut InputSession,
    is_in_burst: bool,
) -> io::Result<Duration> {
    let start = Instant::now();
    while is_in_burst && start.elapsed() < BURST_INTERVAL {
        if input.wait_until_readable(Some(Duration::ZERO))? {
            return Ok(start.elapsed());
        }
        std::thread::yield_now();
    }
    while !session.wait_for_input()? {
        if !has_unread_output(stream) {
            session.handle_read_responses();
        }
    }
    Ok(start.elapsed())
}

/// Whether the peer of `stream` has not read all that was written to it.
fn has_unread_output(stream: &UnixStream) -> bool {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: the request writes one `c_int`, and `stream` is open.
    let status = unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
    status != 0 || byte_count > 0
}

/// Writes all of `lines`, and pauses `session` while the write is blocked.
fn write_responses(mut stream: &UnixStream, mut lines: &[u8], session: &mut InputSession) -> io::Result<()> {
    while !lines.is_empty() {
        match stream.write(lines) {
            Ok(length) => lines = &lines[length..],
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => session.pause_input(),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Blocks its thread on `stream`, whose reading end is `input`.
async fn serve_requests(
    stream: &UnixStream,
    input: &InputStream,
    mut session: InputSession,
    mut run_marker: Option<Arc<RunMarker>>,
) -> io::Result<()> {
    let mut lines = Vec::new();
    let mut is_in_burst = false;
    loop {
        is_in_burst = wait_for_request(stream, input, &mut session, is_in_burst)? < BURST_INTERVAL;
        let is_open = session.handle_input(&mut lines).await;
        let run_marker = run_marker.take_if(|_| session.is_registered() && !lines.is_empty());
        // After a failure, the responses are written without the marker.
        let written_bytes = run_marker.and_then(|marker| marker.write_bytes(stream, &lines).ok()).unwrap_or(0);
        lines.drain(..written_bytes);
        // The requests of a client that has exited are still recorded.
        session.has_unread_responses =
            session.has_unread_responses || is_open.is_err() || write_responses(stream, &lines, &mut session).is_err();
        // After a crash, a library reports each unanswered event as dropped. No watermark may have passed that event.
        session.release_input();
        session.resume_input();
        lines.clear();
        if !matches!(is_open, Ok(true)) {
            return is_open.map(drop);
        }
    }
}
