//! Group commit. Writer 0 writes the write-ahead log, and the others write bulk files.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cbb_format::{ChainRange, StoredRecord, SummaryFlags};
use cbb_platform::EventLoopKind;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::block::{Block, RecordBytes};
use crate::buffer_pool::BufferPool;
use crate::directory::{FileId, FileKind, WritableFile};
use crate::flush::index_log;
use crate::frame::{Frame, TARGET_FRAME_BYTES, encode_frame};
use crate::index::Entry;
use crate::ranges::Layer;
use crate::shared::{OpenLog, Shared, State};
use crate::{Priority, StoreError};

/// Two bulk writers keep the disk busy while one of them copies or syncs.
pub(crate) const WRITER_COUNT: usize = 3;
const LIVE_WRITER: usize = 0;
/// Bulk records wait this many commit intervals for a full frame.
const BULK_INTERVAL_FACTOR: u32 = 6;
/// A write-ahead log of this age has two full blocks of each stream. It is then closed at a sixth of
/// its limit, because fresh memory and fresh disk blocks cost more than recycled ones.
const FULL_BLOCKS_AGE: Duration = Duration::from_millis(6200);
/// A live commit that takes this long is logged.
const SLOW_COMMIT_DURATION: Duration = Duration::from_millis(150);

/// The contents of one frame. A summary is large, so a record is moved into its batch and no further.
#[derive(Default)]
struct Batch {
    blocks: Vec<Block>,
    /// The stream slot, layer and range of each record.
    ranges: Vec<(usize, Layer, ChainRange)>,
    byte_count: usize,
}

/// The records that wait for one writer.
#[derive(Default)]
pub(crate) struct WriterQueue {
    batches: VecDeque<Batch>,
    /// A written batch, kept for its allocations.
    spare_batch: Batch,
    queued_bytes: usize,
    /// The number of records ever queued.
    pub submitted_count: u64,
    is_urgent: bool,
}

impl WriterQueue {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Whether the queue must be written without waiting for the commit interval.
    pub fn is_due(&self) -> bool {
        self.is_urgent || self.queued_bytes >= TARGET_FRAME_BYTES
    }

    /// Queues a record of the stream in `slot`.
    #[inline]
    pub fn push(&mut self, slot: usize, layer: Layer, record: StoredRecord) {
        if (self.batches.back()).is_none_or(|batch| batch.byte_count >= TARGET_FRAME_BYTES) {
            self.batches.push_back(std::mem::take(&mut self.spare_batch));
        }
        let batch = self.batches.back_mut().expect("a batch was just added");
        let (summary, length) = (record.get_summary(), record.get_length());
        self.is_urgent |= summary.flags.intersects(SummaryFlags::URGENT);
        self.queued_bytes += length;
        self.submitted_count += 1;
        batch.byte_count += length;
        batch.ranges.push((slot, layer, summary.range));
        batch.blocks.push(Block::new(layer, record));
    }

    fn take_batch(&mut self) -> Batch {
        let batch = self.batches.pop_front().unwrap_or_default();
        self.queued_bytes -= batch.byte_count;
        self.is_urgent &= !self.is_empty();
        batch
    }
}

/// Returns the writer for an insert. The second bulk writer takes only what overflows the first, so
/// that frames stay large.
pub(crate) fn choose_writer(writer_queues: &[WriterQueue; WRITER_COUNT], priority: Priority) -> usize {
    let first_bytes = writer_queues[1].queued_bytes;
    match priority {
        Priority::Live => LIVE_WRITER,
        Priority::Bulk if first_bytes >= TARGET_FRAME_BYTES && writer_queues[2].queued_bytes < first_bytes => 2,
        Priority::Bulk => 1,
    }
}

/// The file that a writer appends to.
struct CurrentLog {
    file: Arc<WritableFile>,
    length: u64,
    created_at: Instant,
}

struct LogWriter {
    shared: Arc<Shared>,
    writer_index: usize,
    kind: FileKind,
    log: Option<CurrentLog>,
    pool: Arc<Mutex<BufferPool>>,
    next_commit: Instant,
}

pub(crate) fn start_log_writers(shared: &Arc<Shared>) {
    let event_loop = shared.platform.executor.get_event_loop(EventLoopKind::Live, 0);
    shared.tasks.spawn_on(&event_loop, run_log_writer(shared.clone(), LIVE_WRITER));
    // On an event loop, a delayed wake-up would leave the disk idle.
    (LIVE_WRITER + 1..WRITER_COUNT)
        .for_each(|writer_index| shared.tasks.spawn(run_log_writer(shared.clone(), writer_index)));
}

