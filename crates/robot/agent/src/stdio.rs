//! The agent on a pair of streams.

use std::io;
use std::time::Duration;

use cbb_client::{Lane, Observer, Robot};
use cbb_format::{ChainId, ChainRange};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use crate::AgentError;
use crate::messages::{Response, append_line};
use crate::session::{READ_BUFFER_BYTES, Session};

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
    input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    stop: impl Future<Output = ()>,
    drain_timeout: Duration,
) -> Result<bool, AgentError> {
    // The chain is closed even if a stream fails: the recorded events must not be lost with it.
    let mut stream_result = tokio::select! {
        result = serve_requests(robot, saved_ranges, input, &mut output) => result,
        () = stop => Ok(()),
    };
    let mut shutdown = std::pin::pin!(robot.shutdown(drain_timeout));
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
    mut input: impl AsyncRead + Unpin,
    output: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let mut session = Session::new(robot.clone(), None, Default::default());
    let mut buffer = vec![0; READ_BUFFER_BYTES];
    let mut lines = Vec::new();
    loop {
        tokio::select! {
            length = input.read(&mut buffer) => match length? {
                0 => break,
                length => session.handle_input(&buffer[..length], &mut lines).await,
            },
            () = saved_ranges.changed.notified() => saved_ranges.drain_into(&mut lines),
        }
        write_lines(output, &mut lines).await?;
    }
    // The last line may lack its line end.
    session.handle_input(b"\n", &mut lines).await;
    write_lines(output, &mut lines).await
}

async fn write_lines(output: &mut (impl AsyncWrite + Unpin), lines: &mut Vec<u8>) -> io::Result<()> {
    output.write_all(lines).await?;
    lines.clear();
    output.flush().await
}
