//! The timestamps that a replayed message had in its recording.

use std::fmt;

const MARKER: &str = "mcap_times=";

/// Ends the `source` of a replayed message, as `mcap_times=LOG_TIME/PUBLISH_TIME`. They are not
/// the robot's clock, so they bound no time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OriginalTimes {
    pub log_time: u64,
    pub publish_time: u64,
}

impl OriginalTimes {
    /// Returns the part of `source` that names the producer, and the times that follow it.
    pub fn split_source(source: &str) -> (&str, Option<Self>) {
        let Some((producer, times)) = source.split_once(MARKER) else {
            return (source, None);
        };
        let parse_times = |(log_time, publish_time): (&str, &str)| {
            Some(Self { log_time: log_time.parse().ok()?, publish_time: publish_time.parse().ok()? })
        };
        (producer, times.split_once('/').and_then(parse_times))
    }
}

impl fmt::Display for OriginalTimes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{MARKER}{}/{}", self.log_time, self.publish_time)
    }
}
