//! The tamper-evident audit log.
//!
//! Each node appends to its own signed hash chain, so recording an act needs no
//! Raft majority. A process never extends a chain of an earlier process, so a
//! node with an old disk cannot fork one. Three nodes keep each chain, and its
//! head is committed to the control state, which makes truncation evident. Each
//! process attests the period of which it has committed every entry.

mod archived;
mod attestation;
mod chain;
mod copies;
mod gaps;
mod handover;
mod imported;
mod listing;
mod repair;
mod single_copies;
mod unverified;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_consensus::Control;
use cbb_control_state::ControlState;
use cbb_format::{Hash, NodeId, SigningKey};
use cbb_platform::{Platform, TaskGroup};
use cbb_protocol::Mesh;
use tokio::sync::mpsc;

pub(crate) use archived::ArchivedLengths;
use attestation::Attester;
pub use chain::AuditedAction;
use copies::Copies;
pub(crate) use copies::{parse_chain_file_name, rank_members};
use handover::Handover;
pub(crate) use handover::count_sole_copies;
pub use listing::AuditQuery;
pub(crate) use single_copies::SingleCopyFile;
pub use writer::AuditError;
use writer::{MAX_QUEUED_ACTS, QueuedAction, queue_action};

/// The directory of the chains, in the data directory.
pub(crate) const AUDIT_DIRECTORY_NAME: &str = "audit";
/// Longer details are replaced by their start and their digest.
const MAX_DETAILS_BYTES: usize = 256 << 10;

/// The files and settings of a node's audit log.
pub(crate) struct AuditOptions {
    pub(crate) directory: PathBuf,
    pub(crate) single_copy_file: SingleCopyFile,
    /// When the node's process locked its data directory and address, so that no other process of the node ran.
    pub(crate) started_at: tokio::time::Instant,
    pub(crate) requires_two_copies: bool,
    /// For how long a node that is cut off serves requests.
    pub(crate) isolation_limit: Duration,
    pub(crate) is_clock_confirmed: Box<dyn Fn() -> bool + Send + Sync>,
}

/// A node's part of the audit log.
pub struct AuditLog {
    queue: mpsc::Sender<QueuedAction>,
    copies: Arc<Copies>,
    attester: Arc<Attester>,
    handover: Arc<Handover>,
    isolation_limit: Duration,
}

impl AuditLog {
    /// Starts the writer and the repair of copies in `tasks`.
    pub(crate) fn start(
        platform: Platform,
        mesh: Mesh,
        control: Control,
        options: AuditOptions,
        archive: Option<Arc<EncryptedObjects>>,
        key: SigningKey,
        tasks: &TaskGroup,
    ) -> Self {
        let AuditOptions {
            directory,
            single_copy_file,
            started_at,
            requires_two_copies,
            isolation_limit,
            is_clock_confirmed,
        } = options;
        let earlier_spans = single_copy_file.list_spans();
        let copies = Copies::start(platform, mesh, control, directory, single_copy_file, archive);
        let attester = Attester::start(copies.clone(), started_at, requires_two_copies, is_clock_confirmed);
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_ACTS);
        tasks.spawn(writer::write_actions(copies.clone(), attester.clone(), key, receiver));
        let (task_copies, task_queue) = (copies.clone(), queue.clone());
        tasks.spawn(async move {
            gaps::record_lost_spans(&task_copies, &task_queue, earlier_spans).await;
            repair::commit_heads(task_copies).await;
        });
        tasks.spawn(attester.clone().attest_periodically());
        tasks.spawn(repair::restore_copies(copies.clone()));
        tasks.spawn(repair::verify_periodically(copies.clone()));
        let handover = Handover::new(copies.clone());
        tasks.spawn(handover.clone().check_periodically());
        Self { queue, copies, attester, handover, isolation_limit }
    }

    /// Returns once `act` is durable on two nodes or, if no second one answers and the options allow it, on one.
    pub async fn record_action(&self, mut act: AuditedAction) -> Result<(), AuditError> {
        let details = act.details.to_string();
        if details.len() > MAX_DETAILS_BYTES {
            let start = &details[..details.floor_char_boundary(MAX_DETAILS_BYTES / 2)];
            act.details =
                serde_json::json!({ "truncated": start, "sha256": cbb_crypto::sha256(&[details.as_bytes()]) });
        }
        queue_action(&self.queue, act, None).await
    }

    /// Saves the copy `bytes` of `chain`, which is from an imported disk. Returns what it omits, if anything.
    pub(crate) async fn import_chain(&self, chain: Hash, bytes: bytes::Bytes) -> Result<Option<String>, String> {
        self.copies.import_chain(chain, bytes).await
    }

    /// Lets `node` attest its entries up to now. This must precede its removal, after which it commits nothing.
    pub async fn prepare_removal(&self, node: NodeId) {
        self.attester.request_last_period(node).await;
    }

    /// Attests the entries up to now. The tasks must have stopped, so that no further act is recorded.
    pub(crate) async fn shut_down(&self) {
        self.attester.attest_shutdown().await;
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
        repair::verify_copies(&self.copies, Duration::ZERO).await
    }

    /// Returns how many chains this node has yet to fetch, or `None` until it has checked them after its start.
    pub(crate) fn count_missing_chains(&self) -> Option<usize> {
        self.copies.missing_chain_count.lock().filter(|_| *self.copies.are_heads_loaded.borrow())
    }

    /// Returns how many chains this node has yet to hand over, if it is draining. Its own chain counts until it
    /// has attested the drain.
    pub(crate) fn count_foreign_chains(&self) -> usize {
        self.handover.list_pending_chains().len().max(self.attester.is_drain_unattested().into())
    }

    /// Gathers, verifies and returns the entries that `query` selects.
    pub async fn list_entries(&self, query: &AuditQuery) -> cbb_api::audit::AuditList {
        listing::list_entries(&self.copies, &self.attester, self.isolation_limit, query).await
    }
}
