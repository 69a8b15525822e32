//! What an authentic bundle proves, what the recorder only attests, and what is missing.

use serde::Serialize;

use super::deadline::LATE_WITNESS_NS;
use super::{FirstVersionStatus, RangeStatus, RosterStatus, VerifiedBundle};
use crate::{BundleVersion, CitationStatus, Event, Reason, TimeBasis, format_time};

/// The number of robots that one statement names.
const MAX_NAMED_ROBOTS: usize = 5;

/// One fact about a bundle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Statement {
    /// A stable name for programs.
    pub code: &'static str,
    /// The fact in plain words.
    pub text: String,
}

/// The conclusions from a [`VerifiedBundle`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// What follows from hashes and signatures.
    pub proven: Vec<Statement>,
    /// What only the recorder's signature supports.
    pub attested: Vec<Statement>,
    /// What the operator could have rewritten, given the robots' keys.
    pub unwitnessed: Vec<Statement>,
    /// What the bundle does not hold.
    pub missing: Vec<Statement>,
}

impl VerifiedBundle {
    /// Draws the conclusions.
    pub fn create_report(&self) -> Report {
        let mut report = Report::default();
        report.describe_events(self);
        if self.answer.get_header().path.is_empty() {
            report.describe_coverage(self);
            report.describe_roster(self.roster.as_ref(), self.answer.get_header().selection.to);
        } else {
            add(&mut report.attested, "names", "Each chain belongs to the robot that the bundle names.".to_owned());
        }
        report.describe_ranges(&self.ranges);
        self.first_version.iter().for_each(|status| report.describe_first_version(status));
        report
    }
}

fn add(statements: &mut Vec<Statement>, code: &'static str, text: String) {
    statements.push(Statement { code, text });
}

/// Adds "`text`: `count`." unless `count` is 0.
fn add_count(statements: &mut Vec<Statement>, code: &'static str, text: &str, count: usize) {
    if count > 0 {
        add(statements, code, format!("{text}: {count}."));
    }
}

fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Names the first few robots of `ranges`, which are sorted by robot.
fn name_robots(ranges: &[&RangeStatus]) -> String {
    let mut names: Vec<&str> = ranges.iter().map(|range| range.robot.as_str()).collect();
    names.dedup();
    format_names(&names)
}

/// Lists the first few of `names`.
fn format_names(names: &[&str]) -> String {
    let shown = names[..names.len().min(MAX_NAMED_ROBOTS)].join(", ");
    match names.len().saturating_sub(MAX_NAMED_ROBOTS) {
        0 => shown,
        other_count => format!("{shown} and {other_count} more"),
    }
}

/// Counts over the listed events.
#[derive(Default)]
struct EventCounts {
    unsealed: usize,
    after_revocation: usize,
    unsaved: usize,
    redacted: usize,
    deferred: usize,
    observed: usize,
    wall_clock: usize,
    excerpts: usize,
    resolved: usize,
    matched_by_bridge: usize,
    omitted_targets: usize,
    pending: usize,
    expired: usize,
    lost: usize,
    mismatched: usize,
}

impl EventCounts {
    fn add_event(mut self, event: Event<'_>) -> Self {
        self.unsealed += usize::from(event.is_unsealed());
        self.after_revocation += usize::from(event.is_after_revocation());
        self.unsaved += usize::from(!event.is_saved());
        self.redacted += usize::from(event.is_redacted());
        self.deferred += usize::from(event.is_payload_deferred());
        self.observed += usize::from(event.get_vehicle().is_some());
        self.wall_clock += usize::from(event.time_basis() == TimeBasis::WallClock);
        self.excerpts += usize::from(event.time_basis() == TimeBasis::Attested);
        for citation in event.citations() {
            match citation.target.map_or(citation.status, |_| CitationStatus::Resolved) {
                CitationStatus::Resolved if event.get_vehicle().is_some() => self.matched_by_bridge += 1,
                CitationStatus::Resolved if citation.target.is_none() => self.omitted_targets += 1,
                CitationStatus::Resolved => self.resolved += 1,
                CitationStatus::Pending => self.pending += 1,
                CitationStatus::Expired => self.expired += 1,
                CitationStatus::LostTail => self.lost += 1,
                CitationStatus::Mismatch => self.mismatched += 1,
                CitationStatus::Unchecked => {}
            }
        }
        self
    }
}

