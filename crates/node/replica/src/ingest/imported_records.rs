//! Verifies and saves the records of another disk. Their chains and keys name their robots, and their robot ids do not.

use std::sync::Arc;

use cbb_control_state::{ControlState, Robot};
use cbb_format::{Segment, SequenceRange, StoredRecord, StreamClass, StreamKey, Summary, SummaryFlags};
use cbb_platform::WorkClass;
use cbb_protocol::robot::{Refusal, describe_unknown_key};

use super::proposals::Proposals;
use super::registration::Registrar;
use super::revoked_copies::save_originals;
use super::verification::{Candidate, Defect, Origin, SegmentVerifier, Verdict, verify_segments};
use crate::SubmitError;
use crate::local_node::LocalNode;
use crate::quorum::QuorumWriter;
use crate::time::TimeSource;

/// How far the metadata of imported records is believed. Seals are always verified.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    /// A member or an administrator supplies the records. They keep their receipts and their classes.
    Member,
    /// A removed node supplies the records, so they count as new uploads.
    RemovedNode,
}

/// Returns the owner of the chain of `segment` or, unless that has the key of the first seal, the owner of this key.
fn find_author<'a>(state: &'a ControlState, segment: &Segment) -> Option<&'a Arc<Robot>> {
    let chain_owner = state.robots.get_by_chain(&segment.chain);
    let other_key = segment
        .seals
        .first()
        .filter(|seal| chain_owner.is_none_or(|chain_owner| chain_owner.get_key(seal.key_id).is_none()));
    other_key.and_then(|seal| state.robots.get_by_key_id(seal.key_id)).or(chain_owner)
}

/// Returns `verified` with the receipt and the class of `stored`, which has the same segment.
fn keep_receipt(verified: StoredRecord, stored: &Summary) -> StoredRecord {
    let computed = verified.get_summary();
    let class = match (computed.stream.class, stored.stream.class) {
        // A query compares the receipt with the revocation.
        (StreamClass::AfterRevocation, StreamClass::Sealed) => StreamClass::Sealed,
        (StreamClass::Sealed, StreamClass::AfterRevocation) => StreamClass::AfterRevocation,
        // Retention can have removed every payload of a payload segment.
        (StreamClass::Unsealed, StreamClass::Payloads) => StreamClass::Payloads,
        (class, _) => class,
    };
    // The payloads from which the summary was extracted are gone.
    let is_redacted = stored.flags.intersects(SummaryFlags::REDACTED) && stored.range == computed.range;
    let summary = Summary {
        stream: StreamKey { class, ..computed.stream },
        received_at: stored.received_at.min(computed.received_at),
        ..if is_redacted { stored } else { computed }.clone()
    };
    verified.replace_summary(summary)
}

/// Saves the records of another disk.
pub(crate) struct RecordImporter {
    node: Arc<LocalNode>,
    time: Arc<TimeSource>,
    quorum: Arc<QuorumWriter>,
    proposals: Arc<Proposals>,
    verifier: Arc<SegmentVerifier>,
    registrar: Arc<Registrar>,
}

impl RecordImporter {
    pub(super) fn new(
        node: &Arc<LocalNode>,
        time: &Arc<TimeSource>,
        quorum: &Arc<QuorumWriter>,
        proposals: &Arc<Proposals>,
        verifier: &Arc<SegmentVerifier>,
        registrar: &Arc<Registrar>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            time: time.clone(),
            quorum: quorum.clone(),
            proposals: proposals.clone(),
            verifier: verifier.clone(),
            registrar: registrar.clone(),
        })
    }

    /// Saves `records`, which are in the order of their chain. Returns the ranges that were refused, with their causes.
    pub async fn import_records(
        self: &Arc<Self>,
        mut records: Vec<StoredRecord>,
        trust: Trust,
        submitted_by: &str,
    ) -> Result<Vec<(SequenceRange, String)>, SubmitError> {
        let mut refusals = Vec::new();
        while !records.is_empty() {
            let (mut accepted, mut handled_count) = (Vec::new(), 0);
            for (stored, verdict) in records.iter().zip(self.verify_imported_records(&records, trust).await) {
                handled_count += 1;
                let mut refuse = |cause| refusals.push((stored.get_summary().range.sequences, cause));
                match self.registrar.accept_routine_segment(verdict).map_err(|verdict| *verdict) {
                    Ok(record) => accepted.push(record),
                    Err(Err(Defect::Invalid { cause, .. })) => refuse(cause),
                    Err(Err(Defect::UnknownKey(key_id))) => refuse(describe_unknown_key(key_id)),
                    Err(Ok(segment)) => match self.registrar.register_segment(&segment, submitted_by).await {
                        Err(Refusal::Invalid { cause }) => refuse(cause),
                        Err(Refusal::Unavailable { cause, .. } | Refusal::Deferred { cause, .. }) => {
                            return Err(SubmitError::Unavailable(cause));
                        }
                        Ok(()) => {
                            self.proposals.wait_for_registrations(segment.record.get_summary().stream.robot).await;
                            accepted.push(save_originals(&self.node, &self.quorum, segment.record).await?);
                            // The verdicts on the later records lack this chain or key.
                            if !segment.is_chain_registered || !segment.new_keys.is_empty() {
                                break;
                            }
                        }
                    },
                }
            }
            records.drain(..handled_count);
            self.quorum.save_records(accepted).await?;
        }
        self.node.overload.yield_to_live_segments().await;
        Ok(refusals)
    }

    async fn verify_imported_records(self: &Arc<Self>, records: &[StoredRecord], trust: Trust) -> Vec<Verdict> {
        let (importer, records) = (self.clone(), records.to_vec());
        let (state, received_at) = (self.proposals.get_provisional_state(None), self.time.get_receipt_time());
        let origin = if trust == Trust::Member { Origin::Import } else { Origin::HandOff };
        let verify = move || {
            let create_candidate = |record: &StoredRecord| {
                let segment = Segment::parse(record.segment.clone());
                let author = segment.as_ref().ok().and_then(|segment| find_author(&state, segment));
                // No robot has the default id, so the verification refuses the segment.
                Candidate { robot: author.map(|robot| robot.id).unwrap_or_default(), segment, origin }
            };
            let verdicts = verify_segments(
                &importer.verifier,
                &state,
                records.iter().map(create_candidate).collect(),
                received_at,
            );
            let adjust = |(verdict, stored): (Verdict, &StoredRecord)| {
                let mut segment = verdict?;
                if trust == Trust::Member {
                    segment.record = keep_receipt(segment.record, stored.get_summary());
                }
                Ok(segment)
            };
            verdicts.into_iter().zip(&records).map(adjust).collect()
        };
        self.node.platform.run_blocking(WorkClass::Repair, verify).await
    }
}
