//! Decides whether one robot is selected, and which spans of it are missing.

use cbb_causality::{
    ChainEntry, ChainStatus, Defect, EntryKind, EntryTime, Hole, Interval, MissingSpan, Presence, PresenceRecord,
    Reason, TimeBasis, Window, find_missing_spans, find_presence_range,
};
use cbb_format::system::is_system_type;
use cbb_format::{ChainId, Seal, StreamClass};

use crate::chain::{Branch, find_entry};
use crate::fork_expiry::list_expired_spans;
use crate::location::Locator;
use crate::location_version_1::{is_selected_by_entries, is_selected_by_seals, read_silence};
use crate::sources::{get_lost_source, list_trunk_sources, list_watermark_violations};
use crate::succession::{find_trunk_time, get_chain_start, has_successor_before};
use crate::verdicts::{Coverage, Location};
use crate::{BundleVersion, DecodedRobot, DefectRecord, EvidenceError, EvidenceHeader, Incomplete};

/// Returns `None` if the robot was not in the site during the window, or the filter excludes it.
pub(crate) fn assess_coverage(
    robot: &DecodedRobot,
    header: &EvidenceHeader,
) -> Result<Option<Coverage>, EvidenceError> {
    let selection = &header.selection;
    let site_windows = robot.list_service_windows(header);
    if site_windows.is_empty() || !selection.accepts_robot(&robot.record.name) {
        return Ok(None);
    }
    let location = Location { presence: Presence::Unknown, is_selected: true, last_poses: Vec::new() };
    let coverage = Coverage {
        location,
        missing: Vec::new(),
        basis: TimeBasis::Proven,
        is_withdrawn: false,
        is_final: false,
        sources: Vec::new(),
        violations: Vec::new(),
    };
    let mut assessor = Assessor { robot, header, window: selection.window(), site_windows, coverage };
    match &robot.presence {
        None => assessor.assess_segments(),
        Some(presence) => assessor
            .assess_presence(presence)
            .map_err(|reason| EvidenceError::InvalidPresence { robot: robot.record.name.clone(), reason })?,
    }
    if header.version >= BundleVersion::V3 {
        assessor.add_expiries_outside_trunks();
    }
    assessor.add_attested_spans(Reason::RecorderLoss, &robot.record.lost_spans);
    if !robot.is_available {
        assessor.add_unavailable_window();
    }
    if header.version > BundleVersion::V1 {
        assessor.join_spans();
    }
    assessor.coverage.is_final &= assessor.coverage.missing.is_empty() && !assessor.coverage.has_closed_input();
    assessor.coverage.is_final &= header.version < BundleVersion::V5 || !assessor.coverage.has_delivering_relay();
    Ok(Some(assessor.coverage))
}

struct Assessor<'a> {
    robot: &'a DecodedRobot,
    header: &'a EvidenceHeader,
    window: Window,
    site_windows: Vec<Window>,
    coverage: Coverage,
}

