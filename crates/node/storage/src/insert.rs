//! Admits records, checks them against the held ranges and queues them for writing.

use cbb_format::{SequenceRange, SequenceSet, StoredRecord, StreamKey};
use cbb_platform::{WorkClass, inherit_class};
use futures::{StreamExt, stream};

use crate::branching::{Candidate, Decision, InteriorComparisons, choose_branch, decide_branch, find_conflict};
use crate::ranges::{Branch, Layer};
use crate::reader::Reader;
use crate::streams::{Stream, StreamSlot};
use crate::tables::Tables;
use crate::write_queue::{QueuedRecord, Tickets};
use crate::{Fork, Priority, StoreError};

/// The records of one insert that are compared with stored records at the same time.
const MAX_CONCURRENT_COMPARISONS: usize = 16;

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

/// Accepted entries that a record duplicates.
type Original = (StreamKey, Branch, SequenceRange);

/// Waits until `originals` are durable.
async fn wait_for_originals(tables: &Tables, originals: &[Original]) -> Result<(), StoreError> {
    let is_durable = |(stream, branch, sequences): &Original| {
        tables.streams.get_durable_ranges(stream).covers(Layer::original(*branch), *sequences)
    };
    if !originals.iter().all(is_durable) {
        tables.wait_for_live_records().await?;
    }
    if !originals.iter().all(is_durable) {
        tables.wait_for_queued_records().await?;
    }
    Ok(())
}

/// Adds `record` to `queued` unless it is a duplicate. Adds its entries to `queued_originals` if they are still in a queue.
#[inline]
fn apply_decision(
    (slot, stream): (StreamSlot, &mut Stream),
    record: StoredRecord,
    decision: Decision,
    queued: &mut Vec<QueuedRecord>,
    queued_originals: &mut Vec<Original>,
) -> InsertOutcome {
    let range = record.get_summary().range;
    if decision.is_duplicate {
        if !stream.durable.covers(Layer::original(decision.branch), range.sequences) {
            queued_originals.push((record.get_summary().stream, decision.branch, range.sequences));
        }
        return InsertOutcome::Duplicate;
    }
    stream.accept(decision.branch, range);
    queued.push(QueuedRecord::new(slot, decision.branch, record));
    InsertOutcome::Stored
}

/// Keeps a deferred insert visible to barriers and to admission until it is dropped.
struct DeferredInsert {
    reader: Reader,
    number: u64,
    priority: Priority,
    byte_count: u64,
}

impl DeferredInsert {
    fn new(reader: Reader, priority: Priority, byte_count: u64) -> Self {
        let queues = &reader.tables.queues;
        let number = queues.deferred_insert_count.add(1);
        queues.deferred_inserts.send_modify(|numbers| numbers.extend([number]));
        queues.pending_bytes[priority as usize].add(byte_count);
        Self { reader, number, priority, byte_count }
    }
}

impl Drop for DeferredInsert {
    fn drop(&mut self) {
        let queues = &self.reader.tables.queues;
        queues.pending_bytes[self.priority as usize].subtract(self.byte_count);
        queues.deferred_inserts.send_if_modified(|numbers| numbers.remove(&self.number));
    }
}

fn admit_insert(Tables { disk, queues, .. }: &Tables, priority: Priority) -> Result<(), StoreError> {
    disk.check_writable()?;
    let pending_bytes = queues.pending_bytes[priority as usize].get();
    let limit = match priority {
        Priority::Live => disk.config.max_pending_live_bytes,
        Priority::Bulk => disk.config.max_pending_bulk_bytes,
    };
    if pending_bytes >= limit {
        return Err(StoreError::Overloaded { pending_bytes, limit });
    }
    Ok(())
}

