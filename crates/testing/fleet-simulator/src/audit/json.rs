//! Audits the events and the coverage of JSON responses.

use std::collections::BTreeSet;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD;
use cbb_api::query::{EventRow, IncompleteRow};
use cbb_format::system::is_system_type;
use serde::Deserialize;

use super::answer::{AnswerAudit, ListedCitation, ListedEvent};
use super::coverage::{Coverage, MissingSpan};
use super::violation::AuditResult;
use crate::audit::context::{AuditContext, Listings};

/// Why a response could not be read.
pub type ParseError = Box<dyn std::error::Error>;

/// The first line of a `jsonl` response.
#[derive(Deserialize)]
struct SummaryLine {
    summary: Summary,
}

#[derive(Deserialize)]
struct Summary {
    fork_absence_confirmed: bool,
    covered: BTreeSet<String>,
    selected: BTreeSet<String>,
    elsewhere: BTreeSet<String>,
    incomplete: Vec<IncompleteRow>,
}

/// Returns an RFC 3339 time in nanoseconds.
pub fn parse_time_ns(text: &str) -> Result<i64, ParseError> {
    Ok(text.parse::<jiff::Timestamp>()?.as_nanosecond().try_into()?)
}

/// Passes `row` to `audit`. With `is_context`, its citations need not have been looked up.
fn check_row(audit: &mut AnswerAudit, row: &EventRow, is_context: bool) -> Result<(), ParseError> {
    let payload = row.payload_base64.as_ref().map(|text| STANDARD.decode(text)).transpose()?;
    let citations = row.citations.iter().map(|citation| ListedCitation {
        robot: citation.robot.as_deref(),
        sequence: citation.sequence,
        status: &citation.status,
    });
    audit.check_event(&ListedEvent {
        robot: &row.robot,
        chain: row.chain.parse()?,
        boot: row.boot.try_into()?,
        sequence: row.sequence,
        event_type: &row.event_type,
        zone: row.zone.as_deref().unwrap_or_default(),
        payload: payload.as_deref(),
        interval_ns: parse_time_ns(&row.earliest)?..=parse_time_ns(&row.latest)?,
        // JSON has no proven bounds.
        proven_interval_ns: i64::MIN..=i64::MAX,
        is_context,
        citations: citations.collect(),
    });
    Ok(())
}

/// Checks the contents and the order of the `rows` of a search or an explanation. Like context, they
/// need not have their citations looked up, but each needs its payload.
pub fn audit_rows(context: AuditContext, rows: &[EventRow]) -> Result<(Listings, AuditResult), ParseError> {
    let mut audit = AnswerAudit::new(context);
    for row in rows.iter().filter(|row| !is_system_type(&row.event_type)) {
        check_row(&mut audit, row, row.payload_base64.is_some())?;
    }
    Ok(audit.check_order())
}

/// Compares the `jsonl` response to a query with the truth.
pub fn audit_query(context: AuditContext, body: &[u8]) -> Result<AuditResult, ParseError> {
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let Summary { covered, selected, elsewhere, incomplete, fork_absence_confirmed } =
        SummaryLine::deserialize(&mut deserializer)?.summary;
    let mut coverage =
        Coverage { covered, selected, elsewhere, lacks_quorum: !fork_absence_confirmed, ..Coverage::default() };
    for row in incomplete {
        let span = MissingSpan { reason: row.reason, times_ns: parse_time_ns(&row.from)?..=parse_time_ns(&row.to)? };
        coverage.incomplete.entry(row.robot).or_default().push(span);
    }
    let mut audit = AnswerAudit::new(context);
    for row in deserializer.into_iter::<EventRow>() {
        let row = row?;
        check_row(&mut audit, &row, row.context)?;
    }
    Ok(audit.finish(&coverage))
}
