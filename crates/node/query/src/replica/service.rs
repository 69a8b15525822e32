//! The replica's side of queries.

use bytes::Bytes;
use cbb_causality::ClockPolicy;
use cbb_consensus::Control;
use cbb_format::{NodeId, SequenceRange, SequenceSet, StoredRecord, StreamKey};
use cbb_platform::{Platform, WorkClass};
use cbb_stitch::Verdicts;
use cbb_storage::{RecordPage, Store, StreamIndex, StreamStatus};

use crate::lookup::messages::{ContainsEntries, FindNames, NameField, ReadRecords, ScopedStays};
use crate::lookup::name_search::has_name_in_stays;
use crate::rpc::service_error::ServiceError;

/// The size at which a page of records ends.
const PAGE_BYTES: usize = 2 << 20;

/// A smaller page is copied or checked in less time than a change of thread takes.
const MAX_INLINE_PAGE_BYTES: usize = 128 << 10;

/// Runs `job` on a page of `length` bytes. On the query pool, it and the next read would wait for the decoding of other pages.
pub(crate) async fn process_page<T: Send + 'static>(
    platform: &Platform,
    length: usize,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    if length <= MAX_INLINE_PAGE_BYTES { job() } else { platform.run_blocking(WorkClass::Read, job).await }
}

/// Serves reads from the local store.
pub(crate) struct Service {
    pub(crate) platform: Platform,
    pub(crate) store: Store,
    pub(crate) node: NodeId,
    pub(crate) control: Control,
    pub(crate) verdicts: Verdicts,
    pub(crate) log: cbb_transparency::Transparency,
    pub(crate) source_lists: std::sync::Arc<crate::lookup::statements::SourceListCache>,
    pub(crate) schemas: crate::replica::schema_cache::SchemaCache,
}

impl Service {
    pub(crate) async fn find_names(
        &self,
        FindNames { robots, stays, field, names }: FindNames,
    ) -> Result<Vec<bool>, ServiceError> {
        let mut is_found = vec![false; names.len()];
        for status in robots.into_iter().flat_map(|robot| self.store.list_streams(robot)) {
            for (&name, is_found) in names.iter().zip(&mut is_found).filter(|(_, is_found)| !**is_found) {
                let has_name = move |summary: &cbb_format::Summary| match field {
                    NameField::Zone => summary.zones.contains(&name),
                    NameField::Type => summary.types.contains(&name),
                };
                *is_found = match stays.get(&status.key.robot).cloned() {
                    None => self.store.find_last_block(&status.key, SequenceRange::ALL, has_name).await?.is_some(),
                    Some(ScopedStays { windows, enrolled_at, clock_error_bound_ns }) => {
                        let policy = ClockPolicy::new(clock_error_bound_ns, enrolled_at);
                        let find = move |index: &StreamIndex<'_>, (): &()| {
                            has_name_in_stays(index, has_name, &windows, &policy)
                        };
                        self.store.search_streams(vec![(status.key, ())], find).await?[0]
                    }
                };
            }
        }
        Ok(is_found)
    }

    pub(crate) async fn check_entries(&self, request: ContainsEntries) -> Result<Vec<bool>, ServiceError> {
        let checks = request.0.iter().map(|(stream, sequence, hash)| self.store.contains(stream, *sequence, hash));
        Ok(futures::future::try_join_all(checks).await?)
    }

    pub(crate) async fn read_page(&self, request: ReadRecords) -> Result<(Option<u64>, Bytes), ServiceError> {
        let RecordPage { records, next_sequence } =
            self.store.read_selected_records(&request.stream, request.sequences, PAGE_BYTES).await?;
        let length = records.iter().map(StoredRecord::get_length).sum();
        Ok((next_sequence, process_page(&self.platform, length, move || concatenate_records(&records)).await))
    }
}

/// Returns the bytes that [`StoredRecord::parse_all`] reads.
pub(crate) fn concatenate_records(records: &[StoredRecord]) -> Bytes {
    let mut page = Vec::with_capacity(records.iter().map(StoredRecord::get_length).sum());
    records.iter().flat_map(StoredRecord::get_parts).for_each(|part| page.extend_from_slice(part));
    page.into()
}

/// Returns the status of `stream`, unless `store` lacks one of `sequences`.
pub(crate) fn get_holding_status(
    store: &Store,
    stream: &StreamKey,
    sequences: &SequenceSet,
) -> Result<StreamStatus, ServiceError> {
    let status = store.list_streams(stream.robot).into_iter().find(|status| status.key == *stream);
    let holds_all = |held: SequenceSet| sequences.subtract(&held).is_empty();
    status
        .filter(|status| holds_all(status.ranges.iter().map(|range| range.sequences).collect()))
        .ok_or(ServiceError::NotHeld)
}
