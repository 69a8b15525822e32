//! Gives up the destroyed blocks of an extent whose root is intact.
//!
//! Its intact blocks are written again with a higher generation. The extent then has nothing readable of its own, so
//! [`crate::losses`] can drop it. Hashes tell its copies from another branch of a fork at the same sequences.

use std::sync::Arc;

use cbb_format::SequenceSet;
use cbb_storage::cold::Extent;

use crate::ArchiveError;
use crate::local_node::LocalNode;
use crate::loss_detection::LossDetector;
use crate::pass::Pass;
use crate::writer::ObjectWriter;

/// Copies the intact blocks of a damaged extent.
pub(crate) struct BlockCopier {
    node: Arc<LocalNode>,
    loss_detector: Arc<LossDetector>,
    writer: Arc<ObjectWriter>,
}

impl BlockCopier {
    pub fn new(node: &Arc<LocalNode>, loss_detector: &Arc<LossDetector>, writer: &Arc<ObjectWriter>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), loss_detector: loss_detector.clone(), writer: writer.clone() })
    }

    /// Writes the entries of `extent` that are not `damaged` again, and returns whether the extent can be dropped.
    pub async fn copy_intact_blocks(&self, extent: &Extent, damaged: &SequenceSet) -> Result<bool, ArchiveError> {
        if damaged.is_empty() || !self.loss_detector.is_beyond_repair(extent).await {
            return Ok(false);
        }
        let sequences = self
            .loss_detector
            .list_uncopied_sequences(extent, damaged, &[], self.node.is_forked(extent.summary.stream))
            .await?;
        let (shards, robot) = (self.node.cluster.list_shards(), extent.summary.stream.robot);
        let Some(shard) = shards.iter().find(|shard| shard.robots.binary_search(&robot).is_ok()) else {
            return Ok(false);
        };
        let pass = Pass { copied: Some((extent.clone(), sequences)), ..Pass::default() };
        self.writer.write_shard(shard, &pass, &|_| ()).await?;
        Ok(true)
    }
}
