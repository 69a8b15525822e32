//! Finds out when the bytes of a pipe or a socket arrived, also while nothing reads them.
//!
//! The kernel keeps no such time. So the count of unread bytes is sampled, and the bytes that one
//! sample adds arrived after the sample before it.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_client::{Arrival, InputQueue};
use cbb_platform::{Clock, SystemClock};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{FsWord, fstatfs};

use crate::arrival_log::ArrivalLog;
use crate::socket_age::find_socket_age;

/// The file system of anonymous pipes.
const PIPEFS_MAGIC: FsWord = 0x5049_5045;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// Samples all input streams of an agent on one thread.
pub struct StreamMonitor {
    streams: Mutex<Vec<Weak<InputStream>>>,
    /// Connections that are not accepted yet were made after this monotonic time.
    accept_time: AtomicU64,
    /// It is locked from the accept of a connection until its stream is added.
    listener: Mutex<Option<OwnedFd>>,
}

impl StreamMonitor {
    /// Starts the thread, which ends once the monitor is dropped.
    pub fn start() -> io::Result<Arc<Self>> {
        let monitor =
            Arc::new(Self { streams: Mutex::default(), accept_time: u64::MAX.into(), listener: Mutex::default() });
        let weak_monitor = Arc::downgrade(&monitor);
        std::thread::Builder::new().name("cbb-input".into()).spawn(move || {
            while weak_monitor.upgrade().map(|monitor| monitor.take_samples()).is_some() {
                crate::stamps::add_clock_sample();
                std::thread::sleep(SAMPLE_INTERVAL);
            }
        })?;
        Ok(monitor)
    }

    /// Adds a stream that this process did not open, and whose input can therefore be older than the process.
    pub fn add_inherited_stream(&self, descriptor: OwnedFd) -> io::Result<Arc<InputStream>> {
        let (file, now) = (File::from(descriptor), Duration::from_nanos(SystemClock.get_monotonic_time()));
        if matches!(rustix::io::ioctl_fionread(&file), Ok(0)) {
            return self.add_stream(file.into(), now.as_nanos() as u64);
        }
        let metadata = file.metadata()?;
        let age = match metadata.file_type().is_fifo() && fstatfs(&file)?.f_type == PIPEFS_MAGIC {
            // The kernel keeps the time of an anonymous pipe's creation or last read.
            true => metadata.accessed()?.elapsed().unwrap_or_default(),
            // Without a bound, the robot dates the input from the end of its previous run.
            false => find_socket_age(file.as_fd()).unwrap_or(Duration::MAX),
        };
        self.add_stream(file.into(), now.saturating_sub(age).as_nanos() as u64)
    }

    fn take_samples(&self) {
        let (listener, time) = (self.listener.lock(), SystemClock.get_monotonic_time());
        if listener.as_ref().is_some_and(|listener| matches!(poll_readable(listener, Some(Duration::ZERO)), Ok(false)))
        {
            self.accept_time.store(time, Ordering::SeqCst);
        }
        drop(listener);
        self.list_streams().into_iter().for_each(|stream| stream.take_sample(&mut stream.log.lock()));
    }

    /// Sets the socket whose accept queue is sampled, and a monotonic time at which that queue was empty.
    pub(crate) fn set_listener(&self, listener: Option<(OwnedFd, u64)>) {
        let ((descriptor, empty_time), mut listener) = (listener.unzip(), self.listener.lock());
        self.accept_time.store(empty_time.unwrap_or(u64::MAX), Ordering::SeqCst);
        *listener = descriptor;
    }

    /// Calls `accept` with a monotonic time that precedes each waiting connection. That time stands still until
    /// `accept` has added the connection's stream.
    pub(crate) fn accept_connection<T>(&self, accept: impl FnOnce(u64) -> T) -> T {
        let _listener = self.listener.lock();
        accept(self.accept_time.load(Ordering::SeqCst))
    }

    /// Adds a stream that had no input at the monotonic time `empty_time`.
    pub fn add_stream(&self, descriptor: OwnedFd, empty_time: u64) -> io::Result<Arc<InputStream>> {
        let file = File::from(descriptor);
        let metadata = file.metadata()?;
        let log = Mutex::new(ArrivalLog::new(empty_time));
        let stream = Arc::new(InputStream {
            is_regular_file: metadata.is_file(),
            file,
            log,
            is_finished: false.into(),
            is_paused: false.into(),
        });
        stream.take_sample(&mut stream.log.lock());
        let mut streams = self.streams.lock();
        streams.retain(|stream| stream.strong_count() > 0);
        streams.push(Arc::downgrade(&stream));
        Ok(stream)
    }

    fn list_streams(&self) -> Vec<Arc<InputStream>> {
        self.streams
            .lock()
            .iter()
            .filter_map(Weak::upgrade)
            .filter(|state| !state.is_finished.load(Ordering::SeqCst))
            .collect()
    }

    fn iter_unpaused_streams(&self) -> impl Iterator<Item = Arc<InputStream>> {
        self.list_streams().into_iter().filter(|stream| !stream.is_paused.load(Ordering::SeqCst))
    }
}

impl InputQueue for StreamMonitor {
    fn is_empty(&self) -> bool {
        self.iter_unpaused_streams().all(|stream| stream.log.lock().find_unexecuted().is_none())
    }

