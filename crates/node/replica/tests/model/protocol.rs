//! The transitions of the model. Each names the function of cbb-replica that it stands for.
//!
//! A message may be delayed for ever, so every call is a separate step that may never happen. Where
//! the code tries harder than the model (it asks all peers, not any subset), the model has more behaviors.
//! Steps that only add copies (anti-entropy, the third write, a failed recovery) are left out, and a
//! recovery ends at the first moment at which it may.

use stateright::{Model, Property};

use crate::state::*;

/// A defect to plant. Each removes one rule of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    ConfirmBeforeSync,
    TrustDiskAfterStart,
    RecoverFromOnePeer,
    CountOldIncarnation,
    RecoverWithPeersRegistry,
    AcknowledgeWithoutFence,
    AcceptOldEpoch,
    AcceptWithOldRegistry,
    IgnoreAnnouncement,
    InformOneReplica,
    InformOnlyReplicas,
    ListWithoutFence,
    ListWithoutBarrier,
    ReadCurrentSetOnly,
    DropWithoutHandOff,
    AcknowledgeInOneDomain,
}

#[derive(Clone)]
pub struct Protocol {
    /// The replica sets that the shard goes through.
    pub replica_sets: &'static [NodeSet],
    /// The failure domain of each node.
    pub domains: [u8; CLUSTER_SIZE],
    /// How many times a node may restart, with or without a rollback of its disk.
    pub max_restart_count: u8,
    /// Whether a node may be lost for good in place of a rollback.
    pub allows_loss: bool,
    /// Whether accepting a record and syncing it are separate steps.
    pub has_slow_sync: bool,
    /// How many nodes may be in the middle of a recovery or a copy.
    pub max_concurrent_recoveries: usize,
    pub defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AnnounceMove,
    MoveShard,
    ProbePeer { node: usize, peer: usize },
    ApplyVersion { node: usize },

    StartWrite { node: usize },
    FencePeer { peer: usize },
    SendRecord,
    InsertRecord { node: usize },
    Sync { node: usize },
    Acknowledge,
    Announce { node: usize, peer: usize },
    StartListing { node: usize },
    FetchInventory { node: usize, peer: usize },

    HandOff { node: usize },
    Restart { node: usize },
    RollBack { node: usize, version: u8 },
    Lose { node: usize },
}

pub const IS_DURABLE: &str = "an acknowledged record is on a disk";
pub const IS_VISIBLE: &str = "no read quorum denies an acknowledged record";
pub const IS_IN_TWO_DOMAINS: &str = "without a disk fault, an acknowledged record is in two failure domains";

impl Protocol {
    /// `is_write_quorum`.
    fn is_write_quorum(&self, replica_nodes: NodeSet) -> bool {
        replica_nodes.iter().any(|left| replica_nodes.iter().any(|right| self.domains[left] != self.domains[right]))
    }

