//! Decides when this node may answer "absent" for a shard, and when it has copied a moved shard.
//!
//! A node cannot tell from its disk that the disk is old. So after each start, and after any damage,
//! it fetches from enough peers to cover every write quorum that it could have been part of.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{Command, ControlState, DiskOwner, QUORUM_SIZE, ReplicaSet, Shard};
use cbb_format::{Finding, FindingKind, NodeId, ShardId};
use cbb_storage::DiskHealth;
use futures::StreamExt;
use tokio::time::Instant;

use super::inventory::list_robots;
use crate::context::Context;

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const CONCURRENT_SHARD_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct RecoveryState {
    /// Counts the losses of local data, so that a recovery that overlaps one is discarded.
    generation: u64,
    /// The control state version whose robots each shard was recovered for, or `None` once its data
    /// has been handed off.
    shards: BTreeMap<ShardId, Option<u64>>,
    /// A version that was current after the start. Nothing of a later shard can have been forgotten.
    confirmed_version: Option<u64>,
    /// The version with which each peer first answered after the start.
    peer_versions: BTreeMap<NodeId, u64>,
    /// The start or the last damage. The node still holds whatever it has confirmed since.
    intact_since: CreationTime,
}

struct CreationTime(Instant);

impl Default for CreationTime {
    fn default() -> Self {
        Self(Instant::now())
    }
}

impl RecoveryState {
    /// A shard that was split off inherits the recovery that its parent had at the time of the split.
    fn is_recovered<'a>(&self, state: &'a ControlState, mut shard: &'a Shard) -> bool {
        let mut split_version = u64::MAX;
        loop {
            if let Some(recovered_version) = self.shards.get(&shard.id) {
                return recovered_version.is_some_and(|version| version < split_version);
            }
            split_version = shard.created_version;
            match shard.parent.and_then(|parent| state.shards.get(parent)) {
                Some(parent) => shard = parent,
                None => {
                    return self.confirmed_version.is_some_and(|version| version < shard.created_version);
                }
            }
        }
    }
}

pub(super) fn start(context: &Arc<Context>) {
    context.tasks.spawn(confirm_version(context.clone()));
    context.tasks.spawn(handle_damage(context.clone()));
    context.tasks.spawn(record_earlier_damage(context.clone()));
    context.spawn_transfers(recover_shards(context.clone()));
}

async fn confirm_version(context: Arc<Context>) {
    loop {
        let generation = context.repair.recovery.read().generation;
        if let Ok(version) = context.control.confirm_version().await {
            let mut recovery = context.repair.recovery.write();
            if recovery.generation == generation {
                recovery.confirmed_version.get_or_insert(version);
                return;
            }
        }
        tokio::time::sleep(MIN_RETRY_INTERVAL * 4).await;
    }
}

async fn handle_damage(context: Arc<Context>) {
    let mut reports = context.store.take_damage_reports();
    while let Some(report) = reports.recv().await {
        {
            let mut recovery = context.repair.recovery.write();
            *recovery = RecoveryState { generation: recovery.generation + 1, ..RecoveryState::default() };
        }
        context.repair.needs_recovery.notify_one();
        context.tasks.spawn(confirm_version(context.clone()));
        context.tasks.spawn(record_damage(context.clone(), report));
    }
}

/// Records the reports that an earlier process has left.
async fn record_earlier_damage(context: Arc<Context>) {
    for report in context.store.list_unacknowledged_damage().await {
        context.tasks.spawn(record_damage(context.clone(), report));
    }
}

/// Turns `report` into a finding. If that fails, the store keeps the report for the next start.
async fn record_damage(context: Arc<Context>, report: cbb_storage::DamageReport) {
    let detail = format!("node {} found damage in {}: {}", context.node_id, report.path, report.reason);
    let discriminator = cbb_format::codec::compute_checksum(detail.as_bytes()).into();
    let finding = Finding { discriminator, ..context.create_finding(FindingKind::StorageDamage, detail) };
    if context.report_finding(finding).await {
        context.store.acknowledge_damage(&report).await;
    }
}

async fn recover_shards(context: Arc<Context>) {
    let mut states = context.control.subscribe();
    let mut retry_interval = MIN_RETRY_INTERVAL;
    loop {
        let state = context.mark_joined_shards();
        let peers: BTreeSet<_> =
            context.list_unrecovered_shards(&state).iter().flat_map(|shard| shard.list_nodes()).collect();
        if peers.is_empty() {
            retry_interval = MIN_RETRY_INTERVAL;
            tokio::select! {
                biased;
                () = context.repair.needs_recovery.notified() => {}
                result = states.changed() => if result.is_err() { return },
            }
            continue;
        }
        context.recover_from_peers(peers).await;
        tokio::time::sleep(retry_interval).await;
        retry_interval = (retry_interval * 2).min(MAX_RETRY_INTERVAL);
    }
}

