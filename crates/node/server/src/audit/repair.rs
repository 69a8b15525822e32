//! Commits the heads of audit chains, and restores missing or damaged copies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::{AccessCommand, AuditHead, Command};
use cbb_format::{Finding, FindingKind, Hash};
use cbb_platform::WorkClass;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::sleep;

use super::copies::{AppendToChain, CALL_TIMEOUT, COPY_COUNT, Copies, rank_holders};

const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
const REPAIR_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after each verified chain, which keeps a pass over a long history light.
const VERIFICATION_PAUSE: Duration = Duration::from_millis(100);
/// A chain that no node has is sought in the archive once in this many passes.
const PASSES_PER_ARCHIVE_READ: u64 = 64;

/// Proposes the heads of this node's copies, also those of a writer that has died.
pub(super) async fn commit_heads(copies: Arc<Copies>) {
    for chain in copies.list_local_chains().await {
        let committed_length =
            copies.control.get_state().access.audit_heads.get(&chain).map_or(0, |head| head.byte_count);
        if copies.get_local_length(chain).await > committed_length {
            let bytes = copies.read_local_copy(chain).await;
            copies.note_durable_head(copies.verify_copy(chain, bytes, WorkClass::Reserved).await.head);
        }
    }
    let mut previous_heads = Vec::new();
    loop {
        sleep(COMMIT_INTERVAL).await;
        let heads = copies.list_uncommitted_heads();
        // A peer steps in only when the writer has left the same head uncommitted for an interval.
        let is_due = |head: &&AuditHead| head.node == copies.control.get_node_id() || previous_heads.contains(*head);
        let replicate = async |head: &AuditHead| {
            let command = Command::Access(AccessCommand::AdvanceAuditHead(head.clone()));
            replicate_head(&copies, head).await.then_some(command)
        };
        let commands = join_all(Vec::from_iter(heads.iter().filter(is_due).map(replicate))).await.into_iter().flatten();
        // Without a majority the heads stay uncommitted, and are proposed again.
        copies.control.propose_all(commands.collect()).await;
        previous_heads = heads;
    }
}

/// Returns whether two holders, or the only one, have synced the chain up to `head`, after sending
/// them what they lack. If a committed entry were lost, that would look like tampering for ever.
async fn replicate_head(copies: &Copies, head: &AuditHead) -> bool {
    let append = async |node, offset, bytes| {
        copies.mesh.call(node, &AppendToChain { head: head.clone(), offset, bytes }, CALL_TIMEOUT).await.ok()?.ok()
    };
    let sync_copy = async |node| {
        let mut length = append(node, 0, Bytes::new()).await?;
        if length < head.byte_count {
            let bytes = copies.read_local_copy(head.chain).await;
            length =
                append(node, length, bytes.slice_ref(bytes.get(length as usize..head.byte_count as usize)?)).await?;
        }
        (length >= head.byte_count).then_some(())
    };
    let holders = rank_holders(&copies.control.get_state(), head.chain, head.node);
    let mut missing_count = holders.len().min(2);
    let mut calls: FuturesUnordered<_> = holders.into_iter().take(COPY_COUNT).map(sync_copy).collect();
    while missing_count > 0
        && let Some(result) = calls.next().await
    {
        missing_count -= usize::from(result.is_some());
    }
    missing_count == 0
}

/// Verifies each chain that this node should keep once per process, and then follows its growth.
pub(super) async fn repair_copies(copies: Arc<Copies>) {
    let mut intact_lengths: BTreeMap<Hash, u64> = BTreeMap::new();
    for pass_index in 0u64.. {
        let state = copies.control.get_state();
        for head in state.access.audit_heads.values() {
            let intact_length = intact_lengths.get(&head.chain).copied();
            if intact_length.is_some_and(|length| length >= head.byte_count) {
                continue;
            }
            let is_holder = || {
                rank_holders(&state, head.chain, head.node)
                    .iter()
                    .take(COPY_COUNT)
                    .any(|node| *node == copies.control.get_node_id())
            };
            if !is_holder() {
                continue;
            }
            let has_grown = intact_length.is_some() && copies.get_local_length(head.chain).await >= head.byte_count;
            if has_grown || repair_copy(&copies, head, pass_index.is_multiple_of(PASSES_PER_ARCHIVE_READ)).await {
                intact_lengths.insert(head.chain, head.byte_count);
            }
        }
        sleep(REPAIR_INTERVAL).await;
    }
}

/// Returns whether the local copy reaches `head`, after fetching it if it did not.
async fn repair_copy(copies: &Copies, head: &AuditHead, reads_archive: bool) -> bool {
    sleep(VERIFICATION_PAUSE).await;
    let observed_length = copies.get_local_length(head.chain).await;
    let bytes = copies.read_local_copy(head.chain).await;
    let local = copies.verify_copy(head.chain, bytes, WorkClass::Background).await;
    if local.contains_head(head) {
        return true;
    }
    // A short copy is normal after downtime. A copy of full length that fails was changed.
    if observed_length >= head.byte_count {
        report_damage(copies, head, local.head.entry_count).await;
    }
    let (fetched, bytes) = match reads_archive {
        true => copies.fetch_any_copy(head, WorkClass::Background).await,
        false => copies.fetch_best_copy(head, WorkClass::Background).await,
    };
    if !fetched.contains_head(head) {
        return false;
    }
    if let Err(error) = copies.replace_local_copy(head.chain, bytes, observed_length).await {
        tracing::error!(%error, chain = %head.chain, "cannot restore an audit chain");
    }
    // The next pass verifies what is now on disk.
    false
}

async fn report_damage(copies: &Copies, head: &AuditHead, intact_count: u64) {
    let node = copies.control.get_node_id();
    let detail = format!(
        "the copy of audit chain {} on node {node} does not match its committed head; {intact_count} of its entries have valid signatures",
        head.chain
    );
    let discriminator =
        cbb_crypto::sha256(&[detail.as_bytes()]).0.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
    let finding = Finding {
        discriminator,
        ..Finding::new(FindingKind::StorageDamage, node, copies.platform.clock.get_wall_time(), detail)
    };
    if let Err(error) = copies.control.report_finding(finding).await {
        tracing::error!(%error, chain = %head.chain, "cannot report a damaged audit chain");
    }
}
