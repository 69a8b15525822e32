//! Restores the store's state from its directory. It reads the manifest, the length of each index, the roots
//! of the unmerged indexes and the unindexed logs, and no other data.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;

use crate::block::Block;
use crate::catalog::{Catalog, Manifest};
use crate::directory::{FileId, FileKind};
use crate::disk::Disk;
use crate::error::ReadError;
use crate::frame::{ScanResult, ScannedBlock, scan_file};
use crate::index::{read_all_entries, read_index};
use crate::repair::Repair;
use crate::table::Table;
use crate::tables::{CatalogUpdate, Files, OpenLog, Tables};
use crate::{DamageKind, DamageReport, StoreError};

/// Loads the store, and returns the logs that it replayed.
pub(crate) async fn recover(tables: &Arc<Tables>) -> Result<Vec<FileId>, StoreError> {
    let (disk, streams, job_tables) = (&tables.disk, &tables.streams, tables.clone());
    let (logs, complete_tables) = disk.try_write(move |_| job_tables.load_catalog()).await?;
    for id in complete_tables {
        adopt_table(tables, id).await?;
    }
    let replay = |&id: &FileId| {
        let tables = tables.clone();
        disk.try_write(move |_| tables.replay_log(id))
    };
    try_join_all(logs.iter().map(replay)).await?;
    let mut keys = BTreeSet::from_iter(streams.map_all(|stream| Some(stream.key)));
    keys.extend(streams.get_catalog().manifest.streams.keys());
    keys.iter().for_each(|key| streams.reload_ranges(key));
    tables.load_range_clocks().await;
    // This records the format version and any repair. A full disk must not prevent reading.
    match CatalogUpdate::begin(tables).await.commit().await {
        Ok(()) | Err(StoreError::DiskFull { .. }) => Ok(logs),
        Err(error) => Err(error),
    }
}

/// Adds a table whose index was written after the last manifest.
async fn adopt_table(tables: &Tables, id: FileId) -> Result<(), StoreError> {
    let read_table = move |disk: &Disk| {
        Ok::<_, ReadError>(Table {
            index: read_index(&disk.directory, id)?,
            data_bytes: disk.directory.get_length(id, FileKind::Data)?,
            entries: read_all_entries(&disk.directory, id)?,
        })
    };
    let table = (tables.disk.run_read(read_table).await).map_err(ReadError::into_error)?;
    let mut update = CatalogUpdate::begin(tables).await;
    update.catalog.add_table(table.index, table.data_bytes, &table.entries);
    match update.merge_indexes().await {
        Ok(()) | Err(StoreError::DiskFull { .. }) => {}
        Err(error) => return Err(error),
    }
    tables.streams.publish_catalog(Arc::new(update.catalog), None, &[]);
    Ok(())
}

impl Tables {
    fn report_file(&self, kind: DamageKind, path: std::path::PathBuf, reason: String) {
        self.disk.report_damage(DamageReport { kind, path: path.display().to_string(), reason, ranges: Vec::new() });
    }

