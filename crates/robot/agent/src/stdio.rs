//! The agent on a pair of streams.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cbb_client::{Lane, Observer, Robot};
use cbb_format::{ChainId, ChainRange};
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, watch};

use crate::AgentError;
use crate::executor::RequestExecutor;
use crate::messages::{Response, append_line};
use crate::session::{InputSession, POLL_INTERVAL, STOP_TIMEOUT};
use crate::stream::InputStream;

/// Collects the acknowledged ranges of one chain until they are printed.
pub struct SavedRanges {
    chain: ChainId,
    /// Adjacent ranges are merged, so a blocked output does not make this list grow.
    ranges: Mutex<Vec<[u64; 2]>>,
    changed: Notify,
}

impl SavedRanges {
    /// Creates an observer that ignores the remainders of chains before `chain`.
    pub fn new(chain: ChainId) -> Self {
        Self { chain, ranges: Mutex::default(), changed: Notify::new() }
    }

    fn drain_into(&self, output: &mut Vec<u8>) {
        for saved in self.ranges.lock().drain(..) {
            append_line(output, &Response::Saved { saved });
        }
    }
}

impl Observer for SavedRanges {
    fn on_saved(&self, chain: ChainId, range: &ChainRange, _lane: Lane) {
        if chain != self.chain {
            return;
        }
        let range = range.sequences;
        let mut ranges = self.ranges.lock();
        match ranges.iter_mut().find(|[_, last]| last + 1 == range.first) {
            Some([_, last]) => *last = range.last,
            None => ranges.push([range.first, range.last]),
        }
        self.changed.notify_one();
    }
}

/// Serves requests until `input` ends or `stop` completes, then shuts `robot` down.
///
/// Returns whether everything was saved within `drain_timeout`.
pub async fn serve_stdio(
    robot: &Robot,
    saved_ranges: &SavedRanges,
    input: Arc<InputStream>,
    mut output: impl AsyncWrite + Unpin,
    stop: impl Future<Output = ()>,
    drain_timeout: Duration,
) -> Result<bool, AgentError> {
    let ((is_served, mut served), should_stop) = (watch::channel(false), Notify::new());
    let mut stream_result = Err(io::Error::other(format!("requests were unanswered after timeout={STOP_TIMEOUT:?}")));
    // The chain is closed even if a stream fails: the recorded events must not be lost with it.
    let serve = async {
        stream_result = serve_requests(robot, saved_ranges, input, &mut output, &should_stop).await;
        is_served.send_replace(true);
        std::future::pending().await
    };
    let prepare_shutdown = async {
        tokio::select! {
            () = stop => {}
            _ = served.changed() => {}
        }
        let deadline = robot.prepare_shutdown(drain_timeout).await;
        should_stop.notify_one();
        let _ = tokio::time::timeout(STOP_TIMEOUT, served.wait_for(|is_served| *is_served)).await;
        deadline
    };
    let deadline = tokio::select! {
        deadline = serve => deadline,
        deadline = prepare_shutdown => deadline,
    };
    let mut shutdown = std::pin::pin!(robot.finish_shutdown(deadline));
    let mut lines = Vec::new();
    loop {
        let shutdown_result = tokio::select! {
            result = &mut shutdown => Some(result),
            () = saved_ranges.changed.notified() => None,
        };
        saved_ranges.drain_into(&mut lines);
        if stream_result.is_ok() {
            stream_result = write_lines(&mut output, &mut lines).await;
        }
        if let Some(is_saved) = shutdown_result.transpose()? {
            stream_result?;
            return Ok(is_saved);
        }
    }
}

async fn serve_requests(
    robot: &Robot,
    saved_ranges: &SavedRanges,
    input: Arc<InputStream>,
    output: &mut (impl AsyncWrite + Unpin),
    should_stop: &Notify,
) -> io::Result<()> {
    let mut session = InputSession::new(input.clone(), RequestExecutor::new(robot.clone()));
    let (mut lines, mut poll_task, mut stop_time) = (Vec::new(), None, None);
    // After a stop, the requests that had arrived by then are still executed.
    while stop_time.is_none_or(|time| input.has_unread_input_before(time)) {
        if input.wait_until_readable(Some(Duration::ZERO))? {
            let is_open = session.handle_input(&mut lines).await;
            session.release_input();
            saved_ranges.drain_into(&mut lines);
            write_responses(output, &mut lines, &mut session).await?;
            if !is_open? {
                break;
            }
        }
        let readiness = poll_task.get_or_insert_with(|| {
            let input = input.clone();
            // The thread outlasts the session by at most this timeout.
            tokio::task::spawn_blocking(move || input.wait_until_readable(Some(POLL_INTERVAL)))
        });
        tokio::select! {
            biased;
            () = should_stop.notified() => stop_time = Some(robot.get_monotonic_time()),
            () = saved_ranges.changed.notified() => {
                saved_ranges.drain_into(&mut lines);
                write_responses(output, &mut lines, &mut session).await?;
            }
            _ = readiness => {
                poll_task = None;
                // Nothing shows whether the client has read its output.
                session.handle_read_responses();
            }
        }
    }
    Ok(())
}

/// Like [`write_lines`], and pauses `session` while the write is blocked.
async fn write_responses(
    output: &mut (impl AsyncWrite + Unpin),
    lines: &mut Vec<u8>,
    session: &mut InputSession,
) -> io::Result<()> {
    let mut write = std::pin::pin!(write_lines(output, lines));
    loop {
        match tokio::time::timeout(POLL_INTERVAL, &mut write).await {
            Ok(result) => break result.inspect(|()| session.resume_input()),
            Err(_) => session.pause_input(),
        }
    }
}

async fn write_lines(output: &mut (impl AsyncWrite + Unpin), lines: &mut Vec<u8>) -> io::Result<()> {
    output.write_all(lines).await?;
    lines.clear();
    output.flush().await
}
