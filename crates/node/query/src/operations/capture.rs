//! Asks the robots of a selection for their deferred payloads, and reports what has become of each.

use std::collections::{BTreeMap, BTreeSet};

use cbb_api::capture::{CaptureReport, PayloadSpan, PayloadStatus, RobotCapture};
use cbb_control_state::ControlState;
use cbb_evidence::{Answer, Event, Reason, Selection, format_time};
use cbb_format::{NANOSECONDS_PER_SECOND, RobotId, SequenceRange, StreamClass, StreamKey, TimeInterval};
use cbb_replica::{HeldPayloads, RequestedPayloads};

use crate::evaluation::deferred_payloads::PayloadCopies;
use crate::evaluation::session::QuerySession;
use crate::{QueryError, ScopedEngine};

/// A robot uploads every payload until the end of a window, so that may be only this far ahead.
const MAX_FUTURE_NS: i64 = 3600 * NANOSECONDS_PER_SECOND;
/// A robot whose record ends longer ago is offline or behind, and can have been in the area since.
const MAX_SEAL_AGE_NS: i64 = 10 * NANOSECONDS_PER_SECOND;

/// The result's deferred events, by their payload stream, in the order of each chain.
type DeferredEvents<'a> = BTreeMap<StreamKey, Vec<Event<'a>>>;

/// For each payload stream, the range from its first to its last absent payload in one answer.
#[derive(Clone, Debug, Default)]
pub struct PayloadRanges(BTreeMap<StreamKey, SequenceRange>);

impl PayloadRanges {
    /// Returns the ranges of the deferred payloads that `answer` lacks.
    pub fn from_absent_payloads(state: &ControlState, answer: &Answer) -> Self {
        let (mut ranges, payloads) = (BTreeMap::new(), &answer.get_header().deferred_payloads);
        for entry in answer.list_deferred_entries().into_iter().filter(|entry| payloads.get(&entry.digest).is_none()) {
            let Some(robot) = state.robots.get_by_name(entry.robot) else { continue };
            let stream = StreamKey { robot: robot.id, chain: entry.chain, class: StreamClass::Payloads };
            let range = ranges.entry(stream).or_insert(SequenceRange::new(entry.sequence, entry.sequence));
            *range = SequenceRange::new(range.first.min(entry.sequence), range.last.max(entry.sequence));
        }
        Self(ranges)
    }
}

impl ScopedEngine {
    /// Returns how many entries of `ranges` the payload streams have, by the replicas' indexes. It asks no robot.
    pub async fn count_uploaded_entries(&self, ranges: &PayloadRanges) -> Result<u64, QueryError> {
        let ranges = ranges.0.iter().map(|(stream, range)| (*stream, *range));
        let copies = self.start_lookup_session().await.list_payload_copies(ranges).await?;
        Ok(copies.values().map(PayloadCopies::count_entries).sum())
    }

    /// Asks the selected robots to pin and upload their deferred payloads of the window, of every type. The report has
    /// those of the selected types. The call can be repeated, and does not wait for an upload.
    pub async fn capture_payloads(&self, selection: Selection) -> Result<CaptureReport, QueryError> {
        let selection = &selection;
        let capture = |session: QuerySession| async move {
            let session = QuerySession { is_listing: true, ..session };
            (session.capture_payloads(selection).await, session)
        };
        Ok(self.clone().without_deferred_payloads().run_attempts(capture).await?.1)
    }
}

