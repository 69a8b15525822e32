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

async fn decide_changes(node: &Node, state: &Arc<ControlState>, known_holds: &HoldTimes) -> Result<(), String> {
    let chains = state.imports.deferred_expiries.iter_chains(known_holds);
    let chains = Vec::from_iter(chains.filter(|(chain, _)| is_decided_here(node, state, chain)));
    if chains.is_empty() {
        return Ok(());
    }
    let mut plan = RetentionPlan { losses: losses::list_chain_losses(state), ..RetentionPlan::default() };
    for hold in Vec::from_iter(state.iter_unknown_holds(known_holds)) {
        (holds::protect_known_entries(node, state, &hold.selection, &mut plan).await)
            .map_err(|cause| format!("cannot determine what hold {:?} needs: {cause}", hold.name))?;
    }
    let (archive, mut held) = (&node.history.archive, BTreeMap::<ChainId, SequenceSet>::new());
    archive.import_entries().await.map_err(|error| error.to_string())?;
    for (chain, _) in &chains {
        if let Some(robot) = state.robots.get_by_chain(chain) {
            let sequences = archive.find_held_sequences(&plan, robot.id, **chain).await;
            held.insert(**chain, sequences.map_err(|error| error.to_string())?);
        }
    }
    let deferred = Vec::from_iter(chains.into_iter().flat_map(|(_, changes)| changes.iter().cloned()));
    for changes in Vec::from_iter(split_changes(&deferred)) {
        let mut remainder = changes.to_vec();
        for change in &mut remainder {
            if let ExpiryChange::Expire { chain, ranges: ExpiredRanges { sequences, .. }, .. }
            | ExpiryChange::Erase { chain, ranges: ErasedRanges { sequences, .. } } = change
                && let Some(held) = held.get(chain)
            {
                *sequences = sequences.subtract(held);
            }
        }
        // With the version, the commit fails if a hold has been created since `state`.
        let mut commands = create_expiry_commands(Some(state.retention.get_policy_version(&state.holds)), &remainder);
        commands.push(Command::Case(CaseCommand::CheckHoldVersion(state.cases.get_hold_version())));
        let (known_holds, changes) = (known_holds.clone(), changes.to_vec());
        commands.push(Command::Import(ImportCommand::ResolveExpiries { known_holds, changes }));
        node.control.propose(Command::Atomic(commands)).await.map_err(|error| error.to_string())?;
    }
    Ok(())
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
        let (state, mut has_failed) = (node.control.get_state(), false);
        for known_holds in Vec::from_iter(state.imports.deferred_expiries.iter_known_holds()) {
            let result = decide_changes(&node, &state, known_holds).await;
            if let Err(cause) = &result {
                job.record_result(&result);
                tracing::warn!(cause, "cannot yet take over the expiries of another history");
                has_failed = true;
            }
        }
        drop(node);
        retry_interval = if has_failed { (2 * retry_interval).min(MAX_RETRY_INTERVAL) } else { MIN_RETRY_INTERVAL };
        tokio::time::sleep(retry_interval).await;
        if !has_failed || !is_due(&states.borrow()) {
            job.clear_failure();
        }
    }
}
