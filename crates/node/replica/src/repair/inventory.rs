//! Lists the ranges that a node holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{ControlState, Shard};
use cbb_format::{ChainRange, NodeId, RobotId, SequenceSet, StreamKey};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::fencing::Fencing;
use crate::local_node::LocalNode;
use crate::recovery_state::RecoveryState;

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamInventory {
    pub key: StreamKey,
    pub ranges: Vec<ChainRange>,
    pub is_forked: bool,
    /// What the receiver can import from the archive instead of fetching it.
    pub archived: SequenceSet,
}

impl StreamInventory {
    pub fn list_sequences(&self) -> SequenceSet {
        self.ranges.iter().map(|range| range.sequences).collect()
    }
}

/// What a node holds of some robots, including every write that it accepted in an earlier epoch.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// Whether what the node lacks is absent, and not unknown.
    pub is_up_to_date: bool,
    /// Since when the node has used its disk.
    pub disk_since: i64,
    /// In ascending order of key.
    pub streams: Vec<StreamInventory>,
}

impl Inventory {
    pub fn find_stream(&self, key: &StreamKey) -> Option<&StreamInventory> {
        self.streams.binary_search_by_key(key, |stream| stream.key).ok().map(|index| &self.streams[index])
    }
}

#[derive(Serialize, Deserialize)]
struct ListInventory {
    caller_version: u64,
    /// The latest epoch among the shards of `robots`, as the caller knows them.
    epoch: u64,
    robots: Vec<RobotId>,
}

impl Rpc for ListInventory {
    const METHOD: &'static str = "replica.inventory";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<Inventory, String>;
}

/// Lists this node's inventory, and fetches the inventories of its peers.
pub(crate) struct Inventories {
    node: Arc<LocalNode>,
    fencing: Arc<Fencing>,
    recovery: Arc<RecoveryState>,
}

pub(super) fn start(inventories: &Arc<Inventories>) {
    inventories.node.register(inventories, |inventories, _, request: ListInventory| async move {
        let state = inventories.node.wait_for_version(request.epoch).await;
        if state.version < request.epoch {
            return Err(format!("the node is at version {}, before epoch {}", state.version, request.epoch));
        }
        let shards: BTreeMap<_, _> = request
            .robots
            .iter()
            .filter_map(|robot| state.get_robot_shard(*robot))
            .map(|shard| (shard.id, shard.epoch))
            .collect();
        if let Some(epoch) = shards.values().find(|epoch| **epoch > request.caller_version) {
            return Err(format!("the caller does not know epoch {epoch}"));
        }
        let is_up_to_date =
            || !shards.is_empty() && shards.keys().all(|shard| inventories.recovery.is_up_to_date(&state, *shard));
        let was_up_to_date = is_up_to_date();
        inventories.fencing.wait_for_accepted_writes().await.map_err(|error| error.to_string())?;
        let streams = inventories.list_streams(&request.robots);
        Ok(Inventory {
            is_up_to_date: was_up_to_date && is_up_to_date(),
            disk_since: inventories.node.options.disk_since,
            streams,
        })
    });
}

/// Returns the robots of `shard`, its recorder robot included.
pub(super) fn list_robots(state: &ControlState, shard: &Shard) -> Vec<RobotId> {
    state.robots.iter_shard(shard.id).map(|robot| robot.id).collect()
}

impl Inventories {
    pub fn new(node: &Arc<LocalNode>, fencing: &Arc<Fencing>, recovery: &Arc<RecoveryState>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), fencing: fencing.clone(), recovery: recovery.clone() })
    }

    pub(super) fn list_streams(&self, robots: &[RobotId]) -> Vec<StreamInventory> {
        let robots = robots.iter().filter(|robot| !self.fencing.is_removing(**robot));
        let streams = robots.flat_map(|robot| self.node.store.list_stored_streams(*robot));
        let mut streams: Vec<_> = streams
            .map(|stream| StreamInventory {
                key: stream.key,
                ranges: stream.ranges,
                is_forked: stream.is_forked,
                archived: self.node.store.get_archived_sequences(&stream.key),
            })
            .collect();
        streams.sort_unstable_by_key(|stream| stream.key);
        streams
    }

    /// Returns the inventories of those of `nodes` that answer.
    pub async fn fetch_inventories(
        &self,
        nodes: &[NodeId],
        state: &ControlState,
        robots: &[RobotId],
    ) -> BTreeMap<NodeId, Inventory> {
        let epoch =
            robots.iter().filter_map(|robot| state.get_robot_shard(*robot)).map(|shard| shard.epoch).max().unwrap_or(0);
        let request = ListInventory { caller_version: state.version, epoch, robots: robots.to_vec() };
        let replies =
            futures::future::join_all(nodes.iter().map(|node| self.node.mesh.call(*node, &request, INVENTORY_TIMEOUT)))
                .await;
        nodes.iter().zip(replies).filter_map(|(node, reply)| Some((*node, reply.ok()?.ok()?))).collect()
    }
}
