//! The records that are accepted and not yet durable. Writer 0 writes the write-ahead log, and the others bulk files.

use std::collections::{BTreeSet, VecDeque};

use cbb_format::{StoredRecord, SummaryFlags};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};

use crate::StoreError;
use crate::block::Block;
use crate::disk::Disk;
use crate::frame::TARGET_FRAME_BYTES;
use crate::ranges::{Branch, Layer};
use crate::stats::Counter;
use crate::streams::StreamSlot;

/// Two bulk writers keep the disk busy while one of them copies or syncs.
pub(crate) const WRITER_COUNT: usize = 3;
pub(crate) const LIVE_WRITER: usize = 0;

/// Selects the write path of an insert.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// For single small records that a robot waits for. They never queue behind bulk records.
    Live,
    /// For backlog and repair: large records, or runs of consecutive ones. They are written once.
    Bulk,
}

/// For each writer, how many records must be durable.
pub(crate) type Tickets = [u64; WRITER_COUNT];

/// A record, as a block of its own, and its stream.
pub(crate) struct QueuedRecord {
    pub slot: StreamSlot,
    pub block: Block,
}

impl QueuedRecord {
    #[inline]
    pub fn new(slot: StreamSlot, branch: Branch, record: StoredRecord) -> Self {
        Self { slot, block: Block::new(Layer::original(branch), record) }
    }
}

/// The records that wait for one writer.
#[derive(Default)]
pub(crate) struct Queue {
    records: VecDeque<QueuedRecord>,
    byte_count: usize,
    /// The number of records ever queued.
    submitted_count: u64,
    is_urgent: bool,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Whether the queue has a full frame or an urgent record.
    pub fn is_due(&self) -> bool {
        self.is_urgent || self.byte_count >= TARGET_FRAME_BYTES
    }

    /// Moves the records of one frame to `batch`, and returns their size.
    pub fn take_frame(&mut self, batch: &mut Vec<QueuedRecord>) -> usize {
        let mut byte_count = 0;
        while let Some(record) = self.records.pop_front_if(|_| byte_count < TARGET_FRAME_BYTES) {
            byte_count += record.block.length;
            batch.push(record);
        }
        self.byte_count -= byte_count;
        self.is_urgent &= !self.is_empty();
        byte_count
    }
}

/// What connects one writer with the inserts.
#[derive(Default)]
pub(crate) struct WriterChannel {
    pub queue: Mutex<Queue>,
    pub wakeup: Notify,
    /// The number of its records that are durable.
    pub progress: watch::Sender<u64>,
}

#[derive(Default)]
pub(crate) struct WriteQueues {
    pub writers: [WriterChannel; WRITER_COUNT],
    /// The bytes that are accepted and not yet durable, by priority.
    pub pending_bytes: [Counter; 2],
    /// The numbers of the inserts that must read stored records before they are queued.
    pub deferred_inserts: watch::Sender<BTreeSet<u64>>,
    pub deferred_insert_count: Counter,
    /// Each insert shares this from accepting a record until it has queued that record.
    submissions: RwLock<()>,
}

impl WriteQueues {
    /// Queues the records that `accept` adds to its argument. Returns its result, and their tickets.
    pub fn submit<T>(&self, priority: Priority, accept: impl FnOnce(&mut Vec<QueuedRecord>) -> T) -> (T, Tickets) {
        let _submission = self.submissions.read();
        let (mut records, mut tickets) = (Vec::new(), Tickets::default());
        let output = accept(&mut records);
        if records.is_empty() {
            return (output, tickets);
        }
        let byte_count: usize = records.iter().map(|record| record.block.length).sum();
        let is_urgent = records.iter().any(|record| record.block.summary.flags.intersects(SummaryFlags::URGENT));
        self.pending_bytes[priority as usize].add(byte_count as u64);
        let writer_index = self.choose_writer(priority);
        let mut queue = self.writers[writer_index].queue.lock();
        let was_empty = queue.is_empty();
        queue.is_urgent |= is_urgent;
        queue.byte_count += byte_count;
        queue.submitted_count += records.len() as u64;
        queue.records.extend(records);
        tickets[writer_index] = queue.submitted_count;
        if was_empty || queue.is_due() {
            self.writers[writer_index].wakeup.notify_one();
        }
        (output, tickets)
    }

    /// The second bulk writer takes only what overflows the first, so that frames stay large.
    fn choose_writer(&self, priority: Priority) -> usize {
        let get_bytes = |writer_index: usize| self.writers[writer_index].queue.lock().byte_count;
        match priority {
            Priority::Live => LIVE_WRITER,
            Priority::Bulk if get_bytes(1) > get_bytes(2).max(TARGET_FRAME_BYTES - 1) => 2,
            Priority::Bulk => 1,
        }
    }

    /// Returns tickets that cover every record that any stream has accepted.
    pub fn get_all_tickets(&self) -> Tickets {
        drop(self.submissions.write());
        self.writers.each_ref().map(|writer| writer.queue.lock().submitted_count)
    }

    pub async fn wait_for_tickets(&self, disk: &Disk, tickets: Tickets) -> Result<(), StoreError> {
        for (writer, ticket) in self.writers.iter().zip(tickets).filter(|(_, ticket)| *ticket > 0) {
            disk.wait_until(&writer.progress, |count| *count >= ticket).await?;
        }
        Ok(())
    }
}
