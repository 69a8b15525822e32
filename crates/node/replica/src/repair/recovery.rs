//! Fetches each shard from its peers until this node may answer "absent" for it, and reports a copied shard.
//!
//! A node cannot tell from its disk that the disk is old. So after each start, and after any damage,
//! it fetches from enough peers to cover every write quorum that it could have been part of.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{Command, ControlState, DiskOwner, QUORUM_SIZE, ReplicaSet, Shard};
use cbb_format::{Finding, FindingKind, NodeId};
use futures::StreamExt;

use super::inventory::{Inventories, list_robots};
use super::transfer::RecordFetcher;
use crate::fencing::Fencing;
use crate::findings::Reporter;
use crate::local_node::LocalNode;
use crate::recovery_state::RecoveryState;
use crate::unchecked_robots::UncheckedRobots;

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const CONCURRENT_SHARD_COUNT: usize = 4;

/// Recovers this node's shards after a start, after damage and after a change of replicas.
pub(super) struct ShardRecovery {
    node: Arc<LocalNode>,
    recovery: Arc<RecoveryState>,
    fencing: Arc<Fencing>,
    inventories: Arc<Inventories>,
    fetcher: Arc<RecordFetcher>,
    reporter: Arc<Reporter>,
    unchecked_robots: Arc<UncheckedRobots>,
}

pub(super) fn start(shard_recovery: &Arc<ShardRecovery>) {
    shard_recovery.node.tasks.spawn(confirm_version(shard_recovery.clone()));
    shard_recovery.node.tasks.spawn(handle_damage(shard_recovery.clone()));
    shard_recovery.node.tasks.spawn(record_earlier_damage(shard_recovery.clone()));
    shard_recovery.node.spawn_transfers(recover_shards(shard_recovery.clone()));
}

async fn confirm_version(shard_recovery: Arc<ShardRecovery>) {
    loop {
        let generation = shard_recovery.recovery.get_generation();
        if let Ok(version) = shard_recovery.node.control.confirm_version().await
            && shard_recovery.recovery.record_confirmed_version(generation, version)
        {
            return;
        }
        tokio::time::sleep(MIN_RETRY_INTERVAL * 4).await;
    }
}

async fn handle_damage(shard_recovery: Arc<ShardRecovery>) {
    let mut reports = shard_recovery.node.store.take_damage_reports();
    while let Some(report) = reports.recv().await {
        shard_recovery.recovery.record_damage();
        shard_recovery.node.tasks.spawn(confirm_version(shard_recovery.clone()));
        shard_recovery.node.tasks.spawn(record_damage(shard_recovery.clone(), report));
    }
}

/// Records the reports that an earlier process has left.
async fn record_earlier_damage(shard_recovery: Arc<ShardRecovery>) {
    for report in shard_recovery.node.store.list_unacknowledged_damage().await {
        shard_recovery.node.tasks.spawn(record_damage(shard_recovery.clone(), report));
    }
}

/// Turns `report` into a finding. If that fails, the store keeps the report for the next start.
async fn record_damage(shard_recovery: Arc<ShardRecovery>, report: cbb_storage::DamageReport) {
    let detail = format!("node {} found damage in {}: {}", shard_recovery.node.id, report.path, report.reason);
    let discriminator = cbb_format::codec::compute_checksum(detail.as_bytes()).into();
    let finding =
        Finding { discriminator, ..shard_recovery.reporter.create_finding(FindingKind::StorageDamage, detail) };
    if shard_recovery.reporter.report_finding(finding).await {
        shard_recovery.node.store.acknowledge_damage(&report).await;
    }
}

async fn recover_shards(shard_recovery: Arc<ShardRecovery>) {
    let mut states = shard_recovery.node.control.subscribe();
    let mut retry_interval = MIN_RETRY_INTERVAL;
    loop {
        let state = shard_recovery.recovery.mark_joined_shards();
        let peers: BTreeSet<_> =
            shard_recovery.list_unrecovered_shards(&state).iter().flat_map(|shard| shard.list_nodes()).collect();
        if peers.is_empty() {
            retry_interval = MIN_RETRY_INTERVAL;
            tokio::select! {
                biased;
                () = shard_recovery.recovery.wait_for_loss() => {}
                result = states.changed() => if result.is_err() { return },
            }
            continue;
        }
        shard_recovery.recover_from_peers(peers).await;
        tokio::time::sleep(retry_interval).await;
        retry_interval = (retry_interval * 2).min(MAX_RETRY_INTERVAL);
    }
}

