//! The warnings of an evaluated selection.

use cbb_format::{SourceDescription, SourceGuarantee, SourceTimeBasis};
use cbb_warning::{Warning, WarningKind, format_count, format_names};

use crate::verdicts::is_delivering_relay;
use crate::{AnswerSummary, EvidenceHeader, RegistryGap, format_time};

/// A list of warnings must fit in a response header.
const MAX_NAMED_GAPS: usize = 4;

impl EvidenceHeader {
    /// Returns a warning for each thing that the recorder could not confirm. Searches and explanations have them too.
    pub fn list_warnings(&self) -> Vec<Warning> {
        let warnings = [
            (!self.is_registry_confirmed).then(Warning::from_unconfirmed_registry),
            (!self.is_fork_absence_confirmed).then(Warning::from_unconfirmed_fork_absence),
            describe_unreadable_payloads(&self.unreadable_payload_robots),
        ];
        let gaps =
            self.registry_gaps.iter().take(MAX_NAMED_GAPS).map(|gap| describe_gap(gap, self.is_registry_confirmed));
        warnings.into_iter().flatten().chain(gaps).collect()
    }
}

pub(crate) fn describe_unreadable_payloads(robots: &[String]) -> Option<Warning> {
    let label = "The replicas did not serve the deferred payloads that may be saved of these robots";
    Warning::from_names(WarningKind::PayloadsUnavailable, label, robots)
}

fn describe_gap(gap: &RegistryGap, is_earlier: bool) -> Warning {
    let from = gap.from.map_or_else(|| "an unknown time".to_owned(), format_time);
    let to = gap.to.map(|time| format!(" to {}", format_time(time))).unwrap_or_default();
    let (kind, effect) = match is_earlier {
        true => (WarningKind::EarlierRegistryGap, "count only if an operator has repeated them"),
        false => (WarningKind::RegistryGap, "can be missing"),
    };
    let id = gap.id;
    Warning::new(
        kind,
        format!(
            "The recorder has lost its changes from {from}{to} in gap {id}, so robots and revocations of that time {effect}."
        ),
    )
}

/// Returns the warning about the requested `types` that no stored event has, if there are any.
pub fn describe_unknown_types(types: &[String]) -> Option<Warning> {
    Warning::from_names(WarningKind::UnknownType, "No stored event has this type", types)
}

/// Returns the warning about the suspended `robots` of an answer, if there are any.
pub fn describe_suspended_robots(robots: &[impl AsRef<str>]) -> Option<Warning> {
    let label =
        "These robots are not covered, because they were suspended, and only the operator attests that they were off";
    Warning::from_names(WarningKind::RobotsSuspended, label, robots)
}

/// Returns the warning of an answer whose `is_order_confirmed` is false.
pub(crate) fn describe_unconfirmed_order() -> Warning {
    let message = "A logical clock is out of range, so order through omitted events is not guaranteed.";
    Warning::new(WarningKind::OrderUnconfirmed, message)
}

/// Returns the warnings of `summary` that do not depend on the order of the events.
pub(crate) fn list_answer_warnings(header: &EvidenceHeader, summary: &AnswerSummary) -> Vec<Warning> {
    let mut warnings = Vec::from_iter(describe_incomplete_robots(summary));
    warnings.extend(header.list_warnings());
    if !header.path.is_empty() {
        let message = "This is the proof of a path. It has no window, and covers no robot.";
        warnings.push(Warning::new(WarningKind::PathWithoutCoverage, message));
    } else if summary.covered.is_empty() && summary.incomplete.is_empty() && summary.suspended.is_empty() {
        warnings.push(Warning::from_empty_selection());
    }
    let is_omitted = |robot: &&String| summary.selected.binary_search(robot).is_err();
    let omitted_robots = Vec::from_iter(summary.unlocated.iter().filter(is_omitted));
    let label = "The bundle leaves out these robots, and does not show that they were outside the area";
    warnings.extend(Warning::from_names(WarningKind::UnlocatedRobotsOmitted, label, &omitted_robots));
    warnings.extend(describe_suspended_robots(&summary.suspended));
    warnings.extend(describe_unknown_types(&summary.unknown_types));
    let label = "Not at this site during the window";
    warnings.extend(Warning::from_names(WarningKind::NotInSite, label, &summary.not_in_site));
    if summary.omitted_context_count > 0 {
        let message = format!(
            "The answer leaves out the cited event of {}, which only the recorder attests. \
             The option --all-context includes those events.",
            format_count(summary.omitted_context_count as u64, "resolved citation")
        );
        warnings.push(Warning::new(WarningKind::ContextOmitted, message));
    }
    warnings.extend(list_source_warnings(summary));
    warnings
}

