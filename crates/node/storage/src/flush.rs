//! Turns closed logs into indexed tables.
//!
//! Normally the records of a write-ahead log are written again, grouped by stream, so that a block is one read. A
//! disk that cannot take the second write keeps the log as the data file (`journal/decisions/live-writes.md`).

use std::sync::Arc;
use std::time::Duration;

use cbb_platform::DIRECT_IO_ALIGNMENT;
use parking_lot::Mutex;

use crate::StoreError;
use crate::block::Block;
use crate::catalog::UNREAD_BYTES_OFFSET;
use crate::directory::{FileId, FileKind};
use crate::disk::Disk;
use crate::index::Entry;
use crate::search::Node;
use crate::table::{Table, TableWriter};
use crate::tables::{CatalogUpdate, Files, OpenLog, Tables};

/// After a rewrite is abandoned, this many logs are kept without an attempt, which would delay commits.
const MIN_BACKOFF_LOGS: u32 = 4;
const MAX_BACKOFF_LOGS: u32 = 64;
/// A rewrite at the disk's full speed would delay commits for its whole duration. So it runs this many times as fast
/// as new live records arrive, and pauses at most [`MAX_REWRITE_PAUSE`] after a frame.
const REWRITE_SPEED_FACTOR: u64 = 2;
const MAX_REWRITE_PAUSE: Duration = Duration::from_millis(25);

/// A memtable whose blocks before `next_index` have been passed to `writer`.
struct Rewrite {
    writer: TableWriter,
    blocks: Vec<Arc<Block>>,
    next_index: usize,
}

enum Step {
    Paused(Rewrite),
    Finished(Table),
}

fn count_live_bytes_after(files: &Files, id: FileId) -> u64 {
    let later_logs = files.open_logs.range(id..).skip(1).map(|(_, log)| log);
    later_logs.filter(|log| log.kind == FileKind::Log).map(|log| log.length).sum()
}

/// Spaces out the attempts to rewrite a memtable while they fail.
#[derive(Debug, Default)]
struct RewriteBackoff {
    log_count: u32,
    remaining_count: u32,
}

impl RewriteBackoff {
    fn take_attempt(&mut self) -> bool {
        let is_due = self.remaining_count == 0;
        self.remaining_count = self.remaining_count.saturating_sub(1);
        is_due
    }

    fn record_outcome(&mut self, is_finished: bool) {
        self.log_count = if is_finished { 0 } else { (self.log_count * 4).clamp(MIN_BACKOFF_LOGS, MAX_BACKOFF_LOGS) };
        self.remaining_count = self.log_count;
    }
}

pub(crate) struct Flusher {
    pub tables: Arc<Tables>,
    rewrite_backoff: Mutex<RewriteBackoff>,
    /// A flushed log. Overwriting it needs no block allocation, so its syncs are cheaper.
    pub spare_log: Mutex<Option<FileId>>,
    /// The logs up to this id are removed and not recycled. It is locked before `spare_log`.
    purged_through: Mutex<Option<FileId>>,
}

impl Flusher {
    pub fn new(tables: Arc<Tables>) -> Arc<Self> {
        Arc::new(Self {
            tables,
            rewrite_backoff: Mutex::default(),
            spare_log: Mutex::default(),
            purged_through: Mutex::default(),
        })
    }

    /// Flushes the open logs, and returns once no write-ahead log has a record from before the call.
    pub async fn purge_logs(&self) -> Result<(), StoreError> {
        let ids = {
            let mut purged_through = self.purged_through.lock();
            // A writer takes the spare only after its new log is among the open ones.
            let spare = self.spare_log.lock().take();
            let files = self.tables.files.borrow();
            *purged_through = Some(files.last_file_id);
            Vec::from_iter(files.open_logs.keys().copied().chain(spare))
        };
        self.tables.flush().await?;
        let remove_logs = move |disk: &Disk| ids.iter().for_each(|id| disk.directory.remove_file(*id, FileKind::Log));
        self.tables.disk.run_read(remove_logs).await;
        Ok(())
    }

    /// Starts adding the closed log `id` to the catalog.
    pub fn start_flush(self: &Arc<Self>, id: FileId) {
        self.tables.disk.tasks.spawn(self.clone().flush_log(id));
    }

    /// Adds the closed log `id` to the catalog, and recycles it if it is a write-ahead log that was rewritten.
    async fn flush_log(self: Arc<Self>, id: FileId) {
        let disk = &self.tables.disk;
        let attempt = || async {
            let table = self.write_table(id).await;
            // A full disk has no room for a second copy, so the next attempt keeps the log.
            let table = table.inspect_err(|_| self.rewrite_backoff.lock().record_outcome(false))?;
            let log = self.tables.get_log(id);
            let mut update = CatalogUpdate::begin(&self.tables).await;
            update.catalog.add_table(table.index, table.data_bytes, &table.entries);
            update.catalog.manifest.damaged_blocks.extend(log.has_unread_bytes.then_some((id, UNREAD_BYTES_OFFSET)));
            update.indexed_log = Some(id);
            update.merge_indexes().await?;
            update.commit().await.map(|()| log)
        };
        let OpenLog { kind, is_renamed, .. } = match disk.retry_while_full(attempt).await {
            Ok(log) => log,
            Err(error) => return disk.fail(error),
        };
        if kind == FileKind::Log && !is_renamed {
            self.recycle_log(id).await;
        }
    }