/// Writes the records of `writer_index` until the store fails or closes.
async fn run_log_writer(shared: Arc<Shared>, writer_index: usize) {
    let mut writer = LogWriter {
        shared,
        writer_index,
        kind: if writer_index == LIVE_WRITER { FileKind::Log } else { FileKind::Data },
        log: None,
        pool: Arc::default(),
        next_commit: Instant::now(),
    };
    loop {
        if let Err(error) = writer.run_step().await {
            return writer.shared.fail(error);
        }
    }
}

impl LogWriter {
    async fn run_step(&mut self) -> Result<(), StoreError> {
        let (is_empty, is_due, flush_through) = {
            let state = self.shared.state.lock();
            let queue = &state.writer_queues[self.writer_index];
            (queue.is_empty(), queue.is_due(), state.flush_through)
        };
        let (now, config) = (Instant::now(), &self.shared.config);
        let age = self.log.as_ref().map_or(Duration::ZERO, |log| now - log.created_at);
        let (max_length, interval) = match self.writer_index {
            LIVE_WRITER if age >= FULL_BLOCKS_AGE => (config.memtable_bytes / 6, config.commit_interval),
            LIVE_WRITER => (config.memtable_bytes, config.commit_interval),
            _ => (config.bulk_file_bytes, config.commit_interval * BULK_INTERVAL_FACTOR),
        };
        let is_finished = |log: &mut CurrentLog| {
            log.length >= max_length || age >= config.max_log_age || log.file.id <= flush_through
        };
        if let Some(log) = self.log.take_if(is_finished) {
            (self.shared.tasks).spawn(index_log(self.shared.clone(), log.file.id));
        }
        if !is_empty && (is_due || now >= self.next_commit) {
            self.next_commit = now + interval;
            return self.commit_batch().await;
        }
        let wakeup = self.shared.writer_wakeups[self.writer_index].notified();
        match (is_empty, &self.log) {
            (true, None) => wakeup.await,
            (true, Some(log)) => drop(tokio::time::timeout_at(log.created_at + config.max_log_age, wakeup).await),
            (false, _) => drop(tokio::time::timeout_at(self.next_commit, wakeup).await),
        }
        Ok(())
    }

    /// Bounds memory and restart time. Bulk writers yield the disk to a memtable flush that is late.
    fn can_write(&self, state: &State) -> bool {
        let iter_logs = |kind| state.open_logs.values().filter(move |log| log.kind == kind);
        let live_bytes: u64 = iter_logs(FileKind::Log).map(|log| log.length).sum();
        let memtable_bytes = self.shared.config.memtable_bytes;
        match self.writer_index {
            LIVE_WRITER => self.log.is_some() || iter_logs(FileKind::Log).count() < 2,
            _ => {
                (iter_logs(FileKind::Log).count() < 2 || live_bytes < memtable_bytes * 8 / 5)
                    && (self.log.is_some() || iter_logs(FileKind::Data).count() < 2 * WRITER_COUNT)
            }
        }
    }

    async fn create_log(&self) -> Result<CurrentLog, StoreError> {
        let (shared, kind) = (&self.shared, self.kind);
        let mut log = OpenLog { kind, is_created: false, is_renamed: false, length: 0 };
        let (id, spare) = {
            let mut state = shared.state.lock();
            let id = shared.allocate_file_id(&mut state);
            state.open_logs.insert(id, log);
            (id, state.spare_log.take_if(|_| kind == FileKind::Log))
        };
        let create = move |shared: &Shared| {
            let directory = &shared.directory;
            if let Some(spare) = spare {
                // If the rename fails, a new file is created, and the next start removes the spare.
                let _ = directory.rename_file((spare, kind), (id, kind));
            }
            let file = directory.open_writable(id, kind)?;
            directory.sync()?;
            Ok(file)
        };
        let file = shared.retry_while_full(|| shared.try_write(create)).await?;
        log.is_created = true;
        shared.state.lock().open_logs.insert(id, log);
        Ok(CurrentLog { file: Arc::new(file), length: 0, created_at: Instant::now() })
    }

