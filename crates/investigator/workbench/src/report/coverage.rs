//! The report's coverage: a short statement before the events, and the full lists in an appendix.

use std::collections::{BTreeMap, BTreeSet};

use cbb_evidence::{Answer, AnswerSummary, FindingRecord, Incomplete, Suspension};
use cbb_warning::{Severity, is_complete};
use maud::{Markup, html};

use super::text::{SiteClock, Untrusted};

/// The most items of one list that precede the key events.
const MAX_LEADING_ITEMS: usize = 5;

/// Returns the first of `names`, and the number of the others.
pub fn abbreviate_names(names: &[String]) -> String {
    match names.split_at_checked(MAX_LEADING_ITEMS).filter(|(_, others)| !others.is_empty()) {
        Some((first, others)) => format!("{} and {} more in the appendix", first.join(", "), others.len()),
        None => names.join(", "),
    }
}

pub fn render_coverage(summary: &AnswerSummary, clock: &SiteClock) -> Markup {
    let incomplete_count = BTreeSet::from_iter(summary.incomplete.iter().map(|span| &span.robot)).len();
    let has_caution = summary.warnings.iter().any(|warning| warning.severity == Severity::Caution);
    let problem = match (is_complete(&summary.warnings), has_caution) {
        (false, _) => Some("The record is incomplete."),
        (true, true) => Some("The record has caveats."),
        (true, false) => None,
    };
    let count_leading = |count: usize| count.min(MAX_LEADING_ITEMS);
    let (spans, other_spans) = summary.incomplete.split_at(count_leading(summary.incomplete.len()));
    let (findings, other_findings) = summary.findings.split_at(count_leading(summary.findings.len()));
    html! {
        h2 { "Coverage" }
        p.verdict.warning[problem.is_some()] {
            strong { @if let Some(problem) = problem { "▲ " (problem) } @else { "✓ The record is complete." } }
            " Robots covered: " (summary.covered.len()) ", of which elsewhere in the site: " (summary.elsewhere.len())
            ". Incomplete: " (incomplete_count)
            @if !summary.suspended.is_empty() { ". Suspended: " (summary.suspended.len()) }
            ". Findings: " (summary.findings.len()) "."
        }
        @for warning in &summary.warnings {
            @if warning.severity == Severity::Note {
                p.muted { (Untrusted(&warning.message)) }
            } @else {
                p.verdict.warning { "▲ " (Untrusted(&warning.message)) }
            }
        }
        (render_missing_spans(spans, summary, clock))
        @if !other_spans.is_empty() { p { "Further missing spans, in the appendix: " (other_spans.len()) "." } }
        (render_suspensions(&summary.suspensions[..count_leading(summary.suspensions.len())], clock))
        (render_findings(findings))
        @if !other_findings.is_empty() { p { "Further findings, in the appendix: " (other_findings.len()) "." } }
        @if !summary.unlocated.is_empty() {
            p { "The record does not show whether these robots were in the area: " (Untrusted(&abbreviate_names(&summary.unlocated))) "." }
        }
        @if !summary.selected.is_empty() {
            p.muted { "Selected robots: " (Untrusted(&abbreviate_names(&summary.selected))) "." }
        }
    }
}

/// Renders in full each list that the question and the coverage abbreviate.
pub fn render_appendix(answer: &Answer, clock: &SiteClock) -> Markup {
    let (selection, summary) = (&answer.get_header().selection, answer.get_summary());
    let list_names = |heading, names: &[String]| (heading, names.len(), html! { p { (Untrusted(&names.join(", "))) } });
    let lists = [
        ("Missing spans", summary.incomplete.len(), render_span_groups(summary, clock)),
        ("Suspensions", summary.suspensions.len(), render_suspensions(&summary.suspensions, clock)),
        ("Findings", summary.findings.len(), render_findings(&summary.findings)),
        list_names("Robots of unknown location", &summary.unlocated),
        list_names("Selected robots", &summary.selected),
        list_names("Zones of the question", &selection.zones),
        list_names("Robots of the question", &selection.robots),
        list_names("Types of the question", &selection.types),
    ];
    let long_lists = Vec::from_iter(lists.iter().filter(|(_, count, _)| *count > MAX_LEADING_ITEMS));
    html! {
        @if !long_lists.is_empty() { h2 { "Appendix" } }
        @for (heading, count, list) in long_lists {
            h3 { (heading) " (" (count) ")" }
            (list)
        }
    }
}

fn render_missing_spans(spans: &[Incomplete], summary: &AnswerSummary, clock: &SiteClock) -> Markup {
    html! {
        @if !spans.is_empty() {
            table {
                thead { tr { th { "Robot" } th { "Missing" } th { "Why" } th { "Last zone" } } }
                @for span in spans {
                    tr {
                        td.robot { (Untrusted(&span.robot)) }
                        td { (clock.format_near(span.from, summary.from)) " to " (clock.format_near(span.to, summary.from)) }
                        td { (span.reason.describe()) " (" code { (span.reason.as_str()) } ")" }
                        td { (Untrusted(span.last_zone.as_deref().unwrap_or("unknown"))) }
                    }
                }
            }
        }
    }
}

/// Renders every missing span, in one paragraph for each reason. Robots with the same span share its times.
fn render_span_groups(summary: &AnswerSummary, clock: &SiteClock) -> Markup {
    let mut groups = BTreeMap::<_, BTreeMap<_, Vec<String>>>::new();
    for span in &summary.incomplete {
        let zone = span.last_zone.as_ref().map_or(String::new(), |zone| format!(" (last in {zone})"));
        let spans = groups.entry((span.reason.as_str(), span.reason.describe())).or_default();
        spans.entry((span.from, span.to)).or_default().push(format!("{}{zone}", span.robot));
    }
    html! {
        @for ((reason, description), spans) in groups {
            p.spans {
                strong { (description) " (" code { (reason) } "). " }
                @for ((from, to), robots) in spans {
                    span.muted { (clock.format_near(from, summary.from)) " to " (clock.format_near(to, summary.from)) ": " }
                    (Untrusted(&robots.join(", "))) ". "
                }
            }
        }
    }
}

fn render_suspensions(spans: &[Suspension], clock: &SiteClock) -> Markup {
    html! {
        @if !spans.is_empty() {
            p.spans {
                strong { "Suspended, and so not covered. " }
                @for span in spans {
                    (Untrusted(&span.robot)) " "
                    span.muted { "(by " (Untrusted(&span.suspended_by)) ", " (clock.format_near(span.suspended_at, span.from)) ")" } ". "
                }
            }
        }
    }
}

fn render_findings(findings: &[FindingRecord]) -> Markup {
    html! {
        ul {
            @for finding in findings {
                li { "Finding about " strong { (Untrusted(&finding.robot)) } ": " (Untrusted(&finding.detail)) }
            }
        }
    }
}
