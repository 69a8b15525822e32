//! Admits records, checks them against the held ranges and queues them for writing.

use std::sync::Arc;

use cbb_format::StoredRecord;
use futures::{StreamExt, stream};

use crate::branching::{Candidate, Decision, InteriorComparisons, choose_branch, find_conflict};
use crate::log_writer::{WRITER_COUNT, choose_writer};
use crate::ranges::Layer;
use crate::shared::{Shared, State};
use crate::{Fork, StoreError};

/// The records of one insert that are compared with stored records at the same time.
const MAX_CONCURRENT_COMPARISONS: usize = 16;

/// Selects the write path of an insert.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// For single small records that a robot waits for. They never queue behind bulk records.
    Live,
    /// For backlog and repair: large records, or runs of consecutive ones. They are written once.
    Bulk,
}

/// What became of a record. In every case its entries are durable.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum InsertOutcome {
    Stored,
    /// Every entry was already held, with any boundaries.
    Duplicate,
    /// The record starts a branch that contradicts a held one, and both are kept. Resending it
    /// repeats this outcome; records that continue the branch are `Stored`.
    Fork(Box<Fork>),
}

/// For each writer, how many records must be durable.
type Tickets = [u64; WRITER_COUNT];

impl State {
    fn get_all_tickets(&self) -> Tickets {
        std::array::from_fn(|writer_index| self.writer_queues[writer_index].submitted_count)
    }

    /// Queues `record` unless it is a duplicate, and raises `tickets` to cover its entries.
    #[inline]
    fn apply_decision(
        &mut self,
        slot: usize,
        record: StoredRecord,
        decision: Decision,
        writer_index: usize,
        tickets: &mut Tickets,
    ) -> InsertOutcome {
        let (stream, summary) = (&mut self.streams.slots[slot], record.get_summary());
        let layer = Layer::original(decision.branch);
        if decision.is_duplicate {
            if !stream.durable.covers(layer, summary.range.sequences) {
                *tickets = self.get_all_tickets();
            }
            self.stats.duplicate_records += 1;
            return InsertOutcome::Duplicate;
        }
        stream.accept(decision.branch, summary.range);
        self.pending_bytes[writer_index.min(1)] += record.get_length() as u64;
        self.writer_queues[writer_index].push(slot, layer, record);
        tickets[writer_index] = self.writer_queues[writer_index].submitted_count;
        InsertOutcome::Stored
    }
}

/// Keeps a deferred insert visible to barriers and to admission until it is dropped.
struct DeferredInsert {
    shared: Arc<Shared>,
    number: u64,
    priority: Priority,
    byte_count: u64,
}

impl Drop for DeferredInsert {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.deferred_inserts.remove(&self.number);
        state.pending_bytes[self.priority as usize] -= self.byte_count;
        drop(state);
        self.shared.changes.send_replace(());
    }
}

/// The result of the synchronous part of an insert.
struct Submission {
    outcomes: Vec<InsertOutcome>,
    tickets: Tickets,
    /// The records that cannot be decided from memory, with their indexes in the insert.
    deferred: Option<(DeferredInsert, Vec<(usize, StoredRecord)>)>,
}

impl Shared {
    /// Fails if the disk cannot take more records.
    pub fn check_writable(&self, state: &State) -> Result<(), StoreError> {
        state.check_progress()?;
        let (available, reserved) = (state.stats.available_bytes, self.config.reserved_disk_bytes);
        if available < reserved {
            let reason = format!("available_bytes={available}, reserved_disk_bytes={reserved}");
            return Err(StoreError::DiskFull { reason });
        }
        Ok(())
    }

    fn admit(&self, state: &State, priority: Priority) -> Result<(), StoreError> {
        self.check_writable(state)?;
        let pending_bytes = state.pending_bytes[priority as usize];
        let limit = match priority {
            Priority::Live => self.config.max_pending_live_bytes,
            Priority::Bulk => self.config.max_pending_bulk_bytes,
        };
        if pending_bytes >= limit {
            return Err(StoreError::Overloaded { pending_bytes, limit });
        }
        Ok(())
    }

