//! Audits an exported evidence bundle.

use bytes::Bytes;
use cbb_evidence::{Answer, DecodeOptions, EvidenceError, Executor, Interval, TrustRoot, verify_bundle};

use super::answer::{AnswerAudit, ListedCitation, ListedEvent};
use super::coverage::{Coverage, MissingSpan};
use super::violation::{AuditResult, Check};
use crate::audit::context::AuditContext;

/// Verifies `bundle` as a third party would, then compares its answer with the truth.
pub fn audit_bundle(
    context: AuditContext,
    bundle: Bytes,
    trust_root: &TrustRoot,
    executor: &impl Executor,
) -> AuditResult {
    let options = DecodeOptions { keep_payloads: true, ..DecodeOptions::default() };
    let outcome = match verify_bundle(bundle, trust_root, options, executor) {
        Ok(verified) => audit_answer(context, &verified.answer).map_err(|error| error.to_string()),
        Err(error) => Err(error.to_string()),
    };
    outcome.unwrap_or_else(|message| {
        let mut result = AuditResult::default();
        result.add_violation(
            Check::FailedQuery,
            format_args!("the bundle of {:?} does not verify: {message}", context.selection),
        );
        result
    })
}

fn audit_answer(context: AuditContext, answer: &Answer) -> Result<AuditResult, EvidenceError> {
    let to_range = |interval: Interval| interval.earliest..=interval.latest;
    let mut audit = AnswerAudit::new(context);
    let mut payloads = answer.payload_reader();
    for event in answer.events() {
        let citations = event.citations().map(|citation| ListedCitation {
            robot: citation.robot,
            sequence: citation.token.sequence,
            status: citation.status.as_str(),
        });
        audit.check_event(&ListedEvent {
            robot: event.robot(),
            chain: event.chain(),
            boot: event.boot(),
            sequence: event.sequence(),
            event_type: event.event_type(),
            zone: event.zone().unwrap_or_default(),
            payload: payloads.read(&event)?,
            interval_ns: to_range(event.interval()),
            proven_interval_ns: to_range(event.proven_interval()),
            is_context: event.is_context(),
            citations: citations.collect(),
        });
    }
    let summary = answer.get_summary();
    let [covered, selected, elsewhere] =
        [&summary.covered, &summary.selected, &summary.elsewhere].map(|names| names.iter().cloned().collect());
    let mut coverage = Coverage {
        covered,
        selected,
        elsewhere,
        lacks_quorum: !summary.is_fork_absence_confirmed,
        ..Coverage::default()
    };
    for row in &summary.incomplete {
        let span = MissingSpan { reason: row.reason.as_str().to_owned(), times_ns: row.from..=row.to };
        coverage.incomplete.entry(row.robot.to_string()).or_default().push(span);
    }
    Ok(audit.finish(&coverage))
}
