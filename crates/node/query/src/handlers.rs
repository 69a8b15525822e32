//! Schedules the reads of other nodes, checks their shard maps, and passes them to the replica's side of queries.

use std::sync::Arc;

use bytes::Bytes;
use cbb_consensus::Control;
use cbb_format::{RobotId, ShardId};
use cbb_platform::Platform;
use cbb_protocol::{Mesh, Rpc};
use cbb_replica::Replica;
use cbb_stitch::Verdicts;
use cbb_storage::Store;

use crate::evaluation::deferred_payloads::ListPayloads;
use crate::event_stream::ScanLeaves;
use crate::explain::path_search::ReadEdges;
use crate::export::seal_proofs::ReadSeals;
use crate::lookup::messages::{ContainsEntries, FindNames, IndexLookup, ListExtents, ReadRecords};
use crate::operations::revocation_heads::ListHeads;
use crate::reading::expired_copies::CountCopies;
use crate::reading::revocation::CountPrecedingEntries;
use crate::reading::targets::CheckTargets;
use crate::replica::section_service::EncodeSection;
use crate::replica::service::Service;
use crate::replica::stream_service::PlanStream;
use crate::rpc::busy_replicas::register_queue_probe;
use crate::rpc::cluster::Cluster;
use crate::rpc::service_error::ServiceError;
use crate::rpc::shard_request::{CATCH_UP_TIMEOUT, QuorumRead, ShardRequest, ShardResponse};
use crate::scan::{FindIrregularities, ListScanRanges, register_scan_handler};
use crate::{QueryEngine, QueryOptions};

/// The flow of the small reads that only running queries make. Those have had their user's turn at their coordinator.
const UNKNOWN_USER: u64 = 0;

impl QueryEngine {
    /// Creates the engine and registers its handlers with `mesh`.
    pub fn start(
        platform: Platform,
        mesh: Mesh,
        control: Control,
        store: Store,
        replica: Replica,
        deferred_work: (Verdicts, cbb_transparency::Transparency),
        options: QueryOptions,
    ) -> Self {
        let service =
            register_handlers(platform.clone(), &mesh, control.clone(), store, replica.clone(), deferred_work);
        register_queue_probe::<ReadRecords>(&mesh, platform.clone());
        let (slow_nodes, query_cores) = Default::default();
        let engine = Self::new(Cluster { platform, mesh, control, slow_nodes, query_cores }, replica, options);
        register_scan_handler(&engine, service);
        engine
    }
}

/// Registers the handlers with `mesh`, and returns the service behind them.
fn register_handlers(
    platform: Platform,
    mesh: &Mesh,
    control: Control,
    store: Store,
    replica: Replica,
    (verdicts, log): (Verdicts, cbb_transparency::Transparency),
) -> Arc<Service> {
    let service = Arc::new(Service {
        platform,
        store,
        node: mesh.get_node_id(),
        control,
        verdicts,
        log,
        source_lists: Arc::default(),
        schemas: Default::default(),
    });
    let handlers = Arc::new(Handlers { service, replica });
    handlers.register_quorum_read(mesh, |service, read: IndexLookup| async move { service.look_up_index(read).await });
    handlers.register_quorum_read(mesh, |service, read: FindNames| async move { service.find_names(read).await });
    handlers.register_quorum_read(mesh, |service, read: ReadEdges| async move { service.read_edges(read).await });
    handlers.register_quorum_read(mesh, |service, read: FindIrregularities| async move {
        Ok(service.find_irregularities(read).await)
    });
    handlers.register_quorum_read(mesh, |service, read: ListHeads| async move { Ok(read.list_heads(&service.store)) });
    handlers.register_quorum_read(mesh, |service, read: ListPayloads| async move {
        Ok(read.list_sequences(&service.store))
    });
    handlers.register_quorum_read(mesh, |service, read: CountPrecedingEntries| async move {
        Ok(read.count_entries(&service.store).await?)
    });
    handlers.register_quorum_read(mesh, |service, read: ListScanRanges| async move {
        Ok(service.list_scan_ranges(read).await)
    });
    handlers.register_quorum_read(mesh, |service, read: ScanLeaves| async move { service.scan_leaves(read).await });
    handlers.register_quorum_read(mesh, |service, read: CheckTargets| async move { service.check_targets(read).await });
    handlers.register_read(mesh, |service, read: CheckTargets| async move { service.check_targets(read).await });
    handlers.register_read(
        mesh,
        |service, read: CountCopies| async move { Ok(read.count_in_store(&service.store).await?) },
    );
    handlers.register_read(mesh, |service, read: ContainsEntries| async move { service.check_entries(read).await });
    handlers.register_read(mesh, |service, ReadSeals(read)| async move { Ok(service.store.read_seals(read).await?) });
    handlers.register_read(mesh, |service, ListExtents(read)| async move {
        Ok(service.store.list_archived_ranges(&read.stream, read.sequences).await?)
    });
    handlers.register_transfer(
        mesh,
        |read: &PlanStream| read.user,
        |service, read| async move { service.plan_stream(read).await },
    );
    handlers.register_transfer(
        mesh,
        |read: &ReadRecords| read.user,
        |service, read| async move { service.read_page(read).await },
    );
    handlers.register_transfer(
        mesh,
        |read: &EncodeSection| read.user,
        |service, read| async move { service.encode_section(read).await },
    );
    handlers.service.clone()
}

