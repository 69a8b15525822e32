//! Verifies a batch of segments against the registry. It does no I/O.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use cbb_control_state::{ControlState, Robot};
use cbb_crypto::{SignedMessage, verify_batch};
use cbb_format::system::SystemEvent;
use cbb_format::{
    ChainId, DecodedSegment, FormatError, KeyId, Payload, PublicKey, RobotId, Seal, Segment, SequenceRange,
    SequenceSet, SiteId, StoredRecord, StreamClass, StreamKey, Summary, SummaryFlags, Timestamp, decode_batch,
};
use cbb_platform::WorkClass;

use super::proposals::Proposals;
use crate::local_node::LocalNode;
use crate::time::TimeSource;

/// Segments are decoded in groups of about this size, which fit in the L2 cache. A group has two segments
/// of backlog, whose chains then advance side by side.
const MAX_GROUP_BYTES: usize = 384 << 10;
/// Buffers that held a larger segment are freed instead of reused.
const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;

pub(super) struct Candidate {
    /// The robot that the connection or the submitting user names.
    pub robot: RobotId,
    pub segment: Result<Segment, FormatError>,
    pub origin: Origin,
}

/// Where a segment comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Robot,
    /// A user delivers it. It can be a tail without any seal.
    Salvage,
    /// This node holds it. Retention can have redacted it.
    Store,
    /// A disk that an administrator imports holds it. It can be redacted, or a salvaged tail.
    Import,
    /// A removed node holds it. It can lack only payloads that the members have expired.
    HandOff,
}

impl Origin {
    fn allows_redaction(self) -> bool {
        matches!(self, Self::Store | Self::Import)
    }
}

impl Candidate {
    /// Parses the envelope of a segment.
    pub fn new(robot: RobotId, bytes: &Bytes, origin: Origin) -> Self {
        Self { robot, segment: Segment::parse(bytes.clone()), origin }
    }

    /// Returns the declared size, beyond which nothing is decompressed.
    pub fn get_uncompressed_length(&self) -> usize {
        self.segment.as_ref().map_or(0, Segment::get_uncompressed_length)
    }
}

pub(super) struct VerifiedSegment {
    pub record: StoredRecord,
    /// The keys that its `cbb.key` entries introduce and the registry lacks, each with the key that seals its entry.
    pub new_keys: Vec<(PublicKey, KeyId)>,
    /// The zones that its entries name and the registry lacks.
    pub new_zones: Vec<(SiteId, String)>,
    pub is_chain_registered: bool,
    /// The other robot that has registered the chain, possibly by a false claim.
    pub other_claimant: Option<RobotId>,
}

pub(super) enum Defect {
    Invalid {
        cause: String,
        /// Whether the robot's own valid signature covers the defect.
        is_signed: bool,
    },
    UnknownKey(KeyId),
}

impl Defect {
    fn invalid(cause: impl ToString) -> Self {
        Self::Invalid { cause: cause.to_string(), is_signed: false }
    }
}

pub(super) type Verdict = Result<VerifiedSegment, Defect>;

/// A signature that the verdict at `index` depends on.
struct SealCheck {
    index: usize,
    sequence: u64,
    public_key: PublicKey,
    message: Vec<u8>,
    signature: cbb_format::Signature,
}

