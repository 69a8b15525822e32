//! Turns the memtable of a closed write-ahead log into a table.
//!
//! Normally its records are written again, grouped by stream, so that a block is one read. A disk
//! that cannot take the second write keeps the log as the data file (`journal/live-writes.md`).

use std::sync::Arc;

use cbb_platform::DIRECT_IO_ALIGNMENT;

use crate::StoreError;
use crate::block::Block;
use crate::directory::{FileId, FileKind};
use crate::flush::{Table, TableWriter};
use crate::index::Entry;
use crate::shared::{Shared, State};

/// After a rewrite is abandoned, this many logs are kept without an attempt, which would delay commits.
const MIN_BACKOFF_LOGS: u32 = 4;
const MAX_BACKOFF_LOGS: u32 = 64;

/// Spaces out the attempts to rewrite a memtable while they fail.
#[derive(Debug, Default)]
pub(crate) struct RewriteBackoff {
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

impl State {
    fn count_live_bytes_after(&self, id: FileId) -> u64 {
        let later_logs = self.open_logs.range(id..).skip(1).map(|(_, log)| log);
        later_logs.filter(|log| log.kind == FileKind::Log).map(|log| log.length).sum()
    }
}

impl Shared {
    /// Writes the table of `blocks`, the memtable of log `id`. It blocks, and may be repeated after an error.
    pub fn write_memtable(&self, id: FileId, blocks: &[Arc<Block>]) -> Result<Table, StoreError> {
        // Recovery trusts a data file that has an index, which an earlier attempt may have left.
        if self.directory.get_length(id, FileKind::Index).is_ok() {
            self.directory.remove_file(id, FileKind::Index);
            self.directory.sync()?;
        }
        let may_rewrite = {
            let mut state = self.state.lock();
            !state.open_logs[&id].is_renamed && state.rewrite_backoff.take_attempt()
        };
        let mut table = None;
        if may_rewrite {
            table = self.rewrite_blocks(id, blocks)?;
            self.state.lock().rewrite_backoff.record_outcome(table.is_some());
        }
        let table = table.map_or_else(|| self.keep_log(id, blocks), Ok)?;
        for (block, entry) in blocks.iter().zip(&table.entries) {
            self.cache_metadata(entry.location, block.encode_metadata());
        }
        Ok(table)
    }

    /// Returns `None` as soon as the rewrite is not at least 1.5 times as fast as new records arrive.
    fn rewrite_blocks(&self, id: FileId, blocks: &[Arc<Block>]) -> Result<Option<Table>, StoreError> {
        let (mut writer, mut written_bytes) = (TableWriter::create(self, id)?, 0);
        for block in blocks {
            if self.state.lock().count_live_bytes_after(id) > written_bytes * 2 / 3 + self.config.memtable_bytes / 8 {
                return Ok(None);
            }
            writer.push(block.clone())?;
            written_bytes += block.length as u64;
        }
        writer.finish().map(Some)
    }

    fn keep_log(&self, id: FileId, blocks: &[Arc<Block>]) -> Result<Table, StoreError> {
        let records = blocks.iter().flat_map(|block| block.records.last());
        let end = records.map(|record| record.log_offset + (record.metadata.len() + record.segment.len()) as u64).max();
        let length = end.unwrap_or(0).next_multiple_of(DIRECT_IO_ALIGNMENT as u64);
        if !self.state.lock().open_logs[&id].is_renamed {
            // A recycled log still has its predecessor's records past `length`.
            self.directory.open_writable(id, FileKind::Log)?.truncate(length)?;
            self.directory.rename_file((id, FileKind::Log), (id, FileKind::Data))?;
            let mut state = self.state.lock();
            state.open_logs.entry(id).and_modify(|log| log.is_renamed = true);
            state.stats.kept_log_count += 1;
        }
        self.directory.sync()?;
        self.index_entries(id, length, blocks.iter().map(|block| Entry::for_scattered_block(block, id)).collect())
    }
}
