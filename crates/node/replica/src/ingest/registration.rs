//! Acts on a verdict that concerns the control plane: a defect, a new chain, a new key or a quota.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::{ControlState, MAX_CHAINS_PER_ROBOT};
use cbb_format::{
    ChainId, DecodedSegment, Finding, FindingKind, KeyId, RobotId, Segment, SequenceRange, StoredRecord, StreamClass,
    StreamKey,
};
use cbb_platform::WorkClass;
use cbb_protocol::robot::{Refusal, describe_unknown_key};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::disputed_chains::ChainDisputes;
use super::holes::HoleReporter;
use super::proposals::{CONTROL_TIMEOUT, Proposals, Registration};
use super::session_table::RobotSession;
use super::verification::{Defect, Origin, SegmentVerifier, Verdict, VerifiedSegment};
use crate::findings::Reporter;
use crate::ingest::substitute_chains::find_substitute_stream;
use crate::local_node::LocalNode;
use crate::quarantine::Quarantine;
use crate::scheduler::Quotas;

const DEFERRAL_MS: u32 = 1000;
/// How long the segments of an unregistered chain wait for its genesis entry. After it, the robot's seal
/// registers the chain.
const MAX_CHAIN_DEFERRAL: Duration = Duration::from_secs(8);
const CHAIN_RETRY_MS: u32 = 100;
const QUOTA_RETRY_MS: u32 = 5000;

/// For each robot, the unregistered chain whose segments were deferred first, and since when.
#[derive(Default)]
pub(super) struct DeferredChains(Mutex<BTreeMap<RobotId, (ChainId, Instant)>>);

impl DeferredChains {
    /// Whether a segment of the unregistered `stream` should wait, because a live segment can precede the genesis entry.
    fn should_defer(&self, state: &ControlState, stream: StreamKey) -> bool {
        if find_substitute_stream(state, stream.robot, stream.chain).is_some() {
            return false;
        }
        let mut deferred_chains = self.0.lock();
        let (chain, since) = deferred_chains.entry(stream.robot).or_insert((stream.chain, Instant::now()));
        let is_registered = state.robots.get(stream.robot).is_some_and(|robot| robot.has_chain(*chain));
        if is_registered || find_substitute_stream(state, stream.robot, *chain).is_some() {
            (*chain, *since) = (stream.chain, Instant::now());
        }
        since.elapsed() < MAX_CHAIN_DEFERRAL
    }
}

fn defer(cause: String) -> Refusal {
    Refusal::Deferred { cause, retry_after_ms: DEFERRAL_MS }
}

/// Decides whether a verified segment may be saved, and registers or reports what the segment shows.
pub(super) struct Registrar {
    node: Arc<LocalNode>,
    reporter: Arc<Reporter>,
    proposals: Arc<Proposals>,
    verifier: Arc<SegmentVerifier>,
    holes: Arc<HoleReporter>,
    quarantine: Arc<Quarantine>,
    pub disputes: Arc<ChainDisputes>,
    quotas: Quotas,
    deferred_chains: DeferredChains,
}