impl Assessor<'_> {
    /// The replicas that did not answer can hold a fork, or a later declaration of a loss, for any part of the window.
    fn add_unavailable_window(&mut self) {
        if self.header.version < BundleVersion::V3 {
            self.coverage.is_withdrawn = self.coverage.missing.is_empty();
            if !self.coverage.is_withdrawn {
                return;
            }
        }
        let reason = Reason::ReplicasUnavailable;
        let parts = Vec::from_iter(self.coverage.missing.extract_if(.., |span| span.reason == reason));
        let last_zone = parts.into_iter().find_map(|span| span.last_zone).unwrap_or_default();
        self.add_missing_span(MissingSpan::new(reason, self.window), &last_zone);
    }

    /// Adds `spans`, which have the form of [`crate::RobotRecord::expired_spans`].
    fn add_attested_spans(&mut self, reason: Reason, spans: &[(ChainId, u64, i64, i64)]) {
        for &(chain, sequence, from, to) in spans {
            let earliest = find_trunk_time(self.robot, chain, sequence).unwrap_or(from);
            self.add_missing_span(MissingSpan::new(reason, Window { from: from.max(earliest), to }), "");
        }
    }

    /// Adds what has expired of revoked keys, salvaged tails and replaced chains, whose events a query would list.
    fn add_expiries_outside_trunks(&mut self) {
        let (robot, mut spans) = (self.robot, Vec::new());
        self.add_attested_spans(Reason::Expired, &robot.record.expired_spans);
        for branch in robot.branches.iter().filter(|branch| branch.class != StreamClass::Sealed) {
            for &(_, first, last) in robot.record.expired_payloads.iter().filter(|payload| payload.0 == branch.chain) {
                let start = branch.entries.partition_point(|entry| entry.sequence < first);
                let end = branch.entries.partition_point(|entry| entry.sequence <= last);
                if start < end {
                    let times = &branch.timeline.times;
                    let span = Window { from: times[start].interval.earliest, to: times[end - 1].interval.latest };
                    spans.push((span, robot.get_entry(branch.locations[start]).zone()));
                }
            }
        }
        for (span, last_zone) in spans {
            self.add_missing_span(MissingSpan::new(Reason::Expired, span), last_zone);
        }
    }

    /// Makes one row of the spans that report the same loss. A lasting `overflow` is declared before each
    /// entry. Retention leaves the system entries, and each branch and each hole reports its own expiry.
    fn join_spans(&mut self) {
        let mut missing = std::mem::take(&mut self.coverage.missing);
        missing.sort_by_key(|span| (span.reason, span.from, span.to));
        missing.dedup_by(|next, span| {
            let is_joined = next.reason == span.reason
                && match span.reason {
                    Reason::Overflow => next.from <= span.to,
                    Reason::Expired => next.from <= span.to || self.is_without_events(span.to, next.from),
                    _ => (next.from, next.to) == (span.from, span.to),
                };
            if is_joined {
                span.to = span.to.max(next.to);
                span.sources.append(&mut next.sources);
            }
            is_joined
        });
        missing.sort_by_key(|span| (span.from, span.reason));
        self.coverage.missing = missing;
    }

    /// Returns whether the robot stayed in the site, and only system entries lie wholly between `from` and `to`.
    fn is_without_events(&self, from: i64, to: i64) -> bool {
        let has_event = |branch: &Branch| {
            let times = &branch.timeline.times;
            let start = times.partition_point(|time| time.interval.earliest <= from);
            let mut indexes = start..times.partition_point(|time| time.interval.latest < to);
            indexes.any(|index| !is_system_type(self.robot.get_entry(branch.locations[index]).event_type()))
        };
        self.site_windows.iter().any(|window| window.from <= from && to <= window.to)
            && !self.robot.branches.iter().any(has_event)
    }

    fn assess_segments(&mut self) {
        let robot = self.robot;
        let is_location_final = self.locate_by_entries();
        let mut promises = Vec::new();
        // A robot without a registered chain is missing like a chain without entries.
        for chain_index in 0..robot.ordered_chains.len().max(1) {
            let trunk =
                robot.ordered_chains.get(chain_index).and_then(|chain| robot.list_sealed_branches(chain.id).next());
            let (entries, times) = trunk.map_or((&[][..], &[][..]), |trunk| (&trunk.entries, &trunk.timeline.times));
            let status = self.get_chain_status(chain_index);
            let mut spans = find_missing_spans(entries, times, &status, self.window);
            let is_forked = status.defects.iter().any(|defect| defect.reason == Reason::Fork);
            if let Some(trunk) = trunk.filter(|_| is_forked && self.header.version >= BundleVersion::V3) {
                spans.retain(|span| span.reason != Reason::Expired);
                for (span, start) in
                    list_expired_spans(&Vec::from_iter(robot.list_sealed_branches(trunk.chain)), &status)
                {
                    let span = MissingSpan::new(Reason::Expired, span);
                    self.add_missing_span(span, start.map_or("", |location| robot.get_entry(location).zone()));
                }
            }
            if let Some(trunk) = trunk.filter(|_| self.header.version >= BundleVersion::V4) {
                let declarations = Vec::from_iter(spans.iter().filter_map(|span| span.declaring_index));
                self.coverage.violations.extend(list_watermark_violations(robot, trunk, &declarations));
                if !has_successor_before(robot, trunk, self.window) || !trunk.has_ended_before(self.window) {
                    promises.extend(
                        trunk
                            .get_settled_times(status.delay_margin_ns)
                            .list_promises(self.window, self.header.version >= BundleVersion::V5),
                    );
                    self.coverage.sources.extend(list_trunk_sources(robot, trunk, self.window));
                }
            }
            for mut span in spans {
                if span.reason == Reason::BacklogPending && trunk.is_some_and(|trunk| self.is_revoked_hole(trunk, span))
                {
                    span.reason = Reason::NotSealed;
                }
                // The entry before a declared loss can be far before the window, and so need not be loaded.
                let bracket = span
                    .declaring_index
                    .zip(trunk)
                    .and_then(|(_, candidate)| candidate.count_entries_before(self.window).checked_sub(1));
                let location = trunk.zip(span.previous_index.max(bracket)).map(|(trunk, index)| trunk.locations[index]);
                let row_count = self.coverage.missing.len();
                self.add_missing_span(span, location.map_or("", |location| robot.get_entry(location).zone()));
                let source = trunk.zip(span.declaring_index).map(|(trunk, index)| get_lost_source(robot, trunk, index));
                if let Some(source) =
                    source.filter(|source| !source.is_empty() && self.header.version >= BundleVersion::V4)
                {
                    self.coverage.missing[row_count..].iter_mut().for_each(|row| row.sources = [source.into()].into());
                }
            }
            self.coverage.basis = self.coverage.basis.max(get_bracket_basis(entries, times, self.window));
        }
        self.coverage.is_final =
            is_location_final && !promises.is_empty() && promises.iter().all(|&has_watermarks| has_watermarks);
        if robot.has_wall_clock_bracket(self.window) {
            self.add_missing_span(MissingSpan::new(Reason::TimeUnknown, self.window), "");
        }
    }

    /// Returns `false` if the robot is not selected, and its next pose can still select it.
    fn locate_by_entries(&mut self) -> bool {
        let robot = self.robot;
        let (header, locator) = (self.header, Locator::new(robot, self.header, self.site_windows[0].from));
        self.coverage.location =
            Location::new(header, locator.locate(header.version), || is_selected_by_entries(robot, &header.selection));
        if header.version == BundleVersion::V2 && !self.coverage.location.is_selected {
            // The bundle lacks the robot's events, but proves its absence only by the current rules.
            self.coverage.location.presence = locator.locate(BundleVersion::V3).min(Presence::Unknown);
        }
        if self.coverage.location.is_selected {
            self.coverage.location.last_poses = locator.list_last_poses();
        }
        self.coverage.location.is_selected || header.version < BundleVersion::V5 || locator.is_finally_outside()
    }

    /// Returns whether every entry of the hole in `trunk` at `span` was uploaded after a revocation.
    fn is_revoked_hole(&self, trunk: &Branch, span: MissingSpan) -> bool {
        let first = span.previous_index.map_or(0, |index| trunk.entries[index].sequence + 1);
        let end = trunk.entries[span.previous_index.map_or(0, |index| index + 1)].sequence;
        self.robot.branches.iter().any(|branch| {
            let count_before = |sequence| branch.entries.partition_point(|entry| entry.sequence < sequence) as u64;
            (branch.chain, branch.class) == (trunk.chain, StreamClass::AfterRevocation)
                && count_before(end) - count_before(first) == end - first
        })
    }

    fn assess_presence(&mut self, presence: &PresenceRecord) -> Result<(), &'static str> {
        let (record, header, status) = (&self.robot.record, self.header, self.get_chain_status(0));
        if !matches!(record.chains[..], [chain] if presence.iter_seals().all(|seal| seal.body.chain == chain.id)) {
            return Err("they are not of the robot's only chain");
        }
        let create_location =
            |verdict, seals| Location::new(header, verdict, || is_selected_by_seals(seals, &header.selection));
        if status.defects.iter().any(|defect| defect.reason == Reason::Fork) {
            // The seals show nothing about the other branch.
            self.add_missing_span(MissingSpan::new(Reason::Fork, self.window), "");
            self.coverage.location = create_location(header.get_area().locate(|_, _| Presence::Unknown), &[]);
            return Ok(());
        }
        self.coverage.basis = TimeBasis::Estimated;
        let policy = record.get_clock_policy(header);
        if header.version == BundleVersion::V1 && !presence.holes.is_empty() {
            let (before, silence) = read_silence(presence, self.window, &policy)?;
            self.add_holes(header.attested_holes.get(&record.name).map_or(&[], Vec::as_slice), &silence, &status);
            self.coverage.location = create_location(Presence::Unknown, before);
            return Ok(());
        }
        if !presence.list_boot_ends().all(|seal| self.is_on_shutdown(seal)) {
            return Err("they span a restart without its shutdown entry");
        }
        presence.check_prefix()?;
        if presence.prefix.is_some() && record.placements.iter().skip(1).any(|next| next.from <= self.window.to) {
            return Err("they have a prefix, although the robot has moved");
        }
        if let Some(first) = presence.holes.first() {
            self.add_holes(&presence.holes, first, &status);
        }
        // The seals must also span the entries whose delayed events can be in the window.
        let window = if header.version >= BundleVersion::V4 { self.window.add_max_delay() } else { self.window };
        self.coverage.location = create_location(presence.locate(&header.get_area(), window, &policy), &presence.seals);
        (self.coverage.is_final, self.coverage.sources) = (presence.is_final, presence.sources.clone());
        let follows_enrolment = |boot_start: Interval| {
            let time = if header.version >= BundleVersion::V6 { boot_start.latest } else { boot_start.earliest };
            time >= policy.earliest_plausible_time
        };
        if !presence.is_first_zone_prompt(self.window, &policy, follows_enrolment) {
            // A part of the gathered window can end before the robot's first zone.
            self.coverage.location = create_location(Presence::Unknown, &[]);
            let is_part = header.gathered_selection.is_some();
            return is_part.then_some(()).ok_or("their first zone is too late to stand for the start of the window");
        }
        let is_proven = !self.coverage.location.is_selected
            && (header.version > BundleVersion::V1 || presence.spans_window(self.window, &policy));
        is_proven.then_some(()).ok_or("they do not place the robot outside the selected area for the whole window")
    }

    /// Adds the spans of `holes`. An attestation never makes a robot covered: if none is in a site window, `default` spans them all.
    /// The holes of a wider selection also attest that the rest of its window is stored.
    fn add_holes(&mut self, holes: &[Hole], default: &Hole, status: &ChainStatus) {
        let describe = |hole: &Hole, span| MissingSpan::new(hole.get_reason(status), span);
        for hole in holes {
            self.add_missing_span(describe(hole, Window { from: hole.from, to: hole.to }), &hole.last_zone);
        }
        let gathered_window = self.header.gathered_selection.as_ref().map(|selection| selection.window());
        let is_attested = gathered_window.is_some_and(|window| {
            let windows = self.robot.record.list_site_windows(&self.header.selection.site, window);
            holes.iter().any(|hole| windows.iter().any(|window| hole.from.max(window.from) <= hole.to.min(window.to)))
        });
        if self.coverage.missing.is_empty() && !(is_attested && self.header.version > BundleVersion::V1) {
            self.add_missing_span(describe(default, self.window), &default.last_zone);
        }
    }

    fn is_on_shutdown(&self, Seal { body, .. }: &Seal) -> bool {
        let DecodedRobot { branches, segments, .. } = self.robot;
        find_entry(branches, segments, body.chain, body.sequence, body.hash)
            .is_some_and(|position| branches[position.branch].entries[position.index].kind == EntryKind::Shutdown)
    }

    fn get_chain_status(&self, chain_index: usize) -> ChainStatus {
        let record = &self.robot.record;
        let chain = self.robot.ordered_chains.get(chain_index);
        let select_defects = |records: &[DefectRecord]| {
            let records = records.iter().filter(|record| chain.is_some_and(|chain| chain.id == record.chain));
            Vec::from_iter(records.map(|record| Defect {
                reason: record.reason,
                sequences: record.first_sequence..=record.last_sequence,
            }))
        };
        let mut defects = select_defects(&record.list_current_defects());
        let loaded_fork = chain.and_then(|chain| self.robot.find_fork(chain.id));
        defects.extend(loaded_fork.map(|sequence| Defect { reason: Reason::Fork, sequences: sequence..=sequence }));
        let expired_payloads = if self.header.version < BundleVersion::V3 {
            defects
                .iter()
                .filter(|defect| defect.reason == Reason::Expired)
                .map(|defect| defect.sequences.clone())
                .collect()
        } else {
            let ranges = record.expired_payloads.iter().filter(|(id, ..)| chain.is_some_and(|chain| chain.id == *id));
            ranges.map(|&(_, first, last)| first..=last).collect()
        };
        ChainStatus {
            expired_payloads,
            hole_causes: select_defects(if self.header.version < BundleVersion::V3 {
                &[]
            } else {
                &record.hole_causes
            }),
            started_at: chain.filter(|_| chain_index > 0).map_or(i64::MIN, |chain| chain.registered_at),
            earliest_event_time: chain
                .map_or(i64::MIN, |chain| get_chain_start(self.robot, self.header, chain.id).time),
            loss_policy: (self.header.version >= BundleVersion::V3).then(|| record.get_clock_policy(self.header)),
            delay_margin_ns: self.coverage.get_delay_margin_ns(self.header.version),
            superseded_at: self.robot.ordered_chains.get(chain_index + 1).map(|next| next.registered_at),
            is_available: self.robot.is_available,
            defects,
        }
    }

    /// Adds the parts of `missing` in which the robot belonged to the site.
    fn add_missing_span(&mut self, missing: MissingSpan, last_zone: &str) {
        for site_window in &self.site_windows {
            let (from, to) = (missing.span.from.max(site_window.from), missing.span.to.min(site_window.to));
            if from <= to {
                let last_zone = (!last_zone.is_empty()).then(|| last_zone.to_owned());
                self.coverage.missing.push(Incomplete {
                    robot: self.robot.record.name.clone(),
                    reason: missing.reason,
                    from,
                    to,
                    last_zone,
                    sources: Default::default(),
                });
            }
        }
    }
}

/// Returns the weaker basis of the two entries that bracket `window`.
fn get_bracket_basis(entries: &[ChainEntry], times: &[EntryTime], window: Window) -> TimeBasis {
    let range = find_presence_range(times, window);
    if range.end >= entries.len() {
        return TimeBasis::Proven;
    }
    let is_start_proven = entries[range.start].sequence == 0 || times[range.start].proven.is_before(window);
    let start_basis = if is_start_proven { TimeBasis::Proven } else { times[range.start].basis };
    let end_basis = if times[range.end].proven.is_after(window) { TimeBasis::Proven } else { times[range.end].basis };
    start_basis.max(end_basis)
}
