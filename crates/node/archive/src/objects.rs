//! Requests to the object store.

mod links;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_format::{NANOSECONDS_PER_SECOND, ShardId, Timestamp};
use cbb_storage::cold::{Chunks, ColdError, Extent, ExtentId, ObjectName};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::links::{ObjectLinks, remove_links};
use crate::direct_upload::upload_directly;
use crate::stalled_objects::StalledObjects;
use crate::versions::VersionListing;
use crate::{ArchiveError, Backend};

/// A query's read is sent a second time after this delay, and the first reply wins.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Below the timeout of a query's call to a replica, so that the cause reaches the query.
const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// Replaces [`READ_TIMEOUT`] once the whole store has been silent that long, because one query makes many reads in turn.
const OUTAGE_READ_TIMEOUT: Duration = Duration::from_millis(250);
/// For the identity marker, which every write, deletion and listing reads first.
const MARKER_TIMEOUT: Duration = Duration::from_secs(15);
/// A read of a hung mount blocks its thread, also after its timeout.
const MAX_BLOCKED_MARKER_READS: usize = 32;
/// The same for all other reads. Host names are resolved on the same pool of 512 threads.
const MAX_BLOCKED_OBJECT_READS: usize = 128;
const READ_BACK_BYTES: usize = 8 << 20;
const MAX_CONCURRENT_READ_BACKS: usize = 4;
const SECTOR_BYTES: u64 = 512;
const VERSION_LISTING_DENIED: &str = "the credentials lack the permission `ListBucketVersions`";

/// The prefix of all objects with records.
pub(crate) const OBJECTS_PREFIX: &str = "objects";

pub(crate) const IDENTITY_PREFIX: &str = "identity";

pub(crate) fn get_shard_prefix(shard: ShardId) -> String {
    format!("{OBJECTS_PREFIX}/{shard}")
}

pub(crate) fn get_object_path(shard: ShardId, id: u64) -> String {
    format!("{}/{id:016x}", get_shard_prefix(shard))
}

pub(crate) fn get_parity_path(object_path: &str) -> String {
    object_path.replacen(OBJECTS_PREFIX, "parity", 1)
}

/// Returns the id that ends the path of an object with records.
pub(crate) fn parse_object_id(path: &str) -> Option<u64> {
    u64::from_str_radix(path.rsplit_once('/')?.1, 16).ok()
}

fn describe_failure(operation: &'static str, path: &str, error: impl ToString) -> ArchiveError {
    ArchiveError::Request { operation, path: path.to_owned(), reason: error.to_string() }
}

pub(crate) fn describe_denied_listing(path: &str) -> ArchiveError {
    describe_failure("list the versions of", path, VERSION_LISTING_DENIED)
}

/// Whether a bad sector below a directory has caused `error`.
fn has_media_error(error: &Error) -> bool {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |cause| cause.source());
    causes.any(|cause| cause.downcast_ref().is_some_and(cbb_platform::is_media_error))
}

/// The object store. A path is written again only to restore its original bytes.
///
/// Writes, deletions, listings and reports of a missing object fail unless the backend is the cluster's archive.
pub(crate) struct Objects {
    backend: Arc<Backend>,
    get_archive_id: Box<dyn Fn() -> Option<u64> + Send + Sync>,
    injected_read_delay: Duration,
    /// The versions that could not be read, so that reads go to the current one. A repair makes that intact.
    superseded_versions: Mutex<BTreeSet<ObjectName>>,
    marker_permits: Arc<Semaphore>,
    object_permits: Arc<Semaphore>,
    /// The start of the first read of the marker since the last reply within [`READ_TIMEOUT`]. That read is repeated every 2 s.
    silence_start: Mutex<Option<Instant>>,
    stalled_objects: StalledObjects,
    links: Option<Arc<ObjectLinks>>,
    link_directory: Option<PathBuf>,
    /// Grows with each step of a pass, an import or a scrub.
    pub progress_count: AtomicU64,
}

