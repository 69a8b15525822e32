//! Divides each site's backlog budget among its nodes, in proportion to their backlog connections.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::ControlState;
use cbb_format::{NodeId, SiteId};
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::local_node::LocalNode;

/// How often a node with backlog connections of a site that has a budget asks the site's other nodes for their counts.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Counts one backlog connection of a site until it is dropped. The connections of a site lock it, in order, before they get credit.
pub(crate) type SiteQueue = Arc<tokio::sync::Mutex<()>>;

struct SiteState {
    queue: SiteQueue,
    /// The backlog connections on the site's other nodes. It is `None` until they have been asked.
    peer_connection_count: Option<usize>,
    /// The backlog that the site has sent ahead of its budget. It is kept in bytes, so a new budget applies at once.
    debt_bytes: f64,
    charged_at: Instant,
}

impl SiteState {
    fn count_connections(&self) -> usize {
        Arc::strong_count(&self.queue) - 1
    }

    /// Returns this node's part of the budget of `site` in bytes per second.
    fn get_rate(&self, state: &ControlState, site: SiteId) -> Option<f64> {
        let (site_rate, own_count) = (get_budget(state, site)? as f64, self.count_connections().max(1));
        Some(match self.peer_connection_count {
            Some(peer_count) => site_rate * own_count as f64 / (own_count + peer_count) as f64,
            None => site_rate / list_site_nodes(state, site).len().max(1) as f64,
        })
    }
}

fn get_budget(state: &ControlState, site: SiteId) -> Option<u64> {
    state.sites.get(site)?.backlog_bytes_per_second
}

fn list_site_nodes(state: &ControlState, site: SiteId) -> BTreeSet<NodeId> {
    state.shards.iter_site(site).flat_map(|shard| shard.replicas).collect()
}

#[derive(Default)]
pub(crate) struct SiteBudgets(Mutex<BTreeMap<SiteId, SiteState>>);

impl SiteBudgets {
    pub fn add_connection(&self, site: SiteId) -> SiteQueue {
        let create_state = || SiteState {
            queue: SiteQueue::default(),
            peer_connection_count: None,
            debt_bytes: 0.0,
            charged_at: Instant::now(),
        };
        self.0.lock().entry(site).or_insert_with(create_state).queue.clone()
    }

    /// Returns this node's part of the budget of `site` in bytes per second, if the site has a budget.
    pub fn get_rate(&self, state: &ControlState, site: SiteId) -> Option<f64> {
        self.0.lock().get(&site)?.get_rate(state, site)
    }

    /// Charges `length` bytes of backlog to the budget of `site`, and returns the time until its debt is paid.
    pub fn charge_site(&self, state: &ControlState, site: SiteId, length: usize) -> Option<Duration> {
        let (mut sites, now) = (self.0.lock(), Instant::now());
        let site_state = sites.get_mut(&site)?;
        let rate = site_state.get_rate(state, site)?;
        let paid_bytes = rate * (now - std::mem::replace(&mut site_state.charged_at, now)).as_secs_f64();
        site_state.debt_bytes = (site_state.debt_bytes - paid_bytes).max(0.0) + length as f64;
        Some(Duration::from_secs_f64(site_state.debt_bytes / rate))
    }

    fn count_connections(&self, site: SiteId) -> usize {
        self.0.lock().get(&site).map_or(0, SiteState::count_connections)
    }
}

/// Asks for the number of a node's backlog connections from one site.
#[derive(Serialize, Deserialize)]
struct CountUploaders(SiteId);

impl Rpc for CountUploaders {
    const METHOD: &'static str = "replica.count_uploaders";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = u32;
}

impl SiteBudgets {
    /// Starts exchanging the connection counts with the other nodes.
    pub fn start(self: &Arc<Self>, local_node: &Arc<LocalNode>) {
        local_node
            .register(self, |budgets, _, CountUploaders(site)| async move { budgets.count_connections(site) as u32 });
        local_node.tasks.spawn(poll_peers(local_node.clone(), self.clone()));
    }
}

async fn poll_peers(local_node: Arc<LocalNode>, budgets: Arc<SiteBudgets>) {
    let (local_node, budgets) = (&*local_node, &*budgets);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let sites = Vec::from_iter(budgets.0.lock().keys().copied());
        let update_site = async |site| {
            let count = count_peer_connections(local_node, budgets, site).await;
            budgets.0.lock().entry(site).and_modify(|state| state.peer_connection_count = count);
        };
        join_all(sites.into_iter().map(update_site)).await;
    }
}

/// Returns `None` if this node needs no part of a budget of `site`.
async fn count_peer_connections(local_node: &LocalNode, budgets: &SiteBudgets, site: SiteId) -> Option<usize> {
    let (state, own_count) = (local_node.control.get_state(), budgets.count_connections(site));
    get_budget(&state, site).filter(|_| own_count > 0)?;
    let is_live_peer = |node: &NodeId| *node != local_node.id && local_node.control.is_node_live(*node);
    let peers = list_site_nodes(&state, site).into_iter().filter(is_live_peer);
    let calls = Vec::from_iter(peers.map(|peer| local_node.mesh.call(peer, &CountUploaders(site), POLL_INTERVAL * 2)));
    // A live node that does not answer is presumed to be as busy as this node.
    Some(join_all(calls).await.into_iter().map(|reply| reply.map_or(own_count, |count| count as usize)).sum())
}
