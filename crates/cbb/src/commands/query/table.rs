//! Events and coverage as text for people.

use std::borrow::Cow;
use std::fmt::Write;
use std::ops::Range;

use base64_simd::STANDARD;
use cbb_api::query::{EventRow, ResultSummary};
use cbb_evidence::{Answer, Delay, Interval};
use jiff::Timestamp;
use jiff::fmt::temporal::DateTimePrinter;
use jiff::tz::TimeZone;

use crate::output::escape_control_characters;

const HEADINGS: [&str; 7] = ["TIME", "ERROR", "EVENT", "TYPE", "ZONE", "NOTES", "PAYLOAD"];
/// A cell wider than this does not widen its column.
const MAX_COLUMN_WIDTH: usize = 44;
const PAYLOAD_PREVIEW_CHARACTERS: usize = 60;
const MAX_LISTED_CITATIONS: usize = 3;
const FLAG_NOTES: [&str; 6] = ["context", "not saved", "forked", "unsealed", "after revocation", "observed"];
/// The first rows all have the same column widths.
pub const ALIGNED_ROW_COUNT: usize = 1000;
const TIME_PRINTER: DateTimePrinter = DateTimePrinter::new().precision(Some(3));

/// The cells of some events.
#[derive(Default)]
pub struct Rows {
    text: String,
    /// Row by row: the range of each cell in `text`, and its number of characters.
    cells: Vec<(Range<usize>, usize)>,
    /// Whether any of the events is `observed`.
    pub has_observed_event: bool,
}

impl Rows {
    /// Returns the number of rows.
    pub fn get_count(&self) -> usize {
        self.cells.len() / HEADINGS.len()
    }

    fn push_cell(&mut self, write: impl FnOnce(&mut String) -> std::fmt::Result) {
        let start = self.text.len();
        write(&mut self.text).expect("writing to a String cannot fail");
        let is_plain = self.text[start..].bytes().fold(true, |is_plain, byte| is_plain & matches!(byte, b' '..=b'~'));
        if !is_plain && let Cow::Owned(escaped) = escape_control_characters(&self.text[start..]) {
            self.text.replace_range(start.., &escaped);
        }
        let character_count = if is_plain { self.text.len() - start } else { self.text[start..].chars().count() };
        self.cells.push((start..self.text.len(), character_count));
    }
}

/// What a row shows of an event, from its JSON or from an answer.
struct TableEvent<'a, Citations> {
    bounds: Option<[Timestamp; 2]>,
    robot: &'a str,
    sequence: u64,
    event_type: &'a str,
    zone: Option<&'a str>,
    note: Option<&'a str>,
    /// Whether each of [`FLAG_NOTES`] applies.
    flags: [bool; FLAG_NOTES.len()],
    /// The first subject, which for an observed event is whom it is of.
    subject: Option<&'a str>,
    citations: Citations,
    payload: Option<&'a [u8]>,
    is_payload_deferred: bool,
}

struct TableCitation<'a> {
    robot: Option<&'a str>,
    sequence: u64,
    status: &'a str,
    delay: Option<Delay>,
}

/// Formats events in batches. Columns only ever grow, so later batches stay aligned.
#[derive(Clone)]
pub struct EventTable {
    time_zone: TimeZone,
    widths: [usize; HEADINGS.len()],
    has_headings: bool,
}

impl EventTable {
    /// Creates a table whose times are in the IANA zone `time_zone`.
    pub fn new(time_zone: &str) -> anyhow::Result<Self> {
        Ok(Self { time_zone: TimeZone::get(time_zone)?, widths: [0; HEADINGS.len()], has_headings: false })
    }

    /// Appends the events in `json_lines` to `rows`, each with `note` before its other notes.
    pub fn add_json_rows(&self, json_lines: &[u8], note: Option<&str>, rows: &mut Rows) -> anyhow::Result<()> {
        for event in serde_json::Deserializer::from_str(str::from_utf8(json_lines)?).into_iter() {
            let event: EventRow = event?;
            rows.has_observed_event |= event.observed;
            let payload = event.payload_base64.and_then(|text| STANDARD.decode_to_vec(text).ok());
            let citations = event.citations.iter().map(|citation| TableCitation {
                robot: citation.robot.as_deref(),
                sequence: citation.sequence,
                status: &citation.status,
                delay: citation.delay_min_ns.map(|min_ns| Delay { min_ns, max_ns: citation.delay_max_ns }),
            });
            let event = TableEvent {
                bounds: event.earliest.parse().ok().zip(event.latest.parse().ok()).map(Into::into),
                robot: &event.robot,
                sequence: event.sequence,
                event_type: &event.event_type,
                zone: event.zone.as_deref(),
                note,
                flags: [
                    event.context,
                    !event.saved,
                    event.forked,
                    event.unsealed,
                    event.after_revocation,
                    event.observed,
                ],
                subject: event.subjects.first().map(String::as_str),
                citations,
                payload: payload.as_deref(),
                is_payload_deferred: event.payload_deferred,
            };
            self.push_row(event, rows);
        }
        Ok(())
    }

