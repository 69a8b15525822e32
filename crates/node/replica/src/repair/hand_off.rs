//! Drops the data of shards that have moved away, once all their current replicas hold it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{ControlState, Shard};
use cbb_format::{RobotId, ShardId};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use super::inventory::Inventory;
use crate::context::Context;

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

pub(super) fn start(context: &Arc<Context>) {
    context.register(|context, caller, Adopt { shard, epoch, inventory }| async move {
        // In any other epoch, this node could be removing what it compares or fetches.
        let check_epoch = |state: &ControlState| match state.shards.get(shard) {
            Some(current) if current.epoch == epoch => Ok(()),
            _ => Err(format!("shard {shard} is not in epoch {epoch} at version {}", state.version)),
        };
        check_epoch(&*context.wait_for_version(epoch).await)?;
        context.fetch_inventory(caller, &inventory, |_, _| true).await.map_err(|error| error.to_string())?;
        check_epoch(&context.control.get_state())
    });
    let task_context = context.clone();
    context.tasks.spawn(async move {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            task_context.hand_off_shards().await;
        }
    });
}

impl Context {
    /// Returns the shard of `robot` if this node has no part in it and its move is finished.
    fn get_foreign_shard<'a>(&self, state: &'a ControlState, robot: RobotId) -> Option<&'a Arc<Shard>> {
        state.get_robot_shard(robot).filter(|shard| shard.is_fully_copied() && !shard.replicas.contains(&self.node_id))
    }

    async fn hand_off_shards(&self) {
        let state = self.control.get_state();
        let mut foreign_robots = BTreeMap::<ShardId, (&Shard, Vec<RobotId>)>::new();
        for robot in self.store.list_robots() {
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
        self.wait_for_accepted_writes().await?;
        let versions: Vec<_> = robots.iter().map(|robot| self.store.get_robot_version(*robot)).collect();
        let inventory = Inventory { streams: self.list_streams(robots), ..Inventory::default() };
        let request = Adopt { shard: shard.id, epoch: shard.epoch, inventory };
        for replica in shard.replicas {
            self.mesh.call(replica, &request, ADOPTION_TIMEOUT).await??;
        }
        self.control.confirm_version().await?;
        for (&robot, version) in robots.iter().zip(versions) {
            let is_removable = || {
                let state = self.control.get_state();
                let current = self.get_foreign_shard(&state, robot).filter(|current| current.epoch == shard.epoch);
                current.inspect(|current| self.forget_shard(&state, current.id)).is_some()
                    && self.store.get_robot_version(robot) == version
            };
            self.remove_robot(robot, is_removable).await?;
        }
        Ok(())
    }
}
