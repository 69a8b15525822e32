//! Formats recorded text and times.

use cbb_evidence::Event;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use maud::Render;

/// Text that is escaped as HTML, and whose control and bidirectional characters are made visible.
#[derive(Clone, Copy)]
pub struct Untrusted<'a>(pub &'a str);

impl Render for Untrusted<'_> {
    fn render_to(&self, buffer: &mut String) {
        for character in self.0.chars() {
            let is_control = character.is_control() && !character.is_ascii_whitespace();
            if is_control || matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
                buffer.extend(character.escape_unicode());
            } else {
                character.render_to(buffer);
            }
        }
    }
}

/// Returns who acted: the robot that signed `event`, or the vehicle that a bridge observed.
pub fn name_actor(event: &Event<'_>) -> String {
    format_actor(event.robot(), event.get_vehicle())
}

/// Names `robot`, or the `vehicle` that it observed.
pub fn format_actor(robot: &str, vehicle: Option<&str>) -> String {
    vehicle.map_or_else(|| robot.to_owned(), |vehicle| format!("{vehicle} (observed)"))
}

/// Returns `argument` as one word of a POSIX shell command.
pub fn quote_argument(argument: &str) -> String {
    match argument.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.:@/".contains(&byte)) {
        true => argument.to_owned(),
        false => format!("'{}'", argument.replace('\'', r"'\''")),
    }
}

/// Formats nanoseconds since the Unix epoch in a site's time zone.
pub struct SiteClock(TimeZone);

impl SiteClock {
    /// Uses UTC if this machine does not know `time_zone`; [`Self::get_zone_name`] then says so.
    pub fn new(time_zone: &str) -> Self {
        Self(TimeZone::get(time_zone).unwrap_or(TimeZone::UTC))
    }

    pub fn get_zone_name(&self) -> &str {
        self.0.iana_name().unwrap_or("UTC")
    }

    pub fn format_time_of_day(&self, time: i64) -> String {
        self.format(time, "%H:%M:%S%.3f")
    }

    pub fn format_date_and_time(&self, time: i64) -> String {
        self.format(time, "%Y-%m-%d %H:%M:%S%.3f %:z")
    }

    /// Formats `time` with its date only if that differs from the date of `reference`.
    pub fn format_near(&self, time: i64, reference: i64) -> String {
        match self.format(time, "%F") == self.format(reference, "%F") {
            true => self.format_time_of_day(time),
            false => self.format_date_and_time(time),
        }
    }

    fn format(&self, time: i64, pattern: &str) -> String {
        if matches!(time, i64::MIN | i64::MAX) {
            return "unbounded".to_owned();
        }
        let timestamp = Timestamp::from_nanosecond(time.into()).expect("every i64 is within jiff's range");
        timestamp.to_zoned(self.0.clone()).strftime(pattern).to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recorded_text_stays_text() {
        assert_eq!(Untrusted("<b>\u{202e}&\u{1b}\n").render().0, "&lt;b&gt;\\u{202e}&amp;\\u{1b}\n");
        assert_eq!(quote_argument("a'$(b):1"), r"'a'\''$(b):1'");
    }
}
