//! Decides when and where the live lane connects.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use cbb_format::NodeId;
use cbb_platform::{BoxedStream, Listener, Network};
use cbb_protocol::robot::{Lane, NodeContact};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::link::{Link, SLOW_HANDSHAKE_DURATION, report_failure};
use crate::shared::Shared;

/// A second attempt starts when the first has taken this long, as it does with a paused node.
const PARALLEL_ATTEMPT_DELAY: Duration = Duration::from_millis(300);
const MAX_PARALLEL_ATTEMPTS: usize = 3;
const MIN_BACKOFF: Duration = Duration::from_millis(50);
/// Standby connections are spread over this time, so they add nothing to a mass reconnect's peak.
const STANDBY_DELAY: Duration = Duration::from_secs(3);
/// How often a robot retries its preferred replica while neither of its two links is to that replica.
const REBALANCE_DELAY: Duration = Duration::from_secs(60);

/// Which connection the lane lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Demand {
    Primary,
    Standby,
    /// Both links exist, but neither is to the preferred replica.
    Preferred,
    None,
}

/// Tells when a node's kernel has accepted the connection.
struct ObservedNetwork {
    network: Arc<dyn Network>,
    has_connected: Notify,
}

#[async_trait]
impl Network for ObservedNetwork {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        self.network.connect(address).await.inspect(|_| self.has_connected.notify_one())
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.network.listen(address).await
    }
}

/// Connects to `node`. Sets `has_stalled_handshake` while the node accepts the connection but delays the handshake.
async fn connect_link(
    shared: &Shared,
    node: NodeContact,
    position: Vec<u8>,
    has_stalled_handshake: &AtomicBool,
) -> io::Result<Box<Link>> {
    let network = Arc::new(ObservedNetwork { network: shared.platform.network.clone(), has_connected: Notify::new() });
    let mut platform = shared.platform.clone();
    platform.network = network.clone();
    let report_stalls = async {
        network.has_connected.notified().await;
        loop {
            tokio::time::sleep(SLOW_HANDSHAKE_DURATION).await;
            has_stalled_handshake.store(true, Ordering::Relaxed);
            shared.wake_live_lane.notify_one();
        }
    };
    tokio::select! {
        biased;
        result = Link::connect(shared, &platform, node, Lane::Live, Some(position)) => result,
        result = report_stalls => result,
    }
}

pub(super) struct Connector {
    attempts: JoinSet<(NodeContact, io::Result<Box<Link>>)>,
    attempted_nodes: Vec<NodeId>,
    /// The nodes that failed since the last success, the most recent last.
    failed_nodes: Vec<NodeContact>,
    failure_count: u32,
    demand: Demand,
    next_attempt_at: Instant,
    /// Spreads the robots that know no placement yet over the configured nodes.
    seed_offset: usize,
    has_stalled_handshake: Arc<AtomicBool>,
}

impl Connector {
    pub fn new(shared: &Shared) -> Self {
        Self {
            attempts: JoinSet::new(),
            attempted_nodes: Vec::new(),
            failed_nodes: Vec::new(),
            failure_count: 0,
            demand: Demand::Primary,
            next_attempt_at: Instant::now(),
            seed_offset: shared.platform.generate_random::<u16>().into(),
            has_stalled_handshake: Arc::default(),
        }
    }

    /// Returns whether, since the last call, a node has accepted a connection and delayed its handshake.
    pub fn take_stalled_handshake(&self) -> bool {
        self.has_stalled_handshake.swap(false, Ordering::Relaxed)
    }

    /// Ends the backoff.
    pub fn reset_backoff(&mut self, now: Instant) {
        if self.demand == Demand::Primary && self.attempts.is_empty() {
            self.next_attempt_at = now;
        }
        self.failure_count = 0;
    }

    /// Abandons the attempts in progress.
    pub fn cancel_attempts(&mut self) {
        (self.attempts, self.attempted_nodes) = (JoinSet::new(), Vec::new());
    }

    /// Notes that `node` saves segments.
    pub fn report_success(&mut self, node: &NodeContact) {
        self.failed_nodes.retain(|failed| failed.id != node.id);
        if self.demand == Demand::None {
            self.failure_count = 0;
        }
    }

