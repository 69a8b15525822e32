//! A match, and the times that its window surrounds.

use cbb_control_state::CaseEvent;
use cbb_format::{NANOSECONDS_PER_SECOND, TimeInterval};

/// A window surrounds bounds that are at most this far apart. Wider ones would hold hours or years.
const MAX_UNCERTAINTY_NS: u64 = 300 * NANOSECONDS_PER_SECOND as u64;
/// An event is late if it can have happened more than this long before its entry was written. The entry can then have a
/// later zone than the event had.
const MAX_PROMPT_DELAY_NS: i64 = NANOSECONDS_PER_SECOND;

/// An event that the stream has delivered to a trigger.
#[derive(Clone, Debug)]
pub struct Match {
    /// The event.
    pub event: CaseEvent,
    /// The site of its robot at its time.
    pub site: String,
    /// The zones in which it can have happened.
    pub zones: Vec<String>,
    /// The x and y of its robot, in metres.
    pub position: Option<[f64; 2]>,
    /// The bounds of its true time.
    pub interval: TimeInterval,
    /// The bounds of the time of its entry, which follows a late event.
    pub entry_interval: TimeInterval,
    /// The robot's clock at the entry.
    pub wall_time: i64,
    /// For an event without a lower bound: the start of its robot's recent `overflow` spans, in which it probably happened.
    pub loss_start: Option<i64>,
}

/// When a match has happened, as far as its window assumes.
#[derive(Clone, Copy, Debug)]
pub struct TimeEstimate {
    /// The times that the window surrounds.
    pub interval: TimeInterval,
    /// The most likely of those.
    pub time: i64,
    /// Whether the true time can be outside `interval`.
    pub is_uncertain: bool,
}

fn is_narrow(interval: TimeInterval) -> bool {
    interval.earliest.abs_diff(interval.latest) <= MAX_UNCERTAINTY_NS
}

impl Match {
    /// Returns how long before its entry the event happened by its robot's record, or 0 if that has no sign.
    fn compute_delay_ns(&self) -> i64 {
        match self.interval.earliest {
            i64::MIN => self.loss_start.map_or(0, |start| self.entry_interval.earliest.saturating_sub(start).max(0)),
            earliest => self.entry_interval.earliest.saturating_sub(earliest).max(0),
        }
    }

    /// Whether the robot can have moved between the event and its entry.
    pub fn is_late(&self) -> bool {
        self.compute_delay_ns() > MAX_PROMPT_DELAY_NS
    }

    /// Whether the entry's time is known so closely that further anchors cannot move the window.
    pub fn is_anchored(&self) -> bool {
        is_narrow(self.entry_interval)
    }

    /// Returns the times in which to look for [`Self::loss_start`], if the match needs one. A robot states no age for an
    /// event from a span that it has declared as lost, as when a frozen library delivers its buffer.
    pub fn get_loss_window(&self) -> Option<TimeInterval> {
        let latest = self.entry_interval.earliest;
        let earliest = latest.saturating_sub_unsigned(MAX_UNCERTAINTY_NS);
        (self.interval.earliest == i64::MIN && self.is_anchored()).then_some(TimeInterval { earliest, latest })
    }

    /// Returns the times that the window of the match surrounds.
    pub fn estimate_time(&self) -> TimeEstimate {
        let TimeInterval { earliest, latest } = self.entry_interval;
        // A clock outside the bounds is wrong, such as one of 1970. The upper bound is the entry's receipt or an anchor.
        let clock_time = if (earliest..=latest).contains(&self.wall_time) { self.wall_time } else { latest };
        let entry_times = if self.is_anchored() { [earliest, latest] } else { [clock_time; 2] };
        let [earliest, latest] = entry_times.map(|time| time.saturating_sub(self.compute_delay_ns()));
        let is_uncertain = !is_narrow(self.interval);
        let interval = match is_uncertain {
            true if self.loss_start.is_some() => TimeInterval { earliest, latest: self.entry_interval.latest },
            true => TimeInterval { earliest, latest },
            false => self.interval,
        };
        TimeEstimate { interval, time: earliest.midpoint(latest), is_uncertain }
    }
}
