//! Runs repairs against the tables of an open store.

use std::sync::Arc;

use crate::directory::FileId;
use crate::disk::Disk;
use crate::error::ReadError;
use crate::index::Entry;
use crate::repair::{Repair, UnindexedRange};
use crate::tables::{CatalogUpdate, Tables};
use crate::{DamageReport, StoreError};

impl Tables {
    /// Applies `edit` to the current catalog, publishes the result and reports the damage.
    async fn run_repair(
        self: &Arc<Self>,
        edit: impl FnOnce(&mut Repair<'_>) -> Result<(), StoreError> + Send + 'static,
    ) -> Result<Vec<DamageReport>, StoreError> {
        let (tables, disk) = (self.clone(), self.disk.clone());
        self.disk
            .run_detached(async move {
                let mut update = CatalogUpdate::begin(&tables).await;
                let catalog = std::mem::take(&mut update.catalog);
                let job = move |disk: &Disk| {
                    let mut repair = Repair::new(disk, catalog);
                    edit(&mut repair)?;
                    let changed_streams = repair.finish()?;
                    repair.reports.iter().for_each(|report| disk.save_damage_report(report));
                    Ok((changed_streams, repair.catalog, repair.reports))
                };
                let result: Result<_, StoreError> = disk.run_read(job).await;
                if let Err(error @ StoreError::DiskFailed { .. }) = &result {
                    disk.fail(error.clone());
                }
                let reports: Vec<DamageReport>;
                (update.changed_streams, update.catalog, reports) = result?;
                if !reports.is_empty() {
                    update.commit_damage().await;
                }
                reports.iter().for_each(|report| disk.publish_damage_report(report.clone()));
                Ok(reports)
            })
            .await
    }

    /// Rebuilds the index `id`, unless it has been replaced since the catalog with `rebuild_count`.
    pub async fn repair_index(
        self: &Arc<Self>,
        id: FileId,
        rebuild_count: u64,
        reason: String,
    ) -> Result<Vec<DamageReport>, StoreError> {
        self.run_repair(move |repair| match repair.catalog.rebuild_count == rebuild_count {
            true => repair.rebuild_index(id, reason),
            false => Ok(()),
        })
        .await
    }

    /// Takes `ranges` out of the held ranges, unless an index has them by now.
    pub async fn discard_unindexed_ranges(
        self: &Arc<Self>,
        ranges: Vec<UnindexedRange>,
    ) -> Result<Vec<DamageReport>, StoreError> {
        self.run_repair(move |repair| {
            repair.discard_unindexed_ranges(&ranges);
            Ok(())
        })
        .await
    }

    /// Stops serving blocks that could not be read. Returns no report for a block that had already
    /// been moved or discarded.
    pub async fn discard_blocks(
        self: &Arc<Self>,
        failures: Vec<(Entry, ReadError)>,
    ) -> Result<Vec<DamageReport>, StoreError> {
        let is_unindexed = |id: &FileId| self.files.borrow().open_logs.contains_key(id);
        if failures.iter().any(|(entry, _)| is_unindexed(&entry.location.file)) {
            self.flush().await?;
        }
        self.run_repair(move |repair| {
            (failures.into_iter()).try_for_each(|(entry, error)| repair.discard_block(entry, error))
        })
        .await
    }
}
