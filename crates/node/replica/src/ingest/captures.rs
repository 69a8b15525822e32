//! Asks robots for their deferred payloads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cbb_format::{ChainId, NodeId, RobotId, SequenceRange, SequenceSet, TimeInterval};
use cbb_protocol::robot::NodeMessage;
use cbb_protocol::{Rpc, TrafficClass};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::session_table::{RobotSession, SessionTable};
use crate::local_node::LocalNode;

/// How long a node waits for a connected robot's reply.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout of a call to a node that the failure detector reports as down.
const SUSPECT_CALL_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a request is repeated to a robot that connects.
const REQUEST_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// The interval at which a node that has started asks a peer for its requests doubles between these bounds.
const MIN_RECOVERY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RECOVERY_INTERVAL: Duration = Duration::from_secs(30);
const MAX_REQUESTS_PER_ROBOT: usize = 16;
/// The id of a request whose reply nobody awaits.
const UNAWAITED_ID: u64 = 0;

/// The entries of each chain whose deferred payloads a robot is asked for.
pub type RequestedPayloads = Vec<(ChainId, SequenceRange)>;
/// The sequences among those at which the robot still has every deferred payload.
pub type HeldPayloads = Vec<(ChainId, SequenceSet)>;

struct StoredRequest {
    window: TimeInterval,
    ranges: RequestedPayloads,
    expires_at: Instant,
}

#[derive(Default)]
pub(super) struct CaptureTable {
    requests: Mutex<BTreeMap<RobotId, Vec<StoredRequest>>>,
    awaited_replies: Mutex<BTreeMap<(RobotId, u64), oneshot::Sender<HeldPayloads>>>,
    last_id: AtomicU64,
}

impl CaptureTable {
    fn store_request(&self, robot: RobotId, window: TimeInterval, ranges: RequestedPayloads, lifetime: Duration) {
        let (now, mut requests) = (Instant::now(), self.requests.lock());
        let requests = requests.entry(robot).or_default();
        let is_included = |request: &StoredRequest| {
            window.earliest <= request.window.earliest
                && request.window.latest <= window.latest
                && request.expires_at <= now + lifetime
        };
        requests.retain(|request| !is_included(request) && now < request.expires_at);
        requests.push(StoredRequest { window, ranges, expires_at: now + lifetime });
        requests.sort_by_key(|request| request.expires_at);
        requests.drain(..requests.len().saturating_sub(MAX_REQUESTS_PER_ROBOT));
    }

    /// Sends a new `session` the requests that its robot can have missed.
    pub fn repeat_requests(&self, session: &RobotSession) {
        let requests = self.requests.lock();
        let requests = requests.get(&session.robot).into_iter().flatten().filter(|_| session.takes_captures);
        for StoredRequest { window, ranges, .. } in requests.filter(|request| Instant::now() < request.expires_at) {
            session.send(NodeMessage::Capture { id: UNAWAITED_ID, window: *window, ranges: ranges.clone() }, 0);
        }
    }

    /// Passes the reply of `robot` to the request `id`, if that still waits.
    pub fn complete_request(&self, robot: RobotId, id: u64, held: HeldPayloads) {
        if let Some(sender) = self.awaited_replies.lock().remove(&(robot, id)) {
            let _ = sender.send(held);
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Capture {
    window: TimeInterval,
    robots: Vec<(RobotId, RequestedPayloads)>,
}

impl Rpc for Capture {
    const METHOD: &'static str = "replica.capture";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    /// The replies of the robots that are connected to the node and were asked for a range.
    type Response = Vec<(RobotId, HeldPayloads)>;
}

/// Asks a replica for the requests that it has stored for the robots of the caller's shards.
#[derive(Serialize, Deserialize)]
struct ListCaptures;

impl Rpc for ListCaptures {
    const METHOD: &'static str = "replica.list_captures";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    /// Each request with its remaining lifetime.
    type Response = Vec<(RobotId, TimeInterval, RequestedPayloads, Duration)>;
}

/// Passes capture requests to the connections of their robots.
pub(crate) struct Captures {
    node: Arc<LocalNode>,
    sessions: Arc<SessionTable>,
    pub(super) table: CaptureTable,
}

pub(super) fn start(captures: &Arc<Captures>) {
    captures.node.register(captures, |captures, _, Capture { window, robots }| async move {
        let replies = robots.into_iter().map(|(robot, ranges)| captures.ask_robot(robot, window, ranges));
        join_all(Vec::from_iter(replies)).await.into_iter().flatten().collect()
    });
    captures.node.register(captures, |captures, caller, ListCaptures| async move { captures.list_requests(caller) });
    captures.node.tasks.spawn(captures.clone().recover_requests());
}

impl Captures {
    pub fn new(node: &Arc<LocalNode>, sessions: &Arc<SessionTable>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), sessions: sessions.clone(), table: Default::default() })
    }

