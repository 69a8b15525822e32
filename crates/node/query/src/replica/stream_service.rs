//! The replica's side of streaming: it says which of its records can be sent without decoding them.

use std::time::Duration;

use bytes::Bytes;
use cbb_evidence::{CitedEntry, StreamCriteria, StreamPlanner, StreamedEntries, StrippedSegment, Stripper};
use cbb_format::{RecordMetadata, SequenceRange, SequenceSet, StoredRecord, StreamKey, SummaryFlags};
use cbb_platform::{Platform, WorkClass};
use cbb_protocol::{Rpc, TrafficClass};
use cbb_transparency::RangeRequest;
use serde::{Deserialize, Serialize};

use crate::replica::service::{Service, concatenate_records};
use crate::rpc::service_error::ServiceError;

/// The size at which a page of records ends whose headers are read.
const HEADER_PAGE_BYTES: usize = 2 << 20;
/// The size at which the records end that a reply has beside the streamed ones.
const MARGIN_BYTES: usize = 8 << 20;
/// A window with at most this many records is read at once, as one of backlog is. Most of their headers are needed, and
/// on a busy replica each further job waits longer than it runs.
const MAX_RECORDS_READ_AT_ONCE: usize = 32;
/// Past this, the reply lacks the ends of the leaves, and the coordinator reads those itself.
const LEAF_TIMEOUT: Duration = Duration::from_millis(250);

/// Asks which of the records that overlap `sequences` can be streamed, and for the other ones.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlanStream {
    pub(crate) criteria: StreamCriteria,
    /// The selected window, unless every payload is needed.
    pub(crate) stripping_window: Option<cbb_causality::Window>,
    /// The names of the selected robots, if this robot is not among them.
    pub(crate) subjects: Option<Vec<String>>,
    /// Whether each range is extended to the end of its leaf of the log.
    pub(crate) needs_leaf_ends: bool,
    pub(crate) clock_error_bound_ns: i64,
    pub(crate) enrolled_at: i64,
    pub(crate) stream: StreamKey,
    pub(crate) sequences: SequenceSet,
    /// The entries of the stream that a quorum holds.
    pub(crate) saved: SequenceSet,
    /// What the coordinator knows to have expired of the chain.
    pub(crate) expiry_set: cbb_expiry::ExpirySet,
    /// The id of the user under which the replica schedules this read.
    pub(crate) user: u64,
}

/// The answer to [`PlanStream`]. Its attachment has the records that are neither streamed nor stripped.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StreamReply {
    pub(crate) entries: Option<StreamedEntries>,
    pub(crate) stripped: Vec<StrippedSegment>,
    /// The citations in the records that the replica's stitcher has found to match.
    pub(crate) confirmed: Vec<CitedEntry>,
    /// The entries from the end of a requested range to the end of its leaf, which the reply has too.
    pub(crate) leaf_ends: Vec<SequenceRange>,
}

impl Rpc for PlanStream {
    const METHOD: &'static str = "query.plan_stream";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::QueryData;
    type Response = Result<StreamReply, String>;
}

/// Returns those of `sequences` that are not among the streamed `entries`.
fn list_margins(sequences: SequenceSet, entries: Option<&StreamedEntries>) -> SequenceSet {
    entries.map(|entries| sequences.subtract(entries.get_sequences())).unwrap_or(sequences)
}

