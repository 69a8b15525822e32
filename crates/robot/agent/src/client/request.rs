//! A request in the client's buffer, and the fields that it gets when it is written.

use std::io::Write;

use cbb_platform::Clock;

/// How the agent takes the time of an event.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TimeFormat {
    /// No registration has been answered yet, so a line has both forms.
    Unknown,
    /// As a reading of the monotonic clock.
    Stamp,
    /// As an age, because the agent reads another monotonic clock.
    Age,
    /// As an age, because the stream has no registration.
    Unregistered,
}

#[derive(PartialEq, Eq)]
pub(super) enum RequestKind {
    Event,
    /// With the entry's type.
    Schema(String),
    /// With the number of events.
    DropReport(u64),
    Command,
    /// Repeats an input or a schema on a new stream.
    Setup,
    Registration {
        send_time: u64,
    },
    /// With the watermark.
    Advance(u64),
}

impl RequestKind {
    /// Whether the library sends the request to keep its lease.
    pub fn is_automatic(&self) -> bool {
        matches!(self, Self::Registration { .. } | Self::Advance(_))
    }
}

pub(super) struct Request {
    pub id: u64,
    pub kind: RequestKind,
    /// A JSON object and a line end.
    pub line: Vec<u8>,
    /// The length of `line`, which is freed once it is written.
    pub length: usize,
    /// The earliest and the latest monotonic time of the events. They are negative before the clock's start.
    pub times: Option<[i64; 2]>,
}

impl Request {
    /// Replaces `output` with the opening brace, the time, and whether further requests can stay in the buffer.
    /// Returns `is_queued` if this kind of request states it.
    pub fn write_line_start(
        &self,
        output: &mut Vec<u8>,
        format: TimeFormat,
        is_queued: bool,
        clock: &dyn Clock,
    ) -> Option<bool> {
        output.clear();
        output.push(b'{');
        let has_stamp = matches!(format, TimeFormat::Stamp | TimeFormat::Unknown);
        let get_age_ns =
            |time: i64| clock.get_monotonic_time().cast_signed().saturating_sub(time).max(1).cast_unsigned();
        let mut write_field = |name: &str, value: &dyn std::fmt::Display| {
            write!(output, r#""{name}":{value},"#).expect("a vector accepts every write");
        };
        match (&self.kind, self.times) {
            (RequestKind::Advance(_), _) if format == TimeFormat::Unregistered => return None,
            (RequestKind::Advance(time), _) if has_stamp => write_field("time_ns", time),
            (RequestKind::Advance(time), _) => {
                write_field("age_ms", &get_age_ns(time.cast_signed()).div_ceil(1_000_000))
            }
            (RequestKind::DropReport(_), Some([earliest, latest])) => {
                if has_stamp {
                    write_field("earliest_ns", &earliest);
                    write_field("latest_ns", &latest);
                } else {
                    write_field("age_ms", &get_age_ns(earliest).div_ceil(1_000_000));
                }
                return None;
            }
            (RequestKind::Registration { .. }, _) => {}
            (_, Some([earliest, latest])) => {
                if has_stamp {
                    write_field("earliest_ns", &earliest);
                }
                if has_stamp && latest != earliest {
                    write_field("latest_ns", &latest);
                }
                if format != TimeFormat::Stamp {
                    write_field("age_ms", &(get_age_ns(earliest) as f64 / 1e6));
                }
            }
            (_, None) => return None,
        }
        if is_queued {
            write_field("queued", &true);
        }
        Some(is_queued)
    }
}
