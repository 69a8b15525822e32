//! Applies the conditions to the records that are certainly inside the range, without hashing them.
//!
//! No verdict on time is needed there. So a count needs no evaluation of those records, and a search only of their matches.

use std::sync::Arc;

use cbb_causality::Presence;
use cbb_format::{
    DecodedSegment, EntryDelay, Segment, SequenceRange, SequenceSet, StoredRecord, StreamKey, SummaryFlags,
};
use cbb_platform::WorkClass;

use super::candidates::Candidate;
use super::messages::{Reduction, ScanStep, TaskResult};
use crate::evaluation::session::QuerySession;
use crate::matching::count::Counter;
use crate::matching::pose_tracks::{PoseTracks, TrackPoint};
use crate::replica::schemas::SchemaHistory;
use crate::replica::service::Service;
use crate::rpc::service_error::ServiceError;

/// What is known of one task before the evaluation.
#[derive(Default)]
pub(super) struct TaskProgress {
    pub(super) result: TaskResult,
    /// The entries to evaluate.
    pub(super) sequences: SequenceSet,
    /// Those of `sequences` whose payloads are in the result's field tally.
    pub(super) tallied_sequences: SequenceSet,
    /// Whether the times of the entries ascend with their sequences.
    pub(super) is_in_time_order: bool,
    /// The poses in and around `sequences`.
    pub(super) poses: PoseTracks,
}

impl Service {
    /// Decides `candidates`, which are ascending, certainly in their site, and of an unforked, sealed `stream`.
    /// Returns what is left to evaluate.
    pub(super) async fn prefilter_records(
        &self,
        session: &QuerySession,
        step: &Arc<ScanStep>,
        stream: StreamKey,
        candidates: Vec<Candidate>,
        poses: Arc<PoseTracks>,
    ) -> Result<TaskProgress, ServiceError> {
        let selection = SequenceSet::from_iter(candidates.iter().map(|candidate| candidate.sequences));
        let mut records = self.store.read_selected_records(&stream, selection.clone(), usize::MAX).await?.records;
        // Only the evaluation enforces the expiry set, and says what a missing payload or entry means.
        let expiry = session.state.expiry_set.get_chain(&stream.chain);
        records.retain(|record| {
            let summary = record.get_summary();
            let can_lack_payloads = || {
                summary.flags.intersects(SummaryFlags::REDACTED)
                    || session.state.expiry_set.may_filter(summary)
                    || !expiry.list_possible_originals(summary).is_empty()
            };
            !(record.is_tombstone() || (step.needs_payloads() && can_lack_payloads()))
        });
        let (schemas, step) = (self.load_record_schemas(&step.sites[0].filter, stream, &records).await?, step.clone());
        let filter_records = move || filter_records(&step, &candidates, &records, &schemas, &poses, selection);
        self.platform.run_blocking(WorkClass::Query, filter_records).await
    }
}

fn filter_records(
    step: &ScanStep,
    candidates: &[Candidate],
    records: &[StoredRecord],
    schemas: &SchemaHistory,
    poses: &PoseTracks,
    mut undecided: SequenceSet,
) -> Result<TaskProgress, ServiceError> {
    let (mut progress, mut decoded) = (TaskProgress::default(), DecodedSegment::default());
    progress.result.partial_counts.resize_with(step.sites.len(), Default::default);
    let counters = match &step.reduction {
        Reduction::Count(fields) => Vec::from_iter(step.sites.iter().map(|site| Counter::new(fields, site))),
        _ => Vec::new(),
    };
    for record in records {
        let record_sequences = record.get_summary().range.sequences;
        if step.sites.iter().any(|site| site.filter.can_match_kind(record.get_summary())) {
            let segment = Segment::parse(record.segment.clone())?;
            match step.needs_payloads() {
                true => decoded.decode_unverified(&segment)?,
                false => decoded.decode_headers(&segment)?,
            }
            let mut candidate_index =
                candidates.partition_point(|candidate| candidate.sequences.last < record_sequences.first);
            // Records can overlap, so an earlier record may already have decided an entry of this record.
            for entry in decoded.iter_entries().filter(|entry| undecided.contains(entry.header.sequence)) {
                let (header, sequence) =
                    (&entry.header, SequenceRange::new(entry.header.sequence, entry.header.sequence));
                while candidates[candidate_index].sequences.last < header.sequence {
                    candidate_index += 1;
                }
                let Candidate { bounds, site_index, .. } = candidates[candidate_index];
                let site_index = site_index.expect("the caller passes only candidates with a site");
                let filter = &step.sites[site_index].filter;
                let point = TrackPoint::from_entry(record.get_summary().stream.chain, &entry);
                if !filter.matches_kind(entry.event_type, header.flags.urgent) {
                    continue;
                }
                let Some(presence) = filter.locate_entry(entry.event_type, point, bounds, poses) else { continue };
                let payload = entry.payload.get_bytes();
                // The bounds do not show how far a late event reaches back.
                if header.flags.delay == EntryDelay::MAX || (payload.is_none() && filter.needs_payload()) {
                    progress.sequences.insert(sequence);
                    continue;
                }
                let format = schemas.get_format(entry.event_type, header.sequence);
                if presence == Presence::Unknown {
                    progress.result.has_unlocated_event |= filter.can_match_payload(entry.event_type, payload, format);
                    continue;
                }
                let match_counts = &mut progress.result.field_statistics;
                if filter.match_payload(entry.event_type, payload.unwrap_or_default(), format, match_counts).is_none() {
                    continue;
                }
                match counters.get(site_index) {
                    Some(counter) => counter.add_event(
                        &mut progress.result.partial_counts[site_index],
                        entry.event_type,
                        entry.zone,
                        bounds,
                    ),
                    None => {
                        progress.sequences.insert(sequence);
                        progress.tallied_sequences.insert(sequence);
                    }
                }
            }
        }
        undecided.remove(record_sequences);
    }
    undecided.get_ranges().iter().for_each(|range| progress.sequences.insert(*range));
    Ok(progress)
}
