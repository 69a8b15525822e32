//! A replica's side of a large export: it evaluates robots, and later encodes their sections.

use bytes::Bytes;
use cbb_evidence::{EvidenceHeader, Outline, PageSection, RobotRecord};
use cbb_format::{FormatError, Hash, SequenceSet, StreamKey};
use cbb_merkle::RangeLeaf;
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::revocation::Revocations;
use crate::service::{Service, ServiceError};

/// Asks for the [`Outline`] of the records that overlap `sequences`.
#[derive(Serialize, Deserialize)]
pub(crate) struct OutlineRobot {
    /// The [`EvidenceHeader`], whose optional fields need a self-describing encoding.
    pub(crate) header_json: Bytes,
    pub(crate) record: RobotRecord,
    pub(crate) revocations: Revocations,
    pub(crate) stream: StreamKey,
    pub(crate) sequences: SequenceSet,
    pub(crate) leaves: Vec<RangeLeaf>,
}

impl Rpc for OutlineRobot {
    const METHOD: &'static str = "query.outline_robot";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    /// `None` if the coordinator must decode the robot itself.
    type Response = Result<Option<Outline>, String>;
}

/// Asks for one section of a bundle, which comes as the attachment.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncodeSection(pub(crate) PageSection);

impl Rpc for EncodeSection {
    const METHOD: &'static str = "query.encode_section";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::QueryData;
    /// The section's digest.
    type Response = Result<Hash, String>;
}

impl Service {
    pub(crate) async fn outline_robot(&self, request: OutlineRobot) -> Result<Option<Outline>, ServiceError> {
        let OutlineRobot { header_json, record, revocations, stream, sequences, leaves } = request;
        let records = self.store.read_selected_records(&stream, sequences.clone(), usize::MAX).await?.records;
        if self.is_forked(&stream) {
            return Ok(None);
        }
        let digest_secret = self.control.get_state().fleet.get_digest_secret();
        let evaluate = move || {
            let header: EvidenceHeader =
                serde_json::from_slice(&header_json).map_err(|error| FormatError::malformed("header_json", error))?;
            let held: SequenceSet = records.iter().map(|record| record.get_summary().range.sequences).collect();
            // A replica that lost a range after the index lookup must not make it look absent.
            if let [missing, ..] = sequences.subtract(&held).get_ranges() {
                return Err(FormatError::malformed("the stored records", format!("they lack sequences {missing}")));
            }
            let is_revoked = records.iter().any(|record| revocations.find_defect(record).is_some());
            // The coordinator's own evaluation reports any error.
            let outline = Outline::evaluate(&header, record, &records, &leaves, digest_secret).ok().flatten();
            Ok((outline.filter(|_| !is_revoked), records))
        };
        let (outline, records) = self.platform.run_blocking(WorkClass::Query, evaluate).await?;
        self.page_cache.insert_pages(outline.iter().flat_map(Outline::iter_page_ranges), records);
        Ok(outline)
    }

    pub(crate) async fn encode_section(&self, page: PageSection) -> Result<(Hash, Bytes), ServiceError> {
        let records = match self.page_cache.take_page(&page.get_range()) {
            Some(records) => records,
            None => {
                let records =
                    self.store.read_records(&page.stream, page.get_range().sequences, usize::MAX).await?.records;
                (!self.is_forked(&page.stream)).then_some(records).ok_or(ServiceError::Forked)?
            }
        };
        let section = self.platform.run_blocking(WorkClass::Query, move || page.encode(&records)).await?;
        Ok((section.digest, section.bytes))
    }

    fn is_forked(&self, stream: &StreamKey) -> bool {
        self.store.list_streams(stream.robot).iter().any(|status| status.key == *stream && status.is_forked)
    }
}
