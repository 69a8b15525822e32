//! Adds what cases and triggers need to a plan of retention, also while its pass runs.

use std::sync::{Arc, Weak};

use cbb_archive::RetentionPlan;
use cbb_control_state::{CASE_HOLD_PREFIX, ControlState};

use super::holds::protect_hold;
use crate::Node;

/// Adds the triggers' limits to `plan`, and the open cases whose `hold_version` is at least `min_version`.
pub(super) async fn protect_cases(node: &Node, state: &Arc<ControlState>, min_version: u64, plan: &mut RetentionPlan) {
    // The earlier limits protect the cases that have not raised the version.
    for (shard, limit) in state.list_retention_limits() {
        plan.shard_limits.entry(shard).and_modify(|earlier| *earlier = limit.min(*earlier)).or_insert(limit);
    }
    for (name, selection) in cbb_cases::policy::list_held_selections(state, min_version) {
        protect_hold(node, state, &format!("{CASE_HOLD_PREFIX}{name}"), &selection, plan).await;
    }
    plan.case_version = state.cases.get_hold_version();
}

/// Keeps the latest update of a pass's plan, so that the pass evaluates a new case once for all of its shards.
#[derive(Default)]
pub(super) struct PlanUpdater(tokio::sync::Mutex<(Weak<RetentionPlan>, Option<Arc<RetentionPlan>>)>);

impl PlanUpdater {
    /// As [`cbb_archive::Cluster::update_plan`].
    pub async fn update_plan(&self, node: &Node, plan: &Arc<RetentionPlan>) -> Option<Arc<RetentionPlan>> {
        if node.control.get_state().cases.get_hold_version() == plan.case_version {
            return None;
        }
        let (original, update) = &mut *self.0.lock().await;
        if !original.ptr_eq(&Arc::downgrade(plan)) {
            (*original, *update) = (Arc::downgrade(plan), None);
        }
        let (state, latest) = (node.control.get_state(), update.as_ref().unwrap_or(plan));
        if state.cases.get_hold_version() != latest.case_version {
            let mut next = RetentionPlan::clone(latest);
            protect_cases(node, &state, latest.case_version + 1, &mut next).await;
            *update = Some(Arc::new(next));
        }
        update.clone()
    }
}
