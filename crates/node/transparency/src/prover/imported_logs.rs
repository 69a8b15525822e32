//! Adds the proofs that only the log of another history has.
//!
//! This cluster logs an imported entry again, and a witness then sees it late. The other log shows the earlier time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_control_state::{ControlState, ImportedLog};
use cbb_format::ShardId;
use cbb_merkle::{LogProofs, ShardProof};

use super::{Assembler, ProofRequest, ProveShard, ShardRanges};
use crate::LogError;
use crate::log_reader::LogReader;
use crate::log_service::LogService;

impl LogService {
    /// Adds the cosigned leaves of each imported log of `state` to `proofs`. A bundle is valid without them.
    pub(super) async fn add_imported_proofs(
        &self,
        state: &ControlState,
        request: &ProofRequest,
        proofs: &mut LogProofs,
    ) {
        for log in Vec::from_iter(state.imports.logs.iter()) {
            match self.prove_in_imported_log(state, log, request, proofs).await {
                Ok(imported_proofs) => proofs.merge(imported_proofs),
                Err(error) => tracing::warn!(%error, "cannot read an imported log, so entries can be labelled late"),
            }
        }
    }

    async fn prove_in_imported_log(
        &self,
        state: &ControlState,
        log: &ImportedLog,
        request: &ProofRequest,
        known_proofs: &LogProofs,
    ) -> Result<LogProofs, LogError> {
        let mut requests = BTreeMap::<ShardId, ShardRanges>::new();
        for range in &request.ranges {
            for (robot, shard) in log.iter_logged_ids(range.robot) {
                requests.entry(shard).or_default().0.entry((robot, range.chain)).or_default().insert(range.sequences);
            }
        }
        let (state, mut shards) = (Arc::new(state.with_imported_log(log)), Vec::new());
        for (shard, ranges) in requests {
            let (history, window_end_ns) = (state.transparency.get_trees(shard), request.window_end_ns);
            let reply = self.search_trees(ProveShard { history, ranges, window_end_ns, needs_seals: false }).await?;
            shards.extend(reply.proofs);
        }
        // The two logs share the trees from before their fork.
        let known_shards = known_proofs.checkpoints.iter().flat_map(|checkpoint| &checkpoint.shards);
        let known_trees = BTreeSet::from_iter(known_shards.map(ShardProof::compute_leaf_hash));
        shards.retain(|proof| {
            proof.log_index < log.get_cosigned_size() && !known_trees.contains(&proof.compute_leaf_hash())
        });
        if shards.is_empty() {
            return Ok(LogProofs::default());
        }
        let mut assembler = Assembler::new(LogReader::new(self, state.clone()));
        assembler.add_shards(shards).await?;
        let mut proofs = assembler.finish().await?;
        self.add_statements(&state, &mut proofs).await?;
        Ok(proofs)
    }
}