/// As [`Store::insert_separately`](crate::Store::insert_separately).
pub(crate) fn insert_records(
    reader: &Reader,
    records: Vec<StoredRecord>,
    priority: Priority,
) -> impl Future<Output = Result<Vec<Result<InsertOutcome, StoreError>>, StoreError>> + Send + use<> {
    let tables = reader.tables.clone();
    let submission = admit_insert(&tables, priority).map(|()| {
        // The records that cannot be decided from memory, with their indexes in the insert.
        let (mut deferred, mut queued_originals, mut duplicates) = (Vec::new(), Vec::new(), Vec::new());
        let (outcomes, tickets) = tables.queues.submit(priority, |queued| {
            queued.reserve_exact(records.len());
            Vec::from_iter(records.into_iter().enumerate().map(|(index, record)| {
                let (key, range) = (record.get_summary().stream, record.get_summary().range);
                tables.streams.update_stream(&key, |slot, stream| {
                    match choose_branch(&stream.accepted, &range, &InteriorComparisons::default()) {
                        Ok(decision) if decision.conflict.is_none() => {
                            duplicates.extend(decision.is_duplicate.then_some((key, decision.branch, range.sequences)));
                            Ok(apply_decision((slot, stream), record, decision, queued, &mut queued_originals))
                        }
                        _ => {
                            deferred.push((index, record));
                            Ok(InsertOutcome::Stored)
                        }
                    }
                })
            }))
        });
        let deferred = (!deferred.is_empty()).then(|| {
            let byte_count = deferred.iter().map(|(_, record)| record.get_length() as u64).sum();
            let insert = insert_deferred(DeferredInsert::new(reader.clone(), priority, byte_count), deferred);
            let class = if priority == Priority::Live { WorkClass::Disk } else { WorkClass::Read };
            reader.disk.run_detached(inherit_class(class, insert))
        });
        duplicates.retain(|(key, _, sequences)| reader.get_archived_sequences(key).overlaps(*sequences));
        let archived = (!duplicates.is_empty()).then(|| Box::pin(confirm_archived(reader.clone(), duplicates)));
        (outcomes, tickets, queued_originals, deferred, archived)
    });
    async move {
        let (mut outcomes, tickets, queued_originals, deferred, archived) = submission?;
        if let Some(deferred) = deferred {
            for (index, outcome) in deferred.await? {
                outcomes[index] = outcome;
            }
        }
        if let Some(archived) = archived {
            archived.await?;
        }
        let duplicate_count = outcomes.iter().filter(|outcome| **outcome == Ok(InsertOutcome::Duplicate)).count();
        tables.disk.counters.duplicate_records.add(duplicate_count as u64);
        wait_for_originals(&tables, &queued_originals).await?;
        tables.queues.wait_for_tickets(&tables.disk, tickets).await?;
        Ok(outcomes)
    }
}

/// Fails if an extent that makes records `duplicates` by its end hash is destroyed, so that they are sent again.
async fn confirm_archived(reader: Reader, duplicates: Vec<Original>) -> Result<(), StoreError> {
    for (stream, branch, sequences) in duplicates {
        let before = SequenceSet::from_iter([sequences]).intersect(&reader.get_archived_sequences(&stream));
        // An outage of the archive shows no loss, and must not stop uploads.
        let _ = reader.drop_destroyed_extents(stream, sequences).await;
        // Another branch of a fork can still have these sequences in the archive.
        let is_held = (reader.tables.streams)
            .update_stream(&stream, |_, held| held.accepted.covers(Layer::original(branch), sequences));
        if !is_held || before.is_empty() || !before.subtract(&reader.get_archived_sequences(&stream)).is_empty() {
            let reason = format!("the archived copy of sequences {sequences} is destroyed; send them again");
            return Err(StoreError::Archive { reason });
        }
    }
    Ok(())
}

/// Decides and queues a record whose comparison needs interior hashes, or that is a fork.
async fn compare_and_queue(
    reader: &Reader,
    record: StoredRecord,
    priority: Priority,
) -> Result<(InsertOutcome, Tickets), StoreError> {
    let mut queued_originals = Vec::new();
    let decision = decide_branch(reader, Candidate::Record(&record), priority, |slot, stream, decision, queued| {
        (apply_decision((slot, stream), record.clone(), decision, queued, &mut queued_originals), decision)
    });
    let ((outcome, Decision { branch, conflict, .. }), tickets) = decision.await?;
    wait_for_originals(&reader.tables, &queued_originals).await?;
    let (stream, sequences) = (record.get_summary().stream, record.get_summary().range.sequences);
    if outcome == InsertOutcome::Duplicate && reader.get_archived_sequences(&stream).overlaps(sequences) {
        confirm_archived(reader.clone(), vec![(stream, branch, sequences)]).await?;
    }
    let Some(branch) = conflict else {
        return Ok((outcome, tickets));
    };
    reader.tables.wait_for_queued_records().await?;
    let fork = find_conflict(reader, branch, &record).await?;
    Ok((fork.map(Box::new).map_or(outcome, InsertOutcome::Fork), tickets))
}

async fn insert_deferred(
    insert: DeferredInsert,
    records: Vec<(usize, StoredRecord)>,
) -> Result<Vec<(usize, Result<InsertOutcome, StoreError>)>, StoreError> {
    let (reader, priority) = (&insert.reader, insert.priority);
    let results: Vec<_> = stream::iter(records)
        .map(|(index, record)| async move { (index, compare_and_queue(reader, record, priority).await) })
        .buffered(MAX_CONCURRENT_COMPARISONS)
        .collect()
        .await;
    for (_, tickets) in results.iter().filter_map(|(_, result)| result.as_ref().ok()) {
        reader.tables.queues.wait_for_tickets(&reader.disk, *tickets).await?;
    }
    let isolate_error = |(index, result): (usize, Result<(InsertOutcome, Tickets), StoreError>)| match result {
        Err(error @ StoreError::Archive { .. }) => Ok((index, Err(error))),
        result => Ok((index, Ok(result?.0))),
    };
    results.into_iter().map(isolate_error).collect()
}