impl ShardRecovery {
    pub fn new(
        node: &Arc<LocalNode>,
        recovery: &Arc<RecoveryState>,
        fencing: &Arc<Fencing>,
        inventories: &Arc<Inventories>,
        fetcher: &Arc<RecordFetcher>,
        reporter: &Arc<Reporter>,
        unchecked_robots: &Arc<UncheckedRobots>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            recovery: recovery.clone(),
            fencing: fencing.clone(),
            inventories: inventories.clone(),
            fetcher: fetcher.clone(),
            reporter: reporter.clone(),
            unchecked_robots: unchecked_robots.clone(),
        })
    }

    fn list_unrecovered_shards<'a>(&self, state: &'a ControlState) -> Vec<&'a Arc<Shard>> {
        state.shards.iter_node(self.node.id).filter(|shard| self.recovery.needs_recovery(state, shard)).collect()
    }

    /// Announces this incarnation to every peer before listing the records of any peer. For each write in progress, one
    /// of two things then holds. Either the coordinator has acknowledged the write, and the listing includes the other
    /// copy, or the coordinator no longer counts this node's lost copy.
    async fn recover_from_peers(self: &Arc<Self>, mut peers: BTreeSet<NodeId>) {
        peers.extend(self.node.control.get_state().list_epoch_witnesses());
        peers.remove(&self.node.id);
        let generation = self.recovery.get_generation();
        let announce = async |peer: NodeId| {
            let version = self.fencing.fence_peer(peer, 0).await?;
            self.recovery.record_peer_version(generation, peer, version);
            Some(version)
        };
        let versions = futures::future::join_all(peers.iter().copied().map(announce)).await;
        // An old disk has an old registry too, which lacks robots and epochs.
        let latest_version = versions.iter().flatten().copied().max().unwrap_or(0);
        let state = self.node.wait_for_version(latest_version).await;
        if state.version < latest_version {
            return;
        }
        let announced_peers: BTreeSet<_> =
            peers.iter().zip(versions).filter_map(|(peer, version)| version.map(|_| *peer)).collect();
        let recoveries: Vec<_> = self
            .list_unrecovered_shards(&state)
            .into_iter()
            .map(|shard| self.recover_shard(&state, shard, &announced_peers, generation))
            .collect();
        futures::stream::iter(recoveries).buffer_unordered(CONCURRENT_SHARD_COUNT).count().await;
    }

    async fn recover_shard(
        self: &Arc<Self>,
        state: &ControlState,
        shard: &Shard,
        announced_peers: &BTreeSet<NodeId>,
        generation: u64,
    ) {
        // Until then a disk can add robots to the shard, of which a recovered node would wrongly hold everything.
        if state.is_being_restored() {
            return;
        }
        let was_up_to_date = self.recovery.is_up_to_date(state, shard.id);
        let has_recovered_fences = self.recovery.has_recovered_fences(state, shard);
        // After a restore from a backup, no peer knows what the archive holds.
        if let Err(error) = self.node.store.catch_up_with_archive(&[]).await {
            return tracing::warn!(%error, "cannot recover without the archive's catalogue");
        }
        if self.fencing.wait_for_accepted_writes().await.is_err() {
            return;
        }
        let mut peers: Vec<_> = shard.list_nodes().intersection(announced_peers).copied().collect();
        let mut inventories = self.inventories.fetch_inventories(&peers, state, &list_robots(state, shard)).await;
        let disks = inventories.iter().map(|(node, inventory)| (*node, inventory.disk_since));
        let disks =
            disks.chain([(self.node.id, self.node.options.disk_since)]).map(|(node, since)| DiskOwner { node, since });
        let unreported_disks = Vec::from_iter(disks.filter(|owner| state.imports.is_disk_unreported(*owner)));
        // Shards start with different peers, which spreads the reads.
        let rotation = shard.id.0 as usize % peers.len().max(1);
        peers.rotate_left(rotation);
        let mut sources = BTreeMap::new();
        for (peer, inventory) in peers.into_iter().filter_map(|peer| inventories.remove_entry(&peer)) {
            match self.fetcher.fetch_inventory(peer, &inventory, |_, _| true).await {
                Ok(()) => drop(sources.insert(peer, inventory.is_up_to_date)),
                Err(error) => {
                    tracing::info!(%error, %peer, shard = %shard.id, "cannot recover from a peer")
                }
            }
        }
        if !has_recovered_fences {
            return;
        }
        sources.insert(self.node.id, was_up_to_date);

        // A set is covered by a quorum that has forgotten nothing, or else by all that remain of it.
        // A new disk and a lost node are two lost copies. Their import starts once `state` has both, so until then the
        // lost node is not excused.
        let is_covered = |replicas: &ReplicaSet, needs_commit: bool| {
            let is_refilling = |node: &NodeId| state.imports.get_disk(*node).is_some_and(|disk| disk.is_recovering);
            let needs_commit = needs_commit || replicas.iter().any(is_refilling);
            let is_lost = |node: NodeId| {
                !unreported_disks.iter().any(|owner| replicas.contains(&owner.node))
                    && (state.nodes.is_gone(node) || !needs_commit && self.node.control.is_declared_lost(node))
            };
            replicas.iter().filter(|node| sources.get(node) == Some(&true)).count() >= QUORUM_SIZE
                || replicas.iter().all(|node| sources.contains_key(node) || is_lost(*node))
        };
        let mut sets = shard.previous.iter().chain([&shard.replicas]);
        let is_recovered = sets.all(|set| is_covered(set, false));
        if !was_up_to_date && is_recovered {
            if !self.recovery.record_recovered_shard(generation, shard.id, state.version) {
                return;
            }
            // The archive can have key entries that are newer than a restored registry.
            self.unchecked_robots.add_robots(list_robots(state, shard));
        } else if self.recovery.get_generation() != generation {
            return;
        }
        // The report can clear `shard.previous`, from which the commit of a loss derives the pending import.
        // So a declaration that is only in an outbox does not count here.
        let copied_sets = if shard.previous.is_empty() { &[shard.replicas][..] } else { &shard.previous };
        let is_copied = copied_sets.iter().all(|set| is_covered(set, true));
        if is_copied && shard.replicas.contains(&self.node.id) && !shard.copied_by.contains(&self.node.id) {
            let command = Command::ShardCopied { shard: shard.id, epoch: shard.epoch, node: self.node.id };
            if let Err(error) = self.node.control.propose(command).await {
                tracing::info!(%error, shard = %shard.id, "cannot report a copied shard");
            }
        }
    }
}