    /// Keeps the flushed log `id` for the next log. Retention does not reach its
    /// records, so they are gone within two periods of `max_log_age`: overwritten, truncated or removed.
    async fn recycle_log(&self, id: FileId) {
        let (disk, kind) = (&self.tables.disk, FileKind::Log);
        let remove_log = |id| disk.run_read(move |disk| disk.directory.remove_file(id, kind));
        disk.directory.close_file(id, kind);
        let replaced = match *self.purged_through.lock() {
            Some(last_id) if id <= last_id => Some(id),
            _ => self.spare_log.lock().replace(id),
        };
        if let Some(spare) = replaced {
            remove_log(spare).await;
        }
        tokio::time::sleep(disk.config.max_log_age).await;
        let unused = self.spare_log.lock().take_if(|spare| *spare == id);
        if let Some(spare) = unused {
            remove_log(spare).await;
        }
    }

    /// Indexes the closed log `id`, after writing its blocks to a data file if they are in memory. It may be
    /// repeated after an error.
    async fn write_table(self: &Arc<Self>, id: FileId) -> Result<Table, StoreError> {
        let (disk, flusher) = (&self.tables.disk, self.clone());
        let mut step = disk.try_write(move |_| flusher.start_table(id)).await?;
        loop {
            let rewrite = match step {
                Step::Finished(table) => return Ok(table),
                Step::Paused(rewrite) => rewrite,
            };
            let written_bytes = rewrite.writer.get_length();
            let is_due = |files: &Files| {
                id <= files.flush_through || count_live_bytes_after(files, id) * REWRITE_SPEED_FACTOR >= written_bytes
            };
            let _ = tokio::time::timeout(MAX_REWRITE_PAUSE, disk.wait_until(&self.tables.files, is_due)).await;
            let flusher = self.clone();
            step = disk.try_write(move |_| flusher.rewrite_frame(id, rewrite)).await?;
        }
    }

    /// It blocks, like the methods below.
    fn start_table(&self, id: FileId) -> Result<Step, StoreError> {
        let (disk, log, nodes) = (&self.tables.disk, self.tables.get_log(id), self.tables.streams.list_blocks(id));
        if log.kind == FileKind::Data {
            let entries = nodes.iter().filter_map(Node::get_entry).cloned().collect();
            return Table::write_index(disk, id, log.length, entries).map(Step::Finished);
        }
        let blocks = Vec::from_iter(nodes.into_iter().filter_map(|node| match node {
            Node::Memory(block) => Some(block),
            Node::Stored(..) => None,
        }));
        // Recovery trusts a data file that has an index, which an earlier attempt may have left.
        if disk.directory.get_length(id, FileKind::Index).is_ok() {
            disk.directory.remove_file(id, FileKind::Index);
            disk.directory.sync()?;
        }
        if log.is_renamed || log.has_unread_bytes || !self.rewrite_backoff.lock().take_attempt() {
            return Ok(self.finish_table(self.keep_log(id, &blocks)?, &blocks));
        }
        self.rewrite_frame(id, Rewrite { writer: TableWriter::create(disk, id)?, blocks, next_index: 0 })
    }

    /// Writes the next frame. Keeps the log as soon as the rewrite is not at least 1.5 times as fast as new records arrive.
    fn rewrite_frame(&self, id: FileId, mut rewrite: Rewrite) -> Result<Step, StoreError> {
        let (disk, written_bytes) = (&self.tables.disk, rewrite.writer.get_length());
        let live_bytes = count_live_bytes_after(&self.tables.files.borrow(), id);
        if live_bytes > written_bytes * 2 / 3 + disk.config.memtable_bytes / 8 {
            let Rewrite { blocks, .. } = { rewrite };
            self.rewrite_backoff.lock().record_outcome(false);
            return Ok(self.finish_table(self.keep_log(id, &blocks)?, &blocks));
        }
        while let Some(block) = rewrite.blocks.get(rewrite.next_index) {
            if rewrite.writer.get_length() > written_bytes {
                return Ok(Step::Paused(rewrite));
            }
            rewrite.writer.push(block.clone())?;
            rewrite.next_index += 1;
        }
        // The next log must not inherit the end of a longer predecessor of this one.
        disk.directory.open_writable(id, FileKind::Log)?.truncate(self.tables.get_log(id).length)?;
        self.rewrite_backoff.lock().record_outcome(true);
        Ok(self.finish_table(rewrite.writer.finish(disk)?, &rewrite.blocks))
    }

    fn finish_table(&self, table: Table, blocks: &[Arc<Block>]) -> Step {
        for (block, entry) in blocks.iter().zip(&table.entries) {
            self.tables.disk.cache_metadata(entry.location, block.encode_metadata());
        }
        Step::Finished(table)
    }

    fn keep_log(&self, id: FileId, blocks: &[Arc<Block>]) -> Result<Table, StoreError> {
        let disk = &self.tables.disk;
        let records = blocks.iter().flat_map(|block| block.records.last());
        let end = records.map(|record| record.log_offset + (record.metadata.len() + record.segment.len()) as u64).max();
        let length = end.unwrap_or(0).next_multiple_of(DIRECT_IO_ALIGNMENT as u64);
        if !self.tables.get_log(id).is_renamed {
            if !self.tables.get_log(id).has_unread_bytes {
                // A recycled log still has its predecessor's records past `length`.
                disk.directory.open_writable(id, FileKind::Log)?.truncate(length)?;
            }
            disk.directory.rename_file((id, FileKind::Log), (id, FileKind::Data))?;
            self.tables.update_log(id, |log| log.is_renamed = true);
            disk.counters.kept_log_count.add(1);
        }
        disk.directory.sync()?;
        Table::write_index(disk, id, length, blocks.iter().map(|block| Entry::for_scattered_block(block, id)).collect())
    }
}