/// Returns the verdict on each candidate. `received_at` bounds the time of their arrival.
pub(super) fn verify_segments(
    verifier: &SegmentVerifier,
    state: &ControlState,
    candidates: Vec<Candidate>,
    received_at: Timestamp,
) -> Vec<Verdict> {
    thread_local!(static BUFFERS: RefCell<Vec<DecodedSegment>> = const { RefCell::new(Vec::new()) });
    let mut batch = BatchVerifier { verifier, state, received_at, seal_checks: Vec::with_capacity(candidates.len()) };
    let mut verdicts: Vec<Option<Verdict>> = Vec::with_capacity(candidates.len());
    let mut parsed = Vec::with_capacity(candidates.len());
    for (index, candidate) in candidates.into_iter().enumerate() {
        let origin = candidate.origin;
        let result =
            batch.parse_candidate(candidate).map(|(robot, segment)| parsed.push((index, (robot, origin), segment)));
        verdicts.push(result.err().map(Err));
    }
    BUFFERS.with_borrow_mut(|buffers| {
        let mut group_bytes = 0;
        let groups = parsed.split_inclusive(|(_, _, segment)| {
            group_bytes += segment.get_uncompressed_length();
            group_bytes >= MAX_GROUP_BYTES && std::mem::take(&mut group_bytes) > 0
        });
        for group in groups {
            buffers.resize_with(buffers.len().max(group.len()), DecodedSegment::default);
            let segments: Vec<_> = group.iter().map(|(_, _, segment)| segment).collect();
            let results = decode_batch(&segments, buffers);
            for (((index, (robot, origin), segment), decoded), result) in
                group.iter().zip(buffers.iter_mut()).zip(results)
            {
                verdicts[*index] = Some(match result {
                    Ok(()) if decoded.has_deferred_payload() => {
                        batch.build_payload_record(robot, *origin, segment, decoded)
                    }
                    Ok(()) => check_chain_segment(&batch, *origin, segment, decoded)
                        .and_then(|()| batch.build_record(*index, robot, *origin, segment, decoded)),
                    Err(error) => Err(classify_error(robot, segment, &error)),
                });
                if segment.get_uncompressed_length() > MAX_RETAINED_BUFFER_BYTES / group.len() {
                    *decoded = DecodedSegment::default();
                }
            }
        }
    });
    let checks = batch.seal_checks;
    let messages: Vec<_> = checks
        .iter()
        .map(|check| SignedMessage {
            public_key: check.public_key,
            message: &check.message,
            signature: check.signature,
        })
        .collect();
    for (check, _) in checks.iter().zip(verify_batch(&messages)).filter(|(_, is_valid)| !is_valid) {
        verdicts[check.index] =
            Some(Err(Defect::invalid(format!("bad signature on the seal at sequence={}", check.sequence))));
    }
    verdicts.into_iter().map(|verdict| verdict.expect("each candidate was either refused or decoded")).collect()
}

/// Verifies segments against the registry.
pub(super) struct SegmentVerifier {
    node: Arc<LocalNode>,
    time: Arc<TimeSource>,
    proposals: Arc<Proposals>,
}

impl SegmentVerifier {
    pub fn new(node: &Arc<LocalNode>, time: &Arc<TimeSource>, proposals: &Arc<Proposals>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), time: time.clone(), proposals: proposals.clone() })
    }

    /// Verifies one segment against the registry and the registrations that it still lacks.
    pub(super) async fn verify_segment(self: &Arc<Self>, robot: RobotId, bytes: &Bytes, origin: Origin) -> Verdict {
        let (verifier, candidates) = (self.clone(), vec![Candidate::new(robot, bytes, origin)]);
        let (state, received_at) = (self.proposals.get_provisional_state(Some(robot)), self.time.get_receipt_time());
        let verify = move || verify_segments(&verifier, &state, candidates, received_at).remove(0);
        self.node.platform.run_blocking(WorkClass::Repair, verify).await
    }
}

/// Checks that a segment of a chain is as complete as its `origin` requires.
fn check_chain_segment(
    batch: &BatchVerifier<'_>,
    origin: Origin,
    segment: &Segment,
    decoded: &DecodedSegment,
) -> Result<(), Defect> {
    let is_tail = matches!(origin, Origin::Salvage | Origin::Import) && segment.seals.is_empty();
    if segment.get_final_seal().is_none() && !is_tail {
        return Err(Defect::invalid("the last entry of the segment has no seal"));
    }
    if !origin.allows_redaction()
        && decoded.has_redaction()
        && !(origin == Origin::HandOff && batch.lacks_only_expired_payloads(segment, decoded))
    {
        return Err(Defect::invalid("the segment has a redacted payload"));
    }
    Ok(())
}

/// An order violation is found only after the hashes matched the seals, so a valid seal proves it.
fn classify_error(robot: &Robot, segment: &Segment, error: &FormatError) -> Defect {
    let is_signed = matches!(error, FormatError::BadOrder { .. })
        && segment.get_final_seal().is_some_and(|seal| {
            robot.get_key(seal.key_id).is_some_and(|key| key.revocation.is_none() && seal.verify(&key.public_key))
        });
    Defect::Invalid { cause: error.to_string(), is_signed }
}

struct BatchVerifier<'a> {
    verifier: &'a SegmentVerifier,
    state: &'a ControlState,
    received_at: Timestamp,
    seal_checks: Vec<SealCheck>,
}

impl<'a> BatchVerifier<'a> {
    fn parse_candidate(&self, candidate: Candidate) -> Result<(&'a Robot, Segment), Defect> {
        let robot =
            self.state.robots.get(candidate.robot).ok_or_else(|| Defect::invalid("the robot is not enrolled"))?;
        Ok((robot, candidate.segment.map_err(Defect::invalid)?))
    }

