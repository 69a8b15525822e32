//! The recorder's signed statement of what a bundle holds and shows.

use bytes::BufMut;
use cbb_format::codec::Reader;
use cbb_format::{FormatError, Hash, PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

use super::container::{Section, SectionKind};
use crate::redaction::Redaction;
use crate::{Answer, AnswerSummary, Reason, TrustRoot, VerifyError};

const SIGNATURE_DOMAIN: &[u8] = b"cbb manifest v1\0";

/// Who exported a bundle, when, and what they withheld.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExportInfo {
    /// The authenticated user.
    pub exported_by: String,
    /// The exporting node's time, in nanoseconds since the Unix epoch.
    pub exported_at: i64,
    /// The withheld payloads.
    pub redaction: Redaction,
}

/// The recorder's own answer. A verifier recomputes it, and rejects the bundle if it differs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claims {
    /// The covered robots, sorted.
    pub covered: Vec<String>,
    /// Each incomplete robot with each of its reasons, sorted by robot and then by reason name.
    pub incomplete: Vec<(String, Reason)>,
    /// The robots that are neither covered nor incomplete, sorted. From version 5.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspended: Vec<String>,
    /// The selected robots, sorted.
    pub selected: Vec<String>,
    /// The number of events in the result, without context. It is absent if some are streamed: their metadata
    /// cannot tell every system entry from an event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event_count: Option<usize>,
}

impl Claims {
    /// Extracts the claims of an answer.
    pub fn new(summary: &AnswerSummary) -> Self {
        let mut incomplete: Vec<_> = summary.incomplete.iter().map(|span| (span.robot.clone(), span.reason)).collect();
        incomplete.sort_by(|left, right| (&left.0, left.1.as_str()).cmp(&(&right.0, right.1.as_str())));
        incomplete.dedup();
        Self {
            covered: summary.covered.clone(),
            incomplete,
            suspended: summary.suspended.clone(),
            selected: summary.selected.clone(),
            event_count: Some(summary.event_count),
        }
    }

    /// Returns the claims that a node can make about `answer`.
    pub fn from_answer(answer: &Answer) -> Self {
        let is_counted = answer.get_robots().iter().all(|robot| robot.get_streamed().is_none());
        let claims = Self::new(answer.get_summary());
        Self { event_count: claims.event_count.filter(|_| is_counted), ..claims }
    }

    /// Returns the claims of a release that did not know `reason`.
    pub(super) fn without_reason(mut self, reason: Reason) -> Self {
        let removed = Vec::from_iter(self.incomplete.extract_if(.., |(_, own)| *own == reason).map(|(robot, _)| robot));
        self.covered
            .extend(removed.into_iter().filter(|robot| self.incomplete.iter().all(|(other, _)| other != robot)));
        self.covered.sort();
        self
    }

    /// Fails unless these claims equal the `recomputed` ones.
    pub(super) fn check(&self, recomputed: &Self) -> Result<(), VerifyError> {
        compare_lists("list of covered robots", &self.covered, &recomputed.covered)?;
        compare_lists("list of incomplete robots", &self.incomplete, &recomputed.incomplete)?;
        compare_lists("list of suspended robots", &self.suspended, &recomputed.suspended)?;
        compare_lists("list of selected robots", &self.selected, &recomputed.selected)?;
        compare_lists(
            "event count",
            self.event_count.or(recomputed.event_count).as_slice(),
            recomputed.event_count.as_slice(),
        )
    }
}

fn compare_lists<T: PartialEq + Serialize>(
    field: &'static str,
    claimed: &[T],
    recomputed: &[T],
) -> Result<(), VerifyError> {
    if claimed == recomputed {
        return Ok(());
    }
    let describe_difference = |left: &[T], right: &[T]| {
        let extra = left.iter().find(|item| !right.contains(item));
        extra.map_or("nothing".to_owned(), |item| serde_json::json!(item).to_string())
    };
    let difference = format!(
        "claimed but not shown: {}; shown but not claimed: {}",
        describe_difference(claimed, recomputed),
        describe_difference(recomputed, claimed)
    );
    Err(VerifyError::FalseClaim { field, difference })
}

/// The signed part of a bundle's last section.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The circumstances of the export.
    pub export: ExportInfo,
    /// The recorder's answer.
    pub claims: Claims,
    /// The id of each part section, in order. They come first, and have their own signatures.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<Hash>,
    /// The SHA-256 digest of each other preceding section, in order.
    pub sections: Vec<Hash>,
}

impl Manifest {
    /// Returns the last section of a bundle.
    pub fn sign(&self, key: &SigningKey) -> Section {
        let json = serde_json::to_vec(self).expect("a manifest has only string keys");
        Section::new(SectionKind::Manifest, json.len() + 96, |output| {
            output.put_slice(&key.get_public_key().0);
            output.put_slice(&key.sign(&[SIGNATURE_DOMAIN, &json].concat()).0);
            output.put_slice(&json);
        })
    }

    /// Authenticates the `body` of a manifest section, and returns the manifest and its signer.
    pub(super) fn verify(body: &[u8], trust_root: &TrustRoot) -> Result<(Self, PublicKey), VerifyError> {
        let mut reader = Reader::new("the manifest", body);
        let (signer, signature) = (PublicKey(reader.read_array()?), Signature(reader.read_array()?));
        let json = reader.get_remaining();
        if !signer.verify(&[SIGNATURE_DOMAIN, json].concat(), &signature) {
            return Err(VerifyError::InvalidSignature);
        }
        if !trust_root.recorder_keys.contains(&signer) {
            return Err(VerifyError::UntrustedSigner(signer));
        }
        Ok((serde_json::from_slice(json).map_err(|error| FormatError::malformed("the manifest", error))?, signer))
    }
}
