//! Continuously fetches the third copies that this node missed, and counts those that peers miss.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_control_state::{ControlState, Shard};
use cbb_format::{ChainRange, NodeId, SequenceSet, ShardId, StreamKey};
use parking_lot::Mutex;

use super::inventory::{Inventories, Inventory, list_robots};
use super::transfer::RecordFetcher;
use crate::findings::Reporter;
use crate::local_node::LocalNode;
use crate::recovery_state::RecoveryState;
use crate::unchecked_robots::UncheckedRobots;

/// A range that is still growing is compared by hash once in this many comparisons with a peer. Writes reach every
/// replica and reveal forks by themselves, so the hash comparison is only a backup.
const GROWING_RANGE_COMPARISON_PERIOD: u32 = 32;

/// Saved or partly saved entries that fewer than three replicas hold.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct MissingCopies {
    /// The number of maximal runs of such entries.
    pub range_count: u64,
    pub entry_count: u64,
}

/// Compares the shards of this node with their other replicas.
pub(crate) struct AntiEntropy {
    node: Arc<LocalNode>,
    recovery: Arc<RecoveryState>,
    inventories: Arc<Inventories>,
    fetcher: Arc<RecordFetcher>,
    reporter: Arc<Reporter>,
    unchecked_robots: Arc<UncheckedRobots>,
    /// The last inventory that each peer gave of each shard.
    last_inventories: Mutex<BTreeMap<(ShardId, NodeId), Arc<Inventory>>>,
}

pub(super) fn start(anti_entropy: &Arc<AntiEntropy>) {
    anti_entropy.node.spawn_transfers(run_rounds(anti_entropy.clone()));
}

fn has_range(inventory: &Option<Arc<Inventory>>, key: &StreamKey, range: &ChainRange) -> bool {
    inventory
        .as_ref()
        .and_then(|inventory| inventory.find_stream(key))
        .is_some_and(|stream| stream.ranges.contains(range))
}

/// Each round compares a shard with the next of its other replicas. A saved record that this node lacks is on both
/// other replicas, so one comparison finds the record.
async fn run_rounds(anti_entropy: Arc<AntiEntropy>) {
    let mut history = BTreeMap::<(ShardId, NodeId), [Option<Arc<Inventory>>; 2]>::new();
    let job = anti_entropy.node.platform.jobs.register("repair", "the repair from other replicas has failed");
    let mut was_successful = true;
    for round in 0_u32.. {
        let state = anti_entropy.node.control.get_state();
        let mut shards = anti_entropy.list_current_shards(&state);
        shards.retain(|shard| !anti_entropy.recovery.needs_recovery(&state, shard));
        history.retain(|(id, peer), _| shards.iter().any(|shard| shard.id == *id && shard.replicas.contains(peer)));
        let choose_peer = |peers: &mut Vec<NodeId>| {
            peers.rotate_left(round as usize % 2);
            // A peer that the control plane does not hear may still answer this node.
            if anti_entropy.node.control.is_node_live(peers[0]) {
                peers.truncate(1);
            }
        };
        let inventories = anti_entropy.refresh_inventories(&state, &shards, &choose_peer).await;
        // What a peer listed may still be on its way here, so it is compared an interval later.
        tokio::time::sleep(anti_entropy.node.options.anti_entropy_interval).await;
        anti_entropy.node.overload.yield_to_live_segments().await;
        let mut result = Ok(());
        for ((shard, peer), inventory) in inventories {
            // A range is compared once, in the round in which it has stopped growing.
            let [previous, earlier] = history.remove(&(shard, peer)).unwrap_or_default();
            let should_compare = |key: &StreamKey, range: &ChainRange| match has_range(&previous, key, range) {
                true => !has_range(&earlier, key, range),
                false => key.robot.0.wrapping_add(round / 2).is_multiple_of(GROWING_RANGE_COMPARISON_PERIOD),
            };
            match anti_entropy.fetcher.fetch_inventory(peer, &inventory, should_compare).await {
                Ok(()) => drop(history.insert((shard, peer), [Some(inventory), previous])),
                Err(error) => {
                    tracing::info!(%error, %peer, %shard, "cannot repair from a peer");
                    result = Err(format!("shard {shard}: {error}"));
                }
            }
        }
        // Rounds alternate between the peers, so only two in a row show that both work.
        if result.is_err() || std::mem::replace(&mut was_successful, true) {
            was_successful = result.is_ok();
            job.record_result(&result);
        }
        anti_entropy.report_stored_streams(&state, &shards).await;
    }
}

