//! Objects that hold secrets. Each is a format version, a nonce, and its zstd frame in AES-256-GCM.

use std::collections::BTreeSet;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use cbb_platform::{Platform, WorkClass};

use crate::objects::Objects;
use crate::{ArchiveError, Backend};

/// The version of an object whose contents have had only one format.
const FIRST_VERSION: u8 = 2;
const MIRROR_ID: u64 = 0;

/// Returns the associated data of an object. Later versions authenticate their number too.
fn create_aad(path: &str, version: u8) -> Aad<Vec<u8>> {
    Aad::from([path.as_bytes(), if version == FIRST_VERSION { &[] } else { std::slice::from_ref(&version) }].concat())
}

/// Reads and writes encrypted objects in a shared archive. An object is valid only at its own path.
pub struct EncryptedObjects {
    platform: Platform,
    objects: Objects,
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
        is_shared.then(|| Self { platform, objects: Objects::new(backend, get_archive_id, Default::default()), key })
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
        self.objects.write_verified(path, bytes).await.map(|_| byte_count)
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

    /// Like [`EncryptedObjects::list`], for a series whose older objects are deleted on purpose. Of the deleted
    /// ones, it returns at most `deleted_count`, which sort after all others.
    pub async fn list_series(&self, prefix: &str, deleted_count: usize) -> Result<Vec<String>, ArchiveError> {
        let mut paths = self.objects.list(prefix, None).await?;
        let start = paths.last().map(|path| &path[prefix.len() + 1..]);
        let deleted = BTreeSet::from_iter(self.objects.list_noncurrent_paths(prefix, start).await?);
        let skipped_count = deleted.len().saturating_sub(deleted_count);
        paths.extend(deleted.into_iter().skip(skipped_count));
        Ok(paths)
    }

    /// Writes the archive's identity marker again if a delete marker hides it.
    pub async fn undelete_identity_marker(&self) -> Result<(), ArchiveError> {
        self.objects.undelete_identity_marker().await.map(drop)
    }

    /// Deletes the object at `path`, if there is one.
    pub async fn delete(&self, path: &str) -> Result<(), ArchiveError> {
        self.objects.delete(path).await
    }
}
