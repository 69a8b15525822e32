//! Converts the times that a client states to the chain's monotonic clock.

use cbb_client::Robot;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// A time daemon slews `CLOCK_BOOTTIME` by less than one part in this many.
const MAX_SLEW_DIVISOR: i64 = 10;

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
    pub(crate) fn convert_stamps(
        self,
        robot: &Robot,
        earliest_ns: i64,
        latest_ns: i64,
    ) -> Result<[i64; 2], StampError> {
        let time_before = robot.get_monotonic_time().cast_signed();
        let clock_ns = match self {
            Self::Chain => time_before,
            Self::Boottime => {
                let time = clock_gettime(ClockId::Boottime);
                time.tv_sec * cbb_format::NANOSECONDS_PER_SECOND + time.tv_nsec
            }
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
        let time_after = robot.get_monotonic_time().cast_signed();
        Ok([
            time_before.saturating_sub(max_age_ns.saturating_add(max_age_ns / MAX_SLEW_DIVISOR + 1)),
            time_after - (min_age_ns - min_age_ns / MAX_SLEW_DIVISOR),
        ])
    }
}
