//! The tamper-evident audit log.
//!
//! Each node appends to its own signed hash chain, so recording an act needs no
//! Raft majority. A process never extends a chain of an earlier process, so a
//! node with an old disk cannot fork one. Three nodes keep each chain, and its
//! head is committed to the control state, which makes truncation evident.

mod archived;
mod chain;
mod copies;
mod gaps;
mod generation;
mod handover;
mod listing;
mod repair;
mod single_copies;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;

use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_consensus::Control;
use cbb_control_state::ControlState;
use cbb_format::{NodeId, SigningKey};
use cbb_platform::{Platform, TaskGroup};
use cbb_protocol::Mesh;
use tokio::sync::{mpsc, oneshot};

pub(crate) use archived::ArchivedLengths;
pub use chain::Act;
use copies::Copies;
pub(crate) use gaps::mark_new_disk;
pub(crate) use generation::DiskGeneration;
use handover::Handover;
pub(crate) use handover::count_sole_copies;
pub use listing::AuditQuery;
pub(crate) use single_copies::SingleCopyFile;

/// Acts that may wait for the disk; further ones are refused.
const MAX_QUEUED_ACTS: usize = 1024;
/// Longer details are replaced by their start and their digest.
const MAX_DETAILS_BYTES: usize = 256 << 10;

/// An act could not be recorded, and must not be performed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum AuditError {
    /// The queue is full, or the node is stopping.
    #[error("the audit log is overloaded or stopped; the limit is {MAX_QUEUED_ACTS} queued entries")]
    Overloaded,
    /// Neither this node nor a peer could store the entry.
    #[error("cannot write the audit log: {0}")]
    Storage(String),
}

struct QueuedAct {
    act: Act,
    /// The time of the entry, unless it is the present.
    time: Option<i64>,
    reply: oneshot::Sender<Result<(), AuditError>>,
}

async fn queue_act(queue: &mpsc::Sender<QueuedAct>, act: Act, time: Option<i64>) -> Result<(), AuditError> {
    let (reply, result) = oneshot::channel();
    queue.try_send(QueuedAct { act, time, reply }).map_err(|_| AuditError::Overloaded)?;
    result.await.map_err(|_| AuditError::Overloaded)?
}

/// Where a node keeps its chains.
pub(crate) struct AuditDirectory {
    pub(crate) path: PathBuf,
    /// The result of [`mark_new_disk`].
    pub(crate) new_disk_marker: Option<PathBuf>,
    pub(crate) generation: Arc<DiskGeneration>,
    pub(crate) single_copy_file: SingleCopyFile,
    /// When the node's process started.
    pub(crate) opened_at: tokio::time::Instant,
}

/// A node's part of the audit log.
pub struct AuditLog {
    queue: mpsc::Sender<QueuedAct>,
    copies: Arc<Copies>,
    handover: Arc<Handover>,
}

impl AuditLog {
    /// Starts the writer and the repair of copies in `tasks`.
    pub(crate) fn start(
        platform: Platform,
        mesh: Mesh,
        control: Control,
        directory: AuditDirectory,
        archive: Option<Arc<EncryptedObjects>>,
        key: SigningKey,
        tasks: &TaskGroup,
    ) -> Self {
        let AuditDirectory { path, new_disk_marker, generation, single_copy_file, opened_at } = directory;
        let start_check = gaps::StartCheck {
            new_disk_marker,
            generation: generation.get_value(),
            spans: single_copy_file.list_spans(),
            opened_at,
        };
        let copies = Copies::start(platform, mesh, control, path, single_copy_file, archive);
        tasks.spawn(gaps::observe_peers(copies.clone(), generation.clone()));
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_ACTS);
        tasks.spawn(writer::write_acts(copies.clone(), key, receiver));
        let (task_copies, task_queue) = (copies.clone(), queue.clone());
        tasks.spawn(async move {
            start_check.record_gaps(&task_copies, &task_queue).await;
            futures::future::join(generation.increment_periodically(), repair::commit_heads(task_copies)).await;
        });
        tasks.spawn(repair::restore_copies(copies.clone()));
        tasks.spawn(repair::verify_periodically(copies.clone()));
        let handover = Handover::new(copies.clone());
        tasks.spawn(handover.clone().check_periodically());
        Self { queue, copies, handover }
    }

    /// Returns once `act` is durable on two nodes or, if no second one answers, on one.
    pub async fn record_act(&self, mut act: Act) -> Result<(), AuditError> {
        let details = act.details.to_string();
        if details.len() > MAX_DETAILS_BYTES {
            let start = &details[..details.floor_char_boundary(MAX_DETAILS_BYTES / 2)];
            act.details =
                serde_json::json!({ "truncated": start, "sha256": cbb_crypto::sha256(&[details.as_bytes()]) });
        }
        queue_act(&self.queue, act, None).await
    }

    /// Records the period in which `node` may have the only copy of entries. This must precede its removal or the
    /// declaration of its loss, after which no listing names it. A node that is cut off serves for `isolation_limit`.
    pub async fn record_departure(&self, node: NodeId, isolation_limit: std::time::Duration) -> Result<(), AuditError> {
        gaps::record_departure(&self.copies, &self.queue, node, isolation_limit).await
    }

    /// Archives the entries that `state` has committed beyond `lengths`, and updates `lengths`.
    pub(crate) async fn archive_chains(
        &self,
        state: &ControlState,
        lengths: &mut ArchivedLengths,
    ) -> Result<(), ArchiveError> {
        self.copies.archive_chains(state, lengths).await
    }

    /// Archives again what the archive lacks of `lengths`. Returns the path of each such chain, and whether it is repaired.
    pub(crate) async fn scrub_chains(
        &self,
        state: &ControlState,
        lengths: ArchivedLengths,
    ) -> Result<Vec<(String, bool)>, ArchiveError> {
        self.copies.scrub_chains(state, lengths).await
    }

    /// Verifies and repairs this node's copies.
    pub(crate) async fn scrub_local_copies(&self) -> Vec<cbb_api::history::DamageInfo> {
        repair::verify_copies(&self.copies, std::time::Duration::ZERO).await
    }

    /// Returns how many chains this node has yet to fetch, or `None` until it has checked them after its start.
    pub(crate) fn count_missing_chains(&self) -> Option<usize> {
        self.copies.missing_chain_count.lock().filter(|_| *self.copies.are_heads_loaded.borrow())
    }

    /// Returns how many chains this node has yet to hand over, if it is draining.
    pub(crate) fn count_foreign_chains(&self) -> usize {
        self.handover.list_pending_chains().len()
    }

    /// Gathers, verifies and returns the entries that `query` selects.
    pub async fn list_entries(&self, query: &AuditQuery) -> cbb_api::audit::AuditList {
        listing::list_entries(&self.copies, query).await
    }
}
