//! The state that all parts of the data plane share.

use std::sync::Arc;

use cbb_consensus::Control;
use cbb_format::{NodeId, SigningKey, Timestamp};
use cbb_platform::{EventLoopKind, Platform, TaskGroup};
use cbb_protocol::{Mesh, Rpc};
use cbb_storage::Store;

use crate::fencing::Fencing;
use crate::findings::Reporter;
use crate::ingest::Ingest;
use crate::recorder_chain::RecorderChains;
use crate::repair::Repair;
use crate::scheduler::{LiveAdmission, Quotas, SiteBudgets};
use crate::time::TimeSource;
use crate::{ReplicaOptions, Stats};

pub(crate) struct Context {
    pub platform: Platform,
    pub mesh: Mesh,
    pub control: Control,
    pub store: Store,
    pub node_id: NodeId,
    pub key: SigningKey,
    pub options: ReplicaOptions,
    /// Random for each start of the process, so that peers can tell that the disk may have changed.
    pub incarnation: u64,
    /// Keys the token digests of stored records.
    pub digest_secret: u64,
    pub time: TimeSource,
    pub fencing: Fencing,
    pub live_admission: LiveAdmission,
    pub site_budgets: SiteBudgets,
    pub quotas: Quotas,
    pub ingest: Ingest,
    pub repair: Repair,
    pub reporter: Reporter,
    pub recorder_chains: RecorderChains,
    pub stats: Stats,
    pub tasks: TaskGroup,
}

impl Context {
    /// Serves `R` with `handler`.
    pub fn register<R: Rpc, F>(self: &Arc<Self>, handler: fn(Arc<Self>, NodeId, R) -> F)
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let context = self.clone();
        self.mesh.register(move |caller, request| handler(context.clone(), caller, request));
    }

    /// Starts a task that copies records between nodes.
    pub fn spawn_transfers(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn_on(&self.platform.executor.select_event_loop(EventLoopKind::Transfers), task);
    }

    /// Returns a time for the registry and for findings. It is not evidence.
    pub fn get_approximate_time(&self) -> Timestamp {
        self.get_time_interval().map_or_else(|| self.platform.clock.get_wall_time(), |interval| interval.earliest)
    }
}
