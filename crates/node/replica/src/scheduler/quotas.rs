//! The rate limit of a suspect robot, which holds whatever the node's load.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_format::RobotId;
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

#[derive(Default)]
pub(crate) struct Quotas {
    suspect_pacers: Mutex<BTreeMap<RobotId, Pacer>>,
}

impl Quotas {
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
