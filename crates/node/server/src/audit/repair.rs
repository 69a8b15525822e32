//! Commits the heads of audit chains, and restores missing or damaged copies.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_api::history::DamageInfo;
use cbb_control_state::{AccessCommand, AuditHead, Command};
use cbb_format::{Finding, FindingKind, Hash};
use cbb_platform::WorkClass;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::sleep;

use super::copies::{AppendToChain, Copies, CopyState, list_holders};
use crate::audit::single_copies::CALL_TIMEOUT;

const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
const REPAIR_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after each verified chain, which keeps a pass over a long history light.
const VERIFICATION_PAUSE: Duration = Duration::from_millis(100);
/// The pause between two passes that verify all local copies.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(3600);
/// A chain that no node has is sought in the archive at doubling intervals after the start, up to this many passes.
const PASSES_PER_ARCHIVE_READ: u64 = 64;

/// Notes the uncommitted heads of the local copies of `chains`. Returns the chains whose end does not verify.
async fn load_heads(copies: &Copies, chains: impl IntoIterator<Item = Hash>) -> Vec<Hash> {
    let mut unverified_chains = Vec::new();
    for chain in chains {
        let committed_length =
            copies.control.get_state().access.audit_heads.get(&chain).map_or(0, |head| head.byte_count);
        let local_length = copies.get_local_length(chain).await;
        if local_length > committed_length {
            let bytes = copies.read_local_copy(chain).await;
            let head = copies.verify_copy(chain, bytes, WorkClass::Reserved).await.head;
            unverified_chains.extend((head.byte_count < local_length).then_some(chain));
            copies.record_durable_head(head);
        }
    }
    unverified_chains
}

/// Proposes the head of each audit chain that this node has a copy of, including the chains of writers that have died.
pub(super) async fn commit_heads(copies: Arc<Copies>) {
    let count_keys = || copies.control.get_state().nodes.iter().flat_map(|node| node.iter_keys()).count();
    let mut key_count = count_keys();
    let mut unverified_chains = load_heads(&copies, copies.list_local_chains().await).await;
    copies.are_heads_loaded.send_replace(true);
    let mut previous_heads = Vec::new();
    loop {
        sleep(COMMIT_INTERVAL).await;
        // A restored or lagging control state gets a writer's key only later.
        if std::mem::replace(&mut key_count, count_keys()) != key_count {
            unverified_chains = load_heads(&copies, unverified_chains).await;
        }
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
        copies.single_copy_file.remove_committed_spans(&copies.control.get_state()).await;
        previous_heads = heads;
    }
}

/// Returns whether two holders, or the only one, have synced the chain up to `head`, after sending
/// them what they lack. If a committed entry were lost, that would look like tampering for ever.
pub(super) async fn replicate_head(copies: &Copies, head: &AuditHead) -> bool {
    let append = async |node, offset, bytes| {
        copies.mesh.call(node, &AppendToChain { head: head.clone(), offset, bytes }, CALL_TIMEOUT).await.ok()?.ok()
    };
    let sync_copy = async |node| {
        let mut length = append(node, 0, Bytes::new()).await?;
        if length < head.byte_count {
            let bytes = copies.read_own_bytes(head.chain).await;
            length =
                append(node, length, bytes.slice_ref(bytes.get(length as usize..head.byte_count as usize)?)).await?;
        }
        (length >= head.byte_count).then_some(())
    };
    let replica_nodes = list_holders(&copies.control.get_state(), head);
    let mut missing_count = replica_nodes.len().min(2);
    let mut calls: FuturesUnordered<_> = replica_nodes.into_iter().map(sync_copy).collect();
    while missing_count > 0
        && let Some(result) = calls.next().await
    {
        missing_count -= usize::from(result.is_some());
    }
    missing_count == 0
}

/// Returns the committed heads of the chains that this node should keep.
fn list_held_heads(copies: &Copies, is_included: impl Fn(&AuditHead) -> bool) -> Vec<AuditHead> {
    let (state, own_id) = (copies.control.get_state(), copies.control.get_node_id());
    let is_held = |head: &AuditHead| list_holders(&state, head).contains(&own_id);
    state.access.audit_heads.values().filter(|head| is_included(head) && is_held(head)).cloned().collect()
}

