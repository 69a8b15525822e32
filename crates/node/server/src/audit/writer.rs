//! Appends acts to this process's chain, with group commit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::AuditHead;
use cbb_format::{Hash, NodeId, SigningKey};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, mpsc};

use super::chain::{append_entry, build_empty_head};
use super::copies::{AppendToChain, CALL_TIMEOUT, COPY_COUNT, Copies, rank_holders};
use super::{AuditError, QueuedAct};

/// A new chain starts beyond this size, which bounds what a listing or a repair reads at once.
const MAX_CHAIN_BYTES: usize = 1 << 20;
const MAX_BATCH_SIZE: usize = 16;
/// How long an act that is durable on this node waits for a second copy.
const PEER_TIMEOUT: Duration = Duration::from_millis(200);

struct OpenChain {
    head: AuditHead,
    bytes: Vec<u8>,
    /// The length of each peer's copy. The lock is held while a call to the peer is outstanding.
    peer_lengths: BTreeMap<NodeId, Arc<Mutex<u64>>>,
}

impl OpenChain {
    fn new(copies: &Copies) -> Self {
        let head = build_empty_head(Hash(copies.platform.generate_random()), copies.control.get_node_id());
        Self { head, bytes: Vec::new(), peer_lengths: BTreeMap::new() }
    }

    fn build_request(&self, offset: u64) -> AppendToChain {
        let bytes = Bytes::copy_from_slice(self.bytes.get(offset as usize..).unwrap_or_default());
        AppendToChain { head: self.head.clone(), offset, bytes }
    }

    /// Sends each idle peer what it lacks, and returns a future of whether one of them has the whole chain.
    fn replicate(&mut self, copies: &Copies) -> impl Future<Output = bool> + use<> {
        let holders = rank_holders(&copies.control.get_state(), self.head.chain, self.head.node);
        let peers = holders.into_iter().take(COPY_COUNT).filter(|node| *node != copies.control.get_node_id());
        let calls = FuturesUnordered::new();
        for peer in peers.collect::<Vec<_>>() {
            let Ok(mut length) = self.peer_lengths.entry(peer).or_default().clone().try_lock_owned() else {
                continue;
            };
            let (call, expected_length) =
                (copies.mesh.call(peer, &self.build_request(*length), CALL_TIMEOUT), self.head.byte_count);
            calls.push(tokio::spawn(async move {
                *length = call.await.ok().and_then(Result::ok).unwrap_or(*length);
                *length >= expected_length
            }));
        }
        calls.any(async |is_stored| is_stored.unwrap_or(false))
    }
}

pub(super) async fn write_acts(copies: Arc<Copies>, key: SigningKey, mut queue: mpsc::Receiver<QueuedAct>) {
    let mut chain = OpenChain::new(&copies);
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
        let (offset, time) = (chain.head.byte_count, copies.platform.clock.get_wall_time());
        let mut replies = Vec::new();
        for QueuedAct { act, reply } in batch.drain(..) {
            append_entry(&mut chain.bytes, &mut chain.head, &key, time, act);
            replies.push(reply);
        }
        let is_replicated = chain.replicate(&copies);
        let local_result = match copies.append_locally(chain.build_request(offset)).await {
            Ok(length) if length == chain.head.byte_count => Ok(()),
            Ok(length) => Err(format!("the chain's file has {length} bytes, expected {}", chain.head.byte_count)),
            Err(error) => Err(error.to_string()),
        };
        let result = match &local_result {
            Ok(()) => {
                let _ = tokio::time::timeout(PEER_TIMEOUT, is_replicated).await;
                Ok(())
            }
            // A full or failed disk on this node need not stop investigations.
            Err(cause) => is_replicated.await.then_some(()).ok_or_else(|| AuditError::Storage(cause.clone())),
        };
        for reply in replies {
            let _ = reply.send(result.clone());
        }
        if let Err(error) = &local_result {
            tracing::error!(%error, chain = %chain.head.chain, "cannot write the audit log on this node");
        }
        if local_result.is_err() || chain.bytes.len() > MAX_CHAIN_BYTES {
            chain = OpenChain::new(&copies);
        }
    }
}
