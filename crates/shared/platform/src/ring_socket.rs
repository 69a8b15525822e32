//! Robots' live sockets on io_uring: one system call per wake-up receives and sends for all of a loop's sockets.
//!
//! It is off unless `CBB_IO_URING` is set, because containers often forbid it (`journal/live-writes.md`).

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io::{self, IoSlice};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use io_uring::types::{BufRingEntry, Fd};
use io_uring::{IoUring, cqueue, opcode, squeue};
use tokio::io::ReadBuf;

const BUFFER_COUNT: u16 = 256;
const BUFFER_BYTES: usize = 8 << 10;
/// Receiving is cancelled while a socket has this many unread bytes.
const MAX_UNREAD_BYTES: usize = 256 << 10;
const ENTER_GET_EVENTS: u32 = 1;
/// The low bits of an operation's user data. The others are the socket's index.
const RECEIVE: u64 = 0;
const SEND: u64 = 1;
const CANCEL: u64 = 2;

tokio::task_local! {
    /// Set in the task of a robot's live connection.
    pub static ROBOT_CONNECTION: ();
}

thread_local!(static RING: RefCell<Option<Ring>> = const { RefCell::new(None) });

struct Socket {
    stream: TcpStream,
    input: VecDeque<u8>,
    /// The kernel reads these bytes while they are not empty.
    output: Vec<u8>,
    is_receiving: bool,
    is_dropped: bool,
    error: Option<io::ErrorKind>,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

#[repr(align(4096))]
struct BufferRing([BufRingEntry; BUFFER_COUNT as usize]);

/// It lives as long as its thread, which runs until the process exits.
struct Ring {
    ring: IoUring,
    buffer_ring: Box<BufferRing>,
    buffers: Box<[u8]>,
    tail: u16,
    sockets: HashMap<u64, Socket>,
    last_index: u64,
}

impl Ring {
    fn create() -> io::Result<Self> {
        let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().setup_cqsize(8192).build(1024)?;
        // SAFETY: an entry consists of integers.
        let buffer_ring: Box<BufferRing> = Box::new(unsafe { std::mem::zeroed() });
        // SAFETY: the entries are aligned to a page, and outlive the ring.
        unsafe { ring.submitter().register_buf_ring_with_flags(buffer_ring.0.as_ptr() as u64, BUFFER_COUNT, 0, 0)? };
        let buffers = vec![0; usize::from(BUFFER_COUNT) * BUFFER_BYTES].into();
        let mut ring = Self { ring, buffer_ring, buffers, tail: 0, sockets: HashMap::new(), last_index: 0 };
        (0..BUFFER_COUNT).for_each(|id| ring.provide_buffer(id));
        tokio::spawn(async {
            loop {
                tokio::time::sleep(Duration::from_millis(1)).await;
                RING.with_borrow_mut(|ring| ring.as_mut().map(Ring::process_completions));
            }
        });
        Ok(ring)
    }

    fn provide_buffer(&mut self, id: u16) {
        let entry = &mut self.buffer_ring.0[usize::from(self.tail % BUFFER_COUNT)];
        entry.set_addr(self.buffers[usize::from(id) * BUFFER_BYTES..].as_mut_ptr() as u64);
        entry.set_len(BUFFER_BYTES as u32);
        entry.set_bid(id);
        self.tail = self.tail.wrapping_add(1);
        // SAFETY: the tail is a field of the first entry, which the kernel reads atomically.
        let tail = unsafe { AtomicU16::from_ptr(BufRingEntry::tail(self.buffer_ring.0.as_ptr()).cast_mut()) };
        tail.store(self.tail, Ordering::Release);
    }

    fn process_completions(&mut self) {
        let count = self.ring.submission().len() as u32;
        // SAFETY: no argument is passed. After a failure, the next wake-up repeats the call.
        let _ = unsafe { self.ring.submitter().enter::<()>(count, 0, ENTER_GET_EVENTS, None) };
        let completions: Vec<cqueue::Entry> = self.ring.completion().collect();
        for completion in completions {
            let (index, operation, flags) =
                (completion.user_data() >> 2, completion.user_data() & 3, completion.flags());
            let Some(socket) = self.sockets.get_mut(&index).filter(|_| operation != CANCEL) else { continue };
            let (length, buffer_id) = (completion.result().max(0) as usize, cqueue::buffer_select(flags));
            match rustix::io::Errno::from_raw_os_error((-completion.result()).max(1)) {
                _ if length > 0 => {}
                rustix::io::Errno::NOBUFS | rustix::io::Errno::CANCELED if operation == RECEIVE => {}
                _ if completion.result() == 0 => socket.error = Some(io::ErrorKind::UnexpectedEof),
                errno => socket.error = Some(errno.kind()),
            }
            if operation == RECEIVE {
                let start = usize::from(buffer_id.unwrap_or(0)) * BUFFER_BYTES;
                socket.input.extend(&self.buffers[start..start + length]);
                socket.is_receiving = cqueue::more(flags);
                if socket.is_receiving && socket.input.len() > MAX_UNREAD_BYTES {
                    push_operation(&mut self.ring, opcode::AsyncCancel::new(index << 2).build(), index, CANCEL);
                }
                socket.reader.take().map(Waker::wake);
            } else {
                socket.output.drain(..if length > 0 { length } else { socket.output.len() });
                match socket.output.is_empty() {
                    true => drop(socket.writer.take().map(Waker::wake)),
                    false => start_send(&mut self.ring, index, socket),
                }
            }
            self.remove_if_finished(index);
            buffer_id.into_iter().for_each(|id| self.provide_buffer(id));
        }
    }

