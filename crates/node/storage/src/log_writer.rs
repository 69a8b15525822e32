//! Group commit: each writer appends the records of its queue to a log or bulk file, one synced frame at a time.

use std::sync::Arc;
use std::time::Duration;

use cbb_format::{ChainRange, Timestamp};
use cbb_platform::EventLoopKind;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::StoreError;
use crate::block::RecordBytes;
use crate::buffer_pool::BufferPool;
use crate::directory::{FileId, FileKind, WritableFile};
use crate::disk::Disk;
use crate::flush::Flusher;
use crate::frame::{Frame, encode_frame};
use crate::index::Entry;
use crate::tables::{Files, OpenLog, Tables};
use crate::write_queue::{LIVE_WRITER, QueuedRecord, WRITER_COUNT};

/// A write-ahead log of this age has two full blocks of each stream. It is then closed at a sixth of
/// its limit, because fresh memory and fresh disk blocks cost more than recycled ones.
const FULL_BLOCKS_AGE: Duration = Duration::from_millis(6200);
/// A bulk record of this size starts a block. The index has only a block's last seal, and the transparency
/// log needs that of every such record.
const MIN_SEPARATE_RECORD_BYTES: usize = 24 << 10;
/// A live commit that takes this long is logged, and makes queries prefer other replicas.
const SLOW_COMMIT_DURATION: Duration = Duration::from_millis(150);
const FLUSH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The file that a writer appends to.
struct CurrentLog {
    file: Arc<WritableFile>,
    length: u64,
    created_at: Instant,
    /// The share of its limits at which it is closed, from the random bits of its id. Replicas get the same records,
    /// and would otherwise all change logs and flush at once, so that no quorum could hide those delays.
    limit_share: f64,
}

struct LogWriter {
    tables: Arc<Tables>,
    flusher: Arc<Flusher>,
    writer_index: usize,
    kind: FileKind,
    log: Option<CurrentLog>,
    pool: Arc<Mutex<BufferPool>>,
    /// Empty between commits, and kept for its allocation.
    batch: Vec<QueuedRecord>,
    next_commit: Instant,
}

pub(crate) fn start_log_writers(flusher: &Arc<Flusher>) {
    let disk = &flusher.tables.disk;
    for writer_index in 0..WRITER_COUNT {
        let writer = LogWriter {
            tables: flusher.tables.clone(),
            flusher: flusher.clone(),
            writer_index,
            kind: if writer_index == LIVE_WRITER { FileKind::Log } else { FileKind::Data },
            log: None,
            pool: Arc::default(),
            batch: Vec::new(),
            next_commit: Instant::now(),
        };
        match writer_index {
            LIVE_WRITER => {
                disk.tasks.spawn_on(&disk.platform.executor.get_event_loop(EventLoopKind::Live, 0), writer.run())
            }
            // On an event loop, a delayed wake-up would leave the disk idle.
            _ => disk.tasks.spawn(writer.run()),
        }
    }
}

fn count_live_logs(files: &Files) -> usize {
    files.open_logs.values().filter(|log| log.kind == FileKind::Log).count()
}

impl LogWriter {
    /// Writes records until the store fails or closes.
    async fn run(mut self) {
        loop {
            if let Err(error) = self.run_step().await {
                return self.tables.disk.fail(error);
            }
        }
    }

