//! Gathers and verifies the audit log.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use cbb_api::audit::{AuditEntryInfo, AuditList};
use cbb_api::window::format_time;
use cbb_consensus::ControlError;
use cbb_control_state::{AuditHead, ControlState, NodeStatus, StateArchive};
use cbb_format::{FindingKind, Hash, NodeId};
use cbb_platform::WorkClass;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::chain::{Act, Entry};
use super::copies::{CALL_TIMEOUT, Copies, ListUncommittedHeads};
use super::gaps::{GAP_ACTION, Gap};

const ELECTION_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// An entry of this age is in a committed head, also if that took an election.
const COMMIT_DELAY_NS: i64 = ELECTION_TIMEOUT.as_nanos() as i64;

/// The longest time from the record of a departure to the change of the node's status.
const DEPARTURE_DELAY_NS: i64 = 60 * cbb_format::NANOSECONDS_PER_SECOND;

/// Selects entries of the audit log.
#[derive(Clone, Debug)]
pub struct AuditQuery {
    /// The times, in nanoseconds since 1970.
    pub times: RangeInclusive<i64>,
    /// Only this user's entries.
    pub user: Option<String>,
    /// Only this action, or the actions that start with it and a dot.
    pub action: Option<String>,
    /// Only entries that concern one of these sites; empty means all entries.
    pub sites: BTreeSet<String>,
    /// How many of the newest entries to return.
    pub limit: usize,
    /// Only the entries that this node wrote. It needs no peer to know them.
    pub is_local: bool,
}

impl AuditQuery {
    fn is_match(&self, time: i64, act: &Act) -> bool {
        let has_prefix = |prefix: &String| {
            act.action.strip_prefix(prefix).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
        };
        self.times.contains(&time)
            && self.user.as_ref().is_none_or(|user| *user == act.user)
            && self.action.as_ref().is_none_or(has_prefix)
            && (self.sites.is_empty() || act.site.as_ref().is_some_and(|site| self.sites.contains(site)))
    }
}

pub(super) fn get_node_name(state: &ControlState, node: NodeId) -> String {
    state.nodes.get(node).map_or_else(|| node.to_string(), |node| node.name.clone())
}

fn describe_entry(state: &ControlState, chain: Hash, entry: Entry, hash: Hash) -> AuditEntryInfo {
    let Act { user, role, action, site, details } = entry.act;
    AuditEntryInfo {
        time: format_time(entry.time),
        node: get_node_name(state, entry.node),
        chain: chain.to_string(),
        sequence: entry.sequence,
        hash: hash.to_string(),
        committed: state.access.audit_heads.get(&chain).is_some_and(|head| entry.sequence < head.entry_count),
        user,
        role,
        action,
        site,
        details,
    }
}

