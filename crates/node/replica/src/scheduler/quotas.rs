//! Rate limits that hold whatever the node's load: a site's configured backlog rate, and that of a suspect robot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::ControlState;
use cbb_format::{RobotId, SiteId};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The sustained rate of a robot whose chain is forked or whose key is revoked: ten times a typical robot's.
const SUSPECT_BYTES_PER_SECOND: u64 = 256 << 10;
const SUSPECT_BURST: Duration = Duration::from_secs(600);

/// Spaces out bytes at a given rate.
struct Pacer {
    /// When all bytes so far will have been paid for.
    paid_until: Instant,
}

impl Pacer {
    fn new() -> Self {
        Self { paid_until: Instant::now() }
    }

    fn get_debt(&self) -> Duration {
        self.paid_until.saturating_duration_since(Instant::now())
    }

    fn charge(&mut self, length: usize, bytes_per_second: u64) {
        let cost = Duration::from_secs_f64(length as f64 / bytes_per_second.max(1) as f64);
        self.paid_until = self.paid_until.max(Instant::now()) + cost;
    }
}

/// The backlog that a site has sent ahead of its budget. It is kept in bytes, so a new budget applies at once.
struct SiteDebt {
    byte_count: f64,
    updated_at: Instant,
}

/// Returns this node's part of the backlog budget of `site` in bytes per second. The site's nodes share it equally.
pub(crate) fn get_site_rate(state: &ControlState, site: Option<SiteId>) -> Option<f64> {
    let site_rate = state.sites.get(site?)?.backlog_bytes_per_second?;
    let nodes: BTreeSet<_> = state.shards.iter_site(site?).flat_map(|shard| shard.replicas).collect();
    Some(site_rate as f64 / nodes.len().max(1) as f64)
}

#[derive(Default)]
pub(crate) struct Quotas {
    site_debts: Mutex<BTreeMap<Option<SiteId>, SiteDebt>>,
    site_queues: Mutex<BTreeMap<Option<SiteId>, Arc<tokio::sync::Mutex<()>>>>,
    suspect_pacers: Mutex<BTreeMap<RobotId, Pacer>>,
}

impl Quotas {
    /// Charges `length` bytes of backlog to the budget of `site`, and returns the time until its debt is paid.
    pub fn charge_site(&self, state: &ControlState, site: Option<SiteId>, length: usize) -> Duration {
        let Some(rate) = get_site_rate(state, site) else {
            return Duration::ZERO;
        };
        let (mut debts, now) = (self.site_debts.lock(), Instant::now());
        let debt = debts.entry(site).or_insert(SiteDebt { byte_count: 0.0, updated_at: now });
        let paid_bytes = rate * (now - debt.updated_at).as_secs_f64();
        *debt = SiteDebt { byte_count: (debt.byte_count - paid_bytes).max(0.0) + length as f64, updated_at: now };
        Duration::from_secs_f64(debt.byte_count / rate)
    }

    /// Returns the lock for which the connections of `site` wait, in order, before they get credit.
    pub fn get_site_queue(&self, site: Option<SiteId>) -> Arc<tokio::sync::Mutex<()>> {
        self.site_queues.lock().entry(site).or_default().clone()
    }

    /// Charges a segment to the quota of a forked or revoked robot. Returns false if it is used up.
    pub fn charge_suspect(&self, robot: RobotId, length: usize) -> bool {
        let mut pacers = self.suspect_pacers.lock();
        let pacer = pacers.entry(robot).or_insert_with(Pacer::new);
        let has_quota = pacer.get_debt() < SUSPECT_BURST;
        if has_quota {
            pacer.charge(length, SUSPECT_BYTES_PER_SECOND);
        }
        has_quota
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn suspect_quota_refills_with_time() {
        let quotas = Quotas::default();
        assert!(quotas.charge_suspect(RobotId(1), 160 << 20));
        assert!(!quotas.charge_suspect(RobotId(1), 1));
        assert!(quotas.charge_suspect(RobotId(2), 1));
        tokio::time::advance(Duration::from_secs(41)).await;
        assert!(quotas.charge_suspect(RobotId(1), 1));
    }
}
