//! Runs one pass at a time, and repeats it after freeing a full archive.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::full_store::SpaceReclaimer;
use crate::local_node::LocalNode;
use crate::pass::Pass;
use crate::pass_executor::PassExecutor;
use crate::stats::PassReport;
use crate::{ArchiveError, RetentionPlan};

/// The entry point of every pass.
pub(crate) struct PassRunner {
    node: Arc<LocalNode>,
    executor: Arc<PassExecutor>,
    space_reclaimer: Arc<SpaceReclaimer>,
    /// Held during a pass, a scrub and an inventory.
    pub pass_lock: tokio::sync::Mutex<()>,
}

impl PassRunner {
    pub fn new(
        node: &Arc<LocalNode>,
        executor: &Arc<PassExecutor>,
        space_reclaimer: &Arc<SpaceReclaimer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            executor: executor.clone(),
            space_reclaimer: space_reclaimer.clone(),
            pass_lock: Default::default(),
        })
    }

    /// Runs `pass`. If retention finds the store full, it frees space and runs `pass` again.
    pub async fn run_pass(
        &self,
        pass: Pass,
        report_progress: impl Fn(&PassReport) + Sync,
    ) -> Result<PassReport, ArchiveError> {
        let (_pass_lock, total) = (self.pass_lock.lock().await, Mutex::new(PassReport::default()));
        let add_progress = |report: PassReport| {
            if !pass.is_dry_run {
                self.node.stats.lock().totals += report;
            }
            let mut total = total.lock();
            *total += report;
            report_progress(&total);
        };
        if let Err(error) = self.executor.write_shards(&pass, &add_progress).await {
            // A deletion frees nothing in a bucket with versioning.
            if !(error.is_store_full() && pass.retention.is_some() && self.node.is_shared)
                || self.node.objects.is_versioned().await?
            {
                return Err(error);
            }
            tracing::warn!(%error, "the archive is full, so retention continues in small batches");
            Box::pin(self.space_reclaimer.free_space(&pass, &add_progress)).await?;
            // Each batch has counted all of them.
            total.lock().expiry.held_entries = 0;
            self.executor.write_shards(&pass, &add_progress).await?;
        }
        Ok(*total.lock())
    }

    pub async fn apply_retention(
        &self,
        plan: RetentionPlan,
        is_dry_run: bool,
        report_progress: impl Fn(&PassReport) + Sync,
    ) -> Result<PassReport, ArchiveError> {
        let (received_before, retention) = (plan.get_latest_cutoff(), Some(Arc::new(plan)));
        self.run_pass(Pass { received_before, retention, is_dry_run, ..Pass::default() }, report_progress).await
    }
}
