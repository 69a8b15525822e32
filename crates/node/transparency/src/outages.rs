//! Which witnesses and timestamp authorities do not attest the leader's checkpoints.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_control_state::LogSettings;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The party name of the timestamp authority. A witness's name has no space.
pub(crate) const TIMESTAMP_AUTHORITY: &str = "the timestamp authority";
/// A party may give errors for this long, as while it restarts, before it counts as failing.
pub(crate) const ERROR_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// The same for silence. A distant witness is waited for only once in 15 s.
const SILENCE_GRACE_PERIOD: Duration = Duration::from_secs(20);

/// For each party, the time of its first request since its last attestation, and the latest error.
#[derive(Default)]
pub(crate) struct Outages(Mutex<BTreeMap<String, (Instant, Option<String>)>>);

impl Outages {
    pub fn record_request(&self, party: &str) {
        self.0.lock().entry(party.to_owned()).or_insert_with(|| (Instant::now(), None));
    }

    pub fn record_error(&self, party: &str, cause: &str) {
        if let Some((_, latest_cause)) = self.0.lock().get_mut(party) {
            *latest_cause = Some(cause.to_owned());
        }
    }

    pub fn record_attestation(&self, party: &str) {
        self.0.lock().remove(party);
    }

    /// Returns the time since the first request that `party` has not answered with an attestation.
    pub fn get_duration(&self, party: &str) -> Option<Duration> {
        self.0.lock().get(party).map(|(since, _)| since.elapsed())
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Describes each failing party of `settings`.
    pub fn list_failures(&self, settings: &LogSettings) -> Vec<String> {
        let witnesses = settings.witnesses.iter().map(|witness| ("witness ", witness.key.name()));
        let parties = witnesses.chain(settings.timestamp_service.iter().map(|_| ("", TIMESTAMP_AUTHORITY)));
        let outages = self.0.lock();
        let describe = |(title, party)| {
            let (since, error) = outages.get(party)?;
            let (grace_period, cause) = match error {
                Some(error) => (ERROR_GRACE_PERIOD, error.as_str()),
                None => (SILENCE_GRACE_PERIOD, "it does not answer in time"),
            };
            (since.elapsed() > grace_period).then(|| {
                format!("{title}{party} has attested no checkpoint for {} s: {cause}", since.elapsed().as_secs())
            })
        };
        parties.filter_map(describe).collect()
    }
}
