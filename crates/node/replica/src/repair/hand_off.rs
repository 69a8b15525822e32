//! Drops the data of shards that have moved away, once all their current replicas hold it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{ControlState, Shard};
use cbb_format::{RobotId, ShardId};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use super::inventory::{Inventories, Inventory};
use super::transfer::RecordFetcher;
use crate::fencing::Fencing;
use crate::local_node::LocalNode;
use crate::recovery_state::RecoveryState;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(60);

/// Asks a replica to fetch whatever it lacks of the caller's inventory.
#[derive(Serialize, Deserialize)]
struct Adopt {
    shard: ShardId,
    epoch: u64,
    inventory: Inventory,
}

impl Rpc for Adopt {
    const METHOD: &'static str = "replica.adopt";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<(), String>;
}

/// Passes the data of moved shards to their replicas, and adopts such data from peers.
pub(super) struct HandOff {
    node: Arc<LocalNode>,
    recovery: Arc<RecoveryState>,
    fencing: Arc<Fencing>,
    inventories: Arc<Inventories>,
    fetcher: Arc<RecordFetcher>,
}

pub(super) fn start(hand_off: &Arc<HandOff>) {
    hand_off.node.register(hand_off, |hand_off, caller, Adopt { shard, epoch, inventory }| async move {
        // In any other epoch, this node could be removing what it compares or fetches.
        let check_epoch = |state: &ControlState| match state.shards.get(shard) {
            Some(current) if current.epoch == epoch => Ok(()),
            _ => Err(format!("shard {shard} is not in epoch {epoch} at version {}", state.version)),
        };
        check_epoch(&*hand_off.node.wait_for_version(epoch).await)?;
        hand_off.fetcher.fetch_inventory(caller, &inventory, |_, _| true).await.map_err(|error| error.to_string())?;
        check_epoch(&hand_off.node.control.get_state())
    });
    let task_hand_off = hand_off.clone();
    hand_off.node.tasks.spawn(async move {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            task_hand_off.hand_off_shards().await;
        }
    });
}

impl HandOff {
    pub fn new(
        node: &Arc<LocalNode>,
        recovery: &Arc<RecoveryState>,
        fencing: &Arc<Fencing>,
        inventories: &Arc<Inventories>,
        fetcher: &Arc<RecordFetcher>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            recovery: recovery.clone(),
            fencing: fencing.clone(),
            inventories: inventories.clone(),
            fetcher: fetcher.clone(),
        })
    }

    /// Returns the shard of `robot` if this node has no part in it and its move is finished.
    fn get_foreign_shard<'a>(&self, state: &'a ControlState, robot: RobotId) -> Option<&'a Arc<Shard>> {
        state.get_robot_shard(robot).filter(|shard| shard.is_fully_copied() && !shard.replicas.contains(&self.node.id))
    }

    async fn hand_off_shards(&self) {
        let state = self.node.control.get_state();
        let mut foreign_robots = BTreeMap::<ShardId, (&Shard, Vec<RobotId>)>::new();
        for robot in self.node.store.list_robots() {
            if let Some(shard) = self.get_foreign_shard(&state, robot) {
                foreign_robots.entry(shard.id).or_insert_with(|| (shard, Vec::new())).1.push(robot);
            }
        }
        for (shard, robots) in foreign_robots.into_values() {
            if let Err(error) = self.hand_off_robots(shard, &robots).await {
                tracing::info!(%error, shard = %shard.id, "cannot hand off a shard yet");
            }
        }
    }

    async fn hand_off_robots(
        &self,
        shard: &Shard,
        robots: &[RobotId],
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        self.fencing.wait_for_accepted_writes().await?;
        let versions: Vec<_> = robots.iter().map(|robot| self.node.store.get_robot_version(*robot)).collect();
        let inventory = Inventory { streams: self.inventories.list_streams(robots), ..Inventory::default() };
        let request = Adopt { shard: shard.id, epoch: shard.epoch, inventory };
        for replica in shard.replicas {
            self.node.mesh.call(replica, &request, ADOPTION_TIMEOUT).await??;
        }
        self.node.control.confirm_version().await?;
        for (&robot, version) in robots.iter().zip(versions) {
            let is_removable = || {
                let state = self.node.control.get_state();
                let current = self.get_foreign_shard(&state, robot).filter(|current| current.epoch == shard.epoch);
                current.inspect(|current| self.recovery.forget_shard(&state, current.id)).is_some()
                    && self.node.store.get_robot_version(robot) == version
            };
            self.fencing.remove_robot(robot, is_removable).await?;
        }
        Ok(())
    }
}