    fn get_executed_time(&self) -> u64 {
        // A stream is added before the accept time passes it.
        let accept_time = self.accept_time.load(Ordering::SeqCst);
        self.iter_unpaused_streams().map(|stream| stream.get_executed_time()).fold(accept_time, u64::min)
    }
}

/// The reading end of a pipe or a socket, or a file.
pub struct InputStream {
    file: File,
    /// A file has no producer that continues meanwhile, so its bytes arrive when they are read.
    is_regular_file: bool,
    log: Mutex<ArrivalLog>,
    /// The stream's session has ended, and has declared what it did not execute.
    is_finished: AtomicBool,
    /// The stream is not read, and its source holds the watermark.
    is_paused: AtomicBool,
}

impl AsFd for InputStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl InputStream {
    fn take_sample(&self, log: &mut ArrivalLog) {
        let start = SystemClock.get_monotonic_time();
        let unread_bytes = if self.is_regular_file { 0 } else { self.count_unread_bytes() };
        log.add_sample(unread_bytes, start, SystemClock.get_monotonic_time());
    }

    fn count_unread_bytes(&self) -> u64 {
        // A device without a queue, such as /dev/null, refuses the request.
        rustix::io::ioctl_fionread(&self.file).unwrap_or(0)
    }

    /// Returns whether input or the end of the stream arrived within `timeout`.
    pub(crate) fn wait_until_readable(&self, timeout: Option<Duration>) -> io::Result<bool> {
        poll_readable(&self.file, timeout)
    }

    /// Reads bytes that arrived together from a readable stream. Returns `None` at its end.
    /// The caller reports their execution with [`InputStream::mark_executed`].
    pub(crate) fn read_chunk<'a>(&self, buffer: &'a mut [u8]) -> io::Result<Option<(&'a [u8], Arrival)>> {
        let log = &mut *self.log.lock();
        self.take_sample(log);
        let limit = log.count_next_bytes().min(buffer.len() as u64) as usize;
        let length = (&self.file).read(&mut buffer[..limit])?;
        Ok(log.add_read(length as u64).map(|arrival| (&buffer[..length], arrival)))
    }

    pub(crate) fn mark_executed(&self) {
        self.log.lock().mark_executed();
    }

    /// Notes that the agent ends the stream now, unless the producer has already closed its end.
    pub(crate) fn interrupt(&self) {
        let (time, mut descriptors) = (SystemClock.get_monotonic_time(), [PollFd::new(&self.file, PollFlags::RDHUP)]);
        let poll = || rustix::event::poll(&mut descriptors, Some(&Timespec::default()));
        // Without `IN`, only a hang-up or an error is an event.
        if rustix::io::retry_on_intr(poll) != Ok(1) {
            self.log.lock().add_interrupt(time);
        }
    }

    pub(crate) fn get_interrupt_time(&self) -> Option<u64> {
        self.log.lock().get_interrupt_time()
    }

    /// Returns a monotonic time before which every write to the stream is executed.
    pub(crate) fn get_executed_time(&self) -> u64 {
        self.log.lock().get_executed_time()
    }

    /// Returns whether the stream was paused.
    pub(crate) fn set_paused(&self, is_paused: bool) -> bool {
        self.is_paused.swap(is_paused, Ordering::SeqCst)
    }

    pub(crate) fn mark_finished(&self) {
        self.is_finished.store(true, Ordering::SeqCst);
    }

    /// Whether unread bytes can have arrived before the monotonic time `time`.
    pub(crate) fn has_unread_input_before(&self, time: u64) -> bool {
        let log = &mut *self.log.lock();
        self.take_sample(log);
        log.find_unread().is_some_and(|arrival| arrival.earliest < time)
    }

    /// Returns the monotonic time from which input is lost if the stream is closed now.
    pub(crate) fn find_loss_start(&self) -> Option<u64> {
        let log = &mut *self.log.lock();
        self.take_sample(log);
        log.find_loss_start(self.count_unread_bytes() > 0)
    }
}

/// Returns whether `descriptor` became readable within `timeout`.
pub(crate) fn poll_readable(descriptor: &impl AsFd, timeout: Option<Duration>) -> io::Result<bool> {
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    let poll = || rustix::event::poll(&mut [PollFd::new(descriptor, PollFlags::IN)], timeout.as_ref());
    Ok(rustix::io::retry_on_intr(poll)? > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_only_the_waiting_bytes_of_an_inherited_socket_or_named_pipe_from_before_the_agent() {
        let (monitor, directory) = (StreamMonitor::start().unwrap(), tempfile::tempdir().unwrap());
        let path = directory.path().join("events");
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let pipe = File::options().read(true).write(true).open(&path).unwrap();
        let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
        let [reader, writer] = [reader, writer].map(|socket| File::from(OwnedFd::from(socket)));
        for (reader, mut writer, has_peer) in [(&pipe, &pipe, false), (&reader, &writer, true)] {
            let add_stream = || monitor.add_inherited_stream(reader.try_clone().unwrap().into()).unwrap();
            let (start_time, stream) = (SystemClock.get_monotonic_time(), add_stream());
            io::Write::write_all(&mut writer, b"\n").unwrap();
            assert!(stream.find_loss_start().unwrap() >= start_time);
            let loss_start = add_stream().find_loss_start().unwrap();
            assert!(loss_start <= start_time);
            assert_eq!(loss_start > 0, has_peer, "loss_start={loss_start}");
        }
    }
}