impl Report {
    fn describe_events(&mut self, bundle: &VerifiedBundle) {
        let answer = &bundle.answer;
        let counts = answer.iter_by_chain().fold(EventCounts::default(), EventCounts::add_event);
        let signed_count = answer.len() - counts.unsealed - counts.excerpts;
        add(
            &mut self.proven,
            "unaltered",
            "No byte of the bundle has changed since the recorder signed it.".to_owned(),
        );
        add_count(
            &mut self.proven,
            "signed_events",
            "Events that are exactly as their robots signed them, in each robot's own order",
            signed_count,
        );
        add_count(
            &mut self.proven,
            "resolved_citations",
            "Citations that prove by hash that one event came after another",
            counts.resolved,
        );
        if let (Some(first), Some(last)) = (answer.events().next(), answer.events().next_back())
            && !answer.get_header().path.is_empty()
        {
            let is_delayed = answer.events().nth_back(1).is_some_and(|previous| last.can_predate(&previous));
            let verb = if is_delayed { "was recorded" } else { "happened" };
            let [first, last] =
                [first, last].map(|event| format!("{}:{} ({})", event.robot(), event.sequence(), event.event_type()));
            add(
                &mut self.proven,
                "path",
                format!("{first} {verb} before {last}, by a hash path of {}.", format_count(answer.len(), "event")),
            );
        }

        let attested = &mut self.attested;
        add(attested, "time", "Times rest on the recorder's clocks, and between anchors on the robots' monotonic clocks. Only hashes prove order.".to_owned());
        add_count(
            attested,
            "wall_clock",
            "Events whose time rests on the robot's own wall clock, because their boot has no anchor",
            counts.wall_clock,
        );
        add_count(
            attested,
            "excerpts",
            "Context events that the citing event's hash authenticates, but whose time the recorder states",
            counts.excerpts,
        );
        add_count(
            attested,
            "omitted_targets",
            "Citations that the recorder found to match events which the bundle leaves out",
            counts.omitted_targets,
        );
        add_count(
            attested,
            "holes",
            "Incomplete robots whose stored entries are not in the bundle, because the recorder states that those are elsewhere",
            match answer.header.version {
                BundleVersion::V1 => answer.header.attested_holes.len(),
                _ => answer
                    .robots
                    .iter()
                    .flat_map(|robot| &robot.presence)
                    .filter(|presence| !presence.holes.is_empty())
                    .count(),
            },
        );
        add_count(attested, "unsealed", "Events that were salvaged without the robot's signature", counts.unsealed);
        add_count(attested, "after_revocation", "Events that were signed with a revoked key", counts.after_revocation);
        add_count(attested, "unsaved", "Events that only one replica held at export", counts.unsaved);
        add_count(
            attested,
            "observed",
            "Events that a bridge observed and signed in place of their sender",
            counts.observed,
        );
        add_count(
            attested,
            "matched_citations",
            "Citations that a bridge inferred, and that no sender signed",
            counts.matched_by_bridge,
        );

        let missing = &mut self.missing;
        add_count(missing, "redacted", "Payloads that the exporter withheld", counts.redacted);
        add_count(
            missing,
            "deferred",
            "Payloads that their robot deferred, and that the bundle lacks",
            counts.deferred,
        );
        add_count(
            missing,
            "pending_citations",
            "Citations of events that the recorder had not received",
            counts.pending,
        );
        add_count(missing, "expired_citations", "Citations of events that retention has deleted", counts.expired);
        add_count(missing, "lost_citations", "Citations of events that their robot lost in a power cut", counts.lost);
        add_count(
            missing,
            "mismatched_citations",
            "Citations that do not match the cited robot's chain",
            counts.mismatched,
        );
    }

