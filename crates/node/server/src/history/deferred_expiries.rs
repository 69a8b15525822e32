//! Commits the expiries of another history, without what the holds keep that it did not know.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_archive::RetentionPlan;
use cbb_control_state::{
    CaseCommand, Command, ControlState, HoldTimes, ImportCommand, create_expiry_commands, split_changes,
};
use cbb_expiry::{ErasedRanges, ExpiredRanges, ExpiryChange};
use cbb_format::{ChainId, SequenceSet};

use super::{holds, losses};
use crate::Node;

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(30);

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
    /// The others that a robot's later upload can cite. Their expiry stays deferred.
    undecided: SequenceSet,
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

/// Decides the changes of the history that knew `known_holds`. Returns whether some of them wait for a robot's upload.
async fn decide_changes(node: &Node, state: &Arc<ControlState>, known_holds: &HoldTimes) -> Result<bool, String> {
    let chains = state.imports.deferred_expiries.iter_chains(known_holds);
    let chains = Vec::from_iter(chains.filter(|(chain, _)| is_decided_here(node, state, chain)));
    if chains.is_empty() {
        return Ok(false);
    }
    let create_plan = || RetentionPlan { losses: losses::list_chain_losses(state), ..RetentionPlan::default() };
    let (mut plan, mut waiting_plan) = (create_plan(), create_plan());
    for hold in Vec::from_iter(state.iter_unknown_holds(known_holds)) {
        let held_until = (holds::protect_known_entries(node, state, &hold.selection, &mut plan).await)
            .map_err(|cause| format!("cannot determine what hold {:?} needs: {cause}", hold.name))?;
        waiting_plan.held_until = waiting_plan.held_until.max(held_until);
    }
    let (archive, mut kept) = (&node.history.archive, BTreeMap::<ChainId, KeptSequences>::new());
    archive.import_entries().await.map_err(|error| error.to_string())?;
    for (chain, _) in &chains {
        let Some(robot) = state.robots.get_by_chain(chain) else { continue };
        let find_sequences = |plan| archive.find_held_sequences(plan, robot.id, **chain);
        let kept = kept.entry(**chain).or_default();
        kept.held = find_sequences(&plan).await.map_err(|error| error.to_string())?;
        if waiting_plan.held_until.is_some() {
            kept.undecided =
                find_sequences(&waiting_plan).await.map_err(|error| error.to_string())?.subtract(&kept.held);
        }
    }
    let deferred = Vec::from_iter(chains.into_iter().flat_map(|(_, changes)| changes.iter().cloned()));
    for changes in Vec::from_iter(split_changes(&deferred)) {
        let (committed, remainder): (Vec<_>, Vec<_>) =
            changes.iter().map(|change| split_change(change, kept.get(&change.get_chain()))).unzip();
        let remainder = Vec::from_iter(remainder.into_iter().flatten());
        if remainder == changes {
            continue;
        }
        // With the version, the commit fails if a hold has been created since `state`.
        let mut commands = create_expiry_commands(Some(state.retention.get_policy_version(&state.holds)), &committed);
        commands.push(Command::Case(CaseCommand::CheckHoldVersion(state.cases.get_hold_version())));
        let resolution = ImportCommand::ResolveExpiries { known_holds: known_holds.clone(), changes: changes.to_vec() };
        commands.push(Command::Import(resolution));
        if !remainder.is_empty() {
            let deferral = ImportCommand::DeferExpiries { known_holds: known_holds.clone(), changes: remainder };
            commands.push(Command::Import(deferral));
        }
        node.control.propose(Command::Atomic(commands)).await.map_err(|error| error.to_string())?;
    }
    Ok(waiting_plan.held_until.is_some())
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
        let (state, mut has_failed, mut is_waiting) = (node.control.get_state(), false, false);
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
        retry_interval =
            if has_failed || is_waiting { (2 * retry_interval).min(MAX_RETRY_INTERVAL) } else { MIN_RETRY_INTERVAL };
        tokio::time::sleep(retry_interval).await;
        if !has_failed || !is_due(&states.borrow()) {
            job.clear_failure();
        }
    }
}
