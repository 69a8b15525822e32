//! Verifies and saves the segments of a spool that a user has salvaged from a robot.

use std::sync::Arc;

use bytes::Bytes;
use cbb_format::{ChainRange, RobotId, Segment};
use cbb_platform::WorkClass;
use cbb_protocol::robot::{Refusal, describe_unknown_key};

use super::registration::Registrar;
use super::revoked_copies::save_originals;
use super::verification::{Origin, SegmentVerifier};
use crate::SubmitError;
use crate::local_node::LocalNode;
use crate::quorum::QuorumWriter;
use crate::scheduler::get_flow;

/// Saves the segments that users deliver.
pub(crate) struct SegmentSalvager {
    node: Arc<LocalNode>,
    quorum: Arc<QuorumWriter>,
    verifier: Arc<SegmentVerifier>,
    registrar: Arc<Registrar>,
}

impl SegmentSalvager {
    pub(super) fn new(
        node: &Arc<LocalNode>,
        quorum: &Arc<QuorumWriter>,
        verifier: &Arc<SegmentVerifier>,
        registrar: &Arc<Registrar>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            quorum: quorum.clone(),
            verifier: verifier.clone(),
            registrar: registrar.clone(),
        })
    }

    /// Verifies and saves a segment that a user, not the robot, delivers.
    pub async fn submit_segment(
        self: &Arc<Self>,
        robot: RobotId,
        bytes: Bytes,
        submitted_by: &str,
    ) -> Result<ChainRange, SubmitError> {
        let flow = get_flow(WorkClass::Repair, self.node.get_robot_site(robot));
        let _permit = self.node.platform.scheduler.transfers.acquire(flow, bytes.len()).await;
        let result = self.save_salvaged_segment(robot, &bytes, submitted_by).await;
        // Nobody can prove the key of a spool without its key entry, so the entries count as unsealed.
        if let Err(SubmitError::Unavailable(cause)) = &result
            && let Ok(segment) = Segment::parse(bytes)
            && segment.seals.iter().any(|seal| *cause == describe_unknown_key(seal.key_id))
        {
            self.save_salvaged_segment(robot, &segment.replace_seals(&[]), submitted_by).await?;
            return Err(SubmitError::Invalid(format!("{cause}; the entries are saved without their seals")));
        }
        result
    }

    async fn save_salvaged_segment(
        self: &Arc<Self>,
        robot: RobotId,
        bytes: &Bytes,
        submitted_by: &str,
    ) -> Result<ChainRange, SubmitError> {
        let verdict = self.verifier.verify_segment(robot, bytes, Origin::Salvage).await;
        let result = self.registrar.resolve_verdict(robot, bytes, verdict, Origin::Salvage, submitted_by).await;
        let record = result.map_err(|refusal| match refusal {
            Refusal::Invalid { cause } => SubmitError::Invalid(cause),
            Refusal::Unavailable { cause, .. } | Refusal::Deferred { cause, .. } => SubmitError::Unavailable(cause),
        })?;
        let range = record.get_summary().range;
        self.quorum.save_records(vec![save_originals(&self.node, &self.quorum, record).await?]).await?;
        Ok(range)
    }
}
