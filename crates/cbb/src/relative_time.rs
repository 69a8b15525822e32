//! Times such as `now` and `-5min`. A command resolves them once, so that its retries and its later requests agree.

use std::sync::LazyLock;

use jiff::{Span, SpanRelativeTo, Timestamp};

static START_TIME: LazyLock<Timestamp> = LazyLock::new(Timestamp::now);

/// Returns whether `text` is meant as a time relative to the present.
pub fn is_relative(text: &str) -> bool {
    text.trim() == "now" || text.trim_start().starts_with('-') || text.trim_end().ends_with(" ago")
}

/// Returns a relative time in RFC 3339, and any other `text` unchanged.
pub fn resolve_time(text: &str) -> Result<String, String> {
    resolve_time_at(text, *START_TIME)
}

fn resolve_time_at(text: &str, now: Timestamp) -> Result<String, String> {
    if !is_relative(text) {
        return Ok(text.to_owned());
    }
    let span = if text.trim() == "now" { Ok(Span::new()) } else { text.trim().parse() };
    let time = span.and_then(|span| now.checked_add(span.to_duration(SpanRelativeTo::days_are_24_hours())?));
    time.map(|time| time.to_string())
        .map_err(|_| format!("{text:?} is not a time before now, such as -30s, -5min, -1h30m or -2d"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolves_only_relative_times() {
        let resolve = |text| resolve_time_at(text, "2027-01-08T14:00:00Z".parse().unwrap());
        for (text, expected) in [
            ("now", "2027-01-08T14:00:00Z"),
            ("-5min", "2027-01-08T13:55:00Z"),
            ("-1h30m", "2027-01-08T12:30:00Z"),
            ("2d ago", "2027-01-06T14:00:00Z"),
            ("14:02:10", "14:02:10"),
            ("2027-01-08", "2027-01-08"),
        ] {
            assert_eq!(resolve(text).unwrap(), expected);
        }
        for text in ["-5", "--to", "-1 month", "-99999999999h"] {
            assert!(resolve(text).unwrap_err().contains("such as -30s"), "{text}");
        }
    }
}