    /// Loads and repairs the catalog, and removes garbage. Returns the files that the manifest does
    /// not index: those that must be replayed, and those that already have an intact index.
    fn load_catalog(&self) -> Result<(Vec<FileId>, Vec<FileId>), StoreError> {
        let directory = &self.disk.directory;
        (directory.file_system.create_directories(&directory.path))
            .map_err(|error| StoreError::from_io(&directory.path, error))?;
        let files: BTreeSet<(FileId, FileKind)> = directory.list_files()?.into_iter().collect();
        let manifest = match Manifest::read(directory) {
            Ok(manifest) => manifest,
            Err(ReadError::Missing) if files.is_empty() => Manifest::default(),
            Err(error) => {
                let path = Manifest::get_path(directory);
                self.report_file(DamageKind::Manifest, path, error.into_reason()?);
                Manifest::default()
            }
        };
        let (mut open_logs, mut complete_tables) = (BTreeMap::new(), Vec::new());
        let ids: BTreeSet<FileId> = files.iter().map(|(id, _)| *id).collect();
        // It is repeated from the manifest's position, and its index may repeat a listed one.
        let is_unfinished_import =
            |id| manifest.import_position.is_some() && matches!(directory.get_length(id, FileKind::Data), Ok(0));
        for &id in &ids {
            let exists = |kind| files.contains(&(id, kind));
            let is_open = id > manifest.last_file_id || manifest.open_logs.contains_key(&id);
            let kept_kinds: &[FileKind] = if manifest.files.contains_key(&id) {
                &[FileKind::Data, FileKind::Index]
            } else if !is_open || !(exists(FileKind::Log) || exists(FileKind::Data) && !is_unfinished_import(id)) {
                &[]
            } else if exists(FileKind::Data) && read_all_entries(directory, id).is_ok() {
                directory.open_writable(id, FileKind::Index)?.sync()?;
                complete_tables.push(id);
                // The log stays until a manifest lists the table; the next start removes it.
                &FileKind::ALL
            } else if exists(FileKind::Log) {
                &[FileKind::Log]
            } else {
                &[FileKind::Data]
            };
            if let [kind] = *kept_kinds {
                open_logs.insert(
                    id,
                    OpenLog { kind, is_created: true, is_renamed: false, has_unread_bytes: false, length: 0 },
                );
            }
            for kind in FileKind::ALL {
                if exists(kind) && !kept_kinds.contains(&kind) {
                    directory.remove_file(id, kind);
                }
            }
        }
        for (id, _) in (manifest.open_logs.iter()).filter(|(id, exists)| **exists && !ids.contains(id)) {
            let path = directory.get_path(*id, FileKind::Log);
            self.report_file(DamageKind::MissingFile, path, "the log or bulk file is missing".into());
        }
        let last_file_id = manifest.last_file_id.max(ids.last().copied().unwrap_or_default());
        let catalog = self.repair_missing_files(manifest, &files)?;
        self.disk.update_available_bytes()?;
        let (logs, scrub_position) = (open_logs.keys().copied().collect(), catalog.manifest.scrub_position);
        self.files.send_replace(Files { open_logs, last_file_id, scrub_position, ..Files::default() });
        self.streams.publish_catalog(Arc::new(catalog), None, &[]);
        Ok((logs, complete_tables))
    }

    fn repair_missing_files(
        &self,
        manifest: Manifest,
        files: &BTreeSet<(FileId, FileKind)>,
    ) -> Result<Catalog, StoreError> {
        let listed_files = manifest.files.clone();
        let mut repair = Repair::new(&self.disk, Catalog { manifest, ..Catalog::default() });
        for (id, file) in listed_files {
            let result = file.check_index(&self.disk.directory, id);
            self.disk.directory.close_file(id, FileKind::Index);
            if let Err(error) = result {
                repair.rebuild_index(id, error.into_reason()?)?;
            } else if file.data_bytes > 0 && !files.contains(&(id, FileKind::Data)) {
                repair.discard_file(id)?;
            }
        }
        repair.finish()?;
        repair.reports.into_iter().for_each(|report| self.disk.report_damage(report));
        Ok(repair.catalog)
    }

    /// Adds the intact blocks of a log to the streams.
    fn replay_log(&self, id: FileId) -> Result<(), StoreError> {
        let kind = self.get_log(id).kind;
        // After a crash of the process alone, the last frame may be written but not synced.
        self.disk.directory.open_writable(id, kind)?.sync()?;
        self.disk.directory.sync()?;
        let result = match kind {
            FileKind::Log => scan_file(&self.disk.directory, id, kind, |block| self.replay_block(block)),
            _ => self.disk.scan_entries(id).map(|(entries, result)| {
                entries.into_iter().for_each(|entry| self.streams.add_bulk_block(entry, &[]));
                result
            }),
        };
        let result = match result {
            Ok(result) => result,
            Err(error) => ScanResult { length: 0, corruption: Some(error.into_reason()?), has_unread_bytes: true },
        };
        self.disk.directory.close_file(id, kind);
        if let Some(reason) = result.corruption {
            self.report_file(DamageKind::Log, self.disk.directory.get_path(id, kind), reason);
        }
        self.update_log(id, |log| (log.length, log.has_unread_bytes) = (result.length, result.has_unread_bytes));
        Ok(())
    }

    fn replay_block(&self, scanned: ScannedBlock) {
        let mut block = Block::from_records(scanned.layer, scanned.records);
        block.records[0].log_offset = scanned.location.offset;
        let slot = self.streams.update_stream(&block.summary.stream, |slot, _| slot);
        self.streams.add_live_block(slot, scanned.location.file, &mut block);
    }
}
