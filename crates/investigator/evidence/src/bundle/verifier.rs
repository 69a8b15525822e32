//! The offline verifier. It trusts the trust root and recomputes everything else.

use bytes::Bytes;
use cbb_crypto::sha256;
use cbb_format::{FormatError, Hash, PublicKey};
use cbb_merkle::{LogPolicy, LogProofs, VerifierKey, WitnessView, format_log_scope};

use super::container::{SectionKind, get_body, pop_body, read_compressed, split_sections};
use super::leaf_checks::check_ranges;
use super::part::verify_part;
use super::payload_section::{decode_payload_section, is_payload_section};
use super::registry_section::decode_registry;
use super::robot_section::decode_robot_section;
use super::roster::check_rosters;
use super::{Claims, FirstVersionStatus, Manifest, RangeStatus, RosterStatus};
use crate::{Answer, BundleVersion, DecodeOptions, Evidence, Executor, Reason, TrustRoot, VerifyError, evaluate};

/// What a recorder signed. Nothing in it has been evaluated.
#[derive(Clone, Debug)]
pub struct BundleContents {
    /// The robots' data and the registry's state.
    pub evidence: Evidence,
    /// The proofs from the transparency log.
    pub log_proofs: LogProofs,
    /// The recorder's statement.
    pub manifest: Manifest,
    /// The recorder key that signed the manifest.
    pub signer: PublicKey,
}

/// An authentic bundle.
#[derive(Clone, Debug)]
pub struct VerifiedBundle {
    /// The answer that the evidence gives.
    pub answer: Answer,
    /// The recorder's signed statement.
    pub manifest: Manifest,
    /// The recorder key that signed the manifest.
    pub signer: PublicKey,
    /// When each range that the answer depends on was logged and witnessed.
    pub ranges: Vec<RangeStatus>,
    /// The logged roster, if the bundle has one that is recent enough.
    pub roster: Option<RosterStatus>,
    /// What the witnesses that read the leaves confirm, if the trust root requires any.
    pub first_version: Option<FirstVersionStatus>,
    /// The trusted witnesses that cosigned a checkpoint of the bundle.
    pub witnesses: Vec<VerifierKey>,
}

/// What the transparency log shows about an answer. The fields are those of [`VerifiedBundle`].
#[derive(Clone, Debug)]
pub struct LogStatus {
    /// When each range was logged and witnessed.
    pub ranges: Vec<RangeStatus>,
    /// The logged roster.
    pub roster: Option<RosterStatus>,
    /// What the witnesses that read the leaves confirm.
    pub first_version: Option<FirstVersionStatus>,
    /// The trusted witnesses that cosigned.
    pub witnesses: Vec<VerifierKey>,
}

/// Checks the manifest's signature and the digests of the sections, and decodes the sections.
pub fn read_bundle(
    file: &Bytes,
    trust_root: &TrustRoot,
    executor: &impl Executor,
) -> Result<BundleContents, VerifyError> {
    let (version, mut sections) = split_sections(file)?;
    let (manifest, signer) = Manifest::verify(&pop_body(&mut sections, SectionKind::Manifest)?, trust_root)?;
    let expected = manifest.parts.iter().chain(&manifest.sections);
    let is_authentic = |(index, (section, expected)): (usize, (&Bytes, &Hash))| match index < manifest.parts.len() {
        true => version > BundleVersion::V1 && verify_part(section, expected, &signer),
        false => get_body(section, SectionKind::Part).is_err() && sha256(&[section]) == *expected,
    };
    let flags = executor.map(sections.iter().zip(expected.clone()).enumerate().collect(), is_authentic);
    let index = flags.iter().take_while(|&&is_authentic| is_authentic).count();
    if index < sections.len().max(expected.count()) {
        return Err(VerifyError::SectionMismatch { index });
    }
    if manifest.parts.is_empty() && manifest.claims.event_count.is_none() {
        return Err(FormatError::malformed("the manifest", "missing field `event_count`").into());
    }
    let log_proofs =
        LogProofs::decode(&read_compressed("the log proofs", &pop_body(&mut sections, SectionKind::LogProofs)?)?)?;
    let (mut evidence, parts) = decode_registry(&pop_body(&mut sections, SectionKind::Registry)?)?;
    if evidence.header.version != version {
        return Err(FormatError::malformed("the file", "its version byte differs from the signed version").into());
    }
    if evidence.header.fleet != trust_root.fleet {
        return Err(VerifyError::WrongFleet { expected: trust_root.fleet, actual: evidence.header.fleet });
    }
    if evidence.robots.iter().flat_map(|robot| &robot.presence).any(|presence| presence.indexed_absence.is_some()) {
        return Err(FormatError::malformed("the registry section", "unknown field `indexed_absence`").into());
    }
    let (payload_sections, sections): (Vec<_>, _) =
        sections.into_iter().partition(|section| version >= BundleVersion::V5 && is_payload_section(section));
    let payloads = executor.try_map(payload_sections, |section| decode_payload_section(&section))?;
    evidence.header.deferred_payloads.extend(payloads.into_iter().flatten());
    evidence.header.deferred_payloads.redaction = manifest.export.redaction.clone().into();
    let robot_count = evidence.robots.len();
    for (robot_index, segments) in
        executor.try_map(sections, |executor| decode_robot_section(&executor, robot_count, &parts))?
    {
        evidence.robots[robot_index].segments.extend(segments);
    }
    Ok(BundleContents { evidence, log_proofs, manifest, signer })
}

