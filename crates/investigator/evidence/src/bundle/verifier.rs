//! The offline verifier. It trusts the trust root and recomputes everything else.

use bytes::Bytes;
use cbb_crypto::sha256;
use cbb_format::{FormatError, Hash, PublicKey};
use cbb_merkle::{LogPolicy, LogProofs};

use super::container::{SectionKind, get_body, pop_body, read_compressed, split_sections};
use super::log_junction::check_ranges;
use super::part::verify_part;
use super::registry_section::decode_registry;
use super::robot_section::decode_robot_section;
use super::roster::check_rosters;
use super::{Claims, Manifest, RangeStatus, RosterStatus};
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
    let robot_count = evidence.robots.len();
    for (robot_index, segments) in executor.try_map(sections, |it| decode_robot_section(&it, robot_count, &parts))? {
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
    manifest.claims.check(&answer.compute_claims())?;

    let (ranges, roster) = answer.check_log(&log_proofs, &trust_root.log, manifest.export.exported_at)?;
    let redaction = &manifest.export.redaction;
    if let Some(event) = answer
        .iter_by_chain()
        .find(|event| event.is_redacted() && !redaction.applies_to(event.robot(), event.event_type()))
    {
        return Err(VerifyError::UndeclaredRedaction { robot: event.robot().to_owned(), sequence: event.sequence() });
    }
    Ok(VerifiedBundle { answer, manifest, signer, ranges, roster })
}

impl Answer {
    /// Returns the claims that the rules of the evidence's version give. Earlier versions covered more robots.
    fn compute_claims(&self) -> Claims {
        let mut claims = Claims::new(self.get_summary());
        for robot in self.robots.iter().filter(|robot| robot.coverage.as_ref().is_some_and(|it| it.is_withdrawn)) {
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
    ) -> Result<(Vec<RangeStatus>, Option<RosterStatus>), VerifyError> {
        let log = proofs.verify(policy)?;
        let ranges = check_ranges(self, &log.ranges)?;
        // A roster from before the end of the window lacks the robots that came later. If the
        // window had not ended at export, the roster must at least be as recent as the data.
        let last_receipt = ranges.iter().filter_map(|range| range.received_at).max();
        let roster =
            check_rosters(self, &log.rosters, self.header.selection.to.min(last_receipt.unwrap_or(exported_at)))?;

        let threshold = policy.witness_threshold;
        let has_roster =
            !self.header.path.is_empty() || roster.as_ref().is_some_and(|roster| roster.witnessed_before.is_some());
        let subject = match ranges.iter().find(|range| range.witnessed_before.is_none()) {
            Some(range) => {
                Some(format!("range {} to {} of robot {:?}", range.first_sequence, range.last_sequence, range.robot))
            }
            None => (!has_roster).then(|| "the list of the site's robots at the end of the window".to_owned()),
        };
        match subject {
            Some(subject) if threshold > 0 => Err(VerifyError::Unwitnessed { subject, threshold }),
            _ => Ok((ranges, roster)),
        }
    }
}
