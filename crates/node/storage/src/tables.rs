//! What the store holds: its streams, its unindexed logs, and the catalog of its tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{SequenceRange, StreamKey};
use tokio::sync::{Mutex, MutexGuard, watch};

use crate::StoreError;
use crate::catalog::Catalog;
use crate::directory::{FileId, FileKind};
use crate::disk::Disk;
use crate::index::{Entry, write_index};
use crate::repair::Repair;
use crate::search::Search;
use crate::streams::Streams;
use crate::write_queue::{LIVE_WRITER, Tickets, WriteQueues};

/// The number of indexes of one level that are merged into one index of the next level.
const MERGE_FANOUT: usize = 8;

/// A write-ahead log or bulk file that has no index yet.
#[derive(Debug, Clone, Copy)]
pub(crate) struct OpenLog {
    pub kind: FileKind,
    pub is_created: bool,
    /// Whether a write-ahead log has become the data file of its table.
    pub is_renamed: bool,
    /// Whether a read failed while it was replayed.
    pub has_unread_bytes: bool,
    pub length: u64,
}

/// What is known of the files beyond the catalog. No insert and no read needs it.
#[derive(Default)]
pub(crate) struct Files {
    pub open_logs: BTreeMap<FileId, OpenLog>,
    pub last_file_id: FileId,
    /// Logs up to this id are closed without waiting for their size or age.
    pub flush_through: FileId,
    pub scrub_position: FileId,
}

pub(crate) struct Tables {
    pub disk: Arc<Disk>,
    pub streams: Streams,
    pub queues: WriteQueues,
    pub files: watch::Sender<Files>,
    /// Held from reading the catalog until its successor is published.
    pub catalog_lock: Mutex<()>,
    /// Held while blocks are copied or removed, so that a copy cannot undo a removal.
    pub rewrite_lock: Mutex<()>,
    /// As for [`Store::update_destroyed_extents`](crate::Store::update_destroyed_extents).
    pub destroyed_extents: watch::Sender<Option<Vec<cbb_format::Summary>>>,
}

impl Tables {
    pub fn new(disk: Arc<Disk>) -> Self {
        Self {
            disk,
            streams: Streams::new(),
            queues: WriteQueues::default(),
            files: watch::Sender::default(),
            catalog_lock: Mutex::default(),
            rewrite_lock: Mutex::default(),
            destroyed_extents: watch::Sender::new(Some(Vec::new())),
        }
    }

    /// Returns a new id. No manifest lists it as used without also listing `log` under it.
    pub fn allocate_file_id(&self, log: Option<OpenLog>) -> FileId {
        let mut id = FileId::default();
        self.files.send_modify(|files| {
            id = files.last_file_id.get_successor(self.disk.platform.generate_random());
            files.last_file_id = id;
            files.open_logs.extend(log.map(|log| (id, log)));
        });
        id
    }

    pub fn get_log(&self, id: FileId) -> OpenLog {
        self.files.borrow().open_logs[&id]
    }

    pub fn update_log(&self, id: FileId, update: impl FnOnce(&mut OpenLog)) {
        self.files.send_modify(|files| update(files.open_logs.get_mut(&id).expect("the log has no index yet")));
    }

    pub async fn wait_for_queued_records(&self) -> Result<(), StoreError> {
        self.queues.wait_for_tickets(&self.disk, self.queues.get_all_tickets()).await
    }

    /// As [`Self::wait_for_queued_records`] for the live queue alone. The bulk queues can be a second long, so the
    /// duplicate of a hedged live segment first looks for its original here.
    pub async fn wait_for_live_records(&self) -> Result<(), StoreError> {
        let mut tickets = Tickets::default();
        tickets[LIVE_WRITER] = self.queues.get_all_tickets()[LIVE_WRITER];
        self.queues.wait_for_tickets(&self.disk, tickets).await
    }

    /// As [`Store::barrier`](crate::Store::barrier).
    pub fn barrier(self: &Arc<Self>) -> impl Future<Output = Result<(), StoreError>> + Send + use<> {
        let (tickets, last_deferred) = (self.queues.get_all_tickets(), self.queues.deferred_insert_count.get());
        let tables = self.clone();
        async move {
            let Self { disk, queues, .. } = &*tables;
            queues.wait_for_tickets(disk, tickets).await?;
            disk.wait_until(&queues.deferred_inserts, |numbers| {
                numbers.first().is_none_or(|number| *number > last_deferred)
            })
            .await?;
            // A deferred insert that failed may have left its record in a stalled queue.
            disk.check_progress()
        }
    }

    /// Closes the current logs, and waits until every record queued so far is in an indexed
    /// file. Returns an id that is at least that of each such file. It does not wait for deferred
    /// inserts, because their reads can await a repair or an import that calls it.
    pub async fn flush(&self) -> Result<FileId, StoreError> {
        self.wait_for_queued_records().await?;
        self.disk.check_progress()?;
        self.files.send_modify(|files| files.flush_through = files.last_file_id);
        let last_id = self.files.borrow().flush_through;
        self.queues.writers.iter().for_each(|writer| writer.wakeup.notify_one());
        self.disk.wait_until(&self.files, |files| files.open_logs.range(..=last_id).next().is_none()).await?;
        Ok(last_id)
    }
}

/// A new catalog under construction. Only one exists at a time.
pub(crate) struct CatalogUpdate<'a> {
    tables: &'a Tables,
    _lock: MutexGuard<'a, ()>,
    pub catalog: Catalog,
    /// The log whose blocks the new catalog indexes.
    pub indexed_log: Option<FileId>,
    /// The streams whose held ranges differ in the new catalog.
    pub changed_streams: Vec<StreamKey>,
}

