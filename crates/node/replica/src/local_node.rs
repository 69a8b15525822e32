//! The identity of this node, and the services that every component of its data plane uses.

use std::sync::Arc;
use std::time::Duration;

use cbb_consensus::Control;
use cbb_control_state::ControlState;
use cbb_format::{NodeId, RobotId, SequenceSet, SiteId, StreamKey};
use cbb_platform::{EventLoopKind, Platform, TaskGroup};
use cbb_protocol::robot::Refusal;
use cbb_protocol::{Mesh, Rpc};
use cbb_storage::Store;
use parking_lot::Mutex;

use crate::overload::Overload;
use crate::{ReplicaOptions, Stats};

/// How long a request waits for this node's control state to reach the caller's version.
const VERSION_TIMEOUT: Duration = Duration::from_secs(1);
/// The least time after which a refused robot returns, and the same while the node is overloaded.
const RETRY_DELAY_MS: u32 = 100;
const OVERLOADED_RETRY_DELAY_MS: u32 = 1500;

/// The services of this node. Each component holds this value, beside the other components that it calls.
pub(crate) struct LocalNode {
    pub id: NodeId,
    /// Random for each start of the process, so that peers can tell that the disk may have changed.
    pub incarnation: u64,
    /// Keys the token digests of stored records.
    pub digest_secret: u64,
    pub options: ReplicaOptions,
    pub platform: Platform,
    pub mesh: Mesh,
    pub control: Control,
    pub store: Store,
    pub overload: Arc<Overload>,
    /// The shortest time from the start of a live batch to its quorum since the controller's last tick.
    pub min_live_write_delay: Mutex<Option<Duration>>,
    pub stats: Stats,
    pub tasks: Arc<TaskGroup>,
}

impl LocalNode {
    /// Serves the RPC `R` with `handler`, which gets `component`, the caller and the request.
    pub fn register<C: Send + Sync + 'static, R: Rpc, F>(&self, component: &Arc<C>, handler: fn(Arc<C>, NodeId, R) -> F)
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let component = component.clone();
        self.mesh.register(move |caller, request| handler(component.clone(), caller, request));
    }

    /// Starts a task that copies records between nodes.
    pub fn spawn_transfers(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn_on(&self.platform.executor.select_event_loop(EventLoopKind::Transfers), task);
    }

    /// Returns the control state once it has reached `version`, or an earlier one after a timeout.
    pub async fn wait_for_version(&self, version: u64) -> Arc<ControlState> {
        if self.control.get_state().version < version {
            let _ = tokio::time::timeout(VERSION_TIMEOUT, self.control.wait_for_version(version)).await;
        }
        self.control.get_state()
    }

    pub fn list_held_sequences(&self, stream: &StreamKey) -> SequenceSet {
        self.store.get_ranges(stream).iter().map(|range| range.sequences).collect()
    }

    pub fn get_robot_site(&self, robot: RobotId) -> Option<SiteId> {
        self.control.get_state().robots.get(robot)?.get_site()
    }

    /// The retry time is random, so that refused robots do not return together.
    pub fn create_unavailable_refusal(&self, cause: String) -> Refusal {
        let min_delay_ms = if self.overload.is_overloaded() { OVERLOADED_RETRY_DELAY_MS } else { RETRY_DELAY_MS };
        let retry_after_ms = min_delay_ms + self.platform.generate_random::<u32>() % (2 * min_delay_ms);
        Refusal::Unavailable { cause, retry_after_ms }
    }
}
