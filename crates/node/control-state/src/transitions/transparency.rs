//! Starts a new origin of the transparency log.

use std::sync::Arc;

use crate::ControlState;
use crate::log_settings::{LogKey, LogKeySeed};

impl ControlState {
    /// Retires all log keys and continues the log under a new origin. A state restored from a backup
    /// needs this: it has lost later heads, and would otherwise sign a second view of the same log.
    pub(crate) fn start_log_origin(&mut self) {
        let origin = match self.restorations.last() {
            None => format!("cbb/{}", self.fleet.id),
            Some(restoration) => format!("cbb/{}/{:016x}", self.fleet.id, restoration.id),
        };
        let settings = Arc::make_mut(&mut self.transparency.settings);
        let secret = settings.keys.last().and_then(|key| key.seed).map_or(self.fleet.secret_seed, |seed| seed.0);
        let seed = cbb_crypto::sha256(&[b"cbb log key v1\0", &secret, origin.as_bytes()]);
        settings.keys.iter_mut().for_each(|key| key.seed = None);
        settings.keys.push(LogKey::new(&origin, LogKeySeed(seed.0)));
    }
}
