//! Appends acts to this process's chain, with group commit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::AuditHead;
use cbb_format::{Hash, NodeId, SigningKey};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;

use super::attestation::Attester;
use super::chain::{AuditedAction, append_entry, build_empty_head};
use super::copies::{AppendToChain, COPY_COUNT, Copies, rank_holders};
use super::single_copies::SingleCopySpan;
use crate::audit::single_copies::CALL_TIMEOUT;

/// Acts that may wait for the disk; further ones are refused.
pub(super) const MAX_QUEUED_ACTS: usize = 1024;
/// A new chain starts beyond this size, which bounds what a listing or a repair reads at once.
const MAX_CHAIN_BYTES: usize = 1 << 20;
const MAX_BATCH_SIZE: usize = 16;
/// How long an act with one copy waits for a second if no peer is live. Otherwise it waits [`CALL_TIMEOUT`].
const ISOLATED_TIMEOUT: Duration = Duration::from_millis(200);
/// How long an act waits for its first copy.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);

/// An act could not be recorded, and must not be performed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum AuditError {
    /// The queue is full, or the node is stopping.
    #[error("the audit log is overloaded or stopped; the limit is {MAX_QUEUED_ACTS} queued entries")]
    Overloaded,
    /// Neither this node nor a peer could store the entry.
    #[error("cannot write the audit log: {0}")]
    Storage(String),
    /// No second node stored the entry, and the node requires that.
    #[error("no second node has stored the audit entry, and this node is draining or its http.min_audit_copies is 2")]
    NoSecondCopy,
}

pub(super) struct QueuedAction {
    act: AuditedAction,
    /// The time of the entry, unless it is the present.
    time: Option<i64>,
    reply: oneshot::Sender<Result<(), AuditError>>,
}

pub(super) async fn queue_action(
    queue: &mpsc::Sender<QueuedAction>,
    act: AuditedAction,
    time: Option<i64>,
) -> Result<(), AuditError> {
    let (reply, result) = oneshot::channel();
    queue.try_send(QueuedAction { act, time, reply }).map_err(|_| AuditError::Overloaded)?;
    result.await.map_err(|_| AuditError::Overloaded)?
}

struct ChainContents {
    head: AuditHead,
    bytes: Vec<u8>,
}

struct OpenChain {
    contents: parking_lot::Mutex<ChainContents>,
    /// The length of each node's copy. The inner lock is held while a write to that node is outstanding.
    copy_lengths: parking_lot::Mutex<BTreeMap<NodeId, Arc<Mutex<u64>>>>,
    /// After a failed write, the contents of the local file are unknown, so the next write replaces the file.
    has_local_error: AtomicBool,
}

impl OpenChain {
    fn new(copies: &Copies) -> Arc<Self> {
        let head = build_empty_head(Hash(copies.platform.generate_random()), copies.control.get_node_id());
        let contents = ChainContents { head, bytes: Vec::new() }.into();
        Arc::new(Self { contents, copy_lengths: Default::default(), has_local_error: false.into() })
    }

    fn build_request(&self, offset: u64) -> AppendToChain {
        let ChainContents { head, bytes } = &*self.contents.lock();
        let bytes = Bytes::copy_from_slice(bytes.get(offset as usize..).unwrap_or_default());
        AppendToChain { head: head.clone(), offset, bytes }
    }

    /// Returns whether `node` has confirmed a copy up to `head`.
    fn is_stored_on(&self, node: NodeId, head: &AuditHead) -> bool {
        let length = self.copy_lengths.lock().get(&node).cloned();
        length.is_some_and(|length| length.try_lock().is_ok_and(|length| *length >= head.byte_count))
    }

