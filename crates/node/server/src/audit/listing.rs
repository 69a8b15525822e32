//! Gathers and verifies the audit log.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use cbb_api::audit::{AuditEntryInfo, AuditList, UnverifiedPeriodInfo};
use cbb_api::window::format_time;
use cbb_consensus::ControlError;
use cbb_control_state::{AuditHead, ControlState, GapCause, GapSummary};
use cbb_format::{Hash, NodeId};
use cbb_platform::WorkClass;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::attestation::{Attester, GetStatement, Statement};
use super::chain::{AuditedAction, Entry};
use super::copies::{Copies, get_node_name};
use super::gaps::{GAP_ACTION, describe_gaps, parse_gap, read_departure_gaps};
use super::unverified::{Presence, list_unverified_periods};
use crate::audit::single_copies::CALL_TIMEOUT;

const ELECTION_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// An entry of this age is in a committed head, also if that took an election.
const COMMIT_DELAY_NS: i64 = ELECTION_TIMEOUT.as_nanos() as i64;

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
    fn is_match(&self, time: i64, act: &AuditedAction) -> bool {
        let has_prefix = |prefix: &String| {
            act.action.strip_prefix(prefix).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
        };
        self.times.contains(&time)
            && self.user.as_ref().is_none_or(|user| *user == act.user)
            && self.action.as_ref().is_none_or(has_prefix)
            && (self.sites.is_empty() || act.site.as_ref().is_some_and(|site| self.sites.contains(site)))
    }
}

fn describe_entry(state: &ControlState, chain: Hash, entry: Entry, hash: Hash) -> AuditEntryInfo {
    let AuditedAction { user, role, action, site, details } = entry.act;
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

/// Returns the statement of each node that `query` concerns, and the nodes that did not answer.
async fn fetch_statements(
    copies: &Copies,
    attester: &Attester,
    query: &AuditQuery,
    problems: &mut Vec<String>,
) -> (BTreeMap<NodeId, Statement>, Vec<NodeId>) {
    if query.is_local {
        let own_id = copies.control.get_node_id();
        return match attester.get_statement().await {
            Some(statement) => ([(own_id, statement)].into(), Vec::new()),
            None => (BTreeMap::new(), vec![own_id]),
        };
    }
    let members = copies.control.get_state().nodes.clone();
    let calls = members
        .iter_members()
        .map(async |node| (node.id, copies.mesh.call(node.id, &GetStatement, CALL_TIMEOUT).await));
    let (mut statements, mut unreachable_nodes) = (BTreeMap::new(), Vec::new());
    for (node, response) in join_all(calls).await {
        match response {
            Ok(Some(statement)) => drop(statements.insert(node, statement)),
            _ if copies.control.is_declared_lost(node) => {}
            _ => unreachable_nodes.push(node),
        }
    }
    // A node forgets a head once it is committed, so the state is read after the calls.
    let election_timeout = if unreachable_nodes.len() > 1 { Duration::ZERO } else { ELECTION_TIMEOUT };
    if let Err(error) = confirm_version(copies, election_timeout).await {
        problems.push(format!("the list of chains may be out of date: {error}"));
    } else if !copies.control.confirm_lineage().await {
        problems
            .push("no node has read the archive since a majority started, so a rollback can have lost entries".into());
    }
    (statements, unreachable_nodes)
}

/// Returns the longest known head of each chain.
fn list_longest_heads(state: &ControlState, statements: &BTreeMap<NodeId, Statement>) -> Vec<AuditHead> {
    let mut heads: BTreeMap<_, _> = state.access.audit_heads.clone().into_iter().collect();
    for head in statements.values().flat_map(|statement| &statement.uncommitted_heads) {
        if heads.get(&head.chain).is_none_or(|known| known.entry_count < head.entry_count) {
            heads.insert(head.chain, head.clone());
        }
    }
    heads.into_values().collect()
}

/// Describes the parts of `times` for which the control state may have lost heads, so that no chain shows the loss.
fn list_lost_spans(state: &ControlState, times: &RangeInclusive<i64>) -> Vec<String> {
    let mut problems = Vec::new();
    // Audit entries leave no position, so a restore can lose some without a gap.
    for restoration in &state.restorations {
        let start = restoration.backup_time.saturating_sub(COMMIT_DELAY_NS);
        if start <= *times.end() && *times.start() <= restoration.time {
            let (start, end) = (format_time(start), format_time(restoration.time));
            problems.push(format!("the cluster was restored, so entries from {start} to {end} may be missing"));
        }
    }
    if let Some(refusal) = state.find_unjudged_refusal().filter(|finding| *times.start() <= finding.reported_at) {
        problems.push(format!(
            "entries before {} may have been rolled back, because {}",
            format_time(refusal.reported_at),
            refusal.detail
        ));
    }
    let gaps = state.list_overlapping_gaps(*times.start(), times.end().saturating_add(COMMIT_DELAY_NS));
    problems.extend(gaps.iter().filter(|gap| gap.cause != GapCause::Restore).map(GapSummary::describe));
    problems
}

pub(super) async fn list_entries(
    copies: &Copies,
    attester: &Attester,
    isolation_limit: Duration,
    query: &AuditQuery,
) -> AuditList {
    let mut problems = Vec::new();
    let (statements, unreachable_nodes) = fetch_statements(copies, attester, query, &mut problems).await;
    let (state, now) = (copies.control.get_state(), copies.platform.clock.get_wall_time());
    let is_listed = |node| !query.is_local || node == copies.control.get_node_id();
    let mut unverified = Vec::new();
    for node in state.nodes.iter().filter(|node| is_listed(node.id)) {
        let presence = match statements.get(&node.id) {
            Some(statement) => Presence::Running(statement.open_period),
            None if unreachable_nodes.contains(&node.id) => Presence::Unreachable,
            None => Presence::Departed { isolation_limit },
        };
        let periods = list_unverified_periods(&state, node, presence, now).into_iter();
        for period in periods.filter(|period| period.from <= *query.times.end() && *query.times.start() <= period.to) {
            let (from, to) = (format_time(period.from), format_time(period.to));
            if period.is_unattested_departure {
                let name = &node.name;
                problems.push(format!(
                    "{name} was unreachable and then left the cluster, so its entries from {from} to {to} may be missing"
                ));
            }
            unverified.push(UnverifiedPeriodInfo { node: node.name.clone(), from, to });
        }
    }
    let mut heads = list_longest_heads(&state, &statements);
    heads.retain(|head| is_listed(head.node));
    let mut gaps = read_departure_gaps(copies, &state, &heads).await;
    heads.retain(|head| head.min_time <= *query.times.end() && *query.times.start() <= head.max_time);
    heads.sort_by_key(|head| Reverse(head.max_time));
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
            let (from, to) = (format_time(head.min_time), format_time(head.max_time));
            unverified.push(UnverifiedPeriodInfo { node: get_node_name(&state, head.node), from, to });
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
    problems.extend(describe_gaps(&state, gaps, &query.times));
    let (entries, node) = (newest.into_values().collect(), get_node_name(&state, copies.control.get_node_id()));
    let mut list = AuditList { entries, truncated, problems, unverified, node, unreachable_nodes: Vec::new() };
    list.set_unreachable_nodes(unreachable_nodes.into_iter().map(|node| get_node_name(&state, node)).collect());
    list
}
