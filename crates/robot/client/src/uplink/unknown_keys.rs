//! Continues the upload when the cluster lacks a signing key, because its key entry was damaged or lost in a restore.
//!
//! The identity key, which the cluster knows, seals the affected segments again and introduces the current key.

use bytes::Bytes;
use cbb_format::{KeyId, Segment};

use crate::shared::Shared;

/// Returns the segment as it is sent, and the key of its last seal in the spool.
pub(super) fn reseal_segment(shared: &Shared, bytes: Bytes) -> (Bytes, Option<KeyId>) {
    let Ok(segment) = Segment::parse(bytes.clone()) else {
        return (bytes, None);
    };
    let key_id = segment.get_final_seal().map(|seal| seal.key_id);
    if key_id.is_none_or(|key_id| !shared.uplink.lock().unknown_keys.contains(&key_id)) {
        return (bytes, key_id);
    }
    let seals = Vec::from_iter(segment.seals.iter().map(|seal| seal.body.clone().sign(&shared.identity_key)));
    (segment.replace_seals(&seals), key_id)
}

/// Notes that the cluster lacks `key_id`, and that no unsaved segment can introduce it.
pub(super) fn replace_lost_key_entry(shared: &Shared, key_id: KeyId) {
    if key_id == shared.identity_key.get_key_id() || !shared.uplink.lock().unknown_keys.insert(key_id) {
        return;
    }
    tracing::warn!(%key_id, "the cluster lacks the entry that introduces a signing key; the identity key seals its segments");
    let mut recording = shared.recording.lock();
    if recording.chain.get_key().get_key_id() == key_id {
        let (key, spool_bytes) = (recording.chain.get_key().clone(), recording.spool_bytes);
        // The new key entry is resealed too. After a refusal by a full or closed spool, the next boot repeats this.
        let _ = recording.chain.rotate_key(key, spool_bytes);
        shared.wake_writer.notify_one();
    }
}
