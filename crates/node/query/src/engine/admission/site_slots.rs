//! Limits the running queries of each site in the whole cluster, because every coordinator reads the same replicas.
//!
//! One replica of the site, its *arbiter*, leases the slots. This is the coordinator's side. The limit protects only
//! speed, so two nodes may be arbiters while their views differ, or while the first is slow.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_format::{NodeId, SiteId};
use cbb_protocol::{Mesh, collect_replies};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::arbiter::{ClaimSlot, ClaimStatus, LEASE_DURATION, ReleaseSlot, list_site_replicas};
use crate::rpc::cluster::Cluster;

/// How long the first arbiter may be silent before the second is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(25);
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The same two for a site that has had a queue within [`QUEUE_MEMORY`]. An overload slows its arbiter down too.
const OVERLOAD_HEDGE_DELAY: Duration = Duration::from_secs(1);
const OVERLOAD_CALL_TIMEOUT: Duration = Duration::from_secs(2);
const QUEUE_MEMORY: Duration = Duration::from_secs(10);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The nodes that are asked for a slot.
const ARBITER_COUNT: usize = 2;

/// When this node last learned that a claim had to wait, by site.
type QueueTimes = Arc<Mutex<BTreeMap<Option<SiteId>, Instant>>>;

/// A lease, which is renewed until this value is dropped.
pub(crate) struct SiteSlot {
    _release_sender: oneshot::Sender<()>,
    /// Whether this node has learned of a waiting claim within [`QUEUE_MEMORY`].
    pub(crate) has_recent_queue: bool,
}

impl SiteSlot {
    fn start(mesh: Mesh, arbiter: NodeId, claim: ClaimSlot, queue_times: QueueTimes) -> Self {
        let (_release_sender, release) = oneshot::channel();
        tokio::spawn(async move {
            let renew = async {
                loop {
                    sleep(RENEWAL_INTERVAL).await;
                    if let Ok(ClaimStatus::GrantedBesideQueue) = mesh.call(arbiter, &claim, CALL_TIMEOUT).await {
                        queue_times.lock().insert(claim.site, Instant::now());
                    }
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
        Self { _release_sender, has_recent_queue: false }
    }
}

/// Claims slots for the queries of this node.
#[derive(Default)]
pub(crate) struct SiteSlots {
    queue_times: QueueTimes,
}

impl SiteSlots {
    /// Waits for a slot of the site named `site`, in the turn of `flow`. An error is the cause of a refusal.
    ///
    /// Returns `None` if no arbiter answers and no overload is known, as on a node that has just been cut off.
    pub(crate) async fn acquire(&self, cluster: &Cluster, site: &str, flow: u64) -> Result<Option<SiteSlot>, String> {
        let site = cluster.control.get_state().sites.get_by_name(site).map(|site| site.id);
        let claim = ClaimSlot { id: cluster.platform.generate_random(), site, flow };
        let has_queue = || self.queue_times.lock().get(&site).is_some_and(|time| time.elapsed() < QUEUE_MEMORY);
        let send_claim = |arbiter| async move {
            let timeout = if has_queue() { OVERLOAD_CALL_TIMEOUT } else { CALL_TIMEOUT };
            cluster.mesh.call(arbiter, &claim, timeout).await.ok()
        };
        let start_claim = |arbiter| async move {
            let slot = SiteSlot::start(cluster.mesh.clone(), arbiter, claim, self.queue_times.clone());
            Some((slot, send_claim(arbiter).await?))
        };
        let mut arbiters = list_site_replicas(cluster, site);
        arbiters.truncate(ARBITER_COUNT);
        let hedge_delay = if has_queue() { OVERLOAD_HEDGE_DELAY } else { HEDGE_DELAY };
        // The arbiter that replies first decides, and the claim at the other is released.
        let Some((arbiter, (slot, mut status))) =
            collect_replies(&arbiters, 1, hedge_delay, start_claim, |_| true).await.pop()
        else {
            let is_refused = has_queue() && !arbiters.is_empty();
            tracing::debug!(?site, is_refused, "no arbiter has answered the claim of a query");
            return if is_refused { Err("this site's replicas are too busy to answer".into()) } else { Ok(None) };
        };
        while matches!(status, ClaimStatus::Queued | ClaimStatus::Refused) {
            self.queue_times.lock().insert(site, Instant::now());
            if status == ClaimStatus::Refused {
                return Err("other queries take all the capacity of this site's replicas".into());
            }
            status = send_claim(arbiter).await.unwrap_or(ClaimStatus::Refused);
        }
        tracing::debug!(?site, %arbiter, is_first_arbiter = arbiter == arbiters[0], "a query has a slot");
        Ok(Some(SiteSlot { has_recent_queue: has_queue(), ..slot }))
    }
}
