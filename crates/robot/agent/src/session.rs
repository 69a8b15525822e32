//! Feeds one input stream to its executor.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};

use crate::executor::{ConnectionEnd, RequestExecutor};
use crate::stream::InputStream;

/// The size of one read from an input stream.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// How long a stopping agent executes the requests that it has received, before it declares them lost.
pub(crate) const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval at which a session checks a stream with a backlog, or one whose responses cannot be written.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Dropping a session ends its sources, and declares the input that it has not executed as lost.
pub(crate) struct InputSession {
    stream: Arc<InputStream>,
    buffer: Vec<u8>,
    executor: RequestExecutor,
    /// Becomes readable when the client's process exits. It is opened when the executor first needs it.
    process: Option<Result<OwnedFd, Errno>>,
    has_stream_ended: bool,
    /// The client has ended without reading all its responses.
    pub has_unread_responses: bool,
}

impl InputSession {
    pub(crate) fn new(stream: Arc<InputStream>, executor: RequestExecutor) -> Self {
        Self {
            stream,
            buffer: vec![0; READ_BUFFER_BYTES],
            executor,
            process: None,
            has_stream_ended: false,
            has_unread_responses: false,
        }
    }

    /// Blocks until the stream is readable, and returns `true`. If the client can have a backlog, it returns `false`
    /// after [`POLL_INTERVAL`] without input.
    pub(crate) fn wait_for_input(&mut self) -> io::Result<bool> {
        let timeout = self.executor.has_stream_backlog().then_some(POLL_INTERVAL);
        let has_exited = match self
            .executor
            .get_monitored_peer()
            .map(|peer| &*self.process.get_or_insert_with(|| peer.open_process()))
        {
            Some(Ok(process)) => {
                let mut descriptors = [PollFd::new(process, PollFlags::IN), PollFd::new(&*self.stream, PollFlags::IN)];
                let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
                retry_on_intr(|| poll(&mut descriptors, timeout.as_ref()))?;
                !descriptors[0].revents().is_empty()
            }
            Some(Err(error)) => *error == Errno::SRCH,
            None => false,
        };
        if has_exited {
            self.executor.handle_process_exit();
        }
        self.stream.wait_until_readable(timeout)
    }

    pub(crate) fn is_registered(&self) -> bool {
        self.executor.is_registered()
    }

    /// Notes that no response waits for the client.
    pub(crate) fn handle_read_responses(&mut self) {
        if self.executor.has_stream_backlog() && !self.has_unread_responses && self.stream.find_loss_start().is_none() {
            self.executor.handle_idle_stream();
        }
    }

    /// Notes that the stream is not read, because its client reads no responses. The connection's source then holds
    /// the watermark in place of the stream, so that the source's timeout applies.
    pub(crate) fn pause_input(&mut self) {
        self.executor.set_unread_time(Some(self.stream.get_executed_time()));
        self.stream.set_paused(true);
    }

    /// Ends the state that [`InputSession::pause_input`] has set, if any.
    pub(crate) fn resume_input(&mut self) {
        if self.stream.set_paused(false) {
            self.executor.set_unread_time(None);
        }
    }

    /// Reads from the readable stream, executes each line that ends, and appends the responses to `output`.
    /// Returns whether the stream continues. The caller then calls [`InputSession::release_input`].
    pub(crate) async fn handle_input(&mut self, output: &mut Vec<u8>) -> io::Result<bool> {
        let chunk = self.stream.read_chunk(&mut self.buffer);
        match chunk {
            Ok(Some((input, arrival))) => self.executor.execute_chunk(input, arrival, output).await,
            Ok(None) | Err(_) => {
                if self.stream.get_interrupt_time().is_some() {
                    self.executor.discard_resumable_line();
                }
                self.executor.execute_partial_line(output).await;
                self.has_stream_ended = true;
            }
        }
        Ok(chunk?.is_some())
    }

    /// Lets the watermark pass the lines of the last [`InputSession::handle_input`].
    pub(crate) fn release_input(&self) {
        self.stream.mark_executed();
    }
}

impl Drop for InputSession {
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
