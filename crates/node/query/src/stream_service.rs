//! The replica's side of streaming: it says which of its records can be sent without decoding them.

use cbb_evidence::{CitedEntry, StreamCriteria, StreamPlanner, StreamedEntries};
use cbb_format::{SequenceRange, SequenceSet, StreamKey, SummaryFlags};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::service::{Service, ServiceError};

/// The size at which a page of records ends whose headers are read.
const HEADER_PAGE_BYTES: usize = 2 << 20;

/// Asks which of the records that overlap `sequences` can be streamed.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlanStream {
    pub(crate) criteria: StreamCriteria,
    pub(crate) clock_error_bound_ns: i64,
    pub(crate) enrolled_at: i64,
    pub(crate) stream: StreamKey,
    pub(crate) sequences: SequenceSet,
    /// The part of `sequences` that a quorum holds.
    pub(crate) saved: SequenceSet,
    /// What the coordinator knows to have expired of the chain.
    pub(crate) expiry_set: cbb_expiry::ExpirySet,
}

/// The answer to [`PlanStream`].
#[derive(Serialize, Deserialize)]
pub(crate) struct StreamReply {
    pub(crate) entries: Option<StreamedEntries>,
    /// The citations in the records that the replica's stitcher has found to match.
    pub(crate) confirmed: Vec<CitedEntry>,
}

impl Rpc for PlanStream {
    const METHOD: &'static str = "query.plan_stream";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<StreamReply, String>;
}

impl Service {
    pub(crate) async fn plan_stream(&self, request: PlanStream) -> Result<StreamReply, ServiceError> {
        let PlanStream { criteria, clock_error_bound_ns, enrolled_at, stream, sequences, saved, expiry_set } = request;
        let confirmed = self.verdicts.list_confirmed_entries(&stream);
        let mut records = self.store.read_selected_metadata(&stream, sequences).await?;
        // A record with an expired payload is not streamed, whether or not this replica has rewritten it.
        for summary in records.iter_mut().map(|record| &mut record.summary) {
            summary.flags.insert_if(expiry_set.may_filter(summary), SummaryFlags::REDACTED);
        }
        if self.store.list_streams(stream.robot).iter().any(|status| status.key == stream && status.is_forked) {
            return Ok(StreamReply { entries: None, confirmed: Vec::new() });
        }
        let held = SequenceSet::from_iter(records.iter().map(|record| record.summary.range.sequences));
        saved.subtract(&held).is_empty().then_some(()).ok_or(ServiceError::NotHeld)?;

        let policy = cbb_causality::ClockPolicy::new(clock_error_bound_ns, enrolled_at);
        let start = move || {
            let confirmed = records.iter().filter(|record| confirmed.covers(record.summary.range.sequences));
            let confirmed = confirmed.flat_map(|record| record.iter_citation_digests()).map(CitedEntry::from).collect();
            let planner = StreamPlanner::new(criteria, &policy, records, &saved);
            (planner.list_needed_records(), planner, confirmed)
        };
        let (mut needed, mut planner, confirmed) = self.platform.run_blocking(WorkClass::Query, start).await;
        loop {
            let page = self.store.read_selected_records(&stream, needed.clone(), HEADER_PAGE_BYTES).await?;
            let Some(next_sequence) = page.next_sequence else {
                let finish = move || planner.add_records(&page.records).map(|()| planner.finish());
                return Ok(StreamReply {
                    entries: self.platform.run_blocking(WorkClass::Query, finish).await?,
                    confirmed,
                });
            };
            needed.remove(SequenceRange::new(0, next_sequence - 1));
            let add = move || planner.add_records(&page.records).map(|()| planner);
            planner = self.platform.run_blocking(WorkClass::Query, add).await?;
        }
    }
}
