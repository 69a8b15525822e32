//! The agent as a service on a Unix socket.

use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cbb_client::Robot;
use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::io::AsyncWriteExt;
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::AgentError;
use crate::inputs::ClosedInputs;
use crate::messages::{Response, append_line};
use crate::peer::Peers;
use crate::session::{READ_BUFFER_BYTES, Session};

const MAX_CONNECTION_COUNT: usize = 256;
/// The agent's user and group may record.
const SOCKET_MODE: u32 = 0o660;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A request that follows a response within this time is part of a burst. Both ends then poll
/// instead of sleeping, because a wake-up takes several times as long as the request.
pub(crate) const BURST_INTERVAL: Duration = Duration::from_micros(250);

/// A bound agent socket. Dropping it removes the socket file.
pub struct SocketServer {
    listener: UnixListener,
    path: PathBuf,
}

impl SocketServer {
    /// Binds `path`, replacing a socket that no process listens on.
    pub fn bind(path: &Path) -> Result<Self, AgentError> {
        let listener = bind_listener(path).map_err(|cause| AgentError::Socket { path: path.into(), cause })?;
        Ok(Self { listener, path: path.into() })
    }

    /// Serves connections until `stop` completes, then records what they have sent and closes them.
    pub async fn serve(self, robot: &Robot, stop: impl Future<Output = ()>) {
        robot.enable_stall_detection();
        let (mut connections, peers, closed_inputs) = (JoinSet::new(), Peers::default(), ClosedInputs::default());
        let (stop_connections, is_stopped) = watch::channel(());
        let mut stop = std::pin::pin!(stop);
        loop {
            let accepted = tokio::select! {
                accepted = self.listener.accept() => accepted,
                Some(_) = connections.join_next() => continue,
                () = &mut stop => break,
            };
            match accepted {
                Ok((stream, _)) if connections.len() < MAX_CONNECTION_COUNT => {
                    let peer = stream.peer_cred().ok().map(|it| peers.add_peer(it.pid().unwrap_or(0), it.uid()));
                    let session = Session::new(robot.clone(), peer, closed_inputs.clone());
                    connections.spawn(serve_connection(stream, session, is_stopped.clone()));
                }
                Ok((stream, _)) => {
                    robot.report_dropped_events(0, Duration::from_nanos(1));
                    refuse_connection(stream).await
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
        drop(stop_connections);
        while connections.join_next().await.is_some() {}
    }
}

impl Drop for SocketServer {
    fn drop(&mut self) {
        // A file that remains is replaced by the next `bind`.
        let _ = fs::remove_file(&self.path);
    }
}

fn bind_listener(path: &Path) -> io::Result<UnixListener> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    if is_socket
        && let Err(error) = std::os::unix::net::UnixStream::connect(path)
        && error.kind() == io::ErrorKind::ConnectionRefused
    {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, Permissions::from_mode(SOCKET_MODE))?;
    Ok(listener)
}

async fn refuse_connection(mut stream: UnixStream) {
    let error = format!("the agent has too many connections: limit={MAX_CONNECTION_COUNT}");
    let mut line = Vec::new();
    append_line(&mut line, &Response::Error { error, overflow: false });
    // The line fits the empty socket buffer, and a client that is gone needs no answer.
    let _ = stream.write_all(&line).await;
}

/// Serves `stream` on a thread of its own, so that a request never waits for the upload's work.
async fn serve_connection(stream: UnixStream, session: Session, mut is_stopped: watch::Receiver<()>) -> io::Result<()> {
    let stream = Arc::new(stream.into_std()?);
    stream.set_nonblocking(false)?;
    let (thread_stream, mut is_thread_stopped) = (stream.clone(), is_stopped.clone());
    let mut thread = tokio::task::spawn_blocking(move || {
        Handle::current().block_on(async {
            // A stop interrupts only a request that waits for the disk.
            tokio::select! {
                biased;
                result = serve_requests(&thread_stream, session) => result,
                _ = is_thread_stopped.changed() => Ok(()),
            }
        })
    });
    tokio::select! {
        result = &mut thread => result?,
        _ = is_stopped.changed() => {
            stream.shutdown(Shutdown::Both)?;
            thread.await?
        }
    }
}

/// Returns how long it waited. A thread that waits in `read` instead would also wake whenever the
/// client reads a response.
fn wait_for_request(stream: &std::os::unix::net::UnixStream, is_in_burst: bool) -> io::Result<Duration> {
    let poll_stream = |timeout: Option<Timespec>| {
        rustix::io::retry_on_intr(|| rustix::event::poll(&mut [PollFd::new(stream, PollFlags::IN)], timeout.as_ref()))
    };
    let start = Instant::now();
    while poll_stream((is_in_burst && start.elapsed() < BURST_INTERVAL).then(Timespec::default))? == 0 {
        std::thread::yield_now();
    }
    Ok(start.elapsed())
}

/// Blocks its thread on `stream`.
async fn serve_requests(mut stream: &std::os::unix::net::UnixStream, mut session: Session) -> io::Result<()> {
    let mut buffer = vec![0; READ_BUFFER_BYTES];
    let mut lines = Vec::new();
    let mut is_client_reading = true;
    let mut is_in_burst = false;
    loop {
        is_in_burst = wait_for_request(stream, is_in_burst)? < BURST_INTERVAL;
        let length = stream.read(&mut buffer)?;
        let input = if length == 0 { b"\n" } else { &buffer[..length] };
        session.handle_input(input, &mut lines).await;
        // The requests of a client that has exited are still recorded.
        is_client_reading = is_client_reading && stream.write_all(&lines).is_ok();
        lines.clear();
        if length == 0 {
            return Ok(());
        }
    }
}
