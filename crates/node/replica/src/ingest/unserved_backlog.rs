//! Stops believing in backlog that a robot makes no attempt to send, although the nodes have room for it and save
//! the robot's later entries. A slow upload is no evidence of a gap.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_control_state::MAX_CHAINS_PER_ROBOT;
use cbb_format::{ChainId, RobotId, SequenceRange, SequenceSet, StreamClass, StreamKey};
use cbb_protocol::robot::Holdings;
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::declarations::Declaration;
use super::session_table::Session;
use crate::context::Context;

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

pub(super) fn start(context: &Arc<Context>) {
    context.register(|context, _, CheckBacklogConnection { robot }| async move {
        context.has_recent_backlog_session(robot)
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
    pub fn check_holdings(&mut self, context: &Arc<Context>, session: &Session, holdings: Holdings) {
        let backlog_entries = if holdings.backlog_bytes == 0 { 0 } else { holdings.held.get_count() };
        session.backlog_entries.store(backlog_entries, Ordering::Relaxed);
        session.backlog_bytes.store(holdings.backlog_bytes, Ordering::Relaxed);
        self.undeclared_check_time.get_or_insert_with(|| Instant::now() + context.options.unserved_backlog_timeout);
        if let Some(holes) = self.find_unserved_backlog(context, session.robot, &holdings) {
            let held = holdings.held.subtract(holes);
            context.discount_backlog(session, vec![Holdings { held, ..holdings.clone() }]);
        }
        context.check_declaration(Declaration {
            robot: session.robot,
            submitted_by: session.description.clone(),
            holdings,
        });
    }

    fn find_unserved_backlog(
        &mut self,
        context: &Context,
        robot: RobotId,
        holdings: &Holdings,
    ) -> Option<&SequenceSet> {
        if self.stalls.len() > MAX_CHAINS_PER_ROBOT {
            self.stalls.retain(|_, stall| stall.is_some());
        }
        let stall = self.stalls.entry(holdings.chain).or_default();
        let stored =
            context.list_held_sequences(&StreamKey { robot, chain: holdings.chain, class: StreamClass::Sealed });
        let mut holes = holdings.held.subtract(&stored);
        holes.remove(SequenceRange::new(stored.get_ranges().last()?.first, u64::MAX));
        if holes.is_empty() || context.is_backlog_busy(robot) {
            *stall = None;
            return None;
        }
        stall.take_if(|stall| stall.holes != holes);
        let robot_version = context.store.get_robot_version(robot);
        let stall = stall.get_or_insert_with(|| Stall { holes, robot_version, since: Instant::now() });
        let is_live = robot_version > stall.robot_version;
        (is_live && stall.since.elapsed() >= context.options.unserved_backlog_timeout).then_some(&stall.holes)
    }

    /// Notes a live segment. A robot declares every chain of which it holds an entry, so the holes of its other
    /// chains are backlog that nobody serves.
    pub fn check_undeclared_chains(&mut self, context: &Arc<Context>, session: &Session, now: Instant) {
        let Some(check_time) = self.undeclared_check_time.as_mut().filter(|time| **time <= now) else {
            return;
        };
        *check_time = now + context.options.unserved_backlog_timeout.max(CALL_TIMEOUT);
        let streams = context.store.list_streams(session.robot).into_iter();
        let streams = streams
            .filter(|stream| stream.key.class == StreamClass::Sealed && !self.stalls.contains_key(&stream.key.chain));
        let holdings = streams.map(|stream| Holdings {
            chain: stream.key.chain,
            sealed_count: stream.ranges.iter().map(|range| range.sequences.last + 1).max().unwrap_or(0),
            held: SequenceSet::default(),
            acknowledged: SequenceSet::default(),
            backlog_bytes: 0,
        });
        context.discount_backlog(session, holdings.collect());
    }
}

impl Context {
    fn has_recent_backlog_session(&self, robot: RobotId) -> bool {
        self.ingest.sessions.has_backlog_session(robot, self.options.unserved_backlog_timeout)
    }

    /// Checks `all_holdings` in place of the robot's own, unless it sends backlog to any replica.
    fn discount_backlog(self: &Arc<Self>, session: &Session, all_holdings: Vec<Holdings>) {
        let (context, robot, submitted_by) = (self.clone(), session.robot, session.description.clone());
        if all_holdings.is_empty() || self.has_recent_backlog_session(robot) {
            return;
        }
        self.tasks.spawn(async move {
            let replicas = context.control.get_state().get_robot_shard(robot).map(|shard| shard.replicas);
            for node in replicas.into_iter().flatten() {
                let reply = context.mesh.call(node, &CheckBacklogConnection { robot }, CALL_TIMEOUT).await;
                if reply.unwrap_or_else(|_| context.control.is_node_live(node)) {
                    return;
                }
            }
            for holdings in all_holdings {
                context.check_declaration(Declaration { robot, submitted_by: submitted_by.clone(), holdings });
            }
        });
    }
}
