//! The printable report of a verified bundle: one HTML file without scripts or outside resources.

mod coverage;
mod frames;
mod map_figure;
mod motion_figure;
mod narrative;
mod order_figure;
mod sections;
mod text;

use std::collections::BTreeSet;
use std::io::{Cursor, Write};

use cbb_evidence::{Event, EventId, EvidenceError, VerifiedBundle};
use cbb_spill::SpillVec;
use maud::{DOCTYPE, PreEscaped, html};
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use self::text::{SiteClock, Untrusted};
use crate::graph::Graph;
use crate::key_events::{choose_focus, suggest_key_events};

/// The most key events that a report lists.
pub const MAX_REPORT_EVENTS: usize = 100;

/// The contents of a report.
pub struct IncidentReport<'a> {
    /// The evidence.
    pub bundle: &'a VerifiedBundle,
    /// The file that `bundle` was read from.
    pub bundle_bytes: &'a [u8],
    /// That file's name.
    pub bundle_name: &'a str,
    /// The heading; empty for the default.
    pub title: &'a str,
    /// The author's own account, which the report marks as not being evidence.
    pub note: &'a str,
    /// The event that the report is about; `None` for the most significant urgent one.
    pub focus: Option<EventId>,
    /// The events to show; `None` for the suggested ones.
    pub key_events: Option<BTreeSet<EventId>>,
    /// The site's map as GeoJSON.
    pub map: Option<&'a serde_json::Value>,
}

impl IncidentReport<'_> {
    /// Returns the HTML document.
    pub fn render_html(&self) -> Result<String, EvidenceError> {
        let answer = &self.bundle.answer;
        let summary = answer.get_summary();
        let (clock, graph) = (SiteClock::new(&summary.time_zone), Graph::new(answer));
        let focus = self.focus.map(|id| answer.get_event_by_id(id));
        let (focus, events) = match &self.key_events {
            None => suggest_key_events(&graph, focus),
            Some(ids) => {
                let events = graph.sort_events(ids.iter().copied());
                (
                    focus.or_else(|| choose_focus(&Vec::from_iter(events.iter().copied().filter(Event::is_urgent)))),
                    events,
                )
            }
        };
        let is_listed = |event: &Event<'_>| events.iter().any(|listed| listed.id() == event.id());
        let other_urgent_count = answer.events().filter(|event| event.is_urgent() && !is_listed(event)).count();
        let default_title = match answer.get_header().path.is_empty() {
            true => format!("Incident at {}", answer.get_header().site.name),
            false => "Proof of a hash path".to_owned(),
        };
        let title = Untrusted(if self.title.is_empty() { &default_title } else { self.title });
        let document = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'; img-src data:";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { (title) }
                    style { (PreEscaped(include_str!("report.css"))) }
                }
                body {
                    p.kicker { "Incident report from the fleet's recorder" }
                    h1 { (title) }
                    @if answer.get_header().path.is_empty() {
                        @if let Some(focus) = focus {
                            @if !cbb_warning::is_complete(&summary.warnings) {
                                p.verdict.warning { "▲ Events can be missing from this account. See Coverage." }
                            }
                            (narrative::render_narrative(&graph, focus, &events, &clock)?)
                        }
                        (sections::render_question(answer, &clock))
                        (coverage::render_coverage(summary, &clock))
                    } @else {
                        p.verdict { "This bundle proves one hash path. It says nothing about coverage." }
                    }
                    @if !self.note.is_empty() {
                        h2 { "Note" }
                        p.note { (Untrusted(self.note)) }
                        p.muted { "The author of this report wrote this note. It is not part of the evidence." }
                    }
                    h2 { "Key events" }
                    @if events.is_empty() {
                        p {
                            @if self.key_events.is_none() { "No event is urgent or of a rare type." }
                            @else { "The author chose none." }
                        }
                    } @else {
                        p {
                            @if self.key_events.is_none() { "Urgent events, their causes, the other party's decisions and rare events" }
                            @else { "The events that the author chose" }
                            ", in causal order. Only a chain or a citation proves that one came after another; "
                            "position in this list does not."
                        }
                        (sections::render_events(answer, &events, &clock)?)
                        (order_figure::render_figures(&events, &graph, &clock))
                    }
                    @if other_urgent_count > 0 {
                        p.verdict.warning { "▲ Further urgent events in the bundle, not listed here: " (other_urgent_count) "." }
                    }
                    (map_figure::render_figure(&graph, &events, self.map))
                    (sections::render_conclusions(self.bundle))
                    (sections::render_instructions(self, &events, &clock))
                    @if answer.get_header().path.is_empty() { (coverage::render_appendix(answer, &clock)) }
                }
            }
        };
        Ok(document.into_string())
    }

    /// Returns a ZIP archive of `report.html` and the bundle whose hash it states.
    pub fn build_archive(&self) -> std::io::Result<bytes::Bytes> {
        let html = self.render_html().map_err(std::io::Error::other)?;
        // The files are stored uncompressed, and their records take less than this.
        let capacity = html.len() + self.bundle_bytes.len() + 2 * self.bundle_name.len() + 1024;
        let mut output = SpillVec::from_iter(std::iter::repeat_n(0, capacity));
        let mut archive = ZipWriter::new(Cursor::new(&mut output[..]));
        for (name, bytes) in [("report.html", html.as_bytes()), (self.bundle_name, self.bundle_bytes)] {
            archive.start_file(name, SimpleFileOptions::default().large_file(bytes.len() >= u32::MAX as usize))?;
            archive.write_all(bytes)?;
        }
        let length = archive.finish()?.position() as usize;
        Ok(bytes::Bytes::from(output).slice(..length))
    }
}
