//! Stops believing in backlog that a robot makes no attempt to send, although the nodes have room for it and save
//! the robot's later entries. A slow upload is no evidence of a gap.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_control_state::MAX_CHAINS_PER_ROBOT;
use cbb_format::{ChainId, RobotId, SequenceRange, SequenceSet, StreamClass, StreamKey};
use cbb_platform::WorkClass;
use cbb_protocol::robot::Holdings;
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::declarations::Declaration;
use super::holes::HoleReporter;
use super::session_table::{RobotSession, SessionTable};
use crate::local_node::LocalNode;
use crate::scheduler::get_flow;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks whether `robot` has had a backlog connection to the node within `unserved_backlog_timeout`.
#[derive(Serialize, Deserialize)]
struct CheckBacklogConnection {
    robot: RobotId,
}

impl Rpc for CheckBacklogConnection {
    const METHOD: &'static str = "replica.check_backlog_connection";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = bool;
}

/// Finds out whether a robot sends its backlog to any replica.
pub(super) struct BacklogMonitor {
    node: Arc<LocalNode>,
    sessions: Arc<SessionTable>,
    pub holes: Arc<HoleReporter>,
}

pub(super) fn start(monitor: &Arc<BacklogMonitor>) {
    monitor.node.register(monitor, |monitor, _, CheckBacklogConnection { robot }| async move {
        monitor.has_recent_backlog_session(robot)
    });
}

/// Follows the declarations on one connection.
#[derive(Default)]
pub(super) struct HoleChecker {
    /// Has each chain that the robot has declared.
    stalls: BTreeMap<ChainId, Option<Stall>>,
    /// When to check the chains that the robot has not declared.
    undeclared_check_time: Option<Instant>,
}

/// Declared backlog of which nothing has arrived for some time.
struct Stall {
    holes: SequenceSet,
    /// The version of the robot's stored ranges when the stall began.
    robot_version: u64,
    since: Instant,
}

impl HoleChecker {
    /// Returns whether `holdings` are of the robot's last registered chain. Those of a chain that began among lost replicas
    /// show nothing of what these replicas have acknowledged of its predecessor.
    pub fn check_holdings(
        &mut self,
        monitor: &Arc<BacklogMonitor>,
        session: &RobotSession,
        holdings: Holdings,
    ) -> bool {
        let state = monitor.node.control.get_state();
        // An agent without a name in its greeting has connected as the other owner of its key.
        if state.robots.find_key_sharer(session.robot, &holdings.chain).is_some() {
            return false;
        }
        let backlog_entries = if holdings.backlog_bytes == 0 { 0 } else { holdings.held.get_count() };
        session.backlog_entries.store(backlog_entries, Ordering::Relaxed);
        session.backlog_bytes.store(holdings.backlog_bytes, Ordering::Relaxed);
        self.undeclared_check_time
            .get_or_insert_with(|| Instant::now() + monitor.node.options.unserved_backlog_timeout);
        if let Some(holes) = self.find_unserved_backlog(monitor, session.robot, &holdings) {
            let held = holdings.held.subtract(holes);
            monitor.discount_backlog(session, vec![Holdings { held, ..holdings.clone() }]);
        }
        let stream = StreamKey { robot: session.robot, chain: holdings.chain, class: StreamClass::Sealed };
        let stored = monitor.node.list_held_sequences(&stream);
        if !holdings.held.subtract(&holdings.acknowledged).subtract(&stored).is_empty() {
            *session.unsaved_declared_at.lock() = Some(Instant::now());
        }
        let last_chain = state.robots.get(session.robot).and_then(|robot| robot.chains.last());
        let is_last_chain = last_chain.is_some_and(|chain| chain.id == holdings.chain);
        monitor.holes.check_declaration(Declaration {
            is_current: is_last_chain
                && stored.get_ranges().last().is_none_or(|range| range.last < holdings.sealed_count),
            robot: session.robot,
            submitted_by: session.description.clone(),
            holdings,
        });
        is_last_chain
    }

