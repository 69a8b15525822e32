//! Runs one attempt of a pass over every shard.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};

use crate::garbage::GarbageCollector;
use crate::identity::IdentityChecker;
use crate::import::Importer;
use crate::local_node::LocalNode;
use crate::pass::Pass;
use crate::stats::PassReport;
use crate::writer::ObjectWriter;
use crate::{ArchiveError, ShardView};

/// One shard encodes while the other uploads.
const MAX_CONCURRENT_SHARDS: usize = 2;

/// Writes the shards, imports the result and collects the garbage.
pub(crate) struct PassExecutor {
    node: Arc<LocalNode>,
    identity_checker: Arc<IdentityChecker>,
    importer: Arc<Importer>,
    garbage_collector: Arc<GarbageCollector>,
    writer: Arc<ObjectWriter>,
}

impl PassExecutor {
    pub fn new(
        node: &Arc<LocalNode>,
        identity_checker: &Arc<IdentityChecker>,
        importer: &Arc<Importer>,
        garbage_collector: &Arc<GarbageCollector>,
        writer: &Arc<ObjectWriter>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            identity_checker: identity_checker.clone(),
            importer: importer.clone(),
            garbage_collector: garbage_collector.clone(),
            writer: writer.clone(),
        })
    }

    /// Runs `pass` over every shard, also if one fails, and imports the result. The caller holds `pass_lock`.
    pub async fn write_shards(
        &self,
        pass: &Pass,
        add_progress: &(dyn Fn(PassReport) + Sync),
    ) -> Result<(), ArchiveError> {
        self.node.store.flush().await?;
        self.identity_checker.check_identity().await?;
        self.importer.import_entries(&[]).await?;
        let all_shards = self.node.cluster.list_shards();
        let shards = Vec::from_iter(all_shards.iter().filter(|shard| self.node.writes_shard(shard)).cloned());
        if !pass.is_dry_run && !shards.is_empty() {
            self.node.cluster.archive_registry().await?;
        }
        let writes: Vec<_> =
            all_shards.iter().map(|shard| self.writer.write_shard_with_retry(shard, pass, add_progress)).collect();
        let results: Vec<_> = stream::iter(writes).buffer_unordered(MAX_CONCURRENT_SHARDS).collect().await;
        self.importer.import_entries(&[]).await?;
        results.into_iter().collect::<Result<(), _>>()?;
        if !pass.is_dry_run {
            let mut deleted_objects = if pass.retention.is_some() { self.collect_garbage(&shards).await? } else { 0 };
            for shard in &shards {
                deleted_objects += self.garbage_collector.delete_orphans(shard).await?;
            }
            add_progress(PassReport { deleted_objects, ..PassReport::default() });
        }
        Ok(())
    }

    pub async fn collect_garbage(&self, shards: &[ShardView]) -> Result<u64, ArchiveError> {
        if !self.node.is_shared {
            return self.garbage_collector.collect_private_garbage().await;
        }
        let mut deleted_count = 0;
        for relatives in shards.iter().map(|shard| &shard.relatives).collect::<BTreeSet<_>>() {
            deleted_count += self.garbage_collector.collect_shared_garbage(relatives).await?;
        }
        Ok(deleted_count)
    }
}
