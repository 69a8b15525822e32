//! The leader evaluates an erasure again whenever it can select further events.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_control_state::{Command, ControlState, Erasure, ErasureEvaluation, RetentionCommand};
use cbb_format::{FindingKind, RobotId};
use tokio::time::{Instant, sleep};

use super::declared_losses::{self, DeclaredLosses};
use super::evaluation::{Decision, decide_and_commit, get_recording_window};
use super::hold_releases::{POLL_INTERVAL, list_active_holds, sleep_until_release};
use super::purge::purge_payloads;
use super::saved_ranges::{self, SavedRanges, list_saved_ranges};
use crate::Node;

/// Work is followed by a pause of this many times its duration, up to [`MAX_PAUSE`].
const PAUSE_FACTOR: u32 = 2;
/// Each purge writes new objects, so a long upload must not start too many.
const MIN_PURGE_PAUSE: Duration = Duration::from_secs(10);
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// What a node has learned since it became the leader.
#[derive(Default)]
struct LeaderState {
    /// For each erasure: the `started_at` of this node's last evaluation, and what was saved before each robot's last one.
    evaluated_ranges: BTreeMap<u64, (i64, BTreeMap<RobotId, SavedRanges>)>,
    /// For each erasure that this node has evaluated in full: the holds whose waits have kept its events since.
    awaited_holds: BTreeMap<u64, BTreeSet<String>>,
    declared_losses: DeclaredLosses,
}

pub(crate) fn start_following(node: &Arc<Node>) {
    saved_ranges::register_handler(node);
    declared_losses::register_handler(node);
    node.tasks.spawn(follow_erasures(Arc::downgrade(node)));
    node.tasks.spawn(purge_later_payloads(Arc::downgrade(node)));
}

/// Returns the robots of `erasure` that have a new chain, and those whose replicas can get further events of it.
/// Returns `None` if all robots must be evaluated.
fn list_watched_robots(
    state: &ControlState,
    erasure: &Erasure,
    evaluation: &ErasureEvaluation,
    active_holds: &BTreeSet<String>,
    declaring_robots: &BTreeSet<RobotId>,
) -> Option<[BTreeSet<RobotId>; 2]> {
    let robots = state.list_erasure_robots(&erasure.selection);
    if state.compute_erasure_checksum(&erasure.selection) != evaluation.robots_checksum
        || !evaluation.holds.is_subset(active_holds)
    {
        return None;
    }
    let restarted =
        robots.iter().filter(|robot| robot.chains.iter().any(|chain| chain.registered_at >= evaluation.started_at));
    let is_forked =
        |id: &RobotId| state.findings.iter_robot(*id).any(|record| record.finding.kind == FindingKind::Fork);
    let has_pending_chain = |id: &RobotId| {
        let chains = state.robots.get(*id).into_iter().flat_map(|robot| &robot.chains);
        let mut pending = chains.flat_map(|chain| state.expiry_set.get_chain(&chain.id).get_pending_erasures());
        pending.any(|pending| pending.erasure_id == erasure.id)
    };
    let watched = robots.iter().map(|robot| robot.id).filter(|id| {
        evaluation.pending_robots.contains(id)
            || declaring_robots.contains(id)
            || is_forked(id)
            || has_pending_chain(id)
    });
    Some([restarted.map(|robot| robot.id).collect(), watched.collect()])
}

/// Evaluates `erasure` for the robots that need it.
async fn update_erasure(
    node: &Node,
    erasure: &Erasure,
    active_holds: &BTreeSet<String>,
    LeaderState { evaluated_ranges, awaited_holds, declared_losses }: &mut LeaderState,
) -> Result<(), String> {
    let (state, id) = (node.control.get_state(), erasure.id);
    // Another node's evaluation does not show which of its holds have waited.
    let has_ended_wait = |evaluation: &ErasureEvaluation| match awaited_holds.get(&id) {
        Some(names) => names.iter().any(|name| !node.history.hold_waits.has_wait(name)),
        None => !evaluation.holds.is_empty(),
    };
    let evaluation = state.erasures.get_evaluation(id).filter(|evaluation| !has_ended_wait(evaluation));
    let robots = evaluation
        .and_then(|evaluation| list_watched_robots(&state, erasure, evaluation, active_holds, &declared_losses.robots));
    let list_awaited = |decision: &Decision| BTreeSet::from_iter(decision.iter_waits().map(|(name, _)| name.clone()));
    let Some((evaluation, [mut due, watched])) = evaluation.zip(robots) else {
        let decision = decide_and_commit(node, erasure, None, true).await?;
        awaited_holds.insert(id, list_awaited(&decision));
        return Ok(());
    };
    let (windows, mut new_ranges) = (watched.iter().map(|robot| (*robot, get_recording_window(erasure))), Vec::new());
    let ((started_at, evaluated_ranges), no_ranges) = (evaluated_ranges.entry(id).or_default(), SavedRanges::default());
    // Another evaluation can have seen less, and have been committed later.
    if *started_at != evaluation.started_at {
        evaluated_ranges.clear();
    }
    for (&robot, saved) in watched.iter().zip(list_saved_ranges(node, &state, windows.collect()).await?) {
        let previous = evaluated_ranges.get(&robot).unwrap_or(&no_ranges);
        // An undecided entry is saved and stays pending, so only a change starts another evaluation.
        if (saved.has_pending_entry(&state, id) && saved != *previous)
            || saved.irregular_count != previous.irregular_count
            || (saved.has_backlog != previous.has_backlog && evaluation.pending_robots.contains(&robot))
        {
            due.insert(robot);
            new_ranges.push((robot, saved));
        }
    }
    if !due.is_empty() {
        let decision = decide_and_commit(node, erasure, Some(&due), true).await?;
        awaited_holds.entry(id).and_modify(|names| names.extend(list_awaited(&decision)));
        evaluated_ranges.extend(new_ranges);
        *started_at = decision.evaluation.started_at;
    }
    Ok(())
}

