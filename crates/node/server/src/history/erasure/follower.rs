//! The leader evaluates an erasure again whenever it can select further events.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_control_state::{ControlState, Erasure, ErasureEvaluation};
use cbb_format::{FindingKind, RobotId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::evaluation::{Decision, decide_and_commit, get_recording_window};
use super::purge::purge_payloads;
use super::saved_ranges::{SavedRanges, list_saved_ranges, register_handler};
use crate::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Work is followed by a pause of this many times its duration, up to [`MAX_PAUSE`].
const PAUSE_FACTOR: u32 = 2;
/// Each purge writes new objects, so a long upload must not start too many.
const MIN_PURGE_PAUSE: Duration = Duration::from_secs(10);
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// The [`SavedRanges::forked_count`] that this node has last evaluated, by erasure and robot.
type ForkedCounts = BTreeMap<(u64, RobotId), u64>;

/// For each erasure that this node has evaluated in full: the holds whose waits have kept its events since.
type AwaitedHolds = BTreeMap<u64, BTreeSet<String>>;

pub(crate) fn start_following(node: &Arc<Node>) {
    register_handler(node);
    let (sender, receiver) = mpsc::unbounded_channel();
    node.tasks.spawn(follow_erasures(Arc::downgrade(node), sender));
    node.tasks.spawn(purge_later_payloads(Arc::downgrade(node), receiver));
}

/// Returns the robots of `erasure` that have a new chain, and those whose replicas can get further events of it.
/// Returns `None` if all robots must be evaluated.
fn list_watched_robots(
    state: &ControlState,
    erasure: &Erasure,
    evaluation: &ErasureEvaluation,
    active_holds: &BTreeSet<String>,
) -> Option<[BTreeSet<RobotId>; 2]> {
    let robots = state.list_erasure_robots(&erasure.selection);
    if robots.len() != evaluation.robot_count || !evaluation.holds.is_subset(active_holds) {
        return None;
    }
    let restarted =
        robots.iter().filter(|robot| robot.chains.iter().any(|chain| chain.registered_at >= evaluation.started_at));
    let is_forked =
        |id: &RobotId| state.findings.iter_robot(*id).any(|record| record.finding.kind == FindingKind::Fork);
    let watched =
        robots.iter().map(|robot| robot.id).filter(|id| evaluation.pending_robots.contains(id) || is_forked(id));
    Some([restarted.map(|robot| robot.id).collect(), watched.collect()])
}

/// Whether `saved` has an entry that the erasure `id` has not decided.
fn has_pending_entry(state: &ControlState, id: u64, saved: &SavedRanges) -> bool {
    saved.chains.iter().any(|(chain, sequences)| {
        let mut pending = state.expiry_set.get_chain(chain).get_pending_erasures().iter();
        pending.any(|pending| pending.erasure_id == id && !pending.sequences.intersect(sequences).is_empty())
    })
}

/// Evaluates `erasure` for the robots that need it. Returns whether that has erased further payloads.
async fn update_erasure(
    node: &Node,
    erasure: &Erasure,
    active_holds: &BTreeSet<String>,
    forked_counts: &mut ForkedCounts,
    awaited_holds: &mut AwaitedHolds,
) -> Result<bool, String> {
    let (state, id) = (node.control.get_state(), erasure.id);
    // Another node's evaluation does not show which of its holds have waited.
    let has_ended_wait = |evaluation: &ErasureEvaluation| match awaited_holds.get(&id) {
        Some(names) => names.iter().any(|name| !node.history.hold_waits.has_wait(name)),
        None => !evaluation.holds.is_empty(),
    };
    let evaluation = state.erasures.get_evaluation(id).filter(|evaluation| !has_ended_wait(evaluation));
    let robots = evaluation.and_then(|evaluation| list_watched_robots(&state, erasure, evaluation, active_holds));
    let list_awaited = |decision: &Decision| BTreeSet::from_iter(decision.iter_waits().map(|(name, _)| name.clone()));
    let Some([mut due, watched]) = robots else {
        let decision = decide_and_commit(node, erasure, None, true).await?;
        awaited_holds.insert(id, list_awaited(&decision));
        return Ok(decision.has_new_payloads());
    };
    let (windows, mut new_counts) = (watched.iter().map(|robot| (*robot, get_recording_window(erasure))), Vec::new());
    for (&robot, saved) in watched.iter().zip(list_saved_ranges(node, &state, windows.collect()).await?) {
        if has_pending_entry(&state, id, &saved) || saved.forked_count != *forked_counts.get(&(id, robot)).unwrap_or(&0)
        {
            due.insert(robot);
            new_counts.push(((id, robot), saved.forked_count));
        }
    }
    if due.is_empty() {
        return Ok(false);
    }
    let decision = decide_and_commit(node, erasure, Some(&due), true).await?;
    awaited_holds.entry(id).and_modify(|names| names.extend(list_awaited(&decision)));
    forked_counts.extend(new_counts);
    Ok(decision.has_new_payloads())
}

async fn follow_erasures(node: Weak<Node>, purge_requests: mpsc::UnboundedSender<u64>) {
    let register = |node: Arc<Node>| {
        let job = node.platform.jobs.register("erasure", "an erasure cannot be applied to later uploads");
        (node.control.subscribe(), job)
    };
    let Some((mut states, job)) = node.upgrade().map(register) else { return };
    let (mut forked_counts, mut awaited_holds) = (ForkedCounts::new(), AwaitedHolds::new());
    while states.wait_for(|state| state.erasures.iter().len() > 0).await.is_ok() {
        let Some(node) = node.upgrade() else { return };
        let (state, started_at, mut result) = (node.control.get_state(), Instant::now(), Ok(()));
        if node.control.is_leader() && node.is_ready() && state.check_deletion().is_ok() {
            let holds = state.iter_holds().filter(|hold| hold.released_at.is_none()).map(|hold| hold.name.clone());
            let active_holds = BTreeSet::from_iter(holds);
            for (erasure, _) in Vec::from_iter(state.erasures.iter()) {
                match update_erasure(&node, erasure, &active_holds, &mut forked_counts, &mut awaited_holds).await {
                    Ok(true) => _ = purge_requests.send(erasure.id),
                    Ok(false) => {}
                    Err(cause) => result = Err(cause),
                }
            }
        }
        if !node.control.is_leader() {
            awaited_holds.clear();
        }
        job.record_result(&result);
        drop(node);
        sleep((started_at.elapsed() * PAUSE_FACTOR).clamp(POLL_INTERVAL, MAX_PAUSE)).await;
    }
}

/// Purges the erasures of `requests`, and repeats a purge until it has succeeded.
async fn purge_later_payloads(node: Weak<Node>, mut requests: mpsc::UnboundedReceiver<u64>) {
    let register =
        |node: Arc<Node>| node.platform.jobs.register("erasure", "erased payloads of later uploads are still stored");
    let (Some(job), mut ids) = (node.upgrade().map(register), BTreeSet::new()) else { return };
    loop {
        if ids.is_empty() {
            let Some(id) = requests.recv().await else { return };
            ids.insert(id);
        }
        ids.extend(std::iter::from_fn(|| requests.try_recv().ok()));
        let (Some(node), started_at) = (node.upgrade(), Instant::now()) else { return };
        let result = purge_payloads(&node, ids.iter().copied().collect()).await.into_iter().next().map_or(Ok(()), Err);
        job.record_result(&result);
        drop(node);
        match result {
            Ok(()) => {
                ids.clear();
                sleep((started_at.elapsed() * PAUSE_FACTOR).clamp(MIN_PURGE_PAUSE, MAX_PAUSE)).await;
            }
            Err(_) => sleep(MAX_PAUSE).await,
        }
    }
}
