//! Objects that hold secrets. Each is a format version, a nonce, and its zstd frame in AES-256-GCM.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use cbb_platform::{Platform, WorkClass};

use crate::objects::Objects;
use crate::series::{DELETIONS_PER_CHECK, Series, get_original_path};
use crate::{ArchiveError, Backend};

/// The version of an object whose contents have had only one format.
const FIRST_VERSION: u8 = 2;
const MIRROR_ID: u64 = 0;
/// The directories that are a [`Series`]: the markers of positions, and the copies of the control state.
const SERIES_DIRECTORIES: [&str; 2] = ["positions", "control"];
const ROTATION_RETRY_DELAY: Duration = Duration::from_secs(5);

/// A series, and the state of its rotations in this process.
struct RotatedSeries {
    series: Series,
    /// The deletions since the last check.
    deletion_count: AtomicUsize,
    rotation_lock: Arc<tokio::sync::Mutex<()>>,
}

/// Returns the associated data of an object. Later versions authenticate their number too.
fn create_aad(path: &str, version: u8) -> Aad<Vec<u8>> {
    let path = get_original_path(path);
    Aad::from([path.as_bytes(), if version == FIRST_VERSION { &[] } else { std::slice::from_ref(&version) }].concat())
}

/// Reads and writes encrypted objects in a shared archive. An object is valid only at its own path, in any generation.
pub struct EncryptedObjects {
    platform: Platform,
    objects: Arc<Objects>,
    series: [Arc<RotatedSeries>; 2],
    key: Arc<LessSafeKey>,
}

