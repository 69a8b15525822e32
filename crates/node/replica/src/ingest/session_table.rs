//! The robots that are connected to this node, and the messages that the node sends them unasked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use cbb_control_state::ControlState;
use cbb_format::{KeyId, NodeId, RobotId, TimeInterval};
use cbb_protocol::robot::{Lane, NodeMessage, UploadReport};
use cbb_protocol::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::local_node::LocalNode;

/// A further connection of a robot closes its oldest one, which is probably half-open.
const MAX_SESSIONS_PER_ROBOT: usize = 8;
const MAX_WINDOWS_PER_ROBOT: usize = 4;
/// How long a prioritized window is kept for a robot that is not connected.
const WINDOW_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const PRIORITIZE_TIMEOUT: Duration = Duration::from_secs(2);
/// A site's enrolment changes the shard table many times a second.
const PLACEMENT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A robot with a connection to this node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ConnectedRobot {
    pub robot: RobotId,
    /// The backlog that the robot last declared to this node.
    pub backlog_entries: u64,
    pub backlog_bytes: u64,
    /// The robot's latest report on an open connection, and its arrival.
    pub report: Option<(UploadReport, Instant)>,
    /// Whether its agent is of a release that reports its heartbeat interval.
    pub sends_reports: bool,
    /// Whether it has credit on a backlog connection.
    pub has_backlog_credit: bool,
    /// The latest arrival of a backlog segment on an open connection.
    pub backlog_received_at: Option<Instant>,
    /// The latest declaration of entries that are not saved, on an open connection.
    pub unsaved_declared_at: Option<Instant>,
}

/// A message for a robot. An answer to a segment releases that segment's cost from the connection.
pub(super) struct Outbound {
    pub message: NodeMessage,
    pub released_bytes: usize,
}

/// The handle through which other tasks reach one robot's connection.
pub(super) struct RobotSession {
    pub robot: RobotId,
    pub lane: Lane,
    /// The key that has authenticated the connection.
    pub key_id: KeyId,
    /// Whether the robot speaks a protocol with [`NodeMessage::Capture`] on this connection.
    pub takes_captures: bool,
    /// Names the connection in findings.
    pub description: String,
    /// Bounded by the connection's limit on unanswered segments and by its write timeout.
    pub outbound: Mutex<Vec<Outbound>>,
    pub has_outbound: Notify,
    placement: Mutex<Option<NodeMessage>>,
    pub backlog_entries: AtomicU64,
    pub backlog_bytes: AtomicU64,
    /// The latest report and its arrival.
    pub report: Mutex<Option<(UploadReport, Instant)>>,
    /// The robot's credit for backlog.
    pub window_bytes: AtomicUsize,
    pub backlog_received_at: Mutex<Option<Instant>>,
    pub unsaved_declared_at: Mutex<Option<Instant>>,
}

impl RobotSession {
    pub fn new(robot: RobotId, lane: Lane, key_id: KeyId, takes_captures: bool, description: String) -> Arc<Self> {
        Arc::new(Self {
            robot,
            lane,
            key_id,
            takes_captures,
            description,
            outbound: Mutex::default(),
            has_outbound: Notify::new(),
            placement: Mutex::default(),
            backlog_entries: 0.into(),
            backlog_bytes: 0.into(),
            report: Mutex::default(),
            window_bytes: 0.into(),
            backlog_received_at: Mutex::default(),
            unsaved_declared_at: Mutex::default(),
        })
    }

    /// Queues `message`. It is never sent if the connection has closed.
    pub fn send(&self, message: NodeMessage, released_bytes: usize) {
        self.outbound.lock().push(Outbound { message, released_bytes });
        self.has_outbound.notify_one();
    }

    /// Tells the robot its replicas if they have changed.
    pub fn update_placement(&self, state: &ControlState) {
        if let Some(message) = create_placement(state, self.robot)
            && self.placement.lock().replace(message.clone()).as_ref() != Some(&message)
        {
            self.send(message, 0);
        }
    }
}

