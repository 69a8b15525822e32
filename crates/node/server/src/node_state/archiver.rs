//! The state of the tasks that copy the control state and its position to the archive.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use cbb_archive::EncryptedObjects;
use parking_lot::Mutex;

/// A node's writer of markers.
#[derive(Default)]
pub(crate) struct MarkerWriter {
    /// Lets the changes that wait share one write.
    pub(crate) write_lock: tokio::sync::Mutex<()>,
    pub(crate) written_version: AtomicU64,
    pub(crate) has_compared: AtomicBool,
}

impl MarkerWriter {
    /// Whether this node has compared its state with the archive since its start.
    pub fn has_compared(&self) -> bool {
        self.has_compared.load(Ordering::Relaxed)
    }
}

/// A node's writer of copies.
#[derive(Default)]
pub(crate) struct StateArchiver {
    /// `None` without a shared archive.
    pub objects: Option<Arc<EncryptedObjects>>,
    pub(crate) write_lock: tokio::sync::Mutex<()>,
    /// Why this node, as the leader, could not write the latest copy.
    pub(crate) last_error: Mutex<Option<String>>,
    pub markers: MarkerWriter,
    /// Whether this node has finished with the states that its disk had before a restore.
    pub has_recovered_superseded_states: AtomicBool,
    /// Whether this node has tried to read the revocations in the archive since its start.
    pub(crate) has_attempted_revocation_read: tokio::sync::watch::Sender<bool>,
}

impl StateArchiver {
    pub fn new(objects: Option<EncryptedObjects>) -> Self {
        Self { objects: objects.map(Arc::new), ..Self::default() }
    }

    pub fn get_last_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }
}
