//! Registers the chains and keys that stored records prove. The registry lacks them after a restore from an
//! older backup, or if their coordinator stopped before a majority had decided.

use std::sync::Arc;
use std::time::Duration;

use cbb_format::{RobotId, SequenceRange, StoredRecord, StreamClass, StreamKey};
use cbb_protocol::robot::Refusal;
use cbb_storage::{StoreError, StreamStatus};

use super::proposals::Proposals;
use super::registration::Registrar;
use super::verification::{Origin, SegmentVerifier};
use crate::local_node::LocalNode;
use crate::unchecked_robots::{UncheckedRobots, has_key_entry};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Compares the stored records of unchecked robots with the registry.
pub(super) struct StoredProofs {
    node: Arc<LocalNode>,
    unchecked_robots: Arc<UncheckedRobots>,
    proposals: Arc<Proposals>,
    verifier: Arc<SegmentVerifier>,
    registrar: Arc<Registrar>,
}

pub(super) fn start(stored_proofs: &Arc<StoredProofs>) {
    stored_proofs.unchecked_robots.add_robots(stored_proofs.node.store.list_robots());
    stored_proofs.node.spawn_transfers(check_robots(stored_proofs.clone()));
}

async fn check_robots(stored_proofs: Arc<StoredProofs>) {
    let unchecked = &stored_proofs.unchecked_robots;
    loop {
        let (robots, mut failed_robots) = (unchecked.take_robots().await, Vec::new());
        for robot in robots {
            if let Err(error) = stored_proofs.register_stored_proofs(robot).await {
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

impl StoredProofs {
    pub fn new(
        node: &Arc<LocalNode>,
        unchecked_robots: &Arc<UncheckedRobots>,
        proposals: &Arc<Proposals>,
        verifier: &Arc<SegmentVerifier>,
        registrar: &Arc<Registrar>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            unchecked_robots: unchecked_robots.clone(),
            proposals: proposals.clone(),
            verifier: verifier.clone(),
            registrar: registrar.clone(),
        })
    }

    /// Verifies each proof again, so a stored record proves no more than the same upload would.
    async fn register_stored_proofs(self: &Arc<Self>, robot: RobotId) -> Result<(), String> {
        if self.node.control.get_state().robots.get(robot).is_none_or(|robot| robot.is_recorder) {
            return Ok(());
        }
        let (mut proofs, mut result) = (Vec::new(), Ok(()));
        for stream in self.node.store.list_streams(robot) {
            match self.read_proofs(&stream).await {
                Ok(records) => proofs.push(records),
                Err(error) => result = Err(error.to_string()),
            }
        }
        proofs.sort_by_key(|records| records.first().map(|record| record.get_summary().received_at));
        for record in proofs.concat() {
            if let Ok(mut segment) = self.verifier.verify_segment(robot, &record.segment, Origin::Store).await {
                // A later revocation does not change the record's class.
                segment.record = record;
                if let Err(refusal) = self.registrar.register_segment(&segment, &format!("node {}", self.node.id)).await
                {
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
        if self.proposals.get_provisional_state(Some(key.robot)).robots.get_by_chain(&key.chain).is_none() {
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
            && let Some(block) = self.node.store.find_last_block(key, sequences, has_key_entry).await?
        {
            for record in self.read_segments(key, block.range.sequences).await?.into_iter().rev() {
                if has_key_entry(record.get_summary()) {
                    let verdict = self.verifier.verify_segment(key.robot, &record.segment, Origin::Store).await;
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
        let mut records = self.node.store.read_records(key, sequences, usize::MAX).await?.records;
        records.retain(|record| !record.is_tombstone());
        Ok(records)
    }
}