    async fn commit_batch(&mut self) -> Result<(), StoreError> {
        let shared = self.shared.clone();
        let due_at = Instant::now();
        (shared.retry_while_stalled(|state| self.can_write(state))).await?;
        let mut log = match self.log.take() {
            Some(log) => log,
            None => self.create_log().await?,
        };
        let mut batch = shared.state.lock().writer_queues[self.writer_index].take_batch();
        if self.writer_index != LIVE_WRITER {
            batch.join_blocks();
        }
        let batch = Arc::new(batch);
        let offset = log.length;
        let write_frame = || {
            let (batch, file, pool) = (batch.clone(), log.file.clone(), self.pool.clone());
            shared.try_write(move |_| {
                let frame = encode_frame(file.id, offset, batch.blocks.iter(), &mut pool.lock());
                file.write(&frame.bytes, offset)?;
                file.sync()?;
                Ok(frame)
            })
        };
        let started_at = Instant::now();
        let frame = shared.retry_while_full(write_frame).await?;
        let (wait_duration, write_duration) = (started_at - due_at, started_at.elapsed());
        log.length += frame.bytes.len() as u64;
        let batch = Arc::into_inner(batch).expect("the finished job has dropped its reference");
        let record_count = batch.ranges.len() as u64;
        batch.publish(&shared, self.writer_index, log.file.id, offset, frame);
        shared.writer_progress[self.writer_index].send_modify(|count| *count += record_count);
        self.log = Some(log);
        if self.writer_index == LIVE_WRITER {
            shared.state.lock().bulk_throttle.add_live_commit(write_duration, shared.config.tolerated_commit_delay);
            if wait_duration + write_duration >= SLOW_COMMIT_DURATION {
                tracing::warn!(?wait_duration, ?write_duration, "the disk delayed a commit of live records");
            }
        } else {
            let pause = shared.state.lock().bulk_throttle.add_bulk_commit(write_duration);
            if pause.as_millis() > 0 {
                tokio::time::sleep(pause).await;
            }
        }
        Ok(())
    }
}

impl Batch {
    /// Joins consecutive records, so that a run of small ones needs one index entry.
    fn join_blocks(&mut self) {
        self.blocks.sort_by_cached_key(|block| (block.summary.stream, block.layer, block.summary.range.sequences));
        self.blocks.dedup_by(|next, block| block.try_append(next));
    }

    /// Makes the records visible to readers, now that `frame` is synced at `offset` of `log`.
    fn publish(mut self, shared: &Shared, writer_index: usize, log: FileId, offset: u64, frame: Frame) {
        let mut bulk_entries = Vec::new();
        for (block, location) in self.blocks.iter_mut().zip(frame.locations) {
            if writer_index == LIVE_WRITER {
                // The memtable refers to the frame, and so releases the caller's buffers.
                let start = (location.offset - offset) as usize;
                let middle = start + block.metadata_length;
                block.records[0] = RecordBytes {
                    metadata: frame.bytes.slice(start..middle),
                    segment: frame.bytes.slice(middle..start + block.length),
                    log_offset: location.offset,
                };
            } else {
                shared.cache_metadata(location, block.encode_metadata());
                bulk_entries.push(Entry::for_block(block, location));
            }
        }
        let mut guard = shared.state.lock();
        let state = &mut *guard;
        state.version += 1;
        for (index, (slot, layer, range)) in self.ranges.iter().enumerate() {
            let stream = &mut state.streams.slots[*slot];
            stream.confirm(layer.branch, range);
            if writer_index == LIVE_WRITER {
                stream.add_live_block(log, &mut self.blocks[index], state.version);
            }
            state.stats.inserted_entries += range.sequences.get_count();
        }
        for entry in bulk_entries {
            (state.streams.get_or_create(&entry.summary.stream)).add_bulk_block(entry, state.version);
        }
        let length = offset + frame.bytes.len() as u64;
        state.open_logs.entry(log).and_modify(|log| log.length = length);
        state.pending_bytes[writer_index.min(1)] -= self.byte_count as u64;
        state.stats.inserted_records += self.ranges.len() as u64;
        state.stats.inserted_bytes += self.byte_count as u64;
        state.stats.commit_count += 1;
        drop(guard);
        self.blocks.clear();
        self.ranges.clear();
        shared.state.lock().writer_queues[writer_index].spare_batch = Self { byte_count: 0, ..self };
    }
}
