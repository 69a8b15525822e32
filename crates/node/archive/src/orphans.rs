//! Deletes the objects of passes that ended before their commit.
//!
//! An object without a catalogue entry may have lost that entry, so it is not garbage by itself. A
//! pass writes an empty marker before each upload and deletes it after the commit. An object is an
//! orphan if nothing refers to it and its marker is too old for its writer to commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cbb_format::{NANOSECONDS_PER_SECOND, ShardId, Timestamp};
use parking_lot::Mutex;

use crate::ArchiveError;
use crate::local_node::LocalNode;
use crate::objects::get_object_path;
use crate::series::Series;

/// A pass fails instead of committing an upload that began this long ago.
pub(crate) const COMMIT_TIMEOUT_NS: i64 = 12 * 3600 * NANOSECONDS_PER_SECOND;

/// Says that an object may exist without a catalogue entry.
#[derive(Debug, Clone, Copy)]
pub(crate) struct UploadMarker {
    pub shard: ShardId,
    pub object_id: u64,
    /// The writer's wall time. With `Timestamp::MAX`, the object is never deleted as an orphan.
    pub started_at: Timestamp,
}

impl UploadMarker {
    fn to_name(self) -> String {
        format!("{:016x}_{}", self.object_id, self.started_at)
    }

    fn parse(shard: ShardId, path: &str) -> Option<Self> {
        let (id, time) = path.rsplit_once('/')?.1.split_once('_')?;
        Some(Self { shard, object_id: u64::from_str_radix(id, 16).ok()?, started_at: time.parse().ok()? })
    }
}

/// Writes, lists and deletes the markers of uploads.
pub(crate) struct UploadMarkers {
    node: Arc<LocalNode>,
    series: Mutex<BTreeMap<ShardId, Arc<Series>>>,
}

impl UploadMarkers {
    pub fn new(node: &Arc<LocalNode>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), series: Mutex::default() })
    }

    fn get_series(&self, shard: ShardId) -> Arc<Series> {
        self.series.lock().entry(shard).or_insert_with(|| Series::new(format!("uploads/{shard}")).into()).clone()
    }

    pub async fn write_marker(&self, marker: UploadMarker) -> Result<(), ArchiveError> {
        self.get_series(marker.shard).write_file(&self.node.objects, &marker.to_name(), Bytes::new()).await.map(drop)
    }

    pub async fn delete_marker(&self, marker: UploadMarker) -> Result<(), ArchiveError> {
        self.get_series(marker.shard).delete_file(&self.node.objects, &marker.to_name()).await
    }

    /// Rotates the markers of `shard` if that is due. A rotation makes the markers that it copies new, so it waits until
    /// those of the previous one precede `cutoff`. Call it after the deletion of [`Self::list_old_markers`].
    pub async fn rotate_markers(&self, shard: ShardId, cutoff: Timestamp) -> Result<(), ArchiveError> {
        let (series, objects) = (self.get_series(shard), &self.node.objects);
        if objects.can_have_versions() && series.has_started_before(objects, cutoff).await? {
            series.rotate_if_due(objects, 0).await?;
        }
        Ok(())
    }

    /// Deletes the object of `marker`, which no catalogue entry names, and then the marker.
    pub async fn delete_upload(&self, marker: UploadMarker) -> Result<(), ArchiveError> {
        self.node.delete_object(&get_object_path(marker.shard, marker.object_id)).await?;
        self.delete_marker(marker).await
    }

    pub async fn list_markers(&self, shard: ShardId) -> Result<Vec<UploadMarker>, ArchiveError> {
        let paths = self.get_series(shard).list_paths(&self.node.objects, 0).await?;
        Ok(paths.iter().filter_map(|path| UploadMarker::parse(shard, path)).collect())
    }

    /// Returns the markers of `shard` that precede `cutoff` by the clocks of both their writer and the store.
    pub async fn list_old_markers(&self, shard: ShardId, cutoff: Timestamp) -> Result<Vec<UploadMarker>, ArchiveError> {
        let paths = self.get_series(shard).list_modified_before(&self.node.objects, cutoff).await?;
        let markers = paths.iter().filter_map(|path| UploadMarker::parse(shard, path));
        Ok(markers.filter(|marker| marker.started_at < cutoff).collect())
    }
}
