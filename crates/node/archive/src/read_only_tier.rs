//! The cold tier of another node's data directory.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use cbb_format::{FormatError, RobotId, StoredRecord};
use cbb_storage::cold::{ColdError, ColdTier, Extent, ObjectName};
use cbb_storage::{DamageKind, DamageReport, Store, StoreError};
use futures::future::BoxFuture;

use crate::catalog::Position;
use crate::objects::Objects;
use crate::{Backend, BlockCodec};

/// Reads the objects that a node without an archive has written to its own disk.
struct ReadOnlyTier<R> {
    objects: Objects,
    /// Whether the store's extents are in the shared archive, which this tier reaches only through `read_shared_object`.
    is_shared: bool,
    read_shared_object: R,
}

/// Lets `store` read its extents from `private_backend`, or with `read_shared_object` if they are in the shared archive,
/// for as long as the result exists.
pub fn attach_read_only_tier<R>(store: &Store, private_backend: Backend, read_shared_object: R) -> Arc<dyn ColdTier>
where
    R: Fn(ObjectName, Range<u64>) -> BoxFuture<'static, Result<Bytes, String>> + Send + Sync + 'static,
{
    let position = store.get_import_checkpoint().position;
    let position: Position = position.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default();
    let objects = Objects::new(private_backend, || None, Duration::ZERO);
    let tier: Arc<dyn ColdTier> =
        Arc::new(ReadOnlyTier { objects, is_shared: position.is_shared == Some(true), read_shared_object });
    store.attach_cold_tier(Arc::downgrade(&tier));
    tier
}

#[async_trait]
impl<R> ColdTier for ReadOnlyTier<R>
where
    R: Fn(ObjectName, Range<u64>) -> BoxFuture<'static, Result<Bytes, String>> + Send + Sync,
{
    fn is_shared(&self) -> bool {
        self.is_shared
    }

    async fn read_bytes(&self, object: &ObjectName, range: Range<u64>) -> Result<Bytes, ColdError> {
        if self.is_shared {
            return (self.read_shared_object)(object.clone(), range).await.map_err(|cause| {
                ColdError::Unavailable(format!("cannot read object {} of the archive: {cause}", object.path))
            });
        }
        // The first request would create a missing directory.
        if self.objects.is_unused() {
            return Err(ColdError::Unavailable(format!("object {} is not in the data directory", object.path)));
        }
        self.objects.read_range(object, range).await
    }

    async fn has_object(&self, _object: &ObjectName) -> Result<bool, StoreError> {
        Err(StoreError::Archive { reason: "a read-only store does not list objects".to_owned() })
    }

    fn decode_block(&self, bytes: &Bytes) -> Result<Vec<StoredRecord>, FormatError> {
        // An import computes the token digests again.
        BlockCodec::new(0).decode_block(bytes)
    }

    async fn handle_damage(&self, extent: &Extent, reason: String) -> DamageReport {
        DamageReport { kind: DamageKind::Archive, path: extent.object.path.clone(), reason, ranges: Vec::new() }
    }

    fn imports_robot(&self, _robot: RobotId) -> bool {
        false
    }

    fn needs_first_import(&self) -> bool {
        false
    }

    async fn import_catalog(&self, _restarted_robots: &[RobotId]) -> Result<(), StoreError> {
        Ok(())
    }
}