    fn find_unserved_backlog(
        &mut self,
        monitor: &BacklogMonitor,
        robot: RobotId,
        holdings: &Holdings,
    ) -> Option<&SequenceSet> {
        if self.stalls.len() > MAX_CHAINS_PER_ROBOT {
            self.stalls.retain(|_, stall| stall.is_some());
        }
        let stall = self.stalls.entry(holdings.chain).or_default();
        let stored =
            monitor.node.list_held_sequences(&StreamKey { robot, chain: holdings.chain, class: StreamClass::Sealed });
        let mut holes = holdings.held.subtract(&stored);
        holes.remove(SequenceRange::new(stored.get_ranges().last()?.first, u64::MAX));
        if holes.is_empty() || monitor.is_backlog_busy(robot) {
            *stall = None;
            return None;
        }
        stall.take_if(|stall| stall.holes != holes);
        let robot_version = monitor.node.store.get_robot_version(robot);
        let stall = stall.get_or_insert_with(|| Stall { holes, robot_version, since: Instant::now() });
        let is_live = robot_version > stall.robot_version;
        (is_live && stall.since.elapsed() >= monitor.node.options.unserved_backlog_timeout).then_some(&stall.holes)
    }

    /// Notes a live segment. A robot declares every chain of which it holds an entry, so the holes of its other
    /// chains are backlog that nobody serves.
    pub fn check_undeclared_chains(&mut self, monitor: &Arc<BacklogMonitor>, session: &RobotSession, now: Instant) {
        let Some(check_time) = self.undeclared_check_time.as_mut().filter(|time| **time <= now) else {
            return;
        };
        *check_time = now + monitor.node.options.unserved_backlog_timeout.max(CALL_TIMEOUT);
        let streams = monitor.node.store.list_streams(session.robot).into_iter();
        let streams = streams
            .filter(|stream| stream.key.class == StreamClass::Sealed && !self.stalls.contains_key(&stream.key.chain));
        let holdings = streams.map(|stream| Holdings {
            chain: stream.key.chain,
            sealed_count: stream.ranges.iter().map(|range| range.sequences.last + 1).max().unwrap_or(0),
            held: SequenceSet::default(),
            acknowledged: SequenceSet::default(),
            backlog_bytes: 0,
        });
        monitor.discount_backlog(session, holdings.collect());
    }
}

impl BacklogMonitor {
    pub fn new(node: &Arc<LocalNode>, sessions: &Arc<SessionTable>, holes: &Arc<HoleReporter>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), sessions: sessions.clone(), holes: holes.clone() })
    }

    /// Whether the node may be the reason that the backlog of `robot` does not arrive.
    fn is_backlog_busy(&self, robot: RobotId) -> bool {
        let (flow, scheduler) =
            (get_flow(WorkClass::Backlog, self.node.get_robot_site(robot)), &self.node.platform.scheduler);
        scheduler.frames.is_busy(flow) || scheduler.uploaders.has_waiter()
    }

    fn has_recent_backlog_session(&self, robot: RobotId) -> bool {
        self.sessions.has_backlog_session(robot, self.node.options.unserved_backlog_timeout)
    }

    /// Checks `all_holdings` in place of the robot's own, unless it sends backlog to any replica.
    fn discount_backlog(self: &Arc<Self>, session: &RobotSession, all_holdings: Vec<Holdings>) {
        let (monitor, robot, submitted_by) = (self.clone(), session.robot, session.description.clone());
        if all_holdings.is_empty() || self.has_recent_backlog_session(robot) {
            return;
        }
        self.node.tasks.spawn(async move {
            let replicas = monitor.node.control.get_state().get_robot_shard(robot).map(|shard| shard.replicas);
            for node in replicas.into_iter().flatten() {
                let reply = monitor.node.mesh.call(node, &CheckBacklogConnection { robot }, CALL_TIMEOUT).await;
                if reply.unwrap_or_else(|_| monitor.node.control.is_node_live(node)) {
                    return;
                }
            }
            for holdings in all_holdings {
                monitor.holes.check_declaration(Declaration {
                    robot,
                    submitted_by: submitted_by.clone(),
                    holdings,
                    is_current: false,
                });
            }
        });
    }
}
