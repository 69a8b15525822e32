//! The replica's side of queries.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_consensus::Control;
use cbb_format::{NodeId, RobotId, SequenceRange, ShardId, StoredRecord};
use cbb_platform::{Platform, WorkClass};
use cbb_protocol::{Mesh, Rpc};
use cbb_replica::Replica;
use cbb_stitch::Verdicts;
use cbb_storage::{RecordPage, Store, StoreError};

use crate::count_service::CountMatches;
use crate::messages::{
    ContainsEntries, FindNames, IndexLookup, NameField, QuorumRead, ReadRecords, ShardRequest, ShardResponse,
};
use crate::parts::EncodeSection;
use crate::path_search::ReadEdges;
use crate::scan::Scan;
use crate::seal_proofs::ReadSeals;
use crate::streaming::PlanStream;
use crate::targets::CheckTargets;

/// The size at which a page of records ends.
const PAGE_BYTES: usize = 2 << 20;
/// How long a read waits for its turn if it can be refused, or for the control state that its sender has.
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);

/// The flow of the reads that only running queries make. Those have had their user's turn at their coordinator.
const UNKNOWN_USER: u64 = 0;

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

/// Why a replica did not serve a read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ServiceError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Format(#[from] cbb_format::FormatError),
    #[error("the replica no longer holds the requested entries")]
    NotHeld,
    #[error("the replica has another recorder key than the plan")]
    OtherRecorderKey,
    #[error("the read needs at least {entry_count} entries")]
    TooLarge { entry_count: u64 },
}

/// Serves reads from the local store.
pub(crate) struct Service {
    pub(crate) platform: Platform,
    pub(crate) store: Store,
    pub(crate) node: NodeId,
    pub(crate) control: Control,
    pub(crate) verdicts: Verdicts,
    replica: Replica,
}

impl Service {
    /// Registers the handlers with `mesh`.
    pub(crate) fn register(
        platform: Platform,
        mesh: &Mesh,
        control: Control,
        store: Store,
        replica: Replica,
        verdicts: Verdicts,
    ) {
        let service = Arc::new(Self { platform, store, node: mesh.get_node_id(), control, verdicts, replica });
        service
            .register_quorum_read(mesh, |service, read: IndexLookup| async move { service.look_up_index(read).await });
        service.register_quorum_read(mesh, |service, read: FindNames| async move { service.find_names(read).await });
        service.register_quorum_read(mesh, |service, read: ReadEdges| async move { service.read_edges(read).await });
        service.register_quorum_read(mesh, |service, read: Scan| async move { service.scan(read).await });
        service
            .register_quorum_read(mesh, |service, read: CheckTargets| async move { service.check_targets(read).await });
        service.register_read(mesh, |service, read: CheckTargets| async move { service.check_targets(read).await });
        service.register_read(mesh, |service, read: CountMatches| async move { service.count_matches(read).await });
        service.register_read(mesh, |service, read: ContainsEntries| async move { service.check_entries(read).await });
        service
            .register_read(mesh, |service, ReadSeals(read)| async move { Ok(service.store.read_seals(read).await?) });
        service.register_read(mesh, |service, read: PlanStream| async move { service.plan_stream(read).await });
        service.register_transfer(
            mesh,
            |_| UNKNOWN_USER,
            |service, read: ReadRecords| async move { service.read_page(read).await },
        );
        service.register_transfer(
            mesh,
            |read: &EncodeSection| read.user,
            |service, read| async move { service.encode_section(read).await },
        );
    }

    /// Like [`Self::register_read`], for a reply with an attachment.
    fn register_transfer<R, T: Send, F>(
        self: &Arc<Self>,
        mesh: &Mesh,
        get_user: fn(&R) -> u64,
        serve: fn(Arc<Self>, R) -> F,
    ) where
        R: Rpc<Response = Result<T, String>>,
        F: Future<Output = Result<(T, Bytes), ServiceError>> + Send + 'static,
    {
        let service = self.clone();
        mesh.register_with_attachment(move |_, read: R, _| {
            let service = service.clone();
            async move {
                match service.admit(get_user(&read), serve(service.clone(), read)).await {
                    Ok((response, attachment)) => (Ok(response), vec![attachment]),
                    Err(error) => (Err(error.to_string()), Vec::new()),
                }
            }
        });
    }

