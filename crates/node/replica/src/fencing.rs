//! Decides which writes this node still accepts, and which peers' confirmations still count.
//!
//! A node is fenced for an epoch once its durable control state has reached that version: from then
//! on it refuses writes from a coordinator that does not know the epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{QUORUM_SIZE, Shard};
use cbb_format::{NodeId, RobotId, StoredRecord};
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::{InsertOutcome, Priority, StoreError};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::findings::Reporter;
use crate::local_node::LocalNode;
use crate::recovery_state::RecoveryState;
use crate::unchecked_robots::{UncheckedRobots, list_rotating_robots};

const FENCE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Asks a node to reach `version`, and voids what earlier incarnations of the caller confirmed.
#[derive(Serialize, Deserialize)]
struct Fence {
    version: u64,
    incarnation: u64,
}

impl Rpc for Fence {
    const METHOD: &'static str = "replica.fence";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// The node's durable version.
    type Response = u64;
}

/// What one replica did with one record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Placement {
    Durable,
    /// The node is not a replica, or cannot confirm writes of the shard yet.
    Fenced,
    /// The node knows this epoch of the shard, and the coordinator does not.
    Superseded(u64),
    /// The record ends inside archived entries, and the archive is unavailable for the comparison.
    NeedsArchive,
}

/// The only writer of the local store. It checks the epoch of each write.
pub(crate) struct Fencing {
    node: Arc<LocalNode>,
    recovery: Arc<RecoveryState>,
    reporter: Arc<Reporter>,
    unchecked_robots: Arc<UncheckedRobots>,
    /// Robots whose data is being removed. Writers hold the lock from their epoch check until they
    /// have submitted to the store, so taking it exclusively waits for every write of an old epoch.
    removed_robots: RwLock<BTreeSet<RobotId>>,
    removal_ended: Notify,
    peer_versions: Mutex<BTreeMap<NodeId, u64>>,
    peer_incarnations: Mutex<BTreeMap<NodeId, u64>>,
}

pub(crate) fn start(fencing: &Arc<Fencing>) {
    fencing.node.register(fencing, |fencing, caller, request: Fence| async move {
        fencing.peer_incarnations.lock().insert(caller, request.incarnation);
        fencing.node.wait_for_version(request.version).await.version
    });
}