    /// Returns the rows that the JSON of the events of `answer` at `positions` would give.
    pub fn build_rows(&self, answer: &Answer, positions: Range<usize>) -> anyhow::Result<Rows> {
        let (mut rows, mut payloads) = (Rows::default(), answer.payload_reader());
        rows.cells.reserve(positions.len() * HEADINGS.len());
        for event in positions.map(|position| answer.get_event(position)) {
            rows.has_observed_event |= event.header().flags.observed;
            let Interval { earliest, latest } = event.interval();
            let citations = event.citations().map(|citation| TableCitation {
                robot: citation.robot,
                sequence: citation.token.sequence,
                status: citation.status.as_str(),
                delay: None,
            });
            let event = TableEvent {
                bounds: Some([
                    Timestamp::from_nanosecond(earliest.into())?,
                    Timestamp::from_nanosecond(latest.into())?,
                ]),
                robot: event.robot(),
                sequence: event.sequence(),
                event_type: event.event_type(),
                zone: event.zone(),
                note: None,
                flags: [
                    event.is_context(),
                    !event.is_saved(),
                    event.is_forked(),
                    event.is_unsealed(),
                    event.is_after_revocation(),
                    event.header().flags.observed,
                ],
                subject: event.subjects().next(),
                citations,
                payload: payloads.read(&event)?,
                is_payload_deferred: event.is_payload_deferred(),
            };
            self.push_row(event, &mut rows);
        }
        Ok(rows)
    }

    /// Returns one line per row, after the headings if these are the first rows.
    pub fn format_rows(&mut self, rows: &Rows) -> String {
        let mut text = String::with_capacity(2 * rows.text.len());
        if !rows.cells.is_empty() && !std::mem::replace(&mut self.has_headings, true) {
            rows.cells.chunks(HEADINGS.len()).take(ALIGNED_ROW_COUNT).for_each(|cells| self.widen_columns(cells));
            let mut headings = Rows::default();
            HEADINGS.iter().for_each(|heading| headings.push_cell(|text| text.write_str(heading)));
            text.push_str(&self.format_rows(&headings));
        }
        let spaces = " ".repeat(MAX_COLUMN_WIDTH + 2);
        for cells in rows.cells.chunks(HEADINGS.len()) {
            self.widen_columns(cells);
            for ((range, character_count), width) in cells.iter().zip(self.widths) {
                text.push_str(&rows.text[range.clone()]);
                text.push_str(&spaces[..width.saturating_sub(*character_count) + 2]);
            }
            text.truncate(text.trim_end_matches(' ').len());
            text.push('\n');
        }
        text
    }

    /// The last column is not padded.
    fn widen_columns(&mut self, cells: &[(Range<usize>, usize)]) {
        for (width, (_, character_count)) in self.widths[..HEADINGS.len() - 1].iter_mut().zip(cells) {
            *width = (*width).max(*character_count).min(MAX_COLUMN_WIDTH);
        }
    }

    /// Returns the covered count, each missing span, and each finding.
    pub fn format_coverage(&self, summary: &ResultSummary) -> String {
        let mut lines = vec![format!("covered: {} robots", summary.covered.len())];
        if !summary.suspended.is_empty() {
            lines.push(format!("suspended: {} robots", summary.suspended.len()));
        }
        if !summary.unlocated.is_empty() {
            lines.push(format!("LOCATION UNKNOWN: {}", summary.unlocated.join(", ")));
        }
        for span in &summary.incomplete {
            let last_zone = span.last_zone.as_ref().map(|zone| format!(", last in {zone}"));
            lines.push(format!(
                "INCOMPLETE: {} {} from {} to {}{}",
                span.robot,
                span.reason,
                self.format_time_text(&span.from),
                self.format_time_text(&span.to),
                last_zone.unwrap_or_default()
            ));
        }
        for finding in &summary.findings {
            let get_field = |name: &str| finding[name].as_str().unwrap_or("-");
            lines.push(format!("FINDING: {} {}: {}", get_field("kind"), get_field("robot"), get_field("detail")));
        }
        lines.iter().map(|line| format!("{}\n", escape_control_characters(line))).collect()
    }

    fn write_time(&self, time: Timestamp, text: &mut String) -> std::fmt::Result {
        let offset = self.time_zone.to_offset(time);
        TIME_PRINTER.print_timestamp_with_offset(&time, offset, text).map_err(|_| std::fmt::Error)
    }

    /// Returns an RFC 3339 time in the table's time zone.
    pub fn format_time_text(&self, text: &str) -> String {
        if text.parse().is_ok_and(|time| !is_bound(&time)) {
            return "unbounded".to_owned();
        }
        let mut local_text = String::new();
        let is_written = text.parse().is_ok_and(|time| self.write_time(time, &mut local_text).is_ok());
        if is_written { local_text } else { text.to_owned() }
    }