    fn describe_coverage(&mut self, bundle: &VerifiedBundle) {
        let summary = bundle.answer.get_summary();
        let robots = bundle.answer.get_robots();
        let by_seals_count = robots.iter().filter(|robot| robot.is_covered() && robot.presence.is_some()).count();
        let proven = &mut self.proven;
        add_count(
            proven,
            "covered",
            "Robots with an unbroken signed chain from before the window to after it",
            summary.covered.len() - by_seals_count,
        );
        add_count(
            proven,
            "elsewhere",
            "Robots whose own signatures or registered locations place them outside the selected area",
            summary.elsewhere.len(),
        );

        if bundle.answer.header.version >= BundleVersion::V4 {
            self.describe_finality(bundle);
        }
        let is_map_witnessed =
            bundle.roster.as_ref().is_some_and(|roster| roster.binds_maps && roster.witnessed_before.is_some());
        if !summary.elsewhere.is_empty() && !is_map_witnessed {
            let text = "No witness vouches for the site's map, by which robots are placed outside the selected area.";
            add(&mut self.unwitnessed, "map", text.to_owned());
        }
        let is_selected = |robot: &&String| summary.selected.binary_search(robot).is_ok();
        let (selected, omitted): (Vec<_>, Vec<_>) = summary.unlocated.iter().partition(is_selected);
        let text = "Robots that are selected only because their location is unknown";
        add_count(&mut self.missing, "unlocated", text, selected.len());
        let version = u8::from(bundle.answer.header.version);
        let text = &format!(
            "Robots that this version {version} bundle leaves out, without proof that they were outside the selected area"
        );
        add_count(&mut self.missing, "absence_unproven", text, omitted.len());

        let attested = &mut self.attested;
        add_count(
            attested,
            "elsewhere_stored",
            "Robots elsewhere or unselected whose entries are not in the bundle, and which the recorder states it holds in full",
            by_seals_count,
        );
        add(attested, "absence", "The recorder holds nothing more for this selection: no other branch of a chain, and nothing for a missing span.".to_owned());
        add(
            attested,
            "outside_order",
            "Order through robots outside the bundle follows their logical clocks, not hashes in the bundle."
                .to_owned(),
        );
        for (is_confirmed, code, text) in [
            (
                summary.is_registry_confirmed,
                "registry_unconfirmed",
                "The recorder could not confirm that its list of robots was current.",
            ),
            (
                summary.is_fork_absence_confirmed,
                "forks_unconfirmed",
                "Too few replicas answered to rule out an unknown fork.",
            ),
            (
                summary.is_order_confirmed,
                "order_unconfirmed",
                "A logical clock is out of range, so order through omitted events is not guaranteed.",
            ),
        ] {
            if !is_confirmed {
                add(&mut self.missing, code, text.to_owned());
            }
        }
        for span in &summary.suspensions {
            let [from, to, suspended_at] = [span.from, span.to, span.suspended_at].map(format_time);
            let text = format!(
                "{} is not covered from {from} to {to}: {} suspended it at {suspended_at}, and no signature shows that it was off.",
                span.robot, span.suspended_by
            );
            add(&mut self.attested, "suspended", text);
        }
        if !summary.incomplete.is_empty() {
            add(&mut self.attested, "reasons", "Each missing span is missing for the stated reason.".to_owned());
        }
        for span in &summary.incomplete {
            let zone = span.last_zone.as_ref().map(|zone| format!(", last in zone {zone}")).unwrap_or_default();
            let (from, to, reason): (_, _, Reason) = (format_time(span.from), format_time(span.to), span.reason);
            let sources = Vec::from_iter(span.sources.iter().map(String::as_str)).join(", ");
            let sources = if sources.is_empty() { sources } else { format!(", for source {sources}") };
            let text = format!(
                "{} is incomplete from {from} to {to}{zone}{sources}: {} ({}).",
                span.robot,
                reason.describe(),
                reason.as_str()
            );
            add(&mut self.missing, "incomplete", text);
        }
    }

    fn describe_finality(&mut self, bundle: &VerifiedBundle) {
        let covered = bundle.answer.get_robots().iter().filter(|robot| robot.is_covered());
        let (mut signed_count, mut attested_count, mut open_count, mut closed_input_count) = (0, 0, 0, 0);
        let (mut relay_count, mut absent_count) = (0, 0);
        for robot in covered {
            let current = robot.coverage.as_ref().filter(|_| bundle.answer.get_header().version >= BundleVersion::V5);
            match (robot.coverage.as_ref().is_some_and(|coverage| coverage.is_final), &robot.presence) {
                (true, None) => signed_count += 1,
                (true, Some(_)) => attested_count += 1,
                (false, _) if robot.coverage.as_ref().is_some_and(|coverage| coverage.has_closed_input()) => {
                    closed_input_count += 1
                }
                (false, _) if current.is_some_and(|coverage| coverage.has_delivering_relay()) => relay_count += 1,
                (false, _) if current.is_some_and(|coverage| !coverage.location.is_selected) => absent_count += 1,
                (false, _) => open_count += 1,
            }
        }
        let text =
            "Covered robots that signed that their listed sources had delivered or declared all events of the window";
        add_count(&mut self.proven, "final", text, signed_count);
        let text = "Robots elsewhere of which the recorder states that they signed a watermark after the window";
        add_count(&mut self.attested, "final_stored", text, attested_count);
        let text = match absent_count {
            0 => "Covered robots that signed no watermark, and can still declare a loss in the window",
            _ => {
                "Covered robots that signed no watermark, or are elsewhere and signed no later pose, so that the answer can still change"
            }
        };
        add_count(&mut self.missing, "not_final", text, open_count + absent_count);
        let text = "Covered robots with a closed input, whose return would declare a loss in the window";
        add_count(&mut self.missing, "closed_input", text, closed_input_count);
        let text = "Covered robots with a relay whose next message can still reveal a loss in the window";
        add_count(&mut self.missing, "delivering_relay", text, relay_count);
    }

