//! Applies retention to a shared archive that has no space for all rewritten objects.
//!
//! An object can be deleted only after its replacement is committed. So the due objects are rewritten in small batches,
//! each of which frees the space for the next. If not even one object fits, parity files wait in memory meanwhile.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use cbb_storage::cold::ObjectName;

use crate::decision::ExpiryDecider;
use crate::local_node::LocalNode;
use crate::objects::{get_object_path, get_parity_path, get_shard_prefix, parse_object_id};
use crate::pass::Pass;
use crate::pass_executor::PassExecutor;
use crate::pass_planner::PassPlanner;
use crate::{ArchiveError, PassReport};

/// The evicted parity has at most this many times `object_bytes`. An object has up to two times that.
const MAX_EVICTED_OBJECT_SIZES: usize = 3;
/// The first eviction frees `object_bytes` divided by this. Each further one doubles the freed space.
const FIRST_EVICTION_DIVISOR: usize = 16;

/// The parity files that are deleted from the store, each with the path of its object.
type EvictedParity = Vec<(String, Bytes)>;

/// Frees space in a full archive.
pub(crate) struct SpaceReclaimer {
    node: Arc<LocalNode>,
    planner: Arc<PassPlanner>,
    expiry_decider: Arc<ExpiryDecider>,
    executor: Arc<PassExecutor>,
}

impl SpaceReclaimer {
    pub fn new(
        node: &Arc<LocalNode>,
        planner: &Arc<PassPlanner>,
        expiry_decider: &Arc<ExpiryDecider>,
        executor: &Arc<PassExecutor>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            planner: planner.clone(),
            expiry_decider: expiry_decider.clone(),
            executor: executor.clone(),
        })
    }

    /// Rewrites as many of the objects that are due in `pass` as the store's space allows, and deletes the old ones.
    pub async fn free_space(
        &self,
        pass: &Pass,
        add_progress: &(dyn Fn(PassReport) + Sync),
    ) -> Result<(), ArchiveError> {
        let (mut due_ids, mut evicted) = (BTreeSet::new(), EvictedParity::new());
        for shard in self.node.list_written_shards() {
            let (pass, _) = self.expiry_decider.commit_expiry(&shard, pass).await?;
            due_ids.extend(self.planner.plan_rewrites(&shard, &pass).await?.objects);
        }
        let result = self.rewrite_in_batches(pass, &due_ids, &mut evicted, add_progress).await;
        result.and(self.restore_parity(evicted).await)
    }

    /// A batch doubles after a success, and halves if the store is full. It ends once no remaining object fits.
    async fn rewrite_in_batches(
        &self,
        pass: &Pass,
        due_ids: &BTreeSet<u64>,
        evicted: &mut EvictedParity,
        add_progress: &(dyn Fn(PassReport) + Sync),
    ) -> Result<(), ArchiveError> {
        let (mut queue, mut batch_size, mut failure_count) = (VecDeque::from_iter(due_ids.iter().copied()), 1, 0);
        while failure_count < queue.len() {
            let ids = BTreeSet::from_iter(queue.iter().take(batch_size).copied());
            let (id_count, batch) = (ids.len(), Pass { selected_objects: Some(ids), ..pass.clone() });
            match self.executor.write_shards(&batch, add_progress).await {
                Ok(()) => {
                    queue.drain(..id_count);
                    (batch_size, failure_count) = (2 * id_count, 0);
                    // A hard link keeps the space of a deleted object.
                    self.node.objects.update_links().await;
                }
                Err(error) if !error.is_store_full() => return Err(error),
                Err(_) if id_count > 1 => batch_size = id_count / 2,
                Err(_) if self.evict_parity(due_ids, evicted).await? => failure_count = 0,
                // Less can remain of another object.
                Err(_) => {
                    queue.rotate_left(1);
                    failure_count += 1;
                }
            }
        }
        Ok(())
    }

    /// Moves further parity files of this node's shards to `evicted`, those of `due_ids` first. Returns whether it has moved one.
    async fn evict_parity(&self, due_ids: &BTreeSet<u64>, evicted: &mut EvictedParity) -> Result<bool, ArchiveError> {
        let (object_bytes, previous_count) = (self.node.options.object_bytes, evicted.len());
        let mut byte_count: usize = evicted.iter().map(|(_, bytes)| bytes.len()).sum();
        let target_bytes = (2 * byte_count)
            .clamp(object_bytes.div_ceil(FIRST_EVICTION_DIVISOR), object_bytes * MAX_EVICTED_OBJECT_SIZES);
        let mut object_paths = Vec::new();
        for shard in self.node.list_written_shards() {
            let paths = self.node.objects.list(&get_parity_path(&get_shard_prefix(shard.id)), None).await?;
            let ids = paths.iter().filter_map(|path| parse_object_id(path));
            object_paths.extend(ids.map(|id| (!due_ids.contains(&id), get_object_path(shard.id, id))));
        }
        object_paths.sort();
        for (_, object_path) in object_paths {
            if byte_count >= target_bytes {
                break;
            }
            let parity_path = get_parity_path(&object_path);
            let bytes = self.node.objects.read(&parity_path).await?;
            byte_count += bytes.len();
            evicted.push((object_path, bytes));
            self.node.objects.delete(&parity_path).await?;
        }
        Ok(evicted.len() > previous_count)
    }

    /// Uploads the parity of the objects that remain. `Scrubber::restore_deleted_files` computes what this leaves out.
    async fn restore_parity(&self, evicted: EvictedParity) -> Result<(), ArchiveError> {
        for (object_path, bytes) in evicted {
            let (object, parity_path) = (ObjectName::new_current(&object_path), get_parity_path(&object_path));
            if self.node.objects.confirm_object(&object).await? {
                self.node.objects.write_verified(parity_path.clone(), bytes).await?;
                // Another primary can have deleted the object meanwhile, and no parity may outlive its object.
                if !self.node.objects.confirm_object(&object).await? {
                    self.node.objects.delete(&parity_path).await?;
                }
            }
        }
        Ok(())
    }
}