    fn has(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// `MoveCommand::Announce`, at any moment, also while an earlier move is being copied. Only a node
    /// that has restarted reads an announcement, so a model without restarts omits it.
    fn announce_move(&self, state: &mut State) -> Option<()> {
        let shard = state.get_latest_shard();
        let has_next_move = usize::from(state.move_count) + 1 < self.replica_sets.len();
        require(self.max_restart_count > 0 && has_next_move && !shard.is_move_announced)?;
        state.commit_version(Shard { is_move_announced: true, ..shard });
        Some(())
    }

    /// `is_move_announced`.
    fn is_move_announced(&self, state: &State, replicas: NodeSet) -> bool {
        let old = state.get_latest_shard().replicas;
        let informed = || state.informed_nodes.iter().filter(|node| old.contains(*node) || replicas.contains(*node));
        let old_count = informed().filter(|node| old.contains(*node)).count();
        match self.defect {
            Some(Defect::InformOneReplica) => old_count >= 1 && informed().count() >= 2,
            Some(Defect::InformOnlyReplicas) => old_count >= 2,
            _ => old_count >= 2 && informed().count() >= 3,
        }
    }

    /// `has_recovered_fences` and `excludes_later_epoch`.
    fn has_recovered_fences(&self, state: &State, node: usize) -> bool {
        let Node { version, is_version_recovered, probed_peers: (peers, peer_version), .. } = state.nodes[node];
        let shard = state.get_shard(version);
        let is_covered = !shard.replicas.has_quorum(|node| !peers.contains(node)) || peers.iter().count() >= 2;
        let is_announced = shard.is_move_announced && !self.has(Defect::IgnoreAnnouncement);
        // With three nodes there is no other epoch, and the node does not wait.
        self.replica_sets.len() == 1 || is_version_recovered || (peer_version <= version && is_covered && !is_announced)
    }

    /// `Command::SetShardReplicas`.
    fn move_shard(&self, state: &mut State) -> Option<()> {
        state.move_count += 1;
        let replicas = *self.replica_sets.get(usize::from(state.move_count))?;
        require(self.max_restart_count == 0 || self.is_move_announced(state, replicas))?;
        state.informed_nodes = NodeSet::default();
        let mut old_sets = state.get_latest_shard().iter_sets();
        let previous = [old_sets.next(), old_sets.next()];
        state.commit_version(Shard { epoch: state.latest_version + 1, replicas, previous, ..Shard::default() });
        state.copied_by = NodeSet::default();
        Some(())
    }

    /// `fence_peer`.
    fn fence_peer(&self, state: &mut State, peer: usize) -> Option<()> {
        let Write::Fencing { coordinator, version, fenced } = state.write else {
            return None;
        };
        let shard = state.get_shard(version);
        require(shard.iter_previous().any(|set| set.contains(peer)) && state.nodes[peer].version >= shard.epoch)?;
        state.write = Write::Fencing { coordinator, version, fenced: fenced.with(peer) };
        Some(())
    }

    /// `write_records`, once `is_shard_fenced` holds.
    fn send_record(&self, state: &mut State) -> Option<()> {
        let Write::Fencing { coordinator, version, fenced } = state.write else {
            return None;
        };
        let shard = state.get_shard(version);
        let is_fenced = |set: NodeSet| set.has_quorum(|node| fenced.contains(node) || state.nodes[node].is_lost);
        require(shard.iter_previous().all(is_fenced) || self.has(Defect::AcknowledgeWithoutFence))?;
        let targets =
            std::array::from_fn(|node| if shard.replicas.contains(node) { Target::Sent } else { Target::Absent });
        // Receivers compare only epochs, so the epoch stands for the version.
        state.write = Write::Replicating { coordinator, version: shard.epoch, targets };
        Some(())
    }

    /// `insert_records`. A refusal is the same as a message that never arrives.
    fn insert_record(&self, state: &mut State, node: usize) -> Option<()> {
        require(self.has_recovered_fences(state, node) || self.has(Defect::AcceptWithOldRegistry))?;
        let shard = state.get_known_shard(node);
        let Write::Replicating { version, targets, .. } = &mut state.write else {
            return None;
        };
        let is_accepted = shard.epoch <= *version && shard.replicas.contains(node);
        require(targets[node] == Target::Sent && (is_accepted || self.has(Defect::AcceptOldEpoch)))?;
        let copy = &mut state.nodes[node].copy;
        if *copy == Storage::Missing {
            *copy = Storage::Unsynced;
        }
        let is_confirmed = *copy == Storage::Durable || self.has(Defect::ConfirmBeforeSync);
        targets[node] = if is_confirmed { Target::Confirmed } else { Target::Accepted };
        if !self.has_slow_sync {
            sync_copy(state, node);
        }
        Some(())
    }

    /// `wait_for_quorums` and `has_valid_confirmation`.
    fn acknowledge(&self, state: &mut State) -> Option<()> {
        let Write::Replicating { version, targets, .. } = state.write else {
            return None;
        };
        let is_counted = |node: &usize| matches!(targets[*node], Target::Confirmed | Target::ConfirmedBeforeRestart);
        let replica_nodes = NodeSet::from_iter((0..CLUSTER_SIZE).filter(is_counted));
        require(
            self.is_write_quorum(replica_nodes)
                || self.has(Defect::AcknowledgeInOneDomain) && replica_nodes.has_quorum(|_| true),
        )?;
        state.write = Write::Acknowledged { epoch: version };
        Some(())
    }

    /// `needs_recovery`, for a shard that `iter_node` yields.
    fn needs_recovery(&self, state: &State, node: usize) -> bool {
        let shard = state.get_known_shard(node);
        let needs_copy = shard.epoch == state.get_latest_shard().epoch
            && shard.replicas.contains(node)
            && !state.copied_by.contains(node);
        shard.list_nodes().contains(node) && (needs_copy || !state.nodes[node].is_up_to_date)
    }

    /// The `Fence` call of `recover_from_peers`.
    fn announce(&self, state: &mut State, node: usize, peer: usize) -> Option<()> {
        let (announced, latest_version) = match state.nodes[node].recovery {
            Recovery::Idle => (NodeSet::default(), 0),
            Recovery::Announcing { announced, latest_version } => (announced, latest_version),
            Recovery::Listing { .. } => return None,
        };
        require(!state.nodes[node].is_up_to_date && self.needs_recovery(state, node))?;
        require(state.get_known_shard(node).list_nodes().contains(peer) && !announced.contains(peer))?;
        let latest_version = latest_version.max(state.nodes[peer].version);
        state.nodes[node].recovery = Recovery::Announcing { announced: announced.with(peer), latest_version };
        if let Write::Replicating { coordinator, targets, .. } = &mut state.write
            && (*coordinator, targets[node]) == (peer as u8, Target::ConfirmedBeforeRestart)
            && !self.has(Defect::CountOldIncarnation)
        {
            targets[node] = Target::Absent;
        }
        Some(())
    }

    /// The start of `recover_shard`. An up-to-date node has nothing to announce, so it skips that.
    fn start_listing(&self, state: &mut State, node: usize) -> Option<()> {
        let Node { version, copy, is_up_to_date, recovery, .. } = state.nodes[node];
        let peers = state.get_known_shard(node).list_nodes().without(node);
        let unlisted = match recovery {
            Recovery::Idle if is_up_to_date => peers,
            Recovery::Announcing { announced, latest_version } => {
                let is_confirmed = self.has_recovered_fences(state, node);
                require(version >= latest_version && (is_confirmed || self.has(Defect::RecoverWithPeersRegistry)))?;
                peers.iter().filter(|peer| announced.contains(*peer)).collect()
            }
            _ => return None,
        };
        require(
            self.needs_recovery(state, node) && (copy != Storage::Unsynced || self.has(Defect::ListWithoutBarrier)),
        )?;
        let sources = NodeSet::default().with(node);
        let up_to_date_sources = if is_up_to_date { sources } else { NodeSet::default() };
        state.nodes[node].recovery = Recovery::Listing { version, unlisted, sources, up_to_date_sources };
        Some(())
    }

    /// The `ListInventory` handler, followed by `fetch_inventory`.
    fn fetch_inventory(&self, state: &mut State, node: usize, peer: usize) -> Option<()> {
        let Recovery::Listing { version, unlisted, sources, up_to_date_sources } = state.nodes[node].recovery else {
            return None;
        };
        let source = state.nodes[peer];
        let is_same_epoch =
            source.version >= state.get_shard(version).epoch && state.get_known_shard(peer).epoch <= version;
        require(unlisted.contains(peer) && (is_same_epoch || self.has(Defect::ListWithoutFence)))?;
        require(source.copy != Storage::Unsynced || self.has(Defect::ListWithoutBarrier))?;
        if source.copy == Storage::Durable {
            sync_copy(state, node);
        }
        state.nodes[node].recovery = Recovery::Listing {
            version,
            unlisted: unlisted.without(peer),
            sources: sources.with(peer),
            up_to_date_sources: if source.is_up_to_date { up_to_date_sources.with(peer) } else { up_to_date_sources },
        };
        Some(())
    }

    /// The end of `recover_shard`, and `Command::ShardCopied`, if the listed sources suffice for either.
    fn finish_recovery(&self, state: &mut State, node: usize) {
        let Recovery::Listing { version, sources, up_to_date_sources, .. } = state.nodes[node].recovery else {
            return;
        };
        let shard = state.get_shard(version);
        let is_covered = |set: NodeSet| {
            let trusted = if self.has(Defect::RecoverFromOnePeer) { sources } else { up_to_date_sources };
            set.has_quorum(|node| trusted.contains(node))
                || set.iter().all(|node| sources.contains(node) || state.nodes[node].is_lost)
        };
        let (is_past_covered, is_present_covered) = (shard.iter_previous().all(is_covered), is_covered(shard.replicas));
        let is_recovered = !state.nodes[node].is_up_to_date && is_past_covered && is_present_covered;
        let latest = state.get_latest_shard();
        let is_copied = if shard.previous[0].is_none() { is_present_covered } else { is_past_covered };
        let is_reported = is_copied
            && latest.epoch == shard.epoch
            && latest.replicas.contains(node)
            && !state.copied_by.contains(node);

        state.nodes[node].is_up_to_date |= is_recovered;
        if is_reported {
            state.copied_by = state.copied_by.with(node);
            if state.copied_by.has_quorum(|_| true) && latest.previous[0].is_some() {
                state.commit_version(Shard { previous: [None; 2], ..latest });
            }
        }
        if is_recovered || is_reported {
            state.nodes[node].recovery = Recovery::Idle;
        }
    }

    /// `hand_off_robots`. It confirms the version, so the node's state is the latest.
    fn hand_off(&self, state: &mut State, node: usize) -> Option<()> {
        let shard = state.get_known_shard(node);
        require(state.nodes[node].copy == Storage::Durable && !shard.replicas.contains(node))?;
        if !self.has(Defect::DropWithoutHandOff) {
            require(state.copied_by == shard.replicas && state.nodes[node].version == state.latest_version)?;
            require(shard.replicas.iter().all(|replica| !state.nodes[replica].is_lost))?;
            shard.replicas.iter().for_each(|replica| sync_copy(state, replica));
        }
        state.nodes[node] =
            Node { copy: Storage::Missing, is_up_to_date: false, recovery: Recovery::Idle, ..state.nodes[node] };
        Some(())
    }

    /// A power loss and a start.
    fn restart(&self, state: &mut State, index: usize) -> Option<()> {
        state.restart_count += 1;
        require(state.restart_count <= self.max_restart_count)?;
        stop_node(state, index)?;
        state.nodes[index].is_up_to_date = self.has(Defect::TrustDiskAfterStart);
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::AnnounceMove => self.announce_move(state)?,
            Action::ProbePeer { node, peer } => {
                let (peers, version) = state.nodes[node].probed_peers;
                require(
                    self.replica_sets.len() > 1 && !state.nodes[node].is_version_recovered && !peers.contains(peer),
                )?;
                state.nodes[node].probed_peers = (peers.with(peer), version.max(state.nodes[peer].version));
            }
            Action::MoveShard => self.move_shard(state)?,
            Action::ApplyVersion { node } => {
                require(state.nodes[node].version < state.latest_version)?;
                state.nodes[node].version += 1;
                // `mark_joined_shards`.
                let (shard, Node { version, is_version_recovered, .. }) =
                    (state.get_known_shard(node), state.nodes[node]);
                let is_new = shard.replicas.contains(node) && !shard.iter_previous().any(|set| set.contains(node));
                state.nodes[node].is_up_to_date |= is_new && is_version_recovered && shard.epoch == version;
            }
            Action::StartWrite { node } => {
                require(state.write == Write::NotStarted && state.get_known_shard(node).replicas.contains(node))?;
                let (coordinator, fenced) = (node as u8, NodeSet::default().with(node));
                state.write = Write::Fencing { coordinator, version: state.nodes[node].version, fenced };
            }
            Action::FencePeer { peer } => self.fence_peer(state, peer)?,
            Action::SendRecord => self.send_record(state)?,
            Action::InsertRecord { node } => self.insert_record(state, node)?,
            Action::Sync { node } => {
                require(state.nodes[node].copy == Storage::Unsynced)?;
                sync_copy(state, node);
            }
            Action::Acknowledge => self.acknowledge(state)?,
            Action::Announce { node, peer } => self.announce(state, node, peer)?,
            Action::StartListing { node } => self.start_listing(state, node)?,
            Action::FetchInventory { node, peer } => {
                self.fetch_inventory(state, node, peer)?;
                self.finish_recovery(state, node);
            }

            Action::HandOff { node } => self.hand_off(state, node)?,
            Action::Restart { node } => self.restart(state, node)?,
            Action::RollBack { node, version } => {
                require(!std::mem::replace(&mut state.has_disk_fault, true))?;
                self.restart(state, node)?;
                state.nodes[node] = Node { version, copy: Storage::Missing, ..state.nodes[node] };
            }
            Action::Lose { node } => {
                require(self.allows_loss && !std::mem::replace(&mut state.has_disk_fault, true))?;
                stop_node(state, node)?;
                state.nodes[node] = Node { version: 0, copy: Storage::Missing, is_lost: true, ..state.nodes[node] };
            }
        }
        Some(())
    }