impl<'a> CatalogUpdate<'a> {
    pub async fn begin(tables: &'a Tables) -> Self {
        let lock = tables.catalog_lock.lock().await;
        Self {
            tables,
            _lock: lock,
            catalog: Catalog::clone(&tables.streams.get_catalog()),
            indexed_log: None,
            changed_streams: Vec::new(),
        }
    }

    /// Merges the oldest indexes of each level that has enough of them.
    pub async fn merge_indexes(&mut self) -> Result<(), StoreError> {
        loop {
            let mut levels: BTreeMap<(u32, bool), Vec<FileId>> = BTreeMap::new();
            for id in self.catalog.roots.keys() {
                let file = &self.catalog.manifest.files[id];
                levels.entry((file.level, file.has_extents)).or_default().push(*id);
            }
            let Some(((level, _), mut children)) = levels.into_iter().find(|(_, ids)| ids.len() >= MERGE_FANOUT) else {
                return Ok(());
            };
            children.truncate(MERGE_FANOUT);
            let pages: Vec<_> = children.iter().map(|id| self.catalog.roots[id].clone()).collect();
            let id = self.tables.allocate_file_id(None);
            let write = move |disk: &Disk| {
                let entries = pages.iter().flat_map(|page| page.iter());
                write_index(&disk.directory, id, level + 1, entries)
                    .inspect_err(|_| disk.directory.remove_file(id, FileKind::Index))
            };
            let index = self.tables.disk.try_write(write).await?;
            self.catalog.add_parent(index, &children);
        }
    }

    /// Writes the manifest, publishes the catalog, and removes the files that it no longer lists.
    pub async fn commit(mut self) -> Result<(), StoreError> {
        let catalog = self.finish_catalog();
        let (written, previous) = (catalog.clone(), self.tables.streams.get_catalog());
        (self.tables.disk.try_write(move |disk| written.manifest.write(&disk.directory))).await?;
        self.publish_catalog(catalog.clone());
        let remove_files = move |disk: &Disk| {
            let files = &catalog.manifest.files;
            for id in (previous.manifest.files.keys()).filter(|id| !files.contains_key(id)) {
                disk.directory.remove_file(*id, FileKind::Index);
                disk.directory.remove_file(*id, FileKind::Data);
            }
        };
        let tables = self.tables;
        drop(self);
        tables.load_range_clocks().await;
        tables.disk.run_read(remove_files).await;
        Ok(())
    }

    /// Derives the ranges of `streams` from the indexes again, after some of their blocks were removed or `new_entries` added.
    pub async fn recompute_streams(
        &mut self,
        streams: BTreeSet<StreamKey>,
        new_entries: Vec<Entry>,
    ) -> Result<(), StoreError> {
        let catalog = std::mem::take(&mut self.catalog);
        let recompute = move |disk: &Disk| {
            let mut repair = Repair::new(disk, catalog);
            repair.suspect_streams(&streams, &new_entries);
            let changed_streams = repair.finish()?;
            repair.reports.into_iter().for_each(|report| disk.report_damage(report));
            Ok((changed_streams, repair.catalog))
        };
        let (changed_streams, catalog) = self.tables.disk.try_write(recompute).await?;
        self.changed_streams.extend(changed_streams);
        self.catalog = catalog;
        Ok(())
    }

    /// Publishes the catalog even if the manifest cannot be written. This suits the record of
    /// damage, which must stop being served at once and can be detected again after a restart.
    pub async fn commit_damage(mut self) {
        let catalog = self.finish_catalog();
        self.publish_catalog(catalog.clone());
        self.catalog = Catalog::clone(&catalog);
        if let Err(error) = self.commit().await {
            tracing::warn!(%error, "cannot record damage in the manifest");
        }
    }

    fn finish_catalog(&mut self) -> Arc<Catalog> {
        let mut catalog = std::mem::take(&mut self.catalog);
        let files = self.tables.files.borrow();
        catalog.manifest.last_file_id = files.last_file_id;
        catalog.manifest.scrub_position = files.scrub_position;
        catalog.manifest.open_logs = (files.open_logs.iter())
            .filter(|(id, _)| Some(**id) != self.indexed_log)
            .map(|(id, log)| (*id, log.is_created))
            .collect();
        Arc::new(catalog)
    }

    fn publish_catalog(&self, catalog: Arc<Catalog>) {
        self.tables.streams.publish_catalog(catalog, self.indexed_log, &self.changed_streams);
        if let Some(log) = self.indexed_log {
            self.tables.files.send_modify(|files| files.open_logs.retain(|id, _| *id != log));
        }
    }
}

impl Tables {
    /// Reads the clocks that are missing after a start, an import or damage. An unreadable one stays unknown.
    pub async fn load_range_clocks(&self) {
        let requests = self.streams.map_all(|stream| {
            let ends = stream.clocks.list_unknown_ends(&stream.durable);
            (!ends.is_empty()).then_some((stream.key, ends))
        });
        for (key, ends) in requests {
            let snapshot = self.streams.take_snapshot(&key);
            let find_blocks = move |disk: &Disk| {
                let search = Search::new(disk, &snapshot, true).without_extents();
                let find = |(branch, sequence)| {
                    search
                        .collect(SequenceRange::new(sequence, sequence), |node| node.matches_branch(Some(branch)))
                        .ok()
                };
                Vec::from_iter(ends.into_iter().filter_map(find).flatten())
            };
            let nodes = self.disk.run_read(find_blocks).await;
            self.streams.add_range_clocks(&key, &nodes);
        }
    }
}
