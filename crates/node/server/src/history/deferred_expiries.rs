//! Commits the expiries of another history, without what the holds keep that it did not know.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_archive::RetentionPlan;
use cbb_control_state::{
    CaseCommand, Command, ControlState, HoldTimes, ImportCommand, MISSING_ENTRIES_MARKER, create_expiry_commands,
    split_changes,
};
use cbb_expiry::{ErasedRanges, ExpiredRanges, ExpiryChange};
use cbb_format::{ChainId, RobotId, SequenceRange, SequenceSet, StreamClass};
use tokio::time::Instant;

use super::{holds, losses};
use crate::Node;

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// While only missing entries are awaited, the evaluations are followed by a pause of up to this many times their duration.
const PAUSE_FACTOR: u32 = 20;

/// Whether `node` decides the changes of `chain` now. The leader decides for a chain without a robot, which no hold keeps.
fn is_decided_here(node: &Node, state: &ControlState, chain: &ChainId) -> bool {
    match state.robots.get_by_chain(chain) {
        // An import can still bring the records that show what a hold covers.
        Some(robot) => {
            node.replica.is_primary(robot.shard)
                && node.replica.is_up_to_date(robot.shard)
                && state.imports.iter().all(|(_, import)| !import.lost_nodes.is_empty() || !import.has_robot(robot))
        }
        None => node.control.get_status().leader == Some(node.id),
    }
}

/// The sequences of one chain that the holds keep from the expiries of another history.
#[derive(Default)]
struct KeptSequences {
    /// Those that a hold needs. They are served again.
    held: SequenceSet,
    /// The others that a later upload or import can show to be needed. Their expiry stays deferred.
    undecided: SequenceSet,
}

/// Returns what `plan` holds of `chain`, and what `waiting_plan` or the holes of the chain leave undecided.
async fn find_kept_sequences(
    node: &Node,
    [plan, waiting_plan]: [&RetentionPlan; 2],
    robot: RobotId,
    chain: ChainId,
) -> Result<KeptSequences, cbb_archive::ArchiveError> {
    let (archive, streams) = (&node.history.archive, node.store.list_streams(robot));
    let streams =
        streams.iter().filter(|stream| stream.key.chain == chain && stream.key.class != StreamClass::Payloads);
    let stored = streams.flat_map(|stream| &stream.ranges).map(|range| range.sequences).collect();
    let holes = SequenceSet::from_iter([SequenceRange::ALL]).subtract(&stored);
    let mut held = archive.find_held_sequences(plan, robot, chain).await?;
    let cited = plan.held_sequences.get(&chain).into_iter().flat_map(SequenceSet::get_ranges);
    cited.for_each(|range| held.insert(*range));
    let mut undecided = match waiting_plan.held_until {
        Some(_) => archive.find_held_sequences(waiting_plan, robot, chain).await?,
        None => SequenceSet::default(),
    };
    // Only the records of a hole show their times, and which entries share a segment with a held one.
    let holes = holes.get_ranges().iter().filter(|hole| waiting_plan.held_until.is_some() || held.overlaps(**hole));
    holes.for_each(|hole| undecided.insert(*hole));
    Ok(KeptSequences { undecided: undecided.subtract(&held), held })
}

fn get_expired_sequences(change: &mut ExpiryChange) -> Option<&mut SequenceSet> {
    match change {
        ExpiryChange::Expire { ranges: ExpiredRanges { sequences, .. }, .. }
        | ExpiryChange::Erase { ranges: ErasedRanges { sequences, .. }, .. } => Some(sequences),
        _ => None,
    }
}

/// Returns the part of `change` that is committed now, and the part that stays deferred.
fn split_change(change: &ExpiryChange, kept: Option<&KeptSequences>) -> (ExpiryChange, Option<ExpiryChange>) {
    let (mut committed, mut deferred) = (change.clone(), change.clone());
    let Some(KeptSequences { held, undecided }) = kept else { return (committed, None) };
    if let Some(sequences) = get_expired_sequences(&mut committed) {
        *sequences = sequences.subtract(held).subtract(undecided);
    }
    let remainder = get_expired_sequences(&mut deferred).map_or(undecided, |sequences| {
        *sequences = sequences.intersect(undecided);
        sequences
    });
    let is_deferred = !remainder.is_empty();
    (committed, is_deferred.then_some(deferred))
}