/// Returns what the coverage and the intervals of `summary` rest on, where that is less than a signed watermark of
/// sources that stamp their own events.
fn list_source_warnings(summary: &AnswerSummary) -> impl Iterator<Item = Warning> {
    let list_sources = |predicate: fn(&SourceDescription) -> bool| {
        let sources =
            summary.sources.iter().flat_map(|(robot, sources)| sources.iter().map(move |source| (robot, source)));
        Vec::from_iter(sources.filter(|(_, source)| predicate(source)))
    };
    let list_names = |sources: &[(&String, &SourceDescription)]| {
        Vec::from_iter(sources.iter().map(|(robot, source)| format!("{} of {robot}", source.name)))
    };
    let mut closed_inputs = list_sources(|source| source.guarantee == SourceGuarantee::Closed);
    closed_inputs.retain(|(robot, _)| summary.coverage_final.contains_key(*robot));
    let mut open_robots =
        Vec::from_iter(summary.coverage_final.iter().filter(|finality| !finality.1).map(|finality| finality.0));
    open_robots.retain(|robot| closed_inputs.iter().all(|(other_robot, _)| other_robot != robot));
    // The note on delivered messages explains these robots.
    open_robots
        .retain(|robot| !summary.sources.get(*robot).is_some_and(|sources| sources.iter().any(is_delivering_relay)));
    let absent_robots = Vec::from_iter(open_robots.extract_if(.., |robot| summary.elsewhere.contains(robot)));
    let delivering = list_sources(|source| source.guarantee == SourceGuarantee::Delivered);
    let receiving = list_sources(|source| source.time_basis == SourceTimeBasis::Receipt);
    let transits_ms = receiving.iter().map(|(_, source)| source.max_transit_ms).collect::<Option<Vec<_>>>();
    let transit = match transits_ms.into_iter().flatten().max() {
        Some(transit_ms) => format!("up to {transit_ms} ms earlier"),
        None => "earlier".to_owned(),
    };
    let warnings = [
        Warning::from_names(
            WarningKind::CoverageNotFinal,
            "The coverage of these robots is not final, because they signed no watermark and can still declare a loss",
            &open_robots,
        ),
        Warning::from_names(
            WarningKind::CoverageNotFinal,
            "The coverage is not final, because these inputs were closed, and the return of one declares a loss since then",
            &list_names(&closed_inputs),
        ),
        Warning::from_names(
            WarningKind::CoverageNotFinal,
            "These robots can still turn out to be in the area, because they signed no pose or no watermark after the window",
            &absent_robots,
        ),
        Warning::from_names(
            WarningKind::CoverageOfDeliveredMessages,
            "These sources vouch only for the messages that reached them, so the last messages of a sporadic topic can be lost",
            &list_names(&delivering),
        ),
        Warning::from_names(
            WarningKind::DatedByReceipt,
            &format!(
                "These sources date an event by the receipt of its message, and the event can have happened {transit}"
            ),
            &list_names(&receiving),
        ),
    ];
    warnings.into_iter().flatten()
}

fn describe_incomplete_robots(summary: &AnswerSummary) -> Option<Warning> {
    let mut robots = Vec::from_iter(summary.incomplete.iter().map(|span| &span.robot));
    robots.dedup();
    (!robots.is_empty()).then(|| {
        let count = format_count(robots.len() as u64, "robot");
        let message = format!("The record of {count} is incomplete: {}.", format_names(&robots));
        Warning::new(WarningKind::RobotsIncomplete, message)
    })
}