impl Context {
    /// Whether this node holds everything of `shard` that it ever confirmed.
    pub fn is_up_to_date(&self, state: &ControlState, shard: ShardId) -> bool {
        let is_recovered = |shard: &Arc<Shard>| self.repair.recovery.read().is_recovered(state, shard);
        self.store.get_health() != DiskHealth::Failed && state.shards.get(shard).is_some_and(is_recovered)
    }

    /// Returns for how long this node has lost nothing that it confirmed of `shard`.
    pub(crate) fn get_intact_duration(&self, shard: ShardId) -> Duration {
        let recovery = self.repair.recovery.read();
        let has_lost_data = self.store.get_health() == DiskHealth::Failed || recovery.shards.get(&shard) == Some(&None);
        if has_lost_data { Duration::ZERO } else { recovery.intact_since.0.elapsed() }
    }

    /// Whether this node would be up to date at once for a shard that it joins from now on.
    pub(crate) fn can_join_shards(&self) -> bool {
        self.repair.recovery.read().confirmed_version.is_some()
    }

    /// Marks the shards that this node has joined since its start as up to date: it has forgotten no
    /// write of their epoch, and every read quorum includes a node that holds the earlier epochs.
    /// Returns the state that it used.
    pub(crate) fn mark_joined_shards(&self) -> Arc<ControlState> {
        let mut recovery = self.repair.recovery.write();
        // Under the lock, the state is not older than that of any `forget_shard`.
        let state = self.control.get_state();
        for shard in state.shards.iter_node(self.node_id) {
            let is_new = !shard.previous.iter().flatten().chain(&shard.copied_by).any(|node| *node == self.node_id);
            if is_new && recovery.confirmed_version.is_some_and(|version| version < shard.epoch) {
                recovery.shards.entry(shard.id).or_default().get_or_insert(state.version);
            }
        }
        state
    }

    /// Makes `shard` unknown here before its data is removed. Shards that were split from it keep
    /// the recovery that they inherited.
    pub(super) fn forget_shard(&self, state: &ControlState, shard: ShardId) {
        let mut recovery = self.repair.recovery.write();
        if recovery.shards.get(&shard) != Some(&None) {
            let recovered_shards =
                state.shards.iter_node(self.node_id).filter(|shard| recovery.is_recovered(state, shard));
            let recovered_shards: Vec<_> = recovered_shards.map(|shard| (shard.id, Some(state.version))).collect();
            recovery.shards.extend(recovered_shards);
            recovery.shards.insert(shard, None);
        }
        recovery.generation += 1;
        self.repair.needs_recovery.notify_one();
    }

    /// Whether `state` has every epoch of `shard` for which this node was ever fenced. An old disk has
    /// an old control state, under which the node would confirm the writes of a superseded epoch. A Raft
    /// majority can tell, and so can the peers that would have stored the announcement of that epoch. A
    /// cluster of three nodes has no other epoch, but an old state also lacks the nodes that have joined since.
    pub(crate) fn has_recovered_fences(&self, state: &ControlState, shard: &Shard) -> bool {
        let is_reached = |version: Option<&u64>| version.is_some_and(|version| *version <= state.version);
        let recovery = self.repair.recovery.read();
        is_reached(recovery.confirmed_version.as_ref())
            || self.control.knows_every_seed(state)
                && (state.nodes.count_members() <= shard.replicas.len()
                    || state.excludes_later_epoch(shard, |node| is_reached(recovery.peer_versions.get(&node))))
    }

    pub(super) fn needs_recovery(&self, state: &ControlState, shard: &Shard) -> bool {
        let needs_copy = shard.replicas.contains(&self.node_id) && !shard.copied_by.contains(&self.node_id);
        needs_copy || !self.is_up_to_date(state, shard.id)
    }

