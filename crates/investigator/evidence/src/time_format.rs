//! Formats times as RFC 3339 text.

use cbb_format::NANOSECONDS_PER_SECOND;
use serde::{Serialize, Serializer};

/// Returns a time in nanoseconds since the Unix epoch as RFC 3339, in UTC with nine decimals.
pub fn format_time(time: i64) -> String {
    let timestamp = jiff::Timestamp::from_nanosecond(time.into()).expect("every i64 is within jiff's range");
    format!("{timestamp:.9}")
}

/// Formats times like [`format_time`] as JSON strings, reusing the text up to the minute.
#[derive(Debug, Default)]
pub struct TimeWriter {
    minute: Option<i64>,
    prefix: String,
}

impl TimeWriter {
    pub(crate) const NANOSECONDS_PER_MINUTE: i64 = 60 * NANOSECONDS_PER_SECOND;
    const SUFFIX: [u8; 14] = *b"00.000000000Z\"";

    /// Appends `time` with its quotation marks.
    pub fn write(&mut self, time: i64, output: &mut Vec<u8>) {
        let minute = Some(time.div_euclid(Self::NANOSECONDS_PER_MINUTE));
        if self.minute != minute {
            self.minute = minute;
            self.prefix = format!("\"{}\"", format_time(time));
            self.prefix.truncate(self.prefix.len() - Self::SUFFIX.len());
        }
        let mut suffix = Self::SUFFIX;
        let remainder = time.rem_euclid(Self::NANOSECONDS_PER_MINUTE);
        let (seconds, fraction) = (remainder / NANOSECONDS_PER_SECOND, (remainder % NANOSECONDS_PER_SECOND) as u32);
        // Short independent groups of digits are computed in parallel.
        let groups = [(0..2, seconds as u32), (3..6, fraction / 1_000_000), (6..9, fraction / 1000), (9..12, fraction)];
        for (indexes, mut value) in groups {
            for index in indexes.rev() {
                suffix[index] += (value % 10) as u8;
                value /= 10;
            }
        }
        output.extend_from_slice(self.prefix.as_bytes());
        output.extend_from_slice(&suffix);
    }
}

pub(crate) fn serialize_time<S: Serializer>(time: &i64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&format_time(*time))
}

pub(crate) fn serialize_optional_time<S: Serializer>(time: &Option<i64>, serializer: S) -> Result<S::Ok, S::Error> {
    time.map(format_time).serialize(serializer)
}
