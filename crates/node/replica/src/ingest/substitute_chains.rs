//! The chain id under which the entries of a disputed chain are saved for its second robot.

use cbb_control_state::{ControlState, Robot};
use cbb_crypto::sha256;
use cbb_format::{ChainId, RobotId, StreamClass, StreamKey};

/// Returns the id under which the entries of `chain` are saved for `robot`, if another robot has registered `chain`.
pub(crate) fn derive_substitute_id(chain: ChainId, robot: &Robot) -> ChainId {
    ChainId(sha256(&[b"cbb disputed chain v1\0", &chain.0, robot.get_genesis_name().as_bytes()]).0)
}

/// Returns the stream with the entries of the disputed `chain` that `robot` has sent, if the registry has one.
pub(super) fn find_substitute_stream(state: &ControlState, robot: RobotId, chain: ChainId) -> Option<StreamKey> {
    let claimant = state.robots.get(robot).filter(|claimant| claimant.chains.len() > 1)?;
    let chain = derive_substitute_id(chain, claimant);
    claimant.has_chain(chain).then_some(StreamKey { robot, chain, class: StreamClass::Unsealed })
}
