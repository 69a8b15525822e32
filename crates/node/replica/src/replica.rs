//! The handle through which the rest of a node uses the data plane.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_consensus::Control;
use cbb_format::{ChainRange, NodeId, RobotId, ShardId, SigningKey, StoredRecord, TimeInterval, Token};
use cbb_platform::Platform;
use cbb_protocol::Mesh;
use cbb_storage::Store;

use crate::fencing::Fencing;
use crate::findings::Reporter;
use crate::ingest::Ingest;
use crate::local_node::LocalNode;
use crate::quarantine::Quarantine;
use crate::quorum::QuorumWriter;
use crate::recorder_chain::RecorderChains;
use crate::recovery_state::RecoveryState;
use crate::repair::AntiEntropy;
use crate::time::TimeSource;
use crate::{
    ConnectedRobot, HeldPayloads, MissingCopies, ReplicaOptions, RequestedPayloads, Stats, SubmitError, WriteError,
    fencing, ingest, quarantine, quorum, repair, time,
};

/// A wall clock further than this from the confirmed time is reported as wrong.
const MAX_CLOCK_OFFSET_NS: u64 = 100_000_000;

/// What a node knows of its data plane without asking its peers.
#[derive(Debug, Clone)]
pub struct ReplicaStatus {
    /// The shards of this node for which it still answers "unknown" in place of "absent".
    pub recovering_shards: Vec<ShardId>,
    /// Whether two clocks agree, so that the node issues beacons and receipts.
    pub is_time_confirmed: bool,
    /// Whether the node's own wall clock contradicts the confirmed time.
    pub is_clock_wrong: bool,
    pub connected_robots: Vec<ConnectedRobot>,
}

/// A node's data plane. Clones share it.
#[derive(Clone)]
pub struct Replica(Arc<Components>);

/// The components that [`Replica`] calls. Their tasks and handlers own the others.
struct Components {
    node: Arc<LocalNode>,
    time: Arc<TimeSource>,
    recovery: Arc<RecoveryState>,
    quorum: Arc<QuorumWriter>,
    anti_entropy: Arc<AntiEntropy>,
    recorder_chains: Arc<RecorderChains>,
    ingest: Ingest,
}

impl Replica {
    /// Starts serving robots and peers on `mesh`. `key` is the node's key, and `clock` is `platform.clock`.
    pub fn start(
        platform: Platform,
        clock: Arc<time::NodeClock>,
        mesh: Mesh,
        control: Control,
        store: Store,
        key: SigningKey,
        options: ReplicaOptions,
    ) -> Self {
        let node = Arc::new(LocalNode {
            id: mesh.get_node_id(),
            incarnation: platform.generate_random(),
            digest_secret: control.get_state().fleet.get_digest_secret(),
            options,
            platform,
            mesh,
            control,
            store,
            overload: Arc::default(),
            min_live_write_delay: Default::default(),
            stats: Stats::default(),
            tasks: Arc::default(),
        });
        let time = TimeSource::new(&node, &clock);
        let reporter = Reporter::new(&node, &time);
        let quarantine = Quarantine::new(&node);
        let recovery = RecoveryState::new(&node);
        let unchecked_robots = Arc::default();
        let fencing = Fencing::new(&node, &recovery, &reporter, &unchecked_robots);
        let quorum = QuorumWriter::new(&node, &fencing);
        let recorder_chains = RecorderChains::new(&node, &time, &quorum, key);

        time::start(&time);
        fencing::start(&fencing);
        quarantine::start(&quarantine);
        quorum::start(&quorum);
        let (inventories, anti_entropy) = repair::start(&node, &recovery, &fencing, &reporter, &unchecked_robots);
        let ingest = Ingest::start(&node, &time, &reporter, &quarantine, &quorum, &inventories, &unchecked_robots);
        Self(Arc::new(Components { node, time, recovery, quorum, anti_entropy, recorder_chains, ingest }))
    }

    /// Closes all robot connections and stops background work. Robots resend what was not acknowledged.
    pub fn shutdown(&self) {
        self.0.node.tasks.stop();
    }

    /// Whether this node holds everything of `shard` that it ever confirmed, so that what it lacks is
    /// *absent* and not *unknown*. Check it both before and after reading the store.
    pub fn is_up_to_date(&self, shard: ShardId) -> bool {
        // The recovery task can be waiting for a dead peer when this node joins `shard`.
        self.0.recovery.is_up_to_date(&self.0.node.control.get_state(), shard)
            || self.0.recovery.is_up_to_date(&self.0.recovery.mark_joined_shards(), shard)
    }

    /// Returns for how long this node has lost nothing that it confirmed of `shard`, even if it is not up to date.
    pub fn get_intact_duration(&self, shard: ShardId) -> Duration {
        self.0.recovery.get_intact_duration(shard)
    }

    /// Whether this node would be up to date at once for a shard that it joins from now on.
    pub fn can_join_shards(&self) -> bool {
        self.0.recovery.can_join_shards()
    }

    /// Whether this node is the first live replica of `shard` that can write, or the first live one if none can.
    /// It does the deferred work. Two nodes can believe this at the same time, so that work must be idempotent.
    pub fn is_primary(&self, shard: ShardId) -> bool {
        self.find_primary(shard) == Some(self.0.node.id)
    }

