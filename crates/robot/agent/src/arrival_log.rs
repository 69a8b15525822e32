//! Dates the bytes of a stream by samples of its count of unread bytes. No I/O and no clock.

use std::collections::VecDeque;

use cbb_client::Arrival;

/// A stream with this many unread bytes may be full, so that its producer's write blocks.
const MIN_FULL_BYTES: u64 = 4096;
/// A full stream slows its producer. Beyond this time, the blocked write counts as input that waited.
const MAX_BACKPRESSURE_NS: u64 = 2_000_000_000;

/// The arrival times of the unexecuted bytes of one stream. All times are monotonic.
#[derive(Default)]
pub struct ArrivalLog {
    /// The unread bytes in order, as counts with their arrival.
    unread: VecDeque<(u64, Arrival)>,
    unread_bytes: u64,
    /// The arrival of the bytes that are read and not yet executed.
    executing: Option<Arrival>,
    /// Bytes that `unread` lacks arrive after this time.
    sample_time: u64,
    /// `earliest` of the latest arrival.
    growth_time: u64,
    /// When the stream was last seen full for longer than [`MAX_BACKPRESSURE_NS`].
    blocked_time: Option<u64>,
    /// When the agent began to end the stream, if the producer had not ended it.
    interrupt_time: Option<u64>,
}

impl ArrivalLog {
    /// Creates the log of a stream that had no input at `empty_time`.
    pub fn new(empty_time: u64) -> Self {
        Self { sample_time: empty_time, ..Self::default() }
    }

    /// Notes that the stream had `unread_bytes` at some time from `start` to `end`.
    pub fn add_sample(&mut self, unread_bytes: u64, start: u64, end: u64) {
        self.blocked_time.take_if(|time| self.sample_time > *time + MAX_BACKPRESSURE_NS);
        if unread_bytes > self.unread_bytes {
            let earliest = self.blocked_time.take().map_or(self.sample_time, |_| self.growth_time);
            self.unread.push_back((unread_bytes - self.unread_bytes, Arrival { earliest, latest: end }));
            (self.unread_bytes, self.growth_time) = (unread_bytes, self.sample_time);
        } else if unread_bytes >= MIN_FULL_BYTES && start > self.growth_time + MAX_BACKPRESSURE_NS {
            self.blocked_time = Some(start);
        } else if unread_bytes == 0 {
            // A terminal discards its unread input at an interrupt.
            self.unread.clear();
            self.unread_bytes = 0;
        }
        self.sample_time = start;
    }

    /// Returns the limit of the next read, chosen so that all bytes of that read have the same arrival time.
    pub fn count_next_bytes(&self) -> u64 {
        self.unread.front().map_or(u64::MAX, |(byte_count, _)| *byte_count)
    }

    /// Notes a read of `length` bytes, and returns their arrival. Returns `None` at the end of the stream.
    pub fn add_read(&mut self, length: u64) -> Option<Arrival> {
        let arrival = self.find_unread().unwrap_or(Arrival { earliest: self.sample_time, latest: self.sample_time });
        if let Some((byte_count, _)) = self.unread.front_mut() {
            *byte_count -= length;
            self.unread_bytes -= length;
            if *byte_count == 0 {
                self.unread.pop_front();
            }
        }
        self.executing = (length > 0).then_some(arrival);
        self.executing
    }

    /// Notes that the bytes of the last read are executed.
    pub fn mark_executed(&mut self) {
        self.executing = None;
    }

    /// Notes that the agent began to end the stream at `time`.
    pub fn add_interrupt(&mut self, time: u64) {
        self.interrupt_time.get_or_insert(time);
    }

    /// Returns the time of the first [`ArrivalLog::add_interrupt`].
    pub fn get_interrupt_time(&self) -> Option<u64> {
        self.interrupt_time
    }

    /// Returns the arrival of the first unread byte.
    pub fn find_unread(&self) -> Option<Arrival> {
        self.unread.front().map(|(_, arrival)| *arrival)
    }

    /// Returns the arrival of the first byte that is not executed.
    pub fn find_unexecuted(&self) -> Option<Arrival> {
        self.executing.or(self.find_unread())
    }

    /// Returns the time from which input is lost if the stream is closed now. `has_unread_bytes` is a reading from
    /// after the last sample.
    pub fn find_loss_start(&self, has_unread_bytes: bool) -> Option<u64> {
        (self.find_unexecuted().map(|arrival| arrival.earliest))
            .or(self.blocked_time.map(|_| self.growth_time))
            .or(has_unread_bytes.then_some(self.sample_time))
    }

    /// Returns a time before which every write to the stream is executed.
    pub fn get_executed_time(&self) -> u64 {
        let write_time = self.blocked_time.map_or(self.sample_time, |_| self.growth_time);
        self.find_unexecuted().map_or(write_time, |arrival| arrival.earliest.min(write_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL_NS: u64 = 100_000_000;

    /// Returns the byte count and the first and last sample index of each arrival.
    fn list_arrivals(samples: &[u64]) -> Vec<[u64; 3]> {
        let mut log = ArrivalLog::default();
        for (index, unread_bytes) in (0..).zip(samples) {
            log.add_sample(*unread_bytes, index * INTERVAL_NS, index * INTERVAL_NS);
        }
        log.unread
            .iter()
            .map(|(count, arrival)| [*count, arrival.earliest / INTERVAL_NS, arrival.latest / INTERVAL_NS])
            .collect()
    }

    #[test]
    fn dates_bytes_between_two_samples() {
        assert_eq!(list_arrivals(&[vec![0, 0], vec![10; 50], vec![30]].concat()), [[10, 1, 2], [20, 51, 52]]);
    }

    #[test]
    fn dates_a_write_that_was_blocked_for_long_from_when_the_stream_filled() {
        let list_after = |count| list_arrivals(&[vec![0, 0], vec![8192; count], vec![8200]].concat());
        assert_eq!(list_after(10)[1], [8, 11, 12]);
        assert_eq!(list_after(50)[1], [8, 1, 52]);
    }
}
