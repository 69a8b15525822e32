//! The report's text and tables.

use cbb_evidence::{Answer, CitationStatus, Event, EvidenceError, Statement, VerifiedBundle};
use maud::{Markup, html};

use super::IncidentReport;
use super::coverage::abbreviate_names;
use super::text::{SiteClock, Untrusted, name_actor, quote_argument};

const MAX_PAYLOAD_CHARACTERS: usize = 300;
const MAX_HEX_BYTES: usize = 48;

pub fn render_question(answer: &Answer, clock: &SiteClock) -> Markup {
    let (selection, summary) = (&answer.get_header().selection, answer.get_summary());
    let [from, to] = [selection.from, selection.to].map(|time| clock.format_date_and_time(time));
    let near = selection.near.map(|circle| format!("{} m of ({}, {})", circle.radius, circle.x, circle.y));
    let fields = [
        ("Site", selection.site.clone()),
        ("Window", format!("{from} to {to}")),
        ("Time zone", clock.get_zone_name().to_owned()),
        ("Robots in", abbreviate_names(&selection.zones)),
        ("Robots within", near.unwrap_or_default()),
        ("Only robots", abbreviate_names(&selection.robots)),
        ("Only types", abbreviate_names(&selection.types)),
        ("Events", format!("{}, and {} as context", summary.event_count, summary.context_count)),
    ];
    html! {
        h2 { "Question" }
        (render_fields(&fields))
    }
}

fn render_fields(fields: &[(&str, String)]) -> Markup {
    html! {
        dl {
            @for (label, value) in fields.iter().filter(|(_, value)| !value.is_empty()) {
                dt { (label) }
                dd { (Untrusted(value)) }
            }
        }
    }
}

pub fn render_events(answer: &Answer, events: &[Event<'_>], clock: &SiteClock) -> Result<Markup, EvidenceError> {
    let mut payloads = answer.payload_reader();
    let format_time = |time| clock.format_near(time, answer.get_summary().from);
    Ok(html! {
        table {
            thead { tr { th { "#" } th { "True time" } th { "Signer's clock" } th { "Event" } } }
            @for (number, event) in (1..).zip(events) {
                tr {
                    td { span.number.urgent[event.is_urgent()] { (number) } }
                    td.time {
                        (format_time(event.interval().earliest)) br;
                        span.muted { "to " (format_time(event.interval().latest)) br; (event.time_basis().as_str()) }
                    }
                    td.time { (format_time(event.wall_time())) }
                    td {
                        strong { (Untrusted(&name_actor(event))) } " " (Untrusted(event.event_type()))
                        @for label in list_labels(event) { " " span.label { (Untrusted(&label)) } }
                        (render_citations(event, events))
                        div { code { (Untrusted(&describe_payload(payloads.read(event)?))) } }
                        div.hash { (Untrusted(event.robot())) ":" (event.sequence()) "@" (event.hash().to_string()) }
                    }
                }
            }
        }
    })
}

pub fn list_labels(event: &Event<'_>) -> impl Iterator<Item = String> {
    let labels = [
        (event.is_urgent(), "urgent".to_owned()),
        (event.get_vehicle().is_some(), format!("observed by bridge {}, not signed by the vehicle", event.robot())),
        (event.is_forked(), "on a branch of a fork".to_owned()),
        (event.is_context(), "outside the selection".to_owned()),
        (event.is_unsealed(), "salvaged without a signature".to_owned()),
        (event.is_after_revocation(), "signed with a revoked key".to_owned()),
        (!event.is_saved(), "on one replica only".to_owned()),
    ];
    labels.into_iter().filter_map(|(applies, label)| applies.then_some(label))
}

fn render_citations(event: &Event<'_>, events: &[Event<'_>]) -> Markup {
    html! {
        @for citation in event.citations() {
            div {
                @if event.get_vehicle().is_some() { "Matched by the bridge to " } @else { "Cites " }
                @if let Some(index) = events.iter().position(|other| Some(other.id()) == citation.target) {
                    "event " (index + 1) ", " (Untrusted(events[index].event_type()))
                } @else {
                    (Untrusted(citation.robot.unwrap_or("an unknown robot"))) ":" (citation.token.sequence)
                }
                @if citation.status != CitationStatus::Resolved { " " span.label { (citation.status.as_str()) } }
            }
        }
    }
}

fn describe_payload(payload: Option<&[u8]>) -> String {
    let Some(payload) = payload else {
        return "(payload withheld)".to_owned();
    };
    let text = str::from_utf8(payload).ok().filter(|text| !text.contains('\0'));
    let excerpt = match text {
        Some(text) if text.chars().count() <= MAX_PAYLOAD_CHARACTERS => return text.to_owned(),
        Some(text) => text.chars().take(MAX_PAYLOAD_CHARACTERS).collect(),
        None if payload.len() <= MAX_HEX_BYTES => return format!("hex {}", hex::encode(payload)),
        None => format!("hex {}", hex::encode(&payload[..MAX_HEX_BYTES])),
    };
    format!("{excerpt}… ({} bytes)", payload.len())
}

pub fn render_conclusions(bundle: &VerifiedBundle) -> Markup {
    let mut report = bundle.create_report();
    // The coverage and the appendix have each span already.
    let span_count = report.missing.extract_if(.., |statement| statement.code == "incomplete").count();
    let text = format!("Spans in which a robot is incomplete, as listed under Coverage: {span_count}.");
    report.missing.extend((span_count > 0).then_some(Statement { code: "incomplete", text }));
    let groups = [
        ("Proven", report.proven),
        ("Only attested by the recorder", report.attested),
        ("Unwitnessed", report.unwitnessed),
        ("Missing", report.missing),
    ];
    html! {
        h2 { "What the evidence proves" }
        @for (heading, statements) in groups {
            h3 { (heading) }
            ul {
                @for statement in &statements { li { (Untrusted(&statement.text)) } }
                @if statements.is_empty() { li { "Nothing." } }
            }
        }
    }
}

pub fn render_instructions(report: &IncidentReport<'_>, events: &[Event<'_>], clock: &SiteClock) -> Markup {
    let (bundle, export) = (report.bundle, &report.bundle.manifest.export);
    let fields = [
        ("Bundle", format!("{}, {} bytes", report.bundle_name, report.bundle_bytes.len())),
        ("SHA-256", hex::encode(cbb_crypto::sha256(&[report.bundle_bytes]).0)),
        ("Exported", format!("{} by {}", clock.format_date_and_time(export.exported_at), export.exported_by)),
        ("Fleet", bundle.answer.get_header().fleet.to_string()),
        ("Recorder key", bundle.signer.to_string()),
    ];
    let file = quote_argument(&format!("./{}", report.bundle_name));
    let trust_root = "--trust-root trust-root.json";
    let mut commands = format!("sha256sum {file}\ncbb verify {file} {trust_root}\ncbb view {file} {trust_root}");
    if let Some(event) = events.last() {
        let reference = format!("{}:{}@{:.16}", event.robot(), event.sequence(), event.hash().to_string());
        commands += &format!("\ncbb explain --bundle {file} {trust_root} -- {}", quote_argument(&reference));
    }
    html! {
        section {
            h2 { "How to verify this report" }
            p { "The evidence is the bundle. This report is derived from it and is not signed." }
            (render_fields(&fields))
            p {
                "Obtain " code { "trust-root.json" } " separately from the bundle, from someone who held it before "
                "the incident. The commands below need no network. They print the hash above, check every hash and "
                "signature, open all events in a browser, and list what led to an event."
            }
            pre { (Untrusted(&commands)) }
        }
    }
}
