//! Logs each site's list of robots, so that a bundle cannot leave a robot out.
//!
//! A round commits to every site's roster, but holds the bytes only of those that have changed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::{ControlState, RecordAddress, Transparency};
use cbb_evidence::Roster;
use cbb_merkle::{Hash, LogEntry, RosterCommitment, hash_roster};
use cbb_platform::{Platform, WorkClass};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const ROSTER_INTERVAL: Duration = Duration::from_secs(5);
/// Changed rosters beyond this size wait for the next round.
const MAX_ROSTER_BYTES_PER_ROUND: usize = 4 << 20;

/// Where the bytes of a roster are.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum RosterSource {
    Inline(Bytes),
    /// In that round, inline. The round need not have been committed: the digest binds the bytes.
    Round(RecordAddress),
}

struct SiteRoster {
    digest: Hash,
    source: RosterSource,
}

/// The sequencer's knowledge of the rosters that are already saved.
#[derive(Default)]
pub(crate) struct RosterLogger {
    sites: BTreeMap<u32, SiteRoster>,
    /// The state from which `sites` was computed.
    state: Option<Arc<ControlState>>,
    /// The sites whose bytes are inline in the round that is being saved.
    inlined_sites: Vec<u32>,
    /// `None` if a roster is waiting.
    logged_at: Option<Instant>,
}

impl RosterLogger {
    /// Whether the next round should have rosters. An idle log ends with one and then stops growing.
    pub fn is_due(&self, log: &Transparency, has_entries: bool) -> bool {
        let is_active = has_entries || log.roster_round != log.rounds.get_latest();
        is_active && self.logged_at.is_none_or(|time| time.elapsed() >= ROSTER_INTERVAL)
    }

    /// Appends a commitment for each site to `entries`, and returns the sources of their bytes.
    pub async fn append_rosters(
        &mut self,
        platform: &Platform,
        state: &Arc<ControlState>,
        time_ns: i64,
        entries: &mut Vec<LogEntry>,
    ) -> BTreeMap<u32, RosterSource> {
        self.refresh_rosters(platform, state).await;
        self.logged_at = Some(Instant::now());
        self.inlined_sites.clear();
        let (mut sources, mut inline_bytes) = (BTreeMap::new(), 0);
        for (&site, roster) in &self.sites {
            if let RosterSource::Inline(bytes) = &roster.source {
                if inline_bytes >= MAX_ROSTER_BYTES_PER_ROUND {
                    self.logged_at = None;
                    continue;
                }
                inline_bytes += bytes.len();
                self.inlined_sites.push(site);
            }
            entries.push(LogEntry::Roster(RosterCommitment {
                site,
                registry_version: state.registry_version,
                time_ns,
                digest: roster.digest,
            }));
            sources.insert(site, roster.source.clone());
        }
        sources
    }

    /// Notes that the result of the last [`Self::append_rosters`] is saved at `address`.
    pub fn record_saved_round(&mut self, address: RecordAddress) {
        for site in self.inlined_sites.drain(..) {
            self.sites.entry(site).and_modify(|roster| roster.source = RosterSource::Round(address));
        }
    }

    async fn refresh_rosters(&mut self, platform: &Platform, state: &Arc<ControlState>) {
        let (state, earlier) = (state.clone(), self.state.replace(state.clone()));
        let encode_rosters = move || {
            let changed_ids = earlier.map(|earlier| state.list_changed_sites(&earlier));
            let sites = state.sites.iter().filter(|site| changed_ids.as_ref().is_none_or(|ids| ids.contains(&site.id)));
            let rosters = sites.map(|site| (site.id.0, Roster::from_registry(&state, site).encode()));
            Vec::from_iter(rosters.map(|(site, bytes)| (site, hash_roster(&bytes), bytes)))
        };
        for (site, digest, bytes) in platform.run_blocking(WorkClass::Reserved, encode_rosters).await {
            if self.sites.get(&site).is_none_or(|roster| roster.digest != digest) {
                self.sites.insert(site, SiteRoster { digest, source: RosterSource::Inline(bytes.into()) });
            }
        }
    }
}