/// Returns the message that names the replicas of `robot`. Robots start at different replicas, which spreads the work
/// of coordinating.
pub(super) fn create_placement(state: &ControlState, robot: RobotId) -> Option<NodeMessage> {
    let shard = state.get_robot_shard(robot)?;
    let mut nodes = shard.replicas;
    nodes.sort_unstable();
    // Consecutive ids alternate between shards, so the id itself would not be uniform within one.
    let rotation = (u64::from(robot.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % nodes.len();
    nodes.rotate_left(rotation);
    let replicas = nodes.iter().filter_map(|id| state.nodes.get(*id)).map(|node| cbb_consensus::get_contact(node));
    Some(NodeMessage::Placement { epoch: shard.epoch, replicas: replicas.collect() })
}

#[derive(Default)]
struct RobotSessions {
    sessions: Vec<Arc<RobotSession>>,
    prioritized_windows: Vec<(TimeInterval, Instant)>,
    backlog_closed_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct SessionTable {
    robots: Mutex<BTreeMap<RobotId, RobotSessions>>,
}

impl SessionTable {
    pub(super) fn insert(&self, session: Arc<RobotSession>) {
        let mut robots = self.robots.lock();
        let robot = robots.entry(session.robot).or_default();
        robot.prioritized_windows.retain(|(_, requested_at)| requested_at.elapsed() < WINDOW_LIFETIME);
        robot.prioritized_windows.iter().for_each(|&(window, _)| session.send(NodeMessage::Prioritize { window }, 0));
        robot.sessions.push(session);
        if robot.sessions.len() > MAX_SESSIONS_PER_ROBOT {
            let cause = format!("the robot has more than {MAX_SESSIONS_PER_ROBOT} connections to this node");
            robot.sessions.remove(0).send(NodeMessage::Rejected { cause }, 0);
        }
    }

    pub(super) fn remove(&self, session: &Arc<RobotSession>) {
        if let Some(robot) = self.robots.lock().get_mut(&session.robot) {
            robot.sessions.retain(|other| !Arc::ptr_eq(other, session));
            if session.lane == Lane::Backlog {
                robot.backlog_closed_at = Some(Instant::now());
            }
        }
    }

    pub(super) fn list_sessions(&self, robot: RobotId) -> Vec<Arc<RobotSession>> {
        self.robots.lock().get(&robot).map(|robot| robot.sessions.clone()).unwrap_or_default()
    }

    /// Whether `robot` has a backlog connection, or had one less than `max_age` ago.
    pub(super) fn has_backlog_session(&self, robot: RobotId, max_age: Duration) -> bool {
        self.robots.lock().get(&robot).is_some_and(|robot| {
            robot.backlog_closed_at.is_some_and(|closed_at| closed_at.elapsed() < max_age)
                || robot.sessions.iter().any(|session| session.lane == Lane::Backlog)
        })
    }

    /// Makes each connection send its live credit, if that has become limited or unlimited.
    pub fn announce_credit(&self) {
        let robots = self.robots.lock();
        robots.values().flat_map(|robot| &robot.sessions).for_each(|session| session.has_outbound.notify_one());
    }

    pub fn list_connected_robots(&self) -> Vec<ConnectedRobot> {
        let robots = self.robots.lock();
        let summarize = |(robot, RobotSessions { sessions, .. }): (&RobotId, &RobotSessions)| {
            Some(ConnectedRobot {
                robot: *robot,
                backlog_entries: sessions
                    .iter()
                    .map(|session| session.backlog_entries.load(Ordering::Relaxed))
                    .max()?,
                backlog_bytes: sessions.iter().map(|session| session.backlog_bytes.load(Ordering::Relaxed)).max()?,
                report: sessions.iter().filter_map(|session| *session.report.lock()).max_by_key(|(_, time)| *time),
                sends_reports: sessions.iter().any(|session| session.takes_captures),
                has_backlog_credit: sessions.iter().any(|session| session.window_bytes.load(Ordering::Relaxed) > 0),
                backlog_received_at: sessions.iter().filter_map(|session| *session.backlog_received_at.lock()).max(),
                unsaved_declared_at: sessions.iter().filter_map(|session| *session.unsaved_declared_at.lock()).max(),
            })
        };
        robots.iter().filter_map(summarize).collect()
    }

    fn prioritize(&self, robot: RobotId, window: TimeInterval) {
        let mut robots = self.robots.lock();
        let robot = robots.entry(robot).or_default();
        robot.prioritized_windows.retain(|(other, _)| *other != window);
        if robot.prioritized_windows.len() == MAX_WINDOWS_PER_ROBOT {
            robot.prioritized_windows.remove(0);
        }
        robot.prioritized_windows.push((window, Instant::now()));
        robot.sessions.iter().for_each(|session| session.send(NodeMessage::Prioritize { window }, 0));
    }
}

#[derive(Serialize, Deserialize)]
struct Prioritize {
    robots: Vec<RobotId>,
    window: TimeInterval,
}

impl Rpc for Prioritize {
    const METHOD: &'static str = "replica.prioritize";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

pub(super) fn start(local_node: &Arc<LocalNode>, sessions: &Arc<SessionTable>) {
    local_node.register(sessions, |sessions, _, request: Prioritize| async move {
        request.robots.into_iter().for_each(|robot| sessions.prioritize(robot, request.window));
    });
    local_node.tasks.spawn(announce_placements(local_node.clone(), sessions.clone()));
}

async fn announce_placements(local_node: Arc<LocalNode>, table: Arc<SessionTable>) {
    let mut states = local_node.control.subscribe();
    let mut announced = local_node.control.get_state();
    while states.changed().await.is_ok() {
        let state = local_node.control.get_state();
        if state.shards.ptr_eq(&announced.shards) && state.nodes.ptr_eq(&announced.nodes) {
            continue;
        }
        let sessions: Vec<_> = table.robots.lock().values().flat_map(|robot| &robot.sessions).cloned().collect();
        sessions.iter().for_each(|session| session.update_placement(&state));
        announced = state;
        tokio::time::sleep(PLACEMENT_CHECK_INTERVAL).await;
    }
}

/// Passes the request to every replica of each robot, since the robot may connect to any of them.
pub(crate) fn prioritize(local_node: &LocalNode, robots: &[RobotId], window: TimeInterval) {
    let state = local_node.control.get_state();
    let mut robots_by_node = BTreeMap::<NodeId, Vec<RobotId>>::new();
    for &robot in robots {
        for node in state.get_robot_shard(robot).into_iter().flat_map(|shard| shard.replicas) {
            robots_by_node.entry(node).or_default().push(robot);
        }
    }
    for (node, robots) in robots_by_node {
        // The request is already queued. If it is lost, the backlog only arrives later.
        drop(local_node.mesh.call(node, &Prioritize { robots, window }, PRIORITIZE_TIMEOUT));
    }
}
