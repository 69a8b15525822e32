//! What differs between two answers: events, coverage and findings.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::{Hash, StreamClass};
use serde::Serialize;
use serde_json::{Value, json};

use crate::{Answer, AnswerSummary, Event, Placement, format_time};

/// Something that only one answer has, or that the two describe differently.
#[derive(Clone, Debug, Serialize)]
pub struct Change {
    /// `added`, `removed` or `changed`, from the first answer to the second.
    pub change: &'static str,
    /// The name of the robot or the field.
    pub name: String,
    /// The value in the first answer, or null.
    pub before: Value,
    /// The value in the second answer, or null.
    pub after: Value,
}

/// An event that only one answer lists, or that the two describe differently.
#[derive(Clone, Debug, Serialize)]
pub struct EventChange {
    /// `added`, `removed` or `changed`, from the first answer to the second.
    pub change: &'static str,
    /// The robot's name.
    pub robot: String,
    /// The position in the chain.
    pub sequence: u64,
    /// The hash, in the first answer that has the event.
    pub hash: Hash,
    /// The event type.
    #[serde(rename = "type")]
    pub event_type: String,
    /// Why the other answer does not list the event: `context`, `outside_selection`, `incomplete`,
    /// `out_of_service`, `after_export`, `unsealed`, `fork` or `unexplained`. `None` for a changed event.
    pub reason: Option<&'static str>,
    /// The fields that differ.
    pub fields: Vec<Change>,
    /// Whether the two answers cannot both be a true record.
    #[serde(rename = "contradiction")]
    pub is_contradiction: bool,
}

/// The changes from a first answer to a second.
#[derive(Clone, Debug, Serialize)]
pub struct Difference {
    /// The fields of the question, and the confirmations of the recorder.
    pub selection: Vec<Change>,
    /// One element per robot.
    pub coverage: Vec<Change>,
    /// One element per finding, named by its robot.
    pub findings: Vec<Change>,
    /// The number of events that both list alike.
    pub unchanged_event_count: usize,
    /// The number of `events` that are contradictions.
    pub contradiction_count: usize,
    /// Contradictions first. Otherwise in the order of the first answer, then of the second.
    pub events: Vec<EventChange>,
}

impl Difference {
    /// Compares two answers, which were exported at `export_times`.
    pub fn new(first: &Answer, second: &Answer, export_times: [i64; 2]) -> Self {
        let (mut events, mut unchanged_event_count) = (Vec::new(), 0);
        for event in first.loaded_events() {
            match find_counterpart(event, first, second) {
                // Also entries that neither answer lists must agree.
                Some(other) if other.hash() != event.hash() || (event.is_listed() && other.is_listed()) => {
                    let change = compare_events(event, other);
                    unchanged_event_count += usize::from(change.is_none());
                    events.extend(change);
                }
                _ => events
                    .extend(event.is_listed().then(|| describe_absence("removed", event, second, export_times[1]))),
            }
        }
        for event in second.events() {
            if find_counterpart(event, second, first)
                .is_none_or(|counterpart| counterpart.hash() == event.hash() && !counterpart.is_listed())
            {
                events.push(describe_absence("added", event, first, export_times[0]));
            }
        }
        events.sort_by_key(|event| !event.is_contradiction);
        let summaries = [first, second].map(Answer::get_summary);
        Self {
            selection: compare_maps([first, second].map(describe_selection), String::clone),
            coverage: compare_maps(summaries.map(describe_coverage), String::clone),
            findings: compare_maps(summaries.map(describe_findings), |(robot, _)| robot.clone()),
            unchanged_event_count,
            contradiction_count: events.iter().filter(|event| event.is_contradiction).count(),
            events,
        }
    }

    /// Returns whether nothing differs.
    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
            && [&self.selection, &self.coverage, &self.findings].iter().all(|changes| changes.is_empty())
    }
}

