//! Objects that other programs read, and that can be built again. They have no envelope, and are replaced in place.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;

use crate::objects::Objects;
use crate::series::{DELETIONS_PER_CHECK, Series};
use crate::{ArchiveError, Backend};

const MAX_CONCURRENT_DELETIONS: usize = 16;

/// Reads and writes plain objects in a shared archive. A path is used as it is, without further escaping.
pub struct PlainObjects {
    backend: Backend,
    objects: Objects,
    /// Each directory of temporary files, and the number of those since the last check for a rotation.
    temporary_series: Mutex<BTreeMap<String, (Arc<Series>, usize)>>,
}

impl PlainObjects {
    /// `get_archive_id` is [`crate::Cluster::get_archive_id`]. Returns nothing for a node's own disk.
    pub fn new(backend: Backend, get_archive_id: impl Fn() -> Option<u64> + Send + Sync + 'static) -> Option<Self> {
        backend.is_shared().then(|| Self {
            objects: Objects::new(backend.clone(), get_archive_id, Default::default()),
            backend,
            temporary_series: Mutex::default(),
        })
    }

    /// Runs `request` on `path`, once the store is known to be the cluster's archive.
    async fn send_request<T, F: Future<Output = Result<T, Error>>>(
        &self,
        operation: &'static str,
        path: &str,
        request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<T, ArchiveError> {
        self.objects.check_write_access().await?;
        let result = async { request(self.backend.get_store().await?.clone(), Path::parse(path)?).await }.await;
        result.map_err(|error| ArchiveError::Request { operation, path: path.to_owned(), reason: error.to_string() })
    }

    /// Returns the object at `path`, if there is one.
    pub async fn read(&self, path: &str) -> Result<Option<Bytes>, ArchiveError> {
        let read = |store: Arc<dyn ObjectStore>, path: Path| async move {
            match store.get(&path).await {
                Err(Error::NotFound { .. }) => Ok(None),
                result => result?.bytes().await.map(Some),
            }
        };
        self.send_request("read", path, read).await
    }

    /// Replaces the object at `path` atomically.
    pub async fn write(&self, path: &str, bytes: Vec<u8>) -> Result<(), ArchiveError> {
        self.send_request("upload", path, |store, path| async move { store.put(&path, bytes.into()).await.map(drop) })
            .await
    }

    /// Returns the series of `directory` after counting `new_count` files, and the number of files since its last check.
    fn count_temporary_files(&self, directory: &str, new_count: usize) -> (Arc<Series>, usize) {
        let mut all_series = self.temporary_series.lock();
        let create = || (Arc::new(Series::new(directory)), DELETIONS_PER_CHECK);
        let (series, file_count) = all_series.entry(directory.to_owned()).or_insert_with(create);
        *file_count += new_count;
        (series.clone(), *file_count)
    }

    /// Writes a file that is soon renamed or deleted, and returns its path. `directory` must need no escaping.
    pub async fn write_temporary(&self, directory: &str, name: &str, bytes: Vec<u8>) -> Result<String, ArchiveError> {
        self.count_temporary_files(directory, 1).0.write_file(&self.objects, name, bytes.into()).await
    }

    /// Deletes every file that [`Self::write_temporary`] has written to `directory`.
    pub async fn delete_temporaries(&self, directory: &str) -> Result<(), ArchiveError> {
        let (series, file_count) = self.count_temporary_files(directory, 0);
        for path in series.list_paths(&self.objects, 0).await? {
            self.objects.delete(&path).await?;
        }
        if file_count >= DELETIONS_PER_CHECK && self.objects.can_have_versions() {
            series.rotate_if_due(&self.objects, 0).await?;
            self.temporary_series.lock().insert(directory.to_owned(), (series, 0));
        }
        Ok(())
    }

    /// Replaces the object at `path` atomically by the one at `source_path`. It fails if that one does not exist.
    pub async fn rename(&self, source_path: &str, path: &str) -> Result<(), ArchiveError> {
        let rename =
            |store: Arc<dyn ObjectStore>, path| async move { store.rename(&Path::parse(source_path)?, &path).await };
        self.send_request("rename an object to", path, rename).await
    }

    /// Deletes the object at `path`, if there is one.
    pub async fn delete(&self, path: &str) -> Result<(), ArchiveError> {
        let delete = |store: Arc<dyn ObjectStore>, path: Path| async move {
            match store.delete(&path).await {
                Err(Error::NotFound { .. }) => Ok(()),
                result => result,
            }
        };
        self.send_request("delete", path, delete).await
    }

    /// Returns the path and the size of each object below `prefix`.
    pub async fn list(&self, prefix: &str) -> Result<Vec<(String, u64)>, ArchiveError> {
        let list = |store: Arc<dyn ObjectStore>, prefix: Path| {
            store.list(Some(&prefix)).map_ok(|object| (object.location.to_string(), object.size)).try_collect()
        };
        self.send_request("list", prefix, list).await
    }

    /// Whether the store keeps the noncurrent versions of deleted and replaced objects.
    pub async fn is_versioned(&self) -> Result<bool, ArchiveError> {
        self.objects.is_versioned().await
    }

    /// Returns the number of noncurrent versions below `prefix`, unless the store refuses to list them.
    pub async fn count_noncurrent_versions(&self, prefix: &str) -> Result<Option<usize>, ArchiveError> {
        self.objects.count_noncurrent_versions(prefix).await
    }

    /// Deletes every object below `prefix`.
    pub async fn delete_prefix(&self, prefix: &str) -> Result<(), ArchiveError> {
        let deletions = Vec::from_iter(
            self.list(prefix).await?.into_iter().map(|(path, _)| async move { self.delete(&path).await }),
        );
        futures::stream::iter(deletions).buffer_unordered(MAX_CONCURRENT_DELETIONS).try_collect().await
    }
}
