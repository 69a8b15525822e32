//! Compares the evaluator's answers with the producers' logs.

use cbb_evidence::{
    Answer, DecodeOptions, DecodedRobot, Event, EvidenceHeader, EvidenceSegment, Incomplete, Reason, RobotEvidence,
    Selection, SiteRecord, assemble_unordered, decode_robot,
};
use cbb_format::FleetId;
use cbb_format::system::SystemEvent;

use crate::clock::SECOND;
use crate::producer::EVENT_TYPE;
use crate::simulation::{History, SITE};

/// A healthy robot is covered this long after an instant.
const MAX_COVERAGE_DELAY_NS: i64 = 2 * SECOND;
/// The number of system entries that a failure prints.
const LISTED_ENTRY_COUNT: usize = 40;

/// Describes the first violation.
pub type CheckResult = Result<(), String>;

impl History {
    fn format_time(&self, time: i64) -> String {
        format!("{:.6} s", time.saturating_sub(self.period.start) as f64 / 1e9)
    }

    fn format_span(&self, span: &Incomplete) -> String {
        let [from, to] = [span.from, span.to].map(|time| self.format_time(time));
        format!("{} {:?} from {from} to {to}", span.reason.as_str(), span.sources)
    }

    fn format_event(&self, index: usize) -> String {
        let event = &self.events[index];
        format!("the event with index={index} of source={} at {}", event.source, self.format_time(event.time))
    }

    fn format_last_entries(&self, answer: &Answer) -> String {
        let mut reader = answer.payload_reader();
        let mut entries = Vec::from_iter(answer.loaded_events().filter(|entry| entry.event_type() != EVENT_TYPE));
        entries.sort_by_key(Event::sequence);
        let lines = entries[entries.len().saturating_sub(LISTED_ENTRY_COUNT)..].iter().map(|entry| {
            let (header, interval, event_type) = (entry.header(), entry.interval(), entry.event_type());
            let [earliest, latest] = [interval.earliest, interval.latest].map(|time| self.format_time(time));
            let details = match SystemEvent::decode(event_type, reader.read(entry).unwrap().unwrap_or_default()) {
                Ok(Some(
                    event @ (SystemEvent::Watermark(_) | SystemEvent::Loss { .. } | SystemEvent::Overflow { .. }),
                )) => {
                    format!("{event:?}")
                }
                _ => event_type.into(),
            };
            let (sequence, time, source) = (header.sequence, header.monotonic_time, entry.source().unwrap_or_default());
            format!("{sequence}: {earliest} to {latest}, monotonic_time={time}, {details} {source}")
        });
        Vec::from_iter(lines).join("\n")
    }

    /// Calls `check` with the answer for the whole run from each prefix of `segments`, and with the prefix's last segment.
    fn check_prefixes(
        &self,
        segments: &[EvidenceSegment],
        mut check: impl FnMut(&Answer, &EvidenceSegment) -> CheckResult,
    ) -> CheckResult {
        let header = EvidenceHeader {
            fleet: FleetId::ZERO,
            selection: Selection::new(SITE, self.period.start, self.period.end),
            site: SiteRecord { name: SITE.into(), time_zone: "UTC".into(), clock_error_bound_ns: 2 * SECOND },
            node_keys: self.node_keys.clone(),
            is_registry_confirmed: true,
            is_fork_absence_confirmed: true,
            ..EvidenceHeader::default()
        };
        // The cluster has checked the seals.
        let options = DecodeOptions { keep_payloads: true, verify_seals: false };
        let mut robot: DecodedRobot = decode_robot(&header, RobotEvidence::new(self.robot.clone()), options).unwrap();
        for (index, segment) in segments.iter().enumerate() {
            robot.add_segments(&header, vec![segment.clone()]).unwrap();
            let answer = assemble_unordered(header.clone(), vec![robot.clone()]).unwrap();
            check(&answer, segment).map_err(|violation| {
                let spans = Vec::from_iter(answer.get_summary().incomplete.iter().map(|span| self.format_span(span)));
                let entries = self.format_last_entries(&answer);
                format!("{violation}\nin the prefix of {} segments, with the spans {spans:#?}\n{entries}", index + 1)
            })?;
        }
        Ok(())
    }