    fn list_unrecovered_shards<'a>(&self, state: &'a ControlState) -> Vec<&'a Arc<Shard>> {
        state.shards.iter_node(self.node_id).filter(|shard| self.needs_recovery(state, shard)).collect()
    }

    /// Announces this incarnation to every peer before it lists any. A coordinator then either has
    /// acknowledged a write, so that its other copy is listed, or no longer counts the lost copy.
    async fn recover_from_peers(self: &Arc<Self>, mut peers: BTreeSet<NodeId>) {
        peers.extend(self.control.get_state().list_epoch_witnesses());
        peers.remove(&self.node_id);
        let generation = self.repair.recovery.read().generation;
        let announce = async |peer: NodeId| {
            let version = self.fence_peer(peer, 0).await?;
            let mut recovery = self.repair.recovery.write();
            if recovery.generation == generation {
                recovery.peer_versions.entry(peer).or_insert(version);
            }
            Some(version)
        };
        let versions = futures::future::join_all(peers.iter().copied().map(announce)).await;
        // An old disk has an old registry too, which lacks robots and epochs.
        let latest_version = versions.iter().flatten().copied().max().unwrap_or(0);
        let state = self.wait_for_version(latest_version).await;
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
        let was_up_to_date = self.is_up_to_date(state, shard.id);
        let has_recovered_fences = self.has_recovered_fences(state, shard);
        // After a restore from a backup, no peer knows what the archive holds.
        if let Err(error) = self.store.catch_up_with_archive(&[]).await {
            return tracing::warn!(%error, "cannot recover without the archive's catalogue");
        }
        if self.wait_for_accepted_writes().await.is_err() {
            return;
        }
        let mut peers: Vec<_> = shard.list_nodes().intersection(announced_peers).copied().collect();
        let mut inventories = self.fetch_inventories(&peers, state, &list_robots(state, shard)).await;
        let disks = inventories.iter().map(|(node, inventory)| (*node, inventory.disk_since));
        let disks =
            disks.chain([(self.node_id, self.options.disk_since)]).map(|(node, since)| DiskOwner { node, since });
        let unreported_disks = Vec::from_iter(disks.filter(|owner| state.imports.is_disk_unreported(*owner)));
        // Shards start with different peers, which spreads the reads.
        let rotation = shard.id.0 as usize % peers.len().max(1);
        peers.rotate_left(rotation);
        let mut sources = BTreeMap::new();
        for (peer, inventory) in peers.into_iter().filter_map(|peer| inventories.remove_entry(&peer)) {
            match self.fetch_inventory(peer, &inventory, |_, _| true).await {
                Ok(()) => drop(sources.insert(peer, inventory.is_up_to_date)),
                Err(error) => {
                    tracing::info!(%error, %peer, shard = %shard.id, "cannot recover from a peer")
                }
            }
        }
        if !has_recovered_fences {
            return;
        }
        sources.insert(self.node_id, was_up_to_date);

        // A set is covered by a quorum that has forgotten nothing, or else by all that remain of it.
        // A new disk and a lost node are two lost copies. Their import starts once `state` has both, so until then the
        // lost node is not excused.
        let is_covered = |replicas: &ReplicaSet, needs_commit: bool| {
            let is_refilling = |node: &NodeId| state.imports.get_disk(*node).is_some_and(|disk| disk.is_recovering);
            let needs_commit = needs_commit || replicas.iter().any(is_refilling);
            let is_lost = |node: NodeId| {
                !unreported_disks.iter().any(|owner| replicas.contains(&owner.node))
                    && (state.nodes.is_gone(node) || !needs_commit && self.control.is_declared_lost(node))
            };
            replicas.iter().filter(|node| sources.get(node) == Some(&true)).count() >= QUORUM_SIZE
                || replicas.iter().all(|node| sources.contains_key(node) || is_lost(*node))
        };
        let mut sets = shard.previous.iter().chain([&shard.replicas]);
        let is_recovered = sets.all(|set| is_covered(set, false));
        {
            let mut recovery = self.repair.recovery.write();
            if recovery.generation != generation {
                return;
            }
            if !was_up_to_date && is_recovered {
                recovery.shards.insert(shard.id, Some(state.version));
                // The archive can have key entries that are newer than a restored registry.
                self.ingest.unchecked_robots.add_robots(list_robots(state, shard));
            }
        }
        // The report can clear `shard.previous`, from which the commit of a loss derives the pending import.
        // So a declaration that is only in an outbox does not count here.
        let copied_sets = if shard.previous.is_empty() { &[shard.replicas][..] } else { &shard.previous };
        let is_copied = copied_sets.iter().all(|set| is_covered(set, true));
        if is_copied && shard.replicas.contains(&self.node_id) && !shard.copied_by.contains(&self.node_id) {
            let command = Command::ShardCopied { shard: shard.id, epoch: shard.epoch, node: self.node_id };
            if let Err(error) = self.control.propose(command).await {
                tracing::info!(%error, shard = %shard.id, "cannot report a copied shard");
            }
        }
    }
}
