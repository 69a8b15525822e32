//! Tracks the shards for which this node holds everything that it ever confirmed, and so may answer "absent".
//!
//! `repair::recovery` fetches the data, and records its progress here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{ControlState, Shard};
use cbb_format::{NodeId, ShardId};
use cbb_storage::DiskHealth;
use parking_lot::RwLock;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::local_node::LocalNode;

#[derive(Default)]
struct RecoveryProgress {
    /// Counts the losses of local data. A recovery during which this count has changed is discarded.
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

impl RecoveryProgress {
    fn mark_joined_shards(&mut self, state: &ControlState, node: NodeId) {
        for shard in state.shards.iter_node(node) {
            let is_new = !shard.previous.iter().flatten().chain(&shard.copied_by).any(|other| *other == node);
            // A remaining replica looks new too if the others report their copies first. A version for `shard` would end
            // the recovery that the shards which were split from it have inherited.
            if is_new
                && self.confirmed_version.is_some_and(|version| version < shard.epoch)
                && !self.is_recovered(state, shard)
            {
                self.shards.entry(shard.id).or_default().get_or_insert(state.version);
            }
        }
    }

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

/// Answers whether this node is up to date for a shard.
pub(crate) struct RecoveryState {
    node: Arc<LocalNode>,
    progress: RwLock<RecoveryProgress>,
    has_new_loss: Notify,
}

impl RecoveryState {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), progress: Default::default(), has_new_loss: Notify::new() })
    }

    /// Whether this node holds everything of `shard` that it ever confirmed.
    pub fn is_up_to_date(&self, state: &ControlState, shard: ShardId) -> bool {
        let is_recovered = |shard: &Arc<Shard>| self.progress.read().is_recovered(state, shard);
        self.node.store.get_health() != DiskHealth::Failed && state.shards.get(shard).is_some_and(is_recovered)
    }

    /// Returns for how long this node has lost nothing that it confirmed of `shard`.
    pub fn get_intact_duration(&self, shard: ShardId) -> Duration {
        let progress = self.progress.read();
        let has_lost_data =
            self.node.store.get_health() == DiskHealth::Failed || progress.shards.get(&shard) == Some(&None);
        if has_lost_data { Duration::ZERO } else { progress.intact_since.0.elapsed() }
    }

    /// Whether this node would be up to date at once for a shard that it joins from now on.
    pub fn can_join_shards(&self) -> bool {
        self.progress.read().confirmed_version.is_some()
    }

    /// Marks the shards that this node has joined since its start as up to date: it has forgotten no
    /// write of their epoch, and every read quorum includes a node that holds the earlier epochs.
    /// Returns the state that it used.
    pub fn mark_joined_shards(&self) -> Arc<ControlState> {
        let mut progress = self.progress.write();
        // Under the lock, the state is not older than that of any `forget_shard`.
        let state = self.node.control.get_state();
        progress.mark_joined_shards(&state, self.node.id);
        state
    }

    /// Makes `shard` unknown here before its data is removed. Shards that were split from it keep
    /// the recovery that they inherited.
    pub fn forget_shard(&self, state: &ControlState, shard: ShardId) {
        let mut progress = self.progress.write();
        if progress.shards.get(&shard) != Some(&None) {
            let recovered_shards =
                state.shards.iter_node(self.node.id).filter(|shard| progress.is_recovered(state, shard));
            let recovered_shards: Vec<_> = recovered_shards.map(|shard| (shard.id, Some(state.version))).collect();
            progress.shards.extend(recovered_shards);
            progress.shards.insert(shard, None);
        }
        progress.generation += 1;
        self.has_new_loss.notify_one();
    }

    /// Whether `state` has every epoch of `shard` for which this node was ever fenced. An old disk has
    /// an old control state, under which the node would confirm the writes of a superseded epoch. A Raft
    /// majority can tell, and so can the peers that would have stored the announcement of that epoch. A
    /// cluster of three nodes has no other epoch, but an old state also lacks the nodes that have joined since.
    pub fn has_recovered_fences(&self, state: &ControlState, shard: &Shard) -> bool {
        let is_reached = |version: Option<&u64>| version.is_some_and(|version| *version <= state.version);
        let progress = self.progress.read();
        is_reached(progress.confirmed_version.as_ref())
            || self.node.control.knows_every_seed(state)
                && (state.nodes.count_members() <= shard.replicas.len()
                    || state.excludes_later_epoch(shard, |node| is_reached(progress.peer_versions.get(&node))))
    }

    pub fn needs_recovery(&self, state: &ControlState, shard: &Shard) -> bool {
        let needs_copy = shard.replicas.contains(&self.node.id) && !shard.copied_by.contains(&self.node.id);
        needs_copy || !self.is_up_to_date(state, shard.id)
    }

    /// Returns the number of local data losses so far. A result that was obtained in an earlier generation is discarded.
    pub fn get_generation(&self) -> u64 {
        self.progress.read().generation
    }

    /// Discards all progress, because the store has lost data.
    pub fn record_damage(&self) {
        {
            let mut progress = self.progress.write();
            *progress = RecoveryProgress { generation: progress.generation + 1, ..RecoveryProgress::default() };
        }
        self.has_new_loss.notify_one();
    }

    /// Waits for a call of [`Self::record_damage`] or [`Self::forget_shard`].
    pub async fn wait_for_loss(&self) {
        self.has_new_loss.notified().await;
    }

    /// Records that a Raft majority has confirmed `version`. Returns false if `generation` is outdated.
    pub fn record_confirmed_version(&self, generation: u64, version: u64) -> bool {
        self.update_progress(generation, |progress| _ = progress.confirmed_version.get_or_insert(version))
    }

    /// Records the `version` with which `peer` has answered, unless `generation` is outdated.
    pub fn record_peer_version(&self, generation: u64, peer: NodeId, version: u64) {
        self.update_progress(generation, |progress| _ = progress.peer_versions.entry(peer).or_insert(version));
    }

    /// Records that `shard` is recovered for the robots of `version`. Returns false if `generation` is outdated.
    pub fn record_recovered_shard(&self, generation: u64, shard: ShardId, version: u64) -> bool {
        self.update_progress(generation, |progress| _ = progress.shards.insert(shard, Some(version)))
    }

    fn update_progress(&self, generation: u64, update: impl FnOnce(&mut RecoveryProgress)) -> bool {
        let mut progress = self.progress.write();
        let is_current = progress.generation == generation;
        if is_current {
            update(&mut progress);
        }
        is_current
    }
}

