//! Admits live segments, so that busy sites get equal shares of a node that cannot serve them all.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use cbb_format::SiteId;
use cbb_protocol::robot::Throttle;
use parking_lot::Mutex;

use super::controller::LiveLimits;
use super::get_cost;

/// Less than one part in this many of the live budget is not a queue.
const LIVE_QUEUE_DIVISOR: usize = 32;
/// The live budget never shrinks below one part in this many.
const MIN_BUDGET_DIVISOR: usize = 16;
/// The part of a site's service that is remembered from one tick to the next.
const SERVICE_DECAY: f64 = 0.95;
/// Makes a small lead in service decide between two sites.
const SERVICE_EXPONENT: i32 = 4;
/// A site's larger share never raises a robot's batch above this.
const MAX_BATCH_BYTES: u32 = 2 << 20;
/// A larger segment takes no more of the budget than this. The pool of large frames bounds its memory.
const MAX_SEGMENT_COST_BYTES: usize = 128 << 10;

fn get_live_cost(length: usize) -> usize {
    get_cost(length).min(MAX_SEGMENT_COST_BYTES)
}

/// What became of live segments during some time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LiveProgress {
    /// The lowest time from arrival to acknowledgement, if any segment was answered.
    pub min_latency: Option<Duration>,
    pub max_latency: Duration,
    pub released_bytes: u64,
    pub refused_bytes: u64,
}

#[derive(Default)]
struct Site {
    /// The recently admitted bytes.
    service: f64,
    /// The largest `service` of any site at the last tick.
    max_service: f64,
    connection_count: usize,
    limits: LiveLimits,
}

/// Counts one live connection of a site until it is dropped.
pub(crate) struct LiveConnection(Arc<Mutex<Site>>);

impl LiveConnection {
    pub fn get_throttle(&self) -> Option<Throttle> {
        self.0.lock().limits.throttle
    }
}

impl Drop for LiveConnection {
    fn drop(&mut self) {
        self.0.lock().connection_count -= 1;
    }
}

pub(crate) struct LiveAdmission {
    budget_bytes: usize,
    admitted_bytes: AtomicUsize,
    progress: Mutex<LiveProgress>,
    sites: Mutex<BTreeMap<Option<SiteId>, Arc<Mutex<Site>>>>,
}

