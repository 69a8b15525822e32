//! Leases the running slots of a site, and sizes their number by the queueing delay of that site's replicas.
//!
//! No fixed number fits both three small nodes and fifty large ones. `journal/decisions/query-admission.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_format::{NodeId, SiteId};
use cbb_platform::{FairPool, WorkClass};
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::rpc::cluster::Cluster;

/// The longest wait of a query for a running slot of its site. The same limit then applies to the wait for a slot of
/// its node.
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// A coordinator that has stopped loses its slots after this long.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(3);
/// The arbiter replies to a queued claim after this long, so that the coordinator can tell a queue from a silent node.
const FIRST_REPLY_DELAY: Duration = Duration::from_millis(5);
/// The same for the later polls of that claim.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A query has serial steps, so fewer than this many would leave the replicas idle.
const MIN_SLOT_COUNT: usize = 3;
/// A large site also keeps one slot for this many replicas. In a storm, some of them are always saturated.
const REPLICAS_PER_SLOT: usize = 4;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The replicas that one round of probes asks.
const PROBED_REPLICA_COUNT: usize = 6;
/// A replica is saturated if an empty read waits longer than this.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(5);
/// A probe's timeout allows for a replica in another region.
const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// The flow of probes, which no user's reads delay by more than one turn.
const PROBE_FLOW: u64 = u64::MAX;

/// Starts, polls or renews the lease `id`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ClaimSlot {
    pub id: u128,
    /// `None` for the queries of all sites, which share one pool.
    pub site: Option<SiteId>,
    /// Flows get equal shares of the slots.
    pub flow: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClaimStatus {
    Queued,
    Granted,
    Refused,
    /// The lease was granted before this request, and other claims of its site are waiting.
    GrantedBesideQueue,
}

impl Rpc for ClaimSlot {
    const METHOD: &'static str = "query.claim_slot";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = ClaimStatus;
}

/// Ends the lease with this id.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReleaseSlot(pub u128);

impl Rpc for ReleaseSlot {
    const METHOD: &'static str = "query.release_slot";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = ();
}

/// Asks a replica how long an empty read waits for its turn and for a thread.
#[derive(Serialize, Deserialize)]
struct ProbeDelay;

impl Rpc for ProbeDelay {
    const METHOD: &'static str = "query.probe_delay";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Duration;
}

struct Lease {
    status: watch::Receiver<ClaimStatus>,
    /// Dropping this sender ends the lease.
    renewals: watch::Sender<()>,
}

struct Arbiter {
    cluster: Arc<Cluster>,
    initial_slot_count: usize,
    /// A pool exists while it has a lease.
    pools: Mutex<BTreeMap<Option<SiteId>, Weak<FairPool>>>,
    leases: Mutex<BTreeMap<u128, Lease>>,
}

/// Makes this node lease slots of each site for which it is asked. An idle site has `initial_slot_count`.
pub(crate) fn register_arbiter(cluster: &Arc<Cluster>, initial_slot_count: usize) {
    let (pools, leases) = Default::default();
    let arbiter = Arc::new(Arbiter { cluster: cluster.clone(), initial_slot_count, pools, leases });
    let (claim_arbiter, platform) = (arbiter.clone(), cluster.platform.clone());
    // Both handlers change `leases` before their first await, so a release cannot overtake its claim.
    cluster.mesh.register(move |_, claim: ClaimSlot| claim_arbiter.claim_slot(claim));
    cluster.mesh.register(move |_, ReleaseSlot(id)| {
        arbiter.leases.lock().remove(&id);
        std::future::ready(())
    });
    cluster.mesh.register(move |_, ProbeDelay| {
        let (platform, start) = (platform.clone(), Instant::now());
        async move {
            let _permit = platform.scheduler.admit_read(PROBE_FLOW).await;
            platform.run_blocking(WorkClass::Query, || {}).await;
            start.elapsed()
        }
    });
}

impl Arbiter {
    fn claim_slot(self: &Arc<Self>, claim: ClaimSlot) -> impl Future<Output = ClaimStatus> + use<> {
        let has_queue =
            self.pools.lock().get(&claim.site).and_then(Weak::upgrade).is_some_and(|pool| pool.has_waiter());
        let mut leases = self.leases.lock();
        let delay = if leases.contains_key(&claim.id) { POLL_INTERVAL } else { FIRST_REPLY_DELAY };
        let lease = leases.entry(claim.id).or_insert_with(|| self.start_lease(claim));
        lease.renewals.send_replace(());
        let mut status = lease.status.clone();
        async move {
            if has_queue && *status.borrow() == ClaimStatus::Granted {
                return ClaimStatus::GrantedBesideQueue;
            }
            let _ = timeout(delay, status.wait_for(|status| *status != ClaimStatus::Queued)).await;
            *status.borrow()
        }
    }

