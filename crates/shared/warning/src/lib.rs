//! The warnings of an answer, and the decision whether the answer is complete.
//!
//! The code that evaluates an answer creates its list of [`Warning`]s. The command, Python, the page
//! and the report print that list, and have no conditions of their own. `docs/queries.md` lists the kinds.

use serde::{Deserialize, Serialize};

/// The most names that [`format_names`] lists. A list of warnings must fit in a response header.
const MAX_LISTED_NAMES: usize = 5;
const MAX_NAME_CHARACTERS: usize = 64;

/// What a warning means for its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// The answer can lack something that was asked for.
    Incomplete,
    /// The answer lacks nothing, but the question is probably mistaken or a statement is weaker than it looks.
    Caution,
    /// The answer can be relied on.
    Note,
}

/// The cause of a warning. The serialized names are stable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WarningKind {
    /// A robot has a missing span.
    RobotsIncomplete,
    /// In a search: a robot has sealed nothing after the range, as in every range up to the present.
    RobotsNotSealed,
    /// The registry can be outdated.
    RegistryUnconfirmed,
    /// A rollback or a restore has lost changes of the registry in the answer's period.
    RegistryGap,
    /// Too few replicas answered to rule out a saved fork.
    ForkAbsenceUnconfirmed,
    /// A version 1 bundle leaves out a robot that can have been in the area.
    /// Or a search of an area omits an event whose location is unknown.
    UnlocatedRobotsOmitted,
    /// The bundle is the proof of a path, and has no window.
    PathWithoutCoverage,
    /// A search names a robot or a type of which a bundle has only context.
    OutsideBundle,
    /// A search ended before it had read its range.
    TimedOut,
    /// A search could not evaluate a field condition on some payloads.
    PayloadsUndecodable,
    /// Deferred payloads that may be saved could not be read.
    PayloadsUnavailable,
    /// An explanation did not read every entry that could lead to its event.
    AncestryIncomplete,
    /// A node did not answer, and can hold a part of the list.
    NodesUnavailable,
    /// Further findings of one kind are not recorded.
    FindingLimitReached,
    /// The exported bundle does not verify with the cluster's trust root.
    BundleUnverifiable,
    /// The transparency log did not answer, so the exported bundle can lack proofs that the log has.
    LogProofsUnavailable,
    /// The node is of a release that states no warnings.
    WarningsUnavailable,
    /// No robot of the selection was at the site.
    NoRobots,
    /// A named robot was not at the site.
    NotInSite,
    /// No stored event has a named type.
    UnknownType,
    /// No searched payload has the field of a condition.
    UnknownField,
    /// In every searched payload, a field has another type than the value of its condition.
    IncomparableField,
    /// The order through omitted events is in doubt.
    OrderUnconfirmed,
    /// A path shows the order of recording, from which the order of the events can differ.
    RecordingOrderOnly,
    /// Signed sequence numbers order two steps of a path, and hashes do not.
    PathHasOmissions,
    /// An event can be on the other side of a time that the answer compares it with.
    TimeUncertain,
    /// Cited events are left out.
    ContextOmitted,
    /// A covered robot signs no watermarks, and can still declare a loss in the window.
    CoverageNotFinal,
    /// A relay vouches only for the messages that reached it.
    CoverageOfDeliveredMessages,
    /// A relay dates its events by their receipt.
    DatedByReceipt,
    /// A robot was out of service, which only the operator attests.
    RobotsSuspended,
    /// A rollback or a restore has lost changes of the registry before the answer's period.
    EarlierRegistryGap,
    /// A robot that the selection does not name can lack events, and those can name a selected robot as a subject.
    ObserversIncomplete,
    /// A kind of a later release. The warning's severity and message still apply.
    #[serde(other)]
    Other,
}

impl WarningKind {
    fn get_severity(self) -> Severity {
        match self {
            Self::RobotsIncomplete
            | Self::RobotsNotSealed
            | Self::RegistryUnconfirmed
            | Self::RegistryGap
            | Self::ForkAbsenceUnconfirmed
            | Self::UnlocatedRobotsOmitted
            | Self::PathWithoutCoverage
            | Self::OutsideBundle
            | Self::TimedOut
            | Self::PayloadsUndecodable
            | Self::PayloadsUnavailable
            | Self::AncestryIncomplete
            | Self::NodesUnavailable
            | Self::FindingLimitReached
            | Self::BundleUnverifiable
            | Self::LogProofsUnavailable
            | Self::WarningsUnavailable
            | Self::Other => Severity::Incomplete,
            Self::NoRobots
            | Self::NotInSite
            | Self::UnknownType
            | Self::UnknownField
            | Self::IncomparableField
            | Self::OrderUnconfirmed
            | Self::RecordingOrderOnly
            | Self::PathHasOmissions
            | Self::EarlierRegistryGap
            | Self::ObserversIncomplete
            | Self::TimeUncertain => Severity::Caution,
            Self::ContextOmitted
            | Self::RobotsSuspended
            | Self::CoverageNotFinal
            | Self::CoverageOfDeliveredMessages
            | Self::DatedByReceipt => Severity::Note,
        }
    }
}