/// Verifies the bundle in `file`. Seals are checked whatever `options.verify_seals` is.
pub fn verify_bundle(
    file: Bytes,
    trust_root: &TrustRoot,
    options: DecodeOptions,
    executor: &impl Executor,
) -> Result<VerifiedBundle, VerifyError> {
    let BundleContents { evidence, log_proofs, manifest, signer } = read_bundle(&file, trust_root, executor)?;
    let answer = evaluate(evidence, DecodeOptions { verify_seals: true, ..options }, executor)?;
    answer.check_excerpts()?;
    answer.check_deferred_payloads()?;
    manifest.claims.check(&answer.compute_claims())?;

    let LogStatus { ranges, roster, first_version, witnesses } =
        answer.check_log(&log_proofs, &trust_root.log, manifest.export.exported_at)?;
    let redaction = &manifest.export.redaction;
    let mut redacted = answer.iter_by_chain().filter(|event| event.is_redacted() && !event.header().flags.deferred);
    if let Some(event) = redacted.find(|event| !redaction.applies_to(event.robot(), event.event_type())) {
        return Err(VerifyError::UndeclaredRedaction { robot: event.robot().to_owned(), sequence: event.sequence() });
    }
    drop(redacted);
    Ok(VerifiedBundle { answer, manifest, signer, ranges, roster, first_version, witnesses })
}

impl Answer {
    /// Returns the claims that the rules of the evidence's version give. Earlier versions covered more robots.
    fn compute_claims(&self) -> Claims {
        let mut claims = Claims::new(self.get_summary());
        for robot in
            self.robots.iter().filter(|robot| robot.coverage.as_ref().is_some_and(|coverage| coverage.is_withdrawn))
        {
            claims.incomplete.retain(|(name, _)| *name != robot.record.name);
            claims.covered.push(robot.record.name.clone());
        }
        claims.covered.sort();
        if self.header.version == BundleVersion::V1 { claims.without_reason(Reason::TimeUnknown) } else { claims }
    }

    /// Checks the evidence against `proofs`, and returns when its ranges and roster were witnessed.
    ///
    /// With a threshold, nothing may be unwitnessed: a forger would otherwise just drop the proofs.
    pub fn check_log(
        &self,
        proofs: &LogProofs,
        policy: &LogPolicy,
        exported_at: i64,
    ) -> Result<LogStatus, VerifyError> {
        let mut log = proofs.verify(policy)?;
        let views = proofs.verify_statements(policy, &format_log_scope(self.header.fleet))?;
        log.ranges.extend(WitnessView::list_supplied_ranges(&views, policy));
        let ranges = check_ranges(self, &log.ranges)?;
        // A roster from before the end of the window lacks the robots that came later. If the
        // window had not ended at export, the roster must at least be as recent as the data.
        let last_receipt = ranges.iter().filter_map(|range| range.received_at).max();
        let min_roster_time = self.header.selection.to.min(last_receipt.unwrap_or(exported_at));
        let roster = check_rosters(self, &log.rosters, min_roster_time)?;

        let threshold = policy.witness_threshold;
        let has_roster =
            !self.header.path.is_empty() || roster.as_ref().is_some_and(|roster| roster.witnessed_before.is_some());
        let subject = match ranges.iter().find(|range| range.witnessed_before.is_none()) {
            Some(range) => {
                Some(format!("range {} to {} of robot {:?}", range.first_sequence, range.last_sequence, range.robot))
            }
            None => (!has_roster).then(|| "the list of the site's robots at the end of the window".to_owned()),
        };
        if let Some(subject) = subject.filter(|_| threshold > 0) {
            return Err(VerifyError::Unwitnessed { subject, threshold });
        }
        let recent_rosters = (log.rosters.iter()).filter(|roster| {
            roster.proof.time_ns >= min_roster_time && roster.attestation.witnessed_before_ns.is_some()
        });
        let first_version = self.check_first_version(&views, recent_rosters, policy)?;
        let attestations = log
            .ranges
            .iter()
            .map(|range| &range.attestation)
            .chain(log.rosters.iter().map(|roster| &roster.attestation));
        let has_cosigned = |key: &&VerifierKey| {
            attestations
                .clone()
                .flat_map(|attestation| &attestation.cosignatures)
                .any(|cosignature| cosignature.witness == key.name())
        };
        let witnesses = policy.witnesses.iter().filter(has_cosigned).cloned().collect();
        Ok(LogStatus { ranges, roster, first_version, witnesses })
    }
}
