//! The offline verifier. It trusts the trust root and recomputes everything else.

use bytes::Bytes;
use cbb_crypto::sha256;
use cbb_format::PublicKey;
use cbb_tlog::LogProofs;

use super::container::{SectionKind, get_body, pop_body, read_compressed, split_sections};
use super::robot_section::{decode_registry, decode_segments};
use super::{Claims, Manifest};
use crate::{Answer, DecodeOptions, Executor, TrustRoot, VerifyError, evaluate};

/// An authentic bundle.
#[derive(Clone, Debug)]
pub struct VerifiedBundle {
    /// The answer that the evidence gives.
    pub answer: Answer,
    /// The recorder's signed statement.
    pub manifest: Manifest,
    /// The recorder key that signed the manifest.
    pub signer: PublicKey,
}

/// Verifies the bundle in `file`. Seals are checked whatever `options.verify_seals` is.
pub fn verify_bundle(
    file: Bytes,
    trust_root: &TrustRoot,
    options: DecodeOptions,
    executor: &impl Executor,
) -> Result<VerifiedBundle, VerifyError> {
    let mut sections = split_sections(&file)?;
    let (manifest, signer) =
        Manifest::verify(&pop_body(&mut sections, SectionKind::Manifest)?, trust_root)?;
    let digests = executor.map(sections.iter().collect(), |section| sha256(&[section]));
    if digests != manifest.sections {
        let index = digests
            .iter()
            .zip(&manifest.sections)
            .take_while(|(actual, expected)| actual == expected)
            .count();
        return Err(VerifyError::SectionMismatch { index });
    }

    let _log_proofs = LogProofs::decode(&read_compressed(
        "the log proofs",
        &pop_body(&mut sections, SectionKind::LogProofs)?,
    )?)?;
    let mut evidence = decode_registry(&pop_body(&mut sections, SectionKind::Registry)?)?;
    if evidence.header.fleet != trust_root.fleet {
        return Err(VerifyError::WrongFleet {
            expected: trust_root.fleet,
            actual: evidence.header.fleet,
        });
    }
    for section in &sections {
        decode_segments(
            &get_body(section, SectionKind::Segments)?,
            &mut evidence.robots,
        )?;
    }
    let answer = evaluate(
        evidence,
        DecodeOptions {
            verify_seals: true,
            ..options
        },
        executor,
    )?;
    manifest.claims.check(&Claims::new(answer.get_summary()))?;
    let redaction = &manifest.export.redaction;
    if let Some(event) = answer.events().find(|event| {
        event.is_redacted() && !redaction.applies_to(event.robot(), event.event_type())
    }) {
        return Err(VerifyError::UndeclaredRedaction {
            robot: event.robot().to_owned(),
            sequence: event.sequence(),
        });
    }
    Ok(VerifiedBundle {
        answer,
        manifest,
        signer,
    })
}
