//! Objects that hold secrets. Each is a format version, a nonce, and its zstd frame in AES-256-GCM.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use cbb_platform::{Platform, WorkClass};
use cbb_storage::cold::ObjectName;

use crate::objects::Objects;
use crate::{ArchiveError, Backend};

const FORMAT_VERSION: u8 = 2;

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

    /// Writes `contents` to `path` and reads it back. Returns the size of the object.
    pub async fn write(&self, path: String, contents: Vec<u8>) -> Result<usize, ArchiveError> {
        let (key, aad, nonce) = (self.key.clone(), Aad::from(path.clone()), self.platform.generate_random());
        let encrypt = move || {
            let mut body = zstd::encode_all(&contents[..], 0).expect("compression to a Vec cannot fail");
            let result = key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), aad, &mut body);
            result.expect("an object is smaller than 64 GiB");
            [&[FORMAT_VERSION][..], &nonce, &body].concat()
        };
        let bytes = self.platform.run_blocking(WorkClass::Repair, encrypt).await;
        let byte_count = bytes.len();
        self.objects.write_verified(path, bytes).await.map(|_| byte_count)
    }

    /// Returns the contents of `path`, or nothing if it is missing or not authentic.
    pub async fn read(&self, path: &str) -> Result<Option<Vec<u8>>, ArchiveError> {
        let bytes = match self.objects.read(&ObjectName::new_current(path)).await {
            Err(ArchiveError::Damaged { .. }) => return Ok(None),
            result => result?,
        };
        let (key, aad) = (self.key.clone(), Aad::from(path.to_owned()));
        let decrypt = move || {
            let (nonce, body) = bytes.strip_prefix(&[FORMAT_VERSION])?.split_first_chunk::<NONCE_LEN>()?;
            let mut body = body.to_vec();
            zstd::decode_all(&*key.open_in_place(Nonce::assume_unique_for_key(*nonce), aad, &mut body).ok()?).ok()
        };
        Ok(self.platform.run_blocking(WorkClass::Repair, decrypt).await)
    }

    /// Returns the paths below `prefix`, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>, ArchiveError> {
        self.objects.list(prefix, None).await
    }

    /// Deletes the object at `path`, if there is one.
    pub async fn delete(&self, path: &str) -> Result<(), ArchiveError> {
        self.objects.delete(path).await
    }
}
