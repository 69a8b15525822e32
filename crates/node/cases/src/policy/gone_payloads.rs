//! Names in a case the deferred payloads that its robots no longer have.

use cbb_api::capture::{CaptureReport, PayloadStatus};
use cbb_control_state::{Case, CaseNote};
use cbb_warning::format_count;

/// The author of the notes that no user has written.
pub const RECORDER_AUTHOR: &str = "recorder";
const HEADING: &str = "These deferred payloads are gone, because their robots had discarded or lost them:";
/// With these limits, the notes take at most a sixth of a case's space for notes.
const MAX_NOTE_COUNT: usize = 5;
const MAX_LINE_COUNT: usize = 20;

/// Returns a note with the spans that `report` calls gone and that no note of `case` names, if there are any.
pub fn create_gone_payload_note(case: &Case, report: &CaptureReport, time: i64) -> Option<CaseNote> {
    let is_earlier_list = |note: &&CaseNote| note.author == RECORDER_AUTHOR && note.text.starts_with(HEADING);
    let notes = Vec::from_iter(case.notes.iter().filter(is_earlier_list));
    let spans = report.robots.iter().flat_map(|robot| robot.spans.iter().map(move |span| (&robot.robot, span)));
    let lines = spans.filter(|(_, span)| span.status == PayloadStatus::Gone).map(|(robot, span)| {
        let count = format_count(span.payload_count, "payload");
        format!("{robot}: {count}, at sequences {} to {}", span.first_sequence, span.last_sequence)
    });
    let is_named = |line: &String| notes.iter().any(|note| note.text.lines().any(|known| known == line));
    let mut lines = Vec::from_iter(lines.filter(|line| !is_named(line)));
    if lines.is_empty() || notes.len() >= MAX_NOTE_COUNT {
        return None;
    }
    if lines.len() > MAX_LINE_COUNT {
        let omitted_count = lines.split_off(MAX_LINE_COUNT).len();
        lines.push(format!("Further spans: {omitted_count}. `cbb capture` lists all of them."));
    }
    let text = format!("{HEADING}\n{}", lines.join("\n"));
    Some(CaseNote { author: RECORDER_AUTHOR.to_owned(), time, text, event: None })
}
