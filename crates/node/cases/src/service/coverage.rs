//! Reduces an export to what decides whether its bundle is better than another.

use std::collections::BTreeSet;

use cbb_control_state::{Case, CaseCoverage, ControlState};
use cbb_evidence::{Answer, AnswerSummary, CitationStatus, Reason};
use cbb_query::BundleSources;
use serde::Serialize;

const MAX_LISTED_ROBOTS: usize = 20;

/// Returns the sorted names of the incomplete robots of `summary`.
fn list_incomplete_robots(summary: &AnswerSummary) -> Vec<String> {
    BTreeSet::from_iter(summary.incomplete.iter().map(|span| span.robot.clone())).into_iter().collect()
}

/// Returns the sorted names of the robots that can upload further events of `summary`. A suspended one can record offline.
pub(super) fn list_uncovered_robots(summary: &AnswerSummary) -> Vec<String> {
    let names = list_incomplete_robots(summary).into_iter().chain(summary.suspended.iter().cloned());
    BTreeSet::from_iter(names).into_iter().collect()
}

/// Returns a checksum of the missing and the suspended spans of `summary`.
pub(super) fn compute_fingerprint(summary: &AnswerSummary) -> u64 {
    let missing = summary.incomplete.iter().map(|span| (&span.robot, span.reason.as_str(), span.from, span.to));
    let suspended = summary.suspensions.iter().map(|span| (&span.robot, "suspended", span.from, span.to));
    compute_checksum(&Vec::from_iter(missing.chain(suspended)))
}

/// Returns a checksum of the spans of `answer`, and of the numbers of its events and its pending citations.
pub(super) fn compute_answer_fingerprint(answer: &Answer) -> u64 {
    let (summary, citations) = (answer.get_summary(), answer.events().flat_map(|event| event.citations()));
    let pending_count = citations.filter(|citation| citation.status == CitationStatus::Pending).count();
    compute_checksum(&(compute_fingerprint(summary), summary.event_count, summary.context_count, pending_count))
}

fn compute_checksum(value: &impl Serialize) -> u64 {
    let digest = cbb_crypto::sha256(&[&postcard::to_stdvec(value).expect("serialization to a Vec cannot fail")]);
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

/// Returns the coverage of an export of `case`, which has started on `state`.
pub fn summarize_coverage(state: &ControlState, case: &Case, answer: &Answer, sources: &BundleSources) -> CaseCoverage {
    let summary = answer.get_summary();
    let mut incomplete_robots = list_incomplete_robots(summary);
    let incomplete_count = incomplete_robots.len() as u64;
    incomplete_robots.truncate(MAX_LISTED_ROBOTS);
    let count_spans =
        |reasons: &[Reason]| summary.incomplete.iter().filter(|span| reasons.contains(&span.reason)).count();
    let captured_payload_count = answer.get_header().deferred_payloads.iter().count() as u64;
    CaseCoverage {
        selection_revision: case.selection_revision,
        history_id: state.get_history_id(),
        finding_count: state.findings.len() as u64,
        is_complete: cbb_warning::is_complete(&summary.warnings),
        is_verifiable: sources.warning.is_none(),
        event_count: (summary.event_count + summary.context_count) as u64,
        captured_payload_count,
        absent_payload_count: (answer.list_deferred_entries().len() as u64).saturating_sub(captured_payload_count),
        covered_count: summary.covered.len() as u64,
        incomplete_count,
        incomplete_robots,
        unavailable_span_count: (count_spans(&[Reason::ReplicasUnavailable]) as u64)
            .max(u64::from(!summary.is_fork_absence_confirmed)),
        lost_span_count: count_spans(&[Reason::RecorderLoss, Reason::Expired]) as u64,
        fingerprint: compute_answer_fingerprint(answer),
    }
}
