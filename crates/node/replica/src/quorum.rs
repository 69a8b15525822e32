//! Writes verified records to the replicas of their shards, and waits for a write quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::{ControlState, Nodes, QUORUM_SIZE, ReplicaSet, Shard};
use cbb_format::{NodeId, StoredRecord};
use cbb_protocol::{Rpc, TrafficClass, collect_replies};
use cbb_storage::Priority;
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::fencing::{Fencing, Placement};
use crate::local_node::LocalNode;

const LIVE_TIMEOUT: Duration = Duration::from_secs(3);
/// The peers of an overloaded node are slow too, and a timeout wastes their work and closes the connection.
const OVERLOADED_LIVE_TIMEOUT: Duration = Duration::from_secs(10);
const BULK_TIMEOUT: Duration = Duration::from_secs(20);
const FORWARD_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a remote coordinator is awaited before the next is asked too. A paused node counts as live for longer.
const FORWARD_HEDGE_DELAY: Duration = Duration::from_millis(300);

/// A node counts as writing backlog for this long after a bulk write of this size.
const BACKLOG_PERIOD: Duration = Duration::from_secs(1);
const MIN_BACKLOG_WRITE_BYTES: usize = 128 << 10;

/// Why a record is not known to be durable on a write quorum.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum WriteError {
    #[error("node {0} is not a replica of the robot's shard")]
    NotReplica(NodeId),
    #[error("fewer than {QUORUM_SIZE} replicas in different failure domains saved the segment: {0}")]
    NoQuorum(String),
    #[error("the archive cannot confirm that the segment is a duplicate")]
    NeedsArchive,
}

/// Stores the attached records. `IS_LIVE` selects the connection and the store's priority.
#[derive(Serialize, Deserialize)]
struct Replicate<const IS_LIVE: bool> {
    coordinator_version: u64,
}

#[derive(Serialize, Deserialize)]
struct Confirmation {
    incarnation: u64,
    placements: Vec<Placement>,
}

impl<const IS_LIVE: bool> Rpc for Replicate<IS_LIVE> {
    const METHOD: &'static str = if IS_LIVE { "replica.live" } else { "replica.bulk" };
    const TRAFFIC_CLASS: TrafficClass = if IS_LIVE { TrafficClass::Live } else { TrafficClass::Backlog };
    type Response = Result<Confirmation, String>;
}

/// Asks a replica to coordinate the write of the attached records.
#[derive(Serialize, Deserialize)]
struct Coordinate {
    version: u64,
}

impl Rpc for Coordinate {
    const METHOD: &'static str = "replica.coordinate";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<(), WriteError>;
}

/// Coordinates the writes of this node, and serves the writes of its peers.
pub(crate) struct QuorumWriter {
    node: Arc<LocalNode>,
    fencing: Arc<Fencing>,
    last_backlog_write: Mutex<Option<Instant>>,
}

pub(crate) fn start(writer: &Arc<QuorumWriter>) {
    register_replicate::<true>(writer, Priority::Live);
    register_replicate::<false>(writer, Priority::Bulk);
    let handler_writer = writer.clone();
    writer.node.mesh.register_with_attachment(move |_, request: Coordinate, attachment| {
        let writer = handler_writer.clone();
        async move {
            writer.node.wait_for_version(request.version).await;
            let records =
                StoredRecord::parse_all(&attachment).map_err(|error| WriteError::NoQuorum(error.to_string()))?;
            let write = writer.write_records(records, Priority::Live);
            let mut result = Ok(());
            let stragglers = write.wait_for_quorums(|_, outcome| result = result.clone().and(outcome)).await;
            writer.node.tasks.spawn(stragglers);
            result
        }
        .map(|result| (result, Vec::new()))
    });
}

fn register_replicate<const IS_LIVE: bool>(writer: &Arc<QuorumWriter>, priority: Priority) {
    let handler_writer = writer.clone();
    writer.node.mesh.register_with_attachment(move |_, request: Replicate<IS_LIVE>, attachment| {
        let writer = handler_writer.clone();
        async move {
            let records = StoredRecord::parse_all(&attachment).map_err(|error| error.to_string())?;
            let state = writer.node.control.get_state();
            let is_replica = |record: &StoredRecord| {
                get_replicas(&state, record).is_some_and(|replicas| replicas.contains(&writer.node.id))
            };
            if state.version < request.coordinator_version && !records.iter().all(is_replica) {
                writer.node.wait_for_version(request.coordinator_version).await;
            }
            writer.confirm_records(request.coordinator_version, records, priority).await
        }
        .map(|result| (result, Vec::new()))
    });
}

