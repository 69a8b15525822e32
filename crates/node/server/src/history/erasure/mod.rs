//! `cbb erase`: expires the payloads of a selection, whatever their age.
//!
//! The `evaluation` queries the selection, subtracts the holds, and commits the rest to the expiry set. From then on no
//! read serves those payloads, and the `purge` removes them from all files. The leader's `follower` evaluates the
//! selection again when a later upload or the end of a hold can add to it.

mod certainty;
mod declared_losses;
mod evaluation;
mod excluded_robots;
mod follower;
mod hold_releases;
mod purge;
mod saved_ranges;
mod selected_events;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_api::erasure::{ErasureReport, KeepingHold, NoncurrentVersions};
use cbb_control_state::{CASE_HOLD_PREFIX, ControlState, Erasure};
use cbb_format::SiteId;
use evaluation::{Decision, decide_and_commit, decide_erasure};
use tokio::sync::watch;

use crate::Node;
use crate::node_state::history::{RunResult, WaitCause};

pub(super) use follower::start_following;

const MAX_REMEMBERED_RUNS: usize = 64;
const MAX_CONCURRENT_RUNS: usize = 4;
/// A request waits this long for the end of its run.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// Waits briefly for the run with `key`. Returns `None` if this node has no such run.
pub async fn poll_run(node: &Node, key: &str) -> Option<Result<ErasureReport, String>> {
    let mut receiver = node.history.erasures.0.lock().iter().find(|(known, _)| known == key)?.1.clone();
    Some(match tokio::time::timeout(POLL_TIMEOUT, receiver.wait_for(Option::is_some)).await {
        Ok(Ok(result)) => result.clone()?,
        Ok(Err(_)) => Err("the erasure was interrupted; read the node's log".into()),
        Err(_) => Ok(ErasureReport::default()),
    })
}

/// Starts `erasure` as the run with `key`. Its report names only the holds and cases of `visible_sites`.
pub fn start_run(
    node: &Arc<Node>,
    key: String,
    erasure: Erasure,
    is_dry_run: bool,
    visible_sites: BTreeSet<SiteId>,
) -> Result<(), String> {
    let mut runs = node.history.erasures.0.lock();
    let is_running = |result: &watch::Receiver<RunResult>| result.has_changed().is_ok();
    if runs.iter().filter(|(_, result)| is_running(result)).count() >= MAX_CONCURRENT_RUNS {
        return Err(format!("{MAX_CONCURRENT_RUNS} other erasures are running, which is the limit"));
    }
    if runs.len() >= MAX_REMEMBERED_RUNS
        && let Some(index) = runs.iter().position(|(_, result)| !is_running(result))
    {
        runs.remove(index);
    }
    let ((sender, receiver), task_node) = (watch::channel(None), node.clone());
    runs.push_back((key, receiver));
    node.tasks.spawn(async move {
        sender.send_replace(Some(run_erasure(&task_node, &erasure, is_dry_run, &visible_sites).await));
    });
    Ok(())
}

async fn run_erasure(
    node: &Node,
    erasure: &Erasure,
    is_dry_run: bool,
    visible_sites: &BTreeSet<SiteId>,
) -> Result<ErasureReport, String> {
    let (decision, mut errors) = match is_dry_run {
        true => (decide_erasure(node, erasure, None, false).await?, purge::check_nodes(node).await),
        false => {
            (decide_and_commit(node, erasure, None, false).await?, purge::purge_payloads(node, vec![erasure.id]).await)
        }
    };
    let (state, Decision { events, evaluation, .. }) = (&decision.state, &decision);
    if decision.iter_waits().any(|(_, cause)| matches!(cause, WaitCause::FailedEvaluation(_))) {
        errors.push("a hold that cannot be evaluated keeps selected events; `cbb status` has the cause".into());
    }
    let reveal_name = |name: &str, site| visible_sites.contains(&site).then(|| name.to_owned());
    let holds = events
        .holds
        .iter()
        .filter(|hold| hold.event_count > 0)
        .map(|hold| KeepingHold { name: reveal_name(&hold.name, hold.site), event_count: hold.event_count });
    let has_bundle = |case: &&Arc<cbb_control_state::Case>| {
        let (own, other, name) = (&erasure.selection, &case.selection, format!("{CASE_HOLD_PREFIX}{}", case.name));
        // A closed case holds nothing, and its bundle is deleted soon.
        let is_near = match case.is_open() {
            true => events.holds.iter().any(|hold| hold.name == name && hold.is_near),
            false => own.site == other.site && own.from <= other.to && other.from <= own.to,
        };
        case.bundle.is_some() && !case.is_deleted && is_near
    };
    let case_bundles = state.cases.iter().filter(has_bundle).map(|case| reveal_name(&case.name, case.selection.site));
    let noncurrent_versions = list_noncurrent_versions(node, state, erasure, is_dry_run).await;
    let noncurrent_versions =
        noncurrent_versions.inspect_err(|error| errors.push(error.to_string())).unwrap_or_default();
    let pending_robots = evaluation.pending_robots.iter().filter_map(|id| Some(state.robots.get(*id)?.name.clone()));
    Ok(ErasureReport {
        finished: true,
        erased_events: events.robot_counts.values().sum(),
        robots: events.robot_counts.clone(),
        previously_expired_events: events.expired_count,
        held_events: events.held_count,
        holds: holds.collect(),
        undecided_events: events.undecided_count,
        retained_events: events.retained_counts.clone(),
        case_bundles: case_bundles.collect(),
        noncurrent_versions,
        pending_robots: Vec::from_iter(BTreeSet::from_iter(pending_robots)),
        unrecorded_types: decision.unrecorded_types.clone(),
        errors,
    })
}

/// Returns the prefixes below which a noncurrent version can have a payload of `erasure`, or will after a real run.
async fn list_noncurrent_versions(
    node: &Node,
    state: &ControlState,
    erasure: &Erasure,
    is_dry_run: bool,
) -> Result<Vec<NoncurrentVersions>, cbb_archive::ArchiveError> {
    let Some(objects) = &node.history.plain_objects else { return Ok(Vec::new()) };
    let shards = BTreeSet::from_iter(state.list_erasure_robots(&erasure.selection).iter().map(|robot| robot.shard));
    let shards =
        BTreeSet::from_iter(shards.into_iter().flat_map(|id| state.list_shard_ancestors(id).into_iter().chain([id])));
    let prefixes = shards.iter().flat_map(|shard| ["objects", "parity"].map(|kind| format!("{kind}/{shard}")));
    let (is_versioned, mut versions) = (objects.is_versioned().await?, Vec::new());
    for prefix in Vec::from_iter(prefixes.chain(["tables", "cases"].map(String::from))) {
        let count = objects.count_noncurrent_versions(&prefix).await?.map(|count| count as u64);
        if count.is_some_and(|count| count > 0) || (is_versioned && (is_dry_run || count.is_none())) {
            versions.push(NoncurrentVersions { prefix: format!("{}/{prefix}/", state.fleet.id), count });
        }
    }
    Ok(versions)
}
