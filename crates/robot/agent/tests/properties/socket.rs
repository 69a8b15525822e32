//! The kernel's side of the agent's Unix socket.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use cbb_agent::Transport;
use parking_lot::Mutex;

/// Linux charges each write this much beyond its length, against a limit of `SEND_BUFFER_BYTES`.
const WRITE_OVERHEAD_BYTES: usize = 640;
const SEND_BUFFER_BYTES: usize = 212_992;
/// A longer write is cut, so that lines also arrive in parts.
const MAX_WRITE_BYTES: usize = 4096;

#[derive(Default)]
pub struct Stream {
    /// The unread part of each write.
    writes: VecDeque<Vec<u8>>,
    charged_bytes: usize,
    /// The number of last writes whose system call has not begun, because their process is frozen.
    pub delayed_write_count: Option<usize>,
    pub responses: Vec<u8>,
    pub is_closed_by_client: bool,
    /// Further writes fail, and the agent reads the end of the stream after the earlier ones.
    pub is_read_shut_down: bool,
    pub is_closed_by_agent: bool,
}

impl Stream {
    pub fn count_unread_bytes(&self) -> u64 {
        let visible_count = self.writes.len() - self.delayed_write_count.unwrap_or(0);
        self.writes.iter().take(visible_count).map(|write| write.len() as u64).sum()
    }

    /// Reads `length` of the unread bytes.
    pub fn read_requests(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = Vec::new();
        while bytes.len() < length {
            let write = self.writes.front_mut().expect("the stream has that many unread bytes");
            bytes.extend(write.drain(..write.len().min(length - bytes.len())));
            if write.is_empty() {
                self.writes.pop_front();
                self.charged_bytes -= WRITE_OVERHEAD_BYTES;
            }
        }
        self.charged_bytes -= length;
        bytes
    }

    /// Forgets the writes of a process that has died before their system call.
    pub fn discard_delayed_writes(&mut self) {
        self.writes.truncate(self.writes.len() - self.delayed_write_count.take().unwrap_or(0));
    }
}

pub type SharedStream = Arc<Mutex<Stream>>;
/// The accept queue, or `None` while no agent listens.
pub type Listener = Arc<Mutex<Option<VecDeque<SharedStream>>>>;

/// A client's socket. Clones share it, as the child of a `fork` does.
#[derive(Clone)]
pub struct Socket {
    listener: Listener,
    stream: Arc<Mutex<SharedStream>>,
}

impl Socket {
    pub fn new(listener: Listener) -> Self {
        Self { listener, stream: Arc::default() }
    }

    pub fn get_stream(&self) -> SharedStream {
        self.stream.lock().clone()
    }
}

impl Transport for Socket {
    fn connect(&mut self) -> io::Result<()> {
        let stream = SharedStream::default();
        self.listener.lock().as_mut().ok_or(io::ErrorKind::NotFound)?.push_back(stream.clone());
        *self.stream.lock() = stream;
        Ok(())
    }

    fn write_parts(&mut self, parts: [&[u8]; 2]) -> io::Result<usize> {
        let stream = self.get_stream();
        let mut stream = stream.lock();
        if stream.is_closed_by_agent || stream.is_read_shut_down {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        if stream.charged_bytes >= SEND_BUFFER_BYTES {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let mut write = parts.concat();
        write.truncate(MAX_WRITE_BYTES);
        let length = write.len();
        stream.charged_bytes += length + WRITE_OVERHEAD_BYTES;
        stream.writes.push_back(write);
        stream.delayed_write_count.iter_mut().for_each(|count| *count += 1);
        Ok(length)
    }

    fn read_bytes(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let stream = self.get_stream();
        let mut stream = stream.lock();
        let length = stream.responses.len().min(buffer.len());
        if length == 0 && !stream.is_closed_by_agent {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        buffer[..length].copy_from_slice(stream.responses.drain(..length).as_slice());
        Ok(length)
    }

    fn close(&mut self) {
        self.get_stream().lock().is_closed_by_client = true;
    }
}
