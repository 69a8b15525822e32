//! The state that the worker and the handlers of one stitcher share, and its checkpoints.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use cbb_consensus::Control;
use cbb_control_state::ControlState;
use cbb_format::codec::compute_checksum;
use cbb_format::{NodeId, SequenceSet, ShardId, StreamClass, StreamKey};
use cbb_platform::{Platform, WorkClass};
use cbb_protocol::Mesh;
use cbb_replica::Replica;
use cbb_storage::{Store, StreamStatus};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::digest_file::DigestFile;
use crate::messages::ExchangeCheckpoints;
use crate::progress::{Checkpoint, Progress};

/// The timeout of a request to another primary.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Without a peer's checkpoint, a new primary only repeats work.
pub(crate) const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const CHECKPOINT_FILE_NAME: &str = "checkpoint";

/// The stitcher's settings.
#[derive(Clone, Debug)]
pub struct StitcherOptions {
    /// Holds the checkpoint and the pending citations. Its contents can be recomputed.
    pub directory: PathBuf,
    /// The most pending citations in memory, at 40 bytes each; the rest are on disk.
    pub max_buffered_citations: usize,
    /// The most token digests in memory, at 4 bytes each.
    pub max_cached_digests: usize,
    /// The most token digests of uploaded backlog in a temporary file. The others are read from the store.
    pub max_filed_digests: u64,
}

impl StitcherOptions {
    /// Returns the default settings.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            max_buffered_citations: 1 << 20,
            max_cached_digests: 8 << 20,
            max_filed_digests: 256 << 20,
        }
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub(crate) resolved_count: AtomicU64,
    pub(crate) mismatch_count: AtomicU64,
    pub(crate) lost_tail_count: AtomicU64,
    pub(crate) pending_count: AtomicU64,
    pub(crate) spilled_count: AtomicU64,
    /// The entries that the current round has examined.
    pub(crate) round_entry_count: AtomicU64,
}

pub(crate) struct StitcherState {
    pub(crate) platform: Platform,
    pub(crate) mesh: Mesh,
    pub(crate) control: Control,
    pub(crate) store: Store,
    pub(crate) replica: Replica,
    pub(crate) options: StitcherOptions,
    pub(crate) digest_secret: u64,
    pub(crate) progress: Mutex<Progress>,
    /// Exists while backlog arrives. It has the time of the last write.
    pub(crate) digest_file: tokio::sync::Mutex<Option<(Arc<DigestFile>, Instant)>>,
    pub(crate) counters: Counters,
    /// The lost entries that this node reported last. The control state has their findings only after a commit.
    pub(crate) recent_lost_tokens: Mutex<std::collections::VecDeque<cbb_format::Token>>,
}

/// Whether `stream` holds authenticated entries of a robot in one of the sorted `shards`.
pub(crate) fn is_stitched(state: &ControlState, shards: &[ShardId], stream: &StreamKey) -> bool {
    stream.class != StreamClass::Unsealed
        && (state.robots.get(stream.robot))
            .is_some_and(|robot| !robot.is_recorder && shards.binary_search(&robot.shard).is_ok())
}

impl StitcherState {
    /// Returns, in ascending order, the shards that this node is the primary of.
    pub(crate) fn list_primary_shards(&self, state: &ControlState) -> Vec<ShardId> {
        let shards = state.shards.iter_node(self.mesh.get_node_id()).map(|shard| shard.id);
        shards.filter(|shard| self.replica.is_primary(*shard)).collect()
    }

    pub(crate) fn find_unexamined(&self, status: &StreamStatus) -> SequenceSet {
        let mut sequences: SequenceSet = status.ranges.iter().map(|range| range.sequences).collect();
        if let Some(source) = self.progress.lock().get(&status.key) {
            source.examined.get_ranges().iter().for_each(|range| sequences.remove(*range));
            source.contested.get_ranges().iter().for_each(|range| sequences.insert(*range));
        }
        sequences
    }

    pub(crate) fn create_checkpoint_for(&self, node: NodeId) -> Checkpoint {
        let state = self.control.get_state();
        let mut checkpoint = self.progress.lock().create_checkpoint();
        checkpoint
            .retain(|row| state.get_robot_shard(row.stream.robot).is_some_and(|shard| shard.replicas.contains(&node)));
        checkpoint
    }

    /// Exchanges checkpoints with the other live replicas of `shards`.
    pub(crate) async fn exchange_checkpoints(&self, shards: &[ShardId]) {
        let state = self.control.get_state();
        let nodes: std::collections::BTreeSet<NodeId> =
            shards.iter().filter_map(|id| state.shards.get(*id)).flat_map(|shard| shard.list_nodes()).collect();
        let peers =
            nodes.into_iter().filter(|node| *node != self.mesh.get_node_id() && self.control.is_node_live(*node));
        let calls = peers
            .map(|node| self.mesh.call(node, &ExchangeCheckpoints(self.create_checkpoint_for(node)), EXCHANGE_TIMEOUT));
        for checkpoint in futures::future::join_all(calls).await.into_iter().flatten() {
            self.progress.lock().merge_checkpoint(checkpoint);
        }
    }

    /// Merges the saved checkpoint. A missing or damaged checkpoint only causes repeated work.
    pub(crate) async fn load_checkpoint(&self) {
        let (file_system, directory) = (self.platform.file_system.clone(), self.options.directory.clone());
        let read = move || {
            file_system.create_directories(&directory).ok()?;
            let bytes = file_system.read_file(&directory.join(CHECKPOINT_FILE_NAME)).ok()?;
            let (body, checksum) = bytes.split_last_chunk()?;
            (compute_checksum(body).to_le_bytes() == *checksum).then_some(())?;
            // Release 0.1.0 saved no confirmed entries.
            let (checkpoint, rest) = postcard::take_from_bytes(body).ok()?;
            Some((checkpoint, postcard::from_bytes(rest).unwrap_or_default()))
        };
        if let Some((checkpoint, confirmed)) = self.platform.run_blocking(WorkClass::Disk, read).await {
            let mut progress = self.progress.lock();
            progress.merge_checkpoint(checkpoint);
            progress.restore_confirmed(confirmed);
        }
    }

    pub(crate) async fn save_checkpoint(&self) -> std::io::Result<()> {
        let checkpoint = {
            let progress = self.progress.lock();
            (progress.create_checkpoint(), progress.list_confirmed())
        };
        let (file_system, path) =
            (self.platform.file_system.clone(), self.options.directory.join(CHECKPOINT_FILE_NAME));
        let write = move || {
            let mut bytes = postcard::to_stdvec(&checkpoint).expect("serialization to a Vec cannot fail");
            bytes.extend(compute_checksum(&bytes).to_le_bytes());
            file_system.replace_file(&path, &bytes)
        };
        let result = self.platform.run_blocking(WorkClass::Disk, write).await;
        result.inspect_err(|error| tracing::warn!(%error, "cannot save the stitcher's checkpoint"))
    }
}
