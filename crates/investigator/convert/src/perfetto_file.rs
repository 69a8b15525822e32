//! A trace in the JSON Trace Event Format: a track per robot, and a flow per resolved citation.

use std::collections::HashMap;
use std::ops::{Not, Range};

use cbb_evidence::{Answer, Event, EventId, format_time};
use cbb_spill::SpillVec;
use cbb_warning::{Severity, is_complete};
use serde::Serialize;
use serde_json::json;

use crate::causal_time::{assign_causal_times, get_window_start};
use crate::encoder::{COVERAGE_KEY, decode_text, get_coverage};
use crate::{ExportError, FileEncoder};

const NANOSECONDS_PER_MICROSECOND: u64 = 1000;
const PAYLOAD_PREVIEW_BYTES: usize = 120;
/// The process whose tracks show the window and the missing spans.
const COVERAGE_PROCESS_ID: u32 = 1;
/// The process whose tracks show the events.
const EVENT_PROCESS_ID: u32 = 2;
const WINDOW_THREAD_ID: usize = 3;

/// Writes a trace for Perfetto. The coverage is in its metadata, and is also drawn as tracks.
pub struct PerfettoEncoder {
    /// The Unix time of the trace's zero. Viewers lose precision on absolute times.
    origin_us: u64,
    /// One Unix time per listed event.
    times_us: SpillVec<u64>,
    /// The track of each robot.
    thread_ids: HashMap<String, usize>,
    /// For each track of the answer: the position of each of its entries up to the last listed one.
    positions: Vec<SpillVec<Option<u32>>>,
}

#[derive(Serialize)]
struct Slice<'a> {
    ph: &'static str,
    cat: &'static str,
    name: &'a str,
    pid: u32,
    tid: usize,
    ts: u64,
    dur: u64,
    args: SliceArguments<'a>,
}

#[derive(Serialize)]
struct SliceArguments<'a> {
    sequence: u64,
    uncertainty_us: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    zone: Option<&'a str>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    subjects: Vec<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<&'a str>,
    #[serde(skip_serializing_if = "Not::not")]
    payload_truncated: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    flags: Vec<&'static str>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    citations_without_flow: Vec<String>,
}

#[derive(Serialize)]
struct FlowEnd {
    ph: &'static str,
    cat: &'static str,
    name: &'static str,
    id: usize,
    pid: u32,
    tid: usize,
    ts: u64,
    /// Binds the end to the enclosing slice.
    bp: &'static str,
}

impl FileEncoder for PerfettoEncoder {
    type Part = Vec<u8>;
    type Writer = ();
    const PART_BYTES: usize = 2 << 20;

    fn start_file(answer: &Answer) -> Result<(Self, ()), ExportError> {
        let times_us = assign_causal_times(answer, NANOSECONDS_PER_MICROSECOND);
        let origin_us = convert_to_microseconds(get_window_start(answer)).min(*times_us.first().unwrap_or(&u64::MAX));
        let robots = answer.get_robots().iter().filter(|robot| robot.get_entry_count() > 0);
        let first_thread_id = WINDOW_THREAD_ID + 1 + answer.get_summary().incomplete.len();
        let thread_ids = robots.map(|robot| robot.get_record().name.clone()).zip(first_thread_id..).collect();
        let mut positions = Vec::new();
        for (position, &EventId { track, index }) in (0..).zip(answer.get_event_ids()) {
            positions.resize_with(positions.len().max(track as usize + 1), SpillVec::new);
            positions[track as usize].resize(index as usize, None);
            positions[track as usize].push(Some(position));
        }
        Ok((Self { origin_us, times_us, thread_ids, positions }, ()))
    }

    fn encode_part(&self, answer: &Answer, positions: Range<usize>) -> Result<Vec<u8>, ExportError> {
        let mut output = if positions.start == 0 { self.encode_header(answer) } else { Vec::new() };
        for name in answer.get_robots().iter().filter(|_| positions.start == 0).map(|robot| &robot.get_record().name) {
            if let Some(&tid) = self.thread_ids.get(name) {
                write_record(&name_track("thread_name", EVENT_PROCESS_ID, tid, name), &mut output);
            }
        }
        let mut payloads = answer.payload_reader();
        for position in positions {
            let payload = payloads.read(&answer.get_event(position))?;
            self.write_event(answer, position, payload, &mut output);
        }
        Ok(output)
    }

    fn append_part((): &mut (), part: Vec<u8>) -> Result<Vec<u8>, ExportError> {
        Ok(part)
    }

    fn finish_file((): ()) -> Result<Vec<u8>, ExportError> {
        Ok(b"\n]}\n".to_vec())
    }
}

