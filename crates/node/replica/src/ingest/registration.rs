//! Acts on a verdict that concerns the control plane: a defect, a new chain, a new key or a quota.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_consensus::ControlError;
use cbb_control_state::{Command, ControlState, MAX_CHAINS_PER_ROBOT, Robot};
use cbb_format::{
    ChainId, Finding, FindingKind, KeyId, RobotId, Segment, SequenceRange, SiteId, StoredRecord, StreamClass, StreamKey,
};
use cbb_protocol::robot::Refusal;
use cbb_storage::StreamStatus;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::verification::{Defect, Verdict, VerifiedSegment};
use crate::context::Context;

const DEFERRAL_MS: u32 = 1000;
const CONTROL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the segments of an unregistered chain are deferred. It covers an election; after it,
/// recording continues without the control plane.
const MAX_CHAIN_DEFERRAL: Duration = Duration::from_secs(8);
const CHAIN_RETRY_MS: u32 = 100;
const PROPOSAL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PENDING_REGISTRATIONS: usize = 16_384;

/// Something that a saved segment shows and the registry lacks. Saving does not wait for it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Registration {
    Chain(RobotId, ChainId),
    Zone(SiteId, String),
}

#[derive(Default)]
pub(super) struct Registrations {
    pending: Mutex<BTreeSet<Registration>>,
    has_pending: Notify,
    /// For each robot, the unregistered chain whose segments were deferred first, and since when.
    deferred_chains: Mutex<BTreeMap<RobotId, (ChainId, Instant)>>,
}

impl Registrations {
    /// Whether a segment of `stream` should wait for its chain's registration. No query finds an
    /// acknowledged entry of an unregistered chain, and a live segment can precede the genesis entry.
    fn should_defer(&self, state: &ControlState, stream: StreamKey) -> bool {
        if state.robots.get_by_chain(&stream.chain).is_some() {
            return false;
        }
        let mut deferred_chains = self.deferred_chains.lock();
        let (chain, since) = deferred_chains.entry(stream.robot).or_insert((stream.chain, Instant::now()));
        if state.robots.get_by_chain(chain).is_some() {
            (*chain, *since) = (stream.chain, Instant::now());
        }
        since.elapsed() < MAX_CHAIN_DEFERRAL
    }

    fn add(&self, registration: Registration) {
        let mut pending = self.pending.lock();
        if pending.len() < MAX_PENDING_REGISTRATIONS && pending.insert(registration) {
            self.has_pending.notify_one();
        }
    }
}

pub(super) fn start(context: &Arc<Context>) {
    context.tasks.spawn(propose_registrations(context.clone()));
}

async fn propose_registrations(context: Arc<Context>) {
    let registrations = &context.ingest.registrations;
    loop {
        registrations.has_pending.notified().await;
        let (pending, time) = (registrations.pending.lock().clone(), context.get_approximate_time());
        let create_command = |registration: &Registration| match registration.clone() {
            Registration::Chain(robot, chain) => Command::RegisterChain { robot, chain, time },
            Registration::Zone(site, zone) => Command::ObserveZones { site, zones: vec![zone] },
        };
        let results = context.control.propose_all(pending.iter().map(create_command).collect()).await;
        for (registration, result) in pending.iter().zip(results) {
            if matches!(result, Ok(_) | Err(ControlError::Refused(_))) {
                registrations.pending.lock().remove(registration);
            } else {
                registrations.has_pending.notify_one();
            }
        }
        tokio::time::sleep(PROPOSAL_INTERVAL).await;
    }
}

fn defer(cause: String) -> Refusal {
    Refusal::Deferred { cause, retry_after_ms: DEFERRAL_MS }
}

