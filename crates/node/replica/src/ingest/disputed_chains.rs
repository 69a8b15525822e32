//! Saves the segments of a chain that two robots seal, while no genesis entry shows its owner.
//!
//! The registry gives the chain to the robot whose seal arrived first. The other robot's entries keep their hashes,
//! and are saved under a substitute chain id. Their seals sign the disputed id, so the entries count as unsealed.

use std::sync::Arc;

use cbb_control_state::{ControlState, Robot};
use cbb_crypto::sha256;
use cbb_format::{ChainId, Finding, FindingKind, RobotId, Segment, StreamClass, StreamKey};
use cbb_protocol::robot::Refusal;

use super::proposals::Registration;
use super::verification::{Origin, VerifiedSegment};
use crate::context::Context;

/// Returns the id under which the entries of `chain` are saved for `robot`, if another robot has registered `chain`.
fn derive_substitute_id(chain: ChainId, robot: &Robot) -> ChainId {
    ChainId(sha256(&[b"cbb disputed chain v1\0", &chain.0, robot.get_genesis_name().as_bytes()]).0)
}

/// Returns the stream with the entries of the disputed `chain` that `robot` has sent, if the registry has one.
pub(super) fn find_substitute_stream(state: &ControlState, robot: RobotId, chain: ChainId) -> Option<StreamKey> {
    let claimant = state.robots.get(robot).filter(|claimant| claimant.chains.len() > 1)?;
    let chain = derive_substitute_id(chain, claimant);
    claimant.has_chain(chain).then_some(StreamKey { robot, chain, class: StreamClass::Unsealed })
}

/// Returns whether `owner` was enrolled with `chain`. An enrolment has the genesis entry, so nobody can dispute that chain.
pub(super) fn is_enrolment_chain(owner: &Robot, chain: ChainId) -> bool {
    owner.chains.first().is_some_and(|first| (first.id, first.registered_at) == (chain, owner.enrolled_at))
}

impl Context {
    /// Reports the dispute with `owner`, and returns the entries of `segment` under their registered substitute id.
    pub(super) async fn substitute_chain(
        self: &Arc<Self>,
        segment: VerifiedSegment,
        owner: RobotId,
        submitted_by: &str,
    ) -> Result<VerifiedSegment, Refusal> {
        let (stream, state) = (segment.record.get_summary().stream, self.control.get_state());
        let refuse = |cause: String| Refusal::Invalid { cause };
        let claimant = state.robots.get(stream.robot).ok_or_else(|| refuse("the robot is not enrolled".into()))?;
        let chain = derive_substitute_id(stream.chain, claimant);
        if !claimant.has_chain(chain) {
            let dispute = "another robot has sealed this chain too, and its genesis entry is not saved";
            let consequence = format!("this robot's entries are saved without their seals, as chain {chain}");
            for (robot, detail) in [(owner, dispute.to_owned()), (stream.robot, format!("{dispute}; {consequence}"))] {
                let stream = StreamKey { robot, ..stream };
                let finding = self.create_chain_finding(FindingKind::InvalidSegment, stream, None, detail);
                self.require_finding(Finding { submitted_by: submitted_by.to_owned(), ..finding }).await?;
            }
            // The id is a hash of the robot's name, so it overrules a claim as a genesis entry does.
            self.propose_registration(Registration::Chain { robot: stream.robot, chain, has_genesis: true })
                .map_err(|error| refuse(format!("cannot register a substitute for a disputed chain: {error}")))?;
        }
        let original = Segment::parse(segment.record.segment).map_err(|error| refuse(error.to_string()))?;
        let verdict = self.verify_segment(stream.robot, &original.replace_chain(chain), Origin::Salvage).await;
        let substitute = verdict.map_err(|_| refuse(format!("cannot save the segment as chain {chain}")))?;
        Ok(VerifiedSegment { new_keys: segment.new_keys, ..substitute })
    }
}
