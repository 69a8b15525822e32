//! Tells a probe that a busy machine has delayed from one that has met a queue. No I/O.
//!
//! The queue of other robots' backlog delays every probe. This robot's own queue can be gone at the next probe, but it
//! is no longer than the robot's bytes take at the link's rate. Any other delay is jitter, which a smaller window does
//! not shorten. journal/decisions/slow-nodes.md has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const RECENT_PROBE_COUNT: usize = 8;
/// Bounds the memory while no probe is answered. Further writes count as part of the latest.
const MAX_WRITE_COUNT: usize = 256;

struct AnsweredProbe {
    sent_at: Instant,
    answered_at: Instant,
    has_met_queue: bool,
    /// Whether this probe has met no queue although the previous one has. A queue that is building up never shows that.
    has_ended_delay: bool,
    /// The rate at which the link has carried the backlog between the previous probe and this one.
    bytes_per_second: f64,
}

#[derive(Default)]
pub(crate) struct JitterFilter {
    /// The writes of backlog since the latest answered probe was sent.
    writes: VecDeque<(Instant, usize)>,
    /// The latest comes first.
    probes: VecDeque<AnsweredProbe>,
}

impl JitterFilter {
    pub fn add_write(&mut self, byte_count: usize, now: Instant) {
        let merged_write = if self.writes.len() >= MAX_WRITE_COUNT { self.writes.pop_back() } else { None };
        self.writes.push_back((now, byte_count + merged_write.map_or(0, |(_, byte_count)| byte_count)));
    }

    /// Takes the answer to the probe of `sent_at`. Returns the longest time for which this robot's backlog can have
    /// delayed that probe, or `None` if no recent delay has ended.
    pub fn add_probe(&mut self, sent_at: Instant, has_met_queue: bool, now: Instant) -> Option<Duration> {
        let preceding_writes = std::iter::from_fn(|| self.writes.pop_front_if(|(time, _)| *time < sent_at));
        let byte_count = preceding_writes.map(|(_, byte_count)| byte_count).sum::<usize>() as f64;
        let get_interval = |previous: &AnsweredProbe| (sent_at - previous.sent_at).max(now - previous.answered_at);
        let interval = self.probes.front().map(get_interval).filter(|interval| !interval.is_zero());
        let bytes_per_second = interval.map_or(0.0, |interval| byte_count / interval.as_secs_f64());
        let has_ended_delay = !has_met_queue && self.probes.front().is_some_and(|previous| previous.has_met_queue);
        self.probes.truncate(RECENT_PROBE_COUNT - 1);
        self.probes.push_front(AnsweredProbe {
            sent_at,
            answered_at: now,
            has_met_queue,
            has_ended_delay,
            bytes_per_second,
        });
        let max_rate = self.probes.iter().map(|probe| probe.bytes_per_second).fold(1.0, f64::max);
        self.probes.iter().any(|probe| probe.has_ended_delay).then(|| Duration::from_secs_f64(byte_count / max_rate))
    }
}
