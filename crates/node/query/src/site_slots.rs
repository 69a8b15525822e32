//! Limits the running queries of each site in the whole cluster, because every coordinator reads the same replicas.
//!
//! One replica of the site, its *arbiter*, leases the slots. The limit protects only speed, so a query proceeds
//! without a slot if no arbiter answers, and two nodes may be arbiters while their views differ.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_format::{NodeId, SiteId};
use cbb_platform::{FairPool, Platform, WorkClass};
use cbb_protocol::{Mesh, Rpc, TrafficClass, collect_replies};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;

/// How long a query waits for a running slot of its node, and then for one of its site.
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// A site's replicas have at least this many times the cores of its arbiter. More queries would only share those cores.
const MAX_SLOTS_PER_CORE: usize = 3;
/// The arbiter replies to a queued claim after this long, so that the coordinator can tell a queue from a silent node.
const FIRST_REPLY_DELAY: Duration = Duration::from_millis(5);
/// The same for the later polls of that claim.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the first arbiter may be silent before the second is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A coordinator that has stopped loses its slots after this long.
const LEASE_DURATION: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The nodes that are asked before a query proceeds without a slot.
const ARBITER_COUNT: usize = 2;

/// Starts, polls or renews the lease `id`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ClaimSlot {
    id: u128,
    /// `None` for the queries of all sites, which share one pool.
    site: Option<SiteId>,
    user: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum ClaimStatus {
    Queued,
    Granted,
    Refused,
}

impl Rpc for ClaimSlot {
    const METHOD: &'static str = "query.claim_slot";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = ClaimStatus;
}

/// Ends the lease with this id.
#[derive(Serialize, Deserialize)]
struct ReleaseSlot(u128);

impl Rpc for ReleaseSlot {
    const METHOD: &'static str = "query.release_slot";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = ();
}

struct Lease {
    status: watch::Receiver<ClaimStatus>,
    /// Dropping this sender ends the lease.
    renewals: watch::Sender<()>,
}

/// The side of a node that leases slots.
struct Arbiter {
    platform: Platform,
    max_slot_count: usize,
    pools: Mutex<BTreeMap<Option<SiteId>, FairPool>>,
    leases: Mutex<BTreeMap<u128, Lease>>,
}

/// Makes this node lease up to `max_slot_count` slots of each site for which it is asked.
pub(crate) fn register_arbiter(platform: Platform, mesh: &Mesh, max_slot_count: usize) {
    let arbiter = Arc::new(Arbiter { platform, max_slot_count, pools: Mutex::default(), leases: Mutex::default() });
    let claim_arbiter = arbiter.clone();
    // Both handlers change `leases` before their first await, so a release cannot overtake its claim.
    mesh.register(move |_, claim: ClaimSlot| claim_arbiter.claim_slot(claim));
    mesh.register(move |_, ReleaseSlot(id)| {
        arbiter.leases.lock().remove(&id);
        std::future::ready(())
    });
}

impl Arbiter {
    fn claim_slot(self: &Arc<Self>, claim: ClaimSlot) -> impl Future<Output = ClaimStatus> + use<> {
        let mut leases = self.leases.lock();
        let delay = if leases.contains_key(&claim.id) { POLL_INTERVAL } else { FIRST_REPLY_DELAY };
        let lease = leases.entry(claim.id).or_insert_with(|| self.start_lease(claim));
        lease.renewals.send_replace(());
        let mut status = lease.status.clone();
        async move {
            let _ = timeout(delay, status.wait_for(|status| *status != ClaimStatus::Queued)).await;
            *status.borrow()
        }
    }

    fn start_lease(self: &Arc<Self>, ClaimSlot { id, site, user }: ClaimSlot) -> Lease {
        let create_pool = || FairPool::new(0).with_guaranteed_shares();
        let (arbiter, pool) = (self.clone(), self.pools.lock().entry(site).or_insert_with(create_pool).clone());
        let core_limit =
            self.platform.scheduler.get_core_count().map_or(usize::MAX, |count| count * MAX_SLOTS_PER_CORE);
        pool.set_capacity(self.max_slot_count.min(core_limit), usize::MAX);
        let ((status_sender, status), (renewals, mut renewal_receiver)) =
            (watch::channel(ClaimStatus::Queued), watch::channel(()));
        let hold_slot = async move {
            let permit = pool.acquire_within((WorkClass::Query, user), 1, QUEUE_TIMEOUT).await;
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

/// The coordinator's side of a lease, which is renewed until this value is dropped.
pub(crate) struct SiteSlot {
    _release_sender: oneshot::Sender<()>,
}

impl SiteSlot {
    fn start(mesh: Mesh, arbiter: NodeId, claim: ClaimSlot) -> Self {
        let (_release_sender, release) = oneshot::channel();
        tokio::spawn(async move {
            let renew = async {
                loop {
                    sleep(RENEWAL_INTERVAL).await;
                    let _ = mesh.call(arbiter, &claim, CALL_TIMEOUT).await;
                }
            };
            tokio::select! {
                biased;
                _ = release => {}
                () = renew => {}
            }
            // If the release is lost, the lease expires.
            let _ = mesh.call(arbiter, &ReleaseSlot(claim.id), LEASE_DURATION).await;
        });
        Self { _release_sender }
    }
}

/// Returns the live replicas of `site` in an order that all nodes share, and that differs between sites.
fn list_arbiters(cluster: &Cluster, site: Option<SiteId>) -> Vec<NodeId> {
    let state = cluster.control.get_state();
    // A site whose robots have all moved in from other sites has no shard of its own.
    let shard_site = site.filter(|&site| state.shards.iter_site(site).next().is_some());
    let shards = state.shards.iter().filter(|shard| shard_site.is_none_or(|site| shard.site == site));
    let mut nodes = Vec::from_iter(BTreeSet::from_iter(shards.flat_map(|shard| shard.replicas)));
    nodes.retain(|&node| node == cluster.mesh.get_node_id() || cluster.control.is_node_live(node));
    nodes.sort_by_cached_key(|node| cbb_crypto::sha256(&[format!("{site:?} {node}").as_bytes()]).0);
    nodes.truncate(ARBITER_COUNT);
    nodes
}

/// Waits for a slot of the site named `site`. Returns `None` if no arbiter answers, and the cause of a refusal as an error.
pub(crate) async fn acquire_site_slot(cluster: &Cluster, site: &str, user: u64) -> Result<Option<SiteSlot>, String> {
    let site = cluster.control.get_state().sites.get_by_name(site).map(|site| site.id);
    let claim = ClaimSlot { id: cluster.platform.generate_random(), site, user };
    let send_claim = |arbiter| async move { cluster.mesh.call(arbiter, &claim, CALL_TIMEOUT).await.ok() };
    let start_claim = |arbiter| async move {
        let slot = SiteSlot::start(cluster.mesh.clone(), arbiter, claim);
        Some((slot, send_claim(arbiter).await?))
    };
    // The arbiter that replies first decides, and the claim at the other is released.
    let reply = collect_replies(&list_arbiters(cluster, site), 1, HEDGE_DELAY, start_claim, |_| true).await.pop();
    let Some((arbiter, (slot, first_status))) = reply else { return Ok(None) };
    let mut status = Some(first_status);
    loop {
        match status {
            Some(ClaimStatus::Queued) => status = send_claim(arbiter).await,
            Some(ClaimStatus::Granted) => return Ok(Some(slot)),
            Some(ClaimStatus::Refused) => return Err("other queries take all running slots of this site".into()),
            None => return Ok(None),
        }
    }
}
