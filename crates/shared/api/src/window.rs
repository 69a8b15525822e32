//! Parsing of time windows as people type them.

use jiff::Timestamp;
use jiff::civil::{Date, DateTime, Time};
use jiff::tz::{AmbiguousOffset, TimeZone};

/// A time or a window that cannot be used.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum WindowError {
    /// The text is in none of the accepted forms.
    #[error(
        "{parameter} {text:?} is not a time: expected RFC 3339 (2027-01-08T14:02:10Z), \
         or a time in the site's time zone (14:02:10 with a date, 2027-01-08T14:02:10, or 2027-01-08)"
    )]
    Unparsable { parameter: &'static str, text: String },
    /// `date` is not a calendar date.
    #[error("date {text:?} is not a valid date of the form YYYY-MM-DD")]
    InvalidDate { text: String },
    /// A time of day came without `date`.
    #[error("{parameter} {text:?} has no date: add --date YYYY-MM-DD, or use RFC 3339")]
    MissingDate { parameter: &'static str, text: String },
    /// The local time occurs twice because daylight saving time ends.
    #[error(
        "{parameter} {local} is ambiguous in time zone {time_zone}: it is either {first} or \
         {second}; pass one of them"
    )]
    Ambiguous { parameter: &'static str, local: DateTime, time_zone: String, first: String, second: String },
    /// The local time is skipped because daylight saving time starts.
    #[error("{parameter} {local} does not exist in time zone {time_zone}: the clocks skip it")]
    Nonexistent { parameter: &'static str, local: DateTime, time_zone: String },
    /// The time does not fit 64-bit nanoseconds with a safety margin.
    #[error("{parameter} {text:?} is outside the supported years {MIN_YEAR} to {MAX_YEAR}")]
    OutOfRange { parameter: &'static str, text: String },
    /// `from` is later than `to`.
    #[error("the window is reversed: from {from} is later than to {to}")]
    Reversed { from: String, to: String },
    /// The site's time zone is not in the time zone database.
    #[error("time zone {name:?} is unknown")]
    UnknownTimeZone { name: String },
}

const MIN_YEAR: i16 = 1900;
const MAX_YEAR: i16 = 2200;

/// Returns the window `from` to `to` in nanoseconds since the Unix epoch.
///
/// A time without an offset is read in `time_zone`; a time of day also needs `date`.
/// A plain date is the start of that day as `from`, and its last nanosecond as `to`.
pub fn parse_window(from: &str, to: &str, date: Option<&str>, time_zone: &str) -> Result<(i64, i64), WindowError> {
    let from_ns = parse_instant("from", from, date, time_zone)?;
    let to_ns = parse_end("to", to, date, time_zone)?;
    if from_ns > to_ns {
        return Err(WindowError::Reversed { from: format_time(from_ns), to: format_time(to_ns) });
    }
    Ok((from_ns, to_ns))
}

/// Returns one time as [`parse_window`] reads `to`. Errors call it `parameter`.
pub fn parse_end(parameter: &'static str, text: &str, date: Option<&str>, time_zone: &str) -> Result<i64, WindowError> {
    match parse_plain_date(text.trim()).and_then(|day| day.tomorrow().ok()) {
        Some(next_day) => Ok(parse_instant(parameter, &next_day.to_string(), date, time_zone)? - 1),
        None => parse_instant(parameter, text, date, time_zone),
    }
}

/// Returns one time as [`parse_window`] reads `from`. Errors call it `parameter`.
pub fn parse_instant(
    parameter: &'static str,
    text: &str,
    date: Option<&str>,
    time_zone: &str,
) -> Result<i64, WindowError> {
    let parse_date = |text: &str| parse_plain_date(text.trim()).ok_or(WindowError::InvalidDate { text: text.into() });
    parse_time(parameter, text.trim(), date.map(parse_date).transpose()?, time_zone)
}

/// Formats nanoseconds since the Unix epoch as RFC 3339 with nine fractional digits.
pub fn format_time(time_ns: i64) -> String {
    let timestamp = Timestamp::from_nanosecond(time_ns.into());
    format!("{:.9}", timestamp.expect("jiff covers every i64 of nanoseconds"))
}

fn parse_plain_date(text: &str) -> Option<Date> {
    Date::strptime("%Y-%m-%d", text).ok()
}

fn parse_time(parameter: &'static str, text: &str, date: Option<Date>, time_zone: &str) -> Result<i64, WindowError> {
    let timestamp = match (text.parse::<Timestamp>(), parse_plain_date(text)) {
        (Ok(timestamp), _) => timestamp,
        // The clocks of some zones skip or repeat midnight, and the day then starts at its first instant.
        (_, Some(day)) => {
            let start = day.to_zoned(find_time_zone(time_zone)?);
            start.map_err(|_| WindowError::OutOfRange { parameter, text: text.into() })?.timestamp()
        }
        _ => {
            let local = parse_local_time(parameter, text, date)?;
            resolve_local_time(parameter, local, time_zone)?
        }
    };
    let year = TimeZone::UTC.to_datetime(timestamp).year();
    i64::try_from(timestamp.as_nanosecond())
        .ok()
        .filter(|_| (MIN_YEAR..=MAX_YEAR).contains(&year))
        .ok_or_else(|| WindowError::OutOfRange { parameter, text: text.into() })
}

fn parse_local_time(parameter: &'static str, text: &str, date: Option<Date>) -> Result<DateTime, WindowError> {
    let unparsable = || WindowError::Unparsable { parameter, text: text.into() };
    // jiff's civil types accept an offset and ignore it, and read `1402` as 14:02.
    let time_text = text.split_once(['T', 't', ' ']).map_or(text, |(_, time)| time);
    let is_time_character = |character: char| character.is_ascii_digit() || ":.".contains(character);
    if !time_text.contains(':') || !time_text.chars().all(is_time_character) {
        return Err(unparsable());
    }
    if time_text.len() < text.len() {
        return text.parse().map_err(|_| unparsable());
    }
    let padding = if text.find(':') == Some(1) { "0" } else { "" };
    let time: Time = format!("{padding}{text}").parse().map_err(|_| unparsable())?;
    let date = date.ok_or_else(|| WindowError::MissingDate { parameter, text: text.into() })?;
    Ok(date.to_datetime(time))
}

fn find_time_zone(name: &str) -> Result<TimeZone, WindowError> {
    TimeZone::get(name).map_err(|_| WindowError::UnknownTimeZone { name: name.into() })
}

fn resolve_local_time(parameter: &'static str, local: DateTime, time_zone: &str) -> Result<Timestamp, WindowError> {
    let zone = find_time_zone(time_zone)?;
    let time_zone = time_zone.to_owned();
    let format_reading = |offset| match jiff::tz::Offset::to_timestamp(offset, local) {
        Ok(timestamp) => timestamp.display_with_offset(offset).to_string(),
        Err(_) => format!("{local}{offset}"),
    };
    match zone.to_ambiguous_timestamp(local).offset() {
        AmbiguousOffset::Unambiguous { offset } => {
            offset.to_timestamp(local).map_err(|_| WindowError::OutOfRange { parameter, text: local.to_string() })
        }
        AmbiguousOffset::Fold { before, after } => Err(WindowError::Ambiguous {
            parameter,
            local,
            time_zone,
            first: format_reading(before),
            second: format_reading(after),
        }),
        AmbiguousOffset::Gap { .. } => Err(WindowError::Nonexistent { parameter, local, time_zone }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_instant(text: &str, date: Option<&str>) -> Result<String, WindowError> {
        parse_window(text, text, date, "Europe/Berlin").map(|(from, _)| format_time(from))
    }

    #[test]
    fn reads_offsets_and_local_times() {
        for (text, expected) in [
            ("2027-01-08T14:02:10.5Z", "2027-01-08T14:02:10.500000000Z"),
            ("2027-01-08T14:02:10-05:00", "2027-01-08T19:02:10.000000000Z"),
            ("2027-07-08 14:02:10", "2027-07-08T12:02:10.000000000Z"),
            ("14:02:10", "2027-01-08T13:02:10.000000000Z"),
            (" 9:05 ", "2027-01-08T08:05:00.000000000Z"),
        ] {
            assert_eq!(parse_instant(text, Some("2027-01-08")).unwrap(), expected);
        }
    }

    #[test]
    fn plain_date_is_the_whole_day_in_the_time_zone() {
        for (day, time_zone, expected) in [
            ("2027-01-08", "Europe/Berlin", ["2027-01-07T23:00:00.000000000Z", "2027-01-08T22:59:59.999999999Z"]),
            ("2026-10-25", "Europe/Berlin", ["2026-10-24T22:00:00.000000000Z", "2026-10-25T22:59:59.999999999Z"]),
            ("2018-11-04", "America/Sao_Paulo", ["2018-11-04T03:00:00.000000000Z", "2018-11-05T01:59:59.999999999Z"]),
        ] {
            let (from, to) = parse_window(day, day, None, time_zone).unwrap();
            assert_eq!([from, to].map(format_time), expected);
        }
    }

    #[test]
    fn names_both_readings_of_ambiguous_time() {
        let message = parse_instant("02:30:00", Some("2026-10-25")).unwrap_err().to_string();
        assert!(message.contains("2026-10-25T02:30:00+02:00"), "{message}");
        assert!(message.contains("2026-10-25T02:30:00+01:00"), "{message}");
    }

    #[test]
    fn rejects_invalid_times() {
        for (text, date, expected) in [
            ("02:30:00", Some("2027-03-28"), "does not exist"),
            ("14:02:10", None, "has no date"),
            ("14:02:10", Some("2027-02-30"), "not a valid date"),
            ("14:02:10+05:00", Some("2027-01-08"), "is not a time"),
            ("1402", Some("2027-01-08"), "is not a time"),
            ("2027-02-30", None, "is not a time"),
            ("25:00:00", Some("2027-01-08"), "is not a time"),
            ("", None, "is not a time"),
            ("9000-01-01T00:00:00Z", None, "supported years"),
        ] {
            let message = parse_instant(text, date).unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }

    #[test]
    fn rejects_reversed_window() {
        let result = parse_window("14:02:40", "14:02:10", Some("2027-01-08"), "UTC");
        assert!(matches!(result, Err(WindowError::Reversed { .. })));
    }
}