/// Decides the changes of the history that knew `known_holds`. Returns whether all of them wait as before.
async fn decide_changes(node: &Node, state: &Arc<ControlState>, known_holds: &HoldTimes) -> Result<bool, String> {
    let chains = state.imports.deferred_expiries.iter_chains(known_holds);
    let chains = Vec::from_iter(chains.filter(|(chain, _)| is_decided_here(node, state, chain)));
    if chains.is_empty() {
        return Ok(false);
    }
    let create_plan = || RetentionPlan { losses: losses::list_chain_losses(state), ..RetentionPlan::default() };
    let (mut plan, mut waiting_plan) = (create_plan(), create_plan());
    let mut has_pending_robot = false;
    for hold in Vec::from_iter(state.iter_unknown_holds(known_holds)) {
        let result = holds::protect_known_entries(node, state, &hold.selection, &mut plan, &mut waiting_plan).await;
        has_pending_robot |=
            result.map_err(|cause| format!("cannot determine what hold {:?} needs: {cause}", hold.name))?;
    }
    let mut remainder_holds = known_holds.clone();
    match has_pending_robot {
        true => remainder_holds.remove(&MISSING_ENTRIES_MARKER),
        false => remainder_holds.insert(MISSING_ENTRIES_MARKER),
    };
    let (mut kept, mut is_unchanged) = (BTreeMap::new(), true);
    node.history.archive.import_entries().await.map_err(|error| error.to_string())?;
    for &(&chain, _) in &chains {
        let Some(robot) = state.robots.get_by_chain(&chain) else { continue };
        let sequences = find_kept_sequences(node, [&plan, &waiting_plan], robot.id, chain).await;
        kept.insert(chain, sequences.map_err(|error| error.to_string())?);
    }
    let deferred = Vec::from_iter(chains.into_iter().flat_map(|(_, changes)| changes.iter().cloned()));
    for changes in Vec::from_iter(split_changes(&deferred)) {
        let (mut committed, remainder): (Vec<_>, Vec<_>) =
            changes.iter().map(|change| split_change(change, kept.get(&change.get_chain()))).unzip();
        // An erasure that an import has brought back sets its pending entries itself.
        committed.retain(|change| match change {
            ExpiryChange::SetPendingErasure { pending, .. } => {
                state.erasures.iter().all(|(erasure, _)| erasure.id != pending.erasure_id)
            }
            _ => true,
        });
        let remainder = Vec::from_iter(remainder.into_iter().flatten());
        if remainder == changes && remainder_holds == *known_holds {
            continue;
        }
        is_unchanged = false;
        // With the version, the commit fails if a hold has been created since `state`.
        let mut commands = create_expiry_commands(Some(state.retention.get_policy_version(&state.holds)), &committed);
        commands.push(Command::Case(CaseCommand::CheckHoldVersion(state.cases.get_hold_version())));
        let resolution = ImportCommand::ResolveExpiries { known_holds: known_holds.clone(), changes: changes.to_vec() };
        commands.push(Command::Import(resolution));
        if !remainder.is_empty() {
            let deferral = ImportCommand::DeferExpiries { known_holds: remainder_holds.clone(), changes: remainder };
            commands.push(Command::Import(deferral));
        }
        node.control.propose(Command::Atomic(commands)).await.map_err(|error| error.to_string())?;
    }
    Ok(is_unchanged)
}

/// Decides the deferred expiries of the shards of which this node is the primary, whenever there are some.
pub(super) async fn decide_deferred_expiries(node: Weak<Node>) {
    let Some(mut states) = node.upgrade().map(|node| node.control.subscribe()) else { return };
    let register = |node: Arc<Node>| {
        node.platform.jobs.register("retention", "taking over the expiries of another history has failed")
    };
    let Some(job) = node.upgrade().map(register) else { return };
    let mut retry_interval = MIN_RETRY_INTERVAL;
    // While a gap is open or a restoration runs, a disk can still return a hold.
    let is_due =
        |state: &Arc<ControlState>| !state.imports.deferred_expiries.is_empty() && state.check_deletion().is_ok();
    while states.wait_for(is_due).await.is_ok() {
        let Some(node) = node.upgrade() else { return };
        let (state, started_at, mut has_failed, mut is_waiting) =
            (node.control.get_state(), Instant::now(), false, false);
        for known_holds in Vec::from_iter(state.imports.deferred_expiries.iter_known_holds()) {
            let result = decide_changes(&node, &state, known_holds).await;
            is_waiting |= result == Ok(true);
            if let Err(cause) = &result {
                job.record_result(&result);
                tracing::warn!(cause, "cannot yet take over the expiries of another history");
                has_failed = true;
            }
        }
        drop(node);
        let max_interval = match state.imports.deferred_expiries.has_pending_changes() {
            true => MAX_RETRY_INTERVAL,
            false => MAX_RETRY_INTERVAL.max(started_at.elapsed() * PAUSE_FACTOR),
        };
        retry_interval =
            if has_failed || is_waiting { (2 * retry_interval).min(max_interval) } else { MIN_RETRY_INTERVAL };
        // The end of an import or the release of a hold can decide what has waited.
        let describe = |state: &ControlState| {
            (
                state.imports.start_version,
                state.imports.iter().count(),
                state.retention.get_policy_version(&state.holds),
            )
        };
        tokio::time::sleep(MIN_RETRY_INTERVAL).await;
        let change = states.wait_for(|latest| describe(latest) != describe(&state));
        if tokio::time::timeout(retry_interval - MIN_RETRY_INTERVAL, change).await.is_ok() {
            retry_interval = MIN_RETRY_INTERVAL;
        }
        if !has_failed || !is_due(&states.borrow()) {
            job.clear_failure();
        }
    }
}
