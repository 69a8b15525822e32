//! Turns closed logs into indexed tables, merges indexes, and publishes new catalogs.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::StreamKey;
use tokio::sync::MutexGuard;

use crate::StoreError;
use crate::block::Block;
use crate::buffer_pool::BufferPool;
use crate::catalog::Catalog;
use crate::directory::{FileId, FileKind, WritableFile};
use crate::frame::{TARGET_FRAME_BYTES, encode_frame};
use crate::index::{Entry, IndexFile, Node, Target, write_index};
use crate::shared::{OpenLog, Shared};

/// The number of indexes of one level that are merged into one of the next.
const MERGE_FANOUT: usize = 8;

/// An index, and its data file if it has one, that are synced but not yet in the catalog.
pub(crate) struct Table {
    pub index: IndexFile,
    pub data_bytes: u64,
    pub entries: Vec<Entry>,
}

/// Writes blocks to a new data file. All methods block.
pub(crate) struct TableWriter<'a> {
    shared: &'a Shared,
    file: WritableFile,
    length: u64,
    blocks: Vec<Arc<Block>>,
    block_bytes: usize,
    entries: Vec<Entry>,
}

impl<'a> TableWriter<'a> {
    pub fn create(shared: &'a Shared, id: FileId) -> Result<Self, StoreError> {
        shared.directory.remove_file(id, FileKind::Data);
        Ok(Self {
            shared,
            file: shared.directory.open_writable(id, FileKind::Data)?,
            length: 0,
            blocks: Vec::new(),
            block_bytes: 0,
            entries: Vec::new(),
        })
    }

    pub fn push(&mut self, block: Arc<Block>) -> Result<(), StoreError> {
        self.block_bytes += block.length;
        self.blocks.push(block);
        if self.block_bytes >= TARGET_FRAME_BYTES {
            self.write_frame()?;
        }
        Ok(())
    }

    /// Adds the entry of an extent, which has no bytes in the data file.
    pub fn push_extent(&mut self, mut entry: Entry) {
        if let Target::Extent { owner, .. } = &mut entry.target {
            *owner = self.file.id;
        }
        self.entries.push(entry);
    }

    fn write_frame(&mut self) -> Result<(), StoreError> {
        static POOL: parking_lot::Mutex<Vec<BufferPool>> = parking_lot::Mutex::new(Vec::new());
        let mut pool = POOL.lock().pop().unwrap_or_default();
        let blocks = self.blocks.iter().map(|block| &**block);
        let frame = encode_frame(self.file.id, self.length, blocks, &mut pool);
        POOL.lock().push(pool);
        self.file.write(&frame.bytes, self.length)?;
        self.length += frame.bytes.len() as u64;
        for (block, location) in self.blocks.drain(..).zip(frame.locations) {
            self.entries.push(Entry::for_block(&block, location));
        }
        self.block_bytes = 0;
        Ok(())
    }

    /// Syncs the data file and writes its index.
    pub fn finish(mut self) -> Result<Table, StoreError> {
        if !self.blocks.is_empty() {
            self.write_frame()?;
        }
        self.file.sync()?;
        self.shared.index_entries(self.file.id, self.length, self.entries)
    }
}

/// A new catalog under construction. Only one exists at a time.
pub(crate) struct CatalogUpdate<'a> {
    shared: &'a Arc<Shared>,
    _lock: MutexGuard<'a, ()>,
    pub catalog: Catalog,
    /// The log whose blocks the new catalog indexes.
    pub indexed_log: Option<FileId>,
    /// The streams whose held ranges differ in the new catalog.
    pub changed_streams: Vec<StreamKey>,
}

impl<'a> CatalogUpdate<'a> {
    pub async fn begin(shared: &'a Arc<Shared>) -> Self {
        let lock = shared.catalog_lock.lock().await;
        Self {
            shared,
            _lock: lock,
            catalog: Catalog::clone(&shared.get_catalog()),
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
            let id = self.shared.allocate_file_id(&mut self.shared.state.lock());
            let write = move |shared: &Shared| {
                let entries = pages.iter().flat_map(|page| page.iter());
                write_index(&shared.directory, id, level + 1, entries)
                    .inspect_err(|_| shared.directory.remove_file(id, FileKind::Index))
            };
            let index = self.shared.try_write(write).await?;
            self.catalog.add_parent(index, &children);
        }
    }

