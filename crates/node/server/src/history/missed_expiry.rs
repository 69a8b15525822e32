//! Without an archive, each replica expires its own copy. One that has missed a pass applies its cutoffs at once.

use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_archive::RetentionPlan;
use cbb_control_state::{ControlState, ExpiryCutoffs};
use cbb_format::NANOSECONDS_PER_SECOND;

use super::{RuleChoice, is_retention_paused, plan_retention};
use crate::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// The nodes plan the passes of one command at slightly different times.
const MAX_LAG_NS: i64 = 2 * NANOSECONDS_PER_SECOND;

pub(super) fn get_cutoffs(plan: &RetentionPlan) -> ExpiryCutoffs {
    ExpiryCutoffs { type_cutoffs: plan.type_cutoffs.clone(), default_cutoff: plan.default_cutoff }
}

/// Returns the applied cutoffs as far as the rules permit them at `now`, and the time of the oldest pass that set one.
pub(super) fn find_applied_pass(state: &ControlState, now: i64) -> (ExpiryCutoffs, i64) {
    let permitted = state.retention.rules.compute_cutoffs(now);
    let cutoffs = state.retention_grace.get_applied_cutoffs().combine(&permitted, i64::min);
    let compute_age = |applied, permitted: i64| if applied == i64::MIN { 0 } else { permitted.saturating_sub(applied) };
    let ages = cutoffs.combine(&permitted, compute_age);
    let max_age = ages.type_cutoffs.into_values().chain(ages.default_cutoff).max().unwrap_or(0);
    (cutoffs, now.saturating_sub(max_age))
}

/// Deletes what has expired by `cutoffs`, unless a present rule or a hold of that time or later keeps it.
async fn apply_cutoffs(node: &Node, cutoffs: &ExpiryCutoffs) -> Result<(), String> {
    let own = get_cutoffs(&node.history.archive.get_stats().applied_rules);
    let select_missed = |other, own: i64| if other > own.saturating_add(MAX_LAG_NS) { other } else { i64::MIN };
    if cutoffs.combine(&own, select_missed) == ExpiryCutoffs::default() {
        return Ok(());
    }
    let Some(plan) = plan_retention(node, RuleChoice::Applied).await? else { return Ok(()) };
    let archive = &node.history.archive;
    archive.apply_retention(plan, false, |_| ()).await.map_err(|error| error.to_string())?;
    archive.release_copies().await.map_err(|error| error.to_string())
}

pub(super) async fn follow_expiries(node: Weak<Node>) {
    let (mut followed, mut delay) = (Arc::<ExpiryCutoffs>::default(), POLL_INTERVAL);
    loop {
        tokio::time::sleep(delay).await;
        let Some(node) = node.upgrade() else { return };
        let cutoffs = node.control.get_state().retention_grace.get_applied_cutoffs().clone();
        // A running job may be this node's part of the same command.
        let is_idle =
            || node.is_ready() && node.get_confirmed_time().is_some() && node.history.jobs.count_running() == 0;
        if cutoffs == followed || !is_idle() || is_retention_paused(&node) {
            continue;
        }
        match apply_cutoffs(&node, &cutoffs).await {
            Ok(()) => {
                tracing::info!("this node has caught up with the retention passes of other replicas");
                (followed, delay) = (cutoffs, POLL_INTERVAL);
            }
            Err(error) => {
                tracing::warn!(error, "cannot apply the retention pass of another replica");
                delay = (2 * delay).min(MAX_RETRY_DELAY);
            }
        }
    }
}