    fn list_requests(&self, caller: NodeId) -> <ListCaptures as Rpc>::Response {
        let (state, now, mut listed) = (self.node.control.get_state(), Instant::now(), Vec::new());
        for (&robot, requests) in &*self.table.requests.lock() {
            if state.get_robot_shard(robot).is_some_and(|shard| shard.replicas.contains(&caller)) {
                listed.extend(
                    requests
                        .iter()
                        .filter(|request| now < request.expires_at)
                        .map(|request| (robot, request.window, request.ranges.clone(), request.expires_at - now)),
                );
            }
        }
        listed
    }

    /// Copies the requests of the other replicas after a start. A robot connects to only some of its replicas.
    async fn recover_requests(self: Arc<Self>) {
        while !self.node.control.has_caught_up() {
            sleep(MIN_RECOVERY_INTERVAL).await;
        }
        let state = self.node.control.get_state();
        let shards = state.shards.iter().filter(|shard| shard.replicas.contains(&self.node.id));
        let peers = BTreeSet::from_iter(shards.flat_map(|shard| shard.replicas).filter(|peer| *peer != self.node.id));
        drop(state);
        let copies = join_all(peers.into_iter().map(|peer| self.copy_requests(peer)));
        // A peer that never answers has no older request by then.
        let _ = timeout(REQUEST_LIFETIME, copies).await;
    }

    async fn copy_requests(&self, peer: NodeId) {
        let (mut interval, mut robots) = (MIN_RECOVERY_INTERVAL, BTreeSet::new());
        let requests = loop {
            match self.node.mesh.call(peer, &ListCaptures, CALL_TIMEOUT).await {
                Ok(requests) => break requests,
                Err(_) => sleep(interval).await,
            }
            interval = (2 * interval).min(MAX_RECOVERY_INTERVAL);
        };
        for (robot, window, ranges, lifetime) in requests {
            self.table.store_request(robot, window, ranges, lifetime.min(REQUEST_LIFETIME));
            robots.insert(robot);
        }
        for session in robots.into_iter().flat_map(|robot| self.sessions.list_sessions(robot)) {
            self.table.repeat_requests(&session);
        }
    }

    async fn ask_robot(
        &self,
        robot: RobotId,
        window: TimeInterval,
        ranges: RequestedPayloads,
    ) -> Option<(RobotId, HeldPayloads)> {
        let table = &self.table;
        // A session that starts after the listing gets the stored request.
        table.store_request(robot, window, ranges.clone(), REQUEST_LIFETIME);
        let mut sessions = self.sessions.list_sessions(robot);
        sessions.retain(|session| session.takes_captures);
        let (id, (sender, reply)) = (table.last_id.fetch_add(1, Ordering::Relaxed) + 1, oneshot::channel());
        let is_awaited = !sessions.is_empty() && !ranges.is_empty();
        table.awaited_replies.lock().extend(is_awaited.then_some(((robot, id), sender)));
        sessions
            .iter()
            .for_each(|session| session.send(NodeMessage::Capture { id, window, ranges: ranges.clone() }, 0));
        let result = timeout(REPLY_TIMEOUT, reply).await;
        table.awaited_replies.lock().remove(&(robot, id));
        Some((robot, result.ok()?.ok()?))
    }

    /// Passes the request to every replica of each robot, since the robot may connect to any of them. Returns the
    /// replies of the robots that were asked for a range, and have answered in time.
    pub async fn capture_payloads(
        &self,
        window: TimeInterval,
        robots: BTreeMap<RobotId, RequestedPayloads>,
    ) -> BTreeMap<RobotId, HeldPayloads> {
        let (state, mut robots_by_node) = (self.node.control.get_state(), BTreeMap::<NodeId, Vec<_>>::new());
        for (&robot, ranges) in &robots {
            for node in state.get_robot_shard(robot).into_iter().flat_map(|shard| shard.replicas) {
                robots_by_node.entry(node).or_default().push((robot, ranges.clone()));
            }
        }
        let call_node = |(node, robots)| {
            let timeout = if self.node.control.is_node_live(node) { CALL_TIMEOUT } else { SUSPECT_CALL_TIMEOUT };
            self.node.mesh.call(node, &Capture { window, robots }, timeout)
        };
        let mut calls = FuturesUnordered::from_iter(robots_by_node.into_iter().map(call_node));
        let (expected_count, mut replies) =
            (robots.values().filter(|robot| !robot.is_empty()).count(), BTreeMap::new());
        while replies.len() < expected_count
            && let Some(result) = calls.next().await
        {
            replies.extend(result.into_iter().flatten());
        }
        // Dropping a call would cancel its request, which the node must store for a robot that connects later.
        self.node.tasks.spawn(calls.for_each(async |_| ()));
        replies
    }
}
