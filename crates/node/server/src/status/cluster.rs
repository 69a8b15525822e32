//! The status of the whole cluster, gathered from its members.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_api::status::{ClusterStatus, MemberStatus, MissingCopies, NodeState, NodeStatus, SiteStatus};
use cbb_control_state::{ControlState, Site};
use cbb_evidence::SiteScope;
use cbb_format::{NANOSECONDS_PER_SECOND, RobotId, ShardId, SiteId};
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::{collect_node_status, count_missing_copies};
use crate::Node;
use crate::finding_scope::contains_finding;
use crate::findings::format_finding_kind;
use crate::history::{find_retention_pause, list_hold_problems};
use crate::node_state::uploads::{STALL_TIMEOUT, UploadStatus};

/// Longer than a node waits for a paused peer while it counts missing copies.
const STATUS_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_LISTED_ROBOTS: usize = 10;
const REQUIRED_DOMAIN_COUNT: usize = 3;
/// One or two machines that are switched off are no outage.
const MIN_OFFLINE_ROBOTS_OF_OUTAGE: usize = 3;
const LOW_DAYS_UNTIL_FULL: f64 = 7.0;

#[derive(Serialize, Deserialize)]
struct GetStatus;

impl Rpc for GetStatus {
    const METHOD: &'static str = "status.get";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// `None` while the node stops.
    type Response = Option<(NodeStatus, NodeLists)>;
}

/// The parts of a node's status that are merged with those of the other nodes.
#[derive(Default, Serialize, Deserialize)]
struct NodeLists {
    /// The connected robots.
    robots: Vec<(RobotId, UploadStatus)>,
    /// The problems that concern one site.
    site_problems: Vec<(SiteId, String)>,
    pending_citations: BTreeMap<ShardId, u64>,
}

pub(super) fn register_handler(node: &Arc<Node>) {
    let weak_node = Arc::downgrade(node);
    node.mesh.register(move |_, GetStatus| {
        let node = weak_node.upgrade();
        async move {
            let node = node?;
            let missing_copies = Some(count_missing_copies(&node).await);
            let robots = node.samples.robot_progress.sample_uploads(&node.replica, &node.store);
            let pending_citations = node.stitcher.count_pending_by_shard();
            let lists = NodeLists { robots, site_problems: list_hold_problems(&node), pending_citations };
            Some((NodeStatus { missing_copies, ..collect_node_status(&node) }, lists))
        }
    });
}

fn summarize_site(state: &ControlState, site: &Site, uploads: &BTreeMap<RobotId, UploadStatus>) -> SiteStatus {
    let mut status = SiteStatus { name: site.name.clone(), ..Default::default() };
    let (robots, mut latencies) = (state.robots.iter_site(site.id), Vec::new());
    for robot in robots.filter(|robot| robot.get_site() == Some(site.id) && robot.retired_at.is_none()) {
        if state.get_suspension(robot.id).is_some() && !uploads.contains_key(&robot.id) {
            continue;
        }
        status.robot_count += 1;
        if let Some(upload @ UploadStatus { backlog, .. }) = uploads.get(&robot.id) {
            // A robot declares its backlog itself, so the value may be absurd.
            status.backlog_bytes = status.backlog_bytes.saturating_add(backlog.bytes);
            status.backlog_events = status.backlog_events.saturating_add(backlog.events);
            latencies.extend(upload.get_latency());
            status.stalled_robot_count += usize::from(upload.is_stalled());
            if upload.is_stalled() && status.stalled_robots.len() < MAX_LISTED_ROBOTS {
                status.stalled_robots.push(robot.name.clone());
            }
        } else {
            status.offline_robot_count += 1;
            if status.offline_robots.len() < MAX_LISTED_ROBOTS {
                status.offline_robots.push(robot.name.clone());
            }
        }
    }
    latencies.sort_unstable();
    status.median_acknowledgement_seconds = latencies.get(latencies.len() / 2).map(Duration::as_secs_f64);
    status.max_acknowledgement_seconds = latencies.last().map(Duration::as_secs_f64);
    status
}

fn describe_stalled_robots(site: &SiteStatus) -> Option<String> {
    let SiteStatus { name, stalled_robot_count, stalled_robots, .. } = site;
    let ellipsis = if stalled_robots.len() < *stalled_robot_count { ", ..." } else { "" };
    (*stalled_robot_count > 0).then(|| {
        format!(
            "{stalled_robot_count} connected robot(s) of site {name} have a lane that has saved nothing for over {} s: {}{ellipsis}",
            STALL_TIMEOUT.as_secs(),
            stalled_robots.join(", ")
        )
    })
}

fn count_findings(state: &ControlState, scope: &SiteScope) -> BTreeMap<String, u64> {
    let mut totals = BTreeMap::new();
    for record in state.findings.iter().filter(|record| contains_finding(scope, state, &record.finding)) {
        *totals.entry(record.finding.kind).or_default() += 1;
    }
    totals.into_iter().map(|(kind, count)| (format_finding_kind(kind), count)).collect()
}

/// Names the sites where most robots are offline or, if there is none, the fleet if that holds for it.
fn list_robot_outages(sites: &[SiteStatus]) -> Vec<String> {
    let describe = |subject: &str, offline_count: usize, robot_count: usize| {
        (offline_count >= MIN_OFFLINE_ROBOTS_OF_OUTAGE && 2 * offline_count > robot_count)
            .then(|| format!("{offline_count} of {robot_count} robots of {subject} are offline"))
    };
    let describe_site =
        |site: &SiteStatus| describe(&format!("site {}", site.name), site.offline_robot_count, site.robot_count);
    let mut problems: Vec<_> = sites.iter().filter_map(describe_site).collect();
    if problems.is_empty() {
        let offline_count = sites.iter().map(|site| site.offline_robot_count).sum();
        problems.extend(describe("all sites", offline_count, sites.iter().map(|site| site.robot_count).sum()));
    }
    problems
}

