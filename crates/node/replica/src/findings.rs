//! Reports the defects that the data plane sees.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::{
    ChainId, DecodedSegment, Finding, FindingId, FindingKind, PublicKey, Segment, SequenceRange, StoredRecord,
    StreamClass, StreamKey,
};
use cbb_protocol::robot::Refusal;
use cbb_storage::{Fork, InsertOutcome};
use parking_lot::{Mutex, RwLock};

use crate::local_node::LocalNode;
use crate::time::TimeSource;

const MAX_REMEMBERED_FINDINGS: usize = 65_536;
const MAX_UNCONFIRMED_FINDINGS: usize = 1024;
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the boot of the entry of `record` that is nearest to `sequence`.
fn find_boot(record: &StoredRecord, sequence: u64) -> u32 {
    let (summary, mut decoded) = (record.get_summary(), DecodedSegment::default());
    let SequenceRange { first, last } = summary.range.sequences;
    match Segment::parse(record.segment.clone()).and_then(|segment| decoded.decode_headers(&segment)) {
        Ok(()) => decoded.get_header((sequence.clamp(first, last) - first) as usize).boot,
        Err(_) => summary.first.boot,
    }
}

/// Returns the chain id followed by the final seals of both `records`.
fn encode_seal_evidence(records: [&StoredRecord; 2]) -> Bytes {
    let mut evidence = records[0].get_summary().stream.chain.0.to_vec();
    for segment in records.into_iter().filter_map(|record| Segment::parse(record.segment.clone()).ok()) {
        segment.seals.last().inspect(|seal| seal.write(&mut evidence));
    }
    evidence.into()
}

/// Creates findings, and makes each durable once.
pub(crate) struct Reporter {
    node: Arc<LocalNode>,
    time: Arc<TimeSource>,
    /// Spares the outbox the repetitions of a defect that a robot keeps sending.
    reported: Mutex<BTreeSet<FindingId>>,
    /// The chains whose fork has been reported.
    forks: RwLock<BTreeSet<ChainId>>,
    /// The findings that wait for a leader.
    unconfirmed: Mutex<BTreeSet<FindingId>>,
}

