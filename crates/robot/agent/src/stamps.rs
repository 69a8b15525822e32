//! Converts the times that a client states to the chain's monotonic clock.

use std::collections::VecDeque;

use cbb_client::Robot;
use cbb_platform::{Clock, SystemClock};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// A time daemon slews `CLOCK_BOOTTIME` by less than one part in this many.
const MAX_SLEW_DIVISOR: i64 = 10;

/// A minute of samples, which is the longest lag of a watermark. A stall of the process displaces none.
const MAX_SAMPLE_COUNT: usize = 600;

/// Readings of [`StampClock::Chain`], each with a later reading of `CLOCK_BOOTTIME`. Both clocks belong to the process.
static CLOCK_SAMPLES: Mutex<VecDeque<[i64; 2]>> = Mutex::new(VecDeque::new());

fn read_boot_time() -> i64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec * cbb_format::NANOSECONDS_PER_SECOND + time.tv_nsec
}

/// Reads both clocks, so that the slew of a later stamp counts from this call, however late the stamp is converted.
pub(crate) fn add_clock_sample() {
    let mut samples = CLOCK_SAMPLES.lock();
    if samples.len() >= MAX_SAMPLE_COUNT {
        samples.pop_front();
    }
    samples.push_back([SystemClock.get_monotonic_time().cast_signed(), read_boot_time()]);
}

/// Returns an upper bound on the present age of the reading `boot_time`, from the last sample before it.
fn bound_age_by_sample(boot_time: i64) -> Option<i64> {
    let [chain_time, sample_time] = *CLOCK_SAMPLES.lock().iter().rfind(|[_, sample_time]| *sample_time <= boot_time)?;
    let elapsed_ns = boot_time - sample_time;
    Some(SystemClock.get_monotonic_time().cast_signed() - (chain_time + elapsed_ns - elapsed_ns / MAX_SLEW_DIVISOR - 1))
}

/// The clock of a connection's `earliest_ns`, `latest_ns` and `time_ns`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StampClock {
    /// `CLOCK_BOOTTIME`.
    #[default]
    Boottime,
    /// The clock that dates entries: `CLOCK_MONOTONIC_RAW` plus the time in suspend.
    Chain,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum StampError {
    #[error("time_ns={time_ns} is in the future: the clock reads {clock_ns}")]
    Future { time_ns: i64, clock_ns: i64 },
    #[error("earliest_ns={earliest_ns} is after latest_ns={latest_ns}")]
    Reversed { earliest_ns: i64, latest_ns: i64 },
}

impl StampClock {
    /// Returns bounds on the monotonic clock of `robot` that contain the times from `earliest_ns` to `latest_ns`.
    fn convert_stamps(self, robot: &Robot, earliest_ns: i64, latest_ns: i64) -> Result<[i64; 2], StampError> {
        let time_before = robot.get_monotonic_time().cast_signed();
        let clock_ns = match self {
            Self::Chain => time_before,
            Self::Boottime => read_boot_time(),
        };
        if earliest_ns > latest_ns {
            return Err(StampError::Reversed { earliest_ns, latest_ns });
        }
        if latest_ns > clock_ns {
            return Err(StampError::Future { time_ns: latest_ns, clock_ns });
        }
        if self == Self::Chain {
            return Ok([earliest_ns, latest_ns]);
        }
        let [max_age_ns, min_age_ns] = [earliest_ns, latest_ns].map(|time| clock_ns.saturating_sub(time));
        let max_age_ns = max_age_ns.saturating_add(max_age_ns / MAX_SLEW_DIVISOR + 1);
        let max_age_ns = bound_age_by_sample(earliest_ns).map_or(max_age_ns, |age_ns| age_ns.min(max_age_ns));
        let time_after = robot.get_monotonic_time().cast_signed();
        Ok([time_before.saturating_sub(max_age_ns), time_after - (min_age_ns - min_age_ns / MAX_SLEW_DIVISOR)])
    }
}

/// Converts the stamps of one connection.
#[derive(Default)]
pub(crate) struct StampConverter {
    clock: StampClock,
    /// The highest stamp of a watermark, and the highest time to which one was converted. That time is a lower bound
    /// of the stamp's true time.
    watermark: Option<[i64; 2]>,
}

impl StampConverter {
    pub(crate) fn new(clock: StampClock) -> Self {
        Self { clock, watermark: None }
    }

    /// Returns bounds on the monotonic clock of `robot` that contain the times from `earliest_ns` to `latest_ns`.
    /// The bounds widen with their age, but never to before a watermark whose stamp is not after `earliest_ns`.
    pub(crate) fn convert_stamps(
        &self,
        robot: &Robot,
        earliest_ns: i64,
        latest_ns: i64,
    ) -> Result<[i64; 2], StampError> {
        let bounds = self.clock.convert_stamps(robot, earliest_ns, latest_ns)?;
        let watermark = self.watermark.filter(|[stamp, _]| *stamp <= earliest_ns);
        Ok(watermark.map_or(bounds, |[_, watermark_time]| bounds.map(|time| time.max(watermark_time))))
    }

    /// Records that the watermark with `stamp` was converted to the monotonic `time`.
    pub(crate) fn record_watermark(&mut self, stamp: i64, time: i64) {
        let [known_stamp, known_time] = self.watermark.unwrap_or([stamp, time]);
        self.watermark = Some([known_stamp.max(stamp), known_time.max(time)]);
    }
}