impl Registrar {
    pub fn new(
        node: &Arc<LocalNode>,
        reporter: &Arc<Reporter>,
        proposals: &Arc<Proposals>,
        verifier: &Arc<SegmentVerifier>,
        holes: &Arc<HoleReporter>,
        quarantine: &Arc<Quarantine>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            reporter: reporter.clone(),
            proposals: proposals.clone(),
            verifier: verifier.clone(),
            holes: holes.clone(),
            quarantine: quarantine.clone(),
            disputes: ChainDisputes::new(node, reporter, proposals, verifier),
            quotas: Default::default(),
            deferred_chains: Default::default(),
        })
    }

    /// Returns the record if it can be saved without [`Registrar::resolve_verdict`].
    pub(super) fn accept_routine_segment(&self, mut verdict: Verdict) -> Result<StoredRecord, Box<Verdict>> {
        for (site, zone) in verdict.iter_mut().flat_map(|segment| std::mem::take(&mut segment.new_zones)) {
            self.proposals.add_registration(Registration::Zone(site, zone));
        }
        match verdict {
            Ok(segment)
                if segment.is_chain_registered && segment.new_keys.is_empty() && !self.is_suspect(&segment.record) =>
            {
                Ok(segment.record)
            }
            other => Err(Box::new(other)),
        }
    }

    fn is_suspect(&self, record: &StoredRecord) -> bool {
        let stream = &record.get_summary().stream;
        stream.class == StreamClass::AfterRevocation || self.reporter.is_chain_forked(&stream.chain)
    }

    /// Reports and registers what `verdict` calls for, and returns the record if it may be saved.
    pub(super) async fn resolve_verdict(
        self: &Arc<Self>,
        robot: RobotId,
        bytes: &Bytes,
        mut verdict: Verdict,
        origin: Origin,
        submitted_by: &str,
    ) -> Result<StoredRecord, Refusal> {
        if let Err(Defect::UnknownKey(key_id)) = verdict {
            let has_key = || self.proposals.get_provisional_state(Some(robot)).robots.get_by_key_id(key_id).is_some();
            if !has_key()
                && !matches!(
                    tokio::time::timeout(CONTROL_TIMEOUT, self.node.control.confirm_version()).await,
                    Ok(Ok(_))
                )
            {
                return Err(defer(format!("key_id={key_id} is not in this node's registry, which no leader confirms")));
            }
            if has_key() {
                verdict = self.verifier.verify_segment(robot, bytes, origin).await;
            }
        }
        // A copied spool has segments that another robot has sealed. They are that robot's. After a refusal, the sender
        // would seal them again with its own key, and so claim their chain.
        if let Err(Defect::UnknownKey(key_id)) = verdict
            && origin == Origin::Robot
            && let Some(author) = self.node.control.get_state().robots.get_by_key_id(key_id).map(|author| author.id)
            && let Ok(segment) = self.verifier.verify_segment(author, bytes, origin).await
            && segment.other_claimant.is_none()
        {
            verdict = Ok(segment);
        }
        let record = match self.accept_routine_segment(verdict).map_err(|verdict| *verdict) {
            Ok(record) => record,
            Err(Ok(mut segment)) => {
                if origin == Origin::Robot {
                    self.admit_upload(&segment)?;
                }
                if let Some(owner) = segment.other_claimant {
                    segment = self.disputes.substitute_chain(segment, owner, submitted_by).await?;
                }
                self.register_segment(&segment, submitted_by).await?;
                segment.record
            }
            Err(Err(Defect::Invalid { cause, is_signed })) => {
                self.report_invalid_segment(robot, bytes, &cause, is_signed, submitted_by).await?;
                return Err(Refusal::Invalid { cause });
            }
            Err(Err(Defect::UnknownKey(key_id))) => {
                self.report_unknown_key(robot, bytes, key_id, submitted_by).await?;
                return Err(defer(describe_unknown_key(key_id)));
            }
        };
        self.proposals.wait_for_registrations(record.get_summary().stream.robot).await;
        Ok(record)
    }

    /// Defers a robot's segment if its chain awaits its genesis entry, or its quota is used up.
    fn admit_upload(&self, segment: &VerifiedSegment) -> Result<(), Refusal> {
        let (record, summary) = (&segment.record, segment.record.get_summary());
        if !segment.is_chain_registered
            && summary.range.sequences.first > 0
            && self.deferred_chains.should_defer(&self.node.control.get_state(), summary.stream)
        {
            let cause = format!("chain {} is not registered yet", summary.stream.chain);
            return Err(Refusal::Deferred { cause, retry_after_ms: CHAIN_RETRY_MS });
        }
        if self.is_suspect(record) && !self.quotas.charge_suspect(summary.stream.robot, record.get_length()) {
            return Err(defer("the quota for a forked chain or a revoked key is used up".to_owned()));
        }
        Ok(())
    }

    /// Refuses a payload segment that exceeds the quota of a revoked key. It has no seal, so its connection names the key.
    pub(super) fn check_payload_quota(&self, session: &RobotSession, record: &StoredRecord) -> Result<(), Refusal> {
        let is_revoked = || {
            let state = self.node.control.get_state();
            let key = state.robots.get(session.robot).and_then(|robot| robot.get_key(session.key_id));
            key.is_none_or(|key| key.revocation.is_some())
        };
        if record.get_summary().stream.class == StreamClass::Payloads
            && is_revoked()
            && !self.quotas.charge_suspect(session.robot, record.get_length())
        {
            let cause = "the quota for a revoked key is used up".to_owned();
            return Err(Refusal::Deferred { cause, retry_after_ms: QUOTA_RETRY_MS });
        }
        Ok(())
    }

    /// Reports what `segment` shows, and proposes its chain and keys.
    pub(super) async fn register_segment(&self, segment: &VerifiedSegment, submitted_by: &str) -> Result<(), Refusal> {
        let VerifiedSegment { record, new_keys, is_chain_registered, .. } = segment;
        let (stream, sequences) = (record.get_summary().stream, record.get_summary().range.sequences);
        let (state, robot) = (self.node.control.get_state(), stream.robot);
        let chains = state.robots.get(robot).map_or(&[][..], |robot| &robot.chains);
        let has_other_chain = chains.iter().any(|chain| chain.id != stream.chain);
        let finding = match stream.class {
            // The holder of a revoked key must not use up the chains of the robot's replacement.
            StreamClass::AfterRevocation if !is_chain_registered && chains.len() >= MAX_CHAINS_PER_ROBOT / 2 => {
                return Err(Refusal::Invalid {
                    cause: format!("a revoked key cannot add a chain to a robot with chain_count={}", chains.len()),
                });
            }
            StreamClass::AfterRevocation => {
                let detail = "segments of the chain are sealed with a revoked key, and give no coverage";
                let streams = self.node.store.get_ranges(&stream);
                let first = streams.first().map_or(sequences.first, |range| range.sequences.first);
                Some((FindingKind::AfterRevocation, first, Finding::ONCE_PER_CHAIN, detail))
            }
            StreamClass::Sealed if !is_chain_registered && has_other_chain => {
                Some((FindingKind::ChainRestart, 0, 0, "the robot started a new chain"))
            }
            StreamClass::Unsealed if !is_chain_registered => {
                return Err(Refusal::Invalid {
                    cause: format!("the unsealed tail belongs to chain {}, which is not registered", stream.chain),
                });
            }
            StreamClass::Payloads if !is_chain_registered => {
                return Err(defer(format!("the payloads belong to chain {}, which is not registered", stream.chain)));
            }
            _ => None,
        };
        let is_recorded = |kind| {
            state.findings.iter_robot_kind(stream.robot, kind).any(|finding| finding.chain == Some(stream.chain))
        };
        if let Some((kind, sequence, discriminator, detail)) = finding.filter(|(kind, ..)| !is_recorded(*kind)) {
            let finding = Finding {
                discriminator,
                submitted_by: submitted_by.to_owned(),
                evidence: extract_evidence(&record.segment),
                ..self.reporter.create_chain_finding(
                    kind,
                    stream,
                    Some(SequenceRange::new(sequence, sequence)),
                    detail.to_owned(),
                )
            };
            self.reporter.require_finding(finding).await?;
        }
        let chain = Registration::Chain { robot, chain: stream.chain, has_genesis: sequences.first == 0 };
        let keys =
            new_keys.iter().map(|&(public_key, introduced_by)| Registration::Key { robot, public_key, introduced_by });
        let has_seal_of = |key_id| {
            Segment::parse(record.segment.clone())
                .is_ok_and(|segment| segment.seals.iter().any(|seal| seal.key_id == key_id))
        };
        for registration in (!is_chain_registered).then_some(chain).into_iter().chain(keys) {
            // The segment is readable without a key that only later segments use.
            let is_needed =
                !matches!(&registration, Registration::Key { public_key, .. } if !has_seal_of(public_key.get_id()));
            if let Err(error) = self.proposals.propose_registration(registration)
                && is_needed
            {
                return Err(Refusal::Invalid { cause: format!("cannot register the segment's chain or key: {error}") });
            }
        }
        Ok(())
    }

    async fn report_invalid_segment(
        self: &Arc<Self>,
        robot: RobotId,
        bytes: &Bytes,
        cause: &str,
        is_signed: bool,
        submitted_by: &str,
    ) -> Result<(), Refusal> {
        let segment = Segment::parse(bytes.clone()).ok();
        let detail = match self.quarantine.quarantine_segment(robot, bytes.clone()).await {
            Some(name) => format!("{cause}; node {} quarantined the segment as {name}", self.node.id),
            None => cause.to_owned(),
        };
        let finding = Finding {
            robot: Some(robot),
            chain: segment.as_ref().map(|segment| segment.chain),
            sequences: segment.as_ref().map(|segment| segment.sequences),
            blames_robot: is_signed,
            discriminator: cbb_format::codec::compute_checksum(bytes).into(),
            submitted_by: submitted_by.to_owned(),
            evidence: extract_evidence(bytes),
            ..self.reporter.create_finding(FindingKind::InvalidSegment, detail)
        };
        self.reporter.require_finding(finding).await
    }

    /// Whether this node has other entries at the sequence before `segment`, but not its predecessor.
    async fn follows_missing_branch(&self, robot: RobotId, segment: &Segment) -> bool {
        let Some(sequence) = segment.sequences.first.checked_sub(1) else { return false };
        let stream = StreamKey { robot, chain: segment.chain, class: StreamClass::Sealed };
        let Ok(page) = self.node.store.read_records(&stream, SequenceRange::new(sequence, sequence), usize::MAX).await
        else {
            return false;
        };
        let find_hash = move |record: StoredRecord| {
            let (stored, mut decoded) = (Segment::parse(record.segment).ok()?, DecodedSegment::default());
            decoded.decode(&stored).ok()?;
            decoded.get_hashes().get(sequence.checked_sub(stored.sequences.first)? as usize).copied()
        };
        let list_hashes = move || Vec::from_iter(page.records.into_iter().filter_map(find_hash));
        let hashes = self.node.platform.run_blocking(WorkClass::Repair, list_hashes).await;
        !hashes.is_empty() && !hashes.contains(&segment.previous_hash)
    }

    /// Reports a key that the confirmed registry lacks, unless a key entry or a surviving disk could still introduce it.
    async fn report_unknown_key(
        &self,
        robot: RobotId,
        bytes: &Bytes,
        key_id: KeyId,
        submitted_by: &str,
    ) -> Result<(), Refusal> {
        let Ok(segment) = Segment::parse(bytes.clone()) else {
            return Ok(());
        };
        if !self.node.control.get_state().is_being_restored()
            && self.holes.find_missing_sequences(robot, segment.chain, segment.sequences.first).is_empty()
            && !self.follows_missing_branch(robot, &segment).await
        {
            let finding = Finding {
                discriminator: u64::from_le_bytes(key_id.0),
                submitted_by: submitted_by.to_owned(),
                evidence: extract_evidence(bytes),
                ..self.reporter.create_finding(
                    FindingKind::UnknownKey,
                    format!("a segment is sealed with key_id={key_id}, which is not registered"),
                )
            };
            self.reporter.require_finding(finding).await?;
        }
        Ok(())
    }
}

/// Copies the envelope and the seals of a segment. A finding never expires, so it must hold no entry.
fn extract_evidence(segment: &[u8]) -> Bytes {
    let envelope = Segment::get_envelope_bytes(segment);
    Bytes::copy_from_slice(&envelope[..envelope.len().min(Finding::MAX_EVIDENCE_BYTES)])
}