/// Updates every erasure of `state`. Returns the last error.
async fn update_erasures(node: &Node, state: &ControlState, leader_state: &mut LeaderState) -> Result<(), String> {
    let (active_holds, mut result) = (list_active_holds(state), Ok(()));
    let erasures = Vec::from_iter(state.erasures.iter().map(|(erasure, _)| erasure));
    let start = erasures.iter().map(|erasure| erasure.created_at).min().unwrap_or(i64::MAX);
    leader_state.declared_losses.find_new_losses(node, start).await;
    for erasure in erasures {
        result = update_erasure(node, erasure, &active_holds, leader_state).await.and(result);
    }
    result.inspect(|()| leader_state.declared_losses.robots.clear())
}

async fn follow_erasures(node: Weak<Node>) {
    let register = |node: Arc<Node>| {
        let job = node.platform.jobs.register("erasure", "an erasure cannot be applied to later uploads");
        (node.control.subscribe(), job)
    };
    let Some((mut states, job)) = node.upgrade().map(register) else { return };
    let mut leader_state = LeaderState::default();
    while states.wait_for(|state| state.erasures.iter().len() > 0).await.is_ok() {
        let Some(node) = node.upgrade() else { return };
        let (state, started_at, mut result) = (node.control.get_state(), Instant::now(), Ok(()));
        if node.control.is_leader() && node.is_ready() && state.check_deletion().is_ok() {
            result = update_erasures(&node, &state, &mut leader_state).await;
        }
        if !node.control.is_leader() {
            leader_state = LeaderState::default();
        }
        job.record_result(&result);
        drop(node);
        sleep_until_release(&states, state, (started_at.elapsed() * PAUSE_FACTOR).clamp(POLL_INTERVAL, MAX_PAUSE))
            .await;
    }
}

/// Runs the purges that the control state requests, and records their success there.
async fn complete_purges(node: &Node) -> Result<(), String> {
    let requests = node.control.get_state().erasures.list_purge_requests();
    let errors = purge_payloads(node, requests.iter().map(|request| request.erasure_id).collect()).await;
    errors.into_iter().next().map_or(Ok(()), Err)?;
    let command = Command::Retention(RetentionCommand::CompletePurge(requests));
    node.control.propose(command).await.map(drop).map_err(|error| error.to_string())
}

/// Has the leader repeat each requested purge until it has succeeded.
async fn purge_later_payloads(node: Weak<Node>) {
    let register = |node: Arc<Node>| {
        let job = node.platform.jobs.register("erasure", "erased payloads of later uploads are still stored");
        (node.control.subscribe(), job)
    };
    let Some((mut states, job)) = node.upgrade().map(register) else { return };
    while states.wait_for(|state| state.erasures.iter().len() > 0).await.is_ok() {
        let (Some(node), started_at) = (node.upgrade(), Instant::now()) else { return };
        let is_due = node.control.is_leader()
            && node.is_ready()
            && !node.control.get_state().erasures.list_purge_requests().is_empty();
        let result = if is_due { complete_purges(&node).await } else { Ok(()) };
        job.record_result(&result);
        drop(node);
        let min_pause = if is_due { MIN_PURGE_PAUSE } else { POLL_INTERVAL };
        sleep((started_at.elapsed() * PAUSE_FACTOR).clamp(min_pause, MAX_PAUSE)).await;
    }
}