impl Reporter {
    pub fn new(node: &Arc<LocalNode>, time: &Arc<TimeSource>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            time: time.clone(),
            reported: Default::default(),
            forks: Default::default(),
            unconfirmed: Default::default(),
        })
    }

    /// Whether this node has reported a fork of `chain`.
    pub fn is_chain_forked(&self, chain: &ChainId) -> bool {
        self.forks.read().contains(chain)
    }

    /// Creates a finding that concerns no robot.
    pub fn create_finding(&self, kind: FindingKind, detail: String) -> Finding {
        Finding::new(kind, self.node.id, self.time.get_approximate_time(), detail)
    }

    /// Creates a finding about a chain, without blaming its robot.
    pub fn create_chain_finding(
        &self,
        kind: FindingKind,
        stream: StreamKey,
        sequences: Option<SequenceRange>,
        detail: String,
    ) -> Finding {
        Finding { robot: Some(stream.robot), chain: Some(stream.chain), sequences, ..self.create_finding(kind, detail) }
    }

    /// Makes `finding` durable on two nodes. Returns false if that failed.
    pub async fn report_finding(&self, finding: Finding) -> bool {
        let id = finding.get_report_id();
        if self.reported.lock().contains(&id) {
            return true;
        }
        if let Err(error) = self.node.control.report_finding(finding).await {
            tracing::warn!(%error, finding = %id, "a finding is not durable on two nodes");
            return false;
        }
        let mut reported = self.reported.lock();
        if reported.len() >= MAX_REMEMBERED_FINDINGS {
            reported.clear();
        }
        reported.insert(id);
        true
    }

    /// Reports `finding`, or returns the refusal that makes the sender repeat its segment.
    pub async fn require_finding(&self, finding: Finding) -> Result<(), Refusal> {
        match self.report_finding(finding).await {
            true => Ok(()),
            false => {
                Err(self.node.create_unavailable_refusal("the node cannot store a finding on two nodes".to_owned()))
            }
        }
    }

    /// Reports `finding` once a leader confirms that the registry lacks `public_key`. A node with a
    /// stale registry would otherwise report every newly enrolled robot, and an incomplete restore each that a disk returns.
    pub fn report_unless_enrolled(self: &Arc<Self>, public_key: PublicKey, finding: Finding) {
        let (id, reporter) = (finding.get_id(), self.clone());
        let mut unconfirmed = self.unconfirmed.lock();
        if unconfirmed.len() == MAX_UNCONFIRMED_FINDINGS || !unconfirmed.insert(id) {
            return;
        }
        self.node.tasks.spawn(async move {
            while reporter.node.control.confirm_version().await.is_err()
                || reporter.node.control.get_state().is_being_restored()
            {
                tokio::time::sleep(CONFIRMATION_INTERVAL).await;
            }
            if reporter.node.control.get_state().robots.get_by_public_key(&public_key).is_none() {
                reporter.report_finding(finding).await;
            }
            reporter.unconfirmed.lock().remove(&id);
        });
    }

    /// Reports the forks among `outcomes`.
    pub async fn report_forks(&self, outcomes: &[InsertOutcome]) {
        for outcome in outcomes {
            if let InsertOutcome::Fork(fork) = outcome {
                self.report_fork(fork).await;
            }
        }
    }

    /// Reports that the clocks of `later` do not follow those of `earlier`, which it continues.
    pub async fn report_reordering(&self, [earlier, later]: &[StoredRecord; 2]) {
        let (stream, sequence) = (later.get_summary().stream, later.get_summary().range.sequences.first);
        if matches!(stream.class, StreamClass::Unsealed | StreamClass::Payloads) {
            return;
        }
        let detail =
            format!("boot, hlc or monotonic_time is out of order at sequence {sequence}; the entries are saved");
        let sequences = Some(SequenceRange::new(sequence, sequence));
        let finding = Finding {
            blames_robot: stream.class == StreamClass::Sealed,
            evidence: encode_seal_evidence([earlier, later]),
            ..self.create_chain_finding(FindingKind::InvalidSegment, stream, sequences, detail)
        };
        self.report_finding(finding).await;
    }

    /// Reports `fork`. The control state merges the reports about one chain into one finding.
    pub async fn report_fork(&self, fork: &Fork) {
        let (stream, sequence) = (fork.inserted.get_summary().stream, fork.sequence);
        if matches!(stream.class, StreamClass::Unsealed | StreamClass::Payloads) {
            return;
        }
        let is_one_boot = find_boot(&fork.held, sequence) == find_boot(&fork.inserted, sequence);
        let detail = match fork.is_signed() {
            true if is_one_boot => format!("two sealed branches of the chain differ at sequence {sequence}"),
            true => format!(
                "two sealed branches of the chain differ at sequence {sequence}, in different boots: the robot may have \
                 restarted from an earlier state of its storage, as after a lost write"
            ),
            false => format!("a sealed branch differs from the expired entries of the chain from sequence {sequence}"),
        };
        let finding = Finding {
            // A revoked key may be in someone else's hands.
            blames_robot: stream.class == StreamClass::Sealed && fork.is_signed() && is_one_boot,
            discriminator: Finding::REVISABLE,
            evidence: encode_seal_evidence([&fork.held, &fork.inserted]),
            ..self.create_chain_finding(FindingKind::Fork, stream, Some(SequenceRange::new(sequence, sequence)), detail)
        };
        // A finding of release 0.1.0 has another id.
        let is_recorded = (self.node.control.get_state().findings.iter_robot_kind(stream.robot, FindingKind::Fork))
            .any(|known| {
                (known.chain, known.discriminator) == (Some(stream.chain), 0)
                    && known.sequences.is_some_and(|known| known.first <= sequence)
            });
        if is_recorded || self.report_finding(finding).await {
            self.forks.write().insert(stream.chain);
        }
    }
}