    /// Returns whether no read would serve a payload that `segment` lacks.
    fn lacks_only_expired_payloads(&self, segment: &Segment, decoded: &DecodedSegment) -> bool {
        let expiry = self.state.expiry_set.get_chain(&segment.chain);
        decoded
            .iter_entries()
            .filter(|entry| matches!(entry.payload, Payload::Redacted { .. }) && !entry.header.flags.deferred)
            .all(|entry| {
                expiry.judge_entry(&entry, StreamClass::Sealed, self.received_at) != cbb_expiry::Verdict::Unexpired
            })
    }

    /// Checks a payload segment. It needs no seal, because a reader compares each payload with a digest in the chain.
    fn build_payload_record(
        &self,
        robot: &Robot,
        origin: Origin,
        segment: &Segment,
        decoded: &DecodedSegment,
    ) -> Verdict {
        if !segment.seals.is_empty() {
            return Err(Defect::invalid("a segment with a seal has the bytes of a deferred payload"));
        }
        // The store keeps the first copy of a range, so a copy that lacks a payload would displace the whole one.
        if !origin.allows_redaction() && !decoded.has_only_deferred_payloads() {
            return Err(Defect::invalid("the payload segment lacks a deferred payload, or has another payload"));
        }
        let is_chain_registered = robot.has_chain(segment.chain);
        if !is_chain_registered && self.state.robots.get_by_chain(&segment.chain).is_some() {
            return Err(Defect::invalid(format!("chain {} belongs to another robot", segment.chain)));
        }
        let stream = StreamKey { robot: robot.id, chain: segment.chain, class: StreamClass::Payloads };
        // The other flags are the chain's to state. `RETAINED` would keep the record from expiring.
        let summary = Summary {
            flags: SummaryFlags::DEFERRED,
            ..Summary::extract(stream, segment, decoded, self.received_at, |_| false)
        };
        Ok(VerifiedSegment {
            record: StoredRecord::new(summary, segment, decoded, None),
            new_keys: Vec::new(),
            new_zones: Vec::new(),
            is_chain_registered,
            other_claimant: None,
        })
    }

    fn build_record(
        &mut self,
        index: usize,
        robot: &Robot,
        origin: Origin,
        segment: &Segment,
        decoded: &DecodedSegment,
    ) -> Verdict {
        let is_chain_registered = robot.chains.iter().any(|chain| chain.id == segment.chain);
        // A chain id is the hash of a genesis entry that names its robot, so that entry overrules another robot's claim.
        let has_genesis = segment.sequences.first == 0;
        let is_claim = !is_chain_registered && !has_genesis;
        let owner = is_claim.then(|| self.state.robots.get_by_chain(&segment.chain)).flatten();
        let has_valid_keys = || {
            let is_revoked = |seal: &Seal| robot.get_key(seal.key_id).is_some_and(|key| key.revocation.is_some());
            !segment.seals.iter().any(is_revoked)
        };
        let can_dispute = |owner: &Robot| {
            matches!(origin, Origin::Robot | Origin::Salvage | Origin::HandOff)
                && !owner.is_recorder
                && !is_enrolment_chain(owner, segment.chain)
                && has_valid_keys()
        };
        if owner.is_some_and(|owner| !can_dispute(owner)) {
            return Err(Defect::invalid(format!("chain {} belongs to another robot", segment.chain)));
        }
        let mut introduced_keys = Vec::new();
        for (entry_index, event) in decoded.get_system_events() {
            match event {
                SystemEvent::Genesis(genesis)
                    if genesis.fleet != self.state.fleet.id
                        || ![robot.name.as_str(), robot.get_genesis_name()].contains(&genesis.robot.as_str()) =>
                {
                    return Err(Defect::invalid(format!(
                        "the genesis entry names robot {:?} of fleet {}",
                        genesis.robot, genesis.fleet
                    )));
                }
                SystemEvent::Key { public_key } if public_key.is_weak() => {
                    return Err(Defect::invalid(format!("a key entry introduces the weak public_key={public_key}")));
                }
                SystemEvent::Key { public_key } if robot.get_key(public_key.get_id()).is_none() => {
                    introduced_keys.push((decoded.get_header(*entry_index).sequence, *public_key));
                }
                _ => {}
            }
        }
        let class = match self.queue_seal_checks(index, robot, segment, &introduced_keys)? {
            StreamClass::AfterRevocation if origin == Origin::Salvage && self.refills_saved_entries(robot, segment) => {
                StreamClass::Sealed
            }
            class => class,
        };
        let stream = StreamKey { robot: robot.id, chain: segment.chain, class };
        let (verifier, state) = (self.verifier, self.state);
        let mut summary = Summary::extract(stream, segment, decoded, self.received_at, |anchor| {
            verifier.time.is_beacon_valid(state, &anchor.beacon)
        });
        summary.flags.insert_if(origin == Origin::HandOff && decoded.has_redaction(), SummaryFlags::REDACTED);
        let add_introducer = |(sequence, public_key)| {
            Some((public_key, segment.seals.iter().find(|seal| seal.body.sequence >= sequence)?.key_id))
        };
        let site = robot.get_site().and_then(|site| state.sites.get(site));
        let find_new_zone = |zone: &str| {
            site.filter(|site| !zone.is_empty() && !site.zones.contains(zone)).map(|site| (site.id, zone.to_owned()))
        };
        // Backlog, and entries that only repeat the last zone, can name the zones of the robot's earlier site.
        let moved_at = robot.site_history.iter().skip(1).next_back().map(|site_interval| site_interval.since);
        let is_of_site = |zone: &&str| {
            let seals = segment.seals.iter().filter(|seal| seal.body.zone == *zone);
            let rows = seals.filter_map(|seal| seal.body.zone_since_sequence.checked_sub(segment.sequences.first));
            let mut entries =
                rows.filter(|&row| row < decoded.get_entry_count() as u64).map(|row| decoded.get_entry(row as usize));
            moved_at.is_none_or(|time| {
                entries
                    .any(|entry| entry.event_type != cbb_format::system::BOOT && entry.header.hlc >= time.max(0) as u64)
            })
        };
        Ok(VerifiedSegment {
            new_zones: decoded.list_zones().filter(is_of_site).filter_map(find_new_zone).collect(),
            record: StoredRecord::new(summary, segment, decoded, Some(verifier.node.digest_secret)),
            new_keys: introduced_keys.into_iter().filter_map(add_introducer).collect(),
            is_chain_registered,
            other_claimant: owner.map(|owner| owner.id),
        })
    }

