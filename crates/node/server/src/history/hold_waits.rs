//! Reports the holds for which retention waits, and notices when a wait ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;
use std::time::Duration;

use cbb_api::window::format_time;
use cbb_archive::RetentionPlan;
use cbb_control_state::{ControlState, HOLD_MARGIN_NS, MISSING_ENTRIES_MARKER};
use cbb_format::SiteId;
use tokio::time::{Instant, sleep};

use super::holds::protect_hold;
use super::losses::list_chain_losses;
use crate::Node;
use crate::node_state::history::{HoldWait, WaitCause};

const MIN_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(600);
/// The evaluations are followed by a pause of this many times their duration.
const PAUSE_FACTOR: u32 = 20;

/// Returns the waits of the active holds that can delay a rule, an erasure or an imported expiry. Only the leader
/// keeps those up to date.
fn list_current_waits(node: &Node, state: &ControlState) -> Vec<(String, HoldWait)> {
    let mut waits = node.history.hold_waits.list_waits();
    if waits.is_empty() || !node.control.is_leader() {
        return Vec::new();
    }
    let active_holds = state.iter_holds().filter(|hold| hold.released_at.is_none());
    let active_names = BTreeSet::from_iter(active_holds.map(|hold| hold.name.clone()));
    let evaluations = || state.erasures.iter().filter_map(|(_, evaluation)| evaluation);
    waits.retain(|(name, _)| {
        active_names.contains(name)
            && (state.has_retention_rule()
                || state.imports.deferred_expiries.has_pending_changes()
                || evaluations().any(|evaluation| evaluation.holds.contains(name)))
    });
    waits
}

/// Returns the problems for the cluster's status, each with the site of its hold.
pub(crate) fn list_hold_problems(node: &Node) -> Vec<(SiteId, String)> {
    let describe = |(name, HoldWait { selection, cause }): (String, HoldWait)| {
        let end = format_time(selection.to.saturating_add(HOLD_MARGIN_NS));
        let remedy = match cause {
            WaitCause::PendingRobots(_) => "; connect, salvage or retire each of those robots",
            WaitCause::FailedEvaluation(_) => "",
        };
        (
            selection.site,
            format!("hold {name:?} keeps every entry of the fleet from before {end}, because {cause}{remedy}"),
        )
    };
    list_current_waits(node, &node.control.get_state()).into_iter().map(describe).collect()
}

/// Evaluates the waiting holds again, so that the status and the erasures need not wait for the next pass.
pub(super) async fn update_hold_waits(node: Weak<Node>) {
    let mut pause = MIN_PAUSE;
    loop {
        sleep(pause).await;
        let (Some(node), started_at) = (node.upgrade(), Instant::now()) else { return };
        let state = node.control.get_state();
        let waits = list_current_waits(&node, &state).into_iter();
        let mut holds = BTreeMap::from_iter(waits.map(|(name, wait)| (name, wait.selection)));
        // The primaries decide the expiries of another history, and only the leader reports their waits.
        if node.control.is_leader() && state.check_deletion().is_ok() {
            let known_holds = state.imports.deferred_expiries.iter_known_holds();
            let known_holds = known_holds.filter(|known_holds| !known_holds.contains(&MISSING_ENTRIES_MARKER));
            let unknown_holds = known_holds.flat_map(|known_holds| state.iter_unknown_holds(known_holds));
            holds.extend(unknown_holds.map(|hold| (hold.name.clone(), hold.selection.clone())));
        }
        for (name, selection) in holds {
            let mut plan = RetentionPlan { losses: list_chain_losses(&state), ..RetentionPlan::default() };
            protect_hold(&node, &state, &name, &selection, &mut plan).await;
        }
        pause = (started_at.elapsed() * PAUSE_FACTOR).clamp(MIN_PAUSE, MAX_PAUSE);
    }
}