    /// Checks that a covered instant lacks no event and stays covered, in the order of the chain and of the upload.
    pub fn check_coverage(&self) -> CheckResult {
        for segments in [&self.sealed_segments, &self.uploaded_segments] {
            let mut previous_spans = vec![(i64::MIN, i64::MAX)];
            self.check_prefixes(segments, |answer, _| {
                let summary = answer.get_summary();
                let spans = merge_spans(&summary.incomplete);
                let mut is_listed = vec![false; self.events.len()];
                list_events(answer).into_iter().for_each(|(index, _)| is_listed[index] = true);
                for (index, event) in self.events.iter().enumerate() {
                    let is_due = event.is_promised && self.period.contains(&event.time);
                    if is_due && !is_listed[index] && !contains_span(&spans, event.time, event.time) {
                        return Err(format!("soundness: a covered instant lacks {}", self.format_event(index)));
                    }
                }
                let is_withdrawal = |span: &&Incomplete| !contains_span(&previous_spans, span.from, span.to);
                if let Some(span) = summary.incomplete.iter().find(is_withdrawal) {
                    let previous =
                        previous_spans.iter().map(|&(from, to)| [from, to].map(|time| self.format_time(time)));
                    return Err(format!(
                        "finality: {} was partly covered, when the spans were {:?}",
                        self.format_span(span),
                        Vec::from_iter(previous)
                    ));
                }
                // The entries of a hole can include the anchors and the source list, so only a sealed prefix is final.
                if summary.incomplete.iter().all(|span| span.reason != Reason::BacklogPending) {
                    previous_spans = spans;
                }
                match summary.findings.first() {
                    Some(finding) => Err(format!("finding: an honest robot has {finding:?}")),
                    None => Ok(()),
                }
            })?;
        }
        Ok(())
    }

    /// Checks that each instant of a healthy period is covered by what the cluster has saved 2 s later.
    pub fn check_liveness(&self) -> CheckResult {
        let max_delay_ns = MAX_COVERAGE_DELAY_NS + self.extra_age_ns;
        let check_answer_at = |spans: &[(i64, i64)], query_time: i64| {
            for period in self.healthy_periods.iter().filter(|period| query_time > period.start) {
                let due_time = query_time.min(period.end) - max_delay_ns;
                if let Some(&(from, _)) = spans.iter().find(|&&(from, to)| from.max(period.start) <= to.min(due_time)) {
                    let [from, query_time] = [from.max(period.start), query_time].map(|time| self.format_time(time));
                    return Err(format!("liveness: the instant {from} is not covered at {query_time}"));
                }
            }
            Ok(())
        };
        let mut spans = vec![(i64::MIN, i64::MAX)];
        self.check_prefixes(&self.uploaded_segments, |answer, segment| {
            check_answer_at(&spans, segment.received_at)?;
            spans = merge_spans(&answer.get_summary().incomplete);
            Ok(())
        })?;
        check_answer_at(&spans, self.period.end)
    }

    /// Checks each listed event against its source's stamp, in true time and on the robot's clock.
    pub fn check_intervals(&self) -> CheckResult {
        self.check_prefixes(&self.uploaded_segments, |answer, _| {
            let mut is_listed = vec![false; self.events.len()];
            for (index, event) in list_events(answer) {
                let (logged, interval) = (&self.events[index], event.interval());
                if std::mem::replace(&mut is_listed[index], true) {
                    return Err(format!("interval: {} is listed twice", self.format_event(index)));
                }
                // The uncertainty of the anchors could hide an error of some milliseconds.
                let delay_ns = event.entry_interval().earliest.abs_diff(interval.earliest);
                let entry_time = event.header().monotonic_time;
                let monotonic_times = entry_time.saturating_sub(delay_ns)..=entry_time;
                let is_bounded = event.entry_interval().earliest > i64::MIN;
                if !interval.contains(logged.time) || (is_bounded && !monotonic_times.contains(&logged.monotonic_time))
                {
                    let [earliest, latest] = [interval.earliest, interval.latest].map(|time| self.format_time(time));
                    return Err(format!(
                        "interval: {} with monotonic_time={} has the interval from {earliest} to {latest}, \
                         monotonic_times={monotonic_times:?}, sequence={}",
                        self.format_event(index),
                        logged.monotonic_time,
                        event.sequence()
                    ));
                }
            }
            Ok(())
        })
    }
}

/// Returns each listed event of a producer with its index in the log. A cut line gives an event without a payload.
fn list_events(answer: &Answer) -> Vec<(usize, Event<'_>)> {
    let mut reader = answer.payload_reader();
    let events = answer.iter_by_chain().filter(|event| event.event_type() == EVENT_TYPE);
    let add_index = |event| {
        let payload = reader.read(&event).unwrap()?;
        Some((u64::from_le_bytes(*payload.first_chunk()?) as usize, event))
    };
    events.filter_map(add_index).collect()
}

/// Returns the union of `spans` as disjoint, ascending, closed intervals.
fn merge_spans(spans: &[Incomplete]) -> Vec<(i64, i64)> {
    let mut intervals = Vec::from_iter(spans.iter().map(|span| (span.from, span.to)));
    intervals.sort_unstable();
    intervals.dedup_by(|next, previous| {
        let is_joined = next.0 <= previous.1;
        previous.1 = if is_joined { previous.1.max(next.1) } else { previous.1 };
        is_joined
    });
    intervals
}

fn contains_span(intervals: &[(i64, i64)], from: i64, to: i64) -> bool {
    intervals.iter().any(|interval| interval.0 <= from && to <= interval.1)
}
