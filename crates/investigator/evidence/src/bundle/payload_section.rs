//! The sections with deferred payloads. A payload names no entry: its digest does.

use std::collections::BTreeSet;

use bytes::{BufMut, Bytes};
use cbb_format::codec::{Reader, WriteExt};
use cbb_format::limits::MAX_PAYLOAD_BYTES;
use cbb_format::{FormatError, Salt};

use super::container::{Section, SectionKind, get_body, read_compressed, write_compressed};
use crate::{Answer, DeferredPayload, Redaction, VerifyError};

const FIELD: &str = "a section of deferred payloads";
/// A section ends with the payload that reaches this size.
const SECTION_BYTES: usize = 1 << 20;

/// Divides `payloads` among sections.
pub(super) fn group_payloads<'a>(payloads: impl Iterator<Item = &'a DeferredPayload>) -> Vec<Vec<DeferredPayload>> {
    let (mut groups, mut byte_count) = (Vec::<Vec<_>>::new(), SECTION_BYTES);
    for payload in payloads {
        if byte_count >= SECTION_BYTES {
            groups.push(Vec::new());
            byte_count = 0;
        }
        byte_count += size_of::<Salt>() + payload.get_bytes().len();
        groups.last_mut().expect("a group was pushed").push(payload.clone());
    }
    groups
}

/// Returns the deferred payloads of the listed events that `redaction` does not apply to, in one group for each section.
pub fn group_deferred_payloads(answer: &Answer, redaction: &Redaction) -> Vec<Vec<DeferredPayload>> {
    let payloads = &answer.header.deferred_payloads;
    if payloads.iter().next().is_none() {
        return Vec::new();
    }
    let entries =
        answer.list_deferred_entries().into_iter().filter(|entry| !redaction.applies_to(entry.robot, entry.event_type));
    group_payloads(entries.filter_map(|entry| payloads.get(&entry.digest)))
}

/// Encodes one group of [`group_deferred_payloads`].
pub fn encode_payload_section(payloads: &[DeferredPayload]) -> Section {
    let mut content = Vec::with_capacity(payloads.iter().map(|payload| 32 + payload.get_bytes().len()).sum());
    for payload in payloads {
        content.put_slice(&payload.get_salt().0);
        content.put_varint(payload.get_bytes().len() as u64);
        content.put_slice(payload.get_bytes());
    }
    Section::new(SectionKind::Payloads, content.len(), |output| write_compressed(&content, output))
}

pub(super) fn is_payload_section(section: &Bytes) -> bool {
    section.first() == Some(&(SectionKind::Payloads as u8))
}

pub(super) fn decode_payload_section(section: &Bytes) -> Result<Vec<DeferredPayload>, FormatError> {
    let content = cbb_spill::retain_bytes(read_compressed(FIELD, &get_body(section, SectionKind::Payloads)?)?.into());
    let (mut reader, mut payloads) = (Reader::new(FIELD, &content), Vec::new());
    while !reader.get_remaining().is_empty() {
        let (salt, length) =
            (Salt(reader.read_array()?), reader.read_count("payload length in bytes", MAX_PAYLOAD_BYTES)?);
        payloads.push(DeferredPayload::new(salt, content.slice_ref(reader.read_bytes(length)?)));
    }
    Ok(payloads)
}

impl Answer {
    /// Checks that each deferred payload is that of a loaded entry.
    pub(super) fn check_deferred_payloads(&self) -> Result<(), VerifyError> {
        let digests = BTreeSet::from_iter(self.iter_deferred_digests());
        match self.header.deferred_payloads.iter().find(|payload| !digests.contains(&payload.get_digest())) {
            Some(payload) => Err(VerifyError::UnsignedPayload { digest: payload.get_digest() }),
            None => Ok(()),
        }
    }
}