    /// Returns the node that this node takes for the primary of `shard`; see [`Self::is_primary`].
    pub fn find_primary(&self, shard: ShardId) -> Option<NodeId> {
        let LocalNode { control, id: node_id, .. } = &*self.0.node;
        let state = control.get_state();
        let replicas = state.shards.get(shard)?.replicas;
        // Only replicas receive each other's pings. Other nodes see that the leader has marked one down.
        let is_unwritable = |node: &_| match replicas.contains(node_id) {
            true => control.is_node_unwritable(*node),
            false => state.nodes.get(*node).is_some_and(|node| node.down_since.is_some()),
        };
        replicas.into_iter().filter(|node| control.is_node_live(*node)).min_by_key(is_unwritable)
    }

    /// Whether the node has more live segments than it can save, and limits its robots' credit.
    pub fn is_overloaded(&self) -> bool {
        self.0.node.overload.is_overloaded()
    }

    /// Waits some seconds while the node is overloaded. For periodic work whose cost grows with the number of robots.
    pub async fn yield_to_live_segments(&self) {
        self.0.node.overload.yield_to_live_segments().await;
    }

    /// Returns the control state with the chains and keys that saved segments prove, and that await a Raft majority.
    pub fn get_provisional_state(&self) -> Arc<cbb_control_state::ControlState> {
        self.0.ingest.proposals.get_provisional_state(None)
    }

    /// Waits until the chains and keys that acknowledged segments prove are committed, unless no majority is live to elect
    /// a leader. It returns at once unless a registration is late.
    pub async fn wait_for_registrations(&self) {
        self.0.ingest.proposals.wait_for_shared_registrations().await;
    }

    /// Saves records that a node has verified before. This node need not be one of their replicas.
    pub async fn save_records(&self, records: Vec<StoredRecord>) -> Result<(), WriteError> {
        self.0.quorum.save_records(records).await
    }

    /// Verifies and saves one segment of a salvaged spool. A segment without seals is saved as an
    /// unsealed tail. `submitted_by` names the user in any finding.
    pub async fn submit_segment(
        &self,
        robot: RobotId,
        segment: Bytes,
        submitted_by: &str,
    ) -> Result<ChainRange, SubmitError> {
        self.0.ingest.salvager.submit_segment(robot, segment, submitted_by).await
    }

    /// Verifies and saves records of another disk, which are in the order of their chain. Returns the refused ranges,
    /// each with its cause. `submitted_by` names the supplier in any finding.
    pub async fn import_records(
        &self,
        records: Vec<StoredRecord>,
        trust: crate::Trust,
        submitted_by: &str,
    ) -> Result<Vec<(cbb_format::SequenceRange, String)>, SubmitError> {
        self.0.ingest.importer.import_records(records, trust, submitted_by).await
    }

    /// Returns what each reachable replica holds of `stream`.
    pub async fn compare_stream(&self, stream: crate::ForeignStream) -> Vec<crate::ReplicaRanges> {
        repair::compare_stream(&self.0.node, stream).await
    }

    /// Asks `robots` to upload `window` before their other backlog, also if they connect later.
    pub fn prioritize(&self, robots: &[RobotId], window: TimeInterval) {
        ingest::prioritize(&self.0.node, robots, window);
    }

    /// Asks `robots` for their deferred payloads of `window` and of their ranges, also if they connect later. Returns the
    /// replies of those that have a range and have answered within a few seconds.
    pub async fn capture_payloads(
        &self,
        window: TimeInterval,
        robots: BTreeMap<RobotId, RequestedPayloads>,
    ) -> BTreeMap<RobotId, HeldPayloads> {
        self.0.ingest.captures.capture_payloads(window, robots).await
    }

    /// Appends an entry to a chain of the shard's recorder robot, and returns its token once it is
    /// saved. After an error the entry may still be saved later.
    pub async fn save_recorder_entry(
        &self,
        shard: ShardId,
        event_type: &str,
        payload: &[u8],
    ) -> Result<Token, SubmitError> {
        self.0.recorder_chains.save_recorder_entry(shard, event_type, payload).await
    }

    /// Returns an interval that contains the present time, unless no two nodes' clocks agree.
    pub fn get_time_interval(&self) -> Option<TimeInterval> {
        self.0.time.get_time_interval()
    }

    /// Returns the local status.
    pub fn get_status(&self) -> ReplicaStatus {
        let Components { node, time: time_source, recovery, ingest, .. } = &*self.0;
        let state = node.control.get_state();
        let shards = state.shards.iter_node(node.id).filter(|shard| shard.replicas.contains(&node.id));
        let time = time_source.get_time_interval();
        let wall_time = time_source.get_machine_time();
        ReplicaStatus {
            recovering_shards: shards
                .map(|shard| shard.id)
                .filter(|shard| !recovery.is_up_to_date(&state, *shard))
                .collect(),
            is_time_confirmed: time.is_some(),
            is_clock_wrong: time.is_some_and(|time| {
                wall_time.abs_diff(wall_time.clamp(time.earliest, time.latest)) > MAX_CLOCK_OFFSET_NS
            }),
            connected_robots: ingest.sessions.list_connected_robots(),
        }
    }

    /// Compares this node's shards with their other replicas now. The sum over all answering nodes
    /// counts each range once.
    pub async fn count_missing_copies(&self) -> MissingCopies {
        self.0.anti_entropy.count_missing_copies().await
    }

    /// Returns once this node has every record of `shard` that was saved before the call.
    pub async fn fetch_missing_records(&self, shard: ShardId) -> Result<(), String> {
        self.0.anti_entropy.fetch_missing_records(shard).await
    }

    /// Returns the counters.
    pub fn get_stats(&self) -> &Stats {
        &self.0.node.stats
    }
}
