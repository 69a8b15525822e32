//! A bounded queue of log lines, which a thread of its own writes, so that a blocked output blocks no other thread.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Lines that arrive while this much is queued are dropped, and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;

#[derive(Default)]
struct State {
    bytes: Vec<u8>,
    dropped_line_count: u64,
    is_writing: bool,
}

/// Each call of `write` queues one line.
pub struct LogQueue(Arc<(Mutex<State>, Condvar)>);

impl LogQueue {
    /// Starts the thread that writes to `output`.
    pub fn start(mut output: impl Write + Send + 'static) -> Self {
        let queue = Self(Arc::default());
        let shared = queue.0.clone();
        let write_lines = move || {
            let (state, changed) = &*shared;
            loop {
                let mut guard = state.lock();
                guard.is_writing = false;
                changed.notify_all();
                changed.wait_while(&mut guard, |state| state.bytes.is_empty());
                let State { bytes, dropped_line_count, .. } =
                    std::mem::replace(&mut *guard, State { is_writing: true, ..State::default() });
                drop(guard);
                // Whole lines stay apart from those of other processes on the same pipe. A failure has no other outlet.
                bytes.split_inclusive(|byte| *byte == b'\n').for_each(|line| drop(output.write_all(line)));
                if dropped_line_count > 0 {
                    tracing::warn!(dropped_line_count, "log lines were dropped because stderr was blocked");
                }
            }
        };
        std::thread::Builder::new().name("cbb-log".into()).spawn(write_lines).expect("cannot start the log's thread");
        queue
    }

    /// Returns whether every queued line was written within `timeout`.
    pub fn wait_until_empty(&self, timeout: Duration) -> bool {
        let (state, changed) = &*self.0;
        let is_busy = |state: &mut State| state.is_writing || !state.bytes.is_empty();
        !changed.wait_while_for(&mut state.lock(), is_busy, timeout).timed_out()
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (state, changed) = &*self.0;
        let mut state = state.lock();
        if state.bytes.len() < MAX_QUEUED_BYTES {
            state.bytes.extend_from_slice(line);
            changed.notify_all();
        } else {
            state.dropped_line_count += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{SyncSender, sync_channel};

    use super::*;

    /// An output whose every write blocks until the test receives it.
    struct RendezvousOutput(SyncSender<Vec<u8>>);

    impl Write for RendezvousOutput {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.send(bytes.to_vec()).map(|()| bytes.len()).map_err(io::Error::other)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn blocked_output_costs_bounded_memory_and_gets_whole_lines_afterwards() {
        let (sender, writes) = sync_channel(0);
        let queue = LogQueue::start(RendezvousOutput(sender));
        (&queue).write_all(b"first\n").unwrap();
        // The thread resets the queue and its counter when it takes this line, and then blocks.
        while !queue.0.0.lock().is_writing {
            std::thread::yield_now();
        }
        let lines = Vec::from_iter((0..10_000).map(|index| format!("{index:999}\n").into_bytes()));
        lines.iter().for_each(|line| (&queue).write_all(line).unwrap());
        assert!(!queue.wait_until_empty(Duration::ZERO));
        let queued_line_count = MAX_QUEUED_BYTES.div_ceil(lines[0].len());
        assert!((1_000..3_000).contains(&queued_line_count));
        assert_eq!(queue.0.0.lock().dropped_line_count, (lines.len() - queued_line_count) as u64);

        assert_eq!(writes.recv().unwrap(), b"first\n");
        assert!(writes.iter().take(queued_line_count).eq(lines[..queued_line_count].iter().cloned()));
        assert!(queue.wait_until_empty(Duration::from_secs(60)));
        (&queue).write_all(b"end\n").unwrap();
        assert_eq!(writes.recv().unwrap(), b"end\n");
    }
}