/// Brings the control state up to date, retrying for `timeout` while a leader is elected.
async fn confirm_version(copies: &Copies, timeout: Duration) -> Result<u64, ControlError> {
    let deadline = Instant::now() + timeout;
    loop {
        match copies.control.confirm_version().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

/// Returns the uncommitted heads of all members, and the members that did not answer.
async fn fetch_uncommitted_heads(copies: &Copies, problems: &mut Vec<String>) -> (Vec<AuditHead>, Vec<NodeId>) {
    let members = copies.control.get_state().nodes.clone();
    let calls = members
        .iter_members()
        .map(async |node| (node.id, copies.mesh.call(node.id, &ListUncommittedHeads, CALL_TIMEOUT).await));
    let (mut heads, mut unreachable_nodes) = (Vec::new(), Vec::new());
    for (node, response) in join_all(calls).await {
        match response {
            Ok(Some(node_heads)) => heads.extend(node_heads),
            _ if copies.control.is_declared_lost(node) => {}
            _ => unreachable_nodes.push(node),
        }
    }
    // A node forgets a head once it is committed, so the state is read after the calls.
    let election_timeout = if unreachable_nodes.len() > 1 { Duration::ZERO } else { ELECTION_TIMEOUT };
    if let Err(error) = confirm_version(copies, election_timeout).await {
        problems.push(format!("the list of chains may be out of date: {error}"));
    }
    (heads, unreachable_nodes)
}

/// Returns the longest known head of each chain that `query` needs, and the nodes that may have others.
async fn gather_heads(
    copies: &Copies,
    query: &AuditQuery,
    problems: &mut Vec<String>,
) -> (Vec<AuditHead>, Vec<NodeId>) {
    let own_id = copies.control.get_node_id();
    let (uncommitted_heads, unreachable_nodes) = match query.is_local {
        true => copies.list_loaded_heads().await.map_or((Vec::new(), vec![own_id]), |heads| (heads, Vec::new())),
        false => fetch_uncommitted_heads(copies, problems).await,
    };
    let mut heads: BTreeMap<_, _> = copies.control.get_state().access.audit_heads.clone().into_iter().collect();
    for head in uncommitted_heads {
        if heads.get(&head.chain).is_none_or(|known| known.entry_count < head.entry_count) {
            heads.insert(head.chain, head);
        }
    }
    (heads.into_values().filter(|head| !query.is_local || head.node == own_id).collect(), unreachable_nodes)
}

/// Describes the parts of `times` for which the control state may have lost heads, so that no chain shows the loss.
fn list_lost_spans(state: &ControlState, times: &RangeInclusive<i64>) -> Vec<String> {
    let mut problems = Vec::new();
    for restoration in &state.restorations {
        let start = restoration.backup_time.saturating_sub(COMMIT_DELAY_NS);
        if start <= *times.end() && *times.start() <= restoration.time {
            let (start, end) = (format_time(start), format_time(restoration.time));
            problems.push(format!("the cluster was restored, so entries from {start} to {end} may be missing"));
        }
    }
    let latest_refusal = state.findings.find_latest(FindingKind::WitnessRefusal);
    if let Some(refusal) = latest_refusal.filter(|finding| *times.start() <= finding.reported_at) {
        problems.push(format!(
            "entries before {} may have been rolled back, because {}",
            format_time(refusal.reported_at),
            refusal.detail
        ));
    }
    problems.extend(state.state_archive.is_rolled_back.then(|| StateArchive::ROLLBACK_MESSAGE.to_owned()));
    problems
}

/// Returns the gap that `entry` records, and its writer.
fn parse_gap(entry: Entry) -> Option<(Gap, NodeId)> {
    let details = (entry.act.action == GAP_ACTION).then_some(entry.act.details)?;
    Some((serde_json::from_value(details).ok()?, entry.node))
}

/// Returns the gaps of the chains that were written when a node left, because those can end after their chains.
async fn read_departure_gaps(copies: &Copies, heads: &[AuditHead]) -> BTreeSet<(Gap, NodeId)> {
    let (state, mut gaps) = (copies.control.get_state(), BTreeSet::new());
    let changes = state.nodes.iter().flat_map(|node| &node.status_history);
    let is_pending = state.nodes.iter().any(|node| !node.status.is_gone() && copies.control.is_declared_lost(node.id));
    let mut times = Vec::from_iter(changes.filter(|change| change.status.is_gone()).map(|change| change.time));
    // A declaration that is not committed yet is recent, or the listing names the lack of a majority.
    times.extend(is_pending.then(|| copies.platform.clock.get_wall_time()));
    for head in heads {
        if times.iter().any(|time| (head.min_time..=head.max_time.saturating_add(DEPARTURE_DELAY_NS)).contains(time)) {
            let (verified, _) = copies.fetch_any_copy(head, WorkClass::Query).await;
            gaps.extend(verified.entries.into_iter().filter_map(|(entry, _)| parse_gap(entry)));
        }
    }
    gaps
}

pub(super) async fn list_entries(copies: &Copies, query: &AuditQuery) -> AuditList {
    let mut problems = Vec::new();
    // A node that returns during the listing may not have been asked.
    let initial_nodes = copies.control.get_state().nodes.clone();
    let mut departed_nodes = Vec::from_iter(initial_nodes.iter().map(|node| node.id));
    departed_nodes.retain(|node| copies.control.is_declared_lost(*node));
    let (mut heads, unreachable_nodes) = gather_heads(copies, query, &mut problems).await;
    let mut gaps = read_departure_gaps(copies, &heads).await;
    heads.retain(|head| head.min_time <= *query.times.end() && *query.times.start() <= head.max_time);
    heads.sort_by_key(|head| Reverse(head.max_time));
    let state = copies.control.get_state();
    problems.extend(list_lost_spans(&state, &query.times));
    let mut newest = BTreeMap::new();
    let mut truncated = false;
    for head in heads {
        if newest.len() >= query.limit && newest.first_key_value().is_none_or(|((time, _, _), _)| head.max_time < *time)
        {
            truncated = true;
            break;
        }
        let (verified, _) = copies.fetch_any_copy(&head, WorkClass::Query).await;
        let committed_head = state.access.audit_heads.get(&head.chain);
        if !verified.contains_head(&head) || !committed_head.is_none_or(|committed| verified.contains_head(committed)) {
            problems.push(format!(
                "chain {} of {} has {} entries from {} to {}, but no reachable node has an intact copy; {} entries have valid signatures",
                head.chain,
                get_node_name(&state, head.node),
                head.entry_count,
                format_time(head.min_time),
                format_time(head.max_time),
                verified.head.entry_count
            ));
        }
        for (entry, hash) in verified.entries {
            if entry.act.action == GAP_ACTION {
                gaps.extend(parse_gap(entry));
            } else if query.is_match(entry.time, &entry.act) {
                newest
                    .insert((entry.time, head.chain, entry.sequence), describe_entry(&state, head.chain, entry, hash));
            }
        }
        while newest.len() > query.limit {
            newest.pop_first();
            truncated = true;
        }
    }
    gaps.retain(|(gap, _)| {
        gap.from <= *query.times.end() && *query.times.start() <= gap.to.saturating_add(gap.extension_ns)
    });
    // A node that has returned has its entries, or records a gap itself.
    let is_gone_since = |node, time| {
        let mut changes = initial_nodes.get(node).into_iter().flat_map(|node| &node.status_history);
        (departed_nodes.contains(&node) || copies.control.is_declared_lost(node))
            && !changes.any(|it| it.status == NodeStatus::Active && it.time > time)
    };
    gaps.retain(|(gap, _)| gap.departed_node.is_none_or(|node| is_gone_since(node, gap.to)));
    problems.extend(gaps.into_iter().map(|(Gap { from, to, departed_node, extension_ns }, writer)| {
        let to = to.saturating_add(extension_ns);
        let (node, cause) = departed_node.map_or((writer, "lost its disk"), |node| (node, "left the cluster"));
        let (name, from, to) = (get_node_name(&state, node), format_time(from), format_time(to));
        format!("{name} was unreachable and then {cause}, so its entries from {from} to {to} may be missing")
    }));
    let (entries, node) = (newest.into_values().collect(), get_node_name(&state, copies.control.get_node_id()));
    let mut list = AuditList { entries, truncated, problems, node, unreachable_nodes: Vec::new() };
    list.set_unreachable_nodes(unreachable_nodes.into_iter().map(|node| get_node_name(&state, node)).collect());
    list
}
