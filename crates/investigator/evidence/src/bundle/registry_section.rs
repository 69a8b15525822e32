//! The encoding of everything in the evidence except its segments.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use cbb_causality::{Hole, IndexedAbsence, PresenceRecord};
use cbb_format::codec::Reader;
use cbb_format::{FormatError, Seal, SourceDescription};
use serde::{Deserialize, Deserializer, Serialize};

use super::container::{Section, SectionKind, read_compressed, write_compressed};
use super::part::{PartReader, PartReceipts};
use crate::{BundleVersion, Evidence, EvidenceHeader, FindingRecord, RobotEvidence, RobotRecord};

const REGISTRY_FIELD: &str = "the registry section";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RegistryDocument {
    header: EvidenceHeader,
    robots: Vec<RobotDocument>,
    #[serde(default, skip_serializing_if = "PartReceipts::is_empty")]
    part_receipts: PartReceipts,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RobotDocument {
    record: RobotRecord,
    is_available: bool,
    findings: Vec<FindingRecord>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    presence: Option<PresenceDocument>,
    /// Version 1 has this and the next two fields in place of `presence`.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    presence_seals: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    reference_seal: Option<Option<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    is_continuous: Option<bool>,
}

/// A [`PresenceRecord`], with base64 of each seal as a segment encodes it. The chain is the robot's first.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PresenceDocument {
    seals: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    references: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    holes: Vec<Hole>,
    /// This and `sources` are from version 4.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_final: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    sources: Vec<SourceDescription>,
    /// From version 4: base64 of a segment.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    prefix: Option<String>,
    /// Only in the evidence of a query.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    indexed_absence: Option<IndexedAbsence>,
}

fn deserialize_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

pub(super) fn encode_registry(
    header: &EvidenceHeader,
    robots: Vec<RobotEvidence>,
    part_receipts: PartReceipts,
) -> Section {
    let encode_seal = |seal: &Seal| {
        let mut bytes = Vec::with_capacity(256);
        seal.write(&mut bytes);
        STANDARD.encode(bytes)
    };
    let encode_presence = |PresenceRecord { seals, prefix, references, holes, is_final, sources, indexed_absence }| {
        let [seals, references] = [seals, references].map(|seals| seals.iter().map(encode_seal).collect());
        let prefix = prefix.map(|bytes| STANDARD.encode(bytes));
        PresenceDocument { seals, prefix, references, holes, is_final, sources, indexed_absence }
    };
    // Only tests write version 1, and without a presence record.
    let is_version_1 = header.version == BundleVersion::V1;
    let robots =
        robots.into_iter().map(|RobotEvidence { record, is_available, findings, presence, .. }| RobotDocument {
            record,
            is_available,
            findings,
            presence: presence.map(encode_presence),
            presence_seals: is_version_1.then(Vec::new),
            reference_seal: is_version_1.then_some(None),
            is_continuous: is_version_1.then_some(false),
        });
    let document = RegistryDocument { header: header.clone(), robots: robots.collect(), part_receipts };
    let json = serde_json::to_vec(&document).expect("the document has only string keys");
    Section::new(SectionKind::Registry, 0, |output| write_compressed(&json, output))
}

/// Decodes the `body` of the registry section into evidence without segments.
pub(super) fn decode_registry(body: &[u8]) -> Result<(Evidence, PartReader), FormatError> {
    let json = read_compressed(REGISTRY_FIELD, body)?;
    let RegistryDocument { header, robots, part_receipts } =
        serde_json::from_slice(&json).map_err(|error| FormatError::malformed(REGISTRY_FIELD, error))?;
    let robots = robots.into_iter().map(|robot| decode_robot(&header, robot)).collect::<Result<Vec<_>, _>>()?;
    let parts = PartReader::new(&part_receipts, &robots)?;
    Ok((Evidence { header, robots }, parts))
}

fn decode_robot(header: &EvidenceHeader, robot: RobotDocument) -> Result<RobotEvidence, FormatError> {
    let RobotDocument { record, is_available, findings, presence, presence_seals, reference_seal, is_continuous } =
        robot;
    let presence = match (header.version, presence, presence_seals, reference_seal, is_continuous) {
        (version, presence, None, None, None) if version > BundleVersion::V1 && header.attested_holes.is_empty() => {
            presence
        }
        (BundleVersion::V1, None, Some(seals), Some(reference), Some(is_continuous)) => {
            let (references, holes) =
                (Vec::from_iter(reference), Vec::from_iter((!is_continuous).then_some(Hole::ALL)));
            let has_seals = !seals.is_empty() || !references.is_empty();
            has_seals.then_some(PresenceDocument {
                seals,
                references,
                holes,
                is_final: false,
                sources: Vec::new(),
                prefix: None,
                indexed_absence: None,
            })
        }
        _ => return Err(FormatError::malformed(REGISTRY_FIELD, "a robot has the fields of another version")),
    };
    if (header.version < BundleVersion::V4 && record.has_version_4_field())
        || (header.version < BundleVersion::V5 && !record.service_changes.is_empty())
    {
        return Err(FormatError::malformed(REGISTRY_FIELD, "a robot has the fields of another version"));
    }
    if !record.service_changes.is_sorted_by_key(|change| change.since) {
        return Err(FormatError::malformed(REGISTRY_FIELD, "`service_changes` is not in the order of `since`"));
    }
    let chain = record.chains.first().map(|chain| chain.id).unwrap_or_default();
    let decode_seal = |text: &String| {
        let bytes = STANDARD.decode(text).map_err(|error| FormatError::malformed("a presence seal", error))?;
        let mut reader = Reader::new("a presence seal", &bytes);
        let seal = Seal::read(chain, &mut reader)?;
        reader.finish().map(|()| seal)
    };
    let decode_presence = |PresenceDocument {
                               seals,
                               prefix,
                               references,
                               holes,
                               is_final,
                               sources,
                               indexed_absence,
                           }| {
        if header.version < BundleVersion::V4 && (is_final || !sources.is_empty() || prefix.is_some()) {
            return Err(FormatError::malformed(REGISTRY_FIELD, "a robot has the fields of another version"));
        }
        if seals.is_empty() {
            return Err(FormatError::malformed(REGISTRY_FIELD, "a presence record has no seal"));
        }
        let [seals, references] =
            [seals, references].map(|texts| texts.iter().map(decode_seal).collect::<Result<_, _>>());
        let prefix = prefix.map(|text| STANDARD.decode(text)).transpose();
        let prefix = prefix.map_err(|error| FormatError::malformed("the prefix of a presence record", error))?;
        Ok(PresenceRecord { seals: seals?, prefix, references: references?, holes, is_final, sources, indexed_absence })
    };
    let presence = presence.map(decode_presence).transpose()?;
    Ok(RobotEvidence { presence, is_available, findings, ..RobotEvidence::new(record) })
}