/// Fetches, without a pause, each chain whose local copy is missing, short or known to be damaged.
pub(super) async fn restore_copies(copies: Arc<Copies>) {
    for pass_index in 0u64.. {
        let (has_caught_up, mut missing_count) = (copies.control.has_caught_up(), 0);
        let is_unchecked = |head: &AuditHead| {
            copies.copy_states.lock().get(&head.chain) != Some(&CopyState::Complete(head.byte_count))
        };
        for head in list_held_heads(&copies, is_unchecked) {
            let is_damaged = copies.copy_states.lock().get(&head.chain) == Some(&CopyState::Incomplete);
            if !is_damaged && copies.get_local_length(head.chain).await >= head.byte_count {
                copies.copy_states.lock().insert(head.chain, CopyState::Complete(head.byte_count));
                continue;
            }
            let reads_archive = pass_index.is_power_of_two() || pass_index.is_multiple_of(PASSES_PER_ARCHIVE_READ);
            match restore_copy(&copies, &head, reads_archive).await {
                RestoreOutcome::Restored => {}
                RestoreOutcome::WriteFailed => missing_count += 1,
                // Waiting cannot restore a chain that no member has.
                RestoreOutcome::NotFound => missing_count += usize::from(has_unreachable_member(&copies)),
            }
        }
        if has_caught_up {
            *copies.missing_chain_count.lock() = Some(missing_count);
        }
        let catch_up = async {
            while has_caught_up || !copies.control.has_caught_up() {
                sleep(VERIFICATION_PAUSE).await;
            }
        };
        let _ = tokio::time::timeout(REPAIR_INTERVAL, catch_up).await;
    }
}

fn has_unreachable_member(copies: &Copies) -> bool {
    let control = &copies.control;
    control
        .get_state()
        .nodes
        .iter_members()
        .any(|node| !control.is_node_live(node.id) && !control.is_declared_lost(node.id))
}

/// Verifies the local copies after the start, and then periodically.
pub(super) async fn verify_periodically(copies: Arc<Copies>) {
    loop {
        verify_copies(&copies, VERIFICATION_PAUSE).await;
        sleep(VERIFICATION_INTERVAL).await;
    }
}

/// Verifies each local copy after `pause`, and reports and replaces the damaged ones.
pub(super) async fn verify_copies(copies: &Copies, pause: Duration) -> Vec<DamageInfo> {
    let mut damage = Vec::new();
    for head in list_held_heads(copies, |_| true) {
        sleep(pause).await;
        // A short copy is normal after downtime. A copy of full length that fails was changed.
        let has_full_length = copies.get_local_length(head.chain).await >= head.byte_count;
        let bytes = copies.read_local_copy(head.chain).await;
        let local = copies.verify_copy(head.chain, bytes, WorkClass::Background).await;
        if local.contains_head(&head) {
            continue;
        }
        if has_full_length {
            report_damage(copies, &head, local.head.entry_count).await;
        }
        let repaired = restore_copy(copies, &head, true).await == RestoreOutcome::Restored;
        if has_full_length || !repaired {
            let reason = format!("{} of {} audit entries are intact", local.head.entry_count, head.entry_count);
            damage.push(DamageInfo { path: copies.get_path(head.chain).display().to_string(), reason, repaired });
        }
    }
    damage
}

#[derive(PartialEq)]
enum RestoreOutcome {
    Restored,
    NotFound,
    WriteFailed,
}

/// Replaces the local copy by one that reaches `head`. If the end of the chain is lost, extends it by what remains.
async fn restore_copy(copies: &Copies, head: &AuditHead, reads_archive: bool) -> RestoreOutcome {
    copies.copy_states.lock().insert(head.chain, CopyState::Incomplete);
    let (fetched, bytes) = match reads_archive {
        true => copies.fetch_any_copy(head, WorkClass::Repair).await,
        false => copies.fetch_best_copy(head, WorkClass::Repair).await,
    };
    let is_complete = fetched.contains_head(head);
    if !is_complete {
        let local_bytes = copies.read_local_copy(head.chain).await;
        if bytes.strip_prefix(&local_bytes[..]).is_none_or(<[u8]>::is_empty) {
            return RestoreOutcome::NotFound;
        }
    }
    if let Err(error) = copies.replace_local_prefix(head.chain, bytes).await {
        tracing::error!(%error, chain = %head.chain, "cannot restore an audit chain");
        return RestoreOutcome::WriteFailed;
    }
    if !is_complete {
        return RestoreOutcome::NotFound;
    }
    copies.copy_states.lock().insert(head.chain, CopyState::Complete(head.byte_count));
    RestoreOutcome::Restored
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