fn get_replicas(state: &ControlState, record: &StoredRecord) -> Option<ReplicaSet> {
    state.get_robot_shard(record.get_summary().stream.robot).map(|shard| shard.replicas)
}

/// Returns the parts whose concatenation encodes `records`.
pub(crate) fn encode_records<'a>(records: impl IntoIterator<Item = &'a StoredRecord>) -> Vec<Bytes> {
    records.into_iter().flat_map(StoredRecord::get_parts).cloned().collect()
}

/// The records that one replica was sent, and what it has confirmed.
struct Target {
    node: NodeId,
    record_indexes: Vec<usize>,
    /// The incarnation that the node had announced when the write started.
    announced_incarnation: Option<u64>,
    confirmation: Option<Confirmation>,
}

impl Target {
    /// Returns the indexes of the records that the replica has refused for a later epoch and that `is_selected`
    /// accepts, by that epoch.
    fn group_superseded_indexes(&self, mut is_selected: impl FnMut(usize) -> bool) -> BTreeMap<u64, Vec<usize>> {
        let placements = self.confirmation.iter().flat_map(|confirmation| &confirmation.placements);
        let mut groups = BTreeMap::<u64, Vec<usize>>::new();
        for (&index, placement) in self.record_indexes.iter().zip(placements) {
            if let Placement::Superseded(epoch) = placement
                && is_selected(index)
            {
                groups.entry(*epoch).or_default().push(index);
            }
        }
        groups
    }

    fn find_placement(&self, record_index: usize) -> Option<Placement> {
        let position = self.record_indexes.binary_search(&record_index).ok()?;
        self.confirmation.as_ref()?.placements.get(position).copied()
    }
}

/// A write that has been sent to all replicas.
pub(crate) struct PendingWrite {
    writer: Arc<QuorumWriter>,
    /// The failure domains of the targets, as of the start of the write.
    nodes: Nodes,
    records: Vec<StoredRecord>,
    priority: Priority,
    targets: Vec<Target>,
    replies: FuturesUnordered<BoxFuture<'static, (usize, Result<Confirmation, String>)>>,
    /// For each record, `Ok` while it waits for a quorum, or the reason that it was not sent.
    admissions: Vec<Result<(), WriteError>>,
}

impl PendingWrite {
    /// Calls `on_outcome` once for each record, with its index, as soon as the outcome is known.
    /// Returns a future of the remaining replies, which must be polled so that forks are reported.
    pub async fn wait_for_quorums(
        mut self,
        mut on_outcome: impl FnMut(usize, Result<(), WriteError>),
    ) -> impl Future<Output = ()> + Send + 'static {
        let mut is_waiting: Vec<bool> = self.admissions.iter().map(Result::is_ok).collect();
        for (index, admission) in std::mem::take(&mut self.admissions).into_iter().enumerate() {
            if admission.is_err() {
                on_outcome(index, admission);
            }
        }
        let (mut causes, mut rewrites, mut rewritten_indexes) = (Vec::new(), FuturesUnordered::new(), BTreeSet::new());
        while is_waiting.contains(&true) {
            let (target_index, reply) = tokio::select! {
                biased;
                Some(reply) = self.replies.next() => reply,
                Some(outcomes) = rewrites.next() => {
                    for (index, outcome) in Vec::into_iter(outcomes) {
                        if std::mem::take(&mut is_waiting[index]) {
                            on_outcome(index, outcome);
                        }
                    }
                    continue;
                }
                else => break,
            };
            let target = &mut self.targets[target_index];
            match reply {
                Ok(confirmation) => target.confirmation = Some(confirmation),
                Err(cause) => causes.push(format!("node {}: {cause}", target.node)),
            }
            let superseded =
                target.group_superseded_indexes(|index| is_waiting[index] && rewritten_indexes.insert(index));
            rewrites.extend(superseded.into_iter().map(|(epoch, indexes)| self.rewrite_records(epoch, indexes)));
            let targets = Vec::from_iter(self.targets.iter().filter(|target| self.has_valid_confirmation(target)));
            for (index, is_waiting) in is_waiting.iter_mut().enumerate().filter(|(_, is_waiting)| **is_waiting) {
                let replica_nodes =
                    targets.iter().filter(|target| target.find_placement(index) == Some(Placement::Durable));
                if self.nodes.is_write_quorum(replica_nodes.map(|target| target.node)) {
                    *is_waiting = false;
                    on_outcome(index, Ok(()));
                }
            }
        }
        for index in (0..is_waiting.len()).filter(|index| is_waiting[*index]) {
            if self.targets.iter().any(|target| target.find_placement(index) == Some(Placement::NeedsArchive)) {
                on_outcome(index, Err(WriteError::NeedsArchive));
                continue;
            }
            let cause =
                if causes.is_empty() { "its replicas changed or restarted".to_owned() } else { causes.join("; ") };
            on_outcome(index, Err(WriteError::NoQuorum(cause)));
        }
        futures::future::join(self.replies.count(), rewrites.count()).map(drop)
    }

    /// Writes the records at `indexes` again in `epoch`, as their robots would after a refusal. That refusal could
    /// otherwise wait for the timeout of a dead replica. No confirmation of this write counts for the new one.
    fn rewrite_records(
        &self,
        epoch: u64,
        indexes: Vec<usize>,
    ) -> BoxFuture<'static, Vec<(usize, Result<(), WriteError>)>> {
        let (writer, priority) = (self.writer.clone(), self.priority);
        let records = Vec::from_iter(indexes.iter().map(|index| self.records[*index].clone()));
        Box::pin(async move {
            let mut outcomes = Vec::new();
            if writer.node.wait_for_version(epoch).await.version >= epoch {
                let write = writer.write_records(records, priority);
                let stragglers =
                    write.wait_for_quorums(|index, outcome| outcomes.push((indexes[index], outcome))).await;
                writer.node.tasks.spawn(stragglers);
            }
            outcomes
        })
    }

    /// A node that has restarted since its confirmation may have lost its disk, and may already have listed the records
    /// of its peers. Its confirmation therefore no longer counts.
    fn has_valid_confirmation(&self, target: &Target) -> bool {
        target.confirmation.as_ref().is_some_and(|confirmation| {
            let announced = self.writer.fencing.get_incarnation(target.node);
            announced == target.announced_incarnation || announced == Some(confirmation.incarnation)
        })
    }
}