    /// Whether `segment` has sequences that were saved before the revocation of its keys, and have been lost since. A query
    /// compares a sealed record that arrived after a revocation with the revocation's heads, and marks what leads to none.
    fn refills_saved_entries(&self, robot: &Robot, segment: &Segment) -> bool {
        let revocations = segment.seals.iter().filter_map(|seal| robot.get_key(seal.key_id)?.revocation.as_ref());
        let Some(revoked_at) = revocations.map(|revocation| revocation.time).min() else { return false };
        let heads = self.state.revocation_heads.list_preceding(&segment.chain, revoked_at);
        let saved = heads.iter().filter_map(|head| segment.sequences.intersect(&SequenceRange::new(0, head.sequence)));
        let stream = StreamKey { robot: robot.id, chain: segment.chain, class: StreamClass::Sealed };
        let held = self.verifier.node.store.get_ranges(&stream).into_iter().map(|range| range.sequences);
        !SequenceSet::from_iter(saved).subtract(&held.collect()).is_empty()
    }

    /// Finds the key of each seal: in the registry, or in a key entry that an earlier seal covers.
    fn queue_seal_checks(
        &mut self,
        index: usize,
        robot: &Robot,
        segment: &Segment,
        introduced_keys: &[(u64, PublicKey)],
    ) -> Result<StreamClass, Defect> {
        let mut class = if segment.seals.is_empty() { StreamClass::Unsealed } else { StreamClass::Sealed };
        let mut sealed_sequence = None;
        for seal in &segment.seals {
            let public_key = match robot.get_key(seal.key_id) {
                Some(key) => {
                    if key.revocation.is_some() {
                        class = StreamClass::AfterRevocation;
                    }
                    key.public_key
                }
                None => {
                    let introduced = introduced_keys
                        .iter()
                        .find(|(sequence, key)| Some(*sequence) <= sealed_sequence && key.get_id() == seal.key_id);
                    introduced.ok_or(Defect::UnknownKey(seal.key_id))?.1
                }
            };
            let sequence = *sealed_sequence.insert(seal.body.sequence);
            self.seal_checks.push(SealCheck {
                index,
                sequence,
                public_key,
                message: seal.get_signed_message(),
                signature: seal.signature,
            });
        }
        Ok(class)
    }
}

/// Returns whether `owner` was enrolled with `chain`. An enrolment has the genesis entry, so nobody can dispute that chain.
fn is_enrolment_chain(owner: &Robot, chain: ChainId) -> bool {
    owner.chains.first().is_some_and(|first| (first.id, first.registered_at) == (chain, owner.enrolled_at))
}