    /// Moves `node` to the end of the candidates, and backs off exponentially with full jitter.
    pub fn report_failure(&mut self, shared: &Shared, node: NodeContact, error: &io::Error, now: Instant) {
        const MAX_FAILED_NODES: usize = 256;
        report_failure(shared, &node, error);
        self.failed_nodes.retain(|failed| *failed != node);
        self.failed_nodes.truncate(MAX_FAILED_NODES);
        self.failed_nodes.push(node);
        self.failure_count = self.failure_count.saturating_add(1);
        self.schedule_attempt(shared, now);
    }

    fn schedule_attempt(&mut self, shared: &Shared, now: Instant) {
        let max_delay = Duration::from_millis(shared.config.options.max_reconnect_delay_ms);
        let backoff = (MIN_BACKOFF * (1 << self.failure_count.saturating_sub(1).min(20))).min(max_delay);
        let jitter = shared.platform.generate_random::<f64>();
        self.next_attempt_at = now
            + match self.demand {
                Demand::Primary => backoff.mul_f64(jitter),
                Demand::Standby => backoff.max(STANDBY_DELAY).mul_f64(jitter),
                Demand::Preferred | Demand::None => REBALANCE_DELAY.mul_f64(0.5 + jitter),
            };
    }

    /// Starts an attempt if one is due, and returns when to call again.
    pub fn drive(
        &mut self,
        shared: &Arc<Shared>,
        demand: Demand,
        linked_nodes: [Option<NodeId>; 2],
        position: &[u8],
        now: Instant,
    ) -> Option<Instant> {
        if std::mem::replace(&mut self.demand, demand) != demand {
            self.schedule_attempt(shared, now);
        }
        let attempt_limit = match demand {
            Demand::Primary => MAX_PARALLEL_ATTEMPTS,
            Demand::Standby | Demand::Preferred => 1,
            Demand::None => 0,
        };
        if self.attempts.len() >= attempt_limit {
            return None;
        }
        if now >= self.next_attempt_at {
            let Some(node) = self.choose_node(shared, linked_nodes) else {
                self.next_attempt_at = now + STANDBY_DELAY;
                return Some(self.next_attempt_at);
            };
            self.attempted_nodes.push(node.id);
            let (shared, position, is_stalled) =
                (shared.clone(), position.to_vec(), self.has_stalled_handshake.clone());
            self.attempts
                .spawn(async move { (node.clone(), connect_link(&shared, node, position, &is_stalled).await) });
            self.next_attempt_at = now + PARALLEL_ATTEMPT_DELAY;
        }
        Some(self.next_attempt_at)
    }

    /// Prefers replicas in their order, then the configured nodes, which know the current replicas
    /// if all known addresses are stale. Nodes that failed come last.
    fn choose_node(&self, shared: &Shared, linked_nodes: [Option<NodeId>; 2]) -> Option<NodeContact> {
        let uplink = shared.uplink.lock();
        let (replica_count, seed_count) = match self.demand {
            Demand::Primary => (usize::MAX, shared.config.nodes.len()),
            Demand::Standby => (usize::MAX, 0),
            Demand::Preferred | Demand::None => (1, 0),
        };
        let seeds = shared.config.nodes.iter().cycle().skip(self.seed_offset % seed_count.max(1)).take(seed_count);
        let boot_replicas = shared.boot_replicas.iter().filter(|_| matches!(self.demand, Demand::Primary));
        (uplink.replicas.iter().take(replica_count).chain(seeds).chain(boot_replicas))
            .filter(|node| !linked_nodes.contains(&Some(node.id)) && !self.attempted_nodes.contains(&node.id))
            .min_by_key(|node| self.failed_nodes.iter().position(|failed| failed == *node))
            .cloned()
    }

    /// Returns the next link. Never completes without an attempt. Cancel safe.
    pub async fn join_attempt(&mut self, shared: &Shared) -> Option<Box<Link>> {
        let Some(Ok((node, result))) = self.attempts.join_next().await else {
            return std::future::pending().await;
        };
        self.attempted_nodes.retain(|id| *id != node.id);
        result.map_err(|error| self.report_failure(shared, node, &error, Instant::now())).ok()
    }
}