impl AntiEntropy {
    pub(super) fn new(
        node: &Arc<LocalNode>,
        recovery: &Arc<RecoveryState>,
        inventories: &Arc<Inventories>,
        fetcher: &Arc<RecordFetcher>,
        reporter: &Arc<Reporter>,
        unchecked_robots: &Arc<UncheckedRobots>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            recovery: recovery.clone(),
            inventories: inventories.clone(),
            fetcher: fetcher.clone(),
            reporter: reporter.clone(),
            unchecked_robots: unchecked_robots.clone(),
            last_inventories: Default::default(),
        })
    }

    fn list_current_shards<'a>(&self, state: &'a ControlState) -> Vec<&'a Arc<Shard>> {
        state.shards.iter_node(self.node.id).filter(|shard| shard.replicas.contains(&self.node.id)).collect()
    }

    /// Returns and caches the inventories of the other replicas that `choose_peers` keeps and that answer.
    async fn refresh_inventories(
        &self,
        state: &ControlState,
        shards: &[&Arc<Shard>],
        choose_peers: &(impl Fn(&mut Vec<NodeId>) + Sync),
    ) -> Vec<((ShardId, NodeId), Arc<Inventory>)> {
        let mut fetches = Vec::new();
        for shard in shards {
            fetches.push(async move {
                let mut peers: Vec<_> = shard.replicas.into_iter().filter(|node| *node != self.node.id).collect();
                choose_peers(&mut peers);
                let inventories = self.inventories.fetch_inventories(&peers, state, &list_robots(state, shard)).await;
                inventories
                    .into_iter()
                    .map(|(peer, inventory)| ((shard.id, peer), Arc::new(inventory)))
                    .collect::<Vec<_>>()
            });
        }
        let inventories = futures::future::join_all(fetches).await.concat();
        let mut cache = self.last_inventories.lock();
        cache.retain(|(shard, peer), _| {
            state
                .shards
                .get(*shard)
                .is_some_and(|shard| [*peer, self.node.id].iter().all(|node| shard.replicas.contains(node)))
        });
        cache.extend(inventories.iter().cloned());
        inventories
    }

    /// Fetches every saved record of `shard` that this node lacks. Such a record is on both other replicas.
    pub async fn fetch_missing_records(&self, shard: ShardId) -> Result<(), String> {
        let state = self.node.control.get_state();
        let shard = state.shards.get(shard).ok_or("the shard is unknown")?;
        if !shard.copied_by.contains(&self.node.id) || !self.recovery.is_up_to_date(&state, shard.id) {
            return Err("it is still copying them".into());
        }
        let keep_live = |peers: &mut Vec<NodeId>| peers.retain(|peer| self.node.control.is_node_live(*peer));
        let mut result = Err("no other replica that is up to date has answered".to_owned());
        for ((_, peer), inventory) in self.refresh_inventories(&state, &[shard], &keep_live).await {
            let fetch = self.fetcher.fetch_inventory(peer, &inventory, |_, _| false).await;
            if inventory.is_up_to_date {
                result = result.or(fetch.map_err(|error| error.to_string()));
            }
        }
        result
    }

    /// Reports reorderings, and the forks and new chains that no insert has reported.
    async fn report_stored_streams(&self, state: &ControlState, shards: &[&Arc<Shard>]) {
        let robots = shards.iter().flat_map(|shard| list_robots(state, shard));
        let streams: Vec<_> = robots.flat_map(|robot| self.node.store.list_streams(robot)).collect();
        for stream in streams {
            self.unchecked_robots.add_if_unregistered(state, &stream);
            if stream.is_forked
                && !self.reporter.is_chain_forked(&stream.key.chain)
                && let Ok(Some(fork)) = self.node.store.find_fork(&stream.key).await
            {
                self.reporter.report_fork(&fork).await;
            }
            if let Ok(Some(records)) = self.node.store.find_reordering(&stream.key).await {
                self.reporter.report_reordering(&records).await;
            }
        }
    }

    /// Counts the entries that this node holds and another replica lacks. A peer that does not
    /// answer is judged by its last inventory. Each entry is counted by its lowest answering holder.
    pub async fn count_missing_copies(&self) -> MissingCopies {
        let state = self.node.control.get_state();
        let shards = self.list_current_shards(&state);
        let local_streams: Vec<_> =
            shards.iter().map(|shard| self.inventories.list_streams(&list_robots(&state, shard))).collect();
        let answers: BTreeMap<_, _> = self.refresh_inventories(&state, &shards, &|_| ()).await.into_iter().collect();
        let cache = self.last_inventories.lock().clone();
        let mut missing = MissingCopies::default();
        for (shard, streams) in shards.iter().zip(local_streams) {
            for stream in streams {
                let mut counted = stream.list_sequences();
                let mut everywhere = counted.clone();
                for peer in shard.replicas.into_iter().filter(|node| *node != self.node.id) {
                    let peer_stream =
                        cache.get(&(shard.id, peer)).and_then(|inventory| inventory.find_stream(&stream.key));
                    let held = peer_stream.map_or_else(SequenceSet::default, |stream| stream.list_sequences());
                    everywhere = everywhere.intersect(&held);
                    if peer < self.node.id && answers.contains_key(&(shard.id, peer)) {
                        counted = counted.subtract(&held);
                    }
                }
                let counted = counted.subtract(&everywhere);
                missing.range_count += counted.get_ranges().len() as u64;
                missing.entry_count += counted.get_count();
            }
        }
        missing
    }
}
