//! What every component of the cold tier uses: the node's store, the objects and the cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::{SequenceRange, SequenceSet, StreamKey, Summary, Timestamp};
use cbb_platform::Platform;
use cbb_storage::cold::Extent;
use cbb_storage::{Store, StoreError};
use parking_lot::Mutex;

use crate::objects::{Objects, get_extent_id, get_parity_path};
use crate::{ArchiveError, ArchiveOptions, ArchiveStats, BlockCodec, Cluster, ShardView};

/// It refers to none of the components.
pub(crate) struct LocalNode {
    pub platform: Platform,
    pub store: Store,
    pub cluster: Arc<dyn Cluster>,
    pub objects: Objects,
    pub is_shared: bool,
    pub options: ArchiveOptions,
    pub codec: BlockCodec,
    pub stats: Mutex<ArchiveStats>,
}

impl LocalNode {
    pub fn writes_shard(&self, shard: &ShardView) -> bool {
        shard.is_primary || !self.is_shared
    }

    /// Returns the shards whose objects this node writes.
    pub fn list_written_shards(&self) -> Vec<ShardView> {
        let mut shards = self.cluster.list_shards();
        shards.retain(|shard| self.writes_shard(shard));
        shards
    }

    pub fn list_shard_streams(&self, shard: &ShardView) -> Vec<StreamKey> {
        shard.robots.iter().flat_map(|robot| self.store.list_stored_streams(*robot)).map(|status| status.key).collect()
    }

    pub fn is_forked(&self, stream: StreamKey) -> bool {
        self.store.list_stored_streams(stream.robot).iter().any(|status| status.key == stream && status.is_forked)
    }

    /// Returns the sequences of the hot blocks of `stream` that were received before `cutoff`. A later block can
    /// precede them: backlog, or a segment that repeats their entries after the robot's restart.
    pub async fn list_due_hot_ranges(
        &self,
        stream: &StreamKey,
        cutoff: Timestamp,
    ) -> Result<Vec<SequenceRange>, StoreError> {
        let store = &self.store;
        let mut due = SequenceSet::from_iter(store.list_hot_ranges(stream, cutoff).await?.iter().map(|range| range.1));
        let hot = SequenceSet::from_iter(store.list_hot_ranges(stream, Timestamp::MAX).await?.iter().map(|hot| hot.1));
        // A summary has only its latest receipt, but no record was received before its `hlc`.
        let can_be_due = move |summary: &Summary| Timestamp::try_from(summary.first.hlc).is_ok_and(|hlc| hlc < cutoff);
        for &range in hot.subtract(&due).get_ranges() {
            let blocks = match store.find_blocks(stream, range, can_be_due).await {
                // A damaged extent of another branch must not stop the pass.
                Err(StoreError::Corrupt { .. }) => continue,
                result => result?,
            };
            blocks
                .iter()
                .filter(|block| block.received_at < cutoff)
                .for_each(|block| due.insert(block.range.sequences));
        }
        Ok(due.get_ranges().to_vec())
    }

    pub async fn list_shard_extents(&self, shard: &ShardView) -> Result<Vec<Extent>, ArchiveError> {
        let mut extents = Vec::new();
        for stream in self.list_shard_streams(shard) {
            extents.extend(self.store.list_extents(&stream).await?.into_iter().map(|(_, extent)| extent));
        }
        Ok(extents)
    }

    /// Returns the ids of the objects that the index of `shard` refers to.
    pub async fn list_shard_objects(&self, shard: &ShardView) -> Result<BTreeSet<u64>, ArchiveError> {
        Ok(self.list_shard_extents(shard).await?.iter().map(|extent| get_extent_id(extent).0).collect())
    }

    /// Deletes the object at `path`, after its parity, so that no parity outlives its object.
    pub async fn delete_object(&self, path: &str) -> Result<(), ArchiveError> {
        self.objects.delete(&get_parity_path(path)).await?;
        self.objects.delete(path).await
    }
}