/// Returns the entry of `other` that is `event` of `own`, or else one that takes its position
/// and that `own` lacks. An unsealed entry takes no position, since a power cut frees it.
fn find_counterpart<'a>(event: Event<'_>, own: &Answer, other: &'a Answer) -> Option<Event<'a>> {
    let mut candidates = other.find_events(event.robot(), event.sequence());
    candidates.retain(|candidate| candidate.chain() == event.chain());
    let same = candidates.iter().filter(|candidate| candidate.hash() == event.hash());
    same.max_by_key(|candidate| candidate.is_listed()).copied().or_else(|| {
        let own_events = own.find_events(event.robot(), event.sequence());
        let is_rival = |event: &Event<'_>| is_sealed(*event) && own_events.iter().all(|own| own.hash() != event.hash());
        candidates.iter().copied().find(is_rival).filter(|_| is_sealed(event))
    })
}

fn is_sealed(event: Event<'_>) -> bool {
    event.get_class() == StreamClass::Sealed
}

fn create_change(change: &'static str, event: Event<'_>) -> EventChange {
    EventChange {
        change,
        robot: event.robot().into(),
        sequence: event.sequence(),
        hash: event.hash(),
        event_type: event.event_type().into(),
        reason: None,
        fields: Vec::new(),
        is_contradiction: false,
    }
}

fn compare_events(first: Event<'_>, second: Event<'_>) -> Option<EventChange> {
    let mut fields = Vec::new();
    macro_rules! compare_fields {
        ($($name:literal => $get:expr),* $(,)?) => {$(
            let (before, after) = ($get(&first), $get(&second));
            if before != after {
                fields.push(Change { change: "changed", name: $name.into(), before: json!(before), after: json!(after) });
            }
        )*};
    }
    compare_fields! {
        "hash" => Event::hash,
        "type" => Event::event_type,
        "redacted" => Event::is_redacted,
        "payload_deferred" => Event::is_payload_deferred,
        "context" => Event::is_context,
        "saved" => Event::is_saved,
        "forked" => Event::is_forked,
        "unsealed" => Event::is_unsealed,
        "after_revocation" => Event::is_after_revocation,
        "citations" => |event: &Event<'_>| Vec::from_iter(event.citations().map(|citation| citation.status)),
        "time_basis" => Event::time_basis,
    }
    if first.interval() != second.interval() {
        compare_fields! {
            "earliest" => |event: &Event<'_>| format_time(event.interval().earliest),
            "latest" => |event: &Event<'_>| format_time(event.interval().latest),
        }
    }
    let is_contradiction =
        first.hash() != second.hash() || first.proven_interval().intersect(second.proven_interval()).is_empty();
    (!fields.is_empty()).then(|| EventChange { fields, is_contradiction, ..create_change("changed", first) })
}

/// Describes `event`, which `other` does not list.
fn describe_absence(change: &'static str, event: Event<'_>, other: &Answer, exported_at: i64) -> EventChange {
    let (selection, summary, interval) = (&other.get_header().selection, other.get_summary(), event.interval());
    let has_robot = |names: &[String]| names.binary_search_by(|name| name.as_str().cmp(event.robot())).is_ok();
    let is_missing = || {
        let mut spans = summary.incomplete.iter().filter(|span| span.robot == event.robot());
        spans.any(|span| span.from <= interval.latest && interval.earliest <= span.to)
    };
    let is_suspended = || {
        let mut spans = summary.suspensions.iter().filter(|span| span.robot == event.robot());
        spans.any(|span| span.from <= interval.latest && interval.earliest <= span.to)
    };
    // An answer that leaves out a robot altogether, or calls it elsewhere, also makes a claim.
    let is_in_area = selection.near.is_none()
        && (selection.zones.is_empty() || selection.zones.iter().any(|zone| Some(zone.as_str()) == event.zone()));
    let was_in_service = |placement: &Placement| {
        placement.from <= interval.earliest && placement.to.is_none_or(|to| interval.latest < to)
    };
    let placements = &event.robot_record().placements;
    let must_be_selected = is_in_area
        && summary.is_registry_confirmed
        && selection.accepts_robot(event.robot())
        && !has_robot(&summary.unlocated);
    // If `other` holds the entry, its own time bounds have put it outside the window.
    let is_selected = (has_robot(&summary.selected) || must_be_selected)
        && other
            .find_events(event.robot(), event.sequence())
            .iter()
            .all(|other_event| other_event.hash() != event.hash())
        && (selection.from <= interval.earliest && interval.latest <= selection.to)
        && event.robot_record().iter_sites(interval).all(|site| site == selection.site);
    let reason = match () {
        () if selection.accepts_type(event.event_type()) && is_missing() => "incomplete",
        () if selection.accepts_type(event.event_type()) && is_suspended() => "suspended",
        () if !selection.accepts_type(event.event_type()) || !is_selected => {
            if event.is_context() {
                "context"
            } else {
                "outside_selection"
            }
        }
        () if !placements.iter().any(was_in_service) => "out_of_service",
        // The robot came to the site after `other` had read the registry.
        () if placements.iter().any(|placement| was_in_service(placement) && placement.from >= exported_at) => {
            "after_export"
        }
        () if !is_sealed(event) => "unsealed",
        () if event.is_forked() => "fork",
        () => "unexplained",
    };
    EventChange { reason: Some(reason), is_contradiction: reason == "unexplained", ..create_change(change, event) }
}

