//! Divides a node between the classes of work, and each class equally between sites, peers or users.
//!
//! Live segments are admitted or refused at once. Every other class waits in a [`FairPool`]. The delay of
//! live segments is the one signal: it shrinks those pools, and then throttles the robots.

mod controller;
mod live;
mod quotas;

use cbb_format::SiteId;
use cbb_platform::FairPool;
use parking_lot::Mutex;

pub(crate) use self::controller::start;
pub(crate) use self::live::LiveConnection;
use crate::ReplicaOptions;

/// The least that a segment counts towards a budget, which bounds the number of segments too.
const MIN_SEGMENT_COST_BYTES: usize = 2 << 10;
/// This many sites can each use their whole share of the memory for backlog frames at once.
const SITE_SHARE_COUNT: usize = 8;
/// The most connections with credit, and the fewest to which congestion limits them.
const MAX_BACKLOG_TURNS: usize = 4096;
const MIN_BACKLOG_TURNS: usize = 16;
/// The same for transfers from other replicas.
const MAX_REPAIRS: usize = 16;
const MIN_REPAIRS: usize = 1;

pub(crate) fn get_cost(length: usize) -> usize {
    length.max(MIN_SEGMENT_COST_BYTES)
}

/// Returns the flow of `site` in a pool.
pub(crate) fn get_flow(site: Option<SiteId>) -> u64 {
    site.map_or(u64::MAX, |site| site.0.into())
}

pub(crate) struct Scheduler {
    pub live: live::LiveAdmission,
    /// The bytes of large live frames.
    pub large_live: FairPool,
    /// Transfers from other replicas, by peer.
    pub repairs: FairPool,
    /// The bytes of backlog that an investigation waits for.
    pub prioritized: FairPool,
    /// The backlog connections that have credit.
    pub backlog_turns: FairPool,
    /// The bytes of backlog frames from their first byte on. A slow link holds this, and not `backlog`.
    pub backlog_frames: FairPool,
    /// The bytes of backlog that is being verified or written.
    pub backlog: FairPool,
    pub quotas: quotas::Quotas,
    /// The pools that shrink while live segments are late, each with its lowest limit.
    elastic_pools: Mutex<Vec<(FairPool, usize)>>,
}

impl Scheduler {
    pub fn new(options: &ReplicaOptions) -> Self {
        let (repairs, backlog_turns) = (FairPool::new(MAX_REPAIRS), FairPool::new(MAX_BACKLOG_TURNS));
        let half_budget_bytes = options.backlog_budget_bytes / 2;
        Self {
            live: live::LiveAdmission::new(options.live_budget_bytes),
            large_live: FairPool::new(options.live_budget_bytes * 2),
            prioritized: FairPool::new(half_budget_bytes),
            backlog_frames: FairPool::with_flow_limit(half_budget_bytes * SITE_SHARE_COUNT, half_budget_bytes),
            backlog: FairPool::new(options.backlog_budget_bytes),
            quotas: Default::default(),
            elastic_pools: vec![(repairs.clone(), MIN_REPAIRS)].into(),
            repairs,
            backlog_turns,
        }
    }

    pub fn create_elastic_pool(&self, capacity: usize, min_limit: usize) -> FairPool {
        let pool = FairPool::new(capacity);
        self.elastic_pools.lock().push((pool.clone(), min_limit));
        pool
    }

    /// Whether the node may be the reason that the backlog of a robot of `site` does not arrive.
    pub fn is_backlog_busy(&self, site: Option<SiteId>) -> bool {
        let flow = get_flow(site);
        self.backlog.is_busy(flow) || self.backlog_frames.is_busy(flow) || self.backlog_turns.has_waiter()
    }
}