    async fn run_step(&mut self) -> Result<(), StoreError> {
        let channel = &self.tables.queues.writers[self.writer_index];
        let (is_empty, is_due) = {
            let queue = channel.queue.lock();
            (queue.is_empty(), queue.is_due())
        };
        let flush_through = self.tables.files.borrow().flush_through;
        let (now, config) = (Instant::now(), &self.tables.disk.config);
        // Commits wait once two logs are closed, so a log does not age while the last one's flush is late.
        let can_age = self.writer_index != LIVE_WRITER || count_live_logs(&self.tables.files.borrow()) < 2;
        let aging_log = self.log.as_ref().filter(|_| can_age);
        let age = aging_log.map_or(Duration::ZERO, |log| (now - log.created_at).div_f64(log.limit_share));
        // Live records arrive in their coordinators' batches, and wait for nothing more.
        let (max_length, interval) = match self.writer_index {
            LIVE_WRITER if age >= FULL_BLOCKS_AGE => (config.memtable_bytes / 6, Duration::ZERO),
            LIVE_WRITER => (config.memtable_bytes, Duration::ZERO),
            _ => (config.bulk_file_bytes, config.commit_interval),
        };
        let is_finished = |log: &mut CurrentLog| {
            log.length as f64 >= max_length as f64 * log.limit_share
                || age >= config.max_log_age
                || log.file.id <= flush_through
        };
        if let Some(log) = self.log.take_if(is_finished) {
            self.flusher.start_flush(log.file.id);
        }
        if !is_empty && (is_due || now >= self.next_commit) {
            self.next_commit = now + interval;
            return self.commit_batch().await;
        }
        let wakeup = channel.wakeup.notified();
        match (is_empty, &self.log) {
            (true, None) => wakeup.await,
            (true, Some(_)) if !can_age => drop(tokio::time::timeout(FLUSH_CHECK_INTERVAL, wakeup).await),
            (true, Some(log)) => drop(tokio::time::timeout_at(log.created_at + config.max_log_age, wakeup).await),
            (false, _) => drop(tokio::time::timeout_at(self.next_commit, wakeup).await),
        }
        Ok(())
    }

    /// Bounds memory and restart time. Bulk writers yield the disk to a memtable flush that is late.
    fn can_write(&self, files: &Files) -> bool {
        let iter_logs = |kind| files.open_logs.values().filter(move |log| log.kind == kind);
        let live_bytes: u64 = iter_logs(FileKind::Log).map(|log| log.length).sum();
        let memtable_bytes = self.tables.disk.config.memtable_bytes;
        match self.writer_index {
            LIVE_WRITER => self.log.is_some() || count_live_logs(files) < 2,
            _ => {
                (count_live_logs(files) < 2 || live_bytes < memtable_bytes * 8 / 5)
                    && (self.log.is_some() || iter_logs(FileKind::Data).count() < 2 * WRITER_COUNT)
            }
        }
    }

    async fn create_log(&self) -> Result<CurrentLog, StoreError> {
        let (disk, kind) = (&self.tables.disk, self.kind);
        let id = self.tables.allocate_file_id(Some(OpenLog {
            kind,
            is_created: false,
            is_renamed: false,
            has_unread_bytes: false,
            length: 0,
        }));
        let spare = self.flusher.spare_log.lock().take_if(|_| kind == FileKind::Log);
        let create = move |Disk { directory, .. }: &Disk| {
            if let Some(spare) = spare {
                // If the rename fails, a new file is created, and the next start removes the spare.
                let _ = directory.rename_file((spare, kind), (id, kind));
            }
            let file = directory.open_writable(id, kind)?;
            directory.sync()?;
            Ok(file)
        };
        let file = disk.retry_while_full(|| disk.try_write(create)).await?;
        self.tables.update_log(id, |log| log.is_created = true);
        let limit_share = 1.0 - f64::from(id.0 as u8) / 2048.0;
        Ok(CurrentLog { file: Arc::new(file), length: 0, created_at: Instant::now(), limit_share })
    }

