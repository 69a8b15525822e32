//! Saves the segments of a chain that two robots seal, while no genesis entry shows its owner.
//!
//! The registry gives the chain to the robot whose seal arrived first. The other robot's entries keep their hashes,
//! and are saved under a substitute chain id. Their seals sign the disputed id, so the entries count as unsealed.

use std::sync::Arc;

use bytes::Bytes;
use cbb_control_state::Command;
use cbb_format::{Finding, FindingKind, RobotId, Segment, StreamKey};
use cbb_protocol::robot::{NodeMessage, Refusal};
use tokio::time::timeout;

use super::proposals::{CONTROL_TIMEOUT, Proposals, Registration};
use super::session_table::RobotSession;
use super::verification::{Origin, SegmentVerifier, VerifiedSegment};
use crate::findings::Reporter;
use crate::ingest::substitute_chains::derive_substitute_id;
use crate::local_node::LocalNode;

/// Resolves the disputes of two robots about one key or one chain.
pub(super) struct ChainDisputes {
    node: Arc<LocalNode>,
    reporter: Arc<Reporter>,
    proposals: Arc<Proposals>,
    verifier: Arc<SegmentVerifier>,
}

impl ChainDisputes {
    pub fn new(
        node: &Arc<LocalNode>,
        reporter: &Arc<Reporter>,
        proposals: &Arc<Proposals>,
        verifier: &Arc<SegmentVerifier>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            reporter: reporter.clone(),
            proposals: proposals.clone(),
            verifier: verifier.clone(),
        })
    }

    /// If the chain of `segment` shows that the key of `session` is another robot's too, gives the key to that robot,
    /// closes `session`, and returns the refusal. The next connection is then that robot's.
    pub(super) async fn transfer_shared_key(&self, session: &RobotSession, segment: &Bytes) -> Result<(), Refusal> {
        let Ok(Segment { chain, .. }) = Segment::parse(segment.clone()) else { return Ok(()) };
        let Some((robot, key)) = self.node.control.get_state().robots.find_key_sharer(session.robot, &chain) else {
            return Ok(());
        };
        let _ = timeout(CONTROL_TIMEOUT, self.node.control.propose(Command::TransferRobotKey { robot, key })).await;
        let cause = format!("key_id={key} is enrolled for two robots, and chain {chain} is that of the other one");
        session.send(NodeMessage::Rejected { cause: cause.clone() }, 0);
        Err(self.node.create_unavailable_refusal(cause))
    }

    /// Reports the dispute with `owner`, and returns the entries of `segment` under their registered substitute id.
    pub(super) async fn substitute_chain(
        self: &Arc<Self>,
        segment: VerifiedSegment,
        owner: RobotId,
        submitted_by: &str,
    ) -> Result<VerifiedSegment, Refusal> {
        let (stream, state) = (segment.record.get_summary().stream, self.node.control.get_state());
        let refuse = |cause: String| Refusal::Invalid { cause };
        let claimant = state.robots.get(stream.robot).ok_or_else(|| refuse("the robot is not enrolled".into()))?;
        let chain = derive_substitute_id(stream.chain, claimant);
        if !claimant.has_chain(chain) {
            let dispute = "another robot has sealed this chain too, and its genesis entry is not saved";
            let consequence = format!("this robot's entries are saved without their seals, as chain {chain}");
            for (robot, detail) in [(owner, dispute.to_owned()), (stream.robot, format!("{dispute}; {consequence}"))] {
                let stream = StreamKey { robot, ..stream };
                let finding = self.reporter.create_chain_finding(FindingKind::InvalidSegment, stream, None, detail);
                self.reporter.require_finding(Finding { submitted_by: submitted_by.to_owned(), ..finding }).await?;
            }
            // The id is a hash of the robot's name, so it overrules a claim as a genesis entry does.
            self.proposals
                .propose_registration(Registration::Chain { robot: stream.robot, chain, has_genesis: true })
                .map_err(|error| refuse(format!("cannot register a substitute for a disputed chain: {error}")))?;
        }
        let original = Segment::parse(segment.record.segment).map_err(|error| refuse(error.to_string()))?;
        let verdict = self.verifier.verify_segment(stream.robot, &original.replace_chain(chain), Origin::Salvage).await;
        let substitute = verdict.map_err(|_| refuse(format!("cannot save the segment as chain {chain}")))?;
        Ok(VerifiedSegment { new_keys: segment.new_keys, ..substitute })
    }
}