impl Context {
    /// Returns the record if it can be saved without [`Context::resolve_verdict`].
    pub(super) fn accept_routine_segment(&self, mut verdict: Verdict) -> Result<StoredRecord, Box<Verdict>> {
        for (site, zone) in verdict.iter_mut().flat_map(|segment| std::mem::take(&mut segment.new_zones)) {
            self.ingest.registrations.add(Registration::Zone(site, zone));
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

    /// Registers the chain of `stream` if this node holds its genesis entry and the registry lacks it.
    pub(crate) fn register_held_chain(&self, state: &ControlState, stream: &StreamStatus) {
        let StreamKey { robot, chain, class } = stream.key;
        let has_room = |robot: &Arc<Robot>| !robot.is_recorder && robot.chains.len() < MAX_CHAINS_PER_ROBOT;
        if state.robots.get_by_chain(&chain).is_none()
            && class != StreamClass::Unsealed
            && stream.ranges.iter().any(|range| range.sequences.first == 0)
            && state.robots.get(robot).is_some_and(has_room)
        {
            self.ingest.registrations.add(Registration::Chain(robot, chain));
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
        verdict: Verdict,
        submitted_by: &str,
    ) -> Result<StoredRecord, Refusal> {
        let verdict = match self.accept_routine_segment(verdict) {
            Ok(record) => return Ok(record),
            Err(verdict) => *verdict,
        };
        match verdict {
            Ok(segment) => self.register_segment(segment, submitted_by).await,
            Err(Defect::Invalid { cause, is_signed }) => {
                self.report_invalid_segment(robot, bytes, &cause, is_signed, submitted_by).await;
                Err(Refusal::Invalid { cause })
            }
            Err(Defect::UnknownKey(key_id)) => {
                self.report_unknown_key(robot, bytes, key_id, submitted_by).await;
                Err(defer(format!("key_id={key_id} is not registered for this robot")))
            }
        }
    }

    /// Refuses a robot's `record` for now if its chain awaits registration.
    pub(super) fn defer_unregistered_chain(&self, record: StoredRecord) -> Result<StoredRecord, Refusal> {
        let stream = record.get_summary().stream;
        if self.ingest.registrations.should_defer(&self.control.get_state(), stream) {
            let cause = format!("chain {} is not registered yet", stream.chain);
            return Err(Refusal::Deferred { cause, retry_after_ms: CHAIN_RETRY_MS });
        }
        Ok(record)
    }

    async fn register_segment(&self, segment: VerifiedSegment, submitted_by: &str) -> Result<StoredRecord, Refusal> {
        let VerifiedSegment { record, new_keys, is_chain_registered, .. } = segment;
        let (stream, sequences) = (record.get_summary().stream, record.get_summary().range.sequences);
        if self.is_suspect(&record) && !self.quotas.charge_suspect(stream.robot, record.get_length()) {
            return Err(defer("the quota for a forked chain or a revoked key is used up".to_owned()));
        }
        let state = self.control.get_state();
        let has_other_chain = state
            .robots
            .get(stream.robot)
            .is_some_and(|robot| robot.chains.iter().any(|chain| chain.id != stream.chain));
        let finding = match stream.class {
            StreamClass::AfterRevocation => {
                let detail = "segments of the chain are sealed with a revoked key, and give no coverage";
                let streams = self.store.get_ranges(&stream);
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
            _ => None,
        };
        let is_recorded = |kind| {
            state
                .findings
                .iter_robot(stream.robot)
                .any(|record| record.finding.kind == kind && record.finding.chain == Some(stream.chain))
        };
        if let Some((kind, sequence, discriminator, detail)) = finding.filter(|(kind, ..)| !is_recorded(*kind)) {
            let finding = Finding {
                discriminator,
                submitted_by: submitted_by.to_owned(),
                evidence: extract_evidence(&record.segment),
                ..self.create_chain_finding(
                    kind,
                    stream,
                    Some(SequenceRange::new(sequence, sequence)),
                    detail.to_owned(),
                )
            };
            if !self.report_finding(finding).await {
                return Err(self.create_unavailable_refusal("the node cannot record a finding".to_owned()));
            }
        }
        // A chain id is the hash of a genesis entry that names its robot, so only that entry proves ownership.
        if !is_chain_registered && sequences.first == 0 {
            // Queries return only registered chains. Without a majority, `register_held_chain` catches up.
            let command =
                Command::RegisterChain { robot: stream.robot, chain: stream.chain, time: self.get_approximate_time() };
            let _ = tokio::time::timeout(CONTROL_TIMEOUT, self.control.propose(command)).await;
        }
        // The robot discards the key entry once it is acknowledged, so the key must be registered first.
        for public_key in new_keys {
            let command = Command::AddRobotKey { robot: stream.robot, public_key, time: self.get_approximate_time() };
            match tokio::time::timeout(CONTROL_TIMEOUT, self.control.propose(command)).await {
                Ok(Ok(_)) => {}
                Ok(Err(error)) => {
                    return Err(defer(format!("cannot register public_key={public_key}: {error}")));
                }
                Err(_) => {
                    return Err(defer(format!(
                        "cannot register public_key={public_key}: the control plane has no majority"
                    )));
                }
            }
        }
        Ok(record)
    }

    async fn report_invalid_segment(
        self: &Arc<Self>,
        robot: RobotId,
        bytes: &Bytes,
        cause: &str,
        is_signed: bool,
        submitted_by: &str,
    ) {
        let segment = Segment::parse(bytes.clone()).ok();
        let detail = match self.quarantine_segment(robot, bytes.clone()).await {
            Some(name) => format!("{cause}; node {} quarantined the segment as {name}", self.node_id),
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
            ..self.create_finding(FindingKind::InvalidSegment, detail)
        };
        self.report_finding(finding).await;
    }

    /// Reports the key unless a key entry that introduces it could still arrive or be registered.
    async fn report_unknown_key(&self, robot: RobotId, bytes: &Bytes, key_id: KeyId, submitted_by: &str) {
        let Ok(segment) = Segment::parse(bytes.clone()) else {
            return;
        };
        let stream = StreamKey { robot, chain: segment.chain, class: StreamClass::Sealed };
        let earlier_entries = segment.sequences.first.checked_sub(1).map(|last| SequenceRange::new(0, last));
        if earlier_entries.is_some_and(|range| !self.list_held_sequences(&stream).covers(range)) {
            return;
        }
        let is_confirmed = tokio::time::timeout(CONTROL_TIMEOUT, self.control.confirm_version())
            .await
            .is_ok_and(|result| result.is_ok());
        if is_confirmed
            && self.control.get_state().robots.get(robot).is_some_and(|robot| robot.get_key(key_id).is_none())
        {
            let finding = Finding {
                discriminator: u64::from_le_bytes(key_id.0),
                submitted_by: submitted_by.to_owned(),
                evidence: extract_evidence(bytes),
                ..self.create_finding(
                    FindingKind::UnknownKey,
                    format!("a segment is sealed with key_id={key_id}, which is not registered"),
                )
            };
            self.report_finding(finding).await;
        }
    }
}

/// Copies the envelope and the seals of a segment. A finding never expires, so it must hold no entry.
fn extract_evidence(segment: &[u8]) -> Bytes {
    let envelope = Segment::get_envelope_bytes(segment);
    Bytes::copy_from_slice(&envelope[..envelope.len().min(Finding::MAX_EVIDENCE_BYTES)])
}