impl PerfettoEncoder {
    /// Encodes the metadata and the coverage.
    fn encode_header(&self, answer: &Answer) -> Vec<u8> {
        let summary = answer.get_summary();
        let draw_span = |tid: usize, name: &str, [from, to]: [i64; 2], args: serde_json::Value| {
            let [from, to] = [from, to].map(|time| convert_to_microseconds(time).saturating_sub(self.origin_us));
            json!({"ph": "X", "cat": "coverage", "name": name, "pid": COVERAGE_PROCESS_ID, "tid": tid,
                   "ts": from, "dur": to.saturating_sub(from), "args": args})
        };
        let origin = format_time((self.origin_us * NANOSECONDS_PER_MICROSECOND) as i64);
        let metadata = json!({"cbb.origin": origin, COVERAGE_KEY: get_coverage(answer)});
        let site_name = name_track("process_name", EVENT_PROCESS_ID, 0, &summary.site);
        let mut output = format!("{{\"metadata\":{metadata},\"traceEvents\":[\n{site_name}").into_bytes();

        let Some(summary) = get_coverage(answer) else { return output };
        let has_caution = summary.warnings.iter().any(|warning| warning.severity == Severity::Caution);
        let status = match (is_complete(&summary.warnings), has_caution) {
            (false, _) => "INCOMPLETE",
            (true, true) => "HAS CAVEATS",
            (true, false) => "complete",
        };
        write_record(&name_track("process_name", COVERAGE_PROCESS_ID, 0, &format!("Coverage: {status}")), &mut output);
        write_record(&name_track("thread_name", COVERAGE_PROCESS_ID, WINDOW_THREAD_ID, "window"), &mut output);
        let name = format!("{} to {}", format_time(summary.from), format_time(summary.to));
        let args = json!({"covered_count": summary.covered.len(), "finding_count": summary.findings.len()});
        write_record(&draw_span(WINDOW_THREAD_ID, &name, [summary.from, summary.to], args), &mut output);
        // Each span has its own track, because the slices of one track must not overlap.
        for (tid, span) in (WINDOW_THREAD_ID + 1..).zip(&summary.incomplete) {
            let name = format!("{} incomplete: {}", span.robot, span.reason.as_str());
            write_record(&name_track("thread_name", COVERAGE_PROCESS_ID, tid, &span.robot), &mut output);
            let bounds = [span.from.max(summary.from), span.to.min(summary.to)];
            write_record(&draw_span(tid, &name, bounds, json!(span)), &mut output);
        }
        output
    }

    fn write_event(&self, answer: &Answer, position: usize, payload: Option<&[u8]>, output: &mut Vec<u8>) {
        let event = answer.get_event(position);
        let (mut target_positions, mut citations_without_flow) = (Vec::new(), Vec::new());
        for citation in event.citations() {
            match citation
                .target
                .and_then(|target| *self.positions.get(target.track as usize)?.get(target.index as usize)?)
            {
                Some(target_position) => target_positions.push(target_position as usize),
                None => {
                    let (robot, status) = (citation.robot.unwrap_or("?"), citation.status.as_str());
                    citations_without_flow.push(format!("{robot}:{} ({status})", citation.token.sequence));
                }
            }
        }
        let text = payload.and_then(decode_text).filter(|text| !text.is_empty());
        let args = SliceArguments {
            sequence: event.sequence(),
            uncertainty_us: event.interval().latest.abs_diff(event.interval().earliest) / NANOSECONDS_PER_MICROSECOND,
            zone: event.zone(),
            subjects: event.subjects().collect(),
            payload: text.map(|text| &text[..text.floor_char_boundary(PAYLOAD_PREVIEW_BYTES)]),
            payload_truncated: text.is_some_and(|text| text.len() > PAYLOAD_PREVIEW_BYTES),
            flags: list_flags(&event),
            citations_without_flow,
        };
        let locate_event = |position: usize| {
            (self.thread_ids[answer.get_event(position).robot()], self.times_us[position] - self.origin_us)
        };
        let (pid, (tid, ts)) = (EVENT_PROCESS_ID, locate_event(position));
        write_record(&Slice { ph: "X", cat: "event", name: event.event_type(), pid, tid, ts, dur: 0, args }, output);

        let name = if event.get_vehicle().is_some() { "matched by a bridge" } else { "citation" };
        for (index, target_position) in target_positions.into_iter().enumerate() {
            let id = position * cbb_format::limits::MAX_CITATIONS + index;
            for (ph, (tid, ts)) in [("s", locate_event(target_position)), ("f", (tid, ts))] {
                write_record(&FlowEnd { ph, cat: "citation", name, id, pid, tid, ts, bp: "e" }, output);
            }
        }
    }
}

fn name_track(kind: &str, pid: u32, tid: usize, name: &str) -> serde_json::Value {
    json!({"ph": "M", "name": kind, "pid": pid, "tid": tid, "args": {"name": name}})
}

fn convert_to_microseconds(time_ns: i64) -> u64 {
    time_ns.max(0) as u64 / NANOSECONDS_PER_MICROSECOND
}

fn list_flags(event: &Event<'_>) -> Vec<&'static str> {
    let flags = [
        ("context", event.is_context()),
        ("unsaved", !event.is_saved()),
        ("unsealed", event.is_unsealed()),
        ("after_revocation", event.is_after_revocation()),
        ("forked", event.is_forked()),
        ("urgent", event.is_urgent()),
        ("retained", event.is_retained()),
        ("observed", event.header().flags.observed),
        ("redacted", event.is_redacted()),
    ];
    flags.into_iter().filter(|(_, is_set)| *is_set).map(|(name, _)| name).collect()
}

fn write_record(record: &impl Serialize, output: &mut Vec<u8>) {
    output.extend_from_slice(b",\n");
    serde_json::to_writer(output, record).expect("writing to a Vec cannot fail");
}
