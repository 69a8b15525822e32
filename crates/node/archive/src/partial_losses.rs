//! Gives up the destroyed blocks of an extent whose root is intact.
//!
//! Its intact blocks are written again with a higher generation. The extent then has nothing readable of its own, so
//! [`crate::losses`] can drop it. Hashes tell its copies from another branch of a fork at the same sequences.

use cbb_format::SequenceSet;
use cbb_storage::cold::Extent;

use crate::ArchiveError;
use crate::archive::Context;
use crate::pass::Pass;

impl Context {
    /// Returns the entries of `extent` that are not `damaged`, and that no higher generation of the index or of `others` has.
    /// With `needs_proof`, one that cannot be compared by hash does not count.
    async fn list_uncopied_sequences(
        &self,
        extent: &Extent,
        damaged: &SequenceSet,
        others: &[&Extent],
        needs_proof: bool,
    ) -> Result<SequenceSet, ArchiveError> {
        let indexed = self.store.list_extents(&extent.summary.stream).await?;
        let mut sequences = SequenceSet::from_iter([extent.summary.range.sequences]).subtract(damaged);
        for other in indexed.iter().map(|(_, other)| other).chain(others.iter().copied()) {
            if other.summary.stream != extent.summary.stream || other.generation <= extent.generation {
                continue;
            }
            for &part in sequences.intersect(&SequenceSet::from_iter([other.summary.range.sequences])).get_ranges() {
                if self.store.compare_extents([extent, other], part.last).await?.unwrap_or(!needs_proof) {
                    sequences.remove(part);
                }
            }
        }
        Ok(sequences)
    }

    /// Returns whether the damaged blocks of `extent` are among the reported `losses`, and the index or `others` have the
    /// rest. It is `None` if no block among `losses` is damaged.
    pub async fn has_only_lost_blocks(
        &self,
        extent: &Extent,
        losses: &SequenceSet,
        others: &[&Extent],
    ) -> Result<Option<bool>, ArchiveError> {
        let damaged = self.store.find_extent_damage(extent, losses).await?;
        if damaged.is_empty() {
            return Ok(None);
        }
        // A copy that has expired since has no hashes, and its original must not return.
        let is_copied =
            self.list_uncopied_sequences(extent, &damaged.intersect(losses), others, false).await?.is_empty();
        Ok(Some(is_copied && self.is_beyond_repair(extent).await))
    }

    /// Writes the entries of `extent` that are not `damaged` again, and returns whether the extent can be dropped.
    pub async fn copy_intact_blocks(&self, extent: &Extent, damaged: &SequenceSet) -> Result<bool, ArchiveError> {
        if damaged.is_empty() || !self.is_beyond_repair(extent).await {
            return Ok(false);
        }
        let sequences =
            self.list_uncopied_sequences(extent, damaged, &[], self.is_forked(extent.summary.stream)).await?;
        let (shards, robot) = (self.cluster.list_shards(), extent.summary.stream.robot);
        let Some(shard) = shards.iter().find(|it| it.robots.binary_search(&robot).is_ok()) else { return Ok(false) };
        let pass = Pass { copied: Some((extent.clone(), sequences)), ..Pass::default() };
        self.write_shard(shard, &pass, &|_| ()).await?;
        Ok(true)
    }

    async fn is_beyond_repair(&self, extent: &Extent) -> bool {
        matches!(self.repair_object(extent, "a block is damaged").await, Err(ArchiveError::Damaged { .. }))
    }
}