    async fn commit_batch(&mut self) -> Result<(), StoreError> {
        let (tables, due_at) = (self.tables.clone(), Instant::now());
        let (disk, channel) = (&tables.disk, &tables.queues.writers[self.writer_index]);
        disk.retry_while_stalled(&tables.files, |files| self.can_write(files)).await?;
        let mut log = match self.log.take() {
            Some(log) => log,
            None => self.create_log().await?,
        };
        let mut batch = std::mem::take(&mut self.batch);
        let byte_count = channel.queue.lock().take_frame(&mut batch) as u64;
        let record_count = batch.len() as u64;
        let max_log_age = self.tables.disk.config.max_log_age;
        let ranges = if self.writer_index == LIVE_WRITER { Vec::new() } else { join_blocks(&mut batch, max_log_age) };
        let (batch, offset) = (Arc::new(batch), log.length);
        let write_frame = || {
            let (batch, file, pool) = (batch.clone(), log.file.clone(), self.pool.clone());
            disk.try_write(move |_| {
                let frame = encode_frame(file.id, offset, batch.iter().map(|queued| &queued.block), &mut pool.lock());
                file.write(&frame.bytes, offset)?;
                file.sync()?;
                Ok(frame)
            })
        };
        let started_at = Instant::now();
        let record_slowdowns = async {
            loop {
                tokio::time::sleep(SLOW_COMMIT_DURATION).await;
                disk.platform.scheduler.record_slowdown();
            }
        };
        let frame = tokio::select! {
            biased;
            result = disk.retry_while_full(write_frame) => result?,
            never = record_slowdowns, if self.writer_index == LIVE_WRITER => never,
        };
        let (wait_duration, write_duration) = (started_at - due_at, started_at.elapsed());
        log.length += frame.bytes.len() as u64;
        self.batch = Arc::into_inner(batch).expect("the finished job has dropped its reference");
        match self.writer_index {
            LIVE_WRITER => self.publish_live_records(log.file.id, offset, frame),
            _ => self.publish_bulk_blocks(&ranges, frame),
        }
        tables.update_log(log.file.id, |open_log| open_log.length = log.length);
        self.log = Some(log);
        tables.queues.pending_bytes[self.writer_index.min(1)].subtract(byte_count);
        disk.counters.inserted_records.add(record_count);
        disk.counters.inserted_bytes.add(byte_count);
        disk.counters.commit_count.add(1);
        channel.progress.send_modify(|count| *count += record_count);
        if self.writer_index == LIVE_WRITER && wait_duration + write_duration >= SLOW_COMMIT_DURATION {
            tracing::warn!(?wait_duration, ?write_duration, "the disk delayed a commit of live records");
        }
        Ok(())
    }

    /// Moves the batch to the memtable, now that `frame` is synced at `offset` of `log`.
    fn publish_live_records(&mut self, log: FileId, offset: u64, frame: Frame) {
        for (QueuedRecord { slot, block }, location) in self.batch.iter_mut().zip(frame.locations) {
            // The memtable refers to the frame, and so releases the caller's buffers.
            let start = (location.offset - offset) as usize;
            let middle = start + block.metadata_length;
            block.records[0] = RecordBytes {
                metadata: frame.bytes.slice(start..middle),
                segment: frame.bytes.slice(middle..start + block.length),
                log_offset: location.offset,
            };
            self.tables.streams.add_live_block(*slot, log, block);
        }
        self.batch.clear();
    }

    /// Makes the batch, whose records have `ranges`, visible to readers, now that `frame` is synced.
    fn publish_bulk_blocks(&mut self, mut ranges: &[ChainRange], frame: Frame) {
        for (QueuedRecord { block, .. }, location) in self.batch.drain(..).zip(frame.locations) {
            let block_ranges = ranges.split_off(..block.records.len()).expect("each record has a range");
            self.tables.disk.cache_metadata(location, block.encode_metadata());
            self.tables.streams.add_bulk_block(Entry::for_block(&block, location), block_ranges);
        }
    }
}

/// Joins consecutive records, so that a run of small records needs only one index entry. Returns the ranges of the
/// records in their new order.
///
/// A record expires with its block, so the receipts of a block span at most `max_log_age`. Those of a repair can span hours.
fn join_blocks(batch: &mut Vec<QueuedRecord>, max_log_age: Duration) -> Vec<ChainRange> {
    batch.sort_by_cached_key(|batch| {
        (batch.block.summary.stream, batch.block.layer, batch.block.summary.range.sequences)
    });
    let ranges = batch.iter().map(|record| record.block.summary.range).collect();
    let mut earliest_receipt = Timestamp::MAX;
    batch.dedup_by(|next, record| {
        earliest_receipt = earliest_receipt.min(record.block.summary.received_at);
        let span_ns = next.block.summary.received_at.saturating_sub(earliest_receipt);
        let is_joined = next.block.length < MIN_SEPARATE_RECORD_BYTES
            && i128::from(span_ns) <= max_log_age.as_nanos() as i128
            && record.block.try_append(&mut next.block);
        earliest_receipt = if is_joined { earliest_receipt } else { Timestamp::MAX };
        is_joined
    });
    ranges
}