fn describe_shared_domains(state: &ControlState) -> Option<String> {
    let shard_count = state.shards.iter().filter(|shard| state.nodes.has_shared_failure_domain(shard.replicas)).count();
    (shard_count > 0).then(|| {
        format!("{shard_count} shard(s) have two replicas in one failure domain, and record only while their third replica runs")
    })
}

fn list_problems(node: &Node, members: &[MemberStatus], sites: &[SiteStatus]) -> Vec<String> {
    let mut problems = list_robot_outages(sites);
    problems.extend(sites.iter().filter_map(describe_stalled_robots));
    problems.extend(node.control.get_state().find_open_gap().map(|gap| gap.describe()));
    problems.extend(crate::import::describe_pending_imports(&node.control.get_state()));
    let domain_count = BTreeSet::from_iter(members.iter().map(|member| &member.failure_domain)).len();
    if domain_count < REQUIRED_DOMAIN_COUNT {
        problems.push(format!(
            "the nodes span {domain_count} of the {REQUIRED_DOMAIN_COUNT} failure domains that recording needs"
        ));
    }
    problems.extend(describe_shared_domains(&node.control.get_state()));
    if node.control.get_status().leader.is_none() {
        problems.push("the control plane has no leader; ingest and queries continue on cached state".to_owned());
    }
    for MemberStatus { name, state, details, .. } in members {
        if *state != NodeState::Up {
            problems.push(format!("{name} is {}", state.as_str()));
        }
        let Some(details) = details else { continue };
        problems.extend(details.problems.iter().map(|problem| format!("{name}: {problem}")));
        if let Some(days) = details.days_until_full.filter(|days| *days < LOW_DAYS_UNTIL_FULL) {
            problems.push(format!("{name}: its disk will be full in {days:.1} days at the current rate"));
        }
    }
    problems
}

/// Asks every member for its status. `scope` selects the sites and findings of the result.
pub async fn collect_cluster_status(node: &Node, scope: &SiteScope) -> ClusterStatus {
    let state = node.control.get_state();
    let calls = state.nodes.iter_members().map(|member| node.mesh.call(member.id, &GetStatus, STATUS_TIMEOUT));
    let mut uploads = BTreeMap::<RobotId, UploadStatus>::new();
    let (mut nodes, mut hold_problems, mut pending_counts) = (Vec::new(), Vec::new(), BTreeMap::<ShardId, u64>::new());
    for (member, response) in state.nodes.iter_members().zip(join_all(calls).await) {
        let (details, lists) = response.ok().flatten().unzip();
        let NodeLists { robots, site_problems, pending_citations } = lists.unwrap_or_default();
        for (shard, count) in pending_citations {
            pending_counts.entry(shard).and_modify(|known| *known = count.max(*known)).or_insert(count);
        }
        let is_visible = |id: SiteId| state.sites.get(id).is_some_and(|site| scope.contains(&site.name));
        hold_problems.extend(site_problems.into_iter().filter(|(site, _)| is_visible(*site)).map(|(_, text)| text));
        for (robot, upload) in robots {
            uploads.entry(robot).or_default().merge(upload);
        }
        nodes.push(MemberStatus {
            id: member.id.0,
            name: member.name.clone(),
            failure_domain: member.failure_domain.clone(),
            membership: member.status.as_str().to_owned(),
            state: details.as_ref().map_or(NodeState::Down, |details| details.state),
            details,
        });
    }
    let details = || nodes.iter().filter_map(|member| member.details.as_ref());
    let missing_copies = || details().filter_map(|details| details.missing_copies);
    let backlog_bytes: f64 = uploads.values().map(|upload| upload.backlog.bytes as f64).sum();
    let backlog_rate: f64 = details().map(|details| details.backlog_bytes_per_second).sum();
    let sites = state.sites.iter().filter(|site| scope.contains(&site.name));
    let sites: Vec<_> = sites.map(|site| summarize_site(&state, site, &uploads)).collect();
    let checkpoint_time = state.transparency.rounds.get_latest().map(|round| round.time_ns);
    let case_problems = cbb_cases::policy::list_problems(&state, scope, node.get_wall_time());
    ClusterStatus {
        fleet: state.fleet.name.clone(),
        problems: [list_problems(node, &nodes, &sites), case_problems, hold_problems].concat(),
        sites,
        live_events_per_second: details().map(|details| details.live_events_per_second).sum(),
        missing_copies: MissingCopies {
            segment_count: missing_copies().map(|missing| missing.segment_count).sum(),
            event_count: missing_copies().map(|missing| missing.event_count).sum(),
        },
        backlog_remaining_seconds: (backlog_bytes > 0.0 && backlog_rate > 0.0).then(|| backlog_bytes / backlog_rate),
        pending_citations: pending_counts.values().sum(),
        findings: count_findings(&state, scope),
        checkpoint_age_seconds: checkpoint_time
            .map(|time| node.get_wall_time().saturating_sub(time).max(0) as f64 / NANOSECONDS_PER_SECOND as f64),
        days_until_full: details().filter_map(|details| details.days_until_full).min_by(f64::total_cmp),
        retention_paused_until: find_retention_pause(&state, node.get_wall_time()).map(cbb_api::window::format_time),
        nodes,
    }
}
