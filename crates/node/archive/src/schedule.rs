//! Starts archiving, retention and the inventory when they are due.

use std::sync::Arc;
use std::time::Duration;

use cbb_format::Timestamp;
use tokio::time::Instant;

use crate::ArchiveError;
use crate::catalog::Catalog;
use crate::garbage::GarbageCollector;
use crate::import::Importer;
use crate::local_node::LocalNode;
use crate::pass::Pass;
use crate::pass_runner::PassRunner;
use crate::scrub::Scrubber;

/// The catalogue is read this many times per `interval`, and a failed pass is repeated as often.
const TICKS_PER_INTERVAL: u32 = 6;
/// The time between two searches for deleted files. It is below a day, the shortest delay of a lifecycle rule.
const INVENTORY_INTERVAL: Duration = Duration::from_secs(12 * 3600);

/// The task that does the scheduled work.
pub(crate) struct Scheduler {
    node: Arc<LocalNode>,
    catalog: Arc<Catalog>,
    importer: Arc<Importer>,
    garbage_collector: Arc<GarbageCollector>,
    scrubber: Arc<Scrubber>,
    runner: Arc<PassRunner>,
}

impl Scheduler {
    pub fn new(
        node: &Arc<LocalNode>,
        catalog: &Arc<Catalog>,
        importer: &Arc<Importer>,
        garbage_collector: &Arc<GarbageCollector>,
        scrubber: &Arc<Scrubber>,
        runner: &Arc<PassRunner>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            catalog: catalog.clone(),
            importer: importer.clone(),
            garbage_collector: garbage_collector.clone(),
            scrubber: scrubber.clone(),
            runner: runner.clone(),
        })
    }

    pub async fn run_schedule(self: Arc<Self>) {
        let mut deadlines = [Instant::now(); 3];
        // The next attempt is minutes away.
        let job =
            self.node.platform.jobs.register("archive", "its disk is not freed, because archiving or retention fails");
        let job = job.with_grace_period(Duration::ZERO);
        loop {
            tokio::time::sleep(self.node.options.interval / TICKS_PER_INTERVAL).await;
            let result = self.node.cancel_if_stalled(self.run_due_work(&mut deadlines)).await;
            job.record_result(&result);
            let error = result.err();
            let mut stats = self.node.stats.lock();
            if let Some(error) = &error {
                tracing::warn!(%error, "archiving failed; the records stay on the replicas");
                stats.failure_count += 1;
            }
            stats.last_error = error.map(|error| error.to_string());
        }
    }

    /// Does the scheduled work that is due, and moves the deadline of each part that succeeds.
    async fn run_due_work(&self, deadlines: &mut [Instant; 3]) -> Result<(), ArchiveError> {
        let (now, [inventory, archiving, retention]) = (Instant::now(), deadlines);
        let result = self.run_due_archiving(now, inventory, archiving).await;
        // Only retention frees a full store.
        if result.as_ref().err().is_none_or(ArchiveError::is_store_full) {
            self.run_due_retention(now, retention).await?;
        }
        result
    }

    async fn run_due_archiving(
        &self,
        now: Instant,
        inventory: &mut Instant,
        archiving: &mut Instant,
    ) -> Result<(), ArchiveError> {
        if self.node.is_shared && now >= *inventory {
            let _pass_lock = self.runner.pass_lock.lock().await;
            self.scrubber.restore_deleted_files().await?;
            *inventory = now + INVENTORY_INTERVAL;
        }
        if let Some(hot_period) = self.node.options.hot_period.filter(|_| now >= *archiving) {
            let hot_period = Timestamp::try_from(hot_period.as_nanos()).unwrap_or(Timestamp::MAX);
            let pass = Pass {
                received_before: self.node.platform.clock.get_wall_time().saturating_sub(hot_period),
                ..Pass::default()
            };
            self.runner.run_pass(pass, |_| ()).await?;
            *archiving = now + self.node.options.interval;
        } else if self.node.is_shared {
            self.importer.import_entries(&[]).await?;
        }
        Ok(())
    }

    async fn run_due_retention(&self, now: Instant, retention: &mut Instant) -> Result<(), ArchiveError> {
        if now >= *retention {
            let plan = match self.node.cluster.plan_retention().await {
                // A pass can have failed after its commit, and its rule can have been removed since.
                Ok(None) => self.node.cluster.plan_rewrite().await,
                result => result,
            };
            if let Some(plan) = plan.map_err(ArchiveError::Retention)? {
                self.runner.apply_retention(plan, false, |_| ()).await?;
                self.node.store.collect_garbage().await?;
            }
            // A hand-off or a damaged extent leaves private objects without a reference.
            if self.catalog.get_position().is_shared == Some(false) {
                let _pass_lock = self.runner.pass_lock.lock().await;
                self.importer.import_entries(&[]).await?;
                self.garbage_collector.collect_private_garbage().await?;
            }
            *retention = now + self.node.options.retention_interval;
        }
        Ok(())
    }
}
