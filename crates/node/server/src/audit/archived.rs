//! The audit log in the archive. A chain is the immutable pieces `audit/CHAIN/START-END-NODE` of its file.

use std::collections::BTreeMap;

use bytes::Bytes;
use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_control_state::{AuditHead, ControlState};
use cbb_format::Hash;
use cbb_platform::WorkClass;
use futures::{StreamExt, TryStreamExt, stream};

use super::chain::VerifiedChain;
use super::copies::Copies;

const MAX_CONCURRENT_READS: usize = 16;

/// How many bytes of each chain the archive has.
pub(crate) type ArchivedLengths = BTreeMap<Hash, u64>;

fn get_prefix(chain: Hash) -> String {
    format!("audit/{chain}")
}

fn parse_start(path: &str) -> Option<usize> {
    path.rsplit_once('/')?.1.split_once('-')?.0.parse().ok()
}

/// Returns the bytes of `chain` up to the first missing or damaged piece. Pieces may overlap.
async fn read_chain(objects: &EncryptedObjects, chain: Hash) -> Result<Bytes, ArchiveError> {
    let read_piece =
        move |path: String| async move { objects.read(&path).await.map(|piece| parse_start(&path).zip(piece)) };
    let paths = objects.list(&get_prefix(chain)).await?;
    let pieces: Vec<_> = stream::iter(paths).map(read_piece).buffered(MAX_CONCURRENT_READS).try_collect().await?;
    let mut bytes = Vec::new();
    for (start, piece) in pieces.into_iter().flatten() {
        let new_bytes = bytes.len().checked_sub(start).and_then(|overlap| piece.get(overlap..));
        bytes.extend_from_slice(new_bytes.unwrap_or_default());
    }
    Ok(bytes.into())
}

impl Copies {
    /// Archives each chain from its length in `lengths` up to its head in `state`, and updates `lengths`.
    /// A chain without an intact copy is left for the next call.
    pub(super) async fn archive_chains(
        &self,
        state: &ControlState,
        lengths: &mut ArchivedLengths,
    ) -> Result<(), ArchiveError> {
        let Some(objects) = &self.archive else { return Ok(()) };
        for head in state.access.audit_heads.values() {
            let (start, end) = (lengths.get(&head.chain).copied().unwrap_or(0), head.byte_count);
            if start >= end {
                continue;
            }
            let (verified, bytes) = self.fetch_best_copy(head, WorkClass::Reserved).await;
            if let Some(piece) = bytes.get(start as usize..end as usize).filter(|_| verified.contains_head(head)) {
                let path = format!("{}/{start:010}-{end:010}-{}", get_prefix(head.chain), self.control.get_node_id());
                objects.write(path, piece.to_vec()).await?;
                lengths.insert(head.chain, end);
            }
        }
        Ok(())
    }

    /// Archives again what the archive lacks of `lengths`. Returns the path of each such chain, and whether it is repaired.
    pub(super) async fn scrub_chains(
        &self,
        state: &ControlState,
        mut lengths: ArchivedLengths,
    ) -> Result<Vec<(String, bool)>, ArchiveError> {
        let Some(objects) = &self.archive else { return Ok(Vec::new()) };
        let mut damaged = Vec::new();
        for (chain, length) in &mut lengths {
            let actual_length = read_chain(objects, *chain).await?.len() as u64;
            if actual_length < *length {
                damaged.push((*chain, std::mem::replace(length, actual_length)));
            }
        }
        self.archive_chains(state, &mut lengths).await?;
        Ok(damaged.into_iter().map(|(chain, length)| (get_prefix(chain), lengths[&chain] >= length)).collect())
    }

    /// Like [`Self::fetch_best_copy`], and also reads the archive if no node's copy reaches `head`.
    pub(super) async fn fetch_any_copy(&self, head: &AuditHead, class: WorkClass) -> (VerifiedChain, Bytes) {
        let best = self.fetch_best_copy(head, class).await;
        let Some(objects) = self.archive.as_ref().filter(|_| !best.0.contains_head(head)) else {
            return best;
        };
        let bytes = read_chain(objects, head.chain).await.unwrap_or_else(|error| {
            tracing::warn!(%error, chain = %head.chain, "cannot read an archived audit chain");
            Bytes::new()
        });
        self.choose_copy(head, best, bytes, class).await
    }
}
