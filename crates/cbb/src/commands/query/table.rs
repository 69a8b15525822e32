//! Events and coverage as text for people.

use std::borrow::Cow;

use base64_simd::STANDARD;
use cbb_api::query::{CitationRow, EventRow, ResultSummary};
use jiff::Timestamp;
use jiff::tz::TimeZone;

use crate::output::escape_control_characters;

const HEADINGS: [&str; 7] = ["TIME", "ERROR", "EVENT", "TYPE", "ZONE", "NOTES", "PAYLOAD"];
/// A cell wider than this does not widen its column.
const MAX_COLUMN_WIDTH: usize = 44;
const PAYLOAD_PREVIEW_CHARACTERS: usize = 60;
const MAX_LISTED_CITATIONS: usize = 3;

/// The cells of one event.
pub type Row = [String; HEADINGS.len()];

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

    /// Returns the rows of the events in `json_lines`. Batches can be built on several threads.
    pub fn build_rows(&self, json_lines: &[u8]) -> anyhow::Result<Vec<Row>> {
        let events = serde_json::Deserializer::from_str(str::from_utf8(json_lines)?).into_iter();
        events.map(|event| Ok(self.build_cells(&event?))).collect()
    }

    /// Returns one line per row, after the headings if these are the first rows.
    pub fn format_rows(&mut self, mut rows: Vec<Row>) -> String {
        if !rows.is_empty() && !std::mem::replace(&mut self.has_headings, true) {
            rows.insert(0, HEADINGS.map(str::to_owned));
        }
        for (column, cell) in rows.iter().flat_map(|row| row.iter().enumerate()) {
            if cell.len().min(MAX_COLUMN_WIDTH) > self.widths[column] {
                self.widths[column] = self.widths[column].max(cell.chars().count().min(MAX_COLUMN_WIDTH));
            }
        }
        let (mut text, spaces) = (String::new(), " ".repeat(MAX_COLUMN_WIDTH + 2));
        for [cells @ .., last_cell] in rows {
            for (cell, width) in cells.iter().zip(self.widths) {
                text.extend([cell, &spaces[..width.saturating_sub(cell.chars().count()) + 2]]);
            }
            text.push_str(&last_cell);
            text.truncate(text.trim_end_matches(' ').len());
            text.push('\n');
        }
        text
    }

    /// Returns the covered count, each missing span, and each finding.
    pub fn format_coverage(&self, summary: &ResultSummary) -> String {
        let mut lines = vec![format!("covered: {} robots", summary.covered.len())];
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
        if summary.omitted_context_count > 0 {
            let count = summary.omitted_context_count;
            lines.push(format!(
                "{count} resolved citations are of events that are not listed; --all-context lists them"
            ));
        }
        if !summary.registry_confirmed {
            lines.push("WARNING: the registry version could not be confirmed; a new robot may be missing".into());
        }
        if !summary.fork_absence_confirmed {
            lines.push("WARNING: too few replicas answered to confirm that there is no fork".into());
        }
        lines.iter().map(|line| format!("{}\n", escape_control_characters(line))).collect()
    }

    fn format_time(&self, time: Timestamp) -> String {
        format!("{:.3}", time.display_with_offset(self.time_zone.to_offset(time)))
    }

    /// Returns an RFC 3339 time in the table's time zone.
    pub fn format_time_text(&self, text: &str) -> String {
        text.parse().map_or_else(|_| text.to_owned(), |time| self.format_time(time))
    }

    fn build_cells(&self, event: &EventRow) -> Row {
        let (time, error) = match (event.earliest.parse::<Timestamp>(), event.latest.parse()) {
            (Ok(earliest), Ok(latest)) => {
                let radius = earliest.duration_until(latest) / 2;
                (self.format_time(earliest + radius), format_radius(radius.as_secs_f64()))
            }
            _ => ("unknown".into(), String::new()),
        };
        let cells = [
            time,
            error,
            format!("{}:{}", event.robot, event.sequence),
            event.event_type.clone(),
            event.zone.clone().unwrap_or_default(),
            list_notes(event).join(", "),
            preview_payload(event.payload_base64.as_deref()),
        ];
        cells.map(|cell| match escape_control_characters(&cell) {
            Cow::Owned(escaped) => escaped,
            Cow::Borrowed(_) => cell,
        })
    }
}

/// Puts `note` before the other notes of `row`.
pub fn add_note([.., notes, _]: &mut Row, note: &str) {
    let separator = if notes.is_empty() { "" } else { ", " };
    *notes = format!("{}{separator}{notes}", escape_control_characters(note));
}

/// Returns the bounds of a citation's delay, rounded outward to milliseconds.
fn format_delay(citation: &CitationRow) -> String {
    let [min_ms, max_ms] = [citation.delay_min_ns, citation.delay_max_ns].map(|bound| bound.map(|ns| ns as f64 / 1e6));
    match (min_ms.map(f64::floor), max_ms.map(f64::ceil)) {
        (Some(min_ms), Some(max_ms)) => format!(" after {min_ms} to {max_ms} ms"),
        (Some(min_ms), None) => format!(" after at least {min_ms} ms"),
        (None, _) => String::new(),
    }
}

fn format_radius(seconds: f64) -> String {
    if seconds < 1.0 {
        format!("±{}ms", (seconds * 1e3).ceil() as i64)
    } else {
        format!("±{:.1}s", (seconds * 10.0).ceil() / 10.0)
    }
}

fn list_notes(event: &EventRow) -> Vec<String> {
    let flags = [
        (event.context, "context"),
        (!event.saved, "not saved"),
        (event.forked, "forked"),
        (event.unsealed, "unsealed"),
        (event.after_revocation, "after revocation"),
        (event.observed, "observed"),
    ];
    let mut notes: Vec<String> = flags.into_iter().filter(|flag| flag.0).map(|flag| flag.1.into()).collect();
    for citation in event.citations.iter().take(MAX_LISTED_CITATIONS) {
        let robot = citation.robot.as_deref().unwrap_or("unknown chain");
        let status =
            if citation.status == "resolved" { format_delay(citation) } else { format!(" ({})", citation.status) };
        let verb = if event.observed { "matched with" } else { "cites" };
        notes.push(format!("{verb} {robot}:{}{status}", citation.sequence));
    }
    if event.citations.len() > MAX_LISTED_CITATIONS {
        notes.push(format!("and {} more", event.citations.len() - MAX_LISTED_CITATIONS));
    }
    notes
}

fn preview_payload(payload_base64: Option<&str>) -> String {
    let Some(Ok(payload)) = payload_base64.map(|text| STANDARD.decode_to_vec(text)) else {
        return "(redacted)".into();
    };
    match str::from_utf8(&payload) {
        Ok(text) if !text.contains('\0') => match text.char_indices().nth(PAYLOAD_PREVIEW_CHARACTERS) {
            Some((end, _)) => format!("{}…", &text[..end]),
            None => text.into(),
        },
        _ => format!("({} bytes)", payload.len()),
    }
}