    fn submit(self: &Arc<Self>, records: Vec<StoredRecord>, priority: Priority) -> Result<Submission, StoreError> {
        let mut outcomes = vec![InsertOutcome::Stored; records.len()];
        let (mut tickets, mut deferred) = (Tickets::default(), Vec::new());
        let no_comparisons = InteriorComparisons::default();
        let mut state = self.state.lock();
        (self.admit(&state, priority)).inspect_err(|_| state.stats.refused_inserts += 1)?;
        let writer_index = choose_writer(&state.writer_queues, priority);
        let was_idle = state.writer_queues[writer_index].is_empty();
        for (index, record) in records.into_iter().enumerate() {
            let summary = record.get_summary();
            let slot = state.streams.get_or_create_slot(&summary.stream);
            match choose_branch(&state.streams.slots[slot].accepted, &summary.range, &no_comparisons) {
                Ok(decision) if decision.conflict.is_none() => {
                    outcomes[index] = state.apply_decision(slot, record, decision, writer_index, &mut tickets);
                }
                _ => deferred.push((index, record)),
            }
        }
        let needs_wakeup = was_idle || state.writer_queues[writer_index].is_due();
        let deferred = (!deferred.is_empty()).then(|| {
            let lengths = deferred.iter().map(|(_, record)| record.get_length() as u64);
            let insert = DeferredInsert {
                shared: self.clone(),
                number: state.last_deferred_insert + 1,
                priority,
                byte_count: lengths.sum(),
            };
            state.last_deferred_insert = insert.number;
            state.deferred_inserts.insert(insert.number);
            state.pending_bytes[priority as usize] += insert.byte_count;
            (insert, deferred)
        });
        drop(state);
        if needs_wakeup {
            self.writer_wakeups[writer_index].notify_one();
        }
        Ok(Submission { outcomes, tickets, deferred })
    }

    pub fn insert(
        self: &Arc<Self>,
        records: Vec<StoredRecord>,
        priority: Priority,
    ) -> impl Future<Output = Result<Vec<InsertOutcome>, StoreError>> + Send + use<> {
        let submission = self.submit(records, priority).map(|submission| {
            let deferred =
                (submission.deferred).map(|(insert, records)| self.run_detached(insert_deferred(insert, records)));
            (submission.outcomes, submission.tickets, deferred)
        });
        let shared = self.clone();
        async move {
            let (mut outcomes, tickets, deferred) = submission?;
            if let Some(deferred) = deferred {
                for (index, outcome) in deferred.await? {
                    outcomes[index] = outcome;
                }
            }
            shared.wait_for_tickets(tickets).await?;
            Ok(outcomes)
        }
    }

    pub fn barrier(self: &Arc<Self>) -> impl Future<Output = Result<(), StoreError>> + Send + use<> {
        let state = self.state.lock();
        let (tickets, last_deferred) = (state.get_all_tickets(), state.last_deferred_insert);
        let shared = self.clone();
        async move {
            shared.wait_for_tickets(tickets).await?;
            let is_done = |state: &State| (state.deferred_inserts.range(..=last_deferred).next()).is_none();
            shared.wait_until(is_done).await?;
            // A deferred insert that failed may have left its record in a stalled queue.
            shared.state.lock().check_progress()
        }
    }

    async fn wait_for_tickets(&self, tickets: Tickets) -> Result<(), StoreError> {
        for (progress, ticket) in self.writer_progress.iter().zip(tickets) {
            if ticket == 0 {
                continue;
            }
            let mut progress = progress.subscribe();
            while *progress.borrow_and_update() < ticket {
                self.state.lock().check_progress()?;
                progress.changed().await.expect("self owns the sender");
            }
        }
        Ok(())
    }

    pub async fn wait_for_queued_records(&self) -> Result<(), StoreError> {
        let tickets = self.state.lock().get_all_tickets();
        self.wait_for_tickets(tickets).await
    }

    /// Decides and queues a record whose comparison needs interior hashes, or that is a fork.
    async fn compare_and_queue(
        self: &Arc<Self>,
        record: StoredRecord,
        priority: Priority,
    ) -> Result<(InsertOutcome, Tickets), StoreError> {
        let mut tickets = Tickets::default();
        let queue = |state: &mut State, slot, decision: Decision| {
            let writer_index = choose_writer(&state.writer_queues, priority);
            let outcome = state.apply_decision(slot, record.clone(), decision, writer_index, &mut tickets);
            self.writer_wakeups[writer_index].notify_one();
            (outcome, decision.conflict)
        };
        let (outcome, conflict) = self.decide_branch(Candidate::Record(&record), queue).await?;
        let Some(branch) = conflict else {
            return Ok((outcome, tickets));
        };
        self.wait_for_queued_records().await?;
        self.state.lock().stats.fork_records += 1;
        let fork = find_conflict(self, branch, &record).await?;
        Ok((fork.map(Box::new).map_or(outcome, InsertOutcome::Fork), tickets))
    }
}

async fn insert_deferred(
    insert: DeferredInsert,
    records: Vec<(usize, StoredRecord)>,
) -> Result<Vec<(usize, InsertOutcome)>, StoreError> {
    let (shared, priority) = (&insert.shared, insert.priority);
    let results: Vec<_> = stream::iter(records)
        .map(|(index, record)| async move { (index, shared.compare_and_queue(record, priority).await) })
        .buffered(MAX_CONCURRENT_COMPARISONS)
        .collect()
        .await;
    for (_, tickets) in results.iter().filter_map(|(_, result)| result.as_ref().ok()) {
        shared.wait_for_tickets(*tickets).await?;
    }
    (results.into_iter()).map(|(index, result)| Ok((index, result?.0))).collect()
}
