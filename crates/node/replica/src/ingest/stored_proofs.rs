//! Registers the chains and keys that stored records prove. The registry lacks them after a restore from an
//! older backup, or if their coordinator stopped before a majority had decided.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::ControlState;
use cbb_format::{RobotId, SequenceRange, StoredRecord, StreamClass, StreamKey, Summary, SummaryFlags};
use cbb_protocol::robot::Refusal;
use cbb_storage::{StoreError, StreamStatus};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::verification::Origin;
use crate::context::Context;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// The robots whose records are still to be compared with the registry.
#[derive(Default)]
pub(crate) struct UncheckedRobots {
    robots: Mutex<BTreeSet<RobotId>>,
    has_robot: Notify,
}

impl UncheckedRobots {
    pub fn add_robots(&self, robots: impl IntoIterator<Item = RobotId>) {
        for robot in robots {
            self.robots.lock().insert(robot);
            self.has_robot.notify_one();
        }
    }
}

fn has_key_entry(summary: &Summary) -> bool {
    summary.flags.intersects(SummaryFlags::KEY)
}

/// Returns the robots that have a key entry among `records`.
pub(crate) fn list_rotating_robots(records: &[StoredRecord]) -> Vec<RobotId> {
    let summaries = records.iter().map(StoredRecord::get_summary);
    summaries.filter(|summary| has_key_entry(summary)).map(|summary| summary.stream.robot).collect()
}

pub(super) fn start(context: &Arc<Context>) {
    context.ingest.unchecked_robots.add_robots(context.store.list_robots());
    context.spawn_transfers(check_robots(context.clone()));
}

async fn check_robots(context: Arc<Context>) {
    let unchecked = &context.ingest.unchecked_robots;
    loop {
        unchecked.has_robot.notified().await;
        let (robots, mut failed_robots) = (std::mem::take(&mut *unchecked.robots.lock()), Vec::new());
        for robot in robots {
            if let Err(error) = context.register_stored_proofs(robot).await {
                tracing::debug!(%error, %robot, "cannot compare a robot's records with the registry");
                failed_robots.push(robot);
            }
        }
        if !failed_robots.is_empty() {
            tokio::time::sleep(RETRY_INTERVAL).await;
            unchecked.add_robots(failed_robots);
        }
    }
}

impl Context {
    /// Registers the chain of `stream` if the registry lacks it.
    pub(crate) fn register_held_chain(&self, state: &ControlState, stream: &StreamStatus) {
        if state.robots.get_by_chain(&stream.key.chain).is_none() {
            self.ingest.unchecked_robots.add_robots([stream.key.robot]);
        }
    }

    /// Verifies each proof again, so a stored record proves no more than the same upload would.
    async fn register_stored_proofs(self: &Arc<Self>, robot: RobotId) -> Result<(), String> {
        if self.control.get_state().robots.get(robot).is_none_or(|robot| robot.is_recorder) {
            return Ok(());
        }
        let (mut proofs, mut result) = (Vec::new(), Ok(()));
        for stream in self.store.list_streams(robot) {
            match self.read_proofs(&stream).await {
                Ok(records) => proofs.push(records),
                Err(error) => result = Err(error.to_string()),
            }
        }
        proofs.sort_by_key(|records| records.first().map(|record| record.get_summary().received_at));
        for record in proofs.concat() {
            if let Ok(mut segment) = self.verify_segment(robot, &record.segment, Origin::Store).await {
                // A later revocation does not change the record's class.
                segment.record = record;
                if let Err(refusal) = self.register_segment(&segment, &format!("node {}", self.node_id)).await {
                    tracing::debug!(?refusal, %robot, "cannot register what a stored record proves");
                    if let Refusal::Unavailable { cause, .. } = refusal {
                        result = Err(cause);
                    }
                }
            }
        }
        result
    }

    /// Returns, in ascending order, the records of `stream` that can prove something new.
    async fn read_proofs(self: &Arc<Self>, stream: &StreamStatus) -> Result<Vec<StoredRecord>, StoreError> {
        let key = &stream.key;
        if key.class == StreamClass::Unsealed {
            return Ok(Vec::new());
        }
        let mut records = self.read_new_key_records(key).await?;
        if self.get_provisional_state(Some(key.robot)).robots.get_by_chain(&key.chain).is_none() {
            let first = stream.ranges.first().map(|range| range.sequences.first);
            let last = stream.ranges.last().map(|range| range.sequences.last);
            // The first record can have expired.
            for sequence in first.into_iter().chain(last) {
                records.extend(self.read_segments(key, SequenceRange::new(sequence, sequence)).await?);
            }
        }
        records.sort_by_key(|record| record.get_summary().range);
        Ok(records)
    }

    /// Returns the records with a key entry after the last one whose keys are registered.
    async fn read_new_key_records(self: &Arc<Self>, key: &StreamKey) -> Result<Vec<StoredRecord>, StoreError> {
        let (mut records, mut unread) = (Vec::new(), Some(SequenceRange::ALL));
        while let Some(sequences) = unread
            && let Some(block) = self.store.find_last_block(key, sequences, has_key_entry).await?
        {
            for record in self.read_segments(key, block.range.sequences).await?.into_iter().rev() {
                if has_key_entry(record.get_summary()) {
                    let verdict = self.verify_segment(key.robot, &record.segment, Origin::Store).await;
                    if verdict.is_ok_and(|segment| segment.new_keys.is_empty()) {
                        return Ok(records);
                    }
                    records.push(record);
                }
            }
            unread = block.range.sequences.first.checked_sub(1).map(|last| SequenceRange::new(0, last));
        }
        Ok(records)
    }

    async fn read_segments(&self, key: &StreamKey, sequences: SequenceRange) -> Result<Vec<StoredRecord>, StoreError> {
        let mut records = self.store.read_records(key, sequences, usize::MAX).await?.records;
        records.retain(|record| !record.is_tombstone());
        Ok(records)
    }
}