/// One qualification of an answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    /// The cause, for programs.
    pub kind: WarningKind,
    /// What the warning means for the answer.
    pub severity: Severity,
    /// Complete sentences, for people. They can contain recorded names.
    pub message: String,
}

impl Warning {
    /// Creates a warning with the severity of `kind`.
    pub fn new(kind: WarningKind, message: impl Into<String>) -> Self {
        Self { kind, severity: kind.get_severity(), message: message.into() }
    }

    /// Returns the warning `"{label}: {names}."`, unless `names` is empty.
    pub fn from_names(kind: WarningKind, label: &str, names: &[impl AsRef<str>]) -> Option<Self> {
        (!names.is_empty()).then(|| Self::new(kind, format!("{label}: {}.", format_names(names))))
    }

    /// Returns the warning of every answer that rests on an unconfirmed registry.
    pub fn from_unconfirmed_registry() -> Self {
        let message = "The recorder could not confirm that its registry is current, so its list of robots \
                       and the rest of this answer can be outdated.";
        Self::new(WarningKind::RegistryUnconfirmed, message)
    }

    /// Returns the warning of every answer for which a shard had no quorum.
    pub fn from_unconfirmed_fork_absence() -> Self {
        Self::new(WarningKind::ForkAbsenceUnconfirmed, "Too few replicas answered to rule out an unknown fork.")
    }

    /// Returns the warning of a bundle that does not verify because of `cause`.
    pub fn from_unverifiable_bundle(cause: &str) -> Self {
        let message = format!(
            "The bundle does not verify with the cluster's trust root: {cause}. Check `cbb log status`, and export again."
        );
        Self::new(WarningKind::BundleUnverifiable, message)
    }

    /// Returns the warning of a bundle for which a request to the transparency log has failed because of `cause`.
    pub fn from_unavailable_proofs(cause: &str) -> Self {
        let message = format!(
            "The bundle can lack its proofs from the transparency log: {cause}. Check `cbb log status`, and export again."
        );
        Self::new(WarningKind::LogProofsUnavailable, message)
    }

    /// Returns the warning of every answer whose selection has no robot.
    pub fn from_empty_selection() -> Self {
        let message = "No robot of this question was at the site during the window. Check the date.";
        Self::new(WarningKind::NoRobots, message)
    }
}

/// Returns whether the answer that has `warnings` is known to lack nothing.
pub fn is_complete(warnings: &[Warning]) -> bool {
    warnings.iter().all(|warning| matches!(warning.severity, Severity::Caution | Severity::Note))
}

/// Returns the list that stands for an absent one. An absent list must not read as an empty one.
pub fn create_unavailable_list() -> Vec<Warning> {
    let message = "The node is of an earlier release and states no warnings, so this answer can be incomplete.";
    vec![Warning::new(WarningKind::WarningsUnavailable, message)]
}

/// Returns the first few of `names` and the number of the others, as in `a, b, c, d, e and 2 more`.
pub fn format_names(names: &[impl AsRef<str>]) -> String {
    let shorten_name = |name: &str| match name.char_indices().nth(MAX_NAME_CHARACTERS) {
        Some((end, _)) => format!("{}…", &name[..end]),
        None => name.to_owned(),
    };
    let listed = Vec::from_iter(names.iter().take(MAX_LISTED_NAMES).map(|name| shorten_name(name.as_ref())));
    match names.len() - listed.len() {
        0 => listed.join(", "),
        other_count => format!("{} and {other_count} more", listed.join(", ")),
    }
}

/// Returns `count` with `noun`, as in `1 robot` and `2 robots`.
pub fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kind_of_a_later_release_keeps_its_severity() {
        for (severity, expected) in [("incomplete", false), ("caution", true), ("note", true)] {
            let json = serde_json::json!([{"kind": "added_later", "severity": severity, "message": "Text."}]);
            assert_eq!(is_complete(&serde_json::from_value::<Vec<Warning>>(json).unwrap()), expected, "{severity}");
        }
        assert!(is_complete(&[]) && !is_complete(&create_unavailable_list()));
    }

    #[test]
    fn list_of_names_has_a_bounded_length() {
        assert_eq!(format_names(&["a", "b"]), "a, b");
        let text = format_names(&vec!["é".repeat(1000); 10_000]);
        assert!(text.ends_with("é… and 9995 more") && text.len() < 1000, "{text}");
    }
}