    /// `read_quorum` of cbb-query: whether some query has an up-to-date quorum without the record.
    fn has_denying_quorum(&self, state: &State) -> bool {
        state.versions.iter().any(|shard| {
            let denies = |set: NodeSet| set.has_quorum(|node| shard.deniers.contains(node));
            if self.has(Defect::ReadCurrentSetOnly) { denies(shard.replicas) } else { shard.iter_sets().all(denies) }
        })
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn sync_copy(state: &mut State, node: usize) {
    state.nodes[node].copy = Storage::Durable;
    if let Write::Replicating { targets, .. } = &mut state.write
        && targets[node] == Target::Accepted
    {
        targets[node] = Target::Confirmed;
    }
}

/// Fails if the node coordinates the write: the robot then resends, which is a new run of the model.
fn stop_node(state: &mut State, index: usize) -> Option<()> {
    let node = &mut state.nodes[index];
    (node.is_up_to_date, node.is_version_recovered, node.recovery) = (false, false, Recovery::Idle);
    node.probed_peers = Default::default();
    if node.copy == Storage::Unsynced {
        node.copy = Storage::Missing;
    }
    match &mut state.write {
        Write::Fencing { coordinator, .. } | Write::Replicating { coordinator, .. }
            if usize::from(*coordinator) == index =>
        {
            return None;
        }
        Write::Replicating { targets, .. } => {
            targets[index] = match targets[index] {
                Target::Accepted => Target::Absent,
                Target::Confirmed => Target::ConfirmedBeforeRestart,
                target => target,
            };
        }
        _ => {}
    }
    Some(())
}

/// Records which nodes would now deny the record, by the rules of `register_quorum_read` in cbb-query.
fn record_deniers(state: &mut State) {
    for (index, node) in state.nodes.into_iter().enumerate() {
        if state.is_acknowledged() && node.is_up_to_date && node.copy != Storage::Durable {
            let epoch = state.get_known_shard(index).epoch;
            for shard in
                state.versions.iter_mut().filter(|shard| shard.epoch == epoch && shard.list_nodes().contains(index))
            {
                shard.deniers = shard.deniers.with(index);
            }
        }
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    /// The spare node counts as up to date, as it does if it has run since before the shard was created.
    fn init_states(&self) -> Vec<State> {
        let replicas = self.replica_sets[0];
        let node = Node {
            version: 0,
            copy: Storage::Missing,
            is_up_to_date: true,
            is_version_recovered: true,
            probed_peers: Default::default(),
            is_lost: false,
            recovery: Recovery::Idle,
        };
        let mut state = State {
            versions: Default::default(),
            latest_version: 0,
            copied_by: replicas,
            informed_nodes: NodeSet::default(),
            nodes: [node; CLUSTER_SIZE],
            write: Write::NotStarted,
            move_count: 0,
            restart_count: 0,
            has_disk_fault: false,
        };
        state.versions[0].replicas = replicas;
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([AnnounceMove, MoveShard, SendRecord, Acknowledge]);
        let used_nodes: NodeSet = self.replica_sets.iter().flat_map(|set| set.iter()).collect();
        let running = || used_nodes.iter().filter(|node| !state.nodes[*node].is_lost);
        for node in running() {
            actions.extend([
                ApplyVersion { node },
                StartWrite { node },
                FencePeer { peer: node },
                InsertRecord { node },
            ]);
            actions.extend([Sync { node }, StartListing { node }, HandOff { node }]);
            actions.extend([Restart { node }, Lose { node }]);
            actions.extend((0..=state.nodes[node].version).map(|version| RollBack { node, version }));
            for peer in running().filter(|peer| *peer != node) {
                actions.extend([ProbePeer { node, peer }, Announce { node, peer }, FetchInventory { node, peer }]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.apply_action(&mut next, action)?;
        record_deniers(&mut next);
        for index in 0..CLUSTER_SIZE {
            let known = next.get_known_shard(index);
            if known.is_move_announced && known.epoch == next.get_latest_shard().epoch {
                next.informed_nodes = next.informed_nodes.with(index);
            }
            let node = &mut next.nodes[index];
            // `confirm_version` succeeds at the first moment at which it may.
            node.is_version_recovered |= node.version == next.latest_version;
            if node.is_version_recovered {
                node.probed_peers = Default::default();
            } else if node.probed_peers.1 <= node.version {
                // States that differ only in a version that the node has reached behave alike.
                node.probed_peers.1 = 0;
            }
        }
        let recovery_count = next.nodes.iter().filter(|node| node.recovery != Recovery::Idle).count();
        require(recovery_count <= self.max_concurrent_recoveries)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(IS_DURABLE, |_, state| {
                !state.is_acknowledged() || state.nodes.iter().any(|node| node.copy == Storage::Durable)
            }),
            Property::<Self>::always(IS_VISIBLE, |model, state| !model.has_denying_quorum(state)),
            Property::<Self>::always(IS_IN_TWO_DOMAINS, |model, state| {
                !state.is_acknowledged() || state.has_disk_fault || model.is_write_quorum(state.list_holders())
            }),
        ];
        // These fail if a mistake in the model blocks the protocol, which would make it trivially safe.
        properties.push(Property::<Self>::sometimes("a write is acknowledged in the last epoch", |model, state| {
            usize::from(state.move_count) + 1 == model.replica_sets.len()
                && state.write == Write::Acknowledged { epoch: state.get_latest_shard().epoch }
        }));
        properties.push(Property::<Self>::sometimes("the record ends on exactly the last replicas", |model, state| {
            let replica_nodes = state.list_holders();
            state.write == Write::Acknowledged { epoch: 0 }
                && state.has_disk_fault == (model.max_restart_count > 0)
                && model.replica_sets.last() == Some(&replica_nodes)
                && replica_nodes.iter().all(|node| state.nodes[node].is_up_to_date)
        }));
        properties
    }
}
