//! The public keys against which bundles are verified.

use cbb_evidence::TrustRoot;
use cbb_registry::ControlState;

/// Returns the trust root of the cluster whose state is `state`.
pub fn build_trust_root(state: &ControlState) -> TrustRoot {
    TrustRoot {
        log: state.transparency.settings.build_policy(),
        ..TrustRoot::new(state.fleet.id, state.fleet.derive_recorder_key().get_public_key())
    }
}