impl QuorumWriter {
    pub fn new(node: &Arc<LocalNode>, fencing: &Arc<Fencing>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), fencing: fencing.clone(), last_backlog_write: Mutex::default() })
    }

    /// Whether this node has just written backlog, as its coordinator or for a peer.
    pub fn is_writing_backlog(&self) -> bool {
        self.last_backlog_write.lock().is_some_and(|time| time.elapsed() < BACKLOG_PERIOD)
    }

    fn confirm_records(
        self: &Arc<Self>,
        version: u64,
        records: Vec<StoredRecord>,
        priority: Priority,
    ) -> BoxFuture<'static, Result<Confirmation, String>> {
        let count_bytes = || records.iter().map(StoredRecord::get_length).sum::<usize>();
        if matches!(priority, Priority::Bulk) && count_bytes() >= MIN_BACKLOG_WRITE_BYTES {
            *self.last_backlog_write.lock() = Some(Instant::now());
        }
        let incarnation = self.node.incarnation;
        let insertion = self.fencing.insert_records(version, records, priority);
        Box::pin(async move {
            Ok(Confirmation { incarnation, placements: insertion.await.map_err(|error| error.to_string())? })
        })
    }

    fn replicate<const IS_LIVE: bool>(
        &self,
        peer: NodeId,
        coordinator_version: u64,
        attachment: Vec<Bytes>,
    ) -> BoxFuture<'static, Result<Confirmation, String>> {
        let timeout = match IS_LIVE {
            true if self.node.overload.is_overloaded() => OVERLOADED_LIVE_TIMEOUT,
            true => LIVE_TIMEOUT,
            false => BULK_TIMEOUT,
        };
        let call = self.node.mesh.call_with_attachment(
            peer,
            &Replicate::<IS_LIVE> { coordinator_version },
            attachment,
            timeout,
        );
        Box::pin(async move { call.await.map_err(|error| error.to_string())?.0 })
    }

    fn send_records<'a>(
        self: &Arc<Self>,
        node: NodeId,
        version: u64,
        records: impl Iterator<Item = &'a StoredRecord>,
        priority: Priority,
    ) -> BoxFuture<'static, Result<Confirmation, String>> {
        match priority {
            _ if node == self.node.id => self.confirm_records(version, records.cloned().collect(), priority),
            Priority::Live => self.replicate::<true>(node, version, encode_records(records)),
            Priority::Bulk => self.replicate::<false>(node, version, encode_records(records)),
        }
    }

    /// Sends each record to its three replicas, of which this node must be one. The records of a shard whose previous
    /// replicas are not fenced are sent after that fence, and the other records do not wait for them.
    pub fn write_records(self: &Arc<Self>, records: Vec<StoredRecord>, priority: Priority) -> PendingWrite {
        let state = self.node.control.get_state();
        let (mut fences, mut target_indexes) = (BTreeMap::new(), BTreeMap::<_, Vec<usize>>::new());
        let admit_record = |(index, record): (usize, &StoredRecord)| {
            let shard = state.get_robot_shard(record.get_summary().stream.robot);
            let shard = shard.filter(|shard| shard.replicas.contains(&self.node.id));
            let shard = shard.ok_or(WriteError::NotReplica(self.node.id))?;
            let unfenced_shard = (!self.fencing.is_shard_fenced(shard)).then_some(shard.id);
            if unfenced_shard.is_some() {
                fences.entry(shard.id).or_insert_with(|| self.clone().wait_for_fence(shard.clone()).boxed().shared());
            }
            // The peers come first, so that their writes overlap the local one.
            for node in shard.replicas {
                target_indexes.entry((unfenced_shard, node == self.node.id, node)).or_default().push(index);
            }
            Ok(())
        };
        let admissions = records.iter().enumerate().map(admit_record).collect();

        let (writer, nodes, version) = (self.clone(), state.nodes.clone(), state.version);
        let mut write = PendingWrite {
            writer,
            nodes,
            records,
            priority,
            targets: Vec::new(),
            replies: FuturesUnordered::new(),
            admissions,
        };
        for ((unfenced_shard, _, node), record_indexes) in target_indexes {
            let announced_incarnation = self.fencing.get_incarnation(node);
            let records = record_indexes.iter().map(|index| &write.records[*index]);
            let reply = match unfenced_shard {
                None => self.send_records(node, version, records, priority),
                Some(shard) => {
                    let (writer, fence, records) =
                        (self.clone(), fences[&shard].clone(), Vec::from_iter(records.cloned()));
                    Box::pin(async move {
                        fence.await?;
                        writer.send_records(node, version, records.iter(), priority).await
                    })
                }
            };
            let target_index = write.targets.len();
            write.targets.push(Target { node, record_indexes, announced_incarnation, confirmation: None });
            write.replies.push(reply.map(move |reply| (target_index, reply)).boxed());
        }
        write
    }

    async fn wait_for_fence(self: Arc<Self>, shard: Arc<Shard>) -> Result<(), String> {
        self.fencing.fence_shard(&shard).await;
        let describe_failure = || format!("the previous replicas of shard {} are not fenced yet", shard.id);
        self.fencing.is_shard_fenced(&shard).then_some(()).ok_or_else(describe_failure)
    }

    /// Saves verified records of any shards, through one replica of each.
    pub async fn save_records(&self, records: Vec<StoredRecord>) -> Result<(), WriteError> {
        let state = self.node.control.get_state();
        let mut groups = BTreeMap::<ReplicaSet, Vec<StoredRecord>>::new();
        for record in records {
            let replicas = get_replicas(&state, &record).ok_or(WriteError::NotReplica(self.node.id))?;
            groups.entry(replicas).or_default().push(record);
        }
        let version = state.version;
        let save_group = |(mut replicas, records): (ReplicaSet, Vec<StoredRecord>)| async move {
            replicas.sort_by_key(|node| (*node != self.node.id, !self.node.control.is_node_live(*node)));
            let call =
                |node| {
                    let attachment = encode_records(&records);
                    self.node.mesh.call_with_attachment(node, &Coordinate { version }, attachment, FORWARD_TIMEOUT).map(
                        |reply| {
                            Some(reply.map_or_else(
                                |error| Err(WriteError::NoQuorum(error.to_string())),
                                |(result, _)| result,
                            ))
                        },
                    )
                };
            let hedge_delay = if replicas[0] == self.node.id { FORWARD_TIMEOUT } else { FORWARD_HEDGE_DELAY };
            let is_saved = |replies: &[(_, Result<(), _>)]| replies.iter().any(|(_, result)| result.is_ok());
            let mut replies = collect_replies(&replicas, 1, hedge_delay, call, is_saved).await;
            replies.pop().expect("each call has a result").1
        };
        futures::future::try_join_all(groups.into_iter().map(save_group)).await.map(drop)
    }
}