impl EncryptedObjects {
    /// Derives the key from `secret`. `get_archive_id` is [`crate::Cluster::get_archive_id`].
    /// Returns nothing for a node's own disk.
    pub fn new(
        platform: Platform,
        backend: Backend,
        secret: &[u8; 32],
        get_archive_id: impl Fn() -> Option<u64> + Send + Sync + 'static,
    ) -> Option<Self> {
        let key = cbb_crypto::sha256(&[b"cbb archive encryption key v1\0", secret]);
        let key = Arc::new(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key.0).expect("a digest has 32 bytes")));
        let is_shared = backend.is_shared();
        let objects = Arc::new(Objects::new(backend, get_archive_id, Default::default()));
        let series = SERIES_DIRECTORIES.map(|directory| {
            let (series, deletion_count) = (Series::new(directory), DELETIONS_PER_CHECK.into());
            Arc::new(RotatedSeries { series, deletion_count, rotation_lock: Arc::default() })
        });
        is_shared.then_some(Self { platform, objects, series, key })
    }

    /// Like [`Self::new`], for a second store. No cluster adopts that, so its marker has a fixed id.
    pub fn new_mirror(platform: Platform, backend: Backend, secret: &[u8; 32]) -> Option<Self> {
        Self::new(platform, backend, secret, || Some(MIRROR_ID))
    }

    /// Writes the marker of a mirror, unless the store has it.
    pub async fn create_identity_marker(&self) -> Result<(), ArchiveError> {
        match self.objects.check_location().await {
            Err(ArchiveError::Identity(_)) => self.objects.write_identity_marker(MIRROR_ID).await,
            result => result,
        }
    }

    /// Writes `contents` to `path` and reads it back. Returns the size of the object.
    pub async fn write(&self, path: String, contents: Vec<u8>) -> Result<usize, ArchiveError> {
        self.write_with_version(path, FIRST_VERSION, contents).await
    }

    /// As [`Self::write`], for `contents` of the format `version`.
    pub async fn write_with_version(
        &self,
        path: String,
        version: u8,
        contents: Vec<u8>,
    ) -> Result<usize, ArchiveError> {
        let (key, aad, nonce) = (self.key.clone(), create_aad(&path, version), self.platform.generate_random());
        let encrypt = move || {
            let mut body = zstd::encode_all(&contents[..], 0).expect("compression to a Vec cannot fail");
            let result = key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), aad, &mut body);
            result.expect("an object is smaller than 64 GiB");
            [&[version][..], &nonce, &body].concat()
        };
        let bytes = self.platform.run_blocking(WorkClass::Repair, encrypt).await;
        let byte_count = bytes.len();
        match self.find_series_file(&path) {
            Some((series, name)) => drop(series.series.write_file(&self.objects, name, bytes.into()).await?),
            None => drop(self.objects.write_verified(path, bytes).await?),
        }
        Ok(byte_count)
    }

    /// Returns the contents of `path`, or nothing if every version is missing or not authentic. It makes a noncurrent
    /// version current again, so that no lifecycle rule removes it.
    pub async fn read(&self, path: &str) -> Result<Option<Vec<u8>>, ArchiveError> {
        Ok(self.read_with_version(path).await?.map(|(_, contents)| contents))
    }

    /// As [`Self::read`], with the format version of the contents.
    pub async fn read_with_version(&self, path: &str) -> Result<Option<(u8, Vec<u8>)>, ArchiveError> {
        match async { self.decrypt(path, self.objects.read(path).await?).await }.await {
            Err(ArchiveError::Damaged { .. }) => {}
            result => return result.map(Some),
        }
        let Some((contents, bytes)) = self.objects.read_noncurrent(path, |bytes| self.decrypt(path, bytes)).await?
        else {
            return Ok(None);
        };
        match self.objects.write_verified(path.to_owned(), bytes).await {
            // A state from before the archive's adoption may read, but not write.
            Ok(_) | Err(ArchiveError::Unconfirmed(_)) => Ok(Some(contents)),
            Err(error) => Err(error),
        }
    }

    async fn decrypt(&self, path: &str, bytes: Bytes) -> Result<(u8, Vec<u8>), ArchiveError> {
        let (key, owned_path) = (self.key.clone(), path.to_owned());
        let decrypt = move || {
            let (&version, bytes) = bytes.split_first()?;
            let (nonce, body) = bytes.split_first_chunk::<NONCE_LEN>()?;
            let (aad, mut body) = (create_aad(&owned_path, version), body.to_vec());
            let frame = key.open_in_place(Nonce::assume_unique_for_key(*nonce), aad, &mut body).ok()?;
            Some((version, zstd::decode_all(&*frame).ok()?))
        };
        let contents = self.platform.run_blocking(WorkClass::Repair, decrypt).await;
        contents.ok_or_else(|| ArchiveError::Damaged { path: path.to_owned(), reason: "it is not authentic".into() })
    }

    /// Returns the paths below `prefix`, including those behind a delete marker, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>, ArchiveError> {
        let mut paths = BTreeSet::from_iter(self.objects.list(prefix, None).await?);
        paths.extend(self.objects.list_noncurrent_paths(prefix, None).await?);
        Ok(Vec::from_iter(paths))
    }

    /// Like [`EncryptedObjects::list`], for a directory whose older objects are deleted on purpose. Of the deleted
    /// markers or copies of the control state, it returns at most `deleted_count`, whose names sort after all others.
    pub async fn list_series(&self, prefix: &str, deleted_count: usize) -> Result<Vec<String>, ArchiveError> {
        let Some(series) = self.find_series(prefix) else { return self.objects.list(prefix, None).await };
        self.start_rotation(series, deleted_count);
        series.series.list_paths(&self.objects, deleted_count).await
    }

    fn find_series(&self, directory: &str) -> Option<&Arc<RotatedSeries>> {
        self.series.iter().find(|series| series.series.get_directory() == directory)
    }

    /// Returns the series of the file at `path`, and the file's name.
    fn find_series_file<'a>(&self, path: &'a str) -> Option<(&Arc<RotatedSeries>, &'a str)> {
        let (directory, name) = path.rsplit_once('/')?;
        Some((self.find_series(directory)?, name))
    }

    /// Rotates `series` as often as is due. That is a task of its own, because the first rotation in a bucket that an
    /// earlier release has filled can outlast the timeout of any listing.
    fn start_rotation(&self, series: &Arc<RotatedSeries>, deleted_count: usize) {
        let deletion_count = series.deletion_count.load(Ordering::Relaxed);
        if deletion_count < DELETIONS_PER_CHECK || !self.objects.can_have_versions() {
            return;
        }
        let Ok(guard) = series.rotation_lock.clone().try_lock_owned() else { return };
        let (series, objects) = (series.clone(), self.objects.clone());
        tokio::spawn(async move {
            let result = async {
                while series.series.rotate_if_due(&objects, deleted_count).await? {}
                Ok::<_, ArchiveError>(series.deletion_count.fetch_sub(deletion_count, Ordering::Relaxed))
            };
            if let Err(error) = result.await {
                tracing::warn!(%error, directory = series.series.get_directory(), "cannot start a new generation");
                tokio::time::sleep(ROTATION_RETRY_DELAY).await;
            }
            drop(guard);
        });
    }

    /// Writes the archive's identity marker again if a delete marker hides it.
    pub async fn undelete_identity_marker(&self) -> Result<(), ArchiveError> {
        self.objects.undelete_identity_marker().await.map(drop)
    }

    /// Deletes the object at `path`, if there is one.
    pub async fn delete(&self, path: &str) -> Result<(), ArchiveError> {
        if let Some((series, _)) = self.find_series_file(&get_original_path(path)) {
            series.deletion_count.fetch_add(1, Ordering::Relaxed);
        }
        self.objects.delete(path).await
    }
}
