//! Feeds one input stream to its executor.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::executor::{ConnectionEnd, RequestExecutor};
use crate::stream::InputStream;

/// The size of one read from an input stream.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// How long a stopping agent executes the requests that it has received, before it declares them lost.
pub(crate) const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// Dropping a session ends its sources, and declares the input that it has not executed as lost.
pub(crate) struct Session {
    stream: Arc<InputStream>,
    buffer: Vec<u8>,
    executor: RequestExecutor,
    has_stream_ended: bool,
    /// The client has ended without reading all its responses.
    pub has_unread_responses: bool,
}

impl Session {
    pub(crate) fn new(stream: Arc<InputStream>, executor: RequestExecutor) -> Self {
        Self {
            stream,
            buffer: vec![0; READ_BUFFER_BYTES],
            executor,
            has_stream_ended: false,
            has_unread_responses: false,
        }
    }

    /// Reads from the readable stream, executes each line that ends, and appends the responses to `output`.
    /// Returns whether the stream continues.
    pub(crate) async fn handle_input(&mut self, output: &mut Vec<u8>) -> io::Result<bool> {
        let chunk = self.stream.read_chunk(&mut self.buffer);
        match chunk {
            Ok(Some((input, arrival))) => self.executor.execute_chunk(input, arrival, output).await,
            Ok(None) | Err(_) => {
                self.executor.execute_partial_line(output).await;
                self.has_stream_ended = true;
            }
        }
        self.stream.mark_executed();
        Ok(chunk?.is_some())
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let (stream, has_unread_responses) = (&self.stream, self.has_unread_responses);
        if !self.has_stream_ended {
            stream.interrupt();
        }
        let unexecuted_time = stream.find_loss_start();
        let end = match stream.get_interrupt_time() {
            Some(time) => ConnectionEnd::Interrupted { executed_time: time.min(unexecuted_time.unwrap_or(time)) },
            None => ConnectionEnd::Closed { has_unread_responses },
        };
        self.executor.finish(end, unexecuted_time);
        stream.mark_finished();
    }
}