#[cfg(test)]
mod tests {
    use cbb_control_state::{Command, DEFAULT_ROBOT_LOAD, Enrollment, Fleet, NewNode, NewSite, Outcome};
    use cbb_format::{FleetId, SigningKey};

    use super::*;

    #[test]
    fn remaining_replica_stays_recovered_for_a_split_shard_if_the_others_report_their_copies_first() {
        let mut state = ControlState::new(Fleet { name: "fleet".into(), id: FleetId([0; _]), secret_seed: [0; 32] });
        let derive_key = |index| SigningKey::from_seed([index; 32]).get_public_key();
        for index in 1..=4 {
            let (name, public_key, labels) = (format!("node-{index}"), derive_key(index), Default::default());
            let (address, api_address, failure_domain) = (name.clone(), name.clone(), name.clone());
            let node = NewNode { name, address, api_address, public_key, failure_domain, labels, time: 0 };
            state.apply(Command::AddNode(node)).unwrap();
        }
        let mut progress = RecoveryProgress { confirmed_version: Some(state.version), ..RecoveryProgress::default() };
        let Ok(Outcome::Site(site)) = state.apply(Command::CreateSite(NewSite::new("plant"))) else { panic!() };
        for index in [10, 11] {
            let (name, public_key, load) = (format!("robot-{index}"), derive_key(index), DEFAULT_ROBOT_LOAD);
            state
                .apply(Command::EnrollRobot(Enrollment { name, site, public_key, chain: None, time: 0, load }))
                .unwrap();
        }
        let Shard { id: shard, epoch, replicas: [remaining, other, failed], .. } =
            **state.shards.iter().next().unwrap();
        let Ok(Outcome::Shard(child)) = state.apply(Command::SplitShard { shard }) else { panic!() };
        let spare = (1..=4).map(NodeId).find(|node| ![remaining, other, failed].contains(node)).unwrap();
        let replicas = [remaining, other, spare];
        state.apply(Command::SetShardReplicas { shard, expected_epoch: epoch, replicas }).unwrap();
        let epoch = state.version;
        for node in [other, spare] {
            state.apply(Command::ShardCopied { shard, epoch, node }).unwrap();
        }

        progress.mark_joined_shards(&state, remaining);
        assert!([shard, child].iter().all(|id| progress.is_recovered(&state, state.shards.get(*id).unwrap())));
    }
}