impl LiveAdmission {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, admitted_bytes: 0.into(), progress: Mutex::default(), sites: Mutex::default() }
    }

    pub fn add_connection(&self, site: Option<SiteId>) -> LiveConnection {
        let site = self.sites.lock().entry(site).or_default().clone();
        site.lock().connection_count += 1;
        LiveConnection(site)
    }

    /// Admits a segment of a connection that has `connection_bytes` in progress. Past the budget only
    /// connections within an equal share are admitted: those of the most served site up to one and a half
    /// budgets, and those of others up to two. The budget follows the node's throughput, unless the segment `is_expedited`.
    pub fn admit(
        &self,
        connection: &LiveConnection,
        length: usize,
        is_expedited: bool,
        connection_bytes: usize,
    ) -> bool {
        let (total_bytes, mut budget) = (self.admitted_bytes.load(Ordering::Relaxed), self.budget_bytes);
        let mut site = connection.0.lock();
        if !is_expedited {
            budget = site.limits.budget_bytes.clamp(budget / MIN_BUDGET_DIVISOR, budget);
        }
        let is_admitted = total_bytes < budget || {
            let relative_service = (site.service / site.max_service.max(1.0)).min(1.0).powi(SERVICE_EXPONENT);
            connection_bytes <= budget / site.connection_count
                && (total_bytes as f64) < budget as f64 * (2.0 - relative_service / 2.0)
        };
        if is_admitted {
            site.service += get_cost(length) as f64;
            self.admitted_bytes.fetch_add(get_live_cost(length), Ordering::Relaxed);
        } else {
            self.progress.lock().refused_bytes += get_live_cost(length) as u64;
        }
        is_admitted
    }

    /// Releases answered segments of these `lengths`, the first of which took `latency`.
    pub fn release(&self, lengths: impl Iterator<Item = usize>, latency: Duration) {
        let cost = lengths.map(get_live_cost).sum();
        self.admitted_bytes.fetch_sub(cost, Ordering::Relaxed);
        let LiveProgress { min_latency, max_latency, released_bytes, .. } = &mut *self.progress.lock();
        *min_latency = Some(min_latency.map_or(latency, |other| other.min(latency)));
        *max_latency = latency.max(*max_latency);
        *released_bytes += cost as u64;
    }

    /// Returns the progress since the last call.
    pub(super) fn take_progress(&self) -> LiveProgress {
        std::mem::take(&mut self.progress.lock())
    }

    pub(super) fn get_admitted_bytes(&self) -> usize {
        self.admitted_bytes.load(Ordering::Relaxed)
    }

    pub(super) fn has_queue(&self) -> bool {
        self.get_admitted_bytes() >= self.budget_bytes / LIVE_QUEUE_DIVISOR
    }

    /// Applies `limits` to the site with the most connections, and gives every other site the same total
    /// rate. Call it once per tick.
    pub(super) fn apply_limits(&self, limits: LiveLimits) {
        let sites = self.sites.lock();
        let max_service = sites.values().map(|site| site.lock().service).fold(0.0, f64::max);
        let max_count = sites.values().map(|site| site.lock().connection_count).max().unwrap_or(0);
        for mut site in sites.values().map(|site| site.lock()) {
            let scale = max_count as f64 / site.connection_count.max(1) as f64;
            (site.service, site.max_service) = (site.service * SERVICE_DECAY, max_service);
            site.limits = limits;
            if let Some(Throttle { batch_bytes, .. }) = &mut site.limits.throttle {
                let scaled_bytes = ((f64::from(batch_bytes.get()) * scale) as u32).min(MAX_BATCH_BYTES);
                *batch_bytes = NonZeroU32::new(scaled_bytes).unwrap_or(*batch_bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const LIMITS: LiveLimits = LiveLimits {
        throttle: Some(Throttle { interval_ms: 1000, batch_bytes: NonZeroU32::new(100_000).unwrap() }),
        budget_bytes: 2 << 20,
    };

    fn add_connections(admission: &LiveAdmission, site: u32, count: usize) -> Vec<LiveConnection> {
        (0..count).map(|_| admission.add_connection(Some(SiteId(site)))).collect()
    }

    #[test]
    fn refuses_connections_above_their_share_before_the_others() {
        let admission = LiveAdmission::new(100_000);
        let connection = &add_connections(&admission, 1, 10)[0];
        admission.apply_limits(LIMITS);
        assert!(admission.admit(connection, 100_000, false, 0));
        assert!(!admission.admit(connection, 3000, false, 100_000));
        assert!(admission.admit(connection, 100_000, false, 10_000));
        assert!(!admission.admit(connection, 3000, true, 0));
        admission.release([100_000].into_iter(), Duration::ZERO);
        assert!(admission.admit(connection, 3000, false, 0));
    }

    #[test]
    fn admits_expedited_segments_beyond_the_budget_of_an_overloaded_node() {
        let admission = LiveAdmission::new(32 << 20);
        let connection = &admission.add_connection(None);
        admission.apply_limits(LIMITS);
        assert_eq!((0..100).filter(|_| admission.admit(connection, 1 << 20, false, 0)).count(), 24);
        assert_eq!([false, true].map(|is_expedited| admission.admit(connection, 3000, is_expedited, 0)), [false, true]);
    }

    #[test]
    fn throttles_every_site_to_the_same_total_rate() {
        let admission = LiveAdmission::new(32 << 20);
        let sites = [add_connections(&admission, 1, 100), add_connections(&admission, 2, 10)];
        admission.apply_limits(LIMITS);
        assert_eq!(sites.map(|site| site[0].get_throttle().unwrap().batch_bytes.get()), [100_000, 1_000_000]);
    }

    #[test]
    fn serves_busy_sites_equally_and_a_quiet_one_completely() {
        const SEGMENT_BYTES: usize = 20_000;
        let admission = LiveAdmission::new(32 << 20);
        let connections = [1, 2, 3].map(|site| admission.add_connection(Some(SiteId(site))));
        let (mut queue, mut served_counts) = (VecDeque::new(), [0_usize; 3]);
        // Each step offers 20, 5 and 1 segments, and the node saves 7.
        for step in 0..10_000 {
            if step % 10 == 0 {
                admission.apply_limits(LIMITS);
            }
            let offers = [[0; 20].as_slice(), &[1; 5], &[2]].concat().into_iter();
            queue.extend(offers.filter(|&site| admission.admit(&connections[site], SEGMENT_BYTES, false, 0)));
            queue.drain(..7).for_each(|site| served_counts[site] += 1);
            admission.release([SEGMENT_BYTES; 7].into_iter(), Duration::ZERO);
        }
        let [large, small, quiet] = served_counts;
        assert!(large.abs_diff(small) < large / 10 && quiet > 9900, "{served_counts:?}");
    }
}