impl Service {
    pub(crate) async fn plan_stream(&self, request: PlanStream) -> Result<(StreamReply, Bytes), ServiceError> {
        let (stream, confirmed) = (request.stream, self.verdicts.list_confirmed_entries(&request.stream));
        let platform = self.platform.with_flow(request.user);
        let metadata = self.store.read_selected_metadata(&stream, request.sequences.clone());
        let (metadata, leaf_ends) = futures::join!(metadata, self.list_leaf_ends(&request));
        let sequences = SequenceSet::from_iter(request.sequences.get_ranges().iter().chain(&leaf_ends).copied());
        let PlanStream { criteria, subjects, mut saved, expiry_set, .. } = request;
        let mut metadata = metadata?;
        // A record with an expired payload is not streamed, whether or not this replica has rewritten it.
        for summary in metadata.iter_mut().map(|record| &mut record.summary) {
            summary.flags.insert_if(expiry_set.may_filter(summary), SummaryFlags::REDACTED);
        }
        if self.store.list_streams(stream.robot).iter().any(|status| status.key == stream && status.is_forked) {
            return Ok(Default::default());
        }
        let held = SequenceSet::from_iter(metadata.iter().map(|record| record.summary.range.sequences));
        request.sequences.intersect(&saved).subtract(&held).is_empty().then_some(()).ok_or(ServiceError::NotHeld)?;
        let policy = cbb_causality::ClockPolicy::new(request.clock_error_bound_ns, request.enrolled_at);
        let (window, streamable) = (request.stripping_window, saved.clone());
        let is_read_at_once = metadata.len() <= MAX_RECORDS_READ_AT_ONCE
            && metadata.iter().map(RecordMetadata::get_record_length).sum::<usize>() <= MARGIN_BYTES / 2;
        let start = move || {
            let confirmed = metadata.iter().filter(|record| confirmed.covers(record.summary.range.sequences));
            let confirmed = confirmed.flat_map(RecordMetadata::iter_citation_digests).map(CitedEntry::from).collect();
            let (is_selected, summaries) =
                (subjects.is_none(), Vec::from_iter(metadata.iter().map(|record| &record.summary)));
            let stripper = window.map(|window| Stripper::new(&summaries, window, &policy, subjects));
            (is_selected.then(|| StreamPlanner::new(criteria, &policy, metadata, &streamable)), stripper, confirmed)
        };
        let finish = move |entries, mut records: Vec<StoredRecord>, stripper: Option<Stripper>, confirmed| {
            let expired =
                records.iter().map(|record| record.get_summary()).filter(|summary| expiry_set.may_filter(summary));
            expired.for_each(|summary| saved.remove(summary.range.sequences));
            let stripped = stripper.map(|stripper| stripper.strip_records(&mut records, &saved)).transpose()?;
            let reply = StreamReply { entries, stripped: stripped.unwrap_or_default(), confirmed, leaf_ends };
            Ok((reply, concatenate_records(&records)))
        };
        if is_read_at_once {
            let mut records = self.store.read_selected_records(&stream, sequences.clone(), MARGIN_BYTES).await?.records;
            let plan = move || {
                let ((planner, stripper, confirmed), mut entries) = (start(), None);
                if let Some(mut planner) = planner {
                    let needed = planner.list_needed_records();
                    let needed = records.iter().filter(|record| needed.overlaps(record.get_summary().range.sequences));
                    planner.add_records(&Vec::from_iter(needed.cloned()))?;
                    entries = planner.finish();
                }
                let margins = list_margins(sequences, entries.as_ref());
                records.retain(|record| margins.overlaps(record.get_summary().range.sequences));
                finish(entries, records, stripper, confirmed)
            };
            return platform.run_blocking(WorkClass::Query, plan).await;
        }
        let (planner, stripper, confirmed) = platform.run_blocking(WorkClass::Query, start).await;
        let entries = match planner {
            Some(planner) => self.choose_streamed_entries(&platform, &stream, planner).await?,
            None => None,
        };
        let margins = list_margins(sequences, entries.as_ref());
        let records = self.store.read_selected_records(&stream, margins, MARGIN_BYTES).await?.records;
        platform.run_blocking(WorkClass::Query, move || finish(entries, records, stripper, confirmed)).await
    }

    /// Returns the saved entries from the end of each range of `request` to the end of its leaf.
    async fn list_leaf_ends(&self, request: &PlanStream) -> Vec<SequenceRange> {
        let (StreamKey { robot, chain, .. }, sequences) = (request.stream, &request.sequences);
        let ends = sequences.get_ranges().iter().filter(|_| request.needs_leaf_ends).map(|range| range.last);
        let ends =
            Vec::from_iter(ends.map(|end| RangeRequest { robot, chain, sequences: SequenceRange::new(end, end) }));
        let leaves = tokio::time::timeout(LEAF_TIMEOUT, self.log.list_leaves(&ends, request.criteria.window.to)).await;
        let leaves = Vec::from_iter(leaves.into_iter().flatten().flatten());
        let find_leaf_end = |end: u64| {
            let covering = leaves.iter().filter(|leaf| (leaf.first_sequence..=leaf.last_sequence).contains(&end));
            let extension = covering.map(|leaf| SequenceRange::new(end, leaf.last_sequence)).min();
            extension.filter(|range| request.saved.covers(*range))
        };
        ends.iter().filter_map(|end| find_leaf_end(end.sequences.last)).collect()
    }

    /// Reads the headers that `planner` needs, and returns its result.
    async fn choose_streamed_entries(
        &self,
        platform: &Platform,
        stream: &StreamKey,
        mut planner: StreamPlanner,
    ) -> Result<Option<StreamedEntries>, ServiceError> {
        let mut needed = planner.list_needed_records();
        loop {
            let page = self.store.read_selected_records(stream, needed.clone(), HEADER_PAGE_BYTES).await?;
            let Some(next_sequence) = page.next_sequence else {
                let finish = move || planner.add_records(&page.records).map(|()| planner.finish());
                return Ok(platform.run_blocking(WorkClass::Query, finish).await?);
            };
            needed.remove(SequenceRange::new(0, next_sequence - 1));
            let add = move || planner.add_records(&page.records).map(|()| planner);
            planner = platform.run_blocking(WorkClass::Query, add).await?;
        }
    }
}