    fn get_pool(&self, site: Option<SiteId>) -> Arc<FairPool> {
        let mut pools = self.pools.lock();
        pools.get(&site).and_then(Weak::upgrade).unwrap_or_else(|| {
            let pool = Arc::new(FairPool::new(0).with_guaranteed_shares());
            pool.set_capacity(self.initial_slot_count, usize::MAX);
            pools.insert(site, Arc::downgrade(&pool));
            tokio::spawn(adapt_slot_count(self.cluster.clone(), site, Arc::downgrade(&pool)));
            pool
        })
    }

    fn start_lease(self: &Arc<Self>, ClaimSlot { id, site, flow }: ClaimSlot) -> Lease {
        let (arbiter, pool) = (self.clone(), self.get_pool(site));
        let ((status_sender, status), (renewals, mut renewal_receiver)) =
            (watch::channel(ClaimStatus::Queued), watch::channel(()));
        let hold_slot = async move {
            let permit = pool.acquire_within((WorkClass::Query, flow), 1, QUEUE_TIMEOUT).await;
            status_sender.send_replace(if permit.is_some() { ClaimStatus::Granted } else { ClaimStatus::Refused });
            std::future::pending().await
        };
        let wait_for_end =
            async move { while let Ok(Ok(())) = timeout(LEASE_DURATION, renewal_receiver.changed()).await {} };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = wait_for_end => {}
                () = hold_slot => {}
            }
            arbiter.leases.lock().remove(&id);
        });
        Lease { status, renewals }
    }
}

/// Sizes `pool` until its last lease has ended. A site with few queries costs no probe.
async fn adapt_slot_count(cluster: Arc<Cluster>, site: Option<SiteId>, pool: Weak<FairPool>) {
    sleep(PROBE_INTERVAL).await;
    while let Some(pool) = pool.upgrade().as_deref().cloned() {
        let deadline = Instant::now() + PROBE_INTERVAL;
        let replicas = list_site_replicas(&cluster, site);
        let min_slot_count = MIN_SLOT_COUNT.max(replicas.len() / REPLICAS_PER_SLOT);
        if pool.get_held() >= min_slot_count || pool.has_waiter() {
            let is_saturated = probe_replicas(&cluster, replicas).await;
            let (limit, held_count) = (pool.get_limit(), pool.get_held());
            tracing::debug!(?site, is_saturated, limit, held_count, "the replicas have been probed");
            let limit = match is_saturated {
                true => (limit.min(held_count) * 7 / 8).max(min_slot_count.min(limit)),
                false if pool.has_waiter() => limit + 1 + limit / 8,
                false => limit,
            };
            pool.set_capacity(limit, usize::MAX);
        }
        sleep_until(deadline).await;
    }
}

/// Returns whether two of a sample of `nodes` are saturated. Queries avoid a single slow one.
async fn probe_replicas(cluster: &Cluster, mut nodes: Vec<NodeId>) -> bool {
    nodes.sort_by_cached_key(|_| cluster.platform.generate_random::<u64>());
    nodes.truncate(PROBED_REPLICA_COUNT);
    let delays = join_all(nodes.iter().map(|&node| cluster.mesh.call(node, &ProbeDelay, PROBE_TIMEOUT))).await;
    let idle_count = delays.iter().flatten().filter(|delay| **delay <= MAX_QUEUEING_DELAY).count();
    idle_count == 0 || nodes.len() - idle_count >= 2
}

/// Returns the live replicas of `site` in an order that all nodes share, and that differs between sites.
pub(crate) fn list_site_replicas(cluster: &Cluster, site: Option<SiteId>) -> Vec<NodeId> {
    let state = cluster.control.get_state();
    // A site whose robots have all moved in from other sites has no shard of its own.
    let shard_site = site.filter(|&site| state.shards.iter_site(site).next().is_some());
    let shards = state.shards.iter().filter(|shard| shard_site.is_none_or(|site| shard.site == site));
    let mut nodes = Vec::from_iter(BTreeSet::from_iter(shards.flat_map(|shard| shard.replicas)));
    nodes.retain(|&node| node == cluster.mesh.get_node_id() || cluster.control.is_node_live(node));
    nodes.sort_by_cached_key(|node| cbb_crypto::sha256(&[format!("{site:?} {node}").as_bytes()]).0);
    nodes
}
