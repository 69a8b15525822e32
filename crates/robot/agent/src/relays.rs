//! The relays that were running when the operating system stopped, and that have not started since.

use std::collections::HashMap;
use std::time::Duration;

use cbb_client::{LostInput, Robot};

/// A relay that closes its inputs within this time before the agent's end has stopped with the operating system.
/// It exceeds systemd's default timeout for stopping a service.
pub(crate) const RELAY_REMOVAL_DELAY: Duration = Duration::from_secs(120);

/// The relay of each input, which is named after one of its inputs. Connections that share an input are one relay,
/// because a relay that restarts can have other inputs than before.
pub(crate) type RelayNames = HashMap<String, String>;

/// Makes the robot incomplete until each relay has opened one of its inputs.
#[derive(Default)]
pub(crate) struct MissingRelays {
    names: RelayNames,
    failure: Option<LostInput>,
}

impl MissingRelays {
    pub(crate) fn new(names: RelayNames, robot: &Robot) -> Self {
        let failure = (!names.is_empty()).then(|| {
            tracing::warn!(
                inputs = ?Vec::from_iter(names.keys()),
                "the robot is incomplete until the relays of the last boot have started; if one was removed, restart the agent"
            );
            robot.report_lost_input()
        });
        Self { names, failure }
    }

    /// Notes that the relay of `input` has started. It need not open its other inputs again.
    pub(crate) fn remove_relay(&mut self, input: &str) {
        if let Some(relay) = self.names.remove(input) {
            self.names.retain(|_, other| *other != relay);
        }
        self.failure.take_if(|_| self.names.is_empty());
    }

    pub(crate) fn get_names(&self) -> &RelayNames {
        &self.names
    }
}
