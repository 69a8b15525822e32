//! The status of each robot of a site, gathered from its replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_api::window::format_time;
use cbb_api::workbench::{RobotStatus, RobotStatusList};
use cbb_control_state::{ControlState, Robot, Site};
use cbb_evidence::SiteScope;
use cbb_format::{NodeId, RobotId, SequenceRange, StreamClass};
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::StoreError;
use cbb_warning::{Warning, WarningKind};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::finding_scope::contains_finding;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct LastSeal {
    time: i64,
    clock_error_bounds_ns: Option<[i64; 2]>,
}

/// One replica's view of one robot.
#[derive(Serialize, Deserialize)]
struct RobotView {
    last_seal: Option<LastSeal>,
    /// The declared events and bytes, if the robot is connected to this replica.
    backlog: Option<(u64, u64)>,
}

#[derive(Serialize, Deserialize)]
struct ViewRobots(Vec<RobotId>);

impl Rpc for ViewRobots {
    const METHOD: &'static str = "status.view_robots";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    /// In the order of the request; `None` if the node cannot read its store.
    type Response = Option<Vec<RobotView>>;
}

pub(super) fn register_handler(node: &Arc<Node>) {
    let weak_node = Arc::downgrade(node);
    node.mesh.register(move |_, ViewRobots(robots)| {
        let node = weak_node.upgrade();
        async move { view_robots(&*node?, robots).await.ok() }
    });
}

async fn view_robots(node: &Node, robots: Vec<RobotId>) -> Result<Vec<RobotView>, StoreError> {
    let connected = node.replica.get_status().connected_robots.into_iter();
    let backlogs: BTreeMap<_, _> = connected
        .map(|connection| (connection.robot, (connection.backlog_entries, connection.backlog_bytes)))
        .collect();
    let mut views = Vec::new();
    for robot in robots {
        views.push(RobotView { last_seal: find_last_seal(node, robot).await?, backlog: backlogs.get(&robot).copied() });
    }
    Ok(views)
}

async fn find_last_seal(node: &Node, robot: RobotId) -> Result<Option<LastSeal>, StoreError> {
    let mut last_seal = None;
    for stream in node.store.list_streams(robot).iter().filter(|stream| stream.key.class != StreamClass::Unsealed) {
        let block = node.store.find_last_block(&stream.key, SequenceRange::ALL, |_| true).await?;
        last_seal = last_seal.max(block.map(|summary| {
            let estimate = summary.time_estimate.map(|interval| interval.earliest.midpoint(interval.latest));
            LastSeal {
                time: estimate.map_or(summary.received_at, |time| time.min(summary.received_at)),
                clock_error_bounds_ns: (summary.time_estimate).map(|estimate| {
                    [estimate.latest, estimate.earliest].map(|time| summary.last.wall_time.saturating_sub(time))
                }),
            }
        }));
    }
    Ok(last_seal.filter(|seal| seal.time != i64::MAX))
}

/// Asks the replicas of every robot in service at `site`.
pub async fn collect_robot_statuses(
    node: &Node,
    state: &ControlState,
    site: &Site,
    scope: &SiteScope,
) -> RobotStatusList {
    let is_in_service = |robot: &&Arc<Robot>| robot.get_site() == Some(site.id) && robot.retired_at.is_none();
    let robots: Vec<&Arc<Robot>> = state.robots.iter_site(site.id).filter(is_in_service).collect();
    let mut requests = BTreeMap::<NodeId, Vec<RobotId>>::new();
    for robot in &robots {
        list_replicas(state, robot).for_each(|replica| requests.entry(replica).or_default().push(robot.id));
    }
    let calls =
        requests.iter().map(|(replica, ids)| node.mesh.call(*replica, &ViewRobots(ids.clone()), STATUS_TIMEOUT));
    let mut views = BTreeMap::<RobotId, BTreeMap<NodeId, RobotView>>::new();
    let mut unavailable_nodes = Vec::new();
    for ((replica, ids), response) in requests.iter().zip(join_all(calls).await) {
        let response = response.ok().flatten();
        unavailable_nodes.extend(state.nodes.get(*replica).filter(|_| response.is_none()).map(|node| &node.name));
        for (id, view) in ids.iter().zip(response.unwrap_or_default()) {
            views.entry(*id).or_default().insert(*replica, view);
        }
    }
    let robots =
        robots.iter().map(|robot| merge_views(state, robot, scope, &views.remove(&robot.id).unwrap_or_default()));
    let label = "These nodes did not answer, so a robot's connection and last seal can be outdated";
    let warnings = Vec::from_iter(Warning::from_names(WarningKind::NodesUnavailable, label, &unavailable_nodes));
    RobotStatusList { robots: robots.collect(), time: format_time(node.get_wall_time()), warnings }
}

fn list_replicas(state: &ControlState, robot: &Robot) -> impl Iterator<Item = NodeId> {
    state.shards.get(robot.shard).into_iter().flat_map(|shard| shard.replicas)
}

fn merge_views(
    state: &ControlState,
    robot: &Robot,
    scope: &SiteScope,
    views: &BTreeMap<NodeId, RobotView>,
) -> RobotStatus {
    let backlog = views.values().filter_map(|view| view.backlog).max();
    let last_seal = views.values().filter_map(|view| view.last_seal).max();
    let bounds_ms = last_seal
        .and_then(|seal| seal.clock_error_bounds_ns)
        .map(|bounds| bounds.map(|bound_ns| bound_ns as f64 / 1e6));
    let get_name = |id: NodeId| state.nodes.get(id).map_or_else(|| id.to_string(), |node| node.name.clone());
    let unavailable_replicas =
        Vec::from_iter(list_replicas(state, robot).filter(|id| !views.contains_key(id)).map(get_name));
    let connection = match backlog {
        Some(_) => "online",
        None if unavailable_replicas.is_empty() => "offline",
        None => "unknown",
    };
    RobotStatus {
        name: robot.name.clone(),
        connection: connection.to_owned(),
        unavailable_replicas,
        revoked: robot.keys.iter().all(|key| key.revocation.is_some()),
        last_seal: last_seal.map(|seal| format_time(seal.time)),
        backlog_events: backlog.map(|(event_count, _)| event_count),
        backlog_bytes: backlog.map(|(_, byte_count)| byte_count),
        clock_error_ms: bounds_ms.map(|[min, max]| min.max(0.0).min(max)),
        clock_error_bounds_ms: bounds_ms,
        finding_count: state
            .findings
            .iter_robot(robot.id)
            .filter(|robot| contains_finding(scope, state, &robot.finding))
            .count(),
    }
}