struct Handlers {
    service: Arc<Service>,
    replica: Replica,
}

impl Handlers {
    /// Like [`Self::register_read`], for a reply with an attachment.
    fn register_transfer<R, T: Send, F>(
        self: &Arc<Self>,
        mesh: &Mesh,
        get_user: fn(&R) -> u64,
        serve: fn(Arc<Service>, R) -> F,
    ) where
        R: Rpc<Response = Result<T, String>>,
        F: Future<Output = Result<(T, Bytes), ServiceError>> + Send + 'static,
    {
        let handlers = self.clone();
        mesh.register_with_attachment(move |_, read: R, _| {
            let handlers = handlers.clone();
            async move {
                match handlers.run_in_turn(get_user(&read), serve(handlers.service.clone(), read)).await {
                    Ok((response, attachment)) => (Ok(response), vec![attachment]),
                    Err(error) => (Err(error.to_string()), Vec::new()),
                }
            }
        });
    }

    /// Registers a read that any one replica can answer.
    fn register_read<R, T: Send, F>(self: &Arc<Self>, mesh: &Mesh, serve: fn(Arc<Service>, R) -> F)
    where
        R: Rpc<Response = Result<T, String>>,
        F: Future<Output = Result<T, ServiceError>> + Send + 'static,
    {
        let handlers = self.clone();
        mesh.register(move |_, read: R| {
            let handlers = handlers.clone();
            async move {
                handlers
                    .run_in_turn(UNKNOWN_USER, serve(handlers.service.clone(), read))
                    .await
                    .map_err(|error| error.to_string())
            }
        });
    }

    fn register_quorum_read<R: QuorumRead, F>(self: &Arc<Self>, mesh: &Mesh, serve: fn(Arc<Service>, R) -> F)
    where
        F: Future<Output = Result<R::Reply, ServiceError>> + Send + 'static,
    {
        let handlers = self.clone();
        mesh.register(move |_, request: ShardRequest<R>| {
            let handlers = handlers.clone();
            async move {
                let ShardRequest { shard, epoch, state_version, user, read } = request;
                let catch_up = handlers.service.control.wait_for_version(epoch);
                if tokio::time::timeout(CATCH_UP_TIMEOUT, catch_up).await.is_err() {
                    return ShardResponse::Failed(format!("it has not seen epoch {epoch} of shard {shard}"));
                }
                // Catching up must precede the read, and the check of the epoch must follow it:
                // a replica drops a shard's data only after it has seen the next epoch.
                let was_up_to_date = handlers.replica.is_up_to_date(shard);
                let robots = read.list_robots();
                let result = handlers.run_in_turn(user, serve(handlers.service.clone(), read)).await;
                if let Some(state_version) = handlers.find_newer_version(shard, epoch, state_version, &robots) {
                    return ShardResponse::NewerEpoch { state_version };
                }
                let is_up_to_date = was_up_to_date && handlers.replica.is_up_to_date(shard);
                let intact_duration = handlers.replica.get_intact_duration(shard);
                let Platform { scheduler, executor, .. } = &handlers.service.platform;
                let (is_slow, query_core_count) = (scheduler.is_slow(), executor.estimate_query_cores());
                match result {
                    Ok(reply) => {
                        ShardResponse::Answered { is_up_to_date, intact_duration, is_slow, query_core_count, reply }
                    }
                    Err(ServiceError::TooLarge { entry_count }) => ShardResponse::TooLarge { entry_count },
                    Err(error) => ShardResponse::Failed(error.to_string()),
                }
            }
        });
    }

    /// Returns the local state's version if it contradicts the coordinator's older shard map or pending imports.
    fn find_newer_version(&self, shard: ShardId, epoch: u64, state_version: u64, robots: &[RobotId]) -> Option<u64> {
        let state = self.service.control.get_state();
        if state.version <= state_version {
            return None;
        }
        let is_member = (state.shards.get(shard))
            .is_some_and(|shard| shard.epoch == epoch && shard.list_nodes().contains(&self.service.node));
        let is_in_shard = |robot: &RobotId| state.robots.get(*robot).is_some_and(|robot| robot.shard == shard);
        // The recovery of this replica can rest on an import, which the answer must name.
        let is_imported =
            |robot: &RobotId| state.robots.get(*robot).is_some_and(|robot| state.imports.has_robot(robot));
        let has_new_import = state.imports.start_version > state_version && robots.iter().any(is_imported);
        (!is_member || !robots.iter().all(is_in_shard) || has_new_import).then_some(state.version)
    }

    /// Runs `read` in the turn of `user`. Its query has been admitted, so it is never refused.
    async fn run_in_turn<T>(&self, user: u64, read: impl Future<Output = T>) -> T {
        let _permit = self.service.platform.scheduler.admit_read(user).await;
        read.await
    }
}