    fn push_row<'a>(&self, event: TableEvent<'a, impl ExactSizeIterator<Item = TableCitation<'a>>>, rows: &mut Rows) {
        let bounds = event.bounds.map_or([None; 2], |bounds| bounds.map(|time| Some(time).filter(is_bound)));
        rows.push_cell(|text| match bounds {
            [Some(earliest), Some(latest)] => self.write_time(earliest + earliest.duration_until(latest) / 2, text),
            [None, Some(latest)] => text.write_str("before ").and_then(|()| self.write_time(latest, text)),
            [Some(earliest), None] => text.write_str("after ").and_then(|()| self.write_time(earliest, text)),
            [None, None] => text.write_str("unknown"),
        });
        let radius_s =
            bounds[0].zip(bounds[1]).map(|(earliest, latest)| (earliest.duration_until(latest) / 2).as_secs_f64());
        rows.push_cell(|text| match radius_s {
            Some(seconds) if seconds < 1.0 => write!(text, "±{}ms", (seconds * 1e3).ceil() as i64),
            Some(seconds) => write!(text, "±{:.1}s", (seconds * 10.0).ceil() / 10.0),
            None => text.write_str("unbounded"),
        });
        rows.push_cell(|text| write!(text, "{}:{}", event.robot, event.sequence));
        rows.push_cell(|text| text.write_str(event.event_type));
        rows.push_cell(|text| text.write_str(event.zone.unwrap_or_default()));
        rows.push_cell(|text| write_notes(event.note, event.flags, event.subject, event.citations, text));
        rows.push_cell(|text| match event.is_payload_deferred {
            true => text.write_str("(deferred)"),
            false => write_payload_preview(event.payload, text),
        });
    }
}

/// Returns whether `time` is a real bound. The limits of 64-bit nanoseconds, in 1677 and 2262, stand for none.
pub fn is_bound(time: &Timestamp) -> bool {
    const MAX_BOUND_S: i64 = 9_200_000_000;
    time.as_second().abs() < MAX_BOUND_S
}

fn write_notes<'a>(
    note: Option<&str>,
    flags @ [.., is_observed]: [bool; FLAG_NOTES.len()],
    subject: Option<&str>,
    citations: impl ExactSizeIterator<Item = TableCitation<'a>>,
    text: &mut String,
) -> std::fmt::Result {
    let (start, unlisted_count) = (text.len(), citations.len().saturating_sub(MAX_LISTED_CITATIONS));
    for note in note.into_iter().chain(FLAG_NOTES.into_iter().zip(flags).filter(|flag| flag.1).map(|flag| flag.0)) {
        write!(text, "{note}, ")?;
    }
    if let Some(subject) = subject.filter(|_| is_observed) {
        write!(text, "about {subject}, ")?;
    }
    for TableCitation { robot, sequence, status, delay } in citations.take(MAX_LISTED_CITATIONS) {
        let verb = if is_observed { "matched with" } else { "cites" };
        write!(text, "{verb} {}:{sequence}", robot.unwrap_or("unknown chain"))?;
        // The bounds are rounded outward.
        match delay.map(|delay| ((delay.min_ns as f64 / 1e6).floor(), delay.max_ns.map(|ns| (ns as f64 / 1e6).ceil())))
        {
            _ if status != "resolved" => write!(text, " ({status}), ")?,
            Some((min_ms, Some(max_ms))) => write!(text, " after {min_ms} to {max_ms} ms, ")?,
            Some((min_ms, None)) => write!(text, " after at least {min_ms} ms, ")?,
            None => text.push_str(", "),
        }
    }
    if unlisted_count > 0 {
        return write!(text, "and {unlisted_count} more");
    }
    text.truncate(text.len().saturating_sub(", ".len()).max(start));
    Ok(())
}

fn write_payload_preview(payload: Option<&[u8]>, text: &mut String) -> std::fmt::Result {
    let Some(payload) = payload else {
        return text.write_str("(redacted)");
    };
    match str::from_utf8(payload) {
        Ok(preview) if !preview.contains('\0') => match preview.char_indices().nth(PAYLOAD_PREVIEW_CHARACTERS) {
            Some((end, _)) => write!(text, "{}…", &preview[..end]),
            None => text.write_str(preview),
        },
        _ => write!(text, "({} bytes)", payload.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_without_a_bound_is_not_printed_as_a_midpoint() {
        let [min, max, time] = [i64::MIN, i64::MAX, 1_800_000_000_000_000_000].map(cbb_evidence::format_time);
        for (earliest, latest, expected) in [
            (&min, &time, "before 2027-01-15T08:00:00.000+00:00  unbounded"),
            (&time, &max, "after 2027-01-15T08:00:00.000+00:00  unbounded"),
            (&min, &max, "unknown  unbounded"),
            (&time, &time, "2027-01-15T08:00:00.000+00:00  ±0ms"),
        ] {
            let event = serde_json::json!({"robot": "cart", "chain": "", "boot": 0, "sequence": 1, "hash": "", "type": "brake",
                "saved": true, "context": false, "earliest": earliest, "latest": latest, "wall_time": time});
            let (mut table, mut rows) = (EventTable::new("UTC").unwrap(), Rows::default());
            table.add_json_rows(event.to_string().as_bytes(), None, &mut rows).unwrap();
            let text = table.format_rows(&rows);
            assert!(text.lines().nth(1).unwrap().starts_with(expected), "{text}");
        }
    }
}
