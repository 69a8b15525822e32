//! Deletes the objects of passes that ended before their commit.
//!
//! An object without a catalogue entry may have lost that entry, so it is not garbage by itself. A
//! pass writes an empty marker before each upload and deletes it after the commit. An object is an
//! orphan if nothing refers to it and its marker is too old for its writer to commit.

use bytes::Bytes;
use cbb_format::{NANOSECONDS_PER_SECOND, ShardId, Timestamp};

use crate::archive::Context;
use crate::objects::get_object_path;
use crate::{ArchiveError, ShardView};

/// A pass fails instead of committing an upload that began this long ago.
pub(crate) const COMMIT_TIMEOUT_NS: i64 = 12 * 3600 * NANOSECONDS_PER_SECOND;
const MIN_ORPHAN_AGE_NS: i64 = 2 * COMMIT_TIMEOUT_NS;

/// Says that an object may exist without a catalogue entry.
#[derive(Debug, Clone, Copy)]
pub(crate) struct UploadMarker {
    pub shard: ShardId,
    pub object_id: u64,
    /// The writer's wall time. With `Timestamp::MAX`, the object is never deleted as an orphan.
    pub started_at: Timestamp,
}

impl UploadMarker {
    pub fn to_path(self) -> String {
        format!("uploads/{}/{:016x}_{}", self.shard, self.object_id, self.started_at)
    }

    fn parse(shard: ShardId, path: &str) -> Option<Self> {
        let (id, time) = path.rsplit_once('/')?.1.split_once('_')?;
        Some(Self { shard, object_id: u64::from_str_radix(id, 16).ok()?, started_at: time.parse().ok()? })
    }
}

impl Context {
    pub async fn write_marker(&self, marker: UploadMarker) -> Result<(), ArchiveError> {
        self.objects.write_verified(marker.to_path(), Bytes::new()).await.map(drop)
    }

    /// Deletes the object of `marker`, which no catalogue entry names, and then the marker.
    pub async fn delete_upload(&self, marker: UploadMarker) -> Result<(), ArchiveError> {
        self.delete_object(&get_object_path(marker.shard, marker.object_id)).await?;
        self.objects.delete(&marker.to_path()).await
    }

    pub async fn list_markers(&self, shard: ShardId) -> Result<Vec<UploadMarker>, ArchiveError> {
        let paths = self.objects.list(&format!("uploads/{shard}"), None).await?;
        Ok(paths.iter().filter_map(|path| UploadMarker::parse(shard, path)).collect())
    }

    /// Returns the markers of `shard` that precede `cutoff` by the clocks of both their writer and the store.
    async fn list_old_markers(&self, shard: ShardId, cutoff: Timestamp) -> Result<Vec<UploadMarker>, ArchiveError> {
        let paths = self.objects.list_modified_before(&format!("uploads/{shard}"), cutoff).await?;
        let markers = paths.iter().filter_map(|path| UploadMarker::parse(shard, path));
        Ok(markers.filter(|marker| marker.started_at < cutoff).collect())
    }

    /// Deletes the orphans of `shard` and of the forgotten shards, and returns their number.
    pub async fn delete_orphans(&self, shard: &ShardView) -> Result<u64, ArchiveError> {
        let Some(now) = self.cluster.get_confirmed_time() else {
            return Ok(0);
        };
        let mut markers = Vec::new();
        for source in [vec![shard.id], self.list_forgotten_shards().await?].concat() {
            markers.extend(self.list_old_markers(source, now.earliest.saturating_sub(MIN_ORPHAN_AGE_NS)).await?);
        }
        if markers.is_empty() {
            return Ok(0);
        }
        let named =
            self.list_named_extents([&shard.relatives[..], &self.list_forgotten_shards().await?].concat()).await?;
        let mut committed = self.list_shard_objects(shard).await?;
        committed.extend(named.into_iter().map(|extent| extent.0));
        let mut deleted_count = 0;
        for marker in markers {
            if committed.contains(&marker.object_id) {
                self.objects.delete(&marker.to_path()).await?;
            } else {
                self.delete_upload(marker).await?;
                deleted_count += 1;
            }
        }
        Ok(deleted_count)
    }
}
