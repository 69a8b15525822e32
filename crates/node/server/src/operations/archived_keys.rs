//! Keeps the nodes' keys in the archive. Robots pin them, and a backup lacks those that are later than itself.

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::Duration;

use cbb_api::nodes::CertificateAuthority;
use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_crypto::sha256;
use cbb_format::{Hash, PublicKey, SigningKey};

use crate::Node;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn derive_public_key(seed: &Hash) -> PublicKey {
    SigningKey::from_seed(seed.0).get_public_key()
}

fn get_key_path(public_key: &PublicKey) -> String {
    format!("keys/{public_key}")
}

/// Encrypts or decrypts the seed of `public_key`. A data directory has the key of [`EncryptedObjects`], but only
/// identity files and backups have that of the first `authority`.
fn apply_key_mask(bytes: [u8; 32], public_key: &PublicKey, authority: &CertificateAuthority) -> [u8; 32] {
    let mask = sha256(&[b"cbb archived node key v1\0", &public_key.0, authority.private_key.expose_text().as_bytes()]);
    std::array::from_fn(|index| bytes[index] ^ mask.0[index])
}

/// Returns the seed of `public_key`, if the archive has an intact copy.
pub(super) async fn read_key_seed(
    objects: &EncryptedObjects,
    public_key: &PublicKey,
    authority: &CertificateAuthority,
) -> Result<Option<Hash>, ArchiveError> {
    let bytes = objects.read(&get_key_path(public_key)).await?.and_then(|bytes| bytes.try_into().ok());
    let seed = bytes.map(|bytes| Hash(apply_key_mask(bytes, public_key, authority)));
    Ok(seed.filter(|seed| derive_public_key(seed) == *public_key))
}

/// Writes each key of `node` that the archive lacks. Skips `archived_seeds`, and adds to them.
async fn write_missing_keys(node: &Node, archived_seeds: &mut BTreeSet<Hash>) -> Result<(), ArchiveError> {
    let (archiver, identity) = (&node.history.state_archiver, node.identity.get());
    let Some(objects) = archiver.objects.as_ref().filter(|_| archiver.has_excluded_rollback()) else { return Ok(()) };
    let authority = &identity.membership.authority;
    for seed in [&identity.key_seed].into_iter().chain(&identity.other_key_seeds) {
        if !archived_seeds.contains(seed) {
            let public_key = derive_public_key(seed);
            if read_key_seed(objects, &public_key, authority).await?.is_none() {
                objects.write(get_key_path(&public_key), apply_key_mask(seed.0, &public_key, authority).into()).await?;
            }
            archived_seeds.insert(*seed);
        }
    }
    Ok(())
}

/// Archives the node's keys after its start, and each new one at once.
pub(super) async fn archive_keys(node: Weak<Node>) {
    let (mut archived_seeds, mut has_failed) = (BTreeSet::new(), false);
    while let Some(current) = node.upgrade() {
        let mut identities = current.identity.subscribe();
        let result = write_missing_keys(&current, &mut archived_seeds).await;
        drop(current);
        if !std::mem::replace(&mut has_failed, result.is_err())
            && let Err(error) = result
        {
            tracing::warn!(%error, "cannot archive the node's keys yet");
        }
        let _ = tokio::time::timeout(RETRY_INTERVAL, identities.changed()).await;
    }
}