    fn remove_if_finished(&mut self, index: u64) {
        let socket = &self.sockets[&index];
        if socket.is_dropped && !socket.is_receiving && socket.output.is_empty() {
            self.sockets.remove(&index);
        }
    }
}

fn push_operation(ring: &mut IoUring, entry: squeue::Entry, index: u64, operation: u64) {
    let entry = entry.user_data(index << 2 | operation);
    // SAFETY: a socket and its output stay in the table until its operations have completed.
    while unsafe { ring.submission().push(&entry) }.is_err() {
        ring.submit().expect("cannot submit to io_uring");
    }
}

fn start_send(ring: &mut IoUring, index: u64, socket: &Socket) {
    let send = opcode::Send::new(Fd(socket.stream.as_raw_fd()), socket.output.as_ptr(), socket.output.len() as u32);
    push_operation(ring, send.build(), index, SEND);
}

/// Starts the queued operations of this thread.
pub(crate) fn submit_operations() {
    RING.with_borrow_mut(|ring| {
        if let Some(Ring { ring, .. }) = ring
            && !ring.submission().is_empty()
        {
            let _ = ring.submit();
        }
    });
}

/// A socket of the ring of the thread that created it.
pub(crate) struct RingSocket(u64);

impl RingSocket {
    pub fn is_enabled() -> bool {
        ROBOT_CONNECTION.try_with(|()| ()).is_ok() && std::env::var_os("CBB_IO_URING").is_some()
    }

    pub fn new(stream: TcpStream) -> io::Result<Self> {
        RING.with_borrow_mut(|slot| {
            let ring = slot.take().map_or_else(Ring::create, Ok)?;
            let ring = slot.insert(ring);
            let (input, output, is_receiving, is_dropped) = Default::default();
            let socket =
                Socket { stream, input, output, is_receiving, is_dropped, error: None, reader: None, writer: None };
            ring.last_index += 1;
            ring.sockets.insert(ring.last_index, socket);
            Ok(Self(ring.last_index))
        })
    }

    fn update<T>(&self, update: impl FnOnce(&mut IoUring, &mut Socket) -> T) -> T {
        RING.with_borrow_mut(|ring| {
            let Ring { ring, sockets, .. } = ring.as_mut().expect("a socket stays on its thread");
            update(ring, sockets.get_mut(&self.0).expect("the socket has not been dropped"))
        })
    }

    pub fn poll_read(&self, context: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.update(|ring, socket| {
            if !socket.input.is_empty() {
                let length = socket.input.as_slices().0.len().min(output.remaining());
                output.put_slice(&socket.input.as_slices().0[..length]);
                socket.input.drain(..length);
                if socket.input.is_empty() {
                    socket.input = VecDeque::new();
                }
                return Poll::Ready(Ok(()));
            }
            if let Some(error) = socket.error {
                return Poll::Ready(Err(error.into()));
            }
            if !std::mem::replace(&mut socket.is_receiving, true) {
                push_operation(ring, opcode::RecvMulti::new(Fd(socket.stream.as_raw_fd()), 0).build(), self.0, RECEIVE);
            }
            socket.reader = Some(context.waker().clone());
            Poll::Pending
        })
    }

    pub fn poll_write(&self, context: &mut Context<'_>, slices: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        self.update(|ring, socket| {
            if let Some(error) = socket.error {
                return Poll::Ready(Err(error.into()));
            }
            if !socket.output.is_empty() {
                socket.writer = Some(context.waker().clone());
                return Poll::Pending;
            }
            slices.iter().for_each(|slice| socket.output.extend_from_slice(slice));
            if !socket.output.is_empty() {
                start_send(ring, self.0, socket);
            }
            Poll::Ready(Ok(socket.output.len()))
        })
    }
}

impl Drop for RingSocket {
    fn drop(&mut self) {
        self.update(|ring, socket| {
            socket.is_dropped = true;
            let _ = ring.submit();
            let _ = socket.stream.shutdown(std::net::Shutdown::Both);
        });
        RING.with_borrow_mut(|ring| ring.as_mut().map(|ring| ring.remove_if_finished(self.0)));
    }
}