    /// Sends `node` what it lacks, and succeeds if its copy then has `expected_length` bytes.
    async fn extend_copy(
        self: Arc<Self>,
        copies: Arc<Copies>,
        node: NodeId,
        expected_length: u64,
    ) -> Result<(), String> {
        let length = self.copy_lengths.lock().entry(node).or_default().clone();
        let mut length = length.lock().await;
        if *length >= expected_length {
            return Ok(());
        }
        let is_local = node == copies.control.get_node_id();
        let needs_rewrite = is_local && self.has_local_error.load(Ordering::Relaxed);
        let request = self.build_request(if needs_rewrite { 0 } else { *length });
        let result = match is_local {
            true if needs_rewrite => copies.rewrite_locally(request).await.map_err(|error| error.to_string()),
            true => copies.append_locally(request).await.map_err(|error| error.to_string()),
            false => copies.mesh.call(node, &request, CALL_TIMEOUT).await.map_err(|error| error.to_string())?,
        };
        let result = result.and_then(|new_length| {
            *length = new_length;
            (new_length >= expected_length)
                .then_some(())
                .ok_or_else(|| format!("the chain's file has {new_length} bytes, expected {expected_length}"))
        });
        if let (Err(error), true) = (&result, is_local) {
            tracing::error!(%error, "cannot write the audit log on this node");
        }
        if is_local {
            self.has_local_error.store(result.is_err(), Ordering::Relaxed);
        }
        result
    }

    /// Writes the chain to its holders, and waits for two copies. If `allows_single_copy`, one suffices if no
    /// second can be made. It need not be the local one, so a faulty disk on this node stops no investigation.
    /// `from` is the earliest time of the new entries. Returns the stored head.
    async fn store_copies(
        self: &Arc<Self>,
        copies: &Arc<Copies>,
        from: i64,
        allows_single_copy: bool,
    ) -> Result<AuditHead, AuditError> {
        let (head, control) = (self.contents.lock().head.clone(), &copies.control);
        let mut replica_nodes = rank_holders(&control.get_state(), head.chain, head.node);
        replica_nodes.retain(|node| *node != head.node);
        replica_nodes.sort_by_cached_key(|node| !control.is_node_live(*node));
        let has_live_peer = replica_nodes.first().is_some_and(|node| control.is_node_live(*node));
        let start_write = |node| {
            let write =
                tokio::spawn(timeout(WRITE_TIMEOUT, self.clone().extend_copy(copies.clone(), node, head.byte_count)));
            async { write.await.ok().and_then(Result::ok).ok_or_else(|| format!("no sync within {WRITE_TIMEOUT:?}"))? }
        };
        let mut writes: FuturesUnordered<_> =
            [head.node].into_iter().chain(replica_nodes).take(COPY_COUNT).map(start_write).collect();
        while let Some(Err(cause)) = writes.next().await {
            if writes.is_empty() {
                return Err(AuditError::Storage(cause));
            }
        }
        let second_copy = writes.any(async |result| result.is_ok());
        if timeout(if has_live_peer { CALL_TIMEOUT } else { ISOLATED_TIMEOUT }, second_copy).await != Ok(true) {
            if !allows_single_copy {
                return Err(AuditError::NoSecondCopy);
            }
            if !self.is_stored_on(head.node, &head) {
                copies.keep_unstored_chain(head.clone(), self.build_request(0).bytes);
            }
            copies.single_copy_file.add_span(SingleCopySpan { from, head: head.clone() }).await;
        }
        Ok(head)
    }
}

pub(super) async fn write_actions(
    copies: Arc<Copies>,
    attester: Arc<Attester>,
    key: SigningKey,
    mut queue: mpsc::Receiver<QueuedAction>,
) {
    let mut chain = OpenChain::new(&copies);
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
        if chain.contents.lock().bytes.len() > MAX_CHAIN_BYTES {
            chain = OpenChain::new(&copies);
        }
        let (now, mut replies) = (attester.start_batch(), Vec::new());
        let from = batch.iter().filter_map(|act| act.time).fold(now, i64::min);
        for QueuedAction { act, time, reply } in batch.drain(..) {
            let ChainContents { head, bytes } = &mut *chain.contents.lock();
            append_entry(bytes, head, &key, time.unwrap_or(now), act);
            replies.push(reply);
        }
        let result = chain.store_copies(&copies, from, attester.allows_single_copy()).await;
        attester.finish_batch(result.as_ref().ok().cloned());
        for reply in replies {
            let _ = reply.send(result.clone().map(drop));
        }
    }
}