fn compare_maps<K: Ord>([first, second]: [BTreeMap<K, Value>; 2], get_name: impl Fn(&K) -> String) -> Vec<Change> {
    let compare = |key: &K| {
        let (before, after) = (first.get(key), second.get(key));
        let change = match (before, after) {
            _ if before == after => return None,
            (None, _) => "added",
            (_, None) => "removed",
            _ => "changed",
        };
        Some(Change { change, name: get_name(key), before: json!(before), after: json!(after) })
    };
    BTreeSet::from_iter(first.keys().chain(second.keys())).into_iter().filter_map(compare).collect()
}

fn describe_selection(answer: &Answer) -> BTreeMap<String, Value> {
    let (selection, summary) = (&answer.get_header().selection, answer.get_summary());
    let sort_names = |names: &[String]| json!(BTreeSet::from_iter(names));
    let fields = [
        ("site", json!(selection.site)),
        ("from", json!(format_time(selection.from))),
        ("to", json!(format_time(selection.to))),
        ("zones", sort_names(&selection.zones)),
        ("near", json!(selection.near)),
        ("robots", sort_names(&selection.robots)),
        ("types", sort_names(&selection.types)),
        ("include_system", json!(selection.include_system)),
        ("include_all_context", json!(selection.include_all_context)),
        ("registry_confirmed", json!(summary.is_registry_confirmed)),
        ("fork_absence_confirmed", json!(summary.is_fork_absence_confirmed)),
        ("order_confirmed", json!(summary.is_order_confirmed)),
    ];
    fields.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

/// Returns each robot's `status`, `location` and missing `spans`.
fn describe_coverage(summary: &AnswerSummary) -> BTreeMap<String, Value> {
    let mut spans =
        BTreeMap::from_iter(summary.covered.iter().chain(&summary.suspended).map(|robot| (robot, Vec::new())));
    for span in &summary.incomplete {
        let [from, to] = [span.from, span.to].map(format_time);
        spans.entry(&span.robot).or_default().push(json!({"reason": span.reason, "from": from, "to": to}));
    }
    let describe = |(robot, spans): (&String, Vec<Value>)| {
        let lists =
            [("unlocated", &summary.unlocated), ("selected", &summary.selected), ("elsewhere", &summary.elsewhere)];
        let location = lists.iter().find(|(_, names)| names.binary_search(robot).is_ok()).map(|(name, _)| name);
        let statuses = [("covered", &summary.covered), ("suspended", &summary.suspended)];
        let status = statuses.iter().find(|(_, names)| names.binary_search(robot).is_ok());
        let status = status.map_or("incomplete", |(name, _)| name);
        (robot.clone(), json!({"status": status, "location": location, "spans": spans}))
    };
    spans.into_iter().map(describe).collect()
}

/// Returns the findings by their robot and by what they concern. One that an evaluation found has no id.
fn describe_findings(summary: &AnswerSummary) -> BTreeMap<(String, String), Value> {
    let describe = |finding: &crate::FindingRecord| {
        let subject = json!([finding.kind, finding.chain, finding.sequence, finding.other_robot, finding.id]);
        ((finding.robot.clone(), subject.to_string()), json!(finding))
    };
    summary.findings.iter().map(describe).collect()
}
