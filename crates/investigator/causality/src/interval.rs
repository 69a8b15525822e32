//! Intervals of true time and query windows. All times are nanoseconds since the Unix epoch.

use cbb_format::{EntryDelay, NANOSECONDS_PER_SECOND, TimeInterval};
use serde::{Deserialize, Serialize};

/// In a boot with an anchor, a receipt counts as this much later. Replicas and the log can have different receipts
/// of a resent segment, so they must decide a bound only if the anchors are slower than a robot's failover.
pub const RECEIPT_DELAY_NS: i64 = 5 * NANOSECONDS_PER_SECOND;

/// A closed interval that contains a true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Interval {
    /// Lower bound; `i64::MIN` when there is none.
    pub earliest: i64,
    /// Upper bound; `i64::MAX` when there is none.
    pub latest: i64,
}

impl Interval {
    /// The interval that contains every time.
    pub const UNBOUNDED: Self = Self::new(i64::MIN, i64::MAX);

    /// Creates the interval from `earliest` to `latest`, both inclusive.
    pub const fn new(earliest: i64, latest: i64) -> Self {
        Self { earliest, latest }
    }

    /// Returns the times that are in both intervals. The result may be empty.
    #[must_use]
    pub fn intersect(self, other: Self) -> Self {
        Self::new(self.earliest.max(other.earliest), self.latest.min(other.latest))
    }

    /// Returns the smallest interval that contains both.
    #[must_use]
    pub fn enclose(self, other: Self) -> Self {
        Self::new(self.earliest.min(other.earliest), self.latest.max(other.latest))
    }

    /// Returns whether the bounds contradict each other.
    pub fn is_empty(self) -> bool {
        self.earliest > self.latest
    }

    /// Returns whether `time` is within the bounds.
    pub fn contains(self, time: i64) -> bool {
        self.earliest <= time && time <= self.latest
    }

    /// Returns whether the true time is certainly before `window`.
    pub fn is_before(self, window: Window) -> bool {
        self.latest < window.from
    }

    /// Returns whether the true time is certainly after `window`.
    pub fn is_after(self, window: Window) -> bool {
        self.earliest > window.to
    }

    /// Returns whether the true time can be inside `window`.
    pub fn overlaps(self, window: Window) -> bool {
        !self.is_before(window) && !self.is_after(window)
    }

    /// Returns the bounds of the event of an entry with these bounds and `delay`.
    #[inline]
    pub fn add_delay(self, delay: impl Into<EventDelay>) -> Self {
        let EventDelay { stated_ns, is_bounded } = delay.into();
        Self { earliest: if is_bounded { self.earliest.saturating_sub(stated_ns) } else { i64::MIN }, ..self }
    }
}

impl From<TimeInterval> for Interval {
    fn from(TimeInterval { earliest, latest }: TimeInterval) -> Self {
        Self { earliest, latest }
    }
}

/// Converts a monotonic clock reading for signed arithmetic, saturating at `i64::MAX`.
pub fn to_signed_time(monotonic_time: u64) -> i64 {
    i64::try_from(monotonic_time).unwrap_or(i64::MAX)
}

/// The time range of a query. Both ends are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// First instant of the window.
    pub from: i64,
    /// Last instant of the window.
    pub to: i64,
}

impl Window {
    /// Returns the times of the entries whose events can be in the window without a declared loss.
    #[must_use]
    pub fn add_max_delay(self) -> Self {
        Self { to: self.to.saturating_add(EntryDelay::MAX.to_nanoseconds()), ..self }
    }

    /// Returns the earliest receipt of an entry whose interval can overlap the window.
    pub fn get_min_receipt(self) -> i64 {
        self.from.saturating_sub(RECEIPT_DELAY_NS)
    }
}

/// What a bound depends on, ordered from the strongest basis to the weakest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeBasis {
    /// Beacons and receipts only; no robot clock.
    Proven,
    /// Anchors carried along the robot's monotonic clock, within the drift bound.
    Estimated,
    /// The boot has no anchor: the bounds of the entries around it, carried along its monotonic clock.
    Unanchored,
    /// Only in a version 1 bundle: the robot's wall clock, within the site's error bound.
    WallClock,
    /// The recorder's statement about an entry whose anchors are not in the evidence.
    Attested,
}

impl TimeBasis {
    /// Returns the name used in JSON output.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Proven => "proven",
            Self::Estimated => "estimated",
            Self::Unanchored => "unanchored",
            Self::WallClock => "wall_clock",
            Self::Attested => "attested",
        }
    }
}

/// The bounds on the true time of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryTime {
    /// The bounds that locate the entry. They exceed `proven` only at the end, by at most [`RECEIPT_DELAY_NS`].
    pub interval: Interval,
    /// The bounds that depend on no robot clock.
    pub proven: Interval,
    /// What `interval` depends on.
    pub basis: TimeBasis,
}

impl EntryTime {
    /// Returns the bounds of the event of an entry with `delay`. Unlike those of entries, they can decrease along a chain.
    #[inline]
    pub fn add_delay(self, delay: EventDelay) -> Self {
        Self { interval: self.interval.add_delay(delay), proven: self.proven.add_delay(delay), ..self }
    }

    /// Returns the tightest bounds that do not depend on a wall clock.
    pub fn without_wall_clock(&self) -> Interval {
        match self.basis {
            TimeBasis::WallClock => self.proven,
            _ => self.interval,
        }
    }
}

/// How long before its entry an event can have happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EventDelay {
    /// The delay that the chain states. The event belongs to each window that this delay reaches.
    pub stated_ns: i64,
    /// False if the event can also have happened at any earlier time, which a declared loss then covers.
    pub is_bounded: bool,
}

impl From<EntryDelay> for EventDelay {
    fn from(delay: EntryDelay) -> Self {
        Self { stated_ns: delay.to_nanoseconds(), is_bounded: true }
    }
}