    /// Registers a read that any one replica can answer.
    fn register_read<R, T: Send, F>(self: &Arc<Self>, mesh: &Mesh, serve: fn(Arc<Self>, R) -> F)
    where
        R: Rpc<Response = Result<T, String>>,
        F: Future<Output = Result<T, ServiceError>> + Send + 'static,
    {
        let service = self.clone();
        mesh.register(move |_, read: R| {
            let service = service.clone();
            async move { service.admit(UNKNOWN_USER, serve(service.clone(), read)).await.map_err(|error| error.to_string()) }
        });
    }

    fn register_quorum_read<R: QuorumRead, F>(self: &Arc<Self>, mesh: &Mesh, serve: fn(Arc<Self>, R) -> F)
    where
        F: Future<Output = Result<R::Reply, ServiceError>> + Send + 'static,
    {
        let service = self.clone();
        mesh.register(move |_, request: ShardRequest<R>| {
            let service = service.clone();
            async move {
                let ShardRequest { shard, epoch, state_version, user, read } = request;
                let catch_up = service.control.wait_for_version(epoch);
                if tokio::time::timeout(QUEUE_TIMEOUT, catch_up).await.is_err() {
                    return ShardResponse::Failed(format!("it has not seen epoch {epoch} of shard {shard}"));
                }
                // Catching up must precede the read, and the check of the epoch must follow it:
                // a replica drops a shard's data only after it has seen the next epoch.
                let was_up_to_date = service.replica.is_up_to_date(shard);
                let robots = read.list_robots();
                let admission = service.platform.scheduler.admit_read(user, Some(QUEUE_TIMEOUT));
                let Some(_permit) = admission.await else { return ShardResponse::Overloaded };
                let result = serve(service.clone(), read).await;
                if let Some(state_version) = service.find_newer_version(shard, epoch, state_version, &robots) {
                    return ShardResponse::NewerEpoch { state_version };
                }
                let is_up_to_date = was_up_to_date && service.replica.is_up_to_date(shard);
                match result {
                    Ok(reply) => ShardResponse::Answered { is_up_to_date, reply },
                    Err(ServiceError::TooLarge { entry_count }) => ShardResponse::TooLarge { entry_count },
                    Err(error) => ShardResponse::Failed(error.to_string()),
                }
            }
        });
    }

    /// Returns the local state's version if it contradicts the coordinator's older shard map.
    fn find_newer_version(&self, shard: ShardId, epoch: u64, state_version: u64, robots: &[RobotId]) -> Option<u64> {
        let state = self.control.get_state();
        if state.version <= state_version {
            return None;
        }
        let is_member = (state.shards.get(shard))
            .is_some_and(|shard| shard.epoch == epoch && shard.list_nodes().contains(&self.node));
        let is_in_shard = |robot: &RobotId| state.robots.get(*robot).is_some_and(|robot| robot.shard == shard);
        (!is_member || !robots.iter().all(is_in_shard)).then_some(state.version)
    }

    /// Runs a read that continues a query. It is never refused, which would waste the query's earlier reads.
    async fn admit<T>(&self, user: u64, read: impl Future<Output = T>) -> T {
        let _permit = self.platform.scheduler.admit_read(user, None).await;
        read.await
    }

    async fn find_names(&self, FindNames { robots, field, names }: FindNames) -> Result<Vec<bool>, ServiceError> {
        let mut is_found = vec![false; names.len()];
        for status in robots.into_iter().flat_map(|robot| self.store.list_streams(robot)) {
            for (&name, is_found) in names.iter().zip(&mut is_found).filter(|(_, is_found)| !**is_found) {
                let has_name = move |summary: &cbb_format::Summary| match field {
                    NameField::Zone => summary.zones.contains(&name),
                    NameField::Type => summary.types.contains(&name),
                };
                *is_found = self.store.find_last_block(&status.key, SequenceRange::ALL, has_name).await?.is_some();
            }
        }
        Ok(is_found)
    }

    async fn check_entries(&self, request: ContainsEntries) -> Result<Vec<bool>, ServiceError> {
        let checks = request.0.iter().map(|(stream, sequence, hash)| self.store.contains(stream, *sequence, hash));
        Ok(futures::future::try_join_all(checks).await?)
    }

    async fn read_page(&self, request: ReadRecords) -> Result<(Option<u64>, Bytes), ServiceError> {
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