    /// Writes the manifest, publishes the catalog, and removes the files that it no longer lists.
    pub async fn commit(mut self) -> Result<(), StoreError> {
        let catalog = self.finish_catalog();
        let (written, previous) = (catalog.clone(), self.shared.get_catalog());
        (self.shared.try_write(move |shared| written.manifest.write(&shared.directory))).await?;
        self.publish_catalog(catalog.clone());
        let remove_files = move |shared: &Shared| {
            let files = &catalog.manifest.files;
            for id in (previous.manifest.files.keys()).filter(|id| !files.contains_key(id)) {
                shared.directory.remove_file(*id, FileKind::Index);
                shared.directory.remove_file(*id, FileKind::Data);
            }
        };
        let shared = self.shared;
        drop(self);
        shared.run_read(remove_files).await;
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
        let state = self.shared.state.lock();
        catalog.manifest.last_file_id = state.last_file_id;
        catalog.manifest.scrub_position = state.scrub_position;
        catalog.manifest.open_logs = (state.open_logs.iter())
            .filter(|(id, _)| Some(**id) != self.indexed_log)
            .map(|(id, log)| (*id, log.is_created))
            .collect();
        Arc::new(catalog)
    }

    fn publish_catalog(&self, catalog: Arc<Catalog>) {
        // The replaced values are freed after the lock is released.
        let mut indexed_blocks = Vec::new();
        let mut guard = self.shared.state.lock();
        let state = &mut *guard;
        let _previous = std::mem::replace(&mut state.catalog, catalog);
        if let Some(log) = self.indexed_log {
            state.open_logs.remove(&log);
            for stream in &mut state.streams.slots {
                indexed_blocks.extend(stream.recent.extract_if(.., |(id, _)| *id == log));
            }
        }
        state.version += u64::from(!self.changed_streams.is_empty());
        for key in &self.changed_streams {
            (state.streams.get_or_create(key)).reload_ranges(&state.catalog.manifest, state.version);
        }
        drop(guard);
        self.shared.changes.send_replace(());
    }
}

impl Shared {
    /// Writes the index of a data file. It blocks.
    pub fn index_entries(&self, id: FileId, data_bytes: u64, entries: Vec<Entry>) -> Result<Table, StoreError> {
        Ok(Table { index: write_index(&self.directory, id, 0, entries.iter())?, data_bytes, entries })
    }

    /// Indexes the closed log `id`, after writing its blocks to a data file if they are in memory.
    fn write_table(&self, id: FileId) -> Result<Table, StoreError> {
        let state = self.state.lock();
        let log = state.open_logs[&id];
        let nodes: Vec<Node> = (state.streams.slots.iter().flat_map(|stream| &stream.recent))
            .filter(|(log, _)| *log == id)
            .map(|(_, node)| node.clone())
            .collect();
        drop(state);
        if log.kind == FileKind::Data {
            let entries = nodes.iter().filter_map(Node::get_entry).cloned().collect();
            return self.index_entries(id, log.length, entries);
        }
        let blocks = nodes.into_iter().filter_map(|node| match node {
            Node::Memory(block) => Some(block),
            Node::Stored(..) => None,
        });
        self.write_memtable(id, &blocks.collect::<Vec<_>>())
    }

    /// Closes the current logs, and waits until every record queued so far is in an indexed
    /// file. Returns an id that is at least that of each such file. It does not wait for deferred
    /// inserts, because their reads can await a repair or an import that calls it.
    pub async fn flush(self: &Arc<Self>) -> Result<FileId, StoreError> {
        self.wait_for_queued_records().await?;
        let last_id = {
            let mut state = self.state.lock();
            state.check_progress()?;
            state.flush_through = state.last_file_id;
            state.last_file_id
        };
        self.writer_wakeups.iter().for_each(|wakeup| wakeup.notify_one());
        (self.wait_until(|state| state.open_logs.range(..=last_id).next().is_none())).await?;
        Ok(last_id)
    }
}

/// Adds the closed log `id` to the catalog, and recycles it if it is a write-ahead log that was rewritten.
pub(crate) async fn index_log(shared: Arc<Shared>, id: FileId) {
    let attempt = || async {
        let table = shared.try_write(move |shared| shared.write_table(id)).await?;
        let log = shared.state.lock().open_logs[&id];
        let mut update = CatalogUpdate::begin(&shared).await;
        update.catalog.add_table(table.index, table.data_bytes, &table.entries);
        update.indexed_log = Some(id);
        update.merge_indexes().await?;
        update.commit().await.map(|()| log)
    };
    let OpenLog { kind, is_renamed, .. } = match shared.retry_while_full(attempt).await {
        Ok(log) => log,
        Err(error) => return shared.fail(error),
    };
    if kind == FileKind::Log && !is_renamed {
        shared.directory.close_file(id, kind);
        let replaced = shared.state.lock().spare_log.replace(id);
        if let Some(spare) = replaced {
            (shared.run_read(move |shared| shared.directory.remove_file(spare, kind))).await;
        }
    }
}