impl Objects {
    pub fn new(
        backend: Backend,
        get_archive_id: impl Fn() -> Option<u64> + Send + Sync + 'static,
        injected_read_delay: Duration,
    ) -> Self {
        Self {
            backend: backend.into(),
            get_archive_id: Box::new(get_archive_id),
            injected_read_delay,
            superseded_versions: Mutex::default(),
            marker_permits: Semaphore::new(MAX_BLOCKED_MARKER_READS).into(),
            object_permits: Semaphore::new(MAX_BLOCKED_OBJECT_READS).into(),
            silence_start: Mutex::default(),
            stalled_objects: StalledObjects::default(),
            links: None,
            link_directory: None,
            progress_count: AtomicU64::default(),
        }
    }

    /// Keeps hard links to the objects of a shared directory in `link_directory`.
    pub fn with_links(self, link_directory: Option<PathBuf>) -> Self {
        let object_directory = self.backend.get_file_path(OBJECTS_PREFIX).filter(|_| self.backend.is_shared());
        let links = object_directory
            .zip(link_directory.clone())
            .map(|(objects, links)| ObjectLinks::new(objects, links).into());
        Self { links, link_directory, ..self }
    }

    async fn run_on_links<T: Send + 'static>(&self, job: impl FnOnce(&ObjectLinks) -> T + Send + 'static) -> Option<T> {
        let links = self.links.clone()?;
        tokio::task::spawn_blocking(move || job(&links)).await.ok()
    }

    /// Brings the hard links up to date, unless the archive's marker is absent. A bucket has none.
    pub async fn update_links(&self) {
        let Some(id) = (self.get_archive_id)() else { return };
        let result = match (self.backend.get_file_path(&get_marker_path(id)), self.link_directory.clone()) {
            (Some(marker), _) => self.run_on_links(move |links| links.update_links(&marker)).await,
            (None, Some(directory)) if directory.exists() && self.check_location().await.is_ok() => {
                tokio::task::spawn_blocking(move || remove_links(&directory)).await.ok()
            }
            (None, _) => None,
        };
        if let Some(Err(error)) = result
            && error.kind() != std::io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot update the links to the archive's objects in the data directory");
        }
    }

    /// Whether this is a private directory that nothing has been written to.
    pub fn is_unused(&self) -> bool {
        self.backend.is_unused()
    }

    /// Fails unless the backend is shared, and has the marker of `archive_id`.
    pub async fn find_identity_marker(&self, archive_id: u64) -> Result<(), ArchiveError> {
        if !self.backend.is_shared() {
            let reason = "this node has neither `archive.directory` nor `[archive.s3]`; give it the other nodes' table";
            return Err(ArchiveError::Identity(reason.into()));
        }
        let path = get_marker_path(archive_id);
        let start = Instant::now();
        self.silence_start.lock().get_or_insert(start);
        let result = tokio::time::timeout(MARKER_TIMEOUT, self.read_marker(&path)).await;
        if start.elapsed() < READ_TIMEOUT {
            *self.silence_start.lock() = None;
        }
        match result.map_err(|_| describe_failure("read", &path, format!("no reply in {MARKER_TIMEOUT:?}")))? {
            Ok(()) => Ok(()),
            Err(Error::NotFound { .. }) => {
                Err(ArchiveError::Identity(format!("it lacks the marker {path}; check the mount or the bucket")))
            }
            Err(error) => Err(describe_failure("read", &path, error)),
        }
    }

    async fn read_marker(&self, path: &str) -> Result<(), Error> {
        let (backend, location) = (self.backend.clone(), Path::from(path));
        let read = async move { backend.get_store().await?.get(&location).await.map(drop) };
        self.limit_read(path, &self.marker_permits, read).await
    }

    /// Runs `read` of `path`. In a directory, it holds one of `permits` until its thread is free, even if it is cancelled.
    async fn limit_read<T: Send + 'static>(
        &self,
        path: &str,
        permits: &Arc<Semaphore>,
        read: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        if self.backend.get_file_path(path).is_none() {
            return read.await;
        }
        let permit = permits.clone().acquire_owned().await;
        tokio::spawn(read.inspect(|_| drop(permit))).await?
    }

    pub async fn write_identity_marker(&self, archive_id: u64) -> Result<(), ArchiveError> {
        self.backend.check_mount().await?;
        if let Some(Ok(true)) = self.run_on_links(ObjectLinks::is_unprotected_mount_point).await {
            let reason = "archive.directory is an empty directory of the root file system; check the mount, \
                          or create any file in the directory if it is meant to be on that disk";
            return Err(ArchiveError::Identity(reason.into()));
        }
        self.upload(get_marker_path(archive_id), PutPayload::new()).await.map(drop)
    }

    /// Fails if the cluster has adopted an archive, and the backend is not that one now.
    pub async fn check_location(&self) -> Result<(), ArchiveError> {
        match (self.get_archive_id)() {
            Some(id) => self.find_identity_marker(id).await,
            None => Ok(()),
        }
    }

    /// Starts [`Objects::check_location`] every `interval`, and returns the first result. A request that was sent
    /// during an outage can stay unanswered after it.
    pub async fn poll_location(&self, interval: Duration) -> Result<(), ArchiveError> {
        let mut checks = stream::FuturesUnordered::new();
        loop {
            checks.push(self.check_location());
            if let Ok(Some(result)) = tokio::time::timeout(interval, checks.next()).await {
                return result;
            }
        }
    }

    /// Like [`Objects::check_location`], and also fails for a shared archive that the cluster has not adopted.
    pub async fn check_write_access(&self) -> Result<(), ArchiveError> {
        if self.backend.is_shared() && (self.get_archive_id)().is_none() {
            return Err(ArchiveError::Unconfirmed("the nodes have not confirmed it".into()));
        }
        self.check_location().await?;
        self.progress_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    /// Makes [`Objects::resolve_version`] return the current version of `object`.
    pub fn prefer_current_version(&self, object: &ObjectName) {
        self.superseded_versions.lock().insert(object.clone());
    }

    /// Returns the version that has the bytes of `object`.
    fn resolve_version(&self, object: &ObjectName) -> ObjectName {
        let is_superseded = self.superseded_versions.lock().contains(object);
        if is_superseded { ObjectName::new_current(&object.path) } else { object.clone() }
    }

    async fn get_version(&self, object: &ObjectName, options: GetOptions) -> Result<(ObjectMeta, Bytes), Error> {
        if !self.injected_read_delay.is_zero() {
            tokio::time::sleep(self.injected_read_delay).await;
        }
        let (is_head, version) = (options.head, object.version.clone());
        let (backend, path) = (self.backend.clone(), Path::from(object.path.as_str()));
        let read = async move {
            let result = backend.get_store().await?.get_opts(&path, GetOptions { version, ..options }).await?;
            Ok((result.meta.clone(), if is_head { Bytes::new() } else { result.bytes().await? }))
        };
        self.limit_read(&object.path, &self.object_permits, read).await
    }

    /// Reads `object`, or else its current version, whose bytes the reader verifies like any others. A copy
    /// of the archive has other version ids, and stores refuse an unknown one with different statuses.
    async fn get(&self, object: &ObjectName, options: GetOptions) -> Result<(ObjectMeta, Bytes), Error> {
        match self.get_version(object, options.clone()).await {
            Err(_) if object.version.is_some() => {
                let reply = self.get_version(&ObjectName::new_current(&object.path), options).await?;
                if reply.0.version != object.version {
                    self.prefer_current_version(object);
                }
                Ok(reply)
            }
            result => result,
        }
    }

    async fn get_range(&self, object: &ObjectName, range: Range<u64>) -> Result<Bytes, Error> {
        let options = GetOptions::new().with_range(Some(range));
        Ok(self.get(object, options).await?.1)
    }

    /// Returns the length and the version of `object`, or nothing if it does not exist.
    async fn get_metadata(&self, object: &ObjectName) -> Result<Option<ObjectMeta>, ArchiveError> {
        match self.get(object, GetOptions::new().with_head(true)).await {
            Ok((metadata, _)) => Ok(Some(metadata)),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(describe_failure("find", &object.path, error)),
        }
    }

    /// Whether `object` or its current version exists in the backend, whichever archive that is.
    pub async fn has_object(&self, object: &ObjectName) -> Result<bool, ArchiveError> {
        Ok(self.get_metadata(object).await?.is_some())
    }

    /// As [`Objects::has_object`], for the current version of `path`.
    pub async fn has_path(&self, path: &str) -> Result<bool, ArchiveError> {
        self.has_object(&ObjectName::new_current(path)).await
    }

    /// Like [`Objects::has_object`], and fails if the object is absent from a backend that is not the cluster's archive.
    pub async fn confirm_object(&self, object: &ObjectName) -> Result<bool, ArchiveError> {
        if self.has_object(object).await? { Ok(true) } else { self.check_location().await.map(|()| false) }
    }

    async fn upload(&self, path: String, payload: PutPayload) -> Result<ObjectName, ArchiveError> {
        let result = async { self.backend.get_store().await?.put(&Path::from(path.as_str()), payload).await }.await;
        let version = result.map_err(|error| describe_failure("upload", &path, error))?.version;
        Ok(ObjectName { path, version })
    }

    /// Uploads `bytes` in one request, which either creates the whole object or nothing, and
    /// returns only after it has read back the same bytes.
    pub async fn write_verified(&self, path: String, bytes: impl Into<Chunks>) -> Result<ObjectName, ArchiveError> {
        let bytes = &bytes.into();
        self.check_write_access().await?;
        if let Some(file_path) = self.backend.get_file_path(&path) {
            let bytes = bytes.clone();
            let result = tokio::task::spawn_blocking(move || upload_directly(&file_path, &bytes)).await;
            if result
                .unwrap_or_else(|error| Err(error.into()))
                .map_err(|error| describe_failure("upload", &path, error))?
            {
                return self.check_location().await.map(|()| ObjectName { path, version: None });
            }
        }
        let object = self.upload(path, PutPayload::from_iter(bytes.iter().cloned())).await?;
        let compare = |start: usize| {
            let (object, end) = (&object, bytes.get_length().min(start + READ_BACK_BYTES));
            async move {
                match self.get_range(object, start as u64..end as u64).await {
                    Ok(actual) if bytes.matches_range(start..end, &actual) => Ok(()),
                    Ok(_) => Err(format!("the bytes from offset={start} differ from the upload")),
                    Err(error) => Err(error.to_string()),
                }
            }
        };
        let starts = stream::iter((0..bytes.get_length()).step_by(READ_BACK_BYTES));
        match starts.map(compare).buffered(MAX_CONCURRENT_READ_BACKS).try_collect().await {
            // The directory may have been unmounted since the first check.
            Ok(()) => self.check_location().await.map(|()| object),
            Err(reason) => Err(describe_failure("read back", &object.path, reason)),
        }
    }

    /// Reads exactly `range`, for a caller that waits.
    pub async fn read_range(&self, object: &ObjectName, range: Range<u64>) -> Result<Bytes, ColdError> {
        let object = &self.resolve_version(object);
        let describe = |reason: String| describe_failure("read", &object.path, reason).to_string();
        let read_twice = async {
            let hedge = async {
                tokio::time::sleep(HEDGE_DELAY).await;
                self.get_range(object, range.clone()).await
            };
            let result = tokio::select! {
                biased;
                result = self.get_range(object, range.clone()) => result,
                result = hedge => result,
            };
            let is_bad_sector = result.as_ref().is_err_and(has_media_error);
            let reason = match result {
                Ok(bytes) if bytes.len() as u64 == range.end - range.start => return Ok(bytes),
                Ok(bytes) => format!("the reply has {} bytes for {range:?}", bytes.len()),
                Err(error) => error.to_string(),
            };
            // Stores refuse a range past the end with an error that the library does not classify.
            Err(match self.get_metadata(object).await {
                Ok(None) => match self.check_location().await {
                    Ok(()) => ColdError::Damaged("the object is missing".into()),
                    Err(error) => {
                        let (path, range) = (object.path.clone(), range.clone());
                        let bytes = self.run_on_links(move |links| links.read_hidden_range(&path, range)).await;
                        return bytes.flatten().ok_or_else(|| ColdError::Unavailable(error.to_string()));
                    }
                },
                Ok(Some(ObjectMeta { size, .. })) if size < range.end => {
                    ColdError::Damaged(format!("the object is truncated to {size} bytes"))
                }
                Ok(Some(_)) if is_bad_sector => ColdError::Damaged(reason),
                _ => ColdError::Unavailable(describe(reason)),
            })
        };
        let is_hung = self.silence_start.lock().is_some_and(|start| start.elapsed() >= READ_TIMEOUT);
        let timeout = if is_hung { OUTAGE_READ_TIMEOUT } else { READ_TIMEOUT };
        let read = read_twice.inspect(|_| *self.silence_start.lock() = None);
        let result = self.stalled_objects.run_read(&object.path, timeout, read).await;
        result.unwrap_or_else(|reason| Err(ColdError::Unavailable(describe(reason))))
    }

    /// Reads all of exactly the version `object`, and returns whether it had a bad sector. A missing one counts as damaged.
    pub async fn read_version(&self, object: &ObjectName) -> Result<(Bytes, bool), ArchiveError> {
        match self.get_version(object, GetOptions::new()).await {
            Ok((_, bytes)) => {
                self.progress_count.fetch_add(1, Ordering::Relaxed);
                Ok((bytes, false))
            }
            Err(Error::NotFound { .. }) => {
                self.check_location().await?;
                Err(ArchiveError::Damaged { path: object.path.clone(), reason: "it is missing".into() })
            }
            Err(error) if has_media_error(&error) => Ok((self.salvage(object).await?, true)),
            Err(error) => Err(describe_failure("read", &object.path, error)),
        }
    }

    /// Reads the current version of `path`. A missing one counts as damaged.
    pub async fn read(&self, path: &str) -> Result<Bytes, ArchiveError> {
        Ok(self.read_version(&ObjectName::new_current(path)).await?.0)
    }

    /// Returns the newest noncurrent version of `path` that `decode` does not call damaged, with its encoding.
    pub async fn read_noncurrent<T, F: Future<Output = Result<T, ArchiveError>>>(
        &self,
        path: &str,
        decode: impl Fn(Bytes) -> F,
    ) -> Result<Option<(T, Bytes)>, ArchiveError> {
        for version in self.list_noncurrent_versions(path).await?.unwrap_or_default() {
            let read = async {
                let (bytes, _) = self.read_version(&version).await?;
                Ok((decode(bytes.clone()).await?, bytes))
            };
            match read.await {
                Err(ArchiveError::Damaged { .. }) => {}
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    /// As [`crate::versions::VersionLister::list_versions`], for any backend.
    async fn list_versions(&self, prefix: &str, start: Option<&str>) -> Result<Option<VersionListing>, ArchiveError> {
        let Some(lister) = self.backend.get_version_lister() else { return Ok(Some(VersionListing::default())) };
        let result = lister.list_versions(prefix, start).await;
        result.map_err(|error| describe_failure("list the versions of", prefix, format!("{error:#}")))
    }

    /// Returns the noncurrent versions of `path`, newest first, unless the store refuses to list them.
    pub async fn list_noncurrent_versions(&self, path: &str) -> Result<Option<Vec<ObjectName>>, ArchiveError> {
        let versions = self.list_versions(path, None).await?;
        Ok(versions.map(|versions| versions.noncurrent.into_iter().filter(|version| version.path == path).collect()))
    }

    /// Like [`Objects::list`], for the paths with a noncurrent version. A deleted file has only those.
    pub async fn list_noncurrent_paths(&self, prefix: &str, start: Option<&str>) -> Result<Vec<String>, ArchiveError> {
        let start = start.map(|start| format!("{prefix}/{start}"));
        let versions = self.list_versions(&format!("{prefix}/"), start.as_deref()).await?;
        Ok(versions.into_iter().flat_map(|version| version.noncurrent).map(|version| version.path).collect())
    }

    /// Returns the number of noncurrent versions below `prefix`, unless the store refuses to list them.
    pub async fn count_noncurrent_versions(&self, prefix: &str) -> Result<Option<usize>, ArchiveError> {
        let Some(listing) = self.list_versions(&format!("{prefix}/"), None).await? else { return Ok(None) };
        // A bucket without versioning lists each current object with the id `null`.
        let is_current =
            |name: &&ObjectName| name.version.as_deref() == Some("null") && listing.current.contains_key(&name.path);
        Ok(Some(listing.noncurrent.iter().filter(|version| !is_current(version)).count()))
    }

    /// Returns the number of delete markers in the first page of the versions below `prefix`.
    pub async fn count_first_deletions(&self, prefix: &str) -> Result<usize, ArchiveError> {
        let Some(lister) = self.backend.get_version_lister() else { return Ok(0) };
        let result = lister.count_first_deletions(&format!("{prefix}/")).await;
        result.map_err(|error| describe_failure("list the versions of", prefix, format!("{error:#}")))
    }

    /// Whether the store can keep delete markers.
    pub fn can_have_versions(&self) -> bool {
        self.backend.get_version_lister().is_some()
    }

    /// Whether the archive's marker has a version.
    pub async fn is_versioned(&self) -> Result<bool, ArchiveError> {
        let Some(path) = (self.get_archive_id)().map(get_marker_path) else { return Ok(false) };
        Ok(self.get_metadata(&ObjectName::new_current(&path)).await?.is_some_and(|metadata| metadata.version.is_some()))
    }

    /// Fails if the bucket is versioned, and refuses to list the versions.
    pub async fn check_version_listing(&self) -> Result<(), ArchiveError> {
        let Some(path) = (self.get_archive_id)().map(get_marker_path) else { return Ok(()) };
        if self.is_versioned().await? && self.list_noncurrent_versions(&path).await?.is_none() {
            return Err(describe_denied_listing(&path));
        }
        Ok(())
    }

    /// Writes the identity marker again if a delete marker hides it, and returns its path then.
    pub async fn undelete_identity_marker(&self) -> Result<Option<String>, ArchiveError> {
        let Some(id) = (self.get_archive_id)() else { return Ok(None) };
        let path = get_marker_path(id);
        if !matches!(self.find_identity_marker(id).await, Err(ArchiveError::Identity(_)))
            || self.list_noncurrent_versions(&path).await?.is_none_or(|versions| versions.is_empty())
        {
            return Ok(None);
        }
        self.write_identity_marker(id).await.map(|()| Some(path))
    }

    /// Reads a file of a directory by bisection, with zeros for the sectors that the disk has lost.
    async fn salvage(&self, object: &ObjectName) -> Result<Bytes, ArchiveError> {
        let length = self.get_metadata(object).await?.map_or(0, |metadata| metadata.size);
        let (mut bytes, mut ranges) = (vec![0; length as usize], Vec::from_iter(Some(0..length)));
        while let Some(Range { start, end }) = ranges.pop() {
            match self.get_range(object, start..end).await {
                Ok(piece) => bytes[start as usize..].iter_mut().zip(piece).for_each(|(byte, value)| *byte = value),
                Err(error) if !has_media_error(&error) => return Err(describe_failure("read", &object.path, error)),
                Err(_) if end - start <= SECTOR_BYTES => {}
                Err(_) => {
                    let middle = start.midpoint(end).next_multiple_of(SECTOR_BYTES);
                    ranges.extend([start..middle, middle..end]);
                }
            }
        }
        // A network file system also fails in this way during an outage.
        self.check_location().await.map(|()| bytes.into())
    }

    /// Returns the paths below `prefix`, or those that sort after `prefix/start`, from all pages, in order.
    pub async fn list(&self, prefix: &str, start: Option<&str>) -> Result<Vec<String>, ArchiveError> {
        self.check_location().await?;
        Ok(self.list_unchecked(prefix, start).await?.into_keys().collect())
    }

    /// Returns the paths below `prefix` that were written before `cutoff`, by the store's clock.
    pub async fn list_modified_before(&self, prefix: &str, cutoff: Timestamp) -> Result<Vec<String>, ArchiveError> {
        self.check_location().await?;
        let times = self.list_unchecked(prefix, None).await?.into_iter();
        Ok(times
            .filter(|(_, modified_s)| *modified_s < cutoff / NANOSECONDS_PER_SECOND)
            .map(|(path, _)| path)
            .collect())
    }

    /// Like [`Objects::list`], with each time of modification in seconds, and for whichever archive the backend is.
    pub async fn list_unchecked(
        &self,
        prefix: &str,
        start: Option<&str>,
    ) -> Result<BTreeMap<String, i64>, ArchiveError> {
        let (prefix_path, mut times) = (Path::from(prefix), BTreeMap::<String, i64>::new());
        let store = self.backend.get_store().await.map_err(|error| describe_failure("list", prefix, error))?;
        // SeaweedFS lists nothing after an offset that names the directory itself.
        let mut listing = match start {
            Some(start) => store.list_with_offset(Some(&prefix_path), &Path::from(format!("{prefix}/{start}"))),
            None => store.list(Some(&prefix_path)),
        };
        while let Some(object) = listing.try_next().await.map_err(|error| describe_failure("list", prefix, error))? {
            times.insert(object.location.into(), object.last_modified.timestamp());
        }
        // SeaweedFS calls a page with delete markers the last one, but pages its listing of versions correctly.
        let last_path = times.keys().next_back().cloned().or(start.map(|start| format!("{prefix}/{start}")));
        let remainder = self.list_versions(&format!("{prefix}/"), last_path.as_deref()).await?;
        times.extend(remainder.unwrap_or_default().current);
        Ok(times)
    }

    /// Returns the names of the directories directly below `prefix`.
    pub async fn list_directories(&self, prefix: &str) -> Result<Vec<String>, ArchiveError> {
        self.check_location().await?;
        let listing =
            async { self.backend.get_store().await?.list_with_delimiter(Some(&Path::from(prefix))).await }.await;
        let directories = listing.map_err(|error| describe_failure("list", prefix, error))?.common_prefixes;
        Ok(directories.iter().filter_map(Path::filename).map(str::to_owned).collect())
    }

    /// Deletes an object. A versioned bucket keeps it until its lifecycle rule removes the version.
    pub async fn delete(&self, path: &str) -> Result<(), ArchiveError> {
        self.check_write_access().await?;
        self.backend.delete_partial_upload(path).await.map_err(|error| describe_failure("delete", path, error))?;
        match async { self.backend.get_store().await?.delete(&Path::from(path)).await }.await {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(describe_failure("delete", path, error)),
        }
    }
}

pub(crate) fn get_marker_path(archive_id: u64) -> String {
    format!("{IDENTITY_PREFIX}/{archive_id:016x}")
}

pub(crate) fn get_extent_id(extent: &Extent) -> ExtentId {
    (parse_object_id(&extent.object.path).unwrap_or_default(), extent.get_offset())
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    #[tokio::test]
    async fn cancelled_reads_of_a_hung_directory_leave_blocking_threads_free() {
        let directory = tempfile::tempdir().unwrap();
        let objects = Objects::new(Backend::new_directory(directory.path(), "fleet"), || Some(1), Duration::ZERO);
        objects.write_identity_marker(1).await.unwrap();
        let intact_object = objects.upload("intact".into(), "data".into()).await.unwrap();
        // Opening a named pipe blocks until it has a writer.
        let (hung_object, pipe_path) = (ObjectName::new_current("hung"), directory.path().join("fleet/hung"));
        assert!(std::process::Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
        for _ in 0..600 {
            assert!(objects.read_range(&hung_object, 0..4).now_or_never().is_none());
            tokio::task::yield_now().await;
        }
        let result = objects.check_location().await;

        // The runtime waits for its threads at the end of the test, so the writer must stay open.
        std::mem::forget(std::fs::File::options().read(true).write(true).open(pipe_path).unwrap());
        result.unwrap();
        assert_eq!(objects.read_range(&intact_object, 0..4).await.unwrap(), "data");
    }

    /// Returns a store, its object, and a function that sets the delay of its reads in seconds.
    async fn create_throttled_store() -> (Objects, ObjectName, impl Fn(u64)) {
        let store = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let objects = Objects::new(Backend::new_shared(store.clone(), "fleet"), || Some(1), Duration::ZERO);
        objects.write_identity_marker(1).await.unwrap();
        let object = objects.upload("object".into(), "data".into()).await.unwrap();
        (objects, object, move |seconds| {
            store.config_mut(|store| store.wait_get_per_call = Duration::from_secs(seconds))
        })
    }

    #[tokio::test(start_paused = true)]
    async fn reads_fail_quickly_while_the_marker_replies_after_their_timeout() {
        let (objects, object, set_delay) = create_throttled_store().await;
        set_delay(10);
        objects.check_location().await.unwrap();
        let start = Instant::now();
        objects.read_range(&object, 0..4).await.unwrap_err();
        assert!(start.elapsed() < HEDGE_DELAY);
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_reads_of_a_hung_object_share_one_timeout_and_affect_no_other() {
        let (objects, object, set_delay) = create_throttled_store().await;
        let other_object = objects.upload("other".into(), "data".into()).await.unwrap();
        set_delay(900);
        let start = Instant::now();
        for _ in 0..5 {
            objects.read_range(&object, 0..4).await.unwrap_err();
        }
        assert!(start.elapsed() < 2 * READ_TIMEOUT);
        set_delay(crate::stalled_objects::LIMIT_DURATION.as_secs());
        assert_eq!(objects.read_range(&other_object, 0..4).await.unwrap(), "data");
        // A read that its caller cancels early shows no stall.
        tokio::time::timeout(HEDGE_DELAY, objects.read_range(&object, 0..4)).await.unwrap_err();
        assert_eq!(objects.read_range(&object, 0..4).await.unwrap(), "data");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "each hung object took its own timeout")]
    async fn known_issue_reads_of_several_hung_objects_wait_in_turn() {
        let (objects, _, set_delay) = create_throttled_store().await;
        let start = Instant::now();
        for path in ["first", "second", "third"] {
            let object = objects.upload(path.into(), "data".into()).await.unwrap();
            set_delay(0);
            objects.check_location().await.unwrap();
            set_delay(900);
            objects.read_range(&object, 0..4).await.unwrap_err();
        }
        assert!(start.elapsed() < 2 * READ_TIMEOUT, "each hung object took its own timeout");
    }

    #[tokio::test(start_paused = true)]
    async fn retry_succeeds_if_the_store_lost_only_the_earlier_requests() {
        let (objects, object, set_delay) = create_throttled_store().await;
        set_delay(900);
        objects.read_range(&object, 0..4).await.unwrap_err();
        for delay_seconds in [1, 5] {
            set_delay(delay_seconds);
            assert_eq!(objects.read_range(&object, 0..4).await.unwrap(), "data");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn unanswered_read_of_the_marker_does_not_prolong_an_outage() {
        let (objects, object, set_delay) = create_throttled_store().await;
        set_delay(900);
        let read_after_outage = async {
            tokio::time::sleep(READ_TIMEOUT).await;
            set_delay(1);
            tokio::time::sleep(Duration::from_secs(4)).await;
            objects.read_range(&object, 0..4).await
        };
        let (_, result) = tokio::join!(objects.poll_location(Duration::from_secs(2)), read_after_outage);
        assert_eq!(result.unwrap(), "data");
    }

    #[tokio::test(start_paused = true)]
    async fn reads_fail_quickly_only_while_the_store_is_silent() {
        let (objects, object, set_delay) = create_throttled_store().await;
        set_delay(900);
        objects.check_location().await.unwrap_err();
        let start = Instant::now();
        assert!(matches!(objects.read_range(&object, 0..4).await, Err(ColdError::Unavailable(_))));
        assert!(start.elapsed() < HEDGE_DELAY);

        set_delay(5);
        objects.check_location().await.unwrap();
        assert_eq!(objects.read_range(&object, 0..4).await.unwrap(), "data");
    }
}