    fn describe_roster(&mut self, roster: Option<&RosterStatus>, window_end: i64) {
        let Some(witness_time) = roster.and_then(|roster| roster.witnessed_before) else {
            let text = "No witness vouches for the list of the site's robots, so the recorder could have left one out.";
            return add(&mut self.unwitnessed, "roster", text.to_owned());
        };
        let time = format_time(witness_time);
        let text = format!("No robot, fork or gap is left out of the site's list that witnesses saw before {time}.");
        add(&mut self.proven, "roster", text);
        if witness_time < window_end {
            let text = format!("The window ends after {time}, and a robot that came after that could be left out.");
            add(&mut self.unwitnessed, "early_roster", text);
        } else if witness_time.saturating_sub(window_end) > LATE_WITNESS_NS {
            let text = "The list of the site's robots was witnessed more than a minute after the window.";
            add(&mut self.unwitnessed, "late_roster", text.to_owned());
        }
    }

    fn describe_first_version(&mut self, status: &FirstVersionStatus) {
        let text = "Robots whose entries and seals are the first version in the log, by witnesses that read its leaves";
        add_count(&mut self.proven, "first_version", text, status.first.len());
        if status.is_roster_unchecked {
            let text = "The witnesses have not read all lists of the site's robots since the start of the window.";
            add(&mut self.unwitnessed, "unchecked_roster", text.to_owned());
        }
        for (code, names, text) in [
            (
                "unchecked_history",
                &status.unchecked,
                "Another version can have been logged before the witnesses read the leaves, or in a part that they could not read",
            ),
            (
                "overlapping",
                &status.overlapping,
                "Incomplete, and with entries that can differ from those that the witnesses read first",
            ),
            (
                "contradicted_roster",
                &status.contradicted,
                "Left out or changed for this window since an earlier list of the site's robots",
            ),
        ] {
            let names = Vec::from_iter(names.iter().map(|name| if name.is_empty() { "the site" } else { name }));
            if !names.is_empty() {
                add(&mut self.unwitnessed, code, format!("{text}: {}.", format_names(&names)));
            }
        }
    }

    fn describe_ranges(&mut self, ranges: &[RangeStatus]) {
        let select = |is_selected: &dyn Fn(&RangeStatus) -> bool| {
            ranges.iter().filter(|range| is_selected(range)).collect::<Vec<_>>()
        };
        let witnessed = select(&|range| range.witnessed_before.is_some());
        if let Some(time) = witnessed.iter().filter_map(|range| range.witnessed_before).max() {
            let text = format!(
                "Independent witnesses saw {} before {}. Nobody can have changed them since.",
                format_count(witnessed.len(), "range"),
                format_time(time)
            );
            add(&mut self.proven, "witnessed", text);
        }
        let timestamped = select(&|range| range.timestamped_before.is_some());
        if let Some(time) = timestamped.iter().filter_map(|range| range.timestamped_before).max() {
            let text = format!(
                "A timestamp authority dated {} before {}.",
                format_count(timestamped.len(), "range"),
                format_time(time)
            );
            add(&mut self.proven, "timestamped", text);
        }
        for (code, ranges, text) in [
            (
                "unlogged",
                select(&|range| !range.is_logged),
                "Not in the transparency log, so the holder of a robot's key could have rewritten them",
            ),
            (
                "no_witness",
                select(&|range| range.is_logged && range.witnessed_before.is_none()),
                "In the operator's log, but cosigned by too few trusted witnesses",
            ),
            (
                "late_witness",
                select(&|range| range.is_late && range.witnessed_before.is_some()),
                "First witnessed more than a minute after the window or after receipt, and open to rewriting until then",
            ),
        ] {
            if !ranges.is_empty() {
                add(
                    &mut self.unwitnessed,
                    code,
                    format!("{text}: {} of {}.", format_count(ranges.len(), "range"), name_robots(&ranges)),
                );
            }
        }
    }
}