impl Fencing {
    pub fn new(
        node: &Arc<LocalNode>,
        recovery: &Arc<RecoveryState>,
        reporter: &Arc<Reporter>,
        unchecked_robots: &Arc<UncheckedRobots>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            recovery: recovery.clone(),
            reporter: reporter.clone(),
            unchecked_robots: unchecked_robots.clone(),
            removed_robots: Default::default(),
            removal_ended: Notify::new(),
            peer_versions: Default::default(),
            peer_incarnations: Default::default(),
        })
    }

    /// Returns the incarnation that `peer` last announced.
    pub fn get_incarnation(&self, peer: NodeId) -> Option<u64> {
        self.peer_incarnations.lock().get(&peer).copied()
    }

    /// Whether the store's ranges of `robot` are about to vanish, and so prove nothing.
    pub fn is_removing(&self, robot: RobotId) -> bool {
        self.removed_robots.read().contains(&robot)
    }

    /// Waits until no removal of `robot` is in progress. None starts while this node is a replica of its shard.
    pub async fn wait_for_removal(&self, robot: RobotId) {
        loop {
            let removal_ended = self.removal_ended.notified();
            if !self.is_removing(robot) {
                return;
            }
            removal_ended.await;
        }
    }

    /// Announces this incarnation to `peer`, and returns the version at which it is fenced.
    pub async fn fence_peer(&self, peer: NodeId, version: u64) -> Option<u64> {
        let request = Fence { version, incarnation: self.node.incarnation };
        let peer_version = self.node.mesh.call(peer, &request, FENCE_TIMEOUT).await.ok()?;
        self.peer_versions.lock().insert(peer, peer_version);
        Some(peer_version)
    }

    /// Whether a quorum of each previous replica set is known to be fenced. Until then, a reader
    /// that knows only an old epoch could miss a write of the new one.
    pub fn is_shard_fenced(&self, shard: &Shard) -> bool {
        shard.previous.iter().all(|replicas| {
            let peer_versions = self.peer_versions.lock();
            let is_fenced = |node: &&NodeId| {
                **node == self.node.id
                    || self.node.control.is_declared_lost(**node)
                    || peer_versions.get(node) >= Some(&shard.epoch)
            };
            replicas.iter().filter(is_fenced).count() >= QUORUM_SIZE
        })
    }

    /// Tries to make [`Fencing::is_shard_fenced`] true.
    pub async fn fence_shard(&self, shard: &Shard) {
        let mut calls: FuturesUnordered<_> =
            shard.list_nodes().into_iter().map(|peer| self.fence_peer(peer, shard.epoch)).collect();
        while !self.is_shard_fenced(shard) && calls.next().await.is_some() {}
    }

    /// Waits until every write that was accepted under an earlier control state is durable.
    pub async fn wait_for_accepted_writes(&self) -> Result<(), StoreError> {
        drop(self.removed_robots.write());
        self.node.store.barrier().await
    }

    /// Submits the records that this node may store for a coordinator whose control state has
    /// `coordinator_version`. The future resolves once they are durable.
    pub fn insert_records(
        self: &Arc<Self>,
        coordinator_version: u64,
        mut records: Vec<StoredRecord>,
        priority: Priority,
    ) -> impl Future<Output = Result<Vec<Placement>, StoreError>> + Send + use<> {
        let removed_robots = self.removed_robots.read();
        let state = self.node.control.get_state();
        let mut placements = Vec::with_capacity(records.len());
        records.retain(|record| {
            let robot = record.get_summary().stream.robot;
            let shard = state.get_robot_shard(robot);
            let later_epoch = shard.map(|shard| shard.epoch).filter(|epoch| *epoch > coordinator_version);
            let is_accepted = later_epoch.is_none()
                && !removed_robots.contains(&robot)
                && !self.node.mesh.is_removed()
                && shard.is_some_and(|shard| {
                    shard.replicas.contains(&self.node.id) && self.recovery.has_recovered_fences(&state, shard)
                });
            let refusal = later_epoch.map_or(Placement::Fenced, Placement::Superseded);
            placements.push(if is_accepted { Placement::Durable } else { refusal });
            is_accepted
        });
        let insertion = self.submit_records(records, priority);
        async move {
            let accepted = placements.iter_mut().filter(|placement| **placement == Placement::Durable);
            for (placement, _) in accepted.zip(insertion.await?).filter(|(_, result)| result.is_err()) {
                *placement = Placement::NeedsArchive;
            }
            Ok(placements)
        }
    }

    /// Stores records that were fetched from a peer. They count towards no quorum, so no epoch applies.
    pub async fn insert_copies(self: &Arc<Self>, records: Vec<StoredRecord>) -> Result<(), StoreError> {
        self.submit_records(records, Priority::Bulk).await?.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Submits `records` to the store now. The future acts on their forks and key entries once they are durable.
    fn submit_records(
        self: &Arc<Self>,
        records: Vec<StoredRecord>,
        priority: Priority,
    ) -> impl Future<Output = Result<Vec<Result<InsertOutcome, StoreError>>, StoreError>> + Send + use<> {
        let (fencing, rotating_robots) = (self.clone(), list_rotating_robots(&records));
        let insertion = self.node.store.insert_separately(records, priority);
        async move {
            let results = insertion.await?;
            for outcome in results.iter().flatten() {
                fencing.reporter.report_forks(std::slice::from_ref(outcome)).await;
            }
            fencing.unchecked_robots.add_robots(rotating_robots);
            Ok(results)
        }
    }

    /// Removes the data of `robot` if `is_removable` holds at a moment when no write is being accepted.
    pub async fn remove_robot(&self, robot: RobotId, is_removable: impl FnOnce() -> bool) -> Result<(), StoreError> {
        {
            let mut removed_robots = self.removed_robots.write();
            if !is_removable() {
                return Ok(());
            }
            removed_robots.insert(robot);
        }
        let result = self.node.store.remove_robot(robot).await;
        self.removed_robots.write().remove(&robot);
        self.removal_ended.notify_waiters();
        result
    }
}