fn get_sequences(events: &[Event<'_>]) -> SequenceRange {
    SequenceRange::new(events[0].sequence(), events[events.len() - 1].sequence())
}

/// Returns one span for each run of `events` with the same status.
fn list_spans(events: &[(Event<'_>, PayloadStatus)]) -> Vec<PayloadSpan> {
    let describe_run = |run: &[(Event<'_>, PayloadStatus)]| {
        let ((first, status), (last, _)) = (run[0], run[run.len() - 1]);
        PayloadSpan {
            status,
            payload_count: run.len() as u64,
            first_sequence: first.sequence(),
            last_sequence: last.sequence(),
            from: format_time(first.interval().earliest),
            to: format_time(last.interval().latest),
        }
    };
    events.chunk_by(|left, right| left.1 == right.1).map(describe_run).collect()
}

impl QuerySession {
    async fn capture_payloads(&self, selection: &Selection) -> Result<(Answer, CaptureReport), QueryError> {
        let now = self.get_time();
        if selection.to > now.saturating_add(MAX_FUTURE_NS) {
            let end = format_time(selection.to);
            return Err(QueryError::InvalidInput(format!("a capture may end at most an hour from now, and to={end}")));
        }
        let answer = self.gather_answer(selection).await?;
        let events = self.list_deferred_events(&answer);
        let mut requests =
            BTreeMap::from_iter(self.list_asked_robots(&answer, now).map(|id| (id, RequestedPayloads::new())));
        for (stream, events) in &events {
            requests.entry(stream.robot).or_default().push((stream.chain, get_sequences(events)));
        }
        let window = TimeInterval { earliest: selection.from, latest: selection.to };
        let asked_robots = BTreeSet::from_iter(requests.keys().copied());
        // A robot discards a payload once it is saved. So a payload is gone only if the replicas lack it after the reply.
        let replies = self.fetcher.replica.capture_payloads(window, requests).await;
        let copies = self
            .list_payload_copies(events.iter().map(|(stream, stream_events)| (*stream, get_sequences(stream_events))))
            .await?;

        let mut robots = BTreeMap::<&str, RobotCapture>::new();
        for (stream, events) in &events {
            let (name, reply) = (events[0].robot(), replies.get(&stream.robot));
            let events = events.iter().map(|event| (*event, self.find_status(event, reply, copies.get(stream))));
            let robot = robots.entry(name).or_insert_with(|| RobotCapture {
                robot: name.to_owned(),
                connected: reply.is_some(),
                spans: Vec::new(),
            });
            robot.spans.extend(list_spans(&Vec::from_iter(events)));
        }
        let summary = answer.get_summary();
        let can_have_more =
            |reason| matches!(reason, Reason::NotSealed | Reason::BacklogPending | Reason::ReplicasUnavailable);
        let is_asked =
            |name: &String| self.state.robots.get_by_name(name).is_some_and(|robot| asked_robots.contains(&robot.id));
        let spans = summary.incomplete.iter().filter(|span| can_have_more(span.reason) && is_asked(&span.robot));
        let mut awaited_robots = Vec::from_iter(spans.map(|span| span.robot.clone()));
        awaited_robots.dedup();
        let report = CaptureReport {
            asked_robot_count: asked_robots.len(),
            robots: robots.into_values().collect(),
            awaited_robots,
            // A robot that is not asked yet either seals the window soon, or is asked by a later call.
            window_open: selection.to > now
                || summary.incomplete.iter().any(|span| !is_asked(&span.robot))
                || answer.get_robots().iter().any(|robot| {
                    now.saturating_sub(selection.to) < MAX_SEAL_AGE_NS && robot.has_pending_watermark(selection.to)
                }),
            warnings: summary.warnings.clone(),
        };
        Ok((answer, report))
    }

    fn list_deferred_events<'a>(&self, answer: &'a Answer) -> DeferredEvents<'a> {
        let mut events = DeferredEvents::new();
        for event in answer
            .iter_by_chain()
            .filter(|event| event.header().flags.deferred && !event.is_context() && !event.is_withheld())
        {
            let Some(robot) = self.state.robots.get_by_name(event.robot()) else { continue };
            events
                .entry(StreamKey { robot: robot.id, chain: event.chain(), class: StreamClass::Payloads })
                .or_default()
                .push(event);
        }
        events.values_mut().for_each(|events| events.sort_by_key(Event::sequence));
        events
    }

    /// Returns the selected robots, and those whose record does not show where they were. A suspended one can record offline.
    fn list_asked_robots<'a>(&'a self, answer: &'a Answer, now: i64) -> impl Iterator<Item = RobotId> + 'a {
        let summary = answer.get_summary();
        let missing_spans =
            summary.incomplete.iter().filter(move |span| now.saturating_sub(span.from) > MAX_SEAL_AGE_NS);
        let names = summary.selected.iter().chain(missing_spans.map(|span| &span.robot));
        let names = names.chain(summary.suspensions.iter().map(|span| &span.robot));
        names.filter_map(|name| Some(self.state.robots.get_by_name(name)?.id))
    }

    /// `reply` is that of the event's robot, and `copies` was listed after it.
    fn find_status(
        &self,
        event: &Event<'_>,
        reply: Option<&HeldPayloads>,
        copies: Option<&PayloadCopies>,
    ) -> PayloadStatus {
        let (chain, sequence) = (event.chain(), event.sequence());
        if event.get_deferred_entry().is_some_and(|entry| self.fetcher.expired_digests.read().contains(&entry.digest)) {
            return PayloadStatus::Expired;
        }
        let Some(copies) = copies else { return PayloadStatus::Pending };
        let replica_nodes = copies.list_holders(sequence);
        let is_denied = |held: &HeldPayloads| {
            !held.iter().any(|chain_sequences| chain_sequences.0 == chain && chain_sequences.1.contains(sequence))
        };
        if self.state.nodes.is_write_quorum(replica_nodes.iter().copied()) {
            PayloadStatus::Saved
        } else if replica_nodes.is_empty() && copies.is_quorum && reply.is_some_and(is_denied) {
            PayloadStatus::Gone
        } else {
            PayloadStatus::Pending
        }
    }
}
