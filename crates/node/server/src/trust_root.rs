//! The public keys against which bundles are verified.

use cbb_control_state::ControlState;
use cbb_evidence::TrustRoot;

/// Returns the trust root of the cluster whose state is `state`.
pub fn build_trust_root(state: &ControlState) -> TrustRoot {
    let settings = &state.transparency.settings;
    TrustRoot {
        version: TrustRoot::VERSION,
        fleet: state.fleet.id,
        recorder_keys: settings.keys.iter().map(|key| key.recorder_key).collect(),
        log: settings.build_policy(),
    }
}
