//! Takes over a chain from a disk outside the cluster.

use bytes::Bytes;
use cbb_control_state::{AccessCommand, Command};
use cbb_format::Hash;
use cbb_platform::WorkClass;

use super::copies::Copies;
use super::repair::replicate_head;
use crate::audit::single_copies::is_head_committed;

impl Copies {
    /// Saves the authentic part of `bytes` on two holders, and commits its head. Returns what it omits, if anything.
    pub(super) async fn import_chain(&self, chain: Hash, bytes: Bytes) -> Result<Option<String>, String> {
        let imported = self.verify_copy(chain, bytes.clone(), WorkClass::Repair).await;
        let (state, head) = (self.control.get_state(), &imported.head);
        let (authentic_bytes, rest) = (bytes.slice(..head.byte_count as usize), &bytes[head.byte_count as usize..]);
        // A last line without its end is an append that a crash has interrupted.
        let mut omission = rest.contains(&b'\n').then(|| {
            format!("audit chain {chain}: the entries after the first {} have no valid signature", head.entry_count)
        });
        if head.entry_count == 0 {
            return Ok(omission);
        }
        if let Some(committed) = state.access.audit_heads.get(&chain) {
            let (known, known_bytes) = self.fetch_any_copy(committed, WorkClass::Repair).await;
            let is_extension = authentic_bytes.starts_with(&known_bytes)
                && (head.entry_count < committed.entry_count || imported.contains_head(committed));
            if !is_extension && !known.contains_head(head) {
                return Ok(Some(format!("audit chain {chain}: the entries differ from the cluster's")));
            }
            if known.contains_head(committed) && head.entry_count <= committed.entry_count {
                // The cluster has every committed entry, which includes those that are damaged on the disk.
                omission.take_if(|_| bytes.len() as u64 <= committed.byte_count);
                return Ok(omission);
            }
        }
        let result = self.replace_local_prefix(chain, authentic_bytes).await;
        result.map_err(|error| format!("cannot save audit chain {chain}: {error}"))?;
        if !replicate_head(self, head).await {
            return Err(format!("too few nodes have saved audit chain {chain}"));
        }
        if !is_head_committed(&state, head) {
            let command = Command::Access(AccessCommand::AdvanceAuditHead(head.clone()));
            self.control.propose(command).await.map_err(|error| error.to_string())?;
        }
        Ok(omission)
    }
}
