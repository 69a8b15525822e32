//! The entries that record a known loss of other entries.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use cbb_api::window::format_time;
use cbb_control_state::{AuditHead, ControlState, NodeStatus};
use cbb_format::NodeId;
use cbb_platform::WorkClass;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::chain::{AuditedAction, Entry};
use super::copies::{Copies, get_node_name};
use super::single_copies::SingleCopySpan;
use super::writer::{AuditError, QueuedAction, queue_action};
use crate::audit::single_copies::{CALL_TIMEOUT, is_head_committed};

/// The action of the two entries that bound a gap. A listing shows them as a problem.
pub(super) const GAP_ACTION: &str = "audit.gap";
const RETRY_INTERVAL: Duration = Duration::from_millis(400);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The longest time from the record of a departure to the change of the node's status.
const DEPARTURE_DELAY_NS: i64 = 60 * cbb_format::NANOSECONDS_PER_SECOND;

/// The details of an entry with [`GAP_ACTION`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Gap {
    from: i64,
    to: i64,
    /// The node whose entries may be missing, unless that is the writer. Only entries from before the first
    /// attestation have it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    departed_node: Option<NodeId>,
    /// For how long after `to` the departed node could serve.
    #[serde(default)]
    extension_ns: i64,
    /// Whether the writer's machine was rolled back, so that it cannot tell if it had entries with one copy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_rolled_back: bool,
}

/// Records a gap since this node's last attestation, if its machine has started from a state before that.
async fn record_machine_rollback(copies: &Copies, queue: &mpsc::Sender<QueuedAction>) {
    let machine_mark = &copies.single_copy_file.machine_mark;
    while !machine_mark.is_checked() && !copies.control.has_caught_up() {
        sleep(CATCH_UP_POLL_INTERVAL).await;
    }
    let last_period = copies.control.get_state().audit_periods.get(copies.control.get_node_id()).last().copied();
    if let Some(period) = last_period.filter(|period| machine_mark.precedes(period)) {
        let (from, to) = (period.to, copies.platform.clock.get_wall_time().max(period.to));
        let gap = Gap { from, to, departed_node: None, extension_ns: 0, is_rolled_back: true };
        while record_gap(copies, queue, gap).await.is_err() {
            sleep(CALL_TIMEOUT).await;
        }
    }
    machine_mark.finish_check();
}

/// Records a gap for each of `spans`, the single copies of earlier processes, that no node has any more, and for
/// a rollback that can have lost such spans.
pub(super) async fn record_lost_spans(copies: &Copies, queue: &mpsc::Sender<QueuedAction>, spans: Vec<SingleCopySpan>) {
    record_machine_rollback(copies, queue).await;
    for SingleCopySpan { from, head } in spans {
        if is_head_lost(copies, &head).await {
            let gap = Gap { from, to: head.max_time, departed_node: None, extension_ns: 0, is_rolled_back: false };
            while record_gap(copies, queue, gap).await.is_err() {
                sleep(CALL_TIMEOUT).await;
            }
            copies.single_copy_file.remove_spans(|other| *other == head).await;
        }
    }
}

/// Returns whether `head` is not committed, and no reachable node has its entries.
async fn is_head_lost(copies: &Copies, head: &AuditHead) -> bool {
    loop {
        let has_caught_up = copies.control.has_caught_up();
        if is_head_committed(&copies.control.get_state(), head)
            || copies.fetch_best_copy(head, WorkClass::Reserved).await.0.contains_head(head)
        {
            return false;
        } else if has_caught_up {
            return true;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

async fn record_gap(copies: &Copies, queue: &mpsc::Sender<QueuedAction>, gap: Gap) -> Result<(), AuditError> {
    let name = get_node_name(&copies.control.get_state(), copies.control.get_node_id());
    let act = AuditedAction {
        user: cbb_control_state::format_node_principal(&name),
        role: cbb_control_state::Role::Administrator.as_str().to_owned(),
        action: GAP_ACTION.to_owned(),
        site: None,
        details: serde_json::to_value(gap).expect("a gap has only integers"),
    };
    // An entry at each end makes the chain's head span the gap.
    join_all([gap.from, gap.to].map(|time| queue_action(queue, act.clone(), Some(time)))).await.into_iter().collect()
}

/// Returns the gap that `entry` records, and its writer.
pub(super) fn parse_gap(entry: Entry) -> Option<(Gap, NodeId)> {
    let details = (entry.act.action == GAP_ACTION).then_some(entry.act.details)?;
    Some((serde_json::from_value(details).ok()?, entry.node))
}

/// Returns the gaps of nodes that left before the first attestation, because those can end after their chains.
pub(super) async fn read_departure_gaps(
    copies: &Copies,
    state: &ControlState,
    heads: &[AuditHead],
) -> BTreeSet<(Gap, NodeId)> {
    let first_time = state.audit_periods.find_first_time().unwrap_or(i64::MAX);
    let changes = state.nodes.iter().flat_map(|node| &node.status_history);
    let departures = changes.filter(|change| change.status.is_gone() && change.time < first_time);
    let (times, mut gaps) = (Vec::from_iter(departures.map(|change| change.time)), BTreeSet::new());
    for head in heads {
        if times.iter().any(|time| (head.min_time..=head.max_time.saturating_add(DEPARTURE_DELAY_NS)).contains(time)) {
            let (verified, _) = copies.fetch_any_copy(head, WorkClass::Query).await;
            gaps.extend(verified.entries.into_iter().filter_map(|(entry, _)| parse_gap(entry)));
        }
    }
    gaps
}

/// Returns a problem for each of `gaps` that overlaps `times`.
pub(super) fn describe_gaps(
    state: &ControlState,
    gaps: BTreeSet<(Gap, NodeId)>,
    times: &RangeInclusive<i64>,
) -> Vec<String> {
    let describe_gap = |(Gap { from, to, departed_node, extension_ns, is_rolled_back }, writer)| {
        // A node that has returned has its entries, or records a gap itself.
        let mut changes =
            departed_node.and_then(|node| state.nodes.get(node)).into_iter().flat_map(|node| &node.status_history);
        let has_returned = changes.any(|change| change.status == NodeStatus::Active && change.time > to);
        let to = to.saturating_add(extension_ns);
        if has_returned || from > *times.end() || to < *times.start() {
            return None;
        }
        let (node, cause) = match departed_node {
            Some(node) => (node, "was unreachable and then left the cluster"),
            None if is_rolled_back => (writer, "has started from an earlier state of its machine"),
            None => (writer, "was unreachable and then lost its disk"),
        };
        let (name, from, to) = (get_node_name(state, node), format_time(from), format_time(to));
        Some(format!("{name} {cause}, so its entries from {from} to {to} may be missing"))
    };
    gaps.into_iter().filter_map(describe_gap).collect()
}
