//! The state that all robots and investigators of one process share.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use cbb_api::Client;
use cbb_evidence::TrustRoot;

use crate::clock::TrueClock;
use crate::options::SimOptions;
use crate::partition::Partition;
use crate::plan::{Plan, SitePlan};
use crate::scenario::fleet::SharedLinkSpec;
use crate::shaping::Bottleneck;
use crate::token_board::TokenBoard;
use crate::truth::FleetTruth;

/// The capped links of one site, as one partition sees them.
pub struct SiteLinks {
    /// The link that all robots share.
    pub uplink: Option<Arc<Bottleneck>>,
    /// The access points.
    pub access_points: Vec<Arc<Bottleneck>>,
}

impl SiteLinks {
    /// Creates the links of `site`, with `capacity_factor` times their stated bandwidth.
    pub fn new(site: &SitePlan, capacity_factor: f64) -> Self {
        let create_link = |spec: &SharedLinkSpec, factor: f64| {
            Arc::new(Bottleneck::new(spec.bandwidth_mbit_s * factor, spec.queue_ms))
        };
        // Fewer robots get fewer access points rather than slower ones.
        let create_access_points = |spec: &SharedLinkSpec| {
            let exact_count = spec.count.unwrap_or(1) as f64 * capacity_factor;
            let count = exact_count.round().clamp(1.0, site.robot_indexes.len().max(1) as f64);
            (0..count as usize).map(|_| create_link(spec, exact_count / count)).collect()
        };
        Self {
            uplink: site.spec.uplink.as_ref().map(|spec| create_link(spec, capacity_factor)),
            access_points: site.spec.access_points.as_ref().map(create_access_points).unwrap_or_default(),
        }
    }

    /// Returns the site's total upstream capacity, if it is capped.
    pub fn get_bytes_per_second(&self) -> Option<f64> {
        let radio_capacity =
            self.access_points.iter().map(|link| link.get_bytes_per_second()).reduce(|sum, capacity| sum + capacity);
        radio_capacity.into_iter().chain(self.uplink.as_ref().map(|link| link.get_bytes_per_second())).reduce(f64::min)
    }
}

/// One process's view of a run.
pub struct World {
    /// The plan of the whole run.
    pub plan: Plan,
    /// The robots that run here.
    pub partition: Partition,
    /// Whether the other partitions are known to run too.
    pub is_coordinated: bool,
    /// The reference clock.
    pub clock: TrueClock,
    /// What has happened.
    pub truth: FleetTruth,
    /// The tokens that robots can cite.
    pub board: TokenBoard,
    /// The shared links, by site index.
    pub site_links: Vec<SiteLinks>,
    /// An administrator's client of the cluster.
    pub client: Client,
    /// The keys against which bundles are verified.
    pub trust_root: TrustRoot,
    /// True time at which the generated history ends.
    pub history_end_ns: i64,
    /// True time at which the warm-up starts, once it is known.
    pub live_start_ns: OnceLock<i64>,
    /// Keeps the load going past its duration while server faults are still to come.
    pub has_pending_faults: AtomicBool,
}

impl World {
    /// Creates the state of a run whose history ends at the true time `history_end_ns`.
    pub fn new(plan: Plan, options: &SimOptions, clock: TrueClock, trust_root: TrustRoot, history_end_ns: i64) -> Self {
        let partition = options.partition;
        let capacity_factor = plan.scenario.run.scale / partition.count as f64;
        Self {
            truth: FleetTruth::new(plan.robots.len()),
            board: TokenBoard::new(&plan),
            site_links: plan.sites.iter().map(|site| SiteLinks::new(site, capacity_factor)).collect(),
            live_start_ns: OnceLock::new(),
            has_pending_faults: AtomicBool::new(false),
            is_coordinated: options.coordinator.is_some(),
            client: options.client.clone(),
            plan,
            partition,
            clock,
            trust_root,
            history_end_ns,
        }
    }

    /// Converts run time to true time. No robot emits events between the end of the history and the
    /// start of the warm-up, which is when the history is generated.
    pub fn get_true_time_ns(&self, run_time_ns: i64) -> i64 {
        let live_start_ns = self.live_start_ns.get().filter(|_| run_time_ns >= 0);
        live_start_ns.unwrap_or(&self.history_end_ns).saturating_add(run_time_ns)
    }

    /// Returns the present run time, which is negative until the warm-up starts.
    pub fn get_run_time_ns(&self) -> i64 {
        self.live_start_ns.get().map_or(-1, |start_ns| self.clock.get_time_ns() - start_ns)
    }

    /// Returns whether the cluster is known to have a robot, so that a query can name it.
    pub fn is_enrolled(&self, robot_index: usize) -> bool {
        self.is_coordinated && self.plan.robots[robot_index].start_time_ns <= 0
            || !self.truth.lock_robot(robot_index).boots.is_empty()
    }

    /// Waits until `run_time_ns`.
    pub async fn sleep_until(&self, run_time_ns: i64) {
        self.clock.sleep_until(self.get_true_time_ns(run_time_ns)).await;
    }
}
