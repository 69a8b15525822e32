//! The running components of one node. `startup` assembles them.

use std::sync::Arc;

use cbb_consensus::Control;
use cbb_format::NodeId;
use cbb_platform::{Platform, TaskGroup};
use cbb_protocol::Mesh;
use cbb_query::QueryEngine;
use cbb_replica::Replica;
use cbb_stitch::Stitcher;
use cbb_storage::Store;
use cbb_transparency::Transparency;

use crate::IdentityFile;
use crate::audit::AuditLog;
use crate::config::NodeConfig;
use crate::node_state::history::History;
use crate::node_state::samples::Samples;
use crate::revocations::RevocationCheck;

/// The running components of one node.
pub struct Node {
    /// The node's id.
    pub id: NodeId,
    /// Its settings.
    pub config: NodeConfig,
    /// Its key and seeds.
    pub identity: Arc<IdentityFile>,
    /// Its clock, disk, network and thread pools.
    pub platform: Platform,
    /// Calls to other nodes.
    pub mesh: Mesh,
    /// The registry and the shard map.
    pub control: Control,
    /// The segments on this node's disk.
    pub store: Store,
    /// The cold tier and retention.
    pub history: History,
    /// The saved bundles of cases.
    pub bundle_stores: Arc<cbb_cases::BundleStores>,
    /// Ingest, replication and repair.
    pub replica: Replica,
    /// The transparency log.
    pub transparency: Transparency,
    /// Queries and exports.
    pub queries: QueryEngine,
    /// The tables in the archive's store.
    pub tables: cbb_tables::Tables,
    /// Checks citations against their targets.
    pub stitcher: Stitcher,
    /// The log of who did what.
    pub audit: AuditLog,
    pub revocations: Arc<RevocationCheck>,
    pub(crate) samples: Samples,
    pub(crate) started_at: tokio::time::Instant,
    pub tasks: TaskGroup,
}

impl Node {
    /// Returns the time of the [`NodeClock`], in nanoseconds since 1970. It can be unconfirmed, so a change
    /// whose time decides anything uses [`Self::wait_for_confirmed_time`].
    pub fn get_wall_time(&self) -> i64 {
        self.platform.clock.get_wall_time()
    }

    /// Returns whether the node has caught up with its peers.
    pub fn is_ready(&self) -> bool {
        let status = self.control.get_status();
        // Three nodes that are up must survive the loss of one disk, so they must have shared out the votes.
        let state = self.control.get_state();
        let active_nodes =
            state.nodes.iter_members().filter(|node| node.status == cbb_control_state::NodeStatus::Active);
        let live_nodes = active_nodes.filter(|node| self.control.is_node_live(node.id));
        let awaits_voters = status.has_sole_voter && live_nodes.count() >= 3;
        let awaits_restoration =
            state.is_being_restored() && state.nodes.iter_members().all(|node| self.control.is_node_live(node.id));
        status.can_vote
            && !awaits_voters
            && !awaits_restoration
            && self.history.state_archiver.has_recovered_superseded_states.load(std::sync::atomic::Ordering::Relaxed)
            && status.leader.is_some()
            && self.audit.count_missing_chains().is_some()
            // Until then it would have to recover a new shard from both of its other replicas.
            && self.replica.can_join_shards()
            && self.replica.get_status().recovering_shards.is_empty()
    }

    /// Stops every component, those that accept work first.
    pub async fn shut_down(&self) {
        self.tasks.stop();
        self.audit.shut_down().await;
        self.transparency.shutdown();
        self.history.archive.shutdown();
        self.replica.shutdown();
        self.stitcher.shutdown().await;
        self.control.shutdown().await;
        self.mesh.shutdown();
        self.store.close().await;
    }
}
